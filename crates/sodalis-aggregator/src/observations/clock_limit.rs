//! Keeps a leader from acting on epochs that cannot have closed.
//!
//! Seals and votes are permanent. If most of one group's clocks jumped ahead even for a moment, as
//! they do when they share a bad time server, the group would otherwise abort every epoch up to the
//! false time. One group alone finalizes nothing, so waiting for a second one costs no progress.
//! Two groups may share that server too, so a large step is also checked on the monotonic clock.
//!
//! A starting voter has no such check, so the gateways' clocks decide unless two other groups confirm
//! its time.
//!
//! A voter whose clock is far behind two other groups takes the earlier of their times, which one
//! faulty group cannot advance. Its group would otherwise seal too late, and fail every epoch.

use std::time::Duration;

use parking_lot::Mutex;
use sodalis_protocol::config::ClockKind;
use sodalis_protocol::{Consortium, Epoch, GroupId, PerGroup};
use tokio::time::Instant;

/// The number of other groups that must confirm a large step, whether there are three or four groups.
const CONFIRMING_GROUP_COUNT: usize = 2;

/// Covers the transit time of a sample and ordinary skew, so that neither delays a seal.
const MAX_LEAD_MILLIS: u64 = 1_000;

/// Three groups must confirm a large step for this long. It is real after a machine's suspension,
/// or if the clocks were behind.
const STEP_CONFIRMATION_DURATION: Duration = Duration::from_secs(60);

/// A time in Unix milliseconds, which advances with the monotonic clock.
#[derive(Clone, Copy)]
struct Sample(u64, Instant);

impl Sample {
    fn get_millis(self) -> u64 {
        self.0.saturating_add(self.1.elapsed().as_millis() as u64)
    }
}

#[derive(Default)]
pub struct ClockLimit(Mutex<ClockState>);

#[derive(Default)]
struct ClockState {
    /// The time that each other group last reported.
    samples: PerGroup<Option<Sample>>,
    /// Whether a missing sample means that its group did not answer.
    has_polled: bool,
    /// The last time that was plausible.
    accepted: Option<Sample>,
    /// Since when three groups have been far ahead of `accepted`.
    confirmation_time: Option<Instant>,
}

impl ClockState {
    /// Returns the other groups' times in ascending order.
    fn list_other_millis(&self) -> Vec<u64> {
        let mut times =
            Vec::from_iter(self.samples.iter_values().flatten().map(|it| it.get_millis()));
        times.sort_unstable();
        times
    }

    /// A step of at most `max_step_millis`, the vote deadline, fails no epoch that has not closed.
    /// `final_millis` is the close of the last final epoch, or 0, and `close_millis` that of the next.
    /// `have_gateways_passed` is [`StallReports::have_clocks_passed`].
    fn limit_millis(
        &mut self,
        own_millis: u64,
        [final_millis, close_millis]: [u64; 2],
        max_step_millis: u64,
        have_gateways_passed: impl Fn(u64) -> bool,
    ) -> u64 {
        let others = self.list_other_millis();
        let Some(other_millis) = others.get(1).or(others.first()) else { return 0 };
        let millis = own_millis.min(other_millis.saturating_add(MAX_LEAD_MILLIS));
        let is_small_step = |earlier: u64| millis <= earlier.saturating_add(max_step_millis);
        // The ledger proves such a time wrong, so it disputes nothing.
        let is_refuted = |other: u64| other.saturating_add(max_step_millis) < final_millis;
        let confirmations = others.iter().filter(|&&it| is_small_step(it) || is_refuted(it));
        let is_confirmed = confirmations.count() >= CONFIRMING_GROUP_COUNT;
        let expected_millis = self.accepted.map(Sample::get_millis);
        self.confirmation_time =
            is_confirmed.then(|| self.confirmation_time.unwrap_or_else(Instant::now));
        let is_plausible_at_start = || {
            self.has_polled
                && (is_confirmed || have_gateways_passed(millis.saturating_sub(max_step_millis)))
        };
        let is_plausible = is_small_step(close_millis)
            || expected_millis.map_or_else(is_plausible_at_start, is_small_step)
            || self.confirmation_time.is_some_and(|it| it.elapsed() > STEP_CONFIRMATION_DURATION);
        if !is_plausible {
            return expected_millis.unwrap_or(0);
        }
        self.confirmation_time = None;
        // After a large step back, the return to the right time must not count as a step. Nor must it
        // after a start at which only a group whose clocks are behind has answered.
        let is_capped = others.len() == 1 && millis < own_millis;
        if expected_millis.map_or(!is_capped, |it| it <= millis.saturating_add(max_step_millis)) {
            self.accepted = Some(Sample(millis, Instant::now()));
        }
        millis
    }
}

impl ClockLimit {
    /// Returns `own_millis`, or less if it is ahead of two other groups or of the elapsed time.
    /// `next_epoch` is the first epoch that is not final.
    pub fn limit_millis(&self, own_millis: u64, next_epoch: Epoch, consortium: &Consortium) -> u64 {
        let timing = consortium.get_configuration(next_epoch).timing;
        if timing.clock == ClockKind::Logical {
            return own_millis;
        }
        let has_entry = next_epoch > consortium.get_genesis().next_epoch;
        let final_millis = if has_entry { timing.get_start_millis(next_epoch) } else { 0 };
        self.0.lock().limit_millis(
            own_millis,
            [final_millis, timing.get_close_millis(next_epoch)],
            timing.vote_deadline_ms,
            |_| false,
        )
    }

    /// Returns the time of each other group that has ever answered.
    pub fn list_other_millis(&self) -> Vec<u64> {
        self.0.lock().list_other_millis()
    }

    /// Returns the latest time that two other groups have reached, and the earliest that two have not
    /// passed. If three other groups have answered, both are their median.
    pub fn find_other_millis(&self) -> Option<[u64; 2]> {
        let others = self.list_other_millis();
        Some([*others.iter().nth_back(1)?, *others.get(1)?])
    }

    /// Returns what a voter adds to `own_millis` of its wall clock. It is 0 for ordinary skew, and if
    /// neither the ledger nor the elapsed time supports the other groups' time.
    pub fn compute_lag_millis(
        &self,
        own_millis: u64,
        next_epoch: Epoch,
        consortium: &Consortium,
    ) -> u64 {
        let timing = consortium.get_configuration(next_epoch).timing;
        let accepted_millis = self.0.lock().accepted.map_or(0, Sample::get_millis);
        let expected_millis = timing.get_close_millis(next_epoch).max(accepted_millis);
        match self.find_other_millis() {
            Some([millis, _])
                if millis > own_millis.saturating_add(MAX_LEAD_MILLIS)
                    && millis <= expected_millis.saturating_add(timing.vote_deadline_ms) =>
            {
                millis - own_millis
            }
            _ => 0,
        }
    }

    pub fn add_sample(&self, group: GroupId, unix_millis: u64) {
        self.0.lock().samples[group] = Some(Sample(unix_millis, Instant::now()));
    }

    pub fn find_sample_age(&self, group: GroupId) -> Option<Duration> {
        self.0.lock().samples[group].map(|Sample(_, time)| time.elapsed())
    }

    /// Records that every other group has had the time to answer.
    pub fn finish_poll(&self) {
        let mut state = self.0.lock();
        state.has_polled = !state.list_other_millis().is_empty();
    }
}

#[cfg(test)]
mod tests {
    use sodalis_protocol::GroupSet;
    use tokio::time::sleep;

    use super::*;

    const DAY_MILLIS: u64 = 86_400_000;
    const START_MILLIS: u64 = 100 * DAY_MILLIS;

    /// Group a and the others have clocks with `offsets` for `seconds`, while the ledger is stopped.
    /// Returns by how much group a's limited time is then ahead.
    async fn run_clocks<const COUNT: usize>(
        (state, start_time): &mut (ClockState, Instant),
        (own_offset, offsets): (i64, [Option<i64>; COUNT]),
        seconds: u64,
    ) -> i64 {
        let mut lead_millis = 0;
        for _ in 0..seconds {
            sleep(Duration::from_secs(1)).await;
            let true_millis = Sample(START_MILLIS, *start_time).get_millis();
            for (group, offset) in GroupSet::FOUR.without(GroupId::A).into_iter().zip(offsets) {
                let create_sample = |it| Sample(true_millis.strict_add_signed(it), Instant::now());
                state.samples[group] = offset.map(create_sample).or(state.samples[group]);
            }
            state.has_polled = true;
            let own_millis = true_millis.strict_add_signed(own_offset);
            lead_millis = state.limit_millis(
                own_millis,
                [START_MILLIS - 10_000, START_MILLIS],
                20_000,
                |_| false,
            ) as i64
                - true_millis as i64;
        }
        lead_millis
    }

    const DAY: i64 = DAY_MILLIS as i64;
    const CORRECT: (i64, [Option<i64>; 2]) = (0, [Some(0); 2]);

    #[tokio::test(start_paused = true)]
    async fn step_of_two_groups_is_never_accepted() {
        for third_offset in [Some(0), None] {
            let mut clocks = (ClockState::default(), Instant::now());
            assert_eq!(run_clocks(&mut clocks, CORRECT, 1).await, 0);
            assert_eq!(run_clocks(&mut clocks, (DAY, [Some(DAY), third_offset]), 600).await, 0);
            assert_eq!(run_clocks(&mut clocks, CORRECT, 1).await, 0);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn step_of_three_groups_is_accepted_after_a_minute() {
        let mut clocks = (ClockState::default(), Instant::now());
        run_clocks(&mut clocks, CORRECT, 100).await;
        assert_eq!(run_clocks(&mut clocks, (DAY, [Some(DAY); 2]), 60).await, 0);
        assert_eq!(run_clocks(&mut clocks, (DAY, [Some(DAY); 2]), 2).await, DAY);
    }

    #[tokio::test(start_paused = true)]
    async fn three_of_four_groups_decide_whatever_the_fourth_reports() {
        for fourth in [None, Some(0), Some(-DAY), Some(2 * DAY)] {
            let mut clocks = (ClockState::default(), Instant::now());
            sleep(Duration::from_secs(600)).await;
            assert_eq!(run_clocks(&mut clocks, (0, [Some(0), Some(0), fourth]), 1).await, 0);
            assert_eq!(
                run_clocks(&mut clocks, (9_000, [Some(0), Some(0), fourth]), 1).await,
                1_000
            );
            assert_eq!(
                run_clocks(&mut clocks, (DAY, [Some(DAY), Some(DAY), fourth]), 62).await,
                DAY
            );
        }
    }

    #[tokio::test(start_paused = true)]
    async fn node_that_starts_with_a_disputed_time_waits() {
        let mut clocks = (ClockState::default(), Instant::now());
        assert!(run_clocks(&mut clocks, (DAY, [Some(DAY), Some(0)]), 100).await < 0);
        assert_eq!(run_clocks(&mut clocks, CORRECT, 1).await, 0);
    }

    #[tokio::test(start_paused = true)]
    async fn time_before_the_last_final_epoch_disputes_nothing() {
        let mut clocks = (ClockState::default(), Instant::now());
        sleep(Duration::from_secs(60)).await;
        assert_eq!(run_clocks(&mut clocks, (0, [Some(0), Some(-DAY)]), 1).await, 0);
    }

    #[tokio::test(start_paused = true)]
    async fn return_from_a_step_back_is_accepted_at_once() {
        let mut clocks = (ClockState::default(), Instant::now());
        run_clocks(&mut clocks, CORRECT, 100).await;
        assert_eq!(run_clocks(&mut clocks, (-DAY, [Some(0); 2]), 10).await, -DAY);
        assert_eq!(run_clocks(&mut clocks, CORRECT, 1).await, 0);
    }
}
