//! Shared vectors of words, and the operations on them that need no communication.

use std::ops::Range;
use std::sync::Arc;

use sodalis_sketch::SecretBuffer;

use super::field::{ROW_LENGTH, WordRow, multiply_rows};
use crate::kernel::{FieldInstructions, Kernel, dispatch};
use crate::keys::MaskGenerator;

/// A party's two components of a vector of words. A clone or a part shares their memory.
#[derive(Clone)]
pub(crate) struct SharedWords {
    components: Arc<[SecretBuffer<WordRow>; 2]>,
    rows: Range<usize>,
}

impl SharedWords {
    pub fn from_components(components: [SecretBuffer<WordRow>; 2]) -> Self {
        Self { rows: 0..components[0].len(), components: Arc::new(components) }
    }

    /// `write` receives the index of each component, and its `row_count` zeroed rows.
    #[inline(always)]
    pub fn from_fn(row_count: usize, mut write: impl FnMut(usize, &mut [WordRow])) -> Self {
        let mut components = [(); 2].map(|()| SecretBuffer::new_zeroed(row_count));
        for (component_index, rows) in components.iter_mut().enumerate() {
            write(component_index, rows);
        }
        Self::from_components(components)
    }

    pub fn count_rows(&self) -> usize {
        self.rows.len()
    }

    #[inline(always)]
    pub fn get_component(&self, component_index: usize) -> &[WordRow] {
        &self.components[component_index][self.rows.clone()]
    }

    pub fn get_words(&self, component_index: usize) -> &[u64] {
        bytemuck::cast_slice(self.get_component(component_index))
    }

    /// Returns the part at `part_index` of `part_count` equal parts.
    pub fn select_part(&self, part_index: usize, part_count: usize) -> Self {
        let length = self.count_rows() / part_count;
        let start = self.rows.start + part_index * length;
        Self { components: self.components.clone(), rows: start..start + length }
    }

    pub fn split_parts<const N: usize>(&self) -> [Self; N] {
        std::array::from_fn(|part_index| self.select_part(part_index, N))
    }

    pub fn add_words(&self, kernel: Kernel, other: &Self) -> Self {
        kernel.run_with_features(
            #[inline(always)]
            || {
                self.combine_rows(
                    other,
                    #[inline(always)]
                    |left, right| *left ^ right,
                )
            },
        )
    }

    /// Squaring is linear over GF(2), so it applies to each component.
    pub fn square_words(&self, kernel: Kernel) -> Self {
        dispatch!(kernel, |isa| isa.run(
            #[inline(always)]
            || self.combine_rows(
                self,
                #[inline(always)]
                |row, _| multiply_rows(isa, row, row)
            )
        ))
    }

    #[inline(always)]
    fn combine_rows(&self, other: &Self, combine: impl Fn(&WordRow, &WordRow) -> WordRow) -> Self {
        let mut components = [(); 2].map(|()| Vec::with_capacity(self.count_rows()));
        for (index, results) in components.iter_mut().enumerate() {
            for (left, right) in self.get_component(index).iter().zip(other.get_component(index)) {
                results.push(combine(left, right));
            }
        }
        Self::from_components(components.map(SecretBuffer::from_aligned))
    }
}

/// Uniform words that no party knows: a generator for each of this party's components.
pub(crate) struct RandomSource(pub [MaskGenerator; 2]);

impl RandomSource {
    /// Each `stream_index` may be used once.
    pub fn generate_words(&self, stream_index: usize, row_count: usize) -> SharedWords {
        SharedWords::from_fn(row_count, |component_index, rows| {
            self.0[component_index].add_masks(stream_index, bytemuck::cast_slice_mut(rows));
        })
    }
}

/// Adds word `i` of a vector to word `i / block_length` of `sums`, for the vector's `row` at
/// `row_index`. `block_length` divides the length of a row.
#[inline(always)]
pub(super) fn add_block_sums(
    sums: &mut [WordRow],
    row_index: usize,
    row: &WordRow,
    block_length: usize,
) {
    if block_length == 1 {
        sums[row_index] ^= row;
        return;
    }
    let sums =
        &mut bytemuck::cast_slice_mut::<_, u64>(sums)[row_index * (ROW_LENGTH / block_length)..];
    // A root's blocks. With a constant length, the loop is unrolled into vector instructions.
    match block_length {
        32 => add_blocks(sums, row, 32),
        64 => add_blocks(sums, row, 64),
        _ => add_blocks(sums, row, block_length),
    }
}

#[inline(always)]
fn add_blocks(sums: &mut [u64], row: &WordRow, block_length: usize) {
    for (index, block) in row.0.chunks_exact(block_length).enumerate() {
        sums[index] ^= block.iter().fold(0, |sum, word| sum ^ word);
    }
}
