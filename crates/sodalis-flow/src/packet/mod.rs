//! Link, IP and transport headers, of sampled packets and of captured export datagrams.

mod link;
mod tunnel;

use std::net::IpAddr;

pub(crate) use self::tunnel::Tunnel;
use crate::address_space::AddressSpace;
use crate::cursor::Cursor;
use crate::health::SkipReason;
use crate::{FlowRecord, protocol};

/// The most that link headers, tags, labels, padding and the frame check sequence add to an IP packet.
const MAX_LINK_OVERHEAD_BYTES: u64 = 64;

/// An IP packet, which may be captured in part.
#[derive(Clone, Copy)]
pub(crate) struct IpPacket<'a> {
    pub src_addr: IpAddr,
    pub dst_addr: IpAddr,
    /// For IPv6, the value after the extension headers.
    pub protocol: u8,
    pub fragment: Fragment,
    /// The captured part of the payload.
    pub payload: &'a [u8],
    /// The stated length, with the header. It is 0 with segmentation offload.
    length: u32,
    /// Whether the captured bytes end before `length`.
    is_truncated: bool,
}

#[derive(Clone, Copy, Default)]
pub(crate) struct Fragment {
    pub identification: u32,
    /// In bytes.
    pub offset: usize,
    pub has_more: bool,
}

impl<'a> IpPacket<'a> {
    #[inline(always)]
    pub fn parse_ip(bytes: &'a [u8]) -> Result<Self, SkipReason> {
        match bytes.first() {
            Some(0x45..=0x4f) => Self::parse_ipv4(bytes).ok_or(SkipReason::Truncated),
            Some(0x60..=0x6f) => Self::parse_ipv6(bytes).ok_or(SkipReason::Truncated),
            Some(_) => Err(SkipReason::NotIp),
            None => Err(SkipReason::Truncated),
        }
    }

    #[inline(always)]
    fn parse_ipv4(bytes: &'a [u8]) -> Option<Self> {
        let mut cursor = Cursor(bytes);
        let [version_and_length, _service] = cursor.read_array()?;
        let total_length = cursor.read_u16()?;
        let (identification, flags_and_offset) = (cursor.read_u16()?, cursor.read_u16()?);
        let [_time_to_live, protocol, _, _] = cursor.read_array()?;
        let header_length = usize::from(version_and_length & 0xf) * 4;
        Some(Self {
            src_addr: cursor.read_ipv4()?,
            dst_addr: cursor.read_ipv4()?,
            protocol,
            fragment: Fragment {
                identification: identification.into(),
                offset: usize::from(flags_and_offset & 0x1fff) * 8,
                has_more: flags_and_offset & 0x2000 != 0,
            },
            payload: strip_trailer(bytes, total_length).get(header_length..).unwrap_or_default(),
            length: total_length.into(),
            is_truncated: bytes.len() < total_length.into(),
        })
    }

    #[inline(always)]
    fn parse_ipv6(bytes: &'a [u8]) -> Option<Self> {
        let mut cursor = Cursor(bytes);
        cursor.skip_bytes(4)?;
        let payload_length = cursor.read_u16()?;
        let [protocol, _hop_limit] = cursor.read_array()?;
        let mut packet = Self {
            src_addr: cursor.read_ipv6()?,
            dst_addr: cursor.read_ipv6()?,
            protocol,
            fragment: Fragment::default(),
            payload: strip_trailer(cursor.0, payload_length),
            length: u32::from(payload_length) + 40,
            is_truncated: cursor.0.len() < payload_length.into(),
        };
        while packet.fragment.offset == 0 && packet.skip_extension_header().is_some() {}
        Some(packet)
    }

    /// Returns `None` at the upper-layer header, or where the captured bytes end.
    fn skip_extension_header(&mut self) -> Option<()> {
        const HOP_BY_HOP: u8 = 0;
        const ROUTING: u8 = 43;
        const FRAGMENT: u8 = 44;
        const AUTHENTICATION: u8 = 51;
        const DESTINATION_OPTIONS: u8 = 60;

        let mut cursor = Cursor(self.payload);
        let [next_header, length] = cursor.read_array()?;
        let header_length = match self.protocol {
            HOP_BY_HOP | ROUTING | DESTINATION_OPTIONS => (usize::from(length) + 1) * 8,
            AUTHENTICATION => (usize::from(length) + 2) * 4,
            FRAGMENT => {
                let offset_and_flags = cursor.read_u16()?;
                self.fragment = Fragment {
                    identification: cursor.read_u32()?,
                    offset: (offset_and_flags & 0xfff8).into(),
                    has_more: offset_and_flags & 1 != 0,
                };
                8
            }
            _ => return None,
        };
        self.protocol = next_header;
        self.payload = self.payload.get(header_length..).unwrap_or_default();
        Some(())
    }

    /// Makes `record` describe this packet, or with `space` the one that it tunnels. The fields that
    /// the exporter supplies are kept, unless they describe the tunnel.
    #[inline(always)]
    pub fn fill_record(
        &self,
        space: Option<&AddressSpace>,
        record: &mut FlowRecord,
    ) -> Result<(), SkipReason> {
        match space.filter(|_| self.find_tunnel().is_some()) {
            None => self.copy_fields(record),
            Some(space) => {
                let inner = self.remove_tunnels(space)?;
                if inner.length != self.length {
                    (record.bytes, record.src_port, record.dst_port) = (None, None, None);
                }
                inner.copy_fields(record);
            }
        }
        Ok(())
    }

    #[inline(always)]
    fn copy_fields(&self, record: &mut FlowRecord) {
        let packets = record.packets.unwrap_or(1).max(1);
        let stated_bytes = packets.checked_mul(self.length.into()).filter(|&bytes| bytes > 0);
        // The rules need IP lengths. A frame's length has the link layer too, and some agents state that of
        // the sampled header instead. A far longer frame has several packets, through segmentation offload.
        let max_frame_bytes = u64::from(self.length) + MAX_LINK_OVERHEAD_BYTES;
        let is_one_packet = |bytes| packets == 1 && self.length > 0 && bytes <= max_frame_bytes;
        record.bytes = record.bytes.filter(|&it| it > 0 && !is_one_packet(it)).or(stated_bytes);
        record.packets = Some(packets);
        (record.src_addr, record.dst_addr) = (self.src_addr, self.dst_addr);
        record.protocol = Some(self.protocol);
        record.is_later_fragment = self.fragment.offset != 0;

        let header = if record.is_later_fragment { &[] } else { self.payload };
        let has_ports = matches!(self.protocol, protocol::TCP | protocol::UDP);
        let mut ports = Cursor(header);
        record.src_port = ports.read_u16().or(record.src_port).filter(|_| has_ports);
        record.dst_port = ports.read_u16().or(record.dst_port).filter(|_| has_ports);
        let tcp_flags = header.get(13).copied().or(record.tcp_flags);
        record.tcp_flags = tcp_flags.filter(|_| self.protocol == protocol::TCP);
        record.icmp_type =
            header.first().copied().or(record.icmp_type).filter(|_| record.is_icmp());
    }
}

/// Removes link-layer padding. With segmentation offload, `stated_length` is 0.
fn strip_trailer(bytes: &[u8], stated_length: u16) -> &[u8] {
    bytes.get(..stated_length.into()).filter(|_| stated_length != 0).unwrap_or(bytes)
}
