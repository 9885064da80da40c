//! The [`Host`] of a real process.

use std::io;
use std::path::Path;
use std::sync::{Arc, LazyLock};
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use tokio::runtime::{Builder, Handle, Runtime};

use crate::{CpuTicks, Disk, Host, Job, SystemDisk, Task, cpu_share};

static COMPUTE_RUNTIME: LazyLock<Runtime> = LazyLock::new(|| {
    let runtime = Builder::new_multi_thread().thread_name("compute").enable_time().build();
    runtime.expect("cannot start the compute threads")
});

/// Starts the compute threads with `niceness` added to the process's. Call it before their first
/// use, which otherwise starts them at the process's priority.
pub fn start_compute_threads(niceness: u8) -> io::Result<()> {
    // On Linux the value belongs to a thread, and the threads that it starts inherit it.
    let start = move || {
        rustix::process::nice(niceness.into())?;
        LazyLock::force(&COMPUTE_RUNTIME);
        Ok(())
    };
    std::thread::spawn(start).join().expect("starting the compute threads panicked")
}

/// Returns the real wall clock in Unix milliseconds. Server code uses [`Host::get_unix_millis`].
pub fn get_unix_millis() -> u64 {
    SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default().as_millis() as u64
}

/// Returns the number of compute threads: `TOKIO_WORKER_THREADS`, or else one for each core.
pub fn get_compute_thread_count() -> usize {
    COMPUTE_RUNTIME.metrics().num_workers()
}

/// The real file system, clock and thread pools.
pub struct SystemHost {
    disk: Arc<SystemDisk>,
}

impl SystemHost {
    /// Opens `data_directory`, creating it if necessary.
    pub fn open_directory(data_directory: &Path) -> io::Result<Arc<dyn Host>> {
        Ok(Arc::new(Self { disk: Arc::new(SystemDisk::open_directory(data_directory)?) }))
    }
}

impl Host for SystemHost {
    fn get_disk(&self) -> Arc<dyn Disk> {
        self.disk.clone()
    }

    fn get_unix_millis(&self) -> u64 {
        get_unix_millis()
    }

    fn generate_public_random(&self) -> u64 {
        rand::random()
    }

    fn get_compute_runtime(&self) -> Handle {
        COMPUTE_RUNTIME.handle().clone()
    }

    fn measure_cpu_slowdown(&self, cpu_time: Duration) -> Task<f64> {
        Box::pin(cpu_share::measure_slowdown(self.get_compute_runtime(), cpu_time))
    }

    fn read_cpu_ticks(&self) -> CpuTicks {
        CpuTicks::read_from_kernel()
    }

    fn spawn_blocking(&self, job: Job) {
        tokio::task::spawn_blocking(job);
    }
}
