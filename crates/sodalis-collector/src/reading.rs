//! One consistent reading of the clocks and of a socket's drop count.

use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use crate::socket::DropCounter;
use crate::{Assignment, CountSink, MAX_TIME_ERROR_MILLIS};

/// A reading that takes longer was interrupted, and is repeated.
const MAX_READING_DURATION: Duration = Duration::from_millis(1);

/// What a listener reads from the operating system. Tests replace it to inject faults.
pub(crate) trait System: Send {
    fn read_instant(&self) -> Instant;

    fn read_wall_time(&self) -> SystemTime;

    /// Returns the CPU time of all threads of the process.
    fn read_cpu_time(&self) -> Duration;

    fn read_drop_count(&self) -> Option<u64>;
}

impl System for DropCounter {
    fn read_instant(&self) -> Instant {
        Instant::now()
    }

    fn read_wall_time(&self) -> SystemTime {
        SystemTime::now()
    }

    fn read_cpu_time(&self) -> Duration {
        sodalis_host::read_process_cpu_time()
    }

    fn read_drop_count(&self) -> Option<u64> {
        self.read_count()
    }
}

/// All fields are from one moment, so a pause and its drops lie between the same two readings.
#[derive(Clone, Copy)]
pub(crate) struct Reading {
    pub instant: Instant,
    pub wall_time: SystemTime,
    /// The consortium's time.
    pub unix_millis: u64,
    pub is_time_uncertain: bool,
    pub cpu_time: Duration,
    pub drop_count: Option<u64>,
}

impl Reading {
    /// Returns `None` until `sink` has an assignment.
    pub fn read_system(
        system: &dyn System,
        sink: &dyn CountSink,
    ) -> Option<(Arc<Assignment>, Self)> {
        loop {
            let (instant, wall_time) = (system.read_instant(), system.read_wall_time());
            // A correction right after `get_assignment` must not confirm the time before it.
            let was_time_uncertain = sink.is_time_uncertain();
            let (assignment, unix_millis) = sink.get_assignment()?;
            let (cpu_time, drop_count) = (system.read_cpu_time(), system.read_drop_count());
            if system.read_instant() - instant <= MAX_READING_DURATION {
                let is_time_uncertain = was_time_uncertain || sink.is_time_uncertain();
                let reading = Self {
                    instant,
                    wall_time,
                    unix_millis,
                    is_time_uncertain,
                    cpu_time,
                    drop_count,
                };
                return Some((assignment, reading));
            }
        }
    }

    /// Returns whether the time was uncertain at any moment since `previous`. After a gain of the wall
    /// clock, that state can end between two readings, whose interval depends on the traffic.
    pub fn was_uncertain_since(&self, previous: &Self) -> bool {
        let max_advance =
            self.instant - previous.instant + Duration::from_millis(MAX_TIME_ERROR_MILLIS);
        previous.is_time_uncertain
            || self.is_time_uncertain
            || self.wall_time > previous.wall_time + max_advance
    }

    /// Returns the consortium's time `age` before this reading.
    pub fn get_past_millis(&self, age: Duration) -> u64 {
        self.unix_millis.saturating_sub(age.as_millis().try_into().unwrap_or(u64::MAX))
    }
}
