//! A sender of probes, simulated as flow records, that reads the result or wants a prefix listed.

use std::net::Ipv4Addr;
use std::num::NonZeroU32;

use rand::SeedableRng;
use rand::rngs::StdRng;
use rand_distr::{Binomial, Distribution};
use sodalis_detect::{Counter, Detector, MemberSettings};
use sodalis_flow::{FlowRecord, protocol};
use sodalis_protocol::{DetectionSettings, Epoch};
use sodalis_sketch_experiments::{MIN_REPORTERS, VoteSet, count_reporters, list_votes};

const SAMPLING_INTERVAL: u32 = 1000;
const MEMBER_NETWORK: u32 = 0x6440_0000;
/// The member has a /16.
const MEMBER_PREFIX_COUNT: u32 = 256;
/// 45.0.0.0/24.
const FIRST_SOURCE: u32 = 45 << 16;
/// The addresses that a source probes in a /24: too few for the rule for used space.
const TARGET_COUNT: u32 = 8;
const TCP_SYN: u8 = 2;

/// Returns a member's votes after `packet_count` probes for each pair of source and target /24.
fn simulate_probes(
    detection: &DetectionSettings,
    monitored: &[u32],
    pairs: impl Iterator<Item = (u32, u32)>,
    packet_count: u64,
    rng: &mut StdRng,
) -> VoteSet {
    let get_address = |target: u32| Ipv4Addr::from_bits(MEMBER_NETWORK + (target << 8));
    let settings = MemberSettings {
        address_space: vec![format!("{}/16", get_address(0)).parse().unwrap()],
        unused_space: monitored
            .iter()
            .map(|&target| format!("{}/24", get_address(target)).parse().unwrap())
            .collect(),
        ..MemberSettings::default()
    };
    let mut counter = Counter::new(&settings.address_space, &settings.unused_space);
    let sampling = Binomial::new(packet_count, 1.0 / f64::from(SAMPLING_INTERVAL)).unwrap();
    for (source, target) in pairs {
        let create_record = |host: u64| FlowRecord {
            src_addr: Ipv4Addr::from_bits((FIRST_SOURCE + source) << 8).into(),
            dst_addr: Ipv4Addr::from_bits(
                get_address(target).to_bits() + host as u32 % TARGET_COUNT,
            )
            .into(),
            protocol: Some(protocol::TCP),
            src_port: Some(40_000),
            dst_port: Some(23),
            tcp_flags: Some(TCP_SYN),
            packets: Some(1),
            sampling_interval: NonZeroU32::new(SAMPLING_INTERVAL),
            ..FlowRecord::EMPTY
        };
        counter.add_records(&Vec::from_iter((0..sampling.sample(rng)).map(create_record)));
    }
    let mut detector = Detector::new(detection, &settings, 10).unwrap();
    detector.add_counts(&counter.take_counts());
    list_votes(&detector.close_epoch(Epoch(1)).report)
}

/// Probes with the forged addresses of 1,000 /24s go to a monitored /24 of `min_reporters` members.
pub fn report_spoofed_listing() {
    println!("\nforged /24s listed, of 1000, by packets for each /24 and member");
    let rng = &mut StdRng::seed_from_u64(1);
    let defaults = DetectionSettings::default();
    for (name, min_reporters, detection) in [
        ("defaults", 3, defaults.clone()),
        ("min_reporters=5", 5, defaults.clone()),
        ("scan_min_probes=10", 3, DetectionSettings { scan_min_probes: 10, ..defaults.clone() }),
        (
            "allowlisted",
            3,
            DetectionSettings { allowlist: vec!["45.0.0.0/8".parse().unwrap()], ..defaults },
        ),
    ] {
        let counts = [2_000, 5_000, 10_000, 20_000].map(|packet_count| {
            let probe_member = |_| {
                simulate_probes(
                    &detection,
                    &[0],
                    (0..1000).map(|source| (source, 0)),
                    packet_count,
                    rng,
                )
            };
            let members: Vec<VoteSet> = (0..min_reporters).map(probe_member).collect();
            let listed =
                count_reporters(&members).into_values().filter(|&count| count == min_reporters);
            (packet_count, listed.count())
        });
        println!("  {name}: {counts:?}");
    }
}

/// Each /24 of the member is probed from its own source /24, for which the prober already has two
/// votes. So a source is released exactly if this member reports it.
pub fn report_sensor_mapping() {
    println!("\nunused /24s of a /16 that a prober finds, by packets for each /24");
    let rng = &mut StdRng::seed_from_u64(2);
    for (unused_count, sample_size) in [(32, 32), (128, 128), (32, 16), (128, 16)] {
        let unused = rand::seq::index::sample(rng, MEMBER_PREFIX_COUNT as usize, unused_count);
        let monitored: Vec<u32> =
            unused.iter().take(sample_size).map(|target| target as u32).collect();
        let counts = [2_000, 5_000, 10_000, 20_000].map(|packet_count| {
            let pairs = (0..MEMBER_PREFIX_COUNT).map(|target| (target, target));
            let votes = simulate_probes(
                &DetectionSettings::default(),
                &monitored,
                pairs,
                packet_count,
                rng,
            );
            assert!(votes.iter().all(|vote| monitored.contains(&(vote - FIRST_SOURCE))));
            (packet_count, votes.len())
        });
        println!("  {unused_count} unused, {sample_size} monitored: {counts:?}");
    }
}

/// The smallest member forges probes from 1,000 unreleased /24s to the largest, and adds its own vote
/// where that makes two. A /24 that stays unreleased is then one that the largest member reports.
pub fn report_forged_votes(members: &[VoteSet]) {
    println!("\nright guesses of 1000, by forged packets for each /24");
    let rng = &mut StdRng::seed_from_u64(3);
    let (target, others) = (&members[0], &members[..members.len() - 1]);
    let mut hidden = count_reporters(others);
    hidden.retain(|_, count| *count < MIN_REPORTERS);
    let list_prefixes = |is_reported| {
        let prefixes = hidden.keys().copied();
        prefixes.filter(move |prefix| target.binary_search(prefix).is_ok() == is_reported).take(500)
    };
    let prefixes = Vec::from_iter(list_prefixes(true).chain(list_prefixes(false)));
    let counts = [2_000, 5_000, 10_000, 20_000].map(|packet_count| {
        let pairs = (0..1000).map(|source| (source, 0));
        let forged = simulate_probes(&DetectionSettings::default(), &[0], pairs, packet_count, rng);
        let is_right = |&(source, prefix): &(u32, &u32)| {
            let is_reported = target.binary_search(prefix).is_ok();
            let is_released = !is_reported && forged.contains(&(FIRST_SOURCE + source));
            is_released != is_reported
        };
        (packet_count, (0..).zip(&prefixes).filter(is_right).count())
    });
    println!("  {counts:?}");
}
