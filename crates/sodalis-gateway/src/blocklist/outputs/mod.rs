//! Writes the blocklist to files, and runs the commands that load them.

mod complete_file;
mod files;
mod nftables;
mod withdrawal;

use std::convert::Infallible;
use std::path::PathBuf;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use anyhow::anyhow;
use futures::future::join_all;
use jiff::Timestamp;
use serde::Serialize;
use sodalis_blocklist::{Blocklist, BlocklistSettings, BlocklistSummary, Format, OutputSettings};
use tokio::time::timeout;

use self::complete_file::CompleteFile;
use self::nftables::NftablesLoader;
pub use self::withdrawal::withdraw_entries;
use super::BlocklistService;

/// An update that takes longer, as on a disk that hangs, is reported as failed and still awaited.
const UPDATE_TIMEOUT: Duration = Duration::from_secs(30);
const RETRY_DELAY: Duration = Duration::from_secs(5);
/// An output that a start has made a dry run waits this long for the list, and is then emptied.
const DRY_RUN_TIMEOUT: Duration = Duration::from_secs(4);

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

enum Loader<'a> {
    CompleteFile(CompleteFile<'a>),
    Nftables(Box<NftablesLoader<'a>>),
}

impl From<&OutputSettings> for OutputHealth {
    fn from(output: &OutputSettings) -> Self {
        Self { format: output.format, path: output.path.clone(), ..Self::default() }
    }
}

impl BlocklistService {
    pub async fn update_outputs(&self) -> Infallible {
        let policy = self.get_policy();
        let outputs = policy.settings.outputs.iter().enumerate();
        join_all(outputs.map(|(index, output)| self.follow_blocklist(index, output))).await;
        std::future::pending().await
    }

    async fn follow_blocklist(&self, index: usize, output: &OutputSettings) {
        let path = output.path.display().to_string();
        let failing_gauge =
            self.failing_output_gauges.get_or_create_owned(&[("output", index + 1)]);
        let (mut versions, file) = (self.follow_versions(), CompleteFile::new(self, output));
        let mut loader = match output.loads_nftables() {
            true => Loader::Nftables(Box::new(NftablesLoader::new(file))),
            false => Loader::CompleteFile(file),
        };
        let mut blocklist = match timeout(DRY_RUN_TIMEOUT, versions.wait_for_next()).await {
            Ok(blocklist) => blocklist,
            Err(_) if output.policy.enforce.unwrap_or(self.get_policy().settings.enforce) => {
                versions.wait_for_next().await
            }
            Err(_) => Arc::new(create_unknown_list(&self.get_policy().settings)),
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
            let result = {
                let mut update = pin!(self.update_output(output, &blocklist, &mut loader));
                loop {
                    match timeout(UPDATE_TIMEOUT, &mut update).await {
                        Ok(result) => break result,
                        Err(_) => {
                            record_result(Err(anyhow!("the update takes over {UPDATE_TIMEOUT:?}")))
                        }
                    }
                }
            };
            let delay = match &loader {
                _ if result.is_err() => RETRY_DELAY,
                Loader::Nftables(loader) => loader.get_check_delay(),
                Loader::CompleteFile(_) => Duration::MAX,
            };
            record_result(result);
            blocklist = timeout(delay, versions.wait_for_next()).await.unwrap_or(blocklist);
        }
    }

    async fn update_output(
        &self,
        output: &OutputSettings,
        blocklist: &Arc<Blocklist>,
        loader: &mut Loader<'_>,
    ) -> anyhow::Result<BlocklistSummary> {
        let blocklist = self.select_entries(&output.resolve_policy()?, blocklist);
        match loader {
            Loader::CompleteFile(file) => drop(file.load_list(&blocklist, &[]).await?),
            Loader::Nftables(loader) => loader.load_list(&blocklist).await?,
        }
        Ok(blocklist.summary.clone())
    }
}

fn create_unknown_list(settings: &BlocklistSettings) -> Blocklist {
    let summary = BlocklistSummary { stale: true, enforce: settings.enforce, ..Default::default() };
    Blocklist { summary, entries: Vec::new() }
}
