//! Telling a flood of a region from its daily rise, which can exceed the baseline by a threshold too.
//!
//! Only a sudden rise starts an alert. It lasts while the traffic exceeds the *ordinary level*, which follows the
//! gradual changes of the total and none of the sudden ones. While a flood varies, the level keeps its last slope,
//! as long as the total reaches new maxima.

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
/// The epochs without a sudden change from which the changes of a flooded region are those of its ordinary traffic.
const MIN_GRADUAL_EPOCH_COUNT: u32 = 12;
/// While a flood varies, the level grows by at most this many thresholds more than the total's maximum.
const MAX_UNSEEN_GROWTH: f32 = 1.0 / 2.0;
/// A daily rise exceeds its baseline by at most this many thresholds, and at most doubles it.
const MAX_BASELINE_LAG: f32 = 4.0;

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
    /// The complete epochs since its last sudden change, and the part of `volume` that they have added.
    gradual_epoch_count: u32,
    gradual_change: Volume,
    /// The highest total since the level last followed it, and the most by which any total has exceeded the level.
    maxima: Option<[Volume; 2]>,
    /// The part of [`Level::ordinary`] that those refute.
    refuted_growth: Volume,
    /// The epochs until no bucket has any of it.
    remaining_epoch_count: u32,
}

impl Level {
    fn new(ordinary: Volume, slope: Volume, epoch: Epoch) -> Self {
        Self { ordinary, slope, epoch, baseline: None, measured_epoch: epoch, flood: None }
    }

    fn get_ordinary(&self) -> Volume {
        self.ordinary - self.flood.as_ref().map_or(Volume::ZERO, |flood| flood.refuted_growth)
    }
}

#[derive(Default)]
pub struct RegionLevels {
    levels: HashMap<TrafficKey, Level>,
    /// Those of the regions without a saved level, until the first close. Release 0.4.0 has saved no level, so it is
    /// taken to be the highest that a daily rise explains.
    restored_baselines: HashMap<TrafficKey, Volume>,
}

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
        let level = self.levels.entry(key).or_insert_with(|| {
            let lag = match self.restored_baselines.get(&key) {
                Some(restored) => restored.combine_with(threshold * MAX_BASELINE_LAG, f32::min),
                None => Volume::ZERO,
            };
            Level::new(baseline + lag, Volume::ZERO, epoch)
        });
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
        let measure_change = |change: Volume| {
            change.combine_with(change * -1.0, f32::max).get_fraction_of(threshold)
        };
        let (has_flood, expected_older) =
            (level.flood.is_some(), level.ordinary - level.slope * older_age);
        if let Some(flood) = &mut level.flood {
            if !is_incomplete {
                let change = older - flood.volume - expected_older;
                (flood.gradual_epoch_count, flood.gradual_change) =
                    match measure_change(change) * older_age <= 1.0 {
                        true => (
                            flood.gradual_epoch_count.saturating_add(1),
                            flood.gradual_change + change,
                        ),
                        false => (0, Volume::ZERO),
                    };
                if flood.gradual_epoch_count >= MIN_GRADUAL_EPOCH_COUNT {
                    let change = std::mem::take(&mut flood.gradual_change);
                    let weight = match flood.gradual_epoch_count {
                        MIN_GRADUAL_EPOCH_COUNT => 1.0 / MIN_GRADUAL_EPOCH_COUNT as f32,
                        _ => SLOPE_WEIGHT,
                    };
                    level.slope = limit_change(level.slope + change * weight);
                    level.ordinary = expected_older + change + level.slope * older_age
                        - std::mem::take(&mut flood.refuted_growth);
                }
                let volumes = [peak, peak - level.ordinary];
                let maxima = flood.maxima.unwrap_or(volumes);
                let [max_total, max_excess] =
                    [0, 1].map(|index| maxima[index].combine_with(volumes[index], f32::max));
                flood.maxima = Some([max_total, max_excess]);
                if flood.gradual_epoch_count < MIN_GRADUAL_EPOCH_COUNT {
                    let max_ordinary = max_total - max_excess + threshold * MAX_UNSEEN_GROWTH;
                    flood.refuted_growth =
                        (level.ordinary - max_ordinary).combine_with(Volume::ZERO, f32::max);
                } else if measure_change(peak - older - level.slope * older_age) < MAX_UNSEEN_GROWTH
                {
                    // The newer buckets have no sudden change either.
                    flood.maxima = None;
                }
                flood.volume = older - (level.ordinary - level.slope * older_age);
                level.measured_epoch = epoch;
            }
            // Once the alert has expired, the rest of the excess is an error of the level.
            let is_expiring =
                flood.remaining_epoch_count + rules.flood_window_epochs == rules.bucket_count + 1;
            let excess = peak - level.ordinary + flood.refuted_growth;
            if is_expiring && !is_incomplete && !is_reached(excess) {
                let change = excess.combine_with(Volume::ZERO, f32::max)
                    - std::mem::take(&mut flood.refuted_growth);
                (level.ordinary, flood.volume) = (level.ordinary + change, flood.volume - change);
                flood.maxima = None;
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
            if is_incomplete { older.combine_with(level.get_ordinary(), f32::max) } else { older };
        is_reached(peak - reference) || (has_flood && is_reached(peak - level.get_ordinary()))
    }

    /// States that `key` has an alert in the epoch of its last update.
    pub fn record_flood(&mut self, key: TrafficKey, rules: &Rules) {
        if let Some(level) = self.levels.get_mut(&key) {
            let new_flood = Flood {
                min_ordinary: level.ordinary,
                volume: Volume::ZERO,
                // The older buckets do not have the flood yet.
                gradual_epoch_count: MIN_GRADUAL_EPOCH_COUNT,
                gradual_change: Volume::ZERO,
                maxima: None,
                refuted_growth: Volume::ZERO,
                remaining_epoch_count: 0,
            };
            level.flood.get_or_insert(new_flood).remaining_epoch_count = rules.bucket_count + 1;
        }
    }

    /// Forgets the regions without an update in `epoch`.
    pub fn retain_epoch(&mut self, epoch: Epoch) {
        self.levels.retain(|_, level| level.epoch == epoch);
        self.restored_baselines = HashMap::default();
    }

    pub fn save_levels(&self) -> impl Iterator<Item = SavedBaseline> {
        let levels = self.levels.iter().filter(|(_, level)| level.ordinary.packets > 0.0);
        levels.map(|(key, level)| SavedBaseline {
            key: key.to_level(),
            baseline: level.get_ordinary(),
            initial: Some(level.slope),
        })
    }

    /// Moves the results of [`Self::save_levels`] out of `saved`. They are as of `epoch`.
    pub fn restore_levels(&mut self, saved: &mut Vec<SavedBaseline>, epoch: Epoch) {
        saved.retain(|it| {
            let region = it.key.find_level_region();
            let level = Level::new(it.baseline, it.initial.unwrap_or_default(), epoch);
            self.levels.extend(region.map(|key| (key, level)));
            region.is_none()
        });
        let lacks_level =
            |it: &&SavedBaseline| it.key.is_whole_region() && !self.levels.contains_key(&it.key);
        self.restored_baselines =
            saved.iter().filter(lacks_level).map(|it| (it.key, it.baseline)).collect();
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

#[cfg(test)]
mod tests {
    use sodalis_protocol::DetectionSettings;
    use sodalis_sketch::Vector;

    use super::*;
    use crate::flood::buckets::Span;
    use crate::flood::destinations::Surge;
    use crate::flood::regions::compute_min_rise;
    use crate::flood::traffic_key::Destination;
    use crate::settings::MemberPolicy;

    /// Returns the first epoch with an alert after the restore of a `baseline` without a level. The traffic starts at
    /// `first_rate`, and rises by 0.055 in each epoch. All rates are in thresholds.
    fn find_alert_after_upgrade(baseline: f32, first_rate: f32) -> Option<u64> {
        let rules = Rules::new(&DetectionSettings::default(), &MemberPolicy::default(), 10);
        let threshold = rules.lowest_flood_threshold;
        let (baseline, key) =
            (threshold * baseline, TrafficKey::new(Destination::Region(1), Some(Vector::Syn)));
        let (mut levels, mut buckets) = (RegionLevels::default(), Buckets::default());
        levels.restore_levels(&mut vec![SavedBaseline { key, baseline, initial: None }], Epoch(0));
        let surge = Surge {
            excess: threshold,
            threshold,
            noise_factor: 1.0,
            sum_noise: 0.0,
            initial_packets: None,
            trusts_warm_up: true,
            rejected_packets: 0.0,
            main_address: 0,
        };
        (1..40).find(|&index| {
            buckets.open_epoch(rules.bucket_count as usize).for_each(drop);
            let volume = threshold * (first_rate + 0.055 * index as f32);
            buckets.add_volume(volume, Span { newest: 0, oldest: 1 }, true);
            let is_incomplete = index <= rules.bucket_count.into();
            let traffic = RegionTraffic { buckets: &buckets, baseline, threshold, is_incomplete };
            let min_rise = Some(compute_min_rise(&surge, 1000.0));
            let has_alert = levels.update_level(
                (key, Epoch(index)),
                traffic,
                &Buckets::default(),
                min_rise,
                &rules,
            );
            levels.retain_epoch(Epoch(index));
            has_alert
        })
    }

    #[test]
    fn window_without_levels_turns_no_daily_rise_into_a_flood() {
        assert_eq!(find_alert_after_upgrade(2.4, 4.3), None);
        assert_eq!(find_alert_after_upgrade(10.0, 12.5), None);
        assert_eq!(find_alert_after_upgrade(0.1, 1.6), Some(1));
        assert_eq!(find_alert_after_upgrade(10.0, 15.5), Some(1));
    }
}
