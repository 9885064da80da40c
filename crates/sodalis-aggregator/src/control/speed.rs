//! A node's measurements of its own links, CPU and disk. The leader compares those of all nodes.
//!
//! One runs before each close, while the group is idle, and further ones while an epoch is late or
//! the node is demoted.

use std::collections::VecDeque;
use std::hint::black_box;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use sodalis_host::SchedulerTimes;
use sodalis_net::timeouts::{MEASUREMENT_TIMEOUT, PROBE_TIMEOUT, TOLERATED_STALL};
use sodalis_net::{CallError, Caller, Peer};
use sodalis_protocol::config::{ClockKind, Timing};
use sodalis_protocol::epoch::{Measurement, Resource};
use sodalis_protocol::rpc::{Access, Lane, Rpc};
use sodalis_protocol::{Digest, Epoch};
use tokio::time::{Instant, sleep, sleep_until, timeout, timeout_at};

use crate::context::{NodeContext, create_peer};

const MIN_MEASUREMENT_INTERVAL: Duration = Duration::from_secs(3);
const DEMOTED_MEASUREMENT_INTERVAL: Duration = Duration::from_millis(1_500);
/// An epoch is late after this, and after 1.25 times the median of the recent epochs' durations.
const MIN_LATE_OFFSET: Duration = Duration::from_millis(900);
const RECENT_EPOCH_COUNT: usize = 3;
/// Divides the durations that are measured during an epoch, whose own load lengthens them.
const LOAD_ALLOWANCE: u32 = 2;
/// With 20% loss, two of this many round trips wait for a retransmission in 97% of the probes.
const ROUND_TRIP_COUNT: u32 = 24;
/// Hashing `PAYLOAD` this many times takes about `MIN_HASH_DURATION` on a fast core.
const HASH_COUNT: usize = 10;
const MIN_HASH_DURATION: Duration = Duration::from_millis(1);
/// A node that was demoted for its CPU has no load that would show a quota or a busy neighbour, so
/// it runs this many hash jobs at once.
const CPU_LOAD_JOB_COUNT: usize = 150;
const DISK_PROBE_PATH: &str = "disk-probe";

static PAYLOAD: [u8; 512 << 10] = [0; _];

/// Returns its attachments.
#[derive(Serialize, Deserialize)]
pub struct Echo;

impl Rpc for Echo {
    const METHOD: &'static str = "group.echo.v1";
    const ACCESS: Access = Access::OwnParty;
    const LANE: Lane = Lane::Bulk;
    type Response = ();
}

pub async fn answer_echo(
    _: Arc<NodeContext>,
    _: Caller,
    _: Echo,
    attachments: Vec<Bytes>,
) -> Result<((), Vec<Bytes>), CallError> {
    Ok(((), attachments))
}

pub async fn measure_periodically(context: Arc<NodeContext>) {
    let timing = context.get_consortium().get_latest().timing;
    if timing.clock == ClockKind::Logical {
        return;
    }
    let scheduler_times = context.host.get_scheduler_times().into();
    let meter = Meter { context: &context, scheduler_times };
    tokio::join!(biased; measure_each_epoch(&meter, timing), meter.measure_while_demoted());
}

async fn measure_each_epoch(meter: &Meter<'_>, timing: Timing) {
    // Longer than the quarter of an epoch by which new weights must precede a close.
    let lead_millis = timing.get_epoch_millis() / 3;
    let lead = Duration::from_millis(lead_millis);
    let mut next_time = Instant::now();
    let mut epoch_durations = VecDeque::new();
    loop {
        let Ok(now_millis) = meter.context.get_group_millis() else {
            sleep(lead).await;
            continue;
        };
        let epoch = timing.get_epoch_at(now_millis.saturating_add(lead_millis / 2));
        let close_millis = timing.get_close_millis(epoch);
        let close_time = Instant::now() + Duration::from_millis(close_millis - now_millis);
        sleep_until(close_time - lead).await;
        if Instant::now() >= next_time && meter.context.find_slow_resource().is_none() {
            next_time = Instant::now() + MIN_MEASUREMENT_INTERVAL;
            meter.record_measurement().await;
        }
        sleep_until(close_time).await;
        let mut sorted = Vec::from(epoch_durations.clone());
        sorted.sort_unstable();
        let late_offset =
            sorted.get(sorted.len() / 2).map_or(lead, |median: &Duration| *median * 5 / 4);
        let end_time = close_time + 2 * lead;
        let late_measurements = meter.measure_while_late(epoch, close_time, late_offset);
        let _ = timeout_at(end_time, late_measurements).await;
        meter.context.probes.is_epoch_late.store(false, Ordering::Relaxed);
        epoch_durations.push_front(close_time.elapsed());
        epoch_durations.truncate(RECENT_EPOCH_COUNT);
    }
}

struct Meter<'a> {
    context: &'a NodeContext,
    /// At the end of the last [`Meter::record_measurement`].
    scheduler_times: Mutex<SchedulerTimes>,
}

impl Meter<'_> {
    async fn record_measurement(&self) {
        let is_loaded = self.context.compute_time_until_close().is_zero();
        if let Some(measurement) = self.measure_resources(is_loaded).await {
            self.context.probes.add_measurement(measurement);
        }
        *self.scheduler_times.lock() = self.context.host.get_scheduler_times();
    }

    async fn measure_while_demoted(&self) {
        loop {
            sleep(DEMOTED_MEASUREMENT_INTERVAL).await;
            let Some(resource) = self.context.find_slow_resource() else { continue };
            if resource == Resource::Cpu {
                *self.scheduler_times.lock() = self.context.host.get_scheduler_times();
                join_all((0..CPU_LOAD_JOB_COUNT).map(|_| self.run_hash_job())).await;
            }
            self.record_measurement().await;
        }
    }

    /// Measures at tripling offsets from `close_time`, and returns once `epoch` is final.
    async fn measure_while_late(&self, epoch: Epoch, close_time: Instant, late_offset: Duration) {
        let mut states = self.context.replica.watch_state();
        let measurements = async {
            let mut offset = late_offset.max(MIN_LATE_OFFSET);
            sleep_until(close_time + offset).await;
            self.context.probes.is_epoch_late.store(true, Ordering::Relaxed);
            loop {
                let start_time = Instant::now();
                let mut measurement = self.measure_resources(true).await;
                // A lossy link can pass by chance, but then one of the probes has stalled.
                if measurement.is_none_or(|first| first.is_acceptable())
                    && start_time.elapsed() > TOLERATED_STALL
                {
                    measurement = self.measure_resources(true).await;
                }
                // A value under load can demote a node, but is too inexact for a weight.
                if let Some(measurement) = measurement.filter(|loaded| !loaded.is_acceptable()) {
                    self.context.probes.add_measurement(measurement);
                }
                offset *= 3;
                sleep_until(close_time + offset).await;
            }
        };
        tokio::select! {
            biased;
            _ = states.wait_for(|state| state.get_head().next_epoch > epoch) => {}
            () = measurements => {}
        }
    }

    /// Returns `None` if the node is cut off or was paused, which is a matter of liveness.
    async fn measure_resources(&self, is_loaded: bool) -> Option<Measurement> {
        let (links, cpu, disk) = tokio::join!(biased; self.measure_links(is_loaded), self.measure_cpu(), self.measure_disk());
        let mut measurement = links.filter(|_| disk < PROBE_TIMEOUT)?;
        (measurement[Resource::Cpu], measurement[Resource::Disk]) = (cpu, disk);
        let divisor = if is_loaded { LOAD_ALLOWANCE } else { 1 };
        Some(Measurement(measurement.0.map(|duration| duration / divisor)))
    }

    /// Replaces a bad result by the better of two more, so that no stall or slow peer counts.
    async fn measure_links(&self, is_loaded: bool) -> Option<Measurement> {
        let context = self.context;
        let roster = context.replica.get_state().get_roster(context.group).clone();
        let own_index = roster.nodes.iter().position(|node| node.name == context.name);
        let mut nodes = Vec::from_iter(&roster.nodes);
        nodes.rotate_left(own_index?);
        nodes.retain(|node| node.name != context.name && node.is_usable());
        let mut links = (nodes.iter().cycle())
            .map(|node| self.measure_link(create_peer(context.group, &node.address), is_loaded));
        if let Ok(Some(result)) = timeout(TOLERATED_STALL, links.next()?).await
            && result.is_acceptable()
        {
            return Some(result);
        }
        let results = join_all(Vec::from_iter(links.take(nodes.len().min(2)))).await;
        let rank_result = |result: &Measurement| {
            (
                !result.is_acceptable(),
                result[Resource::LinkDelay] * ROUND_TRIP_COUNT + result[Resource::LinkRate],
            )
        };
        results.into_iter().flatten().min_by_key(rank_result)
    }

    /// Returns `None` if `peer` does not answer within `PROBE_TIMEOUT`, or a connection fails.
    async fn measure_link(&self, peer: Peer, is_loaded: bool) -> Option<Measurement> {
        let call_echo = |attachments| {
            self.context.client.call_with_attachments(&peer, &Echo, attachments, PROBE_TIMEOUT)
        };
        let (mut result, start_time) = (Measurement::default(), Instant::now());
        call_echo(Vec::new()).await.ok()?;
        let first_round_trip = start_time.elapsed();
        let transfer = call_echo(vec![Bytes::from_static(&PAYLOAD)]);
        // In a late epoch, it ends as soon as its duration suffices for a demotion.
        let transfer_timeout =
            if is_loaded { MEASUREMENT_TIMEOUT * 3 / 5 } else { MEASUREMENT_TIMEOUT };
        timeout(transfer_timeout, transfer).await.ok().transpose().ok()?;
        result[Resource::LinkRate] = start_time.elapsed().saturating_sub(2 * first_round_trip);
        // A late epoch must not wait for the round trips if the link is already known to be slow.
        let is_conclusive = is_loaded
            && start_time.elapsed()
                > 2 * LOAD_ALLOWANCE * Resource::LinkRate.get_acceptable_duration();
        let (start_time, mut count) = (Instant::now(), 1);
        while count < ROUND_TRIP_COUNT
            && !is_conclusive
            && let Ok(response) =
                timeout_at(start_time + MEASUREMENT_TIMEOUT, call_echo(Vec::new())).await
        {
            response.ok()?;
            count += 1;
        }
        result[Resource::LinkDelay] = (first_round_trip + start_time.elapsed()) / count;
        Some(result)
    }

    /// Returns the time of a fixed job, or `MIN_HASH_DURATION` times the factor by which waiting for a
    /// core has lengthened the compute work. The job alone shows no CPU quota or busy neighbour.
    async fn measure_cpu(&self) -> Duration {
        let slowdown =
            self.context.host.get_scheduler_times().compute_slowdown(*self.scheduler_times.lock());
        let jobs = async { self.run_hash_job().await.min(self.run_hash_job().await) };
        // A job that is still queued behind an evaluation says nothing about the core.
        let duration = timeout(MEASUREMENT_TIMEOUT, jobs).await.unwrap_or_default();
        // A preemption of the job would otherwise count twice, and demote a node on shared cores.
        duration.min(2 * MIN_HASH_DURATION).max(MIN_HASH_DURATION.mul_f64(slowdown))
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

    /// A slow write is repeated once. A failed one counts by its time too: Raft handles that disk.
    async fn measure_disk(&self) -> Duration {
        let measure_write = async || {
            let (start_time, disk) = (Instant::now(), self.context.host.get_disk());
            let write = self.context.host.run_blocking(move || {
                disk.write_file(DISK_PROBE_PATH, &[&[0]])
                    .and_then(|()| disk.sync_path(DISK_PROBE_PATH))
            });
            let _ = timeout(MEASUREMENT_TIMEOUT, write).await;
            start_time.elapsed()
        };
        match measure_write().await {
            duration if duration <= Resource::Disk.get_acceptable_duration() => duration,
            duration => duration.min(measure_write().await),
        }
    }
}
