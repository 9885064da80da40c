//! Writes the blocklist to files, and runs the commands that load them.

mod complete_file;
mod files;
mod health;
mod in_place;
mod nftables;
mod record;
mod stale_script;
mod withdrawal;

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::path::{Path, PathBuf};
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use anyhow::anyhow;
use futures::StreamExt;
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use sodalis_blocklist::{Blocklist, BlocklistSummary, OutputPolicy, OutputSettings};
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

use self::complete_file::CompleteFile;
use self::files::{list_prefixes, overwrite_file, read_file};
pub use self::health::{OutputHealth, OutputMonitor};
use self::nftables::NftablesLoader;
use self::withdrawal::create_unknown_list;
pub use self::withdrawal::withdraw_entries;
use super::versions::BlocklistVersions;
use super::{BlocklistService, BlocklistVersion, Policy, Readiness};

/// An update that takes longer, as on a disk that hangs, is reported as failed and still awaited.
const UPDATE_TIMEOUT: Duration = Duration::from_secs(30);
const RETRY_DELAY: Duration = Duration::from_secs(5);
/// An output that is removed or a dry run waits this long for the first list, and is then emptied.
const DRY_RUN_TIMEOUT: Duration = Duration::from_secs(4);
/// An output may have been removed because it no longer works, so emptying it is not retried forever.
const MAX_REMOVAL_ATTEMPT_COUNT: usize = 12;

enum Loader<'a> {
    CompleteFile(CompleteFile<'a>),
    Nftables(Box<NftablesLoader<'a>>),
}

impl Loader<'_> {
    async fn load_list(&mut self, blocklist: &Arc<Blocklist>) -> anyhow::Result<()> {
        match self {
            Self::CompleteFile(file) => file.load_list(blocklist, &[]).await.map(drop),
            Self::Nftables(loader) => loader.load_list(blocklist).await,
        }
    }
}

impl BlocklistService {
    /// Updates the outputs, and stores what a later process needs to continue or withdraw them.
    pub async fn update_outputs(&self) -> Infallible {
        tokio::select! {
            never = self.run_output_tasks() => never,
            never = self.record_outputs() => never,
            never = self.save_selections_periodically() => never,
        }
    }

    /// Gives each element that differences have loaded the expiry of its entry, which they do only
    /// shortly before its timeout. [`Self::update_outputs`] must have ended.
    pub async fn renew_nftables_timeouts(&self) {
        let (Some(blocklist), policy) = (self.get_blocklist(), self.get_policy()) else { return };
        let renew_output = async |output: &OutputSettings| {
            let selected = self.select_entries(&output.resolve_policy()?, &blocklist);
            let mut loader = NftablesLoader::new(CompleteFile::new(self, output));
            if loader.uses_differences(&selected).await {
                loader.load_list(&selected).await?;
            }
            anyhow::Ok(())
        };
        let outputs = policy.settings.outputs.iter().filter(|output| output.loads_nftables());
        let renewals = outputs.map(|output| timeout(UPDATE_TIMEOUT, renew_output(output)));
        for result in join_all(renewals).await {
            if let Err(error) = result.unwrap_or_else(|elapsed| Err(elapsed.into())) {
                tracing::warn!("elements of nftables may expire early: {error:#}");
            }
        }
    }

    /// Runs one task for each path. A reload interrupts none of them, and none shares its file.
    async fn run_output_tasks(&self) -> Infallible {
        let table_changes = watch::Sender::new(());
        let (mut versions, mut tasks) = (self.follow_versions(), FuturesUnordered::new());
        let (mut policies, mut active_paths) = (self.next_policy.subscribe(), BTreeSet::new());
        loop {
            for output in &self.get_policy().settings.outputs {
                if active_paths.insert(output.path.clone()) {
                    tasks.push(self.follow_blocklist(output.clone(), &table_changes));
                }
            }
            tokio::select! {
                _ = versions.wait_for_next() => {}
                _ = policies.changed() => {}
                Some(path) = tasks.next() => drop(active_paths.remove(&path)),
            }
        }
    }

    /// Returns the next version of the list. Before the first, it returns an empty one if the output
    /// at `path` must not keep the entries of an earlier process.
    async fn wait_for_first_version(
        &self,
        versions: &mut BlocklistVersions,
        path: &Path,
    ) -> BlocklistVersion {
        let is_enforced = |Policy { settings, .. }: &Policy| {
            let output = settings.outputs.iter().find(|output| output.path == path);
            output.is_some_and(|output| output.policy.enforce.unwrap_or(settings.enforce))
        };
        let (mut policies, readiness) = (self.next_policy.subscribe(), Readiness::Loading);
        let wait_for_dry_run = async {
            loop {
                drop(policies.wait_for(|policy| !is_enforced(policy)).await);
                sleep(DRY_RUN_TIMEOUT).await;
                if let Some(policy) = Some(self.get_next_policy()).filter(|it| !is_enforced(it)) {
                    return policy;
                }
            }
        };
        tokio::select! {
            biased;
            version = versions.wait_for_readiness(readiness) => version,
            policy = wait_for_dry_run => BlocklistVersion {
                blocklist: Arc::new(create_unknown_list(&policy.settings)),
                policy,
                readiness,
                is_rebuilding: false,
                epochs: Default::default(),
            },
        }
    }

    /// Returns the path once a reload has removed `output`, or has changed more than its `policy`.
    /// `table_changes` announces each removal of an nftables output, which may have emptied the
    /// table of another.
    async fn follow_blocklist(
        &self,
        output: OutputSettings,
        table_changes: &watch::Sender<()>,
    ) -> PathBuf {
        let mut removals = table_changes.subscribe();
        let (mut versions, file) = (self.follow_versions(), CompleteFile::new(self, &output));
        let mut loader = match output.loads_nftables() {
            true => Loader::Nftables(Box::new(NftablesLoader::new(file))),
            false => Loader::CompleteFile(file),
        };
        let mut version = self.wait_for_first_version(&mut versions, &output.path).await;
        let (mut applied_policy, mut removal_attempt_count) = (None, 0);
        loop {
            let settings = &version.policy.settings;
            let current = settings.outputs.iter().find(|other| other.path == output.path);
            if current.is_some_and(|current| !current.has_same_loader(&output)) {
                break;
            }
            if current.is_none() && settings.outputs.iter().any(|it| it.has_same_table(&output)) {
                // Its successor refills the table, so only the file is emptied.
                let path = output.path.clone();
                let truncation = self.gateway.host.run_blocking(move || overwrite_file(&path, &[]));
                if let Err(error) = truncation.await {
                    tracing::warn!(%error, "cannot empty {}", output.path.display());
                }
                break;
            }
            let update = async {
                let blocklist = match current {
                    Some(current) => {
                        let policy = current.resolve_policy()?;
                        if applied_policy.replace(policy.clone()).as_ref() != Some(&policy) {
                            self.restore_selection(&output.path, &policy).await;
                        }
                        self.select_entries(&policy, &version.blocklist)
                    }
                    None => Arc::new(create_unknown_list(settings)),
                };
                loader.load_list(&blocklist).await.map(|()| blocklist.summary.clone())
            };
            let is_successful = self.monitor_update(&output.path, update).await;
            removal_attempt_count = if current.is_none() { removal_attempt_count + 1 } else { 0 };
            if current.is_none()
                && (is_successful || removal_attempt_count == MAX_REMOVAL_ATTEMPT_COUNT)
            {
                break;
            }
            let delay = match &loader {
                _ if !is_successful => RETRY_DELAY,
                Loader::Nftables(loader) => loader.get_check_delay(),
                Loader::CompleteFile(_) => Duration::MAX,
            };
            tokio::select! {
                biased;
                next_version = versions.wait_for_readiness(Readiness::Loading) => version = next_version,
                _ = removals.changed(), if output.loads_nftables() => {
                    if let Loader::Nftables(loader) = &mut loader {
                        loader.request_reload();
                    }
                }
                () = sleep(delay) => {}
            }
        }
        if output.loads_nftables() {
            table_changes.send_replace(());
        }
        output.path.clone()
    }

    /// Lets the entries in the file win the ties of `policy`, so that neither a restart nor a change
    /// of the policy exchanges them for others of equal strength.
    async fn restore_selection(&self, path: &Path, policy: &OutputPolicy) {
        if policy.max_entries.is_some() {
            let path = path.to_owned();
            let read_prefixes = move || list_prefixes(&read_file(&path).unwrap_or_default());
            let prefixes = self.gateway.host.run_blocking(read_prefixes).await;
            if !prefixes.is_empty() {
                self.selections.record_selection(policy, None, prefixes.into());
            }
        }
    }

    /// Returns whether `update` succeeds.
    async fn monitor_update(
        &self,
        path: &Path,
        update: impl Future<Output = anyhow::Result<BlocklistSummary>>,
    ) -> bool {
        let record_result =
            |result| self.outputs.record_update(path, result, self.gateway.get_time());
        let mut update = pin!(update);
        loop {
            match timeout(UPDATE_TIMEOUT, &mut update).await {
                Ok(result) => {
                    let is_successful = result.is_ok();
                    record_result(result);
                    return is_successful;
                }
                Err(_) => record_result(Err(anyhow!("the update takes over {UPDATE_TIMEOUT:?}"))),
            }
        }
    }
}
