//! Groups that return to a state from before a recorded configuration version.

use rayon::prelude::*;
use sodalis_protocol::config::{Proposal, SubmitProposal};

use super::*;

/// Returns a proposal that adds a sixth member, and rotates the key of group a.
fn create_proposal(cluster: &Cluster) -> Proposal {
    let mut version = cluster.get_consortium().get_latest().create_successor(FIRST_EPOCH);
    version.members.clone_from(&TestConsortium::new(6).consortium.get_latest().members);
    version.groups.a.signing_key =
        TestConsortium::get_rotated_key(&Party::Group(GroupId::A)).get_public_key();
    TestConsortium::sign_proposal(version)
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Disaster {
    /// Only the gateways have the version.
    AllGroups,
    TwoGroups,
    /// The version starts during the outage.
    PendingVersion,
    /// Every epoch under the version has failed.
    FailedEpochs,
    /// Only the new member, which is down, has the results.
    NewMemberOnly,
    /// Only the installed files have the version.
    TotalLoss,
    /// Nobody declares the restore, and the version starts during the outage.
    OldDisks,
}

fn check_version_survives(disaster: Disaster) {
    run_simulation(0, async |world| {
        let shape = ClusterShape { member_count: 6, ..ClusterShape::SMALLEST };
        let cluster = Cluster::create_machines(&world, shape, TestConsortium::new(5).consortium);
        let (mut machines, new_gateway) =
            (list_nodes(&cluster, &GroupSet::THREE), &cluster.gateways[5]);
        world.list_machines().iter().for_each(Machine::start_process);
        cluster.wait_for_result(FIRST_EPOCH + 1).await;
        sleep(Duration::from_secs(1)).await;
        let backup = back_up_ledger(&cluster.nodes.a[0]);
        let snapshots =
            Vec::from_iter(machines.iter().map(|it| it.file_system.lock().take_backup()));
        cluster
            .call_as_operator(GroupId::A, SubmitProposal(create_proposal(&cluster)))
            .await
            .unwrap();
        cluster.wait_for_result(FIRST_EPOCH + 4).await;
        let history = cluster.get_consortium();
        let first_epoch = history.find_version(2).expect("the version is recorded").first_epoch;
        let mut expected = cluster.list_results(&cluster.gateways[0]);
        if disaster == Disaster::FailedEpochs {
            cluster.nodes.c.iter().for_each(|node| node.cut_power());
        }
        if !matches!(disaster, Disaster::PendingVersion | Disaster::OldDisks) {
            cluster.wait_for_result(first_epoch + 1).await;
            expected = cluster.list_results(&cluster.gateways[0]);
        }
        sleep(Duration::from_secs(1)).await;
        match disaster {
            Disaster::TwoGroups => machines.truncate(6),
            Disaster::NewMemberOnly => {
                new_gateway.cut_power();
                machines.extend_from_slice(&cluster.gateways[..5]);
            }
            Disaster::TotalLoss => machines.extend_from_slice(&cluster.gateways),
            _ => {}
        }
        if matches!(disaster, Disaster::NewMemberOnly | Disaster::TotalLoss) {
            cluster.install_consortium(&cluster.nodes.b[0], &history);
        }
        machines.iter().for_each(|machine| restore_ledger(machine, &backup));
        for (node, snapshot) in
            machines.iter().zip(snapshots).filter(|_| disaster == Disaster::OldDisks)
        {
            *node.file_system.lock() = snapshot;
        }
        sleep(Duration::from_secs(200)).await;
        machines.iter().for_each(Machine::start_process);
        if disaster == Disaster::NewMemberOnly {
            sleep(Duration::from_secs(60)).await;
            let error =
                cluster.try_recovery(&GroupSet::THREE, Default::default()).await.unwrap_err();
            assert!(error.to_string().contains("m06 (not connected)"), "{error}");
            new_gateway.start_process();
        }
        if disaster != Disaster::OldDisks {
            recover_ledger(&cluster).await;
        }
        check_continuation(&cluster, &cluster.gateways[0], &expected).await;
        let last = cluster.list_results(&cluster.gateways[0]).pop().unwrap();
        assert_eq!(last.contributors.len(), 6, "{disaster:?}");
    });
}

#[test]
fn restored_groups_take_a_version_with_the_results_of_the_gateways() {
    use Disaster::*;
    [AllGroups, TwoGroups, PendingVersion, FailedEpochs]
        .into_par_iter()
        .for_each(check_version_survives);
}

#[test]
fn restored_groups_wait_for_a_member_that_has_joined_after_the_backup() {
    check_version_survives(Disaster::NewMemberOnly);
}

#[test]
fn restored_groups_keep_a_version_whose_results_are_lost() {
    check_version_survives(Disaster::TotalLoss);
}

#[test]
fn groups_with_old_disks_keep_a_version_that_starts_during_the_outage() {
    check_version_survives(Disaster::OldDisks);
}

/// Group c is lost at an instant around the agreement. The operators have signed rival proposals before.
#[test]
fn checkpoint_gives_a_lost_group_of_three_a_successor() {
    [300, 100, 60, 20].into_par_iter().for_each(|lead_millis| {
        run_simulation(0, async |world| {
            let cluster = Cluster::start_machines(&world, ClusterShape::SMALLEST);
            cluster.wait_for_result(FIRST_EPOCH + 2).await;
            let (survivors, history) = ([GroupId::A, GroupId::B], cluster.get_consortium());
            let successor_key = TestConsortium::get_rotated_key(&Party::Group(GroupId::C));
            let mut handover = Proposal::new(history.get_latest().create_successor(FIRST_EPOCH));
            handover.configuration.replaced_group = Some(GroupId::C);
            handover.configuration.groups.c.signing_key = successor_key.get_public_key();
            handover.sign(&successor_key);
            for (group, offset) in survivors.into_iter().zip(1..) {
                let key = TestConsortium::get_first_key(&Party::Group(group));
                let mut rival =
                    Proposal::new(history.get_latest().create_successor(FIRST_EPOCH + offset));
                rival.sign(&key);
                cluster.call_as_operator(group, SubmitProposal(rival)).await.unwrap();
                handover.sign(&key);
            }
            let latency = cluster.list_latencies(FIRST_EPOCH + 2..FIRST_EPOCH + 3)[0];
            cluster.sleep_until_offset(latency.as_millis() as i64 - lead_millis).await;
            cluster.nodes.c.iter().for_each(|node| restore_ledger(node, &Backup::new()));
            sleep(Duration::from_secs(60)).await;
            let expected = cluster.list_results(&cluster.gateways[0]);
            let request =
                ProposeCheckpoint { proposal: Some(handover.into()), ..Default::default() };
            let checkpoint = cluster.recover_ledger(&survivors, request).await;
            cluster.wait_for_result(checkpoint.resume_epoch + 12).await;
            let history = cluster.get_consortium();
            assert_eq!(history.get_latest().first_epoch, checkpoint.resume_epoch + 15);
            cluster.nodes.c.iter().for_each(|node| cluster.install_consortium(node, &history));
            cluster.nodes.c.iter().for_each(Machine::start_process);
            check_continuation(&cluster, &cluster.gateways[0], &expected).await;
        });
    });
}
