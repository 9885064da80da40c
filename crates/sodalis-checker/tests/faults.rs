//! Records one history of real processes under faults. It must pass the check, and each planted
//! violation must fail it.

mod common;

use std::fs;
use std::io::BufWriter;
use std::net::IpAddr;
use std::path::Path;
use std::sync::LazyLock;

use sodalis_checker::agent::TrafficOptions;
use sodalis_checker::check::{Promise, check_history};
use sodalis_checker::driver::groups::GroupOption;
use sodalis_checker::driver::{Round, RunOptions, run_faults};
use sodalis_checker::history::{
    Endpoint, Entry, Event, Fault, FaultKind, Observation, Receipt, Source, Status,
};
use sodalis_checker::workload::{Behavior, Workload};

const MEMBER_COUNT: usize = 7;
/// A small sketch, and a seal deadline that a loaded machine can meet.
const SETTINGS: &str = r#"
timing = { seal_deadline_ms = 8000 }
layout = { ipv4_scope = "0.0.0.0/2", ipv4_shard_count = 4, ipv4_row_capacity = 4096, ipv6_row_capacity = 2048 }
"#;

/// cargo-nextest starts a process for each test, so the first one of a run saves the history in a
/// file for the others.
static HISTORY: LazyLock<Vec<Event>> = LazyLock::new(|| {
    let Ok(run_id) = std::env::var("NEXTEST_RUN_ID") else { return record_history() };
    let path = Path::new(env!("CARGO_TARGET_TMPDIR")).join(format!("history-{run_id}.json"));
    let Ok(file) = fs::File::create_new(&path) else {
        let json = fs::read(&path).unwrap();
        return serde_json::from_slice(&json).expect("the first test failed to record the history");
    };
    let events = record_history();
    serde_json::to_writer(BufWriter::new(file), &events).unwrap();
    events
});

fn record_history() -> Vec<Event> {
    let mut directory = tempfile::tempdir().unwrap();
    let settings_path = directory.path().join("settings.toml");
    fs::write(&settings_path, SETTINGS).unwrap();
    let cluster_arguments = [
        "--members",
        &MEMBER_COUNT.to_string(),
        "--collectors-per-member",
        "2",
        "--epoch-seconds",
        "2",
        "--settings",
        settings_path.to_str().unwrap(),
    ];
    directory.disable_cleanup(true);
    println!("the logs stay in {} if the run fails", directory.path().display());
    let events = run_faults(&RunOptions {
        sodalis: common::locate_binary(),
        dir: directory.path().join("run"),
        traffic: TrafficOptions {
            seed: 1,
            bulk_sources: 200,
            records_per_second: 2000,
            has_edge_probes: true,
        },
        rounds: vec![
            Round::Leaders,
            Round::Nodes,
            Round::Gateway,
            Round::LateSlot,
            Round::Members,
            Round::Members,
            Round::Nodes,
            Round::MostGateways,
            Round::Majority,
            Round::ShortPauses,
        ],
        groups: GroupOption::default(),
        cycles: 1,
        max_downtime_ms: 1000,
        max_offset_ms: 1200,
        namespaces: false,
        sync_recorder: None,
        fault_library: None,
        long_lived: Vec::new(),
        link_delay_ms: 0,
        cluster_arguments: cluster_arguments.map(String::from).to_vec(),
    })
    .unwrap();
    directory.disable_cleanup(!check_history(&events).unwrap().is_success());
    events
}

/// The history without the faults that could excuse a violation, and an epoch in it that has the
/// complete input of all members.
struct Mutation {
    events: Vec<Event>,
    epoch: u64,
}

impl Mutation {
    fn new() -> Self {
        let mut events = HISTORY.clone();
        events.retain(|event| !matches!(event, Event::Fault(_)));
        let is_complete = |epoch| {
            let complete = events.iter().filter(|event| matches!(event, Event::Traffic(traffic) if traffic.epoch == epoch && traffic.is_complete));
            complete.count() == 2 * MEMBER_COUNT
                && events.iter().any(|event| matches!(event, Event::Entry { entry, .. } if entry.epoch == epoch && entry.contributors.len() == MEMBER_COUNT && entry.partial_contributors.is_empty()))
        };
        let Event::Start { first_epoch, .. } = events[0] else { panic!("no start event") };
        let epoch = (first_epoch..first_epoch + 100)
            .find(|&epoch| (epoch - 1..=epoch + 1).all(is_complete));
        Self { epoch: epoch.expect("no three consecutive complete epochs"), events }
    }

    fn get_workload(&self) -> &Workload {
        let Event::Start { workload, .. } = &self.events[0] else { panic!("no start event") };
        workload
    }

    fn get_entry(&mut self) -> &mut Entry {
        let entry = self.events.iter_mut().find_map(|event| match event {
            Event::Entry { entry, .. } if entry.epoch == self.epoch => Some(entry),
            _ => None,
        });
        entry.expect("the epoch has no result")
    }

    /// Releases a scanner whose members sent these numbers of probes in the previous epoch and this one.
    fn release_source(&mut self, probe_counts: &[(u32, u32)]) {
        let sightings = self.get_workload().list_sightings(self.epoch);
        let expected_behaviors = probe_counts.iter().map(|&(previous_probe_count, probe_count)| {
            Behavior::Scan { probe_count, previous_probe_count }
        });
        let source = sightings
            .chunk_by(|left, right| left.address == right.address)
            .filter(|source| source[0].address.is_ipv4() && source.len() > 1)
            .find(|source| {
                source.iter().map(|sighting| sighting.behavior).eq(expected_behaviors.clone())
            });
        self.release_address(source.unwrap()[0].address);
    }

    fn release_address(&mut self, address: IpAddr) {
        let prefix = ipnet::IpNet::new_assert(address, 24).trunc();
        self.get_entry().sources.push(Source {
            prefix,
            min_members: 3,
            kinds: vec!["scan".into()],
            hosts: vec![],
            host_roles: vec![],
        });
    }

    /// Adds a fault that starts `offset_ms` after the close, and lasts 10 ms.
    fn add_fault(&mut self, kind: FaultKind, process: &str, offset_ms: i64) {
        let close_ms = (self.epoch + 1) * self.get_workload().epoch_ms;
        let start_ms = close_ms.saturating_add_signed(offset_ms);
        self.events.push(Event::Fault(Fault {
            kind,
            process: process.into(),
            start_ms,
            repair_ms: start_ms + 10,
            healthy_ms: Some(start_ms + 10),
            copy_ms: None,
        }));
    }

    /// Lets no gateway show the epoch's result earlier than `offset_ms` after the close.
    fn delay_result(&mut self, offset_ms: u64) {
        let min_time_ms = (self.epoch + 1) * self.get_workload().epoch_ms + offset_ms;
        for event in &mut self.events {
            if let Event::Observation(observation) = event
                && observation.epoch == self.epoch
            {
                observation.time_ms = observation.time_ms.max(min_time_ms);
            }
        }
    }

    /// Releases the source that `before_count` members saw directly before the close of `closing_epoch`,
    /// and the other ones of its three directly after it. Returns the members in that order.
    fn release_edge_source(&mut self, closing_epoch: u64, before_count: usize) -> Vec<String> {
        let workload = self.get_workload().clone();
        let probes = &workload.list_edge_probes(closing_epoch)[3 * before_count..][..3];
        assert_eq!(probes.iter().filter(|probe| probe.is_before_close).count(), before_count);
        self.release_address(probes[0].address);
        probes.iter().map(|probe| workload.members[probe.member_index].clone()).collect()
    }

    /// Replaces the recorded timeliness of the edge probes, which depends on the machine's load.
    fn set_late_edge_probes(&mut self, late_epoch: Option<u64>) {
        for event in &mut self.events {
            if let Event::Traffic(traffic) = event {
                traffic.has_late_edge_probes = Some(traffic.epoch) == late_epoch;
            }
        }
    }

    fn list_receipts(&mut self) -> impl Iterator<Item = &mut Receipt> {
        let answers = self.events.iter_mut().filter_map(|event| match event {
            Event::Submission(answer) if answer.epoch == self.epoch => Some(answer),
            _ => None,
        });
        answers.flat_map(|answer| answer.receipts.values_mut())
    }

    fn has_violation(&self, promise: Promise) -> bool {
        let mut violations = check_history(&self.events).unwrap().violations.into_iter();
        violations.any(|violation| (violation.promise, violation.epoch) == (promise, self.epoch))
    }

    fn assert_violation(&self, promise: Promise, expected_text: &str) {
        let report = check_history(&self.events).unwrap();
        assert!(
            report.violations.iter().any(|violation| {
                (violation.promise, violation.epoch) == (promise, self.epoch)
                    && violation.description.contains(expected_text)
            }),
            "expected {promise:?} with {expected_text:?} in epoch {}, got:\n{report}",
            self.epoch
        );
    }
}

#[test]
fn faults_violate_no_promise() {
    let report = check_history(&HISTORY).unwrap();
    println!("{report}");
    assert!(report.is_success(), "{report}");
    assert!(
        report.required_prefix_count > 1000 && report.forbidden_prefix_count > 1000,
        "{report}"
    );
    assert!(report.verified_receipt_count > 100, "{report}");
}

#[test]
fn check_detects_receipt_without_valid_signature() {
    let changes: [fn(&mut Receipt); 5] = [
        |receipt| receipt.signature.clear(),
        |receipt| receipt.signature = receipt.signature.chars().rev().collect(),
        |receipt| receipt.statement.verdict = "late".into(),
        |receipt| receipt.statement.member = "m99".into(),
        |receipt| receipt.statement.epoch += 1,
    ];
    for change in changes {
        let mut mutation = Mutation::new();
        change(mutation.list_receipts().next().unwrap());
        mutation.assert_violation(Promise::Durability, "has no valid signature");
    }
}

#[test]
fn check_detects_receipt_with_signature_of_another_group() {
    let mut mutation = Mutation::new();
    let mut receipts: Vec<_> = mutation.list_receipts().collect();
    let signature = receipts.pop().unwrap().signature.clone();
    receipts.pop().unwrap().signature = signature;
    mutation.assert_violation(Promise::Durability, "has no valid signature");
}

#[test]
fn check_detects_lost_edge_probes() {
    for (epoch_offset, before_count) in [(0, 3), (1, 0)] {
        let mut mutation = Mutation::new();
        let probes = mutation.get_workload().list_edge_probes(mutation.epoch - epoch_offset);
        let address = probes[3 * before_count].address;
        mutation.get_entry().sources.retain(|source| !source.prefix.contains(&address));
        mutation.set_late_edge_probes(Some(mutation.epoch));
        assert!(!mutation.has_violation(Promise::Contributors));
        mutation.set_late_edge_probes(None);
        mutation.assert_violation(Promise::Contributors, "omitted");
    }
}

#[test]
fn check_excuses_moved_edge_probes_only_with_wrong_clock_and_mark() {
    // A vote that moves back over the epoch's close, and one that moves forward over its start.
    for (epoch_offset, before_count, moved_index) in [(0, 2, 2), (1, 1, 0)] {
        for (kind, is_partial, is_excused) in [
            (FaultKind::ClockJump, true, true),
            (FaultKind::ClockJump, false, false),
            (FaultKind::LinkDelay, true, false),
            (FaultKind::Pause, true, false),
        ] {
            let mut mutation = Mutation::new();
            mutation.set_late_edge_probes(None);
            let members = mutation.release_edge_source(mutation.epoch - epoch_offset, before_count);
            let member = members[moved_index].clone();
            mutation.add_fault(kind, &member, -100);
            mutation.get_entry().partial_contributors.extend(is_partial.then_some(member));
            let case = (epoch_offset, kind, is_partial);
            assert_eq!(mutation.has_violation(Promise::Threshold), !is_excused, "{case:?}");
        }
    }
}

#[test]
fn check_excuses_edge_probes_that_the_agent_sent_late() {
    let mut mutation = Mutation::new();
    mutation.set_late_edge_probes(Some(mutation.epoch - 1));
    mutation.release_edge_source(mutation.epoch - 1, 1);
    assert!(!mutation.has_violation(Promise::Threshold));
}

#[test]
fn check_fails_after_fault_outside_checked_epochs() {
    for offset_ms in [-3_600_000, 3_600_000] {
        let mut mutation = Mutation::new();
        mutation.add_fault(FaultKind::Kill, "a1", offset_ms);
        let report = check_history(&mutation.events).unwrap();
        assert!(report.to_string().contains("Kill of a1 is outside the checked epochs"));
        assert_eq!(report.missed_windows.len(), 1);
    }
}

#[test]
fn check_fails_after_missed_window() {
    let mut events = HISTORY.clone();
    events.push(Event::MissedWindow { epoch: 7, cause: "a group has no leader".into() });
    let report = check_history(&events).unwrap();
    assert!(!report.is_success(), "{report}");
    assert!(report.to_string().contains("MISSED WINDOW, epoch 7: a group has no leader"));
}

#[test]
fn check_fails_without_complete_input() {
    let mut events = HISTORY.clone();
    for event in &mut events {
        if let Event::Traffic(traffic) = event {
            traffic.is_complete = false;
        }
    }
    let report = check_history(&events).unwrap();
    assert!(!report.is_success(), "{report}");
    assert!(report.to_string().contains("no result had to release a prefix"), "{report}");
}

#[test]
fn check_accepts_repeated_stream_only_after_agent_restart() {
    // The `most-gateways` round kills the last member's gateway.
    let member = format!("m{MEMBER_COUNT:02}");
    let repeated_stream = HISTORY.iter().filter_map(|event| match event {
        Event::Observation(observation)
            if observation.member == member && observation.endpoint == Endpoint::Stream =>
        {
            let time_ms = observation.time_ms + 3_600_000;
            Some(Event::Observation(Observation { time_ms, ..observation.clone() }))
        }
        _ => None,
    });
    let mut events: Vec<_> = HISTORY.iter().cloned().chain(repeated_stream).collect();
    let report = check_history(&events).unwrap();
    assert!(report.to_string().contains("instead on Stream"), "{report}");

    events.insert(HISTORY.len(), HISTORY[0].clone());
    let report = check_history(&events).unwrap();
    assert!(report.is_success(), "{report}");
}

#[test]
fn check_detects_lost_acknowledged_submission() {
    let mut mutation = Mutation::new();
    mutation.get_entry().contributors.pop();
    mutation.get_entry().submission_ids.pop();
    mutation.assert_violation(Promise::Durability, "acknowledged, but not counted");
    mutation.assert_violation(Promise::Tolerance, "left out");
    mutation.assert_violation(Promise::Threshold, "at most 2 reporters");
}

#[test]
fn check_detects_lost_shares_on_intact_disks() {
    let mut mutation = Mutation::new();
    mutation.get_entry().status = Status::Failed;
    mutation.get_entry().reason = Some("lost_shares".into());
    mutation.assert_violation(Promise::Durability, "a group had a copy");
}

#[test]
fn check_detects_lost_votes_of_listed_contributor() {
    let mut mutation = Mutation::new();
    mutation.get_entry().sources.pop();
    mutation.assert_violation(Promise::Contributors, "omitted");
}

#[test]
fn check_detects_second_result() {
    let mut mutation = Mutation::new();
    let mut entry = mutation.get_entry().clone();
    entry.contributors.pop();
    mutation.events.push(Event::Entry { digest: "second".into(), entry: entry.into() });
    mutation.assert_violation(Promise::Uniqueness, "second");
}

#[test]
fn check_detects_double_count() {
    let mut mutation = Mutation::new();
    let submission_id = mutation.get_entry().submission_ids[0].clone();
    mutation.epoch += 1;
    mutation.get_entry().submission_ids[0] = submission_id;
    mutation.assert_violation(Promise::Durability, "counted twice");
}

#[test]
fn check_detects_contribution_in_another_epoch() {
    let mut mutation = Mutation::new();
    mutation.epoch += 1;
    let sources = mutation.get_entry().sources.clone();
    mutation.epoch -= 1;
    mutation.get_entry().sources = sources;
    mutation.assert_violation(Promise::Threshold, "released");
}

#[test]
fn check_detects_stale_vote_of_faulty_member() {
    let mut mutation = Mutation::new();
    for member in mutation.get_workload().members.clone() {
        mutation.add_fault(FaultKind::Pause, &member, -2005);
        mutation.get_entry().partial_contributors.push(member);
    }
    mutation.release_source(&[(5, 0), (0, 5), (0, 5)]);
    mutation.assert_violation(Promise::Threshold, "at most 2 reporters");
}

#[test]
fn check_excuses_lost_votes_only_of_partial_contributors() {
    let mut mutation = Mutation::new();
    let members = mutation.get_workload().members.clone();
    for member in &members {
        mutation.add_fault(FaultKind::Kill, member, -1000);
        mutation.add_fault(FaultKind::Kill, &format!("{member}-c1"), -1000);
    }
    mutation.get_entry().sources.pop();
    mutation.assert_violation(Promise::Contributors, "omitted");
    mutation.get_entry().partial_contributors = members;
    mutation.get_entry().window_gap_contributors.clear();
    assert!(!mutation.has_violation(Promise::Contributors));
    mutation.assert_violation(Promise::Withholding, "0 full contributors");
}

#[test]
fn check_excuses_probes_of_an_earlier_epoch_only_with_a_window_gap() {
    let mut mutation = Mutation::new();
    let members = mutation.get_workload().members.clone();
    let (epoch, workload) = (mutation.epoch, mutation.get_workload().clone());
    for member in &members {
        mutation.add_fault(FaultKind::Kill, member, -3000);
    }
    mutation.epoch = epoch - 1;
    mutation.get_entry().partial_contributors = members.clone();
    mutation.epoch = epoch;
    let mut sightings = workload.list_sightings(epoch).into_iter();
    let slow_scan = Behavior::Scan { probe_count: 2, previous_probe_count: 3 };
    let address = sightings.find(|sighting| sighting.behavior == slow_scan).unwrap().address;
    mutation.get_entry().sources.retain(|source| !source.prefix.contains(&address));
    mutation.get_entry().window_gap_contributors = members;
    assert!(!mutation.has_violation(Promise::Contributors));

    mutation.get_entry().window_gap_contributors.clear();
    mutation.assert_violation(Promise::Contributors, "omitted");
    mutation.assert_violation(Promise::Contributors, "but has no window gap");
}

#[test]
fn check_detects_partial_contributor_without_fault() {
    let mut mutation = Mutation::new();
    mutation.add_fault(FaultKind::Kill, "m02-c1", -1000);
    mutation.get_entry().partial_contributors.push("m01".into());
    mutation.assert_violation(Promise::Contributors, "m01 is partial");
}

#[test]
fn check_excuses_lost_shares_only_in_an_outage_before_acknowledgement() {
    // The reason, when m01 is killed, whether it was acknowledged, and the killed nodes.
    for (reason, offset_ms, is_acknowledged, nodes, is_excused) in [
        ("lost_shares", 700, false, &["a1", "a2", "b1", "b2"][..], true),
        ("lost_shares", 300, false, &["a1", "a2"], true),
        ("lost_shares", 700, false, &["a1", "b1"], false),
        ("lost_shares", 300, false, &["a1"], false),
        ("lost_shares", 700, false, &["a1"], false),
        ("lost_shares", 300, false, &[], false),
        ("lost_shares", 700, true, &["a1", "b1"], false),
        ("lost_shares", 100, false, &["a1", "b1"], false),
        ("lost_shares", 1500, false, &["a1", "b1"], false),
        ("timeout", 700, false, &["a1", "b1"], false),
    ] {
        let mut mutation = Mutation::new();
        mutation.get_entry().status = Status::Failed;
        mutation.get_entry().reason = Some(reason.into());
        // The recorded result may have arrived before the faults, which could then not explain it.
        mutation.delay_result(1000);
        mutation.add_fault(FaultKind::Kill, "m01", offset_ms);
        nodes.iter().for_each(|node| mutation.add_fault(FaultKind::Kill, node, 400));
        mutation.events.retain(|event| {
            is_acknowledged || !matches!(event, Event::Submission(answer) if answer.member == "m01")
        });
        let case = (reason, offset_ms, is_acknowledged, nodes);
        assert_eq!(mutation.has_violation(Promise::Tolerance), !is_excused, "{case:?}");
    }
}

#[test]
fn check_detects_skipped_epoch() {
    let mut mutation = Mutation::new();
    mutation.events.retain(|event| {
        !matches!(event, Event::Observation(observation)
            if (observation.epoch, observation.endpoint, &*observation.member) == (mutation.epoch, Endpoint::Stream, "m02"))
    });
    mutation.assert_violation(Promise::Order, "m02 served");
}

#[test]
fn check_detects_source_with_two_reporters() {
    for probe_counts in [&[(0, 5), (0, 5)][..], &[(0, 4), (0, 5), (0, 5)]] {
        let mut mutation = Mutation::new();
        mutation.release_source(probe_counts);
        mutation.assert_violation(Promise::Threshold, "at most 2 reporters");
    }
}

#[test]
fn check_detects_wrong_contributor_list() {
    let mut mutation = Mutation::new();
    mutation.get_entry().contributors[0] = "m99".into();
    mutation.assert_violation(Promise::Contributors, "m99 never submitted");
}

#[test]
fn check_detects_publication_with_four_contributors() {
    let mut mutation = Mutation::new();
    mutation.get_entry().contributors.truncate(4);
    mutation.assert_violation(Promise::Withholding, "4 full contributors");
}

#[test]
fn check_detects_failure_without_outage() {
    let mut mutation = Mutation::new();
    mutation.get_entry().status = Status::Failed;
    mutation.assert_violation(Promise::Tolerance, "failed");
    mutation.assert_violation(Promise::Order, "in part");
}

#[test]
fn check_detects_late_result() {
    let mut mutation = Mutation::new();
    for event in &mut mutation.events {
        if let Event::Observation(observation) = event {
            observation.time_ms += 30_000;
        }
    }
    mutation.assert_violation(Promise::Latency, "after the close");
}
