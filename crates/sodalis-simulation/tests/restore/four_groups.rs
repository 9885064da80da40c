//! Starts and restores in a consortium of four groups.

use rayon::prelude::*;
use sodalis_protocol::GroupId::{A, B, C, D};

use super::*;

fn check_four_groups(test: impl AsyncFnOnce(&Cluster)) {
    let report = run_simulation(0, async |world| {
        world.set_groups(GroupSet::FOUR);
        test(&Cluster::start_machines(&world, ClusterShape::SMALLEST)).await;
    });
    assert_eq!(report.violations, [""; 0]);
}

#[test]
fn new_consortium_publishes_before_its_fourth_group_has_ever_run() {
    [A, D].into_par_iter().for_each(|group| {
        check_four_groups(async |cluster| {
            cluster.nodes[group].iter().for_each(|node| node.kill_process());
            cluster.wait_for_result(FIRST_EPOCH + 1).await;
            cluster.nodes[group].iter().for_each(Machine::start_process);
            cluster.wait_until_unfenced(group).await;
            cluster.nodes[B].iter().for_each(|node| node.kill_process());
            cluster.check_promises(FIRST_EPOCH..cluster.get_current_epoch() + 2).await;
        });
    });
}

#[test]
fn group_that_restarts_with_wrong_clocks_is_fenced_for_exactly_the_closed_epochs() {
    [-3_600_000, 3_600_000].into_par_iter().for_each(|offset_millis| {
        check_four_groups(async |cluster| {
            cluster.wait_for_result(FIRST_EPOCH + 1).await;
            for node in &cluster.nodes[A] {
                node.kill_process();
                node.conditions.send_modify(|it| it.clock_offset_millis = offset_millis);
            }
            cluster.nodes[A].iter().for_each(Machine::start_process);
            cluster.check_promises(FIRST_EPOCH..FIRST_EPOCH + 3).await;
            let state = cluster.find_node(&cluster.nodes[A][0]).unwrap().get_state();
            assert_eq!(state.get_fence().find_end_epoch(), Some(FIRST_EPOCH + 2));
        });
    });
}

#[test]
fn each_group_in_turn_rejoins_from_a_backup_or_from_nothing_without_an_operator() {
    [false, true].into_par_iter().for_each(|has_backup| {
        check_four_groups(async |cluster| {
            cluster.wait_for_result(FIRST_EPOCH + 1).await;
            sleep(Duration::from_secs(1)).await;
            let backup =
                if has_backup { back_up_ledger(&cluster.nodes.a[0]) } else { Backup::new() };
            for (group, offset_millis) in [(A, 5_000), (B, -1_000), (C, 300), (D, 700)] {
                cluster.sleep_until_offset(offset_millis).await;
                cluster.nodes[group].iter().for_each(|node| restore_ledger(node, &backup));
                cluster.nodes[group].iter().for_each(Machine::start_process);
                cluster.wait_until_unfenced(group).await;
            }
            cluster.check_promises(FIRST_EPOCH..cluster.get_current_epoch() + 2).await;
        });
    });
}

#[test]
fn restored_group_and_a_restarted_one_publish_after_a_checkpoint_while_a_third_is_down() {
    check_four_groups(async |cluster| {
        let [expected, _] = signed_entry::restore_beside_stopped_group(cluster, false).await;
        cluster.recover_ledger(&[A, C, D], ProposeCheckpoint::default()).await;
        check_continuation(cluster, &cluster.gateways[0], &expected).await;
        cluster.nodes[B].iter().for_each(Machine::start_process);
        cluster.wait_for_group(B).await;
    });
}

/// Group d misses the last epochs, so its ledger proves nothing even if it has run throughout.
fn check_restore_without_gateways(restored_groups: &[GroupId]) {
    check_four_groups(async |cluster| {
        let pause_group_d = |is_paused| {
            cluster.nodes[D]
                .iter()
                .for_each(|node| node.conditions.send_modify(|it| it.is_paused = is_paused));
        };
        cluster.wait_for_result(FIRST_EPOCH + 1).await;
        sleep(Duration::from_secs(1)).await;
        let backup = back_up_ledger(&cluster.nodes.a[0]);
        pause_group_d(true);
        cluster.wait_for_result(FIRST_EPOCH + 3).await;
        sleep(Duration::from_secs(1)).await;
        let expected = cluster.list_results(&cluster.gateways[0]);
        cluster.gateways.iter().for_each(|gateway| gateway.kill_process());
        let nodes = list_nodes(cluster, restored_groups);
        nodes.iter().for_each(|node| restore_ledger(node, &backup));
        sleep(Duration::from_secs(30)).await;
        pause_group_d(false);
        nodes.iter().for_each(Machine::start_process);
        sleep(Duration::from_secs(30)).await;
        check_wait_for_first_gateway(cluster).await;
        cluster.gateways.iter().for_each(Machine::start_process);
        recover_ledger(cluster).await;
        check_continuation(cluster, &cluster.gateways[0], &expected).await;
    });
}

#[test]
fn two_restored_groups_change_no_result_while_the_gateways_are_down() {
    check_restore_without_gateways(&[A, B]);
}

#[test]
fn three_restored_groups_change_no_result_while_the_gateways_are_down() {
    check_restore_without_gateways(&[A, B, C]);
}

#[test]
fn four_restored_groups_change_no_result_while_the_gateways_are_down() {
    check_restore_without_gateways(&[A, B, C, D]);
}

/// Group d tells the gateways that it has their results, and gives them to no other group.
#[test]
fn group_that_withholds_the_newest_results_blocks_no_recovery() {
    check_four_groups(async |cluster| {
        cluster.wait_for_result(FIRST_EPOCH + 1).await;
        sleep(Duration::from_secs(1)).await;
        let backup = back_up_ledger(&cluster.nodes.a[0]);
        cluster.wait_for_result(FIRST_EPOCH + 4).await;
        sleep(Duration::from_secs(1)).await;
        let expected = cluster.list_results(&cluster.gateways[0]);
        let nodes = list_nodes(cluster, &[A, B, C]);
        for node in &nodes {
            restore_ledger(node, &backup);
            for faulty_node in &cluster.nodes[D] {
                node.world.set_link_blocked(faulty_node, node, true);
            }
        }
        sleep(Duration::from_secs(30)).await;
        nodes.iter().for_each(Machine::start_process);
        recover_ledger(cluster).await;
        check_continuation(cluster, &cluster.gateways[0], &expected).await;
    });
}
