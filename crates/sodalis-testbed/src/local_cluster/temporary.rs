//! A temporary directory that is removed even if this process is killed.

use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};

use anyhow::Context;

/// Waits for the end of its input. A second attempt covers processes that were still writing.
const REMOVAL_SCRIPT: &str = r#"read -r line; rm -rf -- "$0" || { sleep 1; rm -rf -- "$0"; }"#;

/// A child process removes the directory when its pipe from this process closes.
pub struct TemporaryDirectory {
    path: PathBuf,
    remover: Child,
}

impl TemporaryDirectory {
    pub fn create_unique() -> anyhow::Result<Self> {
        let directory = tempfile::Builder::new().prefix("sodalis-").tempdir()?;
        let remover = Command::new("/bin/sh")
            .args(["-c", REMOVAL_SCRIPT])
            .arg(directory.path())
            .stdin(Stdio::piped())
            .stdout(Stdio::null())
            .stderr(Stdio::null())
            // A signal to this process's group must not reach it.
            .process_group(0)
            .spawn()
            .context("cannot start /bin/sh")?;
        Ok(Self { path: directory.keep(), remover })
    }

    pub fn get_path(&self) -> &Path {
        &self.path
    }
}

impl Drop for TemporaryDirectory {
    fn drop(&mut self) {
        // `wait` closes the pipe first.
        if let Err(error) = self.remover.wait() {
            tracing::warn!("cannot remove {}: {error}", self.path.display());
        }
    }
}
