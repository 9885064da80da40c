//! Suspends one of two Raft groups that run for one party, as after former voters have started in a partition.
//!
//! Only the operator knows which is the right one: the longer log can also be that of machines which a restore
//! has replaced. So the group with the shorter log keeps that log, and resumes once the other has ended.

use std::collections::BTreeSet;

use futures::future::join_all;
use sodalis_base::Name;
use tokio::time::sleep;

use crate::StateMachine;
use crate::messages::{LogReport, YieldToRivalGroup};
use crate::node::Node;
use crate::storage::LogSummary;
use crate::types::NodeId;

fn list_nodes(log: &LogSummary) -> BTreeSet<(Name, String)> {
    log.membership.nodes().map(|(node_id, address)| (node_id.0.clone(), address.clone())).collect()
}

fn list_voters(log: &LogSummary) -> BTreeSet<(Name, String)> {
    let mut nodes = list_nodes(log);
    nodes.retain(|(name, _)| log.membership.voter_ids().any(|voter| voter.0 == *name));
    nodes
}

fn get_length(log: &LogSummary) -> u64 {
    log.last_log_id.as_ref().map_or(0, |log_id| log_id.index + 1)
}

fn find_own_log<S: StateMachine>(node: &Node<S>) -> Option<LogSummary> {
    let log = node.log_store.lock().as_ref()?.summarize_log();
    node.status.borrow().is_caught_up.then_some(log)
}

async fn query_nodes<S: StateMachine>(
    node: &Node<S>,
    nodes: &BTreeSet<(Name, String)>,
) -> Vec<LogReport> {
    let timeout = node.config.timeouts.get_write_timeout();
    let queries = nodes.iter().map(async |(name, address)| {
        node.network.query_process(&NodeId(name.clone()), address, timeout).await
    });
    join_all(queries).await.into_iter().flatten().collect()
}

/// Returns the log of a leader among `candidates` that has a majority and none of this group's voters,
/// and then this node's log, which is read later so that a delay cannot make it seem shorter.
async fn find_rival_and_own_log<S: StateMachine>(
    node: &Node<S>,
    candidates: BTreeSet<(Name, String)>,
) -> Option<(LogSummary, LogSummary)> {
    let own_voters = list_voters(&find_own_log(node)?);
    let mut reports = query_nodes(node, &(&candidates - &own_voters)).await.into_iter();
    let own_log = find_own_log(node)?;
    let is_rival = |report: &LogReport| {
        report.is_leader
            && report.has_leader
            && list_voters(&report.log).is_disjoint(&list_voters(&own_log))
    };
    Some((reports.find(is_rival)?.log, own_log))
}

/// If one of `candidates` leads a second group, asks every node of the shorter log to yield.
pub async fn suspend_shorter_group<S: StateMachine>(
    node: &Node<S>,
    candidates: BTreeSet<(Name, String)>,
) {
    let Some((rival_log, own_log)) = find_rival_and_own_log(node, candidates).await else { return };
    tracing::error!(rival_voters = ?list_voters(&rival_log), "a second Raft group runs for this party");
    let mut logs = [rival_log, own_log];
    logs.sort_by_key(get_length);
    send_yield_requests(node, &logs[0], list_voters(&logs[1])).await;
}

/// Asks the nodes of `log` to yield to `voters`.
async fn send_yield_requests<S: StateMachine>(
    node: &Node<S>,
    log: &LogSummary,
    voters: BTreeSet<(Name, String)>,
) {
    let request = YieldToRivalGroup { voters };
    let calls = log.membership.nodes().map(|(node_id, address)| {
        let timeout = node.config.timeouts.get_write_timeout() * 2;
        node.network.call_process(node_id, address, request.clone(), timeout)
    });
    join_all(calls).await;
}

/// Stops the replica if the caller's claim of a second group with a longer log is true.
pub async fn yield_to_rival_group<S: StateMachine>(node: &Node<S>, request: YieldToRivalGroup) {
    if let Some((rival_log, own_log)) = find_rival_and_own_log(node, request.voters).await
        && get_length(&rival_log) > get_length(&own_log)
    {
        node.rival_voters.send_replace(list_voters(&rival_log));
    }
}

/// Returns the voters of the group to which this node has yielded, if any, once none has had its log in two polls. If
/// this node resumed beside a minority, the others would join it when they return.
pub async fn wait_for_end_of_rival_group<S: StateMachine>(
    node: &Node<S>,
    own_log: &LogSummary,
) -> BTreeSet<NodeId> {
    let (voters, mut silent_poll_count) = (node.rival_voters.send_replace(BTreeSet::new()), 0);
    let has_rival_log = |report: &LogReport| !list_voters(&report.log).is_disjoint(&voters);
    while !voters.is_empty() && silent_poll_count < 2 {
        sleep(node.config.timeouts.proposal).await;
        silent_poll_count += 1;
        if query_nodes(node, &voters).await.iter().any(has_rival_log) {
            silent_poll_count = 0;
            tracing::error!(
                ?voters,
                "a second Raft group runs for this party; stop one of the two"
            );
            // A node that has missed the request gets no other once its group has no leader.
            send_yield_requests(node, own_log, voters.clone()).await;
        }
    }
    voters.into_iter().map(|(name, _)| NodeId(name)).collect()
}
