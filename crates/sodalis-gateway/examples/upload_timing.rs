//! Measures when a gateway's shards are ready, and whether traffic shifts its uploads.
//!
//! A gateway with its embedded collector runs on the process's CPUs, against mock groups. Traffic
//! is on and off in alternate blocks of epochs.
//!
//! `taskset -c 0,1 cargo run --release -p sodalis-gateway --example upload_timing -- --help`

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use clap::Parser;
use nix::sched::{CpuSet, sched_setaffinity};
use nix::unistd::Pid;
use parking_lot::Mutex;
use prometheus_client::registry::Registry;
use sodalis_collector::{Collector, CollectorSettings};
use sodalis_detect::MemberSettings;
use sodalis_gateway::{
    DEFAULT_COMPUTE_NICENESS, Gateway, GatewayParameters, create_gateway_runtime,
    start_embedded_collector,
};
use sodalis_generator::{
    AddressPlan, Feed, Format, Generator, Scenario, SystemClock, Traffic, TrafficParameters,
    UdpSink,
};
use sodalis_host::{SystemHost, get_unix_millis, start_compute_threads};
use sodalis_intake::{Intake, IntakeParameters};
use sodalis_net::{CallError, Client, Message, Peer, Request, Router, Transport};
use sodalis_protocol::member_api::{
    GetGroupStatus, GroupStatus, Submit, SubmitResponse, UploadShards,
};
use sodalis_protocol::rpc::{Rpc, decode_message, encode_message};
use sodalis_protocol::testing::{TestConsortium, create_roster};
use sodalis_protocol::{Digest, Party};
use tokio::sync::watch;
use tracing::field::{Field, Visit};
use tracing_subscriber::layer::{Context, Layer, SubscriberExt};

/// The allocator of `sodalis`.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Later requests are not from the regular slots of the default schedule.
const MAX_SLOT_MILLIS: f64 = 400.0;
/// Larger deviations from the median count as this in a mean, so that stalls do not dominate it.
const MAX_DEVIATION_MILLIS: f64 = 5.0;

#[derive(Clone, Copy, Parser)]
struct Arguments {
    #[arg(long, default_value_t = 600)]
    epochs: u64,
    #[arg(long, default_value_t = 1)]
    epoch_seconds: u64,
    /// The length of a block. With the value of --epochs, the traffic is always on.
    #[arg(long, default_value_t = 10)]
    block_epochs: u64,
    #[arg(long, default_value = "outbreak")]
    scenario: Scenario,
    #[arg(long, default_value_t = 2_000_000)]
    records_per_second: u64,
    #[arg(long, default_value_t = DEFAULT_COMPUTE_NICENESS)]
    compute_niceness: u8,
    /// The CPU of the thread that sends the traffic.
    #[arg(long, default_value_t = 2)]
    generator_cpu: usize,
}

/// Times are in milliseconds after a close.
struct Recorder {
    arguments: Arguments,
    first_epoch: u64,
    /// By epoch, when each request with shares had been processed.
    upload_millis: Mutex<BTreeMap<u64, Vec<f64>>>,
    /// By slot index and epoch, when the shard was first ready.
    ready_millis: Mutex<BTreeMap<u64, BTreeMap<u64, f64>>>,
}

impl Recorder {
    /// Returns the epoch that closed last, and the time since.
    fn get_time_since_close(&self) -> (u64, f64) {
        let now = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
        let epoch = now.as_secs() / self.arguments.epoch_seconds;
        let close = Duration::from_secs(epoch * self.arguments.epoch_seconds);
        (epoch - 1, (now - close).as_secs_f64() * 1e3)
    }

    fn has_traffic(&self, epoch: u64) -> bool {
        let index = epoch.checked_sub(self.first_epoch);
        index.is_some_and(|index| (index / self.arguments.block_epochs).is_multiple_of(2))
    }
}

/// Records the gateway's trace events that have a `slot_index`.
struct ReadinessLayer(Arc<Recorder>);

impl<S: tracing::Subscriber> Layer<S> for ReadinessLayer {
    fn on_event(&self, event: &tracing::Event<'_>, _: Context<'_, S>) {
        event.record(&mut &*self.0);
    }
}

impl Visit for &Recorder {
    fn record_u64(&mut self, field: &Field, slot_index: u64) {
        let (epoch, millis) = self.get_time_since_close();
        if field.name() == "slot_index" && self.has_traffic(epoch) {
            self.ready_millis.lock().entry(slot_index).or_default().entry(epoch).or_insert(millis);
        }
    }

    fn record_debug(&mut self, _: &Field, _: &dyn std::fmt::Debug) {}
}

/// The mock groups, which report the wall clock.
#[async_trait::async_trait]
impl Transport for Recorder {
    async fn send_request(
        &self,
        _: &Peer,
        Request { method, message: request, .. }: Request,
    ) -> Result<Message, CallError> {
        let now = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
        if method == UploadShards::METHOD {
            // Stands in for the CPU time of encrypting and sending the shares.
            for blob in &request.attachments {
                std::hint::black_box(Digest::hash_bytes("upload timing", blob));
            }
            if let (epoch, millis @ ..MAX_SLOT_MILLIS) = self.get_time_since_close() {
                self.upload_millis.lock().entry(epoch).or_default().push(millis);
            }
        }
        let body = if method == GetGroupStatus::METHOD {
            encode_message(&GroupStatus {
                unix_millis: now.as_millis() as u64,
                error_millis: [0; 2],
                is_time_confirmed: true,
                roster: create_roster(1, &[]),
                leader: None,
                head: Default::default(),
                configuration_version: 1,
                liveness: Default::default(),
                silent_groups: Default::default(),
                is_fenced: false,
                overload_allowance_millis: 0,
                epoch_to_announce: None,
            })
        } else if method == UploadShards::METHOD {
            let UploadShards { shards, .. } = decode_message(&request.body).unwrap();
            encode_message(&vec![create_roster(1, &[]).nodes[0].name.clone(); shards.len()])
        } else if method == Submit::METHOD {
            encode_message(&SubmitResponse::Expired)
        } else {
            std::future::pending().await
        };
        Ok(Message { body: body.into(), attachments: Vec::new() })
    }
}

fn main() -> anyhow::Result<()> {
    create_gateway_runtime()?.block_on(measure_uploads(Arguments::parse()))
}

async fn measure_uploads(arguments: Arguments) -> anyhow::Result<()> {
    start_compute_threads(arguments.compute_niceness)?;
    let first_epoch = (get_unix_millis() / 1000 + 1) / arguments.epoch_seconds + 1;
    let (upload_millis, ready_millis) = Default::default();
    let recorder = Arc::new(Recorder { arguments, first_epoch, upload_millis, ready_millis });
    let subscriber = tracing_subscriber::registry().with(ReadinessLayer(recorder.clone()));
    tracing::subscriber::set_global_default(subscriber)?;
    let directory = tempfile::tempdir()?;
    let (intake, collector) = start_gateway(directory.path(), recorder.clone()).await?;
    let (address, sender_recorder) = (collector.get_addresses()[0], recorder.clone());
    let sender = std::thread::spawn(move || send_traffic(&sender_recorder, address));
    let end_millis = ((first_epoch + arguments.epochs) * arguments.epoch_seconds + 1) * 1000;
    let duration = Duration::from_millis(end_millis.saturating_sub(get_unix_millis()));
    let _ = tokio::time::timeout(duration, intake.save_window_periodically()).await;
    sender.join().expect("the sender panicked")?;

    let listener = &intake.get_status().collectors[0].health.listeners[0];
    let record_count: u64 = listener.exporters.iter().map(|e| e.counters.records).sum();
    println!("records: {record_count}, dropped datagrams: {}", listener.kernel_drops.unwrap_or(0));
    println!("{:<28} count mean_ms error_ms  p50_ms  p90_ms  max_ms", "after the close");
    for (slot_index, epochs) in &*recorder.ready_millis.lock() {
        print_distribution(
            &format!("shard {slot_index} ready"),
            epochs.values().copied().collect(),
        );
    }
    for (has_traffic, label) in [(false, "mean upload, idle"), (true, "mean upload, traffic")] {
        let uploads = recorder.upload_millis.lock();
        let selected =
            uploads.iter().filter(|(epoch, _)| recorder.has_traffic(**epoch) == has_traffic);
        let means = selected.map(|(_, millis)| millis.iter().sum::<f64>() / millis.len() as f64);
        print_distribution(label, means.collect());
    }
    Ok(())
}

async fn start_gateway(
    directory: &std::path::Path,
    recorder: Arc<Recorder>,
) -> anyhow::Result<(Intake, Collector)> {
    let keys = TestConsortium::with_changes(5, |configuration| {
        configuration.layout = Default::default();
        configuration.first_epoch = Default::default();
        configuration.timing.epoch_seconds = recorder.arguments.epoch_seconds;
    });
    let (host, consortium) =
        (SystemHost::open_directory(directory)?, watch::Sender::new(keys.consortium));
    let member = TestConsortium::get_member_name(0);
    let party = Party::Member(member.clone());
    let parameters = GatewayParameters {
        host: host.clone(),
        client: Client::new(recorder),
        member,
        keyring: watch::channel(TestConsortium::get_keyring(&party)).1,
        consortium: consortium.clone(),
        settings: Default::default(),
        retention: Duration::from_secs(3600),
    };
    let gateway = Gateway::open_with_parameters(parameters, &mut Registry::default()).await?;
    let addresses = AddressPlan::new(0);
    let parameters = IntakeParameters {
        host: host.clone(),
        consortium: consortium.subscribe(),
        member: MemberSettings {
            address_space: addresses.get_address_space(),
            unused_space: addresses.get_unused_space(),
            ..MemberSettings::default()
        },
        clock: gateway.create_intake_clock(),
    };
    let intake = Intake::start_with_parameters(parameters, &mut Router::new(party))?;
    let settings = CollectorSettings { listen: vec!["127.0.0.1:0".parse()?], ..Default::default() };
    let collector = start_embedded_collector(settings, host, intake.clone()).await?;
    tokio::spawn(gateway.run_tasks(Arc::new(intake.clone())));
    Ok((intake, collector))
}

fn send_traffic(recorder: &Recorder, address: SocketAddr) -> anyhow::Result<()> {
    let Recorder { arguments, first_epoch, .. } = *recorder;
    let mut cpus = CpuSet::new();
    cpus.set(arguments.generator_cpu)?;
    sched_setaffinity(Pid::from_raw(0), &cpus)?;
    let traffic = Traffic::new(TrafficParameters {
        seed: 1,
        scenario: arguments.scenario,
        member_count: 1,
        epoch_seconds: arguments.epoch_seconds.try_into()?,
        first_epoch,
        records_per_second: arguments.records_per_second,
        formats: vec![Format::Ipfix],
        is_stateless: false,
    })?;
    let feed = Feed { member_index: 0, collector_index: 0, collector_count: 1 };
    let mut generator = Generator::new(&traffic, feed, UdpSink::open_socket(address)?);
    for epoch in
        (first_epoch..first_epoch + arguments.epochs).filter(|&epoch| recorder.has_traffic(epoch))
    {
        // A generator that is behind would send into a block without traffic.
        if get_unix_millis() < (epoch * 1000 + 500) * arguments.epoch_seconds {
            generator.export_epoch(epoch, &mut SystemClock)?;
        }
    }
    Ok(())
}

fn print_distribution(label: &str, mut values: Vec<f64>) {
    values.sort_by(f64::total_cmp);
    let Some(max) = values.last() else { return };
    let count = values.len() as f64;
    let [p50, p90] = [0.5, 0.9].map(|rank| values[(rank * count) as usize]);
    let clipped =
        values.iter().map(|v| v.clamp(p50 - MAX_DEVIATION_MILLIS, p50 + MAX_DEVIATION_MILLIS));
    let mean = clipped.clone().sum::<f64>() / count;
    let error = clipped.map(|value| (value - mean).powi(2)).sum::<f64>().sqrt() / count;
    println!("{label:<28} {count:>5} {mean:>7.2} {error:>8.2} {p50:>7.2} {p90:>7.2} {max:>7.2}");
}
