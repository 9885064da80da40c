//! Makes a result body durable in the group.

use std::sync::Arc;

use bytes::Bytes;
use sodalis_ledger::StoreBody;
use sodalis_net::CallError;
use sodalis_net::timeouts::COPY_TIMEOUT;
use sodalis_protocol::Epoch;
use sodalis_protocol::epoch::RosterNode;
use tokio::time::timeout;

use super::broadcast::{broadcast_body, compute_transfer_time};
use crate::context::{NodeContext, create_peer};
use crate::replication::{count_durable_copies, write_copies};

/// Returns once `body` has its durable copies. The other usable nodes then get it in the background,
/// so that they can serve it as soon as the entry is final.
pub async fn store_body(
    context: &Arc<NodeContext>,
    epoch: Epoch,
    body: &Bytes,
) -> Result<(), CallError> {
    let roster = context.get_own_roster();
    let (mut ranking, copy_count) = (Vec::from_iter(&roster.nodes), count_durable_copies(&roster));
    ranking.sort_by_key(|node| {
        (node.name != context.name, !node.is_live(), node.slow_resource.is_some())
    });
    let write_copy = async |node: RosterNode| {
        if node.name == context.name {
            let write = timeout(COPY_TIMEOUT, context.ledger.store_body(epoch, body.clone()));
            let written = write.await.map_err(CallError::from_unavailability)?;
            return written.map(drop).map_err(CallError::from_unavailability);
        }
        let (peer, request) = (create_peer(context.group, node.address), StoreBody { epoch });
        let attachments = vec![body.clone()];
        context.client.call_with_attachments(&peer, &request, attachments, COPY_TIMEOUT).await?;
        Ok(())
    };
    write_copies(ranking.clone(), copy_count, compute_transfer_time(body), &write_copy).await?;
    let others = ranking.into_iter().skip(copy_count).filter(|node| node.is_usable());
    let addresses = others.rev().map(|node| node.address.clone()).collect();
    tokio::spawn(broadcast_body(context.clone(), epoch, body.clone(), addresses));
    Ok(())
}
