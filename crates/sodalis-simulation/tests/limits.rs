//! The limits that `docs/concepts/fault-tolerance.md` states.

use std::time::Duration;

use sodalis_net::time::{
    ClockAccuracy, ClockReading, LocalTime, TimeEstimator, TimeReport, TimeRole,
};
use sodalis_protocol::testing::TestConsortium;
use sodalis_protocol::{Epoch, GroupSet, Party};
use sodalis_simulation::cluster::{Cluster, ClusterOptions, ClusterShape};
use sodalis_simulation::world::run_simulation;

const FIRST_EPOCH: Epoch = TestConsortium::FIRST_EPOCH;

/// Returns the violations of P8 while each node's threads share their cores with `competitor_count` others.
fn run_starved_nodes(competitor_count: u32, seed: u64) -> Vec<String> {
    let report = run_simulation(seed, async |world| {
        let (shape, options) = (ClusterShape::SMALLEST, ClusterOptions::default());
        let cluster = Cluster::start_with_capacity(&world, shape, options);
        cluster.wait_for_result(FIRST_EPOCH).await;
        for node in GroupSet::THREE.iter().flat_map(|&group| &cluster.nodes[group]) {
            node.conditions.send_modify(|it| it.cpu_competitor_count = competitor_count);
        }
        let epoch = cluster.get_current_epoch();
        cluster.wait_for_result(epoch + 1).await;
        cluster.check_latency(epoch..epoch + 2);
    });
    report.violations
}

#[test]
fn nodes_with_a_twentieth_or_a_hundredth_of_their_cores_meet_the_result_deadline() {
    for competitor_count in [20, 100] {
        assert_eq!(
            run_starved_nodes(competitor_count, 0),
            [""; 0],
            "competitor_count={competitor_count}"
        );
    }
}

/// Fails with another message for any violation but that of the result deadline.
fn assert_result_deadline(competitor_count: u32, seed: u64) {
    let violations = run_starved_nodes(competitor_count, seed);
    assert!(violations.iter().all(|it| it.starts_with("P8")), "other violations: {violations:?}");
    assert!(violations.is_empty(), "the result deadline is missed: {violations:?}");
}

/// Known issue: some runs miss the deadline by seconds.
#[test]
#[should_panic(expected = "the result deadline is missed")]
fn nodes_with_a_two_hundredth_of_their_cores_meet_the_result_deadline() {
    (0..16).for_each(|seed| assert_result_deadline(200, seed));
}

/// Known issue: a round trip exceeds the election timeout with its whole overload allowance.
#[test]
#[should_panic(expected = "the result deadline is missed")]
fn nodes_with_a_thousandth_of_their_cores_meet_the_result_deadline() {
    assert_result_deadline(1_000, 0);
}

/// The responses cannot tell this from a right wall clock and delayed requests.
#[tokio::test(start_paused = true)]
async fn wrong_wall_clock_with_a_matching_path_delay_is_wrong_by_that_delay() {
    const START_MILLIS: u64 = 1_800_000_000_000;
    const DELAY_MILLIS: u64 = 400;
    // The wall clock is behind by the delay of the responses.
    let sent_at = LocalTime::new(START_MILLIS - DELAY_MILLIS);
    let mut clock = TimeEstimator::new(TimeRole::Gateway, sent_at.wall_millis);
    tokio::time::advance(Duration::from_millis(DELAY_MILLIS)).await;
    for group in GroupSet::THREE {
        let report =
            TimeReport { source: Party::Group(group), millis_range: [START_MILLIS; 2], sent_at };
        clock.add_report(report, START_MILLIS, None);
    }
    let ClockReading { unix_millis, accuracy, .. } = clock.take_reading(START_MILLIS);
    let error_millis = unix_millis.abs_diff(START_MILLIS + DELAY_MILLIS);
    assert_eq!((error_millis, accuracy), (DELAY_MILLIS, ClockAccuracy::Accurate));
}
