//! The procedures with which peers read a ledger, and their handlers.

use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use sodalis_net::timeouts::{BODY_WAIT_DURATION, MAX_ENTRY_POLL_DURATION};
use sodalis_net::{CallError, Caller, Client, Peer, Router};
use sodalis_protocol::config::MAX_PROPOSAL_BYTES;
use sodalis_protocol::ledger::Entry;
use sodalis_protocol::rpc::{Access, Lane, Rpc};
use sodalis_protocol::{Epoch, Party};
use tokio::time::timeout;

use crate::bodies::BodyIndex;
use crate::compression::read_content_length;
use crate::{BodyId, Ledger};

pub(crate) const MAX_ENTRY_COUNT: usize = 256;
/// A gateway polls every group, so it downloads attached bodies up to four times. Above
/// this size of their content, one download is faster.
pub(crate) const MAX_ATTACHED_BYTES: usize = 512 << 10;
/// The same limit for all members together, whose polls a group answers at once.
const MAX_TOTAL_ATTACHED_BYTES: usize = 16 << 20;

/// Returns up to 256 entries from `first_epoch` on.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetEntries {
    pub first_epoch: Epoch,
    /// How long to wait for the first entry. A member that waits also gets small bodies: the
    /// attachments are those that the response marks [`BodyOffer::Attached`], in order.
    ///
    /// A member that waits thereby claims that its gateway's ledger ends before `first_epoch`, on
    /// which a checkpoint relies. So the member's other processes must pass 0.
    pub wait_millis: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct EntryBatch {
    /// Starts after `first_epoch` if the server does not retain that epoch.
    pub entries: Vec<(Entry, BodyOffer)>,
    /// The server's first epoch without an entry.
    pub next_epoch: Epoch,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum BodyOffer {
    /// The entry has no body, or the body is not in the server's cache.
    None,
    Attached,
    /// The server has the body, of this many bytes, ready for [`GetBody`].
    Available(u64),
}

impl Rpc for GetEntries {
    const METHOD: &'static str = "ledger.get_entries.v1";
    const ACCESS: Access = Access::Consortium;
    const LANE: Lane = Lane::LongPoll;
    /// A full batch, whose last entry records a version.
    const MAX_FOREIGN_RESPONSE_BYTES: usize = MAX_PROPOSAL_BYTES + (2 << 20);
    const MAX_FOREIGN_ATTACHMENT_BYTES: usize = MAX_ATTACHED_BYTES;
    type Response = EntryBatch;
}

/// Returns a body as the only attachment. A caller gets it only once the server has the
/// valid entry that names it, so the result of an epoch that fails is never shown.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetBody(pub BodyId);

impl Rpc for GetBody {
    const METHOD: &'static str = "ledger.get_body.v1";
    const ACCESS: Access = Access::Consortium;
    const LANE: Lane = Lane::Bulk;
    type Response = ();
}

/// [`GetBody`] for an epoch that is not final yet, which saves the round trip after its entry. The
/// response has no attachment if the epoch has no body, or one that [`GetEntries`] attaches.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PollBody {
    pub epoch: Epoch,
}

impl Rpc for PollBody {
    const METHOD: &'static str = "ledger.poll_body.v1";
    const ACCESS: Access = Access::Members;
    const LANE: Lane = Lane::LongPoll;
    type Response = ();
}

/// Returns the first entry and the first body from `first_epoch` on that the server can serve.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct GetInventory {
    pub first_epoch: Epoch,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Inventory {
    pub first_entry_epoch: Option<Epoch>,
    pub first_body_epoch: Option<Epoch>,
    /// The server's first epoch after its last entry.
    pub next_epoch: Epoch,
    /// No entry before `next_epoch` records a later configuration version.
    pub version: u32,
}

impl Rpc for GetInventory {
    const METHOD: &'static str = "ledger.get_inventory.v1";
    const ACCESS: Access = Access::Consortium;
    type Response = Inventory;
}

/// Durably stores the only attachment as a body of `epoch`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct StoreBody {
    pub epoch: Epoch,
}

impl Rpc for StoreBody {
    const METHOD: &'static str = "ledger.store_body.v1";
    const ACCESS: Access = Access::OwnParty;
    const LANE: Lane = Lane::Bulk;
    type Response = BodyId;
}

/// Returns up to 256 of `peer`'s entries from `first_epoch` on, unverified and without waiting.
pub async fn fetch_entries(
    client: &Client,
    peer: &Peer,
    first_epoch: Epoch,
    timeout: Duration,
) -> Result<Vec<Entry>, CallError> {
    let batch = client.call_rpc(peer, &GetEntries { first_epoch, wait_millis: 0 }, timeout).await?;
    Ok(batch.entries.into_iter().take(MAX_ENTRY_COUNT).map(|(entry, _)| entry).collect())
}

type Reply<T> = Result<(T, Vec<Bytes>), CallError>;

impl Ledger {
    /// Serves [`GetEntries`], [`GetBody`], [`PollBody`], [`StoreBody`], `GetInventory`,
    /// `GetOmissions`, `ListGateways` and `RestoreResults`. For its peers' sake, the ledger then
    /// never deletes the entry of a checkpoint.
    pub fn add_routes(&self, router: &mut Router) {
        self.storage.retention_policy.lock().keeps_checkpoints = true;
        router.add_route_with_attachments(self, |ledger, caller, request, bodies| {
            ledger.receive_results(caller.party, request, bodies)
        });
        router.add_route(self, |ledger, caller, request| {
            ledger.list_final_omissions(caller.party, request)
        });
        router.add_route(self, |ledger, _, request| serve_inventory(ledger, request));
        router.add_route_with_attachments(self, |ledger, caller, request, _| {
            serve_entries(ledger, caller, request)
        });
        router
            .add_route_with_attachments(self, |ledger, _, request, _| serve_body(ledger, request));
        router.add_route_with_attachments(self, |ledger, _, request, _| {
            serve_body_poll(ledger, request)
        });
        router.add_route_with_attachments(self, |ledger, _, request, attachments| {
            store_attached_body(ledger, request, attachments)
        });
    }
}

fn compute_attachment_limit(ledger: &Ledger) -> usize {
    let member_count = ledger.storage.consortium.borrow().get_latest().members.len();
    MAX_ATTACHED_BYTES.min(MAX_TOTAL_ATTACHED_BYTES / member_count.max(1))
}

/// An invalid body exceeds every limit.
pub(crate) fn count_content_bytes(body: &Bytes) -> usize {
    read_content_length(body).unwrap_or(usize::MAX)
}

async fn serve_entries(ledger: Ledger, caller: Caller, request: GetEntries) -> Reply<EntryBatch> {
    // A caller with an empty ledger would take the results that the other groups have given up.
    if let Some(contradiction) = ledger.get_contradiction() {
        return Err(CallError::Unavailable(contradiction));
    }
    let duration = Duration::from_millis(request.wait_millis).min(MAX_ENTRY_POLL_DURATION);
    // A node normally has the body from its own group.
    let is_gateway_poll = matches!(caller.party, Party::Member(_)) && !duration.is_zero();
    if let (Party::Member(member), true) = (caller.party, is_gateway_poll) {
        ledger.record_gateway_poll(member, request.first_epoch, duration);
    }
    let mut remaining_bytes = if is_gateway_poll { compute_attachment_limit(&ledger) } else { 0 };
    let entries = match timeout(duration, ledger.wait_for_epoch(request.first_epoch)).await {
        Ok(()) => ledger.read_entries(request.first_epoch, MAX_ENTRY_COUNT).await,
        Err(_) => Ok(Vec::new()),
    };
    let mut attachments = Vec::new();
    let entries = entries.map_err(CallError::from_unavailability)?.into_iter().map(|entry| {
        let offer = match BodyId::from_entry(&entry).and_then(|id| ledger.get_cached_body(id)) {
            Some(body) if count_content_bytes(&body) <= remaining_bytes => {
                remaining_bytes -= count_content_bytes(&body);
                attachments.push(body);
                BodyOffer::Attached
            }
            Some(body) => BodyOffer::Available(body.len() as u64),
            None => BodyOffer::None,
        };
        (entry, offer)
    });
    let batch = EntryBatch { entries: entries.collect(), next_epoch: ledger.get_head().next_epoch };
    Ok((batch, attachments))
}

async fn serve_inventory(
    ledger: Ledger,
    GetInventory { first_epoch }: GetInventory,
) -> Result<Inventory, CallError> {
    // Read first, so that an entry that arrives meanwhile is not reported as absent.
    let next_epoch = ledger.get_head().next_epoch;
    let entries = ledger.read_entries(first_epoch, 1).await;
    let first_entry_epoch =
        entries.map_err(CallError::from_unavailability)?.first().map(|entry| entry.epoch);
    let first_body_epoch = ledger.storage.bodies.index.borrow().find_available(first_epoch);
    let version = ledger.storage.consortium.borrow().get_latest().version;
    Ok(Inventory { first_entry_epoch, first_body_epoch, next_epoch, version })
}

async fn serve_body(ledger: Ledger, GetBody(id): GetBody) -> Reply<()> {
    let find_body = async {
        let mut index = ledger.storage.bodies.index.subscribe();
        // The delay must not reveal whether a body of a failed epoch is stored.
        let is_settled =
            |index: &BodyIndex| id.epoch < index.next_epoch && !index.missing.contains(&id);
        let settled = index.wait_for(is_settled).await;
        settled.is_ok_and(|index| index.is_referenced(id) && index.is_available(id))
    };
    if let Ok(true) = timeout(BODY_WAIT_DURATION, find_body).await
        && let Some(body) = ledger.read_body(id).await
    {
        return Ok(((), vec![body]));
    }
    Err(CallError::Unavailable(format!("no body {} for epoch {}", id.hash, id.epoch)))
}

async fn serve_body_poll(ledger: Ledger, PollBody { epoch }: PollBody) -> Reply<()> {
    let _ = timeout(MAX_ENTRY_POLL_DURATION, ledger.wait_for_epoch(epoch)).await;
    let Some(id) = ledger.storage.bodies.index.borrow().find_reference(epoch) else {
        return Ok(((), Vec::new()));
    };
    let attachment_limit = compute_attachment_limit(&ledger);
    let ((), mut attachments) = serve_body(ledger, GetBody(id)).await?;
    attachments.retain(|body| count_content_bytes(body) > attachment_limit);
    Ok(((), attachments))
}

async fn store_attached_body(
    ledger: Ledger,
    request: StoreBody,
    attachments: Vec<Bytes>,
) -> Reply<BodyId> {
    let [body] = <[Bytes; 1]>::try_from(attachments).map_err(|attachments| {
        CallError::Invalid(format!("expected 1 attachment, received {}", attachments.len()))
    })?;
    let id =
        ledger.store_body(request.epoch, body).await.map_err(CallError::from_unavailability)?;
    Ok((id, Vec::new()))
}
