//! Fills a file system.

use std::fs::{self, File};
use std::path::Path;

use anyhow::{Result, ensure};
use nix::errno::Errno;
use nix::fcntl::posix_fallocate;
use nix::sys::statvfs::statvfs;

use crate::history::Recorder;

/// How often a full disk is filled again, because the process deletes files.
const REFILL_INTERVAL_MS: u64 = 20;

/// Keeps the ext4 file system of `directory` full until `repair_ms`.
pub fn fill_disk(directory: &Path, repair_ms: u64, recorder: &Recorder) -> Result<()> {
    let path = directory.join("filler");
    let file = File::create(&path)?;
    let statistics = statvfs(directory)?;
    let disk_bytes = (statistics.blocks() * statistics.fragment_size()).cast_signed();
    while recorder.get_time_ms() < repair_ms {
        // ext4 keeps the blocks of a partial allocation.
        let result = posix_fallocate(&file, 0, disk_bytes);
        ensure!(result == Err(Errno::ENOSPC), "{} is not full: {result:?}", path.display());
        recorder.sleep_until(repair_ms.min(recorder.get_time_ms() + REFILL_INTERVAL_MS));
    }
    drop(file);
    fs::remove_file(path)?;
    // A later power loss must not restore the file.
    sync_disk(directory)
}

pub fn sync_disk(directory: &Path) -> Result<()> {
    Ok(nix::unistd::syncfs(File::open(directory)?)?)
}
