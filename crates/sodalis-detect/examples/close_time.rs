//! Measures the CPU time of the detector's steps on the generator's traffic, at its largest member.
//!
//! `cargo run --release -p sodalis-detect --example close_time SCENARIO RECORDS_PER_SECOND EPOCHS`

#[path = "../tests/detection/traffic.rs"]
mod traffic;

use std::io;
use std::net::{Ipv4Addr, SocketAddr};
use std::time::Duration;

use sodalis_detect::MemberSettings;
use sodalis_flow::{Decoder, ExporterPolicy, FlowRecord};
use sodalis_generator::{
    AddressPlan, DatagramSink, Feed, Format, Generator, LogicalClock, Traffic, TrafficParameters,
};
use sodalis_sketch::Parallelism;
use traffic::*;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const EPOCH_MS: u64 = 1000 * EPOCH_SECONDS as u64;
/// The times in an epoch at which a gateway finishes the last close, and prepares the next twice.
const STEP_TIMES_MS: [u64; 3] = [1000, EPOCH_MS - EPOCH_MS / 8, EPOCH_MS - EPOCH_MS / 40];

struct Collector<'a> {
    member: &'a mut Member,
    decoder: Decoder,
    records: Vec<FlowRecord>,
    /// Counting, merging, and each of [`STEP_TIMES_MS`].
    cpu_times: [Duration; 5],
    step_count: usize,
}

impl DatagramSink for Collector<'_> {
    fn write_batch(&mut self, batch: &[u8], datagram_bytes: usize, unix_ms: u64) -> io::Result<()> {
        let Self { member, decoder, records, cpu_times, step_count } = self;
        let exporter = SocketAddr::from((Ipv4Addr::LOCALHOST, 50_000));
        records.clear();
        for datagram in batch.chunks(datagram_bytes) {
            decoder
                .decode_datagram(exporter, unix_ms, datagram, records)
                .map_err(io::Error::other)?;
        }
        measure_cpu_time(&mut cpu_times[0], || member.counter.add_records(records));
        if member.counter.get_byte_count() > 1 << 16 {
            measure_cpu_time(&mut cpu_times[1], || {
                member.detector.add_counts(&member.counter.take_counts())
            });
        }
        if STEP_TIMES_MS.get(*step_count).is_some_and(|&time_ms| unix_ms % EPOCH_MS >= time_ms) {
            measure_cpu_time(&mut cpu_times[2 + *step_count], || match step_count {
                0 => member.detector.finish_close(),
                _ => member.prepare_close(),
            });
            *step_count += 1;
        }
        Ok(())
    }
}

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let get_argument =
        |index| std::env::args().nth(index).ok_or("SCENARIO RECORDS_PER_SECOND EPOCHS");
    let plan = AddressPlan::new(0);
    let (address_space, unused_space) = (plan.get_address_space(), plan.get_unused_space());
    let mut member = Member::new(
        &Default::default(),
        &MemberSettings { address_space, unused_space, ..Default::default() },
    );
    member.detector.set_parallelism(Parallelism::new(2));
    let traffic = Traffic::new(TrafficParameters {
        seed: 1,
        scenario: get_argument(1)?.parse()?,
        member_count: 40,
        epoch_seconds: EPOCH_SECONDS,
        first_epoch: member.epoch.0 + 1,
        records_per_second: get_argument(2)?.parse()?,
        formats: vec![Format::Ipfix],
        is_stateless: false,
    })?;
    for _ in 0..get_argument(3)?.parse()? {
        let (epoch, decoder) = (member.epoch.0 + 1, Decoder::new(ExporterPolicy::default()));
        let collector = Collector {
            member: &mut member,
            decoder,
            records: Vec::new(),
            cpu_times: Default::default(),
            step_count: 0,
        };
        let feed = Feed { member_index: 0, collector_index: 0, collector_count: 1 };
        let mut generator = Generator::new(&traffic, feed, collector);
        let record_count =
            generator.export_epoch(epoch, &mut LogicalClock)?.statistics.record_count;
        let [count, merge, finish, first, second] = generator.into_sink().cpu_times;
        let mut close = Duration::ZERO;
        member.detector.add_counts(&member.counter.take_counts());
        measure_cpu_time(&mut close, || member.run_epoch([]));
        let total = count + merge + finish + first + second + close;
        println!(
            "count {count:.1?}, merge {merge:.1?}, after the last close {finish:.0?}, preparations \
             {first:.0?} and {second:.0?}, close {close:.0?}: {:.1} ns/record",
            total.as_nanos() as f64 / record_count as f64,
        );
    }
    Ok(())
}
