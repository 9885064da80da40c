//! What a starting node learns about the logs of its group, and what it concludes from that.

use std::collections::{BTreeMap, BTreeSet};

use futures::future::join_all;
use openraft::impls::leader_id_adv::LeaderId;
use sodalis_base::Name;

use crate::StateMachine;
use crate::messages::{LogReport, QueryLog};
use crate::node::Node;
use crate::storage::{LogStore, LogSummary};
use crate::types::{LogId, NodeId};

/// The answers to one round of [`QueryLog`], including this node's own.
pub struct Survey {
    pub own_id: NodeId,
    pub reports: BTreeMap<NodeId, LogReport>,
}

impl Survey {
    fn get_highest_log(&self) -> &LogSummary {
        let logs = self.reports.values().map(|report| &report.log);
        logs.max_by_key(|log| &log.last_log_id).expect("a survey includes the node's own report")
    }

    /// Takes each other node whose log has one of `voters` for one that starts from an empty disk.
    pub fn ignore_logs(&mut self, voters: &BTreeSet<NodeId>) {
        for (_, report) in self.reports.iter_mut().filter(|(id, _)| **id != self.own_id) {
            if report.log.membership.voter_ids().any(|voter| voters.contains(&voter)) {
                report.log = LogSummary::default();
                (report.is_leader, report.is_caught_up) = (false, false);
            }
        }
    }

    pub fn get_highest_leader_id(&self) -> Option<&LeaderId<u64, NodeId>> {
        self.reports.values().filter_map(|report| Some(&report.log.vote.as_ref()?.leader_id)).max()
    }

    /// Returns the node that answered as the leader, with its address.
    pub fn find_leader(&self) -> Option<(&NodeId, &String)> {
        let leaders = self.reports.iter().filter(|(_, report)| report.is_leader);
        let (node_id, report) = leaders
            .max_by_key(|(_, report)| report.log.vote.as_ref().map(|vote| &vote.leader_id))?;
        Some((node_id, report.log.membership.get_node(node_id)?))
    }

    /// Returns whether a leader with a later log has no member with this node's name and `own_address`.
    pub fn is_replaced(&self, own_address: &str) -> bool {
        let own_log = &self.reports[&self.own_id].log;
        self.reports.values().any(|LogReport { is_leader, log, .. }| {
            *is_leader
                && log.last_log_id > own_log.last_log_id
                && log.membership.get_node(&self.own_id).is_none_or(|it| it != own_address)
                && !self.is_rival_log(log)
        })
    }

    /// Returns whether most of this node's voters have none of the voters of `log`, which is then a
    /// [second group's](crate::rival_group).
    fn is_rival_log(&self, log: &LogSummary) -> bool {
        let rival_voters = BTreeSet::from_iter(log.membership.voter_ids());
        let is_unrelated = |LogReport { log, .. }: &LogReport| {
            log.last_log_id.is_some()
                && log.membership.voter_ids().all(|voter| !rival_voters.contains(&voter))
        };
        let voter_sets = self.reports[&self.own_id].log.membership.get_joint_config();
        voter_sets.iter().any(|voters| self.is_true_of_most(voters, is_unrelated))
    }

    /// Returns the voters, and the holder of the highest vote, which may still lead after it has
    /// been made a learner.
    fn list_required_nodes(&self) -> impl Iterator<Item = (&NodeId, &String)> {
        let membership = &self.get_highest_log().membership;
        let vote_holder = self.get_highest_leader_id().map(|leader_id| leader_id.node_id.clone());
        let node_ids: BTreeSet<_> = membership.voter_ids().chain(vote_holder).collect();
        membership.nodes().filter(move |(node_id, _)| node_ids.contains(node_id))
    }

    fn is_true_of_most(
        &self,
        voters: &BTreeSet<NodeId>,
        predicate: impl Fn(&LogReport) -> bool,
    ) -> bool {
        let matching =
            voters.iter().filter(|voter| self.reports.get(voter).is_some_and(&predicate));
        2 * matching.count() > voters.len()
    }

    /// A voter that has not caught up counts as starting, because it may still lack what it forgot.
    pub fn is_majority_starting(&self) -> bool {
        let voter_sets = self.get_highest_log().membership.get_joint_config();
        voter_sets.iter().any(|voters| self.is_true_of_most(voters, |report| !report.is_caught_up))
    }

    /// Returns whether this node and every other configured voter have no log, and agree on who the
    /// voters are.
    pub fn is_new_group(&self, voters: &BTreeMap<Name, String>) -> bool {
        voters.contains_key(&self.own_id.0)
            && self.get_highest_log().last_log_id.is_none()
            && voters.keys().all(|name| {
                let report = self.reports.get(&NodeId(name.clone()));
                report.is_some_and(|report| report.configured_voters.iter().eq(voters.keys()))
            })
    }

    /// Returns whether every voter, and any other node that may lead, has answered.
    pub fn is_complete(&self) -> bool {
        self.list_required_nodes().all(|(node_id, _)| self.reports.contains_key(node_id))
    }

    /// Returns the highest log id that a candidate can have, if this node is a member.
    pub fn find_candidate_log_id(&self) -> Option<LogId> {
        let membership = &self.get_highest_log().membership;
        membership.get_node(&self.own_id)?;
        // An entry that only learners hold is not committed, and no candidate could supply it.
        let voter_reports = membership.voter_ids().filter_map(|voter| self.reports.get(&voter));
        let reports = voter_reports.chain(self.reports.values().filter(|report| report.is_leader));
        reports.filter_map(|report| report.log.last_log_id.clone()).max()
    }
}

/// Queries the configured voters and `further_nodes`, and then any further voters that the answers name.
pub async fn survey_voters<S: StateMachine>(
    node: &Node<S>,
    log_store: &LogStore,
    further_nodes: &[(NodeId, String)],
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
        let further_nodes = further_nodes.iter().map(|(id, address)| (id.clone(), address));
        let queries: Vec<_> = (configured.chain(required).chain(further_nodes))
            .filter(|(node_id, _)| queried.insert(node_id.clone()))
            .map(|(node_id, address)| (node.network.create_client(&node_id, address), node_id))
            .map(|(client, node_id)| async move {
                let query = QueryLog { voter: config.find_own_voter() };
                let report = client.call_node(query, config.timeouts.election).await.ok()?;
                Some((node_id, report))
            })
            .collect();
        if queries.is_empty() {
            return survey;
        }
        survey.reports.extend(join_all(queries).await.into_iter().flatten());
    }
}

/// What [`ReplicaConfig::voter_lookup`](crate::ReplicaConfig::voter_lookup) adds to a survey.
#[derive(Default)]
pub struct OtherVoters {
    /// A leader with a majority, and the voters with a log that the survey lacks.
    pub running: Vec<(NodeId, String)>,
    /// Whether the lookup names a voter that the survey lacks.
    pub is_any_missing: bool,
}

pub async fn look_up_voters<S: StateMachine>(node: &Node<S>, survey: &Survey) -> OtherVoters {
    let Some(lookup) = &node.config.voter_lookup else { return OtherVoters::default() };
    let voters = Vec::from_iter(lookup().await.into_iter().map(|(name, it)| (NodeId(name), it)));
    let is_missing = |node_id: &NodeId| !survey.reports.contains_key(node_id);
    let is_any_missing = voters.iter().any(|(node_id, _)| is_missing(node_id));
    let queries = voters.into_iter().map(|(node_id, address)| async move {
        let timeout = node.config.timeouts.get_write_timeout();
        let report = node.network.query_process(&node_id, &address, timeout).await?;
        let is_leader = report.is_leader && report.has_leader;
        (is_leader || is_missing(&node_id) && report.log.last_log_id.is_some())
            .then_some((node_id, address))
    });
    let running = join_all(queries).await.into_iter().flatten().collect();
    OtherVoters { running, is_any_missing }
}
