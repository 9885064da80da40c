//! Grouping a member's files into inputs: the consecutive files of one recorder, whose exporters keep their warm-ups.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::ops::{Range, RangeInclusive};

use sodalis_detect::{Counter, Counts};
use sodalis_flow::ExporterHealth;
use sodalis_protocol::Epoch;
use sodalis_protocol::config::Timing;

use super::RecordedFile;
use super::rotation::{MAX_GAP_MILLIS, MAX_OVERLAP_MILLIS, count_common_bytes};

/// The longest delay between a record's end and its export that is allowed for, unless the inactive timeout is longer.
const MAX_EXPORT_DELAY_MILLIS: u64 = 120_000;

/// The epochs from the first datagram of a file's only exporter to its first record. They show that it
/// had no traffic, so they count towards its warm-up.
pub(super) struct InitialSilence {
    feed_id: u64,
    epochs: Range<Epoch>,
    counts: Counts,
}

impl InitialSilence {
    /// `counter` has counted all records of `file`. `has_interval` is of the first.
    pub fn from_file(file: &RecordedFile, counter: &Counter, has_interval: bool) -> Option<Self> {
        let [ExporterHealth { counters, clock_skew_seconds, .. }] = &file.exporters[..] else {
            return None;
        };
        let skew_millis = clock_skew_seconds.unwrap_or(0).saturating_mul(1000);
        let start_millis = file.export_span.as_ref()?.start().checked_add_signed(skew_millis)?;
        let epochs =
            Timing::default().get_epoch_at(start_millis)..*file.epochs.first_key_value()?.0;
        (!epochs.is_empty() && counters.sets_without_template == 0).then(|| Self {
            feed_id: counter.get_feed_id(),
            epochs,
            counts: counter.create_empty_counts(has_interval),
        })
    }
}

/// By input index and feed ID, the epochs from each start of a recording to its end, in order.
pub(super) struct Inputs(BTreeMap<(u32, u64), Vec<RangeInclusive<Epoch>>>);

impl Inputs {
    /// Sets the input index of each of `files` that has a record.
    pub fn from_files(files: &mut [RecordedFile]) -> Self {
        assign_inputs(files);
        let mut recordings = BTreeMap::<_, Vec<_>>::new();
        for file in &*files {
            let Some(input_index) = file.input_index else { continue };
            let silence =
                file.silence.iter().map(|it| (it.feed_id, it.epochs.start..=it.epochs.end));
            for (feed_id, epochs) in file.coverage.list_epochs().chain(silence) {
                recordings.entry((input_index, feed_id)).or_default().push(epochs);
            }
        }
        let max_gap_epochs = Timing::default().get_epoch_at(MAX_GAP_MILLIS).0;
        for ranges in recordings.values_mut() {
            ranges.sort_by_key(|epochs| *epochs.start());
            ranges.dedup_by(|next, previous| {
                let is_continued = *next.start() <= *previous.end() + max_gap_epochs;
                if is_continued {
                    *previous = *previous.start()..=*previous.end().max(next.end());
                }
                is_continued
            });
        }
        Self(recordings)
    }

    /// Returns the counts that advance a warm-up in `epoch`, if that is in the silence with which `file`
    /// starts a recording.
    pub fn find_empty_counts(&self, file: &RecordedFile, epoch: Epoch) -> Option<Counts> {
        let silence = file.silence.as_ref().filter(|it| it.epochs.contains(&epoch))?;
        let ranges = self.0.get(&(file.input_index?, silence.feed_id))?;
        ranges
            .iter()
            .any(|epochs| *epochs.start() == silence.epochs.start)
            .then(|| silence.counts.clone())
    }

    /// Returns the variant for [`sodalis_detect::Counts::split_feeds`]. Each epoch before the start of a
    /// recording has its own, so it is in a warm-up and shortens no other.
    pub fn get_feed_variant(&self, input_index: u32, feed_id: u64, epoch: Epoch) -> u64 {
        let is_early = (self.0.get(&(input_index, feed_id)))
            .is_some_and(|ranges| !ranges.iter().any(|epochs| epochs.contains(&epoch)));
        (u64::from(input_index) << 32) ^ if is_early { epoch.0 } else { 0 }
    }
}

/// When a file was recorded.
struct Span {
    file_index: usize,
    start_millis: u64,
    end_millis: u64,
    /// By how much `start_millis` may precede the end of the previous file.
    max_overlap_millis: u64,
}

impl Span {
    fn from_file((file_index, file): (usize, &RecordedFile)) -> Option<Self> {
        let timing = Timing::default();
        let last_epoch = *file.epochs.last_key_value()?.0;
        Some(match &file.export_span {
            Some(span) => Self {
                file_index,
                start_millis: *span.start(),
                end_millis: *span.end(),
                max_overlap_millis: MAX_OVERLAP_MILLIS,
            },
            None => Self {
                file_index,
                // Unlike the first epoch, this is robust against a few very old records.
                start_millis: timing
                    .get_start_millis(Epoch(last_epoch.0 + 1 - file.epochs.len() as u64)),
                end_millis: timing.get_start_millis(last_epoch),
                max_overlap_millis: MAX_EXPORT_DELAY_MILLIS
                    .max(file.coverage.inactive_timeout_millis + timing.get_start_millis(Epoch(1))),
            },
        })
    }

    fn follows_span(&self, previous: &Self) -> bool {
        previous.end_millis < self.end_millis
            && previous.end_millis <= self.start_millis.saturating_add(self.max_overlap_millis)
    }
}

/// Of several concurrent successors of a file, that with the most similar name continues its input.
fn assign_inputs(files: &mut [RecordedFile]) {
    let mut spans = Vec::from_iter(files.iter().enumerate().filter_map(Span::from_file));
    spans.sort_by_key(|span| span.end_millis);
    for (index, span) in spans.iter().enumerate() {
        let input_index = *files[span.file_index].input_index.get_or_insert(index as u32);
        let successors = (spans[index..].iter())
            .filter(|next| next.start_millis <= span.end_millis.saturating_add(MAX_GAP_MILLIS))
            .filter(|next| next.follows_span(span) && files[next.file_index].input_index.is_none());
        let Some(earliest) = successors.clone().next() else { continue };
        let get_rank = |next: &&Span| {
            Reverse(count_common_bytes(&files[span.file_index], &files[next.file_index]))
        };
        if let Some(next) =
            successors.take_while(|next| !next.follows_span(earliest)).min_by_key(get_rank)
        {
            files[next.file_index].input_index = Some(input_index);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::recording::coverage::FileCoverage;

    /// Returns a file with exports from second `first` to `last`, whose records are up to `delay_seconds` old.
    fn create_file(
        (name, first, last): (&str, u64, u64),
        delay_seconds: u64,
        has_export_times: bool,
    ) -> RecordedFile {
        let mut coverage = FileCoverage::new(delay_seconds as u32);
        for millis in (first..=last).map(|seconds| seconds * 1000) {
            for end_millis in [millis - 1000 * delay_seconds, millis] {
                coverage.add_record(0, end_millis, has_export_times.then_some(millis));
            }
        }
        RecordedFile {
            path: name.into(),
            record_count: 1,
            exporters: Vec::new(),
            epochs: ((first - delay_seconds) / 10..=last / 10)
                .map(|epoch| (Epoch(epoch), Vec::new()))
                .collect(),
            continuable_span: None,
            needs_continuation: false,
            export_span: has_export_times.then_some(first * 1000..=last * 1000),
            coverage,
            silence: None,
            input_index: None,
        }
    }

    /// Returns the input index of each file, and the first of its epochs from which the feed is constant.
    fn list_inputs(spans: &[(&str, u64, u64)], has_export_times: bool) -> Vec<(u32, u64)> {
        let mut files =
            Vec::from_iter(spans.iter().map(|&it| create_file(it, 60, has_export_times)));
        let inputs = Inputs::from_files(&mut files);
        let describe_file = |file: &RecordedFile| {
            let index = file.input_index.unwrap();
            let get_variant = |epoch: &Epoch| inputs.get_feed_variant(index, 0, *epoch);
            let last_variant = get_variant(file.epochs.keys().last().unwrap());
            (index, file.epochs.keys().find(|it| get_variant(it) == last_variant).unwrap().0)
        };
        files.iter().map(describe_file).collect()
    }

    #[test]
    fn rotated_files_share_an_input_and_a_later_router_gets_its_own() {
        let spans = [
            ("b1", 600, 899),
            ("a1", 920, 1199),
            ("b2", 900, 1199),
            ("b3", 1200, 1499),
            ("a2", 1200, 1499),
        ];
        for has_export_times in [true, false] {
            let expected = [(0, 60), (1, 92), (0, 84), (0, 114), (1, 114)];
            assert_eq!(list_inputs(&spans, has_export_times), expected);
        }
    }

    #[test]
    fn rotated_text_files_share_an_input_with_an_idle_timeout_of_300_s() {
        let spans = [("a1", 600, 899), ("b1", 620, 919), ("a2", 900, 1199), ("b2", 920, 1219)];
        let mut files = spans.map(|span| create_file(span, 300, false));
        assign_inputs(&mut files);
        assert_eq!(files.map(|file| file.input_index), [0, 1, 0, 1].map(Some));
    }

    #[test]
    fn capture_after_a_long_gap_starts_an_input() {
        assert_eq!(list_inputs(&[("a1", 600, 899), ("a2", 3000, 3299)], true), [(0, 60), (1, 300)]);
    }
}
