//! Passes a call between two counterparts through other nodes of their two groups.

use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use sodalis_net::{CallError, Caller, Client};
use sodalis_protocol::rpc::{Access, Lane, Rpc};
use sodalis_protocol::{GroupId, Party, PerGroup};
use tokio::sync::{Semaphore, SemaphorePermit};

use super::Evaluation;
use super::channel::CHANNEL_TIMEOUT;
use super::messages::{DeliverMessage, Hello};
use crate::context::create_peer;

/// For each sender: a quarter of the transport's limit on a party's bytes in flight.
const MAX_RELAYED_BYTES: usize = 256 << 20;
/// Charged for every call, which limits them to a quarter of a party's requests in flight.
const CALL_OVERHEAD_BYTES: usize = 64 << 10;

/// A call to a counterpart. Only a hello has a response.
#[derive(Clone, Serialize, Deserialize)]
pub enum CounterpartCall {
    Hello(Hello),
    Message(DeliverMessage),
}

/// A node on the way to a counterpart, or the counterpart itself.
#[derive(Clone, Serialize, Deserialize)]
pub struct Hop {
    pub group: GroupId,
    pub address: String,
}

#[derive(Serialize, Deserialize)]
pub struct RelayCall {
    sender: GroupId,
    /// The hops after the called node; empty at the counterpart.
    path: Vec<Hop>,
    call: CounterpartCall,
}

impl Rpc for RelayCall {
    const METHOD: &'static str = "evaluation.relay.v1";
    const ACCESS: Access = Access::Groups;
    const LANE: Lane = Lane::Bulk;
    type Response = Option<Hello>;
}

/// Limits the relayed calls in flight on this node, by sender.
///
/// The transport charges a relayed call to the relay's group. Another group could otherwise exhaust
/// the quota that this group's Raft log and share replication use, keep the group from accepting
/// submissions, and so choose the contributors.
pub struct RelayQuota {
    free_bytes: PerGroup<Semaphore>,
}

impl RelayQuota {
    pub fn new() -> Self {
        Self { free_bytes: PerGroup::from_fn(|_| Semaphore::new(MAX_RELAYED_BYTES)) }
    }

    /// Fails at the limit, because a waiting call would still occupy the transport's quota.
    fn reserve_call(
        &self,
        sender: GroupId,
        attachments: &[Bytes],
    ) -> Result<SemaphorePermit<'_>, CallError> {
        let size = attachments.iter().map(Bytes::len).sum::<usize>() + CALL_OVERHEAD_BYTES;
        let permit_count = u32::try_from(size).unwrap_or(u32::MAX);
        self.free_bytes[sender].try_acquire_many(permit_count).map_err(|_| {
            CallError::Unavailable(format!(
                "the relayed calls of group {sender} exceed {MAX_RELAYED_BYTES} bytes in flight"
            ))
        })
    }
}

/// Makes `call` at the last hop of `path`, which must not be empty.
pub async fn call_along_path(
    client: &Client,
    sender: GroupId,
    path: Vec<Hop>,
    call: CounterpartCall,
    attachments: Vec<Bytes>,
) -> Result<Option<Hello>, CallError> {
    let Ok([Hop { group, address }]) = <&[Hop; 1]>::try_from(&path[..]) else {
        return pass_to_next_hop(client, RelayCall { sender, path, call }, attachments).await;
    };
    let peer = create_peer(*group, address);
    match call {
        CounterpartCall::Hello(hello) => {
            client.call_rpc(&peer, &hello, CHANNEL_TIMEOUT).await.map(Some)
        }
        CounterpartCall::Message(message) => {
            client.call_with_attachments(&peer, &message, attachments, CHANNEL_TIMEOUT).await?;
            Ok(None)
        }
    }
}

async fn pass_to_next_hop(
    client: &Client,
    mut request: RelayCall,
    attachments: Vec<Bytes>,
) -> Result<Option<Hello>, CallError> {
    let Hop { group, address } = request.path.remove(0);
    let peer = create_peer(group, address);
    Ok(client.call_with_attachments(&peer, &request, attachments, CHANNEL_TIMEOUT).await?.0)
}

impl Evaluation {
    /// Another group may speak only for itself, and be relayed only to one node of this group.
    pub(super) async fn serve_relay(
        self: Arc<Self>,
        caller: Caller,
        request: RelayCall,
        attachments: Vec<Bytes>,
    ) -> Result<Option<Hello>, CallError> {
        let (own_group, state) = (self.context.group, self.context.replica.get_state());
        let is_own_node = |hop: &Hop| {
            hop.group == own_group
                && state.get_roster(own_group).nodes.iter().any(|node| node.address == hop.address)
        };
        let is_allowed = caller.party == Party::Group(own_group)
            || (caller.party == Party::Group(request.sender)
                && request.path.len() <= 1
                && request.path.iter().all(is_own_node));
        if !is_allowed {
            return Err(CallError::Unauthorized(format!("{} may not use this path", caller.party)));
        }
        let _reservation = self.relay_quota.reserve_call(request.sender, &attachments)?;
        if !request.path.is_empty() {
            return pass_to_next_hop(&self.context.client, request, attachments).await;
        }
        let sender = Caller { party: Party::Group(request.sender), ..caller };
        match request.call {
            CounterpartCall::Hello(hello) => {
                self.clone().serve_hello(sender, hello).await.map(Some)
            }
            CounterpartCall::Message(message) => {
                self.clone().serve_message(sender, message, attachments).await.map(|()| None)
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use sodalis_net::tls::ServerLimits;

    use super::*;

    #[test]
    fn relayed_calls_of_one_sender_occupy_at_most_a_quarter_of_the_transport_quota() {
        let limits = ServerLimits::default().infrastructure;
        for size in [0, 8 << 20] {
            let (quota, attachments) = (RelayQuota::new(), [Bytes::from(vec![0; size])]);
            let reserve_call = |sender| quota.reserve_call(sender, &attachments).ok();
            let mut permits: Vec<_> = (0..limits.max_in_flight_requests)
                .map_while(|_| reserve_call(GroupId::B))
                .collect();
            assert!(permits.len() <= limits.max_in_flight_requests / 4, "size={size}");
            assert!(permits.len() * size <= limits.max_in_flight_bytes / 4, "size={size}");
            assert!(reserve_call(GroupId::C).is_some(), "size={size}");
            permits.pop();
            assert!(reserve_call(GroupId::B).is_some(), "size={size}");
        }
    }
}
