//! Groups that return to a state from before a version that they had accepted.

use sodalis_protocol::{Configuration, Consortium};

use super::versions::{extend_history, rotate_group_key};
use super::*;

const CHANGES: [fn(&mut Configuration); 2] = [|_| {}, rotate_group_key];

/// What the nodes had stored before the version.
struct SavedState {
    backup: Backup,
    snapshots: Vec<FileSystem>,
}

/// Starts six members under `initial`, saves the nodes' state after the second epoch, and then
/// installs `changed` on every machine.
async fn start_and_install_version(
    world: &World,
    initial: &Arc<Consortium>,
    changed: &Arc<Consortium>,
) -> (Cluster, SavedState) {
    let shape = ClusterShape { member_count: 6, ..ClusterShape::SMALLEST };
    let cluster = Cluster::create_machines(world, shape, changed.clone());
    for machine in world.list_machines() {
        cluster.install_consortium(&machine, initial);
        machine.start_process();
    }
    cluster.wait_for_result(initial.get_genesis().next_epoch + 1).await;
    sleep(Duration::from_secs(1)).await;
    let backup = back_up_ledger(&cluster.nodes.a[0]);
    let nodes = list_nodes(&cluster, &GroupSet::THREE);
    let snapshots = nodes.iter().map(|node| node.file_system.lock().take_backup()).collect();
    world.list_machines().iter().for_each(|machine| cluster.install_consortium(machine, changed));
    sleep(Duration::from_secs(1)).await;
    (cluster, SavedState { backup, snapshots })
}

fn roll_back_nodes(nodes: &[Arc<Machine>], snapshots: Vec<FileSystem>) {
    for (node, snapshot) in nodes.iter().zip(snapshots) {
        node.cut_power();
        *node.file_system.lock() = snapshot;
    }
}

/// Requires that the groups continue after `expected`, and that every node has `history`.
async fn check_history(cluster: &Cluster, expected: &[EpochResult], history: &Consortium) {
    cluster.wait_for_result(cluster.get_current_epoch() + 3).await;
    let results = cluster.list_results(&cluster.gateways[0]);
    assert!(results.len() > expected.len(), "the groups do not continue the gateways' ledger");
    check_continuation(cluster, &cluster.gateways[0], expected).await;
    for node in list_nodes(cluster, &GroupSet::THREE) {
        let stored = node.get_disk().read_file(STORED_CONSORTIUM_FILE).unwrap();
        assert!(stored == history.encode_file().into_bytes(), "the groups have undone the version");
    }
}

/// The installed files are rolled back too, so only a proof gives the groups the version.
fn check_early_rollback(groups: &[GroupId], epoch_seconds: u64, change: fn(&mut Configuration)) {
    run_simulation(0, async |world| {
        let fixture = TestConsortium::with_changes(6, |configuration| {
            configuration.timing.epoch_seconds = epoch_seconds;
            configuration.first_epoch = configuration.timing.get_epoch_at(world.get_unix_millis());
        });
        let initial = fixture.consortium;
        let first_epoch = initial.get_genesis().next_epoch;
        let changed = extend_history(&initial, first_epoch + 4, change);
        let (cluster, saved) = start_and_install_version(&world, &initial, &changed).await;
        cluster.wait_for_result(first_epoch + 4).await;
        let expected = cluster.list_results(&cluster.gateways[0]);
        let nodes = list_nodes(&cluster, groups);
        roll_back_nodes(&nodes, saved.snapshots);
        nodes.iter().for_each(|node| cluster.install_consortium(node, &initial));
        nodes.iter().for_each(Machine::start_process);
        check_history(&cluster, &expected, &changed).await;
    });
}

#[test]
fn groups_with_old_disks_take_the_results_of_gateways_whose_next_epoch_is_not_late() {
    for change in CHANGES {
        check_early_rollback(&GroupSet::THREE, 10, change);
    }
}

#[test]
fn groups_with_old_disks_take_a_version_before_the_end_of_a_long_epoch() {
    check_early_rollback(&GroupSet::THREE[..2], 60, |_| {});
    check_early_rollback(&GroupSet::THREE, 60, |_| {});
}

#[test]
fn early_confirmation_discards_no_result_of_a_running_gateway() {
    for change in CHANGES {
        run_simulation(0, async |world| {
            let initial = TestConsortium::new(6).consortium;
            let changed = extend_history(&initial, FIRST_EPOCH + 4, change);
            let (cluster, saved) = start_and_install_version(&world, &initial, &changed).await;
            cluster.gateways[5].cut_power();
            cluster.exempt_gateway_permanently(&cluster.gateways[5]);
            cluster.wait_for_result(FIRST_EPOCH + 4).await;
            let expected = cluster.list_results(&cluster.gateways[0]);
            let nodes = list_nodes(&cluster, &GroupSet::THREE);
            nodes.iter().for_each(|node| restore_ledger(node, &saved.backup));
            nodes.iter().for_each(Machine::start_process);
            repeat_confirmation(&cluster).await;
            check_history(&cluster, &expected, &changed).await;
        });
    }
}

async fn repeat_confirmation(cluster: &Cluster) {
    for _ in 0..100 {
        sleep(Duration::from_millis(200)).await;
        if send_confirmation(cluster, ConfirmRestore::default()).await.is_ok() {
            return;
        }
    }
    panic!("every confirmation has failed");
}

#[derive(Clone, Copy, PartialEq)]
enum Recovery {
    RunningGateways,
    /// The version has governed an epoch, and the gateways are restored too.
    TotalLoss,
    /// Only epochs that have failed are under the version.
    FailedEpochs,
    /// One gateway stays down.
    Confirmation,
    /// Only one node of each group has the current file.
    OneFilePerGroup,
    OldDisks,
}

/// Returns all groups to a state from before a version under which no process has a published result.
fn check_unproven_version(recovery: Recovery) {
    for change in CHANGES {
        run_simulation(0, async |world| {
            let initial = TestConsortium::new(6).consortium;
            let changed = extend_history(&initial, FIRST_EPOCH + 4, change);
            let (cluster, saved) = start_and_install_version(&world, &initial, &changed).await;
            let mut expected = cluster.list_results(&cluster.gateways[0]);
            let mut machines = list_nodes(&cluster, &GroupSet::THREE);
            match recovery {
                Recovery::TotalLoss => {
                    cluster.wait_for_result(FIRST_EPOCH + 4).await;
                    machines.extend_from_slice(&cluster.gateways);
                }
                Recovery::FailedEpochs => {
                    cluster.nodes.c.iter().for_each(|node| node.cut_power());
                    cluster.wait_for_result(FIRST_EPOCH + 5).await;
                    expected = cluster.list_results(&cluster.gateways[0]);
                }
                Recovery::Confirmation => {
                    cluster.gateways[5].cut_power();
                    cluster.exempt_gateway_permanently(&cluster.gateways[5]);
                }
                _ => {}
            }
            if recovery == Recovery::OldDisks {
                roll_back_nodes(&machines, saved.snapshots);
            } else {
                machines.iter().for_each(|machine| restore_ledger(machine, &saved.backup));
            }
            if recovery == Recovery::OneFilePerGroup {
                let others = GroupSet::THREE.iter().flat_map(|&group| &cluster.nodes[group][1..]);
                others.for_each(|node| cluster.install_consortium(node, &initial));
            }
            sleep(Duration::from_secs(35)).await;
            machines.iter().for_each(Machine::start_process);
            if recovery == Recovery::Confirmation {
                repeat_confirmation(&cluster).await;
            }
            check_history(&cluster, &expected, &changed).await;
        });
    }
}

#[test]
fn restored_groups_keep_a_version_that_starts_during_the_outage() {
    check_unproven_version(Recovery::RunningGateways);
    check_unproven_version(Recovery::OneFilePerGroup);
}

#[test]
fn restored_groups_keep_a_version_whose_results_are_lost() {
    check_unproven_version(Recovery::TotalLoss);
}

#[test]
fn restored_groups_keep_a_version_under_which_every_epoch_has_failed() {
    check_unproven_version(Recovery::FailedEpochs);
}

#[test]
fn confirmed_restore_keeps_a_version_that_starts_during_the_outage() {
    check_unproven_version(Recovery::Confirmation);
}

/// A known issue: the groups see what they see if the version is installed too late, while they are down.
#[test]
#[should_panic(expected = "the groups have undone the version")]
fn groups_with_old_disks_keep_a_version_that_starts_during_the_outage() {
    check_unproven_version(Recovery::OldDisks);
}
