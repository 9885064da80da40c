//! The flood vector of a single flow record, and the legitimate traffic that it could be instead.

use std::ops::RangeInclusive;

use sodalis_flow::protocol::{ICMP, ICMPV6, TCP, UDP};
use sodalis_flow::{FlowRecord, is_video_length};
use sodalis_sketch::Vector;

use crate::count::classify::{
    ACK, CONTROL_FLAGS, FIN, FIRST_EPHEMERAL_PORT, FIRST_UNPRIVILEGED_PORT, RST, SYN,
    count_packets, is_peer_to_peer_port, is_server_port,
};

const URG: u8 = 0x20;
/// The only option in the answer to a forged SYN that has none.
const MSS_OPTION_BYTES: u64 = 4;
const GRE: u8 = 47;
pub const QUIC_PORT: u16 = 443;
const STEAM_PORTS: RangeInclusive<u16> = 27_015..=27_050;
/// Ordinary DNS answers are shorter than this.
const MIN_AMPLIFIED_DNS_BYTES: u16 = 512;
/// The ordinary answers of the other amplification protocols are far shorter than this.
const MIN_AMPLIFIED_BYTES: u16 = 200;
/// The longest TCP packet without a payload, with IPv6 and common options.
pub const MAX_EMPTY_SEGMENT_BYTES: u16 = 100;

/// What a record would be if its sender were innocent.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Purpose {
    /// A connection attempt, a reset or a ping. Legitimate hosts send few.
    Control,
    /// A packet to a port or of an IP protocol on which no common service receives data.
    Unserved,
    /// A large answer of an amplification protocol, or a later fragment.
    Amplified,
    /// Any other reply of a server or router.
    Answer,
    /// A small DNS answer. Every resolver receives many.
    Lookup,
    /// TCP from the middle of a connection.
    Segment,
    /// A record that shows by itself that a connection carried data.
    Connection,
    /// The payload of an unknown application or tunnel.
    Datagram,
    /// The payload of a known VPN, media relay, game or peer-to-peer protocol, or the answer to a traceroute.
    Session,
}

impl Purpose {
    pub const ALL: [Self; 9] = [
        Self::Control,
        Self::Unserved,
        Self::Amplified,
        Self::Answer,
        Self::Lookup,
        Self::Segment,
        Self::Connection,
        Self::Datagram,
        Self::Session,
    ];
}

/// Returns the mean length of the packets of `record`, or 0 if it has no byte count.
#[inline(always)]
pub fn get_packet_bytes(record: &FlowRecord) -> u16 {
    let bytes = record.bytes.unwrap_or(0);
    let mean = match count_packets(record) {
        1 => bytes,
        packets => bytes / packets,
    };
    mean.try_into().unwrap_or(u16::MAX)
}

/// Returns the vector to which the inbound `record` would belong in a flood, and its purpose otherwise.
#[inline(always)]
pub fn classify_record(record: &FlowRecord) -> Option<(Vector, Purpose)> {
    if record.is_fragment() && !record.is_icmp() {
        // A tunnel's packets exceed the MTU only by its header.
        let is_short = (1..MIN_AMPLIFIED_BYTES).contains(&get_packet_bytes(record));
        let purpose = if is_short { Purpose::Datagram } else { Purpose::Amplified };
        return Some((Vector::Fragment, purpose));
    }
    Some(match (record.protocol?, record.get_icmp_type()) {
        (TCP, _) => classify_tcp(record, record.get_ports()?),
        (UDP, _) => classify_udp(record.get_ports()?, get_packet_bytes(record)),
        // "Time exceeded" answers a traceroute, and no outbound record names its sender.
        (ICMP, Some(11)) | (ICMPV6, Some(3)) => (Vector::IcmpReply, Purpose::Session),
        // Echo replies and other error messages.
        (ICMP, Some(0 | 3 | 4 | 5 | 12)) | (ICMPV6, Some(1 | 2 | 4 | 129)) => {
            (Vector::IcmpReply, Purpose::Answer)
        }
        // It may be a reply, whose sender must not be blocked.
        (ICMP | ICMPV6, None) if !record.is_later_fragment => (Vector::IcmpReply, Purpose::Control),
        (ICMP | ICMPV6, _) => (Vector::Icmp, Purpose::Control),
        // The IPv6 fragment header. Some exporters state it for first fragments too, so it shows no amplification.
        (44, _) if record.src_addr.is_ipv6() => (Vector::Fragment, Purpose::Unserved),
        (GRE, _) => (Vector::Gre, Purpose::Datagram),
        // IP in IP, 6in4, ESP, AH, EtherIP, L2TP, SCTP and MPLS in IP.
        (4 | 41 | 50 | 51 | 97 | 115 | 132 | 137, _) => (Vector::OtherProtocol, Purpose::Session),
        _ => (Vector::OtherProtocol, Purpose::Unserved),
    })
}

#[inline]
fn classify_tcp(record: &FlowRecord, (source_port, port): (u16, u16)) -> (Vector, Purpose) {
    const SYN_ACK: u8 = SYN | ACK;
    const RST_ACK: u8 = RST | ACK;
    let flags = record.tcp_flags.unwrap_or(0);
    let is_from_server = is_server_port(TCP, source_port);
    let has_payload = get_packet_bytes(record) > MAX_EMPTY_SEGMENT_BYTES;
    // A record has the union of its packets' flags. With a SYN, that shows a connection unless they are all alike.
    let has_empty_packets = |option_bytes: u64| {
        let header_bytes = if record.src_addr.is_ipv4() { 40 } else { 60 };
        record.bytes == Some(count_packets(record).wrapping_mul(header_bytes + option_bytes))
    };
    let has_one_kind = || record.packets == Some(1) || has_empty_packets(0);
    match flags & CONTROL_FLAGS {
        _ if flags & (SYN | ACK | RST | FIN) == SYN => (Vector::Syn, Purpose::Control),
        SYN_ACK
            if !has_payload
                && (is_from_server
                    || source_port < FIRST_EPHEMERAL_PORT.min(port)
                    || has_one_kind()
                    || has_empty_packets(MSS_OPTION_BYTES)) =>
        {
            (Vector::SynAck, Purpose::Answer)
        }
        RST | RST_ACK if is_from_server && !has_payload => (Vector::TcpReply, Purpose::Answer),
        RST => (Vector::AckRst, Purpose::Control),
        CONTROL_FLAGS if flags & URG != 0 => (Vector::Tcp, Purpose::Control),
        1.. if flags & ACK == 0 => (Vector::Tcp, Purpose::Control),
        _ if flags & SYN != 0 && !has_one_kind() => (Vector::Tcp, Purpose::Connection),
        _ if flags & SYN != 0 && !has_payload => (Vector::Tcp, Purpose::Control),
        ACK | RST_ACK => (Vector::AckRst, Purpose::Segment),
        // This includes a record without flags, because some exporters do not meter them.
        _ => (Vector::Tcp, Purpose::Segment),
    }
}

#[inline]
fn classify_udp((source_port, port): (u16, u16), packet_bytes: u16) -> (Vector, Purpose) {
    match get_amplification_vector(source_port) {
        Some(Vector::Dns) if packet_bytes < MIN_AMPLIFIED_DNS_BYTES => {
            (Vector::Dns, Purpose::Lookup)
        }
        Some(vector) if packet_bytes >= MIN_AMPLIFIED_BYTES => (vector, Purpose::Amplified),
        // Many NTP clients send their requests from port 123.
        Some(vector) if port != source_port => (vector, Purpose::Answer),
        None if is_reflector_port(source_port) && port != source_port => {
            (Vector::UdpReflection, Purpose::Answer)
        }
        // GRE and MPLS in UDP, VXLAN and Geneve vary their source port by design.
        _ if matches!(port, 4754 | 4789 | 6081 | 6635 | 8472) => (Vector::Udp, Purpose::Connection),
        _ if is_one_way_feed(port, packet_bytes) => (Vector::Udp, Purpose::Session),
        // Game servers are a common target, so only the traffic from them is excused.
        _ if STEAM_PORTS.contains(&port)
            && !is_peer_port(source_port)
            && !is_stream_port(source_port) =>
        {
            (Vector::Udp, Purpose::Datagram)
        }
        _ if [source_port, port].into_iter().any(|it| is_stream_port(it) || is_peer_port(it)) => {
            (Vector::Udp, Purpose::Session)
        }
        // DNS, NTP, SNMP and QUIC are the privileged services that receive much UDP.
        _ if port < FIRST_UNPRIVILEGED_PORT && !matches!(port, 53 | 123 | 162 | 443 | 853) => {
            (Vector::Udp, Purpose::Unserved)
        }
        _ => (Vector::Udp, Purpose::Datagram),
    }
}

/// Returns the amplification protocol whose servers answer from UDP port `source_port`.
#[inline]
pub fn get_amplification_vector(source_port: u16) -> Option<Vector> {
    Some(match source_port {
        19 => Vector::Chargen,
        53 => Vector::Dns,
        111 => Vector::Portmap,
        123 => Vector::Ntp,
        137 => Vector::Netbios,
        161 => Vector::Snmp,
        389 => Vector::Cldap,
        1900 => Vector::Ssdp,
        3702 => Vector::WsDiscovery,
        5353 => Vector::Mdns,
        5683 => Vector::Coap,
        11211 => Vector::Memcached,
        _ => return None,
    })
}

/// Returns whether the servers of a known reflection protocol answer from UDP `port`.
#[inline]
pub fn is_reflection_port(port: u16) -> bool {
    get_amplification_vector(port).is_some() || is_reflector_port(port)
}

/// Returns whether UDP `port` belongs to a further protocol that is known from reflection attacks:
/// echo, QOTD, TFTP, XDMCP, SLP, RIP, IPMI, MS SQL, ARMS, Sentinel, NAT-PMP, Ubiquiti, Mitel,
/// Lantronix, Plex, Jenkins, DHDiscover, Crestron or BACnet.
#[inline]
fn is_reflector_port(port: u16) -> bool {
    matches!(port, 7 | 17 | 69 | 177 | 427 | 520 | 623 | 1434 | 3283 | 5093 | 5351 | 10_001)
        || matches!(port, 10_074 | 30_718 | 32_414 | 33_848 | 37_810 | 41_794 | 47_808)
}

/// Returns whether UDP `port` belongs to a VPN, a tunnel, a media relay or a game server: IKE,
/// OpenVPN, L2TP, GTP, TURN, IPsec, Zoom, Google Meet, Steam or WireGuard.
#[inline]
pub fn is_stream_port(port: u16) -> bool {
    matches!(port, 500 | 1194 | 1701 | 2152 | 3478..=3481 | 4500 | 8801..=8810)
        || matches!(port, 19_302..=19_309 | 51_820)
        || STEAM_PORTS.contains(&port)
}

/// Returns whether UDP to `port` is syslog, a flow export, RTP, iperf or Aspera, or has the length of a
/// video feed.
#[inline]
fn is_one_way_feed(port: u16, packet_bytes: u16) -> bool {
    matches!(port, 514 | 2055 | 4739 | 5001 | 5004 | 5201 | 6343 | 33_001)
        || (port >= FIRST_UNPRIVILEGED_PORT && is_video_length(packet_bytes.into()))
}

/// Returns whether many legitimate peers or game clients all send from UDP `port`.
#[inline]
pub fn is_peer_port(port: u16) -> bool {
    is_peer_to_peer_port(port) || matches!(port, 3074 | 3659 | 27_005 | 41_641)
}
