//! Replicated additive sharing over GF(2).
//!
//! A shard is the XOR of `n` components, where `n` is the number of groups. Group `i` holds all
//! components except `i - 1` (modulo `n`). One component is explicit, and the others are
//! AES-128-CTR seeds. A component's blob is a format byte, a salt, and either the seed or the
//! shard's bytes and density witness. Only the component's holders know the salt. Without it, the
//! group that holds every seed could test a guessed shard against the explicit component's
//! commitment.

use std::fmt;

use bytes::Bytes;

use crate::descriptor::{compute_commitments, compute_sample_seed, compute_witness_commitment};
use crate::keystream::{Keystream, SEED_SIZE, xor_bytes};
use crate::sketch::{fill_random, generate_table_seed};
use crate::{Layout, SecretBuffer, Shard, ShardDescriptor, ShardReader, Sketch};

const SEED_FORMAT: u8 = 3;
const EXPLICIT_FORMAT: u8 = 4;
const SALT_SIZE: usize = 32;
pub(crate) const HEADER_SIZE: usize = 1 + SALT_SIZE;

/// The public parameters with which a shard is split.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Sharing {
    component_count: usize,
    explicit_component: usize,
}

impl Sharing {
    /// `component_count` is the number of groups.
    ///
    /// # Panics
    ///
    /// If `component_count` is below 3, or `explicit_component` is not below `component_count`.
    pub fn new(component_count: usize, explicit_component: usize) -> Self {
        assert!(
            component_count >= 3 && explicit_component < component_count,
            "component_count is {component_count} and explicit_component is {explicit_component}"
        );
        Self { component_count, explicit_component }
    }
}

/// Returns the only component that the group with `group_index` does not hold.
pub fn get_missing_component(group_count: usize, group_index: usize) -> usize {
    (group_index + group_count - 1) % group_count
}

/// Returns the components of the group with `group_index`, in the order of its blobs.
pub fn list_held_components(
    group_count: usize,
    group_index: usize,
) -> impl ExactSizeIterator<Item = usize> + Clone {
    (0..group_count - 1).map(move |offset| (group_index + offset) % group_count)
}

/// All components of one shard, which together disclose it.
#[derive(Clone)]
pub struct SplitShard {
    pub descriptor: ShardDescriptor,
    /// Indexed by component. A blob's memory is zeroized when its last reference is dropped.
    pub blobs: Vec<Bytes>,
}

impl SplitShard {
    /// Returns the blobs of [`list_held_components`] for the group with `group_index`.
    pub fn select_shares(&self, group_index: usize) -> Vec<Bytes> {
        let components = list_held_components(self.blobs.len(), group_index);
        components.map(|component| self.blobs[component].clone()).collect()
    }
}

impl fmt::Debug for SplitShard {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("SplitShard(<redacted>)")
    }
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ShareError {
    #[error("shard {shard} does not exist in a layout of {shard_count} shards")]
    UnknownShard { shard: usize, shard_count: usize },
    #[error(
        "the descriptor of shard {shard} has {component_count} components and the explicit \
         component {explicit_component}, but there are {group_count} groups"
    )]
    WrongSharing {
        shard: usize,
        component_count: usize,
        explicit_component: usize,
        group_count: usize,
    },
    #[error("received {actual} components of shard {shard}, expected {expected}")]
    WrongBlobCount { shard: usize, expected: usize, actual: usize },
    #[error("component {component} of shard {shard} has {actual} bytes, expected {expected}")]
    WrongSize { shard: usize, component: usize, expected: usize, actual: usize },
    #[error("component {component} of shard {shard} does not match its commitment")]
    WrongCommitment { shard: usize, component: usize },
    #[error("a blob of {size} bytes is not a component of shard {shard} in a known format")]
    UnknownFormat { shard: usize, size: usize },
}

/// Splits `shard` with fresh seeds and salts from the operating system. `context` is a hash of the
/// consortium, epoch and member. The time does not depend on the votes.
pub fn split_shard(shard: &Shard, sharing: Sharing, context: &[u8; 32]) -> SplitShard {
    let Sharing { component_count, explicit_component } = sharing;
    let witness_start = HEADER_SIZE + shard.bytes.len();
    let blob_size = witness_start + shard.density_check.get_witness_size();
    let mut explicit_blob = create_blob(EXPLICIT_FORMAT, HEADER_SIZE, blob_size);
    explicit_blob[HEADER_SIZE..witness_start].copy_from_slice(&shard.bytes);
    let create_seed_blob = |_| {
        let seed_blob = create_blob(SEED_FORMAT, HEADER_SIZE + SEED_SIZE, HEADER_SIZE + SEED_SIZE);
        create_keystream(&seed_blob).xor_into(0, &mut explicit_blob[HEADER_SIZE..]);
        seed_blob
    };
    let mut blobs = Vec::from_iter((1..component_count).map(create_seed_blob));
    blobs.insert(explicit_component, explicit_blob);

    let commitments = compute_commitments(context, shard.index, &blobs, witness_start);
    let witness =
        shard.density_check.compute_witness(&compute_sample_seed(&commitments), &shard.bytes);
    let explicit_blob = &mut blobs[explicit_component];
    xor_bytes(&mut explicit_blob[witness_start..], &witness);
    let witness_commitment = compute_witness_commitment(explicit_blob, witness_start);
    let table_seed = shard.table_seed;
    SplitShard {
        descriptor: ShardDescriptor {
            table_seed,
            explicit_component,
            commitments,
            witness_commitment,
        },
        blobs: blobs.into_iter().map(Bytes::from_owner).collect(),
    }
}

/// Applies [`split_shard`] to every shard.
pub fn split_sketch(sketch: &Sketch, sharing: Sharing, context: &[u8; 32]) -> Vec<SplitShard> {
    sketch.shards.iter().map(|shard| split_shard(shard, sharing, context)).collect()
}

/// Returns shares to send in the slot of a shard that is not ready. Each group's components are
/// pseudorandom and pass every check, like those of a real shard. They must never be in a header.
pub fn create_filler_shard(
    layout: &Layout,
    shard: usize,
    sharing: Sharing,
    context: &[u8; 32],
) -> SplitShard {
    split_shard(&Shard::new(layout, shard, generate_table_seed()), sharing, context)
}

/// Returns `size` bytes: `format`, random bytes up to `random_end`, and zeros.
fn create_blob(format: u8, random_end: usize, size: usize) -> SecretBuffer<u8> {
    let mut blob = SecretBuffer::new_zeroed(size);
    blob[0] = format;
    fill_random(&mut blob[1..random_end]);
    blob
}

fn create_keystream(seed_blob: &[u8]) -> Keystream {
    Keystream::new(&seed_blob[HEADER_SIZE..], &seed_blob[1..HEADER_SIZE])
}

/// Returns the size in bytes of a blob of `shard`.
pub fn get_component_size(layout: &Layout, shard: usize, is_explicit: bool) -> usize {
    let witness_size = layout.get_density_check(shard).get_witness_size();
    HEADER_SIZE + if is_explicit { layout.get_shard_size(shard) + witness_size } else { SEED_SIZE }
}

pub(crate) fn check_shard(layout: &Layout, shard: usize) -> Result<(), ShareError> {
    match layout.get_shard_count() {
        shard_count if shard < shard_count => Ok(()),
        shard_count => Err(ShareError::UnknownShard { shard, shard_count }),
    }
}

/// Returns a reader of the component that `blob` stands for.
pub fn open_component<'a>(
    layout: &Layout,
    shard: usize,
    blob: &'a [u8],
) -> Result<ShardReader<'a>, ShareError> {
    check_shard(layout, shard)?;
    let has_size = |is_explicit| blob.len() == get_component_size(layout, shard, is_explicit);
    match blob.first() {
        Some(&SEED_FORMAT) if has_size(false) => {
            Ok(ShardReader::from_keystream(create_keystream(blob)))
        }
        Some(&EXPLICIT_FORMAT) if has_size(true) => {
            Ok(ShardReader::from_bytes(&blob[HEADER_SIZE..]))
        }
        _ => Err(ShareError::UnknownFormat { shard, size: blob.len() }),
    }
}

/// Returns a reader of the XOR of the components that `blobs` stand for.
pub fn open_folded_component<'a>(
    layout: &Layout,
    shard: usize,
    blobs: &'a [Bytes],
) -> Result<ShardReader<'a>, ShareError> {
    let mut readers = blobs.iter().map(|blob| open_component(layout, shard, blob));
    let first = readers.next().unwrap_or(Err(ShareError::UnknownFormat { shard, size: 0 }))?;
    readers.try_fold(first, |sum, reader| Ok(sum.fold_component(reader?)))
}
