//! A follower skips entries only with the versions that they record, and takes no version that a
//! checkpoint has given up.

use std::sync::Arc;
use std::time::Duration;

use sodalis_ledger::{Ledger, VersionStore};
use sodalis_protocol::ledger::{Entry, Outcome, UnsignedEntry};
use sodalis_protocol::testing::TestConsortium;
use sodalis_protocol::{GroupId, GroupSet, Party};
use sodalis_simulation::world::{Machine, World, run_simulation};
use tokio::sync::watch;
use tokio::time::timeout;

use crate::follower::{Node, get_peer};
use crate::{FIRST_EPOCH, MINUTE, add_machine, add_member_machine};

/// Returns 10 failures, of which the first records a version if `has_version`.
pub fn create_entries(has_version: bool) -> Vec<Entry> {
    let keys = TestConsortium::new(5);
    let proposal =
        TestConsortium::sign_proposal(keys.consortium.get_latest().create_successor(FIRST_EPOCH));
    let first = UnsignedEntry::new(
        FIRST_EPOCH,
        keys.consortium.get_fingerprint(),
        Outcome::Failed,
        has_version.then(|| proposal.into()),
    );
    let create_next = |last: &Entry| Some(keys.create_entry(last.get_head(), Outcome::Failed));
    Vec::from_iter(std::iter::successors(Some(keys.sign_entry(first)), create_next).take(10))
}

pub async fn open_stores(machine: &Arc<Machine>, entries: Vec<Entry>) -> (Node, VersionStore) {
    machine.start_process();
    let (process, history) = (machine.get_process().unwrap(), TestConsortium::new(5).consortium);
    let versions = VersionStore::open_on_host(process.clone(), (*history).clone()).unwrap();
    let ledger = Ledger::open_on_host(process.clone(), versions.get_history()).await.unwrap();
    versions.attach_ledger(&ledger);
    ledger.append_entries(entries).await.unwrap();
    (Node { process, ledger }, versions)
}

/// Starts the first endpoint of `group`, whose ledger has recorded a version.
pub async fn start_node(world: &World, group: GroupId) -> Node {
    start_node_with_entries(world, group, create_entries(true)).await
}

pub async fn start_node_with_entries(world: &World, group: GroupId, entries: Vec<Entry>) -> Node {
    let machine = add_machine(world, Party::Group(group), &format!("{group}1"));
    let (node, versions) = open_stores(&machine, entries).await;
    let mut router = node.process.create_router();
    node.ledger.add_routes(&mut router);
    versions.add_routes(&mut router);
    node.process.serve_requests(router);
    node
}

/// Follows the groups for a minute, and returns the newest version.
pub async fn follow_groups((node, versions): &(Node, VersionStore)) -> u32 {
    let _ = timeout(MINUTE, versions.follow_groups(&node.process.create_client())).await;
    versions.get_history().borrow().get_latest().version
}

#[test]
fn version_whose_entry_the_own_ledger_has_failed_needs_two_groups() {
    run_simulation(0, async |world| {
        let stores = open_stores(&add_member_machine(&world), create_entries(false)).await;
        let (follower, node) = (&stores.0, start_node(&world, GroupId::A).await);
        let client = follower.process.create_client();
        follower.ledger.wait_until_level(&client, &[get_peer(&node)]).await;
        assert_eq!(follow_groups(&stores).await, 1);
        start_node(&world, GroupId::B).await;
        assert_eq!(follow_groups(&stores).await, 2);
    });
}

#[test]
fn contradicted_node_gives_its_versions_to_no_empty_process() {
    for is_contradicted in [false, true] {
        run_simulation(0, async |world| {
            let node = start_node(&world, GroupId::A).await;
            if is_contradicted {
                let head = create_entries(false).last().unwrap().get_head();
                let entry = TestConsortium::new(5).create_entry(head, Outcome::Failed);
                node.ledger.append_entries(vec![entry]).await.unwrap_err();
            }
            let stores = open_stores(&add_member_machine(&world), Vec::new()).await;
            assert_eq!(follow_groups(&stores).await, if is_contradicted { 1 } else { 2 });
        });
    }
}

/// The remaining entries are valid without the version, because it is still pending.
#[test]
fn follower_learns_a_pending_version_whose_entry_no_group_retains() {
    let keys = TestConsortium::new(5);
    run_simulation(0, async |world| {
        let mut nodes = Vec::new();
        for group in GroupSet::THREE {
            let node = start_node(&world, group).await;
            let _ = timeout(Duration::from_secs(1), node.ledger.enforce_retention(MINUTE)).await;
            nodes.push(node);
        }
        let machine = add_member_machine(&world);
        machine.start_process();
        let (process, history) =
            (machine.get_process().unwrap(), watch::Sender::new(keys.consortium.clone()));
        let ledger = Ledger::open_on_host(process.clone(), history.clone()).await.unwrap();
        let peers = nodes.iter().map(get_peer).collect();
        ledger.download_until(FIRST_EPOCH + 10, process.create_client(), peers).await.unwrap();
        assert_eq!(ledger.read_entry(FIRST_EPOCH).await.unwrap(), None);
        assert_eq!(history.borrow().get_configuration(FIRST_EPOCH + 16).version, 2);
    });
}
