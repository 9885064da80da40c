//! The event log, as streams and webhooks read it.

use std::sync::Arc;

use serde::Deserialize;
use sodalis_history::{EventId, EventLog, EventType, Store};
use sodalis_host::Host;
use tokio::sync::watch;

/// The event log, for asynchronous callers.
#[derive(Clone)]
pub struct EventFeed {
    host: Arc<dyn Host>,
    store: Arc<Store>,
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
    pub fn new(host: Arc<dyn Host>, store: Arc<Store>) -> Self {
        Self { host, store, last_id: watch::Sender::new(0), is_current: watch::Sender::new(false) }
    }

    pub async fn use_log<T: Send + 'static>(
        &self,
        job: impl FnOnce(&EventLog) -> T + Send + 'static,
    ) -> T {
        let store = self.store.clone();
        self.host.run_blocking(move || job(&store.events)).await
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

    pub(super) fn announce_last_id(&self, id: EventId) {
        self.last_id.send_if_modified(|last_id| std::mem::replace(last_id, id) != id);
    }

    pub(super) fn set_current(&self, is_current: bool) {
        if self.is_current.send_if_modified(|old| std::mem::replace(old, is_current) != is_current)
        {
            // A loss may have been recorded.
            self.last_id.send_modify(|_| {});
        }
    }
}
