//! Keeps a leader from acting on epochs that cannot have closed.
//!
//! Seals and votes are permanent. If most of one group's clocks jumped ahead even for a moment, as
//! they do when they share a bad time server, the group would otherwise abort every epoch up to the
//! false time. One group alone finalizes nothing, so waiting for a second one costs no progress.
//! Two groups may share that server too, so a large step is also checked on the monotonic clock.
//!
//! A starting voter has no such check, so the gateways' clocks decide unless both other groups confirm its time.
//!
//! A voter whose clock is far behind both other groups takes the earlier of their times, which one
//! faulty group cannot advance. Its group would otherwise seal too late, and fail every epoch.

use std::time::Duration;

use futures::future::join_all;
use parking_lot::Mutex;
use sodalis_net::timeouts::{CLOCK_POLL_INTERVAL, IDLE_CLOCK_POLL_INTERVAL};
use sodalis_protocol::config::ClockKind;
use sodalis_protocol::member_api::GetGroupStatus;
use sodalis_protocol::{GroupId, GroupSet, PerGroup, Triple};
use tokio::time::{Instant, sleep};

use super::statements::list_voters;
use crate::context::NodeContext;

/// Covers the transit time of a sample and ordinary skew, so that neither delays a seal.
const MAX_LEAD_MILLIS: u64 = 1_000;

/// All three groups must confirm a large step for this long. It is real after a machine's suspension,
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
    /// Since when all groups have been far ahead of `accepted`.
    confirmation_time: Option<Instant>,
}

impl ClockState {
    /// A step of at most `max_step_millis`, the vote deadline, fails no epoch that has not closed.
    /// `final_millis` is the close of the last final epoch, or 0, and `close_millis` that of the next.
    /// `have_gateways_passed` is [`super::stall_reports::StallReports::have_clocks_passed`].
    fn limit_millis(
        &mut self,
        own_millis: u64,
        [final_millis, close_millis]: [u64; 2],
        max_step_millis: u64,
        have_gateways_passed: impl Fn(u64) -> bool,
    ) -> u64 {
        let others = self.samples.iter_by_group().filter_map(|(_, it)| Some((*it)?.get_millis()));
        let others = Vec::from_iter(others);
        let Some(latest_millis) = others.iter().max() else { return 0 };
        let millis = own_millis.min(latest_millis.saturating_add(MAX_LEAD_MILLIS));
        let is_small_step = |earlier: u64| millis <= earlier.saturating_add(max_step_millis);
        // The ledger proves such a time wrong, so it disputes nothing.
        let is_refuted = |other: u64| other.saturating_add(max_step_millis) < final_millis;
        let is_confirmed = others.len() == 2
            && others.iter().all(|&other| is_small_step(other) || is_refuted(other));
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
    /// Returns `own_millis`, or less if it is ahead of both other groups or of the elapsed time.
    pub fn limit_millis(&self, context: &NodeContext, own_millis: u64) -> u64 {
        let epoch = context.replica.get_state().get_head().next_epoch;
        let timing = context.get_consortium().get_configuration(epoch).timing;
        if timing.clock == ClockKind::Logical {
            return own_millis;
        }
        let has_entry = epoch > context.get_consortium().get_genesis().next_epoch;
        let final_millis = if has_entry { timing.get_start_millis(epoch) } else { 0 };
        self.0.lock().limit_millis(
            own_millis,
            [final_millis, timing.get_close_millis(epoch)],
            timing.vote_deadline_ms,
            |millis| {
                let consortium = context.get_consortium();
                let configuration = consortium.get_configuration(consortium.get_epoch_at(millis));
                context.probes.stall_reports.have_clocks_passed(configuration, millis)
            },
        )
    }

    /// Returns the earlier and the later of the other groups' times, once both have answered.
    pub fn find_other_millis(&self, own_group: GroupId) -> Option<[u64; 2]> {
        let samples = self.0.lock().samples;
        let [first, second] =
            Triple::ABC.get_peers(own_group).map(|it| samples[it].map(Sample::get_millis));
        Some([first?.min(second?), first?.max(second?)])
    }

    /// Returns what a voter adds to `own_millis` of its wall clock. It is 0 for ordinary skew, and if
    /// neither the ledger nor the elapsed time bears out the other groups' time.
    pub fn compute_lag_millis(&self, context: &NodeContext, own_millis: u64) -> u64 {
        let epoch = context.replica.get_state().get_head().next_epoch;
        let timing = context.get_consortium().get_configuration(epoch).timing;
        let accepted_millis = self.0.lock().accepted.map_or(0, Sample::get_millis);
        let expected_millis = timing.get_close_millis(epoch).max(accepted_millis);
        match self.find_other_millis(context.group) {
            Some([millis, _])
                if millis > own_millis.saturating_add(MAX_LEAD_MILLIS)
                    && millis <= expected_millis.saturating_add(timing.vote_deadline_ms) =>
            {
                millis - own_millis
            }
            _ => 0,
        }
    }

    /// Every voter polls, so that a new leader has samples, and open connections to the other groups.
    /// A learner polls after a step of its clock, to learn the time at which to verify certificates.
    pub async fn poll_other_groups(&self, context: &NodeContext) {
        let mut statuses = context.replica.watch_status();
        loop {
            tokio::select! {
                biased;
                status = statuses.wait_for(|it| it.is_voter(&context.name)) => if status.is_err() {
                    return;
                },
                () = context.client.wait_for_clock_step() => {}
            }
            let is_limiting = (context.get_group_millis())
                .is_ok_and(|millis| self.limit_millis(context, millis) < millis);
            let is_due = |group: &GroupId| {
                let sample = self.0.lock().samples[*group];
                is_limiting
                    || sample
                        .is_none_or(|Sample(_, time)| time.elapsed() >= IDLE_CLOCK_POLL_INTERVAL)
            };
            let groups = Triple::ABC.get_peers(context.group).into_iter().filter(is_due);
            let polls = groups.map(|group| self.poll_group(context, group));
            let poll_groups = async {
                join_all(polls).await;
                let mut state = self.0.lock();
                state.has_polled =
                    GroupSet::THREE.iter().any(|&group| state.samples[group].is_some());
            };
            tokio::join!(poll_groups, sleep(CLOCK_POLL_INTERVAL));
        }
    }

    async fn poll_group(&self, context: &NodeContext, group: GroupId) {
        let poll_node = async |peer| {
            let (sent_at, wall_millis) = (Instant::now(), context.host.get_unix_millis());
            if let Ok(status) =
                context.client.call_rpc(&peer, &GetGroupStatus, CLOCK_POLL_INTERVAL).await
            {
                self.0.lock().samples[group] = Some(Sample(status.unix_millis, Instant::now()));
                context.client.add_time_sample(
                    &peer.party,
                    status.unix_millis,
                    sent_at,
                    wall_millis,
                );
            }
        };
        join_all(list_voters(context, group).into_iter().map(poll_node)).await;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const DAY_MILLIS: u64 = 86_400_000;
    const START_MILLIS: u64 = 100 * DAY_MILLIS;

    /// Group a and the others have clocks with `offsets` for `seconds`, while the ledger is stopped.
    /// Returns by how much group a's limited time is then ahead.
    async fn run_clocks(
        (state, start_time): &mut (ClockState, Instant),
        (own_offset, offsets): (i64, [Option<i64>; 2]),
        seconds: u64,
    ) -> i64 {
        let mut lead_millis = 0;
        for _ in 0..seconds {
            sleep(Duration::from_secs(1)).await;
            let true_millis = Sample(START_MILLIS, *start_time).get_millis();
            for (group, offset) in Triple::ABC.get_peers(GroupId::A).into_iter().zip(offsets) {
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
