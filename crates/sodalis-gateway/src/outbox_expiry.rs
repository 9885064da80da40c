//! Expires the shares of an earlier process while no group reports the time.
//!
//! A delivery then counts its deadline from this process's start, which each restart would renew.

use std::sync::Arc;
use std::time::Duration;

use sodalis_protocol::Epoch;
use tokio::time::timeout;

use super::Gateway;

/// How long a restarted gateway waits for consortium time before its wall clock expires files.
const SYNCHRONIZATION_TIMEOUT: Duration = Duration::from_secs(2);

impl Gateway {
    /// Deletes the submission's files once the wall clock is past the deadline of `epoch`, or too
    /// early to tell. That clock may be wrong, so the delivery continues from memory.
    pub(super) async fn expire_files_by_wall_clock(self: Arc<Self>, epoch: Epoch) {
        if timeout(SYNCHRONIZATION_TIMEOUT, self.clock.wait_until_synchronized()).await.is_err() {
            self.sleep_until_or_step_back(self.get_expiry_millis(epoch), epoch).await;
            self.update_outbox(epoch, move |outbox| outbox.remove_submission(epoch)).await;
        }
    }
}
