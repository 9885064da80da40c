//! How long the process's compute threads have run, and have waited for a core.

use std::fs;
use std::time::Duration;

/// Less running time than this is too little to judge the waiting time by.
const MIN_RUNNING_TIME: Duration = Duration::from_millis(10);

#[derive(Clone, Copy, Debug, Default)]
pub struct SchedulerTimes {
    pub running: Duration,
    /// Runnable, but behind other threads or throttled by a CPU quota.
    pub waiting: Duration,
}

impl SchedulerTimes {
    /// Sums the live compute threads. Both times are zero if the kernel does not report them.
    pub(crate) fn read_from_kernel() -> Self {
        let mut times = Self::default();
        for thread in fs::read_dir("/proc/self/task").into_iter().flatten().flatten() {
            let read_file = |name| fs::read_to_string(thread.path().join(name)).unwrap_or_default();
            if read_file("comm").trim_end() != "compute" {
                continue;
            }
            let text = read_file("schedstat");
            let mut fields = text.split(' ').flat_map(str::parse).map(Duration::from_nanos);
            times.running += fields.next().unwrap_or_default();
            times.waiting += fields.next().unwrap_or_default();
        }
        times
    }

    /// Returns the factor, at least 1, by which waiting has lengthened the work since `earlier`.
    pub fn compute_slowdown(self, earlier: Self) -> f64 {
        let running = self.running.saturating_sub(earlier.running).max(MIN_RUNNING_TIME);
        1.0 + self.waiting.saturating_sub(earlier.waiting).div_duration_f64(running)
    }
}
