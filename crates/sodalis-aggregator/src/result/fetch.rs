//! Obtains a result body that other groups have computed, so that this group can endorse it or
//! prepare it without an evaluation of its own.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use sodalis_ledger::{BodyId, verify_body};
use sodalis_net::timeouts::{MAX_RETRY_DELAY, MIN_RETRY_DELAY, RECENT_BODY_TIMEOUT};
use sodalis_net::{CallError, Caller, Peer};
use sodalis_protocol::GroupSet;
use sodalis_protocol::epoch::{MissingBodies, Record};
use sodalis_protocol::rpc::{Access, Lane, Rpc};
use tokio_util::task::AbortOnDropHandle;

use super::storage::store_body;
use crate::context::NodeContext;

/// Returns a body as the only attachment, although its epoch is not final. Members cannot call it,
/// because the epoch may still fail.
#[derive(Serialize, Deserialize)]
pub struct GetEndorsedBody(BodyId);

impl Rpc for GetEndorsedBody {
    const METHOD: &'static str = "group.get_voted_body.v1";
    const ACCESS: Access = Access::Groups;
    const LANE: Lane = Lane::Bulk;
    type Response = ();
}

pub async fn serve_endorsed_body(
    context: Arc<NodeContext>,
    _: Caller,
    GetEndorsedBody(id): GetEndorsedBody,
    _: Vec<Bytes>,
) -> Result<((), Vec<Bytes>), CallError> {
    let body = context.ledger.read_body(id).await.ok_or_else(|| {
        CallError::Unavailable(format!("this node lacks that result body of epoch {}", id.epoch))
    })?;
    Ok(((), vec![body]))
}

/// A leader's running fetches. Dropping it stops them.
#[derive(Default)]
pub struct BodyFetches(BTreeMap<BodyId, (GroupSet, AbortOnDropHandle<()>)>);

impl BodyFetches {
    /// Keeps exactly the fetches of `missing_bodies` running. One starts again only if a further group
    /// claims to have the body, so a faulty group cannot interrupt it repeatedly.
    pub fn update_tasks(&mut self, context: &Arc<NodeContext>, missing_bodies: &MissingBodies) {
        self.0.retain(|id, _| missing_bodies.contains_key(&(id.epoch, id.hash)));
        for (&(epoch, hash), &holders) in missing_bodies {
            let id = BodyId { epoch, hash };
            let known = self.0.get(&id).map(|(known, _)| *known);
            let holders = GroupSet::from_iter(known.into_iter().flatten().chain(holders));
            if known != Some(holders) {
                let task = tokio::spawn(obtain_body(context.clone(), id, holders));
                self.0.insert(id, (holders, AbortOnDropHandle::new(task)));
            }
        }
    }
}

/// Returns once the body is durable in the group, and the log says so.
async fn obtain_body(context: Arc<NodeContext>, id: BodyId, holders: GroupSet) {
    let attempt = async || {
        let body = match context.ledger.read_body(id).await {
            Some(body) => body,
            None => download_body(&context, id, holders).await?,
        };
        store_body(&context, id.epoch, &body).await?;
        context.commit_record(Record::StoreBody { epoch: id.epoch, body_hash: id.hash }).await
    };
    let mut backoff = context.client.create_backoff(MIN_RETRY_DELAY, MAX_RETRY_DELAY);
    while let Err(error) = attempt().await {
        tracing::debug!(epoch = %id.epoch, %error, "cannot obtain another group's result body");
        backoff.wait_before_retry().await;
    }
}

async fn download_body(
    context: &NodeContext,
    id: BodyId,
    holders: GroupSet,
) -> Result<Bytes, CallError> {
    let (client, request) = (&context.client, &GetEndorsedBody(id));
    let peers = Vec::from_iter(holders.into_iter().flat_map(|it| context.list_live_peers(it)));
    let request_body = async |peer: Peer, timeout| {
        let mut response = client.call_with_attachments(&peer, request, vec![], timeout).await?;
        let body = response.1.pop().unwrap_or_default();
        verify_body(client, &peer.party, id, body).await.map_err(CallError::from_unavailability)
    };
    client
        .try_candidates(&peers, GetEndorsedBody::METHOD, 0, RECENT_BODY_TIMEOUT, &request_body)
        .await
}
