//! Puts each shard into the memory of a second node, before its submission is accepted.
//!
//! A contributor is accepted by two groups, so its shares then survive its gateway and one node of
//! every group. See `journal/second-copy.md`.

use std::collections::BTreeSet;
use std::sync::Arc;

use futures::future::try_join_all;
use parking_lot::Mutex;
use sodalis_net::CallError;
use sodalis_net::timeouts::{CATCH_UP_TIMEOUT, COPY_TIMEOUT, SHARE_COPY_HEDGE_DELAY};
use sodalis_protocol::Digest;
use sodalis_protocol::epoch::{GroupState, Placement, RosterNode};
use tokio::task::JoinHandle;

use super::copy_priority::is_copy_deferrable;
use super::{CheckShards, ForwardShard, Ingest};
use crate::context::create_peer;
use crate::replication::write_copies;
use crate::store::{CheckedShard, EpochShares, SubmittedShard};

impl Ingest {
    /// Returns once a second node has each of `shards`, and the header that identifies them.
    pub(super) async fn supply_standbys(
        self: &Arc<Self>,
        shares: &EpochShares,
        submission_id: Digest,
        shards: &[SubmittedShard],
    ) -> Result<(), CallError> {
        let context = &self.context;
        let copy_shard = async |(_, shard): &SubmittedShard| {
            self.start_standby_copy(shard.clone()).await.map_err(CallError::from_unavailability)?
        };
        let holders = try_join_all(shards.iter().map(copy_shard)).await?;
        let mut addresses = BTreeSet::from_iter(holders.into_iter().flatten().map(|it| it.address));
        // Every evaluator gets the header with its own check.
        let roster = context.get_own_roster();
        let placement = Placement::new(context.group, &roster, &shares.layout, shares.epoch);
        for shard in 0..shares.layout.get_shard_count() {
            if !addresses.is_empty()
                && let Some(evaluator) = placement.find_evaluator(shard)
            {
                addresses.remove(&evaluator.address);
            }
        }
        let send_header = async |address| {
            let (header, peer) = (shards[0].0.clone(), create_peer(context.group, address));
            let request =
                CheckShards { header, submission_id, shards: Vec::new(), must_be_durable: false };
            context.client.call_rpc(&peer, &request, CATCH_UP_TIMEOUT).await
        };
        try_join_all(addresses.into_iter().map(send_header)).await.map(drop)
    }

    /// The task returns the node that has the copy, unless none is needed. It sends none while the
    /// last holder has stayed live.
    pub(super) fn start_standby_copy(
        self: &Arc<Self>,
        shard: Arc<CheckedShard>,
    ) -> JoinHandle<Result<Option<RosterNode>, CallError>> {
        let ingest = self.clone();
        tokio::spawn(async move {
            let mut holder = shard.standby.lock().await;
            loop {
                let candidates = ingest.rank_standbys(&ingest.context.replica.get_state(), &shard);
                if candidates.is_empty() {
                    return Ok(None);
                }
                if holder.as_ref().is_some_and(|holder| candidates.contains(holder)) {
                    return Ok(holder.clone());
                }
                let is_outdated = |state: &GroupState| {
                    ingest.rank_standbys(state, &shard).first() != candidates.first()
                };
                tokio::select! {
                    biased;
                    node = ingest.send_standby_copy(&candidates, &shard) => *holder = node?,
                    () = ingest.milestones.wait_until(is_outdated) => {}
                }
            }
        })
    }

    /// Returns the other live nodes in the order in which they take `shard`. Returns none after the
    /// manifest, when no `Accept` depends on a copy.
    fn rank_standbys(&self, state: &GroupState, shard: &CheckedShard) -> Vec<RosterNode> {
        let (context, epoch) = (&self.context, shard.metadata.epoch);
        if !state.is_accepting(epoch) {
            return Vec::new();
        }
        let (roster, shares) =
            (state.get_roster(context.group), self.store.get_epoch_shares(epoch));
        let placement = Placement::new(context.group, roster, &shares.layout, epoch);
        let nodes = placement.rank_nodes(shard.metadata.shard).into_iter();
        nodes.filter(|node| node.is_live() && node.name != context.name).cloned().collect()
    }

    async fn send_standby_copy(
        &self,
        candidates: &[RosterNode],
        shard: &CheckedShard,
    ) -> Result<Option<RosterNode>, CallError> {
        let (context, request) = (&self.context, ForwardShard(shard.metadata.clone()));
        let holder = Mutex::new(None);
        let send_copy = async |node: RosterNode| {
            let (peer, blobs) = (create_peer(context.group, &node.address), &shard.shares.blobs);
            let client = &context.client;
            client.call_with_attachments(&peer, &request, blobs.clone(), COPY_TIMEOUT).await?;
            context.speed.delivered_bytes.add_blobs(blobs);
            *holder.lock() = Some(node);
            Ok(())
        };
        let groups = self.store.get_epoch_shares(shard.metadata.epoch).groups;
        let component = shard.metadata.descriptor.explicit_component;
        let copy = write_copies(candidates.iter().collect(), 1, SHARE_COPY_HEDGE_DELAY, &send_copy);
        let is_deferrable = is_copy_deferrable(groups, context.group, component);
        self.copy_priority.run_copy(is_deferrable, copy).await?;
        Ok(holder.into_inner())
    }
}
