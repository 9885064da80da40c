//! A flow's rate at an active timeout that is no multiple of the epoch.

use sodalis_flow::FlowRecord;
use sodalis_protocol::Epoch;
use sodalis_sketch::Vector;

use crate::flood_traffic::*;
use crate::traffic::Member;

const EPOCH_COUNT: u32 = 120;

fn create_timed_record(record: FlowRecord, duration_seconds: u32, end_seconds: u32) -> FlowRecord {
    let end_unix_millis = 1_800_000_000_000 + 1000 * u64::from(end_seconds);
    FlowRecord { duration_millis: Some(1000 * duration_seconds), end_unix_millis, ..record }
}

/// Returns the indices of the epochs with votes for 10 flows that are exported every `timeout_seconds`.
fn list_voting_epochs(
    packets_per_second: u64,
    timeout_seconds: u32,
    phase_seconds: u32,
) -> Vec<u32> {
    let mut member = Member::create_plain();
    run_idle_epochs(&mut member, 20);
    let rate = packets_per_second / 100 * u64::from(timeout_seconds);
    let senders = create_senders(Vector::Syn, 45, 10, rate);
    let has_votes = |index: &u32| {
        let seconds = 10 * index..10 * (index + 1);
        let exports = seconds.filter(|second| second % timeout_seconds == phase_seconds);
        let records = exports.flat_map(|second| {
            senders.iter().map(move |it| create_timed_record(*it, timeout_seconds, second))
        });
        member.counter.set_epoch(Epoch((*index).into()), 10);
        !list_hosts(&run_records(&mut member, records)).is_empty()
    };
    (0..EPOCH_COUNT).filter(has_votes).collect()
}

#[test]
fn traffic_below_the_threshold_is_no_flood_at_any_active_timeout() {
    for timeout_seconds in 10..=60 {
        for phase_seconds in [0, 4, 9] {
            let epochs = list_voting_epochs(95_000, timeout_seconds, phase_seconds);
            assert_eq!(epochs, [0; 0], "a flood at a timeout of {timeout_seconds} s");
        }
    }
}

#[test]
fn flood_keeps_its_rate_at_any_active_timeout() {
    for timeout_seconds in 10..=50 {
        // The first records do not show their phase, so some early epochs lack a part.
        let epochs = list_voting_epochs(105_000, timeout_seconds, 9);
        let later_epochs = Vec::from_iter(EPOCH_COUNT / 2..EPOCH_COUNT);
        assert!(epochs.ends_with(&later_epochs), "{epochs:?} at a timeout of {timeout_seconds} s");
    }
}

#[test]
fn flow_keeps_its_rate_at_any_active_timeout_below_the_epoch() {
    for timeout_seconds in 1..10 {
        for phase_seconds in 0..timeout_seconds {
            let epochs = list_voting_epochs(95_000, timeout_seconds, phase_seconds);
            assert_eq!(epochs, [0; 0], "a flood at a timeout of {timeout_seconds} s");
            let epochs = list_voting_epochs(105_000, timeout_seconds, phase_seconds);
            let later_epochs = Vec::from_iter(10..EPOCH_COUNT);
            assert!(epochs.ends_with(&later_epochs), "{epochs:?} at {timeout_seconds} s");
        }
    }
}

#[test]
fn parallel_records_and_a_sudden_rise_count_in_their_own_epoch() {
    for exports in [[(1, 70_000), (1, 70_000)], [(1, 100), (8, 140_000)]] {
        let mut member = Member::create_plain();
        run_idle_epochs(&mut member, 20);
        member.counter.set_epoch(Epoch(0), 10);
        let records = exports.into_iter().flat_map(|(end_seconds, packets)| {
            let senders = create_senders(Vector::Syn, 45, 10, packets / 10);
            senders.into_iter().map(move |it| create_timed_record(it, 7, end_seconds))
        });
        assert_eq!(list_hosts(&run_records(&mut member, records)).len(), 10, "{exports:?}");
    }
}

/// Returns whether 90 senders of 1,000 packets a second get votes in an epoch with two exports 7 s
/// apart. Each export has 7 samples of a sender, in records of `packets`.
fn has_votes_for_light_flows(packets: u64, duration_seconds: u32) -> bool {
    let mut member = Member::create_plain();
    run_idle_epochs(&mut member, 20);
    member.counter.set_epoch(Epoch(0), 10);
    let senders = create_senders(Vector::Syn, 45, 90, 100 * packets).repeat(7 / packets as usize);
    let records = [1, 8]
        .map(|end| senders.iter().map(move |it| create_timed_record(*it, duration_seconds, end)));
    !list_hosts(&run_records(&mut member, records.into_iter().flatten())).is_empty()
}

#[test]
fn light_flows_keep_their_rate_at_an_active_timeout_of_7_s() {
    assert!(!has_votes_for_light_flows(7, 7));
}

/// Known issue: a single sample has no duration.
#[test]
#[should_panic(expected = "single samples are a flood")]
fn single_samples_that_are_exported_every_7_s_are_no_flood() {
    assert!(!has_votes_for_light_flows(1, 0), "single samples are a flood");
}
