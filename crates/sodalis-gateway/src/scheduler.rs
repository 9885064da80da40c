//! Starts one upload in each epoch, at a time that does not depend on the member's traffic.
//!
//! Three loops run concurrently. One closes epochs. One builds a submission from all reports that
//! no upload has carried, or else from the last one that an upload has. The third is a timer that
//! waits for neither: shortly before the upload offset it selects the newest finished submission,
//! or else one without votes. A report that misses the selection stays pending, and goes into the
//! next epoch's submission.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use sodalis_protocol::Epoch;
use sodalis_protocol::config::Timing;
use sodalis_sketch::{Report, Sketch};
use sodalis_submitter::Submission;
use tokio::sync::{mpsc, watch};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep_until};

use super::Gateway;
use super::pending_votes::{Candidate, MAX_DELAY_EPOCHS, PendingVotes, Reports};

/// The selection precedes the upload by this fraction of the time since the close, so that neither
/// a late timer nor the work that follows the selection moves the upload.
const SELECTION_MARGIN_DIVISOR: u32 = 20;

/// Supplies what the member reports.
#[async_trait::async_trait]
pub trait ReportSource: Send + Sync + 'static {
    /// Called at the close of `epoch`, one call at a time. A paused gateway skips epochs. Counts
    /// that are not merged within `merge_timeout` belong in the next report.
    async fn close_epoch(&self, epoch: Epoch, merge_timeout: Duration) -> Report;
}

/// The `[submission]` table.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct SubmissionSettings {
    /// Raises the consortium's `upload_offset_ms`, for a host that needs longer for its sketch.
    pub upload_offset_ms: Option<u64>,
    /// Accepts an offset or a rate with which every upload misses the seal. Off by default, because
    /// the member then never contributes. For fault tests.
    pub allow_late_upload: bool,
}

impl SubmissionSettings {
    pub(super) fn get_offset_millis(&self, timing: &Timing) -> u64 {
        timing.upload_offset_ms.max(self.upload_offset_ms.unwrap_or(0))
    }
}

struct CloseRequest {
    epoch: Epoch,
    /// If not, the close only keeps the detection window and the private view up to date.
    is_submitted: bool,
}

impl Gateway {
    pub(super) async fn submit_epochs(
        self: Arc<Self>,
        source: Arc<dyn ReportSource>,
    ) -> Infallible {
        let pending = watch::Sender::new(PendingVotes::default());
        let (close_sender, close_receiver) = mpsc::unbounded_channel();
        tokio::select! {
            biased;
            never = self.schedule_uploads(close_sender, &pending) => never,
            never = self.close_epochs(&*source, close_receiver, &pending) => never,
            never = self.build_candidates(&pending) => never,
        }
    }

    /// The timer. It must never wait for a report, a sketch, the compute threads or the disk.
    async fn schedule_uploads(
        self: &Arc<Self>,
        close_requests: mpsc::UnboundedSender<CloseRequest>,
        pending: &watch::Sender<PendingVotes>,
    ) -> Infallible {
        let mut tasks = JoinSet::new();
        let open_epochs: Vec<_> = self.open_records.lock().keys().copied().collect();
        for epoch in open_epochs {
            tasks.spawn(self.clone().resume_delivery(epoch));
        }
        let mut epoch = self.get_current_epoch();
        let mut first_unsubmitted = Epoch(0);
        loop {
            epoch = self.wait_for_close(epoch).await;
            let consortium = self.get_consortium();
            // A report from before the membership would otherwise go into the first submission.
            let is_member = consortium.get_configuration(epoch).members.contains_key(&self.member);
            if !is_member {
                tracing::warn!(epoch = epoch.0, "{} is not a member in this epoch", self.member);
            }
            // An epoch that closed before this process started may have a submission already, and
            // its counts are lost.
            let is_submitted = is_member
                && self.clock.is_synchronized()
                && epoch >= consortium.get_epoch_at(self.clock.get_origin_millis())
                && epoch >= first_unsubmitted.max(consortium.get_genesis().next_epoch)
                && !self.open_records.lock().contains_key(&epoch);
            // The receiver lives as long as this loop.
            let _ = close_requests.send(CloseRequest { epoch, is_submitted });
            if is_submitted {
                first_unsubmitted = epoch + 1;
                self.submit_epoch(epoch, pending, &mut tasks).await;
            }
            while tasks.try_join_next().is_some() {}
            epoch = epoch + 1;
        }
    }

    /// Waits for the close of `epoch`, and returns it. After a pause or a step of the clock, it
    /// waits for and returns the current epoch instead.
    async fn wait_for_close(&self, mut epoch: Epoch) -> Epoch {
        loop {
            let timing = self.get_consortium().get_configuration(epoch).timing;
            let close_millis = timing.get_close_millis(epoch);
            let is_too_early = |now_millis| timing.get_epoch_at(now_millis) + 1 < epoch;
            self.clock.sleep_until_or(close_millis, is_too_early).await;
            let now_millis = self.clock.get_unix_millis();
            if is_too_early(now_millis) || now_millis >= self.get_expiry_millis(epoch) {
                epoch = timing.get_epoch_at(now_millis);
            } else if now_millis >= close_millis {
                return epoch;
            }
        }
    }

    /// Selects the one submission for `epoch`, which has just closed, and starts its delivery.
    async fn submit_epoch(
        self: &Arc<Self>,
        epoch: Epoch,
        pending: &watch::Sender<PendingVotes>,
        tasks: &mut JoinSet<()>,
    ) {
        let mut expired_reports = Reports::new();
        pending.send_modify(|pending| expired_reports = pending.set_upload_epoch(epoch));
        let consortium = self.get_consortium();
        // This takes a few milliseconds in every epoch, and the compute threads may all be busy.
        let empty_sketch = Sketch::new(&consortium.get_configuration(epoch).create_layout(epoch));
        let keyring = self.keyring.borrow().clone();
        let empty_submission =
            Submission::from_sketch(&consortium, &keyring, &self.member, epoch, &empty_sketch);
        let start_time = self.wait_for_selection(epoch).await;

        let configuration_hash = self.get_consortium().get_configuration_hash(epoch);
        let mut candidate = None;
        pending.send_modify(|pending| {
            candidate = pending.take_candidate(configuration_hash);
            expired_reports.extend(pending.set_upload_epoch(epoch + 1));
        });
        let is_late = candidate.as_ref().is_none_or(|(c, _)| c.last_report_epoch != epoch);
        let (submission, obsolete_reports) = match candidate {
            Some((Candidate { submission, overflow, .. }, reports)) => {
                self.metrics.record_overflow(&overflow);
                (Ok(submission), reports)
            }
            None => (empty_submission, Reports::new()),
        };
        match submission {
            Ok(submission) => _ = tasks.spawn(self.clone().start_delivery(submission, start_time)),
            Err(error) => return tracing::error!(epoch = epoch.0, %error, "cannot submit"),
        }
        // The time to free reports and to log depends on the traffic.
        let gateway = self.clone();
        let record = async move {
            if is_late {
                tracing::warn!(
                    epoch = epoch.0,
                    "the sketch is late; a later upload carries its votes"
                );
                gateway.metrics.late_sketches.inc();
            }
            expired_reports.into_iter().for_each(|(epoch, _)| gateway.record_expiry(epoch));
            drop(obsolete_reports);
        };
        tasks.spawn_on(record, &self.host.get_compute_runtime());
    }

    /// Waits until the submission for `epoch` must be selected, and returns its upload's start.
    ///
    /// A process that was suspended past that start is visibly late already. It takes a fixed
    /// time for its sketch, whether or not it needs it, so that a pause does not delay its votes.
    async fn wait_for_selection(&self, epoch: Epoch) -> Instant {
        let (timing, offset) =
            (self.get_consortium().get_configuration(epoch).timing, self.get_upload_offset(epoch));
        // The limit lets a gateway whose offset exceeds an epoch catch up.
        let extension = offset.min(Duration::from_millis(timing.get_epoch_millis() / 2));
        let sleep_until_selection = async |origin: Instant, duration: Duration| {
            sleep_until(origin + duration - duration / SELECTION_MARGIN_DIVISOR).await;
            origin + duration
        };
        // The present instant depends on the load, even within its millisecond.
        let close_time = self.clock.convert_to_instant(timing.get_close_millis(epoch));
        let start_time = if close_time.elapsed() < offset {
            sleep_until_selection(close_time, offset).await
        } else {
            sleep_until_selection(Instant::now(), extension).await
        };
        // A shorter delay may come from the load, and the extension would amplify it.
        if start_time.elapsed() > offset / 2 {
            return sleep_until_selection(Instant::now(), extension).await;
        }
        start_time
    }

    fn get_upload_offset(&self, epoch: Epoch) -> Duration {
        let timing = self.get_consortium().get_configuration(epoch).timing;
        Duration::from_millis(self.settings.get_offset_millis(&timing))
    }

    fn record_expiry(&self, report_epoch: Epoch) {
        tracing::error!(epoch = report_epoch.0, "discarding votes that no upload carried in time");
        self.metrics.expired_reports.inc();
    }

    async fn close_epochs(
        &self,
        source: &dyn ReportSource,
        mut requests: mpsc::UnboundedReceiver<CloseRequest>,
        pending: &watch::Sender<PendingVotes>,
    ) -> Infallible {
        while let Some(CloseRequest { epoch, is_submitted }) = requests.recv().await {
            // The report would have expired, and skipping it lets a slow source catch up.
            if requests.len() as u64 > MAX_DELAY_EPOCHS {
                self.record_expiry(epoch);
                continue;
            }
            // The other half of the offset is for the rules and the sketch.
            let report = source.close_epoch(epoch, self.get_upload_offset(epoch) / 2).await;
            if is_submitted {
                pending.send_modify(|pending| pending.add_report(epoch, report));
            }
        }
        std::future::pending().await
    }
}
