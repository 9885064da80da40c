//! Steps of the clocks of several groups. After the correction, the epochs of the false time count
//! their own records.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use rayon::prelude::*;
use sodalis_host::Host;
use sodalis_net::Peer;
use sodalis_protocol::ledger::Status;
use sodalis_protocol::member_api::GetGroupStatus;
use sodalis_protocol::testing::TestConsortium;
use sodalis_protocol::{Epoch, GroupId, GroupSet, Party};
use sodalis_simulation::cluster::{Cluster, ClusterOptions, ClusterShape};
use sodalis_simulation::faults::Fault;
use sodalis_simulation::world::{Machine, run_simulation};
use tokio::time::sleep;

const OFFSET_MILLIS: i64 = 120_000;
const OFFSET_EPOCH_COUNT: u64 = 12;

/// `test` returns the epochs that must be published on time, with every member.
fn check_cluster(member_count: usize, test: impl AsyncFnOnce(&Cluster) -> Range<Epoch>) {
    let report = run_simulation(0, async |world| {
        let shape = ClusterShape { member_count, learner_count: 1, ..ClusterShape::SMALLEST };
        let options = ClusterOptions { has_collectors: true, ..ClusterOptions::default() };
        let cluster = Cluster::start_with_capacity(&world, shape, options);
        cluster.wait_for_result(TestConsortium::FIRST_EPOCH + 1).await;
        let epochs = test(&cluster).await;
        cluster.check_promises(epochs).await;
    });
    assert_eq!(report.violations, [""; 0]);
}

fn set_clock_offset(cluster: &Cluster, gateways: &[Arc<Machine>], offset_millis: i64) {
    for machine in cluster.nodes.a.iter().chain(&cluster.nodes.b).chain(gateways) {
        machine.conditions.send_modify(|it| it.clock_offset_millis = offset_millis);
    }
}

fn restart_machines(machines: &[Arc<Machine>]) {
    machines.iter().for_each(|machine| machine.kill_process());
    machines.iter().for_each(Machine::start_process);
}

/// Stops group c, and advances the clocks of the other groups and of `gateways` for 40 s. `inject_fault`
/// runs at the start of that time. Returns the epochs from 30 s after the correction to past the false time.
async fn run_with_false_time(
    cluster: &Cluster,
    gateways: &[Arc<Machine>],
    inject_fault: impl FnOnce(),
) -> Range<Epoch> {
    cluster.nodes.c.iter().for_each(|node| node.kill_process());
    set_clock_offset(cluster, gateways, OFFSET_MILLIS);
    inject_fault();
    sleep(Duration::from_secs(40)).await;
    set_clock_offset(cluster, gateways, 0);
    cluster.nodes.c.iter().for_each(Machine::start_process);
    let epoch = cluster.get_current_epoch();
    sleep(Duration::from_secs(20)).await;
    epoch + 4..epoch + (OFFSET_EPOCH_COUNT + 2)
}

fn restart_two_groups(cluster: &Cluster) {
    [GroupId::A, GroupId::B].iter().for_each(|&group| restart_machines(&cluster.nodes[group]));
}

#[test]
fn epochs_of_a_false_time_are_published_with_their_own_records() {
    let cases = [(false, false), (true, false), (true, true)];
    cases.into_par_iter().for_each(|(restarts_nodes, restarts_gateways)| {
        check_cluster(5, async |cluster| {
            let restart_gateways =
                || restart_machines(if restarts_gateways { &cluster.gateways } else { &[] });
            let inject_fault = || {
                if restarts_nodes {
                    restart_two_groups(cluster);
                }
                restart_gateways();
            };
            let epochs = run_with_false_time(cluster, &[], inject_fault).await;
            restart_gateways();
            epochs
        });
    });
}

#[test]
fn two_groups_that_restart_with_clocks_ahead_fail_no_future_epoch_while_the_third_runs() {
    [25_000, OFFSET_MILLIS, 290_000].into_par_iter().for_each(|offset_millis| {
        check_cluster(5, async |cluster| {
            set_clock_offset(cluster, &[], offset_millis);
            restart_two_groups(cluster);
            sleep(Duration::from_secs(150)).await;
            let last_epoch = cluster.list_results(&cluster.gateways[0]).pop().unwrap().epoch;
            assert!(last_epoch < cluster.get_current_epoch(), "offset_millis={offset_millis}");
            set_clock_offset(cluster, &[], 0);
            let epoch = cluster.get_current_epoch();
            epoch + 3..epoch + 5
        });
    });
}

/// Known issue: to those groups, this looks like their return from an outage.
#[test]
#[should_panic(expected = "the groups have failed a future epoch")]
fn two_groups_that_restart_with_clocks_ahead_fail_no_future_epoch_while_the_third_is_down() {
    check_cluster(5, async |cluster| {
        cluster.nodes.c.iter().for_each(|node| node.kill_process());
        set_clock_offset(cluster, &[], OFFSET_MILLIS);
        restart_two_groups(cluster);
        sleep(Duration::from_secs(150)).await;
        let last_epoch = cluster.list_results(&cluster.gateways[0]).pop().unwrap().epoch;
        let epoch = cluster.get_current_epoch();
        assert!(last_epoch < epoch, "the groups have failed a future epoch: {last_epoch}");
        epoch..epoch
    });
}

/// Known issue: to those groups, this looks like a restart with clocks that are ahead.
#[test]
#[should_panic(expected = "the outage has no entries")]
fn two_groups_that_return_from_an_outage_of_all_fail_its_epochs_within_the_result_deadline() {
    run_simulation(0, async |world| {
        let cluster = Cluster::start_machines(&world, ClusterShape::SMALLEST);
        cluster.wait_for_result(TestConsortium::FIRST_EPOCH).await;
        world.list_machines().iter().for_each(|machine| machine.kill_process());
        sleep(Duration::from_secs(600)).await;
        restart_two_groups(&cluster);
        restart_machines(&cluster.gateways);
        let epoch = cluster.get_current_epoch();
        sleep(Duration::from_secs(40)).await;
        let last_epoch = cluster.list_results(&cluster.gateways[0]).pop().unwrap().epoch;
        assert!(last_epoch >= epoch, "the outage has no entries after epoch {last_epoch}");
    });
}

/// The nodes of that group keep their estimate, so they do not vouch for their clocks.
#[test]
fn running_group_whose_clocks_step_back_delays_no_restart_of_the_other_two() {
    check_cluster(5, async |cluster| {
        let others = || cluster.nodes.a.iter().chain(&cluster.nodes.b);
        others().for_each(|node| node.kill_process());
        for node in &cluster.nodes.c {
            node.conditions.send_modify(|it| it.clock_offset_millis = -50_000);
        }
        sleep(Duration::from_secs(90)).await;
        others().for_each(Machine::start_process);
        let epoch = cluster.get_current_epoch();
        epoch + 2..epoch + 4
    });
}

#[test]
fn running_gateways_that_share_the_false_time_spend_no_future_epoch() {
    check_cluster(5, async |cluster| run_with_false_time(cluster, &cluster.gateways, || {}).await);
}

/// That gateway has no evidence against the false time, so it submits.
#[test]
fn submission_of_a_gateway_that_starts_at_the_false_time_is_not_counted_later() {
    [false, true].into_par_iter().for_each(|restarts_again| {
        check_cluster(7, async |cluster| {
            let gateways = &cluster.gateways[6..];
            let inject_fault = || {
                restart_two_groups(cluster);
                restart_machines(gateways);
            };
            let epochs = run_with_false_time(cluster, gateways, inject_fault).await;
            restart_machines(if restarts_again { gateways } else { &[] });
            let false_epochs = epochs.end.0 - 6..epochs.end.0 - 2;
            cluster.wait_for_result(epochs.end).await;
            for result in cluster.list_results(&cluster.gateways[0]) {
                let expected = if false_epochs.contains(&result.epoch.0) { 6 } else { 7 };
                assert!(
                    !epochs.contains(&result.epoch) || result.contributors.len() == expected,
                    "epoch {}: expected {expected} contributors, got {:?}",
                    result.epoch,
                    result.contributors
                );
            }
            Epoch(false_epochs.end)..epochs.end
        });
    });
}

#[test]
fn gateway_that_restarts_while_two_groups_are_behind_submits_for_no_final_epoch() {
    check_cluster(5, async |cluster| {
        cluster.wait_for_result(TestConsortium::FIRST_EPOCH + 5).await;
        cluster.nodes.c.iter().for_each(|node| node.kill_process());
        set_clock_offset(cluster, &[], -50_000);
        restart_machines(&cluster.gateways);
        sleep(Duration::from_secs(30)).await;
        set_clock_offset(cluster, &[], 0);
        cluster.nodes.c.iter().for_each(Machine::start_process);
        let epoch = cluster.get_current_epoch();
        epoch + 4..epoch + 6
    });
}

#[test]
fn gateway_that_is_down_at_the_correction_resends_no_submission_of_the_false_time() {
    check_cluster(7, async |cluster| {
        let gateways = &cluster.gateways[6..];
        let kill_gateway = async {
            sleep(Duration::from_secs(39)).await;
            gateways[0].kill_process();
        };
        let false_time = run_with_false_time(cluster, gateways, || restart_machines(gateways));
        let (epochs, ()) = tokio::join!(false_time, kill_gateway);
        let last_false_epoch = Epoch(epochs.end.0 - 4);
        while cluster.get_current_epoch() < last_false_epoch {
            sleep(Duration::from_secs(1)).await;
        }
        gateways[0].start_process();
        cluster.wait_for_result(last_false_epoch).await;
        let last = cluster.list_results(&cluster.gateways[0]).pop().unwrap();
        assert_eq!((last.epoch, last.contributors.len()), (last_false_epoch, 6));
        epochs.end..epochs.end + 1
    });
}

/// One gateway may lack the same results as the groups' disks.
#[test]
fn two_groups_fail_the_epochs_of_an_outage_once_five_gateways_run() {
    run_simulation(0, async |world| {
        let cluster = Cluster::start_machines(&world, ClusterShape::SMALLEST);
        cluster.wait_for_result(TestConsortium::FIRST_EPOCH + 1).await;
        world.list_machines().iter().for_each(|machine| machine.kill_process());
        sleep(Duration::from_secs(60)).await;
        restart_two_groups(&cluster);
        restart_machines(&cluster.gateways[..1]);
        let epoch = cluster.get_current_epoch();
        let get_last_epoch = || cluster.list_results(&cluster.gateways[0]).pop().map(|it| it.epoch);
        sleep(Duration::from_secs(20)).await;
        assert!(get_last_epoch() <= Some(TestConsortium::FIRST_EPOCH + 1));
        restart_machines(&cluster.gateways[1..]);
        sleep(Duration::from_secs(20)).await;
        let last_epoch = get_last_epoch();
        assert!(last_epoch >= Some(epoch), "the outage has no results: last_epoch={last_epoch:?}");
    });
}

#[test]
fn gateways_that_start_during_a_stall_submit_although_one_group_is_behind() {
    run_simulation(0, async |world| {
        let cluster = Cluster::start_machines(&world, ClusterShape::SMALLEST);
        cluster.wait_for_result(TestConsortium::FIRST_EPOCH + 1).await;
        for offset_millis in [0, -50_000] {
            world.list_machines().iter().for_each(|machine| machine.kill_process());
            sleep(Duration::from_secs(60)).await;
            cluster.sleep_until_offset(-4_000).await;
            for node in &cluster.nodes.a {
                node.conditions.send_modify(|it| it.clock_offset_millis = offset_millis);
            }
            world.list_machines().iter().for_each(Machine::start_process);
            let epoch = cluster.get_current_epoch();
            cluster.wait_for_result(epoch).await;
            let results = cluster.list_results(&cluster.gateways[0]);
            let result = results.iter().find(|it| it.epoch == epoch).unwrap();
            let message =
                if offset_millis == 0 { "the control fails" } else { "the gateways do not submit" };
            assert_eq!(result.contributors.len(), 5, "{message}: {:?}", result.status);
        }
    });
}

#[test]
fn gateway_sends_at_most_four_times_its_traffic_while_two_groups_clocks_are_ahead() {
    assert_traffic_within_bound(&[(18, true), (18, false)]);
}

/// Groups whose clocks are corrected seconds after a close may refuse each shard, and then need it.
#[test]
fn gateway_sends_at_most_four_times_its_traffic_if_clocks_are_corrected_after_a_close() {
    assert_traffic_within_bound(
        &[(4, true), (7, false), (13, true), (8, false), (8, false)].repeat(3),
    );
}

/// Each of `steps` is a delay in seconds, and whether two groups' clocks are ahead after it.
fn assert_traffic_within_bound(steps: &[(u64, bool)]) {
    let list_violations = |seed| {
        let report = run_simulation(seed, async |world| {
            let shape = ClusterShape { voter_count: 3, learner_count: 1, member_count: 6 };
            let cluster = Cluster::start_with_capacity(&world, shape, ClusterOptions::default());
            for &(delay_seconds, is_ahead) in steps {
                let offset_millis = if is_ahead { 31_000 + 500 * seed as i64 } else { 0 };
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

/// Sets the clocks of `nodes` of group a to `offset_millis`. From then on, each of them must report
/// the true time plus `expected_millis`.
async fn assert_reported_time(
    cluster: &Cluster,
    nodes: &[Arc<Machine>],
    offset_millis: i64,
    expected_millis: i64,
) {
    let process = cluster.gateways[0].get_process().unwrap();
    let client = process.create_client();
    let read_expected_millis = || process.get_unix_millis().strict_add_signed(expected_millis);
    for node in nodes {
        node.conditions.send_modify(|it| it.clock_offset_millis = offset_millis);
    }
    let poll_node = async |node: &Arc<Machine>| {
        let peer = Peer { party: Party::Group(GroupId::A), address: node.address.clone() };
        for _ in 0..50 {
            let earliest_millis = read_expected_millis();
            let status = client.call_rpc(&peer, &GetGroupStatus, Duration::from_secs(1)).await;
            let [min, max] = status.unwrap().get_millis_range();
            assert!(
                earliest_millis <= max && min <= read_expected_millis() && max - min < 50,
                "{} reports a wrong time: {min}..={max} after {earliest_millis}",
                node.identity.name
            );
            sleep(Duration::from_millis(100)).await;
        }
    };
    join_all(nodes.iter().map(poll_node)).await;
}

/// A suspended node sees the same: its wall clock and all voters' gain on its monotonic clock.
#[test]
fn node_tells_a_suspension_from_a_step_of_its_wall_clock_before_it_reports_the_time() {
    [60, 300, 5000, 3_600_000].into_par_iter().for_each(|step_millis| {
        for stopped_count in [0, 1] {
            run_simulation(0, async |world| {
                let shape = ClusterShape { learner_count: 1, ..ClusterShape::SMALLEST };
                let cluster = Cluster::start_machines(&world, shape);
                cluster.wait_for_result(TestConsortium::FIRST_EPOCH + 1).await;
                let (stopped_voters, nodes) = cluster.nodes.a.split_at(stopped_count);
                stopped_voters.iter().for_each(|voter| voter.kill_process());
                sleep(Duration::from_secs(5)).await;
                assert_reported_time(&cluster, nodes, step_millis, step_millis).await;
                for node in nodes.chunks(1) {
                    assert_reported_time(&cluster, node, 2 * step_millis, step_millis).await;
                    assert_reported_time(&cluster, node, step_millis, step_millis).await;
                }
            });
        }
    });
}

/// The non-voter sees the same if both of its clocks stop, which nothing local shows.
#[test]
fn node_whose_clocks_both_stop_reports_the_right_time() {
    run_simulation(0, async |world| {
        let shape = ClusterShape { learner_count: 1, ..ClusterShape::SMALLEST };
        let cluster = Cluster::start_machines(&world, shape);
        cluster.wait_for_result(TestConsortium::FIRST_EPOCH + 1).await;
        let (voters, learners) = cluster.nodes.a.split_at(shape.voter_count);
        for voter in voters {
            voter.conditions.send_modify(|it| it.clock_offset_millis = 300);
        }
        assert_reported_time(&cluster, learners, 0, 300).await;
    });
}

#[test]
fn nodes_report_a_step_of_their_clocks_at_once_beside_a_hung_voter() {
    [30, 300, 5000].into_par_iter().for_each(|step_millis| {
        run_simulation(0, async |world| {
            let shape = ClusterShape { learner_count: 1, ..ClusterShape::SMALLEST };
            let cluster = Cluster::start_machines(&world, shape);
            cluster.wait_for_result(TestConsortium::FIRST_EPOCH + 1).await;
            let (hung_voter, nodes) = cluster.nodes.a.split_first().unwrap();
            tokio::join!(
                biased;
                Fault::Pause.inject_into(hung_voter, Duration::from_secs(10)),
                assert_reported_time(&cluster, nodes, step_millis, step_millis)
            );
        });
    });
}

/// Stops four groups, and starts the first ones again with `offsets_millis` on their clocks.
fn check_restart_with_offsets(offsets_millis: &[i64]) {
    let report = run_simulation(0, async |world| {
        world.set_groups(GroupSet::FOUR);
        let cluster = Cluster::start_machines(&world, ClusterShape::SMALLEST);
        cluster.wait_for_result(TestConsortium::FIRST_EPOCH + 1).await;
        cluster.nodes.iter_values().flatten().for_each(|node| node.kill_process());
        for (group, &offset_millis) in GroupSet::FOUR.into_iter().zip(offsets_millis) {
            for node in &cluster.nodes[group] {
                node.conditions.send_modify(|it| it.clock_offset_millis = offset_millis);
                node.start_process();
            }
        }
        let epoch = cluster.get_current_epoch() + 3;
        cluster.wait_for_result(epoch).await;
        let results = cluster.list_results(&cluster.gateways[0]);
        let status = results.iter().find(|it| it.epoch == epoch).map(|it| it.status);
        assert_eq!(status, Some(Status::Published), "offsets_millis={offsets_millis:?}");
    });
    assert_eq!(report.violations, [""; 0], "offsets_millis={offsets_millis:?}");
}

#[test]
fn three_of_four_groups_resume_after_a_restart_although_one_has_wrong_clocks() {
    let offsets_millis = [-15_000, -2_000, 2_000, 15_000];
    offsets_millis.into_par_iter().for_each(|it| check_restart_with_offsets(&[0, 0, it]));
}

#[test]
fn group_that_returns_to_a_running_one_fails_the_epochs_of_its_outage_at_once() {
    check_cluster(5, async |cluster| {
        cluster.sleep_until_offset(5_000).await;
        cluster.nodes.b.iter().chain(&cluster.nodes.c).for_each(|node| node.kill_process());
        sleep(Duration::from_secs(120)).await;
        cluster.nodes.b.iter().for_each(Machine::start_process);
        let epoch = cluster.get_current_epoch();
        sleep(Duration::from_secs(35)).await;
        let last_epoch = cluster.list_results(&cluster.gateways[0]).pop().unwrap().epoch;
        assert!(last_epoch >= epoch, "the ledger ends at {last_epoch}, expected {epoch}");
        cluster.nodes.c.iter().for_each(Machine::start_process);
        let epoch = cluster.get_current_epoch();
        epoch + 3..epoch + 5
    });
}

/// An open defect. A gateway sees the same if both of its own clocks have stopped before the close.
#[test]
#[should_panic(expected = "as partial")]
fn step_of_two_groups_clocks_just_after_a_close_marks_no_member_in_the_closed_epoch() {
    check_cluster(5, async |cluster| {
        let epoch = cluster.get_current_epoch();
        cluster.sleep_until_offset(1).await;
        set_clock_offset(cluster, &[], 500);
        epoch..epoch + 1
    });
}
