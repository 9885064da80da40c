//! The operations of a session that use word gates: checks, prepared cells and their coins.

use zeroize::Zeroizing;

use super::Session;
use super::opening::{OpeningKinds, PendingOpening};
use crate::keys::{KEY_LENGTH, Key, MaskGenerator};
use crate::linear::{
    CellSupply, Locators, MaskedRows, PreparedCells, PreparedChunk, ROW_LENGTH, RandomSource,
    SharedWords, ThresholdPolynomial,
};
use crate::{Channel, InputRange, MpcError, SecretBits};

/// A chunk's prover then works on 512 KiB, and reads 1 KiB of each member's votes.
const CHUNK_WORD_COUNT: usize = 128;

/// Each member's vote for each cell.
#[derive(Clone, Copy)]
pub(crate) enum Votes<'a> {
    /// Like [`crate::Job::read_input`], with an input for each member.
    Bits(&'a (dyn Fn(InputRange, &mut [u64]) + Sync)),
    MaskedRows(MaskedRows<'a>),
}

/// Asks for each block of cells whether any of them has `threshold` votes.
#[derive(Clone, Copy)]
pub(crate) struct CheckJob<'a> {
    pub votes: Votes<'a>,
    /// At least 1.
    pub member_count: usize,
    pub cell_count: usize,
    pub threshold: usize,
    /// A power of two up to 64, and 1 for masked rows.
    pub block_length: usize,
}

impl<C: Channel> Session<C> {
    /// Returns a verified check for each block: a word that is zero if every cell is below the
    /// threshold, and otherwise uniform. No input may change after this call, which tosses the coin.
    pub(crate) async fn compute_checks(
        &mut self,
        job: CheckJob<'_>,
    ) -> Result<SecretBits, MpcError> {
        self.begin_operation()?;
        assert!(!self.is_withholding_reports, "the coin is tossed before the inputs are final");
        let toss = self.start_toss().await?;
        self.finish_toss(toss).await?;
        let (kernel, random) = (self.kernel, self.create_random_source().await?);
        let coin = self.coin.as_ref().expect("the coin has been tossed");
        let locators = Locators::derive_from_coin(kernel, coin, job.member_count, job.threshold);
        let polynomial = &ThresholdPolynomial::new(kernel, coin, job.threshold, job.block_length);

        let word_count = job.cell_count.div_ceil(64);
        let chunk_length =
            if let Votes::Bits(_) = job.votes { CHUNK_WORD_COUNT } else { ROW_LENGTH };
        let start_chunk = |chunk: usize| {
            let words = chunk * chunk_length..word_count.min((chunk + 1) * chunk_length);
            let row_count = words.len().next_multiple_of(job.block_length);
            let multipliers = random.generate_words(chunk, row_count / job.block_length);
            let compute_checks = move |sums| polynomial.compute_checks(&sums, multipliers);
            match job.votes {
                Votes::Bits(read_input) => compute_checks(SharedWords::from_fn(
                    job.threshold * row_count,
                    |component_index, sums| {
                        let read_votes = |input_index, words_read: &mut [u64]| {
                            read_input(
                                InputRange {
                                    input_index,
                                    component_index,
                                    first_word: words.start,
                                },
                                words_read,
                            );
                        };
                        locators.sum_powers(words.len(), read_votes, sums);
                    },
                )),
                Votes::MaskedRows(rows) => {
                    rows.sum_powers(kernel, &locators, words, compute_checks)
                }
            }
        };
        let chunks =
            self.evaluate_word_gates(word_count.div_ceil(chunk_length), start_chunk).await?;

        assert!(job.cell_count.is_multiple_of(job.block_length), "the last block is partial");
        let mut checks = SecretBits::new_zeroed(2, 64 * job.cell_count / job.block_length);
        for (chunk, words) in chunks.iter().enumerate() {
            let first_check = chunk * chunk_length * 64 / job.block_length;
            (0..2).for_each(|component| {
                checks.write_words(component, first_check, words.get_words(component))
            });
        }
        self.is_aborted = false;
        Ok(checks)
    }

    /// Prepares the checks of `cell_count` cells for up to `member_count` members, in five rounds.
    /// It reads no input, so it can run before the inputs are fixed.
    pub(crate) async fn prepare_cells(
        &mut self,
        member_count: usize,
        cell_count: usize,
    ) -> Result<(), MpcError> {
        self.begin_operation()?;
        let toss = self.send_coin().await?;
        let (kernel, coin) = (self.kernel, self.receive_coin(toss).await?);
        let locators =
            Locators::derive_from_coin(kernel, &coin, member_count, CellSupply::THRESHOLD);
        let random = self.create_random_source().await?;
        let start_chunk = |chunk| PreparedChunk::prepare_cells(kernel, &locators, &random, chunk);
        let chunk_count = cell_count.div_ceil(64 * PreparedChunk::WORD_COUNT);
        let chunks = self.evaluate_word_gates(chunk_count, start_chunk).await?;
        self.supply = Some(CellSupply::new(locators, chunks));
        self.is_aborted = false;
        Ok(())
    }

    /// Returns prepared cells, if the supply suffices and the coin has been tossed.
    pub(crate) fn take_cells(
        &mut self,
        member_count: usize,
        cell_count: usize,
    ) -> Option<PreparedCells> {
        self.supply.as_mut()?.take_cells(self.kernel, self.coin.as_ref()?, member_count, cell_count)
    }

    /// Starts to toss the session's coin, unless that has been done.
    pub(super) async fn start_toss(&mut self) -> Result<Option<PendingOpening>, MpcError> {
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
