//! The agreement among the groups, on real nodes, with a faulty group or restarts from old disks.

use std::time::Duration;

use rayon::prelude::*;
use sodalis_aggregator::peer_api::DeliverMessages;
use sodalis_protocol::GroupSet;
use sodalis_protocol::rpc::Rpc;
use sodalis_protocol::testing::TestConsortium;
use sodalis_simulation::cluster::faulty_group::{Misbehavior, run_misbehaviors};
use sodalis_simulation::cluster::scenarios::start_cluster;
use sodalis_simulation::cluster::{Cluster, ClusterOptions, ClusterShape, LayoutSize};
use sodalis_simulation::world::run_simulation;

fn check_misbehaviors(groups: GroupSet, combinations: &[&[Misbehavior]]) {
    combinations.par_iter().enumerate().for_each(|(seed, misbehaviors)| {
        let report = run_simulation(seed as u64, async |world| {
            world.set_groups(groups);
            run_misbehaviors(start_cluster(&world).await, misbehaviors.to_vec()).await;
        });
        assert_eq!(report.violations, [""; 0], "seed={seed}, {misbehaviors:?}");
    });
}

#[test]
fn faulty_one_of_four_groups_fails_no_epoch_and_excludes_no_member() {
    use Misbehavior::*;
    let [statement_delay, gate_delay] = [450, 1_900].map(Duration::from_millis);
    check_misbehaviors(
        GroupSet::FOUR,
        &[
            &[WithholdAcceptance, WithholdStatements],
            &[DelayAcceptances, DelayStatements(statement_delay), DelayGates(gate_delay)],
            &[WithholdAcceptance, ContradictSeals, ContradictVotes],
            &[ClaimLastView, FlipGates, CorruptBodies],
        ],
    );
}

#[test]
fn faulty_one_of_three_groups_causes_no_second_result_and_excludes_no_member() {
    use Misbehavior::*;
    check_misbehaviors(
        GroupSet::THREE,
        &[&[WithholdAcceptance, ContradictSeals], &[ContradictVotes]],
    );
}

#[test]
#[ignore = "takes some CPU-minutes; see docs/internals/agreement.md"]
fn faulty_one_of_four_groups_fails_no_epoch_of_40_members() {
    Misbehavior::ALL.into_par_iter().enumerate().for_each(|(seed, misbehavior)| {
        let report = run_simulation(seed as u64, async |world| {
            world.set_groups(GroupSet::FOUR);
            let shape = ClusterShape { member_count: 40, ..ClusterShape::SMALLEST };
            let options =
                ClusterOptions { layout_size: LayoutSize::Small, ..ClusterOptions::default() };
            run_misbehaviors(
                Cluster::start_with_capacity(&world, shape, options),
                vec![misbehavior],
            )
            .await;
        });
        println!(
            "{misbehavior:?}: at most {:?}",
            report.durations.iter().map(|(_, latency)| latency).max().unwrap()
        );
        assert_eq!(report.violations, [""; 0], "seed={seed}, {misbehavior:?}");
    });
}

/// The gates wait until the members have their receipts, and then two groups lose power.
#[test]
fn fenced_groups_publish_the_manifest_that_was_decided_before_their_restart() {
    [GroupSet::THREE, GroupSet::FOUR].into_par_iter().for_each(|groups| {
        let report = run_simulation(0, async |world| {
            world.set_groups(groups);
            let (cluster, epoch) = (
                Cluster::start_machines(&world, ClusterShape::SMALLEST),
                TestConsortium::FIRST_EPOCH,
            );
            world.set_interceptor(|envelope, _| match envelope.method {
                DeliverMessages::METHOD => Duration::from_secs(60),
                _ => Duration::ZERO,
            });
            tokio::time::sleep(Duration::from_millis(14_500)).await;
            for gateway in &cluster.gateways {
                gateway.cut_power();
            }
            world.set_interceptor(|_, _| Duration::ZERO);
            for node in cluster.nodes.a.iter().chain(&cluster.nodes.b) {
                node.cut_power();
                node.start_process();
            }
            let node = cluster.find_node(&cluster.nodes.c[0]).unwrap();
            world
                .wait_until(Duration::from_secs(20), || {
                    node.get_state().get_head().next_epoch > epoch
                })
                .await;
            cluster.gateways.iter().for_each(|gateway| gateway.start_process());
            cluster.check_promises(epoch..epoch + 1).await;
        });
        assert_eq!(report.violations, [""; 0], "groups {groups}");
    });
}
