//! Appends events to the log as the blocklist changes and results arrive.

use std::convert::Infallible;
use std::future::pending;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use jiff::Timestamp;
use serde::Deserialize;
use sodalis_blocklist::{BlocklistEntry, Listings};
use sodalis_history::{EventId, EventLog, EventType};
use sodalis_host::Host;
use sodalis_ledger::LedgerError;
use sodalis_protocol::Epoch;
use sodalis_protocol::config::Timing;
use sodalis_protocol::ledger::Status;
use tokio::sync::watch;

use super::Frontend;
use crate::clock::convert_to_timestamp;
use crate::results::{EntryCursor, LEDGER_RETRY_DELAY};

const REMOVAL_INTERVAL: Duration = Duration::from_secs(60);

/// Returns to how many published epochs a process that stops may have contributed without recording
/// them: those that still await their result, and one that it was recording.
fn count_unrecordable_epochs(timing: Timing) -> u64 {
    timing.vote_deadline_ms.div_ceil(timing.epoch_seconds * 1000) + 1
}

/// The event log, for asynchronous callers.
#[derive(Clone)]
pub struct EventFeed {
    host: Arc<dyn Host>,
    log: Arc<EventLog>,
    path: PathBuf,
    last_id: watch::Sender<EventId>,
    is_current: watch::Sender<bool>,
}

/// The fields of a stored event by which it is routed.
#[derive(Deserialize)]
pub struct EventHeader {
    pub id: EventId,
    #[serde(rename = "type")]
    pub event_type: EventType,
}

impl EventFeed {
    pub fn new(host: Arc<dyn Host>, data_directory: &Path) -> Self {
        let path = data_directory.join(EventLog::FILE_NAME);
        Self {
            log: Arc::new(EventLog::new(host.get_disk())),
            host,
            path,
            last_id: watch::Sender::new(0),
            is_current: watch::Sender::new(false),
        }
    }

    pub async fn use_log<T: Send + 'static>(
        &self,
        job: impl FnOnce(&EventLog) -> T + Send + 'static,
    ) -> T {
        let log = self.log.clone();
        self.host.run_blocking(move || job(&log)).await
    }

    /// The value changes after each append, and after a loss is recorded.
    pub fn watch_last_id(&self) -> watch::Receiver<EventId> {
        self.last_id.subscribe()
    }

    /// Returns whether the log has recorded a confirmed list since the start. Until then it may be
    /// an old or a new one, from which a reader must not start again.
    pub fn is_current(&self) -> bool {
        *self.is_current.borrow()
    }

    pub async fn wait_until_current(&self) {
        // The sender lives as long as `self`.
        let _ = self.is_current.subscribe().wait_for(|is_current| *is_current).await;
    }

    fn announce_last_id(&self, id: EventId) {
        self.last_id.send_if_modified(|last_id| std::mem::replace(last_id, id.max(*last_id)) < id);
    }
}

impl Frontend {
    /// Returns the entries before the start. It is empty if the gateway was stopped for so long that
    /// listings may have been interrupted.
    pub(super) async fn read_previous_entries(&self) -> Vec<BlocklistEntry> {
        let window_start = self.blocklist.get_window_start(self.gateway.get_current_epoch());
        let entries = self.events.use_log(move |log| match log.find_next_epoch()? {
            Some(epoch) if epoch >= window_start => log.list_entries(),
            _ => Ok(Vec::new()),
        });
        // `record_result_events` reports an unreadable log.
        entries.await.unwrap_or_default()
    }

    /// Returns the first epoch whose floods the event log awaits, or `None` until the log has been
    /// compared with the ledger.
    pub fn get_next_event_epoch(&self) -> Option<Epoch> {
        *self.next_event_epoch.lock()
    }

    /// Changes the log only once the ledger has caught up, and the time is known.
    pub(super) async fn record_events(&self) -> Infallible {
        self.blocklist.follow_versions().wait_for_confirmed().await;
        let (log, gateway) = (self.events.log.clone(), self.gateway.clone());
        let path = self.events.path.clone();
        let import = move || {
            log.import_backup(gateway.get_time())?;
            // Not every file system stores the creation time.
            let Ok(creation_time) = path.metadata()?.created() else { return Ok(()) };
            log.check_creation_time(creation_time.try_into()?, gateway.get_time())
        };
        self.retry_storage_job("open the event log", import).await;
        let log = self.events.log.clone();
        let next_epoch =
            self.retry_storage_job("read the event log", move || log.find_next_epoch()).await;
        let has_lost_events = loop {
            match self.has_lost_events(next_epoch).await {
                Ok(has_lost_events) => break has_lost_events,
                Err(error) => tracing::warn!(%error, "cannot read the ledger"),
            }
            tokio::time::sleep(LEDGER_RETRY_DELAY).await;
        };
        if has_lost_events {
            tracing::warn!(
                "the event log may lack events that were served; new ones get higher ids"
            );
            let (log, gateway) = (self.events.log.clone(), self.gateway.clone());
            let record = move || log.record_loss(gateway.get_time());
            self.retry_storage_job("record the loss of events", record).await;
        }
        self.events.last_id.send_modify(|_| {});
        tokio::select! {
            never = self.record_blocklist_events() => never,
            never = self.record_result_events(next_epoch) => never,
            never = self.remove_expired_events() => never,
        }
    }

    /// Returns whether an earlier process may have served events that the log, which ends before
    /// `next_epoch`, lacks. An old disk looks like a stopped gateway's, but the ledger tells them
    /// apart: it lists the member in epochs of which the disk knows nothing.
    async fn has_lost_events(&self, next_epoch: Option<Epoch>) -> Result<bool, LedgerError> {
        let gateway = &self.gateway;
        let first_epoch = next_epoch.unwrap_or(gateway.get_consortium().get_genesis().next_epoch);
        let (mut cursor, mut unrecorded_count) =
            (EntryCursor::new(&gateway.ledger, first_epoch), 0);
        // A log without any result is a new one, although the member has contributed.
        let timing = gateway.get_consortium().get_configuration(first_epoch).timing;
        let max_count = next_epoch.map_or(0, |_| count_unrecordable_epochs(timing));
        while let expected_epoch = cursor.get_next_epoch()
            && expected_epoch < gateway.get_start_epoch()
            && let Some(entry) = cursor.read_next().await?
        {
            if entry.epoch > expected_epoch {
                return Ok(true);
            }
            let manifest = entry.outcome.get_manifest();
            if manifest.is_some_and(|manifest| manifest.contributors.contains_key(&gateway.member))
            {
                unrecorded_count += u64::from(entry.outcome.get_status() == Status::Published);
                if unrecorded_count > max_count
                    || !matches!(gateway.find_submission(entry.epoch).await, Ok(Some(_)))
                {
                    return Ok(true);
                }
            }
        }
        Ok(false)
    }

    async fn record_blocklist_events(&self) -> Infallible {
        let mut versions = self.blocklist.follow_versions();
        loop {
            let version = tokio::select! {
                version = versions.wait_for_confirmed() => version,
                () = self.events.log.wait_for_replacement() => {
                    self.blocklist.follow_versions().wait_for_confirmed().await
                }
            };
            let log = self.events.log.clone();
            let read = move || log.find_next_listed_epoch();
            // The gateway was stopped or cut off, or could not write the log.
            if let Some(next_epoch) = self.retry_storage_job("read the event log", read).await
                && (next_epoch < version.epochs.start || !self.events.is_current())
            {
                self.record_missed_epochs(next_epoch..version.epochs.end).await;
            }
            let (log, gateway) = (self.events.log.clone(), self.gateway.clone());
            let record = move || {
                log.record_blocklist(&version.blocklist, version.epochs.end, gateway.get_time())
            };
            self.events
                .announce_last_id(self.retry_storage_job("record source events", record).await);
            self.events.is_current.send_if_modified(|value| !std::mem::replace(value, true));
        }
    }

    /// Records the list as it was after each of `epochs`, which also depends on the epochs before.
    async fn record_missed_epochs(&self, epochs: Range<Epoch>) {
        let (service, consortium) = (&self.blocklist, self.gateway.get_consortium());
        let log = self.events.log.clone();
        let announced =
            self.retry_storage_job("read the event log", move || log.list_entries()).await;
        let mut cursor =
            EntryCursor::new(self.gateway.get_ledger(), service.get_window_start(epochs.start));
        let mut listings = Listings::default();
        let mut prefixes = Vec::from_iter(announced.iter().map(|entry| entry.prefix));
        while !epochs.is_empty()
            && cursor.get_next_epoch() < epochs.end
            && let entry = cursor.wait_for_next().await
            && entry.epoch < epochs.end
        {
            let load = || self.gateway.load_sources(&entry, service.settings.include_prefixes);
            let result = self.wait_for_result("the source events", load, pending()).await;
            let Some(result) = result.filter(|result| result.status == Status::Published) else {
                continue;
            };
            let (epoch, settings) = (entry.epoch, service.settings.clone());
            let window_start = service.get_window_start(epoch);
            let add_sources = move || {
                listings.add_sources(epoch, &result.sources, window_start, &settings);
                listings
            };
            listings = self.gateway.host.run_blocking(add_sources).await;
            if epoch < epochs.start {
                continue;
            }
            service.restore_into(&mut listings, &announced);
            let blocklist;
            (listings, blocklist) = service.derive_past_list(listings, epoch, prefixes).await;
            prefixes = blocklist.list_prefixes().collect();
            let close = (epoch, convert_to_timestamp(consortium.get_close_millis(epoch)));
            let (log, gateway) = (self.events.log.clone(), self.gateway.clone());
            let blocklist = Arc::new(blocklist);
            let record = move || log.record_missed_epoch(close, &blocklist, gateway.get_time());
            self.events
                .announce_last_id(self.retry_storage_job("record source events", record).await);
        }
    }

    /// Also covers the epochs during which the gateway was stopped.
    async fn record_result_events(&self, next_epoch: Option<Epoch>) -> Infallible {
        let next_epoch = next_epoch.unwrap_or_else(|| self.get_window_start());
        let mut cursor = EntryCursor::new(self.gateway.get_ledger(), next_epoch);
        loop {
            *self.next_event_epoch.lock() = Some(cursor.get_next_epoch());
            let (result, _) = self.wait_for_published(&mut cursor, "the event log").await;
            let own_sources = self
                .own_sources
                .list_released(&result)
                .map(|(prefix, source)| (prefix, source.into()));
            let own_sources = Vec::from_iter(own_sources);
            let window_start = self.blocklist.get_window_start(result.epoch);
            let (log, gateway) = (self.events.log.clone(), self.gateway.clone());
            let record = move || {
                log.record_result(
                    result.epoch,
                    &result.activity,
                    &own_sources,
                    window_start,
                    gateway.get_time(),
                )
            };
            self.events
                .announce_last_id(self.retry_storage_job("record flood events", record).await);
        }
    }

    async fn remove_expired_events(&self) -> Infallible {
        loop {
            tokio::time::sleep(REMOVAL_INTERVAL).await;
            let cutoff = self.gateway.get_time().checked_sub(self.gateway.retention);
            let (cutoff, log) = (cutoff.unwrap_or(Timestamp::MIN), self.events.log.clone());
            self.retry_storage_job("delete old events", move || log.remove_events_before(cutoff))
                .await;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_epoch_within_the_vote_deadline_may_be_unrecorded() {
        let short_timing = Timing { epoch_seconds: 2, ..Timing::default() };
        assert_eq!([Timing::default(), short_timing].map(count_unrecordable_epochs), [3, 11]);
    }
}
