//! Measures whether traffic, or a write of the scan window, shifts the start of a gateway's upload.
//!
//! A gateway with its embedded collector runs on the process's CPUs, against mock groups. Outbreak
//! traffic is on and off in alternate blocks of epochs, and the window is saved in alternate epochs.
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
use sodalis_collector::intake::{Intake, IntakeParameters};
use sodalis_collector::{Collector, CollectorSettings};
use sodalis_detect::MemberSettings;
use sodalis_gateway::{Gateway, GatewayParameters, create_gateway_runtime};
use sodalis_generator::{
    AddressPlan, Feed, Format, Generator, Scenario, SystemClock, Traffic, TrafficParameters,
    UdpSink,
};
use sodalis_host::{SystemHost, get_unix_millis, start_compute_threads};
use sodalis_net::{CallError, Client, Message, Peer, Request, Router, Transport};
use sodalis_protocol::Party;
use sodalis_protocol::member_api::{GetGroupStatus, GroupStatus, Submit, SubmitResponse};
use sodalis_protocol::rpc::{Rpc, decode_value, encode_value};
use sodalis_protocol::testing::TestConsortium;
use tokio::sync::watch;

/// The allocator of `sodalis`.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Epochs last one second, so this precedes the save in the middle of the next one.
const UPLOAD_OFFSET_MS: u64 = 250;
const BLOCK_EPOCH_COUNT: u64 = 10;
/// Longer delays count as this in the mean, so that a few stalls of the host do not dominate it.
const MAX_DELAY_MILLIS: f64 = 5.0;

#[derive(Parser)]
struct Arguments {
    /// Epochs of one second.
    #[arg(long, default_value_t = 600)]
    epochs: u64,
    #[arg(long, default_value_t = 2_000_000)]
    records_per_second: u64,
    /// The CPU of the thread that sends the traffic.
    #[arg(long, default_value_t = 2)]
    generator_cpu: usize,
}

/// Reports the wall clock, and records the delay of each epoch's first upload in milliseconds.
#[derive(Default)]
struct MockGroups(Mutex<BTreeMap<u64, f64>>);

#[async_trait::async_trait]
impl Transport for MockGroups {
    async fn send_request(
        &self,
        _: &Peer,
        Request { method, message: request, .. }: Request,
    ) -> Result<Message, CallError> {
        let now = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
        let body = if method == GetGroupStatus::METHOD {
            encode_value(&GroupStatus {
                unix_millis: now.as_millis() as u64,
                roster: Default::default(),
                leader: None,
                head: Default::default(),
                configuration_version: 1,
                epoch_to_announce: None,
                is_overloaded: false,
            })
        } else if method == Submit::METHOD {
            let Submit { header } =
                decode_value(&request.body).map_err(CallError::from_invalid_request)?;
            let since_close = now.saturating_sub(Duration::from_secs(header.epoch.0 + 1));
            let delay_millis = since_close.as_secs_f64() * 1e3 - UPLOAD_OFFSET_MS as f64;
            self.0.lock().entry(header.epoch.0).or_insert(delay_millis);
            encode_value(&SubmitResponse::Expired)
        } else {
            std::future::pending().await
        };
        Ok(Message { body: body.into(), attachments: Vec::new() })
    }
}

fn has_traffic(epoch: u64) -> bool {
    (epoch / BLOCK_EPOCH_COUNT).is_multiple_of(2)
}

fn has_save(epoch: u64) -> bool {
    epoch.is_multiple_of(2)
}

fn main() -> anyhow::Result<()> {
    create_gateway_runtime()?.block_on(measure_uploads(Arguments::parse()))
}

async fn measure_uploads(arguments: Arguments) -> anyhow::Result<()> {
    start_compute_threads(19)?;
    let (directory, groups) = (tempfile::tempdir()?, Arc::new(MockGroups::default()));
    let (intake, collector) = start_gateway(directory.path(), groups.clone()).await?;
    let first_epoch = get_unix_millis() / 1000 + 2;
    let epochs = first_epoch..first_epoch + arguments.epochs;
    let address = collector.get_addresses()[0];
    let sender = std::thread::spawn(move || send_traffic(&arguments, first_epoch, address));
    let mut save_millis = Vec::new();
    for epoch in epochs.filter(|&epoch| has_save(epoch)) {
        let start_millis = epoch * 1000 + 500;
        let delay = Duration::from_millis(start_millis.saturating_sub(get_unix_millis()));
        tokio::time::sleep(delay).await;
        intake.save_window().await;
        save_millis.push(get_unix_millis().saturating_sub(start_millis));
    }
    sender.join().expect("the sender panicked")?;

    save_millis.sort_unstable();
    let file_bytes = directory.path().join("scan-window-v1").metadata()?.len();
    println!("window: {file_bytes} bytes, median save {} ms", save_millis[save_millis.len() / 2]);
    print_delays(&groups.0.lock());
    Ok(())
}

async fn start_gateway(
    directory: &std::path::Path,
    groups: Arc<MockGroups>,
) -> anyhow::Result<(Intake, Collector)> {
    let keys = TestConsortium::with_changes(5, |configuration| {
        configuration.layout = Default::default();
        configuration.timing.epoch_seconds = 1;
        configuration.timing.upload_offset_ms = UPLOAD_OFFSET_MS;
    });
    let (host, consortium) =
        (SystemHost::open_directory(directory)?, watch::channel(keys.consortium).1);
    let member = TestConsortium::get_member_name(0);
    let party = Party::Member(member.clone());
    let parameters = GatewayParameters {
        host: host.clone(),
        client: Client::new(groups),
        member,
        keyring: watch::channel(TestConsortium::get_keyring(&party)).1,
        consortium: consortium.clone(),
        settings: Default::default(),
        retention: Duration::from_secs(3600),
    };
    let gateway = Gateway::open_with_parameters(parameters, &mut Registry::default()).await?;
    let (addresses, clock) = (AddressPlan::new(0), gateway.get_clock().clone());
    let parameters = IntakeParameters {
        host: host.clone(),
        consortium,
        member: MemberSettings {
            address_space: addresses.get_address_space(),
            unused_space: addresses.get_unused_space(),
            ..MemberSettings::default()
        },
        clock: Arc::new(move || clock.get_unix_millis()),
    };
    let intake = Intake::start_with_parameters(parameters, &mut Router::new(party))?;
    let settings = CollectorSettings { listen: vec!["127.0.0.1:0".parse()?], ..Default::default() };
    let collector = Collector::start_listeners(&settings, host, Arc::new(intake.clone()))?;
    tokio::spawn(gateway.run_tasks(Arc::new(intake.clone())));
    Ok((intake, collector))
}

fn send_traffic(
    arguments: &Arguments,
    first_epoch: u64,
    address: SocketAddr,
) -> anyhow::Result<()> {
    let mut cpus = CpuSet::new();
    cpus.set(arguments.generator_cpu)?;
    sched_setaffinity(Pid::from_raw(0), &cpus)?;
    let traffic = Traffic::new(TrafficParameters {
        seed: 1,
        scenario: Scenario::Outbreak,
        member_count: 1,
        epoch_seconds: 1,
        first_epoch,
        records_per_second: arguments.records_per_second,
        formats: vec![Format::Ipfix],
        is_stateless: false,
    })?;
    let feed = Feed { member_index: 0, collector_index: 0, collector_count: 1 };
    let mut generator = Generator::new(&traffic, feed, UdpSink::open_socket(address)?);
    for epoch in (first_epoch..first_epoch + arguments.epochs).filter(|&epoch| has_traffic(epoch)) {
        // A generator that is behind would send into a block without traffic.
        if get_unix_millis() < epoch * 1000 + 500 {
            generator.export_epoch(epoch, &mut SystemClock)?;
        }
    }
    Ok(())
}

fn print_delays(delays: &BTreeMap<u64, f64>) {
    println!("traffic save  count  mean_ms standard_error  p10_ms  p50_ms  p90_ms  p99_ms");
    for (traffic, save) in [(false, false), (false, true), (true, false), (true, true)] {
        let is_selected = |epoch: u64| {
            // The first and the last upload of a block see both conditions.
            (1..BLOCK_EPOCH_COUNT - 1).contains(&(epoch % BLOCK_EPOCH_COUNT))
                && (has_traffic(epoch), has_save(epoch)) == (traffic, save)
        };
        let selected = delays.iter().filter(|&(&epoch, _)| is_selected(epoch));
        let mut values: Vec<_> = selected.map(|(_, &delay)| delay).collect();
        values.sort_by(f64::total_cmp);
        let count = values.len() as f64;
        let clipped = || values.iter().map(|value| value.min(MAX_DELAY_MILLIS));
        let mean = clipped().sum::<f64>() / count;
        let error = clipped().map(|value| (value - mean).powi(2)).sum::<f64>().sqrt() / count;
        let [p10, p50, p90, p99] = [0.1, 0.5, 0.9, 0.99]
            .map(|rank| values.get((rank * count) as usize).copied().unwrap_or(f64::NAN));
        println!(
            "{traffic:<7} {save:<5} {count:>5} {mean:>8.3} {error:>14.3} {p10:>7.3} {p50:>7.3} \
             {p90:>7.3} {p99:>7.3}"
        );
    }
}
