//! A redb file that is opened at its first use, and again after an error.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use anyhow::{Context, Result, ensure};
use parking_lot::RwLock;
use redb::{ReadTransaction, ReadableDatabase, ReadableTable, TableDefinition, WriteTransaction};
use serde::Serialize;
use serde::de::DeserializeOwned;
use sodalis_host::{Disk, is_database_corruption};
use tokio::sync::watch;

const CACHE_BYTES: usize = 8 << 20;
const COMPRESSION_LEVEL: i32 = 1;
/// Absent in format 1, which lacks only metadata that has a default.
const FORMAT_KEY: &str = "format";
const FORMAT_VERSION: u32 = 2;
const COMMIT_COUNT_KEY: &str = "commit count";

/// Values by name, in JSON unless stated otherwise.
pub(crate) const METADATA: TableDefinition<&str, &[u8]> = TableDefinition::new("metadata");

pub(crate) struct Database {
    disk: Arc<dyn Disk>,
    path: &'static str,
    create_tables: fn(&WriteTransaction) -> Result<(), redb::TableError>,
    handle: RwLock<Option<redb::Database>>,
    /// The highest value of [`COMMIT_COUNT_KEY`] in the file in use.
    commit_count: AtomicU64,
    /// Set if a file that was in use has been replaced by an empty or older one, until its owner clears it.
    pub is_replaced: watch::Sender<bool>,
}

impl Database {
    pub fn new(
        disk: Arc<dyn Disk>,
        path: &'static str,
        create_tables: fn(&WriteTransaction) -> Result<(), redb::TableError>,
    ) -> Self {
        let (handle, commit_count, is_replaced) = Default::default();
        Self { disk, path, create_tables, handle, commit_count, is_replaced }
    }

    pub fn read_snapshot<T>(&self, read: impl FnOnce(&ReadTransaction) -> Result<T>) -> Result<T> {
        self.use_handle(|database| read(&database.begin_read()?))
    }

    /// Like [`Self::read_snapshot`], but fails while `is_replaced` is set.
    pub fn read_for_client<T>(
        &self,
        read: impl FnOnce(&ReadTransaction) -> Result<T>,
    ) -> Result<T> {
        let output = self.use_handle(|database| {
            let is_replaced = *self.is_replaced.borrow();
            (!is_replaced).then(|| read(&database.begin_read()?)).transpose()
        })?;
        output.with_context(|| format!("{} was corrupt, and is being rebuilt", self.path))
    }

    pub async fn wait_for_replacement(&self) {
        // The sender lives as long as `self`.
        let _ = self.is_replaced.subscribe().wait_for(|is_replaced| *is_replaced).await;
    }

    /// Applies `change` atomically and durably.
    pub fn commit_change<T>(
        &self,
        change: impl FnOnce(&WriteTransaction) -> Result<T>,
    ) -> Result<T> {
        self.use_handle(|database| {
            let mut transaction = database.begin_write()?;
            // After a crash, redb would silently roll back a damaged one-phase commit.
            transaction.set_two_phase_commit(true);
            write_metadata(&transaction, FORMAT_KEY, &FORMAT_VERSION)?;
            let commit_count = read_commit_count(database)? + 1;
            write_metadata(&transaction, COMMIT_COUNT_KEY, &commit_count)?;
            let output = change(&transaction)?;
            transaction.commit()?;
            self.commit_count.fetch_max(commit_count, Ordering::Relaxed);
            Ok(output)
        })
    }

    fn use_handle<T>(&self, action: impl FnOnce(&redb::Database) -> Result<T>) -> Result<T> {
        let describe_failure = || format!("cannot use {} in the data directory", self.path);
        let result = loop {
            if let Some(database) = &*self.handle.read() {
                break action(database);
            }
            let mut handle = self.handle.write();
            if handle.is_none() {
                *handle = Some(self.open_or_replace().with_context(describe_failure)?);
            }
        };
        // After an I/O error, redb refuses every operation until the file is opened again.
        result.inspect_err(|_| *self.handle.write() = None).with_context(describe_failure)
    }

    fn open_or_replace(&self) -> Result<redb::Database> {
        let database = match self.open_file() {
            Err(error) if is_database_corruption(&error) => {
                tracing::error!(%error, "{0} is corrupt; moving it to {0}.corrupt", self.path);
                self.disk.rename_file(self.path, &format!("{}.corrupt", self.path))?;
                self.open_file()?
            }
            result => result?,
        };
        let format: u32 = read_metadata(&database.begin_read()?, FORMAT_KEY)?;
        ensure!(format <= FORMAT_VERSION, "it has format {format}, which a later release wrote");
        let commit_count = read_commit_count(&database)?;
        if commit_count < self.commit_count.swap(commit_count, Ordering::Relaxed) {
            self.is_replaced.send_replace(true);
        }
        Ok(database)
    }

    fn open_file(&self) -> Result<redb::Database, redb::Error> {
        let mut builder = redb::Builder::new();
        // Without the integrity check, redb panics when it reads a damaged page.
        builder.set_cache_size(CACHE_BYTES).set_check_integrity_on_open(true);
        let database = self.disk.open_database(self.path, &builder)?;
        if database.begin_read()?.open_table(METADATA).is_err() {
            let transaction = database.begin_write()?;
            transaction.open_table(METADATA)?;
            (self.create_tables)(&transaction)?;
            transaction.commit()?;
        }
        Ok(database)
    }
}

/// Returns 0 only for a file that has had no change. Format 1 has no count.
fn read_commit_count(database: &redb::Database) -> Result<u64> {
    let snapshot = database.begin_read()?;
    let has_metadata = snapshot.open_table(METADATA)?.first()?.is_some();
    Ok(read_metadata::<u64>(&snapshot, COMMIT_COUNT_KEY)?.max(has_metadata.into()))
}

/// Returns the default if `name` has no value.
pub(crate) fn read_metadata<T: DeserializeOwned + Default>(
    transaction: &ReadTransaction,
    name: &str,
) -> Result<T> {
    match ReadableTable::get(&transaction.open_table(METADATA)?, name)? {
        Some(bytes) => Ok(serde_json::from_slice(bytes.value())?),
        None => Ok(T::default()),
    }
}

pub(crate) fn write_metadata(
    transaction: &WriteTransaction,
    name: &str,
    value: &impl Serialize,
) -> Result<()> {
    transaction.open_table(METADATA)?.insert(name, &*serde_json::to_vec(value)?)?;
    Ok(())
}

pub(crate) fn compress_bytes(bytes: &[u8]) -> Result<Vec<u8>> {
    Ok(zstd::bulk::compress(bytes, COMPRESSION_LEVEL)?)
}
