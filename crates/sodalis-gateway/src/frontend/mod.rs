//! What the gateway derives from results for the member's operators: the blocklist, events, address
//! history and statistics. It all runs at idle priority, and off the compute threads.

mod events;
mod history;
mod own_sources;
mod timeline;
mod webhook;

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use parking_lot::Mutex;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::registry::Registry;
use sodalis_collector::intake::Intake;
use sodalis_protocol::Epoch;
use sodalis_protocol::ledger::{EpochResult, Status};

pub(crate) use self::events::{EventFeed, EventHeader};
use self::history::History;
pub(crate) use self::own_sources::OwnSource;
use self::own_sources::OwnSources;
pub(crate) use self::timeline::EpochStatistics;
use self::timeline::Timeline;
pub use self::webhook::WebhookSettings;
pub(crate) use self::webhook::{Webhook, WebhookHealth};
use crate::blocklist::BlocklistService;
use crate::metrics::add_metric;
use crate::results::EntryCursor;
use crate::{Gateway, GatewayConfig};

const STORAGE_RETRY_DELAY: Duration = Duration::from_secs(5);
/// With more results to read, the blocklist is updated before the statistics.
const MAX_BACKLOG_EPOCHS: u64 = 8;

/// The state behind the HTTP API.
pub struct Frontend {
    pub(crate) gateway: Arc<Gateway>,
    pub(crate) intake: Intake,
    pub(crate) blocklist: BlocklistService,
    pub(crate) events: EventFeed,
    pub(crate) history: History,
    pub(crate) timeline: Timeline,
    pub(crate) own_sources: OwnSources,
    pub(crate) webhooks: Vec<Webhook>,
    /// The error of each operation that is being retried.
    pub(crate) storage_errors: Mutex<BTreeMap<&'static str, String>>,
    storage_error_count: Counter,
}

impl Frontend {
    pub async fn open_for_gateway(
        gateway: Arc<Gateway>,
        intake: Intake,
        config: &GatewayConfig,
        registry: &mut Registry,
    ) -> anyhow::Result<Arc<Self>> {
        let blocklist =
            BlocklistService::open_for_gateway(gateway.clone(), intake.clone(), config, registry);
        Ok(Arc::new(Self {
            blocklist: blocklist.await?,
            events: EventFeed::new(gateway.host.clone()),
            history: History::new(&gateway, registry),
            timeline: Timeline::new(registry),
            own_sources: OwnSources::new(&config.address_space, registry),
            webhooks: Webhook::create_all(&config.webhooks, registry)?,
            storage_errors: Mutex::default(),
            storage_error_count: add_metric(
                registry,
                "history_errors",
                "Failed writes of events and history",
            ),
            gateway,
            intake,
        }))
    }

    /// Follows the ledger and updates all that depends on it, until the future is dropped.
    pub async fn run_tasks(self: Arc<Self>) -> Infallible {
        let run_all = async move {
            let webhooks = self.webhooks.iter().map(|webhook| webhook.deliver_events(&self));
            tokio::select! {
                never = self.follow_recent_results() => never,
                never = self.blocklist.apply_expiries() => never,
                never = self.blocklist.measure_impact() => never,
                never = self.blocklist.update_outputs() => never,
                never = self.record_blocklist_events() => never,
                never = self.record_result_events() => never,
                never = self.remove_expired_events() => never,
                never = self.index_results() => never,
                never = self.measure_value() => never,
                Some(never) = async { join_all(webhooks).await.pop() } => never,
            }
        };
        sodalis_host::run_at_idle_priority("frontend", run_all).await
    }

    /// Returns the first epoch of the ledger whose sources can still be listed.
    fn get_window_start(&self) -> Epoch {
        let newest_epoch = self.gateway.get_ledger().get_head().next_epoch.get_previous();
        let genesis_epoch = self.gateway.get_consortium().get_genesis().next_epoch;
        genesis_epoch.max(self.blocklist.get_window_start(newest_epoch.unwrap_or_default()))
    }

    async fn follow_recent_results(&self) -> Infallible {
        let ledger = self.gateway.get_ledger();
        let mut cursor = EntryCursor::new(ledger, self.get_window_start());
        self.blocklist.restore_first_epochs(self.read_first_epochs().await).await;
        let mut first_unlisted_epoch = Epoch(0);
        loop {
            if cursor.get_next_epoch() >= ledger.get_head().next_epoch {
                self.blocklist.publish_results().await;
            }
            let entry = cursor.wait_for_next().await;
            if entry.epoch < self.get_window_start() {
                continue;
            }
            let head_epoch = ledger.get_head().next_epoch;
            let unlisted_epoch = first_unlisted_epoch.max(entry.epoch);
            if entry.epoch + MAX_BACKLOG_EPOCHS < head_epoch && unlisted_epoch < head_epoch {
                first_unlisted_epoch = self.replay_listings(unlisted_epoch).await;
            }
            match self.gateway.load_result(&entry).await {
                Ok(result) => {
                    if entry.epoch >= first_unlisted_epoch {
                        self.blocklist.add_result(result.clone()).await;
                    }
                    self.own_sources
                        .add_result(&result, self.blocklist.get_window_start(entry.epoch));
                    self.timeline.add_result(
                        self.gateway.summarize_entry(&entry),
                        &result,
                        &self.gateway,
                    );
                }
                Err(error) => tracing::warn!("the blocklist lacks an epoch: {error}"),
            }
        }
    }

    /// Publishes the blocklist of the results from `first_epoch` to the head, and returns the epoch
    /// after them. In an outbreak, most sources have no host, and the blocklist needs none of those.
    async fn replay_listings(&self, first_epoch: Epoch) -> Epoch {
        let ledger = self.gateway.get_ledger();
        let mut cursor = EntryCursor::new(ledger, first_epoch);
        while cursor.get_next_epoch() < ledger.get_head().next_epoch {
            let entry = cursor.wait_for_next().await;
            if entry.epoch < self.get_window_start() {
                continue;
            }
            match self.gateway.load_sources(&entry, self.blocklist.settings.include_prefixes).await
            {
                Ok(result) => self.blocklist.add_result(result).await,
                Err(error) => tracing::warn!("the blocklist lacks an epoch: {error}"),
            }
        }
        self.blocklist.publish_results().await;
        cursor.get_next_epoch()
    }

    /// Waits for the next published result. It skips one whose findings are unavailable.
    async fn wait_for_published(
        &self,
        cursor: &mut EntryCursor,
        consumer: &str,
    ) -> Arc<EpochResult> {
        loop {
            let entry = cursor.wait_for_next().await;
            if entry.outcome.get_status() == Status::Published {
                match self.gateway.load_result(&entry).await {
                    Ok(result) => return result,
                    Err(error) => tracing::warn!("{consumer} lacks an epoch: {error}"),
                }
            }
        }
    }

    /// Repeats the blocking `job` until it succeeds. Meanwhile the status shows its error.
    async fn retry_storage_job<T: Send + 'static>(
        &self,
        operation: &'static str,
        job: impl FnOnce() -> anyhow::Result<T> + Clone + Send + 'static,
    ) -> T {
        loop {
            match self.gateway.host.run_blocking(job.clone()).await {
                Ok(output) => {
                    self.storage_errors.lock().remove(operation);
                    return output;
                }
                Err(error) => {
                    let error = format!("cannot {operation}: {error:#}");
                    self.storage_error_count.inc();
                    if self.storage_errors.lock().insert(operation, error.clone()).is_none() {
                        tracing::error!("{error}");
                    }
                }
            }
            tokio::time::sleep(STORAGE_RETRY_DELAY).await;
        }
    }
}
