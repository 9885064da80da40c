//! Passes the detector's floods to the table in memory, and that table to the store. They are two
//! tasks, so that a disk that hangs delays no alert.

use std::convert::Infallible;

use sodalis_protocol::Epoch;

use super::MaterializedViews;
use super::own_floods::END_EPOCH_COUNT;

impl MaterializedViews {
    pub(super) async fn follow_own_floods(&self) -> Infallible {
        let mut evidence_watch = self.intake.watch_evidence();
        loop {
            let (epoch, evidence) = evidence_watch.borrow_and_update().clone();
            if let Some(epoch) = epoch {
                let timing = self.gateway.get_consortium().get_configuration(epoch).timing;
                self.own_floods.add_evidence(epoch, &evidence, timing);
            }
            evidence_watch.changed().await.expect("the intake outlives the views");
        }
    }

    pub(super) async fn store_own_floods(&self) -> Infallible {
        let (mut follower, mut epoch) = (self.own_floods.follow_floods(), Epoch::default());
        let mut first_epoch = None;
        loop {
            epoch = follower.wait_for_epoch(epoch).await;
            // A restart loses the flood window, and an exporter may report a long flow only once in it.
            let consortium = self.gateway.get_consortium();
            let configuration = consortium.get_configuration(epoch);
            let window_count = u64::from(configuration.detection.flood_window_seconds)
                / configuration.timing.epoch_seconds;
            let elapsed_count = epoch.0.abs_diff(first_epoch.get_or_insert(epoch).0);
            let is_complete = elapsed_count >= window_count + END_EPOCH_COUNT;
            // An earlier event would hide that the disk is an old one.
            self.events.wait_until_current().await;
            let update = self.own_floods.take_update(epoch, is_complete);
            let (store, gateway) = (self.store.clone(), self.gateway.clone());
            let record = move || store.record_own_floods(&update, gateway.get_time());
            let last_id = self.retry_storage_job("store the member's floods", record).await;
            self.events.announce_last_id(last_id);
        }
    }
}
