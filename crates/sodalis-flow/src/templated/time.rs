//! The end time and duration of data records, from any of the time elements.

use super::data::SetContext;
use super::element::{Field, Format};
use super::run::{RecordRun, RecordView};
use crate::FlowRecord;
use crate::uptime::{compute_uptime_duration, convert_uptime};

/// Seconds from 1900, where NTP time starts, to 1970.
const NTP_UNIX_OFFSET_SECONDS: u32 = 2_208_988_800;

/// The times in a message header.
#[derive(Clone, Copy)]
pub(super) struct MessageClock {
    pub export_unix_millis: u64,
    pub uptime_millis: Option<u32>,
}

impl SetContext<'_> {
    /// Sets the duration and end time of `records`.
    pub fn read_times(&self, run: &RecordRun, records: &mut [FlowRecord]) {
        let formats = [Field::StartTime, Field::EndTime].map(|f| self.template.get_format(f));
        let export_millis = self.clock.export_unix_millis;
        let is_read = match (formats, self.clock.uptime_millis) {
            _ if run.has_field(Field::OtherEndTime) => false,
            ([Format::Milliseconds, Format::Milliseconds], _) => {
                read_usual_times(run, records, |start, end| {
                    let (start, end) = (u64::from_be_bytes(start), u64::from_be_bytes(end));
                    Some((compute_duration(start, end), end)).filter(|_| start != 0 && end != 0)
                })
            }
            ([Format::Uptime, Format::Uptime], Some(export_uptime)) => {
                read_usual_times(run, records, |start, end| {
                    let (start, end) = (u32::from_be_bytes(start), u32::from_be_bytes(end));
                    let end_millis = convert_uptime(end, export_uptime, export_millis);
                    Some((compute_uptime_duration(start, end), end_millis))
                })
            }
            _ => false,
        };
        if !is_read {
            for (view, record) in run.list_records().zip(records) {
                self.store_times(formats, view, record);
            }
        }
    }

    fn store_times(&self, formats: [Format; 2], view: RecordView, record: &mut FlowRecord) {
        let [start, end] = [Field::StartTime, Field::EndTime].map(|field| view.get_integer(field));
        // Of two observation times, the earlier one is not the end.
        let end = [view.get_integer(Field::OtherEndTime), end]
            .into_iter()
            .max_by_key(|&time| (self.convert_time(time, formats[1], view), time.is_some()))
            .flatten();
        let start_millis = self.convert_time(start, formats[0], view);
        let end_millis = self.convert_time(end, formats[1], view);
        let duration = match (formats, start.zip(end), start_millis.zip(end_millis)) {
            // Known even if the uptimes cannot be converted.
            ([Format::Uptime, Format::Uptime], Some((start, end)), _) => {
                compute_uptime_duration(start as u32, end as u32)
            }
            (_, _, Some((start, end))) => compute_duration(start, end),
            _ => self.read_duration(view),
        };
        record.duration_millis = duration;
        let end_millis = end_millis.or_else(|| start_millis?.checked_add(duration?.into()));
        // A packet report is exported at once, without a flow cache.
        record.lacks_times =
            end_millis.is_none() && duration.is_none() && !self.template.has_packet_section;
        record.end_unix_millis = end_millis.unwrap_or(self.clock.export_unix_millis);
    }

    fn read_duration(&self, view: RecordView) -> Option<u32> {
        let format = self.template.get_format(Field::Duration);
        let units_per_milli = if format == Format::Microseconds { 1000 } else { 1 };
        (view.get_integer(Field::Duration)? / units_per_milli).try_into().ok()
    }

    /// IPFIX headers have no uptime, so it follows from the exporter's start time.
    fn compute_export_uptime(&self, view: RecordView) -> Option<u32> {
        let init_millis = view.get_integer(Field::SystemInitTime);
        let init_millis = init_millis.or(self.system_init_unix_millis)?;
        Some(self.clock.export_unix_millis.wrapping_sub(init_millis) as u32)
    }

    /// Returns Unix milliseconds. An absolute time of 0 was not set by the exporter.
    #[inline(always)]
    fn convert_time(&self, value: Option<u64>, format: Format, view: RecordView) -> Option<u64> {
        let value = value?;
        let export_millis = self.clock.export_unix_millis;
        match format {
            Format::ExportDelta => export_millis.checked_sub(value.div_ceil(1000)),
            Format::Uptime => {
                let export_uptime =
                    self.clock.uptime_millis.or_else(|| self.compute_export_uptime(view))?;
                Some(convert_uptime(value as u32, export_uptime, export_millis))
            }
            Format::Plain | Format::Total | Format::ByRole => None,
            _ if value == 0 => None,
            Format::Milliseconds => Some(value),
            Format::Seconds => Some(value.saturating_mul(1000)),
            Format::Microseconds => Some(value / 1000),
            Format::Ntp => {
                let seconds = ((value >> 32) as u32).wrapping_sub(NTP_UNIX_OFFSET_SECONDS);
                // Rounding to microseconds first undoes the truncation of the binary fraction.
                let micros = ((value & 0xffff_ffff) * 1_000_000 + (1 << 31)) >> 32;
                Some(u64::from(seconds) * 1000 + micros / 1000)
            }
        }
    }
}

#[inline]
fn compute_duration(start_millis: u64, end_millis: u64) -> Option<u32> {
    end_millis.checked_sub(start_millis)?.try_into().ok()
}

/// Sets the duration and end time of `records` by `convert`, in a loop of a few instructions.
/// Returns `false` unless both times have `N` bytes and all of them convert.
#[inline(never)]
fn read_usual_times<const N: usize>(
    run: &RecordRun,
    records: &mut [FlowRecord],
    convert: impl Fn([u8; N], [u8; N]) -> Option<(Option<u32>, u64)>,
) -> bool {
    let columns = run.list_values(Field::StartTime).zip(run.list_values(Field::EndTime));
    let Some((starts, ends)) = columns else { return false };
    for ((start, end), record) in starts.zip(ends).zip(records) {
        let Some(times) = convert(start, end) else { return false };
        (record.duration_millis, record.end_unix_millis) = times;
    }
    true
}
