//! Chooses between the direct path to a node and a tunnel through another node.
//!
//! A tunnel carries the two endpoints' own TLS session, so its forwarder can delay or drop bytes,
//! but neither read nor forge them. Only probes decide on a path, so a peer that is slow or dead on
//! every path gets no request twice. A request that a tunnel does not answer in time is also sent
//! directly, so a forwarder cannot suppress it.
//!
//! This module opens no socket. The TLS transport and the simulation each supply their [`Links`].

mod call;
mod directory;
mod monitor;
#[cfg(test)]
mod tests;
mod tunnel;

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use sodalis_base::GroupId;
use sodalis_base::rpc::{Access, Lane, Rpc};

use directory::Directory;
pub use directory::NodeAddress;
use monitor::{Path, PathTable};

use crate::{CallError, Message, Peer, Request, Router};

/// The payload of a probe and of its answer. It fills a packet, so that a path which drops only large
/// packets is silent to probes too.
pub const PROBE_PADDING_LENGTH: usize = 1500;

/// Joins any two nodes whose groups are each connected, and both have a link to one node of a
/// third group: one forwarder in each of the three.
const MAX_FORWARDER_COUNT: usize = 3;

/// One way to reach `peer`.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Route {
    pub peer: Peer,
    /// The one to three nodes that carry the tunnel, the nearest first. The direct path has none.
    pub forwarders: Vec<Peer>,
}

impl Route {
    pub fn create_direct(peer: &Peer) -> Self {
        Self { peer: peer.clone(), forwarders: Vec::new() }
    }

    pub fn is_direct(&self) -> bool {
        self.forwarders.is_empty()
    }

    fn can_extend_to(&self, target: &Peer) -> bool {
        self.forwarders.len() < MAX_FORWARDER_COUNT
            && self.list_hops().all(|hop| hop.address != target.address)
    }

    /// Returns the tunnel to `target` that this route's peer forwards.
    pub fn extend_to(mut self, target: &Peer) -> Self {
        self.forwarders.push(std::mem::replace(&mut self.peer, target.clone()));
        self
    }

    /// Returns the forwarders, and then the peer.
    pub fn list_hops(&self) -> impl Iterator<Item = &Peer> {
        self.forwarders.iter().chain([&self.peer])
    }

    /// Returns the node to which the TCP connection goes.
    pub fn get_first_hop(&self) -> &Peer {
        self.forwarders.first().unwrap_or(&self.peer)
    }
}

/// The connections of one process: one for each route and lane.
///
/// [`CallError::Connection`] means that the route has failed, and never comes from the peer.
#[async_trait::async_trait]
pub trait Links: Send + Sync + 'static {
    async fn send_on_route(&self, route: &Route, request: Request) -> Result<Message, CallError>;

    /// Returns once the peer itself has answered on `route`, which has recently carried
    /// [`PROBE_PADDING_LENGTH`] bytes each way.
    async fn probe_route(&self, route: &Route) -> Result<(), CallError>;

    /// Starts to connect, unless there is a connection.
    fn prepare_route(&self, route: &Route, lane: Lane);

    /// Closes the connections of every lane on `route`. A later call opens a new one.
    fn close_route(&self, route: &Route);

    /// Returns whether the peer has just accepted the TCP connection for which a probe waits, and
    /// the path has not dropped its first packets.
    fn is_in_handshake(&self, _route: &Route) -> bool {
        false
    }

    /// Returns a random number that is not secret.
    fn draw_random(&self) -> u64;
}

/// A path that is tunnelled, or was slow or down when it was last probed.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct DegradedPath {
    pub peer: Peer,
    /// The first node of the tunnel.
    pub forwarder: Option<Peer>,
    /// The mean round trip of the direct path, or `None` if it does not answer.
    pub direct_round_trip_ms: Option<u32>,
}

impl DegradedPath {
    /// Returns `tunnelled`, `slow` or `down`.
    pub fn get_state(&self) -> &'static str {
        match (&self.forwarder, self.direct_round_trip_ms) {
            (Some(_), _) => "tunnelled",
            (None, Some(_)) => "slow",
            (None, None) => "down",
        }
    }
}

/// Asks a node whether it reaches a peer. It succeeds exactly if the node would open a tunnel there,
/// and spares both a handshake if not.
#[derive(Serialize, Deserialize)]
pub struct ProbeTarget(pub Peer);

impl Rpc for ProbeTarget {
    const METHOD: &'static str = "paths.probe_target.v1";
    const ACCESS: Access = Access::Consortium;
    type Response = ();
}

/// The paths from one process to every known node.
pub struct PathSelector {
    links: Arc<dyn Links>,
    directory: Arc<Mutex<Directory>>,
    /// Has an entry for each node of `directory`.
    paths: Arc<PathTable>,
}

impl PathSelector {
    pub fn new(links: Arc<dyn Links>) -> Arc<Self> {
        Arc::new(Self { links, directory: Arc::default(), paths: Arc::default() })
    }

    /// See [`Client::set_group_nodes`](crate::Client::set_group_nodes).
    pub fn set_group_nodes(&self, group: GroupId, nodes: impl IntoIterator<Item = NodeAddress>) {
        let mut directory = self.directory.lock();
        if !directory.replace_nodes(group, nodes) {
            return;
        }
        let mut paths = self.paths.lock();
        let mut previous = std::mem::take(&mut *paths);
        for peer in directory.list_peers() {
            let create_path =
                || Path::new(&peer, self.links.clone(), self.directory.clone(), &self.paths);
            let path = previous.remove(&peer).unwrap_or_else(create_path);
            paths.insert(peer, path);
        }
    }

    /// A peer that is no known node has only its direct path.
    pub async fn send_request(&self, peer: &Peer, request: Request) -> Result<Message, CallError> {
        match self.find_path(peer) {
            Some(path) => path.send_request(request).await,
            None => self.links.send_on_route(&Route::create_direct(peer), request).await,
        }
    }

    pub fn prepare_connection(&self, peer: &Peer, lane: Lane) {
        self.links.prepare_route(&Route::create_direct(peer), lane);
        if let Some(tunnel) = self.find_path(peer).and_then(|path| path.tunnel.borrow().clone()) {
            self.links.prepare_route(&tunnel, lane);
        }
    }

    pub fn set_member_count(&self, member_count: usize) {
        self.directory.lock().member_count = member_count;
    }

    pub fn set_overload_allowance(&self, group: GroupId, allowance: Duration) {
        self.directory.lock().overload_allowances[group] = allowance;
    }

    pub fn get_overload_allowance(&self, group: GroupId) -> Duration {
        self.directory.lock().overload_allowances[group]
    }

    pub fn list_degraded_paths(&self) -> Vec<DegradedPath> {
        self.paths.lock().values().filter_map(|path| path.report_degradation()).collect()
    }

    /// Succeeds if `target` is a known node, and has just proved with its group's certificate that
    /// it is at that address. A tunnel therefore cannot deliver a caller's bytes to anything else.
    pub async fn check_tunnel_target(&self, target: &Peer) -> Result<(), CallError> {
        if self.find_path(target).is_none() {
            return Err(CallError::from_unavailability("the tunnel's target is not a known node"));
        }
        let probe = self.links.probe_route(&Route::create_direct(target)).await;
        probe.map_err(CallError::from_unavailability)
    }

    /// Serves [`ProbeTarget`].
    pub fn add_routes(self: &Arc<Self>, router: &mut Router) {
        router.add_route(self, async |paths: Arc<Self>, _, ProbeTarget(target)| {
            paths.check_tunnel_target(&target).await
        });
    }

    fn find_path(&self, peer: &Peer) -> Option<Arc<Path>> {
        self.paths.lock().get(peer).cloned()
    }
}
