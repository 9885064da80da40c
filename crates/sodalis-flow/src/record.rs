//! The record that every decoder produces.

use std::net::{IpAddr, Ipv4Addr};
use std::num::NonZeroU32;

use serde::Serialize;

/// IP protocol numbers.
pub mod protocol {
    pub const ICMP: u8 = 1;
    pub const TCP: u8 = 6;
    pub const UDP: u8 = 17;
    pub const ICMPV6: u8 = 58;
}

/// Where the exporter observed a flow, relative to the metered interface.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Direction {
    Ingress,
    Egress,
}

/// One flow record or packet sample. `None` means that the export lacks the field.
///
/// The fields hold what was exported. Exporters overload some of them, so classification reads
/// ports, flags and the ICMP type through the methods. The serialized form is the output of
/// `sodalis decode`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct FlowRecord {
    pub src_addr: IpAddr,
    pub dst_addr: IpAddr,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub protocol: Option<u8>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub src_port: Option<u16>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub dst_port: Option<u16>,
    /// The union of the low 8 flag bits of the flow's packets.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub tcp_flags: Option<u8>,
    /// The ICMP or ICMPv6 type, where the export has a field for it.
    #[serde(skip)]
    pub icmp_type: Option<u8>,
    /// Whether the export states a non-zero fragment offset.
    #[serde(skip)]
    pub is_later_fragment: bool,
    /// Sampled packets, not multiplied by `sampling_interval`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub packets: Option<u64>,
    /// Sampled bytes from the IP header on, not multiplied by `sampling_interval`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub bytes: Option<u64>,
    /// N for 1-in-N sampling.
    pub sampling_interval: Option<NonZeroU32>,
    /// The time from the first counted packet to the last. If the export has no times, a member's decoder
    /// sets the exporter's `export_interval`.
    #[serde(skip)]
    pub duration_millis: Option<u32>,
    /// The time of the last packet by the exporter's clock; failing that, the time of export or
    /// of arrival.
    #[serde(skip)]
    pub end_unix_millis: u64,
    /// Whether the export states no usable time, so that `end_unix_millis` is that of the export.
    #[serde(skip)]
    pub lacks_times: bool,
    /// The time from the last packet to the export. Both are read from the exporter's clock, so its
    /// offset has no effect.
    #[serde(skip)]
    pub age_millis: u32,
    #[serde(skip)]
    pub input_interface: Option<u32>,
    #[serde(skip)]
    pub direction: Option<Direction>,
    /// In the reverse record of a biflow, which has no `direction`, that of the forward record.
    #[serde(skip)]
    pub forward_direction: Option<Direction>,
    /// Whether it is a delta with its flow's start time, which precedes the exporter's first datagram.
    /// The flow's first record, and at times its second, was then spread over its whole age.
    #[serde(skip)]
    pub predates_exporter: bool,
}

impl FlowRecord {
    /// A record with unspecified addresses and no other field.
    pub const EMPTY: Self = Self {
        src_addr: IpAddr::V4(Ipv4Addr::UNSPECIFIED),
        dst_addr: IpAddr::V4(Ipv4Addr::UNSPECIFIED),
        protocol: None,
        src_port: None,
        dst_port: None,
        tcp_flags: None,
        icmp_type: None,
        is_later_fragment: false,
        packets: None,
        bytes: None,
        sampling_interval: None,
        duration_millis: None,
        end_unix_millis: 0,
        lacks_times: false,
        age_millis: 0,
        input_interface: None,
        direction: None,
        forward_direction: None,
        predates_exporter: false,
    };

    /// Removes the direction egress if the flow leaves through its input interface. A probe such as
    /// softflowd has one interface, and uses the field for the order of the two addresses.
    #[inline]
    pub(crate) fn verify_direction(&mut self, output_interface: u32) {
        if self.input_interface == Some(output_interface) {
            self.direction.take_if(|direction| *direction == Direction::Egress);
        }
    }

    /// Returns whether the counters state that there was no packet.
    #[inline]
    pub(crate) fn is_empty(&self) -> bool {
        self.packets == Some(0) && self.bytes.unwrap_or(0) == 0
    }

    /// Returns the opposite direction of a connection, with its counters. Its packets are replies.
    pub(crate) fn create_reply(&self, packets: Option<u64>, bytes: Option<u64>) -> Self {
        const TCP_ACK: u8 = 0x10;
        let echo_reply = if self.protocol == Some(protocol::ICMP) { 0 } else { 129 };
        Self {
            src_addr: self.dst_addr,
            dst_addr: self.src_addr,
            src_port: self.dst_port,
            dst_port: self.src_port,
            tcp_flags: self.get_tcp_flags().map(|_| TCP_ACK),
            icmp_type: self.is_icmp().then_some(echo_reply),
            packets,
            bytes,
            direction: None,
            forward_direction: self.direction,
            ..*self
        }
    }

    /// Lowers the packet count to `packets`, and keeps the mean packet size.
    pub(crate) fn scale_to_packets(&mut self, packets: u64) {
        let old_packets = u128::from(self.packets.replace(packets).unwrap_or(1).max(1));
        self.bytes =
            self.bytes.map(|bytes| (u128::from(bytes) * u128::from(packets) / old_packets) as u64);
    }

    #[inline]
    pub fn is_icmp(&self) -> bool {
        matches!(self.protocol, Some(protocol::ICMP | protocol::ICMPV6))
    }

    /// Returns whether this is a non-first fragment. Most exporters state no fragment offset, and
    /// export a UDP fragment with both ports 0. For IPv6, softflowd states protocol 0.
    #[inline]
    pub fn is_fragment(&self) -> bool {
        self.is_later_fragment
            || (self.protocol == Some(protocol::UDP)
                && (self.src_port, self.dst_port) == (Some(0), Some(0)))
            || (self.protocol == Some(0) && self.src_addr.is_ipv6())
    }

    /// Returns the source and destination port of TCP or UDP, unless this is a fragment.
    #[inline(always)]
    pub fn get_ports(&self) -> Option<(u16, u16)> {
        let has_ports = matches!(self.protocol, Some(protocol::TCP | protocol::UDP));
        Some((self.src_port?, self.dst_port?)).filter(|_| has_ports && !self.is_fragment())
    }

    /// Returns the flags of a TCP record. Exporters that do not meter flags export 0, so 0 is
    /// unknown.
    #[inline]
    pub fn get_tcp_flags(&self) -> Option<u8> {
        self.tcp_flags.filter(|&flags| flags != 0 && self.protocol == Some(protocol::TCP))
    }

    /// Returns the type of an ICMP or ICMPv6 record. Without a field for it, exporters store
    /// `type * 256 + code` in the destination port, or that or the type in the source port.
    #[inline]
    pub fn get_icmp_type(&self) -> Option<u8> {
        // Other values of the source port may be an echo identifier.
        let port_type = match (self.protocol, self.src_port, self.dst_port) {
            (Some(protocol::ICMP), Some(8 | 0x0800), Some(0)) => Some(8),
            (Some(protocol::ICMPV6), Some(128 | 0x8000), Some(0)) => Some(128),
            (_, _, port) => port.map(|port| (port >> 8) as u8),
        };
        self.icmp_type.or(port_type).filter(|_| self.is_icmp() && !self.is_later_fragment)
    }
}

/// Passes the `records` that meet `predicate` to `visit`. It tests 64 at a time without branching
/// on the outcomes, so that none is mispredicted and the cache misses of the tests overlap.
#[inline(always)]
pub fn visit_matching_records(
    records: &[FlowRecord],
    mut predicate: impl FnMut(&FlowRecord) -> bool,
    mut visit: impl FnMut(&FlowRecord),
) {
    for chunk in records.chunks(u64::BITS as usize) {
        let mut bits = 0;
        for record in chunk.iter().rev() {
            bits = bits << 1 | u64::from(predicate(record));
        }
        while let Some(record) = chunk.get(bits.trailing_zeros() as usize) {
            visit(record);
            bits &= bits - 1;
        }
    }
}
