//! Which steps of the median a node or a gateway follows.

use super::TimeRole::{Gateway, Node};
use super::*;

const DAY: i64 = 86_400_000;
const CORRECT: [Option<i64>; 3] = [Some(0); 3];

/// A process whose ledger has stopped at `NOW_MILLIS`, unless `is_ledger_current`.
struct Fixture {
    estimator: TimeEstimator,
    start_time: Instant,
    is_ledger_current: bool,
    /// By how much a delay widens the third group's reports.
    third_delay_millis: u64,
}

impl Fixture {
    async fn start_after_outage(role: TimeRole, outage_seconds: u64) -> Self {
        let start_time = Instant::now();
        tokio::time::advance(Duration::from_secs(outage_seconds)).await;
        Self {
            estimator: TimeEstimator::new(role, 0),
            start_time,
            is_ledger_current: false,
            third_delay_millis: 0,
        }
    }

    async fn start_synchronized(role: TimeRole) -> Self {
        let mut fixture = Self::start_after_outage(role, 0).await;
        assert_eq!(fixture.run_clocks(0, CORRECT, 100).await, Some(0));
        fixture
    }

    /// The wall clock and the groups that answer have these offsets for `seconds`. Returns the error
    /// of the estimate, if there is one.
    async fn run_clocks<const COUNT: usize>(
        &mut self,
        wall_offset: i64,
        offsets: [Option<i64>; COUNT],
        seconds: u64,
    ) -> Option<i64> {
        let mut true_millis = 0;
        for _ in 0..seconds {
            tokio::time::advance(Duration::from_secs(1)).await;
            true_millis = NOW_MILLIS + self.start_time.elapsed().as_millis() as u64;
            let next_close_millis = if self.is_ledger_current { true_millis } else { NOW_MILLIS };
            let final_millis = next_close_millis - 10_000;
            let ledger = LedgerTime {
                final_millis,
                next_close_millis,
                max_step_millis: 20_000,
                has_spare: COUNT == 4,
            };
            let sent_at = LocalTime::new(true_millis.strict_add_signed(wall_offset));
            for (group, offset) in GroupSet::FOUR.into_iter().zip(offsets) {
                let Some(offset) = offset else { continue };
                let delay_millis = if group == GroupId::C { self.third_delay_millis } else { 0 };
                let millis_range =
                    [0, delay_millis].map(|it| true_millis.strict_add_signed(offset) + it);
                let report = TimeReport { source: Party::Group(group), millis_range, sent_at };
                self.estimator.add_report(report, sent_at.wall_millis, Some(ledger));
            }
        }
        let error_millis = self.estimator.get_unix_millis() as i64 - true_millis as i64;
        self.estimator.is_synchronized().then_some(error_millis)
    }
}

#[tokio::test(start_paused = true)]
async fn large_step_of_two_groups_is_never_followed() {
    for role in [Node, Gateway] {
        for (step, third) in [(DAY, Some(0)), (DAY, None), (-DAY, Some(0)), (21_000, None)] {
            let mut fixture = Fixture::start_synchronized(role).await;
            let error = fixture.run_clocks(step, [Some(step), Some(step), third], 600).await;
            assert_eq!(error, Some(0), "{role:?}, step={step}, third={third:?}");
            assert_eq!(fixture.run_clocks(0, CORRECT, 1).await, Some(0));
        }
    }
}

#[tokio::test(start_paused = true)]
async fn small_steps_of_two_groups_add_up_to_one_step_at_most() {
    for (role, step) in [(Node, 15_000), (Node, 900), (Gateway, 15_000), (Gateway, 400)] {
        let mut fixture = Fixture::start_synchronized(role).await;
        for offset in (1..=100).map(|index| index * step) {
            let error = fixture.run_clocks(offset, [Some(offset), Some(offset), Some(0)], 2).await;
            assert!(error < Some(21_000), "{role:?}, step={step}, error={error:?}");
        }
        assert_eq!(fixture.run_clocks(0, CORRECT, 1).await, Some(0));
    }
}

#[tokio::test(start_paused = true)]
async fn small_steps_of_two_groups_do_not_add_up_while_the_third_answers_late_or_rarely() {
    for (third_delay_millis, silent_seconds) in [(1_200, 0), (0, 14)] {
        let mut fixture = Fixture { third_delay_millis, ..Fixture::start_synchronized(Node).await };
        for offset in (1..=6).map(|index| index * 15_000) {
            fixture.run_clocks(offset, [Some(offset), Some(offset), None], silent_seconds).await;
            let error = fixture.run_clocks(offset, [Some(offset), Some(offset), Some(0)], 2).await;
            assert!(error < Some(21_000), "silent_seconds={silent_seconds}, error={error:?}");
        }
    }
}

/// The first group's clocks and the process's monotonic clock lose 500 ppm.
#[tokio::test(start_paused = true)]
async fn node_follows_the_drift_of_two_groups_without_a_limit() {
    let mut fixture = Fixture::start_synchronized(Node).await;
    for offset in (1..=1_000).map(|index| index * 50) {
        let error = fixture.run_clocks(0, [Some(0), Some(offset), Some(offset)], 100).await;
        assert!(error.unwrap().abs_diff(offset) <= 500, "offset={offset}, error={error:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn node_follows_a_forward_step_of_three_groups_after_a_minute() {
    let mut fixture = Fixture::start_synchronized(Node).await;
    assert_eq!(fixture.run_clocks(DAY, [Some(DAY); 3], 60).await, Some(0));
    assert_eq!(fixture.run_clocks(DAY, [Some(DAY); 3], 2).await, Some(DAY));
    assert_eq!(fixture.run_clocks(0, [Some(2 * DAY); 3], 60).await, Some(DAY));
    assert_eq!(fixture.run_clocks(0, CORRECT, 1).await, Some(0));
}

#[tokio::test(start_paused = true)]
async fn three_of_four_groups_decide_whatever_the_fourth_reports() {
    for fourth in [None, Some(0), Some(-DAY), Some(2 * DAY)] {
        let mut fixture = Fixture::start_after_outage(Node, 600).await;
        for own in [0, 9_000, -DAY, DAY] {
            let error = fixture.run_clocks(own, [Some(own), Some(0), Some(0), fourth], 1).await;
            assert_eq!(error, Some(0), "own={own}, fourth={fourth:?}");
        }
        let offsets = [Some(DAY), Some(DAY), Some(DAY), fourth];
        assert_eq!(fixture.run_clocks(DAY, offsets, 62).await, Some(DAY));
    }
}

#[tokio::test(start_paused = true)]
async fn node_that_starts_with_a_disputed_time_waits() {
    let mut fixture = Fixture::start_after_outage(Node, 0).await;
    assert_eq!(fixture.run_clocks(DAY, [Some(DAY), Some(DAY), Some(0)], 100).await, None);
    assert_eq!(fixture.run_clocks(0, CORRECT, 1).await, Some(0));
}

#[tokio::test(start_paused = true)]
async fn two_groups_that_return_from_an_outage_wait_for_its_length_less_the_endorsement_deadline() {
    for third in [None, Some(-301_000)] {
        let mut fixture = Fixture::start_after_outage(Node, 900).await;
        assert_eq!(fixture.run_clocks(0, [Some(0), Some(0), third], 879).await, None);
        assert_eq!(fixture.run_clocks(0, [Some(0), Some(0), third], 1).await, Some(0));
    }
}

#[tokio::test(start_paused = true)]
async fn group_that_is_slightly_behind_or_behind_the_ledger_delays_no_restart() {
    for third in [Some(-299_000), Some(-DAY)] {
        let mut fixture = Fixture::start_after_outage(Node, 900).await;
        assert_eq!(fixture.run_clocks(0, [Some(0), Some(0), third], 1).await, Some(0));
    }
}

#[tokio::test(start_paused = true)]
async fn starting_node_takes_the_earlier_of_two_times_until_the_third_group_answers() {
    for (own, other) in [(0, -200_000), (-200_000, 0)] {
        let mut fixture = Fixture::start_after_outage(Node, 100).await;
        assert_eq!(fixture.run_clocks(own, [Some(own), Some(other)], 5).await, Some(-200_000));
        assert_eq!(fixture.estimator.find_confirmed_millis(), None);
        assert_eq!(fixture.run_clocks(own, [Some(own), Some(other), Some(0)], 1).await, Some(0));
    }
}

#[tokio::test(start_paused = true)]
async fn starting_gateway_needs_its_wall_clock_a_third_group_or_the_ledger_beside_two_groups() {
    for (wall_offset, third, is_ledger_current, expected) in [
        (0, Some(-50_000), false, Some(0)),
        (-DAY, Some(0), false, Some(0)),
        (-DAY, None, true, Some(0)),
        (-DAY, None, false, None),
    ] {
        let mut fixture =
            Fixture { is_ledger_current, ..Fixture::start_after_outage(Gateway, 600).await };
        assert_eq!(fixture.run_clocks(wall_offset, [Some(0), Some(0), third], 1).await, expected);
    }
}

#[tokio::test(start_paused = true)]
async fn ledger_confirms_the_time_after_a_long_suspension_while_a_group_is_down() {
    for role in [Node, Gateway] {
        let mut fixture = Fixture::start_after_outage(role, 0).await;
        assert_eq!(fixture.run_clocks(-DAY, [Some(-DAY); 3], 1).await, Some(-DAY));
        fixture.is_ledger_current = true;
        assert_eq!(fixture.run_clocks(-DAY, [Some(0), Some(0)], 1).await, Some(0), "{role:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn time_server_that_a_process_shares_with_one_group_does_not_move_its_estimate() {
    for role in [Node, Gateway] {
        for millis_per_second in [-5_000, -80, 1, 80, 700] {
            let mut fixture = Fixture::start_synchronized(role).await;
            for offset in (1..2_000).map(|second| second * millis_per_second) {
                let error = fixture.run_clocks(offset, [Some(0), Some(offset), Some(0)], 1).await;
                assert!(error.unwrap().abs() <= 3, "{role:?}, offset={offset}: error={error:?}");
            }
        }
    }
}

#[tokio::test(start_paused = true)]
async fn node_of_four_groups_does_not_start_at_the_time_of_two_that_are_minutes_ahead() {
    let mut fixture = Fixture::start_after_outage(Node, 0).await;
    let offsets = [Some(200_000), Some(200_000), Some(0), Some(0)];
    assert_eq!(fixture.run_clocks(0, offsets, 1).await, Some(0));
}
