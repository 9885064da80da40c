//! Detects by the wall clock while too few groups answer, so that the member still sees its own floods.
//!
//! No report of that time leaves the intake, and no window is saved. If the wall clock then proves wrong, the
//! detector starts again from the saved window.

use std::convert::Infallible;
use std::time::Duration;

use sodalis_protocol::config::ClockKind;

use super::Intake;
use super::merger::Merger;

/// In an ordinary start, the groups answer within this time.
const SYNCHRONIZATION_TIMEOUT: Duration = Duration::from_secs(5);
/// A larger error of the wall clock discards what the detector has learned by it.
pub const MAX_WALL_ERROR_MILLIS: u64 = 1000;

impl Intake {
    /// Closes the epochs of the wall clock until `synchronization` completes. Call it once, after
    /// [`Self::restore_window`].
    pub async fn detect_until_synchronized(
        &self,
        synchronization: impl Future<Output = ()>,
    ) -> Infallible {
        let mut wall_start_millis = None;
        let detect = async {
            tokio::time::sleep(SYNCHRONIZATION_TIMEOUT).await;
            wall_start_millis = Some(self.shared.get_start_millis());
            self.close_unconfirmed_epochs().await
        };
        tokio::select! {
            biased;
            () = synchronization => {}
            never = detect, if self.shared.timing.clock != ClockKind::Logical => match never {},
        }
        let start_millis = self.shared.get_start_millis();
        if wall_start_millis.is_some_and(|it| it.abs_diff(start_millis) > MAX_WALL_ERROR_MILLIS) {
            tracing::warn!(
                "the wall clock was wrong; the detector starts again from its saved window"
            );
            self.reset_detector().await;
        }
        *self.shared.uses_wall_clock.lock() = false;
        std::future::pending().await
    }

    async fn close_unconfirmed_epochs(&self) -> Infallible {
        let shared = &self.shared;
        tracing::warn!(
            "too few groups have stated the time; detecting own floods by the wall clock"
        );
        *shared.uses_wall_clock.lock() = true;
        shared.has_batches.notify_one();
        loop {
            let epoch = shared.get_current_epoch();
            while shared.get_current_epoch() == epoch {
                shared.sleep_until(shared.timing.get_close_millis(epoch)).await;
            }
            if shared.get_current_epoch() > epoch {
                let (_, evidence) = self.detect_in_epoch(epoch).await;
                self.publish_evidence(epoch, evidence);
            }
        }
    }

    /// Gives the detector the state that it has after a start without an epoch of the wall clock.
    async fn reset_detector(&self) {
        let shared = &self.shared;
        let mut merger = shared.merger.clone().lock_owned().await;
        let epoch = shared.get_start_epoch();
        let contact_key = shared.assignment.lock().contact_key;
        let fresh = Merger::new(
            shared.consortium.clone(),
            shared.member.subscribe(),
            epoch,
            &shared.late_batches,
            shared.parallelism,
            contact_key,
        );
        *merger = fresh.expect("the settings were validated when they were applied");
        merger.start_at_epoch(epoch);
        *shared.open_epoch.lock() = epoch;
        *shared.last_fault_epoch.lock() = shared.get_current_epoch();
        *shared.last_outage_epoch.lock() = None;
        self.restore_into_merger(merger).await;
        self.restore_address_spaces().await;
    }
}
