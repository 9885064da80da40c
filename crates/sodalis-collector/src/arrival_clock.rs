//! The time that a listener gives its decoder: the wall clock's at the start, continued by the
//! monotonic clock. The decoder measures the ages of templates and flows, which no step may change.

use std::time::{Duration, Instant, UNIX_EPOCH};

use crate::reading::System;

pub(crate) struct ArrivalClock {
    start_time: Instant,
    start_millis: u64,
}

impl ArrivalClock {
    pub fn new(system: &dyn System) -> Self {
        let since_1970 = system.read_wall_time().duration_since(UNIX_EPOCH).unwrap_or_default();
        Self { start_time: system.read_instant(), start_millis: since_1970.as_millis() as u64 }
    }

    /// Returns the time `age` before `instant`, or else that of the start.
    pub fn get_past_millis(&self, instant: Instant, age: Duration) -> u64 {
        let uptime = instant.saturating_duration_since(self.start_time);
        self.start_millis + uptime.saturating_sub(age).as_millis() as u64
    }

    pub fn convert_to_instant(&self, millis: u64) -> Instant {
        self.start_time + Duration::from_millis(millis.saturating_sub(self.start_millis))
    }
}
