//! The sums of votes that are products: a member's row, ANDed with its mask for that row.
//!
//! Bit `b` of a sum is the XOR of the products of those members whose term has bit `b` set. A word of
//! 64 row bits times a mask of 0 or 1 is a product in GF(2^64), so one word gate yields bit `b` for 64
//! cells. Only those sums are sent, and no member's own product.
//!
//! The factors of all members would take megabytes for each chunk. They are therefore not stored, and
//! each pass reads them from the members' rows.

use std::ops::Range;
use std::sync::Arc;

use sodalis_sketch::SecretBuffer;

use super::field::{ROW_LENGTH, WordRow};
use super::gates::{Components, Step, WordLayer};
use super::power_sums::Locators;
use super::shares::SharedWords;
use crate::bits::{repeat_bits, transpose_square};
use crate::kernel::{FieldInstructions, InstructionSet, dispatch};
use crate::{Kernel, SecretBits};

/// The members whose words are being loaded while one member's are read.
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

impl<'a> MaskedRows<'a> {
    /// Passes the sums of the cells of `words` to `continuation`. `words` starts at a multiple of
    /// [`ROW_LENGTH`], and is at most that long.
    pub fn sum_powers<T>(
        self,
        kernel: Kernel,
        locators: &Arc<Locators>,
        words: Range<usize>,
        continuation: impl FnOnce(SharedWords) -> Step<'a, T> + Send + 'a,
    ) -> Step<'a, T> {
        let (word_count, power_count) = (words.len(), locators.count_powers());
        let layer = MaskedLayer { rows: self, locators: locators.clone(), words };
        WordLayer::Masked(layer).continue_with(move |sum_bits| {
            continuation(SharedWords::from_fn(power_count * word_count, |component_index, sums| {
                let sum_bits = sum_bits.get_component(component_index).chunks(64);
                for (sums, sum_bits) in sums.chunks_mut(word_count).zip(sum_bits) {
                    for (lane, sum) in sums.iter_mut().enumerate() {
                        sum.0 = std::array::from_fn(|bit| sum_bits[bit].0[lane]);
                        kernel.run_with_features(
                            #[inline(always)]
                            || transpose_square(&mut sum.0),
                        );
                    }
                }
            }))
        })
    }
}

/// The gates for the sums of some words. Each word is a lane, and output `64 p + b` is the sum of the
/// products of the members whose term of sum `p` has bit `b` set.
pub(crate) struct MaskedLayer<'a> {
    rows: MaskedRows<'a>,
    pub(super) locators: Arc<Locators>,
    words: Range<usize>,
}

impl MaskedLayer<'_> {
    pub(super) fn count_outputs(&self) -> usize {
        64 * self.locators.count_powers()
    }

    /// A member has a product for each row within a word.
    pub(super) fn count_member_products(&self) -> usize {
        64_usize.div_ceil(self.rows.row_bit_count)
    }

    /// Writes each cell's mask bit and row bit of one member. The lanes past the words stay unchanged.
    #[inline(always)]
    fn read_member<I: InstructionSet>(
        &self,
        isa: I,
        member: usize,
        component_index: usize,
        [mask_words, row_words]: &mut [WordRow; 2],
    ) {
        let (MaskedRows { masks, rows, row_bit_count, .. }, words) = (self.rows, &self.words);
        // Each member's words are a separate allocation, which the processor does not prefetch.
        let later_member = (member + PREFETCH_DISTANCE).min(rows.len() - 1);
        let [later_masks, later_rows] =
            [masks, rows].map(|bits| bits[later_member].get_component(component_index).as_ptr());
        isa.prefetch_line(later_masks.wrapping_add(words.start / row_bit_count));
        for index in words.clone().step_by(8) {
            isa.prefetch_line(later_rows.wrapping_add(index));
        }
        let masks = masks[member].get_component(component_index);
        let rows = &rows[member].get_component(component_index)[words.clone()];
        if row_bit_count == 64
            && let Ok(rows) = rows.try_into()
        {
            let bits = masks[words.start / 64];
            for (lane, word) in mask_words.0.iter_mut().enumerate() {
                *word = (bits >> lane & 1).wrapping_neg();
            }
            row_words.0 = rows;
        } else {
            repeat_bits(masks, row_bit_count, words.start, &mut mask_words.0[..words.len()]);
            row_words.0[..words.len()].copy_from_slice(rows);
        }
    }

    /// See [`WordLayer::visit_products`]. A row is moved to the lowest bits, and its mask to the row's
    /// position, so that their product is the masked row in that position.
    #[inline(always)]
    pub(super) fn visit_products<I: InstructionSet>(
        &self,
        isa: I,
        components: Components,
        mut visit: impl FnMut(&WordRow, &WordRow),
    ) {
        let row_bit_count = self.rows.row_bit_count;
        let row_mask = u64::MAX >> 64_usize.saturating_sub(row_bit_count);
        let [mut words, mut other_words, mut factors] = [[WordRow::ZERO; 2]; 3];
        for member in 0..self.rows.rows.len() {
            match components {
                Components::One(index) => self.read_member(isa, member, index, &mut words),
                Components::Sum => {
                    self.read_member(isa, member, 0, &mut words);
                    self.read_member(isa, member, 1, &mut other_words);
                    words[0] ^= &other_words[0];
                    words[1] ^= &other_words[1];
                }
            }
            for shift in (0..64).step_by(row_bit_count) {
                for lane in 0..ROW_LENGTH {
                    factors[0].0[lane] = words[0].0[lane] & 1 << shift;
                    factors[1].0[lane] = words[1].0[lane] >> shift & row_mask;
                }
                visit(&factors[0], &factors[1]);
            }
        }
    }

    /// Calls `visit` with each member's sum of `x_{i+1} y_{i+1}`, where this is party `i`. The next
    /// party has added those products to its message.
    #[inline(always)]
    pub(super) fn visit_common_products<I: InstructionSet>(
        &self,
        isa: I,
        mut visit: impl FnMut(usize, &WordRow),
    ) {
        let mut words = [WordRow::ZERO; 2];
        for member in 0..self.rows.rows.len() {
            self.read_member(isa, member, 1, &mut words);
            let [masks, rows] = &mut words;
            rows.0.iter_mut().zip(&masks.0).for_each(|(row, mask)| *row &= mask);
            visit(member, rows);
        }
    }

    /// Writes the outputs of `(x_i + x_{i+1})(y_i + y_{i+1}) + x_i y_i`, where this is party `i`. They
    /// are the transposed sums of the cells whose votes are those bits.
    pub(super) fn sum_local_products(&self, kernel: Kernel, outputs: &mut [WordRow]) {
        let word_count = self.words.len();
        let mut cell_sums =
            SecretBuffer::<WordRow>::new_zeroed(self.locators.count_powers() * word_count);
        let [mut first, mut second] = [[WordRow::ZERO; 2]; 2];
        let read_products = |member: usize, products: &mut [u64]| {
            dispatch!(kernel, |isa| isa.run(
                #[inline(always)]
                || {
                    self.read_member(isa, member, 0, &mut first);
                    self.read_member(isa, member, 1, &mut second);
                    let ([x0, y0], [x1, y1]) = (&first, &second);
                    for (lane, product) in (0..ROW_LENGTH).zip(products) {
                        *product = x0.0[lane] & y1.0[lane] ^ x1.0[lane] & (y0.0[lane] ^ y1.0[lane]);
                    }
                }
            ))
        };
        self.locators.create_adder(word_count).sum_powers(read_products, &mut cell_sums);
        for (outputs, sums) in outputs.chunks_mut(64).zip(cell_sums.chunks_mut(word_count)) {
            for (lane, WordRow(words)) in sums.iter_mut().enumerate() {
                kernel.run_with_features(
                    #[inline(always)]
                    || transpose_square(words),
                );
                outputs.iter_mut().zip(words).for_each(|(output, word)| output.0[lane] = *word);
            }
        }
    }
}
