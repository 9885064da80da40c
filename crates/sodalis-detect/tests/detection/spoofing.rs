//! Spoofed floods at the density of 50M records over IPv4, in smaller ranges. The example
//! `spoofed_flood` runs the full size.

use std::net::{IpAddr, Ipv4Addr};

use rand::{Rng, SeedableRng};
use rayon::prelude::*;
use sodalis_flow::FlowRecord;
use sodalis_sketch::Vector;

use crate::flood_traffic::{WINDOW_EPOCHS, create_idle_member, create_traffic};
use crate::scenario::Scenario;
use crate::traffic::*;

fn check_scenario(
    spoofed_range: &str,
    real_range: &str,
    records_per_epoch: u64,
    memory_limit_mib: u32,
) {
    for floods_unused_space in [false, true] {
        let scenario = Scenario {
            member_count: 4,
            flood_epoch_count: 2,
            records_per_epoch,
            spoofed_range: parse_prefix(spoofed_range),
            real_range: parse_prefix(real_range),
            floods_unused_space,
            has_distributed_sources: true,
            memory_limit_mib,
            seed: 1,
        };
        let outcome = scenario.run_detection();
        let context = format!("{spoofed_range} floods_unused_space={floods_unused_space}");
        assert_eq!((outcome.false_release_count, outcome.miss_count), (0, 0), "{context}");
        // Dropped probes are missing from the window, in each of the 3 epochs of each member.
        let expected_count = if memory_limit_mib < 1024 { 12 } else { 0 };
        assert_eq!(outcome.incomplete_report_count, expected_count, "{context}");
        assert!(outcome.max_false_vote_count <= 3, "{context}: {outcome:?}");
    }
}

#[test]
fn real_sources_inside_the_spoofed_range_are_released_and_no_others() {
    check_scenario("45.0.0.0/8", "45.0.0.0/8", 223_000, 1024);
    check_scenario("2a00:1::/32", "2a00:1::/32", 223_000, 1024);
}

#[test]
fn dense_flood_in_a_small_range_releases_only_real_sources() {
    check_scenario("45.16.0.0/16", "64.0.0.0/4", 100_000, 1024);
    check_scenario("45.16.16.0/20", "64.0.0.0/4", 100_000, 1024);
    check_scenario("2a00:1::/40", "2600::/12", 100_000, 1024);
}

#[test]
fn flood_beyond_the_memory_limit_releases_only_real_sources() {
    check_scenario("45.0.0.0/8", "45.0.0.0/8", 223_000, 8);
    check_scenario("45.16.0.0/14", "64.0.0.0/4", 223_000, 8);
    check_scenario("2a00:1::/40", "2600::/12", 400_000, 8);
    check_scenario("2a00::/12", "2600::/12", 223_000, 16);
}

fn create_spoofed_probes(count: u64, rng: &mut SeededRng) -> impl Iterator<Item = FlowRecord> {
    let range = parse_prefix("45.0.0.0/8");
    (0..count).map(move |index| create_probe(draw_address(range, rng), index as u8))
}

#[test]
fn slow_flood_does_not_accumulate_into_votes() {
    let (mut member, mut rng) = (Member::default(), SeededRng::seed_from_u64(1));
    let reports = (0..70).map(|_| member.run_epoch(create_spoofed_probes(5000, &mut rng)).report);
    let false_vote_count: usize = reports.map(|report| list_sources(&report).len()).sum();
    assert!(false_vote_count <= 3, "false_vote_count={false_vote_count}");

    let scanner = parse_address("45.1.2.3");
    let reports: Vec<_> =
        (0..6).map(|index| member.run_epoch([create_probe(scanner, index)]).report).collect();
    assert_eq!(list_sources(&reports[5]), ["45.1.2.0/24"]);
}

#[test]
fn known_scanner_stays_reported_during_a_flood() {
    for memory_limit_mib in [8, 1024] {
        let mut member = Member::with_memory_limit(memory_limit_mib);
        let mut rng = SeededRng::seed_from_u64(1);
        let scanner = create_probe(parse_address("45.1.2.3"), 1);
        member.run_epoch((0..5).map(|index| create_probe(scanner.src_addr, index)));
        let output =
            member.run_epoch([scanner].into_iter().chain(create_spoofed_probes(223_000, &mut rng)));
        assert_eq!(list_sources(&output.report), ["45.1.2.0/24"]);
        assert!(output.report.activity.spoofed_floods.contains_flag(Vector::Syn));
        let threshold = output
            .evidence
            .noise_floors
            .iter()
            .find(|it| it.vector.is_none())
            .unwrap()
            .max_threshold;
        assert!((15..25).contains(&threshold), "threshold={threshold}");
    }
}

#[test]
fn spoofed_records_of_several_packets_are_noise() {
    let (range, mut rng) = (parse_prefix("45.0.0.0/8"), SeededRng::seed_from_u64(1));
    let mut create_record = |_| {
        let source = draw_address(range, &mut rng);
        let record = create_syn(source, get_used_address(source, 1, 1), 80);
        FlowRecord { packets: Some(rng.random_range(1..=4)), ..record }
    };
    let mut member = Member::default();
    let reports = (0..10).map(|_| member.run_epoch((0..223_000).map(&mut create_record)).report);
    let false_vote_count: usize = reports.map(|report| list_sources(&report).len()).sum();
    // The floors allow 1e-6 at each of 3 levels of 65,536 sources: 2 votes in 10 epochs.
    assert!(false_vote_count <= 5, "false_vote_count={false_vote_count}");
}

#[test]
fn outbreak_is_not_noise() {
    const SOURCE_COUNT: u32 = 20_000;
    // One scanner in each of adjacent /24s, and five in each of 7% of the /24s.
    for (stride, host_count) in [(1, 1), (14, 5)] {
        let records = (0..SOURCE_COUNT * 5).map(|index| {
            let source = (45 << 16) + index / 5 * stride;
            let host = Ipv4Addr::from_bits((source << 8) + index % host_count * 50);
            create_probe(IpAddr::V4(host), index as u8)
        });
        let report = Member::default().run_epoch(records).report;
        assert_eq!(list_sources(&report).len(), SOURCE_COUNT as usize, "stride={stride}");
        assert!(report.activity.spoofed_floods.is_empty());
    }
}

#[test]
fn dense_scanners_that_recur_are_not_noise() {
    const HOST_COUNT: u32 = 16_384;
    for hosts_per_block in [32, 256, 1024] {
        let mut member = Member::default();
        let host_counts = (0..8).map(|epoch_index| {
            let hosts = (0..HOST_COUNT)
                .map(|index| Ipv4Addr::from_bits((45 << 24) + index * (65_536 / hosts_per_block)));
            let report =
                member.run_epoch(hosts.map(|host| create_probe(host.into(), epoch_index))).report;
            list_votes(&report).iter().filter(|prefix| prefix.level.is_host()).count() as u32
        });
        assert_eq!(
            Vec::from_iter(host_counts),
            [&[0; 2][..], &[HOST_COUNT; 6]].concat(),
            "hosts_per_block={hosts_per_block}"
        );
    }
}

#[test]
fn slow_flood_from_a_small_range_is_no_scan_of_used_space() {
    let (range, mut rng) = (parse_prefix("45.16.16.0/20"), SeededRng::seed_from_u64(1));
    let mut member = Member::default();
    for epoch_index in 0..30 {
        let records = (0..4000).map(|index| {
            let source = draw_address(range, &mut rng);
            FlowRecord {
                sampling_interval: None,
                ..create_syn(source, get_used_address(source, 1, index as u8), 80)
            }
        });
        assert!(
            list_votes(&member.run_epoch(records).report).is_empty(),
            "epoch_index={epoch_index}"
        );
    }
}

/// Returns the prefixes for which three of `member_count` members vote in one epoch. Each gets
/// `sample_count` samples an epoch of a flood of `vector`, from random addresses of `range`.
fn count_false_releases(
    member_count: u64,
    vector: Vector,
    range: &str,
    sample_count: u32,
) -> usize {
    let (range, victim) = (parse_prefix(range), parse_address("198.18.1.1"));
    let run_member = |seed| {
        let (mut member, mut rng) = (create_idle_member(), SeededRng::seed_from_u64(seed));
        let run_epoch = |index| {
            let draw_record =
                |_| create_traffic(vector, draw_address(range, &mut rng), victim, 100);
            let report = member.run_epoch((0..sample_count).map(draw_record)).report;
            assert!(report.activity.flood_rates.contains_key(&vector));
            list_votes(&report).into_iter().map(move |prefix| (index, prefix))
        };
        Vec::from_iter((0..2 * WINDOW_EPOCHS).flat_map(run_epoch))
    };
    let mut votes: Vec<_> = (0..member_count).into_par_iter().flat_map(run_member).collect();
    votes.sort_unstable();
    votes.chunk_by(|a, b| a == b).filter(|votes| votes.len() >= 3).count()
}

fn check_spoofed_floods(member_count: u64, ranges: &[&str], sample_count: u32) {
    let cases = [Vector::Syn, Vector::Dns]
        .into_iter()
        .flat_map(|it| ranges.iter().map(move |range| (it, range)));
    let counts = cases.map(|(vector, range)| {
        (vector, range, count_false_releases(member_count, vector, range, sample_count))
    });
    assert_eq!(Vec::from_iter(counts.filter(|case| case.2 > 0)), [], "sample_count={sample_count}");
}

const SPOOFED_RANGES: [&str; 6] =
    ["0.0.0.0/0", "32.0.0.0/5", "45.0.0.0/8", "45.16.0.0/12", "45.16.0.0/16", "45.16.16.0/20"];

#[test]
fn spoofed_floods_at_40_members_release_nothing() {
    check_spoofed_floods(40, &SPOOFED_RANGES, 2000);
}

#[test]
#[ignore = "extended: sends 115M records"]
fn spoofed_floods_at_400_members_release_nothing() {
    check_spoofed_floods(400, &SPOOFED_RANGES, 2000);
}

/// The floors depend only on the samples in each /16. These ranges have the density of 7M, 115M and 1,800M
/// samples an epoch over all of IPv4, where a member's capacity is 50M.
#[test]
#[ignore = "extended: sends 920M records"]
fn dense_spoofed_floods_at_400_members_release_nothing() {
    check_spoofed_floods(400, &["45.0.0.0/8", "45.16.0.0/12", "45.16.0.0/16"], 32_000);
}
