//! The epochs of which a file has all of an exporter's records.
//!
//! A record is dated by its end, which precedes its export by up to the inactive timeout. The first epochs
//! of a file therefore have only the records that were exported late, and must not end a warm-up.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use sodalis_protocol::Epoch;
use sodalis_protocol::config::Timing;

use super::rotation::{MAX_GAP_MILLIS, MAX_SILENCE_MILLIS};

/// Exports within a shorter time may be those of a converter, which wrote all records at once.
const MIN_EXPORT_SPAN_MILLIS: u64 = 4000;

/// The times of one exporter's records in one file, up to a silence of [`MAX_GAP_MILLIS`].
struct RecordedTimes {
    end_millis: RangeInclusive<u64>,
    /// `None` if the file has no export times.
    export_millis: Option<RangeInclusive<u64>>,
    /// The least time from an end to its export among the first records. It includes any offset
    /// between the two clocks.
    min_delay_millis: i64,
}

fn extend_range(range: &mut RangeInclusive<u64>, value: u64) {
    *range = value.min(*range.start())..=value.max(*range.end());
}

impl RecordedTimes {
    /// Returns the end time from which no record was exported before the recording started.
    fn find_start_millis(&self, inactive_timeout_millis: u64) -> u64 {
        (self.export_millis.as_ref())
            .filter(|exports| exports.end() - exports.start() >= MIN_EXPORT_SPAN_MILLIS)
            .and_then(|exports| exports.start().checked_sub_signed(self.min_delay_millis))
            .unwrap_or(self.end_millis.start().saturating_add(inactive_timeout_millis))
    }
}

/// The times of one file's records, by [`sodalis_detect::Counter::get_feed_id`].
pub(super) struct FileCoverage {
    feeds: BTreeMap<u64, Vec<RecordedTimes>>,
    /// Applies where the file has no export times.
    pub inactive_timeout_millis: u64,
}

impl FileCoverage {
    pub fn new(inactive_timeout_seconds: u32) -> Self {
        Self {
            feeds: BTreeMap::new(),
            inactive_timeout_millis: 1000 * u64::from(inactive_timeout_seconds),
        }
    }

    pub fn add_record(&mut self, feed_id: u64, end_millis: u64, export_millis: Option<u64>) {
        let parts = self.feeds.entry(feed_id).or_default();
        let has_ended = |times: &RecordedTimes| {
            (times.export_millis.as_ref().zip(export_millis)).is_some_and(|(exports, millis)| {
                millis.saturating_sub(*exports.end()) > MAX_GAP_MILLIS
            })
        };
        if parts.last().is_none_or(has_ended) {
            parts.push(RecordedTimes {
                end_millis: end_millis..=end_millis,
                export_millis: None,
                min_delay_millis: i64::MAX,
            });
        }
        let times = parts.last_mut().expect("a part was pushed");
        extend_range(&mut times.end_millis, end_millis);
        if let Some(millis) = export_millis {
            let exports = times.export_millis.get_or_insert(millis..=millis);
            extend_range(exports, millis);
            if millis - exports.start() <= MAX_SILENCE_MILLIS {
                let delay_millis = millis.wrapping_sub(end_millis).cast_signed();
                times.min_delay_millis = times.min_delay_millis.min(delay_millis);
            }
        }
    }

    /// Returns each feed with the epochs of which the file has all its records. The range may be empty.
    pub fn list_epochs(&self) -> impl Iterator<Item = (u64, RangeInclusive<Epoch>)> {
        let get_epoch = |millis| Timing::default().get_epoch_at(millis);
        let parts = self.feeds.iter().flat_map(|(&id, parts)| parts.iter().map(move |it| (id, it)));
        parts.map(move |(feed_id, times)| {
            let start_millis = times.find_start_millis(self.inactive_timeout_millis);
            (feed_id, get_epoch(start_millis)..=get_epoch(*times.end_millis.end()))
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the first whole epoch of records that each have an end and an export time in seconds.
    fn find_first_epoch(timeout_seconds: u32, records: &[(u64, Option<u64>)]) -> u64 {
        let mut coverage = FileCoverage::new(timeout_seconds);
        for (end, export) in records {
            coverage.add_record(0, 1000 * end, export.map(|seconds| 1000 * seconds));
        }
        coverage.list_epochs().next().unwrap().1.start().0
    }

    #[test]
    fn file_starts_at_its_first_export_whatever_the_offset_of_the_recorder() {
        for offset in [0, 7200] {
            let records = [(100, 1000), (970, 1000), (1000, 1000), (1100, 1100)];
            assert_eq!(find_first_epoch(60, &records.map(|it| (it.0, Some(it.1 + offset)))), 100);
        }
    }

    #[test]
    fn file_without_export_times_starts_after_the_inactive_timeout_in_any_order() {
        for ends in [[985, 1000, 1009], [1000, 985, 1009], [1009, 1000, 985]] {
            for export in [None, Some(5000)] {
                assert_eq!(find_first_epoch(15, &ends.map(|end| (end, export))), 100);
                assert_eq!(find_first_epoch(60, &ends.map(|end| (end, export))), 104);
            }
        }
    }
}
