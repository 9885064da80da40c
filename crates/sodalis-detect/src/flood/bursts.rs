//! Recognizing a spoofer that sends a burst of packets from each address that it draws.
//!
//! Real bots send bursts too. But the same bots return, or none does, whereas the spoofer's bursts hit an address
//! twice exactly as often as chance predicts.

use super::buckets::{Span, TICKS_PER_EPOCH};
use super::noise::{MAX_BURST_TICKS, MIN_BURST_HOST_COUNT, MIN_FLOW_RANGE_SIZE, measure_range};
use super::octets::UsedOctets;
use super::row::{FloodRow, split_by_prefix, sum_samples};
use crate::address::AddressFamily;

/// Chance must give this many pairs of bursts one address, so that it differs from bots that never return.
const MIN_EXPECTED_PAIR_COUNT: f64 = 25.0;
/// The standard deviations, and the part of an expected count, by which an observed count may differ from it.
/// A tool may leave out the first and the last address of each source.
const MAX_DEVIATIONS: f64 = 4.0;
const MAX_RELATIVE_ERROR: f64 = 1.0 / 100.0;
/// The same part of the bursts in long records. Their number is an estimate, and some short records have two.
const MAX_MERGED_ERROR: f64 = 0.4;
/// A record with more than this many times the median burst's samples is a real sender's.
const MAX_BURST_FACTOR: f32 = 4.0;
/// The same factor for the duration of a record.
const MAX_DURATION_FACTOR: u32 = 2;
/// The fewest hosts with several slow bursts that show a spoofer. Real flows of uneven duration give long records too.
const MIN_REPEATING_HOST_COUNT: usize = 12;
/// Sampling leaves a gap of up to this part of the longest burst between two records of one flow.
const MAX_CUT_GAP_DIVISOR: u32 = 4;
/// Single packets from random addresses give each address samples whose variance equals their mean. Bursts give at
/// least this many times as much.
const MIN_DISPERSION: f64 = 2.0;
/// The bursts for each address of their range from which those of a single epoch can be spoofed. Sparser ones
/// may be one pulse of real bots, and if they are spoofed, three members share fewer than one in 256 of them.
const MIN_PULSE_DENSITY: f64 = 1.0 / 16.0;

/// The hosts with two bursts may exceed chance by the first factor beside real bots.
/// Beyond the second, they refute a fit of the pairs.
const DOUBLE_FACTORS: [f64; 2] = [1.5, 3.0];
/// The part of each source that a spoofer may leave out, and the most of the hosts without a burst that this explains.
const MAX_UNUSED_FRACTION: f64 = 1.0 / 4.0;
const MAX_UNUSED_ZERO_FRACTION: f64 = 5.0 / 6.0;
/// The fewest bursts of the open epoch that show their length.
const MIN_CURRENT_BURST_COUNT: usize = 16;

/// A short record with several samples, or the adjacent single samples of one host.
pub struct Burst {
    pub host: u64,
    pub samples: f32,
    pub span: Span,
    is_current: bool,
}

/// Returns the ticks of the longest single burst in `block`, if its typical record may be a burst that is too slow
/// for [`MAX_BURST_TICKS`].
pub fn estimate_slow_burst_ticks<F: AddressFamily>(block: &[FloodRow<F>]) -> Option<u32> {
    let records = block.iter().filter(|it| it.is_current() && it.samples > 1.0 && !it.is_folded());
    let mut durations =
        Vec::from_iter(records.map(FloodRow::get_span).map(|it| it.oldest - it.newest));
    let middle_index = durations.len().checked_sub(1)? / 2;
    let median = *durations.select_nth_unstable(middle_index).1;
    Some(MAX_DURATION_FACTOR * median)
        .filter(|&ticks| ticks > MAX_BURST_TICKS && median <= TICKS_PER_EPOCH)
}

/// Returns the most samples of a burst, if the bursts of up to `max_ticks` in `block` come from random addresses
/// with `octets`.
pub fn find_random_burst_samples<F: AddressFamily>(
    block: &[FloodRow<F>],
    octets: UsedOctets,
    max_ticks: u32,
) -> Option<f32> {
    let sources = split_by_prefix(block, 2 * F::LEVEL_BITS);
    let max_pair_count: f64 = sources.clone().map(|rows| count_pairs(rows.len() as f64)).sum();
    if max_pair_count < MIN_EXPECTED_PAIR_COUNT * MIN_FLOW_RANGE_SIZE as f64 {
        return None;
    }
    let bursts = list_bursts(block, max_ticks);
    if max_ticks > MAX_BURST_TICKS && !has_separate_bursts(&bursts, max_ticks / MAX_CUT_GAP_DIVISOR)
    {
        return None;
    }
    // The rows of earlier epochs may be folded.
    let mut lengths = Vec::from_iter(bursts.iter().filter(|it| it.is_current).map(|it| it.samples));
    if lengths.len() < MIN_CURRENT_BURST_COUNT {
        return None;
    }
    let middle_index = (lengths.len() - 1) / 2;
    let median = *lengths.select_nth_unstable_by(middle_index, f32::total_cmp).1;
    let lengths = bursts.iter().map(|burst| burst.samples);
    let max_samples = lengths.filter(|&it| it <= MAX_BURST_FACTOR * median).fold(median, f32::max);

    let lengths = bursts.iter().filter(|it| it.is_current && it.samples <= max_samples);
    let mut fit = Fit::new(lengths.map(|it| it.samples.into()), max_samples.into());
    let (mut remaining_bursts, mut hosts) = (&bursts[..], Vec::new());
    for rows in sources {
        hosts.clear();
        for rows in split_by_prefix(rows, 0) {
            let count =
                remaining_bursts.iter().take_while(|it| it.host == rows[0].get_host()).count();
            remaining_bursts = &remaining_bursts[count..];
            let (samples, short_count) = (f64::from(sum_samples(rows)), count as f64);
            // A long record has at least two bursts.
            let long_rows =
                rows.iter().filter(|row| row.samples > 1.0 && !is_short(row.get_span(), max_ticks));
            let long_counts =
                long_rows.map(|row| (f64::from(row.samples) / fit.mean_length).max(2.0));
            let (count, merged_count) = match rows.iter().any(FloodRow::is_folded) {
                true => (0.0, samples / fit.mean_length),
                false => (short_count, long_counts.sum()),
            };
            hosts.push(HostBursts {
                count: count + merged_count,
                merged_count,
                short_count,
                samples,
            });
        }
        fit.add_source(&mut hosts, measure_range(rows, 0), octets);
    }
    let mut span = bursts.iter().map(|burst| burst.span).reduce(Span::extend_to)?;
    // Slow bursts that end in one epoch began before it, and are still one pulse.
    span.oldest = span.oldest.saturating_sub(max_ticks - MAX_BURST_TICKS).max(span.newest);
    let has_short_bursts = fit.short_count >= fit.expected_single_count / 2.0;
    (fit.pairs.expected >= MIN_EXPECTED_PAIR_COUNT && has_short_bursts && fit.is_random(span))
        .then_some(max_samples)
}

/// Returns whether the bursts in `block` come from random addresses with `octets`, if each has `burst_samples`.
pub fn are_equal_bursts_random<F: AddressFamily>(
    block: &[FloodRow<F>],
    burst_samples: f32,
    octets: UsedOctets,
) -> bool {
    let length = f64::from(burst_samples);
    let (mut fit, mut hosts) = (Fit::new(std::iter::once(length), length), Vec::new());
    for rows in split_by_prefix(block, 2 * F::LEVEL_BITS) {
        hosts.clear();
        hosts.extend(split_by_prefix(rows, 0).map(|rows| {
            let samples = f64::from(sum_samples(rows));
            HostBursts {
                count: (samples / length).floor(),
                merged_count: 0.0,
                short_count: 0.0,
                samples,
            }
        }));
        fit.add_source(&mut hosts, measure_range(rows, 0), octets);
    }
    block
        .iter()
        .map(FloodRow::get_span)
        .reduce(Span::extend_to)
        .is_some_and(|span| fit.is_random(span))
}

/// Returns the bursts of up to `max_ticks` in `block`, in ascending order of host.
pub fn list_bursts<F: AddressFamily>(block: &[FloodRow<F>], max_ticks: u32) -> Vec<Burst> {
    let (mut bursts, mut single_rows) = (Vec::new(), Vec::new());
    let mut add_burst = |rows: &[FloodRow<F>]| {
        let span = rows.iter().map(FloodRow::get_span).reduce(Span::extend_to);
        let (host, samples, is_current) =
            (rows[0].get_host(), sum_samples(rows), rows[0].is_current());
        let span = span.filter(|it| samples > 1.0 && is_short(*it, max_ticks));
        bursts.extend(span.map(|span| Burst { host, samples, span, is_current }));
    };
    for rows in split_by_prefix(block, 0).filter(|rows| sum_samples(rows) > 1.0) {
        single_rows.clear();
        for row in rows.iter().filter(|row| !row.is_folded()) {
            if row.samples > 1.0 { add_burst(&[*row]) } else { single_rows.push(*row) }
        }
        single_rows.sort_unstable_by_key(|row| row.get_span().newest);
        let runs = single_rows.chunk_by(|a, b| b.get_span().newest <= a.get_span().newest + 1);
        runs.for_each(&mut add_burst);
    }
    bursts
}

/// Returns whether enough hosts have several `bursts`, and those are no parts of one flow that an exporter has cut.
/// The second part would follow the first within `max_gap_ticks`.
fn has_separate_bursts(bursts: &[Burst], max_gap_ticks: u32) -> bool {
    let hosts = bursts.chunk_by(|a, b| a.host == b.host).filter(|it| it.len() > 1);
    let pairs = hosts.clone().filter(|it| it.len() == 2).map(|it| (it[0].span, it[1].span));
    let is_cut = |(a, b): &(Span, Span)| {
        let gap = (a.newest.max(b.newest) + 1).checked_sub(a.oldest.min(b.oldest));
        gap.is_some_and(|it| it <= max_gap_ticks + 1)
    };
    hosts.count() >= MIN_REPEATING_HOST_COUNT
        && 2 * pairs.clone().filter(is_cut).count() < pairs.count() + MIN_REPEATING_HOST_COUNT
}

fn is_short(span: Span, max_ticks: u32) -> bool {
    span.oldest - span.newest <= max_ticks
}

fn count_pairs(count: f64) -> f64 {
    count * (count - 1.0) / 2.0
}

struct HostBursts {
    count: f64,
    /// The part of `count` that is estimated from the samples of long or folded records.
    merged_count: f64,
    /// Its number of [`Burst`]s.
    short_count: f64,
    samples: f64,
}

/// A count, and what it would be with uniformly drawn addresses.
#[derive(Default)]
struct Statistic {
    observed: f64,
    expected: f64,
    variance: f64,
    /// The most by which estimated counts or unused addresses change the difference between the first two.
    max_bias: f64,
}

impl Statistic {
    fn add_part(&mut self, part: Self) {
        self.observed += part.observed;
        self.expected += part.expected;
        self.variance += part.variance;
        self.max_bias += part.max_bias;
    }

    fn is_plausible(&self) -> bool {
        (self.observed - self.expected).abs()
            <= MAX_DEVIATIONS * self.variance.sqrt()
                + MAX_RELATIVE_ERROR * self.expected
                + self.max_bias
    }
}

/// How well uniform draws explain the bursts within each source. That holds for any set of spoofed sources.
#[derive(Default)]
struct Fit {
    /// These three describe the samples of one burst. The variance is divided by the square of the mean.
    mean_length: f64,
    length_variance: f64,
    max_length: f64,
    burst_count: f64,
    /// The sum of [`HostBursts::short_count`], and the bursts that chance leaves alone on their address.
    short_count: f64,
    expected_single_count: f64,
    /// The pairs of bursts from one host, and the hosts with a burst.
    pairs: Statistic,
    hosts: Statistic,
    /// The hosts with two bursts, against those with none and with one. Bots with more bursts do not change that.
    doubles: Statistic,
    /// The sum of the hosts' samples, and that of their squared deviations from their source's mean.
    samples: f64,
    squared_deviations: f64,
}

impl Fit {
    fn new(lengths: impl Iterator<Item = f64> + Clone, max_length: f64) -> Self {
        let [count, sum, squares] =
            [0, 1, 2].map(|power| lengths.clone().map(|it| it.powi(power)).sum::<f64>());
        let length_variance = squares * count / (sum * sum) - 1.0;
        Self { mean_length: sum / count, length_variance, max_length, ..Self::default() }
    }

    /// Adds the `hosts` of a range of `size` addresses, except those that stand out.
    fn add_source(&mut self, hosts: &mut Vec<HostBursts>, size: usize, octets: UsedOctets) {
        let size = octets.count_hosts(size.max(MIN_FLOW_RANGE_SIZE)) as f64;
        let sum_hosts = |hosts: &[HostBursts], get_value: fn(&HostBursts) -> f64| {
            hosts.iter().map(get_value).sum::<f64>()
        };
        let mean = sum_hosts(hosts, |it| it.count) / size;
        let max_count = mean + 5.0 * (mean.sqrt() + 1.0);
        hosts.retain(|it| it.count.max(it.samples / self.max_length) <= max_count);

        let (count, merged_count) =
            (sum_hosts(hosts, |it| it.count), sum_hosts(hosts, |it| it.merged_count));
        let pair_count = count_pairs(count).max(0.0) / size;
        let empty_fraction = (1.0 - 1.0 / size).powf(count);
        self.burst_count += count;
        self.short_count += sum_hosts(hosts, |it| it.short_count);
        self.expected_single_count += count * empty_fraction;
        self.pairs.add_part(Statistic {
            observed: sum_hosts(hosts, |it| count_pairs(it.count))
                - merged_count * self.length_variance / 2.0,
            expected: pair_count,
            variance: pair_count,
            max_bias: MAX_MERGED_ERROR * merged_count.min(2.0 * pair_count),
        });
        self.hosts.add_part(Statistic {
            observed: sum_hosts(hosts, |it| it.count.min(1.0)),
            expected: size * (1.0 - empty_fraction),
            // The variance of the number of empty addresses peaks at a tenth of all.
            variance: pair_count.min(size * empty_fraction.min(0.1)),
            max_bias: MAX_MERGED_ERROR * merged_count * empty_fraction,
        });
        let [single_count, double_count] = [1.0, 2.0]
            .map(|count| hosts.iter().filter(|it| it.count.round() == count).count() as f64);
        let zero_count = (size - sum_hosts(hosts, |it| it.count.round().min(1.0))).max(0.0) + 1.0;
        let expected = count_pairs(single_count) / zero_count;
        let unused_count = (MAX_UNUSED_FRACTION * size).min(MAX_UNUSED_ZERO_FRACTION * zero_count);
        self.doubles.add_part(Statistic {
            observed: double_count,
            expected,
            variance: expected
                + expected.powi(2) * (4.0 / single_count.max(1.0) + 1.0 / zero_count),
            max_bias: expected * unused_count / (zero_count - unused_count),
        });
        let samples = sum_hosts(hosts, |it| it.samples);
        self.samples += samples;
        self.squared_deviations +=
            sum_hosts(hosts, |it| it.samples.powi(2)) - samples.powi(2) / size;
    }

    /// `span` covers all the bursts.
    fn is_random(&self, span: Span) -> bool {
        let Statistic { observed, expected, variance, max_bias } = self.doubles;
        let max_error = MAX_DEVIATIONS * variance.sqrt();
        let [max_count, refuting_count] =
            DOUBLE_FACTORS.map(|factor| factor * expected + max_error);
        let has_random_doubles = expected >= MIN_EXPECTED_PAIR_COUNT.max(2.0 * max_error)
            && (expected - max_error..=max_count.max(expected + max_bias + max_error))
                .contains(&observed);
        let has_random_pairs = self.pairs.is_plausible()
            && self.hosts.is_plausible()
            && observed <= refuting_count + MIN_EXPECTED_PAIR_COUNT;
        let is_sparse_pulse = span.oldest - span.newest <= TICKS_PER_EPOCH
            && 2.0 * self.pairs.expected < MIN_PULSE_DENSITY * self.burst_count;
        (self.burst_count >= MIN_BURST_HOST_COUNT as f64 && !is_sparse_pulse)
            && (has_random_pairs || has_random_doubles)
            && self.squared_deviations >= MIN_DISPERSION * self.samples
    }
}
