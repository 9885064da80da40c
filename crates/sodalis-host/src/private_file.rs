//! Files with keys or other secrets, outside a data directory.

use std::fs::File;
use std::io::Write;
use std::path::{Path, absolute};

use anyhow::Context;
use tempfile::NamedTempFile;

use crate::create_directory_durably;

#[derive(Clone, Copy, PartialEq)]
pub enum IfExists {
    Fail,
    Replace,
}

/// Writes a file atomically and durably, readable only by its owner. Creates missing directories.
pub fn write_private_file(path: &Path, contents: &str, if_exists: IfExists) -> anyhow::Result<()> {
    let write_file = || {
        let directory = absolute(path)?.with_file_name("");
        create_directory_durably(&directory)?;
        let mut file = NamedTempFile::new_in(&directory)?;
        file.write_all(contents.as_bytes())?;
        file.as_file().sync_all()?;
        match if_exists {
            IfExists::Fail => file.persist_noclobber(path)?,
            IfExists::Replace => file.persist(path)?,
        };
        File::open(directory)?.sync_all()
    };
    write_file().with_context(|| format!("cannot write {}", path.display()))
}
