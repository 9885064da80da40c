//! Probers that fill the rows of one level for hours or months. For speed they read the cut from
//! [`Limit`], without building the tables.

use std::sync::Arc;

use super::member::*;
use crate::build::limit::{Limit, Resource};
use crate::build::rank::{Histogram, Rank};
use crate::build::row_selection::{RowSelection, SharedOrder, get_first_bucket};
use crate::hash::mix_bits;
use crate::{CountBaselines, FamilyLayout, Level, Parallelism, Prefix, SecretLimits};

const CAPACITY: usize = 4096;
const FILLING_COUNT: u32 = 5600;

fn get_class(weight: u64) -> usize {
    Rank::new(weight as u32, 0).get_class()
}

/// The prefix indices and weight classes of a member's ordinary sources.
pub type Sources = Vec<(u64, usize)>;

pub fn list_sources(source_count: u64) -> Sources {
    let layout = create_layout(0);
    let create_source = |index| {
        let source = get_source(&layout, IPV4_SHARD, FIRST_ORDINARY_NUMBER + index);
        (source.index, get_class(get_ordinary_weight(index)))
    };
    (0..source_count).map(create_source).collect()
}

fn count_classes(sources: &Sources) -> Histogram {
    Histogram::from_ranks(sources.iter().map(|&(_, class)| Rank::from_fraction(class, 0.0)))
}

/// One level of the sources of one shard.
pub struct Table {
    key: Option<[u8; 32]>,
    shard: usize,
    level: Level,
    spare_count: usize,
    baselines: Arc<CountBaselines>,
    pub sources: Sources,
    epoch: u64,
    probe_weight: u64,
    family: FamilyLayout,
}

impl Table {
    pub fn new(key: Option<[u8; 32]>, shard: usize, sources: Sources) -> Self {
        let level = if shard == IPV6_SHARD { Level::V6Slash48 } else { Level::V4Slash24 };
        let spare_count = get_family(&create_layout(0), shard).spare_row_count;
        let baselines = Arc::new(CountBaselines::default().redistribute_shards([16, 1]));
        Self {
            key,
            shard,
            level,
            spare_count,
            baselines,
            sources,
            epoch: 1 << 27,
            probe_weight: LIGHT_WEIGHT,
            family: get_family(&create_layout(0), shard).clone(),
        }
    }

    /// Runs epochs in which a prober adds `probe_count` heavy sources, and stays within the capacity.
    pub fn learn_baseline(mut self, epoch_count: u64, probe_count: u32) -> Self {
        let mut histogram = count_classes(&self.sources);
        histogram.0[get_class(HEAVY_WEIGHT)] += probe_count;
        let baseline =
            &mut Arc::make_mut(&mut self.baselines).shards[self.shard][self.level as usize];
        let max_deviation = self.spare_count / crate::build::MAX_DEVIATION_DIVISOR;
        (0..epoch_count).for_each(|_| baseline.add_epoch(&histogram, max_deviation));
        self.epoch += epoch_count;
        self
    }

    /// Returns the rows of the probes in the next epoch, beside `sources`.
    fn take_reading(&mut self, sources: &Sources) -> f64 {
        self.take_reading_at(sources, get_first_bucket(self.epoch + 1).wrapping_sub(1))
    }

    /// Likewise if all probes are in `bucket`, so that the sources before it get their rows first.
    fn take_reading_at(&mut self, sources: &Sources, bucket: u8) -> f64 {
        self.read_next_epoch(sources, |limit, selection, order, epoch| {
            // The probes are at the very end of their bucket, which favours the prober.
            let probe_position =
                u32::from(bucket.wrapping_sub(get_first_bucket(epoch))) << 24 | 0xff_ffff;
            let is_earlier = |&&(index, class): &&(u64, usize)| {
                selection.is_heavy(class) || order.get_position(index) <= probe_position
            };
            // The candidates up to the capacity are kept at any position.
            let positions = vec![probe_position; limit.spare_count];
            let spare_row_count =
                limit.count_kept_positions(selection, CAPACITY, &positions, CAPACITY, Rank::MAX);
            CAPACITY + spare_row_count - sources.iter().filter(is_earlier).count()
        })
    }

    /// Likewise for `probes` at their real positions.
    fn take_exact_reading(&mut self, probes: &[Prefix]) -> f64 {
        let sources = self.sources.clone();
        self.read_next_epoch(&sources, |limit, selection, order, _| {
            let light_sources = sources.iter().filter(|&&(_, class)| !selection.is_heavy(class));
            let mut candidates = Vec::from_iter(
                (light_sources.map(|&(index, _)| (order.get_position(index), false)))
                    .chain(probes.iter().map(|probe| (order.get_position(probe.index), true))),
            );
            candidates.sort_unstable();
            let heavy_count = sources.len() + probes.len() - candidates.len();
            let positions = Vec::from_iter(candidates.iter().map(|&(position, _)| position));
            let kept_count =
                limit.count_kept_positions(selection, heavy_count, &positions, CAPACITY, Rank::MAX);
            candidates[..kept_count].iter().filter(|&&(_, is_probe)| is_probe).count()
        })
    }

    fn read_next_epoch(
        &mut self,
        sources: &Sources,
        count_probe_rows: impl FnOnce(Limit, RowSelection, SharedOrder, u64) -> usize,
    ) -> f64 {
        self.epoch += 1;
        let (epoch, baselines) = (self.epoch, &self.baselines);
        let secrets = self.key.map(|key| SecretLimits::from_parts(&key, epoch, baselines.clone()));
        let Self { shard, level, spare_count, .. } = *self;
        let (secrets, resource) = (secrets.as_ref(), Resource::Rows);
        let limit = Limit { secrets, shard, level, resource, spare_count, selection: None };
        let mut histogram = count_classes(sources);
        histogram.0[get_class(self.probe_weight)] += FILLING_COUNT;
        let selection = RowSelection::new(limit, &histogram, CAPACITY, Rank::MAX);

        let tie_hasher = secrets.map_or(self.family.bucket_hasher, SecretLimits::create_tie_hasher);
        count_probe_rows(limit, selection, SharedOrder::new(&self.family, tie_hasher, epoch), epoch)
            as f64
    }

    pub fn average_readings(&mut self, epoch_count: u64) -> f64 {
        let sources = self.sources.clone();
        (0..epoch_count).map(|_| self.take_reading(&sources)).sum::<f64>() / epoch_count as f64
    }

    /// Raises the baseline for `epoch_count`, and returns the heavy probes' rows minus the light ones'.
    pub fn raise_baseline(self, epoch_count: u64) -> f64 {
        let mut table = self.learn_baseline(epoch_count, 3000);
        let light_reading = table.average_readings(60);
        table.probe_weight = HEAVY_WEIGHT / 2;
        let sources = table.sources.clone();
        let read_first_bucket =
            |_| table.take_reading_at(&sources, get_first_bucket(table.epoch + 1));
        (0..60).map(read_first_bucket).sum::<f64>() / 60.0 - light_reading
    }
}

fn run_members(member_count: u64, run: impl Fn(u64) -> (f64, f64) + Sync) -> Vec<(f64, f64)> {
    Parallelism::new(4).map_tasks(0..member_count, run)
}

/// Returns the share of right guesses of a secret bit, if a reading below the median means 1.
fn compute_accuracy(mut pairs: Vec<(f64, f64)>) -> f64 {
    pairs.sort_by(|left, right| left.1.total_cmp(&right.1));
    let is_right =
        |&(index, pair): &(usize, &(f64, f64))| (2 * index < pairs.len()) == (pair.0 == 1.0);
    pairs.iter().enumerate().filter(is_right).count() as f64 / pairs.len() as f64
}

/// The prober knows all other sources of the shard. A new source starts between its two series of readings.
fn test_chosen_source(
    has_secrets: bool,
    shard: usize,
    is_new: bool,
    member_count: u64,
    epoch_count: u64,
) -> f64 {
    compute_accuracy(run_members(member_count, |number| {
        let (key, is_reported) = (has_secrets.then(|| create_key(number)), number % 2);
        let sources = list_sources(if shard == IPV6_SHARD { 60 } else { 200 } + is_reported);
        let old_sources =
            if is_new { list_sources(sources.len() as u64 - is_reported) } else { sources.clone() };
        let mut table = Table::new(key, shard, old_sources).learn_baseline(100, 0);
        let reference = if is_new { table.average_readings(epoch_count) } else { 0.0 };
        table.sources = sources;
        (is_reported as f64, table.average_readings(epoch_count) - reference)
    }))
}

/// The prober forges the chosen source in every second epoch, which adds a row unless it is reported.
pub fn test_forged_source(shard: usize, member_count: u64, epoch_count: u64) -> f64 {
    compute_accuracy(run_members(member_count, |number| {
        let (sources, with_source) = (list_sources(60 + number % 2), list_sources(61));
        let mut table =
            Table::new(Some(create_key(number)), shard, sources.clone()).learn_baseline(100, 0);
        let take_pair = |_| table.take_reading(&sources) - table.take_reading(&with_source);
        ((number % 2) as f64, (0..epoch_count / 2).map(take_pair).sum())
    }))
}

#[test]
fn cut_of_a_limit_is_what_a_built_shard_shows() {
    let mut member = Member::new(Some(create_key(0)), IPV4_SHARD, 300).learn_baselines();
    let mut table = Table::new(member.key, IPV4_SHARD, list_sources(300));
    (table.baselines, table.epoch) = (member.baselines.clone(), member.layout.epoch);
    for _ in 0..5 {
        let probes = member.list_probes_at(OrderEnd::Last, FILLING_COUNT.into());
        assert_eq!(member.probe_rows(&probes, LIGHT_WEIGHT), table.take_exact_reading(&probes));
    }
}

#[test]
fn probes_at_the_very_end_approximate_the_last_probes_of_a_built_shard() {
    let mut member = Member::new(Some(create_key(0)), IPV4_SHARD, 300).learn_baselines();
    let mut table = Table::new(member.key, IPV4_SHARD, list_sources(300));
    (table.baselines, table.epoch) = (member.baselines.clone(), member.layout.epoch);
    for _ in 0..5 {
        // A shard has too few /24s in one bucket, so the real probes are in the last two.
        let probes = member.list_probes_at(OrderEnd::Last, FILLING_COUNT.into());
        let difference = member.probe_rows(&probes, LIGHT_WEIGHT) - table.average_readings(1);
        assert!(difference.abs() < 40.0, "difference={difference}");
    }
}

/// The prober knows all other sources, and alternates the cut between both ends of the chosen
/// source's bucket.
fn test_chosen_bucket(has_secrets: bool, shard: usize, member_count: u64, epoch_count: u64) -> f64 {
    compute_accuracy(run_members(member_count, |number| {
        let (key, sources) =
            (has_secrets.then(|| create_key(number)), list_sources(60 + number % 2));
        let mut table = Table::new(key, shard, sources.clone()).learn_baseline(100, 0);
        // Only the sources that are no heavier than the probes are selected by their buckets.
        table.probe_weight = HEAVY_WEIGHT;
        let bucket = table.family.bucket_hasher.hash_value(list_sources(61)[60].0) as u8;
        let take_pair = |_| {
            table.take_reading_at(&sources, bucket)
                - table.take_reading_at(&sources, bucket.wrapping_sub(1))
        };
        ((number % 2) as f64, (0..epoch_count / 2).map(take_pair).sum())
    }))
}

#[test]
fn bucket_of_a_chosen_source_shows_it_only_without_secret_limits() {
    assert_eq!(test_chosen_bucket(false, IPV6_SHARD, 100, 20), 1.0);
    let accuracy = test_chosen_bucket(true, IPV6_SHARD, 100, 200);
    assert!(accuracy < 0.62, "accuracy={accuracy}");
}

/// Returns how unevenly the readings are distributed over the ring, which grows with the sources.
fn measure_unevenness(mut table: Table, epoch_count: u64) -> f64 {
    table.probe_weight = HEAVY_WEIGHT;
    let (sources, mut sums) = (table.sources.clone(), [0.0; 8]);
    for point in (0..sums.len()).cycle().take(epoch_count as usize) {
        sums[point] += table.take_reading_at(&sources, 32 * point as u8);
    }
    (0..sums.len()).map(|point| (sums[point] - sums[(point + 1) % sums.len()]).powi(2)).sum()
}

#[test]
fn source_keeps_its_shard_in_every_epoch() {
    let [first, second] = [1, 2].map(|epoch| {
        let layout = create_layout(epoch);
        Vec::from_iter((0..100).map(|number| get_source(&layout, IPV4_SHARD, number)))
    });
    assert_eq!(first, second);
}

#[test]
fn chosen_source_shows_only_without_secret_limits() {
    for is_new in [false, true] {
        assert_eq!(test_chosen_source(false, IPV4_SHARD, is_new, 100, 1), 1.0);
        let accuracy = test_chosen_source(true, IPV4_SHARD, is_new, 100, 20);
        assert!(accuracy < 0.62, "is_new={is_new} accuracy={accuracy}");
    }
}

/// Returns the error of the prober's estimate of a change of the sources in one shard.
fn estimate_change(shard: usize, member_count: u64, epoch_count: u64) -> f64 {
    let squares = run_members(member_count, |number| {
        let mut table =
            Table::new(Some(create_key(number)), shard, list_sources(200)).learn_baseline(100, 0);
        let before = table.average_readings(epoch_count);
        table.sources = list_sources(220);
        (0.0, (before - table.average_readings(epoch_count) - 20.0).powi(2))
    });
    (squares.iter().map(|pair| pair.1).sum::<f64>() / member_count as f64).sqrt()
}

#[test]
fn noise_on_a_change_does_not_average_out() {
    let error = estimate_change(IPV6_SHARD, 24, 200);
    assert!(error > 5.0, "error={error}");
}

#[test]
#[ignore = "a measurement"]
fn measure_long_probers() {
    for (shard, max_count) in [(IPV4_SHARD, 600), (IPV6_SHARD, 250)] {
        for (member_count, epoch_count) in [(1000, 560), (200, 8640)] {
            let accuracies = [false, true]
                .map(|is_new| test_chosen_source(true, shard, is_new, member_count, epoch_count));
            println!("shard {shard}, {epoch_count} epochs: steady and new source {accuracies:?}");
            let accuracy = test_chosen_bucket(true, shard, member_count, epoch_count);
            println!("shard {shard}, {epoch_count} epochs: both ends of a bucket {accuracy}");
        }
        println!("shard {shard}, a day: forged source {}", test_forged_source(shard, 100, 8640));
        let errors = [1, 60, 2160].map(|epoch_count| estimate_change(shard, 100, epoch_count));
        println!("shard {shard}: error of a change after 1, 60 and 2,160 epochs {errors:.1?}");
        let print_errors =
            |name: &str, max_count: u64, take_reading: &(dyn Fn(Table, u64) -> f64 + Sync)| {
                let (guessing_error, error) = compute_errors(&run_members(100, |number| {
                    let count = 1 + number * max_count / 100;
                    (
                        count as f64,
                        take_reading(
                            Table::new(Some(create_key(number)), shard, list_sources(count)),
                            count,
                        ),
                    )
                }));
                println!("shard {shard}, {name}: error {error:.1}, guessing {guessing_error:.1}");
            };
        print_errors("a day of readings", max_count, &|table, _| {
            table.learn_baseline(8640, 0).average_readings(8640)
        });
        print_errors("no baseline", max_count, &|mut table, _| table.average_readings(360));
        for (age_days, day_count) in [(1, 1), (1, 10), (60, 30), (60, 90), (60, 180)] {
            let name = format!("{day_count} days of raising a baseline of {age_days} days");
            print_errors(&name, max_count, &|table, _| {
                table.learn_baseline(8640 * age_days, 0).raise_baseline(8640 * day_count)
            });
        }
        for pair_count in [1, 10] {
            print_errors(
                &format!("{pair_count} pairs with and without overlap"),
                max_count,
                &|table, _| {
                    let mut table = table.learn_baseline(100, 0);
                    // The member's sources that the prober also forges take no rows of their own.
                    let mut take_pair =
                        || table.take_reading(&list_sources(0)) - table.average_readings(1);
                    (0..pair_count).map(|_| take_pair()).sum()
                },
            );
        }
        print_errors("three times the sources", 3 * max_count, &|table, _| {
            table.learn_baseline(8640, 0).average_readings(360)
        });
        print_errors("unevenness of 8,640 readings", max_count, &|table, _| {
            measure_unevenness(table.learn_baseline(100, 0), 8640)
        });
        for epoch_count in [360, 8640] {
            print_errors(
                &format!("variance of {epoch_count} readings"),
                max_count,
                &|table, count| measure_variance(table.learn_baseline(100, 0), count, epoch_count),
            );
        }
    }
}

/// Returns the variance of consecutive readings, if each of the sources is absent in half of the epochs.
fn measure_variance(mut table: Table, source_count: u64, epoch_count: u64) -> f64 {
    let all_sources = list_sources(2 * source_count);
    let mut take_reading = || {
        let is_active = |&index: &u64| mix_bits(mix_bits(table.epoch) ^ index).is_multiple_of(2);
        let indices = (0..2 * source_count).filter(is_active);
        table.take_reading(&indices.map(|index| all_sources[index as usize]).collect())
    };
    (0..epoch_count / 2).map(|_| (take_reading() - take_reading()).powi(2)).sum::<f64>()
        / epoch_count as f64
}
