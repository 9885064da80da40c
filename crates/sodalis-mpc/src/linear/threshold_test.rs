//! The word gates that evaluate the polynomial of [`super::fractions`] for blocks of cells.
//!
//! A gate sends one word however many products it adds up, and linear combinations are local. So the
//! sums are split into a first pair, a second pair and the rest. Once the monomials of both pairs
//! exist, the cofactor of any monomial of the rest is a single gate.

use std::collections::BTreeMap;

use super::field::{ROW_LENGTH, WordRow, multiply_rows, sum_products};
use super::fractions::{IndexSet, list_coefficients, list_fractions};
use super::gates::{Step, Term, WordLayer};
use super::power_sums::{Locators, draw_locators};
use super::shares::{SharedWords, add_block_sums};
use crate::kernel::{FieldInstructions, Kernel, dispatch};
use crate::keys::Key;

/// The gates double with each further vote. From 10 votes on, they would take more bits than a Boolean
/// circuit for 5,000 members.
const MAX_THRESHOLD: usize = 8;
const FIRST_PAIR: IndexSet = 0b0011;
const SECOND_PAIR: IndexSet = 0b1100;

type Monomials = BTreeMap<IndexSet, SharedWords>;

/// Returns the nonempty subsets of `set` whose indices are below `threshold`.
fn list_subsets(set: IndexSet, threshold: usize) -> impl Iterator<Item = IndexSet> + Clone {
    (1..1 << threshold).filter(move |subset| subset & !set == 0)
}

/// Returns the monomials of the sums outside both pairs.
fn list_other_monomials(threshold: usize) -> impl Iterator<Item = IndexSet> + Clone {
    list_subsets(!(FIRST_PAIR | SECOND_PAIR), threshold)
}

/// Returns the monomials that the first layer and the second layer compute.
fn list_products(threshold: usize) -> [Vec<IndexSet>; 2] {
    let pairs = [FIRST_PAIR, SECOND_PAIR].into_iter().flat_map(|it| list_subsets(it, threshold));
    let products = pairs.chain(list_other_monomials(threshold)).filter(|it| it.count_ones() > 1);
    products.partition(|set| set.count_ones() == 2).into()
}

/// Returns the number of word gates in a cell's check, or `None` if `threshold` is not supported.
pub(crate) fn count_word_gates(threshold: usize) -> Option<usize> {
    let count_gates = || {
        let cofactor_count = list_other_monomials(threshold).count() + usize::from(threshold > 2);
        list_products(threshold).concat().len() + cofactor_count + 1
    };
    (2..=MAX_THRESHOLD).contains(&threshold).then(count_gates)
}

/// Returns the gate for the monomial `set`, whose second factor has up to two sums.
fn create_product(monomials: &Monomials, set: IndexSet) -> Term {
    let first_factor = (0..set.count_ones() / 2)
        .fold(0, |factor: IndexSet, _| factor | 1 << (set ^ factor).trailing_zeros());
    vec![[first_factor, set ^ first_factor].map(|factor| monomials[&factor].clone())]
}

/// Computes one check for each block of cells: `r Σ w_c D_c` over its cells `c`.
pub(crate) struct ThresholdTest {
    kernel: Kernel,
    threshold: usize,
    block_length: usize,
    /// For each monomial, its coefficient times the public random `w_c`. Without those, two cells that
    /// have the same voters would cancel.
    coefficients: Vec<WordRow>,
}

impl ThresholdTest {
    pub fn new(kernel: Kernel, coin: &Key, threshold: usize, block_length: usize) -> Self {
        assert!(count_word_gates(threshold).is_some(), "threshold {threshold} is not supported");
        let mut cell_weights = WordRow([1; ROW_LENGTH]);
        if block_length > 1 {
            coin.derive_bytes("cell weights", 0, bytemuck::bytes_of_mut(&mut cell_weights));
        }
        let weigh_coefficient = |coefficient| {
            dispatch!(kernel, |isa| multiply_rows(isa, &WordRow([coefficient; _]), &cell_weights))
        };
        let coefficients = list_coefficients(kernel, threshold).into_iter().map(weigh_coefficient);
        Self { kernel, threshold, block_length, coefficients: coefficients.collect() }
    }

    /// Returns each member's terms of the sums that the test reads.
    pub fn derive_locators(&self, coin: &Key, member_count: usize) -> Locators {
        let locators = draw_locators(coin, member_count);
        Locators::from_powers(self.kernel, list_fractions(self.kernel, &locators, self.threshold))
    }

    /// `sums` is `R_0`, `R_1` and so on, concatenated. `multipliers` has a fresh secret `r` for each
    /// block. Without it, an opened check would identify the voters.
    pub fn compute_checks(
        &self,
        sums: &SharedWords,
        multipliers: SharedWords,
    ) -> Step<'_, SharedWords> {
        let select_sum = |index| (1_usize << index, sums.select_part(index, self.threshold));
        let mut monomials = Monomials::from_iter((0..self.threshold).map(select_sum));
        let [sets, later_sets] = list_products(self.threshold);
        let terms = sets.iter().map(|&set| create_product(&monomials, set)).collect();
        evaluate_gates(terms, 1, move |products| {
            monomials.extend(sets.into_iter().zip(products));
            self.compute_cofactors(monomials, later_sets, multipliers)
        })
    }

    /// Computes the cofactor of each monomial outside both pairs, and the monomials `sets`.
    fn compute_cofactors(
        &self,
        mut monomials: Monomials,
        sets: Vec<IndexSet>,
        multipliers: SharedWords,
    ) -> Step<'_, SharedWords> {
        let others = list_other_monomials(self.threshold);
        let products = sets.iter().map(|&set| create_product(&monomials, set));
        let cofactors = others.clone().map(|other| self.create_cofactor(&monomials, other));
        evaluate_gates(products.chain(cofactors).collect(), 1, move |mut outputs| {
            let cofactors = outputs.split_off(sets.len());
            monomials.extend(sets.into_iter().zip(outputs));
            let mut term = self.create_cofactor(&monomials, 0);
            for (other, cofactor) in others.zip(cofactors) {
                let linear_part = self.combine_first_pair(&monomials, other, 1);
                term.push([
                    monomials[&other].clone(),
                    cofactor.add_words(self.kernel, &linear_part),
                ]);
            }
            let linear_part = self.combine_first_pair(&monomials, 0, self.block_length);
            self.compute_blocks(term, linear_part, multipliers)
        })
    }

    fn compute_blocks(
        &self,
        term: Term,
        linear_part: SharedWords,
        multipliers: SharedWords,
    ) -> Step<'_, SharedWords> {
        let terms = if term.is_empty() { Vec::new() } else { vec![term] };
        evaluate_gates(terms, self.block_length, move |outputs| {
            let value = outputs.iter().fold(linear_part, |sum, it| sum.add_words(self.kernel, it));
            WordLayer::from_sums(&[&[[&multipliers, &value]]]).continue_with(Step::Finish)
        })
    }

    /// Returns the part of the cofactor of the monomial `set` that depends on the second pair.
    fn create_cofactor(&self, monomials: &Monomials, set: IndexSet) -> Term {
        let create_pair = |second: IndexSet| {
            [monomials[&second].clone(), self.combine_first_pair(monomials, set | second, 1)]
        };
        list_subsets(SECOND_PAIR, self.threshold).map(create_pair).collect()
    }

    /// Returns the polynomial in the first pair by which the monomial `set` of the other sums is
    /// multiplied, added up over each `block_length` cells.
    fn combine_first_pair(
        &self,
        monomials: &Monomials,
        set: IndexSet,
        block_length: usize,
    ) -> SharedWords {
        let [constant, first, second, both] = [0, 1, 2, 3].map(|it| &self.coefficients[set | it]);
        let row_count = monomials[&FIRST_PAIR].count_rows();
        SharedWords::from_fn(row_count / block_length, |component_index, sums| {
            let [xs, ys, products] =
                [1, 2, 3].map(|set| monomials[&set].get_component(component_index));
            dispatch!(self.kernel, |isa| isa.run(
                #[inline(always)]
                || {
                    for (index, ((x, y), product)) in xs.iter().zip(ys).zip(products).enumerate() {
                        let pairs = [[x, first], [y, second], [product, both]];
                        // There are three components, so a constant in each is added to their sum.
                        let row = sum_products(isa, pairs) ^ constant;
                        add_block_sums(sums, index, &row, block_length);
                    }
                }
            ));
        })
    }
}

/// Passes the output of each of `terms` to `continuation`. Without terms, that takes no round.
fn evaluate_gates<'a>(
    terms: Vec<Term>,
    block_length: usize,
    continuation: impl FnOnce(Vec<SharedWords>) -> Step<'a, SharedWords> + Send + 'a,
) -> Step<'a, SharedWords> {
    let gate_count = terms.len();
    if gate_count == 0 {
        return continuation(Vec::new());
    }
    WordLayer::Terms { terms, block_length }.continue_with(move |outputs| {
        continuation((0..gate_count).map(|index| outputs.select_part(index, gate_count)).collect())
    })
}
