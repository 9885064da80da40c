//! Measures the CPU time of the detector's steps on the generator's traffic, at its largest member.
//!
//! `cargo run --release -p sodalis-detect --example close_time SCENARIO RECORDS_PER_SECOND EPOCHS [shuffled]`
//!
//! The generator sends a source's probes together, and none after 60% of the epoch. With `shuffled`,
//! each record arrives at a random time, so that sources change until the close.

#[path = "../tests/detection/traffic.rs"]
mod traffic;

use std::io;
use std::net::{Ipv4Addr, SocketAddr};
use std::time::Duration;

use rand::SeedableRng;
use rand::seq::SliceRandom;
use sodalis_detect::{MemberSettings, PREPARATIONS};
use sodalis_flow::{Decoder, ExporterPolicy, FlowRecord};
use sodalis_generator::{
    AddressPlan, DatagramSink, Feed, Format, Generator, LogicalClock, Traffic, TrafficParameters,
};
use sodalis_sketch::{Level, Parallelism};
use traffic::*;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const EPOCH_MS: u64 = 1000 * EPOCH_SECONDS as u64;
const MERGE_STEP_MS: u64 = 5;
/// When a gateway finishes the last close.
const FINISH_MS: u64 = 1000;

struct Collector<'a> {
    member: &'a mut Member,
    decoder: Decoder,
    records: Vec<FlowRecord>,
    is_shuffled: bool,
    /// Counting and merging.
    cpu_times: [Duration; 2],
    /// Finishing the last close, and each preparation.
    step_times: Vec<Duration>,
}

impl DatagramSink for Collector<'_> {
    fn write_batch(&mut self, batch: &[u8], datagram_bytes: usize, unix_ms: u64) -> io::Result<()> {
        let exporter = SocketAddr::from((Ipv4Addr::LOCALHOST, 50_000));
        let mut records = std::mem::take(&mut self.records);
        for datagram in batch.chunks(datagram_bytes) {
            let decoded = self.decoder.decode_datagram(exporter, unix_ms, datagram, &mut records);
            decoded.map_err(io::Error::other)?;
        }
        if !self.is_shuffled {
            self.add_records(&records, unix_ms % EPOCH_MS);
            records.clear();
        }
        self.records = records;
        Ok(())
    }
}

impl Collector<'_> {
    fn add_records(&mut self, records: &[FlowRecord], elapsed_ms: u64) {
        let Self { member, cpu_times, step_times, .. } = self;
        let (Member { detector, epoch, .. }, mut cpu_time) = (&mut **member, Duration::ZERO);
        if step_times.is_empty() && elapsed_ms >= FINISH_MS {
            measure_cpu_time(&mut cpu_time, || detector.finish_close());
            step_times.push(cpu_time);
        } else if let Some(step) = PREPARATIONS.get(step_times.len().wrapping_sub(1))
            && elapsed_ms >= EPOCH_MS - EPOCH_MS / step.lead_divisor
        {
            measure_cpu_time(&mut cpu_time, || (step.run_step)(detector, *epoch + 1));
            step_times.push(cpu_time);
        }
        measure_cpu_time(&mut cpu_times[0], || member.counter.add_records(records));
        if member.counter.get_byte_count() > 1 << 16 {
            measure_cpu_time(&mut cpu_times[1], || {
                member.detector.add_counts(&member.counter.take_counts())
            });
        }
    }

    fn add_shuffled_records(&mut self) {
        let mut records = std::mem::take(&mut self.records);
        records.shuffle(&mut SeededRng::seed_from_u64(1));
        let step_length = records.len().div_ceil((EPOCH_MS / MERGE_STEP_MS) as usize).max(1);
        for (step, records) in (0..).zip(records.chunks(step_length)) {
            self.add_records(records, step * MERGE_STEP_MS);
        }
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
            step_times: Vec::new(),
            is_shuffled: get_argument(4).is_ok_and(|it| it == "shuffled"),
        };
        let feed = Feed { member_index: 0, collector_index: 0, collector_count: 1 };
        let mut generator = Generator::new(&traffic, feed, collector);
        let record_count =
            generator.export_epoch(epoch, &mut LogicalClock)?.statistics.record_count;
        let mut collector = generator.into_sink();
        collector.add_shuffled_records();
        let Collector { cpu_times: [count, merge], step_times, .. } = collector;
        let mut close = Duration::ZERO;
        member.detector.add_counts(&member.counter.take_counts());
        let report = measure_cpu_time(&mut close, || member.run_epoch([])).report;
        let total = count + merge + step_times.iter().sum() + close;
        println!(
            "count {count:.0?}, merge {merge:.0?}, after the last close {:.0?}, preparations {:.0?}, \
             close {close:.0?}: {:.1} ns/record, {} votes for /24s",
            step_times[0],
            &step_times[1..],
            total.as_nanos() as f64 / record_count as f64,
            report.count_votes(Level::V4Slash24),
        );
    }
    Ok(())
}
