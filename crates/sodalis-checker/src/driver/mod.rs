//! Runs a local cluster, an agent and a seeded sequence of faults.

mod disk;
pub mod fault_library;
mod group_rounds;
pub mod groups;
pub mod host;
mod link_proxy;
mod machine;
mod machine_rounds;
pub mod namespaces;
mod new_version;
mod plan;
pub mod power_loss;
mod process;
mod reload;
mod result_stall;
mod rounds;
pub mod sync_stall;
mod timing_rounds;
mod usage;
mod windows;

use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::Arc;
use std::thread;

use anyhow::{Result, ensure};
use rand::SeedableRng;
use rand::rngs::StdRng;

use crate::agent::{TrafficOptions, run_agent};
use crate::cluster::{Cluster, list_group_names};
use crate::history::{Entry, Event, Recorder, load_events};
use crate::http::HttpClient;
use groups::GroupOption;
use new_version::Operators;
use power_loss::SyncRecorder;
use process::{ChildGuard, ManagedProcess, wait_until};
use rounds::Driver;
pub use rounds::Round;
use usage::record_usage;

const FOUR_GROUP_ROUNDS: &str = "group,group,leaders,group,members,group-and-leader,nodes,group,group,gateway,group-and-leader,majority";
const NAMESPACE_ROUNDS: &str = "node-machines,all-machines,node-machines,all-machines,leaders,\
    members,members,all-machines,node-machines,all-machines,majority,members,members,\
    node-machines,all-machines,node-machines,\
    all-machines,site,node-machines,all-machines,power-loss,node-machines,all-machines,blackout";

#[derive(clap::Args)]
pub struct RunOptions {
    /// The binary to test
    #[arg(long, default_value = "target/release/sodalis")]
    pub sodalis: PathBuf,
    /// A new directory for the cluster, its logs and `history.jsonl`
    #[arg(long)]
    pub dir: PathBuf,
    #[command(flatten)]
    pub traffic: TrafficOptions,
    #[command(flatten)]
    pub groups: GroupOption,
    /// The rounds of one cycle. With `--groups 4`, most of the default rounds fail a whole group
    #[arg(
        long,
        value_delimiter = ',',
        default_value = "leaders,nodes,members,gateway,members,leaders,nodes,members,most-gateways,majority",
        default_value_if("count", "4", FOUR_GROUP_ROUNDS),
        default_value_if("namespaces", "true", NAMESPACE_ROUNDS)
    )]
    pub rounds: Vec<Round>,
    #[arg(long, default_value_t = 5)]
    pub cycles: usize,
    /// The longest time from a fault to its repair; six times as long in a `majority` round, and sometimes an epoch longer on emulated machines
    #[arg(long, default_value_t = 6000)]
    pub max_downtime_ms: u64,
    /// Three in four faults start between 100 ms and this time after a close
    #[arg(long, default_value_t = 1200)]
    #[arg(value_parser = clap::value_parser!(u64).range(101..))]
    pub max_offset_ms: u64,
    /// Give each process its own network namespace, disk and clock, and use the rounds for those by default. Needs root
    #[arg(long)]
    pub namespaces: bool,
    /// The library of the example `sync_recorder`, for `power-loss`, `lost-copy` and `stragglers` rounds
    #[arg(long, conflicts_with = "namespaces")]
    pub sync_recorder: Option<PathBuf>,
    /// The library of the example `machine_faults`, for `wrong-clocks` and `slow-nodes` rounds. It replaces libfaketime
    #[arg(long, requires = "namespaces")]
    pub fault_library: Option<PathBuf>,
    /// The delay of every packet between two machines, which excuses nothing
    #[arg(long, default_value_t = 0, requires = "namespaces")]
    pub link_delay_ms: u64,
    /// Processes that are paused instead of ended, and whose memory, descriptors and disk are sampled
    #[arg(long, value_delimiter = ',')]
    pub long_lived: Vec<String>,
    /// Options for `sodalis cluster up`, or for `cluster init` with `--namespaces`
    #[arg(last = true)]
    pub cluster_arguments: Vec<String>,
}

/// Returns the history, after `sodalis verify` has accepted a gateway's ledger.
pub fn run_faults(options: &RunOptions) -> Result<Vec<Event>> {
    ensure!(
        options.namespaces || !options.rounds.iter().any(|round| round.needs_namespaces()),
        "the rounds node-machines, all-machines, site, blackout, link-delays, distant-clocks, clocks-ahead, new-version, degraded-group, group-and-nodes, group-and-reload and group-and-version need --namespaces"
    );
    ensure!(
        options.fault_library.is_some()
            || !options
                .rounds
                .iter()
                .any(|round| matches!(round, Round::WrongClocks | Round::SlowNodes)),
        "the rounds wrong-clocks and slow-nodes need --fault-library"
    );
    ensure!(
        options.namespaces
            || options.sync_recorder.is_some()
            || !options.rounds.contains(&Round::PowerLoss),
        "a power-loss round needs --sync-recorder or --namespaces"
    );
    ensure!(
        options.sync_recorder.is_some()
            || !options
                .rounds
                .iter()
                .any(|round| matches!(round, Round::Stragglers | Round::LostCopy)),
        "the rounds stragglers and lost-copy need --sync-recorder"
    );
    fs::create_dir(&options.dir)?;
    let cluster_directory = options.dir.join("cluster");
    let (_supervisor, mut processes) = if options.namespaces {
        (None, namespaces::start_cluster(options, &cluster_directory)?)
    } else {
        let (supervisor, processes) = start_local_cluster(options, &cluster_directory)?;
        (Some(supervisor), processes)
    };
    let cluster = Cluster::load_directory(&cluster_directory)?;
    check_long_lived_names(&options.long_lived, &cluster)?;
    for managed in &mut processes {
        managed.is_long_lived = options.long_lived.contains(&managed.process.name);
    }
    let history_path = options.dir.join("history.jsonl");
    let recorder = Arc::new(Recorder::open_file(&history_path)?);
    processes.iter_mut().try_for_each(|process| process.save_initial_disk(&recorder))?;
    let mut driver = Driver {
        processes,
        recorder: recorder.clone(),
        random: StdRng::seed_from_u64(options.traffic.seed),
        epoch_ms: cluster.epoch_ms,
        max_seal_deadline_ms: cluster.consortium.max_seal_deadline_ms,
        max_downtime_ms: options.max_downtime_ms,
        max_offset_ms: options.max_offset_ms,
        group_names: list_group_names(&cluster.assignments),
        node_fault_count: 0,
        group_fault_count: 0,
        degraded_group_count: 0,
        next_group_index: 0,
        operators: Operators {
            binary: options.sodalis.clone(),
            cluster_directory: cluster_directory.clone(),
        },
        has_machines: options.namespaces,
        has_fault_library: options.fault_library.is_some(),
    };
    let stop_file = options.dir.join("stop");
    let start_ms = recorder.get_time_ms() + cluster.epoch_ms;
    let traffic = TrafficOptions { has_edge_probes: true, ..options.traffic.clone() };
    thread::scope(|scope| {
        let agent = scope.spawn(|| {
            run_agent(&cluster_directory, &traffic, start_ms, &stop_file, recorder.clone())
        });
        let samplers: Vec<_> = (cluster.processes.iter())
            .filter(|process| options.long_lived.contains(&process.name))
            .map(|process| {
                scope.spawn(|| record_usage(process, || process.pid, &stop_file, &recorder))
            })
            .collect();
        recorder.sleep_until(start_ms + 2 * cluster.epoch_ms);
        let result = options
            .rounds
            .repeat(options.cycles)
            .into_iter()
            .try_for_each(|round| driver.run_round(round));
        // The last epoch starts after the last fault.
        recorder.sleep_until(recorder.get_time_ms() + cluster.epoch_ms);
        File::create(&stop_file)?;
        let threads = samplers.into_iter().chain([agent]);
        threads.map(|thread| thread.join().expect("thread panicked")).fold(result, Result::and)
    })?;
    driver.processes.iter().try_for_each(ManagedProcess::ensure_running)?;
    verify_ledgers(&options.sodalis, &cluster, &cluster_directory)?;
    load_events(&history_path)
}

fn check_long_lived_names(names: &[String], cluster: &Cluster) -> Result<()> {
    for name in names {
        let is_known = cluster.assignments.iter().any(|assignment| assignment.name == *name);
        ensure!(is_known, "--long-lived names {name}, which is no process");
    }
    Ok(())
}

/// Runs `sodalis verify` on all retained results of each gateway on this machine.
fn verify_ledgers(binary: &Path, cluster: &Cluster, directory: &Path) -> Result<()> {
    let ledger_path = directory.join("ledger.jsonl");
    for gateway in cluster.list_gateways() {
        let mut ledger = HttpClient::new(gateway).open_stream("/v1/epochs?after=0", 0)?;
        std::io::copy(&mut ledger, &mut File::create(&ledger_path)?)?;
        // A gateway stores the history once its ledger has recorded a version.
        let consortium_path = Some(gateway.data_dir.join("consortium.toml"))
            .filter(|path| path.exists())
            .unwrap_or_else(|| directory.join("consortium.toml"));
        let mut command = Command::new(binary);
        command.arg("verify").arg(&ledger_path).arg("--consortium").arg(consortium_path);
        if cluster.consortium.retention_ms.is_some() {
            // `check_order` reports a list that starts too late.
            let text = fs::read_to_string(&ledger_path)?;
            let first: Entry = serde_json::from_str(text.lines().next().unwrap_or_default())?;
            command.arg(format!("--first-epoch={}", first.epoch));
        }
        let output = command.output()?;
        ensure!(output.status.success(), "the ledger of {} is invalid: {output:?}", gateway.name);
    }
    Ok(())
}

/// Returns the running `cluster up` and its processes.
fn start_local_cluster(
    options: &RunOptions,
    directory: &Path,
) -> Result<(ChildGuard, Vec<ManagedProcess>)> {
    let sync_recorder = (options.sync_recorder.as_deref())
        .map(|library| SyncRecorder::create_in_directory(library, &options.dir.join("synced")))
        .transpose()?;
    let mut command = Command::new(&options.sodalis);
    command
        .args(["cluster", "up", "--dir"])
        .arg(directory)
        .args(options.groups.to_argument())
        .args(&options.cluster_arguments)
        .envs(sync_recorder.iter().flat_map(SyncRecorder::get_environment));
    let supervisor = ChildGuard(command.stdout(File::create(options.dir.join("log"))?).spawn()?);
    ensure!(wait_until(|| directory.join("cluster.json").exists()), "the cluster did not start");
    let processes = Cluster::load_directory(directory)?.processes.into_iter().map(|process| {
        let process_directory = process.data_dir.with_file_name("");
        ManagedProcess::new(process, process_directory, None, sync_recorder.clone())
    });
    Ok((supervisor, processes.collect()))
}
