//! The time over which the packets of a delta arrived. RFC 5102 leaves its start at the first packet of
//! the whole flow, so that time follows from the flow's previous record.

use std::hash::BuildHasher;

use crate::FlowRecord;
use crate::bounded_map::BoundedMap;
use crate::exporter::{Arrival, Exporter};
use crate::health::LONG_FLOW_MILLIS;

/// About 20 MiB.
const MAX_FLOWS: usize = 1 << 18;
/// A shorter record lies within about one epoch, wherever it starts.
const MIN_TRACKED_DURATION_MILLIS: u32 = 4000;
/// Times that are converted from uptimes vary by this much, and one export lasts this long.
const TOLERANCE_MILLIS: u64 = 1000;
/// A flow without a record for longer has probably ended.
const MAX_RECORD_GAP_MILLIS: u64 = 125_000;
/// A record with over this many times the packets of the previous one may not be its continuation.
const MAX_PACKET_RATIO: u64 = 8;
/// A flow was exported for inactivity if it had no packet for this long and for [`MAX_PACKET_GAPS`].
const MAX_EXPORT_DELAY_MILLIS: u64 = 2000;
/// In multiples of the flow's mean time between packets.
const MAX_PACKET_GAPS: u64 = 3;

/// Records with the same start that end and arrive less far apart may be of one slow export.
const MIN_PERIOD_MILLIS: u64 = 25_000;

/// The latest record of a flow.
#[derive(Clone, Copy)]
struct Flow {
    start_unix_millis: u64,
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
}

impl DurationTable {
    pub fn new() -> Self {
        Self {
            flows: BoundedMap::new(MAX_FLOWS),
            hasher: Default::default(),
            has_continuations: false,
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
        exporter.measure_age_millis(arrival.unix_millis);
        for record in records {
            if let Some(stated_millis @ MIN_TRACKED_DURATION_MILLIS..) = record.duration_millis {
                self.correct_duration(exporter, arrival, stated_millis, record);
            }
        }
    }

    fn correct_duration(
        &mut self,
        exporter: &mut Exporter,
        arrival: Arrival,
        stated_millis: u32,
        record: &mut FlowRecord,
    ) {
        let Arrival { port, unix_millis: arrival_unix_millis, export_unix_millis, .. } = arrival;
        let hash = self.hasher.hash_one((
            (exporter.health.address, port, record.input_interface, record.direction),
            (record.src_addr, record.dst_addr, record.src_port, record.dst_port),
            (record.protocol, record.icmp_type),
        ));
        let previous = self.flows.get_mut(&hash).copied();
        let (end_unix_millis, packets) = (record.end_unix_millis, record.packets.unwrap_or(1));
        let start_unix_millis = end_unix_millis.saturating_sub(stated_millis.into());
        let continued = previous
            .filter(|flow| flow.start_unix_millis.abs_diff(start_unix_millis) <= TOLERANCE_MILLIS);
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
            _ => elapsed_millis.unwrap_or(stated_millis),
        };
        if let Some(flow) = previous.filter(|flow| flow.is_active) {
            let is_reset = start_unix_millis.abs_diff(flow.end_unix_millis) <= TOLERANCE_MILLIS;
            let change = i8::from(is_reset) - i8::from(is_later_export);
            exporter.start_reset_balance = exporter.start_reset_balance.saturating_add(change);
        }
        let exporter_age_millis = exporter.measure_age_millis(arrival_unix_millis);
        // Such records may also end at different times. A flow's own are a period apart, and
        // follow only a record at the active timeout of an exporter that keeps the start.
        let may_continue = |flow: &Flow| {
            !is_later_export
                || flow.is_active && exporter.start_reset_balance <= 0
                || flow.is_repeated && stated_millis > LONG_FLOW_MILLIS
        };
        let is_active_for = |duration_millis: u32| {
            let packet_gap_millis = u64::from(duration_millis) / packets.max(1);
            export_unix_millis.saturating_sub(end_unix_millis)
                <= MAX_EXPORT_DELAY_MILLIS + MAX_PACKET_GAPS * packet_gap_millis
        };
        // If the flow's earlier records are unknown, as after a restart, its `period_millis` is its age.
        // With a period of `elapsed_millis`, this is its second record only if the exporter is that new.
        let is_first_period = |flow: &Flow, elapsed_millis: u32| {
            !flow.is_repeated
                && exporter_age_millis <= 2 * (u64::from(elapsed_millis) + MAX_EXPORT_DELAY_MILLIS)
                && flow.period_millis > LONG_FLOW_MILLIS
                && end_unix_millis >= flow.end_unix_millis.saturating_add(MIN_PERIOD_MILLIS)
                && arrival_unix_millis >= flow.arrival_unix_millis.saturating_add(MIN_PERIOD_MILLIS)
                && is_active_for(elapsed_millis)
        };
        let duration_millis = (continued.filter(may_continue).zip(elapsed_millis))
            .filter(|(flow, _)| packets <= MAX_PACKET_RATIO * u64::from(flow.packets))
            .map_or(stated_millis, |(flow, elapsed)| {
                let min_millis =
                    if is_first_period(&flow, elapsed) { 0 } else { flow.period_millis };
                let max_millis = elapsed.max(min_millis).min(stated_millis);
                let end_gap_millis = end_unix_millis.saturating_sub(flow.end_unix_millis);
                if is_active_for(max_millis) || end_gap_millis < TOLERANCE_MILLIS {
                    return max_millis;
                }
                // A flow's last record covers less than a period. It may still be of a parallel flow, so a
                // shorter duration must not raise its rate above that of the previous record.
                let steady_millis = u64::from(flow.duration_millis).saturating_mul(packets)
                    / u64::from(flow.packets.max(1));
                end_gap_millis.max(steady_millis).min(max_millis.into()) as u32
            });
        self.has_continuations |= is_later_export && stated_millis != duration_millis;
        let is_active = is_active_for(duration_millis);
        record.predates_exporter =
            duration_millis < stated_millis && u64::from(stated_millis) > exporter_age_millis;
        record.duration_millis = Some(duration_millis);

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
