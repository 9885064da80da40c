//! The vector instructions that the proof is built from, selected at run time.
//!
//! The algorithms are written once, generic over [`InstructionSet`]. Every implementation gives
//! the same results, so parties with different processors interoperate. None branches on a secret
//! or uses one as a memory index.

#[cfg(target_arch = "x86_64")]
mod avx2;
#[cfg(target_arch = "x86_64")]
mod avx512;
mod bit_sliced;
mod portable;

use std::fmt;

use bytemuck::Pod;

pub(crate) use bit_sliced::transpose_bits;
pub(crate) use portable::Portable;

/// A value of an implementing type is proof that the processor supports its instructions.
pub(crate) trait FieldInstructions: Copy {
    /// One or more 128-bit lanes.
    type Packed: Pod;

    /// Calls `body` with the instructions enabled. The other methods compile to single
    /// instructions only in code that is inlined into `body`.
    fn run<R>(self, body: impl FnOnce() -> R) -> R;

    fn xor_packed(self, left: Self::Packed, right: Self::Packed) -> Self::Packed;

    /// Returns the carry-less product of two 64-bit halves in each lane. Bit 0 of `HALVES`
    /// selects the half of `left`, and bit 4 that of `right`.
    fn multiply_halves<const HALVES: i32>(
        self,
        left: Self::Packed,
        right: Self::Packed,
    ) -> Self::Packed;

    fn swap_halves(self, packed: Self::Packed) -> Self::Packed;

    /// Shifts each lane left by 64 bits.
    fn shift_half_left(self, packed: Self::Packed) -> Self::Packed;

    /// Returns in each lane the low halves of both arguments, and then their high halves.
    fn interleave_halves(self, even: Self::Packed, odd: Self::Packed) -> [Self::Packed; 2];

    /// Shifts each half left by `bit_count`, from 1 to 63. Returns the result and the overflow.
    fn shift_halves(self, packed: Self::Packed, bit_count: i32) -> [Self::Packed; 2];
}

/// Adds the byte-wise instructions to those for GF(2^128).
pub(crate) trait InstructionSet: FieldInstructions {
    /// 16, 32 or 64 bytes, each an independent lane.
    type Bytes: Pod;
    /// `Bytes`, prepared for several calls of `apply_matrix`.
    type Operand: Pod;
    /// A GF(2)-linear map from a byte to a byte.
    type Matrix: Pod;

    /// The number of `Bytes` accumulators that fit in registers: a divisor of 16.
    const ACCUMULATOR_COUNT: usize;
    /// Whether `accumulate_products` takes a vector for each bit, and not for each element.
    const IS_BIT_SLICED: bool;

    /// Starts loading the cache line at `address`, which need not be valid.
    fn prefetch_line<T>(self, address: *const T);

    fn xor_bytes(self, left: Self::Bytes, right: Self::Bytes) -> Self::Bytes;

    fn prepare_operand(self, bytes: Self::Bytes) -> Self::Operand;

    fn apply_matrix(self, matrix: &Self::Matrix, operand: &Self::Operand) -> Self::Bytes;

    /// Returns 16 matrices, of which matrix `k` maps input bit `b` to `columns[b][k]`.
    fn build_matrices(self, columns: &[[u8; 16]; 8]) -> [Self::Matrix; 16];

    /// Returns `sums * x + left * right` for eight elements of the AES field GF(2^8) in each lane.
    fn accumulate_products(
        self,
        sums: &[Self::Bytes; 8],
        left: &[Self::Bytes; 8],
        right: &[Self::Bytes; 8],
    ) -> [Self::Bytes; 8];

    /// Alternates the bytes of both arguments within each 128-bit lane: first those of the
    /// lane's low half, then those of its high half.
    fn interleave_bytes(self, even: Self::Bytes, odd: Self::Bytes) -> [Self::Bytes; 2];
}

/// An instruction set that this processor supports.
#[derive(Clone, Copy, Debug)]
pub struct Kernel(pub(crate) Variant);

#[derive(Clone, Copy, Debug)]
pub(crate) enum Variant {
    #[cfg(target_arch = "x86_64")]
    Avx512(avx512::Avx512),
    #[cfg(target_arch = "x86_64")]
    Avx2Vpclmul(avx2::Avx2Vpclmul),
    #[cfg(target_arch = "x86_64")]
    Avx2(avx2::Avx2),
    Portable(Portable),
}

impl Kernel {
    /// Returns the supported kernels, the fastest first. The last is the portable one.
    pub fn list_supported() -> impl Iterator<Item = Self> {
        let variants = [
            #[cfg(target_arch = "x86_64")]
            avx512::Avx512::detect_support().map(Variant::Avx512),
            #[cfg(target_arch = "x86_64")]
            avx2::Avx2Vpclmul::detect_support().map(Variant::Avx2Vpclmul),
            #[cfg(target_arch = "x86_64")]
            avx2::Avx2::detect_support().map(Variant::Avx2),
            Some(Variant::Portable(Portable)),
        ];
        variants.into_iter().flatten().map(Self)
    }

    pub fn detect_fastest() -> Self {
        Self::list_supported().next().expect("the portable kernel is always supported")
    }

    /// Calls `body` with the instructions enabled, so that the compiler can vectorize its loops.
    #[inline(always)]
    pub(crate) fn run_with_features<R>(self, body: impl FnOnce() -> R) -> R {
        dispatch!(self, |isa| isa.run(body))
    }
}

impl fmt::Display for Kernel {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(match self.0 {
            #[cfg(target_arch = "x86_64")]
            Variant::Avx512(_) => "avx512",
            #[cfg(target_arch = "x86_64")]
            Variant::Avx2Vpclmul(_) => "avx2-vpclmul",
            #[cfg(target_arch = "x86_64")]
            Variant::Avx2(_) => "avx2",
            Variant::Portable(_) => "portable",
        })
    }
}

/// Evaluates `$body` with `$isa` bound to the [`InstructionSet`] of `$kernel`.
macro_rules! dispatch {
    ($kernel:expr, |$isa:ident| $body:expr) => {
        match $kernel.0 {
            #[cfg(target_arch = "x86_64")]
            $crate::kernel::Variant::Avx512($isa) => $body,
            #[cfg(target_arch = "x86_64")]
            $crate::kernel::Variant::Avx2Vpclmul($isa) => $body,
            #[cfg(target_arch = "x86_64")]
            $crate::kernel::Variant::Avx2($isa) => $body,
            $crate::kernel::Variant::Portable($isa) => $body,
        }
    };
}
pub(crate) use dispatch;

/// Transposes the 16 x 16 bytes in each 128-bit lane of `rows`.
#[inline(always)]
pub(crate) fn transpose_bytes<I: InstructionSet>(isa: I, rows: [I::Bytes; 16]) -> [I::Bytes; 16] {
    #[inline(always)]
    fn shuffle_rows<I: InstructionSet>(isa: I, rows: [I::Bytes; 16]) -> [I::Bytes; 16] {
        let mut result = rows;
        for index in 0..8 {
            [result[2 * index], result[2 * index + 1]] =
                isa.interleave_bytes(rows[index], rows[index + 8]);
        }
        result
    }
    shuffle_rows(isa, shuffle_rows(isa, shuffle_rows(isa, shuffle_rows(isa, rows))))
}
