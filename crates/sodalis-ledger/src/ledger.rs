//! The ledger of one process: verification, order and retention.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use sodalis_host::Host;
use sodalis_protocol::ledger::{ChainHead, Entry, compute_body_hash};
use sodalis_protocol::{Consortium, Epoch};
use tokio::sync::watch;

use crate::bodies::BodyStore;
use crate::entries::EntryStore;
use crate::{BodyId, LedgerError};

/// The encoded size at which [`Ledger::read_entries`] ends a batch.
const MAX_BATCH_BYTES: usize = 1 << 20;
const RETENTION_INTERVAL: Duration = Duration::from_secs(60);

/// A durable chain of verified entries, with their bodies. Clones share one store.
#[derive(Clone)]
pub struct Ledger {
    pub(crate) host: Arc<dyn Host>,
    pub(crate) storage: Arc<Storage>,
}

/// The blocking half of a [`Ledger`]. Each change is one job, so cancellation cannot split it.
pub(crate) struct Storage {
    host: Arc<dyn Host>,
    pub consortium: watch::Receiver<Arc<Consortium>>,
    /// `None` after an error, from which the database recovers only by being opened again.
    entries: Mutex<Option<EntryStore>>,
    head: watch::Sender<ChainHead>,
    /// The entry before `head`, which every follower requests at the same time.
    last_entry: Mutex<Option<Entry>>,
    pub bodies: BodyStore,
}

/// Whether a batch may start after the head, because no peer retains the entries in between.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum GapPolicy {
    Reject,
    Allow,
}

impl Ledger {
    /// Opens `ledger/` on the host's disk. A corrupt database is set aside, and the ledger is
    /// empty until [`Self::follow_peers`] refills it.
    pub async fn open_on_host(
        host: Arc<dyn Host>,
        consortium: watch::Receiver<Arc<Consortium>>,
    ) -> Result<Self, LedgerError> {
        let storage_host = host.clone();
        let storage =
            host.run_blocking(move || Storage::open_on_host(storage_host, consortium)).await?;
        Ok(Self { host, storage: Arc::new(storage) })
    }

    /// Returns the end of the durable chain. It moves back only if the database becomes corrupt.
    pub fn get_head(&self) -> ChainHead {
        *self.storage.head.borrow()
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

    /// Returns up to `max_count` entries, and about 1 MiB at most, from `first_epoch` on. The first
    /// is of a later epoch if `first_epoch` is not retained.
    pub async fn read_entries(
        &self,
        first_epoch: Epoch,
        max_count: usize,
    ) -> Result<Vec<Entry>, LedgerError> {
        if let Some(entry) = &*self.storage.last_entry.lock()
            && entry.epoch == first_epoch
        {
            return Ok(vec![entry.clone()]);
        }
        self.run_job(move |storage| {
            storage.use_store(|store| store.read_entries(first_epoch, max_count, MAX_BATCH_BYTES))
        })
        .await
    }

    pub async fn read_entry(&self, epoch: Epoch) -> Result<Option<Entry>, LedgerError> {
        Ok(self.read_entries(epoch, 1).await?.pop().filter(|entry| entry.epoch == epoch))
    }

    /// Durably stores a body, whose entry need not exist yet. It is deleted once `epoch` is final
    /// with another outcome.
    pub async fn store_body(&self, epoch: Epoch, body: Bytes) -> Result<BodyId, LedgerError> {
        self.run_job(move |storage| {
            let id = BodyId { epoch, hash: compute_body_hash(&body) };
            storage.bodies.write_body(id, &body)?;
            Ok(id)
        })
        .await
    }

    /// Returns the body if this ledger has it intact.
    pub async fn read_body(&self, id: BodyId) -> Option<Bytes> {
        match self.get_cached_body(id) {
            Some(body) => Some(body),
            None => self.run_job(move |storage| storage.bodies.read_file(id)).await,
        }
    }

    /// Waits until the body has been stored or fetched. Returns `None` if its epoch is final and
    /// no retained entry names it.
    pub async fn wait_for_body(&self, id: BodyId) -> Option<Bytes> {
        let mut index = self.storage.bodies.index.subscribe();
        loop {
            let settled = index.wait_for(|index| {
                index.is_available(id) || (id.epoch < index.next_epoch && !index.is_referenced(id))
            });
            if !settled.await.ok()?.is_available(id) {
                return None;
            }
            if let Some(body) = self.read_body(id).await {
                return Some(body);
            }
        }
    }

    /// Returns how many stored entries still lack their body.
    pub fn count_missing_bodies(&self) -> usize {
        self.storage.bodies.index.borrow().missing.len()
    }

    /// Deletes the entries and bodies that are more than `retention` older than the head, and
    /// bodies without an entry. Age is counted in epochs, so a jump of the clock deletes nothing.
    /// The remaining entries are a contiguous chain, and each has its own signatures.
    pub async fn enforce_retention(&self, retention: Duration) -> Infallible {
        loop {
            if let Err(error) = self.run_job(move |storage| storage.remove_expired(retention)).await
            {
                tracing::warn!(%error, "cannot delete expired results");
            }
            tokio::time::sleep(RETENTION_INTERVAL).await;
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
}

impl Storage {
    fn open_on_host(
        host: Arc<dyn Host>,
        consortium: watch::Receiver<Arc<Consortium>>,
    ) -> Result<Self, LedgerError> {
        let bodies = BodyStore::open_on_disk(host.get_disk())?;
        let (entries, head) = (Mutex::default(), watch::Sender::default());
        let storage =
            Self { host, consortium, entries, head, last_entry: Mutex::default(), bodies };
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
        let body_ids = summary.body_hashes.into_iter().map(|(epoch, hash)| BodyId { epoch, hash });
        self.publish_head(summary.last_entry, body_ids);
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

    pub fn append_entries(
        &self,
        mut entries: Vec<Entry>,
        gap_policy: GapPolicy,
    ) -> Result<(), LedgerError> {
        let consortium = self.consortium.borrow().clone();
        self.use_store(|store| {
            let mut head = *self.head.borrow();
            entries.retain(|entry| entry.epoch >= head.next_epoch);
            if let Some(first) = entries.first()
                && first.epoch > head.next_epoch
                && gap_policy == GapPolicy::Allow
            {
                head = ChainHead { next_epoch: first.epoch, hash: first.previous_hash };
            }
            let mut valid_count = 0;
            let verification = entries.iter().try_for_each(|entry| {
                let (expected, received) = (head.next_epoch, entry.epoch);
                if received > expected {
                    return Err(LedgerError::Gap { expected, received });
                }
                head.advance_to_entry(entry, &consortium)?;
                valid_count += 1;
                Ok(())
            });
            if valid_count > 0 {
                let valid_entries = &entries[..valid_count];
                store.write_entries(valid_entries)?;
                let body_ids = valid_entries.iter().filter_map(BodyId::from_entry);
                self.publish_head(valid_entries.last().cloned(), body_ids);
            }
            verification
        })
    }

    fn remove_expired(&self, retention: Duration) -> Result<(), LedgerError> {
        let epoch_seconds = self.consortium.borrow().get_latest().timing.epoch_seconds;
        let retained_count = retention.as_secs().div_ceil(epoch_seconds).max(1);
        self.use_store(|store| {
            let first_epoch = Epoch(self.head.borrow().next_epoch.0.saturating_sub(retained_count));
            let oldest = store.read_entries(Epoch(0), 1, 0)?.pop();
            if oldest.is_some_and(|entry| entry.epoch < first_epoch) {
                store.remove_entries_before(first_epoch)?;
                self.bodies.index.send_modify(|index| index.remove_references_before(first_epoch));
            }
            Ok(())
        })?;
        Ok(self.bodies.collect_garbage()?)
    }
}
