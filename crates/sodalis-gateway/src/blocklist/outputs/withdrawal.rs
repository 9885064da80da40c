//! Empties the outputs while the gateway is not running.

use std::path::Path;

use anyhow::Context;
use jiff::Timestamp;
use serde::de::DeserializeOwned;
use sodalis_blocklist::{
    Blocklist, BlocklistSettings, BlocklistSummary, FormatContext, OutputSettings,
};
use sodalis_protocol::Name;
use toml::{Table, Value};

use super::files::{run_command, write_or_overwrite_file};
use super::in_place::write_removals;
use crate::blocklist::BlocklistService;

/// Empties and reloads the outputs in the file `config_path` whose entries cannot expire while the
/// gateway is not running. Neither an output that fails nor an error in the file stops the others.
pub async fn withdraw_entries(config_path: &Path) -> anyhow::Result<()> {
    let describe_file = || format!("cannot read {}", config_path.display());
    let bytes = std::fs::read(config_path).with_context(describe_file)?;
    let (member, mut settings, validity) = recover_settings(&String::from_utf8_lossy(&bytes));
    let paths = settings.outputs.iter_mut().map(|output| &mut output.path);
    sodalis_host::resolve_paths(config_path, paths);
    settings.outputs.retain(|output| !output.format.has_expiries());
    let describe_error = || format!("an output of {} may keep its entries", config_path.display());
    withdraw_outputs(&member, &settings).await.and(validity.with_context(describe_error))
}

/// Returns what a withdrawal needs of the configuration `text`, and the first error that may hide an
/// output or its command.
fn recover_settings(text: &str) -> (Name, BlocklistSettings, anyhow::Result<()>) {
    fn read_field<T: DeserializeOwned>(table: &Value, key: &str) -> Option<T> {
        table.get(key)?.clone().try_into().ok()
    }
    let (sections, mut validity) = match text.parse::<Table>() {
        Ok(document) => (vec![document.into()], Ok(())),
        Err(error) => (recover_sections(text), Err(error.into())),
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
                validity = validity.and(output.map(drop).map_err(anyhow::Error::from));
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
    (member.unwrap_or_else(|| "unknown".parse().expect("it is a valid name")), settings, validity)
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

    /// Empties the outputs whose file or nftables table none of `kept_outputs` continues.
    pub async fn withdraw_outputs_except(
        &self,
        kept_outputs: &[OutputSettings],
    ) -> anyhow::Result<()> {
        let mut settings = self.get_policy().settings.clone();
        settings.outputs.retain(|output| {
            kept_outputs.iter().all(|kept| kept.path != output.path && !kept.has_same_table(output))
        });
        withdraw_outputs(&self.gateway.member, &settings).await
    }
}

pub fn create_unknown_list(settings: &BlocklistSettings) -> Blocklist {
    let summary = BlocklistSummary { stale: true, enforce: settings.enforce, ..Default::default() };
    Blocklist { summary, entries: Vec::new() }
}

async fn withdraw_outputs(member: &Name, settings: &BlocklistSettings) -> anyhow::Result<()> {
    let context = FormatContext::new(member, settings, Timestamp::now());
    let blocklist = create_unknown_list(settings);
    let withdraw_output =
        async |OutputSettings { format, path, command, policy, .. }: &OutputSettings| {
            let blocklist = policy.select_entries(&blocklist, &[]);
            write_or_overwrite_file(path, &format.render_file(&blocklist, context)).or_else(
                |error| {
                    write_removals(path, *format, &blocklist, context).map(drop).map_err(|_| error)
                },
            )?;
            run_command(command).await
        };
    let mut result = Ok(());
    for output in &settings.outputs {
        let describe_failure =
            || format!("cannot withdraw the entries in {}", output.path.display());
        result = result.and(withdraw_output(output).await.with_context(describe_failure));
    }
    result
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
            let (_, settings, validity) = recover_settings(&format_config(line, ""));
            assert!(validity.is_err() && settings.outputs[0].command.is_empty(), "line={line}");
        }
        let (_, settings, _) =
            recover_settings(&format_config("'-s', '/ctl',", "policy.enforce true"));
        assert_eq!(settings.outputs[0].command, ["birdc", "-s", "/ctl", "configure"]);
    }
}
