//! Floods of the member itself: their events, metrics and status.

use serde_json::{Value, json};
use sodalis_generator::FlowRecord;
use sodalis_sketch::{Activity, Findings, Flood, Vector};

use crate::events::fetch_events;
use crate::support::*;

/// Returns the findings of an epoch in which several members are flooded with `vector`.
pub fn create_shared_flood(vector: Vector) -> Findings {
    let floods = vec![Flood { vector, min_packets_per_second: 100_000 }];
    Findings { activity: Activity { floods, ..Activity::default() }, ..Findings::default() }
}

/// Runs epochs with an NTP flood of 2M packets a second on each of the member's first
/// `destination_count` /24s, until the status has exactly those. Each epoch gets the result
/// `findings`, or else fails.
pub fn run_until_flooded(
    gateway: &TestGateway,
    destination_count: u8,
    findings: Option<&Findings>,
) {
    let create_record = |octet| {
        let destination = [198, 18, octet, 1].into();
        let record = FlowRecord::new_udp([11, 0, 0, 1].into(), destination, 123, 50_000);
        FlowRecord { packets: 2000, packet_bytes: 468, ..record }
    };
    let ordinary = FlowRecord::new_udp([12, 0, 0, 1].into(), [198, 18, 100, 1].into(), 443, 50_000);
    let records = Vec::from_iter((0..destination_count).map(create_record).chain([ordinary]));
    wait_until(&format!("the member has {destination_count} floods"), || {
        (gateway.fetch_json("/v1/status")["own_floods"]["count"] == destination_count)
            .then_some(())
            .or_else(|| {
                gateway.run_epoch(&records, findings);
                None
            })
    });
}

#[track_caller]
pub fn wait_for_flood_events(gateway: &TestGateway, count: usize) -> Vec<Value> {
    wait_until(&format!("the log has {count} events of own floods"), || {
        (gateway.fetch_response("/v1/events").0 != 503).then_some(())?;
        let events = fetch_events(gateway, "type=own_flood_started,own_flood_ended");
        Some(events).filter(|events| events.len() >= count)
    })
}

fn select_fields(event: &Value) -> Value {
    json!([event["type"], event["destination"], event["vector"], event["shared"]])
}

#[test]
fn flood_of_only_this_member_has_events_metrics_and_a_status() {
    let (gateway, findings) = (TestGateway::start_gateway(""), create_shared_flood(Vector::Syn));
    assert_contains(&gateway.fetch_text("/metrics"), "sodalis_gateway_own_floods 0\n");
    run_until_flooded(&gateway, 1, Some(&findings));
    let start = wait_for_flood_events(&gateway, 1).remove(0);
    assert_eq!(select_fields(&start), json!(["own_flood_started", "198.18.0.0/24", "ntp", false]));
    // The packet rate has the noise of the threshold. A slow test can put two records in one epoch.
    let [packet_rate, bit_rate] =
        ["packets_per_second", "bits_per_second"].map(|name| start[name].as_u64().unwrap());
    assert!(
        packet_rate > 1_800_000 && (420..520).contains(&(bit_rate / 8 / packet_rate)),
        "{start}"
    );
    let metrics = gateway.fetch_text("/metrics");
    assert_contains(&metrics, "sodalis_gateway_own_floods 1\n");
    let labels = r#"{destination="198.18.0.0/24",vector="ntp",shared="false"}"#;
    assert_contains(&metrics, &format!("sodalis_gateway_own_flood_bits_per_second{labels} "));

    run_until_flooded(&gateway, 0, Some(&create_shared_flood(Vector::Ntp)));
    let [_, end] = wait_for_flood_events(&gateway, 2).try_into().unwrap();
    assert_eq!(select_fields(&end), json!(["own_flood_ended", "198.18.0.0/24", "ntp", true]));
    assert_eq!(end["first_seen"], start["first_seen"]);
    assert!(end["peak_packets_per_second"].as_u64() >= Some(packet_rate), "{end}");
    assert!(!gateway.fetch_text("/metrics").contains("198.18.0.0/24"));
}

#[test]
fn flood_starts_and_ends_once_while_epochs_fail_and_the_gateway_restarts() {
    let gateway = TestGateway::start_gateway("");
    run_until_flooded(&gateway, 2, None);
    wait_for_flood_events(&gateway, 2);
    // The second flood ends while the gateway is stopped.
    let gateway = gateway.restart_gateway("");
    run_until_flooded(&gateway, 1, None);
    wait_until("both floods have ended", || {
        gateway.run_epoch(&[], None);
        wait_for_flood_events(&gateway, 2).get(3).map(drop)
    });
    let mut events = Vec::from_iter(wait_for_flood_events(&gateway, 4).iter().map(select_fields));
    events.sort_by_key(|event| event[1].to_string());
    let expected = ["198.18.0.0/24", "198.18.1.0/24"].map(|destination| {
        ["own_flood_started", "own_flood_ended"].map(|name| json!([name, destination, "ntp", null]))
    });
    assert_eq!(events, expected.concat());
}
