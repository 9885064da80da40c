//! What a close reports as lost when collectors and gateways stop and start, in virtual time.

use std::sync::atomic::Ordering;
use std::time::Duration;

use sodalis_collector::{ClockAccuracy, CountSink, ListenerHealth, Uplink};
use sodalis_detect::Counts;
use sodalis_flow::{Decoder, ExporterPolicy};
use sodalis_intake::{FlowHistory, RemovalError};
use sodalis_net::timeouts::COLLECTOR_TIMEOUT;
use sodalis_protocol::LossCause::{self, *};
use sodalis_protocol::testing::TestConsortium;
use sodalis_protocol::{Epoch, Name};
use tokio::time::{Instant, sleep, timeout};

use crate::support::*;

const EPOCH_DURATION: Duration = Duration::from_secs(EPOCH_SECONDS);

/// Lets `uplinks` count epoch `index` to its end, and returns the causes of its losses.
async fn run_epoch(gateway: &TestGateway, index: u64, uplinks: &[&Uplink]) -> Vec<LossCause> {
    let epoch = FIRST_EPOCH + index;
    uplinks.iter().for_each(|uplink| uplink.advance_watermark(LISTENER, epoch));
    sleep(EPOCH_DURATION).await;
    uplinks.iter().for_each(|uplink| uplink.advance_watermark(LISTENER, epoch + 1));
    gateway.list_loss_causes(epoch).await
}

#[tokio::test(start_paused = true)]
async fn each_epoch_that_a_collector_did_not_wholly_count_has_a_loss() {
    let gateway = TestGateway::start_gateway();
    assert_eq!(run_epoch(&gateway, 0, &[]).await, [GatewayStarted, NoCollector]);
    let (uplink, task) = gateway.connect_uplink().await;
    assert_eq!(run_epoch(&gateway, 1, &[&uplink]).await, [CollectorStarted]);
    assert_eq!(run_epoch(&gateway, 2, &[&uplink]).await, [WindowGap]);

    drop(task);
    assert_eq!(run_epoch(&gateway, 3, &[]).await, [CollectorUnreachable]);
    sleep(20 * EPOCH_DURATION).await;
    let start_time = Instant::now();
    assert_eq!(gateway.list_loss_causes(FIRST_EPOCH + 23).await, [CollectorUnreachable]);
    assert_eq!(start_time.elapsed(), Duration::ZERO, "the close waited for a dead collector");

    let (uplink, _task) = gateway.connect_uplink().await;
    assert_eq!(run_epoch(&gateway, 24, &[&uplink]).await, [CollectorStarted]);
    assert_eq!(run_epoch(&gateway, 25, &[&uplink]).await, [WindowGap]);
}

/// Closes the epochs from `first_index`, and returns the index of the first without a loss.
async fn find_complete_epoch(gateway: &TestGateway, first_index: u64, uplink: &Uplink) -> u64 {
    for index in first_index..first_index + 20 {
        match run_epoch(gateway, index, &[uplink]).await[..] {
            [] => return index,
            ref causes => assert_eq!(causes, [WindowGap], "index={index}"),
        }
    }
    panic!("the window gap does not end");
}

#[tokio::test(start_paused = true)]
async fn fault_is_a_window_gap_for_the_scan_window_and_the_vote_lifetime() {
    let gateway = TestGateway::start_gateway();
    let (uplink, _task) = gateway.connect_uplink().await;
    run_epoch(&gateway, 0, &[&uplink]).await;
    assert_eq!(find_complete_epoch(&gateway, 1, &uplink).await, WINDOW_EPOCHS);

    // The gateway skips the close of the epoch that has the fault.
    for (index, cause, gap_epoch_count) in
        [(10, CollectorSuspended, WINDOW_EPOCHS), (20, SequenceGap, 1)]
    {
        uplink.record_loss(FIRST_EPOCH + index, cause);
        let skipped_count = FIRST_EPOCH.0 + index + 1 - gateway.get_epoch().0;
        sleep(skipped_count as u32 * EPOCH_DURATION).await;
        let complete_index = find_complete_epoch(&gateway, index + 1, &uplink).await;
        assert_eq!(complete_index, index + gap_epoch_count, "{cause}");
    }

    let mut configuration = TestConsortium::new(5).consortium.get_latest().clone();
    configuration.detection.vote_lifetime_seconds = 25;
    assert_eq!(configuration.get_first_input_epoch(FIRST_EPOCH + 62), FIRST_EPOCH);
}

#[tokio::test(start_paused = true)]
async fn close_waits_for_a_backlog_but_not_for_an_outage() {
    let gateway = TestGateway::start_gateway();
    let (uplink, task) = gateway.connect_uplink().await;
    run_epoch(&gateway, 0, &[&uplink]).await;
    sleep(EPOCH_DURATION).await;
    let mut close = std::pin::pin!(gateway.list_loss_causes(FIRST_EPOCH + 1));
    assert!(timeout(30 * COLLECTOR_TIMEOUT, &mut close).await.is_err());
    drop(task);
    assert_eq!(timeout(2 * COLLECTOR_TIMEOUT, close).await.unwrap(), [CollectorUnreachable]);
}

#[tokio::test(start_paused = true)]
async fn overflow_is_a_loss_for_the_scan_window_and_no_window_gap() {
    for (cause, is_close_skipped) in
        [(SocketFull, false), (SocketFull, true), (QueueFull, false), (QueueFull, true)]
    {
        let gateway = TestGateway::start_gateway();
        let (uplink, _task) = gateway.connect_uplink().await;
        run_epoch(&gateway, 0, &[&uplink]).await;
        let overflow_index = find_complete_epoch(&gateway, 1, &uplink).await + 1;
        uplink.record_loss(FIRST_EPOCH + overflow_index, cause);
        if is_close_skipped {
            sleep(EPOCH_DURATION).await;
        }
        let end_index = overflow_index + WINDOW_EPOCHS;
        for index in overflow_index + u64::from(is_close_skipped)..end_index {
            assert_eq!(run_epoch(&gateway, index, &[&uplink]).await, [cause], "index={index}");
        }
        assert_eq!(run_epoch(&gateway, end_index, &[&uplink]).await, []);
    }
}

#[tokio::test(start_paused = true)]
async fn restarted_gateway_expects_its_collectors_until_they_are_removed() {
    let mut gateway = TestGateway::start_gateway();
    let (_uplink, task) = gateway.connect_uplink().await;
    let name: Name = "edge".parse().unwrap();
    assert_eq!(gateway.intake.remove_collector(&name), Err(RemovalError::Running(name.clone())));
    gateway.intake.save_collectors().await.unwrap();
    drop(task);

    gateway.restart_gateway();
    gateway.intake.restore_collectors().await;
    run_epoch(&gateway, 0, &[]).await;
    assert_eq!(run_epoch(&gateway, 1, &[]).await, [CollectorUnreachable]);
    assert_eq!(gateway.intake.list_unreachable_collectors(), std::slice::from_ref(&name));
    gateway.intake.remove_collector(&name).unwrap();
    assert_eq!(run_epoch(&gateway, 2, &[]).await, [NoCollector]);
}

#[tokio::test(start_paused = true)]
async fn gateway_with_empty_disk_misses_its_separate_collectors() {
    let gateway = TestGateway::start_gateway();
    gateway.intake.require_collectors([].into());
    gateway.intake.advance_watermark(([127, 0, 0, 1], 2055).into(), FIRST_EPOCH + 2);
    run_epoch(&gateway, 0, &[]).await;
    assert!(run_epoch(&gateway, 1, &[]).await.contains(&NoCollector));
}

#[tokio::test(start_paused = true)]
async fn configured_collector_is_missed_before_it_has_connected() {
    let gateway = TestGateway::start_gateway();
    gateway.intake.require_collectors(["absent".parse().unwrap()].into());
    let (uplink, _task) = gateway.connect_uplink().await;
    run_epoch(&gateway, 0, &[&uplink]).await;
    assert_eq!(run_epoch(&gateway, 1, &[&uplink]).await, [CollectorUnreachable]);
}

#[tokio::test(start_paused = true)]
async fn gateway_with_empty_disk_learns_of_a_stopped_collector_from_another() {
    let mut gateway = TestGateway::start_gateway();
    let absent: Name = "absent".parse().unwrap();
    gateway.intake.require_collectors([absent.clone()].into());
    let (_, task) = gateway.connect_uplink().await;
    sleep(COLLECTOR_TIMEOUT).await;
    drop(task);

    // The gateway restores no file, and the other collector has restarted too.
    gateway.restart_gateway();
    let (uplink, task) = gateway.connect_uplink().await;
    run_epoch(&gateway, 0, &[&uplink]).await;
    assert_eq!(run_epoch(&gateway, 1, &[&uplink]).await, [CollectorUnreachable]);

    // A copy from before a removal does not undo it.
    drop(task);
    gateway.intake.remove_collector(&absent).unwrap();
    gateway.intake.save_collectors().await.unwrap();
    gateway.restart_gateway();
    gateway.intake.restore_collectors().await;
    let (uplink, _task) = gateway.connect_uplink().await;
    run_epoch(&gateway, 2, &[&uplink]).await;
    assert_eq!(run_epoch(&gateway, 3, &[&uplink]).await, [WindowGap]);
}

#[tokio::test(start_paused = true)]
async fn full_queue_names_the_member_only_after_a_fault_of_the_link() {
    /// Each batch is charged at least 1 KiB, and the queue holds 256 MiB.
    const BATCH_COUNT: usize = 256 << 10;
    for (is_congested, is_outage, expected) in
        [(false, false, QueueFull), (true, false, SlowLink), (true, true, CollectorUnreachable)]
    {
        let gateway = TestGateway::start_gateway();
        let (uplink, _task) = gateway.connect_uplink().await;
        run_epoch(&gateway, 0, &[&uplink]).await;
        let link = &gateway.link;
        (*link.is_congested.lock(), *link.loses_responses.lock()) = (is_congested, is_outage);
        sleep(5 * COLLECTOR_TIMEOUT).await;
        assert_eq!(uplink.check_connection().is_err(), is_congested);
        for _ in 0..=BATCH_COUNT {
            uplink.push_counts(FIRST_EPOCH + 1, Counts::default());
        }
        (*link.is_congested.lock(), *link.loses_responses.lock()) = (false, false);
        uplink.advance_watermark(LISTENER, FIRST_EPOCH + 2);
        let mut causes = gateway.list_loss_causes(FIRST_EPOCH + 1).await;
        causes.retain(|cause| ![WindowGap, GatewayStarted].contains(cause));
        assert_eq!(causes, [expected]);
    }
}

#[tokio::test(start_paused = true)]
async fn full_gateway_queue_names_the_member_only_after_an_outage() {
    /// Each batch is charged at least 1 KiB, and the queue holds 512 MiB.
    const BATCH_COUNT: usize = 512 << 10;
    for (has_paused, index, expected) in [
        (false, WINDOW_EPOCHS, &[QueueFull][..]),
        (true, WINDOW_EPOCHS, &[CollectorUnreachable]),
        // The gateway skips the close of the epoch that has the loss.
        (true, WINDOW_EPOCHS + 1, &[WindowGap]),
        (false, WINDOW_EPOCHS + 1, &[QueueFull]),
    ] {
        let gateway = TestGateway::start_gateway();
        let (uplink, _task) = gateway.connect_uplink().await;
        for index in 0..WINDOW_EPOCHS {
            run_epoch(&gateway, index, &[&uplink]).await;
        }
        if has_paused {
            tokio::time::advance(2 * COLLECTOR_TIMEOUT).await;
        }
        for _ in 0..=BATCH_COUNT {
            gateway.intake.push_counts(FIRST_EPOCH + WINDOW_EPOCHS, Counts::default());
        }
        assert_eq!(run_epoch(&gateway, index, &[&uplink]).await, expected, "index={index}");
    }
}

#[tokio::test(start_paused = true)]
async fn epoch_that_lacks_records_does_not_make_ordinary_traffic_a_flood() {
    /// Each client sends 10 SYNs a second.
    fn count_clients(indices: std::ops::Range<u32>) -> Counts {
        let mut counts = Counts::default();
        for index in indices {
            let source = std::net::Ipv4Addr::from_bits((80 << 24) + (index << 12)).to_string();
            counts.merge_counts(count_syns(&source, "10.0.1.1", 1, 10 * EPOCH_SECONDS));
        }
        counts
    }

    let ordinary = count_clients(0..20_000);
    // The short epoch would end the warm-up, whether or not the first one counts.
    for (fault, short_index) in
        ["restart", "pause", "template", "skip"].into_iter().flat_map(|it| [(it, 1), (it, 2)])
    {
        let mut gateway = TestGateway::start_with_detection(Default::default());
        for index in 0..7 {
            let (epoch, is_short) = (FIRST_EPOCH + index, index == short_index);
            if is_short && fault == "restart" {
                gateway.intake.save_window().await;
                gateway.restart_gateway();
                gateway.intake.restore_window().await;
            }
            let intake = &gateway.intake;
            intake.advance_watermark(LISTENER, epoch);
            intake
                .push_counts(epoch, if is_short { count_clients(0..10) } else { ordinary.clone() });
            // Only baselines that have been learned show this flood.
            if index == 6 {
                intake.push_counts(epoch, count_clients(20_000..40_000));
            }
            match fault {
                "pause" if is_short => intake.record_loss(epoch, CollectorSuspended),
                "template" if is_short => intake.record_loss(epoch, MissingTemplate),
                _ => {}
            }
            intake.advance_watermark(LISTENER, epoch + 1);
            // The third close is still within the time for templates.
            sleep(EPOCH_DURATION - COLLECTOR_TIMEOUT).await;
            gateway.set_epoch(epoch + 1);
            if !(is_short && fault == "skip") {
                let floods = intake.close_epoch(epoch).await.report.activity.flood_rates.len();
                assert_eq!(
                    floods,
                    usize::from(index == 6),
                    "fault={fault} short_index={short_index} index={index}"
                );
            }
        }
    }
}

#[tokio::test(start_paused = true)]
async fn losses_of_future_epochs_neither_evict_a_real_one_nor_recur() {
    let gateway = TestGateway::start_gateway();
    let (uplink, _task) = gateway.connect_uplink().await;
    run_epoch(&gateway, 0, &[&uplink]).await;
    // The time steps ahead and back.
    uplink.advance_watermark(LISTENER, FIRST_EPOCH + 70);
    (7..=70).for_each(|index| uplink.record_loss(FIRST_EPOCH + index, ClockStepped));
    uplink.record_loss(FIRST_EPOCH + 1, CollectorSuspended);
    assert_eq!(run_epoch(&gateway, 1, &[&uplink]).await, [CollectorSuspended]);
    assert_eq!(find_complete_epoch(&gateway, 2, &uplink).await, 1 + WINDOW_EPOCHS);
}

#[tokio::test(start_paused = true)]
async fn unsynchronized_gateway_gives_no_collector_its_time() {
    let mut gateway = TestGateway::start_gateway();
    let (uplink, _task) = gateway.connect_uplink().await;
    let get_epoch = || uplink.get_assignment().map(|(it, millis)| it.timing.get_epoch_at(millis));
    *gateway.link.accuracy.lock() = Some(ClockAccuracy::Unsynchronized);
    gateway.set_epoch(FIRST_EPOCH + 100);
    gateway.restart_gateway();
    sleep(5 * COLLECTOR_TIMEOUT).await;
    assert!(gateway.intake.get_assignment().is_none());
    assert_eq!(get_epoch(), Some(FIRST_EPOCH));

    gateway.set_epoch(FIRST_EPOCH);
    *gateway.link.accuracy.lock() = None;
    gateway.intake.push_counts(FIRST_EPOCH, count_probes("11.0.0.7", 5));
    sleep(COLLECTOR_TIMEOUT).await;
    uplink.advance_watermark(LISTENER, FIRST_EPOCH + 1);
    assert_eq!(gateway.close_epoch(FIRST_EPOCH).await.0, 5);
}

#[tokio::test(start_paused = true)]
async fn collector_keeps_its_time_while_that_of_a_suspended_gateway_is_stale() {
    let gateway = TestGateway::start_gateway();
    gateway.set_epoch(FIRST_EPOCH + 1);
    let (uplink, _task) = gateway.connect_uplink().await;
    gateway.set_epoch(FIRST_EPOCH);
    gateway.link.suspended_millis.store(1000 * EPOCH_SECONDS, Ordering::SeqCst);
    sleep(COLLECTOR_TIMEOUT).await;
    let epoch = uplink.get_assignment().map(|(it, millis)| it.timing.get_epoch_at(millis));
    assert_eq!(epoch, Some(FIRST_EPOCH + 1));
    assert_eq!([gateway.intake.is_time_uncertain(), uplink.is_time_uncertain()], [true, false]);
}

#[tokio::test(start_paused = true)]
async fn uncertain_time_of_the_gateway_reaches_every_listener() {
    for accuracy in [None, Some(ClockAccuracy::Uncertain)] {
        let gateway = TestGateway::start_gateway();
        *gateway.link.accuracy.lock() = accuracy;
        let (uplink, _task) = gateway.connect_uplink().await;
        let actual = [gateway.intake.is_time_uncertain(), uplink.is_time_uncertain()];
        assert_eq!(actual, [accuracy.is_some(); 2]);
    }
}

#[tokio::test(start_paused = true)]
async fn records_from_before_a_gateways_start_are_no_flows_since_it() {
    let mut gateway = TestGateway::start_gateway();
    let (uplink, _task) = gateway.connect_uplink().await;
    let mut decoder = Decoder::new(ExporterPolicy::new(Vec::new()));
    let netflow5 = [&[0, 5, 0, 1][..], &[0; 20], &[1; 48]].concat();
    decoder.decode_datagram(LISTENER, 0, &netflow5, &mut Vec::new()).unwrap();
    let exporters = decoder.get_exporter_health();
    assert_eq!(exporters[0].counters.records, 1);
    uplink.update_health(ListenerHealth {
        address: LISTENER,
        requested_buffer_bytes: 0,
        granted_buffer_bytes: 0,
        kernel_drops: None,
        rejections: Default::default(),
        forward_failures: 0,
        exporters,
        other_exporters: None,
    });
    gateway.restart_gateway();
    for _ in 0..100 {
        uplink.push_counts(Epoch(FIRST_EPOCH.0 - 1), count_probes("11.0.0.7", 1));
        sleep(COLLECTOR_TIMEOUT / 20).await;
    }
    assert_eq!(gateway.intake.get_flow_history(), FlowHistory::Never);
    uplink.push_counts(FIRST_EPOCH, count_probes("11.0.0.7", 1));
    sleep(COLLECTOR_TIMEOUT).await;
    assert_eq!(gateway.intake.get_flow_history(), FlowHistory::SinceStart);
}

#[tokio::test(start_paused = true)]
async fn gateway_without_any_list_of_collectors_stays_partial_unless_the_member_is_new() {
    let mut gateway = TestGateway::start_gateway();
    // Neither the file nor the collector's copy may turn the learned names into a list.
    for index in [0, 2] {
        gateway.restart_gateway();
        gateway.intake.restore_collectors().await;
        gateway.intake.require_collectors([].into());
        let (uplink, _task) = gateway.connect_uplink().await;
        run_epoch(&gateway, index, &[&uplink]).await;
        assert_eq!(run_epoch(&gateway, index + 1, &[&uplink]).await, [CollectorListLost]);
        assert!(timeout(COLLECTOR_TIMEOUT, gateway.intake.save_collectors()).await.is_err());
    }
    gateway.intake.accept_collector_list();
    let (uplink, _task) = gateway.connect_uplink().await;
    run_epoch(&gateway, 4, &[&uplink]).await;
    assert_eq!(run_epoch(&gateway, 5, &[&uplink]).await, [WindowGap]);
}

#[tokio::test(start_paused = true)]
async fn newer_process_replaces_the_running_one_with_its_name() {
    let mut gateway = TestGateway::start_gateway();
    let (earlier, earlier_task) = gateway.connect_uplink().await;
    run_epoch(&gateway, 0, &[&earlier]).await;
    let (later, later_task) = gateway.connect_uplink().await;
    assert!(run_epoch(&gateway, 1, &[&earlier, &later]).await.contains(&CollectorStarted));
    sleep(COLLECTOR_TIMEOUT).await;
    assert!(earlier_task.is_finished() && !later_task.is_finished());
    run_epoch(&gateway, 2, &[&later]).await;
    assert_eq!(run_epoch(&gateway, 3, &[&later]).await, [WindowGap]);

    gateway.intake.save_collectors().await.unwrap();
    gateway.restart_gateway();
    gateway.intake.restore_collectors().await;
    run_epoch(&gateway, 4, &[&later]).await;
    assert_eq!(run_epoch(&gateway, 5, &[&later]).await, [WindowGap]);
    drop(later_task);
    assert_eq!(run_epoch(&gateway, 6, &[]).await, [CollectorUnreachable]);
}

#[tokio::test(start_paused = true)]
async fn successor_that_starts_at_once_is_no_second_process() {
    let gateway = TestGateway::start_gateway();
    let (uplink, task) = gateway.connect_uplink().await;
    for index in 0..3 {
        run_epoch(&gateway, index, &[&uplink]).await;
    }
    drop(task);
    let (uplink, _task) = gateway.connect_uplink().await;
    run_epoch(&gateway, 3, &[&uplink]).await;
    assert_eq!(run_epoch(&gateway, 4, &[&uplink]).await, [WindowGap]);
}

#[test]
#[should_panic(expected = "the window gap ends before the flood window")]
fn window_gap_lasts_as_long_as_the_flood_window() {
    let mut configuration = TestConsortium::new(5).consortium.get_latest().clone();
    configuration.detection.scan_window_seconds = 30;
    let first_epoch = configuration.get_first_input_epoch(FIRST_EPOCH + 5);
    assert!(first_epoch <= FIRST_EPOCH, "the window gap ends before the flood window");
}
