//! A flood that is missed. The test asserts the promise, and is expected to fail.

use sodalis_sketch::Vector;

use crate::flood_traffic::*;

#[test]
#[should_panic(expected = "the flood from the warm-up is missed")]
fn gre_flood_that_runs_in_the_warm_up_is_listed() {
    let flood = create_senders(Vector::Gre, 45, 10, 100_000);
    let is_listed = |mut member| {
        (0..60).any(|_| list_hosts(&run_records(&mut member, flood.clone())).len() == flood.len())
    };
    assert!(is_listed(create_idle_member()));
    assert!(is_listed(create_member()), "the flood from the warm-up is missed");
}
