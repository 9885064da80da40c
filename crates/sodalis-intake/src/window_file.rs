//! Keeps the scan window across a restart.
//!
//! A process accepts no counts of the epochs that closed before its start, and of its first epoch
//! none that an earlier process may have received. So a file of any age never repeats a probe. The
//! member has a window gap after every start, so the probes that the files lack are never lost unmarked.

use std::convert::Infallible;
use std::time::Duration;

use sodalis_protocol::Epoch;
use tokio::sync::OwnedMutexGuard;

use super::Intake;
use super::merger::Merger;
use super::window_log::{SNAPSHOT_PATH, decode_files, encode_window, read_files};

/// The time from a report to the save, by which the upload has normally ended. A crash before it
/// loses the closed epoch's probes from the window.
const MAX_SAVE_DELAY_MILLIS: u64 = 1000;

impl Intake {
    /// Loads the window of an earlier process, if it is intact. Call it before the first close.
    pub async fn restore_window(&self) {
        self.restore_into_merger(self.shared.merger.clone().lock_owned().await).await;
    }

    pub(super) async fn restore_into_merger(&self, mut merger: OwnedMutexGuard<Merger>) {
        let (host, disk) = (&self.shared.host, self.shared.host.get_disk());
        let files = host.run_blocking(move || read_files(&*disk)).await;
        let Some(files) = files.transpose() else { return };
        let restore = move || anyhow::Ok(merger.restore_window(decode_files(files?)?)?);
        if let Err(error) = host.run_compute(restore).await {
            tracing::warn!(path = SNAPSHOT_PATH, "the scan window starts empty: {error:#}");
        }
    }

    /// Saves the window after every close, until the future is dropped.
    pub async fn save_window_periodically(&self) -> Infallible {
        let epoch_millis = self.shared.timing.get_epoch_millis();
        let delay_millis = MAX_SAVE_DELAY_MILLIS.min(epoch_millis / 2);
        let mut reports = self.watch_reports();
        loop {
            // The sender lives as long as `self`.
            while reports.changed().await.is_ok() && reports.borrow().is_none() {}
            tokio::time::sleep(Duration::from_millis(delay_millis)).await;
            self.save_window().await;
        }
    }

    /// Saves the window together with the open epoch's probes. No close may follow.
    pub async fn save_final_window(&self) {
        let (shared, epoch) = (&self.shared, self.shared.get_current_epoch());
        let mut merger = shared.lock_merger().await;
        if !merger.is_started() || *shared.uses_wall_clock.lock() {
            return;
        }
        let batches = shared.queue.lock().take_batches(Epoch(0)..=epoch, usize::MAX);
        let interrupt = move || {
            merger.add_batches(batches);
            merger.interrupt_epoch(epoch);
        };
        shared.host.run_compute(interrupt).await;
        self.write_window(true).await;
    }

    /// Logs a failure, which costs only the probes since the previous save.
    pub async fn save_window(&self) {
        self.write_window(false).await;
    }

    async fn write_window(&self, is_final: bool) {
        let (host, disk) = (&self.shared.host, self.shared.host.get_disk());
        let mut log_guard = self.shared.window_log.clone().lock_owned().await;
        // After a failed or cancelled save, the next one is a snapshot.
        let previous = log_guard.take();
        let mut merger = self.shared.merger.clone().lock_owned().await;
        let encode = move || {
            let window = merger.save_window();
            drop(merger);
            encode_window(window, previous, is_final)
        };
        let (file, state) = host.run_compute(encode).await;
        // The job holds the lock, so that a cancelled caller cannot start a second write.
        let write = move || file.write_to_disk(&*disk).map(|()| *log_guard = Some(state));
        if let Err(error) = host.run_blocking(write).await {
            tracing::warn!(%error, "cannot save the scan window");
        }
    }
}
