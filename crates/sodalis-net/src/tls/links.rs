//! The table of a process's outgoing connections.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::Arc;

use parking_lot::Mutex;
use sodalis_base::MAX_NODE_COUNT;
use sodalis_base::rpc::Lane;
use tokio::time::{Instant, sleep};

use super::call_table::CallTable;
use super::endpoint::Endpoint;
use super::link::Link;
use crate::paths::{Links, Route};
use crate::timeouts::STALLED_PROBE_DURATION;
use crate::{CallError, Message, Peer, Request};

/// Over twice the direct links to the largest group. It bounds the sockets that a group can make
/// this process open by listing ever new addresses.
pub const MAX_LINKS_PER_PARTY: usize = 9 * MAX_NODE_COUNT;

pub struct TlsLinks {
    pub endpoint: Arc<Endpoint>,
    pub links: Mutex<BTreeMap<(Route, Lane), Link>>,
}

impl TlsLinks {
    pub fn get_link(&self, route: &Route, lane: Lane) -> Arc<CallTable> {
        let key = (route.clone(), lane);
        let mut links = self.links.lock();
        if let Some(link) = links.get(&key).filter(|link| link.calls.record_use()) {
            return link.calls.clone();
        }
        links.retain(|_, link| !link.calls.is_closed());
        let is_same_party = |(other, _): &(Route, Lane)| other.peer.party == route.peer.party;
        if links.keys().filter(|key| is_same_party(key)).count() >= MAX_LINKS_PER_PARTY {
            links.retain(|key, _| !is_same_party(key));
        }
        let link = Link::spawn_task(self.endpoint.clone(), route.clone(), lane);
        links.entry(key).or_insert(link).calls.clone()
    }

    /// Returns the address at which `peer` has authenticated itself, while that connection lasts.
    pub fn find_socket_address(&self, peer: &Peer) -> Option<SocketAddr> {
        self.find_link(&Route::create_direct(peer), Lane::Control)?.get_socket_address()
    }

    fn find_link(&self, route: &Route, lane: Lane) -> Option<Arc<CallTable>> {
        self.links.lock().get(&(route.clone(), lane)).map(|link| link.calls.clone())
    }

    /// In a network queue, a ping can wait for seconds behind this process's own bulk bytes. The
    /// path then counts as slow, not as silent.
    async fn wait_for_bulk_frame(&self, route: &Route) {
        let start_time = Instant::now() + STALLED_PROBE_DURATION;
        sleep(STALLED_PROBE_DURATION).await;
        while !self.find_link(route, Lane::Bulk).is_some_and(|it| it.has_frame_since(start_time)) {
            sleep(STALLED_PROBE_DURATION / 4).await;
        }
    }
}

#[async_trait::async_trait]
impl Links for TlsLinks {
    async fn send_on_route(&self, route: &Route, request: Request) -> Result<Message, CallError> {
        self.get_link(route, request.lane).send_request(request).await
    }

    async fn probe_route(&self, route: &Route) -> Result<(), CallError> {
        let calls = self.get_link(route, Lane::Control);
        tokio::select! {
            biased;
            result = calls.send_ping() => result,
            () = self.wait_for_bulk_frame(route), if route.is_direct() => Ok(()),
        }
    }

    fn prepare_route(&self, route: &Route, lane: Lane) {
        self.get_link(route, lane);
    }

    fn close_route(&self, route: &Route) {
        self.links.lock().retain(|(other, _), _| other != route);
    }

    fn is_in_handshake(&self, route: &Route) -> bool {
        self.find_link(route, Lane::Control).is_some_and(|calls| calls.is_in_handshake())
    }

    fn draw_random(&self) -> u64 {
        rand::random()
    }
}
