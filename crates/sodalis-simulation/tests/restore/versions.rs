//! Configuration versions that start, are cancelled or are abandoned while groups are down, or
//! after their backup.

use sodalis_protocol::config::SignedConfiguration;
use sodalis_protocol::{Configuration, Consortium};

use super::*;

/// Returns `history` with a version that starts at `first_epoch`.
fn extend_history(
    history: &Consortium,
    first_epoch: Epoch,
    change: impl FnOnce(&mut Configuration),
) -> Arc<Consortium> {
    let mut successor = history.get_latest().create_successor(first_epoch);
    change(&mut successor);
    Arc::new(history.create_extension(&[TestConsortium::sign_configuration(successor)]).unwrap())
}

/// Restores all groups in epoch 9, from a backup of epoch 1 that has the history `saved`. Every
/// process has `installed`, under which the results must continue until after its last version's start.
fn check_restore_with_history(saved: &Consortium, installed: Arc<Consortium>) {
    run_simulation(0, async |world| {
        let cluster = Cluster::create_machines(&world, ClusterShape::SMALLEST, installed.clone());
        world.list_machines().iter().for_each(Machine::start_process);
        cluster.wait_for_result(FIRST_EPOCH + 1).await;
        sleep(Duration::from_secs(1)).await;
        let mut backup = back_up_ledger(&cluster.nodes.a[0]);
        backup.insert(STORED_CONSORTIUM_FILE.to_owned(), saved.encode_file().into_bytes());
        cluster.wait_for_result(FIRST_EPOCH + 8).await;
        let expected = cluster.list_results(&cluster.gateways[0]);
        let nodes = list_nodes(&cluster, &GroupId::ALL);
        nodes.iter().for_each(|node| restore_ledger(node, &backup));
        nodes.iter().for_each(Machine::start_process);
        check_continuation(&cluster, &cluster.gateways[0], &expected).await;
        cluster.wait_for_result(installed.get_latest().first_epoch).await;
        for node in nodes {
            let stored = node.get_disk().read_file(STORED_CONSORTIUM_FILE).unwrap();
            assert_eq!(stored, installed.encode_file().into_bytes());
        }
    });
}

#[test]
fn restored_groups_take_a_version_that_abandons_a_proposal() {
    let initial = TestConsortium::new(5).consortium;
    let abandoned = initial.get_latest().create_successor(FIRST_EPOCH + 3);
    let replacement =
        Configuration { base_version: Some(1), ..abandoned.create_successor(FIRST_EPOCH + 3) };
    let versions = [
        SignedConfiguration::create_abandoned(abandoned),
        TestConsortium::sign_configuration(replacement),
    ];
    check_restore_with_history(&initial, initial.create_extension(&versions).unwrap().into());
}

#[test]
fn restored_groups_drop_a_version_that_was_cancelled_after_the_backup() {
    let saved = extend_history(&TestConsortium::new(5).consortium, FIRST_EPOCH + 4, |_| {});
    // The replacement starts with it, later, or after the restore.
    for offset in [4, 6, 16] {
        let installed =
            extend_history(&saved, FIRST_EPOCH + offset, |it| it.base_version = Some(1));
        check_restore_with_history(&saved, installed);
    }
}

#[test]
fn restored_groups_take_the_pending_version_after_the_one_that_has_started() {
    let initial = TestConsortium::new(5).consortium;
    let started = extend_history(&initial, FIRST_EPOCH + 3, |_| {});
    check_restore_with_history(&initial, extend_history(&started, FIRST_EPOCH + 16, |_| {}));
}

#[test]
fn restored_groups_wait_for_a_member_that_has_joined_after_the_backup() {
    run_simulation(0, async |world| {
        let initial = TestConsortium::new(5).consortium;
        let rotated_party = Party::Member(TestConsortium::get_member_name(0));
        let changed = create_changed_consortium(&initial, &rotated_party);
        let shape = ClusterShape { member_count: 6, ..ClusterShape::SMALLEST };
        let cluster = Cluster::create_machines(&world, shape, changed);
        world.list_machines().iter().for_each(Machine::start_process);
        cluster.wait_for_result(FIRST_EPOCH + 1).await;
        sleep(Duration::from_secs(1)).await;
        let mut backup = back_up_ledger(&cluster.nodes.a[0]);
        backup.insert(STORED_CONSORTIUM_FILE.to_owned(), initial.encode_file().into_bytes());
        cluster.wait_for_result(FIRST_EPOCH + 6).await;
        sleep(Duration::from_secs(1)).await;
        let (new_gateway, mut machines) =
            (&cluster.gateways[5], list_nodes(&cluster, &GroupId::ALL));
        let expected = cluster.list_results(new_gateway);
        new_gateway.cut_power();
        machines.extend_from_slice(&cluster.gateways[..5]);
        machines.iter().for_each(|machine| restore_ledger(machine, &backup));
        machines.iter().for_each(Machine::start_process);
        sleep(Duration::from_secs(60)).await;
        new_gateway.start_process();
        check_continuation(&cluster, &cluster.gateways[0], &expected).await;
    });
}

#[test]
fn key_rotation_that_is_installed_while_two_groups_are_down_splits_no_groups() {
    for is_third_down_at_start in [false, true] {
        run_simulation(0, async |world| {
            let initial = TestConsortium::new(5).consortium;
            let changed = create_changed_consortium(&initial, &Party::Group(GroupId::A));
            let shape = ClusterShape { member_count: 6, ..ClusterShape::SMALLEST };
            let cluster = Cluster::create_machines(&world, shape, changed.clone());
            for machine in world.list_machines() {
                if !Arc::ptr_eq(&machine, &cluster.gateways[5]) {
                    cluster.install_consortium(&machine, &initial);
                }
                machine.start_process();
            }
            cluster.wait_for_result(FIRST_EPOCH).await;
            let expected = cluster.list_results(&cluster.gateways[0]);
            let stopped_nodes = list_nodes(&cluster, &GroupId::ALL[..2]);
            stopped_nodes.iter().for_each(|node| node.cut_power());
            world.list_machines().iter().for_each(|it| cluster.install_consortium(it, &changed));
            sleep(Duration::from_secs(70)).await;
            let late_nodes = if is_third_down_at_start { &cluster.nodes.c[..] } else { &[] };
            late_nodes.iter().for_each(|node| node.cut_power());
            stopped_nodes.iter().for_each(Machine::start_process);
            sleep(Duration::from_secs(40)).await;
            late_nodes.iter().for_each(Machine::start_process);
            check_continuation(&cluster, &cluster.gateways[0], &expected).await;
        });
    }
}

#[test]
fn two_groups_that_have_missed_a_version_without_new_keys_fail_epochs_without_the_third() {
    run_simulation(0, async |world| {
        let initial = TestConsortium::new(5).consortium;
        let changed = extend_history(&initial, FIRST_EPOCH + 4, |_| {});
        let cluster = Cluster::create_machines(&world, ClusterShape::SMALLEST, changed.clone());
        for machine in world.list_machines() {
            cluster.install_consortium(&machine, &initial);
            machine.start_process();
        }
        cluster.wait_for_result(FIRST_EPOCH).await;
        let nodes = list_nodes(&cluster, &GroupId::ALL);
        nodes[..6].iter().for_each(|node| node.cut_power());
        world.list_machines().iter().for_each(|it| cluster.install_consortium(it, &changed));
        sleep(Duration::from_secs(5)).await;
        cluster.nodes.c.iter().for_each(|node| node.cut_power());
        sleep(Duration::from_secs(60)).await;
        nodes[..6].iter().for_each(Machine::start_process);
        let epoch = cluster.get_current_epoch();
        cluster.wait_for_result(epoch).await;
        let expected = cluster.list_results(&cluster.gateways[0]);
        assert!(expected.iter().any(|result| result.epoch == epoch), "epoch {epoch} is not final");
        cluster.nodes.c.iter().for_each(Machine::start_process);
        check_continuation(&cluster, &cluster.gateways[0], &expected).await;
    });
}
