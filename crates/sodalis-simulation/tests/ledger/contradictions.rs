//! A follower whose newest results a checkpoint has failed.

use std::time::Duration;

use sodalis_host::Disk;
use sodalis_ledger::{Ledger, STORED_CONSORTIUM_FILE, VersionStore, check_last_stored_entry};
use sodalis_protocol::ledger::{Entry, Outcome, UnsignedEntry};
use sodalis_protocol::recovery::Checkpoint;
use sodalis_protocol::testing::TestConsortium;
use sodalis_protocol::{GroupSet, Party};
use sodalis_simulation::world::{World, run_simulation};
use tokio::time::{sleep, timeout};

use crate::follower::{Node, publish_entries, start_follower, start_nodes};
use crate::{Chain, FIRST_EPOCH, MINUTE, add_machine, add_member_machine, open_ledger};

/// Returns nodes whose checkpoint fails the first 4 epochs, and whose retention has passed 14 more.
async fn start_recovered_nodes(world: &World) -> Vec<Node> {
    let keys = TestConsortium::new(5);
    let base = Checkpoint::new(keys.consortium.get_genesis());
    let checkpoint = Checkpoint { resume_epoch: FIRST_EPOCH + 4, ..base };
    let fingerprint = checkpoint.compute_fingerprint(&keys.consortium);
    let signatures = (GroupSet::THREE.into_iter())
        .map(|group| TestConsortium::get_first_key(&Party::Group(group)))
        .map(|key| (key.get_public_key(), key.sign_digest(fingerprint)))
        .collect();
    let mut entries = Vec::from_iter(checkpoint.create_entries(&signatures, &keys.consortium));
    for _ in 0..20 {
        entries.push(keys.create_entry(entries.last().unwrap().get_head(), Outcome::Failed));
    }
    let nodes = start_nodes(world).await;
    for Node { ledger, .. } in &nodes {
        ledger.append_entries(entries.clone()).await.unwrap();
        let _ = timeout(Duration::from_secs(1), ledger.enforce_retention(MINUTE)).await;
        assert_eq!(ledger.read_entry(FIRST_EPOCH + 4).await.unwrap(), None);
    }
    nodes
}

#[test]
fn contradiction_is_reported_after_the_retention_of_the_nodes() {
    run_simulation(0, async |world| {
        let (nodes, machine) = (start_recovered_nodes(&world).await, add_member_machine(&world));
        Chain::new(&[10; 2]).store_in(&open_ledger(&machine).await.1, 2).await;
        machine.cut_power();
        let ledger = start_follower(&machine, &nodes).await;
        let other_machine =
            add_machine(&world, Party::Member(TestConsortium::get_member_name(1)), "other");
        let other_ledger = start_follower(&other_machine, &nodes).await;
        sleep(2 * MINUTE).await;
        assert!(ledger.get_contradiction().is_some(), "the follower has skipped the checkpoint");
        assert_eq!(ledger.get_head().next_epoch, FIRST_EPOCH + 2);
        assert_eq!(other_ledger.get_head(), nodes[0].ledger.get_head());
    });
}

#[test]
fn stored_ledger_is_refused_only_if_a_checkpoint_has_replaced_its_last_entry() {
    // The checkpoint has the same failures, and groups without one may be the contradicted ones.
    for (body_size, has_checkpoint, is_refused) in
        [(10, true, true), (0, true, false), (10, false, false)]
    {
        run_simulation(0, async |world| {
            if has_checkpoint {
                start_recovered_nodes(&world).await;
            } else {
                publish_entries(&Chain::new(&[20; 3]), &start_nodes(&world).await, 3).await;
            }
            let machine = add_member_machine(&world);
            Chain::new(&[body_size; 2]).store_in(&open_ledger(&machine).await.1, 2).await;
            machine.cut_power();
            machine.start_process();
            let (client, history) =
                (machine.get_process().unwrap().create_client(), TestConsortium::new(5).consortium);
            let (disk, unix_millis) = (machine.get_disk(), world.get_unix_millis());
            let result = check_last_stored_entry(&client, &disk, &history, unix_millis).await;
            assert_eq!(result.is_err(), is_refused, "body_size={body_size}: {result:?}");
        });
    }
}

#[test]
fn contradicted_node_gives_its_results_to_no_follower() {
    run_simulation(0, async |world| {
        let (nodes, keys) = (start_nodes(&world).await, TestConsortium::new(5));
        let failure = keys.create_entry(keys.consortium.get_genesis(), Outcome::Failed);
        let next_entry = keys.create_entry(failure.get_head(), Outcome::Failed);
        Chain::new(&[10]).store_in(&nodes[0].ledger, 1).await;
        nodes[0].ledger.append_entries(vec![next_entry]).await.unwrap_err();
        assert!(nodes[0].ledger.get_contradiction().is_some());
        let ledger = start_follower(&add_member_machine(&world), &nodes).await;
        sleep(MINUTE).await;
        assert_eq!(ledger.get_head().next_epoch, FIRST_EPOCH);
    });
}

#[test]
fn version_of_a_contradicted_ledger_is_discarded_with_that_ledger() {
    let keys = TestConsortium::new(5);
    let proposal =
        TestConsortium::sign_proposal(keys.consortium.get_latest().create_successor(FIRST_EPOCH));
    let (hash, proposal) = (keys.consortium.get_fingerprint(), Some(proposal.into()));
    let entry: Entry =
        keys.sign_entry(UnsignedEntry::new(FIRST_EPOCH, hash, Outcome::Failed, proposal));
    for is_contradicted in [false, true] {
        run_simulation(0, async |world| {
            let (nodes, machine) =
                (start_recovered_nodes(&world).await, add_member_machine(&world));
            let restart_process = || {
                machine.cut_power();
                machine.start_process();
                let process = machine.get_process().unwrap();
                let versions =
                    VersionStore::open_on_host(process.clone(), (*keys.consortium).clone());
                (process, versions.unwrap())
            };
            let (process, versions) = restart_process();
            let ledger = Ledger::open_on_host(process, versions.get_history()).await.unwrap();
            ledger.append_entries(vec![entry.clone()]).await.unwrap();
            let _ = timeout(MINUTE, versions.store_changes()).await;
            if is_contradicted {
                machine.cut_power();
                start_follower(&machine, &nodes).await;
                sleep(MINUTE).await;
            }
            let get_version = || restart_process().1.get_history().borrow().get_latest().version;
            assert_eq!(get_version(), 2);

            let disk = machine.get_disk();
            let names = [STORED_CONSORTIUM_FILE, "contradiction.txt"];
            let files = names.map(|name| (name, disk.read_file(name)));
            machine.cut_power();
            *machine.file_system.lock() = Default::default();
            for (name, bytes) in files {
                let Ok(bytes) = bytes else { continue };
                sodalis_host::write_durably(&machine.get_disk(), name, &[&bytes]).unwrap();
            }
            assert_eq!(get_version(), if is_contradicted { 1 } else { 2 });
        });
    }
}
