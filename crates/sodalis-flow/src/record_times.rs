//! Gives each record the age and the duration that tell when its packets flowed.

use crate::bounded_map::BoundedMap;
use crate::datagram::MAX_EXPORTERS;
use crate::exporter::Arrival;
use crate::{ExporterId, ExporterSettings, FlowRecord};

/// The start of the year 2000. An earlier time is an uptime, or from a clock that was never set.
const MIN_PLAUSIBLE_UNIX_MILLIS: u64 = 946_684_800_000;
/// A flow cannot end after its export, but a converted file may have a wrong time zone.
const MAX_END_LEAD_MILLIS: u64 = 24 * 60 * 60_000;
/// No usual timeout delays a record for longer. A higher age means that the flow times and the header use
/// different clocks or time zones, and would hide every flood.
const MAX_AGE_MILLIS: u64 = 25 * 60_000;

/// If all records of an exporter are older than this, its flow times lag behind its header's clock. Usual
/// inactive timeouts are at most 60 s.
const MAX_LOWEST_AGE_MILLIS: u32 = 90_000;
/// An exporter sends each kind of record at least once in this time.
const AGE_PERIOD_MILLIS: u64 = 65_000;
/// A higher change of the header's time against the arrival time is a step of the exporter's clock.
const MIN_CLOCK_STEP_MILLIS: i64 = 30_000;

/// The lowest ages among the recent records of one exporter.
struct LowestAges {
    /// Of the previous and of the current period.
    millis: [u32; 2],
    period_start_millis: u64,
    /// The time in the latest header, less its arrival time.
    skew_millis: i64,
}

/// Finds the exporters whose flow times lag behind the time in their headers. That happens when a router's
/// clock is set after its start, and its records have uptimes.
pub(crate) struct ClockOffsets(BoundedMap<ExporterId, LowestAges>);

impl ClockOffsets {
    pub fn new() -> Self {
        Self(BoundedMap::new(MAX_EXPORTERS))
    }

    /// Moves the end times of the `records` of one datagram forward by their exporter's lag, which keeps
    /// their rates and their order. Returns the number of moved records.
    pub fn correct_ends(&mut self, records: &mut [FlowRecord], arrival: Arrival) -> u64 {
        let get_age = |record: &FlowRecord| {
            compute_age_millis(record, arrival).filter(|_| !record.lacks_times)
        };
        let lowest_millis = records.iter().filter_map(get_age).min();
        let Some(lowest_millis) = lowest_millis.filter(|_| !arrival.is_in_file) else { return 0 };
        let skew_millis = arrival.export_unix_millis.wrapping_sub(arrival.unix_millis) as i64;
        let period_start_millis = arrival.unix_millis;
        let create_ages = || LowestAges { millis: [u32::MAX; 2], period_start_millis, skew_millis };
        let ages = self.0.get_or_insert_with(arrival.exporter_id, create_ages);
        if skew_millis.saturating_sub(ages.skew_millis) >= MIN_CLOCK_STEP_MILLIS {
            *ages = create_ages();
        } else if period_start_millis.abs_diff(ages.period_start_millis) >= AGE_PERIOD_MILLIS {
            *ages = LowestAges { millis: [ages.millis[1], u32::MAX], ..create_ages() };
        }
        (ages.millis[1], ages.skew_millis) = (ages.millis[1].min(lowest_millis), skew_millis);
        let offset_millis = ages.millis[0].min(ages.millis[1]);
        if offset_millis <= MAX_LOWEST_AGE_MILLIS {
            return 0;
        }
        let late_records = records.iter_mut().filter(|record| get_age(record).is_some());
        late_records.map(|record| record.end_unix_millis += u64::from(offset_millis)).count() as u64
    }
}

/// A timeout in seconds that is read as milliseconds gives no longer record.
const MAX_FALSE_DURATION_MILLIS: u32 = 200;
/// Among the records with this many packets in [`AGE_PERIOD_MILLIS`], some last longer if their times are right.
const MIN_LASTING_PACKET_COUNT: u64 = 4;
/// The lowest sampling interval that is recognized in a packet count. Every other exporter has smaller records.
const MIN_SCALED_PACKET_COUNT: u64 = 16;

/// Returns whether `record` may be one sample whose counts were multiplied by the sampling interval.
fn may_be_scaled_sample(record: &FlowRecord) -> bool {
    record.sampling_interval.is_none_or(|interval| interval.get() == 1)
        && record.packets.is_none_or(|packets| {
            packets >= MIN_SCALED_PACKET_COUNT && record.bytes.unwrap_or(0).is_multiple_of(packets)
        })
}

/// Finds out whether an exporter states no real durations, because it writes one time into both fields, or its
/// uptimes are in seconds. Its records of a whole active timeout would count as bursts.
#[derive(Default)]
pub(crate) struct DurationCheck {
    has_real_duration: bool,
    /// Whether some record was no scaled single sample, whose duration of 0 is true.
    has_unscaled_record: bool,
    /// The arrival of its first short record with [`MIN_LASTING_PACKET_COUNT`].
    first_unix_millis: Option<u64>,
    is_confirmed: bool,
}

impl DurationCheck {
    /// Returns the check of an exporter whose durations an earlier process has found to be false.
    pub fn create_confirmed() -> Self {
        Self { has_unscaled_record: true, is_confirmed: true, ..Self::default() }
    }

    pub fn has_false_durations(&self) -> bool {
        self.is_confirmed && self.has_unscaled_record && !self.has_real_duration
    }

    /// Removes the durations of those `records` of one datagram that have several packets, if they are false.
    #[inline]
    pub fn remove_false_durations(
        &mut self,
        records: &mut [FlowRecord],
        arrival: Arrival,
        settings: &ExporterSettings,
    ) {
        self.has_real_duration = self.has_real_duration
            || records.iter().any(|it| it.duration_millis > Some(MAX_FALSE_DURATION_MILLIS));
        if self.has_real_duration {
            return;
        }
        if records.iter().any(|it| it.packets >= Some(MIN_LASTING_PACKET_COUNT)) {
            let first_millis = *self.first_unix_millis.get_or_insert(arrival.unix_millis);
            self.is_confirmed |= arrival.unix_millis.abs_diff(first_millis) >= AGE_PERIOD_MILLIS;
        }
        self.has_unscaled_record =
            self.has_unscaled_record || !records.iter().all(may_be_scaled_sample);
        if self.has_unscaled_record && (self.is_confirmed || settings.export_interval.is_some()) {
            records
                .iter_mut()
                .filter(|it| it.packets > Some(1))
                .for_each(|it| it.duration_millis = None);
        }
    }
}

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
