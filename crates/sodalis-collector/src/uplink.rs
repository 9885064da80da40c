//! The connection of a collector process to its gateway.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use sodalis_detect::Counts;
use sodalis_host::Host;
use sodalis_net::{CallError, Client, Peer};
use sodalis_protocol::Epoch;
use tokio::sync::Notify;
use tokio::time::Instant;

use super::{Assignment, CollectorHealth, CountSink, ListenerHealth, TrafficTotals};
use crate::intake::{BatchQueue, GatewayState, PushCounts};

const MAX_QUEUE_BYTES: usize = 256 << 20;
const MAX_REQUEST_BYTES: usize = 4 << 20;
const CALL_TIMEOUT: Duration = Duration::from_secs(5);
const RETRY_DELAY: Duration = Duration::from_millis(200);
/// The longest time between two requests, and between two reports of health.
const HEARTBEAT_INTERVAL: Duration = Duration::from_secs(1);

/// The consortium's time as the gateway states it, continued by the monotonic clock. The
/// collector's own wall clock is never used.
#[derive(Clone, Copy)]
struct RemoteClock {
    instant: Instant,
    unix_millis: u64,
}

impl RemoteClock {
    /// Adds a reading that was taken at some time in the last `round_trip`. The previous estimate
    /// moves only as far as the reading requires, so a slow call does not disturb it.
    fn add_reading(previous: Option<Self>, unix_millis: u64, round_trip: Duration) -> Self {
        let latest = unix_millis.saturating_add(round_trip.as_millis() as u64);
        let estimate = previous.map_or(unix_millis, Self::get_unix_millis);
        Self { instant: Instant::now(), unix_millis: estimate.clamp(unix_millis, latest) }
    }

    fn get_unix_millis(self) -> u64 {
        self.unix_millis.saturating_add(self.instant.elapsed().as_millis() as u64)
    }
}

struct State {
    queue: BatchQueue,
    watermarks: BTreeMap<SocketAddr, Epoch>,
    /// Known once the gateway has answered.
    gateway: Option<(Arc<Assignment>, RemoteClock)>,
    traffic: TrafficTotals,
    health: CollectorHealth,
    /// Why the last call did not succeed.
    failure: Option<String>,
}

/// Queues counts, and delivers each batch to the gateway at most once.
pub struct Uplink {
    state: Mutex<State>,
    has_output: Notify,
    instance: u64,
}

impl Uplink {
    pub fn new(host: &dyn Host) -> Arc<Self> {
        let state = State {
            queue: BatchQueue::new(MAX_QUEUE_BYTES),
            watermarks: BTreeMap::new(),
            gateway: None,
            traffic: TrafficTotals::default(),
            health: CollectorHealth::default(),
            failure: Some("the gateway has not answered yet".into()),
        };
        let instance = host.generate_public_random();
        Arc::new(Self { state: Mutex::new(state), has_output: Notify::new(), instance })
    }

    pub fn get_health(&self) -> CollectorHealth {
        let state = self.state.lock();
        let discarded_batches = state.queue.discarded_batch_count;
        CollectorHealth { discarded_batches, ..state.health.clone() }
    }

    pub fn check_connection(&self) -> Result<(), String> {
        self.state.lock().failure.clone().map_or(Ok(()), Err)
    }

    /// Sends the queued counts to `gateway`, one request at a time.
    pub async fn send_counts(&self, client: &Client, gateway: &Peer) -> Infallible {
        let mut request = PushCounts {
            instance: self.instance,
            sequence_number: 0,
            gateway_incarnation: None,
            assignment_version: 0,
            batches: Vec::new(),
            watermark: None,
            traffic: TrafficTotals::default(),
            health: None,
        };
        let mut next_heartbeat = Instant::now();
        loop {
            request.sequence_number += 1;
            if request.batches.is_empty() && request.gateway_incarnation.is_some() {
                self.fill_request(&mut request, next_heartbeat).await;
            }
            request.assignment_version = self.get_assignment().map_or(0, |known| known.0.version);
            request.traffic = std::mem::take(&mut self.state.lock().traffic);
            request.health = (Instant::now() >= next_heartbeat).then(|| {
                next_heartbeat = Instant::now() + HEARTBEAT_INTERVAL;
                self.get_health()
            });

            let mut is_retry = false;
            let incarnation = loop {
                match self.call_gateway(client, gateway, &request).await {
                    Ok(incarnation) => break incarnation,
                    Err(error) => self.record_failure(gateway, &error),
                }
                is_retry = true;
                tokio::time::sleep(RETRY_DELAY).await;
            };
            if request.gateway_incarnation.replace(incarnation) == Some(incarnation) {
                request.batches.clear();
            } else if is_retry {
                // The gateway's previous incarnation may have counted an earlier attempt.
                self.state.lock().queue.discarded_batch_count += request.batches.len() as u64;
                request.batches.clear();
            }
        }
    }

    /// Waits until there are batches or a new watermark for `request`, or until `deadline`.
    async fn fill_request(&self, request: &mut PushCounts, deadline: Instant) {
        let previous_watermark = request.watermark;
        loop {
            (request.batches, request.watermark) = self.take_batches();
            if !request.batches.is_empty()
                || request.watermark != previous_watermark
                || tokio::time::timeout_at(deadline, self.has_output.notified()).await.is_err()
            {
                return;
            }
        }
    }

    /// Returns the oldest batches, and the watermark that holds once they are delivered.
    fn take_batches(&self) -> (Vec<(Epoch, Counts)>, Option<Epoch>) {
        let Some((assignment, now)) = self.get_assignment() else { return Default::default() };
        let epoch = assignment.timing.get_epoch_at(now);
        let State { queue, watermarks, .. } = &mut *self.state.lock();
        queue.discard_expired(epoch);
        let batches = queue.take_batches(Epoch(0)..=epoch + 1, MAX_REQUEST_BYTES);
        (batches, watermarks.values().copied().chain(queue.get_first_epoch()).min())
    }

    /// Returns the gateway's incarnation.
    async fn call_gateway(
        &self,
        client: &Client,
        gateway: &Peer,
        request: &PushCounts,
    ) -> Result<u64, CallError> {
        let start = Instant::now();
        let GatewayState { incarnation, unix_millis, assignment } =
            client.call_rpc(gateway, request, CALL_TIMEOUT).await?;
        if assignment.as_ref().is_some_and(|assignment| assignment.timing.epoch_seconds == 0) {
            return Err(CallError::from_invalid_request("epoch_seconds is 0"));
        }
        let mut state = self.state.lock();
        let (previous_assignment, previous_clock) = state.gateway.take().unzip();
        let clock = RemoteClock::add_reading(previous_clock, unix_millis, start.elapsed());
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
        Some((assignment, clock.get_unix_millis()))
    }

    fn push_counts(&self, epoch: Epoch, counts: Counts) {
        self.state.lock().queue.push_batch(epoch, counts);
        self.has_output.notify_one();
    }

    fn add_traffic(&self, traffic: TrafficTotals) {
        self.state.lock().traffic += traffic;
    }

    fn advance_watermark(&self, listener: SocketAddr, epoch: Epoch) {
        self.state.lock().watermarks.insert(listener, epoch);
        self.has_output.notify_one();
    }

    fn update_health(&self, health: ListenerHealth) {
        self.state.lock().health.update_listener(health);
    }
}
