//! One member's shard as one group holds it, and the checks that it passes on arrival.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use sodalis_protocol::epoch::RosterNode;
use sodalis_protocol::submission::{SubmissionHeader, compute_share_context};
use sodalis_protocol::{Consortium, Digest, Epoch, GroupId, Name};
use sodalis_sketch::{
    GroupShares, ShardDescriptor, ShardPosition, ShareError, get_component_size,
    list_held_components, open_component,
};
use tokio::sync::Mutex;
use tokio::time::Instant;

use super::{EpochShares, Origin};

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
    pub shares: GroupShares,
    /// The other node that has the shard in memory, as the roster had it then.
    pub standby: Mutex<Option<RosterNode>>,
    /// Never set for a file from before a restart, which may not have been synced.
    pub(super) is_synced: AtomicBool,
    /// Whether the shard has its durable copies. Locked while they are being made.
    pub(super) is_durable: Arc<Mutex<bool>>,
    /// When the last attempt to make those copies failed.
    pub(super) copy_failure_time: parking_lot::Mutex<Option<Instant>>,
}

#[derive(Debug, PartialEq, thiserror::Error)]
pub enum ShardError {
    #[error("{member} is not a member in epoch {epoch}")]
    UnknownMember { member: Name, epoch: Epoch },
    #[error("the header does not commit to the descriptor of shard {0}")]
    NotInHeader(usize),
    #[error("the components of forwarded shard {0} do not have the sizes of the layout")]
    WrongSizes(usize),
    #[error(transparent)]
    Share(#[from] ShareError),
}

impl ShardMetadata {
    /// Returns what the shard's components are checked against.
    pub fn get_position<'a>(
        &self,
        consortium: &Consortium,
        epoch_shares: &'a EpochShares,
    ) -> ShardPosition<'a> {
        ShardPosition {
            layout: &epoch_shares.layout,
            context: compute_share_context(consortium, self.epoch, &self.member),
            shard: self.shard,
            group_count: epoch_shares.groups.len(),
        }
    }

    /// Checks the number, sizes, formats and commitments of `blobs`. Hashes them, unless the node that
    /// forwarded them has.
    pub fn check_blobs(
        self,
        consortium: &Consortium,
        epoch_shares: &EpochShares,
        group: GroupId,
        blobs: Vec<Bytes>,
        origin: Origin,
    ) -> Result<Arc<CheckedShard>, ShardError> {
        if !epoch_shares.has_member(&self.member) {
            return Err(ShardError::UnknownMember { member: self.member, epoch: self.epoch });
        }
        let position = self.get_position(consortium, epoch_shares);
        let shares = if origin == Origin::Forward {
            self.check_formats(&position, group, &blobs)?;
            self.descriptor.create_shares(&position.context, self.shard, group.get_index(), blobs)
        } else {
            self.descriptor.check_shares(&position, group.get_index(), blobs)?
        };
        let (standby, is_synced, is_durable, copy_failure_time) = Default::default();
        Ok(Arc::new(CheckedShard {
            metadata: self,
            shares,
            standby,
            is_synced,
            is_durable,
            copy_failure_time,
        }))
    }

    fn check_formats(
        &self,
        &ShardPosition { layout, shard, group_count, .. }: &ShardPosition,
        group: GroupId,
        blobs: &[Bytes],
    ) -> Result<(), ShardError> {
        let explicit_component = self.descriptor.explicit_component;
        let sizes = list_held_components(group_count, group.get_index())
            .map(|component| get_component_size(layout, shard, component == explicit_component));
        if shard >= layout.get_shard_count() || sizes.ne(blobs.iter().map(Bytes::len)) {
            return Err(ShardError::WrongSizes(shard));
        }
        Ok(blobs.iter().try_for_each(|blob| open_component(layout, shard, blob).map(drop))?)
    }
}

impl ShardRecord {
    pub fn new(header: &Arc<SubmissionHeader>, shard: &CheckedShard) -> Self {
        let ShardMetadata { shard, ref descriptor, .. } = shard.metadata;
        Self { header: header.clone(), shard, descriptor: descriptor.clone() }
    }

    /// Fails unless the header commits to the descriptor.
    pub fn check_descriptor(&self, consortium: &Consortium) -> Result<ShardMetadata, ShardError> {
        let Self { header, shard, descriptor } = self.clone();
        let SubmissionHeader { epoch, configuration_hash, ref member, .. } = *header;
        let id = descriptor.compute_id(&compute_share_context(consortium, epoch, member), shard);
        if header.shard_ids.get(shard) != Some(&Digest(id)) {
            return Err(ShardError::NotInHeader(shard));
        }
        Ok(ShardMetadata { epoch, configuration_hash, member: member.clone(), shard, descriptor })
    }
}
