//! Decides when a primary's node reports that the evaluation of an epoch is delayed. No I/O.
//!
//! Two reports start all triples, which triples each group's work. So a node reports while it waits
//! for others, and not while it is busy; see `journal/four-group-evaluation.md`.

use std::time::Duration;

use sodalis_net::timeouts::{FINAL_DELAY_REPORT_LEAD_TIME, MAX_EVALUATION_IDLE_TIME};

const TRIPLES_PER_GROUP: u32 = 3;

/// What a node is doing for an epoch whose manifest is decided, and whose outcome is not.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Activity {
    /// It has something to compute, other than a repeated attempt.
    Busy,
    /// It has unfinished shards, and waits for its counterparts.
    Idle,
    /// It has no unfinished shard, and its group has not voted.
    Finished,
    Voted,
    /// One of its triples has failed a check, or has used all its attempts.
    Failed,
}

#[derive(Default)]
pub struct DelayDetector {
    busy_time: Duration,
    idle_time: Duration,
    /// The latest activity, and for how long it has lasted.
    current: Option<(Activity, Duration)>,
}

impl DelayDetector {
    /// Adds `activity` for `duration`, and returns the cause of a report if one is due.
    /// `remaining_time` is the time until the epoch's vote deadline.
    pub fn add_sample(
        &mut self,
        activity: Activity,
        duration: Duration,
        remaining_time: Duration,
    ) -> Option<&'static str> {
        let previous = self.current.filter(|(previous, _)| *previous == activity);
        let uninterrupted_time = previous.map_or(duration, |(_, time)| time + duration);
        self.current = Some((activity, uninterrupted_time));
        self.busy_time += duration * u32::from(activity == Activity::Busy);
        self.idle_time += duration * u32::from(activity == Activity::Idle);
        let is_stalled = uninterrupted_time >= MAX_EVALUATION_IDLE_TIME;
        // Otherwise, the running triple is the only one that can still finish.
        let has_time_for_all_triples = TRIPLES_PER_GROUP * self.busy_time < remaining_time;
        match activity {
            Activity::Failed => Some("a triple has failed"),
            Activity::Voted if is_stalled => {
                Some("the outcome is undecided after this group's vote")
            }
            Activity::Idle
                if is_stalled
                    || self.idle_time >= MAX_EVALUATION_IDLE_TIME && has_time_for_all_triples =>
            {
                Some("this node is waiting for its counterparts")
            }
            // This is too late for the epoch, but it makes another group the spare for the next one.
            _ => (remaining_time <= FINAL_DELAY_REPORT_LEAD_TIME).then_some("the deadline is near"),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::Activity::{Busy, Failed, Finished, Idle, Voted};
    use super::*;

    /// Returns the tenths of a second until the report, if the deadline is after 20 s.
    fn find_report_time(get_activity: impl Fn(u32) -> Activity) -> Option<u32> {
        let (mut detector, interval) = (DelayDetector::default(), Duration::from_millis(100));
        (1..=200).find(|&tenths| {
            detector.add_sample(get_activity(tenths), interval, interval * (200 - tenths)).is_some()
        })
    }

    #[test]
    fn failure_is_reported_at_once_and_waiting_after_two_seconds_in_total() {
        assert_eq!(find_report_time(|_| Failed), Some(1));
        assert_eq!(find_report_time(|_| Idle), Some(20));
        assert_eq!(find_report_time(|tenths| if tenths % 2 == 0 { Idle } else { Busy }), Some(40));
    }

    #[test]
    fn stall_is_reported_also_after_a_long_evaluation() {
        for activity in [Idle, Voted] {
            let get_activity = |tenths| if tenths <= 100 { Busy } else { activity };
            assert_eq!(find_report_time(get_activity), Some(120));
        }
    }

    #[test]
    fn busy_or_finished_node_reports_only_just_before_the_deadline() {
        assert_eq!(find_report_time(|tenths| if tenths % 5 == 0 { Idle } else { Busy }), Some(190));
        assert_eq!(find_report_time(|_| Finished), Some(190));
    }
}
