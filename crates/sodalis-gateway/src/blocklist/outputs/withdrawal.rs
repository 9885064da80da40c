//! Empties the outputs while the gateway is not running.

use std::io;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::Context;
use futures::future::join_all;
use jiff::Timestamp;
use serde::de::DeserializeOwned;
use sodalis_blocklist::{
    Blocklist, BlocklistSettings, BlocklistSummary, Format, FormatContext, OutputSettings,
};
use sodalis_host::TomlError;
use sodalis_protocol::Name;
use tokio::time::{sleep, timeout};
use toml::{Table, Value};

use super::UPDATE_TIMEOUT;
use super::files::{run_command, write_or_overwrite_file};
use super::in_place::write_removals;
use super::record::{RECORD_FILE, read_record};
use super::stale_script::disable_script;
use crate::blocklist::BlocklistService;

/// The record is on the data disk, whose hang must not keep the routes.
const RECORD_TIMEOUT: Duration = Duration::from_secs(2);
/// A supervisor restarts the gateway only after the withdrawal, while the kernel's elements expire.
const SCRIPT_TIMEOUT: Duration = Duration::from_secs(10);
/// No later process knows a removed output, so an exit repeats its withdrawal.
const MAX_EXIT_ATTEMPT_COUNT: usize = 3;
const EXIT_RETRY_DELAY: Duration = Duration::from_millis(500);

/// What a withdrawal needs of a configuration file.
struct RecoveredSettings {
    member: Name,
    data_directory: Option<PathBuf>,
    settings: BlocklistSettings,
    /// The first error that may hide an output or its command.
    validity: Result<(), TomlError>,
}

/// Empties and reloads the outputs whose entries cannot expire while the gateway is not running: those
/// in the file `config_path`, and those that the last process has recorded. Neither an output that
/// fails or hangs nor an error in the file stops the others. A blocking job may outlast it.
pub async fn withdraw_entries(config_path: &Path) -> anyhow::Result<()> {
    let describe_file = || format!("cannot read {}", config_path.display());
    let bytes = std::fs::read(config_path).with_context(describe_file)?;
    let RecoveredSettings { member, mut data_directory, mut settings, validity } =
        recover_settings(&String::from_utf8_lossy(&bytes));
    let paths = settings.outputs.iter_mut().map(|output| &mut output.path);
    sodalis_host::resolve_paths(config_path, paths.chain(&mut data_directory));
    let configured_paths = Vec::from_iter(
        settings.outputs.iter().filter_map(|output| std::path::absolute(&output.path).ok()),
    );
    let mut record_path = data_directory.map(|directory| directory.join(RECORD_FILE));
    if let Some(path) = record_path.clone() {
        match run_disk_job(RECORD_TIMEOUT, move || read_record(&path)).await {
            Ok(outputs) => add_recorded_outputs(&mut settings.outputs, outputs),
            Err(error) => {
                tracing::warn!(%error, "cannot use {RECORD_FILE}, so only the configured outputs are emptied");
                record_path = None;
            }
        }
    }
    settings.outputs.retain(|it| !it.format.has_expiries() || it.format == Format::Nftables);
    let withdrawals = settings.outputs.iter().map(async |output| {
        let path = std::path::absolute(&output.path)?;
        if output.format == Format::Nftables {
            // The command does not run, so the kernel's elements last until their timeouts.
            if let Err(error) = run_disk_job(SCRIPT_TIMEOUT, move || disable_script(&path)).await {
                tracing::warn!(%error, "a load of {} would renew its timeouts", output.path.display());
            }
            return Ok(());
        }
        if configured_paths.contains(&path) || !is_directory_missing(path).await {
            return withdraw_output(&member, &settings, output).await;
        }
        // The operator has removed both, so the command may no longer work.
        if let Err(error) = run_command(&output.command).await {
            tracing::warn!(
                "the removed output {} may keep its entries: {error:#}",
                output.path.display()
            );
        }
        Ok(())
    });
    join_all(withdrawals).await.into_iter().collect::<anyhow::Result<()>>()?;
    if let Some(path) = record_path {
        // The paths of the recorded outputs may get other uses. If it stays, they are emptied again.
        let _ = run_disk_job(RECORD_TIMEOUT, move || std::fs::remove_file(path)).await;
    }
    validity.with_context(|| format!("an output of {} may keep its entries", config_path.display()))
}

async fn is_directory_missing(path: PathBuf) -> bool {
    let exists = run_disk_job(RECORD_TIMEOUT, move || path.with_file_name("").try_exists());
    matches!(exists.await, Ok(false))
}

/// A file keeps the recorded format, because its reader has loaded that.
fn add_recorded_outputs(outputs: &mut Vec<OutputSettings>, recorded_outputs: Vec<OutputSettings>) {
    for recorded in recorded_outputs {
        outputs.retain(|output| {
            std::path::absolute(&output.path).is_ok_and(|path| path != recorded.path)
                || (output.format == recorded.format && output.command != recorded.command)
        });
        outputs.push(recorded);
    }
}

async fn run_disk_job<T: Send + 'static>(
    duration: Duration,
    job: impl FnOnce() -> io::Result<T> + Send + 'static,
) -> io::Result<T> {
    timeout(duration, tokio::task::spawn_blocking(job)).await??
}

fn recover_settings(text: &str) -> RecoveredSettings {
    fn read_field<T: DeserializeOwned>(table: &Value, key: &str) -> Option<T> {
        table.get(key)?.clone().try_into().ok()
    }
    let (sections, mut validity) = match text.parse::<Table>() {
        Ok(document) => (vec![document.into()], Ok(())),
        Err(error) => (recover_sections(text), Err(TomlError::new(error, text))),
    };
    let enforce = sections.iter().find_map(|it| read_field(it.get("blocklist")?, "enforce"));
    let member = sections.iter().find_map(|section| read_field(section, "member"));
    let mut settings =
        BlocklistSettings { enforce: enforce.unwrap_or_default(), ..Default::default() };
    // A mistyped header must not hide the outputs, so any table may be one.
    let mut values = Vec::from_iter(sections.iter().rev());
    while let Some(value) = values.pop() {
        match value {
            Value::Array(items) => values.extend(items.iter().rev()),
            Value::Table(table) if table.contains_key("path") || table.contains_key("command") => {
                let output = value.clone().try_into::<OutputSettings>();
                validity = validity.and(output.map(drop).map_err(|it| TomlError::new(it, "")));
                if let Some((format, path)) =
                    read_field(value, "format").zip(read_field(value, "path"))
                {
                    settings.outputs.push(OutputSettings {
                        format,
                        path,
                        command: read_field(value, "command").unwrap_or_default(),
                        policy: read_field(value, "policy").unwrap_or_default(),
                        max_script_entries: None,
                    });
                }
            }
            Value::Table(table) => values.extend(table.values()),
            _ => {}
        }
    }
    // Only the identifier of a MISP event depends on the name.
    let member = member.unwrap_or_else(|| "unknown".parse().expect("it is a valid name"));
    let data_directory = sections.iter().find_map(|section| read_field(section, "data_directory"));
    RecoveredSettings { member, data_directory, settings, validity }
}

/// Parses each header of `text` with its keys by itself, and leaves out each key that has a syntax
/// error in any of its lines. A command without one of its lines could act on another router.
fn recover_sections(text: &str) -> Vec<Value> {
    let lines = Vec::from_iter(text.lines());
    let recover_section = |lines: &[&str]| {
        let statements =
            lines.chunk_by(|_, next| !next.trim_start().starts_with(char::is_alphabetic));
        let (mut text, mut table) = (String::new(), Table::new());
        for statement in statements {
            let extended_text = format!("{text}{}\n", statement.join("\n"));
            if let Ok(extended_table) = extended_text.parse() {
                (text, table) = (extended_text, extended_table);
            }
        }
        Value::Table(table)
    };
    lines.chunk_by(|_, next| !next.trim_start().starts_with('[')).map(recover_section).collect()
}

impl BlocklistService {
    /// Like [`withdraw_entries`], for the outputs that this process has.
    pub async fn withdraw_unexpiring_outputs(&self) -> anyhow::Result<()> {
        let mut settings = self.get_policy().settings.clone();
        settings.outputs.retain(|output| !output.format.has_expiries());
        withdraw_outputs(&self.gateway.member, &settings).await
    }

    /// Empties the outputs whose file or nftables table none of `kept_outputs` continues. A failure is
    /// only logged: an output may have been removed because it no longer works.
    pub async fn withdraw_outputs_except(&self, kept_outputs: &[OutputSettings]) {
        let mut settings = self.get_policy().settings.clone();
        settings.outputs.retain(|output| {
            kept_outputs.iter().all(|kept| kept.path != output.path && !kept.has_same_table(output))
        });
        let withdraw_repeatedly = async {
            for _ in 1..MAX_EXIT_ATTEMPT_COUNT {
                match withdraw_outputs(&self.gateway.member, &settings).await {
                    Ok(()) => return Ok(()),
                    Err(_) => sleep(EXIT_RETRY_DELAY).await,
                }
            }
            withdraw_outputs(&self.gateway.member, &settings).await
        };
        let result = timeout(UPDATE_TIMEOUT, withdraw_repeatedly).await;
        if let Err(error) = result.unwrap_or_else(|elapsed| Err(elapsed.into())) {
            tracing::error!("a removed output may keep its entries: {error:#}");
        }
    }
}

pub fn create_unknown_list(settings: &BlocklistSettings) -> Blocklist {
    let summary = BlocklistSummary { stale: true, enforce: settings.enforce, ..Default::default() };
    Blocklist { summary, entries: Vec::new() }
}

/// Withdraws all outputs concurrently, and returns the first error.
async fn withdraw_outputs(member: &Name, settings: &BlocklistSettings) -> anyhow::Result<()> {
    let withdrawals =
        settings.outputs.iter().map(|output| withdraw_output(member, settings, output));
    join_all(withdrawals).await.into_iter().collect()
}

async fn withdraw_output(
    member: &Name,
    settings: &BlocklistSettings,
    output: &OutputSettings,
) -> anyhow::Result<()> {
    let (member, settings) = (member.clone(), settings.clone());
    let OutputSettings { format, path, command, policy, .. } = output.clone();
    let write = move || {
        let context = FormatContext::new(&member, &settings, Timestamp::now());
        let blocklist = policy.select_entries(&create_unknown_list(&settings), &[]);
        write_or_overwrite_file(&path, &format.render_file(&blocklist, context)).or_else(|error| {
            write_removals(&path, format, &blocklist, context).map(drop).map_err(|_| error)
        })
    };
    let describe_output = || format!("cannot withdraw the entries in {}", output.path.display());
    run_disk_job(UPDATE_TIMEOUT, write).await.with_context(describe_output)?;
    run_command(&command).await.with_context(describe_output)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn command_with_a_syntax_error_in_any_line_is_left_out_whole() {
        let format_config = |line: &str, next_key: &str| {
            format!(
                "[[blocklist.outputs]]\nformat = 'bird'\ncommand = [\n  'birdc',\n  {line}\n  \
                 'configure',\n]\n{next_key}\npath = 'routes'\n"
            )
        };
        for line in ["'-s' '/ctl',", "'-s', '/ctl,", "-s, '/ctl',", "socket', '/ctl',", "'-s';"] {
            let RecoveredSettings { settings, validity, .. } =
                recover_settings(&format_config(line, ""));
            assert!(validity.is_err() && settings.outputs[0].command.is_empty(), "line={line}");
        }
        let RecoveredSettings { settings, .. } =
            recover_settings(&format_config("'-s', '/ctl',", "policy.enforce true"));
        assert_eq!(settings.outputs[0].command, ["birdc", "-s", "/ctl", "configure"]);
    }
}
