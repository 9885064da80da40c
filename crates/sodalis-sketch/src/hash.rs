//! The seeded integer hash that assigns prefixes to shards and table slots.

/// A keyed permutation of `u64`. It is not a pseudorandom function, so a use that must resist
/// chosen inputs draws its seeds after the inputs are fixed.
#[derive(Clone, Copy)]
pub(crate) struct Hasher([u64; 2]);

impl Hasher {
    /// Derives the seeds from `key`, `epoch` and `label`.
    pub fn new(key: &[u8; 32], epoch: u64, label: &str) -> Self {
        let mut hasher = blake3::Hasher::new_keyed(key);
        let digest = hasher.update(&epoch.to_le_bytes()).update(label.as_bytes()).finalize();
        Self::from_seed(&digest.as_bytes().as_chunks().0[0])
    }

    pub fn from_seed(seed: &[u8; 16]) -> Self {
        let (words, _) = seed.as_chunks();
        Self([u64::from_le_bytes(words[0]), u64::from_le_bytes(words[1])])
    }

    #[inline(always)]
    pub fn hash_value(self, value: u64) -> u64 {
        mix_bits(mix_bits(value ^ self.0[0]) ^ self.0[1])
    }
}

/// The SplitMix64 output function.
#[inline(always)]
pub(crate) fn mix_bits(value: u64) -> u64 {
    let value = (value ^ value >> 30).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    let value = (value ^ value >> 27).wrapping_mul(0x94d0_49bb_1331_11eb);
    value ^ value >> 31
}
