//! The reports that no upload has carried yet, and the newest submission built from them.

use std::sync::Arc;

use sodalis_protocol::{Digest, Epoch};
use sodalis_sketch::{Overflow, Report};
use sodalis_submitter::Submission;

/// A report that is older is discarded, because it would present a past attack as current.
pub(super) const MAX_DELAY_EPOCHS: u64 = 3;

/// Reports in epoch order.
pub(super) type Reports = Vec<(Epoch, Arc<Report>)>;

/// A submission that has not left the process and is on no disk.
pub(super) struct Candidate {
    pub submission: Submission,
    /// It holds the votes of this epoch, and of every earlier pending report.
    pub last_report_epoch: Epoch,
    pub overflow: Overflow,
}

#[derive(Default)]
pub(super) struct PendingVotes {
    /// The epoch of the next upload.
    upload_epoch: Epoch,
    reports: Reports,
    /// The newest report that an upload has carried. It stands in for a late one, because a
    /// contributor without votes would show in the result, and would count towards
    /// `min_contributors` without hiding anyone's votes.
    last_sent_report: Option<(Epoch, Arc<Report>)>,
    candidate: Option<Candidate>,
}

impl PendingVotes {
    pub fn add_report(&mut self, epoch: Epoch, report: Report) {
        self.reports.push((epoch, Arc::new(report)));
    }

    /// Sets the epoch of the next upload, and returns the reports that are too old for it.
    pub fn set_upload_epoch(&mut self, epoch: Epoch) -> Reports {
        let is_expired = |(report_epoch, _): &mut (Epoch, _)| !is_usable(*report_epoch, epoch);
        let expired_reports: Reports = self.reports.extract_if(.., is_expired).collect();
        if self.upload_epoch != epoch || !expired_reports.is_empty() {
            (self.upload_epoch, self.candidate) = (epoch, None);
        }
        expired_reports
    }

    /// Returns the epoch and the reports of a submission that would improve on the candidate.
    pub fn find_build_inputs(&self) -> Option<(Epoch, Reports)> {
        let reports =
            if self.reports.is_empty() { self.last_sent_report.as_slice() } else { &self.reports };
        let (last_epoch, _) =
            reports.last().filter(|(epoch, _)| is_usable(*epoch, self.upload_epoch))?;
        let is_built = self.candidate.as_ref().is_some_and(|c| c.last_report_epoch == *last_epoch);
        (!is_built).then(|| (self.upload_epoch, reports.to_vec()))
    }

    /// Replaces the candidate, unless the submission for its epoch has been selected already.
    pub fn offer_candidate(&mut self, candidate: Candidate) {
        if candidate.submission.header.epoch == self.upload_epoch {
            self.candidate = Some(candidate);
        }
    }

    /// Removes and returns the candidate if it was built under the configuration with
    /// `configuration_hash`. Also returns the reports that are no longer needed.
    pub fn take_candidate(&mut self, configuration_hash: Digest) -> Option<(Candidate, Reports)> {
        let candidate = (self.candidate.take())
            .filter(|c| c.submission.header.configuration_hash == configuration_hash)?;
        let last_epoch = candidate.last_report_epoch;
        let mut reports = Reports::from_iter(self.last_sent_report.take());
        reports.extend(self.reports.extract_if(.., |(epoch, _)| *epoch <= last_epoch));
        self.last_sent_report = reports.pop();
        Some((candidate, reports))
    }
}

fn is_usable(report_epoch: Epoch, upload_epoch: Epoch) -> bool {
    (report_epoch..=report_epoch + MAX_DELAY_EPOCHS).contains(&upload_epoch)
}
