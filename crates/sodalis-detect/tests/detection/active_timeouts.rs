//! Known issue: an active timeout that is no multiple of the epoch makes a flow's rate vary.

use sodalis_flow::FlowRecord;
use sodalis_sketch::Vector;

use crate::flood_traffic::*;

#[test]
#[should_panic(expected = "the flood has no votes")]
fn steady_flood_with_an_active_timeout_of_15_seconds_is_listed_in_each_epoch() {
    let mut member = create_member();
    run_idle_epochs(&mut member, 20);
    // 15 s of 140,000 packets/s, exported at 0 s, 15 s, 30 s and so on.
    let flood = create_senders(Vector::Dns, 45, 10, 21_000);
    let set_duration =
        |record: &FlowRecord| FlowRecord { duration_millis: Some(15_000), ..*record };
    for index in 0..12 {
        let records = flood.iter().map(set_duration).filter(|_| index % 3 != 2);
        let host_count = list_hosts(&run_records(&mut member, records)).len();
        assert!(host_count == 10 || index < 2, "the flood has no votes in epoch {index}");
    }
}
