//! Scans without SYN, and the ordinary traffic and backscatter that resemble them.

use std::num::NonZeroU32;

use sodalis_flow::FlowRecord;
use sodalis_flow::protocol::{ICMP, TCP, UDP};
use sodalis_protocol::DetectionSettings;
use sodalis_sketch::Level;

use crate::flood_traffic::list_hosts;
use crate::traffic::*;
use crate::used_space::{FIN, RST, is_reported};

const SCTP: u8 = 132;
const URG: u8 = 0x20;

/// Returns one unsampled packet.
fn create_packet(protocol: u8, ports: (u16, u16), flags: u8, bytes: u64) -> FlowRecord {
    let source = parse_address("45.1.2.3");
    FlowRecord {
        protocol: Some(protocol),
        src_port: Some(ports.0),
        tcp_flags: Some(flags),
        bytes: Some(bytes),
        sampling_interval: NonZeroU32::new(1),
        ..create_syn(source, source, ports.1)
    }
}

/// Returns whether 100 packets are reported if they go to unused addresses, and if they go to used ones.
fn check_sweeps(create_record: impl Fn(u8) -> FlowRecord) -> [bool; 2] {
    [128, 1].map(|prefix_index| {
        let address_record = |index| FlowRecord {
            dst_addr: [198, 18, prefix_index, index].into(),
            ..create_record(index)
        };
        is_reported(&mut Member::default(), (0..100).map(address_record))
    })
}

#[test]
fn sweeps_that_cannot_be_backscatter_are_reported() {
    let tcp_probes =
        [FIN, FIN | PSH | URG, 0, ACK].map(|flags| create_packet(TCP, (41_000, 80), flags, 40));
    let other_probes = [
        create_packet(SCTP, (0, 0), 0, 52),
        create_packet(ICMP, (0, 13 << 8), 0, 40),
        create_packet(ICMP, (0, 17 << 8), 0, 32),
    ];
    for probe in tcp_probes.into_iter().chain(other_probes) {
        assert_eq!(check_sweeps(|_| probe), [true; 2], "{probe:?}");
    }
}

#[test]
fn each_unsampled_ack_probe_of_unused_space_counts() {
    let create_record = |index| FlowRecord {
        dst_addr: [198, 18, 128, index].into(),
        ..create_packet(TCP, (41_000, 80), ACK, 40)
    };
    assert!(is_reported(&mut Member::default(), (0..5).map(create_record)));
}

#[test]
fn backscatter_to_one_port_is_not_reported() {
    for answer in [
        create_packet(TCP, (443, 80), ACK, 40),
        create_packet(TCP, (25_565, 41_000), ACK, 40),
        create_packet(TCP, (25_565, 80), RST, 40),
        create_packet(TCP, (25_565, 80), SYN | ACK, 44),
        create_packet(TCP, (25_565, 80), FIN | ACK, 40),
        create_packet(SCTP, (0, 0), 0, 36),
        create_packet(SCTP, (0, 0), 0, 324),
        create_packet(ICMP, (0, 14 << 8), 0, 40),
    ] {
        assert_eq!(check_sweeps(|_| answer), [false; 2], "{answer:?}");
    }
}

#[test]
fn idle_connections_to_many_servers_are_no_sweep() {
    for flags in [ACK, 0] {
        let [_, has_vote] =
            check_sweeps(|index| create_packet(TCP, (41_000 + u16::from(index), 443), flags, 40));
        assert!(!has_vote, "flags={flags}");
    }
}

#[test]
fn ethereum_node_that_dials_stale_peers_in_used_space_is_not_reported() {
    for port in [9000, 13_000, 30_303] {
        assert_eq!(
            check_sweeps(|_| create_packet(TCP, (41_000, port), SYN, 60)),
            [port != 30_303, false]
        );
    }
}

#[test]
fn host_with_three_addresses_on_one_service_port_gets_votes_until_it_repeats_one() {
    for (source, level_count) in [("45.1.2.3", 3), ("2a01:1::1", 6)] {
        let mut member = Member::default();
        let counts = [0, 1, 2, 2].map(|index| {
            list_votes(&member.run_epoch([create_probe(parse_address(source), index)]).report).len()
        });
        assert_eq!(counts, [0, 0, level_count, 0], "{source}");
    }
}

#[test]
fn three_addresses_do_not_suffice_for_neighbours_retries_or_redundant_servers() {
    let neighbours = (0..4).map(|index| create_probe([45, 1, 2, index].into(), index));
    assert_eq!(Member::default().run_epoch(neighbours).report.count_votes(Level::V4Slash24), 0);
    let source = parse_address("45.1.2.3");
    let retry = |index| FlowRecord {
        packets: Some(3),
        sampling_interval: None,
        ..create_probe(source, index)
    };
    assert!(!is_reported(&mut Member::default(), (0..4).map(retry)));
    for port in [25, 53, 80, 443, 45_000] {
        let probes =
            (0..4).map(|index| create_syn(source, get_unused_address(source, index), port));
        assert!(!is_reported(&mut Member::default(), probes), "port={port}");
    }
}

#[test]
fn preparation_leaves_no_vote_for_a_host_that_repeats_an_address_before_the_close() {
    let source = parse_address("45.1.2.3");
    for (last_index, expected) in [(3, true), (0, false)] {
        let mut member = Member::default();
        member.add_records((0..3).map(|index| create_probe(source, index)));
        member.prepare_close();
        assert_eq!(is_reported(&mut member, [create_probe(source, last_index)]), expected);
    }
}

#[test]
fn changed_scan_thresholds_apply_without_the_exception_for_service_ports() {
    let probes = || (0..4).map(|index| create_probe(parse_address("45.1.2.3"), index));
    for text in [
        "scan_min_service_addresses = 0",
        "scan_min_probes = 6",
        "scan_min_destinations = 6",
        "scan_min_destinations = 1",
    ] {
        let mut member = Member::new(&toml::from_str(text).unwrap(), &create_settings());
        assert!(!is_reported(&mut member, probes()), "{text}");
    }
    let mut settings = create_settings();
    settings.detection.scan_min_probes = Some(5);
    assert!(!is_reported(&mut Member::new(&DetectionSettings::default(), &settings), probes()));
}

#[test]
fn udp_between_unknown_ports_is_a_scan_only_from_an_ephemeral_port() {
    let has_vote = |ports| check_sweeps(|_| create_packet(UDP, ports, 0, 120))[0];
    for source_port in [1024, 7777, 19_132, 30_120, 32_767] {
        for port in [1024, source_port, 27_005, 50_000, 65_535] {
            assert!(!has_vote((source_port, port)), "source_port={source_port} port={port}");
        }
        for port in [161, 1900, 5060, 37_810] {
            assert!(has_vote((source_port, port)), "source_port={source_port} port={port}");
        }
    }
    assert!(has_vote((32_768, 53_413)));
    let get_source_port = |index: u8| 1024 + u16::from(index).wrapping_mul(40_503) % 64_000;
    assert!(check_sweeps(|index| create_packet(UDP, (get_source_port(index), 53_413), 0, 120))[0]);
}

#[test]
fn sweep_among_more_ordinary_segments_than_the_table_holds_is_reported() {
    let create_ack = |source: u32, index: u8| FlowRecord {
        src_addr: std::net::Ipv4Addr::from_bits(source).into(),
        dst_addr: [198, 18, 1, index].into(),
        ..create_packet(TCP, (41_000, 443), ACK, 40)
    };
    // The ordinary segments before the sweep, and those between two of its probes.
    for (initial_count, gap_count) in [(0, 0), (5000, 0), (100_000, 0), (5000, 50)] {
        let mut clients = (0..).map(|index| create_ack((64 << 24) + (index << 8), 1));
        let mut records = Vec::from_iter(clients.by_ref().take(initial_count));
        for index in 0..100 {
            records.push(create_ack((45 << 24) + 1, index));
            records.extend(clients.by_ref().take(gap_count));
        }
        let report = Member::with_memory_limit(4).run_epoch(records).report;
        assert_eq!(list_hosts(&report), ["45.0.0.1"], "{initial_count} {gap_count}");
    }
}
