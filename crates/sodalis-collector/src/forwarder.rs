//! Copies accepted datagrams to other collectors.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::io;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, UdpSocket};

use super::ForwardSettings;

/// Stays well below the usual limit of 1,024 file descriptors.
const MAX_SOCKETS: usize = 256;

pub(super) struct Forwarder {
    targets: Vec<ForwardSettings>,
    /// Keyed by source and by whether the destination is IPv6. Each exporter is forwarded from its
    /// own port, so that the destination can keep their templates apart.
    sockets: BTreeMap<(SocketAddr, bool), UdpSocket>,
    pub failure_count: u64,
}

impl Forwarder {
    pub fn new(targets: Vec<ForwardSettings>) -> Self {
        Self { targets, sockets: BTreeMap::new(), failure_count: 0 }
    }

    pub fn forward_datagram(&mut self, source: SocketAddr, datagram: &[u8]) {
        for index in 0..self.targets.len() {
            let ForwardSettings { destination, ref sources } = self.targets[index];
            let address = source.ip().to_canonical();
            if sources.is_empty() || sources.iter().any(|prefix| prefix.contains(&address)) {
                let socket = self.open_socket(source, destination.is_ipv6());
                let result = socket.and_then(|socket| socket.send_to(datagram, destination));
                self.failure_count += u64::from(result.is_err());
            }
        }
    }

    fn open_socket(&mut self, source: SocketAddr, is_ipv6: bool) -> io::Result<&UdpSocket> {
        if self.sockets.len() == MAX_SOCKETS && !self.sockets.contains_key(&(source, is_ipv6)) {
            self.sockets.pop_last();
        }
        Ok(match self.sockets.entry((source, is_ipv6)) {
            Entry::Occupied(entry) => entry.into_mut(),
            Entry::Vacant(entry) => {
                let address: IpAddr = match is_ipv6 {
                    true => Ipv6Addr::UNSPECIFIED.into(),
                    false => Ipv4Addr::UNSPECIFIED.into(),
                };
                let socket = UdpSocket::bind((address, 0))?;
                socket.set_nonblocking(true)?;
                entry.insert(socket)
            }
        })
    }
}
