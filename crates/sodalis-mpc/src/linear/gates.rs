//! Word gates: sums of products in GF(2^64). A party sends one word for each sum, however many
//! products it has.

use std::sync::Arc;

use sodalis_sketch::SecretBuffer;

use super::field::{ProductSum, ROW_LENGTH, WordRow};
use super::power_sums::Locators;
use super::shares::{SharedWords, add_block_sums};
use crate::bits::transpose_square;
use crate::kernel::{InstructionSet, Kernel, dispatch};

/// The elementwise sum of the products of some pairs of factors.
pub(crate) type Term = Vec<[SharedWords; 2]>;

/// Returns one row of `term`, for the sum at `sum_index` in [`WordLayer::sum_local_products`].
#[inline(always)]
fn sum_term<I: InstructionSet>(isa: I, term: &Term, sum_index: usize, row: usize) -> WordRow {
    let mut sum = WordRow::ZERO;
    for [x, y] in term {
        let x =
            [x.get_component(0)[row].as_packed::<I>(), x.get_component(1)[row].as_packed::<I>()];
        let y =
            [y.get_component(0)[row].as_packed::<I>(), y.get_component(1)[row].as_packed::<I>()];
        for (index, words) in sum.as_packed_mut::<I>().iter_mut().enumerate() {
            let [x, y] = match sum_index {
                0 => [x[0][index], y[0][index]],
                1 => [x[1][index], y[1][index]],
                _ => [
                    isa.xor_packed(x[0][index], x[1][index]),
                    isa.xor_packed(y[0][index], y[1][index]),
                ],
            };
            *words =
                isa.xor_packed(*words, ProductSum::new().add_product(isa, x, y).reduce_words(isa));
        }
    }
    sum
}

/// How a layer's terms are added up.
pub(crate) enum Outputs {
    /// Each term is an output, with one word for this many consecutive products: a power of two that
    /// divides both the length of a row and the number of rows.
    Blocks(usize),
    /// Each member has a term of one row, which is zero from `lane_count` on. Output `64 p + b` is the
    /// sum of the terms of the members whose power `p` has bit `b` set.
    LocatorBits { locators: Arc<Locators>, lane_count: usize },
}

/// The gates of one chunk in one round. All factors have the same number of rows.
pub(crate) struct WordLayer {
    pub terms: Vec<Term>,
    pub outputs: Outputs,
}

/// The rest of one chunk's computation.
pub(crate) enum Step<'a, T> {
    /// The function receives the layer's outputs, concatenated.
    Multiply(WordLayer, Continuation<'a, T>),
    Finish(T),
}

pub(crate) type Continuation<'a, T> = Box<dyn FnOnce(SharedWords) -> Step<'a, T> + Send + 'a>;

impl WordLayer {
    /// Returns a layer with an output for each of `sums`, which lists its pairs of factors.
    pub fn from_sums(sums: &[&[[&SharedWords; 2]]]) -> Self {
        let create_term = |pairs: &&[[&SharedWords; 2]]| {
            pairs.iter().map(|pair| pair.map(SharedWords::clone)).collect()
        };
        Self { terms: sums.iter().map(create_term).collect(), outputs: Outputs::Blocks(1) }
    }

    pub fn continue_with<'a, T>(
        self,
        continuation: impl FnOnce(SharedWords) -> Step<'a, T> + Send + 'a,
    ) -> Step<'a, T> {
        Step::Multiply(self, Box::new(continuation))
    }

    pub fn count_factor_rows(&self) -> usize {
        self.terms[0][0][0].count_rows()
    }

    pub fn count_product_rows(&self) -> usize {
        self.list_pairs().count() * self.count_factor_rows()
    }

    pub fn count_outputs(&self) -> usize {
        match &self.outputs {
            Outputs::Blocks(_) => self.terms.len(),
            Outputs::LocatorBits { locators, .. } => 64 * locators.count_powers(),
        }
    }

    pub fn get_block_length(&self) -> usize {
        if let Outputs::Blocks(block_length) = self.outputs { block_length } else { 1 }
    }

    pub fn count_output_rows(&self) -> usize {
        self.count_outputs() * self.count_factor_rows() / self.get_block_length()
    }

    /// Returns one component of the left (`side` 0) or right factors of all products.
    pub fn list_factor_rows(&self, side: usize, component_index: usize) -> Vec<&WordRow> {
        let mut rows = Vec::with_capacity(self.count_product_rows());
        self.list_pairs().for_each(|pair| rows.extend(pair[side].get_component(component_index)));
        rows
    }

    /// Returns for each output the sums of `x_i y_i`, of `x_{i+1} y_{i+1}` and of
    /// `(x_i + x_{i+1})(y_i + y_{i+1})`, where this is party `i`.
    pub fn sum_local_products(&self, kernel: Kernel) -> [SecretBuffer<WordRow>; 3] {
        let mut buffers = [(); 3].map(|()| SecretBuffer::new_zeroed(self.count_output_rows()));
        let sums = buffers.each_mut().map(|buffer| &mut **buffer);
        dispatch!(kernel, |isa| match &self.outputs {
            Outputs::Blocks(block_length) => self.sum_blocks(isa, *block_length, sums),
            Outputs::LocatorBits { locators, lane_count } => {
                self.sum_by_locator_bits(isa, locators, *lane_count, sums)
            }
        });
        buffers
    }

    fn sum_blocks<I: InstructionSet>(
        &self,
        isa: I,
        block_length: usize,
        sums: [&mut [WordRow]; 3],
    ) {
        let (row_count, [first, second, third]) = (self.count_factor_rows(), sums);
        assert!(row_count.is_multiple_of(block_length), "an output has a partial row");
        isa.run(
            #[inline(always)]
            || {
                for (output, term) in self.terms.iter().enumerate() {
                    for row in 0..row_count {
                        let index = output * row_count + row;
                        add_block_sums(first, index, &sum_term(isa, term, 0, row), block_length);
                        add_block_sums(second, index, &sum_term(isa, term, 1, row), block_length);
                        add_block_sums(third, index, &sum_term(isa, term, 2, row), block_length);
                    }
                }
            },
        );
    }

    /// The outputs are the transposed power sums of the cells whose votes are the terms' bits.
    fn sum_by_locator_bits<I: InstructionSet>(
        &self,
        isa: I,
        locators: &Locators,
        lane_count: usize,
        sums: [&mut [WordRow]; 3],
    ) {
        let mut adder = locators.create_adder(lane_count);
        let mut cell_sums =
            SecretBuffer::<WordRow>::new_zeroed(locators.count_powers() * lane_count);
        for (sum_index, sums) in sums.into_iter().enumerate() {
            let read_term = |member: usize, words: &mut [u64]| {
                isa.run(
                    #[inline(always)]
                    || {
                        words.copy_from_slice(
                            &sum_term(isa, &self.terms[member], sum_index, 0).0[..lane_count],
                        )
                    },
                )
            };
            adder.sum_powers(read_term, &mut cell_sums);
            for (sums, cell_sums) in
                sums.chunks_mut(ROW_LENGTH).zip(cell_sums.chunks_mut(lane_count))
            {
                for (lane, WordRow(words)) in cell_sums.iter_mut().enumerate() {
                    isa.run(
                        #[inline(always)]
                        || transpose_square(words),
                    );
                    sums.iter_mut().zip(words).for_each(|(sum, word)| sum.0[lane] = *word);
                }
            }
        }
    }

    fn list_pairs(&self) -> impl Iterator<Item = &[SharedWords; 2]> {
        self.terms.iter().flatten()
    }
}
