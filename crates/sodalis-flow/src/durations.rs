//! The time over which a record's packets arrived, where the record does not state it. RFC 5102
//! leaves the start of a delta at its flow's first packet, and some exports have no times.

use std::hash::BuildHasher;

use crate::bounded_map::BoundedMap;
use crate::exporter::{Arrival, Exporter};
use crate::health::LONG_FLOW_MILLIS;
use crate::{Correction, FlowRecord};

/// About 20 MiB.
const MAX_FLOWS: usize = 1 << 18;
/// A shorter record lies within about one epoch, wherever it starts.
const MIN_TRACKED_DURATION_MILLIS: u32 = 4000;
/// Times that are converted from uptimes vary by this much, and one export lasts this long.
pub(crate) const TOLERANCE_MILLIS: u64 = 1000;
/// The longest documented active timeout.
const MAX_ACTIVE_TIMEOUT_MILLIS: u32 = 60_000;
/// A flow without a record for longer has probably ended.
const MAX_RECORD_GAP_MILLIS: u64 = 125_000;
/// A flow with fewer packets may have paused between its records.
const MIN_STREAM_PACKETS: u64 = 8;
/// A record with over this many times the packets of the previous one may not be its continuation.
const MAX_PACKET_RATIO: u64 = 8;
/// A flow was exported for inactivity if it had no packet for this long and for [`MAX_PACKET_GAPS`].
const MAX_EXPORT_DELAY_MILLIS: u64 = 2000;
/// In multiples of the flow's mean time between packets.
const MAX_PACKET_GAPS: u64 = 3;
/// The TCP flags at which an exporter may expire a flow without a timeout.
const FIN_OR_RST: u8 = 0x05;

/// The latest record of a flow.
#[derive(Clone, Copy)]
struct Flow {
    start_unix_millis: Option<u64>,
    end_unix_millis: u64,
    arrival_unix_millis: u64,
    duration_millis: u32,
    /// The time since the flow's previous export, or else the stated duration.
    period_millis: u32,
    packets: u32,
    /// Whether the flow still had packets at its export, so that the exporter has kept it.
    is_active: bool,
    /// Whether an earlier export had a record with the same start.
    is_repeated: bool,
}

#[derive(Clone)]
pub(crate) struct DurationTable {
    /// Keyed by a randomly seeded hash.
    flows: BoundedMap<u64, Flow>,
    hasher: foldhash::quality::RandomState,
    /// Whether the duration of any record has followed from an earlier one.
    pub has_continuations: bool,
    /// Whether a stream's record had no times before its exporter's active timeout was measured.
    pub lacks_timeout: bool,
}

impl DurationTable {
    pub fn new() -> Self {
        Self {
            flows: BoundedMap::new(MAX_FLOWS),
            hasher: Default::default(),
            has_continuations: false,
            lacks_timeout: false,
        }
    }

    /// Gives each of `records` that continues a flow the time since the flow's previous record.
    #[inline]
    pub fn correct_durations(
        &mut self,
        exporter: &mut Exporter,
        arrival: Arrival,
        records: &mut [FlowRecord],
    ) {
        for record in records {
            let is_tracked = match record.duration_millis {
                Some(millis) => millis >= MIN_TRACKED_DURATION_MILLIS,
                None => record.packets > Some(1),
            };
            if is_tracked {
                self.correct_duration(exporter, arrival, record);
            }
        }
    }

    fn correct_duration(
        &mut self,
        exporter: &mut Exporter,
        arrival: Arrival,
        record: &mut FlowRecord,
    ) {
        let Arrival { port, unix_millis: arrival_unix_millis, export_unix_millis } = arrival;
        let hash = self.hasher.hash_one((
            (exporter.health.address, port, record.input_interface, record.direction),
            (record.src_addr, record.dst_addr, record.src_port, record.dst_port),
            (record.protocol, record.icmp_type),
        ));
        let previous = self.flows.get_mut(&hash).copied();
        let (end_unix_millis, packets) = (record.end_unix_millis, record.packets.unwrap_or(1));
        let start_unix_millis =
            record.duration_millis.map(|millis| end_unix_millis.saturating_sub(millis.into()));
        let continued = previous.filter(|flow| match (flow.start_unix_millis, start_unix_millis) {
            (Some(first), Some(second)) => first.abs_diff(second) <= TOLERANCE_MILLIS,
            (first, second) => first == second,
        });
        let gap_millis = continued.map(|flow| {
            let end_gap = end_unix_millis.saturating_sub(flow.end_unix_millis);
            end_gap.max(arrival_unix_millis.saturating_sub(flow.arrival_unix_millis))
        });
        let is_later_export = gap_millis >= Some(TOLERANCE_MILLIS);
        // Records of one export differ in a field that is not read, such as the class of service.
        let elapsed_millis = continued.zip(gap_millis).map(|(flow, gap)| match gap {
            ..TOLERANCE_MILLIS => flow.duration_millis,
            _ => gap.try_into().unwrap_or(u32::MAX),
        });
        let period_millis = match continued.zip(gap_millis) {
            Some((flow, ..TOLERANCE_MILLIS)) => flow.period_millis,
            _ => elapsed_millis.or(record.duration_millis).unwrap_or(0),
        };
        let duration_millis = if let Some(stated) = record.duration_millis {
            if let Some(flow) = previous.filter(|flow| flow.is_active) {
                let start_millis = start_unix_millis.unwrap_or(0);
                let is_reset = start_millis.abs_diff(flow.end_unix_millis) <= TOLERANCE_MILLIS;
                let change = i8::from(is_reset) - i8::from(is_later_export);
                exporter.start_reset_balance = exporter.start_reset_balance.saturating_add(change);
            }
            // Such records may also end at different times. A flow's own are a period apart, and
            // follow only a record at the active timeout of an exporter that keeps the start.
            let may_continue = |flow: &Flow| {
                !is_later_export
                    || flow.is_active && exporter.start_reset_balance <= 0
                    || flow.is_repeated && stated > LONG_FLOW_MILLIS
            };
            (continued.filter(may_continue).zip(elapsed_millis))
                .filter(|(flow, _)| packets <= MAX_PACKET_RATIO * u64::from(flow.packets))
                .map_or(stated, |(flow, elapsed)| elapsed.max(flow.period_millis).min(stated))
        } else {
            // Only an inspected datagram is sure to be decoded whole.
            let weight = exporter.find_inspection_weight().unwrap_or(0);
            exporter.health.counters.records_without_times += weight;
            let elapsed_millis = elapsed_millis.map(|millis| millis.min(MAX_ACTIVE_TIMEOUT_MILLIS));
            // Connections that reuse their ports also have several records, but at no steady period.
            let is_stream = continued.is_some_and(|flow| {
                packets.min(flow.packets.into()) >= MIN_STREAM_PACKETS
                    && flow.is_repeated
                    && record.tcp_flags.unwrap_or(0) & FIN_OR_RST == 0
                    && gap_millis.is_some_and(|gap| {
                        (TOLERANCE_MILLIS..=MAX_RECORD_GAP_MILLIS).contains(&gap)
                            && gap.abs_diff(flow.period_millis.into()) <= TOLERANCE_MILLIS
                    })
            });
            if is_stream {
                exporter.active_timeout_millis = elapsed_millis;
                exporter.first_timeout_millis = exporter.first_timeout_millis.or(elapsed_millis);
            }
            self.lacks_timeout |=
                packets >= MIN_STREAM_PACKETS && exporter.active_timeout_millis.is_none();
            // Until the timeout is measured, the longest one gives no false flood. A file may consist
            // of one export, whose packets would then fall into epochs that it does not have.
            let may_be_stream = packets >= MIN_STREAM_PACKETS && !exporter.is_at_file_start();
            (elapsed_millis
                .filter(|&millis| millis > 0 && gap_millis <= Some(MAX_RECORD_GAP_MILLIS)))
            .or(exporter.active_timeout_millis)
            .unwrap_or(if may_be_stream { MAX_ACTIVE_TIMEOUT_MILLIS } else { 0 })
        };
        self.has_continuations |=
            is_later_export && record.duration_millis != Some(duration_millis);
        let packet_gap_millis = u64::from(duration_millis) / packets.max(1);
        let is_active = export_unix_millis.saturating_sub(end_unix_millis)
            <= MAX_EXPORT_DELAY_MILLIS + MAX_PACKET_GAPS * packet_gap_millis;
        let exporter_age_millis = exporter.measure_age_millis(arrival_unix_millis);
        match record.duration_millis {
            Some(stated) if duration_millis < stated && u64::from(stated) > exporter_age_millis => {
                record.correction = Some(Correction::FlowStart);
            }
            None if duration_millis > 0 => record.correction = Some(Correction::Format),
            _ => {}
        }
        record.duration_millis = Some(duration_millis).filter(|&millis| millis > 0);

        if previous.is_none() && self.flows.is_full() {
            let is_live = |flow: &Flow| {
                arrival_unix_millis.abs_diff(flow.arrival_unix_millis) <= MAX_RECORD_GAP_MILLIS
            };
            self.flows.evict_lowest(
                |flow| if is_live(flow) { 1 + flow.packets.max(1).ilog2() } else { 0 },
                |_, flow| exporter.health.counters.evicted_flows += u64::from(is_live(flow)),
            );
        }
        let packets = packets.try_into().unwrap_or(u32::MAX);
        let flow = Flow {
            start_unix_millis,
            end_unix_millis,
            arrival_unix_millis,
            duration_millis,
            period_millis,
            packets,
            is_active,
            is_repeated: is_later_export || continued.is_some_and(|flow| flow.is_repeated),
        };
        *self.flows.get_or_insert_with(hash, || flow) = flow;
    }
}
