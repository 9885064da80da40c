//! The links to both peers, and the keys shared with them.
//!
//! Each party is the prover of its own gates. The previous party is its left verifier and the
//! next party its right verifier. The prover chooses one key for each, since those keys hide
//! only its own messages, so the first gates can be sent without waiting for a peer.

use bytes::Bytes;

use crate::keys::{KEY_LENGTH, Key, MaskGenerator};
use crate::message::{Links, Message};
use crate::proof::Transcript;
use crate::{Channel, MessageKind, MpcError, PartyIndex};

const PROTOCOL_VERSION: &str = "sodalis three-party protocol v2";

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

    fn from_prover_keys([left_key, right_key]: [Key; 2]) -> Self {
        let right = VerifierKey::from_right_key(right_key);
        Self::new(VerifierKey { key: left_key, right_commitment: right.right_commitment }, right)
    }

    fn derive_branch_keys(&self, branch_index: usize) -> Self {
        let [left, right] = [&self.left, &self.right].map(|parent| VerifierKey {
            key: parent.key.derive_key("branch", branch_index),
            right_commitment: parent.right_commitment,
        });
        Self::new(left, right)
    }
}

impl VerifierKey {
    fn from_right_key(key: Key) -> Self {
        Self { right_commitment: *key.derive_key("commitment", 0).expose_bytes(), key }
    }

    /// `proof_index` must be unique in the session.
    pub fn derive_proof_key(&self, proof_index: usize) -> Key {
        self.key.derive_key("proof", proof_index)
    }

    /// This must be a left key. `gate_digest` covers the gate messages on which the proof depends.
    pub fn start_transcript(&self, proof_index: usize, gate_digest: &[u8; 32]) -> Transcript {
        Transcript::new(
            self.key.derive_key("salt", proof_index),
            &self.right_commitment,
            gate_digest,
        )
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
    /// The context digest in this party's last setup messages.
    setup_digest: [u8; 32],
    /// The context digest in this party's last announcement, until the peers' have been received.
    announced_digest: Option<[u8; 32]>,
    /// The payloads of the last announcements of the next and of the previous party.
    pub announcements: [Bytes; 2],
}

impl<C: Channel> Peers<C> {
    pub fn send_setup(
        channel: C,
        party: PartyIndex,
        context: &[u8; 32],
        keys: [Key; 2],
    ) -> Result<Self, MpcError> {
        let mut peers = Self {
            links: Links(channel),
            next: party.get_next(),
            previous: party.get_previous(),
            prover_keys: KeyPair::from_prover_keys(keys),
            verifier_keys: None,
            context_digest: blake3::derive_key(PROTOCOL_VERSION, context),
            setup_digest: [0; 32],
            announced_digest: None,
            announcements: Default::default(),
        };
        peers.send_keys()?;
        Ok(peers)
    }

    /// Repeats the setup. All earlier messages must have been received.
    pub fn replace_keys(&mut self, keys: [Key; 2]) -> Result<(), MpcError> {
        (self.prover_keys, self.verifier_keys) = (KeyPair::from_prover_keys(keys), None);
        self.send_keys()
    }

    fn send_keys(&mut self) -> Result<(), MpcError> {
        self.setup_digest = self.context_digest;
        let Self { links, prover_keys: KeyPair { left, right, .. }, context_digest, .. } = self;
        let left_setup = [&context_digest[..], left.key.expose_bytes(), &left.right_commitment];
        let right_setup = [&context_digest[..], right.key.expose_bytes()];
        let encode_setup = |parts| Message::concatenate_parts(MessageKind::Setup, parts);
        links.send_message(self.previous, encode_setup(&left_setup))?;
        links.send_message(self.next, encode_setup(&right_setup))
    }

    pub fn send_announcement(&mut self, payload: &[u8]) -> Result<(), MpcError> {
        let earlier_digest = self.announced_digest.replace(self.context_digest);
        assert!(earlier_digest.is_none(), "the previous announcements have not been received");
        let parts = [&self.context_digest, payload];
        [self.next, self.previous].into_iter().try_for_each(|peer| {
            let message = Message::concatenate_parts(MessageKind::Announcement, &parts);
            self.links.send_message(peer, message)
        })
    }

    /// Receives the peers' setup messages and announcements, if this party has sent its own since the
    /// last call. It must precede any other receive.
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
        if let Some(digest) = self.announced_digest.take() {
            for (index, peer) in [self.next, self.previous].into_iter().enumerate() {
                let payload = self.links.receive_payload(peer, MessageKind::Announcement).await?;
                if !payload.starts_with(&digest) {
                    return Err(MpcError::ContextMismatch { peer });
                }
                self.announcements[index] = payload.slice(digest.len()..);
            }
        }
        Ok(self.verifier_keys.insert(keys))
    }

    /// Returns the generator of each component of the random bits, once the keys have arrived. Both
    /// holders of a component know the right key of the first of them.
    pub fn get_pad_generators(&self) -> Option<[&MaskGenerator; 2]> {
        Some([&self.verifier_keys.as_ref()?.pads, &self.prover_keys.pads])
    }

    /// Returns the same peers on `channel`, with independent keys for each `branch_index`.
    pub async fn create_branch<D>(
        &mut self,
        channel: D,
        branch_index: usize,
    ) -> Result<Peers<D>, MpcError> {
        Ok(Peers {
            verifier_keys: Some(self.receive_keys().await?.derive_branch_keys(branch_index)),
            prover_keys: self.prover_keys.derive_branch_keys(branch_index),
            links: Links(channel),
            next: self.next,
            previous: self.previous,
            context_digest: self.context_digest,
            setup_digest: self.setup_digest,
            announced_digest: None,
            announcements: Default::default(),
        })
    }

    /// Returns the `length` bytes that follow the context digest.
    async fn receive_setup(&mut self, peer: PartyIndex, length: usize) -> Result<Bytes, MpcError> {
        let mut payload = self.links.receive_message(peer, MessageKind::Setup, 32 + length).await?;
        if payload.split_to(32) != self.setup_digest[..] {
            return Err(MpcError::ContextMismatch { peer });
        }
        Ok(payload)
    }
}
