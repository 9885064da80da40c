//! Groups whose voters start together, possibly from old disks.

use sodalis_protocol::GroupId;
use sodalis_protocol::epoch::{Record, Roster, RosterNode};
use sodalis_protocol::ledger::{AbortReason, Status};
use sodalis_protocol::restart::FenceRecord;
use sodalis_protocol::testing::{TestConsortium, create_roster};

use crate::group::{
    FIRST, Group, ID, create_groups, exchange_statement_sets, exchange_until, finish_first_epoch,
    has_first_approval, has_first_endorsement, has_first_manifest,
};

#[test]
fn renewed_roster_replaces_the_one_that_a_group_has_lost() {
    let (mut receiver, mut sender) = (Group::new(GroupId::A), Group::new(GroupId::B));
    let node = RosterNode {
        name: "b1".parse().unwrap(),
        address: "b1.invalid:7400".to_owned(),
        is_voter: true,
        live_since: None,
        slow_resource: None,
    };
    let old_roster = Roster::default().create_successor(vec![node], 1_000);
    let lost_roster = old_roster.create_successor(old_roster.nodes.clone(), 2_000);
    let renewed_roster = old_roster.renew_after_restart(3_000, 3_500).unwrap();
    assert_eq!(renewed_roster.renew_after_restart(3_000, 4_000), None);
    for roster in [lost_roster, renewed_roster.clone()] {
        sender.state.apply_record(Record::SetRoster { group: GroupId::B, roster });
        receiver.receive_statement_set(GroupId::B, &sender.sign_state()).unwrap();
        receiver.apply_planned_records(0);
    }
    assert_eq!(**receiver.state.get_roster(GroupId::B), renewed_roster);
}

#[test]
fn conflict_that_a_faulty_group_reports_leaves_room_for_later_rosters() {
    let consortium = TestConsortium::new(5).consortium;
    let nodes = create_roster(1, &[]).nodes;
    let create_at = |millis| Roster::default().create_successor(nodes.clone(), millis);
    let renew_roster = |generation| create_at(1_000).renew_after_conflict(generation, &consortium);
    assert_eq!(renew_roster(create_at(1_000).generation), Some(create_at(1_001)));
    assert_eq!(renew_roster(create_at(9_000).generation), Some(create_at(9_001)));
    let limit = Roster::get_max_generation(&consortium);
    for generation in [0, create_at(999).generation, limit - (1 << 45), limit, u64::MAX] {
        assert_eq!(renew_roster(generation), None, "generation={generation}");
    }
}

#[test]
fn new_operator_supersedes_every_roster_of_its_predecessor() {
    let (mut receiver, mut sender) = (Group::new(GroupId::A), Group::new(GroupId::B));
    let limit = Roster::get_max_generation(&receiver.consortium);
    for generation in [limit, limit + 1] {
        let roster = Roster { generation, ..create_roster(1, &[]) };
        sender.state.apply_record(Record::SetRoster { group: GroupId::B, roster });
        let result = receiver.receive_statement_set(GroupId::B, &sender.sign_state());
        assert_eq!(result.is_ok(), generation == limit);
    }
    let version = receiver.consortium.get_latest().create_successor(FIRST + 16);
    let changed =
        TestConsortium { consortium: receiver.consortium }.record_version(version).consortium;
    let renewed = create_roster(3, &[]).renew_after_conflict(limit, &changed).unwrap();
    assert!((limit + 1..Roster::get_max_generation(&changed)).contains(&renewed.generation));
}

#[test]
fn groups_with_old_disks_sign_again_what_they_chained_to_the_failure_of_a_result() {
    let mut groups = create_groups::<3>();
    let consortium = groups[0].consortium.clone();
    let result = finish_first_epoch(&mut groups, consortium.get_close_millis(FIRST) + 5_000);

    // Three epochs are past `vote_deadline_ms`, and groups a and b do not reach group c.
    let unix_millis = consortium.get_close_millis(FIRST + 4) + 5_000;
    (groups[0], groups[1]) = (Group::new(GroupId::A), Group::new(GroupId::B));
    exchange_until(&mut groups[..2], unix_millis, has_first_approval);
    let statements = groups[0].sign_state().epochs;
    assert_eq!(statements.values().filter(|it| it.approval.is_some()).count(), 3);

    groups.iter_mut().for_each(|group| group.state.apply_record(Record::Adopt(result.clone())));
    for (epoch, current) in groups[0].sign_state().epochs {
        assert_eq!(current.manifest, statements[&epoch].manifest);
        assert_eq!(current.outcome, statements[&epoch].outcome);
    }
    exchange_until(&mut groups, unix_millis, |group| {
        group.state.get_head().next_epoch == FIRST + 5
    });
    for group in &groups {
        let entries = Vec::from_iter(group.state.get_final_epochs().values().map(|it| &it.entry));
        let statuses = Vec::from_iter(entries.iter().map(|entry| entry.outcome.get_status()));
        let (withheld, failed) = (Status::Withheld, Status::Failed);
        assert_eq!(statuses, [withheld, failed, failed, withheld, withheld]);
        assert_eq!(entries[0].hash, result.hash);
    }
}

pub fn restart_with_empty_log(group: &mut Group) {
    restart_group(group, true);
}

fn restart_with_old_log(group: &mut Group) {
    restart_group(group, false);
}

/// Erases the group's records, just after the first close.
fn restart_group(group: &mut Group, is_state_empty: bool) {
    *group = Group::with_groups(group.id, group.consortium.get_groups());
    group.state.apply_record(Record::Fence(FenceRecord::Begin { incarnation: 1, is_state_empty }));
    let end = group
        .state
        .get_fence()
        .plan_end(group.consortium.get_close_millis(FIRST), &group.consortium);
    group.state.apply_record(Record::Fence(end.unwrap()));
    let roster = Roster { generation: 1, ..Roster::default() };
    group.state.apply_record(Record::SetRoster { group: group.id, roster });
}

#[test]
fn group_that_has_lost_its_endorsement_completes_the_result_that_the_others_have_signed() {
    for round_count in 0..3 {
        let mut groups = create_groups::<3>();
        let close_millis = groups[0].consortium.get_close_millis(FIRST);
        exchange_until(&mut groups, close_millis + 5_000, has_first_endorsement);
        exchange_statement_sets(&mut groups, round_count, close_millis + 5_000);

        restart_with_empty_log(&mut groups[0]);
        let entry = finish_first_epoch(&mut groups, close_millis + 45_000);
        assert_eq!(entry.outcome.get_status(), Status::Withheld, "round_count={round_count}");
    }
}

#[test]
fn one_restart_fails_no_epoch_and_two_fail_it_at_once() {
    for mut groups in [create_groups::<3>().into(), Vec::from(create_groups::<4>())] {
        let unix_millis = groups[0].consortium.get_close_millis(FIRST) + 5_000;
        groups.iter_mut().for_each(|group| group.certify_members(FIRST, 0..4));
        restart_with_empty_log(&mut groups[0]);
        let entry = finish_first_epoch(&mut groups, unix_millis);
        assert_eq!(entry.outcome.get_manifest().unwrap().contributors.len(), 4);
    }
    for mut groups in [create_groups::<3>().into(), Vec::from(create_groups::<4>())] {
        let unix_millis = groups[0].consortium.get_close_millis(FIRST);
        groups[..2].iter_mut().for_each(restart_with_old_log);
        let entry = finish_first_epoch(&mut groups, unix_millis);
        assert_eq!(entry.get_failure_reason(), Some(AbortReason::Timeout));
    }
}

#[test]
fn fenced_groups_sign_no_acceptance_but_finish_a_decided_manifest() {
    let mut groups = create_groups::<4>();
    let unix_millis = groups[0].consortium.get_close_millis(FIRST) + 5_000;
    exchange_until(&mut groups, unix_millis, has_first_manifest);
    groups[..3].iter_mut().for_each(restart_with_old_log);
    let member = TestConsortium::get_member_name(0);
    let accept = Record::Accept { epoch: FIRST, member: member.clone(), submission_id: ID };
    groups[0].state.apply_record(accept);
    assert!(!groups[0].state.is_accepted(FIRST, &member, ID));
    assert_eq!(finish_first_epoch(&mut groups, unix_millis).outcome.get_status(), Status::Withheld);
}
