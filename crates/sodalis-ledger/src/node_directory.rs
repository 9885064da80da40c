//! Tells the call layer which nodes exist.

use sodalis_net::Client;
use sodalis_net::paths::NodeAddress;
use sodalis_protocol::epoch::Roster;
use sodalis_protocol::{Consortium, Epoch, GroupId};

/// Lets `client` tunnel to and through the configured endpoints of `group`, and the nodes of its
/// `roster`. `own_address` is `None` on a gateway.
pub fn register_group_nodes(
    client: &Client,
    consortium: &Consortium,
    epoch: Epoch,
    group: GroupId,
    roster: &Roster,
    own_address: Option<&str>,
) {
    let endpoints = consortium.list_endpoints(group, epoch);
    let nodes = (endpoints.iter().map(|address| (address, roster.nodes.is_empty())))
        .chain(roster.nodes.iter().map(|node| (&node.address, node.is_live())))
        .map(|(address, is_live)| NodeAddress {
            address: address.clone(),
            is_forwarder: is_live && own_address != Some(address),
        });
    client.set_group_nodes(group, nodes);
    client.set_member_count(consortium.get_max_member_count(epoch));
}
