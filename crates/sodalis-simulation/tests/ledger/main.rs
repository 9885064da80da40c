//! The ledger's store and follower, on simulated disks and networks.

mod contradictions;
mod follower;
mod lost_versions;
mod refill;
mod store;
mod versions;

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use sodalis_ledger::{BodyId, Ledger};
use sodalis_protocol::ledger::{Entry, Outcome, compute_body_hash};
use sodalis_protocol::testing::TestConsortium;
use sodalis_protocol::{Epoch, Party};
use sodalis_simulation::world::{Machine, Process, World};
use tokio::sync::watch;

const FIRST_EPOCH: Epoch = TestConsortium::FIRST_EPOCH;
const MINUTE: Duration = Duration::from_secs(60);

/// A valid chain, with the body of each published entry.
struct Chain {
    entries: Vec<Entry>,
    bodies: Vec<(BodyId, Bytes)>,
}

impl Chain {
    /// Creates one entry for each of `body_sizes`, where 0 stands for a failed epoch.
    fn new(body_sizes: &[usize]) -> Self {
        let fixture = TestConsortium::new(5);
        let mut head = fixture.consortium.get_genesis();
        let mut chain = Self { entries: Vec::new(), bodies: Vec::new() };
        for (index, &size) in body_sizes.iter().enumerate() {
            let (epoch, body) = (head.next_epoch, Bytes::from(vec![index as u8; size]));
            let mut outcome = Outcome::Failed;
            if size > 0 {
                let body_hash = compute_body_hash(&body);
                outcome =
                    Outcome::Published { manifest: fixture.create_manifest(epoch), body_hash };
                chain.bodies.push((BodyId { epoch, hash: body_hash }, body));
            }
            let entry = fixture.create_entry(head, outcome);
            head = entry.get_head();
            chain.entries.push(entry);
        }
        chain
    }

    /// Stores the first `entry_count` entries, each after its body.
    async fn store_in(&self, ledger: &Ledger, entry_count: usize) {
        let new_epochs = ledger.get_head().next_epoch..FIRST_EPOCH + entry_count as u64;
        for (id, body) in self.bodies.iter().filter(|(id, _)| new_epochs.contains(&id.epoch)) {
            ledger.store_body(id.epoch, body.clone()).await.unwrap();
        }
        ledger.append_entries(self.entries[..entry_count].to_vec()).await.unwrap();
    }

    /// Waits until `ledger` has the entries from `first_index` on, and their bodies.
    async fn wait_until_copied(&self, ledger: &Ledger, first_index: usize) {
        let copy = async {
            ledger.wait_for_epoch(self.entries.last().unwrap().epoch).await;
            for entry in &self.entries[first_index..] {
                assert_eq!(ledger.read_entry(entry.epoch).await.unwrap().as_ref(), Some(entry));
            }
            let first_epoch = self.entries[first_index].epoch;
            for (id, body) in self.bodies.iter().filter(|(id, _)| id.epoch >= first_epoch) {
                assert!(ledger.wait_for_body(*id).await.as_ref() == Some(body), "id={id:?}");
            }
        };
        tokio::time::timeout(MINUTE, copy).await.expect("the ledger is incomplete");
    }
}

/// Adds a machine whose process does only what the test does with it.
fn add_machine(world: &World, party: Party, name: &str) -> Arc<Machine> {
    world.add_machine(party, name.parse().unwrap(), |_| async {})
}

fn add_member_machine(world: &World) -> Arc<Machine> {
    add_machine(world, Party::Member(TestConsortium::get_member_name(0)), "gateway")
}

/// Starts the machine's process if necessary, and opens its ledger.
async fn open_ledger(machine: &Arc<Machine>) -> (Arc<Process>, Ledger) {
    machine.start_process();
    let process = machine.get_process().unwrap();
    let consortium = watch::Sender::new(TestConsortium::new(5).consortium);
    (process.clone(), Ledger::open_on_host(process, consortium).await.unwrap())
}
