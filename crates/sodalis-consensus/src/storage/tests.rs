use std::fs;
use std::sync::Arc;

use openraft::entry::RaftEntry;
use openraft::testing::log::{StoreBuilder, Suite};
use openraft::{StorageError, testing};
use serde::{Deserialize, Serialize};
use sodalis_host::{SystemDisk, SystemHost};
use tempfile::TempDir;

use super::database::{CORRUPT_DATABASE_PATH, DATABASE_PATH, Database};
use super::{AppliedState, Change, LogStore, StateStore};
use crate::StateMachine;
use crate::types::{EncodedRecords, Entry, NodeId, RaftTypes, SeededRuntime, Vote};

#[derive(Clone, Serialize, Deserialize)]
struct EmptyState;

impl StateMachine for EmptyState {
    type Record = ();

    fn apply(&mut self, (): ()) {}
}

impl From<u64> for NodeId {
    fn from(index: u64) -> Self {
        Self(format!("n{index:03}").parse().unwrap())
    }
}

struct TemporaryStoreBuilder;

impl StoreBuilder<RaftTypes, LogStore, StateStore<EmptyState>, TempDir> for TemporaryStoreBuilder {
    async fn build(
        &self,
    ) -> Result<(TempDir, LogStore, StateStore<EmptyState>), StorageError<RaftTypes>> {
        let directory = TempDir::new().unwrap();
        let host = SystemHost::open_directory(directory.path()).unwrap();
        let (log_store, _) = LogStore::open_on_host::<EmptyState>(host, 0.into()).await.unwrap();
        let applied = Arc::new(AppliedState::new(Arc::new(EmptyState)));
        let state_store = StateStore::new(Arc::new(EmptyState), log_store.clone(), applied);
        Ok((directory, log_store, state_store))
    }
}

#[tokio::test]
async fn storage_passes_the_openraft_suite() {
    SeededRuntime::scope(0, Suite::test_all(TemporaryStoreBuilder)).await.unwrap();
}

fn create_entry(index: u64) -> Entry {
    let records = EncodedRecords(vec![index as u8; 200].into());
    Entry::new(
        testing::log_id::<RaftTypes>(1, 1.into(), index),
        openraft::EntryPayload::Normal(records),
    )
}

#[test]
fn reopened_database_has_every_change() {
    let directory = TempDir::new().unwrap();
    let disk = SystemDisk::open_directory(directory.path()).unwrap();
    let changes = [
        Change::SaveVote(Vote::new(7, 1.into())),
        Change::Append((0..10).map(create_entry).collect()),
        Change::Truncate(8),
        Change::Purge(create_entry(2).log_id),
    ];
    Database::open_on_disk::<EmptyState>(&disk).unwrap().0.write_changes(&changes).unwrap();

    let (_, contents) = Database::open_on_disk::<EmptyState>(&disk).unwrap();
    assert_eq!(contents.vote, Some(Vote::new(7, 1.into())));
    assert_eq!(contents.last_purged_log_id, Some(create_entry(2).log_id));
    assert_eq!(contents.entries.into_keys().collect::<Vec<_>>(), [3, 4, 5, 6, 7]);
}

/// Damages the file as left by a crash and by a clean exit, in every page that is in use.
#[test]
fn damaged_database_opens_with_intact_entries_or_empty() {
    let directory = TempDir::new().unwrap();
    let disk = SystemDisk::open_directory(directory.path()).unwrap();
    let path = directory.path().join(DATABASE_PATH);
    let (database, _) = Database::open_on_disk::<EmptyState>(&disk).unwrap();
    database.write_changes(&[Change::Append((0..30).map(create_entry).collect())]).unwrap();
    let crashed_image = fs::read(&path).unwrap();
    drop(database);
    let closed_image = fs::read(&path).unwrap();

    for image in [crashed_image, closed_image] {
        let used_pages = image.chunks(4096).enumerate().filter(|(_, page)| page != &[0; 4096]);
        let page_offsets = used_pages.flat_map(|(index, _)| [index * 4096, index * 4096 + 40]);
        let flipped = (0..320).step_by(7).chain(page_offsets).map(|offset| {
            let mut damaged = image.clone();
            damaged[offset] ^= 0x55;
            damaged
        });
        let truncated = [1, 100, 4096, image.len() / 2].map(|length| image[..length].to_vec());
        for damaged in flipped.chain(truncated) {
            fs::write(&path, damaged).unwrap();
            let (_, contents) = Database::open_on_disk::<EmptyState>(&disk).unwrap();
            assert!([0, 30].contains(&contents.entries.len()));
            for (index, entry) in contents.entries {
                let encode_entry = sodalis_base::rpc::encode_value::<Entry>;
                assert_eq!(encode_entry(&entry), encode_entry(&create_entry(index)));
            }
        }
    }
    assert!(directory.path().join(CORRUPT_DATABASE_PATH).exists());
}
