//! The member's own flooded destinations, whether or not their sources can be named.

use std::cmp::Reverse;
use std::collections::BTreeSet;

use foldhash::{HashMap, HashSet};
use sodalis_protocol::Epoch;
use sodalis_sketch::{FlagSet, Vector};

use super::buckets::Buckets;
use super::classify::Purpose;
use super::destinations::{Destinations, Surge};
use super::light_senders::LightSenders;
use super::partition::EpochContext;
use super::senders::Senders;
use super::traffic_key::{Destination, TrafficKey};
use super::verdicts::MIN_GROWTH;
use crate::address::AddressFamily;
use crate::report::evidence::{FloodedDestination, MAX_LIST_LENGTH};
use crate::report::output::Output;

/// The prefixes and vectors whose whole excess reaches the threshold.
#[derive(Default)]
pub struct LargeSurges {
    /// Those that legitimate senders do not explain.
    pub flooded: HashSet<TrafficKey>,
    pub spoofed: SpoofedFloods,
}

impl LargeSurges {
    pub fn from_senders<F: AddressFamily>(
        partitions: &[Senders<F>],
        &EpochContext { surges, rules, .. }: &EpochContext<F>,
        destinations: &Destinations,
    ) -> Self {
        let is_large = |(key, surge): &(&TrafficKey, &Surge)| {
            matches!((key.get_destination(), key.get_vector()), (Destination::Prefix(_), Some(_)))
                && surge.excess.get_fraction_of(surge.threshold) >= 1.0
        };
        // The traffic of legitimate senders, and of all that stand out from noise.
        let large_keys = surges.by_key.iter().filter(is_large).map(|(&key, _)| key);
        let mut parts = HashMap::from_iter(large_keys.map(|key| (key, <[Buckets; 2]>::default())));
        for Senders { senders, rows, real_traffic, .. } in partitions {
            for (key, buckets) in real_traffic {
                parts.entry(*key).and_modify(|[_, real]| real.merge_buckets(buckets));
            }
            for sender in senders {
                let is_usual = sender.growth > 0.0 && sender.growth <= MIN_GROWTH;
                LightSenders::Hosts.visit_rows(
                    &rows[sender.rows.clone()],
                    rules,
                    |row, is_light| {
                        let is_connection =
                            row.purpose == Purpose::Segment && sender.mixed_samples > 0.0;
                        if !is_light && (is_usual || sender.carries_data || is_connection) {
                            parts.entry(row.get_key()).and_modify(|[it, _]| row.add_to_buckets(it));
                        }
                    },
                );
            }
        }
        let mut large = Self::default();
        for (key, parts) in parts {
            let Some(buckets) = destinations.get_buckets(key) else { continue };
            let threshold = surges.by_key[&key].threshold;
            let [is_flooded, is_spoofed] = std::array::from_fn(|index| {
                let baseline = destinations.get_baseline(key.to_part(LightSenders::ALL[index]));
                (buckets.find_peak_without(&parts[index]) - baseline).get_fraction_of(threshold)
                    >= 1.0
            });
            large.flooded.extend(is_flooded.then_some(key));
            // The light senders of a reflection vector are reflectors, whose addresses are real.
            let is_direct = key.get_vector().is_some_and(|vector| !vector.is_reflection());
            large.spoofed.0.extend((is_flooded && is_spoofed && is_direct).then_some(key));
        }
        large
    }
}

/// The prefixes and vectors that get a whole threshold from sources that look random.
#[derive(Clone, Default)]
pub struct SpoofedFloods(HashSet<TrafficKey>);

impl SpoofedFloods {
    #[inline]
    pub fn contains_flood(&self, prefix: u64, vector: Vector) -> bool {
        self.0.contains(&TrafficKey::new(Destination::Prefix(prefix), Some(vector)))
    }

    pub fn get_vectors(&self) -> FlagSet<Vector> {
        self.0.iter().filter_map(|key| key.get_vector()).collect()
    }

    pub fn remove_key(&mut self, key: TrafficKey) {
        self.0.remove(&key);
    }
}

struct Alert {
    epoch: Epoch,
    vector: Vector,
    packets: f32,
    bytes: u64,
    is_spoofed: bool,
}

/// The latest alert for each prefix and vector. Like a vote, it is held for the flood window.
#[derive(Default)]
pub struct Alerts(HashMap<TrafficKey, Alert>);

impl Alerts {
    /// Records that `surge` of `key` is a flood with `vector`.
    pub fn add_alert(
        &mut self,
        key: TrafficKey,
        vector: Vector,
        surge: Surge,
        spoofed: &SpoofedFloods,
        destinations: &Destinations,
        epoch: Epoch,
    ) {
        // The rate is published as a level, so it has the same noise as the threshold.
        let noise = surge.threshold.packets * (1.0 - 1.0 / surge.noise_factor);
        let excess = surge.excess.packets.max(surge.initial_packets.unwrap_or(0.0));
        let packets = (excess - noise).max(excess / 2.0);
        // In a warm-up, the flood is still part of the baseline.
        let initial_buckets = surge.initial_packets.and(destinations.get_buckets(key));
        let bytes = initial_buckets.map_or(surge.excess, Buckets::find_peak).bytes as u64;
        let is_spoofed = spoofed.0.contains(&key);
        self.0.insert(key, Alert { epoch, vector, packets, bytes, is_spoofed });
    }

    pub fn retain_epochs(&mut self, is_retained: impl Fn(Epoch) -> bool) {
        self.0.retain(|_, alert| is_retained(alert.epoch));
    }

    pub fn write_alerts<F: AddressFamily>(&self, epoch_seconds: u32, output: &mut Output) {
        let mut totals = HashMap::default();
        for (key, alert) in &self.0 {
            let prefix = key.get_destination().to_network::<F>();
            let empty = Alert { packets: 0.0, bytes: 0, ..*alert };
            let total = totals.entry((prefix, alert.vector)).or_insert(empty);
            total.packets += alert.packets;
            total.bytes = total.bytes.saturating_add(alert.bytes);
            total.epoch = total.epoch.max(alert.epoch);
            total.is_spoofed |= alert.is_spoofed;
            if alert.is_spoofed {
                output.report.activity.spoofed_floods.insert_flag(alert.vector);
            }
        }
        let floods = &mut output.evidence.flooded_destinations;
        floods.extend(totals.into_iter().map(|((prefix, vector), total)| FloodedDestination {
            prefix,
            vector,
            packets_per_second: (total.packets / epoch_seconds as f32).ceil() as u64,
            bits_per_second: total.bytes.saturating_mul(8) / u64::from(epoch_seconds),
            spoofed: total.is_spoofed,
            last_epoch: total.epoch,
        }));
    }
}

/// Adds the activity votes for the flooded destinations of both families, and cuts their list.
pub fn add_flood_activity(Output { report, evidence, .. }: &mut Output) {
    report.activity.reflection_ports.sort_unstable();
    report.activity.reflection_ports.dedup();
    let floods = &mut evidence.flooded_destinations;
    for flood in &*floods {
        let rate = report.activity.flood_rates.entry(flood.vector).or_default();
        *rate = rate.saturating_add(flood.packets_per_second);
    }
    let prefixes = BTreeSet::from_iter(floods.iter().map(|flood| flood.prefix));
    report.activity.flooded_destination_count = prefixes.len() as u64;
    floods.sort_by_key(|flood| (Reverse(flood.packets_per_second), flood.prefix, flood.vector));
    floods.truncate(MAX_LIST_LENGTH);
}
