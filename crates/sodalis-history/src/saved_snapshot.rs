//! Decides what becomes of a backup's snapshot when the next one arrives. A gateway that has lost
//! its database has less than the backup.

use anyhow::{Result, ensure};
use redb::{ReadTransaction, ReadableDatabase, WriteTransaction};
use sodalis_host::{Disk, is_database_corruption};

use crate::SNAPSHOT_FILE;
use crate::events::read_progress;
use crate::tables::{CACHE_BYTES, FORMAT_KEY, FORMAT_VERSION, METADATA, read_metadata};
use crate::trends::{merge_totals, read_end_epoch};

/// Has each snapshot of a database that the gateway has since lost.
pub const REPLACED_SNAPSHOT_DIRECTORY: &str = "replaced-snapshots";

/// What has become of the snapshot that the backup had.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum PreviousSnapshot {
    /// There was none, or the new one continues it.
    Superseded,
    /// It is in [`REPLACED_SNAPSHOT_DIRECTORY`]. The new one has its trends, unless it was damaged.
    Moved,
    /// It stays in place, because the gateway's database is behind it.
    Kept,
}

/// Adds to `database` the trends that only [`SNAPSHOT_FILE`] on `disk` has.
pub(crate) fn merge_saved_snapshot(
    disk: &dyn Disk,
    database: &redb::Database,
) -> Result<PreviousSnapshot> {
    if !disk.list_directory("")?.iter().any(|name| name == SNAPSHOT_FILE) {
        return Ok(PreviousSnapshot::Superseded);
    }
    let mut builder = redb::Builder::new();
    builder.set_cache_size(CACHE_BYTES).set_check_integrity_on_open(true);
    let saved_database = match disk.open_database(SNAPSHOT_FILE, &builder).map_err(Into::into) {
        Err(error) if is_database_corruption(&error) => return Ok(PreviousSnapshot::Moved),
        result => result?,
    };
    let saved = saved_database.begin_read()?;
    if saved.open_table(METADATA).is_err() {
        return Ok(PreviousSnapshot::Moved);
    }
    let format: u32 = read_metadata(&saved, FORMAT_KEY)?;
    ensure!(format <= FORMAT_VERSION, "{SNAPSHOT_FILE} has format {format} of a later release");
    let mut transaction = database.begin_write()?;
    transaction.set_two_phase_commit(true);
    let outcome = merge_tables(&saved, &database.begin_read()?, &transaction)?;
    transaction.commit()?;
    Ok(outcome)
}

fn merge_tables(
    saved: &ReadTransaction,
    received: &ReadTransaction,
    transaction: &WriteTransaction,
) -> Result<PreviousSnapshot> {
    let read_end = |snapshot: &ReadTransaction| read_end_epoch(&snapshot.open_table(METADATA)?);
    if read_end(received)? < read_end(saved)? {
        return Ok(PreviousSnapshot::Kept);
    }
    merge_totals(saved, transaction)?;
    let (saved, received) = (read_progress(saved)?, read_progress(received)?);
    let is_continued = received.loss_id == saved.loss_id && received.last_id >= saved.last_id;
    Ok(if is_continued { PreviousSnapshot::Superseded } else { PreviousSnapshot::Moved })
}
