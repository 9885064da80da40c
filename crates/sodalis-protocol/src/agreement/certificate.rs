//! The signatures of a quorum on one phase of an agreement.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::{Value, View};
use crate::{GroupId, Signature};

/// A quorum's signatures on the [`Prepare`], or on the [`Commit`], of one value in one view.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Certificate {
    pub view: View,
    pub value: Value,
    pub signatures: BTreeMap<GroupId, Signature>,
}
