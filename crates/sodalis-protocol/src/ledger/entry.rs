//! Ledger entries and their validity.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::{AbortReason, Decision, Outcome, Status, Vote, find_failure_votes};
use crate::recovery::CheckpointProof;
use crate::{
    Consortium, Digest, Epoch, GroupId, Party, Signature, SignatureError, Signed, Statement,
};

/// The final word on one epoch. The findings of a published epoch are a separate body.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Entry {
    pub epoch: Epoch,
    pub previous_hash: Digest,
    pub outcome: Outcome,
    /// See [`compute_entry_hash`].
    pub hash: Digest,
    /// Signatures of [`EntryApproval`] statements.
    pub signatures: BTreeMap<GroupId, Signature>,
    /// The votes that justify a failed entry; otherwise empty. They are outside `hash`, so two
    /// copies of one failed entry may give different reasons.
    pub votes: Vec<Signed<Vote>>,
    /// If present, `signatures` are those of operators on a checkpoint.
    pub checkpoint: Option<CheckpointProof>,
}

/// Hashes an entry. The chain starts at the consortium's fingerprint, which binds every entry.
pub fn compute_entry_hash(epoch: Epoch, previous_hash: Digest, outcome: &Outcome) -> Digest {
    Digest::hash_value("sodalis entry v1", &(epoch, previous_hash, outcome.compute_hash()))
}

/// A group's signature on an entry. A group signs at most one per epoch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct EntryApproval {
    pub epoch: Epoch,
    pub group: GroupId,
    pub entry_hash: Digest,
}

impl Statement for EntryApproval {
    const CONTEXT: &'static str = "sodalis entry approval v1";

    fn get_epoch(&self) -> Epoch {
        self.epoch
    }

    fn get_signer(&self) -> Party {
        Party::Group(self.group)
    }
}

#[derive(Clone, Debug, PartialEq, thiserror::Error)]
pub enum EntryError {
    #[error("expected epoch {expected}, found epoch {received}")]
    Order { expected: Epoch, received: Epoch },
    #[error("epoch {epoch}: previous_hash is {received}, but the chain ends in {expected}")]
    Chain { epoch: Epoch, expected: Digest, received: Digest },
    #[error("epoch {epoch}: the contents do not match the hash")]
    Hash { epoch: Epoch },
    #[error("epoch {epoch}: a {status} entry needs {expected} signatures, found {received}")]
    SignatureCount { epoch: Epoch, status: Status, expected: usize, received: usize },
    #[error(transparent)]
    Signature(#[from] SignatureError),
    #[error("epoch {epoch}: the attached votes do not justify the status {status}")]
    Votes { epoch: Epoch, status: Status },
    #[error("epoch {epoch} used configuration {received}, which is not the one known for it")]
    Configuration { epoch: Epoch, received: Digest },
}

impl Entry {
    /// Checks everything except the entry's position in the chain.
    pub fn verify_signatures(&self, consortium: &Consortium) -> Result<(), EntryError> {
        let (epoch, status) = (self.epoch, self.outcome.get_status());
        if self.hash != compute_entry_hash(epoch, self.previous_hash, &self.outcome) {
            return Err(EntryError::Hash { epoch });
        }
        if let Some(manifest) = self.outcome.get_manifest()
            && manifest.configuration_hash != consortium.get_configuration_hash(epoch)
        {
            return Err(EntryError::Configuration { epoch, received: manifest.configuration_hash });
        }
        if let Some(proof) = &self.checkpoint {
            return proof.verify_entry(self, consortium.get_configuration(epoch));
        }
        let quorums = consortium.get_configuration(epoch).get_quorums();
        let (expected, received) =
            (self.outcome.get_signature_count(quorums), self.signatures.len());
        if received != expected {
            return Err(EntryError::SignatureCount { epoch, status, expected, received });
        }
        for (&group, &signature) in &self.signatures {
            let statement = EntryApproval { epoch, group, entry_hash: self.hash };
            Signed { statement, signature }.verify_signature(consortium)?;
        }
        let is_justified = match self.outcome {
            Outcome::Failed => find_failure_votes(&self.votes).as_ref() == Some(&self.votes),
            _ => self.votes.is_empty(),
        };
        if !is_justified || self.votes.iter().any(|vote| vote.epoch != epoch) {
            return Err(EntryError::Votes { epoch, status });
        }
        Ok(self.votes.iter().try_for_each(|vote| vote.verify_signature(consortium))?)
    }

    /// Returns why the epoch failed, if it did.
    pub fn get_failure_reason(&self) -> Option<AbortReason> {
        if self.checkpoint.is_some() && self.outcome == Outcome::Failed {
            return Some(AbortReason::Checkpoint);
        }
        self.votes.first().map(|vote| match vote.decision {
            Decision::Abort(reason) => reason,
            Decision::Commit(_) => AbortReason::Disagreement,
        })
    }

    /// Returns the head of a chain that ends in this entry.
    pub fn get_head(&self) -> ChainHead {
        ChainHead { next_epoch: self.epoch + 1, hash: self.hash }
    }
}

/// The end of a ledger.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ChainHead {
    /// The first epoch without an entry.
    pub next_epoch: Epoch,
    /// The hash of the last entry, or the consortium's fingerprint.
    pub hash: Digest,
}

impl ChainHead {
    /// Checks that `entry` directly follows this head, without checking its signatures.
    pub fn check_successor(&self, entry: &Entry) -> Result<(), EntryError> {
        if entry.epoch != self.next_epoch {
            return Err(EntryError::Order { expected: self.next_epoch, received: entry.epoch });
        }
        if entry.previous_hash != self.hash {
            let (expected, received) = (self.hash, entry.previous_hash);
            return Err(EntryError::Chain { epoch: entry.epoch, expected, received });
        }
        Ok(())
    }

    /// Verifies `entry` as the next one, and moves the head past it.
    pub fn advance_to_entry(
        &mut self,
        entry: &Entry,
        consortium: &Consortium,
    ) -> Result<(), EntryError> {
        self.check_successor(entry)?;
        entry.verify_signatures(consortium)?;
        *self = entry.get_head();
        Ok(())
    }
}
