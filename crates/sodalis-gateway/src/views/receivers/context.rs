//! What the task of one receiver reads, and where it reports its health.

use jiff::Timestamp;
use parking_lot::Mutex;
use prometheus_client::metrics::gauge::Gauge;
use serde::Serialize;

use crate::Gateway;
use crate::views::events::EventFeed;
use crate::views::own_floods::OwnFloods;
use crate::views::own_sources::OwnSources;

#[derive(Clone, Serialize)]
pub struct WebhookHealth {
    /// Its position in the configuration, and its host.
    pub name: String,
    /// Why the last delivery failed.
    pub error: Option<String>,
    /// When the last delivery ended, or the receiver was found to have every event.
    pub checked: Option<Timestamp>,
}

pub struct ReceiverContext<'a> {
    pub gateway: &'a Gateway,
    pub events: &'a EventFeed,
    pub own_floods: &'a OwnFloods,
    pub own_sources: &'a OwnSources,
    pub health: &'a Mutex<WebhookHealth>,
    pub failing_gauge: Gauge,
}

impl ReceiverContext<'_> {
    pub fn record_error(&self, error: Option<String>) {
        let mut health = self.health.lock();
        if error.is_some() && health.error.is_none() {
            tracing::error!(webhook = health.name, error, "cannot deliver events; retrying");
        }
        self.failing_gauge.set(error.is_some().into());
        (health.error, health.checked) = (error, Some(self.gateway.get_time()));
    }
}
