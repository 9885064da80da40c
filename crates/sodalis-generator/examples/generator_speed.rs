//! Measures the CPU time of one generator without pacing, and of the ground truth of one epoch.
//!
//! The datagrams go to a loopback socket that nothing reads.

use std::error::Error;
use std::net::UdpSocket;
use std::time::Duration;

use nix::sys::socket::{setsockopt, sockopt};
use nix::time::ClockId;
use sodalis_generator::{
    Feed, Format, Generator, LogicalClock, Scenario, Traffic, TrafficParameters, UdpSink,
};

const EPOCH: u64 = 179_876_160;

fn get_cpu_time() -> nix::Result<Duration> {
    ClockId::CLOCK_PROCESS_CPUTIME_ID.now().map(Duration::from)
}

fn main() -> Result<(), Box<dyn Error>> {
    let receiver = UdpSocket::bind("127.0.0.1:0")?;
    // As at a collector, so that the kernel does not split the batches.
    setsockopt(&receiver, sockopt::UdpGroSegment, &true)?;
    for scenario in [Scenario::Typical, Scenario::SpoofedFlood, Scenario::Outbreak] {
        let create_traffic = |member_count, format| {
            Traffic::new(TrafficParameters {
                seed: 1,
                scenario,
                member_count,
                epoch_seconds: 10,
                first_epoch: EPOCH - 100,
                records_per_second: 1_000_000,
                formats: vec![format],
                is_stateless: false,
            })
        };
        for format in Format::ALL {
            let traffic = create_traffic(40, format)?;
            let feed = Feed { member_index: 0, collector_index: 0, collector_count: 1 };
            let mut generator =
                Generator::new(&traffic, feed, UdpSink::open_socket(receiver.local_addr()?)?);
            let start = get_cpu_time()?;
            let record_count =
                generator.export_epoch(EPOCH, &mut LogicalClock)?.statistics.record_count;
            let rate = record_count as f64 / (get_cpu_time()? - start).as_secs_f64() / 1e6;
            println!("{scenario:<13} {format:<8} {rate:5.1}M records per CPU-second");
        }
        for member_count in [40, 400] {
            let traffic = create_traffic(member_count, Format::Ipfix)?;
            let contributors: Vec<usize> = (0..member_count).collect();
            let start = get_cpu_time()?;
            let source_count = traffic.compute_findings(EPOCH, &contributors).sources.len();
            let seconds = (get_cpu_time()? - start).as_secs_f64();
            println!(
                "{scenario:<13} ground truth of {member_count} members: {source_count} sources, {seconds:.2} CPU-seconds"
            );
        }
    }
    Ok(())
}
