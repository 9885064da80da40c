//! What a single flow record is evidence of.

use std::ops::RangeInclusive;

use sodalis_flow::protocol::{ICMP, ICMPV6, TCP, UDP};
use sodalis_flow::{FlowRecord, RecordKey};
use sodalis_sketch::Service;

use crate::flood::classify::{
    get_amplification_vector, is_peer_port, is_reflection_port, is_stream_port,
};

pub const FIN: u8 = 0x01;
pub const SYN: u8 = 0x02;
pub const RST: u8 = 0x04;
const PSH: u8 = 0x08;
pub const ACK: u8 = 0x10;
pub const CONTROL_FLAGS: u8 = FIN | SYN | RST | PSH | ACK;

pub const FIRST_UNPRIVILEGED_PORT: u16 = 1024;
/// Linux's. Windows and macOS start at 49,152.
pub const FIRST_EPHEMERAL_PORT: u16 = 32_768;

const ICMP_ECHO_REQUEST: u8 = 8;
const ICMPV6_ECHO_REQUEST: u8 = 128;

/// The packets that a client sends in one connection with a few failed logins. A check of the
/// banner has fewer, and a session more.
pub const LOGIN_PACKETS: RangeInclusive<u64> = 11..=60;

/// Returns the sampled packets of `record`. A record without a packet count stands for one packet.
#[inline]
pub fn count_packets(record: &FlowRecord) -> u64 {
    record.packets.unwrap_or(1).max(1)
}

/// Returns whether `record` has only SYNs. Then it is a probe of any address.
#[inline(always)]
pub fn is_syn(record: &FlowRecord) -> bool {
    (record.protocol == Some(TCP)) & (record.tcp_flags == Some(SYN)) & !record.is_later_fragment
}

/// Returns whether `record` is TCP of a connection whose handshake has completed.
#[inline(always)]
pub fn is_established(record: &FlowRecord) -> bool {
    (record.protocol == Some(TCP)) & (record.tcp_flags.unwrap_or(0) & ACK != 0)
}

/// Returns whether `record` is data from a TCP or QUIC server, like most records. Such a record is
/// no probe and has no vector. The test has no branch, because none could be predicted.
#[inline]
pub fn is_server_data(record: &FlowRecord) -> bool {
    let (protocol, flags) = (record.protocol.unwrap_or(0), record.tcp_flags.unwrap_or(0));
    let kinds = find_server_kinds(protocol, flags, record.src_port.unwrap_or(0));
    (kinds != 0) & !record.is_later_fragment
}

/// Returns whether the record of `key` is a server's data. A
/// [`Counter`](crate::Counter) needs those only as [`OmittedRecords`](sodalis_flow::OmittedRecords).
#[inline(always)]
pub fn is_omittable(key: RecordKey) -> bool {
    find_server_kinds(key.protocol, key.tcp_flags, key.src_port) != 0
}

const TCP_SERVER: u8 = 1;
const QUIC_SERVER: u8 = 2;

/// Returns the kinds of server whose data have these fields.
#[inline(always)]
fn find_server_kinds(protocol: u8, tcp_flags: u8, source_port: u16) -> u8 {
    /// The kinds that each value of each of the four bytes allows. The lookups take half the
    /// instructions of comparisons.
    static KINDS: [[u8; 256]; 4] = {
        let (mut tables, mut index) = ([[0; 256]; 4], 0);
        while index < 256 {
            let flags = index as u8 & CONTROL_FLAGS;
            let has_data = flags & ACK != 0 && flags != SYN | ACK && flags != RST | ACK;
            tables[1][index] = (has_data as u8 * TCP_SERVER) | QUIC_SERVER;
            tables[2][index] = ((index as u16) < FIRST_UNPRIVILEGED_PORT >> 8) as u8 * TCP_SERVER;
            tables[3][index] = TCP_SERVER;
            index += 1;
        }
        tables[0][TCP as usize] = TCP_SERVER;
        tables[0][UDP as usize] = QUIC_SERVER;
        tables[2][443 >> 8] |= QUIC_SERVER;
        tables[3][443 & 0xff] |= QUIC_SERVER;
        tables
    };
    let [port_high, port_low] = source_port.to_be_bytes();
    let get_kinds = |table: usize, byte: u8| KINDS[table][usize::from(byte)];
    get_kinds(0, protocol)
        & get_kinds(1, tcp_flags)
        & get_kinds(2, port_high)
        & get_kinds(3, port_low)
}

/// Returns whether `record` is a probe, given that it is addressed to unused space. Anything that
/// could answer a spoofed packet is backscatter and comes from a victim.
#[inline(always)]
pub fn is_probe(record: &FlowRecord) -> bool {
    let source_port = record.get_ports().map(|(source_port, _)| source_port);
    match record.protocol {
        Some(TCP) => match record.get_tcp_flags() {
            // A victim's challenge ACK leaves from the attacked service's port.
            Some(ACK) => is_sent_to_service(record) && has_payload_sizes(record, TCP_PROBE_BYTES),
            Some(flags) => has_probe_flags(record, flags),
            // Without flags, the direction follows from the ports: a server listens on the lower.
            None => record.get_ports().is_some_and(|(source_port, destination_port)| {
                !is_server_port(TCP, source_port) && destination_port < source_port
            }),
        },
        Some(UDP) => source_port.is_some_and(|port| !is_server_port(UDP, port)),
        // Echo, timestamp, information and address mask requests.
        Some(ICMP) => matches!(record.get_icmp_type(), Some(ICMP_ECHO_REQUEST | 13 | 15 | 17)),
        Some(ICMPV6) => record.get_icmp_type() == Some(ICMPV6_ECHO_REQUEST),
        Some(SCTP) => is_sctp_init(record),
        _ => false,
    }
}

/// The IP payload of a TCP segment without data, with room for a link header that the exporter counts.
const TCP_PROBE_BYTES: RangeInclusive<u64> = 0..=80;

/// Returns whether the TCP `flags` of `record` are those of a SYN, FIN or Xmas scan. Every answer has ACK
/// or RST.
#[inline(always)]
fn has_probe_flags(record: &FlowRecord, flags: u8) -> bool {
    const URG: u8 = 0x20;
    flags & (SYN | ACK) == SYN
        || flags & (ACK | RST) == 0
            && flags & (FIN | PSH | URG) != 0
            && has_payload_sizes(record, TCP_PROBE_BYTES)
}

const SCTP: u8 = 132;

/// Returns whether the SCTP `record` has only INIT chunks. Exporters state no chunk type, but a plain ABORT
/// has only 16 bytes, and an INIT ACK with its cookie has over 100.
fn is_sctp_init(record: &FlowRecord) -> bool {
    /// The first INIT and the retransmissions that RFC 9260 recommends.
    const MAX_INIT_COUNT: u64 = 9;
    !record.is_later_fragment
        && record.packets <= Some(MAX_INIT_COUNT)
        && has_payload_sizes(record, 20..=100)
}

/// Returns whether the mean size of the packets of `record`, without their IP header, is in `sizes`.
#[inline]
fn has_payload_sizes(record: &FlowRecord, sizes: RangeInclusive<u64>) -> bool {
    let header_bytes = if record.dst_addr.is_ipv6() { 40 } else { 20 };
    let [min_bytes, max_bytes] = [sizes.start(), sizes.end()]
        .map(|size| count_packets(record).saturating_mul(header_bytes + size));
    record.bytes.is_some_and(|bytes| (min_bytes..=max_bytes).contains(&bytes))
}

/// Returns whether the TCP `record` goes from a client's port to a service's.
#[inline]
fn is_sent_to_service(record: &FlowRecord) -> bool {
    record.get_ports().is_some_and(|(source_port, destination_port)| {
        is_service_port(TCP, destination_port) && !is_service_port(TCP, source_port)
    })
}

/// Returns whether the unsampled TCP `record` could be a probe of an ACK or null scan and its retry: at most
/// two segments without options or data. Idle connections and exporters without flags give such records too.
#[inline(always)]
pub fn is_bare_segment(record: &FlowRecord) -> bool {
    record.tcp_flags.is_some_and(|flags| flags & !ACK == 0)
        && record.sampling_interval.is_none_or(|interval| interval.get() == 1)
        && record.packets <= Some(2)
        // Some exporters count the padding of an Ethernet frame.
        && has_payload_sizes(record, 20..=26)
        && is_sent_to_service(record)
}

/// Returns whether `record` is a probe, given that it is addressed to used space.
#[inline(always)]
pub fn is_used_space_probe(record: &FlowRecord) -> bool {
    match record.protocol {
        Some(TCP) => record.get_tcp_flags().is_some_and(|flags| has_probe_flags(record, flags)),
        // A UDP request looks the same whether it succeeds, so only the amplification protocols
        // that nobody uses across the Internet count.
        Some(UDP) => {
            let port = record.dst_port.unwrap_or(0);
            get_amplification_vector(port).is_some() && !is_session_port(port) && is_probe(record)
        }
        _ => is_probe(record),
    }
}

#[inline(always)]
pub fn is_login_port(port: u16) -> bool {
    matches!(port, 22 | 23 | 2222 | 2323 | 3389 | 5900)
}

/// Returns whether the TCP `record` has the start of its connection, and whether it has the end.
#[inline]
pub fn find_connection_boundaries(record: &FlowRecord) -> [bool; 2] {
    [SYN, FIN | RST].map(|flags| record.tcp_flags.unwrap_or(0) & flags != 0)
}

/// Returns whether UDP on `port` is DNS, NTP, QUIC, a VPN or a media relay, whose servers talk to
/// many client ports.
#[inline]
pub fn is_session_port(port: u16) -> bool {
    matches!(port, 53 | 123 | 443 | 1194 | 3478 | 4500 | 8801 | 51820)
}

/// Returns whether a packet from `port` is a server's reply.
#[inline]
pub fn is_server_port(protocol: u8, port: u16) -> bool {
    (1..FIRST_UNPRIVILEGED_PORT).contains(&port)
        || match protocol {
            UDP => is_reflection_port(port) || is_stream_port(port) || is_peer_port(port),
            _ => get_service(protocol, port) != Service::Other,
        }
}

/// Returns whether a UDP probe from `source_port` to `port` may be the reply of a server on an unknown port. If a
/// spoofed flood of that server has one source port, the replies look like a scan of that port.
#[inline]
pub fn may_be_udp_reply(source_port: u16, port: u16) -> bool {
    source_port < FIRST_EPHEMERAL_PORT && !is_service_port(UDP, port) && !is_reflection_port(port)
}

/// Returns whether a client would choose `port` for its service, and not at random.
#[inline]
pub fn is_service_port(protocol: u8, port: u16) -> bool {
    port < FIRST_UNPRIVILEGED_PORT || get_service(protocol, port) != Service::Other
}

/// Returns whether `port` is the default of eDonkey, BitTorrent, IPFS, Bitcoin or Ethereum, whose
/// peers try many stale addresses.
#[inline]
pub fn is_peer_to_peer_port(port: u16) -> bool {
    matches!(port, 4001 | 4662 | 4672 | 6881..=6889 | 8333 | 30303 | 51413)
}

/// Like [`is_peer_to_peer_port`], with the ports of Ethereum's consensus layer. Scanners look for other
/// services on those too, so they are exempt only in used space.
#[inline]
pub fn is_used_space_peer_port(port: u16) -> bool {
    is_peer_to_peer_port(port) || matches!(port, 9000 | 13000)
}

/// Returns the service that a probe of IP protocol `protocol` to `port` is addressed to.
pub fn get_service(protocol: u8, port: u16) -> Service {
    match (protocol, port) {
        (ICMP | ICMPV6, _) => Service::Icmp,
        (TCP, 22 | 2222) => Service::Ssh,
        (TCP, 23 | 2323) => Service::Telnet,
        (TCP, 80 | 81 | 8000 | 8080 | 8888) => Service::Http,
        (TCP, 443 | 8443) | (UDP, 443) => Service::Https,
        (TCP, 139 | 445) | (UDP, 137) => Service::Smb,
        (_, 3389) => Service::Rdp,
        (TCP, 5900..=5903) => Service::Vnc,
        (TCP, 21) | (UDP, 69) => Service::Ftp,
        (TCP, 25 | 110 | 143 | 465 | 587 | 993 | 995) => Service::Mail,
        (_, 53) | (UDP, 5353) => Service::Dns,
        (UDP, 123) => Service::Ntp,
        (UDP, 161) => Service::Snmp,
        (_, 5060 | 5061) => Service::Sip,
        (UDP, 1900) => Service::Ssdp,
        (_, 389) | (TCP, 636) => Service::Ldap,
        (TCP, 1433 | 1521 | 3306 | 5432 | 6379 | 9200 | 27017) | (_, 11211) => Service::Database,
        (TCP, 1080 | 3128) => Service::Proxy,
        (UDP, 500 | 4500 | 51820) | (TCP, 1723) | (_, 1194) => Service::Vpn,
        (TCP, 2375 | 5555 | 7547 | 8291 | 8728) | (UDP, 623) => Service::Management,
        (TCP, 102 | 502 | 20000 | 44818) | (UDP, 47808) => Service::Industrial,
        _ => Service::Other,
    }
}
