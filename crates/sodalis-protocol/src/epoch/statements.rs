//! What one group tells the others: signed statements about its committed state.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::sync::Arc;

use serde::de::{Error, MapAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize};

use super::{GroupState, MAX_OPEN_EPOCH_COUNT, Roster};
use crate::acceptance::AcceptanceCertificate;
use crate::agreement::{Instance, InstanceStatements, Subject};
use crate::config::Proposal;
use crate::ledger::{Endorsement, Entry, EntryApproval, Manifest};
use crate::rpc::{Access, Rpc};
use crate::statement_error::StatementError;
use crate::{Consortium, Digest, Epoch, GroupId, MAX_GROUP_COUNT, Signed};

/// Every group's input, and the sender's own input and its proposed, prepared and locked values.
const MAX_VALUE_COUNT: usize = MAX_GROUP_COUNT + 4;

/// One group's statements about one epoch, with the content of the values that they name.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct EpochStatements {
    pub manifest: InstanceStatements,
    /// By hash.
    pub manifests: BTreeMap<Digest, Arc<Manifest>>,
    pub outcome: InstanceStatements,
    /// The proposed versions that `outcome` names, by fingerprint.
    pub versions: BTreeMap<Digest, Arc<Proposal>>,
    /// The input of `outcome` in the form that a failed entry cites, which names an abort's reason.
    #[serde(rename = "vote")]
    pub endorsement: Option<Signed<Endorsement>>,
    /// The endorsements of any groups that justify a failure.
    #[serde(rename = "failure_votes")]
    pub failure_endorsements: Vec<Signed<Endorsement>>,
    pub approval: Option<Signed<EntryApproval>>,
}

/// All current statements of a group. Each one repeats its predecessors, so any may be lost.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct StatementSet {
    pub roster: Arc<Roster>,
    #[serde(deserialize_with = "deserialize_epochs")]
    pub epochs: BTreeMap<Epoch, Arc<EpochStatements>>,
    /// Those of the submissions on which the seals differ. There are none in a normal epoch.
    pub certificates: Vec<Arc<AcceptanceCertificate>>,
    /// The group's newest ledger entry, which replaces its statements about that epoch.
    pub last_entry: Option<Entry>,
    /// The first epoch for which the group is not fenced, once it knows that.
    pub fence_end_epoch: Option<Epoch>,
}

/// Stops at the limit, because empty statements take over 100 times as much memory as their encoding.
fn deserialize_epochs<'de, D: Deserializer<'de>>(
    input: D,
) -> Result<BTreeMap<Epoch, Arc<EpochStatements>>, D::Error> {
    struct EpochVisitor;

    impl<'de> Visitor<'de> for EpochVisitor {
        type Value = BTreeMap<Epoch, Arc<EpochStatements>>;

        fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
            write!(formatter, "statements of at most {MAX_OPEN_EPOCH_COUNT} epochs")
        }

        fn visit_map<A: MapAccess<'de>>(self, mut entries: A) -> Result<Self::Value, A::Error> {
            let mut epochs = BTreeMap::new();
            for _ in 0..=MAX_OPEN_EPOCH_COUNT {
                let Some((epoch, statements)) = entries.next_entry()? else { return Ok(epochs) };
                epochs.insert(epoch, statements);
            }
            Err(A::Error::invalid_length(MAX_OPEN_EPOCH_COUNT as usize + 1, &self))
        }
    }

    input.deserialize_map(EpochVisitor)
}

impl Rpc for StatementSet {
    const METHOD: &'static str = "group.statements.v2";
    const ACCESS: Access = Access::Groups;
    const MAX_FOREIGN_RESPONSE_BYTES: usize = 128 << 10;
    type Response = StatementReceipt;
}

/// Tells the sender of a [`StatementSet`] what to omit from the next one, and where to send it too.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct StatementReceipt {
    /// The first epoch that is not final at the receiver.
    pub next_epoch: Epoch,
    /// The hashes of the manifests in the receiver's log.
    pub known_manifests: BTreeSet<Digest>,
    /// The fingerprints of the proposed versions there.
    pub known_versions: BTreeSet<Digest>,
    pub leader_address: Option<String>,
    /// The generation of another roster of the sender, which the receiver keeps instead of this one.
    pub conflicting_generation: Option<u64>,
}

impl StatementReceipt {
    /// Returns a receipt that names no leader and no conflict.
    pub fn from_state(state: &GroupState) -> Self {
        let manifests = state.get_open_epochs().values().flat_map(|open| open.manifests.keys());
        let versions = state.get_open_epochs().values().flat_map(|open| open.versions.keys());
        Self {
            next_epoch: state.get_head().next_epoch,
            known_manifests: manifests.copied().collect(),
            known_versions: versions.copied().collect(),
            leader_address: None,
            conflicting_generation: None,
        }
    }
}

impl StatementSet {
    /// Returns at least one set, each with up to `epoch_count` of the epochs and without certificates.
    pub fn split_by_epochs(&self, epoch_count: usize) -> Vec<Self> {
        let (mut epochs, mut last_entry) =
            (self.epochs.clone().into_iter(), self.last_entry.clone());
        let create_part = |_| Self {
            roster: self.roster.clone(),
            epochs: epochs.by_ref().take(epoch_count).collect(),
            certificates: Vec::new(),
            last_entry: last_entry.take(),
            fence_end_epoch: self.fence_end_epoch,
        };
        (0..self.epochs.len().div_ceil(epoch_count).max(1)).map(create_part).collect()
    }

    /// Removes the large parts that the sender of `receipt` has already.
    pub fn omit_known_parts(&mut self, receipt: &StatementReceipt) {
        self.last_entry.take_if(|entry| entry.epoch < receipt.next_epoch);
        for statements in self.epochs.values_mut().filter(|it| !it.manifests.is_empty()) {
            Arc::make_mut(statements)
                .manifests
                .retain(|hash, _| !receipt.known_manifests.contains(hash));
        }
        for statements in self.epochs.values_mut().filter(|it| !it.versions.is_empty()) {
            Arc::make_mut(statements).versions.retain(|it, _| !receipt.known_versions.contains(it));
        }
    }

    pub(super) fn check_limits(&self, consortium: &Consortium) -> Result<(), StatementError> {
        if !self.roster.is_well_formed()
            || self.roster.generation > Roster::get_max_generation(consortium)
            || self.epochs.len() as u64 > MAX_OPEN_EPOCH_COUNT
        {
            return Err(StatementError::Oversized);
        }
        Ok(())
    }
}

impl EpochStatements {
    pub fn get_instance(&self, subject: Subject) -> &InstanceStatements {
        match subject {
            Subject::Manifest => &self.manifest,
            Subject::Outcome => &self.outcome,
        }
    }

    /// Returns the submissions that the group has sealed, unless it no longer sends them.
    pub fn find_seal(&self) -> Option<&Arc<Manifest>> {
        self.manifests.get(&self.find_seal_hash()?)
    }

    pub(super) fn find_seal_hash(&self) -> Option<Digest> {
        self.manifest.input.as_ref()?.phase.0.get_manifest_hash()
    }

    /// Checks that these are statements of `sender` about `epoch`. The parts that equal those of
    /// `verified` are not checked again.
    pub(super) fn verify_signatures(
        &self,
        verified: &Self,
        sender: GroupId,
        epoch: Epoch,
        consortium: &Consortium,
    ) -> Result<(), StatementError> {
        let signers = [
            self.endorsement.as_ref().map(|endorsement| (endorsement.group, endorsement.epoch)),
            self.approval.as_ref().map(|approval| (approval.group, approval.epoch)),
        ];
        // The sender may still use any other version.
        let versions = consortium.get_versions().iter();
        let max_member_count =
            versions.map(|it| it.configuration.members.len()).fold(0, usize::max);
        let is_well_formed = |(hash, manifest): (&Digest, &Arc<Manifest>)| {
            verified.manifests.get(hash) == Some(manifest)
                || manifest.epoch == epoch
                    && manifest.contributors.len().max(manifest.gaps.len()) <= max_member_count
                    && manifest.compute_hash() == *hash
        };
        let is_authorized = |(fingerprint, proposal): (&Digest, &Arc<Proposal>)| {
            verified.versions.get(fingerprint) == Some(proposal)
                || proposal.compute_fingerprint() == *fingerprint
                    && (consortium.find_base(&proposal.configuration))
                        .is_some_and(|parent| proposal.verify(parent).is_ok())
        };
        if self.versions.len() > MAX_VALUE_COUNT || !self.versions.iter().all(is_authorized) {
            return Err(StatementError::InvalidVersion(epoch));
        }
        if signers.into_iter().flatten().any(|signer| signer != (sender, epoch))
            || self.manifests.len() > MAX_VALUE_COUNT
            || !self.manifests.iter().all(is_well_formed)
            || self.failure_endorsements.len() > MAX_GROUP_COUNT
            || self.failure_endorsements.iter().any(|endorsement| endorsement.epoch != epoch)
        {
            return Err(StatementError::Misplaced(epoch));
        }
        for subject in [Subject::Manifest, Subject::Outcome] {
            let (verified, instance) =
                (verified.get_instance(subject), Instance { epoch, subject });
            self.get_instance(subject).verify_signatures(verified, sender, instance, consortium)?;
        }
        self.approval.iter().try_for_each(|approval| approval.verify_signature(consortium))?;
        let mut new_endorsements = self
            .list_endorsements()
            .filter(|endorsement| !verified.list_endorsements().any(|it| it == *endorsement));
        Ok(new_endorsements.try_for_each(|endorsement| endorsement.verify_signature(consortium))?)
    }

    pub(super) fn list_endorsements(&self) -> impl Iterator<Item = &Signed<Endorsement>> {
        self.endorsement.iter().chain(&self.failure_endorsements)
    }

    /// Returns a value that never decreases from one of a group's statement sets to the next.
    pub(super) fn get_progress(&self) -> impl Ord + use<> {
        (self.approval.is_some(), self.outcome.get_progress(), self.manifest.get_progress())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::rpc::{decode_message, encode_message};

    #[test]
    fn set_with_too_many_epochs_does_not_decode() {
        let create_set = |epoch_count| StatementSet {
            epochs: (0..epoch_count).map(|epoch| (Epoch(epoch), Arc::default())).collect(),
            ..StatementSet::default()
        };
        let largest = create_set(MAX_OPEN_EPOCH_COUNT);
        assert_eq!(decode_message(&encode_message(&largest)), Ok(largest));
        let bytes = encode_message(&create_set(MAX_OPEN_EPOCH_COUNT + 1));
        let error = decode_message::<StatementSet>(&bytes).map(drop).unwrap_err().to_string();
        assert!(error.contains("at most 256 epochs"), "{error}");
    }
}
