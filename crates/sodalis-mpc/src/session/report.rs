//! What a verifier tells the other verifier of the same prover.
//!
//! Both send a report and both check, so each party verifies both of its peers itself, and no
//! verdict has to be sent.

use crate::keys::Key;
use crate::message::{Links, Message, decode_values};
use crate::proof::{self, EquationShare, VerifierInput};
use crate::{Channel, Kernel, MessageKind, MpcError, PartyIndex};

/// Covers all proofs since the previous report.
#[derive(Default)]
pub(super) struct Report {
    /// A hash chain over the prover's key commitment and challenges, as this verifier knows them.
    transcript_digest: [u8; 32],
    shares: Vec<EquationShare>,
}

impl Report {
    pub fn add_proof(
        &mut self,
        kernel: Kernel,
        input: VerifierInput,
        key: &Key,
        commitment: &[u8; 32],
    ) {
        let mut hasher = blake3::Hasher::new_keyed(&self.transcript_digest);
        hasher.update(commitment).update(bytemuck::cast_slice(input.challenges));
        self.transcript_digest = hasher.finalize().into();
        self.shares.extend(proof::compute_equation_shares(kernel, input, key));
    }

    pub fn is_empty(&self) -> bool {
        self.shares.is_empty()
    }

    pub fn encode_message(&self) -> Message {
        let parts = [&self.transcript_digest, bytemuck::cast_slice(&self.shares)];
        Message::concatenate_parts(MessageKind::Report, &parts)
    }

    /// Receives the report of `verifier`, and accepts or rejects the proofs of `prover`.
    pub async fn check_against_peer<C: Channel>(
        &self,
        kernel: Kernel,
        links: &mut Links<C>,
        verifier: PartyIndex,
        prover: PartyIndex,
    ) -> Result<(), MpcError> {
        let length = self.transcript_digest.len() + size_of_val(&*self.shares);
        let payload = links.receive_message(verifier, MessageKind::Report, length).await?;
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
