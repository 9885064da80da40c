//! Flows that two exporters report at once. Their packets may pass both exporters, or be balanced
//! between them. The records are the same in both cases, so they only give a warning.

use std::hash::BuildHasher;
use std::net::IpAddr;

use crate::FlowRecord;
use crate::health::{ExporterHealth, LONG_FLOW_MILLIS};

/// Each holds one flow until its record is [`LONG_FLOW_MILLIS`] old. About 1 MiB.
const SLOT_COUNT: usize = 1 << 14;
/// The error of two exporters' times.
const TOLERANCE_MILLIS: u64 = 1000;

#[derive(Clone, Copy)]
struct Slot {
    flow_hash: u64,
    exporter: IpAddr,
    arrival_unix_millis: u64,
    /// The first and the last packet.
    unix_millis: [u64; 2],
}

pub(crate) struct SharedFlowTable {
    slots: Vec<Option<Slot>>,
    hasher: foldhash::quality::RandomState,
}

impl SharedFlowTable {
    pub fn new() -> Self {
        Self { slots: Vec::new(), hasher: Default::default() }
    }

    /// Counts in `health` each of `records` whose flow another exporter has reported for the same time.
    pub fn inspect_records(
        &mut self,
        records: &[FlowRecord],
        arrival_unix_millis: u64,
        health: &mut ExporterHealth,
    ) {
        self.slots.resize(SLOT_COUNT, None);
        // Without ports, the flows of different connections are equal.
        for record in records.iter().filter(|record| record.src_port.is_some()) {
            let flow_hash = self.hasher.hash_one((
                (record.src_addr, record.dst_addr, record.protocol),
                (record.src_port, record.dst_port),
            ));
            let end_millis = record.end_unix_millis;
            let duration_millis = u64::from(record.duration_millis.unwrap_or(0));
            let start_millis = end_millis.saturating_sub(duration_millis + TOLERANCE_MILLIS);
            let slot = &mut self.slots[flow_hash as usize % SLOT_COUNT];
            let live_slot = slot.filter(|slot| {
                arrival_unix_millis.abs_diff(slot.arrival_unix_millis) <= LONG_FLOW_MILLIS.into()
            });
            if let Some(other) = live_slot {
                if other.flow_hash != flow_hash {
                    continue;
                }
                if other.exporter != health.address
                    && start_millis <= other.unix_millis[1]
                    && other.unix_millis[0] <= end_millis
                {
                    health.counters.records_of_shared_flows += 1;
                    health.overlapping_exporter = Some(other.exporter);
                }
            }
            let (exporter, unix_millis) = (health.address, [start_millis, end_millis]);
            *slot = Some(Slot { flow_hash, exporter, arrival_unix_millis, unix_millis });
        }
    }
}
