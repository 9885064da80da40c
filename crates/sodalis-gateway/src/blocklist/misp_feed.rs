//! Records what the MISP feed serves, because each attribute needs a deletion later.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use ipnet::IpNet;
use parking_lot::Mutex;
use sodalis_blocklist::{Blocklist, MispDeletion};
use sodalis_history::Store;
use sodalis_host::{Host, write_durably};
use sodalis_protocol::Epoch;
use tokio::time::{sleep, timeout};

use crate::MaterializedViews;

/// It tells a later process that the store may lack attributes. It is empty, so it fits on a full disk.
const MARKER_FILE: &str = "misp-unrecorded";
/// It tells the next process that this one has ended with every attribute recorded or marked.
const EXIT_FILE: &str = "misp-closed";
/// A store that lacks this many closed epochs at a start may have hung during a fetch.
const MIN_LAG_EPOCH_COUNT: u64 = 2;
/// A disk that hangs must not prevent an exit.
const EXIT_TIMEOUT: Duration = Duration::from_secs(5);
const STORE_TIMEOUT: Duration = Duration::from_secs(20);
const RETRY_DELAY: Duration = Duration::from_secs(5);
/// Twice the largest list. They take about 150 MB.
const MAX_UNRECORDED_COUNT: usize = 4_000_000;

#[derive(Default)]
pub struct MispRecorder {
    /// The attributes that were served while the store failed or hung.
    unrecorded_prefixes: Mutex<BTreeSet<IpNet>>,
    /// Admits one update of the store at a time.
    write_lock: Arc<tokio::sync::Mutex<()>>,
    /// The task that repeats failed writes holds it.
    retry_lock: Arc<tokio::sync::Mutex<()>>,
    /// Whether the earlier process may have ended without either file.
    is_exit_unchecked: AtomicBool,
}

impl MispRecorder {
    pub async fn open_on_host(host: &Arc<dyn Host>) -> Self {
        let disk = host.get_disk();
        let remove_file = move || disk.remove_file(EXIT_FILE).and_then(|()| disk.sync_path(""));
        let is_exit_unchecked = host.run_blocking(remove_file).await.is_err().into();
        Self { is_exit_unchecked, ..Self::default() }
    }

    /// Blocks. The caller holds `write_lock`.
    fn store_unrecorded_prefixes(&self, store: &Store) -> anyhow::Result<()> {
        let mut prefixes = std::mem::take(&mut *self.unrecorded_prefixes.lock());
        if prefixes.is_empty() {
            return Ok(());
        }
        let result = store.record_served_attributes(prefixes.iter().copied());
        result.inspect_err(|_| self.unrecorded_prefixes.lock().append(&mut prefixes))
    }
}

impl MaterializedViews {
    /// Creates the marker that an earlier process could not, because its disk hung or took no file.
    /// The store of that process ends before `next_epoch`.
    pub(crate) async fn check_misp_exit(&self, next_epoch: Option<Epoch>) {
        let is_unchecked = &self.blocklist.misp_recorder.is_exit_unchecked;
        let start_epoch = self.gateway.get_start_epoch();
        if is_unchecked.load(Ordering::Relaxed)
            && next_epoch.is_some_and(|epoch| epoch + MIN_LAG_EPOCH_COUNT <= start_epoch)
        {
            let disk = self.gateway.host.get_disk();
            let create_marker = move || Ok(write_durably(&*disk, MARKER_FILE, &[])?);
            self.retry_storage_job("mark the MISP feed as incomplete", create_marker).await;
        }
        is_unchecked.store(false, Ordering::Relaxed);
    }

    /// Tells the next process whether the store may lack attributes. The API must have ended.
    pub(crate) async fn close_misp_feed(&self) {
        let (recorder, disk) = (self.blocklist.misp_recorder.clone(), self.gateway.host.get_disk());
        let close = async {
            let _guard = recorder.write_lock.lock().await;
            let name = match recorder.unrecorded_prefixes.lock().is_empty() {
                false => MARKER_FILE,
                true if recorder.is_exit_unchecked.load(Ordering::Relaxed) => return Ok(()),
                true => EXIT_FILE,
            };
            self.gateway.host.run_blocking(move || disk.write_file(name, &[])).await
        };
        if let Err(error) = timeout(EXIT_TIMEOUT, close).await.unwrap_or_else(|it| Err(it.into())) {
            tracing::debug!(%error, "cannot create {EXIT_FILE}");
        }
    }

    /// Records that the feed serves `blocklist`, and returns its deletions. It returns none while the
    /// store fails or hangs, so that the feed still has the current entries.
    pub(crate) async fn record_misp_feed(
        self: &Arc<Self>,
        blocklist: Arc<Blocklist>,
    ) -> anyhow::Result<Vec<MispDeletion>> {
        let (policy, now, served) =
            (self.blocklist.get_policy(), self.gateway.get_time(), blocklist.clone());
        let (disk, is_history_loaded) =
            (self.gateway.host.get_disk(), *self.is_history_loaded.borrow());
        let record = self.update_misp_rows(move |store| {
            let has_marker = disk.read_file_size(MARKER_FILE).is_ok();
            store.recover_misp_feed(&policy.settings, now, has_marker)?;
            let deletions = store.record_misp_feed(&served)?;
            if has_marker && is_history_loaded {
                disk.remove_file(MARKER_FILE)?;
            }
            Ok(deletions)
        });
        let result = timeout(STORE_TIMEOUT, record).await;
        result.unwrap_or_else(|elapsed| Err(elapsed.into())).or_else(|error| {
            tracing::warn!("the MISP feed lacks its deletions: {error:#}");
            let mut unrecorded = self.blocklist.misp_recorder.unrecorded_prefixes.lock();
            if unrecorded.len() >= MAX_UNRECORDED_COUNT {
                return Err(error.context("cannot record the attributes of the MISP feed"));
            }
            unrecorded.extend(blocklist.list_prefixes());
            self.start_misp_retries();
            Ok(Vec::new())
        })
    }

    /// Stores the unrecorded attributes as soon as possible, because a restart may precede the next fetch.
    fn start_misp_retries(self: &Arc<Self>) {
        let Ok(guard) = self.blocklist.misp_recorder.retry_lock.clone().try_lock_owned() else {
            return;
        };
        let views = self.clone();
        tokio::spawn(async move {
            loop {
                sleep(RETRY_DELAY).await;
                let result = views.update_misp_rows(|_| Ok(())).await;
                let unrecorded = views.blocklist.misp_recorder.unrecorded_prefixes.lock();
                if result.is_ok() && unrecorded.is_empty() {
                    // Under the lock, so that the next addition starts another task.
                    return drop(guard);
                }
            }
        });
    }

    /// Stores the unrecorded attributes, and then runs the blocking `update`.
    async fn update_misp_rows<T: Send + 'static>(
        &self,
        update: impl FnOnce(&Store) -> anyhow::Result<T> + Send + 'static,
    ) -> anyhow::Result<T> {
        let (recorder, store) = (self.blocklist.misp_recorder.clone(), self.store.clone());
        let guard = recorder.write_lock.clone().lock_owned().await;
        let disk = self.gateway.host.get_disk();
        let job = move || {
            let _guard = guard;
            let result = recorder.store_unrecorded_prefixes(&store).and_then(|()| update(&store));
            if result.is_err()
                && let Err(error) = disk.write_file(MARKER_FILE, &[])
            {
                tracing::debug!(%error, "cannot create {MARKER_FILE}");
            }
            result
        };
        self.gateway.host.run_blocking(job).await
    }
}
