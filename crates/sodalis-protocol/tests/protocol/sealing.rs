//! How long a group of a consortium of 20 members waits for submissions.

use std::ops::Range;
use std::sync::Arc;

use sodalis_protocol::epoch::{LocalVote, Record};
use sodalis_protocol::ledger::AbortReason;
use sodalis_protocol::testing::TestConsortium;
use sodalis_protocol::{Epoch, Gap, GroupId, Triple};

use crate::group::{FIRST, Group, ID, SECOND, exchange_statement_sets};

const MEMBER_COUNT: usize = 20;

/// Returns the first multiple of 100 ms after the close at which `epoch` is sealed, and the record.
fn find_seal(group: &Group, epoch: Epoch, election_offset: i64) -> (i64, Record) {
    let close_millis = group.consortium.get_close_millis(epoch);
    let find_record = |offset: i64| {
        let leadership_millis = (offset - election_offset).max(0) as u64;
        let records = group.plan_records(close_millis.strict_add_signed(offset), leadership_millis);
        let is_seal = |record: &Record| {
            *record == Record::Seal { epoch } || matches!(record, Record::SealWithManifest { .. })
        };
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
    group.accept_members(epoch, accepted_indexes);
}

/// Runs `epoch` until its seal, and returns the seal's offset.
fn seal_epoch(group: &mut Group, epoch: Epoch, accepted_indexes: Range<usize>) -> i64 {
    start_epoch(group, epoch, accepted_indexes);
    let (offset, record) = find_seal(group, epoch, -60_000);
    group.state.apply_record(record);
    offset
}

fn abstain(group: &mut Group, epoch: Epoch, index: usize) {
    let member = TestConsortium::get_member_name(index);
    group.state.apply_record(Record::Abstain { epoch, member });
}

#[test]
fn seal_waits_for_an_absent_member_only_after_its_announcement() {
    let mut group = Group::with_first_seal(0..19);
    group.accept_members(SECOND, 0..19);
    assert_eq!(find_seal_offset(&group, SECOND), 0);
    start_epoch(&mut group, SECOND, 0..19);
    assert_eq!(find_seal_offset(&group, SECOND), 3_000);
    assert_eq!(find_seal(&group, SECOND, 2_900).0, 3_200, "a leader change extends the deadline");
    assert_eq!(find_seal(&group, SECOND, 9_900).0, 10_000, "up to the limit");
}

#[test]
fn seal_after_an_outage_waits_for_unannounced_members() {
    let mut group = Group::with_first_seal(0..0);
    group.accept_members(SECOND, 0..6);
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
fn timely_upload_restores_the_wait_even_after_its_epoch_is_final() {
    let mut groups = Triple::ABC.get_groups().map(Group::new);
    for epoch in [FIRST, SECOND, FIRST + 2] {
        for group in &mut groups {
            seal_epoch(group, epoch, 0..19);
        }
    }
    let unix_millis = groups[0].consortium.get_close_millis(FIRST + 2);
    for epoch in [FIRST, SECOND, FIRST + 2] {
        let vote = LocalVote::Abort(AbortReason::Timeout);
        groups[2].state.apply_record(Record::Vote { epoch, vote });
    }
    exchange_statement_sets(&mut groups, 4, unix_millis);
    let group = &mut groups[0];
    assert_eq!(group.state.get_head().next_epoch, FIRST + 3);
    start_epoch(group, FIRST + 3, 0..19);
    assert_eq!(find_seal_offset(group, FIRST + 3), 0);
    group.accept_members(FIRST + 2, 19..20);
    assert_eq!(group.state.find_accepted(FIRST + 2).unwrap().len(), 19);
    assert_eq!(find_seal_offset(group, FIRST + 3), 3_000);
}

#[test]
fn member_that_returns_from_an_outage_is_awaited_at_once() {
    let mut group = Group::with_first_seal(0..MEMBER_COUNT);
    for epoch in (1..5).map(|index| FIRST + index) {
        group.accept_members(epoch, 0..19);
        group.state.apply_record(Record::Seal { epoch });
    }
    assert_eq!(seal_epoch(&mut group, FIRST + 5, 0..19), 3_000);
}

#[test]
fn abstention_ends_the_wait_for_one_epoch_and_removes_no_submission() {
    let mut group = Group::with_first_seal(0..MEMBER_COUNT);
    abstain(&mut group, SECOND, 0);
    group.accept_members(SECOND, 0..19);
    abstain(&mut group, SECOND, 1);
    abstain(&mut group, SECOND, 19);
    assert_eq!(seal_epoch(&mut group, SECOND, 0..0), 0);
    assert_eq!(group.state.find_accepted(SECOND).unwrap().len(), 19);
    group.accept_members(FIRST + 2, 0..19);
    assert_eq!(find_seal_offset(&group, FIRST + 2), 3_000);
}

#[test]
fn straggler_is_awaited_if_the_epoch_would_lack_full_contributors() {
    for (full_count, expected) in [(5, 0), (4, 10_000)] {
        let mut group = Group::new(GroupId::A);
        seal_epoch(&mut group, FIRST, 0..19);
        seal_epoch(&mut group, SECOND, 0..19);
        for member in (full_count..19).map(TestConsortium::get_member_name) {
            let epoch = FIRST + 2;
            group.state.apply_record(Record::Accept {
                epoch,
                member,
                submission_id: ID,
                gap: Some(Gap::Epoch),
            });
        }
        assert_eq!(seal_epoch(&mut group, FIRST + 2, 0..full_count), expected);
    }
}

#[test]
fn faulty_group_cannot_make_a_straggler_by_aborting_before_its_upload() {
    let mut groups = Triple::ABC.get_groups().map(Group::new);
    for epoch in [FIRST, SECOND] {
        start_epoch(&mut groups[0], epoch, 0..19);
        let vote = LocalVote::Abort(AbortReason::Timeout);
        groups[2].state.apply_record(Record::Vote { epoch, vote });
        let unix_millis = groups[0].consortium.get_close_millis(epoch) + 500;
        exchange_statement_sets(&mut groups, 4, unix_millis);
    }
    assert_eq!(groups[0].state.get_head().next_epoch, FIRST + 2);
    groups[0].accept_members(FIRST + 2, 0..19);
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
fn extension_ends_only_in_the_record_that_includes_the_missing_members() {
    let mut group = Group::new(GroupId::A);
    start_epoch(&mut group, FIRST, 0..15);
    deliver_seal(&mut group, GroupId::B, 0..20);
    deliver_seal(&mut group, GroupId::C, 0..15);
    assert_eq!(find_seal_offset(&group, FIRST), 10_000);
    deliver_seal(&mut group, GroupId::C, 0..20);
    let (offset, record) = find_seal(&group, FIRST, -60_000);
    assert_eq!(offset, 3_000);

    let unsealed_state = group.state.clone();
    group.state.apply_record(record.clone());
    deliver_seal(&mut group, GroupId::C, 0..15);
    group.apply_planned_records(group.consortium.get_close_millis(FIRST) + 3_000);
    let open = Arc::clone(&group.state.get_open_epochs()[&FIRST]);
    assert_eq!(open.manifest.as_ref().unwrap().contributors.len(), MEMBER_COUNT);

    group.state = unsealed_state;
    group.accept_members(FIRST, 15..16);
    group.state.apply_record(record);
    assert!(!group.state.is_sealed(FIRST), "the manifest was planned for another seal");
}

/// Group a lacks member 19, so its abbreviated manifest differs from its seal.
#[test]
fn faulty_seal_neither_sets_nor_clears_a_partial_flag() {
    let get_name = TestConsortium::get_member_name;
    let mut groups = Triple::ABC.get_groups().map(Group::new);
    let seals = [(vec![0], 0..19), (vec![0, 19], 0..20), (Vec::from_iter(1..20), 0..20)];
    for (group, (partial_indexes, accepted_indexes)) in groups.iter_mut().zip(seals) {
        for member in partial_indexes.into_iter().map(get_name) {
            let record =
                Record::Accept { epoch: FIRST, member, submission_id: ID, gap: Some(Gap::Epoch) };
            group.state.apply_record(record);
        }
        seal_epoch(group, FIRST, accepted_indexes);
    }
    let unix_millis = groups[0].consortium.get_close_millis(FIRST) + 3_000;
    exchange_statement_sets(&mut groups, 2, unix_millis);
    for group in &groups[..2] {
        let manifest = group.state.get_open_epochs()[&FIRST].manifest.clone().unwrap();
        assert_eq!(manifest.contributors.len(), MEMBER_COUNT);
        assert_eq!(manifest.gaps, [0, 19].map(|index| (get_name(index), Gap::Epoch)).into());
    }
}
