//! The API tokens that a gateway has generated, which its bouncers and firewalls use.

use std::fs;
use std::path::Path;

use anyhow::Context;
use sodalis_host::{Disk, ignore_not_found, write_durably};

const TOKEN_FILES: [&str; 2] = ["api-token", "api-read-token"];

/// A token that the configuration names is not in `data_directory`, and is not copied.
pub fn copy_tokens(data_directory: &Path, backup: &dyn Disk) -> anyhow::Result<()> {
    for name in TOKEN_FILES {
        let path = data_directory.join(name);
        let token = ignore_not_found(fs::read(&path))
            .with_context(|| format!("cannot read {}", path.display()))?;
        token.map_or(Ok(()), |token| write_durably(backup, name, &[&token]))?;
    }
    Ok(())
}
