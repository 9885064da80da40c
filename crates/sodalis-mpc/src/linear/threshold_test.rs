//! The choice between the two tests for "at least `k` votes".

use super::gates::Step;
use super::polynomial::ThresholdPolynomial;
use super::power_sums::Locators;
use super::shares::SharedWords;
use super::three_votes::ThreeVoteTest;
use crate::Kernel;
use crate::keys::Key;

/// Computes one check for each block of cells, with the fewest products for its threshold.
pub(crate) enum ThresholdTest {
    ThreeVotes(ThreeVoteTest),
    Polynomial(ThresholdPolynomial),
}

impl ThresholdTest {
    /// Also returns the members' terms of the sums that the test reads.
    pub fn new(
        kernel: Kernel,
        coin: &Key,
        member_count: usize,
        threshold: usize,
        block_length: usize,
    ) -> (Self, Locators) {
        if threshold == ThreeVoteTest::THRESHOLD {
            let test = ThreeVoteTest::new(kernel, coin, block_length);
            (Self::ThreeVotes(test), ThreeVoteTest::derive_locators(kernel, coin, member_count))
        } else {
            let polynomial = ThresholdPolynomial::new(kernel, coin, threshold, block_length);
            let locators = Locators::derive_from_coin(kernel, coin, member_count, threshold);
            (Self::Polynomial(polynomial), locators)
        }
    }

    /// `multipliers` has a fresh secret word for each block.
    pub fn compute_checks(
        &self,
        sums: &SharedWords,
        multipliers: SharedWords,
    ) -> Step<'_, SharedWords> {
        match self {
            Self::ThreeVotes(test) => test.compute_checks(sums, multipliers),
            Self::Polynomial(polynomial) => polynomial.compute_checks(sums, multipliers),
        }
    }
}
