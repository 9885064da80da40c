//! The nodes that a process knows, as targets and as forwarders of tunnels.

use std::collections::BTreeMap;

use sodalis_base::{GroupId, Party, PerGroup};
use tokio::time::Instant;

use crate::Peer;
use crate::timeouts::MAX_TUNNEL_SEARCH_INTERVAL;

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
    /// The peers whose last direct probe failed, with its time.
    failure_times: BTreeMap<Peer, Instant>,
    /// The gateways that call the nodes at the same time.
    pub member_count: usize,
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

    pub fn list_peers(&self) -> impl Iterator<Item = Peer> {
        (self.nodes.iter_by_group())
            .flat_map(|(group, nodes)| nodes.keys().map(move |address| create_peer(group, address)))
    }

    pub fn record_probe(&mut self, peer: &Peer, is_answered: bool) {
        match is_answered {
            true => self.failure_times.remove(peer),
            false => self.failure_times.insert(peer.clone(), Instant::now()),
        };
    }

    /// Returns a forwarder of each group that has one besides `target`, and a second one if any. It
    /// skips those that this process cannot reach, so an isolated or overloaded process asks nobody.
    pub fn select_forwarders(&mut self, target: &Peer, random: u64) -> Vec<(Peer, Option<Peer>)> {
        self.failure_times.retain(|_, time| time.elapsed() < MAX_TUNNEL_SEARCH_INTERVAL);
        let select = |(group, nodes): (GroupId, &BTreeMap<String, bool>)| {
            let usable = (nodes.iter())
                .filter(|(address, is_forwarder)| **is_forwarder && **address != target.address)
                .filter(|(address, _)| {
                    !self.failure_times.contains_key(&create_peer(group, address))
                });
            let usable_count = usable.clone().count();
            let index = (random as usize).checked_rem(usable_count)?;
            let rotated = usable.cycle().skip(index).take(usable_count);
            let mut peers = rotated.map(|(address, _)| create_peer(group, address));
            Some((peers.next()?, peers.next()))
        };
        self.nodes.iter_by_group().filter_map(select).collect()
    }
}

fn create_peer(group: GroupId, address: &str) -> Peer {
    Peer { party: Party::Group(group), address: address.to_owned() }
}
