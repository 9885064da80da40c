//! Decides which records a group's leader proposes next.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use super::{
    ArrivalsByEpoch, CertificateAges, ContactDurations, EpochState, EvaluationQueue, GroupState,
    MissingBodies, Record, StatementStore, UploadingMembers, ViewTimers, WorkingInterval,
};
use crate::config::Tenure;
use crate::ledger::{Entry, Outcome};
use crate::{Consortium, Epoch, GroupId, GroupSet};

/// What a leader knows at one instant.
#[derive(Clone, Copy)]
pub struct Planner<'a> {
    pub group: GroupId,
    /// The group signs nothing for other epochs.
    pub tenure: Tenure,
    pub consortium: &'a Consortium,
    /// The committed state.
    pub state: &'a GroupState,
    /// The statements of all groups, this one included.
    pub store: &'a StatementStore,
    /// Consortium time, which no single group can advance, or 0 while it is unknown.
    pub unix_millis: u64,
    /// How long this node has been the leader, by its monotonic clock.
    pub leadership_millis: u64,
    /// The [`Plan::arrivals`] of this leader's last plan.
    pub arrivals: &'a ArrivalsByEpoch,
    pub uploading_members: &'a UploadingMembers,
    /// Is read only for the epochs that `arrivals` lacks.
    pub certificate_ages: &'a CertificateAges,
    /// The epochs for which a node of this group has a backlog of standby copies.
    pub copy_backlog_epochs: &'a BTreeSet<Epoch>,
    /// By how much a gateway's timeouts for this group are longer, because most of its voters lack CPU time.
    pub overload_allowance_millis: u64,
    /// The [`Plan::catch_up_millis`] of this leader's last plan.
    pub catch_up_millis: u64,
    /// The result of the last [`Self::update_queue`] of this leader.
    pub queue: &'a EvaluationQueue,
    /// The [`Plan::view_timers`] of this leader's last plan.
    pub view_timers: &'a ViewTimers,
    /// The groups that two groups cannot reach.
    pub silent_groups: GroupSet,
    /// Counts from before this node's leadership.
    pub contact_durations: ContactDurations,
    /// The recent intervals that precede those of `contact_durations`.
    pub ended_intervals: &'a [WorkingInterval],
    /// The group signs nothing about the outcome of an earlier epoch, because that epoch may have an
    /// entry that the group has forgotten.
    pub min_outcome_epoch: Epoch,
}

/// What a leader does next.
pub struct Plan {
    /// Every record that is due, in the order in which they apply. The endorsement that ends an
    /// evaluation is never among them.
    pub records: Vec<Record>,
    pub view_timers: ViewTimers,
    pub arrivals: ArrivalsByEpoch,
    pub missing_bodies: MissingBodies,
    /// The last consortium time at which the current epoch was beyond the ledger's window, or 0.
    pub catch_up_millis: u64,
    /// The state after `records`, on which one plan can build several steps.
    pub(super) state: GroupState,
}

impl Plan {
    pub(super) fn add_record(&mut self, record: Record) {
        self.state.apply_record(record.clone());
        self.records.push(record);
    }

    pub(super) fn get_epoch(&self, epoch: Epoch) -> Arc<EpochState> {
        self.state.get_open_epochs().get(&epoch).cloned().unwrap_or_default()
    }
}

impl Planner<'_> {
    pub fn create_plan(&self) -> Plan {
        let (records, view_timers, arrivals, missing_bodies) = Default::default();
        let (catch_up_millis, state) = (self.update_catch_up_millis(), self.state.clone());
        let mut plan =
            Plan { records, view_timers, arrivals, missing_bodies, catch_up_millis, state };
        for record in self.plan_rosters() {
            plan.add_record(record);
        }
        while let Some(entry) = self.find_next_entry(&plan.state) {
            plan.add_record(Record::Adopt(entry));
        }
        self.plan_attachment(&mut plan);
        for epoch in self.list_closed_epochs(&plan.state) {
            if !self.is_replaced(self.group, epoch) && !plan.get_epoch(epoch).is_outcome_decided() {
                self.plan_manifest(epoch, &mut plan);
                self.plan_outcome(epoch, &mut plan);
            }
        }
        self.request_final_bodies(&mut plan);
        plan
    }

    /// Returns the epochs in the window of `state` that have closed.
    pub(super) fn list_closed_epochs(
        &self,
        state: &GroupState,
    ) -> impl Iterator<Item = Epoch> + use<> {
        let window = state.get_window(self.consortium);
        let end_epoch = window.end.min(self.consortium.get_epoch_at(self.unix_millis));
        (window.start.max(self.tenure.first_epoch).0..end_epoch.min(self.tenure.end_epoch).0)
            .map(Epoch)
    }

    /// Returns the records that update the other groups' rosters.
    pub fn plan_rosters(&self) -> Vec<Record> {
        let is_newer = |group: &GroupId| {
            self.store.get_roster(*group).generation > self.state.get_roster(*group).generation
        };
        let groups = self.consortium.list_groups_from(self.state.get_head().next_epoch);
        (groups.without(self.group).into_iter().filter(is_newer))
            .map(|group| Record::SetRoster { group, roster: self.store.get_roster(group).clone() })
            .collect()
    }

    /// Returns the entry that follows the head of `state`, received whole or assembled from approvals.
    fn find_next_entry(&self, state: &GroupState) -> Option<Entry> {
        let epoch = state.get_head().next_epoch;
        if let Some(entry) = self.store.find_entry(epoch) {
            return state.get_head().check_successor(entry).is_ok().then(|| entry.clone());
        }
        let open = state.get_open_epochs().get(&epoch)?;
        let unsigned = open.unsigned_entry.as_ref()?;
        let quorums = self.consortium.get_configuration(epoch).get_quorums();
        let signature_count = unsigned.get_signature_count(quorums);
        let signatures = self.store.list_signatures(epoch, unsigned.hash).take(signature_count);
        let signatures = BTreeMap::from_iter(signatures);
        let is_failed = unsigned.outcome == Outcome::Failed;
        let endorsements = if is_failed { open.failure_endorsements.clone() } else { Vec::new() };
        (signatures.len() == signature_count)
            .then(|| unsigned.clone().into_entry(signatures, endorsements))
    }

    /// Returns whether a successor inherits `epoch` from `group`.
    pub(super) fn is_replaced(&self, group: GroupId, epoch: Epoch) -> bool {
        self.consortium.list_later_handovers(group, epoch).next().is_some()
    }

    pub(super) fn list_other_groups(&self, epoch: Epoch) -> GroupSet {
        self.consortium.get_configuration(epoch).get_groups().without(self.group)
    }

    pub(super) fn get_millis_since_close(&self, epoch: Epoch) -> u64 {
        self.unix_millis.saturating_sub(self.consortium.get_close_millis(epoch))
    }

    pub(super) fn is_past_endorsement_deadline(&self, epoch: Epoch) -> bool {
        let timing = self.consortium.get_configuration(epoch).timing;
        self.get_millis_since_close(epoch) >= timing.vote_deadline_ms
    }
}
