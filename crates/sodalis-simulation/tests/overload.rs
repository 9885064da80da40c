//! A consortium whose nodes have little CPU time to spare recovers from a backlog by itself.

use std::time::Duration;

use futures::future::join_all;
use sodalis_protocol::testing::TestConsortium;
use sodalis_protocol::{Epoch, GroupId, GroupSet};
use sodalis_simulation::cluster::{Cluster, ClusterShape};
use sodalis_simulation::faults::Fault;
use sodalis_simulation::world::{Capacity, run_simulation};

/// How far the nodes are from their limit. A costly message stands for the messages of many members.
struct Load {
    member_count: usize,
    message_cpu_micros: u64,
    competitor_count: u32,
}

/// Pauses all nodes once. The epoch before that must be complete, and so must those that close
/// afterwards.
fn check_recovery(load: Load, pause: Duration) {
    check_load(0, load, async |cluster| {
        let epoch = cluster.get_current_epoch();
        cluster.check_promises(epoch..epoch + 1).await;
        let epoch = pause_all_nodes(cluster, pause).await;
        cluster.check_promises(epoch..epoch + 3).await;
    });
}

/// Returns the first epoch that closes after the pause.
async fn pause_all_nodes(cluster: &Cluster, pause: Duration) -> Epoch {
    cluster.sleep_until_offset(-1_000).await;
    let nodes = cluster.nodes.iter_values().flatten();
    join_all(nodes.map(|node| Fault::Pause.inject_into(node, pause))).await;
    cluster.get_current_epoch()
}

/// Runs `test` under `load`. Every epoch must have all members or fail.
fn check_load(seed: u64, load: Load, test: impl AsyncFnOnce(&Cluster)) {
    let report = run_simulation(seed, async |world| {
        world.set_groups(GroupSet::FOUR);
        let message_cpu_time = Duration::from_micros(load.message_cpu_micros);
        world.set_capacity(Capacity { message_cpu_time, ..Capacity::REFERENCE });
        let shape = ClusterShape { member_count: load.member_count, ..ClusterShape::SMALLEST };
        let cluster = Cluster::start_machines(&world, shape);
        cluster.wait_for_result(TestConsortium::FIRST_EPOCH).await;
        for node in cluster.nodes.iter_values().flatten() {
            node.conditions.send_modify(|it| it.cpu_competitor_count = load.competitor_count);
        }
        test(&cluster).await;
        cluster.check_no_member_is_omitted();
    });
    assert_eq!(report.violations, [""; 0]);
}

#[test]
fn backlog_after_a_pause_of_all_nodes_fails_no_later_epoch() {
    let load = Load { member_count: 12, message_cpu_micros: 190, competitor_count: 9 };
    check_recovery(load, Duration::from_secs(16));
}

/// A node spends as much CPU time on each member's messages as on those of 70 in the reference cluster.
#[test]
#[ignore = "extended: 70 members take minutes"]
fn overload_of_many_members_ends_after_a_pause_of_any_length() {
    for pause_seconds in [6, 16, 46] {
        let load = Load { member_count: 70, message_cpu_micros: 130, competitor_count: 7 };
        check_recovery(load, Duration::from_secs(pause_seconds));
    }
}

const EXCESSIVE_LOAD: Load =
    Load { member_count: 12, message_cpu_micros: 700, competitor_count: 7 };

/// Epochs may fail while the load lasts, but not the third after its end.
#[test]
fn backlog_that_outlasts_the_maximum_seal_deadline_leaves_out_no_member() {
    check_load(0, EXCESSIVE_LOAD, async |cluster| {
        cluster.wait_for_result(cluster.get_current_epoch()).await;
        let epoch = pause_all_nodes(cluster, Duration::from_secs(16)).await;
        cluster.wait_for_result(epoch + 2).await;
        for node in cluster.nodes.iter_values().flatten() {
            node.conditions.send_modify(|it| it.cpu_competitor_count = 0);
        }
        let epoch = cluster.get_current_epoch() + 2;
        cluster.check_promises(epoch..epoch + 1).await;
    });
}

/// Known issue: waits for a core lengthen the link probes unevenly, and demote healthy nodes.
#[test]
#[should_panic(expected = "failed: Some(Timeout)")]
fn first_epoch_under_an_excessive_load_is_published() {
    for seed in 0..16 {
        check_load(seed, EXCESSIVE_LOAD, async |cluster| {
            let epoch = cluster.get_current_epoch();
            cluster.check_promises(epoch..epoch + 1).await;
        });
    }
}

/// The new members never start their gateways.
#[test]
fn election_timeout_grows_with_the_members_without_a_restart() {
    let report = run_simulation(0, async |world| {
        let cluster = Cluster::start_machines(&world, ClusterShape::SMALLEST);
        cluster.wait_for_result(TestConsortium::FIRST_EPOCH).await;
        let consortium = cluster.get_consortium();
        let mut successor = consortium.get_latest().create_successor(cluster.get_current_epoch());
        successor.members.clone_from(&TestConsortium::new(900).consortium.get_latest().members);
        cluster.record_version(successor).await;
        cluster.sleep_until_offset(5_000).await;
        let leader = cluster.find_leader(GroupId::A).unwrap();
        let check_followers = async {
            tokio::time::sleep(Duration::from_millis(690)).await;
            let followers = cluster.nodes.a.iter().filter(|it| it.address != leader.address);
            let mut followers = followers.filter_map(|it| cluster.find_node(it));
            assert!(!followers.any(|it| it.is_leader()), "a stall of 0.7 s has caused an election");
        };
        tokio::join!(
            Fault::Pause.inject_into(&leader, Duration::from_millis(700)),
            check_followers
        );
    });
    assert_eq!(report.violations, [""; 0]);
}
