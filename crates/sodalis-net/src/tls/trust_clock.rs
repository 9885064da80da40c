//! The time at which certificates and authorities are judged.
//!
//! After a step, the wall clock disagrees with its own earlier time, continued by the monotonic
//! clock. Either can be right: the step may be a correction, or the end of a suspension. The later
//! one revives nothing, so it holds until two groups report an earlier time. They only choose a
//! time between the two, so no report affects a process whose clock has not stepped.

use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rustls::pki_types::UnixTime;
use sodalis_base::{Party, PerGroup};
use sodalis_host::get_unix_millis;

/// Times that differ by at most this agree. It covers ordinary skew and a round trip.
const TOLERANCE_MILLIS: u64 = 10_000;
const STEP_CHECK_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Debug)]
pub struct TrustClock {
    origin: Instant,
    state: Mutex<ClockState>,
}

/// Each time is the Unix time that its clock implies for [`TrustClock::origin`], so only a step
/// changes it.
#[derive(Debug)]
struct ClockState {
    /// The wall clock at the start, or when two groups last agreed with it.
    accepted_millis: u64,
    /// Whether a peer's certificate had expired by `accepted_millis` before two groups confirmed it.
    /// A start with a clock that is ahead can so prevent the reports that would refute it.
    is_disputed: bool,
    samples: PerGroup<Option<Sample>>,
}

#[derive(Clone, Copy, Debug)]
struct Sample {
    remote_millis: u64,
    /// The wall clock before the request. The sample says nothing about a later step.
    wall_millis: u64,
}

fn is_within_tolerance(first_millis: u64, second_millis: u64) -> bool {
    first_millis.abs_diff(second_millis) <= TOLERANCE_MILLIS
}

impl ClockState {
    fn select_millis(&mut self, wall_millis: u64) -> u64 {
        let mut reports = Vec::from_iter(self.samples.iter_values().map(|sample| {
            sample
                .filter(|sample| is_within_tolerance(sample.wall_millis, wall_millis))
                .map_or(u64::MAX, |sample| sample.remote_millis)
        }));
        if reports.iter().filter(|millis| is_within_tolerance(**millis, wall_millis)).count() >= 2 {
            (self.accepted_millis, self.is_disputed) = (wall_millis, false);
        }
        reports.sort_unstable();
        if self.is_disputed && reports[1] == u64::MAX {
            return wall_millis;
        }
        reports[1]
            .clamp(self.accepted_millis.min(wall_millis), self.accepted_millis.max(wall_millis))
    }
}

impl Default for TrustClock {
    fn default() -> Self {
        let state = ClockState {
            accepted_millis: get_unix_millis(),
            is_disputed: false,
            samples: PerGroup::default(),
        };
        Self { origin: Instant::now(), state: Mutex::new(state) }
    }
}

impl TrustClock {
    pub fn get_unix_millis(&self) -> u64 {
        let (wall_millis, uptime_millis) = self.read_clocks();
        self.state.lock().select_millis(wall_millis) + uptime_millis
    }

    pub(super) fn get_unix_time(&self) -> UnixTime {
        UnixTime::since_unix_epoch(Duration::from_millis(self.get_unix_millis()))
    }

    /// Records that `party` answered `remote_millis` to a request from `sent_at`, when the wall
    /// clock was at `wall_millis`. A member is a collector's own gateway, which reports for all groups.
    pub fn add_sample(
        &self,
        party: &Party,
        remote_millis: u64,
        sent_at: Instant,
        wall_millis: u64,
    ) {
        let uptime_millis = sent_at.saturating_duration_since(self.origin).as_millis() as u64;
        let [remote_millis, wall_millis] =
            [remote_millis, wall_millis].map(|millis| millis.saturating_sub(uptime_millis));
        let mut state = self.state.lock();
        for group in state.samples.get_groups() {
            if matches!(party, Party::Member(_)) || *party == Party::Group(group) {
                state.samples[group] = Some(Sample { remote_millis, wall_millis });
            }
        }
    }

    /// Records that a peer's certificate has expired by [`Self::get_unix_time`].
    pub(super) fn record_peer_expiry(&self) {
        let (wall_millis, _) = self.read_clocks();
        let mut state = self.state.lock();
        state.is_disputed |= is_within_tolerance(state.accepted_millis, wall_millis);
        // Clears the flag if two groups agree with the wall clock.
        state.select_millis(wall_millis);
    }

    /// Returns once the wall clock has made a step that two groups have not confirmed.
    pub async fn wait_for_step(&self) {
        while is_within_tolerance(self.read_clocks().0, self.state.lock().accepted_millis) {
            tokio::time::sleep(STEP_CHECK_INTERVAL).await;
        }
    }

    /// Returns the wall clock's time for `origin`, and the milliseconds since then.
    fn read_clocks(&self) -> (u64, u64) {
        let uptime_millis = self.origin.elapsed().as_millis() as u64;
        (get_unix_millis().saturating_sub(uptime_millis), uptime_millis)
    }
}

#[cfg(test)]
mod tests {
    use sodalis_base::GroupSet;

    use super::*;

    const DAY_MILLIS: i64 = 86_400_000;

    impl TrustClock {
        /// Acts as if the wall clock had just stepped by `days` to its present time.
        pub(in crate::tls) fn simulate_step(&self, days: i64) {
            self.state.lock().accepted_millis =
                self.read_clocks().0.strict_add_signed(-days * DAY_MILLIS);
        }

        /// `party` reports a time that is `days` from the wall clock.
        pub(in crate::tls) fn report_offset(&self, party: &Party, days: i64) {
            let (sent_at, wall_millis) = (Instant::now(), get_unix_millis());
            self.add_sample(
                party,
                wall_millis.strict_add_signed(days * DAY_MILLIS),
                sent_at,
                wall_millis,
            );
        }

        fn get_offset_days(&self) -> i64 {
            let millis = self.get_unix_millis() as i64 - get_unix_millis() as i64;
            (millis + DAY_MILLIS / 2).div_euclid(DAY_MILLIS)
        }
    }

    #[test]
    fn two_groups_choose_between_the_times_before_and_after_a_step() {
        for (step_days, reports, expected_days) in [
            (0, &[-900, -900, -900][..], 0),
            (0, &[900, 900, 900], 0),
            (-3, &[], 3),
            (-3, &[0], 3),
            (-3, &[0, 3, 3], 3),
            (-3, &[900, 900], 3),
            (-3, &[0, 0, 3], 0),
            (-3, &[0, 3, 3, 3], 3),
            (-3, &[3, 3, 0, 0], 0),
            (800, &[0, 0, 0, -800], 0),
            (800, &[], 0),
            (800, &[-800], 0),
            (800, &[-800, 0], 0),
            (800, &[-800, -800], -800),
            (800, &[-900, -900, 0], -800),
        ] {
            let clock = TrustClock::default();
            clock.simulate_step(step_days);
            for (group, days) in GroupSet::FOUR.into_iter().zip(reports) {
                clock.report_offset(&Party::Group(group), *days);
            }
            assert_eq!(clock.get_offset_days(), expected_days, "{step_days}, {reports:?}");
        }
    }

    #[test]
    fn response_to_a_request_from_before_a_suspension_does_not_refute_it() {
        let (clock, gateway) = (TrustClock::default(), Party::Member("member".parse().unwrap()));
        clock.simulate_step(800);
        let old_millis = get_unix_millis().strict_add_signed(-800 * DAY_MILLIS);
        clock.add_sample(&gateway, old_millis, Instant::now(), old_millis);
        assert_eq!(clock.get_offset_days(), 0);
        clock.report_offset(&gateway, -800);
        assert_eq!(clock.get_offset_days(), -800);
    }

    #[test]
    fn expired_peer_disputes_only_an_unconfirmed_time_from_before_the_step() {
        for (report_count, is_before_step, expected_days) in
            [(0, true, 0), (1, true, 0), (2, true, 30), (0, false, 30)]
        {
            let clock = TrustClock::default();
            for group in &GroupSet::THREE[..report_count] {
                clock.report_offset(&Party::Group(*group), 0);
            }
            if is_before_step {
                clock.record_peer_expiry();
            }
            // A real step outdates them.
            clock.state.lock().samples = PerGroup::default();
            clock.simulate_step(-30);
            clock.record_peer_expiry();
            assert_eq!(clock.get_offset_days(), expected_days, "{report_count}, {is_before_step}");
        }
    }

    #[test]
    fn confirmed_step_is_not_undone_by_later_reports() {
        let clock = TrustClock::default();
        clock.simulate_step(800);
        for days in [0, -800] {
            for group in GroupSet::THREE {
                clock.report_offset(&Party::Group(group), days);
            }
            assert_eq!(clock.get_offset_days(), 0);
        }
    }
}
