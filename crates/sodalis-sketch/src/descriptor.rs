//! The public description of a split shard, and the check of its blobs against it.

use std::fmt;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::sharing::{HEADER_SIZE, check_shard};
use crate::{COMPONENT_COUNT, Layout, ShareError, TableSeed, get_component_size, open_component};

pub type Commitment = [u8; 32];

/// What all three groups receive with a shard. Groups that hold equal ids hold consistent shares.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShardDescriptor {
    pub table_seed: TableSeed,
    /// For each component, a salted hash of its blob without the density witness.
    pub commitments: [Commitment; COMPONENT_COUNT],
    /// A salted hash of the explicit component's witness, which depends on `commitments`.
    pub witness_commitment: Commitment,
}

/// The shard of the submission that a descriptor belongs to.
#[derive(Clone, Copy, Debug)]
pub struct ShardPosition<'a> {
    pub layout: &'a Layout,
    /// A hash of the consortium, epoch and member.
    pub context: [u8; 32],
    pub shard: usize,
    pub explicit_component: usize,
}

/// One group's shares of one member's shard, from [`ShardDescriptor::check_shares`].
#[derive(Clone)]
pub struct ShardInput {
    pub id: [u8; 32],
    pub table_seed: TableSeed,
    /// Selects the root cells of the density check.
    pub sample_seed: [u8; 32],
    /// The blobs of components `i` and `i + 1`, for group `i`.
    pub shares: [Bytes; 2],
}

impl fmt::Debug for ShardInput {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("ShardInput(<redacted>)")
    }
}

impl ShardDescriptor {
    /// Returns the descriptor that `blobs` match, whatever they contain. They must have their sizes.
    pub fn from_blobs(
        position: &ShardPosition,
        table_seed: TableSeed,
        blobs: [&[u8]; COMPONENT_COUNT],
    ) -> Self {
        let ShardPosition { layout, ref context, shard, explicit_component } = *position;
        let start = HEADER_SIZE + layout.get_shard_size(shard);
        Self {
            table_seed,
            commitments: compute_commitments(context, shard, blobs, start),
            witness_commitment: compute_witness_commitment(blobs[explicit_component], start),
        }
    }

    /// Returns a hash of every field, of `context` and of `shard`.
    pub fn compute_id(&self, context: &[u8; 32], shard: usize) -> [u8; 32] {
        let mut hasher = blake3::Hasher::new_derive_key("sodalis shard id v1");
        hasher.update(context).update(&(shard as u64).to_le_bytes()).update(&self.table_seed);
        hasher.update(self.commitments.as_flattened()).update(&self.witness_commitment);
        hasher.finalize().into()
    }

    /// Checks the blobs of components `group_index` and `group_index + 1`. Hashes both.
    pub fn check_shares(
        &self,
        position: &ShardPosition,
        group_index: usize,
        shares: [Bytes; 2],
    ) -> Result<ShardInput, ShareError> {
        for (blob, component) in shares.iter().zip(group_index..) {
            self.check_component(position, component % COMPONENT_COUNT, blob)?;
        }
        Ok(self.create_input(&position.context, position.shard, shares))
    }

    /// Returns what [`Self::check_shares`] does, for `shares` that have passed it before.
    pub fn create_input(&self, context: &[u8; 32], shard: usize, shares: [Bytes; 2]) -> ShardInput {
        ShardInput {
            id: self.compute_id(context, shard),
            table_seed: self.table_seed,
            sample_seed: compute_sample_seed(&self.commitments),
            shares,
        }
    }

    /// Checks the size, format and commitments of `blob`. [`open_component`] accepts every blob that
    /// passes.
    pub fn check_component(
        &self,
        position: &ShardPosition,
        component: usize,
        blob: &[u8],
    ) -> Result<(), ShareError> {
        let ShardPosition { layout, ref context, shard, explicit_component } = *position;
        check_shard(layout, shard)?;
        let is_explicit = component == explicit_component;
        let expected = get_component_size(layout, shard, is_explicit);
        if blob.len() != expected {
            return Err(ShareError::WrongSize { shard, component, expected, actual: blob.len() });
        }
        open_component(layout, shard, blob)?;
        let start = HEADER_SIZE + layout.get_shard_size(shard);
        if compute_commitment(context, shard, component, blob, start) != self.commitments[component]
            || is_explicit && compute_witness_commitment(blob, start) != self.witness_commitment
        {
            return Err(ShareError::WrongCommitment { shard, component });
        }
        Ok(())
    }
}

pub(crate) fn compute_commitments(
    context: &[u8; 32],
    shard: usize,
    blobs: [&[u8]; COMPONENT_COUNT],
    witness_start: usize,
) -> [Commitment; COMPONENT_COUNT] {
    std::array::from_fn(|component| {
        compute_commitment(context, shard, component, blobs[component], witness_start)
    })
}

fn compute_commitment(
    context: &[u8; 32],
    shard: usize,
    component: usize,
    blob: &[u8],
    witness_start: usize,
) -> Commitment {
    let mut key_hasher = blake3::Hasher::new_derive_key("sodalis component commitment v2");
    key_hasher.update(context).update(&(shard as u64).to_le_bytes()).update(&[component as u8]);
    let committed_bytes = &blob[..blob.len().min(witness_start)];
    blake3::keyed_hash(key_hasher.finalize().as_bytes(), committed_bytes).into()
}

pub(crate) fn compute_witness_commitment(explicit_blob: &[u8], witness_start: usize) -> Commitment {
    let mut hasher = blake3::Hasher::new_derive_key("sodalis witness commitment v1");
    hasher.update(&explicit_blob[..HEADER_SIZE]).update(&explicit_blob[witness_start..]);
    hasher.finalize().into()
}

pub(crate) fn compute_sample_seed(commitments: &[Commitment; COMPONENT_COUNT]) -> [u8; 32] {
    blake3::derive_key("sodalis density sample v2", commitments.as_flattened())
}
