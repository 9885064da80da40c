//! Solves the equations of a ribbon table.
//!
//! The number of steps of an insertion is unpredictable. So a batch of equations takes one step each,
//! without a branch, and those that found no free slot continue with the next batch.

use std::hint::select_unpredictable;
use std::ops::BitXor;

use crate::ribbon::{Equation, RIBBON_WIDTH};
use crate::vectorized::{run_vectorized, visit_positions};

/// A batch stays in the first cache level.
const BATCH_LENGTH: usize = 256;
/// A position has an equation's slot in its low half, and its index among the inserted ones above.
const INDEX_SHIFT: u32 = 32;
/// In a step's position: the slot was free, and the equation took it.
const IS_LAST_STEP: u64 = 1 << 63;

/// A system of equations in row echelon form. Its right-hand sides are supplied at the end, because
/// whether an equation fits depends on the keys alone.
pub(super) struct Solver {
    /// The coefficients of the equation that starts at each slot, or 0.
    pivots: Vec<u128>,
    /// The position of each step of the inserted equations.
    steps: Vec<u64>,
    inserted_count: usize,
}

/// Equations that have no slot yet, by field.
struct Batch {
    positions: [u64; BATCH_LENGTH],
    low_halves: [u64; BATCH_LENGTH],
    high_halves: [u64; BATCH_LENGTH],
    count: usize,
    has_dependent_equation: bool,
}

impl Batch {
    /// Takes as many of `keys` as fit. The first has `first_index`.
    #[inline(always)]
    fn add_keys(&mut self, keys: &mut &[u64], first_index: usize, slot_count: usize) {
        let range = self.count..BATCH_LENGTH.min(self.count + keys.len());
        let new_keys = keys.split_off(..range.len()).expect("range is at most as long");
        self.count = range.end;
        let positions = &mut self.positions[range.clone()][..new_keys.len()];
        let low_halves = &mut self.low_halves[range.clone()][..new_keys.len()];
        let high_halves = &mut self.high_halves[range][..new_keys.len()];
        for index in 0..new_keys.len() {
            let [start, low, high] = Equation::derive_words(new_keys[index], slot_count);
            positions[index] = ((first_index + index) as u64) << INDEX_SHIFT | start;
            (low_halves[index], high_halves[index]) = (low, high);
        }
    }

    /// Stores each equation whose slot is free, and adds the slot's pivot to each other one.
    #[inline(always)]
    fn apply_pivots(&mut self, pivots: &mut [u128]) {
        for index in 0..self.count.min(BATCH_LENGTH) {
            let (position, low, high) =
                (self.positions[index], self.low_halves[index], self.high_halves[index]);
            let pivot = &mut pivots[position as u32 as usize];
            let (pivot_low, pivot_high) = (*pivot as u64, (*pivot >> 64) as u64);
            // A pivot's bit 0 is set, as is an equation's. So that bit is left only in a free slot.
            (self.low_halves[index], self.high_halves[index]) =
                (low ^ pivot_low, high ^ pivot_high);
            *pivot = select_unpredictable(pivot_low & 1 == 1, *pivot, join_halves(low, high));
        }
    }

    /// Returns the steps of [`Self::apply_pivots`].
    #[inline(always)]
    fn list_steps(&self) -> impl Iterator<Item = u64> {
        let equations = self.positions[..self.count].iter().zip(&self.low_halves);
        equations.map(|(position, low)| position | ((low & 1) * IS_LAST_STEP))
    }

    /// Removes the equations that took a slot. Within [`Self::apply_pivots`], each load would wait
    /// for the pivot that gives the previous store its address.
    #[inline(always)]
    fn remove_stored_equations(&mut self) {
        let (count, low_halves) = (std::mem::take(&mut self.count), self.low_halves);
        let mut pending_count = 0;
        let move_equation = |index: usize| {
            let (source, target) = (index % BATCH_LENGTH, pending_count % BATCH_LENGTH);
            self.positions[target] = self.positions[source];
            self.low_halves[target] = low_halves[source];
            self.high_halves[target] = self.high_halves[source];
            pending_count += 1;
        };
        visit_positions(&low_halves[..count], |low| low & 1 == 0, move_equation);
        self.count = pending_count;
    }

    /// Moves each equation to its first coefficient, and removes those that have none.
    #[inline(always)]
    fn shift_equations(&mut self) {
        let mut has_long_shift = false;
        for index in 0..self.count.min(BATCH_LENGTH) {
            let (low, high) = (self.low_halves[index], self.high_halves[index]);
            let shift = u64::from(low.trailing_zeros()) % 64;
            has_long_shift |= low == 0;
            self.positions[index] += shift;
            self.low_halves[index] = low >> shift | high << 1 << (63 - shift);
            self.high_halves[index] = high >> shift;
        }
        if has_long_shift {
            self.shift_high_halves();
        }
    }

    #[cold]
    fn shift_high_halves(&mut self) {
        for index in 0..std::mem::take(&mut self.count) {
            let coefficients = join_halves(self.low_halves[index], self.high_halves[index]);
            self.has_dependent_equation |= coefficients == 0;
            if let shift @ ..128 = coefficients.trailing_zeros() {
                self.positions[self.count] = self.positions[index] + u64::from(shift);
                self.low_halves[self.count] = (coefficients >> shift) as u64;
                self.high_halves[self.count] = (coefficients >> shift >> 64) as u64;
                self.count += 1;
            }
        }
    }
}

#[inline(always)]
fn join_halves(low: u64, high: u64) -> u128 {
    u128::from(high) << 64 | u128::from(low)
}

impl Solver {
    pub fn new(slot_count: usize) -> Self {
        Self { pivots: vec![0; slot_count], steps: Vec::new(), inserted_count: 0 }
    }

    /// Returns the system in which each of `keys` has the value 0. They do not count as inserted.
    pub fn from_zero_keys(slot_count: usize, keys: &[u64]) -> Self {
        let mut solver = Self::new(slot_count);
        solver.add_pivots::<false>(keys);
        solver
    }

    /// Returns whether all equations of `keys` were independent.
    fn add_pivots<const HAS_STEPS: bool>(&mut self, mut keys: &[u64]) -> bool {
        let Self { pivots, steps, inserted_count } = self;
        let end_index = *inserted_count + keys.len();
        run_vectorized(
            #[inline(always)]
            || {
                let [positions, low_halves, high_halves] = [[0; BATCH_LENGTH]; 3];
                let has_dependent_equation = false;
                let mut batch =
                    Batch { positions, low_halves, high_halves, count: 0, has_dependent_equation };
                while batch.count + keys.len() > 0 {
                    let first_index = end_index - keys.len();
                    batch.add_keys(&mut keys, first_index, pivots.len());
                    batch.apply_pivots(pivots);
                    if HAS_STEPS {
                        steps.extend(batch.list_steps());
                    }
                    batch.remove_stored_equations();
                    batch.shift_equations();
                }
                !batch.has_dependent_equation
            },
        )
    }

    /// Inserts the equations of `items` that fit, preferring the lowest ranks. Moves those items to
    /// the front, in the order of their insertion, and returns their number.
    pub fn insert_heaviest<T, R: Ord>(
        &mut self,
        items: &mut [T],
        get_key: impl Fn(&T) -> u64,
        get_rank: impl Fn(&T) -> R,
    ) -> usize {
        // Nearly always all fit, and then the solution does not depend on their order.
        if self.insert_equations(&Vec::from_iter(items.iter().map(&get_key))) {
            return items.len();
        }
        items.sort_by_key(get_rank);
        let mut count = 0;
        for index in 0..items.len() {
            if self.insert_equations(&[get_key(&items[index])]) {
                items.swap(count, index);
                count += 1;
            }
        }
        count
    }

    /// Inserts the equations of all `keys`, or returns `false` and changes nothing.
    pub fn insert_equations(&mut self, keys: &[u64]) -> bool {
        let old_step_count = self.steps.len();
        let is_independent = self.add_pivots::<true>(keys);
        if is_independent {
            self.inserted_count += keys.len();
        } else {
            let steps = self.steps.drain(old_step_count..).filter(|step| step & IS_LAST_STEP != 0);
            steps.for_each(|step| self.pivots[step as u32 as usize] = 0);
        }
        is_independent
    }

    /// Returns the right-hand side of each pivot, given the `values` of the inserted equations.
    fn reduce_values<V: Copy + Default + BitXor<Output = V>>(&self, mut values: Vec<V>) -> Vec<V> {
        let mut slots = vec![V::default(); self.pivots.len()];
        for &step in &self.steps {
            let value = &mut values[((step & !IS_LAST_STEP) >> INDEX_SHIFT) as usize];
            let slot = &mut slots[step as u32 as usize];
            (*value, *slot) =
                (*value ^ *slot, select_unpredictable(step & IS_LAST_STEP != 0, *value, *slot));
        }
        slots
    }

    /// Writes a table of one-bit slots, in which each inserted equation has the value 1.
    pub fn solve_bits(&self, table: &mut [u8]) {
        let values = self.reduce_values(vec![1u8; self.inserted_count]);
        let (pivots, values) = (self.pivots.as_chunks::<8>().0, values.as_chunks::<8>().0);
        run_vectorized(
            #[inline(always)]
            || {
                let (mut low, mut high) = (0u64, 0u64);
                for (byte, (pivots, values)) in
                    table.iter_mut().zip(pivots.iter().zip(values)).rev()
                {
                    for offset in (0..8).rev() {
                        let (pivot, value) = (pivots[offset], u64::from(values[offset]));
                        (low, high) = (low << 1, high << 1 | low >> 63);
                        let terms = (low & pivot as u64) ^ (high & (pivot >> 64) as u64 ^ value);
                        low |= u64::from(terms.count_ones() & 1);
                    }
                    *byte = low as u8;
                }
            },
        );
    }

    /// Returns the slots in which the inserted equations have `values`. Each group of 4 solved slots
    /// has a table of its 16 sums, so an equation takes 33 reads, and no branch.
    pub fn solve_words<V: Copy + Default + BitXor<Output = V>>(&self, values: Vec<V>) -> Vec<V> {
        const GROUP_COUNT: usize = RIBBON_WIDTH / 4;
        let mut slots = self.reduce_values(values);
        // Group `g` is at `g % GROUP_COUNT` and again `GROUP_COUNT` later, so that none wraps around.
        let mut sums = [[V::default(); 16]; 2 * GROUP_COUNT];
        let groups = slots.as_chunks_mut::<4>().0.iter_mut().zip(self.pivots.as_chunks::<4>().0);
        for (group, (slots, pivots)) in groups.enumerate().rev() {
            let later_sums = &sums[(group + 1) % GROUP_COUNT..][..GROUP_COUNT];
            let mut own_sums = [V::default(); 16];
            for offset in (0..4).rev() {
                let (slot, pivot) = (&mut slots[offset], pivots[offset]);
                if pivot != 0 {
                    let terms = pivot >> (4 - offset);
                    let mut sum = *slot ^ own_sums[((pivot as usize ^ 1) << offset) % 16];
                    for (distance, sums) in later_sums.iter().enumerate().rev() {
                        sum = sum ^ sums[(terms >> (4 * distance)) as usize % 16];
                    }
                    *slot = sum;
                }
                for later_slots in (0..8 >> offset).map(|index| index << (offset + 1)) {
                    own_sums[later_slots | 1 << offset] = own_sums[later_slots] ^ *slot;
                }
            }
            sums[group % GROUP_COUNT] = own_sums;
            sums[group % GROUP_COUNT + GROUP_COUNT] = own_sums;
        }
        slots
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::hash::mix_bits;
    use crate::ribbon::visit_selected;

    fn list_keys(seed: u64, key_count: u64) -> Vec<u64> {
        (0..key_count).map(|index| mix_bits(mix_bits(seed) ^ index)).collect()
    }

    #[test]
    fn default_row_table_holds_its_capacity() {
        for seed in 0..100 {
            let mut solver = Solver::new(4352);
            assert!(solver.insert_equations(&list_keys(seed, 4096)), "seed={seed}");
        }
    }

    #[test]
    fn overfull_table_returns_every_inserted_value() {
        let mut solver = Solver::new(256);
        let mut keys = list_keys(1, 400);
        assert!(!solver.insert_equations(&keys));
        keys.retain(|&key| solver.insert_equations(&[key]));
        assert!((240..=256).contains(&keys.len()), "inserted {}", keys.len());

        let table = solver.solve_words(keys.clone());
        for key in keys {
            let (Equation { start, coefficients }, mut value) = (Equation::new(key, 256), 0);
            visit_selected(&table[start..], coefficients, |slot| value ^= slot);
            assert_eq!(value, key);
        }
    }

    #[test]
    fn batches_span_the_same_space_as_single_insertions() {
        for key_count in [0, 1, 230, 300, 900] {
            let (keys, mut expected) = (list_keys(3, key_count), Solver::new(256));
            keys.iter().for_each(|&key| _ = expected.insert_equations(&[key]));
            let mut solver = Solver::from_zero_keys(256, &keys);
            let list_free_slots = |it: &Solver| Vec::from_iter(it.pivots.iter().map(|&it| it == 0));
            assert_eq!(list_free_slots(&solver), list_free_slots(&expected));
            assert!(
                keys.iter().all(|&key| !solver.insert_equations(&[key])),
                "key_count={key_count}"
            );
        }
    }

    #[test]
    fn keys_inserted_first_with_zero_never_read_as_one() {
        let keys = list_keys(2, 600);
        let (zero_keys, one_keys) = keys.split_at(230);
        let mut solver = Solver::from_zero_keys(256, zero_keys);
        let inserted: Vec<_> =
            one_keys.iter().filter(|&&key| solver.insert_equations(&[key])).collect();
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
