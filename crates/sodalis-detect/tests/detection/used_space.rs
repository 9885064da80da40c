//! The rule for scans and brute force on used addresses.

use std::net::{IpAddr, Ipv4Addr};
use std::num::NonZeroU32;
use std::ops::Range;

use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};
use sodalis_flow::FlowRecord;
use sodalis_flow::protocol::ICMP;
use sodalis_sketch::{Level, Service};

use crate::traffic::*;

const HOST: IpAddr = IpAddr::V4(Ipv4Addr::new(45, 1, 2, 3));
pub const FIN: u8 = 0x01;
pub const RST: u8 = 0x04;

/// Returns an unsampled SYN to used address `index`.
fn create_attempt(source: IpAddr, index: u16, port: u16) -> FlowRecord {
    let [prefix_index, index] = index.to_be_bytes();
    let destination = get_used_address(source, prefix_index, index);
    FlowRecord { sampling_interval: None, ..create_syn(source, destination, port) }
}

pub fn create_scan(indices: Range<u16>, port: u16) -> Vec<FlowRecord> {
    indices.map(|index| create_attempt(HOST, index, port)).collect()
}

fn create_pings(indices: Range<u16>) -> Vec<FlowRecord> {
    let convert = |syn| FlowRecord { protocol: Some(ICMP), src_port: Some(0), ..syn };
    create_scan(indices, 8 << 8).into_iter().map(convert).collect()
}

pub fn create_login(
    server_index: u16,
    connection_index: u16,
    flags: u8,
    packets: u64,
) -> FlowRecord {
    FlowRecord {
        src_port: Some(30_000 + connection_index),
        tcp_flags: Some(flags),
        packets: Some(packets),
        bytes: Some(150 * packets),
        ..create_attempt(HOST, server_index, 22)
    }
}

pub fn is_reported(member: &mut Member, records: impl IntoIterator<Item = FlowRecord>) -> bool {
    list_sources(&member.run_epoch(records).report).contains(&"45.1.2.0/24".into())
}

pub fn list_reported_epochs(
    epoch_count: u16,
    mut create_records: impl FnMut(u16) -> Vec<FlowRecord>,
) -> Vec<u16> {
    let mut member = Member::default();
    (0..epoch_count).filter(|&index| is_reported(&mut member, create_records(index))).collect()
}

pub fn restart_member(mut member: Member) -> Member {
    let bytes = postcard::to_stdvec(&member.detector.save_window()).unwrap();
    let mut restarted = Member { epoch: member.epoch, ..Member::default() };
    restarted.detector.restore_window(postcard::from_bytes(&bytes).unwrap()).unwrap();
    restarted
}

#[test]
fn pings_and_logins_have_separate_thresholds() {
    for (ping_count, login_count, expected) in [(47, 47, false), (48, 0, true), (0, 48, true)] {
        let logins = (0..login_count).map(|index| create_login(1, index, SYN | ACK | PSH, 20));
        let records = logins.chain(create_pings(0..ping_count));
        assert_eq!(is_reported(&mut Member::default(), records), expected, "{ping_count}");
    }
}

#[test]
fn samples_of_long_sessions_are_no_brute_force() {
    let create_sample = |index: u16, flags| create_login(index % 6, index, flags, 1);
    let sessions = list_reported_epochs(200, |index| vec![create_sample(index, PSH | ACK)]);
    assert!(sessions.is_empty(), "{sessions:?}");
    let get_flags = |index| if index % 20 == 7 { FIN | ACK } else { PSH | ACK };
    let attack = list_reported_epochs(200, |index| vec![create_sample(index, get_flags(index))]);
    assert_eq!(attack, Vec::from_iter(15..200));
}

/// Returns in how many of 200 trials all of three members report a host with `sample_count` samples
/// at 1 in 1,000, of connections of `packet_count` packets to `server_count` servers.
pub fn count_released_trials(server_count: u16, packet_count: u32, sample_count: usize) -> usize {
    let mut rng = SeededRng::seed_from_u64(1);
    let mut draw_samples = || {
        let mut samples = Vec::new();
        while samples.len() < sample_count {
            let (server, connection) =
                (rng.random_range(0..server_count), rng.random_range(0..30_000));
            for index in (0..packet_count).filter(|_| rng.random_ratio(1, 1000)) {
                let flags = [SYN, FIN | ACK].get(index as usize).copied();
                let flags = flags.unwrap_or(if index % 2 == 0 { ACK } else { PSH | ACK });
                let record = create_login(server, connection, flags, 1);
                samples.push(FlowRecord { sampling_interval: NonZeroU32::new(1000), ..record });
            }
        }
        samples
    };
    let mut members = [(); 3].map(|()| Member::default());
    let is_released = |_: &_| {
        let samples = [(); 3].map(|()| draw_samples());
        members.iter_mut().zip(samples).all(|(member, samples)| {
            member.epoch = member.epoch + 60;
            member.run_epoch([]);
            is_reported(member, samples)
        })
    };
    (0..200).filter(is_released).count()
}

#[test]
fn few_samples_tell_brute_force_from_long_sessions() {
    for (packet_count, sample_count, min_count) in [(20, 60, 192), (20, 100, 200), (60, 100, 110)] {
        let count = count_released_trials(20, packet_count, sample_count);
        assert!(count >= min_count, "{packet_count} packets, {sample_count} samples: {count}");
    }
    for (server_count, packet_count) in [(6, 700), (20, 700), (200, 700), (20, 3000)] {
        for sample_count in [24, 100] {
            let count = count_released_trials(server_count, packet_count, sample_count);
            assert_eq!(count, 0, "{packet_count} packets, {sample_count} samples");
        }
    }
}

#[test]
fn single_samples_of_sessions_to_many_servers_are_no_brute_force() {
    let epochs = list_reported_epochs(100, |index| {
        let flags = if index % 2 == 0 { ACK } else { PSH | ACK };
        let sample = create_login(index, index, flags, 1);
        vec![FlowRecord { sampling_interval: NonZeroU32::new(1000), ..sample }]
    });
    assert_eq!(epochs, [0; 0]);
}

/// Its records are those of [`single_samples_of_sessions_to_many_servers_are_no_brute_force`].
#[test]
fn brute_force_with_24_samples_is_missed_without_a_sampled_syn_or_fin() {
    let count = count_released_trials(20, 20, 24);
    assert!((100..192).contains(&count), "{count} of 200");
}

#[test]
fn brute_force_of_long_connections_is_often_missed_with_100_samples() {
    let count = count_released_trials(20, 60, 100);
    assert!((80..130).contains(&count), "{count} of 200");
}

#[test]
fn samples_of_long_sessions_hide_no_whole_connections() {
    let connections = (0..16).map(|index| create_login(index, index, SYN | ACK | PSH, 20));
    let samples = vec![create_login(99, 99, ACK, 1); 5000];
    assert!(is_reported(&mut Member::default(), connections.chain(samples)));
}

/// Returns the epochs that report `connection_count` concurrent connections, of which each has one record
/// in each epoch, with the next of `packet_counts`.
fn list_epochs_of_cut_connections(connection_count: u16, packet_counts: &[u64]) -> Vec<u16> {
    let record_count = packet_counts.len() as u16;
    list_reported_epochs(record_count, |epoch_index| {
        let start_flag = if epoch_index == 0 { SYN } else { 0 };
        let end_flag = if epoch_index == record_count - 1 { FIN } else { 0 };
        let (flags, packets) =
            (start_flag | end_flag | ACK | PSH, packet_counts[usize::from(epoch_index)]);
        let create_record = |index| FlowRecord {
            duration_millis: Some(5000),
            ..create_login(index % 20, index, flags, packets)
        };
        (0..connection_count).map(create_record).collect()
    })
}

#[test]
fn long_sessions_that_an_active_timeout_cuts_are_no_brute_force() {
    for connection_count in [20, 500] {
        for packet_counts in
            [&[25, 12, 200, 700][..], &[25, 1, 2, 300, 2], &[200, 2], &[40, 21], &[4, 2]]
        {
            let epochs = list_epochs_of_cut_connections(connection_count, packet_counts);
            assert_eq!(epochs, [0; 0], "{connection_count} connections of {packet_counts:?}");
        }
    }
}

#[test]
fn brute_force_that_an_active_timeout_cuts_is_reported_at_its_end() {
    for connection_count in [16, 500] {
        for packet_counts in [&[15, 5][..], &[8, 8], &[10, 1], &[14, 3, 2, 3, 3, 4], &[40, 20]] {
            let epochs = list_epochs_of_cut_connections(connection_count, packet_counts);
            let expected = [packet_counts.len() as u16 - 1];
            assert_eq!(epochs, expected, "{connection_count} connections of {packet_counts:?}");
        }
    }
}

/// Returns 4 connections of which each has `records`, given as flags, packets and mean packet size.
fn create_connections(epoch_index: u16, records: &[(u8, u64, u64)]) -> Vec<FlowRecord> {
    let create_connection = |index: u16| {
        records.iter().map(move |&(flags, packets, packet_bytes)| FlowRecord {
            duration_millis: Some(1000),
            bytes: Some(packets * packet_bytes),
            ..create_login(index % 20, index, flags | ACK, packets)
        })
    };
    (4 * epoch_index..4 * epoch_index + 4).flat_map(create_connection).collect()
}

#[test]
fn brute_force_without_fin_or_rst_is_reported_after_the_idle_timeout() {
    for records in [&[(SYN, 20, 200)][..], &[(SYN, 6, 200), (PSH, 12, 100), (PSH, 1, 52)]] {
        let epochs = list_reported_epochs(30, |index| create_connections(index, records));
        assert_eq!(epochs, Vec::from_iter(22..30), "{records:?}");
    }
}

#[test]
fn idle_sessions_of_a_host_that_opens_no_more_are_no_brute_force() {
    let epochs = list_reported_epochs(80, |index| {
        let batches = (0..25).filter(|_| index == 0);
        batches.flat_map(|batch| create_connections(batch, &[(SYN, 20, 200)])).collect()
    });
    assert_eq!(epochs, [0; 0]);
}

#[test]
fn two_idle_sessions_to_each_server_are_no_brute_force() {
    let epochs = list_reported_epochs(80, |index| match index {
        0..10 | 20..25 => create_connections(index, &[(SYN, 20, 200)]),
        _ => create_connections(index, &[(SYN, 20, 200), (FIN, 900, 100)]),
    });
    assert_eq!(epochs, [0; 0]);
}

/// Its records are those of [`two_idle_sessions_to_each_server_are_no_brute_force`].
#[test]
fn brute_force_with_one_unclosed_connection_to_each_server_looks_like_idle_sessions() {
    let epochs = list_reported_epochs(80, |index| {
        let record = create_login(index, index, SYN | PSH | ACK, 20);
        vec![FlowRecord { duration_millis: Some(1000), ..record }]
    });
    assert_eq!(epochs, [0; 0]);
}

#[test]
fn unsampled_connection_counts_only_with_its_start() {
    let cases = [
        (&[(0_u16, SYN, 900), (72, FIN, 2)][..], false),
        (&[(0, SYN | FIN, 900), (0, RST, 1)], false),
        (&[(0, SYN, 25), (1, PSH, 900), (2, PSH, 20), (3, FIN, 2)], false),
        (&[(3, FIN, 2)], false),
        (&[(3, FIN, 20)], false),
        (&[(0, SYN, 9), (1, PSH, 9), (2, FIN, 2)], true),
        (&[(0, SYN, 20)], true),
    ];
    for (records, expected) in cases {
        let epochs = list_reported_epochs(100, |index| {
            let records = records.iter().filter(|record| record.0 <= index);
            (records.flat_map(|&(delay, flags, packets)| {
                create_connections(index - delay, &[(flags, packets, 100)])
            }))
            .map(|record| FlowRecord { sampling_interval: NonZeroU32::new(1), ..record })
            .collect()
        });
        assert_eq!(!epochs.is_empty(), expected, "{records:?}");
    }
}

#[test]
fn continuous_sessions_with_an_active_timeout_of_60_seconds_are_no_brute_force() {
    let epochs = list_reported_epochs(80, |index| {
        let continued = index.checked_sub(7).map(|it| create_connections(it, &[(PSH, 200, 100)]));
        [create_connections(index, &[(SYN, 20, 200)]), continued.unwrap_or_default()].concat()
    });
    assert_eq!(epochs, [0; 0]);
}

#[test]
fn cut_connection_counts_if_few_of_its_packets_are_large() {
    for (large_count, expected) in [(3, Vec::from_iter(3..8)), (20, Vec::new())] {
        let records = [(SYN, 3, 70), (PSH, large_count, 1200), (PSH, 12, 100), (FIN, 2, 52)];
        let epochs = list_reported_epochs(8, |index| create_connections(index, &records));
        assert_eq!(epochs, expected, "large_count={large_count}");
    }
}

#[test]
fn monitor_of_any_size_is_in_use_from_its_fourth_round() {
    for target_count in [48, 64, 65, 100, 1000, 20_000] {
        for round in [create_pings(0..target_count), create_scan(0..target_count, 80)] {
            let mut member = Member::default();
            for index in 0..8 {
                let expected = index < 3;
                assert_eq!(is_reported(&mut member, round.clone()), expected, "{target_count}");
                if index % 2 == 1 {
                    member = restart_member(member);
                }
            }
            let scan = create_scan(20_000..20_000 + target_count, 80);
            assert!(is_reported(&mut member, [round, scan].concat()), "{target_count}");
        }
    }
}

#[test]
fn records_before_the_window_put_no_target_in_use() {
    for (target_count, interval) in [(16, 20), (64, 40), (500, 30)] {
        let epochs = list_reported_epochs(200, |index| {
            create_scan(0..if index % interval == 0 { target_count } else { 0 }, 22)
        });
        assert_eq!(epochs, Vec::from_iter((0..200).step_by(interval.into())));
    }
}

#[test]
fn slow_scan_of_https_is_reported_like_any_other() {
    for (port, interval) in [(80, 3), (443, 1), (443, 2), (443, 3)] {
        let epochs = list_reported_epochs(100, |index| {
            create_scan(index..index + u16::from(index % interval == 0), port)
        });
        assert_eq!(epochs, Vec::from_iter((15 * interval..100).step_by(interval.into())));
    }
}

#[test]
fn isolated_first_syn_to_https_counts_for_the_whole_window() {
    for host in [HOST, parse_address("2a01:1:2::3")] {
        // The epochs of the single SYNs, that of the rest of the scan, and whether it is reported.
        for (isolated_indices, last_index, expected) in [
            (&[0][..], 10, true),
            (&[0], 59, true),
            (&[0], 60, false),
            (&[70, 80, 90, 100, 110], 129, true),
            (&[70, 80, 90, 100, 110], 130, false),
            (&Vec::from_iter((0..56).step_by(4)), 59, true),
        ] {
            for (port, skips_epochs) in [(80, false), (443, false), (443, true)] {
                let (mut member, mut targets) = (Member::default(), 0..16);
                let first_epoch = member.epoch;
                let mut run_epoch = |index, count| {
                    while !skips_epochs && member.epoch < first_epoch + index {
                        member.run_epoch([]);
                    }
                    member.epoch = first_epoch + index;
                    let syns =
                        targets.by_ref().take(count).map(|it| create_attempt(host, it, port));
                    !list_sources(&member.run_epoch(syns).report).is_empty()
                };
                assert!(!isolated_indices.iter().any(|&index| run_epoch(index, 1)));
                assert_eq!(run_epoch(last_index, 16), expected, "{port} {isolated_indices:?}");
            }
        }
    }
}

#[test]
fn isolated_syns_of_a_client_or_to_few_targets_are_no_scan() {
    let connection = FlowRecord { tcp_flags: Some(ACK | PSH), ..create_attempt(HOST, 0, 443) };
    // The targets of the 11 isolated SYNs, and the established records that follow each.
    for (target_count, connection_count) in [(11, 1), (2, 0), (10, 0)] {
        let epochs = list_reported_epochs(56, |index| match (index / 5, index % 5) {
            (11, 0) => create_scan(20..25, 443),
            (round, 0) => vec![create_attempt(HOST, round % target_count, 443)],
            (_, 2) => vec![connection; connection_count],
            _ => Vec::new(),
        });
        assert!(epochs.is_empty(), "target_count={target_count}");
    }
}

#[test]
fn attributes_cover_all_records_of_the_epoch() {
    // The smaller limit makes the rows fold.
    for memory_limit_mib in [1024, 4] {
        let records = [22, 23, 445, 3389].map(|port| create_scan(0..3000, port)).concat();
        let output = Member::with_memory_limit(memory_limit_mib).run_epoch(records);
        let [source] = &output.evidence.sources[..] else { panic!("expected one source") };
        let services = [Service::Ssh, Service::Telnet, Service::Smb, Service::Rdp];
        assert_eq!(source.services, services.into_iter().collect());
        assert_eq!([source.estimated_packets, source.port_count], [12_000, 4]);
        assert_eq!(output.report.activity.probed_ports.len(), 4);
        assert!(!output.report.activity.is_incomplete);
    }
}

#[test]
fn attempts_that_do_not_count_hide_no_scan() {
    let scattered =
        Vec::from_iter((0..500).map(|index| create_attempt(HOST, index, 45_000 + index)));
    for others in [create_scan(0..500, 6881), create_pings(0..47), scattered] {
        assert!(!is_reported(&mut Member::default(), others.clone()));
        let scan = create_scan(0..16, 22);
        for batches in [[&others[..], &scan], [&scan[..], &others]] {
            assert!(is_reported(&mut Member::default(), batches.concat()), "{:?}", others[0]);
        }
    }
}

#[test]
fn scanners_are_reported_whatever_else_their_zone_has() {
    let get_host = |index: u32| IpAddr::V4(Ipv4Addr::from_bits(0x2d0a_0000 + index));
    let sparse_scanners = Vec::from_iter((0..20).map(|index| 200 * index + 1));
    for (scanners, client_stride) in [
        (sparse_scanners.clone(), 2),
        (sparse_scanners, 1),
        (Vec::from_iter(0..1024), 4096),
        (Vec::from_iter(0..3072), 1),
    ] {
        let (mut member, mut rng) = (Member::default(), SeededRng::seed_from_u64(1));
        let clients = (0..4096).step_by(client_stride);
        member.run_epoch(clients.map(|index| create_attempt(get_host(index), 0, 80)));
        for epoch_index in 0..4 {
            let mut records = Vec::from_iter(scanners.iter().flat_map(|&index| {
                (0..16).map(move |target| {
                    create_attempt(get_host(index), 16 * epoch_index + target, 22)
                })
            }));
            records.shuffle(&mut rng);
            assert_eq!(
                member.run_epoch(records).report.count_votes(Level::V4Slash32),
                scanners.len()
            );
        }
    }
}

#[test]
fn slow_spoofed_flood_is_no_scan_at_any_rate_and_port() {
    let range = parse_prefix("45.16.16.0/20");
    for (record_count, port) in
        [200, 400, 800, 2000, 20_000].into_iter().flat_map(|it| [(it, 80), (it, 443)])
    {
        let (mut member, mut rng) = (Member::default(), SeededRng::seed_from_u64(1));
        let mut vote_count = 0;
        for _ in 0..if record_count > 2000 { 20 } else { 130 } {
            let records = (0..record_count).map(|_| {
                create_attempt(draw_address(range, &mut rng), rng.random_range(0..4096), port)
            });
            vote_count += list_sources(&member.run_epoch(records).report).len();
        }
        assert_eq!(vote_count, 0, "record_count={record_count} port={port}");
    }
}

#[test]
fn client_stays_one_across_a_restart() {
    let syns = create_scan(0..200, 443);
    let connections = syns.iter().map(|&syn| FlowRecord { tcp_flags: Some(ACK | PSH), ..syn });
    let mut member = Member::default();
    assert!(!is_reported(&mut member, syns.iter().copied().chain(connections)));
    assert!(!is_reported(&mut restart_member(member), create_scan(200..220, 443)));
}

#[test]
fn attempts_of_a_window_of_version_2_count() {
    // Release 0.2.0 saved it after four SYNs to each of 4 targets, and one to each of 15 others.
    let bytes = include_bytes!("data/used-space-window-v2");
    let mut member = Member::default();
    member.epoch = member.epoch + 4;
    member.detector.restore_window(postcard::from_bytes(bytes).unwrap()).unwrap();
    assert!(!is_reported(&mut member, create_scan(18..19, 22)));
    assert!(is_reported(&mut member, create_scan(19..20, 22)));
}

#[test]
fn records_of_a_server_count_alike_however_they_are_split() {
    let client = FlowRecord { tcp_flags: Some(ACK | PSH), ..create_attempt(HOST, 999, 443) };
    let mut reported_count = 0;
    for port in 42_000..42_160 {
        let server = FlowRecord { src_port: Some(443), dst_port: Some(port), ..client };
        let records = [create_scan(0..20, 23), vec![client; 9], vec![server]].concat();
        let [whole, split] = [records.len(), records.len() - 1].map(|first_count| {
            let mut member = Member::default();
            member.add_records(records[..first_count].to_vec());
            is_reported(&mut member, records[first_count..].to_vec())
        });
        assert_eq!(whole, split, "the split between collectors changed the vote");
        reported_count += usize::from(whole);
    }
    // One record of a server in 16 counts.
    assert!((140..=156).contains(&reported_count), "reported_count={reported_count}");
}

#[test]
fn first_rounds_of_a_monitor_look_like_a_scan() {
    assert!(is_reported(&mut Member::default(), create_pings(0..48)));
}

#[test]
fn client_with_many_short_connections_looks_like_brute_force() {
    let logins = (0..16).map(|index| create_login(index % 5, index, SYN | ACK | PSH, 20));
    assert!(is_reported(&mut Member::default(), logins));
}

#[test]
fn both_web_ports_of_an_address_are_separate_targets_of_a_slow_scanner() {
    let mut member = Member::default();
    let scanners = (0..20).map(|index| IpAddr::from([45, index, 2, 3]));
    let mut listed_hosts = std::collections::BTreeSet::new();
    // The first three probes are 60 s apart, so they move to the list of isolated SYNs.
    let mut probe_epochs = [2, 8, 14].into_iter().chain((20..50).step_by(2)).zip(0..).peekable();
    for epoch_index in 0..52 {
        let probe = probe_epochs.next_if(|it| it.0 == epoch_index);
        let records = probe.into_iter().flat_map(|(_, index): (u32, u8)| {
            scanners.clone().map(move |source| {
                let destination = get_used_address(source, 1, 10 + index % 9);
                let syn = create_syn(source, destination, if index < 9 { 80 } else { 443 });
                FlowRecord { sampling_interval: NonZeroU32::new(1), ..syn }
            })
        });
        let report = crate::flood_traffic::run_records(&mut member, records);
        listed_hosts.extend(crate::flood_traffic::list_hosts(&report));
    }
    assert_eq!(listed_hosts.len(), 20);
}
