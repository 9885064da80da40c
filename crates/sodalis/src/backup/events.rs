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

/// The gateway deletes old events at most every 30 s, and only the start of a download has any.
const MAX_DOWNLOAD_COUNT: usize = 3;

/// Identifies an event. The time tells apart those to which two disks gave the same id.
#[derive(Deserialize, PartialEq, PartialOrd)]
struct EventKey {
    id: u64,
    time: jiff::Timestamp,
}

/// Runs [`merge_events`] with the result of `open_feed`, and again if the gateway aborts that response,
/// as it does once its retention has deleted events that were still to follow.
pub fn download_events<R: Read>(
    open_feed: impl Fn() -> anyhow::Result<R>,
    output_directory: &Path,
) -> anyhow::Result<usize> {
    let mut damaged_count = 0;
    let mut download = || {
        let mut outcome = Ok(());
        let lines = read_lines(open_feed()?);
        let lines = lines.map_while(|line| line.map_err(|error| outcome = Err(error)).ok());
        damaged_count += merge_events(lines, output_directory)?;
        outcome.map_err(ureq::Error::from).context("the gateway's response ends early")
    };
    let mut outcome = download();
    for _ in 1..MAX_DOWNLOAD_COUNT {
        if outcome.as_ref().is_err_and(is_abortion) {
            outcome = download();
        }
    }
    outcome.map(|()| damaged_count)
}

fn is_abortion(error: &anyhow::Error) -> bool {
    use io::ErrorKind::{ConnectionReset, UnexpectedEof};
    let is_closed = |error: &io::Error| matches!(error.kind(), ConnectionReset | UnexpectedEof);
    matches!(error.downcast_ref(), Some(ureq::Error::Io(error)) if is_closed(error))
}

/// Adds the events of `feed` that the backup lacks. Both are JSON lines in the order of their ids.
/// Returns the number of saved lines that were missing, or that it has removed because they do not match their checksums.
fn merge_events(
    feed: impl Iterator<Item = Vec<u8>>,
    output_directory: &Path,
) -> anyhow::Result<usize> {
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
    for line in feed {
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

    fn merge_text(feed: &str, directory: &Path) -> anyhow::Result<usize> {
        download_events(|| Ok(feed.as_bytes()), directory)
    }

    /// Downloads from a server that sends one chunk in each response, and aborts all before `abort_count`.
    fn download_chunks(
        chunks: &[String],
        abort_count: usize,
        directory: &Path,
    ) -> anyhow::Result<usize> {
        let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let (url, chunks) = (format!("http://{}", listener.local_addr().unwrap()), chunks.to_vec());
        std::thread::spawn(move || {
            for (index, (chunk, stream)) in chunks.iter().zip(listener.incoming()).enumerate() {
                let mut stream = stream.unwrap();
                BufReader::new(&stream).lines().map_while(Result::ok).find(String::is_empty);
                let head = "HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n";
                let end = if index < abort_count { "" } else { "0\r\n\r\n" };
                if !chunk.is_empty() {
                    write!(stream, "{head}{:x}\r\n{chunk}\r\n{end}", chunk.len()).unwrap();
                }
            }
        });
        let send_request = || ureq::get(&url).config().proxy(None).build().call();
        download_events(|| Ok(send_request()?.into_body().into_reader()), directory)
    }

    #[test]
    fn aborted_download_keeps_its_events_and_is_repeated() {
        let directory = tempfile::tempdir().unwrap();
        let chunks =
            [String::new(), format_events(&[(1, 10)]) + "{\"id\":", format_events(&[(3, 11)])];
        download_chunks(&chunks, 2, directory.path()).unwrap();
        let chunks = [(4, 12), (5, 13), (5, 13)].map(|key| format_events(&[key]));
        download_chunks(&chunks, 3, directory.path()).unwrap_err();
        assert_eq!(
            std::fs::read_to_string(directory.path().join(EVENT_FILE)).unwrap(),
            format_events(&[(1, 10), (3, 11), (4, 12), (5, 13)])
        );
    }

    #[test]
    fn damaged_line_is_taken_from_the_gateway_again_or_removed() {
        let directory = tempfile::tempdir().unwrap();
        let merge = |keys| merge_text(&format_events(keys), directory.path()).unwrap();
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
        let merge = || merge_text(&feed, directory.path()).unwrap();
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
        let merge = |feed: &str| merge_text(feed, directory.path());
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
