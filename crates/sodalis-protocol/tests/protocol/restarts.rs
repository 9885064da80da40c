//! Groups whose voters start together, possibly from old disks.

use sodalis_protocol::epoch::{Record, Roster, RosterNode};
use sodalis_protocol::ledger::Status;
use sodalis_protocol::{GroupId, Triple};

use crate::group::{FIRST, Group, exchange_statement_sets};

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
    let old_roster = Roster::default().create_successor(vec![node], 1, 1_000);
    let lost_roster = old_roster.create_successor(old_roster.nodes.clone(), 1, 2_000);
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
fn conflict_that_a_faulty_group_reports_changes_no_configuration_version() {
    let nodes = sodalis_protocol::testing::create_roster(1, &[]).nodes;
    let create_roster =
        |version, millis| Roster::default().create_successor(nodes.clone(), version, millis);
    let renew_roster = |version, millis| {
        create_roster(2, 1_000).renew_after_conflict(create_roster(version, millis).generation)
    };
    assert_eq!(renew_roster(2, 1_000), Some(create_roster(2, 1_001)));
    assert_eq!(renew_roster(2, 9_000), Some(create_roster(2, 9_001)));
    for (version, millis) in [(2, 999), (1, 9_000), (3, 9_000), (2, 1 << 45), (2, u64::MAX)] {
        assert_eq!(renew_roster(version, millis), None, "version={version}, millis={millis}");
    }
}

#[test]
fn group_with_old_disks_signs_again_what_it_chained_to_the_failure_of_a_result() {
    let mut groups = Triple::ABC.get_groups().map(Group::new);
    let consortium = groups[0].consortium.clone();
    exchange_statement_sets(&mut groups, 6, consortium.get_close_millis(FIRST) + 5_000);
    let result = groups[1].state.get_final_epochs()[&FIRST].entry.clone();

    // Three epochs are past `vote_deadline_ms`, and group a reaches no other group.
    let unix_millis = consortium.get_close_millis(FIRST + 4) + 5_000;
    groups[0] = Group::new(GroupId::A);
    exchange_statement_sets(&mut groups[..1], 2, unix_millis);
    exchange_statement_sets(&mut groups[1..], 3, unix_millis);
    // Statement sets carry only the last entry, so group a chains a result to its failures.
    exchange_statement_sets(&mut groups, 6, unix_millis);
    let statements = groups[0].sign_state().epochs;
    assert_eq!(statements.values().filter(|it| it.approval.is_some()).count(), 4);

    for final_epoch in groups[1].state.get_final_epochs().clone().into_values() {
        groups[0].state.apply_record(Record::Adopt(final_epoch.entry.clone()));
    }
    for (epoch, current) in groups[0].sign_state().epochs {
        assert_eq!(current.seal, statements[&epoch].seal);
        assert_eq!(current.vote, statements[&epoch].vote);
    }
    exchange_statement_sets(&mut groups, 12, unix_millis);
    for group in &groups {
        let entries = Vec::from_iter(group.state.get_final_epochs().values().map(|it| &it.entry));
        let statuses = Vec::from_iter(entries.iter().map(|entry| entry.outcome.get_status()));
        let (withheld, failed) = (Status::Withheld, Status::Failed);
        assert_eq!(statuses, [withheld, failed, failed, withheld, withheld]);
        assert_eq!(entries[0].hash, result.hash);
    }
}

/// A known issue: the result lacks the signature of group a, and the failure lacks a second one.
#[test]
#[should_panic(expected = "the ledger has stopped")]
fn group_that_has_lost_its_vote_completes_the_result_that_the_others_have_signed() {
    let mut groups = Triple::ABC.get_groups().map(Group::new);
    let close_millis = groups[0].consortium.get_close_millis(FIRST);
    exchange_statement_sets(&mut groups, 4, close_millis + 5_000);
    assert!(groups[1..].iter().all(|group| group.sign_state().epochs[&FIRST].approval.is_some()));

    groups[0] = Group::new(GroupId::A);
    exchange_statement_sets(&mut groups, 12, close_millis + 45_000);
    assert!(groups[1].state.get_head().next_epoch > FIRST, "the ledger has stopped");
}
