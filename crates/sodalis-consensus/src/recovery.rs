//! The protocol that makes a start from an old or empty disk safe.
//!
//! A starting node may have forgotten votes and acknowledgements that the others still count on.
//! It therefore answers only `QueryLog` until it has a [`RecoveryPoint`]: a vote and a log id at
//! least as high as any that a majority which included it can have relied on. It adopts the vote,
//! which rejects deposed leaders, and supports no candidate whose log ends before the log id.
//!
//! There are two ways to obtain one:
//!
//! 1. **A majority without this node is running.** Its leader commits a new entry. That entry
//!    follows everything committed before, and defeats any candidate that holds a forgotten vote.
//! 2. **Every voter answers.** Every committed entry was on a majority, so the highest log includes
//!    it as long as only a minority has lost data. A majority of answers would not suffice: the
//!    silent voter may be the only one left that has the entry.
//!
//! So a group of three stops if one voter restarts while another is down, until that one returns.
//!
//! If a majority is starting, committed entries may be gone. The node then
//! votes only in a new [incarnation](crate::incarnation), which tells the state machine so. It first
//! also asks the voters that other parties know, because all of its own may be former ones.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::time::Duration;

use openraft::EntryPayload;
use openraft::entry::RaftEntry;
use openraft::impls::leader_id_adv::LeaderId;
use sodalis_base::Name;
use sodalis_net::CallError;
use tokio::time::Instant;

use crate::StateMachine;
use crate::incarnation::{draw_first_term, get_incarnation};
use crate::messages::{Command, CommandOutcome};
use crate::node::Node;
use crate::storage::{Change, LogStore};
use crate::survey::{OtherVoters, Survey, look_up_voters, survey_voters};
use crate::types::{Entry, LogId, Membership, NodeId, Vote};

/// How long voters without a log wait for silent ones that only the other groups know, which may be booting.
const OTHER_VOTER_TIMEOUT: Duration = Duration::from_secs(30);

/// Recovers the node. Returns the log id that a candidate needs for this node's vote. It never takes the log of
/// the [second group](crate::rival_group) with `rival_voters`.
pub async fn recover_node<S: StateMachine>(
    node: &Node<S>,
    log_store: &LogStore,
    rival_voters: &BTreeSet<NodeId>,
) -> io::Result<LogId> {
    let timeouts = node.config.timeouts;
    let mut last_warning = Instant::now();
    // The leader that made this node discard its log, which may have been its only way to the group.
    let mut known_leader = None;
    // The nodes that only the other groups name as voters. Every later survey includes all of them.
    let mut other_voters = BTreeMap::new();
    let start_time = Instant::now();
    discard_foreign_log(node, log_store).await?;
    loop {
        let further_nodes =
            Vec::from_iter(known_leader.clone().into_iter().chain(other_voters.clone()));
        let mut survey = survey_voters(node, log_store, &further_nodes).await;
        survey.ignore_logs(rival_voters);
        let outcome = match node.is_log_obsolete.send_replace(false) {
            true => Some(Err("the group has lost entries that this node has applied".to_owned())),
            false => match join_leader(node, log_store, &survey).await {
                Err(error @ CallError::Invalid(_)) => {
                    tracing::error!(%error, "the leader refused this node");
                    tokio::time::sleep(timeouts.proposal).await;
                    continue;
                }
                result => result.ok(),
            },
        };
        let is_new_group = survey.is_new_group(&node.config.voters);
        let starts_group = is_new_group || survey.is_complete() && survey.is_majority_starting();
        if starts_group && survey.find_leader().is_none() && outcome.is_none() {
            let OtherVoters { running, is_any_missing } = look_up_voters(node, &survey).await;
            if !running.is_empty()
                || is_new_group && is_any_missing && start_time.elapsed() < OTHER_VOTER_TIMEOUT
            {
                tracing::warn!(?running, "the other groups know other voters of this group");
                other_voters.extend(running);
                tokio::time::sleep(timeouts.election).await;
                continue;
            }
        }
        let point = match outcome {
            Some(Ok(log_id)) => Some(RecoveryPoint::from_committed_entry(log_id)),
            Some(Err(reason)) => {
                tracing::warn!(reason, "discarding the Raft log");
                log_store.write_change(Change::Clear).await?;
                node.applied.forget_entries();
                known_leader =
                    survey.find_leader().map(|(id, address)| (id.clone(), address.clone()));
                continue;
            }
            None if known_leader.is_none() && survey.is_new_group(&node.config.voters) => {
                let entry = create_first_entry(&node.config.voters);
                log_store.write_change(Change::Append(vec![entry])).await?;
                continue;
            }
            None if survey.is_complete() => RecoveryPoint::from_survey(&survey).map(|point| {
                match survey.is_majority_starting() {
                    true => point.raise_incarnation(node),
                    false => point,
                }
            }),
            None => None,
        };
        if let Some(RecoveryPoint { leader_id, log_id }) = point {
            // An uncommitted vote keeps the node from taking itself for an elected leader.
            let vote = Vote { leader_id, committed: false };
            if Some(&vote) > log_store.summarize_log().vote.as_ref() {
                log_store.write_change(Change::SaveVote(vote)).await?;
            }
            return Ok(log_id);
        }
        if last_warning.elapsed() > timeouts.proposal {
            last_warning = Instant::now();
            tracing::warn!(
                answered = ?survey.reports.keys().map(NodeId::to_string).collect::<Vec<_>>(),
                "waiting for a leader, or for every voter to answer with the same configured voters"
            );
        }
        tokio::time::sleep(timeouts.get_heartbeat_interval()).await;
    }
}

/// Discards a log whose members include neither this node nor a configured voter. It is another group's, and
/// its voters would never answer.
async fn discard_foreign_log<S: StateMachine>(
    node: &Node<S>,
    log_store: &LogStore,
) -> io::Result<()> {
    let (log, config) = (log_store.summarize_log(), &node.config);
    let is_known = |name: &Name| *name == config.name || config.voters.contains_key(name);
    if log.last_log_id.is_some() && !log.membership.nodes().any(|(id, _)| is_known(&id.0)) {
        tracing::warn!(
            "discarding the Raft log, which has neither this node nor a configured voter"
        );
        log_store.write_change(Change::Clear).await?;
        node.applied.forget_entries();
    }
    Ok(())
}

struct RecoveryPoint {
    /// The term and the candidate of the vote.
    leader_id: LeaderId<u64, NodeId>,
    log_id: LogId,
}

impl RecoveryPoint {
    fn from_committed_entry(log_id: LogId) -> Self {
        Self { leader_id: log_id.leader_id.clone(), log_id }
    }

    fn from_survey(survey: &Survey) -> Option<Self> {
        let log_id = survey.find_candidate_log_id()?;
        let leader_id = survey.get_highest_leader_id().max(Some(&log_id.leader_id))?.clone();
        Some(Self { leader_id, log_id })
    }

    /// Moves the vote past the log's incarnation, unless another starting voter has already done that.
    fn raise_incarnation<S: StateMachine>(mut self, node: &Node<S>) -> Self {
        let incarnation = get_incarnation(self.log_id.leader_id.term) + 1;
        if get_incarnation(self.leader_id.term) < incarnation {
            let term = draw_first_term(incarnation, node.host.generate_public_random());
            self.leader_id = LeaderId { term, node_id: node.config.get_node_id() };
        }
        self
    }
}

/// Asks the leader to commit a new entry. Fails with [`CallError::Invalid`] if it refuses this node for now.
async fn join_leader<S: StateMachine>(
    node: &Node<S>,
    log_store: &LogStore,
    survey: &Survey,
) -> Result<CommandOutcome, CallError> {
    let (leader, address) =
        survey.find_leader().ok_or_else(|| CallError::from_unavailability("no leader is known"))?;
    let last_log_id = log_store.summarize_log().last_log_id;
    let command = Command::Join {
        node_id: survey.own_id.clone(),
        address: node.config.address.clone(),
        has_log: last_log_id.is_some(),
    };
    let timeouts = node.config.timeouts;
    // With another way to recover, a leader that cannot commit must not delay the start.
    let has_fallback = survey.is_complete() && survey.find_candidate_log_id().is_some();
    let timeout = if has_fallback { timeouts.election } else { timeouts.proposal };
    let response = node.network.create_client(leader, address).call_node(command, timeout).await;
    // The entry is newer than the call, so only a log that the group has lost can reach its id.
    Ok(response?.and_then(|log_id| match last_log_id.is_some_and(|last| last >= log_id) {
        true => Err(format!("the leader's new entry {log_id} does not follow this node's log")),
        false => Ok(log_id),
    }))
}

/// Returns the entry that creates the group. Every voter derives the same log id and voters.
fn create_first_entry(voters: &BTreeMap<Name, String>) -> Entry {
    let nodes: BTreeMap<_, _> =
        voters.iter().map(|(name, address)| (NodeId(name.clone()), address.clone())).collect();
    let node_id = nodes.keys().next().expect("the configuration has a voter").clone();
    let log_id = LogId::new(LeaderId { term: 0, node_id }, 0);
    Entry::new(log_id, EntryPayload::Membership(Membership::from(nodes)))
}
