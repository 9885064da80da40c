//! Undoing the fall of a baseline during the outage of a feed.
//!
//! A silent feed may be gone for good, so the baselines fall. If it returns, each baseline rises again by that
//! feed's own rate, but no higher than it has recently been. A flood on that feed cannot raise it further.

use super::buckets::{Buckets, Volume};
use super::feeds::MAX_SILENCE_SECONDS;
use crate::settings::Rules;

#[derive(Default)]
pub struct BaselineRecovery {
    /// The highest baseline in the current and in the previous period of [`MAX_SILENCE_SECONDS`].
    max_baselines: [Volume; 2],
    period_epoch_count: u32,
    returned: Option<Box<ReturnedTraffic>>,
}

/// The traffic of the feeds that have just returned.
#[derive(Default)]
struct ReturnedTraffic {
    buckets: Buckets,
    /// Its peak in the closed epochs.
    rate: Volume,
    /// What has been added to the baseline.
    added: Volume,
    /// The epochs until no bucket of the outage can lower the baseline any more.
    remaining_epoch_count: u32,
}

impl ReturnedTraffic {
    fn get_rate(&self) -> Volume {
        self.rate.combine_with(self.buckets.find_peak(), f32::max)
    }
}

impl BaselineRecovery {
    /// Returns the buckets for a record of a feed that has just returned.
    pub fn get_returned_buckets(&mut self, rules: &Rules) -> &mut Buckets {
        let returned = self.returned.get_or_insert_default();
        returned.remaining_epoch_count = rules.bucket_count + 1;
        &mut returned.buckets
    }

    /// Returns whether the buckets have the outage of a feed that has returned.
    pub fn has_returned_feed(&self) -> bool {
        self.returned.is_some()
    }

    pub fn get_max_baseline(&self) -> Volume {
        self.max_baselines[0].combine_with(self.max_baselines[1], f32::max)
    }

    /// Returns what the open epoch adds to `baseline`.
    pub fn compute_rise(&self, baseline: Volume) -> Volume {
        let Some(returned) = &self.returned else { return Volume::ZERO };
        let (rate, fall) = (returned.get_rate(), self.get_max_baseline() - baseline);
        (rate - returned.added).combine_with(fall, f32::min).combine_with(Volume::ZERO, f32::max)
    }

    /// Adds the open epoch's rise to `baseline`, before that follows the complete buckets.
    pub fn open_epoch(&mut self, baseline: &mut Volume, bucket_count: usize, rules: &Rules) {
        let rise = self.compute_rise(*baseline);
        *baseline += rise;
        self.returned.take_if(|returned| {
            (returned.rate, returned.added) = (returned.get_rate(), returned.added + rise);
            returned.buckets.open_epoch(bucket_count).for_each(drop);
            returned.remaining_epoch_count -= 1;
            returned.remaining_epoch_count == 0
        });
        self.period_epoch_count += 1;
        if u64::from(self.period_epoch_count * rules.epoch_seconds) > MAX_SILENCE_SECONDS {
            (self.max_baselines, self.period_epoch_count) = ([*baseline, self.max_baselines[0]], 0);
        }
        self.max_baselines[0] = self.max_baselines[0].combine_with(*baseline, f32::max);
    }
}
