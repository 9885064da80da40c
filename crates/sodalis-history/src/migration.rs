//! Converts the stores of 0.2.0 and 0.3.0, in one transaction. Their event log becomes the database,
//! and takes in their address history, own reports and sent bans.

use anyhow::{Result, bail};
use ipnet::IpNet;
use jiff::Timestamp;
use redb::{ReadTransaction, ReadableDatabase, ReadableTable, TableDefinition, WriteTransaction};
use sodalis_blocklist::SentBan;
use sodalis_host::{Disk, ignore_not_found, is_database_corruption};
use sodalis_protocol::{Digest, Epoch};
use sodalis_sketch::{FlagSet, Kind, Service, Vector};

use crate::addresses::{SegmentWriter, StoredEvidence};
use crate::tables::{
    ALL_TABLES, CACHE_BYTES, EPOCHS_KEY, FORMAT_KEY, FORMAT_VERSION, METADATA, MISSING_EPOCHS_KEY,
    decode_rows, write_metadata, write_sequence,
};
use crate::withdrawn_bans::write_withdrawn_bans;
use crate::{ReleaseCounts, events, own_reports};

const HISTORY_FILE: &str = "history-v1.redb";
const OWN_REPORTS_FILE: &str = "own-reports-v1";
const DECISIONS_FILE: &str = "decisions-v1";
/// Starts format 2 of [`DECISIONS_FILE`], and precedes a hash of the rest.
const DECISIONS_FORMAT_LINE: &str = "sodalis decisions 2\n";
/// In [`HISTORY_FILE`], by UTC day and address range: [`HistoryRow`]s in postcard.
const HISTORY_BLOCKS: TableDefinition<(u64, u64), &[u8]> = TableDefinition::new("blocks");

type HistoryRow =
    (IpNet, [Epoch; 2], u32, (u16, u64), (FlagSet<Kind>, FlagSet<Vector>, FlagSet<Service>));

/// Brings a `database` of `format` to [`FORMAT_VERSION`], creates the tables that it lacks, and
/// deletes the files that it has taken in.
pub fn migrate_database(disk: &dyn Disk, database: &redb::Database, format: u32) -> Result<()> {
    let file_names = disk.list_directory("")?;
    let has_file = |name: &&str| file_names.iter().any(|other| other == name);
    if format < FORMAT_VERSION {
        let mut transaction = database.begin_write()?;
        transaction.set_two_phase_commit(true);
        ALL_TABLES.iter().try_for_each(|table| table.create_table(&transaction))?;
        events::convert_format_2(&database.begin_read()?, &transaction)?;
        if has_file(&HISTORY_FILE) {
            import_history(disk, &transaction)?;
        }
        let reports: Vec<own_reports::Row> =
            read_disposable_file(disk, OWN_REPORTS_FILE, decode_rows)?;
        write_sequence(&transaction, own_reports::SEQUENCE_NAME, reports.iter())?;
        let bans = read_disposable_file(disk, DECISIONS_FILE, decode_decisions)?;
        write_withdrawn_bans(&transaction, &bans, 0, Timestamp::UNIX_EPOCH)?;
        write_metadata(&transaction, FORMAT_KEY, &FORMAT_VERSION)?;
        transaction.commit()?;
    }
    let snapshot = database.begin_read()?;
    if !ALL_TABLES.iter().all(|table| table.exists_in(&snapshot)) {
        let mut transaction = database.begin_write()?;
        transaction.set_two_phase_commit(true);
        ALL_TABLES.iter().try_for_each(|table| table.create_table(&transaction))?;
        transaction.commit()?;
    }
    let mut imported_files =
        [HISTORY_FILE, OWN_REPORTS_FILE, DECISIONS_FILE].into_iter().filter(has_file);
    Ok(imported_files.try_for_each(|name| disk.remove_file(name))?)
}

/// An absent or damaged file has no rows, as in the release that wrote it.
fn read_disposable_file<T>(
    disk: &dyn Disk,
    name: &str,
    decode: fn(&[u8]) -> Result<Vec<T>>,
) -> Result<Vec<T>> {
    let rows =
        ignore_not_found(disk.read_file(name))?.map_or(Ok(Vec::new()), |bytes| decode(&bytes));
    Ok(rows.inspect_err(|error| tracing::warn!("{name} is damaged: {error}")).unwrap_or_default())
}

fn decode_decisions(file: &[u8]) -> Result<Vec<SentBan>> {
    let bytes =
        match file.strip_prefix(DECISIONS_FORMAT_LINE.as_bytes()).map(<[u8]>::split_first_chunk) {
            None => file,
            Some(Some((hash, bytes)))
                if *hash == Digest::hash_bytes(DECISIONS_FORMAT_LINE, bytes).0 =>
            {
                bytes
            }
            _ => bail!("the hash does not match the contents"),
        };
    // The prefix, its last change and that change's time, a flood flag, and two expiries.
    let rows: Vec<(IpNet, u8, i64, bool, i64, i64)> = sodalis_protocol::rpc::decode_value(bytes)?;
    Ok(rows
        .into_iter()
        .map(|(prefix, .., expiry_second)| SentBan { prefix, expiry_second })
        .collect())
}

fn import_history(disk: &dyn Disk, transaction: &WriteTransaction) -> Result<()> {
    let mut builder = redb::Builder::new();
    builder.set_cache_size(CACHE_BYTES).set_check_integrity_on_open(true);
    match disk.open_database(HISTORY_FILE, &builder).map_err(redb::Error::from) {
        Err(error) if is_database_corruption(&error) => {
            tracing::error!(%error, "{HISTORY_FILE} is corrupt; the history is rebuilt from the ledger");
            Ok(())
        }
        database => copy_history(&database?.begin_read()?, transaction),
    }
}

/// Each day becomes one segment.
fn copy_history(source: &ReadTransaction, transaction: &WriteTransaction) -> Result<()> {
    let blocks = match source.open_table(HISTORY_BLOCKS) {
        Err(redb::TableError::TableDoesNotExist(_)) => return Ok(()),
        blocks => blocks?,
    };
    for name in [EPOCHS_KEY, MISSING_EPOCHS_KEY] {
        if let Some(value) = ReadableTable::get(&source.open_table(METADATA)?, name)? {
            transaction.open_table(METADATA)?.insert(name, value.value())?;
        }
    }
    let mut next_day = 0;
    while let Some(first_block) = blocks.range((next_day, 0)..)?.next() {
        let day = first_block?.0.value().0;
        let mut writer = SegmentWriter::new(transaction, day, Epoch(0))?;
        for block in blocks.range((day, 0)..(day + 1, 0))? {
            let rows: Vec<HistoryRow> = postcard::from_bytes(block?.1.value())?;
            for (prefix, [first_epoch, last_epoch], epoch_count, (members, packets), flags) in rows
            {
                let flags = [flags.0.to_bits(), flags.1.to_bits(), flags.2.to_bits()];
                let evidence = StoredEvidence(members, packets, flags).into();
                writer.add_row((
                    prefix,
                    ReleaseCounts { first_epoch, last_epoch, epoch_count, evidence },
                ))?;
            }
        }
        writer.finish_block()?;
        next_day = day + 1;
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn decisions_of_both_formats_are_read_and_any_inverted_bit_is_refused() {
        let (prefix, time): (IpNet, i64) = ("45.1.2.3/32".parse().unwrap(), 1_800_000_000);
        let bytes = postcard::to_stdvec(&vec![(prefix, 0_u8, time, false, time + 300, time + 600)])
            .unwrap();
        let hash = Digest::hash_bytes(DECISIONS_FORMAT_LINE, &bytes);
        let file = [DECISIONS_FORMAT_LINE.as_bytes(), &hash.0, &bytes].concat();
        for file in [&bytes, &file] {
            assert_eq!(
                decode_decisions(file).unwrap(),
                [SentBan { prefix, expiry_second: time + 600 }]
            );
        }
        for bit_index in 0..8 * file.len() {
            let mut damaged = file.clone();
            damaged[bit_index / 8] ^= 1 << (bit_index % 8);
            assert!(decode_decisions(&damaged).is_err(), "bit_index={bit_index}");
        }
    }
}
