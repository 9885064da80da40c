//! The files of the scan window: a snapshot, and one numbered file with the compressed changes of each later save.
//!
//! Each file is a hash and a body. The hash of a file of changes also covers the previous file's hash. A
//! reader stops at the first file that does not continue this chain, such as one that a crash has torn, or one
//! that belongs to an older snapshot.

use std::io;

use anyhow::Context;
use postcard::experimental::serialized_size;
use serde::Serialize;
use sodalis_detect::SavedWindow;
use sodalis_host::{Disk, ignore_not_found, write_durably};
use sodalis_protocol::Digest;
use sodalis_protocol::rpc::decode_value;

pub(super) const SNAPSHOT_PATH: &str = "scan-window-v1";
const CHANGES_DIRECTORY: &str = "scan-window-changes";
const HASH_CONTEXT: &str = "sodalis scan window v1";
const CHAIN_CONTEXT: &str = "sodalis scan window changes v1";
/// A new snapshot is due when the changes have this many bytes, or [`MAX_CHANGE_COUNT`] files. Both
/// bound the time of a start.
const MAX_CHANGE_BYTES: usize = 128 << 20;
const MAX_CHANGE_COUNT: usize = 120;
/// The flood state is saved as often as this many bytes for each save allow.
const FLOOD_BYTES_PER_SAVE: usize = 128 << 10;
/// Whatever its size, it is part of one in this many saves.
const MAX_FLOOD_SAVE_INTERVAL: usize = 30;
const ZSTD_LEVEL: i32 = 1;

/// A file that is ready to be written.
pub(super) struct EncodedFile {
    /// 0 for the snapshot.
    number: usize,
    hash: Digest,
    body: Vec<u8>,
}

/// What the files hold after a successful write.
pub(super) struct LogState {
    window: SavedWindow,
    last_number: usize,
    last_hash: Digest,
    /// The number of the last file that has the flood state.
    flood_number: usize,
    /// The bytes of changes that may still precede the next snapshot.
    remaining_bytes: usize,
}

/// Returns the file that saves `window` after `previous`, and the state once that is written. With `is_final`,
/// the file has the flood state whatever its size.
pub(super) fn encode_window(
    mut window: SavedWindow,
    previous: Option<LogState>,
    is_final: bool,
) -> (EncodedFile, LogState) {
    let Some(previous) =
        previous.filter(|it| it.remaining_bytes > 0 && it.last_number < MAX_CHANGE_COUNT)
    else {
        let body = encode_body(&window);
        let (hash, remaining_bytes) = (hash_body(None, &body), MAX_CHANGE_BYTES);
        let state =
            LogState { window, last_number: 0, last_hash: hash, flood_number: 0, remaining_bytes };
        return (EncodedFile { number: 0, hash, body }, state);
    };
    let number = previous.last_number + 1;
    let flood_interval =
        serialized_size(window.get_flood_state()).unwrap_or(0).div_ceil(FLOOD_BYTES_PER_SAVE);
    let includes_floods =
        is_final || number - previous.flood_number >= flood_interval.min(MAX_FLOOD_SAVE_INTERVAL);
    let changes = encode_body(&window.take_changes(&previous.window, includes_floods));
    let body = zstd::bulk::compress(&changes, ZSTD_LEVEL).expect("the level is valid");
    let hash = hash_body(Some(previous.last_hash), &body);
    let state = LogState {
        window,
        last_number: number,
        last_hash: hash,
        flood_number: if includes_floods { number } else { previous.flood_number },
        remaining_bytes: previous.remaining_bytes.saturating_sub(body.len()),
    };
    (EncodedFile { number, hash, body }, state)
}

/// Allocates the exact size. A vector that doubles would take up to three times that of a full window.
fn encode_body(value: &impl Serialize) -> Vec<u8> {
    serialized_size(value)
        .and_then(|byte_count| postcard::to_extend(value, Vec::with_capacity(byte_count)))
        .expect("a window has no fallible serializer")
}

fn hash_body(previous_hash: Option<Digest>, body: &[u8]) -> Digest {
    let hash = Digest::hash_bytes(HASH_CONTEXT, body);
    previous_hash
        .map_or(hash, |previous| Digest::hash_bytes(CHAIN_CONTEXT, &[previous.0, hash.0].concat()))
}

fn get_changes_path(number: usize) -> String {
    format!("{CHANGES_DIRECTORY}/{number:03}")
}

impl EncodedFile {
    pub fn write_to_disk(&self, disk: &dyn Disk) -> io::Result<()> {
        let parts: [&[u8]; 2] = [&self.hash.0, &self.body];
        if self.number > 0 {
            return write_durably(disk, &get_changes_path(self.number), &parts);
        }
        write_durably(disk, SNAPSHOT_PATH, &parts)?;
        disk.create_directory(CHANGES_DIRECTORY)?;
        let names = disk.list_directory(CHANGES_DIRECTORY)?;
        names.iter().try_for_each(|name| disk.remove_file(&format!("{CHANGES_DIRECTORY}/{name}")))
    }
}

/// Returns the snapshot, followed by the files of changes up to the first that cannot be read.
pub(super) fn read_files(disk: &dyn Disk) -> io::Result<Option<Vec<Vec<u8>>>> {
    let changes =
        (1..=MAX_CHANGE_COUNT).map_while(|number| disk.read_file(&get_changes_path(number)).ok());
    let snapshot = ignore_not_found(disk.read_file(SNAPSHOT_PATH))?;
    Ok(snapshot.map(|snapshot| [snapshot].into_iter().chain(changes).collect()))
}

/// Returns the window of the last intact save in the result of [`read_files`].
pub(super) fn decode_files(files: Vec<Vec<u8>>) -> anyhow::Result<SavedWindow> {
    let (mut window, mut last_hash) = (None::<SavedWindow>, None);
    for (number, file) in files.into_iter().enumerate() {
        let parts =
            file.split_first_chunk().filter(|(hash, body)| hash_body(last_hash, body).0 == **hash);
        let Some((&hash, body)) = parts else {
            tracing::warn!(number, "ignoring the scan window's files from this number on");
            break;
        };
        match &mut window {
            None => window = Some(decode_value(body)?),
            Some(window) => window.apply_changes(decode_value(&zstd::decode_all(body)?)?),
        }
        last_hash = Some(Digest(hash));
    }
    window.context("the file is truncated or corrupt")
}
