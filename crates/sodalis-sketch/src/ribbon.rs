//! XOR retrieval tables: standard ribbon (Dillinger and Walzer, 2021) of a fixed size.
//!
//! A key's value is the XOR of the slots that its equation selects. Reading is linear in the table,
//! so it works on additive shares. A key that was not inserted reads as an arbitrary value.

use std::ops::{BitAnd, BitXorAssign, Not, Shl};

use bytemuck::Pod;

use crate::hash::{mix_bits, reduce_range};

/// The number of consecutive slots that an equation spans.
pub(crate) const RIBBON_WIDTH: usize = 128;

/// Selects slot `start + i` for every set bit `i` of `coefficients`. Bit 0 is always set,
/// and so is an odd number of bits, which makes every key read as 1 from a table of ones.
#[derive(Clone, Copy)]
pub(crate) struct Equation {
    pub start: usize,
    coefficients: u128,
}

impl Equation {
    /// `key` must be a uniform hash.
    #[inline]
    pub fn new(key: u64, slot_count: usize) -> Self {
        let bits = u128::from(mix_bits(!key)) << 64 | u128::from(mix_bits(key) | 1);
        Self {
            start: reduce_range(key, slot_count - RIBBON_WIDTH + 1),
            coefficients: bits ^ u128::from(!get_parity(bits)) << 1,
        }
    }

    /// Returns this equation for a table of one-bit slots.
    #[inline(always)]
    pub fn align_to_words(self) -> BitEquation {
        let shift = self.start % 64;
        let (low_bits, high_bits) = (self.coefficients << shift, self.coefficients >> 64 << shift);
        let masks = [low_bits as u64, (low_bits >> 64) as u64, (high_bits >> 64) as u64];
        BitEquation { first_word: self.start / 64, masks }
    }

    /// Reads from a table of slots of 32 bytes.
    #[inline(always)]
    pub fn read_wide_value(self, table: &[u8]) -> [u8; 32] {
        let mut sum = [0; 32];
        visit_selected(
            &table.as_chunks::<32>().0[self.start..],
            self.coefficients,
            #[inline(always)]
            |slot| sum.iter_mut().zip(slot).for_each(|(sum, byte)| *sum ^= byte),
        );
        sum
    }
}

/// An unsigned integer that is one slot of a table.
pub(crate) trait Slot:
    Pod
    + Eq
    + From<u8>
    + BitAnd<Output = Self>
    + BitXorAssign
    + Not<Output = Self>
    + Shl<usize, Output = Self>
{
}

impl Slot for u8 {}
impl Slot for u16 {}
impl Slot for u64 {}

/// For each slot of a window, the bit of its coefficient within a word of type `T`.
pub(crate) struct SlotSelector<T>([T; RIBBON_WIDTH]);

impl<T: Slot> SlotSelector<T> {
    #[inline(always)]
    pub fn new() -> Self {
        Self(std::array::from_fn(|slot| T::from(1) << (slot % (8 * size_of::<T>()))))
    }

    /// Reads `equation` from two tables. Flat loops over contiguous arrays compile to vector code;
    /// nested loops or a table of masks compile to gathers or to scalar code.
    #[inline(always)]
    pub fn read_values(&self, equation: Equation, tables: [&[u8]; 2]) -> [T; 2] {
        let (size, zero) = (size_of::<T>(), T::zeroed());
        let mut words = [zero; RIBBON_WIDTH];
        let coefficients = equation.coefficients.to_le_bytes();
        for (words, bytes) in words.chunks_exact_mut(8 * size).zip(coefficients.chunks_exact(size))
        {
            words.fill(bytemuck::pod_read_unaligned(bytes));
        }
        for (word, &bit) in words.iter_mut().zip(&self.0) {
            *word = if *word & bit == bit { !zero } else { zero };
        }
        // Otherwise the loads become conditional, which AVX2 cannot vectorize for narrow slots.
        let masks = std::hint::black_box(&words);
        let windows = tables.map(|table| &table[equation.start * size..][..RIBBON_WIDTH * size]);
        let mut sums = [zero; 2];
        for slot in 0..RIBBON_WIDTH {
            for (sum, window) in sums.iter_mut().zip(windows) {
                let value: T = bytemuck::pod_read_unaligned(&window[slot * size..][..size]);
                *sum ^= value & masks[slot];
            }
        }
        sums
    }
}

/// Returns the value that shows a row to be stored. It is not linear in the equation of `key`, so a
/// table matches for about as many chosen keys as it has slots, and for 1 in 256 of all others.
pub(crate) fn get_fingerprint(key: u64) -> u8 {
    key as u8
}

/// Selects bits of three consecutive words.
#[derive(Clone, Copy, Default)]
pub(crate) struct BitEquation {
    first_word: usize,
    masks: [u64; 3],
}

impl BitEquation {
    /// `table` has `slot_count / 64 + 1` words.
    #[inline(always)]
    pub fn read_bit(&self, table: &[u64]) -> bool {
        let (window, [first, second, third]) = (&table[self.first_word..][..3], self.masks);
        (window[0] & first ^ window[1] & second ^ window[2] & third).count_ones() % 2 == 1
    }
}

#[inline]
fn get_parity(bits: u128) -> bool {
    (bits as u64 ^ (bits >> 64) as u64).count_ones() % 2 == 1
}

/// Calls `visit` with each element of `window` that `coefficients` selects.
#[inline(always)]
fn visit_selected<T>(window: &[T], coefficients: u128, mut visit: impl FnMut(&T)) {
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

        let table: Vec<_> = solver.solve_words().iter().map(|&slot| slot as u64).collect();
        let tables = [bytemuck::cast_slice(&table); 2];
        let read_values =
            |key| SlotSelector::<u64>::new().read_values(Equation::new(key, 256), tables);
        assert!(keys.iter().all(|&key| read_values(key) == [key; 2]));
    }

    #[test]
    fn keys_inserted_first_with_zero_never_read_as_one() {
        let keys = list_keys(2, 600);
        let (zero_keys, one_keys) = keys.split_at(230);
        let mut solver = Solver::new(256);
        zero_keys.iter().for_each(|&key| _ = solver.insert_equation(key, false));
        let inserted: Vec<_> =
            one_keys.iter().filter(|&&key| solver.insert_equation(key, true)).collect();
        let mut table = [0; 5];
        solver.solve_bits(bytemuck::cast_slice_mut(&mut table[..4]));
        let read_bit = |key| Equation::new(key, 256).align_to_words().read_bit(&table);
        assert!(zero_keys.iter().all(|&key| !read_bit(key)));
        assert!(!inserted.is_empty());
        assert!(inserted.iter().all(|&&key| read_bit(key)));
    }
}
