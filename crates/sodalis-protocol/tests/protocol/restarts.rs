//! Groups whose voters start together, possibly from old disks.

use sodalis_protocol::GroupId;
use sodalis_protocol::epoch::{Record, Roster, RosterNode};

use crate::group::Group;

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
