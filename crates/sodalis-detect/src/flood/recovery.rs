//! Restoring the part of a baseline that the outage of a feed has removed.
//!
//! A silent feed may be gone for good, so the baselines fall, and a new feed's warm-up takes its traffic for that of
//! the silent one. If it returns, each baseline rises again by that feed's own rate, but no higher than it would have
//! been without the outage. A flood on that feed cannot raise it further.

use super::buckets::{Buckets, Volume};
use super::feeds::{FeedReturn, MAX_SILENCE_SECONDS};
use crate::settings::Rules;

#[derive(Default)]
pub struct BaselineRecovery {
    /// The highest baseline in the current and in the previous period of [`MAX_SILENCE_SECONDS`].
    max_baselines: [Volume; 2],
    period_epoch_count: u32,
    /// The highest baseline before the latest warm-up.
    warm_up_baseline: Volume,
    /// The sum of that and the warm-up's traffic, and the epochs for which a feed that was silent then can return.
    joint_baseline: (Volume, u32),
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
    /// [`FeedReturn::has_new_peer`] of any record in the last epoch with one, and whether that is the open epoch.
    has_new_peer: bool,
    has_arrivals: bool,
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
    pub fn get_returned_buckets(&mut self, feed_return: FeedReturn, rules: &Rules) -> &mut Buckets {
        let returned = self.returned.get_or_insert_default();
        returned.has_new_peer &= std::mem::replace(&mut returned.has_arrivals, true);
        returned.has_new_peer |= feed_return.has_new_peer;
        returned.remaining_epoch_count = rules.bucket_count + 1;
        &mut returned.buckets
    }

    /// Returns whether the buckets have the outage of a feed that has returned.
    pub fn has_returned_feed(&self) -> bool {
        self.returned.is_some()
    }

    /// Returns the limit of the baseline at the return of a feed, which may have `has_new_peer`.
    pub fn get_limit(&self, has_new_peer: bool) -> Volume {
        let joint_baseline = if has_new_peer { self.joint_baseline.0 } else { Volume::ZERO };
        self.max_baselines.iter().fold(joint_baseline, |max, &it| max.combine_with(it, f32::max))
    }

    /// The inverse of [`Self::get_limit`] for both values. `warm_up_baseline` lacks the traffic of an unfinished warm-up.
    pub fn from_limits(
        [max_baseline, joint_baseline]: [Volume; 2],
        warm_up_baseline: Volume,
        rules: &Rules,
    ) -> Self {
        Self {
            max_baselines: [Volume::ZERO, max_baseline],
            warm_up_baseline,
            joint_baseline: (joint_baseline, count_silence_epochs(rules)),
            ..Self::default()
        }
    }

    /// Returns what the open epoch adds to `baseline`. It is negative if the new peer has turned out to be silent.
    pub fn compute_rise(&self, baseline: Volume) -> Volume {
        let Some(returned) = &self.returned else { return Volume::ZERO };
        let (rate, fall) = (returned.get_rate(), self.get_limit(returned.has_new_peer) - baseline);
        (rate - returned.added)
            .combine_with(fall, f32::min)
            .combine_with(returned.added * -1.0, f32::max)
    }

    /// Adds the open epoch's rise to `baseline`, before that follows the complete buckets. `warm_up` is
    /// the traffic of new feeds, if it counts as ordinary.
    pub fn open_epoch(
        &mut self,
        baseline: &mut Volume,
        warm_up: Option<Volume>,
        bucket_count: usize,
        rules: &Rules,
    ) {
        self.joint_baseline = match (warm_up, self.joint_baseline) {
            (Some(volume), (joint_baseline, _)) => (
                (self.warm_up_baseline + volume).combine_with(joint_baseline, f32::max),
                count_silence_epochs(rules),
            ),
            (None, (joint_baseline, epoch_count @ 1..)) => (joint_baseline, epoch_count - 1),
            (None, _) => Default::default(),
        };
        let rise = self.compute_rise(*baseline);
        *baseline += rise;
        self.returned.take_if(|returned| {
            (returned.rate, returned.added) = (returned.get_rate(), returned.added + rise);
            returned.buckets.open_epoch(bucket_count).for_each(drop);
            returned.has_arrivals = false;
            returned.remaining_epoch_count -= 1;
            returned.remaining_epoch_count == 0
        });
        let returned = self.returned.as_ref().filter(|it| it.has_new_peer);
        let certain_baseline = *baseline - returned.map_or(Volume::ZERO, |it| it.added);
        self.period_epoch_count += 1;
        if self.period_epoch_count > count_silence_epochs(rules) {
            (self.max_baselines, self.period_epoch_count) =
                ([certain_baseline, self.max_baselines[0]], 0);
        }
        self.max_baselines[0] = self.max_baselines[0].combine_with(certain_baseline, f32::max);
        if warm_up.is_none() {
            self.warm_up_baseline = self.get_limit(false);
        }
    }
}

fn count_silence_epochs(rules: &Rules) -> u32 {
    MAX_SILENCE_SECONDS as u32 / rules.epoch_seconds
}
