//! Reads the rows of public prefixes from a member's tables. Every read is linear over GF(2).

#[cfg(target_arch = "x86_64")]
mod avx2;
#[cfg(target_arch = "x86_64")]
mod avx512;
mod portable;
#[cfg(target_arch = "x86_64")]
mod sliced;

use std::sync::Arc;

use crate::hash::Hasher;
use crate::layout::{FamilyLayout, Plane, RowField};
use crate::ribbon::{Equation, RIBBON_WIDTH, get_fingerprint};
use crate::{Level, Prefix, SecretBuffer, ShardReader, TableSeed};

/// A multiple of 64. A batch reads one component's table after the other, so each stays in the cache.
const BATCH_LENGTH: usize = 512;

/// The results of [`Equation::derive_words`] for up to [`BATCH_LENGTH`] keys.
#[derive(Default)]
struct Equations {
    starts: Vec<u64>,
    low_halves: Vec<u64>,
    high_halves: Vec<u64>,
}

impl Equations {
    #[inline(always)]
    fn derive_batch(&mut self, hasher: Hasher, hashes: &[u64], slot_count: usize) {
        let Self { starts, low_halves, high_halves } = self;
        for words in [&mut *starts, low_halves, high_halves] {
            words.resize(hashes.len(), 0);
        }
        for (((&hash, start), low), high) in
            hashes.iter().zip(starts).zip(low_halves).zip(high_halves)
        {
            [*start, *low, *high] = Equation::derive_words(hasher.hash_value(hash), slot_count);
        }
    }

    #[inline(always)]
    fn get_equation(&self, index: usize) -> Equation {
        let coefficients =
            u128::from(self.high_halves[index]) << 64 | u128::from(self.low_halves[index]);
        Equation { start: self.starts[index] as usize, coefficients }
    }
}

/// A look-up of one field of some prefixes of one level, in one member's shard after another.
pub struct Lookup {
    field: RowField,
    plane: Plane,
    /// If set, only the eight bits of each attribute word from this one on are read.
    first_bit: Option<usize>,
    /// See [`FamilyLayout::hash_prefix`].
    hashes: Arc<[u64]>,
    equations: Equations,
    /// The expansion of each component's plane.
    buffers: Vec<SecretBuffer<u64>>,
}

impl Lookup {
    /// `indices` are the values of [`Prefix::index`].
    pub fn new(layout: &FamilyLayout, level: Level, indices: &[u64], field: RowField) -> Self {
        let hashes = indices.iter().map(|&index| layout.hash_prefix(Prefix { level, index }));
        Self::from_hashes(field, layout.get_plane(level, field), hashes.collect())
    }

    /// Returns a look-up of every word of the root, or `None` if that is not compact. The hash of a
    /// word is its index.
    pub fn from_compact_root(layout: &FamilyLayout) -> Option<Self> {
        let (plane, indices) = (layout.root_words?, 0..layout.count_root_words() as u64);
        Some(Self::from_hashes(RowField::RootWord, plane, indices.collect()))
    }

    fn from_hashes(field: RowField, plane: Plane, hashes: Arc<[u64]>) -> Self {
        let (first_bit, equations, buffers) = Default::default();
        Self { field, plane, first_bit, hashes, equations, buffers }
    }

    /// Reads only the eight bits from `first_bit` on of [`RowField::Attributes`], in a fifth of the time.
    #[must_use]
    pub fn select_byte(self, first_bit: usize) -> Self {
        assert!(self.field == RowField::Attributes && first_bit <= 56, "first_bit is {first_bit}");
        Self { first_bit: Some(first_bit), ..self }
    }

    fn count_value_bits(&self) -> usize {
        if self.first_bit.is_some() || self.field == RowField::Roles {
            8
        } else {
            self.plane.slot_bits
        }
    }

    /// Returns the same look-up with buffers of its own, for another thread.
    pub fn copy_for_thread(&self) -> Self {
        let hashes = self.hashes.clone();
        Self { hashes, equations: Equations::default(), buffers: Vec::new(), ..*self }
    }

    /// Returns the number of bits that [`Self::read_member`] writes to each output.
    pub fn count_bits(&self) -> usize {
        self.hashes.len() * self.count_value_bits()
    }

    /// Writes the field of the prefixes, in order, to an output for each of `components`. The value
    /// of a prefix that was not stored is arbitrary.
    ///
    /// It is inlined, so that it uses the vector instructions that the caller enables.
    #[inline(always)]
    pub fn read_member(
        &mut self,
        table_seed: &TableSeed,
        components: &[ShardReader],
        outputs: &mut [&mut [u64]],
    ) {
        let (hasher, slot_count, slot_bits) =
            (Hasher::from_seed(table_seed), self.plane.slot_count, self.count_value_bits());
        let (range, hashes) = (self.plane.get_range(), &self.hashes);
        let word_count = range.len().max(slot_count * slot_bits / 8) / 8 + 1;
        self.buffers.resize_with(components.len(), || SecretBuffer::new_zeroed(word_count));
        let mut tables: Vec<&[u8]> = Vec::new();
        for (component, buffer) in components.iter().zip(&mut self.buffers) {
            if let Some(first_bit) = self.first_bit {
                let slots = &mut buffer[..slot_count];
                component.read_bytes(range.start, bytemuck::cast_slice_mut(slots));
                narrow_slots(slots, first_bit);
                tables.push(bytemuck::cast_slice(buffer));
            } else if self.field == RowField::Roles {
                let slots = &mut bytemuck::cast_slice_mut(buffer)[..slot_count];
                component.read_bytes(range.start, &mut slots[..range.len()]);
                unpack_nibbles(slots);
                tables.push(slots);
            } else if slot_bits == 1 {
                let scratch = bytemuck::cast_slice_mut(buffer);
                component.read_bytes(range.start, &mut scratch[..range.len()]);
                tables.push(scratch);
            } else {
                let scratch = bytemuck::cast_slice_mut(buffer);
                let locate_window = |&hash| {
                    Equation::new(hasher.hash_value(hash), slot_count).start * slot_bits / 8
                };
                let (offsets, size) =
                    (hashes.iter().map(locate_window), RIBBON_WIDTH * slot_bits / 8);
                tables.push(component.view_windows(range.clone(), offsets, size, scratch));
            }
        }
        // With fewer keys, transposing the tables takes longer than it saves.
        #[cfg(target_arch = "x86_64")]
        let sliced = (2 * hashes.len() >= slot_count)
            .then(|| sliced::SlicedTables::from_tables(slot_bits, &tables))
            .flatten();
        for (batch_index, hashes) in hashes.chunks(BATCH_LENGTH).enumerate() {
            self.equations.derive_batch(hasher, hashes, slot_count);
            let first_word = batch_index * BATCH_LENGTH * slot_bits / 64;
            #[cfg(target_arch = "x86_64")]
            if let Some(sliced) = &sliced {
                sliced.read_slots(&self.equations, outputs, first_word);
                continue;
            }
            for (table, output) in tables.iter().zip(&mut *outputs) {
                read_slots(slot_bits, &self.equations, table, &mut output[first_word..]);
            }
        }
        if self.field == RowField::FingerprintError {
            // There are one or three components, so adding a constant to each adds it to their sum.
            for output in outputs {
                for (byte, &hash) in
                    bytemuck::cast_slice_mut::<u64, u8>(output).iter_mut().zip(&**hashes)
                {
                    *byte ^= get_fingerprint(hasher.hash_value(hash));
                }
            }
        }
    }
}

/// Moves each slot's eight bits from `first_bit` on to the first `slots.len()` bytes.
#[inline(always)]
fn narrow_slots(slots: &mut [u64], first_bit: usize) {
    for index in 0..slots.len() / 8 {
        let bytes = slots.as_chunks::<8>().0[index].map(|slot| (slot >> first_bit) as u8);
        slots[index] = u64::from_ne_bytes(bytes);
    }
}

/// Expands the four-bit slots in the first half of `slots` to one byte each. The low nibbles are the
/// first half of the table, and the high nibbles the second.
#[inline(always)]
fn unpack_nibbles(slots: &mut [u8]) {
    let (first_half, second_half) = slots.split_at_mut(slots.len() / 2);
    for (low, high) in first_half.iter_mut().zip(second_half) {
        (*low, *high) = (*low & 0xf, *low >> 4);
    }
}

/// Writes the value of each of `equations` to the start of `output`. A `table` of one-bit slots
/// consists of `slot_count / 64 + 1` aligned words.
#[inline(always)]
fn read_slots(slot_bits: usize, equations: &Equations, table: &[u8], output: &mut [u64]) {
    #[cfg(target_arch = "x86_64")]
    if slot_bits > 1
        && let Some(kernel) = avx512::Avx512::detect_support()
    {
        return kernel.read_slots(slot_bits, equations, table, output);
    }
    read_slots_without_avx512(slot_bits, equations, table, output);
}

#[inline(always)]
fn read_slots_without_avx512(
    slot_bits: usize,
    equations: &Equations,
    table: &[u8],
    output: &mut [u64],
) {
    #[cfg(target_arch = "x86_64")]
    if (8..=64).contains(&slot_bits)
        && let Some(kernel) = avx2::Avx2::detect_support()
    {
        return kernel.read_slots(slot_bits, equations, table, output);
    }
    portable::read_slots(slot_bits, equations, table, output);
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::hash::mix_bits;

    #[test]
    fn every_kernel_returns_the_sum_of_the_selected_slots() {
        const SLOT_COUNT: usize = 288;
        for (slot_bits, key_count) in
            [1, 8, 16, 64, 256].into_iter().flat_map(|bits| [(bits, 1), (bits, 509)])
        {
            let words = Vec::from_iter((0..=(SLOT_COUNT * slot_bits / 64) as u64).map(mix_bits));
            let (keys, mut equations) = (Vec::from_iter(0..key_count as u64), Equations::default());
            equations.derive_batch(Hasher::from_seed(&[3; 16]), &keys, SLOT_COUNT);
            let mut expected = vec![0; (key_count * slot_bits).div_ceil(64)];
            for target in 0..key_count * slot_bits {
                let Equation { start, coefficients } = equations.get_equation(target / slot_bits);
                for offset in (0..RIBBON_WIDTH).filter(|offset| coefficients >> offset & 1 == 1) {
                    let source = (start + offset) * slot_bits + target % slot_bits;
                    expected[target / 64] ^=
                        (words[source / 64] >> (source % 64) & 1) << (target % 64);
                }
            }
            for kernel in [read_slots, read_slots_without_avx512, portable::read_slots] {
                let mut output = vec![0; expected.len()];
                kernel(slot_bits, &equations, bytemuck::cast_slice(&words), &mut output);
                assert_eq!(output, expected, "slot_bits={slot_bits} key_count={key_count}");
            }
            #[cfg(target_arch = "x86_64")]
            if let Some(sliced) = sliced::SlicedTables::from_tables(
                slot_bits,
                &[&bytemuck::cast_slice(&words)[..SLOT_COUNT * slot_bits / 8]],
            ) {
                let mut output = vec![0; 1 + expected.len()];
                sliced.read_slots(&equations, &mut [&mut output], 1);
                assert_eq!(output[1..], expected, "slot_bits={slot_bits} key_count={key_count}");
            }
        }
    }
}
