//! Writes the blocklist to files, and runs the commands that load them.

use std::convert::Infallible;
use std::io::{self, BufWriter};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, ensure};
use futures::future::join_all;
use jiff::Timestamp;
use serde::Serialize;
use sodalis_blocklist::{Blocklist, BlocklistSettings, BlocklistSummary, Format, OutputSettings};
use tokio::process::Command;
use tokio::time::timeout;

use super::BlocklistService;

const COMMAND_TIMEOUT: Duration = Duration::from_secs(60);
const RETRY_DELAY: Duration = Duration::from_secs(5);
const MAX_ERROR_LENGTH: usize = 500;
/// A routing daemon or firewall helper runs as another user.
const FILE_MODE: u32 = 0o644;

#[derive(Clone, Debug, Serialize)]
pub struct OutputHealth {
    format: Format,
    path: PathBuf,
    /// The time of the last successful update.
    updated: Option<Timestamp>,
    /// Why the last update failed.
    error: Option<String>,
}

impl From<&OutputSettings> for OutputHealth {
    fn from(output: &OutputSettings) -> Self {
        Self { format: output.format, path: output.path.clone(), updated: None, error: None }
    }
}

impl BlocklistService {
    pub async fn update_outputs(&self) -> Infallible {
        let outputs = self.settings.outputs.iter().enumerate();
        join_all(outputs.map(|(index, output)| self.follow_blocklist(index, output))).await;
        std::future::pending().await
    }

    async fn follow_blocklist(&self, index: usize, output: &OutputSettings) {
        let mut current = self.current.subscribe();
        // While the state is unknown, a file keeps its last list only if that expires by itself.
        let is_written =
            |list: &Arc<Blocklist>| !(list.is_unknown() && output.format.has_expiries());
        loop {
            let blocklist = current.borrow_and_update().clone();
            if let Some(blocklist) = blocklist.filter(is_written) {
                let result = self.update_output(output, blocklist).await;
                let error = result.err().map(|error| format!("{error:#}"));
                self.output_health.lock()[index].error = error.clone();
                if let Some(error) = error {
                    tracing::error!(path = %output.path.display(), error, "blocklist update failed");
                    self.failed_update_count.inc();
                    let _ = timeout(RETRY_DELAY, current.changed()).await;
                    continue;
                }
                self.output_health.lock()[index].updated = Some(self.gateway.get_time());
            }
            let _ = current.changed().await;
        }
    }

    async fn update_output(
        &self,
        output: &OutputSettings,
        blocklist: Arc<Blocklist>,
    ) -> anyhow::Result<()> {
        let (file, settings, now) =
            (output.clone(), self.settings.clone(), self.gateway.get_time());
        let write = move || write_file(&file, &blocklist, &settings, now);
        self.gateway.host.run_blocking(write).await.context("cannot write the file")?;
        run_command(&output.command).await
    }
}

/// Empties and reloads the outputs whose entries cannot expire while the gateway is not
/// running. An output that fails does not stop the others.
pub async fn withdraw_entries(settings: &BlocklistSettings) -> anyhow::Result<()> {
    let summary = BlocklistSummary { stale: true, enforce: settings.enforce, ..Default::default() };
    let blocklist = Blocklist { summary, entries: Vec::new() };
    let withdraw_output = async |output: &OutputSettings| {
        write_file(output, &blocklist, settings, Timestamp::now())?;
        run_command(&output.command).await
    };
    let mut result = Ok(());
    for output in settings.outputs.iter().filter(|output| !output.format.has_expiries()) {
        let describe_failure =
            || format!("cannot withdraw the entries in {}", output.path.display());
        result = result.and(withdraw_output(output).await.with_context(describe_failure));
    }
    result
}

fn write_file(
    output: &OutputSettings,
    blocklist: &Blocklist,
    settings: &BlocklistSettings,
    now: Timestamp,
) -> io::Result<()> {
    let directory = output.path.parent().unwrap_or(Path::new("."));
    let mut file = BufWriter::new(tempfile::NamedTempFile::new_in(directory)?);
    output.format.write_blocklist(&mut file, blocklist, settings, now)?;
    let file = file.into_inner().map_err(|error| error.into_error())?;
    file.as_file().set_permissions(PermissionsExt::from_mode(FILE_MODE))?;
    file.as_file().sync_all()?;
    Ok(file.persist(&output.path).map(drop)?)
}

async fn run_command(command: &[String]) -> anyhow::Result<()> {
    let Some((program, arguments)) = command.split_first() else { return Ok(()) };
    let mut command = Command::new(program);
    command.args(arguments).stdin(Stdio::null()).kill_on_drop(true);
    let output = timeout(COMMAND_TIMEOUT, command.output())
        .await
        .with_context(|| format!("{program} did not finish within {COMMAND_TIMEOUT:?}"))?
        .with_context(|| format!("cannot run {program}"))?;
    let message = String::from_utf8_lossy(&[output.stderr, output.stdout].concat()).into_owned();
    let message: String = message.trim().chars().take(MAX_ERROR_LENGTH).collect();
    ensure!(output.status.success(), "{program} ended with {}: {message}", output.status);
    Ok(())
}
