//! Measures the collector over loopback UDP, beside nfcapd if it is installed.
//!
//! `cargo run --release -p sodalis-collector --example collector_benchmark -- --help`

#[path = "../../../sodalis/src/allocator.rs"]
#[expect(dead_code, reason = "only a node prefaults its heap")]
mod allocator;
mod receiver;
mod server;

use std::net::SocketAddr;
use std::thread;
use std::time::{Duration, SystemTime};

use clap::Parser;
use sodalis_generator::{
    DatagramSink, ExportStatistics, Feed, Format, Generator, Scenario, SystemClock, Traffic,
    TrafficParameters, UdpSink,
};

use crate::receiver::{Receiver, ReceiverKind};

const EPOCH_SECONDS: u32 = 10;

#[derive(Parser)]
struct Arguments {
    #[arg(long, value_delimiter = ',', default_value = "ipfix,netflow9,netflow5,sflow")]
    formats: Vec<Format>,
    #[arg(long, value_delimiter = ',', default_value = "typical,spoofed-flood")]
    scenarios: Vec<Scenario>,
    #[arg(long, value_delimiter = ',', default_value = "sodalis,nfcapd,socket")]
    receivers: Vec<ReceiverKind>,
    #[arg(long, default_value_t = 5_000_000)]
    records_per_second: u64,
    /// Epochs of 10 s in each run.
    #[arg(long, default_value_t = 2)]
    epochs: u64,
    /// Runs of each receiver, which alternate.
    #[arg(long, default_value_t = 3)]
    repeats: u32,
    /// Exporters, each of which has a sending thread.
    #[arg(long, default_value_t = 3)]
    exporters: usize,
    /// Send 44 datagrams in each call, which the receiver's kernel can then deliver together.
    #[arg(long)]
    segmentation_offload: bool,
    /// The CPUs to which the receiver is confined.
    #[arg(long, value_delimiter = ',', default_value = "0,1")]
    cpus: Vec<usize>,
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// Run as the measured process.
    #[arg(long, hide = true)]
    serve: Option<ReceiverKind>,
}

/// A socket, and whether it sends a batch in one call.
struct Sender(UdpSink, bool);

impl DatagramSink for Sender {
    fn write_batch(
        &mut self,
        batch: &[u8],
        datagram_bytes: usize,
        millis: u64,
    ) -> std::io::Result<()> {
        let mut calls = batch.chunks(if self.1 { batch.len() } else { datagram_bytes });
        calls.try_for_each(|bytes| self.0.write_batch(bytes, datagram_bytes, millis))
    }
}

fn main() -> anyhow::Result<()> {
    let arguments = Arguments::parse();
    if let Some(kind) = arguments.serve {
        return server::serve_until_end_of_input(kind);
    }
    println!(
        "scenario      format   receiver sent_M/s lost_%  M/cpu_s listener_M/cpu_s peak_MiB close_ms"
    );
    for &scenario in &arguments.scenarios {
        for &format in &arguments.formats {
            for _ in 0..arguments.repeats {
                for &kind in &arguments.receivers {
                    measure_run(&arguments, scenario, format, kind)?;
                }
            }
        }
    }
    Ok(())
}

fn measure_run(
    arguments: &Arguments,
    scenario: Scenario,
    format: Format,
    kind: ReceiverKind,
) -> anyhow::Result<()> {
    let Some(receiver) = Receiver::start_receiving(kind, format, &arguments.cpus)? else {
        eprintln!("skipped {kind}: it is not installed");
        return Ok(());
    };
    let start_seconds = (SystemTime::UNIX_EPOCH.elapsed()? + Duration::from_secs(1)).as_secs();
    let traffic = Traffic::new(TrafficParameters {
        seed: arguments.seed,
        scenario,
        member_count: 1,
        epoch_seconds: EPOCH_SECONDS,
        first_epoch: start_seconds / u64::from(EPOCH_SECONDS) + 1,
        records_per_second: arguments.records_per_second,
        formats: vec![format],
        is_stateless: false,
    })?;
    let sent = send_traffic(arguments, &traffic, receiver.address)?;
    // Includes the close of the last epoch.
    thread::sleep(Duration::from_secs(2));
    let usage = receiver.stop_receiving(sent)?;

    let duration_seconds = (arguments.epochs * u64::from(EPOCH_SECONDS)) as f64;
    let (sent_count, received_count) = (sent.record_count as f64, usage.record_count as f64);
    let format_rate = |cpu_seconds: f64| format!("{:.1}", received_count / cpu_seconds / 1e6);
    println!(
        "{scenario:<13} {format:<8} {kind:<8} {:>8.2} {:>6.3} {:>8} {:>16} {:>8} {:>8}",
        sent_count / duration_seconds / 1e6,
        100.0 * (1.0 - received_count / sent_count),
        format_rate(usage.cpu_seconds),
        usage.listener_cpu_seconds.map_or("-".into(), format_rate),
        usage.peak_kib / 1024,
        usage.max_close_millis.map_or("-".into(), |millis| millis.to_string()),
    );
    Ok(())
}

fn send_traffic(
    arguments: &Arguments,
    traffic: &Traffic,
    address: SocketAddr,
) -> std::io::Result<ExportStatistics> {
    let first_epoch = traffic.get_parameters().first_epoch;
    let send_feed = |collector_index| -> std::io::Result<ExportStatistics> {
        let feed = Feed { member_index: 0, collector_index, collector_count: arguments.exporters };
        let sink = Sender(UdpSink::open_socket(address)?, arguments.segmentation_offload);
        let mut generator = Generator::new(traffic, feed, sink);
        (first_epoch..first_epoch + arguments.epochs)
            .map(|epoch| Ok(generator.export_epoch(epoch, &mut SystemClock)?.statistics))
            .sum()
    };
    thread::scope(|scope| {
        let senders: Vec<_> =
            (0..arguments.exporters).map(|index| scope.spawn(move || send_feed(index))).collect();
        senders.into_iter().map(|sender| sender.join().expect("a sender panicked")).sum()
    })
}
