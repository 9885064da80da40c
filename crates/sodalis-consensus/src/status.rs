//! What a replica knows about its group.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use sodalis_base::Name;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReplicaStatus {
    /// Whether the state includes every record that was committed before this replica started.
    /// Until then, the node must not answer from the state. A storage error resets it.
    pub is_caught_up: bool,
    /// Whether this node leads, has applied everything that earlier leaders committed, and has
    /// recently heard from a majority. Two nodes may briefly both report it.
    pub is_leader: bool,
    pub leader: Option<Name>,
    /// The Raft term, which grows with every leader change.
    pub term: u64,
    /// The voters and learners, live or not, sorted by name.
    pub members: Arc<[GroupNode]>,
}

impl ReplicaStatus {
    pub fn is_voter(&self, name: &Name) -> bool {
        self.members.iter().any(|node| node.is_voter && node.name == *name)
    }

    /// Returns the largest value that a majority of the voters has reached.
    pub fn find_majority_value<T: Ord>(
        &self,
        find_value: impl Fn(&Name) -> Option<T>,
    ) -> Option<T> {
        let voters = self.members.iter().filter(|node| node.is_voter);
        let mut values = Vec::from_iter(voters.clone().filter_map(|voter| find_value(&voter.name)));
        values.sort_unstable();
        values.into_iter().nth_back(voters.count() / 2)
    }

    pub fn get_leader_node(&self) -> Option<&GroupNode> {
        self.members.iter().find(|member| Some(&member.name) == self.leader.as_ref())
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct GroupNode {
    pub name: Name,
    pub address: String,
    pub is_voter: bool,
}
