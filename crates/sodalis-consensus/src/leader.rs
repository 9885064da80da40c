//! Commands: their execution on the leader, and their forwarding from any other node.

use std::collections::BTreeSet;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use openraft::ChangeMembers;
use openraft::async_runtime::watch::WatchReceiver;
use openraft::metrics::RaftServerMetrics;
use sodalis_base::Name;
use sodalis_base::rpc::decode_message;
use sodalis_net::CallError;
use sodalis_net::timeouts::{MAX_RETRY_DELAY, MIN_RETRY_DELAY};
use tokio::time::Instant;

use crate::StateMachine;
use crate::config::{MIN_TOLERANT_VOTER_COUNT, check_voter_count};
use crate::instance::RaftInstance;
use crate::messages::{Command, CommandOutcome};
use crate::network::Network;
use crate::node::Node;
use crate::types::{LogId, NodeId, RaftTypes};

/// A node that waits for the leader to add it to the membership.
pub struct PendingJoin {
    node_id: NodeId,
    address: String,
    /// The membership change that added the node.
    log_id: OnceLock<LogId>,
}

/// Retries `command` on whichever node leads, until it commits or is refused. Each failed attempt
/// is recorded in `last_error`.
pub async fn submit_command<S: StateMachine>(
    node: &Node<S>,
    command: Command,
    last_error: &mut Option<CallError>,
) -> CommandOutcome {
    let mut status = node.status.subscribe();
    let mut retry_delay = MIN_RETRY_DELAY;
    loop {
        let (term, leader_name, leader) = {
            let status = status.borrow_and_update();
            (status.term, status.leader.clone(), status.get_leader_node().cloned())
        };
        let attempt = async {
            let result = match leader {
                None => Err(CallError::from_unavailability("no leader is known")),
                Some(leader) if leader.name == node.config.name => {
                    execute_command(node, command.clone()).await
                }
                Some(leader) => {
                    let client = node.network.create_client(&NodeId(leader.name), &leader.address);
                    let timeout = node.config.timeouts.get_write_timeout() * 2;
                    client.call_node(command.clone(), timeout).await
                }
            };
            if let Err(error) = &result {
                *last_error = Some(error.clone());
                tokio::time::sleep(retry_delay).await;
            }
            result
        };
        retry_delay = tokio::select! {
            biased;
            result = attempt => match result {
                Ok(outcome) => return outcome,
                Err(_) => MAX_RETRY_DELAY.min(retry_delay * 2),
            },
            _ = status.wait_for(|status| status.term != term || status.leader != leader_name) => MIN_RETRY_DELAY,
        };
    }
}

/// Executes `command` if this node leads.
pub async fn execute_command<S: StateMachine>(
    node: &Node<S>,
    command: Command,
) -> Result<CommandOutcome, CallError> {
    let instance = node.get_instance()?;
    match command {
        Command::Propose { proposer, records } => {
            // An entry that cannot be decoded would stop every replica.
            let decoded = match decode_message::<Vec<S::Record>>(&records.0) {
                Ok(decoded) => decoded,
                Err(error) => return Ok(Err(format!("cannot decode the records: {error}"))),
            };
            if proposer.0 == node.config.name {
                return instance.commit_records(records).await.map(Ok);
            }
            let log_id = instance.commit_in_batch(decoded).await?;
            node.network.pacing.record_proposal(&proposer, log_id.index + 1);
            Ok(Ok(log_id))
        }
        Command::Join { node_id, address, has_log } => {
            instance.admit_node(&node.network, node_id, address, has_log).await
        }
        Command::SetVoters(voters) => {
            let _guard = instance.membership_lock.lock().await;
            instance.commit_blank_entry().await?;
            let check = instance.check_new_voters(&voters, node.config.timeouts.election);
            if let Err(reason) = check.await {
                return Ok(Err(reason));
            }
            let change = ChangeMembers::ReplaceAllVoters(voters);
            instance.change_membership(change).await.map(Ok)
        }
        Command::RemoveLearner(node_id) => {
            let _guard = instance.membership_lock.lock().await;
            instance.commit_blank_entry().await?;
            if instance.raft.voter_ids().any(|voter| voter == node_id) {
                return Ok(Err(format!("{node_id} is a voter; make it a learner first")));
            }
            instance.change_membership(ChangeMembers::RemoveNodes([node_id].into())).await.map(Ok)
        }
    }
}

impl<S: StateMachine> RaftInstance<S> {
    /// Success proves that this node led, with the current membership, after the call began.
    async fn commit_blank_entry(&self) -> Result<LogId, CallError> {
        Ok(self.raft.write_blank().await.map_err(CallError::from_unavailability)?.log_id)
    }

    async fn change_membership(
        &self,
        change: ChangeMembers<NodeId, String>,
    ) -> Result<LogId, CallError> {
        let response = self.raft.change_membership(change, true).await;
        Ok(response.map_err(CallError::from_unavailability)?.log_id)
    }

    /// Completes each change of the voters whose caller or leader was lost between its two steps.
    /// Until then, the group would need a majority of the old voters too.
    pub async fn complete_voter_changes(&self) {
        let mut metrics = self.raft.server_metrics();
        let find_new_voters = |metrics: &RaftServerMetrics<RaftTypes>| match &metrics
            .membership_config
            .membership()
            .get_joint_config()[..]
        {
            [_, .., voters] if metrics.state.is_leader() => Some(voters.clone()),
            _ => None,
        };
        while metrics.wait_until(|metrics| find_new_voters(metrics).is_some()).await.is_ok() {
            let guard = self.membership_lock.lock().await;
            let is_committed = self.commit_blank_entry().await.is_ok();
            let new_voters = find_new_voters(&metrics.borrow_watched()).filter(|_| is_committed);
            if let Some(voters) = new_voters
                && let Err(error) =
                    self.change_membership(ChangeMembers::ReplaceAllVoters(voters)).await
            {
                tracing::warn!(%error, "cannot complete the change of the voters yet");
            }
            drop(guard);
            tokio::time::sleep(MIN_RETRY_DELAY).await;
        }
    }

    async fn admit_node(
        &self,
        network: &Network,
        node_id: NodeId,
        address: String,
        has_log: bool,
    ) -> Result<CommandOutcome, CallError> {
        let log_id = self.commit_blank_entry().await?;
        let membership = self.raft.metrics().borrow_watched().membership_config.clone();
        match membership.get_node(&node_id) {
            Some(known_address) if *known_address == address => Ok(Ok(log_id)),
            Some(known_address) if network.is_name_in_use(&node_id, known_address).await => {
                Err(CallError::Invalid(format!(
                    "another process runs as {node_id} at {known_address}; stop one of the two"
                )))
            }
            // Its log may be that of another group with the same names.
            None if has_log => Ok(Err(format!("{node_id} has a log but is not a member"))),
            _ => self.set_node_address(node_id, address).await.map(Ok),
        }
    }

    /// Adds or readdresses `node_id`, in one membership change with all nodes that wait for one.
    async fn set_node_address(&self, node_id: NodeId, address: String) -> Result<LogId, CallError> {
        let join = Arc::new(PendingJoin { node_id, address, log_id: OnceLock::new() });
        self.pending_joins.lock().push(Arc::downgrade(&join));
        let _guard = self.membership_lock.lock().await;
        if let Some(log_id) = join.log_id.get() {
            return Ok(log_id.clone());
        }
        let mut batch: Vec<_> =
            self.pending_joins.lock().drain(..).filter_map(|join| join.upgrade()).collect();
        // It is no longer queued if an earlier change failed.
        batch.insert(0, join.clone());
        let membership = self.raft.metrics().borrow_watched().membership_config.clone();
        let mut node_ids: BTreeSet<_> = membership.nodes().map(|(id, _)| id.clone()).collect();
        batch.retain(|join| {
            node_ids.contains(&join.node_id)
                || (node_ids.len() < S::MAX_NODE_COUNT && node_ids.insert(join.node_id.clone()))
        });
        if !node_ids.contains(&join.node_id) {
            return Err(CallError::Invalid(format!(
                "{} cannot join: the group has its maximum of {} nodes; remove one first",
                join.node_id,
                S::MAX_NODE_COUNT
            )));
        }
        let nodes = batch.iter().map(|join| (join.node_id.clone(), join.address.clone()));
        let log_id = self.change_membership(ChangeMembers::SetNodes(nodes.collect())).await?;
        for join in batch {
            join.log_id.get_or_init(|| log_id.clone());
        }
        Ok(log_id)
    }

    /// Refuses a change after which the group could not commit or would tolerate fewer failures
    /// than the operator expects.
    async fn check_new_voters(
        &self,
        voters: &BTreeSet<NodeId>,
        timeout: Duration,
    ) -> Result<(), String> {
        check_voter_count(voters.len()).map_err(|error| error.to_string())?;
        // A learner's answer to the entry before this check may be its first one in a while.
        let deadline = Instant::now() + timeout;
        loop {
            match self.check_responses(voters, timeout) {
                Err(_) if Instant::now() < deadline => tokio::time::sleep(MIN_RETRY_DELAY).await,
                result => return result,
            }
        }
    }

    /// Every one of `voters` must respond. They may be few only because the other voters do not.
    fn check_responses(&self, voters: &BTreeSet<NodeId>, timeout: Duration) -> Result<(), String> {
        let responsive_nodes = self.list_responsive_nodes(timeout);
        if let Some(voter) = voters.iter().find(|voter| !responsive_nodes.contains(voter)) {
            return Err(format!("{voter} has not joined the group or does not respond"));
        }
        let is_demoted =
            |voter: &NodeId| responsive_nodes.contains(voter) && !voters.contains(voter);
        match self.raft.voter_ids().find(is_demoted) {
            Some(voter) if voters.len() < MIN_TOLERANT_VOTER_COUNT => Err(format!(
                "the voter count would be {}, which tolerates no failure, although {voter} is \
                 running; name at least {MIN_TOLERANT_VOTER_COUNT} different nodes",
                voters.len()
            )),
            _ => Ok(()),
        }
    }

    /// Returns this node and the members that answered it within `timeout`, longest log first.
    fn list_responsive_nodes(&self, timeout: Duration) -> Vec<NodeId> {
        let metrics = self.raft.metrics().borrow_watched().clone();
        let replication = metrics.replication.unwrap_or_default();
        let mut node_ids: Vec<_> = (metrics.heartbeat.into_iter().flatten())
            .filter(|(_, time)| {
                time.as_ref().is_some_and(|time| self.clock.compute_age(**time) < timeout)
            })
            .map(|(node_id, _)| node_id)
            .chain([metrics.id])
            .collect();
        node_ids.sort_by_key(|node_id| std::cmp::Reverse(replication.get(node_id)));
        node_ids
    }

    /// Asks the most up-to-date responsive, eligible voter to take over. Returns whether there is one.
    pub async fn transfer_leadership(
        &self,
        timeout: Duration,
        is_eligible: impl Fn(&Name) -> bool,
    ) -> bool {
        let voters: BTreeSet<_> =
            self.raft.voter_ids().filter(|voter| is_eligible(&voter.0)).collect();
        let successor = (self.list_responsive_nodes(timeout).into_iter())
            .find(|node_id| node_id != self.raft.node_id() && voters.contains(node_id));
        match successor {
            Some(successor) => self.raft.trigger().transfer_leader(successor).await.is_ok(),
            None => false,
        }
    }
}
