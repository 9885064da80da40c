//! A flow's rate at an active timeout that is no multiple of the epoch.

use sodalis_flow::FlowRecord;
use sodalis_sketch::Vector;

use crate::flood_traffic::*;
use crate::traffic::Member;

const EPOCH_COUNT: u32 = 120;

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
    let duration_millis = Some(1000 * timeout_seconds);
    let has_votes = |index: &u32| {
        let seconds = 10 * index..10 * (index + 1);
        let exports = seconds.filter(|second| second % timeout_seconds == phase_seconds);
        let records =
            exports.flat_map(|_| &senders).map(|it| FlowRecord { duration_millis, ..*it });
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

/// A record has no source port in the detector, so two of one flow look like those of two flows.
#[test]
#[should_panic(expected = "a flood at a timeout of 7 s")]
fn traffic_below_the_threshold_is_no_flood_at_an_active_timeout_below_the_epoch() {
    for timeout_seconds in [1, 2, 5, 7] {
        let epochs = list_voting_epochs(95_000, timeout_seconds, 0);
        assert_eq!(epochs, [0; 0], "a flood at a timeout of {timeout_seconds} s");
    }
}
