//! The reports that no upload has carried yet, and the newest submission built from them.

use std::sync::Arc;

use sodalis_protocol::{Digest, Epoch};
use sodalis_sketch::{Overflow, Report};

use super::submission::Submission;

/// A report that is older is discarded, because it would present a past attack as current.
pub(super) const MAX_DELAY_EPOCHS: u64 = 3;

/// Reports in epoch order.
pub(super) type Reports = Vec<(Epoch, Arc<Report>)>;

/// A submission that has not left the process and is on no disk.
pub(super) struct Candidate {
    pub submission: Submission,
    /// It holds the votes of every pending report up to this epoch.
    pub last_report_epoch: Epoch,
    pub overflow: Overflow,
}

#[derive(Default)]
pub(super) struct PendingVotes {
    /// The epoch of the next upload.
    upload_epoch: Epoch,
    reports: Reports,
    candidate: Option<Candidate>,
}

impl PendingVotes {
    pub fn add_report(&mut self, epoch: Epoch, report: Report) {
        self.reports.push((epoch, Arc::new(report)));
    }

    /// Sets the epoch of the next upload, and returns the reports that are too old for it.
    pub fn set_upload_epoch(&mut self, epoch: Epoch) -> Reports {
        let is_expired = |(report_epoch, _): &mut (Epoch, _)| {
            *report_epoch > epoch || *report_epoch + MAX_DELAY_EPOCHS < epoch
        };
        let expired_reports: Reports = self.reports.extract_if(.., is_expired).collect();
        if self.upload_epoch != epoch || !expired_reports.is_empty() {
            (self.upload_epoch, self.candidate) = (epoch, None);
        }
        expired_reports
    }

    /// Returns the epoch and the reports of a submission that would improve on the candidate.
    pub fn find_build_inputs(&self) -> Option<(Epoch, Reports)> {
        let (last_epoch, _) = self.reports.last()?;
        let is_built = self.candidate.as_ref().is_some_and(|c| c.last_report_epoch == *last_epoch);
        (!is_built).then(|| (self.upload_epoch, self.reports.clone()))
    }

    /// Replaces the candidate, unless the submission for its epoch has been selected already.
    pub fn offer_candidate(&mut self, candidate: Candidate) {
        if candidate.submission.header.epoch == self.upload_epoch {
            self.candidate = Some(candidate);
        }
    }

    /// Removes and returns the candidate with the reports that it holds, if it was built under the
    /// configuration with `configuration_hash`.
    pub fn take_candidate(&mut self, configuration_hash: Digest) -> Option<(Candidate, Reports)> {
        let candidate = (self.candidate.take())
            .filter(|c| c.submission.header.configuration_hash == configuration_hash)?;
        let last_epoch = candidate.last_report_epoch;
        let reports = self.reports.extract_if(.., |(epoch, _)| *epoch <= last_epoch);
        Some((candidate, reports.collect()))
    }
}
