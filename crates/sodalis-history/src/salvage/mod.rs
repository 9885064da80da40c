//! Builds a consistent database from the intact pages of a corrupt one.

mod pages;

use std::ops::Range;
use std::time::Duration;

use anyhow::Result;
use jiff::Timestamp;
use redb::{ReadableDatabase, Value, WriteTransaction};
use sodalis_host::{Disk, ignore_not_found};
use sodalis_protocol::Epoch;
use sodalis_protocol::config::Timing;

pub(crate) use self::pages::FixedWidths;
use self::pages::{DamagedFile, TableDirectory};
use crate::addresses::{
    find_day_start, find_first_replaceable_epoch, find_release_end, truncate_history,
};
use crate::database::{COMMIT_COUNT_KEY, PATH};
use crate::events::rebuild_event_log;
use crate::tables::{
    ADDRESS_BLOCKS, ALL_TABLES, CACHE_BYTES, CREATION_TIME_KEY, FORMAT_KEY, FORMAT_VERSION,
    METADATA, TrendKey, UntypedTable, write_metadata,
};
use crate::trends::{is_among_epoch_totals, repair_totals};

/// The complete result of [`salvage_database`].
pub(crate) const SALVAGED_PATH: &str = "events-v1.redb.salvaged";
const TEMPORARY_PATH: &str = "events-v1.redb.tmp";

/// The keys before and after lost rows. `None` is an end of the table.
pub(crate) type Gap<K> = [Option<K>; 2];

/// Writes [`SALVAGED_PATH`] from the corrupt [`PATH`], unless that has no tables of this format.
pub(crate) fn salvage_database(
    disk: &dyn Disk,
    timing: Timing,
    retention: Duration,
    ledger_epochs: Range<Epoch>,
) -> Result<()> {
    let file = DamagedFile::open_on_disk(disk, PATH)?;
    let Some(directory) = select_directory(&file)? else { return Ok(()) };
    let has_current_format = match read_number(&file, &directory, FORMAT_KEY)? {
        Some(format) => format == u64::from(FORMAT_VERSION),
        None => directory.contains_table(&ADDRESS_BLOCKS),
    };
    if !has_current_format {
        return Ok(());
    }
    ignore_not_found(disk.remove_file(TEMPORARY_PATH))?;
    let fill_file = || {
        let database =
            disk.open_database(TEMPORARY_PATH, redb::Builder::new().set_cache_size(CACHE_BYTES))?;
        let transaction = database.begin_write()?;
        let mut gaps: [_; ALL_TABLES.len()] = Default::default();
        for (table, gaps) in ALL_TABLES.into_iter().zip(&mut gaps) {
            *gaps = copy_table(&file, &directory, table, &transaction)?;
        }
        transaction.commit()?;
        repair_tables(&database, gaps, timing, retention, ledger_epochs)
    };
    // Frees the space on a full disk. The first error is the one to report.
    fill_file().inspect_err(|_| drop(disk.remove_file(TEMPORARY_PATH)))?;
    disk.rename_file(TEMPORARY_PATH, SALVAGED_PATH)?;
    Ok(disk.sync_path("")?)
}

/// Without the last commit's directory, it takes the one with the most intact tables, and then the newest.
fn select_directory(file: &DamagedFile) -> Result<Option<TableDirectory>> {
    if let Some(directory) = file.read_current_directory()? {
        return Ok(Some(directory));
    }
    let (mut selected, mut best_rank) = (None, (0, None));
    for directory in file.scan_directories() {
        let directory = directory?;
        if !ALL_TABLES.into_iter().any(|table| directory.contains_table(table)) {
            continue;
        }
        let mut table_count = 0;
        for table in ALL_TABLES {
            table_count += u32::from(file.has_intact_root(&directory, table)?);
        }
        let rank = (table_count, read_number(file, &directory, COMMIT_COUNT_KEY)?);
        if rank > best_rank {
            (selected, best_rank) = (Some(directory), rank);
        }
    }
    Ok(selected)
}

/// Returns the value of `name` in the metadata. An absent one is 0, and one that may be lost is `None`.
fn read_number(file: &DamagedFile, directory: &TableDirectory, name: &str) -> Result<Option<u64>> {
    let (mut number, mut has_gap) = (None, false);
    file.visit_table(directory, &METADATA, &mut |row| {
        match row {
            Some([key, value]) if key == name.as_bytes() => number = serde_json::from_slice(value)?,
            row => has_gap |= row.is_none(),
        }
        Ok(())
    })?;
    Ok(number.or((!has_gap).then_some(0)))
}

fn copy_table(
    file: &DamagedFile,
    directory: &TableDirectory,
    table: &dyn UntypedTable,
    transaction: &WriteTransaction,
) -> Result<Vec<Gap<Vec<u8>>>> {
    table.create_table(transaction)?;
    let (mut gaps, mut last_key, mut row_count) = (Vec::<Gap<_>>::new(), None, 0_u64);
    file.visit_table(directory, table, &mut |row| {
        match (row, gaps.last_mut()) {
            (Some([key, _]), Some([_, next_key @ None])) => *next_key = Some(key.to_vec()),
            (Some(_), _) | (None, Some([_, None])) => {}
            (None, _) => gaps.push([last_key.take(), None]),
        }
        row.map_or(Ok(()), |row| {
            (last_key, row_count) = (Some(row[0].to_vec()), row_count + 1);
            table.insert_row(transaction, row)
        })
    })?;
    if !gaps.is_empty() {
        let (name, gap_count) = (table.get_name(), gaps.len());
        tracing::error!(row_count, gap_count, "table {name} of {PATH} has lost rows");
    }
    Ok(gaps)
}

/// Removes or derives again what depends on the lost rows. `gaps` is in the order of [`ALL_TABLES`].
fn repair_tables(
    database: &redb::Database,
    gaps: [Vec<Gap<Vec<u8>>>; ALL_TABLES.len()],
    timing: Timing,
    retention: Duration,
    ledger_epochs: Range<Epoch>,
) -> Result<()> {
    // A recorded loss makes the bans and the MISP feed consult the address history.
    let [metadata, mut sequences, batches, compacted_batches, _bans, addresses, trends, _as_names] =
        gaps;
    sequences.retain(|gap| !is_among_epoch_totals(gap));
    let mut transaction = database.begin_write()?;
    transaction.set_two_phase_commit(true);
    if [&metadata, &sequences, &batches, &compacted_batches].iter().any(|gaps| !gaps.is_empty()) {
        let has_inner_gap =
            !compacted_batches.is_empty() || batches.iter().any(|[_, next]| next.is_some());
        rebuild_event_log(&database.begin_read()?, &transaction, has_inner_gap)?;
    }
    let decode_gap = |gap: Gap<Vec<u8>>| gap.map(|key| Some(TrendKey::from_bytes(&key?)));
    let trend_gaps = Vec::from_iter(trends.into_iter().map(decode_gap));
    let has_metadata = metadata.is_empty();
    // Without the last segment, the stored rows may include any epoch that the ledger has.
    let has_last_segment = addresses.last().is_none_or(|[_, next_key]| next_key.is_some());
    let stored_end = match has_last_segment {
        true => find_release_end(&database.begin_read()?)?.max(ledger_epochs.start),
        false => ledger_epochs.end,
    };
    let replaceable_epochs =
        find_first_replaceable_epoch(&transaction, &(ledger_epochs.start..stored_end))?..stored_end;
    let trend_epoch = repair_totals(
        &transaction,
        &trend_gaps,
        has_metadata,
        timing,
        retention,
        &replaceable_epochs,
    )?;
    let address_epoch = addresses.first().map(|[previous_key, _]| {
        Epoch(previous_key.as_ref().map_or(0, |key| <(u64, u64, u128)>::from_bytes(key).1))
    });
    let metadata_epoch = (!has_metadata).then_some(Epoch(0));
    // The ledger supplies both the history and the trends from the history's end.
    let lost_epoch = metadata_epoch.or(address_epoch);
    if let Some(epoch) = [trend_epoch, lost_epoch].into_iter().flatten().min() {
        let day_start = find_day_start(epoch, timing);
        let end_epoch = day_start.max(replaceable_epochs.start);
        truncate_history(
            &database.begin_read()?,
            &transaction,
            end_epoch,
            lost_epoch.filter(|_| end_epoch > day_start),
            timing,
        )?;
    }
    write_metadata(&transaction, FORMAT_KEY, &FORMAT_VERSION)?;
    // Like a restored file, it may lack the last commits, and readers of the old one start again.
    write_metadata(&transaction, CREATION_TIME_KEY, &Timestamp::MIN)?;
    write_metadata(&transaction, COMMIT_COUNT_KEY, &0)?;
    Ok(transaction.commit()?)
}
