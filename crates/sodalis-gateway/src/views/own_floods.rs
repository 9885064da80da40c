//! Follows the floods of this member. It reads the detector's evidence after the report has been
//! built, and only the member's own API and receivers get what it derives.
//!
//! The metrics, the status and Alertmanager use the state in memory, so they work with a full disk.

mod clock_step;

use std::cmp::Reverse;
use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use ipnet::IpNet;
use jiff::{SignedDuration, Timestamp};
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::registry::Registry;
use serde::Serialize;
use sodalis_detect::{Counter, Evidence, FloodTotals, FloodedDestination};
use sodalis_history::{OwnFlood, OwnFloodUpdate};
use sodalis_protocol::config::{Configuration, Timing};
use sodalis_protocol::ledger::{EpochResult, Status};
use sodalis_protocol::{DetectionSettings, Epoch};
use sodalis_sketch::{Activity, FlagSet, Vector};
use tokio::sync::watch;
use tokio::time::timeout;

use crate::clock::convert_to_timestamp;
use crate::metrics::add_metric;

/// A flood ends once the detector has not listed it for this many epochs.
const END_EPOCH_COUNT: u64 = 2;
/// A result that is at most this many epochs older than a flood can show that it is shared.
const MAX_RESULT_AGE_EPOCH_COUNT: u64 = 3;
/// How long an announcement waits for the result of its epoch, which says whether a flood is shared.
/// By then the epoch's upload has ended, so the announcement cannot delay it.
const RESULT_TIMEOUT: Duration = Duration::from_secs(5);
/// The limit for the status and the metrics of each flood. Events and the totals have none.
const MAX_LISTED_COUNT: usize = 100;
/// Bounds the memory while the store cannot be written.
const MAX_UNSTORED_COUNT: usize = 100_000;
/// Exporters that have stopped mark a flood if they had this fraction of its rate, or of the threshold.
const MIN_STOPPED_FRACTION: f32 = 0.1;
/// An exporter is recognized across this many changes of the address space.
const MAX_SPACE_COUNT: usize = 16;

type FloodGauges = Family<[(&'static str, String); 3], Gauge>;

pub struct OwnFloods {
    table: watch::Sender<FloodTable>,
    count_gauge: Gauge,
    packet_gauges: FloodGauges,
    bit_gauges: FloodGauges,
}

/// The ongoing floods.
#[derive(Clone, Default, Serialize)]
pub struct OwnFloodSummary {
    /// Whether this process has seen enough records to tell that the member has no further flood.
    pub is_known: bool,
    pub count: usize,
    pub packets_per_second: u64,
    pub bits_per_second: u64,
    pub heaviest: Vec<OwnFlood>,
    /// Whether the floods that ended last did so because their records stopped.
    #[serde(skip)]
    pub flows_stopped: bool,
}

#[derive(Default)]
struct FloodTable {
    ongoing: BTreeMap<(IpNet, Vector), OngoingFlood>,
    /// Of the last evidence with a flood.
    totals: FloodTotals,
    /// Those whose end has not been given to the store, each with whether its records have stopped.
    ended: VecDeque<(OwnFlood, bool)>,
    /// The same for those that ended last.
    flows_stopped: bool,
    /// Those of an earlier process that this one has not seen. `None` until the store has been read.
    inherited: Option<Vec<OwnFlood>>,
    /// The last epoch with a record of each exporter that has recently sent one.
    feed_epochs: BTreeMap<u64, Epoch>,
    /// The hashes of the latest address spaces. A feed's ID is the XOR of one with its exporter's hash.
    space_hashes: VecDeque<u64>,
    /// Of the last evidence.
    limits: InterruptionLimits,
    /// Their [`OwnFloodUpdate::export_epoch_count`].
    inherited_export_epoch_count: Option<u64>,
    /// An inherited flood that was last seen before this time has ended, unless this process has it.
    inheritance_limit: Option<Timestamp>,
    /// The epoch that the detector closed last.
    closed_epoch: Epoch,
    /// The epoch that this process closed first.
    first_closed_epoch: Option<Epoch>,
    /// The first closed epoch with records, which may have only a part of them.
    first_record_epoch: Option<Epoch>,
    /// The newest epoch with a result of any status.
    final_epoch: Epoch,
    /// The newest published epoch, and the vectors that several members had in it.
    shared_vectors: Option<(Epoch, FlagSet<Vector>)>,
}

struct OngoingFlood {
    flood: OwnFlood,
    /// The epoch in which its first records arrived. No earlier result can have them.
    first_epoch: Epoch,
    /// The last epoch whose evidence listed it.
    listed_epoch: Epoch,
    /// The last epoch in which its records arrived, and the packets of each exporter in it.
    last_records: (Epoch, Arc<BTreeMap<u64, f32>>),
    /// Those packets in the epoch of its records before. A stop may have cut the last one short.
    earlier_feeds: Arc<BTreeMap<u64, f32>>,
    /// The most epochs that its records of one epoch have covered.
    export_epoch_count: u64,
}

/// Yields each closed epoch once its floods can be announced.
pub(super) struct FloodFollower(watch::Receiver<FloodTable>);

/// How long a flood may lack records after an interruption. One export may be lost, and the next may
/// lack the earlier one that gives its rate.
#[derive(Clone, Copy, Default)]
struct InterruptionLimits {
    window_count: u64,
    epoch_seconds: u64,
}

impl InterruptionLimits {
    /// Returns for how many epochs a flood is held after its last records.
    fn get_hold_count(self, export_epoch_count: u64) -> u64 {
        let export_count = export_epoch_count.min(self.window_count);
        (self.window_count + END_EPOCH_COUNT + export_count.saturating_sub(1))
            .max(3 * export_count + 1)
    }

    fn is_continuation(
        self,
        earlier: &OwnFlood,
        later: &OwnFlood,
        export_epoch_count: u64,
    ) -> bool {
        let export_count = export_epoch_count.min(self.window_count);
        let gap_count = (self.window_count + END_EPOCH_COUNT).max(2 * export_count + 1);
        later.first_seen.duration_since(earlier.last_seen)
            < SignedDuration::from_secs((gap_count * self.epoch_seconds) as i64)
    }
}

impl FloodTable {
    fn add_evidence(
        &mut self,
        epoch: Epoch,
        evidence: &Evidence,
        timing: Timing,
        rules: &DetectionSettings,
    ) {
        self.closed_epoch = epoch;
        if !evidence.feeds.is_empty() {
            self.first_record_epoch.get_or_insert(epoch);
        }
        let elapsed_count = epoch.0.abs_diff(self.first_closed_epoch.get_or_insert(epoch).0);
        let window_count = u64::from(rules.flood_window_seconds) / timing.epoch_seconds;
        // A restart loses the flood window, and an exporter may report a long flow only once in it.
        let has_whole_window = elapsed_count >= window_count + END_EPOCH_COUNT;
        let limits = InterruptionLimits { window_count, epoch_seconds: timing.epoch_seconds };
        self.limits = limits;
        let hold_count = limits.get_hold_count(self.inherited_export_epoch_count.unwrap_or(0));
        let first_held_epoch = Epoch((epoch + 1).0.saturating_sub(hold_count));
        self.inheritance_limit = has_whole_window.then(|| match elapsed_count < hold_count {
            true => convert_to_timestamp(timing.get_close_millis(first_held_epoch)),
            false => Timestamp::MAX,
        });
        self.feed_epochs.extend(evidence.feeds.keys().map(|&feed| (feed, epoch)));
        self.feed_epochs
            .retain(|_, last| epoch.0.abs_diff(last.0) < window_count + END_EPOCH_COUNT);
        if !evidence.flooded_destinations.is_empty() {
            self.totals = evidence.flood_totals;
        }
        let carriers = Arc::new(evidence.feeds.clone());
        let is_interrupted = |it: &OngoingFlood| it.last_records.0 <= evidence.interrupted_epoch;
        for destination in evidence.flooded_destinations.iter().chain(&evidence.lighter_floods) {
            let &FloodedDestination { prefix, vector, packets_per_second, bits_per_second, .. } =
                destination;
            let [first_flow_epoch, last_flow_epoch] = destination.flow_epochs;
            let flood = OwnFlood {
                destination: prefix,
                vector,
                first_seen: convert_to_timestamp(timing.get_start_millis(first_flow_epoch)),
                last_seen: convert_to_timestamp(timing.get_close_millis(last_flow_epoch)),
                packets_per_second,
                bits_per_second,
                peak_packets_per_second: packets_per_second,
                peak_bits_per_second: bits_per_second,
                spoofed: destination.spoofed,
                shared: None,
            };
            if let Some(earlier) = self.ongoing.get(&flood.get_key())
                && is_interrupted(earlier)
                && !limits.is_continuation(&earlier.flood, &flood, earlier.export_epoch_count)
            {
                self.ended.push_back((earlier.flood, true));
                self.ongoing.remove(&flood.get_key());
            }
            let record_epoch = destination.last_epoch;
            let ongoing = self.ongoing.entry((prefix, vector)).or_insert(OngoingFlood {
                flood,
                first_epoch: record_epoch,
                listed_epoch: epoch,
                last_records: (record_epoch, carriers.clone()),
                earlier_feeds: Arc::default(),
                export_epoch_count: 0,
            });
            // The first and the last export of a flow can be shorter than the others.
            let export_epoch_count = last_flow_epoch.0.abs_diff(first_flow_epoch.0) + 1;
            ongoing.export_epoch_count = ongoing.export_epoch_count.max(export_epoch_count);
            (ongoing.flood, ongoing.listed_epoch) = (flood.merge_earlier(&ongoing.flood), epoch);
            if ongoing.last_records.0 != record_epoch {
                let records = (record_epoch, carriers.clone());
                ongoing.earlier_feeds = std::mem::replace(&mut ongoing.last_records, records).1;
            }
        }
        self.merge_inherited_floods();
        // The clock may have stepped back.
        let has_ended = |it: &OngoingFlood| {
            epoch.0.abs_diff(it.listed_epoch.0) >= END_EPOCH_COUNT
                && (!is_interrupted(it)
                    || epoch.0.abs_diff(it.last_records.0.0)
                        >= limits.get_hold_count(it.export_epoch_count))
        };
        let ended = Vec::from_iter(self.ongoing.extract_if(.., |_, ongoing| has_ended(ongoing)));
        let ended = Vec::from_iter(ended.into_iter().map(|(_, ongoing)| {
            let (record_epoch, feeds) = &ongoing.last_records;
            // An exporter that flushes once in a window can do so an epoch early.
            let min_epoch = *record_epoch + window_count.saturating_sub(1).max(1);
            let [last_packets, earlier_packets] = [feeds, &ongoing.earlier_feeds].map(|feeds| {
                let stopped =
                    feeds.iter().filter(|(feed, _)| !self.has_record_since(**feed, min_epoch));
                stopped.map(|(_, packets)| packets).sum::<f32>()
            });
            let stopped_rate = last_packets.max(earlier_packets) / timing.epoch_seconds as f32;
            let rate = ongoing.flood.packets_per_second.min(rules.flood_min_packets_per_second);
            // The detector ends a hold early if later records give the traffic another vector.
            let has_stopped =
                epoch > min_epoch && stopped_rate > MIN_STOPPED_FRACTION * rate as f32;
            (ongoing.flood, has_stopped || is_interrupted(&ongoing))
        }));
        if !ended.is_empty() {
            self.flows_stopped = ended.iter().any(|&(_, flows_stopped)| flows_stopped);
        }
        self.ended.extend(ended);
        self.ended.drain(..self.ended.len().saturating_sub(MAX_UNSTORED_COUNT));
        self.mark_shared_floods();
    }

    /// Returns whether every flood that `ongoing` lacks has ended.
    fn is_complete(&self) -> bool {
        self.inheritance_limit.is_some() && self.inherited.as_ref().is_none_or(Vec::is_empty)
    }

    /// Returns whether the exporter of `feed` has a record from `min_epoch` on, with any address space.
    fn has_record_since(&self, feed: u64, min_epoch: Epoch) -> bool {
        let is_recent = |feed| self.feed_epochs.get(&feed).is_some_and(|&it| it >= min_epoch);
        let hashes = &self.space_hashes;
        is_recent(feed)
            || hashes.iter().any(|old| hashes.iter().any(|new| is_recent(feed ^ old ^ new)))
    }

    /// An inherited flood that this process does not continue ends with the mark, because the
    /// records that followed its last ones may have been lost.
    fn merge_inherited_floods(&mut self) {
        let Some(inherited) = &mut self.inherited else { return };
        inherited.retain(|earlier| {
            let key = earlier.get_key();
            // The store may have been read only after the end of this process's first flood.
            let ended =
                self.ended.iter_mut().map(|(flood, _)| flood).find(|it| it.get_key() == key);
            match ended.or(self.ongoing.get_mut(&key).map(|ongoing| &mut ongoing.flood)) {
                None if Some(earlier.last_seen) >= self.inheritance_limit => return true,
                // Release 0.4.0 stores neither that count, nor any `last_seen` but the first.
                Some(flood)
                    if (self.inherited_export_epoch_count)
                        .is_none_or(|count| self.limits.is_continuation(earlier, flood, count)) =>
                {
                    *flood = flood.merge_earlier(earlier);
                }
                successor => {
                    self.flows_stopped |= successor.is_none();
                    self.ended.push_front((*earlier, true));
                }
            }
            false
        });
    }

    /// `activity` is `None` unless the epoch is published.
    fn add_result(&mut self, epoch: Epoch, activity: Option<&Activity>) {
        self.final_epoch = epoch;
        if let Some(Activity { floods, spoofed_floods, .. }) = activity {
            let vectors = floods.iter().map(|it| it.vector).chain(spoofed_floods.iter_flags());
            self.shared_vectors = Some((epoch, vectors.collect()));
            self.mark_shared_floods();
        }
    }

    /// A result from before a flood cannot show that the other members are spared.
    fn mark_shared_floods(&mut self) {
        let Some((epoch, vectors)) = self.shared_vectors else { return };
        for OngoingFlood { flood, first_epoch, .. } in self.ongoing.values_mut() {
            if !vectors.contains_flag(flood.vector) {
                flood.shared = flood.shared.or((epoch >= *first_epoch).then_some(false));
            } else if epoch + MAX_RESULT_AGE_EPOCH_COUNT >= *first_epoch {
                flood.shared = Some(true);
            }
        }
    }

    /// Leaves out the floods that started after `epoch`.
    fn list_floods(&self, epoch: Epoch) -> Vec<OwnFlood> {
        let started = self.ongoing.values().filter(|ongoing| ongoing.first_epoch <= epoch);
        started.map(|ongoing| ongoing.flood).collect()
    }

    fn summarize_floods(&self) -> OwnFloodSummary {
        let mut floods = self.list_floods(Epoch(u64::MAX));
        floods.sort_by_key(|flood| Reverse(flood.packets_per_second));
        let totals = if floods.is_empty() { FloodTotals::default() } else { self.totals };
        OwnFloodSummary {
            is_known: self.first_record_epoch.is_some_and(|epoch| epoch != self.closed_epoch)
                && (self.is_complete() || self.inherited.as_ref().is_some_and(Vec::is_empty)),
            flows_stopped: self.flows_stopped,
            count: floods.len(),
            packets_per_second: totals.packets_per_second,
            bits_per_second: totals.bits_per_second,
            heaviest: floods.iter().take(MAX_LISTED_COUNT).copied().collect(),
        }
    }
}

impl OwnFloods {
    pub fn new(registry: &mut Registry) -> Self {
        let registry = registry.sub_registry_with_prefix("gateway");
        Self {
            table: watch::Sender::default(),
            count_gauge: add_metric(registry, "own_floods", "Ongoing floods of this member"),
            packet_gauges: add_metric(
                registry,
                "own_flood_packets_per_second",
                "The packet rate of each of the heaviest of those floods",
            ),
            bit_gauges: add_metric(registry, "own_flood_bits_per_second", "Its bit rate"),
        }
    }

    pub fn summarize_floods(&self) -> OwnFloodSummary {
        self.table.borrow().summarize_floods()
    }

    pub fn add_evidence(&self, epoch: Epoch, evidence: &Evidence, configuration: &Configuration) {
        let Configuration { timing, detection, .. } = configuration;
        self.update_table(|table| table.add_evidence(epoch, evidence, *timing, detection));
    }

    /// Takes the address space of the start or of a reload, which gives each exporter another feed.
    pub fn add_address_space(&self, address_space: &[IpNet], unused_space: &[IpNet]) {
        // As in `Counts::list_feeds`, the lowest bit is not part of the ID.
        let hash = Counter::new(address_space, unused_space).get_feed_id() >> 1;
        self.table.send_if_modified(|FloodTable { space_hashes, .. }| {
            space_hashes.retain(|&other| other != hash);
            space_hashes.push_front(hash);
            space_hashes.truncate(MAX_SPACE_COUNT);
            false
        });
    }

    /// Takes the `floods` that an earlier process has announced and not ended.
    pub fn inherit_floods(&self, floods: Vec<OwnFlood>, export_epoch_count: Option<u64>) {
        self.update_table(|table| {
            table.inherited_export_epoch_count = export_epoch_count;
            // It was computed without that count.
            table.inheritance_limit = table.inheritance_limit.filter(|_| floods.is_empty());
            table.inherited = Some(floods);
            table.merge_inherited_floods();
        });
    }

    /// Returns whether this process has run for long enough to know every flood.
    pub fn is_complete(&self) -> bool {
        self.table.borrow().is_complete()
    }

    /// Returns the floods as of `epoch`, and forgets those that have ended.
    pub fn take_update(&self, epoch: Epoch) -> OwnFloodUpdate {
        let mut update = OwnFloodUpdate { epoch, ..OwnFloodUpdate::default() };
        self.table.send_if_modified(|table| {
            update.is_complete = table.is_complete();
            let has_inherited = table.inherited.as_ref().is_some_and(|it| !it.is_empty());
            update.export_epoch_count =
                (table.ongoing.values().map(|it| it.export_epoch_count).max())
                    .max(table.inherited_export_epoch_count.filter(|_| has_inherited));
            update.ongoing = table.list_floods(epoch);
            update.ended = std::mem::take(&mut table.ended).into();
            false
        });
        update
    }

    pub fn add_result(&self, result: &EpochResult) {
        let activity = (result.status == Status::Published).then_some(&result.activity);
        self.update_table(|table| table.add_result(result.epoch, activity));
    }

    pub(super) fn follow_floods(&self) -> FloodFollower {
        FloodFollower(self.table.subscribe())
    }

    fn update_table(&self, change: impl FnOnce(&mut FloodTable)) {
        self.table.send_modify(change);
        let OwnFloodSummary { count, heaviest, .. } = self.summarize_floods();
        self.packet_gauges.clear();
        self.bit_gauges.clear();
        for flood in heaviest {
            let labels = [
                ("destination", flood.destination.to_string()),
                ("vector", flood.vector.to_string()),
                ("shared", flood.shared.map_or("unknown".to_owned(), |shared| shared.to_string())),
            ];
            let convert_rate = |rate: u64| rate.try_into().unwrap_or(i64::MAX);
            self.packet_gauges.get_or_create(&labels).set(convert_rate(flood.packets_per_second));
            self.bit_gauges.get_or_create(&labels).set(convert_rate(flood.bits_per_second));
        }
        self.count_gauge.set(count as i64);
    }
}

impl FloodFollower {
    /// Waits until the last closed epoch is not `previous`, and then for that epoch's result.
    pub async fn wait_for_epoch(&mut self, previous: Epoch) -> Epoch {
        let closed = self.0.wait_for(|table| table.closed_epoch != previous).await;
        let epoch = closed.expect("the views outlives its tasks").closed_epoch;
        let _ = timeout(RESULT_TIMEOUT, self.0.wait_for(|table| table.final_epoch >= epoch)).await;
        epoch
    }
}

#[cfg(test)]
mod tests {
    use sodalis_sketch::Flood;

    use super::*;

    fn create_destination(epoch: u64, packets_per_second: u64) -> FloodedDestination {
        FloodedDestination {
            prefix: "198.18.0.0/24".parse().unwrap(),
            vector: Vector::Ntp,
            packets_per_second,
            bits_per_second: 1000 * packets_per_second,
            spoofed: false,
            last_epoch: Epoch(epoch),
            flow_epochs: [Epoch(epoch); 2],
        }
    }

    fn add_default_evidence(table: &mut FloodTable, epoch: u64, evidence: &Evidence) {
        table.add_evidence(
            Epoch(epoch),
            evidence,
            Timing::default(),
            &DetectionSettings::default(),
        );
    }

    fn close_epoch(table: &mut FloodTable, epoch: u64, packet_rates: &[u64]) {
        let destinations = packet_rates.iter().map(|&rate| create_destination(epoch, rate));
        let evidence = Evidence {
            flooded_destinations: destinations.collect(),
            flood_totals: FloodTotals { packets_per_second: 3, bits_per_second: 3000 },
            ..Evidence::default()
        };
        add_default_evidence(table, epoch, &evidence);
    }

    #[test]
    fn summary_has_the_concurrent_rates_until_the_last_flood_ends() {
        let mut table = FloodTable::default();
        for (epoch, rates, expected) in [(100, &[5][..], 3), (101, &[], 3), (102, &[], 0)] {
            close_epoch(&mut table, epoch, rates);
            let OwnFloodSummary { packets_per_second, bits_per_second, .. } =
                table.summarize_floods();
            assert_eq!([packets_per_second, bits_per_second], [expected, 1000 * expected]);
        }
    }

    #[test]
    fn flood_outlasts_one_absent_epoch_and_ends_with_its_peak_and_period() {
        let mut table = FloodTable::default();
        for (epoch, rates) in (100..).zip([&[5][..], &[9], &[], &[7], &[]]) {
            close_epoch(&mut table, epoch, rates);
            assert_eq!((table.ongoing.len(), table.ended.len()), (1, 0), "epoch={epoch}");
        }
        close_epoch(&mut table, 105, &[]);
        assert_eq!(table.summarize_floods().count, 0);
        let (flood, _) = table.ended[0];
        assert_eq!([flood.packets_per_second, flood.peak_packets_per_second], [7, 9]);
        assert_eq!([flood.first_seen, flood.last_seen].map(|it| it.as_second()), [1000, 1040]);
    }

    #[test]
    fn flood_continues_at_its_right_time_after_the_clock_is_corrected() {
        for (wall_epoch, step_millis) in [(160, -600_000), (40, 600_000), (101, -3000)] {
            let mut table = FloodTable::default();
            close_epoch(&mut table, wall_epoch, &[5]);
            table.apply_clock_step(step_millis, Timing::default());
            close_epoch(&mut table, 101, &[5]);
            let [flood] = table.list_floods(Epoch(101)).try_into().unwrap();
            assert_eq!([flood.first_seen, flood.last_seen].map(|it| it.as_second()), [1000, 1020]);
            assert!(table.ended.is_empty() && !table.is_complete(), "step_millis={step_millis}");
        }
    }

    #[test]
    fn exporter_that_stops_just_after_the_start_of_an_epoch_marks_its_flood() {
        let mut table = FloodTable::default();
        for epoch in 100..=108 {
            let destination = FloodedDestination {
                last_epoch: Epoch(epoch.min(101)),
                ..create_destination(100, 150_000)
            };
            let packets = [1_500_000.0, 30_000.0].get(epoch as usize - 100);
            let evidence = Evidence {
                flooded_destinations: Vec::from_iter((epoch < 107).then_some(destination)),
                feeds: packets.map(|&packets| (7, packets)).into_iter().collect(),
                ..Evidence::default()
            };
            add_default_evidence(&mut table, epoch, &evidence);
        }
        assert_eq!(Vec::from_iter(table.ended.iter().map(|&(_, is_marked)| is_marked)), [true]);
    }

    #[test]
    fn flood_that_release_0_4_0_has_stored_continues_whatever_its_last_seen() {
        for (export_epoch_count, first_second) in [(None, 1000), (Some(1), 1200)] {
            let [mut earlier, mut table] = [(); 2].map(|()| FloodTable::default());
            close_epoch(&mut earlier, 100, &[5]);
            table.inherited = Some(earlier.list_floods(Epoch(100)));
            table.inherited_export_epoch_count = export_epoch_count;
            close_epoch(&mut table, 120, &[5]);
            assert_eq!(table.list_floods(Epoch(120))[0].first_seen.as_second(), first_second);
        }
    }

    #[test]
    fn flood_is_unshared_only_by_a_result_of_its_own_time() {
        let floods = vec![Flood { vector: Vector::Ntp, min_packets_per_second: 100_000 }];
        let (quiet, flooded) = (Activity::default(), Activity { floods, ..Activity::default() });
        for (results, expected) in [
            (vec![], None),
            (vec![(99, Some(&quiet)), (100, None)], None),
            (vec![(90, Some(&flooded))], None),
            (vec![(99, Some(&flooded))], Some(true)),
            (vec![(100, Some(&quiet))], Some(false)),
            (vec![(100, Some(&quiet)), (101, Some(&flooded)), (102, Some(&quiet))], Some(true)),
        ] {
            let mut table = FloodTable::default();
            close_epoch(&mut table, 100, &[5]);
            results.iter().for_each(|&(epoch, activity)| table.add_result(Epoch(epoch), activity));
            assert_eq!(table.summarize_floods().heaviest[0].shared, expected, "{results:?}");
        }
    }
}
