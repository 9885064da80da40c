//! The ledger of one process: verification, order and retention.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use bytes::Bytes;
use parking_lot::{Mutex, MutexGuard};
use sodalis_host::{CommitBackoff, Host, write_durably};
use sodalis_protocol::ledger::{ChainHead, Entry};
use sodalis_protocol::{Epoch, GroupSet, Party};
use tokio::sync::{Notify, Semaphore, watch};
use tokio::time::{Instant, sleep_until, timeout, timeout_at};

use crate::bodies::BodyStore;
use crate::compression::{decompress_body, hash_content};
use crate::entries::{DATABASE_PATH, EntryStore};
use crate::restore_state::RestoreState;
use crate::size_limit::RetentionPolicy;
use crate::versions::{CONTRADICTION_FILE, SharedHistory, extend_history};
use crate::{BodyId, LedgerError};

/// The encoded size at which [`Ledger::read_entries`] ends a batch.
const MAX_BATCH_BYTES: usize = 1 << 20;
const RETENTION_INTERVAL: Duration = Duration::from_secs(60);
/// A body that no peer has is read this often after an error, with delays of 5 s in total.
const MAX_READ_RETRY_COUNT: u32 = 5;
const READ_RETRY_DELAY: Duration = Duration::from_millis(500);
const SAVE_RETRY_DELAY: Duration = Duration::from_secs(2);
/// A write that lasts longer counts as failed until it ends.
const SAVE_TIMEOUT: Duration = Duration::from_secs(10);
/// Three days of default epochs. Beyond it, the head waits for the disk.
const MAX_UNSAVED_ENTRY_COUNT: usize = 25_920;
/// The threads that read the database at once. They share one lock, so more would only wait.
const MAX_ENTRY_READ_COUNT: usize = 2;
/// The threads that read bodies at once, and those that write them.
const MAX_BODY_JOB_COUNT: usize = 8;

/// A durable chain of verified entries, with their bodies. Clones share one store.
#[derive(Clone)]
pub struct Ledger {
    pub(crate) host: Arc<dyn Host>,
    pub(crate) storage: Arc<Storage>,
    pub(crate) restore: Arc<RestoreState>,
}

/// The blocking half of a [`Ledger`]. Each change is one job, so cancellation cannot split it.
pub(crate) struct Storage {
    host: Arc<dyn Host>,
    pub consortium: SharedHistory,
    /// `None` after an error, from which the database recovers only by being opened again.
    entries: Mutex<Option<EntryStore>>,
    head: watch::Sender<ChainHead>,
    /// The entry before `head`, which every follower requests at the same time.
    last_entry: Mutex<Option<Entry>>,
    /// See [`Ledger::enable_write_behind`].
    is_write_behind: AtomicBool,
    /// Is taken after the lock of `entries`, and is held while `head` changes. That can include a write
    /// to the disk, so no asynchronous task may wait for it.
    append_lock: Mutex<()>,
    backoff: CommitBackoff,
    /// The entries at the end of the chain that are not in the database. Its lock is held only briefly.
    unsaved_entries: Mutex<Vec<Entry>>,
    job_permits: JobPermits,
    next_saved_epoch: Mutex<Epoch>,
    /// The highest head from before a loss of the database.
    lost_head_epoch: Mutex<Epoch>,
    /// Is set until every entry and cached body is on the disk.
    write_error: watch::Sender<Option<String>>,
    /// Wakes [`Ledger::save_continuously`].
    save_request: Notify,
    /// See [`Ledger::request_backfill`].
    pub backfill_request: Notify,
    /// See [`Ledger::run_job_for_party`].
    party_permits: Mutex<BTreeMap<Party, Arc<Semaphore>>>,
    /// See [`Ledger::get_contradiction`].
    contradiction: Mutex<Option<String>>,
    /// Its lock is taken after that of the index of `bodies`.
    pub retention_policy: Mutex<RetentionPolicy>,
    /// See [`Ledger::set_first_needed_epoch`].
    first_needed_epoch: watch::Sender<Epoch>,
    pub bodies: BodyStore,
}

/// Bounds the threads of the jobs that other processes can request, which outlast their requests.
struct JobPermits {
    entry_reads: Arc<Semaphore>,
    appends: Arc<Semaphore>,
    entry_writes: Arc<Semaphore>,
    body_reads: Arc<Semaphore>,
    body_writes: Arc<Semaphore>,
}

impl Default for JobPermits {
    fn default() -> Self {
        let [entry_reads, appends, entry_writes, body_reads, body_writes] =
            [MAX_ENTRY_READ_COUNT, 1, 1, MAX_BODY_JOB_COUNT, MAX_BODY_JOB_COUNT]
                .map(|count| Arc::new(Semaphore::new(count)));
        Self { entry_reads, appends, entry_writes, body_reads, body_writes }
    }
}

/// Whether a batch may start after the head, because no peer retains the entries in between.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum GapPolicy {
    Reject,
    Allow,
}

impl Ledger {
    /// Opens `ledger/` on the host's disk. A corrupt database is set aside, and the ledger is
    /// empty until [`Self::follow_peers`] refills it. It appends every recorded version to `consortium`.
    pub async fn open_on_host(
        host: Arc<dyn Host>,
        consortium: SharedHistory,
    ) -> Result<Self, LedgerError> {
        let storage_host = host.clone();
        let storage =
            host.run_blocking(move || Storage::open_on_host(storage_host, consortium)).await?;
        Ok(Self { host, storage: Arc::new(storage), restore: Arc::default() })
    }

    /// Makes [`Self::follow_peers`] serve each verified result before it writes it, and from memory
    /// while the disk fails. Only [`Self::get_next_saved_epoch`] then tells what is durable.
    pub fn enable_write_behind(&self) {
        self.storage.is_write_behind.store(true, Ordering::Relaxed);
    }

    pub(crate) fn get_groups(&self) -> GroupSet {
        self.storage.consortium.borrow().get_groups()
    }

    /// Returns why results are in memory only. [`Self::follow_peers`] retries the write.
    pub fn get_write_error(&self) -> Option<String> {
        self.storage.write_error.borrow().clone()
    }

    /// Describes the validly signed entry that does not continue this ledger, if one was offered
    /// since the head last advanced. Then the groups have signed two histories.
    pub fn get_contradiction(&self) -> Option<String> {
        self.storage.contradiction.lock().clone()
    }

    /// Returns the end of the chain, which may be ahead of [`Self::get_next_saved_epoch`].
    /// It moves back only if the database becomes corrupt.
    pub fn get_head(&self) -> ChainHead {
        *self.storage.head.borrow()
    }

    /// Returns whether the head has moved back, and has not yet returned.
    pub fn is_refilling(&self) -> bool {
        self.get_head().next_epoch < *self.storage.lost_head_epoch.lock()
    }

    /// Waits until the head is past `epoch`.
    pub async fn wait_for_epoch(&self, epoch: Epoch) {
        // The sender lives as long as `self`.
        let _ = self.storage.head.subscribe().wait_for(|head| head.next_epoch > epoch).await;
    }

    /// Verifies `entries` and appends them in one durable write. Entries before the head are
    /// skipped. On an error, the valid entries before the offending one are still appended.
    pub async fn append_entries(&self, entries: Vec<Entry>) -> Result<(), LedgerError> {
        self.run_job(|storage| storage.append_entries(entries, GapPolicy::Reject)).await
    }

    /// [`Self::append_entries`] for entries that are durable elsewhere. They are served at once,
    /// and then written.
    pub async fn publish_then_save(&self, entries: Vec<Entry>) -> Result<(), LedgerError> {
        let permits = &self.storage.job_permits.entry_writes;
        let append = |storage: &Storage, entries| {
            storage.append_unsaved_entries(storage.append_lock.lock(), entries, GapPolicy::Reject)
        };
        // The caller's thread may run Raft, and recording a version takes time for each earlier one.
        let has_version = entries.iter().any(|entry| entry.proposal.is_some());
        let verification = match self.storage.append_lock.try_lock().filter(|_| !has_version) {
            Some(guard) => {
                Ok(self.storage.append_unsaved_entries(guard, entries, GapPolicy::Reject))
            }
            None => Err(entries),
        };
        let verification = match verification {
            Ok(verification) => verification,
            Err(entries) => {
                let permits = &self.storage.job_permits.appends;
                self.run_limited_job(permits, move |storage| append(storage, entries)).await
            }
        };
        let save = |storage: &Storage| storage.record_failure(storage.save_entries());
        verification.and(self.run_limited_job(permits, save).await)
    }

    /// Returns the first epoch after the entries that are on the disk.
    pub fn get_next_saved_epoch(&self) -> Epoch {
        *self.storage.next_saved_epoch.lock()
    }

    /// Returns up to `max_count` entries, and about 1 MiB at most, from `first_epoch` on. The first
    /// is of a later epoch if `first_epoch` is not retained.
    pub async fn read_entries(
        &self,
        first_epoch: Epoch,
        max_count: usize,
    ) -> Result<Vec<Entry>, LedgerError> {
        // A reader at the head must not wait for the disk.
        if first_epoch >= self.get_head().next_epoch {
            return Ok(Vec::new());
        }
        if let Some(entry) = &*self.storage.last_entry.lock()
            && entry.epoch == first_epoch
        {
            return Ok(vec![entry.clone()]);
        }
        let unsaved = self.storage.list_unsaved_entries(first_epoch, max_count);
        if unsaved.first().is_some_and(|entry| entry.epoch == first_epoch) {
            return Ok(unsaved);
        }
        let read = move |storage: &Storage| storage.read_entries(first_epoch, max_count);
        self.run_limited_job(&self.storage.job_permits.entry_reads, read).await
    }

    pub async fn read_entry(&self, epoch: Epoch) -> Result<Option<Entry>, LedgerError> {
        Ok(self.read_entries(epoch, 1).await?.pop().filter(|entry| entry.epoch == epoch))
    }

    /// Durably stores a body, which may be [compressed](crate::compress_body). Its entry need not
    /// exist yet. It is deleted once `epoch` is final with another outcome.
    pub async fn store_body(&self, epoch: Epoch, body: Bytes) -> Result<BodyId, LedgerError> {
        self.run_limited_job(&self.storage.job_permits.body_writes, move |storage| {
            let id = BodyId { epoch, hash: hash_content(&body)? };
            storage.bodies.write_body(id, &body)?;
            Ok(id)
        })
        .await
    }

    /// Returns the body as it is stored, if this ledger has it intact.
    pub async fn read_body(&self, id: BodyId) -> Option<Bytes> {
        match self.get_cached_body(id) {
            Some(body) => Some(body),
            None => {
                let permits = &self.storage.job_permits.body_reads;
                self.run_limited_job(permits, move |storage| storage.bodies.read_file(id)).await
            }
        }
    }

    /// [`Self::wait_for_stored_body`] that returns the body's content.
    pub async fn wait_for_body(&self, id: BodyId) -> Option<Bytes> {
        let body = self.wait_for_stored_body(id).await?;
        self.host.run_blocking(move || decompress_body(body)).await.ok()
    }

    /// Waits until the body has been stored or fetched, which happens ahead of any backlog, and also
    /// on a full disk. Returns `None` if [it is expired](Self::is_body_expired).
    pub async fn wait_for_stored_body(&self, id: BodyId) -> Option<Bytes> {
        let _registration = self.storage.bodies.register_reader(id);
        let mut index = self.storage.bodies.index.subscribe();
        let mut retry_count = 0;
        loop {
            let settled = index.wait_for(|index| index.is_available(id) || index.is_expired(id));
            let (is_available, is_unreadable) =
                settled.await.map(|it| (it.is_available(id), it.unreadable.contains(&id))).ok()?;
            if !is_available {
                if !is_unreadable || retry_count == MAX_READ_RETRY_COUNT {
                    return None;
                }
                tokio::time::sleep(READ_RETRY_DELAY * retry_count).await;
                retry_count += 1;
            }
            if let Some(body) = self.read_body(id).await {
                return Some(body);
            }
        }
    }

    /// Returns whether the body's epoch is final, and either no retained entry names the body, or
    /// neither this ledger nor any peer has it.
    pub fn is_body_expired(&self, id: BodyId) -> bool {
        self.storage.bodies.index.borrow().is_expired(id)
    }

    /// Returns how many bodies are still to be downloaded.
    pub fn count_missing_bodies(&self) -> usize {
        self.storage.bodies.index.borrow().missing.len()
    }

    /// Deletes the entries and bodies that are more than `retention` older than the head, and
    /// bodies without an entry. Age is counted in epochs, so a jump of the clock deletes nothing.
    /// Each remaining entry has its own signatures.
    pub async fn enforce_retention(&self, retention: Duration) -> Infallible {
        self.storage.retention_policy.lock().retention = retention;
        let mut needed_epochs = self.storage.first_needed_epoch.subscribe();
        let remove_expired = async || {
            if let Err(error) = self.run_job(Storage::remove_expired).await {
                tracing::warn!(%error, "cannot delete expired results");
            }
        };
        loop {
            let needed_epoch = *needed_epochs.borrow();
            remove_expired().await;
            let (deadline, first_epoch) =
                (Instant::now() + RETENTION_INTERVAL, self.get_first_retained_epoch());
            let release = needed_epochs.wait_for(|&epoch| epoch >= first_epoch);
            if needed_epoch < first_epoch && timeout_at(deadline, release).await.is_ok() {
                remove_expired().await;
            }
            sleep_until(deadline).await;
        }
    }

    /// Returns the first epoch that the retention and the size limit allow.
    pub fn get_first_retained_epoch(&self) -> Epoch {
        self.storage.get_first_retained_epoch()
    }

    /// Keeps the stored results from `epoch` on, also before [`Self::get_first_retained_epoch`],
    /// because this process could not restart without them.
    pub fn set_first_needed_epoch(&self, epoch: Epoch) {
        self.storage.first_needed_epoch.send_replace(epoch);
    }

    /// Writes what is in memory only, and repeats failed writes. No download waits for it, so results
    /// continue while the disk hangs.
    pub(crate) async fn save_continuously(&self) -> Infallible {
        let mut write_error = self.storage.write_error.subscribe();
        loop {
            let retry = async {
                drop(write_error.wait_for(Option::is_some).await);
                tokio::time::sleep(SAVE_RETRY_DELAY).await;
            };
            tokio::select! {
                biased;
                () = self.storage.save_request.notified() => {}
                () = retry => {}
            }
            let mut save = std::pin::pin!(self.run_job(Storage::save_results));
            if timeout(SAVE_TIMEOUT, &mut save).await.is_err() {
                let message = format!("a write has not ended after {SAVE_TIMEOUT:?}");
                self.storage.write_error.send_replace(Some(message));
                save.await;
            }
        }
    }

    pub(crate) fn get_cached_body(&self, id: BodyId) -> Option<Bytes> {
        self.storage.bodies.index.borrow().cache.get(&id).cloned()
    }

    pub(crate) async fn run_job<T: Send + 'static>(
        &self,
        job: impl FnOnce(&Storage) -> T + Send + 'static,
    ) -> T {
        let storage = self.storage.clone();
        self.host.run_blocking(move || job(&storage)).await
    }

    /// The job holds one of `permits`, because it outlasts a cancelled request.
    async fn run_limited_job<T: Send + 'static>(
        &self,
        permits: &Arc<Semaphore>,
        job: impl FnOnce(&Storage) -> T + Send + 'static,
    ) -> T {
        let permit = permits.clone().acquire_owned().await;
        self.run_job(move |storage| {
            let _permit = permit;
            job(storage)
        })
        .await
    }

    /// Runs one job of `party` at a time, so that its requests occupy at most one thread.
    pub(crate) async fn run_job_for_party<T: Send + 'static>(
        &self,
        party: Party,
        job: impl FnOnce(&Storage) -> T + Send + 'static,
    ) -> T {
        let create_permits = || Arc::new(Semaphore::new(1));
        let permits =
            self.storage.party_permits.lock().entry(party).or_insert_with(create_permits).clone();
        self.run_limited_job(&permits, job).await
    }
}

impl Storage {
    fn open_on_host(host: Arc<dyn Host>, consortium: SharedHistory) -> Result<Self, LedgerError> {
        let bodies = BodyStore::open_on_disk(host.get_disk())?;
        let (entries, head) = (Mutex::default(), watch::Sender::default());
        let epoch_seconds = consortium.borrow().get_latest().timing.epoch_seconds;
        let storage = Self {
            host,
            consortium,
            entries,
            head,
            last_entry: Mutex::default(),
            is_write_behind: AtomicBool::new(false),
            append_lock: Mutex::default(),
            backoff: CommitBackoff::new(DATABASE_PATH),
            unsaved_entries: Mutex::default(),
            job_permits: JobPermits::default(),
            next_saved_epoch: Mutex::default(),
            lost_head_epoch: Mutex::default(),
            write_error: watch::Sender::default(),
            save_request: Notify::new(),
            backfill_request: Notify::new(),
            party_permits: Mutex::default(),
            contradiction: Mutex::default(),
            retention_policy: Mutex::new(RetentionPolicy::new(epoch_seconds)),
            first_needed_epoch: watch::Sender::new(Epoch(u64::MAX)),
            bodies,
        };
        storage.use_store(|_| Ok(()))?;
        Ok(storage)
    }

    /// Runs `action` with exclusive access to the database, which it opens if necessary.
    fn use_store<T>(
        &self,
        action: impl FnOnce(&EntryStore) -> Result<T, LedgerError>,
    ) -> Result<T, LedgerError> {
        let mut slot = self.entries.lock();
        let store = match slot.take() {
            Some(store) => store,
            None => self.open_store()?,
        };
        let result = action(&store);
        if !matches!(result, Err(LedgerError::Database(_) | LedgerError::CorruptRecord(_))) {
            *slot = Some(store);
        }
        result
    }

    fn open_store(&self) -> Result<EntryStore, LedgerError> {
        let genesis = self.consortium.borrow().get_genesis();
        let (store, summary) = EntryStore::open_on_disk(&*self.host.get_disk(), genesis.hash)?;
        if let Some(stored) = &summary.history {
            extend_history(&self.consortium, |known| known.merge_file(stored))?;
        }
        let body_ids = summary.body_hashes.into_iter().map(|(epoch, hash)| BodyId { epoch, hash });
        let saved_epoch = summary.last_entry.as_ref().map_or(genesis, Entry::get_head).next_epoch;
        let _guard = self.append_lock.lock();
        if saved_epoch < std::mem::replace(&mut *self.next_saved_epoch.lock(), saved_epoch) {
            // After a gap, readers would take the lost entries for expired ones.
            self.unsaved_entries.lock().clear();
            let head_epoch = self.head.borrow().next_epoch;
            let mut lost_head_epoch = self.lost_head_epoch.lock();
            *lost_head_epoch = head_epoch.max(*lost_head_epoch);
        }
        if self.unsaved_entries.lock().is_empty() {
            self.publish_head(summary.last_entry, body_ids);
        }
        Ok(store)
    }

    fn publish_head(&self, last_entry: Option<Entry>, body_ids: impl Iterator<Item = BodyId>) {
        let genesis = self.consortium.borrow().get_genesis();
        let head = last_entry.as_ref().map_or(genesis, Entry::get_head);
        *self.last_entry.lock() = last_entry;
        self.bodies.index.send_modify(|index| {
            index.next_epoch = head.next_epoch;
            index.add_references(body_ids);
        });
        self.head.send_replace(head);
    }

    fn list_unsaved_entries(&self, first_epoch: Epoch, max_count: usize) -> Vec<Entry> {
        let entries = self.unsaved_entries.lock();
        let start_index = entries.partition_point(|entry| entry.epoch < first_epoch);
        entries[start_index..].iter().take(max_count).cloned().collect()
    }

    fn read_entries(
        &self,
        first_epoch: Epoch,
        max_count: usize,
    ) -> Result<Vec<Entry>, LedgerError> {
        let mut unsaved = self.list_unsaved_entries(first_epoch, max_count);
        if unsaved.first().is_some_and(|entry| entry.epoch == first_epoch) {
            return Ok(unsaved);
        }
        let stored =
            self.use_store(|store| store.read_entries(first_epoch, max_count, MAX_BATCH_BYTES))?;
        // Opening the database may have moved the head back.
        unsaved.retain(|entry| entry.epoch < self.head.borrow().next_epoch);
        Ok(if stored.is_empty() { unsaved } else { stored })
    }

    fn append_entries(
        &self,
        mut entries: Vec<Entry>,
        gap_policy: GapPolicy,
    ) -> Result<(), LedgerError> {
        self.use_store(|store| {
            let _guard = self.append_lock.lock();
            let verification = self.retain_valid_entries(&mut entries, gap_policy);
            if !entries.is_empty() {
                let batch = [&self.unsaved_entries.lock()[..], &entries].concat();
                self.record_failure(self.write_entries(store, &batch))?;
                self.unsaved_entries.lock().clear();
                self.publish_entries(&entries);
            }
            verification
        })
    }

    /// Appends `entries` from a peer, and stores those of `bodies` that they name.
    pub fn import_results(
        &self,
        entries: Vec<Entry>,
        mut bodies: Vec<(BodyId, Bytes)>,
        gap_policy: GapPolicy,
    ) -> Result<(), LedgerError> {
        let is_needed = |(id, body): &(BodyId, Bytes)| {
            let is_missing = self.bodies.index.borrow().missing.contains(id);
            is_missing && id.matches_body(body)
        };
        if !self.is_write_behind() || self.unsaved_entries.lock().len() >= MAX_UNSAVED_ENTRY_COUNT {
            self.append_entries(entries, gap_policy)?;
            bodies.retain(is_needed);
            return self.write_bodies(&bodies);
        }
        let previous_head = *self.head.borrow();
        let verification =
            self.append_unsaved_entries(self.append_lock.lock(), entries, gap_policy);
        bodies.retain(is_needed);
        if *self.head.borrow() != previous_head || !bodies.is_empty() {
            self.save_later(bodies);
        }
        verification
    }

    /// Appends `entries` after storing their `bodies`, so that no peer finds one of them absent.
    /// They may leave a gap only if this ledger still ends before `next_epoch`. Earlier ones
    /// fill its omissions.
    pub fn restore_results(
        &self,
        next_epoch: Epoch,
        entries: Vec<Entry>,
        bodies: Vec<Bytes>,
    ) -> Result<(), LedgerError> {
        let end_epoch = self.head.borrow().next_epoch;
        let gap_policy = if end_epoch == next_epoch { GapPolicy::Allow } else { GapPolicy::Reject };
        let earlier_epochs = self.get_first_retained_epoch()..end_epoch;
        let mut omitted_results = Vec::new();
        for (entry, body) in entries.iter().zip(&bodies) {
            if earlier_epochs.contains(&entry.epoch) && self.is_result_omitted(entry.epoch)? {
                omitted_results.push((entry.clone(), Some(body.clone())));
            }
        }
        self.insert_results(omitted_results)?;
        let mut valid_entries = entries.clone();
        let verification = self.retain_valid_entries(&mut valid_entries, gap_policy);
        for (entry, body) in entries.iter().zip(bodies) {
            if let Some(id) = BodyId::from_entry(entry)
                && valid_entries.contains(entry)
                && id.matches_body(&body)
            {
                self.bodies.write_body(id, &body)?;
            }
        }
        self.append_entries(valid_entries, gap_policy).and(verification)
    }

    /// Returns whether the entry or the body of `epoch`, which precedes the head, is absent.
    fn is_result_omitted(&self, epoch: Epoch) -> Result<bool, LedgerError> {
        let body_id = self.bodies.index.borrow().find_reference(epoch);
        Ok(match body_id {
            Some(id) => !self.bodies.index.borrow().is_available(id),
            None => self.read_entries(epoch, 1)?.first().is_none_or(|it| it.epoch != epoch),
        })
    }

    pub fn is_write_behind(&self) -> bool {
        self.is_write_behind.load(Ordering::Relaxed)
    }

    /// Caches `bodies`, and leaves them and the unsaved entries to [`Ledger::save_continuously`].
    pub fn save_later(&self, bodies: Vec<(BodyId, Bytes)>) {
        for (id, body) in bodies {
            self.bodies.index.send_modify(|index| index.cache_body(id, body));
        }
        self.save_request.notify_one();
    }

    /// Caches every body, even after an error.
    pub fn write_bodies(&self, bodies: &[(BodyId, Bytes)]) -> Result<(), LedgerError> {
        let mut result = Ok(());
        for (id, body) in bodies {
            result = result.and(self.bodies.write_body(*id, body));
        }
        self.record_failure(result.map_err(LedgerError::from))
    }

    fn record_failure(&self, result: Result<(), LedgerError>) -> Result<(), LedgerError> {
        result.inspect_err(|error| drop(self.write_error.send_replace(Some(error.to_string()))))
    }

    /// Writes whatever is in memory only, and then clears `write_error`.
    fn save_results(&self) {
        let errors = self.write_error.subscribe();
        let mut result = self.bodies.save_cached_bodies();
        let contradiction = self.contradiction.lock().clone();
        if let Some(message) = contradiction {
            let disk = self.host.get_disk();
            result = result.and(write_durably(&*disk, CONTRADICTION_FILE, &[message.as_bytes()]));
        }
        let result = result.map_err(LedgerError::from);
        if self.record_failure(result.and(self.save_entries())).is_ok()
            // Another job may have failed meanwhile.
            && errors.has_changed().is_ok_and(|has_changed| !has_changed)
        {
            self.write_error.send_if_modified(|error| error.take().is_some());
        }
    }

    fn save_entries(&self) -> Result<(), LedgerError> {
        let save = |store: &EntryStore| {
            let entries = self.unsaved_entries.lock().clone();
            if !entries.is_empty() {
                self.write_entries(store, &entries)?;
                self.unsaved_entries.lock().drain(..entries.len());
            }
            Ok(())
        };
        self.backoff.run_commit(&*self.host.get_disk(), || self.use_store(save))
    }

    fn write_entries(&self, store: &EntryStore, entries: &[Entry]) -> Result<(), LedgerError> {
        let history = self.consortium.borrow().clone();
        store.write_entries(entries, &history)?;
        if let Some(last_entry) = entries.last() {
            *self.next_saved_epoch.lock() = last_entry.epoch + 1;
        }
        Ok(())
    }

    fn append_unsaved_entries(
        &self,
        _append_guard: MutexGuard<'_, ()>,
        mut entries: Vec<Entry>,
        gap_policy: GapPolicy,
    ) -> Result<(), LedgerError> {
        let verification = self.retain_valid_entries(&mut entries, gap_policy);
        self.unsaved_entries.lock().extend_from_slice(&entries);
        self.publish_entries(&entries);
        verification
    }

    fn publish_entries(&self, entries: &[Entry]) {
        if entries.iter().any(|entry| entry.checkpoint.is_some()) {
            self.backfill_request.notify_one();
        }
        if let Some(last_entry) = entries.last() {
            *self.contradiction.lock() = None;
            self.publish_head(
                Some(last_entry.clone()),
                entries.iter().filter_map(BodyId::from_entry),
            );
        }
    }

    /// Reduces `entries` to those that continue the chain, and returns why the next one does not.
    /// The history gets their versions before the head moves.
    fn retain_valid_entries(
        &self,
        entries: &mut Vec<Entry>,
        gap_policy: GapPolicy,
    ) -> Result<(), LedgerError> {
        let mut head = *self.head.borrow();
        entries.retain(|entry| entry.epoch >= head.next_epoch);
        if let Some(first) = entries.first()
            && first.epoch > head.next_epoch
            && gap_policy == GapPolicy::Allow
            && self.contradiction.lock().is_none()
        {
            head = ChainHead { next_epoch: first.epoch, hash: first.previous_hash };
        }
        let mut valid_count = 0;
        let verification = entries.iter().try_for_each(|entry| {
            let consortium = self.consortium.borrow().clone();
            let (expected, received) = (head.next_epoch, entry.epoch);
            if received > expected {
                return Err(LedgerError::Gap { expected, received });
            }
            if received == expected
                && entry.previous_hash != head.hash
                && entry.verify_signatures(&consortium).is_ok()
            {
                self.report_contradiction(entry, head);
            }
            head.advance_to_entry(entry, &consortium)?;
            if entry.proposal.is_some() {
                extend_history(&self.consortium, |known| {
                    let mut extended = known.clone();
                    extended.apply_entry(entry).map(|()| extended)
                })?;
            }
            valid_count += 1;
            Ok(())
        });
        entries.truncate(valid_count);
        verification
    }

    fn report_contradiction(&self, entry: &Entry, head: ChainHead) {
        let message = format!(
            "the groups have signed two histories: the valid entry of epoch {} follows hash {}, but \
             the ledger in this directory ends with hash {}",
            entry.epoch, entry.previous_hash, head.hash
        );
        if self.contradiction.lock().replace(message.clone()).is_none() {
            tracing::error!("ALARM: {message}");
            self.save_request.notify_one();
        }
    }

    /// Returns the ranges of epochs within the retention that precede an entry and have none.
    pub fn list_gaps(&self) -> Result<Vec<Range<Epoch>>, LedgerError> {
        self.use_store(|store| Ok(store.list_gaps(self.get_first_retained_epoch())?))
    }

    /// Stores the valid chain at the start of `entries`, which lie in a gap, and returns its end.
    pub fn insert_earlier_entries(
        &self,
        mut entries: Vec<Entry>,
    ) -> Result<Option<Epoch>, LedgerError> {
        let Some(first) = entries.first() else { return Ok(None) };
        let consortium = self.consortium.borrow().clone();
        let mut head = ChainHead { next_epoch: first.epoch, hash: first.previous_hash };
        entries.retain(|entry| head.advance_to_entry(entry, &consortium).is_ok());
        if entries.is_empty() {
            return Ok(None);
        }
        self.use_store(|store| {
            store.write_entries(&entries, &consortium)?;
            let body_ids = entries.iter().filter_map(BodyId::from_entry);
            self.bodies.index.send_modify(|index| index.add_references(body_ids));
            Ok(Some(head.next_epoch))
        })
    }

    /// See [`Ledger::insert_results`]. A stored entry is never replaced.
    pub fn insert_results(&self, results: Vec<(Entry, Option<Bytes>)>) -> Result<(), LedgerError> {
        let (consortium, mut new_entries) = (self.consortium.borrow().clone(), Vec::new());
        for (entry, body) in results {
            entry.verify_signatures(&consortium)?;
            if let Some((id, body)) = BodyId::from_entry(&entry).zip(body)
                && id.matches_body(&body)
            {
                self.bodies.write_body(id, &body)?;
            }
            if self.read_entries(entry.epoch, 1)?.first().is_none_or(|it| it.epoch != entry.epoch) {
                new_entries.push(entry);
            }
        }
        for run in new_entries.chunk_by(|previous, next| previous.epoch + 1 == next.epoch) {
            if run[0].epoch < self.head.borrow().next_epoch {
                self.insert_earlier_entries(run.to_vec())?;
            } else {
                self.append_entries(run.to_vec(), GapPolicy::Allow)?;
            }
        }
        Ok(())
    }

    fn get_first_retained_epoch(&self) -> Epoch {
        let genesis_epoch = self.consortium.borrow().get_genesis().next_epoch;
        let next_epoch = self.head.borrow().next_epoch;
        self.retention_policy.lock().get_first_epoch(next_epoch).max(genesis_epoch)
    }

    fn remove_expired(&self) -> Result<(), LedgerError> {
        self.bodies.retry_unreadable_files();
        let index = self.bodies.index.borrow();
        self.retention_policy.lock().apply_size_limit(index.list_sizes());
        drop(index);
        let remove_references = || {
            let retained_epoch = self.get_first_retained_epoch();
            let first_epoch = retained_epoch.min(*self.first_needed_epoch.borrow());
            self.bodies.index.send_modify(|index| {
                index.remove_references_before(first_epoch);
                // Otherwise a process that catches up would download far more than its limit.
                index.expire_bodies(first_epoch..retained_epoch);
            });
            first_epoch
        };
        // The bodies go first, because the database needs free space to delete an entry.
        remove_references();
        let collection = self.bodies.collect_garbage();
        self.use_store(|store| {
            // Opening the database has added the references of all its entries.
            let first_epoch = remove_references();
            let keeps_checkpoints = self.retention_policy.lock().keeps_checkpoints;
            store.remove_entries_before(first_epoch, keeps_checkpoints)
        })?;
        Ok(collection?)
    }
}

#[cfg(test)]
mod tests;
