//! Applies one exporter's settings to its records, and keeps its health.

use std::net::IpAddr;
use std::num::NonZeroU32;
use std::sync::Arc;

use crate::address_space::AddressSpace;
use crate::double_metering::MeterTable;
use crate::durations::DurationTable;
use crate::health::MAX_USUAL_INTERVAL;
use crate::packet::Tunnel;
use crate::record_times::{
    ClockOffsets, DurationCheck, complete_times, compute_age_millis, replace_implausible_end,
};
use crate::selection::SelectionState;
use crate::shared_flows::SharedFlowTable;
use crate::unmetered_fields::UnmeteredFields;
use crate::{Coverage, DirectionFilter, ExporterHealth, ExporterId, ExporterSettings, FlowRecord};

/// The highest default of a known device, that of Arista's sFlow agent.
pub(crate) const MAX_PLAUSIBLE_INTERVAL: u32 = 1 << 20;
/// The longest usual active timeout, within which an exporter reports each of its flows.
const MAX_ACTIVE_TIMEOUT_MILLIS: u64 = 30 * 60_000;
/// After this many records, only one datagram in [`INSPECTION_INTERVAL`] is inspected for warnings.
const FULLY_INSPECTED_RECORD_COUNT: u64 = 1 << 20;
/// A prime, so that it does not keep meeting the same one of an exporter's alternating templates.
const INSPECTION_INTERVAL: u64 = 31;

/// From where and when records arrived.
#[derive(Clone, Copy)]
pub(crate) struct Arrival {
    pub exporter_id: ExporterId,
    pub port: u16,
    pub unix_millis: u64,
    /// By the exporter's clock, if the export states it.
    pub export_unix_millis: u64,
    /// A converter may write a file long after its flows.
    pub is_in_file: bool,
}

/// The state that relates a record to earlier ones, of all exporters.
pub(crate) struct RecordTables {
    pub durations: DurationTable,
    pub meters: MeterTable,
    pub clock_offsets: ClockOffsets,
    pub shared_flows: SharedFlowTable,
    /// See [`crate::OmittedRecords::outbound_records`].
    pub outbound_records: Vec<FlowRecord>,
}

/// Returns whether `interval` is more probably an exporter's fault than its setting. NetFlow and
/// IPFIX exporters that write a usual interval in little-endian order give a multiple of 65,536.
fn is_implausible(interval: NonZeroU32, is_sflow: bool) -> bool {
    let interval = interval.get();
    interval > MAX_PLAUSIBLE_INTERVAL
        || interval > MAX_USUAL_INTERVAL && interval.is_multiple_of(1 << 16) && !is_sflow
}

pub(crate) struct Exporter {
    pub settings: Arc<ExporterSettings>,
    /// See [`ExporterSettings::hash_rate_settings`].
    pub settings_hash: u64,
    pub health: ExporterHealth,
    pub sends_sflow: bool,
    pub selection_state: SelectionState,
    /// Positive if its flows' consecutive records mostly start anew, and negative if they keep the start.
    pub start_reset_balance: i8,
    /// Whether it has metered some flow both on ingress and on egress.
    has_duplicates: bool,
    pub duration_check: DurationCheck,
    unmetered_fields: UnmeteredFields,
    allows_inference: bool,
    first_arrival_unix_millis: Option<u64>,
    /// The datagrams and rows so far.
    unit_count: u64,
}

impl Exporter {
    pub fn new(address: IpAddr, settings: Arc<ExporterSettings>, allows_inference: bool) -> Self {
        let health = ExporterHealth::new(address);
        Self {
            settings_hash: settings.hash_rate_settings(),
            settings,
            duration_check: DurationCheck::default(),
            unmetered_fields: UnmeteredFields::default(),
            health,
            sends_sflow: false,
            selection_state: SelectionState::default(),
            start_reset_balance: 0,
            has_duplicates: false,
            allows_inference,
            first_arrival_unix_millis: None,
            unit_count: 0,
        }
    }

    /// Returns whether a flow that has had no record yet may be older than the first datagram.
    pub fn is_new_at(&mut self, arrival_unix_millis: u64) -> bool {
        self.measure_age_millis(arrival_unix_millis) <= MAX_ACTIVE_TIMEOUT_MILLIS
    }

    /// Returns the time since the `arrival_unix_millis` of the first call.
    pub fn measure_age_millis(&mut self, arrival_unix_millis: u64) -> u64 {
        let first_millis = *self.first_arrival_unix_millis.get_or_insert(arrival_unix_millis);
        arrival_unix_millis.saturating_sub(first_millis)
    }

    /// Returns whether records of the next datagram may be omitted. An inspected one is decoded
    /// whole, as is one that may hold duplicates.
    pub fn start_selection(&mut self) -> bool {
        let bypass_count = self.selection_state.bypass_count;
        self.selection_state.bypass_count = bypass_count.saturating_sub(1);
        bypass_count == 0 && !self.has_duplicates && self.find_inspection_weight().is_none()
    }

    /// Returns for how many records each one of the next datagram stands, if that is inspected.
    pub fn find_inspection_weight(&self) -> Option<u64> {
        if self.health.counters.records < FULLY_INSPECTED_RECORD_COUNT {
            return Some(1);
        }
        (self.unit_count + 1).is_multiple_of(INSPECTION_INTERVAL).then_some(INSPECTION_INTERVAL)
    }

    /// Filters, corrects and counts `records[first_index..]`.
    pub fn admit_records(
        &mut self,
        records: &mut Vec<FlowRecord>,
        first_index: usize,
        arrival: Arrival,
        tables: &mut RecordTables,
        address_space: Option<&AddressSpace>,
    ) {
        if self.allows_inference {
            self.unmetered_fields.remove_fields(&mut records[first_index..]);
        }
        if self.settings.filters_records() {
            let removed =
                records.extract_if(first_index.., |new| !self.settings.accepts_record(new));
            for record in removed {
                self.health.counters.filtered_records += 1;
                if address_space.is_some_and(|it| it.is_outbound(record.src_addr, record.dst_addr))
                    && !needs_validation(&record)
                {
                    let record = tables.outbound_records.push_mut(record);
                    record.sampling_interval =
                        self.settings.correct_interval(record.sampling_interval);
                    replace_implausible_end(record, arrival);
                    complete_times(record, arrival, &self.settings);
                }
            }
        }
        let is_regular = records[first_index..]
            .iter()
            .all(|record| record.sampling_interval.is_some() & !needs_validation(record));
        if !is_regular && records[first_index..].iter().any(needs_validation) {
            records.extract_if(first_index.., |new| !self.validate_record(new)).for_each(drop);
        }
        if self.allows_inference {
            self.health.counters.records_with_implausible_time +=
                tables.clock_offsets.correct_ends(&mut records[first_index..], arrival);
            for record in &mut records[first_index..] {
                self.health.counters.records_with_implausible_time += u64::from(
                    replace_implausible_end(record, arrival)
                        || !arrival.is_in_file && compute_age_millis(record, arrival).is_none(),
                );
            }
            self.remove_duplicates(records, first_index, arrival, &mut tables.meters);
            tables.durations.correct_durations(self, arrival, &mut records[first_index..]);
            self.duration_check.remove_false_durations(
                &mut records[first_index..],
                arrival,
                &self.settings,
            );
            let mut untimed_count = 0;
            for record in &mut records[first_index..] {
                untimed_count += u64::from(complete_times(record, arrival, &self.settings));
            }
            if self.settings.export_interval.is_none() {
                // Only an inspected datagram is sure to be decoded whole.
                self.health.counters.records_without_times +=
                    untimed_count * self.find_inspection_weight().unwrap_or(0);
            }
        }
        let new_records = &mut records[first_index..];
        if self.settings.corrects_records() {
            for record in &mut *new_records {
                record.sampling_interval = self.settings.correct_interval(record.sampling_interval);
            }
        } else if !is_regular {
            let lacking = new_records.iter().filter(|record| record.sampling_interval.is_none());
            self.health.counters.records_without_interval += lacking.count() as u64;
        }
        if let Some(weight) = self.find_inspection_weight() {
            self.inspect_records(new_records, weight, address_space);
            // Its operator has stated that these interfaces see no packet of another exporter.
            if self.allows_inference && self.settings.external_interfaces.is_empty() {
                let health = &mut self.health;
                tables.shared_flows.inspect_records(new_records, arrival.unix_millis, health);
            }
        }
        self.unit_count += 1;
        self.health.counters.records += new_records.len() as u64;
        if let Some(record) = new_records.last() {
            self.health.sampling_interval = record.sampling_interval;
        }
    }

    /// Removes the second record of packets that were metered on ingress and on egress.
    fn remove_duplicates(
        &mut self,
        records: &mut Vec<FlowRecord>,
        first_index: usize,
        arrival: Arrival,
        meters: &mut MeterTable,
    ) {
        // Until the first duplicate, only the inspected datagrams cost a lookup.
        let is_suspected = self.has_duplicates || self.find_inspection_weight().is_some();
        if is_suspected && self.settings.direction != Some(DirectionFilter::Any) {
            let address = self.health.address;
            let duplicates = records.extract_if(first_index.., |record| {
                meters.check_duplicate(address, arrival.unix_millis, record)
            });
            let duplicate_count = duplicates.count() as u64;
            self.health.counters.filtered_records += duplicate_count;
            self.has_duplicates |= duplicate_count > 0;
        }
    }

    /// Discards an implausible interval, and returns whether `record` counts.
    fn validate_record(&mut self, record: &mut FlowRecord) -> bool {
        let counters = &mut self.health.counters;
        if self.allows_inference && record.is_empty() {
            counters.records_without_traffic += 1;
            return false;
        }
        if self.settings.sampling_interval.is_none()
            && record.sampling_interval.is_some_and(|n| is_implausible(n, self.sends_sflow))
        {
            counters.records_with_implausible_interval += 1;
            self.health.implausible_interval = record.sampling_interval;
            record.sampling_interval.take_if(|_| self.allows_inference);
        }
        true
    }

    /// Updates what only warnings and metrics use. Each record stands for `weight` records.
    fn inspect_records(
        &mut self,
        records: &[FlowRecord],
        weight: u64,
        space: Option<&AddressSpace>,
    ) {
        let ExporterHealth { counters, coverage, .. } = &mut self.health;
        for record in records {
            counters.inspect_record(record, weight);
            if let Some(space) = space.filter(|_| *coverage != Coverage::Member) {
                *coverage = find_coverage(record, space).max(*coverage);
            }
        }
    }
}

/// Returns whether `record` may be empty, or have an implausible interval.
#[inline(always)]
fn needs_validation(record: &FlowRecord) -> bool {
    (record.packets == Some(0))
        | (record.sampling_interval.map_or(0, u32::from) > MAX_USUAL_INTERVAL)
}

fn find_coverage(record: &FlowRecord, space: &AddressSpace) -> Coverage {
    let tunnel = Tunnel::identify_transport(record.protocol.unwrap_or(0), record.dst_port);
    match (space.contains_address(record.dst_addr), tunnel) {
        (false, _) => Coverage::OtherNetworks,
        (true, Some(_)) => Coverage::Tunnels,
        (true, None) => Coverage::Member,
    }
}
