//! Ledger entries and their validity.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize, Serializer};

use super::outcome::EncodedOutcome;
use super::{AbortReason, Decision, Endorsement, Outcome, Status, find_failure_endorsements};
use crate::config::Proposal;
use crate::quorum::Quorums;
use crate::recovery::CheckpointProof;
use crate::{
    Consortium, Digest, Epoch, GroupId, Party, Signature, SignatureError, Signed, Statement,
};

/// An epoch's signed outcome. The findings of a published epoch are a separate body.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Deserialize)]
#[serde(from = "EncodedEntry<EncodedOutcome<'_>>")]
pub struct Entry {
    pub epoch: Epoch,
    pub previous_hash: Digest,
    pub outcome: Outcome,
    /// The configuration version that the entry records; see [`Consortium::apply_entry`].
    pub proposal: Option<Arc<Proposal>>,
    /// See [`UnsignedEntry::new`].
    pub hash: Digest,
    /// Signatures of [`EntryApproval`] statements.
    pub signatures: BTreeMap<GroupId, Signature>,
    /// The endorsements that justify a failed entry; otherwise empty. They are outside `hash`, so
    /// two copies of one failed entry may give different reasons.
    pub endorsements: Vec<Signed<Endorsement>>,
    /// If present, `signatures` are those of operators on a checkpoint.
    pub checkpoint: Option<CheckpointProof>,
}

/// The stored form of an [`Entry`], which has the fields of release 0.1.0.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct EncodedEntry<O> {
    epoch: Epoch,
    previous_hash: Digest,
    outcome: O,
    hash: Digest,
    signatures: BTreeMap<GroupId, Signature>,
    #[serde(rename = "votes")]
    endorsements: Vec<Signed<Endorsement>>,
}

impl From<EncodedEntry<EncodedOutcome<'_>>> for Entry {
    fn from(encoded: EncodedEntry<EncodedOutcome<'_>>) -> Self {
        let EncodedEntry { epoch, previous_hash, outcome, hash, signatures, endorsements } =
            encoded;
        let (proposal, checkpoint) = match &outcome {
            EncodedOutcome::Extended { proposal, checkpoint, .. } => {
                (proposal.clone(), checkpoint.clone())
            }
            _ => (None, None),
        };
        Self {
            epoch,
            previous_hash,
            outcome: outcome.into(),
            proposal,
            hash,
            signatures,
            endorsements,
            checkpoint,
        }
    }
}

impl Serialize for Entry {
    fn serialize<S: Serializer>(&self, output: S) -> Result<S::Ok, S::Error> {
        let Self {
            epoch,
            previous_hash,
            outcome,
            proposal,
            hash,
            signatures,
            endorsements,
            checkpoint,
        } = self.clone();
        if proposal.is_none() && checkpoint.is_none() {
            return EncodedEntry { epoch, previous_hash, outcome, hash, signatures, endorsements }
                .serialize(output);
        }
        let result = outcome.get_manifest().map(|it| (it.clone(), outcome.get_body_hash()));
        let outcome = EncodedOutcome::Extended { result, proposal, checkpoint };
        EncodedEntry { epoch, previous_hash, outcome, hash, signatures, endorsements }
            .serialize(output)
    }
}

/// The part of an [`Entry`] that its signatures cover.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct UnsignedEntry {
    pub epoch: Epoch,
    pub previous_hash: Digest,
    pub outcome: Outcome,
    pub proposal: Option<Arc<Proposal>>,
    pub hash: Digest,
}

impl UnsignedEntry {
    /// Hashes an entry. The chain starts at the consortium's fingerprint, which binds every entry.
    pub fn new(
        epoch: Epoch,
        previous_hash: Digest,
        outcome: Outcome,
        proposal: Option<Arc<Proposal>>,
    ) -> Self {
        let fields = (epoch, previous_hash, outcome.compute_hash());
        let hash = match &proposal {
            Some(it) => Digest::hash_value("sodalis entry v2", &(fields, it.compute_fingerprint())),
            None => Digest::hash_value("sodalis entry v1", &fields),
        };
        Self { epoch, previous_hash, outcome, proposal, hash }
    }

    /// Returns how many groups sign this entry. Any two such sets for different entries share two
    /// groups, so one lying group cannot make both valid.
    pub fn get_signature_count(&self, quorums: Quorums) -> usize {
        match (&self.outcome, &self.proposal) {
            (Outcome::Failed, None) => quorums.failure,
            _ => quorums.certificate,
        }
    }

    pub fn into_entry(
        self,
        signatures: BTreeMap<GroupId, Signature>,
        endorsements: Vec<Signed<Endorsement>>,
    ) -> Entry {
        let Self { epoch, previous_hash, outcome, proposal, hash } = self;
        Entry {
            epoch,
            previous_hash,
            outcome,
            proposal,
            hash,
            signatures,
            endorsements,
            checkpoint: None,
        }
    }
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
    #[error("epoch {epoch}: the attached endorsements do not justify the status {status}")]
    Endorsements { epoch: Epoch, status: Status },
    #[error("epoch {epoch} used configuration {received}, which is not the one known for it")]
    Configuration { epoch: Epoch, received: Digest },
    #[error("epoch {epoch} records an invalid version: {cause}")]
    Version { epoch: Epoch, cause: String },
}

impl Entry {
    /// Checks everything except the entry's position in the chain.
    pub fn verify_signatures(&self, consortium: &Consortium) -> Result<(), EntryError> {
        let (epoch, status) = (self.epoch, self.outcome.get_status());
        let unsigned = UnsignedEntry::new(
            epoch,
            self.previous_hash,
            self.outcome.clone(),
            self.proposal.clone(),
        );
        if self.hash != unsigned.hash {
            return Err(EntryError::Hash { epoch });
        }
        if let Some(manifest) = self.outcome.get_manifest()
            && manifest.configuration_hash != consortium.get_configuration_hash(epoch)
        {
            return Err(EntryError::Configuration { epoch, received: manifest.configuration_hash });
        }
        if let Some(proof) = &self.checkpoint {
            proof.verify_entry(self, consortium)?;
            return self.verify_proposal(consortium);
        }
        let quorums = consortium.get_configuration(epoch).get_quorums();
        let (expected, received) = (unsigned.get_signature_count(quorums), self.signatures.len());
        if received != expected {
            return Err(EntryError::SignatureCount { epoch, status, expected, received });
        }
        for (&group, &signature) in &self.signatures {
            let statement = EntryApproval { epoch, group, entry_hash: self.hash };
            Signed { statement, signature }.verify_signature(consortium)?;
        }
        let is_justified = match self.outcome {
            Outcome::Failed => {
                find_failure_endorsements(&self.endorsements).as_ref() == Some(&self.endorsements)
            }
            _ => self.endorsements.is_empty(),
        };
        if !is_justified || self.endorsements.iter().any(|endorsement| endorsement.epoch != epoch) {
            return Err(EntryError::Endorsements { epoch, status });
        }
        self.endorsements
            .iter()
            .try_for_each(|endorsement| endorsement.verify_signature(consortium))?;
        self.verify_proposal(consortium)
    }

    fn verify_proposal(&self, consortium: &Consortium) -> Result<(), EntryError> {
        let Some(proposal) = &self.proposal else { return Ok(()) };
        let create_error = |cause| EntryError::Version { epoch: self.epoch, cause };
        let parent = (consortium.find_base(&proposal.configuration))
            .ok_or_else(|| create_error("its parent is unknown".to_owned()))?;
        let verify = if self.checkpoint.is_some() {
            Proposal::verify_for_checkpoint
        } else {
            Proposal::verify
        };
        verify(proposal, parent).map_err(|error| create_error(error.to_string()))
    }

    /// Returns why the epoch failed, if it did.
    pub fn get_failure_reason(&self) -> Option<AbortReason> {
        if self.checkpoint.is_some() && self.outcome == Outcome::Failed {
            return Some(AbortReason::Checkpoint);
        }
        self.endorsements.first().map(|endorsement| match endorsement.decision {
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
