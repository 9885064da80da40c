//! The state that a group replicates, and the write-once rules that change it.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::{EpochState, LocalEndorsement, Participation, Record, Roster};
use crate::acceptance::AcceptanceCertificate;
use crate::agreement::{AgreementRecord, Instance};
use crate::config::ProposalPool;
use crate::ledger::{ChainHead, Entry, Manifest, Outcome, UnsignedEntry};
use crate::recovery::RecoveryState;
use crate::restart::Fence;
use crate::submission::Verdict;
use crate::{Consortium, Digest, Epoch, GroupId, Name, PerGroup};

/// How many epochs past the ledger head a group keeps state for. It exceeds every
/// [window](GroupState::get_window), and release 0.3.0 wrote records for that many.
pub const MAX_OPEN_EPOCH_COUNT: u64 = 256;

/// A final epoch, kept until nodes have stored its entry and late members have had their answer.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct FinalEpoch {
    pub entry: Entry,
    pub participation: Participation,
    /// Whether the entry names a result body that is not known to be durable in this group.
    pub lacks_body: bool,
}

/// The replicated state of one group. Cloning it is cheap.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct GroupState {
    pub(super) head: ChainHead,
    /// No entry before `head` records a later version.
    pub(super) required_version: u32,
    pub(super) open_epochs: BTreeMap<Epoch, Arc<EpochState>>,
    pub(super) final_epochs: BTreeMap<Epoch, Arc<FinalEpoch>>,
    pub(super) rosters: PerGroup<Arc<Roster>>,
    pub(super) logical_millis: u64,
    pub(super) fence: Fence,
    pub(crate) recovery: RecoveryState,
    pub(super) is_in_maintenance: bool,
    pub(super) proposals: ProposalPool,
}

impl GroupState {
    pub fn new(genesis: ChainHead) -> Self {
        Self {
            head: genesis,
            required_version: 1,
            open_epochs: BTreeMap::new(),
            final_epochs: BTreeMap::new(),
            rosters: PerGroup::default(),
            logical_millis: 0,
            fence: Fence::default(),
            recovery: RecoveryState::default(),
            is_in_maintenance: false,
            proposals: ProposalPool::default(),
        }
    }

    /// Applies a committed record. Depends on nothing but the state and the record.
    pub fn apply_record(&mut self, record: Record) {
        match record {
            Record::Accept { epoch, member, submission_id } => {
                if self.is_accepting(epoch) {
                    self.update_epoch(epoch, |open| {
                        open.accepted.entry(member).or_insert(submission_id);
                    });
                }
            }
            Record::Certify { certificate, is_timely } => {
                let AcceptanceCertificate { epoch, ref member, submission_id, .. } = *certificate;
                if is_timely || !self.is_sealed(epoch) {
                    self.record_timely_upload(epoch, member.clone());
                }
                let key = (member.clone(), submission_id);
                self.update_epoch(epoch, |open| {
                    open.certificates.entry(key).or_insert(certificate);
                });
            }
            Record::Announce { epoch, member } => self.update_epoch(epoch, |open| {
                open.participation.announced.insert(member);
            }),
            Record::Abstain { epoch, member } => {
                self.update_participation(epoch, |participation| {
                    participation.abstained.insert(member);
                })
            }
            Record::Seal(vouched) => {
                self.update_epoch(vouched.epoch, |open| open.seal_submissions(&vouched))
            }
            Record::AddManifest(manifest) => self.update_epoch(manifest.epoch, |open| {
                open.add_manifest(manifest);
            }),
            Record::AddFailureEndorsements { epoch, endorsements } => {
                self.update_epoch(epoch, |open| open.failure_endorsements = endorsements);
            }
            Record::AddVersion { epoch, proposal } => self.update_epoch(epoch, |open| {
                open.versions.entry(proposal.compute_fingerprint()).or_insert(proposal);
            }),
            Record::AttachVersion { epoch, fingerprint } => {
                self.update_epoch(epoch, |open| open.attached_version = fingerprint);
            }
            Record::Agree { instance: Instance { epoch, subject }, record } => {
                let is_decision = matches!(record, AgreementRecord::Decide(_));
                self.update_epoch(epoch, |open| open.apply_agreement_record(subject, record));
                if is_decision {
                    self.approve_entries_from(epoch);
                }
            }
            Record::Admit { epoch } => self.update_epoch(epoch, |open| {
                open.manifest = open.find_decided_manifest().cloned();
            }),
            Record::StoreBody { epoch, body_hash } => self.record_stored_body(epoch, body_hash),
            Record::Endorsement { epoch, endorsement: LocalEndorsement::Abort(_) }
                if !self.recovery.is_logged(epoch) => {}
            Record::Endorsement { epoch, endorsement } => {
                self.update_epoch(epoch, |open| open.record_endorsement(endorsement))
            }
            Record::Adopt(entry) => self.adopt_entry(entry),
            Record::AdoptApproved { epoch, hash, signatures } => {
                if let Some(approved) = self.find_approved_entry(epoch, hash) {
                    self.adopt_entry(approved.clone().into_entry(signatures, Vec::new()));
                }
            }
            Record::Resume(entry) => self.resume_at_entry(entry),
            Record::RequireVersion(version) => self.require_version(version),
            Record::Compact { epoch } => self.final_epochs = self.final_epochs.split_off(&epoch),
            Record::SetRoster { group, roster } => {
                if roster.generation > self.rosters[group].generation {
                    self.rosters[group] = Arc::new(roster);
                }
            }
            Record::AdvanceClock { unix_millis } => {
                self.logical_millis = self.logical_millis.max(unix_millis);
            }
            Record::Legacy(record) => self.apply_legacy_record(record),
            Record::Fence(record) => {
                self.fence.apply_record(record);
                self.recovery.observe_fence(record, &self.fence);
            }
            Record::Recovery(record) => self.apply_recovery_record(record),
            Record::SetMaintenance(is_in_maintenance) => self.is_in_maintenance = is_in_maintenance,
            Record::AddProposal(proposal) => self.proposals.insert(proposal),
        }
    }

    /// Returns a record with the same effect on this state, which must be committed, and on later
    /// ones. A manifest of 1,000 members has 38 KB, which the log need not repeat.
    pub fn abbreviate_record(&self, record: Record) -> Record {
        match record {
            Record::Adopt(Entry {
                epoch,
                hash,
                signatures,
                endorsements,
                checkpoint: None,
                ..
            }) if endorsements.is_empty() && self.find_approved_entry(epoch, hash).is_some() => {
                Record::AdoptApproved { epoch, hash, signatures }
            }
            record => record,
        }
    }

    fn find_approved_entry(&self, epoch: Epoch, hash: Digest) -> Option<&UnsignedEntry> {
        self.open_epochs.get(&epoch)?.unsigned_entry.as_ref().filter(|entry| entry.hash == hash)
    }

    pub(super) fn update_epoch(&mut self, epoch: Epoch, update: impl FnOnce(&mut EpochState)) {
        if (self.head.next_epoch..self.head.next_epoch + MAX_OPEN_EPOCH_COUNT).contains(&epoch) {
            update(Arc::make_mut(self.open_epochs.entry(epoch).or_default()));
        }
    }

    fn update_participation(&mut self, epoch: Epoch, update: impl FnOnce(&mut Participation)) {
        match self.final_epochs.get_mut(&epoch) {
            Some(state) => update(&mut Arc::make_mut(state).participation),
            None => self.update_epoch(epoch, |open| update(&mut open.participation)),
        }
    }

    pub(super) fn record_timely_upload(&mut self, epoch: Epoch, member: Name) {
        self.update_participation(epoch, |participation| {
            participation.uploaded.insert(member);
        });
    }

    fn record_stored_body(&mut self, epoch: Epoch, body_hash: Digest) {
        match self.final_epochs.get_mut(&epoch) {
            Some(state) if state.entry.outcome.get_body_hash() == Some(body_hash) => {
                Arc::make_mut(state).lacks_body = false;
            }
            _ => self.update_epoch(epoch, |open| {
                open.stored_bodies.insert(body_hash);
            }),
        }
    }

    /// Approves the entry of each epoch whose outcome, and all earlier outcomes, are decided.
    fn approve_entries_from(&mut self, mut epoch: Epoch) {
        while let Some(previous_hash) = self.find_previous_hash(epoch)
            && let Some(open) = self.open_epochs.get_mut(&epoch)
        {
            if open.unsigned_entry.is_none()
                && let Some(value) = open.outcome_agreement.get_decided_value()
                && let Some(outcome) = open.find_outcome(value)
            {
                let entry = UnsignedEntry::new(
                    epoch,
                    previous_hash,
                    outcome,
                    open.find_version(value).cloned(),
                );
                Arc::make_mut(open).unsigned_entry = Some(entry);
            }
            epoch = epoch + 1;
        }
    }

    /// Returns the hash that the entry of `epoch` must chain to, once that is certain. Only in a
    /// legacy epoch can the group have approved a result that is not decided.
    pub(super) fn find_previous_hash(&self, epoch: Epoch) -> Option<Digest> {
        if epoch == self.head.next_epoch {
            return Some(self.head.hash);
        }
        let previous = self.open_epochs.get(&epoch.get_previous()?)?;
        let entry = previous.unsigned_entry.as_ref()?;
        let decided = previous.outcome_agreement.get_decided_value();
        let is_certain = entry.outcome == Outcome::Failed
            || decided.and_then(|value| previous.find_outcome(value)).as_ref()
                == Some(&entry.outcome);
        is_certain.then_some(entry.hash)
    }

    fn require_version(&mut self, version: u32) {
        self.required_version = self.required_version.max(version);
    }

    fn adopt_entry(&mut self, entry: Entry) {
        if self.head.check_successor(&entry).is_ok() {
            self.head = entry.get_head();
            entry.proposal.iter().for_each(|it| self.require_version(it.configuration.version));
            let open = self.open_epochs.remove(&entry.epoch).unwrap_or_default();
            let mut participation = open.participation.clone();
            if let Some(manifest) = entry.outcome.get_manifest() {
                participation.add_contributors(manifest);
            } else if !participation.is_complete {
                participation.certified = open.list_certified().map(|it| it.0.clone()).collect();
            }
            let lacks_body =
                entry.outcome.get_body_hash().is_some_and(|it| !open.stored_bodies.contains(&it));
            self.final_epochs
                .insert(entry.epoch, Arc::new(FinalEpoch { entry, participation, lacks_body }));
            self.discard_diverged_entries();
            self.approve_entries_from(self.head.next_epoch);
        }
    }

    /// Groups with old disks may have decided the failure of an epoch that has a result. The entries
    /// that they have chained to that failure can never follow the head, so they approve them again.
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

    pub fn get_head(&self) -> ChainHead {
        self.head
    }

    /// Returns the epochs after the head whose configuration is certain. A node signs and verifies
    /// statements only about these. There are none while `consortium` lacks a recorded version.
    pub fn get_window(&self, consortium: &Consortium) -> Range<Epoch> {
        let start = self.head.next_epoch;
        let has_all_versions = consortium.get_latest().version >= self.required_version;
        start..if has_all_versions { consortium.get_window_end(start) } else { start }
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

    pub fn get_logical_millis(&self) -> u64 {
        self.logical_millis
    }

    pub fn get_fence(&self) -> &Fence {
        &self.fence
    }

    pub fn get_recovery(&self) -> &RecoveryState {
        &self.recovery
    }

    /// Returns whether the log is new. One of release 0.3.0 has no fence, but has entries.
    pub fn is_empty(&self) -> bool {
        self.fence == Fence::default()
            && self.final_epochs.is_empty()
            && self.open_epochs.values().all(|open| open.unsigned_entry.is_none())
    }

    pub fn get_proposals(&self) -> &ProposalPool {
        &self.proposals
    }

    pub fn is_in_maintenance(&self) -> bool {
        self.is_in_maintenance
    }

    /// Returns the manifest of an open epoch once it is decided, and that of a retained result.
    pub fn find_decided_manifest(&self, epoch: Epoch) -> Option<&Arc<Manifest>> {
        match self.open_epochs.get(&epoch) {
            Some(open) => open.find_decided_manifest(),
            None => self.final_epochs.get(&epoch)?.entry.outcome.get_manifest(),
        }
    }

    /// Returns whether the group has stopped waiting for the submissions of `epoch`.
    pub fn is_sealed(&self, epoch: Epoch) -> bool {
        epoch < self.head.next_epoch
            || self.open_epochs.get(&epoch).is_some_and(|open| open.is_sealed)
    }

    /// Returns whether a further submission can still become a contributor to `epoch`. A group
    /// accepts even after its own seal, because the other groups may still be waiting.
    pub fn is_accepting(&self, epoch: Epoch) -> bool {
        !self.are_shares_obsolete(epoch) && self.find_decided_manifest(epoch).is_none()
    }

    /// Returns whether the group signs an acceptance for submission `id`, once `epoch` has closed.
    pub fn is_accepted(&self, epoch: Epoch, member: &Name, id: Digest) -> bool {
        let open = self.open_epochs.get(&epoch).filter(|_| !self.fence.covers(epoch));
        open.is_some_and(|open| open.accepted.get(member) == Some(&id))
    }

    pub fn is_certified(&self, epoch: Epoch, member: &Name, id: Digest) -> bool {
        let open = self.open_epochs.get(&epoch);
        open.is_some_and(|open| open.certificates.contains_key(&(member.clone(), id)))
    }

    /// Returns whether the shares of `epoch` can be deleted. An abort endorsement does not allow
    /// that, because the other groups may still need them.
    pub fn are_shares_obsolete(&self, epoch: Epoch) -> bool {
        epoch < self.head.next_epoch
            || self.open_epochs.get(&epoch).is_some_and(|open| open.is_outcome_decided())
    }

    /// Returns the permanent verdict on a submission, which follows from the decided manifest.
    pub fn find_verdict(&self, epoch: Epoch, member: &Name, id: Digest) -> Option<Verdict> {
        Some(match self.find_decided_manifest(epoch)?.contributors.get(member) {
            Some(counted_id) if *counted_id == id => Verdict::Accepted,
            Some(_) => Verdict::Conflict,
            None => Verdict::Late,
        })
    }

    /// Returns `None` if the group has no record of `epoch`, or has forgotten it.
    pub fn find_participation(&self, epoch: Epoch) -> Option<&Participation> {
        let open = self.open_epochs.get(&epoch).map(|state| &state.participation);
        open.or_else(|| self.final_epochs.get(&epoch).map(|state| &state.participation))
    }
}
