//! An unnamed temporary file of counts, which the kernel removes however the process ends.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering};

use anyhow::Context;
use sodalis_detect::Counts;
use sodalis_protocol::rpc::{decode_value, encode_value};

#[derive(Clone, Copy)]
pub struct Extent {
    offset: u64,
    length: usize,
}

pub struct SpillFile {
    file: File,
    length: AtomicU64,
    directory: PathBuf,
}

impl SpillFile {
    pub fn create_in_directory(directory: &Path) -> anyhow::Result<Self> {
        let file = tempfile::tempfile_in(directory).with_context(|| {
            format!("cannot create a temporary file in {}", directory.display())
        })?;
        Ok(Self { file, length: AtomicU64::new(0), directory: directory.to_owned() })
    }

    pub fn write_counts(&self, counts: &Counts) -> anyhow::Result<Extent> {
        let bytes = encode_value(counts);
        let offset = self.length.fetch_add(bytes.len() as u64, Ordering::Relaxed);
        self.file.write_all_at(&bytes, offset).with_context(|| {
            format!("cannot write a temporary file in {}", self.directory.display())
        })?;
        Ok(Extent { offset, length: bytes.len() })
    }

    pub fn read_counts(&self, extent: Extent) -> anyhow::Result<Counts> {
        let mut bytes = vec![0; extent.length];
        self.file.read_exact_at(&mut bytes, extent.offset).with_context(|| {
            format!("cannot read a temporary file in {}", self.directory.display())
        })?;
        Ok(decode_value(&bytes)?)
    }
}
