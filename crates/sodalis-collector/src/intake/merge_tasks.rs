//! Moves queued batches into the detector: in the background, and at the close of an epoch.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use sodalis_detect::{Counts, EpochReport};
use sodalis_protocol::Epoch;
use tokio::time::Instant;

use super::Shared;
use super::merger::Merger;

/// Bounds the time for which the background task holds the detector.
const MERGE_STEP_BYTES: usize = 1 << 20;
/// The detector prepares its close this fraction of an epoch ahead: long enough to finish, and too
/// short for a flood to fill the room that it made.
const PREPARATION_LEAD_DIVISOR: u64 = 16;

impl Shared {
    /// Removes the next batches up to `last_epoch`. Late batches come last: they have no flood
    /// packets to add, so under a lasting overload they would displace all that do.
    fn take_merge_step(&self, merger: &Merger, last_epoch: Epoch) -> Vec<(Epoch, Counts)> {
        let mut queue = self.queue.lock();
        let batches = queue.take_batches(merger.get_open_epoch()..=last_epoch, MERGE_STEP_BYTES);
        match batches.is_empty() {
            true => queue.take_batches(Epoch(0)..=last_epoch, MERGE_STEP_BYTES),
            false => batches,
        }
    }

    /// Merges until `deadline`, and at least one step, and then closes `epoch`.
    pub(super) fn close_detector(
        &self,
        merger: &mut Merger,
        epoch: Epoch,
        deadline: Instant,
    ) -> EpochReport {
        loop {
            let batches = self.take_merge_step(merger, epoch);
            let is_last = batches.is_empty();
            merger.add_batches(batches);
            if is_last || Instant::now() >= deadline {
                break;
            }
        }
        let (consortium, member) = (self.consortium.borrow().clone(), self.member.lock().clone());
        let report =
            merger.close_epoch(epoch, &consortium.get_configuration(epoch).detection, &member);
        self.update_queue(|queue| queue.discard_expired(self.get_current_epoch()));
        report
    }

    /// Feeds the open epoch's batches to the detector as they arrive, so that little work is left
    /// at the close.
    pub(super) async fn merge_batches(self: Arc<Self>) -> Infallible {
        loop {
            let mut merger = self.merger.clone().lock_owned().await;
            let batches = self.take_merge_step(&merger, merger.get_open_epoch());
            if batches.is_empty() {
                drop(merger);
                self.has_batches.notified().await;
            } else {
                self.host.run_compute(move || merger.add_batches(batches)).await;
            }
        }
    }

    /// Sleeps until `lead_millis` before the next multiple of `period_millis`.
    pub(super) async fn sleep_until_phase(&self, period_millis: u64, lead_millis: u64) {
        let delay_millis = period_millis - ((self.clock)() + lead_millis) % period_millis;
        tokio::time::sleep(Duration::from_millis(delay_millis)).await;
    }

    pub(super) async fn prepare_closes(self: Arc<Self>) -> Infallible {
        let epoch_millis = self.timing.get_epoch_millis();
        let lead_millis = epoch_millis / PREPARATION_LEAD_DIVISOR;
        loop {
            self.sleep_until_phase(epoch_millis, lead_millis).await;
            let mut merger = self.merger.clone().lock_owned().await;
            self.host.run_compute(move || merger.prepare_close()).await;
        }
    }
}
