//! Measures the CPU time that the process gets while its compute threads are all runnable.
//!
//! The process's other work counts as time that it got, so its own load does not affect the result.

use std::hint::spin_loop;
use std::time::{Duration, Instant};

use rustix::time::{ClockId, clock_gettime};
use tokio::runtime::Handle;
use tokio::task::JoinSet;

use crate::MAX_JOB_THREAD_COUNT;

/// A measurement ends after this many times its `cpu_time`, and still reports any larger factor.
pub const CPU_MEASUREMENT_TIMEOUT_FACTOR: u32 = 8;

/// Implements [`Host::measure_cpu_slowdown`](crate::Host::measure_cpu_slowdown) on `runtime`.
pub async fn measure_slowdown(runtime: Handle, cpu_time: Duration) -> f64 {
    let thread_count = runtime.metrics().num_workers().min(MAX_JOB_THREAD_COUNT) as u32;
    let (start_time, start_cpu_time) = (Instant::now(), read_process_cpu_time());
    let get_time_per_thread = move || (read_process_cpu_time() - start_cpu_time) / thread_count;
    let timeout = cpu_time * CPU_MEASUREMENT_TIMEOUT_FACTOR;
    let mut jobs = JoinSet::new();
    for _ in 0..thread_count {
        let job = async move {
            while get_time_per_thread() < cpu_time && start_time.elapsed() < timeout {
                spin_loop();
            }
        };
        jobs.spawn_on(job, &runtime);
    }
    let _ = tokio::time::timeout(timeout, jobs.join_next()).await;
    start_time.elapsed().div_duration_f64(get_time_per_thread().max(Duration::from_micros(1)))
}

fn read_process_cpu_time() -> Duration {
    clock_gettime(ClockId::ProcessCPUTime).try_into().expect("CPU time is not negative")
}
