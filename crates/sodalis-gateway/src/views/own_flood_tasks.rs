//! Passes the detector's floods to the table in memory, and that table to the store. They are two
//! tasks, so that a disk that hangs delays no alert.

use std::convert::Infallible;

use sodalis_protocol::Epoch;

use super::MaterializedViews;

impl MaterializedViews {
    pub(super) async fn follow_own_floods(&self) -> Infallible {
        let mut evidence_watch = self.intake.watch_evidence();
        loop {
            let (epoch, evidence) = evidence_watch.borrow_and_update().clone();
            if let Some(epoch) = epoch {
                let consortium = self.gateway.get_consortium();
                self.own_floods.add_evidence(epoch, &evidence, consortium.get_configuration(epoch));
            }
            evidence_watch.changed().await.expect("the intake outlives the views");
        }
    }

    pub(super) async fn store_own_floods(&self) -> Infallible {
        let (mut follower, mut epoch) = (self.own_floods.follow_floods(), Epoch::default());
        // The log may be restored from a backup until then.
        self.events.wait_until_current().await;
        let store = self.store.clone();
        let read = move || store.list_own_floods();
        let (floods, export_epoch_count) =
            self.retry_storage_job("read the member's floods", read).await;
        self.own_floods.inherit_floods(floods, export_epoch_count);
        loop {
            epoch = follower.wait_for_epoch(epoch).await;
            // An earlier event would hide that the disk is an old one.
            self.events.wait_until_current().await;
            let update = self.own_floods.take_update(epoch);
            let (store, gateway) = (self.store.clone(), self.gateway.clone());
            let record = move || store.record_own_floods(&update, gateway.get_time());
            self.append_events("store the member's floods", record).await;
        }
    }
}
