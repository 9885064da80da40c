//! The nodes that a process knows, as targets and as forwarders of tunnels.

use std::collections::BTreeMap;

use sodalis_base::{GroupId, Party, PerGroup};

use crate::Peer;

/// A node from its group's roster or configured endpoints.
#[derive(Clone, Debug)]
pub struct NodeAddress {
    /// `host:port`.
    pub address: String,
    /// Whether the node is live, and is not this process.
    pub is_forwarder: bool,
}

/// Maps each address to its [`NodeAddress::is_forwarder`].
#[derive(Default)]
pub struct Directory(PerGroup<BTreeMap<String, bool>>);

impl Directory {
    /// Returns whether that changed anything. Of two entries for one address, the later counts.
    pub fn replace_nodes(
        &mut self,
        group: GroupId,
        nodes: impl IntoIterator<Item = NodeAddress>,
    ) -> bool {
        let nodes = nodes.into_iter().map(|node| (node.address, node.is_forwarder)).collect();
        std::mem::replace(&mut self.0[group], nodes) != self.0[group]
    }

    pub fn list_peers(&self) -> impl Iterator<Item = Peer> {
        (self.0.iter_by_group())
            .flat_map(|(group, nodes)| nodes.keys().map(move |address| create_peer(group, address)))
    }

    /// Returns one forwarder of each group that has one besides `target`.
    pub fn select_forwarders(&self, target: &Peer, random: u64) -> Vec<Peer> {
        let select = |(group, nodes): (GroupId, &BTreeMap<String, bool>)| {
            let mut usable = (nodes.iter())
                .filter(|(address, is_forwarder)| **is_forwarder && **address != target.address);
            let index = (random as usize).checked_rem(usable.clone().count())?;
            usable.nth(index).map(|(address, _)| create_peer(group, address))
        };
        self.0.iter_by_group().filter_map(select).collect()
    }
}

fn create_peer(group: GroupId, address: &str) -> Peer {
    Peer { party: Party::Group(group), address: address.to_owned() }
}
