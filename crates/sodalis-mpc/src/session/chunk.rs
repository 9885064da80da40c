//! The rounds of one chunk: its layers, the proof, and the verifiers' reports.
//!
//! The proof travels with the last AND gates. Both verifiers then exchange reports, so one round
//! later every party has checked both of its peers itself, and no verdict has to be sent.

#[cfg(test)]
mod tests;

use std::ops::{ControlFlow, Range};

use bytemuck::Pod;

use super::gates::Evaluator;
use super::opening::{OpeningKinds, PendingOpening};
use super::peers::{Peers, VerifierKey};
use crate::keys::{Key, MaskGenerator};
use crate::message::Message;
use crate::proof::{self, Element, EquationShare, Prover, Transcript, VerifierInput};
use crate::{Channel, Circuit, Job, Kernel, MessageKind, MpcError, PartyIndex, SecretBits};

/// A job's range of cells. It has its own keys and its own proof.
pub(super) struct Chunk<'a> {
    kernel: Kernel,
    /// Unique in the session.
    index: usize,
    circuit: &'a Circuit,
    evaluator: Evaluator<'a>,
    /// Hash chains over the context and the gate messages sent and received. The context commits to
    /// the inputs, so a prover that supplies one cannot choose it after it knows a challenge.
    sent_digest: [u8; 32],
    received_digest: [u8; 32],
    /// The number of rounds sent so far, which is the index of the next layer.
    round_count: usize,
    opening: Option<PendingOpening>,
    /// This party's reports as the left and as the right verifier, until they are checked.
    reports: Option<[Report; 2]>,
}

/// What a verifier tells the other verifier of the same proof.
struct Report {
    /// The hash of the prover's key commitment and challenges, as this verifier knows them.
    transcript_digest: [u8; 32],
    shares: Vec<EquationShare>,
}

impl<'a> Chunk<'a> {
    pub fn new(
        kernel: Kernel,
        job: Job<'a>,
        words: Range<usize>,
        index: usize,
        context_digest: [u8; 32],
    ) -> Self {
        Self {
            kernel,
            index,
            circuit: job.circuit,
            evaluator: Evaluator::new(kernel, job, words),
            sent_digest: context_digest,
            received_digest: context_digest,
            round_count: 0,
            opening: None,
            reports: None,
        }
    }

    /// Returns the number of AND gates times cells, padding included.
    pub fn count_gates(&self) -> usize {
        8 * size_of::<proof::Group>() * self.evaluator.count_groups()
    }

    /// Receives the previous round's messages and sends the next ones. Breaks once both peers'
    /// gates are verified and `outputs` is written.
    pub async fn run_round<C: Channel>(
        &mut self,
        peers: &mut Peers<C>,
        prover: &mut Prover,
        outputs: &mut [SecretBits],
    ) -> Result<ControlFlow<()>, MpcError> {
        self.receive_round(peers).await?;
        let gate_message = match self.round_count < self.circuit.get_depth() {
            true => Some(self.compute_layer(peers).await?),
            false => None,
        };
        if gate_message.is_none() && !self.is_report_round() {
            self.evaluator.finish_outputs(outputs);
            return Ok(ControlFlow::Break(()));
        }
        self.send_round(peers, prover, gate_message).await?;
        Ok(ControlFlow::Continue(()))
    }

    fn is_report_round(&self) -> bool {
        self.round_count > 0 && self.round_count == self.circuit.get_gate_depth()
    }

    async fn receive_round<C: Channel>(&mut self, peers: &mut Peers<C>) -> Result<(), MpcError> {
        let Some(layer_index) = self.round_count.checked_sub(1) else { return Ok(()) };
        let masks = self.derive_gate_masks(&peers.receive_keys().await?.right);
        let length = self.evaluator.get_message_length(layer_index);
        if length > 0 {
            let payload = peers.links.receive(peers.next, MessageKind::Gate, length).await?;
            self.received_digest = blake3::keyed_hash(&self.received_digest, &payload).into();
            self.evaluator.complete_gates(layer_index, &payload, &masks);
        }
        if let Some(opening) = self.opening.take() {
            self.evaluator.write_padded_values(layer_index, &opening.receive_words(peers).await?);
        }
        if let Some([left, right]) = self.reports.take() {
            // The right verifier of the next party is the previous party, and vice versa.
            let (next, previous) = (peers.next, peers.previous);
            left.check_against_peer(self.kernel, peers, previous, next).await?;
            right.check_against_peer(self.kernel, peers, next, previous).await?;
        }
        Ok(())
    }

    async fn compute_layer<C: Channel>(
        &mut self,
        peers: &mut Peers<C>,
    ) -> Result<Message, MpcError> {
        let derive_pads =
            |key: &VerifierKey| MaskGenerator::new(&key.key.derive_key("pads", self.index));
        // Both holders of a component know the right key of the first of them.
        let pads: &[_] = match self.round_count {
            0 => &[],
            _ => &[
                derive_pads(&peers.receive_keys().await?.right),
                derive_pads(&peers.prover_keys.right),
            ],
        };
        let masks = self.derive_gate_masks(&peers.prover_keys.right);
        Ok(self.evaluator.compute_layer(self.round_count, &masks, pads))
    }

    /// Sends the layer's gates and padded values, and then the proof or the reports if they are due.
    async fn send_round<C: Channel>(
        &mut self,
        peers: &mut Peers<C>,
        prover: &mut Prover,
        gate_message: Option<Message>,
    ) -> Result<(), MpcError> {
        if let Some(message) = gate_message.filter(|message| !message.get_payload().is_empty()) {
            self.sent_digest = blake3::keyed_hash(&self.sent_digest, message.get_payload()).into();
            peers.links.send(peers.previous, message)?;
        }
        if !self.circuit.get_opened_registers(self.round_count).is_empty() {
            let components = self.evaluator.read_padded_values(self.round_count);
            self.opening =
                Some(PendingOpening::send_components(peers, OpeningKinds::PADDED, components)?);
        }
        if self.round_count + 1 == self.circuit.get_gate_depth() {
            self.send_proof(peers, prover)?;
        } else if self.is_report_round() {
            self.reports =
                Some([self.verify_next(peers).await?, self.verify_previous(peers).await?]);
        }
        self.round_count += 1;
        Ok(())
    }

    fn send_proof<C: Channel>(
        &self,
        peers: &mut Peers<C>,
        prover: &mut Prover,
    ) -> Result<(), MpcError> {
        let keys = &peers.prover_keys;
        let proof = prover.prove_gates(
            self.kernel,
            &self.evaluator.get_prover_input(),
            &[&keys.left, &keys.right].map(|key| self.derive_proof_key(key)),
            self.start_transcript(&keys.left, &self.sent_digest),
        );
        let encode_elements =
            |kind, elements| Message::concatenate_parts(kind, &[bytemuck::cast_slice(elements)]);
        peers
            .links
            .send(peers.previous, encode_elements(MessageKind::Proof, &proof.padded_messages))?;
        peers.links.send(peers.next, encode_elements(MessageKind::Challenges, &proof.challenges))
    }

    /// Acts as the left verifier of the next party, and sends the report.
    async fn verify_next<C: Channel>(&self, peers: &mut Peers<C>) -> Result<Report, MpcError> {
        let group_count = self.evaluator.count_groups();
        let length = size_of::<Element>() * proof::count_proof_elements(group_count);
        let proof =
            decode_values(&peers.links.receive(peers.next, MessageKind::Proof, length).await?);
        let key = &peers.receive_keys().await?.left;
        let challenges =
            self.start_transcript(key, &self.received_digest).replay_proof(group_count, &proof);
        let (operands, products) = self.evaluator.get_left_shares();
        let input = VerifierInput { operands, products, proof: &proof, challenges: &challenges };
        let report =
            Report::compute(self.kernel, input, &self.derive_proof_key(key), &key.right_commitment);
        peers.links.send(peers.previous, report.encode())?;
        Ok(report)
    }

    /// Acts as the right verifier of the previous party, and sends the report.
    async fn verify_previous<C: Channel>(
        &mut self,
        peers: &mut Peers<C>,
    ) -> Result<Report, MpcError> {
        let group_count = self.evaluator.count_groups();
        let length = size_of::<Element>() * proof::count_challenges(group_count);
        let challenges = decode_values(
            &peers.links.receive(peers.previous, MessageKind::Challenges, length).await?,
        );
        let key = &peers.receive_keys().await?.right;
        let (proof_key, masks) = (self.derive_proof_key(key), self.derive_gate_masks(key));
        let pads = proof::generate_pads(&proof_key, group_count);
        let (operands, products) = self.evaluator.generate_right_shares(&masks);
        let input = VerifierInput { operands, products, proof: &pads, challenges: &challenges };
        let report = Report::compute(self.kernel, input, &proof_key, &key.right_commitment);
        peers.links.send(peers.next, report.encode())?;
        Ok(report)
    }

    fn derive_gate_masks(&self, right: &VerifierKey) -> MaskGenerator {
        MaskGenerator::new(&right.key.derive_key("gates", self.index))
    }

    fn derive_proof_key(&self, verifier: &VerifierKey) -> Key {
        verifier.key.derive_key("proof", self.index)
    }

    fn start_transcript(&self, left: &VerifierKey, gate_digest: &[u8; 32]) -> Transcript {
        Transcript::new(
            left.key.derive_key("salt", self.index),
            &left.right_commitment,
            gate_digest,
        )
    }
}

impl Report {
    fn compute(kernel: Kernel, input: VerifierInput, key: &Key, commitment: &[u8; 32]) -> Self {
        let digest = blake3::keyed_hash(commitment, bytemuck::cast_slice(input.challenges));
        let shares = proof::compute_equation_shares(kernel, input, key);
        Self { transcript_digest: digest.into(), shares }
    }

    fn encode(&self) -> Message {
        let parts = [&self.transcript_digest, bytemuck::cast_slice(&self.shares)];
        Message::concatenate_parts(MessageKind::Report, &parts)
    }

    /// Receives the report of `verifier`, and accepts or rejects the proof of `prover`.
    async fn check_against_peer<C: Channel>(
        &self,
        kernel: Kernel,
        peers: &mut Peers<C>,
        verifier: PartyIndex,
        prover: PartyIndex,
    ) -> Result<(), MpcError> {
        let length = self.transcript_digest.len() + size_of_val(&*self.shares);
        let payload = peers.links.receive(verifier, MessageKind::Report, length).await?;
        let (transcript_digest, shares) = payload.split_at(self.transcript_digest.len());
        if transcript_digest != self.transcript_digest {
            return Err(MpcError::TranscriptMismatch { prover });
        }
        if !proof::check_equations(kernel, [&self.shares, &decode_values(shares)]) {
            return Err(MpcError::InvalidProof { prover });
        }
        Ok(())
    }
}

fn decode_values<T: Pod>(bytes: &[u8]) -> Vec<T> {
    bytes.chunks_exact(size_of::<T>()).map(bytemuck::pod_read_unaligned).collect()
}
