//! Configuration versions that start, are cancelled or are abandoned while groups are down, or
//! after their backup.

use sodalis_protocol::config::SignedConfiguration;
use sodalis_protocol::{Configuration, Consortium};

use super::*;

/// Returns `history` with a version that starts at `first_epoch`.
pub fn extend_history(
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
        let nodes = list_nodes(&cluster, &GroupSet::THREE);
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
            (&cluster.gateways[5], list_nodes(&cluster, &GroupSet::THREE));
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
            let stopped_nodes = list_nodes(&cluster, &GroupSet::THREE[..2]);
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
        let nodes = list_nodes(&cluster, &GroupSet::THREE);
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

/// Requires that the groups finalize an epoch after `expected`, and then publish.
async fn check_resumption(cluster: &Cluster, expected: &[EpochResult]) {
    sleep(Duration::from_secs(90)).await;
    let result_count = cluster.list_results(&cluster.gateways[0]).len();
    assert!(result_count > expected.len(), "the groups finalize no epoch");
    check_continuation(cluster, &cluster.gateways[0], expected).await;
}

pub fn rotate_group_key(configuration: &mut Configuration) {
    let key = TestConsortium::get_rotated_key(&Party::Group(GroupId::A));
    configuration.groups.a.signing_key = key.get_public_key();
}

/// All nodes lose their disks after epoch 5, and start with a key rotation in epoch 3 that no process
/// has used. Group c is down for `failed_count` epochs from that one on. Returns the earlier results.
async fn start_empty_groups_with_refused_version(
    world: &World,
    failed_count: u64,
) -> (Cluster, Vec<EpochResult>) {
    let initial = TestConsortium::new(5).consortium;
    let refused = extend_history(&initial, FIRST_EPOCH + 3, rotate_group_key);
    let cluster = Cluster::create_machines(world, ClusterShape::SMALLEST, initial);
    world.list_machines().iter().for_each(Machine::start_process);
    cluster.wait_for_result(FIRST_EPOCH + 2).await;
    if failed_count > 0 {
        cluster.nodes.c.iter().for_each(|node| node.cut_power());
        cluster.wait_for_result(FIRST_EPOCH + 2 + failed_count).await;
        cluster.nodes.c.iter().for_each(Machine::start_process);
    }
    cluster.wait_for_result(FIRST_EPOCH + 5).await;
    let expected = cluster.list_results(&cluster.gateways[0]);
    let nodes = list_nodes(&cluster, &GroupSet::THREE);
    nodes.iter().for_each(|node| restore_ledger(node, &Backup::new()));
    nodes.iter().for_each(|node| cluster.install_consortium(node, &refused));
    nodes.iter().for_each(Machine::start_process);
    sleep(Duration::from_secs(35)).await;
    (cluster, expected)
}

#[test]
fn empty_groups_withdraw_a_refused_version_of_their_installed_file() {
    for failed_count in [0, 1] {
        run_simulation(0, async |world| {
            let (cluster, _) = start_empty_groups_with_refused_version(&world, failed_count).await;
            let expected = TestConsortium::new(5).consortium.encode_file().into_bytes();
            for node in list_nodes(&cluster, &GroupSet::THREE) {
                let stored = node.get_disk().read_file(STORED_CONSORTIUM_FILE).unwrap();
                assert!(stored == expected, "{} has the refused version", node.identity.name);
            }
        });
    }
}

/// A known issue: their first rosters name the version, and a roster never drops one.
#[test]
#[should_panic(expected = "the groups finalize no epoch")]
fn empty_groups_continue_after_they_withdraw_a_refused_version() {
    run_simulation(0, async |world| {
        let (cluster, expected) = start_empty_groups_with_refused_version(&world, 0).await;
        check_resumption(&cluster, &expected).await;
    });
}

/// With only failed epochs since the refused version, the groups cannot verify the gateways' ledgers.
#[test]
fn confirmation_must_name_each_member_that_reports_a_longer_ledger() {
    run_simulation(0, async |world| {
        let (cluster, _) = start_empty_groups_with_refused_version(&world, 3).await;
        let members = Vec::from_iter(cluster.gateways.iter().map(|it| it.identity.name.clone()));
        let confirm_without_members = |count: usize| {
            let ignored_members = members[..count].to_vec();
            send_confirmation(&cluster, ConfirmRestore { ignored_members })
        };
        for count in [0, 4] {
            let error = confirm_without_members(count).await.unwrap_err().to_string();
            assert!(error.contains(&members[4].to_string()), "{error}");
        }
        confirm_without_members(5).await.unwrap();
    });
}

/// Restores all groups from a backup of epoch 1 that has the history `saved`. Every process has
/// `installed`. Group c has been down since, so the epochs until epoch 6 have failed.
fn check_restore_before_failed_epochs(saved: &Consortium, installed: Arc<Consortium>) {
    run_simulation(0, async |world| {
        let cluster = Cluster::create_machines(&world, ClusterShape::SMALLEST, installed);
        world.list_machines().iter().for_each(Machine::start_process);
        cluster.wait_for_result(FIRST_EPOCH + 1).await;
        sleep(Duration::from_secs(1)).await;
        let mut backup = back_up_ledger(&cluster.nodes.a[0]);
        backup.insert(STORED_CONSORTIUM_FILE.to_owned(), saved.encode_file().into_bytes());
        cluster.nodes.c.iter().for_each(|node| node.cut_power());
        cluster.wait_for_result(FIRST_EPOCH + 6).await;
        let expected = cluster.list_results(&cluster.gateways[0]);
        assert!(expected[2..].iter().all(|result| result.status == Status::Failed));
        let nodes = list_nodes(&cluster, &GroupSet::THREE);
        nodes.iter().for_each(|node| restore_ledger(node, &backup));
        nodes.iter().for_each(Machine::start_process);
        check_resumption(&cluster, &expected).await;
    });
}

#[test]
fn restored_groups_take_a_rotation_under_which_every_epoch_has_failed() {
    let initial = TestConsortium::new(5).consortium;
    let rotated = extend_history(&initial, FIRST_EPOCH + 4, rotate_group_key);
    check_restore_before_failed_epochs(&initial, rotated);
    let changed = extend_history(&initial, FIRST_EPOCH + 3, |_| {});
    let rotated = extend_history(&changed, FIRST_EPOCH + 5, rotate_group_key);
    check_restore_before_failed_epochs(&initial, rotated);
}

#[test]
fn restored_groups_drop_a_cancelled_rotation_after_which_every_epoch_has_failed() {
    let initial = TestConsortium::new(5).consortium;
    let saved = extend_history(&initial, FIRST_EPOCH + 4, rotate_group_key);
    let replacement = Configuration {
        base_version: Some(1),
        groups: initial.get_latest().groups.clone(),
        ..saved.get_latest().create_successor(FIRST_EPOCH + 5)
    };
    let installed = saved.create_extension(&[TestConsortium::sign_configuration(replacement)]);
    check_restore_before_failed_epochs(&saved, installed.unwrap().into());
}

#[test]
fn key_rotation_in_the_file_of_any_one_node_splits_no_groups() {
    for node_index in 0..2 {
        run_simulation(0, async |world| {
            let initial = TestConsortium::new(5).consortium;
            let changed = extend_history(&initial, FIRST_EPOCH + 4, rotate_group_key);
            let cluster = Cluster::create_machines(&world, ClusterShape::SMALLEST, changed.clone());
            for machine in world.list_machines() {
                cluster.install_consortium(&machine, &initial);
                machine.start_process();
            }
            cluster.wait_for_result(FIRST_EPOCH).await;
            let expected = cluster.list_results(&cluster.gateways[0]);
            let stopped_nodes = list_nodes(&cluster, &GroupSet::THREE[..2]);
            stopped_nodes.iter().for_each(|node| node.cut_power());
            let nodes = [&cluster.nodes.a[node_index], &cluster.nodes.c[0]];
            for machine in nodes.into_iter().chain(&cluster.gateways) {
                cluster.install_consortium(machine, &changed);
            }
            sleep(Duration::from_secs(70)).await;
            cluster.nodes.c.iter().for_each(|node| node.cut_power());
            stopped_nodes.iter().for_each(Machine::start_process);
            sleep(Duration::from_secs(60)).await;
            cluster.nodes.c.iter().for_each(Machine::start_process);
            check_resumption(&cluster, &expected).await;
        });
    }
}
