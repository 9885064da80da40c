//! A follower skips entries only with the versions that they record.

use std::time::Duration;

use sodalis_ledger::{Ledger, VersionStore};
use sodalis_protocol::ledger::{Entry, Outcome, UnsignedEntry};
use sodalis_protocol::testing::TestConsortium;
use sodalis_protocol::{GroupSet, Party};
use sodalis_simulation::world::run_simulation;
use tokio::sync::watch;
use tokio::time::timeout;

use crate::follower::{Node, get_peer};
use crate::{FIRST_EPOCH, add_machine, add_member_machine};

/// The remaining entries are valid without the version, because it is still pending.
#[test]
fn follower_learns_a_pending_version_whose_entry_no_group_retains() {
    let keys = TestConsortium::new(5);
    let proposal =
        TestConsortium::sign_proposal(keys.consortium.get_latest().create_successor(FIRST_EPOCH));
    let first = UnsignedEntry::new(
        FIRST_EPOCH,
        keys.consortium.get_fingerprint(),
        Outcome::Failed,
        Some(proposal.into()),
    );
    let create_next = |last: &Entry| Some(keys.create_entry(last.get_head(), Outcome::Failed));
    let entries =
        Vec::from_iter(std::iter::successors(Some(keys.sign_entry(first)), create_next).take(10));
    run_simulation(0, async |world| {
        let mut nodes = Vec::new();
        for group in GroupSet::THREE {
            let machine = add_machine(&world, Party::Group(group), &format!("{group}1"));
            machine.start_process();
            let process = machine.get_process().unwrap();
            let versions =
                VersionStore::open_on_host(process.clone(), (*keys.consortium).clone()).unwrap();
            let ledger =
                Ledger::open_on_host(process.clone(), versions.get_history()).await.unwrap();
            ledger.append_entries(entries.clone()).await.unwrap();
            let _ =
                timeout(Duration::from_secs(1), ledger.enforce_retention(Duration::from_secs(60)))
                    .await;
            let mut router = process.create_router();
            ledger.add_routes(&mut router);
            versions.add_routes(&mut router);
            process.serve_requests(router);
            nodes.push(Node { process, ledger });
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
