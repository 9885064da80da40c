//! The opening of results in the same round as some conditions, and only if those are zero.
//!
//! The two holders of the component that a party lacks have a common key `K`, pad `τ` and weights
//! `ρ`. They also have additive shares `c'` and `c''` of the conditions. One sends `K + τ + ⟨ρ, c'⟩`
//! and the component encrypted with `K`. The other sends `τ + ⟨ρ, c''⟩` and its hash, keyed with `K`.
//! The sum of the key shares is `K` if the conditions are zero, and otherwise independent of it.
//!
//! The ciphertext comes with a commitment to `K`. Without it, the sender of the hash could alter its
//! key share, and hash what the recipient then decrypts.

use super::Session;
use super::opening::{concatenate_components, send_results, split_values};
use crate::keys::{KEY_LENGTH, Key, MaskGenerator};
use crate::linear::{ROW_LENGTH, multiply_scalars};
use crate::message::Message;
use crate::proof::Element;
use crate::{Channel, ConditionalOpening, MessageKind, MpcError, SecretBits};

const KEY_SHARE_LENGTH: usize = size_of::<Element>();
const CIPHERTEXT_OFFSET: usize = KEY_SHARE_LENGTH + KEY_LENGTH;

/// The cipher and the keyed hash that `K` selects.
struct OpeningKey(Key);

impl OpeningKey {
    fn new(key: Element) -> Self {
        Self(Key::copy_from(bytemuck::bytes_of(&[key, Element::ZERO])))
    }

    fn compute_commitment(&self) -> [u8; KEY_LENGTH] {
        *self.0.derive_key("commitment", 0).expose_bytes()
    }

    fn add_key_stream(&self, bytes: &mut [u8]) {
        MaskGenerator::new(&self.0.derive_key("cipher", 0)).add_masks(0, bytes);
    }

    fn hash_bytes(&self, bytes: &[u8]) -> blake3::Hash {
        blake3::keyed_hash(self.0.derive_key("hash", 0).expose_bytes(), bytes)
    }
}

impl<C: Channel> Session<C> {
    pub(super) async fn open_conditionally(
        &mut self,
        conditions: &[&SecretBits],
        values: &[&SecretBits],
    ) -> Result<ConditionalOpening, MpcError> {
        let [(hash_key, hash_key_share), (cipher_key, cipher_key_share)] =
            self.share_keys(conditions).await?;
        let [first, second] = [0, 1].map(|index| concatenate_components(values, index));
        let peers = &mut self.peers;
        let opening = send_results(peers, conditions)?;
        let commitment = cipher_key.compute_commitment();
        let parts =
            [bytemuck::bytes_of(&cipher_key_share), &commitment, bytemuck::cast_slice(&second)];
        let mut message = Message::concatenate_parts(MessageKind::ConditionalOpening, &parts);
        cipher_key.add_key_stream(&mut message.get_payload_mut()[CIPHERTEXT_OFFSET..]);
        peers.links.send_message(peers.previous, message)?;
        let digest = hash_key.hash_bytes(bytemuck::cast_slice(&first));
        let parts = [bytemuck::bytes_of(&hash_key_share), digest.as_bytes()];
        let message = Message::concatenate_parts(MessageKind::ConditionalOpeningDigest, &parts);
        peers.links.send_message(peers.next, message)?;
        // The inputs are final once a result is opened, so the coin can share this round.
        let toss = self.start_toss().await?;

        let peers = &mut self.peers;
        let conditions = split_values(opening.receive_words(peers).await?, conditions);
        let (kind, length) = (MessageKind::ConditionalOpening, CIPHERTEXT_OFFSET + 8 * first.len());
        let mut ciphertext = peers.links.receive_message(peers.next, kind, length).await?;
        let (kind, length) =
            (MessageKind::ConditionalOpeningDigest, KEY_SHARE_LENGTH + blake3::OUT_LEN);
        let mut digest = peers.links.receive_message(peers.previous, kind, length).await?;
        self.finish_toss(toss).await?;
        if conditions.iter().flatten().any(|&word| word != 0) {
            return Ok(ConditionalOpening::Conditions(conditions));
        }

        let key_shares: [Element; 2] = [&mut ciphertext, &mut digest]
            .map(|payload| bytemuck::pod_read_unaligned(&payload.split_to(KEY_SHARE_LENGTH)));
        let key = OpeningKey::new(key_shares[0] + key_shares[1]);
        let commitment = ciphertext.split_to(KEY_LENGTH);
        let mut words = vec![0; first.len()];
        let third = bytemuck::cast_slice_mut(&mut words);
        third.copy_from_slice(&ciphertext);
        key.add_key_stream(third);
        if key.compute_commitment() != commitment[..] || key.hash_bytes(third) != digest[..] {
            return Err(MpcError::OpeningMismatch);
        }
        for ((word, first), second) in words.iter_mut().zip(&*first).zip(&*second) {
            *word ^= first ^ second;
        }
        Ok(ConditionalOpening::Values(split_values(words, values)))
    }

    /// Returns for each component its key, and this party's share of it for the party that lacks it.
    async fn share_keys(
        &mut self,
        conditions: &[&SecretBits],
    ) -> Result<[(OpeningKey, Element); 2], MpcError> {
        let [first, second] = [0, 1].map(|index| concatenate_components(conditions, index));
        let row_count = (2 * (2 + first.len())).div_ceil(ROW_LENGTH);
        let random = self.create_random_source().await?.generate_words(0, row_count);
        Ok([0, 1].map(|component_index| {
            let elements: &[Element] = bytemuck::cast_slice(random.get_words(component_index));
            let (key, pad, weights) = (elements[0], elements[1], &elements[2..]);
            let weigh_words = |words: &[u64]| {
                let products = words.iter().zip(weights).map(|(&word, &weight)| {
                    multiply_scalars(self.kernel, Element([word, 0]), weight)
                });
                products.fold(Element::ZERO, |sum, product| sum + product)
            };
            let share = pad + weigh_words(&second);
            (
                OpeningKey::new(key),
                if component_index == 0 { share } else { share + key + weigh_words(&first) },
            )
        }))
    }
}

#[cfg(test)]
mod tests {
    use std::sync::OnceLock;

    use super::*;
    use crate::test_support::{CONTEXT, InterceptedChannel};
    use crate::testing::{run_parties, split_words};
    use crate::{Backend, PartyIndex};

    /// Returns the hash that matches what a recipient decrypts with `key + key_error`.
    fn forge_digest(key: &OpeningKey, key_error: Element, component: &[u64]) -> blake3::Hash {
        let element: Element =
            bytemuck::pod_read_unaligned(&key.0.expose_bytes()[..KEY_SHARE_LENGTH]);
        let wrong_key = OpeningKey::new(element + key_error);
        let mut bytes = bytemuck::cast_slice(component).to_vec();
        key.add_key_stream(&mut bytes);
        wrong_key.add_key_stream(&mut bytes);
        wrong_key.hash_bytes(&bytes)
    }

    #[test]
    fn wrong_key_share_with_a_matching_digest_is_rejected() {
        let [conditions, values] = [split_words(&[0, 0]), split_words(&[5, 6])];
        for cheater in PartyIndex::ALL {
            let outcomes = run_parties(async |party, inner| {
                let [conditions, values] = [&conditions, &values].map(|components| {
                    let mut shares = SecretBits::new_zeroed(2, 128);
                    for index in 0..2 {
                        shares.write_words(index, 0, &components[(party.to_usize() + index) % 3]);
                    }
                    shares
                });
                let forged_digest = OnceLock::<blake3::Hash>::new();
                let intercept = |_, message: &mut Vec<u8>| {
                    if message[0] == MessageKind::ConditionalOpeningDigest as u8
                        && let Some(digest) = forged_digest.get()
                    {
                        message[1] ^= 1;
                        message[1 + KEY_SHARE_LENGTH..].copy_from_slice(digest.as_bytes());
                    }
                };
                let channel = InterceptedChannel { inner, intercept };
                let mut session = Session::start_on_channel(channel, party, &CONTEXT)?;
                if party == cheater {
                    let [(key, _), _] = session.share_keys(&[&conditions]).await?;
                    // The opening then derives the same keys.
                    session.index_count -= 1;
                    let digest = forge_digest(&key, Element::ONE, values.get_component(0));
                    forged_digest.set(digest).unwrap();
                }
                session.open_if_zero(&[&conditions], &[&values]).await
            });
            assert_eq!(outcomes[cheater.get_next().to_usize()], Err(MpcError::OpeningMismatch));
            let expected = ConditionalOpening::Values(vec![vec![5, 6]]);
            assert_eq!(outcomes[cheater.get_previous().to_usize()], Ok(expected));
        }
    }
}
