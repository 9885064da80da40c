//! The sums of fractions of the voters' locators, and the polynomial in them that is zero below a
//! threshold.
//!
//! Let `R_i` be the sum of `1 / (a + i)` over the voters' locators `a`. For a set `E` of indices, let
//! `D(E)` be the sum, over all ways to give each index `i` to a different voter, of the product of
//! those voters' `1 / (a + i)`. With fewer voters than indices, that sum is empty. By partial fractions,
//!
//! `D(E + {e}) = R_e D(E) + Σ_{f in E} (D(E) + D(E - {f} + {e})) / (e + f)`,
//!
//! so `D(E)` has degree 1 in each `R_i`.

use super::multiply_words;
use crate::Kernel;

/// Bit `i` is set if the set contains the index `i`. It also stands for the product of those `R_i`.
pub(super) type IndexSet = usize;

/// Replaces each of the nonzero `words` with its inverse.
fn invert_words(kernel: Kernel, words: &mut [u64]) {
    let multiply = |left, right| multiply_words(kernel, left, right);
    // One inversion serves all words: the product of those before a word is divided by the product
    // that includes it.
    let (mut earlier_products, mut product) = (Vec::with_capacity(words.len()), 1);
    for &word in &*words {
        earlier_products.push(product);
        product = multiply(product, word);
    }
    // The inverse is the power 2^64 - 2.
    let mut inverse = (1..64).fold(1, |power, _| {
        let root = multiply(power, product);
        multiply(root, root)
    });
    for (word, earlier_product) in words.iter_mut().zip(earlier_products).rev() {
        (*word, inverse) = (multiply(earlier_product, inverse), multiply(inverse, *word));
    }
}

/// Returns each member's term of each `R_i` with `i` below `threshold`.
///
/// A locator that equals an index has no fraction. All its terms are 0, which can only miss a vote.
pub(super) fn list_fractions(kernel: Kernel, locators: &[u64], threshold: usize) -> Vec<Vec<u64>> {
    let is_index = |locator: u64| locator < threshold as u64;
    let list_terms = |index: u64| {
        let get_denominator = |&locator: &u64| if is_index(locator) { 1 } else { locator ^ index };
        let mut terms = Vec::from_iter(locators.iter().map(get_denominator));
        invert_words(kernel, &mut terms);
        terms.iter_mut().zip(locators).for_each(|(term, &it)| *term *= u64::from(!is_index(it)));
        terms
    };
    (0..threshold as u64).map(list_terms).collect()
}

/// Returns the coefficient of each monomial in `D({0, ..., threshold - 1})`.
pub(super) fn list_coefficients(kernel: Kernel, threshold: usize) -> Vec<u64> {
    let mut inverses = Vec::from_iter(1..threshold.next_power_of_two() as u64);
    invert_words(kernel, &mut inverses);
    // A polynomial's monomials are subsets of its set, so none is numerically higher than the set.
    let mut polynomials: Vec<Vec<u64>> = vec![vec![1]];
    for set in 1..1_usize << threshold {
        let index = set.ilog2() as usize;
        let rest = set ^ 1 << index;
        let mut sum = [&vec![0; 1 << index][..], &polynomials[rest]].concat();
        for other in (0..index).filter(|other| rest >> other & 1 == 1) {
            let inverse = inverses[(index ^ other) - 1];
            for polynomial in [&polynomials[rest], &polynomials[set ^ 1 << other]] {
                for (sum, &term) in sum.iter_mut().zip(polynomial).filter(|(_, term)| **term != 0) {
                    *sum ^= multiply_words(kernel, term, inverse);
                }
            }
        }
        polynomials.push(sum);
    }
    polynomials.pop().expect("the empty set has a polynomial")
}
