//! Word gates: sums of products in GF(2^64). A party sends one word for each sum, however many
//! products it has.

use sodalis_sketch::SecretBuffer;

use super::field::{WordRow, multiply_rows};
use super::shares::{SharedWords, add_block_sums};
use crate::kernel::{FieldInstructions, InstructionSet, Kernel, dispatch};

/// The elementwise sum of the products of `pairs`.
pub(crate) struct Term {
    pub pairs: Vec<[SharedWords; 2]>,
    /// The outputs to which it is added.
    pub output_indices: Vec<usize>,
}

impl Term {
    /// Returns one row of the sum at `sum_index` in [`WordLayer::sum_local_products`].
    #[inline(always)]
    fn sum_products<I: InstructionSet>(&self, isa: I, sum_index: usize, row: usize) -> WordRow {
        let mut sum = WordRow::ZERO;
        for [x, y] in &self.pairs {
            let x = [&x.get_component(0)[row], &x.get_component(1)[row]];
            let y = [&y.get_component(0)[row], &y.get_component(1)[row]];
            sum ^= &match sum_index {
                0 | 1 => multiply_rows(isa, x[sum_index], y[sum_index]),
                _ => multiply_rows(isa, &(*x[0] ^ x[1]), &(*y[0] ^ y[1])),
            };
        }
        sum
    }
}

/// The gates of one chunk in one round. All factors have the same number of rows.
pub(crate) struct WordLayer {
    pub terms: Vec<Term>,
    pub output_count: usize,
    /// An output has one word for this many consecutive products: a power of two that divides both
    /// the length of a row and the number of rows.
    pub block_length: usize,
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
        let create_term = |(output_index, pairs): (usize, &&[[&SharedWords; 2]])| Term {
            pairs: pairs.iter().map(|pair| pair.map(SharedWords::clone)).collect(),
            output_indices: vec![output_index],
        };
        let terms = sums.iter().enumerate().map(create_term).collect();
        Self { terms, output_count: sums.len(), block_length: 1 }
    }

    pub fn continue_with<'a, T>(
        self,
        continuation: impl FnOnce(SharedWords) -> Step<'a, T> + Send + 'a,
    ) -> Step<'a, T> {
        Step::Multiply(self, Box::new(continuation))
    }

    pub fn count_factor_rows(&self) -> usize {
        self.terms[0].pairs[0][0].count_rows()
    }

    pub fn count_product_rows(&self) -> usize {
        self.list_pairs().count() * self.count_factor_rows()
    }

    pub fn count_output_rows(&self) -> usize {
        self.output_count * self.count_factor_rows() / self.block_length
    }

    /// Returns one component of the left (`side` 0) or right factors of all products.
    pub fn list_factor_rows(
        &self,
        side: usize,
        component_index: usize,
    ) -> impl Iterator<Item = &WordRow> {
        self.list_pairs().flat_map(move |pair| pair[side].get_component(component_index))
    }

    /// Returns for each output the sums of `x_i y_i`, of `x_{i+1} y_{i+1}` and of
    /// `(x_i + x_{i+1})(y_i + y_{i+1})`, where this is party `i`.
    pub fn sum_local_products(&self, kernel: Kernel) -> [SecretBuffer<WordRow>; 3] {
        let row_count = self.count_factor_rows();
        assert!(row_count.is_multiple_of(self.block_length), "an output has a partial row");
        // With many outputs, tabulating the sums of all subsets of a few terms saves additions.
        let group_length = if self.output_count < 64 { 1 } else { 6 };
        let groups = self.terms.chunks(group_length);
        let mut subsets = vec![0u8; groups.len() * self.output_count];
        for (index, term) in self.terms.iter().enumerate() {
            let subsets = &mut subsets[index / group_length * self.output_count..];
            let bit = 1 << (index % group_length);
            term.output_indices.iter().for_each(|&output| subsets[output] |= bit);
        }
        let mut table = SecretBuffer::<WordRow>::new_zeroed(1 << group_length);
        std::array::from_fn(|sum_index| {
            let mut buffer = SecretBuffer::new_zeroed(self.count_output_rows());
            let (sums, table) = (&mut *buffer, &mut *table);
            for (terms, subsets) in groups.clone().zip(subsets.chunks(self.output_count)) {
                dispatch!(kernel, |isa| isa.run(
                    #[inline(always)]
                    || for row in 0..row_count {
                        for (index, term) in terms.iter().enumerate() {
                            let sum = term.sum_products(isa, sum_index, row);
                            for subset in 0..1 << index {
                                table[(1 << index) + subset] = sum ^ &table[subset];
                            }
                        }
                        for (output, &subset) in subsets.iter().enumerate() {
                            if subset != 0 {
                                let sum = &table[usize::from(subset)];
                                add_block_sums(
                                    sums,
                                    output * row_count + row,
                                    sum,
                                    self.block_length,
                                );
                            }
                        }
                    }
                ));
            }
            buffer
        })
    }

    fn list_pairs(&self) -> impl Iterator<Item = &[SharedWords; 2]> {
        self.terms.iter().flat_map(|term| &term.pairs)
    }
}
