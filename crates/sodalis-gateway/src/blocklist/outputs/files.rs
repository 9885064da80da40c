//! Writes an output's file, and runs the command that loads it.

use std::fs::{File, OpenOptions};
use std::io::{self, Read, Write};
use std::os::unix::fs::{FileExt, PermissionsExt};
use std::path::Path;
use std::process::Stdio;
use std::time::Duration;

use anyhow::{Context, ensure};
use ipnet::IpNet;
use nix::sys::signal::{Signal, killpg};
use nix::unistd::Pid;
use sodalis_blocklist::parse_prefix;
use tokio::process::Command;
use tokio::time::timeout;

const COMMAND_TIMEOUT: Duration = Duration::from_secs(60);
const MAX_ERROR_LENGTH: usize = 500;
/// A routing daemon or firewall helper runs as another user.
const FILE_MODE: u32 = 0o644;

/// Overwrites the file in place if it cannot be replaced, as on a full disk.
pub fn write_or_overwrite_file(path: &Path, contents: &[u8]) -> io::Result<()> {
    write_file(path, contents).or_else(|error| overwrite_file(path, contents).map_err(|_| error))
}

pub fn write_file(path: &Path, contents: &[u8]) -> io::Result<()> {
    let mut file = tempfile::NamedTempFile::new_in(path.parent().unwrap_or(Path::new(".")))?;
    file.write_all(contents)?;
    file.as_file().set_permissions(PermissionsExt::from_mode(FILE_MODE))?;
    file.as_file().sync_all()?;
    Ok(file.persist(path).map(drop)?)
}

/// Unlike [`write_file`], it is not atomic, and needs no free space for shorter `contents`. If longer
/// ones do not fit, the file is unchanged.
pub fn overwrite_file(path: &Path, contents: &[u8]) -> io::Result<()> {
    let mut file = OpenOptions::new().write(true).open(path)?;
    let length = file.metadata()?.len();
    // Every format allows empty lines at its end.
    let padding = vec![b'\n'; contents.len().saturating_sub(length as usize)];
    if let Err(error) = file.write_all_at(&padding, length) {
        return file.set_len(length).and(Err(error));
    }
    file.write_all(contents)?;
    file.set_len(contents.len() as u64)?;
    file.sync_all()
}

/// Returns the bytes that the file has when it is opened.
pub fn read_file(path: &Path) -> io::Result<Vec<u8>> {
    let mut file = File::open(path)?;
    let mut contents = vec![0; file.metadata()?.len() as usize];
    file.read_exact(&mut contents).map(|()| contents)
}

/// Returns the addresses and prefixes in an output of any format, in ascending order.
pub fn list_prefixes(contents: &[u8]) -> Vec<IpNet> {
    let text = String::from_utf8_lossy(contents);
    let words = text.split(|it: char| !it.is_ascii_hexdigit() && !".:/".contains(it));
    let candidates = words.filter(|word| word.contains(['.', ':']));
    let mut prefixes = Vec::from_iter(candidates.filter_map(|word| parse_prefix(word).ok()));
    prefixes.sort();
    prefixes.dedup();
    prefixes
}

/// Kills a cancelled command with its descendants, which could otherwise load an old list after a newer one.
struct ProcessGroup(Option<Pid>);

impl Drop for ProcessGroup {
    fn drop(&mut self) {
        if let Some(Err(error)) = self.0.map(|id| killpg(id, Signal::SIGKILL)) {
            tracing::debug!(%error, "cannot kill a cancelled command");
        }
    }
}

pub async fn run_command(command: &[String]) -> anyhow::Result<()> {
    let Some((program, arguments)) = command.split_first() else { return Ok(()) };
    let mut command = Command::new(program);
    command.args(arguments).stdin(Stdio::null()).stdout(Stdio::piped()).stderr(Stdio::piped());
    let describe_failure = || format!("cannot run {program}");
    let child = command.process_group(0).spawn().with_context(describe_failure)?;
    let mut group = ProcessGroup(child.id().map(|id| Pid::from_raw(id as i32)));
    let output = timeout(COMMAND_TIMEOUT, child.wait_with_output())
        .await
        .with_context(|| format!("{program} did not finish within {COMMAND_TIMEOUT:?}"))?
        .with_context(describe_failure)?;
    group.0 = None;
    let message = String::from_utf8_lossy(&[output.stderr, output.stdout].concat()).into_owned();
    let message: String = message.trim().chars().take(MAX_ERROR_LENGTH).collect();
    ensure!(output.status.success(), "{program} ended with {}: {message}", output.status);
    Ok(())
}
