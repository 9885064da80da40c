//! What the recorded disk faults can have removed of a gateway's record of one submission.

use super::run::Run;
use crate::history::{Fault, FaultKind, Progress, Submission};

/// How far an unacknowledged answer may precede a copy that it is evidence for: two of the agent's
/// poll intervals.
const MAX_EVIDENCE_AGE_MS: u64 = 200;

/// The losses that an acknowledged record may show.
#[derive(Clone, Copy, Default)]
pub struct PossibleLoss {
    /// The record may be absent or unreadable.
    pub record: bool,
    /// The record may be an earlier version, with fewer receipts.
    pub receipts: bool,
}

pub struct RecordHistory<'a> {
    run: &'a Run<'a>,
    /// All answers for one epoch and member, in the order of time. Never empty.
    answers: &'a [&'a Submission],
    /// The gateway's faults, in the order of their repairs.
    faults: Vec<&'a Fault>,
    /// The state that counts as an acknowledgement here.
    progress: Progress,
}

impl<'a> RecordHistory<'a> {
    pub fn from_answers(
        run: &'a Run<'a>,
        answers: &'a [&'a Submission],
        progress: Progress,
    ) -> Self {
        let mut faults = run.schedule.gateway_faults.clone();
        faults.retain(|fault| fault.process == answers[0].member);
        faults.sort_by_key(|fault| fault.repair_ms);
        Self { run, answers, faults, progress }
    }

    /// Returns what the disk may lack at `time_ms` of the record that `answer` showed.
    pub fn find_loss_since(&self, answer: &Submission, time_ms: u64) -> PossibleLoss {
        let interval_ms = answer.time_ms..=time_ms;
        let faults = self.faults.iter().filter(|fault| interval_ms.contains(&fault.repair_ms));
        faults.fold(PossibleLoss::default(), |loss, fault| match fault.kind {
            FaultKind::EmptyDisk | FaultKind::Replacement => {
                PossibleLoss { record: true, receipts: false }
            }
            FaultKind::CorruptDisk => PossibleLoss { record: true, ..loss },
            // A restore replaces the whole directory, and so undoes the faults since the copy.
            FaultKind::OldDisk => (fault.copy_ms.filter(|&copy_ms| copy_ms < fault.repair_ms))
                .map_or_else(PossibleLoss::default, |copy_ms| self.find_loss_in_copy(copy_ms)),
            _ => loss,
        })
    }

    fn find_loss_in_copy(&self, copy_ms: u64) -> PossibleLoss {
        let is_earlier_acknowledgement =
            |answer: &&&Submission| answer.has_reached(self.progress) && answer.time_ms <= copy_ms;
        match self.answers.iter().rfind(is_earlier_acknowledgement) {
            Some(acknowledgement) => self.find_loss_since(acknowledgement, copy_ms),
            None => {
                let is_lacking = self.is_unacknowledged_near(copy_ms);
                PossibleLoss { record: is_lacking, receipts: is_lacking }
            }
        }
    }

    /// Whether the history shows that the submission was unacknowledged at about `copy_ms`. A late
    /// first acknowledgement alone does not: the agent may not have asked earlier.
    fn is_unacknowledged_near(&self, copy_ms: u64) -> bool {
        // A stopped gateway neither answers nor writes.
        let stop = self.faults.iter().find(|fault| {
            matches!(fault.kind, FaultKind::Kill | FaultKind::Pause)
                && (fault.start_ms..=fault.repair_ms).contains(&copy_ms)
        });
        let last_write_ms = stop.map_or(copy_ms, |fault| fault.start_ms);
        let is_pending =
            |answer: &&&Submission| answer.get_progress().is_some_and(|it| it < self.progress);
        let last_pending = self.answers.iter().take_while(is_pending).last();
        // No receipt exists before the upload.
        let upload_ms = self.run.get_upload_ms(self.answers[0].epoch);
        let evidence_ms = last_pending.map_or(upload_ms, |answer| answer.time_ms.max(upload_ms));
        last_write_ms <= evidence_ms + MAX_EVIDENCE_AGE_MS
    }
}
