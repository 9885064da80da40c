//! The flow record that the encoders write.

use std::net::IpAddr;

pub(crate) const ICMP: u8 = 1;
pub(crate) const TCP: u8 = 6;
pub(crate) const UDP: u8 = 17;
pub(crate) const GRE: u8 = 47;
pub(crate) const ICMPV6: u8 = 58;

pub(crate) const FIN: u8 = 0x01;
pub(crate) const SYN: u8 = 0x02;
pub(crate) const RST: u8 = 0x04;
pub(crate) const PSH: u8 = 0x08;
pub(crate) const ACK: u8 = 0x10;

/// A source port outside every service and amplification port list.
pub(crate) const EPHEMERAL_PORT: u16 = 50_000;

/// One unidirectional flow, which ends when it is exported.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct FlowRecord {
    pub src_addr: IpAddr,
    /// Of the same family as `src_addr`.
    pub dst_addr: IpAddr,
    pub protocol: u8,
    pub src_port: u16,
    /// For ICMP, `type << 8 | code`, as in NetFlow.
    pub dst_port: u16,
    pub tcp_flags: u8,
    /// Sampled packets, not scaled by the sampling interval.
    pub packets: u32,
    /// The IP length of each packet.
    pub packet_bytes: u16,
    pub duration_millis: u32,
}

impl FlowRecord {
    /// Returns one TCP SYN packet.
    pub fn new_tcp_syn(src_addr: IpAddr, dst_addr: IpAddr, dst_port: u16) -> Self {
        Self {
            src_addr,
            dst_addr,
            protocol: TCP,
            src_port: EPHEMERAL_PORT,
            dst_port,
            tcp_flags: SYN,
            packets: 1,
            packet_bytes: 60,
            duration_millis: 0,
        }
    }

    /// Returns one UDP packet of 1,200 bytes.
    pub fn new_udp(src_addr: IpAddr, dst_addr: IpAddr, src_port: u16, dst_port: u16) -> Self {
        let syn = Self::new_tcp_syn(src_addr, dst_addr, dst_port);
        Self { protocol: UDP, src_port, tcp_flags: 0, packet_bytes: 1200, ..syn }
    }

    /// Returns one ICMP or ICMPv6 echo request.
    pub fn new_echo_request(src_addr: IpAddr, dst_addr: IpAddr) -> Self {
        let (protocol, icmp_type) = if src_addr.is_ipv4() { (ICMP, 8) } else { (ICMPV6, 128) };
        let syn = Self::new_tcp_syn(src_addr, dst_addr, icmp_type << 8);
        Self { protocol, src_port: 0, tcp_flags: 0, packet_bytes: 84, ..syn }
    }

    /// Saturates at the 32 bits of NetFlow v5.
    pub(crate) fn get_byte_count(&self) -> u32 {
        self.packets.saturating_mul(self.packet_bytes.into())
    }
}
