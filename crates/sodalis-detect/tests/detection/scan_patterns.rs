//! Seeded comparison of the patterns of a scan of unused space with a transcription of the manual.

use std::collections::BTreeSet;
use std::net::IpAddr;

use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};
use sodalis_flow::FlowRecord;
use sodalis_flow::protocol::{ICMP, TCP, UDP};
use sodalis_protocol::DetectionSettings;
use sodalis_sketch::Level;

use crate::traffic::*;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum PortKind {
    Service,
    High,
    PeerToPeer,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
struct Target {
    address_index: u8,
    protocol: u8,
    port: u16,
    kind: PortKind,
}

impl Target {
    fn create_record(self, source: IpAddr) -> FlowRecord {
        let destination = get_unused_address(source, self.address_index);
        let udp = create_udp(source, destination, (40_000, self.port), 1, 60);
        let record = match self.protocol {
            TCP => create_syn(source, destination, self.port),
            UDP => udp,
            _ => FlowRecord {
                protocol: Some(ICMP),
                src_port: Some(0),
                dst_port: Some(8 << 8),
                ..udp
            },
        };
        // Sampled probes of this many sources would be a flood too.
        FlowRecord { sampling_interval: None, ..record }
    }
}

fn draw_targets(rng: &mut SeededRng) -> Vec<Target> {
    let address_count = *[1, 2, 4, 6, 40].choose(rng).unwrap();
    let port_count = *[1, 3, 6, 9].choose(rng).unwrap();
    let kinds = [
        (TCP, 20, PortKind::Service),
        (UDP, 120, PortKind::Service),
        (ICMP, 0, PortKind::Service),
        (TCP, 45_000, PortKind::High),
        (UDP, 33_434, PortKind::High),
        (TCP, 6881, PortKind::PeerToPeer),
        (UDP, 6881, PortKind::PeerToPeer),
    ];
    let kind_count = rng.random_range(1..=4);
    let kinds = Vec::from_iter(kinds.choose_multiple(rng, kind_count).copied());
    let target_count = rng.random_range(1..50);
    let draw_target = |_| {
        let (protocol, first_port, kind) = *kinds.choose(rng).unwrap();
        let port = if protocol == ICMP { 0 } else { first_port + rng.random_range(0..port_count) };
        Target { address_index: rng.random_range(0..address_count), protocol, port, kind }
    };
    let mut targets = Vec::from_iter((0..target_count).map(draw_target));
    // Beside more of them, UDP service ports may be a victim's replies.
    let mut high_udp_count = 0;
    targets.retain(|target| {
        let is_high_udp = (target.protocol, target.kind) == (UDP, PortKind::High);
        high_udp_count += usize::from(is_high_udp);
        !is_high_udp || high_udp_count < 17
    });
    targets
}

fn is_scan(targets: &[Target]) -> bool {
    let has_repetition = BTreeSet::from_iter(targets).len() < targets.len();
    let has_one_port =
        targets.windows(2).all(|it| (it[0].protocol, it[0].port) == (it[1].protocol, it[1].port));
    let is_single_service = |target: &Target| {
        !has_repetition
            && has_one_port
            && target.kind == PortKind::Service
            && ![0, 25, 53, 123].contains(&target.port)
    };
    let targets = BTreeSet::from_iter(targets.iter().filter(|it| it.kind != PortKind::PeerToPeer));
    let count_targets =
        |matches: &dyn Fn(&Target) -> bool| targets.iter().filter(|it| matches(it)).count();
    let services = targets.iter().filter(|target| target.kind == PortKind::Service);
    targets.iter().any(|target| {
        count_targets(&|it| (it.protocol, it.port) == (target.protocol, target.port))
            >= if is_single_service(target) { 3 } else { 5 }
            || count_targets(&|it| it.protocol == TCP && it.address_index == target.address_index)
                >= 5
    }) || BTreeSet::from_iter(services.clone().map(|it| it.address_index)).len() >= 5
        || BTreeSet::from_iter(services.map(|it| (it.protocol, it.port))).len() >= 5
        || count_targets(&|it| it.protocol == TCP || it.kind == PortKind::Service) >= 17
}

#[test]
fn votes_follow_the_patterns_for_mixed_protocols_in_any_order() {
    const EPOCH_COUNT: usize = 3;
    let (mut rng, mut member) = (SeededRng::seed_from_u64(1), Member::default());
    let mut sources = Vec::from_iter((0..5000u16).map(|index| {
        let [high, low] = index.to_be_bytes();
        (IpAddr::from([20 + high, low, 0, 1]), draw_targets(&mut rng))
    }));
    sources.iter_mut().for_each(|(_, targets)| targets.shuffle(&mut rng));
    let mut scan_count = 0;
    for epoch_index in 0..EPOCH_COUNT {
        let get_range = |targets: &[Target]| {
            targets.len() * epoch_index / EPOCH_COUNT
                ..targets.len() * (epoch_index + 1) / EPOCH_COUNT
        };
        let records = sources.iter().flat_map(|(source, targets)| {
            targets[get_range(targets)].iter().map(|target| target.create_record(*source))
        });
        let votes = list_votes(&member.run_epoch(records).report);
        let hosts = votes.iter().filter(|prefix| prefix.level == Level::V4Slash32);
        let hosts = BTreeSet::from_iter(hosts.map(|prefix| prefix.to_network().addr()));
        for (source, targets) in &sources {
            let range = get_range(targets);
            let expected = !range.is_empty() && is_scan(&targets[..range.end]);
            assert_eq!(hosts.contains(source), expected, "{:?}", &targets[..range.end]);
            scan_count += usize::from(expected);
        }
    }
    assert!((2000..13_000).contains(&scan_count), "scan_count={scan_count}");
}

#[test]
fn targets_that_do_not_count_hide_no_scan() {
    let source = parse_address("45.1.2.3");
    let create_records = |protocol, ports: Vec<u16>| {
        Vec::from_iter((0..=255).cycle().zip(ports).map(|(address_index, port)| {
            Target { address_index, protocol, port, kind: PortKind::High }.create_record(source)
        }))
    };
    for ports in
        [vec![6881; 17], vec![6881; 3000], (30_000..30_017).collect(), (30_000..33_000).collect()]
    {
        let others = create_records(UDP, ports);
        for (protocol, port) in [(TCP, 23), (UDP, 53), (UDP, 9034)] {
            let scan = create_records(protocol, vec![port; 5]);
            for batches in [[&others, &scan], [&scan, &others]] {
                let (mut one_epoch, mut two_epochs) = (Member::default(), Member::default());
                one_epoch.add_records(batches[0].clone());
                two_epochs.run_epoch(batches[0].clone());
                for mut member in [one_epoch, two_epochs] {
                    let report = member.run_epoch(batches[1].clone()).report;
                    assert_eq!(list_sources(&report), ["45.1.2.0/24"], "{:?}", batches[0][0]);
                }
            }
        }
    }
}

/// A documented limit: a ping sweep leaves the same records.
#[test]
fn monitor_of_five_dead_addresses_looks_like_a_scanner() {
    let create_ping = |address_index| {
        Target { address_index, protocol: ICMP, port: 0, kind: PortKind::Service }
            .create_record(parse_address("45.1.2.3"))
    };
    let report = Member::default().run_epoch((0..5).map(create_ping)).report;
    assert_eq!(list_sources(&report), ["45.1.2.0/24"]);
}

#[test]
fn light_ipv6_sources_add_up_in_their_ancestors() {
    // The probes of each /48, the distance between two /48s, and whether each probe has its own /64.
    for (probe_count, stride, has_new_hosts) in
        [(4, 1, false), (4, 256, false), (2, 100, false), (3, 256, true), (4, 256, true)]
    {
        let mut member = Member::default();
        let create_record = |index: u16| {
            let subnet = if has_new_hosts { index } else { 0 };
            let source = [0x2a01, 1, index / probe_count * stride, subnet, 0, 0, 0, 1];
            FlowRecord { dst_port: Some(45_000), ..create_probe(source.into(), index as u8) }
        };
        let (end, context) = (probe_count * 200, format!("{probe_count} {stride}"));
        for (indices, expected) in
            [(0..probe_count, 0), (probe_count..end, 1), (0..0, 0), (end..end + probe_count, 1)]
        {
            let report = member.run_epoch(indices.map(create_record)).report;
            let counts = [Level::V6Slash24, Level::V6Slash32, Level::V6Slash48];
            let counts = counts.map(|level| report.count_votes(level));
            assert_eq!(counts, [expected, expected, 0], "{context}");
        }
    }
}

#[test]
fn retries_and_spoofed_sources_add_up_in_no_ipv6_ancestor() {
    let retries = (0..1000).map(|index: u16| {
        create_probe([0x2a01, 1, index / 4 * 256, 0, 0, 0, 0, 1].into(), (index / 4) as u8)
    });
    assert!(list_votes(&Member::default().run_epoch(retries).report).is_empty());
    for range in ["2a00::/12", "2a01::/24", "2a01:1::/32", "2a01:1::/40"] {
        for record_count in [5, 300, 5000] {
            let (mut member, mut rng) = (Member::default(), SeededRng::seed_from_u64(1));
            let vote_counts = (0..60).map(|_| {
                let draw_probe =
                    |_| create_probe(draw_address(parse_prefix(range), &mut rng), rng.random());
                let report = member.run_epoch((0..record_count).map(draw_probe)).report;
                report.count_votes(Level::V6Slash24)
            });
            let vote_count: usize = vote_counts.sum();
            assert!(vote_count <= 2, "range={range} record_count={record_count}: {vote_count}");
        }
    }
}

/// A documented limit: randomly spoofed probes leave the same records.
#[test]
fn single_probes_of_ipv6_sources_add_up_in_no_ancestor() {
    let records = (0..1000)
        .map(|index: u16| create_probe([0x2a01, 1, index * 64, 0, 0, 0, 0, 1].into(), index as u8));
    let report = Member::default().run_epoch(records).report;
    assert_eq!(report.count_votes(Level::V6Slash32), 0);
}

#[test]
fn ipv4_mapped_allowlist_entries_exclude_their_ipv4_hosts() {
    let allowlist = vec![parse_prefix("::ffff:45.1.0.0/112")];
    let mut settings = create_settings();
    settings.detection.allowlist = vec![parse_prefix("::ffff:45.2.2.3/128")];
    let mut member = Member::new(&DetectionSettings { allowlist, ..Default::default() }, &settings);
    let probes = (0..15).map(|index| create_probe([45, 1 + index % 3, 2, 3].into(), index));
    assert_eq!(list_sources(&member.run_epoch(probes).report), ["45.3.2.0/24"]);
}
