//! Runs one machine of a cluster: its process, an agent, and its part of the seeded faults.

use std::fs::{self, File};
use std::net::ToSocketAddrs;
use std::ops::Range;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::Arc;
use std::sync::atomic::{AtomicI32, Ordering};
use std::time::{Duration, UNIX_EPOCH};
use std::{io, thread};

use anyhow::{Context, Result, bail, ensure};
use nix::sys::time::TimeSpec;
use nix::time::ClockId;

use super::disk::fill_disk;
use super::machine::run_command;
use super::plan::{HostFault, plan_faults};
use super::process::{ChildGuard, ManagedProcess, wait_until};
use super::usage::record_usage;
use super::{check_long_lived_names, verify_ledgers};
use crate::agent::{TrafficOptions, run_agent};
use crate::cluster::Cluster;
use crate::history::{Event, Fault, FaultKind, Recorder};

const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(10);
/// How long the process outlives the run, so that the other machines get their last result.
const SHUTDOWN_DELAY: Duration = Duration::from_secs(60);
const CLOCK_JUMPS_SECONDS: [i64; 4] = [3600, -3600, 7, -7];

#[derive(clap::Args)]
pub struct HostOptions {
    /// The binary to test
    #[arg(long, default_value = "target/release/sodalis")]
    sodalis: PathBuf,
    /// This machine's copy of the directory of `sodalis cluster init`
    #[arg(long)]
    dir: PathBuf,
    /// This machine's name in the host lists. It must have one process
    #[arg(long)]
    host: String,
    #[command(flatten)]
    traffic: TrafficOptions,
    /// The start of the traffic in Unix seconds, equal on all machines and after a restart
    #[arg(long)]
    start_time: u64,
    /// The periods of the seeded faults in seconds after the start, such as 10-600,720-1200. They
    /// change this machine's clock and routes, and fill the disk of `--dir`
    #[arg(long, required = true, value_delimiter = ',', value_parser = parse_period)]
    fault_seconds: Vec<Range<u64>>,
    /// Processes that are paused instead of ended, so that their resource usage shows any growth
    #[arg(long, value_delimiter = ',')]
    long_lived: Vec<String>,
    /// For `history.jsonl`, on another disk than `--dir`, which keeps its writes in a power loss. The run ends when it holds a file `stop`
    #[arg(long)]
    output_directory: PathBuf,
}

fn parse_period(text: &str) -> Result<Range<u64>> {
    let (start, end) = text.split_once('-').context("expected START-END")?;
    let period = start.parse()?..end.parse()?;
    ensure!(!period.is_empty(), "expected START below END");
    Ok(period)
}

/// Runs until the stop file exists. A repeated run records the time since the last one as a power loss.
pub fn run_host(options: &HostOptions) -> Result<()> {
    let HostOptions { dir: directory, traffic, output_directory, .. } = options;
    ensure!(
        fs::metadata(directory)?.dev() != fs::metadata(output_directory)?.dev(),
        "--dir and --output-directory are on one file system, which a fault would fill"
    );
    let recorder = Arc::new(Recorder::open_file(&output_directory.join("history.jsonl"))?);
    let launch_ms = recorder.get_time_ms();
    let power_loss_ms = start_heartbeat(&output_directory.join("heartbeat"), recorder.clone())?;
    let _supervisor = start_supervisor(options)?;
    let cluster = Cluster::load_directory(directory)?;
    let [process] = &cluster.processes[..] else {
        bail!("{} has {} processes, expected 1", options.host, cluster.processes.len());
    };
    check_long_lived_names(&options.long_lived, &cluster)?;
    let mut managed =
        ManagedProcess::new(process.clone(), process.data_dir.with_file_name(""), None, None);
    managed.is_long_lived = options.long_lived.contains(&process.name);
    managed.save_initial_disk(&recorder)?;
    if let Some(start_ms) = power_loss_ms {
        recorder.record_event(&Event::Fault(Fault {
            kind: FaultKind::PowerLoss,
            process: process.name.clone(),
            start_ms,
            repair_ms: launch_ms,
            healthy_ms: Some(recorder.get_time_ms()),
            copy_ms: None,
        }))?;
    }

    let start_ms = options.start_time * 1000;
    let periods_ms: Vec<_> = (options.fault_seconds.iter())
        .map(|period| start_ms + period.start * 1000..start_ms + period.end * 1000)
        .collect();
    let mut faults = plan_faults(&cluster.assignments, traffic.seed, cluster.epoch_ms, &periods_ms);
    faults.retain(|fault| fault.interval_ms.start > recorder.get_time_ms());
    let stop_file = output_directory.join("stop");
    let pid = AtomicI32::new(process.pid);
    thread::scope(|scope| {
        let mut threads = vec![
            scope.spawn(|| run_agent(directory, traffic, start_ms, &stop_file, recorder.clone())),
            scope.spawn(|| {
                record_usage(process, || pid.load(Ordering::Relaxed), &stop_file, &recorder)
            }),
        ];
        for (index, fault) in faults.iter().enumerate() {
            let recorder = &*recorder;
            if fault.cut_links.iter().any(|(source, _)| *source == options.host) {
                threads.push(scope.spawn(move || cut_links(options, fault, index, recorder)));
            }
        }
        let result = faults.iter().try_for_each(|fault| {
            apply_fault(&mut managed, fault, &recorder)
                .inspect_err(|error| eprintln!("the faults end here: {error:#}"))?;
            pid.store(managed.process.pid, Ordering::Relaxed);
            Ok(())
        });
        let results = threads.into_iter().map(|thread| thread.join().expect("thread panicked"));
        results.fold(result, Result::and)
    })?;
    managed.ensure_running()?;
    verify_ledgers(&options.sodalis, &cluster, directory)?;
    println!("the history is complete");
    thread::sleep(SHUTDOWN_DELAY);
    Ok(())
}

/// Keeps the modification time of `path` current, and returns the one that an earlier run left.
fn start_heartbeat(path: &Path, recorder: Arc<Recorder>) -> Result<Option<u64>> {
    let last_time = fs::metadata(path).and_then(|metadata| metadata.modified()).ok();
    let file = File::create(path)?;
    thread::spawn(move || -> io::Result<()> {
        loop {
            file.set_modified(UNIX_EPOCH + Duration::from_millis(recorder.get_time_ms()))?;
            thread::sleep(HEARTBEAT_INTERVAL);
        }
    });
    let last_time = last_time.map(|time| time.duration_since(UNIX_EPOCH)).transpose()?;
    Ok(last_time.map(|time| time.as_millis() as u64))
}

/// Returns the running `cluster up`, once its process is healthy.
fn start_supervisor(options: &HostOptions) -> Result<ChildGuard> {
    let list_path = options.dir.join("cluster.json");
    if list_path.exists() {
        fs::remove_file(&list_path)?;
    }
    let mut command = Command::new(&options.sodalis);
    command.args(["cluster", "up", "--host", &options.host, "--dir"]).arg(&options.dir);
    let supervisor = ChildGuard(command.spawn()?);
    ensure!(wait_until(|| list_path.exists()), "the process did not become healthy");
    Ok(supervisor)
}

/// Applies and records `fault`, if `managed` is its target.
fn apply_fault(managed: &mut ManagedProcess, fault: &HostFault, recorder: &Recorder) -> Result<()> {
    let HostFault { kind, target, interval_ms, .. } = fault;
    recorder.sleep_until(interval_ms.start);
    let is_target = match (kind, &managed.process.group) {
        (FaultKind::LeaderKill, Some(group)) => {
            target.name.starts_with(group) && managed.is_leader()
        }
        _ => target.name == managed.process.name,
    };
    match kind {
        _ if !is_target => return Ok(()),
        FaultKind::ClockJump => {
            let seconds = CLOCK_JUMPS_SECONDS[interval_ms.end as usize % CLOCK_JUMPS_SECONDS.len()];
            step_clock(seconds)?;
            recorder.sleep_until(interval_ms.end);
            step_clock(-seconds)?;
        }
        FaultKind::FullDisk => {
            fill_disk(&managed.process.data_dir.with_file_name(""), interval_ms.end, recorder)?;
        }
        _ if !fault.cut_links.is_empty() => recorder.sleep_until(interval_ms.end),
        _ => return managed.inject_fault(*kind, interval_ms.end, recorder),
    }
    managed.record_recovery(*kind, interval_ms.start, recorder)
}

fn step_clock(seconds: i64) -> Result<()> {
    let clock = ClockId::CLOCK_REALTIME;
    clock.set_time(clock.now()? + TimeSpec::new(seconds, 0)).context("cannot set the clock")
}

/// Drops what this machine sends on the links of `fault`. A route to the loopback interface does so
/// silently, whereas a `blackhole` route would fail each `connect` at once.
fn cut_links(
    options: &HostOptions,
    fault: &HostFault,
    fault_index: usize,
    recorder: &Recorder,
) -> Result<()> {
    let mut routes = Vec::new();
    for (_, host) in fault.cut_links.iter().filter(|(source, _)| *source == options.host) {
        let addresses = (*host, 0).to_socket_addrs();
        for address in addresses.with_context(|| format!("cannot resolve {host}"))? {
            // The metric keeps the routes of overlapping faults apart.
            routes.push(format!("{} dev lo metric {fault_index}", address.ip()));
        }
    }
    let batch_path = options.output_directory.join(format!("routes-{fault_index}"));
    for (verb, time_ms) in [("add", fault.interval_ms.start), ("delete", fault.interval_ms.end)] {
        let lines: Vec<_> = routes.iter().map(|route| format!("route {verb} {route}\n")).collect();
        fs::write(&batch_path, lines.concat())?;
        recorder.sleep_until(time_ms);
        run_command(Command::new("ip").arg("-batch").arg(&batch_path))?;
    }
    Ok(fs::remove_file(batch_path)?)
}
