//! Challenges by the Fiat-Shamir transform.

use super::{Element, list_batches};
use crate::keys::Key;

/// A hash chain over all that fixes a segment's statement, and over its padded proof messages.
///
/// It is keyed with a salt that the right verifier lacks. That verifier knows the pads, so it
/// could otherwise test guesses of the prover's values against the challenges.
pub(crate) struct Transcript {
    salt: Key,
    state: [u8; 32],
    challenges: Vec<Element>,
}

impl Transcript {
    /// `right_commitment` fixes the right verifier's masks and pads before the first challenge.
    pub fn new(salt: Key, right_commitment: &[u8; 32], gate_digest: &[u8; 32]) -> Self {
        let mut transcript = Self { salt, state: *right_commitment, challenges: Vec::new() };
        transcript.absorb_bytes(gate_digest);
        transcript
    }

    /// Returns the challenges that the prover of `padded_proof` derived.
    pub fn replay_proof(
        mut self,
        group_count: usize,
        mut padded_proof: &[Element],
    ) -> Vec<Element> {
        for length in list_batches(group_count).flat_map(|batch| batch.list_message_lengths()) {
            let message;
            (message, padded_proof) = padded_proof.split_at(length);
            self.derive_challenge(message);
        }
        self.challenges
    }

    pub fn derive_challenge(&mut self, padded_message: &[Element]) -> Element {
        self.absorb_bytes(bytemuck::cast_slice(padded_message));
        let challenge = bytemuck::pod_read_unaligned(&self.state[..size_of::<Element>()]);
        self.challenges.push(challenge);
        challenge
    }

    pub fn into_challenges(self) -> Vec<Element> {
        self.challenges
    }

    fn absorb_bytes(&mut self, bytes: &[u8]) {
        let mut hasher = blake3::Hasher::new_keyed(self.salt.expose_bytes());
        self.state = hasher.update(&self.state).update(bytes).finalize().into();
    }
}
