//! The settings of one replica.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::future::BoxFuture;
use openraft::SnapshotPolicy;
use sodalis_base::{Name, Party};
use sodalis_net::Peer;
use sodalis_net::timeouts::{ELECTION_TIMEOUT, PROPOSAL_TIMEOUT};

use crate::types::NodeId;

/// The number of log entries between two snapshots, which bounds disk and memory use.
const SNAPSHOT_INTERVAL_ENTRIES: u64 = 500;
/// The fewest voters that survive the loss of one.
pub const MIN_TOLERANT_VOTER_COUNT: usize = 3;
const MAX_VOTER_COUNT: usize = 7;

/// Returns the name and address of each voter that parties outside the group have last seen in it.
pub type VoterLookup = Arc<dyn Fn() -> BoxFuture<'static, BTreeSet<(Name, String)>> + Send + Sync>;

#[derive(Clone)]
pub struct ReplicaConfig {
    /// The party that all nodes of the group belong to.
    pub party: Party,
    /// This node's name, which is unique in the group.
    pub name: Name,
    /// The `host:port` at which the other nodes reach this node.
    pub address: String,
    /// The name and address of each voter of a new group. Any other node joins as a learner.
    ///
    /// Once the group exists, its replicated membership decides who votes. These addresses then
    /// serve to find the group, and take precedence over the addresses in the membership. A voter
    /// that starts with another address for itself replaces that one, until this node restarts.
    pub voters: BTreeMap<Name, String>,
    /// Keeps former `voters` from starting a second group beside their successors.
    pub voter_lookup: Option<VoterLookup>,
    pub timeouts: Timeouts,
}

#[derive(Clone, Copy, Debug)]
pub struct Timeouts {
    /// How long a leader may go without hearing from a majority. Its followers start an election
    /// after 1.025 to 1.1 times as long, and heartbeats are sent 4 times as often.
    pub election: Duration,
    /// The time after which [`Replica::propose_records`](crate::Replica::propose) gives up.
    pub proposal: Duration,
}

impl Default for Timeouts {
    fn default() -> Self {
        Self { election: ELECTION_TIMEOUT, proposal: PROPOSAL_TIMEOUT }
    }
}

impl Timeouts {
    pub(crate) fn get_heartbeat_interval(&self) -> Duration {
        self.election / 4
    }

    /// Returns how long the follower at `index` waits for its leader. The part beyond `election` covers
    /// the other voters' later receipt of the last heartbeat. It also keeps the candidates apart,
    /// because two that start within a round trip can depose each other.
    pub(crate) fn compute_silence_timeout(&self, index: usize, follower_count: usize) -> Duration {
        let offset_permille = 75 * index / follower_count.saturating_sub(1).max(1);
        self.election * (1_025 + offset_permille as u32) / 1_000
    }

    /// Returns how long the follower at `index` waits for another to succeed a leader that is gone.
    pub(crate) fn compute_succession_delay(&self, index: usize) -> Duration {
        self.election * (index as u32 + 1) / 10
    }

    /// Returns how long a learner may lack a committed entry that is not urgent.
    pub(crate) fn get_learner_entry_interval(&self) -> Duration {
        self.proposal / 10
    }

    pub(crate) fn get_learner_heartbeat_interval(&self) -> Duration {
        self.proposal / 3
    }

    /// Returns how long a learner may not hear from a leader before it restarts.
    pub(crate) fn get_learner_contact_timeout(&self) -> Duration {
        self.get_learner_heartbeat_interval().max(self.get_heartbeat_interval() * 2) + self.proposal
    }

    /// Returns how long a starting node waits for the entries that it lacks, which may need an election.
    pub(crate) fn get_missing_entry_timeout(&self) -> Duration {
        self.proposal.max(self.election * 4)
    }

    /// Returns the timeout of a call whose answer waits for one fsync.
    pub(crate) fn get_write_timeout(&self) -> Duration {
        self.election * 4
    }
}

#[derive(Debug, PartialEq, thiserror::Error)]
pub enum ConfigError {
    #[error("a group needs 1 to {MAX_VOTER_COUNT} voters, but {0} are given")]
    VoterCount(usize),
    #[error("the election timeout must be between 20 ms and 60 s, but is {0:?}")]
    ElectionTimeout(Duration),
}

pub(crate) fn check_voter_count(voter_count: usize) -> Result<(), ConfigError> {
    match voter_count {
        1..=MAX_VOTER_COUNT => Ok(()),
        _ => Err(ConfigError::VoterCount(voter_count)),
    }
}

impl ReplicaConfig {
    pub fn validate_fields(&self) -> Result<(), ConfigError> {
        if !(20..=60_000).contains(&self.timeouts.election.as_millis()) {
            return Err(ConfigError::ElectionTimeout(self.timeouts.election));
        }
        check_voter_count(self.voters.len())
    }

    pub(crate) fn get_node_id(&self) -> NodeId {
        NodeId(self.name.clone())
    }

    pub(crate) fn find_own_voter(&self) -> Option<(NodeId, String)> {
        Some((self.get_node_id(), self.voters.get(&self.name)?.clone()))
    }

    pub(crate) fn get_peer(&self, node_id: &NodeId, membership_address: &str) -> Peer {
        let address = self.voters.get(&node_id.0).map_or(membership_address, String::as_str);
        Peer { party: self.party.clone(), address: address.to_owned() }
    }

    pub(crate) fn build_raft_config(&self) -> openraft::Config {
        let election_millis = self.timeouts.election.as_millis() as u64;
        let heartbeat_millis = self.timeouts.get_heartbeat_interval().as_millis() as u64;
        openraft::Config {
            heartbeat_interval: heartbeat_millis,
            // A follower waits for the leader's lease, which is the maximum, plus this timeout.
            election_timeout_min: election_millis / 2,
            election_timeout_max: election_millis,
            quorum_loss_probe_interval: Some(2 * election_millis),
            enable_pre_vote: Some(true),
            backoff: Some(format!("{heartbeat_millis}ms")),
            broadcast_submitted_on_append: Some(true),
            max_payload_entries: 256,
            install_snapshot_timeout: self.timeouts.proposal.as_millis() as u64,
            snapshot_policy: SnapshotPolicy::LogsSinceLast(SNAPSHOT_INTERVAL_ENTRIES),
            max_in_snapshot_log_to_keep: SNAPSHOT_INTERVAL_ENTRIES / 2,
            // The recovery protocol makes a reverted log safe, and enables elections afterwards.
            allow_log_reversion: Some(true),
            enable_elect: false,
            enable_leader_restore: Some(false),
            ..Default::default()
        }
    }
}
