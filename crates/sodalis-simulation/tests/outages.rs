//! Whenever an outage of groups ends, each epoch has all healthy members or fails.
//! Faults that leave a quorum fail no epoch, even while a gateway is down.

use std::time::Duration;

use futures::future::{join, join_all};
use rayon::prelude::*;
use sodalis_protocol::GroupId::{A, B, C, D};
use sodalis_protocol::ledger::Status;
use sodalis_protocol::testing::TestConsortium;
use sodalis_protocol::{Epoch, GroupId, GroupSet};
use sodalis_simulation::cluster::group_faults::GroupFault;
use sodalis_simulation::cluster::{Cluster, ClusterShape};
use sodalis_simulation::faults::Fault;
use sodalis_simulation::world::run_simulation;
use tokio::time::sleep;

const FIRST_EPOCH: Epoch = TestConsortium::FIRST_EPOCH;
const MEMBER_COUNT: usize = 7;
const FAULTS: [GroupFault; 4] = [
    GroupFault::CutOff,
    GroupFault::AllNodes(Fault::Pause),
    GroupFault::AllNodes(Fault::Kill),
    GroupFault::AllNodes(Fault::Isolation),
];

#[derive(Clone, Copy, Debug)]
struct Outage {
    groups: GroupSet,
    lost_groups: &'static [GroupId],
    fault: GroupFault,
    /// Relative to the close of the second epoch, like `end_millis`.
    start_millis: i64,
    end_millis: i64,
}

/// Returns the violations of the run.
fn run_outage(outage: Outage) -> Vec<String> {
    let Outage { groups, lost_groups, fault, start_millis, end_millis } = outage;
    let report = run_simulation(end_millis as u64, async |world| {
        world.set_groups(groups);
        let shape = ClusterShape { member_count: MEMBER_COUNT, ..ClusterShape::SMALLEST };
        let cluster = Cluster::start_machines(&world, shape);
        cluster.wait_for_result(FIRST_EPOCH).await;
        cluster.sleep_until_offset(5_000).await;
        cluster.sleep_until_offset(start_millis).await;
        let duration = Duration::from_millis((end_millis - start_millis) as u64);
        join_all(lost_groups.iter().map(|&it| fault.inject_into(&cluster, it, duration))).await;
        // The next epoch may be fenced.
        let last_epoch = cluster.get_current_epoch() + 1;
        cluster.wait_for_result(last_epoch).await;
        let results = cluster.list_results(&cluster.gateways[0]);
        for result in results.iter().filter(|it| it.epoch <= last_epoch) {
            let (epoch, status, count) = (result.epoch, result.status, result.contributors.len());
            let may_fail = epoch < last_epoch;
            if !(status == Status::Failed && may_fail || count == MEMBER_COUNT) {
                let description = format!("epoch {epoch} is {status} with {count} contributors");
                world.report_violation("outage", description);
            }
        }
        if results.iter().all(|result| result.epoch != last_epoch) {
            world.report_violation("outage", format_args!("epoch {last_epoch} has no result"));
        }
    });
    println!("{outage:?}: {:?}", report.violations);
    report.violations.into_iter().map(|violation| format!("{outage:?}: {violation}")).collect()
}

/// Runs each of `faults` from before a close and from within the uploads, until each of `ends_millis`.
fn check_outages(
    groups: GroupSet,
    lost_groups: &'static [GroupId],
    faults: &[GroupFault],
    ends_millis: &[i64],
) {
    let outages = faults.iter().flat_map(|&fault| {
        ends_millis.iter().enumerate().map(move |(index, &end_millis)| {
            let start_millis = [-2_000, 200][index % 2];
            Outage { groups, lost_groups, fault, start_millis, end_millis }
        })
    });
    let violations: Vec<_> = Vec::from_iter(outages).into_par_iter().flat_map(run_outage).collect();
    assert!(violations.is_empty(), "{}", violations.join("\n"));
}

#[test]
fn outage_of_two_groups_leaves_out_no_member() {
    check_outages(GroupSet::FOUR, &[C, D], &FAULTS[..2], &[9_300, 9_700, 24_000]);
}

#[test]
fn pause_of_all_groups_leaves_out_no_member() {
    check_outages(GroupSet::FOUR, &[A, B, C, D], &FAULTS[1..2], &[9_900, 2_900, 13_500]);
}

/// The gap between the groups' reports is then too short to count as an outage.
#[test]
fn short_isolation_of_all_nodes_during_the_uploads_leaves_out_no_member() {
    check_outages(GroupSet::FOUR, &[A, B, C, D], &FAULTS[3..], &[1_102, 1_503, 1_904, 1_704]);
}

#[test]
fn outage_of_two_of_three_groups_leaves_out_no_member() {
    check_outages(GroupSet::THREE, &[B, C], &FAULTS[..1], &[9_700, 14_000]);
}

/// The gateways abstain from the epochs whose configuration their ledgers do not determine.
#[test]
fn outage_that_outlasts_the_window_leaves_out_no_member() {
    check_outages(GroupSet::FOUR, &[C, D], &FAULTS[..1], &[204_000]);
}

/// An open defect: each round of the agreement fails one window of epochs. These round trips make four
/// hours take longer than a day does at 20 ms, with a sixth of the entries.
#[test]
#[should_panic(expected = "P8")]
fn first_epoch_after_a_long_outage_meets_the_result_deadline() {
    let report = run_simulation(0, async |world| {
        world.set_round_trip_time(Duration::from_millis(300));
        let cluster = Cluster::start_machines(&world, ClusterShape::SMALLEST);
        cluster.wait_for_result(FIRST_EPOCH).await;
        cluster.sleep_until_offset(8_000).await;
        let (machines, duration) = (world.list_machines(), Duration::from_hours(4));
        join_all(machines.iter().map(|it| Fault::Kill.inject_into(it, duration))).await;
        let epoch = cluster.get_current_epoch();
        cluster.wait_for_result(epoch).await;
        cluster.check_latency(epoch..epoch + 1);
    });
    assert_eq!(report.violations, [""; 0]);
}

/// Runs `inject_faults` from a close on, and stops one gateway 5 s later. Checks that the next three
/// epochs are published with all other members.
fn check_stopped_gateway(groups: GroupSet, seed: u64, inject_faults: impl AsyncFn(&Cluster)) {
    check_stopped_gateway_after(0, groups, seed, inject_faults);
}

/// Like [`check_stopped_gateway`], but `failure_count` epochs before those three may fail.
fn check_stopped_gateway_after(
    failure_count: u64,
    groups: GroupSet,
    seed: u64,
    inject_faults: impl AsyncFn(&Cluster),
) {
    let report = run_simulation(seed, async |world| {
        world.set_groups(groups);
        let shape = ClusterShape { member_count: MEMBER_COUNT, ..ClusterShape::SMALLEST };
        let cluster = Cluster::start_machines(&world, shape);
        cluster.wait_for_result(FIRST_EPOCH + 1).await;
        cluster.sleep_until_offset(0).await;
        let stop_gateway = async {
            cluster.sleep_until_offset(5_000).await;
            cluster.gateways[MEMBER_COUNT - 1].cut_power();
            cluster.get_current_epoch()
        };
        let (first_epoch, ()) = join(stop_gateway, inject_faults(&cluster)).await;
        cluster.wait_for_result(first_epoch + failure_count + 2).await;
        let results = cluster.list_results(&cluster.gateways[0]);
        for offset in 0..failure_count + 3 {
            let epoch = first_epoch + offset;
            let result = results.iter().find(|it| it.epoch == epoch);
            let summary = result.map(|it| (it.status, it.contributors.len()));
            let is_excused = offset < failure_count && summary == Some((Status::Failed, 0));
            if !is_excused && summary != Some((Status::Published, MEMBER_COUNT - 1)) {
                world.report_violation("outage", format_args!("epoch {epoch} is {summary:?}"));
            }
        }
    });
    let violations = Vec::from_iter(report.violations.iter().map(ToString::to_string));
    assert!(violations.is_empty(), "seed {seed}: {}", violations.join("\n"));
}

/// Pauses one of `groups` after the other for `pause_millis`, every 4.5 s for 54 s.
async fn pause_groups_in_turn(cluster: &Cluster, groups: &[GroupId], pause_millis: u64) {
    for &group in groups.iter().cycle().take(12) {
        let duration = Duration::from_millis(pause_millis);
        GroupFault::AllNodes(Fault::Pause).inject_into(cluster, group, duration).await;
        sleep(Duration::from_millis(4_500) - duration).await;
    }
}

#[test]
fn stopped_gateway_fails_no_epoch_while_groups_pause_in_turn() {
    [1_000, 2_000, 3_000].into_par_iter().for_each(|pause_millis| {
        check_stopped_gateway(GroupSet::FOUR, pause_millis, async |cluster| {
            pause_groups_in_turn(cluster, &[C, D], pause_millis).await;
        });
    });
}

/// Each pause of group `c` interrupts the quorum, because group `d` is cut off.
fn check_interrupted_quorum(pause_millis: u64) {
    check_stopped_gateway(GroupSet::FOUR, 0, async |cluster| {
        let loss = GroupFault::CutOff.inject_into(cluster, D, Duration::from_secs(54));
        join(loss, pause_groups_in_turn(cluster, &[C], pause_millis)).await;
    });
}

#[test]
fn stopped_gateway_fails_no_epoch_while_the_quorum_has_short_interruptions() {
    check_interrupted_quorum(1_000);
}

#[test]
#[should_panic(expected = "is Some((Failed")]
fn stopped_gateway_fails_no_epoch_while_the_quorum_is_mostly_interrupted() {
    check_interrupted_quorum(3_000);
}

#[test]
fn stopped_gateway_fails_only_two_epochs_while_the_quorum_is_mostly_interrupted() {
    check_stopped_gateway_after(2, GroupSet::FOUR, 0, async |cluster| {
        let loss = GroupFault::CutOff.inject_into(cluster, D, Duration::from_secs(108));
        let pauses = async {
            pause_groups_in_turn(cluster, &[C], 3_000).await;
            pause_groups_in_turn(cluster, &[C], 3_000).await;
        };
        join(loss, pauses).await;
    });
}

/// No node then has measured the quorum for 10 s.
#[test]
fn stopped_gateway_fails_only_two_epochs_while_all_nodes_restart_in_turn() {
    check_stopped_gateway_after(2, GroupSet::FOUR, 0, async |cluster| {
        for index in (0..3).cycle().take(36) {
            for node in [A, B, C, D].map(|group| &cluster.nodes[group][index]) {
                node.kill_process();
                node.start_process();
            }
            sleep(Duration::from_secs(3)).await;
        }
    });
}

#[test]
fn repeated_pauses_of_two_groups_leave_out_only_the_stopped_gateway() {
    [(3_500, 2_000), (5_000, 1_000), (2_500, 500)].into_par_iter().for_each(|(pause, gap)| {
        check_stopped_gateway_after(7, GroupSet::FOUR, pause, async |cluster| {
            let (pause, gap) = (Duration::from_millis(pause), Duration::from_millis(gap));
            for _ in 0..Duration::from_secs(50).div_duration_f64(pause + gap) as u32 {
                let fault = GroupFault::AllNodes(Fault::Pause);
                join_all([C, D].map(|group| fault.inject_into(cluster, group, pause))).await;
                sleep(gap).await;
            }
        });
    });
}

/// Each outage ends shortly before an endorsement deadline, when only some members have retried.
#[test]
fn repeated_outages_leave_out_no_member() {
    (0..8).into_par_iter().for_each(|index| {
        let report = run_simulation(index, async |world| {
            world.set_groups(GroupSet::FOUR);
            let shape = ClusterShape { member_count: MEMBER_COUNT, ..ClusterShape::SMALLEST };
            let cluster = Cluster::start_machines(&world, shape);
            cluster.wait_for_result(FIRST_EPOCH + 1).await;
            cluster.sleep_until_offset(-100).await;
            let quorum_duration = Duration::from_millis(200 + 300 * index);
            let outage_duration = Duration::from_secs(10) - quorum_duration;
            for _ in 0..6 {
                let cut_off = |it| GroupFault::CutOff.inject_into(&cluster, it, outage_duration);
                join_all([C, D].map(cut_off)).await;
                sleep(quorum_duration).await;
            }
            cluster.wait_for_result(cluster.get_current_epoch() + 1).await;
            for result in &cluster.list_results(&cluster.gateways[0])[2..] {
                let (epoch, count) = (result.epoch, result.contributors.len());
                if result.status != Status::Failed && count != MEMBER_COUNT {
                    world.report_violation("outage", format!("epoch {epoch} has {count} members"));
                }
            }
        });
        assert_eq!(report.violations, [""; 0], "index={index}");
    });
}

#[test]
fn stopped_gateway_fails_no_epoch_while_three_groups_pause_in_turn() {
    check_stopped_gateway(GroupSet::THREE, 0, async |cluster| {
        pause_groups_in_turn(cluster, &[B, C], 1_000).await;
    });
}

#[test]
fn stopped_gateway_fails_no_epoch_when_one_of_three_groups_restarts() {
    check_stopped_gateway(GroupSet::THREE, 0, async |cluster| {
        sleep(Duration::from_millis(11_500)).await;
        GroupFault::AllNodes(Fault::Kill).inject_into(cluster, C, Duration::from_secs(1)).await;
    });
}

fn check_every_instant(groups: GroupSet, lost_groups: &'static [GroupId]) {
    let ends_millis = Vec::from_iter((0..100).map(|index| 300 + 401 * index));
    check_outages(groups, lost_groups, &FAULTS, &ends_millis);
}

#[test]
#[ignore = "extended: 400 runs"]
fn outages_of_two_of_four_groups_that_end_at_any_instant_leave_out_no_member() {
    check_every_instant(GroupSet::FOUR, &[C, D]);
}

#[test]
#[ignore = "extended: 400 runs"]
fn outages_of_all_four_groups_that_end_at_any_instant_leave_out_no_member() {
    check_every_instant(GroupSet::FOUR, &[A, B, C, D]);
}

#[test]
#[ignore = "extended: 400 runs"]
fn outages_of_one_of_three_groups_that_end_at_any_instant_leave_out_no_member() {
    check_every_instant(GroupSet::THREE, &[C]);
}

#[test]
#[ignore = "extended: 400 runs"]
fn outages_of_two_of_three_groups_that_end_at_any_instant_leave_out_no_member() {
    check_every_instant(GroupSet::THREE, &[B, C]);
}

#[test]
#[ignore = "extended: 400 runs"]
fn outages_of_all_three_groups_that_end_at_any_instant_leave_out_no_member() {
    check_every_instant(GroupSet::THREE, &[A, B, C]);
}
