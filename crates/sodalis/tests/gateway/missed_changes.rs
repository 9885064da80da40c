//! What consumers get about a period in which the gateway was stopped, or did not know the time.

use std::fs;

use serde_json::{Value, json};
use sodalis_sketch::{Findings, Source, Vector};

use crate::events::{fetch_events, wait_for_events};
use crate::outputs::wait_for_file;
use crate::own_floods::create_shared_flood;
use crate::support::*;

const LISTING: &str = "source_listed 11.0.0.1/32";
const EXPIRY: &str = "source_expired 11.0.0.1/32";

/// Appends one epoch for each of `results` while the gateway catches up after a restart.
fn miss_results(gateway: TestGateway, settings: &str, results: Vec<Vec<Source>>) -> TestGateway {
    let epoch = gateway.publish_sources(Vec::new());
    let groups = Groups::Ahead(epoch + 1 + results.len() as u64);
    let gateway = gateway.restart_after_change(settings, groups, |_| {});
    for sources in results {
        gateway.append_findings(&Findings { sources, ..Findings::default() });
    }
    gateway
}

#[test]
fn events_of_missed_epochs_have_the_action_of_all_unexpired_results() {
    let settings = "blocklist.expiry_seconds = 30";
    let mut results = vec![Vec::new(); 8];
    results[0].push(create_scanner("11.0.0.1"));
    results[1].push(create_flooder("11.0.0.1", &[Vector::Dns]));
    let gateway = miss_results(TestGateway::start_gateway(settings), settings, results);
    let events = wait_for_events(&gateway, &[LISTING, "source_changed 11.0.0.1/32", EXPIRY]);
    assert_eq!([&events[0]["action"], &events[1]["action"]], ["block", "rate_limit"]);
}

#[test]
fn source_that_expires_and_returns_during_a_stop_has_two_listings() {
    let settings = "blocklist.expiry_seconds = 60";
    let gateway = TestGateway::start_gateway(settings);
    let first_epoch = gateway.publish_sources(create_scanners(1));
    (0..3).for_each(|_| _ = gateway.publish_sources(Vec::new()));
    let gateway = miss_results(gateway, settings, vec![Vec::new(), Vec::new(), create_scanners(1)]);
    wait_for_events(&gateway, &[LISTING, EXPIRY, LISTING]);
    let entry = &gateway.fetch_json("/v1/blocklist")["entries"][0];
    assert_eq!(entry["first_epoch"], first_epoch.0 + 7);
}

#[test]
fn lost_event_log_answers_503_until_it_has_the_list_and_then_410() {
    let gateway = TestGateway::start_gateway("");
    let epoch = gateway.publish_sources(create_scanners(1));
    let event = wait_for_events(&gateway, &[LISTING]).remove(0);
    let gateway = gateway.restart_after_change("", Groups::Ahead(epoch + 30), |directory| {
        fs::remove_file(directory.join("events-v1.redb")).unwrap();
    });
    let queries =
        [format!("after={}", event["id"]), format!("since={}", event["time"].as_str().unwrap())];
    let fetch_status = |query: &str| gateway.fetch_response(&format!("/v1/events?{query}")).0;
    assert_eq!([&queries[0], &queries[1], ""].map(fetch_status), [503; 3]);
    (1..30).for_each(|_| _ = gateway.append_findings(&Findings::default()));
    wait_for_events(&gateway, &[LISTING]);
    assert_eq!([&*queries[0], &queries[1]].map(fetch_status), [410; 2]);
    assert_eq!(fetch_events(&gateway, "since=0").len(), 1);
}

#[test]
fn firewall_bouncer_gets_its_extensions_after_a_loss_of_the_sent_bans() {
    let settings = "blocklist.enforce = true";
    let gateway = TestGateway::start_gateway(settings);
    (0..2).for_each(|_| _ = gateway.publish_sources(create_scanners(1)));
    let gateway = gateway.restart_gateway(settings);
    let headers = [("User-Agent", "crowdsec-firewall-bouncer/v0.0.25")];
    let mut response = gateway.send_with_token("/v1/decisions/stream", &headers);
    let stream: Value = response.body_mut().read_json().unwrap();
    assert_eq!(["deleted", "new"].map(|name| &stream[name][0]["value"]), ["11.0.0.1"; 2]);
}

#[test]
fn exemption_that_is_added_under_a_wrong_clock_keeps_its_duration() {
    let gateway = TestGateway::start_gateway("").restart_after_change("", Groups::Silent, |_| {});
    gateway.run_command("allowlist add 11.0.0.1 --reason customer --expires 30m").unwrap();
    let old_entries = gateway.fetch_json("/v1/allowlist");
    gateway.synchronize_clock(3_600_000);
    let entries = gateway.fetch_json("/v1/allowlist");
    assert_eq!(entries[0]["prefix"], "11.0.0.1/32");
    assert_ne!(entries[0]["expires"], old_entries[0]["expires"]);
    wait_until("the file has the corrected times", || {
        let stored: Value =
            serde_json::from_str(&gateway.read_file("data/allowlist-v1.json")).unwrap();
        (stored["entries"] == entries).then_some(())
    });
}

#[test]
fn nftables_is_loaded_again_once_the_clock_is_synchronized() {
    let directory = tempfile::TempDir::new().unwrap();
    let loads = directory.path().join("loads");
    let command = json!(["sh", "-c", format!("echo >>{}", loads.display())]);
    let settings = format!(
        "blocklist.outputs = [{{ format = 'nftables', path = 'rules', command = {command} }}]"
    );
    let gateway =
        TestGateway::start_gateway("").restart_after_change(&settings, Groups::Silent, |_| {});
    gateway.run_command("allowlist add 11.0.0.1 --reason customer").unwrap();
    wait_for_file(&gateway, loads.to_str().unwrap(), |text| text.len() == 1);
    gateway.synchronize_clock(-40_000);
    wait_for_file(&gateway, loads.to_str().unwrap(), |text| text.len() == 2);
}

#[test]
fn source_that_expires_during_a_partition_is_not_listed_again() {
    let gateway = TestGateway::start_gateway("blocklist.expiry_seconds = 30");
    let epoch = gateway.publish_sources(create_scanners(1));
    wait_for_events(&gateway, &[LISTING]);
    gateway.set_time(epoch + 8, 1);
    wait_for_events(&gateway, &[LISTING, EXPIRY]);
    let mut results = vec![Findings::default(); 8];
    results[1].sources.push(create_scanner("11.0.1.1"));
    results[7].sources.push(create_scanner("11.0.2.1"));
    gateway.append_at_once(&results);
    let missed = ["source_listed 11.0.1.1/32", "source_expired 11.0.1.1/32"];
    wait_for_events(
        &gateway,
        &[LISTING, EXPIRY, missed[0], missed[1], "source_listed 11.0.2.1/32"],
    );
}

/// Stops `gateway` for 12 epochs. The second and the third have a scanner and a shared flood.
pub fn miss_flood(gateway: TestGateway, settings: &str) -> TestGateway {
    let epoch = gateway.publish_sources(Vec::new());
    let gateway = gateway.restart_after_change(settings, Groups::Ahead(epoch + 13), |_| {});
    gateway.set_time(epoch + 12, 1);
    let mut results = vec![Findings::default(); 12];
    results[1..3]
        .fill(Findings { sources: create_scanners(1), ..create_shared_flood(Vector::Ntp) });
    gateway.append_at_once(&results);
    gateway
}

#[test]
fn missed_changes_state_when_they_occurred() {
    let settings = "blocklist.expiry_seconds = 60";
    let gateway = miss_flood(TestGateway::start_gateway(settings), settings);
    let events =
        wait_for_events(&gateway, &["flood_started ntp", LISTING, "flood_ended ntp", EXPIRY]);
    let expected =
        ["00:30", "00:30", "01:00", "01:40"].map(|it| json!(format!("2027-01-15T08:{it}Z")));
    assert_eq!(Vec::from_iter(events.iter().map(|it| it["occurred"].clone())), expected);
    // A consumer that polls with the time of its last request must get them.
    assert!(
        events.iter().all(|it| it["time"].as_str() > Some("2027-01-15T08:02:00Z")),
        "{events:?}"
    );
}
