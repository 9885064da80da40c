//! A database file that notices damage while it is open. redb verifies its checksums only when it
//! opens a file, and would later serve a damaged page, or copy it under a valid checksum.

use std::fs::File;
use std::hash::BuildHasher;
use std::io;
use std::num::NonZeroU64;
use std::ops::Bound;

use foldhash::quality::RandomState;
use parking_lot::Mutex;
use redb::backends::FileBackend;
use redb::{BackendError, StorageBackend};

/// redb reads and writes multiples of this, apart from its header.
const BLOCK_BYTES: usize = 4096;

/// The check at the opening reads every page in use, so each later read has a hash to match.
#[derive(Debug)]
pub struct CheckedFile {
    file: FileBackend,
    hasher: RandomState,
    /// By block index: the hash from the last write, or else from the first read.
    hashes: Mutex<Vec<Option<NonZeroU64>>>,
}

impl CheckedFile {
    pub fn new(file: File) -> Self {
        Self {
            file: FileBackend::new(file),
            hasher: RandomState::default(),
            hashes: Mutex::default(),
        }
    }

    /// Returns the index and hash of each block that `data` at `offset` covers completely.
    fn hash_blocks(&self, offset: u64, data: &[u8]) -> Vec<(usize, NonZeroU64)> {
        let first_index = (offset as usize).div_ceil(BLOCK_BYTES);
        let aligned = data.get(first_index * BLOCK_BYTES - offset as usize..).unwrap_or_default();
        let hash_block = |block| NonZeroU64::MIN | self.hasher.hash_one(block);
        (first_index..).zip(aligned.as_chunks::<BLOCK_BYTES>().0.iter().map(hash_block)).collect()
    }

    /// Returns the index of the first of `blocks` whose known hash differs. It keeps the new hashes.
    fn find_changed_block(&self, blocks: Vec<(usize, NonZeroU64)>) -> Option<usize> {
        let mut hashes = self.hashes.lock();
        let block_count = hashes.len().max(blocks.last()?.0 + 1);
        hashes.resize(block_count, None);
        let changed =
            blocks.into_iter().find(|&(index, hash)| *hashes[index].get_or_insert(hash) != hash);
        changed.map(|(index, _)| index)
    }
}

impl StorageBackend for CheckedFile {
    fn read(&self, offset: u64, output: &mut [u8]) -> Result<(), BackendError> {
        self.file.read(offset, output)?;
        self.find_changed_block(self.hash_blocks(offset, output)).map_or(Ok(()), |index| {
            let message = format!("the block at offset {} is damaged", index * BLOCK_BYTES);
            Err(io::Error::new(io::ErrorKind::InvalidData, message).into())
        })
    }

    fn write(&self, offset: u64, data: &[u8]) -> Result<(), BackendError> {
        let end_index = (offset as usize + data.len()).div_ceil(BLOCK_BYTES);
        let first_index = offset as usize / BLOCK_BYTES;
        self.hashes.lock().iter_mut().take(end_index).skip(first_index).for_each(|it| *it = None);
        self.file.write(offset, data)?;
        self.find_changed_block(self.hash_blocks(offset, data));
        Ok(())
    }

    fn set_len(&self, length: u64) -> Result<(), BackendError> {
        self.hashes.lock().truncate(length as usize / BLOCK_BYTES);
        self.file.set_len(length)
    }

    fn len(&self) -> Result<u64, BackendError> {
        self.file.len()
    }

    fn sync_data(&self) -> Result<(), BackendError> {
        self.file.sync_data()
    }

    fn close(&self) -> Result<(), BackendError> {
        self.file.close()
    }

    fn try_lock_range(&self, start: Bound<u64>, end: Bound<u64>) -> Result<bool, BackendError> {
        self.file.try_lock_range(start, end)
    }

    fn try_lock_shared_range(
        &self,
        start: Bound<u64>,
        end: Bound<u64>,
    ) -> Result<bool, BackendError> {
        self.file.try_lock_shared_range(start, end)
    }

    fn lock_range(&self, start: Bound<u64>, end: Bound<u64>) -> Result<(), BackendError> {
        self.file.lock_range(start, end)
    }

    fn lock_shared_range(&self, start: Bound<u64>, end: Bound<u64>) -> Result<(), BackendError> {
        self.file.lock_shared_range(start, end)
    }

    fn unlock_range(&self, start: Bound<u64>, end: Bound<u64>) -> Result<(), BackendError> {
        self.file.unlock_range(start, end)
    }

    fn query_lock_range(&self, start: Bound<u64>, end: Bound<u64>) -> Result<bool, BackendError> {
        self.file.query_lock_range(start, end)
    }
}

#[cfg(test)]
mod tests {
    use redb::{ReadableDatabase, ReadableTable, TableDefinition};

    use crate::{Disk, SystemDisk, is_database_corruption};

    const TABLE: TableDefinition<u32, &[u8]> = TableDefinition::new("table");

    #[test]
    fn page_that_is_damaged_while_the_database_is_open_is_never_returned() {
        for is_reopened in [false, true] {
            let directory = tempfile::TempDir::new().unwrap();
            let disk = SystemDisk::open_directory(directory.path()).unwrap();
            let mut builder = redb::Builder::new();
            builder.set_cache_size(0).set_check_integrity_on_open(true);
            let mut database = disk.open_database("file", &builder).unwrap();
            assert!(disk.open_database("file", &builder).is_err(), "the file is not locked");
            for key in 0..100 {
                let transaction = database.begin_write().unwrap();
                transaction.open_table(TABLE).unwrap().insert(key, &[key as u8; 900][..]).unwrap();
                transaction.commit().unwrap();
            }
            if is_reopened {
                drop(database);
                database = disk.open_database("file", &builder).unwrap();
            }
            let read_value = |key| -> Result<_, redb::Error> {
                let table = database.begin_read()?.open_table(TABLE)?;
                Ok(table.get(key)?.unwrap().value().to_vec())
            };
            assert_eq!(read_value(99).unwrap(), [99; 900]);
            let mut bytes = disk.read_file("file").unwrap();
            bytes
                .as_chunks_mut()
                .0
                .iter_mut()
                .filter(|it| **it == [7; 64])
                .for_each(|it| it[0] ^= 1);
            disk.write_file("file", &[&bytes]).unwrap();
            assert!(
                is_database_corruption(&read_value(7).unwrap_err()),
                "is_reopened={is_reopened}"
            );
        }
    }
}
