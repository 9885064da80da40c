//! Reads the rows of public prefixes from a member's tables. Every read is linear over GF(2).

use std::sync::Arc;

use bytemuck::Pod;

use crate::hash::Hasher;
use crate::layout::{FamilyLayout, Plane, RowField};
use crate::ribbon::{Equation, RIBBON_WIDTH, Slot, SlotSelector, get_fingerprint};
use crate::{Level, Prefix, SecretBuffer, ShardReader, TableSeed};

/// A look-up of one field of some prefixes of one level, in one member's shard after another.
pub struct Lookup {
    field: RowField,
    plane: Plane,
    /// See [`FamilyLayout::hash_prefix`].
    hashes: Arc<[u64]>,
    /// The keys of `hashes` in the current member's tables.
    keys: Vec<u64>,
    /// The expansion of each component's plane.
    buffers: Vec<SecretBuffer<u64>>,
}

impl Lookup {
    /// `indices` are the values of [`Prefix::index`].
    pub fn new(layout: &FamilyLayout, level: Level, indices: &[u64], field: RowField) -> Self {
        let hashes = indices.iter().map(|&index| layout.hash_prefix(Prefix { level, index }));
        Self {
            field,
            plane: layout.get_plane(level, field),
            hashes: hashes.collect(),
            keys: vec![0; indices.len()],
            buffers: Vec::new(),
        }
    }

    /// Returns the same look-up with buffers of its own, for another thread.
    pub fn copy_for_thread(&self) -> Self {
        let (hashes, keys) = (self.hashes.clone(), vec![0; self.keys.len()]);
        Self { hashes, keys, buffers: Vec::new(), ..*self }
    }

    /// Returns the number of bits that [`Self::read_member`] writes to each output.
    pub fn count_bits(&self) -> usize {
        self.hashes.len() * self.plane.slot_bits
    }

    /// Writes the field of the prefixes, in order, to an output for each of one or two `components`. The value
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
        let hasher = Hasher::from_seed(table_seed);
        for (key, &hash) in self.keys.iter_mut().zip(self.hashes.iter()) {
            *key = hasher.hash_value(hash);
        }
        let word_count = self.plane.get_range().len() / 8 + 1;
        self.buffers.resize_with(components.len(), || SecretBuffer::new_zeroed(word_count));
        match self.plane.slot_bits {
            1 => self.read_bits(components, outputs),
            8 => self.read_integers::<u8>(components, outputs),
            16 => self.read_integers::<u16>(components, outputs),
            64 => self.read_integers::<u64>(components, outputs),
            256 => self.read_values(
                components,
                outputs,
                #[inline(always)]
                |equation, [first, second]| {
                    [equation.read_wide_value(first), equation.read_wide_value(second)]
                },
            ),
            slot_bits => unreachable!("no plane has {slot_bits} bits a slot"),
        }
        if self.field == RowField::FingerprintError {
            // There are one or three components, so adding a constant to each adds it to their sum.
            for output in outputs {
                let bytes = bytemuck::cast_slice_mut::<u64, u8>(output).iter_mut();
                bytes.zip(&self.keys).for_each(|(byte, &key)| *byte ^= get_fingerprint(key));
            }
        }
    }

    #[inline(always)]
    fn read_bits(&mut self, components: &[ShardReader], outputs: &mut [&mut [u64]]) {
        let range = self.plane.get_range();
        for (component, buffer) in components.iter().zip(&mut self.buffers) {
            component.read_bytes(range.start, &mut bytemuck::cast_slice_mut(buffer)[..range.len()]);
        }
        let mut equations = [Default::default(); 64];
        for (word_index, keys) in self.keys.chunks(64).enumerate() {
            for (equation, &key) in equations.iter_mut().zip(keys) {
                *equation = Equation::new(key, self.plane.slot_count).align_to_words();
            }
            for (buffer, output) in self.buffers.iter().zip(&mut *outputs) {
                let (slots, mut bits) = (&**buffer, 0);
                for equation in equations[..keys.len()].iter().rev() {
                    bits = bits << 1 | u64::from(equation.read_bit(slots));
                }
                output[word_index] = bits;
            }
        }
    }

    #[inline(always)]
    fn read_integers<T: Slot>(&mut self, components: &[ShardReader], outputs: &mut [&mut [u64]]) {
        let selector = SlotSelector::<T>::new();
        self.read_values(
            components,
            outputs,
            #[inline(always)]
            |equation, tables| selector.read_values(equation, tables),
        );
    }

    #[inline(always)]
    fn read_values<T: Pod>(
        &mut self,
        components: &[ShardReader],
        outputs: &mut [&mut [u64]],
        read_equation: impl Fn(Equation, [&[u8]; 2]) -> [T; 2],
    ) {
        let size = size_of::<T>();
        let Self { plane, ref keys, ref mut buffers, .. } = *self;
        let mut tables = Vec::new();
        for (component, buffer) in components.iter().zip(buffers) {
            let windows = keys.iter().map(|&key| Equation::new(key, plane.slot_count).start * size);
            let scratch = bytemuck::cast_slice_mut(buffer);
            tables.push(component.view_windows(
                plane.get_range(),
                windows,
                RIBBON_WIDTH * size,
                scratch,
            ));
        }
        // Both components share an equation's masks. A single one is read twice.
        let tables = [tables[0], tables[tables.len() - 1]];
        for (position, &key) in keys.iter().enumerate() {
            let values = read_equation(Equation::new(key, plane.slot_count), tables);
            for (output, value) in outputs.iter_mut().zip(values) {
                bytemuck::cast_slice_mut::<u64, T>(output)[position] = value;
            }
        }
    }
}
