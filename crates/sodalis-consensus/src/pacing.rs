//! Limits how often the leader calls a learner.
//!
//! Raft would send every learner each entry, each commit and ten heartbeats a second, so the
//! leader's work would grow with proposals times nodes. No commit or election waits for a learner.

use std::collections::BTreeMap;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::{Instant, sleep_until};

use crate::ReplicaStatus;
use crate::types::NodeId;

/// What the leader's calls to all nodes share.
pub struct Pacing {
    statuses: watch::Receiver<ReplicaStatus>,
    /// The number of committed entries up to the last one that every learner needs at once.
    urgent_entry_count: watch::Receiver<u64>,
    /// For each node, the number of committed entries up to its own last proposal.
    proposed_entry_counts: Mutex<BTreeMap<NodeId, watch::Sender<u64>>>,
}

/// Delays the calls of one stream to one node.
pub struct Pacer {
    node_id: NodeId,
    statuses: watch::Receiver<ReplicaStatus>,
    required_entry_counts: [watch::Receiver<u64>; 2],
    /// The number of entries that the node has, and knows to be committed.
    delivered_entry_count: u64,
    next_call_time: Instant,
}

impl Pacing {
    pub fn new(
        statuses: watch::Receiver<ReplicaStatus>,
        urgent_entry_count: watch::Receiver<u64>,
    ) -> Self {
        Self { statuses, urgent_entry_count, proposed_entry_counts: Mutex::default() }
    }

    /// Sends `proposer` the first `entry_count` entries without delay.
    pub fn record_proposal(&self, proposer: &NodeId, entry_count: u64) {
        if let Some(sender) = self.proposed_entry_counts.lock().get(proposer) {
            sender.send_modify(|count| *count = entry_count.max(*count));
        }
    }

    pub fn create_pacer(&self, node_id: &NodeId) -> Pacer {
        let mut counts = self.proposed_entry_counts.lock();
        let proposed_entry_count = counts.entry(node_id.clone()).or_default().subscribe();
        Pacer {
            node_id: node_id.clone(),
            statuses: self.statuses.clone(),
            required_entry_counts: [self.urgent_entry_count.clone(), proposed_entry_count],
            delivered_entry_count: 0,
            next_call_time: Instant::now(),
        }
    }
}

impl Pacer {
    /// Returns at once if the node is a voter, or lacks an entry that it needs.
    pub async fn wait_until_due(&mut self) {
        let is_voter = |status: &ReplicaStatus| {
            let index = status.members.binary_search_by(|node| node.name.cmp(&self.node_id.0));
            index.ok().is_none_or(|index| status.members[index].is_voter)
        };
        let is_undelivered = |count: &u64| *count > self.delivered_entry_count;
        let [urgent_count, proposed_count] = &mut self.required_entry_counts;
        if Instant::now() < self.next_call_time {
            tokio::select! {
                biased;
                _ = self.statuses.wait_for(is_voter) => {}
                _ = urgent_count.wait_for(is_undelivered) => {}
                _ = proposed_count.wait_for(is_undelivered) => {}
                () = sleep_until(self.next_call_time) => {}
            }
        }
        // The call after a failed one is not delayed.
        self.next_call_time = Instant::now();
    }

    /// Delays the next call by `interval`, unless the node needs more than `entry_count` entries.
    pub fn record_delivery(&mut self, entry_count: u64, interval: Duration) {
        self.delivered_entry_count = entry_count;
        self.next_call_time = Instant::now() + interval;
    }
}
