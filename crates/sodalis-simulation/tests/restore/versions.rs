//! Groups that return to a state from before a recorded configuration version.

use rayon::prelude::*;
use sodalis_aggregator::peer_api::FetchShares;
use sodalis_aggregator::{AcceptCheckpoint, ApplyCheckpoint};
use sodalis_protocol::config::{Approvals, Proposal, ReportApprovals, SubmitProposal};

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

#[test]
fn empty_groups_continue_without_a_signed_version_that_no_entry_has_recorded() {
    run_simulation(0, async |world| {
        let cluster = Cluster::start_machines(&world, ClusterShape::SMALLEST);
        cluster.wait_for_result(FIRST_EPOCH + 1).await;
        let expected = cluster.list_results(&cluster.gateways[0]);
        for group in GroupSet::THREE {
            cluster.submit_proposal(group, create_proposal(&cluster)).await;
        }
        let nodes = list_nodes(&cluster, &GroupSet::THREE);
        nodes.iter().for_each(|node| restore_ledger(node, &Backup::new()));
        sleep(Duration::from_secs(200)).await;
        nodes.iter().for_each(Machine::start_process);
        recover_ledger(&cluster).await;
        check_continuation(&cluster, &cluster.gateways[0], &expected).await;
        assert_eq!(cluster.get_consortium().get_latest().version, 1);
        cluster.record_version(create_proposal(&cluster).configuration).await;
    });
}

/// Returns a proposal that replaces group c, signed by its successor and by `signers`.
fn create_handover(cluster: &Cluster, signers: &[GroupId]) -> Proposal {
    let successor_key = TestConsortium::get_rotated_key(&Party::Group(GroupId::C));
    let mut handover =
        Proposal::new(cluster.get_consortium().get_latest().create_successor(FIRST_EPOCH));
    handover.configuration.replaced_group = Some(GroupId::C);
    handover.configuration.groups.c.signing_key = successor_key.get_public_key();
    let keys = signers.iter().map(|&group| TestConsortium::get_first_key(&Party::Group(group)));
    keys.chain([successor_key]).for_each(|key| handover.sign(&key));
    handover
}

#[test]
fn successor_fetches_no_component_of_its_predecessor() {
    run_simulation(0, async |world| {
        world.set_groups(GroupSet::FOUR);
        let cluster = Cluster::start_machines(&world, ClusterShape::SMALLEST);
        let count_fetched_shards = async || {
            cluster.sleep_until_offset(500).await;
            let (epoch, members) = (
                Epoch(cluster.get_current_epoch().0 - 1),
                vec![TestConsortium::get_member_name(0)],
            );
            let node = cluster.find_node(&cluster.nodes.a[0]).unwrap();
            while node.get_state().find_decided_manifest(epoch).is_none() {
                sleep(Duration::from_millis(1)).await;
            }
            let client = cluster.nodes.c[0].get_process().unwrap().create_client();
            let request = FetchShares { epoch, shard: 0, members };
            let fetch_shard = async |node: &Arc<Machine>| {
                let address = World::get_address(&node.identity.name);
                let peer = Peer { party: Party::Group(GroupId::A), address };
                client.call_rpc(&peer, &request, Duration::from_secs(5)).await.unwrap_or_default()
            };
            join_all(cluster.nodes.a.iter().map(fetch_shard)).await.concat().len()
        };
        cluster.wait_for_result(FIRST_EPOCH).await;
        assert!(count_fetched_shards().await > 0);
        let handover = create_handover(&cluster, &GroupSet::FOUR.without(GroupId::C));
        cluster.call_as_operator(GroupId::A, SubmitProposal(handover)).await.unwrap();
        cluster.wait_for_result(FIRST_EPOCH + 3).await;
        assert_eq!(count_fetched_shards().await, 0);
    });
}

async fn report_approvals(cluster: &Cluster, gateways: &[Arc<Machine>], approvals: &Approvals) {
    for gateway in gateways {
        let client = gateway.get_process().unwrap().create_client();
        for node in list_nodes(cluster, &[GroupId::A, GroupId::B]) {
            let peer = Peer { party: node.identity.party.clone(), address: node.address.clone() };
            let request = ReportApprovals(approvals.clone());
            client.call_rpc(&peer, &request, Duration::from_secs(1)).await.unwrap();
        }
    }
}

/// Group c is lost at an instant around the agreement. The operators have signed rival proposals before.
#[test]
fn checkpoint_gives_a_lost_group_of_three_a_successor() {
    [300, 100, 60, 20].into_par_iter().for_each(|lead_millis| {
        run_simulation(0, async |world| {
            let cluster = Cluster::start_machines(&world, ClusterShape::SMALLEST);
            cluster.wait_for_result(FIRST_EPOCH + 2).await;
            let (survivors, history) = ([GroupId::A, GroupId::B], cluster.get_consortium());
            let handover = create_handover(&cluster, &survivors);
            for (group, offset) in survivors.into_iter().zip(1..) {
                let key = TestConsortium::get_first_key(&Party::Group(group));
                let mut rival =
                    Proposal::new(history.get_latest().create_successor(FIRST_EPOCH + offset));
                rival.sign(&key);
                cluster.call_as_operator(group, SubmitProposal(rival)).await.unwrap();
            }
            let latency = cluster.list_latencies(FIRST_EPOCH + 2..FIRST_EPOCH + 3)[0];
            cluster.sleep_until_offset(latency.as_millis() as i64 - lead_millis).await;
            cluster.nodes.c.iter().for_each(|node| restore_ledger(node, &Backup::new()));
            sleep(Duration::from_secs(60)).await;
            let expected = cluster.list_results(&cluster.gateways[0]);
            let approvals =
                Approvals::from_version(&handover.configuration, Some(history.get_latest()));
            let request =
                ProposeCheckpoint { proposal: Some(handover.into()), ..Default::default() };
            report_approvals(&cluster, &cluster.gateways[..3], &approvals).await;
            let error = cluster.try_recovery(&survivors, request.clone()).await.unwrap_err();
            assert!(error.to_string().contains("3 of the 4 required members"), "{error}");
            report_approvals(&cluster, &cluster.gateways[3..4], &approvals).await;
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

#[test]
fn remaining_group_that_is_down_from_its_signature_until_the_handover_has_started_rejoins() {
    run_simulation(0, async |world| {
        let cluster = Cluster::start_machines(&world, ClusterShape::SMALLEST);
        cluster.wait_for_result(FIRST_EPOCH + 2).await;
        let (survivors, history) = ([GroupId::A, GroupId::B], cluster.get_consortium());
        cluster.nodes.c.iter().for_each(|node| restore_ledger(node, &Backup::new()));
        sleep(Duration::from_secs(60)).await;
        let expected = cluster.list_results(&cluster.gateways[0]);
        let handover = create_handover(&cluster, &survivors);
        let approvals =
            Approvals::from_version(&handover.configuration, Some(history.get_latest()));
        report_approvals(&cluster, &cluster.gateways, &approvals).await;
        let request = ProposeCheckpoint { proposal: Some(handover.into()), ..Default::default() };
        let checkpoint = cluster.propose_checkpoint(&survivors, request).await.unwrap();
        for group in survivors {
            cluster.call_as_operator(group, AcceptCheckpoint(checkpoint.clone())).await.unwrap();
        }
        cluster.nodes.b.iter().for_each(|node| node.cut_power());
        let signatures = cluster.sign_checkpoint(&survivors, &checkpoint);
        cluster
            .call_as_operator(GroupId::A, ApplyCheckpoint(checkpoint, signatures))
            .await
            .unwrap();
        sleep(Duration::from_secs(10)).await;
        let history = cluster.get_consortium();
        cluster.nodes.c.iter().for_each(|node| cluster.install_consortium(node, &history));
        cluster.nodes.c.iter().for_each(Machine::start_process);
        sleep(Duration::from_secs(170)).await;
        assert!(history.get_latest().first_epoch < cluster.get_current_epoch());
        cluster.nodes.b.iter().for_each(Machine::start_process);
        check_continuation(&cluster, &cluster.gateways[0], &expected).await;
    });
}
