//! The collectors whose counts a gateway expects, and what each has delivered. No I/O.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use serde::Serialize;
use sodalis_collector::link::{CollectorState, FrameAssembler, Progress, PushFrame};
use sodalis_collector::{CollectorHealth, ListenerHealth};
use sodalis_net::timeouts::{
    COLLECTOR_HEARTBEAT_INTERVAL, COLLECTOR_TIMEOUT, COUNT_ARRIVAL_TIMEOUT, MAX_COUNT_DELAY,
};
use sodalis_protocol::release::Release;
use sodalis_protocol::{Epoch, Loss, LossCause, Name};
use tokio::time::Instant;

/// Two of the longest epochs, so that a forgotten process cannot repeat usable counts.
const INSTANCE_RETENTION: Duration = Duration::from_secs(7200);
/// Counts are late because of traffic only if the frames fill this share of the configured rate
/// during the close. It is below the collector's own limit, which applies to longer periods.
const MIN_BACKLOG_RATE_PERCENT: u128 = 60;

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
    pub assembler: FrameAssembler,
    /// What it has delivered.
    pub progress: Progress,
    /// From its last heartbeat, with the time for which that watermark has been known.
    state: Option<(CollectorState, Duration)>,
    silence: Duration,
    /// The last epochs that its listeners were seen to confirm late.
    late_epochs: Range<Epoch>,
    /// The bytes of its frames since the start of the last close, with their padding.
    received_bytes: u64,
    /// The epoch in which its last frame left.
    frame_epoch: Epoch,
    /// The arrival of its least delayed heartbeat, and the uptime that this stated.
    uptime: Option<(Instant, Duration)>,
}

impl Instance {
    pub fn record_frame(&mut self, frame: &PushFrame) {
        self.received_bytes += u64::from(u32::from_le_bytes(frame.padded_length));
        self.frame_epoch = Epoch(u64::from_le_bytes(frame.epoch));
    }

    fn get_uptime(&self, now: Instant) -> Option<Duration> {
        self.uptime.map(|(arrival, uptime)| uptime.saturating_add(now - arrival))
    }

    pub fn record_uptime(&mut self, uptime: Duration, now: Instant) {
        if Some(uptime) > self.get_uptime(now) {
            self.uptime = Some((now, uptime));
        }
    }

    pub fn update_state(&mut self, state: CollectorState) {
        if state.progress.watermark < state.expected_watermark {
            self.late_epochs = state.progress.watermark..state.expected_watermark;
        }
        let same =
            self.state.take().filter(|old| old.0.progress.watermark == state.progress.watermark);
        self.state = Some((state, same.map_or(Duration::ZERO, |(_, age)| age)));
    }

    /// Returns whether the silence is still below `INSTANCE_RETENTION`.
    fn add_silence(&mut self, duration: Duration) -> bool {
        self.silence += duration;
        self.state.iter_mut().for_each(|(_, age)| *age += duration);
        self.silence < INSTANCE_RETENTION
    }

    /// Returns `None` until `epoch` is delivered, or its link has delayed it for too long.
    /// Otherwise one link would keep all of the member's votes out.
    fn list_losses(&self, epoch: Epoch, wait: Duration) -> Option<Vec<LossCause>> {
        if self.progress.watermark > epoch {
            return Some(self.progress.list_losses(epoch).collect());
        }
        let cause =
            self.find_reported_fault(epoch).or_else(|| self.find_timeout_cause(epoch, wait))?;
        let counted = self.state.iter().map(|it| &it.0.progress).filter(|it| it.watermark > epoch);
        Some(counted.flat_map(|progress| progress.list_losses(epoch)).chain([cause]).collect())
    }

    /// Returns the fault that delays `epoch` by the collector's own account.
    fn find_reported_fault(&self, epoch: Epoch) -> Option<LossCause> {
        let (CollectorState { progress, backlog_cause, .. }, age) = self.state.as_ref()?;
        let is_alive = self.silence < COLLECTOR_TIMEOUT;
        let cause = if is_alive { *backlog_cause } else { LossCause::CollectorUnreachable };
        // Only a heartbeat after the deadline shows that the collector has not stopped instead.
        let is_overdue = age.saturating_sub(self.silence) >= MAX_COUNT_DELAY;
        (progress.watermark > epoch && is_overdue && !cause.depends_on_traffic()).then_some(cause)
    }

    /// Returns why a running process has not delivered `epoch`, if `wait` is over. It needs no
    /// message, because a delayed link delays the heartbeats too.
    fn find_timeout_cause(&self, epoch: Epoch, wait: Duration) -> Option<LossCause> {
        // Load can delay a listener, so that is lateness and no loss.
        if wait < COUNT_ARRIVAL_TIMEOUT
            || self.silence >= COLLECTOR_TIMEOUT
            || self.late_epochs.contains(&epoch)
        {
            None
        } else if self.silence > 2 * COLLECTOR_HEARTBEAT_INTERVAL {
            Some(LossCause::CollectorUnreachable)
        } else {
            // A truncated backlog would show a prober how many counts preceded its own.
            (!self.is_link_healthy(epoch, wait)).then_some(LossCause::SlowLink)
        }
    }

    /// Returns whether both ends see a link that has carried its rate for `duration`, and a frame
    /// from after the close of `epoch`. Padding counts too, so a backlog does not change that.
    fn is_link_healthy(&self, epoch: Epoch, duration: Duration) -> bool {
        self.state.as_ref().is_some_and(|(state, _)| {
            let configured_bits = u128::from(state.mbit_per_second) * duration.as_micros();
            800 * u128::from(self.received_bytes) >= MIN_BACKLOG_RATE_PERCENT * configured_bits
                && self.frame_epoch > epoch
                && state.backlog_cause.depends_on_traffic()
        })
    }
}

#[derive(Default)]
struct Collector {
    instances: BTreeMap<u64, Instance>,
    /// The time for which this process of the gateway has expected it.
    age: Duration,
    health: Arc<CollectorHealth>,
}

impl Collector {
    /// Returns the time since any of its processes was last heard.
    fn get_silence(&self) -> Duration {
        self.instances.values().map(|instance| instance.silence).min().unwrap_or(self.age)
    }

    /// Returns `None` while a process that may be running has not confirmed the close of `epoch`.
    fn list_losses(&self, epoch: Epoch, wait: Duration) -> Option<Vec<LossCause>> {
        let (confirmed, unconfirmed): (Vec<_>, Vec<_>) = self
            .instances
            .values()
            .partition(|instance| instance.list_losses(epoch, wait).is_some());
        let is_missing = confirmed.is_empty();
        if unconfirmed.iter().any(|instance| instance.silence < COLLECTOR_TIMEOUT)
            || is_missing && self.get_silence() < COLLECTOR_TIMEOUT
        {
            return None;
        }
        let is_lost = is_missing || unconfirmed.iter().any(|lost| lost.progress.watermark == epoch);
        let causes =
            confirmed.iter().filter_map(|instance| instance.list_losses(epoch, wait)).flatten();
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
    /// Their processes. One that was only cut off repeats the messages whose responses it lacks.
    removed_instances: BTreeMap<(Name, u64), Instance>,
    /// Whether any collector has reported a decoded record to this process.
    pub has_records: bool,
    /// Whether the gateway listens for separate collectors, so that an empty `remote` lacks one.
    pub has_listener: bool,
    /// Whether `remote` may lack a collector that an earlier process expected, because neither the
    /// configuration, nor the file, nor a collector has a list.
    pub is_list_lost: bool,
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
        self.is_list_lost &= names.is_empty();
        self.expect_collectors(&names - &self.removed_names);
    }

    /// Returns no name while the list is lost, because a stored copy would pass for a complete one.
    pub fn list_remote_names(&self) -> BTreeSet<Name> {
        self.remote.keys().filter(|_| !self.is_list_lost).cloned().collect()
    }

    /// Returns whether a process that started after `instance` is running as the collector `name`.
    pub fn has_newer_process(&self, name: &Name, instance: u64, now: Instant) -> bool {
        self.remote.get(name).is_some_and(|Collector { instances, .. }| {
            let uptime = instances.get(&instance).and_then(|it| it.get_uptime(now));
            let running = instances.values().filter(|it| it.silence < COLLECTOR_TIMEOUT);
            running.filter_map(|it| it.get_uptime(now)).any(|other| Some(other) < uptime)
        })
    }

    pub fn remove_collector(&mut self, name: &Name) -> Result<(), RemovalError> {
        let collector =
            self.remote.get_mut(name).ok_or_else(|| RemovalError::Unknown(name.clone()))?;
        if collector.get_silence() < COLLECTOR_TIMEOUT {
            return Err(RemovalError::Running(name.clone()));
        }
        let instances = std::mem::take(&mut collector.instances).into_iter();
        self.removed_instances.extend(instances.map(|(id, it)| ((name.clone(), id), it)));
        self.remote.remove(name);
        self.removed_names.insert(name.clone());
        Ok(())
    }

    /// Records a message from the process `instance` of the collector `name`.
    pub fn record_message(&mut self, name: &Name, instance: u64) -> &mut Instance {
        self.removed_names.remove(name);
        let collector = self.remote.entry(name.clone()).or_default();
        if collector.instances.get(&instance).is_none_or(|it| it.silence >= COLLECTOR_TIMEOUT) {
            tracing::info!(collector = %name, "collector connected");
        }
        let instance = collector.instances.entry(instance).or_insert_with(|| {
            self.removed_instances.remove(&(name.clone(), instance)).unwrap_or_default()
        });
        instance.silence = Duration::ZERO;
        instance
    }

    pub fn update_health(&mut self, name: Name, health: CollectorHealth) {
        self.remote.entry(name).or_default().health = Arc::new(health);
    }

    pub fn get_embedded_progress(&mut self) -> &mut Progress {
        &mut self.embedded.get_or_insert_default().instances.entry(0).or_default().progress
    }

    pub fn update_embedded_health(&mut self, listener: ListenerHealth) {
        self.has_records |= has_records(&listener);
        Arc::make_mut(&mut self.embedded.get_or_insert_default().health).update_listener(listener);
    }

    /// Returns whether [`Self::add_silence`] has any effect.
    pub fn has_separate_collectors(&self) -> bool {
        !self.remote.is_empty() || !self.removed_instances.is_empty()
    }

    /// Adds `duration`, during which the gateway was running, to the silence of each collector.
    pub fn add_silence(&mut self, duration: Duration) {
        for collector in self.remote.values_mut() {
            collector.age += duration;
            collector.instances.retain(|_, instance| instance.add_silence(duration));
        }
        self.removed_instances.retain(|_, instance| instance.add_silence(duration));
    }

    pub fn start_close(&mut self) {
        let instances = self.remote.values_mut().flat_map(|it| it.instances.values_mut());
        instances.for_each(|instance| instance.received_bytes = 0);
    }

    /// Returns what the collectors lost of `epoch`, or `None` while one is still delivering it.
    /// `wait` is the time since the close for which the gateway was running.
    pub fn list_losses(&self, epoch: Epoch, wait: Duration) -> Option<BTreeSet<Loss>> {
        let mut losses = BTreeSet::new();
        // The embedded collector has no link that could time out.
        let embedded = self.embedded.iter().map(|it| (&*EMBEDDED_NAME, it, Duration::ZERO));
        let remote = self.remote.iter().map(|(name, collector)| (name, collector, wait));
        for (name, collector, wait) in embedded.chain(remote) {
            let causes = collector.list_losses(epoch, wait)?.into_iter();
            losses.extend(causes.map(|cause| Loss { cause, collector: Some(name.clone()) }));
        }
        if self.remote.is_empty() && (self.has_listener || self.embedded.is_none()) {
            losses.insert(LossCause::NoCollector.into());
        } else if self.is_list_lost {
            losses.insert(LossCause::CollectorListLost.into());
        }
        Some(losses)
    }

    pub fn find_oldest_release(&self) -> Option<Release> {
        let mut releases = self.remote.values().map(|collector| collector.health.release);
        releases.try_fold(Release::get_own(), |oldest, release| Some(oldest.min(release?)))
    }

    pub fn list_snapshots(&self) -> Vec<CollectorSnapshot> {
        self.iter_collectors()
            .map(|(name, c)| (name.clone(), c.get_silence(), c.health.clone()))
            .collect()
    }

    fn iter_collectors(&self) -> impl Iterator<Item = (&Name, &Collector)> {
        self.embedded.iter().map(|embedded| (&*EMBEDDED_NAME, embedded)).chain(&self.remote)
    }
}

fn has_records(listener: &ListenerHealth) -> bool {
    listener.exporters.iter().any(|exporter| exporter.counters.records > 0)
}
