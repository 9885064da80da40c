//! Short forms of the three records that contain an epoch's manifest.
//!
//! A manifest of 1,000 members has 38 KB. The short forms refer to write-once parts of the state
//! instead, so every replica expands them to the record that the leader planned.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::{GroupState, Record, UnsignedEntry};
use crate::ledger::{Entry, Manifest, Outcome, Vote};
use crate::{Digest, Epoch, GroupId, Name, Signature, Signed};

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum AbbreviatedRecord {
    /// The contributors are those of `difference`, and of the group's seal except `removed`.
    Manifest { difference: Manifest, removed: BTreeSet<Name> },
    /// The outcome is the one that the group voted to commit.
    Finalize { epoch: Epoch, previous_hash: Digest, votes: Vec<Signed<Vote>> },
    /// The outcome is the one that the group voted to commit.
    Adopt {
        epoch: Epoch,
        previous_hash: Digest,
        hash: Digest,
        signatures: BTreeMap<GroupId, Signature>,
    },
}

impl GroupState {
    /// Returns a record with the same effect on this state, which must be committed, and later ones.
    pub fn abbreviate_record(&self, record: Record) -> Record {
        let is_committed =
            |epoch, outcome: &Outcome| self.find_committed_outcome(epoch).as_ref() == Some(outcome);
        Record::Abbreviated(match record {
            Record::Manifest(manifest) if self.is_sealed(manifest.epoch) => {
                let mut difference = Arc::unwrap_or_clone(manifest);
                let mut removed = BTreeSet::new();
                for (member, id) in self.find_accepted(difference.epoch).into_iter().flatten() {
                    if difference.contributors.get(member) == Some(id) {
                        difference.contributors.remove(member);
                    } else {
                        removed.insert(member.clone());
                    }
                }
                AbbreviatedRecord::Manifest { difference, removed }
            }
            Record::Finalize(UnsignedEntry { epoch, previous_hash, outcome, votes })
                if is_committed(epoch, &outcome) =>
            {
                AbbreviatedRecord::Finalize { epoch, previous_hash, votes }
            }
            Record::Adopt(Entry { epoch, previous_hash, outcome, hash, signatures, .. })
                if is_committed(epoch, &outcome) =>
            {
                AbbreviatedRecord::Adopt { epoch, previous_hash, hash, signatures }
            }
            record => return record,
        })
    }

    /// Returns `None` only if the epoch is final, so that the record would have no effect.
    pub(super) fn expand_record(&self, record: AbbreviatedRecord) -> Option<Record> {
        Some(match record {
            AbbreviatedRecord::Manifest { difference, removed } => {
                let mut contributors = self.find_accepted(difference.epoch)?.clone();
                contributors.retain(|member, _| !removed.contains(member));
                contributors.extend(difference.contributors);
                Record::Manifest(Arc::new(Manifest { contributors, ..difference }))
            }
            AbbreviatedRecord::Finalize { epoch, previous_hash, votes } => {
                let outcome = self.find_committed_outcome(epoch)?;
                Record::Finalize(UnsignedEntry { epoch, previous_hash, outcome, votes })
            }
            AbbreviatedRecord::Adopt { epoch, previous_hash, hash, signatures } => {
                let (outcome, votes) = (self.find_committed_outcome(epoch)?, Vec::new());
                Record::Adopt(Entry { epoch, previous_hash, outcome, hash, signatures, votes })
            }
        })
    }

    pub(super) fn find_committed_outcome(&self, epoch: Epoch) -> Option<Outcome> {
        self.get_open_epochs().get(&epoch)?.get_committed_outcome()
    }
}
