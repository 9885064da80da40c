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

    /// Returns one forwarder of each group that has one besides `target`. It skips those that this
    /// process cannot reach, so an isolated or overloaded process asks nobody.
    pub fn select_forwarders(&mut self, target: &Peer, random: u64) -> Vec<Peer> {
        self.failure_times.retain(|_, time| time.elapsed() < MAX_TUNNEL_SEARCH_INTERVAL);
        let select = |(group, nodes): (GroupId, &BTreeMap<String, bool>)| {
            let mut usable = (nodes.iter())
                .filter(|(address, is_forwarder)| **is_forwarder && **address != target.address)
                .filter(|(address, _)| {
                    !self.failure_times.contains_key(&create_peer(group, address))
                });
            let index = (random as usize).checked_rem(usable.clone().count())?;
            usable.nth(index).map(|(address, _)| create_peer(group, address))
        };
        self.nodes.iter_by_group().filter_map(select).collect()
    }
}

fn create_peer(group: GroupId, address: &str) -> Peer {
    Peer { party: Party::Group(group), address: address.to_owned() }
}
