//! Work that a faulty member can waste. The test asserts that it cannot, and is expected to fail.

use super::*;

#[test]
#[should_panic(expected = "a second upload discards the early gates of all members")]
fn member_that_uploads_twice_delays_no_result() {
    let [once, twice] = [0, MEMBER_COUNT].map(|first_upload_index| {
        let [log, ..] = Fixture::new(3, 0).assert_findings(MEMBER_COUNT, |_, inputs| {
            let mut arrivals = inputs[..MEMBER_COUNT].to_vec();
            arrivals[0] = inputs[first_upload_index].clone();
            schedule_batches(&arrivals, 3)
        });
        log.count_gate_bytes()
    });
    // One more member's gates would be the member's own share of the work.
    assert!(
        twice <= once + once / MEMBER_COUNT,
        "a second upload discards the early gates of all members: {twice} bytes, not {once}"
    );
}
