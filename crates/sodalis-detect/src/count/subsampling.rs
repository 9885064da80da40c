//! Shrinking the counts of a flood that a collector's link cannot carry.
//!
//! The records to the busiest destinations are sampled again, as if their exporter had a higher sampling
//! interval. Their estimated rates stay the same. Other destinations keep all their records.

use foldhash::HashMap;
use rand::Rng;

use super::counter::{Counts, FamilyCounts, FamilyObservation};
use crate::address::AddressFamily;
use crate::flood::feeds::FeedRun;

/// The highest factor on a sampling interval.
const MAX_FACTOR: u32 = 1024;

impl Counts {
    /// Keeps about one in `divisor` of the records. The scan rule cannot scale the probes of unused space, so
    /// they take part only if it `includes_probes`. Returns whether it has removed any record.
    pub fn subsample_floods(
        &mut self,
        divisor: usize,
        includes_probes: bool,
        rng: &mut impl Rng,
    ) -> bool {
        let old_byte_count = self.get_byte_count();
        subsample_family(&mut self.ipv4, &mut self.feed_runs, 0, divisor, includes_probes, rng);
        subsample_family(&mut self.ipv6, &mut self.feed_runs, 1, divisor, includes_probes, rng);
        self.get_byte_count() < old_byte_count
    }
}

/// `family_index` is that of `counts` in [`FeedRun::observation_counts`].
fn subsample_family<F: AddressFamily>(
    counts: &mut FamilyCounts<F>,
    runs: &mut [FeedRun],
    family_index: usize,
    divisor: usize,
    includes_probes: bool,
    rng: &mut impl Rng,
) {
    let is_included = |it: &&FamilyObservation<F>| includes_probes || !it.is_unused_space_probe();
    let included = counts.observations.iter().filter(is_included);
    let factors =
        compute_factors(included.map(|it| F::get_destination_prefix(it.destination)), divisor);
    let get_factor =
        |destination| factors.get(&F::get_destination_prefix(destination)).copied().unwrap_or(1);
    let mut observations = std::mem::take(&mut counts.observations).into_iter();
    for run in runs {
        let (mut run_counts, first_index) = (run.observation_counts, counts.observations.len());
        for mut observation in observations.by_ref().take(run_counts[family_index] as usize) {
            let factor = get_factor(observation.destination);
            if observation.sampled_packets < factor && is_included(&&observation) {
                if !rng.random_ratio(observation.sampled_packets, factor) {
                    continue;
                }
                observation.sampled_packets = 1;
                observation.sampling_interval =
                    observation.sampling_interval.saturating_mul(factor);
            }
            counts.observations.push(observation);
        }
        run_counts[family_index] = (counts.observations.len() - first_index) as u32;
        run.observation_counts = run_counts;
    }
    let mut is_sampled = |destination| rng.random_ratio(1, get_factor(destination));
    counts.connections.bare_segments.retain(|segment| is_sampled(segment.destination));
    // Without one of its larger records, a session could look like a short connection.
    counts
        .connections
        .logins
        .retain(|login| login.sampled_packets > 1 || is_sampled(login.endpoints.destination));
}

/// Returns a power of two for each destination prefix, by which its sampling interval rises. The prefixes get
/// equal shares of the records that remain, and leave what they do not need to the others.
fn compute_factors(prefixes: impl Iterator<Item = u64>, divisor: usize) -> HashMap<u64, u32> {
    let mut record_counts = HashMap::<u64, usize>::default();
    prefixes.for_each(|prefix| *record_counts.entry(prefix).or_default() += 1);
    let mut remaining_count = record_counts.values().sum::<usize>() as f64 / divisor.max(1) as f64;
    let mut record_counts = Vec::from_iter(record_counts);
    record_counts.sort_unstable_by_key(|&(prefix, count)| (count, prefix));
    let sharer_counts = (1..=record_counts.len()).rev();
    let compute_factor = |((prefix, count), sharer_count): ((u64, usize), usize)| {
        let share = (remaining_count / sharer_count as f64).min(count as f64);
        remaining_count -= share;
        (prefix, ((count as f64 / share).ceil() as u32).min(MAX_FACTOR).next_power_of_two())
    };
    record_counts.into_iter().zip(sharer_counts).map(compute_factor).collect()
}
