//! The power sums of votes that are products: a member's row, ANDed with its mask for that row.
//!
//! Bit `b` of a power sum is the XOR of the products of those members whose locator's power has
//! bit `b` set. A word of 64 row bits times a mask of 0 or 1 is a product in GF(2^64), so one word
//! gate yields bit `b` for 64 cells. Only those sums are sent, and no member's own product.

use std::ops::Range;

use super::gates::{Step, Term, WordLayer};
use super::power_sums::Locators;
use super::shares::SharedWords;
use crate::bits::{get_bit, list_set_bits, transpose_square};
use crate::{Kernel, SecretBits};

/// The cells are the bits of the rows.
#[derive(Clone, Copy)]
pub(crate) struct MaskedRows<'a> {
    /// For each member, a bit for each row.
    pub masks: &'a [SecretBits],
    /// For each member, its concatenated rows.
    pub rows: &'a [SecretBits],
    pub row_count: usize,
    /// A power of two.
    pub row_bit_count: usize,
}

impl MaskedRows<'_> {
    /// Passes the power sums of the cells of `words`, at most one row, to `continuation`.
    pub fn sum_powers<'a, T>(
        &self,
        kernel: Kernel,
        locators: &Locators,
        words: Range<usize>,
        continuation: impl FnOnce(SharedWords) -> Step<'a, T> + Send + 'a,
    ) -> Step<'a, T> {
        let create_term = |member| Term {
            pairs: self.list_pairs(member, words.clone()),
            output_indices: list_set_bits(&locators.list_powers(member)).collect(),
        };
        let terms = (0..self.rows.len()).map(create_term).collect();
        let power_count = locators.count_powers();
        let layer = WordLayer { terms, output_count: 64 * power_count, block_length: 1 };
        layer.continue_with(move |sum_bits| {
            continuation(SharedWords::from_fn(
                power_count * words.len(),
                |component_index, sums| {
                    let sum_bits = sum_bits.get_component(component_index).chunks(64);
                    for (sums, sum_bits) in sums.chunks_mut(words.len()).zip(sum_bits) {
                        for (lane, sum) in sums.iter_mut().enumerate() {
                            sum.0 = std::array::from_fn(|bit| sum_bits[bit].0[lane]);
                            kernel.run_with_features(
                                #[inline(always)]
                                || transpose_square(&mut sum.0),
                            );
                        }
                    }
                },
            ))
        })
    }

    /// Returns a pair for each row within a word. The row is moved to the lowest bits, and its
    /// mask to the row's position, so that their product is the masked row in that position.
    fn list_pairs(&self, member: usize, words: Range<usize>) -> Vec<[SharedWords; 2]> {
        let row_mask = u64::MAX >> 64_usize.saturating_sub(self.row_bit_count);
        let create_pair = |shift| {
            let pair = SharedWords::from_fn(2, |component_index, factors| {
                let masks = bytemuck::cast_slice(self.masks[member].get_component(component_index));
                let rows = &self.rows[member].get_component(component_index)[words.clone()];
                for (lane, word) in rows.iter().enumerate() {
                    let row_index =
                        (64 * (words.start + lane) + shift) >> self.row_bit_count.ilog2();
                    factors[0].0[lane] = get_bit(masks, row_index) << shift;
                    factors[1].0[lane] = word >> shift & row_mask;
                }
            });
            pair.split_parts()
        };
        (0..64).step_by(self.row_bit_count).map(create_pair).collect()
    }
}
