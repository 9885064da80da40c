//! Telling an exporter that flushes its cache periodically from traffic that comes in pulses.
//!
//! A pulse leaves the exporter's other records as they are, and its own records end within it. A
//! flush follows a silence, and its records end at any time since the previous flush.

use bytemuck::{Pod, Zeroable};
use foldhash::HashMap;
use sodalis_flow::FlowRecord;
use sodalis_sketch::Vector;

use crate::address::AddressFamily;
use crate::bursts::{MAX_BURST_EPOCHS, MAX_CONSECUTIVE_BURST_EPOCHS, count_max_period_epochs};
use crate::counter::FamilyObservation;
use crate::destinations::{DestinationKey, Destinations};
use crate::feeds::{Coverage, FeedRun, MAX_FEED_COUNT};
use crate::long_flows::get_epoch_share;
use crate::settings::Rules;
use crate::surges::REGION_TAG;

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

/// The earliest and the latest end of some records, in Unix seconds by their exporter's clock.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
pub struct EndTimes {
    first: u32,
    last: u32,
}

impl Default for EndTimes {
    fn default() -> Self {
        Self { first: u32::MAX, last: 0 }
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
        let seconds = sample.map(|record| (record.end_unix_millis / 1000) as u32);
        seconds
            .fold(Self::default(), |times, end| times.merge_times(Self { first: end, last: end }))
    }

    pub fn merge_times(self, other: Self) -> Self {
        Self { first: self.first.min(other.first), last: self.last.max(other.last) }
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
}

#[derive(Default)]
pub struct ExportHistories(HashMap<(u64, u32), ExportHistory>);

impl ExportHistories {
    /// Adds `run` to the open epoch, and returns whether it is part of a flush.
    pub fn add_run(&mut self, run: &FeedRun, rules: &Rules) -> Option<Flush> {
        let key = (run.feed, run.input);
        if self.0.len() >= MAX_FEED_COUNT && !self.0.contains_key(&key) {
            return Some(Flush::Presumed);
        }
        let history = self.0.entry(key).or_default();
        history.active_epochs |= 1;
        history.end_times = history.end_times.merge_times(run.end_times);
        let follows_silence = history.active_epochs.trailing_ones() as usize <= MAX_BURST_EPOCHS;
        let span_seconds = history.end_times.last.saturating_sub(history.end_times.first);
        let half_epoch_seconds = rules.epoch_seconds.div_ceil(2);
        let margin = if follows_silence { half_epoch_seconds } else { MAX_DELAY_SPREAD_SECONDS };
        if span_seconds > rules.epoch_seconds.saturating_add(margin) {
            history.measured_epoch_count = count_max_period_epochs(rules) + 1;
        }
        if history.measured_epoch_count > 0 {
            return Some(if follows_silence { Flush::Measured } else { Flush::Mixed });
        }
        (follows_silence && span_seconds < half_epoch_seconds).then_some(Flush::Presumed)
    }

    pub fn close_epoch(&mut self, coverage: Coverage) {
        self.0.retain(|_, history| {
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
