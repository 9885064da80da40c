//! A member's signed submission header, and a group's signed answer to it.

use serde::{Deserialize, Serialize};
use sodalis_sketch::{ShardDescriptor, Sharing, get_missing_component};

use crate::{
    Configuration, Consortium, Digest, Epoch, Gap, GroupId, Name, Party, SignatureError, Signed,
    Statement, Triple,
};

/// A gateway sends each shard on schedule, and a fresh one if it falls behind.
pub const MAX_UPLOADS_PER_EPOCH: usize = 2;

/// Commits a member to one sketch for one epoch. Its [`Statement::compute_digest`] is the
/// submission id, so groups that hold equal ids hold consistent shares.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SubmissionHeader {
    pub epoch: Epoch,
    pub member: Name,
    pub configuration_hash: Digest,
    /// Set if the gateway started or a collector was down. A loss that depends on traffic never
    /// sets it.
    pub gap: Option<Gap>,
    /// Each shard's `ShardDescriptor::compute_id`, which covers its table seed and commitments.
    pub shard_ids: Vec<Digest>,
}

impl Statement for SubmissionHeader {
    const CONTEXT: &'static str = "sodalis submission header v1";

    fn get_epoch(&self) -> Epoch {
        self.epoch
    }

    fn get_signer(&self) -> Party {
        Party::Member(self.member.clone())
    }
}

#[derive(Debug, PartialEq, thiserror::Error)]
pub enum HeaderError {
    #[error(transparent)]
    Signature(#[from] SignatureError),
    #[error("the header names configuration {received}, but epoch {epoch} uses {expected}")]
    Configuration { epoch: Epoch, expected: Digest, received: Digest },
    #[error("the header commits to {received} shards, but the layout has {expected}")]
    ShardCount { expected: usize, received: usize },
}

impl Signed<SubmissionHeader> {
    /// Checks the signature, configuration and shard count, and returns the submission id.
    pub fn validate_header(&self, consortium: &Consortium) -> Result<Digest, HeaderError> {
        let (epoch, received) = (self.epoch, self.configuration_hash);
        let expected = consortium.get_configuration_hash(epoch);
        if received != expected {
            return Err(HeaderError::Configuration { epoch, expected, received });
        }
        let expected = consortium.get_configuration(epoch).create_layout(epoch).get_shard_count();
        if self.shard_ids.len() != expected {
            return Err(HeaderError::ShardCount { expected, received: self.shard_ids.len() });
        }
        self.verify_signature(consortium)?;
        Ok(self.compute_digest(consortium))
    }
}

/// Returns the value that binds share commitments to one consortium, epoch and member.
pub fn compute_share_context(consortium: &Consortium, epoch: Epoch, member: &Name) -> [u8; 32] {
    Digest::hash_value("sodalis share context v1", &(consortium.get_id(), epoch, member)).0
}

/// Returns the [`SubmissionHeader::shard_ids`] of `descriptors`, which are in shard order.
pub fn compute_shard_ids(
    consortium: &Consortium,
    epoch: Epoch,
    member: &Name,
    descriptors: &[ShardDescriptor],
) -> Vec<Digest> {
    let context = compute_share_context(consortium, epoch, member);
    let indexed = descriptors.iter().enumerate();
    indexed.map(|(shard, descriptor)| Digest(descriptor.compute_id(&context, shard))).collect()
}

/// Returns the one of `primaries` that gets only seeds from the member with `member_index`.
///
/// It rotates by member, so that all primaries receive the same number of bytes.
pub fn choose_seed_group(member_index: usize, primaries: Triple) -> GroupId {
    primaries.get_groups()[(member_index + 1) % 3]
}

/// Returns how `member` splits its shards for an upload to `primaries`.
pub fn choose_sharing(configuration: &Configuration, member: &Name, primaries: Triple) -> Sharing {
    let member_index = configuration.members.range(..member.clone()).count();
    let group_count = configuration.get_groups().len();
    let seed_group = choose_seed_group(member_index, primaries);
    Sharing::new(group_count, get_missing_component(group_count, seed_group.get_index()))
}

/// A group's permanent decision about one submission.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Verdict {
    /// The submission is in the decided manifest or, among three groups, in the group's seal. Its
    /// shares or the result are durable in the group.
    Accepted,
    /// The decided manifest has no submission from this member.
    Late,
    /// The decided manifest has another submission from this member.
    Conflict,
}

/// A [`Verdict`] as a group signs it. Three acceptances acknowledge a submission, and two of the
/// other verdicts refuse it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Receipt {
    pub epoch: Epoch,
    pub group: GroupId,
    pub member: Name,
    pub submission_id: Digest,
    pub verdict: Verdict,
}

impl Statement for Receipt {
    const CONTEXT: &'static str = "sodalis receipt v1";

    fn get_epoch(&self) -> Epoch {
        self.epoch
    }

    fn get_signer(&self) -> Party {
        Party::Group(self.group)
    }
}
