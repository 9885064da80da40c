//! Groups that lose their Raft logs, and start from a backup of the ledger or from nothing.

#[path = "restore/founding.rs"]
mod founding;
#[path = "restore/four_groups.rs"]
mod four_groups;
#[path = "restore/learners.rs"]
mod learners;
#[path = "restore/signed_entry.rs"]
mod signed_entry;
#[path = "restore/versions.rs"]
mod versions;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use sodalis_aggregator::{FoundGroup, ProposeCheckpoint};
use sodalis_host::{Disk, write_durably};
use sodalis_ledger::{GetEntries, Ledger, STORED_CONSORTIUM_FILE};
use sodalis_net::Peer;
use sodalis_protocol::ledger::{EpochResult, Status};
use sodalis_protocol::testing::TestConsortium;
use sodalis_protocol::{Epoch, GroupId, GroupSet, Party};
use sodalis_simulation::cluster::{Cluster, ClusterShape};
use sodalis_simulation::world::{Conditions, FileSystem, Machine, World, run_simulation};
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout};

const FIRST_EPOCH: Epoch = TestConsortium::FIRST_EPOCH;
const BODY_DIRECTORY: &str = "ledger/bodies-v1";

type Backup = BTreeMap<String, Vec<u8>>;

fn back_up_ledger(machine: &Machine) -> Backup {
    let mut paths = machine.file_system.lock().list_files();
    paths.retain(|path| path.starts_with("ledger/") || path == STORED_CONSORTIUM_FILE);
    paths
        .into_iter()
        .map(|path| (path.clone(), machine.get_disk().read_file(&path).unwrap()))
        .collect()
}

fn restore_ledger(machine: &Arc<Machine>, backup: &Backup) {
    machine.cut_power();
    *machine.file_system.lock() = FileSystem::default();
    write_backup(machine, backup);
}

fn write_backup(machine: &Machine, backup: &Backup) {
    let disk = machine.get_disk();
    disk.create_directory(BODY_DIRECTORY).unwrap();
    backup.iter().for_each(|(path, bytes)| write_durably(&disk, path, &[bytes]).unwrap());
}

/// Recovers with the operators of groups a, b and c, and with every gateway.
async fn recover_ledger(cluster: &Cluster) {
    cluster.recover_ledger(&GroupSet::THREE, ProposeCheckpoint::default()).await;
}

/// Requires that the groups refuse a checkpoint without the first gateway.
async fn check_wait_for_first_gateway(cluster: &Cluster) {
    let attempt = cluster.try_recovery(&GroupSet::THREE, ProposeCheckpoint::default()).await;
    let error = attempt.expect_err("the groups have accepted a checkpoint").to_string();
    assert!(error.contains("m01 (not connected)"), "{error}");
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
        // No epoch fails while two groups are down, and the old ones pass their endorsement
        // deadline.
        sleep(Duration::from_secs(30)).await;
        for machine in machines {
            machine.conditions.send_modify(|conditions| conditions.disk_delay = disk_delay);
            machine.start_process();
        }
        recover_ledger(&cluster).await;
        let last_epoch = cluster.get_current_epoch() + 3;
        cluster.wait_for_result(last_epoch).await;
        for gateway in &cluster.gateways {
            let results = cluster.list_results(gateway);
            assert_eq!(results[..expected.len()], expected);
            let last = results.last().unwrap();
            assert_eq!((last.epoch, last.status), (last_epoch, Status::Published));
        }
        // A gateway shows a result before it has written the body.
        sleep(Duration::from_secs(1)).await;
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
    check_restore(&GroupSet::THREE, 3, Duration::ZERO);
}

fn list_nodes(cluster: &Cluster, groups: &[GroupId]) -> Vec<Arc<Machine>> {
    groups.iter().flat_map(|&group| cluster.nodes[group].clone()).collect()
}

fn set_network_delay(machines: &[Arc<Machine>], delay: Duration) {
    let set_delay = |conditions: &mut Conditions| conditions.network_delay = delay;
    machines.iter().for_each(|machine| machine.conditions.send_modify(set_delay));
}

/// Requires that `gateway` shows `expected` unchanged, and publishes an epoch soon.
async fn check_continuation(cluster: &Cluster, gateway: &Machine, expected: &[EpochResult]) {
    let last_epoch = cluster.get_current_epoch() + 3;
    cluster.wait_for_result(last_epoch).await;
    let results = cluster.list_results(gateway);
    assert_eq!(results[..expected.len()], *expected);
    let last = results.last().unwrap();
    assert_eq!((last.epoch, last.status), (last_epoch, Status::Published));
}

#[test]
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
        let nodes = Vec::from_iter(GroupSet::THREE.iter().flat_map(|&group| &cluster.nodes[group]));
        nodes.iter().for_each(|node| restore_ledger(node, &backup));
        sleep(Duration::from_secs(30)).await;
        nodes.into_iter().for_each(Machine::start_process);
        sleep(Duration::from_secs(30)).await;
        check_wait_for_first_gateway(&cluster).await;
        cluster.gateways.iter().for_each(Machine::start_process);
        recover_ledger(&cluster).await;
        cluster.check_promises(FIRST_EPOCH + 6..FIRST_EPOCH + 7).await;
        check_continuation(&cluster, &cluster.gateways[0], &results).await;
    });
    let violation = report.violations.iter().find(|violation| violation.starts_with("P5"));
    assert_eq!(violation, None, "the restored groups signed an epoch again");
}

/// Restores every machine but the first gateway, which is down and has `missing_count` more results.
/// Requires that nothing is finalized, also after a restart, and returns that gateway's results.
async fn restore_without_one_gateway(cluster: &Cluster, missing_count: u64) -> Vec<EpochResult> {
    cluster.wait_for_result(FIRST_EPOCH + 3).await;
    sleep(Duration::from_secs(1)).await;
    let backup = back_up_ledger(&cluster.nodes.a[0]);
    cluster.wait_for_result(FIRST_EPOCH + 3 + missing_count).await;
    sleep(Duration::from_secs(1)).await;
    cluster.gateways[0].cut_power();
    let nodes = list_nodes(cluster, &GroupSet::THREE);
    let machines = || nodes.iter().chain(&cluster.gateways[1..]);
    machines().for_each(|machine| restore_ledger(machine, &backup));
    // Without a close during the outage, there would be nothing to recover.
    sleep(Duration::from_secs(10)).await;
    for _ in 0..2 {
        machines().for_each(|machine| machine.cut_power());
        machines().for_each(Machine::start_process);
        sleep(Duration::from_secs(60)).await;
    }
    let results = cluster.list_results(&cluster.gateways[1]);
    assert_eq!(results.last().map(|it| it.epoch), Some(FIRST_EPOCH + 3 + missing_count));
    assert!(nodes.iter().all(|node| !node.is_ready()));
    cluster.list_results(&cluster.gateways[0])
}

#[test]
fn restored_consortium_waits_across_restarts_for_the_only_gateway_with_newer_results() {
    run_simulation(0, async |world| {
        let cluster = Cluster::start_machines(&world, ClusterShape::SMALLEST);
        let expected = restore_without_one_gateway(&cluster, 3).await;
        check_wait_for_first_gateway(&cluster).await;
        cluster.gateways[0].start_process();
        recover_ledger(&cluster).await;
        check_continuation(&cluster, &cluster.gateways[0], &expected).await;
    });
}

#[test]
fn operators_continue_without_a_gateway_that_they_name() {
    run_simulation(0, async |world| {
        let shape = ClusterShape { member_count: 6, ..ClusterShape::SMALLEST };
        let cluster = Cluster::start_machines(&world, shape);
        let expected = restore_without_one_gateway(&cluster, 0).await;
        cluster.exempt_gateway_permanently(&cluster.gateways[0]);
        let ignored_members = [cluster.gateways[0].identity.name.clone()].into();
        let request = ProposeCheckpoint { ignored_members, ..Default::default() };
        cluster.recover_ledger(&GroupSet::THREE, request).await;
        check_continuation(&cluster, &cluster.gateways[1], &expected).await;
    });
}

/// A known issue: the operators have given that gateway up, and no other process knows its results.
#[test]
#[should_panic(expected = "the checkpoint failed a published epoch")]
fn checkpoint_keeps_the_results_of_an_ignored_gateway() {
    run_simulation(0, async |world| {
        let shape = ClusterShape { member_count: 6, ..ClusterShape::SMALLEST };
        let cluster = Cluster::start_machines(&world, shape);
        cluster.wait_for_result(FIRST_EPOCH + 1).await;
        let backup = back_up_ledger(&cluster.nodes.a[0]);
        cluster.wait_for_result(FIRST_EPOCH + 3).await;
        cluster.gateways[0].cut_power();
        let machines = [&list_nodes(&cluster, &GroupSet::THREE), &cluster.gateways[1..]].concat();
        machines.iter().for_each(|machine| restore_ledger(machine, &backup));
        machines.iter().for_each(Machine::start_process);
        let ignored_members = [cluster.gateways[0].identity.name.clone()].into();
        let request = ProposeCheckpoint { ignored_members, ..Default::default() };
        cluster.recover_ledger(&GroupSet::THREE, request).await;
        let ledger = cluster.find_node(&cluster.nodes.a[0]).unwrap().get_ledger().clone();
        let entry = ledger.read_entry(FIRST_EPOCH + 3).await.unwrap().unwrap();
        let is_unchanged = entry.outcome.get_status() == Status::Published;
        assert!(is_unchanged, "the checkpoint failed a published epoch");
    });
}

/// Group c endorses the failure of published epochs, as a faulty group that claims the newest
/// ledger would.
#[test]
fn two_restored_groups_wait_for_the_gateways_if_the_third_has_old_disks() {
    run_simulation(0, async |world| {
        let cluster = Cluster::start_machines(&world, ClusterShape::SMALLEST);
        cluster.wait_for_result(FIRST_EPOCH + 1).await;
        sleep(Duration::from_secs(1)).await;
        let backup = back_up_ledger(&cluster.nodes.a[0]);
        let snapshots =
            Vec::from_iter(cluster.nodes.c.iter().map(|it| it.file_system.lock().take_backup()));
        cluster.wait_for_result(FIRST_EPOCH + 3).await;
        sleep(Duration::from_secs(1)).await;
        let expected = cluster.list_results(&cluster.gateways[0]);
        world.list_machines().iter().for_each(|machine| machine.cut_power());
        let nodes = list_nodes(&cluster, &GroupSet::THREE);
        nodes[..6].iter().for_each(|node| restore_ledger(node, &backup));
        for (node, snapshot) in cluster.nodes.c.iter().zip(snapshots) {
            *node.file_system.lock() = snapshot;
        }
        nodes.iter().for_each(Machine::start_process);
        sleep(Duration::from_secs(60)).await;
        check_wait_for_first_gateway(&cluster).await;
        cluster.gateways.iter().for_each(Machine::start_process);
        recover_ledger(&cluster).await;
        check_continuation(&cluster, &cluster.gateways[0], &expected).await;
    });
}

/// Restarts all groups after a minute, while one member claims a ledger that does not exist.
#[test]
fn members_false_claim_of_a_longer_ledger_delays_no_result() {
    run_simulation(0, async |world| {
        let cluster = Cluster::start_machines(&world, ClusterShape::SMALLEST);
        cluster.wait_for_result(FIRST_EPOCH + 1).await;
        let nodes = list_nodes(&cluster, &GroupSet::THREE);
        nodes.iter().for_each(|node| node.cut_power());
        sleep(Duration::from_secs(60)).await;
        nodes.iter().for_each(Machine::start_process);
        let start_time = Instant::now();
        let client = cluster.gateways[0].get_process().unwrap().create_client();
        let send_claims = async |node: &Arc<Machine>| {
            let address = World::get_address(&node.identity.name);
            let peer = Peer { party: node.identity.party.clone(), address };
            let request = GetEntries { first_epoch: FIRST_EPOCH + 5, wait_millis: 1 };
            while start_time.elapsed() < Duration::from_secs(15) {
                let _ = client.call_rpc(&peer, &request, Duration::from_millis(100)).await;
                sleep(Duration::from_millis(50)).await;
            }
        };
        join_all(nodes.iter().map(send_claims)).await;
        assert!(cluster.list_results(&cluster.gateways[1]).len() > 2, "the results are delayed");
    });
}

/// Restores all groups from a backup that lacks 12 results, while only the first gateway answers at
/// once. `prepare` runs after the backup. A refilled gateway must get every result.
fn check_upload(upload_delay: Duration, prepare: impl FnOnce(&Machine)) {
    run_simulation(0, async |world| {
        let shape = ClusterShape { member_count: 6, ..ClusterShape::SMALLEST };
        let cluster = Cluster::start_machines(&world, shape);
        cluster.wait_for_result(FIRST_EPOCH + 1).await;
        sleep(Duration::from_secs(1)).await;
        let backup = back_up_ledger(&cluster.nodes.a[0]);
        prepare(&cluster.gateways[0]);
        cluster.wait_for_result(FIRST_EPOCH + 13).await;
        sleep(Duration::from_secs(1)).await;
        let expected = cluster.list_results(&cluster.gateways[1]);
        let nodes = list_nodes(&cluster, &GroupSet::THREE);
        nodes.iter().for_each(|node| restore_ledger(node, &backup));
        let set_paused = |is_paused| {
            let set = |conditions: &mut Conditions| conditions.is_paused = is_paused;
            cluster.gateways[1..].iter().for_each(|gateway| gateway.conditions.send_modify(set));
        };
        set_paused(true);
        nodes.iter().for_each(Machine::start_process);
        sleep(upload_delay).await;
        set_paused(false);
        check_continuation(&cluster, &cluster.gateways[1], &expected).await;
        cluster.gateways[0].file_system.lock().is_full = false;
        check_refill(&cluster, &backup).await;
    });
}

/// Requires every body at the first gateway, and at the last one after a restore from `backup`.
async fn check_refill(cluster: &Cluster, backup: &Backup) {
    let gateway = cluster.gateways.last().unwrap();
    restore_ledger(gateway, backup);
    gateway.start_process();
    sleep(Duration::from_secs(30)).await;
    let list_bodies = |it: &Machine| it.get_disk().list_directory(BODY_DIRECTORY).unwrap();
    let expected = list_bodies(&cluster.gateways[1]);
    assert_eq!(list_bodies(gateway), expected);
    // A slow disk may lack the newest body.
    let bodies = list_bodies(&cluster.gateways[0]);
    assert!(
        bodies.starts_with(&expected[..expected.len() - 1]),
        "the first gateway has {bodies:?}"
    );
}

#[test]
fn restored_consortium_waits_for_a_slow_upload() {
    let slow_down = |it: &mut Conditions| it.disk_delay = Duration::from_secs(1);
    check_upload(Duration::from_secs(25), |gateway| gateway.conditions.send_modify(slow_down));
}

#[test]
fn restored_consortium_gets_the_findings_that_the_first_uploader_lacks() {
    check_upload(Duration::from_secs(5), |gateway| gateway.file_system.lock().is_full = true);
}

/// Returns `backup` with its last three results only.
async fn prune_ledger(world: &World, backup: &Backup) -> Backup {
    let machine = world.add_machine(Party::Group(GroupId::C), "c9".parse().unwrap(), |_| async {});
    write_backup(&machine, backup);
    machine.start_process();
    let consortium = watch::Sender::new(TestConsortium::new(5).consortium);
    let ledger = Ledger::open_on_host(machine.get_process().unwrap(), consortium).await.unwrap();
    let pruning = ledger.enforce_retention(Duration::from_secs(30));
    timeout(Duration::from_secs(1), pruning).await.unwrap_err();
    back_up_ledger(&machine)
}

#[test]
fn two_restored_groups_get_the_results_that_only_the_gateways_retain() {
    [false, true].into_iter().for_each(check_restore_beside_pruned_group);
}

/// Without `has_outage`, no epoch closes while the groups are down, so they need no checkpoint.
fn check_restore_beside_pruned_group(has_outage: bool) {
    run_simulation(0, async |world| {
        let cluster = Cluster::start_machines(&world, ClusterShape::SMALLEST);
        cluster.wait_for_result(FIRST_EPOCH + 1).await;
        sleep(Duration::from_secs(1)).await;
        let backup = back_up_ledger(&cluster.nodes.a[0]);
        cluster.wait_for_result(FIRST_EPOCH + 8).await;
        sleep(Duration::from_secs(1)).await;
        let pruned_backup = prune_ledger(&world, &back_up_ledger(&cluster.nodes.c[0])).await;
        let nodes = list_nodes(&cluster, &GroupSet::THREE);
        nodes[..6].iter().for_each(|node| restore_ledger(node, &backup));
        for node in &cluster.nodes.c {
            node.cut_power();
            let disk = node.get_disk();
            back_up_ledger(node).keys().for_each(|path| disk.remove_file(path).unwrap());
            write_backup(node, &pruned_backup);
        }
        if has_outage {
            sleep(Duration::from_secs(30)).await;
        }
        nodes.iter().for_each(Machine::start_process);
        let deadline = sleep(Duration::from_secs(40));
        if has_outage {
            recover_ledger(&cluster).await;
        }
        deadline.await;
        check_refill(&cluster, &backup).await;
    });
}

/// What the disks of two voters hold after a power loss.
#[derive(Clone, Copy, Debug, PartialEq)]
enum DiskState {
    Intact,
    Empty,
    /// As before the submissions.
    Old,
}

/// Restarts `groups` after five submissions were certified, which the third voter of each never
/// had. Returns the epoch's status and number of contributors.
fn restart_after_certificates(groups: &[GroupId], disks: [DiskState; 2]) -> (Status, usize) {
    restart_with_clock_offset(groups, disks, 0, Duration::ZERO)
}

/// The first of `groups` starts with clocks that are off by `offset_millis`, and `lead` before the rest.
fn restart_with_clock_offset(
    groups: &[GroupId],
    disks: [DiskState; 2],
    offset_millis: i64,
    lead: Duration,
) -> (Status, usize) {
    let mut outcome = None;
    run_simulation(0, async |world| {
        let shape = ClusterShape { member_count: 8, ..ClusterShape::SMALLEST };
        let (cluster, epoch) = (Cluster::start_machines(&world, shape), FIRST_EPOCH + 3);
        cluster.wait_for_result(FIRST_EPOCH + 2).await;
        let groups = Vec::from_iter(groups.iter().map(|&group| &cluster.nodes[group]));
        groups.iter().for_each(|nodes| nodes[2].cut_power());
        // The seals wait 10 s for three missing members, while the others are certified.
        cluster.sleep_until_offset(-500).await;
        cluster.gateways[5..].iter().for_each(|gateway| gateway.cut_power());
        let voters = || groups.iter().flat_map(|nodes| nodes.iter().zip(disks));
        let snapshots =
            Vec::from_iter(voters().map(|(node, _)| node.file_system.lock().take_backup()));
        cluster.sleep_until_offset(2000).await;
        for ((node, disk), snapshot) in voters().zip(snapshots) {
            node.cut_power();
            match disk {
                DiskState::Intact => {}
                DiskState::Empty => *node.file_system.lock() = FileSystem::default(),
                DiskState::Old => *node.file_system.lock() = snapshot,
            }
        }
        for node in groups[0] {
            node.conditions.send_modify(|it| it.clock_offset_millis = offset_millis);
            node.start_process();
        }
        if !lead.is_zero() {
            sleep(lead).await;
        }
        groups[1..].iter().copied().flatten().for_each(Machine::start_process);
        sleep(Duration::from_secs(30)).await;
        let results = cluster.list_results(&cluster.gateways[0]);
        let result = results.iter().find(|result| result.epoch == epoch);
        outcome = result.map(|result| (result.status, result.contributors.len()));
    });
    outcome.expect("the epoch has no result")
}

#[test]
fn groups_that_lose_certified_submissions_fail_the_epoch() {
    let outcome = restart_after_certificates(&[GroupId::A, GroupId::B], [DiskState::Empty; 2]);
    assert_eq!(outcome, (Status::Failed, 0), "certified submissions were dropped");
}

#[test]
fn groups_that_roll_back_certified_submissions_fail_the_epoch() {
    for groups in [&GroupSet::THREE[..2], &GroupSet::THREE] {
        for disks in [[DiskState::Old; 2], [DiskState::Old, DiskState::Empty]] {
            let outcome = restart_after_certificates(groups, disks);
            let message = format!("{groups:?} with {disks:?} dropped certified submissions");
            assert_eq!(outcome, (Status::Failed, 0), "{message}");
        }
    }
}

#[test]
fn clocks_that_are_behind_hide_no_loss_of_certified_submissions() {
    for disks in [[DiskState::Old; 2], [DiskState::Empty; 2]] {
        for (offset_millis, lead_seconds) in [(-60_000, 3), (-3_600_000, 5), (-2_500, 4)] {
            let lead = Duration::from_secs(lead_seconds);
            let outcome =
                restart_with_clock_offset(&GroupSet::THREE[..2], disks, offset_millis, lead);
            assert_eq!(outcome, (Status::Failed, 0), "{disks:?}, offset_millis={offset_millis}");
        }
    }
}

#[test]
fn group_that_once_started_with_clocks_ahead_returns_from_empty_or_old_disks() {
    for is_empty in [true, false] {
        run_simulation(0, async |world| {
            let cluster = Cluster::start_machines(&world, ClusterShape::SMALLEST);
            let (nodes, others) = (&cluster.nodes.a, list_nodes(&cluster, &GroupSet::THREE[1..]));
            let set_offset = |offset_millis| {
                for node in nodes {
                    node.conditions.send_modify(|it| it.clock_offset_millis = offset_millis);
                }
            };
            others.iter().for_each(|node| node.cut_power());
            set_offset(3_600_000);
            sleep(Duration::from_secs(5)).await;
            set_offset(0);
            others.iter().for_each(Machine::start_process);
            cluster.wait_for_result(cluster.get_current_epoch() + 2).await;
            let backups =
                Vec::from_iter(nodes.iter().map(|it| it.file_system.lock().take_backup()));
            // Each absence changes the roster twice.
            for node in nodes {
                node.cut_power();
                sleep(Duration::from_secs(3)).await;
                node.start_process();
                sleep(Duration::from_secs(7)).await;
            }
            for (node, backup) in nodes.iter().zip(backups) {
                node.cut_power();
                *node.file_system.lock() = if is_empty { FileSystem::default() } else { backup };
            }
            nodes.iter().for_each(Machine::start_process);
            let epoch = cluster.get_current_epoch() + 3;
            cluster.wait_for_result(epoch).await;
            let results = cluster.list_results(&cluster.gateways[0]);
            let status = results.iter().find(|result| result.epoch == epoch).unwrap().status;
            assert_eq!(status, Status::Published, "is_empty={is_empty}");
        });
    }
}

#[test]
fn restart_before_the_manifest_fails_the_epoch_only_if_two_groups_are_fenced() {
    for (group_count, disk, expected) in
        [(2, DiskState::Intact, (Status::Failed, 0)), (1, DiskState::Old, (Status::Published, 5))]
    {
        let outcome = restart_after_certificates(&GroupSet::THREE[..group_count], [disk; 2]);
        assert_eq!(outcome, expected, "{group_count} groups with {disk:?} disks");
    }
}

/// Returns every node of `groups` to a snapshot of its disk, after which the rosters have changed.
/// For 5 s after their start, the messages of every machine with newer results take `delay` longer.
fn check_rollback(groups: &[GroupId], delay: Duration) {
    run_simulation(0, async |world| {
        let cluster = Cluster::start_machines(&world, ClusterShape::SMALLEST);
        cluster.wait_for_result(FIRST_EPOCH + 2).await;
        let machines = list_nodes(&cluster, groups);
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
        let mut intact_machines = world.list_machines();
        intact_machines.retain(|it| !machines.iter().any(|machine| Arc::ptr_eq(machine, it)));
        set_network_delay(&intact_machines, delay);
        machines.iter().for_each(|machine| machine.start_process());
        sleep(Duration::from_secs(5)).await;
        set_network_delay(&intact_machines, Duration::ZERO);
        check_continuation(&cluster, &cluster.gateways[0], &expected).await;
    });
}

#[test]
fn groups_with_old_disks_rejoin_the_chain_of_the_others() {
    for delay in [700, 3000].map(Duration::from_millis) {
        check_rollback(&[GroupId::A], delay);
        check_rollback(&[GroupId::A, GroupId::B], delay);
    }
}

#[test]
fn consortium_with_old_disks_rejoins_the_chain_of_its_gateways() {
    check_rollback(&GroupSet::THREE, Duration::from_millis(700));
}

/// The groups see exactly what they see after a power loss of every machine.
#[test]
fn consortium_with_old_disks_changes_no_result_while_its_gateways_are_down() {
    run_simulation(0, async |world| {
        let cluster = Cluster::start_machines(&world, ClusterShape::SMALLEST);
        cluster.wait_for_result(FIRST_EPOCH + 1).await;
        let nodes = list_nodes(&cluster, &GroupSet::THREE);
        let snapshots = Vec::from_iter(nodes.iter().map(|it| it.file_system.lock().take_backup()));
        cluster.wait_for_result(FIRST_EPOCH + 3).await;
        let expected = cluster.list_results(&cluster.gateways[0]);
        world.list_machines().iter().for_each(|machine| machine.cut_power());
        for (node, snapshot) in nodes.iter().zip(snapshots) {
            *node.file_system.lock() = snapshot;
            node.start_process();
        }
        sleep(Duration::from_secs(60)).await;
        cluster.gateways.iter().for_each(Machine::start_process);
        sleep(Duration::from_secs(40)).await;
        let results = cluster.list_results(&cluster.gateways[0]);
        assert!(results.len() > expected.len(), "the groups signed an epoch again");
    });
}

/// The nodes of release 0.4.0 answer only the calls that it has recorded or listed.
#[test]
fn joint_restart_needs_no_call_that_release_0_4_0_lacks() {
    let directory = concat!(env!("CARGO_MANIFEST_DIR"), "/../../fixtures/0.4.0/messages");
    let read_file = |name| std::fs::read_to_string(format!("{directory}/{name}")).unwrap();
    let known_methods = ["messages.jsonl", "unrecorded.txt"].map(read_file).concat();
    run_simulation(0, async |world| {
        let shape = ClusterShape { learner_count: 5, ..ClusterShape::SMALLEST };
        let cluster = Cluster::start_machines(&world, shape);
        cluster.wait_for_result(FIRST_EPOCH + 1).await;
        world.set_interceptor(move |envelope, _| match known_methods.contains(envelope.method) {
            true => Duration::ZERO,
            false => Duration::from_secs(3600),
        });
        cluster.sleep_until_offset(-2_000).await;
        let fenced_epoch = cluster.get_current_epoch();
        for node in list_nodes(&cluster, &GroupSet::THREE) {
            node.cut_power();
            node.start_process();
        }
        sleep(Duration::from_secs(20)).await;
        let results = cluster.list_results(&cluster.gateways[0]);
        let last = results.last().unwrap();
        assert_eq!((last.epoch, last.status), (fenced_epoch + 1, Status::Published));
    });
}

/// A known issue: five gateways confirm the old ledger, and nothing tells of the sixth's results.
#[test]
#[should_panic(expected = "the groups signed an epoch again")]
fn consortium_with_old_disks_at_five_gateways_too_changes_no_result() {
    run_simulation(0, async |world| {
        let shape = ClusterShape { member_count: 6, ..ClusterShape::SMALLEST };
        let cluster = Cluster::start_machines(&world, shape);
        cluster.wait_for_result(FIRST_EPOCH + 1).await;
        let machines = [&list_nodes(&cluster, &GroupSet::THREE), &cluster.gateways[1..]].concat();
        let snapshots =
            Vec::from_iter(machines.iter().map(|it| it.file_system.lock().take_backup()));
        cluster.wait_for_result(FIRST_EPOCH + 3).await;
        world.list_machines().iter().for_each(|machine| machine.cut_power());
        for (machine, snapshot) in machines.iter().zip(snapshots) {
            *machine.file_system.lock() = snapshot;
            machine.start_process();
        }
        sleep(Duration::from_secs(60)).await;
        let ledger = cluster.find_node(&cluster.nodes.a[0]).unwrap().get_ledger().clone();
        let entry = ledger.read_entry(FIRST_EPOCH + 3).await.unwrap();
        let is_unchanged = entry.is_none_or(|it| it.outcome.get_status() == Status::Published);
        assert!(is_unchanged, "the groups signed an epoch again");
    });
}
