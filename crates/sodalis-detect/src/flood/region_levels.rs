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

/// The weight of one epoch of a flood in [`Level::slope`].
const SLOPE_WEIGHT: f32 = 1.0 / 8.0;

/// The traffic of one vector to one region in the open epoch.
pub struct RegionTraffic<'a> {
    pub buckets: &'a Buckets,
    /// It includes what the open epoch adds from a warm-up or a returning feed.
    pub baseline: Volume,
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
    /// `ordinary` at the start of a flood, and the complete epochs until no bucket has any of that flood.
    flood: Option<(Volume, u32)>,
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
        RegionTraffic { buckets, baseline, is_incomplete }: RegionTraffic,
        excluded: &Buckets,
        min_rise: Option<MinRise>,
        rules: &Rules,
    ) -> bool {
        let is_reached = |rise| min_rise.is_some_and(|it| it.is_reached_by(rise));
        let peak = buckets.find_peak_without(excluded);
        let [lower_quartile, older] = find_older_quantiles(buckets, excluded, rules);
        let older_age = 0.75 * rules.bucket_count as f32 - 0.5;
        // The buckets also lack the records of an exporter that has paused.
        let is_incomplete = is_incomplete || lower_quartile.packets < baseline.packets / 2.0;

        let level = self.0.entry(key).or_insert(Level::new(baseline, Volume::ZERO, epoch));
        let max_age = MAX_SILENCE_SECONDS / u64::from(rules.epoch_seconds);
        let is_outdated = epoch.0.saturating_sub(level.measured_epoch.0) > max_age;
        let elapsed_count = if is_outdated { 0 } else { epoch.0.saturating_sub(level.epoch.0) };
        let mut growth = level.slope * elapsed_count as f32;
        if let Some(last_baseline) = level.baseline.replace(baseline).filter(|_| is_incomplete) {
            // The baseline has gained the traffic of another exporter.
            growth = growth.combine_with(baseline - last_baseline, f32::max);
        }
        (level.ordinary, level.epoch) = (level.ordinary + growth, epoch);

        let has_flood = level.flood.is_some();
        if let Some((min_ordinary, epoch_count)) = level.flood {
            let change = peak - older;
            if !is_incomplete
                && min_rise.is_some()
                && !is_reached(change)
                && !is_reached(change * -1.0)
            {
                let correction = change * (1.0 / older_age) - level.slope;
                level.ordinary += correction;
                level.slope += correction * SLOPE_WEIGHT;
                level.measured_epoch = epoch;
            }
            level.ordinary = level.ordinary.combine_with(min_ordinary, f32::max);
            let epoch_count = epoch_count.checked_sub(u32::from(!is_incomplete || is_outdated));
            level.flood = epoch_count.map(|count| (min_ordinary, count));
        } else {
            // A baseline lags behind a steady rise by its time constant and the age of the buckets that it takes.
            let lag = (rules.baseline_epochs + rules.bucket_count) as f32 - older_age;
            let slope = (older - baseline).combine_with(Volume::ZERO, f32::max) * (1.0 / lag);
            let ordinary = older + slope * older_age;
            if !is_incomplete || is_outdated || ordinary.packets >= level.ordinary.packets {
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
            let min_ordinary = level.flood.map_or(level.ordinary, |flood| flood.0);
            level.flood = Some((min_ordinary, rules.bucket_count));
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
