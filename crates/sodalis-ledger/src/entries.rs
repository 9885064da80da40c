//! The database of entries. Every function blocks on the disk, and none checks the chain.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::io;
use std::ops::Range;

use redb::{
    Database, ReadableDatabase, ReadableTable, ReadableTableMetadata, TableDefinition,
    WriteTransaction,
};
use sodalis_host::{Disk, ignore_not_found};
use sodalis_protocol::ledger::Entry;
use sodalis_protocol::rpc::{decode_value, encode_value};
use sodalis_protocol::{Consortium, Digest, Epoch};

use crate::LedgerError;

pub(crate) const DATABASE_PATH: &str = "ledger/entries.redb";
const CORRUPT_DATABASE_PATH: &str = "ledger/entries.redb.corrupt";
const FORMAT: u32 = 1;
const CACHE_BYTES: usize = 8 << 20;

/// One row: the format, and the consortium's fingerprint.
const IDENTITY: TableDefinition<u32, [u8; 32]> = TableDefinition::new("identity");
const ENTRIES: TableDefinition<u64, &[u8]> = TableDefinition::new("entries");
/// The body hash of each published entry, so that a start does not decode every entry.
const BODY_HASHES: TableDefinition<u64, [u8; 32]> = TableDefinition::new("body_hashes");
/// The text of the configuration history by its newest version, once that is a recorded one. It is
/// written with the entries, so a ledger never opens without a version that precedes its head.
const HISTORY: TableDefinition<u32, &str> = TableDefinition::new("history");

pub(crate) struct EntryStore {
    database: Database,
    /// The entries before this epoch are those that [`Self::remove_entries_before`] has kept.
    first_unpruned_epoch: Cell<Epoch>,
}

/// What a ledger keeps in memory about its stored entries.
pub(crate) struct StoreSummary {
    pub last_entry: Option<Entry>,
    pub body_hashes: BTreeMap<Epoch, Digest>,
    pub history: Option<Consortium>,
}

impl EntryStore {
    /// Opens the database. A corrupt one is renamed, and replaced by an empty one.
    pub fn open_on_disk(
        disk: &dyn Disk,
        fingerprint: Digest,
    ) -> Result<(Self, StoreSummary), LedgerError> {
        match Self::open_checked(disk, fingerprint) {
            Err(error) if error.is_corruption() => {
                tracing::error!(%error, "moving the ledger to {CORRUPT_DATABASE_PATH} to refill it");
                disk.rename_file(DATABASE_PATH, CORRUPT_DATABASE_PATH)?;
                Self::open_checked(disk, fingerprint)
            }
            result => result,
        }
    }

    /// Fails for an absent or corrupt database, and leaves it in place.
    pub fn read_summary(disk: &dyn Disk, fingerprint: Digest) -> Result<StoreSummary, LedgerError> {
        Ok(Self::open_existing(disk, fingerprint)?.1)
    }

    /// Returns the newest published entry of a database that no process has open, if it is readable.
    pub fn read_last_published_entry(disk: &dyn Disk, fingerprint: Digest) -> Option<Entry> {
        let (store, summary) = Self::open_existing(disk, fingerprint).ok()?;
        store.read_entries(*summary.body_hashes.last_key_value()?.0, 1, 0).ok()?.pop()
    }

    fn open_existing(
        disk: &dyn Disk,
        fingerprint: Digest,
    ) -> Result<(Self, StoreSummary), LedgerError> {
        if ignore_not_found(disk.read_file_size(DATABASE_PATH))?.unwrap_or(0) == 0 {
            return Err(io::Error::other(format!("{DATABASE_PATH} is absent or empty")).into());
        }
        Self::open_checked(disk, fingerprint)
    }

    fn open_checked(
        disk: &dyn Disk,
        fingerprint: Digest,
    ) -> Result<(Self, StoreSummary), LedgerError> {
        let mut builder = Database::builder();
        builder.set_cache_size(CACHE_BYTES).set_check_integrity_on_open(true);
        let database = disk.open_database(DATABASE_PATH, &builder).map_err(redb::Error::from)?;
        let store = Self { database, first_unpruned_epoch: Cell::default() };
        match store.initialize_tables(fingerprint)? {
            (FORMAT, stored) if stored == fingerprint => {}
            (FORMAT, stored) => {
                return Err(LedgerError::OtherConsortium { stored, configured: fingerprint });
            }
            (format, _) => return Err(LedgerError::UnsupportedFormat(format)),
        }
        let last_entry = store.read_last_record()?.as_deref().map(decode_value).transpose()?;
        let body_hashes = store.read_body_hashes()?;
        let history = store.read_history()?.map(|text| text.parse()).transpose()?;
        Ok((store, StoreSummary { last_entry, body_hashes, history }))
    }

    /// Creates the tables of a new database, and returns the stored format and fingerprint.
    fn initialize_tables(&self, fingerprint: Digest) -> Result<(u32, Digest), redb::Error> {
        match self.database.begin_read()?.open_table(IDENTITY) {
            Ok(identity) => {
                if let Some((format, stored)) = identity.first()? {
                    return Ok((format.value(), Digest(stored.value())));
                }
            }
            Err(redb::TableError::TableDoesNotExist(_)) => {}
            Err(error) => return Err(error.into()),
        }
        self.commit_changes(|transaction| {
            transaction.open_table(ENTRIES)?;
            transaction.open_table(BODY_HASHES)?;
            transaction.open_table(IDENTITY)?.insert(FORMAT, fingerprint.0)?;
            Ok(())
        })?;
        Ok((FORMAT, fingerprint))
    }

    fn read_last_record(&self) -> Result<Option<Vec<u8>>, redb::Error> {
        let entries = self.database.begin_read()?.open_table(ENTRIES)?;
        Ok(entries.last()?.map(|(_, record)| record.value().to_vec()))
    }

    fn read_history(&self) -> Result<Option<String>, redb::Error> {
        match self.database.begin_read()?.open_table(HISTORY) {
            Err(redb::TableError::TableDoesNotExist(_)) => Ok(None),
            table => Ok(table?.last()?.map(|(_, text)| text.value().to_owned())),
        }
    }

    fn read_body_hashes(&self) -> Result<BTreeMap<Epoch, Digest>, redb::Error> {
        let mut body_hashes = BTreeMap::new();
        for row in self.database.begin_read()?.open_table(BODY_HASHES)?.iter()? {
            let (epoch, hash) = row?;
            body_hashes.insert(Epoch(epoch.value()), Digest(hash.value()));
        }
        Ok(body_hashes)
    }

    /// Returns the entries from `first_epoch` on. It stops at `max_count` entries, or after the
    /// entry that brings their encoded size to `max_bytes`.
    pub fn read_entries(
        &self,
        first_epoch: Epoch,
        max_count: usize,
        max_bytes: usize,
    ) -> Result<Vec<Entry>, LedgerError> {
        let read_records = || -> Result<_, redb::Error> {
            let table = self.database.begin_read()?.open_table(ENTRIES)?;
            let (mut records, mut total_bytes) = (Vec::new(), 0);
            for row in table.range(first_epoch.0..)?.take(max_count) {
                let record = row?.1.value().to_vec();
                total_bytes += record.len();
                records.push(record);
                if total_bytes >= max_bytes {
                    break;
                }
            }
            Ok(records)
        };
        read_records()?.iter().map(|record| Ok(decode_value(record)?)).collect()
    }

    /// Returns the ranges of epochs from `first_epoch` on that lack an entry, and precede one.
    pub fn list_gaps(&self, first_epoch: Epoch) -> Result<Vec<Range<Epoch>>, redb::Error> {
        let table = self.database.begin_read()?.open_table(ENTRIES)?;
        let is_contiguous = match (table.first()?, table.last()?) {
            (Some((first, _)), Some((last, _))) => last.value() - first.value() < table.len()?,
            _ => true,
        };
        let (mut gaps, mut expected) = (Vec::new(), first_epoch);
        for row in table.range(first_epoch.0..)?.take(if is_contiguous { 1 } else { usize::MAX }) {
            let epoch = Epoch(row?.0.value());
            if epoch > expected {
                gaps.push(expected..epoch);
            }
            expected = epoch + 1;
        }
        Ok(gaps)
    }

    /// Stores `entries`, and the `history` that they were verified with, in one durable transaction.
    pub fn write_entries(
        &self,
        entries: &[Entry],
        history: &Consortium,
    ) -> Result<(), redb::Error> {
        self.commit_changes(|transaction| {
            if history.has_recorded_version() {
                let (mut table, version) =
                    (transaction.open_table(HISTORY)?, history.get_latest().version);
                if table.get(version)?.is_none() {
                    table.pop_last()?;
                    table.insert(version, history.encode_file().as_str())?;
                }
            }
            let mut table = transaction.open_table(ENTRIES)?;
            let mut body_hashes = transaction.open_table(BODY_HASHES)?;
            for entry in entries {
                table.insert(entry.epoch.0, encode_value(entry).as_slice())?;
                if let Some(hash) = entry.outcome.get_body_hash() {
                    body_hashes.insert(entry.epoch.0, hash.0)?;
                }
            }
            Ok(())
        })
    }

    pub fn remove_entries_before(
        &self,
        epoch: Epoch,
        keeps_checkpoints: bool,
    ) -> Result<(), LedgerError> {
        let first_epoch = self.first_unpruned_epoch.get();
        if self.read_entries(first_epoch, 1, 0)?.pop().is_none_or(|it| it.epoch >= epoch) {
            return Ok(());
        }
        let is_kept = |_, record: &[u8]| {
            keeps_checkpoints
                && decode_value::<Entry>(record).is_ok_and(|entry| entry.checkpoint.is_some())
        };
        self.commit_changes(|transaction| {
            transaction.open_table(ENTRIES)?.retain_in(first_epoch.0..epoch.0, is_kept)?;
            Ok(transaction.open_table(BODY_HASHES)?.retain_in(..epoch.0, |_, _| false)?)
        })?;
        self.first_unpruned_epoch.set(if keeps_checkpoints { epoch } else { Epoch(0) });
        Ok(())
    }

    fn commit_changes(
        &self,
        change: impl FnOnce(&WriteTransaction) -> Result<(), redb::Error>,
    ) -> Result<(), redb::Error> {
        let transaction = self.database.begin_write()?;
        change(&transaction)?;
        Ok(transaction.commit()?)
    }
}
