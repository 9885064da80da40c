//! A node's measurements of its own links, CPU and disk. The leader compares those of all nodes.

use std::hint::black_box;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use sodalis_host::CpuTicks;
use sodalis_net::timeouts::{MEASUREMENT_TIMEOUT, PROBE_TIMEOUT, TOLERATED_STALL};
use sodalis_net::{CallError, Caller, Peer};
use sodalis_protocol::Digest;
use sodalis_protocol::epoch::{Measurement, Resource, RosterNode, RoundKind};
use sodalis_protocol::rpc::{Access, Lane, Rpc};
use tokio::time::{Instant, timeout, timeout_at};

use super::probes::repeat_overdue_probe;
use crate::context::{NodeContext, create_peer};

/// Divides the link and disk durations that are measured during an epoch, whose own load lengthens them.
const LOAD_ALLOWANCE: u32 = 2;
/// Bounds [`Meter::get_timeout_factor`].
const MAX_TIMEOUT_FACTOR: u32 = 10;
/// For both calls of a transfer. The measuring node cancels them earlier.
const TRANSFER_CALL_TIMEOUT: Duration = PROBE_TIMEOUT.saturating_mul(MAX_TIMEOUT_FACTOR);
/// With 20% loss, two of this many round trips wait for a retransmission in 97% of the probes.
const ROUND_TRIP_COUNT: u32 = 24;
/// Hashing `PAYLOAD` this many times takes about `MIN_HASH_DURATION` on a fast core.
const HASH_COUNT: usize = 10;
const MIN_HASH_DURATION: Duration = Duration::from_millis(1);
/// Exceeds a tenth of the 100 ms period of a CPU quota. A shorter job shows no quota or competitor.
const SHORT_CPU_LOAD: Duration = Duration::from_millis(15);
/// A slowdown above this under `SHORT_CPU_LOAD` is measured again, under at least twice that load.
const SUSPICIOUS_SLOWDOWN: f64 = 2.0;
/// A hypervisor's steal time then lowers a node's weight, but does not demote it.
const MAX_STEAL_FACTOR: f64 = 2.5;
const STALL_CHECK_INTERVAL: Duration = Duration::from_millis(100);
/// Replaces it between epochs, until a check is late. Sessions start on the same ticks by default.
const IDLE_STALL_CHECK_INTERVAL: Duration = Duration::from_millis(600);
/// A shorter sleep counts as no stall.
const MIN_STALL_DURATION: Duration = Duration::from_millis(150);

static PAYLOAD: [u8; 512 << 10] = [0; _];

/// Discards its attachments.
#[derive(Serialize, Deserialize)]
pub struct Echo;

impl Rpc for Echo {
    const METHOD: &'static str = "group.echo.v1";
    const ACCESS: Access = Access::OwnParty;
    const LANE: Lane = Lane::Bulk;
    type Response = ();
}

/// An [`Echo`] on the control lane, whose round trip wakes two threads instead of four.
#[derive(Serialize, Deserialize)]
struct ControlEcho;

impl Rpc for ControlEcho {
    const METHOD: &'static str = Echo::METHOD;
    const ACCESS: Access = Echo::ACCESS;
    type Response = ();
}

pub async fn answer_echo(
    _: Arc<NodeContext>,
    _: Caller,
    _: Echo,
    _: Vec<Bytes>,
) -> Result<((), Vec<Bytes>), CallError> {
    Ok(((), Vec::new()))
}

/// Sends its attachments back in an [`Echo`] to the caller's listening port, where uploads and
/// circuit messages arrive too. A response would miss a limit on that port.
#[derive(Serialize, Deserialize)]
pub struct Transfer {
    caller_address: String,
}

impl Rpc for Transfer {
    const METHOD: &'static str = "group.transfer.v1";
    const ACCESS: Access = Access::OwnParty;
    const LANE: Lane = Lane::Bulk;
    type Response = ();
}

pub async fn answer_transfer(
    context: Arc<NodeContext>,
    _: Caller,
    Transfer { caller_address }: Transfer,
    attachments: Vec<Bytes>,
) -> Result<((), Vec<Bytes>), CallError> {
    let peer = create_peer(context.group, caller_address);
    context.client.call_with_attachments(&peer, &Echo, attachments, TRANSFER_CALL_TIMEOUT).await
}

pub struct Meter<'a> {
    context: &'a NodeContext,
    /// `STALL_CHECK_INTERVAL` plus the lateness of each of the latest checks.
    sleep_durations: Mutex<[Duration; 5]>,
    /// At the last timed job.
    cpu_ticks: Mutex<CpuTicks>,
}

impl<'a> Meter<'a> {
    pub fn new(context: &'a NodeContext) -> Self {
        Self {
            context,
            sleep_durations: Mutex::default(),
            cpu_ticks: context.host.read_cpu_ticks().into(),
        }
    }

    pub async fn record_stalls(&self) {
        loop {
            let is_idle = self.context.compute_time_until_close() > IDLE_STALL_CHECK_INTERVAL
                && self.sleep_durations.lock().iter().all(|it| *it <= MIN_STALL_DURATION);
            let interval = if is_idle { IDLE_STALL_CHECK_INTERVAL } else { STALL_CHECK_INTERVAL };
            let due_time = self.context.ticks.wait_for_tick(interval).await;
            let mut durations = self.sleep_durations.lock();
            durations.rotate_right(1);
            durations[0] = STALL_CHECK_INTERVAL + due_time.elapsed();
        }
    }

    /// Multiplies the timeouts of the link and disk probes. The limits for a demotion rise on shared
    /// cores, and a probe that ended before its limit would make any link or disk look acceptable.
    pub fn get_timeout_factor(&self) -> f64 {
        let factor = self.context.speed.history.borrow().compute_contention_factor();
        factor.min(MAX_TIMEOUT_FACTOR.into())
    }

    /// Returns `None` if the node is cut off or was paused once, which is a matter of liveness.
    pub async fn measure_resources(&self, kind: RoundKind) -> Option<Measurement> {
        let is_loaded = self.context.compute_time_until_close().is_zero();
        let factor = self.get_timeout_factor();
        let (links, cpu, disk) = tokio::join!(
            biased;
            self.measure_links_unless_busy(is_loaded, factor),
            self.measure_cpu(kind),
            self.measure_disk(factor),
        );
        let mut measurement = (links.filter(|_| disk < PROBE_TIMEOUT.mul_f64(factor)))
            .or(self.find_repeated_stall().map(|_| Measurement::default()))?;
        measurement[Resource::Disk] = disk;
        if is_loaded {
            measurement.0 = measurement.0.map(|duration| duration / LOAD_ALLOWANCE);
        }
        measurement[Resource::Cpu] = cpu.unwrap_or_else(|| {
            let history = self.context.speed.history.borrow();
            history.find_latest().unwrap_or_default()[Resource::Cpu]
        });
        Some(measurement)
    }

    /// Returns the second longest of the recent stalls, so that a single pause does not count.
    fn find_repeated_stall(&self) -> Option<Duration> {
        let mut durations = *self.sleep_durations.lock();
        durations.sort_unstable();
        let [.., stall, _] = durations;
        (stall > MIN_STALL_DURATION).then_some(stall)
    }

    /// Repeats the previous result if shares or circuit messages have passed the link at an acceptable
    /// rate meanwhile, or if circuits have run for half of the time. The probes then only measure the
    /// queue behind that work, and a demotion would add the node's shards to the load of the others.
    async fn measure_links_unless_busy(&self, is_loaded: bool, factor: f64) -> Option<Measurement> {
        let (speed, start_time) = (&self.context.speed, Instant::now());
        let counters =
            [&speed.received_bytes, &speed.delivered_bytes].map(|it| (it, it.get_count()));
        let computations = &self.context.progress.computations;
        let initial_busy_time = computations.get_busy_time();
        let result = self.measure_links(is_loaded, factor).await?;
        // The probe's payload passes the link twice.
        let min_count = (2 * PAYLOAD.len()) as f64
            * start_time.elapsed().div_duration_f64(Resource::LinkRate.get_acceptable_duration());
        let is_busy =
            counters.iter().any(|(it, start)| (it.get_count() - start) as f64 > min_count)
                || computations.get_busy_time() > initial_busy_time + start_time.elapsed() / 2;
        Some(speed.history.borrow().find_latest().filter(|_| is_busy).unwrap_or(result))
    }

    /// Replaces a bad result by the better of two more, so that no stall or slow peer counts.
    async fn measure_links(&self, is_loaded: bool, timeout_factor: f64) -> Option<Measurement> {
        let context = self.context;
        let roster = context.replica.get_state().get_roster(context.group).clone();
        let own_index = roster.nodes.iter().position(|node| node.name == context.name);
        let mut nodes = Vec::from_iter(&roster.nodes);
        nodes.rotate_left(own_index?);
        nodes.retain(|node| node.name != context.name);
        // With a single peer, its slow link would count as this node's.
        nodes.sort_by_key(|node| !node.is_usable());
        nodes.truncate(nodes.iter().filter(|node| node.is_usable()).count().max(2));
        let measure_link = |node| self.measure_link(node, is_loaded, timeout_factor);
        if let Ok(Some(result)) = timeout(TOLERATED_STALL, measure_link(nodes.first()?)).await
            && result.is_acceptable()
        {
            return Some(result);
        }
        let mut peers =
            Vec::from_iter(nodes.iter().copied().cycle().skip(1).take(nodes.len().min(2)));
        // Only a voter has a connection for probes, and a handshake needs large packets.
        if !peers.iter().any(|node| node.is_voter) {
            peers.extend(nodes.iter().find(|node| node.is_voter));
        }
        let mut repetitions = FuturesUnordered::from_iter(peers.into_iter().map(measure_link));
        let mut results = Vec::new();
        while let Some(result) = repetitions.next().await {
            if result.is_some_and(|result| result.is_acceptable()) {
                return result;
            }
            results.extend(result);
        }
        let compute_total_duration = |result: &Measurement| {
            result[Resource::LinkDelay] * ROUND_TRIP_COUNT + result[Resource::LinkRate]
        };
        results.into_iter().min_by_key(compute_total_duration)
    }

    /// A link whose measurement fails counts as slow if it still carries a liveness probe, as when it drops
    /// large packets. The leader's probes then pass too, so nothing else would take the node's shards away.
    /// A call on another lane would not show that, because it can be queued behind a large message.
    async fn measure_link(
        &self,
        node: &RosterNode,
        is_loaded: bool,
        timeout_factor: f64,
    ) -> Option<Measurement> {
        let peer = create_peer(self.context.group, &node.address);
        if let Some(result) = self.run_link_probes(peer.clone(), is_loaded, timeout_factor).await {
            return Some(result);
        }
        if self.context.probes.find_liveness(&node.name) == Some(false) {
            return None;
        }
        timeout(PROBE_TIMEOUT, repeat_overdue_probe(self.context, &peer, Duration::ZERO))
            .await
            .ok()?;
        let mut result = Measurement::default();
        result[Resource::LinkRate] = MEASUREMENT_TIMEOUT.mul_f64(timeout_factor);
        Some(result)
    }

    /// Returns `None` if `peer` does not answer within `PROBE_TIMEOUT`, or a connection fails.
    async fn run_link_probes(
        &self,
        peer: Peer,
        is_loaded: bool,
        timeout_factor: f64,
    ) -> Option<Measurement> {
        let client = &self.context.client;
        let call_control_echo = || client.call_rpc(&peer, &ControlEcho, PROBE_TIMEOUT);
        let (mut result, start_time) = (Measurement::default(), Instant::now());
        // A late epoch waits no longer once the link is known to be slow, but not cut off.
        let limit = 2 * LOAD_ALLOWANCE * Resource::LinkRate.get_acceptable_duration();
        let limit = limit.mul_f64(timeout_factor);
        let is_conclusive = || is_loaded && start_time.elapsed() >= limit;
        tokio::select! {
            biased;
            response = client.call_rpc(&peer, &Echo, PROBE_TIMEOUT) => response.ok()?,
            _ = repeat_overdue_probe(self.context, &peer, limit), if is_loaded => {}
        }
        let first_round_trip = start_time.elapsed();
        if is_conclusive() {
            result[Resource::LinkDelay] = first_round_trip;
            return Some(result);
        }
        let request = Transfer { caller_address: self.context.address.clone() };
        let payload = vec![Bytes::from_static(&PAYLOAD)];
        let transfer =
            client.call_with_attachments(&peer, &request, payload, TRANSFER_CALL_TIMEOUT);
        // In a late epoch, it ends as soon as its duration suffices for a demotion.
        let transfer_timeout =
            if is_loaded { MEASUREMENT_TIMEOUT * 3 / 5 } else { MEASUREMENT_TIMEOUT };
        timeout(transfer_timeout.mul_f64(timeout_factor), transfer).await.ok().transpose().ok()?;
        result[Resource::LinkRate] = start_time.elapsed().saturating_sub(3 * first_round_trip);
        let is_conclusive = is_conclusive();
        let (start_time, mut count) = (Instant::now(), 1);
        while count < ROUND_TRIP_COUNT
            && !is_conclusive
            && let Ok(response) =
                timeout_at(start_time + MEASUREMENT_TIMEOUT, call_control_echo()).await
        {
            response.ok()?;
            count += 1;
        }
        result[Resource::LinkDelay] = (first_round_trip + start_time.elapsed()) / count;
        Some(result)
    }

    /// Returns `MIN_HASH_DURATION` times the slowdown under load, or the time of a fixed job if that
    /// is longer, or a long repeated stall. A demoted node's lone result would not be comparable, so it has none.
    async fn measure_cpu(&self, kind: RoundKind) -> Option<Duration> {
        let measure_job = async || {
            let jobs = async { self.run_hash_job().await.min(self.run_hash_job().await) };
            let duration = timeout(MEASUREMENT_TIMEOUT, jobs).await.unwrap_or_default();
            let ticks = self.context.host.read_cpu_ticks();
            let steal_factor =
                ticks.compute_steal_factor(std::mem::replace(&mut self.cpu_ticks.lock(), ticks));
            // A longer time is a preemption, and says nothing about the core.
            let duration = duration.clamp(MIN_HASH_DURATION, 2 * MIN_HASH_DURATION);
            duration.mul_f64(steal_factor.min(MAX_STEAL_FACTOR))
        };
        let stall = self.find_repeated_stall();
        match kind {
            _ if stall > Some(STALL_CHECK_INTERVAL + TOLERATED_STALL) => stall,
            RoundKind::Routine => Some(measure_job().await),
            RoundKind::WithCpuLoad => Some(measure_job().await.max(self.measure_cpu_share().await)),
            RoundKind::DuringEpoch => Some(self.measure_cpu_share().await),
            RoundKind::Recovery => None,
        }
    }

    async fn measure_cpu_share(&self) -> Duration {
        let host = &self.context.host;
        let mut slowdown = host.measure_cpu_slowdown(SHORT_CPU_LOAD).await;
        let stall = self.find_repeated_stall();
        if slowdown > SUSPICIOUS_SLOWDOWN || stall.is_some() {
            // If the process runs for a tenth of the time, this load spans two stalls.
            let cpu_time = (stall.unwrap_or_default() / 4).max(2 * SHORT_CPU_LOAD);
            slowdown = host.measure_cpu_slowdown(cpu_time).await;
        }
        MIN_HASH_DURATION.mul_f64(slowdown)
    }

    async fn run_hash_job(&self) -> Duration {
        let job = self.context.host.run_compute(|| {
            let start_time = Instant::now();
            for _ in 0..HASH_COUNT {
                black_box(Digest::hash_bytes("sodalis cpu probe", black_box(&PAYLOAD)));
            }
            start_time.elapsed()
        });
        job.await
    }

    /// A slow write is repeated once. A failed one counts by its time too: it makes the node unready.
    async fn measure_disk(&self, timeout_factor: f64) -> Duration {
        let measure_write = async || {
            let (start_time, probe) = (Instant::now(), &self.context.disk_probe);
            let _ = timeout(
                MEASUREMENT_TIMEOUT.mul_f64(timeout_factor),
                probe.write_probe(&self.context.host),
            )
            .await;
            start_time.elapsed()
        };
        match measure_write().await {
            duration if duration <= Resource::Disk.get_acceptable_duration() => duration,
            duration => duration.min(measure_write().await),
        }
    }
}
