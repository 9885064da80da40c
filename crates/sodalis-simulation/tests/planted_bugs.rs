//! The checkers must notice a system that breaks a promise. These bugs are planted from outside.

use std::time::Duration;

use sodalis_protocol::epoch::StatementSet;
use sodalis_protocol::rpc::Rpc;
use sodalis_protocol::testing::TestConsortium;
use sodalis_protocol::{GroupId, Party};
use sodalis_simulation::cluster::{Cluster, ClusterShape, PlantedBug};
use sodalis_simulation::raft_group::RaftGroup;
use sodalis_simulation::world::{FileSystem, World, alter_body, run_simulation};
use tokio::time::sleep;

/// Expects that one of a few seeds of `scenario` violates `promise`.
fn expect_violation(promise: &str, scenario: impl AsyncFn(World)) {
    let mut violations = (0..8).flat_map(|seed| run_simulation(seed, &scenario).violations);
    assert!(
        violations.any(|violation| violation.starts_with(promise)),
        "{promise} was not violated"
    );
}

async fn check_first_epoch(cluster: &Cluster) {
    cluster.check_promises(TestConsortium::FIRST_EPOCH..TestConsortium::FIRST_EPOCH + 1).await;
}

/// Keeps the first epoch open for longer than its receipts take.
fn delay_evaluation(cluster: &Cluster) {
    for node in &cluster.nodes.c {
        node.conditions.send_modify(|it| it.compute_time = Duration::from_secs(15));
    }
}

#[test]
fn acknowledgement_before_fsync_is_caught() {
    expect_violation("P1", async |world| {
        let cluster = Cluster::start_machines(&world, ClusterShape::SMALLEST);
        sleep(Duration::from_secs(5)).await;
        let nodes = [&cluster.nodes.a[..], &cluster.nodes.b].concat();
        nodes.iter().for_each(|node| node.file_system.lock().ignores_sync = true);
        delay_evaluation(&cluster);
        // The receipts have left, and no gateway will upload again.
        sleep(Duration::from_secs(11)).await;
        cluster.gateways.iter().for_each(|gateway| gateway.kill_process());
        nodes.iter().for_each(|node| node.cut_power());
        world.list_machines().iter().for_each(|machine| machine.start_process());
        check_first_epoch(&cluster).await;
    });
}

#[test]
fn second_seal_is_caught() {
    expect_violation("P5", async |world| {
        let cluster = Cluster::start_machines(&world, ClusterShape::SMALLEST);
        sleep(Duration::from_secs(5)).await;
        let nodes = &cluster.nodes[GroupId::A];
        let backups: Vec<_> =
            nodes.iter().map(|node| node.file_system.lock().take_backup()).collect();
        world.set_interceptor(|envelope, message| {
            if (envelope.method, envelope.is_response) == (StatementSet::METHOD, false)
                && envelope.sender.identity.party == Party::Group(GroupId::C)
            {
                alter_body(message, |set: &mut StatementSet| set.epochs.clear());
            }
            Duration::ZERO
        });
        // Without the seal of group c, nothing is decided. Restoring all voters at once makes group a
        // forget its own, and one of three groups may seal again.
        cluster.sleep_until_offset(600).await;
        cluster.gateways[0].kill_process();
        for (node, backup) in nodes.iter().zip(backups) {
            node.cut_power();
            *node.file_system.lock() = backup;
            node.start_process();
        }
        check_first_epoch(&cluster).await;
    });
}

#[test]
fn double_count_is_caught() {
    for promise in ["P2", "P3"] {
        expect_violation(promise, async |world| {
            let cluster = Cluster::start_machines(&world, ClusterShape::SMALLEST);
            cluster.plant_bug(PlantedBug::DoubleCount);
            check_first_epoch(&cluster).await;
        });
    }
}

#[test]
fn stale_or_silently_lost_vote_of_a_disrupted_member_is_caught() {
    for bug in [PlantedBug::StaleVote, PlantedBug::LostVote] {
        expect_violation("P3", async |world| {
            let cluster = Cluster::start_machines(&world, ClusterShape::SMALLEST);
            cluster.plant_bug(bug);
            cluster.exempt_gateway_permanently(&cluster.gateways[0]);
            check_first_epoch(&cluster).await;
        });
    }
}

#[test]
fn retry_loop_without_backoff_is_caught() {
    expect_violation("traffic", async |world| {
        let cluster = Cluster::start_machines(&world, ClusterShape::SMALLEST);
        let (client, node) =
            (cluster.gateways[0].get_process().unwrap().create_client(), &cluster.nodes.a[0]);
        let peer =
            sodalis_net::Peer { party: node.identity.party.clone(), address: node.address.clone() };
        let request = sodalis_protocol::member_api::AdvanceClock { unix_millis: 0 };
        let retry = async || {
            while client.call_rpc(&peer, &request, Duration::from_secs(1)).await.is_err() {}
        };
        tokio::select! {
            _ = futures::future::join(retry(), retry()) => {}
            () = check_first_epoch(&cluster) => {}
        }
    });
}

#[test]
fn record_that_a_majority_of_empty_disks_forgets_is_caught() {
    expect_violation("catch-up", async |world| {
        let group = RaftGroup::new(&world, 3, 0);
        group.check_recovery().await;
        let leader = group.find_leader().unwrap();
        group.machines[(leader + 1) % 3].cut_power();
        assert!(group.propose_record(leader).await);
        for machine in [&group.machines[leader], &group.machines[(leader + 2) % 3]] {
            machine.cut_power();
            *machine.file_system.lock() = FileSystem::default();
        }
        group.check_recovery().await;
    });
}
