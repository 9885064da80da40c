//! One run of Raft, from recovery to shutdown or failure.

use std::sync::{Arc, Weak};
use std::time::Duration;

use openraft::async_runtime::watch::WatchReceiver;
use parking_lot::Mutex;
use sodalis_net::CallError;
use tokio::sync::mpsc;

use crate::StateMachine;
use crate::batching::QueuedProposal;
use crate::clock::ScaledClock;
use crate::leader::PendingJoin;
use crate::types::{LogId, Raft};

pub struct RaftInstance<S: StateMachine> {
    pub raft: Raft<S>,
    /// The times in the metrics of `raft` are of this clock.
    pub clock: Arc<ScaledClock>,
    /// The result of recovery: this node supports no candidate whose log ends before it.
    pub min_candidate_log_id: LogId,
    /// Raft allows one membership change at a time.
    pub membership_lock: tokio::sync::Mutex<()>,
    /// The joins that wait for `membership_lock`. An abandoned call leaves a dangling reference.
    pub pending_joins: Mutex<Vec<Weak<PendingJoin>>>,
    pub proposal_queue: mpsc::UnboundedSender<QueuedProposal<S>>,
}

impl<S: StateMachine> RaftInstance<S> {
    pub fn check_candidate_log(&self, last_log_id: Option<&LogId>) -> Result<(), CallError> {
        let required = &self.min_candidate_log_id;
        if last_log_id < Some(required) {
            return Err(CallError::Unavailable(format!("the log ends before entry {required}")));
        }
        Ok(())
    }

    /// Returns whether this node has heard from a leader, or as the leader from a majority, within
    /// `max_age`.
    pub fn has_leader_contact(&self, max_age: Duration) -> bool {
        let metrics = self.raft.metrics();
        let metrics = metrics.borrow_watched();
        let contact = metrics.last_leader_contact.or(metrics.last_quorum_acked);
        contact.is_some_and(|time| self.clock.compute_age(*time) < max_age)
    }
}
