//! The connection of a collector process to its gateway.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use sodalis_detect::Counts;
use sodalis_host::Host;
use sodalis_net::timeouts::{
    COLLECTOR_HEARTBEAT_INTERVAL, COLLECTOR_TIMEOUT, COUNT_DELIVERY_TIMEOUT,
};
use sodalis_net::{CallError, Client, Peer};
use sodalis_protocol::{Epoch, LossCause, Name};
use tokio::sync::{Notify, watch};
use tokio::time::{Instant, sleep};

use super::{Assignment, CollectorHealth, CountSink, ListenerHealth, TrafficTotals};
use crate::collector_list::CollectorList;
use crate::intake::{BatchQueue, GatewayState, Heartbeat, PushCounts};
use crate::progress::{ListenerWatermarks, Progress};
use crate::saved_file::SavedFile;

const MAX_QUEUE_BYTES: usize = 256 << 20;
const MAX_REQUEST_BYTES: usize = 4 << 20;
/// The longest time between two `PushCounts`, and the time between two reports of health.
const HEALTH_INTERVAL: Duration = Duration::from_secs(1);

/// The consortium's time as the gateway states it, continued by the monotonic clock. The
/// collector's own wall clock is never used.
#[derive(Clone, Copy)]
struct RemoteClock {
    instant: Instant,
    unix_millis: u64,
}

impl RemoteClock {
    /// Adds a reading that was taken at some time after `sent_at`. The previous estimate moves
    /// only as far as the reading requires, so a slow call does not disturb it.
    fn add_reading(previous: Option<Self>, unix_millis: u64, sent_at: Instant) -> Self {
        let instant = Instant::now();
        let latest = Self { instant: sent_at, unix_millis }.get_unix_millis(instant);
        let estimate = previous.map_or(unix_millis, |clock| clock.get_unix_millis(instant));
        Self { instant, unix_millis: estimate.clamp(unix_millis, latest) }
    }

    fn get_unix_millis(self, instant: Instant) -> u64 {
        self.unix_millis.saturating_add((instant - self.instant).as_millis() as u64)
    }
}

struct State {
    queue: BatchQueue,
    watermarks: ListenerWatermarks,
    /// What the listeners have added to `queue`.
    progress: Progress,
    /// Known once the gateway has answered.
    gateway: Option<(Arc<Assignment>, RemoteClock)>,
    traffic: TrafficTotals,
    health: CollectorHealth,
    /// Why the last call did not succeed.
    failure: Option<String>,
    /// When the gateway last answered a heartbeat.
    heartbeat_time: Instant,
    /// The last epoch that was counted while heartbeats had been unanswered for `COLLECTOR_TIMEOUT`.
    last_outage_epoch: Option<Epoch>,
}

/// Queues counts, and delivers each batch to each gateway process at most once.
pub struct Uplink {
    state: Mutex<State>,
    has_output: Notify,
    instance: u64,
    host: Arc<dyn Host>,
}

impl Uplink {
    pub fn new(host: Arc<dyn Host>) -> Arc<Self> {
        let state = State {
            queue: BatchQueue::new(MAX_QUEUE_BYTES),
            watermarks: ListenerWatermarks::default(),
            progress: Progress::default(),
            gateway: None,
            traffic: TrafficTotals::default(),
            health: CollectorHealth::default(),
            failure: Some("the gateway has not answered yet".into()),
            heartbeat_time: Instant::now(),
            last_outage_epoch: None,
        };
        let instance = host.generate_public_random();
        Arc::new(Self { state: Mutex::new(state), has_output: Notify::new(), instance, host })
    }

    pub fn get_health(&self) -> CollectorHealth {
        self.state.lock().health.clone()
    }

    pub fn check_connection(&self) -> Result<(), String> {
        self.state.lock().failure.clone().map_or(Ok(()), Err)
    }

    /// Sends heartbeats and the queued counts to `gateway`.
    pub async fn send_counts(&self, client: &Client, gateway: &Peer) -> Infallible {
        let send_heartbeats = async {
            loop {
                // `send_batches` reports an unreachable gateway.
                let heartbeat = Heartbeat { instance: self.instance };
                if client.call_rpc(gateway, &heartbeat, COLLECTOR_TIMEOUT).await.is_ok() {
                    self.state.lock().heartbeat_time = Instant::now();
                }
                sleep(COLLECTOR_HEARTBEAT_INTERVAL).await;
            }
        };
        let file = SavedFile::<CollectorList>::new(self.host.clone());
        let collectors = watch::Sender::new(file.load_content().await.collectors);
        tokio::select! {
            biased;
            never = file.save_changes(&collectors) => never,
            never = send_heartbeats => never,
            never = self.send_batches(client, gateway, &collectors) => never,
        }
    }

    /// Sends one request at a time, and repeats it until it is answered.
    async fn send_batches(
        &self,
        client: &Client,
        gateway: &Peer,
        collectors: &watch::Sender<BTreeSet<Name>>,
    ) -> Infallible {
        let mut request = PushCounts { instance: self.instance, ..PushCounts::default() };
        let mut next_health_time = Instant::now();
        loop {
            request.sequence_number += 1;
            self.fill_request(&mut request, next_health_time).await;
            request.assignment_version = self.get_assignment().map_or(0, |known| known.0.version);
            request.traffic = std::mem::take(&mut self.state.lock().traffic);
            request.health = (Instant::now() >= next_health_time).then(|| {
                next_health_time = Instant::now() + HEALTH_INTERVAL;
                self.get_health()
            });
            request.expected_collectors = collectors.borrow().clone();
            request.gateway_incarnation = loop {
                match self.call_gateway(client, gateway, &request, collectors).await {
                    Ok(incarnation) => break Some(incarnation),
                    Err(error) => self.record_failure(gateway, &error),
                }
                sleep(COLLECTOR_HEARTBEAT_INTERVAL).await;
            };
        }
    }

    /// Waits until there are batches or new progress for `request`, or until `deadline`.
    async fn fill_request(&self, request: &mut PushCounts, deadline: Instant) {
        let previous_progress = request.progress.clone();
        loop {
            (request.batches, request.progress) = self.take_batches();
            if !request.batches.is_empty()
                || request.progress != previous_progress
                || tokio::time::timeout_at(deadline, self.has_output.notified()).await.is_err()
            {
                return;
            }
        }
    }

    /// Returns the oldest batches, and the progress that holds once they are delivered.
    fn take_batches(&self) -> (Vec<(Epoch, Counts)>, Progress) {
        let mut state = self.state.lock();
        let batches = state.queue.take_batches(Epoch(0)..=Epoch(u64::MAX), MAX_REQUEST_BYTES);
        let mut progress = state.progress.clone();
        if let Some(queued_epoch) = state.queue.get_first_epoch() {
            progress.watermark = progress.watermark.min(queued_epoch);
        }
        (batches, progress)
    }

    /// Returns the gateway's incarnation.
    async fn call_gateway(
        &self,
        client: &Client,
        gateway: &Peer,
        request: &PushCounts,
        collectors: &watch::Sender<BTreeSet<Name>>,
    ) -> Result<u64, CallError> {
        let sent_at = Instant::now();
        let GatewayState {
            incarnation,
            unix_millis,
            first_usable_epoch,
            assignment,
            expected_collectors,
        } = client.call_rpc(gateway, request, COUNT_DELIVERY_TIMEOUT).await?;
        if assignment.as_ref().is_some_and(|assignment| assignment.timing.epoch_seconds == 0) {
            return Err(CallError::from_invalid_request("epoch_seconds is 0"));
        }
        collectors.send_replace(expected_collectors);
        let mut state = self.state.lock();
        state.health.discarded_batches +=
            state.queue.retain_epochs(first_usable_epoch..=Epoch(u64::MAX));
        let (previous_assignment, previous_clock) = state.gateway.take().unzip();
        let clock = RemoteClock::add_reading(previous_clock, unix_millis, sent_at);
        let assignment = assignment.or(previous_assignment);
        state.gateway = assignment.map(|assignment| (assignment, clock));
        if state.failure.take().is_some() {
            tracing::info!(gateway = gateway.address, "connected to the gateway");
        }
        Ok(incarnation)
    }

    fn record_failure(&self, gateway: &Peer, error: &CallError) {
        let failure = format!("cannot reach the gateway at {}: {error}", gateway.address);
        if self.state.lock().failure.replace(failure.clone()).as_ref() != Some(&failure) {
            tracing::warn!("{failure}");
        }
    }
}

impl CountSink for Uplink {
    fn get_assignment(&self) -> Option<(Arc<Assignment>, u64)> {
        let (assignment, clock) = self.state.lock().gateway.clone()?;
        Some((assignment, clock.get_unix_millis(Instant::now())))
    }

    fn push_counts(&self, epoch: Epoch, counts: Counts) {
        let State { queue, progress, health, heartbeat_time, last_outage_epoch, .. } =
            &mut *self.state.lock();
        // Load can fail a `PushCounts` and fill the queue, but heartbeats never wait behind it.
        if heartbeat_time.elapsed() >= COLLECTOR_TIMEOUT {
            *last_outage_epoch = Some(epoch);
        }
        for discarded_epoch in queue.push_batch(epoch, counts) {
            let cause = match Some(discarded_epoch) <= *last_outage_epoch {
                true => LossCause::CollectorUnreachable,
                false => LossCause::QueueFull,
            };
            progress.record_loss(discarded_epoch, cause);
            health.discarded_batches += 1;
        }
        self.has_output.notify_one();
    }

    fn add_traffic(&self, traffic: TrafficTotals) {
        self.state.lock().traffic += traffic;
    }

    fn record_loss(&self, epoch: Epoch, cause: LossCause) {
        self.state.lock().progress.record_loss(epoch, cause);
    }

    fn advance_watermark(&self, listener: SocketAddr, epoch: Epoch) {
        let State { watermarks, progress, .. } = &mut *self.state.lock();
        watermarks.advance_listener(listener, epoch, progress);
        self.has_output.notify_one();
    }

    fn update_health(&self, health: ListenerHealth) {
        self.state.lock().health.update_listener(health);
    }
}
