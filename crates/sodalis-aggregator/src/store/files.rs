//! Share files: [`FILE_MAGIC`], the postcard encoding of a list of [`ShardHead`]s, and the blobs.
//!
//! There is one write at a time. It puts all waiting shards of one epoch into one file,
//! `shares/<epoch>-<random>-<Unix milliseconds>`, so a slow disk gets fewer and larger writes. A file
//! has no checksum and is written in place, because every read checks the blobs against their header.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use sodalis_host::{Disk, Host, ignore_not_found};
use sodalis_protocol::Epoch;
use sodalis_protocol::rpc::encode_value;
use zeroize::Zeroizing;

use super::{ShardRecord, SubmittedShard};

const DIRECTORY: &str = "shares";
const FILE_MAGIC: &[u8] = b"sodalis shares 4\n";

#[derive(Serialize, Deserialize)]
struct ShardHead {
    record: ShardRecord,
    blob_lengths: Vec<usize>,
}

pub struct ShareFiles {
    host: Arc<dyn Host>,
    epochs: Mutex<BTreeMap<Epoch, EpochFiles>>,
    write_lock: Arc<tokio::sync::Mutex<()>>,
    /// The files that are still to be deleted.
    obsolete_paths: Mutex<BTreeSet<String>>,
    /// Admits one deletion job at a time, and has whether the last one failed.
    deletion_lock: Arc<tokio::sync::Mutex<bool>>,
}

#[derive(Default)]
struct EpochFiles {
    paths: Vec<String>,
    /// See [`ShareFiles::get_age_at_start`].
    age_at_start: Duration,
    /// By shard id.
    unwritten_shards: BTreeMap<[u8; 32], SubmittedShard>,
}

impl ShareFiles {
    pub fn new(host: Arc<dyn Host>) -> Arc<Self> {
        Arc::new(Self {
            host,
            epochs: Mutex::default(),
            write_lock: Arc::default(),
            obsolete_paths: Mutex::default(),
            deletion_lock: Arc::default(),
        })
    }

    /// Passes each shard in the files of an earlier run to `load_shard`, which returns whether it is
    /// intact. The files without such a shard become obsolete. Blocks on the disk.
    pub fn load_files(
        &self,
        load_shard: impl Fn(ShardRecord, Vec<Bytes>) -> bool,
    ) -> io::Result<()> {
        let disk = self.host.get_disk();
        disk.create_directory(DIRECTORY)?;
        for name in disk.list_directory(DIRECTORY)? {
            let path = format!("{DIRECTORY}/{name}");
            let shards = read_file(&*disk, &path).unwrap_or_default();
            let shard_count = shards.len();
            let epochs = Vec::from_iter(shards.into_iter().filter_map(|(record, blobs)| {
                let epoch = record.header.epoch;
                load_shard(record, blobs).then_some(epoch)
            }));
            if epochs.len() < shard_count.max(1) {
                let intact_shard_count = epochs.len();
                tracing::warn!(path, intact_shard_count, "corrupt or outdated share file");
            }
            let Some(&epoch) = epochs.first() else {
                self.obsolete_paths.lock().insert(path);
                continue;
            };
            // Release 0.4.0 wrote no time. A time in the future gives no bound on the age.
            let write_millis = name.split('-').nth(2).and_then(|millis| millis.parse().ok());
            let age_millis = write_millis.map_or(0, |millis| {
                self.host.get_unix_millis().checked_sub(millis).unwrap_or(u64::MAX)
            });
            let mut epochs = self.epochs.lock();
            let files = epochs.entry(epoch).or_default();
            files.age_at_start = files.age_at_start.max(Duration::from_millis(age_millis));
            files.paths.push(path);
        }
        Ok(())
    }

    /// Returns the age, by the wall clock, of the oldest file of `epoch` when this process loaded it.
    pub fn get_age_at_start(&self, epoch: Epoch) -> Duration {
        self.epochs.lock().get(&epoch).map_or(Duration::ZERO, |files| files.age_at_start)
    }

    /// Returns once `shard` is durable on this node.
    pub async fn write_shard(self: &Arc<Self>, (header, shard): SubmittedShard) -> io::Result<()> {
        let (epoch, is_synced) = (header.epoch, || shard.is_synced.load(Ordering::Acquire));
        if is_synced() {
            return Ok(());
        }
        (self.epochs.lock().entry(epoch).or_default().unwritten_shards)
            .insert(shard.shares.id, (header, shard.clone()));
        let guard = self.write_lock.clone().lock_owned().await;
        if !is_synced() {
            let files = self.clone();
            // The job holds the lock, so a cancelled caller cannot start a second write.
            let write_batch = move || {
                let _guard = guard;
                files.write_batch(epoch)
            };
            self.host.run_blocking(write_batch).await?;
        }
        is_synced().then_some(()).ok_or_else(|| io::Error::other("the epoch's shares were deleted"))
    }

    fn write_batch(&self, epoch: Epoch) -> io::Result<()> {
        let batch = self.epochs.lock().entry(epoch).or_default().unwritten_shards.clone();
        let (random, unix_millis) =
            (self.host.generate_public_random(), self.host.get_unix_millis());
        let path = format!("{DIRECTORY}/{epoch}-{random:016x}-{unix_millis}");
        if let Err(error) = write_file(&*self.host.get_disk(), &path, batch.values()) {
            // At once, because a partial file may occupy the space that a retry needs.
            if self.remove_file(&path).is_err() {
                self.obsolete_paths.lock().insert(path);
            }
            return Err(error);
        }
        let mut epochs = self.epochs.lock();
        let files = epochs.entry(epoch).or_default();
        files.paths.push(path);
        for (id, (_, shard)) in batch {
            shard.is_synced.store(true, Ordering::Release);
            files.unwritten_shards.remove(&id);
        }
        Ok(())
    }

    /// Deletes the files of the epochs for which `is_obsolete` holds, in the background. Also
    /// retries every deletion that has failed.
    pub fn delete_epochs(self: &Arc<Self>, is_obsolete: impl Fn(Epoch) -> bool) {
        let obsolete: Vec<_> =
            self.epochs.lock().extract_if(.., |epoch, _| is_obsolete(*epoch)).collect();
        self.obsolete_paths.lock().extend(obsolete.into_iter().flat_map(|(_, files)| files.paths));
        if self.obsolete_paths.lock().is_empty() {
            return;
        }
        let Ok(mut has_failed) = self.deletion_lock.clone().try_lock_owned() else { return };
        let files = self.clone();
        self.host.spawn_blocking(Box::new(move || {
            let result = files.remove_obsolete_files();
            if let (Err(error), false) = (&result, *has_failed) {
                tracing::error!(%error, "cannot delete share files; retrying until that succeeds");
            }
            *has_failed = result.is_err();
        }));
    }

    /// Tries each of `obsolete_paths`, and returns the last error.
    fn remove_obsolete_files(&self) -> io::Result<()> {
        let (paths, mut result) = (self.obsolete_paths.lock().clone(), Ok(()));
        for path in paths {
            match self.remove_file(&path) {
                Ok(()) => drop(self.obsolete_paths.lock().remove(&path)),
                Err(error) => result = Err(error),
            }
        }
        result
    }

    fn remove_file(&self, path: &str) -> io::Result<()> {
        ignore_not_found(self.host.get_disk().remove_file(path)).map(drop)
    }
}

/// Returns once the file and its name are durable.
fn write_file<'a>(
    disk: &dyn Disk,
    path: &str,
    shards: impl Iterator<Item = &'a SubmittedShard> + Clone,
) -> io::Result<()> {
    let create_head = |(header, shard): &SubmittedShard| ShardHead {
        record: ShardRecord::new(header, shard),
        blob_lengths: shard.shares.blobs.iter().map(Bytes::len).collect(),
    };
    let heads = encode_value(&Vec::from_iter(shards.clone().map(create_head)));
    let mut contents = vec![FILE_MAGIC, &heads];
    contents.extend(shards.flat_map(|(_, shard)| &shard.shares.blobs).map(Bytes::as_ref));
    disk.write_file(path, &contents)
        .and_then(|()| disk.sync_path(path))
        .and_then(|()| disk.sync_path(DIRECTORY))
}

/// Returns each shard, unchecked, unless the file is unreadable or malformed.
fn read_file(disk: &dyn Disk, path: &str) -> Option<Vec<(ShardRecord, Vec<Bytes>)>> {
    let contents = Bytes::from_owner(Zeroizing::new(disk.read_file(path).ok()?));
    let (heads, mut rest) =
        postcard::take_from_bytes::<Vec<ShardHead>>(contents.strip_prefix(FILE_MAGIC)?).ok()?;
    let read_shard = |ShardHead { record, blob_lengths }| {
        let read_blob = |length| Some(contents.slice_ref(rest.split_off(..length)?));
        Some((record, blob_lengths.into_iter().map(read_blob).collect::<Option<_>>()?))
    };
    heads.into_iter().map(read_shard).collect()
}

#[cfg(test)]
mod tests {
    use sodalis_host::SystemHost;

    use super::*;

    #[tokio::test]
    async fn failed_deletion_is_retried() {
        let directory = tempfile::tempdir().unwrap();
        let files = ShareFiles::new(SystemHost::open_directory(directory.path()).unwrap());
        let paths = ["shares/torn", "shares/7-0"].map(|path| directory.path().join(path));
        // A directory cannot be unlinked.
        std::fs::create_dir_all(&paths[0]).unwrap();
        files.load_files(|_, _| true).unwrap();
        std::fs::create_dir(&paths[1]).unwrap();
        files.epochs.lock().entry(Epoch(7)).or_default().paths.push("shares/7-0".to_owned());
        files.delete_epochs(|_| true);
        assert!(*files.deletion_lock.lock().await, "the deletion has not failed");

        for path in &paths {
            std::fs::remove_dir(path).and_then(|()| std::fs::write(path, "shares")).unwrap();
        }
        files.delete_epochs(|_| false);
        assert!(!*files.deletion_lock.lock().await);
        assert!(paths.iter().all(|path| !path.exists()), "a share file is left");
    }
}
