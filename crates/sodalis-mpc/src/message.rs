//! Message framing: one kind byte, then a payload whose length the receiver already knows.

use bytemuck::Pod;
use bytes::Bytes;
use zeroize::Zeroizing;

use crate::{Channel, MpcError, PartyIndex};

/// The first byte of every message.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
#[repr(u8)]
pub enum MessageKind {
    /// To both peers, once: the session's context and the sender's keys.
    Setup = 1,
    /// To the previous party: one masked bit for each AND gate and cell of some layers.
    Gate = 2,
    /// To the previous party: the padded proof of a segment's gates.
    Proof = 3,
    /// To the next party: the challenges of that proof.
    Challenges = 4,
    /// Between the two verifiers of a prover: their shares of its proofs' final equations.
    Report = 5,
    /// To the previous party: the component that it lacks of values under one-time pads.
    PaddedOpening = 6,
    /// To the next party: the hash of the component that it lacks of those.
    PaddedOpeningDigest = 7,
    /// To the previous party: the component that it lacks of verified results.
    Opening = 8,
    /// To the next party: the hash of the component that it lacks of those.
    OpeningDigest = 9,
    /// To the previous party: one masked word for each word gate of some layers, and their proofs.
    WordGate = 10,
    /// To the next party: the challenges of those proofs.
    WordChallenges = 11,
    /// Like `Report`, for the proofs of word gates.
    WordReport = 12,
    /// To the previous party: the component that it lacks of a random key.
    Coin = 13,
    /// To the next party: the hash of the component that it lacks of that key.
    CoinDigest = 14,
    /// To the previous party: a share of a key, its commitment, and an `Opening` encrypted with it.
    ConditionalOpening = 15,
    /// To the next party: a share of a key, and an `OpeningDigest` keyed with it.
    ConditionalOpeningDigest = 16,
    /// To both peers: a digest of the inputs so far, and the ids of the inputs that have arrived.
    Announcement = 20,
}

impl MessageKind {
    pub const ALL: [Self; 17] = [
        Self::Setup,
        Self::Gate,
        Self::Proof,
        Self::Challenges,
        Self::Report,
        Self::PaddedOpening,
        Self::PaddedOpeningDigest,
        Self::Opening,
        Self::OpeningDigest,
        Self::WordGate,
        Self::WordChallenges,
        Self::WordReport,
        Self::Coin,
        Self::CoinDigest,
        Self::ConditionalOpening,
        Self::ConditionalOpeningDigest,
        Self::Announcement,
    ];

    /// Returns the kind of `message`, or `None` if it is empty or its first byte is unknown.
    pub fn parse_header(message: &[u8]) -> Option<Self> {
        Self::ALL.into_iter().find(|&kind| message.first() == Some(&(kind as u8)))
    }
}

/// An outgoing message, whose payload is written in place.
pub(crate) struct Message(Vec<u8>);

impl Message {
    pub fn new_zeroed(kind: MessageKind, payload_length: usize) -> Self {
        let mut bytes = vec![0; 1 + payload_length];
        bytes[0] = kind as u8;
        Self(bytes)
    }

    pub fn concatenate_parts(kind: MessageKind, parts: &[&[u8]]) -> Self {
        Self([&[&[kind as u8][..]], parts].concat().concat())
    }

    pub fn get_payload(&self) -> &[u8] {
        &self.0[1..]
    }

    pub fn get_payload_mut(&mut self) -> &mut [u8] {
        &mut self.0[1..]
    }
}

pub(crate) fn decode_values<T: Pod>(bytes: &[u8]) -> Vec<T> {
    bytes.chunks_exact(size_of::<T>()).map(bytemuck::pod_read_unaligned).collect()
}

/// A channel whose messages are checked for kind and length.
pub(crate) struct Links<C>(pub C);

impl<C: Channel> Links<C> {
    pub fn send_message(&mut self, peer: PartyIndex, message: Message) -> Result<(), MpcError> {
        // Only a setup message holds keys. Every other payload is masked or about to be public.
        let bytes = match MessageKind::parse_header(&message.0) {
            Some(MessageKind::Setup) => Bytes::from_owner(Zeroizing::new(message.0)),
            _ => message.0.into(),
        };
        self.0.send(peer, bytes).map_err(|cause| MpcError::Channel { peer, cause })
    }

    /// Returns the payload of the next message from `peer`, which has exactly `length` bytes.
    pub async fn receive_message(
        &mut self,
        peer: PartyIndex,
        kind: MessageKind,
        length: usize,
    ) -> Result<Bytes, MpcError> {
        let payload = self.receive_payload(peer, kind).await?;
        match payload.len() {
            received if received == length => Ok(payload),
            received => Err(MpcError::UnexpectedLength { peer, kind, expected: length, received }),
        }
    }

    /// Returns the payload of the next message from `peer`, whatever its length.
    pub async fn receive_payload(
        &mut self,
        peer: PartyIndex,
        kind: MessageKind,
    ) -> Result<Bytes, MpcError> {
        let message =
            self.0.receive(peer).await.map_err(|cause| MpcError::Channel { peer, cause })?;
        match MessageKind::parse_header(&message) {
            Some(received) if received == kind => Ok(message.slice(1..)),
            received => Err(MpcError::UnexpectedKind { peer, expected: kind, received }),
        }
    }
}
