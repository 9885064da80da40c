//! The polynomial in the power sums that is zero below a threshold.
//!
//! For a set `E` of exponents, let `D(E)` be the sum, over all ways to give each exponent to a
//! different voter, of the product of the voters' locators raised to their exponents. With fewer
//! voters than exponents, that sum is empty. `D({e})` is the power sum `S_e`. In characteristic 2,
//!
//! `D(E + {e}) = S_e D(E) + Σ_{f in E} S_{e + f} D(E - {f})`.

use std::collections::{BTreeMap, BTreeSet};

use super::field::WordRow;
use super::gates::{Outputs, Step, WordLayer};
use super::shares::SharedWords;
use crate::Kernel;
use crate::keys::Key;

/// Bit `e` is set if the set contains the exponent `e`.
type ExponentSet = u32;

/// The gates grow like the Fibonacci numbers. Above this threshold, they take more bits than a
/// Boolean circuit for 5,000 members.
const MAX_THRESHOLD: usize = 8;

/// Returns the pairs of sets whose products add up to `D(set)`.
fn list_products(set: ExponentSet) -> impl Iterator<Item = [ExponentSet; 2]> {
    let (exponent, rest) = (set.trailing_zeros(), set & (set - 1));
    let others =
        (0..ExponentSet::BITS).map(|other| 1 << other).filter(move |other| rest & other != 0);
    std::iter::once([1 << exponent, rest])
        .chain(others.map(move |other| [other << exponent, rest ^ other]))
}

/// Returns the sets that `D({1, ..., threshold})` needs: those of 2 exponents, of 3, and so on.
fn list_layers(threshold: usize) -> Vec<BTreeSet<ExponentSet>> {
    let mut layers = vec![BTreeSet::new(); threshold + 1];
    layers[threshold].insert((2 << threshold) - 2);
    for size in (2..=threshold).rev() {
        for [_, subset] in layers[size].clone().into_iter().flat_map(list_products) {
            layers[subset.count_ones() as usize].insert(subset);
        }
    }
    layers.split_off(2)
}

/// Returns the number of word gates in a cell's check, or `None` if `threshold` is not supported.
pub(crate) fn count_word_gates(threshold: usize) -> Option<usize> {
    let count_gates = || 1 + list_layers(threshold).iter().map(BTreeSet::len).sum::<usize>();
    (2..=MAX_THRESHOLD).contains(&threshold).then(count_gates)
}

/// Returns the public random `w_c`, without which two cells that have the same voters would cancel.
pub(super) fn derive_cell_weights(coin: &Key) -> Box<WordRow> {
    let mut cell_weights = Box::new(WordRow::ZERO);
    coin.derive_bytes("cell weights", 0, bytemuck::bytes_of_mut(&mut *cell_weights));
    cell_weights
}

/// Computes one check for each block of cells: `r Σ w_c D_c` over its cells `c`.
pub(crate) struct ThresholdPolynomial {
    kernel: Kernel,
    layers: Vec<BTreeSet<ExponentSet>>,
    block_length: usize,
    cell_weights: Box<WordRow>,
}

impl ThresholdPolynomial {
    pub fn new(kernel: Kernel, coin: &Key, threshold: usize, block_length: usize) -> Self {
        assert!(count_word_gates(threshold).is_some(), "threshold {threshold} is not supported");
        let cell_weights = derive_cell_weights(coin);
        Self { kernel, layers: list_layers(threshold), block_length, cell_weights }
    }

    /// `odd_sums` is `S_1`, `S_3` and so on, concatenated. `multipliers` has a fresh secret `r` for
    /// each block. Without it, an opened check would identify the voters.
    pub fn compute_checks(
        &self,
        odd_sums: &SharedWords,
        multipliers: SharedWords,
    ) -> Step<'_, SharedWords> {
        let threshold = self.layers.len() + 1;
        let mut values = BTreeMap::<ExponentSet, SharedWords>::new();
        for exponent in 1..2 * threshold {
            let sum = match exponent % 2 {
                0 => values[&(1 << (exponent / 2))].square_words(self.kernel),
                _ => odd_sums.select_part(exponent / 2, threshold),
            };
            values.insert(1 << exponent, sum);
        }
        self.evaluate_layer(0, values, multipliers)
    }

    fn evaluate_layer(
        &self,
        layer_index: usize,
        mut values: BTreeMap<ExponentSet, SharedWords>,
        multipliers: SharedWords,
    ) -> Step<'_, SharedWords> {
        let (kernel, sets) = (self.kernel, &self.layers[layer_index]);
        let is_last = layer_index + 1 == self.layers.len();
        let block_length = if is_last { self.block_length } else { 1 };
        let weigh_cells = |words: &SharedWords| match block_length {
            1 => words.clone(),
            _ => words.scale_rows(kernel, &self.cell_weights),
        };
        let create_linear_term = |words: &SharedWords, is_squared| match block_length {
            1 if is_squared => words.square_words(kernel),
            1 => words.clone(),
            _ => words.sum_blocks(kernel, is_squared, &self.cell_weights, block_length),
        };
        let mut layer = WordLayer { terms: Vec::new(), outputs: Outputs::Blocks(block_length) };
        let mut linear_terms = Vec::new();
        for &set in sets {
            let mut pairs = Vec::new();
            for [left, right] in list_products(set) {
                if right == 0 || right == left {
                    linear_terms.push((set, create_linear_term(&values[&left], right == left)));
                } else {
                    pairs.push([weigh_cells(&values[&left]), values[&right].clone()]);
                }
            }
            layer.terms.push(pairs);
        }
        if is_last {
            // They are zeroized while they are in the cache.
            values.clear();
        }
        layer.continue_with(move |outputs| {
            for (output_index, &set) in sets.iter().enumerate() {
                let mut value = outputs.select_part(output_index, sets.len());
                for (_, words) in linear_terms.iter().filter(|(target, _)| *target == set) {
                    value = value.add_words(kernel, words);
                }
                if is_last {
                    return WordLayer::from_sums(&[&[[&multipliers, &value]]])
                        .continue_with(Step::Finish);
                }
                values.insert(set, value);
            }
            self.evaluate_layer(layer_index + 1, values, multipliers)
        })
    }
}
