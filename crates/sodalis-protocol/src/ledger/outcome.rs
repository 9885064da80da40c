//! What an epoch ends in.

use std::collections::BTreeMap;
use std::fmt;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::{Digest, Epoch, Name};

/// Submission ids by member. A member's position in this order is its contributor index.
pub type Contributors = BTreeMap<Name, Digest>;

/// The inputs of an epoch's evaluation. A group commits at most one per epoch, because the
/// difference between the results of two member sets would disclose a member's input.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Manifest {
    pub epoch: Epoch,
    pub configuration_hash: Digest,
    pub contributors: Contributors,
}

impl Manifest {
    pub fn compute_hash(&self) -> Digest {
        Digest::hash_value("sodalis manifest v1", self)
    }
}

/// Returns the name of a result body, which is the binary encoding of its findings.
pub fn compute_body_hash(body: &[u8]) -> Digest {
    let mut hasher = BodyHasher::default();
    hasher.add_chunk(body);
    hasher.compute_hash()
}

/// The incremental form of [`compute_body_hash`].
pub struct BodyHasher(blake3::Hasher);

impl Default for BodyHasher {
    fn default() -> Self {
        Self(blake3::Hasher::new_derive_key("sodalis result body v1"))
    }
}

impl BodyHasher {
    pub fn add_chunk(&mut self, chunk: &[u8]) {
        self.0.update(chunk);
    }

    pub fn compute_hash(&self) -> Digest {
        Digest(self.0.finalize().into())
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Outcome {
    Published {
        manifest: Arc<Manifest>,
        body_hash: Digest,
    },
    /// The epoch had too few contributors, and nothing was evaluated.
    Withheld {
        manifest: Arc<Manifest>,
    },
    /// Carries no reason: groups may see different ones, and must still sign equal entries.
    Failed,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Status {
    Published,
    Withheld,
    Failed,
}

impl fmt::Display for Status {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(match self {
            Self::Published => "published",
            Self::Withheld => "withheld",
            Self::Failed => "failed",
        })
    }
}

impl Outcome {
    pub fn compute_hash(&self) -> Digest {
        Digest::hash_value("sodalis outcome v1", self)
    }

    pub fn get_status(&self) -> Status {
        match self {
            Self::Published { .. } => Status::Published,
            Self::Withheld { .. } => Status::Withheld,
            Self::Failed => Status::Failed,
        }
    }

    pub fn get_manifest(&self) -> Option<&Arc<Manifest>> {
        match self {
            Self::Published { manifest, .. } | Self::Withheld { manifest } => Some(manifest),
            Self::Failed => None,
        }
    }

    pub fn get_body_hash(&self) -> Option<Digest> {
        match self {
            Self::Published { body_hash, .. } => Some(*body_hash),
            Self::Withheld { .. } | Self::Failed => None,
        }
    }

    /// Returns how many groups sign an entry with this outcome. Any two such sets for different
    /// outcomes share two groups, so one lying group cannot make two entries valid.
    pub fn get_signature_count(&self) -> usize {
        if *self == Self::Failed { 2 } else { 3 }
    }
}
