//! The files into which one collector has rotated its recording.

use super::RecordedFile;

/// Export times are whole seconds, and the domains of one file may be exported out of order.
pub(super) const MAX_OVERLAP_MILLIS: u64 = 2000;
/// The longest usual active timeout, within which an exporter reports each of its flows.
pub(super) const MAX_GAP_MILLIS: u64 = 30 * 60_000;
/// Two of the longest documented active timeouts, and a margin. After a longer gap the recording has
/// been interrupted, and may lack the announcement of a change.
pub(super) const MAX_SILENCE_MILLIS: u64 = 125_000;

/// Returns each sequence of several `files` that may continue one another's flows or templates, as indexes in the
/// order of time. Of several possible predecessors, that with the most similar name is taken.
pub(super) fn find_sequences(files: &[RecordedFile]) -> Vec<Vec<usize>> {
    let list_spans = files.iter().map(|file| file.continuable_span.clone()).enumerate();
    let mut spans = Vec::from_iter(list_spans.filter_map(|(index, span)| Some((index, span?))));
    spans.sort_by_key(|(_, span)| (*span.start(), *span.end()));
    // Each with the last arrival of its last file.
    let mut sequences = Vec::<(Vec<usize>, u64)>::new();
    for (index, span) in spans {
        let (file, start_millis) = (&files[index], *span.start());
        let candidates = sequences.iter_mut().filter_map(|sequence| {
            let (previous, end_millis) = (&files[*sequence.0.last()?], sequence.1);
            let is_consecutive = end_millis <= start_millis.saturating_add(MAX_OVERLAP_MILLIS)
                && start_millis <= end_millis.saturating_add(MAX_GAP_MILLIS);
            (is_consecutive && share_exporter(previous, file))
                .then(|| ((count_common_bytes(previous, file), end_millis), sequence))
        });
        match candidates.max_by_key(|(rank, _)| *rank) {
            Some((_, (indexes, end_millis))) => {
                indexes.push(index);
                *end_millis = *span.end();
            }
            None => sequences.push((vec![index], *span.end())),
        }
    }
    let is_needed = |indexes: &Vec<usize>| {
        indexes.len() > 1 && indexes.iter().any(|&index| files[index].needs_continuation)
    };
    sequences.into_iter().map(|(indexes, _)| indexes).filter(is_needed).collect()
}

/// Splits a sequence from [`find_sequences`] into the parts that were recorded without an interruption.
pub(super) fn split_at_interruptions<'a>(
    indexes: &'a [usize],
    files: &[RecordedFile],
) -> Vec<&'a [usize]> {
    let is_contiguous = |&first: &usize, &second: &usize| {
        let spans =
            files[first].continuable_span.as_ref().zip(files[second].continuable_span.as_ref());
        spans.is_some_and(|(first, second)| {
            second.start().saturating_sub(*first.end()) <= MAX_SILENCE_MILLIS
        })
    };
    indexes.chunk_by(is_contiguous).collect()
}

fn share_exporter(first: &RecordedFile, second: &RecordedFile) -> bool {
    let has_address = |address| first.exporters.iter().any(|exporter| exporter.address == address);
    second.exporters.iter().any(|exporter| has_address(exporter.address))
}

/// Returns the length of the common prefix of the two paths.
pub(super) fn count_common_bytes(first: &RecordedFile, second: &RecordedFile) -> usize {
    let [first, second] = [first, second].map(|file| file.path.as_os_str().as_encoded_bytes());
    first.iter().zip(second).take_while(|(first, second)| first == second).count()
}

#[cfg(test)]
mod tests {
    use std::fs;
    use std::ops::Range;
    use std::path::Path;

    use sodalis_flow::testing::{
        encode_ipfix_at, encode_ipv4, encode_record, encode_udp, encode_words,
    };
    use sodalis_protocol::DetectionSettings;

    use crate::recording::{MemberDirectory, RecordedFile, Recording, TimeOptions};

    const START_SECONDS: u32 = 1_800_000_000;

    /// Returns an IPFIX message with the total of an ICMP flow of 60,000 packets a second, which has
    /// lasted `age_seconds`.
    fn encode_message(source: u32, age_seconds: u32) -> Vec<u8> {
        let seconds = START_SECONDS + age_seconds;
        encode_message_with_counter(source, (1, 86), 60_000 * age_seconds, START_SECONDS..seconds)
    }

    /// The second argument has the IP protocol, and the element that holds `packet_count`.
    fn encode_message_with_counter(
        source: u32,
        (protocol, element): (u32, u16),
        packet_count: u32,
        seconds: Range<u32>,
    ) -> Vec<u8> {
        let addresses = [(8, source), (12, 0x0a00_0002)];
        let others =
            [(4, protocol), (element, packet_count), (150, seconds.start), (151, seconds.end)];
        let fields = addresses.into_iter().chain(others).map(|(id, value)| (id, 4, value.into()));
        encode_ipfix_at(seconds.end, 1, 0, &encode_record(&Vec::from_iter(fields)))
    }

    fn count_reported_sources(path: &Path) -> usize {
        let detection = DetectionSettings::default();
        let member = MemberDirectory::open_path(path, &detection).unwrap();
        let mut detector = member.create_detector(&detection).unwrap();
        let range = TimeOptions { from: None, until: None, inactive_timeout: 60 };
        let recording = Recording::read_files(&[member], range, path).unwrap();
        let reports = (recording.list_active_epochs().into_iter())
            .filter_map(|epoch| recording.detect_epoch(0, epoch, &mut detector).unwrap());
        reports.map(|report| report.evidence.sources.len()).sum()
    }

    #[test]
    fn silence_after_the_first_datagram_ends_the_warm_up() {
        // Returns a message with 400,000 GRE packets a second from `source`.
        let encode_flow = |source: u32, age_seconds: u32| {
            let seconds = START_SECONDS + age_seconds;
            encode_message_with_counter(source, (47, 2), 4_000_000, seconds - 10..seconds)
        };
        for (first_datagram_seconds, expected) in [(10, 3), (100, 0)] {
            let directory = tempfile::tempdir().unwrap();
            let path = directory.path();
            fs::write(path.join("member.toml"), "address_space = [\"10.0.0.0/8\"]").unwrap();
            let steady = (1..12).flat_map(|index| encode_flow(0x0b00_0001, 10 * index));
            fs::write(path.join("steady.ipfix"), Vec::from_iter(steady)).unwrap();
            let header = encode_ipfix_at(START_SECONDS + first_datagram_seconds, 1, 0, &[]);
            let flood = (0..3).flat_map(|index| encode_flow(0x2d00_0001 + (index << 16), 100));
            let bytes = header.into_iter().chain(flood);
            fs::write(path.join("flood.ipfix"), Vec::from_iter(bytes)).unwrap();
            assert_eq!(count_reported_sources(path), expected, "{first_datagram_seconds} s");
        }
    }

    const TEMPLATE: &[u32] = &[2 << 16 | 16, 256 << 16 | 2, 8 << 16 | 4, 12 << 16 | 4];
    const DATA: &[u32] = &[256 << 16 | 12, 0x0b00_0001, 0x0a00_0002];
    /// An options template, and the interval 1,000 for domain 1.
    const OPTIONS: &[u32] = &[
        3 << 16 | 20,
        257 << 16 | 2,
        1 << 16 | 149,
        4 << 16 | 34,
        4 << 16,
        257 << 16 | 12,
        1,
        1000,
    ];

    /// Reads captures that are `gap_seconds` apart, each of one message with the given sets.
    fn read_captures(gap_seconds: u32, captures: &[&[&[u32]]]) -> Vec<RecordedFile> {
        let directory = tempfile::tempdir().unwrap();
        fs::write(directory.path().join("member.toml"), "address_space = ['10.0.0.0/16']").unwrap();
        for (index, sets) in (0..).zip(captures) {
            let (seconds, sets) = (START_SECONDS + gap_seconds * index, sets.concat());
            let message = encode_ipfix_at(seconds, 1, index, &encode_words(&sets));
            let packet = encode_ipv4(17, 0, &encode_udp(&message));
            let file_header = [0xa1b2_c3d4, 2 << 16 | 4, 0, 0, 65_535, 101];
            let packet_header = [seconds, 0, packet.len() as u32, packet.len() as u32];
            let bytes = [encode_words(&file_header), encode_words(&packet_header), packet].concat();
            fs::write(directory.path().join(format!("edge-{index}.pcap")), bytes).unwrap();
        }
        let member = MemberDirectory::open_path(directory.path(), &DetectionSettings::default());
        let range = TimeOptions { from: None, until: None, inactive_timeout: 60 };
        Recording::read_files(&[member.unwrap()], range, directory.path()).unwrap().files.remove(0)
    }

    fn list_record_counts(files: &[RecordedFile]) -> Vec<u64> {
        files.iter().map(|file| file.record_count).collect()
    }

    #[test]
    fn rotated_capture_keeps_the_templates_of_earlier_files() {
        for gap_seconds in [60, 600] {
            let files = read_captures(gap_seconds, &[&[TEMPLATE, DATA], &[DATA], &[DATA]]);
            assert_eq!(list_record_counts(&files), [1, 1, 1], "gap_seconds={gap_seconds}");
        }
    }

    #[test]
    fn rotated_capture_gets_the_templates_of_later_files() {
        let files = read_captures(60, &[&[DATA], &[DATA], &[TEMPLATE, DATA], &[DATA]]);
        assert_eq!(list_record_counts(&files), [1, 1, 1, 1]);
    }

    #[test]
    fn interval_applies_to_other_files_unless_the_capture_was_interrupted() {
        for (gap_seconds, expected) in [(60, [0, 0, 0]), (180, [1, 0, 1]), (1200, [1, 0, 1])] {
            let files = read_captures(gap_seconds, &[&[TEMPLATE, DATA], &[OPTIONS, DATA], &[DATA]]);
            let counts = files.iter().map(|it| it.exporters[0].counters.records_without_interval);
            assert_eq!(Vec::from_iter(counts), expected, "gap_seconds={gap_seconds}");
        }
    }

    #[test]
    fn capture_after_an_interruption_prefers_its_own_template() {
        let old_template = &[2 << 16 | 20, 256 << 16 | 3, 2 << 16 | 4, 8 << 16 | 4, 12 << 16 | 4];
        let files = read_captures(600, &[&[old_template], &[DATA, TEMPLATE, DATA]]);
        assert_eq!(list_record_counts(&files), [0, 2]);
    }

    #[test]
    fn running_total_that_spans_files_counts_only_its_increase() {
        let directory = tempfile::tempdir().unwrap();
        fs::write(directory.path().join("member.toml"), "address_space = ['10.0.0.0/16']").unwrap();
        // The second file of each collector repeats its first total, as for an idle flow.
        for (collector, source) in [("a", 0x0b00_0001), ("b", 0x0c00_0001)] {
            let mut repeated = encode_message(source, 20);
            repeated[4..8].copy_from_slice(&(START_SECONDS + 30).to_be_bytes());
            for (name, messages) in [
                ("9", [encode_message(source, 10), encode_message(source, 20)]),
                ("10", [repeated, encode_message(source, 40)]),
            ] {
                let path = directory.path().join(format!("{collector}-{name}.ipfix"));
                fs::write(path, messages.concat()).unwrap();
            }
        }
        let member = MemberDirectory::open_path(directory.path(), &DetectionSettings::default());
        let range = TimeOptions { from: None, until: None, inactive_timeout: 60 };
        let recording = Recording::read_files(&[member.unwrap()], range, directory.path()).unwrap();
        // In the order of the names.
        let record_counts = Vec::from_iter(recording.files[0].iter().map(|file| file.record_count));
        assert_eq!(record_counts, [1, 2, 1, 2]);
    }
}
