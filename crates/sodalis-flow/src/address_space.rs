//! The member's addresses, as far as decoding depends on them.

use std::net::IpAddr;

use ipnet::IpNet;

/// Disjoint prefixes in ascending order.
#[derive(Clone)]
pub(crate) struct AddressSpace(Vec<IpNet>);

impl AddressSpace {
    pub fn new(prefixes: Vec<IpNet>) -> Self {
        let mut prefixes = IpNet::aggregate(&prefixes);
        prefixes.sort();
        Self(prefixes)
    }

    pub fn contains_address(&self, address: IpAddr) -> bool {
        let end_index = self.0.partition_point(|prefix| prefix.network() <= address);
        self.0[..end_index].last().is_some_and(|prefix| prefix.contains(&address))
    }

    /// Returns whether a packet leaves the member's network.
    pub fn is_outbound(&self, source: IpAddr, destination: IpAddr) -> bool {
        self.contains_address(source) && !self.contains_address(destination)
    }

    /// Returns whether a packet is addressed to the member from another network's public address.
    pub fn is_inbound(&self, source: IpAddr, destination: IpAddr) -> bool {
        let is_private = match source {
            IpAddr::V4(source) => source.is_private(),
            IpAddr::V6(source) => source.is_unique_local(),
        };
        self.contains_address(destination) && !is_private && !self.contains_address(source)
    }
}

impl std::fmt::Debug for AddressSpace {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str("AddressSpace(<redacted>)")
    }
}
