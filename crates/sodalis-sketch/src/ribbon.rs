//! XOR retrieval tables: standard ribbon (Dillinger and Walzer, 2021) of a fixed size.
//!
//! A key's value is the XOR of the slots that its equation selects. Reading is linear in the table,
//! so it works on additive shares. A key that was not inserted reads as an arbitrary value.

use std::ops::BitXorAssign;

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
    /// Writes a table of one-bit slots.
    pub fn solve_bits(self, table: &mut [u8]) {
        let mut window = 0;
        let equations = self.pivots.as_chunks::<8>().0.iter().zip(self.values.as_chunks::<8>().0);
        for (byte, (pivots, values)) in table.iter_mut().zip(equations).rev() {
            for (&pivot, &value) in pivots.iter().zip(values).rev() {
                window <<= 1;
                window |= u128::from(get_parity(window & pivot) ^ value);
            }
            *byte = window as u8;
        }
    }
}

impl Solver<u128> {
    /// Returns the slots.
    pub fn solve_words(self) -> Vec<u128> {
        let mut slots = self.values;
        slots.resize(self.pivots.len() + RIBBON_WIDTH, 0);
        for (index, &pivot) in self.pivots.iter().enumerate().rev() {
            let mut solution = 0;
            visit_selected(&slots[index..], pivot, |slot| solution ^= slot);
            slots[index] = solution;
        }
        slots.truncate(self.pivots.len());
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
        let mut solver = Solver::new(256);
        zero_keys.iter().for_each(|&key| _ = solver.insert_equation(key, false));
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
