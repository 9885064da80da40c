//! Floods that are missed or misattributed. Each test asserts the promise, and is expected to fail.

use rand::SeedableRng;
use sodalis_flow::FlowRecord;
use sodalis_sketch::Vector;

use crate::flood_traffic::*;
use crate::traffic::*;

/// Returns a member whose warm-up has ended.
fn create_idle_member() -> Member {
    let mut member = create_member();
    run_idle_epochs(&mut member, 4);
    member
}

#[test]
#[should_panic(expected = "the spoofed addresses are listed")]
fn syn_flood_spoofed_within_one_prefix_lists_no_address() {
    let (range, victim) = (parse_prefix("45.16.7.0/24"), parse_address("198.18.1.1"));
    let mut rng = SeededRng::seed_from_u64(1);
    // 500,000 packets a second.
    let flood = (0..5000).map(|_| create_syn(draw_address(range, &mut rng), victim, 443));
    let report = run_records(&mut create_idle_member(), flood);
    assert!(report.activity.flood_rates.contains_key(&Vector::Syn));
    assert_eq!(list_hosts(&report).len(), 0, "the spoofed addresses are listed");
}

#[test]
#[should_panic(expected = "the new server is listed")]
fn new_server_that_answers_many_connections_is_not_listed() {
    let (mut member, server) = (create_idle_member(), parse_address("45.0.0.7"));
    for _ in 0..6 {
        // Each of 200 clients opens 200 connections a second, and receives data on them.
        let records = (1..=200).flat_map(|index| {
            let client = get_used_address(server, 1, index);
            let answer = create_traffic(Vector::SynAck, server, client, 200);
            let answer = FlowRecord { dst_port: Some(50_000), ..answer };
            let request = create_traffic(Vector::Syn, client, server, 200);
            let request = FlowRecord { src_port: Some(50_000), ..request };
            let data = FlowRecord { tcp_flags: Some(ACK | PSH), bytes: Some(2800), ..answer };
            [request, answer, data]
        });
        let hosts = list_hosts(&run_records(&mut member, records));
        assert_eq!(hosts, [""; 0], "the new server is listed");
    }
}

#[test]
#[should_panic(expected = "the flood from the warm-up is missed")]
fn gre_flood_that_runs_in_the_warm_up_is_listed() {
    let flood = create_senders(Vector::Gre, 45, 10, 100_000);
    let is_listed = |mut member| {
        (0..60).any(|_| list_hosts(&run_records(&mut member, flood.clone())).len() == flood.len())
    };
    assert!(is_listed(create_idle_member()));
    assert!(is_listed(create_member()), "the flood from the warm-up is missed");
}

/// The blocklist does not block a reflector. It limits only the traffic of its reflection vectors.
fn check_fragmented_flood(vector: Vector) {
    let flood = create_senders(vector, 45, 10, 100_000).into_iter().flat_map(|first| {
        let later = FlowRecord { src_port: None, dst_port: None, tcp_flags: None, ..first };
        [first, FlowRecord { is_later_fragment: true, ..later }]
    });
    let sources = create_idle_member().run_epoch(flood).evidence.sources;
    let vectors = Vec::from_iter(sources.iter().filter_map(|source| source.vector));
    assert!(vectors.contains(&vector));
    assert!(!vectors.into_iter().any(Vector::is_reflection), "a direct sender is a reflector");
}

#[test]
#[should_panic(expected = "a direct sender is a reflector")]
fn senders_of_a_fragmented_gre_flood_are_no_reflectors() {
    check_fragmented_flood(Vector::Gre);
}

#[test]
#[should_panic(expected = "a direct sender is a reflector")]
fn senders_of_a_fragmented_tcp_flood_are_no_reflectors() {
    check_fragmented_flood(Vector::Syn);
}
