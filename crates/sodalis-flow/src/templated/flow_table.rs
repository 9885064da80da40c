//! Flows that are exported more than once, as running totals or as a firewall's events. Each of
//! their records is reduced to the packets that no earlier one has counted.

use std::hash::{BuildHasher, Hash};

use super::flow_history::{FlowHistory, MAX_IDLE_SECONDS, RecordTimes};
use crate::FlowRecord;
use crate::bounded_map::BoundedMap;

/// The packets that count of a first total whose increase is unknown: enough for the scan rule, and for
/// the flood rule to take the flow for a stream.
pub(super) const MAX_UNTIMED_TOTAL: u64 = 8;

/// About 32 MiB. Ended flows are evicted first, and then those with the fewest packets.
const MAX_FLOWS: usize = 1 << 18;
/// Cisco ASA exports a flow's last update and its deletion together, with the same packets.
const MAX_DUPLICATE_DELAY_MILLIS: u64 = 1000;

/// What a record states about the life of its flow.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Stage {
    Created,
    Updated,
    Deleted,
    /// A record that is no event, of a flow that may continue.
    Active,
    /// A record that is no event, of a flow that has left the exporter's cache.
    Expired,
}

/// The meaning of one record's counters.
#[derive(Clone, Copy)]
pub(super) struct Semantics {
    pub stage: Stage,
    pub has_total_packets: bool,
    pub has_total_bytes: bool,
}

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Reduction {
    /// The flow's first record, which is unchanged.
    First,
    /// The flow's first record in this decoder, whose total an earlier one may have counted in part.
    Resumed,
    /// The record now holds the packets since the previous one.
    Increment,
    /// The record has no new packet.
    Repetition,
}

#[derive(Clone, Copy, Default)]
struct Flow {
    /// The sums of what the exporter has stated.
    packets: u64,
    bytes: u64,
    last_packets: u64,
    end_unix_millis: u64,
    arrival_unix_seconds: u32,
    is_counted: bool,
    is_created: bool,
    is_ended: bool,
}

#[derive(Clone)]
pub(crate) struct FlowTable {
    /// Keyed by a randomly seeded hash, which takes a tenth of the memory of a flow's key.
    flows: BoundedMap<u64, Flow>,
    hasher: foldhash::quality::RandomState,
    pub(super) history: FlowHistory,
    /// The evicted flows that had not ended.
    pub evicted_count: u64,
}

impl FlowTable {
    pub fn new() -> Self {
        Self {
            flows: BoundedMap::new(MAX_FLOWS),
            hasher: Default::default(),
            history: FlowHistory::default(),
            evicted_count: 0,
        }
    }

    pub fn is_empty(&self) -> bool {
        self.flows.is_empty()
    }

    fn evict_flows(&mut self, now_unix_seconds: u32) {
        let is_live = |flow: &Flow| {
            !flow.is_ended
                && now_unix_seconds.abs_diff(flow.arrival_unix_seconds) <= MAX_IDLE_SECONDS
        };
        self.flows.evict_lowest(
            |flow| if is_live(flow) { 1 + flow.packets.max(1).ilog2() } else { 0 },
            |&hash, flow| {
                if is_live(flow) {
                    self.history.add_evicted_flow(hash, flow.arrival_unix_seconds, flow.packets);
                    self.evicted_count += 1;
                }
            },
        );
    }

    /// Subtracts from `record` what the earlier records of the flow `key` have counted.
    pub(super) fn reduce_record(
        &mut self,
        key: impl Hash,
        semantics: Semantics,
        times: RecordTimes,
        record: &mut FlowRecord,
    ) -> Reduction {
        let hash = self.hasher.hash_one(key);
        let arrival_unix_seconds = (times.arrival_unix_millis / 1000) as u32;
        let is_known = self.flows.get_mut(&hash).is_some();
        if !is_known && self.flows.is_full() {
            self.evict_flows(arrival_unix_seconds);
        }
        let flow = self.flows.get_or_insert_with(hash, Flow::default);
        flow.arrival_unix_seconds = arrival_unix_seconds;
        let has_no_packets = record.packets.unwrap_or(0) == 0;
        let reduction = flow.reduce_record(semantics, record);
        if is_known || reduction != Reduction::First || semantics.stage == Stage::Created {
            return reduction;
        }

        // The flow may have had records that the table lacks, so only a lower bound counts.
        let is_event = !matches!(semantics.stage, Stage::Active | Stage::Expired);
        let is_cumulative = semantics.has_total_packets || (is_event && has_no_packets);
        if !is_cumulative {
            return reduction;
        }
        let is_expired = matches!(semantics.stage, Stage::Expired | Stage::Deleted);
        if self.history.may_precede_start(times, is_expired) {
            let has_ended = self.history.has_ended_before_restart(times);
            return if has_ended { Reduction::Repetition } else { Reduction::Resumed };
        }
        // On a busy exporter every slot has an evicted flow, whose total would erase each probe.
        let is_small = !is_event && record.packets <= Some(MAX_UNTIMED_TOTAL);
        if is_small && !self.history.has_fingerprint(hash) {
            return reduction;
        }
        let Some(counted) = self.history.find_evicted_packets(hash, times) else {
            return reduction;
        };
        match record.packets.unwrap_or(1).saturating_sub(counted.max(1)) {
            0 => Reduction::Repetition,
            new_packets => {
                record.scale_to_packets(new_packets);
                Reduction::Increment
            }
        }
    }
}

impl Flow {
    fn reduce_record(&mut self, semantics: Semantics, record: &mut FlowRecord) -> Reduction {
        let Semantics { stage, has_total_packets, has_total_bytes } = semantics;
        let (arrival_unix_seconds, flow) = (self.arrival_unix_seconds, self);
        let has_decreased = has_total_packets && record.packets.is_some_and(|n| n < flow.packets)
            || has_total_bytes && record.bytes.is_some_and(|bytes| bytes < flow.bytes);
        if has_decreased && record.end_unix_millis < flow.end_unix_millis {
            // Datagrams were reordered, and the later total has counted these packets.
            return Reduction::Repetition;
        }
        let is_key_reused = match stage {
            Stage::Created => flow.is_created,
            Stage::Updated => false,
            Stage::Deleted | Stage::Active | Stage::Expired => flow.is_ended,
        };
        if is_key_reused || has_decreased {
            *flow = Flow::default();
        }
        let previous = *flow;
        if has_total_packets {
            record.packets = record.packets.map(|total| total - previous.packets);
        }
        if has_total_bytes {
            record.bytes = record.bytes.map(|total| total - previous.bytes);
        }
        let (packets, bytes) = (record.packets.unwrap_or(0), record.bytes.unwrap_or(0));
        let is_event = !matches!(stage, Stage::Active | Stage::Expired);
        *flow = Flow {
            packets: previous.packets.saturating_add(packets),
            bytes: previous.bytes.saturating_add(bytes),
            last_packets: packets,
            end_unix_millis: record.end_unix_millis,
            arrival_unix_seconds,
            is_counted: previous.is_counted || is_event || !record.is_empty(),
            is_created: previous.is_created || stage == Stage::Created,
            is_ended: previous.is_ended || matches!(stage, Stage::Deleted | Stage::Expired),
        };
        if !previous.is_counted {
            if is_event && record.is_empty() {
                // A packet caused the event.
                record.packets = Some(1);
            }
            return Reduction::First;
        }

        let elapsed_millis = record.end_unix_millis.saturating_sub(previous.end_unix_millis);
        record.duration_millis = elapsed_millis.try_into().ok();
        let is_duplicate = stage == Stage::Deleted
            && !has_total_packets
            && elapsed_millis <= MAX_DUPLICATE_DELAY_MILLIS
            && [previous.last_packets, previous.packets].contains(&packets);
        // A first record without packets has counted as one.
        let new_packets = packets.saturating_sub(u64::from(previous.packets == 0));
        if new_packets > 0 && !is_duplicate {
            record.scale_to_packets(new_packets);
            Reduction::Increment
        } else if record.packets.is_none() && !is_event && bytes > 0 {
            Reduction::Increment
        } else {
            Reduction::Repetition
        }
    }
}
