//! The faults that a benchmark injects into one machine's processes.

use std::ops::Range;
use std::sync::mpsc::{self, Receiver, RecvTimeoutError};
use std::thread;
use std::time::Duration;

use anyhow::ensure;
use nix::sys::signal::Signal;
use sodalis_host::get_unix_millis;
use sodalis_protocol::{Digest, Epoch, Name};

use super::usage::sum_values;
use crate::local_cluster::{
    ClusterDirectory, ProcessList, RunningProcess, create_http_agent, fetch_text,
};

/// The default period of a cgroup's CPU quota.
const DUTY_CYCLE_PERIOD: Duration = Duration::from_millis(100);
/// A leader fault starts from 1% of an epoch's length before the close to 9% after it.
const FAULT_LEAD_DIVISOR: u64 = 100;
const FAULT_SPAN_DIVISOR: u64 = 10;
const FAULT_PERCENT_OF_EPOCH: u64 = 40;
/// A group's fault covers two closes, and the third close finds all groups running.
const GROUP_FAULT_EPOCH_STEP: usize = 3;
/// How long before its fault a leader is identified.
const LEADER_QUERY_MILLIS: u64 = 500;

#[derive(Clone, clap::Args)]
pub struct FaultArguments {
    /// Processes that run for only a part of every 100 ms, such as a1,b2,m03.
    #[arg(long, value_name = "NAMES", value_delimiter = ',')]
    starve: Vec<Name>,
    /// The part of the time for which those processes run.
    #[arg(long, value_name = "N", default_value_t = 10, requires = "starve",
          value_parser = clap::value_parser!(u32).range(1..=99))]
    starve_percent: u32,
    /// Kill or pause one group's leader at each close. The epochs take the listed faults in turn.
    #[arg(long, value_name = "LIST", value_delimiter = ',', conflicts_with = "starve")]
    leader_faults: Vec<ProcessFault>,
    /// Kill or pause a whole group at every third close, until after the next close.
    /// The groups take the listed faults in turn.
    #[arg(long, value_name = "LIST", value_delimiter = ',', conflicts_with_all = ["starve", "leader_faults"])]
    group_faults: Vec<ProcessFault>,
}

#[derive(Clone, Copy, Debug, clap::ValueEnum)]
enum ProcessFault {
    Kill,
    Pause,
}

/// Disconnects when the faults must end.
struct StopSignal(Receiver<()>);

impl StopSignal {
    /// Returns `false` as soon as the faults must end.
    fn sleep_for(&self, duration: Duration) -> bool {
        self.0.recv_timeout(duration) == Err(RecvTimeoutError::Timeout)
    }

    fn sleep_until(&self, unix_millis: u64) -> bool {
        self.sleep_for(Duration::from_millis(unix_millis.saturating_sub(get_unix_millis())))
    }
}

impl FaultArguments {
    /// Injects the faults at the closes of `epochs` while `run` runs. No process stays paused.
    pub fn inject_during<T>(
        &self,
        cluster: &ClusterDirectory,
        epochs: Range<u64>,
        seed: u64,
        run: impl FnOnce() -> anyhow::Result<T>,
    ) -> anyhow::Result<T> {
        for name in &self.starve {
            ensure!(
                cluster.has_process(name),
                "--starve names {name}, which is not in the cluster"
            );
        }
        let (stop_sender, receiver) = mpsc::channel();
        let stop = StopSignal(receiver);
        thread::scope(|scope| {
            let injector = scope.spawn(move || match self.starve.is_empty() {
                true => self.inject_process_faults(cluster, epochs, seed, &stop),
                false => self.starve_processes(cluster, Epoch(epochs.start), &stop),
            });
            let output = run();
            drop(stop_sender);
            let injection = injector.join().expect("the fault injector panicked");
            output.and_then(|output| injection.map(|()| output))
        })
    }

    /// Starts just before the close of `first_epoch`, so that its result includes the detection.
    fn starve_processes(
        &self,
        cluster: &ClusterDirectory,
        first_epoch: Epoch,
        stop: &StopSignal,
    ) -> anyhow::Result<()> {
        let mut processes = ProcessList::read_file(cluster)?.processes;
        processes.retain(|process| self.starve.contains(&process.name));
        let signal_all = |signal| processes.iter().try_for_each(|it| it.send_signal(signal));
        let running_time = DUTY_CYCLE_PERIOD * self.starve_percent / 100;
        stop.sleep_until(compute_earliest_millis(cluster, first_epoch));
        while stop.sleep_for(running_time) {
            let stopped = signal_all(Signal::SIGSTOP);
            stop.sleep_for(DUTY_CYCLE_PERIOD - running_time);
            signal_all(Signal::SIGCONT).and(stopped)?;
        }
        Ok(())
    }

    fn inject_process_faults(
        &self,
        cluster: &ClusterDirectory,
        epochs: Range<u64>,
        seed: u64,
        stop: &StopSignal,
    ) -> anyhow::Result<()> {
        let specification = cluster.get_specification();
        let epoch_millis = specification.settings.timing.get_epoch_millis();
        let is_group_fault = !self.group_faults.is_empty();
        let (faults, epoch_step, duration_percent) = match is_group_fault {
            true => (&self.group_faults, GROUP_FAULT_EPOCH_STEP, 100 + FAULT_PERCENT_OF_EPOCH),
            false => (&self.leader_faults, 1, FAULT_PERCENT_OF_EPOCH),
        };
        let faults = faults.iter().cycle().zip(specification.groups.into_iter().cycle());
        for (index, (epoch, (fault, group))) in epochs.step_by(epoch_step).zip(faults).enumerate() {
            let [low, high, ..] = Digest::hash_value("sodalis leader fault", &(seed, index)).0;
            let offset_millis = (epoch_millis / FAULT_SPAN_DIVISOR
                * u64::from(u16::from_le_bytes([low, high])))
                >> 16;
            let start_millis = compute_earliest_millis(cluster, Epoch(epoch)) + offset_millis;
            let end_millis = start_millis + epoch_millis * duration_percent / 100;
            if !stop.sleep_until(start_millis - LEADER_QUERY_MILLIS) {
                break;
            }
            let mut nodes = ProcessList::read_group(cluster, group)?;
            if !is_group_fault {
                nodes = Vec::from_iter(nodes.into_iter().find(is_leader));
            }
            if nodes.is_empty() || !stop.sleep_until(start_millis) {
                continue;
            }
            let names = Vec::from_iter(nodes.iter().map(|node| node.name.as_str()));
            tracing::info!(epoch, ?fault, "injecting a fault into {}", names.join(" "));
            let signal_all = |signal| nodes.iter().try_for_each(|node| node.send_signal(signal));
            match fault {
                ProcessFault::Kill => {
                    nodes.iter().try_for_each(|node| node.kill_until(cluster, end_millis))?
                }
                ProcessFault::Pause => {
                    let stopped = signal_all(Signal::SIGSTOP);
                    stop.sleep_until(end_millis);
                    signal_all(Signal::SIGCONT).and(stopped)?;
                }
            }
        }
        Ok(())
    }
}

fn compute_earliest_millis(cluster: &ClusterDirectory, epoch: Epoch) -> u64 {
    let timing = cluster.get_specification().settings.timing;
    timing.get_close_millis(epoch) - timing.get_epoch_millis() / FAULT_LEAD_DIVISOR
}

fn is_leader(node: &RunningProcess) -> bool {
    let agent = create_http_agent(Duration::from_millis(LEADER_QUERY_MILLIS));
    fetch_text(&agent, node.http_addr, "/metrics")
        .is_ok_and(|metrics| sum_values(&metrics, "sodalis_raft_is_leader") > 0.0)
}
