//! Groups that lose their Raft logs, and start from a backup of the ledger or from nothing.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use sodalis_host::{Disk, write_durably};
use sodalis_protocol::ledger::Status;
use sodalis_protocol::testing::TestConsortium;
use sodalis_protocol::{Epoch, GroupId};
use sodalis_simulation::cluster::{Cluster, ClusterShape};
use sodalis_simulation::world::{Conditions, FileSystem, Machine, run_simulation};
use tokio::time::sleep;

const FIRST_EPOCH: Epoch = TestConsortium::FIRST_EPOCH;
const BODY_DIRECTORY: &str = "ledger/bodies-v1";

type Backup = BTreeMap<String, Vec<u8>>;

fn back_up_ledger(machine: &Machine) -> Backup {
    let mut paths = machine.file_system.lock().list_files();
    paths.retain(|path| path.starts_with("ledger/"));
    paths
        .into_iter()
        .map(|path| (path.clone(), machine.get_disk().read_file(&path).unwrap()))
        .collect()
}

fn restore_ledger(machine: &Arc<Machine>, backup: &Backup) {
    machine.cut_power();
    *machine.file_system.lock() = FileSystem::default();
    let disk = machine.get_disk();
    disk.create_directory(BODY_DIRECTORY).unwrap();
    backup.iter().for_each(|(path, bytes)| write_durably(&disk, path, &[bytes]).unwrap());
}

/// Restores `groups` and the last gateway from a backup that lacks `missing_count` final epochs.
/// Every gateway must then show the same results, and new ones.
fn check_restore(groups: &[GroupId], missing_count: u64, disk_delay: Duration) {
    run_simulation(0, async |world| {
        let cluster = Cluster::start_machines(&world, ClusterShape::SMALLEST);
        cluster.wait_for_result(FIRST_EPOCH + 3).await;
        sleep(Duration::from_secs(1)).await;
        let backup = back_up_ledger(&cluster.nodes.a[0]);
        cluster.wait_for_result(FIRST_EPOCH + 3 + missing_count).await;
        let mut machines = Vec::from_iter(groups.iter().flat_map(|&group| &cluster.nodes[group]));
        machines.push(&cluster.gateways[4]);
        machines.iter().for_each(|machine| restore_ledger(machine, &backup));
        let expected = cluster.list_results(&cluster.gateways[0]);
        // No epoch fails while two groups are down, and the old ones pass their vote deadline.
        sleep(Duration::from_secs(30)).await;
        for machine in machines {
            machine.conditions.send_modify(|conditions| conditions.disk_delay = disk_delay);
            machine.start_process();
        }
        let last_epoch = cluster.get_current_epoch() + 4;
        cluster.wait_for_result(last_epoch).await;
        for gateway in &cluster.gateways {
            let results = cluster.list_results(gateway);
            assert_eq!(results[..expected.len()], expected);
            let last = results.last().unwrap();
            assert_eq!((last.epoch, last.status), (last_epoch, Status::Published));
        }
        let restored_bodies =
            cluster.gateways[4].get_disk().list_directory(BODY_DIRECTORY).unwrap();
        let bodies = cluster.gateways[0].get_disk().list_directory(BODY_DIRECTORY).unwrap();
        assert_eq!(restored_bodies, bodies);
    });
}

#[test]
fn two_restored_groups_continue_after_their_backup() {
    for delay_millis in [0, 20] {
        check_restore(&[GroupId::A, GroupId::B], 0, Duration::from_millis(delay_millis));
    }
}

#[test]
fn two_restored_groups_adopt_the_newer_results_of_the_third() {
    check_restore(&[GroupId::A, GroupId::B], 3, Duration::ZERO);
}

#[test]
fn restored_consortium_adopts_the_newer_results_of_its_gateways() {
    check_restore(&GroupId::ALL, 3, Duration::ZERO);
}

/// A known issue: groups that are all restored cannot tell that their backup is not the newest ledger.
#[test]
#[should_panic(expected = "the restored groups signed an epoch again")]
fn restored_consortium_changes_no_result_while_its_gateways_are_down() {
    let report = run_simulation(0, async |world| {
        let cluster = Cluster::start_machines(&world, ClusterShape::SMALLEST);
        cluster.wait_for_result(FIRST_EPOCH + 3).await;
        sleep(Duration::from_secs(1)).await;
        let backup = back_up_ledger(&cluster.nodes.a[0]);
        cluster.wait_for_result(FIRST_EPOCH + 6).await;
        let results = cluster.list_results(&cluster.gateways[0]);
        assert_eq!(results.last().map(|it| it.status), Some(Status::Published));
        cluster.gateways.iter().for_each(|gateway| gateway.cut_power());
        let nodes = Vec::from_iter(GroupId::ALL.iter().flat_map(|&group| &cluster.nodes[group]));
        nodes.iter().for_each(|node| restore_ledger(node, &backup));
        sleep(Duration::from_secs(30)).await;
        nodes.into_iter().for_each(Machine::start_process);
        sleep(Duration::from_secs(30)).await;
        cluster.gateways.iter().for_each(Machine::start_process);
        sleep(Duration::from_secs(10)).await;
        cluster.check_promises(FIRST_EPOCH + 6..FIRST_EPOCH + 7).await;
    });
    let violation = report.violations.iter().find(|violation| violation.starts_with("P5"));
    assert_eq!(violation, None, "the restored groups signed an epoch again");
}

/// Two voters in each of two groups lose the records of acknowledged submissions, which the third
/// never had. They start with empty disks, or else with those from before the submissions.
fn check_lost_acknowledgements(has_empty_disks: bool) {
    run_simulation(0, async |world| {
        let shape = ClusterShape { member_count: 8, ..ClusterShape::SMALLEST };
        let (cluster, epoch) = (Cluster::start_machines(&world, shape), FIRST_EPOCH + 3);
        cluster.wait_for_result(FIRST_EPOCH + 2).await;
        let groups = [&cluster.nodes.a, &cluster.nodes.b];
        groups.iter().for_each(|nodes| nodes[2].cut_power());
        // The seals wait 10 s for three missing members, while the others are acknowledged.
        cluster.sleep_until_offset(-500).await;
        cluster.gateways[5..].iter().for_each(|gateway| gateway.cut_power());
        let voters = || groups.iter().flat_map(|nodes| &nodes[..2]);
        let snapshots = Vec::from_iter(voters().map(|node| node.file_system.lock().take_backup()));
        cluster.sleep_until_offset(2000).await;
        for (node, snapshot) in voters().zip(snapshots) {
            node.cut_power();
            *node.file_system.lock() =
                if has_empty_disks { FileSystem::default() } else { snapshot };
        }
        groups.into_iter().flatten().for_each(Machine::start_process);
        sleep(Duration::from_secs(30)).await;
        let results = cluster.list_results(&cluster.gateways[0]);
        let status = results.iter().find(|result| result.epoch == epoch).map(|it| it.status);
        assert_eq!(status, Some(Status::Failed), "acknowledged submissions were dropped");
    });
}

#[test]
fn groups_that_lose_acknowledged_submissions_fail_the_epoch() {
    check_lost_acknowledgements(true);
}

/// A known issue: an old disk looks like a current one.
#[test]
#[should_panic(expected = "acknowledged submissions were dropped")]
fn groups_that_roll_back_acknowledged_submissions_fail_the_epoch() {
    check_lost_acknowledgements(false);
}

/// Returns every node of `groups` to a snapshot of its disk, after which the rosters have changed.
fn check_rollback(groups: &[GroupId]) {
    run_simulation(0, async |world| {
        let cluster = Cluster::start_machines(&world, ClusterShape::SMALLEST);
        cluster.wait_for_result(FIRST_EPOCH + 2).await;
        let machines = Vec::from_iter(groups.iter().flat_map(|&group| &cluster.nodes[group]));
        let snapshots =
            Vec::from_iter(machines.iter().map(|it| it.file_system.lock().take_backup()));
        groups.iter().for_each(|&group| cluster.nodes[group][2].cut_power());
        sleep(Duration::from_secs(3)).await;
        machines.iter().for_each(|machine| machine.start_process());
        cluster.wait_for_result(FIRST_EPOCH + 5).await;
        let expected = cluster.list_results(&cluster.gateways[0]);
        for (machine, snapshot) in machines.iter().zip(snapshots) {
            machine.cut_power();
            *machine.file_system.lock() = snapshot;
        }
        sleep(Duration::from_secs(30)).await;
        // The intact group's entries take longer to arrive than the others' signatures.
        let set_delay = |delay| {
            let set = |it: &mut Conditions| it.network_delay = delay;
            cluster.nodes.c.iter().for_each(|node| node.conditions.send_modify(set));
        };
        set_delay(Duration::from_millis(700));
        machines.iter().for_each(|machine| machine.start_process());
        sleep(Duration::from_secs(5)).await;
        set_delay(Duration::ZERO);
        let last_epoch = cluster.get_current_epoch() + 3;
        cluster.wait_for_result(last_epoch).await;
        let results = cluster.list_results(&cluster.gateways[0]);
        assert_eq!(results[..expected.len()], expected);
        let last = results.last().unwrap();
        assert_eq!((last.epoch, last.status), (last_epoch, Status::Published));
    });
}

#[test]
fn groups_with_old_disks_rejoin_the_chain_of_the_others() {
    check_rollback(&[GroupId::A]);
    check_rollback(&[GroupId::A, GroupId::B]);
}
