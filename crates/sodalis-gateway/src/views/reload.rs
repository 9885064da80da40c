//! Applies a changed `gateway.toml` to the running gateway.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::ensure;
use jiff::Timestamp;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::registry::Registry;
use serde::{Deserialize, Serialize};
use sodalis_collector::CollectorSettings;
use tokio::sync::watch;

use super::{MaterializedViews, PreparedReceivers};
use crate::GatewayConfig;
use crate::blocklist::Policy;
use crate::http::ApiTokens;
use crate::metrics::add_metric;

/// With [`CollectorSettings::RELOADABLE_KEYS`]. Every other key needs a restart.
const RELOADABLE_KEYS: [&str; 6] =
    ["address_space", "unused_space", "detection", "blocklist", "enrichment", "webhooks"];
const TOKEN_KEYS: [&str; 2] = ["api_token_file", "api_read_token_file"];
/// The hang of an output's disk, or of the data disk with the default token files, must not prevent a reload.
const DISK_TIMEOUT: Duration = Duration::from_secs(5);

pub struct Reloader {
    pub start_config: GatewayConfig,
    /// `None` if the API needs no token.
    pub api_tokens: watch::Sender<Option<Arc<ApiTokens>>>,
    /// The file from which the full token was last read.
    pub token_path: parking_lot::Mutex<Option<PathBuf>>,
    /// Admits one reload at a time.
    lock: tokio::sync::Mutex<()>,
    collector_settings: watch::Sender<Option<CollectorSettings>>,
    status: parking_lot::Mutex<Option<ReloadStatus>>,
    failed_gauge: Gauge,
}

/// The outcome of the last reload.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReloadStatus {
    pub time: Timestamp,
    /// Why the file was refused. Nothing has changed then.
    pub error: Option<String>,
    /// The keys that differ from those at the start, and that only a restart applies.
    pub restart_keys: Vec<String>,
}

/// A configuration that is valid, with the contents of the files that it names.
struct PreparedConfig {
    config: GatewayConfig,
    collector: Option<CollectorSettings>,
    policy: Policy,
    receivers: PreparedReceivers,
    restart_keys: Vec<String>,
}

impl Reloader {
    pub fn new(config: &GatewayConfig, registry: &mut Registry) -> Self {
        let registry = registry.sub_registry_with_prefix("gateway");
        Self {
            start_config: config.clone(),
            api_tokens: watch::Sender::new(None),
            token_path: config.find_token_path().into(),
            lock: Default::default(),
            collector_settings: watch::Sender::new(None),
            status: Default::default(),
            failed_gauge: add_metric(
                registry,
                "reload_failed",
                "Whether the last reload was refused",
            ),
        }
    }

    pub fn get_status(&self) -> Option<ReloadStatus> {
        self.status.lock().clone()
    }
}

impl MaterializedViews {
    /// Yields the `[collector]` table of each reload.
    pub fn watch_collector_settings(&self) -> watch::Receiver<Option<CollectorSettings>> {
        self.reloader.collector_settings.subscribe()
    }

    /// Reads the configuration file again, and applies all its reloadable keys or none of them.
    pub async fn reload_config(self: &Arc<Self>) -> ReloadStatus {
        let _guard = self.reloader.lock.lock().await;
        let reload = async {
            let mut prepared = self.prepare_config().await?;
            prepared.config.check_responsive_outputs(&self.gateway.host, DISK_TIMEOUT).await?;
            prepared.restart_keys.extend(self.replace_tokens(&prepared.config).await?);
            anyhow::Ok(self.apply_config(prepared))
        };
        let result = reload.await;
        sodalis_host::log_reload(result.as_deref());
        let error = result.as_ref().err().map(|error| format!("{error:#}"));
        let restart_keys = result.unwrap_or_default();
        self.reloader.failed_gauge.set(error.is_some().into());
        let status = ReloadStatus { time: self.gateway.get_time(), error, restart_keys };
        *self.reloader.status.lock() = Some(status.clone());
        status
    }

    /// Like [`Self::prepare_restart`], for a process without a successor that renews nftables timeouts.
    pub async fn prepare_exit(&self) -> anyhow::Result<()> {
        self.save_state_during(async {
            self.blocklist.renew_nftables_timeouts().await;
            self.withdraw_removed_outputs().await
        })
        .await
    }

    /// Empties the outputs that neither the next process nor `--withdraw` will know. Fails if the
    /// configuration is invalid. [`Self::run_tasks`] must have ended.
    pub async fn prepare_restart(&self) -> anyhow::Result<()> {
        self.save_state_during(self.withdraw_removed_outputs()).await
    }

    /// The supervisor may kill the process while `update` waits for an output, or a save for the data disk.
    async fn save_state_during<T>(&self, update: impl Future<Output = T>) -> T {
        let selections = self.blocklist.save_final_selections();
        tokio::join!(update, selections, self.save_own_reports(), self.close_misp_feed()).0
    }

    async fn withdraw_removed_outputs(&self) -> anyhow::Result<()> {
        match GatewayConfig::read_file(&self.reloader.start_config.path) {
            Ok(config) => {
                self.blocklist.withdraw_outputs_except(&config.blocklist.outputs).await;
                Ok(())
            }
            Err(error) => self.blocklist.withdraw_unexpiring_outputs().await.and(Err(error)),
        }
    }

    /// Reads the API's tokens again, after it has checked the other files on the data disk. Returns the
    /// tokens' keys if that disk does not answer in time.
    async fn replace_tokens(&self, config: &GatewayConfig) -> anyhow::Result<Vec<String>> {
        // Only a restart changes whether the API needs a token.
        let start_config = &self.reloader.start_config;
        let mut token_config = start_config.clone();
        if !config.allow_unauthenticated_api {
            token_config.api_token_file = config.api_token_file.clone();
            token_config.api_read_token_file = config.api_read_token_file.clone();
        }
        let token_path = token_config.find_token_path();
        let (host, disk) = (&self.gateway.host, self.gateway.host.get_disk());
        let config = config.clone();
        let load = host.run_blocking(move || {
            config.check_moved_files(&token_config)?;
            ApiTokens::check_files(&config)?;
            ApiTokens::load_or_create(&token_config, &*disk)
        });
        let Ok(tokens) = tokio::time::timeout(DISK_TIMEOUT, load).await else {
            return Ok(TOKEN_KEYS.map(String::from).into());
        };
        self.reloader.api_tokens.send_replace(tokens?.map(Arc::new));
        *self.reloader.token_path.lock() = token_path;
        Ok(Vec::new())
    }

    async fn prepare_config(self: &Arc<Self>) -> anyhow::Result<PreparedConfig> {
        let views = self.clone();
        let read_files = move || {
            let (gateway, start_config) = (&views.gateway, &views.reloader.start_config);
            let config = GatewayConfig::read_file(&start_config.path)?;
            let (member, expiry_seconds) = (&config.member, config.blocklist.expiry_seconds);
            ensure!(
                *member == gateway.member,
                "member is {member}, but this is the gateway of {}",
                gateway.member
            );
            ensure!(
                gateway.retention.as_secs() >= expiry_seconds,
                "blocklist.expiry_seconds = {expiry_seconds} exceeds the retention with which the \
                 gateway was started, so it needs a restart"
            );
            config.check_settings(&gateway.get_consortium(), gateway.get_current_epoch())?;
            let collectors = start_config.collector.as_ref().zip(config.collector.as_ref());
            let keys =
                [&RELOADABLE_KEYS[..], &TOKEN_KEYS, &CollectorSettings::RELOADABLE_KEYS].concat();
            Ok(PreparedConfig {
                restart_keys: sodalis_host::list_changed_keys(start_config, &config, &keys)?,
                collector: collectors.map(|(old, new)| old.merge_reloaded(new)).transpose()?,
                policy: Policy::read_files(&config)?,
                receivers: PreparedReceivers::from_config(&config)?,
                config,
            })
        };
        self.gateway.host.run_blocking(read_files).await
    }

    /// Returns the keys that need a restart.
    fn apply_config(&self, prepared: PreparedConfig) -> Vec<String> {
        let PreparedConfig { config, collector, policy, receivers, restart_keys } = prepared;
        let expiry = Duration::from_secs(config.blocklist.expiry_seconds);
        self.gateway.ledger.set_size_limit(self.reloader.start_config.max_result_bytes, expiry);
        self.own_floods.add_address_space(&config.address_space, &config.unused_space);
        self.blocklist.replace_policy(policy);
        self.replace_receivers(receivers);
        self.own_sources.set_address_space(&config.address_space);
        self.reloader.collector_settings.send_replace(collector);
        restart_keys
    }
}
