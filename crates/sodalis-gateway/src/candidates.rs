//! Builds the next upload's submission on the compute threads, whenever the pending votes change.

use std::convert::Infallible;
use std::sync::Arc;

use sodalis_protocol::{Epoch, SignatureError};
use sodalis_sketch::{Parallelism, build_sketch_in_parallel};
use sodalis_submitter::Submission;
use tokio::sync::watch;

use super::Gateway;
use super::pending_votes::{Candidate, PendingVotes, Reports};

impl Gateway {
    pub(super) async fn build_candidates(
        self: &Arc<Self>,
        pending: &watch::Sender<PendingVotes>,
    ) -> Infallible {
        let mut changes = pending.subscribe();
        let mut last_built_epoch = None;
        loop {
            let inputs = changes.borrow_and_update().find_build_inputs();
            let Some((epoch, reports)) = inputs else {
                let _ = changes.changed().await;
                continue;
            };
            let report_epoch = reports.last().map_or(epoch, |(epoch, _)| *epoch);
            let is_new = last_built_epoch.replace(report_epoch) != Some(report_epoch);
            if !is_new {
                // A standby can wait until the previous upload and its result are done.
                let timing = self.get_consortium().get_configuration(epoch).timing;
                let middle_millis = timing.get_start_millis(epoch) + timing.get_epoch_millis() / 2;
                tokio::select! {
                    biased;
                    _ = changes.changed() => continue,
                    () = self.clock.sleep_until(middle_millis) => {}
                }
            }
            let gateway = self.clone();
            let build = move || gateway.build_candidate(epoch, report_epoch, &reports);
            // The timer logs the same error for its submission without votes.
            if let Ok(candidate) = self.host.run_compute(build).await {
                pending.send_modify(|pending| pending.offer_candidate(candidate));
            }
            if is_new {
                self.record_ready_time(report_epoch);
            }
            let _ = changes.changed().await;
        }
    }

    fn record_ready_time(&self, report_epoch: Epoch) {
        let close_millis = self.get_consortium().get_close_millis(report_epoch);
        let elapsed_millis = self.clock.get_unix_millis().saturating_sub(close_millis);
        self.metrics.sketch_ready_seconds.observe(elapsed_millis as f64 / 1000.0);
    }

    fn build_candidate(
        &self,
        epoch: Epoch,
        last_report_epoch: Epoch,
        reports: &Reports,
    ) -> Result<Candidate, SignatureError> {
        let consortium = self.get_consortium();
        let layout = consortium.get_configuration(epoch).create_layout(epoch);
        let parallelism = Parallelism::new(self.host.get_job_thread_count());
        let reports: Vec<_> = reports.iter().map(|(_, report)| &**report).collect();
        let (sketch, overflow) = build_sketch_in_parallel(&layout, &reports, parallelism);
        let keyring = self.keyring.borrow().clone();
        let submission =
            Submission::from_sketch(&consortium, &keyring, &self.member, epoch, &sketch)?;
        Ok(Candidate { submission, last_report_epoch, overflow })
    }
}
