//! Byzantine agreement among the groups on one value, as a state machine without I/O.
//!
//! Each epoch has two [`Instance`]s, one for its manifest and one for its outcome. An instance runs
//! in numbered views. A quorum's [`Prepare`] statements make a group lock their value and sign
//! [`Commit`], and a quorum's `Commit` statements of one view decide the value.
//!
//! View 0 has no leader: each group prepares its own input. If that decides nothing, the groups sign
//! a [`ViewChange`], and the next view's leader sends a [`Proposal`].
//!
//! A group replicates its [`AgreementState`] and signs only what is committed there, so a new Raft
//! leader contradicts nothing. The [`AgreementPlanner`] chooses the next [`AgreementRecord`]s.

mod certificate;
mod planner;
mod state;
mod statements;

use serde::{Deserialize, Serialize};

pub use planner::{AgreementPlanner, ValidValue, ValueRules, get_view_leader};
pub use state::{AgreementRecord, AgreementState};
pub use statements::{
    Commit, InstanceStatements, Phase, Prepare, Proposal, SignedPhase, ViewChange, ViewStatement,
};

use crate::quorum::Quorums;
use crate::{Digest, Epoch};
pub use certificate::Certificate;

pub type View = u32;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Subject {
    Manifest,
    Outcome,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Instance {
    pub epoch: Epoch,
    pub subject: Subject,
}

/// What an instance decides. It names its content by hash, so that statements stay small.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Value {
    Manifest(Digest),
    /// A withheld epoch has no `body_hash`.
    Result {
        manifest_hash: Digest,
        body_hash: Option<Digest>,
    },
    Failure,
    /// A `Result` or `Failure` whose entry also records the proposed version with this `fingerprint`.
    WithVersion {
        result: Option<(Digest, Option<Digest>)>,
        fingerprint: Digest,
    },
}

impl Value {
    /// Returns how many groups sign a certificate for this value.
    pub fn get_quorum(self, quorums: Quorums) -> usize {
        if self == Self::Failure { quorums.failure } else { quorums.certificate }
    }

    pub fn get_manifest_hash(self) -> Option<Digest> {
        match self {
            Self::Manifest(manifest_hash) | Self::Result { manifest_hash, .. } => {
                Some(manifest_hash)
            }
            Self::WithVersion { result, .. } => Some(result?.0),
            Self::Failure => None,
        }
    }

    /// Returns this outcome with the version that has `fingerprint`, or without a version.
    pub fn replace_version(self, fingerprint: Option<Digest>) -> Self {
        let result = self.get_manifest_hash().map(|hash| (hash, self.get_body_hash()));
        match (self, result, fingerprint) {
            (Self::Manifest(_), ..) => self,
            (_, result, Some(fingerprint)) => Self::WithVersion { result, fingerprint },
            (_, Some((manifest_hash, body_hash)), None) => {
                Self::Result { manifest_hash, body_hash }
            }
            (_, None, None) => Self::Failure,
        }
    }

    pub fn get_version_fingerprint(self) -> Option<Digest> {
        if let Self::WithVersion { fingerprint, .. } = self { Some(fingerprint) } else { None }
    }

    pub fn get_body_hash(self) -> Option<Digest> {
        match self {
            Self::Result { body_hash, .. } => body_hash,
            Self::WithVersion { result, .. } => result?.1,
            Self::Manifest(_) | Self::Failure => None,
        }
    }
}
