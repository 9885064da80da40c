//! Blocks the syncs of selected files, in the processes that preload the example `sync_recorder`.

use std::os::unix::fs::symlink;
use std::path::{Path, PathBuf};
use std::time::Duration;
use std::{fs, io, thread};

use super::power_loss::SyncRecorder;

/// A symbolic link whose target is the pattern, so that it appears atomically.
const PATTERN_LINK_NAME: &str = "stall-pattern";
/// Exists once a process is blocked.
const MARKER_FILE_NAME: &str = "stall-marker";
const POLL_INTERVAL: Duration = Duration::from_millis(10);

/// Unblocks the syncs when dropped.
pub(super) struct SyncStall {
    directory: PathBuf,
}

impl SyncStall {
    /// Blocks the sync of every file whose path contains `pattern`.
    pub fn block_syncs(recorder: &SyncRecorder, pattern: &str) -> io::Result<Self> {
        symlink(pattern, recorder.directory.join(PATTERN_LINK_NAME))?;
        Ok(Self { directory: recorder.directory.clone() })
    }

    pub fn has_blocked_process(&self) -> bool {
        self.directory.join(MARKER_FILE_NAME).exists()
    }
}

impl Drop for SyncStall {
    fn drop(&mut self) {
        for name in [PATTERN_LINK_NAME, MARKER_FILE_NAME] {
            // The marker is absent if no process was blocked.
            let _ = fs::remove_file(self.directory.join(name));
        }
    }
}

/// Returns once no stall applies to `path`. The preloaded library calls this before each sync.
pub fn wait_while_stalled(recorder: &SyncRecorder, path: &Path) -> io::Result<()> {
    let is_stalled = || {
        fs::read_link(recorder.directory.join(PATTERN_LINK_NAME))
            .is_ok_and(|pattern| path.to_string_lossy().contains(&*pattern.to_string_lossy()))
    };
    if is_stalled() {
        fs::write(recorder.directory.join(MARKER_FILE_NAME), "")?;
        while is_stalled() {
            thread::sleep(POLL_INTERVAL);
        }
    }
    Ok(())
}
