//! Which disk faults excuse a gateway's lost receipts, in synthetic histories of one submission.

use serde_json::{Value, json};
use sodalis_checker::check::check_history;
use sodalis_checker::history::Event;

const UPLOAD_MS: u64 = 20_150;
const PENDING_MS: u64 = 20_900;
const ACKNOWLEDGEMENT_MS: u64 = 21_000;
const SECOND_ANSWER_MS: u64 = 23_000;
const FAULT_MS: u64 = 30_000;
const FINAL_READ_MS: u64 = 40_000;
const EARLY_COPY_MS: Option<u64> = Some(ACKNOWLEDGEMENT_MS - 1);

fn create_answer(state: &str, time_ms: u64) -> Value {
    let create_receipt = |group| {
        json!({"statement": {"epoch": 1, "group": group, "member": "m01", "submission_id": "id",
            "verdict": "accepted"}})
    };
    let receipts = match state {
        "acknowledged" => {
            json!({"a": create_receipt("a"), "b": create_receipt("b"), "c": create_receipt("c")})
        }
        _ => json!({}),
    };
    json!({"event": "submission", "time_ms": time_ms, "member": "m01", "epoch": 1, "state": state,
        "submission_id": "id", "receipts": receipts})
}

fn create_fault(kind: &str, process: &str, time_ms: u64, copy_ms: Option<u64>) -> Value {
    json!({"event": "fault", "kind": kind, "process": process, "start_ms": time_ms,
        "repair_ms": time_ms + 100, "healthy_ms": time_ms + 200, "copy_ms": copy_ms})
}

fn create_rollback() -> Value {
    create_fault("old_disk", "m01", FAULT_MS, EARLY_COPY_MS)
}

/// Returns faults that excuse neither a `pending` nor a missing final answer.
fn list_unrelated_faults() -> Vec<Value> {
    vec![
        create_fault("old_disk", "m01", FAULT_MS, None),
        create_fault("old_disk", "m01", FAULT_MS, Some(ACKNOWLEDGEMENT_MS)),
        create_fault("old_disk", "m01", FAULT_MS, Some(SECOND_ANSWER_MS - 1)),
        create_fault("old_disk", "m01", FAULT_MS, Some(SECOND_ANSWER_MS + 1)),
        create_fault("old_disk", "m02", FAULT_MS, EARLY_COPY_MS),
        create_fault("old_disk", "a1", FAULT_MS, EARLY_COPY_MS),
        create_fault("old_disk", "m01", SECOND_ANSWER_MS - 1000, EARLY_COPY_MS),
        create_fault("old_disk", "m01", FINAL_READ_MS + 1000, EARLY_COPY_MS),
        create_fault("empty_disk", "m02", FAULT_MS, None),
        create_fault("empty_disk", "m01", ACKNOWLEDGEMENT_MS - 1000, None),
        create_fault("kill", "m01", FAULT_MS, EARLY_COPY_MS),
        create_fault("power_loss", "m01", FAULT_MS, EARLY_COPY_MS),
        create_fault("full_disk", "m01", FAULT_MS, EARLY_COPY_MS),
    ]
}

/// Returns the violations by a submission that was observed as pending, and twice as
/// acknowledged, before `later_events`. The result lists it if `is_counted`.
fn list_violations(is_counted: bool, later_events: &[Value]) -> Vec<String> {
    let answers = [
        create_answer("pending", PENDING_MS),
        create_answer("acknowledged", ACKNOWLEDGEMENT_MS),
        create_answer("acknowledged", SECOND_ANSWER_MS),
    ];
    check_events(is_counted, &[&answers, later_events].concat())
}

/// Returns the violations by m01's submission in a history with the answers and faults in `added_events`.
fn check_events(is_counted: bool, added_events: &[Value]) -> Vec<String> {
    let contributor = if is_counted { "m01" } else { "m02" };
    let events = [
        json!({"event": "start", "first_epoch": 1,
            "consortium": {"id": "", "groups": {}, "max_seal_deadline_ms": 10000,
                "vote_deadline_ms": 20000, "scan_window_ms": 600000},
            "workload":
            {"seed": 107, "members": ["m01", "m02"], "epoch_ms": 10000, "collector_count": 1,
                "bulk_source_count": 10}}),
        json!({"event": "entry", "digest": "digest", "entry": {"epoch": 1, "status": "withheld",
            "contributors": [contributor], "submission_ids": ["id"], "sources": [],
            "previous_hash": "", "hash": "", "signatures": {}}}),
        json!({"event": "observation", "time_ms": FINAL_READ_MS, "member": "m01",
            "endpoint": "list", "epoch": 1, "digest": "digest"}),
        json!({"event": "end", "member": "m01", "last_epoch": 1}),
        json!({"event": "end", "member": "m02", "last_epoch": 1}),
    ];
    let parse_event = |event: &Value| serde_json::from_value(event.clone()).unwrap();
    let events: Vec<Event> = events.iter().chain(added_events).map(parse_event).collect();
    let violations = check_history(&events).unwrap().violations.into_iter();
    violations
        .map(|violation| violation.description)
        .filter(|description| description.starts_with("the submission of m01"))
        .collect()
}

fn assert_no_violation(later_events: &[Value]) {
    assert_eq!(list_violations(true, later_events), [""; 0], "{later_events:?}");
}

fn assert_violation(later_events: &[Value], expected_text: &str) {
    let violations = list_violations(true, later_events);
    assert!(
        violations.iter().any(|violation| violation.contains(expected_text)),
        "expected {expected_text:?} after {later_events:?}, got {violations:?}"
    );
}

#[test]
fn check_accepts_pending_after_restore_of_earlier_copy() {
    assert_no_violation(&[create_rollback(), create_answer("pending", FINAL_READ_MS)]);
}

#[test]
fn check_detects_pending_after_any_other_fault() {
    let answer = create_answer("pending", FINAL_READ_MS);
    let disk_losses = ["empty_disk", "corrupt_disk", "replacement"]
        .map(|kind| create_fault(kind, "m01", FAULT_MS, EARLY_COPY_MS));
    for fault in list_unrelated_faults().into_iter().chain(disk_losses) {
        assert_violation(&[fault, answer.clone()], "from acknowledged to pending");
    }
    assert_violation(&[answer], "from acknowledged to pending");
}

#[test]
fn check_detects_refusal_and_changed_id_after_restore() {
    let refusal = create_answer("refused", FINAL_READ_MS + 1);
    let mut pending = create_answer("pending", FINAL_READ_MS);
    assert_violation(&[create_rollback(), refusal.clone()], "from acknowledged to refused");
    assert_violation(&[create_rollback(), pending.clone(), refusal], "acknowledged and refused");
    pending["submission_id"] = "other".into();
    assert_violation(&[create_rollback(), pending], "changed its id");
}

#[test]
fn check_detects_uncounted_submission_after_restore() {
    assert_eq!(
        list_violations(false, &[create_rollback(), create_answer("pending", FINAL_READ_MS)]),
        ["the submission of m01 was acknowledged, but not counted"]
    );
}

#[test]
fn check_detects_missing_final_answer_on_intact_disk() {
    assert_no_violation(&[create_answer("acknowledged", FINAL_READ_MS)]);
    assert_violation(&[], "missing from the final read");
    for fault in list_unrelated_faults() {
        assert_violation(&[fault], "missing from the final read");
    }
}

#[test]
fn check_accepts_missing_final_answer_after_disk_loss() {
    assert_no_violation(&[create_rollback()]);
    for kind in ["empty_disk", "corrupt_disk", "replacement"] {
        assert_no_violation(&[create_fault(kind, "m01", FAULT_MS, None)]);
    }
}

/// Returns whether a restore from `copy_ms` excuses the loss of the receipts, and asserts the same
/// for the loss of the record. The first acknowledgement is observed after the copy.
fn is_restore_excused(copy_ms: u64, earlier_events: &[Value]) -> bool {
    let mut events = earlier_events.to_vec();
    events.push(create_answer("acknowledged", FAULT_MS - 1000));
    events.push(create_fault("old_disk", "m01", FAULT_MS, Some(copy_ms)));
    let is_absence_excused = check_events(true, &events).is_empty();
    events.push(create_answer("pending", FINAL_READ_MS));
    assert_eq!(check_events(true, &events).is_empty(), is_absence_excused, "{events:?}");
    is_absence_excused
}

#[test]
fn check_detects_rollback_with_acknowledgement_moved_past_copy() {
    assert!(!is_restore_excused(SECOND_ANSWER_MS, &[create_answer("pending", PENDING_MS)]));
    assert!(!is_restore_excused(SECOND_ANSWER_MS, &[]));
}

#[test]
fn check_accepts_rollback_only_with_pending_answer_near_copy() {
    let copy_ms = 25_000;
    for (pending_ms, is_expected) in [(24_799, false), (24_800, true), (26_000, true)] {
        let answer = create_answer("pending", pending_ms);
        assert_eq!(is_restore_excused(copy_ms, &[answer]), is_expected, "pending at {pending_ms}");
    }
}

#[test]
fn check_accepts_rollback_to_copy_from_before_upload() {
    assert!(is_restore_excused(UPLOAD_MS - 10_000, &[]));
    assert!(is_restore_excused(UPLOAD_MS + 200, &[]));
    assert!(!is_restore_excused(UPLOAD_MS + 201, &[]));
}

#[test]
fn check_dates_copy_of_stopped_gateway_at_its_stop() {
    let is_excused = |kind, process, start_ms| {
        let mut fault = create_fault(kind, process, 26_000, None);
        fault["start_ms"] = json!(start_ms);
        is_restore_excused(25_000, &[create_answer("pending", PENDING_MS), fault])
    };
    assert!(is_excused("kill", "m01", PENDING_MS + 100));
    assert!(is_excused("pause", "m01", PENDING_MS + 100));
    assert!(!is_excused("kill", "m01", PENDING_MS + 201));
    assert!(!is_excused("kill", "m02", PENDING_MS + 100));
    assert!(!is_excused("slow_disk", "m01", PENDING_MS + 100));
}

#[test]
fn check_detects_missing_final_answer_after_restore_undid_disk_loss() {
    let restore = create_fault("old_disk", "m01", FAULT_MS, Some(25_000));
    for kind in ["empty_disk", "corrupt_disk", "replacement"] {
        let create_loss = |time_ms| create_fault(kind, "m01", time_ms, None);
        assert_violation(&[create_loss(27_000), restore.clone()], "missing from the final read");
        assert_no_violation(&[create_loss(24_000), restore.clone()]);
        assert_no_violation(&[restore.clone(), create_loss(FAULT_MS + 1000)]);
    }
}

#[test]
fn check_detects_pending_after_restore_undid_rollback() {
    let create_events = |copy_ms| {
        let restore = create_fault("old_disk", "m01", FAULT_MS + 2000, Some(copy_ms));
        [create_rollback(), restore, create_answer("pending", FINAL_READ_MS)]
    };
    assert_violation(&create_events(FAULT_MS - 1000), "from acknowledged to pending");
    assert_no_violation(&create_events(FAULT_MS + 1000));
}

#[test]
fn check_detects_pending_after_disk_loss_removed_rollback() {
    let pending = create_answer("pending", FINAL_READ_MS);
    let create_events = |kind| {
        [create_rollback(), create_fault(kind, "m01", FAULT_MS + 1000, None), pending.clone()]
    };
    assert_violation(&create_events("empty_disk"), "from acknowledged to pending");
    assert_violation(&create_events("replacement"), "from acknowledged to pending");
    assert_no_violation(&create_events("corrupt_disk"));
}

#[test]
fn check_detects_pending_with_three_receipts() {
    let mut answer = create_answer("acknowledged", FINAL_READ_MS);
    answer["state"] = "pending".into();
    assert_eq!(
        check_events(true, &[answer]),
        ["the submission of m01 has 3 receipts, but is not acknowledged"]
    );
}

#[test]
fn check_detects_acknowledgement_with_two_receipts() {
    let mut answer = create_answer("acknowledged", FINAL_READ_MS);
    answer["receipts"].as_object_mut().unwrap().remove("c");
    answer["inclusion"] = "included".into();
    assert_violation(&[answer.clone()], "acknowledged without 3 receipts");
    assert_violation(&[create_rollback(), answer], "acknowledged without 3 receipts");
}

/// Returns the violations in a run of epochs 1 to 4 that concern its final read at 52 s. That read
/// lists `listed_epochs`, and lacks the acknowledged submission of epoch 1.
fn check_final_read(retention_ms: Option<u64>, listed_epochs: &[u64]) -> Vec<String> {
    let mut events = vec![
        json!({"event": "start", "first_epoch": 1,
            "consortium": {"id": "", "groups": {}, "max_seal_deadline_ms": 10000,
                "vote_deadline_ms": 20000, "scan_window_ms": 600000, "retention_ms": retention_ms},
            "workload": {"seed": 107, "members": ["m01"], "epoch_ms": 10000, "collector_count": 1,
                "bulk_source_count": 10}}),
        create_answer("acknowledged", ACKNOWLEDGEMENT_MS),
        json!({"event": "end", "member": "m01", "last_epoch": 4}),
    ];
    for epoch in listed_epochs {
        events.push(json!({"event": "entry", "digest": "digest", "entry": {"epoch": epoch,
            "status": "withheld", "contributors": [], "sources": [], "previous_hash": "",
            "hash": "", "signatures": {}}}));
        events.push(json!({"event": "observation", "time_ms": 52_000, "member": "m01",
            "endpoint": "list", "epoch": epoch, "digest": "digest"}));
    }
    let events: Vec<Event> = serde_json::from_value(events.into()).unwrap();
    let violations = check_history(&events).unwrap().violations.into_iter();
    violations
        .map(|violation| violation.description)
        .filter(|text| text.ends_with("on List") || text.contains("final read"))
        .collect()
}

#[test]
fn check_excuses_only_epochs_beyond_the_retention_in_the_final_read() {
    let missing_submission = "the submission of m01 was acknowledged, but is missing from the \
        final read without a disk loss";
    assert_eq!(check_final_read(Some(25_000), &[3, 4]), [""; 0]);
    assert_eq!(check_final_read(Some(25_000), &[2, 3, 4]), [""; 0]);
    assert_eq!(check_final_read(Some(25_000), &[4]), ["m01 served 4 instead on List"]);
    assert_eq!(check_final_read(Some(25_000), &[2, 4]), ["m01 served 4 instead on List"]);
    for retention_ms in [None, Some(42_000)] {
        let expected = ["m01 served 2 instead on List", missing_submission];
        assert_eq!(check_final_read(retention_ms, &[2, 3, 4]), expected);
    }
}
