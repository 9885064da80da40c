//! The bulk of a member's records, on which no result depends.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};

use crate::member::Member;
use crate::random::Key;
use crate::record::{ACK, PSH, SYN, TCP, UDP};
use crate::site::Vector;
use crate::sources::{IPV4_PREFIX_COUNT, get_ipv4_network};
use crate::{FlowRecord, Format, Scenario, Traffic};

/// One record in this many is IPv6.
const IPV6_DIVISOR: usize = 8;
/// The protocol, source port, flags and packet length of connection set-up, DNS, QUIC and HTTPS.
const ORDINARY_KINDS: [(u8, u16, u8, u16); 4] =
    [(TCP, 49_152, SYN, 60), (UDP, 53, 0, 120), (UDP, 443, 0, 1250), (TCP, 443, ACK | PSH, 1400)];

/// Appends `count` filler records for `member`, IPv4 first.
pub(crate) fn append_filler(
    traffic: &Traffic,
    member: &Member,
    key: Key,
    count: usize,
    output: &mut Vec<FlowRecord>,
) {
    let get_key = |index: usize| key.derive_key(index as u64);
    if traffic.parameters.scenario.is_spoofed() {
        output.extend((0..count).map(|index| create_spoofed_syn(traffic, member, get_key(index))));
        return;
    }
    let ipv4_count = count - count / IPV6_DIVISOR;
    output.extend((0..ipv4_count).map(|index| create_ordinary_flow(member, false, get_key(index))));
    output.extend(
        (ipv4_count..count).map(|index| create_ordinary_flow(member, true, get_key(index))),
    );
}

/// The source is uniform over the public /24s outside the model, so that a site's counts are exact.
#[inline(always)]
fn create_spoofed_syn(traffic: &Traffic, member: &Member, key: Key) -> FlowRecord {
    let first_index = traffic.get_first_unused_index();
    let index = first_index + key.draw_below(IPV4_PREFIX_COUNT - first_index);
    let source = Ipv4Addr::from(get_ipv4_network(traffic.address_key, index) | key.0 as u32 & 0xff);
    let src_port = (key.0 >> 8) as u16 | 0x400;
    let mut record = FlowRecord { src_port, ..Vector::Syn.create_record(source.into(), member) };
    if traffic.parameters.scenario == Scenario::SpoofedUnused {
        record.dst_addr = member.addresses.get_own_unused_address();
    }
    record
}

/// Returns web, QUIC, DNS or connection set-up traffic to a random customer.
#[inline(always)]
fn create_ordinary_flow(member: &Member, is_ipv6: bool, key: Key) -> FlowRecord {
    let bits = key.derive_key(0).0;
    // A log-uniform rank is Zipf distributed with exponent 1.
    let source_rank = (bits as u32 >> 8) >> key.draw_below(24);
    let source_bits = source_rank.wrapping_mul(0x9e37_79b1) >> 4;
    let src_addr: IpAddr = if is_ipv6 {
        Ipv6Addr::from(0x2a0 << 116 | u128::from(source_bits) << 80 | 1).into()
    } else {
        Ipv4Addr::from(0x4000_0000 | source_bits).into()
    };
    let variant = (bits >> 32) as u8;
    // The IPv6 customers share one /48, which connection set-up at these rates would flood. A table
    // avoids a branch that no processor could predict.
    let kind = usize::from((variant >= 2) | is_ipv6)
        + usize::from(variant >= 16)
        + usize::from(variant >= 80);
    let (protocol, src_port, tcp_flags, packet_bytes) = ORDINARY_KINDS[kind];
    let is_long = u32::from((member.format != Format::Sflow) & (variant >= 16));
    FlowRecord {
        src_addr,
        dst_addr: member.addresses.get_customer_address(is_ipv6, key.0 as u32),
        protocol,
        src_port,
        dst_port: if tcp_flags == SYN { 443 } else { (bits >> 40) as u16 | 0x8000 },
        tcp_flags,
        packets: 1 + is_long * (bits >> 62) as u32,
        packet_bytes,
        duration_millis: is_long * ((bits >> 52) as u32 & 0x3ff),
    }
}
