//! What a prober learns from whether a member stores the rows of the prober's own prefixes.

use crate::hash::{Hasher, mix_bits};
use crate::layout::{FamilyLayout, RowField};
use crate::ribbon::Solver;
use crate::{
    Attributes, Layout, LayoutParameters, Level, Lookup, Parallelism, Prefix, Report, Shard,
    ShardLayout, ShardReader, SketchBuilder, TableSeed,
};

const IPV4_SHARD: usize = 3;
const IPV6_SHARD: usize = 16;
/// The prober's sources have the numbers below this one.
const PROBER_SOURCE_COUNT: u64 = 1 << 16;

struct Target {
    layout: Layout,
    shard: usize,
}

impl Target {
    fn new(shard: usize, epoch: u64) -> Self {
        Self { layout: Layout::new(&LayoutParameters::default(), &[1; 32], epoch), shard }
    }

    fn get_family(&self) -> &FamilyLayout {
        match self.layout.get_shard_layout(self.shard) {
            ShardLayout::Prefixes(family, _) => family,
            ShardLayout::Activity(_) => unreachable!("the activity shard has no rows"),
        }
    }

    /// Returns a source of the shard. Those of the prober are one IPv6 /32, or forged IPv4 /24s.
    fn get_source(&self, number: u64) -> Prefix {
        if self.shard == IPV6_SHARD {
            return Prefix { level: Level::V6Slash48, index: (0x2600_1234 << 16) + number };
        }
        let index = self.get_family().get_root_index(self.shard, number as usize);
        Prefix { level: Level::V4Slash24, index }
    }

    /// `votes` has source numbers and weights.
    fn create_builder(&self, votes: impl Iterator<Item = (u64, u64)>) -> SketchBuilder {
        let mut report = Report::default();
        for (number, weight) in votes {
            let address = self.get_source(number).to_network().addr();
            report.add_host(address, weight, Attributes::default());
        }
        SketchBuilder::new(&self.layout, &[&report], Parallelism::SEQUENTIAL)
    }

    /// Returns how many of the voted sources `numbers` have a row. A result shows it as `min_packets`.
    fn count_rows(&self, shard: &Shard, numbers: impl Iterator<Item = u64>) -> u64 {
        let indices: Vec<u64> = numbers.map(|number| self.get_source(number).index).collect();
        let level = self.get_source(0).level;
        let mut lookup = Lookup::new(self.get_family(), level, &indices, RowField::Presence);
        let mut bits = vec![0; indices.len().div_ceil(64)];
        let components = [ShardReader::from_bytes(&shard.bytes)];
        lookup.read_member(&shard.table_seed, &components, &mut [&mut bits]);
        bits.iter().map(|word| u64::from(word.count_ones())).sum()
    }

    /// Returns sources of the prober whose equations add up to that of the source `victim`.
    fn find_dependent_sources(&self, table_seed: &TableSeed, victim: u64) -> Vec<u64> {
        let (family, hasher) = (self.get_family(), Hasher::from_seed(table_seed));
        let get_key = |number| hasher.hash_value(family.hash_prefix(self.get_source(number)));
        let spans_victim = |numbers: &[u64]| {
            let mut solver = Solver::new(family.tables[0][0].1.slot_count);
            numbers.iter().for_each(|&number| _ = solver.insert_equation(get_key(number), false));
            !solver.insert_equation(get_key(victim), false)
        };
        let mut numbers = Vec::from_iter(0..PROBER_SOURCE_COUNT);
        numbers.sort_by_cached_key(|&number| get_key(number).abs_diff(get_key(victim)));
        numbers.truncate(200);
        assert!(spans_victim(&numbers), "200 equations do not span a window");
        for position in (0..numbers.len()).rev() {
            let number = numbers.remove(position);
            if !spans_victim(&numbers) {
                numbers.push(number);
            }
        }
        numbers
    }
}

/// The prober knows the layout key, and the table seed of the member's previous submission.
#[test]
fn dependent_probes_show_a_vote_only_if_the_table_seed_is_reused() {
    for shard in [IPV4_SHARD, IPV6_SHARD] {
        let [mut reused_count, mut fresh_count] = [0; 2];
        for trial in 0..100 {
            let target = Target::new(shard, trial);
            let known_seed = target.create_builder([].into_iter()).build_shard(shard).table_seed;
            let draw_number = |index| PROBER_SOURCE_COUNT + mix_bits(trial << 16 | index) % 800_000;
            let (victim, is_reported) = (draw_number(0), trial % 2 == 0);
            let mut probes = target.find_dependent_sources(&known_seed, victim);
            let lightest_probe = probes.pop().unwrap();
            let votes = (probes.iter().map(|&number| (number, 50)))
                .chain([(lightest_probe, 5)])
                .chain(is_reported.then_some((victim, 7)))
                .chain((1..500).map(|index| (draw_number(index), 6 + index % 50)));
            let builder = target.create_builder(votes);
            let is_guess_right = |shard: Shard| {
                (target.count_rows(&shard, [lightest_probe].into_iter()) == 0) == is_reported
            };
            reused_count +=
                u32::from(is_guess_right(builder.build_shard_with_seed(shard, known_seed)));
            fresh_count += u32::from(is_guess_right(builder.build_shard(shard)));
        }
        assert_eq!((reused_count, fresh_count), (100, 50), "shard={shard}");
    }
}

#[test]
fn without_decoys_probes_that_fill_a_table_count_the_other_rows() {
    for (shard, probe_count, expected_row_counts) in
        [(IPV4_SHARD, 4096, [4096, 3996, 3096]), (IPV6_SHARD, 4096, [4087, 3986, 3085])]
    {
        let target = Target::new(shard, 0);
        let row_counts = [0, 100, 1000].map(|source_count| {
            let sources = (0..source_count).map(|index| (PROBER_SOURCE_COUNT + index, 6));
            let builder =
                target.create_builder(sources.chain((0..probe_count).map(|number| (number, 5))));
            target.count_rows(&builder.build_shard_with_seed(shard, [1; 16]), 0..probe_count)
        });
        assert_eq!(row_counts, expected_row_counts, "shard={shard}");
    }
}

/// More than the regular and the spare rows of a level of sources.
const FILLING_PROBE_COUNT: u64 = 4700;
const MEMBER_COUNT: u8 = 24;

/// Returns how many probes of `probe_weight` keep a row beside `source_count` sources of weight 6.
fn count_probe_rows(target: &Target, member: u8, source_count: u64, probe_weight: u64) -> u64 {
    let sources = (0..source_count).map(|index| (PROBER_SOURCE_COUNT + index, 6));
    let probes = (0..FILLING_PROBE_COUNT).map(|number| (number, probe_weight));
    let builder = target.create_builder(sources.chain(probes)).with_decoys(&[member; 32]);
    target.count_rows(&builder.build_shard_with_seed(target.shard, [1; 16]), 0..FILLING_PROBE_COUNT)
}

fn compute_deviation(values: &[u64]) -> f64 {
    let mean = values.iter().sum::<u64>() as f64 / values.len() as f64;
    let squares = values.iter().map(|&value| (value as f64 - mean).powi(2));
    (squares.sum::<f64>() / values.len() as f64).sqrt()
}

/// This measures a limit that `docs/concepts/privacy.md` states.
/// All members have 100 sources in the shard,
/// so the deviation among them is the error of the prober's estimate.
#[test]
fn decoys_hide_the_row_count_from_light_and_from_heavy_probes() {
    for shard in [IPV4_SHARD, IPV6_SHARD] {
        let target = Target::new(shard, 0);
        let [light_counts, heavy_counts] = [5, 1000].map(|probe_weight| {
            let count_rows = |member| count_probe_rows(&target, member, 100, probe_weight);
            Vec::from_iter((0..MEMBER_COUNT).map(count_rows))
        });
        // A secret capacity alone would cancel in these differences.
        let differences = Vec::from_iter(
            heavy_counts.iter().zip(&light_counts).map(|(heavy, light)| heavy - light),
        );
        let deviations = [light_counts, differences].map(|values| compute_deviation(&values));
        println!("shard={shard} deviations={deviations:.0?}");
        let min_deviation = target.get_family().spare_row_count as f64 / 6.0;
        assert!(deviations.iter().all(|&deviation| deviation > min_deviation), "{deviations:?}");
    }
}

#[test]
fn decoys_do_not_average_out_over_epochs() {
    for shard in [IPV4_SHARD, IPV6_SHARD] {
        let count_rows = |epoch| count_probe_rows(&Target::new(shard, epoch), 1, 100, 5);
        let deviation = compute_deviation(&Vec::from_iter((0..12).map(count_rows)));
        // At most 4,096 IPv4 decoys, each in one of 16 shards, have a deviation of 15.5.
        assert!(deviation < 20.0, "shard={shard} deviation={deviation}");
    }
}

#[test]
fn decoys_never_take_a_row_of_the_stated_capacity() {
    let target = Target::new(IPV4_SHARD, 0);
    let capacity = target.get_family().row_capacity as u64;
    for member in 0..MEMBER_COUNT {
        let votes = (0..2 * capacity).map(|number| (number, 1 + u64::from(number < capacity)));
        let builder = target.create_builder(votes).with_decoys(&[member; 32]);
        let shard = builder.build_shard_with_seed(IPV4_SHARD, [member; 16]);
        assert_eq!(target.count_rows(&shard, 0..capacity), capacity, "member={member}");
    }
}

#[test]
fn decoys_also_hide_the_count_from_probes_that_exhaust_the_ipv6_votes() {
    let target = Target::new(IPV6_SHARD, 0);
    let count_dropped_votes = |member| {
        let weigh_source = |number| (number, 5 + u64::from(number < 100));
        let votes = (0..PROBER_SOURCE_COUNT + 1000).map(weigh_source);
        let builder = target.create_builder(votes).with_decoys(&[member; 32]);
        (0..=IPV6_SHARD).for_each(|shard| drop(builder.build_shard(shard)));
        builder.sum_overflow().dropped_vote_count as u64
    };
    let deviation = compute_deviation(&Vec::from_iter((0..MEMBER_COUNT).map(count_dropped_votes)));
    println!("deviation={deviation:.0}");
    assert!(deviation > target.get_family().spare_row_count as f64 / 6.0, "deviation={deviation}");
}

/// This measures a limit that `docs/concepts/privacy.md` states.
#[test]
fn decoys_do_not_hide_a_change_of_the_row_count() {
    let [before, after] = [(0, 100), (1, 300)].map(|(epoch, source_count)| {
        count_probe_rows(&Target::new(IPV6_SHARD, epoch), 1, source_count, 5)
    });
    assert!((before - after).abs_diff(200) <= 2, "before={before} after={after}");
}
