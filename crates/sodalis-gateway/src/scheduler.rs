//! Closes each epoch, and starts its upload or abstains from it.
//!
//! A submission holds the report of its own epoch and nothing else. No vote is repeated, and none
//! is carried into a later epoch.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::sync::Arc;

use sodalis_intake::ClosedEpoch;
use sodalis_protocol::Epoch;
use tokio::sync::{mpsc, oneshot};
use tokio::task::JoinSet;

use super::Gateway;
use super::abstention::AbstentionCause;
use crate::submission_input::ReportSource;

/// The filler is built this fraction of an epoch before the close, when no upload is running.
const PREPARATION_LEAD_DIVISOR: u64 = 4;
/// Of the epochs that closed before the time was known, this many get an abstention.
const MAX_MISSED_EPOCH_COUNT: usize = 64;

type CloseRequest = (Epoch, oneshot::Sender<ClosedEpoch>);

impl Gateway {
    pub(super) async fn submit_epochs(
        self: Arc<Self>,
        source: Arc<dyn ReportSource>,
    ) -> Infallible {
        let mut tasks = JoinSet::new();
        let (close_requests, receiver) = mpsc::unbounded_channel();
        tasks.spawn(close_epochs(source, receiver));
        let open_epochs: Vec<_> = self.open_records.lock().keys().copied().collect();
        for &epoch in &open_epochs {
            tasks.spawn(self.clone().resume_delivery(epoch));
            tasks.spawn(self.clone().expire_files_by_wall_clock(epoch));
        }
        let mut submitted_epochs = BTreeSet::from_iter(open_epochs.iter().copied());
        tasks.spawn(self.clone().abstain_before_start(open_epochs));

        // Until then, a close or an abstention could be for the epoch of a wrong wall clock.
        self.clock.wait_until_synchronized().await;
        // An earlier process may have submitted for any final epoch, to which a step back can return.
        let mut submitted_epochs_start = self.get_first_undecided_epoch();
        let mut epoch = self.get_current_epoch();
        let missed_epochs = (self.get_start_epoch().0..epoch.0).rev().take(MAX_MISSED_EPOCH_COUNT);
        for missed_epoch in missed_epochs.map(Epoch) {
            if !self.open_records.lock().contains_key(&missed_epoch) {
                let cause = AbstentionCause::ClockUnknown;
                tasks.spawn(self.clone().abstain_from_epoch(missed_epoch, cause));
            }
        }
        loop {
            let epoch_millis = self.get_consortium().get_latest().timing.get_epoch_millis();
            epoch = self.wait_for_close(epoch, epoch_millis / PREPARATION_LEAD_DIVISOR).await;
            let prepared_upload = self.prepare_upload(epoch);
            epoch = self.wait_for_close(epoch, 0).await;
            // Without a submission, the close still updates the window and the private view.
            let (sender, closed_epoch) = oneshot::channel();
            let _ = close_requests.send((epoch, sender));

            let next_epoch = self.ledger.get_head().next_epoch;
            if let Some(last_final) = submitted_epochs.extract_if(..next_epoch, |_| true).last() {
                submitted_epochs_start = submitted_epochs_start.max(last_final + 1);
            }
            // These causes are from before a step back.
            self.abstentions.lock().split_off(&epoch.max(next_epoch));
            match self.find_abstention_cause(epoch, submitted_epochs.contains(&epoch)) {
                _ if epoch < submitted_epochs_start => {}
                Some(cause) => _ = tasks.spawn(self.clone().abstain_from_epoch(epoch, cause)),
                None => {
                    submitted_epochs.insert(epoch);
                    tasks.spawn(self.clone().submit_epoch(epoch, prepared_upload, closed_epoch));
                }
            }
            while tasks.try_join_next().is_some() {}
            epoch = epoch + 1;
        }
    }

    /// A group may hold the submission of an epoch that `is_submitted`, so it gets no second one.
    fn find_abstention_cause(&self, epoch: Epoch, is_submitted: bool) -> Option<AbstentionCause> {
        // The history gets an entry's version before the head moves, so the head is read first.
        let next_epoch = self.ledger.get_head().next_epoch;
        let consortium = self.get_consortium();
        let is_member = consortium.get_configuration(epoch).members.contains_key(&self.member)
            && epoch >= consortium.get_genesis().next_epoch;
        // After a step back, the time before it belongs to an epoch that is yet to be counted.
        // Before a step forward, the intake has discarded counts of the epochs that the step skips.
        let has_stepped =
            self.clock.get_estimator().get_last_step().is_some_and(|[before, after]| {
                let [first, last] =
                    [before.min(after), after].map(|it| consortium.get_epoch_at(it));
                (first..=last).contains(&epoch)
            });
        let causes = [
            (AbstentionCause::LedgerBehind, epoch >= consortium.get_window_end(next_epoch)),
            (AbstentionCause::NotMember, !is_member),
            (AbstentionCause::OperatorUnapproved, self.has_unapproved_operator(epoch)),
            (AbstentionCause::ClosedBeforeStart, epoch < self.get_start_epoch()),
            (AbstentionCause::ClockStepped, has_stepped || is_submitted),
        ];
        causes.into_iter().find_map(|(cause, applies)| applies.then_some(cause))
    }

    /// Waits until consortium time reaches `unix_millis`, or steps back so far that the groups
    /// refuse `epoch` as not open yet.
    pub(super) async fn sleep_until_or_step_back(&self, unix_millis: u64, epoch: Epoch) {
        let timing = self.get_consortium().get_configuration(epoch).timing;
        let is_too_early = |now_millis| timing.get_epoch_at(now_millis) + 1 < epoch;
        self.clock.sleep_until_or(unix_millis, is_too_early).await;
    }

    /// Waits until `lead_millis` before the close of `epoch`, and returns it. After a long pause or
    /// a step of the clock, it returns the epoch that closed last, or waits for the current one.
    async fn wait_for_close(&self, mut epoch: Epoch, lead_millis: u64) -> Epoch {
        loop {
            let timing = self.get_consortium().get_configuration(epoch).timing;
            let due_millis = timing.get_close_millis(epoch) - lead_millis;
            let is_too_early = |now_millis| timing.get_epoch_at(now_millis) + 1 < epoch;
            self.clock.sleep_until_or(due_millis, is_too_early).await;
            let now_millis = self.clock.get_unix_millis();
            let current_epoch = timing.get_epoch_at(now_millis);
            if is_too_early(now_millis) {
                epoch = current_epoch;
            } else if now_millis >= self.get_expiry_millis(epoch) {
                return current_epoch.get_previous().unwrap_or(epoch);
            } else if now_millis >= due_millis {
                return epoch;
            }
        }
    }
}

async fn close_epochs(
    source: Arc<dyn ReportSource>,
    mut requests: mpsc::UnboundedReceiver<CloseRequest>,
) {
    while let Some((epoch, sender)) = requests.recv().await {
        // Skipping a report that nobody awaits lets a slow source catch up.
        if requests.is_empty() || !sender.is_closed() {
            let _ = sender.send(source.close_epoch(epoch).await);
        }
    }
}
