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
    /// Of a final epoch without a complete wait: the members whose certificate arrived at any time.
    /// Without it, as in a snapshot of release 0.4.0, the group waits longer for a stopped gateway.
    #[serde(default)]
    pub certified: BTreeSet<Name>,
}

impl Participation {
    pub(super) fn was_active(&self, member: &Name) -> bool {
        [&self.uploaded, &self.abstained, &self.certified].iter().any(|it| it.contains(member))
    }

    pub(super) fn add_contributors(&mut self, manifest: &Manifest) {
        self.uploaded.extend(manifest.contributors.keys().cloned());
        self.is_complete = true;
    }
}
