//! The serving side of the procedures.

use std::sync::Arc;

use openraft::async_runtime::watch::WatchReceiver;
use openraft::raft::{
    AppendEntriesRequest, SnapshotResponse, StreamAppendResult, TransferLeaderRequest,
    TransferLeaderResponse, VoteResponse,
};
use sodalis_base::rpc::Rpc;
use sodalis_net::{CallError, Router};

use crate::StateMachine;
use crate::leader::execute_command;
use crate::messages::{Addressed, InstallSnapshot, LogReport, QueryLog, RequestVote};
use crate::node::Node;
use crate::rival_group::yield_to_rival_group;
use crate::storage::LogStore;
use crate::types::{LogId, RaftTypes, Vote};

pub fn add_routes<S: StateMachine>(router: &mut Router, node: &Arc<Node<S>>) {
    add_route(router, node, append_entries);
    add_route(router, node, request_vote);
    add_route(router, node, install_snapshot);
    add_route(router, node, transfer_leader);
    add_route(router, node, query_log);
    add_route(router, node, |node, request| async move {
        yield_to_rival_group(&node, request).await;
        Ok(())
    });
    add_route(router, node, |node, command| async move { execute_command(&node, command).await });
}

fn add_route<S, R, F>(router: &mut Router, node: &Arc<Node<S>>, handler: fn(Arc<Node<S>>, R) -> F)
where
    S: StateMachine,
    R: Send + 'static,
    Addressed<R>: Rpc,
    F: Future<Output = Result<<Addressed<R> as Rpc>::Response, CallError>> + Send + 'static,
{
    router.add_route(node, move |node, _, Addressed { recipient, request }| async move {
        if recipient.0 != node.config.name {
            let name = &node.config.name;
            return Err(CallError::Unavailable(format!("this node is {name}, not {recipient}")));
        }
        handler(node, request).await
    });
}

/// Makes the node discard its log if `log_ids`, from the leader with `vote`, contradict the entries that
/// it knows to be committed. Raft itself never replaces those. A deposed leader's entries prove nothing.
fn check_committed_entries<'a, S: StateMachine>(
    node: &Node<S>,
    vote: &Vote,
    log_ids: impl IntoIterator<Item = &'a LogId>,
) -> Result<(), CallError> {
    let instance = node.get_instance()?;
    let committed_id = instance.raft.metrics().borrow_watched().local_committed.clone();
    let known_ids = [node.applied.get_last_log_id(), committed_id];
    // Entries of a successor of that leader can be applied before the successor's vote is on disk.
    let is_contradiction = |log_id: &LogId| {
        known_ids.iter().flatten().any(|known| {
            vote.leader_id >= known.leader_id && log_id.cmp(known) != log_id.index.cmp(&known.index)
        })
    };
    if log_ids.into_iter().any(is_contradiction) && vote.leader_id >= instance.get_vote().leader_id
    {
        node.is_log_obsolete.send_replace(true);
        return Err(CallError::from_unavailability("this node is discarding its log"));
    }
    Ok(())
}

async fn append_entries<S: StateMachine>(
    node: Arc<Node<S>>,
    mut request: AppendEntriesRequest<RaftTypes>,
) -> Result<StreamAppendResult<RaftTypes>, CallError> {
    let log_ids = || request.prev_log_id.iter().chain(request.entries.iter().map(|it| &it.log_id));
    check_committed_entries(&node, &request.vote, log_ids())?;
    // Raft would remember the commit of an entry that this node lacks. If the group then lost that
    // entry, it would try to apply it all the same.
    let sent_id = log_ids().last().cloned();
    let stored_id = node.log_store.lock().as_ref().and_then(LogStore::get_last_log_id);
    if request.leader_commit > sent_id && request.leader_commit > stored_id {
        request.leader_commit = sent_id;
    }
    let result = node.get_instance()?.raft.append_entries(request).await;
    Ok(result.map_err(CallError::from_unavailability)?.map_err(Into::into))
}

async fn request_vote<S: StateMachine>(
    node: Arc<Node<S>>,
    RequestVote { request, is_pre_vote }: RequestVote,
) -> Result<VoteResponse<RaftTypes>, CallError> {
    let instance = node.get_instance()?;
    instance.check_candidate_log(request.last_log_id.as_ref())?;
    let response = match is_pre_vote {
        true => instance.raft.pre_vote(request).await,
        false => instance.raft.vote(request).await,
    };
    response.map_err(CallError::from_unavailability)
}

async fn install_snapshot<S: StateMachine>(
    node: Arc<Node<S>>,
    InstallSnapshot { vote, snapshot }: InstallSnapshot,
) -> Result<SnapshotResponse<RaftTypes>, CallError> {
    check_committed_entries(&node, &vote, &snapshot.meta.last_log_id)?;
    let instance = node.get_instance()?;
    instance
        .raft
        .install_full_snapshot(vote, snapshot.into())
        .await
        .map_err(CallError::from_unavailability)
}

async fn transfer_leader<S: StateMachine>(
    node: Arc<Node<S>>,
    request: TransferLeaderRequest<RaftTypes>,
) -> Result<TransferLeaderResponse<RaftTypes>, CallError> {
    let instance = node.get_instance()?;
    let (follower, handover) = (instance.clone(), request.clone());
    tokio::spawn(async move { follower.follow_handover(&node, handover).await });
    // The target of a transfer votes for itself, with at least this log.
    instance.check_candidate_log(request.last_log_id())?;
    instance.raft.handle_transfer_leader(request).await.map_err(CallError::from_unavailability)
}

async fn query_log<S: StateMachine>(
    node: Arc<Node<S>>,
    QueryLog { voter }: QueryLog,
) -> Result<LogReport, CallError> {
    if let Some((node_id, address)) = voter
        && let Some(configured_address) = node.config.voters.get(&node_id.0)
    {
        let announced_address = node.network.announced_addresses.lock().get(&node_id).cloned();
        let known_address = announced_address.as_ref().unwrap_or(configured_address);
        if *known_address == address || !node.network.is_name_in_use(&node_id, known_address).await
        {
            node.network.announced_addresses.lock().insert(node_id, address);
        }
    }
    let log_store = node.log_store.lock().clone();
    let log_store =
        log_store.ok_or_else(|| CallError::from_unavailability("the log is not open"))?;
    Ok(node.create_log_report(&log_store))
}
