//! What an epoch ends in.

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::fmt;
use std::sync::Arc;

use serde::{Deserialize, Serialize, Serializer};

use crate::config::Proposal;
use crate::recovery::CheckpointProof;
use crate::{Consortium, Digest, Epoch, Gap, Gaps, Name, count_partial_members};

/// Submission ids by member. A member's position in this order is its contributor index.
pub type Contributors = BTreeMap<Name, Digest>;

/// A member, the id of one of its submissions, and the `gap` of that submission's header.
pub type Contribution<'a> = (&'a Name, Digest, Option<Gap>);

/// The inputs of an epoch's evaluation. The groups decide at most one per epoch, because the
/// difference between the results of two member sets would disclose a member's input.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Manifest {
    pub epoch: Epoch,
    pub configuration_hash: Digest,
    pub contributors: Contributors,
    /// Of the `contributors`.
    pub gaps: Gaps,
}

impl Manifest {
    /// Keeps the lowest id of a member that has several `contributions`, so nobody counts twice.
    pub fn from_contributions<'a>(
        epoch: Epoch,
        configuration_hash: Digest,
        contributions: impl IntoIterator<Item = Contribution<'a>>,
    ) -> Self {
        let mut sorted = Vec::from_iter(contributions);
        sorted.sort();
        sorted.dedup_by_key(|(member, ..)| *member);
        let contributors = sorted.iter().map(|&(member, id, _)| (member.clone(), id)).collect();
        let gaps = sorted.iter().filter_map(|&(member, _, gap)| Some((member.clone(), gap?)));
        Self { epoch, configuration_hash, contributors, gaps: gaps.collect() }
    }

    pub fn list_contributions(&self) -> impl Iterator<Item = Contribution<'_>> {
        self.contributors.iter().map(|(member, id)| (member, *id, self.gaps.get(member).copied()))
    }

    /// Returns whether the epoch has `min_contributors` full contributors, or else is withheld.
    pub fn is_evaluated(&self, consortium: &Consortium) -> bool {
        self.contributors.len().saturating_sub(count_partial_members(&self.gaps))
            >= consortium.get_configuration(self.epoch).min_contributors
    }

    /// Returns how many contributors count towards the bands of `min_members`.
    pub fn count_band_contributors(&self, consortium: &Consortium) -> usize {
        (consortium.get_configuration(self.epoch))
            .count_band_contributors(self.contributors.len(), count_partial_members(&self.gaps))
    }

    /// Returns the contributors whose header has exactly `gap`, in order.
    pub fn list_members_with_gap(&self, gap: Gap) -> Vec<Name> {
        self.gaps.iter().filter(|entry| *entry.1 == gap).map(|entry| entry.0.clone()).collect()
    }

    pub fn compute_hash(&self) -> Digest {
        Digest::hash_value("sodalis manifest v2", self)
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

#[derive(Clone, Debug, PartialEq, Eq, Hash, Deserialize)]
#[serde(from = "EncodedOutcome<'_>")]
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

/// The stored and hashed form of an [`Outcome`]. Without gaps it is that of release
/// 0.1.0, so its entries need no conversion and keep their signatures.
#[derive(Serialize, Deserialize)]
pub(super) enum EncodedOutcome<'a> {
    Published {
        manifest: BasicManifest<'a>,
        body_hash: Digest,
    },
    Withheld {
        manifest: BasicManifest<'a>,
    },
    Failed,
    PublishedWithGaps {
        manifest: Arc<Manifest>,
        body_hash: Digest,
    },
    WithheldWithGaps {
        manifest: Arc<Manifest>,
    },
    /// Also holds the fields that release 0.4.0 added to an entry. It is not hashed in this form.
    Extended {
        result: Option<(Arc<Manifest>, Option<Digest>)>,
        #[serde(default, with = "crate::rpc::embedded_message")]
        proposal: Option<Arc<Proposal>>,
        #[serde(default, with = "crate::rpc::embedded_message")]
        checkpoint: Option<CheckpointProof>,
    },
}

/// A [`Manifest`] without gaps.
#[derive(Serialize, Deserialize)]
pub(crate) struct BasicManifest<'a> {
    epoch: Epoch,
    configuration_hash: Digest,
    contributors: Cow<'a, Contributors>,
}

impl From<BasicManifest<'_>> for Arc<Manifest> {
    fn from(BasicManifest { epoch, configuration_hash, contributors }: BasicManifest<'_>) -> Self {
        let (contributors, gaps) = (contributors.into_owned(), Gaps::new());
        Self::new(Manifest { epoch, configuration_hash, contributors, gaps })
    }
}

impl From<EncodedOutcome<'_>> for Outcome {
    fn from(encoded: EncodedOutcome<'_>) -> Self {
        use EncodedOutcome::*;
        match encoded {
            Published { manifest, body_hash } => {
                Self::Published { manifest: manifest.into(), body_hash }
            }
            Withheld { manifest } => Self::Withheld { manifest: manifest.into() },
            Failed | Extended { result: None, .. } => Self::Failed,
            PublishedWithGaps { manifest, body_hash }
            | Extended { result: Some((manifest, Some(body_hash))), .. } => {
                Self::Published { manifest, body_hash }
            }
            WithheldWithGaps { manifest } | Extended { result: Some((manifest, None)), .. } => {
                Self::Withheld { manifest }
            }
        }
    }
}

impl Serialize for Outcome {
    fn serialize<S: Serializer>(&self, output: S) -> Result<S::Ok, S::Error> {
        use EncodedOutcome::*;
        let Some(full) = self.get_manifest() else {
            return Failed.serialize(output);
        };
        let Manifest { epoch, configuration_hash, ref contributors, .. } = **full;
        let manifest =
            BasicManifest { epoch, configuration_hash, contributors: Cow::Borrowed(contributors) };
        let encoded = match (full.gaps.is_empty(), self.get_body_hash()) {
            (true, Some(body_hash)) => Published { manifest, body_hash },
            (true, None) => Withheld { manifest },
            (false, Some(body_hash)) => PublishedWithGaps { manifest: full.clone(), body_hash },
            (false, None) => WithheldWithGaps { manifest: full.clone() },
        };
        encoded.serialize(output)
    }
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
}
