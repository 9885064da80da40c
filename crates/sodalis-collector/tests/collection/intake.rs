//! The assignment of counts to epochs, and their delivery from collector processes.

use std::sync::atomic::Ordering;
use std::time::Duration;

use sodalis_collector::{CountSink, TrafficTotals, Uplink};
use sodalis_protocol::Epoch;

use crate::support::*;

const SCANNER: &str = "11.0.0.7";

fn expect_reported(probe_count: u64) -> (u64, Vec<String>) {
    (probe_count, vec!["11.0.0.0/24".into()])
}

/// Waits until the gateway has everything that `uplink` was given so far.
async fn wait_for_delivery(gateway: &TestGateway, uplink: &Uplink) {
    // A request may have been filled just before the first marker.
    for _ in 0..2 {
        wait_until("the gateway has received a marker", || {
            uplink.add_traffic(TrafficTotals { packets: 1, ..TrafficTotals::default() });
            gateway.intake.take_traffic().packets > 0
        })
        .await;
    }
}

#[tokio::test]
async fn counts_of_the_next_epoch_wait_for_it() {
    let gateway = TestGateway::start_gateway();
    gateway.set_epoch(FIRST_EPOCH + 1);
    gateway.intake.push_counts(FIRST_EPOCH + 1, count_probes(SCANNER, 2));
    gateway.intake.push_counts(FIRST_EPOCH, count_probes(SCANNER, 3));
    assert_eq!(gateway.close_epoch(FIRST_EPOCH).await, (3, vec![]));
    assert_eq!(gateway.close_epoch(FIRST_EPOCH + 1).await, expect_reported(2));
}

#[tokio::test]
async fn late_counts_make_no_vote_in_a_later_epoch() {
    let gateway = TestGateway::start_gateway();
    let count_flood = || count_syns("11.0.9.1", "10.0.0.1", 100, 1_000_000);
    gateway.intake.push_counts(FIRST_EPOCH, count_flood());
    assert_eq!(gateway.close_epoch(FIRST_EPOCH).await, (0, vec!["11.0.9.0/24".into()]));

    gateway.intake.push_counts(FIRST_EPOCH, count_flood());
    gateway.intake.push_counts(FIRST_EPOCH, count_probes(SCANNER, 5));
    assert_eq!(gateway.close_epoch(FIRST_EPOCH + 1).await, (0, vec![]));
}

#[tokio::test]
async fn skipped_epochs_reach_only_the_window() {
    let gateway = TestGateway::start_gateway();
    for (offset, probe_count) in [(0, 2), (1, 2), (3, 1)] {
        gateway.set_epoch(FIRST_EPOCH + offset);
        gateway.intake.push_counts(FIRST_EPOCH + offset, count_probes(SCANNER, probe_count));
    }
    assert_eq!(gateway.close_epoch(FIRST_EPOCH + 3).await, expect_reported(1));
}

#[tokio::test]
async fn epoch_before_the_start_or_of_a_clock_correction_is_empty() {
    let gateway = TestGateway::start_gateway();
    gateway.intake.push_counts(FIRST_EPOCH, count_probes(SCANNER, 5));
    assert_eq!(gateway.close_epoch(Epoch(FIRST_EPOCH.0 - 1)).await, (0, vec![]));
    assert_eq!(gateway.close_epoch(FIRST_EPOCH).await, expect_reported(5));

    let corrected = Epoch(FIRST_EPOCH.0 - 100);
    gateway.intake.push_counts(FIRST_EPOCH + 1, count_probes(SCANNER, 5));
    assert_eq!(gateway.close_epoch(corrected).await, (0, vec![]));
    gateway.intake.push_counts(corrected + 1, count_probes(SCANNER, 6));
    assert_eq!(gateway.close_epoch(corrected + 1).await, expect_reported(6));
}

#[tokio::test]
async fn close_waits_for_the_last_counts_of_every_collector() {
    let gateway = TestGateway::start_gateway();
    let (uplink, _task) = gateway.connect_uplink().await;
    let sinks: [&dyn CountSink; 2] = [&gateway.intake, &*uplink];
    sinks.iter().for_each(|sink| sink.advance_watermark(LISTENER, FIRST_EPOCH));
    wait_for_delivery(&gateway, &uplink).await;

    let flush_sinks = async {
        for sink in sinks {
            tokio::time::sleep(Duration::from_millis(50)).await;
            sink.push_counts(FIRST_EPOCH, count_probes(SCANNER, 3));
            sink.advance_watermark(LISTENER, FIRST_EPOCH + 1);
        }
    };
    assert_eq!(tokio::join!(gateway.close_epoch(FIRST_EPOCH), flush_sinks).0, expect_reported(6));
}

#[tokio::test]
async fn lost_collector_costs_only_its_own_counts() {
    let gateway = TestGateway::start_gateway();
    let (uplink, task) = gateway.connect_uplink().await;
    uplink.advance_watermark(LISTENER, FIRST_EPOCH);
    uplink.push_counts(FIRST_EPOCH, count_probes(SCANNER, 2));
    wait_for_delivery(&gateway, &uplink).await;
    drop(task);
    uplink.push_counts(FIRST_EPOCH, count_probes(SCANNER, 100));
    gateway.intake.push_counts(FIRST_EPOCH, count_probes(SCANNER, 3));
    assert_eq!(gateway.close_epoch(FIRST_EPOCH).await, expect_reported(5));
}

#[tokio::test]
async fn close_merges_the_whole_backlog() {
    const BATCH_COUNT: u64 = 3000;
    let gateway = TestGateway::start_gateway();
    // The batches of an epoch wait in the queue until the previous epoch is closed.
    gateway.set_epoch(FIRST_EPOCH + 1);
    for _ in 0..BATCH_COUNT {
        gateway.intake.push_counts(FIRST_EPOCH + 1, count_probes(SCANNER, 1));
    }
    assert_eq!(gateway.close_epoch(FIRST_EPOCH + 1).await, expect_reported(BATCH_COUNT));
}

/// Delivers 3 probes at least twice, while the uplink never learns that it did.
async fn deliver_without_response(gateway: &TestGateway, uplink: &Uplink) {
    wait_for_delivery(gateway, uplink).await;
    *gateway.link.loses_responses.lock() = true;
    uplink.push_counts(FIRST_EPOCH, count_probes(SCANNER, 3));
    let get_count = || gateway.link.lost_response_count.load(Ordering::SeqCst);
    wait_until("the request was repeated", || get_count() >= 2).await;
}

#[tokio::test]
async fn retried_request_counts_once() {
    let gateway = TestGateway::start_gateway();
    let (uplink, _task) = gateway.connect_uplink().await;
    deliver_without_response(&gateway, &uplink).await;
    assert!(uplink.check_connection().is_err());
    *gateway.link.loses_responses.lock() = false;
    uplink.push_counts(FIRST_EPOCH, count_probes(SCANNER, 1));
    uplink.advance_watermark(LISTENER, FIRST_EPOCH + 1);
    assert_eq!(gateway.close_epoch(FIRST_EPOCH).await, (4, vec![]));
}

#[tokio::test(start_paused = true)]
async fn retry_of_a_removed_collector_counts_once() {
    let gateway = TestGateway::start_gateway();
    let (uplink, _task) = gateway.connect_uplink().await;
    deliver_without_response(&gateway, &uplink).await;
    *gateway.link.is_cut.lock() = true;
    let name = "edge".parse().unwrap();
    wait_until("the collector is removed", || gateway.intake.remove_collector(&name).is_ok()).await;
    (*gateway.link.is_cut.lock(), *gateway.link.loses_responses.lock()) = (false, false);
    uplink.push_counts(FIRST_EPOCH, count_probes(SCANNER, 1));
    uplink.advance_watermark(LISTENER, FIRST_EPOCH + 1);
    wait_for_delivery(&gateway, &uplink).await;
    assert_eq!(gateway.close_epoch(FIRST_EPOCH).await, (4, vec![]));
}

#[tokio::test]
async fn retry_counts_once_in_the_window_of_a_restarted_gateway() {
    for start_epoch in [FIRST_EPOCH, FIRST_EPOCH + 1] {
        let mut gateway = TestGateway::start_gateway();
        let (uplink, _task) = gateway.connect_uplink().await;
        deliver_without_response(&gateway, &uplink).await;
        gateway.intake.save_final_window().await;
        gateway.set_epoch(start_epoch);
        gateway.restart_gateway();
        gateway.intake.restore_window().await;
        uplink.push_counts(start_epoch, count_probes(SCANNER, 1));
        uplink.advance_watermark(LISTENER, start_epoch + 1);
        *gateway.link.loses_responses.lock() = false;
        wait_for_delivery(&gateway, &uplink).await;
        assert_eq!(gateway.close_epoch(start_epoch).await, (1, vec![]));
        assert_eq!(gateway.intake.count_window_probes(SCANNER.parse().unwrap()).await, 4);
    }
}

#[tokio::test]
async fn restarted_gateway_counts_a_retry_of_a_later_epoch() {
    let mut gateway = TestGateway::start_gateway();
    let (uplink, _task) = gateway.connect_uplink().await;
    deliver_without_response(&gateway, &uplink).await;
    gateway.set_epoch(Epoch(FIRST_EPOCH.0 - 1));
    gateway.restart_gateway();
    uplink.advance_watermark(LISTENER, FIRST_EPOCH + 1);
    *gateway.link.loses_responses.lock() = false;
    wait_for_delivery(&gateway, &uplink).await;
    assert_eq!(gateway.close_epoch(FIRST_EPOCH).await, (3, vec![]));
}

#[tokio::test]
async fn collector_follows_the_clock_of_its_gateway() {
    let gateway = TestGateway::start_gateway();
    let (uplink, _task) = gateway.connect_uplink().await;
    for epoch in [FIRST_EPOCH + 6, FIRST_EPOCH] {
        gateway.set_epoch(epoch);
        wait_until("the epochs are equal", || {
            let (assignment, now) = uplink.get_assignment().unwrap();
            assignment.timing.get_epoch_at(now) == epoch
        })
        .await;
    }
}
