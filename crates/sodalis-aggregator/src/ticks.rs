//! Timers that expire together. On an idle core, a wake-up costs far more than the work of a timer.

use std::time::Duration;

use tokio::time::{Instant, sleep_until};

/// A monotonic clock that started at the wall clock's time, so the ticks of all nodes coincide too.
pub struct TickClock {
    start_time: Instant,
    start_unix_millis: u64,
}

impl TickClock {
    pub fn new(start_unix_millis: u64) -> Self {
        Self { start_time: Instant::now(), start_unix_millis }
    }

    /// Sleeps until this clock is a multiple of `interval`. Does not sleep if that is zero.
    /// Returns when the tick was due.
    pub async fn wait_for_tick(&self, interval: Duration) -> Instant {
        let (elapsed_millis, interval_millis) =
            (self.start_time.elapsed().as_millis() as u64, interval.as_millis() as u64);
        let now_millis = self.start_unix_millis.wrapping_add(elapsed_millis);
        let Some(phase_millis) = now_millis.checked_rem(interval_millis) else {
            return Instant::now();
        };
        let due_time = self.start_time
            + Duration::from_millis(elapsed_millis + interval_millis - phase_millis);
        sleep_until(due_time).await;
        due_time
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn ticks_are_multiples_of_their_interval_on_the_wall_clock() {
        let clock = TickClock::new(7_030);
        for (interval_millis, expected_millis) in [(0, 0), (100, 70), (100, 170), (1_000, 970)] {
            clock.wait_for_tick(Duration::from_millis(interval_millis)).await;
            assert_eq!(clock.start_time.elapsed().as_millis(), expected_millis);
        }
    }
}
