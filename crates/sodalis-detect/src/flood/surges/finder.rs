//! Comparing an epoch's totals with their baselines.

use foldhash::HashMap;
use sodalis_protocol::Epoch;
use sodalis_sketch::Flag;

use super::{
    HEAVY_FRACTION, REGION_TAG, RegionSurge, SURGE_FRACTION, Surge, Surges, Threshold,
    needs_baseline_to_flood,
};
use crate::address::AddressFamily;
use crate::flood::baselines::Baselines;
use crate::flood::bursts::Period;
use crate::flood::destinations::{DestinationKey, Destinations, Packets, Total};
use crate::flood::flushes::FlushedPackets;
use crate::scan::row::COUNT_SCALE;
use crate::secret::NoiseKey;
use crate::settings::Rules;

/// The noise is cut at this part of the threshold: three standard deviations by default.
const MAX_NOISE: f64 = 0.6;
/// The part of the threshold from which a burst of an exporter that is never silent is averaged: just
/// below what new heavy senders need. A burst in every other epoch needs the whole threshold. Ordinary
/// fluctuations decide whether smaller ones recur, which would show their size to a prober.
const MIN_BURST_EXCESS: f64 = 0.9 * HEAVY_FRACTION;
/// The part of a burst's excess that must come from flushes. Otherwise it is a pulse.
const MIN_FLUSHED_FRACTION: f64 = 1.0 / 2.0;

/// The recurring bursts of a region's prefixes, which its total includes at their means.
#[derive(Clone, Copy, Default)]
struct AveragedBursts {
    mean_packets: f64,
    /// The mean of what the bursts had above `mean_packets`.
    removed_packets: f64,
}

impl AveragedBursts {
    /// Returns what the region's own period of `epoch_count` removes by averaging them again.
    fn get_lost_packets(self, epoch_count: u32) -> f64 {
        self.removed_packets.min(self.mean_packets * (1.0 - 1.0 / f64::from(epoch_count)))
    }
}

/// What the surges of an epoch are found from.
pub struct SurgeFinder<'a> {
    pub epoch: Epoch,
    pub destinations: &'a Destinations,
    pub flushed: &'a FlushedPackets,
    pub baselines: &'a Baselines,
    pub noise_key: &'a NoiseKey,
    pub rules: &'a Rules,
}

impl SurgeFinder<'_> {
    pub fn find_surges<F: AddressFamily>(&self) -> Surges {
        let &Self { epoch, destinations, baselines, rules, .. } = self;
        let is_stale = baselines.is_stale(epoch, rules);
        let min_fraction = if rules.has_baselines() { SURGE_FRACTION } else { 1.0 };
        let min_excess = min_fraction * (1.0 - MAX_NOISE) * rules.get_lowest_flood_packets();
        let (mut surges, mut used_totals) = (Surges::default(), Vec::new());
        let mut region_bursts = HashMap::<DestinationKey, AveragedBursts>::default();
        for (key @ (prefix, vector), total) in destinations.list_totals() {
            let mut packets = total.get_packets();
            let initial_packets =
                if is_stale { packets.sum_all() } else { destinations.get_initial_packets(key) };
            let mut is_initial = false;
            // Most totals are too low to need their baseline.
            if packets.sum_all() >= min_excess || (rules.has_baselines() && initial_packets > 0.0) {
                let mut surge = self.create_surge::<F>(key, total, min_excess, &mut surges);
                let baseline = self.get_baseline(key);
                packets = baseline.add_packets(surge.excess);
                surge.initial_packets = match baselines.is_initial_period(surge.period_epochs) {
                    true => Some(packets.sum_all()),
                    false => Some(initial_packets).filter(|&initial_packets| {
                        initial_packets > 0.0 && initial_packets >= surge.excess.sum_all() / 2.0
                    }),
                }
                .filter(|_| rules.has_baselines() && (is_stale || !surge.has_recent_attack));
                is_initial = surge.initial_packets.is_some();
                if surge.period_epochs > 1 && !is_initial {
                    let bursts =
                        region_bursts.entry((prefix >> F::REGION_BITS, vector)).or_default();
                    bursts.mean_packets += packets.sum_used();
                    bursts.removed_packets += (total.get_packets().sum_used() - packets.sum_used())
                        .max(0.0)
                        / f64::from(surge.period_epochs);
                }
                let threshold = surge.threshold.noisy;
                if surge.excess.sum_used() >= SURGE_FRACTION * threshold
                    && !self.is_flushed(key, surge.excess.sum_all())
                {
                    surges.rising_keys.insert(key);
                }
                let is_surge = if is_initial {
                    surges.initial_packets.insert(key, packets);
                    !needs_baseline_to_flood(vector) && packets.sum_all() >= threshold
                } else {
                    // The senders of a burst are no suspects, but its baseline needs the period.
                    surge.excess.sum_all() >= threshold
                        || surge.period_epochs > 1
                        || (rules.has_baselines()
                            && surge.excess.sum_used() >= SURGE_FRACTION * threshold)
                };
                // At a high sampling interval, a few sampled packets would reach the rate by chance.
                if is_surge
                    && total.count >= rules.get_flood_min_count()
                    && !total.has_repeated_ports()
                {
                    surges.vectors[vector.get_index()].insert_surge(prefix, surge);
                }
                if is_initial {
                    packets = baseline;
                }
            }
            if rules.has_baselines() && packets.sum_used() > 0.0 {
                *surges.region_packets.entry((prefix >> F::REGION_BITS, vector)).or_default() +=
                    packets.sum_used();
                used_totals.extend((!is_initial).then_some((key, total)));
            }
        }
        self.add_region_surges::<F>(&mut surges, &region_bursts, min_excess);
        for (key @ (prefix, vector), total) in used_totals {
            let vector_surges = &surges.vectors[vector.get_index()];
            if vector_surges.regions.contains_key(&(prefix >> F::REGION_BITS))
                && !vector_surges.prefixes.contains_key(&prefix)
            {
                let mut surge = self.create_surge::<F>(key, total, f64::INFINITY, &mut surges);
                // It is no surge by itself.
                surge.threshold.noisy = f64::INFINITY;
                surges.vectors[vector.get_index()].insert_surge(prefix, surge);
            }
        }
        surges
    }

    fn get_baseline(&self, key: DestinationKey) -> Packets {
        if self.rules.has_baselines() {
            self.baselines.get_packets(key)
        } else {
            Packets::default()
        }
    }

    fn draw_threshold(&self, nominal: u64, (prefix, vector): DestinationKey) -> Threshold {
        let nominal = nominal as f64;
        let noise =
            self.rules.flood_noise_packets * self.noise_key.draw_normal(self.epoch, prefix, vector);
        Threshold {
            nominal,
            noisy: nominal + noise.clamp(-MAX_NOISE * nominal, MAX_NOISE * nominal),
        }
    }

    fn is_flushed(&self, key: DestinationKey, excess_packets: f64) -> bool {
        self.flushed.get_packets(key) >= MIN_FLUSHED_FRACTION * excess_packets
    }

    /// Returns the period of `key`, and adds that to `burst_keys` if its excess may be a burst.
    fn find_period(
        &self,
        key: DestinationKey,
        (packets, baseline_packets): (Packets, f64),
        threshold: Threshold,
        burst_keys: &mut Vec<DestinationKey>,
    ) -> Period {
        let single_epoch = Period { mean_packets: packets, epoch_count: 1 };
        let excess = (packets.sum_all() - baseline_packets) / threshold.noisy;
        if !self.rules.has_baselines() || excess < SURGE_FRACTION {
            return single_epoch;
        }
        burst_keys.push(key);
        if !self.is_flushed(key, packets.sum_all() - baseline_packets) {
            return single_epoch;
        }
        let noise_factor = threshold.noisy / threshold.nominal;
        let period = self.baselines.bursts.find_period(
            key,
            packets,
            baseline_packets,
            noise_factor,
            self.rules,
        );
        let min_excess = if period.epoch_count == 2 { 1.0 } else { MIN_BURST_EXCESS };
        if excess >= min_excess || !self.flushed.is_mixed(key) { period } else { single_epoch }
    }

    /// Below `min_excess`, the surge gets no period, and a threshold without noise.
    fn create_surge<F: AddressFamily>(
        &self,
        key: DestinationKey,
        total: &Total,
        min_excess: f64,
        surges: &mut Surges,
    ) -> Surge {
        let (packets, baseline) = (total.get_packets(), self.get_baseline(key));
        let nominal = self.rules.get_flood_min_packets::<F>(key.0);
        let mut threshold = Threshold { nominal: nominal as f64, noisy: nominal as f64 };
        let mut period = Period { mean_packets: packets, epoch_count: 1 };
        if packets.sum_all() >= min_excess {
            threshold = self.draw_threshold(nominal, key);
            let totals = (packets, baseline.sum_all());
            period = self.find_period(key, totals, threshold, &mut surges.burst_keys);
        }
        Surge {
            threshold,
            excess: period.mean_packets.subtract_baseline(baseline),
            baseline,
            period_epochs: period.epoch_count,
            has_recent_attack: self.baselines.has_recent_attack(key),
            sampling_interval: packets.sum_all() * COUNT_SCALE as f64 / total.count.max(1) as f64,
            has_probes: total.has_probes,
            ..Surge::default()
        }
    }

    fn add_region_surges<F: AddressFamily>(
        &self,
        surges: &mut Surges,
        region_bursts: &HashMap<DestinationKey, AveragedBursts>,
        min_excess: f64,
    ) {
        for (&(region, vector), &packets) in &surges.region_packets {
            let baseline_packets = self.baselines.get_region_packets(region, vector);
            if packets - baseline_packets < min_excess {
                continue;
            }
            let key = (region | REGION_TAG, vector);
            let threshold =
                self.draw_threshold(self.rules.get_region_min_packets::<F>(region), key);
            let totals = (Packets([packets, 0.0, 0.0]), baseline_packets);
            let period = self.find_period(key, totals, threshold, &mut surges.burst_keys);
            let bursts = region_bursts.get(&(region, vector)).copied().unwrap_or_default();
            let excess = period.mean_packets.sum_all()
                + bursts.get_lost_packets(period.epoch_count)
                - baseline_packets;
            let has_recent_attack = self.baselines.has_recent_attack(key);
            // The baseline needs the attribution also where the noise hides an attack.
            let min_fraction = if has_recent_attack { HEAVY_FRACTION } else { 1.0 };
            if excess >= min_fraction * threshold.noisy {
                let period_epochs = period.epoch_count;
                let surge = RegionSurge {
                    threshold,
                    excess,
                    period_epochs,
                    has_recent_attack,
                    ..Default::default()
                };
                surges.vectors[vector.get_index()].regions.insert(region, surge);
            }
        }
    }
}
