//! What readings of another machine's clock prove about it, whatever delayed them.

use std::time::Duration;

use tokio::time::Instant;

/// Two clocks drift apart by at most this fraction of the elapsed time: 100 ppm.
const DRIFT_DIVISOR: u32 = 10_000;
/// A smaller difference between the two local clocks is an error of reading them. NTP slews both.
const MIN_SUSPENSION_MILLIS: u64 = 10;

/// The range in which a remote clock lies, continued by the local monotonic clock.
#[derive(Clone, Copy, Debug)]
pub struct ClockBounds {
    instant: Instant,
    /// The least and the greatest Unix time that the remote clock can have had at `instant`.
    range: [Duration; 2],
}

impl ClockBounds {
    /// Returns the bounds of a clock that was within `millis_range`, rounded down, at some instant
    /// between `earliest_instant` and now.
    pub fn from_reading(millis_range: [u64; 2], earliest_instant: Instant) -> Self {
        let instant = Instant::now();
        let [min, max] = [millis_range[0], millis_range[0].max(millis_range[1])];
        let max_age = instant - earliest_instant + Duration::from_millis(1);
        Self { instant, range: [Duration::from_millis(min), Duration::from_millis(max) + max_age] }
    }

    /// Returns the bounds of the clock that is at `index` if `clocks` are ordered latest first.
    pub fn find_nth_latest(clocks: &[Self], index: usize) -> Option<Self> {
        let instant = Instant::now();
        let [min, max] = [0, 1].map(|side| {
            let mut bounds = Vec::from_iter(clocks.iter().map(|it| it.get_range(instant)[side]));
            bounds.sort_unstable();
            bounds.into_iter().nth_back(index)
        });
        Some(Self { instant, range: [min?, max?] })
    }

    /// Returns the intersection with `previous`, so that a delayed reading loses no accuracy. If
    /// there is none, the remote clock has stepped, and only `self` holds.
    fn intersect_previous(self, previous: Option<Self>) -> Self {
        let Some([min, max]) = previous.map(|it| it.get_range(self.instant)) else { return self };
        let range = [min.max(self.range[0]), max.min(self.range[1])];
        if range[0] <= range[1] { Self { range, ..self } } else { self }
    }

    /// Returns the bounds of a clock that can be up to `duration` further ahead.
    fn extend_maximum(self, duration: Duration) -> Self {
        Self { range: [self.range[0], self.range[1] + duration], ..self }
    }

    /// Returns the least and the greatest Unix time in milliseconds that the clock can have now.
    pub fn get_millis_range(&self) -> [u64; 2] {
        self.get_range(Instant::now()).map(convert_to_millis)
    }

    fn get_range(&self, instant: Instant) -> [Duration; 2] {
        let age = instant - self.instant;
        let drift = age / DRIFT_DIVISOR;
        [self.range[0] + age - drift, self.range[1] + age + drift]
    }
}

/// The monotonic clock and the wall clock at one moment.
#[derive(Clone, Copy)]
pub struct LocalTime {
    pub instant: Instant,
    pub wall_millis: u64,
}

impl LocalTime {
    /// `wall_millis` is the present time of the wall clock.
    pub fn new(wall_millis: u64) -> Self {
        Self { instant: Instant::now(), wall_millis }
    }
}

/// What a response proves about a remote clock.
///
/// The monotonic clock, which continues `bounds`, stops while the machine is suspended. The wall
/// clock then gains on it, and only a new response tells that from a step of the wall clock.
#[derive(Clone, Copy)]
pub(super) struct ClockSample {
    /// They hold unless the machine has been suspended since `sent_at`.
    pub bounds: ClockBounds,
    pub sent_at: LocalTime,
}

impl ClockSample {
    /// A request from `sent_at` has just been answered with a time within `millis_range`.
    pub fn from_response(
        previous: Option<Self>,
        millis_range: [u64; 2],
        sent_at: LocalTime,
        wall_millis: u64,
    ) -> Self {
        let bounds = ClockBounds::from_reading(millis_range, sent_at.instant)
            .intersect_previous(previous.map(|sample| sample.widen_bounds(wall_millis)));
        Self { bounds, sent_at }
    }

    pub fn get_midpoint_millis(&self) -> u64 {
        let [min, max] = self.bounds.get_millis_range();
        min.midpoint(max)
    }

    /// Returns for how long the machine may have been suspended since the request.
    pub fn get_suspended_millis(&self, wall_millis: u64) -> u64 {
        let elapsed_millis = self.sent_at.instant.elapsed().as_millis() as u64;
        let millis = wall_millis.saturating_sub(self.sent_at.wall_millis + elapsed_millis);
        if millis < MIN_SUSPENSION_MILLIS { 0 } else { millis }
    }

    /// Returns bounds that hold with and without that suspension.
    pub fn widen_bounds(&self, wall_millis: u64) -> ClockBounds {
        self.bounds.extend_maximum(Duration::from_millis(self.get_suspended_millis(wall_millis)))
    }
}

fn convert_to_millis(duration: Duration) -> u64 {
    duration.as_millis().try_into().unwrap_or(u64::MAX)
}
