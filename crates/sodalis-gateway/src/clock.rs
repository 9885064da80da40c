//! Consortium time: the median of the groups' times, continued by the monotonic clock.
//!
//! The groups' responses only bound that median, because a path's two delays can differ. The time is
//! the wall clock's if that lies within the bounds, and else the median of the groups' midpoints.
//!
//! The median lies between two honest groups' times whatever a faulty one reports. If those differ,
//! that group could move it back and forth. So the wall clock limits a move away from it while one
//! group confirms it, unless two groups that agree have outvoted it at the start. It also stands in
//! for groups that have not answered yet.

use std::time::Duration;

use jiff::Timestamp;
use sodalis_collector::{
    ClockAccuracy, ClockReading, ClockSample, LocalTime, MAX_TIME_ERROR_MILLIS, is_within_range,
};
use sodalis_protocol::{GroupId, GroupSet, PerGroup};
use tokio::sync::watch;
use tokio::time::{Instant, timeout};

/// After a larger step, the arrival times of records no longer tell their epoch.
const MAX_CORRECTION_MILLIS: u64 = 1000;
/// How far the time may move from a confirmed wall clock. Twice this is still a correction.
const WALL_TOLERANCE_MILLIS: u64 = 400;
/// A group that is silent for longer confirms nothing. It exceeds the interval of the polls.
const CONFIRMATION_LIFETIME: Duration = Duration::from_secs(12);
/// If the first two groups disagree, the third is awaited until this long after the start.
const TIE_TIMEOUT: Duration = Duration::from_secs(3);

#[derive(Clone)]
pub struct ConsortiumClock {
    origin: Instant,
    state: watch::Sender<ClockState>,
}

#[derive(Default)]
struct ClockState {
    /// Consortium time at `ConsortiumClock::origin`.
    origin_millis: u64,
    /// Whether that is the wall clock's time, and the bounds confirm it.
    is_wall_clock: bool,
    is_synchronized: bool,
    samples: PerGroup<Option<Sample>>,
    last_step: Option<[u64; 2]>,
}

#[derive(Clone, Copy)]
struct Sample {
    clock: ClockSample,
    received_at: Instant,
}

impl ClockState {
    fn iter_samples(&self) -> impl Iterator<Item = Sample> {
        self.samples.iter_by_group().filter_map(|(_, sample)| *sample)
    }

    fn has_agreeing_groups(&self) -> bool {
        let mut ranges: Vec<_> =
            self.iter_samples().map(|it| it.clock.bounds.get_millis_range()).collect();
        ranges.sort_unstable();
        ranges.windows(2).any(|pair| pair[1][0].saturating_sub(pair[0][1]) <= WALL_TOLERANCE_MILLIS)
    }

    fn confirms_wall_clock(&self, wall_millis: u64) -> bool {
        self.iter_samples().any(|sample| {
            let [min, max] = sample.clock.bounds.get_millis_range();
            sample.received_at.elapsed() < CONFIRMATION_LIFETIME
                && wall_millis.clamp(min, max).abs_diff(wall_millis) <= WALL_TOLERANCE_MILLIS
        })
    }

    /// Returns a value of each group's sample in ascending order, with `default` added up to three.
    fn list_values(&self, default: u64, get_value: impl Fn(ClockSample) -> u64) -> Vec<u64> {
        let mut values = Vec::from_iter(self.iter_samples().map(|it| get_value(it.clock)));
        values.resize(values.len().max(GroupSet::THREE.len()), default);
        values.sort_unstable();
        values
    }

    /// Of four values, the lower of the middle two counts as the median.
    fn compute_median(&self, default: u64, get_value: impl Fn(ClockSample) -> u64) -> u64 {
        self.list_values(default, get_value)[1]
    }

    /// Returns the least and the greatest value that the median of the groups' times can have.
    fn compute_range(&self, get_range: impl Fn(ClockSample) -> [u64; 2]) -> [u64; 2] {
        [
            self.compute_median(0, |it| get_range(it)[0]),
            self.compute_median(u64::MAX, |it| get_range(it)[1]),
        ]
    }

    fn estimate_median(&self, wall_millis: u64) -> u64 {
        let get_range = |sample: ClockSample| sample.bounds.get_millis_range();
        match is_within_range(wall_millis, self.compute_range(get_range)) {
            true => wall_millis,
            false => self.compute_median(wall_millis, |sample| {
                let [min, max] = get_range(sample);
                min.midpoint(max)
            }),
        }
    }
}

impl ConsortiumClock {
    pub fn new(wall_millis: u64) -> Self {
        let state = ClockState { origin_millis: wall_millis, ..ClockState::default() };
        Self { origin: Instant::now(), state: watch::Sender::new(state) }
    }

    /// Returns consortium time. It steps when a sample moves the median.
    pub fn get_unix_millis(&self) -> u64 {
        self.get_origin_millis().saturating_add(self.origin.elapsed().as_millis() as u64)
    }

    /// Returns the consortium time at which this clock was created.
    pub fn get_origin_millis(&self) -> u64 {
        self.state.borrow().origin_millis
    }

    /// `wall_millis` is the present time of the wall clock, which shows a suspension of the machine.
    pub fn take_reading(&self, wall_millis: u64) -> ClockReading {
        let state = self.state.borrow();
        let uptime_millis = self.origin.elapsed().as_millis() as u64;
        let unix_millis = state.origin_millis.saturating_add(uptime_millis);
        let range = state.compute_range(|it| it.widen_bounds(wall_millis).get_millis_range());
        let accuracy = match state.is_synchronized {
            true => ClockAccuracy::from_bounds(unix_millis, range, state.is_wall_clock),
            false => ClockAccuracy::Unsynchronized,
        };
        // Two samples that lack a suspension make the median too early.
        let suspensions = state.list_values(0, |it| it.get_suspended_millis(wall_millis));
        let suspended_millis = suspensions[suspensions.len() - 2];
        ClockReading::new(unix_millis, accuracy, suspended_millis)
    }

    /// Returns the estimate of the groups' median, even if one group confirms `wall_millis`.
    pub fn estimate_median_millis(&self, wall_millis: u64) -> u64 {
        self.state.borrow().estimate_median(wall_millis)
    }

    /// Returns the width of the bounds on the time of `group`.
    pub fn get_uncertainty_millis(&self, group: GroupId) -> u64 {
        let range = self.state.borrow().samples[group].map(|it| it.clock.bounds.get_millis_range());
        range.map_or(u64::MAX, |[min, max]| max - min)
    }

    /// Returns the instant at which consortium time reaches `unix_millis`. Unlike the present
    /// instant plus the remaining milliseconds, it does not depend on when it is called.
    pub fn convert_to_instant(&self, unix_millis: u64) -> Instant {
        self.origin + Duration::from_millis(unix_millis.saturating_sub(self.get_origin_millis()))
    }

    /// Returns the times before and after the last step of over `MAX_CORRECTION_MILLIS`. The
    /// synchronization is no step, because nothing is derived from the time before it.
    pub fn get_last_step(&self) -> Option<[u64; 2]> {
        self.state.borrow().last_step
    }

    /// Returns whether enough groups have reported their time to outvote the wall clock.
    pub fn is_synchronized(&self) -> bool {
        self.state.borrow().is_synchronized
    }

    pub async fn wait_until_synchronized(&self) {
        let mut states = self.state.subscribe();
        while !self.is_synchronized() {
            // The sender lives as long as `self`.
            let _ = states.changed().await;
        }
    }

    /// Records that `group` has just answered a request from `sent_at` with a time within
    /// `millis_range`. `wall_millis` is the present time of the wall clock.
    pub fn add_sample(
        &self,
        group: GroupId,
        millis_range: [u64; 2],
        sent_at: LocalTime,
        wall_millis: u64,
    ) {
        self.state.send_if_modified(|state| {
            let uptime_millis = self.origin.elapsed().as_millis() as u64;
            let previous_millis = state.origin_millis.saturating_add(uptime_millis);
            let (previous, was_synchronized) = (state.samples[group], state.is_synchronized);
            let previous = previous.map(|sample| sample.clock);
            let clock = ClockSample::from_response(previous, millis_range, sent_at, wall_millis);
            state.samples[group] = Some(Sample { clock, received_at: Instant::now() });
            let has_agreement = state.has_agreeing_groups();
            let min_sample_count = if self.origin.elapsed() < TIE_TIMEOUT { 3 } else { 2 };
            state.is_synchronized |=
                has_agreement || state.iter_samples().count() >= min_sample_count;

            let mut millis = state.estimate_median(wall_millis);
            state.is_wall_clock = millis == wall_millis;
            // A wall clock that was outvoted causes no later step, even if a faulty group guesses it.
            let is_followed = match previous {
                None => !has_agreement,
                Some(_) => {
                    previous_millis.abs_diff(wall_millis)
                        <= WALL_TOLERANCE_MILLIS + MAX_TIME_ERROR_MILLIS
                }
            };
            if is_followed && state.confirms_wall_clock(wall_millis) {
                // A move towards a distant median would misdate records even if the wall clock is right.
                let is_near = millis.abs_diff(wall_millis) <= MAX_CORRECTION_MILLIS;
                let limit = if is_near { WALL_TOLERANCE_MILLIS } else { 0 };
                millis = millis
                    .clamp(wall_millis.saturating_sub(limit), wall_millis.saturating_add(limit));
            }
            if was_synchronized && millis.abs_diff(previous_millis) > MAX_CORRECTION_MILLIS {
                state.last_step = Some([previous_millis, millis]);
            }
            // One millisecond is the rounding of the two clocks.
            let has_moved = millis.abs_diff(previous_millis) > 1;
            if has_moved {
                state.origin_millis = millis.saturating_sub(uptime_millis);
            }
            previous.is_none() || has_moved || state.is_synchronized != was_synchronized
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

    /// Adds a response that took no time.
    fn add_response(clock: &ConsortiumClock, group: GroupId, range: [u64; 2], wall_millis: u64) {
        clock.add_sample(group, range, LocalTime::new(wall_millis), wall_millis);
    }

    #[tokio::test(start_paused = true)]
    async fn two_groups_outvote_a_wrong_wall_clock() {
        let clock = ConsortiumClock::new(NOW_MILLIS + HOUR_MILLIS);
        add_response(&clock, GroupId::A, [NOW_MILLIS; 2], NOW_MILLIS + HOUR_MILLIS);
        assert!(!clock.is_synchronized());
        add_response(&clock, GroupId::B, [NOW_MILLIS; 2], NOW_MILLIS + HOUR_MILLIS);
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
            add_response(&clock, GroupId::C, [false_millis; 2], NOW_MILLIS);
            assert_eq!(clock.get_unix_millis(), NOW_MILLIS);
            for group in [GroupId::A, GroupId::B] {
                add_response(&clock, group, [NOW_MILLIS; 2], NOW_MILLIS);
                assert_eq!(clock.get_unix_millis(), NOW_MILLIS, "false_millis={false_millis}");
            }
        }
    }

    #[tokio::test(start_paused = true)]
    async fn any_one_of_four_groups_may_lie_or_be_down() {
        let wall_millis = NOW_MILLIS + HOUR_MILLIS;
        for false_millis in [None, Some(0), Some(wall_millis), Some(u64::MAX)] {
            for faulty_group in GroupSet::FOUR {
                let clock = ConsortiumClock::new(wall_millis);
                for group in GroupSet::FOUR {
                    let millis =
                        if group == faulty_group { false_millis } else { Some(NOW_MILLIS) };
                    millis
                        .into_iter()
                        .for_each(|it| add_response(&clock, group, [it; 2], wall_millis));
                }
                let ClockReading { unix_millis, accuracy, .. } = clock.take_reading(wall_millis);
                assert_eq!(
                    (unix_millis, accuracy),
                    (NOW_MILLIS, ClockAccuracy::Accurate),
                    "faulty_group={faulty_group}, false_millis={false_millis:?}"
                );
            }
        }
    }

    #[tokio::test(start_paused = true)]
    async fn lying_group_cannot_return_the_time_to_an_outvoted_wall_clock() {
        let wall_millis = NOW_MILLIS - 5000;
        let clock = ConsortiumClock::new(wall_millis);
        for group in GroupSet::THREE {
            add_response(&clock, group, [NOW_MILLIS; 2], wall_millis);
        }
        add_response(&clock, GroupId::C, [wall_millis; 2], wall_millis);
        assert_eq!(clock.get_unix_millis(), NOW_MILLIS);
    }

    #[tokio::test(start_paused = true)]
    async fn silent_group_does_not_keep_a_suspended_host_on_its_old_time() {
        let clock = ConsortiumClock::new(NOW_MILLIS);
        for group in GroupSet::THREE {
            add_response(&clock, group, [NOW_MILLIS; 2], NOW_MILLIS);
        }
        tokio::time::advance(CONFIRMATION_LIFETIME).await;
        let wall_millis = clock.get_unix_millis();
        for group in [GroupId::A, GroupId::B] {
            add_response(&clock, group, [wall_millis + HOUR_MILLIS; 2], wall_millis);
        }
        assert_eq!(clock.get_unix_millis(), wall_millis + HOUR_MILLIS);
    }

    #[tokio::test(start_paused = true)]
    async fn delayed_response_does_not_replace_a_recent_sample() {
        let clock = ConsortiumClock::new(0);
        let sent_at = LocalTime::new(0);
        GroupSet::THREE
            .iter()
            .for_each(|&group| clock.add_sample(group, [NOW_MILLIS; 2], sent_at, 0));
        tokio::time::advance(Duration::from_secs(30)).await;
        GroupSet::THREE
            .iter()
            .for_each(|&group| clock.add_sample(group, [NOW_MILLIS; 2], sent_at, 0));
        assert_eq!(clock.get_unix_millis(), NOW_MILLIS + 30_000);
    }

    /// Returns a clock to which every group has answered at once, with `response_delay_millis`.
    async fn synchronize_clock(wall_error: i64, response_delay_millis: u64) -> ConsortiumClock {
        let wall_millis = NOW_MILLIS.strict_add_signed(wall_error);
        let (clock, sent_at) = (ConsortiumClock::new(wall_millis), LocalTime::new(wall_millis));
        assert_eq!(clock.take_reading(wall_millis).accuracy, ClockAccuracy::Unsynchronized);
        tokio::time::advance(Duration::from_millis(response_delay_millis)).await;
        for group in GroupSet::THREE {
            clock.add_sample(group, [NOW_MILLIS; 2], sent_at, wall_millis + response_delay_millis);
        }
        clock
    }

    #[tokio::test(start_paused = true)]
    async fn delayed_responses_move_no_right_wall_clock_and_no_time_unmarked() {
        use ClockAccuracy::*;
        for (wall_error, delay_millis, expected) in [
            (0, 40, (0, Accurate)),
            (0, 400, (0, Accurate)),
            (0, 600, (0, Uncertain)),
            (-550, 600, (550, Uncertain)),
            (3_600_000, 40, (20, Accurate)),
            (3_600_000, 400, (200, Uncertain)),
        ] {
            let clock = synchronize_clock(wall_error, delay_millis).await;
            let wall_millis = (NOW_MILLIS + delay_millis).strict_add_signed(wall_error);
            let ClockReading { unix_millis, accuracy, .. } = clock.take_reading(wall_millis);
            let actual = (unix_millis.abs_diff(NOW_MILLIS + delay_millis), accuracy);
            assert_eq!(actual, expected, "wall_error={wall_error} delay_millis={delay_millis}");
            assert_eq!(clock.get_last_step(), None);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn time_is_stale_until_two_groups_tell_a_suspension_from_a_step_of_the_wall_clock() {
        for wall_millis in [101, 400, 2000, HOUR_MILLIS].map(|millis| NOW_MILLIS + millis) {
            for true_millis in [wall_millis, NOW_MILLIS] {
                let (clock, sent_at) = (synchronize_clock(0, 0).await, LocalTime::new(NOW_MILLIS));
                let accuracy = ClockAccuracy::Uncertain;
                let stale = ClockReading { unix_millis: NOW_MILLIS, accuracy, is_stale: true };
                for group in GroupSet::THREE {
                    assert_eq!(clock.take_reading(wall_millis), stale);
                    // This response has waited in the socket during the suspension.
                    clock.add_sample(group, [NOW_MILLIS; 2], sent_at, wall_millis);
                }
                for group in [GroupId::A, GroupId::B] {
                    assert_eq!(clock.take_reading(wall_millis), stale);
                    add_response(&clock, group, [true_millis; 2], wall_millis);
                }
                assert_eq!(clock.take_reading(wall_millis), true_millis.into());
            }
        }
    }

    #[tokio::test(start_paused = true)]
    async fn lying_group_does_not_confirm_the_time_from_before_a_suspension() {
        let (clock, wall_millis) = (synchronize_clock(0, 0).await, NOW_MILLIS + 300);
        add_response(&clock, GroupId::A, [wall_millis; 2], wall_millis);
        add_response(&clock, GroupId::B, [NOW_MILLIS; 2], wall_millis);
        assert_eq!(clock.take_reading(wall_millis).accuracy, ClockAccuracy::Uncertain);
    }

    #[tokio::test(start_paused = true)]
    async fn small_or_backward_step_of_the_wall_clock_leaves_the_time_accurate() {
        let (clock, now_millis) = (synchronize_clock(0, 20).await, NOW_MILLIS + 20);
        for wall_millis in [now_millis + 1, now_millis + 100, now_millis - HOUR_MILLIS] {
            assert_eq!(clock.take_reading(wall_millis), now_millis.into());
        }
    }

    #[tokio::test(start_paused = true)]
    async fn nodes_with_wide_bounds_do_not_move_the_time() {
        let clock = synchronize_clock(60_000, 0).await;
        for group in GroupSet::THREE {
            let range = [NOW_MILLIS - 400, NOW_MILLIS];
            add_response(&clock, group, range, NOW_MILLIS + 60_000);
        }
        assert_eq!(clock.take_reading(NOW_MILLIS + 60_000), NOW_MILLIS.into());
    }

    #[tokio::test(start_paused = true)]
    async fn group_that_confirms_a_wrong_wall_clock_moves_no_time_unmarked() {
        for wall_millis in [NOW_MILLIS - 550, NOW_MILLIS + 1000] {
            let clock = synchronize_clock(wall_millis as i64 - NOW_MILLIS as i64, 0).await;
            assert_eq!(clock.take_reading(wall_millis), NOW_MILLIS.into());
            add_response(&clock, GroupId::C, [wall_millis; 2], wall_millis);
            assert_eq!(clock.take_reading(wall_millis), NOW_MILLIS.into());
        }
    }

    #[tokio::test(start_paused = true)]
    async fn two_groups_outvote_a_wall_clock_that_is_as_wrong_as_the_third() {
        for wall_error in [-3_600_000, -700, 3000, 3_600_000] {
            for wrong_group in GroupSet::THREE {
                let wall_millis = NOW_MILLIS.strict_add_signed(wall_error);
                let clock = ConsortiumClock::new(wall_millis);
                for group in GroupSet::THREE.repeat(2) {
                    let millis = if group == wrong_group { wall_millis } else { NOW_MILLIS };
                    add_response(&clock, group, [millis; 2], wall_millis);
                    let actual = clock.is_synchronized().then(|| clock.take_reading(wall_millis));
                    assert!(
                        actual.is_none_or(|it| it == NOW_MILLIS.into()),
                        "wall_error={wall_error} wrong_group={wrong_group}: {actual:?}"
                    );
                }
                assert!(clock.is_synchronized() && clock.get_last_step().is_none());
            }
        }
    }

    #[tokio::test(start_paused = true)]
    async fn two_distant_groups_make_a_confirmed_wall_clock_uncertain_but_do_not_move_it() {
        for error_millis in [-3_600_000, -2000, 2000, 3_600_000] {
            let clock = synchronize_clock(0, 0).await;
            for group in [GroupId::A, GroupId::C] {
                let millis = NOW_MILLIS.strict_add_signed(error_millis);
                add_response(&clock, group, [millis; 2], NOW_MILLIS);
            }
            let expected = ClockReading::new(NOW_MILLIS, ClockAccuracy::Uncertain, 0);
            assert_eq!(clock.take_reading(NOW_MILLIS), expected, "error_millis={error_millis}");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn wall_clock_decides_between_two_groups_if_the_third_stays_silent() {
        let clock = ConsortiumClock::new(NOW_MILLIS);
        add_response(&clock, GroupId::A, [NOW_MILLIS + HOUR_MILLIS; 2], NOW_MILLIS);
        tokio::time::advance(TIE_TIMEOUT).await;
        let unix_millis = clock.get_unix_millis();
        add_response(&clock, GroupId::B, [unix_millis; 2], unix_millis);
        let expected = ClockReading::new(unix_millis, ClockAccuracy::Uncertain, 0);
        assert_eq!(clock.take_reading(unix_millis), expected);
    }
}
