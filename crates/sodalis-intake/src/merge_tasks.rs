//! Moves queued batches into the detector: in the background, and at the close of an epoch.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use sodalis_detect::{Counts, EpochReport, PREPARATIONS};
use sodalis_net::timeouts::COUNT_ARRIVAL_TIMEOUT;
use sodalis_protocol::Epoch;

use super::Shared;
use super::merger::Merger;

/// Bounds the time for which the background task holds the detector.
const MERGE_STEP_BYTES: usize = 1 << 20;
/// An epoch's counts stay queued for this first fraction of it, so that the sketch has the cores.
const MERGE_PAUSE_DIVISOR: u64 = 40;

impl Shared {
    fn take_merge_step(&self, last_epoch: Epoch) -> Vec<(Epoch, Counts)> {
        self.queue.lock().take_batches(Epoch(0)..=last_epoch, MERGE_STEP_BYTES)
    }

    /// Merges every queued batch of `epoch`, however long that takes, and then closes it.
    pub(super) fn close_detector(
        &self,
        merger: &mut Merger,
        epoch: Epoch,
        is_whole: bool,
        is_partial: bool,
    ) -> Option<EpochReport> {
        let batches = self.queue.lock().take_batches(Epoch(0)..=epoch, usize::MAX);
        merger.add_batches(batches);
        for (entry_epoch, is_disclosed) in std::mem::take(&mut *self.outcomes.lock()) {
            merger.record_outcome(entry_epoch, is_disclosed);
        }
        // The close has waited for the collectors already.
        let losses = self.collectors.borrow().list_losses(epoch, COUNT_ARRIVAL_TIMEOUT);
        merger.record_losses(epoch, losses.unwrap_or_default());
        merger.close_epoch(epoch, is_whole, is_partial)
    }

    /// Feeds the open epoch's batches to the detector as they arrive, so that little work is left
    /// at the close.
    pub(super) async fn merge_batches(self: Arc<Self>) -> Infallible {
        let pause_millis = self.timing.get_epoch_millis() / MERGE_PAUSE_DIVISOR;
        loop {
            let mut merger = self.lock_merger().await;
            let open_millis = self.timing.get_start_millis(merger.get_open_epoch());
            if let Some(elapsed_millis) = self.get_unix_millis().checked_sub(open_millis)
                && elapsed_millis < pause_millis
            {
                drop(merger);
                tokio::time::sleep(Duration::from_millis(pause_millis - elapsed_millis)).await;
                continue;
            }
            let batches = self.take_merge_step(merger.get_open_epoch());
            if batches.is_empty() {
                drop(merger);
                self.has_batches.notified().await;
            } else {
                self.host.run_compute(move || merger.add_batches(batches)).await;
            }
        }
    }

    /// Runs the [`PREPARATIONS`] of each epoch. Those that are overdue follow each other at once.
    pub(super) async fn prepare_closes(self: Arc<Self>) -> Infallible {
        loop {
            let close_millis = self.timing.get_close_millis(self.get_current_epoch());
            for step in &PREPARATIONS {
                self.sleep_until(close_millis - self.timing.get_epoch_millis() / step.lead_divisor)
                    .await;
                let mut merger = self.lock_merger().await;
                if !merger.is_started()
                    || self.timing.get_close_millis(self.get_current_epoch()) != close_millis
                {
                    break;
                }
                let epochs = Epoch(0)..=merger.get_open_epoch();
                let batches = self.queue.lock().take_batches(epochs, usize::MAX);
                let previous_report = self.reports.send_replace(None);
                let prepare = move || {
                    drop(previous_report);
                    merger.add_batches(batches);
                    merger.prepare_close(step);
                };
                self.host.run_compute(prepare).await;
            }
            self.sleep_until(close_millis + self.timing.get_epoch_millis() / 2).await;
        }
    }

    /// Sleeps for at most an epoch, in case the clock has stepped back.
    pub(super) async fn sleep_until(&self, unix_millis: u64) {
        let delay_millis = unix_millis.saturating_sub(self.get_unix_millis());
        tokio::time::sleep(Duration::from_millis(delay_millis.min(self.timing.get_epoch_millis())))
            .await;
    }
}
