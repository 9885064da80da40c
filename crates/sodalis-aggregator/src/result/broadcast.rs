//! Spreads a result body through a group, so that any node can serve it once its entry is final.
//!
//! The nodes that have the body double with each transfer. A node that the broadcast misses
//! downloads the body after it has the entry.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use sodalis_net::timeouts::{COPY_TIMEOUT, MIN_BODY_TRANSFER_TIME};
use sodalis_net::{CallError, Caller};
use sodalis_protocol::Epoch;
use sodalis_protocol::rpc::{Access, Lane, Rpc};
use tokio::time::timeout;

use crate::context::{NodeContext, create_peer};

/// A transfer that is slower than this is hedged, or overlapped with the next one.
const MIN_BYTES_PER_SECOND: f64 = 40e6;

/// Hands a node the body that is the only attachment. The response does not wait for the disk.
#[derive(Serialize, Deserialize)]
pub struct BroadcastBody {
    epoch: Epoch,
    /// The nodes to which the called node passes the body.
    addresses: Vec<String>,
}

impl Rpc for BroadcastBody {
    const METHOD: &'static str = "group.broadcast_body.v1";
    const ACCESS: Access = Access::OwnParty;
    const LANE: Lane = Lane::Bulk;
    type Response = ();
}

/// Returns the time within which a healthy node receives `body`.
pub fn compute_transfer_time(body: &Bytes) -> Duration {
    MIN_BODY_TRANSFER_TIME + Duration::from_secs_f64(body.len() as f64 / MIN_BYTES_PER_SECOND)
}

/// Sends `body` to the nodes at `addresses`, by leaving half of the remaining ones to each callee.
pub async fn broadcast_body(
    context: Arc<NodeContext>,
    epoch: Epoch,
    body: Bytes,
    mut addresses: Vec<String>,
) {
    let delay = compute_transfer_time(&body);
    while let Some(address) = addresses.pop() {
        let delegated = addresses.split_off(addresses.len().div_ceil(2));
        let request = BroadcastBody { epoch, addresses: delegated.clone() };
        let (client, attachments) = (context.client.clone(), vec![body.clone()]);
        let peer = create_peer(context.group, address);
        let call = tokio::spawn(async move {
            client.call_with_attachments(&peer, &request, attachments, COPY_TIMEOUT).await
        });
        if let Ok(Ok(Err(_))) = timeout(delay, call).await {
            addresses.extend(delegated);
        }
    }
}

pub async fn receive_body(
    context: Arc<NodeContext>,
    _: Caller,
    BroadcastBody { epoch, addresses }: BroadcastBody,
    mut attachments: Vec<Bytes>,
) -> Result<((), Vec<Bytes>), CallError> {
    let body =
        attachments.pop().ok_or_else(|| CallError::from_invalid_request("no body is attached"))?;
    tokio::spawn(broadcast_body(context.clone(), epoch, body.clone(), addresses));
    tokio::spawn(async move {
        if let Err(error) = context.ledger.store_body(epoch, body).await {
            tracing::warn!(%epoch, %error, "cannot store a result body");
        }
    });
    Ok(((), Vec::new()))
}
