//! The part of the benchmark that runs beside one machine's processes.

use std::ops::Range;
use std::sync::mpsc::{self, Receiver, Sender};
use std::thread::{self, ScopedJoinHandle};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use sodalis_generator::{Clock, EpochExport, Feed, SystemClock, Traffic, TrafficParameters};
use sodalis_host::get_unix_millis;
use sodalis_protocol::{Name, Party};

use super::check::{Summary, Verdict, check_result};
use super::usage::Usage;
use crate::local_cluster::{
    Process, ProcessList, ResultStream, Role, create_http_agent, fetch_text, send_feed,
};

pub(super) const MEASUREMENT_FORMAT: u32 = 1;
/// A result that takes longer from its epoch's close is missing.
const RESULT_TIMEOUT_MILLIS: u64 = 30_000;
const RECONNECT_INTERVAL: Duration = Duration::from_millis(100);
const METRICS_TIMEOUT: Duration = Duration::from_secs(5);
const RESULT_FETCH_TIMEOUT: Duration = Duration::from_secs(120);
/// Above the time in which a counter reaches the gateway: a listener publishes it every 500 ms, and
/// a collector process sends it on every second.
const COUNTER_POLL_INTERVAL_MILLIS: u64 = 2_000;
/// Ends the polling if other senders keep the counters growing.
const MAX_COUNTER_POLL_COUNT: u64 = 10;
/// Each result is checked at the gateways of this many members, which change with the epoch. At
/// every other gateway, the hash shows that it has the same result.
const CHECKS_PER_EPOCH: u64 = 3;

/// What one machine measured.
#[derive(Serialize, Deserialize)]
pub struct Measurement {
    pub(super) format: u32,
    pub(super) parameters: TrafficParameters,
    pub(super) epoch_count: u64,
    pub(super) processes: Vec<ProcessMeasurement>,
    pub(super) verdicts: Vec<Verdict>,
}

#[derive(Serialize, Deserialize)]
pub(super) struct ProcessMeasurement {
    pub role: Role,
    pub name: Name,
    pub party: Party,
    /// Over `epoch_count` epoch lengths of traffic and evaluation. Absent if the process stopped.
    pub usage: Option<Usage>,
    /// Over all the traffic in `exports`.
    pub total_usage: Option<Usage>,
    pub exports: Vec<EpochExport>,
    pub arrivals: Vec<Arrival>,
}

/// A result on a gateway's stream.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct Arrival {
    pub epoch: u64,
    pub hash: sodalis_protocol::Digest,
    pub latency_millis: u64,
}

/// Sends traffic to the collectors among `processes`, and times `epoch_count` results at each
/// gateway. Traffic continues for one more epoch, so that the last result is also timed under load.
///
/// Results are checked after the run, or on arrival if `retention` could delete them before then.
pub fn measure_host(
    processes: &[Process],
    running: &ProcessList,
    traffic: &Traffic,
    epoch_count: u64,
    retention: Duration,
) -> anyhow::Result<Measurement> {
    let parameters = traffic.get_parameters();
    let epoch_millis = u64::from(parameters.epoch_seconds) * 1000;
    let epochs = parameters.first_epoch..parameters.first_epoch + epoch_count;
    let initial_samples = sample_processes(processes, running);
    let is_checked_early = u128::from(2 * epoch_count * epoch_millis) > retention.as_millis();
    let (measurements, verdicts) = thread::scope(|scope| {
        let (arrival_sender, arrivals) = mpsc::channel();
        let (start_sender, start_signal) = mpsc::channel::<()>();
        let checker = scope.spawn(move || {
            if !is_checked_early {
                // Returns when `start_sender` is dropped.
                let _ = start_signal.recv();
            }
            check_arrivals(arrivals, traffic)
        });
        let tasks: Vec<_> = (processes.iter())
            .map(|process| {
                let (sent_epochs, timed_epochs) = (epochs.start..epochs.end + 1, epochs.clone());
                let send_traffic = |feed: Feed| {
                    scope.spawn(move || {
                        send_feed(traffic, feed, process.get_flow_addr(), sent_epochs)
                    })
                };
                let observe = || {
                    let sender = arrival_sender.clone();
                    scope
                        .spawn(move || observe_stream(process, timed_epochs, epoch_millis, &sender))
                };
                (process.feed.map(send_traffic), (process.role == Role::Gateway).then(observe))
            })
            .collect();
        // Sampling shortly before a close keeps each epoch's evaluation on one side of the sample.
        let end_millis = (epochs.end + 1) * epoch_millis;
        let lead_millis = epoch_millis / 10;
        let sample_at = |unix_millis| {
            SystemClock.wait_until(unix_millis);
            sample_processes(processes, running)
        };
        let start_samples = sample_at((epochs.start + 1) * epoch_millis - lead_millis);
        let end_samples = sample_at(end_millis - lead_millis);
        let final_samples = poll_until_stable(end_millis, sample_at);
        let subtract =
            |later: Option<Usage>, earlier: Option<Usage>| Some(later?.subtract_earlier(&earlier?));
        let measurements = (processes.iter().zip(tasks).enumerate())
            .map(|(index, (process, (sender, observer)))| {
                Ok(ProcessMeasurement {
                    role: process.role,
                    name: process.name.clone(),
                    party: process.party.clone(),
                    usage: subtract(end_samples[index], start_samples[index]),
                    total_usage: subtract(final_samples[index], initial_samples[index]),
                    exports: sender.map(join_thread).transpose()?.unwrap_or_default(),
                    arrivals: observer.map(join_thread).unwrap_or_default(),
                })
            })
            .collect::<anyhow::Result<Vec<_>>>()?;
        drop((arrival_sender, start_sender));
        anyhow::Ok((measurements, join_thread(checker)))
    })?;
    Ok(Measurement {
        format: MEASUREMENT_FORMAT,
        parameters: parameters.clone(),
        epoch_count,
        processes: measurements,
        verdicts,
    })
}

/// Samples after `end_millis`, when the traffic stopped, until no record counter changes.
fn poll_until_stable(
    end_millis: u64,
    sample_at: impl Fn(u64) -> Vec<Option<Usage>>,
) -> Vec<Option<Usage>> {
    let get_record_count = |usage: &Option<Usage>| usage.map(|usage| usage.record_count);
    let mut samples = Vec::new();
    for poll_number in 1..=MAX_COUNTER_POLL_COUNT {
        let later_samples = sample_at(end_millis + poll_number * COUNTER_POLL_INTERVAL_MILLIS);
        let earlier_samples = std::mem::replace(&mut samples, later_samples);
        if samples.iter().map(get_record_count).eq(earlier_samples.iter().map(get_record_count)) {
            break;
        }
    }
    samples
}

fn join_thread<T>(thread: ScopedJoinHandle<T>) -> T {
    thread.join().unwrap_or_else(|payload| std::panic::resume_unwind(payload))
}

fn sample_processes(processes: &[Process], running: &ProcessList) -> Vec<Option<Usage>> {
    let agent = create_http_agent(METRICS_TIMEOUT);
    let sample_process = |Process { role, name, .. }: &Process| {
        let process = running
            .processes
            .iter()
            .find(|process| (&process.role, &process.name) == (role, name))?;
        Usage::sample_process(&agent, process.pid, process.http_addr)
            .inspect_err(|error| tracing::warn!("cannot sample {role} {name}: {error:#}"))
            .ok()
    };
    processes.iter().map(sample_process).collect()
}

/// Returns the arrival of each of `epochs`, as far as the gateway delivers them in time, and sends
/// each to `checker`.
fn observe_stream<'a>(
    gateway: &'a Process,
    epochs: Range<u64>,
    epoch_millis: u64,
    checker: &Sender<(&'a Process, Arrival)>,
) -> Vec<Arrival> {
    let http_addr = gateway.get_http_addr();
    let deadline_millis = epochs.end * epoch_millis + RESULT_TIMEOUT_MILLIS;
    let mut arrivals = Vec::new();
    let mut next_epoch = epochs.start;
    let mut read_stream = |timeout: Duration| {
        let agent = create_http_agent(timeout);
        let mut stream = ResultStream::open_connection(
            &agent,
            http_addr,
            "/v1/stream?summary=true",
            next_epoch,
        )?;
        while next_epoch < epochs.end {
            let json = stream.read_result()?;
            let now_millis = get_unix_millis();
            let Summary { epoch, hash, .. } = serde_json::from_str(&json)?;
            let latency_millis = now_millis.saturating_sub((epoch + 1) * epoch_millis);
            let arrival = Arrival { epoch, hash, latency_millis };
            arrivals.push(arrival);
            // Fails only after a panic of the checker, which joining it reports.
            let _ = checker.send((gateway, arrival));
            next_epoch = epoch + 1;
        }
        anyhow::Ok(())
    };
    while let Some(remaining_millis) = deadline_millis.checked_sub(get_unix_millis())
        && let Err(error) = read_stream(Duration::from_millis(remaining_millis))
    {
        tracing::debug!("reconnecting to {http_addr}: {error:#}");
        thread::sleep(RECONNECT_INTERVAL);
    }
    arrivals
}

/// Fetches and checks each distinct result that arrived at one of its epoch's checking gateways.
fn check_arrivals(arrivals: Receiver<(&Process, Arrival)>, traffic: &Traffic) -> Vec<Verdict> {
    let agent = create_http_agent(RESULT_FETCH_TIMEOUT);
    let mut verdicts: Vec<Verdict> = Vec::new();
    let member_count = traffic.get_parameters().member_count as u64;
    for (process, Arrival { epoch, hash, .. }) in arrivals {
        let Some(Feed { member_index, .. }) = process.feed else { continue };
        let rank = (member_index as u64 + epoch * CHECKS_PER_EPOCH) % member_count;
        if rank >= CHECKS_PER_EPOCH || verdicts.iter().any(|verdict| verdict.summary.hash == hash) {
            continue;
        }
        let json = fetch_text(&agent, process.get_http_addr(), &format!("/v1/epochs/{epoch}"));
        match json.and_then(|json| check_result(traffic, &json)) {
            Ok(verdict) => verdicts.push(verdict),
            Err(error) => {
                tracing::warn!("cannot check epoch {epoch} at {}: {error:#}", process.name)
            }
        }
    }
    verdicts
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn final_sample_includes_the_records_of_a_lagging_counter() {
        let end_millis = 10_000;
        for lag_millis in [0, 1_500, 5_000] {
            // One record a millisecond, until `end_millis`.
            let sample_at = |unix_millis: u64| {
                let record_count = (unix_millis - lag_millis).min(end_millis) as f64;
                vec![None, Some(Usage { record_count, ..Usage::default() })]
            };
            let usage = poll_until_stable(end_millis, sample_at)[1].unwrap();
            assert_eq!(usage.record_count, 10_000.0, "lag_millis={lag_millis}");
        }
    }
}
