//! Consortium time: the monotonic clock plus the median of the three groups' offsets from it.
//!
//! The median lies between the two honest groups' times whatever the third reports. If those differ,
//! the third could move it back and forth. So the wall clock limits a move away from it while one
//! group confirms it. It also stands in for groups that have not answered yet.

use std::time::Duration;

use jiff::Timestamp;
use sodalis_protocol::{GroupId, PerGroup};
use tokio::sync::watch;
use tokio::time::{Instant, timeout};

/// A sample's error is up to half its round trip, and shifts every slot. So a slower sample
/// replaces another only if its round trip is longer by at most this fraction of the other's age.
const DRIFT_DIVISOR: u32 = 2000;
const MAX_SAMPLE_AGE: Duration = Duration::from_secs(60);
/// After a larger step, the arrival times of records no longer tell their epoch.
const MAX_CORRECTION_MILLIS: u64 = 1000;
/// How far the time may move from a confirmed wall clock. Twice this is still a correction.
const WALL_TOLERANCE_MILLIS: u64 = 400;
/// A group that is silent for longer confirms nothing. It exceeds the interval of the polls.
const CONFIRMATION_LIFETIME: Duration = Duration::from_secs(12);

#[derive(Clone)]
pub struct ConsortiumClock {
    origin: Instant,
    /// The wall clock at `origin`.
    wall_origin_millis: u64,
    state: watch::Sender<ClockState>,
}

#[derive(Default)]
struct ClockState {
    /// Consortium time at `ConsortiumClock::origin`.
    origin_millis: u64,
    samples: PerGroup<Option<Sample>>,
    last_step: Option<[u64; 2]>,
}

#[derive(Clone, Copy)]
struct Sample {
    /// The group's time at `ConsortiumClock::origin`.
    origin_millis: u64,
    received_at: Instant,
    round_trip: Duration,
    /// The time of the group's last response, which need not have replaced this sample.
    confirmed_at: Instant,
}

impl ClockState {
    fn confirms_origin(&self, origin_millis: u64) -> bool {
        self.samples.iter_by_group().filter_map(|(_, sample)| *sample).any(|sample| {
            sample.confirmed_at.elapsed() < CONFIRMATION_LIFETIME
                && sample.origin_millis.abs_diff(origin_millis) <= WALL_TOLERANCE_MILLIS
        })
    }
}

impl ConsortiumClock {
    pub fn new(wall_millis: u64) -> Self {
        let state = ClockState { origin_millis: wall_millis, ..ClockState::default() };
        Self {
            origin: Instant::now(),
            wall_origin_millis: wall_millis,
            state: watch::Sender::new(state),
        }
    }

    /// Returns consortium time. It steps when a sample moves the median.
    pub fn get_unix_millis(&self) -> u64 {
        self.get_origin_millis().saturating_add(self.origin.elapsed().as_millis() as u64)
    }

    /// Returns the consortium time at which this clock was created.
    pub fn get_origin_millis(&self) -> u64 {
        self.state.borrow().origin_millis
    }

    /// Returns the median of the groups' times, whatever the wall clock confirms.
    pub fn get_median_millis(&self) -> u64 {
        let origin_millis = self.compute_median_origin(&self.state.borrow());
        origin_millis.saturating_add(self.origin.elapsed().as_millis() as u64)
    }

    fn compute_median_origin(&self, state: &ClockState) -> u64 {
        let mut origins = GroupId::ALL.map(|group| {
            state.samples[group].map_or(self.wall_origin_millis, |sample| sample.origin_millis)
        });
        origins.sort_unstable();
        origins[1]
    }

    /// Returns the instant at which consortium time reaches `unix_millis`. Unlike the present
    /// instant plus the remaining milliseconds, it does not depend on when it is called.
    pub fn convert_to_instant(&self, unix_millis: u64) -> Instant {
        self.origin + Duration::from_millis(unix_millis.saturating_sub(self.get_origin_millis()))
    }

    /// Returns the times before and after the last step of over `MAX_CORRECTION_MILLIS`.
    pub fn get_last_step(&self) -> Option<[u64; 2]> {
        self.state.borrow().last_step
    }

    /// Returns whether two groups have reported their time, so that they outvote the wall clock.
    pub fn is_synchronized(&self) -> bool {
        let samples = self.state.borrow().samples;
        samples.iter_by_group().filter(|(_, sample)| sample.is_some()).count() >= 2
    }

    pub async fn wait_until_synchronized(&self) {
        let mut states = self.state.subscribe();
        while !self.is_synchronized() {
            // The sender lives as long as `self`.
            let _ = states.changed().await;
        }
    }

    /// Records that `group` has just answered a request from `sent_at` with `unix_millis`.
    /// `wall_millis` is the present time of the wall clock.
    pub fn add_sample(&self, group: GroupId, unix_millis: u64, sent_at: Instant, wall_millis: u64) {
        let (received_at, round_trip) = (Instant::now(), sent_at.elapsed());
        let midpoint_millis = (sent_at + round_trip / 2 - self.origin).as_millis() as u64;
        let origin_millis = unix_millis.saturating_sub(midpoint_millis);
        let uptime_millis = self.origin.elapsed().as_millis() as u64;
        let wall_origin_millis = wall_millis.saturating_sub(uptime_millis);
        self.state.send_if_modified(|state| {
            let (is_first, previous_millis) = (state.samples[group].is_none(), state.origin_millis);
            let kept = state.samples[group].filter(|old| {
                round_trip > old.round_trip + old.received_at.elapsed() / DRIFT_DIVISOR
                    && old.received_at.elapsed() <= MAX_SAMPLE_AGE
                    // The old sample is wrong if the error bounds of the two do not overlap.
                    && u128::from(origin_millis.abs_diff(old.origin_millis))
                        <= (round_trip + old.round_trip).as_millis()
            });
            let new = Sample { origin_millis, received_at, round_trip, confirmed_at: received_at };
            state.samples[group] =
                Some(Sample { confirmed_at: received_at, ..kept.unwrap_or(new) });

            state.origin_millis = self.compute_median_origin(state);
            // A wall clock that was outvoted causes no later step, even if a faulty group guesses it.
            let is_followed = previous_millis.abs_diff(wall_origin_millis) <= MAX_CORRECTION_MILLIS;
            if (is_first || is_followed) && state.confirms_origin(wall_origin_millis) {
                state.origin_millis = state.origin_millis.clamp(
                    wall_origin_millis.saturating_sub(WALL_TOLERANCE_MILLIS),
                    wall_origin_millis.saturating_add(WALL_TOLERANCE_MILLIS),
                );
            }
            let origins = [previous_millis, state.origin_millis];
            if origins[0].abs_diff(origins[1]) > MAX_CORRECTION_MILLIS {
                state.last_step = Some(origins.map(|millis| millis.saturating_add(uptime_millis)));
            }
            is_first || origins[0] != origins[1]
        });
    }

    /// Waits until `is_done` holds for the current time, or the time reaches `unix_millis`.
    pub async fn sleep_until_or(&self, unix_millis: u64, is_done: impl Fn(u64) -> bool) {
        let mut states = self.state.subscribe();
        loop {
            let now_millis = self.get_unix_millis();
            if now_millis >= unix_millis || is_done(now_millis) {
                return;
            }
            let remaining = Duration::from_millis(unix_millis - now_millis);
            let _ = timeout(remaining, states.changed()).await;
        }
    }

    pub async fn sleep_until(&self, unix_millis: u64) {
        self.sleep_until_or(unix_millis, |_| false).await;
    }
}

/// Saturates at the year 9999.
pub(super) fn convert_to_timestamp(unix_millis: u64) -> Timestamp {
    let millis = i64::try_from(unix_millis).unwrap_or(i64::MAX);
    Timestamp::from_millisecond(millis).unwrap_or(Timestamp::MAX)
}

#[cfg(test)]
mod tests {
    use super::*;

    const NOW_MILLIS: u64 = 1_800_000_000_000;
    const HOUR_MILLIS: u64 = 3_600_000;

    #[tokio::test(start_paused = true)]
    async fn two_groups_outvote_a_wrong_wall_clock() {
        let clock = ConsortiumClock::new(NOW_MILLIS + HOUR_MILLIS);
        clock.add_sample(GroupId::A, NOW_MILLIS, Instant::now(), NOW_MILLIS + HOUR_MILLIS);
        assert!(!clock.is_synchronized());
        clock.add_sample(GroupId::B, NOW_MILLIS, Instant::now(), NOW_MILLIS + HOUR_MILLIS);
        assert!(clock.is_synchronized());
        tokio::time::advance(Duration::from_secs(5)).await;
        assert_eq!(clock.get_unix_millis(), NOW_MILLIS + 5000);
    }

    #[tokio::test(start_paused = true)]
    async fn instant_of_a_time_does_not_depend_on_the_fraction_of_the_present_millisecond() {
        let (clock, origin) = (ConsortiumClock::new(NOW_MILLIS), Instant::now());
        for _ in 0..5 {
            let instant = clock.convert_to_instant(NOW_MILLIS + 500);
            assert_eq!(instant - origin, Duration::from_millis(500));
            tokio::time::advance(Duration::from_micros(300)).await;
        }
    }

    #[tokio::test(start_paused = true)]
    async fn one_lying_group_does_not_move_the_time() {
        for false_millis in [0, NOW_MILLIS - HOUR_MILLIS, NOW_MILLIS + HOUR_MILLIS, u64::MAX] {
            let clock = ConsortiumClock::new(NOW_MILLIS);
            clock.add_sample(GroupId::C, false_millis, Instant::now(), NOW_MILLIS);
            assert_eq!(clock.get_unix_millis(), NOW_MILLIS);
            for group in [GroupId::A, GroupId::B] {
                clock.add_sample(group, NOW_MILLIS, Instant::now(), NOW_MILLIS);
                assert_eq!(clock.get_unix_millis(), NOW_MILLIS, "false_millis={false_millis}");
            }
        }
    }

    #[tokio::test(start_paused = true)]
    async fn lying_group_cannot_return_the_time_to_an_outvoted_wall_clock() {
        let wall_millis = NOW_MILLIS - 5000;
        let clock = ConsortiumClock::new(wall_millis);
        for group in GroupId::ALL {
            clock.add_sample(group, NOW_MILLIS, Instant::now(), wall_millis);
        }
        clock.add_sample(GroupId::C, wall_millis, Instant::now(), wall_millis);
        assert_eq!(clock.get_unix_millis(), NOW_MILLIS);
    }

    #[tokio::test(start_paused = true)]
    async fn silent_group_does_not_keep_a_suspended_host_on_its_old_time() {
        let clock = ConsortiumClock::new(NOW_MILLIS);
        for group in GroupId::ALL {
            clock.add_sample(group, NOW_MILLIS, Instant::now(), NOW_MILLIS);
        }
        tokio::time::advance(CONFIRMATION_LIFETIME).await;
        let wall_millis = clock.get_unix_millis();
        for group in [GroupId::A, GroupId::B] {
            clock.add_sample(group, wall_millis + HOUR_MILLIS, Instant::now(), wall_millis);
        }
        assert_eq!(clock.get_unix_millis(), wall_millis + HOUR_MILLIS);
    }

    #[tokio::test(start_paused = true)]
    async fn delayed_response_does_not_replace_a_recent_sample() {
        let clock = ConsortiumClock::new(0);
        let sent_at = Instant::now();
        GroupId::ALL.iter().for_each(|&group| clock.add_sample(group, NOW_MILLIS, sent_at, 0));
        tokio::time::advance(Duration::from_secs(30)).await;
        GroupId::ALL.iter().for_each(|&group| clock.add_sample(group, NOW_MILLIS, sent_at, 0));
        assert_eq!(clock.get_unix_millis(), NOW_MILLIS + 30_000);
    }
}
