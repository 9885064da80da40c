//! Calls to a counterpart that survive a bad link: a call that fails or stalls is repeated through
//! other nodes of the two groups. The recipient ignores a repeated message.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use bytes::Bytes;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use sodalis_net::CallError;
use sodalis_protocol::GroupId;
use tokio::time::timeout;

use super::hedging::{HedgePolicy, Winner};
use super::messages::Hello;
use super::relay::{CounterpartCall, Hop, call_along_path};
use crate::context::NodeContext;

/// The relays that are tried in each group.
const MAX_RELAY_COUNT: usize = 3;
const ROUTE_COUNT: usize = (MAX_RELAY_COUNT + 1).pow(2);

/// One session's calls to its counterpart in `group`.
pub struct Courier {
    context: Arc<NodeContext>,
    group: GroupId,
    /// The route that last delivered a message; see [`Self::find_path`].
    route_index: AtomicUsize,
    hedge_policy: Arc<HedgePolicy>,
}

impl Courier {
    pub fn new(context: Arc<NodeContext>, group: GroupId, hedge_policy: Arc<HedgePolicy>) -> Self {
        Self { context, group, route_index: AtomicUsize::new(0), hedge_policy }
    }

    /// Calls the counterpart at `address`, with `payload` as the only attachment.
    pub async fn call_counterpart(
        &self,
        address: &str,
        call: CounterpartCall,
        payload: Option<Bytes>,
    ) -> Result<Option<Hello>, CallError> {
        let pending_call = self.hedge_policy.start_call(payload.as_ref().map_or(0, Bytes::len));
        let try_route = async |route_index: usize| {
            let (context, path) = (&self.context, self.find_path(route_index, address));
            let attachments = Vec::from_iter(payload.clone());
            let response =
                call_along_path(&context.client, context.group, path, call.clone(), attachments);
            (route_index, response.await)
        };

        let first_index = self.route_index.load(Ordering::Relaxed);
        let mut route_indices = (first_index..ROUTE_COUNT).chain(0..first_index);
        let mut calls = FuturesUnordered::new();
        let mut last_error = CallError::from_unavailability("no route was tried");
        loop {
            calls.extend(route_indices.next().map(&try_route));
            match timeout(self.hedge_policy.compute_delay(), calls.next()).await {
                Ok(Some((route_index, Ok(response)))) => {
                    self.route_index.store(route_index, Ordering::Relaxed);
                    pending_call.finish_call(if route_index == first_index {
                        Winner::FirstAttempt { hedge_count: calls.len() }
                    } else {
                        Winner::Hedge
                    });
                    return Ok(response);
                }
                // The counterpart itself has refused, so no other route would help.
                Ok(Some((0, Err(error @ (CallError::Unavailable(_) | CallError::Invalid(_)))))) => {
                    return Err(error);
                }
                Ok(Some((_, Err(error)))) => last_error = error,
                Ok(None) => return Err(last_error),
                Err(_) => {}
            }
        }
    }

    /// Route 0 is the direct link. The others enumerate each choice of a relay, or none, in the own
    /// group and in the counterpart's.
    fn find_path(&self, mut route_index: usize, address: &str) -> Vec<Hop> {
        let mut path = Vec::new();
        for (group, end_address) in
            [(self.context.group, self.context.address.as_str()), (self.group, address)]
        {
            if route_index == 0 {
                break;
            }
            let mut relays = self.context.list_live_peers(group);
            relays.retain(|peer| peer.address != end_address);
            relays.truncate(MAX_RELAY_COUNT);
            let choice_count = relays.len() + 1;
            if let Some(index) = (route_index % choice_count).checked_sub(1) {
                path.push(Hop { group, address: relays.swap_remove(index).address });
            }
            route_index /= choice_count;
        }
        path.push(Hop { group: self.group, address: address.to_owned() });
        path
    }
}
