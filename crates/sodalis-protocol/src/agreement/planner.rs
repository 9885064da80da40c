//! Chooses a group's next steps in one agreement instance.

use std::collections::BTreeMap;
use std::sync::Arc;

use super::{
    AgreementRecord, AgreementState, Certificate, InstanceStatements, Prepare, Proposal,
    SignedPhase, Value, View,
};
use crate::quorum::Quorums;
use crate::{Epoch, GroupId, GroupSet, PerGroup};

const FIRST_VIEW_TIMEOUT_MILLIS: u64 = 500;
const LATER_VIEW_TIMEOUT_MILLIS: u64 = 1_000;
/// Limits the timeout to 32 s, so that a long outage does not delay the recovery from it.
const MAX_DOUBLING_COUNT: u32 = 5;

/// A value that a leader may propose if no group has a lock.
#[derive(Clone, Debug)]
pub struct ValidValue {
    pub value: Value,
    /// The statements of view 0 that make `value` valid, in group order.
    pub inputs: Vec<SignedPhase<Prepare>>,
}

/// The rules in which the agreement on a manifest differs from that on an outcome.
pub trait ValueRules {
    /// Returns the values that the received inputs make valid. A leader prefers the first.
    fn get_valid_values(&self) -> &[ValidValue];

    /// Returns whether `inputs`, which are from distinct groups, make `value` valid.
    fn is_valid(&self, value: Value, inputs: &[SignedPhase<Prepare>]) -> bool;

    /// Returns whether the group has the content of `value` and may sign for it.
    fn is_usable(&self, value: Value) -> bool;

    /// Returns whether the group has stored everything that its `Prepare` for `value` promises.
    fn is_stored(&self, value: Value) -> bool;
}

/// One group's knowledge of one instance at one instant.
pub struct AgreementPlanner<'a, R> {
    pub epoch: Epoch,
    pub group: GroupId,
    pub quorums: Quorums,
    pub state: &'a AgreementState,
    /// The verified statements of all groups, this one included.
    pub statements: &'a PerGroup<&'a InstanceStatements>,
    /// The groups that are not expected to send anything. Their views are skipped.
    pub silent_groups: GroupSet,
    pub rules: &'a R,
}

/// Returns the leader of `view`, which must be at least 1.
pub fn get_view_leader(groups: GroupSet, epoch: Epoch, view: View) -> GroupId {
    groups[(epoch.0.wrapping_add(view.into()) % groups.len() as u64) as usize]
}

impl<'a, R: ValueRules> AgreementPlanner<'a, R> {
    /// Returns a `Commit` certificate, relayed by another group or assembled from statements.
    pub fn find_decision(&self) -> Option<Certificate> {
        let relayed = self.list_fields(|it| &it.decision).find(|it| self.rules.is_usable(it.value));
        let commits = Vec::from_iter(self.list_fields(|it| &it.commit));
        relayed.cloned().or_else(|| self.assemble_certificate(&commits, |commit| commit.0))
    }

    /// Returns whether the timer of the current view starts now, unless it is running already.
    ///
    /// A later view's timer waits for all groups but one, so no group can run ahead of the others.
    pub fn can_start_timer(&self) -> bool {
        match self.state.view {
            0 => !self.rules.get_valid_values().is_empty(),
            view => self.find_reached_view(self.quorums.failure) >= view,
        }
    }

    /// Returns the steps that are due if the timer of the current view has run for `timer_millis`.
    pub fn plan_steps(&self, timer_millis: Option<u64>) -> Vec<AgreementRecord> {
        if let Some(lock) = self.find_new_lock() {
            return vec![AgreementRecord::Lock(lock)];
        }
        if let Some(view) = self.find_next_view(timer_millis) {
            return vec![AgreementRecord::EnterView(view)];
        }
        let own_proposal = self.create_proposal(timer_millis).map(Arc::new);
        let prepare = (own_proposal.as_deref().or_else(|| self.find_justified_proposal()))
            .filter(|proposal| {
                self.state.prepared.is_none() && self.rules.is_stored(proposal.value)
            })
            .map(|&Proposal { view, value, .. }| AgreementRecord::Prepare { view, value });
        own_proposal.map(AgreementRecord::Propose).into_iter().chain(prepare).collect()
    }

    /// Returns the leader's proposal for the current view, if the group may prepare its value.
    pub fn find_justified_proposal(&self) -> Option<&'a Proposal> {
        let proposal = self.statements[self.get_leader(self.state.view)].proposal.as_deref()?;
        let Proposal { view, value, ref view_changes, ref lock, ref inputs } = *proposal;
        let lock_view = lock.as_ref().map(|lock| lock.view);
        let is_justified = view == self.state.view
            && view > 0
            && view_changes.len() >= value.get_quorum(self.quorums)
            && view_changes.iter().all(|change| change.phase.lock_view <= lock_view)
            && self.rules.is_usable(value)
            && match lock {
                Some(lock) => lock.value == value,
                None => self.rules.is_valid(value, inputs),
            };
        is_justified.then_some(proposal)
    }

    fn find_new_lock(&self) -> Option<Certificate> {
        let view = self.state.view;
        if self.state.lock.as_ref().is_some_and(|lock| lock.view == view) {
            return None;
        }
        let prepares = self.list_fields(|it| if view == 0 { &it.input } else { &it.prepare });
        let prepares = Vec::from_iter(prepares.filter(|prepare| prepare.view == view));
        (self.list_locks().find(|lock| lock.view == view).cloned())
            .or_else(|| self.assemble_certificate(&prepares, |prepare| prepare.0))
    }

    fn find_next_view(&self, timer_millis: Option<u64>) -> Option<View> {
        let view = self.state.view;
        let has_ended = timer_millis >= Some(self.compute_timeout_millis())
            || match view {
                0 => timer_millis.is_some() && !self.can_inputs_reach_quorum(),
                _ => self.state.prepared.is_none() && self.is_silent(self.get_leader(view)),
            };
        let next_view =
            self.find_reached_view(self.quorums.one_honest).max(view + View::from(has_ended));
        (next_view..).find(|&it| !self.is_silent(self.get_leader(it))).filter(|_| next_view > view)
    }

    /// Returns whether the inputs that are still expected can complete a certificate in view 0.
    fn can_inputs_reach_quorum(&self) -> bool {
        let expected_count = (self.statements.iter_by_group())
            .filter(|&(group, statements)| statements.input.is_none() && !self.is_silent(group))
            .count();
        let values = Vec::from_iter(self.list_fields(|it| &it.input).map(|input| input.phase.0));
        values.iter().any(|value| {
            values.iter().filter(|&other| other == value).count() + expected_count
                >= value.get_quorum(self.quorums)
        })
    }

    fn create_proposal(&self, timer_millis: Option<u64>) -> Option<Proposal> {
        let view = self.state.view;
        if view == 0 || self.get_leader(view) != self.group || self.state.proposal.is_some() {
            return None;
        }
        let justify_value = |value: Value, lock: Option<&Certificate>, inputs: &[_]| {
            let lock_view = lock.map(|lock| lock.view);
            let view_changes = (self.list_fields(|it| &it.view_change))
                .filter(|change| change.view == view && change.phase.lock_view <= lock_view);
            let view_changes = Vec::from_iter(view_changes.cloned());
            (view_changes.len() >= value.get_quorum(self.quorums)).then(|| Proposal {
                view,
                value,
                view_changes,
                lock: lock.cloned(),
                inputs: inputs.to_vec(),
            })
        };
        if let Some(lock) = self.list_locks().max_by_key(|lock| lock.view) {
            return justify_value(lock.value, Some(lock), &[]);
        }
        // Among three groups, a failure needs fewer view changes than a result. So the preferred
        // value is the only candidate for the first half of the view.
        let is_first_half = timer_millis < Some(self.compute_timeout_millis() / 2);
        (self.rules.get_valid_values().iter().take(if is_first_half { 1 } else { usize::MAX }))
            .find_map(|valid| justify_value(valid.value, None, &valid.inputs))
    }

    fn assemble_certificate<P: Copy>(
        &self,
        statements: &[&SignedPhase<P>],
        get_value: fn(P) -> Value,
    ) -> Option<Certificate> {
        statements.iter().find_map(|first| {
            let (view, value) = (first.view, get_value(first.phase));
            let quorum = value.get_quorum(self.quorums);
            let equal =
                statements.iter().filter(|it| (it.view, get_value(it.phase)) == (view, value));
            (equal.clone().count() >= quorum && self.rules.is_usable(value)).then(|| {
                let signatures =
                    BTreeMap::from_iter(equal.take(quorum).map(|it| (it.group, it.signature)));
                Certificate { view, value, signatures }
            })
        })
    }

    fn list_fields<T: 'a>(
        &self,
        get_field: impl Fn(&'a InstanceStatements) -> &'a Option<T>,
    ) -> impl Iterator<Item = &'a T> {
        self.statements.iter_values().filter_map(move |statements| get_field(statements).as_ref())
    }

    fn list_locks(&self) -> impl Iterator<Item = &'a Certificate> {
        self.list_fields(|it| &it.lock).filter(|lock| self.rules.is_usable(lock.value))
    }

    /// Returns the highest view that `group_count` groups have reached or passed.
    fn find_reached_view(&self, group_count: usize) -> View {
        let mut views = Vec::from_iter(self.statements.iter_values().map(|it| it.get_view()));
        views.sort_unstable();
        views[views.len() - group_count]
    }

    fn compute_timeout_millis(&self) -> u64 {
        let group_count = self.statements.get_groups().len() as u32;
        self.state.view.checked_sub(1).map_or(FIRST_VIEW_TIMEOUT_MILLIS, |index| {
            LATER_VIEW_TIMEOUT_MILLIS << (index / group_count).min(MAX_DOUBLING_COUNT)
        })
    }

    fn get_leader(&self, view: View) -> GroupId {
        get_view_leader(self.statements.get_groups(), self.epoch, view)
    }

    fn is_silent(&self, group: GroupId) -> bool {
        group != self.group && self.silent_groups.contains(&group)
    }
}
