//! The member's own flooded destinations, whether or not their sources can be named.

use std::cmp::Reverse;
use std::collections::BTreeSet;

use foldhash::{HashMap, HashSet};
use sodalis_protocol::Epoch;
use sodalis_sketch::{FlagSet, Vector};

use super::buckets::{Buckets, Volume, add_elements};
use super::classify::Purpose;
use super::destinations::{Destinations, Surge};
use super::light_senders::LightSenders;
use super::partition::EpochContext;
use super::region_levels::RegionLevels;
use super::regions::{PrefixExcess, compute_min_rise};
use super::running_floods::RunningFloods;
use super::senders::Senders;
use super::traffic_key::{Destination, TrafficKey};
use super::vector_parts::{SurgeFloods, VectorParts};
use super::verdicts::{MIN_AMBIGUOUS_GROWTH, MIN_GROWTH};
use crate::address::AddressFamily;
use crate::report::evidence::{FloodTotals, FloodedDestination, MAX_LIST_LENGTH};
use crate::report::output::Output;
use crate::settings::Rules;

/// Late records prolong a flood if they exceed the usual late ones by this part of its threshold.
const MIN_LATE_EXCESS: f32 = 1.0 / 4.0;

/// The destinations and vectors whose whole excess reaches the threshold.
#[derive(Default)]
pub struct LargeSurges {
    /// Those that legitimate senders do not explain.
    pub flooded: HashSet<TrafficKey>,
    pub spoofed: SpoofedFloods,
    /// For each region, the traffic of its legitimate senders, of all that stand out from noise, and the datagrams of
    /// its new heavy senders.
    region_parts: HashMap<TrafficKey, [Buckets; 3]>,
    pub running: RunningFloods,
}

impl LargeSurges {
    /// Judges the prefixes. [`Self::judge_regions`] adds the regions.
    pub fn from_senders<F: AddressFamily>(
        partitions: &[Senders<F>],
        &EpochContext { epoch, surges, rules, .. }: &EpochContext<F>,
        destinations: &Destinations,
        mut running: RunningFloods,
    ) -> Self {
        running.remove_expired(epoch, rules);
        let is_large = |(key, surge): &(&TrafficKey, &Surge)| {
            ((key.is_whole_prefix() && key.get_vector().is_some()) || surges.covers_region(**key))
                && surge.excess.get_fraction_of(surge.threshold) >= 1.0
        };
        // The parts are those of `region_parts`.
        let large_keys = surges.by_key.iter().filter(is_large).map(|(&key, _)| key);
        let mut parts = HashMap::from_iter(large_keys.map(|key| (key, <[Buckets; 3]>::default())));
        for Senders { senders, rows, real_traffic, .. } in partitions {
            for (key, buckets) in real_traffic {
                for key in [*key, key.to_region::<F>()] {
                    parts.entry(key).and_modify(|[_, real, _]| real.merge_buckets(buckets));
                }
            }
            for sender in senders {
                let is_usual = sender.growth > 0.0 && sender.growth <= MIN_GROWTH;
                let is_new = !sender.history.is_established || sender.growth > MIN_AMBIGUOUS_GROWTH;
                LightSenders::Hosts.visit_rows(
                    &rows[sender.rows.clone()],
                    rules,
                    |row, is_light| {
                        let is_connection =
                            row.purpose == Purpose::Segment && sender.mixed_samples > 0.0;
                        let index = match is_usual || sender.carries_data || is_connection {
                            _ if is_light => return,
                            true => 0,
                            false if is_new && row.purpose == Purpose::Datagram => 2,
                            false => return,
                        };
                        for key in [row.get_key(), row.get_key().to_region::<F>()] {
                            parts.entry(key).and_modify(|it| row.add_to_buckets(&mut it[index]));
                        }
                    },
                );
            }
        }
        let region_parts = parts.extract_if(|key, _| key.is_region()).collect();
        let mut large = Self { region_parts, running, ..Self::default() };
        for (key, parts) in parts {
            large.judge_surge((key, epoch), &parts, &surges.by_key[&key], destinations);
        }
        large
    }

    /// Adds the regions that are flooded even without their `prefix_excess`.
    pub fn judge_regions<F: AddressFamily>(
        &mut self,
        prefix_excess: &HashMap<TrafficKey, PrefixExcess>,
        levels: &mut RegionLevels,
        &EpochContext { epoch, surges, rules, .. }: &EpochContext<F>,
        destinations: &Destinations,
    ) {
        for (key, traffic) in destinations.list_regions::<F>(rules) {
            let (buckets, surge) = (traffic.buckets, surges.by_key.get(&key));
            let excess =
                prefix_excess.get(&key).map(PrefixExcess::compute_total).unwrap_or_default();
            let min_rise =
                surge.map(|it| compute_min_rise(it, destinations.get_max_sampling_interval(key)));
            let has_risen = levels.update_level((key, epoch), traffic, &excess, min_rise, rules);
            if let (true, Some(surge), Some(min_rise), Some(mut parts)) =
                (has_risen, surge, min_rise, self.region_parts.remove(&key))
                && min_rise.is_reached_by(
                    buckets.find_peak_without(&excess) - (buckets.find_peak() - surge.excess),
                )
            {
                parts[..2].iter_mut().for_each(|part| part.merge_buckets(&excess));
                self.judge_surge((key, epoch), &parts, surge, destinations);
            }
        }
        levels.retain_epoch(epoch);
    }

    /// Records whether the traffic of `key` reaches the threshold of `surge` without each of its first two `parts`.
    fn judge_surge(
        &mut self,
        (key, epoch): (TrafficKey, Epoch),
        parts: &[Buckets; 3],
        surge: &Surge,
        destinations: &Destinations,
    ) {
        let Some(buckets) = destinations.get_buckets(key) else { return };
        let [unexplained, unverified] = std::array::from_fn(|index| {
            let baseline = destinations.get_baseline(key.to_part(LightSenders::ALL[index]));
            buckets.find_peak_without(&parts[index]) - baseline
        });
        let datagrams = parts[2].find_peak().combine_with(unexplained, f32::min);
        let is_flooded = self.running.update_flood((key, epoch), surge, datagrams)
            || unexplained.get_fraction_of(surge.threshold) >= 1.0;
        let is_spoofed = unverified.get_fraction_of(surge.threshold) >= 1.0;
        self.flooded.extend(is_flooded.then_some(key));
        // The light senders of a reflection vector are reflectors, whose addresses are real.
        let is_direct = key.get_vector().is_some_and(|vector| !vector.is_reflection());
        self.spoofed.0.extend((is_flooded && is_spoofed && is_direct).then_some(key));
    }
}

/// The destinations and vectors that get a whole threshold from sources that look random.
#[derive(Clone, Default)]
pub struct SpoofedFloods(HashSet<TrafficKey>);

impl SpoofedFloods {
    #[inline]
    pub fn contains_flood(&self, prefix: u64, vector: Vector) -> bool {
        self.0.contains(&TrafficKey::new(Destination::Prefix(prefix), Some(vector)))
    }

    pub fn contains_key(&self, key: TrafficKey) -> bool {
        self.0.contains(&key)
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
    rate: Volume,
    /// The part of `rate` that flowed in `epoch` and in each one before it.
    history: Vec<Volume>,
    /// Replaces the noise in the packets of `history` by [`Surge::sum_noise`].
    sum_factor: f32,
    /// The first and the last epoch in which the flood's newly exported packets flowed.
    flow_epochs: [Epoch; 2],
    is_spoofed: bool,
    /// An earlier alert from records that are exported less often, which `rate` therefore lacks.
    slower: Option<Box<Alert>>,
}

impl Alert {
    /// Returns the alert for a `surge` with `buckets`. Other alerts cover the `excluded` part of those.
    fn new(
        (epoch, vector, is_spoofed): (Epoch, Vector, bool),
        surge: &Surge,
        buckets: &Buckets,
        excluded: &Buckets,
    ) -> Self {
        let peak = buckets.find_peak_without(excluded);
        let mut excess = surge.excess - (buckets.find_peak() - peak);
        // In a warm-up, the flood is still part of the baseline.
        if let Some(packets) = surge.initial_packets {
            let packets = packets - (buckets.find_peak() - peak).packets;
            excess = Volume { packets: excess.packets.max(packets), bytes: peak.bytes };
        }
        excess = excess.combine_with(Volume::ZERO, f32::max);
        // The rate is published as a level, so it has the same noise as the threshold.
        let noise = surge.threshold.packets * (1.0 - 1.0 / surge.noise_factor);
        let rate = Volume { packets: (excess.packets - noise).max(excess.packets / 2.0), ..excess };
        let compute_volume = |index| {
            let shortfall = peak - (buckets.get_total(index) - excluded.get_total(index));
            let get_fraction = |shortfall: f32, excess| match shortfall {
                ..=0.0 => 1.0,
                _ => f32::max(1.0 - shortfall / excess, 0.0),
            };
            shortfall.combine_with(excess, get_fraction).combine_with(rate, |a, b| a * b)
        };
        let history = Vec::from_iter((0..buckets.count_epochs()).map(compute_volume));
        // A flood near the threshold is below it in some of its epochs.
        let min_fraction = f32::min(rate.get_fraction_of(surge.threshold) / 2.0, 1.0);
        let is_flooded =
            |&index: &usize| history[index].get_fraction_of(surge.threshold) >= min_fraction;
        let indices = Vec::from_iter(buckets.list_arrival_indices().filter(is_flooded));
        let flow_epochs = [indices.last(), indices.first()]
            .map(|index| Epoch(epoch.0.saturating_sub(index.map_or(0, |&it| it as u64))));
        let sum_factor = (excess.packets + surge.sum_noise) / rate.packets.max(1.0);
        Self { epoch, vector, rate, history, sum_factor, flow_epochs, is_spoofed, slower: None }
    }

    /// Returns the epochs that its records took to arrive.
    fn count_export_epochs(&self) -> u64 {
        self.epoch.0 - self.flow_epochs[0].0 + 1
    }

    /// Keeps the rate of `earlier` until its exporter is due again, if this alert has only the records of a faster
    /// one. The records of one exporter can differ by an epoch, depending on how they lie across the closes.
    fn retain_slower(&mut self, mut earlier: Self) {
        let candidates = earlier.slower.take().into_iter().chain([Box::new(earlier)]);
        let slower = candidates.filter(|it| {
            it.count_export_epochs() > self.count_export_epochs() + 1
                && self.epoch.0.wrapping_sub(it.epoch.0) <= it.count_export_epochs()
        });
        self.slower = slower.max_by(|a, b| a.rate.packets.total_cmp(&b.rate.packets));
    }

    /// Returns the alert whose rate has most of the flood.
    fn get_fullest(&self) -> &Self {
        self.slower.as_deref().filter(|it| it.rate.packets > self.rate.packets).unwrap_or(self)
    }

    /// Returns whether `part` of the open `epoch` has most of its flood, whose senders were not yet known.
    fn is_explained_by(&self, part: &Buckets, epoch: Epoch) -> bool {
        let index = epoch.0.saturating_sub(self.flow_epochs[1].0) as usize;
        let own_index = (self.epoch.0 - self.flow_epochs[1].0) as usize;
        self.history
            .get(own_index)
            .is_some_and(|own| 2.0 * part.get_total(index).packets >= own.packets)
    }
}

/// A surge with a flood in the open epoch.
pub struct FloodedSurge<'a> {
    pub key: TrafficKey,
    pub surge: &'a Surge,
    pub floods: SurgeFloods,
    pub parts: &'a VectorParts,
    pub is_spoofed: bool,
}

#[derive(Default)]
pub struct Alerts {
    /// The latest one for each key and vector. Like a vote, it is held for the flood window.
    held: HashMap<(TrafficKey, Vector), Alert>,
    /// For each key, the last epoch in which the flood of an alert flowed, while records can still add to that.
    last_flow_epochs: HashMap<TrafficKey, Epoch>,
}

impl Alerts {
    /// Adds an alert for each vector of a surge, unless the open epoch's records add nothing to its earlier alerts.
    pub fn add_alerts(
        &mut self,
        FloodedSurge { key, surge, floods, parts, is_spoofed }: FloodedSurge,
        epoch: Epoch,
        destinations: &Destinations,
    ) {
        let Some(buckets) = destinations.get_buckets(key) else { return };
        let SurgeFloods { main_vector, main_traffic, excluded, .. } = floods;
        let alert = Alert::new((epoch, main_vector, is_spoofed), surge, buckets, &excluded);
        // The record of an ordinary long flow adds to the buckets of a past flood too.
        let [first_index, last_index] = alert.flow_epochs.map(|it| (epoch.0 - it.0) as usize);
        let late_excess = destinations.find_arrival_excess(key, last_index..=first_index);
        let has_arrivals = |part: &Buckets| part.list_arrival_indices().next().is_some();
        if self.last_flow_epochs.get(&key) >= Some(&alert.flow_epochs[1])
            && late_excess.get_fraction_of(surge.threshold) < MIN_LATE_EXCESS
            && !parts.values().any(has_arrivals)
        {
            return;
        }
        if let Some(vector) =
            key.get_vector().filter(|it| *it != main_vector && !parts.contains_key(it))
            && self
                .held
                .get(&(key, vector))
                .is_some_and(|it| it.is_explained_by(&main_traffic, epoch))
        {
            self.held.remove(&(key, vector));
        }
        let other_parts =
            parts.iter().filter(|(vector, part)| **vector != main_vector && has_arrivals(part));
        let other_alerts = other_parts.map(|(&vector, part)| {
            // The part has no ordinary traffic for the noise to hide, and would show the noise of the main vector.
            let surge = Surge {
                excess: part.find_peak(),
                noise_factor: 1.0,
                sum_noise: 0.0,
                initial_packets: None,
                ..*surge
            };
            Alert::new((epoch, vector, false), &surge, part, &Buckets::default())
        });
        for mut alert in other_alerts.chain([alert]) {
            let last_epoch = self.last_flow_epochs.entry(key).or_default();
            *last_epoch = alert.flow_epochs[1].max(*last_epoch);
            if let Some(earlier) = self.held.remove(&(key, alert.vector)) {
                alert.retain_slower(earlier);
            }
            self.held.insert((key, alert.vector), alert);
        }
    }

    pub fn remove_expired(&mut self, epoch: Epoch, rules: &Rules) {
        self.held.retain(|_, alert| rules.is_in_flood_window(alert.epoch, epoch));
        self.last_flow_epochs
            .retain(|_, last| epoch.0.wrapping_sub(last.0) < rules.bucket_count.into());
    }

    pub fn write_alerts<F: AddressFamily>(&self, epoch: Epoch, rules: &Rules, output: &mut Output) {
        // The order of the sums must not depend on the hash table.
        let mut alerts = Vec::from_iter(&self.held);
        alerts.sort_unstable_by_key(|(key, _)| **key);
        let (mut totals, mut alerts_by_vector) =
            (HashMap::default(), HashMap::<_, Vec<_>>::default());
        for ((key, _), alert) in alerts {
            let prefix = key.get_destination().to_network::<F>();
            let empty = (Volume::ZERO, alert.epoch, alert.flow_epochs, false);
            let (rate, last_epoch, [first, last], is_spoofed) =
                totals.entry((prefix, alert.vector)).or_insert(empty);
            let fullest = alert.get_fullest();
            *rate += fullest.rate;
            *last_epoch = alert.epoch.max(*last_epoch);
            (*first, *last) = (alert.flow_epochs[0].min(*first), alert.flow_epochs[1].max(*last));
            *is_spoofed |= alert.is_spoofed;
            if alert.is_spoofed {
                output.report.activity.spoofed_floods.insert_flag(alert.vector);
            }
            alerts_by_vector.entry(alert.vector).or_default().push(fullest);
        }
        for (vector, alerts) in alerts_by_vector {
            let history = sum_histories(&alerts, epoch);
            add_elements(output.flood_histories.entry(vector).or_default(), &history);
        }
        for ((prefix, vector), (rate, last_epoch, flow_epochs, spoofed)) in totals {
            let FloodTotals { packets_per_second, bits_per_second } =
                find_peak_rates(&[rate], rules);
            output.evidence.flooded_destinations.push(FloodedDestination {
                prefix,
                vector,
                packets_per_second,
                bits_per_second,
                spoofed,
                last_epoch,
                flow_epochs,
            });
        }
    }
}

/// Returns the total of `alerts` in `epoch` and in each one before it, which is at least their heaviest.
///
/// A light flood has an alert only if the noise has lowered its threshold, and the same noise raises its rate. That
/// bias would add up, so a sum has other noise of the same size.
fn sum_histories(alerts: &[&Alert], epoch: Epoch) -> Vec<Volume> {
    let mut totals = Vec::<[Volume; 2]>::new();
    for alert in alerts {
        let age = epoch.0.wrapping_sub(alert.epoch.0) as usize;
        totals.resize(totals.len().max(age + alert.history.len()), [Volume::ZERO; 2]);
        let factor = if alerts.len() > 1 { alert.sum_factor } else { 1.0 };
        for ([sum, heaviest], &volume) in totals[age..].iter_mut().zip(&alert.history) {
            *sum += Volume { packets: factor * volume.packets, ..volume };
            *heaviest = heaviest.combine_with(volume, f32::max);
        }
    }
    totals.into_iter().map(|[sum, heaviest]| sum.combine_with(heaviest, f32::max)).collect()
}

fn find_peak_rates(volumes: &[Volume], rules: &Rules) -> FloodTotals {
    let peak = volumes.iter().fold(Volume::ZERO, |peak, &it| peak.combine_with(it, f32::max));
    FloodTotals {
        packets_per_second: (peak.packets / rules.epoch_seconds as f32).ceil() as u64,
        bits_per_second: (peak.bytes as u64).saturating_mul(8) / u64::from(rules.epoch_seconds),
    }
}

/// Adds the activity votes for the flooded destinations of both families, and cuts their list. Alerts are held
/// after their floods, so rates add up only within the epoch in which they flowed.
pub fn add_flood_activity(
    Output { report, evidence, flood_histories, .. }: &mut Output,
    rules: &Rules,
) {
    report.activity.reflection_ports.sort_unstable();
    report.activity.reflection_ports.dedup();
    let mut total_history = Vec::new();
    for (&vector, history) in &*flood_histories {
        let rate = find_peak_rates(history, rules).packets_per_second;
        report.activity.flood_rates.insert(vector, rate);
        add_elements(&mut total_history, history);
    }
    evidence.flood_totals = find_peak_rates(&total_history, rules);
    let floods = &mut evidence.flooded_destinations;
    let prefixes = BTreeSet::from_iter(floods.iter().map(|flood| flood.prefix));
    report.activity.flooded_destination_count = prefixes.len() as u64;
    floods.sort_by_key(|flood| (Reverse(flood.packets_per_second), flood.prefix, flood.vector));
    evidence.lighter_floods = floods.split_off(floods.len().min(MAX_LIST_LENGTH));
}
