//! XOR retrieval tables: standard ribbon (Dillinger and Walzer, 2021) of a fixed size.
//!
//! A key's value is the XOR of the slots that its equation selects. Reading is linear in the table,
//! so it works on additive shares. A key that was not inserted reads as an arbitrary value.

use std::hint::select_unpredictable;
use std::ops::BitXorAssign;

use crate::hash::mix_bits;

/// The number of consecutive slots that an equation spans.
pub(crate) const RIBBON_WIDTH: usize = 128;

/// The new equations of one step of [`Solver::from_zero_keys`], which stay in the first cache level.
const BATCH_LENGTH: usize = 256;

/// Selects slot `start + i` for every set bit `i` of `coefficients`. Bit 0 is always set,
/// and so is an odd number of bits, which makes every key read as 1 from a table of ones.
#[derive(Clone, Copy)]
pub(crate) struct Equation {
    pub start: usize,
    pub coefficients: u128,
}

impl Equation {
    /// `key` must be a uniform hash.
    #[inline]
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

#[inline]
fn get_parity(bits: u128) -> bool {
    (bits as u64 ^ (bits >> 64) as u64).count_ones() % 2 == 1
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

/// A system of equations in row echelon form, with right-hand sides of type `V`.
pub(crate) struct Solver<V> {
    /// The coefficients of the equation that starts at each slot, or 0.
    pivots: Vec<u128>,
    values: Vec<V>,
}

impl<V: Copy + Default + BitXorAssign> Solver<V> {
    pub fn new(slot_count: usize) -> Self {
        Self { pivots: vec![0; slot_count], values: vec![V::default(); slot_count] }
    }

    /// Returns `false` and changes nothing if the equation of `key` depends on earlier ones. The
    /// outcome does not depend on the values.
    #[inline]
    pub fn insert_equation(&mut self, key: u64, mut value: V) -> bool {
        let Equation { mut start, mut coefficients } = Equation::new(key, self.pivots.len());
        while self.pivots[start] != 0 {
            coefficients ^= self.pivots[start];
            value ^= self.values[start];
            if coefficients == 0 {
                return false;
            }
            let shift = coefficients.trailing_zeros();
            coefficients >>= shift;
            start += shift as usize;
        }
        (self.pivots[start], self.values[start]) = (coefficients, value);
        true
    }
}

impl Solver<bool> {
    /// Returns the system in which each of `keys` has the value 0.
    ///
    /// The number of steps of an insertion is unpredictable. So a batch of equations takes one step
    /// each, without a branch, and those that found no free slot continue with the next batch.
    pub fn from_zero_keys(slot_count: usize, keys: &[u64]) -> Self {
        let mut solver = Self::new(slot_count);
        let (mut batches, mut pending) = (keys.chunks(BATCH_LENGTH), Vec::new());
        loop {
            let batch = batches.next().unwrap_or_default();
            pending.extend(batch.iter().map(|&key| Equation::new(key, slot_count)));
            if pending.is_empty() {
                return solver;
            }
            for Equation { start, coefficients } in &mut pending {
                let pivot = &mut solver.pivots[*start];
                // A pivot's bit 0 is set. A free slot takes the equation, which then cancels.
                *pivot = select_unpredictable(*pivot & 1 == 1, *pivot, *coefficients);
                *coefficients ^= *pivot;
            }
            let mut pending_count = 0;
            for index in 0..pending.len() {
                let Equation { start, coefficients } = pending[index];
                let shift = coefficients.trailing_zeros() % 128;
                pending[pending_count] =
                    Equation { start: start + shift as usize, coefficients: coefficients >> shift };
                pending_count += usize::from(coefficients != 0);
            }
            pending.truncate(pending_count);
        }
    }

    /// Writes a table of one-bit slots.
    pub fn solve_bits(self, table: &mut [u8]) {
        let mut window: u128 = 0;
        let equations = self.pivots.as_chunks::<8>().0.iter().zip(self.values.as_chunks::<8>().0);
        for (byte, (pivots, values)) in table.iter_mut().zip(equations).rev() {
            // Only the terms within the byte wait for the previous slot.
            let mut bits = 0;
            for offset in (0..8).rev() {
                let later_sum =
                    get_parity(window & pivots[offset] >> (8 - offset)) ^ values[offset];
                let terms = bits & (pivots[offset] as u8) << offset;
                bits |= ((terms.count_ones() as u8 ^ u8::from(later_sum)) & 1) << offset;
            }
            (*byte, window) = (bits, window << 8 | u128::from(bits));
        }
    }
}

impl Solver<u128> {
    /// Returns the slots. Each group of 4 solved slots has a table of its 16 sums, so an equation
    /// takes 33 reads, and no branch.
    pub fn solve_words(self) -> Vec<u128> {
        const GROUP_COUNT: usize = 64;
        let (mut slots, mut sums) = (self.values, [[0; 16]; GROUP_COUNT]);
        for (index, (slot, &pivot)) in slots.iter_mut().zip(&self.pivots).enumerate().rev() {
            let (group, offset) = (index / 4, index % 4);
            if pivot != 0 {
                let mut sum =
                    *slot ^ sums[group % GROUP_COUNT][((pivot as usize ^ 1) << offset) % 16];
                for (distance, byte) in (1..).step_by(2).zip((pivot >> (4 - offset)).to_le_bytes())
                {
                    sum ^= sums[(group + distance) % GROUP_COUNT][usize::from(byte % 16)]
                        ^ sums[(group + distance + 1) % GROUP_COUNT][usize::from(byte / 16)];
                }
                *slot = sum;
            }
            let group_sums = &mut sums[group % GROUP_COUNT];
            for later_slots in (0..16).step_by(2 << offset) {
                group_sums[later_slots | 1 << offset] = group_sums[later_slots] ^ *slot;
            }
        }
        slots
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn list_keys(seed: u64, key_count: u64) -> Vec<u64> {
        (0..key_count).map(|index| mix_bits(mix_bits(seed) ^ index)).collect()
    }

    #[test]
    fn default_row_table_holds_its_capacity() {
        for seed in 0..100 {
            let mut solver = Solver::new(4352);
            let is_complete =
                list_keys(seed, 4096).iter().all(|&key| solver.insert_equation(key, false));
            assert!(is_complete, "seed={seed}");
        }
    }

    #[test]
    fn overfull_table_returns_every_inserted_value() {
        let mut solver = Solver::new(256);
        let mut keys = list_keys(1, 400);
        keys.retain(|&key| solver.insert_equation(key, key.into()));
        assert!((240..=256).contains(&keys.len()), "inserted {}", keys.len());

        let table = solver.solve_words();
        for key in keys {
            let (Equation { start, coefficients }, mut value) = (Equation::new(key, 256), 0);
            visit_selected(&table[start..], coefficients, |slot| value ^= slot);
            assert_eq!(value, key.into());
        }
    }

    #[test]
    fn keys_inserted_first_with_zero_never_read_as_one() {
        let keys = list_keys(2, 600);
        let (zero_keys, one_keys) = keys.split_at(230);
        let mut solver = Solver::from_zero_keys(256, zero_keys);
        let inserted: Vec<_> =
            one_keys.iter().filter(|&&key| solver.insert_equation(key, true)).collect();
        let mut table = [0; 32];
        solver.solve_bits(&mut table);
        let slots = Vec::from_iter((0..256).map(|slot| table[slot / 8] >> (slot % 8) & 1 == 1));
        let read_bit = |key| {
            let (Equation { start, coefficients }, mut bit) = (Equation::new(key, 256), false);
            visit_selected(&slots[start..], coefficients, |slot| bit ^= slot);
            bit
        };
        assert!(zero_keys.iter().all(|&key| !read_bit(key)));
        assert!(!inserted.is_empty());
        assert!(inserted.iter().all(|&&key| read_bit(key)));
    }
}
