//! The leader's reaction if the evaluation on a node stops.

use std::time::Duration;

use sodalis_net::timeouts::{COUNTERPART_TIMEOUT, STALLED_EVALUATION_DELAY_PER_MEMBER};
use sodalis_protocol::config::ClockKind;
use sodalis_protocol::epoch::{GroupState, NodeObservation, StallDetector};

use crate::context::NodeContext;

/// Returns how long an evaluator may make no progress before it loses its shards.
pub fn compute_stall_timeout(context: &NodeContext) -> Duration {
    let member_count =
        context.get_consortium().get_max_member_count(context.get_wall_epoch()) as u32;
    COUNTERPART_TIMEOUT + STALLED_EVALUATION_DELAY_PER_MEMBER * member_count
}

/// Adds to `observations` the stalls that `detector` has found by `now`.
pub fn detect_stalls(
    context: &NodeContext,
    state: &GroupState,
    detector: &mut StallDetector,
    observations: &mut [NodeObservation],
    now: Duration,
) {
    let consortium = context.get_consortium();
    // A replay has no deadline, and its nodes may all wait for the same cores.
    if consortium.get_latest().timing.clock == ClockKind::Logical {
        return;
    }
    detector.record_progress(context.probes.list_progress_reports(), now);
    let is_reported = |epoch, shard| context.progress.is_reported(epoch, shard);
    let (view, timeout) = ((context.group, state, &*consortium), compute_stall_timeout(context));
    for name in detector.replace_stalled_nodes(
        view,
        &context.liveness.get_view(),
        is_reported,
        timeout,
        now,
    ) {
        tracing::warn!("the shards of node {name} make no progress; moving them");
    }
    observations.iter_mut().for_each(|node| node.stall = detector.find_stall(&node.name));
}
