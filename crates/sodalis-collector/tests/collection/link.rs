//! What a collector's link shows of the traffic, and what a slow link costs, in virtual time.

use std::time::Duration;

use sodalis_collector::{CountSink, Uplink};
use sodalis_protocol::LossCause::*;
use sodalis_protocol::{Epoch, LossCause};
use tokio::time::{Instant, sleep, timeout};

use crate::support::*;

const EPOCH_DURATION: Duration = Duration::from_secs(10);
/// The gateway's late slot follows the close by a little more.
const MAX_CLOSE_DURATION: Duration = Duration::from_millis(1100);
const BATCH_PROBE_COUNT: usize = 5000;

pub fn push_probes(uplink: &Uplink, epoch: Epoch, probe_count: usize) {
    for _ in 0..probe_count / BATCH_PROBE_COUNT {
        uplink.push_counts(epoch, count_probes("11.0.0.7", BATCH_PROBE_COUNT));
    }
}

/// Returns the number of probes that voted in epoch `index`, and its losses but for those of the start.
async fn run_epoch(
    gateway: &TestGateway,
    uplink: &Uplink,
    index: u64,
    probe_count: usize,
) -> (usize, Vec<LossCause>) {
    let epoch = FIRST_EPOCH + index;
    uplink.advance_watermark(LISTENER, epoch);
    push_probes(uplink, epoch, probe_count);
    sleep(EPOCH_DURATION).await;
    uplink.advance_watermark(LISTENER, epoch + 1);
    let close = timeout(MAX_CLOSE_DURATION, gateway.list_loss_causes(epoch)).await;
    let mut causes = close.expect("the close must precede the late slot");
    causes.retain(|cause| ![WindowGap, GatewayStarted].contains(cause));
    (gateway.intake.get_status().evidence.probe_count as usize, causes)
}

#[tokio::test(start_paused = true)]
async fn sizes_and_times_on_the_link_do_not_depend_on_traffic_within_its_rate() {
    for (rate, max_probe_count) in [(None, 15_000), (Some(5), 3_000_000)] {
        let mut traces = Vec::new();
        for probe_count in [0, 5000, max_probe_count] {
            let (gateway, start_time) = (TestGateway::start_gateway(), Instant::now());
            *gateway.link.bottleneck.lock() = rate.map(|rate| (rate, start_time));
            let (uplink, _task) = gateway.connect_uplink().await;
            uplink.advance_watermark(LISTENER, FIRST_EPOCH);
            push_probes(&uplink, FIRST_EPOCH, probe_count);
            if probe_count > 0 {
                uplink.record_loss(FIRST_EPOCH, SocketFull);
            }
            sleep(EPOCH_DURATION).await;
            uplink.advance_watermark(LISTENER, FIRST_EPOCH + 1);
            sleep(EPOCH_DURATION + Duration::from_millis(7)).await;
            let transfers = gateway.link.transfers.lock().clone().into_iter();
            let mut trace: Vec<_> = transfers.map(|it| (it.0 - start_time, it.1, it.2)).collect();
            trace.sort_unstable();
            traces.push(trace);
        }
        for trace in &traces {
            assert_eq!(trace.len(), traces[0].len(), "rate={rate:?}");
            assert!(trace == &traces[0], "rate={rate:?}: the traces differ");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn backlog_on_a_slow_link_names_the_member_for_its_own_epoch_only() {
    // Subsampling is random, and only some runs at the lowest rate leave counts in the queue at the close.
    for rate in [1; 20].into_iter().chain([5, 20]) {
        let gateway = TestGateway::start_gateway();
        *gateway.link.bottleneck.lock() = Some((rate, Instant::now()));
        let (uplink, _task) = gateway.connect_uplink().await;
        run_epoch(&gateway, &uplink, 0, 0).await;
        assert_eq!(run_epoch(&gateway, &uplink, 1, 10_000).await, (10_000, vec![]), "rate={rate}");
        assert_eq!(run_epoch(&gateway, &uplink, 2, 1_500_000).await.1, [SlowLink], "rate={rate}");
        for index in 3..9 {
            let actual = run_epoch(&gateway, &uplink, index, 10_000).await;
            assert_eq!(actual, (10_000, vec![]), "rate={rate} index={index}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn large_overdue_batches_delay_no_later_close() {
    for (rate, has_small_batches) in [(2, false), (5, false), (2, true), (3, true), (5, true)] {
        let gateway = TestGateway::start_gateway();
        *gateway.link.bottleneck.lock() = Some((rate, Instant::now()));
        let (uplink, _task) = gateway.connect_uplink().await;
        for index in 0..4 {
            uplink.advance_watermark(LISTENER, FIRST_EPOCH + index);
            sleep(Duration::from_secs(EPOCH_SECONDS) - EPOCH_DURATION).await;
            // Each has about the 1 MiB at which a listener flushes.
            for host_index in 0..if index == 2 { 20 } else { 0 } {
                if has_small_batches {
                    uplink.push_counts(FIRST_EPOCH + 1, count_probes("11.0.2.1", 1));
                }
                let counts = count_probes(&format!("11.0.1.{host_index}"), 32_000);
                uplink.push_counts(FIRST_EPOCH + 1, counts);
            }
            let (_, causes) = run_epoch(&gateway, &uplink, index, 0).await;
            assert!(index == 0 || causes.is_empty(), "rate={rate} index={index}: {causes:?}");
        }
        let last_host = "11.0.1.19".parse().unwrap();
        assert!(gateway.intake.count_window_probes(last_host).await > 0, "rate={rate}");
    }
}

#[tokio::test(start_paused = true)]
async fn flood_above_the_configured_rate_loses_nothing_and_shows_only_a_coarse_step() {
    let gateway = TestGateway::start_gateway();
    let (uplink, _task) = gateway.connect_uplink().await;
    let measure_frame = async || {
        gateway.link.transfers.lock().clear();
        sleep(Duration::from_secs(1)).await;
        gateway.link.transfers.lock().iter().map(|it| it.1).max().unwrap() / 100_000
    };
    run_epoch(&gateway, &uplink, 0, 0).await;
    assert_eq!(measure_frame().await, 1);
    assert_eq!(run_epoch(&gateway, &uplink, 1, 50_000).await, (50_000, vec![]));
    assert_eq!(measure_frame().await, 4);
    sleep(Duration::from_secs(300)).await;
    assert_eq!(measure_frame().await, 1);

    // All of it arrives in the last instant of its epoch.
    push_probes(&uplink, FIRST_EPOCH + 2, 3_000_000);
    uplink.advance_watermark(LISTENER, FIRST_EPOCH + 3);
    let closed = timeout(MAX_CLOSE_DURATION, gateway.close_epoch(FIRST_EPOCH + 2)).await;
    assert_eq!(closed.expect("the close must precede the late slot").0, 3_000_000);
}

#[tokio::test(start_paused = true)]
async fn flood_that_fills_a_link_of_the_configured_rate_is_awaited() {
    let gateway = TestGateway::start_gateway();
    *gateway.link.bottleneck.lock() = Some((60, Instant::now()));
    let (uplink, _task) = gateway.connect_uplink().await;
    run_epoch(&gateway, &uplink, 0, 0).await;
    push_probes(&uplink, FIRST_EPOCH + 1, 1_500_000);
    uplink.advance_watermark(LISTENER, FIRST_EPOCH + 2);
    assert_eq!(gateway.close_epoch(FIRST_EPOCH + 1).await.0, 1_500_000);
}

/// Returns whether epoch `index`, with `probe_count` in every 100 ms, has the loss `SlowLink`.
async fn run_flooded_epoch(
    gateway: &TestGateway,
    uplink: &Uplink,
    index: u64,
    probe_count: usize,
) -> bool {
    let epoch = FIRST_EPOCH + index;
    uplink.advance_watermark(LISTENER, epoch);
    for _ in 0..100 {
        push_probes(uplink, epoch, probe_count);
        sleep(EPOCH_DURATION / 100).await;
    }
    uplink.advance_watermark(LISTENER, epoch + 1);
    gateway.list_loss_causes(epoch).await.contains(&SlowLink)
}

#[tokio::test(start_paused = true)]
async fn flood_names_no_member_while_its_link_carries_the_configured_rate() {
    for (rate, delay_millis) in [(41, 50), (45, 250), (60, 100)] {
        let gateway = TestGateway::start_gateway();
        *gateway.link.bottleneck.lock() = Some((rate, Instant::now()));
        *gateway.link.delay.lock() = Duration::from_millis(delay_millis);
        let (uplink, _task) = gateway.connect_uplink().await;
        run_flooded_epoch(&gateway, &uplink, 0, 0).await;
        let probe_count = 500 * rate as usize;
        for index in 1..7 {
            let is_slow = run_flooded_epoch(&gateway, &uplink, index, probe_count).await;
            assert!(!is_slow, "a flood makes the member partial: rate={rate} index={index}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn link_that_slows_at_a_raised_rate_makes_the_member_partial_instead_of_absent() {
    let gateway = TestGateway::start_gateway();
    let (uplink, _task) = gateway.connect_uplink().await;
    run_epoch(&gateway, &uplink, 0, 0).await;
    assert_eq!(run_epoch(&gateway, &uplink, 1, 70_000).await, (70_000, vec![]));
    *gateway.link.bottleneck.lock() = Some((20, Instant::now()));
    run_epoch(&gateway, &uplink, 2, 0).await;
    assert_eq!(run_epoch(&gateway, &uplink, 3, 1_500_000).await.1, [SlowLink]);
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "the partial mark shows whether the traffic filled the link")]
async fn partial_mark_on_a_slow_link_does_not_depend_on_traffic() {
    let mut gaps = Vec::new();
    for probe_count in [10_000, 1_500_000] {
        let gateway = TestGateway::start_gateway();
        *gateway.link.bottleneck.lock() = Some((20, Instant::now()));
        let (uplink, _task) = gateway.connect_uplink().await;
        run_epoch(&gateway, &uplink, 0, 0).await;
        let (_, causes) = run_epoch(&gateway, &uplink, 1, probe_count).await;
        gaps.push(causes.into_iter().filter_map(LossCause::get_gap).max());
    }
    assert_eq!(gaps[0], gaps[1], "the partial mark shows whether the traffic filled the link");
}

#[tokio::test(start_paused = true)]
async fn delay_of_a_slow_link_without_a_backlog_names_no_member() {
    for (rate, delay_millis) in [(20, 250), (2, 250), (5, 100), (30, 400), (1000, 250)] {
        let gateway = TestGateway::start_gateway();
        *gateway.link.bottleneck.lock() = Some((rate, Instant::now()));
        *gateway.link.delay.lock() = Duration::from_millis(delay_millis);
        let (uplink, _task) = gateway.connect_uplink().await;
        check_closes(&gateway, &uplink, &format!("rate={rate} delay_millis={delay_millis}")).await;
    }
}

#[tokio::test(start_paused = true)]
async fn long_delay_of_one_link_does_not_keep_the_whole_member_out() {
    let gateway = TestGateway::start_gateway();
    let (uplink, _task) = gateway.connect_uplink().await;
    run_epoch(&gateway, &uplink, 0, 0).await;
    *gateway.link.delay.lock() = Duration::from_millis(1500);
    for index in 1..10 {
        run_epoch(&gateway, &uplink, index, 0).await;
    }
}

#[tokio::test(start_paused = true)]
async fn link_regains_its_rate_after_its_delay_has_risen() {
    let gateway = TestGateway::start_gateway();
    let (uplink, _task) = gateway.connect_uplink().await;
    run_epoch(&gateway, &uplink, 0, 0).await;
    *gateway.link.delay.lock() = Duration::from_millis(250);
    run_epoch(&gateway, &uplink, 1, 0).await;
    assert_eq!(run_epoch(&gateway, &uplink, 2, 1_000_000).await, (1_000_000, vec![]));
}

/// Asserts that all but the first two of 40 epochs close whole, and before the late slot.
async fn check_closes(gateway: &TestGateway, uplink: &Uplink, link: &str) {
    for index in 0..40 {
        // Each close meets the messages and the heartbeats in another phase.
        let epoch = FIRST_EPOCH + index;
        uplink.advance_watermark(LISTENER, epoch);
        push_probes(uplink, epoch, 5000);
        sleep(EPOCH_DURATION + Duration::from_millis(37 * index)).await;
        uplink.push_counts(epoch, count_probes("11.0.0.7", 5));
        uplink.advance_watermark(LISTENER, epoch + 1);
        let close_time = Instant::now();
        let causes = gateway.list_loss_causes(epoch).await;
        if index >= 2 {
            assert!(
                !causes.contains(&SlowLink),
                "{link} index={index}: the delay made the member partial"
            );
            assert_eq!(
                gateway.intake.get_status().evidence.probe_count,
                5005,
                "{link} index={index}"
            );
            let duration = close_time.elapsed();
            assert!(duration < MAX_CLOSE_DURATION, "{link} index={index} duration={duration:?}");
        }
    }
}
