//! A follower with three groups of two nodes.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use sodalis_ledger::{
    BodyId, BodyOffer, EntryBatch, GetBody, GetEntries, Ledger, PollBody, StoreBody, compress_body,
};
use sodalis_net::{CallError, Peer};
use sodalis_protocol::ledger::Entry;
use sodalis_protocol::rpc::Rpc;
use sodalis_protocol::testing::TestConsortium;
use sodalis_protocol::{Epoch, GroupId, GroupSet, Party};
use sodalis_simulation::world::{Machine, Process, World, run_simulation};
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout};

use crate::{Chain, FIRST_EPOCH, MINUTE, add_machine, add_member_machine, open_ledger};

const LARGE_BODY_SIZE: usize = 600 << 10;

pub struct Node {
    pub process: Arc<Process>,
    pub ledger: Ledger,
}

/// Returns `a0`, `a1`, `b0`, `b1`, `c0` and `c1`.
pub async fn start_nodes(world: &World) -> Vec<Node> {
    let mut nodes = Vec::new();
    for index in 0..6 {
        let group = GroupSet::THREE[index / 2];
        let machine = add_machine(world, Party::Group(group), &format!("{group}{}", index % 2));
        let (process, ledger) = open_ledger(&machine).await;
        let mut router = process.create_router();
        ledger.add_routes(&mut router);
        process.serve_requests(router);
        nodes.push(Node { process, ledger });
    }
    nodes
}

pub fn get_peer(node: &Node) -> Peer {
    let machine = &node.process.machine;
    Peer { party: machine.identity.party.clone(), address: machine.address.clone() }
}

/// As the first member, it downloads from `a0` first.
pub async fn start_follower(machine: &Arc<Machine>, nodes: &[Node]) -> Ledger {
    let (process, ledger) = open_ledger(machine).await;
    let (follower, peers) =
        (ledger.clone(), watch::channel(nodes.iter().map(get_peer).collect()).1);
    tokio::spawn(async move {
        let member = Some(TestConsortium::get_member_name(0));
        let following = follower.follow_peers_for_member(member, process.create_client(), peers);
        process.exited.run_until_cancelled(following).await
    });
    ledger
}

pub async fn publish_entries(chain: &Chain, nodes: &[Node], entry_count: usize) {
    join_all(nodes.iter().map(|node| chain.store_in(&node.ledger, entry_count))).await;
}

/// Makes `node` answer every poll with `entries`, and every download with a wrong body.
fn serve_falsehoods(node: &Node, entries: Vec<Entry>) {
    let mut router = node.process.create_router();
    router.add_route(&entries, async |entries: Vec<Entry>, _, _: GetEntries| {
        let entries = entries.into_iter().map(|entry| (entry, BodyOffer::Available(1))).collect();
        Ok(EntryBatch { entries, next_epoch: FIRST_EPOCH + 1000 })
    });
    router.add_route_with_attachments(&(), async |(), _, _: GetBody, _| {
        Ok(((), vec![Bytes::from("wrong")]))
    });
    router.add_route_with_attachments(&(), async |(), _, _: PollBody, _| {
        Ok(((), vec![Bytes::from("wrong")]))
    });
    node.process.serve_requests(router);
}

async fn sleep_until_close(world: &World, epoch: Epoch) {
    let close_millis = TestConsortium::new(5).consortium.get_close_millis(epoch);
    sleep(Duration::from_millis(close_millis - world.get_unix_millis())).await;
}

/// Returns the number of bodies that have been downloaded apart from their entries.
fn count_downloads(world: &World) -> Arc<AtomicUsize> {
    let download_count = Arc::new(AtomicUsize::new(0));
    let counter = download_count.clone();
    world.set_observer(move |exchange| {
        if [GetBody::METHOD, PollBody::METHOD].contains(&exchange.method)
            && let Ok(response) = &exchange.response
        {
            counter.fetch_add(response.attachments.len(), Ordering::Relaxed);
        }
    });
    download_count
}

#[test]
fn small_body_needs_no_download_and_large_body_needs_one() {
    let chain = Chain::new(&[1000, LARGE_BODY_SIZE]);
    for seed in 0..10 {
        run_simulation(seed, async |world| {
            let (nodes, download_count) = (start_nodes(&world).await, count_downloads(&world));
            let follower = start_follower(&add_member_machine(&world), &nodes).await;
            for (index, (id, _)) in chain.bodies.iter().enumerate() {
                publish_entries(&chain, &nodes, index + 1).await;
                timeout(Duration::from_millis(100), follower.wait_for_body(*id)).await.unwrap();
                sleep(MINUTE).await;
                assert_eq!(download_count.load(Ordering::Relaxed), index, "seed={seed}");
            }
        });
    }
}

#[test]
fn large_body_arrives_with_its_entry_and_is_downloaded_once() {
    let chain = Chain::new(&[1000, LARGE_BODY_SIZE, 0, LARGE_BODY_SIZE]);
    run_simulation(0, async |world| {
        let (nodes, download_count) = (start_nodes(&world).await, count_downloads(&world));
        let follower = start_follower(&add_member_machine(&world), &nodes).await;
        for (index, entry) in chain.entries.iter().enumerate() {
            sleep_until_close(&world, entry.epoch).await;
            publish_entries(&chain, &nodes, index + 1).await;
            follower.wait_for_epoch(entry.epoch).await;
            if let Some(id) = BodyId::from_entry(entry) {
                // A round trip takes 20 ms.
                timeout(Duration::from_millis(10), follower.wait_for_body(id)).await.unwrap();
            }
        }
        sleep(MINUTE).await;
        assert_eq!(download_count.load(Ordering::Relaxed), 2);
    });
}

#[test]
fn polled_node_that_is_silent_or_lies_only_delays_the_body() {
    let chain = Chain::new(&[LARGE_BODY_SIZE]);
    for is_silent in [true, false] {
        run_simulation(0, async |world| {
            let nodes = start_nodes(&world).await;
            if !is_silent {
                serve_falsehoods(&nodes[0], Vec::new());
            }
            let follower = start_follower(&add_member_machine(&world), &nodes).await;
            sleep_until_close(&world, FIRST_EPOCH).await;
            publish_entries(&chain, &nodes[1..], 1).await;
            timeout(Duration::from_millis(300), chain.wait_until_copied(&follower, 0))
                .await
                .unwrap();
        });
    }
}

#[test]
fn compressed_bodies_are_copied_as_they_are_and_survive_a_restart() {
    let chain = Chain::new(&[1000, LARGE_BODY_SIZE]);
    run_simulation(0, async |world| {
        let (nodes, machine) = (start_nodes(&world).await, add_member_machine(&world));
        for node in &nodes {
            for (id, content) in &chain.bodies {
                let body = compress_body(content.to_vec());
                assert_eq!(node.ledger.store_body(id.epoch, body).await.unwrap(), *id);
            }
            node.ledger.append_entries(chain.entries.clone()).await.unwrap();
        }
        chain.wait_until_copied(&start_follower(&machine, &nodes).await, 0).await;
        sleep(MINUTE).await;
        machine.cut_power();

        let (_, ledger) = open_ledger(&machine).await;
        chain.wait_until_copied(&ledger, 0).await;
        assert!(ledger.read_body(chain.bodies[1].0).await.unwrap().len() < 1000);
    });
}

#[test]
fn attached_body_that_expands_beyond_the_limit_is_refused() {
    for (size, is_accepted) in [(500 << 10, true), (LARGE_BODY_SIZE, false)] {
        let chain = Chain::new(&[size]);
        run_simulation(0, async |world| {
            let nodes = start_nodes(&world).await;
            let (entry, body) = (chain.entries[0].clone(), chain.bodies[0].1.to_vec());
            let batch =
                EntryBatch { entries: vec![(entry, BodyOffer::Attached)], next_epoch: FIRST_EPOCH };
            let (mut router, reply) =
                (nodes[0].process.create_router(), (batch, vec![compress_body(body)]));
            router.add_route_with_attachments(&reply, async |reply, _, _: GetEntries, _| Ok(reply));
            nodes[0].process.serve_requests(router);
            let follower = start_follower(&add_member_machine(&world), &nodes[..1]).await;
            sleep(Duration::from_secs(1)).await;
            assert_eq!(follower.read_body(chain.bodies[0].0).await.is_some(), is_accepted);
        });
    }
}

/// A gateway starts with the configured endpoints, which are only a group's voters.
#[test]
fn followers_spread_over_nodes_that_they_learn_of_later() {
    run_simulation(0, async |world| {
        let nodes = start_nodes(&world).await;
        let peers = watch::Sender::new(vec![get_peer(&nodes[0])]);
        let mut followers = Vec::new();
        for index in 0..40 {
            let party = Party::Member(TestConsortium::get_member_name(0));
            let machine = add_machine(&world, party, &format!("gateway{index}"));
            let (process, ledger) = open_ledger(&machine).await;
            let (follower, peers) = (ledger.clone(), peers.subscribe());
            tokio::spawn(
                async move { follower.follow_peers(process.create_client(), peers).await },
            );
            followers.push(ledger);
        }
        sleep(Duration::from_millis(100)).await;
        peers.send_modify(|peers| peers.push(get_peer(&nodes[1])));
        publish_entries(&Chain::new(&[1000]), &nodes[1..2], 1).await;
        sleep(Duration::from_millis(100)).await;
        let has_entry = |ledger: &&Ledger| ledger.get_head().next_epoch > FIRST_EPOCH;
        let moved_count = followers.iter().filter(has_entry).count();
        assert!((8..=32).contains(&moved_count), "moved_count={moved_count}");
    });
}

#[test]
fn silent_group_and_lagging_group_cause_no_delay() {
    let chain = Chain::new(&[LARGE_BODY_SIZE]);
    for seed in 0..10 {
        run_simulation(seed, async |world| {
            let nodes = start_nodes(&world).await;
            let follower = start_follower(&add_member_machine(&world), &nodes).await;
            sleep(Duration::from_secs(1)).await;
            nodes[..2].iter().for_each(|node| node.process.machine.cut_power());
            publish_entries(&chain, &nodes[4..], 1).await;
            let start_time = Instant::now();
            chain.wait_until_copied(&follower, 0).await;
            assert!(start_time.elapsed() < Duration::from_millis(100), "seed={seed}");
        });
    }
}

#[test]
fn one_current_node_is_enough_for_a_long_backlog() {
    let chain = Chain::new(&[vec![1000; 12], vec![0; 600], vec![1000]].concat());
    for seed in 0..3 {
        run_simulation(seed, async |world| {
            let nodes = start_nodes(&world).await;
            nodes[..4].iter().for_each(|node| node.process.machine.kill_process());
            publish_entries(&chain, &nodes[5..], chain.entries.len()).await;
            let follower = start_follower(&add_member_machine(&world), &nodes).await;
            chain.wait_until_copied(&follower, 0).await;
        });
    }
}

#[test]
fn lying_group_can_neither_alter_nor_skip_entries() {
    let chain = Chain::new(&[1000, 0, LARGE_BODY_SIZE]);
    let mut forged = chain.entries.clone();
    forged[0].signatures.remove(&GroupId::B);
    for (index, entries) in [&forged, &chain.entries[2..], &chain.entries].iter().enumerate() {
        run_simulation(index as u64, async |world| {
            let nodes = start_nodes(&world).await;
            nodes[..2].iter().for_each(|node| serve_falsehoods(node, entries.to_vec()));
            let follower = start_follower(&add_member_machine(&world), &nodes).await;
            sleep(Duration::from_secs(10)).await;
            assert_eq!(follower.get_head().next_epoch > FIRST_EPOCH, *entries == chain.entries);
            assert_eq!(follower.read_body(chain.bodies[1].0).await, None);

            publish_entries(&chain, &nodes[2..], 3).await;
            chain.wait_until_copied(&follower, 0).await;
        });
    }
}

#[test]
fn epochs_that_two_groups_no_longer_retain_are_skipped() {
    let chain = Chain::new(&[10; 8]);
    run_simulation(0, async |world| {
        let nodes = start_nodes(&world).await;
        publish_entries(&chain, &nodes, 8).await;
        for (index, node) in nodes.iter().enumerate() {
            let retention = Duration::from_secs(if index < 2 { 10 } else { 40 });
            let _ = timeout(Duration::from_secs(1), node.ledger.enforce_retention(retention)).await;
        }
        let follower = start_follower(&add_member_machine(&world), &nodes).await;
        chain.wait_until_copied(&follower, 4).await;
    });
}

#[test]
fn corrupt_store_is_refilled() {
    let chain = Chain::new(&[1000, 0, 1000, 1000, 0, 1000]);
    let mut replaced_count = 0;
    for seed in 0..40 {
        run_simulation(seed, async |world| {
            let (nodes, machine) = (start_nodes(&world).await, add_member_machine(&world));
            publish_entries(&chain, &nodes, 6).await;
            chain.store_in(&open_ledger(&machine).await.1, 6).await;
            machine.kill_process();
            machine.file_system.lock().corrupt_files(&mut *world.lock_random());

            chain.wait_until_copied(&start_follower(&machine, &nodes).await, 0).await;
            let files = machine.file_system.lock().list_files();
            replaced_count += files.iter().filter(|path| path.ends_with(".corrupt")).count();
        });
    }
    assert!(replaced_count > 0, "no seed corrupted the database");
}

#[test]
fn body_is_served_only_once_its_entry_is_valid() {
    let chain = Chain::new(&[LARGE_BODY_SIZE, 0]);
    run_simulation(0, async |world| {
        let nodes = start_nodes(&world).await;
        let client = open_ledger(&add_member_machine(&world)).await.0.create_client();
        let (peer, (id, body)) = (get_peer(&nodes[0]), chain.bodies[0].clone());
        let request = StoreBody { epoch: id.epoch };
        let stored =
            client.call_with_attachments(&peer, &request, vec![body.clone()], MINUTE).await;
        assert!(matches!(stored, Err(CallError::Unauthorized(_))), "{stored:?}");

        let own_client = nodes[1].process.create_client();
        let stored = own_client.call_with_attachments(&peer, &request, vec![body.clone()], MINUTE);
        assert_eq!(stored.await.unwrap().0, id);
        let failed_id = nodes[0].ledger.store_body(FIRST_EPOCH + 1, body.clone()).await.unwrap();
        let download =
            async |id| client.call_with_attachments(&peer, &GetBody(id), vec![], MINUTE).await;
        let poll_body = async |epoch| {
            client
                .call_with_attachments(&peer, &PollBody { epoch }, vec![], MINUTE)
                .await
                .unwrap()
                .1
        };
        assert!(matches!(download(id).await, Err(CallError::Unavailable(_))));
        assert!(poll_body(id.epoch).await.is_empty());

        nodes[0].ledger.append_entries(chain.entries.clone()).await.unwrap();
        assert!(poll_body(id.epoch).await == [body.clone()]);
        assert!(download(id).await.unwrap().1 == [body]);
        assert!(poll_body(failed_id.epoch).await.is_empty());
        assert!(matches!(download(failed_id).await, Err(CallError::Unavailable(_))));
    });
}

/// A checkpoint takes these epochs as evidence that a gateway has no newer result.
#[test]
fn node_lists_only_the_ledger_of_a_running_gateway() {
    run_simulation(0, async |world| {
        let (nodes, chain) = (start_nodes(&world).await, Chain::new(&[10; 3]));
        publish_entries(&chain, &nodes, 3).await;
        let list_epochs =
            || Vec::from_iter(nodes.iter().flat_map(|it| it.ledger.list_gateway_epochs()));
        let machine = add_member_machine(&world);
        let (process, backup) = open_ledger(&machine).await;
        let peers = nodes.iter().map(get_peer).collect();
        backup.download_until(FIRST_EPOCH + 3, process.create_client(), peers).await.unwrap();
        assert_eq!(list_epochs(), [], "a backup counts as the gateway");

        machine.cut_power();
        start_follower(&machine, &nodes).await;
        for _ in 0..120 {
            tokio::time::sleep(Duration::from_secs(1)).await;
            assert!(list_epochs().len() >= 3, "a group does not list the running gateway");
        }
        machine.cut_power();
        tokio::time::sleep(Duration::from_secs(25)).await;
        assert_eq!(list_epochs(), [], "a stopped gateway counts as connected");
    });
}

#[test]
fn readers_get_old_bodies_whose_writes_hang() {
    let chain = Chain::new(&[600 << 10; 20]);
    run_simulation(0, async |world| {
        let (nodes, machine) = (start_nodes(&world).await, add_member_machine(&world));
        publish_entries(&chain, &nodes, chain.entries.len()).await;
        let follower = start_follower(&machine, &nodes).await;
        follower.enable_write_behind();
        follower.wait_for_epoch(chain.entries.last().unwrap().epoch).await;
        machine.conditions.send_modify(|conditions| conditions.disk_delay = 600 * MINUTE);
        // The second pass needs the bodies that the first has evicted from the cache.
        for (id, body) in chain.bodies.iter().chain(&chain.bodies) {
            let received = timeout(MINUTE, follower.wait_for_stored_body(*id)).await;
            assert!(received.is_ok_and(|it| it.as_ref() == Some(body)), "id={id:?}");
        }
    });
}
