//! The records of a group's Raft log. They are stored, so a new variant goes last.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::{AbbreviatedRecord, Roster};
use crate::ledger::{AbortReason, Entry, Manifest, Outcome, Vote, compute_entry_hash};
use crate::restart::FenceRecord;
use crate::{Digest, Epoch, Gap, GroupId, Name, Signed};

/// An entry of a group's Raft log. A record that breaks its rule has no effect.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Record {
    /// The group has the shares. A member's first id wins. After the seal, it only makes the group
    /// wait for `member` in the next epoch, so propose it then only within `seal_deadline_ms`.
    Accept { epoch: Epoch, member: Name, submission_id: Digest, gap: Option<Gap> },
    /// The group waits for `member` although it missed the previous epoch.
    Announce { epoch: Epoch, member: Name },
    /// Freezes the accepted set.
    Seal { epoch: Epoch },
    /// Fixes the inputs of the evaluation. Only between the seal and the vote.
    Manifest(Arc<Manifest>),
    /// Casts the group's only vote. A commit needs the manifest.
    Vote { epoch: Epoch, vote: LocalVote },
    /// Fixes the only entry that the group signs for an epoch.
    Finalize(UnsignedEntry),
    /// Appends a verified entry to the ledger, even if the group signed another one.
    Adopt(Entry),
    /// Continues from a later verified entry, because no group retains those in between.
    Resume(Entry),
    /// Discards final epochs before `epoch`, which a majority of voters has stored.
    Compact { epoch: Epoch },
    /// Replaces a roster of a lower generation.
    SetRoster { group: GroupId, roster: Roster },
    /// Moves the logical clock forward.
    AdvanceClock { unix_millis: u64 },
    /// The group has verified the member's [`Abstention`](super::Abstention).
    Abstain { epoch: Epoch, member: Name },
    /// Applies `Seal` and `Manifest` together, if the group still has `accepted_count` submissions.
    SealWithManifest { manifest: Arc<Manifest>, accepted_count: usize },
    /// Applies the record that it stands for.
    Abbreviated(AbbreviatedRecord),
    /// Begins or bounds the fence after a restart.
    Fence(FenceRecord),
    /// Announces maintenance of this group, or ends it.
    SetMaintenance(bool),
}

impl Record {
    /// Returns whether every node acts on the record, and not only the leader and its proposer.
    pub fn concerns_all_nodes(&self) -> bool {
        !matches!(
            self,
            Self::Accept { .. }
                | Self::Announce { .. }
                | Self::Abstain { .. }
                | Self::Seal { .. }
                | Self::Finalize(_)
                | Self::Abbreviated(AbbreviatedRecord::Finalize { .. })
                | Self::Compact { .. }
        )
    }
}

/// A vote as the group itself records it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum LocalVote {
    /// The body with this hash is durable in the group.
    Publish {
        body_hash: Digest,
    },
    Withhold,
    Abort(AbortReason),
}

/// An entry before signing, with the votes that justify it.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct UnsignedEntry {
    pub epoch: Epoch,
    pub previous_hash: Digest,
    pub outcome: Outcome,
    pub votes: Vec<Signed<Vote>>,
}

impl UnsignedEntry {
    pub fn compute_hash(&self) -> Digest {
        compute_entry_hash(self.epoch, self.previous_hash, &self.outcome)
    }
}
