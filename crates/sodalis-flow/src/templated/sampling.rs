//! The encodings of a sampling interval (RFC 3954, RFC 5477 and RFC 7014).

use std::num::NonZeroU32;

use super::element::Field::{self, *};
use super::run::{RecordRun, RecordView};
use crate::FlowRecord;

/// Each encoding that [`compute_interval`] reads has one of these fields.
pub(super) const RATIO_FIELDS: [Field; 7] = [
    SamplingPopulation,
    PacketSpace,
    FlowSpace,
    TimeSpace,
    FlowTimeSpace,
    Probability,
    SelectedRangeMax,
];

/// Sets the intervals that the records of `run` state themselves. Of several encodings, the
/// preferred one is read last. `has_ratio` is whether `run` may have one of [`RATIO_FIELDS`].
pub(super) fn read_stated_intervals(run: &RecordRun, has_ratio: bool, records: &mut [FlowRecord]) {
    let store = |record: &mut FlowRecord, interval: u64| {
        let interval = interval.try_into().ok().and_then(NonZeroU32::new);
        record.sampling_interval = interval.or(record.sampling_interval);
    };
    run.copy_integers(SamplingInterval, records, store);
    run.copy_integers(RandomInterval, records, store);
    if has_ratio {
        for (view, record) in run.list_records().zip(records) {
            record.sampling_interval = compute_interval(view, record.sampling_interval);
        }
    }
}

/// `plain_interval` is the value of element 50 or 34.
fn compute_interval(view: RecordView, plain_interval: Option<NonZeroU32>) -> Option<NonZeroU32> {
    let get_number = |field| view.get_integer(field).map(|value| value as f64);
    let read_spacing = |selected_field, skipped_field| {
        let selected = get_number(selected_field)?;
        round_ratio(selected + get_number(skipped_field)?, selected)
    };
    let get_width =
        |min_field, max_field| Some(get_number(max_field)? - get_number(min_field)? + 1.0);
    read_ratio(view, SamplingPopulation, SamplingSize)
        .or_else(|| read_spacing(PacketInterval, PacketSpace))
        .or(plain_interval)
        .or_else(|| read_spacing(FlowInterval, FlowSpace))
        .or_else(|| read_spacing(TimeInterval, TimeSpace))
        .or_else(|| read_spacing(FlowTimeInterval, FlowTimeSpace))
        .or_else(|| round_ratio(1.0, view.get_float(Probability)?))
        .or_else(|| {
            let output_width = get_width(OutputRangeMin, OutputRangeMax)?;
            round_ratio(output_width, get_width(SelectedRangeMin, SelectedRangeMax)?)
                .filter(|_| output_width > 1.0)
        })
}

/// Returns whether the interval that `view` states is one of flows (RFC 7014), not of packets.
pub(super) fn selects_flows(view: RecordView) -> bool {
    let has_any = |fields: &[Field]| fields.iter().any(|&field| view.get_integer(field) > Some(0));
    let has_packet_interval =
        has_any(&[PacketInterval, SamplingInterval, RandomInterval, TimeInterval, ObservedPackets]);
    let has_flow_interval = has_any(&[FlowInterval, FlowTimeInterval, ObservedFlows])
        && !has_any(&[SamplingPopulation]);
    !has_packet_interval && (has_flow_interval || has_any(&[FlowSelector]))
}

/// Replaces an interval of flows. The selected flow is counted whole, so its packets stand only for
/// themselves. Each skipped flow had at least one packet.
pub(super) fn convert_flow_interval(record: &mut FlowRecord) {
    let packets = record.packets.unwrap_or(1).max(1);
    record.sampling_interval = record
        .sampling_interval
        .and_then(|interval| NonZeroU32::new(1 + (u64::from(interval.get() - 1) / packets) as u32));
}

/// Returns whether a record without an interval has a field for one, with the value 0.
pub(super) fn states_zero_interval(view: RecordView) -> bool {
    [
        SamplingInterval,
        RandomInterval,
        PacketInterval,
        SamplingPopulation,
        SamplingSize,
        Probability,
    ]
    .into_iter()
    .any(|field| view.get_integer(field) == Some(0))
}

/// Returns the interval that a selector's statistics imply (RFC 5476 section 6.5.3).
pub(super) fn read_measured_interval(view: RecordView) -> Option<NonZeroU32> {
    read_ratio(view, ObservedPackets, SelectedPackets)
        .or_else(|| read_ratio(view, ObservedFlows, SelectedFlows))
}

fn read_ratio(view: RecordView, population: Field, selected: Field) -> Option<NonZeroU32> {
    round_ratio(view.get_integer(population)? as f64, view.get_integer(selected)? as f64)
}

fn round_ratio(population: f64, selected: f64) -> Option<NonZeroU32> {
    NonZeroU32::new((population / selected).round() as u32).filter(|_| selected > 0.0)
}
