//! A public mark that depends on traffic. The test asserts the privacy promise, and is expected to
//! fail.

use super::*;

#[test]
#[should_panic(expected = "the partial mark shows whether the traffic filled the socket")]
fn partial_mark_after_a_pause_does_not_depend_on_traffic() {
    // The same pause, with traffic that fits into the socket's buffer and with more.
    let [light, heavy] = [0, 7].map(|drop_count| {
        let mut listener = TestListener::create_idle();
        listener.change_state(|state| (state.millis, state.drop_count) = (15_900, drop_count));
        listener.read_batch(&[15_001], true);
        let get_gap = |event| if let Loss(_, cause) = event { cause.get_gap() } else { None };
        listener.take_losses().into_iter().filter_map(get_gap).max()
    });
    assert_eq!(light, heavy, "the partial mark shows whether the traffic filled the socket");
}
