//! Runs one Raft instance after another, each from recovery to shutdown or failure.

use std::convert::Infallible;
use std::io;
use std::sync::Arc;

use openraft::async_runtime::watch::WatchReceiver;
use openraft::errors::Fatal;
use openraft::{RaftMetrics, ServerState};
use parking_lot::Mutex;
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep};

use crate::instance::RaftInstance;
use crate::leader::submit_command;
use crate::messages::Command;
use crate::node::Node;
use crate::recovery::recover_node;
use crate::rival_group::wait_for_end_of_rival_group;
use crate::storage::{LogStore, StateStore};
use crate::succession::list_followers;
use crate::survey::survey_voters;
use crate::types::{LogId, Membership, NodeId, Raft, RaftTypes, SeededRuntime};
use crate::{GroupNode, ReplicaStatus, StateMachine};

#[derive(Debug, thiserror::Error)]
enum InstanceError {
    #[error(transparent)]
    Storage(#[from] io::Error),
    #[error(transparent)]
    Raft(#[from] Fatal<RaftTypes>),
    /// The only holder of that entry may have lost it, uncommitted, in a crash.
    #[error("no leader has supplied log entry {0}")]
    MissingEntry(LogId),
    #[error("this learner does not hear from a leader")]
    NoLeader,
    #[error("the leader refused this node: {0}")]
    Refused(String),
    #[error("the leader's log contradicts the committed entries")]
    ObsoleteLog,
    #[error("the group has removed this node, or given its name to another process")]
    Replaced,
    #[error("a second Raft group of this party has a longer log")]
    RivalGroup,
}

/// Runs one instance after another until shutdown. Each failure is handled like a process restart.
pub async fn run_instances<S: StateMachine>(node: Arc<Node<S>>) {
    while !node.shutdown.is_cancelled() {
        if let Err(error) = open_and_run_instance(&node).await {
            tracing::warn!(%error, "restarting the replica");
            let delay = tokio::time::sleep(node.config.timeouts.election);
            node.shutdown.run_until_cancelled(delay).await;
        }
    }
}

async fn open_and_run_instance<S: StateMachine>(node: &Node<S>) -> Result<(), InstanceError> {
    let (log_store, writer_task) =
        LogStore::open_on_host::<S>(node.host.clone(), node.config.get_node_id()).await?;
    *node.log_store.lock() = Some(log_store.clone());
    let result = node.shutdown.run_until_cancelled(run_instance(node, &log_store)).await;

    let instance = node.instance.lock().take();
    *node.log_store.lock() = None;
    node.status.send_modify(|status| {
        (status.is_caught_up, status.is_leader, status.leader) = (false, false, None);
    });
    // Both fail only if their task panicked, which the panic hook has reported.
    if let Some(instance) = instance {
        let _ = instance.raft.shutdown().await;
    }
    log_store.close_database();
    let _ = writer_task.await;
    result.transpose().map(|_: Option<Infallible>| ())
}

async fn run_instance<S: StateMachine>(
    node: &Node<S>,
    log_store: &LogStore,
) -> Result<Infallible, InstanceError> {
    let rival_voters = wait_for_end_of_rival_group(node, &log_store.summarize_log()).await;
    let min_candidate_log_id = recover_node(node, log_store, &rival_voters).await?;
    let raft = Raft::new(
        node.config.get_node_id(),
        Arc::new(node.config.build_raft_config()),
        node.network.clone(),
        log_store.clone(),
        StateStore::new(node.initial_state.clone(), log_store.clone(), node.applied.clone()),
    );
    let raft = SeededRuntime::scope(node.host.generate_public_random(), raft);
    let raft = node.network.clock.run_in_scope(raft).await;
    let raft = raft.map_err(io::Error::other)?;
    let membership_lock = tokio::sync::Mutex::default();
    let (proposal_queue, proposals) = mpsc::unbounded_channel();
    let instance = Arc::new(RaftInstance {
        raft,
        clock: node.network.clock.clone(),
        min_candidate_log_id,
        membership_lock,
        pending_joins: Mutex::default(),
        proposal_queue,
    });
    *node.instance.lock() = Some(instance.clone());
    let batches = async { Ok(instance.commit_batches(proposals).await) };
    let voter_tasks = async {
        instance.catch_up(node).await?;
        tokio::join!(biased; instance.replace_silent_leaders(node), instance.complete_voter_changes());
        Ok(())
    };
    let log_check = async {
        // The sender is in `node`, so the channel stays open.
        let mut obsolescence = node.is_log_obsolete.subscribe();
        let mut rival_voters = node.rival_voters.subscribe();
        tokio::select! {
            biased;
            _ = obsolescence.wait_for(|&is_obsolete| is_obsolete) => Err::<(), _>(InstanceError::ObsoleteLog),
            _ = rival_voters.changed() => Err(InstanceError::RivalGroup),
            () = instance.wait_for_replacement(node, log_store) => Err(InstanceError::Replaced),
        }
    };
    let (never, ..) =
        tokio::try_join!(instance.monitor_raft(node), voter_tasks, batches, log_check)?;
    Ok(never)
}

impl<S: StateMachine> RaftInstance<S> {
    /// Enables elections once the log is recovered, and reports when the state is current.
    async fn catch_up(&self, node: &Node<S>) -> Result<(), InstanceError> {
        let mut metrics = self.raft.data_metrics();
        let recovered = metrics
            .wait_until(|metrics| self.check_candidate_log(metrics.last_log.as_ref()).is_ok());
        if !matches!(
            tokio::time::timeout(node.config.timeouts.get_missing_entry_timeout(), recovered).await,
            Ok(Ok(_))
        ) {
            return Err(InstanceError::MissingEntry(self.min_candidate_log_id.clone()));
        }
        self.raft.runtime_config().elect(true);

        let address = node.config.address.clone();
        let join = Command::Join { node_id: node.config.get_node_id(), address, has_log: true };
        let log_id = submit_command(node, join, &mut None).await.map_err(InstanceError::Refused)?;
        node.applied.wait_until_applied(&log_id).await;
        node.status.send_modify(|status| status.is_caught_up = true);
        tracing::info!(log_index = log_id.index, "the replica has caught up");
        Ok(())
    }

    /// Starts an election as soon as a silent leader's lease has ended at the other voters. Raft's own
    /// timer adds 50% to 100% of `Timeouts::election`, and remains for the retries.
    async fn replace_silent_leaders(&self, node: &Node<S>) {
        let (timeouts, metrics) = (node.config.timeouts, self.raft.metrics());
        let find_last_contact = || metrics.borrow_watched().last_leader_contact;
        let mut statuses = node.status.subscribe();
        let is_follower = |status: &ReplicaStatus| {
            status.is_voter(&node.config.name)
                && status.leader.as_ref().is_some_and(|leader| *leader != node.config.name)
        };
        while statuses.wait_for(is_follower).await.is_ok() {
            let followers = list_followers(node, &self.get_vote());
            let index = followers.iter().take_while(|it| it.name < node.config.name).count();
            let timeout = timeouts.compute_silence_timeout(index, followers.len());
            let contact = find_last_contact();
            self.clock
                .sleep_until(contact.map_or(self.clock.get_time(), |time| *time) + timeout)
                .await;
            if contact.is_some()
                && find_last_contact() == contact
                && is_follower(&statuses.borrow())
            {
                // It fails only if Raft has stopped, which `monitor_raft` reports.
                let _ = self.raft.trigger().elect(true).await;
                let _ = metrics.clone().wait_until(|now| now.last_leader_contact != contact).await;
            }
        }
    }

    /// Returns once a leader's membership lacks this process, which then gets no entry that would say so.
    /// Silence alone must not restart a voter, because it would then count as having lost its disk.
    async fn wait_for_replacement(&self, node: &Node<S>, log_store: &LogStore) {
        let contact_timeout = node.config.timeouts.get_learner_contact_timeout();
        loop {
            sleep(contact_timeout / 2).await;
            if !self.has_leader_contact(contact_timeout)
                && survey_voters(node, log_store, &[]).await.is_replaced(&node.config.address)
            {
                return;
            }
        }
    }

    /// Publishes the status until Raft fails.
    async fn monitor_raft(&self, node: &Node<S>) -> Result<Infallible, InstanceError> {
        let timeouts = node.config.timeouts;
        let contact_timeout = timeouts.get_learner_contact_timeout();
        let mut receiver = self.raft.metrics();
        let mut last_contact = Instant::now();
        let mut membership_log_id = None;
        loop {
            let (is_voter, is_leader) = {
                let metrics = receiver.borrow_and_update();
                metrics.running_state.clone()?;
                // The metrics change with every message, and the membership rarely.
                if *metrics.membership_config.log_id() != membership_log_id {
                    membership_log_id.clone_from(metrics.membership_config.log_id());
                    let members = list_members(metrics.membership_config.membership());
                    record_new_addresses(node, &members);
                    node.status.send_modify(|status| status.members = members);
                }
                publish_leadership(node, &metrics);
                if let Some(time) = metrics.last_leader_contact.or(metrics.last_quorum_acked) {
                    last_contact = last_contact.max(Instant::now() - self.clock.compute_age(*time));
                }
                let is_voter = (metrics.membership_config.voter_ids())
                    .chain(metrics.committed_membership_config.voter_ids())
                    .any(|voter| voter == metrics.id);
                if !is_voter && last_contact.elapsed() > contact_timeout {
                    return Err(InstanceError::NoLeader);
                }
                (is_voter, metrics.state == ServerState::Leader)
            };
            if is_leader && !is_voter {
                self.transfer_leadership(timeouts.election, |_| true).await;
                tokio::time::sleep(timeouts.get_heartbeat_interval()).await;
            }
            // Only a leader's status changes with time alone.
            let mut interval = timeouts.election;
            if !is_leader {
                interval = interval.max(contact_timeout.saturating_sub(last_contact.elapsed()));
            }
            if let Ok(Err(_)) = tokio::time::timeout(interval, receiver.changed()).await {
                receiver.borrow_watched().running_state.clone()?;
                return Err(Fatal::Stopped.into());
            }
        }
    }
}

fn publish_leadership<S: StateMachine>(node: &Node<S>, metrics: &RaftMetrics<RaftTypes>) {
    let has_majority = (metrics.last_quorum_acked).is_some_and(|time| {
        node.network.clock.compute_age(*time) < node.config.timeouts.election * 2
    });
    // Only then does the state include everything that earlier leaders committed.
    let has_applied_own_entry =
        metrics.last_applied.as_ref().is_some_and(|id| id.leader_id == metrics.vote.leader_id);
    let is_leading = metrics.state == ServerState::Leader && has_majority && has_applied_own_entry;
    let leader = metrics.current_leader.as_ref().map(|leader| leader.0.clone());
    node.status.send_if_modified(|status| {
        let previous = (status.is_leader, status.leader.take(), status.term);
        status.is_leader = status.is_caught_up && is_leading;
        (status.leader, status.term) = (leader.clone(), metrics.current_term);
        previous != (status.is_leader, leader, status.term)
    });
}

/// An address with which a node joins now is newer than a configured or announced one.
fn record_new_addresses<S: StateMachine>(node: &Node<S>, members: &[GroupNode]) {
    let status = node.status.borrow();
    for GroupNode { name, address, .. } in members {
        let is_known = status.members.iter().any(|it| it.name == *name && it.address == *address);
        if status.is_caught_up && !is_known && node.config.voters.contains_key(name) {
            node.network.announced_addresses.lock().insert(NodeId(name.clone()), address.clone());
        }
    }
}

fn list_members(membership: &Membership) -> Arc<[GroupNode]> {
    let voters: Vec<_> = membership.voter_ids().collect();
    let create_node = |(node_id, address): (&NodeId, &String)| GroupNode {
        name: node_id.0.clone(),
        address: address.clone(),
        is_voter: voters.contains(node_id),
    };
    membership.nodes().map(create_node).collect()
}
