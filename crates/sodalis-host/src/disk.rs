//! A data directory whose writes become durable only when they are synced.

use std::fs::{self, DirBuilder, File, OpenOptions, TryLockError};
use std::io::{self, Write};
use std::os::unix::fs::{DirBuilderExt, FileExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use crate::checked_file::CheckedFile;

/// Blocking file operations. Paths are relative to the data directory and separated by `/`.
pub trait Disk: Send + Sync + 'static {
    /// Durably creates `directory` and its parents, if they do not exist.
    fn create_directory(&self, directory: &str) -> io::Result<()>;

    /// Creates or truncates the file, and writes the concatenation of `parts` without syncing.
    fn write_file(&self, path: &str, parts: &[&[u8]]) -> io::Result<()>;

    /// Makes the contents of a file, or the names in a directory, durable.
    fn sync_path(&self, path: &str) -> io::Result<()>;

    /// Atomically replaces `destination`. Durable once the directory is synced.
    fn rename_file(&self, source: &str, destination: &str) -> io::Result<()>;

    fn read_file(&self, path: &str) -> io::Result<Vec<u8>>;

    /// Fills `output` from `offset` on, and fails if the file ends earlier.
    fn read_file_at(&self, path: &str, offset: u64, output: &mut [u8]) -> io::Result<()>;

    fn read_file_size(&self, path: &str) -> io::Result<u64>;

    fn remove_file(&self, path: &str) -> io::Result<()>;

    /// Returns the names in `directory`, sorted.
    fn list_directory(&self, directory: &str) -> io::Result<Vec<String>>;

    /// Opens or creates a database file.
    fn open_database(
        &self,
        path: &str,
        builder: &redb::Builder,
    ) -> Result<redb::Database, redb::DatabaseError>;
}

/// Replaces the file at `path` atomically and durably. A crash may leave a `*.tmp` file behind.
///
/// The caller must not write one `path` from two threads at once.
pub fn write_durably(disk: &dyn Disk, path: &str, parts: &[&[u8]]) -> io::Result<()> {
    replace_file(disk, path, parts, |temporary_path| disk.sync_path(temporary_path))?;
    disk.sync_path(path.rsplit_once('/').map_or("", |(directory, _)| directory))
}

/// Like [`write_durably`], but without a sync. The file outlives the process, and a power loss may
/// damage it. If it is deleted within seconds, the kernel normally never writes it to the disk.
pub fn write_without_sync(disk: &dyn Disk, path: &str, parts: &[&[u8]]) -> io::Result<()> {
    replace_file(disk, path, parts, |_| Ok(()))
}

/// Writes a temporary file, passes its path to `prepare_rename`, and renames it to `path`.
fn replace_file(
    disk: &dyn Disk,
    path: &str,
    parts: &[&[u8]],
    prepare_rename: impl FnOnce(&str) -> io::Result<()>,
) -> io::Result<()> {
    let temporary_path = format!("{path}.tmp");
    let written = disk
        .write_file(&temporary_path, parts)
        .and_then(|()| prepare_rename(&temporary_path))
        .and_then(|()| disk.rename_file(&temporary_path, path));
    written.map_err(|error| {
        // Frees the space on a full disk. The first error is the one to report.
        let _ = disk.remove_file(&temporary_path);
        io::Error::new(error.kind(), format!("cannot write {path}: {error}"))
    })
}

/// Maps the error of an absent file to `None`.
pub fn ignore_not_found<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        result => result.map(Some),
    }
}

/// Distinguishes a damaged database from a disk that fails or is full, whose file must be kept.
pub fn is_database_corruption(error: &redb::Error) -> bool {
    match error {
        // No release wrote an earlier file format, so the version byte is damaged.
        redb::Error::Corrupted(_) | redb::Error::UpgradeRequired(_) => true,
        redb::Error::Io(error) => {
            matches!(error.kind(), io::ErrorKind::InvalidData | io::ErrorKind::UnexpectedEof)
        }
        _ => false,
    }
}

/// A directory of the real file system. Everything in it is private to its owner.
pub struct SystemDisk {
    root: PathBuf,
}

impl SystemDisk {
    /// Opens `root`, creating it if necessary.
    pub fn open_directory(root: &Path) -> io::Result<Self> {
        let root = std::path::absolute(root)?;
        create_directory_durably(&root).map_err(|error| {
            io::Error::new(error.kind(), format!("cannot create {}: {error}", root.display()))
        })?;
        Ok(Self { root })
    }

    fn open_private_file(&self, path: &str, truncate: bool) -> io::Result<File> {
        let mut options = OpenOptions::new();
        options.read(true).write(true).create(true).truncate(truncate).mode(0o600);
        options.open(self.root.join(path))
    }
}

/// Creates `directory` and its missing parents, private to their owner.
pub fn create_directory_durably(directory: &Path) -> io::Result<()> {
    let directory = &std::path::absolute(directory)?;
    let Some(parent) = directory.parent().filter(|_| !directory.is_dir()) else {
        return Ok(());
    };
    create_directory_durably(parent)?;
    DirBuilder::new().recursive(true).mode(0o700).create(directory)?;
    File::open(parent)?.sync_all()
}

/// Keeps other processes that call this function out of `directory`, until the result is dropped.
pub fn lock_directory(directory: &Path) -> io::Result<File> {
    let file = File::open(directory)?;
    file.try_lock().map_err(|error| {
        let cause = match &error {
            TryLockError::WouldBlock => "another process uses it".to_owned(),
            TryLockError::Error(error) => error.to_string(),
        };
        io::Error::other(format!("cannot lock {}: {cause}", directory.display()))
    })?;
    Ok(file)
}

impl Disk for SystemDisk {
    fn create_directory(&self, directory: &str) -> io::Result<()> {
        create_directory_durably(&self.root.join(directory))?;
        // An earlier process may have exited between creating a directory and syncing its parent.
        let mut parents = Path::new(directory).ancestors().skip(1);
        parents.try_for_each(|parent| File::open(self.root.join(parent))?.sync_all())
    }

    fn write_file(&self, path: &str, parts: &[&[u8]]) -> io::Result<()> {
        let mut file = self.open_private_file(path, true)?;
        parts.iter().try_for_each(|part| file.write_all(part))
    }

    fn sync_path(&self, path: &str) -> io::Result<()> {
        File::open(self.root.join(path))?.sync_all()
    }

    fn rename_file(&self, source: &str, destination: &str) -> io::Result<()> {
        fs::rename(self.root.join(source), self.root.join(destination))
    }

    fn read_file(&self, path: &str) -> io::Result<Vec<u8>> {
        fs::read(self.root.join(path))
    }

    fn read_file_at(&self, path: &str, offset: u64, output: &mut [u8]) -> io::Result<()> {
        File::open(self.root.join(path))?.read_exact_at(output, offset)
    }

    fn read_file_size(&self, path: &str) -> io::Result<u64> {
        Ok(fs::metadata(self.root.join(path))?.len())
    }

    fn remove_file(&self, path: &str) -> io::Result<()> {
        fs::remove_file(self.root.join(path))
    }

    fn list_directory(&self, directory: &str) -> io::Result<Vec<String>> {
        let mut names = fs::read_dir(self.root.join(directory))?
            .map(|entry| Ok(entry?.file_name().to_string_lossy().into_owned()))
            .collect::<io::Result<Vec<_>>>()?;
        names.sort();
        Ok(names)
    }

    fn open_database(
        &self,
        path: &str,
        builder: &redb::Builder,
    ) -> Result<redb::Database, redb::DatabaseError> {
        let file = CheckedFile::new(self.open_private_file(path, false)?);
        let database = builder.create_with_backend(file)?;
        self.sync_path(path.rsplit_once('/').map_or("", |(directory, _)| directory))?;
        Ok(database)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn directory_with_a_relative_path_is_created_and_has_one_user() {
        let root = PathBuf::from(format!("test-directory-{}", std::process::id()));
        let directory = root.join("nested");
        create_directory_durably(&directory).unwrap();
        let locks = [lock_directory(&directory), lock_directory(&directory)];
        fs::remove_dir_all(root).unwrap();
        let [Ok(_), Err(error)] = locks else { panic!("expected one lock, got {locks:?}") };
        assert!(error.to_string().contains("another process uses it"), "{error}");
    }
}
