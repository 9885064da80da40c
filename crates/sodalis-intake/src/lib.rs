//! The gateway's side of collection: merges the counts of the embedded collector and of collector
//! processes into one [`Report`] for each epoch.
//!
//! Collectors label counts with the epoch in which their records arrived. The counts wait in a
//! queue until that epoch is the open one, and a background task then feeds them to the detector.
//! An epoch closes when every running collector has confirmed it, and all its counts are merged.
//!
//! The integration tests of `sodalis-collector` cover both ends of the link, and so this crate.

mod collector_file;
mod collectors;
mod merge_tasks;
mod merger;
mod repeated_turns;
mod service;
mod space_file;
mod unconfirmed_time;
mod window_file;
mod window_log;

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::net::{IpAddr, SocketAddr};
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use ipnet::IpNet;
use parking_lot::Mutex;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::registry::Registry;
use serde::Serialize;
use sodalis_collector::link::{BatchQueue, ChangeLog, ListenerWatermarks, SourceChanges};
use sodalis_collector::{
    Assignment, ClockAccuracy, ClockReading, CountSink, ListenerHealth, MAX_TEMPLATE_DELAY,
    SavedFile, TrafficTotals, WatchedSources, register_health_metrics,
};
use sodalis_detect::{ContactKey, Counts, EpochReport, Evidence, MemberSettings, SettingsError};
use sodalis_host::Host;
use sodalis_net::Router;
use sodalis_net::timeouts::COLLECTOR_TIMEOUT;
use sodalis_protocol::config::Timing;
use sodalis_protocol::release::Release;
use sodalis_protocol::{Consortium, Epoch, Gap, Loss, LossCause, Name};
use sodalis_sketch::{Parallelism, Report};
use tokio::sync::{Notify, OwnedMutexGuard, watch};
use tokio::time::{Instant, MissedTickBehavior};
use tokio_util::task::AbortOnDropHandle;

pub use collectors::{CollectorStatus, RemovalError};
pub use unconfirmed_time::MAX_WALL_ERROR_MILLIS;

use self::collector_file::SavedCollectors;
use self::collectors::CollectorTable;
use self::merger::Merger;
use self::repeated_turns::RepeatedTurns;

const MAX_QUEUE_BYTES: usize = 512 << 20;
/// The `feature_level` from which every collector follows [`Assignment::contact_key`].
const CONTACT_KEY_LEVEL: u32 = 2;
/// Silence is counted in steps, so that the time for which the gateway is suspended adds only one.
const SILENCE_STEP: Duration = COLLECTOR_TIMEOUT.checked_div(10).unwrap();
/// Lengthens the steps while there is no separate collector. They then only detect a pause of this
/// process, and the embedded collector marks one that is too short for them.
const IDLE_STEP_EXTENSION: Duration = SILENCE_STEP.saturating_mul(4);

/// Returns the consortium's time. It must not block.
pub type Clock = Arc<dyn Fn() -> ClockReading + Send + Sync>;

pub struct IntakeParameters {
    pub host: Arc<dyn Host>,
    pub consortium: watch::Receiver<Arc<Consortium>>,
    pub member: MemberSettings,
    pub clock: Clock,
}

/// The member's private view of its own collection.
#[derive(Clone, Serialize)]
pub struct IntakeStatus {
    pub collectors: Vec<CollectorStatus>,
    /// The epoch that was closed last, which `evidence` describes.
    pub epoch: Option<Epoch>,
    pub evidence: Arc<Evidence>,
}

/// What the member reports for one epoch.
#[derive(Clone, Default)]
pub struct ClosedEpoch {
    pub report: Arc<Report>,
    pub losses: BTreeSet<Loss>,
}

impl From<Report> for ClosedEpoch {
    fn from(report: Report) -> Self {
        Self { report: Arc::new(report), losses: BTreeSet::new() }
    }
}

/// When a gateway last received a flow record.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum FlowHistory {
    Never,
    BeforeStart,
    SinceStart,
}

struct Shared {
    host: Arc<dyn Host>,
    consortium: watch::Receiver<Arc<Consortium>>,
    clock: Clock,
    /// Whether the detector runs by a time that the groups have not confirmed.
    uses_wall_clock: Mutex<bool>,
    parallelism: Parallelism,
    incarnation: u64,
    start_time: Instant,
    timing: Timing,
    assignment: Mutex<Arc<Assignment>>,
    source_changes: Mutex<ChangeLog>,
    traffic: Mutex<TrafficTotals>,
    member: watch::Sender<MemberSettings>,
    queue: Mutex<BatchQueue>,
    has_batches: Notify,
    /// The epoch after the one that was closed last. It is the maximum until the merger starts.
    open_epoch: Mutex<Epoch>,
    /// The last closed epoch of which a fault has removed records. No file holds it, because the
    /// epoch of a start is such an epoch.
    last_fault_epoch: Mutex<Epoch>,
    /// Whether an earlier process has received records, whose flood window this one lacks.
    has_lost_flood_window: Mutex<bool>,
    /// The last closed epoch of which a full socket or queue has removed records.
    last_overflow: Mutex<Option<(Epoch, Loss)>>,
    /// The ledger's epochs that the detector has yet to be told of, and whether each may have disclosed a result.
    outcomes: Mutex<Vec<(Epoch, bool)>>,
    repeated_turns: Mutex<RepeatedTurns>,
    /// The open epochs of which the full `queue` has discarded counts.
    queue_losses: Mutex<BTreeSet<Epoch>>,
    /// The last epoch in which this process or a collector's link stood still for
    /// `COLLECTOR_TIMEOUT`. The counts that were held back can overflow `queue`.
    last_outage_epoch: Mutex<Option<Epoch>>,
    embedded_watermarks: Mutex<ListenerWatermarks>,
    embedded_addresses: Mutex<Vec<SocketAddr>>,
    merger: Arc<tokio::sync::Mutex<Merger>>,
    window_log: Arc<tokio::sync::Mutex<Option<window_log::LogState>>>,
    collectors: watch::Sender<CollectorTable>,
    collector_file: SavedFile<SavedCollectors>,
    space_file: SavedFile<space_file::SavedSpaces>,
    reachability_gauges: Family<[(&'static str, String); 1], Gauge>,
    reports: watch::Sender<Option<(Epoch, Arc<Report>)>>,
    evidence: watch::Sender<(Option<Epoch>, Arc<Evidence>)>,
    late_batches: Counter,
    discarded_batches: Counter,
}

#[derive(Clone)]
pub struct Intake {
    shared: Arc<Shared>,
    _tasks: Arc<[AbortOnDropHandle<Infallible>; 3]>,
}

impl Intake {
    /// Starts merging, and serves the member's collector processes on `router`.
    pub fn start_with_parameters(
        parameters: IntakeParameters,
        router: &mut Router,
    ) -> Result<Self, SettingsError> {
        let IntakeParameters { host, consortium, member, clock } = parameters;
        let history = consortium.borrow().clone();
        let (reading, timing) = (clock(), history.get_latest().timing);
        let epoch = history.get_epoch_at(reading.unix_millis);
        let late_batches = Counter::default();
        let parallelism = Parallelism::new(host.get_job_thread_count());
        let (address_space, unused_space) =
            (member.address_space.clone(), member.unused_space.clone());
        let member = watch::Sender::new(member);
        // A later change would lose the contacts, as a start does anyway.
        let contact_key = match history.get_configuration(epoch).feature_level {
            CONTACT_KEY_LEVEL.. => ContactKey::generate_key(),
            _ => ContactKey::default(),
        };
        let mut merger = Merger::new(
            consortium.clone(),
            member.subscribe(),
            epoch,
            &late_batches,
            parallelism,
            contact_key,
        )?;
        let mut open_epoch = Epoch(u64::MAX);
        if reading.accuracy != ClockAccuracy::Unsynchronized {
            open_epoch = epoch;
            merger.start_at_epoch(epoch);
        }
        let assignment = Assignment {
            version: 0,
            watched_sources: None,
            address_space,
            unused_space,
            timing,
            contact_key,
        };
        let shared = Arc::new(Shared {
            incarnation: host.generate_public_random(),
            collector_file: SavedFile::new(host.clone()),
            space_file: SavedFile::new(host.clone()),
            host,
            consortium,
            clock,
            uses_wall_clock: Mutex::default(),
            parallelism,
            timing,
            assignment: Mutex::new(Arc::new(assignment)),
            source_changes: Mutex::default(),
            traffic: Mutex::default(),
            member,
            queue: Mutex::new(BatchQueue::new(MAX_QUEUE_BYTES)),
            has_batches: Notify::new(),
            start_time: Instant::now(),
            open_epoch: Mutex::new(open_epoch),
            last_fault_epoch: Mutex::default(),
            last_overflow: Mutex::default(),
            outcomes: Mutex::default(),
            repeated_turns: Mutex::default(),
            queue_losses: Mutex::default(),
            last_outage_epoch: Mutex::default(),
            has_lost_flood_window: Mutex::default(),
            embedded_watermarks: Mutex::default(),
            embedded_addresses: Mutex::default(),
            merger: Arc::new(merger.into()),
            window_log: Arc::default(),
            collectors: watch::Sender::default(),
            reachability_gauges: Family::default(),
            reports: watch::Sender::default(),
            evidence: watch::Sender::default(),
            late_batches,
            discarded_batches: Counter::default(),
        });
        service::add_routes(router, &shared);
        let tasks = [
            tokio::spawn(shared.clone().measure_silence()),
            tokio::spawn(shared.clone().merge_batches()),
            tokio::spawn(shared.clone().prepare_closes()),
        ];
        Ok(Self { shared, _tasks: Arc::new(tasks.map(AbortOnDropHandle::new)) })
    }

    /// Returns the report of `epoch`. Call it at the epoch's close.
    ///
    /// It waits until each collector has delivered the epoch, and then merges all counts. Counts
    /// are lost if a faulty link delays them for `COUNT_ARRIVAL_TIMEOUT`. While a listener or a
    /// working link has a backlog, the report is not ready.
    pub async fn close_epoch(&self, epoch: Epoch) -> ClosedEpoch {
        let (closed_epoch, evidence) = self.detect_in_epoch(epoch).await;
        self.shared.reports.send_replace(Some((epoch, closed_epoch.report.clone())));
        self.publish_evidence(epoch, evidence);
        closed_epoch
    }

    async fn detect_in_epoch(&self, epoch: Epoch) -> (ClosedEpoch, Evidence) {
        let shared = &self.shared;
        let mut losses = shared.wait_for_collectors(epoch).await;
        let (mut merger, job_shared) = (shared.lock_merger().await, shared.clone());
        let is_whole = shared.has_all_records(epoch, &losses);
        let is_partial = losses.iter().any(|loss| loss.cause.get_gap() == Some(Gap::Epoch));
        let close = move || job_shared.close_detector(&mut merger, epoch, is_whole, is_partial);
        let output = shared.host.run_compute(close).await;
        let first_unreported = std::mem::replace(&mut *shared.open_epoch.lock(), epoch + 1);
        let usable_epochs = shared.get_usable_epochs();
        shared.discarded_batches.inc_by(shared.queue.lock().retain_epochs(usable_epochs));
        shared.has_batches.notify_one();

        let has_started = output.is_none() || epoch <= shared.get_start_epoch();
        let EpochReport { mut report, evidence, has_warm_up } = output.unwrap_or_default();
        let causes = [
            (LossCause::GatewayStarted, has_started),
            (LossCause::MemoryLimit, report.activity.is_incomplete),
        ];
        losses.extend(causes.iter().filter(|cause| cause.1).map(|cause| Loss::from(cause.0)));
        losses.extend(shared.take_queue_loss(epoch).map(Loss::from));
        shared.track_faults(first_unreported, epoch, &mut losses);
        if has_warm_up && losses.iter().all(|loss| loss.cause.get_gap().is_none()) {
            losses.insert(LossCause::WindowGap.into());
        }
        shared.track_overflows(first_unreported, epoch, &mut losses);
        report.activity.is_incomplete = losses.iter().any(|loss| loss.cause.depends_on_traffic());
        (ClosedEpoch { report: Arc::new(report), losses }, evidence)
    }

    fn publish_evidence(&self, epoch: Epoch, evidence: Evidence) {
        let evidence = Arc::new(evidence);
        let (_, previous) = self.shared.evidence.send_replace((Some(epoch), evidence.clone()));
        for warning in evidence.list_new_warnings(&previous) {
            tracing::warn!(epoch = epoch.0, "{warning}");
        }
    }

    /// States that the ledger has the entry of `epoch`. Call it for each entry, in epoch order.
    pub fn record_outcome(&self, epoch: Epoch, is_disclosed: bool) {
        let consortium = self.shared.consortium.borrow().clone();
        let configuration = consortium.get_configuration(epoch);
        self.shared.repeated_turns.lock().record_outcome(epoch, is_disclosed, configuration);
        self.shared.outcomes.lock().push((epoch, is_disclosed));
    }

    /// Yields each report, from its close until shortly before the next one.
    pub fn watch_reports(&self) -> watch::Receiver<Option<(Epoch, Arc<Report>)>> {
        self.shared.reports.subscribe()
    }

    /// Yields the epoch that was closed last, and its evidence.
    pub fn watch_evidence(&self) -> watch::Receiver<(Option<Epoch>, Arc<Evidence>)> {
        self.shared.evidence.subscribe()
    }

    /// Stops expecting a collector that has been shut down for good.
    pub fn remove_collector(&self, name: &Name) -> Result<(), RemovalError> {
        let mut result = Ok(());
        self.shared.collectors.send_modify(|table| result = table.remove_collector(name));
        result?;
        self.shared.reachability_gauges.remove(&[("collector", name.to_string())]);
        tracing::info!(collector = %name, "collector removed");
        Ok(())
    }

    pub fn list_unreachable_collectors(&self) -> Vec<Name> {
        let snapshots = self.shared.collectors.borrow().list_snapshots().into_iter();
        snapshots.filter(|(_, silence, _)| *silence >= COLLECTOR_TIMEOUT).map(|c| c.0).collect()
    }

    /// States that the embedded collector has listeners at `addresses`.
    pub fn expect_listeners(&self, addresses: &[SocketAddr]) {
        *self.shared.embedded_addresses.lock() = addresses.to_vec();
    }

    /// Returns whether each of those listeners has started to count, so that later epochs have all its records.
    pub fn are_listeners_counting(&self) -> bool {
        let watermarks = self.shared.embedded_watermarks.lock();
        self.shared.embedded_addresses.lock().iter().all(|it| watermarks.has_listener(it))
    }

    /// Returns the oldest release of this process and the separate collectors, once all have reported.
    pub fn find_oldest_release(&self) -> Option<Release> {
        self.shared.collectors.borrow().find_oldest_release()
    }

    pub fn get_flow_history(&self) -> FlowHistory {
        let had_records = self.shared.collector_file.get_content().has_records;
        match (self.shared.collectors.borrow().has_records, had_records) {
            (true, _) => FlowHistory::SinceStart,
            (false, true) => FlowHistory::BeforeStart,
            (false, false) => FlowHistory::Never,
        }
    }

    /// Replaces the member's address space, thresholds and allowlist, from the open epoch on. A rule that
    /// needs discarded records starts a window gap.
    pub fn update_member(&self, updated: MemberSettings) -> Result<(), SettingsError> {
        updated.validate_own_fields()?;
        let mut assignment = self.shared.assignment.lock();
        if assignment.address_space != updated.address_space
            || assignment.unused_space != updated.unused_space
        {
            let MemberSettings { address_space, unused_space, .. } = updated.clone();
            let (version, old) = (assignment.version + 1, Assignment::clone(&assignment));
            *assignment = Arc::new(Assignment { version, address_space, unused_space, ..old });
        }
        drop(assignment);
        let earlier = self.shared.member.borrow().detection.clone();
        if updated.detection != earlier && self.shared.is_synchronized() {
            let epoch = self.shared.get_current_epoch();
            let consortium = self.shared.consortium.borrow().clone();
            let detection = &consortium.get_configuration(epoch).detection;
            if updated.detection.needs_discarded_records(&earlier, detection) {
                let mut last_fault_epoch = self.shared.last_fault_epoch.lock();
                *last_fault_epoch = epoch.max(*last_fault_epoch);
            }
        }
        self.shared.member.send_if_modified(|member| std::mem::replace(member, updated) != *member);
        Ok(())
    }

    /// Returns the probes in the scan window from the /32 or /64 of `address`.
    pub async fn count_window_probes(&self, address: IpAddr) -> u32 {
        // If a caller of low priority held the lock, or a position in its queue, a close would wait.
        let merger = self.shared.merger.clone();
        let count = async move { merger.lock().await.get_detector().count_window_probes(address) };
        let task = AbortOnDropHandle::new(self.shared.host.get_compute_runtime().spawn(count));
        task.await.unwrap_or_default()
    }

    /// Makes the collectors measure all traffic, and the part of it from `prefixes`. It indexes
    /// them on the calling thread, so that a large blocklist never delays a sketch.
    pub fn set_watched_sources(&self, prefixes: Vec<IpNet>) {
        let (sources, old) =
            (WatchedSources::from(prefixes), self.shared.assignment.lock().clone());
        let old_prefixes = old.watched_sources.as_ref().map(|old| old.get_prefixes());
        if old_prefixes == Some(sources.get_prefixes()) {
            return;
        }
        let changes = old_prefixes.map(|old| SourceChanges::new(old, sources.get_prefixes()));
        let mut assignment = self.shared.assignment.lock();
        let version = assignment.version + 1;
        if let Some(changes) = changes.filter(|_| assignment.version == old.version) {
            self.shared.source_changes.lock().add_changes(
                version,
                changes,
                sources.get_prefixes().len(),
            );
        }
        let watched_sources = Some(Arc::new(sources));
        *assignment =
            Arc::new(Assignment { version, watched_sources, ..Assignment::clone(&assignment) });
    }

    /// Returns the traffic that the collectors have delivered since the previous call.
    pub fn take_traffic(&self) -> TrafficTotals {
        std::mem::take(&mut self.shared.traffic.lock())
    }

    pub fn get_status(&self) -> IntakeStatus {
        let (epoch, evidence) = self.shared.evidence.borrow().clone();
        let snapshots = self.shared.collectors.borrow().list_snapshots();
        let collectors = snapshots.into_iter().map(CollectorStatus::new).collect();
        IntakeStatus { collectors, epoch, evidence }
    }

    pub fn register_metrics(&self, registry: &mut Registry) {
        let shared = self.shared.clone();
        registry.register(
            "sodalis_intake_late_batches",
            "Batches of counts that missed the close of their epoch",
            shared.late_batches.clone(),
        );
        registry.register(
            "sodalis_intake_discarded_batches",
            "Batches of counts that were for a future epoch, or exceeded the queue",
            shared.discarded_batches.clone(),
        );
        registry.register(
            "sodalis_intake_collector_up",
            "Whether an expected collector is running and reachable",
            shared.reachability_gauges.clone(),
        );
        register_health_metrics(registry, move || {
            let snapshots = shared.collectors.borrow().list_snapshots().into_iter();
            snapshots.map(|(name, _, health)| (name, Arc::unwrap_or_clone(health))).collect()
        });
    }
}

impl Shared {
    fn get_unix_millis(&self) -> u64 {
        (self.clock)().unix_millis
    }

    /// Returns the time by which the collectors count.
    fn read_clock(&self) -> ClockReading {
        let mut reading = (self.clock)();
        if reading.accuracy == ClockAccuracy::Unsynchronized && *self.uses_wall_clock.lock() {
            reading.accuracy = ClockAccuracy::Uncertain;
        }
        reading
    }

    fn is_synchronized(&self) -> bool {
        self.read_clock().accuracy != ClockAccuracy::Unsynchronized
    }

    /// Starts the merger in the epoch of this process's start, as soon as that is known.
    async fn lock_merger(&self) -> OwnedMutexGuard<Merger> {
        let mut merger = self.merger.clone().lock_owned().await;
        if !merger.is_started() && self.is_synchronized() {
            merger.start_at_epoch(self.get_start_epoch());
            *self.open_epoch.lock() = merger.get_open_epoch();
        }
        merger
    }

    fn get_current_epoch(&self) -> Epoch {
        self.timing.get_epoch_at(self.get_unix_millis())
    }

    /// Returns the epoch of this process's start, by the clock as it has been corrected since.
    fn get_start_epoch(&self) -> Epoch {
        self.timing.get_epoch_at(self.get_start_millis())
    }

    fn get_start_millis(&self) -> u64 {
        let uptime_millis = self.start_time.elapsed().as_millis() as u64;
        self.get_unix_millis().saturating_sub(uptime_millis)
    }

    /// Counts of closed epochs can still enter the scan window, unless an earlier process may have
    /// counted them. One epoch ahead allows for the error of a collector's clock.
    fn get_usable_epochs(&self) -> RangeInclusive<Epoch> {
        let current_epoch = self.get_current_epoch();
        let consortium = self.consortium.borrow().clone();
        let window_seconds =
            consortium.get_configuration(current_epoch).detection.scan_window_seconds;
        let window_count = u64::from(window_seconds) / self.timing.epoch_seconds;
        let window_start = Epoch(current_epoch.0.saturating_sub(window_count));
        window_start.max(self.get_start_epoch()).min(*self.open_epoch.lock())..=current_epoch + 1
    }

    fn push_batch(&self, epoch: Epoch, counts: Counts) {
        let usable_epochs = self.get_usable_epochs();
        if epoch < *usable_epochs.start() {
            self.late_batches.inc();
        } else if epoch > *usable_epochs.end() {
            self.discarded_batches.inc();
        } else {
            // The lock keeps a close from seeing neither a batch nor its loss.
            let mut queue = self.queue.lock();
            let discarded_epochs = queue.push_batch(epoch, counts);
            self.discarded_batches.inc_by(discarded_epochs.len() as u64);
            self.queue_losses.lock().extend(discarded_epochs);
            self.has_batches.notify_one();
        }
    }

    async fn wait_for_collectors(&self, epoch: Epoch) -> BTreeSet<Loss> {
        self.collectors.send_modify(CollectorTable::start_close);
        let mut table = self.collectors.subscribe();
        let mut wait = Duration::ZERO;
        let mut steps = tokio::time::interval_at(Instant::now() + SILENCE_STEP, SILENCE_STEP);
        steps.set_missed_tick_behavior(MissedTickBehavior::Delay);
        loop {
            if let Some(losses) = table.borrow_and_update().list_losses(epoch, wait) {
                return losses;
            }
            tokio::select! {
                biased;
                _ = steps.tick() => wait += SILENCE_STEP,
                // The sender lives as long as `self`.
                _ = table.changed() => {}
            }
        }
    }

    /// Returns whether no fault or queue has removed records of `epoch`, in which the collectors had `losses`.
    fn has_all_records(&self, epoch: Epoch, losses: &BTreeSet<Loss>) -> bool {
        // A forged datagram can lack a template, and must not stop the baselines for good.
        let awaits_templates = self.start_time.elapsed() < MAX_TEMPLATE_DELAY;
        let min_gap = if awaits_templates { Gap::Window } else { Gap::Epoch };
        epoch > self.get_start_epoch()
            && !self.queue_losses.lock().contains(&epoch)
            && losses.iter().all(|loss| loss.cause != LossCause::QueueFull)
            && losses.iter().all(|loss| loss.cause.get_gap() < Some(min_gap))
    }

    /// Returns why `queue` has discarded counts of `epoch`, and records such a loss of earlier epochs.
    fn take_queue_loss(&self, epoch: Epoch) -> Option<LossCause> {
        let epochs: Vec<_> = self.queue_losses.lock().extract_if(..=epoch, |_| true).collect();
        let last_outage_epoch = *self.last_outage_epoch.lock();
        let fault_epoch = epochs.iter().copied().rfind(|&lost| Some(lost) <= last_outage_epoch);
        if let Some(&lost_epoch) = epochs.last().filter(|&&lost| Some(lost) != fault_epoch) {
            self.record_overflow(lost_epoch, LossCause::QueueFull.into());
        }
        let mut last_fault_epoch = self.last_fault_epoch.lock();
        *last_fault_epoch = fault_epoch.unwrap_or_default().max(*last_fault_epoch);
        epochs.contains(&epoch).then_some(match fault_epoch == Some(epoch) {
            true => LossCause::CollectorUnreachable,
            false => LossCause::QueueFull,
        })
    }

    /// Records the faults from `first_unreported` to `epoch`, which has `losses`. If there is none in
    /// `epoch`, it adds a window gap for one that can still affect its votes.
    fn track_faults(&self, first_unreported: Epoch, epoch: Epoch, losses: &mut BTreeSet<Loss>) {
        let has_fault =
            |losses: &BTreeSet<Loss>| losses.iter().any(|loss| loss.cause.get_gap().is_some());
        let mut last_fault_epoch = self.last_fault_epoch.lock();
        if has_fault(losses) {
            *last_fault_epoch = epoch;
            return;
        }
        let consortium = self.consortium.borrow().clone();
        let (turn_epoch, first_epoch) = self.find_input_epochs(epoch);
        let table = self.collectors.borrow();
        let skipped_epochs = (first_unreported.max(first_epoch).0..epoch.0).map(Epoch);
        let skipped_fault_epoch = skipped_epochs.rev().find(|&skipped| {
            table.list_losses(skipped, Duration::ZERO).as_ref().is_none_or(has_fault)
        });
        *last_fault_epoch = (self.get_start_epoch().max(*last_fault_epoch))
            .max(skipped_fault_epoch.unwrap_or_default());
        let flood_epoch_count = sodalis_detect::count_flood_input_epochs(
            &consortium.get_configuration(epoch).detection,
            self.timing.epoch_seconds as u32,
        );
        let lacks_flood_window = *self.has_lost_flood_window.lock()
            && epoch <= self.get_start_epoch() + u64::from(flood_epoch_count);
        let has_gap = *last_fault_epoch >= first_epoch
            || lacks_flood_window
            || consortium.has_rule_gap(epoch)
            || turn_epoch < epoch && consortium.has_rule_gap(turn_epoch);
        losses.extend(has_gap.then(|| LossCause::WindowGap.into()));
    }

    /// Returns the epoch of the oldest turn that votes in `epoch`, and the first epoch on which a vote can depend.
    fn find_input_epochs(&self, epoch: Epoch) -> (Epoch, Epoch) {
        let consortium = self.consortium.borrow().clone();
        let turn_epoch = self.repeated_turns.lock().get_oldest_turn(epoch);
        (turn_epoch, consortium.get_configuration(epoch).get_first_input_epoch(turn_epoch))
    }

    fn record_overflow(&self, epoch: Epoch, loss: Loss) {
        let mut last_overflow = self.last_overflow.lock();
        *last_overflow = last_overflow.take().max(Some((epoch, loss)));
    }

    /// Records the overflows from `first_unreported` to `epoch`, which has `losses`, and adds the
    /// last one for as long as it can affect the votes. Unlike a window gap, it names no member.
    fn track_overflows(&self, first_unreported: Epoch, epoch: Epoch, losses: &mut BTreeSet<Loss>) {
        let (_, first_epoch) = self.find_input_epochs(epoch);
        let table = self.collectors.borrow();
        let skipped_losses = (first_unreported.max(first_epoch).0..epoch.0)
            .filter_map(|it| Some((Epoch(it), table.list_losses(Epoch(it), Duration::ZERO)?)));
        for (lost_epoch, losses) in skipped_losses.chain([(epoch, losses.clone())]) {
            let is_overflow =
                |loss: &Loss| matches!(loss.cause, LossCause::SocketFull | LossCause::QueueFull);
            if let Some(loss) = losses.into_iter().find(is_overflow) {
                self.record_overflow(lost_epoch, loss);
            }
        }
        let mut last_overflow = self.last_overflow.lock();
        // The clock may have stepped back.
        last_overflow.take_if(|(lost_epoch, _)| *lost_epoch > epoch);
        let recent = last_overflow.iter().filter(|(lost_epoch, _)| *lost_epoch >= first_epoch);
        losses.extend(recent.map(|(_, loss)| loss.clone()));
    }

    async fn measure_silence(self: Arc<Self>) -> Infallible {
        let (mut changes, mut step_time) = (self.collectors.subscribe(), Instant::now());
        loop {
            let is_idle = !changes.borrow().has_separate_collectors();
            let extension = if is_idle { IDLE_STEP_EXTENSION } else { Duration::ZERO };
            let is_step_complete = tokio::select! {
                biased;
                () = tokio::time::sleep(SILENCE_STEP + extension) => true,
                _ = changes.wait_for(CollectorTable::has_separate_collectors), if is_idle => false,
            };
            let previous_time = std::mem::replace(&mut step_time, Instant::now());
            let mut has_outage = step_time - previous_time >= COLLECTOR_TIMEOUT + extension;
            self.collectors.send_if_modified(|table| {
                table.add_silence(if is_step_complete { SILENCE_STEP } else { Duration::ZERO });
                for (name, silence, _) in table.list_snapshots() {
                    let labels = [("collector", name.to_string())];
                    let is_reachable = silence < COLLECTOR_TIMEOUT;
                    self.reachability_gauges.get_or_create(&labels).set(is_reachable.into());
                    has_outage |= !is_reachable;
                }
                table.has_separate_collectors()
            });
            if has_outage && self.is_synchronized() {
                *self.last_outage_epoch.lock() = Some(self.get_current_epoch());
            }
        }
    }
}

impl CountSink for Intake {
    fn get_assignment(&self) -> Option<(Arc<Assignment>, u64)> {
        let shared = &self.shared;
        (shared.is_synchronized())
            .then(|| (shared.assignment.lock().clone(), shared.get_unix_millis()))
    }

    fn is_time_uncertain(&self) -> bool {
        (self.shared.clock)().accuracy != ClockAccuracy::Accurate
    }

    fn push_counts(&self, epoch: Epoch, counts: Counts) {
        self.shared.push_batch(epoch, counts);
    }

    fn add_traffic(&self, traffic: TrafficTotals) {
        *self.shared.traffic.lock() += traffic;
    }

    fn record_loss(&self, epoch: Epoch, cause: LossCause) {
        let collectors = &self.shared.collectors;
        collectors.send_modify(|table| table.get_embedded_progress().record_loss(epoch, cause));
    }

    fn advance_watermark(&self, listener: SocketAddr, epoch: Epoch) {
        self.shared.collectors.send_modify(|table| {
            let progress = table.get_embedded_progress();
            self.shared.embedded_watermarks.lock().advance_listener(listener, epoch, progress);
        });
    }

    fn update_health(&self, health: ListenerHealth) {
        self.shared.collectors.send_modify(|table| table.update_embedded_health(health));
    }
}
