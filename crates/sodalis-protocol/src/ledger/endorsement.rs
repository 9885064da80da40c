//! A group's endorsement of an epoch's outcome.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::{Digest, Epoch, GroupId, Party, Signed, Statement};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum AbortReason {
    /// The group had no result at the endorsement deadline.
    Timeout,
    /// A check of the three-party evaluation failed.
    VerificationFailed,
    /// No node has a valid copy of a contributor's shares.
    LostShares,
    /// The groups committed different manifests or results.
    Disagreement,
    /// The groups could not evaluate epochs as fast as they closed.
    Overload,
    /// The group learned of the epoch's configuration version only after the epoch had started.
    LateConfiguration,
    /// The operators have failed the epoch in a recovery.
    Checkpoint,
}

impl fmt::Display for AbortReason {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(match self {
            Self::Timeout => "timeout",
            Self::VerificationFailed => "verification_failed",
            Self::LostShares => "lost_shares",
            Self::Disagreement => "disagreement",
            Self::Overload => "overload",
            Self::LateConfiguration => "late_configuration",
            Self::Checkpoint => "checkpoint",
        })
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Decision {
    /// The outcome with this hash is durable in the group.
    Commit(Digest),
    Abort(AbortReason),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Endorsement {
    pub epoch: Epoch,
    pub group: GroupId,
    pub decision: Decision,
}

impl Statement for Endorsement {
    const CONTEXT: &'static str = "sodalis vote v1";

    fn get_epoch(&self) -> Epoch {
        self.epoch
    }

    fn get_signer(&self) -> Party {
        Party::Group(self.group)
    }
}

/// Returns the smallest subset of one epoch's `endorsements` that justifies a failed entry: the
/// first abort, or else the first two different commits.
pub fn find_failure_endorsements(
    endorsements: &[Signed<Endorsement>],
) -> Option<Vec<Signed<Endorsement>>> {
    if let Some(abort) =
        endorsements.iter().find(|endorsement| matches!(endorsement.decision, Decision::Abort(_)))
    {
        return Some(vec![abort.clone()]);
    }
    let first = endorsements.first()?;
    let other = endorsements.iter().find(|endorsement| endorsement.decision != first.decision)?;
    let mut pair = vec![first.clone(), other.clone()];
    pair.sort_by_key(|endorsement| (endorsement.group, endorsement.signature.0));
    Some(pair)
}
