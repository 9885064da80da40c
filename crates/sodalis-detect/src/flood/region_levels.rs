//! Telling a flood of a region from its daily rise, which can exceed the baseline by a threshold too.
//!
//! Only a sudden rise starts an alert. It lasts while the traffic exceeds the *ordinary level*, which follows the
//! gradual changes of the total and none of the sudden ones.

use foldhash::HashMap;
use sodalis_protocol::Epoch;

use super::buckets::{Buckets, Volume};
use super::destinations::SavedBaseline;
use super::feeds::MAX_SILENCE_SECONDS;
use super::regions::MinRise;
use super::traffic_key::TrafficKey;
use crate::settings::Rules;

/// The weight of one epoch in [`Level::slope`].
const SLOPE_WEIGHT: f32 = 1.0 / 8.0;
/// A change of a flooded region by this part of the threshold is a step of the flood.
const MIN_FLOOD_STEP: f32 = 1.0 / 2.0;
/// Each step takes back this part of what the ordinary level has grown in the flood. The errors of many steps would
/// otherwise add up.
const STEP_DECAY: f32 = 1.0 / 16.0;

/// The traffic of one vector to one region in the open epoch.
pub struct RegionTraffic<'a> {
    pub buckets: &'a Buckets,
    /// It includes what the open epoch adds from a warm-up or a returning feed.
    pub baseline: Volume,
    pub threshold: Volume,
    /// Whether a known loss, an outage or a warm-up has left some of `buckets` too low.
    pub is_incomplete: bool,
}

struct Level {
    /// The ordinary traffic in `epoch`, and its growth in an epoch.
    ordinary: Volume,
    slope: Volume,
    epoch: Epoch,
    baseline: Option<Volume>,
    /// The last epoch in which `ordinary` followed complete buckets.
    measured_epoch: Epoch,
    flood: Option<Flood>,
}

struct Flood {
    /// [`Level::ordinary`] at its start.
    min_ordinary: Volume,
    /// Its part of the older buckets.
    volume: Volume,
    /// The complete epochs since its start, and those until no bucket has any of it.
    age: u32,
    remaining_epoch_count: u32,
}

impl Level {
    fn new(ordinary: Volume, slope: Volume, epoch: Epoch) -> Self {
        Self { ordinary, slope, epoch, baseline: None, measured_epoch: epoch, flood: None }
    }
}

#[derive(Default)]
pub struct RegionLevels(HashMap<TrafficKey, Level>);

impl RegionLevels {
    /// Adds the `traffic` of `epoch` without its `excluded` part. Returns whether it has risen suddenly by `min_rise`,
    /// or still exceeds the ordinary level by that after such a rise.
    pub fn update_level(
        &mut self,
        (key, epoch): (TrafficKey, Epoch),
        RegionTraffic { buckets, baseline, threshold, is_incomplete }: RegionTraffic,
        excluded: &Buckets,
        min_rise: Option<MinRise>,
        rules: &Rules,
    ) -> bool {
        let is_reached = |rise| min_rise.is_some_and(|it| it.is_reached_by(rise));
        let peak = buckets.find_peak_without(excluded);
        let [lower_quartile, older] = find_older_quantiles(buckets, excluded, rules);
        let older_age = 0.75 * rules.bucket_count as f32 - 0.5;
        let level = self.0.entry(key).or_insert(Level::new(baseline, Volume::ZERO, epoch));
        // The buckets of a busy region also lack the records of an exporter that has paused. A longer drop is real.
        let has_pause = baseline.get_fraction_of(threshold) >= 1.0
            && lower_quartile.packets < baseline.packets / 2.0
            && epoch.0.saturating_sub(level.measured_epoch.0) <= rules.bucket_count.into();
        let is_known_incomplete = is_incomplete;
        let is_incomplete = is_incomplete || has_pause;
        let max_age = MAX_SILENCE_SECONDS / u64::from(rules.epoch_seconds);
        let is_outdated = epoch.0.saturating_sub(level.measured_epoch.0) > max_age;
        let elapsed_count = if is_outdated { 0 } else { epoch.0.saturating_sub(level.epoch.0) };
        let mut growth = level.slope * elapsed_count as f32;
        if let Some(last_baseline) = level.baseline.replace(baseline).filter(|_| is_incomplete) {
            // The baseline has gained the traffic of another exporter.
            growth = growth.combine_with(baseline - last_baseline, f32::max);
        }
        (level.ordinary, level.epoch) = (level.ordinary + growth, epoch);

        // No faster change counts as a daily rise.
        let limit_change = |change: Volume| {
            change.combine_with(threshold * (1.0 / older_age), |it, max| it.clamp(-max, max))
        };
        let (has_flood, expected_older) =
            (level.flood.is_some(), level.ordinary - level.slope * older_age);
        if let Some(flood) = &mut level.flood {
            if !is_incomplete {
                let change = older - flood.volume - expected_older;
                let step = change.combine_with(change * -1.0, f32::max).get_fraction_of(threshold);
                let is_rise_pending = flood.age < rules.bucket_count;
                if is_rise_pending || step >= MIN_FLOOD_STEP {
                    if !is_rise_pending && is_reached(peak - level.ordinary) {
                        level.ordinary += (flood.min_ordinary - level.ordinary) * STEP_DECAY;
                    }
                    flood.volume = older - (level.ordinary - level.slope * older_age);
                } else {
                    level.slope = limit_change(level.slope + limit_change(change) * SLOPE_WEIGHT);
                    level.ordinary =
                        expected_older + limit_change(change) + level.slope * older_age;
                }
                (flood.age, level.measured_epoch) = (flood.age.saturating_add(1), epoch);
            }
            // Once the alert has expired, the rest of the excess is an error of the level.
            let is_expiring =
                flood.remaining_epoch_count + rules.flood_window_epochs == rules.bucket_count + 1;
            if is_expiring && !is_incomplete && !is_reached(peak - level.ordinary) {
                let rest = (peak - level.ordinary).combine_with(Volume::ZERO, f32::max);
                (level.ordinary, flood.volume) = (level.ordinary + rest, flood.volume - rest);
            }
            level.ordinary = level.ordinary.combine_with(flood.min_ordinary, f32::max);
            flood.remaining_epoch_count -= u32::from(!is_incomplete || is_outdated);
            level.flood.take_if(|flood| flood.remaining_epoch_count == 0);
        } else {
            let slope = match is_incomplete {
                true => level.slope,
                false => {
                    limit_change(level.slope + limit_change(older - expected_older) * SLOPE_WEIGHT)
                }
            };
            let ordinary = older + slope * older_age;
            if !is_incomplete
                || is_outdated
                || (is_known_incomplete && ordinary.packets >= level.ordinary.packets)
            {
                (level.ordinary, level.slope, level.measured_epoch) = (ordinary, slope, epoch);
            }
        }
        let reference =
            if is_incomplete { older.combine_with(level.ordinary, f32::max) } else { older };
        is_reached(peak - reference) || (has_flood && is_reached(peak - level.ordinary))
    }

    /// States that `key` has an alert in the epoch of its last update.
    pub fn record_flood(&mut self, key: TrafficKey, rules: &Rules) {
        if let Some(level) = self.0.get_mut(&key) {
            let new_flood = Flood {
                min_ordinary: level.ordinary,
                volume: Volume::ZERO,
                age: 0,
                remaining_epoch_count: 0,
            };
            level.flood.get_or_insert(new_flood).remaining_epoch_count = rules.bucket_count + 1;
        }
    }

    /// Forgets the regions without an update in `epoch`.
    pub fn retain_epoch(&mut self, epoch: Epoch) {
        self.0.retain(|_, level| level.epoch == epoch);
    }

    pub fn save_levels(&self) -> impl Iterator<Item = SavedBaseline> {
        let levels = self.0.iter().filter(|(_, level)| level.ordinary.packets > 0.0);
        levels.map(|(key, level)| SavedBaseline {
            key: key.to_level(),
            baseline: level.ordinary,
            initial: Some(level.slope),
        })
    }

    /// Moves the results of [`Self::save_levels`] out of `saved`. They are as of `epoch`.
    pub fn restore_levels(&mut self, saved: &mut Vec<SavedBaseline>, epoch: Epoch) {
        saved.retain(|it| {
            let region = it.key.find_level_region();
            let level = Level::new(it.baseline, it.initial.unwrap_or_default(), epoch);
            self.0.extend(region.map(|key| (key, level)));
            region.is_none()
        });
    }
}

/// Returns the lower quartile and the median of the older half of `buckets` without `excluded`.
fn find_older_quantiles(buckets: &Buckets, excluded: &Buckets, rules: &Rules) -> [Volume; 2] {
    let indices = rules.bucket_count as usize / 2..rules.bucket_count as usize;
    let mut totals =
        Vec::from_iter(indices.map(|it| buckets.get_total(it) - excluded.get_total(it)));
    totals.sort_unstable_by(|a, b| a.packets.total_cmp(&b.packets));
    [totals[totals.len() / 4], (totals[(totals.len() - 1) / 2] + totals[totals.len() / 2]) * 0.5]
}
