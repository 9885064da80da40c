//! The public description of a split shard, and the check of its blobs against it.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::sharing::{HEADER_SIZE, check_shard};
use crate::{
    GroupShares, Layout, ShareError, TableSeed, get_component_size, list_held_components,
    open_component,
};

pub type Commitment = [u8; 32];

/// What every group receives with a shard. Groups that hold equal ids hold consistent shares.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShardDescriptor {
    pub table_seed: TableSeed,
    /// The index of the component that is not a seed.
    pub explicit_component: usize,
    /// For each component, a salted hash of its blob without the density witness.
    pub commitments: Vec<Commitment>,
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
    /// The number of groups in the epoch, which is also the number of components.
    pub group_count: usize,
}

impl ShardDescriptor {
    /// Recomputes the commitments, so that `blobs` match them whatever they contain. The blobs must
    /// have their sizes.
    pub fn commit_to_blobs(&mut self, position: &ShardPosition, blobs: &[impl AsRef<[u8]>]) {
        let start = HEADER_SIZE + position.layout.get_shard_size(position.shard);
        self.commitments = compute_commitments(&position.context, position.shard, blobs, start);
        self.witness_commitment =
            compute_witness_commitment(blobs[self.explicit_component].as_ref(), start);
    }

    /// Returns a hash of every field, of `context` and of `shard`.
    pub fn compute_id(&self, context: &[u8; 32], shard: usize) -> [u8; 32] {
        let mut hasher = blake3::Hasher::new_derive_key("sodalis shard id v2");
        hasher.update(context).update(&(shard as u64).to_le_bytes()).update(&self.table_seed);
        hasher.update(&(self.explicit_component as u64).to_le_bytes());
        hasher.update(&self.witness_commitment).update(self.commitments.as_flattened());
        hasher.finalize().into()
    }

    /// Checks the `blobs` of [`list_held_components`] for the group with `group_index`. Hashes them.
    pub fn check_shares(
        &self,
        position: &ShardPosition,
        group_index: usize,
        blobs: Vec<Bytes>,
    ) -> Result<GroupShares, ShareError> {
        let components = list_held_components(position.group_count, group_index);
        let (shard, expected, actual) = (position.shard, components.len(), blobs.len());
        if actual != expected {
            return Err(ShareError::WrongBlobCount { shard, expected, actual });
        }
        for (blob, component) in blobs.iter().zip(components) {
            self.check_component(position, component, blob)?;
        }
        Ok(self.create_shares(&position.context, shard, group_index, blobs))
    }

    /// Returns what [`Self::check_shares`] does, for `blobs` that have passed their checks before.
    pub fn create_shares(
        &self,
        context: &[u8; 32],
        shard: usize,
        group_index: usize,
        blobs: Vec<Bytes>,
    ) -> GroupShares {
        GroupShares {
            id: self.compute_id(context, shard),
            table_seed: self.table_seed,
            sample_seed: compute_sample_seed(&self.commitments),
            group_index,
            blobs,
        }
    }

    /// Checks the size, format and commitments of `blob`. [`open_component`] accepts every blob that
    /// passes. `component` must be below `position.group_count`.
    pub fn check_component(
        &self,
        position: &ShardPosition,
        component: usize,
        blob: &[u8],
    ) -> Result<(), ShareError> {
        let ShardPosition { layout, ref context, shard, group_count } = *position;
        check_shard(layout, shard)?;
        let (component_count, explicit_component) =
            (self.commitments.len(), self.explicit_component);
        if component_count != group_count || explicit_component >= group_count {
            return Err(ShareError::WrongSharing {
                shard,
                component_count,
                explicit_component,
                group_count,
            });
        }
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
    blobs: &[impl AsRef<[u8]>],
    witness_start: usize,
) -> Vec<Commitment> {
    let indexed = blobs.iter().map(AsRef::as_ref).enumerate();
    indexed
        .map(|(component, blob)| compute_commitment(context, shard, component, blob, witness_start))
        .collect()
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

pub(crate) fn compute_sample_seed(commitments: &[Commitment]) -> [u8; 32] {
    blake3::derive_key("sodalis density sample v2", commitments.as_flattened())
}
