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

pub fn read_process_cpu_time() -> Duration {
    clock_gettime(ClockId::ProcessCPUTime).try_into().expect("CPU time is not negative")
}

/// The machine's clock ticks since its boot.
#[derive(Clone, Copy, Debug, Default)]
pub struct CpuTicks {
    pub busy: u64,
    /// In which the hypervisor did not run a runnable core.
    pub stolen: u64,
}

impl CpuTicks {
    /// Returns zeros without `/proc`.
    pub(crate) fn read_from_kernel() -> Self {
        Self::parse_statistics(&std::fs::read_to_string("/proc/stat").unwrap_or_default())
    }

    fn parse_statistics(text: &str) -> Self {
        let fields = text.split_whitespace().skip(1).map_while(|field| field.parse::<u64>().ok());
        match Vec::from_iter(fields)[..] {
            [user, nice, system, _idle, _iowait, irq, softirq, stolen, ..] => {
                Self { busy: user + nice + system + irq + softirq, stolen }
            }
            _ => Self::default(),
        }
    }

    /// Returns the factor by which the hypervisor has lengthened the work since `earlier`.
    pub fn compute_steal_factor(self, earlier: Self) -> f64 {
        let busy_count = self.busy.saturating_sub(earlier.busy).max(1);
        1.0 + self.stolen.saturating_sub(earlier.stolen) as f64 / busy_count as f64
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn steal_factor_relates_stolen_to_busy_ticks() {
        let [earlier, later] =
            ["cpu  1 1 1 50 9 0 1 7 0 0\ncpu0 1", "cpu  41 11 31 950 99 0 21 57 0 0\n"]
                .map(CpuTicks::parse_statistics);
        assert_eq!(later.compute_steal_factor(earlier), 1.5);
        assert_eq!(CpuTicks::parse_statistics("").compute_steal_factor(earlier), 1.0);
    }
}
