//! Arithmetic on words: elements of GF(2^64) modulo `X^64 + X^4 + X^3 + X + 1`.
//!
//! Bit `k` of a word is the coefficient of `X^k`.

use std::ops::{BitXor, BitXorAssign};

use bytemuck::{Pod, Zeroable};

use crate::kernel::InstructionSet;

pub(crate) const ROW_LENGTH: usize = 64;

/// The unit of vectorized arithmetic. It may be secret, so it has no `Debug`.
#[derive(Clone, Copy, PartialEq, Eq, Pod, Zeroable)]
#[repr(C, align(64))]
pub(crate) struct WordRow(pub [u64; ROW_LENGTH]);

impl WordRow {
    pub const ZERO: Self = Self([0; ROW_LENGTH]);

    #[inline(always)]
    pub fn as_packed<I: InstructionSet>(&self) -> &[I::Packed] {
        bytemuck::cast_slice(std::slice::from_ref(self))
    }

    #[inline(always)]
    pub fn as_packed_mut<I: InstructionSet>(&mut self) -> &mut [I::Packed] {
        bytemuck::cast_slice_mut(std::slice::from_mut(self))
    }
}

impl BitXorAssign<&Self> for WordRow {
    #[inline(always)]
    fn bitxor_assign(&mut self, other: &Self) {
        for index in 0..ROW_LENGTH {
            self.0[index] ^= other.0[index];
        }
    }
}

impl BitXor<&Self> for WordRow {
    type Output = Self;

    #[inline(always)]
    fn bitxor(mut self, other: &Self) -> Self {
        self ^= other;
        self
    }
}

/// Returns a vector that has `lane` in each of its 128-bit lanes.
#[inline(always)]
pub(super) fn broadcast_lane<I: InstructionSet>(lane: [u64; 2]) -> I::Packed {
    bytemuck::pod_read_unaligned(&bytemuck::bytes_of(&[lane; 4])[..size_of::<I::Packed>()])
}

/// Unreduced sums of products: of the even words of a vector, and of the odd ones.
#[derive(Clone, Copy)]
pub(super) struct ProductSum<I: InstructionSet>(pub [I::Packed; 2]);

impl<I: InstructionSet> ProductSum<I> {
    #[inline(always)]
    pub fn new() -> Self {
        Self(Zeroable::zeroed())
    }

    #[inline(always)]
    #[must_use]
    pub fn add_product(self, isa: I, left: I::Packed, right: I::Packed) -> Self {
        Self([
            isa.xor_packed(self.0[0], isa.multiply_halves::<0x00>(left, right)),
            isa.xor_packed(self.0[1], isa.multiply_halves::<0x11>(left, right)),
        ])
    }

    #[inline(always)]
    pub fn reduce_words(self, isa: I) -> I::Packed {
        const MODULUS_EXPONENTS: [i32; 3] = [1, 3, 4];
        let [low, high] = isa.interleave_halves(self.0[0], self.0[1]);
        let mut quotient = high;
        for exponent in MODULUS_EXPONENTS {
            quotient = isa.xor_packed(quotient, isa.shift_halves(high, exponent)[1]);
        }
        let mut remainder = isa.xor_packed(low, quotient);
        for exponent in MODULUS_EXPONENTS {
            remainder = isa.xor_packed(remainder, isa.shift_halves(quotient, exponent)[0]);
        }
        remainder
    }
}

/// Returns the elementwise sum of the products of `pairs`.
#[inline(always)]
pub(super) fn sum_products<I: InstructionSet, const N: usize>(
    isa: I,
    pairs: [[&WordRow; 2]; N],
) -> WordRow {
    let mut result = WordRow::ZERO;
    for (index, words) in result.as_packed_mut::<I>().iter_mut().enumerate() {
        let mut sum = ProductSum::new();
        for [left, right] in &pairs {
            sum = sum.add_product(isa, left.as_packed::<I>()[index], right.as_packed::<I>()[index]);
        }
        *words = sum.reduce_words(isa);
    }
    result
}

#[inline(always)]
pub(super) fn multiply_rows<I: InstructionSet>(isa: I, left: &WordRow, right: &WordRow) -> WordRow {
    sum_products(isa, [[left, right]])
}
