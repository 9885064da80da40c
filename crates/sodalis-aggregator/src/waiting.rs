//! Waiting for a value in a watch channel.

use tokio::sync::watch;

/// Waits until `find_value` returns a value for the contents of `source`. It runs under the read lock
/// of `source`, so it must not read `source` again.
pub async fn wait_for_value<T, V>(
    source: &watch::Sender<T>,
    find_value: impl Fn(&T) -> Option<V>,
) -> V {
    let mut receiver = source.subscribe();
    loop {
        if let Some(value) = find_value(&receiver.borrow_and_update()) {
            return value;
        }
        receiver.changed().await.expect("`source` keeps the channel open");
    }
}
