//! Decides when a primary reports that the evaluation of an epoch is delayed.
//!
//! No group can tell which of its two counterparts stalls. So two reports start every triple, one of
//! which has no faulty group. That triples each group's work, so a group reports while it waits for
//! others, and not while it is busy. See `journal/four-group-evaluation.md`.

use std::collections::BTreeMap;
use std::time::Duration;

use super::NodeProgress;
use crate::Name;

/// A group waits for this many round trips in total for its counterparts, and as long for the outcome
/// after its endorsement. A healthy evaluation waits for about 15.
const IDLE_ROUND_TRIP_COUNT: u32 = 25;
const MIN_IDLE_TIMEOUT: Duration = Duration::from_secs(2);
/// After this time, a stalled evaluator may lose its shards.
const MAX_IDLE_TIMEOUT: Duration = Duration::from_secs(4);
/// The overload allowances that lengthen either timeout.
const OVERLOAD_ALLOWANCE_FACTOR: u32 = 3;
/// A group that has been too busy to report does so this long before the endorsement deadline. That
/// is too late for the epoch, but it makes another group the spare.
const FINAL_REPORT_LEAD_TIME: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Debug, PartialEq, thiserror::Error)]
pub enum DelayCause {
    #[error("this group is waiting for its counterparts")]
    Idle,
    #[error("the outcome is undecided after this group's endorsement")]
    Undecided,
    #[error("the endorsement deadline is near")]
    Deadline,
}

/// A leader's state for one epoch whose manifest is decided, and whose outcome is not. All times are
/// durations since its election.
pub struct DelayDetector {
    start_time: Duration,
    endorsement_time: Option<Duration>,
    idle_timeout: Duration,
    /// The highest overload allowance of the group since `start_time`.
    overload_allowance: Duration,
    /// Each node's [`NodeProgress::busy_time`] when it was first seen.
    initial_busy_times: BTreeMap<Name, Duration>,
    /// The longest time for which one node has been busy since `start_time`.
    max_busy_time: Duration,
}

impl DelayDetector {
    pub fn new(start_time: Duration) -> Self {
        let (endorsement_time, initial_busy_times, max_busy_time) = Default::default();
        Self {
            start_time,
            endorsement_time,
            idle_timeout: MAX_IDLE_TIMEOUT,
            overload_allowance: Duration::ZERO,
            initial_busy_times,
            max_busy_time,
        }
    }

    /// Derives the timeout from the round-trip time between groups. The lowest sample counts, because
    /// load raises the others.
    pub fn record_round_trip(&mut self, round_trip_time: Duration) {
        let timeout = MIN_IDLE_TIMEOUT.max(IDLE_ROUND_TRIP_COUNT * round_trip_time);
        self.idle_timeout = self.idle_timeout.min(timeout);
    }

    /// A group that lacks CPU time waits longer, because further triples would add to its load.
    pub fn record_overload_allowance(&mut self, allowance: Duration) {
        self.overload_allowance = self.overload_allowance.max(allowance);
    }

    /// Postpones the report by `duration`, in which the uploads of a later epoch have filled the group's
    /// links. Further triples would send the shares over those links again.
    pub fn record_congestion(&mut self, duration: Duration) {
        self.start_time += duration;
        self.endorsement_time = self.endorsement_time.map(|time| time + duration);
    }

    /// Adds the nodes' current `reports`, and returns the cause of a delay if there is one.
    ///
    /// The busiest node stands for the group. The others also wait in a healthy evaluation, because
    /// their counterparts may be the busiest nodes of the other groups.
    pub fn check_progress(
        &mut self,
        reports: &BTreeMap<Name, NodeProgress>,
        has_endorsed: bool,
        time_until_deadline: Duration,
        now: Duration,
    ) -> Option<DelayCause> {
        for (name, report) in reports {
            let initial = self.initial_busy_times.entry(name.clone()).or_insert(report.busy_time);
            // A node that restarts counts from zero again.
            *initial = report.busy_time.min(*initial);
            self.max_busy_time = self.max_busy_time.max(report.busy_time - *initial);
        }
        self.endorsement_time = self.endorsement_time.or(has_endorsed.then_some(now));
        // The longer the work, the longer the wait for a counterpart that is merely slower.
        let scaled_timeout = self.max_busy_time.clamp(self.idle_timeout, MAX_IDLE_TIMEOUT);
        let (cause, report_time) = match self.endorsement_time {
            Some(endorsement_time) => (DelayCause::Undecided, endorsement_time + self.idle_timeout),
            None => (DelayCause::Idle, self.start_time + self.max_busy_time + scaled_timeout),
        };
        if now >= report_time + OVERLOAD_ALLOWANCE_FACTOR * self.overload_allowance {
            return Some(cause);
        }
        (time_until_deadline <= FINAL_REPORT_LEAD_TIME).then_some(DelayCause::Deadline)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the cause of the report and its time in tenths of a second, if the deadline is after
    /// 20 s and two nodes are busy for `busy_percents` of the time.
    fn find_report(busy_percents: [u32; 2], endorsement_tenths: u32) -> Option<(DelayCause, u32)> {
        let (mut detector, interval) =
            (DelayDetector::new(Duration::ZERO), Duration::from_millis(100));
        detector.record_round_trip(Duration::from_millis(20));
        (0..=200).find_map(|tenths| {
            let reports = ["a1", "a2"].into_iter().zip(busy_percents).map(|(name, percent)| {
                let busy_time = Duration::from_secs(900) + interval * tenths * percent / 100;
                (name.parse().unwrap(), NodeProgress { busy_time, ..Default::default() })
            });
            let (has_endorsed, remaining) =
                (tenths >= endorsement_tenths, interval * (200 - tenths));
            let cause = detector.check_progress(
                &reports.collect(),
                has_endorsed,
                remaining,
                interval * tenths,
            );
            Some((cause?, tenths))
        })
    }

    #[test]
    fn group_reports_once_its_busiest_node_has_idled_for_two_seconds() {
        assert_eq!(find_report([0, 0], u32::MAX), Some((DelayCause::Idle, 20)));
        assert_eq!(find_report([10, 50], u32::MAX), Some((DelayCause::Idle, 40)));
    }

    #[test]
    fn idle_timeout_grows_with_the_busy_time_up_to_four_seconds() {
        assert_eq!(find_report([0, 75], u32::MAX), Some((DelayCause::Idle, 160)));
    }

    #[test]
    fn timeout_follows_the_lowest_round_trip_time() {
        for (samples, expected_millis) in
            [([900, 150], 3_750), ([150, 900], 3_750), ([900; 2], 4_000)]
        {
            let mut detector = DelayDetector::new(Duration::ZERO);
            samples
                .into_iter()
                .for_each(|it| detector.record_round_trip(Duration::from_millis(it)));
            let report_millis = (0..).find(|&millis| {
                let now = Duration::from_millis(millis);
                detector.check_progress(&BTreeMap::new(), false, Duration::MAX, now).is_some()
            });
            assert_eq!(report_millis, Some(expected_millis));
        }
    }

    #[test]
    fn busy_group_reports_only_after_its_endorsement_or_just_before_the_deadline() {
        assert_eq!(find_report([0, 95], 120), Some((DelayCause::Undecided, 140)));
        assert_eq!(find_report([0, 95], u32::MAX), Some((DelayCause::Deadline, 190)));
    }
}
