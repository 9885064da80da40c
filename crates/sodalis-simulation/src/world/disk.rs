//! A data directory in memory, with the durability rules of a POSIX file system.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, ErrorKind};
use std::sync::Arc;
use std::{fmt, iter};

use parking_lot::{Mutex, MutexGuard};
use rand::Rng;
use rand::seq::IndexedRandom;
use redb::{BackendError, StorageBackend};
use sodalis_host::Disk;
use tokio_util::sync::CancellationToken;

use super::file::File;

type SharedFile = Arc<Mutex<File>>;

#[derive(Default)]
pub struct FileSystem {
    directories: BTreeSet<String>,
    files: BTreeMap<String, SharedFile>,
    /// The names as of the last sync of their directory.
    durable_files: BTreeMap<String, SharedFile>,
    /// The names in which `files` and `durable_files` may differ.
    changed_paths: BTreeSet<String>,
    /// Makes every write fail.
    pub is_full: bool,
    /// Makes the creation of a file fail. Existing files still grow.
    pub lacks_free_inodes: bool,
    /// Makes every sync a no-op: a planted bug.
    pub ignores_sync: bool,
    /// Ends the process after this many more writes and syncs.
    pub operations_until_crash: Option<u32>,
}

fn get_directory(path: &str) -> &str {
    path.rsplit_once('/').map_or("", |(directory, _)| directory)
}

impl FileSystem {
    /// Returns an independent copy, as a block-level backup would see it after a sync.
    pub fn take_backup(&self) -> Self {
        let copy_file = |(path, file): (&String, &SharedFile)| {
            let mut file = file.lock().clone();
            file.sync_contents();
            (path.clone(), Arc::new(Mutex::new(file)))
        };
        let files: BTreeMap<_, _> = self.files.iter().map(copy_file).collect();
        let directories = self.directories.clone();
        Self { directories, durable_files: files.clone(), files, ..Self::default() }
    }

    /// Drops all, some or none of what was not synced.
    pub fn lose_power(&mut self, random: &mut impl Rng) {
        let survival_probability = *[0.0, 0.0, 0.5, 0.9, 1.0].choose(random).expect("not empty");
        for directory in iter::once(String::new()).chain(self.directories.clone()) {
            if random.random_bool(survival_probability) {
                self.sync_directory(&directory);
            }
        }
        self.files = self.durable_files.clone();
        for file in self.files.values() {
            file.lock().lose_power(survival_probability, random);
        }
    }

    /// Damages about half of the files.
    pub fn corrupt_files(&mut self, random: &mut impl Rng) {
        for file in self.files.values() {
            if random.random() {
                file.lock().corrupt_contents(random);
            }
        }
    }

    pub fn list_files(&self) -> Vec<String> {
        self.files.keys().cloned().collect()
    }

    /// Returns the sum of the lengths of the files as of their last sync.
    pub fn count_synced_bytes(&self) -> usize {
        self.files.values().map(|file| file.lock().get_synced_length()).sum()
    }

    fn sync_directory(&mut self, directory: &str) {
        for path in self.changed_paths.extract_if(.., |path| get_directory(path) == directory) {
            match self.files.get(&path) {
                Some(file) => self.durable_files.insert(path, file.clone()),
                None => self.durable_files.remove(&path),
            };
        }
    }

    fn unlink_file(&mut self, path: &str) -> io::Result<SharedFile> {
        self.changed_paths.insert(path.to_owned());
        self.files.remove(path).ok_or(ErrorKind::NotFound.into())
    }

    fn check_directory(&self, directory: &str) -> io::Result<()> {
        let exists = directory.is_empty() || self.directories.contains(directory);
        exists.then_some(()).ok_or(ErrorKind::NotFound.into())
    }

    fn check_space(&self) -> io::Result<()> {
        (!self.is_full).then_some(()).ok_or(ErrorKind::StorageFull.into())
    }

    fn get_file(&self, path: &str) -> io::Result<&SharedFile> {
        self.files.get(path).ok_or(ErrorKind::NotFound.into())
    }

    fn open_or_create_file(&mut self, path: &str) -> io::Result<SharedFile> {
        self.check_directory(get_directory(path))?;
        if self.lacks_free_inodes && !self.files.contains_key(path) {
            return Err(ErrorKind::StorageFull.into());
        }
        self.changed_paths.insert(path.to_owned());
        Ok(self.files.entry(path.to_owned()).or_default().clone())
    }
}

/// One process's access to a file system, which ends with the process.
#[derive(Clone)]
pub struct SimulatedDisk {
    pub file_system: Arc<Mutex<FileSystem>>,
    pub exited: CancellationToken,
}

impl SimulatedDisk {
    fn begin_read(&self) -> io::Result<MutexGuard<'_, FileSystem>> {
        if self.exited.is_cancelled() {
            return Err(io::Error::other("the process has exited"));
        }
        Ok(self.file_system.lock())
    }

    fn begin_write(&self) -> io::Result<MutexGuard<'_, FileSystem>> {
        match &mut self.begin_read()?.operations_until_crash {
            Some(0) => self.exited.cancel(),
            Some(count) => *count -= 1,
            None => {}
        }
        self.begin_read()
    }
}

impl Disk for SimulatedDisk {
    fn create_directory(&self, directory: &str) -> io::Result<()> {
        let ancestors = iter::successors(Some(directory), |path| Some(get_directory(path)));
        let ancestors = ancestors.take_while(|path| !path.is_empty()).map(str::to_owned);
        self.begin_write()?.directories.extend(ancestors);
        Ok(())
    }

    fn write_file(&self, path: &str, parts: &[&[u8]]) -> io::Result<()> {
        let mut file_system = self.begin_write()?;
        let file = file_system.open_or_create_file(path)?;
        file.lock().set_length(0);
        file_system.check_space()?;
        file.lock().write_at(0, &parts.concat());
        Ok(())
    }

    fn sync_path(&self, path: &str) -> io::Result<()> {
        let mut file_system = self.begin_write()?;
        if file_system.ignores_sync {
            return Ok(());
        }
        match file_system.check_directory(path) {
            Ok(()) => file_system.sync_directory(path),
            Err(_) => file_system.get_file(path)?.lock().sync_contents(),
        }
        Ok(())
    }

    fn rename_file(&self, source: &str, destination: &str) -> io::Result<()> {
        let mut file_system = self.begin_write()?;
        file_system.check_directory(get_directory(destination))?;
        let file = file_system.unlink_file(source)?;
        file_system.changed_paths.insert(destination.to_owned());
        file_system.files.insert(destination.to_owned(), file);
        Ok(())
    }

    fn read_file(&self, path: &str) -> io::Result<Vec<u8>> {
        let file_system = self.begin_read()?;
        let file = file_system.get_file(path)?.lock();
        let mut contents = vec![0; file.get_length()];
        file.read_at(0, &mut contents).map(|()| contents)
    }

    fn read_file_at(&self, path: &str, offset: u64, output: &mut [u8]) -> io::Result<()> {
        self.begin_read()?.get_file(path)?.lock().read_at(offset as usize, output)
    }

    fn read_file_size(&self, path: &str) -> io::Result<u64> {
        Ok(self.begin_read()?.get_file(path)?.lock().get_length() as u64)
    }

    fn remove_file(&self, path: &str) -> io::Result<()> {
        self.begin_write()?.unlink_file(path).map(drop)
    }

    fn list_directory(&self, directory: &str) -> io::Result<Vec<String>> {
        let file_system = self.begin_read()?;
        file_system.check_directory(directory)?;
        let paths = file_system.files.keys().chain(&file_system.directories);
        let names: BTreeSet<_> = (paths.filter(|path| get_directory(path) == directory))
            .filter_map(|path| path.rsplit('/').next().map(str::to_owned))
            .collect();
        Ok(names.into_iter().collect())
    }

    fn open_database(
        &self,
        path: &str,
        builder: &redb::Builder,
    ) -> Result<redb::Database, redb::DatabaseError> {
        let file = self.begin_write()?.open_or_create_file(path)?;
        let database = builder.create_with_backend(DatabaseFile { disk: self.clone(), file })?;
        self.sync_path(get_directory(path))?;
        Ok(database)
    }
}

struct DatabaseFile {
    disk: SimulatedDisk,
    file: SharedFile,
}

impl fmt::Debug for DatabaseFile {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("DatabaseFile")
    }
}

impl StorageBackend for DatabaseFile {
    fn len(&self) -> Result<u64, BackendError> {
        let _file_system = self.disk.begin_read()?;
        Ok(self.file.lock().get_length() as u64)
    }

    fn read(&self, offset: u64, output: &mut [u8]) -> Result<(), BackendError> {
        let _file_system = self.disk.begin_read()?;
        Ok(self.file.lock().read_at(offset as usize, output)?)
    }

    fn set_len(&self, length: u64) -> Result<(), BackendError> {
        let _file_system = self.disk.begin_write()?;
        self.file.lock().set_length(length as usize);
        Ok(())
    }

    fn sync_data(&self) -> Result<(), BackendError> {
        if !self.disk.begin_write()?.ignores_sync {
            self.file.lock().sync_contents();
        }
        Ok(())
    }

    fn write(&self, offset: u64, data: &[u8]) -> Result<(), BackendError> {
        self.disk.begin_write()?.check_space()?;
        self.file.lock().write_at(offset as usize, data);
        Ok(())
    }
}
