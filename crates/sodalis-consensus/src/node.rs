//! The state that a replica's handle, background task and request handlers share.

use std::collections::BTreeSet;
use std::sync::Arc;

use parking_lot::Mutex;
use sodalis_base::Name;
use sodalis_host::Host;
use sodalis_net::CallError;
use tokio::sync::watch;
use tokio_util::sync::CancellationToken;

use crate::instance::RaftInstance;
use crate::messages::LogReport;
use crate::network::Network;
use crate::storage::{AppliedState, LogStore};
use crate::{ReplicaConfig, ReplicaStatus, StateMachine};

pub struct Node<S: StateMachine> {
    pub host: Arc<dyn Host>,
    pub config: Arc<ReplicaConfig>,
    pub network: Network,
    pub initial_state: Arc<S>,
    pub applied: Arc<AppliedState<S>>,
    pub status: watch::Sender<ReplicaStatus>,
    /// Present while the database is open.
    pub log_store: Mutex<Option<LogStore>>,
    /// Present from the end of recovery until Raft stops.
    pub instance: Mutex<Option<Arc<RaftInstance<S>>>>,
    /// Whether this node has applied entries that its group has lost.
    pub is_log_obsolete: watch::Sender<bool>,
    /// The voters of a second group of this party to which this node must yield.
    pub rival_voters: watch::Sender<BTreeSet<(Name, String)>>,
    pub shutdown: CancellationToken,
}

impl<S: StateMachine> Node<S> {
    pub fn create_log_report(&self, log_store: &LogStore) -> LogReport {
        let is_voter = self.status.borrow().is_voter(&self.config.name);
        LogReport {
            log: log_store.summarize_log(),
            is_leader: self.get_instance().is_ok_and(|instance| instance.raft.is_leader()),
            is_caught_up: self.status.borrow().is_caught_up,
            has_leader: is_voter
                && (self.get_instance()).is_ok_and(|instance| {
                    instance.has_leader_contact(self.config.timeouts.election * 2)
                }),
            configured_voters: self.config.voters.keys().cloned().collect(),
        }
    }

    pub fn get_instance(&self) -> Result<Arc<RaftInstance<S>>, CallError> {
        let instance = self.instance.lock().clone();
        instance
            .ok_or_else(|| CallError::Unavailable(format!("{} is recovering", self.config.name)))
    }
}
