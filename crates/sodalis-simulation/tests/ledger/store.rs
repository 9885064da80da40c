//! Order, durability and retention of one ledger.

use std::time::Duration;

use bytes::Bytes;
use sodalis_host::Host;
use sodalis_ledger::{Ledger, LedgerError};
use sodalis_protocol::GroupId;
use sodalis_protocol::ledger::EntryError;
use sodalis_protocol::testing::TestConsortium;
use sodalis_simulation::world::run_simulation;
use tokio::sync::watch;
use tokio::time::timeout;

use crate::{Chain, FIRST_EPOCH, MINUTE, add_member_machine, open_ledger};

#[test]
fn only_the_valid_successor_is_appended() {
    run_simulation(0, async |world| {
        let (_, ledger) = open_ledger(&add_member_machine(&world)).await;
        let entries = Chain::new(&[10, 0, 10, 10]).entries;

        let gap = ledger.append_entries(entries[1..].to_vec()).await;
        assert!(matches!(gap, Err(LedgerError::Gap { expected: FIRST_EPOCH, .. })), "{gap:?}");

        let mut forged = entries.clone();
        let other_signature = forged[2].signatures[&GroupId::A];
        forged[2].signatures.insert(GroupId::C, other_signature);
        let error = ledger.append_entries(forged).await;
        assert!(matches!(error, Err(LedgerError::Invalid(EntryError::Signature(_)))), "{error:?}");
        assert_eq!(ledger.get_head(), entries[1].get_head());

        let fork = ledger.append_entries(Chain::new(&[0, 0, 10]).entries).await;
        assert!(matches!(fork, Err(LedgerError::Invalid(EntryError::Chain { .. }))), "{fork:?}");

        ledger.append_entries(entries.clone()).await.unwrap();
        assert_eq!(ledger.read_entries(FIRST_EPOCH, 10).await.unwrap(), entries);
    });
}

#[test]
fn confirmed_entries_and_bodies_survive_power_loss() {
    let chain = Chain::new(&[100, 0, 100]);
    for seed in 0..20 {
        run_simulation(seed, async |world| {
            let machine = add_member_machine(&world);
            let (_, ledger) = open_ledger(&machine).await;
            chain.store_in(&ledger, 3).await;
            let pending_id = ledger.store_body(FIRST_EPOCH + 3, "pending".into()).await.unwrap();
            machine.cut_power();
            drop(ledger);

            let (_, ledger) = open_ledger(&machine).await;
            chain.wait_until_copied(&ledger, 0).await;
            assert_eq!(ledger.read_body(pending_id).await.unwrap(), "pending", "seed={seed}");
        });
    }
}

#[test]
fn appending_resumes_after_a_full_disk() {
    run_simulation(0, async |world| {
        let (machine, chain) = (add_member_machine(&world), Chain::new(&[0, 0]));
        let (_, ledger) = open_ledger(&machine).await;
        chain.store_in(&ledger, 1).await;
        machine.file_system.lock().is_full = true;
        assert!(ledger.append_entries(chain.entries.clone()).await.is_err());
        assert!(ledger.store_body(FIRST_EPOCH + 2, "body".into()).await.is_err());
        assert_eq!(ledger.get_head(), chain.entries[0].get_head());

        machine.file_system.lock().is_full = false;
        chain.store_in(&ledger, 2).await;
        chain.wait_until_copied(&ledger, 0).await;
    });
}

#[test]
fn retention_keeps_a_contiguous_chain_and_pending_bodies() {
    run_simulation(0, async |world| {
        let (machine, chain) = (add_member_machine(&world), Chain::new(&[10, 10, 10, 0, 10]));
        let (process, ledger) = open_ledger(&machine).await;
        chain.store_in(&ledger, 5).await;
        let failed_id = ledger.store_body(FIRST_EPOCH + 3, Bytes::from("failed")).await.unwrap();
        let pending_id = ledger.store_body(FIRST_EPOCH + 5, Bytes::from("pending")).await.unwrap();

        let _ = timeout(10 * MINUTE, ledger.enforce_retention(Duration::from_secs(30))).await;
        assert_eq!(ledger.read_entries(FIRST_EPOCH, 10).await.unwrap(), chain.entries[2..]);
        chain.wait_until_copied(&ledger, 2).await;
        assert_eq!(ledger.wait_for_body(chain.bodies[1].0).await, None);
        assert_eq!(ledger.wait_for_body(failed_id).await, None);
        assert_eq!(ledger.read_body(pending_id).await.unwrap(), "pending");
        assert_eq!(process.get_disk().list_directory("ledger/bodies-v1").unwrap().len(), 3);
    });
}

#[test]
fn ledger_of_another_consortium_is_refused() {
    run_simulation(0, async |world| {
        let (process, _) = open_ledger(&add_member_machine(&world)).await;
        let other_consortium = watch::Sender::new(TestConsortium::new(6).consortium);
        let error = Ledger::open_on_host(process, other_consortium).await.err();
        assert!(matches!(error, Some(LedgerError::OtherConsortium { .. })), "{error:?}");
    });
}

#[test]
fn database_with_a_damaged_version_byte_is_set_aside() {
    run_simulation(0, async |world| {
        let machine = add_member_machine(&world);
        Chain::new(&[0]).store_in(&open_ledger(&machine).await.1, 1).await;
        machine.kill_process();
        machine.start_process();
        let disk = machine.get_process().unwrap().get_disk();
        let mut bytes = disk.read_file("ledger/entries.redb").unwrap();
        // The file format version in each of redb's two commit slots.
        bytes[64] ^= 1;
        bytes[192] ^= 1;
        disk.write_file("ledger/entries.redb", &[&bytes]).unwrap();

        assert_eq!(open_ledger(&machine).await.1.get_head().next_epoch, FIRST_EPOCH);
        assert!(disk.read_file("ledger/entries.redb.corrupt").is_ok());
    });
}

#[test]
fn database_that_is_damaged_while_in_use_is_refilled_without_a_gap() {
    run_simulation(0, async |world| {
        let (machine, chain) = (add_member_machine(&world), Chain::new(&[0; 4]));
        let (process, ledger) = open_ledger(&machine).await;
        chain.store_in(&ledger, 3).await;
        // The failed write closes the database, and leaves an unsaved entry.
        machine.file_system.lock().is_full = true;
        ledger.publish_then_save(chain.entries[3..].to_vec()).await.unwrap_err();
        machine.file_system.lock().is_full = false;
        process.get_disk().write_file("ledger/entries.redb", &[&[7; 5000]]).unwrap();

        assert_eq!(ledger.read_entries(FIRST_EPOCH, 4).await.unwrap(), []);
        for count in [3, 4] {
            assert!(ledger.is_refilling());
            chain.store_in(&ledger, count).await;
        }
        assert!(!ledger.is_refilling());
        assert_eq!(ledger.read_entries(FIRST_EPOCH, 4).await.unwrap(), chain.entries);
    });
}

#[test]
fn retention_frees_space_on_a_full_disk() {
    run_simulation(0, async |world| {
        let machine = add_member_machine(&world);
        let (process, ledger) = open_ledger(&machine).await;
        Chain::new(&[10; 5]).store_in(&ledger, 5).await;
        machine.file_system.lock().is_full = true;
        let _ = timeout(10 * MINUTE, ledger.enforce_retention(Duration::from_secs(20))).await;
        assert_eq!(process.get_disk().list_directory("ledger/bodies-v1").unwrap().len(), 2);
    });
}

#[test]
fn size_limit_deletes_the_oldest_results_and_shows_the_shorter_retention() {
    for (min_retention, kept_count) in [(MINUTE, 10), (2 * MINUTE, 12)] {
        run_simulation(0, async |world| {
            let (machine, chain) = (add_member_machine(&world), Chain::new(&[100_000; 20]));
            chain.store_in(&open_ledger(&machine).await.1, 20).await;
            // The second process must not take the deleted results for a gap.
            for _ in 0..2 {
                let (process, ledger) = open_ledger(&machine).await;
                ledger.set_size_limit(serde_json::from_str("1050000").unwrap(), min_retention);
                let _ = timeout(MINUTE, ledger.enforce_retention(60 * MINUTE)).await;
                let entries = ledger.read_entries(FIRST_EPOCH, 20).await.unwrap();
                assert_eq!(entries, chain.entries[20 - kept_count..]);
                let files = process.get_disk().list_directory("ledger/bodies-v1").unwrap();
                assert_eq!(files.len(), kept_count);
                let status = ledger.get_retention_status();
                assert_eq!(status.result_bytes, 100_000 * kept_count as u64);
                assert_eq!(status.effective_seconds, 10 * kept_count as u64);
            }
        });
    }
}
