//! The event log, as streams and webhooks read it.

use std::sync::Arc;

use jiff::Timestamp;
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
    pub time: Timestamp,
    #[serde(rename = "type")]
    pub event_type: EventType,
}

/// Selects events by their type.
#[derive(Clone)]
pub struct TypeFilter {
    /// Each type with the JSON text that its events contain.
    types: Vec<(EventType, String)>,
}

impl TypeFilter {
    pub fn new(types: &[EventType]) -> Self {
        let add_text = |&it: &EventType| (it, format!(r#""type":"{}""#, it.get_name()));
        Self { types: types.iter().map(add_text).collect() }
    }

    /// Returns `false` if no event among `lines` is selected.
    pub fn may_select(&self, lines: &str) -> bool {
        self.types.iter().any(|(_, text)| lines.contains(text))
    }

    /// Returns the selected events among `lines`. It parses none if their text rules all out.
    pub fn select_events<'a>(
        &self,
        lines: &'a str,
    ) -> serde_json::Result<Vec<(EventHeader, &'a str)>> {
        let mut events = Vec::new();
        if self.may_select(lines) {
            for line in lines.lines() {
                let header: EventHeader = serde_json::from_str(line)?;
                if self.types.iter().any(|&(event_type, _)| event_type == header.event_type) {
                    events.push((header, line));
                }
            }
        }
        Ok(events)
    }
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

    pub fn get_last_id(&self) -> EventId {
        *self.last_id.borrow()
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

    /// Two tasks append, so the ids may be announced out of order. Any change wakes the readers.
    pub(super) fn announce_last_id(&self, id: EventId) {
        self.last_id.send_if_modified(|last_id| std::mem::replace(last_id, id) != id);
    }

    pub(super) fn set_current(&self, is_current: bool) {
        if self.is_current.send_if_modified(|old| std::mem::replace(old, is_current) != is_current)
        {
            // A loss may have been recorded.
            self.wake_readers();
        }
    }

    pub(super) fn wake_readers(&self) {
        self.last_id.send_modify(|_| {});
    }
}
