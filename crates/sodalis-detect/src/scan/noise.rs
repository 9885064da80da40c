//! The noise floor: telling real sources from randomly spoofed ones.
//!
//! A spoofed flood draws its sources uniformly from some range, so the count of each prefix in the
//! range is Poisson distributed, with one mean for all prefixes of a length. The mean is estimated
//! from a prefix's neighbours, which handles a range of any size down to one *zone* of 16 sources.
//! A *block* is 16 zones: an IPv4 /16 or an IPv6 /40. A prefix counts only if noise of that mean
//! is unlikely to explain it.

use std::mem;
use std::ops::{AddAssign, Range};

use crate::address::AddressFamily;
use crate::scan::row::COUNT_SCALE;

pub const SOURCES_PER_ZONE: usize = 16;
const ZONES_PER_BLOCK: usize = 16;
pub const SOURCES_PER_BLOCK: usize = SOURCES_PER_ZONE * ZONES_PER_BLOCK;

/// The noise records from which a member's traffic as a whole counts as spoofed. The floors of a block
/// apply to fewer.
pub const MIN_NOISE_RECORD_COUNT: f64 = 4096.0;
/// The fewest light hosts from which the noise of a block is estimated.
pub const MIN_BLOCK_HOST_COUNT: usize = 16;
/// The fewest hosts from which a zone gets its own limit for a light host.
const MIN_ZONE_HOST_COUNT: usize = 32;
/// The records from which a host stands out from sparse noise.
const LIGHT_RECORD_LIMIT: u64 = 3;
/// The probability that noise gets a given source reported by one member.
const FALSE_VOTE_PROBABILITY: f64 = 1e-6;
/// The noise records for each source from which a source without any is outside the spoofed range.
const MIN_DENSE_RECORD_COUNT: f32 = 4.0;
/// The mean noise records for each host up to which a known scanner's probes are attributed to it.
const MAX_KNOWN_HOST_NOISE: f64 = 0.05;
/// In denser noise, the probability that it keeps a known scanner reported in an epoch without a probe.
const FALSE_ACTIVITY_PROBABILITY: f64 = 1e-3;

/// The longest prefix to which the count of a host is attributed.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Depth {
    Noise,
    Source,
    Subnet,
    Host,
}

/// What the scan window says about a host.
#[derive(Clone, Copy, PartialEq)]
pub enum History {
    New,
    /// It has reached the threshold before.
    Known,
    /// It has returned more often than noise would hit one host.
    Recurring,
}

/// The total of one host under one rule.
#[derive(Clone)]
pub struct Tally {
    pub host: u64,
    /// Probe records, times [`COUNT_SCALE`].
    pub count: u64,
    /// The host's rows in the open epoch, as indices into its block's rows.
    pub rows: Range<u32>,
    pub depth: Depth,
    pub history: History,
    /// Whether the host has `scan_min_service_addresses`, which replace the threshold.
    pub scans_service: bool,
}

impl Tally {
    #[inline]
    pub fn new(host: u64, count: u64, rows: Range<u32>) -> Self {
        Self { host, count, rows, depth: Depth::Host, history: History::New, scans_service: false }
    }

    /// Returns whether noise could explain this host, given that it stays below `limit` records.
    fn is_light(&self, limit: u64) -> bool {
        self.count < limit && self.history == History::New
    }

    pub fn get_row_range(&self) -> Range<usize> {
        self.rows.start as usize..self.rows.end as usize
    }
}

pub fn get_block<F: AddressFamily>(host: u64) -> u64 {
    F::get_source(host) / SOURCES_PER_BLOCK as u64
}

pub fn get_zone<F: AddressFamily>(host: u64) -> u64 {
    F::get_source(host) / SOURCES_PER_ZONE as u64
}

/// Returns the records from which a host is not noise, in a range of `source_count` sources of which
/// noise has hit `host_count` hosts.
pub fn compute_recurrence_floor<F: AddressFamily>(host_count: usize, source_count: usize) -> u64 {
    let fraction = host_count as f64 / (source_count << (2 * F::LEVEL_BITS)) as f64;
    if fraction > 0.5 {
        return u64::MAX;
    }
    compute_host_floor::<F>(-(-fraction).ln_1p())
}

/// Returns the epochs from which a host is not noise, in a range of `source_count` sources of which
/// `host_count` hosts have probes, `single_count` of them in only one epoch. Noise cannot hit some hosts
/// often without hitting others once, so this holds however many recurring hosts the range has.
pub fn compute_epoch_count_floor<F: AddressFamily>(
    host_count: usize,
    single_count: usize,
    source_count: usize,
) -> u64 {
    let hosts_per_source = 1 << (2 * F::LEVEL_BITS);
    let silent_count = (source_count * hosts_per_source).saturating_sub(host_count);
    if silent_count < hosts_per_source {
        return u64::MAX;
    }
    // The mean of a Poisson distribution is P(X = 1) / P(X = 0).
    let max_single_count = single_count as f64 + 3.0 * (1.0 + (single_count as f64).sqrt());
    compute_host_floor::<F>(max_single_count / silent_count as f64)
}

/// Returns the probes from which a source is not noise, if that gives each source `mean` of them.
pub fn compute_source_floor(mean: f64) -> u64 {
    compute_poisson_quantile(mean, FALSE_VOTE_PROBABILITY)
}

/// Returns the records from which a host is not noise, if that gives each host `mean` of them.
pub fn compute_host_floor<F: AddressFamily>(mean: f64) -> u64 {
    compute_poisson_quantile(mean, FALSE_VOTE_PROBABILITY / f64::from(1 << (2 * F::LEVEL_BITS)))
}

/// Returns how many of the sorted `tallies` are light or not the first of their source. A block with
/// fewer than [`MIN_BLOCK_HOST_COUNT`] has no [`Noise`], because none of its zones has the hosts that
/// raise the limit of a light host.
pub fn count_noise_candidates<F: AddressFamily>(tallies: &[Tally]) -> usize {
    const { assert!(SOURCES_PER_ZONE + MIN_BLOCK_HOST_COUNT <= MIN_ZONE_HOST_COUNT) };
    let mut previous_source = None;
    let is_candidate = |tally: &&Tally| {
        let source = F::get_source(tally.host);
        (previous_source.replace(source) == Some(source))
            | tally.is_light(LIGHT_RECORD_LIMIT * COUNT_SCALE)
    };
    tallies.iter().filter(is_candidate).count()
}

fn get_source_index<F: AddressFamily>(tally: &Tally) -> usize {
    F::get_source(tally.host) as usize % SOURCES_PER_BLOCK
}

fn get_zone_index<F: AddressFamily>(tally: &Tally) -> usize {
    get_source_index::<F>(tally) / SOURCES_PER_ZONE
}

/// Returns the index after the last of the sorted `tallies` of each zone of their block.
fn find_zone_ends<F: AddressFamily>(tallies: &[Tally]) -> [usize; ZONES_PER_BLOCK] {
    let mut ends = [0; ZONES_PER_BLOCK];
    for (index, tally) in tallies.iter().enumerate() {
        ends[get_zone_index::<F>(tally)] = index + 1;
    }
    for zone_index in 1..ZONES_PER_BLOCK {
        ends[zone_index] = ends[zone_index].max(ends[zone_index - 1]);
    }
    ends
}

/// The noise in one block.
#[derive(Clone, Copy, Default)]
pub struct Noise {
    /// For each zone, the mean count of a source, divided by [`COUNT_SCALE`].
    means: [f32; ZONES_PER_BLOCK],
}

/// The counts, times [`COUNT_SCALE`], from which a prefix of each length is not noise.
#[derive(Clone, Copy)]
struct Floors {
    source: u64,
    subnet: u64,
    host: u64,
    accepts_known_hosts: bool,
}

/// The zones in which noise raises a threshold.
#[derive(Clone, Copy, Default)]
pub struct RaisedZones {
    pub source_count: u64,
    /// The estimated noise records in those zones.
    pub record_count: f64,
    /// The highest source floor, times [`COUNT_SCALE`].
    pub max_floor: u64,
}

impl RaisedZones {
    pub fn merge_zones(&mut self, other: Self) {
        self.source_count += other.source_count;
        self.record_count += other.record_count;
        self.max_floor = self.max_floor.max(other.max_floor);
    }
}

impl Noise {
    /// Returns the noise of `mean` records for each source.
    pub fn from_uniform_mean(mean: f32) -> Self {
        Self { means: [mean; ZONES_PER_BLOCK] }
    }

    /// Estimates the noise among the `tallies` of one block, which are sorted by host. Hosts and
    /// sources that stand out from their neighbours are left out, so real sources do not add to it.
    pub fn estimate_from_probes<F: AddressFamily>(tallies: &[Tally]) -> Option<Self> {
        if tallies.len() < MIN_BLOCK_HOST_COUNT {
            return None;
        }
        let light_hosts =
            tallies.iter().filter(|tally| tally.is_light(LIGHT_RECORD_LIMIT * COUNT_SCALE));
        if tallies.len() < MIN_ZONE_HOST_COUNT && light_hosts.count() < MIN_BLOCK_HOST_COUNT {
            return None;
        }
        let mut light_counts = [0.0; SOURCES_PER_BLOCK];
        let mut start = 0;
        let zones =
            find_zone_ends::<F>(tallies).map(|end| &tallies[mem::replace(&mut start, end)..end]);
        let light_limits = zones.map(get_light_host_limit::<F>);
        let mut light_host_count = 0;
        for tally in tallies {
            if tally.is_light(light_limits[get_zone_index::<F>(tally)]) {
                let count = tally.count as i64 as f32 / COUNT_SCALE as f32;
                light_counts[get_source_index::<F>(tally)] += count;
                light_host_count += 1;
            }
        }
        if light_host_count < MIN_BLOCK_HOST_COUNT {
            return None;
        }
        let block_mean = compute_trimmed_mean(&light_counts);
        let mut means = [block_mean; ZONES_PER_BLOCK];
        for (zone_index, counts) in light_counts.chunks_mut(SOURCES_PER_ZONE).enumerate() {
            if zones[zone_index].len() >= MIN_BLOCK_HOST_COUNT {
                // The standard error of this median is a third of the standard deviation.
                let median = select_zone_median(counts);
                if median > block_mean + block_mean.sqrt() {
                    means[zone_index] = median + median.sqrt() / 2.0;
                }
            }
        }
        means.iter().any(|&mean| mean > 0.0).then_some(Self { means })
    }

    /// Returns the zones in which noise could reach `threshold`.
    pub fn measure_raised_zones(&self, threshold: u64) -> RaisedZones {
        let mut zones = RaisedZones::default();
        for means in self.means.chunk_by(|a, b| a == b) {
            let max_floor = Self::compute_floor(Self::bound_mean(means[0]), FALSE_VOTE_PROBABILITY);
            if max_floor > threshold {
                let source_count = (means.len() * SOURCES_PER_ZONE) as u64;
                let record_count = f64::from(means[0]) * source_count as f64;
                zones.merge_zones(RaisedZones { source_count, record_count, max_floor });
            }
        }
        zones
    }

    /// Lowers the depth of the `tallies` that noise explains, in the zones where it could reach
    /// `threshold`. Returns those zones. Where a host is unlikely to be hit by noise, a known one
    /// is real whatever its count.
    pub fn mark_noise<F: AddressFamily>(
        &self,
        tallies: &mut [Tally],
        threshold: u64,
    ) -> RaisedZones {
        let zones = self.measure_raised_zones(threshold);
        if zones.source_count > 0 {
            self.apply_floors::<F>(tallies, |mean| {
                let floors =
                    Self::compute_floors::<F>(Self::bound_mean(mean), |mean, prefix_count| {
                        Self::compute_floor(mean, FALSE_VOTE_PROBABILITY / prefix_count)
                    });
                (floors.source > threshold).then_some(floors)
            });
        }
        zones
    }

    /// Marks the known hosts as recurring whose count in the epoch noise is unlikely to explain.
    pub fn mark_active_scanners<F: AddressFamily>(&self, tallies: &mut [Tally]) {
        for tally in tallies.iter_mut().filter(|tally| tally.history == History::Known) {
            let source_mean = Self::bound_mean(self.means[get_zone_index::<F>(tally)]);
            let host_mean = source_mean / f64::from(1 << (2 * F::LEVEL_BITS));
            if host_mean > MAX_KNOWN_HOST_NOISE
                && tally.count >= Self::compute_floor(host_mean, FALSE_ACTIVITY_PROBABILITY)
            {
                tally.history = History::Recurring;
            }
        }
    }

    /// Marks all but a few percent of the noise, in an interval that is a small part of the epoch.
    /// The floors are low, so that a real source passes them with a fraction of its final count.
    pub fn mark_probable_noise<F: AddressFamily>(&self, tallies: &mut [Tally]) {
        self.apply_floors::<F>(tallies, |mean| {
            let mean = f64::from(mean);
            (mean > 0.0).then(|| {
                Self::compute_floors::<F>(mean, |mean, prefix_count| {
                    // The fraction of records in prefixes with more than k is P(X >= k).
                    let retained_fraction = if prefix_count == 1.0 { 0.05 } else { 0.01 };
                    Self::compute_floor(mean, retained_fraction) + COUNT_SCALE
                })
            })
        });
    }

    /// Converts `mean` to records and adds two standard errors.
    fn bound_mean(mean: f32) -> f64 {
        let mean = f64::from(mean);
        mean + 2.0 * (mean / SOURCES_PER_BLOCK as f64).sqrt()
    }

    fn compute_floor(mean: f64, probability: f64) -> u64 {
        compute_poisson_quantile(mean, probability) * COUNT_SCALE
    }

    /// `compute_floor` takes the mean of a prefix and the number of such prefixes in a source.
    fn compute_floors<F: AddressFamily>(
        source_mean: f64,
        compute_floor: impl Fn(f64, f64) -> u64,
    ) -> Floors {
        let subnet_count = f64::from(1 << F::LEVEL_BITS);
        let host_count = subnet_count * subnet_count;
        Floors {
            source: compute_floor(source_mean, 1.0),
            subnet: compute_floor(source_mean / subnet_count, subnet_count),
            host: compute_floor(source_mean / host_count, host_count),
            accepts_known_hosts: source_mean / host_count <= MAX_KNOWN_HOST_NOISE,
        }
    }

    fn apply_floors<F: AddressFamily>(
        &self,
        mut tallies: &mut [Tally],
        compute_floors: impl Fn(f32) -> Option<Floors>,
    ) {
        let mut end_index = 0;
        for means in self.means.chunk_by(|a, b| a == b) {
            end_index += means.len();
            let tally_count =
                tallies.partition_point(|tally| get_zone_index::<F>(tally) < end_index);
            let zones;
            (zones, tallies) = tallies.split_at_mut(tally_count);
            let Some(floors) = compute_floors(means[0]) else { continue };
            for tally in &mut *zones {
                let is_real = tally.count >= floors.host
                    || tally.history == History::Recurring
                    || (floors.accepts_known_hosts && tally.history == History::Known);
                tally.depth = if is_real { Depth::Host } else { Depth::Noise };
            }
            attribute_residuals(zones, F::LEVEL_BITS, floors.subnet, Depth::Subnet);
            attribute_residuals(zones, 2 * F::LEVEL_BITS, floors.source, Depth::Source);
        }
    }
}

impl AddAssign for Noise {
    /// Adds the noise of another interval.
    fn add_assign(&mut self, other: Self) {
        self.means = std::array::from_fn(|index| self.means[index] + other.means[index]);
    }
}

/// Sets the depth of the noise tallies of each prefix in which they add up to `floor`. A prefix is
/// a host without its last `shift` bits.
fn attribute_residuals(tallies: &mut [Tally], shift: u32, floor: u64, depth: Depth) {
    // The running sum avoids a mispredicted branch at the end of each prefix, which is short.
    let (mut prefix, mut start, mut residual) = (u64::MAX, 0, 0);
    for index in 0..tallies.len() {
        let tally = &tallies[index];
        let is_same_prefix = tally.host >> shift == prefix;
        prefix = tally.host >> shift;
        start = if is_same_prefix { start } else { index };
        residual = residual * u64::from(is_same_prefix)
            + tally.count * u64::from(tally.depth == Depth::Noise);
        if residual >= floor {
            tallies[start..=index]
                .iter_mut()
                .for_each(|tally| tally.depth = tally.depth.max(depth));
            start = index + 1;
        }
    }
}

/// Returns the count below which a host of `zone` is consistent with uniform noise.
fn get_light_host_limit<F: AddressFamily>(zone: &[Tally]) -> u64 {
    let mut record_limit = LIGHT_RECORD_LIMIT;
    if zone.len() >= MIN_ZONE_HOST_COUNT {
        let mut counts = [0.0; SOURCES_PER_ZONE];
        for tally in zone {
            counts[get_source_index::<F>(tally) % SOURCES_PER_ZONE] += tally.count as f32;
        }
        let source_mean = f64::from(select_median(&mut counts)) / COUNT_SCALE as f64;
        let host_mean = source_mean / f64::from(1 << (2 * F::LEVEL_BITS));
        record_limit = compute_poisson_quantile(host_mean, 1e-4).max(record_limit);
    }
    record_limit * COUNT_SCALE
}

/// Returns the median of a zone's `counts`, or of the sources with noise if that is dense in half of the zone.
fn select_zone_median(counts: &mut [f32]) -> f32 {
    counts.sort_unstable_by(f32::total_cmp);
    let hit_counts = &counts[counts.partition_point(|&count| count == 0.0)..];
    let median = counts[SOURCES_PER_ZONE / 2];
    if median >= MIN_DENSE_RECORD_COUNT { hit_counts[hit_counts.len() / 2] } else { median }
}

fn select_median(values: &mut [f32]) -> f32 {
    *values.select_nth_unstable_by(values.len() / 2, f32::total_cmp).1
}

/// Returns the mean of the `counts` that are consistent with a robust first estimate.
fn compute_trimmed_mean(counts: &[f32; SOURCES_PER_BLOCK]) -> f32 {
    let empty_count = counts.iter().map(|&count| u32::from(count == 0.0)).sum::<u32>() as usize;
    // P(X = 0) = exp(-mean) is informative while enough sources are empty.
    let first_estimate = if empty_count >= SOURCES_PER_BLOCK / 4 {
        (SOURCES_PER_BLOCK as f32 / empty_count as f32).ln()
    } else {
        select_median(&mut counts.clone()).max(1.0)
    };
    let limit = compute_poisson_quantile(first_estimate.into(), 1e-3) as f32;
    // One sum for each position in a zone, so that the additions are independent.
    let mut sums = [0.0; SOURCES_PER_ZONE];
    for zone in counts.as_chunks::<SOURCES_PER_ZONE>().0 {
        sums = std::array::from_fn(|index| {
            sums[index] + if zone[index] < limit { zone[index] } else { 0.0 }
        });
    }
    let length: u32 = counts.iter().map(|&count| u32::from(count < limit)).sum();
    sums.iter().sum::<f32>() / length.max(1) as f32
}

/// Returns the smallest k with P(X >= k) <= `probability`, for Poisson distributed X.
pub fn compute_poisson_quantile(mean: f64, probability: f64) -> u64 {
    if mean > 500.0 {
        // Bernstein's inequality, where exp(-mean) approaches underflow.
        let exponent = -probability.ln();
        return (mean + (2.0 * mean * exponent).sqrt() + exponent).ceil() as u64;
    }
    let (mut quantile, mut term, mut tail) = (0, (-mean).exp(), 1.0);
    while tail > probability && term > 0.0 {
        tail -= term;
        quantile += 1;
        term *= mean / quantile as f64;
    }
    quantile
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn poisson_quantile_matches_tabulated_tails() {
        assert_eq!(compute_poisson_quantile(0.0, 1e-6), 1);
        // P(X >= 9) = 1.1e-6 and P(X >= 10) = 1.1e-7 for mean 1.
        assert_eq!(compute_poisson_quantile(1.0, 1e-6), 10);
        // P(X >= 15) = 0.083 and P(X >= 16) = 0.049 for mean 10.
        assert_eq!(compute_poisson_quantile(10.0, 0.05), 16);
        let (exact, bound) =
            (compute_poisson_quantile(500.0, 1e-6), compute_poisson_quantile(500.1, 1e-6));
        assert!((exact..exact + 25).contains(&bound), "exact={exact} bound={bound}");
    }
}
