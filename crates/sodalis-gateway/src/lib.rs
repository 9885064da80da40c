//! A member's gateway: it submits the member's sketch every epoch, verifies the ledger, and serves
//! the results to the member's own tools. It opens only outbound connections to the consortium.
//!
//! [`Gateway`] is the part that takes part in the protocol, and runs in a simulation too.
//! [`MaterializedViews`] derives the blocklist and the dashboard's figures from it, and [`run_gateway`]
//! adds the sockets and configuration files of a real process.

mod abstention;
mod api_pause;
mod approvals;
pub mod blocklist;
mod clock;
mod collector_list;
mod config;
mod config_check;
mod count_baselines;
mod deadline;
mod delivery;
mod evidence;
mod groups;
mod health;
mod heap_reserve;
pub mod http;
mod metrics;
mod outbox;
mod outbox_expiry;
mod priority_sources;
mod process;
mod results;
mod scheduler;
mod slots;
mod submission_input;
mod views;
mod watchdog;

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use futures::future::select_all;
use parking_lot::Mutex;
use prometheus_client::registry::Registry;
use sodalis_host::Host;
use sodalis_ledger::{Ledger, SharedHistory};
use sodalis_net::{Client, Peer};
use sodalis_protocol::config::Approvals;
use sodalis_protocol::{Consortium, Epoch, GroupSet, Keyring, Name, PerGroup};
use sodalis_sketch::{CountBaselines, RecentReleases};
use sodalis_submitter::{SubmissionRecord, Uploader, list_current_peers};
use tokio::sync::watch;

pub use abstention::AbstentionCause;
pub use clock::SharedClock;
pub use config::{DEFAULT_COMPUTE_NICENESS, GatewayConfig};
pub use evidence::AlarmEvidence;
use groups::GroupHealth;
pub use health::Problem;
use health::ResultHealth;
use metrics::Metrics;
pub use outbox::Alarm;
use outbox::Outbox;
pub use process::{
    EXIT_JOB_TIMEOUT, RESTART_EXIT_STATUS, create_gateway_runtime, run_gateway,
    start_embedded_collector,
};
pub use results::EpochSummary;
use results::ResultSlot;
pub use submission_input::{ReportSource, SubmissionSettings};
pub use views::{MaterializedViews, PreparedReceivers, ReloadStatus, WebhookSettings};

const MAX_RECORD_REMOVAL_INTERVAL: Duration = Duration::from_secs(3600);

pub struct GatewayParameters {
    pub host: Arc<dyn Host>,
    /// Authenticated as `member`.
    pub client: Client,
    pub member: Name,
    pub keyring: watch::Receiver<Keyring>,
    pub consortium: SharedHistory,
    pub settings: SubmissionSettings,
    /// How long results and receipts are kept.
    pub retention: Duration,
}

pub struct Gateway {
    host: Arc<dyn Host>,
    client: Client,
    member: Name,
    keyring: watch::Receiver<Keyring>,
    consortium: watch::Receiver<Arc<Consortium>>,
    settings: SubmissionSettings,
    retention: Duration,
    clock: SharedClock,
    api_pause: Arc<api_pause::ApiPause>,
    /// Whether the ledger has been current by `clock`. Until then, the time rests on wall clocks alone.
    has_ledger_confirmed_time: Mutex<bool>,
    ledger: Ledger,
    outbox: Outbox,
    /// Its history is that of the start, so whatever depends on an epoch needs [`Self::get_uploader`].
    uploader: Uploader,
    metrics: Metrics,
    /// The live nodes of all groups.
    peers: watch::Sender<Vec<Peer>>,
    group_health: Mutex<PerGroup<GroupHealth>>,
    /// The first epoch without an entry, as each group first reported it to this process.
    first_reported_heads: Mutex<PerGroup<Option<Epoch>>>,
    /// The submissions in the outbox; `None` until a restarted gateway has read the files.
    open_records: Mutex<BTreeMap<Epoch, Option<SubmissionRecord>>>,
    alarms: Mutex<BTreeMap<Epoch, Alarm>>,
    approvals: watch::Sender<Approvals>,
    abstentions: Mutex<BTreeMap<Epoch, AbstentionCause>>,
    /// Since the last timely upload, or the last result that was published without this member.
    missed_late_slot_count: Mutex<u8>,
    count_baselines: Mutex<Arc<CountBaselines>>,
    recent_releases: Arc<Mutex<Arc<RecentReleases>>>,
    /// Of the last submission.
    has_out_of_scope_sources: Mutex<bool>,
    result_health: Mutex<ResultHealth>,
    /// The last failure to update the outbox, and the epoch in which it occurred.
    outbox_error: Mutex<Option<(Epoch, String)>>,
    /// For recent epochs, the milliseconds from the close until the result was verified.
    latencies: Mutex<BTreeMap<Epoch, u64>>,
    /// The newest decoded result, and the older one that was requested last.
    result_cache: [ResultSlot; 2],
}

impl Gateway {
    /// Opens the gateway's files and registers its metrics. It is idle until [`Self::run_tasks`].
    pub async fn open_with_parameters(
        parameters: GatewayParameters,
        registry: &mut Registry,
    ) -> anyhow::Result<Arc<Self>> {
        let GatewayParameters { host, client, member, keyring, consortium, settings, retention } =
            parameters;
        let ledger = Ledger::open_on_host(host.clone(), consortium.clone()).await?;
        let consortium = consortium.subscribe();
        ledger.enable_write_behind();
        ledger.bound_trust_clock(&client, &consortium.borrow());
        let metrics = Metrics::register_metrics(registry);
        let (disk, damaged_files) = (host.get_disk(), metrics.damaged_files.clone());
        let epoch = consortium.borrow().get_epoch_at(host.get_unix_millis());
        let open_outbox = move || -> std::io::Result<_> {
            let outbox = Outbox::open_on_disk(disk, damaged_files)?;
            if let Err(error) = outbox.write_first_epoch(epoch) {
                tracing::warn!(%error, "cannot store the data directory's first epoch");
            }
            Ok((outbox.list_open_epochs()?, outbox.read_alarms()?, outbox))
        };
        let (open_epochs, alarms, outbox) = host.run_blocking(open_outbox).await?;
        metrics.alarms.set(alarms.len() as i64);
        let founders =
            Approvals::from_version(consortium.borrow().get_configuration(Epoch(0)), None);
        let peers = watch::Sender::new(list_current_peers(&consortium.borrow(), epoch));
        let uploader = Uploader::new(client.clone(), consortium.borrow().clone());
        Ok(Arc::new(Self {
            first_reported_heads: Mutex::default(),
            api_pause: Arc::default(),
            clock: SharedClock::new(host.get_unix_millis()),
            has_ledger_confirmed_time: Mutex::default(),
            group_health: Mutex::default(),
            open_records: Mutex::new(open_epochs.into_iter().map(|epoch| (epoch, None)).collect()),
            alarms: Mutex::new(alarms.into_iter().map(|a| (a.entry.epoch, a)).collect()),
            approvals: watch::Sender::new(founders),
            abstentions: Mutex::default(),
            missed_late_slot_count: Mutex::default(),
            count_baselines: Mutex::default(),
            recent_releases: Arc::default(),
            has_out_of_scope_sources: Mutex::default(),
            result_health: Mutex::default(),
            outbox_error: Mutex::default(),
            latencies: Mutex::default(),
            result_cache: Default::default(),
            host,
            client,
            member,
            keyring,
            consortium,
            settings,
            retention,
            ledger,
            outbox,
            uploader,
            metrics,
            peers,
        }))
    }

    /// Submits what `source` reports and follows the ledger, until the future is dropped.
    pub async fn run_tasks(self: Arc<Self>, source: Arc<dyn ReportSource>) -> Infallible {
        let polls = GroupSet::FOUR.into_iter().map(|group| Box::pin(self.follow_group(group)));
        tokio::select! {
            biased;
            never = self.clone().submit_epochs(source.clone()) => never,
            never = self.ledger.follow_peers_for_member(Some(self.member.clone()), self.client.clone(), self.peers.subscribe()) => never,
            never = self.report_outcomes(&*source) => never,
            never = self.observe_results() => never,
            never = self.report_approvals() => never,
            (never, ..) = select_all(polls) => never,
            never = self.ledger.enforce_retention(self.retention) => never,
            never = self.remove_expired_records() => never,
            never = self.retry_outbox_changes_periodically() => never,
        }
    }

    /// Succeeds once the ledger has reached the heads that two groups reported after this process
    /// started. Until then the disk may be an old one, which lacks results served before.
    pub fn check_catch_up(&self) -> Result<(), String> {
        let (own_head, heads) = (self.ledger.get_head(), *self.first_reported_heads.lock());
        let is_reached =
            |head: &Option<Epoch>| head.is_some_and(|head| head <= own_head.next_epoch);
        if heads.iter_by_group().filter(|(_, head)| is_reached(head)).count() < 2 {
            return Err("the ledger has not caught up with two groups since the start".to_owned());
        }
        if self.ledger.is_refilling() {
            return Err("the ledger was corrupt, and is being refilled".to_owned());
        }
        Ok(())
    }

    pub fn get_clock(&self) -> &SharedClock {
        &self.clock
    }

    pub fn create_intake_clock(&self) -> sodalis_intake::Clock {
        let (clock, host) = (self.clock.clone(), self.host.clone());
        Arc::new(move || clock.take_reading(host.get_unix_millis()))
    }

    pub fn get_ledger(&self) -> &Ledger {
        &self.ledger
    }

    /// Returns this member's submission for `epoch`, if it made one and still retains it.
    pub async fn find_submission(&self, epoch: Epoch) -> std::io::Result<Option<SubmissionRecord>> {
        if let Some(Some(record)) = self.open_records.lock().get(&epoch) {
            return Ok(Some(record.clone()));
        }
        let outbox = self.outbox.clone();
        self.host.run_blocking(move || outbox.read_record(epoch)).await
    }

    /// Returns every contradiction between this member's receipts and the ledger.
    pub fn list_alarms(&self) -> Vec<Alarm> {
        self.alarms.lock().values().cloned().collect()
    }

    fn get_consortium(&self) -> Arc<Consortium> {
        self.consortium.borrow().clone()
    }

    /// Returns the uploader, with the current history.
    fn get_uploader(&self) -> Uploader {
        let mut uploader = self.uploader.clone();
        uploader.consortium = self.get_consortium();
        uploader
    }

    fn get_time(&self) -> jiff::Timestamp {
        clock::convert_to_timestamp(self.clock.get_unix_millis())
    }

    fn get_current_epoch(&self) -> Epoch {
        self.get_consortium().get_epoch_at(self.clock.get_unix_millis())
    }

    /// Returns the epoch in which this process started.
    fn get_start_epoch(&self) -> Epoch {
        self.get_consortium().get_epoch_at(self.clock.get_origin_millis())
    }

    /// Returns the time at which a group without the result of `epoch` endorses aborting it.
    fn get_expiry_millis(&self, epoch: Epoch) -> u64 {
        let timing = self.get_consortium().get_configuration(epoch).timing;
        timing.get_close_millis(epoch).saturating_add(timing.vote_deadline_ms)
    }

    fn get_first_retained_epoch(&self) -> Epoch {
        let epoch_seconds = self.get_consortium().get_latest().timing.epoch_seconds;
        let retained_count = self.retention.as_secs() / epoch_seconds;
        Epoch(self.ledger.get_head().next_epoch.0.saturating_sub(retained_count))
    }

    async fn remove_expired_records(&self) -> Infallible {
        loop {
            let epoch = self.get_first_retained_epoch();
            self.update_outbox(epoch, move |outbox| outbox.remove_records_before(epoch)).await;
            tokio::time::sleep(MAX_RECORD_REMOVAL_INTERVAL.min(self.retention / 10)).await;
        }
    }
}
