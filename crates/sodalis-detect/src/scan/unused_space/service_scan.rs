//! Reporting a host below the ordinary threshold, because it tries one service on a few addresses.
//!
//! A client with a few stale addresses does that too. However, a client retransmits its SYN and returns to
//! the same addresses, while a scanner sends one packet to each and moves on.

use super::window::Entry;
use crate::address::AddressFamily;
use crate::count::classify::is_service_port;
use crate::scan::targets::Target;

/// Returns whether `port` is a service port on which no ordinary client tries several stale addresses.
pub fn is_rarely_dialed_service(protocol: u8, port: u16) -> bool {
    // Monitors send pings, which have port 0. Clients try a domain's mail, name, web and time servers in turn.
    is_service_port(protocol, port) && !matches!(port, 0 | 25 | 53 | 80 | 123 | 443)
}

/// Returns whether the window's `entries` of one host are single packets to one service port, each to another
/// address, and at least `min_address_count` of them count.
pub fn is_service_scan<F: AddressFamily>(entries: &[Entry<F>], min_address_count: u32) -> bool {
    let get_service = |target: Target| (target.get_protocol(), target.get_port());
    let Some(service @ (protocol, port)) = entries.first().map(|it| get_service(it.get_target()))
    else {
        return false;
    };
    let is_new_address = |(index, entry): (usize, &Entry<F>)| {
        entry.is_single_packet()
            && entry.count_probes() == 1
            && get_service(entry.get_target()) == service
            && entries[..index].iter().all(|other| other.get_target() != entry.get_target())
    };
    entries.iter().filter(|entry| !entry.is_provisional()).count() >= min_address_count as usize
        && is_rarely_dialed_service(protocol, port)
        && entries.iter().enumerate().all(is_new_address)
}
