//! Flows whose active timeout is shorter than the epoch. At 7 s, an epoch of 10 s gets 7 or 14 s of a
//! flow, so the part beyond the epoch's length counts in the next one.

use sodalis_flow::ExporterId;
use std::hash::BuildHasher;

use foldhash::HashMap;
use sodalis_flow::FlowRecord;
use sodalis_protocol::Epoch;

use crate::flood::flush_periods::{FlushPeriods, remove_undeferred_time};

/// About 8 MiB.
const MAX_FLOW_COUNT: usize = 100_000;
/// Shorter records cannot be told from parallel ones, and vary an epoch's total by little.
const MIN_DURATION_MILLIS: u32 = 2000;
/// A single packet has no rate.
const MIN_PACKETS: u64 = 2;
/// A new flow needs twice the packets for each such part of the table that is in use, so that light
/// flows leave room for heavy ones.
const ADMISSION_STEP_COUNT: usize = MAX_FLOW_COUNT / 10;
/// A record follows another if the time between them is at most this many of its mean packet gaps.
const MAX_PACKET_GAPS: u64 = 3;
/// Times that are in seconds, or converted from uptimes, vary by this much.
const TOLERANCE_MILLIS: u64 = 1000;

/// The latest record of a flow.
#[derive(Clone, Copy)]
struct Flow {
    epoch: Epoch,
    end_unix_millis: u64,
    /// The flow's time that counts in `epoch` or, beyond the epoch's length, in the next one.
    counted_millis: u64,
    packets_per_milli: f64,
}

#[derive(Default)]
pub struct ShortTimeouts {
    /// Keyed by a hash with the map's random seed.
    flows: HashMap<u64, Flow>,
    /// For the records that continue no flow.
    pub flushes: FlushPeriods,
    pub exporter: Option<ExporterId>,
    /// The records' epoch and its length. Nothing is deferred while they are unknown.
    timing: Option<(Epoch, u64)>,
    /// The latest epoch in which ended flows were removed.
    pruned_epoch: Option<Epoch>,
}

impl ShortTimeouts {
    pub fn set_epoch(&mut self, epoch: Epoch, epoch_seconds: u64) {
        self.timing = Some((epoch, epoch_seconds.saturating_mul(1000)));
    }

    pub fn set_arrival(&mut self, arrival_millis: Option<u64>) {
        if let Some(timing) = self.timing {
            self.flushes.set_arrival(self.exporter, arrival_millis, timing);
        }
    }

    /// Returns the fraction of the packets of `record` that counts in the next epoch, if any.
    #[inline(always)]
    pub fn find_deferred_fraction(&mut self, record: &FlowRecord) -> Option<f64> {
        let packets = record.packets.filter(|&packets| packets >= MIN_PACKETS)?;
        let duration_millis = record.duration_millis.filter(|&it| it >= MIN_DURATION_MILLIS)?;
        self.add_record(record, packets, duration_millis.into())
    }

    #[inline(never)]
    fn add_record(
        &mut self,
        record: &FlowRecord,
        packets: u64,
        duration_millis: u64,
    ) -> Option<f64> {
        let (epoch, epoch_millis) = self.timing.filter(|timing| duration_millis <= timing.1)?;
        let hash = self.flows.hasher().hash_one((
            (self.exporter, record.input_interface, record.direction, record.sampling_interval),
            (record.src_addr, record.dst_addr, record.src_port, record.dst_port, record.protocol),
        ));
        let end_unix_millis = record.end_unix_millis;
        let packets_per_milli = packets as f64 / duration_millis as f64;
        let mut flow =
            Flow { epoch, end_unix_millis, counted_millis: duration_millis, packets_per_milli };
        let Some(previous) = self.flows.get_mut(&hash) else {
            self.insert_flow(hash, flow, packets);
            return None;
        };
        let period_millis = end_unix_millis.saturating_sub(previous.end_unix_millis);
        let max_gap_millis = MAX_PACKET_GAPS * duration_millis / (packets - 1);
        let max_period_millis =
            epoch_millis.min(duration_millis + max_gap_millis) + TOLERANCE_MILLIS;
        let counted_millis = match epoch.0.checked_sub(previous.epoch.0) {
            // The record is parallel to the previous one, as for another class of service.
            Some(0 | 1) if period_millis < duration_millis - TOLERANCE_MILLIS => return None,
            _ if period_millis > max_period_millis => None,
            Some(0) => Some(previous.counted_millis),
            Some(1) => Some(previous.counted_millis.saturating_sub(epoch_millis)),
            _ => None,
        };
        let mut fraction = None;
        if let Some(counted_millis) = counted_millis {
            flow.counted_millis = counted_millis + period_millis;
            let excess_millis = flow.counted_millis.saturating_sub(epoch_millis);
            if excess_millis > period_millis + TOLERANCE_MILLIS {
                // A backlog, which the rules for flushes handle in its own epoch.
                flow.counted_millis = counted_millis;
            } else {
                // A rise counts at once, so that no flood is found later or split between epochs.
                let steady_fraction = (previous.packets_per_milli / packets_per_milli).min(1.0);
                let excess_fraction = (excess_millis as f64 / period_millis as f64).min(1.0);
                fraction = Some(steady_fraction * excess_fraction);
                flow.counted_millis =
                    remove_undeferred_time(flow.counted_millis, epoch_millis, steady_fraction);
            }
        }
        *previous = flow;
        fraction
    }

    fn insert_flow(&mut self, hash: u64, flow: Flow, packets: u64) {
        if Some(flow.epoch) > self.pruned_epoch {
            self.pruned_epoch = Some(flow.epoch);
            self.flows.retain(|_, other| other.epoch.0.abs_diff(flow.epoch.0) <= 1);
        }
        if self.flows.len() < MAX_FLOW_COUNT.min(packets.ilog2() as usize * ADMISSION_STEP_COUNT) {
            self.flows.insert(hash, flow);
        }
    }
}
