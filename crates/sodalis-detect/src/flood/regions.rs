//! The part of a region's surge that belongs to single prefixes.
//!
//! A region's total includes its prefixes. Only the rest of it can be a flood of the region, and adds
//! to the member's flood rate.

use foldhash::HashMap;

use super::buckets::{Buckets, Volume};
use super::destinations::{Destinations, Surge};
use super::partition::EpochContext;
use super::traffic_key::TrafficKey;
use crate::address::AddressFamily;

/// The samples in an epoch by which a region rises in a flood. The lowest noise factor leaves 1,000, which is
/// about six standard errors of a region with 3,000 samples a second.
const MIN_RISE_SAMPLES: f32 = 1250.0;
const MIN_SAMPLE_NOISE_FACTOR: f32 = 0.8;

/// The traffic above the baselines of the prefixes of one region.
#[derive(Default)]
pub struct PrefixExcess {
    /// The sum over the prefixes with an alert or a higher threshold of their own.
    pub separate: Buckets,
    /// In each epoch, the highest among the other prefixes. One prefix is judged only by its own threshold.
    heaviest: Buckets,
}

impl PrefixExcess {
    /// Returns an entry for each region that surges or has recently had an alert. `has_alert` is whether a prefix
    /// gets one in the open epoch.
    pub fn compute_by_region<F: AddressFamily>(
        destinations: &Destinations,
        has_alert: impl Fn(TrafficKey) -> bool,
        &EpochContext { surges, rules, .. }: &EpochContext<F>,
    ) -> HashMap<TrafficKey, Self> {
        let keys = surges
            .by_key
            .keys()
            .filter(|key| key.is_region())
            .chain(destinations.list_alerted_regions());
        let mut regions = HashMap::from_iter(keys.map(|&key| (key, Self::default())));
        if regions.is_empty() {
            return regions;
        }
        let get_threshold =
            |key: TrafficKey| rules.get_flood_threshold::<F>(key.get_destination()).packets;
        for (key, had_alert) in destinations.list_used_prefixes() {
            let region = key.to_region::<F>();
            let (Some(excess), Some(buckets)) =
                (regions.get_mut(&region), destinations.get_buckets(key))
            else {
                continue;
            };
            let baseline = destinations.get_baseline(key);
            if had_alert || has_alert(key) || get_threshold(key) > get_threshold(region) {
                excess.separate.combine_excess(buckets, baseline, |sum, it| sum + it);
            } else {
                excess.heaviest.combine_excess(buckets, baseline, f32::max);
            }
        }
        regions
    }

    pub fn compute_total(&self) -> Buckets {
        let mut total = self.separate.clone();
        total.merge_buckets(&self.heaviest);
        total
    }
}

/// Returns the lowest excess at which a region with `sampling_interval` is flooded by `surge` alone.
///
/// The sampling error of a large region exceeds the threshold. The allowance for it must not depend on the
/// region's ordinary traffic, because a prober could measure it.
pub fn compute_min_rise(surge: &Surge, sampling_interval: f32) -> MinRise {
    let packets =
        MIN_RISE_SAMPLES * surge.noise_factor.max(MIN_SAMPLE_NOISE_FACTOR) * sampling_interval;
    MinRise { threshold: surge.threshold, packets }
}

/// A volume must reach `threshold` in its packets or bytes, and also have `packets`.
#[derive(Clone, Copy)]
pub struct MinRise {
    threshold: Volume,
    packets: f32,
}

impl MinRise {
    pub fn is_reached_by(self, volume: Volume) -> bool {
        volume.get_fraction_of(self.threshold) >= 1.0 && volume.packets >= self.packets
    }
}
