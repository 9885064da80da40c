//! The ledger continues while enough groups run, even if a node or group answers but cannot work.

use std::time::Duration;

use rayon::prelude::*;
use sodalis_aggregator::BeginRecovery;
use sodalis_protocol::GroupId::{A, C, D};
use sodalis_protocol::ledger::Status;
use sodalis_protocol::testing::TestConsortium;
use sodalis_protocol::{Epoch, GroupSet};
use sodalis_simulation::cluster::{Cluster, ClusterShape};
use sodalis_simulation::world::run_simulation;
use tokio::time::sleep;

const FIRST_EPOCH: Epoch = TestConsortium::FIRST_EPOCH;

/// Starts `test` in the middle of the second epoch, which it gets.
fn check_cluster(groups: GroupSet, seed: u64, test: impl AsyncFnOnce(&Cluster, Epoch)) {
    let report = run_simulation(seed, async |world| {
        world.set_groups(groups);
        let cluster = Cluster::start_machines(&world, ClusterShape::SMALLEST);
        cluster.wait_for_result(FIRST_EPOCH).await;
        cluster.sleep_until_offset(5_000).await;
        test(&cluster, FIRST_EPOCH + 1).await;
    });
    assert_eq!(report.violations, [""; 0], "seed={seed}");
}

#[test]
fn epochs_fail_on_time_while_one_of_three_groups_cannot_store_results() {
    check_cluster(GroupSet::THREE, 0, async |cluster, epoch| {
        let set_fault = |is_active| {
            let nodes = cluster.nodes[C].iter();
            nodes.for_each(|node| node.file_system.lock().lacks_free_inodes = is_active);
        };
        set_fault(true);
        cluster.wait_for_result(epoch + 2).await;
        cluster.check_latency(epoch..epoch + 3);
        let results = cluster.list_results(&cluster.gateways[0]);
        assert!(results.iter().any(|it| (it.epoch, it.status) == (epoch, Status::Failed)));
        set_fault(false);
        let epoch = cluster.get_current_epoch() + 1;
        cluster.check_promises(epoch..epoch + 1).await;
    });
}

#[test]
fn node_without_outbound_connections_loses_its_shards() {
    (0..3).into_par_iter().for_each(|index| {
        check_cluster(GroupSet::FOUR, 0, async |cluster, epoch| {
            cluster.nodes[D].iter().for_each(|node| node.cut_power());
            cluster.nodes[C][index].conditions.send_modify(|it| it.has_blocked_egress = true);
            cluster.check_promises(epoch..epoch + 2).await;
        });
    });
}

#[test]
fn node_whose_link_carries_only_small_calls_is_demoted_before_the_close() {
    check_node_with_stalled_lanes(false);
}

#[test]
fn node_whose_link_carries_only_liveness_probes_is_demoted_before_the_close() {
    check_node_with_stalled_lanes(true);
}

fn check_node_with_stalled_lanes(stalls_control_lane: bool) {
    check_cluster(GroupSet::THREE, 0, async |cluster, epoch| {
        let leader = cluster.find_leader(C).unwrap();
        let node = cluster.nodes[C].iter().find(|it| it.address != leader.address).unwrap();
        for other in cluster.world.list_machines().iter().filter(|it| it.address != node.address) {
            other.conditions.send_modify(|it| it.stalled_bulk_addresses.push(node.address.clone()));
            node.conditions.send_modify(|it| it.stalled_bulk_addresses.push(other.address.clone()));
        }
        node.conditions.send_modify(|it| it.stalls_control_lane = stalls_control_lane);
        cluster.sleep_until_offset(-500).await;
        let state = cluster.find_node(&leader).unwrap().get_state();
        assert!(!state.get_roster(C).find_node(&node.identity.name).unwrap().is_usable());
        let error = cluster.find_node(node).unwrap().check_health().unwrap_err();
        assert!(error.to_string().contains("this node is slow"), "{error}");
        cluster.check_promises(epoch..epoch + 2).await;
    });
}

#[test]
fn node_that_can_only_overwrite_files_is_not_ready() {
    check_cluster(GroupSet::THREE, 0, async |cluster, epoch| {
        let node = &cluster.nodes[C][0];
        node.file_system.lock().lacks_free_inodes = true;
        cluster.check_promises(epoch..epoch + 1).await;
        let error = cluster.find_node(node).unwrap().check_health().unwrap_err();
        assert!(error.to_string().contains("the disk fails"), "{error}");
    });
}

#[test]
fn group_whose_disks_hang_counts_as_silent() {
    check_cluster(GroupSet::FOUR, 0, async |cluster, epoch| {
        for node in &cluster.nodes[C] {
            node.conditions.send_modify(|it| it.disk_delay = Duration::from_secs(600));
        }
        cluster.check_promises(epoch..epoch + 2).await;
        let leader = cluster.find_node(&cluster.find_leader(A).unwrap()).unwrap();
        assert_eq!(leader.get_liveness().silent_groups.as_slice(), [C]);
    });
}

#[test]
fn unhealthy_node_does_not_suspend_a_group_that_publishes() {
    check_cluster(GroupSet::THREE, 0, async |cluster, epoch| {
        let node = &cluster.nodes[A][0];
        node.conditions.send_modify(|it| it.disk_delay = Duration::from_millis(250));
        cluster.wait_for_result(epoch + 1).await;
        sleep(Duration::from_secs(3)).await;
        assert!(!node.is_ready(), "expected a demotion");
        let error = cluster.call_as_operator(A, BeginRecovery).await.unwrap_err();
        assert!(error.to_string().contains("nothing to recover"), "{error}");
        cluster.check_promises(epoch..epoch + 3).await;
    });
}

/// The command is accepted after a failed epoch, but the other operators see no need for a checkpoint.
#[test]
fn suspension_of_one_group_ends_without_a_checkpoint() {
    [GroupSet::THREE, GroupSet::FOUR].into_par_iter().for_each(|groups| {
        check_cluster(groups, 0, async |cluster, epoch| {
            let nodes = || groups.into_iter().skip(2).flat_map(|group| &cluster.nodes[group]);
            nodes().for_each(|node| node.cut_power());
            cluster.sleep_until_offset(1_000).await;
            if groups == GroupSet::THREE {
                cluster.wait_for_result(epoch).await;
            }
            nodes().for_each(|node| node.start_process());
            cluster.wait_for_result(epoch).await;
            sleep(Duration::from_millis(100)).await;
            cluster.call_as_operator(A, BeginRecovery).await.unwrap();
            sleep(Duration::from_secs(4)).await;
            cluster.nodes.d.iter().flatten().for_each(|node| node.cut_power());
            let epoch = cluster.get_current_epoch() + 1;
            cluster.check_promises(epoch..epoch + 2).await;
        });
    });
}
