//! Appends events to the log as the blocklist changes and results arrive.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use ipnet::IpNet;
use jiff::Timestamp;
use serde::Deserialize;
use sodalis_history::{EventId, EventLog, EventType};
use sodalis_host::Host;
use sodalis_protocol::Epoch;
use tokio::sync::watch;

use super::Frontend;
use crate::results::EntryCursor;

const REMOVAL_INTERVAL: Duration = Duration::from_secs(60);

/// The event log, for asynchronous callers.
#[derive(Clone)]
pub struct EventFeed {
    host: Arc<dyn Host>,
    log: Arc<EventLog>,
    last_id: watch::Sender<EventId>,
}

/// The fields of a stored event by which it is routed.
#[derive(Deserialize)]
pub struct EventHeader {
    pub id: EventId,
    #[serde(rename = "type")]
    pub event_type: EventType,
}

impl EventFeed {
    pub fn new(host: Arc<dyn Host>) -> Self {
        Self { log: Arc::new(EventLog::new(host.get_disk())), host, last_id: watch::Sender::new(0) }
    }

    pub async fn use_log<T: Send + 'static>(
        &self,
        job: impl FnOnce(&EventLog) -> T + Send + 'static,
    ) -> T {
        let log = self.log.clone();
        self.host.run_blocking(move || job(&log)).await
    }

    /// The value changes after each append.
    pub fn watch_last_id(&self) -> watch::Receiver<EventId> {
        self.last_id.subscribe()
    }

    fn announce_last_id(&self, id: EventId) {
        self.last_id.send_if_modified(|last_id| std::mem::replace(last_id, id.max(*last_id)) < id);
    }
}

impl Frontend {
    /// Returns since when each entry was listed before the start. It is empty if the gateway was
    /// stopped for so long that listings may have been interrupted.
    pub(super) async fn read_first_epochs(&self) -> BTreeMap<IpNet, Epoch> {
        let window_start = self.blocklist.get_window_start(self.gateway.get_current_epoch());
        let first_epochs = self.events.use_log(move |log| match log.find_next_epoch()? {
            Some(epoch) if epoch >= window_start => log.list_first_epochs(),
            _ => Ok(BTreeMap::new()),
        });
        // `record_result_events` reports an unreadable log.
        first_epochs.await.unwrap_or_default()
    }

    pub(super) async fn record_blocklist_events(&self) -> Infallible {
        let mut versions = self.blocklist.follow_versions();
        loop {
            let (blocklist, log) = (versions.wait_for_next().await, self.events.log.clone());
            let gateway = self.gateway.clone();
            let record = move || log.record_blocklist(&blocklist, gateway.get_time());
            self.events
                .announce_last_id(self.retry_storage_job("record source events", record).await);
        }
    }

    /// Also covers the epochs during which the gateway was stopped.
    pub(super) async fn record_result_events(&self) -> Infallible {
        let log = self.events.log.clone();
        let next_epoch =
            self.retry_storage_job("read the event log", move || log.find_next_epoch()).await;
        let next_epoch = next_epoch.unwrap_or_else(|| self.get_window_start());
        let mut cursor = EntryCursor::new(self.gateway.get_ledger(), next_epoch);
        loop {
            let result = self.wait_for_published(&mut cursor, "the event log").await;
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

    pub(super) async fn remove_expired_events(&self) -> Infallible {
        loop {
            tokio::time::sleep(REMOVAL_INTERVAL).await;
            let cutoff = self.gateway.get_time().checked_sub(self.gateway.retention);
            let (cutoff, log) = (cutoff.unwrap_or(Timestamp::MIN), self.events.log.clone());
            self.retry_storage_job("delete old events", move || log.remove_events_before(cutoff))
                .await;
        }
    }
}
