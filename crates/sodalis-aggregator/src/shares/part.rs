//! Some shards of one submission, as one group holds them.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use sodalis_protocol::submission::{
    SubmissionHeader, compute_share_context, find_explicit_component,
};
use sodalis_protocol::{Consortium, Digest, Epoch, GroupId, Name, Statement};
use sodalis_sketch::{ShardInput, ShardPosition, ShareError};

/// Components `i` and `i + 1` of one shard of one submission, in group `i`. Secret.
pub type ShardShares = [Bytes; 2];

/// The public half of a part. Its blobs travel beside it, two for each entry of `shards`.
#[derive(Clone, Serialize, Deserialize)]
pub struct PartDescriptor {
    pub header: Arc<SubmissionHeader>,
    pub shards: Vec<usize>,
}

/// Shares that match the commitments of the header whose hash is `submission_id`.
#[derive(Clone)]
pub struct Part {
    pub submission_id: Digest,
    pub header: Arc<SubmissionHeader>,
    pub shards: BTreeMap<usize, ShardShares>,
}

#[derive(Debug, PartialEq, thiserror::Error)]
pub enum PartError {
    #[error("{member} is not a member in epoch {epoch}")]
    UnknownMember { member: Name, epoch: Epoch },
    #[error("received {received} share components, expected {expected}")]
    BlobCount { expected: usize, received: usize },
    #[error("shard {0} is not in the header or the layout")]
    UnknownShard(usize),
    #[error(transparent)]
    Share(#[from] ShareError),
}

impl Part {
    /// Checks every blob's size, format and commitment. Hashes all of `blobs`.
    pub fn check_blobs(
        consortium: &Consortium,
        group: GroupId,
        PartDescriptor { header, shards }: PartDescriptor,
        blobs: &[Bytes],
    ) -> Result<Self, PartError> {
        if blobs.len() != 2 * shards.len() {
            return Err(PartError::BlobCount { expected: 2 * shards.len(), received: blobs.len() });
        }
        let (epoch, member) = (header.epoch, &header.member);
        let explicit_component = find_explicit_component(consortium, epoch, member)
            .ok_or_else(|| PartError::UnknownMember { member: member.clone(), epoch })?;
        let context = compute_share_context(consortium, epoch, member);
        let layout = consortium.get_configuration(epoch).create_layout(epoch);

        let mut checked_shards = BTreeMap::new();
        for (shard, shares) in shards.into_iter().zip(blobs.as_chunks::<2>().0) {
            let descriptor = (header.descriptors.get(shard))
                .filter(|_| shard < layout.get_shard_count())
                .ok_or(PartError::UnknownShard(shard))?;
            let position = ShardPosition { layout: &layout, context, shard, explicit_component };
            descriptor.check_shares(&position, group.get_index(), shares.clone())?;
            checked_shards.insert(shard, shares.clone());
        }
        Ok(Self {
            submission_id: header.compute_digest(consortium),
            header,
            shards: checked_shards,
        })
    }

    pub fn create_input(&self, consortium: &Consortium, shard: usize) -> Option<ShardInput> {
        let context = compute_share_context(consortium, self.header.epoch, &self.header.member);
        let shares = self.shards.get(&shard)?.clone();
        Some(self.header.descriptors[shard].create_input(&context, shard, shares))
    }

    /// Returns the part with only those of `shards` that it has.
    pub fn select_shards(&self, shards: &[usize]) -> Self {
        let shards =
            shards.iter().filter_map(|shard| Some((*shard, self.shards.get(shard)?.clone())));
        Self {
            submission_id: self.submission_id,
            header: self.header.clone(),
            shards: shards.collect(),
        }
    }

    /// The inverse of [`Self::check_blobs`].
    pub fn into_blobs(self) -> (PartDescriptor, Vec<Bytes>) {
        let shards = self.shards.keys().copied().collect();
        (
            PartDescriptor { header: self.header, shards },
            self.shards.into_values().flatten().collect(),
        )
    }
}
