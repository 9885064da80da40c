//! sFlow version 5 (sflow.org, July 2004): XDR-encoded packet samples.

use std::net::IpAddr;
use std::num::NonZeroU32;

use crate::address_space::AddressSpace;
use crate::agent_drops::{DropTable, SamplerState};
use crate::cursor::Cursor;
use crate::datagram::{DatagramSummary, Output};
use crate::health::SkipReason;
use crate::packet::IpPacket;
use crate::{DatagramError, Direction, FlowRecord, protocol};

// Sample formats of enterprise 0.
const FLOW_SAMPLE: u32 = 1;
const COUNTER_SAMPLE: u32 = 2;
const EXPANDED_FLOW_SAMPLE: u32 = 3;
const EXPANDED_COUNTER_SAMPLE: u32 = 4;

// Flow record formats of enterprise 0.
const SAMPLED_HEADER: u32 = 1;
const SAMPLED_IPV4: u32 = 3;
const SAMPLED_IPV6: u32 = 4;

// Values of `header_protocol`.
const HEADER_ETHERNET: u32 = 1;
const HEADER_PPP: u32 = 7;
const HEADER_IPV4: u32 = 11;
const HEADER_IPV6: u32 = 12;
const HEADER_MPLS: u32 = 13;
const HEADER_PACKET_OVER_SONET: u32 = 14;

/// The interface of a packet that the device itself sent or received.
const NO_INTERFACE: u32 = 0x3fff_ffff;

/// Returns the agent address, which identifies the exporter whatever relays its datagrams.
pub(crate) fn read_agent_address(datagram: &[u8]) -> Option<IpAddr> {
    read_version_and_agent(&mut Cursor(datagram))?.filter(|address| !address.is_unspecified())
}

pub(crate) fn read_sub_agent_id(datagram: &[u8]) -> Option<u32> {
    let mut cursor = Cursor(datagram);
    read_version_and_agent(&mut cursor)?;
    cursor.read_u32()
}

pub(crate) fn read_sequence_number(datagram: &[u8]) -> Option<u32> {
    let mut cursor = Cursor(datagram);
    read_version_and_agent(&mut cursor)?;
    let _sub_agent_id = cursor.read_u32()?;
    cursor.read_u32()
}

fn read_version_and_agent(cursor: &mut Cursor) -> Option<Option<IpAddr>> {
    let _version = cursor.read_u32()?;
    match cursor.read_u32()? {
        0 => Some(None),
        1 => cursor.read_ipv4().map(Some),
        2 => cursor.read_ipv6().map(Some),
        _ => None,
    }
}

/// With `drops`, the intervals also cover the samples that `agent` has dropped.
pub(crate) fn decode_datagram(
    datagram: &[u8],
    agent: IpAddr,
    mut drops: Option<&mut DropTable>,
    output: &mut Output,
) -> Result<DatagramSummary, DatagramError> {
    let mut cursor = Cursor(datagram);
    let [sub_agent_id, sequence_number, _uptime, sample_count] =
        read_version_and_agent(&mut cursor)
            .and_then(|_| read_words(&mut cursor))
            .ok_or(DatagramError::Truncated("sFlow header"))?;
    for _ in 0..sample_count {
        let (format, body) =
            read_structure(&mut cursor).ok_or(DatagramError::Truncated("sFlow sample"))?;
        match format {
            FLOW_SAMPLE | EXPANDED_FLOW_SAMPLE => {
                let arrival_millis = output.arrival_unix_millis;
                let find_interval = |source, state: SamplerState| match &mut drops {
                    Some(drops) if state.drops > 0 => {
                        drops.correct_interval((agent, sub_agent_id, source), state, arrival_millis)
                    }
                    _ => state.sampling_rate,
                };
                read_flow_sample(body, format == EXPANDED_FLOW_SAMPLE, find_interval, output)
                    .ok_or(DatagramError::Truncated("sFlow flow sample"))?;
            }
            COUNTER_SAMPLE | EXPANDED_COUNTER_SAMPLE => {}
            _ => output.counters.count_skipped(SkipReason::Unsupported),
        }
    }
    Ok(DatagramSummary {
        stream_id: sub_agent_id,
        sequence_number,
        sequence_increment: Some(1),
        export_unix_seconds: None,
    })
}

fn read_words<const N: usize>(cursor: &mut Cursor) -> Option<[u32; N]> {
    let (words, _) = cursor.read_bytes(N * 4)?.as_chunks();
    Some(std::array::from_fn(|index| u32::from_be_bytes(words[index])))
}

/// Reads a format number and an opaque body, whose length excludes XDR's padding to 4 bytes.
fn read_structure<'a>(cursor: &mut Cursor<'a>) -> Option<(u32, Cursor<'a>)> {
    let [format, length] = read_words(cursor)?;
    let body = cursor.read_bytes(length as usize)?;
    let padding_length = body.len().next_multiple_of(4) - body.len();
    cursor.skip_bytes(padding_length.min(cursor.0.len()))?;
    Some((format, Cursor(body)))
}

/// Reads the type and index of a data source or an interface. The compact encoding packs the type
/// into the bits above `index_bits`.
fn read_entity(cursor: &mut Cursor, is_expanded: bool, index_bits: u32) -> Option<[u32; 2]> {
    if is_expanded {
        read_words(cursor)
    } else {
        cursor.read_u32().map(|word| [word >> index_bits, word & ((1 << index_bits) - 1)])
    }
}

/// Returns the index of an entity that is one interface.
fn get_interface([kind, index]: [u32; 2]) -> Option<u32> {
    (kind == 0 && index != 0 && index != NO_INTERFACE).then_some(index)
}

/// Returns `None` if the sample is truncated.
fn read_flow_sample(
    mut cursor: Cursor,
    is_expanded: bool,
    find_interval: impl FnOnce([u32; 2], SamplerState) -> u32,
    output: &mut Output,
) -> Option<()> {
    let _sequence_number = cursor.read_u32()?;
    let source = read_entity(&mut cursor, is_expanded, 24)?;
    let [sampling_rate, sample_pool, drops] = read_words(&mut cursor)?;
    let interval = find_interval(source, SamplerState { sampling_rate, sample_pool, drops });
    let data_source = get_interface(source);
    // Agents differ in whether the total is the data source's or their own, so none are added.
    output.counters.agent_drops = output.counters.agent_drops.max(drops.into());
    let input_interface = get_interface(read_entity(&mut cursor, is_expanded, 30)?);
    let output_interface = get_interface(read_entity(&mut cursor, is_expanded, 30)?);

    let (mut header, mut ip_fields) = (None, None);
    for _ in 0..cursor.read_u32()? {
        match read_structure(&mut cursor)? {
            (SAMPLED_HEADER, body) => header = Some(body),
            (format @ (SAMPLED_IPV4 | SAMPLED_IPV6), body) => ip_fields = Some((format, body)),
            _ => {}
        }
    }
    let record = output.records.push_mut(FlowRecord::EMPTY);
    record.sampling_interval = NonZeroU32::new(interval);
    (record.end_unix_millis, record.duration_millis) = (output.arrival_unix_millis, Some(0));
    record.input_interface = input_interface;
    record.direction = match data_source {
        Some(_) if data_source == input_interface => Some(Direction::Ingress),
        Some(_) if data_source == output_interface => Some(Direction::Egress),
        _ => None,
    };
    let result = header.map_or(Err(SkipReason::NotIp), |body| {
        read_sampled_header(body, output.address_space, record)
    });
    let result = result.or_else(|reason| {
        let (format, body) = ip_fields.ok_or(reason)?;
        read_sampled_ip(body, format == SAMPLED_IPV6, record).ok_or(SkipReason::Truncated)
    });
    if let Some((format, body)) = ip_fields.filter(|_| result.is_ok()) {
        fill_transport_fields(body, format == SAMPLED_IPV6, record);
    }
    if let Err(reason) = result {
        output.records.pop();
        output.counters.count_skipped(reason);
    }
    Some(())
}

#[inline(always)]
fn read_sampled_header(
    mut cursor: Cursor,
    space: Option<&AddressSpace>,
    record: &mut FlowRecord,
) -> Result<(), SkipReason> {
    let [header_protocol, frame_length, _stripped, header_length] =
        read_words(&mut cursor).ok_or(SkipReason::Truncated)?;
    let header = cursor.read_bytes(header_length as usize).ok_or(SkipReason::Truncated)?;
    let packet = match header_protocol {
        HEADER_ETHERNET => IpPacket::parse_ethernet(header),
        HEADER_IPV4 | HEADER_IPV6 => IpPacket::parse_ip(header),
        HEADER_MPLS => IpPacket::parse_mpls(header),
        HEADER_PPP | HEADER_PACKET_OVER_SONET => IpPacket::parse_ppp(header),
        _ => Err(SkipReason::Unsupported),
    };
    record.bytes = Some(frame_length.into());
    packet?.fill_record(space, record)
}

/// Supplies the ports and flags that a short sampled header lacks, unless the two records describe
/// different layers of a tunnel.
fn fill_transport_fields(cursor: Cursor, is_ipv6: bool, record: &mut FlowRecord) {
    let get_key = |record: &FlowRecord| (record.src_addr, record.dst_addr, record.protocol);
    let mut stated = FlowRecord::EMPTY;
    if read_sampled_ip(cursor, is_ipv6, &mut stated).is_some()
        && get_key(&stated) == get_key(record)
        && !record.is_later_fragment
    {
        record.src_port = record.src_port.or(stated.src_port);
        record.dst_port = record.dst_port.or(stated.dst_port);
        record.tcp_flags = record.tcp_flags.or(stated.tcp_flags);
    }
}

fn read_sampled_ip(mut cursor: Cursor, is_ipv6: bool, record: &mut FlowRecord) -> Option<()> {
    let [length, ip_protocol] = read_words(&mut cursor)?;
    let read_address = if is_ipv6 { Cursor::read_ipv6 } else { Cursor::read_ipv4 };
    (record.src_addr, record.dst_addr) = (read_address(&mut cursor)?, read_address(&mut cursor)?);
    let [src_port, dst_port, tcp_flags] = read_words(&mut cursor)?;
    let ip_protocol = ip_protocol as u8;
    record.protocol = Some(ip_protocol);
    if matches!(ip_protocol, protocol::TCP | protocol::UDP) {
        (record.src_port, record.dst_port) = (Some(src_port as u16), Some(dst_port as u16));
    }
    record.tcp_flags = (ip_protocol == protocol::TCP).then_some(tcp_flags as u8);
    (record.packets, record.bytes) = (Some(1), Some(length.into()));
    Some(())
}
