//! Reporting a host below the ordinary threshold, because it tries one service on a few addresses.
//!
//! A client with a few stale addresses does that too. However, a client retransmits its SYN and returns to
//! the same addresses, while a scanner sends one packet to each and moves on.

use super::window::Entry;
use crate::address::AddressFamily;
use crate::count::classify::{is_peer_to_peer_port, is_service_port};
use crate::scan::row::Row;
use crate::scan::targets::Target;

/// Returns whether the probe `row` may be a single packet. An unsampled connection attempt has up to about
/// 15 packets, and a higher estimate comes from the sampling interval.
pub fn is_single_packet<F: AddressFamily>(row: &Row<F>) -> bool {
    !(2..16).contains(&{ row.estimated_packets })
}

/// Returns whether the window's `entries` of one host are single packets to distinct targets, of which
/// `min_address_count` have one service port, and none a peer-to-peer port.
pub fn is_service_scan<F: AddressFamily>(entries: &[Entry<F>], min_address_count: u32) -> bool {
    let get_service = |target: Target| (target.get_protocol(), target.get_port());
    let counted = entries.iter().filter(|entry| !entry.is_provisional()).map(Entry::get_target);
    let has_enough_addresses = |target: Target| {
        let service @ (protocol, port) = get_service(target);
        // Monitors send pings, which have port 0. Clients try a domain's mail, name and time servers in turn.
        is_service_port(protocol, port)
            && !matches!(port, 0 | 25 | 53 | 123)
            && counted.clone().filter(|&other| get_service(other) == service).count()
                >= min_address_count as usize
    };
    let is_unrepeated = |(index, entry): (usize, &Entry<F>)| {
        entry.is_single_packet()
            && entry.count_probes() == 1
            && !is_peer_to_peer_port(entry.get_target().get_port())
            && entries[..index].iter().all(|other| other.get_target() != entry.get_target())
    };
    entries.len() >= min_address_count as usize
        && counted.clone().any(has_enough_addresses)
        && entries.iter().enumerate().all(is_unrepeated)
}
