//! Export over UDP.

use std::io::{self, IoSlice};
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, UdpSocket};
use std::os::fd::AsRawFd;

use nix::sys::socket::{ControlMessage, MsgFlags, SockaddrStorage, sendmsg};

use super::DatagramSink;

/// Sends each batch to one collector in one system call, with UDP segmentation offload.
pub struct UdpSink {
    /// Not connected, so that a stopped collector causes loss, as with a router, and no error.
    socket: UdpSocket,
    collector_addr: SockaddrStorage,
}

impl UdpSink {
    pub fn open_socket(collector_addr: SocketAddr) -> io::Result<Self> {
        let local_ip: IpAddr = match collector_addr.ip() {
            IpAddr::V4(_) => Ipv4Addr::UNSPECIFIED.into(),
            IpAddr::V6(_) => Ipv6Addr::UNSPECIFIED.into(),
        };
        Ok(Self { socket: UdpSocket::bind((local_ip, 0))?, collector_addr: collector_addr.into() })
    }
}

impl DatagramSink for UdpSink {
    fn write_batch(&mut self, batch: &[u8], datagram_bytes: usize, _: u64) -> io::Result<()> {
        sendmsg(
            self.socket.as_raw_fd(),
            &[IoSlice::new(batch)],
            &[ControlMessage::UdpGsoSegments(&(datagram_bytes as u16))],
            MsgFlags::empty(),
            Some(&self.collector_addr),
        )?;
        Ok(())
    }
}
