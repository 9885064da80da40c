//! Interpolation at the points of GF(2^8), which is a subfield of GF(2^128).
//!
//! The point `[t]` is the byte `t` in the AES field. A word's 64 bits are the values at `[0]` to
//! `[63]` of one polynomial. Those points are a subspace over GF(2) and `[64]` to `[127]` are a
//! coset of it, so all Lagrange denominators are equal.

use bytemuck::Zeroable;

use super::field::{Element, Row, multiply_elements, multiply_rows, scale_row};
use crate::kernel::InstructionSet;

/// `ξ^0` to `ξ^7`, where `ξ` is a root of the AES polynomial `x^8 + x^4 + x^3 + x + 1`.
pub(super) const SUBFIELD_BASIS: [Element; 8] = [
    Element([0x0000_0000_0000_0001, 0x0000_0000_0000_0000]),
    Element([0xa13f_e8ac_5560_ce0d, 0x053d_8555_a997_9a1c]),
    Element([0xec77_59ca_3488_aee1, 0x4cf4_b743_9cbf_bb84]),
    Element([0xbfcf_02ae_3639_46a8, 0x35ad_604f_7d51_d2c6]),
    Element([0x6b83_3048_3c2e_9849, 0x0dcb_3646_40a2_22fe]),
    Element([0x252b_4927_7b1b_82b4, 0x5498_10e1_1a88_dea5]),
    Element([0xc72b_f2ef_2521_ff22, 0xd681_a568_6c0c_1f75]),
    Element([0x7a7a_8e94_e136_f9bc, 0x0950_311a_4fb7_8fe0]),
];

pub(super) const fn multiply_bytes(left: u8, right: u8) -> u8 {
    let mut product = 0u8;
    let mut bit = 8;
    while bit > 0 {
        bit -= 1;
        product = (product << 1) ^ ((product >> 7) * 0x1b) ^ ((right >> bit & 1) * left);
    }
    product
}

pub(super) const fn invert_byte(byte: u8) -> u8 {
    let mut inverse = 1;
    while multiply_bytes(byte, inverse) != 1 {
        inverse += 1;
    }
    inverse
}

/// Returns the product of the points `[start]` to `[end - 1]`.
pub(super) const fn multiply_points(start: u8, end: u8) -> u8 {
    let mut product = 1;
    let mut point = start;
    while point < end {
        product = multiply_bytes(product, point);
        point += 1;
    }
    product
}

const fn embed_byte(byte: u8) -> Element {
    let mut sum = [0; 2];
    let mut bit = 0;
    while bit < 8 {
        if byte >> bit & 1 == 1 {
            sum = [sum[0] ^ SUBFIELD_BASIS[bit].0[0], sum[1] ^ SUBFIELD_BASIS[bit].0[1]];
        }
        bit += 1;
    }
    Element(sum)
}

const WORD_POINTS: [Element; 64] = {
    let mut points = [Element::ZERO; 64];
    let mut index = 0;
    while index < 64 {
        points[index] = embed_byte(index as u8);
        index += 1;
    }
    points
};

/// The coefficients that evaluate a polynomial at one argument from its values at the points.
pub(super) struct LagrangeBasis {
    /// For degree below 64 and the points `[0]` to `[63]`.
    pub word: Row,
    /// For degree below 128 and the points `[0]` to `[63]`, then `[64]` to `[127]`.
    pub product: [Row; 2],
}

impl LagrangeBasis {
    pub fn new<I: InstructionSet>(isa: I, argument: Element) -> Self {
        let (low, low_product) = compute_numerators(isa, argument);
        let (high, high_product) = compute_numerators(isa, argument + SUBFIELD_BASIS[6]);
        let word_scale = const { embed_byte(invert_byte(multiply_points(1, 64))) };
        let product_scale = const { embed_byte(invert_byte(multiply_points(1, 128))) };
        Self {
            word: scale_row(isa, &low, word_scale),
            product: [
                scale_row(isa, &low, multiply_elements(isa, high_product, product_scale)),
                scale_row(isa, &high, multiply_elements(isa, low_product, product_scale)),
            ],
        }
    }
}

/// Returns the products of `argument + [k]` over `k < 64`: with each `k` left out, and in full.
fn compute_numerators<I: InstructionSet>(isa: I, argument: Element) -> (Row, Element) {
    isa.run(
        #[inline(always)]
        || {
            let [mut prefixes, mut suffixes] = [Row::zeroed(); 2];
            let [mut prefix, mut suffix] = [Element::ONE; 2];
            for index in 0..64 {
                prefixes.0[index] = prefix;
                suffixes.0[63 - index] = suffix;
                prefix = multiply_elements(isa, prefix, argument + WORD_POINTS[index]);
                suffix = multiply_elements(isa, suffix, argument + WORD_POINTS[63 - index]);
            }
            (multiply_rows(isa, &prefixes, &suffixes), prefix)
        },
    )
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::kernel::Portable;

    #[test]
    fn embedding_preserves_multiplication() {
        for left in 0..=255 {
            for right in 0..=255 {
                let product = multiply_elements(Portable, embed_byte(left), embed_byte(right));
                assert!(product == embed_byte(multiply_bytes(left, right)), "{left} * {right}");
            }
        }
    }

    #[test]
    fn lagrange_basis_at_a_point_selects_that_point() {
        for point in 0..128 {
            let basis = LagrangeBasis::new(Portable, embed_byte(point as u8));
            let mut expected = [Element::ZERO; 128];
            expected[point] = Element::ONE;
            assert!([basis.product[0].0, basis.product[1].0].concat() == expected, "point={point}");
            assert!(point >= 64 || basis.word.0 == expected[..64], "point={point}");
        }
    }
}
