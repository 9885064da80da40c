//! Share files: [`FILE_MAGIC`], the postcard encoding of a list of [`ShardHead`]s, and the blobs.
//!
//! There is one write at a time. It puts all waiting shards of one epoch into one file,
//! `shares/<epoch>-<random>`, so a slow disk gets fewer and larger writes. A file has no checksum
//! and is written in place, because every read checks the blobs against their header.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering;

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
}

#[derive(Default)]
struct EpochFiles {
    paths: Vec<String>,
    /// By shard id.
    unwritten_shards: BTreeMap<[u8; 32], SubmittedShard>,
}

impl ShareFiles {
    pub fn new(host: Arc<dyn Host>) -> Arc<Self> {
        Arc::new(Self { host, epochs: Mutex::default(), write_lock: Arc::default() })
    }

    /// Passes each shard in the files of an earlier run to `load_shard`, which returns whether it is
    /// intact, and deletes the files without such a shard. Blocks on the disk.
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
            match epochs.first() {
                Some(epoch) => self.epochs.lock().entry(*epoch).or_default().paths.push(path),
                None => remove_file(&*disk, &path),
            }
        }
        Ok(())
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
        let path = format!("{DIRECTORY}/{epoch}-{:016x}", self.host.generate_public_random());
        write_file(&*self.host.get_disk(), &path, batch.values())?;
        let mut epochs = self.epochs.lock();
        let files = epochs.entry(epoch).or_default();
        files.paths.push(path);
        for (id, (_, shard)) in batch {
            shard.is_synced.store(true, Ordering::Release);
            files.unwritten_shards.remove(&id);
        }
        Ok(())
    }

    /// Deletes the files of the epochs for which `is_obsolete` holds, in the background.
    pub fn delete_epochs(&self, is_obsolete: impl Fn(Epoch) -> bool) {
        let obsolete: Vec<_> =
            self.epochs.lock().extract_if(.., |epoch, _| is_obsolete(*epoch)).collect();
        for (_, EpochFiles { paths, .. }) in obsolete {
            let disk = self.host.get_disk();
            let remove_files = move || paths.iter().for_each(|path| remove_file(&*disk, path));
            self.host.spawn_blocking(Box::new(remove_files));
        }
    }
}

/// Returns once the file and its name are durable. A failed write leaves no file behind.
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
        .inspect_err(|_| remove_file(disk, path))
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

fn remove_file(disk: &dyn Disk, path: &str) {
    if let Err(error) = ignore_not_found(disk.remove_file(path)) {
        tracing::error!(path, %error, "cannot delete a share file; the next start retries");
    }
}
