//! The attempts that randomly spoofed sources give each host of a zone.

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use crate::address::AddressFamily;
use crate::scan::noise::{SOURCES_PER_ZONE, compute_host_floor};

const SAMPLES_PER_SOURCE: usize = 16;
/// Noise that gives some host enough attempts has hit most hosts, so a zone with fewer hits among one
/// host of each source has none.
const MIN_HIT_COUNT: usize = 3;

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
