//! A gateway's estimate, without a limit on the size of a step.

use super::*;

const HOUR_MILLIS: u64 = 3_600_000;

fn add_report(
    clock: &mut TimeEstimator,
    group: GroupId,
    millis_range: [u64; 2],
    sent_at: LocalTime,
    wall_millis: u64,
) {
    let ledger = LedgerTime {
        final_millis: 0,
        next_close_millis: NOW_MILLIS,
        max_step_millis: u64::MAX,
        has_spare: false,
    };
    let report = TimeReport { source: Party::Group(group), millis_range, sent_at };
    clock.add_report(report, wall_millis, Some(ledger));
}

/// Adds a response that took no time.
fn add_response(clock: &mut TimeEstimator, group: GroupId, range: [u64; 2], wall_millis: u64) {
    add_report(clock, group, range, LocalTime::new(wall_millis), wall_millis);
}

#[tokio::test(start_paused = true)]
async fn two_groups_outvote_a_wrong_wall_clock() {
    let mut clock = TimeEstimator::new(TimeRole::Gateway, NOW_MILLIS + HOUR_MILLIS);
    add_response(&mut clock, GroupId::A, [NOW_MILLIS; 2], NOW_MILLIS + HOUR_MILLIS);
    assert!(!clock.is_synchronized());
    add_response(&mut clock, GroupId::B, [NOW_MILLIS; 2], NOW_MILLIS + HOUR_MILLIS);
    assert!(clock.is_synchronized());
    tokio::time::advance(Duration::from_secs(5)).await;
    assert_eq!(clock.get_unix_millis(), NOW_MILLIS + 5000);
}

#[tokio::test(start_paused = true)]
async fn one_lying_group_does_not_move_the_time() {
    for false_millis in [0, NOW_MILLIS - HOUR_MILLIS, NOW_MILLIS + HOUR_MILLIS, u64::MAX] {
        let mut clock = TimeEstimator::new(TimeRole::Gateway, NOW_MILLIS);
        add_response(&mut clock, GroupId::C, [false_millis; 2], NOW_MILLIS);
        assert_eq!(clock.get_unix_millis(), NOW_MILLIS);
        for group in [GroupId::A, GroupId::B] {
            add_response(&mut clock, group, [NOW_MILLIS; 2], NOW_MILLIS);
            assert_eq!(clock.get_unix_millis(), NOW_MILLIS, "false_millis={false_millis}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn delayed_responses_of_two_groups_that_were_paused_lose_no_accuracy() {
    let mut clock = TimeEstimator::new(TimeRole::Gateway, NOW_MILLIS);
    for group in GroupSet::FOUR {
        add_response(&mut clock, group, [NOW_MILLIS; 2], NOW_MILLIS);
    }
    tokio::time::advance(Duration::from_secs(15)).await;
    let sent_at = LocalTime::new(NOW_MILLIS + 15_000);
    tokio::time::advance(Duration::from_secs(1)).await;
    let wall_millis = NOW_MILLIS + 16_000;
    for group in [GroupId::C, GroupId::D] {
        add_response(&mut clock, group, [wall_millis; 2], wall_millis);
    }
    for group in [GroupId::A, GroupId::B] {
        add_report(&mut clock, group, [wall_millis; 2], sent_at, wall_millis);
    }
    assert_eq!(clock.take_reading(wall_millis).accuracy, ClockAccuracy::Accurate);
}

#[tokio::test(start_paused = true)]
async fn any_one_of_four_groups_may_lie_or_be_down() {
    let wall_millis = NOW_MILLIS + HOUR_MILLIS;
    for false_millis in [None, Some(0), Some(wall_millis), Some(u64::MAX)] {
        for faulty_group in GroupSet::FOUR {
            let mut clock = TimeEstimator::new(TimeRole::Gateway, wall_millis);
            for group in GroupSet::FOUR {
                let millis = if group == faulty_group { false_millis } else { Some(NOW_MILLIS) };
                millis
                    .into_iter()
                    .for_each(|it| add_response(&mut clock, group, [it; 2], wall_millis));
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
    let mut clock = TimeEstimator::new(TimeRole::Gateway, wall_millis);
    for group in GroupSet::THREE {
        add_response(&mut clock, group, [NOW_MILLIS; 2], wall_millis);
    }
    add_response(&mut clock, GroupId::C, [wall_millis; 2], wall_millis);
    assert_eq!(clock.get_unix_millis(), NOW_MILLIS);
}

#[tokio::test(start_paused = true)]
async fn silent_group_does_not_keep_a_suspended_host_on_its_old_time() {
    let mut clock = TimeEstimator::new(TimeRole::Gateway, NOW_MILLIS);
    for group in GroupSet::THREE {
        add_response(&mut clock, group, [NOW_MILLIS; 2], NOW_MILLIS);
    }
    tokio::time::advance(Duration::from_secs(12)).await;
    let wall_millis = clock.get_unix_millis();
    for group in [GroupId::A, GroupId::B] {
        add_response(&mut clock, group, [wall_millis + 5000; 2], wall_millis);
    }
    assert_eq!(clock.get_unix_millis(), wall_millis + 5000);
}

#[tokio::test(start_paused = true)]
async fn delayed_response_does_not_replace_a_recent_sample() {
    let mut clock = TimeEstimator::new(TimeRole::Gateway, 0);
    let sent_at = LocalTime::new(0);
    GroupSet::THREE
        .iter()
        .for_each(|&group| add_report(&mut clock, group, [NOW_MILLIS; 2], sent_at, 0));
    tokio::time::advance(Duration::from_secs(30)).await;
    GroupSet::THREE
        .iter()
        .for_each(|&group| add_report(&mut clock, group, [NOW_MILLIS; 2], sent_at, 0));
    assert_eq!(clock.get_unix_millis(), NOW_MILLIS + 30_000);
}

/// Returns a clock to which every group has answered at once, with `response_delay_millis`.
async fn synchronize_clock(wall_error: i64, response_delay_millis: u64) -> TimeEstimator {
    let wall_millis = NOW_MILLIS.strict_add_signed(wall_error);
    let (mut clock, sent_at) =
        (TimeEstimator::new(TimeRole::Gateway, wall_millis), LocalTime::new(wall_millis));
    assert_eq!(clock.take_reading(wall_millis).accuracy, ClockAccuracy::Unsynchronized);
    tokio::time::advance(Duration::from_millis(response_delay_millis)).await;
    for group in GroupSet::THREE {
        add_report(
            &mut clock,
            group,
            [NOW_MILLIS; 2],
            sent_at,
            wall_millis + response_delay_millis,
        );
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
            let (mut clock, sent_at) = (synchronize_clock(0, 0).await, LocalTime::new(NOW_MILLIS));
            let accuracy = ClockAccuracy::Uncertain;
            let stale = ClockReading { unix_millis: NOW_MILLIS, accuracy, is_stale: true };
            for group in GroupSet::THREE {
                assert_eq!(clock.take_reading(wall_millis), stale);
                // This response has waited in the socket during the suspension.
                add_report(&mut clock, group, [NOW_MILLIS; 2], sent_at, wall_millis);
            }
            for group in [GroupId::A, GroupId::B] {
                assert_eq!(clock.take_reading(wall_millis), stale);
                add_response(&mut clock, group, [true_millis; 2], wall_millis);
            }
            assert_eq!(clock.take_reading(wall_millis), true_millis.into());
        }
    }
}

#[tokio::test(start_paused = true)]
async fn lying_group_does_not_confirm_the_time_from_before_a_suspension() {
    let (mut clock, wall_millis) = (synchronize_clock(0, 0).await, NOW_MILLIS + 300);
    add_response(&mut clock, GroupId::A, [wall_millis; 2], wall_millis);
    add_response(&mut clock, GroupId::B, [NOW_MILLIS; 2], wall_millis);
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
    let mut clock = synchronize_clock(60_000, 0).await;
    for group in GroupSet::THREE {
        let range = [NOW_MILLIS - 400, NOW_MILLIS];
        add_response(&mut clock, group, range, NOW_MILLIS + 60_000);
    }
    assert_eq!(clock.take_reading(NOW_MILLIS + 60_000), NOW_MILLIS.into());
}

#[tokio::test(start_paused = true)]
async fn group_that_confirms_a_wrong_wall_clock_moves_no_time_unmarked() {
    for wall_millis in [NOW_MILLIS - 550, NOW_MILLIS + 1000] {
        let mut clock = synchronize_clock(wall_millis as i64 - NOW_MILLIS as i64, 0).await;
        assert_eq!(clock.take_reading(wall_millis), NOW_MILLIS.into());
        add_response(&mut clock, GroupId::C, [wall_millis; 2], wall_millis);
        assert_eq!(clock.take_reading(wall_millis), NOW_MILLIS.into());
    }
}

#[tokio::test(start_paused = true)]
async fn two_groups_outvote_a_wall_clock_that_is_as_wrong_as_the_third() {
    for wall_error in [-3_600_000, -700, 3000, 3_600_000] {
        for wrong_group in GroupSet::THREE {
            let wall_millis = NOW_MILLIS.strict_add_signed(wall_error);
            let mut clock = TimeEstimator::new(TimeRole::Gateway, wall_millis);
            for group in GroupSet::THREE.repeat(2) {
                let millis = if group == wrong_group { wall_millis } else { NOW_MILLIS };
                add_response(&mut clock, group, [millis; 2], wall_millis);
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
        let mut clock = synchronize_clock(0, 0).await;
        for group in [GroupId::A, GroupId::C] {
            let millis = NOW_MILLIS.strict_add_signed(error_millis);
            add_response(&mut clock, group, [millis; 2], NOW_MILLIS);
        }
        let expected = ClockReading::new(NOW_MILLIS, ClockAccuracy::Uncertain, 0);
        assert_eq!(clock.take_reading(NOW_MILLIS), expected, "error_millis={error_millis}");
    }
}

#[tokio::test(start_paused = true)]
async fn wall_clock_decides_between_two_groups_if_the_third_stays_silent() {
    let mut clock = TimeEstimator::new(TimeRole::Gateway, NOW_MILLIS);
    add_response(&mut clock, GroupId::A, [NOW_MILLIS + HOUR_MILLIS; 2], NOW_MILLIS);
    tokio::time::advance(Duration::from_secs(3)).await;
    let unix_millis = clock.get_unix_millis();
    add_response(&mut clock, GroupId::B, [unix_millis; 2], unix_millis);
    let expected = ClockReading::new(unix_millis, ClockAccuracy::Uncertain, 0);
    assert_eq!(clock.take_reading(unix_millis), expected);
}
