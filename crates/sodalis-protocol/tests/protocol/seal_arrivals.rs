//! How the certificates that are still arriving extend a group's wait for submissions.

use std::collections::BTreeSet;

use sodalis_protocol::epoch::{ArrivalsByEpoch, Planner, Record, Resource, UploadingMembers};
use sodalis_protocol::testing::{TestConsortium, create_roster};
use sodalis_protocol::{Epoch, GroupId, GroupSet};

use crate::group::{FIRST, Group, ID, SECOND};

const MEMBER_COUNT: usize = 120;
/// A seal may leave out this many members.
const TOLERATED_COUNT: usize = MEMBER_COUNT / 10;
const BULK_COUNT: usize = MEMBER_COUNT - TOLERATED_COUNT;

#[derive(Clone, Copy)]
enum Event {
    Certificate(Epoch, usize),
    Acceptance(usize),
    /// The members from this index on start their uploads.
    Headers(usize),
    Demotion,
    Election,
    /// Starts or ends a backlog of standby copies.
    CopyBacklog(bool),
    SilentGroup,
}

/// Returns `count` certificates of `FIRST` from `first_index` on, `interval_ms` apart from `start_ms` on.
fn list_certificates(
    first_index: usize,
    count: usize,
    start_ms: u64,
    interval_ms: u64,
) -> Vec<(u64, Event)> {
    let create_event = |index: usize| {
        (start_ms + index as u64 * interval_ms, Event::Certificate(FIRST, first_index + index))
    };
    (0..count).map(create_event).collect()
}

/// Returns the offset of the seal of `FIRST` from its close, and the number of members in it.
fn run_until_seal(groups: GroupSet, events: &[(u64, Event)]) -> (u64, usize) {
    run_with_allowance(groups, events, 0)
}

fn run_with_allowance(
    groups: GroupSet,
    events: &[(u64, Event)],
    overload_allowance_millis: u64,
) -> (u64, usize) {
    let keys = TestConsortium::with_groups(groups, MEMBER_COUNT, |_| {});
    let mut group = Group::with_consortium(GroupId::A, keys.consortium);
    for member in (0..MEMBER_COUNT).map(TestConsortium::get_member_name) {
        group.state.apply_record(Record::Announce { epoch: FIRST, member });
    }
    let mut arrivals = ArrivalsByEpoch::new();
    let mut uploading_members = UploadingMembers::new();
    let (mut copy_backlog_epochs, mut silent_groups) = (BTreeSet::new(), GroupSet::default());
    for offset_ms in (0..20_000).step_by(10) {
        for &(_, event) in events.iter().filter(|(millis, _)| *millis == offset_ms) {
            match event {
                Event::Certificate(epoch, index) => group.certify_members(epoch, index..index + 1),
                Event::Acceptance(index) => group.state.apply_record(Record::Accept {
                    epoch: FIRST,
                    member: TestConsortium::get_member_name(index),
                    submission_id: ID,
                }),
                Event::Headers(index) => {
                    let members = (index..MEMBER_COUNT).map(TestConsortium::get_member_name);
                    uploading_members.insert(FIRST, members.collect());
                }
                Event::Demotion => {
                    let mut roster = create_roster(3, &[]);
                    roster.nodes[0].slow_resource = Some(Resource::Cpu);
                    group.state.apply_record(Record::SetRoster { group: group.id, roster });
                }
                Event::Election => arrivals.clear(),
                Event::CopyBacklog(has_backlog) => {
                    copy_backlog_epochs = BTreeSet::from_iter(has_backlog.then_some(FIRST));
                }
                Event::SilentGroup => silent_groups = silent_groups.with(GroupId::B),
            }
        }
        let unix_millis = group.consortium.get_close_millis(FIRST) + offset_ms;
        let planner = group.create_planner(unix_millis, group.leadership_millis);
        let plan = Planner {
            arrivals: &arrivals,
            uploading_members: &uploading_members,
            copy_backlog_epochs: &copy_backlog_epochs,
            silent_groups,
            overload_allowance_millis,
            ..planner
        }
        .create_plan();
        if plan.records.iter().any(|it| matches!(it, Record::Seal(seal) if seal.epoch == FIRST)) {
            return (offset_ms, group.state.get_open_epochs()[&FIRST].certificates.len());
        }
        arrivals = plan.arrivals;
    }
    panic!("expected a seal before vote_deadline_ms");
}

#[test]
fn members_that_deliver_one_after_the_other_hold_a_seal_at_most_twice_as_long_as_the_backlog() {
    for (backlog_ms, expected_ms) in [(500, 3_000), (1_500, 3_000), (2_500, 5_000)] {
        let bulk = list_certificates(0, BULK_COUNT, backlog_ms, 0);
        let colluders = list_certificates(BULK_COUNT, TOLERATED_COUNT, 2_900, 700);
        let (offset_ms, _) = run_until_seal(GroupSet::THREE, &[bulk, colluders].concat());
        assert_eq!(offset_ms, expected_ms, "backlog_ms={backlog_ms}");
    }
}

#[test]
fn last_members_of_an_overloaded_epoch_are_awaited_even_by_a_new_leader() {
    let bulk = list_certificates(0, BULK_COUNT, 800, 30);
    let tail = list_certificates(BULK_COUNT, TOLERATED_COUNT, 4_300, 300);
    let mut events = [bulk, tail].concat();
    assert_eq!(run_until_seal(GroupSet::THREE, &events), (7_600, MEMBER_COUNT));
    events.push((4_000, Event::Election));
    assert_eq!(run_until_seal(GroupSet::THREE, &events), (7_600, MEMBER_COUNT));
}

#[test]
fn certificates_of_another_epoch_do_not_extend_the_wait() {
    let mut events = list_certificates(0, MEMBER_COUNT - 1, 2_500, 0);
    events
        .extend((0..20).map(|index| (3_000 + 100 * index, Event::Certificate(SECOND, index as _))));
    assert_eq!(run_until_seal(GroupSet::THREE, &events), (3_250, MEMBER_COUNT - 1));
}

#[test]
fn uploads_that_a_demotion_redirects_are_awaited() {
    let bulk = list_certificates(0, MEMBER_COUNT - 2, 500, 0);
    let redirected = list_certificates(MEMBER_COUNT - 2, 2, 3_100, 500);
    let events = [bulk, vec![(2_400, Event::Demotion)], redirected].concat();
    assert_eq!(run_until_seal(GroupSet::THREE, &events), (3_600, MEMBER_COUNT));
}

/// A primary fails near the end of a long backlog, so the last member must upload to the spare.
#[test]
fn upload_to_the_spare_is_awaited_after_a_backlog_that_outlasts_the_deadline() {
    let mut events = list_certificates(0, MEMBER_COUNT - 1, 4_500, 0);
    events.push((4_500, Event::Acceptance(MEMBER_COUNT - 1)));
    assert_eq!(run_until_seal(GroupSet::FOUR, &events), (6_500, MEMBER_COUNT - 1));
    events.push((6_200, Event::Certificate(FIRST, MEMBER_COUNT - 1)));
    assert_eq!(run_until_seal(GroupSet::FOUR, &events), (6_200, MEMBER_COUNT));
}

#[test]
fn group_whose_overload_lengthens_the_timeouts_of_gateways_waits_that_much_longer() {
    let mut events = list_certificates(0, MEMBER_COUNT - 1, 500, 0);
    assert_eq!(run_with_allowance(GroupSet::THREE, &events, 1_600), (6_200, MEMBER_COUNT - 1));
    events.push((4_500, Event::Certificate(FIRST, MEMBER_COUNT - 1)));
    assert_eq!(run_with_allowance(GroupSet::THREE, &events, 1_600), (4_500, MEMBER_COUNT));
}

#[test]
fn backlog_that_is_still_shrinking_at_the_maximum_deadline_is_awaited() {
    let events = list_certificates(0, MEMBER_COUNT, 1_000, 100);
    assert_eq!(run_until_seal(GroupSet::FOUR, &events), (12_900, MEMBER_COUNT));
}

#[test]
fn uploads_that_all_end_after_the_maximum_deadline_are_awaited() {
    let mut events = list_certificates(0, MEMBER_COUNT, 13_000, 0);
    assert_eq!(run_until_seal(GroupSet::FOUR, &events), (10_000, 0), "no gateway runs");
    assert_eq!(run_with_allowance(GroupSet::FOUR, &events, 200), (13_000, MEMBER_COUNT));
    events.push((300, Event::Headers(0)));
    assert_eq!(run_until_seal(GroupSet::FOUR, &events), (13_000, MEMBER_COUNT));
}

/// All members start their uploads, and all but `late_count` end them at `majority_ms`. The others follow
/// from `start_ms` on, `interval_ms` apart.
fn list_late_uploads(
    majority_ms: u64,
    late_count: usize,
    start_ms: u64,
    interval_ms: u64,
) -> Vec<(u64, Event)> {
    let bulk = list_certificates(0, MEMBER_COUNT - late_count, majority_ms, 0);
    let tail = list_certificates(MEMBER_COUNT - late_count, late_count, start_ms, interval_ms);
    [vec![(300, Event::Headers(0))], bulk, tail].concat()
}

#[test]
fn last_uploads_are_awaited_as_long_again_as_most_have_taken_only_after_a_failover() {
    for late_count in [1, 2] {
        for (has_failover, end_ms, expected) in [
            (true, 11_000, (11_000, MEMBER_COUNT)),
            (true, 19_000, (12_000, MEMBER_COUNT - late_count)),
            (false, 8_000, (8_000, MEMBER_COUNT)),
            (false, 11_000, (8_060, MEMBER_COUNT - late_count)),
        ] {
            let mut events = list_late_uploads(6_010, late_count, end_ms, 0);
            events.extend(has_failover.then_some((2_000, Event::SilentGroup)));
            let (offset_ms, member_count) = run_until_seal(GroupSet::FOUR, &events);
            assert!(
                offset_ms.abs_diff(expected.0) <= 10 && member_count == expected.1,
                "late_count={late_count}: sealed {member_count} members at {offset_ms} ms"
            );
        }
    }
}

#[test]
fn last_uploads_are_awaited_until_the_epoch_fails_if_most_outlast_the_maximum_deadline() {
    for (majority_ms, late_count) in [(10_500, 1), (15_000, 1), (15_000, 30)] {
        let events = list_late_uploads(majority_ms, late_count, 19_900, 0);
        assert_eq!(run_until_seal(GroupSet::FOUR, &events), (19_900, MEMBER_COUNT));
    }
}

#[test]
fn last_uploads_are_awaited_while_the_group_has_a_copy_backlog() {
    for late_count in [1, 30] {
        let mut events = list_late_uploads(6_000, late_count, 17_000, 0);
        events.extend([(5_000, Event::CopyBacklog(true)), (16_500, Event::CopyBacklog(false))]);
        assert_eq!(run_until_seal(GroupSet::FOUR, &events), (17_000, MEMBER_COUNT));
    }
}

#[test]
fn one_member_leaves_the_evaluation_half_of_the_time_that_the_others_have_left() {
    for majority_ms in (3_000..=10_000).step_by(1_000) {
        let mut events = list_late_uploads(majority_ms, 1, 30_000, 0);
        let (offset_ms, _) = run_until_seal(GroupSet::FOUR, &events);
        let limit_ms =
            (majority_ms + 2_200.max(majority_ms * 26 / 100)).min(10_000 + majority_ms / 2);
        assert!(offset_ms <= limit_ms, "majority_ms={majority_ms}: sealed at {offset_ms} ms");
        events.push((2_000, Event::SilentGroup));
        let (offset_ms, _) = run_until_seal(GroupSet::FOUR, &events);
        assert!(
            offset_ms <= 10_000 + majority_ms / 2,
            "after a failover: sealed at {offset_ms} ms"
        );
    }
}

/// Each of them delivers just before a pause would end the wait.
#[test]
fn pauses_of_a_minority_do_not_add_up() {
    for (majority_ms, interval_ms) in [(500, 700), (5_000, 1_200), (8_000, 1_900)] {
        for late_count in [12, 40] {
            let events =
                list_late_uploads(majority_ms, late_count, majority_ms + interval_ms, interval_ms);
            let (offset_ms, _) = run_until_seal(GroupSet::FOUR, &events);
            assert!(offset_ms <= 10_500, "majority_ms={majority_ms}: sealed at {offset_ms} ms");
        }
    }
}

/// Almost half of the members never finish their uploads, and one of the others delivers as late as it can.
#[test]
fn minority_of_the_members_cannot_hold_a_seal_until_the_epoch_fails() {
    let count = MEMBER_COUNT / 2 + 1;
    for (allowance_ms, expected_ms) in [(0, 10_000), (1_600, 10_000)] {
        let mut events = list_certificates(0, count, 500, 0);
        events.extend([(300, Event::Headers(0)), (9_990, Event::Certificate(FIRST, count))]);
        events.extend((0..MEMBER_COUNT).map(|index| (400, Event::Acceptance(index))));
        let expected = (expected_ms, count + 1);
        assert_eq!(run_with_allowance(GroupSet::FOUR, &events, allowance_ms), expected);
    }
}

/// Known issue: the group cannot tell this member from one whose own link is slow.
#[test]
#[should_panic(expected = "the seal lacks a member")]
fn upload_that_a_shared_link_delays_beyond_the_others_is_awaited() {
    let (_, member_count) = run_until_seal(GroupSet::FOUR, &list_late_uploads(6_000, 1, 9_000, 0));
    assert_eq!(member_count, MEMBER_COUNT, "the seal lacks a member");
}
