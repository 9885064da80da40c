//! Passes the detector's floods to the table in memory, and that table to the store. They are two
//! tasks, so that a disk that hangs delays no alert.

use std::convert::Infallible;
use std::sync::Arc;

use sodalis_detect::Evidence;
use sodalis_intake::MAX_WALL_ERROR_MILLIS;
use sodalis_protocol::Epoch;
use tokio::sync::watch;

use super::MaterializedViews;

impl MaterializedViews {
    pub(super) async fn track_own_floods(&self) -> Infallible {
        let (clock, mut evidence) = (&self.gateway.clock, self.intake.watch_evidence());
        evidence.mark_changed();
        let mut wall_origin_millis = None;
        loop {
            tokio::select! {
                biased;
                () = clock.wait_until_synchronized() => break,
                () = self.add_next_evidence(&mut evidence) => wall_origin_millis = Some(clock.get_origin_millis()),
            }
        }
        let step_millis =
            wall_origin_millis.map(|it| clock.get_origin_millis().wrapping_sub(it) as i64);
        if let Some(step_millis) =
            step_millis.filter(|it| it.unsigned_abs() > MAX_WALL_ERROR_MILLIS)
        {
            evidence.mark_unchanged();
            self.own_floods
                .apply_clock_step(step_millis, self.gateway.get_consortium().get_latest().timing);
        }
        let follow_evidence = async {
            loop {
                self.add_next_evidence(&mut evidence).await;
            }
        };
        tokio::select! {
            never = follow_evidence => never,
            never = self.store_own_floods() => never,
        }
    }

    /// Returns after the evidence of an epoch.
    async fn add_next_evidence(
        &self,
        receiver: &mut watch::Receiver<(Option<Epoch>, Arc<Evidence>)>,
    ) {
        loop {
            receiver.changed().await.expect("the intake outlives the views");
            let (epoch, evidence) = receiver.borrow_and_update().clone();
            if let Some(epoch) = epoch {
                let consortium = self.gateway.get_consortium();
                return self.own_floods.add_evidence(
                    epoch,
                    &evidence,
                    consortium.get_configuration(epoch),
                );
            }
        }
    }

    async fn store_own_floods(&self) -> Infallible {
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
