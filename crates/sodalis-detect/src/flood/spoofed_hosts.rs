//! Recognizing a flood that is spoofed within one source, where neighbouring sources give no noise floor.

use crate::address::AddressFamily;
use crate::scan::noise::{Depth, MAX_SPOOFED_RECORD_WEIGHT, Tally, compute_host_floor};
use crate::scan::row::COUNT_SCALE;

/// The fewest hosts of a spoofed range: an IPv4 /27.
const MIN_RANGE_SIZE: usize = 32;
/// A tool may leave out the first and the last address of its range.
const MAX_SKIPPED_HOST_COUNT: usize = 2;
/// The standard errors by which the variance of spoofed counts may exceed their mean.
const MAX_DISPERSION_ERRORS: f64 = 5.0;

/// Attributes the `tallies` of one source to a shorter prefix than their hosts, if their counts are
/// those of addresses that are drawn at random from an aligned range. Hosts that stand out stay.
pub fn mark_spoofed_hosts<F: AddressFamily>(tallies: &mut [Tally]) {
    if tallies.len() + MAX_SKIPPED_HOST_COUNT < MIN_RANGE_SIZE {
        return;
    }
    let is_light = |tally: &Tally| {
        tally.depth == Depth::Host && tally.record_weight <= MAX_SPOOFED_RECORD_WEIGHT
    };
    let mut light = Vec::from_iter(tallies.iter_mut().filter(|tally| is_light(tally)));
    let Some(weight) = light.iter().map(|tally| u64::from(tally.record_weight)).max() else {
        return;
    };
    let count_records = |tally: &Tally| tally.count as f64 / (weight * COUNT_SCALE) as f64;
    let mut counts = Vec::from_iter(light.iter().map(|tally| count_records(tally)));
    let median = *counts.select_nth_unstable_by(light.len() / 2, f64::total_cmp).1;
    let floor = compute_host_floor::<F>(median + 1.0) as f64;
    let range_size =
        ((light[0].host ^ light[light.len() - 1].host) + 1).next_power_of_two() as usize;
    let empty_count = (range_size - light.len()).saturating_sub(MAX_SKIPPED_HOST_COUNT);
    counts.retain(|&count| count < floor);
    let length = (counts.len() + empty_count) as f64;
    let mean = counts.iter().sum::<f64>() / length;
    let variance = counts.iter().map(|count| count * count).sum::<f64>() / length - mean * mean;
    let max_variance = mean * (1.0 + MAX_DISPERSION_ERRORS * (2.0 / length).sqrt());
    if range_size < MIN_RANGE_SIZE || 2 * counts.len() < range_size || variance > max_variance {
        return;
    }
    let depth = if range_size == 1 << (2 * F::LEVEL_BITS) { Depth::Source } else { Depth::Subnet };
    light.retain(|tally| count_records(tally) < floor);
    light.into_iter().for_each(|tally| tally.depth = depth);
}
