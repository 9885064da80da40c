//! Look-ups of many keys with AVX-512, in a transposed copy of the table.
//!
//! A lane then holds one bit of 32 slots, so a bit of a value is the parity of five lanes under the
//! coefficients. That avoids the loads of mask registers, which limit the other kernel.
#![expect(unsafe_code, reason = "a call with run-time feature detection")]

use std::arch::x86_64::*;

use bytemuck::{cast, cast_slice_mut};

use super::{BATCH_LENGTH, Equations};
use crate::SecretBuffer;
use crate::ribbon::RIBBON_WIDTH;

const BLOCK_SLOT_COUNT: usize = 32;
/// The blocks that an equation can span.
const WINDOW_BLOCK_COUNT: usize = RIBBON_WIDTH / BLOCK_SLOT_COUNT + 1;

/// A value is proof that the processor supports the instructions.
pub(super) struct SlicedTables {
    /// The 16-bit parts of a slot.
    part_count: usize,
    /// For each component, a vector for each block and part. The last block is padding.
    tables: Vec<SecretBuffer<[u32; 16]>>,
}

impl SlicedTables {
    /// Returns `None` if the processor or `slot_bits` is not supported. `tables` have whole blocks.
    pub fn from_tables(slot_bits: usize, tables: &[&[u8]]) -> Option<Self> {
        let is_supported = matches!(slot_bits, 16 | 64)
            && is_x86_feature_detected!("avx512f")
            && is_x86_feature_detected!("avx512bw")
            && is_x86_feature_detected!("avx512vpopcntdq");
        if !is_supported {
            return None;
        }
        let part_count = slot_bits / 16;
        let transpose_table = |table: &&[u8]| {
            let mut vectors = SecretBuffer::new_zeroed(table.len() / 64 + part_count);
            // SAFETY: The processor has every feature that the function enables.
            unsafe {
                match part_count {
                    1 => transpose_blocks::<1>(table, &mut vectors),
                    _ => transpose_blocks::<4>(table, &mut vectors),
                }
            }
            vectors
        };
        Some(Self { part_count, tables: tables.iter().map(transpose_table).collect() })
    }

    /// Applies [`super::read_slots`] to each table, and writes to `outputs` from `first_word` on.
    pub fn read_slots(&self, equations: &Equations, outputs: &mut [&mut [u64]], first_word: usize) {
        // SAFETY: `self` implies every feature that the functions enable.
        unsafe {
            let masks = &mut [[0; BATCH_LENGTH]; WINDOW_BLOCK_COUNT];
            align_coefficients(equations, masks);
            for (vectors, output) in self.tables.iter().zip(outputs) {
                let (starts, output) =
                    (&equations.starts, cast_slice_mut(&mut output[first_word..]));
                match self.part_count {
                    1 => read_values::<1>(starts, masks, vectors, output),
                    _ => read_values::<4>(starts, masks, vectors, output),
                }
            }
        }
    }
}

/// For each block of a window, the coefficients of each equation.
type Masks = [[u32; BATCH_LENGTH]; WINDOW_BLOCK_COUNT];

#[target_feature(enable = "avx512f,avx512bw")]
fn transpose_blocks<const PART_COUNT: usize>(table: &[u8], vectors: &mut [[u32; 16]]) {
    let slots = table.as_chunks::<2>().0.as_chunks::<PART_COUNT>().0;
    let blocks = slots.as_chunks::<BLOCK_SLOT_COUNT>().0;
    for (block, vectors) in blocks.iter().zip(vectors.as_chunks_mut::<PART_COUNT>().0) {
        for (part, lanes) in vectors.iter_mut().enumerate() {
            let parts: [_; BLOCK_SLOT_COUNT] = std::array::from_fn(|slot| block[slot][part]);
            for (bit, lane) in lanes.iter_mut().enumerate() {
                *lane = _mm512_test_epi16_mask(cast(parts), _mm512_set1_epi16(1 << bit));
            }
        }
    }
}

#[target_feature(enable = "avx512f,avx512bw")]
fn align_coefficients(
    Equations { starts, low_halves, high_halves }: &Equations,
    masks: &mut Masks,
) {
    let words = starts.iter().zip(low_halves).zip(high_halves);
    for (index, ((start, low), high)) in (0..BATCH_LENGTH).zip(words) {
        let shift = start % BLOCK_SLOT_COUNT as u64;
        let [first, second] = [low << shift, high << shift | low >> 1 >> (63 - shift)];
        masks[0][index] = first as u32;
        masks[1][index] = (first >> 32) as u32;
        masks[2][index] = second as u32;
        masks[3][index] = (second >> 32) as u32;
        masks[4][index] = (high >> 1 >> (63 - shift)) as u32;
    }
}

#[target_feature(enable = "avx512f,avx512bw,avx512vpopcntdq")]
fn read_values<const PART_COUNT: usize>(
    starts: &[u64],
    masks: &Masks,
    vectors: &[[u32; 16]],
    output: &mut [u16],
) {
    let blocks = vectors.as_chunks::<PART_COUNT>().0;
    let values = &mut output.as_chunks_mut::<PART_COUNT>().0[..starts.len()];
    for (index, (&start, value)) in (0..BATCH_LENGTH).zip(starts.iter().zip(values)) {
        let window = &blocks[start as usize / BLOCK_SLOT_COUNT..][..WINDOW_BLOCK_COUNT];
        for (part, value) in value.iter_mut().enumerate() {
            let mut sum = _mm512_setzero_si512();
            for block in 0..WINDOW_BLOCK_COUNT {
                let mask = _mm512_set1_epi32(masks[block][index] as i32);
                sum = _mm512_xor_si512(sum, _mm512_and_si512(cast(window[block][part]), mask));
            }
            *value = _mm512_test_epi32_mask(_mm512_popcnt_epi32(sum), _mm512_set1_epi32(1));
        }
    }
}
