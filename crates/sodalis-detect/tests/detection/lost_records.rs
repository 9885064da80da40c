//! The rule for used space when records are lost, or arrive after the close of their epoch.

use sodalis_flow::FlowRecord;

use crate::split_connections::create_record;
use crate::traffic::*;
use crate::used_space::{FIN, create_scan, is_reported, restart_member};

const DATA: u8 = PSH | ACK;

/// Returns one record for each of 20 connections.
fn create_records(flags: u8, packet_count: u64) -> Vec<FlowRecord> {
    (0..20).map(|index| create_record(index, flags, packet_count)).collect()
}

/// Adds `records` to the last closed epoch.
fn add_late_records(member: &mut Member, records: &[FlowRecord]) {
    member.counter.add_records(records);
    member.detector.add_late_counts(member.epoch, &member.counter.take_counts());
}

fn is_reported_with_loss(member: &mut Member, records: Vec<FlowRecord>) -> bool {
    member.add_records(records);
    member.detector.record_loss();
    is_reported(member, [])
}

#[test]
fn connection_that_spans_a_loss_does_not_count() {
    for end_flags in [FIN | DATA, SYN | FIN | DATA] {
        for (end_index, loss_index) in (1..4).flat_map(|end| (0..5).map(move |loss| (end, loss))) {
            let (mut member, mut has_vote) = (Member::default(), false);
            for index in 0..20 {
                if index == 1 {
                    member.add_records(create_records(SYN | DATA, 20));
                }
                if index == end_index {
                    member.add_records(create_records(end_flags, 10));
                }
                if index == loss_index {
                    member.detector.record_loss();
                }
                has_vote |= is_reported(&mut member, []);
            }
            let expected = !(1..=end_index).contains(&loss_index);
            assert_eq!(has_vote, expected, "end_index={end_index} loss_index={loss_index}");
        }
    }
}

#[test]
fn loss_in_every_epoch_hides_no_whole_connection() {
    let mut member = Member::default();
    for epoch_index in 0..30 {
        let records =
            (0..20).map(|index| create_record(20 * epoch_index + index, SYN | FIN | DATA, 20));
        assert!(is_reported_with_loss(&mut member, records.collect()));
    }
}

#[test]
fn rest_of_a_session_is_no_sample_after_a_restart_or_a_loss() {
    let create_ends = || {
        let ends = create_records(FIN | ACK, 2).into_iter();
        ends.map(|record| FlowRecord { sampling_interval: None, ..record })
    };
    assert!(!is_reported(&mut restart_member(Member::default()), create_ends()));
    let mut member = Member::default();
    is_reported_with_loss(&mut member, Vec::new());
    for _ in 0..9 {
        assert!(!is_reported(&mut member, create_ends()));
    }
    assert!(is_reported(&mut member, create_ends()));
}

#[test]
fn late_record_removes_a_connection_that_has_counted() {
    for has_late_record in [false, true] {
        let mut member = Member::default();
        let mut records = [create_records(SYN | DATA, 20), create_records(FIN | DATA, 10)];
        records.iter_mut().for_each(|it| it.truncate(15));
        assert!(!is_reported(&mut member, records.concat()));
        if has_late_record {
            add_late_records(&mut member, &create_records(DATA, 900));
        }
        let last = create_record(99, SYN | FIN | DATA, 20);
        assert_eq!(is_reported(&mut member, [last]), !has_late_record);
    }
}

#[test]
fn late_start_of_a_session_with_cumulative_flags_counts() {
    let mut member = Member::default();
    is_reported_with_loss(&mut member, Vec::new());
    add_late_records(&mut member, &create_records(SYN | DATA, 900));
    assert!(!is_reported(&mut member, create_records(SYN | FIN | DATA, 20)));
}

#[test]
fn late_records_make_no_vote() {
    let mut member = Member::default();
    is_reported(&mut member, create_scan(0..15, 22));
    add_late_records(&mut member, &create_records(SYN | FIN | DATA, 20));
    add_late_records(&mut member, &create_scan(0..40, 22));
    assert!(!is_reported(&mut member, []));
}

#[test]
fn late_established_records_show_a_client() {
    let (mut member, syns) = (Member::default(), create_scan(0..15, 443));
    assert!(!is_reported_with_loss(&mut member, syns.clone()));
    let connections = syns.into_iter().map(|syn| FlowRecord { tcp_flags: Some(DATA), ..syn });
    add_late_records(&mut member, &Vec::from_iter(connections));
    assert!(!is_reported(&mut member, create_scan(15..18, 443)));
}

#[test]
fn late_round_keeps_the_targets_of_a_monitor_in_use() {
    for target_count in [20, 1000] {
        let (mut member, round) = (Member::default(), create_scan(0..target_count, 80));
        for round_index in 0..9 {
            if round_index == 5 {
                is_reported_with_loss(&mut member, Vec::new());
                add_late_records(&mut member, &round);
            } else {
                let has_vote = is_reported(&mut member, round.clone());
                assert_eq!(has_vote, round_index < 3, "{target_count} {round_index}");
            }
            for _ in 0..17 {
                member.run_epoch([]);
            }
        }
    }
}

/// The last record is that of a whole short connection.
#[test]
#[should_panic(expected = "sessions with cumulative flags are reported after a restart")]
fn sessions_with_cumulative_flags_are_no_brute_force_after_a_restart() {
    let mut member = Member::default();
    is_reported(&mut member, create_records(SYN | DATA, 900));
    let has_vote = is_reported(&mut restart_member(member), create_records(SYN | FIN | DATA, 20));
    assert!(!has_vote, "sessions with cumulative flags are reported after a restart");
}
