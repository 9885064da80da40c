//! The field in which word gates are proved: GF(2^64)[Y] modulo `Y^2 + X Y + 1`.
//!
//! In this module, `Element([a, b])` is `a + b Y`. A word is an element without any conversion.

use super::field::{ProductSum, WordRow, broadcast_lane};
use crate::kernel::InstructionSet;
use crate::proof::Element;

/// The constant coefficients of 64 elements, and their coefficients of `Y`.
pub(super) type ElementRow = [WordRow; 2];

#[inline(always)]
fn multiply_by_x(word: u64) -> u64 {
    (word << 1) ^ ((word >> 63) * 0x1b)
}

#[inline(always)]
pub(super) fn multiply_elements<I: InstructionSet>(
    isa: I,
    left: Element,
    Element([constant, linear]): Element,
) -> Element {
    isa.run(
        #[inline(always)]
        || {
            let left = broadcast_lane::<I>(left.0);
            let mut coefficients = ProductSum::<I>::new();
            let matrix = [[constant, linear], [linear, constant ^ multiply_by_x(linear)]];
            for (coefficient, row) in coefficients.0.iter_mut().zip(matrix) {
                let terms = ProductSum::new().add_product(isa, left, broadcast_lane::<I>(row));
                *coefficient = isa.xor_packed(terms.0[0], terms.0[1]);
            }
            bytemuck::cast_slice(&[coefficients.reduce_words(isa)])[0]
        },
    )
}

/// Returns `factor * row`, with three word products for each element.
#[inline(always)]
pub(super) fn scale_row<I: InstructionSet>(
    isa: I,
    row: &ElementRow,
    factor: Element,
) -> ElementRow {
    let [constant, linear] = factor.0;
    let common_factor = broadcast_lane::<I>([linear; 2]);
    let factors = [constant ^ linear, constant ^ linear ^ multiply_by_x(linear)];
    let mut result = [WordRow::ZERO; 2];
    for index in 0..row[0].as_packed::<I>().len() {
        let words = [row[0].as_packed::<I>()[index], row[1].as_packed::<I>()[index]];
        let word_sum = isa.xor_packed(words[0], words[1]);
        let common_term = ProductSum::new().add_product(isa, word_sum, common_factor);
        for power in 0..2 {
            let factor = broadcast_lane::<I>([factors[power]; 2]);
            result[power].as_packed_mut::<I>()[index] =
                common_term.add_product(isa, words[power], factor).reduce_words(isa);
        }
    }
    result
}

/// An inner product of rows, kept as three unreduced Karatsuba terms.
pub(super) struct InnerProduct<I: InstructionSet>([ProductSum<I>; 3]);

impl<I: InstructionSet> InnerProduct<I> {
    #[inline(always)]
    pub fn new() -> Self {
        Self([ProductSum::new(); 3])
    }

    #[inline(always)]
    pub fn add_rows(&mut self, isa: I, left: &ElementRow, right: &ElementRow) {
        let [low, middle, high] = &mut self.0;
        for index in 0..left[0].as_packed::<I>().len() {
            let (u0, u1) = (left[0].as_packed::<I>()[index], left[1].as_packed::<I>()[index]);
            let (v0, v1) = (right[0].as_packed::<I>()[index], right[1].as_packed::<I>()[index]);
            *low = low.add_product(isa, u0, v0);
            *middle = middle.add_product(isa, isa.xor_packed(u0, u1), isa.xor_packed(v0, v1));
            *high = high.add_product(isa, u1, v1);
        }
    }

    #[inline(always)]
    pub fn sum_lanes(&self, isa: I) -> Element {
        let mut terms = [0; 3];
        for (term, sum) in terms.iter_mut().zip(self.0) {
            for word in bytemuck::cast_slice::<_, u64>(&[sum.reduce_words(isa)]) {
                *term ^= word;
            }
        }
        let [low, middle, high] = terms;
        Element([low ^ high, low ^ middle ^ high ^ multiply_by_x(high)])
    }
}

/// For each lane, an unreduced sum of words times elements.
pub(super) struct WeightedSum<I: InstructionSet>(Vec<[ProductSum<I>; 2]>);

impl<I: InstructionSet> WeightedSum<I> {
    #[inline(always)]
    pub fn new() -> Self {
        Self(vec![[ProductSum::new(); 2]; WordRow::ZERO.as_packed::<I>().len()])
    }

    #[inline(always)]
    pub fn add_row(&mut self, isa: I, row: &WordRow, weight: Element) {
        let row = row.as_packed::<I>();
        for (sums, &words) in self.0[..row.len()].iter_mut().zip(row) {
            for (sum, coefficient) in sums.iter_mut().zip(weight.0) {
                *sum = sum.add_product(isa, words, broadcast_lane::<I>([coefficient; 2]));
            }
        }
    }

    /// Returns the sum of each lane times its weight.
    pub fn sum_lanes(&self, isa: I, lane_weights: &[Element]) -> Element {
        isa.run(
            #[inline(always)]
            || {
                let mut lanes = [WordRow::ZERO; 2];
                for (index, sums) in self.0.iter().enumerate() {
                    for power in 0..2 {
                        lanes[power].as_packed_mut::<I>()[index] = sums[power].reduce_words(isa);
                    }
                }
                let mut total = Element::ZERO;
                for (lane, &weight) in lane_weights.iter().enumerate() {
                    let sum = Element([lanes[0].0[lane], lanes[1].0[lane]]);
                    total = total + multiply_elements(isa, sum, weight);
                }
                total
            },
        )
    }
}

/// Element `i` of the result is the product over `k` of `factors[k][bit k of i]`.
pub(super) fn expand_tensor<I: InstructionSet>(isa: I, factors: &[[Element; 2]]) -> Vec<Element> {
    isa.run(
        #[inline(always)]
        || {
            let mut products = vec![Element::ONE; 1 << factors.len()];
            for (bit, &[if_clear, if_set]) in factors.iter().enumerate() {
                // The callers' factors are mostly `[1, r]` or `[1 + r, r]`, whatever `r` is.
                let (is_power, is_fold) =
                    (if_clear == Element::ONE, if_clear + if_set == Element::ONE);
                for index in 0..1 << bit {
                    let product = multiply_elements(isa, products[index], if_set);
                    products[(1 << bit) + index] = product;
                    if is_fold {
                        products[index] = products[index] + product;
                    } else if !is_power {
                        products[index] = multiply_elements(isa, products[index], if_clear);
                    }
                }
            }
            products
        },
    )
}

/// Returns `bit_count` factors of [`expand_tensor`] that yield `base^(i >> shift)` as element `i`.
pub(super) fn list_power_factors<I: InstructionSet>(
    isa: I,
    base: Element,
    shift: usize,
    bit_count: usize,
) -> Vec<[Element; 2]> {
    let square = |&power: &Element| Some(multiply_elements(isa, power, power));
    let powers =
        std::iter::repeat_n(Element::ONE, shift).chain(std::iter::successors(Some(base), square));
    powers.take(bit_count).map(|power| [Element::ONE, power]).collect()
}
