//! IP packets inside IP packets.

use super::IpPacket;
use crate::address_space::AddressSpace;
use crate::cursor::Cursor;
use crate::health::SkipReason::{self, NotIp, Truncated};
use crate::protocol::UDP;

const MAX_TUNNEL_DEPTH: usize = 4;

/// The inner packet, or `None` if the captured bytes end within the tunnel's header.
type InnerPacket<'a> = Option<Result<IpPacket<'a>, SkipReason>>;

#[derive(Clone, Copy)]
pub(crate) enum Tunnel {
    /// IP in IP, which includes SRv6.
    Ip,
    Ethernet,
    EtherIp,
    Mpls,
    Gre,
    Vxlan,
    Geneve,
    Gtp,
    L2tp,
}

impl Tunnel {
    pub fn identify_transport(protocol: u8, dst_port: Option<u16>) -> Option<Self> {
        Some(match (protocol, dst_port) {
            (4 | 41, _) => Self::Ip,
            (47, _) | (UDP, Some(4754)) => Self::Gre,
            (97, _) => Self::EtherIp,
            (137, _) | (UDP, Some(6635)) => Self::Mpls,
            (143, _) => Self::Ethernet,
            (UDP, Some(1701)) => Self::L2tp,
            (UDP, Some(2152)) => Self::Gtp,
            (UDP, Some(4789 | 4790 | 8472)) => Self::Vxlan,
            (UDP, Some(6081)) => Self::Geneve,
            _ => return None,
        })
    }

    fn parse_payload(self, mut cursor: Cursor) -> InnerPacket {
        Some(match self {
            Self::Ip => IpPacket::parse_ip(cursor.0),
            Self::Ethernet => IpPacket::parse_ethernet(cursor.0),
            Self::EtherIp => IpPacket::parse_ethernet(cursor.0.get(2..)?),
            Self::Mpls => IpPacket::parse_mpls(cursor.0),
            Self::Gre => parse_gre(cursor)?,
            Self::Gtp => parse_gtp(cursor)?,
            Self::L2tp => parse_l2tp(cursor)?,
            // RFC 7348. With flag 4, the generic protocol extension names the payload.
            Self::Vxlan => match cursor.read_array::<8>()? {
                [flags, _, _, 1 | 2, ..] if flags & 4 != 0 => IpPacket::parse_ip(cursor.0),
                _ => IpPacket::parse_ethernet(cursor.0),
            },
            // RFC 8926 section 3.4.
            Self::Geneve => {
                let option_word_count = usize::from(cursor.read_u16()? >> 8 & 0x3f);
                let ethertype = cursor.read_u16()?;
                IpPacket::parse_ethertype(ethertype, cursor.0.get(4 + 4 * option_word_count..)?)
            }
        })
    }
}

impl IpPacket<'_> {
    #[inline(always)]
    pub(super) fn find_tunnel(&self) -> Option<Tunnel> {
        let dst_port = Cursor(self.payload).read_u32().map(|ports| ports as u16);
        Tunnel::identify_transport(self.protocol, dst_port).filter(|_| self.fragment.offset == 0)
    }

    /// Returns the packet inside the tunnels that the member's network carries. A tunnel that enters
    /// `space` from outside stays closed: its sender could hide a flood behind any inner header.
    pub(super) fn remove_tunnels(mut self, space: &AddressSpace) -> Result<Self, SkipReason> {
        for _ in 0..MAX_TUNNEL_DEPTH {
            let Some(tunnel) = self.find_tunnel() else { break };
            if space.is_inbound(self.src_addr, self.dst_addr) {
                break;
            }
            let payload = self.payload.get(if self.protocol == UDP { 8 } else { 0 }..);
            match payload.and_then(|payload| tunnel.parse_payload(Cursor(payload))) {
                Some(Ok(inner)) => self = inner,
                None | Some(Err(Truncated)) if self.is_truncated => return Err(Truncated),
                _ => break,
            }
        }
        Ok(self)
    }
}

/// RFC 2784 and RFC 2890, with ERSPAN types I to III.
fn parse_gre(mut cursor: Cursor) -> InnerPacket {
    const ROUTING_AND_VERSION: u16 = 0x4007;
    const CHECKSUM_AND_KEY: u16 = 0xa000;
    const SEQUENCE_NUMBER: u16 = 0x1000;

    let (flags, ethertype) = (cursor.read_u16()?, cursor.read_u16()?);
    if flags & ROUTING_AND_VERSION != 0 {
        return Some(Err(NotIp));
    }
    cursor.skip_bytes(4 * (flags & (CHECKSUM_AND_KEY | SEQUENCE_NUMBER)).count_ones() as usize)?;
    let erspan_length = match ethertype {
        0x88be if flags & SEQUENCE_NUMBER == 0 => 0,
        0x88be => 8,
        0x22eb => 12 + 8 * usize::from(cursor.0.get(11)? & 1),
        _ => return Some(IpPacket::parse_ethertype(ethertype, cursor.0)),
    };
    Some(IpPacket::parse_ethernet(cursor.0.get(erspan_length..)?))
}

/// GTP-U (3GPP TS 29.281 section 5).
fn parse_gtp(mut cursor: Cursor) -> InnerPacket {
    const USER_DATA: u8 = 0xff;
    let [flags @ 0x30..=0x37, USER_DATA, ..] = cursor.read_array::<8>()? else {
        return Some(Err(NotIp));
    };
    if flags & 7 != 0 {
        let mut has_extension = cursor.read_array::<4>()?[3] != 0 && flags & 4 != 0;
        while has_extension {
            let word_count = usize::from(cursor.read_u8()?.max(1));
            has_extension = *cursor.read_bytes(4 * word_count - 1)?.last()? != 0;
        }
    }
    Some(IpPacket::parse_ip(cursor.0))
}

/// A data message of L2TP version 2 (RFC 2661 section 3.1).
fn parse_l2tp(mut cursor: Cursor) -> InnerPacket {
    const TYPE_AND_VERSION: u16 = 0x800f;
    let flags = cursor.read_u16()?;
    if flags & TYPE_AND_VERSION != 2 {
        return Some(Err(NotIp));
    }
    let [has_length, has_sequence, has_offset] = [0x4000, 0x800, 0x200].map(|bit| flags & bit != 0);
    cursor.skip_bytes(4 + 2 * usize::from(has_length) + 4 * usize::from(has_sequence))?;
    let padding_length = if has_offset { cursor.read_u16()? } else { 0 };
    Some(IpPacket::parse_ppp(cursor.0.get(padding_length.into()..)?))
}
