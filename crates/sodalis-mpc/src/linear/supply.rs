//! Checks for "at least 3 votes" whose gates are evaluated and proved before any vote exists.
//!
//! A prepared cell has a secret pad bit for each *slot*, and a secret multiplier `r`. Each member
//! gets a slot, and the parties open its vote XOR its pad. The votes' power sums are then `s + λ`,
//! where `s` is public and `λ` depends only on the pads. Expanding
//! `r (S_1 S_5 + S_1^3 S_3 + S_3^2 + S_1^6)` in `s` leaves `r` and seven prepared coefficients.

use std::ops::Range;
use std::sync::Arc;

use super::field::{ROW_LENGTH, WordRow, multiply_rows, sum_products};
use super::gates::{Step, WordLayer};
use super::power_sums::Locators;
use super::shares::{RandomSource, SharedWords};
use crate::SecretBits;
use crate::kernel::{InstructionSet, Kernel, dispatch};
use crate::keys::Key;

const COEFFICIENT_COUNT: usize = 8;

/// The cells of [`Self::WORD_COUNT`] words of votes.
pub(crate) struct PreparedChunk {
    /// The words of each slot in turn.
    pads: SharedWords,
    /// Those of the values of [`list_public_factors`].
    coefficients: [SharedWords; COEFFICIENT_COUNT],
}

impl PreparedChunk {
    pub const WORD_COUNT: usize = ROW_LENGTH;

    pub fn prepare_cells<'a>(
        kernel: Kernel,
        locators: &Locators,
        random: &RandomSource,
        chunk_index: usize,
    ) -> Step<'a, Self> {
        let pad_row_count = locators.count_members() * Self::WORD_COUNT / ROW_LENGTH;
        let pads = random.generate_words(2 * chunk_index, pad_row_count);
        let r = random.generate_words(2 * chunk_index + 1, Self::WORD_COUNT);
        let sums =
            SharedWords::from_fn(CellSupply::THRESHOLD * Self::WORD_COUNT, |component, sums| {
                let read_pads = |slot, words: &mut [u64]| {
                    words.copy_from_slice(
                        &pads.get_words(component)[slot * words.len()..][..words.len()],
                    );
                };
                locators.sum_powers(Self::WORD_COUNT, read_pads, sums);
            });
        // `l3` is `λ_3`, and `r_l3` is `r λ_3`. `for_s3` is the coefficient of `s_3`.
        let [l1, l3, l5] = sums.split_parts();
        let l2 = l1.square_words(kernel);
        let layer = WordLayer::from_sums(&[&[[&r, &l1]], &[[&r, &l2]], &[[&r, &l3]]]);
        layer.continue_with(move |outputs| {
            let ([r_l1, r_l2, r_l3], l4) = (outputs.split_parts(), l2.square_words(kernel));
            let layer = WordLayer::from_sums(&[
                &[[&r, &l5], [&r_l3, &l2]],
                &[[&r, &l4], [&r_l3, &l1]],
                &[[&r_l1, &l2]],
            ]);
            layer.continue_with(move |outputs| {
                let [for_s1, for_s2, for_s3] = outputs.split_parts();
                let layer = WordLayer::from_sums(&[&[[&for_s1, &l1], [&r_l3, &l3], [&r_l2, &l4]]]);
                layer.continue_with(move |constant| {
                    let coefficients = [r, r_l1, r_l2, r_l3, for_s1, for_s2, for_s3, constant];
                    Step::Finish(Self { pads, coefficients })
                })
            })
        })
    }

    /// Returns both components of the checks of the word at `word_index`, whose padded votes have
    /// the power sums `sums`.
    fn compute_checks<I: InstructionSet>(
        &self,
        isa: I,
        word_index: usize,
        sums: [&WordRow; CellSupply::THRESHOLD],
    ) -> [WordRow; 2] {
        let factors = isa.run(
            #[inline(always)]
            || list_public_factors(isa, sums),
        );
        [0, 1].map(|component| {
            let [coefficients @ .., constant] = self
                .coefficients
                .each_ref()
                .map(|words| &words.get_component(component)[word_index]);
            let pairs: [_; COEFFICIENT_COUNT - 1] =
                std::array::from_fn(|index| [coefficients[index], &factors[index]]);
            isa.run(
                #[inline(always)]
                || sum_products(isa, pairs) ^ constant,
            )
        })
    }
}

/// Returns the factors of all coefficients but the constant one.
#[inline(always)]
fn list_public_factors<I: InstructionSet>(
    isa: I,
    [s1, s3, s5]: [&WordRow; CellSupply::THRESHOLD],
) -> [WordRow; COEFFICIENT_COUNT - 1] {
    let s2 = multiply_rows(isa, s1, s1);
    let s4 = multiply_rows(isa, &s2, &s2);
    let for_l1 = multiply_rows(isa, &s2, s3) ^ s5;
    let for_l2 = multiply_rows(isa, s1, s3) ^ &s4;
    let for_l3 = multiply_rows(isa, s1, &s2);
    let polynomial = sum_products(isa, [[s1, &for_l1], [s3, s3], [&s2, &s4]]);
    [polynomial, for_l1, for_l2, for_l3, *s1, s2, *s3]
}

/// The prepared cells of a session. Each is handed out once.
pub(crate) struct CellSupply {
    /// Those of the slots.
    locators: Arc<Locators>,
    chunks: Arc<[PreparedChunk]>,
    unused_words: Range<usize>,
}

impl CellSupply {
    pub const THRESHOLD: usize = 3;

    pub fn new(locators: Locators, chunks: Vec<PreparedChunk>) -> Self {
        let unused_words = 0..chunks.len() * PreparedChunk::WORD_COUNT;
        Self { locators: locators.into(), chunks: chunks.into(), unused_words }
    }

    /// Removes `cell_count` cells, unless too few are left or they have too few slots.
    ///
    /// `coin` assigns the slots. It must be tossed after the votes are fixed, since the locators
    /// were not.
    pub fn take_cells(
        &mut self,
        kernel: Kernel,
        coin: &Key,
        member_count: usize,
        cell_count: usize,
    ) -> Option<PreparedCells> {
        let words = self.unused_words.start..self.unused_words.start + cell_count.div_ceil(64);
        if words.end > self.unused_words.end || member_count > self.locators.count_members() {
            return None;
        }
        self.unused_words.start = words.end;
        let mut slot_owners: Vec<usize> = (0..self.locators.count_members()).collect();
        slot_owners.sort_by_cached_key(|&member| *coin.derive_key("slots", member).expose_bytes());
        let (locators, chunks) = (self.locators.clone(), self.chunks.clone());
        Some(PreparedCells { kernel, locators, chunks, words, cell_count, slot_owners })
    }
}

/// Prepared cells that have been removed from their supply.
pub(crate) struct PreparedCells {
    kernel: Kernel,
    locators: Arc<Locators>,
    chunks: Arc<[PreparedChunk]>,
    words: Range<usize>,
    cell_count: usize,
    /// The member of each slot. Spare slots belong to members past the last, which never vote.
    slot_owners: Vec<usize>,
}

impl PreparedCells {
    /// Returns the pads of each member, and then those of the spare slots.
    pub fn read_pads(&self) -> Vec<SecretBits> {
        let create_pads = |_| SecretBits::new_zeroed(2, self.cell_count);
        let mut pads: Vec<SecretBits> = self.slot_owners.iter().map(create_pads).collect();
        for component in 0..2 {
            let sources: Vec<&[u64]> = self
                .list_words()
                .map(|(chunk, index)| &chunk.pads.get_words(component)[index..])
                .collect();
            for (slot, &member) in self.slot_owners.iter().enumerate() {
                for (word, source) in
                    pads[member].get_component_mut(component).iter_mut().zip(&sources)
                {
                    *word = source[slot * PreparedChunk::WORD_COUNT];
                }
            }
        }
        pads
    }

    /// Returns a check for each cell, without communication. `padded_votes` has the opened sum of
    /// the votes and the pads, in the order of [`Self::read_pads`].
    pub fn compute_checks(self, padded_votes: &[&[u64]]) -> SecretBits {
        let word_count = self.words.len();
        let mut sums = vec![WordRow::ZERO; CellSupply::THRESHOLD * word_count];
        let read_votes = |slot: usize, words: &mut [u64]| {
            words.copy_from_slice(padded_votes[self.slot_owners[slot]]);
        };
        self.locators.sum_powers(word_count, read_votes, &mut sums);
        let mut checks = SecretBits::new_zeroed(2, 64 * self.cell_count);
        for (position, (chunk, word_index)) in self.list_words().enumerate() {
            let sums = std::array::from_fn(|power| &sums[power * word_count + position]);
            let rows = dispatch!(self.kernel, |isa| chunk.compute_checks(isa, word_index, sums));
            for (component, row) in rows.iter().enumerate() {
                checks.write_words(component, position * ROW_LENGTH, &row.0);
            }
        }
        checks
    }

    /// Returns the chunk of each word, and its index in that chunk.
    fn list_words(&self) -> impl Iterator<Item = (&PreparedChunk, usize)> {
        let length = PreparedChunk::WORD_COUNT;
        self.words.clone().map(move |word| (&self.chunks[word / length], word % length))
    }
}
