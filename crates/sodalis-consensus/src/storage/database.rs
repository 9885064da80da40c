//! The redb file. Every function here blocks.

use std::io;

use openraft::EntryPayload;
use redb::{ReadableTable, TableDefinition, WriteTransaction};
use serde::de::DeserializeOwned;
use sodalis_base::rpc::{DecodeError, decode_value, encode_message, encode_value};
use sodalis_host::Disk;

use super::contents::{Change, Contents};
use crate::StateMachine;
use crate::types::{Entry, Snapshot};

const DIRECTORY: &str = "raft";
pub(super) const DATABASE_PATH: &str = "raft/log-v1.redb";
pub(super) const CORRUPT_DATABASE_PATH: &str = "raft/log-v1.redb.corrupt";
const CACHE_BYTES: usize = 8 << 20;

const ENTRIES: TableDefinition<u64, &[u8]> = TableDefinition::new("entries");
const METADATA: TableDefinition<&str, &[u8]> = TableDefinition::new("metadata");
/// The version of the records and the snapshot, which are extensible messages from format 3 on.
/// A database without `FORMAT_KEY` has format 1.
const FORMAT: u32 = 3;
const FORMAT_KEY: &str = "format";
const VOTE_KEY: &str = "vote";
const PURGED_KEY: &str = "last_purged_log_id";
const SNAPSHOT_KEY: &str = "snapshot";

pub struct Database(redb::Database);

impl Database {
    /// Opens or creates the database and reads all of it. A corrupt file is renamed, which leaves
    /// an empty database.
    pub fn open_on_disk<S: StateMachine>(disk: &dyn Disk) -> io::Result<(Self, Contents)> {
        disk.create_directory(DIRECTORY)?;
        let result = match Self::load_contents::<S>(disk) {
            Err(error) if sodalis_host::is_database_corruption(&error) => {
                tracing::error!(%error, "{DATABASE_PATH} is corrupt; moving it to {CORRUPT_DATABASE_PATH}");
                disk.rename_file(DATABASE_PATH, CORRUPT_DATABASE_PATH)?;
                Self::load_contents::<S>(disk)
            }
            result => result,
        };
        result.map_err(|error| io::Error::other(format!("cannot open {DATABASE_PATH}: {error}")))
    }

    fn load_contents<S: StateMachine>(disk: &dyn Disk) -> Result<(Self, Contents), redb::Error> {
        let mut builder = redb::Builder::new();
        // Without the integrity check, redb panics when it reads a damaged page.
        builder.set_cache_size(CACHE_BYTES).set_check_integrity_on_open(true);
        let database = disk.open_database(DATABASE_PATH, &builder)?;

        // The commit proves that the disk is writable before the node takes part again.
        let transaction = database.begin_write()?;
        upgrade_format::<S>(&transaction)?;
        let mut contents = Contents::default();
        for row in transaction.open_table(ENTRIES)?.iter()? {
            let (index, entry) = row?;
            contents.entries.insert(index.value(), decode_row(entry.value())?);
        }
        let metadata = transaction.open_table(METADATA)?;
        contents.vote = read_metadata(&metadata, VOTE_KEY)?;
        contents.last_purged_log_id = read_metadata(&metadata, PURGED_KEY)?;
        contents.snapshot = read_metadata(&metadata, SNAPSHOT_KEY)?;
        drop(metadata);
        transaction.commit()?;
        Ok((Self(database), contents))
    }

    /// Persists `changes` atomically, with one fsync.
    pub fn write_changes(&self, changes: &[Change]) -> Result<(), redb::Error> {
        let transaction = self.0.begin_write()?;
        let mut entries = transaction.open_table(ENTRIES)?;
        let mut metadata = transaction.open_table(METADATA)?;
        for change in changes {
            match change {
                Change::SaveVote(vote) => {
                    metadata.insert(VOTE_KEY, encode_value(vote).as_slice())?;
                }
                Change::Append(new_entries) => {
                    for entry in new_entries {
                        entries.insert(entry.log_id.index, encode_value(entry).as_slice())?;
                    }
                }
                Change::Truncate(index) => entries.retain_in(*index.., |_, _| false)?,
                Change::Purge(log_id) => {
                    entries.retain_in(..=log_id.index, |_, _| false)?;
                    metadata.insert(PURGED_KEY, encode_value(log_id).as_slice())?;
                }
                Change::SaveSnapshot(snapshot) => {
                    metadata.insert(SNAPSHOT_KEY, encode_value(snapshot).as_slice())?;
                }
                Change::Clear => {
                    entries.retain(|_, _| false)?;
                    metadata.retain(|key, _| key == FORMAT_KEY)?;
                }
            }
        }
        drop((entries, metadata));
        Ok(transaction.commit()?)
    }
}

/// Converts the log and the snapshot within `transaction`, so a crash leaves one format whole.
fn upgrade_format<S: StateMachine>(transaction: &WriteTransaction) -> Result<(), redb::Error> {
    let mut metadata = transaction.open_table(METADATA)?;
    let format = read_metadata(&metadata, FORMAT_KEY)?.unwrap_or(1);
    match format {
        1..FORMAT => {}
        FORMAT => return Ok(()),
        _ => {
            let message = format!("its format is {format}, but this release reads 1 to {FORMAT}");
            return Err(io::Error::other(message).into());
        }
    }
    let mut entries = transaction.open_table(ENTRIES)?;
    let rows = entries.iter()?.map(|row| decode_row(row?.1.value()));
    for mut entry in rows.collect::<Result<Vec<Entry>, _>>()? {
        if let EntryPayload::Normal(encoded) = &mut entry.payload {
            let records =
                S::decode_old_records(format, &encoded.0).map_err(convert_decode_error)?;
            encoded.0 = encode_message(&records).into();
            entries.insert(entry.log_id.index, encode_value(&entry).as_slice())?;
        }
    }
    if let Some(mut snapshot) = read_metadata::<Snapshot>(&metadata, SNAPSHOT_KEY)? {
        let state = S::decode_old_state(format, &snapshot.state).map_err(convert_decode_error)?;
        snapshot.state = encode_message(&state).into();
        metadata.insert(SNAPSHOT_KEY, encode_value(&snapshot).as_slice())?;
    }
    metadata.insert(FORMAT_KEY, encode_value(&FORMAT).as_slice())?;
    Ok(())
}

fn read_metadata<T: DeserializeOwned>(
    table: &redb::Table<&str, &[u8]>,
    key: &str,
) -> Result<Option<T>, redb::Error> {
    table.get(key)?.map(|row| decode_row(row.value())).transpose()
}

fn decode_row<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, redb::Error> {
    decode_value(bytes).map_err(convert_decode_error)
}

fn convert_decode_error(error: DecodeError) -> redb::Error {
    redb::Error::Corrupted(error.to_string())
}
