//! The rule for used space when records are lost, or arrive after the close of their epoch.

use sodalis_flow::FlowRecord;

use crate::split_connections::create_record;
use crate::traffic::*;
use crate::used_space::{FIN, RST, create_scan, is_reported, restart_member};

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

#[test]
fn whole_connection_counts_at_once_although_its_last_packets_follow_after_a_gap() {
    for last_flags in [ACK, RST, RST | ACK] {
        for whole_index in 0..3 {
            let delay_record = |record| FlowRecord { end_unix_millis: 200_000, ..record };
            let mut records =
                vec![
                    Vec::from_iter(create_records(last_flags, 1).into_iter().map(delay_record));
                    2
                ];
            records.insert(whole_index, create_records(SYN | FIN | DATA, 20));
            let has_vote = is_reported(&mut Member::default(), records.concat());
            assert!(has_vote, "last_flags={last_flags} whole_index={whole_index}");
        }
    }
}

#[test]
fn rest_of_a_session_is_no_sample_after_a_restart() {
    let create_ends = || {
        let ends = create_records(FIN | ACK, 2).into_iter();
        ends.map(|record| FlowRecord { sampling_interval: None, ..record })
    };
    assert!(!is_reported(&mut restart_member(Member::default()), create_ends()));
    let mut member = Member::default();
    member.detector.record_restart();
    for _ in 0..10 {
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
    is_reported(&mut member, Vec::new());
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
    assert!(!is_reported(&mut member, syns.clone()));
    let connections = syns.into_iter().map(|syn| FlowRecord { tcp_flags: Some(DATA), ..syn });
    add_late_records(&mut member, &Vec::from_iter(connections));
    assert!(!is_reported(&mut member, create_scan(15..18, 443)));
}

#[test]
fn late_established_records_hide_no_scanner_whose_syns_are_late_too() {
    let (mut member, late_syns) = (Member::default(), create_scan(100..1100, 443));
    assert!(is_reported(&mut member, create_scan(0..20, 443)));
    let connections =
        late_syns[..100].iter().map(|&syn| FlowRecord { tcp_flags: Some(DATA), ..syn });
    add_late_records(&mut member, &Vec::from_iter(connections));
    add_late_records(&mut member, &late_syns);
    assert!(is_reported(&mut member, create_scan(20..40, 443)));
}

#[test]
fn late_round_keeps_the_targets_of_a_monitor_in_use() {
    for target_count in [20, 1000] {
        let (mut member, round) = (Member::default(), create_scan(0..target_count, 80));
        for round_index in 0..9 {
            if round_index == 5 {
                is_reported(&mut member, Vec::new());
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

#[test]
fn sessions_with_cumulative_flags_are_no_brute_force_after_a_restart() {
    let rests: [&[(u8, u64)]; 2] =
        [&[(SYN | FIN | DATA, 20)], &[(SYN | DATA, 10), (SYN | FIN | DATA, 10)]];
    // The downtime in epochs, the epochs from the restart to the records, and their duration.
    for (downtime, delay, duration_millis) in [(0, 0, 0), (0, 3, 1000), (30, 2, 0), (3, 8, 55_000)]
    {
        for rest in rests {
            let mut member = Member::default();
            is_reported(&mut member, create_records(SYN | DATA, 900));
            let mut member = restart_member(member);
            member.epoch = member.epoch + downtime;
            (0..delay).for_each(|_| _ = member.run_epoch([]));
            let records = rest.iter().flat_map(|&(flags, count)| create_records(flags, count));
            let duration_millis = Some(duration_millis);
            let records = records.map(|record| FlowRecord { duration_millis, ..record });
            assert!(!is_reported(&mut member, records), "downtime={downtime} delay={delay}");
        }
    }
}

#[test]
fn brute_force_that_certainly_began_after_a_restart_is_reported() {
    let mut member = restart_member(Member::default());
    let records = [create_records(SYN, 1), create_records(SYN | FIN | DATA, 20)];
    assert!(is_reported(&mut member, records.concat()));

    let mut member = restart_member(Member::default());
    (0..5).for_each(|_| _ = member.run_epoch([]));
    assert!(is_reported(&mut member, create_records(SYN | FIN | DATA, 20)));
}

#[test]
fn rest_of_a_session_is_no_sample_after_a_long_downtime() {
    let mut member = Member::default();
    member.run_epoch([]);
    let mut member = restart_member(member);
    member.epoch = member.epoch + 30;
    member.run_epoch([]);
    let ends = create_records(FIN | ACK, 2).into_iter();
    assert!(!is_reported(&mut member, ends.map(|it| FlowRecord { sampling_interval: None, ..it })));
}

/// A documented limit: the records that remain are those of a scanner.
#[test]
fn client_looks_like_a_scanner_after_the_loss_of_its_established_records() {
    let has_vote = is_reported(&mut Member::default(), create_scan(0..20, 443));
    assert!(has_vote);
}

#[test]
fn monitor_is_no_scanner_after_the_loss_of_a_round() {
    let (mut member, round) = (Member::default(), create_scan(0..20, 80));
    for round_index in 0..9 {
        if round_index == 5 {
            is_reported(&mut member, Vec::new());
        } else if is_reported(&mut member, round.clone()) {
            assert!(round_index < 3, "a monitor is reported after the loss of a round");
        }
        for _ in 0..17 {
            member.run_epoch([]);
        }
    }
}
