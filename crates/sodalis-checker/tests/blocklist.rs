//! A gateway's blocklist and events in synthetic histories, whose one result releases `HOST`.

use serde_json::{Value, json};
use sodalis_checker::check::{Promise, check_history};
use sodalis_checker::history::Event;

const EPOCH: u64 = 1000;
const CLOSE_MS: u64 = (EPOCH + 1) * 10_000;
const HOST: &str = "11.0.0.7/32";
const VIEWS: [&str; 2] = ["blocklist", "events"];

fn create_answer(view: &str, offset_seconds: u64, is_first: bool, changes: Value) -> Value {
    let time_ms = CLOSE_MS + offset_seconds * 1000;
    json!({"event": "list_answer", "member": "m01", "view": view, "request_ms": time_ms,
        "time_ms": time_ms, "expiry_ms": 600_000, "is_first": is_first, "changes": changes})
}

fn create_fault(kind: &str, start_seconds: u64, repair_seconds: u64, end_seconds: u64) -> Value {
    let [start_ms, repair_ms, healthy_ms] =
        [start_seconds, repair_seconds, end_seconds].map(|seconds| CLOSE_MS + seconds * 1000);
    json!({"event": "fault", "kind": kind, "process": "m01", "start_ms": start_ms,
        "repair_ms": repair_ms, "healthy_ms": healthy_ms})
}

/// The result arrives 1 s after its close.
fn has_violation(added_events: &[Value], text: &str) -> bool {
    let events = [
        json!({"event": "start", "first_epoch": EPOCH,
            "consortium": {"id": "", "groups": {}, "max_seal_deadline_ms": 10_000,
                "vote_deadline_ms": 20_000, "scan_window_ms": 600_000},
            "workload": {"seed": 1, "members": ["m01", "m02", "m03"], "epoch_ms": 10_000,
                "collector_count": 1, "bulk_source_count": 0}}),
        json!({"event": "entry", "digest": "digest", "entry": {"epoch": EPOCH, "status": "published",
            "contributors": [], "previous_hash": "", "hash": "", "signatures": {},
            "sources": [{"prefix": "11.0.0.0/24", "min_members": 3, "kinds": [], "hosts": [HOST]}]}}),
        json!({"event": "observation", "time_ms": CLOSE_MS + 1000, "member": "m01",
            "endpoint": "stream", "epoch": EPOCH, "digest": "digest"}),
    ];
    let ends = ["m01", "m02", "m03"]
        .map(|member| json!({"event": "end", "member": member, "last_epoch": EPOCH}));
    let parse_event = |event: &Value| serde_json::from_value(event.clone()).unwrap();
    let events: Vec<Event> =
        events.iter().chain(&ends).chain(added_events).map(parse_event).collect();
    let mut violations = check_history(&events).unwrap().violations.into_iter();
    violations.any(|it| it.promise == Promise::Blocklist && it.description.contains(text))
}

#[test]
fn list_has_a_host_from_its_result_until_its_expiry() {
    for (offset_seconds, host, expected_problem) in [
        (30, None, None),
        (32, None, Some("lacks")),
        (32, Some(HOST), None),
        (597, None, Some("lacks")),
        (600, None, None),
        (629, Some(HOST), None),
        (631, Some(HOST), Some("wrongly lists")),
        (2, Some("11.0.0.8/32"), Some("wrongly lists")),
    ] {
        for view in VIEWS {
            let changes = json!(Vec::from_iter(host.map(|host| (host, true, 1))));
            let answers = [create_answer(view, offset_seconds, true, changes)];
            let problem =
                ["lacks", "wrongly lists"].into_iter().find(|text| has_violation(&answers, text));
            assert_eq!(problem, expected_problem, "{view} with {host:?} at {offset_seconds} s");
        }
    }
}

#[test]
fn gateway_fault_excuses_only_the_hosts_that_it_can_delay() {
    for (fault, view, is_excused) in [
        (create_fault("pause", 20, 90, 90), "blocklist", true),
        (create_fault("pause", 20, 60, 60), "blocklist", false),
        (create_fault("kill", 40, 90, 101), "blocklist", false),
        (create_fault("full_disk", 0, 101, 101), "blocklist", false),
        (create_fault("full_disk", 0, 101, 101), "events", true),
        (create_fault("old_disk", 40, 96, 101), "blocklist", true),
        (create_fault("old_disk", 40, 96, 101), "events", false),
        (create_fault("old_disk", 40, 98, 101), "blocklist", false),
        (create_fault("old_disk", 40, 90, 99), "blocklist", false),
    ] {
        let events = [fault, create_answer(view, 100, true, json!([]))];
        assert_eq!(has_violation(&events, "lacks"), !is_excused, "{events:?}");
    }
}

#[test]
fn events_are_ordered_changes_with_unique_ids() {
    for (is_first, change, expected_text) in [
        (false, (HOST, false, 5), "is out of order"),
        (false, (HOST, true, 6), "repeats the state"),
        (false, ("11.0.0.8/32", false, 6), "repeats the state"),
        (true, (HOST, false, 5), "has the id of another event"),
    ] {
        let first_answer = create_answer("events", 2, true, json!([(HOST, true, 5)]));
        let answers = [first_answer, create_answer("events", 3, is_first, json!([change]))];
        assert!(!has_violation(&answers[..1], expected_text));
        assert!(has_violation(&answers, expected_text), "{change:?}");
    }
}

#[test]
fn events_are_lost_only_with_a_disk() {
    for (kind, is_excused) in [("power_loss", false), ("full_disk", false), ("old_disk", true)] {
        let events = [
            create_answer("events", 2, true, json!([])),
            create_fault(kind, 3, 4, 5),
            json!({"event": "lost_events", "member": "m01", "time_ms": CLOSE_MS + 6000}),
        ];
        assert_eq!(has_violation(&events, "answered 410"), !is_excused, "{kind}");
    }
}

#[test]
fn only_a_corrupt_disk_excuses_one_later_loss_of_events() {
    for (kind, loss_count, is_excused) in
        [("old_disk", 1, false), ("corrupt_disk", 1, true), ("corrupt_disk", 2, false)]
    {
        let mut events = vec![create_fault(kind, 3, 4, 5)];
        for seconds in (10..).step_by(2).take(loss_count) {
            let time_ms = CLOSE_MS + (seconds + 1) * 1000;
            events.push(create_answer("events", seconds, true, json!([])));
            events.push(json!({"event": "lost_events", "member": "m01", "time_ms": time_ms}));
        }
        assert_eq!(has_violation(&events, "answered 410"), !is_excused, "{events:?}");
    }
}
