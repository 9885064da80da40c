//! A checkpoint, and the ledger entries that it stands for.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::proof::{CertifiedOutcome, MerkleTree};
use super::proof_fields::CheckpointProof;
use crate::config::{Approvals, Proposal, SignedConfiguration};
use crate::epoch::GroupState;
use crate::ledger::{ChainHead, Entry, Outcome, UnsignedEntry};
use crate::restart::FENCE_MARGIN_MILLIS;
use crate::{
    Configuration, Consortium, Digest, Epoch, GroupId, GroupSet, Name, PublicKey, Signature,
};

/// Continues the ledger from `base` until `resume_epoch`. Every epoch without an outcome fails.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Checkpoint {
    pub base: ChainHead,
    pub resume_epoch: Epoch,
    pub outcomes: BTreeMap<Epoch, CertifiedOutcome>,
    /// The version that the last entry records.
    pub proposal: Option<Arc<Proposal>>,
    /// The members whose gateways the groups do not wait for.
    pub ignored_members: BTreeSet<Name>,
}

/// What a group holds beyond its ledger.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RecoveryReport {
    pub head: ChainHead,
    pub is_suspended: bool,
    pub outcomes: BTreeMap<Epoch, CertifiedOutcome>,
}

#[derive(Debug, PartialEq, thiserror::Error)]
pub enum CheckpointError {
    #[error("group {0} has another ledger, or its operator has not run `sodalis recovery begin`")]
    NotReady(GroupId),
    #[error("the resume epoch {0} is in the future, or does not follow the checkpoint's epochs")]
    ResumeEpoch(Epoch),
    #[error("the outcome of epoch {0} has no valid certificate")]
    Certificate(Epoch),
    #[error("the checkpoint cannot record its version: {0}")]
    Version(String),
    #[error(
        "the checkpoint does not continue this group's ledger, which ends before epoch {0}; wait \
         until all groups have the same ledger, and propose again"
    )]
    Base(Epoch),
    #[error("this group was restored after the proposal; propose again")]
    LaterRestore,
    #[error("the checkpoint lacks this group's outcome of epoch {0}; propose again")]
    MissingOutcome(Epoch),
    #[error(
        "this group has accepted a checkpoint with resume epoch {0}, and this one contradicts it or \
         ends earlier; complete that one first"
    )]
    Rival(Epoch),
    #[error(
        "{received} of the {expected} required members have approved the successor, and no successor \
         of another group; see `sodalis consortium approve`"
    )]
    Approvals { received: usize, expected: usize },
}

impl RecoveryReport {
    pub fn from_state(state: &GroupState) -> Self {
        let outcomes = state.get_open_epochs().iter().filter_map(|(&epoch, open)| {
            let decision = open.outcome_agreement.decision.clone()?;
            let manifest = decision.value.get_manifest_hash().and(open.find_decided_manifest());
            let proposal = open.find_version(decision.value).cloned();
            Some((epoch, CertifiedOutcome { decision, manifest: manifest.cloned(), proposal }))
        });
        let (head, is_suspended) = (state.get_head(), state.is_suspended());
        Self { head, is_suspended, outcomes: outcomes.collect() }
    }
}

impl Checkpoint {
    pub fn new(base: ChainHead) -> Self {
        let (outcomes, proposal, ignored_members) = Default::default();
        Self { base, resume_epoch: base.next_epoch + 1, outcomes, proposal, ignored_members }
    }

    /// Keeps every certified outcome in `reports`, and covers the epochs for which a group that has started
    /// by `unix_millis` is fenced. Returns the suspended groups at `base`, which must be three, or all
    /// that have reported.
    pub fn add_reports(
        &mut self,
        reports: impl IntoIterator<Item = (GroupId, RecoveryReport)>,
        unix_millis: u64,
        consortium: &Consortium,
    ) -> Result<GroupSet, CheckpointError> {
        let version_entry_count = u64::from(self.proposal.is_some());
        let (mut groups, mut ready_groups) = <(GroupSet, GroupSet)>::default();
        for (group, RecoveryReport { head, is_suspended, mut outcomes }) in reports {
            if self.find_lost_group(consortium) != Some(group) {
                groups = groups.with(group);
            }
            if is_suspended && head == self.base {
                ready_groups = ready_groups.with(group);
            }
            for (epoch, outcome) in outcomes.split_off(&self.base.next_epoch) {
                if !self.outcomes.contains_key(&epoch) && outcome.is_valid(epoch, consortium) {
                    self.outcomes.insert(epoch, outcome);
                    self.resume_epoch = self.resume_epoch.max(epoch + 1 + version_entry_count);
                }
            }
        }
        let fence_end_epoch = consortium.get_epoch_at(unix_millis + FENCE_MARGIN_MILLIS);
        self.resume_epoch = self.resume_epoch.max(fence_end_epoch + version_entry_count);
        self.check_proposal(consortium).map_err(CheckpointError::Version)?;
        let quorum = consortium.get_configuration(self.base.next_epoch).get_quorums().certificate;
        match groups.into_iter().find(|group| !ready_groups.contains(group)) {
            Some(group) if ready_groups.len() < quorum => Err(CheckpointError::NotReady(group)),
            _ => Ok(ready_groups),
        }
    }

    /// Checks what needs no group's state. The last epoch must have closed by `unix_millis`.
    pub fn verify_contents(
        &self,
        unix_millis: u64,
        consortium: &Consortium,
    ) -> Result<(), CheckpointError> {
        let epochs = self.base.next_epoch..self.resume_epoch;
        if epochs.is_empty()
            || epochs.start < consortium.get_genesis().next_epoch
            || epochs.end > consortium.get_epoch_at(unix_millis)
        {
            return Err(CheckpointError::ResumeEpoch(self.resume_epoch));
        }
        self.check_proposal(consortium).map_err(CheckpointError::Version)?;
        self.outcomes.iter().try_for_each(|(&epoch, outcome)| {
            let is_valid = epochs.contains(&epoch) && outcome.is_valid(epoch, consortium);
            is_valid.then_some(()).ok_or(CheckpointError::Certificate(epoch))
        })
    }

    fn check_proposal(&self, consortium: &Consortium) -> Result<(), String> {
        let Some(proposal) = &self.proposal else { return Ok(()) };
        let last_epoch = Epoch(self.resume_epoch.0 - 1);
        if self.outcomes.iter().any(|(&epoch, it)| epoch == last_epoch || it.proposal.is_some()) {
            return Err(
                "the groups have decided another; first apply a checkpoint without one".into()
            );
        }
        proposal.verify_for_checkpoint(consortium.get_latest()).map_err(|it| it.to_string())?;
        (consortium.can_record(proposal, last_epoch).then_some(())).ok_or_else(|| {
            "it may not start yet; omit `--start-in`, or wait for the last change of operators"
                .into()
        })
    }

    /// Checks the members' pending `approvals`, if the checkpoint replaces one of three groups.
    ///
    /// The signers of two such checkpoints may share only a faulty operator. So each needs more than half
    /// of the members besides a faulty one, and a member counts only while it has approved no rival.
    pub fn check_approvals(
        &self,
        approvals: &BTreeMap<Name, Approvals>,
        consortium: &Consortium,
    ) -> Result<(), CheckpointError> {
        let parent = consortium.get_latest();
        let (Some(proposal), Some(group), None) =
            (&self.proposal, self.get_replaced_group(), &parent.groups.d)
        else {
            return Ok(());
        };
        let required = Approvals::from_version(&proposal.configuration, Some(parent));
        let rivals = parent.get_groups().without(group);
        let reports = parent.members.keys().filter_map(|member| approvals.get(member));
        let received = reports
            .filter(|it| it.0.is_superset(&required.0))
            .filter(|it| it.0.iter().all(|operator| !rivals.contains(&operator.group)))
            .count();
        let expected = parent.members.len().div_ceil(2) + 1;
        (received >= expected)
            .then_some(())
            .ok_or(CheckpointError::Approvals { received, expected })
    }

    fn get_replaced_group(&self) -> Option<GroupId> {
        self.proposal.as_ref()?.configuration.replaced_group
    }

    /// Returns the group whose operator need not sign: the one that this checkpoint replaces, or else one of
    /// three that an earlier checkpoint has replaced, if its successor starts after `base`.
    fn find_lost_group(&self, consortium: &Consortium) -> Option<GroupId> {
        let base = consortium.get_configuration(self.base.next_epoch);
        let find_pending = |version: &SignedConfiguration| {
            let (entry, handover) = (version.find_entry()?, &version.configuration);
            let is_pending =
                (entry.epoch + 1..handover.first_epoch).contains(&self.base.next_epoch);
            entry.checkpoint?.replaced_group.filter(|_| is_pending).and(handover.replaced_group)
        };
        self.get_replaced_group().or_else(|| {
            let versions = consortium.get_versions().iter().skip(base.version as usize);
            versions.filter(|_| base.groups.d.is_none()).find_map(find_pending)
        })
    }

    /// Returns the entries, whose hashes are those that the groups would have signed.
    pub fn list_unsigned_entries(&self) -> impl Iterator<Item = UnsignedEntry> {
        let epochs = (self.base.next_epoch.0..self.resume_epoch.0).map(Epoch);
        epochs.scan(self.base.hash, |previous_hash, epoch| {
            let (outcome, proposal) = match self.outcomes.get(&epoch) {
                Some(kept) => (kept.get_outcome(), kept.proposal.clone()),
                None => (
                    Outcome::Failed,
                    self.proposal.clone().filter(|_| epoch + 1 == self.resume_epoch),
                ),
            };
            let entry = UnsignedEntry::new(epoch, *previous_hash, outcome, proposal);
            *previous_hash = entry.hash;
            Some(entry)
        })
    }

    /// Returns the versions whose operators sign, by their first epoch.
    pub fn list_versions<'a>(
        &'a self,
        consortium: &'a Consortium,
    ) -> BTreeMap<Epoch, &'a Configuration> {
        let known =
            consortium.list_versions_from(self.base.next_epoch).map(|it| (it.first_epoch, it));
        let kept = self.outcomes.iter().filter_map(|(&epoch, outcome)| {
            Some((consortium.get_window_end(epoch), &outcome.proposal.as_ref()?.configuration))
        });
        known.chain(kept).filter(|(epoch, _)| *epoch < self.resume_epoch).collect()
    }

    /// Returns the entries, each with the `signatures` of the operators of its epoch.
    pub fn create_entries(
        &self,
        signatures: &BTreeMap<PublicKey, Signature>,
        consortium: &Consortium,
    ) -> impl Iterator<Item = Entry> {
        let tree = MerkleTree::new(self.list_unsigned_entries().map(|it| it.hash).collect());
        let replaced_group = self.find_lost_group(consortium);
        let operators = self.list_versions(consortium).into_iter();
        let operators =
            BTreeMap::from_iter(operators.map(|(epoch, it)| {
                (epoch, it.groups.map_values(|group| group.get_operator_key()))
            }));
        self.list_unsigned_entries().enumerate().map(move |(index, entry)| {
            let keys = operators
                .range(..=entry.epoch)
                .next_back()
                .into_iter()
                .flat_map(|(_, keys)| keys.iter_by_group());
            let signatures = keys.filter_map(|(group, key)| Some((group, *signatures.get(key)?)));
            let result = self.outcomes.get(&entry.epoch).filter(|it| it.manifest.is_some());
            let proof = CheckpointProof {
                replaced_group,
                path: tree.get_path(index),
                decision: result.map(|it| it.decision.clone()),
            };
            Entry { checkpoint: Some(proof), ..entry.into_entry(signatures.collect(), Vec::new()) }
        })
    }

    /// Returns the hash that the operators sign.
    pub fn compute_fingerprint(&self, consortium: &Consortium) -> Digest {
        (self.create_entries(&BTreeMap::new(), consortium))
            .find_map(|it| Some(it.checkpoint?.compute_fingerprint(it.hash, consortium.get_id())))
            .unwrap_or_default()
    }
}
