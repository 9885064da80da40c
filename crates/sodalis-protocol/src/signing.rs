//! Ed25519 keys and signed statements.

use std::fmt;
use std::ops::Deref;
use std::str::FromStr;
use std::sync::Arc;

use aws_lc_rs::signature::{ED25519, Ed25519KeyPair, KeyPair, UnparsedPublicKey};
use serde::{Deserialize, Serialize};
use zeroize::Zeroizing;

use crate::ids::{generate_random_bytes, hex_array};
use crate::{Consortium, Digest, Epoch, Party};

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

    pub fn sign_statement<T: Statement>(&self, statement: T, consortium: &Consortium) -> Signed<T> {
        Signed { signature: self.sign_digest(statement.compute_digest(consortium)), statement }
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

/// A claim that one party makes about one epoch.
pub trait Statement: Serialize + Sized {
    /// Separates the signatures of different statement types.
    const CONTEXT: &'static str;

    fn get_epoch(&self) -> Epoch;

    fn get_signer(&self) -> Party;

    /// Returns the hash that is signed, which binds the statement to one consortium.
    fn compute_digest(&self, consortium: &Consortium) -> Digest {
        Digest::hash_value(Self::CONTEXT, &(consortium.get_id(), self))
    }
}

/// A statement with a signature, which is unchecked until [`Signed::verify_signature`] succeeds.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Signed<T> {
    pub statement: T,
    pub signature: Signature,
}

#[derive(Clone, Debug, PartialEq, thiserror::Error)]
pub enum SignatureError {
    #[error("{signer} is not in the configuration of epoch {epoch}")]
    UnknownSigner { signer: Party, epoch: Epoch },
    #[error("the signature of {signer} for epoch {epoch} is invalid")]
    Invalid { signer: Party, epoch: Epoch },
    #[error("the signing key of {signer} for epoch {epoch} is not among this process's keys")]
    MissingKey { signer: Party, epoch: Epoch },
}

impl<T: Statement> Signed<T> {
    /// Checks the signature with the signer's key in the statement's epoch.
    pub fn verify_signature(&self, consortium: &Consortium) -> Result<(), SignatureError> {
        let digest = self.compute_digest(consortium);
        let keys = list_public_keys(&self.statement, consortium, Consortium::list_signing_keys)?;
        if !keys.iter().any(|key| key.is_valid_signature(digest, &self.signature)) {
            let (signer, epoch) = (self.get_signer(), self.get_epoch());
            return Err(SignatureError::Invalid { signer, epoch });
        }
        Ok(())
    }
}

impl<T> Deref for Signed<T> {
    type Target = T;

    fn deref(&self) -> &T {
        &self.statement
    }
}

fn list_public_keys(
    statement: &impl Statement,
    consortium: &Consortium,
    list_keys: fn(&Consortium, &Party, Epoch) -> Vec<PublicKey>,
) -> Result<Vec<PublicKey>, SignatureError> {
    let (signer, epoch) = (statement.get_signer(), statement.get_epoch());
    let keys = list_keys(consortium, &signer, epoch);
    if keys.is_empty() { Err(SignatureError::UnknownSigner { signer, epoch }) } else { Ok(keys) }
}

/// One party's private keys. It has more than one while a rotation is under way.
#[derive(Clone, Debug)]
pub struct Keyring(Arc<[SigningKey]>);

impl Keyring {
    pub fn new(keys: impl IntoIterator<Item = SigningKey>) -> Self {
        Self(keys.into_iter().collect())
    }

    pub fn find_key(&self, public_key: PublicKey) -> Option<&SigningKey> {
        self.0.iter().find(|key| key.get_public_key() == public_key)
    }

    /// Signs with the key that the configuration of the statement's epoch names. The successor in a
    /// cancelled handover signs nothing more, because it would contradict the group that continues.
    pub fn sign_statement<T: Statement>(
        &self,
        statement: T,
        consortium: &Consortium,
    ) -> Result<Signed<T>, SignatureError> {
        let public_keys =
            list_public_keys(&statement, consortium, Consortium::list_effective_keys)?;
        let Some(key) = public_keys.into_iter().find_map(|key| self.find_key(key)) else {
            let (signer, epoch) = (statement.get_signer(), statement.get_epoch());
            return Err(SignatureError::MissingKey { signer, epoch });
        };
        Ok(key.sign_statement(statement, consortium))
    }
}

/// A source of signatures. The model check implements it without cryptography.
pub trait StatementSigning {
    fn sign_statement<T: Statement>(&self, statement: T) -> Result<Signed<T>, SignatureError>;
}

impl StatementSigning for (&Keyring, &Consortium) {
    fn sign_statement<T: Statement>(&self, statement: T) -> Result<Signed<T>, SignatureError> {
        self.0.sign_statement(statement, self.1)
    }
}
