//! Recognizes an old disk, so that webhooks and readers by time can be told to start again. Event
//! ids, and readers that resume after an id, do not depend on it.

use std::convert::Infallible;
use std::future::pending;
use std::ops::Range;
use std::time::Duration;

use jiff::Timestamp;
use sodalis_history::{EventId, Store};
use sodalis_protocol::Epoch;
use sodalis_protocol::config::Timing;
use sodalis_protocol::ledger::Status;

use super::MaterializedViews;
use crate::Gateway;
use crate::results::{EntryCursor, LEDGER_RETRY_DELAY};

const CORRUPT_FILE_CHECK_INTERVAL: Duration = Duration::from_secs(2);

/// Returns to how many published epochs a process that stops may have contributed without recording
/// them: those that still await their result, and one that it was recording.
fn count_unrecordable_epochs(timing: Timing) -> u64 {
    timing.vote_deadline_ms.div_ceil(timing.epoch_seconds * 1000) + 1
}

impl MaterializedViews {
    /// Repeats `append`, which returns the log's last id, until it succeeds, and wakes the readers.
    pub(super) async fn append_events(
        &self,
        operation: &'static str,
        append: impl FnOnce() -> anyhow::Result<EventId> + Clone + Send + 'static,
    ) {
        let watermark = self.event_watermark.clone();
        let job = move || append().inspect(|&last_id| watermark.advance_id(last_id));
        self.events.announce_last_id(self.retry_storage_job(operation, job).await);
    }

    /// Reports a problem until the operator removes the corrupt store, if there is one.
    pub(super) async fn report_corrupt_store(&self) -> Infallible {
        let (host, name) = (&self.gateway.host, Store::CORRUPT_FILE_NAME);
        loop {
            let disk = host.get_disk();
            let exists = host.run_blocking(move || disk.read_file_size(name).is_ok()).await;
            self.gateway.result_health.lock().store_warning = exists.then(|| {
                format!(
                    "{} was corrupt, and may lack events, history and trends that only a backup has; \
                     delete {name} in the data directory to end this report",
                    Store::FILE_NAME
                )
            });
            if !exists {
                return pending().await;
            }
            tokio::time::sleep(CORRUPT_FILE_CHECK_INTERVAL).await;
        }
    }

    /// Records a loss of events if the store, which ends before `next_epoch`, seems to be an old one.
    /// Otherwise it returns the search, which [`Self::continue_loss_search`] must complete.
    pub(super) async fn check_for_lost_events(
        &self,
        next_epoch: Option<Epoch>,
    ) -> Option<PendingLoss> {
        let mut search = LossSearch::new(&self.gateway, next_epoch);
        let has_lost_events = search.read_new_entries(&self.gateway).await;
        let (store, gateway, path) =
            (self.store.clone(), self.gateway.clone(), self.store_path.clone());
        let watermark = self.event_watermark.clone();
        let check = move || {
            // Not every file system stores the creation time.
            let creation_time =
                path.metadata()?.created().ok().map(TryInto::try_into).transpose()?;
            let last_id = store.events.read_last_id()?;
            let is_loss_suspected = has_lost_events || watermark.detect_rollback(last_id);
            let period =
                store.check_for_loss(is_loss_suspected, creation_time, gateway.get_time())?;
            watermark.reset_id(last_id);
            Ok(period)
        };
        Some(search).zip(self.retry_storage_job("record the loss of events", check).await)
    }

    /// The ledger may have been short at first, because it or the groups were being refilled. Events
    /// do not wait for that, since it lasts as long as an outage of the groups.
    pub(super) async fn continue_loss_search(&self, pending: &mut Option<PendingLoss>) {
        if let Some((search, _)) = pending
            && search.read_new_entries(&self.gateway).await
            && let Some((_, period)) = pending.take()
        {
            let (store, gateway) = (self.store.clone(), self.gateway.clone());
            let record = move || store.record_loss(period, gateway.get_time());
            self.retry_storage_job("record the loss of events", record).await;
            self.events.wake_readers();
        }
    }
}

/// An incomplete search, and the period whose events are lost if it succeeds.
pub(super) type PendingLoss = (LossSearch, Range<Timestamp>);

/// An old disk looks like a stopped gateway's, but the ledger tells them apart: it lists the member
/// in epochs before the start of which the disk knows nothing.
pub(super) struct LossSearch {
    cursor: EntryCursor,
    /// The epoch of the start, which a later step of the clock must not move.
    end_epoch: Epoch,
    /// How many further published epochs the log may lack after a plain stop.
    remaining_count: u64,
}

impl LossSearch {
    /// The log ends before `next_epoch`.
    fn new(gateway: &Gateway, next_epoch: Option<Epoch>) -> Self {
        let first_epoch = next_epoch.unwrap_or(gateway.get_consortium().get_genesis().next_epoch);
        let timing = gateway.get_consortium().get_configuration(first_epoch).timing;
        Self {
            cursor: EntryCursor::new(&gateway.ledger, first_epoch),
            end_epoch: gateway.get_start_epoch(),
            // A log without any result is a new one, although the member has contributed.
            remaining_count: next_epoch.map_or(0, |_| count_unrecordable_epochs(timing)),
        }
    }

    /// Returns whether an earlier process may have served events that the log lacks.
    async fn read_new_entries(&mut self, gateway: &Gateway) -> bool {
        while let expected_epoch = self.cursor.get_next_epoch()
            && expected_epoch < self.end_epoch
        {
            let entry = match self.cursor.read_next().await {
                Ok(Some(entry)) => entry,
                Ok(None) => break,
                Err(error) => {
                    tracing::warn!(%error, "cannot read the ledger");
                    tokio::time::sleep(LEDGER_RETRY_DELAY).await;
                    continue;
                }
            };
            if entry.epoch > expected_epoch {
                return true;
            }
            let manifest = entry.outcome.get_manifest();
            if manifest.is_some_and(|manifest| manifest.contributors.contains_key(&gateway.member))
            {
                let published_count = u64::from(entry.outcome.get_status() == Status::Published);
                if published_count > self.remaining_count
                    || !matches!(gateway.find_submission(entry.epoch).await, Ok(Some(_)))
                {
                    return true;
                }
                self.remaining_count -= published_count;
            }
        }
        false
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_epoch_within_the_endorsement_deadline_may_be_unrecorded() {
        let short_timing = Timing { epoch_seconds: 2, ..Timing::default() };
        assert_eq!([Timing::default(), short_timing].map(count_unrecordable_epochs), [3, 11]);
    }
}
