//! The records of a group's Raft log. They are stored, so a new variant goes last.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::Roster;
use super::open_epoch::LocalEndorsement;
use super::version2::LegacyRecord;
use crate::acceptance::AcceptanceCertificate;
use crate::agreement::{AgreementRecord, Instance};
use crate::config::Proposal;
use crate::ledger::{Endorsement, Entry, Manifest};
use crate::recovery::RecoveryRecord;
use crate::restart::FenceRecord;
use crate::{Digest, Epoch, GroupId, Name, Signature, Signed};

/// An entry of a group's Raft log. A record that breaks its rule has no effect. Its proposer has
/// verified all signatures in it.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Record {
    /// The group has the shares, and signs an acceptance for a member's first id.
    Accept {
        epoch: Epoch,
        member: Name,
        submission_id: Digest,
    },
    /// Adds a submission to the group's seal, unless the group has sealed. If the certificate
    /// `is_timely`, that is within `seal_deadline_ms`, the group waits for its member in the next epoch.
    Certify {
        certificate: Arc<AcceptanceCertificate>,
        is_timely: bool,
    },
    /// The group waits for `member` although it missed the previous epoch.
    Announce {
        epoch: Epoch,
        member: Name,
    },
    /// The group has verified the member's [`Abstention`](super::Abstention).
    Abstain {
        epoch: Epoch,
        member: Name,
    },
    /// Fixes the group's input to the agreement on the manifest. That has the certified submissions, and
    /// those of this manifest, which two other groups have sealed.
    Seal(Manifest),
    /// Supplies a manifest that a later `Agree` names by its hash.
    AddManifest(Arc<Manifest>),
    /// Supplies the endorsements that the entry of `epoch` cites if it fails.
    #[serde(rename = "AddFailureVotes")]
    AddFailureEndorsements {
        epoch: Epoch,
        #[serde(rename = "votes")]
        endorsements: Vec<Signed<Endorsement>>,
    },
    /// Supplies a proposed version that a later `AttachVersion` or `Agree` names by its fingerprint.
    AddVersion {
        epoch: Epoch,
        proposal: Arc<Proposal>,
    },
    /// Sets the version that the group's endorsement will carry.
    AttachVersion {
        epoch: Epoch,
        fingerprint: Option<Digest>,
    },
    /// Takes a step in an agreement instance.
    Agree {
        instance: Instance,
        record: AgreementRecord,
    },
    /// Starts the evaluation of the decided manifest.
    Admit {
        epoch: Epoch,
    },
    /// The result body with this hash, which another group has computed, is durable in the group.
    StoreBody {
        epoch: Epoch,
        body_hash: Digest,
    },
    /// Sets the group's only endorsement. An endorsement of a result needs the decided manifest.
    #[serde(rename = "Vote")]
    Endorsement {
        epoch: Epoch,
        #[serde(rename = "vote")]
        endorsement: LocalEndorsement,
    },
    /// Appends a verified entry to the ledger, even if the group signed another one.
    Adopt(Entry),
    /// Adopts the result that the group has approved, without repeating its manifest.
    AdoptApproved {
        epoch: Epoch,
        hash: Digest,
        signatures: BTreeMap<GroupId, Signature>,
    },
    /// Continues from a later verified entry, because no group retains those in between.
    Resume(Entry),
    /// Precedes `Resume` with the newest version that the skipped entries may have recorded.
    RequireVersion(u32),
    /// Discards final epochs before `epoch`, which a majority of voters has stored.
    Compact {
        epoch: Epoch,
    },
    /// Replaces a roster of a lower generation.
    SetRoster {
        group: GroupId,
        roster: Roster,
    },
    /// Moves the logical clock forward.
    AdvanceClock {
        unix_millis: u64,
    },
    /// A record that release 0.3.0 or an earlier one wrote.
    Legacy(LegacyRecord),
    Fence(FenceRecord),
    SetMaintenance(bool),
    Recovery(RecoveryRecord),
    AddProposal(Arc<Proposal>),
}

impl Record {
    /// Returns whether every node acts on the record, and not only the leader and its proposer.
    pub fn concerns_all_nodes(&self) -> bool {
        match self {
            Self::Agree { record, .. } => matches!(record, AgreementRecord::Decide(_)),
            Self::Accept { .. }
            | Self::Certify { .. }
            | Self::Announce { .. }
            | Self::Abstain { .. }
            | Self::Seal(_)
            | Self::AddManifest(_)
            | Self::AddFailureEndorsements { .. }
            | Self::AddVersion { .. }
            | Self::AttachVersion { .. }
            | Self::Compact { .. } => false,
            _ => true,
        }
    }
}
