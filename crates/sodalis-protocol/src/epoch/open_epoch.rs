//! A group's replicated progress on one epoch that is not final.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::Participation;
use crate::acceptance::AcceptanceCertificate;
use crate::agreement::{AgreementRecord, AgreementState, Subject, Value};
use crate::config::Proposal;
use crate::ledger::{
    AbortReason, Contribution, Contributors, Endorsement, Manifest, Outcome, UnsignedEntry,
};
use crate::{Digest, Name, Signed};

/// An endorsement as the group itself records it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum LocalEndorsement {
    /// The body with this hash is durable in the group.
    Publish {
        body_hash: Digest,
    },
    Withhold,
    Abort(AbortReason),
}

/// Verified certificates by member and submission id.
pub type Certificates = BTreeMap<(Name, Digest), Arc<AcceptanceCertificate>>;

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct EpochState {
    /// The submissions for which the group signs an acceptance.
    pub accepted: Contributors,
    pub certificates: Certificates,
    pub participation: Participation,
    /// Whether the group has stopped waiting for members. A decision or an abort also sets it.
    pub is_sealed: bool,
    /// The manifests that `manifest_agreement` names, by hash.
    pub manifests: BTreeMap<Digest, Arc<Manifest>>,
    pub manifest_agreement: AgreementState,
    pub decided_manifest_hash: Option<Digest>,
    /// The decided manifest, once its evaluation may start.
    pub manifest: Option<Arc<Manifest>>,
    /// The hashes of the result bodies that are durable in the group.
    pub stored_bodies: BTreeSet<Digest>,
    /// The proposed versions that `outcome_agreement` names, by fingerprint.
    pub versions: BTreeMap<Digest, Arc<Proposal>>,
    /// The fingerprint of the version that the group's endorsement carries.
    pub attached_version: Option<Digest>,
    #[serde(rename = "vote")]
    pub endorsement: Option<LocalEndorsement>,
    /// The endorsements that justify a failed entry, once `outcome_agreement` needs them.
    #[serde(rename = "failure_votes")]
    pub failure_endorsements: Vec<Signed<Endorsement>>,
    pub outcome_agreement: AgreementState,
    /// The only entry that the group approves.
    pub unsigned_entry: Option<UnsignedEntry>,
    /// Whether release 0.3.0 or an earlier one left the epoch open. It may have given receipts
    /// without certificates, or have opened another manifest, so the group agrees on no new one.
    pub is_legacy: bool,
}

impl EpochState {
    pub fn get_agreement(&self, subject: Subject) -> &AgreementState {
        match subject {
            Subject::Manifest => &self.manifest_agreement,
            Subject::Outcome => &self.outcome_agreement,
        }
    }

    pub fn find_decided_manifest(&self) -> Option<&Arc<Manifest>> {
        self.manifests.get(&self.decided_manifest_hash?)
    }

    pub fn is_outcome_decided(&self) -> bool {
        self.outcome_agreement.decision.is_some()
    }

    /// Returns the outcome that `value` names, unless it is for another manifest than the decided one.
    pub fn find_outcome(&self, value: Value) -> Option<Outcome> {
        let value = value.replace_version(None);
        let Value::Result { manifest_hash, body_hash } = value else {
            return (value == Value::Failure).then_some(Outcome::Failed);
        };
        let is_decided = self.decided_manifest_hash == Some(manifest_hash);
        let manifest = self.find_decided_manifest().filter(|_| is_decided)?.clone();
        Some(match body_hash {
            Some(body_hash) => Outcome::Published { manifest, body_hash },
            None => Outcome::Withheld { manifest },
        })
    }

    pub fn find_version(&self, value: Value) -> Option<&Arc<Proposal>> {
        self.versions.get(&value.get_version_fingerprint()?)
    }

    pub(super) fn list_certified(&self) -> impl Iterator<Item = Contribution<'_>> {
        self.certificates.values().map(|it| (&it.member, it.submission_id, it.gap))
    }

    pub(super) fn has_content(&self, value: Value) -> bool {
        match value {
            Value::Manifest(hash) => self.manifests.contains_key(&hash),
            Value::Result { .. } => value.get_manifest_hash() == self.decided_manifest_hash,
            Value::Failure => !self.failure_endorsements.is_empty(),
            Value::WithVersion { fingerprint, .. } => {
                self.versions.contains_key(&fingerprint)
                    && self.has_content(value.replace_version(None))
            }
        }
    }

    /// Returns the hash of `manifest`.
    pub(super) fn add_manifest(&mut self, manifest: Arc<Manifest>) -> Digest {
        let hash = manifest.compute_hash();
        self.manifests.entry(hash).or_insert(manifest);
        hash
    }

    pub(super) fn seal_submissions(&mut self, vouched: &Manifest) {
        if !self.is_sealed {
            let contributions = self.list_certified().chain(vouched.list_contributions());
            let seal = Manifest::from_contributions(
                vouched.epoch,
                vouched.configuration_hash,
                contributions,
            );
            self.participation.add_contributors(&seal);
            self.manifest_agreement.input = Some(Value::Manifest(self.add_manifest(seal.into())));
            self.is_sealed = true;
        }
    }

    pub(super) fn record_endorsement(&mut self, endorsement: LocalEndorsement) {
        let create_result = |body_hash| {
            Some(Value::Result { manifest_hash: self.decided_manifest_hash?, body_hash })
        };
        let value = match endorsement {
            LocalEndorsement::Publish { body_hash } => create_result(Some(body_hash)),
            LocalEndorsement::Withhold => create_result(None),
            LocalEndorsement::Abort(_) => Some(Value::Failure),
        };
        if let Some(value) = value.filter(|_| self.endorsement.is_none()) {
            (self.is_sealed, self.endorsement) = (true, Some(endorsement));
            self.outcome_agreement.input = Some(value.replace_version(self.attached_version));
            self.stored_bodies.extend(value.get_body_hash());
        }
    }

    pub(super) fn apply_agreement_record(&mut self, subject: Subject, record: AgreementRecord) {
        if matches!(&record, AgreementRecord::Decide(it) if !self.has_content(it.value)) {
            return;
        }
        match subject {
            Subject::Manifest => self.manifest_agreement.apply_record(record),
            Subject::Outcome => self.outcome_agreement.apply_record(record),
        }
        if let Some(Value::Manifest(hash)) = self.manifest_agreement.get_decided_value()
            && self.decided_manifest_hash.is_none()
        {
            self.decided_manifest_hash = Some(hash);
            self.participation.add_contributors(&self.manifests[&hash]);
        }
        self.is_sealed |= self.decided_manifest_hash.is_some() || self.is_outcome_decided();
    }
}
