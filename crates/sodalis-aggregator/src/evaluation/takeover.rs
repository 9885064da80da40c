//! Asks for the other triples when the primaries do not finish an epoch.
//!
//! No group can tell which of its two counterparts stalls or cheats. So the primaries report that
//! an epoch is delayed, and two reports start every triple. One of them has no faulty group.

use std::sync::Arc;
use std::time::Duration;

use sodalis_net::timeouts::IDLE_SAMPLE_INTERVAL;
use sodalis_protocol::Epoch;
use sodalis_protocol::epoch::GroupState;
use sodalis_protocol::liveness::LivenessView;
use tokio::time::{Instant, sleep};

use super::Evaluation;
use super::delay::{Activity, DelayDetector};
use crate::waiting::receive_value;

impl Evaluation {
    /// Reports `epoch` once it is delayed. The caller cancels this when the outcome is decided.
    pub(super) async fn watch_for_delay(self: Arc<Self>, epoch: Epoch) {
        let context = &self.context;
        let find_manifest =
            |state: &GroupState| state.get_open_epochs().get(&epoch)?.manifest.clone();
        context.wait_for_state(find_manifest).await;
        let is_primary = |view: &Arc<LivenessView>| {
            view.get_spare(epoch).is_some_and(|spare| spare != context.group).then_some(())
        };
        receive_value(context.liveness.watch_view(), is_primary).await;
        let timing = context.get_consortium().get_configuration(epoch).timing;
        let time_since_close = context.compute_time_since_close(epoch).unwrap_or_default();
        let deadline = Instant::now()
            + Duration::from_millis(timing.vote_deadline_ms).saturating_sub(time_since_close);
        let mut detector = DelayDetector::default();
        loop {
            let start_time = Instant::now();
            sleep(IDLE_SAMPLE_INTERVAL).await;
            let (activity, now) = (self.get_activity(epoch), Instant::now());
            if let Some(cause) = detector.add_sample(activity, now - start_time, deadline - now) {
                tracing::warn!(%epoch, cause, "the evaluation is delayed; asking for all triples");
                return context.liveness.report_delay(epoch);
            }
        }
    }

    fn get_activity(&self, epoch: Epoch) -> Activity {
        let (state, sessions) = (self.context.replica.get_state(), self.sessions.borrow());
        let evaluators = sessions.values().map(|session| &session.evaluator);
        let mut evaluators = evaluators.filter(|evaluator| evaluator.shard_id.epoch == epoch);
        if evaluators.clone().any(|evaluator| evaluator.has_failed_triple()) {
            Activity::Failed
        } else if state.get_open_epochs().get(&epoch).is_some_and(|open| open.vote.is_some()) {
            Activity::Voted
        } else if evaluators.all(|evaluator| evaluator.findings.initialized()) {
            Activity::Finished
        } else if self.first_attempts.is_busy() {
            Activity::Busy
        } else {
            Activity::Idle
        }
    }
}
