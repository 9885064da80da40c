//! The consortium's time as a gateway or a collector knows it, and how wrong that may be.

use serde::{Deserialize, Serialize};
use sodalis_net::ClockBounds;
use tokio::time::Instant;

/// A member whose time can be off by more, or has been corrected by more, is partial.
pub const MAX_TIME_ERROR_MILLIS: u64 = 100;
/// Replaces that limit for a wall clock that lies within the bounds, and so is a second source of
/// the same time. An error then needs both a wrong wall clock and a delay of that size.
const MAX_WALL_ERROR_MILLIS: u64 = 500;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum ClockAccuracy {
    /// Nothing confirms the time yet, so nothing may be derived from it.
    Unsynchronized,
    /// Records near a close may count in the wrong epoch.
    Uncertain,
    Accurate,
}

impl ClockAccuracy {
    /// Rates `unix_millis` as an estimate of a time within `millis_range`.
    pub fn from_bounds(unix_millis: u64, millis_range: [u64; 2], is_wall_clock: bool) -> Self {
        let max_error = if is_wall_clock { MAX_WALL_ERROR_MILLIS } else { MAX_TIME_ERROR_MILLIS };
        match millis_range.iter().all(|bound| bound.abs_diff(unix_millis) <= max_error) {
            true => Self::Accurate,
            false => Self::Uncertain,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct ClockReading {
    pub unix_millis: u64,
    pub accuracy: ClockAccuracy,
}

impl From<u64> for ClockReading {
    fn from(unix_millis: u64) -> Self {
        Self { unix_millis, accuracy: ClockAccuracy::Accurate }
    }
}

/// The gateway's time in a collector process, continued by the monotonic clock.
#[derive(Clone, Copy)]
pub(crate) struct RemoteClock {
    bounds: ClockBounds,
    instant: Instant,
    /// The estimate at `instant`, with the gateway's own accuracy.
    estimate: ClockReading,
    is_wall_clock: bool,
}

impl RemoteClock {
    /// Adds a `reading` that the gateway took after `sent_at`. The estimate is `wall_millis` if the
    /// bounds allow it, because a link's two delays can differ, and else their midpoint.
    pub fn add_reading(
        previous: Option<Self>,
        reading: ClockReading,
        sent_at: Instant,
        wall_millis: u64,
    ) -> Self {
        let bounds = ClockBounds::from_reading([reading.unix_millis; 2], sent_at)
            .intersect_previous(previous.map(|clock| clock.bounds));
        let [min, max] = bounds.get_millis_range();
        let is_wall_clock = is_within_range(wall_millis, [min, max]);
        let unix_millis = if is_wall_clock { wall_millis } else { min.midpoint(max) };
        let estimate = ClockReading { unix_millis, ..reading };
        Self { bounds, instant: Instant::now(), estimate, is_wall_clock }
    }

    pub fn take_reading(&self) -> ClockReading {
        let elapsed_millis = self.instant.elapsed().as_millis() as u64;
        let unix_millis = self.estimate.unix_millis.saturating_add(elapsed_millis);
        let range = self.bounds.get_millis_range();
        let accuracy = ClockAccuracy::from_bounds(unix_millis, range, self.is_wall_clock);
        ClockReading { unix_millis, accuracy: accuracy.min(self.estimate.accuracy) }
    }
}

/// Returns whether `unix_millis` lies from `min` to `max`, but for the rounding of all three.
pub fn is_within_range(unix_millis: u64, [min, max]: [u64; 2]) -> bool {
    (min.saturating_sub(2)..=max.saturating_add(2)).contains(&unix_millis)
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::ClockAccuracy::*;
    use super::*;

    const SEND_MILLIS: u64 = 1_800_000_000_000;

    #[tokio::test(start_paused = true)]
    async fn delay_of_the_link_causes_no_unmarked_error() {
        for (delays_millis, wall_error, expected_error, expected_accuracy) in [
            ([20, 20], 0, 0, Accurate),
            ([250, 250], 0, 0, Accurate),
            ([0, 400], 0, 0, Accurate),
            ([0, 600], 0, 0, Uncertain),
            ([80, 80], 60_000, 0, Accurate),
            ([0, 80], 60_000, 40, Accurate),
            ([0, 400], 60_000, 200, Uncertain),
            ([0, 600], -550, 550, Uncertain),
        ] {
            let (sent_at, round_trip_millis) = (Instant::now(), delays_millis.iter().sum());
            tokio::time::advance(Duration::from_millis(round_trip_millis)).await;
            let now_millis = SEND_MILLIS + round_trip_millis;
            let reading = ClockReading::from(SEND_MILLIS + delays_millis[0]);
            let wall_millis = now_millis.strict_add_signed(wall_error);
            let ClockReading { unix_millis, accuracy } =
                RemoteClock::add_reading(None, reading, sent_at, wall_millis).take_reading();
            assert_eq!(
                (unix_millis.abs_diff(now_millis), accuracy),
                (expected_error, expected_accuracy),
                "delays_millis={delays_millis:?} wall_error={wall_error}"
            );
        }
    }

    #[tokio::test(start_paused = true)]
    #[should_panic(expected = "a congested link makes the member partial")]
    async fn flood_that_congests_the_link_makes_no_member_partial() {
        let start_time = Instant::now();
        let read_millis = || SEND_MILLIS + start_time.elapsed().as_millis() as u64;
        let mut clock = RemoteClock::add_reading(None, SEND_MILLIS.into(), start_time, SEND_MILLIS);
        while start_time.elapsed() < Duration::from_secs(2 * 3600) {
            let (sent_at, reading) = (Instant::now(), read_millis().into());
            tokio::time::advance(Duration::from_millis(600)).await;
            clock = RemoteClock::add_reading(Some(clock), reading, sent_at, read_millis());
            assert!(
                clock.take_reading().accuracy == Accurate,
                "a congested link makes the member partial after {:?}",
                start_time.elapsed()
            );
        }
    }
}
