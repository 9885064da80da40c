//! Counts that a collector has shrunk for a full link.

use std::num::NonZeroU32;

use rand::{Rng, SeedableRng};
use sodalis_detect::PerCountClass;
use sodalis_flow::FlowRecord;

use crate::traffic::*;
use crate::used_space::create_scan;

#[test]
fn subsampled_flood_keeps_its_rate_and_its_sources_and_hides_no_scanner() {
    let [(whole_bytes, whole_rate, whole_sources), (bytes, rate, sources)] =
        [1, 16].map(|divisor| {
            let (mut member, mut rng) = (Member::default(), SeededRng::seed_from_u64(1));
            let victim = parse_address("198.18.9.9");
            for _ in 0..20 {
                member.run_epoch([create_syn(parse_address("47.0.0.1"), victim, 80)]);
            }
            let flood = (0..100_000).map(|_| FlowRecord {
                sampling_interval: NonZeroU32::new(100),
                src_port: Some(rng.random_range(32_768..60_000)),
                ..create_syn([46, rng.random_range(0..50), 0, 1].into(), victim, 80)
            });
            let probes = (0..5).map(|index| create_probe(parse_address("44.1.2.3"), index));
            member
                .counter
                .add_records(&Vec::from_iter(flood.chain(probes).chain(create_scan(0..16, 80))));
            let mut counts = member.counter.take_counts();
            let divisors = PerCountClass { scalable: divisor, probes: 1, exemptions: 1 };
            assert_eq!(counts.subsample_floods(divisors, &mut rng), divisor > 1);
            member.detector.add_counts(&counts);
            let report = member.run_epoch([]).report;
            (
                counts.get_byte_count(),
                report.activity.flood_rates.values().sum::<u64>(),
                list_sources(&report),
            )
        });
    assert!(bytes < whole_bytes / 15, "{bytes} of {whole_bytes} bytes");
    assert!(rate.abs_diff(whole_rate) < whole_rate / 10, "{rate}, expected about {whole_rate}");
    assert_eq!((sources.len(), sources), (52, whole_sources));
}
