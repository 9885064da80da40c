//! The progress of this node's evaluations.

use std::collections::BTreeSet;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use sodalis_net::timeouts::COUNTERPART_TIMEOUT;
use sodalis_protocol::Epoch;
use sodalis_protocol::epoch::{GroupState, NodeProgress};

use crate::task_monitor::TaskMonitor;

/// Shorter than `compute_stall_timeout`, so that the leader has the report when it replaces a node.
const HUNG_COMPUTATION_DURATION: Duration = COUNTERPART_TIMEOUT.checked_div(2).unwrap();

#[derive(Default)]
pub struct EvaluationProgress {
    /// The hellos and circuit messages that this node has exchanged, and its answered fetches.
    step_count: AtomicU64,
    /// The shards of open epochs whose findings have reached this node.
    reported_shards: Mutex<BTreeSet<(Epoch, usize)>>,
    pub computations: TaskMonitor,
}

impl EvaluationProgress {
    pub fn record_step(&self) {
        self.step_count.fetch_add(1, Ordering::Relaxed);
    }

    pub fn create_report(&self) -> NodeProgress {
        NodeProgress {
            step_count: self.step_count.load(Ordering::Relaxed),
            busy_time: self.computations.get_busy_time(),
            has_hung_computation: self.computations.compute_max_delay() > HUNG_COMPUTATION_DURATION,
        }
    }

    pub fn record_report(&self, epoch: Epoch, shard: usize, state: &GroupState) {
        let mut shards = self.reported_shards.lock();
        shards.retain(|(epoch, _)| *epoch >= state.get_head().next_epoch);
        shards.insert((epoch, shard));
    }

    pub fn is_reported(&self, epoch: Epoch, shard: usize) -> bool {
        self.reported_shards.lock().contains(&(epoch, shard))
    }
}
