//! Probers that fill a shard of the large layout, whose spare capacity is smaller than the default's.

use std::sync::Arc;

use super::member::*;
use crate::{
    CountBaselines, Layout, LayoutParameters, LayoutPreset, Level, Lookup, Parallelism, Prefix,
    Report, SecretLimits, ShardReader, SketchBuilder,
};

/// The first number of a member's ordinary sources. Those of the prober are lower.
const FIRST_SOURCE_NUMBER: u64 = 4000;
/// More than the stated and the spare capacity of a shard of either family.
const FILLING_COUNT: u64 = 3000;

struct LargeMember {
    key: [u8; 32],
    baselines: Arc<CountBaselines>,
    epoch: u64,
    shard: usize,
    source_count: u64,
}

impl LargeMember {
    fn learn_baselines(number: u64, shard: usize, source_count: u64) -> Self {
        let (key, baselines) = (create_key(number), Arc::default());
        let mut member = Self { key, baselines, epoch: 1 << 27, shard, source_count };
        (0..30).for_each(|_| _ = member.run_epoch(0, 0));
        member
    }

    /// The prober sends from `probe_count` sources of its own, and from the first `forged_count` of those
    /// that the member can have. Returns its IPv4 sources that have a vote, or its IPv6 ones with a row.
    fn run_epoch(&mut self, probe_count: u64, forged_count: u64) -> f64 {
        self.epoch += 1;
        let parameters = LayoutParameters::default().apply_preset(LayoutPreset::Large);
        let (layout, shard) = (&Layout::new(&parameters, &[1; 32], self.epoch), self.shard);
        let family = get_family(layout, shard);
        let get_prefix = |number| match shard {
            IPV6_SHARD if number < FIRST_SOURCE_NUMBER => Prefix {
                level: Level::V6Slash48,
                index: get_scattered_source(layout, 0).index + number,
            },
            IPV6_SHARD => get_scattered_source(layout, number),
            _ => get_source(layout, shard, number),
        };
        let mut report = Report::default();
        let probes = Vec::from_iter((0..probe_count).map(get_prefix));
        // A single record is lighter than every ordinary source.
        probes.iter().for_each(|&probe| add_prefix(&mut report, probe, RECORD_WEIGHT));
        for index in 0..self.source_count.max(forged_count) {
            let source = get_prefix(FIRST_SOURCE_NUMBER + index);
            add_prefix(&mut report, source, get_ordinary_weight(index));
        }
        let secrets = SecretLimits::new(layout, &self.key, self.baselines.clone());
        let builder =
            SketchBuilder::new(layout, &[&report], Some(secrets), Parallelism::SEQUENTIAL);
        let built = builder.build_shard_with_seed(shard, [1; 16]);
        self.baselines = Arc::new(builder.compute_next_baselines());
        if probes.is_empty() {
            return 0.0;
        }
        let Some(mut lookup) = Lookup::from_compact_root(family) else {
            return count_rows(layout, (shard, &built), &probes).into();
        };
        let mut words = vec![0; lookup.count_bits().div_ceil(64)];
        let components = [ShardReader::from_bytes(&built.bytes)];
        lookup.read_member(&built.table_seed, &components, &mut [&mut words]);
        let has_vote = |&cell: &usize| {
            built.bytes[cell / 64 / 8] >> (cell / 64 % 8) & 1 == 1
                && words[cell / 64] >> (cell % 64) & 1 == 1
        };
        (0..probes.len()).filter(has_vote).count() as f64
    }

    fn fill_shard(&mut self) -> f64 {
        self.run_epoch(FILLING_COUNT, 0)
    }
}

/// Returns the error of guessing the count, of up to `max_count`, that `take_reading` gets, and the
/// prober's error. `take_reading` also gets the number of a member.
fn run_prober(
    member_count: u64,
    max_count: u64,
    take_reading: impl Fn(u64, u64) -> f64 + Sync,
) -> (f64, f64) {
    compute_errors(&Parallelism::new(4).map_tasks(0..member_count, |number| {
        let count = 1 + number * max_count / member_count;
        (count as f64, take_reading(number, count))
    }))
}

fn run_filling_prober(member_count: u64, shard: usize, max_count: u64) -> (f64, f64) {
    run_prober(member_count, max_count, |number, count| {
        LargeMember::learn_baselines(number, shard, count).fill_shard()
    })
}

/// The second part is a documented limit.
#[test]
fn filling_prober_counts_the_sources_only_above_the_cap_of_the_baseline() {
    for (shard, counts) in [(IPV4_SHARD, [280, 1200]), (IPV6_SHARD, [15, 62])] {
        let [below, above] = counts.map(|max_count| run_filling_prober(24, shard, max_count));
        assert!(below.1 > 0.85 * below.0, "shard {shard}: guessing and error are {below:?}");
        assert!(above.1 < 0.5 * above.0, "shard {shard}: guessing and error are {above:?}");
    }
}

#[test]
#[ignore = "a measurement"]
fn measure_large_layout_probers() {
    for (shard, max_counts) in [(IPV4_SHARD, [280, 600, 1800]), (IPV6_SHARD, [15, 62, 187])] {
        let create_member = |number, count| LargeMember::learn_baselines(number, shard, count);
        for max_count in max_counts {
            let errors = run_filling_prober(200, shard, max_count);
            println!("shard {shard}, up to {max_count}: guessing and one fill {errors:.1?}");
        }
        let max_count = max_counts[0];
        let errors = run_prober(100, max_count, |number, count| {
            let mut member = create_member(number, count);
            member.run_epoch(FILLING_COUNT, max_count) - member.fill_shard()
        });
        println!("shard {shard}, up to {max_count}: guessing and forging all {errors:.1?}");
        let errors = run_prober(100, max_count, |number, count| {
            let mut member = create_member(number, max_count / 2);
            let reading = member.fill_shard();
            member.source_count += count;
            reading - member.fill_shard()
        });
        println!("shard {shard}, up to {max_count}: guessing and a change {errors:.1?}");
    }
}
