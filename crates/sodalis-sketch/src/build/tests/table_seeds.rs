//! A prober whose prefixes' equations depend on that of another source.

use super::member::*;
use crate::build::solver::Solver;
use crate::hash::{Hasher, mix_bits};
use crate::layout::FamilyLayout;
use crate::{Layout, Parallelism, Prefix, Report, Shard, SketchBuilder, TableSeed};

/// The prober's sources have the numbers below this one.
const PROBER_SOURCE_COUNT: u64 = 1 << 16;

struct Target {
    layout: Layout,
    shard: usize,
}

impl Target {
    fn new(shard: usize, epoch: u64) -> Self {
        Self { layout: create_layout(epoch), shard }
    }

    fn get_family(&self) -> &FamilyLayout {
        get_family(&self.layout, self.shard)
    }

    fn get_source(&self, number: u64) -> Prefix {
        get_source(&self.layout, self.shard, number)
    }

    /// `votes` has source numbers and weights.
    fn create_builder(&self, votes: impl Iterator<Item = (u64, u64)>) -> SketchBuilder {
        let mut report = Report::default();
        votes.for_each(|(number, weight)| add_prefix(&mut report, self.get_source(number), weight));
        SketchBuilder::new(&self.layout, &[&report], None, Parallelism::SEQUENTIAL)
    }

    /// Returns sources of the prober whose equations add up to that of the source `victim`.
    fn find_dependent_sources(&self, table_seed: &TableSeed, victim: u64) -> Vec<u64> {
        let (family, hasher) = (self.get_family(), Hasher::from_seed(table_seed));
        let get_key = |number| hasher.hash_value(family.hash_prefix(self.get_source(number)));
        let spans_victim = |numbers: &[u64]| {
            let mut solver = Solver::new(family.tables[0][0].1.slot_count);
            numbers.iter().for_each(|&number| _ = solver.insert_equations(&[get_key(number)]));
            !solver.insert_equations(&[get_key(victim)])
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
                (count_rows(
                    &target.layout,
                    (target.shard, &shard),
                    &[target.get_source(lightest_probe)],
                ) == 0)
                    == is_reported
            };
            reused_count +=
                u32::from(is_guess_right(builder.build_shard_with_seed(shard, known_seed)));
            fresh_count += u32::from(is_guess_right(builder.build_shard(shard)));
        }
        assert_eq!((reused_count, fresh_count), (100, 50), "shard={shard}");
    }
}
