//! Session keys and the pseudorandom streams derived from them.

use aws_lc_rs::aead::{AES_128_GCM, Aad, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};
use zeroize::Zeroizing;

pub(crate) const KEY_LENGTH: usize = 32;

/// A secret that a prover shares with one of its verifiers.
pub(crate) struct Key(Zeroizing<[u8; KEY_LENGTH]>);

impl Key {
    pub fn generate_random() -> Self {
        let mut key = Self(Zeroizing::default());
        aws_lc_rs::rand::fill(&mut *key.0).expect("the system random number generator failed");
        key
    }

    /// `bytes` must have `KEY_LENGTH` elements.
    pub fn copy_from(bytes: &[u8]) -> Self {
        let mut key = Self(Zeroizing::default());
        key.0.copy_from_slice(bytes);
        key
    }

    pub fn expose_bytes(&self) -> &[u8; KEY_LENGTH] {
        &self.0
    }

    /// Fills `output` with bytes that are independent for each pair of `label` and `index`.
    pub fn derive_bytes(&self, label: &str, index: usize, output: &mut [u8]) {
        let mut hasher = blake3::Hasher::new_keyed(&self.0);
        hasher.update(&(index as u64).to_le_bytes()).update(label.as_bytes());
        hasher.finalize_xof().fill(output);
    }

    pub fn derive_key(&self, label: &str, index: usize) -> Self {
        let mut key = Self(Zeroizing::default());
        self.derive_bytes(label, index, &mut *key.0);
        key
    }
}

/// Pseudorandom masks: one AES-128 counter-mode key stream for each index.
///
/// It is AES-GCM with the tag discarded, because the library has VAES code only for that mode.
pub(crate) struct MaskGenerator(LessSafeKey);

impl MaskGenerator {
    pub fn new(key: &Key) -> Self {
        let key = UnboundKey::new(&AES_128_GCM, &key.0[..AES_128_GCM.key_len()]);
        Self(LessSafeKey::new(key.expect("the key has the algorithm's length")))
    }

    /// XORs the start of stream `stream_index` into `bytes`.
    pub fn add_masks(&self, stream_index: usize, bytes: &mut [u8]) {
        let mut nonce = [0; NONCE_LEN];
        nonce[..8].copy_from_slice(&(stream_index as u64).to_le_bytes());
        let nonce = Nonce::assume_unique_for_key(nonce);
        let result = self.0.seal_in_place_separate_tag(nonce, Aad::empty(), bytes);
        let _tag = result.expect("a layer is shorter than 64 GiB");
    }
}
