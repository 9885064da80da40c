//! An evaluator's side of an upload: it receives shards, and confirms them against a header.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::{join_all, try_join_all};
use serde::{Deserialize, Serialize};
use sodalis_net::timeouts::{CATCH_UP_TIMEOUT, COPY_TIMEOUT, MIN_POLL_DURATION};
use sodalis_net::{CallError, Caller};
use sodalis_protocol::epoch::Placement;
use sodalis_protocol::member_api::UploadShard;
use sodalis_protocol::rpc::{Access, Lane, Rpc};
use sodalis_protocol::submission::SubmissionHeader;
use sodalis_protocol::{Digest, Epoch, Name, Party};
use tokio::time::{Instant, timeout};

use super::Ingest;
use crate::context::create_peer;
use crate::store::{Origin, ShardMetadata};

/// Passes a shard that a gateway sent under an outdated roster to its evaluator, or any shard to
/// its standby.
#[derive(Serialize, Deserialize)]
pub struct ForwardShard(pub(super) ShardMetadata);

impl Rpc for ForwardShard {
    const METHOD: &'static str = "shares.forward.v2";
    const ACCESS: Access = Access::OwnParty;
    const LANE: Lane = Lane::Bulk;
    type Response = ();
}

/// Hands an evaluator a verified header, and returns those of `shards` that it still lacks after
/// at most [`CATCH_UP_TIMEOUT`].
#[derive(Serialize, Deserialize)]
pub struct CheckShards {
    pub header: Arc<SubmissionHeader>,
    pub submission_id: Digest,
    pub shards: Vec<usize>,
    /// Whether an empty response confirms the durable copies, not just those in memory.
    pub must_be_durable: bool,
}

impl Rpc for CheckShards {
    const METHOD: &'static str = "shares.check.v2";
    const ACCESS: Access = Access::OwnParty;
    type Response = Vec<usize>;
}

impl Ingest {
    /// Returns the node that now has the shard.
    pub(super) async fn serve_upload(
        self: Arc<Self>,
        caller: Caller,
        request: UploadShard,
        blobs: Vec<Bytes>,
    ) -> Result<Name, CallError> {
        let UploadShard { epoch, configuration_hash, shard, descriptor, .. } = request;
        let Party::Member(member) = caller.party else {
            return Err(CallError::Unauthorized(format!("{} is not a member", caller.party)));
        };
        let (context, state) = (&self.context, self.context.get_current_state()?);
        self.check_epoch_window(&state, epoch)?;
        let metadata = ShardMetadata { epoch, configuration_hash, member, shard, descriptor };
        // A misplaced shard is kept too, so that the member's limit applies to forwarded ones.
        let checked = self.store.insert_shard(metadata, blobs, Origin::Upload)?;

        let roster = state.get_roster(context.group);
        if request.roster_generation < roster.generation {
            let shares = self.store.get_epoch_shares(epoch);
            let placement = Placement::new(context.group, roster, &shares.layout, epoch);
            if let Some(node) = placement.find_evaluator(shard)
                && node.name != context.name
            {
                let peer = create_peer(context.group, &node.address);
                let (request, blobs) =
                    (ForwardShard(checked.metadata.clone()), checked.shares.blobs.clone());
                context.client.call_with_attachments(&peer, &request, blobs, COPY_TIMEOUT).await?;
                return Ok(node.name.clone());
            }
        }
        self.start_standby_copy(checked);
        Ok(context.name.clone())
    }

    pub(super) async fn serve_forward(
        self: Arc<Self>,
        ForwardShard(metadata): ForwardShard,
        blobs: Vec<Bytes>,
    ) -> Result<(), CallError> {
        self.store.insert_shard(metadata, blobs, Origin::Upload).map(drop)
    }

    pub(super) async fn serve_check(
        self: Arc<Self>,
        CheckShards { header, submission_id, mut shards, must_be_durable }: CheckShards,
    ) -> Result<Vec<usize>, CallError> {
        let (shares, member) = (self.store.get_epoch_shares(header.epoch), &header.member);
        let header_time = shares.insert_header(submission_id, &header);
        let arrivals = join_all(
            shards.iter().map(|&shard| shares.wait_for_shard(member, submission_id, shard)),
        );
        let wait_duration = self.compute_shard_wait(header.epoch, header_time);
        let Ok(arrived) = timeout(wait_duration, arrivals).await else {
            shards.retain(|&shard| shares.find_shard(member, submission_id, shard).is_none());
            return match shards.is_empty() {
                true => Err(CallError::from_unavailability("the shards arrived at the timeout")),
                false => Ok(shards),
            };
        };
        if must_be_durable {
            let copies = arrived.into_iter().map(|shard| self.store.clone().replicate_shard(shard));
            try_join_all(copies).await?;
        } else {
            self.supply_standbys(&shares, submission_id, &arrived).await?;
        }
        Ok(Vec::new())
    }

    /// Returns how long a check waits before it reports missing shards.
    ///
    /// A gateway's header moves between nodes sooner than [`CATCH_UP_TIMEOUT`]. All checks therefore
    /// end at multiples of one interval after `header_time`, including that of its current node.
    fn compute_shard_wait(&self, epoch: Epoch, header_time: Instant) -> Duration {
        // The previous process may have acknowledged the shards, which then come only on demand.
        let has_started_after_close = (self.context.compute_time_since_close(epoch))
            .is_ok_and(|time_since_close| self.start_time.elapsed() < time_since_close);
        let interval = match has_started_after_close {
            true => MIN_POLL_DURATION + self.context.compute_load_allowance(),
            false => CATCH_UP_TIMEOUT,
        };
        let phase_nanos = header_time.elapsed().as_nanos() % interval.as_nanos();
        interval - Duration::from_nanos(phase_nanos as u64)
    }
}
