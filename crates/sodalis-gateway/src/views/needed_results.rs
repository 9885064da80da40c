//! The ledger is the write-ahead log of the store and the blocklist. So it deletes a result only
//! once a restart would no longer read it.

use std::convert::Infallible;
use std::time::Duration;

use sodalis_protocol::Epoch;
use tokio::time::sleep;

use super::MaterializedViews;

const UPDATE_INTERVAL: Duration = Duration::from_secs(1);

impl MaterializedViews {
    /// Stores the history early if the ledger's retention has passed its first result.
    pub(super) async fn save_expiring_history(&self, generation: u64) -> Infallible {
        loop {
            sleep(UPDATE_INTERVAL).await;
            let unsaved_epoch = self.store.addresses.get_first_unsaved_epoch();
            if unsaved_epoch < self.gateway.ledger.get_first_retained_epoch() {
                let store = self.store.clone();
                let save = move || store.save_history(generation);
                self.retry_storage_job("store the address history", save).await;
            }
        }
    }

    pub(super) async fn report_needed_results(&self) -> Infallible {
        loop {
            self.gateway.ledger.set_first_needed_epoch(self.find_first_needed_epoch());
            sleep(UPDATE_INTERVAL).await;
        }
    }

    fn find_first_needed_epoch(&self) -> Epoch {
        let find_list_start = |next_epoch: Epoch| {
            let newest_epoch = next_epoch.get_previous().unwrap_or_default();
            self.blocklist.get_slow_window_start(self.blocklist.get_window_start(newest_epoch))
        };
        let head_epoch = self.gateway.ledger.get_head().next_epoch;
        // A full disk needs the space. The status shows the error, and the history names its gaps.
        if !self.storage_errors.lock().is_empty() {
            return find_list_start(head_epoch);
        }
        let event_epoch = self.get_next_event_epoch().unwrap_or_default().min(head_epoch);
        find_list_start(event_epoch).min(self.store.addresses.get_first_unsaved_epoch())
    }
}
