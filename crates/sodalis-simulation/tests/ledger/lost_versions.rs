//! Group a, or a file from it, has a version whose entry a checkpoint of the other groups has failed.

use std::sync::Arc;

use sodalis_ledger::{VersionReport, VersionStore, check_newest_version, fetch_recorded_versions};
use sodalis_protocol::ledger::{Entry, Outcome, UnsignedEntry};
use sodalis_protocol::testing::TestConsortium;
use sodalis_protocol::{Consortium, GroupId, GroupSet};
use sodalis_simulation::world::{World, run_simulation};
use tokio::time::timeout;

use crate::follower::{Node, get_peer};
use crate::versions::{
    create_entries, follow_groups, open_stores, start_node, start_node_with_entries,
};
use crate::{Chain, FIRST_EPOCH, MINUTE, add_member_machine};

fn create_history(entries: &[Entry]) -> Consortium {
    let mut history = Arc::unwrap_or_clone(TestConsortium::new(5).consortium);
    entries.iter().for_each(|entry| history.apply_entry(entry).unwrap());
    history
}

/// Returns the ledgers that groups b and c may have: with the version of group a, without it, and with its
/// proposal in a later entry.
fn list_other_ledgers() -> [Vec<Entry>; 3] {
    let (kept, lost) = (create_entries(true), create_entries(false));
    let (head, proposal) = (lost.last().unwrap().get_head(), kept[0].proposal.clone());
    let entry = UnsignedEntry::new(head.next_epoch, head.hash, Outcome::Failed, proposal);
    let repeated = [&lost[..], &[TestConsortium::new(5).sign_entry(entry)]].concat();
    [kept, lost, repeated]
}

/// Returns entries whose last result follows the first epoch of the lost version.
fn create_published_entries() -> Vec<Entry> {
    Chain::new(&[&[10; 17][..], &[0]].concat()).entries
}

async fn start_other_nodes(world: &World, entries: &[Entry]) -> [Node; 2] {
    let start_node = |group| start_node_with_entries(world, group, entries.to_vec());
    [start_node(GroupId::B).await, start_node(GroupId::C).await]
}

#[test]
fn empty_process_takes_the_versions_of_two_groups_instead_of_a_lost_one() {
    for (index, entries) in list_other_ledgers().iter().enumerate() {
        for (seed, uses_survey) in (0..8).zip([false, true].into_iter().cycle()) {
            run_simulation(seed, async |world| {
                let mut nodes = vec![start_node(&world, GroupId::A).await];
                nodes.extend(start_other_nodes(&world, entries).await);
                let stores = open_stores(&add_member_machine(&world), Vec::new()).await;
                if uses_survey {
                    let (client, peers) = (
                        stores.0.process.create_client(),
                        Vec::from_iter(nodes.iter().map(get_peer)),
                    );
                    stores.0.ledger.wait_until_level(&client, &peers).await;
                } else {
                    follow_groups(&stores).await;
                }
                let is_expected = **stores.1.get_history().borrow() == create_history(entries);
                assert!(
                    is_expected,
                    "index={index}, seed={seed}: the history is not that of b and c"
                );
            });
        }
    }
}

#[test]
fn command_takes_a_version_from_one_group_only_until_two_others_have_passed_its_entry() {
    let [kept, lost, _] = list_other_ledgers();
    for (ledgers, has_all_reports, expected_version) in [
        ([&[][..], &[]], true, 2),
        ([&[][..], &[]], false, 1),
        ([&lost[..], &[]], true, 2),
        ([&lost[..], &lost[..1]], true, 1),
        ([&kept[..], &kept], true, 2),
        ([&kept[..], &[]], false, 2),
    ] {
        run_simulation(0, async |world| {
            let mut reports = Vec::new();
            for (group, entries) in
                GroupSet::THREE.into_iter().zip([&kept[..], ledgers[0], ledgers[1]])
            {
                let node = start_node_with_entries(&world, group, entries.to_vec()).await;
                let (next_epoch, version) = (
                    node.ledger.get_head().next_epoch,
                    create_history(entries).get_latest().version,
                );
                reports.push(VersionReport { peer: get_peer(&node), next_epoch, version });
            }
            let (node, versions) = open_stores(&add_member_machine(&world), Vec::new()).await;
            let (client, history) = (node.process.create_client(), versions.get_history());
            fetch_recorded_versions(&client, &reports, &history, has_all_reports).await;
            let (version, entry_counts) =
                (history.borrow().get_latest().version, ledgers.map(<[_]>::len));
            assert_eq!(version, expected_version, "entry_counts={entry_counts:?}");
        });
    }
}

#[test]
fn two_groups_add_no_version_that_invalidates_a_published_entry() {
    run_simulation(0, async |world| {
        let stores = open_stores(&add_member_machine(&world), create_published_entries()).await;
        start_other_nodes(&world, &create_entries(true)).await;
        assert_eq!(follow_groups(&stores).await, 1);
    });
}

#[test]
fn installed_file_adds_no_version_that_the_ledger_contradicts() {
    let installed = create_history(&create_entries(true));
    let get_version = |store: &VersionStore| store.get_history().borrow().get_latest().version;
    // After failures alone, the groups may have kept the version, and the file may be its only source.
    for (entries, expected_versions) in [
        (Vec::new(), [2, 2]),
        (create_entries(false), [2, 2]),
        (create_published_entries(), [1, 1]),
    ] {
        run_simulation(0, async |world| {
            let machine = add_member_machine(&world);
            let (node, running) = open_stores(&machine, entries.clone()).await;
            running.merge_installed_file(&installed);
            let running_version = get_version(&running);
            drop((node, running));
            machine.cut_power();
            machine.start_process();
            let restarted =
                VersionStore::open_on_host(machine.get_process().unwrap(), installed.clone());
            assert_eq!([running_version, get_version(&restarted.unwrap())], expected_versions);
        });
    }
}

#[test]
fn start_refuses_a_file_only_if_two_groups_have_passed_its_version() {
    let installed = create_history(&create_entries(true));
    let [kept, lost, repeated] = list_other_ledgers();
    for (entries, group_count, is_refused) in [
        (kept, 2, false),
        (Vec::new(), 2, false),
        (lost.clone(), 1, false),
        (lost, 2, true),
        (repeated, 2, true),
    ] {
        run_simulation(0, async |world| {
            start_node(&world, GroupId::A).await;
            for group in [GroupId::B, GroupId::C].into_iter().take(group_count) {
                start_node_with_entries(&world, group, entries.clone()).await;
            }
            let (node, _) = open_stores(&add_member_machine(&world), Vec::new()).await;
            let (client, unix_millis) = (node.process.create_client(), world.get_unix_millis());
            let result = check_newest_version(&client, &installed, unix_millis).await;
            assert_eq!(result.is_err(), is_refused, "entry_count={}: {result:?}", entries.len());
        });
    }
}

/// Known issue: group a may be the only group that the process can reach without the version, and a history
/// never shrinks.
#[test]
#[should_panic(expected = "the process keeps the lost version")]
fn process_that_first_reaches_only_the_stale_group_follows_the_others() {
    run_simulation(0, async |world| {
        start_node(&world, GroupId::A).await;
        let stores = open_stores(&add_member_machine(&world), Vec::new()).await;
        follow_groups(&stores).await;
        let entries = create_published_entries();
        let peers = start_other_nodes(&world, &entries).await.iter().map(get_peer).collect();
        let (Node { process, ledger }, end_epoch) = (&stores.0, FIRST_EPOCH + entries.len() as u64);
        let following =
            ledger.follow_peers(process.create_client(), tokio::sync::watch::channel(peers).1);
        let _ = tokio::join!(timeout(MINUTE, following), follow_groups(&stores));
        assert!(ledger.get_head().next_epoch >= FIRST_EPOCH + 16, "the process has not followed");
        assert_eq!(ledger.get_head().next_epoch, end_epoch, "the process keeps the lost version");
    });
}
