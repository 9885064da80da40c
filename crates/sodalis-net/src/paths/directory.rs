//! The nodes that a process knows, as targets and as forwarders of tunnels.

use std::collections::BTreeMap;
use std::time::Duration;

use sodalis_base::{GroupId, Party, PerGroup};
use tokio::time::Instant;

use super::Route;
use crate::timeouts::{MAX_TUNNEL_SEARCH_INTERVAL, compute_load_allowance};
use crate::{Peer, RateLimiter};

/// The budget of repeated searches that find no tunnel, for all nodes of one group. It exceeds what one
/// dead node takes, and keeps a stopped or overloaded group from drawing that for each of its nodes.
const FAILED_SEARCHES_PER_SECOND: f64 = 0.4;
const FAILED_SEARCH_BURST_COUNT: f64 = 3.0;

/// The budget of calls to forwarders, for all searches of a process together. Those of a search that
/// finds a tunnel are refunded.
const FORWARDER_CALLS_PER_SECOND: f64 = 4.0;
/// Its burst lets the searches for all nodes of one group start at once.
const FORWARDER_CALLS_PER_NODE: usize = 2;
const MIN_FORWARDER_CALL_BURST_COUNT: usize = 40;

/// A node from its group's roster or configured endpoints.
#[derive(Clone, Debug)]
pub struct NodeAddress {
    /// `host:port`.
    pub address: String,
    /// Whether the node is live, and is not this process.
    pub is_forwarder: bool,
}

#[derive(Default)]
pub struct Directory {
    /// Maps each address to its [`NodeAddress::is_forwarder`].
    nodes: PerGroup<BTreeMap<String, bool>>,
    /// When a direct probe of each peer last failed or was too slow.
    failure_times: BTreeMap<Peer, Instant>,
    /// When a direct probe of each peer last stalled or failed.
    stall_times: BTreeMap<Peer, Instant>,
    search_budgets: BTreeMap<Party, RateLimiter>,
    forwarder_call_budget: Option<RateLimiter>,
    /// The tunnels in use.
    tunnels: BTreeMap<Peer, Route>,
    /// The gateways that call the nodes at the same time.
    pub member_count: usize,
    /// See [`Client::set_overload_allowance`](crate::Client::set_overload_allowance).
    pub overload_allowances: PerGroup<Duration>,
}

impl Directory {
    /// Returns whether that changed anything. Of two entries for one address, the later counts.
    pub fn replace_nodes(
        &mut self,
        group: GroupId,
        nodes: impl IntoIterator<Item = NodeAddress>,
    ) -> bool {
        let nodes = nodes.into_iter().map(|node| (node.address, node.is_forwarder)).collect();
        std::mem::replace(&mut self.nodes[group], nodes) != self.nodes[group]
    }

    /// Returns what lengthens the timeouts and intervals of the probes of `peer`.
    pub fn compute_load_allowance(&self, peer: &Peer) -> Duration {
        let overload_allowance = match peer.party {
            Party::Group(group) => self.overload_allowances[group],
            Party::Member(_) => Duration::ZERO,
        };
        compute_load_allowance(self.member_count) + overload_allowance
    }

    pub fn list_peers(&self) -> impl Iterator<Item = Peer> {
        (self.nodes.iter_by_group())
            .flat_map(|(group, nodes)| nodes.keys().map(move |address| create_peer(group, address)))
    }

    /// Makes `peer` no forwarder for [`MAX_TUNNEL_SEARCH_INTERVAL`]. A later answer does not undo
    /// that, because a process with a lossy link would then keep asking all nodes.
    pub fn record_failure(&mut self, peer: &Peer) {
        self.failure_times.insert(peer.clone(), Instant::now());
        self.record_stall(peer);
    }

    /// Like [`Self::record_failure`], only for a tunnel that must not stall.
    pub fn record_stall(&mut self, peer: &Peer) {
        self.stall_times.insert(peer.clone(), Instant::now());
    }

    /// Returns whether the paths to most nodes, and to every group, have stalled recently. The cause is
    /// then this process's own link, which no tunnel avoids.
    pub fn is_own_link_stalling(&self) -> bool {
        let has_stalled = |peer: &Peer| {
            self.stall_times.get(peer).is_some_and(|it| it.elapsed() < MAX_TUNNEL_SEARCH_INTERVAL)
        };
        let (stalled, others): (Vec<_>, Vec<_>) = self.list_peers().partition(has_stalled);
        stalled.len() > others.len()
            && others.iter().all(|other| stalled.iter().any(|it| it.party == other.party))
    }

    pub fn get_search_budget(&mut self, target: &Peer) -> &mut RateLimiter {
        (self.search_budgets.entry(target.party.clone())).or_insert_with(|| {
            RateLimiter::new(FAILED_SEARCHES_PER_SECOND, FAILED_SEARCH_BURST_COUNT)
        })
    }

    pub fn get_forwarder_call_budget(&mut self) -> &mut RateLimiter {
        self.forwarder_call_budget
            .get_or_insert_with(|| RateLimiter::new(FORWARDER_CALLS_PER_SECOND, 0.0))
    }

    /// Returns whether a search may call a forwarder. One that `is_repeated` leaves half of the burst
    /// to the paths that fail next.
    pub fn charge_forwarder_call(&mut self, is_repeated: bool) -> bool {
        let node_count: usize = self.nodes.iter_values().map(BTreeMap::len).sum();
        let burst_count = MIN_FORWARDER_CALL_BURST_COUNT.max(FORWARDER_CALLS_PER_NODE * node_count);
        let limit = if is_repeated { burst_count / 2 } else { burst_count };
        let (budget, now) = (self.get_forwarder_call_budget(), Instant::now());
        let is_allowed = budget.get_outstanding_amount(now) < limit as f64;
        budget.charge_amount(is_allowed.into(), now);
        is_allowed
    }

    pub fn record_tunnel(&mut self, peer: &Peer, route: Option<&Route>) {
        match route {
            Some(route) => self.tunnels.insert(peer.clone(), route.clone()),
            None => self.tunnels.remove(peer),
        };
    }

    /// Returns the direct route to a forwarder of each group that has one besides `target`, and to a
    /// second one if any. It skips those that this process cannot reach, so an isolated or overloaded
    /// process asks nobody.
    pub fn select_forwarders(
        &mut self,
        target: &Peer,
        skips_stalled: bool,
        random: u64,
    ) -> Vec<(Route, Option<Route>)> {
        for times in [&mut self.failure_times, &mut self.stall_times] {
            times.retain(|_, time| time.elapsed() < MAX_TUNNEL_SEARCH_INTERVAL);
        }
        let skipped = if skips_stalled { &self.stall_times } else { &self.failure_times };
        self.select_routes(target, random, |peer| {
            (!skipped.contains_key(peer)).then(|| Route::create_direct(peer))
        })
    }

    /// Like [`Self::select_forwarders`], among those that this process reaches through a tunnel.
    pub fn select_tunnelled_forwarders(
        &self,
        target: &Peer,
        random: u64,
    ) -> Vec<(Route, Option<Route>)> {
        self.select_routes(target, random, |peer| self.tunnels.get(peer).cloned())
    }

    fn select_routes(
        &self,
        target: &Peer,
        random: u64,
        find_route: impl Fn(&Peer) -> Option<Route>,
    ) -> Vec<(Route, Option<Route>)> {
        let select = |(group, nodes): (GroupId, &BTreeMap<String, bool>)| {
            let routes = (nodes.iter())
                .filter(|(_, is_forwarder)| **is_forwarder)
                .filter_map(|(address, _)| find_route(&create_peer(group, address)))
                .filter(|route| route.can_extend_to(target));
            let route_count = routes.clone().count();
            let index = (random as usize).checked_rem(route_count)?;
            let mut rotated = routes.cycle().skip(index).take(route_count);
            Some((rotated.next()?, rotated.next()))
        };
        self.nodes.iter_by_group().filter_map(select).collect()
    }
}

fn create_peer(group: GroupId, address: &str) -> Peer {
    Peer { party: Party::Group(group), address: address.to_owned() }
}
