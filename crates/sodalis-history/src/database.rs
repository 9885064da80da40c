//! The redb file, which is opened at its first use, and again after an error.

use std::ops::Range;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use parking_lot::RwLock;
use redb::{ReadTransaction, ReadableDatabase, WriteTransaction};
use sodalis_host::{CommitBackoff, Disk, is_database_corruption};
use sodalis_protocol::Epoch;
use sodalis_protocol::config::Timing;
use tokio::sync::watch;

use crate::SNAPSHOT_FILE;
use crate::migration::migrate_database;
use crate::salvage::{SALVAGED_PATH, salvage_database};
use crate::tables::{
    CACHE_BYTES, FORMAT_KEY, FORMAT_VERSION, METADATA, read_metadata, write_metadata,
};

pub(crate) const PATH: &str = "events-v1.redb";
pub(crate) const CORRUPT_PATH: &str = "events-v1.redb.corrupt";
pub(crate) const COMMIT_COUNT_KEY: &str = "commit count";

pub(crate) struct Database {
    pub disk: Arc<dyn Disk>,
    timing: Timing,
    retention: Duration,
    handle: RwLock<Option<redb::Database>>,
    /// The highest value of [`COMMIT_COUNT_KEY`] in the file in use.
    commit_count: AtomicU64,
    backoff: CommitBackoff,
    /// How often a file that was in use has been replaced by an empty, salvaged or older one.
    pub generation: watch::Sender<u64>,
    /// Set at such a replacement, until the new file has the current blocklist.
    pub is_rebuilding: AtomicBool,
    pub get_ledger_epochs: OnceLock<Box<dyn Fn() -> Range<Epoch> + Send + Sync>>,
}

impl Database {
    pub fn new(disk: Arc<dyn Disk>, timing: Timing, retention: Duration) -> Self {
        let (handle, commit_count, generation, is_rebuilding, get_ledger_epochs) =
            Default::default();
        Self {
            disk,
            timing,
            retention,
            handle,
            commit_count,
            backoff: CommitBackoff::new(PATH),
            generation,
            is_rebuilding,
            get_ledger_epochs,
        }
    }

    pub fn read_snapshot<T>(&self, read: impl FnOnce(&ReadTransaction) -> Result<T>) -> Result<T> {
        self.use_handle(|database| read(&database.begin_read()?))
    }

    /// Like [`Self::read_snapshot`], but fails while `is_rebuilding` is set.
    pub fn read_for_client<T>(
        &self,
        read: impl FnOnce(&ReadTransaction) -> Result<T>,
    ) -> Result<T> {
        let output = self.use_handle(|database| {
            let is_rebuilding = self.is_rebuilding.load(Ordering::Relaxed);
            (!is_rebuilding).then(|| read(&database.begin_read()?)).transpose()
        })?;
        output.with_context(|| format!("{PATH} was corrupt, and is being rebuilt"))
    }

    /// Applies `change` atomically and durably.
    pub fn commit_change<T>(
        &self,
        change: impl FnOnce(&WriteTransaction) -> Result<T>,
    ) -> Result<T> {
        let commit = |database: &redb::Database| {
            let mut transaction = database.begin_write()?;
            // After a crash, redb would silently roll back a damaged one-phase commit.
            transaction.set_two_phase_commit(true);
            let commit_count = read_commit_count(database)? + 1;
            write_metadata(&transaction, COMMIT_COUNT_KEY, &commit_count)?;
            let output = change(&transaction)?;
            transaction.commit()?;
            self.commit_count.fetch_max(commit_count, Ordering::Relaxed);
            Ok(output)
        };
        self.backoff.run_commit(&*self.disk, || self.use_handle(commit))
    }

    fn use_handle<T>(&self, action: impl FnOnce(&redb::Database) -> Result<T>) -> Result<T> {
        let describe_failure = || format!("cannot use {PATH} in the data directory");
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
        self.install_replacement(&[SALVAGED_PATH, SNAPSHOT_FILE])?;
        let database = match self.open_file() {
            Err(error) if is_database_corruption(&error) => {
                tracing::error!(%error, "{PATH} is corrupt; moving it to {CORRUPT_PATH}");
                let epochs = self.get_ledger_epochs.get().map(|get| get()).unwrap_or_default();
                salvage_database(&*self.disk, self.timing, self.retention, epochs).context(
                    "it is corrupt, and its intact rows cannot be copied; free as much disk space \
                     as it has, or move it away to discard them",
                )?;
                self.disk.rename_file(PATH, CORRUPT_PATH)?;
                self.disk.sync_path("")?;
                self.install_replacement(&[SALVAGED_PATH])?;
                self.open_file()?
            }
            result => result?,
        };
        let format: u32 = read_metadata(&database.begin_read()?, FORMAT_KEY)?;
        ensure!(format <= FORMAT_VERSION, "it has format {format}, which a later release wrote");
        migrate_database(&*self.disk, &database, format)?;
        let commit_count = read_commit_count(&database)?;
        if commit_count < self.commit_count.swap(commit_count, Ordering::Relaxed) {
            self.is_rebuilding.store(true, Ordering::Relaxed);
            self.generation.send_modify(|generation| *generation += 1);
        }
        Ok(database)
    }

    /// Renames the first of `paths` that exists to [`PATH`], if that is absent.
    fn install_replacement(&self, paths: &[&str]) -> Result<()> {
        let file_names = self.disk.list_directory("")?;
        let has_file = |name: &str| file_names.iter().any(|other| other == name);
        match paths.iter().find(|path| has_file(path)) {
            Some(path) if !has_file(PATH) => Ok(self.disk.rename_file(path, PATH)?),
            _ => Ok(()),
        }
    }

    fn open_file(&self) -> Result<redb::Database, redb::Error> {
        let mut builder = redb::Builder::new();
        // Without the integrity check, redb panics when it reads a damaged page.
        builder.set_cache_size(CACHE_BYTES).set_check_integrity_on_open(true);
        let database = self.disk.open_database(PATH, &builder)?;
        if database.begin_read()?.open_table(METADATA).is_err() {
            let transaction = database.begin_write()?;
            transaction.open_table(METADATA)?;
            transaction.commit()?;
        }
        Ok(database)
    }
}

fn read_commit_count(database: &redb::Database) -> Result<u64> {
    read_metadata(&database.begin_read()?, COMMIT_COUNT_KEY)
}
