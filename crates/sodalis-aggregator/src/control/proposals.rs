//! Serves the group's pool of proposals, and completes it with the other groups' signatures.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use sodalis_net::{CallError, Caller};
use sodalis_protocol::config::{
    ListProposals, Proposal, SubmitProposal, merge_proposal, select_signed_proposal,
    select_valid_proposals,
};
use sodalis_protocol::epoch::Record;
use sodalis_protocol::{Consortium, Digest, GroupId, PerGroup};
use tokio::time::sleep;

use crate::context::NodeContext;

const POLL_INTERVAL: Duration = Duration::from_secs(2);
const POLL_TIMEOUT: Duration = Duration::from_secs(5);

pub async fn submit_proposal(
    context: Arc<NodeContext>,
    _: Caller,
    SubmitProposal(proposal): SubmitProposal,
) -> Result<(), CallError> {
    let (history, proposal) = (context.get_consortium(), Arc::new(proposal));
    let parent_version = proposal.configuration.version.saturating_sub(1);
    let submitted = proposal.clone();
    // A recorded rival makes the proposal obsolete, but not invalid.
    let verify_proposal = move || match history.find_version(parent_version) {
        Some(parent) => {
            submitted.verify_incomplete(parent).map_err(CallError::from_invalid_request)
        }
        None => Err(CallError::Unavailable(format!("this node lacks version {parent_version}"))),
    };
    context.host.run_blocking(verify_proposal).await?;
    context.commit_record(Record::AddProposal(proposal)).await.map(drop)
}

pub async fn list_proposals(
    context: Arc<NodeContext>,
    _: Caller,
    ListProposals { known_hash }: ListProposals,
) -> Result<Option<Vec<Arc<Proposal>>>, CallError> {
    let state = context.get_current_state()?;
    let pending = state.get_proposals().list_pending(context.get_consortium().get_latest());
    Ok((known_hash != Some(ListProposals::hash_response(pending))).then(|| pending.to_vec()))
}

/// The valid part of another group's pool.
#[derive(Default)]
struct ForeignPool {
    response_hash: Option<Digest>,
    proposals: Vec<Arc<Proposal>>,
}

/// Runs on the leader. Adds to the pool the best proposal that all pools together have fully signed.
pub async fn collect_signatures(context: &NodeContext) {
    let (mut parent_version, mut pools) = (0, PerGroup::<ForeignPool>::default());
    for poll_index in 0.. {
        sleep(POLL_INTERVAL).await;
        let history = context.get_consortium();
        let parent = history.get_latest();
        if parent_version != parent.version {
            (parent_version, pools) = (parent.version, PerGroup::default());
        }
        let groups = parent.get_groups().without(context.group);
        let polls = groups.into_iter().map(|group| {
            fetch_changed_pool(
                context,
                history.clone(),
                group,
                poll_index,
                pools[group].response_hash,
            )
        });
        for (group, pool) in groups.into_iter().zip(join_all(polls).await) {
            if let Some(pool) = pool {
                pools[group] = pool;
            }
        }
        let own_pool = context.replica.get_state().get_proposals().clone();
        let own_proposals = own_pool.list_pending(parent);
        let mut merged = own_proposals.to_vec();
        for proposal in pools.iter_values().flat_map(|pool| &pool.proposals) {
            merge_proposal(&mut merged, proposal.clone());
        }
        let [own, best] = [own_proposals, &merged].map(|it| select_signed_proposal(it, parent));
        if let Some(best) = best
            && own.is_none_or(|own| own.configuration != best.configuration)
            && let Err(error) = context.commit_record(Record::AddProposal(best.clone())).await
        {
            tracing::warn!("cannot store a signed proposal: {error}");
        }
    }
}

/// Asks one node of `group`, and another for each `poll_index`.
async fn fetch_changed_pool(
    context: &NodeContext,
    history: Arc<Consortium>,
    group: GroupId,
    poll_index: usize,
    known_hash: Option<Digest>,
) -> Option<ForeignPool> {
    let peers = context.list_live_peers(group);
    let peer = &peers[poll_index.checked_rem(peers.len())?];
    let request = ListProposals { known_hash };
    let response = context.client.call_rpc(peer, &request, POLL_TIMEOUT).await.ok()??;
    let verify_response = move || ForeignPool {
        response_hash: Some(ListProposals::hash_response(&response)),
        proposals: select_valid_proposals(response, history.get_latest()),
    };
    Some(context.host.run_blocking(verify_response).await)
}
