//! The collectors that a gateway has heard from.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::Serialize;
use sodalis_protocol::Name;
use sodalis_protocol::config::Timing;
use tokio::time::Instant;

use crate::{CollectorHealth, ListenerHealth};

const EMBEDDED_NAME: &str = "embedded";
/// A lost collector stays visible for this long.
const MIN_RETENTION: Duration = Duration::from_secs(3600);

#[derive(Clone, Debug, Serialize)]
pub struct CollectorStatus {
    /// The name in the collector's certificate, or `embedded`.
    pub name: Name,
    /// The time since its last message. A running collector sends one every second.
    pub silent_millis: u64,
    pub warnings: Vec<String>,
    pub health: CollectorHealth,
}

pub(super) struct CollectorTable {
    /// The time and sequence number of each instance's last request.
    instances: BTreeMap<u64, (Instant, u64)>,
    healths: BTreeMap<Name, (Instant, CollectorHealth)>,
    /// Longer than counts stay usable, so a forgotten instance cannot repeat any.
    retention: Duration,
}

impl CollectorTable {
    pub fn new(timing: Timing) -> Self {
        let retention = MIN_RETENTION.max(Duration::from_secs(4 * timing.epoch_seconds));
        Self { instances: BTreeMap::new(), healths: BTreeMap::new(), retention }
    }

    /// Records a request, and returns whether it is new.
    pub fn admit_request(
        &mut self,
        name: Name,
        instance: u64,
        sequence_number: u64,
        health: Option<CollectorHealth>,
    ) -> bool {
        match self.instances.get(&instance) {
            Some(&(_, last_number)) if sequence_number <= last_number => return false,
            Some(_) => {}
            None => {
                tracing::info!(collector = %name, "collector connected");
                self.instances.retain(|_, (time, _)| time.elapsed() < self.retention);
                self.healths.retain(|_, (time, _)| time.elapsed() < self.retention);
            }
        }
        self.instances.insert(instance, (Instant::now(), sequence_number));
        if let Some(health) = health {
            self.healths.insert(name, (Instant::now(), health));
        }
        true
    }

    pub fn update_embedded(&mut self, listener: ListenerHealth) {
        let name = EMBEDDED_NAME.parse().expect("the constant is a valid name");
        let entry =
            self.healths.entry(name).or_insert_with(|| (Instant::now(), Default::default()));
        entry.0 = Instant::now();
        entry.1.update_listener(listener);
    }

    pub fn list_collectors(&self) -> Vec<CollectorStatus> {
        let recent = self.healths.iter().filter(|(_, (time, _))| time.elapsed() < self.retention);
        let statuses = recent.map(|(name, (time, health))| CollectorStatus {
            name: name.clone(),
            silent_millis: time.elapsed().as_millis() as u64,
            warnings: health.listeners.iter().flat_map(ListenerHealth::list_warnings).collect(),
            health: health.clone(),
        });
        statuses.collect()
    }
}
