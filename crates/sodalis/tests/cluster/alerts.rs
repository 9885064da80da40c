//! `deploy/alerts.yml` and `deploy/grafana.json` in a real Prometheus that scrapes a cluster.

use std::net::TcpListener;
use std::process::Command;

use serde_json::{Value, json};

use crate::daemon::Daemon;
use crate::requirements::find_program;
use crate::support::{TestCluster, create_probes, wait_until};

const RULES: &str = include_str!("../../../../deploy/alerts.yml");
const DASHBOARD: &str = include_str!("../../../../deploy/grafana.json");
const TARGETS: [&str; 5] = ["a1", "a2", "m01", "m02", "m03"];
/// They have a series only with a webhook, a separate collector, a released own host or a flood.
const OPTIONAL_METRICS: [&str; 4] = [
    "sodalis_webhook_failing",
    "sodalis_intake_collector_up",
    "sodalis_gateway_own_source_listed",
    "sodalis_gateway_own_flood_packets_per_second",
];

struct Prometheus {
    url: String,
    _daemon: Daemon,
}

impl Prometheus {
    /// Alerts fire at once; `deploy/alerts.test.yml` covers their `for` durations.
    fn start_for_cluster(cluster: &TestCluster) -> Self {
        let rules = Vec::from_iter(RULES.lines().filter(|line| !line.trim().starts_with("for:")));
        let targets = TARGETS.map(|name| {
            json!({ "targets": [cluster.get_process(name).http_addr], "labels": { "instance": name } })
        });
        let config = json!({
            "global": { "scrape_interval": "1s", "evaluation_interval": "1s" },
            "rule_files": ["alerts.yml"],
            "scrape_configs": [{ "job_name": "any-name", "static_configs": targets }],
        });
        std::fs::write(cluster.get_path().join("alerts.yml"), rules.join("\n")).unwrap();
        std::fs::write(cluster.get_path().join("prometheus.yml"), config.to_string()).unwrap();
        let address = TcpListener::bind("127.0.0.1:0").unwrap().local_addr().unwrap();
        let mut command = Command::new("prometheus");
        // Debian's build defaults to the system's configuration and storage.
        command.args(["--config.file=prometheus.yml", "--storage.tsdb.path=prometheus"]);
        command.args(["--log.level=error", &format!("--web.listen-address={address}")]);
        let daemon = Daemon::spawn_command(command.current_dir(cluster.get_path()));
        Self { url: format!("http://{address}/api/v1/query"), _daemon: daemon }
    }

    /// Returns `None` if `expression` is invalid, or Prometheus is not ready.
    fn count_series(&self, expression: &str) -> Option<usize> {
        let request = ureq::get(&self.url).query("query", expression).config().proxy(None).build();
        let response: Value = request.call().ok()?.body_mut().read_json().ok()?;
        Some(response["data"]["result"].as_array()?.len())
    }

    #[track_caller]
    fn wait_for_series(&self, expression: &str) {
        wait_until(&format!("{expression} has a series"), || {
            self.count_series(expression).filter(|&count| count > 0)
        });
    }

    #[track_caller]
    fn wait_for_alert(&self, name: &str, instance: &str) {
        self.wait_for_series(&format!(
            "ALERTS{{alertname='Sodalis{name}', instance='{instance}', alertstate='firing'}}"
        ));
    }
}

#[test]
fn rules_and_panels_name_real_metrics_and_each_outage_raises_its_alert() {
    let Some(_) = find_program("prometheus") else { return };
    let mut cluster = TestCluster::start_processes("--members 5");
    let prometheus = Prometheus::start_for_cluster(&cluster);
    cluster.publish_records(&[0, 1, 2].map(|index| create_probes(index, "11.0.3.7", 5)));
    let is_separator = |character: char| !character.is_alphanumeric() && character != '_';
    for word in [RULES, DASHBOARD].iter().flat_map(|text| text.split(is_separator)) {
        if word.starts_with("sodalis_") && !OPTIONAL_METRICS.contains(&word) {
            prometheus.wait_for_series(word);
        }
    }
    let dashboard = DASHBOARD.replace("$gateway", "m01").replace("$__rate_interval", "1m");
    for panel in dashboard.parse::<Value>().unwrap()["panels"].as_array().unwrap() {
        for target in panel["targets"].as_array().into_iter().flatten() {
            assert!(
                prometheus.count_series(target["expr"].as_str().unwrap()).is_some(),
                "{target}"
            );
        }
    }
    prometheus.wait_for_series("absent(ALERTS{severity='critical'})");

    // `SodalisProcessDown` covers a job of any name only after one successful scrape.
    prometheus.wait_for_series(&format!("sum(up) == {}", TARGETS.len()));
    cluster.kill_process("m03");
    prometheus.wait_for_alert("ProcessDown", "m03");
    prometheus.wait_for_alert("EpochsWithheld", "m01");
    cluster.restart_process("m03");
    prometheus.wait_for_alert("NoFlows", "m03");
    prometheus.wait_for_series("absent(ALERTS{alertname=~'Sodalis(ProcessDown|EpochsWithheld)'})");

    cluster.kill_process("a2");
    cluster.kill_process("a3");
    prometheus.wait_for_alert("ProcessDown", "a2");
    prometheus.wait_for_alert("MostNodesDown", "a1");
}
