//! Deadlines, statement set checks and outage recovery, which the model check abstracts away.

use std::sync::Arc;

use sodalis_protocol::agreement::Value;
use sodalis_protocol::epoch::{
    LocalEndorsement, Record, Stage, StatementError, StatementStore, TimelineRecorder,
};
use sodalis_protocol::ledger::{AbortReason, Status};
use sodalis_protocol::submission::Verdict;
use sodalis_protocol::testing::TestConsortium;
use sodalis_protocol::{Digest, GroupId};

use crate::group::{
    FIRST, Group, ID, SECOND, create_groups, exchange_statement_sets, exchange_until,
    finish_first_epoch, has_first_manifest,
};

#[test]
fn verdicts_follow_from_the_decided_manifest_and_are_permanent() {
    let mut groups = create_groups::<3>();
    let [punctual, late] = [0, 1].map(TestConsortium::get_member_name);
    groups[1].certify_members(FIRST, 0..1);
    groups.iter_mut().for_each(|group| group.seal_epoch(FIRST));
    assert!(groups.iter().all(|group| group.state.find_verdict(FIRST, &punctual, ID).is_none()));
    let close_millis = groups[0].consortium.get_close_millis(FIRST);
    exchange_until(&mut groups, close_millis, has_first_manifest);
    let group = &mut groups[0];
    group.certify_members(FIRST, 1..2);
    assert_eq!(group.state.find_verdict(FIRST, &punctual, ID), Some(Verdict::Accepted));
    assert_eq!(
        group.state.find_verdict(FIRST, &punctual, Digest([2; 32])),
        Some(Verdict::Conflict)
    );
    assert_eq!(group.state.find_verdict(FIRST, &late, ID), Some(Verdict::Late));
    assert_eq!(group.state.find_verdict(SECOND, &late, ID), None);
}

#[test]
fn statement_set_with_another_groups_or_an_altered_statement_is_rejected() {
    let mut statement_set = Group::with_first_seal(0..5).sign_state();
    let mut receiver = Group::new(GroupId::B);
    assert_eq!(
        receiver.receive_statement_set(GroupId::C, &statement_set),
        Err(StatementError::Misplaced(FIRST))
    );
    let statements = Arc::make_mut(statement_set.epochs.get_mut(&FIRST).unwrap());
    let mut seal = statements.manifests.first_entry().unwrap();
    Arc::make_mut(seal.get_mut()).contributors.pop_first();
    let error = receiver.receive_statement_set(GroupId::A, &statement_set);
    assert_eq!(error, Err(StatementError::Misplaced(FIRST)));
    let statements = Arc::make_mut(statement_set.epochs.get_mut(&FIRST).unwrap());
    let (_, seal) = statements.manifests.pop_first().unwrap();
    statements.manifest.input.as_mut().unwrap().statement.phase.0 =
        Value::Manifest(seal.compute_hash());
    statements.manifests.insert(seal.compute_hash(), seal);
    let error = receiver.receive_statement_set(GroupId::A, &statement_set).unwrap_err();
    assert!(matches!(error, StatementError::Signature(_)), "{error}");
    let mut expected = StatementStore::default();
    for sender in [GroupId::A, GroupId::C] {
        expected.insert_fence_report(sender, statement_set.fence_end_epoch, &receiver.state);
    }
    assert_eq!(receiver.store, expected);
}

#[test]
fn two_groups_fail_a_long_outage_in_few_rounds() {
    let epoch_count = 522;
    let mut groups = [GroupId::A, GroupId::B].map(Group::new);
    let consortium = groups[0].consortium.clone();
    let unix_millis = consortium.get_close_millis(FIRST + (epoch_count - 1)) + 20_000;
    let window_count =
        u64::div_ceil(epoch_count, consortium.get_latest().timing.get_window_length());
    exchange_statement_sets(&mut groups, 3 * window_count as usize + 1, unix_millis);
    let mut head = consortium.get_genesis();
    for state in groups[0].state.get_final_epochs().values() {
        assert_eq!(state.entry.outcome.get_status(), Status::Failed);
        head.advance_to_entry(&state.entry, &consortium).unwrap();
    }
    assert_eq!(head.next_epoch, FIRST + epoch_count);
    assert_eq!(head, groups[1].state.get_head());
}

/// Returns three groups that have accepted every member for the first `epoch_count` epochs.
fn create_accepting_groups(epoch_count: u64) -> [Group; 3] {
    let mut groups = create_groups::<3>();
    for group in &mut groups {
        (0..epoch_count).for_each(|index| group.certify_members(FIRST + index, 0..20));
    }
    groups
}

fn list_failure_reasons(group: &Group) -> Vec<Option<AbortReason>> {
    group.state.get_final_epochs().values().map(|last| last.entry.get_failure_reason()).collect()
}

/// Runs the groups until `offset_millis` after the first close, and returns the evaluated epochs.
fn list_evaluated_indexes(groups: &mut [Group], offset_millis: u64) -> Vec<u64> {
    let close_millis = groups[0].consortium.get_close_millis(FIRST);
    exchange_statement_sets(groups, 12, close_millis + offset_millis);
    let open_epochs = groups[0].state.get_open_epochs().iter();
    let evaluated = open_epochs.filter(|(_, open)| open.manifest.is_some());
    evaluated.map(|(epoch, _)| epoch.0 - FIRST.0).collect()
}

#[test]
fn epoch_that_waits_too_long_for_the_slot_is_shed_and_the_next_is_admitted() {
    let mut groups = create_accepting_groups(3);
    for (offset_millis, expected) in [(500, [0]), (10_500, [0]), (18_000, [0]), (20_500, [2])] {
        assert_eq!(list_evaluated_indexes(&mut groups, offset_millis), expected);
    }
    let expected = [AbortReason::Timeout, AbortReason::Overload];
    assert_eq!(list_failure_reasons(&groups[0]), expected.map(Some));
}

#[test]
fn epoch_with_a_late_manifest_is_shed_only_behind_a_long_evaluation_that_times_out() {
    for (manifest_millis, expected) in [(14_000, [2].as_slice()), (16_000, &[1])] {
        let mut groups = create_accepting_groups(3);
        for offset_millis in [500, manifest_millis, 19_400, 19_600] {
            assert_eq!(list_evaluated_indexes(&mut groups, offset_millis), [0]);
        }
        assert_eq!(list_evaluated_indexes(&mut groups, 20_500), expected);
    }
}

/// Each manifest takes 6 s, so no epoch waits 5 s for the slot.
#[test]
fn epoch_is_shed_behind_an_evaluation_that_started_at_its_predecessors_deadline_and_times_out() {
    let mut groups = create_accepting_groups(1);
    assert_eq!(list_evaluated_indexes(&mut groups, 6_000), [0]);
    for (index, expected) in [(1, [1].as_slice()), (2, &[])] {
        groups.iter_mut().for_each(|group| group.certify_members(FIRST + index, 0..20));
        for offset_millis in [6_000, 9_600] {
            let evaluated = list_evaluated_indexes(&mut groups, 10_000 * index + offset_millis);
            assert_eq!(evaluated, [index - 1]);
        }
        assert_eq!(list_evaluated_indexes(&mut groups, 10_000 * index + 10_000), expected);
    }
    let expected = [AbortReason::Timeout, AbortReason::Timeout, AbortReason::Overload];
    assert_eq!(list_failure_reasons(&groups[0]), expected.map(Some));
}

#[test]
fn outage_of_one_group_does_not_count_as_overload() {
    for (is_evaluation_started, end_millis) in [(true, 18_400), (false, 18_400), (true, 27_000)] {
        let mut groups = create_accepting_groups(3);
        list_evaluated_indexes(&mut groups[..2 + usize::from(is_evaluation_started)], 500);
        for offset_millis in (1_000..=27_000).step_by(200) {
            let live_count = 2 + usize::from(offset_millis >= end_millis);
            list_evaluated_indexes(&mut groups[..live_count], offset_millis);
        }
        assert_eq!(list_failure_reasons(&groups[0]), [Some(AbortReason::Timeout)]);
        assert_eq!(list_evaluated_indexes(&mut groups, 27_000), [1]);
        assert!(groups[0].state.get_open_epochs().values().all(|open| open.endorsement.is_none()));
    }
}

#[test]
fn timeline_names_the_group_that_an_epoch_waited_for() {
    let (mut groups, mut recorder) = (create_accepting_groups(1), TimelineRecorder::default());
    let close_millis = groups[0].consortium.get_close_millis(FIRST);
    let timeline =
        [(0, 2), (2_000, 3), (20_000, 3)].into_iter().find_map(|(offset, live_count)| {
            list_evaluated_indexes(&mut groups[..live_count], offset);
            recorder.observe_planner(&groups[0].create_planner(close_millis + offset, 0))
        });
    let expected =
        [(Stage::Leader, 0), (Stage::Seal(GroupId::C), 2_000), (Stage::Evaluation, 18_000)];
    assert_eq!(timeline.unwrap().stage_millis, expected.into());
}

#[test]
fn log_of_a_normal_epoch_does_not_grow_with_the_contributors() {
    let count_log_bytes = |member_count| {
        let mut groups = create_groups::<4>();
        groups.iter_mut().for_each(|group| group.certify_members(FIRST, 0..member_count));
        let (unix_millis, mut byte_count) =
            (groups[0].consortium.get_close_millis(FIRST) + 3_000, 0);
        while groups[0].state.get_head().next_epoch == FIRST {
            byte_count += exchange_statement_sets(&mut groups, 1, unix_millis);
            let endorsement = Record::Endorsement {
                epoch: FIRST,
                endorsement: LocalEndorsement::Publish { body_hash: ID },
            };
            groups.iter_mut().for_each(|group| group.state.apply_record(endorsement.clone()));
        }
        let entry = finish_first_epoch(&mut groups, unix_millis);
        assert_eq!(entry.outcome.get_manifest().unwrap().contributors.len(), member_count);
        byte_count
    };
    assert_eq!(count_log_bytes(5), count_log_bytes(20));
}
