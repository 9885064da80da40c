//! The sums of a table's slots, with an equation's coefficients as the masks of AVX-512.
#![expect(unsafe_code, reason = "a call with run-time feature detection")]

use std::arch::x86_64::*;

use bytemuck::{cast, pod_read_unaligned};

use super::Equations;
use crate::ribbon::RIBBON_WIDTH;

/// A value is proof that the processor supports the instructions.
pub(super) struct Avx512(());

impl Avx512 {
    pub fn detect_support() -> Option<Self> {
        let is_supported = is_x86_feature_detected!("avx512f")
            && is_x86_feature_detected!("avx512bw")
            && is_x86_feature_detected!("avx512dq")
            && is_x86_feature_detected!("bmi2");
        is_supported.then_some(Self(()))
    }

    /// See [`super::read_slots`]. `slot_bits` is not 1.
    pub fn read_slots(
        self,
        slot_bits: usize,
        equations: &Equations,
        table: &[u8],
        output: &mut [u64],
    ) {
        let output = bytemuck::cast_slice_mut(output);
        // SAFETY: `self` implies every feature that the functions enable.
        unsafe {
            match slot_bits {
                8 => read_integers::<1>(equations, table, output),
                16 => read_integers::<2>(equations, table, output),
                64 => read_integers::<8>(equations, table, output),
                256 => read_arrays(equations, table, output),
                _ => unreachable!("no plane has {slot_bits} bits a slot"),
            }
        }
    }
}

/// A slot has `SIZE` bytes.
#[target_feature(enable = "avx512f,avx512bw,avx512dq,bmi2")]
fn read_integers<const SIZE: usize>(equations: &Equations, table: &[u8], output: &mut [u8]) {
    let output = &mut output[..SIZE * equations.starts.len()];
    for (batch_index, output) in output.chunks_mut(8 * SIZE).enumerate() {
        let mut sums = [_mm512_setzero_si512(); 8];
        for (sum, index) in sums.iter_mut().zip(8 * batch_index..equations.starts.len()) {
            let window = &table[equations.starts[index] as usize * SIZE..][..RIBBON_WIDTH * SIZE];
            let halves = [&equations.low_halves[index], &equations.high_halves[index]];
            let mut terms = [_mm512_setzero_si512(); 2];
            for (part, slots) in window.as_chunks::<64>().0.iter().enumerate() {
                let (term, slots) = (&mut terms[part % 2], cast(*slots));
                let mask =
                    &bytemuck::bytes_of(halves[part / SIZE])[part % SIZE * 8 / SIZE..][..8 / SIZE];
                *term = match SIZE {
                    1 => _mm512_maskz_mov_epi8(pod_read_unaligned(mask), slots),
                    2 => _mm512_xor_si512(
                        *term,
                        _mm512_maskz_mov_epi16(pod_read_unaligned(mask), slots),
                    ),
                    _ => _mm512_mask_xor_epi64(*term, mask[0], *term, slots),
                };
            }
            *sum = _mm512_xor_si512(terms[0], terms[1]);
        }
        let mut words = sum_lanes(sums);
        for bit_count in [32, 16, 8] {
            if bit_count >= 8 * SIZE {
                words = _mm512_xor_si512(
                    words,
                    _mm512_srlv_epi64(words, _mm512_set1_epi64(bit_count as i64)),
                );
            }
        }
        let values: [u8; 64] = cast(match SIZE {
            1 => _mm512_zextsi128_si512(_mm512_cvtepi64_epi8(words)),
            2 => _mm512_zextsi128_si512(_mm512_cvtepi64_epi16(words)),
            _ => words,
        });
        if output.len() == 8 * SIZE {
            output.copy_from_slice(&values[..8 * SIZE]);
        } else {
            output.iter_mut().zip(values).for_each(|(byte, value)| *byte = value);
        }
    }
}

/// Word `i` of the result is the XOR of the words of `vectors[i]`.
#[inline]
#[target_feature(enable = "avx512f")]
fn sum_lanes(mut vectors: [__m512i; 8]) -> __m512i {
    for index in 0..4 {
        let (even, odd) = (vectors[2 * index], vectors[2 * index + 1]);
        vectors[index] =
            _mm512_xor_si512(_mm512_unpacklo_epi64(even, odd), _mm512_unpackhi_epi64(even, odd));
    }
    for index in [0, 1, 0] {
        let (even, odd) = (vectors[2 * index], vectors[2 * index + 1]);
        vectors[index] = _mm512_xor_si512(
            _mm512_shuffle_i64x2::<0x88>(even, odd),
            _mm512_shuffle_i64x2::<0xdd>(even, odd),
        );
    }
    vectors[0]
}

/// A slot has 32 bytes.
#[target_feature(enable = "avx512f,avx512bw,avx512dq,bmi2")]
fn read_arrays(equations: &Equations, table: &[u8], output: &mut [u8]) {
    for (index, value) in
        output.as_chunks_mut::<32>().0.iter_mut().enumerate().take(equations.starts.len())
    {
        let equation = equations.get_equation(index);
        let window = &table[equation.start * 32..][..RIBBON_WIDTH * 32];
        let mut sum = _mm512_setzero_si512();
        for (part, slots) in window.as_chunks::<512>().0.iter().enumerate() {
            // Each coefficient selects four words.
            let bits = (equation.coefficients >> (16 * part)) as u64;
            let masks = _pdep_u64(bits, 0x1111_1111_1111_1111) * 0xf;
            for (&slots, mask) in slots.as_chunks::<64>().0.iter().zip(masks.to_le_bytes()) {
                sum = _mm512_mask_xor_epi64(sum, mask, sum, cast(slots));
            }
        }
        *value = cast(_mm256_xor_si256(
            _mm512_castsi512_si256(sum),
            _mm512_extracti64x4_epi64::<1>(sum),
        ));
    }
}
