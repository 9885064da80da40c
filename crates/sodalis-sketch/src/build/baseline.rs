//! A member's usual number of votes, which the spare capacity offsets.

use serde::{Deserialize, Serialize};

use super::rank::{CLASS_COUNT, Histogram};
use crate::Level;

/// A baseline is a mean over the member's lifetime, up to this many epochs: 30 days by default.
const MAX_AVERAGED_EPOCH_COUNT: i64 = 1 << 18;
/// The fixed-point value of one vote.
const VOTE_SCALE: i64 = 1 << 28;

/// The baselines of each shard and level. They must stay within the member, and survive a restart.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct CountBaselines {
    /// The shards of IPv4, those of IPv6, and the ports, which have the index of the first level.
    pub(super) shards: Vec<[Baseline; Level::ALL.len()]>,
    pub(super) ipv4_shard_count: usize,
}

impl CountBaselines {
    pub(super) fn has_shard_counts(&self, [ipv4_count, ipv6_count]: [usize; 2]) -> bool {
        (self.ipv4_shard_count, self.shards.len()) == (ipv4_count, ipv4_count + ipv6_count + 1)
    }

    /// Divides each family's baselines evenly among its new shards. Learning them again would give
    /// every prober a known time at which they are empty.
    pub(super) fn redistribute_shards(&self, [ipv4_count, ipv6_count]: [usize; 2]) -> Self {
        let (prefixes, ports) = self.shards.split_at(self.shards.len().saturating_sub(1));
        let (ipv4, ipv6) = prefixes.split_at(self.ipv4_shard_count.min(prefixes.len()));
        let divide_shards = |(old_shards, count): (&[[Baseline; Level::ALL.len()]], usize)| {
            let divide_level =
                |level| Baseline::divide_sum(old_shards.iter().map(|it| &it[level]), count);
            vec![std::array::from_fn(divide_level); count]
        };
        let families = [(ipv4, ipv4_count), (ipv6, ipv6_count), (ports, 1)];
        Self {
            shards: families.into_iter().flat_map(divide_shards).collect(),
            ipv4_shard_count: ipv4_count,
        }
    }
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct Baseline {
    epoch_count: u32,
    /// For each weight class, the mean number of votes in it and all heavier ones.
    cumulative_counts: Vec<i64>,
}

impl Baseline {
    fn divide_sum<'a>(baselines: impl Iterator<Item = &'a Self>, divisor: usize) -> Self {
        let mut part = Self::default();
        for baseline in baselines.filter(|baseline| baseline.epoch_count > 0) {
            part.epoch_count = part.epoch_count.max(baseline.epoch_count);
            part.cumulative_counts.resize(CLASS_COUNT, 0);
            let counts = part.cumulative_counts.iter_mut().zip(&baseline.cumulative_counts);
            counts.for_each(|(sum, count)| *sum += count / divisor as i64);
        }
        part
    }

    pub fn get_cumulative_count(&self, class: usize) -> f64 {
        self.cumulative_counts.get(class).map_or(0.0, |&count| count as f64 / VOTE_SCALE as f64)
    }

    /// A count's distance from the baseline is capped at `max_deviation`, so the rate at which a
    /// prober can move the baseline is low, and independent of the member's own votes.
    pub fn add_epoch(&mut self, histogram: &Histogram, max_deviation: usize) {
        self.epoch_count = self.epoch_count.saturating_add(1);
        self.cumulative_counts.resize(CLASS_COUNT, 0);
        // Later epochs weigh more, because the scan window is not full in the first ones.
        let divisor = ((i64::from(self.epoch_count) + 1) / 2).min(MAX_AVERAGED_EPOCH_COUNT);
        let (max_deviation, mut count) = (max_deviation as i64 * VOTE_SCALE, 0);
        for (mean, &class_count) in self.cumulative_counts.iter_mut().zip(&histogram.0) {
            count += i64::from(class_count) * VOTE_SCALE;
            *mean += (count - *mean).clamp(-max_deviation, max_deviation) / divisor;
        }
    }
}
