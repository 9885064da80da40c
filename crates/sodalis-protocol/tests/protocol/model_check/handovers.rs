//! Tenure, revocation by the clock, a successor's new log and the window leave a quorum at a change of
//! operators, however long the ledger has stood still before it.

use std::sync::Arc;

use sodalis_base::trust::TrustSource;
use sodalis_protocol::GroupId::{A, B, D};
use sodalis_protocol::config::Tenure;
use sodalis_protocol::epoch::{GroupState, Planner, Record, StatementStore, ViewTimers};
use sodalis_protocol::ledger::{ChainHead, Outcome, UnsignedEntry};
use sodalis_protocol::recovery::Checkpoint;
use sodalis_protocol::restart::FenceRecord;
use sodalis_protocol::testing::TestConsortium;
use sodalis_protocol::{Consortium, Digest, Epoch, GroupId, GroupSet, Keyring, Party};

use super::group::HonestGroup;
use super::liveness::{END_OFFSET_MILLIS, ROUND_MILLIS};
use crate::checkpoints::{create_failures, create_handover, get_operator_key, sign_entries};
use crate::group::{FIRST, create_default_planner};

#[derive(Clone, Copy, Debug)]
struct Handover {
    groups: GroupSet,
    /// Group b gets a successor, and group d is removed.
    leaving_group: GroupId,
    stopped_group: Option<GroupId>,
    /// The epochs of the leaving operator that are not final.
    open_epoch_count: u64,
    /// When the groups resume, from the start of the new version.
    delay_millis: u64,
    /// Without it, a node trusts only what the clock allows, as in release 0.4.0.
    trusts_retiring_operators: bool,
}

#[derive(Clone)]
struct Operator {
    group: Arc<HonestGroup>,
    authority: String,
    tenure: Tenure,
    view_timers: ViewTimers,
}

impl Handover {
    /// Returns the history in which the operator of `leaving_group` leaves.
    fn record_change(&self) -> Arc<Consortium> {
        let keys = TestConsortium::with_groups(self.groups, 5, |configuration| {
            for id in self.groups {
                configuration.groups[id].authorities = vec![format!("first operator of {id}")];
            }
        });
        let mut version = keys.consortium.get_latest().create_successor(FIRST + 1);
        let successor_key = TestConsortium::get_rotated_key(&Party::Group(B));
        if self.leaving_group == B {
            version.replaced_group = Some(B);
            version.groups.b.signing_key = successor_key.get_public_key();
            version.groups.b.authorities = vec!["successor".to_owned()];
        } else {
            version.groups.d = None;
        }
        let mut proposal = TestConsortium::sign_proposal(version);
        if self.leaving_group == B {
            proposal.sign(&successor_key);
        }
        let entry =
            UnsignedEntry::new(FIRST, Digest::default(), Outcome::Failed, Some(proposal.into()));
        let mut history = Consortium::clone(&keys.consortium);
        history.apply_entry(&keys.sign_entry(entry)).unwrap();
        history.into()
    }

    fn create_operators(&self, history: &Consortium) -> Vec<Operator> {
        let first_epoch = history.get_latest().first_epoch;
        let next_epoch = Epoch(first_epoch.0 - self.open_epoch_count);
        let create_operator = |id, is_successor| {
            let (party, mut state) = (
                Party::Group(id),
                GroupState::new(ChainHead { next_epoch, ..history.get_genesis() }),
            );
            let (mut key, mut epoch) = (TestConsortium::get_first_key(&party), next_epoch);
            if is_successor {
                (key, epoch) = (TestConsortium::get_rotated_key(&party), first_epoch);
                let (incarnation, restart_millis) = (1, history.get_start_millis(next_epoch));
                let begin = FenceRecord::Begin { incarnation, is_state_empty: true };
                let end = FenceRecord::End { incarnation, restart_millis, end_epoch: first_epoch };
                [begin, end].into_iter().for_each(|it| state.apply_record(Record::Fence(it)));
            }
            Operator {
                group: HonestGroup::sign_state(id, state, &StatementStore::default(), history),
                authority: history.get_configuration(epoch).groups[id].authorities[0].clone(),
                tenure: history.get_tenure(id, &Keyring::new([key])),
                view_timers: ViewTimers::new(),
            }
        };
        let running_groups = self.groups.into_iter().filter(|&id| Some(id) != self.stopped_group);
        let successor = (self.leaving_group == B).then(|| create_operator(B, true));
        running_groups.map(|id| create_operator(id, false)).chain(successor).collect()
    }

    /// Returns whether the remaining operators finalize the first epoch of the new version in time.
    fn can_finish(&self) -> bool {
        let history = self.record_change();
        let first_epoch = history.get_latest().first_epoch;
        let mut operators = self.create_operators(&history);
        let start_millis = history.get_start_millis(first_epoch) + self.delay_millis;
        let end_millis =
            start_millis.max(history.get_close_millis(first_epoch)) + END_OFFSET_MILLIS;
        (start_millis..end_millis).step_by(ROUND_MILLIS as usize).any(|unix_millis| {
            let trusts = |operator: &Operator, peer: &Operator| {
                let next_epoch = operator.group.state.get_head().next_epoch;
                let mut authorities = history.get_trust_set(unix_millis).authorities;
                if self.trusts_retiring_operators {
                    let groups = history.list_retiring_groups(next_epoch);
                    authorities.extend(history.get_group_trust_set(groups, next_epoch).authorities);
                }
                authorities.iter().any(|(_, authority)| *authority == peer.authority)
            };
            let previous = operators.clone();
            for (operator, receiver) in operators.iter_mut().zip(&previous) {
                let senders =
                    previous.iter().filter(|it| trusts(it, receiver) && trusts(receiver, it));
                let (group, mut store) = (&receiver.group, StatementStore::default());
                senders.clone().for_each(|it| it.group.send_statements(group, &mut store));
                let plan = Planner {
                    unix_millis,
                    leadership_millis: unix_millis - start_millis,
                    view_timers: &receiver.view_timers,
                    tenure: receiver.tenure,
                    ..create_default_planner(group.id, &history, &group.state, &store)
                }
                .create_plan();
                let entries = (senders.flat_map(|it| it.group.state.get_final_epochs().values()))
                    .map(|it| Record::Adopt(it.entry.clone()));
                let state = group.apply_records(plan.records.into_iter().chain(entries));
                operator.group = HonestGroup::sign_state(group.id, state, &store, &history);
                operator.view_timers = plan.view_timers;
            }
            let mut remaining = operators.iter().filter(|it| it.tenure.contains(first_epoch));
            remaining.all(|it| it.group.state.get_head().next_epoch > first_epoch)
        })
    }
}

/// Returns the handovers that leave a quorum in both versions, and after which the ledger stalls.
fn list_stalls(trusts_retiring_operators: bool) -> Vec<Handover> {
    let changes = [(GroupSet::THREE, B), (GroupSet::FOUR, B), (GroupSet::FOUR, D)];
    let mut handovers = Vec::new();
    for (groups, leaving_group) in changes {
        let others = groups.without(leaving_group).into_iter().filter(|_| groups == GroupSet::FOUR);
        for stopped_group in others.map(Some).chain([None]) {
            for (open_epoch_count, delay_millis) in [(1, 0), (1, 6_000), (3, 70_000), (15, 200_000)]
            {
                handovers.push(Handover {
                    groups,
                    leaving_group,
                    stopped_group,
                    open_epoch_count,
                    delay_millis,
                    trusts_retiring_operators,
                });
            }
        }
    }
    handovers.retain(|handover| !handover.can_finish());
    handovers
}

#[test]
fn no_change_of_operators_stalls_the_ledger() {
    let stalls = list_stalls(true);
    assert!(stalls.is_empty(), "{stalls:#?}");
}

#[test]
fn revocation_by_the_clock_alone_is_caught() {
    let stalls = list_stalls(false);
    // Two of three groups can fail the epochs, which have no result here.
    for leaving_group in [B, D] {
        assert!(stalls.iter().any(|it| it.leaving_group == leaving_group), "{stalls:#?}");
    }
    assert!(stalls.iter().all(|it| it.delay_millis > 0), "{stalls:#?}");
}

/// A restored group signs nothing for the epochs before its restore, and the lost operator's key is gone.
#[test]
fn restore_at_any_epoch_of_a_pending_handover_leaves_the_signers_of_a_checkpoint() {
    let (first_history, keys) = (TestConsortium::new(5).consortium, [A, B].map(get_operator_key));
    let proposal = Some(create_handover(&first_history));
    for epoch_count in 1..=first_history.get_latest().timing.get_window_length() {
        let failures = create_failures(&first_history, FIRST + epoch_count);
        let handover = Checkpoint { proposal: proposal.clone(), ..failures };
        let mut history = Consortium::clone(&first_history);
        let entries = sign_entries(&handover, &keys, &history).unwrap();
        entries.iter().for_each(|entry| history.apply_entry(entry).unwrap());
        let (resume_epoch, mut head) =
            (history.get_latest().first_epoch, entries.last().unwrap().get_head());
        assert!(head.next_epoch < resume_epoch, "epoch_count={epoch_count}");
        while head.next_epoch < resume_epoch {
            let checkpoint = Checkpoint { resume_epoch, ..Checkpoint::new(head) };
            let entries = sign_entries(&checkpoint, &keys, &history);
            head = entries.expect("the ledger stalls")[0].get_head();
        }
    }
}
