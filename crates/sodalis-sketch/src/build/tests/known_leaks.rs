//! Probers that estimate a member's number of sources despite its secret limits. Each test asserts
//! the privacy promise, and is expected to fail.

use super::member::*;
use crate::Parallelism;

const MEMBER_COUNT: u64 = 24;
const MAX_SOURCE_COUNT: u64 = 600;
/// More than the stated and the spare rows of a level of sources.
const FILLING_COUNT: u64 = 5600;

fn assert_count_is_hidden(take_reading: fn(Member) -> f64) {
    let pairs = Parallelism::new(4).map_tasks(0..MEMBER_COUNT, |number| {
        let source_count = 1 + number * MAX_SOURCE_COUNT / MEMBER_COUNT;
        let member = Member::new(Some(create_key(number)), IPV4_SHARD, source_count);
        (source_count as f64, take_reading(member))
    });
    let (guessing_error, error) = compute_errors(&pairs);
    assert!(
        error > 0.85 * guessing_error,
        "the prober beats guessing: error={error:.0}, guessing_error={guessing_error:.0}"
    );
}

#[test]
#[should_panic(expected = "the prober beats guessing")]
fn source_count_is_hidden_from_a_prober_at_the_first_start() {
    assert_count_is_hidden(|mut member| {
        member.probe_rows(&member.list_probes(FILLING_COUNT), LIGHT_WEIGHT)
    });
}

/// The member has an unknown part of the published sources, which take no further row if forged.
#[test]
#[should_panic(expected = "the prober beats guessing")]
fn source_count_is_hidden_from_a_prober_that_forges_the_published_sources() {
    assert_count_is_hidden(|member| {
        let mut member = member.learn_baselines();
        let own_sources = member.list_probes(FILLING_COUNT);
        let numbers = FIRST_ORDINARY_NUMBER..FIRST_ORDINARY_NUMBER + MAX_SOURCE_COUNT;
        let published = numbers.map(|number| get_source(&member.layout, IPV4_SHARD, number));
        let all_sources = Vec::from_iter(own_sources.iter().copied().chain(published));
        member.probe_rows(&all_sources, LIGHT_WEIGHT)
            - member.probe_rows(&own_sources, LIGHT_WEIGHT)
    });
}
