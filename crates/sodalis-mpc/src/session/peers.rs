//! The links to both peers, and the keys shared with them.
//!
//! Each party is the prover of its own gates. The previous party is its left verifier and the
//! next party its right verifier. The prover chooses one key for each, since those keys hide
//! only its own messages, so the first gates can be sent without waiting for a peer.

use bytes::Bytes;

use crate::keys::{KEY_LENGTH, Key, MaskGenerator};
use crate::message::{Links, Message};
use crate::{Channel, MessageKind, MpcError, PartyIndex};

const PROTOCOL_VERSION: &str = "sodalis three-party protocol v1";

/// A prover's key for one verifier, with its commitment to its key for the right verifier.
pub(super) struct VerifierKey {
    pub key: Key,
    pub right_commitment: [u8; 32],
}

/// A party's keys as the left and as the right verifier, or those that it gave its verifiers.
pub(super) struct KeyPair {
    pub left: VerifierKey,
    pub right: VerifierKey,
    /// The gate masks and one component of the random bits, both from the right key.
    pub masks: MaskGenerator,
    pub pads: MaskGenerator,
}

impl KeyPair {
    fn new(left: VerifierKey, right: VerifierKey) -> Self {
        let [masks, pads] =
            ["gates", "pads"].map(|label| MaskGenerator::new(&right.key.derive_key(label, 0)));
        Self { left, right, masks, pads }
    }
}

impl VerifierKey {
    fn from_right_key(key: Key) -> Self {
        Self { right_commitment: *key.derive_key("commitment", 0).expose_bytes(), key }
    }
}

pub(super) struct Peers<C> {
    pub links: Links<C>,
    pub next: PartyIndex,
    pub previous: PartyIndex,
    pub prover_keys: KeyPair,
    /// The next party's left key and the previous party's right key, once received.
    verifier_keys: Option<KeyPair>,
    pub context_digest: [u8; 32],
}

impl<C: Channel> Peers<C> {
    pub fn send_setup(
        channel: C,
        party: PartyIndex,
        context: &[u8; 32],
        [left_key, right_key]: [Key; 2],
    ) -> Result<Self, MpcError> {
        let context_digest = blake3::derive_key(PROTOCOL_VERSION, context);
        let right = VerifierKey::from_right_key(right_key);
        let left = VerifierKey { key: left_key, right_commitment: right.right_commitment };
        let (next, previous) = (party.get_next(), party.get_previous());
        let mut links = Links(channel);
        let left_setup = [&context_digest[..], left.key.expose_bytes(), &left.right_commitment];
        links
            .send_message(previous, Message::concatenate_parts(MessageKind::Setup, &left_setup))?;
        let right_setup = [&context_digest[..], right.key.expose_bytes()];
        links.send_message(next, Message::concatenate_parts(MessageKind::Setup, &right_setup))?;
        let prover_keys = KeyPair::new(left, right);
        Ok(Self { links, next, previous, prover_keys, verifier_keys: None, context_digest })
    }

    /// Receives the peers' setup messages on the first call, which must precede any other receive.
    pub async fn receive_keys(&mut self) -> Result<&KeyPair, MpcError> {
        let keys = match self.verifier_keys.take() {
            Some(keys) => keys,
            None => {
                let from_next = self.receive_setup(self.next, KEY_LENGTH + 32).await?;
                let from_previous = self.receive_setup(self.previous, KEY_LENGTH).await?;
                let (key, commitment) = from_next.split_at(KEY_LENGTH);
                let right_commitment = bytemuck::pod_read_unaligned(commitment);
                KeyPair::new(
                    VerifierKey { key: Key::copy_from(key), right_commitment },
                    VerifierKey::from_right_key(Key::copy_from(&from_previous)),
                )
            }
        };
        Ok(self.verifier_keys.insert(keys))
    }

    /// Returns the generator of each component of the random bits, once the keys have arrived. Both
    /// holders of a component know the right key of the first of them.
    pub fn get_pad_generators(&self) -> Option<[&MaskGenerator; 2]> {
        Some([&self.verifier_keys.as_ref()?.pads, &self.prover_keys.pads])
    }

    /// Returns the `length` bytes that follow the context digest.
    async fn receive_setup(&mut self, peer: PartyIndex, length: usize) -> Result<Bytes, MpcError> {
        let mut payload = self.links.receive_message(peer, MessageKind::Setup, 32 + length).await?;
        if payload.split_to(32) != self.context_digest[..] {
            return Err(MpcError::ContextMismatch { peer });
        }
        Ok(payload)
    }
}
