//! Emulates a power loss on one machine: each file returns to its contents at its last sync.
//!
//! The example `sync_recorder` is preloaded into the processes, and copies a file whenever they
//! sync it. Creations, renames and deletions count as durable at once.

use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::UNIX_EPOCH;
use std::{env, fs, io, thread};

use anyhow::{Context, Result};

const LIBRARY_VARIABLE: &str = "LD_PRELOAD";
const DIRECTORY_VARIABLE: &str = "SODALIS_CHECKER_SYNCED_DIRECTORY";

#[derive(Clone)]
pub struct SyncRecorder {
    library: PathBuf,
    /// Holds the last synced contents of each file.
    pub(super) directory: PathBuf,
}

impl SyncRecorder {
    pub(super) fn create_in_directory(library: &Path, directory: &Path) -> Result<Self> {
        let library = fs::canonicalize(library)
            .with_context(|| format!("cannot find {}", library.display()))?;
        fs::create_dir(directory)?;
        Ok(Self { library, directory: fs::canonicalize(directory)? })
    }

    /// Returns the recorder that this process was started with.
    pub fn from_environment() -> Option<Self> {
        let [library, directory] = [LIBRARY_VARIABLE, DIRECTORY_VARIABLE].map(env::var_os);
        Some(Self { library: library?.into(), directory: directory?.into() })
    }

    pub(super) fn get_environment(&self) -> [(&'static str, &Path); 2] {
        [(LIBRARY_VARIABLE, &self.library), (DIRECTORY_VARIABLE, &self.directory)]
    }

    /// Records the current contents of `path` as durable, unless it is a directory.
    pub fn save_contents(&self, path: &Path) -> io::Result<()> {
        if path.is_dir() {
            return Ok(());
        }
        let copy_path = self.get_copy_path(path)?;
        // A kill during the copy must leave the previous one.
        let temporary_path = copy_path.with_extension(format!("{:?}", thread::current().id()));
        fs::copy(path, &temporary_path)?;
        fs::rename(temporary_path, copy_path)
    }

    /// Drops the unsynced writes to `path`. A file that was never synced becomes empty.
    pub(super) fn restore_contents(&self, path: &Path) -> io::Result<()> {
        let copy_path = self.get_copy_path(path)?;
        fs::write(path, if copy_path.exists() { fs::read(copy_path)? } else { Vec::new() })
    }

    /// The inode number survives a rename, and the creation time distinguishes its reuses.
    fn get_copy_path(&self, path: &Path) -> io::Result<PathBuf> {
        let metadata = fs::metadata(path)?;
        let creation_time = metadata.created()?.duration_since(UNIX_EPOCH).unwrap_or_default();
        Ok(self.directory.join(format!("{}-{}", metadata.ino(), creation_time.as_nanos())))
    }
}
