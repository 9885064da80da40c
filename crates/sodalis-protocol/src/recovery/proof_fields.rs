//! What an entry of a checkpoint carries. `proof` verifies it.

use serde::{Deserialize, Serialize};

use crate::agreement::Certificate;
use crate::{Digest, GroupId};

/// Shows that an entry belongs to the checkpoint that the entry's `signatures` sign.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct CheckpointProof {
    /// The group that the checkpoint hands to a successor.
    pub replaced_group: Option<GroupId>,
    /// The siblings on the path from the entry's hash to the root.
    pub path: Vec<Digest>,
    /// The `Commit` certificate of a result. Operators can keep a result, but cannot create one.
    pub decision: Option<Certificate>,
}
