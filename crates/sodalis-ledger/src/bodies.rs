//! Result bodies: one file each, an index in memory, and a cache of the newest.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use sodalis_host::{Disk, ignore_not_found, write_durably};
use sodalis_protocol::ledger::Entry;
use sodalis_protocol::{Digest, Epoch};
use tokio::sync::watch;

use crate::compression::hash_content;

const DIRECTORY: &str = "ledger/bodies-v1";
const MAX_CACHED_COUNT: usize = 8;
/// The newest body is cached whatever its size. Awaited bodies count towards neither limit.
const MAX_CACHED_BYTES: usize = 16 << 20;

/// The name of a body. The epoch tells when a body without an entry can no longer get one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct BodyId {
    pub epoch: Epoch,
    pub hash: Digest,
}

impl BodyId {
    /// Returns the body that `entry` names, if it is published.
    pub fn from_entry(entry: &Entry) -> Option<Self> {
        Some(Self { epoch: entry.epoch, hash: entry.outcome.get_body_hash()? })
    }

    /// Returns the first id of `epoch` in the order of ids.
    pub(crate) fn get_lower_bound(epoch: Epoch) -> Self {
        Self { epoch, hash: Digest::default() }
    }

    pub(crate) fn matches_body(&self, body: &[u8]) -> bool {
        hash_content(body).is_ok_and(|hash| hash == self.hash)
    }

    pub(crate) fn get_path(&self) -> String {
        format!("{DIRECTORY}/{}-{}", self.epoch, self.hash)
    }

    fn parse_file_name(name: &str) -> Option<Self> {
        let (epoch, hash) = name.split_once('-')?;
        Some(Self { epoch: Epoch(epoch.parse().ok()?), hash: hash.parse().ok()? })
    }
}

#[derive(Default)]
pub(crate) struct BodyIndex {
    /// The first epoch without an entry.
    pub next_epoch: Epoch,
    /// The bodies that stored entries name.
    referenced: BTreeMap<Epoch, Digest>,
    /// The referenced bodies that are neither stored nor cached, and that a peer may have.
    pub missing: BTreeSet<BodyId>,
    /// The referenced bodies that are neither stored nor cached, and that no peer had.
    expired: BTreeSet<BodyId>,
    /// How many readers wait for each body. It is fetched first, and stays cached for them.
    pub awaited: BTreeMap<BodyId, usize>,
    /// The size of each stored body.
    stored: BTreeMap<BodyId, u64>,
    /// The bodies whose file could not be read. It may be intact, so it is read again.
    pub unreadable: BTreeSet<BodyId>,
    /// The stored and unreadable bodies that no stored entry names.
    unreferenced: BTreeSet<BodyId>,
    pub cache: BTreeMap<BodyId, Bytes>,
}

impl BodyIndex {
    pub fn is_referenced(&self, id: BodyId) -> bool {
        self.referenced.get(&id.epoch) == Some(&id.hash)
    }

    pub fn has_references(&self) -> bool {
        !self.referenced.is_empty()
    }

    pub fn find_last_referenced_epoch(&self) -> Option<Epoch> {
        self.referenced.last_key_value().map(|(&epoch, _)| epoch)
    }

    pub fn find_reference(&self, epoch: Epoch) -> Option<BodyId> {
        Some(BodyId { epoch, hash: *self.referenced.get(&epoch)? })
    }

    pub fn is_available(&self, id: BodyId) -> bool {
        self.stored.contains_key(&id) || self.cache.contains_key(&id)
    }

    fn has_file(&self, id: BodyId) -> bool {
        self.stored.contains_key(&id) || self.unreadable.contains(&id)
    }

    /// Returns whether `id` is unavailable, and no download of it is pending or to be expected.
    pub fn is_expired(&self, id: BodyId) -> bool {
        !self.is_available(id) && id.epoch < self.next_epoch && !self.missing.contains(&id)
    }

    /// Returns the first expired body from `first_epoch` on.
    pub fn find_expired(&self, first_epoch: Epoch) -> Option<BodyId> {
        self.expired.range(BodyId::get_lower_bound(first_epoch)..).next().copied()
    }

    /// Returns the epochs before `end_epoch` whose bodies are missing or expired.
    pub fn list_absent_before(&self, end_epoch: Epoch) -> Vec<Epoch> {
        let epochs = self.missing.union(&self.expired).map(|id| id.epoch);
        epochs.take_while(|epoch| *epoch < end_epoch).collect()
    }

    /// Returns the first epoch from `first_epoch` on whose body can be served.
    pub fn find_available(&self, first_epoch: Epoch) -> Option<Epoch> {
        let mut ids = self.referenced.range(first_epoch..);
        ids.find(|&(&epoch, &hash)| self.is_available(BodyId { epoch, hash })).map(|id| *id.0)
    }

    /// Returns the epoch and size of each stored body, newest first.
    pub fn list_sizes(&self) -> impl Iterator<Item = (Epoch, u64)> {
        self.stored.iter().rev().map(|(id, size)| (id.epoch, *size))
    }

    /// Returns the referenced bodies that are in memory only.
    fn list_unsaved(&self) -> impl Iterator<Item = (&BodyId, &Bytes)> {
        self.cache
            .iter()
            .filter(|(id, _)| self.is_referenced(**id) && !self.stored.contains_key(id))
    }

    /// Counts the bodies before `end_epoch` that are missing or in memory only.
    pub fn count_unstored_before(&self, end_epoch: Epoch) -> usize {
        self.missing.range(..BodyId::get_lower_bound(end_epoch)).count()
            + self.list_unsaved().filter(|(id, _)| id.epoch < end_epoch).count()
    }

    /// Stops waiting for the missing bodies of `epochs`, and returns their number.
    pub fn expire_bodies(&mut self, epochs: Range<Epoch>) -> usize {
        let ids = BodyId::get_lower_bound(epochs.start)..BodyId::get_lower_bound(epochs.end);
        let previous_count = self.expired.len();
        self.expired.extend(self.missing.extract_if(ids, |_| true));
        self.expired.len() - previous_count
    }

    /// Updates `missing`, `expired` and `unreferenced` after any other change concerning `id`.
    fn classify_body(&mut self, id: BodyId) {
        let is_absent = self.is_referenced(id) && !self.is_available(id);
        if !is_absent {
            self.expired.remove(&id);
        }
        let is_missing = is_absent && !self.expired.contains(&id);
        let is_unreferenced = !self.is_referenced(id) && self.has_file(id);
        for (set, is_member) in
            [(&mut self.missing, is_missing), (&mut self.unreferenced, is_unreferenced)]
        {
            if is_member {
                set.insert(id);
            } else {
                set.remove(&id);
            }
        }
    }

    fn set_stored_size(&mut self, id: BodyId, size: Option<u64>) {
        self.unreadable.remove(&id);
        if let Some(size) = size {
            self.stored.insert(id, size);
        } else {
            self.stored.remove(&id);
            self.cache.remove(&id);
        }
        self.classify_body(id);
    }

    fn mark_missing(&mut self, id: BodyId, is_unreadable: bool) {
        self.stored.remove(&id);
        self.unreadable.remove(&id);
        self.unreadable.extend(is_unreadable.then_some(id));
        self.classify_body(id);
    }

    pub fn add_references(&mut self, ids: impl IntoIterator<Item = BodyId>) {
        for id in ids {
            self.referenced.insert(id.epoch, id.hash);
            self.classify_body(id);
        }
    }

    pub fn remove_references_before(&mut self, epoch: Epoch) {
        let retained = self.referenced.split_off(&epoch);
        for (epoch, hash) in std::mem::replace(&mut self.referenced, retained) {
            self.classify_body(BodyId { epoch, hash });
        }
    }

    pub fn cache_body(&mut self, id: BodyId, body: Bytes) {
        self.cache.insert(id, body);
        self.classify_body(id);
        let evictable = self.cache.iter().rev().filter(|(id, _)| !self.awaited.contains_key(id));
        let (mut evicted_ids, mut total_bytes) = (Vec::new(), 0);
        for (index, (id, body)) in evictable.enumerate() {
            total_bytes += body.len();
            if index > 0 && (index >= MAX_CACHED_COUNT || total_bytes > MAX_CACHED_BYTES) {
                evicted_ids.push(*id);
            }
        }
        for id in evicted_ids {
            self.cache.remove(&id);
            self.classify_body(id);
        }
    }
}

/// Keeps a body in [`BodyIndex::awaited`] until it is dropped.
pub(crate) struct AwaitedBody<'a> {
    index: &'a watch::Sender<BodyIndex>,
    id: BodyId,
}

impl Drop for AwaitedBody<'_> {
    fn drop(&mut self) {
        self.index.send_if_modified(|index| {
            let reader_count = index.awaited.remove(&self.id).unwrap_or(0);
            if reader_count > 1 {
                index.awaited.insert(self.id, reader_count - 1);
            }
            false
        });
    }
}

/// The functions that take `&self` and touch files block on the disk.
pub(crate) struct BodyStore {
    disk: Arc<dyn Disk>,
    pub index: watch::Sender<BodyIndex>,
    /// Serializes changes of the directory.
    write_lock: Mutex<()>,
}

impl BodyStore {
    pub fn open_on_disk(disk: Arc<dyn Disk>) -> io::Result<Self> {
        disk.create_directory(DIRECTORY)?;
        // A crash may have come between a rename and the sync that makes it durable.
        disk.sync_path(DIRECTORY)?;
        let mut index = BodyIndex::default();
        for name in disk.list_directory(DIRECTORY)? {
            if let Some(id) = BodyId::parse_file_name(&name) {
                match disk.read_file_size(&id.get_path()) {
                    Ok(size) => index.set_stored_size(id, Some(size)),
                    Err(_) => index.mark_missing(id, true),
                }
            } else if name.ends_with(".tmp") {
                disk.remove_file(&format!("{DIRECTORY}/{name}"))?;
            }
        }
        Ok(Self { disk, index: watch::Sender::new(index), write_lock: Mutex::new(()) })
    }

    pub fn register_reader(&self, id: BodyId) -> AwaitedBody<'_> {
        self.index.send_if_modified(|index| {
            *index.awaited.entry(id).or_default() += 1;
            index.missing.contains(&id)
        });
        AwaitedBody { index: &self.index, id }
    }

    /// Makes `body`, which matches `id`, readable at once, and returns when it is durable.
    pub fn write_body(&self, id: BodyId, body: &Bytes) -> io::Result<()> {
        self.index.send_modify(|index| index.cache_body(id, body.clone()));
        self.write_file(id, body)
    }

    fn write_file(&self, id: BodyId, body: &Bytes) -> io::Result<()> {
        let _guard = self.write_lock.lock();
        // A file from before a restart may be corrupt, so it counts only once it has been read.
        if self.read_file(id).is_none() {
            write_durably(&*self.disk, &id.get_path(), &[body])?;
            self.index.send_modify(|index| index.set_stored_size(id, Some(body.len() as u64)));
        }
        Ok(())
    }

    /// Writes the referenced bodies that are in memory only.
    pub fn save_cached_bodies(&self) -> io::Result<()> {
        let unsaved: Vec<_> =
            self.index.borrow().list_unsaved().map(|(id, body)| (*id, body.clone())).collect();
        unsaved.iter().try_for_each(|(id, body)| self.write_file(*id, body))
    }

    /// Reads every stored body, so that the damaged ones become missing.
    pub fn verify_files(&self) {
        let ids = self.index.borrow().stored.clone();
        ids.into_keys().for_each(|id| drop(self.read_file(id)));
    }

    /// Makes the unreadable bodies available again whose error has ended.
    pub fn retry_unreadable_files(&self) {
        let ids = self.index.borrow().unreadable.clone();
        ids.into_iter().for_each(|id| drop(self.read_file(id)));
    }

    /// Returns a stored body. One that is unreadable or does not match `id` becomes missing.
    pub fn read_file(&self, id: BodyId) -> Option<Bytes> {
        if !self.index.borrow().has_file(id) {
            return None;
        }
        let is_unreadable = match self.disk.read_file(&id.get_path()) {
            Ok(body) if id.matches_body(&body) => {
                self.index.send_if_modified(|index| {
                    let was_unreadable = index.unreadable.contains(&id);
                    if was_unreadable {
                        index.set_stored_size(id, Some(body.len() as u64));
                    }
                    was_unreadable
                });
                return Some(body.into());
            }
            Ok(_) => {
                tracing::error!(path = id.get_path(), "the body does not match its hash");
                false
            }
            Err(error) => {
                tracing::error!(path = id.get_path(), %error, "cannot read the body");
                error.kind() != io::ErrorKind::NotFound
            }
        };
        self.index.send_modify(|index| index.mark_missing(id, is_unreadable));
        None
    }

    /// Returns the bodies of final epochs that no stored entry names.
    fn list_garbage(&self) -> Vec<BodyId> {
        let index = self.index.borrow();
        index.unreferenced.iter().copied().take_while(|id| id.epoch < index.next_epoch).collect()
    }

    pub fn collect_garbage(&self) -> io::Result<()> {
        for id in self.list_garbage() {
            let _guard = self.write_lock.lock();
            ignore_not_found(self.disk.remove_file(&id.get_path()))?;
            self.index.send_modify(|index| index.set_stored_size(id, None));
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use sodalis_host::SystemHost;
    use sodalis_protocol::ledger::{Outcome, compute_body_hash};
    use sodalis_protocol::testing::TestConsortium;

    use super::*;
    use crate::Ledger;

    #[tokio::test]
    async fn body_that_no_peer_has_is_served_again_after_a_failed_read() {
        let (keys, directory) = (TestConsortium::new(5), tempfile::tempdir().unwrap());
        let host = SystemHost::open_directory(directory.path()).unwrap();
        let history = watch::Sender::new(keys.consortium.clone());
        let ledger = Ledger::open_on_host(host, history).await.unwrap();
        let (genesis, body) = (keys.consortium.get_genesis(), Bytes::from("body"));
        let (manifest, body_hash) =
            (keys.create_manifest(genesis.next_epoch), compute_body_hash(&body));
        let id = ledger.store_body(genesis.next_epoch, body.clone()).await.unwrap();
        let entry = keys.create_entry(genesis, Outcome::Published { manifest, body_hash });
        ledger.append_entries(vec![entry]).await.unwrap();
        let bodies = &ledger.storage.bodies;
        bodies.index.send_modify(|index| index.cache.clear());

        let [path, moved_path] = [&id.get_path(), "moved"].map(|it| directory.path().join(it));
        for has_reader in [true, false] {
            std::fs::rename(&path, &moved_path).unwrap();
            std::fs::create_dir(&path).unwrap();
            assert_eq!(ledger.read_body(id).await, None);
            bodies.index.send_modify(|index| _ = index.expire_bodies(id.epoch..id.epoch + 1));
            std::fs::remove_dir(&path).unwrap();
            std::fs::rename(&moved_path, &path).unwrap();
            if has_reader {
                assert_eq!(ledger.wait_for_body(id).await, Some(body.clone()));
            } else {
                bodies.retry_unreadable_files();
            }
            assert!(!ledger.is_body_expired(id), "has_reader={has_reader}");
        }
    }
}
