//! The handle to one node's replica.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::future::OptionFuture;
use openraft::vote::RaftLeaderId;
use parking_lot::Mutex;
use sodalis_base::Name;
use sodalis_base::rpc::encode_message;
use sodalis_host::Host;
use sodalis_net::{Client, Router};
use tokio::sync::watch;
use tokio_util::sync::{CancellationToken, DropGuard};
use tokio_util::task::TaskTracker;
use tracing::Instrument;

use crate::clock::ScaledClock;
use crate::leader::submit_command;
use crate::messages::Command;
use crate::network::Network;
use crate::node::Node;
use crate::pacing::Pacing;
use crate::rival_group::suspend_shorter_group;
use crate::runner::run_instances;
use crate::service::add_routes;
use crate::storage::AppliedState;
use crate::types::{EncodedRecords, NodeId};
use crate::{ConfigError, ReplicaConfig, ReplicaStatus, StateMachine, StateReceiver};

/// One node's copy of the replicated state. Clones refer to the same replica, which stops
/// when the last one is dropped.
#[derive(Clone)]
pub struct Replica<S: StateMachine> {
    node: Arc<Node<S>>,
    tasks: TaskTracker,
    _shutdown_guard: Arc<DropGuard>,
}

#[derive(Clone, Debug, PartialEq, thiserror::Error)]
pub enum ProposeError {
    /// The proposal may still commit.
    #[error("not committed within {timeout_millis} ms: {cause}")]
    Timeout { timeout_millis: u64, cause: String },
    #[error("refused: {0}")]
    Refused(String),
}

impl<S: StateMachine> Replica<S> {
    /// Adds the replica's procedures to `router`, and starts it in the background.
    ///
    /// `initial_state` precedes the first record, and must be the same on every node.
    pub fn start_raft(
        host: Arc<dyn Host>,
        client: Client,
        router: &mut Router,
        config: ReplicaConfig,
        initial_state: S,
    ) -> Result<Self, ConfigError> {
        config.validate_fields()?;
        let (config, initial_state) = (Arc::new(config), Arc::new(initial_state));
        let applied = Arc::new(AppliedState::new(initial_state.clone()));
        let status = watch::Sender::default();
        let pacing = Pacing::new(status.subscribe(), applied.urgent_entry_count.subscribe());
        let node = Arc::new(Node {
            host,
            network: Network {
                client,
                config: config.clone(),
                clock: ScaledClock::new(config.timeouts.election),
                pacing: Arc::new(pacing),
                announced_addresses: Arc::default(),
            },
            config,
            applied,
            initial_state,
            status,
            log_store: Mutex::default(),
            instance: Mutex::default(),
            is_log_obsolete: watch::Sender::default(),
            rival_voters: watch::Sender::default(),
            shutdown: CancellationToken::new(),
        });
        add_routes(router, &node);
        let tasks = TaskTracker::new();
        tasks.spawn(run_instances(node.clone()).in_current_span());
        tasks.close();
        Ok(Self { _shutdown_guard: Arc::new(node.shutdown.clone().drop_guard()), node, tasks })
    }

    /// Commits `records` in order, and returns a state that includes them. They are then durable
    /// on a majority of the voters.
    pub async fn propose_records(&self, records: Vec<S::Record>) -> Result<Arc<S>, ProposeError> {
        let records = EncodedRecords(encode_message(&records).into());
        let proposer = self.node.config.get_node_id();
        self.commit_command(Command::Propose { proposer, records }).await?;
        Ok(self.get_state())
    }

    /// Returns the latest committed state that this node has applied.
    pub fn get_state(&self) -> Arc<S> {
        self.node.applied.state.borrow().clone()
    }

    /// Follows the committed state, which goes backwards only if this node has been removed, or its
    /// group has lost committed records.
    pub fn watch_state(&self) -> StateReceiver<S> {
        StateReceiver(self.node.applied.state.subscribe())
    }

    /// Returns the clock of Raft's timeouts, to which the caller reports an overload.
    pub fn get_clock(&self) -> &ScaledClock {
        &self.node.network.clock
    }

    pub fn get_status(&self) -> ReplicaStatus {
        self.node.status.borrow().clone()
    }

    /// Returns how long the current write to the log has taken, if there is one.
    pub fn find_write_duration(&self) -> Option<Duration> {
        self.node.log_store.lock().as_ref()?.find_write_duration()
    }

    pub fn watch_status(&self) -> watch::Receiver<ReplicaStatus> {
        self.node.status.subscribe()
    }

    /// Makes `voters`, which must be running members, the group's voters. The rest become learners,
    /// and a leader among them hands over.
    pub async fn set_voters(&self, voters: BTreeSet<Name>) -> Result<(), ProposeError> {
        self.commit_command(Command::SetVoters(voters.into_iter().map(NodeId).collect())).await
    }

    /// Removes a learner. Stop it first, because a running node joins again.
    pub async fn remove_node(&self, name: Name) -> Result<(), ProposeError> {
        self.commit_command(Command::RemoveLearner(NodeId(name))).await
    }

    /// Returns whether this node leads, and has asked an eligible voter to take over.
    pub async fn transfer_leadership(&self, is_eligible: impl Fn(&Name) -> bool) -> bool {
        let Ok(instance) = self.node.get_instance() else { return false };
        let timeout = self.node.config.timeouts.election;
        instance.raft.is_leader() && instance.transfer_leadership(timeout, is_eligible).await
    }

    /// Reports that `name` refuses connections. If it leads, and a majority of the voters reports
    /// that, they replace it without an election timeout.
    pub async fn report_crash(&self, name: &Name) {
        let Ok(instance) = self.node.get_instance() else { return };
        let vote = instance.get_vote();
        if vote.leader_id.node_id().0 == *name {
            instance.replace_leader(&self.node, &vote).await;
        }
    }

    /// Returns the voters that parties outside the group have last seen in it.
    pub async fn look_up_voters(&self) -> BTreeSet<(Name, String)> {
        let lookup = self.node.config.voter_lookup.as_ref().map(|lookup| lookup());
        OptionFuture::from(lookup).await.unwrap_or_default()
    }

    /// If one of `candidates` leads a second Raft group of this party, the nodes with the shorter log
    /// stop until the other group has ended.
    pub async fn suspend_shorter_group(&self, candidates: BTreeSet<(Name, String)>) {
        suspend_shorter_group(&self.node, candidates).await;
    }

    /// Transfers the leadership, if this node has it, and stops the replica.
    pub async fn shut_down(&self) {
        let timeouts = self.node.config.timeouts;
        if self.transfer_leadership(|_| true).await {
            let mut status = self.watch_status();
            let own_name = &self.node.config.name;
            let handed_over = status
                .wait_for(|status| status.leader.as_ref().is_some_and(|name| name != own_name));
            if tokio::time::timeout(timeouts.get_write_timeout(), handed_over).await.is_err() {
                tracing::warn!("no other voter took over the leadership");
            }
        }
        self.node.shutdown.cancel();
        self.tasks.wait().await;
    }

    async fn commit_command(&self, command: Command) -> Result<(), ProposeError> {
        let timeout = self.get_clock().scale_timeout(self.node.config.timeouts.proposal);
        let mut last_error = None;
        let commit = async {
            let outcome = submit_command(&self.node, command, &mut last_error).await;
            self.node.applied.wait_until_applied(&outcome.map_err(ProposeError::Refused)?).await;
            Ok(())
        };
        let result = tokio::time::timeout(timeout, commit).await;
        result.map_err(|_| ProposeError::Timeout {
            timeout_millis: timeout.as_millis() as u64,
            cause: last_error.map_or("no answer yet".to_owned(), |error| error.to_string()),
        })?
    }
}
