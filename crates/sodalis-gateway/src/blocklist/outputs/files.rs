//! Writes an output's file, and runs the command that loads it.

use std::fs::{File, OpenOptions};
use std::io::{self, Read, Write};
use std::os::unix::fs::{FileExt, PermissionsExt};
use std::path::Path;
use std::process::Stdio;
use std::time::Duration;

use anyhow::{Context, ensure};
use ipnet::IpNet;
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use sodalis_blocklist::parse_prefix;
use tokio::io::AsyncReadExt;
use tokio::process::{Child, Command};
use tokio::time::timeout;

const COMMAND_TIMEOUT: Duration = Duration::from_secs(60);
/// A process that waits for a disk, or gets no CPU time, may not stop within this time.
const MAX_STOP_MILLIS: usize = 100;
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

/// Kills a cancelled command with its descendants, which could otherwise load an old list after a newer
/// one. It stays in the gateway's process group, so that a supervisor's signal and the terminal reach it.
struct RunningCommand(Child);

impl Drop for RunningCommand {
    fn drop(&mut self) {
        self.0.id().into_iter().for_each(kill_process_tree);
    }
}

/// Stops each process before it lists the children, because a later child would become an orphan.
fn kill_process_tree(id: u32) {
    if kill(Pid::from_raw(id as i32), Signal::SIGSTOP).is_ok() {
        wait_for_stop(id);
    }
    let threads = std::fs::read_dir(format!("/proc/{id}/task")).into_iter().flatten().flatten();
    let lists = threads.filter_map(|it| std::fs::read_to_string(it.path().join("children")).ok());
    let child_ids = String::from_iter(lists);
    if let Err(error) = kill(Pid::from_raw(id as i32), Signal::SIGKILL) {
        tracing::debug!(%error, "cannot kill a cancelled command");
    }
    child_ids.split_whitespace().filter_map(|id| id.parse().ok()).for_each(kill_process_tree);
}

fn wait_for_stop(id: u32) {
    let is_running = |_: &_| {
        let text = std::fs::read_to_string(format!("/proc/{id}/stat")).unwrap_or_default();
        text.rsplit_once(") ").is_some_and(|(_, state)| state.starts_with(['R', 'S', 'D']))
    };
    (0..MAX_STOP_MILLIS)
        .take_while(is_running)
        .for_each(|_| std::thread::sleep(Duration::from_millis(1)));
}

pub async fn run_command(command: &[String]) -> anyhow::Result<()> {
    let Some((program, arguments)) = command.split_first() else { return Ok(()) };
    let mut command = Command::new(program);
    command.args(arguments).stdin(Stdio::null()).stdout(Stdio::piped()).stderr(Stdio::piped());
    let describe_failure = || format!("cannot run {program}");
    let mut running = RunningCommand(command.spawn().with_context(describe_failure)?);
    let (child, mut texts) = (&mut running.0, [Vec::new(), Vec::new()]);
    let (mut stderr, mut stdout) =
        child.stderr.take().zip(child.stdout.take()).expect("both are piped");
    let [errors, output] = &mut texts;
    let wait = async {
        tokio::try_join!(child.wait(), stderr.read_to_end(errors), stdout.read_to_end(output))
    };
    let (status, ..) = timeout(COMMAND_TIMEOUT, wait)
        .await
        .with_context(|| format!("{program} did not finish within {COMMAND_TIMEOUT:?}"))?
        .with_context(describe_failure)?;
    let message = String::from_utf8_lossy(&texts.concat()).into_owned();
    let message: String = message.trim().chars().take(MAX_ERROR_LENGTH).collect();
    ensure!(status.success(), "{program} ended with {status}: {message}");
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn child_that_starts_during_the_kill_does_not_survive() {
        // Each child writes only after the end of the input.
        let script =
            "exec 3<&0; for i in $(seq 200); do (read line <&3; echo survived) & echo; done; wait";
        for _ in 0..100 {
            let mut command = std::process::Command::new("sh");
            command.args(["-c", script]).stdin(Stdio::piped()).stdout(Stdio::piped());
            let mut child = command.spawn().unwrap();
            child.stdout.as_mut().unwrap().read_exact(&mut [0; 2]).unwrap();
            kill_process_tree(child.id());
            let output = child.wait_with_output().unwrap();
            assert_eq!(String::from_utf8_lossy(&output.stdout).trim(), "");
        }
    }
}
