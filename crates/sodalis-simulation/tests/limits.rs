//! The limits that `docs/concepts/fault-tolerance.md` states.

use std::time::Duration;

use sodalis_aggregator::peer_api::DeliverMessages;
use sodalis_net::time::{
    ClockAccuracy, ClockReading, LocalTime, TimeEstimator, TimeReport, TimeRole,
};
use sodalis_protocol::member_api::{Submit, SubmitResponse};
use sodalis_protocol::rpc::Rpc;
use sodalis_protocol::testing::TestConsortium;
use sodalis_protocol::{Epoch, GroupId, GroupSet, Party};
use sodalis_simulation::cluster::group_faults::GroupFault;
use sodalis_simulation::cluster::{Cluster, ClusterOptions, ClusterShape};
use sodalis_simulation::world::{alter_body, run_simulation};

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

/// Group c gives the first member no acceptance. Returns the number of contributors of an epoch whose
/// uploads start while group b is cut off for `flood_duration`.
fn count_contributors_during_flood(flood_duration: Duration) -> usize {
    let mut contributor_count = 0;
    run_simulation(0, async |world| {
        world.set_groups(GroupSet::FOUR);
        let shape = ClusterShape { member_count: 7, ..ClusterShape::SMALLEST };
        let cluster = Cluster::start_machines(&world, shape);
        cluster.wait_for_result(FIRST_EPOCH).await;
        world.set_interceptor(|envelope, message| {
            if envelope.sender.identity.party == Party::Group(GroupId::C)
                && (envelope.method, envelope.is_response) == (Submit::METHOD, true)
            {
                alter_body(message, |response| {
                    if let SubmitResponse::Pending { acceptance, .. } = response {
                        acceptance.take_if(|it| it.member == TestConsortium::get_member_name(0));
                    }
                });
            }
            Duration::ZERO
        });
        cluster.sleep_until_offset(-100).await;
        let epoch = cluster.get_current_epoch();
        GroupFault::CutOff.inject_into(&cluster, GroupId::B, flood_duration).await;
        cluster.wait_for_result(epoch).await;
        let results = cluster.list_results(&cluster.gateways[1]);
        contributor_count = results.iter().find(|it| it.epoch == epoch).unwrap().contributors.len();
    });
    contributor_count
}

/// Known issue: without the flooded group, each certificate needs the faulty group's acceptance.
#[test]
#[should_panic(expected = "the faulty group has chosen the contributors")]
fn group_that_floods_another_groups_link_excludes_no_member() {
    assert_eq!(count_contributors_during_flood(Duration::ZERO), 7, "the control lacks a member");
    let contributor_count = count_contributors_during_flood(Duration::from_secs(9));
    assert_ne!(contributor_count, 6, "the faulty group has chosen the contributors");
}

/// Known issue: no group can tell which of its evaluators is at fault, so all must guess right at once.
#[test]
#[should_panic(expected = "failed: Some(Timeout)")]
fn evaluators_whose_gates_are_lost_in_all_groups_fail_no_epoch() {
    for indices in (0..27).map(|case| [case / 9, case / 3 % 3, case % 3]) {
        let report = run_simulation(0, async |world| {
            let cluster = Cluster::start_machines(&world, ClusterShape::SMALLEST);
            cluster.wait_for_result(FIRST_EPOCH).await;
            let nodes = GroupSet::THREE.into_iter().zip(indices);
            let addresses = Vec::from_iter(
                nodes.map(|(group, index)| cluster.nodes[group][index].address.clone()),
            );
            world.set_interceptor(move |envelope, _| {
                let is_lost = envelope.method == DeliverMessages::METHOD
                    && addresses.contains(&envelope.sender.address);
                Duration::from_secs(if is_lost { 60 } else { 0 })
            });
            let epoch = cluster.get_current_epoch();
            cluster.check_promises(epoch..epoch + 1).await;
        });
        assert_eq!(report.violations, [""; 0], "indices={indices:?}");
    }
}

/// Known issue: a group cannot tell its own evaluator's fault from that of a counterpart.
#[test]
#[should_panic(expected = "a healthy node is idle")]
fn group_that_withholds_its_gates_in_one_epoch_idles_no_node_of_another_group() {
    run_simulation(0, async |world| {
        let cluster = Cluster::start_machines(&world, ClusterShape::SMALLEST);
        cluster.wait_for_result(FIRST_EPOCH).await;
        world.set_interceptor(|envelope, _| {
            let is_withheld = envelope.method == DeliverMessages::METHOD
                && envelope.sender.identity.party == Party::Group(GroupId::C);
            Duration::from_secs(if is_withheld { 60 } else { 0 })
        });
        cluster.sleep_until_offset(-100).await;
        tokio::time::sleep(Duration::from_secs(8)).await;
        world.set_interceptor(|_, _| Duration::ZERO);
        cluster.wait_for_result(cluster.get_current_epoch() + 2).await;
        let state = cluster.find_node(&cluster.nodes.a[0]).unwrap().get_state();
        let weights = state.get_roster(GroupId::A).weights.values().last();
        assert!(weights.is_none_or(|it| it.len() == 3), "a healthy node is idle: {weights:?}");
    });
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
