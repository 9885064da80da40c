//! A collector's estimate from the reports of its gateway.

use super::ClockAccuracy::*;
use super::*;

fn add_reading(
    clock: Option<TimeEstimator>,
    reading: ClockReading,
    sent_at: LocalTime,
    wall_millis: u64,
) -> TimeEstimator {
    let mut clock = clock.unwrap_or_else(|| TimeEstimator::new(TimeRole::Collector, wall_millis));
    let (source, millis_range) =
        (Party::Member("member".parse().unwrap()), [reading.unix_millis; 2]);
    clock.add_report(TimeReport { source, millis_range, sent_at }, wall_millis, None);
    clock
}

#[tokio::test(start_paused = true)]
async fn delay_of_the_link_causes_no_unmarked_error() {
    for (delays_millis, wall_error, expected_error, expected_accuracy) in [
        ([20, 20], 0, 0, Accurate),
        ([250, 250], 0, 0, Accurate),
        ([0, 400], 0, 0, Accurate),
        ([0, 600], 0, 0, Uncertain),
        ([80, 80], 60_000, 0, Accurate),
        ([0, 80], 60_000, 40, Accurate),
        ([0, 400], 60_000, 200, Uncertain),
        ([0, 600], -550, 550, Uncertain),
    ] {
        let sent_at = LocalTime::new(NOW_MILLIS.strict_add_signed(wall_error));
        let round_trip_millis = delays_millis.iter().sum();
        tokio::time::advance(Duration::from_millis(round_trip_millis)).await;
        let now_millis = NOW_MILLIS + round_trip_millis;
        let reading = ClockReading::from(NOW_MILLIS + delays_millis[0]);
        let wall_millis = now_millis.strict_add_signed(wall_error);
        let ClockReading { unix_millis, accuracy, .. } =
            add_reading(None, reading, sent_at, wall_millis).take_reading(wall_millis);
        assert_eq!(
            (unix_millis.abs_diff(now_millis), accuracy),
            (expected_error, expected_accuracy),
            "delays_millis={delays_millis:?} wall_error={wall_error}"
        );
    }
}

/// Adds a response that took no time.
fn add_response(clock: Option<TimeEstimator>, unix_millis: u64, wall_millis: u64) -> TimeEstimator {
    add_reading(clock, unix_millis.into(), LocalTime::new(wall_millis), wall_millis)
}

#[tokio::test(start_paused = true)]
async fn time_is_uncertain_from_a_suspension_until_a_later_request_is_answered() {
    for suspended_millis in [101, 400, 2000, 3_600_000] {
        let (sent_at, now_millis) = (LocalTime::new(NOW_MILLIS), NOW_MILLIS + suspended_millis);
        let clock = add_response(None, NOW_MILLIS, NOW_MILLIS);
        assert_eq!(clock.take_reading(now_millis).accuracy, Uncertain);
        // This response has waited in the socket during the suspension.
        let clock = add_reading(Some(clock), NOW_MILLIS.into(), sent_at, now_millis);
        assert_eq!(clock.take_reading(now_millis).accuracy, Uncertain);
        let clock = add_response(Some(clock), now_millis, now_millis);
        assert_eq!(clock.take_reading(now_millis), now_millis.into());
    }
}

#[tokio::test(start_paused = true)]
async fn suspension_shorter_than_the_round_trip_moves_no_right_wall_clock() {
    let clock = add_response(None, NOW_MILLIS, NOW_MILLIS);
    let sent_at = LocalTime::new(NOW_MILLIS + 300);
    tokio::time::advance(Duration::from_millis(400)).await;
    let (reading, now_millis) = (sent_at.wall_millis.into(), sent_at.wall_millis + 400);
    let clock = add_reading(Some(clock), reading, sent_at, now_millis);
    assert_eq!(clock.take_reading(now_millis), now_millis.into());
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "a congested link makes the member partial")]
async fn flood_that_congests_the_link_makes_no_member_partial() {
    let start_time = Instant::now();
    let read_millis = || NOW_MILLIS + start_time.elapsed().as_millis() as u64;
    let mut clock = add_reading(None, NOW_MILLIS.into(), LocalTime::new(NOW_MILLIS), NOW_MILLIS);
    while start_time.elapsed() < Duration::from_secs(2 * 3600) {
        let (sent_at, reading) = (LocalTime::new(read_millis()), read_millis().into());
        tokio::time::advance(Duration::from_millis(600)).await;
        clock = add_reading(Some(clock), reading, sent_at, read_millis());
        assert!(
            clock.take_reading(read_millis()).accuracy == Accurate,
            "a congested link makes the member partial after {:?}",
            start_time.elapsed()
        );
    }
}
