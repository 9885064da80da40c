//! What an epoch tells a group about the members to wait for in later ones.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::Name;
use crate::ledger::Manifest;

/// What an epoch tells a group about the members to wait for in later ones.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Participation {
    pub announced: BTreeSet<Name>,
    pub abstained: BTreeSet<Name>,
    /// The members in the group's seal or in the decided manifest, and those whose
    /// certificate arrived within `seal_deadline_ms`.
    pub uploaded: BTreeSet<Name>,
    /// Whether the wait for members ended in the group's own seal or in a decided manifest. An abort,
    /// which another group can cause, does not count.
    pub is_complete: bool,
}

impl Participation {
    pub(super) fn add_contributors(&mut self, manifest: &Manifest) {
        self.uploaded.extend(manifest.contributors.keys().cloned());
        self.is_complete = true;
    }
}
