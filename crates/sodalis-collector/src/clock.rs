//! The consortium's time as a gateway or a collector knows it, and how wrong that may be.

use serde::{Deserialize, Serialize};
pub use sodalis_net::{ClockSample, LocalTime};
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
    /// Whether `unix_millis` may lack a suspension of the machine. No collector gets such a time.
    #[serde(skip)]
    pub is_stale: bool,
}

impl ClockReading {
    /// Returns a reading that is stale, and at best uncertain, if `suspended_millis` exceeds
    /// [`MAX_TIME_ERROR_MILLIS`].
    pub fn new(unix_millis: u64, accuracy: ClockAccuracy, suspended_millis: u64) -> Self {
        let is_stale = suspended_millis > MAX_TIME_ERROR_MILLIS;
        let accuracy = if is_stale { accuracy.min(ClockAccuracy::Uncertain) } else { accuracy };
        Self { unix_millis, accuracy, is_stale }
    }
}

impl From<u64> for ClockReading {
    fn from(unix_millis: u64) -> Self {
        Self::new(unix_millis, ClockAccuracy::Accurate, 0)
    }
}

/// The gateway's time in a collector process, continued by the monotonic clock.
#[derive(Clone, Copy)]
pub(crate) struct RemoteClock {
    sample: ClockSample,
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
        sent_at: LocalTime,
        wall_millis: u64,
    ) -> Self {
        let previous = previous.map(|clock| clock.sample);
        let sample =
            ClockSample::from_response(previous, [reading.unix_millis; 2], sent_at, wall_millis);
        let [min, max] = sample.bounds.get_millis_range();
        let is_wall_clock = is_within_range(wall_millis, [min, max]);
        let unix_millis = if is_wall_clock { wall_millis } else { min.midpoint(max) };
        let estimate = ClockReading { unix_millis, ..reading };
        Self { sample, instant: Instant::now(), estimate, is_wall_clock }
    }

    pub fn get_unix_millis(&self) -> u64 {
        let elapsed_millis = self.instant.elapsed().as_millis() as u64;
        self.estimate.unix_millis.saturating_add(elapsed_millis)
    }

    pub fn take_reading(&self, wall_millis: u64) -> ClockReading {
        let unix_millis = self.get_unix_millis();
        let range = self.sample.widen_bounds(wall_millis).get_millis_range();
        let accuracy = ClockAccuracy::from_bounds(unix_millis, range, self.is_wall_clock);
        let suspended_millis = self.sample.get_suspended_millis(wall_millis);
        ClockReading::new(unix_millis, accuracy.min(self.estimate.accuracy), suspended_millis)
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
            let sent_at = LocalTime::new(SEND_MILLIS.strict_add_signed(wall_error));
            let round_trip_millis = delays_millis.iter().sum();
            tokio::time::advance(Duration::from_millis(round_trip_millis)).await;
            let now_millis = SEND_MILLIS + round_trip_millis;
            let reading = ClockReading::from(SEND_MILLIS + delays_millis[0]);
            let wall_millis = now_millis.strict_add_signed(wall_error);
            let ClockReading { unix_millis, accuracy, .. } =
                RemoteClock::add_reading(None, reading, sent_at, wall_millis)
                    .take_reading(wall_millis);
            assert_eq!(
                (unix_millis.abs_diff(now_millis), accuracy),
                (expected_error, expected_accuracy),
                "delays_millis={delays_millis:?} wall_error={wall_error}"
            );
        }
    }

    /// Adds a response that took no time.
    fn add_response(clock: Option<RemoteClock>, unix_millis: u64, wall_millis: u64) -> RemoteClock {
        RemoteClock::add_reading(
            clock,
            unix_millis.into(),
            LocalTime::new(wall_millis),
            wall_millis,
        )
    }

    #[tokio::test(start_paused = true)]
    async fn time_is_uncertain_from_a_suspension_until_a_later_request_is_answered() {
        for suspended_millis in [101, 400, 2000, 3_600_000] {
            let (sent_at, now_millis) =
                (LocalTime::new(SEND_MILLIS), SEND_MILLIS + suspended_millis);
            let clock = add_response(None, SEND_MILLIS, SEND_MILLIS);
            assert_eq!(clock.take_reading(now_millis).accuracy, Uncertain);
            // This response has waited in the socket during the suspension.
            let clock =
                RemoteClock::add_reading(Some(clock), SEND_MILLIS.into(), sent_at, now_millis);
            assert_eq!(clock.take_reading(now_millis).accuracy, Uncertain);
            let clock = add_response(Some(clock), now_millis, now_millis);
            assert_eq!(clock.take_reading(now_millis), now_millis.into());
        }
    }

    #[tokio::test(start_paused = true)]
    async fn suspension_shorter_than_the_round_trip_moves_no_right_wall_clock() {
        let clock = add_response(None, SEND_MILLIS, SEND_MILLIS);
        let sent_at = LocalTime::new(SEND_MILLIS + 300);
        tokio::time::advance(Duration::from_millis(400)).await;
        let (reading, now_millis) = (sent_at.wall_millis.into(), sent_at.wall_millis + 400);
        let clock = RemoteClock::add_reading(Some(clock), reading, sent_at, now_millis);
        assert_eq!(clock.take_reading(now_millis), now_millis.into());
    }

    #[tokio::test(start_paused = true)]
    #[should_panic(expected = "a congested link makes the member partial")]
    async fn flood_that_congests_the_link_makes_no_member_partial() {
        let start_time = Instant::now();
        let read_millis = || SEND_MILLIS + start_time.elapsed().as_millis() as u64;
        let mut clock = RemoteClock::add_reading(
            None,
            SEND_MILLIS.into(),
            LocalTime::new(SEND_MILLIS),
            SEND_MILLIS,
        );
        while start_time.elapsed() < Duration::from_secs(2 * 3600) {
            let (sent_at, reading) = (LocalTime::new(read_millis()), read_millis().into());
            tokio::time::advance(Duration::from_millis(600)).await;
            clock = RemoteClock::add_reading(Some(clock), reading, sent_at, read_millis());
            assert!(
                clock.take_reading(read_millis()).accuracy == Accurate,
                "a congested link makes the member partial after {:?}",
                start_time.elapsed()
            );
        }
    }
}
