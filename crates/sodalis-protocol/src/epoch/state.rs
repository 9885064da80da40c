//! The state that a group replicates, and the write-once rules that change it.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::{LocalVote, Participation, Record, Roster, UnsignedEntry};
use crate::ledger::{ChainHead, Contributors, Entry, Manifest, Outcome};
use crate::restart::Fence;
use crate::submission::Verdict;
use crate::{Consortium, Digest, Epoch, Gap, Gaps, GroupId, Name, PerGroup};

/// How many epochs past the ledger head a group keeps state for. It bounds memory while the
/// ledger is blocked, and is the batch size in which the epochs of an outage are failed.
pub const EPOCH_WINDOW: u64 = 256;

/// A group's progress on an epoch that is not final.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct EpochState {
    pub accepted: Contributors,
    /// Of the members in `accepted`.
    pub gaps: Gaps,
    pub participation: Participation,
    /// Set by `Seal`, and also by `Vote` and `Finalize`.
    pub is_sealed: bool,
    pub manifest: Option<Arc<Manifest>>,
    pub vote: Option<LocalVote>,
    pub unsigned_entry: Option<UnsignedEntry>,
}

impl EpochState {
    /// Returns the outcome that the group voted to commit.
    pub fn get_committed_outcome(&self) -> Option<Outcome> {
        let manifest = self.manifest.clone()?;
        match self.vote? {
            LocalVote::Publish { body_hash } => Some(Outcome::Published { manifest, body_hash }),
            LocalVote::Withhold => Some(Outcome::Withheld { manifest }),
            LocalVote::Abort(_) => None,
        }
    }

    /// Returns whether the epoch can only fail, because this group will never sign a result.
    pub fn is_abandoned(&self) -> bool {
        matches!(self.vote, Some(LocalVote::Abort(_)))
            || self
                .unsigned_entry
                .as_ref()
                .is_some_and(|unsigned_entry| unsigned_entry.outcome == Outcome::Failed)
    }
}

/// A final epoch, kept until nodes have stored its entry and late members have had their answer.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct FinalEpoch {
    pub entry: Entry,
    pub accepted: Contributors,
    pub participation: Participation,
}

/// The replicated state of one group. Cloning it is cheap.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct GroupState {
    pub(super) head: ChainHead,
    pub(super) open_epochs: BTreeMap<Epoch, Arc<EpochState>>,
    pub(super) final_epochs: BTreeMap<Epoch, Arc<FinalEpoch>>,
    #[serde(with = "crate::version2")]
    pub(super) rosters: PerGroup<Arc<Roster>>,
    pub(super) logical_millis: u64,
    #[serde(skip)]
    pub(super) fence: Fence,
    #[serde(skip)]
    pub(super) is_in_maintenance: bool,
}

impl GroupState {
    pub fn new(genesis: ChainHead) -> Self {
        Self {
            head: genesis,
            open_epochs: BTreeMap::new(),
            final_epochs: BTreeMap::new(),
            rosters: PerGroup::default(),
            logical_millis: 0,
            fence: Fence::default(),
            is_in_maintenance: false,
        }
    }

    /// Returns the open epochs that may still get a result under another version than `consortium`
    /// has for them.
    pub fn list_conflicting_epochs<'a>(
        &'a self,
        consortium: &'a Consortium,
    ) -> impl Iterator<Item = (Epoch, &'a EpochState)> {
        self.open_epochs.iter().map(|(&epoch, open)| (epoch, &**open)).filter(|(epoch, open)| {
            let expected_hash = consortium.get_configuration_hash(*epoch);
            let manifest = open.manifest.as_ref().filter(|_| !open.is_abandoned());
            manifest.is_some_and(|manifest| manifest.configuration_hash != expected_hash)
        })
    }

    /// Applies a committed record. Depends on nothing but the state and the record.
    pub fn apply_record(&mut self, record: Record) {
        match record {
            Record::Accept { epoch, member, submission_id, gap } => {
                self.accept_submission(epoch, member, submission_id, gap);
            }
            Record::Announce { epoch, member } => self.update_epoch(epoch, |state| {
                state.participation.announced.insert(member);
            }),
            Record::Abstain { epoch, member } => {
                self.update_participation(epoch, |participation| {
                    participation.abstained.insert(member);
                })
            }
            Record::Seal { epoch } => self.update_epoch(epoch, |state| {
                state.participation.has_own_seal |= !state.is_sealed;
                state.is_sealed = true;
            }),
            Record::SealWithManifest { manifest, accepted_count } => {
                if self.find_accepted(manifest.epoch).map_or(0, BTreeMap::len) == accepted_count {
                    self.apply_record(Record::Seal { epoch: manifest.epoch });
                    self.apply_record(Record::Manifest(manifest));
                }
            }
            Record::Abbreviated(record) => {
                if let Some(record) = self.expand_record(record) {
                    self.apply_record(record);
                }
            }
            Record::Manifest(manifest) => self.update_epoch(manifest.epoch, |state| {
                if state.is_sealed && state.vote.is_none() && state.unsigned_entry.is_none() {
                    state.manifest.get_or_insert(manifest);
                }
            }),
            Record::Vote { epoch, vote } => self.update_epoch(epoch, |state| {
                if state.manifest.is_some() || matches!(vote, LocalVote::Abort(_)) {
                    state.is_sealed = true;
                    state.vote.get_or_insert(vote);
                }
            }),
            Record::Finalize(unsigned_entry) => self.finalize_epoch(unsigned_entry),
            Record::Adopt(entry) => self.adopt_entry(entry),
            Record::Resume(entry) => self.resume_at_entry(entry),
            Record::Compact { epoch } => self.final_epochs = self.final_epochs.split_off(&epoch),
            Record::SetRoster { group, roster } => {
                if roster.generation > self.rosters[group].generation {
                    self.rosters[group] = Arc::new(roster);
                }
            }
            Record::Fence(record) => self.fence.apply_record(record),
            Record::SetMaintenance(is_announced) => self.is_in_maintenance = is_announced,
            Record::AdvanceClock { unix_millis } => {
                self.logical_millis = self.logical_millis.max(unix_millis);
            }
        }
    }

    fn update_epoch(&mut self, epoch: Epoch, update: impl FnOnce(&mut EpochState)) {
        if self.get_window().contains(&epoch) {
            update(Arc::make_mut(self.open_epochs.entry(epoch).or_default()));
        }
    }

    fn update_participation(&mut self, epoch: Epoch, update: impl FnOnce(&mut Participation)) {
        match self.final_epochs.get_mut(&epoch) {
            Some(state) => update(&mut Arc::make_mut(state).participation),
            None => self.update_epoch(epoch, |state| update(&mut state.participation)),
        }
    }

    fn accept_submission(&mut self, epoch: Epoch, member: Name, id: Digest, gap: Option<Gap>) {
        if self.find_accepted(epoch).is_some_and(|accepted| accepted.contains_key(&member)) {
            return;
        }
        if self.is_sealed(epoch) {
            return self.update_participation(epoch, |participation| {
                participation.refused.insert(member);
            });
        }
        self.update_epoch(epoch, |state| {
            state.gaps.extend(gap.map(|gap| (member.clone(), gap)));
            state.accepted.insert(member, id);
        });
    }

    fn finalize_epoch(&mut self, unsigned_entry: UnsignedEntry) {
        if self.find_previous_hash(unsigned_entry.epoch) != Some(unsigned_entry.previous_hash) {
            return;
        }
        self.update_epoch(unsigned_entry.epoch, |state| {
            if unsigned_entry.outcome == Outcome::Failed
                || state.get_committed_outcome().as_ref() == Some(&unsigned_entry.outcome)
            {
                state.is_sealed = true;
                state.unsigned_entry.get_or_insert(unsigned_entry);
            }
        });
    }

    fn adopt_entry(&mut self, entry: Entry) {
        if self.head.check_successor(&entry).is_ok() {
            self.head = entry.get_head();
            let state = self.open_epochs.remove(&entry.epoch).unwrap_or_default();
            let EpochState { accepted, participation, .. } = Arc::unwrap_or_clone(state);
            self.final_epochs
                .insert(entry.epoch, Arc::new(FinalEpoch { entry, accepted, participation }));
            self.discard_diverged_entries();
        }
    }

    /// A group with old disks may have signed the failure of an epoch that has a result. The entries
    /// that it has chained to that failure can never follow the head, so it must sign them again.
    fn discard_diverged_entries(&mut self) {
        let next = self.open_epochs.get(&self.head.next_epoch);
        let next_entry = next.and_then(|state| state.unsigned_entry.as_ref());
        if next_entry.is_some_and(|entry| entry.previous_hash != self.head.hash) {
            for state in self.open_epochs.values_mut() {
                Arc::make_mut(state).unsigned_entry = None;
            }
        }
    }

    fn resume_at_entry(&mut self, entry: Entry) {
        if entry.epoch > self.head.next_epoch {
            self.head = ChainHead { next_epoch: entry.epoch, hash: entry.previous_hash };
            self.open_epochs = self.open_epochs.split_off(&entry.epoch);
            self.final_epochs.clear();
        }
        self.adopt_entry(entry);
    }

    /// Returns the hash that the entry of `epoch` must chain to, once that is certain.
    ///
    /// It is certain after a valid entry, and after a failed entry that this group signed: any
    /// other entry for that epoch would need this group's signature too.
    pub fn find_previous_hash(&self, epoch: Epoch) -> Option<Digest> {
        if epoch == self.head.next_epoch {
            return Some(self.head.hash);
        }
        let unsigned_entry =
            self.open_epochs.get(&epoch.get_previous()?)?.unsigned_entry.as_ref()?;
        (unsigned_entry.outcome == Outcome::Failed).then(|| unsigned_entry.compute_hash())
    }

    pub fn get_head(&self) -> ChainHead {
        self.head
    }

    /// Returns the epochs on which records have an effect.
    pub fn get_window(&self) -> Range<Epoch> {
        self.head.next_epoch..self.head.next_epoch + EPOCH_WINDOW
    }

    /// Returns the epochs past the ledger head that have any record.
    pub fn get_open_epochs(&self) -> &BTreeMap<Epoch, Arc<EpochState>> {
        &self.open_epochs
    }

    /// Returns the latest final epochs, without gaps.
    pub fn get_final_epochs(&self) -> &BTreeMap<Epoch, Arc<FinalEpoch>> {
        &self.final_epochs
    }

    pub fn get_roster(&self, group: GroupId) -> &Arc<Roster> {
        &self.rosters[group]
    }

    pub fn get_fence(&self) -> &Fence {
        &self.fence
    }

    pub fn is_in_maintenance(&self) -> bool {
        self.is_in_maintenance
    }

    /// Returns whether the group has neither adopted nor signed an entry.
    pub fn is_empty(&self) -> bool {
        self.final_epochs.is_empty()
            && self.open_epochs.values().all(|open| open.unsigned_entry.is_none())
    }

    pub fn get_logical_millis(&self) -> u64 {
        self.logical_millis
    }

    /// Returns the submissions that the group accepted, unless it has forgotten `epoch`.
    pub fn find_accepted(&self, epoch: Epoch) -> Option<&Contributors> {
        let open = self.open_epochs.get(&epoch).map(|state| &state.accepted);
        open.or_else(|| self.final_epochs.get(&epoch).map(|state| &state.accepted))
    }

    /// Returns whether the group accepts no more submissions for `epoch`.
    pub fn is_sealed(&self, epoch: Epoch) -> bool {
        epoch < self.head.next_epoch
            || self.open_epochs.get(&epoch).is_some_and(|state| state.is_sealed)
    }

    /// Returns whether the shares of `epoch` can be deleted.
    pub fn are_shares_obsolete(&self, epoch: Epoch) -> bool {
        epoch < self.head.next_epoch
            || self.open_epochs.get(&epoch).is_some_and(|state| state.is_abandoned())
    }

    /// Returns the permanent verdict on a submission, unless there is none yet or the group has
    /// forgotten `epoch`.
    pub fn find_verdict(&self, epoch: Epoch, member: &Name, id: Digest) -> Option<Verdict> {
        match self.find_accepted(epoch)?.get(member) {
            Some(accepted_id) if *accepted_id == id => Some(Verdict::Accepted),
            Some(_) => Some(Verdict::Conflict),
            None => self.is_sealed(epoch).then_some(Verdict::Late),
        }
    }

    /// Returns `None` if the group has no record of `epoch`, or has forgotten it.
    pub fn find_participation(&self, epoch: Epoch) -> Option<&Participation> {
        let open = self.open_epochs.get(&epoch).map(|state| &state.participation);
        open.or_else(|| self.final_epochs.get(&epoch).map(|state| &state.participation))
    }
}
