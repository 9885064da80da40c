//! The progress of this node's evaluations.

use std::collections::BTreeSet;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use sodalis_net::timeouts::COUNTERPART_TIMEOUT;
use sodalis_protocol::Epoch;
use sodalis_protocol::epoch::{GroupState, NodeProgress};
use tokio::time::Instant;

use super::speed::ByteCounter;
use crate::task_monitor::TaskMonitor;

/// Shorter than `compute_stall_timeout`, so that the leader has the report when it replaces a node.
const HUNG_COMPUTATION_DURATION: Duration = COUNTERPART_TIMEOUT.checked_div(2).unwrap();

/// At 1 Gbit/s, which the sizing guide asks of every node.
const TRANSFER_NANOS_PER_BYTE: u64 = 8;

#[derive(Default)]
pub struct EvaluationProgress {
    /// The hellos and circuit messages that this node has exchanged, and its answered fetches.
    step_count: AtomicU64,
    last_step_time: Mutex<Option<Instant>>,
    /// The shards of open epochs whose findings have reached this node.
    reported_shards: Mutex<BTreeSet<(Epoch, usize)>>,
    pub computations: TaskMonitor,
    /// The circuit messages that first attempts have sent.
    pub sent_bytes: ByteCounter,
}

impl EvaluationProgress {
    pub fn record_step(&self) {
        self.step_count.fetch_add(1, Ordering::Relaxed);
        *self.last_step_time.lock() = Some(Instant::now());
    }

    pub fn find_last_step_time(&self) -> Option<Instant> {
        *self.last_step_time.lock()
    }

    pub fn create_report(&self) -> NodeProgress {
        NodeProgress {
            step_count: self.step_count.load(Ordering::Relaxed),
            busy_time: self.computations.get_busy_time()
                + Duration::from_nanos(
                    TRANSFER_NANOS_PER_BYTE * self.sent_bytes.get_count() as u64,
                ),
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
