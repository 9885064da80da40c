//! Finding when the recording of an exporter starts.
//!
//! A record is dated by its end, which precedes its export by up to an idle timeout. So the first
//! epochs of a recording have only the records that were exported late, and must not end a warm-up.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use sodalis_protocol::Epoch;
use sodalis_protocol::config::Timing;

use super::rotation::{MAX_GAP_MILLIS, MAX_SILENCE_MILLIS};

/// Covers an idle timeout of 300 s. A start after more epochs with records follows from wrong times.
const MAX_EARLY_EPOCH_COUNT: usize = 36;
/// Exports within a shorter time may be those of a converter, which wrote all records at once.
const MIN_EXPORT_SPAN_MILLIS: u64 = 4000;
/// The records that end this soon after the earliest one show its delay.
const EARLIEST_RECORDS_MILLIS: u64 = 10_000;
/// The record that precedes a late one in the file may have been exported this much earlier.
const LAG_MARGIN_MILLIS: u64 = 1000;

/// The records of one exporter in one file, up to a silence of [`MAX_GAP_MILLIS`].
struct ExportRun {
    /// The first and the last time of export, if the file has those.
    export_millis: Option<(u64, u64)>,
    /// The least time from an end to its export, with any offset between the two clocks.
    min_delay_millis: i64,
    min_end_millis: u64,
    max_end_millis: u64,
    /// The most by which the earliest records end before one that precedes them in the file.
    earliest_lag_millis: u64,
    /// The same for the other records.
    later_lag_millis: u64,
    first_epochs: BTreeSet<Epoch>,
}

impl ExportRun {
    fn new(end_millis: u64) -> Self {
        Self {
            export_millis: None,
            min_delay_millis: i64::MAX,
            min_end_millis: end_millis,
            max_end_millis: end_millis,
            earliest_lag_millis: 0,
            later_lag_millis: 0,
            first_epochs: BTreeSet::new(),
        }
    }

    fn add_record(&mut self, end_millis: u64, export_millis: Option<u64>) {
        if let Some(millis) = export_millis {
            let (first, last) = self.export_millis.get_or_insert((millis, millis));
            (*first, *last) = (millis.min(*first), millis.max(*last));
            if millis - *first <= MAX_SILENCE_MILLIS {
                let delay_millis = millis.wrapping_sub(end_millis).cast_signed();
                self.min_delay_millis = self.min_delay_millis.min(delay_millis);
            }
        }
        self.min_end_millis = self.min_end_millis.min(end_millis);
        self.max_end_millis = self.max_end_millis.max(end_millis);
        let lag_millis = match end_millis - self.min_end_millis < EARLIEST_RECORDS_MILLIS {
            true => &mut self.earliest_lag_millis,
            false => &mut self.later_lag_millis,
        };
        *lag_millis = (self.max_end_millis - end_millis).max(*lag_millis);
        let epoch = Timing::default().get_epoch_at(end_millis);
        if self.first_epochs.len() <= MAX_EARLY_EPOCH_COUNT {
            self.first_epochs.insert(epoch);
        } else if self.first_epochs.last() > Some(&epoch) && self.first_epochs.insert(epoch) {
            self.first_epochs.pop_last();
        }
    }

    /// Returns the end time from which no record was exported before the recording.
    fn find_start_millis(&self) -> Option<u64> {
        let lag_millis = self.earliest_lag_millis;
        // In any other order, the earliest records lag by most of the span, and later ones by less.
        let is_in_export_order = lag_millis <= (self.max_end_millis - self.min_end_millis) / 2
            || (lag_millis >= EARLIEST_RECORDS_MILLIS
                && lag_millis.abs_diff(self.later_lag_millis) <= 2 * LAG_MARGIN_MILLIS);
        match self.export_millis.filter(|(first, last)| last - first >= MIN_EXPORT_SPAN_MILLIS) {
            Some((first, _)) => first.checked_sub_signed(self.min_delay_millis),
            None => is_in_export_order.then(|| {
                self.min_end_millis.saturating_add(lag_millis + lag_millis.min(LAG_MARGIN_MILLIS))
            }),
        }
    }

    fn get_epochs(&self) -> RangeInclusive<Epoch> {
        let get_epoch = |millis| Timing::default().get_epoch_at(millis);
        let is_plausible =
            |&epoch: &Epoch| self.first_epochs.range(..epoch).count() <= MAX_EARLY_EPOCH_COUNT;
        let start_epoch = self.find_start_millis().map(get_epoch).filter(is_plausible);
        start_epoch.unwrap_or(get_epoch(self.min_end_millis))..=get_epoch(self.max_end_millis)
    }
}

/// The runs of one file, by [`sodalis_detect::Counter::get_feed_id`].
#[derive(Default)]
pub(super) struct ExportRuns(BTreeMap<u64, Vec<ExportRun>>);

impl ExportRuns {
    /// Adds the next record of `feed_id` in the file's order.
    pub fn add_record(&mut self, feed_id: u64, end_millis: u64, export_millis: Option<u64>) {
        let runs = self.0.entry(feed_id).or_default();
        let has_ended = |run: &ExportRun| {
            (run.export_millis.zip(export_millis))
                .is_some_and(|((_, last), millis)| millis.saturating_sub(last) > MAX_GAP_MILLIS)
        };
        if runs.last().is_none_or(has_ended) {
            runs.push(ExportRun::new(end_millis));
        }
        runs.last_mut().expect("a run was pushed").add_record(end_millis, export_millis);
    }

    /// Returns by how much the file's first epoch may precede its first export, judging by the records' order.
    pub fn find_lead_millis(&self) -> u64 {
        let timing = Timing::default();
        let lags = self.0.values().flatten().map(|run| run.earliest_lag_millis);
        let max_millis = timing.get_start_millis(Epoch(MAX_EARLY_EPOCH_COUNT as u64));
        lags.fold(0, u64::max).min(max_millis) + EARLIEST_RECORDS_MILLIS
    }

    /// Returns the feed of each run, and its epochs from the start of its recording.
    pub fn list_epochs(&self) -> impl Iterator<Item = (u64, RangeInclusive<Epoch>)> {
        self.0.iter().flat_map(|(&id, runs)| runs.iter().map(move |run| (id, run.get_epochs())))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the end and the export of a record with each of `delays` in each of `seconds`.
    fn create_records(seconds: std::ops::Range<u64>, delays: &[u64]) -> Vec<(u64, u64)> {
        seconds
            .flat_map(|export| delays.iter().map(move |delay| (export - delay, export)))
            .collect()
    }

    fn list_starts(records: &[(u64, u64)], get_export: impl Fn(u64) -> Option<u64>) -> Vec<u64> {
        let mut runs = ExportRuns::default();
        for &(end, export) in records {
            runs.add_record(0, end * 1000, get_export(export).map(|seconds| seconds * 1000));
        }
        runs.list_epochs().map(|(_, epochs)| epochs.start().0 * 10).collect()
    }

    #[test]
    fn recording_starts_at_its_first_export_with_any_clock_or_none() {
        for delays in [&[15, 0][..], &[0, 60], &[300, 15, 0]] {
            let records = create_records(10_000..10_600, delays);
            for offset in [None, Some(0), Some(3600), Some(-3600)] {
                let starts = list_starts(&records, |export| export.checked_add_signed(offset?));
                assert_eq!(starts, [10_000], "delays={delays:?} offset={offset:?}");
            }
        }
    }

    #[test]
    fn recording_starts_again_after_a_long_silence() {
        let parts = [10_000..10_600, 20_000..20_600].map(|it| create_records(it, &[60, 0]));
        assert_eq!(list_starts(&parts.concat(), Some), [10_000, 20_000]);
    }

    #[test]
    fn file_shorter_than_its_delay_starts_at_its_first_export() {
        for (length, delay) in [(12, 15), (20, 60), (59, 60), (60, 300), (300, 300)] {
            for delays in [&[delay, 0][..], &[0, delay], &[15, delay, 0]] {
                let starts =
                    list_starts(&create_records(10_000..10_000 + length, delays), |_| None);
                assert_eq!(starts, [10_000], "length={length} delays={delays:?}");
            }
        }
    }

    /// Known issue: no later record confirms the delay of the earliest ones.
    #[test]
    #[should_panic(expected = "the warm-up precedes the recording")]
    fn file_of_10_s_without_export_times_starts_at_its_first_export() {
        let records = create_records(10_000..10_010, &[60, 0]);
        assert_eq!(list_starts(&records, |_| None), [10_000], "the warm-up precedes the recording");
    }

    #[test]
    fn file_with_a_late_part_first_starts_at_its_earliest_record() {
        let parts = [10_060..10_080, 10_000..10_100].map(|it| create_records(it, &[0]));
        assert_eq!(list_starts(&parts.concat(), |_| None), [10_000]);
    }

    /// Known issue: nothing in such a file shows a delay.
    #[test]
    #[should_panic(expected = "the warm-up precedes the recording")]
    fn sorted_file_without_export_times_starts_at_its_first_export() {
        let mut records = create_records(10_000..10_600, &[60, 0]);
        records.sort_unstable();
        assert_eq!(list_starts(&records, |_| None), [10_000], "the warm-up precedes the recording");
    }

    #[test]
    fn reordered_or_converted_file_starts_at_its_earliest_record() {
        for length in [100, 3000] {
            let mut records = create_records(10_000..10_000 + length, &[0]);
            assert_eq!(list_starts(&records, |export| Some(50_000 + export / 100)), [10_000]);
            records.sort_by_key(|record| record.0 % 7);
            assert_eq!(list_starts(&records, |_| None), [10_000]);
        }
    }
}
