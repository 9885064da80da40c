//! Puts each shard into the memory of a second node, before its submission is accepted.
//!
//! A contributor is accepted by two groups, so its shares then survive its gateway and one node of
//! every group. See `journal/second-copy.md`.

use std::collections::BTreeSet;
use std::sync::Arc;

use futures::future::{join_all, try_join_all};
use parking_lot::Mutex;
use sodalis_net::CallError;
use sodalis_net::timeouts::SHARE_COPY_HEDGE_DELAY;
use sodalis_protocol::Digest;
use sodalis_protocol::epoch::{GroupState, RosterNode};
use tokio::task::JoinHandle;

use super::Ingest;
use super::checks::ShardCheck;
use super::copy_priority::is_copy_deferrable;
use crate::replication::write_copies_under_load;
use crate::store::{CheckedShard, EpochShares, SubmittedShard};

/// The node that has a shard's copy, unless none is needed.
type CopyResult = Result<Option<RosterNode>, CallError>;

impl Ingest {
    /// Returns once a second node has each of `shards`, and the header that identifies them.
    pub(super) async fn supply_standbys(
        self: &Arc<Self>,
        shares: &EpochShares,
        submission_id: Digest,
        shards: &[SubmittedShard],
    ) -> Result<(), CallError> {
        let Some((header, _)) = shards.first() else { return Ok(()) };
        // A check is repeated while it waits, and must not start a task each time.
        for (_, shard) in shards {
            drop(shard.standby.lock().await);
        }
        let copies = self.start_standby_copies(shards.iter().map(|it| it.1.clone()).collect());
        let mut addresses = BTreeSet::new();
        for holder in copies.await.map_err(CallError::from_unavailability)? {
            addresses.extend(holder?.map(|node| node.address));
        }
        // Every evaluator gets the header with its own check.
        let rankings = shares.get_rankings(self.context.group, &self.context.get_own_roster());
        addresses.retain(|address| !rankings.shards_by_address.contains_key(address));
        let check = ShardCheck {
            header: header.clone(),
            submission_id,
            shards: Vec::new(),
            must_be_durable: false,
            waited_millis: 0,
        };
        try_join_all(addresses.iter().map(|it| self.checks.run_check(it, &check))).await.map(drop)
    }

    pub(super) fn start_standby_copies(
        self: &Arc<Self>,
        shards: Vec<Arc<CheckedShard>>,
    ) -> JoinHandle<Vec<CopyResult>> {
        let ingest = self.clone();
        let registration =
            shards.first().map(|shard| self.context.uploads.register_copy(shard.metadata.epoch));
        tokio::spawn(async move {
            let _registration = registration;
            join_all(shards.iter().map(|it| ingest.copy_shard(it))).await
        })
    }

    /// Sends no copy while the last holder has stayed live.
    async fn copy_shard(&self, shard: &Arc<CheckedShard>) -> CopyResult {
        let mut holder = shard.standby.lock().await;
        loop {
            let candidates = self.rank_standbys(&self.context.replica.get_state(), shard);
            if candidates.is_empty() {
                return Ok(None);
            }
            if holder.as_ref().is_some_and(|holder| candidates.contains(holder)) {
                return Ok(holder.clone());
            }
            let is_outdated =
                |state: &GroupState| self.rank_standbys(state, shard).first() != candidates.first();
            tokio::select! {
                biased;
                node = self.send_standby_copy(&candidates, shard) => *holder = node?,
                () = self.milestones.wait_until(is_outdated) => {}
            }
        }
    }

    /// Returns the other live nodes in the order in which they take `shard`. Returns none after the
    /// manifest, when no `Accept` depends on a copy.
    fn rank_standbys(&self, state: &GroupState, shard: &CheckedShard) -> Vec<RosterNode> {
        let (context, epoch) = (&self.context, shard.metadata.epoch);
        if !state.is_accepting(epoch) {
            return Vec::new();
        }
        let shares = self.store.get_epoch_shares(epoch);
        let rankings = shares.get_rankings(context.group, state.get_roster(context.group));
        let nodes = rankings.list_live_nodes(shard.metadata.shard);
        nodes.filter(|node| node.name != context.name).cloned().collect()
    }

    async fn send_standby_copy(
        &self,
        candidates: &[RosterNode],
        shard: &Arc<CheckedShard>,
    ) -> CopyResult {
        let (context, epoch) = (&self.context, shard.metadata.epoch);
        let (holder, shares) = (Mutex::new(None), self.store.get_epoch_shares(epoch));
        let send_copy = async |node: RosterNode| {
            self.forwards.submit_item((node.address.clone(), epoch), shard.clone()).await?;
            context.speed.delivered_bytes.add_blobs(&shard.shares.blobs);
            shares.record_transfer();
            *holder.lock() = Some(node);
            Ok(())
        };
        let component = shard.metadata.descriptor.explicit_component;
        // While the uploads fill the links, a third copy would only delay the second.
        let find_busy_time = || Some(shares.get_last_transfer_time());
        let ranking = candidates.iter().collect();
        let copy =
            write_copies_under_load(ranking, 1, SHARE_COPY_HEDGE_DELAY, &send_copy, find_busy_time);
        let is_deferrable = is_copy_deferrable(shares.groups, context.group, component);
        self.copy_priority.run_copy(is_deferrable, copy).await?;
        Ok(holder.into_inner())
    }
}
