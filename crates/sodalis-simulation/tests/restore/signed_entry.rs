//! An intact group that has signed a result, and has never received the other signatures.

use sodalis_aggregator::{AcceptCheckpoint, ApplyCheckpoint};

use super::*;

/// Blocks the links to group c `lead` before a result is due. Returns whether a gateway still got it, and
/// group c did not. With `has_gateways`, the gateways return before the checkpoint.
fn check_restore_after_link_failure(lead: Duration, has_gateways: bool) -> bool {
    let mut has_result = false;
    run_simulation(0, async |world| {
        let cluster = Cluster::start_machines(&world, ClusterShape::SMALLEST);
        let nodes = list_nodes(&cluster, &GroupSet::THREE[..2]);
        cluster.wait_for_result(FIRST_EPOCH + 1).await;
        sleep(Duration::from_secs(1)).await;
        let backup = back_up_ledger(&cluster.nodes.a[0]);
        // It separates their endorsements from their signatures of the entry.
        for node in &nodes {
            node.conditions.send_modify(|it| it.disk_delay = Duration::from_millis(40));
        }
        let epoch = FIRST_EPOCH + 4;
        cluster.wait_for_result(FIRST_EPOCH + 3).await;
        let latency = cluster.list_latencies(FIRST_EPOCH + 3..epoch)[0];
        cluster.sleep_until_offset((latency - lead).as_millis() as i64).await;
        let set_links_blocked = |is_blocked| {
            for (source, destination) in
                nodes.iter().flat_map(|source| cluster.nodes.c.iter().map(move |it| (source, it)))
            {
                world.set_link_blocked(source, destination, is_blocked);
            }
        };
        set_links_blocked(true);
        sleep(Duration::from_millis(400)).await;
        let expected = cluster.list_results(&cluster.gateways[0]);
        has_result = expected.last().is_some_and(|result| result.epoch == epoch);
        cluster.gateways.iter().for_each(|gateway| gateway.cut_power());
        nodes.iter().for_each(|node| restore_ledger(node, &backup));
        // The messages in transit expire.
        sleep(Duration::from_secs(30)).await;
        set_links_blocked(false);
        nodes.iter().for_each(Machine::start_process);
        sleep(Duration::from_secs(40)).await;
        has_result &=
            cluster.find_node(&cluster.nodes.c[0]).unwrap().get_ledger().get_head().next_epoch
                == epoch;
        let mut request = ProposeCheckpoint::default();
        for gateway in &cluster.gateways {
            match has_gateways {
                true => gateway.start_process(),
                false => _ = request.ignored_members.insert(gateway.identity.name.clone()),
            }
        }
        cluster.recover_ledger(&GroupSet::THREE, request).await;
        cluster.gateways.iter().for_each(Machine::start_process);
        check_continuation(&cluster, &cluster.gateways[0], &expected).await;
    });
    has_result
}

#[test]
fn checkpoint_keeps_a_result_that_only_the_gateways_or_the_third_groups_log_have() {
    for has_gateways in [true, false] {
        let leads = [20, 45].map(Duration::from_millis);
        let results = leads.map(|lead| check_restore_after_link_failure(lead, has_gateways));
        assert!(results.contains(&true), "no run has published the epoch without group c");
    }
}

/// Starts group c, and restarts `groups`. Requires that the first epoch fails and that the fourth is
/// published. Returns the status of the second.
async fn restart_with_group_c(cluster: &Cluster, groups: &[GroupId], seed: u64) -> Status {
    let restarted_nodes = list_nodes(cluster, groups);
    restarted_nodes.iter().for_each(|node| node.kill_process());
    restarted_nodes.iter().chain(&cluster.nodes.c).for_each(Machine::start_process);
    cluster.wait_for_result(FIRST_EPOCH + 3).await;
    let results = cluster.list_results(&cluster.gateways[0]);
    match Vec::from_iter(results.iter().map(|result| result.status))[..] {
        [Status::Failed, status, _, Status::Published] => status,
        ref statuses => panic!("seed={seed}: unexpected statuses {statuses:?}"),
    }
}

/// Group c's ledger gets the first entry before its replicated state does, as that of a restored group.
/// The nodes of `restarted_groups` restart when group c returns.
fn check_missed_first_entry(restarted_groups: &[GroupId]) {
    for seed in 0..3 {
        run_simulation(seed, async |world| {
            let cluster = Cluster::start_machines(&world, ClusterShape::SMALLEST);
            sleep(Duration::from_secs(8)).await;
            cluster.nodes.c.iter().for_each(|node| node.kill_process());
            cluster.wait_for_result(FIRST_EPOCH).await;
            let status = restart_with_group_c(&cluster, restarted_groups, seed).await;
            // Two fenced groups leave no quorum for a manifest.
            assert_eq!(status == Status::Failed, !restarted_groups.is_empty(), "seed={seed}");
        });
    }
}

#[test]
fn new_group_that_misses_the_first_entry_signs_the_result_that_the_others_wait_for() {
    check_missed_first_entry(&[]);
}

/// A group whose voters have all restarted may have old disks.
#[test]
fn single_restored_group_waits_for_no_upload_beside_a_restarted_group() {
    check_missed_first_entry(&[GroupId::B]);
}

/// The consortium starts after its first close. Group c stops when all groups have endorsed an
/// outcome of the second epoch, and before the first has failed. The nodes of `restarted_groups`
/// restart when it returns.
fn check_stop_between_first_two_epochs(restarted_groups: &[GroupId]) {
    for seed in 0..3 {
        run_simulation(seed, async |world| {
            let cluster = Cluster::start_machines(&world, ClusterShape::SMALLEST);
            world.list_machines().iter().for_each(|machine| machine.cut_power());
            sleep(Duration::from_secs(16)).await;
            world.list_machines().iter().for_each(Machine::start_process);
            sleep(Duration::from_secs(6)).await;
            let state = cluster.find_node(&cluster.nodes.c[0]).unwrap().get_state();
            assert_eq!(state.get_head().next_epoch, FIRST_EPOCH, "seed={seed}");
            assert!(
                state.get_open_epochs()[&(FIRST_EPOCH + 1)].endorsement.is_some(),
                "seed={seed}"
            );
            cluster.nodes.c.iter().for_each(|node| node.kill_process());
            sleep(Duration::from_secs(5)).await;
            let status = restart_with_group_c(&cluster, restarted_groups, seed).await;
            assert_ne!(status, Status::Failed, "seed={seed}");
        });
    }
}

#[test]
fn new_group_that_misses_the_first_entry_signs_the_result_that_the_others_have_signed() {
    check_stop_between_first_two_epochs(&[]);
    check_stop_between_first_two_epochs(&[GroupId::B]);
}

/// Stops group b, restores group c and restarts group a. Returns the results of the first gateway
/// before that, and 60 s later. With `has_old_disks`, only group b keeps the last two.
pub async fn restore_beside_stopped_group(
    cluster: &Cluster,
    has_old_disks: bool,
) -> [Vec<EpochResult>; 2] {
    cluster.wait_for_result(FIRST_EPOCH + 1).await;
    sleep(Duration::from_secs(1)).await;
    let backup = back_up_ledger(&cluster.nodes.a[0]);
    let machines = || cluster.nodes.a.iter().chain(&cluster.gateways);
    let snapshots = Vec::from_iter(machines().map(|it| it.file_system.lock().take_backup()));
    cluster.wait_for_result(FIRST_EPOCH + 3).await;
    sleep(Duration::from_secs(1)).await;
    let expected = cluster.list_results(&cluster.gateways[0]);
    machines().chain(&cluster.nodes.b).for_each(|machine| machine.cut_power());
    cluster.nodes.c.iter().for_each(|node| restore_ledger(node, &backup));
    for (machine, snapshot) in machines().zip(snapshots).filter(|_| has_old_disks) {
        *machine.file_system.lock() = snapshot;
    }
    sleep(Duration::from_secs(15)).await;
    machines().chain(&cluster.nodes.c).for_each(Machine::start_process);
    sleep(Duration::from_secs(60)).await;
    [expected, cluster.list_results(&cluster.gateways[0])]
}

#[test]
fn single_restored_group_waits_for_a_stopped_group_if_the_third_has_old_disks() {
    run_simulation(0, async |world| {
        let cluster = Cluster::start_machines(&world, ClusterShape::SMALLEST);
        let [expected, results] = restore_beside_stopped_group(&cluster, true).await;
        assert!(expected.starts_with(&results), "the groups signed an epoch again");
        cluster.nodes.b.iter().for_each(Machine::start_process);
        check_continuation(&cluster, &cluster.gateways[0], &expected).await;
    });
}

/// The operator of group b signs without its nodes.
#[test]
fn single_restored_group_and_a_restarted_one_fail_epochs_without_the_third() {
    run_simulation(0, async |world| {
        let cluster = Cluster::start_machines(&world, ClusterShape::SMALLEST);
        let [expected, _] = restore_beside_stopped_group(&cluster, false).await;
        let groups = [GroupId::A, GroupId::C];
        let checkpoint = cluster.propose_checkpoint(&groups, Default::default()).await.unwrap();
        for group in groups {
            cluster.call_as_operator(group, AcceptCheckpoint(checkpoint.clone())).await.unwrap();
        }
        let apply_checkpoint = |signers| {
            let signatures = cluster.sign_checkpoint(signers, &checkpoint);
            cluster.call_as_operator(GroupId::A, ApplyCheckpoint(checkpoint.clone(), signatures))
        };
        apply_checkpoint(&groups).await.expect_err("two operators have sufficed");
        apply_checkpoint(&GroupSet::THREE).await.unwrap();
        cluster.wait_for_result(checkpoint.resume_epoch + 1).await;
        let last = cluster.list_results(&cluster.gateways[0]).pop().unwrap();
        assert_eq!((last.epoch, last.status), (checkpoint.resume_epoch + 1, Status::Failed));
        cluster.nodes.b.iter().for_each(Machine::start_process);
        check_continuation(&cluster, &cluster.gateways[0], &expected).await;
    });
}
