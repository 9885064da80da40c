//! The rates and times of own floods in every output, against the traffic that was sent.

use std::net::IpAddr;
use std::ops::Range;

use jiff::Timestamp;
use serde_json::{Value, json};
use sodalis_collector::CountSink;
use sodalis_flow::FlowRecord;
use sodalis_protocol::LossCause;
use sodalis_sketch::{Activity, Findings, Flood, Vector};

use crate::own_floods::{create_shared_flood, wait_for_flood_events};
use crate::receivers::RecordingServer;
use crate::support::*;

const PACKET_BYTES: u64 = 468;
/// Every flood has this rate, which is 20 times the default threshold.
const PACKETS_PER_SECOND: u64 = 2_000_000;
/// The exporter's warm-up has ended by then.
const FIRST_FLOOD_INDEX: u64 = 4;
const FLOOD_WINDOW_EPOCH_COUNT: u64 = 6;

/// An NTP flood of 198.18.`octets`. The indices count epochs from [`FIRST_FLOOD_INDEX`].
struct SentFlood {
    octets: [u8; 2],
    indices: Range<u64>,
    /// Whether one record at its end has all of it. Otherwise each epoch has one.
    is_single_export: bool,
}

/// Returns a record of `epoch_count` epochs of a flood of 198.18.`octets`.
pub fn create_flood_record(octets: [u8; 2], epoch_count: u64) -> FlowRecord {
    let packets = epoch_count * 10 * PACKETS_PER_SECOND / 1000;
    FlowRecord {
        src_addr: [11, 0, 0, 1].into(),
        dst_addr: IpAddr::from([198, 18, octets[0], octets[1]]),
        protocol: Some(17),
        src_port: Some(123),
        dst_port: Some(50_000),
        packets: Some(packets),
        bytes: Some(packets * PACKET_BYTES),
        sampling_interval: 1000.try_into().ok(),
        duration_millis: Some(10_000 * epoch_count as u32 - 2),
        ..FlowRecord::EMPTY
    }
}

pub fn create_ordinary_record() -> FlowRecord {
    let record = create_flood_record([100, 1], 1);
    FlowRecord { src_port: Some(443), packets: Some(1), bytes: Some(1200), ..record }
}

impl SentFlood {
    fn new(octets: [u8; 2], indices: Range<u64>) -> Self {
        Self { octets, indices, is_single_export: false }
    }

    fn get_destination(&self) -> String {
        format!("198.18.{}.0/24", self.octets[0])
    }

    /// Returns the indices of the epochs that the export in the epoch at `index` covers.
    fn find_export(&self, index: u64) -> Option<Range<u64>> {
        match self.is_single_export {
            true => (index + 1 == self.indices.end).then(|| self.indices.clone()),
            false => self.indices.contains(&index).then_some(index..index + 1),
        }
    }
}

/// Returns the start of the epoch at `index`.
fn get_time(index: u64) -> Value {
    let second = 10 * (FIRST_EPOCH.0 + FIRST_FLOOD_INDEX + index);
    json!(Timestamp::from_second(second as i64).unwrap())
}

/// Returns the start and the end of all `floods`.
fn find_period<'a>(floods: impl Iterator<Item = &'a SentFlood> + Clone) -> [u64; 2] {
    let starts = floods.clone().map(|it| it.indices.start);
    [starts.min().unwrap(), floods.map(|it| it.indices.end).max().unwrap()]
}

/// The noise of the packet rate is below the threshold. The bit rate has none.
#[track_caller]
fn assert_rates([packet_rate, bit_rate]: [&Value; 2], flood_count: u64) {
    let parse_rate = |rate: &Value| rate.to_string().trim_matches('"').parse::<u64>().unwrap();
    let expected = flood_count * PACKETS_PER_SECOND;
    assert!(
        parse_rate(packet_rate).abs_diff(expected) <= expected / 20,
        "{packet_rate}, expected {expected}"
    );
    let expected = expected * PACKET_BYTES * 8;
    assert!(
        parse_rate(bit_rate).abs_diff(expected) <= expected / 100,
        "{bit_rate}, expected {expected}"
    );
}

/// Runs the epoch at `index`. Its result has the member's vote, as if several members had its floods.
/// Returns that vote's rate.
fn run_epoch(gateway: &TestGateway, floods: &[SentFlood], index: u64) -> Option<u64> {
    let records = floods.iter().filter_map(|flood| {
        Some(create_flood_record(flood.octets, flood.find_export(index)?.count() as u64))
    });
    let records = Vec::from_iter(records.chain([create_ordinary_record()]));
    let report = gateway.detect_in_records(&[&records]);
    let rate = report.activity.flood_rates.get(&Vector::Ntp).copied();
    let floods = rate.map(|it| Flood { vector: Vector::Ntp, min_packets_per_second: it });
    gateway.publish_findings(&Findings {
        sources: Vec::from_iter(rate.map(|_| create_flooder("11.0.0.1", &[Vector::Ntp]))),
        activity: Activity { floods: Vec::from_iter(floods), ..Activity::default() },
        ..Findings::default()
    });
    rate
}

fn format_receivers(chat: &RecordingServer, alertmanager: &RecordingServer) -> String {
    format!(
        "[[webhooks]]\nurl = '{}/'\ntemplate = '\"{{{{ text }}}}\"'\n\
         [[webhooks]]\nformat = 'alertmanager'\nurl = '{}'",
        chat.server.url, alertmanager.server.url
    )
}

/// At most `concurrent_count` of `floods` run at once. The gateway restarts before `restart_index`.
fn check_outputs(floods: &[SentFlood], concurrent_count: u64, restart_index: Option<u64>) {
    let [chat, alertmanager] = [(); 2].map(|()| RecordingServer::start_server());
    let settings = format_receivers(&chat, &alertmanager);
    let mut gateway = TestGateway::start_gateway(&settings);
    gateway.wait_for_receivers();
    (0..FIRST_FLOOD_INDEX).for_each(|_| assert_eq!(run_epoch(&gateway, &[], 0), None));
    let [start_index, end_index] = find_period(floods.iter());
    let mut vote_rates = Vec::new();
    for index in 0..end_index {
        if Some(index) == restart_index {
            wait_for_flood_events(&gateway, 1);
            gateway = gateway.restart_gateway(&settings);
        }
        vote_rates.extend(run_epoch(&gateway, floods, index));
    }

    let status = wait_until("the status has the whole period of the floods", || {
        let status = gateway.fetch_json("/v1/status")["own_floods"].take();
        let heaviest = status["heaviest"].as_array()?;
        let list_times = |name| heaviest.iter().map(move |flood: &Value| flood[name].as_str());
        let period = json!([list_times("first_seen").min(), list_times("last_seen").max()]);
        (period == json!([get_time(start_index), get_time(end_index)])).then_some(status)
    });
    assert_rates([&status["packets_per_second"], &status["bits_per_second"]], concurrent_count);
    assert_rates([&json!(vote_rates.iter().max()), &status["bits_per_second"]], concurrent_count);
    wait_until("the page has the rates of the status", || {
        let annotations = alertmanager.wait_for_bodies(1).pop()?[0]["annotations"].clone();
        let has_rate = |name: &str| annotations[name].as_str() == Some(&status[name].to_string());
        (has_rate("packets_per_second") && has_rate("bits_per_second")).then_some(())
    });

    for index in end_index..end_index + FLOOD_WINDOW_EPOCH_COUNT + 3 {
        vote_rates.extend(run_epoch(&gateway, floods, index));
    }
    let destinations =
        std::collections::BTreeSet::from_iter(floods.iter().map(SentFlood::get_destination));
    let events = wait_for_flood_events(&gateway, 2 * destinations.len());
    assert_eq!(events.len(), 2 * destinations.len());
    for event in &events {
        let [start, end] =
            find_period(floods.iter().filter(|it| event["destination"] == it.get_destination()));
        assert_eq!(event["first_seen"], get_time(start), "{event}");
        assert_rates([&event["peak_packets_per_second"], &event["peak_bits_per_second"]], 1);
        if event["type"] == "own_flood_ended" {
            assert_eq!(event["last_seen"], get_time(end), "{event}");
            assert_eq!(event.get("flows_stopped"), None, "{event}");
            let destination = event["destination"].as_str().unwrap();
            let sentence = format!("{destination} has ended after {} s.", 10 * (end - start));
            wait_until(&format!("the chat has {sentence:?}"), || {
                json!(chat.wait_for_bodies(1)).to_string().contains(&sentence).then_some(())
            });
        }
    }
    let timeline = gateway.fetch_json("/v1/timeline");
    let lanes = timeline["floods"].as_array().unwrap().iter().filter(|it| it["is_own"] == true);
    let expected = json!([get_time(start_index), get_time(end_index)]);
    assert_eq!(Vec::from_iter(lanes.map(|it| json!([it["start"], it["end"]]))), [expected]);

    // A vote starts with the first export, and is repeated for the flood window after the last.
    let has_export = |&index: &u64| floods.iter().any(|it| it.find_export(index).is_some());
    let vote_count = end_index + FLOOD_WINDOW_EPOCH_COUNT - 1 - (0..).find(has_export).unwrap();
    assert_eq!(vote_rates.len() as u64, vote_count);
    wait_until("the trend has each epoch of the flood", || {
        let series = gateway.fetch_json("/v1/trends?vector=ntp&since=1h");
        let counts = series["points"].as_array()?.iter().map(|it| it["epochs"].as_u64().unwrap());
        (counts.sum::<u64>() == vote_count).then_some(())
    });
    let series = gateway.fetch_json("/v1/trends?vector=ntp&since=1h");
    let points = series["points"].as_array().unwrap().iter();
    let peak = points.map(|point| point["peak_packets_per_second"].as_u64().unwrap()).max();
    // A result has the rate as a power of ten.
    assert_eq!(peak, vote_rates.into_iter().max().map(|rate| 10u64.pow(rate.ilog10())));
}

/// From 08:00:40 to 08:01:40, one flood spans a restart, one moves, and one arrives in a single export.
pub fn run_mixed_floods(mut gateway: TestGateway) -> TestGateway {
    let floods = [
        SentFlood::new([1, 1], 0..6),
        SentFlood::new([2, 1], 3..4),
        SentFlood::new([3, 1], 4..5),
        SentFlood { is_single_export: true, ..SentFlood::new([4, 1], 3..6) },
    ];
    (0..FIRST_FLOOD_INDEX).for_each(|_| _ = run_epoch(&gateway, &[], 0));
    for index in 0..6 {
        if index == 3 {
            wait_for_flood_events(&gateway, 1);
            gateway = gateway.restart_gateway("");
        }
        run_epoch(&gateway, &floods, index);
    }
    gateway
}

#[test]
fn flood_that_moves_between_prefixes_and_addresses_is_reported_as_sent() {
    let targets = (0..).zip([[1, 1], [2, 1], [2, 2], [2, 3], [3, 1]]);
    let floods = targets.map(|(index, octets)| SentFlood::new(octets, index..index + 1));
    check_outputs(&Vec::from_iter(floods), 1, None);
}

#[test]
fn overlapping_floods_are_reported_as_sent() {
    check_outputs(&[SentFlood::new([1, 1], 0..3), SentFlood::new([2, 1], 2..5)], 2, None);
}

#[test]
fn flood_in_one_export_is_reported_as_sent() {
    let flood = SentFlood { is_single_export: true, ..SentFlood::new([1, 1], 0..5) };
    check_outputs(&[flood], 1, None);
}

#[test]
fn late_export_of_an_earlier_flood_is_reported_as_sent() {
    let flood = SentFlood { is_single_export: true, ..SentFlood::new([1, 1], 0..6) };
    check_outputs(&[flood, SentFlood::new([2, 1], 3..5)], 2, None);
}

#[test]
fn flood_that_spans_a_restart_is_reported_as_sent() {
    check_outputs(&[SentFlood::new([1, 1], 0..6)], 1, Some(3));
}

#[test]
fn absence_of_floods_is_unknown_until_that_of_an_earlier_process_has_ended() {
    let gateway = TestGateway::start_gateway("");
    run_epoch(&gateway, &[SentFlood::new([1, 1], 0..1)], 0);
    wait_for_flood_events(&gateway, 1);
    let gateway = gateway.restart_gateway("");
    for index in 0..=FLOOD_WINDOW_EPOCH_COUNT + 2 {
        run_epoch(&gateway, &[], index);
        let is_known = || gateway.fetch_json("/v1/status")["own_floods"]["is_known"] == true;
        match index == FLOOD_WINDOW_EPOCH_COUNT + 2 {
            true => wait_until("the status has the epoch", || is_known().then_some(())),
            false => assert!(!is_known(), "index={index}"),
        }
    }
}

/// Runs a flood of 20 s from one of two exporters, and the epochs until its end. After the flood, that
/// exporter has a record in each epoch whose index `has_records` accepts.
pub fn run_interrupted_flood(gateway: &TestGateway, has_records: fn(u64) -> bool) {
    let (flood, ordinary) = ([create_flood_record([1, 1], 1)], [create_ordinary_record()]);
    for _ in 0..2 {
        gateway.detect_in_records(&[&ordinary, &flood]);
        gateway.publish_sources(Vec::new());
    }
    wait_for_flood_events(gateway, 1);
    for index in 1..=FLOOD_WINDOW_EPOCH_COUNT + 1 {
        gateway.detect_in_records(&[&ordinary, &ordinary[..usize::from(has_records(index))]]);
        gateway.publish_sources(Vec::new());
    }
}

#[test]
fn end_of_a_flood_says_whether_its_exporter_has_stopped() {
    let cases: [(fn(_) -> _, _); 4] = [
        (|_| false, true),
        (|index| index < 3, true),
        (|index| index == FLOOD_WINDOW_EPOCH_COUNT, false),
        (|_| true, false),
    ];
    for (has_records, expected) in cases {
        let [chat, alertmanager] = [(); 2].map(|()| RecordingServer::start_server());
        let gateway = TestGateway::start_gateway(&format_receivers(&chat, &alertmanager));
        gateway.wait_for_receivers();
        run_interrupted_flood(&gateway, has_records);
        let end = wait_for_flood_events(&gateway, 2).remove(1);
        assert_eq!(end["flows_stopped"] == true, expected, "{end}");
        let text = wait_until("the chat has the end", || {
            Some(json!(chat.wait_for_bodies(1)).to_string()).filter(|it| it.contains("Its peak"))
        });
        assert_eq!(text.contains("Flow records stopped after 20 s"), expected, "{text}");
        assert_eq!(text.contains("has ended after 20 s"), !expected, "{text}");
        let alert = wait_until("the alert is resolved", || {
            let alerts = alertmanager.wait_for_bodies(1).into_iter().map(|it| it[0].clone());
            alerts.into_iter().find(|alert| alert.get("endsAt").is_some())
        });
        assert_eq!(alert.to_string().contains("Flow records have stopped"), expected, "{alert}");
    }
}

/// Runs a flood of 10 s, and then 12 epochs that the gateway's detector misses.
fn miss_end_of_flood(has_restart: bool) -> TestGateway {
    let gateway = TestGateway::start_gateway("");
    let records = [create_flood_record([1, 1], 1), create_flood_record([1, 2], 1)];
    gateway.detect_in_records(&[&records]);
    gateway.publish_findings(&create_shared_flood(Vector::Ntp));
    wait_for_flood_events(&gateway, 1);
    gateway.append_failed_epochs(12);
    gateway.set_time(FIRST_EPOCH + 12, 1);
    if has_restart { gateway.restart_gateway("") } else { gateway }
}

#[test]
fn flood_that_ends_during_a_stop_or_a_suspension_is_marked() {
    for has_restart in [true, false] {
        let gateway = miss_end_of_flood(has_restart);
        (0..=FLOOD_WINDOW_EPOCH_COUNT + 2).for_each(|index| _ = run_epoch(&gateway, &[], index));
        let end = wait_for_flood_events(&gateway, 2).remove(1);
        assert_eq!(end["flows_stopped"], true, "has_restart={has_restart}: {end}");
    }
}

#[test]
fn new_flood_after_a_stop_or_a_suspension_inherits_nothing() {
    for (has_restart, delay_epoch_count) in [(true, 0), (true, 4), (false, 0)] {
        let gateway = miss_end_of_flood(has_restart);
        (0..delay_epoch_count).for_each(|index| _ = run_epoch(&gateway, &[], index));
        gateway.detect_in_records(&[&[create_flood_record([1, 1], 1)]]);
        let epoch = gateway.publish_sources(Vec::new());
        let start_time = json!(Timestamp::from_second(10 * epoch.0 as i64).unwrap());
        let [old_start, old_end, start] = wait_for_flood_events(&gateway, 3).try_into().unwrap();
        assert_eq!(
            json!([old_end["type"], old_end["last_seen"], old_end["flows_stopped"]]),
            json!(["own_flood_ended", old_start["last_seen"], true])
        );
        assert_eq!(start["type"], "own_flood_started");
        let status = gateway.fetch_json("/v1/status")["own_floods"]["heaviest"][0].take();
        for flood in [start, status] {
            assert_eq!(flood["first_seen"], start_time, "{flood}");
            assert_rates([&flood["peak_packets_per_second"], &flood["peak_bits_per_second"]], 1);
            assert_ne!(flood["shared"], true, "{flood}");
        }
    }
}

#[test]
fn reload_of_the_address_space_marks_only_the_flood_of_a_stopped_exporter() {
    for has_records in [true, false] {
        let gateway = TestGateway::start_gateway("");
        let (flood, ordinary) = ([create_flood_record([1, 1], 1)], [create_ordinary_record()]);
        gateway.detect_in_records(&[&ordinary, &flood]);
        gateway.publish_sources(Vec::new());
        wait_for_flood_events(&gateway, 1);
        for (index, space) in (0..=FLOOD_WINDOW_EPOCH_COUNT).zip(19..) {
            if index < 2 {
                let config = gateway.read_file("gateway.toml");
                let config =
                    config.replace(&format!("128.0/{}", space - 1), &format!("128.0/{space}"));
                std::fs::write(gateway.get_path("gateway.toml"), config).unwrap();
                gateway.run_command("reload").unwrap();
            }
            gateway.detect_in_records(&[&ordinary, &ordinary[..usize::from(has_records)]]);
            gateway.publish_sources(Vec::new());
        }
        let end = wait_for_flood_events(&gateway, 2).remove(1);
        assert_eq!(end["flows_stopped"] == true, !has_records, "{end}");
    }
}

/// The router exports once a minute. The export at index 11 is lost, or a new process finds no rate in it.
#[test]
fn flood_outlasts_one_missed_export_and_only_then_ends_with_the_mark() {
    // The loss at index 5 is in the epoch of the first export.
    for (loss_index, is_continued) in
        [(Some(11), true), (Some(5), true), (Some(11), false), (None, true)]
    {
        let mut gateway = TestGateway::start_gateway("");
        let create_flood =
            |indices| SentFlood { is_single_export: true, ..SentFlood::new([1, 1], indices) };
        let floods = [create_flood(0..6), create_flood(12..18)];
        for index in 0..18 + FLOOD_WINDOW_EPOCH_COUNT + 2 {
            if index == 7 && loss_index.is_none() {
                wait_for_flood_events(&gateway, 1);
                gateway = gateway.restart_gateway("");
            } else if Some(index) == loss_index {
                gateway.intake.record_loss(FIRST_EPOCH + index, LossCause::CollectorStarted);
            }
            run_epoch(&gateway, &floods[..1 + usize::from(is_continued)], index);
        }
        let [start, end] = wait_for_flood_events(&gateway, 2).try_into().unwrap();
        let parse_time = |time: &Value| time.as_str().unwrap().parse::<Timestamp>().unwrap();
        let duration =
            parse_time(&end["last_seen"]).duration_since(parse_time(&start["first_seen"]));
        assert_eq!(
            (duration.as_secs(), end["flows_stopped"] == true),
            if is_continued { (180, false) } else { (60, true) },
            "loss_index={loss_index:?}"
        );
    }
}

#[test]
fn silence_of_an_exporter_with_little_traffic_marks_no_flood() {
    let gateway = TestGateway::start_gateway("");
    let (flood, ordinary) = ([create_flood_record([1, 1], 1)], [create_ordinary_record()]);
    let syn = FlowRecord {
        protocol: Some(6),
        tcp_flags: Some(2),
        bytes: Some(60),
        ..create_ordinary_record()
    };
    gateway.detect_in_records(&[&flood, &[syn]]);
    gateway.publish_sources(Vec::new());
    wait_for_flood_events(&gateway, 1);
    for _ in 0..=FLOOD_WINDOW_EPOCH_COUNT {
        gateway.detect_in_records(&[&ordinary]);
        gateway.publish_sources(Vec::new());
    }
    let end = wait_for_flood_events(&gateway, 2).remove(1);
    assert_eq!(end.get("flows_stopped"), None, "{end}");
}

#[test]
fn each_of_over_1000_floods_starts_and_ends_once() {
    let gateway = TestGateway::start_gateway("");
    let targets = (0..=255).flat_map(|octet| [[45, 0, octet, 1], [198, 18, octet / 2, 1]]);
    let targets = std::collections::BTreeSet::from_iter(targets);
    let records = Vec::from_iter(targets.into_iter().flat_map(|target| {
        [53, 123, 1900].map(|port| FlowRecord {
            dst_addr: target.into(),
            src_port: Some(port),
            bytes: Some(20_000 * 1400),
            ..create_flood_record([1, 1], 1)
        })
    }));
    for index in 0..4 + FLOOD_WINDOW_EPOCH_COUNT + 1 {
        gateway.detect_in_records(&[if index < 4 { &records } else { &records[..0] }]);
        gateway.publish_sources(Vec::new());
    }
    let events = wait_for_flood_events(&gateway, 2 * 1000);
    let is_of_slash_24 = |event: &&Value| event["destination"].as_str().unwrap().ends_with("/24");
    for event_type in ["own_flood_started", "own_flood_ended"] {
        let events = events.iter().filter(is_of_slash_24).filter(|it| it["type"] == event_type);
        assert_eq!(events.count(), records.len(), "{event_type}");
    }
}

/// One export is lost during the restart, and the next has no rate, because it has running totals or
/// deltas that keep their flow's start.
#[test]
fn flood_outlasts_two_missed_exports_after_a_restart() {
    for is_collector_restart in [false, true] {
        let mut gateway = TestGateway::start_gateway("");
        let floods = [0..6, 18..24]
            .map(|indices| SentFlood { is_single_export: true, ..SentFlood::new([1, 1], indices) });
        for index in 0..24 + FLOOD_WINDOW_EPOCH_COUNT + 2 {
            if index == 11 && is_collector_restart {
                gateway.intake.record_loss(FIRST_EPOCH + index, LossCause::CollectorStarted);
            } else if index == 7 && !is_collector_restart {
                wait_for_flood_events(&gateway, 1);
                gateway = gateway.restart_gateway("");
            }
            run_epoch(&gateway, &floods, index);
        }
        let end = wait_for_flood_events(&gateway, 2).remove(1);
        assert_eq!(end.get("flows_stopped"), None, "the flood is announced again");
    }
}
