//! What a member knows about one of its submissions, and the check of the ledger against that.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use sodalis_protocol::ledger::Entry;
use sodalis_protocol::quorum::Quorums;
use sodalis_protocol::submission::{Receipt, SubmissionHeader, Verdict};
use sodalis_protocol::{Digest, Epoch, GroupId, GroupSet, Loss, Name, Signed};

use super::Submission;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SubmissionRecord {
    pub epoch: Epoch,
    pub member: Name,
    pub submission_id: Digest,
    /// The number of groups in the epoch. A record of a consortium of three groups omits it.
    #[serde(default = "get_default_group_count", skip_serializing_if = "is_default_group_count")]
    pub group_count: usize,
    /// Verified.
    pub receipts: BTreeMap<GroupId, Signed<Receipt>>,
    /// Set once the epoch is final.
    pub inclusion: Option<Inclusion>,
    /// Why the submission may lack votes.
    #[serde(default)]
    pub losses: BTreeSet<Loss>,
}

fn get_default_group_count() -> usize {
    GroupSet::THREE.len()
}

fn is_default_group_count(group_count: &usize) -> bool {
    *group_count == get_default_group_count()
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum SubmissionState {
    /// None of the others. It is permanent once the inclusion is known.
    Pending,
    /// Three of four groups have signed that it is counted, unless its epoch fails.
    Secured,
    /// Every group has signed that.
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
    #[error("the entry omits a submission that at least three groups accepted")]
    AcknowledgedButExcluded,
    #[error("the entry counts a submission that two groups refused")]
    RefusedButIncluded,
    #[error("the entry counts a submission that another holder of this member's key created")]
    ForeignSubmission,
}

impl SubmissionRecord {
    pub fn new(submission: &Submission) -> Self {
        Self::from_header(&submission.header, submission.id, submission.get_group_count())
    }

    pub fn from_header(
        header: &SubmissionHeader,
        submission_id: Digest,
        group_count: usize,
    ) -> Self {
        Self {
            epoch: header.epoch,
            member: header.member.clone(),
            submission_id,
            group_count,
            receipts: BTreeMap::new(),
            inclusion: None,
            losses: BTreeSet::new(),
        }
    }

    /// Returns whether every receipt is for this submission, as it is unless the record is damaged.
    pub fn is_consistent(&self) -> bool {
        GroupSet::with_count(self.group_count).is_ok()
            && self.receipts.iter().all(|(&group, receipt)| {
                (receipt.group, receipt.epoch, &receipt.member, receipt.submission_id)
                    == (group, self.epoch, &self.member, self.submission_id)
            })
    }

    pub fn get_state(&self) -> SubmissionState {
        let receipts = self.receipts.values();
        let accepted_count =
            receipts.filter(|receipt| receipt.verdict == Verdict::Accepted).count();
        let quorums =
            Quorums::new(GroupSet::with_count(self.group_count).unwrap_or(GroupSet::FOUR));
        if accepted_count >= self.group_count {
            SubmissionState::Acknowledged
        } else if accepted_count >= quorums.certificate {
            SubmissionState::Secured
        } else if self.receipts.len() - accepted_count >= quorums.one_honest {
            SubmissionState::Refused
        } else {
            SubmissionState::Pending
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
            (
                SubmissionState::Acknowledged | SubmissionState::Secured,
                Inclusion::Excluded | Inclusion::Replaced,
            ) => Err(Violation::AcknowledgedButExcluded),
            (SubmissionState::Refused, Inclusion::Included) => Err(Violation::RefusedButIncluded),
            (_, Inclusion::Replaced) => Err(Violation::ForeignSubmission),
            _ => Ok(()),
        }
    }
}
