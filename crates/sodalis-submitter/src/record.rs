//! What a member knows about one of its submissions, and the check of the ledger against that.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use sodalis_protocol::ledger::Entry;
use sodalis_protocol::submission::{Receipt, Verdict};
use sodalis_protocol::{Digest, Epoch, GroupId, Loss, Name, Signed};

use super::Submission;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SubmissionRecord {
    pub epoch: Epoch,
    pub member: Name,
    pub submission_id: Digest,
    /// Verified.
    pub receipts: BTreeMap<GroupId, Signed<Receipt>>,
    /// Set once the epoch is final.
    pub inclusion: Option<Inclusion>,
    /// Why the submission may lack votes.
    #[serde(default)]
    pub losses: BTreeSet<Loss>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum SubmissionState {
    /// Neither of the others. It is permanent once the inclusion is known.
    Pending,
    /// The record holds an acceptance from all three groups.
    Acknowledged,
    /// Two groups refused it.
    Refused,
}

/// How an epoch's entry treats a submission.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Inclusion {
    Included,
    Excluded,
    /// The entry lists the member with another submission id.
    Replaced,
    EpochFailed,
}

/// A contradiction between signed receipts and a valid entry.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[serde(rename_all = "snake_case")]
pub enum Violation {
    #[error("the entry omits a submission that all three groups accepted")]
    AcknowledgedButExcluded,
    #[error("the entry counts a submission that two groups refused")]
    RefusedButIncluded,
    #[error("the entry counts a submission that another holder of this member's key created")]
    ForeignSubmission,
}

impl SubmissionRecord {
    pub fn new(submission: &Submission) -> Self {
        Self {
            epoch: submission.header.epoch,
            member: submission.header.member.clone(),
            submission_id: submission.id,
            receipts: BTreeMap::new(),
            inclusion: None,
            losses: BTreeSet::new(),
        }
    }

    /// Returns whether every receipt is for this submission, as it is unless the record is damaged.
    pub fn is_consistent(&self) -> bool {
        self.receipts.iter().all(|(&group, receipt)| {
            (receipt.group, receipt.epoch, &receipt.member, receipt.submission_id)
                == (group, self.epoch, &self.member, self.submission_id)
        })
    }

    pub fn get_state(&self) -> SubmissionState {
        let receipts = self.receipts.values();
        let accepted_count =
            receipts.filter(|receipt| receipt.verdict == Verdict::Accepted).count();
        match (accepted_count, self.receipts.len() - accepted_count) {
            (3, _) => SubmissionState::Acknowledged,
            (_, 2..) => SubmissionState::Refused,
            _ => SubmissionState::Pending,
        }
    }

    /// Sets `inclusion` from the epoch's `entry`, and checks it against the receipts.
    pub fn check_entry(&mut self, entry: &Entry) -> Result<(), Violation> {
        let manifest = entry.outcome.get_manifest();
        let inclusion = match manifest.map(|manifest| manifest.contributors.get(&self.member)) {
            None => Inclusion::EpochFailed,
            Some(None) => Inclusion::Excluded,
            Some(Some(id)) if *id == self.submission_id => Inclusion::Included,
            Some(Some(_)) => Inclusion::Replaced,
        };
        self.inclusion = Some(inclusion);
        match (self.get_state(), inclusion) {
            (SubmissionState::Acknowledged, Inclusion::Excluded | Inclusion::Replaced) => {
                Err(Violation::AcknowledgedButExcluded)
            }
            (SubmissionState::Refused, Inclusion::Included) => Err(Violation::RefusedButIncluded),
            (_, Inclusion::Replaced) => Err(Violation::ForeignSubmission),
            _ => Ok(()),
        }
    }
}
