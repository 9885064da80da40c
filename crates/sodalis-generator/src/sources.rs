//! The pseudorandom assignment of public prefixes to sites.

use std::net::{Ipv4Addr, Ipv6Addr};

use ipnet::IpNet;

use crate::random::Key;

/// The unicast /8s that contain special-purpose space, in ascending order.
const EXCLUDED_OCTETS: [u8; 9] = [0, 10, 100, 127, 169, 172, 192, 198, 203];
const PUBLIC_OCTETS: [u8; 224 - EXCLUDED_OCTETS.len()] = {
    let mut octets = [0; _];
    let (mut octet, mut excluded_count) = (0, 0);
    while octet < 224 {
        if excluded_count < EXCLUDED_OCTETS.len() && octet == EXCLUDED_OCTETS[excluded_count] {
            excluded_count += 1;
        } else {
            octets[octet as usize - excluded_count] = octet;
        }
        octet += 1;
    }
    octets
};

/// The number of IPv4 /24s that sources are drawn from.
pub(crate) const IPV4_PREFIX_COUNT: u32 = (PUBLIC_OCTETS.len() as u32) << 16;
/// The leading bits of the /12s that the regional registries hold.
const IPV6_BLOCKS: [u32; 8] = [0x240, 0x241, 0x260, 0x263, 0x280, 0x2a0, 0x2a1, 0x2c0];
const IPV6_ROOT_COUNT: u32 = (IPV6_BLOCKS.len() as u32) << 12;

/// Returns the network address of the /24 at `index`. Distinct indices give distinct prefixes.
#[inline]
pub(crate) fn get_ipv4_network(key: Key, index: u32) -> u32 {
    let index = key.permute_index(index, IPV4_PREFIX_COUNT);
    u32::from(PUBLIC_OCTETS[index as usize >> 16]) << 24 | (index & 0xffff) << 8
}

/// Returns the /24 or /48 at `index`. Distinct indices give distinct /24s in both families.
pub(crate) fn get_prefix(key: Key, is_ipv6: bool, index: u32) -> IpNet {
    if is_ipv6 {
        let offset = key.permute_index(index, IPV6_ROOT_COUNT);
        let root = u128::from(IPV6_BLOCKS[offset as usize >> 12] << 12 | offset & 0xfff);
        let suffix = u128::from(key.derive_key(index.into()).draw_below(1 << 24));
        IpNet::new_assert(Ipv6Addr::from(root << 104 | suffix << 80).into(), 48)
    } else {
        IpNet::new_assert(Ipv4Addr::from(get_ipv4_network(key, index)).into(), 24)
    }
}
