//! XOR retrieval tables: standard ribbon (Dillinger and Walzer, 2021) of a fixed size.
//!
//! A key's value is the XOR of the slots that its equation selects. Reading is linear in the table,
//! so it works on additive shares. A key that was not inserted reads as an arbitrary value.

use crate::hash::mix_bits;

/// The number of consecutive slots that an equation spans.
pub(crate) const RIBBON_WIDTH: usize = 128;

/// Selects slot `start + i` for every set bit `i` of `coefficients`. Bit 0 is always set,
/// and so is an odd number of bits, which makes every key read as 1 from a table of ones.
#[derive(Clone, Copy)]
pub(crate) struct Equation {
    pub start: usize,
    pub coefficients: u128,
}

impl Equation {
    /// `key` must be a uniform hash.
    #[inline(always)]
    pub fn new(key: u64, slot_count: usize) -> Self {
        let [start, low, high] = Self::derive_words(key, slot_count);
        Self { start: start as usize, coefficients: u128::from(high) << 64 | u128::from(low) }
    }

    /// Returns the start, and the low and high half of the coefficients. A loop over keys can be
    /// vectorized, since no operation is wider than 64 bits. `slot_count` must be below 2^32.
    #[inline(always)]
    pub fn derive_words(key: u64, slot_count: usize) -> [u64; 3] {
        let start_count = u64::from((slot_count - RIBBON_WIDTH + 1) as u32);
        let start = ((key >> 32) * start_count + (((key & 0xffff_ffff) * start_count) >> 32)) >> 32;
        let (low, high) = (mix_bits(key) | 1, mix_bits(!key));
        [start, low ^ u64::from(!(low ^ high).count_ones() & 1) << 1, high]
    }
}

/// Returns the value that shows a row to be stored. It is not linear in the equation of `key`, so a
/// table matches for about as many chosen keys as it has slots, and for 1 in 256 of all others.
pub(crate) fn get_fingerprint(key: u64) -> u8 {
    key as u8
}

/// Calls `visit` with each element of `window` that `coefficients` selects.
#[inline(always)]
pub(crate) fn visit_selected<T>(window: &[T], coefficients: u128, mut visit: impl FnMut(&T)) {
    let (halves, _) = window[..RIBBON_WIDTH].as_chunks::<64>();
    for (half, mut bits) in halves.iter().zip([coefficients as u64, (coefficients >> 64) as u64]) {
        while bits != 0 {
            visit(&half[bits.trailing_zeros() as usize]);
            bits &= bits - 1;
        }
    }
}
