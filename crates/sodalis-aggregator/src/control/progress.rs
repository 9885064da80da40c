//! The leader's reaction if the evaluation on a node stops, or an epoch's evaluation is delayed.

use std::collections::BTreeMap;
use std::time::Duration;

use sodalis_net::timeouts::{COUNTERPART_TIMEOUT, STALLED_EVALUATION_DELAY_PER_MEMBER};
use sodalis_protocol::Epoch;
use sodalis_protocol::config::ClockKind;
use sodalis_protocol::epoch::{DelayDetector, GroupState, NodeObservation, StallDetector};

use crate::context::NodeContext;

/// Returns how long an evaluator may make no progress before it loses its shards.
pub fn compute_stall_timeout(context: &NodeContext) -> Duration {
    let (consortium, epoch) = (context.get_consortium(), context.get_wall_epoch());
    let member_count = consortium.get_max_member_count(epoch) as u32;
    // Another node must have time to evaluate the shards.
    let limit =
        Duration::from_millis(consortium.get_configuration(epoch).timing.vote_deadline_ms / 4);
    COUNTERPART_TIMEOUT
        + limit.min(STALLED_EVALUATION_DELAY_PER_MEMBER * member_count)
        + 2 * context.get_group_overload_allowance()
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

/// Reports the epochs of which this group may be a primary, and that `detectors` find delayed by `now`.
pub fn detect_delays(
    context: &NodeContext,
    state: &GroupState,
    detectors: &mut BTreeMap<Epoch, DelayDetector>,
    congestion_duration: Duration,
    now: Duration,
) {
    let view = context.liveness.get_view();
    detectors.retain(|&epoch, _| !context.are_shares_obsolete(state, epoch));
    detectors.values_mut().for_each(|detector| detector.record_congestion(congestion_duration));
    for (&epoch, open) in state.get_open_epochs() {
        if open.manifest.is_none()
            || !view.must_report_delay(context.group, epoch)
            || view.own_report.delays.contains_key(&epoch)
            || context.are_shares_obsolete(state, epoch)
        {
            continue;
        }
        let timing = context.get_consortium().get_configuration(epoch).timing;
        let time_until_deadline = Duration::from_millis(timing.vote_deadline_ms)
            .saturating_sub(context.compute_time_since_close(epoch).unwrap_or_default());
        let detector = detectors.entry(epoch).or_insert_with(|| DelayDetector::new(now));
        detector.record_round_trip(context.liveness.estimate_round_trip_time());
        detector.record_overload_allowance(context.get_group_overload_allowance());
        let (reports, has_endorsed) =
            (context.probes.list_progress_reports(), open.endorsement.is_some());
        if let Some(cause) =
            detector.check_progress(&reports, has_endorsed, time_until_deadline, now)
        {
            tracing::warn!("epoch {epoch} is delayed, because {cause}; asking for all triples");
            context.liveness.report_delay(epoch);
        }
    }
}
