//! The gateway's side of collection: merges the counts of the embedded collector and of collector
//! processes into one [`Report`] for each epoch.
//!
//! Collectors label counts with the epoch in which their records arrived. The counts wait in a
//! queue until that epoch is the open one, and a background task then feeds them to the detector.

mod collectors;
mod merge_tasks;
mod merger;
mod messages;
mod queue;
mod window_file;

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::future::ready;
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::time::Duration;

use ipnet::IpNet;
use parking_lot::Mutex;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::registry::Registry;
use serde::Serialize;
use sodalis_detect::{Counts, EpochReport, Evidence, MemberPolicy, MemberSettings, SettingsError};
use sodalis_host::Host;
use sodalis_net::{Caller, Router};
use sodalis_protocol::config::Timing;
use sodalis_protocol::{Consortium, Epoch};
use sodalis_sketch::{Parallelism, Report};
use tokio::sync::{Notify, watch};
use tokio::time::{Instant, timeout_at};
use tokio_util::task::AbortOnDropHandle;

pub use collectors::CollectorStatus;
pub(crate) use messages::{GatewayState, PushCounts};
pub(crate) use queue::BatchQueue;

use self::collectors::CollectorTable;
use self::merger::Merger;
use crate::{Assignment, CountSink, ListenerHealth, TrafficTotals, register_health_metrics};

const MAX_QUEUE_BYTES: usize = 512 << 20;

/// Returns the consortium's time in Unix milliseconds. It must not block.
pub type Clock = Arc<dyn Fn() -> u64 + Send + Sync>;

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

/// A stream of counts with its own watermark.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Stream {
    EmbeddedListener(SocketAddr),
    CollectorInstance(u64),
}

struct Shared {
    host: Arc<dyn Host>,
    consortium: watch::Receiver<Arc<Consortium>>,
    clock: Clock,
    incarnation: u64,
    timing: Timing,
    assignment: Mutex<Arc<Assignment>>,
    traffic: Mutex<TrafficTotals>,
    member: Mutex<MemberSettings>,
    queue: Mutex<BatchQueue>,
    has_batches: Notify,
    /// The epoch whose counts each stream is delivering.
    watermarks: watch::Sender<BTreeMap<Stream, Epoch>>,
    merger: Arc<tokio::sync::Mutex<Merger>>,
    window_file_lock: Arc<tokio::sync::Mutex<()>>,
    collectors: Mutex<CollectorTable>,
    evidence: Mutex<(Option<Epoch>, Arc<Evidence>)>,
    late_batches: Counter,
    discarded_batches: Counter,
}

#[derive(Clone)]
pub struct Intake {
    shared: Arc<Shared>,
    _tasks: Arc<[AbortOnDropHandle<Infallible>; 2]>,
}

impl Intake {
    /// Starts merging, and serves the member's collector processes on `router`.
    pub fn start_with_parameters(
        parameters: IntakeParameters,
        router: &mut Router,
    ) -> Result<Self, SettingsError> {
        let IntakeParameters { host, consortium, member, clock } = parameters;
        let history = consortium.borrow().clone();
        let (epoch, timing) = (history.get_epoch_at(clock()), history.get_latest().timing);
        let late_batches = Counter::default();
        let parallelism = Parallelism::new(host.get_job_thread_count());
        let merger = Merger::new(
            history.get_configuration(epoch),
            &member,
            epoch,
            &late_batches,
            parallelism,
        )?;
        let assignment = Assignment {
            version: 0,
            watched_sources: None,
            address_space: member.address_space.clone(),
            unused_space: member.unused_space.clone(),
            timing,
        };
        let shared = Arc::new(Shared {
            incarnation: host.generate_public_random(),
            host,
            consortium,
            clock,
            timing,
            assignment: Mutex::new(Arc::new(assignment)),
            traffic: Mutex::default(),
            member: Mutex::new(member),
            queue: Mutex::new(BatchQueue::new(MAX_QUEUE_BYTES)),
            has_batches: Notify::new(),
            watermarks: watch::Sender::default(),
            merger: Arc::new(merger.into()),
            window_file_lock: Arc::default(),
            collectors: Mutex::new(CollectorTable::new(timing)),
            evidence: Mutex::default(),
            late_batches,
            discarded_batches: Counter::default(),
        });
        router.add_route(&shared, |shared, caller, request| {
            ready(Ok(shared.handle_push(caller, request)))
        });
        let tasks = [
            tokio::spawn(shared.clone().merge_batches()),
            tokio::spawn(shared.clone().prepare_closes()),
        ];
        Ok(Self { shared, _tasks: Arc::new(tasks.map(AbortOnDropHandle::new)) })
    }

    /// Returns the report of `epoch`. Call it at the epoch's close.
    ///
    /// It waits for the collectors' last counts, and merges queued counts, until `merge_timeout`.
    /// The remaining counts go into the next epoch.
    pub async fn close_epoch(&self, epoch: Epoch, merge_timeout: Duration) -> Report {
        let (shared, deadline) = (&self.shared, Instant::now() + merge_timeout);
        let _ = timeout_at(deadline, shared.wait_for_streams(epoch)).await;
        let (mut merger, job_shared) = (shared.merger.clone().lock_owned().await, shared.clone());
        let close = move || job_shared.close_detector(&mut merger, epoch, deadline);
        let EpochReport { report, evidence } = shared.host.run_compute(close).await;
        // The next epoch's batches can now be merged.
        shared.has_batches.notify_one();
        let mut latest = shared.evidence.lock();
        for warning in evidence.list_new_warnings(&latest.1) {
            tracing::warn!(epoch = epoch.0, "{warning}");
        }
        *latest = (Some(epoch), Arc::new(evidence));
        report
    }

    /// Replaces the member's thresholds and allowlist, from the next close on.
    pub fn update_policy(&self, policy: MemberPolicy) -> Result<(), SettingsError> {
        let mut member = self.shared.member.lock();
        let updated = MemberSettings { detection: policy, ..member.clone() };
        updated.validate_fields(&self.shared.consortium.borrow().get_latest().detection)?;
        *member = updated;
        Ok(())
    }

    /// Returns the probes in the scan window from the /32 or /64 of `address`.
    pub async fn count_window_probes(&self, address: IpAddr) -> u32 {
        self.shared.merger.lock().await.get_detector().count_window_probes(address)
    }

    /// Makes the collectors measure all traffic, and the part of it from `prefixes`.
    pub async fn set_watched_sources(&self, prefixes: Vec<IpNet>) {
        let watched_sources =
            Some(self.shared.host.run_compute(|| Arc::new(prefixes.into())).await);
        let mut assignment = self.shared.assignment.lock();
        let version = assignment.version + 1;
        *assignment =
            Arc::new(Assignment { version, watched_sources, ..Assignment::clone(&assignment) });
    }

    /// Returns the traffic that the collectors have delivered since the previous call.
    pub fn take_traffic(&self) -> TrafficTotals {
        std::mem::take(&mut self.shared.traffic.lock())
    }

    pub fn get_status(&self) -> IntakeStatus {
        let (epoch, evidence) = self.shared.evidence.lock().clone();
        IntakeStatus {
            collectors: self.shared.collectors.lock().list_collectors(),
            epoch,
            evidence,
        }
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
            "Batches of counts that were over an epoch late, or exceeded the queue",
            shared.discarded_batches.clone(),
        );
        register_health_metrics(registry, move || {
            let collectors = shared.collectors.lock().list_collectors();
            collectors.into_iter().map(|status| (status.name, status.health)).collect()
        });
    }
}

impl Shared {
    fn get_current_epoch(&self) -> Epoch {
        self.timing.get_epoch_at((self.clock)())
    }

    fn update_queue(&self, update: impl FnOnce(&mut BatchQueue)) {
        let mut queue = self.queue.lock();
        update(&mut queue);
        self.discarded_batches.inc_by(std::mem::take(&mut queue.discarded_batch_count));
    }

    fn push_batch(&self, epoch: Epoch, counts: Counts) {
        if queue::is_epoch_usable(epoch, self.get_current_epoch()) {
            self.update_queue(|queue| queue.push_batch(epoch, counts));
            self.has_batches.notify_one();
        } else {
            self.discarded_batches.inc();
        }
    }

    fn advance_watermark(&self, stream: Stream, epoch: Epoch) {
        self.watermarks.send_if_modified(|epochs| epochs.insert(stream, epoch) != Some(epoch));
    }

    /// Waits until no stream is delivering `epoch`. A stream that is further behind is not
    /// awaited, so a lost collector delays one close only.
    async fn wait_for_streams(&self, epoch: Epoch) {
        self.watermarks.send_modify(|epochs| epochs.retain(|_, current| *current >= epoch));
        let mut watermarks = self.watermarks.subscribe();
        let _ =
            watermarks.wait_for(|epochs| epochs.values().all(|current| *current != epoch)).await;
    }

    fn handle_push(&self, caller: Caller, request: PushCounts) -> GatewayState {
        let PushCounts { instance, sequence_number, batches, health, .. } = request;
        let is_current = request.gateway_incarnation == Some(self.incarnation);
        // The lock keeps a later request from advancing the watermark before these counts are queued.
        let mut collectors = self.collectors.lock();
        if collectors.admit_request(caller.name, instance, sequence_number, health) && is_current {
            batches.into_iter().for_each(|(epoch, counts)| self.push_batch(epoch, counts));
            *self.traffic.lock() += request.traffic;
            if let Some(epoch) = request.watermark {
                self.advance_watermark(Stream::CollectorInstance(instance), epoch);
            }
        }
        let assignment = self.assignment.lock().clone();
        let is_known = is_current && request.assignment_version == assignment.version;
        GatewayState {
            incarnation: self.incarnation,
            unix_millis: (self.clock)(),
            assignment: (!is_known).then_some(assignment),
        }
    }
}

impl CountSink for Intake {
    fn get_assignment(&self) -> Option<(Arc<Assignment>, u64)> {
        Some((self.shared.assignment.lock().clone(), (self.shared.clock)()))
    }

    fn push_counts(&self, epoch: Epoch, counts: Counts) {
        self.shared.push_batch(epoch, counts);
    }

    fn add_traffic(&self, traffic: TrafficTotals) {
        *self.shared.traffic.lock() += traffic;
    }

    fn advance_watermark(&self, listener: SocketAddr, epoch: Epoch) {
        self.shared.advance_watermark(Stream::EmbeddedListener(listener), epoch);
    }

    fn update_health(&self, health: ListenerHealth) {
        self.shared.collectors.lock().update_embedded(health);
    }
}
