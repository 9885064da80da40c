//! Decides when triples other than the primaries evaluate an epoch.
//!
//! No group can tell which of its two counterparts stalls or cheats. So the primaries report that
//! an epoch is delayed, and two reports start every triple. One of them has no faulty group.

use std::future::pending;
use std::sync::Arc;
use std::time::Duration;

use sodalis_net::timeouts::{IDLE_SAMPLE_INTERVAL, MAX_EVALUATION_IDLE_TIME};
use sodalis_protocol::Epoch;
use sodalis_protocol::config::ClockKind;
use sodalis_protocol::epoch::EpochState;
use sodalis_protocol::liveness::LivenessView;
use tokio::time::sleep;

use super::Evaluation;
use crate::waiting::receive_value;

impl Evaluation {
    /// Reports `epoch` once it is delayed. The caller cancels this when the outcome is decided.
    pub(super) async fn watch_for_delay(self: Arc<Self>, epoch: Epoch) {
        let context = &self.context;
        let is_primary = |view: &Arc<LivenessView>| {
            view.get_spare(epoch).is_some_and(|spare| spare != context.group).then_some(())
        };
        let wait_until = async |condition: fn(&EpochState) -> bool| {
            context
                .wait_for_state(|state| {
                    condition(state.get_open_epochs().get(&epoch)?).then_some(())
                })
                .await
        };
        wait_until(|open| open.manifest.is_some()).await;
        receive_value(context.liveness.watch_view(), is_primary).await;
        let wait_after_vote = async {
            wait_until(|open| open.vote.is_some()).await;
            sleep(MAX_EVALUATION_IDLE_TIME).await;
        };
        let cause = tokio::select! {
            biased;
            cause = self.wait_until_idle_or_failed(epoch) => cause,
            () = wait_after_vote => "the outcome is undecided after this group's vote",
            () = self.wait_half_of_remaining_time(epoch) => "half of the time for it has passed",
        };
        tracing::warn!(%epoch, cause, "the evaluation is delayed; asking for the other triples");
        context.liveness.report_delay(epoch);
    }

    /// Waits until a check has failed, or this node has had unfinished shards and nothing to compute
    /// for [`MAX_EVALUATION_IDLE_TIME`] in total. Further triples would only slow a busy node down.
    async fn wait_until_idle_or_failed(&self, epoch: Epoch) -> &'static str {
        let mut idle_time = Duration::ZERO;
        while idle_time < MAX_EVALUATION_IDLE_TIME {
            sleep(IDLE_SAMPLE_INTERVAL).await;
            let sessions = self.sessions.borrow();
            let evaluators = sessions.values().map(|session| &session.evaluator);
            let mut evaluators = evaluators.filter(|evaluator| evaluator.shard_id.epoch == epoch);
            if evaluators.clone().any(|evaluator| evaluator.has_failed_triple()) {
                return "a triple has failed";
            }
            if !self.first_attempts.is_busy() && evaluators.any(|it| !it.findings.initialized()) {
                idle_time += IDLE_SAMPLE_INTERVAL;
            }
        }
        "this node is waiting for its counterparts"
    }

    /// Waits for half of the time until the vote deadline of `epoch`.
    async fn wait_half_of_remaining_time(&self, epoch: Epoch) {
        let timing = self.context.get_consortium().get_configuration(epoch).timing;
        if timing.clock == ClockKind::Logical {
            return pending().await;
        }
        let elapsed = self.context.compute_time_since_close(epoch).unwrap_or_default();
        sleep(Duration::from_millis(timing.vote_deadline_ms).saturating_sub(elapsed) / 2).await;
    }
}
