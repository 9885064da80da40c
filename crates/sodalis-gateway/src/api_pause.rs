//! Keeps the API's threads off the cores from an epoch's close to the end of its upload.
//!
//! A lower priority would starve them while other work saturates the cores; see `journal/api-limits.md`.
//! A pause ends with a slot, and not with the sketch, so a client learns from it only what the groups see.

use std::convert::Infallible;
use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex};
use sodalis_protocol::config::Timing;
use tokio::sync::Notify;

use super::Gateway;

/// Covers the default late slot.
const MAX_PAUSE: Duration = Duration::from_millis(1250);
/// A pause takes at most this fraction of an epoch.
const MAX_PAUSE_DIVISOR: u64 = 8;

#[derive(Default)]
pub(crate) struct ApiPause {
    /// The latest end of the current pause.
    deadline: Mutex<Option<Instant>>,
    started: Notify,
    ended: Condvar,
}

/// Dropping it ends the pause.
pub(crate) struct PauseGuard<'a>(&'a ApiPause);

impl Drop for PauseGuard<'_> {
    fn drop(&mut self) {
        *self.0.deadline.lock() = None;
        self.0.ended.notify_all();
    }
}

impl ApiPause {
    pub fn start_pause(&self, timing: &Timing) -> PauseGuard<'_> {
        let duration = Duration::from_millis(timing.get_epoch_millis() / MAX_PAUSE_DIVISOR);
        *self.deadline.lock() = Some(Instant::now() + duration.min(MAX_PAUSE));
        self.started.notify_one();
        PauseGuard(self)
    }

    /// Blocks the calling thread until the end of the current pause, if there is one.
    pub fn wait_until_resumed(&self) {
        let mut deadline = self.deadline.lock();
        if let Some(time) = *deadline {
            self.ended.wait_until(&mut deadline, time);
        }
    }

    /// Blocks the thread that polls it during each pause, and so all tasks of a single-threaded runtime.
    pub async fn block_runtime_in_pauses(&self) -> Infallible {
        loop {
            self.started.notified().await;
            self.wait_until_resumed();
        }
    }
}

impl Gateway {
    /// Runs a request's `job` on a blocking thread. If it is still queued when a pause starts, it waits for the end.
    pub(crate) async fn run_api_job<T: Send + 'static>(
        &self,
        job: impl FnOnce() -> T + Send + 'static,
    ) -> T {
        let pause = self.api_pause.clone();
        let run_job = move || {
            pause.wait_until_resumed();
            job()
        };
        self.host.run_blocking(run_job).await
    }
}
