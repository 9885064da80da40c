//! The blocklist's policy, the allowlist and `explain`.

use serde_json::{Value, json};
use sodalis_generator::FlowRecord;
use sodalis_protocol::GroupId;
use sodalis_sketch::{Attributes, Kind, Level, Role, Source, Vector};

use crate::support::*;

fn create_probes(source: &str) -> Vec<FlowRecord> {
    let create_probe =
        |index| FlowRecord::new_tcp_syn(source.parse().unwrap(), [198, 18, 128, index].into(), 23);
    (0..5).map(create_probe).collect()
}

/// Sends probes from `sources`, then from a marker, and returns the /24s that the member reports.
pub fn report_probes(gateway: &TestGateway, sources: &[&str]) -> usize {
    wait_until("an epoch counts all probes", || {
        let sources = ["11.9.8.1"].iter().chain(sources).chain(&["11.9.9.1"]);
        gateway.send_records(&Vec::from_iter(sources.flat_map(|source| create_probes(source))));
        std::thread::sleep(std::time::Duration::from_millis(200));
        let report = gateway.close_own_epoch();
        let indexes = report.get_votes(Level::V4Slash24).map(|vote| vote.index);
        let (markers, others): (Vec<_>, Vec<_>) = indexes.partition(|index| index >> 8 == 0x0b09);
        (markers.len() == 2).then_some(others.len())
    })
}

#[test]
fn defaults_list_hosts_and_protect_infrastructure() {
    let gateway = TestGateway::start_gateway("detection.allowlist = [\"12.0.0.0/8\"]");
    let protected = ["45.0.3.4", "12.1.1.1", "8.8.8.8", "198.41.0.4", "2001:500:2::1", "10.1.1.1"];
    let mut sources = Vec::from_iter(protected.map(create_scanner));
    sources.extend(["11.0.0.1", "2a00:1::1"].map(create_scanner));
    sources.push(create_scanner("11.0.1.1").select_hosts(|_| false));
    gateway.publish_sources(sources);

    assert_eq!(gateway.list_blocked(), ["11.0.0.1/32", "2a00:1::/64"]);
    let blocklist = gateway.fetch_json("/v1/blocklist?format=json");
    assert_eq!((&blocklist["enforce"], &blocklist["protected_count"]), (&json!(false), &json!(6)));
    assert_eq!(blocklist["entries"][0]["expires"], "2027-01-15T08:10:10Z");
    assert_eq!(gateway.fetch_json("/v1/status")["own_sources"][0]["prefix"], "45.0.3.0/24");
    assert_contains(&gateway.fetch_text("/metrics"), "sodalis_gateway_own_sources 1\n");
    assert_eq!(gateway.fetch_json("/v1/decisions/stream?startup=true")["new"], json!([]));
    // The test consortium lists its endpoints by name, in the network 127.0.0.0/8.
    assert_contains(
        &gateway.run_command("explain 127.0.0.9").unwrap(),
        "aggregator group's network",
    );
}

#[test]
fn mapped_network_of_a_group_protects_no_ipv4_address() {
    let mut gateway = TestGateway::start_gateway("");
    gateway.add_version(FIRST_EPOCH + 100, |configuration| {
        let networks = ["::ffff:0.0.0.0/96", "12.0.0.0/24"].map(|it| it.parse::<ipnet::IpNet>());
        configuration.groups.a.networks.extend(networks.map(Result::unwrap));
    });
    gateway.publish_sources(["11.0.0.1", "12.0.0.1"].map(create_scanner).into());
    wait_until("only the host in the IPv4 network is protected", || {
        (gateway.list_blocked() == ["11.0.0.1/32"]).then_some(())
    });
}

#[test]
fn prefixes_are_opt_in_and_never_cover_a_protected_address() {
    let gateway = TestGateway::start_gateway("blocklist.include_prefixes = true");
    gateway.publish_sources(["11.0.0.1", "198.41.0.5"].map(create_scanner).into());
    assert_eq!(gateway.list_blocked(), ["11.0.0.0/24", "198.41.0.5/32"]);
}

#[test]
fn reflectors_and_unclassified_sources_are_never_blocked() {
    let gateway = TestGateway::start_gateway("");
    gateway.publish_sources(vec![
        create_flooder("11.0.0.1", &[Vector::Syn]),
        create_flooder("11.0.1.1", &[Vector::Syn, Vector::Ntp]),
        create_flooder("11.0.2.1", &[Vector::Fragment]),
        create_source("11.0.3.1", Attributes::default().with_kind(Kind::Flood)),
        create_source("11.0.4.1", Attributes::default()),
    ]);
    gateway.publish_sources(vec![create_scanner("11.0.1.1")]);
    let entries = gateway.fetch_json("/v1/blocklist")["entries"].as_array().unwrap().clone();
    let marks = entries.iter().map(|e| json!([e["action"], e["spoofable"], e["reflector"]]));
    let (limited, monitored) =
        (json!(["rate_limit", false, true]), json!(["monitor", true, false]));
    assert_eq!(
        Value::from_iter(marks),
        json!([["block", true, false], limited, limited, monitored, monitored])
    );
    assert_eq!(gateway.list_blocked(), ["11.0.0.1/32"]);
    assert_eq!(gateway.fetch_text("/v1/blocklist?format=bird").matches("\troute ").count(), 1);
}

#[test]
fn action_follows_only_the_unexpired_epochs_with_or_without_a_restart() {
    let settings = "blocklist.expiry_seconds = 40";
    let mut gateway = TestGateway::start_gateway(settings);
    gateway.publish_sources(vec![create_flooder("11.0.0.1", &[Vector::Ntp])]);
    for expected in ["rate_limit", "rate_limit", "rate_limit", "block"] {
        gateway.publish_sources(vec![create_scanner("11.0.0.1")]);
        assert_eq!(gateway.fetch_json("/v1/blocklist")["entries"][0]["action"], expected);
    }
    wait_until("the change is an event", || {
        gateway.fetch_text("/v1/events").find("source_changed")
    });
    let blocklist = gateway.fetch_json("/v1/blocklist");
    gateway = gateway.restart_gateway(settings);
    assert_eq!(gateway.fetch_json("/v1/blocklist"), blocklist);
}

#[test]
fn slow_scanner_stays_listed_until_after_its_next_turn_with_or_without_a_restart() {
    let settings = "blocklist.expiry_seconds = 20";
    let mut gateway = TestGateway::start_gateway(settings);
    gateway.add_version(FIRST_EPOCH + 1, |it| it.detection.slow_scan_window_seconds = 60);
    gateway.publish_sources(Vec::new());
    let mut source = create_scanner("11.0.0.1");
    for (host, roles) in [(2, &[Role::SlowScanner][..]), (3, &[Role::Scanner, Role::SlowScanner])] {
        let host = format!("11.0.0.{host}/32").parse().unwrap();
        source.add_host(host, roles.iter().copied().collect());
    }
    let epoch = gateway.publish_sources(vec![source]);
    let result = gateway.fetch_json(&format!("/v1/epochs/{epoch}"));
    assert_eq!(result["sources"][0]["kinds"], json!(["scan", "slow_scan"]));
    let list_selected = |gateway: &TestGateway, kind: &str| {
        gateway
            .fetch_text(&format!("/v1/blocklist?format=text&kind={kind}"))
            .matches("11.0.0.")
            .count()
    };
    assert_eq!(gateway.list_blocked(), ["11.0.0.1/32", "11.0.0.2/32", "11.0.0.3/32"]);
    assert_eq!([list_selected(&gateway, "scan"), list_selected(&gateway, "slow_scan")], [2, 2]);

    // The next turn is 6 epochs later, and `expiry_seconds` adds 2.
    (0..7).for_each(|_| _ = gateway.publish_sources(Vec::new()));
    assert_eq!(gateway.list_blocked(), ["11.0.0.2/32", "11.0.0.3/32"]);
    assert_eq!([list_selected(&gateway, "scan"), list_selected(&gateway, "slow_scan")], [0, 2]);
    let blocklist = gateway.fetch_json("/v1/blocklist");
    assert_eq!(blocklist["entries"][0]["services"], json!(["telnet"]));
    assert_eq!(blocklist["entries"][0]["expires"], "2027-01-15T08:01:40Z");
    gateway = gateway.restart_gateway(settings);
    assert_eq!(gateway.fetch_json("/v1/blocklist"), blocklist);
    gateway.publish_sources(Vec::new());
    assert_eq!(gateway.list_blocked(), [""; 0]);
}

#[test]
fn tld_servers_are_protected_by_default_and_by_a_root_zone() {
    let gateway = TestGateway::start_gateway("");
    let servers = ["192.5.6.30", "2001:503:a83e::2:30", "199.19.56.1", "194.0.0.53", "11.0.0.53"];
    gateway.publish_sources(servers.map(create_scanner).into());
    assert_eq!(gateway.list_blocked(), ["11.0.0.53/32"]);
    std::fs::write(gateway.get_path("root.zone"), "a.nic.example. 172800 IN A 11.0.0.53\n")
        .unwrap();
    let gateway = gateway.restart_gateway("blocklist.root_zone_file = 'root.zone'");
    assert_eq!(gateway.list_blocked(), [""; 0]);
    assert_contains(
        &gateway.run_command("explain 11.0.0.53").unwrap(),
        "top-level domain's name server",
    );
}

#[test]
fn size_limit_keeps_the_sources_with_the_most_members() {
    let gateway = TestGateway::start_gateway("blocklist.max_entries = 2");
    let strong = Source { min_members: 10, ..create_scanner("11.0.9.1") };
    gateway.publish_sources(vec![create_scanner("11.0.0.1"), strong]);
    gateway.publish_sources(vec![create_scanner("11.0.1.1")]);
    assert_eq!(gateway.list_blocked(), ["11.0.0.1/32", "11.0.9.1/32"]);
    assert_eq!(gateway.fetch_json("/v1/blocklist")["omitted_count"], 1);
}

#[test]
fn protected_sources_do_not_count_towards_the_size_limit() {
    let gateway = TestGateway::start_gateway("blocklist.max_entries = 2");
    gateway.run_command("allowlist add 11.0.9.1 --reason customer").unwrap();
    let protected =
        ["8.8.8.8", "11.0.9.1"].map(|host| Source { min_members: 10, ..create_scanner(host) });
    let others = [("11.0.0.1", 100_000), ("11.0.1.1", 10_000), ("11.0.2.1", 1000)]
        .map(|(host, min_packets)| Source { min_packets, ..create_scanner(host) });
    gateway.publish_sources([&protected[..], &others].concat());
    assert_eq!(gateway.list_blocked(), ["11.0.0.1/32", "11.0.1.1/32"]);
    assert_eq!(gateway.fetch_json("/v1/blocklist")["omitted_count"], 1);
    gateway.run_command("allowlist remove 11.0.9.1").unwrap();
    assert_eq!(gateway.list_blocked(), ["11.0.0.1/32", "11.0.9.1/32"]);
}

#[test]
fn failed_withheld_or_overdue_epoch_never_reads_as_an_empty_list() {
    let gateway = TestGateway::start_gateway("");
    let assert_unknown = || {
        for format in ["text", "json", "nftables", "bird", "flowspec"] {
            assert_eq!(gateway.fetch_response(&format!("/v1/blocklist?format={format}")).0, 503);
        }
    };
    assert_unknown();
    gateway.publish_sources(Vec::new());
    assert_eq!(gateway.list_blocked(), [""; 0]);
    gateway.withhold_epoch();
    assert_unknown();

    gateway.publish_sources(vec![create_scanner("11.0.0.1")]);
    for finalize_epoch in [TestGateway::fail_epoch, TestGateway::withhold_epoch] {
        finalize_epoch(&gateway);
        assert_eq!(gateway.list_blocked(), ["11.0.0.1/32"]);
        assert_eq!(
            gateway.send_with_token("/v1/blocklist", &[]).headers()["sodalis-stale"],
            "true"
        );
    }
    let epoch = gateway.publish_sources(Vec::new());
    assert_eq!(gateway.fetch_json("/v1/blocklist")["stale"], false);
    gateway.set_time(epoch, 600);
    wait_until("the entry expires", || {
        (gateway.fetch_response("/v1/blocklist").0 != 200).then_some(())
    });
    assert_unknown();
}

#[test]
fn entries_expire_unless_renewed_and_survive_a_restart() {
    let settings = "blocklist.expiry_seconds = 100";
    let gateway = TestGateway::start_gateway(settings);
    gateway.publish_sources(["11.0.0.1", "11.0.1.1"].map(create_scanner).into());
    for _ in 0..10 {
        gateway.publish_sources(vec![create_scanner("11.0.1.1")]);
    }
    gateway.publish_sources(Vec::new());
    assert_eq!(gateway.list_blocked(), ["11.0.1.1/32"]);

    let gateway = gateway.restart_gateway(settings);
    let response = wait_until("the ledger has been read", || {
        Some(gateway.fetch_response("/v1/blocklist?format=text&enforce=true"))
            .filter(|(status, _)| *status != 503)
    });
    assert_eq!(response, (200, "11.0.1.1/32\n".to_owned()));
}

#[test]
fn replay_of_a_long_backlog_gives_the_same_list_and_all_statistics() {
    for (settings, entry_count) in [("", 12), ("blocklist.include_prefixes = true", 13)] {
        let gateway = TestGateway::start_gateway(settings);
        let mut sources = create_scanners(13);
        sources[0] = sources[0].select_hosts(|_| false);
        for index in 1..=12 {
            gateway.publish_sources(vec![sources[0].clone(), sources[index].clone()]);
        }
        let blocklist = gateway.fetch_json("/v1/blocklist");
        assert!(blocklist["entries"].as_array().unwrap().len() >= entry_count, "{blocklist}");

        let gateway = gateway.restart_gateway(settings);
        wait_until("the statistics are complete", || {
            let status = gateway.fetch_json("/v1/status");
            let counts = status["epochs"].as_array()?.iter().map(|epoch| &epoch["source_count"]);
            (counts.filter(|count| **count == 2).count() == 12).then_some(())
        });
        assert_eq!(gateway.fetch_json("/v1/blocklist"), blocklist);
    }
}

#[test]
fn allowlist_applies_at_once_is_durable_and_expires() {
    let gateway = TestGateway::start_gateway("api_token_file = \"token\"");
    let epoch =
        gateway.publish_sources(["11.0.0.1", "11.0.1.1", "11.0.2.1"].map(create_scanner).into());
    gateway.run_command("allowlist add 11.0.0.1 --reason monitoring").unwrap();
    gateway.run_command("allowlist add 11.0.1.0/24 --reason audit --expires 5m").unwrap();
    assert_eq!(gateway.list_blocked(), ["11.0.2.1/32"]);

    let gateway = gateway.restart_gateway("");
    let listing = gateway.run_command("allowlist list").unwrap();
    assert_contains(
        &listing,
        "11.0.0.1/32 (permanent): monitoring\n11.0.1.0/24 (until 2027-01-15T08:0",
    );
    gateway.set_time(epoch, 500);
    wait_until("the allowlist entry expires", || {
        let (_, text) = gateway.fetch_response("/v1/blocklist?format=text&enforce=true");
        (text == "11.0.1.1/32\n11.0.2.1/32\n").then_some(())
    });
    gateway.run_command("allowlist remove 11.0.0.1").unwrap();
    assert_eq!(gateway.list_blocked().len(), 3);

    for (arguments, expected) in [
        ("remove 11.0.0.1", "11.0.0.1/32 is not in the allowlist"),
        ("add 11.0.0.1/24 --reason typo", "the enclosing prefix is 11.0.0.0/24"),
        ("add 11.0.0.1 --reason=", "reason must be one line"),
        ("add 11.0.0.1 --reason test --expires soon", "expected a positive duration"),
    ] {
        assert_contains(
            &gateway.run_command(&format!("allowlist {arguments}")).unwrap_err(),
            expected,
        );
    }
}

#[test]
fn allowlisted_source_is_not_reported_from_the_next_epoch_on() {
    let gateway = TestGateway::start_gateway("");
    assert_eq!(report_probes(&gateway, &["11.0.0.1", "11.0.1.1"]), 2);
    gateway.run_command("allowlist add 11.0.0.0/24 --reason partner").unwrap();
    gateway.close_own_epoch();
    assert_eq!(report_probes(&gateway, &["11.0.0.1", "11.0.1.1"]), 1);
}

#[test]
fn allowlisted_source_is_not_reported_in_the_first_epoch_after_a_restart() {
    let gateway = TestGateway::start_gateway("");
    gateway.run_command("allowlist add 11.0.0.1 --reason partner").unwrap();
    let gateway = gateway.restart_gateway("");
    assert_eq!(report_probes(&gateway, &["11.0.0.1", "11.0.1.1"]), 1);
}

#[test]
fn explain_shows_epochs_own_evidence_and_policy() {
    let gateway = TestGateway::start_gateway("");
    gateway.publish_sources(["11.0.0.1", "8.8.8.8"].map(create_scanner).into());
    gateway.publish_sources(Vec::new());
    report_probes(&gateway, &["11.0.0.1"]);

    wait_until("the history has the host", || {
        gateway.fetch_json("/v1/history/11.0.0.1")["total"].as_object().map(drop)
    });
    let listed = gateway.run_command("explain 11.0.0.1").unwrap();
    assert_contains(&listed, "first seen 2027-01-15T08:00:00Z, last seen 2027-01-15T08:00:10Z");
    assert_contains(&listed, "2027-01-15     1 epochs  3+ members  telnet scan");
    assert_contains(&listed, "11.0.0.1 is listed as 11.0.0.1/32 until 2027-01-15T08:10:10Z: block");
    assert_contains(&listed, "This is a dry run");
    assert_contains(&listed, "Released in 1 of the last 2 epochs");
    assert_contains(
        &listed,
        "180000000  2027-01-15T08:00:00Z  11.0.0.1/32  3+ members  telnet scan",
    );
    assert_contains(&listed, "signed by a, b, c");
    assert_contains(&listed, "reported its prefix in the last epoch: scan");
    let neighbor = gateway.run_command("explain 11.0.0.2").unwrap();
    assert_contains(&neighbor, "11.0.0.2 is not in the blocklist");
    assert_contains(&neighbor, "11.0.0.2/32 was never released");
    assert_contains(&neighbor, "Released neighbours: 1\n    11.0.0.1/32");
    let wide = gateway.run_command("explain 11.0.0.0/16").unwrap();
    assert_contains(&wide, "entries inside it: 1\n  11.0.0.1/32 until");
    assert_contains(&gateway.run_command("explain 0.0.0.0/0").unwrap_err(), "too wide");
    assert_contains(&neighbor, "11.0.0.0/24  3+ members");
    assert_contains(&neighbor, "11.0.0.2/32 sent 0 probes");
    assert_contains(
        &gateway.run_command("explain 8.8.8.8").unwrap(),
        "protected: a public resolver",
    );
}

#[test]
fn dry_run_measures_own_traffic_from_blocked_sources() {
    let gateway = TestGateway::start_gateway("");
    gateway.publish_sources(vec![
        create_scanner("11.0.0.1"),
        create_flooder("11.0.1.1", &[Vector::Ntp]),
    ]);
    let records = [("11.0.0.1", 1), ("11.0.1.1", 2), ("11.0.2.1", 4)].map(|(source, packets)| {
        let record =
            FlowRecord::new_udp(source.parse().unwrap(), [198, 18, 0, 1].into(), 443, 50_000);
        FlowRecord { packets, ..record }
    });
    let read_packets = || {
        let impact = &gateway.fetch_json("/v1/status")["blocklist_impact"];
        ["packets", "blocked_packets"]
            .map(|name| impact[name].as_u64().unwrap() / u64::from(SAMPLING_INTERVAL))
    };
    // The collector may get the list after the first records.
    let [packets, blocked_packets] = wait_until("the collector has the list", || {
        gateway.send_records(&records);
        Some(read_packets()).filter(|&[_, blocked_packets]| blocked_packets > 0)
    });
    assert!(packets % 7 == 0 && blocked_packets <= packets / 7, "{blocked_packets} of {packets}");
}

/// `expected` holds `entry_count`, `unreported_count` and `listed_first_count`.
pub fn wait_for_value(gateway: &TestGateway, expected: Value) {
    wait_until(&format!("the value figures are {expected}"), || {
        let value = &gateway.fetch_json("/v1/status")["blocklist_value"];
        let names = ["entry_count", "unreported_count", "listed_first_count"];
        (json!(names.map(|name| &value[name])) == expected).then_some(())
    });
}

#[test]
fn value_counts_entries_that_the_member_reported_later_or_never() {
    let gateway = TestGateway::start_gateway("");
    report_probes(&gateway, &["11.0.0.1"]);
    let report_epoch = gateway.intake.get_status().epoch.unwrap();
    while gateway.fail_epoch() < report_epoch {}
    gateway.publish_sources(create_scanners(4));
    wait_for_value(&gateway, json!([4, 3, 0]));
    report_probes(&gateway, &["11.0.1.1"]);
    wait_for_value(&gateway, json!([4, 2, 1]));
    wait_for_value(&gateway.restart_gateway(""), json!([4, 2, 1]));
}

#[test]
fn reflector_below_min_members_is_not_blocked_and_does_not_extend_a_listing() {
    let gateway = TestGateway::start_gateway("blocklist.min_members = 5");
    let reflector = create_flooder("11.0.0.1", &[Vector::Ntp]);
    gateway.publish_sources(vec![reflector.clone()]);
    assert_eq!(gateway.fetch_json("/v1/blocklist")["entries"], json!([]));
    let epoch =
        gateway.publish_sources(vec![Source { min_members: 5, ..create_scanner("11.0.0.1") }]);
    for _ in 0..2 {
        let entry = &gateway.fetch_json("/v1/blocklist")["entries"][0];
        assert_eq!(
            json!([entry["action"], entry["first_epoch"], entry["last_epoch"]]),
            json!(["rate_limit", epoch, epoch])
        );
        gateway.publish_sources(vec![reflector.clone()]);
    }
}

#[test]
fn version_removes_a_protection_only_when_it_starts() {
    let mut gateway = TestGateway::start_gateway("");
    let sources = Vec::from(["11.0.0.1", "11.0.1.1"].map(create_scanner));
    gateway.add_version(FIRST_EPOCH + 1, |configuration| {
        configuration.detection.allowlist.push("11.0.0.0/24".parse().unwrap());
        configuration.groups[GroupId::A].networks.push("11.0.1.0/24".parse().unwrap());
    });
    gateway.add_version(FIRST_EPOCH + 4, |configuration| {
        configuration.detection.allowlist.pop();
        configuration.groups[GroupId::A].networks.pop();
    });
    for expected_count in [0, 0, 0, 2] {
        gateway.publish_sources(sources.clone());
        assert_eq!(gateway.list_blocked().len(), expected_count);
    }
}

#[test]
fn ipv4_mapped_allowlist_entries_protect_their_ipv4_addresses() {
    let gateway = TestGateway::start_gateway("detection.allowlist = ['::ffff:11.0.0.1/128']");
    gateway.run_command("allowlist add ::ffff:11.0.1.0/120 --reason partner").unwrap();
    gateway.publish_sources(create_scanners(3));
    assert_eq!(gateway.list_blocked(), ["11.0.2.1/32"]);
    gateway.run_command("allowlist remove 11.0.1.0/24").unwrap();
}

#[test]
fn reflection_ports_last_until_the_expiry_also_across_a_restart() {
    let settings = "blocklist.expiry_seconds = 150";
    let (gateway, mut findings) =
        (TestGateway::start_gateway(settings), sodalis_sketch::Findings::default());
    for port in [4000, 3000] {
        findings.activity.reflection_ports = vec![port];
        gateway.publish_findings(&findings);
    }
    (0..13).for_each(|_| _ = gateway.publish_sources(Vec::new()));
    let gateway = gateway.restart_gateway(settings);
    assert_eq!(gateway.fetch_json("/v1/blocklist")["reflection_ports"], json!([3000, 4000]));
    gateway.publish_sources(Vec::new());
    assert_eq!(gateway.fetch_json("/v1/blocklist")["reflection_ports"], json!([3000]));
}

/// Returns the /24 of `network`, with a Telnet scanner at `.1` and an NTP reflector at `.2`.
fn create_mixed_source(network: &str) -> Source {
    let mut source = create_scanner(&format!("{network}.1"));
    let reflector = create_flooder(&format!("{network}.2"), &[Vector::Ntp]);
    source.add_host(reflector.hosts[0], reflector.host_roles[0]);
    source.kinds.insert_flag(Kind::Flood);
    Source { vectors: reflector.vectors, ..source }
}

#[test]
fn explain_shows_only_the_kinds_of_the_host_in_its_releases() {
    let gateway = TestGateway::start_gateway("");
    gateway.publish_sources(vec![create_mixed_source("11.0.0")]);
    for (address, expected) in [
        ("11.0.0.1", "11.0.0.1/32  3+ members  telnet scan  entry"),
        ("11.0.0.2", "11.0.0.2/32  3+ members  ntp flood  entry"),
        ("11.0.0.3", "11.0.0.0/24  3+ members  telnet ntp scan flood  entry"),
    ] {
        assert_contains(&gateway.run_command(&format!("explain {address}")).unwrap(), expected);
    }
}

#[test]
fn status_shows_only_the_kinds_of_each_own_host() {
    let gateway = TestGateway::start_gateway("");
    gateway.publish_sources(vec![create_mixed_source("198.18.1")]);
    let hosts = wait_until("the status has both own hosts", || {
        let status = gateway.fetch_json("/v1/status");
        status["own_sources"].as_array().filter(|hosts| hosts.len() == 2).cloned()
    });
    let flags = hosts.iter().map(|host| json!([host["kinds"], host["vectors"], host["services"]]));
    assert_eq!(
        Vec::from_iter(flags),
        [json!([["scan"], [], ["telnet"]]), json!([["flood"], ["ntp"], []])]
    );
}

#[test]
fn explanation_limits_its_probe_count_to_unused_space() {
    let gateway = TestGateway::start_gateway("");
    report_probes(&gateway, &["11.0.0.1"]);
    for (host, expected) in [
        ("11.0.0.1", " probes to unused space in the scan window\n"),
        ("11.0.1.1", "sent 0 probes to unused space in the scan window\n  probes of used space"),
    ] {
        assert_contains(&gateway.run_command(&format!("explain {host}")).unwrap(), expected);
    }
}
