//! The records that random spoofing could explain.
//!
//! A spoofed flood draws its sources uniformly from some range, so the records of each prefix in that
//! range are Poisson distributed. The mean is estimated from the prefix's neighbours in its source, in
//! its *zone* of 16 sources, and in its *block* of 256 sources. The highest estimate applies.

use foldhash::HashMap;

use super::buckets::{Span, TICKS_PER_EPOCH};
use super::bursts::{
    are_equal_bursts_random, estimate_slow_burst_ticks, find_random_burst_samples,
};
use super::classify::Purpose;
use super::dropped_records::{DroppedRecords, DroppedSamples};
use super::long_bursts::list_repeating_hosts;
use super::octets::UsedOctets;
use super::row::{FloodRow, FlowKind, split_by_prefix, sum_samples};
use crate::address::AddressFamily;
use crate::scan::noise::{RaisedZones, SOURCES_PER_BLOCK, compute_poisson_quantile};
use crate::scan::row::COUNT_SCALE;

/// The probability that spoofing gives one host a member's vote. If all of IPv4 is spoofed at each of
/// 400 members, three of them then vote for the same host in one window of 1,000.
pub const FALSE_VOTE_PROBABILITY: f64 = 3e-7;
/// The fewest hosts of a range from which its noise is estimated.
pub const MIN_HOST_COUNT: usize = 16;
/// The smallest spoofed range that is recognized: an IPv4 /27.
pub const MIN_RANGE_SIZE: usize = 32;
/// The smallest range whose heavy flows may be spoofed: an IPv4 /24. Real hosts fill smaller ones.
pub const MIN_FLOW_RANGE_SIZE: usize = 256;
/// The fewest sources that show each other's noise: an IPv4 /21.
const MIN_RANGE_SOURCE_COUNT: usize = 8;
/// The most samples of one draw of a source address, unless the records of its block show longer bursts.
const MAX_DRAW_SAMPLES: f32 = 4.0;
/// The fewest hosts of a zone whose heavy records may be bursts. Sparser ones hardly coincide at three members.
pub const MIN_BURST_HOST_COUNT: usize = 32;
/// The longest record of a single burst, unless the records of its block show slower ones.
pub const MAX_BURST_TICKS: u32 = TICKS_PER_EPOCH / 8;
/// The fewest samples of a flow whose ports are its host's own. Chance gives no single host so many draws of one port.
pub const MIN_OWN_FLOW_SAMPLES: f32 = 10.0;
/// The part of a host's samples that such flows must have. The rest may be forged.
const MIN_OWN_FLOW_FRACTION: f32 = 7.0 / 8.0;
/// The most such flows of a host. A spoofer that counts up its addresses and ports has more.
const MAX_OWN_FLOW_COUNT: usize = 8;
/// After a drop, the heaviest one in this many prefixes of a range may be real.
const REAL_PREFIX_DIVISOR: usize = 16;
/// The bits by which a zone is shorter than a source, and a block than a zone.
pub const RANGE_BITS: u32 = 4;

/// Returns the bits of a host that follow its block.
pub fn get_block_shift<F: AddressFamily>() -> u32 {
    2 * F::LEVEL_BITS + 2 * RANGE_BITS
}

/// The samples that a spoofer leaves with one draw of a source address. With fixed ports, a record has all
/// draws of its address.
#[derive(Clone, Copy)]
struct DrawSize {
    typical: f32,
    max: f32,
    /// Whether a draw can leave several records.
    is_divisible: bool,
    /// Whether the records show bursts from random addresses.
    is_burst: bool,
    /// The longest record of one draw.
    max_ticks: u32,
}

/// The draws from which the prefixes of one source are not noise.
#[derive(Clone, Copy)]
pub struct Floors<'a> {
    pub host: f32,
    pub subnet: f32,
    pub source: f32,
    draw_size: DrawSize,
    /// Whether noise hits most hosts.
    is_dense: bool,
    /// Whether a record with more than [`MAX_DRAW_SAMPLES`] reaches every floor.
    has_real_flows: bool,
    /// The result of [`list_repeating_hosts`] for the block. Each of those reaches every floor.
    repeating_hosts: &'a [u64],
}

impl Floors<'_> {
    /// Returns whether `rows` have at least `floor` draws. In sparse noise, one record that has the samples
    /// of so many typical draws suffices.
    pub fn is_reached<F: AddressFamily>(&self, rows: &[FloodRow<F>], floor: f32) -> bool {
        let DrawSize { typical, max, .. } = self.draw_size;
        let is_flow = |row: &FloodRow<F>| {
            row.samples > max && row.samples >= floor * typical && !row.is_folded()
        };
        count_draws(rows, self.draw_size) >= floor
            || (!self.is_dense && rows.iter().any(is_flow))
            || (self.has_real_flows && rows.iter().any(is_heavy_flow))
            || matches!(rows, [first, ..] if self.repeating_hosts.binary_search(&first.get_host()).is_ok()
                && rows[rows.len() - 1].get_host() == first.get_host())
    }

    pub fn get_max_burst_ticks(&self) -> u32 {
        self.draw_size.max_ticks
    }

    /// Returns this source, if noise could give it `min_samples`.
    pub fn measure_rise(&self, min_samples: f32) -> RaisedZones {
        let samples = self.source * self.draw_size.typical;
        let source_count = u64::from(samples > min_samples);
        RaisedZones { source_count, record_count: 0.0, max_floor: samples as u64 * COUNT_SCALE }
    }
}

/// The mean noise records of a host and of a source.
#[derive(Clone, Copy, Default, PartialEq)]
struct Means {
    host: f32,
    source: f32,
}

/// Calls `visit` with the rows and the floors of each source of `rows`, which are sorted by host.
pub fn visit_sources<F: AddressFamily>(
    rows: &[FloodRow<F>],
    dropped_records: &DroppedRecords,
    mut visit: impl FnMut(&[FloodRow<F>], Floors),
) {
    let (source_shift, block_shift) = (2 * F::LEVEL_BITS, get_block_shift::<F>());
    let mut counts = Vec::new();
    for block in split_by_prefix(rows, block_shift) {
        let octets = UsedOctets::from_block(block);
        let draw_size = estimate_draw_size(block, octets);
        let has_small_spoofed_ranges = draw_size.is_burst && octets != UsedOctets::ALL;
        let DroppedSamples { block: block_samples, source: source_samples } =
            dropped_records.get_samples(block[0].get_host() >> block_shift);
        let source_samples = source_samples.max(block_samples / SOURCES_PER_BLOCK as f32);
        // A full table drops the hosts with a single burst, which show the mean of the long ones.
        let repeating_hosts = match draw_size.is_divisible && block_samples == 0.0 {
            true => list_repeating_hosts(block, octets, draw_size.max_ticks),
            false => Vec::new(),
        };
        // Returns the mean of a range of `size` prefixes, which are hosts without their last `shift` bits.
        let mut estimate_mean = |rows: &[FloodRow<F>], shift, size: usize| {
            counts.clear();
            if split_by_prefix(rows, 0).nth(MIN_HOST_COUNT - 1).is_none() {
                return 0.0;
            }
            counts.extend(split_by_prefix(rows, shift).map(|it| count_draws(it, draw_size)));
            let source_count = (size << shift >> source_shift).max(1) as f32;
            let dropped_samples = block_samples.min(source_samples * source_count);
            let size = if shift == 0 { octets.count_hosts(size).max(counts.len()) } else { size };
            estimate_mean_after_drop(&mut counts, size, dropped_samples / draw_size.typical)
        };
        let [host, source] = [0, source_shift].map(|shift| {
            // Too few hosts may remain to show the range of the dropped records.
            let dropped_mean =
                source_samples / draw_size.typical / (1 << (source_shift - shift)) as f32;
            estimate_mean(block, shift, 1 << (block_shift - shift)).max(dropped_mean)
        });
        let block_means = Means { host, source };
        let mut cached = (block_means, compute_floors::<F>(block_means, draw_size));
        for zone in split_by_prefix(block, source_shift + RANGE_BITS) {
            let mut zone_means = block_means;
            if zone.len() >= MIN_HOST_COUNT {
                let zone_host = estimate_mean(zone, 0, 1 << (source_shift + RANGE_BITS));
                let is_dense =
                    split_by_prefix(zone, source_shift).count() >= MIN_RANGE_SOURCE_COUNT;
                let size =
                    if is_dense { measure_range(zone, source_shift) } else { 1 << RANGE_BITS };
                let zone_source = estimate_mean(zone, source_shift, size);
                zone_means = Means { host: host.max(zone_host), source: source.max(zone_source) };
            }
            for rows in split_by_prefix(zone, source_shift) {
                let (mut means, mut has_real_flows) = (zone_means, false);
                if rows.len() >= MIN_HOST_COUNT && !has_even_flows(rows) {
                    let size = measure_range(rows, 0).max(MIN_RANGE_SIZE);
                    let host_count = split_by_prefix(rows, 0).count();
                    means.host = means.host.max(estimate_mean(rows, 0, size));
                    has_real_flows = !has_small_spoofed_ranges
                        && 2 * host_count >= size
                        && is_small_range(rows, zone, size);
                }
                if cached.0 != means {
                    cached = (means, compute_floors::<F>(means, draw_size));
                }
                visit(
                    rows,
                    Floors { has_real_flows, repeating_hosts: &repeating_hosts, ..cached.1 },
                );
            }
        }
    }
}

/// Returns the size of the smallest aligned range with all `rows`, in hosts without their last `shift` bits.
pub fn measure_range<F: AddressFamily>(rows: &[FloodRow<F>], shift: u32) -> usize {
    let varying_bits = (rows[0].get_host() ^ rows[rows.len() - 1].get_host()) >> shift;
    (varying_bits as usize + 1).next_power_of_two()
}

/// Returns the independent draws of a source address that `rows` would take.
fn count_draws<F: AddressFamily>(rows: &[FloodRow<F>], draw_size: DrawSize) -> f32 {
    match draw_size.typical {
        1.0 => sum_samples(rows),
        _ if draw_size.is_divisible => sum_samples(rows) / draw_size.max,
        _ => rows.iter().map(|row| (row.samples / draw_size.max).max(1.0)).sum(),
    }
}

/// The size is above 1 if a spoofer in `block` sends several packets from each address.
fn estimate_draw_size<F: AddressFamily>(block: &[FloodRow<F>], octets: UsedOctets) -> DrawSize {
    // In sparse noise, chance leaves some octets nearly unused.
    let list_octets =
        || [octets].into_iter().chain((octets != UsedOctets::ALL).then_some(UsedOctets::ALL));
    let records = block.iter().filter(|row| !row.is_folded());
    let small = records.map(|row| row.samples).filter(|&it| it <= MAX_DRAW_SAMPLES);
    let (count, sum) = small.fold((0, 0.0), |(count, sum), samples| (count + 1, sum + samples));
    let create_burst_size = |samples, is_divisible, max_ticks| DrawSize {
        typical: samples,
        max: samples,
        is_divisible,
        is_burst: true,
        max_ticks,
    };
    if 2 * count < block.len()
        && let Some(samples) = find_burst_samples(block)
        && list_octets().any(|it| are_equal_bursts_random(block, samples, it))
    {
        return create_burst_size(samples, false, MAX_BURST_TICKS);
    }
    let find_burst_size = |max_ticks| {
        let samples = list_octets().find_map(|it| find_random_burst_samples(block, it, max_ticks));
        Some(create_burst_size(samples?, true, max_ticks))
    };
    if let Some(size) = estimate_slow_burst_ticks(block)
        .into_iter()
        .chain([MAX_BURST_TICKS])
        .find_map(find_burst_size)
    {
        return size;
    }
    // The mean, less about one standard error.
    let mean = (sum - (count as f32).sqrt()) / count as f32;
    let typical = if count < MIN_HOST_COUNT { 1.0 } else { mean.round().max(1.0) };
    DrawSize {
        typical,
        max: MAX_DRAW_SAMPLES,
        is_divisible: false,
        is_burst: false,
        max_ticks: MAX_BURST_TICKS,
    }
}

/// Returns the samples of a burst, if the heavy records of `block` have different multiples of them, and those
/// with only one burst are short.
fn find_burst_samples<F: AddressFamily>(block: &[FloodRow<F>]) -> Option<f32> {
    let compute_gcd = |mut divisor: u32, mut remainder: u32| {
        while remainder > 0 {
            (divisor, remainder) = (remainder, divisor % remainder);
        }
        divisor
    };
    let mut heavy = block.iter().filter(|row| row.samples > MAX_DRAW_SAMPLES);
    let samples = heavy.clone().map(|row| row.samples as u32).fold(0, compute_gcd) as f32;
    let is_short = |row: &FloodRow<F>| {
        row.get_span().oldest - row.get_span().newest <= MAX_BURST_TICKS || row.is_folded()
    };
    let is_dense = |zone| split_by_prefix(zone, 0).nth(MIN_BURST_HOST_COUNT - 1).is_some();
    (samples > 1.0
        && heavy.clone().filter(|row| row.samples == samples).all(is_short)
        && heavy.any(|row| row.samples > samples)
        && split_by_prefix(block, 2 * F::LEVEL_BITS + RANGE_BITS).any(is_dense))
    .then_some(samples)
}

/// Returns whether the hosts of `rows` have heavy flows whose samples differ less than random draws would.
fn has_even_flows<F: AddressFamily>(rows: &[FloodRow<F>]) -> bool {
    let (min, max) = (split_by_prefix(rows, 0).map(sum_samples))
        .fold((f32::INFINITY, 0_f32), |(min, max), it| (min.min(it), max.max(it)));
    max - min <= min.sqrt() && rows.iter().all(is_heavy_flow)
}

/// Returns the hosts of one source whose `rows` are a few flows that outlast `max_burst_ticks`, with ports that no other
/// host uses, in ascending order. A spoofer's fixed ports are shared by all its addresses, and its random ports do not recur.
pub fn list_hosts_with_own_ports<F: AddressFamily>(
    rows: &[FloodRow<F>],
    max_burst_ticks: u32,
) -> Vec<u64> {
    if split_by_prefix(rows, 0).nth(MIN_HOST_COUNT - 1).is_none() {
        return Vec::new();
    }
    let get_ports = |row: &FloodRow<F>| (row.source_port, row.port);
    let mut sorted_rows = rows.to_vec();
    sorted_rows.sort_unstable_by_key(get_ports);
    let mut totals = HashMap::<_, (usize, f32)>::default();
    for flow in sorted_rows.chunk_by(|a, b| get_ports(a) == get_ports(b)) {
        let (host, samples) = (flow[0].get_host(), sum_samples(flow));
        let span = flow.iter().map(FloodRow::get_span).reduce(Span::extend_to);
        if samples >= MIN_OWN_FLOW_SAMPLES
            && span.is_some_and(|it| it.oldest - it.newest > max_burst_ticks)
            && flow.iter().all(|row| row.get_host() == host && row.flow_kind != FlowKind::Folded)
        {
            let (flow_count, flow_samples) = totals.entry(host).or_default();
            (*flow_count, *flow_samples) = (*flow_count + 1, *flow_samples + samples);
        }
    }
    let has_own_ports = |rows: &&[FloodRow<F>]| {
        totals.get(&rows[0].get_host()).is_some_and(|&(flow_count, samples)| {
            flow_count <= MAX_OWN_FLOW_COUNT && samples >= MIN_OWN_FLOW_FRACTION * sum_samples(rows)
        })
    };
    split_by_prefix(rows, 0).filter(has_own_ports).map(|rows| rows[0].get_host()).collect()
}

pub fn is_heavy_flow<F: AddressFamily>(row: &FloodRow<F>) -> bool {
    row.samples > MAX_DRAW_SAMPLES && !row.is_folded()
}

/// Returns whether real hosts may fill the range of `size` hosts that has `rows`, which are one source of `zone`.
/// Sampling makes their flows as uneven as random draws.
fn is_small_range<F: AddressFamily>(
    rows: &[FloodRow<F>],
    zone: &[FloodRow<F>],
    size: usize,
) -> bool {
    // Other purposes give a source no vote, so the flood would have none at any level.
    let needs_host_vote = |row: &FloodRow<F>| {
        !matches!(row.purpose, Purpose::Control | Purpose::Amplified) && is_heavy_flow(row)
    };
    let has_dense_sibling = || {
        split_by_prefix(zone, 2 * F::LEVEL_BITS).any(|other| {
            other[0].get_source() == rows[0].get_source() ^ 1
                && split_by_prefix(other, 0).nth(size / 4).is_some()
        })
    };
    size < MIN_FLOW_RANGE_SIZE
        || (size == MIN_FLOW_RANGE_SIZE && rows.iter().any(needs_host_vote) && !has_dense_sibling())
}

/// Returns an upper estimate of the mean of `size` Poisson variables, of which `counts` are not 0.
/// A real sender adds to it no more than a single spoofed record does.
pub fn estimate_poisson_mean(counts: &mut [f32], size: usize) -> f32 {
    // A tool may leave out the first and the last address of its range.
    let mean = if size - counts.len() > 2 {
        // P(X = 0) = exp(-mean).
        -(-(counts.len() as f32) / (size - 2) as f32).ln_1p()
    } else {
        counts.sort_unstable_by(f32::total_cmp);
        let [lower, median, upper] = [1, 2, 3].map(|quarter| counts[counts.len() * quarter / 4]);
        // Poisson counts have an interquartile range of 1.35 standard deviations. Counts that differ
        // much more belong to real senders, unless those would fill several sources.
        let max_range = 1.35 * median.sqrt() * (1.0 + 12.0 / (size as f32).sqrt()) + 2.0;
        match upper - lower {
            range if range <= max_range => median + 1.0,
            range if size > SOURCES_PER_BLOCK => upper + 3.0 * range,
            _ => 0.5,
        }
    };
    mean + 2.0 * (mean / size as f32).sqrt()
}

/// Returns the same if the variables lack `dropped_count` in all. The lowest ones were dropped, so neither the
/// zeros nor the spread of `counts` are those of the noise.
fn estimate_mean_after_drop(counts: &mut [f32], size: usize, dropped_count: f32) -> f32 {
    let retained_mean = estimate_poisson_mean(counts, size);
    if dropped_count == 0.0 {
        return retained_mean;
    }
    // Both are upper estimates. For the first, each dropped draw was the only one of its prefix.
    let filled_fraction = (counts.len() as f32 + dropped_count) / (size - 2) as f32;
    let mean_by_zeros = -(-filled_fraction.min(1.0)).ln_1p();
    let max_count = match counts.len().checked_sub(size.div_ceil(REAL_PREFIX_DIVISOR) + 1) {
        Some(index) => *counts.select_nth_unstable_by(index, f32::total_cmp).1,
        None => 1.0,
    };
    let total = counts.iter().map(|count| count.min(max_count)).sum::<f32>() + dropped_count;
    let mean = mean_by_zeros.min(total / size as f32);
    (mean + 2.0 * (mean / size as f32).sqrt()).max(retained_mean + dropped_count / size as f32)
}

fn compute_floors<F: AddressFamily>(means: Means, draw_size: DrawSize) -> Floors<'static> {
    let subnet_mean = means.host * (1 << F::LEVEL_BITS) as f32;
    let [host, subnet, source] = [means.host, subnet_mean, means.source]
        .map(|mean| compute_poisson_quantile(mean.into(), FALSE_VOTE_PROBABILITY) as f32);
    Floors {
        host,
        subnet,
        source,
        draw_size,
        is_dense: means.host > 1.0,
        has_real_flows: false,
        repeating_hosts: &[],
    }
}
