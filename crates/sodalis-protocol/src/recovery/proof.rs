//! Operators sign the root of a Merkle tree over the hashes of a checkpoint's entries. Each entry has
//! its path to that root, so it verifies without the others.

use serde::{Deserialize, Serialize};

use super::proof_fields::CheckpointProof;
use crate::agreement::{Certificate, Commit, Instance, Subject, Value};
use crate::config::Proposal;
use crate::ledger::{Entry, EntryError, Manifest, Outcome};
use crate::{Consortium, Digest, Epoch, Party, SignatureError};
use std::sync::Arc;

/// A decided outcome, of which somebody may have assembled and published the entry.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct CertifiedOutcome {
    /// The `Commit` certificate.
    pub decision: Certificate,
    /// The manifest that a result names.
    pub manifest: Option<Arc<Manifest>>,
    /// The version that the outcome carries.
    pub proposal: Option<Arc<Proposal>>,
}

impl CertifiedOutcome {
    pub(super) fn get_outcome(&self) -> Outcome {
        match (self.manifest.clone(), self.decision.value.get_body_hash()) {
            (Some(manifest), Some(body_hash)) => Outcome::Published { manifest, body_hash },
            (Some(manifest), None) => Outcome::Withheld { manifest },
            (None, _) => Outcome::Failed,
        }
    }

    pub(super) fn is_valid(&self, epoch: Epoch, consortium: &Consortium) -> bool {
        let (value, instance) =
            (self.decision.value, Instance { epoch, subject: Subject::Outcome });
        let is_signed = |it: &Proposal| {
            consortium.find_base(&it.configuration).is_some_and(|parent| it.verify(parent).is_ok())
        };
        !matches!(value, Value::Manifest(_))
            && value.get_version_fingerprint()
                == self.proposal.as_ref().map(|it| it.compute_fingerprint())
            && self.proposal.as_deref().is_none_or(is_signed)
            && value.get_manifest_hash() == self.manifest.as_ref().map(|it| it.compute_hash())
            && self.decision.verify_signatures(instance, Commit, consortium).is_ok()
    }
}

const MAX_PATH_LENGTH: usize = 64;

impl CheckpointProof {
    /// Returns the hash that the operators sign.
    pub(super) fn compute_fingerprint(&self, entry_hash: Digest, consortium_id: Digest) -> Digest {
        let root = self.path.iter().fold(entry_hash, |node, &sibling| hash_siblings(node, sibling));
        Digest::hash_value("sodalis checkpoint v1", &(consortium_id, self.replaced_group, root))
    }

    /// Checks that three operators have signed `entry`, or both that remain of three. Two suffice only
    /// for a failure, as among three groups: a result has its `decision`, and a version its successor.
    pub(crate) fn verify_entry(
        &self,
        entry: &Entry,
        consortium: &Consortium,
    ) -> Result<(), EntryError> {
        let configuration = consortium.get_configuration(entry.epoch);
        let (epoch, status, groups) =
            (entry.epoch, entry.outcome.get_status(), configuration.get_groups());
        let signers = self.replaced_group.map_or(groups, |group| groups.without(group));
        let expected = configuration.get_quorums().certificate.min(signers.len());
        let received = entry.signatures.keys().filter(|group| signers.contains(group)).count();
        if received < expected {
            return Err(EntryError::SignatureCount { epoch, status, expected, received });
        }
        if self.path.len() > MAX_PATH_LENGTH {
            return Err(EntryError::Hash { epoch });
        }
        let is_decided = match (self.decision.clone(), entry.outcome.get_manifest().cloned()) {
            (Some(decision), manifest @ Some(_)) => {
                let kept =
                    CertifiedOutcome { decision, manifest, proposal: entry.proposal.clone() };
                kept.get_outcome() == entry.outcome && kept.is_valid(epoch, consortium)
            }
            (decision, _) => decision.is_none() && entry.outcome == Outcome::Failed,
        };
        if !is_decided || !entry.endorsements.is_empty() {
            return Err(EntryError::Endorsements { epoch, status });
        }
        let fingerprint = self.compute_fingerprint(entry.hash, configuration.consortium_id);
        for (&group, signature) in &entry.signatures {
            let key = configuration.groups.get(group).map(|it| it.get_operator_key());
            if !key.is_some_and(|key| key.is_valid_signature(fingerprint, signature)) {
                return Err(SignatureError::Invalid { signer: Party::Group(group), epoch }.into());
            }
        }
        Ok(())
    }
}

/// Sorting makes a path independent of its leaf's index.
fn hash_siblings(first: Digest, second: Digest) -> Digest {
    Digest::hash_value("sodalis checkpoint node v1", &(first.min(second), first.max(second)))
}

/// The levels of a tree, from the leaves to the root.
pub(super) struct MerkleTree(Vec<Vec<Digest>>);

impl MerkleTree {
    pub fn new(leaves: Vec<Digest>) -> Self {
        let hash_level = |level: &Vec<Digest>| {
            let parents = level.chunks(2).filter_map(|it| it.iter().copied().reduce(hash_siblings));
            (level.len() > 1).then(|| parents.collect())
        };
        Self(std::iter::successors(Some(leaves), hash_level).collect())
    }

    pub fn get_path(&self, leaf_index: usize) -> Vec<Digest> {
        let levels = self.0.iter().enumerate();
        levels
            .filter_map(|(height, level)| level.get((leaf_index >> height) ^ 1))
            .copied()
            .collect()
    }
}
