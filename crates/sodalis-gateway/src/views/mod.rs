//! What the gateway derives from results for the member's operators: the blocklist, events, address
//! history and statistics. It all runs at a low priority, and off the compute threads.

mod event_watermark;
mod events;
mod lost_events;
mod needed_results;
mod own_flood_tasks;
mod own_floods;
mod own_sources;
mod past_lists;
mod receivers;
mod recent_results;
mod reload;
mod timeline;
mod updates;
mod value;

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::registry::Registry;
use sodalis_history::Store;
use sodalis_intake::Intake;
use sodalis_protocol::Epoch;
use sodalis_protocol::ledger::EpochResult;
use tokio::sync::watch;
use tokio::time::sleep;

use self::event_watermark::EventWatermark;
pub(crate) use self::events::{EventFeed, EventHeader, TypeFilter};
pub(crate) use self::own_floods::OwnFloodSummary;
use self::own_floods::OwnFloods;
pub(crate) use self::own_sources::OwnSource;
use self::own_sources::OwnSources;
use self::receivers::Receivers;
pub(crate) use self::receivers::WebhookHealth;
pub use self::receivers::{PreparedReceivers, WebhookSettings};
pub use self::reload::ReloadStatus;
use self::reload::Reloader;
pub(crate) use self::timeline::EpochStatistics;
use self::timeline::Timeline;
use self::value::ValueMeter;
use crate::blocklist::BlocklistService;
use crate::metrics::add_metric;
use crate::results::ResultError;
use crate::{Gateway, GatewayConfig};

const STORAGE_RETRY_DELAY: Duration = Duration::from_secs(5);

/// Each task, output and receiver has one blocking job at a time, and threads start on demand. So
/// with this limit, a job that waits for a disk stops no other.
const MAX_BLOCKING_THREAD_COUNT: usize = 1024;

/// The state behind the HTTP API.
pub struct MaterializedViews {
    pub(crate) gateway: Arc<Gateway>,
    pub(crate) intake: Intake,
    pub(crate) blocklist: BlocklistService,
    pub(crate) store: Arc<Store>,
    store_path: PathBuf,
    event_watermark: Arc<EventWatermark>,
    pub(crate) events: EventFeed,
    next_event_epoch: Mutex<Option<Epoch>>,
    /// Whether the address history has reached the newest epoch of this process's first blocklist.
    pub(crate) is_history_loaded: watch::Sender<bool>,
    pub(crate) value_meter: ValueMeter,
    pub(crate) timeline: Timeline,
    pub(crate) own_sources: OwnSources,
    pub(crate) own_floods: OwnFloods,
    pub(crate) receivers: Receivers,
    pub(crate) reloader: Reloader,
    /// The error of each operation that is being retried.
    pub(crate) storage_errors: Mutex<BTreeMap<&'static str, String>>,
    storage_error_count: Counter,
}

/// Ends the report that `consumer` waits for a result when it is dropped.
struct AwaitedResult<'a> {
    gateway: &'a Gateway,
    consumer: &'static str,
}

impl Drop for AwaitedResult<'_> {
    fn drop(&mut self) {
        self.gateway.result_health.lock().awaited_epochs.remove(self.consumer);
    }
}

impl MaterializedViews {
    pub async fn open_for_gateway(
        gateway: Arc<Gateway>,
        intake: Intake,
        config: &GatewayConfig,
        registry: &mut Registry,
    ) -> anyhow::Result<Arc<Self>> {
        // Until `report_needed_results` knows better.
        gateway.ledger.set_first_needed_epoch(Epoch(0));
        let blocklist =
            BlocklistService::open_for_gateway(gateway.clone(), intake.clone(), config, registry)
                .await?;
        let own_floods = OwnFloods::new(registry);
        own_floods.add_address_space(&config.address_space, &config.unused_space);
        let timing = gateway.get_consortium().get_latest().timing;
        let store = Arc::new(Store::new(gateway.host.get_disk(), timing, gateway.retention));
        let ledger = gateway.ledger.clone();
        store.follow_ledger(move || ledger.get_stored_epochs());
        Ok(Arc::new(Self {
            blocklist,
            events: EventFeed::new(gateway.host.clone(), store.clone()),
            store,
            store_path: config.data_directory.join(Store::FILE_NAME),
            event_watermark: Arc::new(EventWatermark::new(&config.data_directory)),
            next_event_epoch: Mutex::default(),
            is_history_loaded: watch::Sender::new(false),
            value_meter: ValueMeter::new(registry),
            timeline: Timeline::new(registry),
            own_sources: OwnSources::new(&config.address_space, registry),
            own_floods,
            receivers: Receivers::new(PreparedReceivers::from_config(config)?, registry),
            reloader: Reloader::new(config, registry),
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
            tokio::select! {
                never = self.follow_recent_results() => never,
                never = self.blocklist.apply_expiries() => never,
                never = self.blocklist.store_allowlist_times() => never,
                never = self.blocklist.repair_allowlist() => never,
                never = self.blocklist.measure_impact() => never,
                never = self.blocklist.update_outputs() => never,
                never = self.update_store() => never,
                never = self.report_needed_results() => never,
                never = self.measure_value() => never,
                never = self.track_own_floods() => never,
                never = self.run_receivers() => never,
            }
        };
        sodalis_host::run_at_low_priority("views", MAX_BLOCKING_THREAD_COUNT, run_all).await
    }

    /// Returns the first epoch of the ledger whose sources can still be listed.
    fn get_window_start(&self) -> Epoch {
        let newest_epoch = self.gateway.get_ledger().get_head().next_epoch.get_previous();
        let genesis_epoch = self.gateway.get_consortium().get_genesis().next_epoch;
        genesis_epoch.max(self.blocklist.get_window_start(newest_epoch.unwrap_or_default()))
    }

    /// Repeats `load` while the findings are still to be downloaded, which `/healthz` reports.
    /// Returns `None` if they are no longer available anywhere, or after `cancellation`.
    async fn wait_for_result<F: Future<Output = Result<Arc<EpochResult>, ResultError>>>(
        &self,
        consumer: &'static str,
        load: impl Fn() -> F,
        cancellation: impl Future<Output = ()>,
    ) -> Option<Arc<EpochResult>> {
        let health = &self.gateway.result_health;
        // The caller may drop this future.
        let _registration = AwaitedResult { gateway: &self.gateway, consumer };
        let load_repeatedly = async {
            loop {
                match load().await {
                    Err(ResultError::MissingBody(epoch)) => {
                        health.lock().awaited_epochs.insert(consumer, epoch);
                    }
                    result => {
                        let log_error =
                            |error: &_| tracing::warn!("{consumer} lacks an epoch: {error}");
                        return result.inspect_err(log_error).ok();
                    }
                }
            }
        };
        tokio::select! {
            biased;
            result = load_repeatedly => result,
            () = cancellation => None,
        }
    }

    /// Repeats the blocking `job` until it succeeds. Meanwhile the status shows its error.
    pub(crate) async fn retry_storage_job<T: Send + 'static>(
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
            sleep(STORAGE_RETRY_DELAY).await;
        }
    }
}
