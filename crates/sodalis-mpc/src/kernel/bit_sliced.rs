//! Arithmetic in the AES field GF(2^8), for instruction sets that cannot multiply in it.
//!
//! Eight vectors hold eight elements in each byte lane: bit `p` of vector `k` is bit `k` of element
//! `p`. A product then takes only AND and XOR.

use super::InstructionSet;

#[inline(always)]
fn multiply_by_x<I: InstructionSet>(isa: I, bits: [I::Bytes; 8]) -> [I::Bytes; 8] {
    let [bit_0, bit_1, bit_2, bit_3, bit_4, bit_5, bit_6, overflow] = bits;
    // x^8 = x^4 + x^3 + x + 1
    let (sum_1, sum_3) = (isa.xor_bytes(bit_0, overflow), isa.xor_bytes(bit_2, overflow));
    [overflow, sum_1, bit_1, sum_3, isa.xor_bytes(bit_3, overflow), bit_4, bit_5, bit_6]
}

/// Returns `sums * x + left * right`, by Horner's rule over the bits of `left`.
#[inline(always)]
pub(super) fn accumulate_products<I: InstructionSet>(
    isa: I,
    sums: &[I::Bytes; 8],
    left: &[I::Bytes; 8],
    right: &[I::Bytes; 8],
    and_bytes: impl Fn(I::Bytes, I::Bytes) -> I::Bytes,
) -> [I::Bytes; 8] {
    let mut result = *right;
    for bit in 0..8 {
        result[bit] = and_bytes(left[7], right[bit]);
    }
    for power in (0..7).rev() {
        if power == 0 {
            for bit in 0..8 {
                result[bit] = isa.xor_bytes(result[bit], sums[bit]);
            }
        }
        result = multiply_by_x(isa, result);
        for bit in 0..8 {
            result[bit] = isa.xor_bytes(result[bit], and_bytes(left[power], right[bit]));
        }
    }
    result
}

/// Converts between the two layouts: swaps bit `p` of vector `k` with bit `k` of vector `p`.
#[inline(always)]
pub(crate) fn transpose_bits<const N: usize>(vectors: &mut [[u64; N]; 8]) {
    for distance in [4, 2, 1] {
        let mask = u64::MAX / ((1 << distance) + 1);
        for pairs in vectors.chunks_exact_mut(2 * distance) {
            let (lows, highs) = pairs.split_at_mut(distance);
            for (low, high) in lows.as_flattened_mut().iter_mut().zip(highs.as_flattened_mut()) {
                let difference = (*low >> distance ^ *high) & mask;
                *low ^= difference << distance;
                *high ^= difference;
            }
        }
    }
}
