//! The reconstruction of a secret, from one holder's component and the other holder's hash of it.

use zeroize::Zeroizing;

use super::peers::Peers;
use crate::message::Message;
use crate::{Channel, MessageKind, MpcError, SecretBits};

/// The kinds of the messages with the component and with its hash.
#[derive(Clone, Copy)]
pub(super) struct OpeningKinds(MessageKind, MessageKind);

impl OpeningKinds {
    /// Uniform bits, which may be opened before the gates are verified.
    pub const PADDED: Self = Self(MessageKind::PaddedOpening, MessageKind::PaddedOpeningDigest);
    pub const COIN: Self = Self(MessageKind::Coin, MessageKind::CoinDigest);
    const RESULT: Self = Self(MessageKind::Opening, MessageKind::OpeningDigest);
}

/// An opening that this party has sent its part of.
pub(super) struct PendingOpening {
    kinds: OpeningKinds,
    /// The XOR of this party's components.
    partial_sum: Zeroizing<Vec<u64>>,
}

impl PendingOpening {
    pub fn send_components<C: Channel>(
        peers: &mut Peers<C>,
        kinds: OpeningKinds,
        [mut first, second]: [Zeroizing<Vec<u64>>; 2],
    ) -> Result<Self, MpcError> {
        let opening = Message::concatenate_parts(kinds.0, &[bytemuck::cast_slice(&second)]);
        peers.links.send_message(peers.previous, opening)?;
        let digest = blake3::hash(bytemuck::cast_slice(&first));
        peers
            .links
            .send_message(peers.next, Message::concatenate_parts(kinds.1, &[digest.as_bytes()]))?;
        first.iter_mut().zip(second.iter()).for_each(|(first, second)| *first ^= second);
        Ok(Self { kinds, partial_sum: first })
    }

    pub async fn receive_words<C: Channel>(
        self,
        peers: &mut Peers<C>,
    ) -> Result<Vec<u64>, MpcError> {
        let Self { kinds, partial_sum } = self;
        let third = peers.links.receive_message(peers.next, kinds.0, 8 * partial_sum.len()).await?;
        let expected_digest =
            peers.links.receive_message(peers.previous, kinds.1, blake3::OUT_LEN).await?;
        if blake3::hash(&third) != expected_digest[..] {
            return Err(MpcError::OpeningMismatch);
        }
        let components = partial_sum.iter().zip(third.as_chunks().0);
        Ok(components.map(|(sum, third)| sum ^ u64::from_le_bytes(*third)).collect())
    }
}

/// Splits the opened `words` into one vector for each of `values`.
pub(super) fn split_values(words: Vec<u64>, values: &[&SecretBits]) -> Vec<Vec<u64>> {
    let mut words = words.into_iter();
    let take_value =
        |value: &&SecretBits| words.by_ref().take(value.get_component(0).len()).collect();
    values.iter().map(take_value).collect()
}

/// Every gate on which `values` depend must have been verified.
pub(super) fn send_results<C: Channel>(
    peers: &mut Peers<C>,
    values: &[&SecretBits],
) -> Result<PendingOpening, MpcError> {
    let components = [0, 1].map(|index| concatenate_components(values, index));
    PendingOpening::send_components(peers, OpeningKinds::RESULT, components)
}

pub(super) fn concatenate_components(
    values: &[&SecretBits],
    component_index: usize,
) -> Zeroizing<Vec<u64>> {
    let word_count = values.iter().map(|value| value.get_component(0).len()).sum();
    let mut words = Zeroizing::new(Vec::with_capacity(word_count));
    values.iter().for_each(|value| value.append_component(component_index, &mut words));
    words
}
