use std::net::{IpAddr, Ipv4Addr};

use rand::{Rng, SeedableRng};
use sodalis_sketch::{
    Layout, LayoutParameters, Level, Parallelism, Sketch, SketchBuilder, build_sketch,
};

use crate::traffic::*;

/// An outbreak inside a spoofed flood on unused space, which exceeds the memory limit.
#[test]
fn reports_and_sketches_do_not_depend_on_the_thread_count() {
    let parallelism = Parallelism::new(3);
    let [mut sequential, mut parallel] = [(); 2].map(|()| Member::with_memory_limit(256));
    parallel.detector.set_parallelism(parallelism);
    let mut rng = SeededRng::seed_from_u64(1);
    for epoch_index in 0..2 {
        let create_record = |index: u32| {
            let source = match index % 4 {
                0 => (32 << 24) + index / 4 % 100_000 * 13 * 256 + 1,
                _ => (64 << 24) + rng.random_range(0..1 << 26),
            };
            create_probe(IpAddr::from(Ipv4Addr::from_bits(source)), (index / 400_000) as u8)
        };
        let records: Vec<_> = (0..2_800_000).map(create_record).collect();
        let expected = sequential.run_epoch(records.iter().copied());
        let actual = parallel.run_epoch(records);
        assert!(expected.report.count_votes(Level::V4Slash24) >= 100_000);
        assert!(
            !expected.evidence.noise_floors.is_empty() && !expected.evidence.warnings.is_empty()
        );
        assert_eq!((&actual.report, &actual.evidence), (&expected.report, &expected.evidence));

        let layout = Layout::new(&LayoutParameters::default(), &[7; 32], epoch_index);
        let (expected_sketch, expected_overflow) = build_sketch(&layout, &expected.report);
        let builder = SketchBuilder::new(&layout, &[&actual.report], None, parallelism);
        let seeds = expected_sketch.shards.iter().map(|shard| shard.table_seed).enumerate();
        let shards = seeds.map(|(shard, seed)| builder.build_shard_with_seed(shard, seed));
        let sketch = Sketch { shards: shards.collect() };
        assert_eq!(builder.sum_overflow(), expected_overflow);
        for shard in 0..layout.get_shard_count() {
            assert!(sketch.get_shard(shard) == expected_sketch.get_shard(shard), "shard={shard}");
        }
    }
}
