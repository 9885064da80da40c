//! The collector: receives export datagrams, and turns them into counts of suspicious traffic.
//!
//! Each listener has its own thread, decoder and counter. Counts go to a [`CountSink`]: the
//! gateway's `Intake` in the same process, or an [`Uplink`] to it.

mod approvals;
mod arena;
mod arrival_clock;
mod collector_list;
mod config;
mod epoch_counter;
mod exporter_file;
mod exporter_summary;
mod forwarder;
mod frames;
mod health;
pub mod link;
mod link_rate;
mod listener;
mod loss_monitor;
mod messages;
mod meter;
mod metrics;
mod process;
mod progress;
mod queue;
mod reading;
mod receive_call;
mod saved_file;
mod selector;
mod sink;
mod socket;
mod source_changes;
mod template_file;
mod uplink;

use std::net::SocketAddr;
use std::sync::Arc;
use std::thread::JoinHandle;

use anyhow::Context;
use sodalis_flow::{Decoder, ExporterPolicy};
use sodalis_host::Host;
use tokio::sync::watch;
use tokio::task::JoinSet;

pub use approvals::{ApprovalFollower, store_approvals};
pub use arena::Arena;
pub use config::{CollectorConfig, CollectorSettings, ForwardSettings};
pub use exporter_summary::OtherExporters;
pub use frames::LinkSettings;
pub use health::{CollectorHealth, ListenerHealth};
pub use link_rate::LinkKey;
pub use loss_monitor::MAX_TEMPLATE_DELAY;
pub use meter::{TrafficTotals, WatchedSources};
pub use metrics::register_health_metrics;
pub use process::run_collector;
pub use saved_file::{FileContent, SavedFile};
pub use sink::{Assignment, CountSink};
pub use sodalis_net::time::{ClockAccuracy, ClockReading, LocalTime, MAX_TIME_ERROR_MILLIS};
pub use uplink::{CollectorReplaced, Uplink};

use self::epoch_counter::EpochCounter;
use self::exporter_file::ExporterFile;
use self::forwarder::Forwarder;
use self::listener::{Listener, Snapshot};
use self::loss_monitor::ListenerStart;
use self::socket::FlowSocket;
use self::template_file::TemplateFile;

/// The running listeners. Dropping it stops them.
pub struct Collector {
    addresses: Vec<SocketAddr>,
    reloaded_settings: watch::Sender<CollectorSettings>,
    /// A listener thread exits when the task that receives its snapshots ends.
    supervisors: JoinSet<()>,
    threads: Vec<JoinHandle<()>>,
}

impl Collector {
    /// Binds the sockets and starts their threads. Must be called inside a Tokio runtime.
    pub fn start_listeners(
        settings: &CollectorSettings,
        host: Arc<dyn Host>,
        sink: Arc<dyn CountSink>,
    ) -> anyhow::Result<Self> {
        settings.validate_fields()?;
        let (mut addresses, mut threads) = (Vec::new(), Vec::new());
        let mut supervisors = JoinSet::new();
        let reloaded_settings = watch::Sender::new(settings.clone());
        for &address in &settings.listen {
            let socket = FlowSocket::bind_address(address, settings.get_receive_buffer_bytes())
                .with_context(|| format!("cannot listen for flows on UDP {address}"))?;
            let health = ListenerHealth::new(&socket, settings.get_receive_buffer_bytes());
            addresses.push(health.address);

            let mut template_file = TemplateFile::new(host.clone(), health.address);
            let mut decoder = Decoder::new(ExporterPolicy::new(settings.exporters.clone()));
            decoder.restore_templates(template_file.load_templates());
            let has_templates = template_file.is_complete();

            let (snapshots, receiver) = watch::channel(Snapshot::default());
            let exporter_file = ExporterFile::load_exporters(host.clone(), health.address);
            decoder.restore_untimed_exporters(exporter_file.untimed_exporters.clone());
            decoder.restore_ports(exporter_file.ports.clone());
            supervisors.spawn(supervise_listener(
                receiver,
                health,
                socket.create_drop_counter(),
                template_file,
                exporter_file,
                sink.clone(),
            ));
            let forwarder = Forwarder::new(settings.forward.clone());
            let system = Box::new(socket.create_drop_counter());
            let start = ListenerStart { buffer_bytes: socket.receive_buffer_bytes, has_templates };
            let counter = EpochCounter::new(socket.address, sink.clone(), system, start);
            let listener = Listener::new(
                decoder,
                forwarder,
                counter,
                reloaded_settings.subscribe(),
                snapshots,
            );
            let thread = std::thread::Builder::new().name("listener".into());
            threads.push(thread.spawn(move || listener.receive_datagrams(socket))?);
        }
        Ok(Self { addresses, reloaded_settings, supervisors, threads })
    }

    /// Applies the result of [`CollectorSettings::merge_reloaded`] from the next datagram on.
    pub fn replace_settings(&self, settings: CollectorSettings) {
        self.reloaded_settings.send_replace(settings);
    }

    /// Returns once the listeners have passed their last counts to the sink.
    pub async fn stop_listeners(self) {
        drop(self.supervisors);
        let join_threads = move || self.threads.into_iter().for_each(|thread| _ = thread.join());
        // The panic hook has already reported a panic.
        let _ = tokio::task::spawn_blocking(join_threads).await;
    }

    /// Returns the bound addresses, in the order of `listen`.
    pub fn get_addresses(&self) -> &[SocketAddr] {
        &self.addresses
    }
}

/// Does the work that may block on behalf of a listener thread.
async fn supervise_listener(
    mut snapshots: watch::Receiver<Snapshot>,
    mut health: ListenerHealth,
    drop_counter: socket::DropCounter,
    mut template_file: TemplateFile,
    mut exporter_file: ExporterFile,
    sink: Arc<dyn CountSink>,
) {
    let mut summarizer = exporter_summary::ExporterSummarizer::default();
    let mut warnings = health::WarningLog::default();
    loop {
        warnings.log_changes(&health);
        exporter_file.add_silent_exporters(&mut health.exporters);
        let now_millis = sink.get_assignment().map_or(0, |(_, millis)| millis);
        sink.update_health(summarizer.summarize_health(health.clone(), now_millis));
        exporter_file.save_exporters(&health.exporters).await;
        if snapshots.changed().await.is_err() {
            return;
        }
        let snapshot = snapshots.borrow_and_update().clone();
        health.exporters = snapshot.exporters;
        exporter_file.set_untimed_exporters(snapshot.untimed_exporters);
        exporter_file.set_ports(snapshot.ports);
        health.rejections = snapshot.rejections;
        health.forward_failures = snapshot.forward_failures;
        health.kernel_drops = drop_counter.read_count();
        let counters = health.exporters.iter().map(|exporter| &exporter.counters);
        template_file.update_completeness(counters.map(|it| it.sets_without_template).sum());
        template_file.save_templates(snapshot.templates).await;
    }
}
