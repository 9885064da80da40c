//! The events, of which a gateway serves only those within its retention and since its disk.

use std::fs::File;
use std::io::{self, BufRead, BufReader, BufWriter, Read, Write};
use std::path::Path;

use anyhow::Context;
use serde::Deserialize;
use sodalis_history::LineChecksums;
use sodalis_host::{SystemDisk, ignore_not_found};
use tempfile::NamedTempFile;

pub const EVENT_FILE: &str = "events.jsonl";

/// Identifies an event. The time tells apart those to which two disks gave the same id.
#[derive(Deserialize, PartialEq, PartialOrd)]
struct EventKey {
    id: u64,
    time: jiff::Timestamp,
}

/// Adds the events of `feed` that the backup lacks. Both are JSON lines in the order of their ids.
/// Returns the number of saved lines that were missing, or that it has removed because they do not match their checksums.
pub fn merge_events(feed: impl Read, output_directory: &Path) -> anyhow::Result<usize> {
    let disk = SystemDisk::open_directory(output_directory)?;
    let saved_checksums = LineChecksums::read_file(&disk)?;
    let (mut line_count, mut damaged_count) = (0, 0);
    let path = output_directory.join(EVENT_FILE);
    let saved_file = ignore_not_found(File::open(&path))?;
    let saved_lines = saved_file.into_iter().flat_map(read_lines).enumerate();
    let intact_lines = saved_lines.filter_map(|(index, line)| {
        let is_damaged = line.as_ref().is_ok_and(|line| saved_checksums.is_damaged(index, line));
        (line_count, damaged_count) = (index + 1, damaged_count + usize::from(is_damaged));
        (!is_damaged).then_some(line)
    });
    let (mut saved_lines, mut checksums) = (intact_lines.peekable(), LineChecksums::default());
    let file = NamedTempFile::new_in(output_directory)?;
    let mut writer = BufWriter::new(file.as_file());
    let mut write_line = |line: &[u8]| {
        checksums.add_line(line);
        writer.write_all(line).and_then(|()| writer.write_all(b"\n"))
    };
    for line in read_lines(feed) {
        let line = line.context("the gateway's response ends early")?;
        let key: EventKey = serde_json::from_slice(&line).context("an event is malformed")?;
        let mut is_saved = false;
        while let Some(saved_line) = saved_lines.next_if(|saved_line| {
            // A damaged line without a checksum keeps its position.
            let saved_key = saved_line.as_ref().ok().and_then(|it| serde_json::from_slice(it).ok());
            is_saved |= saved_key.as_ref() == Some(&key);
            saved_key.is_none_or(|saved_key: EventKey| saved_key <= key)
        }) {
            write_line(&saved_line?)?;
        }
        if !is_saved {
            write_line(&line)?;
        }
    }
    saved_lines.try_for_each(|line| write_line(&line?))?;
    writer.into_inner().map_err(io::IntoInnerError::into_error)?.sync_all()?;
    file.persist(path)?;
    File::open(output_directory)?.sync_all()?;
    checksums.write_file(&disk)?;
    Ok(damaged_count + saved_checksums.count_lines().saturating_sub(line_count))
}

fn read_lines(reader: impl Read) -> impl Iterator<Item = io::Result<Vec<u8>>> {
    BufReader::new(reader).split(b'\n')
}

#[cfg(test)]
mod tests {
    use super::*;

    fn format_events(keys: &[(u64, u8)]) -> String {
        let format_event =
            |(id, second): &_| format!("{{\"id\":{id},\"time\":\"2027-01-15T08:00:{second}Z\"}}\n");
        keys.iter().map(format_event).collect()
    }

    #[test]
    fn damaged_line_is_taken_from_the_gateway_again_or_removed() {
        let directory = tempfile::tempdir().unwrap();
        let merge = |keys| merge_events(format_events(keys).as_bytes(), directory.path()).unwrap();
        let path = directory.path().join(EVENT_FILE);
        assert_eq!(merge(&[(1, 10), (2, 10), (3, 11)]), 0);
        // Release 0.4.0 has added the last line.
        std::fs::write(&path, format_events(&[(9, 10), (2, 10), (3, 15), (4, 12)])).unwrap();
        assert_eq!(merge(&[(3, 11), (5, 13)]), 2);
        let expected = format_events(&[(2, 10), (3, 11), (4, 12), (5, 13)]);
        assert_eq!((merge(&[]), std::fs::read_to_string(path).unwrap()), (0, expected));
    }

    #[test]
    fn missing_lines_are_counted() {
        let directory = tempfile::tempdir().unwrap();
        let feed = format_events(&[(1, 10), (2, 10), (3, 11)]);
        let merge = || merge_events(feed.as_bytes(), directory.path()).unwrap();
        let path = directory.path().join(EVENT_FILE);
        assert_eq!(merge(), 0);
        std::fs::write(&path, format_events(&[(1, 10)])).unwrap();
        assert_eq!(merge(), 2);
        std::fs::remove_file(path).unwrap();
        assert_eq!([merge(), merge()], [3, 0]);
    }

    #[test]
    fn saved_events_survive_retention_a_new_feed_and_a_truncated_response() {
        let directory = tempfile::tempdir().unwrap();
        let merge = |feed: &str| merge_events(feed.as_bytes(), directory.path());
        merge(&format_events(&[(1, 10), (2, 10), (3, 11)])).unwrap();
        merge(&format_events(&[(1, 10), (3, 11), (4, 12)])).unwrap();
        merge(&format_events(&[(4, 20), (90, 21)])).unwrap();
        merge("").unwrap();
        assert!(merge("{\"id\":91,").is_err());
        assert_eq!(
            std::fs::read_to_string(directory.path().join(EVENT_FILE)).unwrap(),
            format_events(&[(1, 10), (2, 10), (3, 11), (4, 12), (4, 20), (90, 21)])
        );
    }
}
