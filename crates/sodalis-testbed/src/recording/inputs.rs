//! Grouping a member's files into inputs: the consecutive files of one recorder, which share a warm-up.

use std::cmp::Reverse;

use sodalis_protocol::Epoch;
use sodalis_protocol::config::Timing;

use super::RecordedFile;
use super::rotation::{MAX_GAP_MILLIS, MAX_OVERLAP_MILLIS, count_common_bytes};

/// The longest delay between a record's end and its export that is allowed for.
const MAX_EXPORT_DELAY_MILLIS: u64 = 120_000;

#[derive(Clone, Copy)]
pub(super) struct Input {
    pub index: u32,
    /// The epoch of its first export. Earlier epochs have only the records that were exported late.
    pub start_epoch: Epoch,
}

/// When a file was recorded.
struct Span {
    file_index: usize,
    start_millis: u64,
    end_millis: u64,
    /// By how much `start_millis` may precede the end of the previous file.
    max_overlap_millis: u64,
    start_epoch: Epoch,
}

impl Span {
    fn from_file((file_index, file): (usize, &RecordedFile)) -> Option<Self> {
        let timing = Timing::default();
        let first_epoch = *file.epochs.first_key_value()?.0;
        let last_epoch = *file.epochs.last_key_value()?.0;
        Some(match &file.export_span {
            Some(span) => Self {
                file_index,
                start_millis: *span.start(),
                end_millis: *span.end(),
                max_overlap_millis: MAX_OVERLAP_MILLIS,
                // A greater delay is an offset between the exporter's clock and the recorder's.
                start_epoch: timing.get_epoch_at(
                    (timing.get_start_millis(first_epoch) + MAX_EXPORT_DELAY_MILLIS)
                        .min(*span.start()),
                ),
            },
            None => Self {
                file_index,
                // Unlike `first_epoch`, this is robust against a few very old records.
                start_millis: timing
                    .get_start_millis(Epoch(last_epoch.0 + 1 - file.epochs.len() as u64)),
                end_millis: timing.get_start_millis(last_epoch),
                max_overlap_millis: MAX_EXPORT_DELAY_MILLIS,
                start_epoch: first_epoch,
            },
        })
    }

    fn follows_span(&self, previous: &Self) -> bool {
        previous.end_millis < self.end_millis
            && previous.end_millis <= self.start_millis.saturating_add(self.max_overlap_millis)
    }
}

/// Sets the input of each of `files` that has a record. Of several concurrent successors of a file, that
/// with the most similar name continues its input.
pub(super) fn assign_inputs(files: &mut [RecordedFile]) {
    let mut spans = Vec::from_iter(files.iter().enumerate().filter_map(Span::from_file));
    spans.sort_by_key(|span| span.end_millis);
    for (index, span) in spans.iter().enumerate() {
        let new_input = Input { index: index as u32, start_epoch: span.start_epoch };
        let input = *files[span.file_index].input.get_or_insert(new_input);
        let successors = (spans[index..].iter())
            .filter(|next| next.start_millis <= span.end_millis.saturating_add(MAX_GAP_MILLIS))
            .filter(|next| next.follows_span(span) && files[next.file_index].input.is_none());
        let Some(earliest) = successors.clone().next() else { continue };
        let get_rank = |next: &&Span| {
            Reverse(count_common_bytes(&files[span.file_index], &files[next.file_index]))
        };
        if let Some(next) =
            successors.take_while(|next| !next.follows_span(earliest)).min_by_key(get_rank)
        {
            files[next.file_index].input = Some(input);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the input index and the start epoch of files with the given first and last export seconds,
    /// whose records are exported up to 60 s late.
    fn list_inputs(spans: &[(&str, u64, u64)], has_export_times: bool) -> Vec<(u32, u64)> {
        let mut files = Vec::from_iter(spans.iter().map(|&(name, first, last)| RecordedFile {
            path: name.into(),
            record_count: 1,
            exporters: Vec::new(),
            epochs: (first / 10 - 6..=last / 10).map(|epoch| (Epoch(epoch), Vec::new())).collect(),
            continuable_span: None,
            needs_continuation: false,
            export_span: has_export_times.then_some(first * 1000..=last * 1000),
            input: None,
        }));
        assign_inputs(&mut files);
        files.iter().flat_map(|file| file.input).map(|it| (it.index, it.start_epoch.0)).collect()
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
        assert_eq!(list_inputs(&spans, true), [(0, 60), (1, 92), (0, 60), (0, 60), (1, 92)]);
        assert!(list_inputs(&spans, false).iter().map(|input| input.0).eq([0, 1, 0, 0, 1]));
    }

    #[test]
    fn capture_after_a_long_gap_starts_an_input() {
        assert_eq!(list_inputs(&[("a1", 600, 899), ("a2", 3000, 3299)], true), [(0, 60), (1, 300)]);
    }

    /// Known issue: the export times of text files are not read.
    #[test]
    #[should_panic(expected = "the warm-up precedes the recording")]
    fn text_file_starts_at_its_first_export() {
        assert_eq!(
            list_inputs(&[("a", 600, 899)], false),
            [(0, 60)],
            "the warm-up precedes the recording"
        );
    }
}
