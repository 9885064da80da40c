//! AVX-512 with GFNI and VPCLMULQDQ: Intel Ice Lake, AMD Zen 4 and later.
#![expect(unsafe_code, reason = "vector intrinsics")]

use std::arch::x86_64::*;

use bytemuck::cast;

use super::{FieldInstructions, InstructionSet};

#[derive(Clone, Copy, Debug)]
pub(crate) struct Avx512(());

impl Avx512 {
    pub fn detect_support() -> Option<Self> {
        let is_supported = is_x86_feature_detected!("avx512f")
            && is_x86_feature_detected!("avx512bw")
            && is_x86_feature_detected!("avx512vbmi")
            && is_x86_feature_detected!("avx512dq")
            && is_x86_feature_detected!("avx512vl")
            && is_x86_feature_detected!("avx512vpopcntdq")
            && is_x86_feature_detected!("bmi1")
            && is_x86_feature_detected!("bmi2")
            && is_x86_feature_detected!("popcnt")
            && is_x86_feature_detected!("gfni")
            && is_x86_feature_detected!("vpclmulqdq");
        is_supported.then_some(Self(()))
    }
}

#[target_feature(enable = "avx512f,avx512bw,avx512dq,avx512vl,avx512vbmi,avx512vpopcntdq")]
#[target_feature(enable = "bmi1,bmi2,popcnt,gfni,vpclmulqdq")]
fn run_enabled<R>(body: impl FnOnce() -> R) -> R {
    body()
}

/// Gathers byte `k` of the eight columns, last column first, into the 64-bit lane `k`.
const COLUMN_GATHER: [u8; 128] = {
    let mut indices = [0; 128];
    let mut index = 0;
    while index < 128 {
        indices[index] = (16 * (7 - index % 8) + index / 8) as u8;
        index += 1;
    }
    indices
};

impl InstructionSet for Avx512 {
    type Bytes = __m512i;
    type Operand = __m512i;
    /// In the format of GF2P8AFFINEQB: byte `7 - b` selects the inputs of output bit `b`.
    type Matrix = i64;

    const ACCUMULATOR_COUNT: usize = 16;
    const IS_BIT_SLICED: bool = false;

    #[inline(always)]
    fn prefetch_line<T>(self, address: *const T) {
        // SAFETY: SSE is part of x86-64, and a prefetch does not fault on any address.
        unsafe { _mm_prefetch::<_MM_HINT_T1>(address.cast()) }
    }

    #[inline(always)]
    fn xor_bytes(self, left: __m512i, right: __m512i) -> __m512i {
        // SAFETY: `self` implies AVX-512F.
        unsafe { _mm512_xor_si512(left, right) }
    }

    #[inline(always)]
    fn prepare_operand(self, bytes: __m512i) -> __m512i {
        bytes
    }

    #[inline(always)]
    fn apply_matrix(self, matrix: &i64, operand: &__m512i) -> __m512i {
        // SAFETY: `self` implies AVX-512F and GFNI.
        unsafe { _mm512_gf2p8affine_epi64_epi8::<0>(*operand, _mm512_set1_epi64(*matrix)) }
    }

    #[inline(always)]
    fn build_matrices(self, columns: &[[u8; 16]; 8]) -> [i64; 16] {
        let [low, high]: [__m512i; 2] = cast(*columns);
        let mut halves: [__m512i; 2] = cast(COLUMN_GATHER);
        for half in &mut halves {
            // SAFETY: `self` implies AVX-512F, VBMI and GFNI.
            unsafe {
                let gathered = _mm512_permutex2var_epi8(low, *half, high);
                // Applying a matrix to the unit vectors transposes it.
                let unit_vectors = _mm512_set1_epi64(0x0102_0408_1020_4080);
                *half = _mm512_gf2p8affine_epi64_epi8::<0>(unit_vectors, gathered);
            }
        }
        cast(halves)
    }

    #[inline(always)]
    fn accumulate_products(
        self,
        sums: &[__m512i; 8],
        left: &[__m512i; 8],
        right: &[__m512i; 8],
    ) -> [__m512i; 8] {
        let mut result = *sums;
        for index in 0..8 {
            // SAFETY: `self` implies AVX-512F and GFNI.
            result[index] = unsafe {
                let shifted = _mm512_gf2p8mul_epi8(sums[index], _mm512_set1_epi8(2));
                _mm512_xor_si512(shifted, _mm512_gf2p8mul_epi8(left[index], right[index]))
            };
        }
        result
    }

    #[inline(always)]
    fn interleave_bytes(self, even: __m512i, odd: __m512i) -> [__m512i; 2] {
        // SAFETY: `self` implies AVX-512BW.
        unsafe { [_mm512_unpacklo_epi8(even, odd), _mm512_unpackhi_epi8(even, odd)] }
    }
}

impl FieldInstructions for Avx512 {
    type Packed = __m512i;

    #[inline(always)]
    fn run<R>(self, body: impl FnOnce() -> R) -> R {
        // SAFETY: only `detect` creates `self`, after finding every enabled feature.
        unsafe { run_enabled(body) }
    }

    #[inline(always)]
    fn xor_packed(self, left: __m512i, right: __m512i) -> __m512i {
        self.xor_bytes(left, right)
    }

    #[inline(always)]
    fn multiply_halves<const HALVES: i32>(self, left: __m512i, right: __m512i) -> __m512i {
        // SAFETY: `self` implies AVX-512F and VPCLMULQDQ.
        unsafe { _mm512_clmulepi64_epi128::<HALVES>(left, right) }
    }

    #[inline(always)]
    fn swap_halves(self, packed: __m512i) -> __m512i {
        // SAFETY: `self` implies AVX-512F.
        unsafe { _mm512_shuffle_epi32::<0x4e>(packed) }
    }

    #[inline(always)]
    fn shift_half_left(self, packed: __m512i) -> __m512i {
        // SAFETY: `self` implies AVX-512BW.
        unsafe { _mm512_bslli_epi128::<8>(packed) }
    }

    #[inline(always)]
    fn interleave_halves(self, even: __m512i, odd: __m512i) -> [__m512i; 2] {
        // SAFETY: `self` implies AVX-512F.
        unsafe { [_mm512_unpacklo_epi64(even, odd), _mm512_unpackhi_epi64(even, odd)] }
    }

    #[inline(always)]
    fn shift_halves(self, packed: __m512i, bit_count: i32) -> [__m512i; 2] {
        // SAFETY: `self` implies AVX-512F.
        unsafe {
            let (left, right) = (_mm_cvtsi32_si128(bit_count), _mm_cvtsi32_si128(64 - bit_count));
            [_mm512_sll_epi64(packed, left), _mm512_srl_epi64(packed, right)]
        }
    }
}
