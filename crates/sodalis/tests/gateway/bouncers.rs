//! CrowdSec's Local API, also with the real firewall bouncer inside the test's own network namespace.

use std::process::Command;

use serde_json::{Value, json};
use sodalis_sketch::Vector;

use crate::namespace::Namespace;
use crate::requirements::find_program;
use crate::support::*;

const ENFORCED: &str = "blocklist.enforce = true\nblocklist.expiry_seconds = 300";

pub fn start_bouncer(gateway: &TestGateway) -> Daemon {
    let config = format!(
        "mode: nftables
update_frequency: 200ms
pid_dir: {}
log_mode: stdout
log_level: error
api_url: {}/
api_key: {}
nftables:
  ipv4: {{ enabled: true, table: crowdsec, chain: crowdsec }}
  ipv6: {{ enabled: true, table: crowdsec6, chain: crowdsec6 }}
prometheus: {{ enabled: false }}",
        gateway.get_path("").display(),
        gateway.url,
        gateway.read_file("data/api-read-token").trim()
    );
    std::fs::write(gateway.get_path("bouncer.yaml"), config).unwrap();
    Daemon::spawn_command(
        Command::new("crowdsec-firewall-bouncer").arg("-c").arg(gateway.get_path("bouncer.yaml")),
    )
}

/// Waits until the bouncer's set has exactly the `expected` addresses and timeouts, in whole minutes.
#[track_caller]
fn wait_for_bans(namespace: &Namespace, expected: &[(&str, u64)]) {
    wait_until(&format!("the bouncer holds {expected:?}"), || {
        let sets: Value =
            serde_json::from_str(&namespace.run_command("nft --json list ruleset ip")).unwrap();
        let set = sets["nftables"].as_array()?.iter().find_map(|object| object.get("set"))?;
        let elements = set["elem"].as_array().into_iter().flatten().map(|element| &element["elem"]);
        let mut bans = Vec::from_iter(
            elements
                .map(|ban| (ban["val"].as_str().unwrap(), ban["timeout"].as_u64().unwrap() / 60)),
        );
        bans.sort_unstable();
        (bans == expected).then_some(())
    });
}

#[test]
fn firewall_bouncer_follows_extensions_exemptions_and_restarts() {
    let programs = find_program("crowdsec-firewall-bouncer").and(find_program("nft"));
    let Some(namespace) = programs.and_then(|_| Namespace::create_isolated()) else { return };
    namespace.run_inside(|| {
        // Every ban outlasts `TIMEOUT`, so no step can pass through an expiry in the kernel.
        let settings = "blocklist.enforce = true\nblocklist.expiry_seconds = 1200";
        let gateway = TestGateway::start_gateway(settings);
        gateway.publish_sources(["11.0.1.1", "11.0.2.1", "11.0.3.1"].map(create_scanner).into());
        (0..66).for_each(|_| _ = gateway.fail_epoch());
        let _bouncer = start_bouncer(&gateway);
        wait_for_bans(&namespace, &[("11.0.1.1", 8), ("11.0.2.1", 8), ("11.0.3.1", 8)]);

        gateway.publish_sources(vec![
            create_scanner("11.0.1.1"),
            create_flooder("11.0.2.1", &[Vector::Ntp]),
        ]);
        wait_for_bans(&namespace, &[("11.0.1.1", 19), ("11.0.3.1", 8)]);

        let gateway =
            gateway.restart_gateway(&format!("{settings}\ndetection.allowlist = ['11.0.3.0/24']"));
        wait_for_bans(&namespace, &[("11.0.1.1", 19)]);
        let gateway = gateway.restart_gateway(&settings.replace("1200", "900"));
        wait_for_bans(&namespace, &[("11.0.1.1", 14), ("11.0.3.1", 3)]);
        let _gateway = gateway.restart_gateway("");
        wait_for_bans(&namespace, &[]);
    });
}

#[test]
fn firewall_bouncer_survives_an_error_response() {
    let programs = find_program("crowdsec-firewall-bouncer").and(find_program("nft"));
    let Some(namespace) = programs.and_then(|_| Namespace::create_isolated()) else { return };
    namespace.run_inside(|| {
        let gateway = TestGateway::start_gateway(ENFORCED);
        let epoch = gateway.publish_sources(create_scanners(1));
        let _bouncer = start_bouncer(&gateway);
        let wait_for_ban = |address| {
            wait_until("the bouncer has the ban", || {
                namespace.run_command("nft list ruleset ip").find(address)
            })
        };
        wait_for_ban("11.0.0.1");
        let gateway = gateway.restart_after_change(ENFORCED, Groups::Ahead(epoch + 2), |_| {});
        // The bouncer's poll waits as long as one of these.
        (0..2).for_each(|_| assert_eq!(gateway.fetch_response("/v1/decisions/stream").0, 503));
        gateway.publish_sources(create_scanners(2));
        wait_for_ban("11.0.1.1");
    });
}

fn list_values(decisions: &Value) -> Vec<&str> {
    decisions.as_array().into_iter().flatten().map(|ban| ban["value"].as_str().unwrap()).collect()
}

#[test]
fn decision_stream_sends_changes_to_each_bouncer() {
    let gateway = TestGateway::start_gateway(ENFORCED);
    let fetch_values = |user_agent, query| {
        let path = format!("/v1/decisions/stream?{query}");
        let mut response = gateway.send_with_token(&path, &[("User-Agent", user_agent)]);
        let stream: Value = response.body_mut().read_json().unwrap();
        json!(["new", "deleted"].map(|name| list_values(&stream[name])))
    };
    let (host, range) = ("11.0.0.1", "2a00:1::/64");
    let reflector = create_flooder("11.0.1.1", &[Vector::Dns]);
    gateway.publish_sources(vec![create_scanner(host), create_scanner("2a00:1::1"), reflector]);
    assert_eq!(fetch_values("first", "startup=true"), json!([[host, range], []]));
    // Another bouncer with the same address and `User-Agent`, or a lost response.
    assert_eq!(fetch_values("first", "startup=false"), json!([[host, range], []]));
    (0..4).for_each(|_| _ = gateway.fail_epoch());
    assert_eq!(fetch_values("first", ""), json!([[host, range], []]));
    gateway.publish_sources(vec![create_scanner("2a00:1::1")]);
    assert_eq!(fetch_values("first", ""), json!([[], []]));

    gateway.run_command("allowlist add 11.0.0.1 --reason customer").unwrap();
    assert_eq!(fetch_values("second", ""), json!([[range], [host]]));
    (0..10).for_each(|_| _ = gateway.publish_sources(vec![create_scanner("2a00:1::1")]));
    assert_eq!(fetch_values("first", ""), json!([[range], [host]]));
}

#[test]
fn decisions_are_filtered_by_address_scope_origin_and_scenario() {
    let gateway = TestGateway::start_gateway(ENFORCED);
    let (scanner, flooder, range) = ("11.0.0.1", "11.0.1.1", "2a00:1::/64");
    gateway.publish_sources(vec![
        create_scanner(scanner),
        create_flooder(flooder, &[Vector::Syn]),
        create_flooder("11.0.2.1", &[Vector::Dns]),
        create_scanner("2a00:1::1"),
    ]);
    let stream_cases: [(&str, &[&str]); 5] = [
        ("scopes=ip,range&origins=cscli,sodalis", &[scanner, flooder, range]),
        ("scopes=Range", &[range]),
        ("origins=CAPI", &[]),
        ("scenarios_containing=ssh,FLOOD", &[flooder]),
        ("scenarios_not_containing=flood&scenarios_containing=", &[scanner, range]),
    ];
    for (query, expected) in stream_cases {
        let stream = gateway.fetch_json(&format!("/v1/decisions/stream?{query}"));
        assert_eq!(list_values(&stream["new"]), expected, "query={query}");
    }
    let address_cases: [(&str, &[&str]); 7] = [
        ("ip=11.0.0.1&type=ban", &[scanner]),
        ("ip=2a00:1::99", &[range]),
        ("ip=11.0.2.1", &[]),
        ("range=11.0.0.0/16", &[]),
        ("range=11.0.0.0/16&contains=false", &[scanner, flooder]),
        ("scope=ip&value=11.0.1.1", &[flooder]),
        ("scope=Country&value=FR", &[]),
    ];
    for (query, expected) in stream_cases.into_iter().chain(address_cases) {
        let decisions = gateway.fetch_json(&format!("/v1/decisions?{query}"));
        assert_eq!(list_values(&decisions), expected, "query={query}");
    }
    assert_eq!(gateway.fetch_text("/v1/decisions?ip=11.0.0.2"), "null");
    assert_eq!(gateway.fetch_response("/v1/decisions?ip=nobody").0, 400);
}

fn create_agent() -> ureq::Agent {
    ureq::Agent::config_builder().proxy(None).build().new_agent()
}

/// Polls as a firewall bouncer on the connection of `agent`, and counts the deletions and the bans.
fn count_changes(gateway: &TestGateway, agent: &ureq::Agent, forwarded_client: &str) -> [usize; 2] {
    let request = agent
        .get(format!("{}/v1/decisions/stream", gateway.url))
        .header("X-Api-Key", &gateway.token)
        .header("X-Forwarded-For", forwarded_client)
        .header("User-Agent", "crowdsec-firewall-bouncer/v0.0.25");
    let stream: Value = request.call().unwrap().body_mut().read_json().unwrap();
    ["deleted", "new"].map(|name| list_values(&stream[name]).len())
}

#[test]
fn firewall_bouncer_gets_each_extension_of_a_long_list_once() {
    let gateway = TestGateway::start_gateway(ENFORCED);
    let agent = create_agent();
    gateway.publish_sources(create_scanners(1000));
    assert_eq!(count_changes(&gateway, &agent, "10.0.0.1"), [0, 1000]);
    (0..20).for_each(|_| _ = gateway.fail_epoch());
    gateway.publish_sources(create_scanners(1000));
    assert_eq!(count_changes(&gateway, &agent, "10.0.0.1"), [1000, 1000]);
    assert_eq!(count_changes(&gateway, &agent, "10.0.0.1"), [0, 0]);
    // Another bouncer behind a proxy, and one whose connection broke.
    assert_eq!(count_changes(&gateway, &agent, "10.0.0.2"), [1000, 1000]);
    assert_eq!(count_changes(&gateway, &create_agent(), "10.0.0.2"), [1000, 1000]);
}

#[test]
fn deferred_extension_is_sent_while_the_ledger_waits() {
    let (gateway, agent) = (TestGateway::start_gateway(ENFORCED), create_agent());
    let first_epoch = gateway.publish_sources(create_scanners(20));
    assert_eq!(count_changes(&gateway, &agent, ""), [0, 20]);
    (0..5).for_each(|_| _ = gateway.fail_epoch());
    gateway.publish_sources(create_scanners(20));
    gateway.fail_epoch();
    assert_eq!(count_changes(&gateway, &agent, "")[0], 0, "the extension is not deferred");
    // The bans that the bouncer holds end at 600 s.
    gateway.set_time(first_epoch, 575);
    assert_eq!(count_changes(&gateway, &agent, ""), [20, 20]);
}

/// Returns the number of deletions in each poll, while 5,000 bans are extended before they lapse.
fn extend_long_list() -> Vec<usize> {
    let gateway = TestGateway::start_gateway(ENFORCED);
    let agent = create_agent();
    gateway.publish_sources(create_scanners(5000));
    assert_eq!(count_changes(&gateway, &agent, ""), [0, 5000]);
    (0..15).for_each(|_| _ = gateway.fail_epoch());
    let poll_after_epoch = |_| {
        gateway.publish_sources(create_scanners(5000));
        count_changes(&gateway, &agent, "")[0]
    };
    (0..13).map(poll_after_epoch).collect()
}

#[test]
fn extensions_of_a_long_list_are_spread_over_the_polls() {
    let deleted_counts = extend_long_list();
    assert!(deleted_counts.iter().sum::<usize>() >= 5000, "{deleted_counts:?}");
    assert!(deleted_counts.iter().all(|&count| count < 1000), "{deleted_counts:?}");
}

/// A documented limit: in `nftables` mode, the bouncer's sets cannot hold a range.
#[test]
fn firewall_bouncer_bans_only_the_first_address_of_a_range() {
    let programs = find_program("crowdsec-firewall-bouncer").and(find_program("nft"));
    let Some(namespace) = programs.and_then(|_| Namespace::create_isolated()) else { return };
    let mut ruleset = String::new();
    namespace.run_inside(|| {
        let gateway =
            TestGateway::start_gateway(&format!("{ENFORCED}\nblocklist.include_prefixes = true"));
        gateway.publish_sources(vec![create_scanner("11.0.1.1")]);
        let _bouncer = start_bouncer(&gateway);
        ruleset = wait_until("the bouncer has a ban", || {
            Some(namespace.run_command("nft list ruleset ip"))
                .filter(|text| text.contains("11.0.1.0"))
        });
    });
    assert!(!ruleset.contains("11.0.1.0/24") && !ruleset.contains("11.0.1.1 "), "{ruleset}");
}

const CUSTOM_BOUNCER: &str = "crowdsec-custom-bouncer/v0.0.15";

/// Polls on the connection of `agent`, and returns the values of the deletions and of the bans.
fn poll_changes(gateway: &TestGateway, agent: &ureq::Agent, user_agent: &str) -> Value {
    let request = agent.get(format!("{}/v1/decisions/stream", gateway.url));
    let request = request.header("X-Api-Key", &gateway.token).header("User-Agent", user_agent);
    let stream: Value = request.call().unwrap().body_mut().read_json().unwrap();
    json!(["deleted", "new"].map(|name| list_values(&stream[name])))
}

/// The bouncer's script appends a rule for each ban, and removes one for each deletion.
#[test]
fn custom_bouncer_has_one_rule_during_a_ban_and_none_after_it() {
    for keeps_connection in [true, false] {
        let gateway = TestGateway::start_gateway(&ENFORCED.replace("300", "70"));
        let (mut agent, mut rule_count) = (create_agent(), 0_usize);
        for index in 0..20 {
            gateway.publish_sources(create_scanners(u32::from(index < 8)));
            if !keeps_connection {
                agent = create_agent();
            }
            let changes = poll_changes(&gateway, &agent, CUSTOM_BOUNCER);
            let [deleted_count, new_count] = [0, 1].map(|i| changes[i].as_array().unwrap().len());
            rule_count = rule_count.saturating_sub(deleted_count) + new_count;
            assert_eq!(rule_count, gateway.list_blocked().len(), "index={index}");
        }
    }
}

#[test]
fn custom_bouncer_gets_a_deletion_long_after_the_expiry() {
    let (gateway, agent) = (TestGateway::start_gateway(ENFORCED), create_agent());
    gateway.publish_sources(create_scanners(1));
    assert_eq!(poll_changes(&gateway, &agent, CUSTOM_BOUNCER)[1], json!(["11.0.0.1"]));
    for _ in 0..3 {
        gateway.append_failed_epochs(30);
        gateway.publish_sources(Vec::new());
        poll_changes(&gateway, &create_agent(), "other");
    }
    assert_eq!(poll_changes(&gateway, &agent, CUSTOM_BOUNCER), json!([["11.0.0.1"], []]));
}

#[test]
fn bouncers_with_one_address_and_name_each_get_a_ban_once() {
    let (gateway, agents) =
        (TestGateway::start_gateway(ENFORCED), [(); 2].map(|()| create_agent()));
    for (count, host) in [(1, "11.0.0.1"), (2, "11.0.1.1")] {
        gateway.publish_sources(create_scanners(count));
        for expected in [json!([[], [host]]), json!([[], []])] {
            agents.iter().for_each(|it| assert_eq!(poll_changes(&gateway, it, "name"), expected));
        }
    }
}

#[test]
fn request_without_a_response_body_consumes_no_change() {
    let (gateway, agent) = (TestGateway::start_gateway(ENFORCED), create_agent());
    gateway.publish_sources(Vec::new());
    poll_changes(&gateway, &agent, "first");
    gateway.publish_sources(create_scanners(1));
    poll_changes(&gateway, &agent, "second");
    (0..4).for_each(|_| _ = gateway.publish_sources(Vec::new()));
    let url = format!("{}/v1/decisions/stream", gateway.url);
    for (request, expected) in
        [(agent.head(&url), 200), (agent.get(&url).header("If-None-Match", "*"), 304)]
    {
        let request = request.header("X-Api-Key", &gateway.token).header("User-Agent", "first");
        assert_eq!(request.call().unwrap().status(), expected);
    }
    assert_eq!(poll_changes(&gateway, &agent, "first"), json!([[], ["11.0.0.1"]]));
}

#[test]
fn dry_run_withdraws_the_bans_while_the_groups_are_unreachable() {
    let gateway = TestGateway::start_gateway(ENFORCED);
    gateway.publish_sources(create_scanners(1));
    gateway.fetch_json("/v1/decisions/stream?startup=true");
    let gateway = gateway.restart_after_change("", Groups::Silent, |directory| {
        std::fs::remove_dir_all(directory.join("ledger")).unwrap();
    });
    assert_eq!(gateway.fetch_text("/v1/decisions?ip=11.0.0.1"), "null");
    assert_eq!(poll_changes(&gateway, &create_agent(), "name"), json!([["11.0.0.1"], []]));
}

#[test]
fn query_parameters_have_the_syntax_of_the_local_api() {
    let gateway = TestGateway::start_gateway(ENFORCED);
    gateway.publish_sources(create_scanners(1));
    for query in ["range=11.0.0.0/16&contains=0", "ip=11.0.0.1&contains=True", "scope=ip&scopes=ip"]
    {
        let decisions = gateway.fetch_json(&format!("/v1/decisions?{query}"));
        assert_eq!(list_values(&decisions), ["11.0.0.1"], "query={query}");
    }
    for query in ["startup=", "startup=True", "startup=true&startup=true"] {
        gateway.fetch_json(&format!("/v1/decisions/stream?{query}"));
    }
    assert_eq!(gateway.fetch_text("/v1/decisions?value=FR"), "null");
    let (status, body) = gateway.fetch_response("/v1/decisions/stream?contains=perhaps");
    assert_eq!(status, 400);
    assert_contains(body.parse::<Value>().unwrap()["message"].as_str().unwrap(), "perhaps");
}

#[test]
fn pages_by_offset_and_by_id_have_each_decision_once() {
    let gateway = TestGateway::start_gateway(ENFORCED);
    gateway.publish_sources(create_scanners(5));
    let fetch_ids = |query: String| {
        let page = gateway.fetch_json(&format!("/v1/decisions?{query}"));
        Vec::from_iter(page.as_array().into_iter().flatten().map(|it| it["id"].as_u64().unwrap()))
    };
    let mut ids = fetch_ids("limit=0".into());
    ids.sort();
    for (index, expected) in ids.chunks(2).chain([&[][..]]).enumerate() {
        assert_eq!(fetch_ids(format!("limit=2&offset={}", 2 * index)), expected);
        let previous_id = ids[..5.min(2 * index)].last().unwrap_or(&0);
        assert_eq!(fetch_ids(format!("limit=2&id_gt={previous_id}")), expected);
    }
    assert_eq!(gateway.fetch_response("/v1/decisions?limit=all").0, 400);
}

#[test]
fn bouncer_without_timeouts_gets_the_deletion_of_a_ban_that_expired_during_a_restart() {
    for query in ["", "?startup=true"] {
        let gateway = TestGateway::start_gateway(ENFORCED);
        let epoch = gateway.publish_sources(create_scanners(1));
        assert_eq!(poll_changes(&gateway, &create_agent(), "mirror"), json!([[], ["11.0.0.1"]]));
        gateway.set_time(epoch, 400);
        let gateway = gateway.restart_gateway(ENFORCED);
        wait_until("the bouncer gets the deletion", || {
            let stream = gateway.fetch_json(&format!("/v1/decisions/stream{query}"));
            (list_values(&stream["deleted"]) == ["11.0.0.1"]).then_some(())
        });
    }
}

#[test]
#[should_panic(expected = "the ban stays")]
fn firewall_bouncer_without_timeouts_gets_a_deletion_after_a_missed_minute() {
    let (gateway, agent) = (TestGateway::start_gateway(ENFORCED), create_agent());
    gateway.publish_sources(create_scanners(1));
    assert_eq!(count_changes(&gateway, &agent, ""), [0, 1]);
    for _ in 0..2 {
        gateway.append_failed_epochs(30);
        gateway.publish_sources(Vec::new());
        poll_changes(&gateway, &create_agent(), "other");
    }
    assert_eq!(count_changes(&gateway, &agent, ""), [1, 0], "the ban stays");
}
