//! Telling an exporter that flushes its cache periodically from traffic that comes in pulses.
//!
//! A pulse leaves the exporter's other records as they are, and its own records end within it. A
//! flush follows a silence, and its records end at any time since the previous flush. Several steady
//! delays also spread the ends widely, but with gaps, and alike in every epoch.

use bytemuck::{Pod, Zeroable};
use foldhash::HashMap;
use sodalis_flow::FlowRecord;
use sodalis_flow::protocol::{TCP, UDP};
use sodalis_sketch::Vector;

use crate::address::AddressFamily;
use crate::count::counter::FamilyObservation;
use crate::flood::bursts::{
    MAX_BURST_EPOCHS, MAX_CONSECUTIVE_BURST_EPOCHS, count_max_period_epochs,
};
use crate::flood::destinations::{DestinationKey, Destinations};
use crate::flood::feeds::{Coverage, FeedRun, MAX_FEED_COUNT};
use crate::flood::long_flows::get_epoch_share;
use crate::flood::surges::REGION_TAG;
use crate::settings::Rules;

/// The times of one record in this many are read.
const RECORD_STRIDE: usize = 16;
/// Longer records may have expired by a timeout that differs from the inactive one by a minute.
const MAX_TIMED_DURATION_MILLIS: u32 = 11_000;
/// The delays between a record's end and its export differ by up to this without a flush.
const MAX_DELAY_SPREAD_SECONDS: u32 = 18;
/// A shorter duration may be that of an exporter which writes the time of export as start and end.
const MIN_MEASURED_DURATION_MILLIS: u32 = 1000;
/// A client gives up a connection after this many SYNs, so a record with more is no client's.
const MAX_SYN_ATTEMPTS: u32 = 16;
/// The TCP flags at which an exporter may expire a flow without a timeout.
const FIN_OR_RST: u8 = 0x05;
const ACK: u8 = 0x10;
/// The time that one bit of [`EndTimes::buckets`] covers.
const BUCKET_SECONDS: u32 = 5;
/// A delay is steady if this many preceding epochs have it too.
const STEADY_EPOCH_COUNT: usize = 3;

/// The earliest and the latest end of some records, in Unix seconds by their exporter's clock.
/// TCP, UDP and the other protocols have an element each, because their idle timeouts may differ.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
pub struct EndTimes {
    first: [u32; 3],
    last: [u32; 3],
    /// A bit is set for each end, modulo 32 times [`BUCKET_SECONDS`].
    buckets: [u32; 3],
}

impl Default for EndTimes {
    fn default() -> Self {
        Self { first: [u32::MAX; 3], last: [0; 3], buckets: [0; 3] }
    }
}

impl EndTimes {
    /// Takes a sample of those `records` that an exporter delays alike.
    pub fn from_records(records: &[FlowRecord]) -> Self {
        let is_timed = |record: &&FlowRecord| {
            record.duration_millis.is_some_and(|millis| millis <= MAX_TIMED_DURATION_MILLIS)
                && record.tcp_flags.unwrap_or(0) & FIN_OR_RST == 0
        };
        let sample = records.iter().step_by(RECORD_STRIDE).chain(records.last()).filter(is_timed);
        let mut times = Self::default();
        for record in sample {
            let index = match record.protocol {
                // A half-open connection has a timeout of its own.
                Some(TCP) if record.tcp_flags.is_none_or(|flags| flags & ACK != 0) => 0,
                Some(UDP) => 1,
                _ => 2,
            };
            let end_seconds = (record.end_unix_millis / 1000) as u32;
            times.first[index] = times.first[index].min(end_seconds);
            times.last[index] = times.last[index].max(end_seconds);
            times.buckets[index] |= 1u32.rotate_left(end_seconds / BUCKET_SECONDS);
        }
        times
    }

    pub fn merge_times(self, other: Self) -> Self {
        Self {
            first: std::array::from_fn(|index| self.first[index].min(other.first[index])),
            last: std::array::from_fn(|index| self.last[index].max(other.last[index])),
            buckets: std::array::from_fn(|index| self.buckets[index] | other.buckets[index]),
        }
    }

    fn list_span_seconds(self) -> [u32; 3] {
        std::array::from_fn(|index| self.last[index].saturating_sub(self.first[index]))
    }
}

/// Why some records are taken to be part of a flush.
#[derive(Clone, Copy, PartialEq)]
pub enum Flush {
    /// Their exporter's records have recently spanned more than their epoch.
    Measured,
    /// The same without a silence, as from several exporters with one address.
    Mixed,
    /// They follow a silence, and their end times do not tell how long they took.
    Presumed,
}

/// The recent records of one feed in one input.
#[derive(Default)]
struct ExportHistory {
    /// Bit `n` is set if it had records `n` epochs before the open one.
    active_epochs: u64,
    /// Of the open epoch.
    end_times: EndTimes,
    /// The epochs for which its records remain a [`Flush::Measured`].
    measured_epoch_count: usize,
    /// The [`EndTimes::buckets`] of the preceding epochs, newest first, advanced to the open one.
    previous_buckets: [[u32; 3]; STEADY_EPOCH_COUNT],
}

impl ExportHistory {
    /// Returns the protocol indexes whose ends span more than the epoch and `margin_seconds`.
    fn list_wide_protocols(
        &self,
        margin_seconds: u32,
        rules: &Rules,
    ) -> impl Iterator<Item = usize> {
        let spans = self.end_times.list_span_seconds();
        let max_seconds = rules.epoch_seconds.saturating_add(margin_seconds);
        (0..spans.len()).filter(move |&index| spans[index] > max_seconds)
    }

    /// Returns whether the ends of protocol `index` form separate groups, each no longer than one delay
    /// explains, that the preceding epochs had too.
    fn has_steady_delays(&self, index: usize, rules: &Rules) -> bool {
        let buckets = self.end_times.buckets[index];
        let max_length =
            rules.epoch_seconds.saturating_add(MAX_DELAY_SPREAD_SECONDS) / BUCKET_SECONDS;
        let long_groups = (1..=max_length.min(u32::BITS))
            .fold(buckets, |groups, shift| groups & buckets.rotate_left(shift));
        let covers_buckets =
            |old: u32| buckets & !(old | old.rotate_left(1) | old.rotate_right(1)) == 0;
        long_groups == 0 && self.previous_buckets.iter().all(|old| covers_buckets(old[index]))
    }

    fn close_delays(&mut self, coverage: Coverage, rules: &Rules) {
        // The first epochs after a silence had too few predecessors to show that their delays are steady.
        let is_recent = self.active_epochs.trailing_ones() as usize <= 2 * STEADY_EPOCH_COUNT;
        let list_wide = || self.list_wide_protocols(MAX_DELAY_SPREAD_SECONDS, rules);
        if is_recent
            && list_wide().next().is_some()
            && list_wide().all(|index| self.has_steady_delays(index, rules))
        {
            self.measured_epoch_count = 0;
        }
        // A partial epoch may lack some of its delays.
        let retained = if coverage == Coverage::Whole { [0; 3] } else { self.previous_buckets[0] };
        self.previous_buckets.rotate_right(1);
        self.previous_buckets[0] =
            std::array::from_fn(|index| self.end_times.buckets[index] | retained[index]);
        let shift = rules.epoch_seconds.saturating_add(BUCKET_SECONDS / 2) / BUCKET_SECONDS;
        for buckets in self.previous_buckets.as_flattened_mut() {
            *buckets = buckets.rotate_left(shift);
        }
    }
}

#[derive(Default)]
pub struct ExportHistories(HashMap<u64, ExportHistory>);

impl ExportHistories {
    /// Adds `run` to the open epoch, and returns whether it is part of a flush.
    pub fn add_run(&mut self, run: &FeedRun, rules: &Rules) -> Option<Flush> {
        let key = run.feed;
        if self.0.len() >= MAX_FEED_COUNT && !self.0.contains_key(&key) {
            return Some(Flush::Presumed);
        }
        let history = self.0.entry(key).or_default();
        history.active_epochs |= 1;
        history.end_times = history.end_times.merge_times(run.end_times);
        let follows_silence = history.active_epochs.trailing_ones() as usize <= MAX_BURST_EPOCHS;
        let span_seconds = history.end_times.list_span_seconds().into_iter().fold(0, u32::max);
        let half_epoch_seconds = rules.epoch_seconds.div_ceil(2);
        let margin = if follows_silence { half_epoch_seconds } else { MAX_DELAY_SPREAD_SECONDS };
        if history
            .list_wide_protocols(margin, rules)
            .any(|index| follows_silence || !history.has_steady_delays(index, rules))
        {
            history.measured_epoch_count = count_max_period_epochs(rules) + 1;
        }
        if history.measured_epoch_count > 0 {
            return Some(if follows_silence { Flush::Measured } else { Flush::Mixed });
        }
        (follows_silence && span_seconds < half_epoch_seconds).then_some(Flush::Presumed)
    }

    /// Returns whether every feed is between two [`Flush::Measured`], so that the open epoch is whole
    /// without a record.
    pub fn is_between_flushes(&self) -> bool {
        let is_flushing = |history: &ExportHistory| {
            let epochs = history.active_epochs;
            let burst_length = epochs.unbounded_shr(epochs.trailing_zeros()).trailing_ones();
            history.measured_epoch_count > 0 && burst_length as usize <= MAX_BURST_EPOCHS
        };
        !self.0.is_empty() && self.0.values().all(is_flushing)
    }

    pub fn close_epoch(&mut self, coverage: Coverage, rules: &Rules) {
        self.0.retain(|_, history| {
            history.close_delays(coverage, rules);
            // The silence of a continuous exporter in a partial epoch may be its collector's outage.
            let is_continuous = (history.active_epochs >> 1).trailing_ones() as usize
                > MAX_CONSECUTIVE_BURST_EPOCHS;
            history.active_epochs |= u64::from(coverage != Coverage::Whole && is_continuous);
            history.active_epochs <<= 1;
            history.end_times = EndTimes::default();
            history.measured_epoch_count = history.measured_epoch_count.saturating_sub(1);
            history.active_epochs != 0 || history.measured_epoch_count > 0
        });
    }
}

/// The estimated packets that flushes add to each destination and tagged region, in the open epoch
/// and the following ones.
#[derive(Default)]
pub struct FlushedPackets(HashMap<DestinationKey, Shares>);

#[derive(Default)]
struct Shares {
    packets: [f64; MAX_CONSECUTIVE_BURST_EPOCHS],
    is_mixed: bool,
}

impl FlushedPackets {
    /// Adds the `observations` of a `flush`, which `destinations` already has.
    pub fn add_observations<F: AddressFamily>(
        &mut self,
        observations: &[FamilyObservation<F>],
        flush: Flush,
        destinations: &Destinations,
        rules: &Rules,
    ) {
        let is_pulse = |observation: &FamilyObservation<F>| {
            observation.duration_millis >= MIN_MEASURED_DURATION_MILLIS
                || (observation.get_vector() == Some(Vector::Syn)
                    && observation.sampled_packets > MAX_SYN_ATTEMPTS)
        };
        for observation in
            observations.iter().filter(|it| flush != Flush::Presumed || !is_pulse(it))
        {
            for index in 0..MAX_CONSECUTIVE_BURST_EPOCHS {
                let Some(share) = get_epoch_share::<F>(observation, index as u64, rules) else {
                    break;
                };
                let (prefix, vector) = (share.row.get_destination_prefix(), share.vector);
                if !destinations.contains_key((prefix, vector)) {
                    break;
                }
                for key in [(prefix, vector), (prefix >> F::REGION_BITS | REGION_TAG, vector)] {
                    let shares = self.0.entry(key).or_default();
                    shares.packets[index] += share.estimated_packets as f64;
                    shares.is_mixed |= flush == Flush::Mixed;
                }
            }
        }
    }

    pub fn get_packets(&self, key: DestinationKey) -> f64 {
        self.0.get(&key).map_or(0.0, |shares| shares.packets[0])
    }

    /// Returns whether some packets of `key` are from a [`Flush::Mixed`].
    pub fn is_mixed(&self, key: DestinationKey) -> bool {
        self.0.get(&key).is_some_and(|shares| shares.is_mixed)
    }

    pub fn close_epoch(&mut self) {
        self.0.retain(|_, Shares { packets, .. }| {
            packets[0] = 0.0;
            packets.rotate_left(1);
            packets[0] > 0.0
        });
    }
}
