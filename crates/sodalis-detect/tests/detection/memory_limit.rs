use std::collections::BTreeSet;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};

use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};
use sodalis_detect::{EpochReport, MemberSettings, Warning};
use sodalis_flow::FlowRecord;
use sodalis_protocol::DetectionSettings;
use sodalis_sketch::{Level, Prefix};

use crate::traffic::*;

fn get_host(index: u32) -> IpAddr {
    Ipv4Addr::from_bits((32 << 24) + index * 13 * 256 + 1).into()
}

fn has_memory_warning(output: &EpochReport) -> bool {
    let warnings = &output.evidence.warnings;
    warnings.iter().any(|warning| matches!(warning, Warning::MemoryLimitReached { .. }))
}

#[test]
fn past_the_limit_counts_only_fall_and_the_heaviest_sources_stay() {
    let mut rng = SeededRng::seed_from_u64(1);
    let count_probes = |index| if index % 500 == 0 { 200 } else { 3 + index as usize % 4 };
    let mut records: Vec<_> = (0..60_000)
        .flat_map(|index| {
            (0..count_probes(index)).map(move |target| {
                create_syn(get_host(index), get_unused_address(get_host(index), target as u8), 80)
            })
        })
        .collect();
    let (mut limited, mut unlimited) = (Member::with_memory_limit(4), Member::default());
    for _ in 0..3 {
        records.shuffle(&mut rng);
        let (output, exact) =
            (limited.run_epoch(records.clone()), unlimited.run_epoch(records.clone()));
        assert!(has_memory_warning(&output) && !has_memory_warning(&exact));
        assert!(output.report.activity.is_incomplete && !exact.report.activity.is_incomplete);
        let (votes, exact_votes) = (list_votes(&output.report), list_votes(&exact.report));
        assert!(votes.is_subset(&exact_votes) && votes.len() < exact_votes.len());
        let heavy_hosts = (0..60_000).step_by(500).map(get_host);
        assert!(
            heavy_hosts.flat_map(Prefix::list_containing).all(|prefix| votes.contains(&prefix))
        );
    }
}

#[test]
fn outbreak_past_the_limit_loses_detail_before_sources() {
    let records = (0..500_000).map(|index| {
        let source = get_host(index % 10_000);
        let destination = get_used_address(source, 128 + (index % 61) as u8, index as u8);
        FlowRecord { sampling_interval: None, ..create_syn(source, destination, 23) }
    });
    let output = Member::with_memory_limit(4).run_epoch(records);
    assert!(has_memory_warning(&output) && output.report.activity.is_incomplete);
    assert_eq!(list_sources(&output.report).len(), 10_000);
}

#[test]
fn flood_survives_many_destinations_and_long_flows() {
    let mut settings =
        MemberSettings { address_space: vec![parse_prefix("2001::/16")], ..create_settings() };
    settings.detection.memory_limit_mib = 4;
    let mut member =
        Member::new(&DetectionSettings { scan_used_space: false, ..Default::default() }, &settings);
    let create_record = |source, prefix_index: u128, packets| FlowRecord {
        packets: Some(packets),
        duration_millis: Some(30_000),
        ..create_syn(
            parse_address(source),
            Ipv6Addr::from_bits(0x2001 << 112 | prefix_index << 80).into(),
            80,
        )
    };
    let background = (1..50_000).map(|index| create_record("2a01::1", index, 3));
    let first = member.run_epoch([create_record("2a02::1", 0, 9000)].into_iter().chain(background));
    assert!(has_memory_warning(&first));
    let reports = [first.report, member.run_epoch([]).report];
    let sources: BTreeSet<_> = reports.iter().map(list_sources).collect();
    assert_eq!(sources, [vec!["2a02::/48".to_owned()]].into());
}

#[test]
fn port_scan_keeps_its_ports_while_noise_is_dropped() {
    let (range, mut rng) = (parse_prefix("45.0.0.0/8"), SeededRng::seed_from_u64(1));
    let probe = create_probe(parse_address("64.1.2.3"), 1);
    let scan = (1000..1100).map(|port| FlowRecord { dst_port: Some(port), ..probe });
    let noise = (0..223_000).map(|_| create_probe(draw_address(range, &mut rng), 1));
    let output = Member::with_memory_limit(8).run_epoch(scan.chain(noise));
    assert!(has_memory_warning(&output) && output.report.activity.is_incomplete);
    let ports = output.report.activity.probed_ports.iter().map(|(port, _)| port.number);
    assert_eq!(ports.filter(|port| (1000..1100).contains(port)).count(), 100);
}

#[test]
fn outbreak_in_random_order_loses_no_source() {
    for (memory_limit_mib, source_count, stride, probe_count) in
        [(16, 40_960, 2, 5), (1024, 1_100_000, 3, 11)]
    {
        let mut indices = Vec::from_iter(0..source_count * probe_count);
        indices.shuffle(&mut SeededRng::seed_from_u64(1));
        let resolver = create_probe(parse_address("20.0.0.1"), 1);
        let mut records = indices.into_iter().map(|index: u32| {
            let source =
                Ipv4Addr::from_bits((32 << 24) + index / probe_count * stride * 256).into();
            let destination = get_used_address(source, 128 + (index % 61) as u8, index as u8);
            FlowRecord { sampling_interval: None, ..create_syn(source, destination, 23) }
        });
        let mut member = Member::with_memory_limit(memory_limit_mib);
        member.add_records([resolver; 20]);
        for percent in [92, 5] {
            member.add_records(
                records.by_ref().take((source_count * probe_count / 100 * percent) as usize),
            );
            member.prepare_close();
        }
        let output = member.run_epoch(records.chain([resolver; 20]));
        assert!(has_memory_warning(&output) && output.evidence.noise_floors.is_empty());
        let sources =
            BTreeSet::from_iter(output.report.get_votes(Level::V4Slash24).map(|vote| vote.index));
        assert_eq!(sources.len(), source_count as usize);
    }
}

fn draw_spoofed_probes(count: usize, rng: &mut SeededRng) -> impl Iterator<Item = FlowRecord> {
    let range = parse_prefix("32.0.0.0/3");
    (0..count).map(move |index| create_probe(draw_address(range, rng), index as u8))
}

/// Returns for each epoch whether a scanner with one probe in every 7 of the first 29 epochs is
/// reported, and whether the report is incomplete.
fn run_slow_scanner(spoofed_count: usize) -> Vec<(bool, bool)> {
    let (mut member, mut rng) = (Member::with_memory_limit(8), SeededRng::seed_from_u64(1));
    let run_epoch = |index: u8| {
        member.add_records(
            (index < 29 && index.is_multiple_of(7)).then(|| create_probe(get_host(0), index)),
        );
        let probes = draw_spoofed_probes(if index < 29 { spoofed_count } else { 0 }, &mut rng);
        let report = member.run_epoch(probes).report;
        (list_sources(&report).contains(&"32.0.0.0/24".into()), report.activity.is_incomplete)
    };
    (0..90).map(run_epoch).collect()
}

#[test]
fn report_is_incomplete_while_the_window_lacks_evicted_probes() {
    let outcomes = run_slow_scanner(2000);
    assert!(outcomes[28].0 && outcomes.iter().all(|&(_, is_incomplete)| !is_incomplete));
    let outcomes = run_slow_scanner(15_000);
    assert_eq!([0, 28, 70, 89].map(|index| outcomes[index].1), [false, true, true, false]);
}

/// With 8 MiB, the window holds 13,107 IPv6 probes beside a full IPv4 window, and 52,428 alone.
#[test]
fn ipv6_window_is_exact_up_to_what_the_ipv4_one_leaves_and_then_incomplete() {
    let (range, scanner) = (parse_prefix("2400::/6"), parse_address("2a02::1"));
    for (ipv4_count, ipv6_count, is_exact) in
        [(2200, 450, true), (2200, 500, false), (0, 1800, true), (1100, 1800, false)]
    {
        let (mut member, mut rng) = (Member::with_memory_limit(8), SeededRng::seed_from_u64(1));
        let reports = Vec::from_iter((0..29_u8).map(|index| {
            member.add_records(index.is_multiple_of(7).then(|| create_probe(scanner, index)));
            member.add_records(draw_spoofed_probes(ipv4_count, &mut rng));
            let probes = (0..ipv6_count).map(|_| create_probe(draw_address(range, &mut rng), 0));
            member.run_epoch(probes).report
        }));
        let context = format!("ipv4_count={ipv4_count} ipv6_count={ipv6_count}");
        assert_eq!(reports[28].activity.is_incomplete, !is_exact, "{context}");
        assert!(!is_exact || list_sources(&reports[28]) == ["2a02::/48"], "{context}");
    }
}

#[test]
fn report_is_incomplete_if_noise_has_no_room_in_the_window() {
    let (mut member, mut rng) = (Member::with_memory_limit(8), SeededRng::seed_from_u64(1));
    let (range, scanner) = (parse_prefix("45.0.0.0/10"), parse_address("45.1.2.3"));
    let reports = [0, 1, 2, 3, 4, 5, 6].map(|index| {
        member.add_records((0..30_000).map(|_| create_probe(draw_address(range, &mut rng), 0)));
        member.run_epoch([create_probe(scanner, index)]).report
    });
    let is_listed = list_sources(&reports[6]).contains(&"45.1.2.0/24".into());
    assert!(
        is_listed || reports[6].activity.is_incomplete,
        "a scanner is missing from a complete report"
    );
    let saved = postcard::to_stdvec(&member.detector.save_window()).unwrap();
    let mut member = Member { epoch: member.epoch + 58, ..Member::with_memory_limit(8) };
    member.detector.restore_window(postcard::from_bytes(&saved).unwrap()).unwrap();
    let marks = [(); 2].map(|()| member.run_epoch([]).report.activity.is_incomplete);
    assert_eq!(marks, [true, false]);
}

#[test]
fn preparation_drops_no_probe_below_the_memory_limit() {
    let (mut member, mut rng) = (Member::default(), SeededRng::seed_from_u64(1));
    let create_probes = |targets: std::ops::Range<u8>| {
        (0..40).flat_map(move |index| {
            targets.clone().map(move |target| create_probe(get_host(1000 * index), target))
        })
    };
    member.add_records(create_probes(0..1).chain(draw_spoofed_probes(2_700_000, &mut rng)));
    member.prepare_close();
    let votes = list_votes(&member.run_epoch(create_probes(1..5)).report);
    let hosts = (0..40).map(|index| get_host(1000 * index));
    assert!(hosts.flat_map(Prefix::list_containing).all(|prefix| votes.contains(&prefix)));
}

/// The table of destinations holds 17,000 keys. The SYNs reach 11,000 addresses in an epoch, and 24,000 in all.
#[test]
fn ordinary_syns_to_many_addresses_of_busy_prefixes_leave_the_report_complete() {
    let (mut member, mut rng) = (Member::with_memory_limit(32), SeededRng::seed_from_u64(1));
    for epoch_index in 0..20 {
        let records = (0..96 * 150).map(|index| {
            let source = draw_address(parse_prefix("64.0.0.0/3"), &mut rng);
            create_syn(source, get_used_address(source, (index % 96) as u8, rng.random()), 443)
        });
        let report = member.run_epoch(records).report;
        assert!(!report.activity.is_incomplete, "epoch_index={epoch_index}");
    }
}

/// Returns whether each report is incomplete, from an epoch with 100,000 unsampled `flags` from random sources to
/// a whole used region on.
fn list_marks_after_used_space_overflow(flags: u8) -> Vec<bool> {
    let (mut member, mut rng) = (Member::with_memory_limit(4), SeededRng::seed_from_u64(1));
    let records = (0..100_000).map(|_| {
        let source = draw_address(parse_prefix("64.0.0.0/3"), &mut rng);
        let syn = create_syn(source, get_used_address(source, rng.random_range(0..100), 1), 80);
        FlowRecord { tcp_flags: Some(flags), bytes: Some(40), sampling_interval: None, ..syn }
    });
    member.add_records(records);
    (0..122).map(|_| member.run_epoch([]).report.activity.is_incomplete).collect()
}

#[test]
fn report_is_incomplete_while_the_window_lacks_probes_of_used_space() {
    let marks = list_marks_after_used_space_overflow(SYN);
    assert_eq!((&marks[..60], marks[121]), (&[true; 60][..], false));
}

#[test]
fn ordinary_bare_segments_leave_the_report_complete() {
    assert!(!list_marks_after_used_space_overflow(ACK).contains(&true));
}

/// With the default limit, these would be 100,000 clients and as many samples a second.
#[test]
fn steady_clients_of_a_flooded_server_do_not_reach_the_limit() {
    use crate::flood_traffic::{create_senders, list_hosts};
    let (mut member, server) = (Member::with_memory_limit(64), parse_address("198.18.1.1"));
    let create_ack = |index| FlowRecord {
        tcp_flags: Some(ACK),
        bytes: Some(60),
        ..create_syn(get_host(index), server, 443)
    };
    for index in 0..20 {
        let flood =
            create_senders(sodalis_sketch::Vector::Syn, 45, 20 * u8::from(index > 3), 20_000);
        let bot_count = flood.len();
        let output = member.run_epoch((0..10).flat_map(|_| 0..6250).map(create_ack).chain(flood));
        assert_eq!(list_hosts(&output.report).len(), bot_count, "index={index}");
        assert!(!has_memory_warning(&output), "index={index}");
        assert!(!output.report.activity.is_incomplete, "index={index}");
    }
}

#[test]
fn held_flood_votes_that_are_dropped_count_in_the_warning() {
    use crate::flood_traffic::{create_traffic, list_hosts, run_idle_epochs};
    let (mut member, victim) = (Member::with_memory_limit(16), parse_address("198.18.1.1"));
    run_idle_epochs(&mut member, 4);
    let flood = (0..12_000)
        .map(|index| create_traffic(sodalis_sketch::Vector::Dns, get_host(index), victim, 1000));
    assert_eq!(list_hosts(&member.run_epoch(flood).report).len(), 12_000);
    let output = member.run_epoch([]);
    assert!(output.report.activity.is_incomplete && has_memory_warning(&output));
}

/// With the default limit, these would be 25,000 samples a second.
#[test]
fn ordinary_http_clients_mark_no_report_and_hide_no_scanner() {
    let (mut member, mut rng) = (Member::with_memory_limit(32), SeededRng::seed_from_u64(1));
    let scanner = parse_address("45.1.2.3");
    for index in 0..32 {
        let clients = (0..250_000 / 32).map(|_| {
            let source = draw_address(parse_prefix("64.0.0.0/3"), &mut rng);
            create_syn(source, get_used_address(source, rng.random_range(0..100), 1), 80)
        });
        let probe = create_syn(scanner, get_used_address(scanner, 1, index), 80);
        let report = member.run_epoch(clients.chain((index % 2 == 1).then_some(probe))).report;
        assert!(!report.activity.is_incomplete, "index={index}");
        assert_eq!(list_sources(&report).len(), usize::from(index == 31), "index={index}");
    }
}
