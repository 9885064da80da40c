//! Probers that estimate a member's number of sources despite its secret limits.
//! `docs/concepts/privacy.md` documents each of them.

use super::long_runs::{Table, list_sources, test_forged_source};
use super::member::*;
use crate::Parallelism;

const MEMBER_COUNT: u64 = 24;
const MAX_SOURCE_COUNT: u64 = 600;
/// More than the stated and the spare rows of a level of sources.
const FILLING_COUNT: u64 = 5600;

/// `take_reading` gets a member's key, and a secret count of up to `max_count`.
fn assert_prober_beats_guessing(max_count: u64, take_reading: fn(Option<[u8; 32]>, u64) -> f64) {
    let pairs = Parallelism::new(4).map_tasks(0..MEMBER_COUNT, |number| {
        let count = 1 + number * max_count / MEMBER_COUNT;
        (count as f64, take_reading(Some(create_key(number)), count))
    });
    let (guessing_error, error) = compute_errors(&pairs);
    assert!(
        error <= 0.85 * guessing_error,
        "the prober does not beat guessing: error={error:.0}, guessing_error={guessing_error:.0}"
    );
}

#[test]
fn prober_estimates_the_source_count_at_the_first_start() {
    assert_prober_beats_guessing(MAX_SOURCE_COUNT, |key, count| {
        let mut member = Member::new(key, IPV4_SHARD, count);
        member.probe_rows(&member.list_probes(FILLING_COUNT), LIGHT_WEIGHT)
    });
}

/// The member has an unknown part of the published sources, which take no further row if forged.
#[test]
fn prober_estimates_the_source_count_by_forging_the_published_sources() {
    assert_prober_beats_guessing(MAX_SOURCE_COUNT, |key, count| {
        let mut member = Member::new(key, IPV4_SHARD, count).learn_baselines();
        let own_sources = member.list_probes(FILLING_COUNT);
        let numbers = FIRST_ORDINARY_NUMBER..FIRST_ORDINARY_NUMBER + MAX_SOURCE_COUNT;
        let published = numbers.map(|number| get_source(&member.layout, IPV4_SHARD, number));
        let all_sources = Vec::from_iter(own_sources.iter().copied().chain(published));
        member.probe_rows(&all_sources, LIGHT_WEIGHT)
            - member.probe_rows(&own_sources, LIGHT_WEIGHT)
    });
}

/// The baseline is an hour old, and the prober raises it for 10 hours.
#[test]
fn prober_estimates_the_source_count_by_raising_the_baseline() {
    assert_prober_beats_guessing(MAX_SOURCE_COUNT, |key, count| {
        let table = Table::new(key, IPV4_SHARD, list_sources(count));
        table.learn_baseline(360, 0).raise_baseline(3600)
    });
}

#[test]
fn prober_estimates_a_source_count_above_the_cap_of_the_baseline() {
    assert_prober_beats_guessing(3 * MAX_SOURCE_COUNT, |key, count| {
        Table::new(key, IPV4_SHARD, list_sources(count)).learn_baseline(360, 0).average_readings(1)
    });
}

#[test]
fn prober_estimates_a_change_of_the_source_count() {
    assert_prober_beats_guessing(MAX_SOURCE_COUNT, |key, added_count| {
        let mut table = Table::new(key, IPV4_SHARD, list_sources(200)).learn_baseline(100, 0);
        let reading = table.average_readings(1);
        table.sources = list_sources(200 + added_count);
        reading - table.average_readings(1)
    });
}

#[test]
fn prober_detects_a_chosen_source_by_forging_it() {
    let accuracy = test_forged_source(IPV6_SHARD, MEMBER_COUNT, 2000);
    assert!(accuracy >= 0.62, "the prober does not beat guessing: accuracy={accuracy:.2}");
}
