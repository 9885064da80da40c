//! AVX2, with carry-less multiplications of either width.
#![expect(unsafe_code, reason = "vector intrinsics")]

use std::arch::x86_64::*;

use bytemuck::{Zeroable, cast};

use super::{FieldInstructions, InstructionSet, bit_sliced, transpose_bytes};

/// With PCLMULQDQ: Intel Haswell, AMD Zen and later.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Avx2(());

/// With VPCLMULQDQ: Intel Alder Lake, AMD Zen 3 and later.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Avx2Vpclmul(());

/// A value of an implementing type is proof that the processor supports AVX2.
trait HasAvx2: FieldInstructions {}

impl HasAvx2 for Avx2 {}

impl HasAvx2 for Avx2Vpclmul {}

impl Avx2Vpclmul {
    pub fn detect_support() -> Option<Self> {
        Avx2::detect_support().filter(|_| is_x86_feature_detected!("vpclmulqdq")).map(|_| Self(()))
    }
}

impl Avx2 {
    pub fn detect_support() -> Option<Self> {
        let is_supported = is_x86_feature_detected!("avx2")
            && is_x86_feature_detected!("bmi1")
            && is_x86_feature_detected!("popcnt")
            && is_x86_feature_detected!("pclmulqdq");
        is_supported.then_some(Self(()))
    }
}

#[target_feature(enable = "avx2,bmi1,popcnt,pclmulqdq")]
fn run_enabled<R>(body: impl FnOnce() -> R) -> R {
    body()
}

#[target_feature(enable = "avx2,bmi1,popcnt,vpclmulqdq")]
fn run_enabled_with_vpclmul<R>(body: impl FnOnce() -> R) -> R {
    body()
}

impl<I: HasAvx2> InstructionSet for I {
    type Bytes = __m256i;
    /// The low and the high nibbles.
    type Operand = [__m256i; 2];
    /// The images of the low and of the high nibbles. VPSHUFB indexes a register, not memory.
    type Matrix = [__m128i; 2];

    const ACCUMULATOR_COUNT: usize = 8;
    const IS_BIT_SLICED: bool = true;

    #[inline(always)]
    fn prefetch_line<T>(self, address: *const T) {
        // SAFETY: SSE is part of x86-64, and a prefetch does not fault on any address.
        unsafe { _mm_prefetch::<_MM_HINT_T1>(address.cast()) }
    }

    #[inline(always)]
    fn xor_bytes(self, left: __m256i, right: __m256i) -> __m256i {
        // SAFETY: `self` implies AVX2.
        unsafe { _mm256_xor_si256(left, right) }
    }

    #[inline(always)]
    fn prepare_operand(self, bytes: __m256i) -> [__m256i; 2] {
        // SAFETY: `self` implies AVX2.
        unsafe {
            let mask = _mm256_set1_epi8(15);
            [_mm256_and_si256(bytes, mask), _mm256_and_si256(_mm256_srli_epi16::<4>(bytes), mask)]
        }
    }

    #[inline(always)]
    fn apply_matrix(self, matrix: &[__m128i; 2], nibbles: &[__m256i; 2]) -> __m256i {
        // SAFETY: `self` implies AVX2.
        unsafe {
            let low = _mm256_shuffle_epi8(_mm256_broadcastsi128_si256(matrix[0]), nibbles[0]);
            let high = _mm256_shuffle_epi8(_mm256_broadcastsi128_si256(matrix[1]), nibbles[1]);
            _mm256_xor_si256(low, high)
        }
    }

    #[inline(always)]
    fn build_matrices(self, columns: &[[u8; 16]; 8]) -> [[__m128i; 2]; 16] {
        let mut images = [__m256i::zeroed(); 16];
        for bit in 0..4 {
            let column = cast([columns[bit], columns[4 + bit]]);
            for nibble in 0..1 << bit {
                images[(1 << bit) + nibble] = self.xor_bytes(images[nibble], column);
            }
        }
        cast(transpose_bytes(self, images))
    }

    #[inline(always)]
    fn accumulate_products(
        self,
        sums: &[__m256i; 8],
        left: &[__m256i; 8],
        right: &[__m256i; 8],
    ) -> [__m256i; 8] {
        bit_sliced::accumulate_products(
            self,
            sums,
            left,
            right,
            #[inline(always)]
            // SAFETY: `self` implies AVX2.
            |left, right| unsafe { _mm256_and_si256(left, right) },
        )
    }

    #[inline(always)]
    fn interleave_bytes(self, even: __m256i, odd: __m256i) -> [__m256i; 2] {
        // SAFETY: `self` implies AVX2.
        unsafe { [_mm256_unpacklo_epi8(even, odd), _mm256_unpackhi_epi8(even, odd)] }
    }
}

impl FieldInstructions for Avx2 {
    type Packed = __m128i;

    #[inline(always)]
    fn run<R>(self, body: impl FnOnce() -> R) -> R {
        // SAFETY: only `detect` creates `self`, after finding every enabled feature.
        unsafe { run_enabled(body) }
    }

    #[inline(always)]
    fn xor_packed(self, left: __m128i, right: __m128i) -> __m128i {
        // SAFETY: SSE2 is part of x86-64.
        unsafe { _mm_xor_si128(left, right) }
    }

    #[inline(always)]
    fn multiply_halves<const HALVES: i32>(self, left: __m128i, right: __m128i) -> __m128i {
        // SAFETY: `self` implies PCLMULQDQ.
        unsafe { _mm_clmulepi64_si128::<HALVES>(left, right) }
    }

    #[inline(always)]
    fn swap_halves(self, packed: __m128i) -> __m128i {
        // SAFETY: SSE2 is part of x86-64.
        unsafe { _mm_shuffle_epi32::<0x4e>(packed) }
    }

    #[inline(always)]
    fn shift_half_left(self, packed: __m128i) -> __m128i {
        // SAFETY: SSE2 is part of x86-64.
        unsafe { _mm_bslli_si128::<8>(packed) }
    }

    #[inline(always)]
    fn interleave_halves(self, even: __m128i, odd: __m128i) -> [__m128i; 2] {
        // SAFETY: SSE2 is part of x86-64.
        unsafe { [_mm_unpacklo_epi64(even, odd), _mm_unpackhi_epi64(even, odd)] }
    }

    #[inline(always)]
    fn shift_halves(self, packed: __m128i, bit_count: i32) -> [__m128i; 2] {
        // SAFETY: SSE2 is part of x86-64.
        unsafe {
            let (left, right) = (_mm_cvtsi32_si128(bit_count), _mm_cvtsi32_si128(64 - bit_count));
            [_mm_sll_epi64(packed, left), _mm_srl_epi64(packed, right)]
        }
    }
}

impl FieldInstructions for Avx2Vpclmul {
    type Packed = __m256i;

    #[inline(always)]
    fn run<R>(self, body: impl FnOnce() -> R) -> R {
        // SAFETY: only `detect_support` creates `self`, after finding every enabled feature.
        unsafe { run_enabled_with_vpclmul(body) }
    }

    #[inline(always)]
    fn xor_packed(self, left: __m256i, right: __m256i) -> __m256i {
        self.xor_bytes(left, right)
    }

    #[inline(always)]
    fn multiply_halves<const HALVES: i32>(self, left: __m256i, right: __m256i) -> __m256i {
        // SAFETY: `self` implies VPCLMULQDQ.
        unsafe { _mm256_clmulepi64_epi128::<HALVES>(left, right) }
    }

    #[inline(always)]
    fn swap_halves(self, packed: __m256i) -> __m256i {
        // SAFETY: `self` implies AVX2.
        unsafe { _mm256_shuffle_epi32::<0x4e>(packed) }
    }

    #[inline(always)]
    fn shift_half_left(self, packed: __m256i) -> __m256i {
        // SAFETY: `self` implies AVX2.
        unsafe { _mm256_bslli_epi128::<8>(packed) }
    }

    #[inline(always)]
    fn interleave_halves(self, even: __m256i, odd: __m256i) -> [__m256i; 2] {
        // SAFETY: `self` implies AVX2.
        unsafe { [_mm256_unpacklo_epi64(even, odd), _mm256_unpackhi_epi64(even, odd)] }
    }

    #[inline(always)]
    fn shift_halves(self, packed: __m256i, bit_count: i32) -> [__m256i; 2] {
        // SAFETY: `self` implies AVX2.
        unsafe {
            let (left, right) = (_mm_cvtsi32_si128(bit_count), _mm_cvtsi32_si128(64 - bit_count));
            [_mm256_sll_epi64(packed, left), _mm256_srl_epi64(packed, right)]
        }
    }
}
