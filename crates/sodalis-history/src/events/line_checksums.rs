//! The checksums of the lines of a backup's events, which are plain JSON for other readers.
//!
//! The file has a hash of the rest, and then the sorted hashes of the lines. It is written after the events,
//! and release 0.4.0 does not update it. So the lines beyond its count are taken unchecked.

use std::io;

use sodalis_host::{Disk, ignore_not_found, write_durably};
use twox_hash::XxHash3_128;

const FILE_NAME: &str = "line-checksums-v1";

type Checksum = [u8; 8];

#[derive(Default)]
pub struct LineChecksums(Vec<Checksum>);

fn compute_checksum(bytes: &[u8]) -> Checksum {
    (XxHash3_128::oneshot(bytes) as u64).to_le_bytes()
}

impl LineChecksums {
    /// An absent or damaged file checks no line.
    pub fn read_file(disk: &dyn Disk) -> io::Result<Self> {
        let bytes = ignore_not_found(disk.read_file(FILE_NAME))?.unwrap_or_default();
        let parts =
            bytes.split_first_chunk().filter(|(hash, rest)| **hash == compute_checksum(rest));
        Ok(Self(parts.map_or(Vec::new(), |(_, rest)| rest.as_chunks().0.to_vec())))
    }

    pub fn write_file(mut self, disk: &dyn Disk) -> io::Result<()> {
        self.0.sort_unstable();
        let bytes = self.0.as_flattened();
        write_durably(disk, FILE_NAME, &[&compute_checksum(bytes), bytes])
    }

    pub fn add_line(&mut self, line: &[u8]) {
        self.0.push(compute_checksum(line.trim_ascii_end()));
    }

    pub fn count_lines(&self) -> usize {
        self.0.len()
    }

    /// `self` must come from [`Self::read_file`]. The first line has the `index` 0.
    pub fn is_damaged(&self, index: usize, line: &[u8]) -> bool {
        index < self.0.len()
            && self.0.binary_search(&compute_checksum(line.trim_ascii_end())).is_err()
    }
}
