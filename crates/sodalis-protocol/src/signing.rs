//! Ed25519 keys and signed statements.

use std::ops::Deref;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::keys::{PublicKey, Signature, SigningKey};
use crate::{Consortium, Digest, Epoch, Party};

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

impl SigningKey {
    pub fn sign_statement<T: Statement>(&self, statement: T, consortium: &Consortium) -> Signed<T> {
        Signed { signature: self.sign_digest(statement.compute_digest(consortium)), statement }
    }
}
