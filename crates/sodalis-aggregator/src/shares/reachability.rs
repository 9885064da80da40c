//! Chooses a node to which this node's link works, before a large transfer.

use std::time::Duration;

use futures::future::select_ok;
use sodalis_net::{CallError, Peer};
use sodalis_protocol::GroupId;
use sodalis_protocol::epoch::RosterNode;
use sodalis_protocol::member_api::GetGroupStatus;
use tokio::time::sleep;

use crate::context::{NodeContext, create_peer};

const MAX_CANDIDATE_COUNT: usize = 4;
/// The head start of each candidate over the next.
const STAGGER_DELAY: Duration = Duration::from_millis(200);
const PROBE_TIMEOUT: Duration = Duration::from_secs(1);

/// Returns the first of `ranking`, which are nodes of `group`, that answers a probe.
pub async fn find_reachable_node(
    context: &NodeContext,
    group: GroupId,
    ranking: Vec<&RosterNode>,
) -> Result<Peer, CallError> {
    let peers = ranking.into_iter().take(MAX_CANDIDATE_COUNT);
    let peers: Vec<_> = peers.map(|node| create_peer(group, &node.address)).collect();
    if peers.is_empty() {
        return Err(CallError::Unavailable(format!("group {group} has no known node")));
    }
    let probes = peers.into_iter().zip(0..).map(|(peer, index)| {
        Box::pin(async move {
            sleep(STAGGER_DELAY * index).await;
            context.client.call_rpc(&peer, &GetGroupStatus, PROBE_TIMEOUT).await.map(|_| peer)
        })
    });
    Ok(select_ok(probes).await?.0)
}
