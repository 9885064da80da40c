//! What a verifier tells the other verifier of the same prover.
//!
//! Both send a report and both check, so each party verifies both of its peers itself, and no
//! verdict has to be sent.

use super::peers::Peers;
use crate::keys::Key;
use crate::message::{Links, Message, decode_values};
use crate::proof::{self, Element, EquationShare, VerifierInput};
use crate::{Channel, Kernel, MessageKind, MpcError, PartyIndex, linear};

/// Covers all proofs since the previous report.
#[derive(Clone, Default)]
pub(super) struct Report {
    /// Whether the proofs are of word gates, and not of AND gates.
    has_word_gates: bool,
    /// A hash chain over the prover's key commitment and challenges, as this verifier knows them.
    transcript_digest: [u8; 32],
    shares: Vec<EquationShare>,
}

impl Report {
    pub fn new_for_word_gates() -> Self {
        Self { has_word_gates: true, ..Self::default() }
    }

    pub fn add_proof(
        &mut self,
        kernel: Kernel,
        input: VerifierInput,
        key: &Key,
        commitment: &[u8; 32],
    ) {
        let shares = proof::compute_equation_shares(kernel, input, key);
        self.add_shares(commitment, input.challenges, &shares);
    }

    pub fn add_shares(
        &mut self,
        commitment: &[u8; 32],
        challenges: &[Element],
        shares: &[EquationShare],
    ) {
        let mut hasher = blake3::Hasher::new_keyed(&self.transcript_digest);
        hasher.update(commitment).update(bytemuck::cast_slice(challenges));
        self.transcript_digest = hasher.finalize().into();
        self.shares.extend(shares);
    }

    fn get_message_kind(&self) -> MessageKind {
        if self.has_word_gates { MessageKind::WordReport } else { MessageKind::Report }
    }

    /// Sends this party's reports as the left and as the right verifier.
    pub fn send_both<C: Channel>(
        [left, right]: &[Self; 2],
        peers: &mut Peers<C>,
    ) -> Result<(), MpcError> {
        // The right verifier of the next party is the previous party, and vice versa.
        peers.links.send_message(peers.previous, left.encode_message())?;
        peers.links.send_message(peers.next, right.encode_message())
    }

    /// Receives the counterparts of [`Self::send_both`], and accepts or rejects both peers' proofs.
    pub async fn check_both<C: Channel>(
        [left, right]: &[Self; 2],
        kernel: Kernel,
        peers: &mut Peers<C>,
    ) -> Result<(), MpcError> {
        left.check_against_peer(kernel, &mut peers.links, peers.previous, peers.next).await?;
        right.check_against_peer(kernel, &mut peers.links, peers.next, peers.previous).await
    }

    pub fn is_empty(&self) -> bool {
        self.shares.is_empty()
    }

    fn encode_message(&self) -> Message {
        let parts = [&self.transcript_digest, bytemuck::cast_slice(&self.shares)];
        Message::concatenate_parts(self.get_message_kind(), &parts)
    }

    /// Receives the report of `verifier`, and accepts or rejects the proofs of `prover`.
    async fn check_against_peer<C: Channel>(
        &self,
        kernel: Kernel,
        links: &mut Links<C>,
        verifier: PartyIndex,
        prover: PartyIndex,
    ) -> Result<(), MpcError> {
        let length = self.transcript_digest.len() + size_of_val(&*self.shares);
        let payload = links.receive_message(verifier, self.get_message_kind(), length).await?;
        let (transcript_digest, shares) = payload.split_at(self.transcript_digest.len());
        if transcript_digest != self.transcript_digest {
            return Err(MpcError::TranscriptMismatch { prover });
        }
        let multiply = |left, right| match self.has_word_gates {
            true => linear::multiply_scalars(kernel, left, right),
            false => proof::multiply_scalars(kernel, left, right),
        };
        if !proof::check_equations([&self.shares, &decode_values(shares)], multiply) {
            return Err(MpcError::InvalidProof { prover });
        }
        Ok(())
    }
}
