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

/// The traffic above the baselines of the prefixes of one region.
#[derive(Default)]
pub struct PrefixExcess {
    /// The sum over the prefixes with an alert or a higher threshold of their own.
    pub separate: Buckets,
    /// In each epoch, the highest among the other prefixes. One prefix is judged only by its own threshold.
    heaviest: Buckets,
}

impl PrefixExcess {
    /// Returns an entry for each surging region. `has_alert` is whether a prefix gets one in the open epoch.
    pub fn compute_by_region<F: AddressFamily>(
        destinations: &Destinations,
        has_alert: impl Fn(TrafficKey) -> bool,
        &EpochContext { surges, rules, .. }: &EpochContext<F>,
    ) -> HashMap<TrafficKey, Self> {
        let keys = surges.by_key.keys().filter(|key| key.is_region());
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

/// Returns whether the `buckets` of a region without `part` have risen by the threshold of `surge` since
/// their older half. The daily rise of a large region can exceed its baseline by as much, but more slowly.
pub fn has_sudden_rise(
    buckets: &Buckets,
    part: &Buckets,
    surge: &Surge,
    bucket_count: u32,
) -> bool {
    let indices = bucket_count as usize / 2..bucket_count as usize;
    let totals = indices.map(|index| buckets.get_total(index) - part.get_total(index));
    let lowest = totals.reduce(|lowest, it| lowest.combine_with(it, f32::min));
    let rise = buckets.find_peak_without(part) - lowest.unwrap_or(Volume::ZERO);
    rise.get_fraction_of(surge.threshold) >= 1.0
}
