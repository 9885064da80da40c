//! Runs one agreement instance of an epoch within the [`Planner`].

use std::collections::BTreeMap;

use super::{Plan, Planner, Record};
use crate::GroupSet;
use crate::agreement::{AgreementPlanner, AgreementRecord, Instance, Value, ValueRules, View};

/// The [`Planner::leadership_millis`] at which the timer of each current view started. Volatile.
pub type ViewTimers = BTreeMap<(Instance, View), u64>;

pub(super) trait InstanceRules: ValueRules {
    /// Adds the records with the content that the group relays beside `record`.
    fn plan_content(&self, record: &AgreementRecord, plan: &mut Plan);

    /// Returns whether the group signs statements. Otherwise it only adopts the others' decision.
    fn is_participating(&self) -> bool;

    /// Returns the other groups that have announced that they do not take part.
    fn list_absent_groups(&self) -> GroupSet;
}

impl Planner<'_> {
    /// Adds the due steps of `instance` to `plan`. Returns the value of the current view's proposal, if
    /// that is justified.
    pub(super) fn plan_instance(
        &self,
        instance: Instance,
        rules: &impl InstanceRules,
        plan: &mut Plan,
    ) -> Option<Value> {
        let (epoch, open) = (instance.epoch, plan.get_epoch(instance.epoch));
        let replaced =
            self.list_other_groups(epoch).into_iter().filter(|&it| self.is_replaced(it, epoch));
        let planner = AgreementPlanner {
            epoch,
            group: self.group,
            quorums: self.consortium.get_configuration(epoch).get_quorums(),
            state: open.get_agreement(instance.subject),
            statements: &self.store.get_instance(instance, self.consortium),
            silent_groups: replaced
                .chain(self.silent_groups)
                .chain(rules.list_absent_groups())
                .collect(),
            rules,
        };
        let records = if let Some(decision) = planner.find_decision() {
            vec![AgreementRecord::Decide(decision)]
        } else if rules.is_participating() {
            let key = (instance, planner.state.view);
            let start_millis = (self.view_timers.get(&key).copied())
                .or_else(|| planner.can_start_timer().then_some(self.leadership_millis));
            plan.view_timers.extend(start_millis.map(|millis| (key, millis)));
            planner.plan_steps(start_millis.map(|it| self.leadership_millis.saturating_sub(it)))
        } else {
            Vec::new()
        };
        for record in records {
            rules.plan_content(&record, plan);
            plan.add_record(Record::Agree { instance, record });
        }
        planner.find_justified_proposal().map(|proposal| proposal.value)
    }
}
