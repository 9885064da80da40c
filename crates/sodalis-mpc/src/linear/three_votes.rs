//! A test for "at least 3 votes" with two products a cell, where the polynomial has three.
//!
//! Over the voters' locators `a`, let `S = Σ a`, `L = Σ (a + a^2 + a^3)` and `R = Σ a / (1 + a)`.
//! Then `R (S^3 + L) + S^2` is zero for up to two voters. `PROTOCOL.md` has the proof.

use super::field::WordRow;
use super::gates::{Outputs, Step, WordLayer};
use super::multiply_words;
use super::polynomial::derive_cell_weights;
use super::power_sums::{Locators, draw_locators};
use super::shares::SharedWords;
use crate::Kernel;
use crate::keys::Key;

/// Computes what [`super::ThresholdPolynomial`] does for a threshold of 3, from other sums.
pub(crate) struct ThreeVoteTest {
    kernel: Kernel,
    block_length: usize,
    cell_weights: Box<WordRow>,
}

impl ThreeVoteTest {
    pub const THRESHOLD: usize = 3;

    pub fn new(kernel: Kernel, coin: &Key, block_length: usize) -> Self {
        Self { kernel, block_length, cell_weights: derive_cell_weights(coin) }
    }

    /// Returns each member's terms of `S`, `L` and `R`.
    pub fn derive_locators(kernel: Kernel, coin: &Key, member_count: usize) -> Locators {
        Locators::from_powers(kernel, list_terms(kernel, draw_locators(coin, member_count)).into())
    }

    /// `sums` is `S`, `L` and `R`, concatenated. `multipliers` has a fresh secret word for each block.
    pub fn compute_checks(
        &self,
        sums: &SharedWords,
        multipliers: SharedWords,
    ) -> Step<'_, SharedWords> {
        let &Self { kernel, block_length, ref cell_weights } = self;
        let [sum, cubic_sum, fraction_sum] = sums.split_parts();
        let square = sum.square_words(kernel);
        let block_squares = square.sum_blocks(kernel, false, cell_weights, block_length);
        WordLayer::from_sums(&[&[[&sum, &square]]]).continue_with(move |cube| {
            let factors =
                [fraction_sum.scale_rows(kernel, cell_weights), cube.add_words(kernel, &cubic_sum)];
            let layer =
                WordLayer { terms: vec![vec![factors]], outputs: Outputs::Blocks(block_length) };
            layer.continue_with(move |products| {
                let value = products.add_words(kernel, &block_squares);
                WordLayer::from_sums(&[&[[&multipliers, &value]]]).continue_with(Step::Finish)
            })
        })
    }
}

/// A locator of 1 has no fraction. It is replaced by 0, which can only miss a vote.
pub(super) fn list_terms(kernel: Kernel, mut locators: Vec<u64>) -> [Vec<u64>; 3] {
    let multiply = |left, right| multiply_words(kernel, left, right);
    locators.iter_mut().filter(|locator| **locator == 1).for_each(|locator| *locator = 0);
    // One inversion serves all members: each fraction is first multiplied by the denominators
    // before it, and then divided by those and its own.
    let (mut fractions, mut product) = (Vec::new(), 1);
    for &locator in &locators {
        fractions.push(multiply(locator, product));
        product = multiply(product, 1 ^ locator);
    }
    // The inverse is the power 2^64 - 2.
    let mut inverse = (1..64).fold(1, |power, _| {
        let root = multiply(power, product);
        multiply(root, root)
    });
    for (fraction, locator) in fractions.iter_mut().zip(&locators).rev() {
        *fraction = multiply(*fraction, inverse);
        inverse = multiply(inverse, 1 ^ locator);
    }
    let compute_cubic = |&locator: &u64| multiply(locator, 1 ^ multiply(locator, 1 ^ locator));
    let cubics = locators.iter().map(compute_cubic).collect();
    [locators, cubics, fractions]
}
