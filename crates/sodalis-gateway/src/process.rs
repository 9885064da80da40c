//! Runs a gateway as a process: opens its files and sockets, and serves until a signal.

use std::convert::Infallible;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use prometheus_client::registry::Registry;
use sodalis_collector::{ApprovalFollower, Arena, Collector, CollectorSettings};
use sodalis_host::{
    Host, ReloadSignal, Termination, shorten_time_slice, start_compute_threads,
    wait_for_termination,
};
use sodalis_intake::{ClosedEpoch, Intake, IntakeParameters};
use sodalis_ledger::{
    Participant, check_installed_history, poll_versions, replace_refused_history,
};
use sodalis_net::http::create_monitoring_router;
use sodalis_net::tls::ServerLimits;
use sodalis_net::{Router, bind_listener, raise_descriptor_limit};
use sodalis_protocol::{Consortium, Epoch, Party};
use tokio::runtime::{Builder, Handle, Runtime};
use tokio::sync::watch;

use super::http::{ApiTokens, serve_api};
use super::watchdog::notify_watchdog;
use super::{Gateway, GatewayConfig, GatewayParameters, MaterializedViews, ReportSource};

/// Tells the supervisor to leave the outputs alone, because the next process continues them. It is
/// `EX_TEMPFAIL` of `sysexits.h`.
pub const RESTART_EXIT_STATUS: u8 = 75;
/// How long an exit waits for a blocking job, whose disk may hang.
pub const EXIT_JOB_TIMEOUT: Duration = Duration::from_secs(10);
/// How long a start waits for the groups to serve a version that allows the settings.
const VERSION_TIMEOUT: Duration = Duration::from_secs(10);
/// The hung disk of one output must not prevent a start.
const OUTPUT_CHECK_TIMEOUT: Duration = Duration::from_secs(1);

#[async_trait::async_trait]
impl ReportSource for Intake {
    async fn close_epoch(&self, epoch: Epoch) -> ClosedEpoch {
        Intake::close_epoch(self, epoch).await
    }

    fn record_outcome(&self, epoch: Epoch, is_disclosed: bool) {
        Intake::record_outcome(self, epoch, is_disclosed);
    }
}

/// Returns a runtime whose threads preempt others when they wake, and have an arena of their own, so that load
/// moves an upload less.
pub fn create_gateway_runtime() -> std::io::Result<Runtime> {
    let prepare_thread = || {
        if let Err(error) = shorten_time_slice() {
            tracing::warn!(%error, "cannot shorten a thread's time slice; load may delay uploads");
        }
    };
    // Only the workers park. The blocking threads handle large files, and keep the common arena.
    static ARENA: Arena = Arena::new();
    let bind_worker = || ARENA.bind_current_thread();
    Builder::new_multi_thread()
        .enable_all()
        .on_thread_start(prepare_thread)
        .on_thread_park(bind_worker)
        .build()
}

/// Returns [`Termination::Restart`] only if the next process can continue every output that has entries.
pub async fn run_gateway(config_path: &Path) -> anyhow::Result<Termination> {
    let reload_signal = ReloadSignal::install_handler()?;
    let config = GatewayConfig::read_file(config_path)?;
    start_compute_threads(config.compute_niceness).context("cannot apply compute_niceness")?;
    let party = Party::Member(config.member.clone());
    replace_refused_history(&config.consortium, &config.key_directory, &config.data_directory)
        .await?;
    check_installed_history(&config.consortium, &config.key_directory, &config.data_directory)
        .await?;
    let participant = Participant::open_for_party(
        &party,
        &config.consortium,
        &config.key_directory,
        &config.data_directory,
        Some(config.upload_mbit_per_second),
    )?;
    raise_descriptor_limit()?;
    fetch_required_versions(&config, &participant).await;
    check_config(&config, &participant).await?;
    let http_listener = bind_listener("http_listen", config.http_listen).await?;
    let collector_listener = match config.collector_listen {
        Some(address) => Some(bind_listener("collector_listen", address).await?),
        None => None,
    };

    let host = participant.host.clone();
    let (mut router, mut registry) = (Router::new(party), Registry::default());
    let prefixed_registry = registry.sub_registry_with_prefix("sodalis");
    participant.register_metrics(prefixed_registry);
    let parameters = GatewayParameters {
        host: host.clone(),
        client: participant.create_client(),
        member: config.member.clone(),
        keyring: participant.watch_keyring(),
        consortium: participant.get_history(),
        settings: config.get_submission_settings(),
        retention: config.retention.get_duration(),
    };
    let gateway = Gateway::open_with_parameters(parameters, prefixed_registry).await?;
    participant.attach_ledger(gateway.get_ledger());
    let approvals = ApprovalFollower::restrict_transport(
        &participant.transport,
        participant.watch_consortium(),
        &config.consortium,
        &config.key_directory,
    )?;
    gateway.set_approvals(approvals.get_approvals());
    // After a restart, the blocklist is rebuilt from the results within its expiry.
    let expiry = Duration::from_secs(config.blocklist.expiry_seconds);
    gateway.get_ledger().set_size_limit(config.max_result_bytes, expiry);
    gateway.get_ledger().register_metrics(prefixed_registry);
    gateway.restore_count_baselines().await;
    let token = ApiTokens::load_or_create(&config, &*host.get_disk())?;
    let parameters = IntakeParameters {
        host: host.clone(),
        consortium: participant.watch_consortium(),
        member: config.get_member_settings(),
        clock: gateway.create_intake_clock(),
    };
    let intake = Intake::start_with_parameters(parameters, &mut router)?;
    intake.restore_window().await;
    intake.restore_address_spaces().await;
    intake.restore_collectors().await;
    if collector_listener.is_some() || !config.expected_collectors.is_empty() {
        intake.require_collectors(config.expected_collectors.clone());
    }
    let views = MaterializedViews::open_for_gateway(
        gateway.clone(),
        intake.clone(),
        &config,
        prefixed_registry,
    )
    .await?;
    intake.register_metrics(&mut registry);
    let collector = match config.collector.clone() {
        Some(settings) => Some(start_embedded_collector(settings, host, intake.clone()).await?),
        None => None,
    };

    let (monitored_gateway, monitored_intake) = (gateway.clone(), intake.clone());
    let monitored_client = participant.create_client();
    let monitoring = create_monitoring_router(registry, move || {
        monitored_client.check_expiry().map_err(|error| error.to_string())?;
        monitored_gateway.check_health(&monitored_intake)
    });
    let serve_collectors = async {
        match collector_listener {
            Some(listener) => {
                participant.transport.serve_router(listener, router, ServerLimits::default()).await
            }
            None => std::future::pending().await,
        }
    };
    tracing::info!("the gateway of {} serves http://{}", config.member, config.http_listen);
    let mut view_tasks = Box::pin(views.clone().run_tasks());
    let mut termination = tokio::select! {
        terminated = wait_for_termination() => terminated?,
        never = gateway.clone().run_tasks(Arc::new(intake.clone())) => match never {},
        never = check_new_versions(&config, participant.watch_consortium()) => match never {},
        never = approvals.follow_files(participant.host.clone(), |it| gateway.set_approvals(it)) => match never {},
        unsupported = participant.wait_for_unsupported_version() => return Err(unsupported.into()),
        never = participant.report_release(|| intake.find_oldest_release()) => match never {},
        never = serve_collectors => match never {},
        never = participant.follow_changes() => match never {},
        served = serve_api(http_listener, views.clone(), monitoring, token) => served.map(|()| Termination::Stop)?,
        never = gateway.renew_heap_reserve() => match never {},
        never = gateway.monitor_health(&intake) => match never {},
        never = gateway.check_collector_list(&intake) => match never {},
        never = intake.save_collectors_continuously() => match never {},
        never = intake.save_window_periodically() => match never {},
        never = intake.save_address_spaces_continuously() => match never {},
        never = intake.detect_until_synchronized(gateway.clock.wait_until_synchronized()) => match never {},
        never = gateway.save_count_baselines_periodically() => match never {},
        never = &mut view_tasks => match never {},
        never = notify_watchdog(&views.blocklist) => match never {},
        never = follow_reloads(reload_signal, &views, collector.as_ref()) => match never {},
    };
    let prepare_outputs = async {
        stop_tasks(view_tasks).await;
        match termination {
            Termination::Restart => views.prepare_restart().await,
            _ => views.prepare_exit().await,
        }
    };
    // The supervisor may kill the process before slow outputs have been updated.
    let save_state = async {
        if let Err(error) = gateway.retry_outbox_changes().await {
            tracing::error!(%error, "the receipts that are in memory only are lost");
        }
        if let Some(collector) = collector {
            collector.stop_listeners().await;
        }
        intake.save_final_window().await;
        gateway.save_count_baselines().await;
        tracing::info!("the gateway has stopped counting flows");
    };
    if let (Err(error), ()) = tokio::join!(prepare_outputs, save_state) {
        tracing::error!("the outputs cannot keep their entries through a restart: {error:#}");
        termination = Termination::Stop;
    }
    Ok(termination)
}

/// Dropping `tasks` ends them at once, and then waits for their blocking jobs.
async fn stop_tasks(tasks: impl Send + 'static) {
    let (sender, receiver) = tokio::sync::oneshot::channel::<()>();
    std::thread::spawn(move || drop((tasks, sender)));
    if tokio::time::timeout(EXIT_JOB_TIMEOUT, receiver).await.is_err() {
        tracing::warn!("an output or the store has not answered within {EXIT_JOB_TIMEOUT:?}");
    }
}

/// Reloads at each SIGHUP, and gives the settings of every reload to the embedded `collector`.
async fn follow_reloads(
    mut signal: ReloadSignal,
    views: &Arc<MaterializedViews>,
    collector: Option<&Collector>,
) -> Infallible {
    let mut settings = views.watch_collector_settings();
    loop {
        if let Some((collector, settings)) = collector.zip(settings.borrow_and_update().clone()) {
            collector.replace_settings(settings);
        }
        tokio::select! {
            () = signal.wait_for_request() => drop(views.reload_config().await),
            _ = settings.changed() => {}
        }
    }
}

/// Starts the listeners from a compute thread, whose priority they inherit. With a higher one,
/// enough flow records would starve the sketch.
pub async fn start_embedded_collector(
    settings: CollectorSettings,
    host: Arc<dyn Host>,
    intake: Intake,
) -> anyhow::Result<Collector> {
    let (io_runtime, listener_host) = (Handle::current(), host.clone());
    let start = move || {
        let _context = io_runtime.enter();
        Collector::start_listeners(&settings, listener_host, Arc::new(intake.clone()))
            .inspect(|collector| intake.expect_listeners(collector.get_addresses()))
    };
    host.run_compute(start).await
}

/// Asks the groups for newer versions if no known one allows `config`. After the loss of its data
/// directory, a gateway knows only the versions of its installed file.
async fn fetch_required_versions(config: &GatewayConfig, participant: &Participant) {
    let is_allowed = |consortium: &Arc<Consortium>| {
        let epoch = consortium.get_epoch_at(sodalis_host::get_unix_millis());
        config.check_seal_deadlines(consortium, epoch).is_ok()
            && config.blocklist.check_member_bands_at(consortium, epoch).is_ok()
    };
    let (history, mut changes) = (participant.get_history(), participant.watch_consortium());
    if is_allowed(&changes.borrow()) {
        return;
    }
    tracing::warn!("no known configuration version allows the settings; asking the groups");
    let client = participant.create_client();
    tokio::select! {
        never = poll_versions(&client, &history, sodalis_host::get_unix_millis, None) => match never {},
        _ = tokio::time::timeout(VERSION_TIMEOUT, changes.wait_for(is_allowed)) => {}
    }
}

async fn check_config(config: &GatewayConfig, participant: &Participant) -> anyhow::Result<()> {
    let history = participant.watch_consortium().borrow().clone();
    // The parts of the gateway log its warnings.
    config.check_settings(&history, history.get_epoch_at(sodalis_host::get_unix_millis()))?;
    log_missed_deadlines(config, &history)?;
    config.check_responsive_outputs(&participant.host, OUTPUT_CHECK_TIMEOUT).await
}

fn log_missed_deadlines(config: &GatewayConfig, consortium: &Consortium) -> anyhow::Result<()> {
    let epoch = consortium.get_epoch_at(sodalis_host::get_unix_millis());
    for error in config.check_seal_deadlines(consortium, epoch)? {
        tracing::error!("uploads will be refused: {error}");
    }
    Ok(())
}

/// Logs each new configuration version whose seal deadline the gateway cannot meet.
async fn check_new_versions(
    config: &GatewayConfig,
    mut consortium: watch::Receiver<Arc<Consortium>>,
) -> Infallible {
    while consortium.changed().await.is_ok() {
        if let Err(error) = log_missed_deadlines(config, &consortium.borrow()) {
            tracing::error!("uploads will be refused: {error}");
        }
    }
    std::future::pending().await
}
