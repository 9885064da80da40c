//! Reloads and planned restarts, with the commands of the systemd unit, BIRD, and GoBGP as the router.

use std::process::Command;
use std::sync::mpsc;

use serde_json::Value;
use sodalis_gateway::RESTART_EXIT_STATUS;
use sodalis_generator::FlowRecord;
use sodalis_sketch::Level;
use tempfile::TempDir;

use crate::enforcement::start_bird;
use crate::enrichment::{SETTINGS, create_directory, publish_scanners};
use crate::namespace::Namespace;
use crate::requirements::find_program;
use crate::support::*;
use crate::unit_commands::run_unit_commands;

/// The peer of [`start_bird`] with the number 1.
const GOBGP_CONFIG: &str = r#"
global.config = { as = 64512, router-id = "127.0.0.2", port = 1792, local-address-list = ["127.0.0.2"] }
[[neighbors]]
config = { neighbor-address = "127.0.0.1", peer-as = 64512 }
transport.config.passive-mode = true
afi-safis = [{ config.afi-safi-name = "ipv4-unicast" }]
"#;

struct GoBgp {
    namespace: Namespace,
    _daemons: [Daemon; 2],
}

impl GoBgp {
    fn start_with_bird(namespace: Namespace, gateway: &TestGateway) -> Self {
        let [routes_path, config_path] = ["bird.conf", "gobgp.toml"].map(|it| gateway.get_path(it));
        std::fs::write(&config_path, GOBGP_CONFIG).unwrap();
        let mut command = Command::new("gobgpd");
        command.args(["--log-level=error", "--pprof-disable", "-f"]).arg(config_path);
        let gobgp = namespace.run_inside(|| Daemon::spawn_command(&mut command));
        wait_until("the output exists", || routes_path.exists().then_some(()));
        let prelude = format!(
            "include {routes_path:?}; flow4 table sodalis_flow4; flow6 table sodalis_flow6;"
        );
        let bird = start_bird(&namespace, &gateway.get_path(""), 1, &prelude);
        Self { namespace, _daemons: [gobgp, bird] }
    }

    fn fetch_json(&self, query: &str) -> Option<Value> {
        let mut command = Command::new("gobgp");
        command.arg("--json").args(query.split(' '));
        serde_json::from_str(&self.namespace.run_inside(|| capture_output(&mut command)).ok()?).ok()
    }

    /// Waits for the routes to 11.0.X.1 for exactly these `octets`. Returns the withdrawals so far.
    #[track_caller]
    fn wait_for_routes(&self, octets: &[u8]) -> u64 {
        let expected = Vec::from_iter(octets.iter().map(|octet| format!("11.0.{octet}.1/32")));
        wait_until(&format!("GoBGP has the routes {expected:?}"), || {
            self.fetch_json("global rib")?.as_object()?.keys().eq(&expected).then_some(())
        });
        let state = &self.fetch_json("neighbor 127.0.0.1").unwrap()["state"];
        assert_eq!(state["messages"]["received"]["open"], 1, "the session was reset: {state}");
        state["messages"]["received"]["withdraw_prefix"].as_u64().unwrap_or(0)
    }
}

#[test]
fn router_sees_only_the_withdrawals_that_the_new_policy_or_a_stop_demands() {
    let programs = find_program("bird").and(find_program("gobgpd"));
    let Some(namespace) = programs.and_then(|_| Namespace::create_isolated()) else { return };
    let (directory, runtime_directory) = (create_directory(), TempDir::new().unwrap());
    let path = directory.path().display();
    let create_settings = |list_settings: &str, policy: &str| {
        format!(
            "{SETTINGS}[blocklist]\nenforce = true\n{list_settings}\n\
             [[blocklist.outputs]]\nformat = 'bird'\npath = '{path}/bird.conf'\n\
             command = ['birdc', '-s', '{path}/1.ctl', 'configure']\npolicy = {{ {policy} }}"
        )
    };
    let run_unit = |key, exit_status: u8| {
        let directories = [directory.path(), runtime_directory.path()];
        run_unit_commands(key, directories, &[("EXIT_STATUS", &exit_status.to_string())])
    };
    let gateway = TestGateway::start_in(directory.clone(), &create_settings("", ""));
    let router = GoBgp::start_with_bird(namespace, &gateway);
    publish_scanners(&gateway);
    assert_eq!(router.wait_for_routes(&[0, 1, 2, 3]), 0);

    // Each step ends with a new route, which follows every earlier message of the session.
    gateway.write_settings(&create_settings("expiry_seconds = 900", "kinds = ['scan']"));
    assert!(run_unit("ExecReload", 0));
    gateway.publish_sources(vec![create_scanner("11.0.4.1")]);
    assert_eq!(router.wait_for_routes(&[0, 1, 2, 3, 4]), 0);

    let settings = create_settings("", "");
    let gateway = gateway.restart_after_change(&settings, Groups::InStep, |_| {
        assert!(run_unit("ExecStopPost", RESTART_EXIT_STATUS) && run_unit("ExecStartPre", 0));
    });
    gateway.publish_sources(vec![create_scanner("11.0.5.1")]);
    assert_eq!(router.wait_for_routes(&[0, 1, 2, 3, 4, 5]), 0);

    gateway.reload_settings(&create_settings("", "exclude_tags = ['research']"));
    assert_eq!(router.wait_for_routes(&[0, 2, 3, 4, 5]), 1);
    std::fs::write(gateway.get_path("cloud.csv"), "11.0.1.0/24\n11.0.3.0/24").unwrap();
    gateway.reload_settings(&create_settings("exclude_tags = ['cloud']", ""));
    assert_eq!(router.wait_for_routes(&[0, 2, 4, 5]), 2);
    gateway.reload_settings("");
    assert_eq!(router.wait_for_routes(&[]), 6);
    gateway.reload_settings(&settings);
    router.wait_for_routes(&[0, 1, 2, 3, 4, 5]);

    drop(gateway);
    assert!(run_unit("ExecStopPost", 0));
    assert_eq!(router.wait_for_routes(&[]), 12);
}

#[test]
fn invalid_file_is_refused_and_changes_nothing() {
    let settings = format!("{SETTINGS}blocklist.exclude_tags = ['cloud']\n");
    let gateway = TestGateway::start_in(create_directory(), &settings);
    publish_scanners(&gateway);
    let blocked = gateway.list_blocked();
    std::fs::write(gateway.get_path("typo.txt"), "11.0.0.0/24\n11.0.0.256").unwrap();
    for (invalid_settings, expected) in [
        ("blocklist = [", "gateway.toml"),
        ("blocklist.min_members = 4", "state only the bands"),
        ("enrichment.tags.a = 'typo.txt'", "typo.txt: line 2"),
        ("enrichment.databases = 'missing.mmdb'", "cannot read"),
        ("blocklist.outputs = [{ format = 'text', path = 'missing/list' }]", "does not exist"),
        ("webhooks = [{ url = 'http://127.0.0.1:1', token_file = 'missing' }]", "cannot read"),
        ("collector.exporters = [{ address = '::1' }, { address = '::1' }]", "twice"),
    ] {
        gateway.write_settings(invalid_settings);
        let request = ureq::post(format!("{}/v1/reload", gateway.url)).config().proxy(None).build();
        let error = request.header("X-Api-Key", &gateway.token).send_empty().unwrap_err();
        assert!(matches!(error, ureq::Error::StatusCode(422)), "{invalid_settings}: {error}");
        assert_contains(
            gateway.fetch_json("/v1/status")["reload"]["error"].as_str().unwrap(),
            expected,
        );
        assert_contains(&gateway.run_command("reload").unwrap_err(), expected);
        publish_scanners(&gateway);
        assert_eq!(gateway.list_blocked(), blocked, "{invalid_settings}");
    }
    assert_contains(&gateway.fetch_text("/metrics"), "sodalis_gateway_reload_failed 1\n");

    let output = gateway.reload_settings("retention = '1d'\ncollector.receive_buffer_mib = 1");
    assert_contains(&output, "only at a restart: collector.receive_buffer_mib, retention\n");
    assert_eq!(gateway.list_blocked().len(), 5);
    assert_eq!(gateway.fetch_json("/v1/blocklist")["entries"][0].get("tags"), None);
    assert_contains(&gateway.fetch_text("/metrics"), "sodalis_gateway_reload_failed 0\n");
}

#[test]
fn reload_gives_the_same_list_as_a_restart() {
    let mut gateway = TestGateway::start_gateway("blocklist.expiry_seconds = 30");
    for octet in 0..8 {
        let mut source = create_scanner(&format!("11.0.{octet}.1"));
        source.min_members = 3 + 2 * (octet % 2);
        gateway.publish_sources(vec![source, create_scanner("11.0.9.0").select_hosts(|_| false)]);
    }
    for (settings, expected_count) in [
        ("", 8),
        ("blocklist.include_prefixes = true", 9),
        ("blocklist.min_members = 5", 4),
        ("blocklist.expiry_seconds = 30", 3),
    ] {
        gateway.reload_settings(settings);
        let entries = gateway.fetch_json("/v1/blocklist")["entries"].take();
        assert_eq!(entries.as_array().unwrap().len(), expected_count, "{settings}");
        gateway = gateway.restart_gateway(settings);
        assert_eq!(gateway.fetch_json("/v1/blocklist")["entries"], entries, "{settings}");
    }
}

#[test]
fn full_output_keeps_the_entries_of_its_file_among_equally_strong_ones() {
    let create_settings = |count: usize| {
        let policy = format!("{{ enforce = true, max_entries = {count} }}");
        format!("blocklist.outputs = [{{ format = 'text', path = 'list', policy = {policy} }}]")
    };
    let gateway = TestGateway::start_gateway("");
    gateway.publish_sources(create_scanners(200));
    // An earlier process has broken the ties with another key.
    let earlier = String::from_iter((0..20).map(|octet| format!("11.0.{octet}.1/32\n")));
    std::fs::write(gateway.get_path("list"), &earlier).unwrap();
    let gateway = gateway.restart_gateway(&create_settings(20));
    for count in [20, 21] {
        gateway.reload_settings(&create_settings(count));
        let text = wait_until("the output is written", || {
            Some(gateway.read_file("list")).filter(|it| it.contains(&format!("# {} ", 200 - count)))
        });
        assert_contains(&text, &earlier);
    }
}

#[test]
fn reload_replaces_the_webhooks_and_the_address_space() {
    let gateway = TestGateway::start_gateway("");
    let (sender, receiver) = mpsc::channel();
    let handler = axum::routing::post(async move |body: String| sender.send(body).unwrap());
    let server = HttpServer::start_router(axum::Router::new().route("/", handler));
    gateway.write_settings(&format!("webhooks = [{{ url = '{}/' }}]", server.url));
    let config = gateway.read_file("gateway.toml");
    let config = (config.replace("\"45.0.0.0/16\"", "\"11.0.0.0/24\", \"198.19.0.0/16\""))
        .replace("[\"198.18.128.0/18\"]", "{ file = 'unused.txt' }");
    std::fs::write(gateway.get_path("gateway.toml"), config).unwrap();
    std::fs::write(gateway.get_path("unused.txt"), "198.19.128.0/18").unwrap();
    gateway.run_command("reload").unwrap();

    gateway.publish_sources(create_scanners(2));
    assert_eq!(gateway.list_blocked(), ["11.0.1.1/32"]);
    let body = receiver.recv_timeout(TIMEOUT).unwrap();
    assert!(body.contains("own_source_listed") && body.contains("11.0.0.1/32"), "{body}");
    let probes = [1, 2, 3, 4, 5].map(|index| {
        FlowRecord::new_tcp_syn([11, 0, 7, 1].into(), [198, 19, 128, index].into(), 23)
    });
    wait_until("the probes of the new unused space give a vote", || {
        gateway.send_records(&probes);
        std::thread::sleep(std::time::Duration::from_millis(200));
        gateway.close_own_epoch().get_votes(Level::V4Slash24).next().map(drop)
    });
}
