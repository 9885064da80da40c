//! The export of the member's own released hosts.

use std::net::Ipv4Addr;

use serde_json::{Value, json};
use sodalis_protocol::Epoch;
use sodalis_sketch::{Attributes, Kind, Role, Source, Vector};

use crate::support::*;

/// Returns scanners with 50 hosts in each of the first `source_count` /24s of 45.0.0.0/16.
pub fn create_own_scanners(source_count: u8) -> Vec<Source> {
    let create_own_scanner = |octet| {
        let hosts = (1..=50).map(|index| std::net::IpAddr::from([45, 0, octet, index]).into());
        let scanner = create_scanner(&Ipv4Addr::new(45, 0, octet, 1).to_string());
        scanner.select_hosts(|_| false).with_hosts(hosts)
    };
    (0..source_count).map(create_own_scanner).collect()
}

/// Waits until the history has `epoch`.
fn wait_for_history(gateway: &TestGateway, epoch: Epoch) {
    let millis = gateway.keys.consortium.get_close_millis(epoch);
    let end_time = json!(jiff::Timestamp::from_millisecond(millis as i64).unwrap());
    wait_until("the history has the epoch", || {
        (gateway.fetch_json("/v1/own-sources?limit=0")["searched"]["end"] == end_time).then_some(())
    });
}

fn list_prefixes(gateway: &TestGateway, query: &str) -> Vec<String> {
    let export = gateway.fetch_json(&format!("/v1/own-sources?{query}"));
    let sources = export["sources"].as_array().unwrap().iter();
    sources.map(|source| source["prefix"].as_str().unwrap().to_owned()).collect()
}

#[test]
fn one_command_exports_10_000_hosts_in_each_format() {
    let gateway = TestGateway::start_gateway("");
    gateway.publish_sources([create_own_scanners(200), create_scanners(1000)].concat());
    wait_for_history(&gateway, gateway.publish_sources(create_own_scanners(1)));

    let csv = gateway.run_command("own-sources").unwrap();
    let rows = Vec::from_iter(csv.split_terminator("\r\n"));
    assert_eq!(
        [rows[0], rows[1], rows[10_000]],
        [
            "prefix,first_seen,last_seen,epoch_count,min_members,min_packets,kinds,vectors,services,last_active_after",
            "45.0.0.1/32,2027-01-15T08:00:00Z,2027-01-15T08:00:20Z,2,3,1000,scan,,telnet,2027-01-15T07:57:30Z",
            "45.0.199.50/32,2027-01-15T08:00:00Z,2027-01-15T08:00:10Z,1,3,1000,scan,,telnet,2027-01-15T07:57:20Z",
        ]
    );
    assert_eq!(rows.len(), 10_001);
    let export: Value = gateway.run_command("own-sources --format json").unwrap().parse().unwrap();
    assert_eq!(export["sources"].as_array().unwrap().len(), 10_000);

    let arguments = "own-sources --format xarf --contact abuse+ids@example.net";
    let text = gateway.run_command(arguments).unwrap();
    let reports = Vec::from_iter(text.lines().map(|line| line.parse::<Value>().unwrap()));
    let ids =
        std::collections::BTreeSet::from_iter(reports.iter().map(|it| it["report_id"].as_str()));
    assert_eq!(ids.len(), 10_000);
    let contact =
        json!({ "org": "m01", "contact": "abuse+ids@example.net", "domain": "example.net" });
    for (name, expected) in [
        ("source_identifier", json!("45.0.0.1")),
        ("timestamp", json!("2027-01-15T08:00:20Z")),
        ("threat_type", json!("port_scan")),
        ("tags", json!(["kind:scan", "prefix-service:telnet"])),
        ("reporter", contact),
    ] {
        assert_eq!(reports[0][name], expected, "{name}");
    }
    assert!(gateway.run_command(arguments).unwrap() == text, "a repeated export has other ids");
}

#[test]
fn export_selects_by_time_and_evidence_and_has_no_address_of_a_neighbor() {
    let gateway = TestGateway::start_gateway("");
    let without_hosts = |host| create_scanner(host).select_hosts(|_| false);
    // The member has 45.0.0.0/16 and 45.1.0.0/25.
    let hosts = ["45.1.0.7/32", "45.1.0.200/32"].map(|host| host.parse().unwrap());
    gateway.publish_sources(vec![
        without_hosts("45.1.0.7").with_hosts(hosts),
        without_hosts("45.0.3.4"),
    ]);
    // The first result is then in a stored segment, and the second in memory.
    gateway.append_failed_epochs(400);
    let epoch = gateway.publish_sources(vec![create_flooder("45.0.9.9", &[Vector::Ntp])]);
    wait_for_history(&gateway, epoch);
    for (query, expected) in [
        ("", &["45.0.3.0/24", "45.0.9.9/32", "45.1.0.7/32"][..]),
        ("since=2027-01-15T08:00:09Z&kind=scan", &["45.0.3.0/24", "45.1.0.7/32"]),
        ("since=2027-01-15T08:00:10Z", &["45.0.9.9/32"]),
        ("since=2030-01-01", &[]),
        ("search=45.0&offset=1&limit=1", &["45.0.9.9/32"]),
    ] {
        assert_eq!(list_prefixes(&gateway, query), expected, "query={query}");
    }
    let report = gateway.fetch_json("/v1/own-sources?format=xarf&vector=ntp");
    assert_eq!(report["threat_type"], "ddos_amplification");
    for query in ["format=pdf", "since=yesterday", "format=xarf&contact=nobody", "sinse=1h"] {
        assert_eq!(gateway.fetch_response(&format!("/v1/own-sources?{query}")).0, 400, "{query}");
    }
}

/// Members hold a flood vote for 6 epochs, so traffic in 2 epochs gives 7 releases.
#[test]
fn report_states_when_the_host_was_active_and_not_when_its_vote_expired() {
    let gateway = TestGateway::start_gateway("");
    let publish_flooder =
        || gateway.publish_sources(vec![create_flooder("45.0.9.9", &[Vector::Syn])]);
    let mut timestamps = Vec::new();
    for _ in 0..7 {
        wait_for_history(&gateway, publish_flooder());
        timestamps.push(gateway.fetch_json("/v1/own-sources?format=xarf")["timestamp"].take());
    }
    assert_eq!(timestamps[..6], ["2027-01-15T08:00:10Z"; 6]);
    assert_eq!(timestamps[6], "2027-01-15T08:00:20Z");
    let row = &gateway.fetch_json("/v1/own-sources")["sources"][0];
    let period = [&row["last_active_after"], &row["last_seen"]];
    assert_eq!(period, ["2027-01-15T07:57:20Z", "2027-01-15T08:01:10Z"]);
}

#[test]
fn report_attributes_the_services_and_levels_to_the_prefix_and_not_to_the_host() {
    let gateway = TestGateway::start_gateway("");
    let source = Source { min_members: 5, ..create_scanner("45.1.0.7") };
    wait_for_history(&gateway, gateway.publish_sources(vec![source]));
    let report = gateway.fetch_json("/v1/own-sources?format=xarf");
    let description = report["description"].as_str().unwrap();
    let (host_text, prefix_text) = description.split_once("Its /24").unwrap_or((description, ""));
    assert!(host_text.starts_with("At least 3 ") && !host_text.contains("telnet"), "{description}");
    assert_contains(prefix_text, "at least 5 networks for: telnet scan");
}

#[test]
fn command_warns_if_the_history_is_shorter_than_since() {
    let gateway = TestGateway::start_gateway("");
    gateway.publish_sources(create_own_scanners(1));
    wait_for_history(&gateway, gateway.publish_sources(Vec::new()));
    for (since, expected) in [
        (
            "2027-01-14",
            "warning: the history starts at 2027-01-15T08:00:00Z, but --since is 2027-01-14T00:00:00Z\n",
        ),
        ("2027-01-15T08:00:05Z", ""),
    ] {
        let mut command = std::process::Command::new(env!("CARGO_BIN_EXE_sodalis"));
        command.args(["own-sources", "--since", since, "--config"]);
        let output = command.arg(gateway.get_path("gateway.toml")).output().unwrap();
        assert_eq!(String::from_utf8(output.stderr).unwrap(), expected);
        assert_eq!(String::from_utf8(output.stdout).unwrap().lines().count(), 51);
    }
}

#[test]
fn activity_period_of_a_slow_scanner_starts_earlier_for_each_possible_repetition() {
    let mut gateway = TestGateway::start_gateway("");
    gateway.add_version(FIRST_EPOCH + 1, |configuration| {
        (configuration.feature_level, configuration.detection.slow_scan_window_seconds) = (2, 600);
    });
    let interval = gateway.keys.consortium.get_latest().timing.get_window_length();
    let mut epoch = FIRST_EPOCH;
    for index in 0..2 * interval + 4 {
        // The host at `octet` follows as many withheld epochs of its turn.
        let octet = (2 * interval + 3).checked_sub(index).filter(|&it| it < 3);
        let sources = octet.map(|octet| {
            let attributes = Attributes::default().with_kind(Kind::SlowScan);
            let mut source =
                Source::new(format!("45.0.{octet}.0/24").parse().unwrap(), 3, attributes);
            let host = format!("45.0.{octet}.1/32").parse().unwrap();
            source.add_host(host, [Role::SlowScanner].into_iter().collect());
            source
        });
        epoch = match [1, interval + 1, interval + 2].contains(&index) {
            true => gateway.withhold_epoch(),
            false => gateway.publish_sources(Vec::from_iter(sources)),
        };
    }
    wait_for_history(&gateway, epoch);
    let export = gateway.fetch_json("/v1/own-sources");
    let ages = export["sources"].as_array().unwrap().iter().map(|row| {
        let parse_time =
            |name: &str| row[name].as_str().unwrap().parse::<jiff::Timestamp>().unwrap();
        parse_time("last_seen").duration_since(parse_time("last_active_after")).as_secs() as u64
    });
    assert_eq!(Vec::from_iter(ages), [0, 1, 2].map(|count| 770 + count * interval * 10));
}
