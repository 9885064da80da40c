//! The order in which one evaluation sends and receives its messages.
//!
//! Layers of many chunks share a gate message, and consecutive gate messages share a proof. A proof
//! is sent as soon as its segment is full, so proving and verifying overlap with the transfer of
//! later gates. The order depends only on public sizes, so every party expects its peers' messages
//! in the order in which it sent its own.

use std::collections::VecDeque;
use std::ops::Range;

use zeroize::Zeroizing;

use super::Session;
use super::chunk::Chunk;
use super::opening::{OpeningKinds, PendingOpening};
use super::report::Report;
use super::segment::{SEGMENT_WORD_COUNT, Segment};
use crate::message::Message;
use crate::{Channel, Job, MessageKind, MpcError, SecretBits};

/// Chunks are started while the started ones have fewer AND gates than this, times cells, left to
/// send. That bounds memory, and lets about 2 MB be sent in each round.
pub(super) const WINDOW_GATE_COUNT: usize = 1 << 25;

/// Messages that this party has sent, and whose counterparts it has not received.
enum Exchange<'a> {
    Layers(Layers<'a>),
    /// For the oldest segment.
    Proofs,
    Reports,
}

/// One layer of each of some chunks.
struct Layers<'a> {
    chunks: Vec<Chunk<'a>>,
    /// Unique in the session. It selects the stream of masks.
    index: usize,
    /// The gates' range in their segment.
    words: Range<usize>,
    opening: Option<PendingOpening>,
}

pub(super) struct Pipeline<'a, 's, C> {
    session: &'s mut Session<C>,
    outputs: Vec<Vec<SecretBits>>,
    /// Chunks whose next layer can be computed, and the number of words of its gates.
    ready_chunks: Vec<Chunk<'a>>,
    ready_word_count: usize,
    /// The gate words that have not been sent: of all chunks, and of those not started.
    unsent_word_count: usize,
    unstarted_word_count: usize,
    /// The segment that receives the next gates.
    open_segment: Option<Segment>,
    /// Segments whose proof has been sent, oldest first.
    proved_segments: VecDeque<Segment>,
    /// Oldest first, each with its round.
    exchanges: VecDeque<(usize, Exchange<'a>)>,
    /// The round of the latest exchange received.
    received_round: usize,
}

impl<'a, 's, C: Channel> Pipeline<'a, 's, C> {
    pub fn new(session: &'s mut Session<C>, jobs: &[Job<'a>]) -> Self {
        let count_words = |job: &Job| job.circuit.count_gates() * job.cell_count.div_ceil(64);
        let word_count = jobs.iter().map(count_words).sum();
        Self {
            session,
            outputs: jobs.iter().map(|job| job.allocate_outputs(2)).collect(),
            ready_chunks: Vec::new(),
            ready_word_count: 0,
            unsent_word_count: word_count,
            unstarted_word_count: word_count,
            open_segment: None,
            proved_segments: VecDeque::new(),
            exchanges: VecDeque::new(),
            received_round: 0,
        }
    }

    /// Returns the outputs of `jobs` after the last exchange, so with every gate verified unless the
    /// session withholds its reports.
    pub async fn evaluate_jobs(
        mut self,
        jobs: &[Job<'a>],
    ) -> Result<Vec<Vec<SecretBits>>, MpcError> {
        if jobs.iter().any(|job| job.circuit.starts_with_random_bits()) {
            self.session.peers.receive_keys().await?;
        }
        if self.unsent_word_count == 0 {
            self.send_reports().await?;
        }
        for (job_index, &job) in jobs.iter().enumerate() {
            for words in job.split_chunks() {
                while self.unsent_word_count - self.unstarted_word_count >= WINDOW_GATE_COUNT / 64 {
                    self.run_step().await?;
                }
                self.unstarted_word_count -= job.circuit.count_gates() * words.len();
                let index = self.session.take_index();
                self.add_ready_chunk(Chunk::new(job_index, job, words, index))?;
            }
        }
        while !self.ready_chunks.is_empty() || !self.exchanges.is_empty() {
            self.run_step().await?;
        }
        Ok(self.outputs)
    }

    /// Sends the ready layers, unless the current round has more to receive that can join them.
    async fn run_step(&mut self) -> Result<(), MpcError> {
        let is_round_complete =
            self.exchanges.front().is_none_or(|&(round, _)| round > self.received_round);
        if is_round_complete && !self.ready_chunks.is_empty() {
            return self.send_layers();
        }
        let (round, exchange) =
            self.exchanges.pop_front().expect("a started chunk is ready or sent");
        self.received_round = round;
        match exchange {
            Exchange::Layers(layers) => self.receive_layers(layers).await,
            Exchange::Proofs => self.receive_proofs().await,
            Exchange::Reports => self.receive_reports().await,
        }
    }

    fn add_exchange(&mut self, exchange: Exchange<'a>) {
        self.exchanges.push_back((self.received_round + 1, exchange));
    }

    fn add_ready_chunk(&mut self, chunk: Chunk<'a>) -> Result<(), MpcError> {
        if !chunk.has_remaining_rounds() {
            chunk.finish_outputs(&mut self.outputs);
            return Ok(());
        }
        let sent_word_count = self.open_segment.as_ref().map_or(0, Segment::count_words);
        if sent_word_count + self.ready_word_count + chunk.count_gate_words() > SEGMENT_WORD_COUNT {
            if !self.ready_chunks.is_empty() {
                self.send_layers()?;
            }
            self.send_proof()?;
        }
        self.ready_word_count += chunk.count_gate_words();
        self.ready_chunks.push(chunk);
        Ok(())
    }

    fn send_layers(&mut self) -> Result<(), MpcError> {
        let mut chunks = std::mem::take(&mut self.ready_chunks);
        let word_count = std::mem::take(&mut self.ready_word_count);
        let index = self.session.take_index();
        let words = self.send_gates(&mut chunks, index, word_count)?;

        let padded_word_count = chunks.iter().map(Chunk::count_padded_words).sum();
        let mut opening = None;
        if padded_word_count > 0 {
            let mut components =
                [(); 2].map(|()| Zeroizing::new(Vec::with_capacity(padded_word_count)));
            for chunk in &mut chunks {
                chunk.append_padded_values(components.each_mut().map(|words| &mut **words));
            }
            let peers = &mut self.session.peers;
            opening =
                Some(PendingOpening::send_components(peers, OpeningKinds::PADDED, components)?);
        }
        self.add_exchange(Exchange::Layers(Layers { chunks, index, words, opening }));
        self.unsent_word_count -= word_count;
        if self.unsent_word_count == 0 { self.send_proof() } else { Ok(()) }
    }

    /// Computes a layer of each of `chunks`, and returns the gates' range in the open segment.
    fn send_gates(
        &mut self,
        chunks: &mut [Chunk],
        stream_index: usize,
        word_count: usize,
    ) -> Result<Range<usize>, MpcError> {
        if word_count > 0 && self.open_segment.is_none() {
            let capacity = SEGMENT_WORD_COUNT.max(word_count).min(self.unsent_word_count);
            self.open_segment = Some(Segment::new(self.session.take_index(), capacity));
        }
        let start = self.open_segment.as_ref().map_or(0, Segment::count_words);
        let session = &mut *self.session;
        let mut message = Message::new_zeroed(MessageKind::Gate, 8 * word_count);
        session.peers.prover_keys.masks.add_masks(stream_index, message.get_payload_mut());
        let mut rows = message.get_payload_mut().as_chunks_mut().0;
        for chunk in chunks {
            let length = chunk.count_gate_words();
            let rows = rows.split_off_mut(..length).expect("the message has every chunk's gates");
            let record = self.open_segment.as_mut().map(|segment| segment.extend_operands(length));
            let pads = session.peers.get_pad_generators();
            session.kernel.run_with_features(
                #[inline(always)]
                || chunk.compute_layer(pads, rows, record.unwrap_or_default()),
            );
            #[cfg(test)]
            session.gate_fault.inspect(|&fault| chunk.flip_product(fault, rows));
        }
        if word_count > 0 {
            session.sent_digest =
                blake3::keyed_hash(&session.sent_digest, message.get_payload()).into();
            session.peers.links.send_message(session.peers.previous, message)?;
        }
        Ok(start..start + word_count)
    }

    fn send_proof(&mut self) -> Result<(), MpcError> {
        if let Some(segment) = self.open_segment.take() {
            let Session { kernel, prover, peers, sent_digest, .. } = self.session;
            segment.send_proof(*kernel, prover, peers, sent_digest)?;
            self.proved_segments.push_back(segment);
            self.add_exchange(Exchange::Proofs);
        }
        Ok(())
    }

    async fn receive_layers(&mut self, layers: Layers<'a>) -> Result<(), MpcError> {
        let Layers { mut chunks, index, words, opening } = layers;
        let Session { kernel, peers, received_digest, .. } = self.session;
        peers.receive_keys().await?;
        let [mut masks, mut received]: [&mut [u64]; 2] = Default::default();
        if !words.is_empty() {
            let payload =
                peers.links.receive_message(peers.next, MessageKind::Gate, 8 * words.len()).await?;
            *received_digest = blake3::keyed_hash(received_digest, &payload).into();
            // Every earlier segment has been removed by the exchange of its proofs.
            let segment = self.proved_segments.front_mut().or(self.open_segment.as_mut());
            [masks, received] = segment.expect("gates have a segment").get_products_mut(words);
            bytemuck::cast_slice_mut(received).copy_from_slice(&payload);
            peers.receive_keys().await?.masks.add_masks(index, bytemuck::cast_slice_mut(masks));
        }
        let padded_values = match opening {
            Some(opening) => opening.receive_words(peers).await?,
            None => Vec::new(),
        };
        let (mut gate_offset, mut padded_offset) = (0, 0);
        for chunk in &mut chunks {
            let terms =
                (&masks[gate_offset..], &received[gate_offset..], &padded_values[padded_offset..]);
            gate_offset += chunk.count_gate_words();
            padded_offset += chunk.count_padded_words();
            kernel.run_with_features(
                #[inline(always)]
                || chunk.complete_layer(terms.0, terms.1, terms.2),
            );
        }
        chunks.into_iter().try_for_each(|chunk| self.add_ready_chunk(chunk))
    }

    async fn receive_proofs(&mut self) -> Result<(), MpcError> {
        let Session { kernel, peers, received_digest, reports, .. } = self.session;
        let segment = self.proved_segments.pop_front().expect("a proof was sent");
        segment.receive_proofs(*kernel, peers, received_digest, reports).await?;
        if self.unsent_word_count == 0 && self.proved_segments.is_empty() {
            self.send_reports().await?;
        }
        Ok(())
    }

    async fn send_reports(&mut self) -> Result<(), MpcError> {
        let Session { peers, reports, is_withholding_reports, .. } = self.session;
        if *is_withholding_reports || reports[0].is_empty() {
            return Ok(());
        }
        // Nothing may be sent to peers whose context has not been compared.
        peers.receive_keys().await?;
        Report::send_both(reports, peers)?;
        self.add_exchange(Exchange::Reports);
        Ok(())
    }

    async fn receive_reports(&mut self) -> Result<(), MpcError> {
        let Session { kernel, peers, reports, .. } = self.session;
        Report::check_both(&std::mem::take(reports), *kernel, peers).await
    }
}
