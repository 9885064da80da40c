//! No faulty link keeps a close from ending before the late slot, and only a fault makes the member
//! partial.

use std::net::Ipv4Addr;
use std::num::NonZeroU32;
use std::sync::Arc;
use std::time::Duration;

use sodalis_collector::{CountSink, Uplink};
use sodalis_detect::Counts;
use sodalis_flow::FlowRecord;
use sodalis_protocol::LossCause::{self, *};
use tokio::time::{Instant, sleep, timeout};
use tokio_util::task::AbortOnDropHandle;

use crate::link::push_probes;
use crate::support::*;

/// What a gateway with the default late slot allows.
const CLOSE_TIMEOUT: Duration = Duration::from_millis(916);
const BATCH_INTERVAL: Duration = Duration::from_millis(101);
const BATCH_COUNT: usize = 30;
const EMBEDDED_PROBE_COUNT: usize = 7;
/// This many probes in each batch take about 1 Mbit/s.
const PROBES_PER_MBIT: usize = 520;

/// Runs epoch `index`, in which `change_link` precedes the close by `lead_batch_count` batches.
/// Returns the number of the separate collector's probes that are missing, and the losses.
async fn run_epoch(
    gateway: &TestGateway,
    uplink: &Uplink,
    index: u64,
    batch_probe_count: usize,
    link_change: (usize, &dyn Fn(&Link)),
) -> (usize, Vec<LossCause>) {
    run_flooded_epoch(gateway, uplink, index, (batch_probe_count, 0), link_change).await
}

/// Like [`run_epoch`], with `batch_syn_count` further SYNs to a used address in each batch.
async fn run_flooded_epoch(
    gateway: &TestGateway,
    uplink: &Uplink,
    index: u64,
    (batch_probe_count, batch_syn_count): (usize, usize),
    link_change: (usize, &dyn Fn(&Link)),
) -> (usize, Vec<LossCause>) {
    let flood = count_syns("11.0.2.7", "10.0.1.1", batch_syn_count, 1);
    run_epoch_with_counts(gateway, uplink, index, (batch_probe_count, flood), link_change).await
}

/// Like [`run_epoch`], with `flood` in each batch.
async fn run_epoch_with_counts(
    gateway: &TestGateway,
    uplink: &Uplink,
    index: u64,
    (batch_probe_count, flood): (usize, Counts),
    (lead_batch_count, change_link): (usize, &dyn Fn(&Link)),
) -> (usize, Vec<LossCause>) {
    let (epoch, mut counts) = (FIRST_EPOCH + index, count_probes("11.0.0.7", batch_probe_count));
    counts.merge_counts(flood);
    let sinks: [&dyn CountSink; 2] = [&gateway.intake, uplink];
    sinks.iter().for_each(|sink| sink.advance_watermark(LISTENER, epoch));
    gateway.intake.push_counts(epoch, count_probes("11.0.1.7", EMBEDDED_PROBE_COUNT));
    for remaining_count in (0..BATCH_COUNT).rev() {
        sleep(BATCH_INTERVAL).await;
        uplink.push_counts(epoch, counts.clone());
        if remaining_count == lead_batch_count {
            change_link(&gateway.link);
        }
    }
    sinks.iter().for_each(|sink| sink.advance_watermark(LISTENER, epoch + 1));
    gateway.set_epoch(epoch + 1);
    let close = timeout(CLOSE_TIMEOUT, gateway.intake.close_epoch(epoch));
    let closed = close.await.expect("the close must end within CLOSE_TIMEOUT");
    let mut causes: Vec<_> = closed.losses.iter().map(|loss| loss.cause).collect();
    causes.retain(|cause| ![WindowGap, GatewayStarted, CollectorStarted].contains(cause));
    assert_eq!(closed.report.activity.is_incomplete, causes.contains(&QueueFull));
    let probe_count = gateway.intake.get_status().evidence.probe_count as usize;
    assert!(probe_count >= EMBEDDED_PROBE_COUNT, "the embedded collector's votes are missing");
    (BATCH_COUNT * batch_probe_count + EMBEDDED_PROBE_COUNT - probe_count, causes)
}

fn is_partial(causes: &[LossCause]) -> bool {
    causes.iter().any(|cause| cause.get_gap().is_some())
}

#[tokio::test(start_paused = true)]
async fn fault_of_a_link_names_the_member_whenever_it_removes_votes() {
    let delays = [300, 500, 700, 850, 880, 950, 1500, 4000].map(|millis| (millis, None));
    for (delay_millis, rate) in delays.into_iter().chain([(0, Some(1)), (300, Some(10))]) {
        for (lead_batch_count, mbit_per_second) in [(0, 1), (3, 1), (12, 1), (1, 30), (12, 30)] {
            let gateway = TestGateway::start_gateway();
            let (uplink, _task) = gateway.connect_uplink().await;
            let start_fault = |link: &Link| {
                *link.delay.lock() = Duration::from_millis(delay_millis);
                let mut bottleneck = link.bottleneck.lock();
                *bottleneck = bottleneck.or(rate.map(|rate| (rate, Instant::now())));
            };
            for index in 0..5 {
                let fault = (lead_batch_count, &start_fault as _);
                let probe_count = mbit_per_second * PROBES_PER_MBIT;
                let (missing_count, causes) =
                    run_epoch(&gateway, &uplink, index, probe_count, fault).await;
                assert!(
                    missing_count == 0 || is_partial(&causes),
                    "delay_millis={delay_millis} rate={rate:?} lead_batch_count={lead_batch_count} \
                     mbit_per_second={mbit_per_second} index={index}: causes={causes:?}"
                );
            }
        }
    }
}

#[tokio::test(start_paused = true)]
async fn flood_that_exceeds_a_link_makes_the_member_neither_absent_nor_partial() {
    let links = [(41, 0), (41, 250), (60, 100), (100, 20)];
    for ((rate, delay_millis), is_unused) in
        links.into_iter().flat_map(|it| [(it, false), (it, true)])
    {
        let gateway = TestGateway::start_gateway();
        *gateway.link.bottleneck.lock() = Some((rate, Instant::now()));
        *gateway.link.delay.lock() = Duration::from_millis(delay_millis);
        let (uplink, _task) = gateway.connect_uplink().await;
        let run = async |index, mbit_per_second: u32| {
            let syn_count = mbit_per_second as usize * PROBES_PER_MBIT;
            let counts = if is_unused { (syn_count, 0) } else { (100, syn_count) };
            run_flooded_epoch(&gateway, &uplink, index, counts, (0, &|_| {})).await
        };
        for index in 0..3 {
            run(index, 0).await;
        }
        let link = format!("rate={rate} delay_millis={delay_millis} is_unused={is_unused}");
        for index in 3..7 {
            let (missing_count, causes) = run(index, 2 * rate).await;
            assert_eq!(
                (missing_count > 0, causes),
                (is_unused, vec![QueueFull]),
                "{link} index={index}"
            );
        }
        // Like every overflow, the loss is reported for as long as it affects the scan window.
        for index in 7..6 + WINDOW_EPOCHS {
            assert_eq!(run(index, 1).await, (0, vec![QueueFull]), "{link} index={index}");
        }
        assert_eq!(
            run(6 + WINDOW_EPOCHS, 1).await,
            (0, vec![]),
            "{link}: the backlog cost a later epoch"
        );
    }
}

#[tokio::test(start_paused = true)]
async fn duration_of_subsampling_makes_the_member_neither_absent_nor_partial() {
    for delay_millis in [30, 100, 150] {
        let (gateway, uplink, _task) = start_link(41, 20).await;
        *gateway.job_delay.lock() = Duration::from_millis(delay_millis);
        for index in 3..7 {
            // The flood ends when the collector expects the close.
            sleep(Duration::from_secs(EPOCH_SECONDS) - BATCH_INTERVAL * BATCH_COUNT as u32).await;
            let counts = (100, 200 * PROBES_PER_MBIT);
            let actual = run_flooded_epoch(&gateway, &uplink, index, counts, (0, &|_| {})).await;
            assert_eq!(actual, (0, vec![QueueFull]), "delay_millis={delay_millis} index={index}");
        }
    }
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "the close must end within CLOSE_TIMEOUT")]
async fn collector_without_cpu_time_for_a_flood_keeps_its_member_in_the_epoch() {
    let (gateway, uplink, _task) = start_link(41, 20).await;
    *gateway.job_delay.lock() = Duration::from_millis(1000);
    sleep(Duration::from_secs(EPOCH_SECONDS) - BATCH_INTERVAL * BATCH_COUNT as u32).await;
    run_flooded_epoch(&gateway, &uplink, 3, (100, 200 * PROBES_PER_MBIT), (0, &|_| {})).await;
}

/// Returns an ACK from a source of its own to one used address.
fn create_segment(index: u32) -> FlowRecord {
    FlowRecord {
        src_addr: Ipv4Addr::from_bits((45 << 24) + 61 * index).into(),
        dst_addr: "10.0.1.1".parse().unwrap(),
        protocol: Some(6),
        src_port: Some(50_000),
        dst_port: Some(443),
        tcp_flags: Some(0x10),
        packets: Some(1),
        bytes: Some(40),
        sampling_interval: NonZeroU32::new(100),
        duration_millis: Some(0),
        ..FlowRecord::EMPTY
    }
}

/// Runs a flood of `record_count` records in each batch, beside probes that need a quarter of the link.
async fn check_flood(name: &str, record_count: u32, create_record: impl Fn(u32) -> FlowRecord) {
    let flood = count_records(&Vec::from_iter((0..record_count).map(create_record)));
    let (gateway, uplink, _task) = start_link(41, 20).await;
    // The flood ends when the collector expects the close.
    sleep(Duration::from_secs(EPOCH_SECONDS) - BATCH_INTERVAL * BATCH_COUNT as u32).await;
    eprintln!("flood: {name}");
    let batch = (10 * PROBES_PER_MBIT, flood);
    let actual = run_epoch_with_counts(&gateway, &uplink, 3, batch, (0, &|_| {})).await;
    assert_eq!(actual, (0, vec![QueueFull]), "{name}");
}

#[tokio::test(start_paused = true)]
async fn flood_of_tcp_segments_is_subsampled_and_costs_no_probe() {
    check_flood("ACK", 150_000, create_segment).await;
    for (name, flags, ports, packets, record_count) in [
        ("SYN-ACK", 0x12, (80, 50_000), 1, 150_000),
        ("long flows", 0x18, (50_000, 443), 40, 50_000),
        ("long flows to SSH", 0x18, (50_000, 22), 2, 50_000),
    ] {
        let create_record = |index| FlowRecord {
            tcp_flags: Some(flags),
            src_port: Some(ports.0),
            dst_port: Some(ports.1),
            packets: Some(packets),
            bytes: Some(40 * packets),
            ..create_segment(index)
        };
        check_flood(name, record_count, create_record).await;
    }
}

#[tokio::test(start_paused = true)]
async fn flood_of_outbound_requests_is_subsampled_and_costs_no_probe() {
    let create_request = |index| {
        let record = create_segment(index);
        let (src_addr, dst_addr) = (record.dst_addr, record.src_addr);
        FlowRecord { src_addr, dst_addr, tcp_flags: Some(2), ..record }
    };
    check_flood("contacts", 200_000, create_request).await;
}

#[tokio::test(start_paused = true)]
async fn flood_of_many_prefixes_costs_no_probe() {
    let create_syn = |index: u32| FlowRecord {
        dst_addr: [10, 0, 1 + (index % 16) as u8, 1].into(),
        tcp_flags: Some(2),
        ..create_segment(index % 3000)
    };
    check_flood("16 prefixes", 60_000, create_syn).await;
}

#[tokio::test(start_paused = true)]
async fn epoch_that_starts_after_the_repair_of_a_link_is_whole() {
    for delay_millis in [300, 700, 1500] {
        let gateway = TestGateway::start_gateway();
        let (uplink, _task) = gateway.connect_uplink().await;
        for (index, millis) in [(0, delay_millis), (1, delay_millis), (2, delay_millis), (3, 0)] {
            let set_delay = |link: &Link| *link.delay.lock() = Duration::from_millis(millis);
            run_epoch(&gateway, &uplink, index, PROBES_PER_MBIT, (1, &set_delay)).await;
        }
        let actual = run_epoch(&gateway, &uplink, 4, PROBES_PER_MBIT, (0, &|_| {})).await;
        assert_eq!(actual, (0, vec![]), "delay_millis={delay_millis}");
    }
}

#[tokio::test(start_paused = true)]
async fn collector_that_stops_with_a_backlog_names_the_member() {
    let (gateway, uplink, task) = start_link(100, 0).await;
    let stop_collector = async {
        sleep(BATCH_INTERVAL * BATCH_COUNT as u32 + Duration::from_millis(420)).await;
        drop(task);
    };
    let flooded_epoch = run_epoch(&gateway, &uplink, 3, 200 * PROBES_PER_MBIT, (0, &|_| {}));
    let ((_, mut causes), ()) = tokio::join!(flooded_epoch, stop_collector);
    // The flood exceeds the link. The secret backlog that raises the link's rate decides whether the
    // first subsampled batch arrives before the stop.
    causes.pop_if(|cause| *cause == QueueFull);
    assert_eq!(causes, [CollectorUnreachable]);
}

#[tokio::test(start_paused = true)]
async fn collector_that_stops_during_a_burst_at_the_close_is_only_unreachable() {
    let (gateway, uplink, task) = start_link(100, 0).await;
    let close_delay = BATCH_INTERVAL * BATCH_COUNT as u32;
    let stop_collector = async {
        sleep(close_delay + Duration::from_millis(420)).await;
        drop(task);
    };
    let burst = timeout(close_delay + CLOSE_TIMEOUT, run_burst(&gateway, &uplink, 3, 1_000_000));
    let (result, ()) = tokio::join!(burst, stop_collector);
    let (missing_count, causes) = result.expect("the close must end within CLOSE_TIMEOUT");
    assert!(missing_count > 0, "the collector had no backlog");
    assert_eq!(causes, [CollectorUnreachable]);
}

/// Returns a gateway and its collector after three quiet epochs, on a link of `rate` Mbit/s.
async fn start_link(
    rate: u32,
    delay_millis: u64,
) -> (TestGateway, Arc<Uplink>, AbortOnDropHandle<()>) {
    let gateway = TestGateway::start_gateway();
    *gateway.link.bottleneck.lock() = Some((rate, Instant::now()));
    *gateway.link.delay.lock() = Duration::from_millis(delay_millis);
    let (uplink, task) = gateway.connect_uplink().await;
    sleep(Duration::from_secs(60)).await;
    for index in 0..3 {
        run_epoch(&gateway, &uplink, index, 0, (0, &|_| {})).await;
    }
    (gateway, uplink, task)
}

/// Runs epoch `index`, whose last instant has `probe_count` probes, and waits for its report without
/// a timeout. Returns the number of missing probes, and the losses.
async fn run_burst(
    gateway: &TestGateway,
    uplink: &Uplink,
    index: u64,
    probe_count: usize,
) -> (usize, Vec<LossCause>) {
    let epoch = FIRST_EPOCH + index;
    sleep(BATCH_INTERVAL * BATCH_COUNT as u32).await;
    push_probes(uplink, epoch, probe_count);
    let sinks: [&dyn CountSink; 2] = [&gateway.intake, uplink];
    sinks.iter().for_each(|sink| sink.advance_watermark(LISTENER, epoch + 1));
    let mut causes = gateway.list_loss_causes(epoch).await;
    causes.retain(|cause| ![WindowGap, GatewayStarted].contains(cause));
    (probe_count - gateway.intake.get_status().evidence.probe_count as usize, causes)
}

/// The first source that a report lacks would show a prober how many other counts preceded it.
#[tokio::test(start_paused = true)]
async fn close_does_not_truncate_a_backlog_on_a_working_link() {
    for (rate, delay_millis) in [(41, 0), (41, 250), (41, 450), (60, 100), (100, 20)] {
        let (gateway, uplink, _task) = start_link(rate, delay_millis).await;
        for index in 3..9 {
            let (missing_count, causes) = run_burst(&gateway, &uplink, index, 1_000_000).await;
            let actual = (missing_count, is_partial(&causes));
            assert_eq!(actual, (0, false), "rate={rate} delay_millis={delay_millis} index={index}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn partial_mark_on_a_delayed_link_does_not_depend_on_the_backlog() {
    for delay_millis in (350..1000).step_by(100) {
        for (rate, probe_count) in [(41, 0), (41, 15_000), (41, 200_000), (1000, 200_000)] {
            let (gateway, uplink, _task) = start_link(rate, delay_millis).await;
            let (_, causes) = run_burst(&gateway, &uplink, 3, probe_count).await;
            let link = format!("rate={rate} delay_millis={delay_millis}");
            assert_eq!(is_partial(&causes), delay_millis > 800, "{link} probe_count={probe_count}");
        }
    }
}

/// The frames of a raised rate exceed the link for a round trip, and their queue adds to its delay.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "a flood makes the member partial")]
async fn raised_rate_on_a_narrow_delayed_link_makes_no_member_partial() {
    let (gateway, uplink, _task) = start_link(41, 750).await;
    for index in 3..30 {
        let (_, causes) = run_burst(&gateway, &uplink, index, 200_000).await;
        assert!(!is_partial(&causes), "a flood makes the member partial: index={index}");
    }
}
