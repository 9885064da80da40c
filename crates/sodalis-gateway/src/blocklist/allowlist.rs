//! The operator's allowlist, in memory and on the disk. No reader waits for a write.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use anyhow::anyhow;
use ipnet::IpNet;
use jiff::SignedDuration;
use parking_lot::Mutex;
use sodalis_blocklist::{
    AllowlistEntry, AllowlistRequest, MAX_ALLOWLIST_LENGTH, recover_allowlist, repair_allowlist,
    write_allowlist_with_copy,
};

use crate::Gateway;

const WRITE_RETRY_DELAY: Duration = Duration::from_secs(5);

#[derive(Debug, thiserror::Error)]
pub enum AllowlistError {
    #[error("{0:#}")]
    Invalid(anyhow::Error),
    #[error("{0} is not in the allowlist")]
    NotFound(IpNet),
    #[error("cannot store the allowlist: {0}")]
    Storage(#[from] std::io::Error),
}

pub(super) struct Allowlist {
    gateway: Arc<Gateway>,
    stored: Arc<Mutex<Contents>>,
    write_lock: Arc<tokio::sync::Mutex<()>>,
    /// Whether the start could not rewrite the file or its copy.
    needs_repair: bool,
}

#[derive(Clone, Default)]
struct Contents {
    entries: BTreeMap<IpNet, AllowlistEntry>,
    /// The entries that were added before the clock was synchronized. Their times move with it.
    unsynchronized: BTreeSet<IpNet>,
    /// The clock's origin from which those times were computed.
    origin_millis: u64,
    change_count: u64,
}

impl Contents {
    fn move_origin(&mut self, origin_millis: u64) {
        let step =
            SignedDuration::from_millis(origin_millis.wrapping_sub(self.origin_millis) as i64);
        let correct_time = |time: jiff::Timestamp| time.checked_add(step).unwrap_or(time);
        for entry in self.entries.values_mut() {
            if self.unsynchronized.contains(&entry.prefix) {
                (entry.added, entry.expires) =
                    (correct_time(entry.added), entry.expires.map(correct_time));
            }
        }
        self.origin_millis = origin_millis;
    }
}

impl Allowlist {
    pub async fn read_file(gateway: Arc<Gateway>) -> anyhow::Result<Self> {
        let disk = gateway.host.get_disk();
        let read_entries = move || {
            let (entries, damage) = recover_allowlist(&*disk)?;
            if let Some(error) = damage {
                tracing::error!("{error:#}; the gateway uses its copy");
            }
            // A full disk must not stop the start.
            let repair = repair_allowlist(&*disk, &entries).inspect_err(|error| {
                tracing::warn!("cannot rewrite the allowlist or its copy: {error}")
            });
            anyhow::Ok((entries, repair.is_err()))
        };
        let (entries, needs_repair) = gateway.host.run_blocking(read_entries).await?;
        let entries = entries.into_iter().map(|entry| (entry.prefix, entry)).collect();
        let stored = Arc::new(Mutex::new(Contents { entries, ..Contents::default() }));
        Ok(Self { gateway, stored, write_lock: Arc::default(), needs_repair })
    }

    /// Repeats a repair that has failed at the start.
    pub async fn repair_files(&self) -> Infallible {
        let mut needs_repair = self.needs_repair;
        while needs_repair {
            tokio::time::sleep(WRITE_RETRY_DELAY).await;
            let write_guard = self.write_lock.clone().lock_owned().await;
            let entries = Vec::from_iter(self.stored.lock().entries.values().cloned());
            let disk = self.gateway.host.get_disk();
            let repair = move || {
                let _write_guard = write_guard;
                repair_allowlist(&*disk, &entries)
            };
            needs_repair = self.gateway.host.run_blocking(repair).await.is_err();
        }
        std::future::pending().await
    }

    /// Returns the number of changes since the start.
    pub fn get_change_count(&self) -> u64 {
        self.stored.lock().change_count
    }

    pub fn list_active_entries(&self) -> Vec<AllowlistEntry> {
        let now = self.gateway.get_time();
        self.get_contents().entries.into_values().filter(|entry| entry.is_active(now)).collect()
    }

    /// Adds an entry for each request, or replaces the one for the same prefix.
    pub async fn add_entries(
        &self,
        requests: Vec<AllowlistRequest>,
    ) -> Result<Vec<AllowlistEntry>, AllowlistError> {
        self.commit_change(|contents, is_synchronized| {
            let now = self.gateway.get_time();
            let additions =
                requests.into_iter().map(|request| AllowlistEntry::from_request(request, now));
            let additions: Vec<_> =
                additions.collect::<Result<_, _>>().map_err(AllowlistError::Invalid)?;
            contents.entries.extend(additions.iter().map(|entry| (entry.prefix, entry.clone())));
            if !is_synchronized {
                contents.unsynchronized.extend(additions.iter().map(|entry| entry.prefix));
            }
            match contents.entries.len() {
                ..=MAX_ALLOWLIST_LENGTH => Ok(additions),
                _ => Err(AllowlistError::Invalid(anyhow!(
                    "the allowlist would exceed its limit of {MAX_ALLOWLIST_LENGTH}"
                ))),
            }
        })
        .await
    }

    pub async fn remove_entry(&self, prefix: IpNet) -> Result<AllowlistEntry, AllowlistError> {
        self.commit_change(|contents, _| {
            contents.entries.remove(&prefix).ok_or(AllowlistError::NotFound(prefix))
        })
        .await
    }

    /// Stores the times of the entries that were added before the clock was synchronized.
    pub async fn store_corrected_times(&self) -> Infallible {
        self.gateway.clock.wait_until_synchronized().await;
        // A change that began before the synchronization ends first.
        drop(self.write_lock.lock().await);
        while !self.stored.lock().unsynchronized.is_empty() {
            if let Err(error) = self.commit_change(|_, _| Ok(())).await {
                tracing::warn!("{error}");
                tokio::time::sleep(WRITE_RETRY_DELAY).await;
            }
        }
        std::future::pending().await
    }

    fn get_contents(&self) -> Contents {
        let mut contents = self.stored.lock().clone();
        contents.move_origin(self.gateway.clock.get_origin_millis());
        contents
    }

    /// `change` also gets whether the clock is synchronized. It applies once it is durable, even if
    /// the caller has been cancelled.
    async fn commit_change<T>(
        &self,
        change: impl FnOnce(&mut Contents, bool) -> Result<T, AllowlistError>,
    ) -> Result<T, AllowlistError> {
        let write_guard = self.write_lock.clone().lock_owned().await;
        let is_synchronized = self.gateway.clock.is_synchronized();
        let (mut contents, now) = (self.get_contents(), self.gateway.get_time());
        // An unconfirmed wall clock deletes no entry.
        if is_synchronized {
            contents.entries.retain(|_, entry| entry.is_active(now));
            contents.unsynchronized.clear();
        }
        let output = change(&mut contents, is_synchronized)?;
        contents.change_count += 1;
        let (disk, stored) = (self.gateway.host.get_disk(), self.stored.clone());
        let store = move || {
            let _write_guard = write_guard;
            write_allowlist_with_copy(&*disk, &Vec::from_iter(contents.entries.values().cloned()))?;
            *stored.lock() = contents;
            std::io::Result::Ok(())
        };
        self.gateway.host.run_blocking(store).await?;
        Ok(output)
    }
}
