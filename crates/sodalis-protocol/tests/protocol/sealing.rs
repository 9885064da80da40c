//! How long a group of a consortium of 20 members waits for submissions.

use std::ops::Range;

use sodalis_protocol::epoch::{ContactDuration, LocalEndorsement, Planner, Record};
use sodalis_protocol::ledger::AbortReason;
use sodalis_protocol::testing::TestConsortium;
use sodalis_protocol::{Digest, Epoch, Gap, GroupId, GroupSet, PerGroup};

use crate::group::{
    FIRST, Group, ID, SECOND, create_groups, exchange_statement_sets, exchange_until,
    has_first_manifest,
};

const MEMBER_COUNT: usize = 20;

/// Returns the first multiple of 100 ms after the close at which `epoch` is sealed, and the record.
fn find_seal(group: &Group, epoch: Epoch, election_offset: i64) -> (i64, Record) {
    let close_millis = group.consortium.get_close_millis(epoch);
    let find_record = |offset: i64| {
        let leadership_millis = (offset - election_offset).max(0) as u64;
        let records = group.plan_records(close_millis.strict_add_signed(offset), leadership_millis);
        let is_seal =
            |record: &Record| matches!(record, Record::Seal(vouched) if vouched.epoch == epoch);
        Some((offset, records.into_iter().find(is_seal)?))
    };
    (-1_000..20_000).step_by(100).find_map(find_record).unwrap()
}

fn find_seal_offset(group: &Group, epoch: Epoch) -> i64 {
    find_seal(group, epoch, -60_000).0
}

/// Every member announces itself for `epoch`, and those at `accepted_indexes` submit.
fn start_epoch(group: &mut Group, epoch: Epoch, accepted_indexes: Range<usize>) {
    for member in (0..MEMBER_COUNT).map(TestConsortium::get_member_name) {
        group.state.apply_record(Record::Announce { epoch, member });
    }
    group.certify_members(epoch, accepted_indexes);
}

/// Runs `epoch` until its seal, and returns the seal's offset.
fn seal_epoch(group: &mut Group, epoch: Epoch, accepted_indexes: Range<usize>) -> i64 {
    start_epoch(group, epoch, accepted_indexes);
    let (offset, record) = find_seal(group, epoch, -60_000);
    group.state.apply_record(record);
    offset
}

/// Returns whether the group signs an acceptance.
fn accept_upload(group: &mut Group, epoch: Epoch, index: usize) -> bool {
    let member = TestConsortium::get_member_name(index);
    group.state.apply_record(Record::Accept { epoch, member: member.clone(), submission_id: ID });
    group.state.is_accepted(epoch, &member, ID)
}

fn abstain(group: &mut Group, epoch: Epoch, index: usize) {
    let member = TestConsortium::get_member_name(index);
    group.state.apply_record(Record::Abstain { epoch, member });
}

#[test]
fn seal_waits_for_an_absent_member_only_after_its_announcement() {
    let mut group = Group::with_first_seal(0..19);
    group.certify_members(SECOND, 0..19);
    assert_eq!(find_seal_offset(&group, SECOND), 0);
    start_epoch(&mut group, SECOND, 0..19);
    assert_eq!(find_seal_offset(&group, SECOND), 3_000);
    assert_eq!(find_seal(&group, SECOND, 2_900).0, 3_200, "a leader change extends the deadline");
    assert_eq!(find_seal(&group, SECOND, 9_900).0, 10_000, "up to the limit");
}

#[test]
fn seal_after_an_outage_waits_for_unannounced_members() {
    let mut group = Group::with_first_seal(0..0);
    group.certify_members(SECOND, 0..6);
    assert_eq!(find_seal_offset(&group, SECOND), 3_000);
}

#[test]
fn at_most_two_stragglers_are_not_awaited_from_their_third_epoch() {
    for (accepted_count, expected) in
        [(19, [3_000, 3_000, 0, 0]), (18, [3_000, 3_000, 0, 0]), (17, [10_000; 4])]
    {
        let mut group = Group::with_first_seal(0..MEMBER_COUNT);
        let offsets =
            [1, 2, 3, 4].map(|index| seal_epoch(&mut group, FIRST + index, 0..accepted_count));
        assert_eq!(offsets, expected);
    }
}

#[test]
fn timely_certificate_restores_the_wait_even_after_its_epoch_is_final() {
    let mut groups = create_groups::<3>();
    for epoch in [FIRST, SECOND, FIRST + 2] {
        for group in &mut groups {
            seal_epoch(group, epoch, 0..19);
        }
    }
    let unix_millis = groups[0].consortium.get_close_millis(FIRST + 2);
    for epoch in [FIRST, SECOND, FIRST + 2] {
        let endorsement = LocalEndorsement::Abort(AbortReason::Timeout);
        groups[2].state.apply_record(Record::Endorsement { epoch, endorsement });
    }
    exchange_statement_sets(&mut groups, 5, unix_millis);
    let group = &mut groups[0];
    assert_eq!(group.state.get_head().next_epoch, FIRST + 3);
    start_epoch(group, FIRST + 3, 0..19);
    assert_eq!(find_seal_offset(group, FIRST + 3), 0);
    group.certify_members(FIRST + 2, 19..20);
    assert_eq!(find_seal_offset(group, FIRST + 3), 3_000);
}

/// No member can then restore the wait by a certificate within `seal_deadline_ms`.
#[test]
fn straggler_is_awaited_after_an_outage() {
    let mut group = Group::with_first_seal(0..MEMBER_COUNT);
    let offsets = [1, 2, 3].map(|index| seal_epoch(&mut group, FIRST + index, 0..19));
    assert_eq!(offsets, [3_000, 3_000, 0]);
    start_epoch(&mut group, FIRST + 4, 0..19);
    for (offset_ms, working_millis, steady_millis, expected) in [
        (5_000, 1_000, 1_000, false),
        (5_000, u64::MAX, 1_000, false),
        (5_000, u64::MAX, u64::MAX, true),
        (14_000, 4_000, 4_000, false),
        // It must not fail the epoch.
        (14_000, 5_000, 5_000, true),
        (15_000, 1_000, 1_000, true),
    ] {
        let duration =
            ContactDuration { reporting_millis: working_millis, working_millis, steady_millis };
        let planner = Planner {
            contact_durations: PerGroup::from_fn(GroupSet::FOUR, |_| duration),
            ..group.create_planner(group.consortium.get_close_millis(FIRST + 4) + offset_ms, 60_000)
        };
        let is_seal = |it: &Record| matches!(it, Record::Seal(seal) if seal.epoch == FIRST + 4);
        let is_sealed = planner.create_plan().records.iter().any(is_seal);
        assert_eq!(is_sealed, expected, "offset_ms={offset_ms}, {duration:?}");
    }
}

/// The outage has delayed most uploads, as a load would.
#[test]
fn straggler_does_not_fail_an_epoch_whose_uploads_have_waited_for_an_outage() {
    let (mut group, epoch) = (Group::with_first_seal(0..MEMBER_COUNT), FIRST + 3);
    [1, 2].into_iter().for_each(|index| _ = seal_epoch(&mut group, FIRST + index, 0..19));
    let members = (0..MEMBER_COUNT).map(TestConsortium::get_member_name);
    let uploading_members = [(epoch, members.collect())].into();
    let mut arrivals = Default::default();
    for (offset_ms, certified_count, expected) in [(11_000, 0, false), (15_000, 19, true)] {
        start_epoch(&mut group, epoch, 0..certified_count);
        let millis = offset_ms - 11_000;
        let duration = ContactDuration {
            reporting_millis: millis,
            working_millis: millis,
            steady_millis: millis,
        };
        let planner = Planner {
            contact_durations: PerGroup::from_fn(GroupSet::FOUR, |_| duration),
            uploading_members: &uploading_members,
            arrivals: &arrivals,
            ..group.create_planner(group.consortium.get_close_millis(epoch) + offset_ms, 60_000)
        };
        let plan = planner.create_plan();
        let is_sealed = plan.records.iter().any(|it| matches!(it, Record::Seal(_)));
        assert_eq!(is_sealed, expected, "offset_ms={offset_ms}");
        arrivals = plan.arrivals;
    }
}

/// Nodes that have yet to catch up discard the abstentions of the gateways that are still behind.
#[test]
fn epoch_that_closes_just_after_a_catch_up_is_not_sealed_without_a_member() {
    let mut group = Group::with_first_seal(0..MEMBER_COUNT);
    start_epoch(&mut group, SECOND, 0..19);
    let close_millis = group.consortium.get_close_millis(SECOND);
    for (lead_millis, expected) in [(100, false), (2_000, true)] {
        let planner = group.create_planner(close_millis + 12_000, 60_000);
        let plan = Planner { catch_up_millis: close_millis - lead_millis, ..planner }.create_plan();
        let is_sealed = plan.records.iter().any(|it| matches!(it, Record::Seal(_)));
        assert_eq!(is_sealed, expected, "lead_millis={lead_millis}");
    }
}

#[test]
fn member_that_returns_from_an_outage_is_awaited_at_once() {
    let mut group = Group::with_first_seal(0..MEMBER_COUNT);
    for epoch in (1..5).map(|index| FIRST + index) {
        group.certify_members(epoch, 0..19);
        group.seal_epoch(epoch);
    }
    assert_eq!(seal_epoch(&mut group, FIRST + 5, 0..19), 3_000);
}

#[test]
fn abstention_ends_the_wait_for_one_epoch_and_removes_no_submission() {
    let mut group = Group::with_first_seal(0..MEMBER_COUNT);
    abstain(&mut group, SECOND, 0);
    group.certify_members(SECOND, 0..19);
    abstain(&mut group, SECOND, 1);
    abstain(&mut group, SECOND, 19);
    assert_eq!(seal_epoch(&mut group, SECOND, 0..0), 0);
    assert_eq!(group.sign_state().epochs[&SECOND].find_seal().unwrap().contributors.len(), 19);
    group.certify_members(FIRST + 2, 0..19);
    assert_eq!(find_seal_offset(&group, FIRST + 2), 3_000);
}

#[test]
fn straggler_is_awaited_if_the_epoch_would_lack_full_contributors() {
    for (full_count, expected) in [(5, 0), (4, 10_000)] {
        let mut group = Group::new(GroupId::A);
        seal_epoch(&mut group, FIRST, 0..19);
        seal_epoch(&mut group, SECOND, 0..19);
        (full_count..19)
            .for_each(|index| group.certify_submission(FIRST + 2, index, ID, Some(Gap::Epoch)));
        assert_eq!(seal_epoch(&mut group, FIRST + 2, 0..full_count), expected);
    }
}

#[test]
fn faulty_group_cannot_make_a_straggler_by_aborting_before_its_upload() {
    let mut groups = create_groups::<3>();
    for epoch in [FIRST, SECOND] {
        start_epoch(&mut groups[0], epoch, 0..19);
        let endorsement = LocalEndorsement::Abort(AbortReason::Timeout);
        groups[2].state.apply_record(Record::Endorsement { epoch, endorsement });
        let unix_millis = groups[0].consortium.get_close_millis(epoch) + 500;
        exchange_statement_sets(&mut groups, 5, unix_millis);
    }
    assert_eq!(groups[0].state.get_head().next_epoch, FIRST + 2);
    groups[0].certify_members(FIRST + 2, 0..19);
    assert_eq!(find_seal_offset(&groups[0], FIRST + 2), 3_000);
    assert_eq!([2, 3].map(|index| seal_epoch(&mut groups[0], FIRST + index, 0..19)), [3_000; 2]);
}

/// Shows `receiver` a seal of the first epoch with the members at `accepted_indexes`.
fn deliver_seal(receiver: &mut Group, sender: GroupId, accepted_indexes: Range<usize>) {
    let mut group = Group::new(sender);
    seal_epoch(&mut group, FIRST, accepted_indexes);
    receiver.receive_statement_set(sender, &group.sign_state()).unwrap();
}

#[test]
fn members_that_two_other_groups_have_sealed_are_sealed_without_a_wait() {
    let mut group = Group::new(GroupId::A);
    start_epoch(&mut group, FIRST, 0..15);
    deliver_seal(&mut group, GroupId::B, 0..20);
    deliver_seal(&mut group, GroupId::C, 0..15);
    assert_eq!(find_seal_offset(&group, FIRST), 10_000);
    deliver_seal(&mut group, GroupId::C, 0..20);
    assert_eq!(seal_epoch(&mut group, FIRST, 0..0), 0);
    assert_eq!(group.sign_state().epochs[&FIRST].find_seal().unwrap().contributors.len(), 20);
}

#[test]
fn seal_waits_two_more_seconds_for_an_accepted_upload_only_if_there_is_a_spare() {
    for (groups, expected) in
        [(GroupSet::THREE, [3_000, 3_000, 0]), (GroupSet::FOUR, [5_000, 5_000, 0])]
    {
        let mut group = Group::with_groups(GroupId::A, groups);
        seal_epoch(&mut group, FIRST, 0..MEMBER_COUNT);
        let offsets = [1, 2, 3].map(|index| {
            assert!(accept_upload(&mut group, FIRST + index, 19));
            seal_epoch(&mut group, FIRST + index, 0..19)
        });
        assert_eq!(offsets, expected, "groups {groups}");
    }
}

#[test]
fn manifest_is_the_union_of_the_seals_with_the_lowest_id_of_each_member() {
    let get_name = TestConsortium::get_member_name;
    let mut groups = create_groups::<3>();
    groups[0].certify_submission(FIRST, 0, Digest([9; 32]), Some(Gap::Epoch));
    groups[1].certify_members(FIRST, 0..19);
    groups[2].certify_submission(FIRST, 19, ID, Some(Gap::Epoch));
    let unix_millis = groups[0].consortium.get_close_millis(FIRST) + 3_000;
    exchange_until(&mut groups, unix_millis, has_first_manifest);
    for group in &groups {
        let manifest = group.state.find_decided_manifest(FIRST).unwrap();
        assert_eq!(Vec::from_iter(manifest.contributors.values()), [&ID; MEMBER_COUNT]);
        assert_eq!(manifest.gaps, [(get_name(19), Gap::Epoch)].into());
    }
}

/// The previous seal lacked those members, and their announcements have not reached the group.
#[test]
fn epoch_is_not_withheld_while_unannounced_members_are_uploading() {
    let mut group = Group::with_first_seal(0..1);
    group.certify_members(SECOND, 0..1);
    let members = (0..MEMBER_COUNT).map(TestConsortium::get_member_name);
    let planner = Planner {
        uploading_members: &[(SECOND, members.collect())].into(),
        ..group.create_planner(group.consortium.get_close_millis(SECOND) + 8_000, 60_000)
    };
    assert!(!planner.create_plan().records.iter().any(|it| matches!(it, Record::Seal(_))));
}
