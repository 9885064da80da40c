//! Connections to a login service that an exporter splits into several records.

use std::net::{IpAddr, Ipv4Addr};
use std::num::NonZeroU32;

use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};
use sodalis_flow::{ExporterId, FlowRecord};

use crate::traffic::*;
use crate::used_space::{FIN, RST, create_login, is_reported, list_reported_epochs};

const ECN_FLAGS: u8 = 0xc0;

pub fn create_record(connection_index: u16, flags: u8, packet_count: u64) -> FlowRecord {
    FlowRecord {
        sampling_interval: NonZeroU32::new(1),
        duration_millis: Some(if packet_count > 1 { 1000 } else { 0 }),
        ..create_login(connection_index % 20, connection_index, flags, packet_count)
    }
}

/// Gives `record` the times of one that an active timeout of 10 s cuts at the end of epoch `epoch_index`.
pub fn cover_epoch(record: FlowRecord, epoch_index: u64) -> FlowRecord {
    FlowRecord {
        end_unix_millis: 10_000 * (epoch_index + 1),
        duration_millis: Some(9900),
        ..record
    }
}

/// Returns the flags of each packet of a connection.
fn draw_packets(rng: &mut SeededRng, packet_count: usize) -> Vec<u8> {
    let mut packets = vec![PSH | ACK; packet_count];
    packets[0] = [SYN, SYN | ECN_FLAGS][rng.random_range(0..2)];
    packets[packet_count - 1] = [FIN | ACK, RST | ACK, RST][rng.random_range(0..3)];
    packets
}

/// Returns the flags and the packet count of each record.
fn split_packets(rng: &mut SeededRng, mut packets: &[u8], is_cumulative: bool) -> Vec<(u8, u64)> {
    let (mut records, mut flags) = (Vec::new(), 0);
    let max_length = [1, 4, 20, 1000][rng.random_range(0..4)];
    while !packets.is_empty() {
        let length = if rng.random_ratio(1, 4) { 1 } else { rng.random_range(1..=max_length) };
        let (head, tail) = packets.split_at(length.min(packets.len()));
        flags = head.iter().fold(if is_cumulative { flags } else { 0 }, |all, it| all | it);
        records.push((flags, head.len() as u64));
        packets = tail;
    }
    records
}

#[test]
fn split_connections_have_the_verdict_of_whole_ones() {
    for seed in 0..300 {
        let mut rng = SeededRng::seed_from_u64(seed);
        let (is_cumulative, short_count) = (rng.random(), rng.random_range(15..=16));
        let (mut whole_records, mut split_records) = (Vec::new(), Vec::new());
        for index in 0..40 {
            let counts = if index < short_count { [11, 12, 30, 60] } else { [10, 61, 80, 300] };
            let packet_count = counts[rng.random_range(0..4)];
            let packets = draw_packets(&mut rng, packet_count);
            let flags = packets.iter().fold(0, |all, it| all | it);
            whole_records.push(create_record(index, flags, packet_count as u64));
            let records = split_packets(&mut rng, &packets, is_cumulative).into_iter();
            split_records.extend(records.map(|(flags, count)| create_record(index, flags, count)));
        }
        split_records.shuffle(&mut rng);
        let verdicts = [whole_records, split_records]
            .map(|records| is_reported(&mut Member::default(), records));
        assert_eq!(verdicts, [short_count == 16; 2], "seed={seed}");
    }
}

/// Returns the epochs that report `connection_count` new connections an epoch. Each has `records`, given
/// as the delay in epochs, the flags and the packet count.
fn list_epochs_of_records(connection_count: u16, records: &[(u16, u8, u64)]) -> Vec<u16> {
    list_reported_epochs(40, |epoch_index| {
        // Without an established record, the SYNs of the first epoch would be a scan.
        let https_record = FlowRecord { dst_port: Some(443), ..create_record(0, PSH | ACK, 20) };
        let due_records = records.iter().filter(|record| record.0 <= epoch_index);
        (due_records.flat_map(|&(delay, flags, packet_count)| {
            let first_index = connection_count * (epoch_index - delay);
            (first_index..first_index + connection_count)
                .map(move |index| create_record(index, flags, packet_count))
        }))
        .chain(vec![https_record; connection_count.into()])
        .collect()
    })
}

#[test]
fn long_sessions_are_no_brute_force_across_epochs() {
    const DATA: u8 = PSH | ACK;
    for (connection_count, records) in [
        (20, &[(0, SYN | DATA, 450), (1, SYN | DATA, 430), (2, SYN | FIN | DATA, 20)][..]),
        (20, &[(0, SYN | DATA, 15), (1, SYN | DATA, 40), (2, SYN | FIN | DATA, 20)]),
        (20, &[(0, FIN | DATA, 900), (2, SYN | DATA, 15)]),
        (20, &[(0, DATA, 900), (1, SYN | DATA, 15), (2, FIN | ACK, 2)]),
        (20, &[(0, SYN, 1), (1, DATA, 900), (2, FIN | DATA, 20)]),
        (4, &[(0, SYN | DATA, 15), (1, FIN | ACK, 2), (3, DATA, 900)]),
    ] {
        assert_eq!(list_epochs_of_records(connection_count, records), [0; 0], "{records:?}");
    }
}

/// Returns the epochs that report 20 connections. Each has `records`, given as the epoch of arrival, the epoch
/// of the packets, the flags and the packet count.
fn list_epochs_of_timed_records(records: &[(u16, u64, u8, u64)]) -> Vec<u16> {
    list_reported_epochs(40, |epoch_index| {
        let due_records = records.iter().filter(|record| record.0 == epoch_index);
        (due_records.flat_map(|&(_, packet_epoch, flags, packet_count)| {
            (0..20).map(move |index| {
                cover_epoch(create_record(index, flags | ACK, packet_count), packet_epoch)
            })
        }))
        .collect()
    })
}

#[test]
fn sessions_with_a_late_middle_record_are_no_brute_force() {
    for [first, middle, last] in [[0, 3, 2], [0, 11, 2], [3, 9, 2], [2, 3, 2]] {
        let records = [(first, 0, SYN, 15), (middle, 1, PSH, 900), (last, 2, FIN, 2)];
        assert_eq!(list_epochs_of_timed_records(&records), [0; 0], "{records:?}");
    }
}

#[test]
fn connection_with_a_gap_counts_after_the_idle_timeout_unless_it_outlasts_a_login() {
    for (last_epoch, expected) in [(1, &[1][..]), (3, &[13]), (14, &[])] {
        let records = [(0, 0, SYN, 15), (last_epoch, last_epoch.into(), FIN, 5)];
        assert_eq!(list_epochs_of_timed_records(&records), expected, "{records:?}");
    }
}

#[test]
fn split_brute_force_is_reported_across_epochs() {
    for (records, first_epoch) in [
        (&[(0, SYN, 1), (1, FIN | PSH | ACK, 19)][..], 1),
        (&[(0, SYN | PSH | ACK, 8), (1, SYN | FIN | PSH | ACK, 8)], 1),
        (&[(0, SYN | PSH | ACK, 19), (1, RST, 1)], 1),
        (&[(0, FIN | PSH | ACK, 19), (1, SYN, 1)], 1),
        (&[(0, SYN, 1), (1, PSH | ACK, 19)], 13),
    ] {
        let expected = Vec::from_iter(first_epoch..40);
        assert_eq!(list_epochs_of_records(20, records), expected, "{records:?}");
    }
}

#[test]
fn duplicate_of_a_whole_connection_does_not_make_it_long() {
    let record = (0, SYN | FIN | PSH | ACK, 40);
    assert_eq!(list_epochs_of_records(16, &[record; 2]), Vec::from_iter(0..40));
}

/// Returns whether 20 connections are reported, given each exporter's records of one, in an order from `seed`.
fn is_reported_by_exporters(exports: [&[(u8, u64)]; 2], seed: u64) -> bool {
    let mut records = Vec::new();
    for (exporter, export) in (0..).map(ExporterId).zip(exports) {
        for &(flags, packet_count) in export {
            records
                .extend((0..20).map(|index| (exporter, create_record(index, flags, packet_count))));
        }
    }
    records.shuffle(&mut SeededRng::seed_from_u64(seed));
    let mut member = Member::default();
    for (exporter, record) in records {
        member.counter.set_exporter(exporter);
        member.add_records([record]);
    }
    is_reported(&mut member, [])
}

#[test]
fn connections_that_two_exporters_meter_have_the_verdict_of_single_ones() {
    const DATA: u8 = PSH | ACK;
    for (records, expected) in [
        (&[(SYN | FIN | DATA, 8)][..], false),
        (&[(SYN, 1), (FIN | DATA, 7)], false),
        (&[(SYN | DATA, 5), (FIN | DATA, 4)], false),
        (&[(SYN | DATA, 20), (DATA, 30), (FIN | DATA, 20)], false),
        (&[(SYN, 1), (FIN | DATA, 39)], true),
        (&[(SYN | DATA, 20), (DATA, 15), (FIN | DATA, 20)], true),
    ] {
        for seed in 0..20 {
            assert_eq!(
                is_reported_by_exporters([records; 2], seed),
                expected,
                "{records:?} {seed}"
            );
        }
    }
}

#[test]
fn whole_records_of_one_banner_check_do_not_add_up() {
    let records = [7, 8, 9].map(|packet_count| (0, SYN | FIN | PSH | ACK, packet_count));
    assert_eq!(list_epochs_of_records(20, &records), [0; 0]);
}

fn create_scan_record(index: u32) -> FlowRecord {
    FlowRecord {
        src_addr: IpAddr::V4(Ipv4Addr::new(46, 1, 2, 3)),
        src_port: Some(index as u16),
        ..create_record((index >> 16) as u16, SYN, 1)
    }
}

#[test]
fn scan_of_login_ports_evicts_no_long_session() {
    let create_records =
        |flags, packet_count| (0..20).map(move |index| create_record(index, flags, packet_count));
    let records = create_records(SYN | PSH | ACK, 900)
        .chain((0..1 << 20).map(create_scan_record))
        .chain(create_records(SYN | FIN | PSH | ACK, 20));
    let report = Member::default().run_epoch(records).report;
    assert!(!list_sources(&report).contains(&"45.1.2.0/24".into()));
}

#[test]
fn differently_cut_copies_have_the_verdict_of_the_largest() {
    for (first, second, expected) in
        [([3, 5], [5, 3], false), ([10, 30], [25, 15], true), ([10, 5], [10, 90], false)]
    {
        let [first, second] = [first, second].map(|[a, b]| [(SYN | ACK, a), (FIN | ACK, b)]);
        for seed in 0..10 {
            assert_eq!(
                is_reported_by_exporters([&first, &second], seed),
                expected,
                "{first:?} {seed}"
            );
        }
    }
}

/// The cache cannot tell these SYNs from those of the scan until their next record.
#[test]
fn scan_of_login_ports_hides_no_brute_force_without_a_mark() {
    let create_records =
        |flags, packet_count| (0..20).map(move |index| create_record(index, flags, packet_count));
    let records = create_records(SYN, 1)
        .chain((0..1 << 20).map(create_scan_record))
        .chain(create_records(FIN | PSH | ACK, 19));
    let report = Member::default().run_epoch(records).report;
    assert!(
        list_sources(&report).contains(&"45.1.2.0/24".into()) || report.activity.is_incomplete,
        "a scan hides brute force with separate SYNs"
    );
}

#[test]
fn brute_force_whose_records_arrive_together_is_reported_during_a_scan_of_login_ports() {
    let create_records =
        |flags, packet_count| (0..20).map(move |index| create_record(index, flags, packet_count));
    let records = (0..1 << 21)
        .map(create_scan_record)
        .chain(create_records(SYN, 1))
        .chain(create_records(FIN | PSH | ACK, 19));
    let report = Member::default().run_epoch(records).report;
    assert!(list_sources(&report).contains(&"45.1.2.0/24".into()));
}
