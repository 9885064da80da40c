//! Faults that break a promise. Each test asserts the promise, and is expected to fail.

use std::sync::Arc;
use std::time::Duration;

use sodalis_collector::{ClockAccuracy, ClockReading, MAX_TIME_ERROR_MILLIS};
use sodalis_gateway::ConsortiumClock;
use sodalis_protocol::testing::TestConsortium;
use sodalis_protocol::{Epoch, GroupId};
use sodalis_simulation::cluster::{Cluster, ClusterOptions, ClusterShape};
use sodalis_simulation::world::{Machine, run_simulation};
use tokio::time::Instant;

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

/// Blocks all links between groups a and b, and if `isolates_leaders`, those between their leaders
/// and group c. Returns the violations.
fn run_blocked_links(isolates_leaders: bool) -> Vec<String> {
    let report = run_simulation(0, async |world| {
        let cluster = Cluster::start_machines(&world, ClusterShape::SMALLEST);
        cluster.wait_for_result(FIRST_EPOCH).await;
        let block_links = |node: &Machine, others: &[Arc<Machine>]| {
            for other in others {
                world.set_link_blocked(node, other, true);
                world.set_link_blocked(other, node, true);
            }
        };
        cluster.nodes.a.iter().for_each(|node| block_links(node, &cluster.nodes.b));
        if isolates_leaders {
            for group in [GroupId::A, GroupId::B] {
                block_links(&cluster.find_leader(group).unwrap(), &cluster.nodes.c);
            }
        }
        let epoch = cluster.get_current_epoch();
        cluster.check_promises(epoch..epoch + 3).await;
    });
    report.violations
}

/// A majority of each group still reaches group c, but the path between the leaders has three forwarders.
#[test]
#[should_panic(expected = "blocked links fail an epoch")]
fn blocked_links_in_two_groups_fail_no_epoch() {
    assert_eq!(run_blocked_links(false), [""; 0]);
    assert_eq!(run_blocked_links(true), [""; 0], "blocked links fail an epoch");
}

/// The responses cannot tell this from a right wall clock and delayed requests.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "records are misdated without a mark")]
async fn wrong_wall_clock_with_a_matching_path_delay_misdates_no_record_unmarked() {
    const START_MILLIS: u64 = 1_800_000_000_000;
    const DELAY_MILLIS: u64 = 400;
    // The wall clock is behind by the delay of the responses.
    let (clock, sent_at) = (ConsortiumClock::new(START_MILLIS - DELAY_MILLIS), Instant::now());
    tokio::time::advance(Duration::from_millis(DELAY_MILLIS)).await;
    for group in GroupId::ALL {
        clock.add_sample(group, [START_MILLIS; 2], sent_at, START_MILLIS);
    }
    let ClockReading { unix_millis, accuracy } = clock.take_reading();
    let error_millis = unix_millis.abs_diff(START_MILLIS + DELAY_MILLIS);
    assert!(
        error_millis <= MAX_TIME_ERROR_MILLIS || accuracy != ClockAccuracy::Accurate,
        "records are misdated without a mark: error_millis={error_millis}"
    );
}
