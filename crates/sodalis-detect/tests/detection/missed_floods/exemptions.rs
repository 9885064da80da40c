//! Attackers that an earlier packet, a spread target or a missing prefix vote must not exempt.

use sodalis_flow::FlowRecord;
use sodalis_flow::protocol::UDP;
use sodalis_protocol::DetectionSettings;
use sodalis_sketch::{Level, Role, Vector};

use crate::flood_traffic::*;
use crate::meter::PortChoice::{Ephemeral, Fixed};
use crate::meter::{Meter, Workload};
use crate::surge_models::{COUNTLESS, create_workload};
use crate::traffic::*;

#[test]
fn earlier_probes_make_no_bot_an_established_sender() {
    for destination in ["198.18.128.1", "198.18.9.1"].map(parse_address) {
        let (mut member, bots) = (create_idle_member(), create_senders(Vector::Udp, 45, 30, 100));
        let probes = bots.iter().map(|bot| FlowRecord {
            packets: Some(2),
            sampling_interval: None,
            ..create_syn(bot.src_addr, destination, 23)
        });
        run_records(&mut member, probes);
        run_idle_epochs(&mut member, 70);
        // The first epoch has too few samples for a vote.
        let reports = [3, 100].map(|sample_count| {
            let flood = bots.iter().flat_map(|&bot| {
                (0..sample_count).map(move |index| FlowRecord {
                    src_port: Some(41_000 + sample_count + index),
                    bytes: Some(60 + 10 * u64::from(index)),
                    ..bot
                })
            });
            run_records(&mut member, flood)
        });
        assert_eq!(list_hosts(&reports[1]).len(), 30, "{destination}");
    }
}

#[test]
fn servers_that_share_a_port_in_carpet_bombing_are_reflectors() {
    for address_count in [256, 127 * 256] {
        let sizes = [100, COUNTLESS, address_count, 200_000];
        let flood = create_workload(UDP, (Fixed(41_234), Ephemeral), &[(1, 0, 700..=700)], sizes);
        let meter = Meter { sampling_interval: 1000, flush_millis: 0, seed: 1 };
        let reports = meter.run_workloads(&[Workload { skew: 1.0, ..flood }], 120);
        let list_roles = |index: usize| {
            reports[index]
                .get_votes(Level::V4Slash32)
                .flat_map(|it| it.attributes.get_roles().iter_flags())
        };
        assert_eq!(list_hosts(&reports[11]).len(), 100, "address_count={address_count}");
        assert!((0..12).flat_map(list_roles).all(|role| role == Role::Reflector));
    }
}

#[test]
fn vote_for_a_host_has_votes_for_its_prefixes_without_baselines() {
    let consortium = DetectionSettings { flood_baseline_seconds: 0, ..Default::default() };
    let mut member = Member::new(&consortium, &create_settings());
    let flood = create_senders(Vector::Syn, 46, 1, 1_000_000)[0];
    // The neighbour's earlier packet lowers the mean rate of the /24 below that of the host.
    let [neighbour, host] =
        [("45.0.0.200", 1), ("45.0.0.1", 20)].map(|(source, count)| FlowRecord {
            packets: Some(count),
            sampling_interval: std::num::NonZeroU32::new(100),
            ..create_syn(parse_address(source), flood.dst_addr, 443)
        });
    member.run_epoch([flood, neighbour]);
    (0..3).for_each(|_| _ = member.run_epoch([flood]));
    let report = member.run_epoch([flood, host]).report;
    assert_eq!(list_hosts(&report).len(), 2);
    assert_eq!(list_sources(&report), ["45.0.0.0/24", "46.0.0.0/24"]);
}

#[test]
fn reflectors_that_are_dropped_at_the_row_limit_mark_the_report() {
    let mut member = Member::with_memory_limit(4);
    run_idle_epochs(&mut member, 4);
    let reflector = create_senders(Vector::Dns, 45, 1, 100)[0];
    let sources =
        (0..50_000).map(|index| std::net::Ipv4Addr::from_bits((64 << 24) + (index << 10)));
    let report =
        run_records(&mut member, sources.map(|it| FlowRecord { src_addr: it.into(), ..reflector }));
    assert!(report.activity.is_incomplete);
}

#[test]
fn ack_bots_with_a_pool_of_ports_are_listed_beside_spoofed_acks() {
    use rand::{Rng, SeedableRng};
    let (mut member, mut rng) = (create_idle_member(), SeededRng::seed_from_u64(1));
    let reports = [(); 4].map(|()| {
        let acks = (0..18_000).map(|index| {
            let source = match index % 2 {
                0 => [45, rng.random_range(0..30), 0, 7].into(),
                _ => draw_address(parse_prefix("64.0.0.0/3"), &mut rng),
            };
            FlowRecord {
                src_port: Some(32_768 + rng.random_range(0..1500)),
                tcp_flags: Some(ACK),
                bytes: Some(52),
                age_millis: rng.random_range(0..10_000),
                sampling_interval: std::num::NonZeroU32::new(100),
                ..create_syn(source, [198, 18, 1, 1].into(), 443)
            }
        });
        run_records(&mut member, acks)
    });
    assert_eq!(list_hosts(&reports[3]).len(), 30);
}

/// Returns the hosts with a vote among bots that each stream full packets at a rate to a port.
fn count_listed_streams(streams: impl Iterator<Item = (u64, u16)>) -> usize {
    let records = streams.zip(0..).map(|((rate, port), index)| {
        let ports = (33_000 + 97 * u16::from(index), port);
        create_udp([45, index, 0, 7].into(), [198, 18, 1, 1].into(), ports, rate / 100, 1428)
    });
    list_hosts(&run_records(&mut create_idle_member(), records)).len()
}

#[test]
fn slow_bots_with_ports_of_their_own_are_listed_beside_a_heavy_one() {
    let rates = [60_000, 3300, 3300, 3300, 3300, 3300, 1500, 1500, 1500, 1500];
    assert_eq!(count_listed_streams(rates.into_iter().zip(7001..)), 10);
}

#[test]
#[should_panic(expected = "bots are missed")]
fn slow_bots_on_a_second_port_are_listed() {
    let count =
        |port| count_listed_streams([(5000, 7777); 30].into_iter().chain([(1500, port); 20]));
    assert_eq!(count(7777), 50);
    assert_eq!(count(7778), 50, "bots are missed");
}
