//! The sums of a table's integer slots with AVX2, which expands each coefficient to a mask.
#![expect(unsafe_code, reason = "a call with run-time feature detection")]

use std::arch::x86_64::*;

use bytemuck::{cast, pod_read_unaligned};

use super::Equations;
use crate::ribbon::RIBBON_WIDTH;

/// A value is proof that the processor supports the instructions.
pub(super) struct Avx2(());

impl Avx2 {
    pub fn detect_support() -> Option<Self> {
        is_x86_feature_detected!("avx2").then_some(Self(()))
    }

    /// See [`super::read_slots`]. `slot_bits` is 8, 16 or 64.
    pub fn read_slots(
        self,
        slot_bits: usize,
        equations: &Equations,
        table: &[u8],
        output: &mut [u64],
    ) {
        let output = bytemuck::cast_slice_mut(output);
        // SAFETY: `self` implies AVX2.
        unsafe {
            match slot_bits {
                8 => read_integers::<1>(equations, table, output),
                16 => read_integers::<2>(equations, table, output),
                64 => read_integers::<8>(equations, table, output),
                _ => unreachable!("no integer has {slot_bits} bits"),
            }
        }
    }
}

/// For each four coefficients, the masks of four words. Coefficients are public.
static WORD_MASKS: [[i64; 4]; 16] = {
    let (mut masks, mut index) = ([[0; 4]; 16], 0);
    while index < 64 {
        masks[index / 4][index % 4] = -(((index / 4) >> (index % 4) & 1) as i64);
        index += 1;
    }
    masks
};

/// Returns the masks of vector `part` of a window whose slots have `SIZE` bytes.
#[inline]
#[target_feature(enable = "avx2")]
fn expand_coefficients<const SIZE: usize>(coefficients: &[u8], part: usize) -> __m256i {
    match SIZE {
        1 => {
            let bits = _mm256_set1_epi32(pod_read_unaligned(&coefficients[4 * part..][..4]));
            let bytes = _mm256_shuffle_epi8(bits, cast([[0_u8; 8], [1; 8], [2; 8], [3; 8]]));
            let selectors = _mm256_set1_epi64x(cast([1_u8, 2, 4, 8, 16, 32, 64, 128]));
            _mm256_cmpeq_epi8(_mm256_and_si256(bytes, selectors), selectors)
        }
        2 => {
            let bits = _mm256_set1_epi16(pod_read_unaligned(&coefficients[2 * part..][..2]));
            let selectors = cast([
                1_u16, 2, 4, 8, 16, 32, 64, 128, 256, 512, 1024, 2048, 4096, 8192, 16384, 32768,
            ]);
            _mm256_cmpeq_epi16(_mm256_and_si256(bits, selectors), selectors)
        }
        _ => cast(WORD_MASKS[usize::from(coefficients[part / 2] >> (part % 2 * 4) & 0xf)]),
    }
}

#[target_feature(enable = "avx2")]
fn read_integers<const SIZE: usize>(equations: &Equations, table: &[u8], output: &mut [u8]) {
    let halves = equations.low_halves.iter().zip(&equations.high_halves);
    for ((&start, (low, high)), value) in
        equations.starts.iter().zip(halves).zip(output.chunks_exact_mut(SIZE))
    {
        let window = &table[start as usize * SIZE..][..RIBBON_WIDTH * SIZE];
        let (low_slots, high_slots) = window.as_chunks::<32>().0.split_at(2 * SIZE);
        let mut sum = _mm256_setzero_si256();
        for part in 0..2 * SIZE {
            let low = _mm256_and_si256(
                cast(low_slots[part]),
                expand_coefficients::<SIZE>(bytemuck::bytes_of(low), part),
            );
            let high = _mm256_and_si256(
                cast(high_slots[part]),
                expand_coefficients::<SIZE>(bytemuck::bytes_of(high), part),
            );
            sum = _mm256_xor_si256(sum, _mm256_xor_si256(low, high));
        }
        let words: [u64; 2] =
            cast(_mm_xor_si128(_mm256_castsi256_si128(sum), _mm256_extracti128_si256::<1>(sum)));
        let mut word = words[0] ^ words[1];
        for bit_count in [32, 16, 8] {
            if bit_count >= 8 * SIZE {
                word ^= word >> bit_count;
            }
        }
        value.copy_from_slice(&word.to_le_bytes()[..SIZE]);
    }
}
