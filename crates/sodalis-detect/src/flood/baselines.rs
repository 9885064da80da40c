//! The ordinary traffic of each vector to each destination prefix.

use foldhash::HashMap;
use serde::{Deserialize, Serialize};
use sodalis_protocol::Epoch;
use sodalis_sketch::Vector;

use crate::address::AddressFamily;
use crate::flood::bursts::BurstHistory;
use crate::flood::destinations::{DestinationKey, DestinationSet, Destinations, Packets};
use crate::flood::feeds::Coverage;
use crate::flood::surges::{REGION_TAG, Surge, Surges};
use crate::settings::{Rules, Structure};

/// In one time constant, a baseline rises by at most this part of its destination's flood threshold,
/// so a flood that starts slowly still gets above it. A limit that followed the baseline would show it.
const MAX_RISE: f64 = 1.0 / 4.0;
/// The same while the destination is flooded. A lasting change of ordinary traffic needs a rise.
const MAX_FLOODED_RISE: f64 = 1.0 / 64.0;
/// The most rise that [`MAX_RISE`] defers to later epochs, in thresholds. Without it, the limit would cut
/// the high epochs of varying traffic and not the low ones, and the baseline would fall behind a permitted rise.
const MAX_DEFERRED_RISE: f64 = 1.0 / 10.0;
/// Traffic that is this part of the threshold below its ceiling has paused.
const MIN_PAUSED_DROP: f64 = 1.0 / 2.0;
/// The rate of paused traffic is forgotten this many times more slowly than it was learned: with a
/// time constant of two days by default.
pub const MEMORY_TIME_CONSTANTS: f64 = 576.0;
/// The most traffic of light senders that is taken to be ordinary without a baseline, in thresholds.
pub const MAX_INITIAL_BASELINE: f64 = 5.0;
/// A baseline below this part of the flood threshold counts only towards its region's.
const MIN_BASELINE: f64 = 1e-5;
/// The epochs for which an attack is taken to continue when the noise on the threshold hides it.
const ATTACK_HOLD_EPOCHS: u32 = 6;

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
struct Baseline {
    /// The moving average of the estimated packets in an epoch.
    mean: Packets,
    /// Up to here `mean` follows ordinary traffic without a limit on its rise.
    ceiling: [f32; 3],
    /// What ordinary traffic would have added to `mean` without that limit.
    deferred_rise: [f32; 3],
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Baselines {
    prefixes: HashMap<DestinationKey, Baseline>,
    /// The sums of [`Packets::sum_used`] over each region, less what they have learned from a carpet bombing.
    region_packets: HashMap<DestinationKey, f64>,
    /// The part of `region_packets` whose prefixes were removed from `prefixes`.
    removed_region_packets: HashMap<DestinationKey, f64>,
    /// The destinations and tagged regions that new heavy senders have flooded, with the remaining [`ATTACK_HOLD_EPOCHS`].
    attacks: HashMap<DestinationKey, u32>,
    pub bursts: BurstHistory,
    /// The whole epochs since the baselines were last stale.
    epoch_count: u32,
    /// The last epoch with records.
    last_epoch: Option<Epoch>,
}

/// What the baselines of a region's prefixes have learned from a carpet bombing. Each is within its own
/// limit, so their sum rises as many times faster as it has prefixes. The region's baseline excludes it.
struct Deduction {
    packets: f64,
    /// The change of that sum in the epoch that is being added.
    sum_rise: f64,
}

impl Deduction {
    /// Returns the deduction that gives the region the limit of a single prefix. It does not grow beyond
    /// the attack, because a region's ordinary traffic can rise much faster than that limit.
    fn get_next_packets(
        &self,
        key: DestinationKey,
        surges: &Surges,
        (rise_weight, fall_weight): (f64, f64),
    ) -> f64 {
        let (max_rise, attack_packets) = surges.find_region_attack(key).map_or((0.0, 0.0), |it| {
            let max_rise =
                MAX_FLOODED_RISE * it.get_nominal_threshold() * f64::from(it.period_epochs);
            (max_rise, it.get_max_attack_packets(key.1))
        });
        let max_packets =
            attack_packets.max(self.packets + fall_weight * (attack_packets - self.packets));
        (self.packets + self.sum_rise - rise_weight * max_rise).min(max_packets).max(0.0)
    }
}

/// [`Baselines`] in version 2 of the saved window.
#[derive(Deserialize)]
pub struct BaselinesV2 {
    packets: HashMap<DestinationKey, Packets>,
    region_packets: HashMap<DestinationKey, f64>,
    epoch_count: u32,
    last_epoch: Option<Epoch>,
    warm_up_epochs: u32,
}

impl BaselinesV2 {
    /// Returns the last epoch, if the warm-up had ended.
    pub fn get_last_warm_epoch(&self) -> Option<Epoch> {
        self.last_epoch.filter(|_| self.epoch_count >= self.warm_up_epochs)
    }
}

impl From<BaselinesV2> for Baselines {
    fn from(saved: BaselinesV2) -> Self {
        let BaselinesV2 { packets, region_packets, epoch_count, last_epoch, .. } = saved;
        let prefixes = packets.into_iter().map(|(key, mean)| (key, Baseline::from_mean(mean)));
        Self {
            prefixes: prefixes.collect(),
            region_packets,
            epoch_count,
            last_epoch,
            ..Self::default()
        }
    }
}

impl Baseline {
    fn from_mean(mean: Packets) -> Self {
        Self { mean, ceiling: mean.0.map(|packets| packets as f32), deferred_rise: [0.0; 3] }
    }

    /// Moves towards `packets`, which has `surge` and the nominal flood `threshold`.
    fn add_packets(
        &mut self,
        packets: Packets,
        surge: Option<&Surge>,
        has_recent_attack: bool,
        threshold: f64,
        weight: f64,
        coverage: Coverage,
    ) {
        let is_flooded = surge.is_some_and(Surge::is_flooded);
        // Between a prober's floods, a deferred rise would show the ordinary traffic's variance.
        let is_attacked = is_flooded || has_recent_attack;
        let max_rise = threshold
            * if is_flooded { MAX_FLOODED_RISE } else { MAX_RISE }
            * surge.map_or(1.0, |surge| surge.period_epochs.into());
        // The epochs between two bursts lower the mean only if they are whole.
        let packets = match surge {
            Some(surge) if coverage != Coverage::Whole => self.mean.add_packets(surge.excess),
            _ => packets,
        };
        let ordinary = packets.remove_packets(surge.map_or(0.0, Surge::sum_new_sender_packets));
        for class in 0..packets.0.len() {
            let (mean, ceiling) = (&mut self.mean.0[class], f64::from(self.ceiling[class]));
            let deferred = if is_attacked { 0.0 } else { f64::from(self.deferred_rise[class]) };
            let limited =
                *mean + (weight * (packets.0[class] - *mean) + deferred).min(weight * max_rise);
            let unlimited = *mean + weight * (ordinary.0[class] - *mean) + deferred;
            let lower_bound = if coverage == Coverage::Whole { 0.0 } else { *mean };
            *mean = limited.max(unlimited.min(ceiling)).max(lower_bound);
            let max_deferred = if is_attacked { 0.0 } else { MAX_DEFERRED_RISE * threshold };
            self.deferred_rise[class] = (unlimited - *mean).clamp(0.0, max_deferred) as f32;
            // Only a pause holds it above the mean for long.
            let fall = if ceiling - packets.0[class] >= MIN_PAUSED_DROP * threshold {
                ceiling / MEMORY_TIME_CONSTANTS
            } else {
                MAX_RISE * threshold
            };
            self.ceiling[class] = mean.max(ceiling - weight * fall) as f32;
        }
    }

    /// Takes the initial `packets` as ordinary, except for the flood that `surge` may be.
    fn add_initial_packets(&mut self, packets: Packets, surge: Option<&Surge>, threshold: f64) {
        if let Some(surge) = surge.filter(|surge| surge.is_flooded()) {
            let max_packets = self.mean.sum_all().max(MAX_INITIAL_BASELINE * threshold);
            let removed = surge.attribution.flood_packets.max(packets.sum_all() - max_packets);
            *self = Self::from_mean(packets.remove_packets(removed));
        } else {
            self.mean = self.mean.select_maximum(packets);
            self.deferred_rise = [0.0; 3];
            self.ceiling =
                std::array::from_fn(|class| self.ceiling[class].max(packets.0[class] as f32));
        }
    }
}

impl Baselines {
    pub fn get_packets(&self, key: DestinationKey) -> Packets {
        self.prefixes.get(&key).map(|baseline| baseline.mean).unwrap_or_default()
    }

    pub fn get_region_packets(&self, region: u64, vector: Vector) -> f64 {
        self.region_packets.get(&(region, vector)).copied().unwrap_or_default()
    }

    /// Returns the whole epochs since the baselines were last stale.
    pub fn get_age(&self) -> u32 {
        self.epoch_count
    }

    pub fn has_recent_attack(&self, key: DestinationKey) -> bool {
        self.attacks.contains_key(&key)
    }

    /// Returns the `destinations` whose attack may continue, or whose region had one recently. Unused
    /// prefixes are treated like used ones, so that no sender can tell them apart by it.
    pub fn find_attacked_destinations<F: AddressFamily>(
        &self,
        destinations: &Destinations,
        surges: &Surges,
        rules: &Rules,
    ) -> DestinationSet {
        let is_attacked = |&key: &DestinationKey| {
            let (region, vector) = get_region_key::<F>(key);
            (self.has_recent_attack(key)
                && surges.find_surge(key).is_some_and(Surge::is_suspicious))
                || (self.has_recent_attack((region | REGION_TAG, vector))
                    && rules.get_flood_min_packets::<F>(key.0)
                        <= rules.get_region_min_packets::<F>(region))
        };
        destinations.list_totals().map(|(key, _)| key).filter(is_attacked).collect()
    }

    /// Returns whether all traffic of `epoch` is initial, because the baselines are absent or old.
    pub fn is_stale(&self, epoch: Epoch, rules: &Rules) -> bool {
        self.last_epoch.is_none_or(|last_epoch| rules.is_stale(last_epoch, epoch))
    }

    /// Returns whether bursts that are `period_epochs` apart have recurred since the first epoch.
    pub fn is_initial_period(&self, period_epochs: u32) -> bool {
        period_epochs > 1 && self.epoch_count <= 2 * period_epochs
    }

    /// Moves the baselines towards the `destinations` of `epoch`, which had records. Unless its
    /// `coverage` is whole, none of them falls.
    pub fn add_epoch<F: AddressFamily>(
        &mut self,
        epoch: Epoch,
        destinations: &Destinations,
        surges: &Surges,
        coverage: Coverage,
        rules: &Rules,
    ) {
        if self.is_stale(epoch, rules) {
            (self.epoch_count, self.attacks, self.bursts) = Default::default();
            self.region_packets = self.sum_regions::<F>();
        }
        self.last_epoch = Some(epoch);
        let mut deductions = self.find_deductions::<F>(surges);
        // A plain mean from the second epoch on, until there are as many as the time constant has.
        let weight = 1.0 / f64::from(self.epoch_count.clamp(1, rules.baseline_epochs));
        let min_weight = 1.0 / f64::from(rules.baseline_epochs);
        let lacks_whole_epoch = self.epoch_count == 0;
        if coverage == Coverage::Whole {
            self.epoch_count = self.epoch_count.saturating_add(1);
            for (key, packets) in &mut self.removed_region_packets {
                if let Some(deduction) = deductions.get_mut(key) {
                    deduction.sum_rise -= weight * *packets;
                }
                *packets *= 1.0 - weight;
            }
        }
        let get_packets =
            |key| surges.find_region_packets(key).unwrap_or(destinations.get_packets(key));
        self.bursts.add_epoch(surges.burst_keys.iter().copied(), get_packets, rules);
        self.attacks.retain(|_, epoch_count| {
            *epoch_count = epoch_count.saturating_sub(1);
            *epoch_count > 0
        });
        self.attacks.extend(surges.list_attacked_keys().map(|key| (key, ATTACK_HOLD_EPOCHS)));
        for (key, _) in destinations.list_packets() {
            self.prefixes.entry(key).or_default();
        }
        for (&key, baseline) in &mut self.prefixes {
            let threshold = rules.get_flood_min_packets::<F>(key.0) as f64;
            let (packets, surge) = (destinations.get_packets(key), surges.find_surge(key));
            let has_recent_attack = self.attacks.contains_key(&key);
            // A partial epoch does not reduce the weight of a young baseline, so recurring faults would
            // repeat its fast rise without end. Only ordinary traffic before the first whole epoch needs it.
            let is_learning = lacks_whole_epoch && !surge.is_some_and(Surge::is_flooded);
            let weight =
                if coverage == Coverage::Whole || is_learning { weight } else { min_weight };
            let old_packets = baseline.mean.sum_used();
            baseline.add_packets(packets, surge, has_recent_attack, threshold, weight, coverage);
            if let Some(&packets) = surges.initial_packets.get(&key) {
                baseline.add_initial_packets(packets, surge, threshold);
            } else if let Some(deduction) = deductions.get_mut(&get_region_key::<F>(key))
                && !surge.is_some_and(|surge| surge.is_excluded_from_region)
            {
                deduction.sum_rise += baseline.mean.sum_used() - old_packets;
            }
        }
        self.remove_light_prefixes::<F>(rules);
        self.region_packets = self.sum_regions::<F>();
        let weights =
            if coverage == Coverage::Whole { (weight, weight) } else { (min_weight, 0.0) };
        for (key, deduction) in deductions {
            if let Some(packets) = self.region_packets.get_mut(&key) {
                *packets -= deduction.get_next_packets(key, surges, weights).min(*packets);
            }
        }
    }

    fn sum_regions<F: AddressFamily>(&self) -> HashMap<DestinationKey, f64> {
        let mut sums = self.removed_region_packets.clone();
        for (&key, baseline) in &self.prefixes {
            add_to_region::<F>(&mut sums, key, baseline);
        }
        sums
    }

    /// Returns the deductions of the regions that have one, or that have a surge.
    fn find_deductions<F: AddressFamily>(
        &self,
        surges: &Surges,
    ) -> HashMap<DestinationKey, Deduction> {
        let deductions = (self.sum_regions::<F>().into_iter())
            .map(|(key, sum)| (key, sum - self.region_packets.get(&key).unwrap_or(&sum)))
            .filter(|&(_, packets)| packets >= 1.0);
        (surges.list_region_keys().map(|key| (key, 0.0)).chain(deductions))
            .map(|(key, packets)| (key, Deduction { packets, sum_rise: 0.0 }))
            .collect()
    }

    fn remove_light_prefixes<F: AddressFamily>(&mut self, rules: &Rules) {
        let max_count = rules.get_budget_bytes(Structure::Destinations)
            / size_of::<(DestinationKey, Baseline)>()
            / 2;
        let threshold = rules.get_lowest_flood_packets();
        let mut min_packets = MIN_BASELINE * threshold;
        loop {
            let is_light = |_: &_, baseline: &mut Baseline| {
                let paused_packets =
                    f64::from(baseline.ceiling.iter().sum::<f32>()) - MIN_PAUSED_DROP * threshold;
                baseline.mean.sum_all().max(paused_packets) < min_packets
            };
            for (key, baseline) in self.prefixes.extract_if(is_light) {
                add_to_region::<F>(&mut self.removed_region_packets, key, &baseline);
            }
            self.removed_region_packets.retain(|_, packets| *packets >= min_packets);
            if self.prefixes.len() + self.removed_region_packets.len() <= max_count {
                return;
            }
            min_packets *= 4.0;
        }
    }
}

fn get_region_key<F: AddressFamily>((prefix, vector): DestinationKey) -> DestinationKey {
    (prefix >> F::REGION_BITS, vector)
}

fn add_to_region<F: AddressFamily>(
    region_packets: &mut HashMap<DestinationKey, f64>,
    key: DestinationKey,
    baseline: &Baseline,
) {
    if baseline.mean.sum_used() > 0.0 {
        *region_packets.entry(get_region_key::<F>(key)).or_default() += baseline.mean.sum_used();
    }
}
