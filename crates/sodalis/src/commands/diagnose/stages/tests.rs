use serde_json::{Value, json};
use sodalis_protocol::Digest;

use super::*;

const EXPORTERS: &str = "/intake/collectors/0/health/listeners/0/exporters";
const NOW_MILLIS: u64 = 1_800_000_000_000;

fn create_exporter(change: impl FnOnce(&mut ExporterHealth)) -> Value {
    let mut exporter = ExporterHealth::new([192, 0, 2, 1].into());
    (exporter.counters.datagrams, exporter.counters.records) = (10, 200);
    (exporter.last_arrival_unix_millis, exporter.coverage) = (NOW_MILLIS, Coverage::Member);
    change(&mut exporter);
    json!([exporter])
}

fn create_healthy_status() -> Value {
    let time = jiff::Timestamp::from_millisecond(NOW_MILLIS as i64).unwrap();
    let listener = json!({
        "address": "0.0.0.0:2055", "requested_buffer_bytes": 1, "granted_buffer_bytes": 1,
        "rejections": {"datagrams": 0, "last_source": null}, "forward_failures": 0,
        "exporters": create_exporter(|_| {}),
    });
    json!({
        "member": "m1", "time": time, "epoch_seconds": 10, "members": ["m1", "m2"], "problems": [],
        "groups": {"a": {"is_reachable": true}},
        "epochs": [{
            "epoch": 100, "start": time, "status": "published", "contributors": ["m1", "m2"],
            "partial_contributors": [], "hash": Digest::default(),
        }],
        "blocklist": sodalis_blocklist::BlocklistSummary::default(),
        "blocklist_outputs": [{"path": "/run/bird.conf", "updated": time, "error": null}],
        "webhooks": [{"name": "1 (example.net)", "error": null}],
        "intake": {
            "collectors": [{"name": "embedded", "health": {"listeners": [listener], "discarded_batches": 0}}],
            "epoch": 100, "evidence": {"probe_count": 7},
        },
        "detection_warnings": [],
    })
}

fn create_observation(changes: &[(&str, Value)]) -> Observation {
    let mut status = create_healthy_status();
    for (pointer, value) in changes {
        *status.pointer_mut(pointer).unwrap() = value.clone();
    }
    Observation {
        status: serde_json::from_value(status).unwrap(),
        earlier_counters: ExporterCounters::default(),
        submission: Err("it has no record".to_owned()),
    }
}

#[track_caller]
fn assert_failure(observation: anyhow::Result<Observation>, stage: &str, expected_text: &str) {
    let reports = check_stages(observation);
    let index = reports.iter().position(StageReport::has_failed).expect("a stage fails");
    let Verdict::Failed { cause, remedy } = &reports[index].verdict else { unreachable!() };
    assert_eq!(reports[index].stage, stage, "{cause}");
    assert!(
        !remedy.is_empty() && format!("{cause} {remedy}").contains(expected_text),
        "{cause} {remedy}"
    );
    assert!(reports[index + 1..].iter().all(|it| matches!(it.verdict, Verdict::Skipped)));
}

fn create_problem(kind: &str, is_critical: bool) -> Value {
    json!([{"kind": kind, "message": format!("message of {kind}"), "is_critical": is_critical}])
}

#[test]
fn healthy_gateway_passes_every_stage_and_a_minor_problem_is_a_warning() {
    let observation = create_observation(&[("/problems", create_problem("group_missing", false))]);
    let reports = check_stages(Ok(observation));
    assert!(reports.iter().all(|report| matches!(report.verdict, Verdict::Ok { .. })));
    let warned = reports.iter().filter(|report| !report.warnings.is_empty());
    assert_eq!(Vec::from_iter(warned.map(|report| report.stage)), ["groups"]);
}

#[test]
fn each_fault_fails_its_own_stage() {
    let without_records = |change: fn(&mut ExporterCounters)| {
        create_exporter(|exporter| {
            exporter.counters.records = 0;
            change(&mut exporter.counters);
        })
    };
    let silent = create_exporter(|it| it.last_arrival_unix_millis -= 121_000);
    let idle = create_exporter(|it| it.millis_without_records = 121_000);
    let foreign = create_exporter(|it| it.coverage = Coverage::OtherNetworks);
    for (pointer, value, stage, expected_text) in [
        ("/problems", create_problem("disk_failing", true), "gateway", "disk_failing"),
        ("/intake/collectors", json!([]), "collectors", "[collector]"),
        (
            "/problems",
            create_problem("collector_unreachable", true),
            "collectors",
            "collector_listen",
        ),
        (EXPORTERS, json!([]), "datagrams", "0.0.0.0:2055"),
        (EXPORTERS, silent, "datagrams", "firewall"),
        (EXPORTERS, without_records(|it| it.sets_without_template = 9), "records", "templates"),
        (EXPORTERS, without_records(|it| it.malformed_datagrams = 9), "records", "malformed"),
        (
            EXPORTERS,
            without_records(|it| it.filtered_records = 9),
            "records",
            "external_interfaces",
        ),
        (EXPORTERS, without_records(|_| {}), "records", "no flow record"),
        (EXPORTERS, idle, "records", "no flow record"),
        (EXPORTERS, foreign, "records", "address_space"),
        ("/problems", create_problem("groups_unreachable", true), "groups", "endpoints"),
        ("/intake/epoch", json!(null), "detection", "--wait"),
        ("/members", json!(["m2"]), "submission", "no member m1"),
        ("/epochs/0/contributors", json!(["m2"]), "submission", "it has no record"),
        ("/epochs/0/partial_contributors", json!(["m1"]), "submission", "only a part"),
        ("/epochs", json!([]), "results", "no result"),
        ("/intake/epoch", json!(104), "results", "epoch 100"),
        ("/epochs/0/status", json!("withheld"), "results", "withheld"),
        ("/epochs/0/status", json!("failed"), "results", "failed"),
        ("/blocklist/stale", json!(true), "blocklist", "min_members"),
        ("/blocklist_outputs/0/error", json!("denied"), "outputs", "/run/bird.conf: denied"),
        ("/webhooks/0/error", json!("refused"), "outputs", "example.net"),
    ] {
        assert_failure(Ok(create_observation(&[(pointer, value)])), stage, expected_text);
    }
    assert_failure(Err(anyhow::anyhow!("no gateway answers")), "gateway", "systemctl start");
}

#[test]
fn rejected_router_is_named_with_its_setting() {
    let rejections = json!({"datagrams": 5, "last_source": "192.0.2.9"});
    let pointer = EXPORTERS.replace("exporters", "rejections");
    let observation = create_observation(&[(EXPORTERS, json!([])), (&pointer, rejections)]);
    assert_failure(Ok(observation), "datagrams", "{ address = \"192.0.2.9\" }");
}

#[test]
fn earlier_records_do_not_hide_a_new_decoding_fault() {
    let exporter = create_exporter(|it| it.counters.sets_without_template = 4);
    let mut observation = create_observation(&[(EXPORTERS, exporter)]);
    observation.earlier_counters.records = 200;
    assert_failure(Ok(observation), "records", "template");
}
