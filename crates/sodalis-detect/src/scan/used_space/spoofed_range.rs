//! The attempts that randomly spoofed sources give each host of a range.

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use crate::address::AddressFamily;
use crate::scan::noise::{Depth, SOURCES_PER_ZONE, compute_host_floor, get_zone};

const SAMPLES_PER_SOURCE: usize = 16;
/// Noise that gives some host enough attempts has hit most hosts, so a zone with fewer hits among one
/// host of each source has none.
const MIN_HIT_COUNT: usize = 3;
/// The hosts that are compared with each other: an IPv4 /27.
const MIN_RANGE_SIZE: usize = 32;
/// The hosts of the smallest spoofed range that is recognized: an IPv4 /24. Real scanners fill smaller ones.
const MIN_SPOOFED_HOST_COUNT: usize = 256;
/// The attempts of three quarters of a range's hosts from which it is spoofed. Ordinary clients have fewer.
const MIN_RANGE_ATTEMPT_COUNT: usize = 2;
/// The fewest sources that show each other's noise: an IPv4 /21.
const MIN_RANGE_SOURCE_COUNT: usize = 8;

/// Compares hosts with their neighbours in ranges that may be smaller than a zone.
pub struct RangeFloors<C> {
    count_attempts: C,
    /// The first host of the latest range, its floor, and the depth of its hosts below that.
    latest: Option<(u64, usize, Depth)>,
}

impl<C: Fn(u64) -> usize> RangeFloors<C> {
    pub fn new(count_attempts: C) -> Self {
        Self { count_attempts, latest: None }
    }

    /// Returns the longest prefix to which the attempts of `host` are attributed.
    pub fn find_depth<F: AddressFamily>(&mut self, host: u64) -> Depth {
        let first_host = host - host % MIN_RANGE_SIZE as u64;
        let known = self.latest.filter(|latest| latest.0 == first_host);
        let (_, floor, depth) = known.unwrap_or_else(|| {
            let (floor, host_bits) = (self.compute_floor::<F>(first_host), 2 * F::LEVEL_BITS);
            let sources = (get_zone::<F>(host) * SOURCES_PER_ZONE as u64..).take(SOURCES_PER_ZONE);
            let ranges =
                sources.map(|source| (source << host_bits) | (first_host % (1 << host_bits)));
            // Where noise is at the limit of being recognized, it is so in only some of the sources.
            let mut noisy_ranges = ranges.clone().filter(|&it| self.compute_floor::<F>(it) > 0);
            let mut filled_ranges = ranges.filter(|&it| self.is_in_filled_range(it));
            let is_wide = floor > 0
                && noisy_ranges.nth(MIN_RANGE_SOURCE_COUNT * 3 / 4 - 1).is_some()
                && filled_ranges.nth(MIN_RANGE_SOURCE_COUNT - 1).is_some();
            (first_host, floor, if is_wide { Depth::Noise } else { Depth::Source })
        });
        self.latest = Some((first_host, floor, depth));
        if (self.count_attempts)(host) >= floor { Depth::Host } else { depth }
    }

    /// Returns whether a quarter of each range among the [`MIN_SPOOFED_HOST_COUNT`] hosts around `host` has attempts.
    fn is_in_filled_range(&self, host: u64) -> bool {
        let first_host = host - host % MIN_SPOOFED_HOST_COUNT as u64;
        (first_host..).take(MIN_SPOOFED_HOST_COUNT).step_by(MIN_RANGE_SIZE).all(|first_host| {
            let hosts = (first_host..).take(MIN_RANGE_SIZE);
            hosts.filter(|&it| (self.count_attempts)(it) > 0).nth(MIN_RANGE_SIZE / 4 - 1).is_some()
        })
    }

    /// Returns the attempts from which a host of the range at `first_host` is not noise.
    fn compute_floor<F: AddressFamily>(&self, first_host: u64) -> usize {
        let (mut counts, mut quiet_count) = ([0; MIN_RANGE_SIZE], 0);
        for (index, count) in counts.iter_mut().enumerate() {
            *count = (self.count_attempts)(first_host + index as u64);
            quiet_count += usize::from(*count < MIN_RANGE_ATTEMPT_COUNT);
            if quiet_count >= MIN_RANGE_SIZE / 4 {
                return 0;
            }
        }
        if !self.is_in_filled_range(first_host) {
            return 0;
        }
        let median = *counts.select_nth_unstable(MIN_RANGE_SIZE / 2).1 as f64;
        // A median is less precise than a mean, and is rounded.
        let standard_error = 1.25 * (median / MIN_RANGE_SIZE as f64).sqrt();
        compute_host_floor::<F>(median + 0.5 + 2.0 * standard_error) as usize
    }
}

/// Returns whether all hosts in the range of `host` have tried the same number of addresses, which random draws would
/// not give. `count_addresses` returns `None` if it is not known exactly.
pub fn has_even_scans(host: u64, count_addresses: impl Fn(u64) -> Option<usize>) -> bool {
    let mut hosts = (host - host % MIN_RANGE_SIZE as u64..).take(MIN_RANGE_SIZE);
    count_addresses(host)
        .is_some_and(|count| count > 1 && hosts.all(|other| count_addresses(other) == Some(count)))
}

/// Returns the attempts from which a host of `zone` is not noise. Noise is the same in all sources of
/// the zone, so it is estimated from the lower quartile of them. The sample follows from `seed`.
pub fn compute_attempt_floor<F: AddressFamily>(
    zone: u64,
    seed: [u64; 4],
    count_attempts: impl Fn(u64) -> usize,
) -> usize {
    let mut rng = StdRng::from_seed(bytemuck::cast(seed));
    let (mut sums, host_bits) = ([0; SOURCES_PER_ZONE], 2 * F::LEVEL_BITS);
    for _ in 0..SAMPLES_PER_SOURCE {
        for (source, sum) in (zone * SOURCES_PER_ZONE as u64..).zip(&mut sums) {
            *sum += count_attempts(source << host_bits | rng.random_range(0..1 << host_bits));
        }
        if sums.iter().filter(|&&sum| sum > 0).count() < MIN_HIT_COUNT {
            return 0;
        }
    }
    sums.sort_unstable();
    let mean = sums[SOURCES_PER_ZONE / 4 - 1] as f64 / SAMPLES_PER_SOURCE as f64;
    let standard_error = (mean / SAMPLES_PER_SOURCE as f64).sqrt();
    compute_host_floor::<F>(mean + 3.0 * standard_error) as usize
}
