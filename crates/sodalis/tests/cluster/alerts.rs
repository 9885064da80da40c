//! `deploy/alerts.yml` against the metrics of a running cluster.

use std::collections::BTreeSet;

use crate::support::{TestCluster, create_probes, wait_until};

const RULES: &str = include_str!("../../../../deploy/alerts.yml");

fn list_metric_names(text: &str) -> impl Iterator<Item = &str> {
    let words = text.split(|character: char| !character.is_alphanumeric() && character != '_');
    words.filter(|word| word.starts_with("sodalis_"))
}

#[test]
fn every_metric_in_the_alert_rules_has_a_sample() {
    let cluster = TestCluster::start_processes("");
    cluster.publish_records(&[0, 1, 2].map(|index| create_probes(index, "11.0.3.7", 5)));
    let mut missing_names: BTreeSet<_> = list_metric_names(RULES).collect();
    assert!(missing_names.contains("sodalis_gateway_alarms"), "{missing_names:?}");

    // An exporter's counters reach the metrics up to a health interval after its records.
    wait_until("the gateway has counters of its exporter", || {
        cluster.fetch_text("m01", "/metrics").filter(|metrics| metrics.contains("exporter=\""))
    });
    for process in ["a1", "m01"] {
        let metrics = cluster.fetch_text(process, "/metrics").unwrap();
        let samples = metrics.lines().filter(|line| !line.starts_with('#'));
        for name in samples.flat_map(list_metric_names) {
            missing_names.remove(name);
        }
    }
    assert!(missing_names.is_empty(), "no process exports {missing_names:?}");
}
