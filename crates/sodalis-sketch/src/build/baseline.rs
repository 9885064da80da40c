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
    /// The ports have the index of the first level.
    pub(super) shards: Vec<[Baseline; Level::ALL.len()]>,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct Baseline {
    epoch_count: u32,
    /// For each weight class, the mean number of votes in it and all heavier ones.
    cumulative_counts: Vec<i64>,
}

impl Baseline {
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
