//! The vector of a fragmented flood, on which members with different rates must agree.

use std::net::IpAddr;

use sodalis_flow::FlowRecord;
use sodalis_sketch::{Level, Vector};

use crate::flood_traffic::*;
use crate::traffic::*;

/// Datagrams a second. The first fragments reach the threshold only at the last rate.
const DATAGRAM_RATES: [u64; 3] = [4000, 40_000, 400_000];
const LATER_FRAGMENT_COUNT: u64 = 40;

/// Returns the first and the later fragments of one host.
fn create_fragments(vector: Vector, source: &str, port: u16, rate: u64) -> Vec<FlowRecord> {
    let first = create_traffic(vector, parse_address(source), parse_address("198.18.1.1"), rate);
    let packet_bytes = if vector == Vector::AckRst { 500 } else { 1500 };
    let bytes = first.packets.map(|packets| packet_bytes * packets);
    let later = FlowRecord {
        src_port: None,
        dst_port: None,
        tcp_flags: None,
        is_later_fragment: true,
        packets: first.packets.map(|packets| LATER_FRAGMENT_COUNT * packets),
        bytes: bytes.map(|bytes| LATER_FRAGMENT_COUNT * bytes),
        ..first
    };
    vec![FlowRecord { src_port: Some(port), bytes, ..first }, later]
}

fn list_vectors(records: Vec<FlowRecord>) -> Vec<Vector> {
    let report = create_idle_member().run_epoch(records).report;
    let votes = report.get_votes(Level::V4Slash24);
    let mut vectors =
        Vec::from_iter(votes.flat_map(|vote| vote.attributes.get_vectors().iter_flags()));
    vectors.sort_unstable();
    vectors.dedup();
    vectors
}

/// Returns the fragments of `source_count` hosts in different /16s, each with one flow.
fn create_flows(vector: Vector, source_count: u8, port: u16, rate: u64) -> Vec<FlowRecord> {
    let sources = (1..=source_count).map(|index| format!("45.{index}.1.1"));
    sources.flat_map(|source| create_fragments(vector, &source, port, rate)).collect()
}

#[test]
fn few_new_tunnels_that_fragment_are_not_listed() {
    for vector in [Vector::Udp, Vector::Gre, Vector::AckRst] {
        for (source_count, rate) in
            [1, 2].into_iter().flat_map(|n| DATAGRAM_RATES.map(|it| (n, it)))
        {
            let vectors = list_vectors(create_flows(vector, source_count, 50_000, rate));
            assert_eq!(vectors, [], "source_count={source_count} rate={rate}");
        }
    }
}

#[test]
fn ipv6_tunnels_whose_later_fragments_have_no_protocol_are_not_listed() {
    // Protocol 253 is the control.
    for (protocol, expected) in [(0, 0), (44, 0), (253, 8)] {
        let records = (0..8).flat_map(|index| {
            let source = parse_address(&format!("2a0{index}:1:1::1"));
            let destination = parse_address("2001:db8:100::10");
            let first = create_udp(source, destination, (51_820, 51_820), 500, 1280);
            let later = create_udp(source, destination, (0, 0), 500, 256);
            [first, FlowRecord { protocol: Some(protocol), ..later }]
        });
        let report = create_idle_member().run_epoch(records).report;
        assert_eq!(report.get_votes(Level::V6Slash48).count(), expected, "protocol={protocol}");
    }
}

/// Returns the votes for new IPv6 tunnels whose exporter states protocol 44 for both fragments of each packet.
fn count_tunnels_with_protocol_44(tunnel_count: u8) -> usize {
    let records = (0..tunnel_count).map(|index| {
        let source = parse_address(&format!("2a00:{index}:1::1"));
        let record = create_udp(source, parse_address("2001:db8:100::10"), (0, 0), 140, 780);
        FlowRecord { protocol: Some(44), ..record }
    });
    create_idle_member().run_epoch(records).report.get_votes(Level::V6Slash48).count()
}

#[test]
fn two_ipv6_tunnels_with_only_protocol_44_are_not_listed() {
    assert_eq!(count_tunnels_with_protocol_44(2), 0);
}

#[test]
#[should_panic(expected = "tunnels are listed")]
fn eight_ipv6_tunnels_with_only_protocol_44_are_not_listed() {
    assert_eq!(count_tunnels_with_protocol_44(8), 0, "tunnels are listed");
}

/// Returns the vectors of 30 IPv6 hosts that each send 2,000 packets of protocol 0 a second. With
/// `has_first_fragments`, those are the later fragments of a tunnel.
fn list_protocol_0_vectors(packet_bytes: u64, has_first_fragments: bool) -> Vec<Vector> {
    let records = (0..30).flat_map(|index| {
        let source = parse_address(&format!("2a00:{index}:1::1"));
        let destination = parse_address("2001:db8:100::10");
        let first = create_udp(source, destination, (40_000 + 97 * index, 7777), 20, 1280);
        let later = create_udp(source, destination, (0, 0), 20, packet_bytes);
        let later = FlowRecord { protocol: Some(0), ..later };
        [later].into_iter().chain(has_first_fragments.then_some(first))
    });
    let report = create_idle_member().run_epoch(records).report;
    let votes = report.get_votes(Level::V6Slash48);
    votes.flat_map(|vote| vote.attributes.get_vectors().iter_flags()).collect()
}

#[test]
#[should_panic(expected = "the bots get no vote")]
fn short_ipv6_packets_of_protocol_0_without_first_fragments_get_votes() {
    assert_eq!(list_protocol_0_vectors(68, true), []);
    assert_eq!(list_protocol_0_vectors(68, false).len(), 30, "the bots get no vote");
}

#[test]
#[should_panic(expected = "the bots are taken for reflectors")]
fn long_ipv6_packets_of_protocol_0_are_a_direct_flood() {
    let vectors = list_protocol_0_vectors(1000, false);
    assert_eq!(vectors.len(), 30);
    assert_eq!(vectors, [Vector::OtherProtocol; 30], "the bots are taken for reflectors");
}

#[test]
fn direct_flood_has_its_vector_at_any_rate() {
    for vector in [Vector::Udp, Vector::Gre, Vector::Syn] {
        for rate in DATAGRAM_RATES {
            let source_count = if vector == Vector::Syn { 1 } else { 6 };
            let records = create_flows(vector, source_count, 40_000, rate);
            assert_eq!(list_vectors(records), [vector], "rate={rate}");
        }
    }
}

/// Returns the fragments of a UDP flood to `dst_addr`, with one record and port for each first fragment.
fn create_random_port_flood(
    dst_addr: IpAddr,
    rate: u64,
    list_port: fn(u16) -> u16,
) -> Vec<FlowRecord> {
    let records = create_fragments(Vector::Udp, "45.1.1.1", 0, rate);
    let create_first = |index| {
        create_udp(records[0].src_addr, dst_addr, (list_port(index), 10_000 + index), 1, 1500)
    };
    let first_fragments = (0..(rate / 100) as u16).map(create_first);
    first_fragments.chain([FlowRecord { dst_addr, ..records[1] }]).collect()
}

fn list_victims() -> [IpAddr; 2] {
    [parse_address("198.18.1.1"), create_probe(parse_address("45.1.1.1"), 1).dst_addr]
}

#[test]
fn flood_from_random_source_ports_is_direct_at_any_rate() {
    for victim in list_victims() {
        for rate in DATAGRAM_RATES {
            let records =
                create_random_port_flood(victim, rate, |index| index.wrapping_mul(40_503) | 2048);
            assert_eq!(list_vectors(records), [Vector::Udp], "victim={victim} rate={rate}");
        }
    }
}

#[test]
fn reflector_keeps_its_fragments_at_any_rate_and_service_port() {
    for rate in DATAGRAM_RATES {
        for port in [53, 389, 427, 443, 3283, 10_001, 32_414, 37_810, 20_001] {
            for source_count in [16, 100] {
                let vectors = list_vectors(create_flows(Vector::Udp, source_count, port, rate));
                let context = format!("source_count={source_count} port={port} rate={rate}");
                assert!(vectors.contains(&Vector::Fragment), "{context}: {vectors:?}");
            }
        }
    }
}

#[test]
fn reflector_keeps_its_fragments_beside_a_direct_flood_from_its_prefix() {
    for port in [53, 443] {
        let mut records = create_fragments(Vector::Udp, "45.1.1.1", port, 4000);
        records.extend(create_fragments(Vector::Syn, "45.1.1.2", 40_000, 400_000));
        assert_eq!(list_vectors(records)[..2], [Vector::Syn, Vector::Fragment], "port={port}");
    }
}

#[test]
fn reflector_keeps_its_fragments_beside_its_own_connections() {
    for (destination, rate) in [("198.18.1.1", 400), ("198.18.2.1", 40_000)] {
        let mut records = create_flows(Vector::Udp, 3, 53, 4000);
        let (source, destination) = (records[0].src_addr, parse_address(destination));
        records.push(create_traffic(Vector::AckRst, source, destination, rate));
        assert_eq!(
            list_vectors(records),
            [Vector::Fragment, Vector::Dns],
            "destination={destination}"
        );
    }
}

/// A documented limit: it leaves the records of a direct flood.
#[test]
fn few_reflectors_on_an_unknown_port_look_like_a_direct_flood() {
    assert_eq!(list_vectors(create_flows(Vector::Udp, 15, 20_001, 40_000)), [Vector::Udp]);
}

/// A documented limit: it leaves the records of a reflector whose first fragments were not sampled.
#[test]
fn flood_without_a_sampled_first_fragment_looks_reflected() {
    let mut records = create_flows(Vector::Udp, 3, 40_000, 40_000);
    records.retain(|record| record.is_later_fragment);
    assert_eq!(list_vectors(records), [Vector::Fragment]);
}

/// A documented limit: it leaves the records of `few_new_tunnels_that_fragment_are_not_listed`.
#[test]
fn fragmented_flood_of_a_single_flow_looks_like_a_tunnel() {
    for vector in [Vector::Udp, Vector::Gre, Vector::AckRst] {
        for rate in DATAGRAM_RATES {
            assert_eq!(list_vectors(create_flows(vector, 1, 40_000, rate)), [], "rate={rate}");
        }
    }
}

#[test]
fn flood_from_one_low_source_port_is_direct() {
    assert_eq!(list_vectors(create_flows(Vector::Udp, 3, 5000, 40_000)), [Vector::Udp]);
}

#[test]
fn unfragmented_reflector_on_an_unlisted_port_is_not_direct() {
    let mut records = create_flows(Vector::Udp, 3, 3283, 400_000);
    records.retain(|record| !record.is_later_fragment);
    assert_ne!(list_vectors(records), [Vector::Udp], "the reflector is blocked");
}
