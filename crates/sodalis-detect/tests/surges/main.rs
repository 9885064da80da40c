//! Black-box tests of the flood rules on modelled surges of legitimate traffic.
//!
//! A case is named `CHECK/SURGE/SIZE/ATTACK/INTERVAL/CACHE/DIRECTIONS`. `SURGE_CASES` selects
//! cases by a pattern, in which a component is `*` or a list of alternatives:
//!
//! ```sh
//! SURGE_CASES='surge/*/x1/none/100,1000' \
//!     cargo test -p sodalis-detect --test surges -- --ignored --nocapture
//! ```
//!
//! `expected_failures.txt` lists the cases that are known to fail.

mod catalog;
mod holdout;
mod member;
mod meter;
mod traffic;

use rayon::prelude::*;

use catalog::{Attack, Surge, list_attacks, list_surges};
use member::{
    Member, SURGE_STARTS, count_sources, describe_votes, find_released_votes, partition_votes,
};
use meter::MeterSettings;

/// It omits most combinations of low sampling intervals with attacks or `x5`, which are slow.
const FULL_MATRIX: [&str; 7] = [
    "established/no_surge/x1/*/100,1000,4096",
    "surge/*/x1",
    "surge/*/x5/none/100,1000,4096",
    "attack/*/x1/*/1000,4096",
    "attack/*/x1/*/100/10-5",
    "attack/no_surge/x1/*/1/10-5/in",
    "pulses/no_surge/x1/*/*/*/in",
];
const PULSE_SECONDS: f64 = 30.0;
/// The percentage of an attack's sources that must be found.
const MIN_RECALL_PERCENT: usize = 90;

/// A catalog of traffic, and the text of its `expected_failures.txt`.
struct Suite {
    list_surges: fn() -> Vec<Surge>,
    list_attacks: fn() -> Vec<Attack>,
    expected_failures: &'static str,
}

const SUITE: Suite = Suite {
    list_surges,
    list_attacks: || list_attacks().into(),
    expected_failures: include_str!("expected_failures.txt"),
};

/// `ok` or the name of a failure, and a description of the votes.
type Verdict = (&'static str, String);

/// Checks that no source of `surge` gets a vote.
fn check_surge(surge: &Surge, meter: MeterSettings) -> Verdict {
    let create_member = |index| Member::new(index, meter, surge);
    let votes = create_member(0).collect_votes();
    let released = find_released_votes(votes.clone(), create_member);
    let outcome = match (votes.is_empty(), released.is_empty()) {
        (true, _) => "ok",
        (false, true) => "voted",
        (false, false) => "released",
    };
    (outcome, format!("votes: {}; released: {}", describe_votes(&votes), describe_votes(&released)))
}

/// Checks that only the sources of `attack` get votes, if it hits `member` during its surge.
fn check_attack(mut member: Member, attack: &Attack) -> Verdict {
    member.add_attack(attack, SURGE_STARTS[0] + 30.0..SURGE_STARTS[0] + 75.0);
    let (attackers, legitimate) = partition_votes(member.collect_votes());
    let outcome = match (meets_recall(attack, count_sources(&attackers)), legitimate.is_empty()) {
        (true, true) => "ok",
        (true, false) => "voted",
        (false, true) => "missed",
        (false, false) => "missed+voted",
    };
    (
        outcome,
        format!(
            "attackers: {}; legitimate: {}",
            describe_votes(&attackers),
            describe_votes(&legitimate)
        ),
    )
}

/// Checks that earlier ordinary traffic to the target does not exempt the sources of `attack`.
fn check_established_sources(surge: &Surge, attack: &Attack, meter: MeterSettings) -> Verdict {
    let mut member = Member::new(0, meter, surge);
    member.add_ordinary_traffic(attack);
    check_attack(member, attack)
}

/// Checks that one pulse of `attack` at each of three members in turn releases its sources.
fn check_pulses(surge: &Surge, attack: &Attack, meter: MeterSettings) -> Verdict {
    let create_member = |index| {
        let mut member = Member::new(index, meter, surge);
        let start = SURGE_STARTS[0] + PULSE_SECONDS * index as f64;
        member.add_attack(attack, start..start + PULSE_SECONDS);
        member
    };
    let (votes, _) = partition_votes(create_member(0).collect_votes());
    let released = find_released_votes(votes.clone(), create_member);
    let outcome = if meets_recall(attack, count_sources(&released)) { "ok" } else { "missed" };
    (outcome, format!("votes: {}; released: {}", describe_votes(&votes), describe_votes(&released)))
}

fn meets_recall(attack: &Attack, source_count: usize) -> bool {
    100 * source_count >= MIN_RECALL_PERCENT * attack.source_count
}

/// Components that `pattern` omits at its end match everything.
fn matches_pattern(name: &str, pattern: &str) -> bool {
    name.split('/').zip(pattern.split('/')).all(|(component, alternatives)| {
        alternatives == "*" || alternatives.split(',').any(|it| it == component)
    })
}

/// Returns the entries of `expected_failures.txt`: patterns for `OUTCOME/CASE`.
fn list_expected_failures(suite: &Suite) -> impl Iterator<Item = &'static str> {
    suite.expected_failures.lines().filter(|line| !line.is_empty() && !line.starts_with('#'))
}

/// Runs the cases that match one of `patterns`, and returns the failures, which must be expected.
fn run_cases(suite: &Suite, patterns: &[&str]) -> Vec<String> {
    let surges = Vec::from_iter((suite.list_surges)().into_iter().flat_map(Surge::list_sizes));
    let attacks = (suite.list_attacks)();
    let mut cases = Vec::<(String, Box<dyn Fn() -> Verdict + Sync>)>::new();
    for (size, surge) in &surges {
        for meter in MeterSettings::list_combinations() {
            let format_name =
                |check, attack| format!("{check}/{}/{size}/{attack}/{meter}", surge.name);
            cases.push((format_name("surge", "none"), Box::new(move || check_surge(surge, meter))));
            for attack in &attacks {
                cases.push((
                    format_name("attack", attack.name),
                    Box::new(move || check_attack(Member::new(0, meter, surge), attack)),
                ));
                if (surge.name, *size) == ("no_surge", "x1") {
                    cases.push((
                        format_name("established", attack.name),
                        Box::new(move || check_established_sources(surge, attack, meter)),
                    ));
                    cases.push((
                        format_name("pulses", attack.name),
                        Box::new(move || check_pulses(surge, attack, meter)),
                    ));
                }
            }
        }
    }
    cases.retain(|(name, _)| patterns.iter().any(|pattern| matches_pattern(name, pattern)));
    assert!(!cases.is_empty(), "no case matches the patterns {patterns:?}");
    let outcomes: Vec<_> = (cases.par_iter().with_max_len(1))
        .map(|(name, run_check)| {
            let (outcome, details) = run_check();
            println!("{outcome} {name} {details}");
            (outcome, name)
        })
        .collect();
    let has_other_pattern = |(outcome, name): &&(&str, &String)| {
        let mut patterns = list_expected_failures(suite).filter_map(|it| it.split_once('/'));
        patterns.any(|(expected, pattern)| expected != *outcome && matches_pattern(name, pattern))
    };
    let mismatched = Vec::from_iter(outcomes.iter().filter(has_other_pattern));
    assert!(mismatched.is_empty(), "expected_failures.txt has another outcome for {mismatched:#?}");
    let failures = outcomes.iter().filter(|(outcome, _)| *outcome != "ok");
    let failures = Vec::from_iter(failures.map(|(outcome, name)| format!("{outcome}/{name}")));
    let is_expected =
        |name: &str| list_expected_failures(suite).any(|it| matches_pattern(name, it));
    let unexpected = Vec::from_iter(failures.iter().filter(|name| !is_expected(name)));
    assert!(unexpected.is_empty(), "not in expected_failures.txt: {unexpected:#?}");
    failures
}

#[test]
fn legitimate_sources_get_no_vote() {
    run_cases(&SUITE, &["surge/*/*/none/1000/10-5", "surge/*/x1/none/4096/60-60,sflow/in"]);
}

#[test]
fn sparsely_sampled_proxies_that_retry_get_no_vote() {
    run_cases(&SUITE, &["surge/cdn_origin_outage/x5/none/4096"]);
}

#[test]
fn only_attack_sources_get_votes_during_a_surge() {
    run_cases(&SUITE, &["attack/*/x1/*/1000/10-5/in"]);
}

#[test]
fn sources_that_used_the_target_before_get_votes() {
    run_cases(&SUITE, &["established/no_surge/x1/*/1000,4096/10-5,60-60"]);
}

#[test]
fn pulses_that_move_between_members_are_released() {
    run_cases(&SUITE, &["pulses/no_surge/x1/*/1000/*/in"]);
}

#[test]
#[ignore = "takes about 25 minutes of CPU time unless SURGE_CASES selects other cases"]
fn full_matrix_has_the_expected_failures() {
    check_full_matrix(&SUITE, &FULL_MATRIX);
}

/// Runs the cases of `SURGE_CASES`, or else checks that `patterns` give exactly the expected failures.
fn check_full_matrix(suite: &Suite, patterns: &[&str]) {
    if let Ok(pattern) = std::env::var("SURGE_CASES") {
        run_cases(suite, &[&pattern]);
        return;
    }
    let failures = run_cases(suite, patterns);
    let has_failure = |pattern: &str| failures.iter().any(|name| matches_pattern(name, pattern));
    let obsolete = Vec::from_iter(list_expected_failures(suite).filter(|it| !has_failure(it)));
    assert!(obsolete.is_empty(), "remove from expected_failures.txt: {obsolete:#?}");
}
