//! The scan window across a restart of the gateway.

use std::time::Duration;

use sodalis_collector::CountSink;
use sodalis_detect::Counter;
use sodalis_flow::FlowRecord;
use sodalis_protocol::{DetectionSettings, Epoch, LossCause};
use tokio::time::sleep;

use crate::support::*;

pub const WINDOW_FILE: &str = "scan-window-v1";
pub const CHANGES_DIRECTORY: &str = "scan-window-changes";
pub const SPACE_FILE: &str = "address-spaces-v1.json";
pub const SCANNER: &str = "11.0.0.7";

#[tokio::test]
async fn saved_window_keeps_closed_epochs_and_repeats_no_probe() {
    // The threshold is 5 probes, and the saved epoch has 3.
    for (new_probe_count, is_reported) in [(1, false), (2, true)] {
        let mut gateway = TestGateway::start_gateway();
        gateway.intake.push_counts(FIRST_EPOCH, count_probes(SCANNER, 3));
        gateway.close_epoch(FIRST_EPOCH).await;
        gateway.intake.push_counts(FIRST_EPOCH + 1, count_probes(SCANNER, 100));
        for _ in 0..2 {
            gateway.intake.save_window().await;
            gateway.restart_gateway();
            gateway.intake.restore_window().await;
        }
        gateway.intake.push_counts(FIRST_EPOCH + 1, count_probes(SCANNER, new_probe_count));
        let (_, prefixes) = gateway.close_epoch(FIRST_EPOCH + 1).await;
        assert_eq!(prefixes.len(), usize::from(is_reported), "new_probe_count={new_probe_count}");
    }
}

#[tokio::test]
async fn clean_stop_keeps_the_probes_of_the_open_epoch() {
    for start_epoch in [FIRST_EPOCH + 1, FIRST_EPOCH + 2] {
        let mut gateway = TestGateway::start_gateway();
        gateway.intake.push_counts(FIRST_EPOCH, count_probes(SCANNER, 1));
        gateway.close_epoch(FIRST_EPOCH).await;
        for epoch in [FIRST_EPOCH + 1, start_epoch] {
            gateway.intake.push_counts(gateway.get_epoch(), count_probes(SCANNER, 1));
            gateway.intake.save_final_window().await;
            gateway.set_epoch(epoch);
            gateway.restart_gateway();
            gateway.intake.restore_window().await;
        }
        gateway.intake.push_counts(start_epoch, count_probes(SCANNER, 2));
        assert_eq!(gateway.close_epoch(start_epoch).await, (2, vec!["11.0.0.0/24".into()]));
        assert_eq!(gateway.intake.count_window_probes(SCANNER.parse().unwrap()).await, 5);
    }
}

#[tokio::test]
async fn saved_window_is_used_only_if_it_is_intact_and_recent() {
    type Damage = fn(&mut Vec<u8>);
    let cases: [(Damage, i64, u32); 5] = [
        (|_| {}, 1, 3),
        (|_| {}, 1000, 0),
        (|_| {}, -2, 0),
        (|bytes| bytes.truncate(10), 1, 0),
        (|bytes| bytes[40] ^= 1, 1, 0),
    ];
    for (index, (damage, epoch_offset, expected)) in cases.into_iter().enumerate() {
        let mut gateway = TestGateway::start_gateway();
        gateway.intake.push_counts(FIRST_EPOCH, count_probes(SCANNER, 3));
        gateway.close_epoch(FIRST_EPOCH).await;
        gateway.intake.save_window().await;
        let mut bytes = gateway.host.get_disk().read_file(WINDOW_FILE).unwrap();
        damage(&mut bytes);
        let epoch = Epoch(FIRST_EPOCH.0.strict_add_signed(epoch_offset));
        assert_eq!(count_restored_probes(&mut gateway, &bytes, epoch).await, expected, "{index}");
    }
}

#[tokio::test(start_paused = true)]
async fn late_close_is_saved_without_waiting_for_the_next_epoch() {
    let gateway = TestGateway::start_gateway();
    let close_late = async {
        sleep(Duration::from_secs(5)).await;
        gateway.close_epoch(FIRST_EPOCH).await;
        let disk = gateway.host.get_disk();
        wait_until("the window is saved", || disk.read_file(WINDOW_FILE).is_ok()).await;
    };
    tokio::select! {
        never = gateway.intake.save_window_periodically() => match never {},
        () = close_late => {}
    }
}

#[tokio::test]
async fn window_that_lost_a_closed_epoch_is_first_used_in_a_partial_one() {
    let mut gateway = TestGateway::start_gateway();
    gateway.intake.save_window().await;
    gateway.intake.push_counts(FIRST_EPOCH, count_probes(SCANNER, 3));
    gateway.close_epoch(FIRST_EPOCH).await;
    gateway.restart_gateway();
    gateway.intake.restore_window().await;
    let causes = gateway.list_loss_causes(FIRST_EPOCH + 1).await;
    assert_eq!(gateway.intake.count_window_probes(SCANNER.parse().unwrap()).await, 0);
    assert!(causes.contains(&LossCause::GatewayStarted), "{causes:?}");
}

/// Saves five epochs. The first has 2,000 other scanners, and each has one probe of [`SCANNER`].
async fn save_five_epochs(gateway: &TestGateway) {
    for index in 0..2000 {
        gateway.intake.push_counts(
            FIRST_EPOCH,
            count_probes(&format!("{}.{}.0.1", 20 + index / 250, index % 250), 5),
        );
    }
    for index in 0..5 {
        gateway.intake.push_counts(FIRST_EPOCH + index, count_probes(SCANNER, 1));
        gateway.close_epoch(FIRST_EPOCH + index).await;
        gateway.intake.save_window().await;
    }
}

#[tokio::test]
async fn save_writes_only_the_changes_and_a_start_uses_those_before_a_damaged_file() {
    type Damage = fn(&mut Vec<u8>);
    let cases: [(usize, Damage, u32); 4] = [
        (4, |_| {}, 5),
        (4, |bytes| _ = bytes.pop(), 4),
        (4, Vec::clear, 4),
        (2, |bytes| bytes[40] ^= 1, 2),
    ];
    for (number, damage, expected) in cases {
        let mut gateway = TestGateway::start_gateway();
        save_five_epochs(&gateway).await;
        let (disk, path) = (gateway.host.get_disk(), format!("{CHANGES_DIRECTORY}/{number:03}"));
        let [snapshot, mut changes] =
            [WINDOW_FILE, &path].map(|path| disk.read_file(path).unwrap());
        assert!(
            changes.len() < snapshot.len() / 10,
            "{} of {} bytes",
            changes.len(),
            snapshot.len()
        );
        damage(&mut changes);
        disk.write_file(&path, &[&changes]).unwrap();
        assert_eq!(count_restored_probes(&mut gateway, &snapshot, FIRST_EPOCH + 5).await, expected);
        gateway.intake.advance_watermark(LISTENER, FIRST_EPOCH + 7);
        assert!(
            gateway
                .list_loss_causes(FIRST_EPOCH + 6)
                .await
                .iter()
                .any(|cause| cause.get_gap().is_some())
        );
    }
}

#[tokio::test]
async fn changes_do_not_apply_to_another_snapshot() {
    let [mut gateway, other] = [(); 2].map(|()| TestGateway::start_gateway());
    save_five_epochs(&gateway).await;
    other.intake.save_window().await;
    let snapshot = other.host.get_disk().read_file(WINDOW_FILE).unwrap();
    assert_eq!(count_restored_probes(&mut gateway, &snapshot, FIRST_EPOCH + 5).await, 0);
}

/// Restarts `gateway` in `epoch` on the window file `bytes`, and closes that epoch.
pub async fn count_restored_probes(gateway: &mut TestGateway, bytes: &[u8], epoch: Epoch) -> u32 {
    gateway.host.get_disk().write_file(WINDOW_FILE, &[bytes]).unwrap();
    gateway.set_epoch(epoch);
    gateway.restart_gateway();
    gateway.intake.restore_window().await;
    gateway.close_epoch(epoch).await;
    gateway.intake.count_window_probes(SCANNER.parse().unwrap()).await
}

/// Returns the file once it has changed.
pub async fn save_address_spaces(gateway: &TestGateway) -> Vec<u8> {
    let read_file = || gateway.host.get_disk().read_file(SPACE_FILE).ok();
    let previous = read_file();
    tokio::select! {
        never = gateway.intake.save_address_spaces_continuously() => match never {},
        () = wait_until("the spaces are saved", || read_file() != previous) => read_file().unwrap(),
    }
}

#[tokio::test]
async fn restart_with_another_address_space_learns_no_flood_of_the_unchanged_addresses() {
    let detection = DetectionSettings { flood_baseline_seconds: 3600, ..Default::default() };
    let mut gateway = TestGateway::start_with_detection(detection);
    let mut member = get_member_settings();
    member.address_space.push("10.1.0.0/24".parse().unwrap());
    gateway.intake.update_member(member.clone()).unwrap();
    let create_record = |index: u8, packets| FlowRecord {
        src_addr: [45, index, 1, 1].into(),
        dst_addr: [10, 0, 1, 1].into(),
        protocol: Some(17),
        src_port: Some(40_000),
        dst_port: Some(7777),
        packets: Some(packets),
        bytes: Some(512 * packets),
        duration_millis: Some(0),
        ..FlowRecord::EMPTY
    };
    let mut counter = Counter::new(&member.address_space, &member.unused_space);
    for index in 0..10 {
        counter.add_records(&[create_record(0, 1)]);
        gateway.intake.push_counts(FIRST_EPOCH + index, counter.take_counts());
        gateway.close_epoch(FIRST_EPOCH + index).await;
    }
    gateway.intake.save_window().await;
    save_address_spaces(&gateway).await;
    gateway.restart_gateway();
    gateway.intake.restore_window().await;
    gateway.intake.restore_address_spaces().await;
    let flood = Vec::from_iter((1..=40).map(|index| create_record(index, 8000 * EPOCH_SECONDS)));
    gateway.intake.push_counts(FIRST_EPOCH + 10, count_records(&flood));
    assert_eq!(gateway.close_epoch(FIRST_EPOCH + 10).await.1.len(), 40);
}
