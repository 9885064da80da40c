//! What the other voters do when their leader hands over.
//!
//! A leader mostly does so because its links are bad. Raft's transfer then fails if the request or
//! the last entries do not reach the successor, and the group waits for an election timeout.

use futures::future::join_all;
use openraft::async_runtime::watch::WatchReceiver;
use openraft::raft::TransferLeaderRequest;
use openraft::vote::RaftLeaderId;
use tokio::time::sleep;

use crate::StateMachine;
use crate::instance::RaftInstance;
use crate::node::Node;
use crate::types::{NodeId, RaftTypes};

impl<S: StateMachine> RaftInstance<S> {
    /// Ends the leader's lease at every voter, and starts a pre-vote unless the successor of
    /// `request` is elected first. A request that names the leader itself is such a voter's relay.
    pub async fn follow_handover(&self, node: &Node<S>, request: TransferLeaderRequest<RaftTypes>) {
        let (vote, status) = (request.from_leader(), node.status.borrow().clone());
        let has_same_vote = || self.raft.metrics().borrow_watched().vote == *vote;
        if !status.is_caught_up || !status.is_voter(&node.config.name) || !has_same_vote() {
            return;
        }
        let leader = vote.leader_id.node_id();
        let relay = TransferLeaderRequest::new(vote.clone(), leader.clone(), None);
        // These calls fail only if Raft has stopped, which `monitor_raft` reports.
        let _ = self.raft.handle_transfer_leader(relay.clone()).await;
        let timeouts = node.config.timeouts;
        let recipients = status.members.iter().filter(|other| {
            other.is_voter
                && ![&node.config.name, &leader.0].contains(&&other.name)
                && request.to_node_id() != leader
        });
        let relays = recipients.map(async |other| {
            let client = node.network.create_client(&NodeId(other.name.clone()), &other.address);
            client.call_node(relay.clone(), timeouts.election).await
        });
        let election = async {
            sleep(timeouts.draw_handover_timeout(node.host.generate_public_random())).await;
            if has_same_vote() {
                let _ = self.raft.trigger().elect(true).await;
            }
        };
        tokio::join!(join_all(relays), election);
    }
}
