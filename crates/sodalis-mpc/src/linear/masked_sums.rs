//! The power sums of votes that are products: a member's row, ANDed with its mask for that row.
//!
//! Bit `b` of a power sum is the XOR of the products of those members whose locator's power has
//! bit `b` set. A word of 64 row bits times a mask of 0 or 1 is a product in GF(2^64), so one word
//! gate yields bit `b` for 64 cells. Only those sums are sent, and no member's own product.

use std::ops::Range;
use std::sync::Arc;

use super::field::WordRow;
use super::gates::{Outputs, Step, Term, WordLayer};
use super::power_sums::Locators;
use super::shares::SharedWords;
use crate::bits::{repeat_bits, transpose_square};
use crate::kernel::{InstructionSet, dispatch};
use crate::{Kernel, SecretBits};

/// The members whose words are being loaded while one member's are copied.
const PREFETCH_DISTANCE: usize = 4;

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
        locators: &Arc<Locators>,
        words: Range<usize>,
        continuation: impl FnOnce(SharedWords) -> Step<'a, T> + Send + 'a,
    ) -> Step<'a, T> {
        let (terms, power_count) =
            (self.list_terms(kernel, words.clone()), locators.count_powers());
        let outputs = Outputs::LocatorBits { locators: locators.clone(), lane_count: words.len() };
        let layer = WordLayer { terms, outputs };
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

    /// Each member's words are a separate allocation, which the processor does not prefetch by itself.
    fn prefetch_member(
        &self,
        kernel: Kernel,
        member: usize,
        component_index: usize,
        words: &Range<usize>,
    ) {
        let Some((masks, rows)) = self.masks.get(member).zip(self.rows.get(member)) else { return };
        let mask = &masks.get_component(component_index)[words.start / self.row_bit_count];
        let lines = rows.get_component(component_index)[words.clone()].iter().step_by(8);
        dispatch!(kernel, |isa| lines.chain([mask]).for_each(|word| isa.prefetch_line(word)));
    }

    /// A member's term has a pair for each row within a word. The row is moved to the lowest bits, and
    /// its mask to the row's position, so that their product is the masked row in that position.
    fn list_terms(&self, kernel: Kernel, words: Range<usize>) -> Vec<Term> {
        let row_mask = u64::MAX >> 64_usize.saturating_sub(self.row_bit_count);
        let shifts = (0..64).step_by(self.row_bit_count);
        let part_count = self.rows.len() * shifts.len() * 2;
        let factors = SharedWords::from_fn(part_count, |component_index, factors| {
            let members =
                self.masks.iter().zip(self.rows).zip(factors.chunks_mut(2 * shifts.len()));
            for (member, ((masks, rows), pairs)) in members.enumerate() {
                self.prefetch_member(kernel, member + PREFETCH_DISTANCE, component_index, &words);
                let [mut mask_words, mut row_words] = [WordRow::ZERO.0; 2];
                let masks = masks.get_component(component_index);
                repeat_bits(masks, self.row_bit_count, words.start, &mut mask_words[..words.len()]);
                row_words[..words.len()]
                    .copy_from_slice(&rows.get_component(component_index)[words.clone()]);
                kernel.run_with_features(
                    #[inline(always)]
                    || {
                        for ([masks, rows], shift) in
                            pairs.as_chunks_mut().0.iter_mut().zip(shifts.clone())
                        {
                            for lane in 0..mask_words.len() {
                                masks.0[lane] = mask_words[lane] & 1 << shift;
                                rows.0[lane] = row_words[lane] >> shift & row_mask;
                            }
                        }
                    },
                );
            }
        });
        let select_pair =
            |index: usize| [0, 1].map(|side| factors.select_part(2 * index + side, part_count));
        let mut pairs = (0..part_count / 2).map(select_pair);
        self.rows.iter().map(|_| pairs.by_ref().take(shifts.len()).collect()).collect()
    }
}
