//! Copies accepted datagrams to other collectors.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::io;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, UdpSocket};

use super::ForwardSettings;

/// As many as a listener keeps exporters.
const MAX_SOCKETS: u64 = 4096;
/// The sockets of one listener take at most one in this many of the process's file descriptors.
const DESCRIPTOR_DIVISOR: u64 = 4;

pub(super) struct Forwarder {
    pub targets: Vec<ForwardSettings>,
    /// Keyed by source and by whether the destination is IPv6. Each exporter is forwarded from its
    /// own port, so that the destination can keep their templates apart. The number is `use_count`
    /// at the socket's last use.
    sockets: BTreeMap<(SocketAddr, bool), (UdpSocket, u64)>,
    max_socket_count: usize,
    use_count: u64,
    evicted_count: u64,
    pub failure_count: u64,
}

impl Forwarder {
    pub fn new(targets: Vec<ForwardSettings>) -> Self {
        let descriptor_limit = sodalis_net::raise_descriptor_limit().unwrap_or(1024);
        let max_socket_count = MAX_SOCKETS.min(descriptor_limit / DESCRIPTOR_DIVISOR) as usize;
        Self {
            targets,
            sockets: BTreeMap::new(),
            max_socket_count,
            use_count: 0,
            evicted_count: 0,
            failure_count: 0,
        }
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
        if self.sockets.len() >= self.max_socket_count
            && !self.sockets.contains_key(&(source, is_ipv6))
        {
            self.close_oldest_socket();
        }
        let (socket, last_use) = match self.sockets.entry((source, is_ipv6)) {
            Entry::Occupied(entry) => entry.into_mut(),
            Entry::Vacant(entry) => {
                let address: IpAddr = match is_ipv6 {
                    true => Ipv6Addr::UNSPECIFIED.into(),
                    false => Ipv4Addr::UNSPECIFIED.into(),
                };
                let socket = UdpSocket::bind((address, 0))?;
                socket.set_nonblocking(true)?;
                entry.insert((socket, 0))
            }
        };
        self.use_count += 1;
        *last_use = self.use_count;
        Ok(socket)
    }

    fn close_oldest_socket(&mut self) {
        let oldest = self.sockets.iter().min_by_key(|(_, (_, last_use))| *last_use);
        let Some((&key, _)) = oldest else { return };
        self.sockets.remove(&key);
        self.evicted_count += 1;
        if self.evicted_count.is_power_of_two() {
            tracing::warn!(
                exporter = %key.0,
                limit = self.max_socket_count,
                evicted_count = self.evicted_count,
                "`forward` has released the source port of its least recently used exporter"
            );
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn get_port(forwarder: &mut Forwarder, source_port: u16) -> u16 {
        let socket = forwarder.open_socket(([127, 0, 0, 1], source_port).into(), false).unwrap();
        socket.local_addr().unwrap().port()
    }

    #[test]
    fn each_of_300_exporters_keeps_its_port() {
        let mut forwarder = Forwarder::new(Vec::new());
        let mut list_ports = || Vec::from_iter((0..300).map(|port| get_port(&mut forwarder, port)));
        assert_eq!(list_ports(), list_ports());
    }

    #[test]
    fn active_exporter_keeps_its_port_while_others_change_theirs() {
        let mut forwarder = Forwarder { max_socket_count: 4, ..Forwarder::new(Vec::new()) };
        let expected = get_port(&mut forwarder, u16::MAX);
        for source_port in 0..20 {
            get_port(&mut forwarder, source_port);
            assert_eq!(get_port(&mut forwarder, u16::MAX), expected);
        }
        assert_eq!(forwarder.sockets.len(), 4);
    }
}
