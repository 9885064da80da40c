//! Spares a large database the commits that a full disk would fail. After each of them, redb needs
//! the file to be opened and verified again, and its readers wait for that.

use std::io;
use std::sync::atomic::{AtomicU64, Ordering};

use crate::Disk;

/// One commit is skipped for each this many bytes of the file. The next one is attempted in any
/// case, because it may fit into the file's free pages.
const BYTES_PER_SKIPPED_COMMIT: u64 = 16 << 20;
const PROBE_BYTES: usize = 256 << 10;

pub struct CommitBackoff {
    path: &'static str,
    remaining_count: AtomicU64,
}

impl CommitBackoff {
    /// `path` is that of the database.
    pub fn new(path: &'static str) -> Self {
        Self { path, remaining_count: AtomicU64::new(0) }
    }

    /// Runs `commit`, unless a recent one has failed and `disk` still refuses a small file.
    pub fn run_commit<T, E: From<io::Error>>(
        &self,
        disk: &dyn Disk,
        commit: impl FnOnce() -> Result<T, E>,
    ) -> Result<T, E> {
        let (count, order) = (&self.remaining_count, Ordering::Relaxed);
        if count.fetch_update(order, order, |count| count.checked_sub(1)).is_ok() {
            let probe_path = format!("{}.probe.tmp", self.path);
            let result = disk.write_file(&probe_path, &[&vec![0; PROBE_BYTES]]);
            let _ = disk.remove_file(&probe_path);
            result?;
            count.store(0, order);
        }
        commit().inspect_err(|_| {
            let size = disk.read_file_size(self.path).unwrap_or(0);
            count.store(size / BYTES_PER_SKIPPED_COMMIT, order);
        })
    }
}
