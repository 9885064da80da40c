//! Replaces a leader that has handed over or crashed, without the wait for an election timeout.
//!
//! A leader mostly hands over because its links are bad. Raft's transfer then fails if the request or
//! the last entries do not reach the successor.

use futures::future::join_all;
use openraft::async_runtime::watch::WatchReceiver;
use openraft::raft::TransferLeaderRequest;
use openraft::vote::RaftLeaderId;
use tokio::time::sleep;

use crate::instance::RaftInstance;
use crate::node::Node;
use crate::types::{NodeId, RaftTypes, Vote};
use crate::{GroupNode, StateMachine};

/// Returns a request that ends the lease of `vote` at its recipient, and names no successor.
fn create_lease_revocation(vote: &Vote) -> TransferLeaderRequest<RaftTypes> {
    TransferLeaderRequest::new(vote.clone(), vote.leader_id.node_id().clone(), None)
}

pub fn list_followers<S: StateMachine>(node: &Node<S>, vote: &Vote) -> Vec<GroupNode> {
    let is_follower = |it: &&GroupNode| it.is_voter && it.name != vote.leader_id.node_id().0;
    node.status.borrow().members.iter().filter(is_follower).cloned().collect()
}

impl<S: StateMachine> RaftInstance<S> {
    pub fn get_vote(&self) -> Vote {
        self.raft.metrics().borrow_watched().vote.clone()
    }

    /// Relays the leader's `request` to the other voters, and campaigns if its successor does not.
    pub async fn follow_handover(&self, node: &Node<S>, request: TransferLeaderRequest<RaftTypes>) {
        let (vote, timeout) = (request.from_leader(), node.config.timeouts.election);
        let is_relay = request.to_node_id() == vote.leader_id.node_id();
        let mut recipients = list_followers(node, vote);
        recipients.retain(|other| !is_relay && other.name != node.config.name);
        let relays = recipients.into_iter().map(async |other| {
            let client = node.network.create_client(&NodeId(other.name), &other.address);
            client.call_node(create_lease_revocation(vote), timeout).await
        });
        tokio::join!(biased; self.replace_leader(node, vote), join_all(relays));
    }

    /// Ends the lease of `vote` at this voter, and starts a pre-vote in its turn. That succeeds only
    /// if a majority has ended the lease, so one voter's error deposes no leader.
    pub async fn replace_leader(&self, node: &Node<S>, vote: &Vote) {
        let followers = list_followers(node, vote);
        let Some(index) = followers.iter().position(|it| it.name == node.config.name) else {
            return;
        };
        if !node.status.borrow().is_caught_up || !vote.committed {
            return;
        }
        // These calls fail only if Raft has stopped, which `monitor_raft` reports.
        let _ = self.raft.handle_transfer_leader(create_lease_revocation(vote)).await;
        sleep(node.config.timeouts.compute_succession_delay(index)).await;
        if self.get_vote() == *vote {
            let _ = self.raft.trigger().elect(true).await;
        }
    }
}
