//! The operations of a session that use word gates: checks, prepared cells and their coins.

use std::ops::Range;
use std::sync::Arc;

use zeroize::Zeroizing;

use super::Session;
use super::opening::{OpeningKinds, PendingOpening};
use crate::keys::{KEY_LENGTH, Key, MaskGenerator};
use crate::linear::{
    CellSupply, Locators, MaskedRows, PreparedChunk, ROW_LENGTH, RandomSource, SharedWords, Step,
    SumPads, ThresholdTest, VotePads, WordRow,
};
use crate::message::decode_values;
use crate::{Channel, InputRange, MpcError, SecretBits};

/// A chunk's prover then works on 1 MiB, and reads 2 KiB of each member's votes.
const CHUNK_WORD_COUNT: usize = 256;

/// The chunks whose padded sums share a message of 1.5 MiB.
const OPENING_CHUNK_COUNT: usize = 16;

/// Asks for each block of cells whether any of them has `threshold` votes.
#[derive(Clone, Copy)]
pub(crate) struct CheckJob<'a> {
    /// Like [`crate::Job::read_input`], with an input for each member.
    pub read_votes: &'a (dyn Fn(InputRange, &mut [u64]) + Sync),
    /// At least 1.
    pub member_count: usize,
    /// A multiple of `block_length`.
    pub cell_count: usize,
    pub threshold: usize,
    /// A power of two up to 64.
    pub block_length: usize,
}

/// Returns the words of each chunk of `chunk_length` words.
fn split_chunks(cell_count: usize, chunk_length: usize) -> Vec<Range<usize>> {
    let word_count = cell_count.div_ceil(64);
    (0..word_count)
        .step_by(chunk_length)
        .map(|start| start..word_count.min(start + chunk_length))
        .collect()
}

/// Returns the first `check_count` words of `chunks`.
fn concatenate_checks(chunks: &[SharedWords], check_count: usize) -> SecretBits {
    let mut checks = SecretBits::new_zeroed(2, 64 * check_count);
    for component in 0..2 {
        let words = chunks.iter().flat_map(|chunk| chunk.get_words(component));
        checks
            .get_component_mut(component)
            .iter_mut()
            .zip(words)
            .for_each(|(check, word)| *check = *word);
    }
    checks
}

impl<C: Channel> Session<C> {
    /// Returns a verified check for each block: a word that is zero if every cell is below the
    /// threshold, and otherwise uniform.
    pub(crate) async fn check_blocks(&mut self, job: CheckJob<'_>) -> Result<SecretBits, MpcError> {
        let CheckJob { read_votes, member_count, cell_count, threshold, block_length } = job;
        let (kernel, coin) = (self.kernel, self.begin_checks().await?);
        let test = &ThresholdTest::new(kernel, coin, threshold, block_length);
        let locators = test.derive_locators(coin, member_count);
        assert!(cell_count.is_multiple_of(block_length), "the last block is partial");
        let (random, chunks) =
            (self.create_random_source().await?, split_chunks(cell_count, CHUNK_WORD_COUNT));
        let start_chunk = |chunk: usize| {
            let (first_word, word_count) = (chunks[chunk].start, chunks[chunk].len());
            let row_count = word_count.next_multiple_of(block_length);
            let mut adder = locators.create_adder(word_count);
            let sums = SharedWords::from_fn(threshold * row_count, |component_index, sums| {
                let read_member = |input_index, words: &mut [u64]| {
                    read_votes(InputRange { input_index, component_index, first_word }, words);
                };
                adder.sum_powers(read_member, sums);
            });
            drop(adder);
            test.compute_checks(&sums, random.generate_words(chunk, row_count / block_length))
        };
        let checks = self.evaluate_word_gates(chunks.len(), start_chunk).await?;
        self.is_aborted = false;
        Ok(concatenate_checks(&checks, cell_count / block_length))
    }

    /// Returns a verified check for each of `rows`, which is zero if all its cells are below
    /// `threshold`. A row must have 64 cells, and `row_count` must be a multiple of [`ROW_LENGTH`].
    pub(crate) async fn check_whole_rows(
        &mut self,
        rows: MaskedRows<'_>,
        threshold: usize,
    ) -> Result<SecretBits, MpcError> {
        let MaskedRows { row_count, row_bit_count, .. } = rows;
        assert!(row_bit_count == 64 && row_count.is_multiple_of(ROW_LENGTH), "a chunk is partial");
        let (kernel, coin) = (self.kernel, self.begin_checks().await?);
        let test = &ThresholdTest::new(kernel, coin, threshold, row_bit_count);
        let locators = &Arc::new(test.derive_locators(coin, rows.rows.len()));
        let (random, chunks) =
            (self.create_random_source().await?, split_chunks(64 * row_count, ROW_LENGTH));
        let start_chunk = |chunk: usize| {
            let multipliers = random.generate_words(chunk, 1);
            let compute_checks = move |sums| test.compute_checks(&sums, multipliers);
            rows.sum_powers(kernel, locators, chunks[chunk].clone(), compute_checks)
        };
        let checks = self.evaluate_word_gates(chunks.len(), start_chunk).await?;
        self.is_aborted = false;
        Ok(concatenate_checks(&checks, row_count))
    }

    /// Returns a verified check for each bit of `rows`, in two rounds if there are prepared cells.
    pub(crate) async fn check_rows(
        &mut self,
        rows: MaskedRows<'_>,
        threshold: usize,
    ) -> Result<SecretBits, MpcError> {
        let (kernel, cell_count) = (self.kernel, rows.row_count * rows.row_bit_count);
        let coin = &Key::copy_from(self.begin_checks().await?.expose_bytes());
        let (random, chunks) =
            (self.create_random_source().await?, split_chunks(cell_count, ROW_LENGTH));
        let supply = self.supply.as_mut().filter(|_| threshold == CellSupply::THRESHOLD);
        let checks = if let Some(pads) = supply.and_then(|supply| supply.take_sum_pads(cell_count))
        {
            let locators =
                &Arc::new(Locators::derive_from_coin(kernel, coin, rows.rows.len(), threshold));
            let start_chunk = |chunk: usize| {
                rows.sum_powers(kernel, locators, chunks[chunk].clone(), Step::Finish)
            };
            let (sums, reports) = self.exchange_word_gates(chunks.len(), start_chunk).await?;
            let openings = self.send_padded_sums(&pads, &sums)?;
            self.check_reports(reports).await?;
            let mut padded_sums: Vec<WordRow> = Vec::new();
            for opening in openings {
                let words = opening.receive_words(&mut self.peers).await?;
                padded_sums.append(&mut decode_values(bytemuck::cast_slice(&words)));
            }
            pads.compute_checks(&padded_sums)
        } else {
            let test = &ThresholdTest::new(kernel, coin, threshold, 1);
            let locators = &Arc::new(test.derive_locators(coin, rows.rows.len()));
            let start_chunk = |chunk: usize| {
                let multipliers = random.generate_words(chunk, chunks[chunk].len());
                let compute_checks = move |sums| test.compute_checks(&sums, multipliers);
                rows.sum_powers(kernel, locators, chunks[chunk].clone(), compute_checks)
            };
            concatenate_checks(
                &self.evaluate_word_gates(chunks.len(), start_chunk).await?,
                cell_count,
            )
        };
        self.is_aborted = false;
        Ok(checks)
    }

    /// Begins an operation, and returns the coin, tossed if necessary. No input may change afterwards.
    async fn begin_checks(&mut self) -> Result<&Key, MpcError> {
        self.begin_operation()?;
        let toss = self.start_toss().await?;
        self.finish_toss(toss).await?;
        Ok(self.coin.as_ref().expect("the coin has been tossed"))
    }

    /// `sums` has the power sums of each chunk of [`ROW_LENGTH`] words.
    fn send_padded_sums(
        &mut self,
        pads: &SumPads,
        sums: &[SharedWords],
    ) -> Result<Vec<PendingOpening>, MpcError> {
        let send_chunks = |(sums, first_chunk): (&[SharedWords], usize)| {
            let components = [0, 1].map(|component| {
                let mut padded =
                    Zeroizing::new(Vec::with_capacity(sums.len() * sums[0].get_words(0).len()));
                for (sums, chunk) in sums.iter().zip(first_chunk..) {
                    pads.append_padded_sums(chunk * ROW_LENGTH, sums, component, &mut padded);
                }
                padded
            });
            PendingOpening::send_components(&mut self.peers, OpeningKinds::PADDED, components)
        };
        sums.chunks(OPENING_CHUNK_COUNT)
            .zip((0..).step_by(OPENING_CHUNK_COUNT))
            .map(send_chunks)
            .collect()
    }

    /// Prepares the checks of `cell_count` cells. With a `slot_count` they are for
    /// [`Self::take_vote_pads`], and otherwise for [`Self::check_rows`].
    ///
    /// It reads no input, so it can run before the inputs are fixed. It must precede all AND gates.
    pub(crate) async fn prepare_cells(
        &mut self,
        slot_count: Option<usize>,
        cell_count: usize,
    ) -> Result<(), MpcError> {
        self.begin_operation()?;
        assert!(self.reports[0].is_empty(), "the preparation would send withheld reports");
        let (kernel, mut slots) = (self.kernel, None);
        if let Some(slot_count) = slot_count {
            let toss = self.send_coin().await?;
            let coin = self.receive_coin(toss).await?;
            slots =
                Some(Locators::derive_from_coin(kernel, &coin, slot_count, CellSupply::THRESHOLD));
        }
        let random = self.create_random_source().await?;
        let start_chunk =
            |chunk| PreparedChunk::prepare_cells(kernel, slots.as_ref(), &random, chunk);
        let chunk_count = cell_count.div_ceil(64 * PreparedChunk::WORD_COUNT);
        let chunks = self.evaluate_word_gates(chunk_count, start_chunk).await?;
        self.supply = Some(CellSupply::new(kernel, slots, chunks));
        self.is_aborted = false;
        Ok(())
    }

    /// Returns prepared cells, if the supply suffices and the coin has been tossed.
    pub(crate) fn take_vote_pads(
        &mut self,
        member_count: usize,
        cell_count: usize,
    ) -> Option<VotePads> {
        self.supply.as_mut()?.take_vote_pads(self.coin.as_ref()?, member_count, cell_count)
    }

    /// Starts to toss the session's coin, unless that has been done.
    pub(super) async fn start_toss(&mut self) -> Result<Option<PendingOpening>, MpcError> {
        assert!(!self.is_withholding_reports, "the coin is tossed before the inputs are final");
        Ok(if self.coin.is_none() { Some(self.send_coin().await?) } else { None })
    }

    pub(super) async fn finish_toss(
        &mut self,
        toss: Option<PendingOpening>,
    ) -> Result<(), MpcError> {
        if let Some(toss) = toss {
            self.coin = Some(self.receive_coin(toss).await?);
        }
        Ok(())
    }

    /// A coin is an opened random value. The keys fix it, so no party can bias it.
    async fn send_coin(&mut self) -> Result<PendingOpening, MpcError> {
        let words = self.create_random_source().await?.generate_words(0, 1);
        let components =
            [0, 1].map(|index| Zeroizing::new(words.get_words(index)[..KEY_LENGTH / 8].to_vec()));
        PendingOpening::send_components(&mut self.peers, OpeningKinds::COIN, components)
    }

    async fn receive_coin(&mut self, toss: PendingOpening) -> Result<Key, MpcError> {
        Ok(Key::copy_from(bytemuck::cast_slice(&toss.receive_words(&mut self.peers).await?)))
    }

    /// Both holders of a component know the right key of the first of them.
    pub(super) async fn create_random_source(&mut self) -> Result<RandomSource, MpcError> {
        let index = self.take_index();
        let create_generator =
            |key: &Key| MaskGenerator::new(&key.derive_key("random words", index));
        let first = create_generator(&self.peers.receive_keys().await?.right.key);
        Ok(RandomSource([first, create_generator(&self.peers.prover_keys.right.key)]))
    }
}
