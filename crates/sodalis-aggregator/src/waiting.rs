//! Waiting for a value in a watch channel.

use tokio::sync::watch;

/// Waits until `find_value` returns a value for the contents of `source`.
pub async fn wait_for_value<T, V>(
    source: &watch::Sender<T>,
    find_value: impl Fn(&T) -> Option<V>,
) -> V {
    receive_value(source.subscribe(), find_value).await
}

/// Like [`wait_for_value`]. Never returns once the sender is gone, as during a shutdown.
pub async fn receive_value<T, V>(
    mut receiver: watch::Receiver<T>,
    find_value: impl Fn(&T) -> Option<V>,
) -> V {
    loop {
        if let Some(value) = find_value(&receiver.borrow_and_update()) {
            return value;
        }
        if receiver.changed().await.is_err() {
            std::future::pending::<()>().await;
        }
    }
}
