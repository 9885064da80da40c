//! A proposed configuration version, and the operators' signatures that authorize it.
//!
//! Signatures do not create a version; only the ledger does, by recording the proposal. An operator
//! may therefore sign rival proposals, of which at most one is recorded.

use std::collections::BTreeMap;
use std::hash::{Hash, Hasher};

use serde::{Deserialize, Serialize};

use super::{Configuration, ConfigurationError, MAX_PROPOSAL_BYTES};
use crate::rpc::encode_value;
use crate::{Digest, GroupId, PublicKey, Signature, SigningKey};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Proposal {
    /// Its `previous_hash` names the parent, and its `first_epoch` is the earliest that it may govern.
    pub configuration: Configuration,
    /// By operator key. Two copies of one proposal may have different signatures.
    pub signatures: BTreeMap<PublicKey, Signature>,
}

impl Eq for Proposal {}

impl Hash for Proposal {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        (self.configuration.version, self.configuration.first_epoch, &self.signatures).hash(hasher);
    }
}

/// An operator whose signature counts for a proposal.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Signer {
    pub group: GroupId,
    pub key: PublicKey,
    /// Whether the proposal introduces the operator, to a new group or as a successor.
    pub is_new: bool,
    /// Whether the proposal is invalid without this signature, because it sets the operator's keys
    /// or addresses. Whoever chose another operator's keys would receive that operator's shares.
    pub is_required: bool,
}

impl Proposal {
    pub fn new(configuration: Configuration) -> Self {
        Self { configuration, signatures: BTreeMap::new() }
    }

    /// Returns the hash that identifies the proposal, whatever its signatures.
    pub fn compute_fingerprint(&self) -> Digest {
        self.configuration.compute_hash()
    }

    /// Returns the hash that operators sign. It differs from the fingerprint, which they sign in a
    /// history file, so that these signatures create no version without the ledger.
    pub fn compute_digest(&self) -> Digest {
        Digest::hash_value("sodalis proposal v1", &self.compute_fingerprint())
    }

    pub fn sign(&mut self, operator_key: &SigningKey) {
        let signature = operator_key.sign_digest(self.compute_digest());
        self.signatures.insert(operator_key.get_public_key(), signature);
    }

    /// Returns the operators of `parent`, followed by the new ones.
    pub fn list_signers(&self, parent: &Configuration) -> Vec<Signer> {
        let proposed = &self.configuration;
        let new_groups = proposed.list_new_operators(parent);
        let current = parent.groups.iter_by_group().map(|(group, old)| Signer {
            group,
            key: old.get_operator_key(),
            is_new: false,
            is_required: !new_groups.contains(&group)
                && proposed.groups.get(group).is_some_and(|new| new != old),
        });
        let new = new_groups.into_iter().map(|group| Signer {
            group,
            key: proposed.groups[group].get_operator_key(),
            is_new: true,
            is_required: true,
        });
        current.chain(new).collect()
    }

    pub fn is_signed_by(&self, signer: &Signer) -> bool {
        self.signatures.contains_key(&signer.key)
    }

    /// Checks that an entry may record this proposal after `parent`.
    pub fn verify(&self, parent: &Configuration) -> Result<(), ConfigurationError> {
        self.verify_incomplete(parent)?;
        self.check_signers(parent)
    }

    /// Like [`Self::verify`], but the successor of one of three groups counts as a current operator.
    pub fn verify_for_checkpoint(&self, parent: &Configuration) -> Result<(), ConfigurationError> {
        self.verify_incomplete(parent)?;
        let lost_count = usize::from(self.configuration.replaced_group.is_some());
        let remaining_count = parent.get_groups().len() - lost_count;
        self.check_signer_count(parent, remaining_count.min(parent.get_quorums().certificate))
    }

    /// Like [`Self::verify`], but accepts missing signatures.
    pub fn verify_incomplete(&self, parent: &Configuration) -> Result<(), ConfigurationError> {
        let proposed = &self.configuration;
        self.check_contents(parent).map_err(|cause| proposed.create_error(cause))?;
        let (signers, digest) = (self.list_signers(parent), self.compute_digest());
        for (key, signature) in &self.signatures {
            let cause = match signers.iter().find(|signer| signer.key == *key) {
                Some(_) if key.is_valid_signature(digest, signature) => continue,
                Some(signer) => format!("the signature of group {} is invalid", signer.group),
                None => format!("the signer {key} is not an operator"),
            };
            return Err(proposed.create_error(cause));
        }
        Ok(())
    }

    /// Checks that no signature is missing, without verifying any.
    pub fn check_signers(&self, parent: &Configuration) -> Result<(), ConfigurationError> {
        self.check_signer_count(parent, parent.get_quorums().certificate)
    }

    fn check_signer_count(
        &self,
        parent: &Configuration,
        min_current_count: usize,
    ) -> Result<(), ConfigurationError> {
        let (signed, missing): (Vec<_>, Vec<_>) =
            self.list_signers(parent).into_iter().partition(|signer| self.is_signed_by(signer));
        let current_count = signed.iter().filter(|signer| !signer.is_new).count();
        let cause = match missing.iter().find(|signer| signer.is_required) {
            Some(Signer { group, is_new: true, .. }) => {
                format!("the new operator of group {group} has not signed")
            }
            Some(Signer { group, .. }) => {
                format!("it changes group {group}, whose operator has not signed")
            }
            None if current_count < min_current_count => {
                format!("{current_count} of the {min_current_count} required operators have signed")
            }
            None => return Ok(()),
        };
        Err(self.configuration.create_error(cause))
    }

    fn check_contents(&self, parent: &Configuration) -> Result<(), String> {
        let proposed = &self.configuration;
        proposed.check_parent(Some(parent))?;
        if proposed.base_version.is_some() {
            return Err("a proposal cannot have a base_version; propose it again".to_owned());
        }
        // A successor is trusted from the record on. If it also ran d, it could receive every share.
        if proposed.replaced_group.is_some()
            && parent.groups.d.is_some()
            && proposed.groups.d.is_none()
        {
            return Err("one version cannot both remove group d and replace a group".to_owned());
        }
        let size = encode_value(proposed).len();
        if size > MAX_PROPOSAL_BYTES {
            return Err(format!(
                "its size, {size} bytes, exceeds the limit of {MAX_PROPOSAL_BYTES}"
            ));
        }
        proposed.check_settings()?;
        proposed.layout.check_sketch_size().map_err(|error| format!("layout: {error}"))?;
        proposed.check_parties()?;
        proposed.check_changes(parent)
    }
}
