//! Ed25519 keys and signatures.

use std::fmt;
use std::str::FromStr;

use aws_lc_rs::signature::{ED25519, Ed25519KeyPair, KeyPair, UnparsedPublicKey};
use serde::{Deserialize, Serialize};
use zeroize::Zeroizing;

use crate::Digest;
use crate::ids::{generate_random_bytes, hex_array};

const KEY_FILE_PREFIX: &str = "sodalis-signing-key-v1 ";

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct PublicKey(#[serde(with = "hex_array")] pub [u8; 32]);

impl PublicKey {
    pub fn is_valid_signature(&self, digest: Digest, signature: &Signature) -> bool {
        UnparsedPublicKey::new(&ED25519, &self.0).verify(&digest.0, &signature.0).is_ok()
    }
}

impl fmt::Display for PublicKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(&hex::encode(self.0))
    }
}

impl fmt::Debug for PublicKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, formatter)
    }
}

#[derive(Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Signature(#[serde(with = "hex_array")] pub [u8; 64]);

impl fmt::Debug for Signature {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&hex::encode(&self.0[..6]))
    }
}

/// The private key with which a group or member signs statements.
pub struct SigningKey {
    seed: Zeroizing<[u8; 32]>,
    key_pair: Ed25519KeyPair,
}

#[derive(Debug, PartialEq, thiserror::Error)]
#[error("expected {KEY_FILE_PREFIX:?} followed by 64 hexadecimal digits")]
pub struct KeyError;

impl SigningKey {
    pub fn generate_random() -> Self {
        Self::from_seed(generate_random_bytes())
    }

    pub fn from_seed(seed: [u8; 32]) -> Self {
        let key_pair = Ed25519KeyPair::from_seed_unchecked(&seed).expect("the seed has 32 bytes");
        Self { seed: Zeroizing::new(seed), key_pair }
    }

    /// Returns the contents of a key file, which [`FromStr`] reads.
    pub fn encode_file(&self) -> Zeroizing<String> {
        let digits = Zeroizing::new(hex::encode(self.seed.as_slice()));
        Zeroizing::new([KEY_FILE_PREFIX, &digits, "\n"].concat())
    }

    pub fn get_public_key(&self) -> PublicKey {
        let bytes = self.key_pair.public_key().as_ref().try_into();
        PublicKey(bytes.expect("an Ed25519 public key has 32 bytes"))
    }

    /// Returns a secret that lasts as long as this key. Each use needs its own `context`.
    pub fn derive_secret(&self, context: &'static str) -> Zeroizing<[u8; 32]> {
        Zeroizing::new(Digest::hash_bytes(context, self.seed.as_slice()).0)
    }

    pub fn sign_digest(&self, digest: Digest) -> Signature {
        let bytes = self.key_pair.sign(&digest.0).as_ref().try_into();
        Signature(bytes.expect("an Ed25519 signature has 64 bytes"))
    }
}

impl FromStr for SigningKey {
    type Err = KeyError;

    fn from_str(text: &str) -> Result<Self, KeyError> {
        let digits = text.trim().strip_prefix(KEY_FILE_PREFIX).ok_or(KeyError)?;
        hex_array::parse_hex(digits).map(Self::from_seed).map_err(|_| KeyError)
    }
}

impl fmt::Debug for SigningKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("SigningKey(<redacted>)")
    }
}
