//! Export datagrams in a packet capture. Other traffic in the capture is ignored.

use std::error::Error;
use std::net::{IpAddr, SocketAddr};

use super::duplicates::{DuplicateFilter, Transmission};
use super::framing::{has_export_framing, split_datagrams};
use super::pcap::{Frame, FrameReader};
use super::reassembly::Reassembler;
use super::source::{Input, RecordSource};
use crate::bounded_map::BoundedMap;
use crate::cursor::Cursor;
use crate::datagram::{ExportProtocol, MAX_EXPORTERS};
use crate::packet::IpPacket;
use crate::{Decoder, FlowRecord, protocol};

const UDP_HEADER_LENGTH: usize = 8;
const USUAL_COLLECTOR_PORTS: [u16; 5] = [2055, 4739, 6343, 9995, 9996];
const DNS_PORT: u16 = 53;
const LINUX_COOKED: u16 = 113;
const LINUX_COOKED_V2: u16 = 276;
const MISSING_FRAGMENTS: &str =
    "the capture lacks IP fragments, which a filter by port omits; filter by host instead";

pub(super) struct CaptureSource {
    reader: FrameReader,
    reassembler: Reassembler,
    /// For each exporter, the first fragments that were not completed.
    incomplete_counts: BoundedMap<IpAddr, u64>,
    packet_count: u64,
    has_export_datagram: bool,
    collectors: Collectors,
    duplicates: DuplicateFilter,
}

impl CaptureSource {
    pub fn open_input(input: Input) -> Result<Self, String> {
        Ok(Self {
            reader: FrameReader::open_input(input).map_err(|error| error.to_string())?,
            reassembler: Reassembler::new(),
            incomplete_counts: BoundedMap::new(MAX_EXPORTERS),
            packet_count: 0,
            has_export_datagram: false,
            collectors: Collectors(BoundedMap::new(MAX_EXPORTERS)),
            duplicates: DuplicateFilter::new(),
        })
    }

    fn decode_packet(
        &mut self,
        decoder: &mut Decoder,
        records: &mut Vec<FlowRecord>,
    ) -> Result<bool, Box<dyn Error>> {
        let Some(frame) = self.reader.read_frame()? else { return Ok(false) };
        let Some(packet) = parse_frame(&frame)?.filter(|ip| ip.protocol == protocol::UDP) else {
            return Ok(true);
        };
        let reassembled;
        let mut udp = packet.payload;
        if packet.fragment.has_more || packet.fragment.offset != 0 {
            let is_first = packet.fragment.offset == 0 && !self.reassembler.has_fragment(&packet);
            reassembled =
                self.reassembler.add_fragment(&packet, frame.unix_millis).unwrap_or_default();
            // Only the error for a truncated datagram tells a first fragment of an export from others.
            if is_first && self.collectors.parse_export_datagram(packet.dst_addr, udp).is_err() {
                self.has_export_datagram = true;
                *self.incomplete_counts.get_or_insert_with(packet.src_addr, || 0) += 1;
            }
            udp = &reassembled;
            if let Ok(Some(_)) = self.collectors.parse_export_datagram(packet.dst_addr, udp)
                && let Some(count) = self.incomplete_counts.get_mut(&packet.src_addr)
            {
                *count = count.saturating_sub(1);
            }
        }
        if let Some(([src_port, dst_port], payload)) =
            self.collectors.parse_export_datagram(packet.dst_addr, udp)?
        {
            self.has_export_datagram = true;
            let (source, millis) = (SocketAddr::new(packet.src_addr, src_port), frame.unix_millis);
            let transmission = Transmission {
                source,
                destination: SocketAddr::new(packet.dst_addr, dst_port),
                packet_id: packet.fragment.identification,
                unix_millis: millis,
                has_all_interfaces: matches!(frame.link_type, LINUX_COOKED | LINUX_COOKED_V2),
            };
            for datagram in split_datagrams(payload) {
                self.duplicates.decode_once(transmission, datagram, || {
                    let record_count = records.len();
                    // As on a socket, a malformed datagram is counted in its exporter's health.
                    let _ = decoder.decode_datagram(source, millis, datagram, records);
                    records.len() > record_count
                });
            }
        }
        Ok(true)
    }
}

type PortsAndPayload<'a> = ([u16; 2], &'a [u8]);

/// The destinations of the well-formed export datagrams so far.
struct Collectors(BoundedMap<SocketAddr, ()>);

impl Collectors {
    /// Returns the ports and the payload of an export datagram. Other protocols can start with
    /// the same bytes, so a malformed one counts only if it is addressed to a collector.
    fn parse_export_datagram<'a>(
        &mut self,
        dst_addr: IpAddr,
        udp: &'a [u8],
    ) -> Result<Option<PortsAndPayload<'a>>, String> {
        let Some((header, payload)) = udp.split_first_chunk::<UDP_HEADER_LENGTH>() else {
            return Ok(None);
        };
        let Some(protocol) = ExportProtocol::identify_datagram(payload) else { return Ok(None) };
        let [src_port, dst_port, length] =
            [0, 2, 4].map(|index| u16::from_be_bytes([header[index], header[index + 1]]));
        let length = usize::from(length).saturating_sub(UDP_HEADER_LENGTH);
        let destination = SocketAddr::new(dst_addr, dst_port);
        let has_usual_ports = USUAL_COLLECTOR_PORTS.contains(&dst_port) && src_port != DNS_PORT;
        if !has_usual_ports && self.0.get_mut(&destination).is_none() {
            let first = split_datagrams(payload).next().unwrap_or(payload);
            let first_length = if first.len() < payload.len() { first.len() } else { length };
            if !has_export_framing(protocol, first, first_length) {
                return Ok(None);
            }
            self.0.insert_entry(destination, ());
        }
        let datagram = payload.get(..length).ok_or_else(|| {
            format!("only {} of {length} bytes were captured; use snapshot length 0", payload.len())
        })?;
        Ok(Some(([src_port, dst_port], datagram)))
    }
}

impl RecordSource for CaptureSource {
    fn read_unit(
        &mut self,
        decoder: &mut Decoder,
        records: &mut Vec<FlowRecord>,
    ) -> Result<bool, String> {
        let has_packet = self
            .decode_packet(decoder, records)
            .map_err(|cause| format!("packet {}: {cause}", self.packet_count + 1))?;
        self.packet_count += u64::from(has_packet);
        if !has_packet {
            for (&address, &count) in self.incomplete_counts.iter_entries().filter(|it| *it.1 > 0) {
                decoder.count_malformed_datagrams(address, count, MISSING_FRAGMENTS);
            }
        }
        if !has_packet && self.packet_count > 0 && !self.has_export_datagram {
            return Err(format!(
                "none of the {} packets is a NetFlow, IPFIX or sFlow datagram; capture the \
                 exporter's output, not the traffic itself",
                self.packet_count
            ));
        }
        Ok(has_packet)
    }
}

/// Returns `None` for a frame that holds no IP packet.
fn parse_frame<'a>(frame: &Frame<'a>) -> Result<Option<IpPacket<'a>>, String> {
    const BSD_LOOPBACK: u16 = 0;
    const ETHERNET: u16 = 1;
    const RAW_IP: u16 = 101;
    const OPENBSD_LOOPBACK: u16 = 108;
    const RAW_IPV4: u16 = 228;
    const RAW_IPV6: u16 = 229;

    let bytes = frame.bytes;
    let parse_ip = |header_length| IpPacket::parse_ip(bytes.get(header_length..)?).ok();
    let parse_cooked = |ethertype_offset, header_length| {
        let ethertype = Cursor(bytes.get(ethertype_offset..)?).read_u16()?;
        IpPacket::parse_ethertype(ethertype, bytes.get(header_length..)?).ok()
    };
    match frame.link_type {
        ETHERNET => Ok(IpPacket::parse_ethernet(bytes).ok()),
        RAW_IP | RAW_IPV4 | RAW_IPV6 => Ok(parse_ip(0)),
        BSD_LOOPBACK | OPENBSD_LOOPBACK => Ok(parse_ip(4)),
        LINUX_COOKED => Ok(parse_cooked(14, 16)),
        LINUX_COOKED_V2 => Ok(parse_cooked(0, 20)),
        other => {
            Err(format!("link type {other} is not Ethernet, raw IP, loopback or Linux cooked"))
        }
    }
}
