//! Follows a replica's committed state.

use std::sync::Arc;

use tokio::sync::watch;

/// Returns references to the state, and never a guard of its lock. A reader that held the guard
/// while it read the state again would deadlock with a writer that arrived in between.
pub struct StateReceiver<S>(pub(crate) watch::Receiver<Arc<S>>);

impl<S> StateReceiver<S> {
    /// Returns the latest state, and marks it as seen.
    pub fn read_state(&mut self) -> Arc<S> {
        self.0.borrow_and_update().clone()
    }

    /// Waits for a state that has not been seen. Fails once the replica is gone.
    pub async fn changed(&mut self) -> Result<(), watch::error::RecvError> {
        self.0.changed().await
    }

    /// Waits until `find_value` returns a value. Never returns once the replica is gone.
    pub async fn wait_for_value<V>(mut self, find_value: impl Fn(&S) -> Option<V>) -> V {
        loop {
            if let Some(value) = find_value(&self.read_state()) {
                return value;
            }
            if self.changed().await.is_err() {
                std::future::pending::<()>().await;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;
    use std::time::Duration;

    use super::*;

    #[tokio::test]
    async fn writer_does_not_wait_for_a_running_condition() {
        let sender = watch::Sender::new(Arc::new(0));
        let write_and_read = |_: &u32| {
            let (writer, (completion, completions)) = (sender.clone(), mpsc::channel());
            std::thread::spawn(move || completion.send(writer.send_replace(Arc::new(1))));
            completions.recv_timeout(Duration::from_secs(60)).expect("the writer is blocked");
            Some(**sender.borrow())
        };
        assert_eq!(StateReceiver(sender.subscribe()).wait_for_value(write_and_read).await, 1);
    }
}
