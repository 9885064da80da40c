//! Deciding which destination prefixes are flooded.
//!
//! A *surge* is a destination prefix whose traffic of one vector is so far above its baseline that
//! it may be a flood. The flood rule attributes the surge's packets to kinds of senders, and then
//! the decision is made. Every comparison is between a threshold with secret noise and a quantity
//! from which ordinary traffic has been subtracted, so that no decision measures that traffic.

mod finder;

use foldhash::{HashMap, HashSet};
use sodalis_sketch::{Flag, Prefix, Vector};

use crate::address::AddressFamily;
use crate::flood::address_shares::Shares;
use crate::flood::baselines::MAX_INITIAL_BASELINE;
use crate::flood::destinations::{DestinationKey, Destinations, Packets};
use crate::flood::long_flows::count_spread_epochs;
use crate::flood::peers::RowClass;
use crate::flood::senders::{Attribution, can_be_spoofed, carries_streams};
use crate::report::evidence::FloodedDestination;
use crate::scan::noise::MIN_NOISE_RECORD_COUNT;
use crate::scan::row::Row;
use crate::settings::Rules;
pub use finder::SurgeFinder;

/// The part of the threshold that suffices if it comes from new heavy senders.
pub const HEAVY_FRACTION: f64 = 1.0 / 4.0;
/// The part of the threshold by which the total must then exceed its baseline.
pub const SURGE_FRACTION: f64 = HEAVY_FRACTION / 3.0;
/// The part of the threshold from which an excess keeps its senders from becoming ordinary. It is above
/// the quarter by which a baseline lags behind the fastest rise that it follows.
const SUSPICIOUS_FRACTION: f64 = 1.0 / 3.0;
/// The part of the threshold by which a target of light senders exceeds its ordinary packets. A smaller
/// one would have too little of the noise to hide their variance from a prober.
const TARGET_FRACTION: f64 = 1.0 / 2.0;
/// One or two new flows to a destination are a transfer or a tunnel, and this many a flood.
pub const MIN_CONVERGING_FLOW_COUNT: u32 = 3;
/// Distinguishes a region from a destination prefix in the derivation of the noise.
pub const REGION_TAG: u64 = 1 << 63;

/// Returns whether no surge of `vector` is a flood in the warm-up, because its heavy senders cannot be
/// told from servers, transfers and tunnels.
fn needs_baseline_to_flood(vector: Vector) -> bool {
    matches!(vector, Vector::SynAck | Vector::AckRst | Vector::Gre)
}

/// Returns the excess `packets` without `peer_packets`, of which the baseline may already include some.
fn bound_packets(packets: f64, peer_packets: f64, new_packets: f64) -> f64 {
    (packets - peer_packets).max(packets.min(new_packets))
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
    /// The mean over `period_epochs`.
    pub excess: Packets,
    baseline: Packets,
    /// Above 1 if the epoch is a recurring burst.
    pub period_epochs: u32,
    /// The packets of initial records, if they explain the excess.
    initial_packets: Option<f64>,
    has_recent_attack: bool,
    sampling_interval: f64,
    has_probes: bool,
    pub attribution: Attribution,
    /// The packets of the flood, once it is decided that there is one.
    flood_packets: Option<f64>,
    is_spoofed: bool,
    /// Whether single flows are part of the flood.
    pub has_converging_flows: bool,
    /// Whether its region's surge excludes it, because of its own flood or its override.
    pub is_excluded_from_region: bool,
}

/// The surges of one vector.
#[derive(Default)]
pub struct VectorSurges {
    pub prefixes: HashMap<u64, Surge>,
    /// The regions that may be carpet-bombed.
    regions: HashMap<u64, RegionSurge>,
    /// Whether any of `prefixes` is initial or a recurring burst.
    has_initial_or_burst: bool,
}

#[derive(Clone, Copy, Default)]
pub struct RegionSurge {
    threshold: Threshold,
    excess: f64,
    pub period_epochs: u32,
    /// The mean packets of the new heavy senders that are no tunnels or transfers.
    sender_packets: f64,
    has_recent_attack: bool,
    is_flooded: bool,
}

impl RegionSurge {
    pub fn get_nominal_threshold(&self) -> f64 {
        self.threshold.nominal
    }

    /// Returns the most packets that are taken to be a carpet bombing. Where [`HEAVY_FRACTION`] makes
    /// a flood, they include the rest for light senders. Ordinary traffic has no part in the result.
    pub fn get_max_attack_packets(&self, vector: Vector) -> f64 {
        self.sender_packets / if carries_streams(vector) { 1.0 } else { HEAVY_FRACTION }
    }

    fn is_attacked(&self) -> bool {
        self.is_flooded && self.sender_packets >= HEAVY_FRACTION * self.threshold.noisy
    }
}

#[derive(Default)]
pub struct Surges {
    pub vectors: [VectorSurges; Vector::ALL.len()],
    /// The mean packets of the destinations whose excess is initial traffic, surging or not.
    pub initial_packets: HashMap<DestinationKey, Packets>,
    /// The destinations and tagged regions whose epoch may be the first of recurring bursts.
    pub burst_keys: Vec<DestinationKey>,
    /// The destinations with an excess of [`SURGE_FRACTION`] that no flush explains.
    rising_keys: HashSet<DestinationKey>,
    /// The packets to the used addresses of each region.
    region_packets: HashMap<DestinationKey, f64>,
}

impl Surges {
    fn list_surges(&self) -> impl Iterator<Item = (DestinationKey, &Surge)> {
        Vector::ALL.iter().zip(&self.vectors).flat_map(|(&vector, surges)| {
            surges.prefixes.iter().map(move |(&prefix, surge)| ((prefix, vector), surge))
        })
    }

    fn list_region_surges(&self) -> impl Iterator<Item = (DestinationKey, &RegionSurge)> {
        Vector::ALL.iter().zip(&self.vectors).flat_map(|(&vector, surges)| {
            surges.regions.iter().map(move |(&region, surge)| ((region, vector), surge))
        })
    }

    pub fn list_keys(&self) -> impl Iterator<Item = DestinationKey> {
        self.list_surges().map(|(key, _)| key)
    }

    /// Returns the destinations and tagged regions that new heavy senders have flooded, by a known baseline.
    pub fn list_attacked_keys(&self) -> impl Iterator<Item = DestinationKey> {
        let is_attacked = |surge: &Surge| {
            let mean_packets = surge.sum_new_sender_packets() / f64::from(surge.period_epochs);
            surge.is_flooded()
                && surge.initial_packets.is_none()
                && mean_packets >= HEAVY_FRACTION * surge.threshold.noisy
        };
        let regions = (self.list_region_surges().filter(|(_, surge)| surge.is_attacked()))
            .map(|((region, vector), _)| (region | REGION_TAG, vector));
        let prefixes = self.list_surges().filter(move |(_, surge)| is_attacked(surge));
        prefixes.map(|(key, _)| key).chain(regions)
    }

    pub fn list_region_keys(&self) -> impl Iterator<Item = DestinationKey> {
        self.list_region_surges().map(|(key, _)| key)
    }

    pub fn list_flooded_keys(&self) -> impl Iterator<Item = DestinationKey> {
        self.list_surges().filter(|(_, surge)| surge.is_flooded()).map(|(key, _)| key)
    }

    /// Returns what a sender may learn from its rows to `key`.
    pub fn classify_key(&self, key: DestinationKey) -> RowClass {
        let surge = self.find_surge(key);
        match self.initial_packets.contains_key(&key) {
            true if surge.is_some_and(Surge::is_flooded) => RowClass::InitialFlood,
            true => RowClass::Initial,
            false if surge.is_some_and(Surge::is_suspicious) => RowClass::Suspicious,
            false if surge.is_some_and(|surge| surge.period_epochs > 1) => RowClass::Burst,
            false if self.rising_keys.contains(&key) => RowClass::Rising,
            false => RowClass::Ordinary,
        }
    }

    pub fn list_spoofed_keys(&self) -> impl Iterator<Item = DestinationKey> {
        self.list_surges().filter(|(_, surge)| surge.is_spoofed).map(|(key, _)| key)
    }

    pub fn find_surge(&self, (prefix, vector): DestinationKey) -> Option<&Surge> {
        self.vectors[vector.get_index()].prefixes.get(&prefix)
    }

    /// Returns the surge of a region that is carpet-bombed, or was recently.
    pub fn find_region_attack(&self, (region, vector): DestinationKey) -> Option<&RegionSurge> {
        let surge = self.vectors[vector.get_index()].regions.get(&region);
        surge.filter(|surge| surge.is_attacked() || surge.has_recent_attack)
    }

    /// Returns whether other than initial records make `key` a surge, and its initial records would be
    /// no flood even if as many arrived in each epoch of a minute.
    pub fn has_ordinary_initial_part(
        &self,
        key: DestinationKey,
        destinations: &Destinations,
        rules: &Rules,
    ) -> bool {
        self.find_surge(key).is_some_and(|surge| {
            let packets = destinations.get_initial_packets(key) * count_spread_epochs(rules) as f64;
            surge.initial_packets.is_none()
                && (needs_baseline_to_flood(key.1)
                    || carries_streams(key.1)
                    || packets < surge.threshold.nominal)
        })
    }

    /// Returns `None` if `key` is no tagged region.
    pub fn find_region_packets(&self, (index, vector): DestinationKey) -> Option<Packets> {
        let packets = self.region_packets.get(&(index & !REGION_TAG, vector));
        (index & REGION_TAG != 0).then(|| Packets([packets.copied().unwrap_or_default(), 0.0, 0.0]))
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

    pub fn is_suspicious(&self) -> bool {
        let min_fraction =
            if self.has_recent_attack { SURGE_FRACTION } else { SUSPICIOUS_FRACTION };
        self.is_flooded() || self.excess.sum_all() >= min_fraction * self.threshold.noisy
    }

    pub fn get_nominal_threshold(&self) -> f64 {
        self.threshold.nominal
    }

    /// Returns whether other than new heavy senders could make a target.
    pub fn has_light_excess(&self) -> bool {
        self.excess.sum_all() - self.sum_new_sender_packets()
            >= SURGE_FRACTION * self.threshold.noisy
    }

    /// Returns the addresses that get [`TARGET_FRACTION`] above their ordinary packets, if there are
    /// some, and all others together do not. `shares` are those of the epoch.
    pub fn find_targets(
        &self,
        shares: &Shares,
        distribute_baseline: impl FnOnce(f64) -> Option<[f64; 256]>,
    ) -> Option<[bool; 256]> {
        let ordinary = distribute_baseline(self.baseline.sum_used())
            .filter(|_| self.initial_packets.is_none() && self.period_epochs == 1)?;
        let packets = shares.distribute_packets(self.baseline.add_packets(self.excess).sum_used());
        let excesses: [f64; 256] = std::array::from_fn(|index| packets[index] - ordinary[index]);
        let min_packets = TARGET_FRACTION * self.threshold.noisy;
        let is_target = |excess: f64| excess >= min_packets;
        let target_packets: f64 = excesses.into_iter().filter(|&excess| is_target(excess)).sum();
        (target_packets >= min_packets && self.excess.sum_all() - target_packets < min_packets)
            .then(|| excesses.map(is_target))
    }

    /// Returns the epoch's packets from new heavy senders.
    pub fn sum_new_sender_packets(&self) -> f64 {
        self.attribution.flood_packets + self.attribution.flow_packets
    }

    fn get_mean_attribution(&self) -> Attribution {
        self.attribution.divide_packets(self.period_epochs)
    }

    /// Without a baseline, the light senders' traffic stands for it.
    fn measure_initial_flood(&self, vector: Vector, initial_packets: f64) -> Option<f64> {
        let heavy_packets = self.get_mean_attribution().flood_packets;
        let unexplained_packets = initial_packets - MAX_INITIAL_BASELINE * self.threshold.nominal;
        let packets = match carries_streams(vector) {
            true => heavy_packets,
            false => heavy_packets.max(unexplained_packets.min(self.excess.sum_all())),
        };
        (packets >= self.threshold.noisy).then_some(packets)
    }

    fn measure_flood(&self, vector: Vector) -> Option<f64> {
        let Self { excess, threshold: Threshold { noisy: threshold, .. }, .. } = *self;
        let attribution = self.get_mean_attribution();
        let Attribution { flood_packets, flow_packets, ordinary_packets, .. } = attribution;
        if carries_streams(vector) {
            let (packets, new_packets) = match attribution.has_converging_flows(threshold) {
                true => (excess.sum_all(), flood_packets + flow_packets),
                false => (excess.sum_plain().min(excess.sum_all() - flow_packets), flood_packets),
            };
            return Some(bound_packets(packets, ordinary_packets, new_packets))
                .filter(|&packets| packets >= threshold);
        }
        let packets = bound_packets(excess.sum_all(), attribution.resumed_packets, flood_packets);
        let is_flood = packets >= threshold
            || (flood_packets >= HEAVY_FRACTION * threshold
                && excess.sum_used() >= SURGE_FRACTION * threshold);
        is_flood.then_some(packets)
    }
}

impl Attribution {
    fn has_converging_flows(&self, threshold: f64) -> bool {
        self.flow_count >= MIN_CONVERGING_FLOW_COUNT
            && self.flow_packets >= HEAVY_FRACTION * threshold
    }
}

impl VectorSurges {
    fn insert_surge(&mut self, prefix: u64, surge: Surge) {
        self.has_initial_or_burst |= surge.initial_packets.is_some() || surge.period_epochs > 1;
        self.prefixes.insert(prefix, surge);
    }

    /// Returns whether all of `rows` go to initial surges, and the longest period of their surges.
    pub fn describe_rows<F: AddressFamily>(&self, rows: &[Row<F>]) -> (bool, u32) {
        if !self.has_initial_or_burst {
            return (false, 1);
        }
        let surges = rows.iter().map(|row| &self.prefixes[&row.get_destination_prefix()]);
        surges.fold((true, 1), |(is_initial, period_epochs), surge| {
            (is_initial && surge.initial_packets.is_some(), period_epochs.max(surge.period_epochs))
        })
    }

    pub fn has_probes(&self) -> bool {
        self.prefixes.values().any(|surge| surge.has_probes)
    }

    /// Returns the packets from new heavy senders without which none of the surges is a flood.
    pub fn get_min_heavy_packets(&self) -> f64 {
        let prefixes = self.prefixes.values().map(|surge| {
            let Surge { excess, threshold, initial_packets, .. } = surge;
            let needs_no_sender = initial_packets.is_some() || excess.sum_all() >= threshold.noisy;
            if needs_no_sender { 0.0 } else { threshold.noisy }
        });
        let regions = self.regions.values().map(|region| region.threshold.noisy);
        HEAVY_FRACTION * prefixes.chain(regions).fold(f64::INFINITY, f64::min)
    }

    pub fn has_spoofed_flood(&self) -> bool {
        self.prefixes.values().any(|surge| surge.is_spoofed)
    }

    /// Decides which of the surges are floods, once their packets have been attributed.
    pub fn decide_floods<F: AddressFamily>(&mut self, vector: Vector, rules: &Rules) {
        for surge in self.prefixes.values_mut() {
            let packets = match surge.initial_packets {
                _ if !rules.has_baselines() => Some(surge.excess.sum_all()),
                Some(initial_packets) => surge.measure_initial_flood(vector, initial_packets),
                None => surge.measure_flood(vector),
            };
            let Some(packets) = packets else { continue };
            let Threshold { nominal, noisy } = surge.threshold;
            // The levels of `activity` get the same noise as the threshold.
            let packets = packets - (noisy - nominal);
            surge.flood_packets = Some(packets);
            let attribution = surge.get_mean_attribution();
            surge.is_spoofed = can_be_spoofed(vector)
                && packets - attribution.flood_packets - attribution.flow_packets
                    >= nominal.max(MIN_NOISE_RECORD_COUNT * surge.sampling_interval);
            surge.has_converging_flows =
                surge.initial_packets.is_none() && attribution.has_converging_flows(noisy);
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
            let Some(RegionSurge { threshold, excess, period_epochs, .. }) =
                self.regions.get_mut(&region).filter(|_| surge.initial_packets.is_none())
            else {
                continue;
            };
            // A prefix with an override keeps its own threshold.
            if surge.is_flooded() || surge.threshold.nominal > threshold.nominal {
                *excess -= surge.excess.sum_used();
                surge.is_excluded_from_region = true;
            } else {
                surge.period_epochs = surge.period_epochs.max(*period_epochs);
                attributions
                    .entry(region)
                    .or_default()
                    .add_attribution(surge.get_mean_attribution());
                members.push((region, surge));
            }
        }
        for (region, surge) in members {
            let RegionSurge {
                threshold,
                excess,
                sender_packets,
                has_recent_attack,
                is_flooded,
                ..
            } = self.regions.get_mut(&region).expect("each member has a region");
            let mut total = attributions[&region];
            total.flow_count = total.leading_flow_count;
            let has_flows = total.has_converging_flows(threshold.noisy);
            let count_packets = |part: Attribution| {
                part.flood_packets + if has_flows { part.flow_packets } else { 0.0 }
            };
            *sender_packets = total.flood_packets + total.spread_flow_packets;
            // During an attack, the baseline follows the rise of ordinary peers, and their means do not.
            let new_packets = if *has_recent_attack { *sender_packets } else { 0.0 };
            *is_flooded = bound_packets(*excess, total.ordinary_packets, new_packets)
                >= threshold.noisy
                && count_packets(total) >= HEAVY_FRACTION * threshold.noisy;
            if *is_flooded {
                surge.flood_packets = Some(count_packets(surge.get_mean_attribution()))
                    .filter(|&packets| packets > 0.0);
                surge.has_converging_flows = has_flows;
            }
        }
    }
}
