//! Gives each record the age and the duration that tell when its packets flowed.

use crate::exporter::Arrival;
use crate::{ExporterSettings, FlowRecord};

/// The start of the year 2000. An earlier time is an uptime, or from a clock that was never set.
const MIN_PLAUSIBLE_UNIX_MILLIS: u64 = 946_684_800_000;
/// A flow cannot end after its export, but a converted file may have a wrong time zone.
const MAX_END_LEAD_MILLIS: u64 = 24 * 60 * 60_000;
/// No usual timeout delays a record for longer. A higher age means that the flow times and the header use
/// different clocks or time zones, and would hide every flood.
const MAX_AGE_MILLIS: u64 = 25 * 60_000;

/// Returns the time from the end of `record` to its export, unless that is implausible.
#[inline(always)]
pub(crate) fn compute_age_millis(record: &FlowRecord, arrival: Arrival) -> Option<u32> {
    let age_millis = arrival.export_unix_millis.saturating_sub(record.end_unix_millis);
    (age_millis <= MAX_AGE_MILLIS).then_some(age_millis as u32)
}

/// Replaces an implausible end time by the time of export, and returns whether it did.
#[inline(always)]
pub(crate) fn replace_implausible_end(record: &mut FlowRecord, arrival: Arrival) -> bool {
    let export_millis = arrival.export_unix_millis;
    let plausible = MIN_PLAUSIBLE_UNIX_MILLIS..=export_millis.saturating_add(MAX_END_LEAD_MILLIS);
    let is_replaced =
        !plausible.contains(&record.end_unix_millis) && plausible.contains(&export_millis);
    if is_replaced {
        (record.end_unix_millis, record.lacks_times) = (export_millis, true);
    }
    is_replaced
}

/// Sets the age of `record`, and its duration if that is unknown. Returns whether the duration is the
/// `export_interval` of `settings`.
#[inline(always)]
pub(crate) fn complete_times(
    record: &mut FlowRecord,
    arrival: Arrival,
    settings: &ExporterSettings,
) -> bool {
    record.age_millis = compute_age_millis(record, arrival).unwrap_or(0);
    if record.duration_millis.is_some() {
        return false;
    }
    // An end time alone dates a single packet.
    let is_untimed = record.lacks_times || record.packets > Some(1);
    record.duration_millis =
        Some(if is_untimed { settings.get_export_interval_millis() } else { 0 });
    is_untimed
}
