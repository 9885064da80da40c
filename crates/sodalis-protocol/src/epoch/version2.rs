//! The records and snapshots that releases 0.2.0 and 0.3.0 stored. These types never change.
//!
//! Those releases had no certificates and no views. An epoch that they left open keeps the manifest,
//! the endorsement and the approved entry that it had, and is marked with
//! [`EpochState::is_legacy`].

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::{EpochState, FinalEpoch, GroupState, LocalEndorsement, Participation, Record, Roster};
use crate::ledger::{
    ChainHead, Contributors, Endorsement, Entry, Manifest, Outcome, UnsignedEntry,
};
use crate::rpc::{DecodeError, decode_value};
use crate::version2::PerGroup;
use crate::{Digest, Epoch, Gap, Gaps, GroupId, GroupSet, Name, Signature, Signed};

#[derive(Deserialize)]
enum StoredRecord {
    Accept {
        epoch: Epoch,
        member: Name,
        submission_id: Digest,
        _gap: Option<Gap>,
    },
    Announce {
        epoch: Epoch,
        member: Name,
    },
    Seal {
        epoch: Epoch,
    },
    Manifest(Arc<Manifest>),
    #[serde(rename = "Vote")]
    Endorsement {
        epoch: Epoch,
        #[serde(rename = "vote")]
        endorsement: LocalEndorsement,
    },
    Finalize(LegacyEntry),
    Adopt(Entry),
    Resume(Entry),
    Compact {
        epoch: Epoch,
    },
    SetRoster {
        group: GroupId,
        roster: Roster,
    },
    AdvanceClock {
        unix_millis: u64,
    },
    Abstain {
        epoch: Epoch,
        member: Name,
    },
    SealWithManifest {
        manifest: Arc<Manifest>,
        accepted_count: usize,
    },
    Abbreviated(AbbreviatedRecord),
}

/// A stored record that has no equivalent today.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum LegacyRecord {
    Accept {
        epoch: Epoch,
        member: Name,
        submission_id: Digest,
    },
    Seal {
        epoch: Epoch,
    },
    /// With `accepted_count`, it also seals, but applies only if the group has that many submissions.
    Manifest {
        manifest: Arc<Manifest>,
        accepted_count: Option<usize>,
    },
    Finalize(LegacyEntry),
    Abbreviated(AbbreviatedRecord),
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct LegacyEntry {
    pub epoch: Epoch,
    pub previous_hash: Digest,
    pub outcome: Outcome,
    #[serde(rename = "votes")]
    pub endorsements: Vec<Signed<Endorsement>>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum AbbreviatedRecord {
    /// The contributors are those of `difference`, and of the group's seal except `removed`.
    Manifest { difference: Manifest, removed: BTreeSet<Name> },
    /// The outcome is the one that the group endorsed.
    Finalize {
        epoch: Epoch,
        previous_hash: Digest,
        #[serde(rename = "votes")]
        endorsements: Vec<Signed<Endorsement>>,
    },
    /// The outcome is the one that the group endorsed.
    Adopt {
        epoch: Epoch,
        previous_hash: Digest,
        hash: Digest,
        signatures: BTreeMap<GroupId, Signature>,
    },
}

#[derive(Default, Deserialize)]
pub(super) struct StoredParticipation {
    pub announced: BTreeSet<Name>,
    pub abstained: BTreeSet<Name>,
    pub refused: BTreeSet<Name>,
    pub has_own_seal: bool,
}

#[derive(Deserialize)]
pub(super) struct StoredEpoch {
    pub accepted: Contributors,
    pub _gaps: Gaps,
    pub participation: StoredParticipation,
    pub is_sealed: bool,
    pub manifest: Option<Arc<Manifest>>,
    #[serde(rename = "vote")]
    pub endorsement: Option<LocalEndorsement>,
    pub unsigned_entry: Option<LegacyEntry>,
}

#[derive(Deserialize)]
pub(super) struct StoredState {
    pub head: ChainHead,
    pub open_epochs: BTreeMap<Epoch, StoredEpoch>,
    pub final_epochs: BTreeMap<Epoch, (Entry, Contributors, StoredParticipation)>,
    pub rosters: PerGroup<Roster>,
    pub logical_millis: u64,
}

pub fn decode_records(bytes: &[u8]) -> Result<Vec<Record>, DecodeError> {
    let convert_record = |record| match record {
        StoredRecord::Accept { epoch, member, submission_id, .. } => {
            Record::Legacy(LegacyRecord::Accept { epoch, member, submission_id })
        }
        StoredRecord::Announce { epoch, member } => Record::Announce { epoch, member },
        StoredRecord::Seal { epoch } => Record::Legacy(LegacyRecord::Seal { epoch }),
        StoredRecord::Manifest(manifest) => {
            Record::Legacy(LegacyRecord::Manifest { manifest, accepted_count: None })
        }
        StoredRecord::Endorsement { epoch, endorsement } => {
            Record::Endorsement { epoch, endorsement }
        }
        StoredRecord::Finalize(entry) => Record::Legacy(LegacyRecord::Finalize(entry)),
        StoredRecord::Adopt(entry) => Record::Adopt(entry),
        StoredRecord::Resume(entry) => Record::Resume(entry),
        StoredRecord::Compact { epoch } => Record::Compact { epoch },
        StoredRecord::SetRoster { group, roster } => Record::SetRoster { group, roster },
        StoredRecord::AdvanceClock { unix_millis } => Record::AdvanceClock { unix_millis },
        StoredRecord::Abstain { epoch, member } => Record::Abstain { epoch, member },
        StoredRecord::SealWithManifest { manifest, accepted_count } => {
            Record::Legacy(LegacyRecord::Manifest {
                manifest,
                accepted_count: Some(accepted_count),
            })
        }
        StoredRecord::Abbreviated(record) => Record::Legacy(LegacyRecord::Abbreviated(record)),
    };
    Ok(decode_value::<Vec<_>>(bytes)?.into_iter().map(convert_record).collect())
}

pub fn decode_state(bytes: &[u8]) -> Result<GroupState, DecodeError> {
    decode_value(bytes).map(convert_state)
}

pub(super) fn convert_state(stored: StoredState) -> GroupState {
    let StoredState { head, open_epochs, final_epochs, rosters, logical_millis } = stored;
    let mut state = GroupState { logical_millis, ..GroupState::new(head) };
    for (group, roster) in GroupSet::THREE.into_iter().zip([rosters.a, rosters.b, rosters.c]) {
        state.rosters[group] = Arc::new(roster);
    }
    for (epoch, (entry, accepted, participation)) in final_epochs {
        let participation = convert_participation(participation, &accepted);
        let final_epoch = FinalEpoch { entry, participation, lacks_body: false };
        state.final_epochs.insert(epoch, Arc::new(final_epoch));
    }
    for (epoch, stored) in open_epochs {
        let mut open = EpochState {
            is_legacy: stored.is_sealed || !stored.accepted.is_empty(),
            is_sealed: stored.is_sealed,
            participation: convert_participation(stored.participation, &stored.accepted),
            accepted: stored.accepted,
            ..EpochState::default()
        };
        stored.manifest.into_iter().for_each(|manifest| open.set_legacy_manifest(manifest));
        stored.endorsement.into_iter().for_each(|endorsement| open.record_endorsement(endorsement));
        stored.unsigned_entry.into_iter().for_each(|entry| open.approve_legacy_entry(entry));
        state.open_epochs.insert(epoch, Arc::new(open));
    }
    state
}

fn convert_participation(stored: StoredParticipation, accepted: &Contributors) -> Participation {
    let StoredParticipation { announced, abstained, refused, has_own_seal } = stored;
    let uploaded = refused.into_iter().chain(accepted.keys().cloned()).collect();
    Participation {
        announced,
        abstained,
        uploaded,
        is_complete: has_own_seal,
        ..Default::default()
    }
}

impl EpochState {
    fn set_legacy_manifest(&mut self, manifest: Arc<Manifest>) {
        let is_undecided = self.endorsement.is_none() && self.unsigned_entry.is_none();
        if self.is_sealed && self.manifest.is_none() && is_undecided {
            self.decided_manifest_hash = Some(self.add_manifest(manifest.clone()));
            self.manifest = Some(manifest);
        }
    }

    fn find_endorsed_result(&self) -> Option<Outcome> {
        self.find_outcome(self.outcome_agreement.input?).filter(|it| *it != Outcome::Failed)
    }

    fn approve_legacy_entry(&mut self, entry: LegacyEntry) {
        let LegacyEntry { epoch, previous_hash, outcome, endorsements } = entry;
        let is_failure = outcome == Outcome::Failed;
        if self.unsigned_entry.is_none()
            && (is_failure || self.find_endorsed_result().as_ref() == Some(&outcome))
        {
            (self.is_sealed, self.is_legacy) = (true, true);
            self.unsigned_entry = Some(UnsignedEntry::new(epoch, previous_hash, outcome, None));
            if is_failure {
                self.failure_endorsements = endorsements;
            }
        }
    }
}

impl GroupState {
    pub(super) fn apply_legacy_record(&mut self, record: LegacyRecord) {
        match record {
            LegacyRecord::Accept { epoch, member, submission_id } => {
                self.record_timely_upload(epoch, member.clone());
                if !self.is_sealed(epoch) {
                    self.update_epoch(epoch, |open| {
                        open.is_legacy = true;
                        open.accepted.entry(member).or_insert(submission_id);
                    });
                }
            }
            LegacyRecord::Seal { epoch } => self.update_epoch(epoch, |open| {
                open.participation.is_complete |= !open.is_sealed;
                (open.is_sealed, open.is_legacy) = (true, true);
            }),
            LegacyRecord::Manifest { manifest, accepted_count } => {
                let epoch = manifest.epoch;
                let current_count = self.open_epochs.get(&epoch).map_or(0, |it| it.accepted.len());
                if accepted_count == Some(current_count) {
                    self.apply_legacy_record(LegacyRecord::Seal { epoch });
                }
                if accepted_count.is_none_or(|count| count == current_count) {
                    self.update_epoch(epoch, |open| open.set_legacy_manifest(manifest));
                }
            }
            LegacyRecord::Finalize(entry) => {
                if self.find_previous_hash(entry.epoch) == Some(entry.previous_hash) {
                    self.update_epoch(entry.epoch, |open| open.approve_legacy_entry(entry));
                }
            }
            LegacyRecord::Abbreviated(record) => {
                self.expand_record(record).into_iter().for_each(|full| self.apply_record(full));
            }
        }
    }

    /// Returns `None` only if the epoch is final, so that the record would have no effect.
    fn expand_record(&self, record: AbbreviatedRecord) -> Option<Record> {
        Some(match record {
            AbbreviatedRecord::Manifest { difference, removed } => {
                let mut contributors = self.open_epochs.get(&difference.epoch)?.accepted.clone();
                contributors.retain(|member, _| !removed.contains(member));
                contributors.extend(difference.contributors);
                let manifest = Arc::new(Manifest { contributors, ..difference });
                Record::Legacy(LegacyRecord::Manifest { manifest, accepted_count: None })
            }
            AbbreviatedRecord::Finalize { epoch, previous_hash, endorsements } => {
                let outcome = self.open_epochs.get(&epoch)?.find_endorsed_result()?;
                let entry = LegacyEntry { epoch, previous_hash, outcome, endorsements };
                Record::Legacy(LegacyRecord::Finalize(entry))
            }
            AbbreviatedRecord::Adopt { epoch, previous_hash, hash, signatures } => {
                let (outcome, endorsements) =
                    (self.open_epochs.get(&epoch)?.find_endorsed_result()?, vec![]);
                Record::Adopt(Entry {
                    epoch,
                    previous_hash,
                    outcome,
                    proposal: None,
                    hash,
                    signatures,
                    endorsements,
                    checkpoint: None,
                })
            }
        })
    }
}
