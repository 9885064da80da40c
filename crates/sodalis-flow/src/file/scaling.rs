//! nfdump multiplies the counters by the sampling interval if it knew one, and does not print the
//! interval. Detection counts sampled packets, so the interval is inferred and divided out.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::net::IpAddr;
use std::num::NonZeroU32;

use crate::FlowRecord;
use crate::bounded_map::BoundedMap;
use crate::datagram::MAX_EXPORTERS;
use crate::exporter::MAX_PLAUSIBLE_INTERVAL;

/// This many distinct pairs of unscaled counters share a divisor with a probability of about
/// 4^-8, and never if one record has a single packet. Equal flows are no evidence.
const MIN_DISTINCT_COUNTERS: usize = 8;
/// The most samplers of one exporter.
const MAX_INTERVAL_COUNT: usize = 16;
/// Beyond this ratio of two intervals, [`find_second_sampler`] tells their rows apart.
const MAX_INTERVAL_RATIO: u64 = 16;
/// A common divisor of this size is nfdump's factor, even in a few rows of a sampling exporter.
const MIN_EVIDENT_FACTOR: u64 = 100;
const MAX_POINTS: usize = 65_536;

/// The number of rows with each pair of packet and byte counts.
type Counters = BTreeMap<(u64, u64), u64>;

fn get_counters(record: &FlowRecord) -> Option<(u64, u64)> {
    Some((record.packets.filter(|&packets| packets > 0)?, record.bytes.unwrap_or(0)))
}

fn compute_gcd(first: u64, second: u64) -> u64 {
    if second == 0 { first } else { compute_gcd(second, first % second) }
}

fn compute_common_divisor(counters: &Counters) -> u64 {
    counters
        .keys()
        .fold(0, |divisor, &(packets, bytes)| compute_gcd(compute_gcd(packets, divisor), bytes))
}

/// Where a row was metered. A router attaches one sampler to each such point.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) struct ObservationPoint {
    /// The output interface on egress, and otherwise the input interface.
    pub interface: Option<u32>,
    pub is_egress: bool,
    pub is_reverse: bool,
    pub is_ipv6: bool,
}

/// Returns the interval that `counters` establish: their common divisor, if enough of them differ
/// and one is a single sampled packet. Samplers of 1,000 and 512 share 8, but no row has 8 packets.
fn find_certain_interval(counters: &Counters) -> Option<u64> {
    let divisor = compute_common_divisor(counters);
    let has_single_packet = counters.keys().next()?.0 == divisor;
    (counters.len() >= MIN_DISTINCT_COUNTERS && (has_single_packet || divisor == 1))
        .then_some(divisor)
}

pub(super) struct IntervalInference {
    /// The latest certain intervals of each exporter, newest first.
    exporters: BoundedMap<IpAddr, Vec<u64>>,
    points: BoundedMap<(IpAddr, ObservationPoint), u64>,
}

impl IntervalInference {
    pub fn new() -> Self {
        Self { exporters: BoundedMap::new(MAX_EXPORTERS), points: BoundedMap::new(MAX_POINTS) }
    }

    /// Sets the intervals of `rows`, which are those of `exporter` in one block, and returns the
    /// number of rows whose interval is uncertain. It fails if the rows of one observation point
    /// evidently have several. With a `configured` interval, it finds only nfdump's factors.
    pub fn infer_intervals(
        &mut self,
        exporter: IpAddr,
        configured: Option<NonZeroU32>,
        rows: &mut [(ObservationPoint, &mut FlowRecord)],
    ) -> Result<u64, String> {
        let mut points = BTreeMap::<ObservationPoint, Counters>::new();
        let mut all_counters = Counters::new();
        for (point, record) in &*rows {
            let Some(pair) = get_counters(record) else { continue };
            *points.entry(*point).or_default().entry(pair).or_default() += 1;
            *all_counters.entry(pair).or_default() += 1;
        }
        let known = self.exporters.get_or_insert_with(exporter, Vec::new);
        let mut certain = Vec::from_iter(points.values().filter_map(find_certain_interval));
        // Without any other evidence, the divisor of all rows shows whether they are scaled.
        let is_sampled = known.iter().chain(&certain).any(|&interval| interval > 1);
        certain.extend(find_certain_interval(&all_counters).filter(|&n| n > 1 || !is_sampled));
        for interval in certain {
            known.retain(|&other| other != interval);
            known.insert(0, interval);
            known.truncate(MAX_INTERVAL_COUNT);
        }
        let common_divisor = compute_common_divisor(&all_counters);
        let is_scaled =
            is_sampled || all_counters.len() >= MIN_DISTINCT_COUNTERS && common_divisor > 1;

        let (mut intervals, mut sampled_counters) = (BTreeMap::new(), Counters::new());
        let mut uncertain_count = 0;
        for (point, counters) in points {
            let divisor = compute_common_divisor(&counters);
            let is_divisor = |interval: &u64| divisor.is_multiple_of(*interval);
            let interval = if let Some(interval) = find_certain_interval(&counters) {
                self.points.insert_entry((exporter, point), interval);
                Some(interval)
            } else {
                // The point's earlier interval, or else the largest possible one of the exporter.
                // Enough rows rule out a smaller one than their divisor.
                let earlier = self.points.get_mut(&(exporter, point)).copied();
                (earlier.filter(is_divisor))
                    .or_else(|| known.iter().copied().filter(is_divisor).max())
                    .filter(|&n| n == divisor || counters.len() < MIN_DISTINCT_COUNTERS)
            };
            let is_known = interval.is_some();
            // The divisor gives the right estimate, and the fewest sampled packets that it can.
            let interval = interval.unwrap_or(match configured {
                Some(n) if is_divisor(&n.get().into()) && n.get() > 1 => n.get().into(),
                // Unscaled rows of a sampling exporter have few packets.
                Some(n) if n.get() > 1 && common_divisor >= MIN_EVIDENT_FACTOR => divisor,
                _ if is_scaled || divisor > MAX_PLAUSIBLE_INTERVAL.into() => divisor,
                _ => 1,
            });
            let sampled: Counters = (counters.iter())
                .map(|((packets, bytes), &count)| ((packets / interval, bytes / interval), count))
                .collect();
            if interval > 1 && (!is_known || has_excess_multiples(&sampled)) {
                uncertain_count += counters.values().sum::<u64>();
            }
            sampled_counters.extend(sampled);
            intervals.insert(point, u32::try_from(interval).ok().filter(|&n| n > 1));
        }
        let second_sampler = find_second_sampler(&sampled_counters);
        let second_factor = second_sampler
            .filter(|&(_, size_count)| size_count >= MIN_DISTINCT_COUNTERS)
            .map(|(factor, _)| factor);
        if second_factor.is_some() && configured.is_none() {
            return Err(format!(
                "exporter {exporter} has several sampling intervals, and nfdump's CSV does not say \
                 which a row has; add the `in`, `out` and `dir` columns if they differ by \
                 interface, use a pcap or IPFIX file, or set its `sampling_interval` if it has \
                 only one"
            ));
        }
        for (point, record) in &mut *rows {
            let interval = intervals.get(point).copied().flatten();
            // The other rows date from before nfdump learned the interval.
            let factor = second_factor.and_then(|factor| {
                let factor = factor.checked_mul(interval.unwrap_or(1).into())?;
                u32::try_from(factor).ok().filter(|_| is_multiple(record, factor))
            });
            record.sampling_interval = factor.or(interval).and_then(NonZeroU32::new);
        }
        if configured.is_some() {
            return Ok(0);
        }
        Ok(if second_sampler.is_some() { rows.len() as u64 } else { uncertain_count })
    }
}

/// Returns whether more rows have some small number k of sampled packets than one sampler explains,
/// as when a second has k times its interval. Sampling makes the packet counts a mixture of Poisson
/// distributions, whose row counts satisfy n(k)^2 <= n(k - 1) * n(k + 1) * (k + 1) / k.
fn has_excess_multiples(counters: &Counters) -> bool {
    let list_rows = |packets| counters.range((packets, 0)..(packets + 1, 0));
    // The bounds are about three standard deviations wide.
    let compute_upper_bound = |packets| {
        let count = list_rows(packets).map(|(_, count)| count).sum::<u64>() as f64;
        count + 3.0 * count.sqrt() + 4.0
    };
    (2..=MAX_INTERVAL_RATIO).any(|packets| {
        let list_multiples = || list_rows(packets).filter(|((_, bytes), _)| bytes % packets == 0);
        let count = list_multiples().map(|(_, count)| count).sum::<u64>() as f64;
        let neighbor_product = compute_upper_bound(packets - 1) * compute_upper_bound(packets + 1);
        let max_count = (neighbor_product * (packets + 1) as f64 / packets as f64).sqrt();
        list_multiples().count() >= MIN_DISTINCT_COUNTERS && count - 3.0 * count.sqrt() > max_count
    })
}

/// Tests whether some of `counters` are still multiplied by an interval: many are multiples of a
/// frequent packet count, and few have one packet more than such a multiple. Returns that count, and
/// its number of packet sizes. With only a few, the rows may be the equal flows of one attack.
fn find_second_sampler(counters: &Counters) -> Option<(u64, usize)> {
    let mut frequencies = BTreeMap::<u64, usize>::new();
    for &(packets, _) in
        counters.keys().filter(|(packets, bytes)| *packets > 1 && bytes % packets == 0)
    {
        *frequencies.entry(packets).or_default() += 1;
    }
    let mut factors = Vec::from_iter(frequencies);
    factors.sort_by_key(|&(_, frequency)| Reverse(frequency));
    factors.into_iter().take(MAX_INTERVAL_COUNT).find_map(|(factor, size_count)| {
        let (mut scaled_count, mut unscaled_count) = (0, 0);
        for (&(packets, bytes), _) in counters.range((factor, 0)..) {
            match (packets % factor, bytes % factor) {
                (0, 0) => scaled_count += 1,
                (0 | 1, _) => unscaled_count += 1,
                _ => {}
            }
        }
        (scaled_count >= MIN_DISTINCT_COUNTERS * (1 + unscaled_count))
            .then_some((factor, size_count))
    })
}

fn is_multiple(record: &FlowRecord, factor: u64) -> bool {
    get_counters(record).is_some_and(|(packets, bytes)| {
        packets.is_multiple_of(factor) && bytes.is_multiple_of(factor)
    })
}

/// Divides the counters by the record's interval, inferred or configured, so that they are scaled
/// exactly once. Rows from before nfdump learned the interval are not multiples of it.
pub(super) fn undo_scaling(record: &mut FlowRecord) {
    let interval = record.sampling_interval.map_or(1, |interval| interval.get().into());
    if is_multiple(record, interval) {
        record.packets = record.packets.map(|packets| packets / interval);
        record.bytes = record.bytes.map(|bytes| bytes / interval);
    }
}
