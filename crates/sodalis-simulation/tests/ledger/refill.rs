//! Downloads from groups that delete expired results, and onto disks that fail.

use std::time::Duration;

use sodalis_host::Host;
use sodalis_ledger::{DownloadError, Ledger, Omissions};
use sodalis_protocol::{GroupSet, Party};
use sodalis_simulation::world::{Machine, World, run_simulation};
use tokio::time::{sleep, timeout};

use crate::follower::{Node, get_peer, publish_entries, start_follower, start_nodes};
use crate::{Chain, FIRST_EPOCH, MINUTE, add_machine, add_member_machine, open_ledger};

const SECOND: Duration = Duration::from_secs(1);

async fn retain_epochs(nodes: &[Node], epoch_count: u32) {
    for node in nodes {
        let _ = timeout(SECOND, node.ledger.enforce_retention(epoch_count * 10 * SECOND)).await;
    }
}

async fn download_chain(
    machine: &std::sync::Arc<Machine>,
    nodes: &[Node],
    entry_count: u64,
) -> (Ledger, Result<Omissions, DownloadError>) {
    let (process, ledger) = open_ledger(machine).await;
    let peers = nodes.iter().map(get_peer).collect();
    let download = ledger.download_until(FIRST_EPOCH + entry_count, process.create_client(), peers);
    let result = timeout(10 * MINUTE, download).await.expect("the download does not end");
    (ledger, result)
}

#[test]
fn refill_gets_what_a_single_node_retains() {
    let chain = Chain::new(&[vec![10; 20], vec![0; 700], vec![10; 4]].concat());
    for seed in 0..3 {
        run_simulation(seed, async |world| {
            let nodes = start_nodes(&world).await;
            publish_entries(&chain, &nodes, 724).await;
            retain_epochs(&nodes[..5], 4).await;
            retain_epochs(&nodes[5..], 720).await;
            let follower = start_follower(&add_member_machine(&world), &nodes).await;
            chain.wait_until_copied(&follower, 4).await;
        });
    }
}

#[test]
fn results_of_a_group_that_was_unreachable_are_backfilled() {
    let chain = Chain::new(&[10; 12]);
    run_simulation(0, async |world| {
        let nodes = start_nodes(&world).await;
        publish_entries(&chain, &nodes, 12).await;
        retain_epochs(&nodes[2..], 4).await;
        let machine = add_member_machine(&world);
        // The first two entries lack their bodies, and a gap follows them.
        let (_, ledger) = open_ledger(&machine).await;
        ledger.append_entries(chain.entries[..2].to_vec()).await.unwrap();
        drop(ledger);
        machine.kill_process();
        nodes[..2]
            .iter()
            .for_each(|node| node.process.serve_requests(node.process.create_router()));
        let follower = start_follower(&machine, &nodes).await;
        chain.wait_until_copied(&follower, 8).await;
        assert_eq!(follower.wait_for_body(chain.bodies[0].0).await, None);

        let mut router = nodes[1].process.create_router();
        nodes[1].ledger.add_routes(&mut router);
        nodes[1].process.serve_requests(router);
        sleep(6 * MINUTE).await;
        chain.wait_until_copied(&follower, 0).await;
    });
}

#[test]
fn body_expires_only_if_two_groups_confirm_that_they_lack_it() {
    let chain = Chain::new(&[10; 8]);
    for answering_group_count in 1..=GroupSet::THREE.len() {
        run_simulation(0, async |world| {
            let (nodes, machine) = (start_nodes(&world).await, add_member_machine(&world));
            publish_entries(&chain, &nodes, 8).await;
            retain_epochs(&nodes, 4).await;
            let silent_nodes = &nodes[2 * answering_group_count..];
            silent_nodes.iter().for_each(|node| node.process.machine.kill_process());
            let follower = start_follower(&machine, &nodes).await;
            follower.append_entries(chain.entries.clone()).await.unwrap();
            let body = timeout(MINUTE, follower.wait_for_body(chain.bodies[0].0)).await;
            assert_eq!(body.ok(), (answering_group_count > 1).then_some(None));
            chain.wait_until_copied(&follower, 4).await;
        });
    }
}

#[test]
fn awaited_body_precedes_the_backlog() {
    let chain = Chain::new(&[10; 250]);
    run_simulation(0, async |world| {
        let nodes = start_nodes(&world).await;
        publish_entries(&chain, &nodes, 250).await;
        let follower = start_follower(&add_member_machine(&world), &nodes).await;
        assert!(follower.wait_for_body(chain.bodies[125].0).await.is_some());
        assert!(follower.count_missing_bodies() > 200);
    });
}

#[test]
fn every_body_is_readable_on_a_full_disk_and_stored_afterwards() {
    let chain = Chain::new(&[10; 30]);
    run_simulation(0, async |world| {
        let (nodes, machine) = (start_nodes(&world).await, add_member_machine(&world));
        let follower = start_follower(&machine, &nodes).await;
        follower.enable_write_behind();
        machine.file_system.lock().is_full = true;
        publish_entries(&chain, &nodes, 30).await;
        chain.wait_until_copied(&follower, 0).await;
        assert!(follower.get_write_error().is_some());

        machine.file_system.lock().is_full = false;
        sleep(10 * SECOND).await;
        assert_eq!(follower.get_write_error(), None);
        machine.cut_power();
        chain.wait_until_copied(&open_ledger(&machine).await.1, 0).await;
    });
}

#[test]
fn interrupted_download_names_the_expired_results_and_gets_the_rest() {
    let chain = Chain::new(&[10; 12]);
    run_simulation(0, async |world| {
        let (nodes, machine) = (start_nodes(&world).await, add_member_machine(&world));
        publish_entries(&chain, &nodes, 12).await;
        retain_epochs(&nodes, 5).await;
        let (_, ledger) = open_ledger(&machine).await;
        chain.store_in(&ledger, 1).await;
        ledger.append_entries(chain.entries[..3].to_vec()).await.unwrap();
        machine.cut_power();

        let (ledger, result) = download_chain(&machine, &nodes, 12).await;
        let expected = Omissions {
            gaps: vec![FIRST_EPOCH + 3..FIRST_EPOCH + 7],
            bodiless_epochs: vec![FIRST_EPOCH + 1..FIRST_EPOCH + 3],
        };
        assert_eq!(result.unwrap(), expected);
        assert!(ledger.read_body(chain.bodies[0].0).await.is_some());
        machine.cut_power();
        chain.wait_until_copied(&open_ledger(&machine).await.1, 7).await;
    });
}

#[test]
fn download_fails_if_a_body_is_in_memory_only() {
    let chain = Chain::new(&[10; 3]);
    run_simulation(0, async |world| {
        let (nodes, machine) = (start_nodes(&world).await, add_member_machine(&world));
        publish_entries(&chain, &nodes, 3).await;
        let (process, ledger) = open_ledger(&machine).await;
        ledger.append_entries(chain.entries.clone()).await.unwrap();
        machine.file_system.lock().is_full = true;
        let peers = nodes.iter().map(get_peer).collect();
        let result = ledger.download_until(FIRST_EPOCH + 3, process.create_client(), peers).await;
        assert!(matches!(result, Err(DownloadError::Write(_))), "{result:?}");
    });
}

#[test]
fn download_replaces_a_damaged_body() {
    let chain = Chain::new(&[10; 6]);
    run_simulation(0, async |world| {
        let (nodes, machine) = (start_nodes(&world).await, add_member_machine(&world));
        publish_entries(&chain, &nodes, 6).await;
        let (process, ledger) = open_ledger(&machine).await;
        chain.store_in(&ledger, 6).await;
        let (disk, id) = (process.get_disk(), chain.bodies[0].0);
        let path = format!("ledger/bodies-v1/{}-{}", id.epoch, id.hash);
        sodalis_host::write_durably(&*disk, &path, &[b"damaged"]).unwrap();
        machine.cut_power();

        assert_eq!(download_chain(&machine, &nodes, 6).await.1.unwrap(), Omissions::default());
        machine.cut_power();
        chain.wait_until_copied(&open_ledger(&machine).await.1, 0).await;
    });
}

#[test]
fn valid_entry_of_another_chain_is_reported() {
    run_simulation(0, async |world| {
        let (nodes, machine) = (start_nodes(&world).await, add_member_machine(&world));
        let (_, ledger) = open_ledger(&machine).await;
        Chain::new(&[10, 10]).store_in(&ledger, 2).await;
        let other_chain = Chain::new(&[10, 0, 0]);
        let mut forged = other_chain.entries.clone();
        forged[2].signatures.pop_first();
        assert!(ledger.append_entries(forged).await.is_err());
        assert_eq!(ledger.get_contradiction(), None);
        machine.cut_power();

        publish_entries(&other_chain, &nodes, 3).await;
        let (ledger, result) = download_chain(&machine, &nodes, 3).await;
        assert!(matches!(result, Err(DownloadError::Contradiction(_))), "{result:?}");
        assert!(ledger.get_contradiction().unwrap().contains("two histories"));
    });
}

#[test]
fn write_that_does_not_end_is_reported_until_it_does() {
    let chain = Chain::new(&[10]);
    run_simulation(0, async |world| {
        let (nodes, machine) = (start_nodes(&world).await, add_member_machine(&world));
        let follower = start_follower(&machine, &nodes).await;
        follower.enable_write_behind();
        machine.conditions.send_modify(|conditions| conditions.disk_delay = 20 * SECOND);
        publish_entries(&chain, &nodes, 1).await;
        follower.wait_for_epoch(FIRST_EPOCH).await;
        sleep(15 * SECOND).await;
        assert!(follower.get_write_error().unwrap().contains("has not ended"));

        machine.conditions.send_modify(|conditions| conditions.disk_delay = Duration::ZERO);
        sleep(10 * SECOND).await;
        assert_eq!(follower.get_write_error(), None);
    });
}

#[test]
fn gap_is_skipped_if_the_other_groups_have_lost_their_ledgers() {
    let chain = Chain::new(&[10; 8]);
    run_simulation(0, async |world| {
        let nodes = start_nodes(&world).await;
        publish_entries(&chain, &nodes[4..], 8).await;
        retain_epochs(&nodes[4..], 4).await;
        let follower = start_follower(&add_member_machine(&world), &nodes).await;
        // A restored group waits 40 s for its ledger to grow.
        let refill = timeout(30 * SECOND, follower.wait_for_epoch(FIRST_EPOCH + 7));
        refill.await.expect("the follower has not skipped the gap");
        chain.wait_until_copied(&follower, 4).await;
    });
}

/// Starts a gateway that has the last `retained_count` results of `chain`.
async fn start_gateway_with_results(
    world: &World,
    chain: &Chain,
    nodes: &[Node],
    retained_count: u32,
) {
    let name = format!("gateway{retained_count}");
    let machine = add_machine(world, Party::Member(name.parse().unwrap()), &name);
    let (_, ledger) = open_ledger(&machine).await;
    chain.store_in(&ledger, chain.entries.len()).await;
    let _ = timeout(SECOND / 2, ledger.enforce_retention(retained_count * 10 * SECOND)).await;
    machine.cut_power();
    start_follower(&machine, nodes).await;
}

#[test]
fn gateway_returns_its_results_to_groups_that_end_before_its_retention() {
    let chain = Chain::new(&[10; 8]);
    run_simulation(0, async |world| {
        let nodes = start_nodes(&world).await;
        publish_entries(&chain, &nodes, 1).await;
        start_gateway_with_results(&world, &chain, &nodes, 4).await;
        sleep(5 * SECOND).await;
        for node in &nodes {
            assert_eq!(node.ledger.get_head().next_epoch, FIRST_EPOCH + 8);
            assert!(node.ledger.read_body(chain.bodies[4].0).await.is_some());
        }
    });
}

#[test]
fn gateway_with_the_next_result_of_the_groups_uploads_first() {
    let chain = Chain::new(&[10; 8]);
    run_simulation(0, async |world| {
        let nodes = start_nodes(&world).await;
        start_gateway_with_results(&world, &chain, &nodes, 4).await;
        start_gateway_with_results(&world, &chain, &nodes, 8).await;
        sleep(5 * SECOND).await;
        assert_eq!(nodes[5].ledger.read_entries(FIRST_EPOCH, 8).await.unwrap(), chain.entries);
    });
}
