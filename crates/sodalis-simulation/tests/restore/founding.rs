//! Groups with empty disks, which are either new or have lost everything.

use rayon::prelude::*;

use super::*;

/// Erases every node's disk, and starts the nodes 60 s before it returns.
async fn restart_with_empty_disks(cluster: &Cluster) {
    let nodes = list_nodes(cluster, &cluster.groups);
    nodes.iter().for_each(|node| restore_ledger(node, &Backup::new()));
    nodes.iter().for_each(Machine::start_process);
    sleep(Duration::from_secs(60)).await;
    for node in nodes {
        let node = cluster.find_node(&node).unwrap();
        assert_eq!(node.get_ledger().get_head().next_epoch, FIRST_EPOCH, "an epoch was signed");
        assert!(node.check_health().unwrap_err().to_string().contains("sodalis group init"));
    }
}

#[test]
fn groups_that_start_after_the_first_close_sign_no_entry_until_they_are_founded() {
    for groups in [GroupSet::THREE, GroupSet::FOUR] {
        run_simulation(0, async |world| {
            world.set_groups(groups);
            let cluster = Cluster::start_machines(&world, ClusterShape::SMALLEST);
            sleep(Duration::from_secs(9)).await;
            restart_with_empty_disks(&cluster).await;
            // The last group joins without its operator.
            for &group in &groups[..groups.len() - 1] {
                cluster.call_as_operator(group, FoundGroup).await.unwrap();
            }
            check_continuation(&cluster, &cluster.gateways[0], &[]).await;
        });
    }
}

#[test]
fn one_of_three_groups_rejoins_from_empty_disks_without_an_operator_or_a_failed_epoch() {
    [5_000, -1_000, 300, 700, 1_100].into_par_iter().for_each(|offset_millis| {
        run_simulation(0, async |world| {
            let cluster = Cluster::start_machines(&world, ClusterShape::SMALLEST);
            cluster.wait_for_result(FIRST_EPOCH + 1).await;
            cluster.sleep_until_offset(offset_millis).await;
            cluster.nodes.c.iter().for_each(|node| restore_ledger(node, &Backup::new()));
            cluster.nodes.c.iter().for_each(Machine::start_process);
            check_continuation(&cluster, &cluster.gateways[0], &[]).await;
            for result in &cluster.list_results(&cluster.gateways[0])[1..] {
                assert_eq!(result.status, Status::Published, "offset_millis={offset_millis}");
            }
        });
    });
}

#[test]
fn empty_groups_change_no_result_while_the_gateways_are_down() {
    for groups in [GroupSet::THREE, GroupSet::FOUR] {
        run_simulation(0, async |world| {
            world.set_groups(groups);
            let cluster = Cluster::start_machines(&world, ClusterShape::SMALLEST);
            cluster.wait_for_result(FIRST_EPOCH + 2).await;
            sleep(Duration::from_secs(1)).await;
            let expected = cluster.list_results(&cluster.gateways[0]);
            cluster.gateways.iter().for_each(|gateway| gateway.cut_power());
            cluster.sleep_until_offset(-1_000).await;
            restart_with_empty_disks(&cluster).await;
            cluster.gateways.iter().for_each(Machine::start_process);
            sleep(Duration::from_secs(10)).await;
            let error = cluster.call_as_operator(GroupId::A, FoundGroup).await.unwrap_err();
            assert!(error.to_string().contains("the consortium is not new"), "{error}");
            recover_ledger(&cluster).await;
            check_continuation(&cluster, &cluster.gateways[0], &expected).await;
        });
    }
}

/// Returns once the groups have failed or withheld an epoch without any gateway.
async fn start_without_gateways(world: &World) -> Cluster {
    let cluster = Cluster::start_machines(world, ClusterShape::SMALLEST);
    cluster.gateways.iter().for_each(|gateway| gateway.cut_power());
    sleep(Duration::from_secs(40)).await;
    assert!(get_next_epoch(&cluster) > FIRST_EPOCH);
    cluster
}

fn get_next_epoch(cluster: &Cluster) -> Epoch {
    cluster.find_node(&cluster.nodes.a[0]).unwrap().get_ledger().get_head().next_epoch
}

#[test]
fn snapshots_without_a_published_result_change_no_result_while_the_gateways_are_down() {
    for groups in [GroupSet::THREE, GroupSet::FOUR] {
        run_simulation(0, async |world| {
            world.set_groups(groups);
            let cluster = start_without_gateways(&world).await;
            let (nodes, next_epoch) = (list_nodes(&cluster, &groups), get_next_epoch(&cluster));
            let snapshots =
                Vec::from_iter(nodes.iter().map(|it| it.file_system.lock().take_backup()));
            cluster.gateways.iter().for_each(Machine::start_process);
            check_continuation(&cluster, &cluster.gateways[0], &[]).await;
            let expected = cluster.list_results(&cluster.gateways[0]);
            world.list_machines().iter().for_each(|machine| machine.cut_power());
            for (node, snapshot) in nodes.iter().zip(snapshots) {
                *node.file_system.lock() = snapshot;
                node.start_process();
            }
            sleep(Duration::from_secs(60)).await;
            assert!(get_next_epoch(&cluster) <= next_epoch, "the groups signed an epoch again");
            cluster.gateways.iter().for_each(Machine::start_process);
            sleep(Duration::from_secs(30)).await;
            check_continuation(&cluster, &cluster.gateways[0], &expected).await;
        });
    }
}

#[test]
fn new_consortium_that_restarts_without_gateways_continues_once_it_is_founded_again() {
    run_simulation(0, async |world| {
        let cluster = start_without_gateways(&world).await;
        for node in list_nodes(&cluster, &cluster.groups) {
            node.cut_power();
            node.start_process();
        }
        sleep(Duration::from_secs(40)).await;
        let stalled_epoch = get_next_epoch(&cluster);
        assert!(stalled_epoch + 3 < cluster.get_current_epoch());
        for &group in &cluster.groups[..] {
            cluster.call_as_operator(group, FoundGroup).await.unwrap();
        }
        sleep(Duration::from_secs(30)).await;
        assert!(get_next_epoch(&cluster) > stalled_epoch + 3);
    });
}

/// A known issue: the groups see exactly what they see in a new consortium.
#[test]
#[should_panic(expected = "the groups signed an epoch again")]
fn groups_that_are_founded_again_change_no_result_while_the_gateways_are_down() {
    run_simulation(0, async |world| {
        let cluster = Cluster::start_machines(&world, ClusterShape::SMALLEST);
        cluster.wait_for_result(FIRST_EPOCH + 2).await;
        cluster.gateways.iter().for_each(|gateway| gateway.cut_power());
        restart_with_empty_disks(&cluster).await;
        for &group in &cluster.groups[..] {
            let _ = cluster.call_as_operator(group, FoundGroup).await;
        }
        sleep(Duration::from_secs(30)).await;
        let head = cluster.find_node(&cluster.nodes.a[0]).unwrap().get_ledger().get_head();
        assert!(head.next_epoch == FIRST_EPOCH, "the groups signed an epoch again");
    });
}
