//! The messages of word gates, and this party's three roles in their proofs.
//!
//! A word gate has the message and the output components of an AND gate, with sums of products in
//! place of products. A batch of chunks advances one layer at a time, and each chunk's layer has
//! its own proof, so the chunks of a batch can use a thread each.

use std::collections::VecDeque;

use sodalis_sketch::SecretBuffer;

use super::Session;
use super::peers::KeyPair;
use super::report::Report;
use crate::linear::proof::{VerifierInput, compute_equation_share, count_messages, prove_layer};
use crate::linear::{Continuation, SharedWords, Step, WordLayer, WordRow};
use crate::message::{Message, decode_values};
use crate::proof::{Element, EquationShare, generate_masks, generate_pads};
use crate::{Channel, Kernel, MessageKind, MpcError};

/// The chunks that share a message, and so the most threads that a session uses.
const BATCH_CHUNK_COUNT: usize = 4;

/// The batches in flight. That bounds memory, and lets a root send 2 to 8 MB in each round.
const WINDOW_BATCH_COUNT: usize = 16;

/// No further batch starts while this many bytes are in flight, which high thresholds reach first.
const WINDOW_BYTE_COUNT: usize = 16 << 20;

/// Selects a layer by its index in the session, and adds errors to its products.
#[cfg(test)]
pub(super) type WordFault = (usize, fn(&mut [u64]));

/// A layer that this party has sent, and whose counterparts it has not received.
struct SentLayer<'a, T> {
    /// Unique in the session. It selects the stream of masks and the proof's keys.
    index: usize,
    layer: WordLayer<'a>,
    continuation: Continuation<'a, T>,
    /// The components of the outputs, without the peers' terms.
    outputs: [SecretBuffer<WordRow>; 2],
}

/// A layer's parts of the messages to both peers.
struct LayerMessages {
    /// The masked sums, and then the padded proof.
    gates: Vec<u8>,
    challenges: Vec<Element>,
    /// Covers the masked sums and all earlier batches.
    digest: [u8; 32],
}

/// What this party learns from a layer's counterparts.
struct ReceivedLayer<'a, T> {
    step: Step<'a, T>,
    digest: [u8; 32],
    /// The challenges and the final equation, as the left and as the right verifier.
    proofs: [(Vec<Element>, EquationShare); 2],
}

fn add_rows(sums: &mut [WordRow], terms: &[WordRow]) {
    sums.iter_mut().zip(terms).for_each(|(sum, term)| *sum ^= term);
}

impl<'a, T> SentLayer<'a, T> {
    /// Masks and proves `products`, the third result of [`WordLayer::sum_local_products`].
    fn prove_products(
        &mut self,
        kernel: Kernel,
        keys: &KeyPair,
        sent_digest: &[u8; 32],
        products: &mut [WordRow],
    ) -> LayerMessages {
        // The second component gets the masks, which are the sum of the products and the message.
        add_rows(&mut self.outputs[1], products);
        keys.masks.add_masks(self.index, bytemuck::cast_slice_mut(products));
        self.outputs.iter_mut().for_each(|component| add_rows(component, products));
        let mut gates = Vec::with_capacity(self.count_gate_bytes());
        gates.extend_from_slice(bytemuck::cast_slice(products));

        let digest = blake3::keyed_hash(sent_digest, &gates).into();
        let mut transcript = keys.left.start_transcript(self.index, &digest);
        let proof_keys = [&keys.left, &keys.right].map(|key| key.derive_proof_key(self.index));
        let pads = generate_pads(&proof_keys[1], 2 * count_messages(&self.layer));
        let mut pads = pads.iter();
        let [left, right] = proof_keys.map(|key| generate_masks(&key, 0));
        prove_layer(kernel, &self.layer, [left[0] + right[0], left[1] + right[1]], |message| {
            let padded: Vec<_> =
                message.iter().zip(&mut pads).map(|(&value, &pad)| value + pad).collect();
            gates.extend_from_slice(bytemuck::cast_slice(&padded));
            transcript.derive_challenge(&padded)
        });
        LayerMessages { gates, challenges: transcript.into_challenges(), digest }
    }

    /// `gates` is from the next party, and `challenges` from the previous one.
    fn receive_counterparts(
        self,
        kernel: Kernel,
        keys: &KeyPair,
        received_digest: &[u8; 32],
        [gates, challenges]: [&[u8]; 2],
    ) -> ReceivedLayer<'a, T> {
        let Self { index, layer, continuation, mut outputs } = self;
        let mut terms = SecretBuffer::<WordRow>::new_zeroed(layer.count_output_rows());
        let proof_keys = [&keys.right, &keys.left].map(|key| key.derive_proof_key(index));
        let mut add_terms =
            |component_index: usize, terms: &[WordRow], proof: &[Element], challenges: Vec<_>| {
                add_rows(&mut outputs[component_index], terms);
                let masks = generate_masks(&proof_keys[component_index], 0);
                let input = VerifierInput {
                    layer: &layer,
                    component_index,
                    outputs: terms,
                    proof,
                    challenges: &challenges,
                    masks,
                };
                let share = compute_equation_share(kernel, &input);
                (challenges, share)
            };

        keys.masks.add_masks(index, bytemuck::cast_slice_mut(&mut terms));
        let pads = generate_pads(&proof_keys[0], 2 * count_messages(&layer));
        let right_proof = add_terms(0, &terms, &pads, decode_values(challenges));

        let (sums, proof) = gates.split_at(size_of_val(&*terms));
        bytemuck::cast_slice_mut(&mut terms).copy_from_slice(sums);
        let (proof, digest) =
            (decode_values(proof), blake3::keyed_hash(received_digest, sums).into());
        let mut transcript = keys.left.start_transcript(index, &digest);
        for message in std::iter::once(&[][..]).chain(proof.chunks(2)) {
            transcript.derive_challenge(message);
        }
        let left_proof = add_terms(1, &terms, &proof, transcript.into_challenges());

        drop((layer, terms));
        let step = continuation(SharedWords::from_components(outputs));
        ReceivedLayer { step, digest, proofs: [left_proof, right_proof] }
    }

    fn count_gate_bytes(&self) -> usize {
        size_of_val(&*self.outputs[0]) + size_of::<[Element; 2]>() * count_messages(&self.layer)
    }

    fn count_challenge_bytes(&self) -> usize {
        size_of::<Element>() * (1 + count_messages(&self.layer))
    }
}

#[must_use = "the gates are unverified until the reports are checked"]
pub(super) struct SentReports(Vec<[Report; 2]>);

/// Each element has the index of its chunk.
type Batch<T> = Vec<(usize, T)>;

impl<C: Channel> Session<C> {
    /// Runs the steps of `chunk_count` chunks, and returns their results once every gate has been
    /// verified. That takes one round more than a chunk has layers.
    pub(super) async fn evaluate_word_gates<'a, T: Send>(
        &mut self,
        chunk_count: usize,
        start_chunk: impl Fn(usize) -> Step<'a, T> + Sync,
    ) -> Result<Vec<T>, MpcError> {
        let (results, reports) = self.exchange_word_gates(chunk_count, start_chunk).await?;
        self.check_reports(reports).await?;
        Ok(results)
    }

    pub(super) async fn check_reports(&mut self, reports: SentReports) -> Result<(), MpcError> {
        for pair in &reports.0 {
            Report::check_both(pair, self.kernel, &mut self.peers).await?;
        }
        Ok(())
    }

    /// Like [`Self::evaluate_word_gates`], but returns as soon as this party's reports are sent.
    pub(super) async fn exchange_word_gates<'a, T: Send>(
        &mut self,
        chunk_count: usize,
        start_chunk: impl Fn(usize) -> Step<'a, T> + Sync,
    ) -> Result<(Vec<T>, SentReports), MpcError> {
        let mut reports = [(); 2].map(|()| Report::new_for_word_gates());
        let (mut results, mut batches) = (Vec::new(), VecDeque::<Batch<_>>::new());
        let mut batch_starts = (0..chunk_count).step_by(BATCH_CHUNK_COUNT);
        loop {
            let sent_layers = batches.iter().flatten();
            let byte_count: usize =
                sent_layers.map(|(_, sent): &(_, SentLayer<T>)| sent.count_gate_bytes()).sum();
            let steps = if batches.len() < WINDOW_BATCH_COUNT
                && byte_count < WINDOW_BYTE_COUNT
                && let Some(start) = batch_starts.next()
            {
                let chunks = start..chunk_count.min(start + BATCH_CHUNK_COUNT);
                self.parallelism.map_tasks(chunks, |chunk| (chunk, start_chunk(chunk)))
            } else if let Some(batch) = batches.pop_front() {
                self.receive_batch(batch, &mut reports).await?
            } else {
                break;
            };
            let mut layers = Vec::new();
            for (chunk, step) in steps {
                match step {
                    Step::Multiply(layer, continuation) => {
                        layers.push((chunk, (layer, continuation)))
                    }
                    Step::Finish(result) => results.push((chunk, result)),
                }
            }
            if !layers.is_empty() {
                batches.push_back(self.send_batch(layers)?);
            }
        }
        // Earlier AND gates that are still unverified share this round.
        let mut reports = vec![std::mem::take(&mut self.reports), reports];
        reports.retain(|[left, _]| !left.is_empty());
        reports.iter().try_for_each(|pair| Report::send_both(pair, &mut self.peers))?;
        results.sort_unstable_by_key(|&(chunk, _)| chunk);
        Ok((results.into_iter().map(|(_, result)| result).collect(), SentReports(reports)))
    }

    fn send_batch<'a, T: Send>(
        &mut self,
        layers: Batch<(WordLayer<'a>, Continuation<'a, T>)>,
    ) -> Result<Batch<SentLayer<'a, T>>, MpcError> {
        let tasks: Vec<_> = layers.into_iter().map(|layer| (self.take_index(), layer)).collect();
        let prove_layer =
            |(index, (chunk, (layer, continuation))): (_, (_, (WordLayer<'a>, _)))| {
                let [first, second, mut products] = layer.sum_local_products(self.kernel);
                #[cfg(test)]
                if let Some((_, add_errors)) = self.word_fault.filter(|fault| fault.0 == index) {
                    add_errors(bytemuck::cast_slice_mut(&mut products));
                }
                let mut sent = SentLayer { index, layer, continuation, outputs: [first, second] };
                let messages = sent.prove_products(
                    self.kernel,
                    &self.peers.prover_keys,
                    &self.sent_digest,
                    &mut products,
                );
                ((chunk, sent), messages)
            };
        let (batch, messages): (Batch<_>, Vec<_>) =
            self.parallelism.map_tasks(tasks.into_iter(), prove_layer).into_iter().unzip();
        let (mut gates, mut challenges) = (Vec::new(), Vec::new());
        for parts in &messages {
            self.sent_digest = blake3::keyed_hash(&self.sent_digest, &parts.digest).into();
            gates.push(&parts.gates[..]);
            challenges.push(bytemuck::cast_slice(&parts.challenges));
        }
        let peers = &mut self.peers;
        peers.links.send_message(
            peers.previous,
            Message::concatenate_parts(MessageKind::WordGate, &gates),
        )?;
        peers.links.send_message(
            peers.next,
            Message::concatenate_parts(MessageKind::WordChallenges, &challenges),
        )?;
        Ok(batch)
    }

    async fn receive_batch<'a, T: Send>(
        &mut self,
        batch: Batch<SentLayer<'a, T>>,
        reports: &mut [Report; 2],
    ) -> Result<Batch<Step<'a, T>>, MpcError> {
        let peers = &mut self.peers;
        peers.receive_keys().await?;
        let length = batch.iter().map(|(_, sent)| sent.count_gate_bytes()).sum();
        let mut gates =
            peers.links.receive_message(peers.next, MessageKind::WordGate, length).await?;
        let length = batch.iter().map(|(_, sent)| sent.count_challenge_bytes()).sum();
        let mut challenges = peers
            .links
            .receive_message(peers.previous, MessageKind::WordChallenges, length)
            .await?;
        let keys = peers.receive_keys().await?;
        let tasks = batch.into_iter().map(|(chunk, sent)| {
            let gates = gates.split_to(sent.count_gate_bytes());
            (chunk, gates, challenges.split_to(sent.count_challenge_bytes()), sent)
        });
        let layers = self.parallelism.map_tasks(tasks, |(chunk, gates, challenges, sent)| {
            (
                chunk,
                sent.receive_counterparts(
                    self.kernel,
                    keys,
                    &self.received_digest,
                    [&gates, &challenges],
                ),
            )
        });
        let mut steps = Vec::new();
        for (chunk, ReceivedLayer { step, digest, proofs: [left, right] }) in layers {
            self.received_digest = blake3::keyed_hash(&self.received_digest, &digest).into();
            reports[0].add_shares(&keys.left.right_commitment, &left.0, &[left.1]);
            reports[1].add_shares(&keys.right.right_commitment, &right.0, &[right.1]);
            steps.push((chunk, step));
        }
        Ok(steps)
    }
}
