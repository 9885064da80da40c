//! Integer arithmetic only: the fallback, and the reference for the other kernels.

use std::array::from_fn;

use bytemuck::cast;

use super::{FieldInstructions, InstructionSet, bit_sliced};

#[derive(Clone, Copy, Debug)]
pub(crate) struct Portable;

const LOW_BIT_OF_EACH_BYTE: u64 = u64::MAX / 255;

/// Returns 0xff in each byte of `bytes` whose bit `bit` is set, and 0 in the others.
#[inline(always)]
fn expand_bit(bytes: u64, bit: usize) -> u64 {
    (bytes >> bit & LOW_BIT_OF_EACH_BYTE) * 255
}

/// Multiplies polynomials over GF(2) with integer multiplications. Each operand is split into
/// five parts with four zero bits between coefficients, which absorb the carries.
#[inline(always)]
fn multiply_polynomials(left: u64, right: u64) -> u128 {
    const EVERY_FIFTH_BIT: u128 = 0x2108_4210_8421_0842_1084_2108_4210_8421;
    let select_part = |value: u64, part: usize| u128::from(value) & EVERY_FIFTH_BIT << part;
    let mut product = 0;
    for part in 0..5 {
        let mut sum = 0;
        for left_part in 0..5 {
            sum ^= select_part(left, left_part) * select_part(right, (5 + part - left_part) % 5);
        }
        product |= sum & EVERY_FIFTH_BIT << part;
    }
    product
}

impl InstructionSet for Portable {
    type Bytes = [u64; 2];
    /// For each bit, the mask of the bytes in which it is set.
    type Operand = [[u64; 2]; 8];
    /// For each input bit, its image in every byte.
    type Matrix = [u64; 8];

    const ACCUMULATOR_COUNT: usize = 16;
    const IS_BIT_SLICED: bool = true;

    #[inline(always)]
    fn prefetch_line<T>(self, _address: *const T) {}

    #[inline(always)]
    fn xor_bytes(self, left: [u64; 2], right: [u64; 2]) -> [u64; 2] {
        [left[0] ^ right[0], left[1] ^ right[1]]
    }

    #[inline(always)]
    fn prepare_operand(self, bytes: [u64; 2]) -> Self::Operand {
        from_fn(|bit| bytes.map(|word| expand_bit(word, bit)))
    }

    #[inline(always)]
    fn apply_matrix(self, matrix: &[u64; 8], masks: &Self::Operand) -> [u64; 2] {
        from_fn(|half| (0..8).fold(0, |sum, bit| sum ^ masks[bit][half] & matrix[bit]))
    }

    fn build_matrices(self, columns: &[[u8; 16]; 8]) -> [[u64; 8]; 16] {
        from_fn(|index| from_fn(|bit| u64::from(columns[bit][index]) * LOW_BIT_OF_EACH_BYTE))
    }

    #[inline(always)]
    fn accumulate_products(
        self,
        sums: &[[u64; 2]; 8],
        left: &[[u64; 2]; 8],
        right: &[[u64; 2]; 8],
    ) -> [[u64; 2]; 8] {
        bit_sliced::accumulate_products(self, sums, left, right, |left, right| {
            [left[0] & right[0], left[1] & right[1]]
        })
    }

    #[inline(always)]
    fn interleave_bytes(self, even: [u64; 2], odd: [u64; 2]) -> [[u64; 2]; 2] {
        let [even, odd]: [[u8; 16]; 2] = cast([even, odd]);
        cast(from_fn::<_, 16, _>(|index| [even[index], odd[index]]))
    }
}

impl FieldInstructions for Portable {
    type Packed = [u64; 2];

    #[inline(always)]
    fn run<R>(self, body: impl FnOnce() -> R) -> R {
        body()
    }

    #[inline(always)]
    fn xor_packed(self, left: [u64; 2], right: [u64; 2]) -> [u64; 2] {
        self.xor_bytes(left, right)
    }

    fn multiply_halves<const HALVES: i32>(self, left: [u64; 2], right: [u64; 2]) -> [u64; 2] {
        cast(multiply_polynomials(left[HALVES as usize & 1], right[HALVES as usize >> 4]))
    }

    #[inline(always)]
    fn swap_halves(self, [low, high]: [u64; 2]) -> [u64; 2] {
        [high, low]
    }

    #[inline(always)]
    fn shift_half_left(self, [low, _]: [u64; 2]) -> [u64; 2] {
        [0, low]
    }

    #[inline(always)]
    fn interleave_halves(self, even: [u64; 2], odd: [u64; 2]) -> [[u64; 2]; 2] {
        [[even[0], odd[0]], [even[1], odd[1]]]
    }

    #[inline(always)]
    fn shift_halves(self, packed: [u64; 2], bit_count: i32) -> [[u64; 2]; 2] {
        [packed.map(|half| half << bit_count), packed.map(|half| half >> (64 - bit_count))]
    }
}
