//! The traffic of each vector to each destination, its baseline, and its surges.

use std::ops::RangeInclusive;

use foldhash::{HashMap, HashSet};
use serde::{Deserialize, Serialize};
use sodalis_protocol::Epoch;
use sodalis_sketch::Vector;

use super::buckets::{Buckets, TICKS_PER_EPOCH, UsualArrivals, Volume};
use super::classify::Purpose;
use super::light_senders::LightSenders;
use super::recovery::BaselineRecovery;
use super::region_levels::RegionTraffic;
use super::row::{FloodRow, FlowKind, sum_samples};
use super::traffic_key::{Destination, TrafficKey};
use crate::address::AddressFamily;
use crate::secret::NoiseKey;
use crate::settings::{Rules, Structure};

/// The excess over the baseline, in thresholds, from which a prefix's senders are examined.
const MIN_PREFIX_SURGE: f32 = 1.0 / 12.0;
/// The same from which an address is a target of its prefix's flood.
const MIN_ADDRESS_SURGE: f32 = 1.0 / 2.0;
/// The same from which a region's senders are examined, without the excess of its flooded prefixes.
const MIN_SPREAD_SURGE: f32 = 1.0 / 2.0;
/// The traffic of a prefix, in thresholds, from which its addresses are counted too.
const MIN_BUSY_PREFIX: f32 = 1.0 / 8.0;
/// A baseline follows a drop of up to this many thresholds with its time constant, and the rest of the drop
/// with [`SLOW_FALL_WEIGHT`] times that speed, so that it outlasts a pause. If the fall depended on the
/// baseline itself, a prober could raise the baseline and measure the ordinary rate by the fall.
const MAX_FAST_FALL: f32 = 1.0 / 4.0;
const SLOW_FALL_WEIGHT: f32 = 1.0 / 8.0;
/// The weight of a higher value in [`UsualArrivals`].
const ARRIVAL_RISE_WEIGHT: f32 = 1.0 / 4.0;
/// The most by which a baseline rises in one time constant, in thresholds, while a flood has
/// reported sources. A lasting change of legitimate traffic must become ordinary in the end.
pub const MAX_ATTRIBUTED_RISE: f32 = 1.0 / 64.0;
/// The same for a prefix at any other time, and for an address or region while its flood has no sources.
pub const MAX_UNATTRIBUTED_RISE: f32 = 1.0 / 4.0;
/// The most SYNs or pings to a prefix, in thresholds, that a warm-up takes to be ordinary.
const MAX_INITIAL_CONTROL_TRAFFIC: f32 = 5.0;
/// A baseline below this part of the threshold is not worth keeping.
const MIN_BASELINE: f32 = 0.01;
/// The noise on a threshold is cut off at this many standard deviations, and at this factor.
const MAX_NOISE_DEVIATIONS: f64 = 4.0;
const MIN_NOISE_FACTOR: f32 = 0.25;
/// More keys do not fit into a processor's cache.
const MAX_CACHED_KEY_COUNT: usize = 4096;
/// The memory of one key with epochs of 10 s.
const KEY_BYTES: usize = 384;

/// Traffic that exceeds its baseline in one of the epochs to which the open epoch has added.
#[derive(Clone, Copy)]
pub struct Surge {
    pub excess: Volume,
    /// The destination's flood threshold, times `noise_factor`.
    pub threshold: Volume,
    pub noise_factor: f32,
    /// The packets that it adds as noise to a sum of floods. Unlike `noise_factor`, it decides no alert.
    pub sum_noise: f32,
    /// The packets of the traffic in a warm-up, if they reach the threshold by themselves.
    pub initial_packets: Option<f32>,
    /// Whether the traffic in a warm-up is taken to be ordinary.
    pub trusts_warm_up: bool,
    /// The packets of a warm-up that has shown a flood. `excess` includes the ordinary ones among them,
    /// if the baseline was learned from a partial epoch.
    pub rejected_packets: f32,
    /// Several IPv6 addresses share the key of an address. This one has most of its packets, if any has.
    pub main_address: u128,
}

/// The surges of one epoch.
#[derive(Default)]
pub struct Surges {
    pub by_key: HashMap<TrafficKey, Surge>,
    /// For each prefix and vector, the excess packets of its surging addresses.
    pub address_excess: HashMap<TrafficKey, f32>,
    prefixes: HashSet<u64>,
    /// Those with more excess than their heavy prefixes explain, each with whether it is TCP.
    regions: HashSet<(u64, bool)>,
    /// One bit for the region of each of `prefixes` and `regions`, modulo 127. It spares most lookups.
    region_bits: u128,
}

impl Surges {
    /// Returns whether the senders to the whole region of `key` are examined.
    pub fn covers_region(&self, key: TrafficKey) -> bool {
        matches!((key.get_destination(), key.get_vector()), (Destination::Region(index), Some(vector))
            if self.regions.contains(&(index, is_tcp_vector(vector))))
    }

    /// Makes [`Self::covers_row`] hold for the prefixes of `other` too.
    pub fn add_prefixes(&mut self, other: &Self) {
        self.prefixes.extend(&other.prefixes);
        self.region_bits |= other.region_bits;
    }

    /// Returns whether any vector surges at the destination of `row`. The sender is then judged by
    /// all its traffic there.
    #[inline]
    pub fn covers_row<F: AddressFamily>(&self, row: &FloodRow<F>) -> bool {
        self.covers_prefix::<F>(row.get_destination_prefix(), row.flow_kind == FlowKind::Tcp)
    }

    /// Returns the same for the rows to `prefix` that are TCP, or for the others.
    #[inline]
    pub fn covers_prefix<F: AddressFamily>(&self, prefix: u64, is_tcp: bool) -> bool {
        let region = prefix >> F::REGION_BITS;
        self.region_bits >> (region % 127) & 1 == 1
            && (self.prefixes.contains(&prefix) || self.regions.contains(&(region, is_tcp)))
    }
}

fn is_tcp_vector(vector: Vector) -> bool {
    use Vector::{AckRst, Syn, SynAck, Tcp, TcpReply};
    matches!(vector, Syn | SynAck | AckRst | Tcp | TcpReply)
}

#[derive(Default)]
struct Traffic {
    buckets: Buckets,
    /// The moving average of the complete buckets.
    baseline: Volume,
    usual_arrivals: UsualArrivals,
    /// Of the records that arrived in the open epoch.
    samples: f32,
    packets: f32,
    warm_up: Option<Box<WarmUp>>,
    recovery: BaselineRecovery,
    /// The candidate of Boyer and Moore's majority vote among the destinations of those records, and its lead.
    main_address: (u128, f32),
    /// A limit on the baseline's rise, and the epochs until the flood's last bucket is complete.
    rise_limit: Option<(f32, u32)>,
    /// Whether any record went to used space. Only those count for a region.
    has_used_space: bool,
    /// Of a region's records that arrived in the open epoch.
    max_sampling_interval: f32,
}

/// The traffic that was flowing when its exporter was first heard. It joins the baseline at once.
#[derive(Default)]
struct WarmUp {
    buckets: Buckets,
    /// What has been added to the baseline, or `None` once the traffic has proved to be a flood.
    added: Option<Volume>,
    /// The index of the newest bucket in which one of its records began.
    start_index: Option<usize>,
}

impl Traffic {
    /// Returns what the open epoch adds to the baseline from the warm-up.
    ///
    /// The baseline may have that traffic already, from the feed that carried it before a reload, a restart
    /// or a reroute. So it rises no higher than the total of all feeds during the warm-up.
    fn compute_initial_rise(&self, key: TrafficKey, threshold: Volume) -> Volume {
        let Some(WarmUp { buckets, added: Some(added), start_index: Some(start_index) }) =
            self.warm_up.as_deref()
        else {
            return Volume::ZERO;
        };
        // The bucket after the start is the first whole one of a long flow.
        let indices = start_index.saturating_sub(1)..buckets.count_epochs();
        let volumes = indices.map(|index| {
            let limit = self.buckets.get_total(index) - self.baseline + *added;
            buckets.get_total(index).combine_with(limit, f32::min)
        });
        let mut peak = volumes.fold(Volume::ZERO, |peak, it| peak.combine_with(it, f32::max));
        if let (Destination::Prefix(_), Some(Vector::Syn | Vector::Icmp)) =
            (key.get_destination(), key.get_vector())
        {
            peak = peak.combine_with(threshold * MAX_INITIAL_CONTROL_TRAFFIC, f32::min);
        }
        (peak - *added).combine_with(Volume::ZERO, f32::max)
    }
}

/// Returns whether `row` also counts for its address, if its prefix is busy.
fn has_address_total<F: AddressFamily>(row: &FloodRow<F>) -> bool {
    matches!(row.purpose, Purpose::Control | Purpose::Amplified)
}

#[derive(Default)]
pub struct Destinations {
    traffic: HashMap<TrafficKey, Traffic>,
    /// The epochs until no bucket lacks lost records. Such buckets lower no baseline.
    incomplete_epoch_count: u32,
    /// The keys that were evicted in the open epoch.
    pub dropped_count: usize,
}

impl Destinations {
    pub fn add_rows<F: AddressFamily>(&mut self, rows: &[FloodRow<F>], rules: &Rules) {
        // Consecutive records of a flood mostly have the same totals, which are then updated once.
        let runs = rows.chunk_by(FloodRow::has_totals_of);
        if self.traffic.len() > MAX_CACHED_KEY_COUNT {
            // These lookups do not depend on each other, so their cache misses overlap.
            let is_known = |key: &TrafficKey| {
                self.traffic.get(key).is_some_and(|it| {
                    (it.packets + it.baseline.packets > 0.0) & it.buckets.has_arrivals()
                })
            };
            let firsts = runs.clone().map(|run| &run[0]);
            let address_keys =
                firsts.clone().filter(|it| has_address_total(it)).map(FloodRow::get_address_key);
            std::hint::black_box(firsts.map(FloodRow::get_key).filter(is_known).count());
            std::hint::black_box(address_keys.filter(is_known).count());
        }
        for run in runs {
            let mut row = run[0];
            row.samples = sum_samples(run);
            row.estimated_packets = run.iter().map(|row| row.estimated_packets).sum();
            self.add_row(&row, rules);
        }
    }

    /// Adds `row` to the totals of its prefix, and where a rule needs them, of its address and region.
    #[inline(always)]
    fn add_row<F: AddressFamily>(&mut self, row: &FloodRow<F>, rules: &Rules) {
        let prefix_packets = self.add_to_key(row.get_key(), row, rules);
        if !rules.has_baselines() {
            return;
        }
        if !row.has_unused_destination() && row.purpose != Purpose::Lookup {
            self.add_to_key(row.get_key().to_region::<F>(), row, rules);
        }
        if has_address_total(row)
            && prefix_packets >= MIN_BUSY_PREFIX * rules.lowest_flood_threshold.packets
        {
            self.add_to_key(row.get_address_key(), row, rules);
        }
    }

    /// Adds the closed epoch's `rows` of one source to the totals of the [`LightSenders`] of busy prefixes
    /// and regions.
    #[inline]
    pub fn add_light_rows<F: AddressFamily>(&mut self, rows: &[FloodRow<F>], rules: &Rules) {
        let min_packets = MIN_BASELINE * rules.lowest_flood_threshold.packets;
        let is_busy = |it: &Traffic| it.packets.max(it.baseline.packets) >= min_packets;
        for senders in LightSenders::ALL {
            senders.visit_rows(rows, rules, |row, is_light| {
                let key = row.get_key();
                if (is_light && row.is_current() && !row.has_unused_destination())
                    && key.get_vector().is_some()
                {
                    for key in [key, key.to_region::<F>()] {
                        if self.traffic.get(&key).is_some_and(is_busy) {
                            self.add_to_key(key.to_part(senders), row, rules);
                        }
                    }
                }
            });
        }
    }

    /// Returns the packets of the baseline of `key`, or those of the open epoch if they are more.
    #[inline(always)]
    fn add_to_key<F: AddressFamily>(
        &mut self,
        key: TrafficKey,
        row: &FloodRow<F>,
        rules: &Rules,
    ) -> f32 {
        if self.traffic.len() * KEY_BYTES >= rules.get_budget_bytes(Structure::Destinations)
            && !self.traffic.contains_key(&key)
        {
            self.evict_lighter_half();
        }
        let traffic = self.traffic.entry(key).or_default();
        row.add_to_buckets(&mut traffic.buckets);
        traffic.samples += row.samples;
        traffic.packets += row.estimated_packets;
        let (address, (candidate, lead)) = ({ row.destination }.into(), traffic.main_address);
        let lead = if address == candidate {
            lead + row.estimated_packets
        } else {
            lead - row.estimated_packets
        };
        traffic.main_address = (if lead < 0.0 { address } else { candidate }, lead.abs());
        if row.is_initial() {
            let create_warm_up =
                || WarmUp { added: Some(Volume::ZERO), ..WarmUp::default() }.into();
            let warm_up = traffic.warm_up.get_or_insert_with(create_warm_up);
            row.add_to_buckets(&mut warm_up.buckets);
            let index = ((row.get_span().oldest - 1) / TICKS_PER_EPOCH) as usize;
            warm_up.start_index = Some(warm_up.start_index.map_or(index, |it| it.min(index)));
        }
        if let Some(feed_return) = row.find_return() {
            row.add_to_buckets(traffic.recovery.get_returned_buckets(feed_return, rules));
        }
        traffic.has_used_space |= !row.has_unused_destination();
        if key.is_region() {
            traffic.max_sampling_interval =
                traffic.max_sampling_interval.max(row.estimated_packets / row.samples);
        }
        traffic.packets.max(traffic.baseline.packets)
    }

    #[cold]
    fn evict_lighter_half(&mut self) {
        let get_packets = |it: &Traffic| it.baseline.packets.max(it.buckets.find_peak().packets);
        self.dropped_count += super::evict_lighter_half(&mut self.traffic, get_packets);
    }

    pub fn get_buckets(&self, key: TrafficKey) -> Option<&Buckets> {
        self.traffic.get(&key).map(|traffic| &traffic.buckets)
    }

    pub fn get_max_sampling_interval(&self, region: TrafficKey) -> f32 {
        self.traffic.get(&region).map_or(0.0, |traffic| traffic.max_sampling_interval)
    }

    pub fn get_baseline(&self, key: TrafficKey) -> Volume {
        self.traffic.get(&key).map_or(Volume::ZERO, |traffic| traffic.baseline)
    }

    /// Returns the prefixes that count for their regions, each with whether its buckets hold a flood
    /// that has had an alert.
    pub fn list_used_prefixes(&self) -> impl Iterator<Item = (TrafficKey, bool)> {
        let prefixes =
            self.traffic.iter().filter(|(key, it)| key.is_whole_prefix() && it.has_used_space);
        prefixes.map(|(&key, traffic)| (key, traffic.rise_limit.is_some()))
    }

    /// Returns the regions whose buckets hold a flood that has had an alert.
    pub fn list_alerted_regions(&self) -> impl Iterator<Item = &TrafficKey> {
        let alerted = self
            .traffic
            .iter()
            .filter(|(key, it)| it.rise_limit.is_some() && key.is_whole_region());
        alerted.map(|(key, _)| key)
    }

    pub fn list_regions<F: AddressFamily>(
        &self,
        rules: &Rules,
    ) -> impl Iterator<Item = (TrafficKey, RegionTraffic<'_>)> {
        self.traffic.iter().filter(|(key, _)| key.is_whole_region()).map(|(&key, traffic)| {
            let threshold = rules.get_flood_threshold::<F>(key.get_destination());
            let baseline = traffic.baseline + traffic.compute_initial_rise(key, threshold);
            let baseline = baseline + traffic.recovery.compute_rise(baseline);
            let is_incomplete = self.incomplete_epoch_count > 0
                || traffic.warm_up.is_some()
                || traffic.recovery.has_returned_feed();
            (key, RegionTraffic { buckets: &traffic.buckets, baseline, threshold, is_incomplete })
        })
    }

    /// Returns the most by which the open epoch's records exceed the usual ones in the buckets of `key` at `indices`.
    pub fn find_arrival_excess(&self, key: TrafficKey, indices: RangeInclusive<usize>) -> Volume {
        let traffic = self.traffic.get(&key);
        traffic.map_or(Volume::ZERO, |it| it.usual_arrivals.find_excess(&it.buckets, indices))
    }

    pub fn record_loss(&mut self, rules: &Rules) {
        self.incomplete_epoch_count = rules.bucket_count + 1;
    }

    /// States that `epoch_count` epochs without records precede the open one.
    pub fn skip_epochs(&mut self, epoch_count: u32, rules: &Rules) {
        let epoch_count = epoch_count.min(rules.bucket_count) as usize;
        self.traffic.values_mut().for_each(|traffic| {
            traffic.buckets.skip_epochs(epoch_count);
            traffic.warm_up.iter_mut().for_each(|it| it.buckets.skip_epochs(epoch_count));
        });
    }

    pub fn find_surges<F: AddressFamily>(
        &self,
        epoch: Epoch,
        noise_key: &NoiseKey,
        rules: &Rules,
    ) -> Surges {
        let (mut surges, mut spread_excess) = (Surges::default(), HashMap::<_, Volume>::default());
        let lowest_threshold = rules.lowest_flood_threshold * MIN_NOISE_FACTOR;
        let has_samples = |(_, it): &(_, &Traffic)| it.samples >= rules.get_direct_min_samples();
        for (&key, traffic) in self.traffic.iter().filter(has_samples) {
            let peak = traffic.buckets.find_peak();
            let warm_up = traffic.warm_up.as_deref();
            let initial_packets = warm_up.map_or(0.0, |it| it.buckets.find_peak().packets);
            let arrival_excess = match initial_packets {
                0.0 => traffic.usual_arrivals.find_excess(&traffic.buckets, 0..=usize::MAX),
                _ => Volume::ZERO,
            };
            let upper_bound = if initial_packets > 0.0 {
                peak
            } else {
                (peak - traffic.baseline).combine_with(arrival_excess, f32::max)
            };
            if upper_bound.get_fraction_of(lowest_threshold) < MIN_PREFIX_SURGE {
                continue;
            }
            let destination = key.get_destination();
            let nominal = rules.get_flood_threshold::<F>(destination);
            let [noise, sum_noise] = noise_key.draw_normals(epoch, key.0).map(|deviations| {
                deviations.clamp(-MAX_NOISE_DEVIATIONS, MAX_NOISE_DEVIATIONS)
                    * rules.flood_noise_packets
            });
            let noise_factor = (1.0 + noise as f32 / nominal.packets).max(MIN_NOISE_FACTOR);
            let threshold = nominal * noise_factor;
            let baseline = traffic.baseline + traffic.compute_initial_rise(key, nominal);
            let excess = peak - baseline - traffic.recovery.compute_rise(baseline);
            let is_prefix_vector =
                key.get_vector().is_some() && matches!(destination, Destination::Prefix(_));
            let min_fraction = match destination {
                Destination::Address(..) => MIN_ADDRESS_SURGE,
                _ if is_prefix_vector && rules.has_baselines() => MIN_PREFIX_SURGE,
                _ => 1.0,
            };
            let is_rejected = warm_up.is_some_and(|warm_up| warm_up.added.is_none());
            let rejected_packets = if is_rejected { initial_packets } else { 0.0 };
            let initial_packets =
                Some(initial_packets).filter(|&it| is_prefix_vector && it >= threshold.packets);
            let max_excess = excess.combine_with(arrival_excess, f32::max);
            if max_excess.get_fraction_of(threshold) < min_fraction && initial_packets.is_none() {
                continue;
            }
            let trusts_warm_up = initial_packets.is_none() && !is_rejected;
            let surge = Surge {
                excess,
                threshold,
                noise_factor,
                sum_noise: sum_noise as f32,
                initial_packets,
                trusts_warm_up,
                rejected_packets,
                main_address: traffic.main_address.0,
            };
            surges.by_key.insert(key, surge);
            match destination {
                Destination::Address(..) => {
                    *surges.address_excess.entry(key.to_prefix()).or_default() += excess.packets;
                }
                Destination::Prefix(index) => {
                    surges.prefixes.insert(index);
                    surges.region_bits |= 1 << ((index >> F::REGION_BITS) % 127);
                    if max_excess.get_fraction_of(threshold) >= 1.0 {
                        *spread_excess.entry(key.to_region::<F>()).or_default() +=
                            max_excess * -1.0;
                    }
                }
                Destination::Region(_) => *spread_excess.entry(key).or_default() += max_excess,
            };
        }
        for (key, surge) in &surges.by_key {
            if let (Destination::Region(index), Some(vector)) =
                (key.get_destination(), key.get_vector())
                && spread_excess[key].get_fraction_of(surge.threshold) >= MIN_SPREAD_SURGE
            {
                let is_tcp = is_tcp_vector(vector);
                let has_tcp_rows = is_tcp || vector == Vector::Fragment;
                surges.regions.extend([(index, is_tcp), (index, has_tcp_rows)]);
                surges.region_bits |= 1 << (index % 127);
            }
        }
        surges
    }

    /// Keeps the open epoch's flood of `key` from raising its baseline by more than `max_rise`.
    pub fn limit_rise(&mut self, key: TrafficKey, max_rise: f32, rules: &Rules) {
        if let Some(traffic) = self.traffic.get_mut(&key) {
            let max_rise = traffic.rise_limit.map_or(max_rise, |limit| limit.0.min(max_rise));
            traffic.rise_limit = Some((max_rise, rules.bucket_count + 1));
        }
    }

    /// Limits what the warm-up adds to the baseline of `key` to the traffic beside its `flood`.
    pub fn reject_warm_up(&mut self, key: TrafficKey, flood: &Buckets) {
        if let Some(Traffic { baseline, recovery, warm_up: Some(warm_up), .. }) =
            self.traffic.get_mut(&key)
        {
            let earlier = *baseline - warm_up.added.take().unwrap_or_default();
            *baseline = earlier.combine_with(warm_up.buckets.find_peak_without(flood), f32::max);
            // The flood may have been part of the baseline.
            *recovery = BaselineRecovery::default();
        }
    }

    /// Opens the next epoch, and adds the buckets that no record can change any more to the baselines.
    pub fn open_epoch<F: AddressFamily>(&mut self, rules: &Rules) {
        let bucket_bytes = rules.get_budget_bytes(Structure::Destinations) / 2;
        let max_bucket_count = bucket_bytes / size_of::<Volume>() / self.traffic.len().max(1);
        let bucket_count = max_bucket_count.min(rules.bucket_count as usize);
        let weight = if rules.has_baselines() { 1.0 / rules.baseline_epochs as f32 } else { 0.0 };
        let is_incomplete = self.incomplete_epoch_count > 0;
        self.incomplete_epoch_count = self.incomplete_epoch_count.saturating_sub(1);
        self.traffic.retain(|&key, traffic| {
            let threshold = rules.get_flood_threshold::<F>(key.get_destination());
            (traffic.samples, traffic.packets, traffic.main_address.1) = (0.0, 0.0, 0.0);
            traffic.max_sampling_interval = 0.0;
            let initial_rise = traffic.compute_initial_rise(key, threshold);
            traffic.baseline += initial_rise;
            let warm_up = traffic.warm_up.as_ref().filter(|it| it.added.is_some());
            let warm_up = warm_up.map(|it| it.buckets.find_peak());
            traffic.recovery.open_epoch(&mut traffic.baseline, warm_up, bucket_count, rules);
            if rules.has_baselines() && traffic.rise_limit.is_none() {
                let rise_weight =
                    if initial_rise == Volume::ZERO { ARRIVAL_RISE_WEIGHT } else { 1.0 };
                let Traffic { usual_arrivals, buckets, .. } = traffic;
                usual_arrivals.learn_arrivals(buckets, rise_weight, weight * SLOW_FALL_WEIGHT);
            }
            // The buckets from before a warm-up lack its exporter's traffic.
            let can_fall = !is_incomplete && traffic.warm_up.is_none();
            // Without a limit, the baseline of a prefix or address would follow a slowly growing flood.
            let usual_limit = if key.is_region() { f32::INFINITY } else { MAX_UNATTRIBUTED_RISE };
            let max_rise = threshold * traffic.rise_limit.map_or(usual_limit, |limit| limit.0);
            for bucket in traffic.buckets.open_epoch(bucket_count) {
                let rise = (bucket - traffic.baseline).combine_with(max_rise, f32::min);
                let min_change = match can_fall {
                    true => {
                        rise * SLOW_FALL_WEIGHT
                            - threshold * (MAX_FAST_FALL * (1.0 - SLOW_FALL_WEIGHT))
                    }
                    false => Volume::ZERO,
                };
                let change = rise.combine_with(min_change, f32::max);
                traffic.baseline += change * weight;
            }
            traffic.warm_up.take_if(|warm_up| {
                warm_up.added = warm_up.added.map(|added| added + initial_rise);
                warm_up.buckets.open_epoch(bucket_count).for_each(drop);
                warm_up.start_index = warm_up.start_index.map(|index| index + 1);
                !warm_up.buckets.exceeds_volume(Volume::ZERO) && !is_incomplete
            });
            traffic.rise_limit =
                traffic.rise_limit.and_then(|(rise, count)| Some((rise, count.checked_sub(1)?)));
            // Ordinary clients reach every address of a busy prefix in time, and would fill the table.
            let is_address = matches!(key.get_destination(), Destination::Address(..));
            traffic.buckets.exceeds_volume(if is_address {
                threshold * MIN_BASELINE
            } else {
                Volume::ZERO
            }) || traffic.baseline.get_fraction_of(threshold) >= MIN_BASELINE
                || traffic.recovery.get_limit(false).get_fraction_of(threshold) >= MIN_PREFIX_SURGE
        });
    }

    pub fn save_baselines(&self, rules: &Rules) -> Vec<SavedBaseline> {
        let get_fraction = |volume: Volume| volume.get_fraction_of(rules.lowest_flood_threshold);
        let mut saved = Vec::new();
        for (&key, Traffic { baseline, recovery, warm_up, .. }) in &self.traffic {
            let [limit, joint_limit] = [false, true].map(|it| recovery.get_limit(it));
            let has_limits = get_fraction(joint_limit - *baseline) >= MIN_PREFIX_SURGE;
            if has_limits {
                saved.push(SavedBaseline { key, baseline: limit, initial: Some(joint_limit) });
            }
            if has_limits || get_fraction(*baseline) >= MIN_BASELINE {
                let initial = warm_up.as_ref().and_then(|warm_up| warm_up.added);
                saved.push(SavedBaseline { key, baseline: *baseline, initial });
            }
        }
        saved
    }

    pub fn restore_baselines(&mut self, baselines: Vec<SavedBaseline>, rules: &Rules) {
        for entries in baselines.chunk_by(|a, b| a.key == b.key) {
            let SavedBaseline { key, baseline, initial } = entries[entries.len() - 1];
            let traffic = self.traffic.entry(key).or_default();
            traffic.baseline = baseline;
            traffic.usual_arrivals = UsualArrivals(vec![baseline; rules.bucket_count as usize]);
            traffic.warm_up =
                initial.map(|_| WarmUp { added: initial, ..WarmUp::default() }.into());
            let limits = match entries {
                [limits, _] => [limits.baseline, limits.initial.unwrap_or_default()],
                _ => [baseline; 2],
            };
            let warm_up_baseline = limits[0] - initial.unwrap_or_default();
            traffic.recovery = BaselineRecovery::from_limits(limits, warm_up_baseline, rules);
        }
    }
}

/// A further entry with the same key may precede it, whose two volumes are those of [`BaselineRecovery::from_limits`].
/// Release 0.4.0 keeps only the last entry of a key.
#[derive(Serialize, Deserialize)]
pub struct SavedBaseline {
    pub key: TrafficKey,
    pub baseline: Volume,
    /// The part of `baseline` from an unfinished warm-up, which the rest of it must not add again. For a key of
    /// [`TrafficKey::to_level`], it is the growth in an epoch.
    pub initial: Option<Volume>,
}
