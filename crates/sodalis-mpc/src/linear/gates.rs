//! Word gates: sums of products in GF(2^64). A party sends one word for each sum, however many
//! products it has.

use sodalis_sketch::SecretBuffer;

use super::field::{ProductSum, WordRow};
use super::masked_sums::MaskedLayer;
use super::shares::{SharedWords, add_block_sums};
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

/// The gates of one chunk in one round.
pub(crate) enum WordLayer<'a> {
    /// Each term is an output, with one word for `block_length` consecutive products. That is a power
    /// of two that divides both the length of a row and the number of rows, which all factors share.
    Terms {
        terms: Vec<Term>,
        block_length: usize,
    },
    Masked(MaskedLayer<'a>),
}

/// What a party reads of its two components of a factor.
#[derive(Clone, Copy)]
pub(super) enum Components {
    One(usize),
    Sum,
}

/// The rest of one chunk's computation.
pub(crate) enum Step<'a, T> {
    /// The function receives the layer's outputs, concatenated.
    Multiply(WordLayer<'a>, Continuation<'a, T>),
    Finish(T),
}

pub(crate) type Continuation<'a, T> = Box<dyn FnOnce(SharedWords) -> Step<'a, T> + Send + 'a>;

impl<'a> WordLayer<'a> {
    /// Returns a layer with an output for each of `sums`, which lists its pairs of factors.
    pub fn from_sums(sums: &[&[[&SharedWords; 2]]]) -> Self {
        let create_term = |pairs: &&[[&SharedWords; 2]]| {
            pairs.iter().map(|pair| pair.map(SharedWords::clone)).collect()
        };
        Self::Terms { terms: sums.iter().map(create_term).collect(), block_length: 1 }
    }

    pub fn continue_with<T>(
        self,
        continuation: impl FnOnce(SharedWords) -> Step<'a, T> + Send + 'a,
    ) -> Step<'a, T> {
        Step::Multiply(self, Box::new(continuation))
    }

    pub fn count_product_rows(&self) -> usize {
        match self {
            Self::Terms { terms, .. } => terms.iter().flatten().count() * count_factor_rows(terms),
            Self::Masked(layer) => layer.locators.count_members() * layer.count_member_products(),
        }
    }

    pub fn count_output_rows(&self) -> usize {
        match self {
            Self::Terms { terms, block_length } => {
                terms.len() * count_factor_rows(terms) / block_length
            }
            Self::Masked(layer) => layer.count_outputs(),
        }
    }

    /// Calls `visit` with both factors of each row of products, in the order of the proof.
    #[inline(always)]
    pub(super) fn visit_products<I: InstructionSet>(
        &self,
        isa: I,
        components: Components,
        mut visit: impl FnMut(&WordRow, &WordRow),
    ) {
        let terms = match self {
            Self::Terms { terms, .. } => terms,
            Self::Masked(layer) => return layer.visit_products(isa, components, visit),
        };
        for [x, y] in terms.iter().flatten() {
            let [x, y] = [x, y].map(|words| [words.get_component(0), words.get_component(1)]);
            for row in 0..x[0].len() {
                match components {
                    Components::One(index) => visit(&x[index][row], &y[index][row]),
                    Components::Sum => visit(&(x[0][row] ^ &x[1][row]), &(y[0][row] ^ &y[1][row])),
                }
            }
        }
    }

    /// Returns for each output the sums of `x_i y_i`, of `x_{i+1} y_{i+1}` and of
    /// `(x_i + x_{i+1})(y_i + y_{i+1})`, where this is party `i`.
    ///
    /// In a masked layer, each sum is an expensive pass over all members. There, every party moves
    /// its first sum into the third, which it sends, so the first two are zero.
    pub fn sum_local_products(&self, kernel: Kernel) -> [SecretBuffer<WordRow>; 3] {
        let mut buffers = [(); 3].map(|()| SecretBuffer::new_zeroed(self.count_output_rows()));
        let sums = buffers.each_mut().map(|buffer| &mut **buffer);
        match self {
            Self::Terms { terms, block_length } => {
                dispatch!(kernel, |isa| sum_blocks(isa, terms, *block_length, sums));
            }
            Self::Masked(layer) => layer.sum_local_products(kernel, sums[2]),
        }
        buffers
    }
}

pub(super) fn count_factor_rows(terms: &[Term]) -> usize {
    terms[0][0][0].count_rows()
}

fn sum_blocks<I: InstructionSet>(
    isa: I,
    terms: &[Term],
    block_length: usize,
    [first, second, third]: [&mut [WordRow]; 3],
) {
    let row_count = count_factor_rows(terms);
    assert!(row_count.is_multiple_of(block_length), "an output has a partial row");
    isa.run(
        #[inline(always)]
        || {
            for (output, term) in terms.iter().enumerate() {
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
