//! Empties the outputs while the gateway is not running.

use std::path::Path;

use anyhow::Context;
use jiff::Timestamp;
use serde::Deserialize;
use sodalis_blocklist::{
    Blocklist, BlocklistSettings, BlocklistSummary, FormatContext, OutputSettings,
};
use sodalis_protocol::Name;

use super::files::{run_command, write_or_overwrite_file};
use crate::blocklist::BlocklistService;

/// The part of `gateway.toml` that a withdrawal needs. No error in the rest may prevent it.
#[derive(Deserialize)]
struct WithdrawalConfig {
    member: Name,
    #[serde(default)]
    blocklist: BlocklistSettings,
}

/// Empties and reloads the outputs in the file `config_path` whose entries cannot expire while the
/// gateway is not running. An output that fails does not stop the others.
pub async fn withdraw_entries(config_path: &Path) -> anyhow::Result<()> {
    let mut config: WithdrawalConfig = sodalis_host::read_toml_file(config_path)?;
    let paths = config.blocklist.outputs.iter_mut().map(|output| &mut output.path);
    sodalis_host::resolve_paths(config_path, paths);
    withdraw_outputs(&config.member, &config.blocklist).await
}

impl BlocklistService {
    /// Like [`withdraw_entries`], for the outputs whose paths are not among `kept_outputs`.
    pub async fn withdraw_outputs_except(
        &self,
        kept_outputs: &[OutputSettings],
    ) -> anyhow::Result<()> {
        let mut settings = self.get_policy().settings.clone();
        settings.outputs.retain(|output| kept_outputs.iter().all(|kept| kept.path != output.path));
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
    let withdraw_output = async |output: &OutputSettings| {
        let blocklist = output.policy.select_entries(&blocklist, &[]);
        let contents = output.format.render_file(&blocklist, context);
        write_or_overwrite_file(&output.path, &contents)?;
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
