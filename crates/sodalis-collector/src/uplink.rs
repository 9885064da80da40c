//! The connection of a collector process to its gateway.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::{Mutex, MutexGuard};
use sodalis_detect::{Counts, PerCountClass, SynCredits};
use sodalis_host::Host;
use sodalis_ledger::{VersionStore, extend_history};
use sodalis_net::time::{TimeEstimator, TimeReport, TimeRole};
use sodalis_net::timeouts::{
    COLLECTOR_HEARTBEAT_INTERVAL, COLLECTOR_TIMEOUT, COUNT_DELIVERY_TIMEOUT, COUNT_FRAME_INTERVAL,
    COUNT_PRIORITY_DURATION,
};
use sodalis_net::{CallError, Client, Peer};
use sodalis_protocol::release::Release;
use sodalis_protocol::rpc::{Rpc, encode_message};
use sodalis_protocol::{Epoch, LossCause, Name};
use tokio::sync::watch;
use tokio::time::{Instant, MissedTickBehavior, sleep};

use super::{Assignment, CollectorHealth, CountSink, ListenerHealth, TrafficTotals};
use crate::collector_list::CollectorList;
use crate::frames::{FrameSender, LinkState};
use crate::messages::{
    CollectorState, FrameReceipt, GatewayState, GetAssignment, GetSourceChanges, GetVersions,
    Heartbeat, PushCounts,
};
use crate::progress::{ListenerWatermarks, Progress};
use crate::queue::{BatchQueue, get_batch_size};
use crate::saved_file::SavedFile;
use crate::{ClockAccuracy, LinkSettings, LocalTime};

pub(crate) const MAX_QUEUE_BYTES: usize = 256 << 20;
/// Counts are subsampled so that they arrive within this time after their close.
const MAX_DRAIN_DURATION: Duration = Duration::from_millis(200);
/// Bounds the time for which subsampling one message delays the next.
const MAX_SUBSAMPLED_BYTES: usize = 16 << 20;
/// A class of counts leaves this many times the queued bytes of the classes before it, so that its own
/// backlog does not leave them too little time at the close.
const PRIORITY_WEIGHT: usize = 4;
/// A class of counts always gets the link's capacity divided by this.
const MIN_SHARE_DIVISOR: usize = 16;
const NO_SUBSAMPLING: PerCountClass = PerCountClass { scalable: 1, probes: 1, exemptions: 1 };
/// The time between two reports of health.
const HEALTH_INTERVAL: Duration = Duration::from_secs(1);
/// A listener without a backlog confirms a close within this time.
const MAX_CONFIRMATION_MILLIS: u64 = 100;

/// How the next message is taken from the queue.
#[derive(Clone, Copy)]
struct MessagePlan {
    link: LinkState,
    /// See [`State::find_awaited_epoch`].
    first_epoch: Epoch,
    /// The first awaited epoch that has counts. `divisors` hold only for it, because a later one has more time.
    subsampled_epoch: Epoch,
    divisors: PerCountClass,
}

struct State {
    queue: BatchQueue,
    syn_credits: SynCredits,
    watermarks: ListenerWatermarks,
    /// What the listeners have added to `queue`.
    progress: Progress,
    /// When `progress.watermark` last changed.
    watermark_time: Instant,
    /// The watermark of the last message.
    sent_watermark: Epoch,
    /// With the incarnation of the gateway that supplied it.
    assignment: Option<(u64, Arc<Assignment>)>,
    clock: TimeEstimator,
    /// Of the gateway's last report.
    gateway_accuracy: ClockAccuracy,
    traffic: TrafficTotals,
    health: CollectorHealth,
    /// Why the last frame did not succeed.
    failure: Option<String>,
    /// When the gateway last answered a heartbeat.
    heartbeat_time: Instant,
    /// The last epoch that was counted while heartbeats had been unanswered for `COLLECTOR_TIMEOUT`.
    last_outage_epoch: Option<Epoch>,
    /// The last epoch that was counted while the link carried less than its configured rate.
    last_slow_epoch: Option<Epoch>,
    /// The last epoch whose probes and exemptions alone exceeded the link while it was open.
    last_backlog_epoch: Option<Epoch>,
    /// From the last heartbeat's response.
    gateway_open_epoch: Epoch,
}

impl State {
    /// Load can delay frames and fill the queue, but heartbeats never wait behind it.
    fn detect_outage(&mut self, epoch: Epoch) {
        if self.heartbeat_time.elapsed() >= COLLECTOR_TIMEOUT {
            self.last_outage_epoch = Some(epoch);
        }
    }

    /// Returns why counts of `epoch` do not reach the gateway in time.
    fn get_backlog_cause(&self, epoch: Epoch) -> LossCause {
        if Some(epoch) <= self.last_outage_epoch {
            LossCause::CollectorUnreachable
        } else if Some(epoch) <= self.last_slow_epoch {
            LossCause::SlowLink
        } else {
            LossCause::QueueFull
        }
    }

    fn get_closed_epoch(&self) -> Epoch {
        self.progress.watermark.get_previous().unwrap_or_default()
    }

    /// Returns the epoch of `age_millis` ago.
    fn find_past_epoch(&self, age_millis: u64) -> Option<Epoch> {
        let millis = self.clock.find_confirmed_millis()?.saturating_sub(age_millis);
        let epoch = self.assignment.as_ref()?.1.timing.get_epoch_at(millis);
        // A correction of the clock does not reopen an epoch.
        Some(epoch.max(self.progress.watermark))
    }

    /// The overdue counts of an outage are no reason to raise the link's rate.
    fn count_awaited_bytes(&self) -> usize {
        self.queue.count_bytes(self.get_closed_epoch())
    }

    fn get_time_to_close(&self) -> Duration {
        let epoch_seconds = self.assignment.as_ref().map_or(0, |it| it.1.timing.epoch_seconds);
        Duration::from_secs(epoch_seconds).saturating_sub(self.watermark_time.elapsed())
    }

    /// Returns by how much the counts from `epoch` on must shrink, to meet its close and to fit the queue.
    fn compute_subsampling_divisors(&self, epoch: Epoch, link: LinkState) -> PerCountClass {
        let time_to_close =
            if epoch < self.progress.watermark { Duration::ZERO } else { self.get_time_to_close() };
        let capacity = link.estimate_capacity(time_to_close + MAX_DRAIN_DURATION);
        // In the upper half of the queue, the divisor rises to 256.
        let excess_bytes = self.queue.count_memory_bytes(epoch).saturating_sub(MAX_QUEUE_BYTES / 2);
        let min_divisor = 1 << excess_bytes.div_ceil(MAX_QUEUE_BYTES / 16);
        let compute_divisor = |byte_count: usize, prior_bytes: usize| {
            let share = capacity.saturating_sub(PRIORITY_WEIGHT * prior_bytes);
            byte_count.div_ceil(share.max(capacity.div_ceil(MIN_SHARE_DIVISOR))).max(min_divisor)
        };
        let PerCountClass { scalable, probes, exemptions } = self.queue.count_class_bytes(epoch);
        let scalable = compute_divisor(scalable, probes + exemptions);
        // Of these two classes, the larger one is the flood.
        let compute_unscalable_divisor = |byte_count: usize, other_bytes: usize| {
            if byte_count > other_bytes {
                compute_divisor(byte_count, other_bytes)
            } else {
                byte_count.div_ceil(capacity.min(MAX_QUEUE_BYTES / 2)).max(1)
            }
        };
        match probes + exemptions > capacity.min(MAX_QUEUE_BYTES / 2) {
            true => PerCountClass {
                scalable,
                probes: compute_unscalable_divisor(probes, exemptions),
                exemptions: compute_unscalable_divisor(exemptions, probes),
            },
            false => PerCountClass { scalable, ..NO_SUBSAMPLING },
        }
    }

    /// Returns the first epoch whose close still waits for counts.
    fn find_awaited_epoch(&self) -> Epoch {
        let is_awaited = self.watermark_time.elapsed() < COUNT_PRIORITY_DURATION
            || self.get_backlog_cause(self.get_closed_epoch()).depends_on_traffic()
                && self.gateway_open_epoch <= self.get_closed_epoch();
        if is_awaited { self.get_closed_epoch() } else { self.progress.watermark }
    }

    fn plan_message(&self, link: LinkState) -> MessagePlan {
        let first_epoch = self.find_awaited_epoch();
        let (subsampled_epoch, divisors) = match self.queue.find_first_epoch(first_epoch) {
            Some(epoch) if link.is_full => (epoch, self.compute_subsampling_divisors(epoch, link)),
            _ => (first_epoch, NO_SUBSAMPLING),
        };
        MessagePlan { link, first_epoch, subsampled_epoch, divisors }
    }

    /// Returns about `max_byte_count` of the awaited batches. It subsamples a flood that the link cannot carry,
    /// which would otherwise keep the member out of the epoch, and releases the lock meanwhile.
    fn take_awaited_batches(
        state: &mut MutexGuard<Self>,
        MessagePlan { link, first_epoch, subsampled_epoch, divisors }: MessagePlan,
        max_byte_count: usize,
    ) -> Vec<(Epoch, Counts)> {
        // Probes and exemptions are subsampled only for a lasting backlog. A burst at the close delays it instead.
        let open_epoch = state.progress.watermark;
        let PerCountClass { probes, exemptions, .. } = state.queue.count_class_bytes(open_epoch);
        if link.is_full && probes + exemptions > link.estimate_capacity(MAX_DRAIN_DURATION) {
            state.last_backlog_epoch = Some(open_epoch);
        }
        if divisors == NO_SUBSAMPLING {
            return state.queue.take_batches(first_epoch..=Epoch(u64::MAX), max_byte_count);
        }
        let (mut batches, mut input_bytes, mut output_bytes) = (Vec::new(), 0, 0);
        let mut credits = std::mem::take(&mut state.syn_credits);
        while output_bytes < max_byte_count
            && input_bytes < MAX_SUBSAMPLED_BYTES
            && let Some((epoch, mut counts)) =
                state.queue.pop_batch(&(first_epoch..=subsampled_epoch))
        {
            input_bytes += get_batch_size(&counts);
            let divisors = match Some(epoch) <= state.last_backlog_epoch {
                true => divisors,
                false => PerCountClass { scalable: divisors.scalable, ..NO_SUBSAMPLING },
            };
            let subsample = || counts.subsample_floods(divisors, &mut credits, &mut rand::rng());
            if MutexGuard::unlocked(state, subsample) {
                let cause = state.get_backlog_cause(epoch);
                state.progress.record_loss(epoch, cause);
            }
            output_bytes += get_batch_size(&counts);
            batches.push((epoch, counts));
        }
        state.syn_credits = credits;
        batches
    }

    /// Returns about `max_byte_count` of batches, and the progress that holds once they are delivered.
    fn take_batches(
        state: &Mutex<Self>,
        plan: MessagePlan,
        max_byte_count: usize,
    ) -> (Vec<(Epoch, Counts)>, Progress) {
        let mut state = state.lock();
        let batches = Self::take_awaited_batches(&mut state, plan, max_byte_count);
        state.finish_message(batches, plan, max_byte_count)
    }

    /// Adds the counts that have missed their close to `batches`, but only if the link can deliver them before
    /// the next close, so that a backlog costs no later epoch.
    fn finish_message(
        &mut self,
        mut batches: Vec<(Epoch, Counts)>,
        MessagePlan { link, first_epoch, .. }: MessagePlan,
        max_byte_count: usize,
    ) -> (Vec<(Epoch, Counts)>, Progress) {
        let mut next_epoch = Epoch(0);
        while let Some(epoch) =
            self.queue.find_first_epoch(next_epoch).filter(|it| *it < first_epoch)
        {
            self.progress.record_loss(epoch, self.get_backlog_cause(epoch));
            next_epoch = epoch + 1;
        }
        let mut progress = self.progress.clone();
        let queued_epoch = self.queue.find_first_epoch(first_epoch);
        progress.watermark = progress.watermark.min(queued_epoch.unwrap_or(progress.watermark));
        // The gateway reads a message's watermark only once it has all of its batches.
        let is_watermark_sent =
            std::mem::replace(&mut self.sent_watermark, progress.watermark) == progress.watermark;
        if queued_epoch.is_none() && is_watermark_sent {
            let taken_bytes = batches.iter().map(|(_, counts)| counts.get_byte_count()).sum();
            let capacity =
                link.estimate_capacity(self.get_time_to_close()).saturating_sub(taken_bytes);
            let overdue =
                self.queue.take_batches_within(Epoch(0)..=first_epoch, max_byte_count, capacity);
            batches.splice(..0, overdue);
        }
        (batches, progress)
    }
}

/// What a collector must fetch from its gateway, as the last heartbeat's response showed.
#[derive(Clone, Copy, PartialEq)]
struct GatewayVersions {
    incarnation: u64,
    assignment_version: u64,
    configuration_version: u32,
}

#[derive(Debug, thiserror::Error)]
#[error(
    "a newer process is connected to the gateway with this collector's name; stop one of the two, or issue \
     each a certificate with its own name"
)]
pub struct CollectorReplaced;

/// Queues counts, and delivers each batch to each gateway process at most once.
pub struct Uplink {
    state: Arc<Mutex<State>>,
    gateway_versions: watch::Sender<Option<GatewayVersions>>,
    instance: u64,
    start_time: Instant,
    settings: LinkSettings,
    host: Arc<dyn Host>,
}

impl Uplink {
    pub fn new(host: Arc<dyn Host>, settings: LinkSettings) -> Arc<Self> {
        let state = Arc::new(Mutex::new(State {
            queue: BatchQueue::new(MAX_QUEUE_BYTES),
            syn_credits: SynCredits::default(),
            watermarks: ListenerWatermarks::default(),
            progress: Progress::default(),
            watermark_time: Instant::now(),
            sent_watermark: Epoch(0),
            assignment: None,
            clock: TimeEstimator::new(TimeRole::Collector, host.get_unix_millis()),
            gateway_accuracy: ClockAccuracy::Unsynchronized,
            traffic: TrafficTotals::default(),
            health: CollectorHealth { release: Some(Release::get_own()), ..Default::default() },
            failure: Some("the gateway has not answered yet".into()),
            heartbeat_time: Instant::now(),
            last_outage_epoch: None,
            last_slow_epoch: None,
            last_backlog_epoch: None,
            gateway_open_epoch: Epoch(0),
        }));
        let (instance, gateway_versions) = (host.generate_public_random(), Default::default());
        Arc::new(Self {
            state,
            gateway_versions,
            instance,
            start_time: Instant::now(),
            settings,
            host,
        })
    }

    pub fn get_health(&self) -> CollectorHealth {
        self.state.lock().health.clone()
    }

    pub fn check_connection(&self) -> Result<(), String> {
        self.state.lock().failure.clone().map_or(Ok(()), Err)?;
        let error = "the gateway has not supplied the address space and the time yet";
        self.get_assignment().map(drop).ok_or_else(|| error.to_owned())
    }

    /// Sends heartbeats and the queued counts to `gateway`, until a newer process replaces this one.
    pub async fn send_counts(&self, client: &Client, gateway: &Peer) -> CollectorReplaced {
        let file = SavedFile::<CollectorList>::new(self.host.clone());
        let collectors = watch::Sender::new(file.load_content().await.collectors);
        tokio::select! {
            biased;
            never = file.save_changes(&collectors) => match never {},
            replaced = self.send_heartbeats(client, gateway, &collectors) => replaced,
            never = self.fetch_assignments(client, gateway) => match never {},
            never = self.send_frames(client, gateway) => match never {},
        }
    }

    /// Passes the configuration versions that `gateway` has accepted to `store`.
    pub async fn fetch_versions(
        &self,
        client: &Client,
        gateway: &Peer,
        store: &VersionStore,
    ) -> Infallible {
        let history = store.get_history();
        let get_version = || history.borrow().get_latest().version;
        loop {
            self.wait_for_gateway(|it| it.configuration_version > get_version()).await;
            let request = GetVersions { known_version: get_version() };
            let versions = fetch_response(client, gateway, &request).await;
            if let Err(error) = extend_history(&history, |known| known.create_extension(&versions))
            {
                tracing::warn!("refusing the gateway's configuration: {error}");
            }
            if get_version() == request.known_version {
                sleep(COUNT_DELIVERY_TIMEOUT).await;
            }
        }
    }

    async fn fetch_assignments(&self, client: &Client, gateway: &Peer) -> Infallible {
        loop {
            let known = (self.state.lock().assignment.as_ref()).map(|it| (it.0, it.1.version));
            self.wait_for_gateway(|it| Some((it.incarnation, it.assignment_version)) != known)
                .await;
            let response = match self.fetch_source_changes(client, gateway).await {
                Some(response) => response,
                None => fetch_response(client, gateway, &GetAssignment).await,
            };
            match response {
                (_, assignment) if assignment.timing.epoch_seconds == 0 => {
                    tracing::warn!("refusing the gateway's assignment: epoch_seconds is 0");
                }
                response => self.state.lock().assignment = Some(response),
            }
            // The response can be newer than the last heartbeat's.
            sleep(2 * COLLECTOR_HEARTBEAT_INTERVAL).await;
        }
    }

    /// Returns the current assignment, if it follows from the known one by changes of the watched sources.
    async fn fetch_source_changes(
        &self,
        client: &Client,
        gateway: &Peer,
    ) -> Option<(u64, Arc<Assignment>)> {
        let (incarnation, known) = self.state.lock().assignment.clone()?;
        let sources = known.watched_sources.clone()?;
        let request = GetSourceChanges { incarnation, known_version: known.version };
        let steps = client.call_rpc(gateway, &request, COUNT_DELIVERY_TIMEOUT).await.ok()??;
        let apply_steps = move || {
            let old = sources.get_prefixes().to_vec();
            let new = steps.iter().fold(old, |prefixes, step| step.apply_to(&prefixes));
            let (version, watched_sources) =
                (known.version + steps.len() as u64, Some(Arc::new(new.into())));
            Arc::new(Assignment { version, watched_sources, ..Assignment::clone(&known) })
        };
        Some((incarnation, self.host.run_blocking(apply_steps).await))
    }

    async fn wait_for_gateway(&self, is_ahead: impl Fn(GatewayVersions) -> bool) {
        // The sender lives as long as `self`.
        let _ = self.gateway_versions.subscribe().wait_for(|it| it.is_some_and(&is_ahead)).await;
    }

    /// Sends one in each interval, so that a long round trip does not delay the next.
    async fn send_heartbeats(
        &self,
        client: &Client,
        gateway: &Peer,
        collectors: &watch::Sender<BTreeSet<Name>>,
    ) -> CollectorReplaced {
        let send_heartbeat = async || {
            let heartbeat = {
                let mut state = self.state.lock();
                let progress = state.progress.clone();
                state.detect_outage(progress.watermark);
                let backlog_cause = state.get_backlog_cause(state.get_closed_epoch());
                let state = CollectorState {
                    progress,
                    backlog_cause,
                    expected_watermark: state
                        .find_past_epoch(MAX_CONFIRMATION_MILLIS)
                        .unwrap_or_default(),
                    mbit_per_second: self.settings.mbit_per_second.get(),
                    uptime_millis: self.start_time.elapsed().as_millis() as u64,
                };
                Heartbeat::new(self.instance, collectors.borrow().clone(), &state)
            };
            let sent_at = LocalTime::new(self.host.get_unix_millis());
            (sent_at, client.call_rpc(gateway, &heartbeat, COUNT_DELIVERY_TIMEOUT).await)
        };
        let (mut ticks, mut calls) =
            (create_ticks(COLLECTOR_HEARTBEAT_INTERVAL), FuturesUnordered::new());
        let mut last_sent_at = Instant::now();
        loop {
            tokio::select! {
                biased;
                // `send_frames` reports an unreachable gateway.
                Some((sent_at @ LocalTime { instant, .. }, result)) = calls.next() => if let Ok(response) = result && instant >= last_sent_at {
                    if let GatewayState { is_replaced: true, .. } = response {
                        return CollectorReplaced;
                    }
                    last_sent_at = instant;
                    self.handle_gateway_state(gateway, response, sent_at, collectors);
                    client.update_trust_clock(&self.state.lock().clock);
                },
                _ = ticks.tick() => calls.push(send_heartbeat()),
            }
        }
    }

    fn handle_gateway_state(
        &self,
        gateway: &Peer,
        response: GatewayState,
        sent_at: LocalTime,
        collectors: &watch::Sender<BTreeSet<Name>>,
    ) {
        let GatewayState { incarnation, clock, assignment_version, configuration_version, .. } =
            response;
        collectors.send_replace(response.expected_collectors);
        let versions = GatewayVersions { incarnation, assignment_version, configuration_version };
        self.gateway_versions.send_replace(Some(versions));
        let state = &mut *self.state.lock();
        state.detect_outage(state.progress.watermark);
        (state.heartbeat_time, state.gateway_open_epoch) = (Instant::now(), response.open_epoch);
        if clock.accuracy != ClockAccuracy::Unsynchronized {
            state.health.discarded_batches +=
                state.queue.retain_epochs(response.first_usable_epoch..=Epoch(u64::MAX));
            let (source, millis_range) = (gateway.party.clone(), [clock.unix_millis; 2]);
            let report = TimeReport { source, millis_range, sent_at };
            state.clock.add_report(report, self.host.get_unix_millis(), None);
            state.gateway_accuracy = clock.accuracy;
        }
    }

    /// Sends one frame in each interval, and repeats those that the gateway lacks.
    async fn send_frames(&self, client: &Client, gateway: &Peer) -> Infallible {
        let mut sender = FrameSender::new(self.instance, self.settings);
        let (mut ticks, mut calls) = (create_ticks(COUNT_FRAME_INTERVAL), FuturesUnordered::new());
        let mut gateway_incarnation = None;
        let (mut sent_progress, mut next_health_time) = (Progress::default(), Instant::now());
        let mut start_message = |sender: &mut FrameSender,
                                 (batches, progress): (Vec<_>, Progress),
                                 gateway_incarnation| {
            let health = (Instant::now() >= next_health_time).then(|| {
                next_health_time = Instant::now() + HEALTH_INTERVAL;
                self.get_health()
            });
            if !batches.is_empty() || progress != sent_progress || health.is_some() {
                sent_progress = progress.clone();
                let traffic = std::mem::take(&mut self.state.lock().traffic);
                let push = PushCounts { gateway_incarnation, batches, progress, traffic, health };
                sender.start_message(&encode_message(&push));
            }
        };
        // It has at most one element, which keeps the messages in order.
        let mut jobs = FuturesUnordered::new();
        loop {
            tokio::select! {
                biased;
                Some((id, result)) = calls.next() => {
                    self.record_result(gateway, &result);
                    let receipt = result.ok();
                    gateway_incarnation = receipt.as_ref().map(|it| it.incarnation).or(gateway_incarnation);
                    sender.handle_response(id, receipt.map(|it| it.received_offset));
                    continue;
                }
                Some(content) = jobs.next() => {
                    start_message(&mut sender, content, gateway_incarnation);
                    continue;
                }
                _ = ticks.tick() => {}
            }
            sender.update_rate(self.state.lock().count_awaited_bytes());
            if sender.is_link_slow() {
                let state = &mut *self.state.lock();
                state.last_slow_epoch = Some(state.progress.watermark);
            }
            let plan = self.state.lock().plan_message(sender.get_link_state());
            // Subsampling in this task would skip frames and heartbeats, so a flood would make the link slow.
            let is_job = plan.divisors != NO_SUBSAMPLING;
            let budget = sender.find_message_budget(1 + usize::from(is_job));
            if let Some(max_byte_count) = budget.filter(|_| jobs.is_empty()) {
                let state = self.state.clone();
                let take_batches = move || State::take_batches(&state, plan, max_byte_count);
                match is_job {
                    true => jobs.push(self.host.run_blocking(take_batches)),
                    false => start_message(&mut sender, take_batches(), gateway_incarnation),
                }
            }
            let epoch = self.state.lock().find_past_epoch(0).unwrap_or_default();
            if let Some((id, frame)) = sender.take_frame(epoch) {
                calls.push(async move {
                    (id, client.call_rpc(gateway, &frame, COUNT_DELIVERY_TIMEOUT).await)
                });
            }
        }
    }

    fn record_result(&self, gateway: &Peer, result: &Result<FrameReceipt, CallError>) {
        let address = &gateway.address;
        let failure = (result.as_ref().err())
            .map(|error| format!("cannot reach the gateway at {address}: {error}"));
        if std::mem::replace(&mut self.state.lock().failure, failure.clone()) != failure {
            match failure {
                Some(failure) => tracing::warn!("{failure}"),
                None => tracing::info!(gateway = address, "connected to the gateway"),
            }
        }
    }
}

fn create_ticks(interval: Duration) -> tokio::time::Interval {
    let mut ticks = tokio::time::interval(interval);
    ticks.set_missed_tick_behavior(MissedTickBehavior::Skip);
    ticks
}

/// Repeats `request` until it is answered. Each timeout doubles the next, for a large response.
async fn fetch_response<R: Rpc>(client: &Client, gateway: &Peer, request: &R) -> R::Response {
    let mut timeout = COUNT_DELIVERY_TIMEOUT;
    loop {
        match client.call_rpc(gateway, request, timeout).await {
            Ok(response) => return response,
            Err(CallError::Timeout(_)) => timeout = timeout.saturating_mul(2),
            Err(_) => {}
        }
        sleep(COLLECTOR_HEARTBEAT_INTERVAL).await;
    }
}

impl CountSink for Uplink {
    fn get_assignment(&self) -> Option<(Arc<Assignment>, u64)> {
        let state = self.state.lock();
        Some((state.assignment.as_ref()?.1.clone(), state.clock.find_confirmed_millis()?))
    }

    fn is_time_uncertain(&self) -> bool {
        let state = self.state.lock();
        let reading = state.clock.take_reading(self.host.get_unix_millis());
        reading.accuracy.min(state.gateway_accuracy) != ClockAccuracy::Accurate
    }

    fn push_counts(&self, epoch: Epoch, counts: Counts) {
        let state = &mut *self.state.lock();
        state.detect_outage(epoch);
        for discarded_epoch in state.queue.push_batch(epoch, counts) {
            state.progress.record_loss(discarded_epoch, state.get_backlog_cause(discarded_epoch));
            state.health.discarded_batches += 1;
        }
    }

    fn add_traffic(&self, traffic: TrafficTotals) {
        self.state.lock().traffic += traffic;
    }

    fn record_loss(&self, epoch: Epoch, cause: LossCause) {
        self.state.lock().progress.record_loss(epoch, cause);
    }

    fn advance_watermark(&self, listener: SocketAddr, epoch: Epoch) {
        let State { watermarks, progress, watermark_time, .. } = &mut *self.state.lock();
        let previous_watermark = progress.watermark;
        watermarks.advance_listener(listener, epoch, progress);
        if progress.watermark != previous_watermark {
            *watermark_time = Instant::now();
        }
    }

    fn update_health(&self, health: ListenerHealth) {
        self.state.lock().health.update_listener(health);
    }
}
