//! Writes the blocklist to files, and runs the commands that load them.

use std::convert::Infallible;
use std::fs::OpenOptions;
use std::io::{self, Write};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::pin::pin;
use std::process::Stdio;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use anyhow::{Context, anyhow, ensure};
use futures::future::join_all;
use jiff::Timestamp;
use serde::{Deserialize, Serialize};
use sodalis_blocklist::{
    Blocklist, BlocklistSettings, BlocklistSummary, Format, FormatContext, OutputSettings,
};
use sodalis_protocol::{Digest, Name};
use tokio::process::Command;
use tokio::time::timeout;

use super::BlocklistService;

const COMMAND_TIMEOUT: Duration = Duration::from_secs(60);
/// An update that takes longer, as on a disk that hangs, is reported as failed and still awaited.
const UPDATE_TIMEOUT: Duration = Duration::from_secs(30);
const RETRY_DELAY: Duration = Duration::from_secs(5);
/// An output that a start has made a dry run waits this long for the list, and is then emptied.
const DRY_RUN_TIMEOUT: Duration = Duration::from_secs(4);
/// Rules with timeouts are loaded again once the clock has moved by more.
const MAX_TIMEOUT_ERROR_MILLIS: u64 = 1000;
const MAX_ERROR_LENGTH: usize = 500;
/// A routing daemon or firewall helper runs as another user.
const FILE_MODE: u32 = 0o644;

#[derive(Clone, Debug, Default, Serialize)]
pub struct OutputHealth {
    format: Format,
    path: PathBuf,
    /// The time of the last successful update, and the list that it wrote.
    updated: Option<Timestamp>,
    blocklist: Option<BlocklistSummary>,
    /// Why the last update failed.
    error: Option<String>,
}

/// What an output's file and its consumer hold.
#[derive(Default)]
struct OutputState {
    written: Option<Blocklist>,
    /// The hash of the loaded rules, and the clock's origin, on which their timeouts depend.
    loaded: Option<(Digest, u64)>,
    /// The file's after the last update. Another value shows a withdrawal since.
    modification_time: Option<SystemTime>,
}

impl From<&OutputSettings> for OutputHealth {
    fn from(output: &OutputSettings) -> Self {
        Self { format: output.format, path: output.path.clone(), ..Self::default() }
    }
}

impl BlocklistService {
    pub async fn update_outputs(&self) -> Infallible {
        let outputs = self.settings.outputs.iter().enumerate();
        join_all(outputs.map(|(index, output)| self.follow_blocklist(index, output))).await;
        std::future::pending().await
    }

    async fn follow_blocklist(&self, index: usize, output: &OutputSettings) {
        let path = output.path.display().to_string();
        let failing_gauge =
            self.failing_output_gauges.get_or_create_owned(&[("output", index + 1)]);
        let (mut versions, mut state) = (self.follow_versions(), OutputState::default());
        let mut blocklist = match timeout(DRY_RUN_TIMEOUT, versions.wait_for_next()).await {
            Ok(blocklist) => blocklist,
            Err(_) if output.policy.enforce.unwrap_or(self.settings.enforce) => {
                versions.wait_for_next().await
            }
            Err(_) => Arc::new(create_unknown_list(&self.settings)),
        };
        let record_result = |result: anyhow::Result<BlocklistSummary>| {
            failing_gauge.set(result.is_err().into());
            let health = &mut self.output_health.lock()[index];
            health.error = result.as_ref().err().map(|error| format!("{error:#}"));
            if let Ok(summary) = result {
                (health.updated, health.blocklist) = (Some(self.gateway.get_time()), Some(summary));
            } else {
                tracing::error!(path, error = health.error, "blocklist update failed");
                self.failed_update_count.inc();
            }
        };
        loop {
            let mut update = pin!(self.update_output(output, blocklist.clone(), &mut state));
            loop {
                match timeout(UPDATE_TIMEOUT, &mut update).await {
                    Ok(result) => break record_result(result),
                    Err(_) => {
                        record_result(Err(anyhow!("the update takes over {UPDATE_TIMEOUT:?}")))
                    }
                }
            }
            let delay = if failing_gauge.get() > 0 { RETRY_DELAY } else { Duration::MAX };
            blocklist = timeout(delay, versions.wait_for_next()).await.unwrap_or(blocklist);
        }
    }

    /// Replaces the file. If that fails, as on a full disk, it still removes the entries that have
    /// left the list, unless the file states their expiry to its readers.
    async fn update_output(
        &self,
        output: &OutputSettings,
        blocklist: Arc<Blocklist>,
        state: &mut OutputState,
    ) -> anyhow::Result<BlocklistSummary> {
        let origin_millis = self.gateway.clock.get_origin_millis();
        let mut blocklist = output.resolve_policy()?.select_entries(&blocklist, &blocklist.entries);
        if self.read_modification_time(output).await != state.modification_time {
            state.loaded = None;
        }
        let result = self.write_output(output, &blocklist, write_file).await;
        // Only the command reads an nftables file, so it needs no atomic write.
        let is_nftables = output.format == Format::Nftables;
        if result.is_err()
            && !(is_nftables && self.write_output(output, &blocklist, overwrite_file).await.is_ok())
        {
            if output.format.has_expiries() && !is_nftables {
                return result;
            }
            let written = state.written.as_ref();
            blocklist.entries.retain(|entry| {
                let old = written.and_then(|written| written.find_entry(entry.prefix));
                old.is_some_and(|old| (old.prefix, old.action) == (entry.prefix, entry.action))
            });
            match written.filter(|it| !is_nftables && it.entries.len() == blocklist.entries.len()) {
                Some(written) => blocklist = written.clone(),
                None if self.write_output(output, &blocklist, overwrite_file).await.is_ok() => {}
                None => return result,
            }
        }
        let hash =
            output.format.hash_rules(state.written.insert(blocklist), self.get_format_context());
        let loaded = state.loaded.take().filter(|&(loaded_hash, loaded_origin)| {
            loaded_hash == hash
                && (!output.format.has_expiries()
                    || loaded_origin.abs_diff(origin_millis) <= MAX_TIMEOUT_ERROR_MILLIS)
        });
        // A reload has side effects: BIRD enables its disabled sessions again.
        if loaded.is_none() {
            run_command(&output.command).await?;
        }
        state.loaded = loaded.or(Some((hash, origin_millis)));
        state.modification_time = self.read_modification_time(output).await;
        result
    }

    async fn read_modification_time(&self, output: &OutputSettings) -> Option<SystemTime> {
        let path = output.path.clone();
        self.gateway.host.run_blocking(move || path.metadata()?.modified()).await.ok()
    }

    async fn write_output(
        &self,
        output: &OutputSettings,
        blocklist: &Blocklist,
        write: fn(&Path, &[u8]) -> io::Result<()>,
    ) -> anyhow::Result<BlocklistSummary> {
        let (path, contents) =
            (output.path.clone(), output.format.render_file(blocklist, self.get_format_context()));
        let result = self.gateway.host.run_blocking(move || write(&path, &contents)).await;
        result.map(|()| blocklist.summary.clone()).context("cannot write the file")
    }
}

/// The part of `gateway.toml` that a withdrawal needs. No error in the rest may prevent it.
#[derive(Deserialize)]
struct WithdrawalConfig {
    member: Name,
    #[serde(default)]
    blocklist: BlocklistSettings,
}

fn create_unknown_list(settings: &BlocklistSettings) -> Blocklist {
    let summary = BlocklistSummary { stale: true, enforce: settings.enforce, ..Default::default() };
    Blocklist { summary, entries: Vec::new() }
}

/// Empties and reloads the outputs in the file `config_path` whose entries cannot expire while the
/// gateway is not running. An output that fails does not stop the others.
pub async fn withdraw_entries(config_path: &Path) -> anyhow::Result<()> {
    let mut config: WithdrawalConfig = sodalis_host::read_toml_file(config_path)?;
    let paths = config.blocklist.outputs.iter_mut().map(|output| &mut output.path);
    sodalis_host::resolve_paths(config_path, paths);
    let settings = &config.blocklist;
    let context = FormatContext { member: &config.member, settings, now: Timestamp::now() };
    let blocklist = create_unknown_list(settings);
    let withdraw_output = async |output: &OutputSettings| {
        let blocklist = output.policy.select_entries(&blocklist, &[]);
        let contents = output.format.render_file(&blocklist, context);
        write_file(&output.path, &contents)
            .or_else(|error| overwrite_file(&output.path, &contents).map_err(|_| error))?;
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

fn write_file(path: &Path, contents: &[u8]) -> io::Result<()> {
    let mut file = tempfile::NamedTempFile::new_in(path.parent().unwrap_or(Path::new(".")))?;
    file.write_all(contents)?;
    file.as_file().set_permissions(PermissionsExt::from_mode(FILE_MODE))?;
    file.as_file().sync_all()?;
    Ok(file.persist(path).map(drop)?)
}

/// Unlike [`write_file`], it is not atomic, and needs no free space for shorter `contents`.
fn overwrite_file(path: &Path, contents: &[u8]) -> io::Result<()> {
    let mut file = OpenOptions::new().write(true).open(path)?;
    file.write_all(contents)?;
    file.set_len(contents.len() as u64)?;
    file.sync_all()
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
