//! Which faults excuse a failed epoch, an absence or a mark, in synthetic histories.
//!
//! Group a has 3 voters and 2 non-voters, b and d have 3 voters, and c has 5.

use serde_json::{Value, json};
use sodalis_checker::check::check_history;
use sodalis_checker::history::Event;

const EPOCH: u64 = 1000;
const EPOCH_MS: u64 = 10_000;
const CLOSE_MS: u64 = (EPOCH + 1) * EPOCH_MS;
const TIMEOUT_MS: u64 = 20_100;

/// A fault's kind, its process, and its start and end relative to the close.
type TimedFault<'a> = (&'a str, &'a str, i64, i64);

/// The results of two epochs, with the members `m01` and `m02`.
struct History {
    previous_entry: Value,
    entry: Value,
    /// From the close until the second result.
    latency_ms: u64,
    other_events: Vec<Value>,
    has_four_groups: bool,
}

impl History {
    fn with_faults(faults: &[TimedFault]) -> Self {
        let create_entry = |epoch| {
            json!({"epoch": epoch, "status": "withheld", "contributors": ["m01", "m02"], "sources": [],
                "previous_hash": "", "hash": "", "signatures": {}})
        };
        let create_fault = |&(kind, process, start_ms, end_ms): &TimedFault| {
            let [start_ms, end_ms] = [start_ms, end_ms].map(|ms| CLOSE_MS.strict_add_signed(ms));
            json!({"event": "fault", "kind": kind, "process": process, "start_ms": start_ms,
                "repair_ms": end_ms, "healthy_ms": end_ms})
        };
        Self {
            previous_entry: create_entry(EPOCH - 1),
            entry: create_entry(EPOCH),
            latency_ms: TIMEOUT_MS,
            has_four_groups: false,
            other_events: faults.iter().map(create_fault).collect(),
        }
    }

    fn with_failure(reason: &str, faults: &[TimedFault]) -> Self {
        let mut history = Self::with_faults(faults);
        history.entry["status"] = "failed".into();
        history.entry["reason"] = reason.into();
        history
    }

    fn with_absence(faults: &[TimedFault]) -> Self {
        let mut history = Self::with_faults(faults);
        history.entry["contributors"] = json!(["m02"]);
        history
    }

    fn add_fourth_group(self) -> Self {
        Self { has_four_groups: true, ..self }
    }

    fn has_violation(&self, text: &str) -> bool {
        let create_group = |name, node_count, voter_count| {
            let voters: Vec<_> =
                (1..=voter_count).map(|number| format!("{name}{number}")).collect();
            json!({"signing_key": "", "voters": voters, "node_count": node_count})
        };
        let mut groups = json!({"a": create_group("a", 5, 3), "b": create_group("b", 3, 3),
            "c": create_group("c", 5, 5)});
        if self.has_four_groups {
            groups["d"] = create_group("d", 3, 3);
        }
        let events = [
            json!({"event": "start", "first_epoch": 1,
                "consortium": {"id": "", "groups": groups, "max_seal_deadline_ms": 10_000,
                    "vote_deadline_ms": 20_000, "scan_window_ms": 600_000},
                "workload": {"seed": 1, "members": ["m01", "m02"], "epoch_ms": EPOCH_MS,
                    "collector_count": 2, "bulk_source_count": 0}}),
            json!({"event": "entry", "digest": "previous", "entry": self.previous_entry}),
            json!({"event": "entry", "digest": "digest", "entry": self.entry}),
            json!({"event": "observation", "time_ms": CLOSE_MS + self.latency_ms, "member": "m01",
                "endpoint": "stream", "epoch": EPOCH, "digest": "digest"}),
            json!({"event": "end", "member": "m01", "last_epoch": EPOCH}),
            json!({"event": "end", "member": "m02", "last_epoch": EPOCH}),
        ];
        let parse_event = |event: &Value| serde_json::from_value(event.clone()).unwrap();
        let events: Vec<Event> = events.iter().chain(&self.other_events).map(parse_event).collect();
        let mut violations = check_history(&events).unwrap().violations.into_iter();
        violations.any(|violation| violation.epoch == EPOCH && violation.description.contains(text))
    }
}

/// Returns faults that overlap from 100 ms to 5 s after the close.
fn create_faults<'a>(kind: &'a str, processes: &[&'a str]) -> Vec<TimedFault<'a>> {
    processes.iter().map(|&process| (kind, process, 100, 5000)).collect()
}

fn create_acknowledgement() -> Value {
    json!({"event": "submission", "member": "m01", "epoch": EPOCH, "state": "acknowledged",
        "submission_id": "id", "receipts": {}})
}

#[test]
fn failure_needs_a_group_without_a_majority_of_voters() {
    for (kind, nodes, is_excused) in [
        ("kill", &["a1", "b1", "c1"][..], false),
        ("kill", &["b1", "b2"], true),
        ("kill", &["b1", "b1"], false),
        ("kill", &["a1", "a2"], true),
        ("kill", &["a1", "a4", "a5"], false),
        ("kill", &["c1", "c2"], false),
        ("empty_disk", &["c1", "c2"], false),
        ("kill", &["c1", "c2", "c3"], true),
        ("slow_port", &["c1"], false),
        ("slow_port", &["c1", "c2"], true),
        ("clock_jump", &["b1", "b2", "b3"], false),
        ("clock_jump", &["a1", "b1", "c1", "c2"], false),
        ("clock_jump", &["a1", "a2", "b1", "b2"], true),
    ] {
        let history = History::with_failure("timeout", &create_faults(kind, nodes));
        assert_eq!(history.has_violation("failed"), !is_excused, "{kind} of {nodes:?}");
    }
}

#[test]
fn outage_needs_simultaneous_faults() {
    let faults = [("kill", "c1", 0, 9000), ("kill", "c2", 0, 4000), ("kill", "c3", 4001, 9000)];
    assert!(History::with_failure("timeout", &faults).has_violation("failed"));
}

#[test]
fn outage_excuses_only_the_failures_that_it_can_cause() {
    for (reason, kind, latency_ms, is_excused) in [
        ("timeout", "kill", TIMEOUT_MS, true),
        ("timeout", "kill", 6000, false),
        ("overload", "kill", 8000, true),
        ("verification_failed", "old_disk", TIMEOUT_MS, false),
        ("disagreement", "kill", TIMEOUT_MS, false),
        ("disagreement", "old_disk", TIMEOUT_MS, true),
        ("undocumented", "kill", TIMEOUT_MS, false),
    ] {
        let history = History::with_failure(reason, &create_faults(kind, &["b1", "b2"]));
        let history = History { latency_ms, ..history };
        assert_eq!(history.has_violation("failed"), !is_excused, "{reason} after {kind}");
    }
}

#[test]
fn acknowledged_shares_are_lost_only_with_all_copies_of_a_group() {
    let outage = create_faults("kill", &["b2", "b3"]);
    let add_gateway_fault = |start_ms| [&outage[..], &[("kill", "m02", start_ms, 5000)]].concat();
    for (faults, is_excused) in [
        (create_faults("empty_disk", &["a1", "b1", "c1"]), false),
        (create_faults("empty_disk", &["c1", "c2"]), false),
        (create_faults("empty_disk", &["c1", "c2", "c3"]), true),
        (create_faults("empty_disk", &["a4", "a5"]), true),
        (vec![("kill", "b1", 0, 30_000)], false),
        (vec![("kill", "b1", 0, 30_000), ("old_disk", "b2", 0, 10)], true),
        (outage.clone(), false),
        (add_gateway_fault(100), false),
        (add_gateway_fault(300), true),
        (add_gateway_fault(700), false),
        ([add_gateway_fault(700), create_faults("kill", &["a1"])].concat(), true),
        ([add_gateway_fault(1500), create_faults("kill", &["a1"])].concat(), false),
    ] {
        let mut history = History::with_failure("lost_shares", &faults);
        history.other_events.push(create_acknowledgement());
        assert_eq!(history.has_violation("lost shares"), !is_excused, "{faults:?}");
    }
}

#[test]
fn absence_needs_a_slow_or_stopped_gateway_between_close_and_seal() {
    for (fault, is_excused) in [
        (("kill", "m01", -100, 100), true),
        (("link_delay", "m01", 1000, 2000), true),
        (("kill", "m01", -9000, -1000), false),
        (("kill", "m01", 11_000, 12_000), false),
        (("kill", "m01-c1", -100, 5000), false),
        (("full_disk", "m01", -100, 5000), false),
        (("clock_jump", "m01", -100, 5000), false),
        (("group_partition", "m01", -100, 5000), false),
    ] {
        let history = History::with_absence(&[fault]);
        assert_eq!(history.has_violation("[\"m01\"]"), !is_excused, "{fault:?}");
    }
}

#[test]
fn recovered_member_loses_at_most_one_epoch() {
    for (end_ms, is_excused) in [(-5000, true), (-10_001, false)] {
        let mut history = History::with_absence(&[("kill", "m01", -30_000, end_ms)]);
        history.previous_entry["contributors"] = json!(["m02"]);
        assert_eq!(history.has_violation("[\"m01\"]"), !is_excused, "repair at {end_ms} ms");
    }
}

#[test]
fn outage_excuses_absence_only_with_a_fault_in_another_group() {
    for (nodes, is_excused) in
        [(&["b1", "b2"][..], false), (&["b1", "b2", "a1"], true), (&["c1", "c2", "a1"], false)]
    {
        let history = History::with_absence(&create_faults("kill", nodes));
        assert_eq!(history.has_violation("[\"m01\"]"), !is_excused, "{nodes:?}");
    }
}

#[test]
fn clock_of_one_node_excuses_no_window_gap() {
    for (processes, is_excused) in
        [(&["b1"][..], false), (&["a1", "a2", "b1", "b2"], true), (&["m01-c1"], true)]
    {
        let mut history = History::with_faults(&create_faults("clock_jump", processes));
        history.entry["window_gap_contributors"] = json!(["m01"]);
        assert_eq!(history.has_violation("has a window gap"), !is_excused, "{processes:?}");
    }
}

#[test]
fn partial_mark_of_a_healthy_member_needs_wrong_clocks_in_two_groups() {
    let step_clocks = |start_ms, end_ms| {
        ["a1", "a2", "b1", "b2"].map(|node| ("clock_jump", node, start_ms, end_ms)).to_vec()
    };
    let outage = create_faults("kill", &["b1", "b2"]);
    for (faults, is_excused) in [
        (step_clocks(-5000, 30_000), true),
        (step_clocks(-40_000, -5000), true),
        (step_clocks(-40_000, -15_000), true),
        (step_clocks(-40_000, -25_000), false),
        (step_clocks(-40_000, 30_000), true),
        (step_clocks(-40_000, -5000)[1..].to_vec(), false),
        ([outage, vec![("clock_jump", "a1", -5000, 5000)]].concat(), false),
        (vec![("clock_jump", "m01", -40_000, -10_900)], true),
        (vec![("clock_jump", "m01", -40_000, -11_100)], false),
        (vec![("pause", "m01", -40_000, -10_900)], false),
    ] {
        let mut history = History::with_faults(&faults);
        history.entry["partial_contributors"] = json!(["m01"]);
        assert_eq!(history.has_violation("m01 is partial"), !is_excused, "{faults:?}");
    }
}

#[test]
fn stopped_gateway_excuses_no_loss_of_its_acknowledged_shares() {
    let faults = [create_faults("kill", &["b1", "b2", "a1"]), vec![("kill", "m01", 700, 5000)]];
    let mut history = History::with_failure("lost_shares", &faults.concat());
    history.other_events.push(create_acknowledgement());
    assert!(history.has_violation("lost shares"));
}

#[test]
fn outage_of_one_of_four_groups_excuses_nothing() {
    for (nodes, is_excused) in [
        (&["b1", "b2", "b3"][..], false),
        (&["b1", "b2", "b3", "a1", "c1", "d1"], false),
        (&["b1", "b2", "d1", "d2"], true),
    ] {
        let faults = create_faults("empty_disk", nodes);
        for reason in ["timeout", "overload", "lost_shares", "disagreement"] {
            let history = History::with_failure(reason, &faults).add_fourth_group();
            assert_eq!(history.has_violation("failed"), !is_excused, "{reason} after {nodes:?}");
        }
        let history = History::with_absence(&faults).add_fourth_group();
        assert_eq!(history.has_violation("left out"), !is_excused, "{nodes:?}");
    }
}

#[test]
fn three_receipts_of_four_groups_secure_a_submission() {
    let create_answer = |&(state, groups): &(&str, &str)| {
        let mut answer = create_acknowledgement();
        answer["state"] = state.into();
        for group in groups.chars().map(String::from) {
            answer["receipts"][&group] = json!({"statement": {"epoch": EPOCH, "group": group,
                "member": "m01", "submission_id": "id", "verdict": "accepted"}});
        }
        answer
    };
    let (secured, acknowledged) = (("secured", "abd"), ("acknowledged", "abcd"));
    for (answers, text, is_expected) in [
        (&[secured, acknowledged][..], "went from", false),
        (&[secured, acknowledged], "receipts", false),
        (&[acknowledged, secured], "went from acknowledged to secured", true),
        (&[secured, ("pending", "a")], "went from secured to pending", true),
        (&[secured], "was secured, but not counted", true),
        (&[("secured", "ab")], "is secured without 3 receipts", true),
        (&[("acknowledged", "abd")], "has 3 receipts, but is not secured", true),
        (&[("secured", "abcd")], "has 4 receipts, but is not acknowledged", true),
    ] {
        let mut history = History::with_absence(&[]).add_fourth_group();
        history.other_events.extend(answers.iter().map(create_answer));
        assert_eq!(history.has_violation(text), is_expected, "{text} for {answers:?}");
    }
}

#[test]
fn copies_of_a_result_of_four_groups_differ_only_in_their_signers() {
    for (content_digest, is_same) in [("first", true), ("second", false)] {
        let mut history = History::with_faults(&[]).add_fourth_group();
        history.entry["content_digest"] = "first".into();
        let mut copy = history.entry.clone();
        copy["signatures"]["d"] = "signature".into();
        copy["content_digest"] = content_digest.into();
        history.other_events.push(json!({"event": "entry", "digest": "copy", "entry": copy}));
        assert_eq!(history.has_violation("gateways served"), !is_same);
    }
}

#[test]
fn early_timeout_needs_two_restarted_groups_and_an_undecided_manifest() {
    let two_groups = ["a1", "a2", "b1", "b2"];
    for (kind, nodes, is_acknowledged, is_excused) in [
        ("kill", &two_groups[..], false, true),
        ("kill", &two_groups, true, false),
        ("old_disk", &two_groups, true, true),
        ("pause", &two_groups, false, false),
        ("kill", &["a1", "a2", "b1"], false, false),
        ("kill", &["a4", "a5", "b1", "b2"], false, false),
    ] {
        let mut history = History::with_failure("timeout", &create_faults(kind, nodes));
        history.latency_ms = 6000;
        history.other_events.extend(is_acknowledged.then(create_acknowledgement));
        assert_eq!(history.has_violation("failed"), !is_excused, "{kind} of {nodes:?}");
    }
}

#[test]
fn late_configuration_is_never_excused() {
    let history =
        History::with_failure("late_configuration", &create_faults("kill", &["b1", "b2"]));
    assert!(history.has_violation("failed"));
}

#[test]
fn full_disk_excuses_no_partial_mark() {
    for (kind, is_excused) in [("full_disk", false), ("kill", true)] {
        let mut history = History::with_faults(&[(kind, "m01", -5000, -1000)]);
        history.entry["partial_contributors"] = json!(["m01"]);
        assert_eq!(history.has_violation("m01 is partial"), !is_excused, "{kind}");
    }
}

#[test]
fn outage_of_one_of_three_groups_delays_only_an_endorsed_result() {
    for (nodes, start_ms, status, is_excused) in [
        (&["b1", "b2"][..], 100, "failed", false),
        (&["b1", "b2"], 100, "withheld", true),
        (&["b1", "b2"], -100, "withheld", false),
        (&["b1", "b2", "a1", "a2"], 100, "failed", true),
    ] {
        let faults: Vec<_> = nodes.iter().map(|&node| ("kill", node, start_ms, 40_000)).collect();
        let mut history = History { latency_ms: 41_000, ..History::with_faults(&faults) };
        history.previous_entry["status"] = "failed".into();
        history.entry["status"] = status.into();
        assert_eq!(history.has_violation("after the close"), !is_excused, "{faults:?}, {status}");
    }
}

#[test]
fn final_state_changes_only_with_a_lost_disk() {
    for (kind, inclusion, is_excused) in [
        ("kill", json!("included"), false),
        ("kill", Value::Null, true),
        ("old_disk", json!("included"), true),
    ] {
        let mut history = History::with_faults(&[(kind, "m01", 2000, 3000)]);
        for (state, offset_ms) in [("pending", 1000), ("acknowledged", 4000)] {
            let mut answer = create_acknowledgement();
            answer["state"] = state.into();
            answer["time_ms"] = (CLOSE_MS + offset_ms).into();
            answer["inclusion"] = inclusion.clone();
            history.other_events.push(answer);
        }
        assert_eq!(history.has_violation("from the final"), !is_excused, "{kind}, {inclusion}");
    }
}

#[test]
fn losses_explain_exactly_the_partial_marks() {
    for (cause, is_partial, is_valid) in [
        ("gateway_started", true, true),
        ("gateway_started", false, false),
        ("window_gap", true, false),
        ("window_gap", false, true),
        ("record_lost", true, true),
    ] {
        let mut history = History::with_faults(&[]);
        history.entry["partial_contributors"] = json!(Vec::from_iter(is_partial.then_some("m01")));
        let mut answer = create_acknowledgement();
        answer["inclusion"] = "included".into();
        answer["losses"] = json!([{"cause": cause}]);
        history.other_events.push(answer);
        assert_eq!(history.has_violation("has the losses"), !is_valid, "{cause}, {is_partial}");
    }
}

#[test]
fn no_fault_excuses_an_alarm() {
    let mut history = History::with_faults(&create_faults("old_disk", &["m01", "a1", "a2"]));
    history.other_events.push(
        json!({"event": "alarm", "member": "m01", "epoch": EPOCH, "violation": "foreign_submission"}),
    );
    assert!(history.has_violation("m01 raised foreign_submission"));
}
