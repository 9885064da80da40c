//! A gateway that starts while too few groups answer.

use std::time::Duration;

use sodalis_collector::{ClockAccuracy, CountSink};
use sodalis_protocol::{Epoch, LossCause};
use tokio::sync::oneshot;
use tokio::time::sleep;
use tokio_util::task::AbortOnDropHandle;

use crate::support::*;
use crate::window_file::SCANNER;

/// Restarts `gateway` with its wall clock in `epoch`. The sender ends the wait for the groups.
async fn restart_without_groups(
    gateway: &mut TestGateway,
    epoch: Epoch,
) -> (oneshot::Sender<()>, AbortOnDropHandle<()>) {
    *gateway.link.accuracy.lock() = Some(ClockAccuracy::Unsynchronized);
    gateway.set_epoch(epoch);
    gateway.restart_gateway();
    gateway.intake.restore_window().await;
    let (intake, (sender, receiver)) = (gateway.intake.clone(), oneshot::channel());
    let task = tokio::spawn(async move {
        match intake.detect_until_synchronized(async { receiver.await.unwrap() }).await {}
    });
    // The test's clock advances in whole epochs, so it is exact only at this time.
    sleep(Duration::from_millis(5010)).await;
    (sender, AbortOnDropHandle::new(task))
}

/// Lets the wall clock pass the close of the current epoch, which has `counts`.
async fn run_wall_epoch(gateway: &TestGateway, counts: sodalis_detect::Counts) {
    let epoch = gateway.get_epoch();
    assert!(gateway.intake.get_assignment().is_some(), "the listeners count nothing");
    gateway.intake.push_counts(epoch, counts);
    gateway.intake.record_loss(epoch, LossCause::ClockUncertain);
    gateway.intake.advance_watermark(LISTENER, epoch + 1);
    gateway.set_epoch(epoch + 1);
    sleep(Duration::from_secs(EPOCH_SECONDS)).await;
    assert_eq!(gateway.intake.get_status().epoch, Some(epoch));
}

#[tokio::test(start_paused = true)]
async fn gateway_without_groups_detects_its_own_floods_and_yields_no_report() {
    let mut gateway = TestGateway::start_gateway();
    let _task = restart_without_groups(&mut gateway, FIRST_EPOCH).await;
    let (uplink, _uplink_task) = gateway.connect_uplink().await;
    assert!(gateway.intake.is_time_uncertain() && uplink.is_time_uncertain());
    for packets in [1, 1, 1, 1, 1, 1, 1, 1, 1, 1_000_000] {
        uplink.advance_watermark(LISTENER, gateway.get_epoch() + 1);
        run_wall_epoch(&gateway, count_syns(SCANNER, "10.0.1.1", 1000, packets)).await;
        let is_flooded = !gateway.intake.get_status().evidence.flooded_destinations.is_empty();
        assert_eq!(is_flooded, packets > 1);
        assert!(gateway.intake.watch_reports().borrow().is_none());
    }
}

#[tokio::test(start_paused = true)]
async fn only_a_right_wall_clock_changes_the_window() {
    for error_epochs in [0, 1, 100, -1, -100] {
        let mut gateway = TestGateway::start_gateway();
        gateway.intake.push_counts(FIRST_EPOCH, count_probes(SCANNER, 2));
        gateway.close_epoch(FIRST_EPOCH).await;
        gateway.intake.save_window().await;
        let wall_epoch = Epoch((FIRST_EPOCH.0 + 1).strict_add_signed(error_epochs));
        let (sender, _task) = restart_without_groups(&mut gateway, wall_epoch).await;
        run_wall_epoch(&gateway, count_probes(SCANNER, 1)).await;
        gateway.intake.save_final_window().await;

        gateway.set_epoch(FIRST_EPOCH + 2);
        *gateway.link.accuracy.lock() = None;
        sender.send(()).unwrap();
        sleep(Duration::from_secs(1)).await;
        gateway.intake.advance_watermark(LISTENER, FIRST_EPOCH + 3);
        assert!(!gateway.list_loss_causes(FIRST_EPOCH + 2).await.is_empty());
        let probe_count = gateway.intake.count_window_probes(SCANNER.parse().unwrap()).await;
        assert_eq!(probe_count, 2 + u32::from(error_epochs == 0), "error_epochs={error_epochs}");
    }
}
