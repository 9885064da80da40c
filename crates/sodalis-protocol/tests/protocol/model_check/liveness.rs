//! The rules by which a group may sign leave a quorum, so the ledger continues from every state.

use std::collections::BTreeMap;
use std::sync::Arc;

use sodalis_protocol::epoch::{LocalEndorsement, Planner, Record, StatementStore, ViewTimers};
use sodalis_protocol::recovery::RecoveryRecord;
use sodalis_protocol::restart::FenceRecord;
use sodalis_protocol::{GroupId, GroupSet};

use super::group::HonestGroup;
use super::model::{BODY_HASH, ProtocolModel, World};
use crate::group::{FIRST, create_default_planner};

pub const ROUND_MILLIS: u64 = 200;
/// The check starts this long after the last close, and ends at the limit of P8.
const START_OFFSET_MILLIS: u64 = 6_000;
pub const END_OFFSET_MILLIS: u64 = 30_000;

/// What keeps a running group from some of its statements.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Impairment {
    /// Its log works, but it can store no further result body.
    UnstorableResult,
    /// Its operator has run `recovery begin`, and no checkpoint follows.
    Suspension,
    /// It has restarted with intact disks.
    Fence,
}

impl ProtocolModel {
    /// Returns each impairment of each honest group that leaves a quorum, and `None`.
    pub fn list_impairments(&self, world: &World) -> Vec<Option<(GroupId, Impairment)>> {
        let mut impairments = vec![Impairment::Suspension, Impairment::Fence];
        // The faulty group is silent, and a failure among four needs two groups without that result.
        if self.scenario.groups == GroupSet::THREE || self.scenario.faulty_group.is_none() {
            impairments.push(Impairment::UnstorableResult);
        }
        let impair = |&id: &GroupId| impairments.iter().map(move |&it| Some((id, it)));
        world.groups.keys().flat_map(impair).chain([None]).collect()
    }

    /// Returns whether the honest groups make all epochs final in time if every statement set arrives from
    /// now on, and the faulty group sends nothing more.
    pub fn can_finish(&self, world: &World, impaired: Option<(GroupId, Impairment)>) -> bool {
        let (mut groups, mut timers) = (world.groups.clone(), BTreeMap::<_, ViewTimers>::new());
        let end_epoch = FIRST + self.scenario.epoch_count;
        if let Some((id, impairment)) = impaired {
            groups.insert(id, self.impair_group(&groups[&id], impairment));
        }
        (START_OFFSET_MILLIS..END_OFFSET_MILLIS).step_by(ROUND_MILLIS as usize).any(
            |offset_millis| {
                let senders = groups.clone();
                for (&id, group) in &mut groups {
                    let mut store = StatementStore::default();
                    senders.values().for_each(|sender| sender.send_statements(group, &mut store));
                    let history = self.versions.get_history(&group.state);
                    let plan = Planner {
                        unix_millis: self.get_close_millis() + offset_millis,
                        leadership_millis: offset_millis,
                        view_timers: timers.entry(id).or_default(),
                        ..create_default_planner(id, &history, &group.state, &store)
                    }
                    .create_plan();
                    timers.insert(id, plan.view_timers);
                    let bodies = (plan.missing_bodies.into_keys())
                        .map(|(epoch, body_hash)| Record::StoreBody { epoch, body_hash });
                    let endorsement = LocalEndorsement::Publish { body_hash: BODY_HASH };
                    let endorsements =
                        self.list_epochs().map(|epoch| Record::Endorsement { epoch, endorsement });
                    let can_store = impaired != Some((id, Impairment::UnstorableResult));
                    let results = bodies.chain(endorsements).filter(|_| can_store);
                    let entries =
                        (senders.values().flat_map(|it| it.state.get_final_epochs().values()))
                            .map(|it| Record::Adopt(it.entry.clone()));
                    let state =
                        group.apply_records(plan.records.into_iter().chain(results).chain(entries));
                    let history = self.versions.get_history(&state);
                    *group = HonestGroup::sign_state(id, state, &store, &history);
                }
                groups.values().all(|group| group.state.get_head().next_epoch >= end_epoch)
            },
        )
    }

    fn impair_group(&self, group: &HonestGroup, impairment: Impairment) -> Arc<HonestGroup> {
        let (end_epoch, incarnation) = (FIRST + self.scenario.epoch_count, 2);
        let state = group.apply_records(match impairment {
            Impairment::UnstorableResult => Vec::new(),
            Impairment::Suspension => vec![Record::Recovery(RecoveryRecord::Suspend { end_epoch })],
            Impairment::Fence => {
                let restart_millis = self.get_close_millis();
                vec![
                    Record::Fence(FenceRecord::Begin { incarnation, is_state_empty: false }),
                    Record::Fence(FenceRecord::End { incarnation, restart_millis, end_epoch }),
                ]
            }
        });
        let history = self.versions.get_history(&state);
        HonestGroup::sign_state(group.id, state, &StatementStore::default(), &history)
    }
}
