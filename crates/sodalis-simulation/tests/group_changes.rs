//! A running consortium adds, replaces and removes groups. Every epoch is published on time, with every member.

use std::time::Duration;

use rayon::prelude::*;
use sodalis_net::{CallError, Peer};
use sodalis_protocol::GroupId::{A, B, C, D};
use sodalis_protocol::member_api::{GetGroupStatus, Submit, UploadShards};
use sodalis_protocol::rpc::Rpc;
use sodalis_protocol::submission::SubmissionHeader;
use sodalis_protocol::testing::TestConsortium;
use sodalis_protocol::{Epoch, GroupId, GroupSet, Party};
use sodalis_simulation::cluster::{Cluster, ClusterShape, create_consortium};
use sodalis_simulation::world::{TRAFFIC_PERIOD, run_simulation};

const FIRST_EPOCH: Epoch = TestConsortium::FIRST_EPOCH;

fn check_every_epoch(groups: GroupSet, test: impl AsyncFnOnce(&mut Cluster)) {
    let report = run_simulation(0, async |world| {
        world.set_groups(groups);
        let shape = ClusterShape { learner_count: 1, ..ClusterShape::SMALLEST };
        let consortium = create_consortium(&world, shape.member_count, |_| {});
        let mut cluster = Cluster::create_machines(&world, shape, consortium);
        for machine in world.list_machines() {
            machine.conditions.send_modify(|it| it.lacks_rotated_key = true);
            machine.start_process();
        }
        cluster.wait_for_result(FIRST_EPOCH).await;
        test(&mut cluster).await;
        cluster.check_promises(FIRST_EPOCH..cluster.get_current_epoch() + 2).await;
    });
    assert_eq!(report.violations, [""; 0]);
}

fn stop_group(cluster: &Cluster, group: GroupId) {
    cluster.nodes[group].iter().for_each(|node| node.cut_power());
}

/// Checks that the epochs around `first_epoch` wait for no timeout.
async fn assert_no_delay(cluster: &Cluster, first_epoch: Epoch) {
    cluster.wait_for_result(first_epoch + 1).await;
    let latencies = cluster.list_latencies(Epoch(first_epoch.0 - 14)..first_epoch + 2);
    assert!(latencies.iter().all(|it| *it < Duration::from_millis(1500)), "{latencies:?}");
}

async fn assert_whole_ledger(cluster: &Cluster, group: GroupId) {
    for machine in &cluster.nodes[group] {
        let ledger = cluster.find_node(machine).unwrap().get_ledger().clone();
        assert!(ledger.read_entry(FIRST_EPOCH).await.unwrap().is_some());
        assert_eq!(ledger.count_missing_bodies(), 0);
    }
}

#[test]
fn added_group_replaces_a_group_that_fails_in_its_first_epoch() {
    check_every_epoch(GroupSet::THREE, async |cluster| {
        let first_epoch = cluster.record_group_change(Some(D), false, [A, B, C]).await;
        cluster.start_new_operator(D);
        cluster.wait_for_group(D).await;
        cluster.wait_for_result(Epoch(first_epoch.0 - 1)).await;
        cluster.sleep_until_offset(200).await;
        assert_whole_ledger(cluster, D).await;
        stop_group(cluster, B);
    });
}

#[test]
fn added_group_as_a_primary_enlarges_no_upload() {
    check_every_epoch(GroupSet::THREE, async |cluster| {
        let measure_uploads = async |cluster: &Cluster| {
            cluster.wait_for_result(cluster.get_current_epoch() + 2).await;
            let period_index =
                cluster.world.get_elapsed_time().as_secs() / TRAFFIC_PERIOD.as_secs() - 1;
            let traffic = cluster.world.get_traffic().into_iter().filter(|((index, party), _)| {
                *index == period_index && matches!(party, Party::Member(_))
            });
            Vec::from_iter(
                traffic.filter_map(|(_, it)| Some(it.get(UploadShards::METHOD)?.byte_count)),
            )
        };
        let first_epoch = cluster.record_group_change(Some(D), false, [A, B, C]).await;
        cluster.start_new_operator(D);
        cluster.wait_for_result(first_epoch).await;
        let before = measure_uploads(cluster).await;
        stop_group(cluster, A);
        let after = measure_uploads(cluster).await;
        assert!(!before.is_empty() && before.len() == after.len());
        let is_equal = before.iter().zip(&after).all(|(before, after)| *after < before * 11 / 10);
        assert!(is_equal, "bytes of each upload: {before:?}, then {after:?}");
    });
}

#[test]
fn added_group_may_start_after_its_version() {
    check_every_epoch(GroupSet::THREE, async |cluster| {
        let first_epoch = cluster.record_group_change(Some(D), false, [A, B, C]).await;
        assert_no_delay(cluster, first_epoch).await;
        cluster.start_new_operator(D);
        cluster.wait_until_unfenced(D).await;
        stop_group(cluster, A);
    });
}

#[test]
fn successor_of_a_lost_group_replaces_the_next_one_that_fails() {
    [(C, [A, B, D]), (D, [A, B, C])].into_par_iter().for_each(|(lost_group, signers)| {
        check_every_epoch(GroupSet::FOUR, async |cluster| {
            stop_group(cluster, lost_group);
            let first_epoch = cluster.record_group_change(Some(lost_group), false, signers).await;
            cluster.start_new_operator(lost_group);
            cluster.wait_for_group(lost_group).await;
            assert_no_delay(cluster, first_epoch).await;
            cluster.sleep_until_offset(5_000).await;
            assert_whole_ledger(cluster, lost_group).await;
            stop_group(cluster, A);
        });
    });
}

#[test]
fn running_operator_hands_over_its_group_and_then_reports_that_it_is_retired() {
    [GroupSet::THREE, GroupSet::FOUR].into_par_iter().for_each(|groups| {
        check_every_epoch(groups, async |cluster| {
            let first_epoch = cluster.record_group_change(Some(B), false, [A, B, C]).await;
            let old_nodes = cluster.start_new_operator(B);
            assert_no_delay(cluster, first_epoch).await;
            assert!(old_nodes.iter().all(|node| !node.is_ready()));
            cluster.wait_for_all_groups().await;
        });
    });
}

/// A gateway sends its shares to the newest roster that it gets.
#[test]
fn successor_gives_gateways_no_roster_in_the_epochs_of_its_predecessor() {
    check_every_epoch(GroupSet::FOUR, async |cluster| {
        cluster.record_group_change(Some(D), false, [A, B, C]).await;
        cluster.start_new_operator(D);
        cluster.wait_for_group(D).await;
        // The run ends before the gateway makes its own submission for this epoch.
        let (consortium, epoch) = (cluster.get_consortium(), cluster.get_current_epoch() + 5);
        assert!(epoch < consortium.get_latest().first_epoch);
        let header = SubmissionHeader {
            epoch,
            member: TestConsortium::get_member_name(0),
            configuration_hash: consortium.get_configuration_hash(epoch),
            gap: None,
            shard_ids: Vec::new(),
        };
        let header = TestConsortium { consortium }.sign_statement(header);
        let poll = Submit { has_shares: false, ..Submit::new(header.into()) };
        let client = cluster.gateways[0].get_process().unwrap().create_client();
        let peer = Peer { party: Party::Group(D), address: cluster.nodes[D][0].address.clone() };
        let timeout = Duration::from_secs(1);
        for response in [
            client.call_rpc(&peer, &GetGroupStatus, timeout).await.map(drop),
            client.call_rpc(&peer, &poll, timeout).await.map(drop),
        ] {
            assert!(matches!(response, Err(CallError::Unavailable(_))), "{response:?}");
        }
    });
}

#[test]
fn three_groups_continue_after_the_removal_of_a_primary() {
    check_every_epoch(GroupSet::FOUR, async |cluster| {
        // Group a returns as the spare.
        stop_group(cluster, A);
        let first_epoch = cluster.record_group_change(None, true, [B, C, D]).await;
        cluster.nodes[A].iter().for_each(|node| node.start_process());
        assert_no_delay(cluster, first_epoch).await;
        assert!(cluster.nodes[D].iter().all(|node| !node.is_ready()));
        stop_group(cluster, D);
    });
}

#[test]
fn consecutive_versions_replace_a_lost_group_and_remove_group_d() {
    check_every_epoch(GroupSet::FOUR, async |cluster| {
        stop_group(cluster, B);
        let first_epoch = cluster.record_group_change(Some(B), false, [A, C, D]).await;
        cluster.start_new_operator(B);
        assert_no_delay(cluster, first_epoch).await;
        let first_epoch = cluster.record_group_change(None, true, [A, C, D]).await;
        assert_no_delay(cluster, first_epoch).await;
        stop_group(cluster, D);
    });
}

#[test]
fn three_groups_add_a_fourth_lose_an_operator_and_replace_it() {
    check_every_epoch(GroupSet::THREE, async |cluster| {
        let first_epoch = cluster.record_group_change(Some(D), false, [A, B, C]).await;
        cluster.start_new_operator(D);
        assert_no_delay(cluster, first_epoch).await;
        stop_group(cluster, C);
        let first_epoch = cluster.record_group_change(Some(C), false, [D, A, B]).await;
        cluster.start_new_operator(C);
        assert_no_delay(cluster, first_epoch).await;
        stop_group(cluster, B);
    });
}
