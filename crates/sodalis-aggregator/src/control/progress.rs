//! The evaluation's progress on each node, and the leader's reaction if it stops.

use std::collections::BTreeSet;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use sodalis_net::timeouts::{COUNTERPART_TIMEOUT, STALLED_EVALUATION_DELAY_PER_MEMBER};
use sodalis_protocol::config::ClockKind;
use sodalis_protocol::epoch::{GroupState, NodeObservation, NodeProgress, StallDetector};

use crate::context::NodeContext;
use crate::evaluation::ShardId;
use crate::task_monitor::TaskMonitor;

/// Shorter than `compute_stall_timeout`, so that the leader has the report when it replaces a node.
const HUNG_COMPUTATION_DURATION: Duration = COUNTERPART_TIMEOUT.checked_div(2).unwrap();

#[derive(Default)]
pub struct EvaluationProgress {
    /// The hellos and circuit messages that this node has exchanged, and its answered fetches.
    step_count: AtomicU64,
    /// The shards of open epochs whose findings have reached this node.
    reported_shards: Mutex<BTreeSet<ShardId>>,
    pub computations: TaskMonitor,
}

impl EvaluationProgress {
    pub fn record_step(&self) {
        self.step_count.fetch_add(1, Ordering::Relaxed);
    }

    pub(super) fn create_report(&self) -> NodeProgress {
        NodeProgress {
            step_count: self.step_count.load(Ordering::Relaxed),
            has_hung_computation: self.computations.compute_max_delay() > HUNG_COMPUTATION_DURATION,
        }
    }

    pub fn record_report(&self, shard_id: ShardId, state: &GroupState) {
        let mut shards = self.reported_shards.lock();
        shards.retain(|known| state.get_window().contains(&known.epoch));
        shards.insert(shard_id);
    }
}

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
    let shards = &context.probes.progress.reported_shards;
    let is_reported = |epoch, shard| shards.lock().contains(&ShardId { epoch, shard });
    let (view, timeout) = ((context.group, state, &*consortium), compute_stall_timeout(context));
    for name in detector.replace_stalled_nodes(view, is_reported, timeout, now) {
        tracing::warn!("the shards of node {name} make no progress; moving them");
    }
    observations.iter_mut().for_each(|node| node.stall = detector.find_stall(&node.name));
}
