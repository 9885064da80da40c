//! nfdump multiplies the counters by the sampling interval if it knew one, and does not print the
//! interval. Detection counts sampled packets, so the interval is inferred and divided out.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::net::IpAddr;
use std::num::NonZeroU32;

use crate::FlowRecord;
use crate::bounded_map::BoundedMap;
use crate::decoder::MAX_EXPORTERS;

/// This many distinct pairs of unscaled counters share a divisor with a probability of about
/// 4^-8, and never if one record has a single packet. Equal flows are no evidence.
const MIN_DISTINCT_COUNTERS: usize = 8;
/// The most samplers of one exporter.
const MAX_INTERVAL_COUNT: usize = 16;

/// The distinct packet and byte counts of some rows.
type Counters = BTreeSet<(u64, u64)>;

fn get_counters(record: &FlowRecord) -> Option<(u64, u64)> {
    Some((record.packets.filter(|&packets| packets > 0)?, record.bytes.unwrap_or(0)))
}

fn compute_gcd(first: u64, second: u64) -> u64 {
    if second == 0 { first } else { compute_gcd(second, first % second) }
}

fn compute_common_divisor(counters: &Counters) -> u64 {
    counters
        .iter()
        .fold(0, |divisor, &(packets, bytes)| compute_gcd(compute_gcd(packets, divisor), bytes))
}

/// The latest inferred intervals of each exporter, newest first.
pub(super) struct IntervalInference(BoundedMap<IpAddr, Vec<u64>>);

impl IntervalInference {
    pub fn new() -> Self {
        Self(BoundedMap::new(MAX_EXPORTERS))
    }

    /// Sets the intervals of `records`, which are those of `exporter` in one block of rows.
    ///
    /// A sampler is attached to interfaces, so an input interface's interval is the common divisor
    /// of its counters. One with too few rows gets the exporter's largest interval that divides
    /// them. It fails if the rows of an interface evidently have several.
    pub fn infer_intervals(
        &mut self,
        exporter: IpAddr,
        records: &mut [&mut FlowRecord],
    ) -> Result<(), String> {
        let mut interfaces = BTreeMap::<Option<u32>, Counters>::new();
        for record in &*records {
            interfaces.entry(record.input_interface).or_default().extend(get_counters(record));
        }
        let known = self.0.get_or_insert_with(exporter, Vec::new);
        let all_counters = interfaces.values().flatten().copied().collect();
        for counters in interfaces.values().chain([&all_counters]) {
            if counters.len() >= MIN_DISTINCT_COUNTERS {
                let interval = compute_common_divisor(counters);
                known.retain(|&other| other != interval);
                known.insert(0, interval);
                known.truncate(MAX_INTERVAL_COUNT);
            }
        }
        let (mut intervals, mut sampled_counters) = (BTreeMap::new(), Counters::new());
        for (interface, counters) in interfaces {
            let divisor = compute_common_divisor(&counters);
            let interval = match counters.len() {
                MIN_DISTINCT_COUNTERS.. => divisor,
                _ => {
                    known.iter().copied().filter(|&n| divisor.is_multiple_of(n)).max().unwrap_or(1)
                }
            };
            sampled_counters.extend(
                counters.iter().map(|(packets, bytes)| (packets / interval, bytes / interval)),
            );
            intervals.insert(interface, u32::try_from(interval).ok().filter(|&n| n > 1));
        }
        if has_scaled_rows(&sampled_counters) {
            return Err(format!(
                "exporter {exporter} has several sampling intervals, and nfdump's CSV does not say \
                 which a row has; add the `in` column if they differ by interface, use a pcap or \
                 IPFIX file, or set its `sampling_interval` if it has only one"
            ));
        }
        for record in records {
            record.sampling_interval = intervals[&record.input_interface].and_then(NonZeroU32::new);
        }
        Ok(())
    }
}

/// Returns whether some of `counters` are still multiplied by an interval: many are multiples of a
/// frequent packet count, and few have one packet more than such a multiple.
fn has_scaled_rows(counters: &Counters) -> bool {
    let mut frequencies = BTreeMap::<u64, usize>::new();
    for &(packets, _) in
        counters.iter().filter(|(packets, bytes)| *packets > 1 && bytes % packets == 0)
    {
        *frequencies.entry(packets).or_default() += 1;
    }
    let mut factors = Vec::from_iter(frequencies);
    factors.sort_by_key(|&(_, frequency)| Reverse(frequency));
    factors.iter().take(MAX_INTERVAL_COUNT).any(|&(factor, _)| {
        let (mut scaled_count, mut unscaled_count) = (0, 0);
        for &(packets, bytes) in counters.range((factor, 0)..) {
            match (packets % factor, bytes % factor) {
                (0, 0) => scaled_count += 1,
                (0 | 1, _) => unscaled_count += 1,
                _ => {}
            }
        }
        scaled_count >= MIN_DISTINCT_COUNTERS * (1 + unscaled_count)
    })
}

/// Divides the counters by the record's interval, inferred or configured, so that they are scaled
/// exactly once. Rows from before nfdump learned the interval are not multiples of it.
pub(super) fn undo_scaling(record: &mut FlowRecord) {
    let interval = record.sampling_interval.map_or(1, |interval| interval.get().into());
    if record.packets.is_some_and(|packets| packets.is_multiple_of(interval)) {
        record.packets = record.packets.map(|packets| packets / interval);
        record.bytes = record.bytes.map(|bytes| bytes / interval);
    }
}
