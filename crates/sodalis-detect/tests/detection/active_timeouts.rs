//! Known issue: an active timeout that is no multiple of the epoch makes a flow's rate vary.

use sodalis_flow::FlowRecord;
use sodalis_sketch::Vector;

use crate::flood_traffic::*;
use crate::traffic::Member;

/// Returns the epochs with votes for 80,000 packets/s that are exported every `timeout_seconds`.
fn count_voting_epochs(timeout_seconds: u32) -> usize {
    let mut member = Member::create_plain();
    run_idle_epochs(&mut member, 20);
    let senders = create_senders(Vector::Syn, 45, 10, 800 * u64::from(timeout_seconds));
    let duration_millis = Some(1000 * timeout_seconds);
    let has_votes = |index: &u32| {
        let has_export = (10 * index).next_multiple_of(timeout_seconds) < 10 * (index + 1);
        let records = senders.iter().map(|record| FlowRecord { duration_millis, ..*record });
        !list_hosts(&run_records(&mut member, records.filter(|_| has_export))).is_empty()
    };
    (0..12).filter(has_votes).count()
}

#[test]
#[should_panic(expected = "a flood at a timeout of 15 s")]
fn traffic_below_the_threshold_is_no_flood_at_any_active_timeout() {
    for timeout_seconds in [10, 20, 15] {
        assert_eq!(
            count_voting_epochs(timeout_seconds),
            0,
            "a flood at a timeout of {timeout_seconds} s"
        );
    }
}
