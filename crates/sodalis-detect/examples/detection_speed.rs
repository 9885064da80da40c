//! Measures the CPU time of the counter, of the merge, of the close of an epoch and of its sketch.
//!
//! `cargo run --release -p sodalis-detect --example detection_speed WORKLOAD [EPOCHS] [THREADS]`

#[path = "../tests/detection/traffic.rs"]
mod traffic;

use std::hash::{DefaultHasher, Hash, Hasher};
use std::net::{IpAddr, Ipv4Addr};
use std::num::NonZeroU32;
use std::time::{Duration, Instant};

use nix::sys::resource::{UsageWho, getrusage};
use rand::{Rng, SeedableRng};
use sodalis_flow::FlowRecord;
use sodalis_sketch::{
    Layout, LayoutParameters, Level, Parallelism, Report, Sharing, build_sketch_in_parallel,
    split_sketch,
};
use traffic::*;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const WORKLOADS: &str = "ordinary, hosting, sampled-hosting, outbreak, heavy-outbreak, spoofed, spoofed-unused, \
    spoofed-ipv6, login-syn, login-ack, login-data, bare-ack, spoofed-udp, reflection, lookups";
const BATCH_RECORD_COUNT: u64 = 1000;
const OUTBREAK_SOURCE_COUNT: u64 = 1_000_000;

/// Returns one host in each of up to 14M /24s, in a scattered order.
fn get_scanner(index: u64) -> IpAddr {
    let source = (1 << 16) + index * 2_654_435_761 % (223 << 16);
    Ipv4Addr::from_bits((source << 8) as u32 | 7).into()
}

fn create_record(workload: &str, index: u64, rng: &mut SeededRng) -> FlowRecord {
    let random_source = IpAddr::from(rng.random::<[u8; 4]>());
    let used_address = get_used_address(random_source, rng.random_range(0..128), rng.random());
    match workload {
        // 1% probes, 3% connection attempts, 6% small UDP flows and 90% bare ACKs, which come
        // from servers or from clients.
        "ordinary" | "hosting" | "sampled-hosting" => FlowRecord {
            sampling_interval: NonZeroU32::new(if workload == "sampled-hosting" { 32 } else { 1 }),
            ..match rng.random_range(0..100) {
                0 => create_probe(get_scanner(rng.random_range(0..50_000)), rng.random()),
                1..4 => create_syn(random_source, used_address, 443),
                4..10 => create_udp(random_source, used_address, (50_000, 30_000), 1, 200),
                _ => FlowRecord {
                    tcp_flags: Some(ACK),
                    src_port: Some(if workload == "ordinary" { 443 } else { 40_000 }),
                    ..create_syn(random_source, used_address, 443)
                },
            }
        },
        "outbreak" | "heavy-outbreak" => {
            let source = get_scanner(index % OUTBREAK_SOURCE_COUNT);
            let destination = get_used_address(source, rng.random_range(128..192), rng.random());
            FlowRecord { sampling_interval: None, ..create_syn(source, destination, 23) }
        }
        "spoofed" => create_syn(random_source, get_used_address(random_source, 1, 1), 80),
        "login-syn" | "login-ack" | "login-data" | "bare-ack" => FlowRecord {
            src_port: Some(rng.random_range(32_768..61_000)),
            tcp_flags: Some(match workload {
                "login-syn" => SYN,
                "login-data" => PSH | ACK,
                _ => ACK,
            }),
            sampling_interval: NonZeroU32::new(if workload == "login-data" { 1000 } else { 1 }),
            ..create_syn(random_source, used_address, if workload == "bare-ack" { 80 } else { 22 })
        },
        "spoofed-udp" => create_udp(random_source, used_address, rng.random(), 1, 500),
        "reflection" => {
            let (source, victim) =
                (get_scanner(index % 100_000), get_used_address(random_source, 1, 1));
            create_udp(source, victim, (123, rng.random()), 1, 468)
        }
        "lookups" => create_udp(random_source, used_address, (53, rng.random()), 1, 120),
        "spoofed-unused" => create_probe(random_source, rng.random()),
        "spoofed-ipv6" => {
            let source = rng.random::<u128>() >> 3 | 1 << 125;
            create_probe(std::net::Ipv6Addr::from_bits(source).into(), rng.random())
        }
        _ => panic!("WORKLOAD is {workload:?}, expected one of: {WORKLOADS}"),
    }
}

/// Returns a digest of the votes, for comparing two versions of the detector.
fn hash_votes(report: &Report) -> u64 {
    let mut hasher = DefaultHasher::new();
    for vote in Level::ALL.into_iter().flat_map(|level| report.get_votes(level)) {
        (vote.index, vote.weight, format!("{:?}", vote.attributes)).hash(&mut hasher);
    }
    hasher.finish()
}

fn main() {
    let workload = std::env::args().nth(1).unwrap_or_default();
    let epoch_count = std::env::args().nth(2).map_or(3, |text| text.parse().expect("an integer"));
    let record_count = if workload == "outbreak" { 6 * OUTBREAK_SOURCE_COUNT } else { 50_000_000 };
    let (mut member, mut rng) = (Member::default(), SeededRng::seed_from_u64(1));
    let thread_count = std::env::args().nth(3).map_or(2, |text| text.parse().expect("an integer"));
    let parallelism = Parallelism::new(thread_count);
    member.detector.set_parallelism(parallelism);
    let mut batch = Vec::new();
    for epoch_index in 0..epoch_count {
        let [mut count_time, mut merge_time, mut close_time, mut sketch_time, mut longest_merge] =
            [Duration::ZERO; 5];
        let mut prepare_time = Duration::ZERO;
        // The epochs differ in length, so that they close at different fill levels of the tables.
        let batch_count = record_count / BATCH_RECORD_COUNT * (100 + 3 * epoch_index) / 100;
        for batch_index in 0..batch_count {
            let indices = batch_index * BATCH_RECORD_COUNT..(batch_index + 1) * BATCH_RECORD_COUNT;
            batch.clear();
            batch.extend(indices.map(|index| create_record(&workload, index, &mut rng)));
            let counts = measure_cpu_time(&mut count_time, || {
                member.counter.add_records(&batch);
                member.counter.take_counts()
            });
            let previous_time = merge_time;
            measure_cpu_time(&mut merge_time, || member.detector.add_counts(&counts));
            if batch_index == batch_count / 10 {
                measure_cpu_time(&mut merge_time, || member.detector.finish_close());
            }
            // As in a gateway.
            if [8, 40].map(|divisor| batch_count - batch_count / divisor).contains(&batch_index) {
                prepare_time = Duration::ZERO;
                measure_cpu_time(&mut prepare_time, || member.prepare_close());
                merge_time += prepare_time;
            }
            longest_merge = longest_merge.max(merge_time - previous_time);
        }
        let layout = Layout::new(&LayoutParameters::default(), &[7; 32], epoch_index);
        let close_instant = Instant::now();
        let report = measure_cpu_time(&mut close_time, || member.run_epoch([])).report;
        measure_cpu_time(&mut sketch_time, || {
            split_sketch(
                &build_sketch_in_parallel(&layout, &[&report], parallelism).0,
                Sharing::new(3, 0),
                &[0; 32],
            )
        });
        let wall_time = close_instant.elapsed();
        let to_record_nanos =
            |time: Duration| time.as_nanos() as f64 / (batch_count * BATCH_RECORD_COUNT) as f64;
        println!(
            "{workload}: count {:.1} ns/record, merge {:.1} ns/record (longest {} ms), \
             last preparation {} ms, close {} ms, \
             sketch {} ms, both {} ms of wall time, {} /24 votes with digest {:016x}, peak memory {} MiB",
            to_record_nanos(count_time),
            to_record_nanos(merge_time),
            longest_merge.as_millis(),
            prepare_time.as_millis(),
            close_time.as_millis(),
            sketch_time.as_millis(),
            wall_time.as_millis(),
            report.count_votes(Level::V4Slash24),
            hash_votes(&report),
            getrusage(UsageWho::RUSAGE_SELF).expect("a valid argument").max_rss() / 1024,
        );
    }
}
