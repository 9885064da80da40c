//! The epochs to which the consortium's and the member's detection settings apply.

use std::time::Duration;

use sodalis_collector::CountSink;
use sodalis_detect::MemberPolicy;
use sodalis_flow::FlowRecord;
use sodalis_protocol::ledger::Status;
use sodalis_protocol::rpc::encode_message;
use sodalis_protocol::testing::TestConsortium;
use sodalis_protocol::{Consortium, DetectionSettings, Epoch, LossCause};

use crate::support::*;

fn add_version(gateway: &TestGateway, first_epoch: Epoch, change: fn(&mut DetectionSettings)) {
    let mut history = Consortium::clone(&gateway.consortium.borrow());
    let mut successor = history.get_latest().create_successor(first_epoch);
    change(&mut successor.detection);
    history.append_version(TestConsortium::sign_configuration(successor)).unwrap();
    gateway.consortium.send_replace(history.into());
}

/// Sends 20 probes of each of `sources`, lets them merge, and returns the reported prefixes.
async fn run_epoch(gateway: &TestGateway, epoch: Epoch, sources: &[&str]) -> Vec<String> {
    sources.iter().for_each(|source| gateway.intake.push_counts(epoch, count_probes(source, 20)));
    tokio::time::sleep(Duration::from_secs(1)).await;
    gateway.intake.advance_watermark(LISTENER, epoch + 1);
    gateway.close_epoch(epoch).await.1
}

#[tokio::test(start_paused = true)]
async fn allowlist_of_a_version_applies_to_exactly_its_epochs() {
    let allowlist = vec!["45.9.0.0/16".parse().unwrap()];
    let detection = DetectionSettings { allowlist, ..DetectionSettings::create_plain() };
    let gateway = TestGateway::start_with_detection(detection);
    add_version(&gateway, FIRST_EPOCH + 2, |it| {
        it.allowlist = vec!["45.8.0.0/16".parse().unwrap()]
    });
    for (index, expected) in [(0, "45.8.1.0/24"), (1, "45.8.1.0/24"), (2, "45.9.1.0/24")] {
        let prefixes = run_epoch(&gateway, FIRST_EPOCH + index, &["45.8.1.1", "45.9.1.1"]).await;
        assert_eq!(prefixes, [expected], "index={index}");
    }
}

#[tokio::test(start_paused = true)]
async fn raised_threshold_of_the_consortium_disables_no_allowlist() {
    let gateway = TestGateway::start_gateway();
    add_version(&gateway, FIRST_EPOCH + 1, |detection| detection.scan_min_probes = 10);
    let allowlist = vec!["45.8.1.1/32".parse().unwrap()];
    let policy = MemberPolicy { scan_min_probes: Some(8), allowlist, ..MemberPolicy::default() };
    let member = sodalis_detect::MemberSettings {
        detection: policy,
        ..crate::support::get_member_settings()
    };
    gateway.intake.update_member(member).unwrap();
    for index in 0..2 {
        let prefixes = run_epoch(&gateway, FIRST_EPOCH + index, &["45.8.1.1", "45.9.1.1"]).await;
        assert_eq!(prefixes, ["45.9.1.0/24"], "index={index}");
    }
}

#[tokio::test(start_paused = true)]
async fn rule_that_needs_discarded_records_is_a_window_gap() {
    type Change = fn(&mut DetectionSettings);
    let cases: [(Change, u64); 6] = [
        (|detection| detection.scan_min_probes = 20, WINDOW_EPOCHS - 1),
        (|detection| detection.scan_min_destinations = 9, WINDOW_EPOCHS - 1),
        (|detection| detection.scan_used_space = true, WINDOW_EPOCHS - 1),
        (|detection| detection.flood_baseline_seconds = 300, WINDOW_EPOCHS - 1),
        (|detection| detection.scan_window_seconds *= 2, 2 * WINDOW_EPOCHS - 1),
        (|detection| detection.scan_min_probes = 4, 0),
    ];
    for (change, gap_epoch_count) in cases {
        let (gateway, first_index) = (TestGateway::start_gateway(), 3 * WINDOW_EPOCHS);
        add_version(&gateway, FIRST_EPOCH + first_index, change);
        for index in 0..2 * first_index {
            tokio::time::sleep(Duration::from_secs(EPOCH_SECONDS)).await;
            gateway.intake.advance_watermark(LISTENER, FIRST_EPOCH + index + 1);
            let causes = gateway.list_loss_causes(FIRST_EPOCH + index).await;
            let has_gap = (first_index..first_index + gap_epoch_count).contains(&index);
            let expected = Vec::from_iter(has_gap.then_some(LossCause::WindowGap));
            assert!(index < first_index - 1 || causes == expected, "index={index}: {causes:?}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn lowered_sender_threshold_lists_no_ordinary_sender_in_a_flood() {
    let gateway = TestGateway::start_with_detection(DetectionSettings {
        flood_min_packets_per_second: 100,
        flood_min_sampled_packets: 1000,
        flood_baseline_seconds: 10 * EPOCH_SECONDS as u32,
        ..DetectionSettings::create_plain()
    });
    let first_epoch = FIRST_EPOCH + 15;
    add_version(&gateway, first_epoch, |detection| detection.flood_min_sampled_packets = 10);
    for epoch in (FIRST_EPOCH.0..=first_epoch.0).map(Epoch) {
        // Only epochs within the gateway's uptime end the warm-up.
        tokio::time::sleep(Duration::from_secs(EPOCH_SECONDS)).await;
        gateway.intake.push_counts(epoch, count_syns("45.8.1.1", "10.0.1.1", 1, 100));
        if epoch == first_epoch {
            gateway.intake.push_counts(epoch, count_syns("45.9.1.1", "10.0.1.1", 1, 200_000));
        }
        let expected = Vec::from_iter((epoch == first_epoch).then_some("45.9.1.0/24"));
        assert_eq!(run_epoch(&gateway, epoch, &[]).await, expected, "epoch={epoch}");
    }
}

#[tokio::test(start_paused = true)]
async fn own_rule_that_needs_discarded_records_is_a_window_gap() {
    let create_settings = |scan_min_probes, allowlist: &[&str]| {
        let allowlist = allowlist.iter().map(|entry| entry.parse().unwrap()).collect();
        let detection = MemberPolicy { scan_min_probes, allowlist, ..MemberPolicy::default() };
        sodalis_detect::MemberSettings { detection, ..get_member_settings() }
    };
    for (updated, is_gap) in [
        (create_settings(Some(20), &["45.8.0.0/16"]), true),
        (create_settings(Some(8), &["45.8.0.0/17"]), true),
        (create_settings(Some(8), &[]), true),
        (create_settings(None, &["45.8.0.0/17", "45.8.128.0/17", "45.9.1.1/32"]), false),
    ] {
        let (gateway, first_index) = (TestGateway::start_gateway(), 2 * WINDOW_EPOCHS);
        gateway.intake.update_member(create_settings(Some(8), &["45.8.0.0/16"])).unwrap();
        for index in 0..2 * first_index {
            tokio::time::sleep(Duration::from_secs(EPOCH_SECONDS)).await;
            if index == first_index {
                gateway.intake.update_member(updated.clone()).unwrap();
            }
            gateway.intake.advance_watermark(LISTENER, FIRST_EPOCH + index + 1);
            let causes = gateway.list_loss_causes(FIRST_EPOCH + index).await;
            let has_gap = is_gap && (first_index..first_index + WINDOW_EPOCHS).contains(&index);
            let expected = Vec::from_iter(has_gap.then_some(LossCause::WindowGap));
            assert!(index < first_index - 1 || causes == expected, "index={index}: {causes:?}");
        }
    }
}

/// The window lacks the earlier probes of the entry's hosts, and such a loss must name its member.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "the window gap shows the end of the entry")]
async fn end_of_an_own_allowlist_entry_is_secret() {
    let (gateway, mut settings) = (TestGateway::start_gateway(), get_member_settings());
    settings.detection.allowlist.push("45.8.0.0/16".parse().unwrap());
    gateway.intake.update_member(settings).unwrap();
    let mut causes = Vec::new();
    for index in 0..=2 * WINDOW_EPOCHS {
        tokio::time::sleep(Duration::from_secs(EPOCH_SECONDS)).await;
        if index == 2 * WINDOW_EPOCHS {
            assert_eq!(causes, []);
            gateway.intake.update_member(get_member_settings()).unwrap();
        }
        gateway.intake.advance_watermark(LISTENER, FIRST_EPOCH + index + 1);
        causes = gateway.list_loss_causes(FIRST_EPOCH + index).await;
    }
    assert_eq!(causes, [], "the window gap shows the end of the entry");
}

const SLOW_EPOCH_COUNT: u64 = 40;

fn start_slow_gateway(feature_level: u32) -> TestGateway {
    let mut gateway = TestGateway::start_gateway();
    let keys = TestConsortium::with_groups(sodalis_protocol::GroupSet::FOUR, 5, |it| {
        (it.feature_level, it.timing.epoch_seconds) = (feature_level, EPOCH_SECONDS);
        it.detection.scan_window_seconds = EPOCH_SECONDS as u32;
        it.detection.slow_scan_window_seconds = (SLOW_EPOCH_COUNT * EPOCH_SECONDS) as u32;
    });
    gateway.consortium.send_replace(keys.consortium);
    gateway.restart_gateway();
    gateway
}

/// Returns the epochs of a slow scanner's votes, if the epoch of its first one has `status`.
async fn list_slow_votes(feature_level: u32, status: Status) -> Vec<u64> {
    let (gateway, mut indexes) = (start_slow_gateway(feature_level), Vec::new());
    let is_disclosed = gateway.consortium.borrow().get_latest().may_disclose_result(status);
    for index in 0..3 * SLOW_EPOCH_COUNT {
        let epoch = FIRST_EPOCH + index;
        // At least five of these precede one turn.
        if index < 9 {
            let destination =
                format!("{}{}", UNUSED_ADDRESS.trim_end_matches(char::is_numeric), index + 1);
            gateway.intake.push_counts(epoch, count_syns("45.1.2.3", &destination, 1, 2));
        }
        let has_vote = !run_epoch(&gateway, epoch, &[]).await.is_empty();
        indexes.extend(has_vote.then_some(index));
        gateway.intake.record_outcome(epoch, !has_vote || indexes.len() > 1 || is_disclosed);
    }
    indexes
}

#[tokio::test(start_paused = true)]
async fn slow_votes_of_an_unpublished_epoch_are_repeated_from_feature_level_2_on() {
    let indexes = list_slow_votes(1, Status::Withheld).await;
    assert_eq!(indexes.len(), 1);
    assert_eq!(list_slow_votes(2, Status::Withheld).await, [indexes[0], indexes[0] + 16]);
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "the turn is discarded")]
async fn slow_votes_of_a_failed_epoch_are_repeated() {
    assert_eq!(list_slow_votes(2, Status::Failed).await.len(), 2, "the turn is discarded");
}

#[tokio::test(start_paused = true)]
async fn loss_is_marked_in_each_epoch_that_repeats_a_turn_of_its_window() {
    const LOSS_INDEX: u64 = 50;
    let last_index = LOSS_INDEX + SLOW_EPOCH_COUNT;
    for (cause, expected) in [
        (LossCause::CollectorSuspended, LossCause::WindowGap),
        (LossCause::SocketFull, LossCause::SocketFull),
    ] {
        let (gateway, mut marked_indexes) = (start_slow_gateway(2), Vec::new());
        for index in 0..last_index + 2 * SLOW_EPOCH_COUNT {
            tokio::time::sleep(Duration::from_secs(EPOCH_SECONDS)).await;
            let epoch = FIRST_EPOCH + index;
            if index == LOSS_INDEX {
                gateway.intake.record_loss(epoch, cause);
            }
            gateway.intake.advance_watermark(LISTENER, epoch + 1);
            let is_marked = gateway.list_loss_causes(epoch).await == [expected];
            marked_indexes.extend(index.checked_sub(last_index).filter(|_| is_marked));
            // The first two are those of one turn. The window of the third follows the loss.
            let is_withheld = [last_index - 3, last_index + 13, last_index + 1].contains(&index);
            gateway.intake.record_outcome(epoch, !is_withheld);
        }
        assert_eq!(marked_indexes, [0, 13, 29], "cause={cause:?}");
    }
}

/// A collector of release 0.4.0 ignores the key.
#[tokio::test(start_paused = true)]
async fn collectors_and_detector_share_a_secret_contact_key_from_feature_level_2_on() {
    let create_record = |source: [u8; 4], destination: [u8; 4], ports: [u16; 2]| FlowRecord {
        src_addr: source.into(),
        dst_addr: destination.into(),
        protocol: Some(17),
        src_port: Some(ports[0]),
        dst_port: Some(ports[1]),
        packets: Some(200),
        bytes: Some(200 * 76),
        sampling_interval: std::num::NonZeroU32::new(1000),
        duration_millis: Some(0),
        ..FlowRecord::EMPTY
    };
    let (client, server) = ([10, 0, 1, 1], [45, 0, 0, 7]);
    for feature_level in [1, 2] {
        let mut gateway = TestGateway::start_with_detection(DetectionSettings::default());
        let keys = TestConsortium::with_changes(5, |it| {
            (it.feature_level, it.timing.epoch_seconds) = (feature_level, EPOCH_SECONDS);
        });
        gateway.consortium.send_replace(keys.consortium);
        gateway.restart_gateway();
        let (uplink, task) = gateway.connect_uplink().await;
        let mut counter = uplink.get_assignment().unwrap().0.create_counter();
        let request = [create_record(client, server, [40_000, 123])];
        counter.add_records(&request);
        let is_public =
            encode_message(&counter.take_counts()) == encode_message(&count_records(&request));
        assert_eq!(is_public, feature_level == 1);
        let mut prefixes = Vec::new();
        for index in 0..8 {
            tokio::time::sleep(Duration::from_secs(EPOCH_SECONDS)).await;
            counter.add_records(&request);
            for number in 0..if index == 7 { 250 } else { 0 } {
                counter.add_records(&[create_record([45, number, 0, 7], client, [123, 40_000])]);
            }
            uplink.push_counts(FIRST_EPOCH + index, counter.take_counts());
            uplink.advance_watermark(LISTENER, FIRST_EPOCH + index + 1);
            prefixes = gateway.close_epoch(FIRST_EPOCH + index).await.1;
        }
        drop(task);
        let has_server = prefixes.contains(&"45.0.0.0/24".to_owned());
        assert_eq!((prefixes.len(), has_server), (249, false), "feature_level={feature_level}");
    }
}
