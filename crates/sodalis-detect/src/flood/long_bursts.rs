//! Finding the real bots beside spoofed bursts by the length of their own bursts.
//!
//! The spoofed bursts above any length are Poisson distributed too, with a lower mean. A bot whose bursts are longer
//! than most of them therefore stands out long before its samples do.

use super::bursts::{Burst, list_bursts};
use super::noise::{
    FALSE_VOTE_PROBABILITY, MAX_BURST_TICKS, MIN_HOST_COUNT, MIN_RANGE_SIZE, RANGE_BITS,
    estimate_poisson_mean,
};
use super::octets::UsedOctets;
use super::row::FloodRow;
use crate::address::AddressFamily;
use crate::scan::noise::compute_poisson_quantile;

/// The lengths that are tried. The first is the median, and each further one is longer by the factor.
const LENGTH_COUNT: i32 = 12;
const LENGTH_FACTOR: f32 = 1.125;
/// The probability that spoofing lets one host pass at one length, and the hosts of the block that must then pass.
/// Spoofing alone reaches the second count in no block.
const TESTS: [(f64, usize); 2] = [(FALSE_VOTE_PROBABILITY / LENGTH_COUNT as f64, 1), (1e-5, 16)];
/// If over one in this many hosts of a range have a burst, too few spoofed ones have exactly one.
const MAX_SPARSE_DIVISOR: usize = 2;

struct HostCount {
    host: u64,
    burst_count: u32,
}

/// Returns the hosts of `block` with more long bursts than its spoofer explains, in ascending order.
pub fn list_repeating_hosts<F: AddressFamily>(
    block: &[FloodRow<F>],
    octets: UsedOctets,
    max_burst_ticks: u32,
) -> Vec<u64> {
    let mut bursts = list_bursts(block, max_burst_ticks);
    bursts.sort_unstable_by_key(|burst| (burst.host, burst.span.newest));
    if bursts.is_empty() {
        return Vec::new();
    }
    let mut lengths = Vec::from_iter(bursts.iter().map(|burst| burst.samples));
    let middle_index = lengths.len() / 2;
    let median = *lengths.select_nth_unstable_by(middle_index, f32::total_cmp).1;

    let mut hosts = Vec::new();
    for step in 0..LENGTH_COUNT {
        let (min_length, old_count) = (median * LENGTH_FACTOR.powi(step), bursts.len());
        bursts.retain(|burst| burst.samples >= min_length);
        if bursts.is_empty() || (step > 0 && bursts.len() == old_count) {
            continue;
        }
        let counts = Vec::from_iter(bursts.chunk_by(|a, b| a.host == b.host).map(count_bursts));
        let sources = list_source_means::<F>(&counts, octets);
        for (probability, min_host_count) in TESTS {
            let passing_hosts = Vec::from_iter(sources.iter().flat_map(|&(counts, mean)| {
                let floor = compute_poisson_quantile(mean.into(), probability).max(2);
                counts.iter().filter(move |it| u64::from(it.burst_count) >= floor)
            }));
            if passing_hosts.len() >= min_host_count {
                hosts.extend(passing_hosts.iter().map(|it| it.host));
            }
        }
    }
    hosts.sort_unstable();
    hosts.dedup();
    hosts
}

/// `bursts` are those of one host, newest first. Adjacent ones count once, because an export can cut a burst.
fn count_bursts(bursts: &[Burst]) -> HostCount {
    let runs = bursts.chunk_by(|a, b| b.span.newest <= a.span.oldest + MAX_BURST_TICKS);
    HostCount { host: bursts[0].host, burst_count: runs.count() as u32 }
}

/// Returns the `counts` of each source, with the highest mean among that source, its zone and the block.
fn list_source_means<F: AddressFamily>(
    counts: &[HostCount],
    octets: UsedOctets,
) -> Vec<(&[HostCount], f32)> {
    let mut ranges = vec![(counts, estimate_mean(counts, octets, true))];
    for shift in [2 * F::LEVEL_BITS + RANGE_BITS, 2 * F::LEVEL_BITS] {
        ranges = Vec::from_iter(ranges.into_iter().flat_map(|(counts, mean)| {
            let parts = counts.chunk_by(move |a, b| a.host >> shift == b.host >> shift);
            parts.map(move |part| (part, mean.max(estimate_mean(part, octets, false))))
        }));
    }
    ranges
}

/// Returns an upper estimate of the spoofed bursts of each host in the smallest aligned range with `counts`. Unless
/// that `is_block`, it is 0 if they are too few to differ from the enclosing range.
fn estimate_mean(counts: &[HostCount], octets: UsedOctets, is_block: bool) -> f32 {
    let varying_bits = counts[0].host ^ counts[counts.len() - 1].host;
    let size = (varying_bits as usize + 1).next_power_of_two().max(MIN_RANGE_SIZE);
    let size = octets.count_hosts(size).max(counts.len());
    if counts.len() * MAX_SPARSE_DIVISOR > size {
        let mut counts = Vec::from_iter(counts.iter().map(|it| it.burst_count as f32));
        return estimate_poisson_mean(&mut counts, size);
    }
    // P(X = 1) / P(X = 0) is the mean, and bots that return add to neither.
    let single_count = counts.iter().filter(|it| it.burst_count == 1).count();
    if single_count < MIN_HOST_COUNT && !is_block {
        return 0.0;
    }
    let max_single_count = ((single_count as f32).sqrt() + 2.0).powi(2);
    max_single_count / (size - counts.len()) as f32
}
