//! The ordinary traffic of each vector to each destination prefix.

use foldhash::HashMap;
use serde::{Deserialize, Serialize};
use sodalis_protocol::Epoch;
use sodalis_sketch::Vector;

use crate::address::AddressFamily;
use crate::destinations::{DestinationKey, Destinations, Packets};
use crate::settings::{Rules, Structure};
use crate::surges::Surges;

/// The first epoch with records may be incomplete, and the second is the first whole one.
const MIN_WARM_UP_EPOCHS: u32 = 2;
/// The longest active timeout of an exporter for which the warm-up waits.
const MAX_WARM_UP_MS: u32 = 120_000;
/// In one time constant, a baseline rises by at most this part of its destination's flood threshold,
/// so a flood that starts slowly still gets above it. A limit that followed the baseline would show it.
const MAX_RISE: f64 = 1.0 / 4.0;
/// The same while the destination is flooded. A lasting change of ordinary traffic needs a rise.
const MAX_FLOODED_RISE: f64 = 1.0 / 64.0;
/// A baseline below this part of the flood threshold is forgotten.
const MIN_BASELINE: f64 = 1e-5;

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Baselines {
    /// Moving averages of the estimated packets in an epoch.
    packets: HashMap<DestinationKey, Packets>,
    /// The sums of [`Packets::sum_used`] over each region.
    region_packets: HashMap<DestinationKey, f64>,
    /// The closed epochs that had records.
    epoch_count: u32,
    last_epoch: Option<Epoch>,
    /// The `epoch_count` at which the warm-up ends, if above [`MIN_WARM_UP_EPOCHS`].
    warm_up_epochs: u32,
}

impl Baselines {
    pub fn get_packets(&self, key: DestinationKey) -> Packets {
        self.packets.get(&key).copied().unwrap_or_default()
    }

    pub fn get_region_packets(&self, region: u64, vector: Vector) -> f64 {
        self.region_packets.get(&(region, vector)).copied().unwrap_or_default()
    }

    /// Returns whether the baselines cannot be relied on in `epoch`, whose totals are
    /// `destinations`: they are new, are stale, or lack flows that had not been exported yet.
    pub fn is_warming_up(&self, epoch: Epoch, destinations: &Destinations, rules: &Rules) -> bool {
        self.is_stale(epoch, rules)
            || self.epoch_count < self.count_warm_up_epochs(destinations, rules)
    }

    fn count_warm_up_epochs(&self, destinations: &Destinations, rules: &Rules) -> u32 {
        let duration_ms = destinations.max_duration_ms.min(MAX_WARM_UP_MS);
        let flow_epochs = duration_ms.div_ceil(rules.epoch_seconds.saturating_mul(1000));
        self.warm_up_epochs.max(MIN_WARM_UP_EPOCHS).max(flow_epochs + 1)
    }

    fn is_stale(&self, epoch: Epoch, rules: &Rules) -> bool {
        let max_gap = 6 * u64::from(rules.baseline_epochs);
        self.last_epoch.is_none_or(|last| epoch.0.abs_diff(last.0) > max_gap)
    }

    /// Moves the baselines towards the `destinations` of `epoch`, which had records.
    pub fn add_epoch<F: AddressFamily>(
        &mut self,
        epoch: Epoch,
        destinations: &Destinations,
        surges: &Surges,
        rules: &Rules,
    ) {
        if self.is_stale(epoch, rules) {
            *self = Self::default();
        }
        self.warm_up_epochs = self.count_warm_up_epochs(destinations, rules);
        (self.epoch_count, self.last_epoch) = (self.epoch_count.saturating_add(1), Some(epoch));
        let threshold = rules.get_lowest_flood_packets();
        if surges.is_warming_up {
            let seeds = destinations
                .list_packets()
                .map(|(key, packets)| (key, packets.scale_by(surges.get_ordinary_fraction(key))));
            self.packets = seeds.collect();
        } else {
            for (key, _) in destinations.list_packets() {
                self.packets.entry(key).or_default();
            }
            // A plain mean, until there are as many epochs as the time constant has.
            let epoch_count = self.epoch_count.saturating_sub(self.warm_up_epochs) + 1;
            let weight = 1.0 / f64::from(epoch_count.min(rules.baseline_epochs));
            for (&key, baseline) in &mut self.packets {
                let max_rise = rules.get_flood_min_packets::<F>(key.0) as f64
                    * if surges.is_flooded(key) { MAX_FLOODED_RISE } else { MAX_RISE };
                for (mean, packets) in baseline.0.iter_mut().zip(destinations.get_packets(key).0) {
                    *mean += weight * (packets - *mean).min(max_rise);
                }
            }
        }
        let max_count = rules.get_budget_bytes(Structure::Destinations)
            / size_of::<(DestinationKey, Packets)>()
            / 2;
        let mut min_packets = MIN_BASELINE * threshold;
        loop {
            self.packets.retain(|_, baseline| baseline.sum_all() >= min_packets);
            if self.packets.len() <= max_count {
                break;
            }
            min_packets *= 4.0;
        }
        self.region_packets.clear();
        for (&(prefix, vector), baseline) in
            self.packets.iter().filter(|(_, baseline)| baseline.sum_used() > 0.0)
        {
            *self.region_packets.entry((prefix >> F::REGION_BITS, vector)).or_default() +=
                baseline.sum_used();
        }
    }
}
