//! What a faulty group can draw from a gateway. The test asserts the limit, and is expected to fail.

use super::*;

#[tokio::test(start_paused = true)]
#[should_panic(expected = "the group draws the shard beyond its limit")]
async fn group_that_resets_each_connection_gets_a_bounded_number_of_transmissions() {
    const INTERVAL_COUNT: u32 = 4;
    let mut upload = start_upload();
    let deadline = Instant::now() + INTERVAL_COUNT * SHARD_RESEND_INTERVAL;
    let mut transmission_count = 0;
    while let Some(&delay) = take_delays(&mut upload, 0).first()
        && Instant::now() + delay < deadline
    {
        tokio::time::advance(delay).await;
        // The group reads the whole shard, and then resets the connection.
        transmission_count += 1;
        upload.handle_shard_result(0, Err(CallError::Connection("reset".to_owned())));
    }
    assert!(
        transmission_count <= BURST_TRANSMISSION_COUNT + INTERVAL_COUNT,
        "the group draws the shard beyond its limit: transmission_count={transmission_count}"
    );
}
