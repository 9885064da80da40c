//! One node's shares, on disk and in memory.
//!
//! There is one write at a time. It puts all waiting shards of one epoch into one file,
//! `shares/<epoch>-<random>`. So a slow disk gets fewer and larger writes, and a retried upload
//! adds none.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use sodalis_host::Host;
use sodalis_protocol::submission::SubmissionHeader;
use sodalis_protocol::{Consortium, Digest, Epoch, GroupId, Name};
use zeroize::Zeroizing;

use super::file::{DIRECTORY, read_file, remove_file, write_file};
use super::part::{Part, ShardShares};

/// An honest member has one submission per epoch.
const MAX_UNCOMMITTED_SUBMISSIONS: usize = 2;

#[derive(Debug, thiserror::Error)]
pub enum StoreError {
    #[error(
        "{member} already has {MAX_UNCOMMITTED_SUBMISSIONS} other submissions for epoch {epoch}"
    )]
    TooManySubmissions { member: Name, epoch: Epoch },
    #[error("the shares of epoch {0} were deleted during the write")]
    Deleted(Epoch),
    #[error("cannot write shares: {0}")]
    Disk(#[from] io::Error),
}

pub struct ShareStore {
    host: Arc<dyn Host>,
    group: GroupId,
    /// Beyond this many bytes, shares leave memory once they are on disk.
    max_cached_bytes: usize,
    epochs: Mutex<BTreeMap<Epoch, StoredEpoch>>,
    write_lock: Arc<tokio::sync::Mutex<()>>,
}

#[derive(Default)]
struct StoredEpoch {
    submissions: BTreeMap<Digest, StoredSubmission>,
    paths: BTreeSet<Arc<str>>,
    cached_bytes: usize,
}

struct StoredSubmission {
    header: Arc<SubmissionHeader>,
    shards: BTreeMap<usize, StoredShard>,
}

#[derive(Clone, Default)]
struct StoredShard {
    cached: Option<ShardShares>,
    path: Option<Arc<str>>,
    /// Never set for a file from before a restart, which may not have been synced.
    is_durable: bool,
}

impl ShareStore {
    /// Loads the intact shards in the files of an earlier run, and deletes the files without any.
    pub async fn open_on_host(
        host: Arc<dyn Host>,
        group: GroupId,
        consortium: Arc<Consortium>,
        max_cached_bytes: usize,
    ) -> io::Result<Arc<Self>> {
        let (epochs, write_lock) = Default::default();
        let store =
            Arc::new(Self { host: host.clone(), group, max_cached_bytes, epochs, write_lock });
        host.run_blocking(move || store.load_files(&consortium).map(|()| store)).await
    }

    fn load_files(&self, consortium: &Consortium) -> io::Result<()> {
        let disk = self.host.get_disk();
        disk.create_directory(DIRECTORY)?;
        for name in disk.list_directory(DIRECTORY)? {
            let path = format!("{DIRECTORY}/{name}");
            let shards = read_file(&*disk, &path).unwrap_or_default();
            let shard_count = shards.len();
            let parts: Vec<_> = (shards.into_iter())
                .flat_map(|(shard, blobs)| Part::check_blobs(consortium, self.group, shard, &blobs))
                .collect();
            if parts.len() < shard_count.max(1) {
                tracing::warn!(
                    path,
                    intact_shards = parts.len(),
                    "incomplete or corrupt share file"
                );
            }
            if parts.is_empty() {
                remove_file(&*disk, &path);
            }
            parts.iter().for_each(|part| self.cache_part(part));
            self.register_file(path.into(), &parts, false);
        }
        Ok(())
    }

    /// Makes `part` readable at once, and returns when it is durable. After a disk error it is
    /// still readable from memory. A submission that the group committed is always admitted.
    pub async fn write_part(
        self: &Arc<Self>,
        part: Part,
        is_committed: bool,
    ) -> Result<(), StoreError> {
        let epoch = part.header.epoch;
        if !is_committed {
            self.admit_submission(&part)?;
        }
        self.cache_part(&part);
        let guard = self.write_lock.clone().lock_owned().await;
        let is_durable =
            || part.shards.keys().all(|&shard| self.is_durable(epoch, part.submission_id, shard));
        if !is_durable() {
            let store = self.clone();
            // The job holds the lock, so a cancelled caller cannot start a second write.
            let write_batch = move || {
                let _guard = guard;
                store.write_batch(epoch)
            };
            self.host.run_blocking(write_batch).await?;
        }
        is_durable().then_some(()).ok_or(StoreError::Deleted(epoch))
    }

    fn write_batch(&self, epoch: Epoch) -> io::Result<()> {
        let Some(parts) = self.list_unwritten_parts(epoch).filter(|parts| !parts.is_empty()) else {
            return Ok(());
        };
        let path = format!("{DIRECTORY}/{epoch}-{:016x}", self.host.generate_public_random());
        write_file(&*self.host.get_disk(), &path, &parts)?;
        self.register_file(path.into(), &parts, true);
        Ok(())
    }

    fn admit_submission(
        &self,
        Part { submission_id, header, .. }: &Part,
    ) -> Result<(), StoreError> {
        let mut epochs = self.epochs.lock();
        let epoch = epochs.entry(header.epoch).or_default();
        let others = (epoch.submissions.iter())
            .filter(|(id, stored)| *id != submission_id && stored.header.member == header.member);
        if others.count() >= MAX_UNCOMMITTED_SUBMISSIONS {
            let (member, epoch) = (header.member.clone(), header.epoch);
            return Err(StoreError::TooManySubmissions { member, epoch });
        }
        epoch.insert_submission(*submission_id, header);
        Ok(())
    }

    fn cache_part(&self, part: &Part) {
        let mut epochs = self.epochs.lock();
        let epoch = epochs.entry(part.header.epoch).or_default();
        for (&shard, shares) in &part.shards {
            let submission = epoch.insert_submission(part.submission_id, &part.header);
            let stored = submission.shards.entry(shard).or_default();
            if stored.cached.is_none() && !stored.is_durable {
                stored.cached = Some(shares.clone());
                epoch.cached_bytes += get_size(shares);
            }
        }
    }

    /// Returns the cached shards of `epoch` that are not durable, unless it has been deleted.
    fn list_unwritten_parts(&self, epoch: Epoch) -> Option<Vec<Part>> {
        let select_shards = |(&submission_id, stored): (&Digest, &StoredSubmission)| {
            let unwritten = stored.shards.iter().filter(|(_, stored)| !stored.is_durable);
            let shards =
                unwritten.filter_map(|(&shard, stored)| Some((shard, stored.cached.clone()?)));
            Part { submission_id, header: stored.header.clone(), shards: shards.collect() }
        };
        let epochs = self.epochs.lock();
        let parts = epochs.get(&epoch)?.submissions.iter().map(select_shards);
        Some(parts.filter(|part| !part.shards.is_empty()).collect())
    }

    /// Records that the file at `path` holds `parts`, and evicts them if memory is full.
    fn register_file(&self, path: Arc<str>, parts: &[Part], is_durable: bool) {
        let mut epochs = self.epochs.lock();
        let cached_bytes: usize = epochs.values().map(|epoch| epoch.cached_bytes).sum();
        for part in parts {
            let epoch = epochs.entry(part.header.epoch).or_default();
            epoch.paths.insert(path.clone());
            for &shard in part.shards.keys() {
                let submission = epoch.insert_submission(part.submission_id, &part.header);
                let stored = submission.shards.entry(shard).or_default();
                (stored.path, stored.is_durable) = (Some(path.clone()), is_durable);
                if let Some(evicted) =
                    stored.cached.take_if(|_| cached_bytes > self.max_cached_bytes)
                {
                    epoch.cached_bytes -= get_size(&evicted);
                }
            }
        }
    }

    pub fn is_durable(&self, epoch: Epoch, id: Digest, shard: usize) -> bool {
        self.visit_shard(epoch, id, shard, |_, stored| stored.is_durable) == Some(true)
    }

    /// Returns the blobs of submission `id` in shard order, or none unless all are in memory.
    pub fn list_cached_blobs(&self, epoch: Epoch, id: Digest) -> Vec<Bytes> {
        let epochs = self.epochs.lock();
        let shards = epochs.get(&epoch).and_then(|epoch| {
            let StoredSubmission { header, shards } = epoch.submissions.get(&id)?;
            let get_shares = |shard| shards.get(&shard)?.cached.clone();
            (0..header.descriptors.len()).map(get_shares).collect::<Option<Vec<_>>>()
        });
        shards.unwrap_or_default().into_flattened()
    }

    fn visit_shard<T>(
        &self,
        epoch: Epoch,
        id: Digest,
        shard: usize,
        visit: impl FnOnce(&Arc<SubmissionHeader>, &mut StoredShard) -> T,
    ) -> Option<T> {
        let mut epochs = self.epochs.lock();
        let submission = epochs.get_mut(&epoch)?.submissions.get_mut(&id)?;
        Some(visit(&submission.header, submission.shards.get_mut(&shard)?))
    }

    /// Returns one shard of submission `id`, unless this node has no intact copy.
    pub async fn read_shard(
        &self,
        consortium: &Arc<Consortium>,
        epoch: Epoch,
        id: Digest,
        shard: usize,
    ) -> Option<Part> {
        let (header, stored) =
            self.visit_shard(epoch, id, shard, |header, stored| (header.clone(), stored.clone()))?;
        if let Some(shares) = stored.cached {
            return Some(Part { submission_id: id, header, shards: [(shard, shares)].into() });
        }
        let (disk, consortium, group) = (self.host.get_disk(), consortium.clone(), self.group);
        let path = stored.path?;
        let read_copy = move || {
            let (descriptor, blobs) = (read_file(&*disk, &path)?.into_iter())
                .find(|(listed, _)| listed.shards == [shard] && listed.header == header)?;
            // A copy, so that the rest of the file is freed.
            let blobs = blobs.map(|blob| Bytes::from_owner(Zeroizing::new(blob.to_vec())));
            Part::check_blobs(&consortium, group, descriptor, &blobs).ok()
        };
        let part = self.host.run_blocking(read_copy).await;
        if part.is_none() {
            tracing::warn!(%epoch, shard, submission = %id, "a share file is missing or corrupt");
            // Lets repair write it again.
            self.visit_shard(epoch, id, shard, |_, stored| {
                (stored.path, stored.is_durable) = (None, false)
            });
        }
        part
    }

    /// Deletes everything of the epochs for which `is_obsolete` holds.
    pub async fn delete_epochs(&self, is_obsolete: impl Fn(Epoch) -> bool) {
        let obsolete: Vec<_> =
            self.epochs.lock().extract_if(.., |epoch, _| is_obsolete(*epoch)).collect();
        if obsolete.is_empty() {
            return;
        }
        let disk = self.host.get_disk();
        let delete_files = move || {
            for (_, epoch) in obsolete {
                epoch.paths.iter().for_each(|path| remove_file(&*disk, path));
            }
        };
        self.host.run_blocking(delete_files).await;
    }

    pub fn count_submissions(&self) -> usize {
        self.epochs.lock().values().map(|epoch| epoch.submissions.len()).sum()
    }
}

impl StoredEpoch {
    fn insert_submission(
        &mut self,
        id: Digest,
        header: &Arc<SubmissionHeader>,
    ) -> &mut StoredSubmission {
        let create_submission =
            || StoredSubmission { header: header.clone(), shards: BTreeMap::new() };
        self.submissions.entry(id).or_insert_with(create_submission)
    }
}

fn get_size(shares: &ShardShares) -> usize {
    shares[0].len() + shares[1].len()
}
