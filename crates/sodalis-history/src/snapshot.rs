//! Copies the database of a running gateway into a backup.
//!
//! The stream is the format version, the rows, and [`END_MARKER`]. A row is its table's index, and
//! then its key and its value, each after its length. Every number is a little-endian `u32`.

use std::io::{self, Read, Write};

use anyhow::{Context, Result, ensure};
use jiff::Timestamp;
use redb::ReadTransaction;
use sodalis_host::{Disk, ignore_not_found};

use crate::saved_snapshot::{PreviousSnapshot, REPLACED_SNAPSHOT_DIRECTORY, merge_saved_snapshot};
use crate::tables::{ALL_TABLES, CACHE_BYTES, CREATION_TIME_KEY, FORMAT_VERSION, write_metadata};

/// In a backup. A gateway that starts without a database takes this file for it.
pub const SNAPSHOT_FILE: &str = "snapshot.redb";
const TEMPORARY_FILE: &str = "snapshot.redb.tmp";
const END_MARKER: u32 = u32::MAX;

/// The inner error is that of `output`, which is no reason to open the database again.
pub(crate) fn write_snapshot(
    snapshot: &ReadTransaction,
    output: &mut impl Write,
) -> Result<Result<()>> {
    let mut write_tables = || {
        output.write_all(&FORMAT_VERSION.to_le_bytes())?;
        for (table, index) in ALL_TABLES.into_iter().zip(0_u32..) {
            table.visit_rows(snapshot, &mut |row| {
                output.write_all(&index.to_le_bytes())?;
                row.into_iter().try_for_each(|bytes| {
                    output.write_all(&u32::try_from(bytes.len())?.to_le_bytes())?;
                    Ok(output.write_all(bytes)?)
                })
            })?;
        }
        output.write_all(&END_MARKER.to_le_bytes())?;
        anyhow::Ok(output.flush()?)
    };
    match write_tables() {
        Err(error) if !error.is::<io::Error>() => Err(error),
        result => Ok(result),
    }
}

/// Replaces [`SNAPSHOT_FILE`] on `disk` by the stream `input`, unless that is incomplete or older.
pub fn save_snapshot(input: impl Read, disk: &dyn Disk) -> Result<PreviousSnapshot> {
    ignore_not_found(disk.remove_file(TEMPORARY_FILE))?;
    let previous = fill_temporary_file(io::BufReader::new(input), disk)
        .and_then(|database| merge_saved_snapshot(disk, &database))
        // Frees the space on a full disk. The first error is the one to report.
        .inspect_err(|_| drop(disk.remove_file(TEMPORARY_FILE)))?;
    if previous == PreviousSnapshot::Moved {
        let path = format!("{REPLACED_SNAPSHOT_DIRECTORY}/{}.redb", Timestamp::now());
        disk.create_directory(REPLACED_SNAPSHOT_DIRECTORY)?;
        disk.rename_file(SNAPSHOT_FILE, &path)?;
        disk.sync_path(REPLACED_SNAPSHOT_DIRECTORY)?;
    }
    match previous {
        PreviousSnapshot::Kept => disk.remove_file(TEMPORARY_FILE)?,
        _ => disk.rename_file(TEMPORARY_FILE, SNAPSHOT_FILE)?,
    }
    disk.sync_path("")?;
    Ok(previous)
}

fn fill_temporary_file(mut input: impl Read, disk: &dyn Disk) -> Result<redb::Database> {
    let format = read_number(&mut input)?;
    ensure!(
        format == FORMAT_VERSION,
        "the snapshot has format {format}, expected {FORMAT_VERSION}"
    );
    let database =
        disk.open_database(TEMPORARY_FILE, redb::Builder::new().set_cache_size(CACHE_BYTES))?;
    let mut transaction = database.begin_write()?;
    transaction.set_two_phase_commit(true);
    ALL_TABLES.iter().try_for_each(|table| table.create_table(&transaction))?;
    while let index = read_number(&mut input)?
        && index != END_MARKER
    {
        let table = *ALL_TABLES.get(index as usize).context("the snapshot has an unknown table")?;
        let (key, value) = (read_field(&mut input)?, read_field(&mut input)?);
        table
            .insert_row(&transaction, [&key, &value])
            .context("cannot store a row of the snapshot")?;
    }
    // The gateway continues after the snapshot, so a restored one has lost events.
    write_metadata(&transaction, CREATION_TIME_KEY, &Timestamp::MIN)?;
    transaction.commit()?;
    Ok(database)
}

fn read_number(input: &mut impl Read) -> Result<u32> {
    let mut bytes = [0; 4];
    input.read_exact(&mut bytes).context("the snapshot ends early")?;
    Ok(u32::from_le_bytes(bytes))
}

/// Allocates only what arrives, whatever length the field declares.
fn read_field(input: &mut impl Read) -> Result<Vec<u8>> {
    let (length, mut bytes) = (read_number(input)?, Vec::new());
    input.take(length.into()).read_to_end(&mut bytes).context("the snapshot ends early")?;
    ensure!(bytes.len() == length as usize, "the snapshot ends within a field of {length} bytes");
    Ok(bytes)
}
