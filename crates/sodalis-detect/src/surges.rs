//! Deciding which destination prefixes are flooded.
//!
//! A *surge* is a destination prefix whose traffic of one vector is so far above its baseline that
//! it may be a flood. The flood rule attributes the surge's packets to kinds of senders, and then
//! the decision is made. Every comparison is between a threshold with secret noise and a quantity
//! from which ordinary traffic has been subtracted, so that no decision measures that traffic.

use foldhash::HashMap;
use sodalis_protocol::Epoch;
use sodalis_sketch::{Flag, Prefix, Vector};

use crate::address::AddressFamily;
use crate::baselines::Baselines;
use crate::destinations::{DestinationKey, Destinations, Packets, Total};
use crate::evidence::FloodedDestination;
use crate::noise::MIN_NOISE_RECORD_COUNT;
use crate::row::COUNT_SCALE;
use crate::secret::NoiseKey;
use crate::senders::{Attribution, carries_streams};
use crate::settings::Rules;

/// The noise is cut at this part of the threshold: three standard deviations by default.
const MAX_NOISE: f64 = 0.6;
/// The part of the threshold that suffices if it comes from new heavy senders.
const HEAVY_FRACTION: f64 = 1.0 / 4.0;
/// The part of the threshold by which the total must then exceed its baseline.
const SURGE_FRACTION: f64 = HEAVY_FRACTION / 3.0;
/// The most traffic of light senders that is taken to be ordinary without a baseline, in thresholds.
const MAX_INITIAL_BASELINE: f64 = 5.0;
/// One or two new flows to a destination are a transfer or a tunnel, and this many a flood.
const MIN_CONVERGING_FLOW_COUNT: u32 = 3;
/// Distinguishes a region from a destination prefix in the derivation of the noise.
const REGION_TAG: u64 = 1 << 63;

/// Returns whether no surge of `vector` is a flood in the warm-up, because its heavy senders cannot be
/// told from servers, transfers and tunnels.
pub fn needs_baseline_to_flood(vector: Vector) -> bool {
    matches!(vector, Vector::SynAck | Vector::AckRst | Vector::Gre)
}

/// A flood threshold, in estimated packets an epoch.
#[derive(Clone, Copy, Default)]
struct Threshold {
    nominal: f64,
    noisy: f64,
}

#[derive(Default)]
pub struct Surge {
    threshold: Threshold,
    excess: Packets,
    sampling_interval: f64,
    has_probes: bool,
    pub attribution: Attribution,
    /// The packets of the flood, once it is decided that there is one.
    flood_packets: Option<f64>,
    is_spoofed: bool,
    /// Whether single flows are part of the flood.
    pub has_converging_flows: bool,
}

/// The surges of one vector.
#[derive(Default)]
pub struct VectorSurges {
    pub prefixes: HashMap<u64, Surge>,
    /// The threshold and the excess of the regions that may be carpet-bombed.
    regions: HashMap<u64, (Threshold, f64)>,
}

pub struct Surges {
    pub vectors: [VectorSurges; Vector::ALL.len()],
    pub is_warming_up: bool,
}

impl Surges {
    pub fn new<F: AddressFamily>(
        epoch: Epoch,
        destinations: &Destinations,
        baselines: &Baselines,
        key: &NoiseKey,
        rules: &Rules,
    ) -> Self {
        let is_warming_up =
            rules.has_baselines() && baselines.is_warming_up(epoch, destinations, rules);
        let is_warm = rules.has_baselines() && !is_warming_up;
        let get_nominal = |index| rules.get_flood_min_packets::<F>(index) as f64;
        let draw_threshold = |nominal: f64, (prefix, vector)| {
            let noise = rules.flood_noise_packets * key.draw_normal(epoch, prefix, vector);
            Threshold {
                nominal,
                noisy: nominal + noise.clamp(-MAX_NOISE * nominal, MAX_NOISE * nominal),
            }
        };
        let create_surge = |key: DestinationKey, total: &Total| {
            let baseline = if is_warm { baselines.get_packets(key) } else { Packets::default() };
            Surge {
                threshold: draw_threshold(get_nominal(key.0), key),
                excess: total.get_packets().subtract_baseline(baseline),
                sampling_interval: total.get_packets().sum_all() * COUNT_SCALE as f64
                    / total.count.max(1) as f64,
                has_probes: total.has_probes,
                ..Surge::default()
            }
        };
        let is_surge = |excess: Packets, threshold: f64| {
            excess.sum_all() >= threshold
                || (is_warm && excess.sum_used() >= SURGE_FRACTION * threshold)
        };
        let lowest_threshold = (1.0 - MAX_NOISE) * rules.get_lowest_flood_packets();
        let mut surges = Self { vectors: Default::default(), is_warming_up };
        let mut region_packets = HashMap::<DestinationKey, f64>::default();
        let mut used_totals = Vec::new();
        for ((prefix, vector), total) in destinations.list_totals() {
            let packets = total.get_packets();
            if is_warm && packets.sum_used() > 0.0 {
                *region_packets.entry((prefix >> F::REGION_BITS, vector)).or_default() +=
                    packets.sum_used();
                used_totals.push(((prefix, vector), total));
            }
            // At a high sampling interval, a few sampled packets would reach the rate by chance.
            if total.count >= rules.get_flood_min_count()
                && is_surge(packets, lowest_threshold)
                && !total.has_repeated_ports()
            {
                let surge = create_surge((prefix, vector), total);
                if is_surge(surge.excess, surge.threshold.noisy) {
                    surges.vectors[vector.get_index()].prefixes.insert(prefix, surge);
                }
            }
        }
        for ((region, vector), packets) in region_packets {
            let excess = packets - baselines.get_region_packets(region, vector);
            let threshold =
                draw_threshold(rules.get_lowest_flood_packets(), (region | REGION_TAG, vector));
            if excess >= threshold.noisy {
                surges.vectors[vector.get_index()].regions.insert(region, (threshold, excess));
            }
        }
        for (key @ (prefix, vector), total) in used_totals {
            let VectorSurges { prefixes, regions, .. } = &mut surges.vectors[vector.get_index()];
            if regions.contains_key(&(prefix >> F::REGION_BITS)) {
                prefixes.entry(prefix).or_insert_with(|| {
                    // It is no surge by itself.
                    let threshold =
                        Threshold { nominal: get_nominal(prefix), noisy: f64::INFINITY };
                    Surge { threshold, ..create_surge(key, total) }
                });
            }
        }
        surges
    }

    fn list_surges(&self) -> impl Iterator<Item = (DestinationKey, &Surge)> {
        Vector::ALL.iter().zip(&self.vectors).flat_map(|(&vector, surges)| {
            surges.prefixes.iter().map(move |(&prefix, surge)| ((prefix, vector), surge))
        })
    }

    pub fn list_keys(&self) -> impl Iterator<Item = DestinationKey> {
        self.list_surges().map(|(key, _)| key)
    }

    /// Returns the destinations whose senders must not become ordinary peers.
    pub fn list_suspicious_keys(&self) -> impl Iterator<Item = DestinationKey> {
        let is_suspicious = |surge: &Surge| {
            surge.is_flooded() || (!self.is_warming_up && surge.threshold.noisy.is_finite())
        };
        self.list_surges().filter(move |(_, surge)| is_suspicious(surge)).map(|(key, _)| key)
    }

    pub fn list_spoofed_keys(&self) -> impl Iterator<Item = DestinationKey> {
        self.list_surges().filter(|(_, surge)| surge.is_spoofed).map(|(key, _)| key)
    }

    fn find_flood(&self, (prefix, vector): DestinationKey) -> Option<&Surge> {
        self.vectors[vector.get_index()].prefixes.get(&prefix).filter(|surge| surge.is_flooded())
    }

    pub fn is_flooded(&self, key: DestinationKey) -> bool {
        self.find_flood(key).is_some()
    }

    /// Returns the part of a destination's traffic in the warm-up that becomes its baseline.
    pub fn get_ordinary_fraction(&self, key: DestinationKey) -> f64 {
        self.find_flood(key).map_or(1.0, |surge| {
            let light_packets = surge.excess.sum_all() - surge.attribution.flood_packets;
            light_packets.clamp(0.0, MAX_INITIAL_BASELINE * surge.threshold.nominal)
                / surge.excess.sum_all()
        })
    }

    /// Returns the floods, in no particular order.
    pub fn list_floods<F: AddressFamily>(
        &self,
        rules: &Rules,
    ) -> impl Iterator<Item = FloodedDestination> {
        self.list_surges().filter_map(|((index, vector), surge)| {
            let packets_per_second =
                (surge.flood_packets? as u64 / u64::from(rules.epoch_seconds)).max(1);
            let prefix = Prefix { level: F::SOURCE_LEVEL, index }.to_network();
            Some(FloodedDestination { prefix, vector, packets_per_second })
        })
    }
}

impl Surge {
    pub fn is_flooded(&self) -> bool {
        self.flood_packets.is_some()
    }

    /// Without a baseline, the light senders' traffic stands for it.
    fn measure_initial_flood(&self, vector: Vector) -> Option<f64> {
        let heavy_packets = self.attribution.flood_packets;
        let packets = match vector {
            _ if needs_baseline_to_flood(vector) => return None,
            _ if carries_streams(vector) => heavy_packets,
            _ => heavy_packets
                .max(self.excess.sum_all() - MAX_INITIAL_BASELINE * self.threshold.nominal),
        };
        (packets >= self.threshold.noisy).then_some(packets)
    }

    fn measure_flood(&self, vector: Vector) -> Option<f64> {
        let Self { excess, attribution, threshold: Threshold { noisy: threshold, .. }, .. } = *self;
        if carries_streams(vector) {
            let packets = match attribution.has_converging_flows(threshold) {
                true => excess.sum_all(),
                false => excess.sum_plain().min(excess.sum_all() - attribution.flow_packets),
            };
            return Some(packets - attribution.ordinary_packets)
                .filter(|&packets| packets >= threshold);
        }
        let is_flood = excess.sum_all() >= threshold
            || (attribution.flood_packets >= HEAVY_FRACTION * threshold
                && excess.sum_used() >= SURGE_FRACTION * threshold);
        is_flood.then_some(excess.sum_all())
    }
}

impl Attribution {
    fn has_converging_flows(&self, threshold: f64) -> bool {
        self.flow_count >= MIN_CONVERGING_FLOW_COUNT
            && self.flow_packets >= HEAVY_FRACTION * threshold
    }
}

impl VectorSurges {
    pub fn has_probes(&self) -> bool {
        self.prefixes.values().any(|surge| surge.has_probes)
    }

    /// Returns the packets from new heavy senders without which none of the surges is a flood.
    pub fn get_min_heavy_packets(&self) -> f64 {
        let prefixes = self.prefixes.values().map(|Surge { excess, threshold, .. }| {
            if excess.sum_all() >= threshold.noisy { 0.0 } else { threshold.noisy }
        });
        let regions = self.regions.values().map(|(threshold, _)| threshold.noisy);
        HEAVY_FRACTION * prefixes.chain(regions).fold(f64::INFINITY, f64::min)
    }

    pub fn has_spoofed_flood(&self) -> bool {
        self.prefixes.values().any(|surge| surge.is_spoofed)
    }

    /// Decides which of the surges are floods, once their packets have been attributed.
    pub fn decide_floods<F: AddressFamily>(
        &mut self,
        vector: Vector,
        is_warming_up: bool,
        rules: &Rules,
    ) {
        for surge in self.prefixes.values_mut() {
            let packets = match (rules.has_baselines(), is_warming_up) {
                (false, _) => Some(surge.excess.sum_all()),
                (true, true) => surge.measure_initial_flood(vector),
                (true, false) => surge.measure_flood(vector),
            };
            let Some(packets) = packets else { continue };
            let Threshold { nominal, noisy } = surge.threshold;
            // The levels of `activity` get the same noise as the threshold.
            let packets = packets - (noisy - nominal);
            surge.flood_packets = Some(packets);
            surge.is_spoofed = (!vector.is_reflection() || vector == Vector::Fragment)
                && packets - surge.attribution.flood_packets - surge.attribution.flow_packets
                    >= nominal.max(MIN_NOISE_RECORD_COUNT * surge.sampling_interval);
            surge.has_converging_flows =
                !is_warming_up && surge.attribution.has_converging_flows(noisy);
        }
        if !self.regions.is_empty() {
            self.decide_carpet_floods::<F>();
        }
    }

    /// Floods the prefixes of each region whose excess outside its flooded prefixes reaches the
    /// threshold, and comes from new heavy senders in part.
    fn decide_carpet_floods<F: AddressFamily>(&mut self) {
        let mut attributions = HashMap::<u64, Attribution>::default();
        let mut members = Vec::new();
        for (prefix, surge) in &mut self.prefixes {
            let region = prefix >> F::REGION_BITS;
            let Some((threshold, excess)) = self.regions.get_mut(&region) else { continue };
            // A prefix with an override keeps its own threshold.
            if surge.is_flooded() || surge.threshold.nominal > threshold.nominal {
                *excess -= surge.excess.sum_used();
            } else {
                attributions.entry(region).or_default().add_attribution(surge.attribution);
                members.push((region, surge));
            }
        }
        for (region, surge) in members {
            let ((threshold, excess), mut total) = (self.regions[&region], attributions[&region]);
            total.flow_count = total.leading_flow_count;
            let has_flows = total.has_converging_flows(threshold.noisy);
            let count_packets = |part: Attribution| {
                part.flood_packets + if has_flows { part.flow_packets } else { 0.0 }
            };
            if excess - total.ordinary_packets >= threshold.noisy
                && count_packets(total) >= HEAVY_FRACTION * threshold.noisy
            {
                surge.flood_packets =
                    Some(count_packets(surge.attribution)).filter(|&packets| packets > 0.0);
                surge.has_converging_flows = has_flows;
            }
        }
    }
}
