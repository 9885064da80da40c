//! One member's shard as one group holds it, and the checks that it passes on arrival.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use sodalis_protocol::epoch::RosterNode;
use sodalis_protocol::submission::{SubmissionHeader, compute_share_context};
use sodalis_protocol::{Consortium, Digest, Epoch, GroupId, Name};
use sodalis_sketch::{ShardDescriptor, ShardInput, ShardPosition, ShareError};
use tokio::sync::{Mutex, OnceCell};

use super::EpochShares;

/// The public half of a member's shard. Its blobs travel beside it, as attachments.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ShardMetadata {
    pub epoch: Epoch,
    pub configuration_hash: Digest,
    pub member: Name,
    pub shard: usize,
    pub descriptor: ShardDescriptor,
}

/// The public half of a shard of a complete submission, in a file or between nodes.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ShardRecord {
    pub header: Arc<SubmissionHeader>,
    pub shard: usize,
    pub descriptor: ShardDescriptor,
}

/// Shares that match their descriptor.
pub struct CheckedShard {
    pub metadata: ShardMetadata,
    pub input: ShardInput,
    /// The other node that has the shard in memory, as the roster had it then.
    pub standby: Mutex<Option<RosterNode>>,
    /// Never set for a file from before a restart, which may not have been synced.
    pub(super) is_synced: AtomicBool,
    /// Initialized once the shard has its durable copies.
    pub(super) replication: OnceCell<()>,
}

#[derive(Debug, PartialEq, thiserror::Error)]
pub enum ShardError {
    #[error("{member} is not a member in epoch {epoch}")]
    UnknownMember { member: Name, epoch: Epoch },
    #[error("received {0} share components, expected 2")]
    BlobCount(usize),
    #[error("the header does not commit to the descriptor of shard {0}")]
    NotInHeader(usize),
    #[error(transparent)]
    Share(#[from] ShareError),
}

impl ShardMetadata {
    /// Checks the size, format and commitment of both `blobs`. Hashes them.
    pub fn check_blobs(
        self,
        consortium: &Consortium,
        epoch_shares: &EpochShares,
        group: GroupId,
        blobs: Vec<Bytes>,
    ) -> Result<Arc<CheckedShard>, ShardError> {
        let Self { epoch, ref member, shard, .. } = self;
        let shares = blobs.try_into().map_err(|all: Vec<_>| ShardError::BlobCount(all.len()))?;
        let explicit_component = epoch_shares
            .find_explicit_component(member)
            .ok_or_else(|| ShardError::UnknownMember { member: member.clone(), epoch })?;
        let context = compute_share_context(consortium, epoch, member);
        let position =
            ShardPosition { layout: &epoch_shares.layout, context, shard, explicit_component };
        let input = self.descriptor.check_shares(&position, group.get_index(), shares)?;
        let (standby, is_synced, replication) = Default::default();
        Ok(Arc::new(CheckedShard { metadata: self, input, standby, is_synced, replication }))
    }
}

impl ShardRecord {
    pub fn new(header: &Arc<SubmissionHeader>, shard: &CheckedShard) -> Self {
        let ShardMetadata { shard, descriptor, .. } = shard.metadata;
        Self { header: header.clone(), shard, descriptor }
    }

    /// Fails unless the header commits to the descriptor.
    pub fn check_descriptor(&self, consortium: &Consortium) -> Result<ShardMetadata, ShardError> {
        let Self { ref header, shard, descriptor } = *self;
        let SubmissionHeader { epoch, configuration_hash, ref member, .. } = **header;
        let id = descriptor.compute_id(&compute_share_context(consortium, epoch, member), shard);
        if header.shard_ids.get(shard) != Some(&Digest(id)) {
            return Err(ShardError::NotInHeader(shard));
        }
        Ok(ShardMetadata { epoch, configuration_hash, member: member.clone(), shard, descriptor })
    }
}
