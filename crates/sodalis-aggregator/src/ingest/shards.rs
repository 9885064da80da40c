//! Receives shards from gateways, and passes them between the nodes of a group.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bytes::Bytes;
use futures::future::{BoxFuture, try_join_all};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use sodalis_net::timeouts::COPY_TIMEOUT;
use sodalis_net::{CallError, Caller};
use sodalis_protocol::member_api::{UploadShards, UploadedShard, split_attachments};
use sodalis_protocol::rpc::{Access, Lane, Rpc};
use sodalis_protocol::{Epoch, Name, Party};
use tokio::sync::Semaphore;
use zeroize::Zeroizing;

use super::Ingest;
use super::batches::{BatchHandler, BatchResults};
use crate::context::{NodeContext, create_peer};
use crate::store::{CheckedShard, Origin, ShardMetadata};

/// The least weight of a shard in a [`ForwardShards`], which bounds the number of its attachments.
const MIN_FORWARDED_SHARD_BYTES: usize = 4 << 10;
/// The bytes in flight to one node. Without a limit, the calls of a backlog would time out in their
/// connection's queue, and be sent again.
const FORWARD_WINDOW_BYTES: usize = 6 << 20;

/// Passes shards to their standby, or to their evaluator if a gateway sent them under an outdated
/// roster. The attachments are their components, in order.
#[derive(Serialize, Deserialize)]
pub struct ForwardShards {
    shards: Vec<ShardMetadata>,
}

impl Rpc for ForwardShards {
    const METHOD: &'static str = "shares.forward.v2";
    const ACCESS: Access = Access::OwnParty;
    const LANE: Lane = Lane::Bulk;
    type Response = BatchResults<()>;
}

pub struct ShardForwarder {
    context: Arc<NodeContext>,
    /// By address, the bytes that may still be sent before a response.
    windows: Mutex<BTreeMap<String, Arc<Semaphore>>>,
}

impl ShardForwarder {
    pub fn new(context: Arc<NodeContext>) -> Self {
        Self { context, windows: Mutex::default() }
    }
}

impl BatchHandler for ShardForwarder {
    /// The node's address, and the epoch, because the recipient frees a message only as a whole.
    type Key = (String, Epoch);
    type Item = Arc<CheckedShard>;
    type Output = ();

    /// In bytes. No shard of a message is confirmed before the last one has arrived.
    const MAX_WEIGHT: usize = 2 << 20;

    fn get_weight(shard: &Arc<CheckedShard>) -> usize {
        shard.shares.blobs.iter().map(Bytes::len).sum::<usize>().max(MIN_FORWARDED_SHARD_BYTES)
    }

    fn wait_for_tick(&self) -> BoxFuture<'_, ()> {
        Box::pin(self.context.wait_for_batch_tick())
    }

    async fn handle_batch(
        &self,
        (address, _): &Self::Key,
        shards: Vec<Arc<CheckedShard>>,
    ) -> Result<BatchResults<()>, CallError> {
        let create_window = || Arc::new(Semaphore::new(FORWARD_WINDOW_BYTES));
        let window =
            self.windows.lock().entry(address.clone()).or_insert_with(create_window).clone();
        let byte_count =
            shards.iter().map(Self::get_weight).sum::<usize>().min(FORWARD_WINDOW_BYTES);
        let _permit = window.acquire_many(byte_count as u32).await;
        let blobs = shards.iter().flat_map(|shard| shard.shares.blobs.iter().cloned()).collect();
        let request =
            ForwardShards { shards: shards.iter().map(|it| it.metadata.clone()).collect() };
        let peer = create_peer(self.context.group, address);
        Ok(self.context.client.call_with_attachments(&peer, &request, blobs, COPY_TIMEOUT).await?.0)
    }
}

impl Ingest {
    /// Returns the node that now has each shard.
    pub(super) async fn serve_upload(
        self: Arc<Self>,
        caller: Caller,
        request: UploadShards,
        blobs: Vec<Bytes>,
    ) -> Result<Vec<Name>, CallError> {
        let Party::Member(member) = caller.party else {
            return Err(CallError::Unauthorized(format!("{} is not a member", caller.party)));
        };
        let (context, state) = (&self.context, self.context.get_current_state()?);
        self.check_epoch_window(&state, request.epoch)?;
        let (roster, shares) =
            (state.get_roster(context.group), self.store.get_epoch_shares(request.epoch));
        let is_outdated = request.roster_generation < roster.generation;
        // A misplaced shard is kept too, so that the member's limit applies to forwarded ones.
        let shards = self.insert_upload(&member, request, blobs)?;

        let rankings = shares.get_rankings(context.group, roster);
        let find_other_evaluator = |shard: &CheckedShard| {
            let evaluator = rankings.find_evaluator(shard.metadata.shard);
            evaluator.filter(|node| is_outdated && node.name != context.name)
        };
        let own_shards = shards.iter().filter(|shard| find_other_evaluator(shard).is_none());
        self.start_standby_copies(own_shards.cloned().collect());
        let place_shard = async |shard: Arc<CheckedShard>| {
            let Some(node) = find_other_evaluator(&shard) else {
                return Ok(context.name.clone());
            };
            self.forwards.submit_item((node.address.clone(), shares.epoch), shard).await?;
            Ok(node.name.clone())
        };
        try_join_all(shards.into_iter().map(place_shard)).await
    }

    /// Keeps the shards of `request`, unless any of them is invalid.
    fn insert_upload(
        &self,
        member: &Name,
        UploadShards { epoch, configuration_hash, shards, .. }: UploadShards,
        mut blobs: Vec<Bytes>,
    ) -> Result<Vec<Arc<CheckedShard>>, CallError> {
        let (shares, mut indices) = (self.store.get_epoch_shares(epoch), BTreeSet::new());
        if let Some(repeated) = shards.iter().find(|shard| !indices.insert(shard.index)) {
            return Err(CallError::Invalid(format!("shard {} is repeated", repeated.index)));
        }
        // A kept shard keeps its whole message in memory, including the shards that are discarded.
        if shards.len() > 1 && shares.has_any_shard(member, &indices) {
            blobs = blobs.iter().map(|it| Bytes::from_owner(Zeroizing::new(it.to_vec()))).collect();
        }
        let blob_lists =
            split_attachments(&blobs, shards.len()).map_err(CallError::from_invalid_request)?;
        let check_shard = |(UploadedShard { index: shard, descriptor }, blobs): (_, &[Bytes])| {
            let member = member.clone();
            let metadata = ShardMetadata { epoch, configuration_hash, member, shard, descriptor };
            self.store.check_shard(&shares, metadata, blobs.to_vec(), Origin::Upload)
        };
        let checked: Vec<_> =
            shards.into_iter().zip(blob_lists).map(check_shard).collect::<Result<_, _>>()?;
        let insert_shard = |shard| shares.insert_shard(shard, Origin::Upload);
        let inserted: Result<_, _> = checked.into_iter().map(insert_shard).collect();
        inserted.map_err(CallError::from_invalid_request)
    }

    pub(super) async fn serve_forward(
        self: Arc<Self>,
        ForwardShards { shards }: ForwardShards,
        blobs: Vec<Bytes>,
    ) -> Result<BatchResults<()>, CallError> {
        let blob_lists =
            split_attachments(&blobs, shards.len()).map_err(CallError::from_invalid_request)?;
        let insert_shard = |(metadata, blobs): (_, &[Bytes])| {
            self.store.insert_shard(metadata, blobs.to_vec(), Origin::Forward).map(drop)
        };
        Ok(shards.into_iter().zip(blob_lists).map(insert_shard).collect())
    }
}
