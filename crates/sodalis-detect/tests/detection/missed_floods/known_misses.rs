//! The missed attacks that the README lists as known issues. Each test is expected to fail.

use rand::SeedableRng;
use sodalis_flow::FlowRecord;
use sodalis_flow::protocol::UDP;
use sodalis_sketch::Vector;

use super::region_alerts::{SPOOFED_SYNS, create_spoofed_flood};
use crate::flood_traffic::*;
use crate::meter::PortChoice::{Ephemeral, Fixed};
use crate::meter::{Meter, Workload};
use crate::surge_models::{COUNTLESS, create_workload};
use crate::traffic::*;

#[test]
#[should_panic(expected = "no vote and no mark")]
fn flood_that_runs_in_a_warm_up_is_listed_or_marked() {
    let (mut member, flood) = (create_member(), create_senders(Vector::Gre, 45, 10, 100_000));
    for _ in 0..10 {
        let output = member.run_epoch(flood.clone());
        assert!(
            output.has_warm_up || list_hosts(&output.report).len() == 10,
            "no vote and no mark"
        );
    }
}

#[test]
#[should_panic(expected = "no vote")]
fn reflection_that_begins_at_the_end_of_a_warm_up_is_listed() {
    // The warm-up has two epochs, and the reflection runs for the last `seconds` of it.
    let [early_count, late_count] = [8, 3].map(|seconds| {
        let mut member = create_member();
        run_idle_epochs(&mut member, 1);
        let reports = [seconds, 10, 10, 10, 10, 10, 10, 10].map(|seconds: u32| {
            let flood = create_senders(Vector::Dns, 45, 100, 200 * u64::from(seconds)).into_iter();
            let duration_millis = Some(1000 * seconds - 500);
            member.counter.set_arrival(9900);
            run_records(&mut member, flood.map(|it| FlowRecord { duration_millis, ..it }))
        });
        list_hosts(&reports[7]).len()
    });
    assert_eq!(early_count, 100);
    assert_eq!(late_count, 100, "no vote");
}

#[test]
#[should_panic(expected = "no alert")]
fn spoofed_flood_of_a_prefix_that_grows_slowly_gets_an_alert() {
    let [is_fast_found, is_slow_found] = [500, 60].map(|growth_per_second| {
        let (mut member, mut rng) = (create_idle_member(), SeededRng::seed_from_u64(1));
        let rates = (0..300_000).step_by(10 * growth_per_second);
        let flood_epochs = rates.map(|rate| create_spoofed_flood(SPOOFED_SYNS, rate, 1, &mut rng));
        let mut reports = flood_epochs.map(|flood| run_records(&mut member, flood));
        reports.any(|report| !report.activity.flood_rates.is_empty())
    });
    assert!(is_fast_found);
    assert!(is_slow_found, "no alert");
}

#[test]
#[should_panic(expected = "no alert")]
fn spoofed_flood_of_a_region_that_grows_slowly_gets_an_alert() {
    let (mut member, mut rng) = (create_idle_member(), SeededRng::seed_from_u64(1));
    let has_alert = (0..80).any(|index| {
        let flood = create_spoofed_flood(SPOOFED_SYNS, 3000 * index, 120, &mut rng);
        !run_records(&mut member, flood).activity.flood_rates.is_empty()
    });
    assert!(has_alert, "no alert");
}

#[test]
#[should_panic(expected = "no vote")]
fn dns_queries_to_many_addresses_are_listed() {
    let sizes = [30, COUNTLESS, 256, 200_000];
    let flood = create_workload(UDP, (Ephemeral, Fixed(53)), &[(1, 0, 60..=120)], sizes);
    let meter = Meter { sampling_interval: 1000, flush_millis: 0, seed: 1 };
    let reports = meter.run_workloads(&[Workload { skew: 1.0, ..flood }], 120);
    assert!(!list_hosts(&reports[11]).is_empty(), "no vote");
}

#[test]
#[should_panic(expected = "no vote")]
fn short_flood_in_records_without_times_is_listed() {
    let flood = create_senders(Vector::Gre, 45, 10, 30_000);
    assert_eq!(list_hosts(&run_records(&mut create_idle_member(), flood.clone())).len(), 10);
    let mut member = create_member();
    run_idle_epochs(&mut member, 20);
    let flood = flood.into_iter().map(|it| FlowRecord { duration_millis: None, ..it });
    assert!(!list_hosts(&run_records(&mut member, flood)).is_empty(), "no vote");
}

#[test]
#[should_panic(expected = "no vote and no mark")]
fn sweep_between_many_ordinary_segments_is_listed_or_marked() {
    let create_ack = |source: u32, index: u8| {
        let source = std::net::Ipv4Addr::from_bits(source).into();
        let syn = create_syn(source, get_used_address(source, 1, index), 443);
        FlowRecord { tcp_flags: Some(ACK), bytes: Some(40), sampling_interval: None, ..syn }
    };
    let [alone, crowded] = [0, 5000].map(|client_count| {
        let records = (0..100).flat_map(|probe_index| {
            let indexes = (0..client_count).map(move |index| probe_index * client_count + index);
            let clients = indexes.map(|index| create_ack((64 << 24) + (index << 10), 1));
            clients.chain([create_ack((45 << 24) + 1, probe_index as u8)])
        });
        Member::with_memory_limit(4).run_epoch(records).report
    });
    assert_eq!(list_hosts(&alone).len(), 1);
    assert!(
        list_hosts(&crowded).len() == 1 || crowded.activity.is_incomplete,
        "no vote and no mark"
    );
}

#[test]
#[should_panic(expected = "no vote and no mark")]
fn udp_scan_of_an_unknown_port_from_a_low_port_is_listed_or_marked() {
    let [high, low] = [40_000, 20_000].map(|source_port| {
        let source = parse_address("45.1.2.3");
        let create_probe = |index| {
            create_udp(source, get_unused_address(source, index), (source_port, 9034), 1, 120)
        };
        create_idle_member().run_epoch((0..100).map(create_probe)).report
    });
    assert_eq!(list_hosts(&high).len(), 1);
    assert!(list_hosts(&low).len() == 1 || low.activity.is_incomplete, "no vote and no mark");
}
