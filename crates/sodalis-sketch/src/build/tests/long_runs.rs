//! Probers that fill the rows of one level for hours or months. For speed they read the cut from
//! [`Limit`], without building the tables.

use std::sync::Arc;

use super::member::*;
use crate::build::limit::{Limit, Resource};
use crate::build::rank::{Histogram, Rank};
use crate::hash::mix_bits;
use crate::{CountBaselines, Level, Parallelism, SecretLimits};

const CAPACITY: usize = 4096;
const FILLING_COUNT: u32 = 5600;

fn get_class(weight: u64) -> usize {
    Rank::new(weight as u32, 0).get_class()
}

pub fn count_sources(source_count: u64) -> Histogram {
    Histogram::from_ranks(
        (0..source_count).map(|index| Rank::new(get_ordinary_weight(index) as u32, 0)),
    )
}

/// One level of the sources of one shard.
pub struct Table {
    key: Option<[u8; 32]>,
    shard: usize,
    level: Level,
    spare_count: usize,
    baselines: Arc<CountBaselines>,
    pub sources: Histogram,
    epoch: u64,
    probe_weight: u64,
}

impl Table {
    pub fn new(key: Option<[u8; 32]>, shard: usize, sources: Histogram) -> Self {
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
        }
    }

    /// Runs epochs in which a prober adds `probe_count` heavy sources, and stays within the capacity.
    pub fn learn_baseline(mut self, epoch_count: u64, probe_count: u32) -> Self {
        let mut histogram = self.sources.clone();
        histogram.0[get_class(HEAVY_WEIGHT)] += probe_count;
        let baseline =
            &mut Arc::make_mut(&mut self.baselines).shards[self.shard][self.level as usize];
        let max_deviation = self.spare_count / crate::build::MAX_DEVIATION_DIVISOR;
        (0..epoch_count).for_each(|_| baseline.add_epoch(&histogram, max_deviation));
        self.epoch += epoch_count;
        self
    }

    /// Returns the rows of the probes in the next epoch, beside `sources`.
    fn take_reading(&mut self, sources: &Histogram) -> f64 {
        self.epoch += 1;
        let (epoch, baselines) = (self.epoch, &self.baselines);
        let secrets = self.key.map(|key| SecretLimits::from_parts(&key, epoch, baselines.clone()));
        let Self { shard, level, spare_count, .. } = *self;
        let limit = Limit {
            secrets: secrets.as_ref(),
            shard,
            level,
            resource: Resource::Rows,
            spare_count,
        };
        let mut histogram = sources.clone();
        let class = get_class(self.probe_weight);
        histogram.0[class] += FILLING_COUNT;
        limit.find_cut(&histogram, CAPACITY, Rank::MAX).kept_count as f64
            - f64::from(sources.0[..class].iter().sum::<u32>())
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
        table.average_readings(60) - light_reading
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
        let sources = count_sources(if shard == IPV6_SHARD { 60 } else { 200 } + is_reported);
        let old_sources = if is_new {
            count_sources(sources.sum_counts() as u64 - is_reported)
        } else {
            sources.clone()
        };
        let mut table = Table::new(key, shard, old_sources).learn_baseline(100, 0);
        let reference = if is_new { table.average_readings(epoch_count) } else { 0.0 };
        table.sources = sources;
        (is_reported as f64, table.average_readings(epoch_count) - reference)
    }))
}

/// The prober forges the chosen source in every second epoch, which adds a row unless it is reported.
pub fn test_forged_source(shard: usize, member_count: u64, epoch_count: u64) -> f64 {
    compute_accuracy(run_members(member_count, |number| {
        let (sources, with_source) = (count_sources(60 + number % 2), count_sources(61));
        let mut table =
            Table::new(Some(create_key(number)), shard, sources.clone()).learn_baseline(100, 0);
        let take_pair = |_| table.take_reading(&sources) - table.take_reading(&with_source);
        ((number % 2) as f64, (0..epoch_count / 2).map(take_pair).sum())
    }))
}

#[test]
fn cut_of_a_limit_is_what_a_built_shard_shows() {
    let mut member = Member::new(Some(create_key(0)), IPV4_SHARD, 300).learn_baselines();
    let mut table = Table::new(member.key, IPV4_SHARD, count_sources(300));
    (table.baselines, table.epoch) = (member.baselines.clone(), member.layout.epoch);
    let probes = member.list_probes(FILLING_COUNT.into());
    for _ in 0..5 {
        assert_eq!(member.probe_rows(&probes, LIGHT_WEIGHT), table.average_readings(1));
    }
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
            Table::new(Some(create_key(number)), shard, count_sources(200)).learn_baseline(100, 0);
        let before = table.average_readings(epoch_count);
        table.sources = count_sources(220);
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
                            Table::new(Some(create_key(number)), shard, count_sources(count)),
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
                        || table.take_reading(&count_sources(0)) - table.average_readings(1);
                    (0..pair_count).map(|_| take_pair()).sum()
                },
            );
        }
        print_errors("three times the sources", 3 * max_count, &|table, _| {
            table.learn_baseline(8640, 0).average_readings(360)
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
    let mut take_reading = || {
        let is_active = |&index: &u64| mix_bits(mix_bits(table.epoch) ^ index).is_multiple_of(2);
        let weights = (0..2 * source_count).filter(is_active).map(get_ordinary_weight);
        let sources = Histogram::from_ranks(weights.map(|weight| Rank::new(weight as u32, 0)));
        table.take_reading(&sources)
    };
    (0..epoch_count / 2).map(|_| (take_reading() - take_reading()).powi(2)).sum::<f64>()
        / epoch_count as f64
}
