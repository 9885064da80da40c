//! Gathering one shard of many submissions: from this node, its group, and the other groups.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use futures::future::{join_all, try_join};
use futures::stream::FuturesUnordered;
use sodalis_net::CallError;
use sodalis_protocol::GroupId;
use sodalis_protocol::ledger::Manifest;
use sodalis_protocol::rpc::Rpc;
use sodalis_protocol::submission::SubmissionHeader;
use tokio::time::{Instant, sleep};

use super::Shares;
use super::part::{PartDescriptor, ShardShares};
use super::queries::{
    FetchCommonComponent, GatherShares, LookUpShares, MAX_IDS_PER_QUERY, PartsById, RebuildShares,
    Reply, ShardQuery,
};
use super::reachability::find_reachable_node;
use crate::context::create_peer;
use sodalis_protocol::epoch::Placement;

const LOOK_UP_TIMEOUT: Duration = Duration::from_secs(3);
const FETCH_TIMEOUT: Duration = Duration::from_secs(6);
const RETRY_DELAY: Duration = Duration::from_millis(100);
/// Missing shares count as lost only after this long, because a restarting node may have them.
const LOSS_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Debug, thiserror::Error)]
#[error("no group supplies shard {shard} of {missing_count} contributors")]
pub struct LostShares {
    shard: usize,
    missing_count: usize,
}

impl Shares {
    /// Returns every contributor's shares of `shard`, in the order of `manifest`.
    pub async fn load_inputs(
        &self,
        manifest: &Manifest,
        shard: usize,
    ) -> Result<Vec<sodalis_sketch::ShardInput>, LostShares> {
        let (epoch, start) = (manifest.epoch, Instant::now());
        let submission_ids = manifest.contributors.values().copied().collect();
        let query = ShardQuery { epoch, shard, submission_ids };
        let mut parts = PartsById::new();
        loop {
            parts.extend(self.find_accepted(&query.retain_ids(|id| !parts.contains_key(id))).await);
            let missing = query.retain_ids(|id| !parts.contains_key(id));
            let mut is_answered = true;
            for fetched in
                join_all(missing.split_batches().map(|batch| self.rebuild_shares(batch))).await
            {
                match fetched {
                    Ok(fetched) => parts.extend(fetched),
                    Err(error) => {
                        tracing::debug!(%epoch, shard, %error, "cannot fetch shares");
                        is_answered = false;
                    }
                }
            }

            let ids = query.submission_ids.iter();
            let inputs: Vec<_> = ids
                .filter_map(|id| parts.get(id)?.create_input(&self.context.get_consortium(), shard))
                .collect();
            match query.submission_ids.len() - inputs.len() {
                0 => return Ok(inputs),
                missing_count if is_answered && start.elapsed() > LOSS_TIMEOUT => {
                    return Err(LostShares { shard, missing_count });
                }
                _ => sleep(RETRY_DELAY).await,
            }
        }
    }

    /// Returns the queried shares that this node has, and the accepted ones that its peers have.
    pub(super) async fn find_in_group(&self, query: &ShardQuery) -> PartsById {
        let mut parts = self.read_local_parts(query).await;
        let state = self.context.replica.get_state();
        let missing = query.retain_accepted(&state).retain_ids(|id| !parts.contains_key(id));

        let nodes = state.get_roster(self.context.group).nodes.iter();
        let mut look_ups = FuturesUnordered::new();
        for node in nodes.filter(|node| node.name != self.context.name) {
            let look_up = |batch| self.query_node(&node.address, batch, LookUpShares);
            look_ups.extend(missing.split_batches().map(look_up));
        }
        while missing.submission_ids.iter().any(|id| !parts.contains_key(id))
            && let Some(found) = look_ups.next().await
        {
            parts.extend(found.unwrap_or_default());
        }
        parts
    }

    /// Like [`Self::find_in_group`], and also reaches the holders to which this node's own links are
    /// down. The leader reaches every live node, by the definition of liveness.
    pub(super) async fn find_accepted(&self, query: &ShardQuery) -> PartsById {
        let mut parts = self.find_in_group(query).await;
        let (state, status) = (self.context.replica.get_state(), self.context.replica.get_status());
        if let Some(leader) = status.get_leader_node().filter(|_| !status.is_leader) {
            let missing = query.retain_accepted(&state).retain_ids(|id| !parts.contains_key(id));
            let gather = |batch| self.query_node(&leader.address, batch, GatherShares);
            let responses = join_all(missing.split_batches().map(gather)).await;
            parts.extend(responses.into_iter().flatten().flatten());
        }
        parts
    }

    /// Fetches from the other groups, through a peer if this node's own links to one are down.
    async fn rebuild_shares(&self, query: ShardQuery) -> Result<PartsById, CallError> {
        match self.fetch_from_groups(query.clone()).await {
            Err(CallError::Timeout(_) | CallError::Connection(_)) => {}
            fetched => return fetched,
        }
        let (group, state) = (self.context.group, self.context.replica.get_state());
        let nodes = state.get_roster(group).list_live_nodes();
        let peers = nodes.filter(|node| node.name != self.context.name).collect();
        let peer = find_reachable_node(&self.context, group, peers).await?;
        self.query_node(&peer.address, query, RebuildShares).await
    }

    pub(super) async fn read_local_parts(&self, query: &ShardQuery) -> PartsById {
        let consortium = self.context.get_consortium();
        let mut parts = PartsById::new();
        for &id in &query.submission_ids {
            let part = self.store.read_shard(&consortium, query.epoch, id, query.shard).await;
            parts.extend(part.map(|part| (id, part)));
        }
        parts
    }

    async fn query_node<R: Rpc<Response = Vec<Arc<SubmissionHeader>>>>(
        &self,
        address: &str,
        query: ShardQuery,
        create_request: fn(ShardQuery) -> R,
    ) -> Result<PartsById, CallError> {
        let (peer, request) =
            (create_peer(self.context.group, address), create_request(query.clone()));
        let (headers, blobs) = self
            .context
            .client
            .call_with_attachments(&peer, &request, Vec::new(), LOOK_UP_TIMEOUT)
            .await?;
        let shares = headers.into_iter().zip(blobs.as_chunks().0.iter().cloned()).collect();
        Ok(self.check_responses(&query, shares).await)
    }

    /// Rebuilds this group's shares from the other holder of each of its two components.
    pub(super) async fn fetch_from_groups(
        &self,
        query: ShardQuery,
    ) -> Result<PartsById, CallError> {
        let (group, request) = (self.context.group, FetchCommonComponent(query));
        let ((first_headers, first_blobs), (second_headers, second_blobs)) = try_join(
            self.fetch_from_group(group.get_previous(), &request),
            self.fetch_from_group(group.get_next(), &request),
        )
        .await?;
        let second_components = second_headers.iter().zip(&second_blobs).take(MAX_IDS_PER_QUERY);
        let pair_components = |(header, first_blob): (Arc<_>, Bytes)| {
            let (_, second_blob) =
                second_components.clone().find(|(other, _)| **other == header)?;
            Some((header, [first_blob, second_blob.clone()]))
        };
        let first_components = first_headers.into_iter().zip(first_blobs).take(MAX_IDS_PER_QUERY);
        let shares = first_components.filter_map(pair_components).collect();
        Ok(self.check_responses(&request.0, shares).await)
    }

    async fn fetch_from_group(&self, group: GroupId, request: &FetchCommonComponent) -> Reply {
        let ShardQuery { epoch, shard, .. } = request.0;
        let roster = self.context.replica.get_state().get_roster(group).clone();
        let placement = Placement::new(group, &roster, &self.context.create_layout(epoch), epoch);
        let peer = find_reachable_node(&self.context, group, placement.rank_nodes(shard)).await?;
        self.context.client.call_with_attachments(&peer, request, Vec::new(), FETCH_TIMEOUT).await
    }

    /// Keeps the shares that match their header, and whose header matches a queried id.
    async fn check_responses(
        &self,
        query: &ShardQuery,
        shares: Vec<(Arc<SubmissionHeader>, ShardShares)>,
    ) -> PartsById {
        let mut parts = PartsById::new();
        for (header, blobs) in shares {
            let descriptor = PartDescriptor { header, shards: vec![query.shard] };
            match self.check_part(descriptor, blobs.into()).await {
                Ok(part) if query.submission_ids.contains(&part.submission_id) => {
                    parts.insert(part.submission_id, part);
                }
                Ok(_) => tracing::warn!(epoch = %query.epoch, "received unrequested shares"),
                Err(error) => {
                    tracing::warn!(epoch = %query.epoch, %error, "received invalid shares")
                }
            }
        }
        parts
    }
}
