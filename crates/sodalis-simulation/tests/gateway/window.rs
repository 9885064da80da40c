//! A gateway uploads only for epochs whose configuration its ledger determines.

use sodalis_simulation::world::run_simulation;

use crate::fixture::{FIRST_EPOCH, Fixture, ON_TIME_MILLIS};

#[test]
fn gateway_sends_no_share_beyond_the_window_after_its_ledger() {
    run_simulation(0, async |world| {
        let fixture = Fixture::start_servers(&world, |_| {});
        let end_epoch = fixture.keys.consortium.get_window_end(FIRST_EPOCH);
        let get_last_epoch =
            || fixture.state.lock().shards.iter().map(|it| it.epoch).max().unwrap();
        fixture.sleep_until(end_epoch + 1, 5_000).await;
        assert_eq!(get_last_epoch() + 1, end_epoch);
        for _ in 0..3 {
            fixture.finalize_epoch(None).await;
        }
        fixture.sleep_until(end_epoch + 2, 300).await;
        fixture.assert_uploaded_at(end_epoch + 2, ON_TIME_MILLIS);
        fixture.sleep_until(end_epoch + 3, 5_000).await;
        assert_eq!(get_last_epoch(), end_epoch + 2);
    });
}
