//! Checks for "at least 3 votes" whose gates are evaluated and proved before any vote exists.
//!
//! A prepared cell has secret pads `λ` for its power sums, and a secret multiplier `r`. Once
//! `s = S + λ` is public, `r (S_1 S_5 + S_1^3 S_3 + S_3^2 + S_1^6)` is linear in `r` and in seven
//! prepared coefficients.
//!
//! Few members' votes are shorter than their sums. Each member then gets a *slot*, which has a
//! locator and a pad bit for each cell. The padded votes are opened, and `λ` is the pads' power sums.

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
    /// The words of each slot in turn. Without slots, the rows of each of `λ`.
    pads: SharedWords,
    /// Those of the values of [`list_public_factors`].
    coefficients: [SharedWords; COEFFICIENT_COUNT],
}

impl PreparedChunk {
    pub const WORD_COUNT: usize = ROW_LENGTH;

    pub fn prepare_cells<'a>(
        kernel: Kernel,
        slots: Option<&Locators>,
        random: &RandomSource,
        chunk_index: usize,
    ) -> Step<'a, Self> {
        let sum_row_count = CellSupply::THRESHOLD * Self::WORD_COUNT;
        let pads = random
            .generate_words(2 * chunk_index, slots.map_or(sum_row_count, Locators::count_members));
        let r = random.generate_words(2 * chunk_index + 1, Self::WORD_COUNT);
        let sums = slots.map_or(pads.clone(), |slots| {
            let mut adder = slots.create_adder(Self::WORD_COUNT);
            SharedWords::from_fn(sum_row_count, |component, sums| {
                let pads = pads.get_component(component);
                adder.sum_powers(|slot, words| words.copy_from_slice(&pads[slot].0), sums);
            })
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
    slots: Option<Arc<Locators>>,
    unused: PreparedCells,
}

impl CellSupply {
    pub const THRESHOLD: usize = 3;

    pub fn new(kernel: Kernel, slots: Option<Locators>, chunks: Vec<PreparedChunk>) -> Self {
        let cell_count = 64 * PreparedChunk::WORD_COUNT * chunks.len();
        let unused = PreparedCells { kernel, chunks: chunks.into(), first_word: 0, cell_count };
        Self { slots: slots.map(Arc::new), unused }
    }

    /// Removes `cell_count` cells, unless too few are left or they have slots.
    pub fn take_sum_pads(&mut self, cell_count: usize) -> Option<SumPads> {
        self.slots.is_none().then(|| self.take_cells(cell_count))?.map(SumPads)
    }

    /// Removes `cell_count` cells, unless too few are left or they have too few slots.
    ///
    /// `coin` assigns the slots. It must be tossed after the votes are fixed, since their locators
    /// were not.
    pub fn take_vote_pads(
        &mut self,
        coin: &Key,
        member_count: usize,
        cell_count: usize,
    ) -> Option<VotePads> {
        let slots = self.slots.clone().filter(|slots| member_count <= slots.count_members())?;
        let mut slot_owners: Vec<usize> = (0..slots.count_members()).collect();
        slot_owners.sort_by_cached_key(|&member| *coin.derive_key("slots", member).expose_bytes());
        Some(VotePads { cells: self.take_cells(cell_count)?, slots, slot_owners })
    }

    fn take_cells(&mut self, cell_count: usize) -> Option<PreparedCells> {
        let (unused, word_count) = (&mut self.unused, cell_count.div_ceil(64));
        unused.cell_count = unused.cell_count.checked_sub(64 * word_count)?;
        let cells = PreparedCells { chunks: unused.chunks.clone(), cell_count, ..*unused };
        unused.first_word += word_count;
        Some(cells)
    }
}

/// Consecutive cells of a supply.
struct PreparedCells {
    kernel: Kernel,
    chunks: Arc<[PreparedChunk]>,
    first_word: usize,
    cell_count: usize,
}

impl PreparedCells {
    /// Returns the chunk of each word of 64 cells, and its index in that chunk.
    fn list_words(&self) -> impl Iterator<Item = (&PreparedChunk, usize)> {
        let (words, length) = (self.first_word.., PreparedChunk::WORD_COUNT);
        words
            .take(self.cell_count.div_ceil(64))
            .map(move |word| (&self.chunks[word / length], word % length))
    }

    /// `get_sum` receives the position of a word and the index of a power, and returns that `s`.
    fn compute_checks<'a>(self, get_sum: impl Fn(usize, usize) -> &'a WordRow) -> SecretBits {
        let mut checks = SecretBits::new_zeroed(2, 64 * self.cell_count);
        for (position, (chunk, word_index)) in self.list_words().enumerate() {
            let sums = std::array::from_fn(|power| get_sum(position, power));
            let rows = dispatch!(self.kernel, |isa| chunk.compute_checks(isa, word_index, sums));
            for (component, row) in rows.iter().enumerate() {
                checks.write_words(component, position * ROW_LENGTH, &row.0);
            }
        }
        checks
    }
}

/// Prepared cells for which the padded power sums are opened.
pub(crate) struct SumPads(PreparedCells);

impl SumPads {
    /// Appends a component of the three padded sums of each word to `padded`. `sums` has the rows of
    /// each power in turn, for the words from `first_word` on.
    pub fn append_padded_sums(
        &self,
        first_word: usize,
        sums: &SharedWords,
        component: usize,
        padded: &mut Vec<u64>,
    ) {
        let sums: [_; CellSupply::THRESHOLD] = sums.split_parts();
        for (row, (chunk, word_index)) in
            (0..sums[0].count_rows()).zip(self.0.list_words().skip(first_word))
        {
            let pads = chunk.pads.get_component(component).chunks(PreparedChunk::WORD_COUNT);
            for (sums, pads) in sums.iter().zip(pads) {
                padded.extend((sums.get_component(component)[row] ^ &pads[word_index]).0);
            }
        }
    }

    /// Returns a check for each cell, without communication.
    pub fn compute_checks(self, padded_sums: &[WordRow]) -> SecretBits {
        self.0.compute_checks(|position, power| {
            &padded_sums[position * CellSupply::THRESHOLD + power]
        })
    }
}

/// Prepared cells for which the padded votes are opened.
pub(crate) struct VotePads {
    cells: PreparedCells,
    slots: Arc<Locators>,
    /// The member of each slot. Spare slots belong to members past the last, which never vote.
    slot_owners: Vec<usize>,
}

impl VotePads {
    /// Returns the pads of each member, and then those of the spare slots.
    pub fn read_pads(&self) -> Vec<SecretBits> {
        let create_pads = |_| SecretBits::new_zeroed(2, self.cells.cell_count);
        let mut pads: Vec<SecretBits> = self.slot_owners.iter().map(create_pads).collect();
        for component in 0..2 {
            let sources: Vec<&[u64]> = self
                .cells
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
        let word_count = self.cells.cell_count.div_ceil(64);
        let mut sums = vec![WordRow::ZERO; CellSupply::THRESHOLD * word_count];
        let read_votes = |slot: usize, words: &mut [u64]| {
            words.copy_from_slice(padded_votes[self.slot_owners[slot]]);
        };
        self.slots.create_adder(word_count).sum_powers(read_votes, &mut sums);
        self.cells.compute_checks(|position, power| &sums[power * word_count + position])
    }
}
