//! The arithmetic of every kernel, against bit-by-bit references.

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use super::field::multiply_rows;
use super::*;
use crate::keys::Key;

fn multiply_reference(left: u64, right: u64) -> u64 {
    let add_bit =
        |sum: u64, bit: u32| (sum << 1) ^ ((sum >> 63) * 0x1b) ^ ((right >> bit & 1) * left);
    (0..64).rev().fold(0, add_bit)
}

#[test]
fn every_kernel_multiplies_words_and_elements() {
    let mut rng = StdRng::seed_from_u64(1);
    let [mut left, mut right] = [(); 2].map(|()| WordRow(rng.random()));
    (left.0[0], right.0[0]) = (u64::MAX, u64::MAX);
    let expected: [u64; 64] =
        std::array::from_fn(|lane| multiply_reference(left.0[lane], right.0[lane]));
    for kernel in Kernel::list_supported() {
        assert_eq!(
            dispatch!(kernel, |isa| multiply_rows(isa, &left, &right)).0,
            expected,
            "{kernel}"
        );
        for (&[a, b], &[c, d]) in left.0.as_chunks().0.iter().zip(right.0.as_chunks().0) {
            let [ac, ad, bc, bd] =
                [(a, c), (a, d), (b, c), (b, d)].map(|(x, y)| multiply_reference(x, y));
            let product = multiply_scalars(kernel, Element([a, b]), Element([c, d]));
            assert_eq!(product.0, [ac ^ bd, ad ^ bc ^ multiply_reference(bd, 2)], "{kernel}");
        }
    }
}

/// A polynomial whose degree is a power of two is irreducible if its root has as many conjugates.
#[test]
fn both_moduli_are_irreducible() {
    let square = |&value: &Element| Some(multiply_scalars(Kernel::detect_fastest(), value, value));
    for (root, degree) in [(Element([2, 0]), 64), (Element([0, 1]), 128)] {
        let mut conjugates = std::iter::successors(square(&root), square).take(degree);
        assert_eq!(conjugates.position(|value| value == root), Some(degree - 1));
    }
}

#[test]
fn every_kernel_sums_the_powers_of_the_voters() {
    let (mut rng, coin) = (StdRng::seed_from_u64(2), Key::copy_from(&[3; 32]));
    for (member_count, word_count) in [(1, 1), (8, 8), (13, 9), (70, 19)] {
        let votes: Vec<[u64; 19]> = (0..member_count).map(|_| rng.random()).collect();
        for kernel in Kernel::list_supported() {
            let locators = Locators::derive_from_coin(kernel, &coin, member_count, 3);
            let mut expected = vec![WordRow::ZERO; 3 * word_count];
            for (member, words) in votes.iter().enumerate() {
                let locator = locators.list_powers(member).next().unwrap();
                for (exponent, sums) in [1, 3, 5].into_iter().zip(expected.chunks_mut(word_count)) {
                    let power =
                        (0..exponent).fold(1, |power, _| multiply_reference(power, locator));
                    for cell in crate::bits::list_set_bits(&words[..word_count]) {
                        sums[cell / 64].0[cell % 64] ^= power;
                    }
                }
            }
            let mut sums = vec![WordRow::ZERO; 3 * word_count];
            let read_votes = |member: usize, words: &mut [u64]| {
                words.copy_from_slice(&votes[member][..word_count])
            };
            locators.create_adder(word_count).sum_powers(read_votes, &mut sums);
            assert!(sums == expected, "{kernel}, member_count={member_count}");
        }
    }
}

#[test]
fn polynomial_is_zero_below_the_threshold_for_any_locators() {
    let (kernel, mut rng) = (Kernel::detect_fastest(), StdRng::seed_from_u64(4));
    for threshold in 2..=8 {
        let random = Vec::from_iter((0..threshold + 2).map(|_| rng.random()));
        let locators = [&random[..], &[0, 1, 1, random[0]]].concat();
        let terms = fractions::list_fractions(kernel, &locators, threshold);
        let coefficients = fractions::list_coefficients(kernel, threshold);
        for voters in 0..1_u64 << locators.len() {
            // Each step substitutes the sum of the highest index.
            let value = terms.iter().rev().fold(coefficients.clone(), |coefficients, terms| {
                let members = crate::bits::list_set_bits(std::slice::from_ref(&voters));
                let sum = members.fold(0, |sum, member| sum ^ terms[member]);
                let (low, high) = coefficients.split_at(coefficients.len() / 2);
                low.iter()
                    .zip(high)
                    .map(|(low, &high)| low ^ multiply_reference(high, sum))
                    .collect()
            });
            let is_below = (voters.count_ones() as usize) < threshold;
            if is_below || voters >> random.len() == 0 {
                assert_eq!(value == [0], is_below, "threshold={threshold}, voters={voters:b}");
            }
        }
    }
}

#[test]
fn gate_counts_match_the_documentation() {
    let counts: Vec<_> = (1..=9).map(count_word_gates).collect();
    assert_eq!(
        counts,
        [None, Some(2), Some(3), Some(4), Some(5), Some(8), Some(15), Some(30), None]
    );
}
