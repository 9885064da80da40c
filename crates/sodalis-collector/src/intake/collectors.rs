//! The collectors whose counts a gateway expects, and what each has delivered. No I/O.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use serde::Serialize;
use sodalis_net::timeouts::COLLECTOR_TIMEOUT;
use sodalis_protocol::{Epoch, Loss, LossCause, Name};

use crate::progress::Progress;
use crate::{CollectorHealth, ListenerHealth};

/// Two of the longest epochs, so that a forgotten process cannot repeat usable counts.
const INSTANCE_RETENTION: Duration = Duration::from_secs(7200);

static EMBEDDED_NAME: LazyLock<Name> =
    LazyLock::new(|| "embedded".parse().expect("the constant is a valid name"));

#[derive(Clone, Debug, Serialize)]
pub struct CollectorStatus {
    /// The name in the collector's certificate, or `embedded`.
    pub name: Name,
    /// Whether `silent_millis` is less than [`COLLECTOR_TIMEOUT`].
    pub is_reachable: bool,
    /// The time since its last message, or since the gateway's start.
    pub silent_millis: u64,
    pub warnings: Vec<String>,
    pub health: CollectorHealth,
}

impl CollectorStatus {
    pub(super) fn new((name, silence, health): CollectorSnapshot) -> Self {
        Self {
            name,
            is_reachable: silence < COLLECTOR_TIMEOUT,
            silent_millis: silence.as_millis() as u64,
            warnings: health.listeners.iter().flat_map(ListenerHealth::list_warnings).collect(),
            health: Arc::unwrap_or_clone(health),
        }
    }
}

/// A collector's name, silence and health, which are cheap to copy while the table is locked.
pub(super) type CollectorSnapshot = (Name, Duration, Arc<CollectorHealth>);

#[derive(Debug, PartialEq, thiserror::Error)]
pub enum RemovalError {
    #[error("this gateway expects no collector named {0}")]
    Unknown(Name),
    #[error("the collector {0} is running; stop it first")]
    Running(Name),
}

/// One process of a collector.
#[derive(Default)]
pub(super) struct Instance {
    pub sequence_number: u64,
    pub progress: Progress,
    silence: Duration,
}

#[derive(Default)]
struct Collector {
    instances: BTreeMap<u64, Instance>,
    silence: Duration,
    health: Arc<CollectorHealth>,
}

impl Collector {
    /// Returns `None` while a process that may be running has not confirmed the close of `epoch`.
    fn list_losses(&self, epoch: Epoch) -> Option<Vec<LossCause>> {
        let (confirmed, unconfirmed): (Vec<_>, Vec<_>) =
            self.instances.values().partition(|instance| instance.progress.watermark > epoch);
        if unconfirmed.iter().any(|instance| instance.silence < COLLECTOR_TIMEOUT)
            || confirmed.is_empty() && self.silence < COLLECTOR_TIMEOUT
        {
            return None;
        }
        let is_lost =
            confirmed.is_empty() || unconfirmed.iter().any(|lost| lost.progress.watermark == epoch);
        let causes = confirmed.iter().flat_map(|instance| instance.progress.list_losses(epoch));
        Some(causes.chain(is_lost.then_some(LossCause::CollectorUnreachable)).collect())
    }
}

#[derive(Default)]
pub(super) struct CollectorTable {
    embedded: Option<Collector>,
    /// A collector stays until an administrator removes it.
    remote: BTreeMap<Name, Collector>,
    /// The collectors that an administrator has removed, and that have not connected since.
    pub removed_names: BTreeSet<Name>,
    /// Whether any collector has reported a decoded record to this process.
    pub has_records: bool,
    /// Whether the gateway listens for separate collectors, so that an empty `remote` lacks one.
    pub has_listener: bool,
}

impl CollectorTable {
    /// Expects `names`, which are configured, or which an earlier process of the gateway knew.
    pub fn expect_collectors(&mut self, names: BTreeSet<Name>) {
        for name in names {
            self.remote.entry(name).or_default();
        }
    }

    /// Expects the `names` of a collector's copy of the list, which may precede a removal.
    pub fn restore_from_collector(&mut self, names: BTreeSet<Name>) {
        self.expect_collectors(&names - &self.removed_names);
    }

    pub fn list_remote_names(&self) -> BTreeSet<Name> {
        self.remote.keys().cloned().collect()
    }

    pub fn remove_collector(&mut self, name: &Name) -> Result<(), RemovalError> {
        let collector = self.remote.get(name).ok_or_else(|| RemovalError::Unknown(name.clone()))?;
        if collector.silence < COLLECTOR_TIMEOUT {
            return Err(RemovalError::Running(name.clone()));
        }
        self.remote.remove(name);
        self.removed_names.insert(name.clone());
        Ok(())
    }

    /// Records a message from the process `instance` of the collector `name`.
    pub fn record_message(&mut self, name: &Name, instance: u64) -> &mut Instance {
        self.removed_names.remove(name);
        let collector = self.remote.entry(name.clone()).or_default();
        let was_unreachable = std::mem::take(&mut collector.silence) >= COLLECTOR_TIMEOUT;
        if was_unreachable || !collector.instances.contains_key(&instance) {
            tracing::info!(collector = %name, "collector connected");
        }
        let instance = collector.instances.entry(instance).or_default();
        instance.silence = Duration::ZERO;
        instance
    }

    pub fn update_health(&mut self, name: Name, health: CollectorHealth) {
        self.has_records |= health.listeners.iter().any(has_records);
        self.remote.entry(name).or_default().health = Arc::new(health);
    }

    pub fn get_embedded_progress(&mut self) -> &mut Progress {
        &mut self.embedded.get_or_insert_default().instances.entry(0).or_default().progress
    }

    pub fn update_embedded_health(&mut self, listener: ListenerHealth) {
        self.has_records |= has_records(&listener);
        Arc::make_mut(&mut self.embedded.get_or_insert_default().health).update_listener(listener);
    }

    /// Adds `duration`, during which the gateway was running, to the silence of each collector.
    pub fn add_silence(&mut self, duration: Duration) {
        for collector in self.remote.values_mut() {
            collector.silence += duration;
            collector.instances.retain(|_, instance| {
                instance.silence += duration;
                instance.silence < INSTANCE_RETENTION
            });
        }
    }

    /// Returns what the collectors lost of `epoch`, or `None` while one is still delivering it.
    pub fn list_losses(&self, epoch: Epoch) -> Option<BTreeSet<Loss>> {
        let mut losses = BTreeSet::new();
        for (name, collector) in self.iter_collectors() {
            let causes = collector.list_losses(epoch)?.into_iter();
            losses.extend(causes.map(|cause| Loss { cause, collector: Some(name.clone()) }));
        }
        if self.remote.is_empty() && (self.has_listener || self.embedded.is_none()) {
            losses.insert(LossCause::NoCollector.into());
        }
        Some(losses)
    }

    pub fn list_snapshots(&self) -> Vec<CollectorSnapshot> {
        self.iter_collectors()
            .map(|(name, c)| (name.clone(), c.silence, c.health.clone()))
            .collect()
    }

    fn iter_collectors(&self) -> impl Iterator<Item = (&Name, &Collector)> {
        self.embedded.iter().map(|embedded| (&*EMBEDDED_NAME, embedded)).chain(&self.remote)
    }
}

fn has_records(listener: &ListenerHealth) -> bool {
    listener.exporters.iter().any(|exporter| exporter.counters.records > 0)
}
