//! Faults that break a promise. Each test asserts the promise, and is expected to fail.

use std::time::Duration;

use rayon::prelude::*;
use sodalis_collector::{ClockAccuracy, ClockReading, LocalTime, MAX_TIME_ERROR_MILLIS};
use sodalis_gateway::ConsortiumClock;
use sodalis_protocol::testing::TestConsortium;
use sodalis_protocol::{Epoch, GroupId};
use sodalis_simulation::cluster::{Cluster, ClusterOptions, ClusterShape};
use sodalis_simulation::world::run_simulation;
use tokio::time::sleep;

const FIRST_EPOCH: Epoch = TestConsortium::FIRST_EPOCH;

/// Returns the violations of P8 while each node's threads share their cores with `competitor_count` others.
fn run_starved_nodes(competitor_count: u32) -> Vec<String> {
    let report = run_simulation(0, async |world| {
        let (shape, options) = (ClusterShape::SMALLEST, ClusterOptions::default());
        let cluster = Cluster::start_with_capacity(&world, shape, options);
        cluster.wait_for_result(FIRST_EPOCH).await;
        for node in GroupId::ALL.iter().flat_map(|&group| &cluster.nodes[group]) {
            node.conditions.send_modify(|it| it.cpu_competitor_count = competitor_count);
        }
        let epoch = cluster.get_current_epoch();
        cluster.wait_for_result(epoch + 1).await;
        cluster.check_latency(epoch..epoch + 2);
    });
    report.violations
}

#[test]
#[should_panic(expected = "starved nodes miss P8")]
fn starved_nodes_deliver_each_result_within_30_seconds() {
    assert_eq!(run_starved_nodes(20), [""; 0]);
    assert_eq!(run_starved_nodes(200), [""; 0], "starved nodes miss P8");
}

/// The gateways follow the step, which moves a second epoch's upload into the same 10 s.
#[test]
#[should_panic(expected = "of a healthy epoch's bound")]
fn gateway_sends_at_most_four_times_its_traffic_while_two_groups_clocks_are_ahead() {
    let list_violations = |seed| {
        let report = run_simulation(seed, async |world| {
            let shape = ClusterShape { voter_count: 3, learner_count: 1, member_count: 6 };
            let cluster = Cluster::start_with_capacity(&world, shape, ClusterOptions::default());
            let offset_millis = 31_000 + 500 * seed as i64;
            for (delay_seconds, offset_millis) in [(18, offset_millis), (18, 0)] {
                sleep(Duration::from_secs(delay_seconds)).await;
                for node in cluster.nodes.b.iter().chain(&cluster.nodes.c) {
                    node.conditions.send_modify(|it| it.clock_offset_millis = offset_millis);
                }
            }
            cluster.check_traffic(4.0, 4.0);
        });
        report.violations
    };
    assert_eq!((0..12).into_par_iter().flat_map(list_violations).collect::<Vec<_>>(), [""; 0]);
}

/// The responses cannot tell this from a right wall clock and delayed requests.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "records are misdated without a mark")]
async fn wrong_wall_clock_with_a_matching_path_delay_misdates_no_record_unmarked() {
    const START_MILLIS: u64 = 1_800_000_000_000;
    const DELAY_MILLIS: u64 = 400;
    // The wall clock is behind by the delay of the responses.
    let sent_at = LocalTime::new(START_MILLIS - DELAY_MILLIS);
    let clock = ConsortiumClock::new(sent_at.wall_millis);
    tokio::time::advance(Duration::from_millis(DELAY_MILLIS)).await;
    for group in GroupId::ALL {
        clock.add_sample(group, [START_MILLIS; 2], sent_at, START_MILLIS);
    }
    let ClockReading { unix_millis, accuracy, .. } = clock.take_reading(START_MILLIS);
    let error_millis = unix_millis.abs_diff(START_MILLIS + DELAY_MILLIS);
    assert!(
        error_millis <= MAX_TIME_ERROR_MILLIS || accuracy != ClockAccuracy::Accurate,
        "records are misdated without a mark: error_millis={error_millis}"
    );
}
