//! The gateway under test, and the results that it is given.

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::ops::Bound;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex};

use ipnet::IpNet;
use prometheus_client::registry::Registry;
use redb::StorageBackend;
use redb::backends::FileBackend;
use serde_json::Value;
use sodalis_collector::{Collector, CountSink};
use sodalis_gateway::http::{ApiTokens, serve_api};
use sodalis_gateway::{Gateway, GatewayConfig, GatewayParameters, MaterializedViews, ReportSource};
use sodalis_generator::{Exporter, FlowRecord, Format, UdpSink};
use sodalis_host::SystemHost;
use sodalis_intake::{ClosedEpoch, Intake, IntakeParameters};
use sodalis_net::http::create_monitoring_router;
use sodalis_net::time::{LocalTime, TimeReport};
use sodalis_net::{CallError, Client, Message, Peer, Request, Router, Transport};
use sodalis_protocol::epoch::Roster;
use sodalis_protocol::ledger::{ChainHead, Outcome};
use sodalis_protocol::member_api::{GetGroupStatus, GroupStatus};
use sodalis_protocol::rpc::{Rpc, encode_message};
use sodalis_protocol::testing::TestConsortium;
use sodalis_protocol::{Configuration, Consortium, Digest, Epoch, Gap, GroupSet, Party};
use sodalis_sketch::{Attributes, Findings, Kind, Measure, Report, Service, Source, Vector};
use tempfile::TempDir;
use tokio::net::TcpListener;
use tokio::runtime::Runtime;
use tokio::sync::watch;
use tokio::task::JoinHandle;

pub use crate::common::{TIMEOUT, wait_until};
pub use crate::daemon::Daemon;
use crate::hanging_store::{HANG_MARKER, HangingStoreHost, LARGE_MARKER};
pub use crate::http_server::HttpServer;

pub const FIRST_EPOCH: Epoch = TestConsortium::FIRST_EPOCH;
pub const TOKEN: &str = "token-for-tests-0123456789";
pub const SAMPLING_INTERVAL: u16 = 10_000;

/// The consortium time that a restart takes.
const RESTART_MILLIS: u64 = 10;

pub const BASE_CONFIG: &str = r#"
member = "m01"
consortium = "consortium.toml"
key_directory = "keys"
data_directory = "data"
address_space = ["198.18.0.0/16", "45.0.0.0/16", "45.1.0.0/25"]
unused_space = ["198.18.128.0/18"]
collector.listen = ["127.0.0.1:0"]
"#;

/// How the groups meet a gateway that starts.
#[derive(Clone, Copy, Default, PartialEq)]
pub enum Groups {
    /// They have no entry that the gateway lacks.
    #[default]
    InStep,
    /// Their first epoch without an entry is this one.
    Ahead(Epoch),
    Silent,
}

/// Answers the first status request to each group. It fails every other call, with text that a
/// hostile node could send, and reports nothing.
#[derive(Default)]
struct Disconnected {
    groups: Groups,
    answered_parties: Mutex<BTreeSet<Party>>,
}

#[async_trait::async_trait]
impl Transport for Disconnected {
    async fn send_request(
        &self,
        peer: &Peer,
        Request { method, .. }: Request,
    ) -> Result<Message, CallError> {
        if method != GetGroupStatus::METHOD
            || self.groups == Groups::Silent
            || !self.answered_parties.lock().unwrap().insert(peer.party.clone())
        {
            return Err(CallError::from_unavailability("<img src=x onerror=alert(1)>"));
        }
        let status = GroupStatus {
            unix_millis: 0,
            error_millis: [0; 2],
            is_time_confirmed: true,
            roster: Roster::default(),
            leader: None,
            head: match self.groups {
                Groups::Ahead(next_epoch) => ChainHead { next_epoch, ..ChainHead::default() },
                _ => ChainHead::default(),
            },
            configuration_version: 1,
            liveness: Default::default(),
            silent_groups: Default::default(),
            is_fenced: false,
            overload_allowance_millis: 0,
            epoch_to_announce: None,
        };
        Ok(Message { body: encode_message(&status).into(), attachments: Vec::new() })
    }
}

#[async_trait::async_trait]
impl ReportSource for Disconnected {
    async fn close_epoch(&self, _: Epoch) -> ClosedEpoch {
        ClosedEpoch::default()
    }
}

pub struct TestGateway {
    pub url: String,
    /// Empty if the API needs none.
    pub token: String,
    pub keys: TestConsortium,
    pub intake: Intake,
    gateway: Arc<Gateway>,
    views: Arc<MaterializedViews>,
    consortium: watch::Sender<Arc<Consortium>>,
    /// The newest epoch that this instance has been given with findings.
    published_epoch: AtomicU64,
    collector: Collector,
    /// The API and the views.
    tasks: Vec<JoinHandle<()>>,
    pub runtime: Runtime,
    directory: Arc<TempDir>,
    listener: std::net::TcpListener,
}

impl TestGateway {
    /// `settings` is further text for `gateway.toml`. The file `token` contains [`TOKEN`].
    pub fn start_gateway(settings: &str) -> Self {
        Self::start_in(Arc::new(TempDir::new().unwrap()), settings)
    }

    /// Starts again on the same files and port, in the first epoch without an entry or later.
    pub fn restart_gateway(self, settings: &str) -> Self {
        self.restart_after_change(settings, Groups::InStep, |_| {})
    }

    /// Like [`Self::restart_gateway`], with `change` applied to the data directory in between.
    pub fn restart_after_change(
        self,
        settings: &str,
        groups: Groups,
        change: impl FnOnce(&Path),
    ) -> Self {
        // The entries list the member without its submissions, so unrecorded ones imply an old disk.
        self.wait_for_store();
        let (directory, listener) = (self.directory.clone(), self.listener.try_clone().unwrap());
        let stop_millis = self
            .gateway
            .get_clock()
            .is_synchronized()
            .then(|| self.gateway.get_clock().get_unix_millis());
        let history = self.keys.consortium.clone();
        drop(self);
        wait_for_database_locks(&directory.path().join("data"));
        change(&directory.path().join("data"));
        Self::start_on_listener(directory, listener, settings, groups, stop_millis, Some(history))
    }

    /// Replaces the `settings` in `gateway.toml`.
    pub fn write_settings(&self, settings: &str) {
        let address = self.listener.local_addr().unwrap();
        let text = format!("http_listen = \"{address}\"{BASE_CONFIG}{settings}");
        std::fs::write(self.get_path("gateway.toml"), text).unwrap();
    }

    #[track_caller]
    pub fn reload_settings(&self, settings: &str) -> String {
        self.write_settings(settings);
        self.run_command("reload").unwrap()
    }

    /// Unlike [`Self::reload_settings`], it does not read the token from the data directory.
    #[track_caller]
    pub fn reload_over_http(&self, settings: &str) {
        self.write_settings(settings);
        let config = ureq::post(format!("{}/v1/reload", self.url)).config().proxy(None);
        let request = config.timeout_global(Some(TIMEOUT)).build();
        request.header("X-Api-Key", &self.token).send_empty().unwrap();
    }

    /// Runs the last step of a process that ends. The gateway's list must not change afterwards.
    pub fn prepare_exit(&self) -> anyhow::Result<()> {
        self.runtime.block_on(self.views.prepare_exit())
    }

    /// Ends the API and the views, and then prepares a restart or a stop, as a process does.
    pub fn end_tasks(&mut self, is_restart: bool) {
        for task in self.tasks.drain(..) {
            task.abort();
            self.runtime.block_on(task).unwrap_err();
        }
        match is_restart {
            true => self.runtime.block_on(self.views.prepare_restart()).unwrap(),
            false => self.prepare_exit().unwrap(),
        }
    }

    pub fn wait_for_store(&self) {
        let published_epoch = Epoch(self.published_epoch.load(Ordering::Relaxed));
        wait_until("the store has every result", || {
            self.views
                .get_next_event_epoch()
                .is_none_or(|epoch| epoch > published_epoch)
                .then_some(())
        });
    }

    pub fn start_in(directory: Arc<TempDir>, settings: &str) -> Self {
        Self::start_on_listener(
            directory,
            std::net::TcpListener::bind("127.0.0.1:0").unwrap(),
            settings,
            Groups::InStep,
            None,
            None,
        )
    }

    fn start_on_listener(
        directory: Arc<TempDir>,
        listener: std::net::TcpListener,
        settings: &str,
        groups: Groups,
        stop_millis: Option<u64>,
        history: Option<Arc<sodalis_protocol::Consortium>>,
    ) -> Self {
        let runtime = tokio::runtime::Builder::new_multi_thread()
            .worker_threads(2)
            .enable_all()
            .build()
            .unwrap();
        listener.set_nonblocking(true).unwrap();
        let address: SocketAddr = listener.local_addr().unwrap();
        let [config_path, token_path] =
            ["gateway.toml", "token"].map(|name| directory.path().join(name));
        std::fs::write(&config_path, format!("http_listen = \"{address}\"{BASE_CONFIG}{settings}"))
            .unwrap();
        std::fs::write(&token_path, format!("{TOKEN}\n")).unwrap();
        std::fs::set_permissions(&token_path, PermissionsExt::from_mode(0o600)).unwrap();
        let (config, mut keys) = (
            GatewayConfig::read_file(&config_path).unwrap(),
            TestConsortium::with_changes(5, |it| (it.hash_version, it.feature_level) = (2, 1)),
        );
        keys.consortium = history.unwrap_or(keys.consortium);
        let consortium = watch::Sender::new(keys.consortium.clone());
        let start = start_tasks(
            &config,
            consortium.clone(),
            groups,
            stop_millis,
            listener.try_clone().unwrap(),
        );
        let (gateway, views, intake, collector, tasks) = runtime.block_on(start);
        if groups == Groups::InStep {
            wait_until("the event log is open", || views.get_next_event_epoch());
        }
        let token = config.find_token_path().map(|path| std::fs::read_to_string(path).unwrap());
        Self {
            url: format!("http://{address}"),
            token: token.unwrap_or_default().trim().to_owned(),
            keys,
            intake,
            gateway,
            views,
            consortium,
            published_epoch: AtomicU64::new(0),
            collector,
            tasks,
            runtime,
            directory,
            listener,
        }
    }

    pub fn get_path(&self, file_name: &str) -> PathBuf {
        self.directory.path().join(file_name)
    }

    pub fn read_file(&self, file_name: &str) -> String {
        std::fs::read_to_string(self.get_path(file_name)).unwrap()
    }

    /// Adds a version that starts at `first_epoch`, and differs from the latest by `change`.
    pub fn add_version(&mut self, first_epoch: Epoch, change: impl FnOnce(&mut Configuration)) {
        let mut configuration = self.keys.consortium.get_latest().create_successor(first_epoch);
        change(&mut configuration);
        let version = TestConsortium::sign_configuration(configuration);
        Arc::make_mut(&mut self.keys.consortium).append_version(version).unwrap();
        self.consortium.send_replace(self.keys.consortium.clone());
    }

    /// Moves consortium time to `seconds` after the close of `epoch`.
    pub fn set_time(&self, epoch: Epoch, seconds: u64) {
        set_clock(&self.gateway, self.keys.consortium.get_close_millis(epoch) + 1000 * seconds);
    }

    /// Moves the unconfirmed clock of a gateway whose groups are silent, as their first answers would.
    pub fn synchronize_clock(&self, step_millis: i64) {
        let unix_millis = self.gateway.get_clock().get_unix_millis();
        set_clock(&self.gateway, unix_millis.strict_add_signed(step_millis));
    }

    pub fn publish_sources(&self, mut sources: Vec<Source>) -> Epoch {
        sources.sort_by_key(|source| source.prefix);
        self.publish_findings(&Findings { sources, ..Findings::default() })
    }

    pub fn publish_findings(&self, findings: &Findings) -> Epoch {
        let epoch = self.append_findings(findings);
        self.wait_for_blocklist(epoch, "epoch", epoch.0.into())
    }

    /// Like [`Self::publish_findings`], but it does not wait for the blocklist.
    pub fn append_findings(&self, findings: &Findings) -> Epoch {
        let epoch = self.gateway.get_ledger().get_head().next_epoch;
        self.append_published(self.store_findings(epoch, findings))
    }

    /// Appends a published epoch for each of `results` in one step, as after a partition.
    pub fn append_at_once(&self, results: &[Findings]) {
        let (ledger, mut entries) = (self.gateway.get_ledger(), Vec::new());
        let mut head = ledger.get_head();
        for findings in results {
            let epoch = head.next_epoch;
            let (manifest, body_hash) =
                (self.keys.create_manifest(epoch), self.store_findings(epoch, findings));
            let entry = self.keys.create_entry(head, Outcome::Published { manifest, body_hash });
            head = entry.get_head();
            entries.push(entry);
        }
        self.runtime.block_on(ledger.append_entries(entries)).unwrap();
    }

    pub fn store_findings(&self, epoch: Epoch, findings: &Findings) -> Digest {
        let store = self.gateway.get_ledger().store_body(epoch, findings.encode_bytes().into());
        self.runtime.block_on(store).unwrap().hash
    }

    pub fn append_published(&self, body_hash: Digest) -> Epoch {
        let epoch = self.gateway.get_ledger().get_head().next_epoch;
        self.published_epoch.store(epoch.0, Ordering::Relaxed);
        self.append_outcome(Outcome::Published {
            manifest: self.keys.create_manifest(epoch),
            body_hash,
        })
    }

    /// Publishes an epoch without sources, from which the last member is absent.
    pub fn publish_absence(&self) -> Epoch {
        let epoch = self.gateway.get_ledger().get_head().next_epoch;
        let mut manifest = self.keys.create_manifest(epoch);
        Arc::make_mut(&mut manifest).contributors.pop_last();
        let body_hash = self.store_findings(epoch, &Findings::default());
        self.append_outcome(Outcome::Published { manifest, body_hash });
        self.wait_for_blocklist(epoch, "epoch", epoch.0.into())
    }

    /// The gateway's member is absent from the epoch, and `m02` is a partial contributor.
    pub fn withhold_epoch(&self) -> Epoch {
        let mut manifest =
            self.keys.create_manifest(self.gateway.get_ledger().get_head().next_epoch);
        Arc::make_mut(&mut manifest).contributors.pop_first();
        let gaps = [(1, Gap::Epoch), (2, Gap::Window)];
        Arc::make_mut(&mut manifest).gaps =
            gaps.map(|(index, gap)| (TestConsortium::get_member_name(index), gap)).into();
        self.wait_for_blocklist(
            self.append_outcome(Outcome::Withheld { manifest }),
            "stale",
            true.into(),
        )
    }

    pub fn fail_epoch(&self) -> Epoch {
        self.wait_for_blocklist(self.append_outcome(Outcome::Failed), "stale", true.into())
    }

    /// Leaves the time unchanged.
    pub fn append_failed_epochs(&self, count: usize) {
        let ledger = self.gateway.get_ledger();
        for _ in 0..count {
            let entry = self.keys.create_entry(ledger.get_head(), Outcome::Failed);
            self.runtime.block_on(ledger.append_entries(vec![entry])).unwrap();
        }
    }

    /// Serves the next epoch with `body_hash` or as failed, and returns whether the ledger could also store it.
    pub fn save_outcome(&self, body_hash: Option<Digest>) -> bool {
        let ledger = self.gateway.get_ledger();
        let manifest = self.keys.create_manifest(ledger.get_head().next_epoch);
        let outcome = body_hash.map(|body_hash| Outcome::Published { manifest, body_hash });
        let entry = self.keys.create_entry(ledger.get_head(), outcome.unwrap_or(Outcome::Failed));
        self.runtime.block_on(ledger.publish_then_save(vec![entry])).is_ok()
    }

    /// Appends the next entry just after its close.
    fn append_outcome(&self, outcome: Outcome) -> Epoch {
        let ledger = self.gateway.get_ledger();
        let entry = self.keys.create_entry(ledger.get_head(), outcome);
        let epoch = entry.epoch;
        self.set_time(epoch, 1);
        self.runtime.block_on(ledger.append_entries(vec![entry])).unwrap();
        epoch
    }

    /// Waits until `epoch` is the newest, and the blocklist's summary has `expected` in `field`.
    fn wait_for_blocklist(&self, epoch: Epoch, field: &str, expected: Value) -> Epoch {
        wait_until("the blocklist reflects the entry", || {
            let status = self.fetch_json("/v1/status");
            let is_analyzed = status["epochs"].as_array()?.last()?["epoch"] == epoch.0;
            (is_analyzed && status["blocklist"][field] == expected).then_some(epoch)
        })
    }

    pub fn send_records(&self, records: &[FlowRecord]) {
        let sink = UdpSink::open_socket(self.collector.get_addresses()[0]).unwrap();
        let mut exporter = Exporter::new(sink, Format::Ipfix, SAMPLING_INTERVAL);
        exporter.export_records(records, self.gateway.get_clock().get_unix_millis()).unwrap();
    }

    /// Closes the current epoch of the member's own detection.
    pub fn close_own_epoch(&self) -> Report {
        let epoch = self.keys.consortium.get_epoch_at(self.gateway.get_clock().get_unix_millis());
        self.set_time(epoch, 0);
        Arc::unwrap_or_clone(self.runtime.block_on(self.intake.close_epoch(epoch)).report)
    }

    /// Gives the detector `records` at the end of the first epoch without an entry, and closes that. Each
    /// slice is that of one exporter. Unlike datagrams, they cannot arrive in a later epoch.
    pub fn detect_in_records(&self, records: &[&[sodalis_flow::FlowRecord]]) -> Arc<Report> {
        let (epoch, (assignment, _)) = (
            self.gateway.get_ledger().get_head().next_epoch,
            self.intake.get_assignment().unwrap(),
        );
        let mut counter = assignment.create_counter();
        counter.set_arrival(assignment.timing.get_epoch_millis() - 1);
        for (index, records) in (0..).zip(records) {
            counter.set_exporter(std::net::IpAddr::from([192, 0, 2, index]));
            counter.add_records(records);
        }
        self.intake.push_counts(epoch, counter.take_counts());
        self.set_time(epoch, 0);
        self.runtime.block_on(self.intake.close_epoch(epoch)).report
    }

    pub fn start_health_monitor(&self) {
        let (gateway, intake) = (self.gateway.clone(), self.intake.clone());
        self.runtime.spawn(async move { gateway.monitor_health(&intake).await });
    }

    /// Sends `records`, gives the current epoch the result `findings` or else fails it, and then
    /// closes the member's own detection of that epoch.
    pub fn run_epoch(&self, records: &[FlowRecord], findings: Option<&Findings>) {
        self.send_records(records);
        let next_epoch = self.gateway.get_ledger().get_head().next_epoch;
        let now_millis = self.gateway.get_clock().get_unix_millis();
        let epoch = self.keys.consortium.get_epoch_at(now_millis).max(next_epoch);
        self.append_failed_epochs((epoch.0 - next_epoch.0) as usize);
        match findings {
            Some(findings) => self.publish_findings(findings),
            None => self.fail_epoch(),
        };
        // The gateway would take an epoch that is not closed for a suspension.
        let first_epoch = self.intake.get_status().epoch.map_or(epoch, |last| epoch.min(last + 1));
        for epoch in (first_epoch.0..=epoch.0).map(Epoch) {
            self.runtime.block_on(self.intake.close_epoch(epoch));
        }
    }

    /// Waits until every receiver has its position in the event log.
    pub fn wait_for_receivers(&self) {
        wait_until("every receiver is ready", || {
            let status = self.fetch_json("/v1/status");
            status["webhooks"].as_array()?.iter().all(|it| it["checked"].is_string()).then_some(())
        });
    }

    pub fn send_request(
        &self,
        path: &str,
        headers: &[(&str, &str)],
    ) -> ureq::http::Response<ureq::Body> {
        let config = ureq::Agent::config_builder().proxy(None).http_status_as_error(false);
        let request = config
            .timeout_global(Some(TIMEOUT))
            .build()
            .new_agent()
            .get(format!("{}{path}", self.url));
        headers
            .iter()
            .fold(request, |request, &(name, value)| request.header(name, value))
            .call()
            .unwrap()
    }

    pub fn send_with_token(
        &self,
        path: &str,
        headers: &[(&str, &str)],
    ) -> ureq::http::Response<ureq::Body> {
        self.send_request(path, &[headers, &[("X-Api-Key", &self.token)]].concat())
    }

    /// Returns the status code and the body, for a request with the token.
    pub fn fetch_response(&self, path: &str) -> (u16, String) {
        let mut response = self.send_with_token(path, &[]);
        (response.status().as_u16(), response.body_mut().read_to_string().unwrap())
    }

    #[track_caller]
    pub fn fetch_text(&self, path: &str) -> String {
        let (status, body) = self.fetch_response(path);
        assert_eq!(status, 200, "{path}: {body}");
        body
    }

    #[track_caller]
    pub fn fetch_json(&self, path: &str) -> Value {
        serde_json::from_str(&self.fetch_text(path)).unwrap()
    }

    #[track_caller]
    pub fn list_blocked(&self) -> Vec<String> {
        self.fetch_text("/v1/blocklist?format=text&enforce=true")
            .lines()
            .map(str::to_owned)
            .collect()
    }

    /// Runs `sodalis` with the whitespace-separated `arguments`, and returns its output or error.
    pub fn run_command(&self, arguments: &str) -> Result<String, String> {
        let mut command = Command::new(env!("CARGO_BIN_EXE_sodalis"));
        command
            .args(arguments.split_whitespace())
            .arg("--config")
            .arg(self.get_path("gateway.toml"));
        capture_output(&mut command)
    }
}

async fn start_tasks(
    config: &GatewayConfig,
    consortium: watch::Sender<Arc<Consortium>>,
    groups: Groups,
    stop_millis: Option<u64>,
    listener: std::net::TcpListener,
) -> (Arc<Gateway>, Arc<MaterializedViews>, Intake, Collector, Vec<JoinHandle<()>>) {
    let (host, party) = (
        SystemHost::open_directory(&config.data_directory).unwrap(),
        Party::Member(config.member.clone()),
    );
    let host = match [HANG_MARKER, LARGE_MARKER]
        .iter()
        .any(|it| config.data_directory.join(it).exists())
    {
        true => Arc::new(HangingStoreHost(host)),
        false => host,
    };
    let mut registry = Registry::with_prefix("sodalis");
    let disconnected = Arc::new(Disconnected { groups, ..Disconnected::default() });
    let parameters = GatewayParameters {
        host: host.clone(),
        client: Client::new(disconnected.clone()),
        member: config.member.clone(),
        keyring: watch::channel(TestConsortium::get_keyring(&party)).1,
        consortium: consortium.clone(),
        settings: config.submission,
        retention: config.retention.get_duration(),
    };
    let gateway = Gateway::open_with_parameters(parameters, &mut registry).await.unwrap();
    let token = ApiTokens::load_or_create(config, &*host.get_disk()).unwrap();
    let expiry = std::time::Duration::from_secs(config.blocklist.expiry_seconds);
    gateway.get_ledger().set_size_limit(config.max_result_bytes, expiry);
    // Unlike in a process, the gateway's tasks start before the views are opened.
    gateway.get_ledger().set_first_needed_epoch(Epoch(0));
    tokio::spawn(gateway.clone().run_tasks(disconnected.clone()));
    if groups != Groups::Silent {
        // The groups' answers must not move the clock after the test has set it.
        wait_until("every group has answered", || {
            let is_answered = disconnected.answered_parties.lock().unwrap().len() == 3;
            let is_caught_up = groups != Groups::InStep || gateway.check_catch_up().is_ok();
            (is_answered && is_caught_up && gateway.get_clock().is_synchronized()).then_some(())
        });
        let next_epoch = gateway.get_ledger().get_head().next_epoch;
        let start_millis = consortium.borrow().get_start_millis(next_epoch) + 1000;
        set_clock(
            &gateway,
            start_millis.max(stop_millis.map_or(0, |millis| millis + RESTART_MILLIS)),
        );
    }
    let parameters = IntakeParameters {
        host: host.clone(),
        consortium: consortium.subscribe(),
        member: config.get_member_settings(),
        clock: gateway.create_intake_clock(),
    };
    let intake = Intake::start_with_parameters(parameters, &mut Router::new(party)).unwrap();
    let collector = Collector::start_listeners(
        config.collector.as_ref().unwrap(),
        host,
        Arc::new(intake.clone()),
    )
    .unwrap();
    if groups != Groups::Silent {
        // A listener that starts after the test has moved the clock would report lost epochs.
        intake.expect_listeners(collector.get_addresses());
        wait_until("the collector counts", || intake.are_listeners_counting().then_some(()));
    }
    let views =
        MaterializedViews::open_for_gateway(gateway.clone(), intake.clone(), config, &mut registry)
            .await
            .unwrap();
    let monitoring = create_monitoring_router(registry, || Ok(()));
    let api = serve_api(TcpListener::from_std(listener).unwrap(), views.clone(), monitoring, token);
    let updates = views.clone().run_tasks();
    let tasks = vec![
        tokio::spawn(async { drop(api.await) }),
        tokio::spawn(async { match updates.await {} }),
    ];
    (gateway, views, intake, collector, tasks)
}

/// The API's detached threads can outlive a dropped gateway, and keep its databases open.
fn wait_for_database_locks(data_directory: &Path) {
    let paths = ["ledger/entries.redb", "events-v1.redb"].map(|name| data_directory.join(name));
    for path in paths.into_iter().filter(|path| path.is_file()) {
        let file = FileBackend::new(std::fs::File::options().write(true).open(path).unwrap());
        wait_until("the previous gateway has released its database", || {
            file.try_lock_range(Bound::Unbounded, Bound::Unbounded).unwrap().then_some(())
        });
        file.close().unwrap();
    }
}

fn set_clock(gateway: &Gateway, unix_millis: u64) {
    for group in GroupSet::THREE {
        let sent_at = LocalTime::new(sodalis_host::get_unix_millis());
        let report =
            TimeReport { source: Party::Group(group), millis_range: [unix_millis; 2], sent_at };
        gateway.get_clock().add_report(report, unix_millis, None);
    }
}

/// Returns the source that contains `host`, which three members reported with `attributes`.
pub fn create_source(host: &str, attributes: Attributes) -> Source {
    let address: std::net::IpAddr = host.parse().unwrap();
    let [source_length, host_length] = if address.is_ipv4() { [24, 32] } else { [48, 64] };
    let get_prefix = |length| IpNet::new_assert(address, length).trunc();
    let source =
        Source::new(get_prefix(source_length), 3, attributes.with_measure(Measure::Packets, 1000));
    source.with_hosts([get_prefix(host_length)])
}

pub fn create_scanner(host: &str) -> Source {
    let services = [Service::Telnet].into_iter().collect();
    create_source(host, Attributes::default().with_kind(Kind::Scan).with_services(services))
}

/// Returns scanners in consecutive /24s from 11.0.0.0 on, each with the host `.1`.
pub fn create_scanners(count: u32) -> Vec<Source> {
    let get_host = |index: u32| std::net::Ipv4Addr::from_bits((11 << 24) + (index << 8) + 1);
    (0..count).map(|index| create_scanner(&get_host(index).to_string())).collect()
}

pub fn create_flooder(host: &str, vectors: &[Vector]) -> Source {
    let vectors = vectors.iter().copied().collect();
    create_source(host, Attributes::default().with_kind(Kind::Flood).with_vectors(vectors))
}

/// Returns the standard output of `command` if it succeeds, and otherwise its standard error.
pub fn capture_output(command: &mut Command) -> Result<String, String> {
    let output = command.output().unwrap();
    match output.status.success() {
        true => Ok(String::from_utf8(output.stdout).unwrap()),
        false => Err(String::from_utf8(output.stderr).unwrap()),
    }
}

#[track_caller]
pub fn assert_contains(text: &str, expected: &str) {
    assert!(text.contains(expected), "expected {expected:?} in:\n{text}");
}
