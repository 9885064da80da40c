//! Port ranges that concurrent clusters on one machine cannot both choose.
//!
//! Ports are reserved in blocks, by binding a UDP socket to the first port of each block. That port
//! is a process's TLS port, which has no other UDP use. The blocks lie below the range from which
//! Linux assigns ports to outgoing connections.

use std::net::{Ipv4Addr, TcpListener, UdpSocket};
use std::ops::Range;

use anyhow::Context;

use super::topology::PORTS_PER_PROCESS;

const SEARCH_RANGE: Range<usize> = 10_000..32_768;
const BLOCK_LENGTH: usize = 16 * PORTS_PER_PROCESS;

/// Holds a range of ports until it is dropped, or until this process ends.
pub(super) struct PortReservation {
    pub base_port: u16,
    _locks: Vec<UdpSocket>,
}

impl PortReservation {
    /// Finds and reserves `port_count` consecutive free ports.
    pub fn find_free(port_count: usize) -> anyhow::Result<Self> {
        let last_start = SEARCH_RANGE.end.saturating_sub(port_count);
        let mut starts: Vec<usize> =
            (SEARCH_RANGE.start..last_start).step_by(BLOCK_LENGTH).collect();
        // Varying the first candidate makes it unlikely that a stopped cluster loses its ports.
        let offset = (std::process::id() as usize).checked_rem(starts.len()).unwrap_or(0);
        starts.rotate_left(offset);
        let reserve_if_free = |start: usize| {
            let reservation = Self::reserve_range(start as u16, port_count).ok()?;
            let is_free = |index: usize| {
                let address = (Ipv4Addr::LOCALHOST, (start + index) as u16);
                TcpListener::bind(address).is_ok()
                    && (index.is_multiple_of(BLOCK_LENGTH) || UdpSocket::bind(address).is_ok())
            };
            (0..port_count).all(is_free).then_some(reservation)
        };
        let reservation = starts.into_iter().find_map(reserve_if_free);
        reservation
            .with_context(|| format!("no {port_count} consecutive free ports in {SEARCH_RANGE:?}"))
    }

    pub fn reserve_range(base_port: u16, port_count: usize) -> anyhow::Result<Self> {
        let lock_block = |port: u16| {
            UdpSocket::bind((Ipv4Addr::LOCALHOST, port)).with_context(|| {
                format!("cannot reserve port {port}; another cluster may be using it")
            })
        };
        let ports = (base_port..=u16::MAX).take(port_count).step_by(BLOCK_LENGTH);
        Ok(Self { base_port, _locks: ports.map(lock_block).collect::<anyhow::Result<_>>()? })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn concurrent_reservations_are_disjoint() {
        let [first, second] =
            [100, 100].map(|port_count| PortReservation::find_free(port_count).unwrap());
        assert!(first.base_port.abs_diff(second.base_port) >= 100);
        assert!(PortReservation::reserve_range(first.base_port, 100).is_err());
    }
}
