//! A node's shares, outside the Raft log.
//!
//! A shard normally exists only in the memory of its evaluator and its standby, because the result
//! is durable within about a second. If the epoch stalls, [`copies`] puts it on two disks.
//! [`recovery`] obtains one that an evaluator lacks, and [`fetch`] serves such requests.

mod copies;
mod epoch_shares;
mod fetch;
mod files;
mod rankings;
mod recovery;
mod shard;

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::TryFutureExt;
use parking_lot::Mutex;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::registry::Registry;
use sodalis_net::timeouts::SHARE_DELETION_INTERVAL;
use sodalis_net::{CallError, Router};
use sodalis_protocol::config::ClockKind;
use sodalis_protocol::epoch::GroupState;
use sodalis_protocol::{Epoch, Statement};
use tokio::sync::Semaphore;
use tokio::task::JoinSet;

pub use copies::{StoreCopy, wait_until_stalled};
pub use epoch_shares::{EpochShares, Origin, SubmittedShard};
pub use fetch::FetchShares;
use files::ShareFiles;
pub use shard::{CheckedShard, ShardMetadata, ShardRecord};

use crate::context::NodeContext;

/// How long a restarted node waits for its group's time before its own wall clock expires shares.
const GROUP_TIME_TIMEOUT: Duration = Duration::from_secs(5);

pub struct ShareStore {
    context: Arc<NodeContext>,
    epochs: Mutex<BTreeMap<Epoch, Arc<EpochShares>>>,
    files: Arc<ShareFiles>,
    copy_permits: Semaphore,
    stored_submissions: Gauge,
    recovered_shards: Counter,
    write_errors: Counter,
}

/// Opens the share store, adds its procedures and metrics, and starts its task.
pub async fn start_store(
    context: &Arc<NodeContext>,
    router: &mut Router,
    registry: &mut Registry,
    tasks: &mut JoinSet<()>,
) -> io::Result<Arc<ShareStore>> {
    let store = Arc::new(ShareStore {
        context: context.clone(),
        epochs: Mutex::default(),
        files: ShareFiles::new(context.host.clone()),
        copy_permits: Semaphore::new(copies::MAX_CONCURRENT_COPY_COUNT),
        stored_submissions: Gauge::default(),
        recovered_shards: Counter::default(),
        write_errors: Counter::default(),
    });
    let load_files = move || {
        store.files.load_files(|record, blobs| store.insert_record(&record, blobs).is_ok())?;
        io::Result::Ok(store)
    };
    let store = context.host.run_blocking(load_files).await?;
    router.add_route_with_attachments(&store, |store, _, request, blobs| {
        store.serve_copy(request, blobs).map_ok(|is_stored| (is_stored, Vec::new()))
    });
    router.add_route_with_attachments(&store, |store, caller, request, _| {
        store.serve_fetch(caller, request)
    });
    store.register_metrics(registry.sub_registry_with_prefix("shares"));
    tasks.spawn(store.clone().delete_obsolete_shares());
    Ok(store)
}

impl ShareStore {
    fn register_metrics(&self, registry: &mut Registry) {
        let help = "Submissions of which this node holds a shard";
        registry.register("stored_submissions", help, self.stored_submissions.clone());
        let help = "Shards of a submission that this node fetched from other nodes";
        registry.register("repaired_shards", help, self.recovered_shards.clone());
        registry.register("write_errors", "Failed disk writes", self.write_errors.clone());
    }

    /// Returns the shares of `epoch` under its current configuration. A new version discards those
    /// that were checked against another layout.
    pub fn get_epoch_shares(&self, epoch: Epoch) -> Arc<EpochShares> {
        let mut epochs = self.epochs.lock();
        let consortium = self.context.get_consortium();
        let expected_hash = consortium.get_configuration_hash(epoch);
        if epochs.get(&epoch).is_none_or(|shares| shares.configuration_hash != expected_hash) {
            epochs.insert(epoch, Arc::new(EpochShares::new(&consortium, epoch)));
        }
        epochs[&epoch].clone()
    }

    /// Keeps the result of [`Self::check_shard`].
    pub fn insert_shard(
        &self,
        metadata: ShardMetadata,
        blobs: Vec<Bytes>,
        origin: Origin,
    ) -> Result<Arc<CheckedShard>, CallError> {
        let shares = self.get_epoch_shares(metadata.epoch);
        let shard = self.check_shard(&shares, metadata, blobs, origin)?;
        shares.insert_shard(shard, origin).map_err(CallError::from_invalid_request)
    }

    /// Checks `blobs` against `metadata` and the layout of `shares`. Hashes them on the calling thread.
    pub fn check_shard(
        &self,
        shares: &EpochShares,
        metadata: ShardMetadata,
        blobs: Vec<Bytes>,
        origin: Origin,
    ) -> Result<Arc<CheckedShard>, CallError> {
        self.context.speed.received_bytes.add_blobs(&blobs);
        let ShardMetadata { epoch, configuration_hash: received, .. } = metadata;
        let (consortium, expected) = (self.context.get_consortium(), shares.configuration_hash);
        if received != expected || received != consortium.get_configuration_hash(epoch) {
            // Retryable, because this node may be the one that lacks a configuration version.
            return Err(CallError::Unavailable(format!(
                "the shard names configuration {received}, but epoch {epoch} uses {expected}"
            )));
        }
        (metadata.check_blobs(&consortium, shares, self.context.group, blobs, origin))
            .map_err(CallError::from_invalid_request)
    }

    /// Like [`Self::insert_shard`], for a shard of a committed submission. Keeps its header too.
    fn insert_record(
        &self,
        record: &ShardRecord,
        blobs: Vec<Bytes>,
    ) -> Result<SubmittedShard, CallError> {
        let (consortium, header) = (self.context.get_consortium(), record.header.clone());
        let metadata =
            record.check_descriptor(&consortium).map_err(CallError::from_invalid_request)?;
        let shard = self.insert_shard(metadata, blobs, Origin::Committed)?;
        let submission_id = header.compute_digest(&consortium);
        self.get_epoch_shares(header.epoch).insert_header(submission_id, &header);
        Ok((header, shard))
    }

    /// Returns whether the endorsement deadline has passed, which a node that is cut off learns
    /// from no entry. The age decides too, so that a clock that jumps ahead deletes nothing.
    fn is_expired(&self, shares: &EpochShares) -> bool {
        let timing = self.context.get_consortium().get_configuration(shares.epoch).timing;
        // Uploads are accepted from two epochs before the close.
        let lifetime =
            Duration::from_millis(2 * timing.get_epoch_millis() + timing.vote_deadline_ms);
        let time_since_close = self.context.compute_time_since_close(shares.epoch);
        let mut age = shares.get_age();
        if time_since_close.is_ok() || age > GROUP_TIME_TIMEOUT {
            age = age.saturating_add(self.files.get_age_at_start(shares.epoch));
        }
        timing.clock == ClockKind::System
            && age > lifetime
            && !time_since_close.is_ok_and(|it| it.as_millis() <= timing.vote_deadline_ms.into())
    }

    /// Shares outlive their epoch until its seal deadline, because an upload that completes by then
    /// makes the group wait for its member again.
    async fn delete_obsolete_shares(self: Arc<Self>) {
        let context = &self.context;
        loop {
            let state = context.replica.get_state();
            let is_obsolete = |epoch: &Epoch, shares: &mut Arc<EpochShares>| {
                context.are_shares_obsolete(&state, *epoch)
                    && !context.is_before_seal_deadline(*epoch)
                    || self.is_expired(shares)
            };
            let obsolete: Vec<_> = self.epochs.lock().extract_if(.., is_obsolete).collect();
            obsolete.iter().for_each(|(_, shares)| shares.deletion.cancel());
            (self.epochs.lock().values().filter(|shares| state.are_shares_obsolete(shares.epoch)))
                .for_each(|shares| shares.obsolescence.cancel());
            let retained_epochs = Vec::from_iter(self.epochs.lock().keys().copied());
            self.files.delete_epochs(|epoch| {
                context.are_shares_obsolete(&state, epoch) || !retained_epochs.contains(&epoch)
            });
            if !obsolete.is_empty() {
                // Zeroizing takes up to 50 ms, for which the result's delivery must not wait.
                context.host.run_compute(move || drop(obsolete)).await;
            }
            let count: usize = self.epochs.lock().values().map(|it| it.count_submissions()).sum();
            self.stored_submissions.set(count as i64);
            let get_progress = |state: &GroupState| {
                let open_epochs = state.get_open_epochs().values();
                (state.get_head(), open_epochs.filter(|it| it.is_outcome_decided()).count())
            };
            let known = get_progress(&state);
            let progress =
                context.wait_for_state(|later| (get_progress(later) != known).then_some(()));
            tokio::select! {
                biased;
                () = progress => {}
                _ = context.ticks.wait_for_tick(SHARE_DELETION_INTERVAL) => {}
            }
        }
    }
}
