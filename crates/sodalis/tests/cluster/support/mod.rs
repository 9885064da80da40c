//! Clusters, members and waiting. Timeouts here only end a test that would otherwise hang.

mod cluster;
mod member;
pub mod page;
mod traffic;

use std::path::Path;
use std::process::Command;

use tokio::sync::{Semaphore, SemaphorePermit};

pub use crate::common::{TIMEOUT, wait_until};
pub use cluster::TestCluster;
pub use member::TestMember;
pub use traffic::{create_flood, create_probes};

/// For a test that compares one epoch with the ground truth. The offsets keep a loaded machine from
/// moving counts or votes to the next epoch, or failing this one.
pub const EXACT_RESULT_SETTINGS: &str = "
[timing]
upload_offset_ms = 2500
seal_deadline_ms = 10000
vote_deadline_ms = 40000
";
const MAX_CONCURRENT_CLUSTERS: usize = 4;
/// Without it, a loaded machine starves the gateways' API threads, which have the idle policy.
const SEPARATE_SESSIONS_VARIABLE: &str = "SODALIS_SEPARATE_SESSIONS";

/// Blocks until another cluster may run. Without a limit, a machine with many cores would start
/// hundreds of processes at once.
pub fn acquire_cluster_permit() -> SemaphorePermit<'static> {
    static PERMITS: Semaphore = Semaphore::const_new(MAX_CONCURRENT_CLUSTERS);
    futures::executor::block_on(PERMITS.acquire()).unwrap()
}

/// Returns a command that runs the binary with the whitespace-separated `arguments`.
pub fn create_command(arguments: &str) -> Command {
    let mut command = Command::new(env!("CARGO_BIN_EXE_sodalis"));
    command.args(arguments.split_whitespace()).env("TOKIO_WORKER_THREADS", "2");
    command.env(SEPARATE_SESSIONS_VARIABLE, "1");
    command
}

/// Returns the command lines of the running processes that have an argument inside `directory`.
pub fn list_command_lines(directory: &Path) -> Vec<String> {
    let entries = std::fs::read_dir("/proc").unwrap().flatten();
    entries
        .filter_map(|entry| std::fs::read_to_string(entry.path().join("cmdline")).ok())
        .filter(|command_line| {
            command_line.split('\0').any(|argument| Path::new(argument).starts_with(directory))
        })
        .collect()
}

pub fn send_signal(pid: u32, signal: nix::sys::signal::Signal) {
    nix::sys::signal::kill(nix::unistd::Pid::from_raw(pid as i32), signal).unwrap();
}

/// Returns the `Display` form of each of `values`.
pub fn format_all<T: ToString>(values: impl IntoIterator<Item = T>) -> Vec<String> {
    values.into_iter().map(|value| value.to_string()).collect()
}

pub fn list_prefixes(result: &sodalis_protocol::ledger::EpochResult) -> Vec<String> {
    format_all(result.sources.iter().map(|source| source.prefix))
}
