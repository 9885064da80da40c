//! Known issue: an active timeout that is no multiple of the epoch makes a flow's rate vary.

use sodalis_flow::FlowRecord;
use sodalis_sketch::Vector;

use crate::flood_traffic::*;

#[test]
#[should_panic(expected = "80,000 packets/s are a flood")]
fn traffic_below_the_threshold_with_an_active_timeout_of_15_seconds_is_no_flood() {
    let mut member = create_member();
    run_idle_epochs(&mut member, 20);
    // 15 s of 80,000 packets/s, exported at 0 s, 15 s, 30 s and so on.
    let senders = create_senders(Vector::Dns, 45, 10, 12_000);
    let set_duration =
        |record: &FlowRecord| FlowRecord { duration_millis: Some(15_000), ..*record };
    for index in 0..12 {
        let records = senders.iter().map(set_duration).filter(|_| index % 3 != 2);
        let host_count = list_hosts(&run_records(&mut member, records)).len();
        assert_eq!(host_count, 0, "80,000 packets/s are a flood in epoch {index}");
    }
}
