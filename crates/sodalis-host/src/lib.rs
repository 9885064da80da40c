//! The disk, wall clock and compute pool of a process, behind traits that a simulation can replace.
//!
//! Server code reaches the operating system only through [`Host`], `sodalis-net` and
//! `tokio::time`. That makes a whole cluster runnable, deterministically, in one thread.

mod background_thread;
mod checked_file;
mod commit_backoff;
mod config_file;
mod cpu_share;
mod disk;
mod duration;
mod file_watch;
mod json_file;
mod list_file;
mod prefix_list;
mod private_file;
mod reload;
mod signals;
mod system;
mod time;
mod time_slice;

use std::pin::Pin;
use std::sync::Arc;
use std::time::Duration;

use tokio::runtime::Handle;
use tokio::task::JoinHandle;

pub use background_thread::run_at_low_priority;
pub use commit_backoff::CommitBackoff;
pub use config_file::{TomlError, parse_file, parse_private_file, read_toml_file, resolve_paths};
pub use cpu_share::{CPU_MEASUREMENT_TIMEOUT_FACTOR, CpuTicks, read_process_cpu_time};
pub use disk::{
    Disk, SystemDisk, create_directory_durably, ignore_not_found, is_database_corruption,
    lock_directory, write_durably, write_without_sync,
};
pub use duration::parse_duration;
pub use file_watch::watch_files;
pub use json_file::{decode_json_file, read_json_file, write_json_file};
pub use list_file::{read_settings_file, split_list};
pub use prefix_list::{ListKind, is_mask, read_prefix_list};
pub use private_file::{IfExists, write_private_file};
pub use reload::{list_changed_keys, log_reload};
pub use signals::{ReloadSignal, Termination, wait_for_termination};
pub use system::{SystemHost, get_compute_thread_count, get_unix_millis, start_compute_threads};
pub use time::parse_time;
pub use time_slice::shorten_time_slice;

/// Bounds the threads of one job, so that several processes can share a large machine.
const MAX_JOB_THREAD_COUNT: usize = 4;

/// A unit of synchronous work.
pub type Job = Box<dyn FnOnce() + Send>;

/// A unit of asynchronous work.
pub type Task<T = ()> = Pin<Box<dyn Future<Output = T> + Send>>;

/// The operating system services that one process uses.
pub trait Host: Send + Sync + 'static {
    /// Returns the process's data directory.
    fn get_disk(&self) -> Arc<dyn Disk>;

    /// Returns the wall clock in Unix milliseconds. It may jump; measure durations with
    /// `tokio::time`.
    fn get_unix_millis(&self) -> u64;

    /// Returns a random number for identifiers and jitter. Never use it for a secret.
    fn generate_public_random(&self) -> u64;

    /// Returns the runtime for CPU-bound tasks, which keeps them from delaying I/O and timers.
    fn get_compute_runtime(&self) -> Handle;

    /// Starts `task` on the compute runtime. A simulation overrides this to charge CPU time.
    fn spawn_compute(&self, task: Task) -> JoinHandle<()> {
        self.get_compute_runtime().spawn(task)
    }

    /// Demands `cpu_time` on each thread of a job, and returns the elapsed time divided by the CPU
    /// time obtained: 1 on idle cores, and 10 with a tenth of them.
    fn measure_cpu_slowdown(&self, _cpu_time: Duration) -> Task<f64> {
        Box::pin(async { 1.0 })
    }

    fn read_cpu_ticks(&self) -> CpuTicks {
        CpuTicks::default()
    }

    /// Starts work that blocks on the disk outside the asynchronous runtime.
    fn spawn_blocking(&self, job: Job);
}

impl dyn Host {
    /// Returns the number of threads that one CPU-bound job may use. It is 1 in a simulation.
    pub fn get_job_thread_count(&self) -> usize {
        self.get_compute_runtime().metrics().num_workers().min(MAX_JOB_THREAD_COUNT)
    }

    /// Runs CPU-bound `work` and returns its output.
    pub async fn run_compute<T: Send + 'static>(
        &self,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> T {
        run_job(|job| drop(self.spawn_compute(Box::pin(async move { job() }))), work).await
    }

    /// Runs `work`, which may block on the disk, and returns its output.
    pub async fn run_blocking<T: Send + 'static>(
        &self,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> T {
        run_job(|job| self.spawn_blocking(job), work).await
    }
}

async fn run_job<T: Send + 'static>(
    spawn: impl FnOnce(Job),
    work: impl FnOnce() -> T + Send + 'static,
) -> T {
    let (sender, receiver) = tokio::sync::oneshot::channel();
    spawn(Box::new(move || {
        // The receiver is gone if the caller was cancelled.
        let _ = sender.send(work());
    }));
    match receiver.await {
        Ok(output) => output,
        // The pool discards jobs only while the runtime shuts down.
        Err(_) => std::future::pending().await,
    }
}
