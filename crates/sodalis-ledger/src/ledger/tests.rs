//! A disk that hangs, on real threads. Holding the database's lock stands for a write that does not end.

use std::sync::mpsc;

use futures::FutureExt;
use sodalis_host::SystemHost;
use sodalis_protocol::ledger::Outcome;
use sodalis_protocol::testing::TestConsortium;
use tempfile::TempDir;

use super::*;

const TIMEOUT: Duration = Duration::from_secs(30);

/// Returns an empty ledger, and the entries that continue it.
async fn open_ledger() -> (Ledger, [Entry; 4], TempDir) {
    let (fixture, directory) = (TestConsortium::new(5), tempfile::tempdir().unwrap());
    let host = SystemHost::open_directory(directory.path()).unwrap();
    let consortium = watch::Sender::new(fixture.consortium.clone());
    let mut head = fixture.consortium.get_genesis();
    let entries = [(); 4].map(|()| {
        let entry = fixture.create_entry(head, Outcome::Failed);
        head = entry.get_head();
        entry
    });
    (Ledger::open_on_host(host, consortium).await.unwrap(), entries, directory)
}

#[tokio::test]
async fn abandoned_requests_to_a_hung_disk_occupy_few_threads_and_delay_no_unsaved_entry() {
    let (ledger, entries, _directory) = open_ledger().await;
    ledger.append_entries(entries[..2].to_vec()).await.unwrap();
    let _database = ledger.storage.entries.lock();
    for _ in 0..200 {
        assert!(ledger.read_entries(entries[0].epoch, 1).now_or_never().is_none());
        assert!(ledger.publish_then_save(entries[2..].to_vec()).now_or_never().is_none());
    }
    // Each job has a reference. That of `append_entries` may not have dropped its own yet.
    let job_count = Arc::strong_count(&ledger.storage) - 1;
    assert!(job_count <= MAX_ENTRY_READ_COUNT + 2, "job_count={job_count}");
    let unsaved_entries = ledger.read_entries(entries[2].epoch, 2).now_or_never();
    assert_eq!(unsaved_entries.unwrap().unwrap(), entries[2..]);
}

#[tokio::test]
async fn publication_does_not_block_its_thread_while_another_job_appends() {
    let (ledger, entries, _directory) = open_ledger().await;
    let ((release, releases), (locked, locks)) = (mpsc::channel(), mpsc::channel());
    let storage = ledger.storage.clone();
    let slow_append = std::thread::spawn(move || {
        let _guard = storage.append_lock.lock();
        locked.send(()).unwrap();
        releases.recv_timeout(TIMEOUT)
    });
    locks.recv().unwrap();
    let (publication, _) = tokio::join!(biased; ledger.publish_then_save(entries.to_vec()), async { release.send(()) });
    assert_eq!(slow_append.join().unwrap(), Ok(()), "the publication has blocked its thread");
    publication.unwrap();
    assert_eq!(ledger.get_next_saved_epoch(), entries[3].epoch + 1);
}
