//! One member's votes, as bytes.

use std::fmt;

use crate::{DensityCheck, Layout, SecretBuffer};

/// Selects the slots of every prefix in one shard's tables. It is public, and drawn after the
/// epoch's traffic, so that no sender can choose prefixes whose equations depend on another's.
pub type TableSeed = [u8; 16];

pub(crate) fn generate_table_seed() -> TableSeed {
    let mut seed = TableSeed::default();
    fill_random(&mut seed);
    seed
}

pub(crate) fn fill_random(bytes: &mut [u8]) {
    aws_lc_rs::rand::fill(bytes).expect("the system random number generator failed");
}

/// One shard of one member's votes. Every byte string of the right size is a shard.
pub struct Shard {
    pub(crate) index: usize,
    pub(crate) density_check: DensityCheck,
    pub table_seed: TableSeed,
    pub(crate) bytes: SecretBuffer<u8>,
}

impl Shard {
    /// Returns a shard without votes.
    pub(crate) fn new(layout: &Layout, index: usize, table_seed: TableSeed) -> Self {
        let bytes = SecretBuffer::new_zeroed(layout.get_shard_size(index));
        Self { index, density_check: layout.get_density_check(index), table_seed, bytes }
    }

    /// Returns what the shard's components add up to: its bytes, then its density witness.
    pub fn append_witness(&self, sample_seed: &[u8; 32]) -> SecretBuffer<u8> {
        let witness = self.density_check.compute_witness(sample_seed, &self.bytes);
        let mut bytes = SecretBuffer::new_zeroed(self.bytes.len() + witness.len());
        bytes[..self.bytes.len()].copy_from_slice(&self.bytes);
        bytes[self.bytes.len()..].copy_from_slice(&witness);
        bytes
    }
}

impl fmt::Debug for Shard {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "Shard({}, <redacted>)", self.index)
    }
}

/// One member's votes for one epoch.
#[derive(Debug)]
pub struct Sketch {
    pub shards: Vec<Shard>,
}

impl Sketch {
    /// Returns a sketch without votes.
    pub fn new(layout: &Layout) -> Self {
        let create_shard = |shard| Shard::new(layout, shard, generate_table_seed());
        Self { shards: (0..layout.get_shard_count()).map(create_shard).collect() }
    }

    pub fn get_shard(&self, shard: usize) -> &[u8] {
        &self.shards[shard].bytes
    }

    pub fn get_shard_mut(&mut self, shard: usize) -> &mut [u8] {
        &mut self.shards[shard].bytes
    }
}
