//! The protocol that makes a start from an old or empty disk safe.
//!
//! A starting node may have forgotten votes and acknowledgements that the others still count on.
//! It therefore answers only [`QueryLog`] until it has a [`RecoveryPoint`]: a vote and a log id at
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
//! If a majority is starting, committed entries may be gone. Every voter is told so before this node
//! votes, and a node that starts later learns it from the answers, so every leader knows it.
//! Learners may have applied those entries. Their votes are adopted too, so that new entries get other
//! log ids, by which those learners notice the loss.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::time::Duration;

use futures::future::join_all;
use openraft::EntryPayload;
use openraft::entry::RaftEntry;
use openraft::impls::leader_id_adv::LeaderId;
use sodalis_base::Name;
use sodalis_net::CallError;
use tokio::time::Instant;

use crate::messages::{Command, CommandOutcome, LogReport, QueryLog};
use crate::node::Node;
use crate::storage::{Change, LogStore, LogSummary};
use crate::types::{Entry, LogId, Membership, NodeId, Vote};
use crate::{MajorityRestarts, StateMachine};

/// Recovers the node. Returns the log id that a candidate needs for this node's vote.
pub async fn recover_node<S: StateMachine>(
    node: &Node<S>,
    log_store: &LogStore,
) -> io::Result<LogId> {
    let mut last_warning = Instant::now();
    // The leader that made this node discard its log, which may have been its only way to the group.
    let mut known_leader = None;
    loop {
        let survey = survey_voters(node, log_store, known_leader.clone(), Default::default()).await;
        let outcome = match node.is_log_obsolete.send_replace(false) {
            true => Some(Err("the group has lost entries that this node has applied".to_owned())),
            false => join_leader(node, log_store, &survey).await,
        };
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
            None if survey.find_recovery_point().is_some()
                && let Some(restarts) = survey.find_majority_restart() =>
            {
                node.restarts.lock().merge_ages(restarts);
                let (survey, learner_vote) = tokio::join!(
                    biased;
                    survey_voters(node, log_store, known_leader.clone(), restarts),
                    query_highest_learner_vote(node, &survey.get_highest_log().membership),
                );
                survey.find_recovery_point().map(|point| match learner_vote > point.vote {
                    true => RecoveryPoint { vote: learner_vote, ..point },
                    false => point,
                })
            }
            None => survey.find_recovery_point(),
        };
        if let Some(RecoveryPoint { vote, log_id }) = point {
            if let Some(vote) = vote
                && Some(&vote) > log_store.summarize_log().vote.as_ref()
            {
                log_store.write_change(Change::SaveVote(vote)).await?;
            }
            return Ok(log_id);
        }
        if last_warning.elapsed() > node.config.timeouts.proposal {
            last_warning = Instant::now();
            tracing::warn!(
                answered = ?survey.reports.keys().map(NodeId::to_string).collect::<Vec<_>>(),
                "waiting for a leader, or for every voter to answer with the same configured voters"
            );
        }
        tokio::time::sleep(node.config.timeouts.get_heartbeat_interval()).await;
    }
}

#[derive(Debug, PartialEq)]
struct RecoveryPoint {
    /// Never marked as committed, so that the node does not take itself for an elected leader.
    vote: Option<Vote>,
    log_id: LogId,
}

impl RecoveryPoint {
    fn from_committed_entry(log_id: LogId) -> Self {
        Self { vote: Some(Vote { leader_id: log_id.leader_id.clone(), committed: false }), log_id }
    }
}

/// The answers to one round of [`QueryLog`], including this node's own.
struct Survey {
    own_id: NodeId,
    reports: BTreeMap<NodeId, LogReport>,
}

impl Survey {
    fn get_highest_log(&self) -> &LogSummary {
        let logs = self.reports.values().map(|report| &report.log);
        logs.max_by_key(|log| &log.last_log_id).expect("a survey includes the node's own report")
    }

    fn get_highest_leader_id(&self) -> Option<&LeaderId<u64, NodeId>> {
        self.reports.values().filter_map(|report| Some(&report.log.vote.as_ref()?.leader_id)).max()
    }

    /// Returns the node that answered as the leader, with its address.
    fn find_leader(&self) -> Option<(&NodeId, &String)> {
        let leaders = self.reports.iter().filter(|(_, report)| report.is_leader);
        let (node_id, report) = leaders
            .max_by_key(|(_, report)| report.log.vote.as_ref().map(|vote| &vote.leader_id))?;
        Some((node_id, report.log.membership.get_node(node_id)?))
    }

    /// Returns the voters, and the holder of the highest vote, which may still lead after it has
    /// been made a learner.
    fn list_required_nodes(&self) -> impl Iterator<Item = (&NodeId, &String)> {
        let membership = &self.get_highest_log().membership;
        let vote_holder = self.get_highest_leader_id().map(|leader_id| leader_id.node_id.clone());
        let node_ids: BTreeSet<_> = membership.voter_ids().chain(vote_holder).collect();
        membership.nodes().filter(move |(node_id, _)| node_ids.contains(node_id))
    }

    fn is_true_of_majority(&self, predicate: impl Fn(&LogReport) -> bool) -> bool {
        let voters = || self.get_highest_log().membership.voter_ids();
        let matching = voters().filter(|voter| self.reports.get(voter).is_some_and(&predicate));
        2 * matching.count() > voters().count()
    }

    /// A voter that has not caught up counts as starting, because it may still lack what it forgot.
    fn find_majority_restart(&self) -> Option<MajorityRestarts<Duration>> {
        // Entry 0 only creates the group.
        let is_log_lost = self.is_true_of_majority(|report| {
            report.log.last_log_id.as_ref().is_none_or(|log_id| log_id.index == 0)
        });
        (is_log_lost || self.is_true_of_majority(|report| !report.is_caught_up)).then_some(
            MajorityRestarts {
                last: Some(Duration::ZERO),
                last_without_log: is_log_lost.then_some(Duration::ZERO),
            },
        )
    }

    /// Returns whether this node and every other configured voter have no log, and agree on who the
    /// voters are.
    fn is_new_group(&self, voters: &BTreeMap<Name, String>) -> bool {
        voters.contains_key(&self.own_id.0)
            && self.get_highest_log().last_log_id.is_none()
            && voters.keys().all(|name| {
                let report = self.reports.get(&NodeId(name.clone()));
                report.is_some_and(|report| report.configured_voters.iter().eq(voters.keys()))
            })
    }

    /// Returns a recovery point if every required node has answered.
    fn find_recovery_point(&self) -> Option<RecoveryPoint> {
        if !self.list_required_nodes().all(|(node_id, _)| self.reports.contains_key(node_id)) {
            return None;
        }
        let membership = &self.get_highest_log().membership;
        membership.get_node(&self.own_id)?;
        // An entry that only learners hold is not committed, and no candidate could supply it.
        let voter_reports = membership.voter_ids().filter_map(|voter| self.reports.get(&voter));
        let reports = voter_reports.chain(self.reports.values().filter(|report| report.is_leader));
        let log_id = reports.filter_map(|report| report.log.last_log_id.clone()).max()?;
        let leader_id = self.get_highest_leader_id().cloned();
        let vote = leader_id.map(|leader_id| Vote { leader_id, committed: false });
        Some(RecoveryPoint { vote, log_id })
    }
}

/// Queries the configured voters, and then any further voters that the answers name.
async fn survey_voters<S: StateMachine>(
    node: &Node<S>,
    log_store: &LogStore,
    known_leader: Option<(NodeId, String)>,
    restarts: MajorityRestarts<Duration>,
) -> Survey {
    let config = &node.config;
    let own_id = config.get_node_id();
    let own_report = node.create_log_report(log_store);
    let mut queried = BTreeSet::from([own_id.clone()]);
    let mut survey = Survey { reports: BTreeMap::from([(own_id.clone(), own_report)]), own_id };
    loop {
        let configured =
            config.voters.iter().map(|(name, address)| (NodeId(name.clone()), address));
        let required = survey.list_required_nodes().map(|(id, address)| (id.clone(), address));
        let known_leader = known_leader.iter().map(|(id, address)| (id.clone(), address));
        let queries: Vec<_> = (configured.chain(required).chain(known_leader))
            .filter(|(node_id, _)| queried.insert(node_id.clone()))
            .map(|(node_id, address)| (node.network.create_client(&node_id, address), node_id))
            .map(|(client, node_id)| async move {
                let query = QueryLog { restarts, voter: config.find_own_voter() };
                let report = client.call_node(query, config.timeouts.election).await.ok()?;
                node.restarts.lock().merge_ages(report.restarts);
                Some((node_id, report))
            })
            .collect();
        if queries.is_empty() {
            return survey;
        }
        survey.reports.extend(join_all(queries).await.into_iter().flatten());
    }
}

/// Returns the highest vote of the learners that answer, not marked as committed.
async fn query_highest_learner_vote<S: StateMachine>(
    node: &Node<S>,
    membership: &Membership,
) -> Option<Vote> {
    let queries = membership.non_write_voter_ids().map(|node_id| async move {
        let client = node.network.create_client(&node_id, membership.get_node(&node_id)?);
        let query = QueryLog { restarts: Default::default(), voter: None };
        let report = client.call_node(query, node.config.timeouts.election).await.ok()?;
        Some(report.log.vote?.leader_id)
    });
    let leader_id = join_all(Vec::from_iter(queries)).await.into_iter().flatten().max()?;
    Some(Vote { leader_id, committed: false })
}

/// Asks the leader to commit a new entry. Returns `None` if it does not.
async fn join_leader<S: StateMachine>(
    node: &Node<S>,
    log_store: &LogStore,
    survey: &Survey,
) -> Option<CommandOutcome> {
    let (leader, address) = survey.find_leader()?;
    let last_log_id = log_store.summarize_log().last_log_id;
    let command = Command::Join {
        node_id: survey.own_id.clone(),
        address: node.config.address.clone(),
        has_log: last_log_id.is_some(),
    };
    let timeouts = node.config.timeouts;
    // With a complete survey to fall back on, a leader that cannot commit must not delay the start.
    let timeout = survey.find_recovery_point().map_or(timeouts.proposal, |_| timeouts.election);
    let response = node.network.create_client(leader, address).call_node(command, timeout).await;
    if let Err(error @ CallError::Invalid(_)) = &response {
        tracing::error!(%error, "the leader refused this node");
        tokio::time::sleep(timeouts.proposal).await;
    }
    // The entry is newer than the call, so only a log that the group has lost can reach its id.
    Some(response.ok()?.and_then(|log_id| match last_log_id.is_some_and(|last| last >= log_id) {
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
