//! Records of innocent hosts that differ from those of attackers in one field.

use std::net::IpAddr;
use std::num::NonZeroU32;

use sodalis_flow::FlowRecord;
use sodalis_flow::protocol::ICMP;
use sodalis_sketch::Vector;

use crate::flood_traffic::*;
use crate::traffic::*;

fn has_scan_vote(ports: (u16, u16)) -> bool {
    let source = parse_address("45.1.2.3");
    let records =
        (0..30).map(|index| create_udp(source, get_unused_address(source, index), ports, 1, 120));
    !list_hosts(&run_records(&mut create_idle_member(), records)).is_empty()
}

#[test]
fn udp_backscatter_is_no_scan() {
    // The flood rules know these ports, and the forged requests may come from any port.
    for port in [1434, 1701, 3074, 3479, 19_302, 27_015, 37_810, 47_808] {
        assert!(!has_scan_vote((port, 27_005)) && !has_scan_vote((port, 80)), "port={port}");
    }
    for ports in [(5060, 5060), (7777, 1900), (40_000, 27_015), (40_000, 53_413)] {
        assert!(has_scan_vote(ports), "ports={ports:?}");
    }
}

#[test]
fn icmp_that_may_be_a_reply_has_no_direct_vector() {
    let create_icmp = |record| FlowRecord {
        protocol: Some(ICMP),
        src_port: None,
        dst_port: None,
        tcp_flags: None,
        ..record
    };
    let untyped =
        Vec::from_iter(create_senders(Vector::Udp, 45, 20, 20_000).into_iter().map(create_icmp));
    let list_vectors = |records: Vec<FlowRecord>| {
        let mut member = create_idle_member();
        let output = member.run_epoch(records);
        assert_eq!(list_hosts(&output.report).len(), 20);
        Vec::from_iter(output.evidence.sources.into_iter().filter_map(|source| source.vector))
    };
    let fragment_packets = |icmp_type| {
        let split_packet = |&record: &FlowRecord| {
            [FlowRecord { icmp_type, ..record }, FlowRecord { is_later_fragment: true, ..record }]
        };
        Vec::from_iter(untyped.iter().flat_map(split_packet))
    };
    assert!(list_vectors(untyped.clone()).iter().all(|vector| vector.is_reflection()));
    assert!(list_vectors(fragment_packets(Some(0))).iter().all(|vector| vector.is_reflection()));
    assert_eq!(list_vectors(fragment_packets(Some(8))), [Vector::Icmp; 20]);
}

#[test]
fn single_packet_is_read_from_the_packet_count() {
    let has_vote = |packets, sampling_interval| {
        let source: IpAddr = [45, 1, 2, 3].into();
        let records = (0..3).map(|index| FlowRecord {
            sampling_interval: NonZeroU32::new(sampling_interval),
            duration_millis: Some(10 * (packets as u32 - 1)),
            ..create_udp(source, get_unused_address(source, index), (40_000, 51_820), packets, 176)
        });
        !list_hosts(&run_records(&mut create_idle_member(), records)).is_empty()
    };
    for sampling_interval in [1, 2, 10, 16, 1000] {
        for packets in [1, 2, 15, 18, 500] {
            let context = format!("packets={packets} sampling_interval={sampling_interval}");
            assert_eq!(has_vote(packets, sampling_interval), packets == 1, "{context}");
        }
    }
}

#[test]
fn scaled_sample_counts_as_a_single_packet() {
    for (packets, expected_count) in [(3, 0), (18, 0), (100, 1), (4096, 1)] {
        let probes = (0..3).map(|index| FlowRecord {
            sampling_interval: None,
            packets: Some(packets),
            bytes: Some(44 * packets),
            ..create_probe([45, 1, 2, 3].into(), index)
        });
        let hosts = list_hosts(&run_records(&mut create_idle_member(), probes));
        assert_eq!(hosts.len(), expected_count, "packets={packets}");
    }
}

#[test]
fn snmp_answers_of_varying_length_are_no_reflection() {
    let count_listed_agents = |length_step: u64| {
        let answers = (0..=255).flat_map(|agent: u8| {
            let (source, poller) = ([45, agent, 0, 7].into(), parse_address("198.18.1.1"));
            (0..4).map(move |index| {
                create_udp(
                    source,
                    poller,
                    (161, 40_000),
                    1,
                    700 + u64::from(agent) + length_step * index,
                )
            })
        });
        list_hosts(&run_records(&mut create_idle_member(), answers)).len()
    };
    // The counters in the answers to one forged request change their length by a few bytes.
    assert_eq!([0, 3, 100].map(count_listed_agents), [256, 256, 0]);
}
