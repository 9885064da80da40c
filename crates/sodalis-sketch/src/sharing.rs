//! Replicated additive sharing over GF(2).
//!
//! Each shard is `x0 ^ x1 ^ x2`, and group `i` holds components `i` and `i + 1`. Two components
//! are AES-128-CTR seeds, and one is explicit. A component's blob is a format byte, a salt, and
//! either the seed or the shard's bytes and density witness. The salt is known only to the
//! component's two holders; without it, the holder of both seeds could test a guessed shard against
//! the explicit component's commitment.

use std::fmt;

use bytes::Bytes;

use crate::descriptor::{compute_commitments, compute_sample_seed, compute_witness_commitment};
use crate::keystream::{Keystream, SEED_SIZE};
use crate::sketch::{fill_random, generate_table_seed};
use crate::{Layout, SecretBuffer, Shard, ShardDescriptor, ShardReader, Sketch};

pub const COMPONENT_COUNT: usize = 3;

const SEED_FORMAT: u8 = 3;
const EXPLICIT_FORMAT: u8 = 4;
const SALT_SIZE: usize = 32;
pub(crate) const HEADER_SIZE: usize = 1 + SALT_SIZE;

/// All three components of one shard, which together disclose it.
#[derive(Clone)]
pub struct SplitShard {
    pub descriptor: ShardDescriptor,
    /// Indexed by component. A blob's memory is zeroized when its last reference is dropped.
    pub blobs: [Bytes; COMPONENT_COUNT],
}

impl SplitShard {
    /// Returns the blobs of components `group_index` and `group_index + 1`.
    pub fn select_shares(&self, group_index: usize) -> [Bytes; 2] {
        [group_index, (group_index + 1) % COMPONENT_COUNT].map(|index| self.blobs[index].clone())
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
    #[error("component {component} of shard {shard} has {actual} bytes, expected {expected}")]
    WrongSize { shard: usize, component: usize, expected: usize, actual: usize },
    #[error("component {component} of shard {shard} does not match its commitment")]
    WrongCommitment { shard: usize, component: usize },
    #[error("a blob of {size} bytes is not a component of shard {shard} in a known format")]
    UnknownFormat { shard: usize, size: usize },
}

/// Splits `shard` with fresh seeds and salts from the operating system. `context` is a hash of the
/// consortium, epoch and member. The time does not depend on the votes.
pub fn split_shard(shard: &Shard, explicit_component: usize, context: &[u8; 32]) -> SplitShard {
    assert!(explicit_component < COMPONENT_COUNT, "explicit_component is {explicit_component}");
    let witness_start = HEADER_SIZE + shard.bytes.len();
    let blob_size = witness_start + shard.density_check.get_witness_size();
    let mut explicit_blob = create_blob(EXPLICIT_FORMAT, HEADER_SIZE, blob_size);
    explicit_blob[HEADER_SIZE..witness_start].copy_from_slice(&shard.bytes);
    let [first_seed_blob, second_seed_blob] = [HEADER_SIZE + SEED_SIZE; 2].map(|size| {
        let seed_blob = create_blob(SEED_FORMAT, size, size);
        create_keystream(&seed_blob).xor_into(&mut explicit_blob[HEADER_SIZE..]);
        seed_blob
    });
    let mut blobs = [explicit_blob, first_seed_blob, second_seed_blob];
    blobs.rotate_right(explicit_component);

    let blob_slices = blobs.each_ref().map(|blob| &blob[..]);
    let commitments = compute_commitments(context, shard.index, blob_slices, witness_start);
    let witness =
        shard.density_check.compute_witness(&compute_sample_seed(&commitments), &shard.bytes);
    let explicit_blob = &mut blobs[explicit_component];
    let masks = explicit_blob[witness_start..].iter_mut();
    masks.zip(witness.iter()).for_each(|(mask, byte)| *mask ^= byte);
    let witness_commitment = compute_witness_commitment(explicit_blob, witness_start);
    let table_seed = shard.table_seed;
    SplitShard {
        descriptor: ShardDescriptor { table_seed, commitments, witness_commitment },
        blobs: blobs.map(Bytes::from_owner),
    }
}

/// Applies [`split_shard`] to every shard.
pub fn split_sketch(
    sketch: &Sketch,
    explicit_component: usize,
    context: &[u8; 32],
) -> Vec<SplitShard> {
    sketch.shards.iter().map(|shard| split_shard(shard, explicit_component, context)).collect()
}

/// Returns shares to send in the slot of a shard that is not ready. Each group's two components are
/// pseudorandom and pass every check, like those of a real shard. They must never be in a header.
pub fn create_filler_shard(
    layout: &Layout,
    shard: usize,
    explicit_component: usize,
    context: &[u8; 32],
) -> SplitShard {
    split_shard(&Shard::new(layout, shard, generate_table_seed()), explicit_component, context)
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
