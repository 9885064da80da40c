//! Sends the workload to the collectors of one machine, and records the answers of its gateways.

mod consumer;
mod observer;
mod sender;

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::thread;

use anyhow::{Context, Result, ensure};
use parking_lot::Mutex;

use crate::cluster::{Cluster, get_member_name};
use crate::history::{Event, Recorder};
use crate::workload::{MAX_MEMBER_COUNT, Workload};
use observer::Observer;
use sender::Sender;

/// Options that must be equal on all machines.
#[derive(Clone, clap::Args)]
pub struct TrafficOptions {
    /// Determines all sources, and the faults of `run`
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
    /// Scanners besides the marker sources
    #[arg(long, default_value_t = 10_000)]
    pub bulk_sources: u64,
    /// Ordinary records for each collector
    #[arg(long, default_value_t = 100_000)]
    pub records_per_second: u64,
    /// Set if the agent shares its clock with all nodes, and so may send probes close to a close.
    #[arg(skip)]
    pub has_edge_probes: bool,
}

struct Agent {
    recorder: Arc<Recorder>,
    workload: Workload,
    first_epoch: u64,
    stop_file: PathBuf,
    /// Digests of the entries that are in the history.
    recorded_digests: Mutex<BTreeSet<String>>,
}

/// Runs from the first whole epoch after `start_ms` until `stop_file` exists, and then reads every
/// result again.
pub fn run_agent(
    cluster_directory: &Path,
    options: &TrafficOptions,
    start_ms: u64,
    stop_file: &Path,
    recorder: Arc<Recorder>,
) -> Result<()> {
    let cluster = Cluster::load_directory(cluster_directory)?;
    let member_count = cluster.members.len();
    ensure!(
        (3..=MAX_MEMBER_COUNT).contains(&member_count),
        "the workload needs 3 to {MAX_MEMBER_COUNT} members, not {member_count}"
    );
    let workload = Workload {
        seed: options.seed,
        members: cluster.members.clone(),
        epoch_ms: cluster.epoch_ms,
        collector_count: cluster.list_collector_names(&cluster.members[0]).len(),
        bulk_source_count: options.bulk_sources,
        has_edge_probes: options.has_edge_probes,
    };
    let first_epoch = start_ms.div_ceil(cluster.epoch_ms);
    let consortium = cluster.consortium.clone();
    recorder.record_event(&Event::Start { workload: workload.clone(), consortium, first_epoch })?;
    let agent = Arc::new(Agent {
        recorder,
        workload,
        first_epoch,
        stop_file: stop_file.to_owned(),
        recorded_digests: Mutex::default(),
    });
    let mut threads = Vec::new();
    for process in cluster.processes.iter().filter(|process| process.flow_addr.is_some()) {
        let names = cluster.list_collector_names(get_member_name(&process.name));
        let index = names.iter().position(|name| *name == process.name);
        let index = index.with_context(|| format!("topology.json lacks {}", process.name))?;
        let mut sender = Sender::new(agent.clone(), process, index, options.records_per_second)?;
        let observer = (process.role == "gateway")
            .then(|| Observer::start_threads(agent.clone(), process))
            .transpose()?;
        threads.push(thread::spawn(move || {
            let last_epoch = sender.send_epochs()?;
            observer.map_or(Ok(()), |observer| observer.finish_run(last_epoch))
        }));
    }
    threads.into_iter().try_for_each(|thread| thread.join().expect("agent thread panicked"))
}
