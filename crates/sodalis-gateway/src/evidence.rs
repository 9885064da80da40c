//! The part of an alarm that its member can hand to other parties.

use serde::{Deserialize, Serialize};
use sodalis_protocol::Consortium;
use sodalis_protocol::ledger::{Entry, RecordedVersion};
use sodalis_submitter::{SubmissionRecord, Violation};

use crate::Alarm;

/// An [`Alarm`] without its secrets.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct AlarmEvidence {
    violation: Violation,
    /// Without `losses`, which depend on the member's traffic, and which nobody has signed.
    submission: SubmissionRecord,
    /// Without `proposal`, which has `layout_key`.
    entry: Entry,
    /// Names the `proposal` of `entry`, as a result does.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    recorded_version: Option<RecordedVersion>,
}

impl From<Alarm> for AlarmEvidence {
    fn from(Alarm { violation, mut submission, mut entry }: Alarm) -> Self {
        submission.losses.clear();
        let recorded_version = entry.proposal.take().as_deref().map(RecordedVersion::from_proposal);
        Self { violation, submission, entry, recorded_version }
    }
}

impl AlarmEvidence {
    /// Completes the entry from `consortium`, so that its signatures verify.
    pub fn into_alarm(self, consortium: &Consortium) -> anyhow::Result<Alarm> {
        let Self { violation, submission, mut entry, recorded_version } = self;
        if let Some(version) = recorded_version {
            let proposal = version.find_proposal(consortium);
            let epoch = entry.epoch;
            entry.proposal =
                Some(proposal.map_err(|cause| anyhow::anyhow!("alarm of epoch {epoch}: {cause}"))?);
        }
        Ok(Alarm { violation, submission, entry })
    }
}
