//! The headers before the first IP header: Ethernet, its tags, MPLS, pseudowires and PPP.

use super::IpPacket;
use crate::cursor::Cursor;
use crate::health::SkipReason::{self, NotIp, Truncated, Unsupported};

const ETHERTYPE_IPV4: u16 = 0x0800;
const ETHERTYPE_IPV6: u16 = 0x86dd;
/// Transparent Ethernet bridging: a whole frame follows.
const ETHERTYPE_ETHERNET: u16 = 0x6558;
const ETHERTYPE_MPLS: u16 = 0x8847;
const ETHERTYPE_MPLS_MULTICAST: u16 = 0x8848;
const ETHERTYPE_PPPOE_SESSION: u16 = 0x8864;
/// Each pseudowire has two readings, so the work is exponential in their nesting.
const MAX_PSEUDOWIRE_DEPTH: u32 = 2;

impl<'a> IpPacket<'a> {
    #[inline(always)]
    pub fn parse_ethernet(frame: &'a [u8]) -> Result<Self, SkipReason> {
        Self::parse_ethertype(ETHERTYPE_ETHERNET, frame)
    }

    pub fn parse_mpls(labels: &'a [u8]) -> Result<Self, SkipReason> {
        Self::parse_ethertype(ETHERTYPE_MPLS, labels)
    }

    /// Parses the bytes after the last MPLS label.
    pub fn parse_mpls_payload(payload: &'a [u8]) -> Result<Self, SkipReason> {
        Self::parse_ip(find_ip_in_mpls_payload(payload, 0)?)
    }

    /// Parses `bytes`, which follow `ethertype`.
    #[inline(always)]
    pub fn parse_ethertype(ethertype: u16, bytes: &'a [u8]) -> Result<Self, SkipReason> {
        Self::parse_ip(find_ip_header(ethertype, bytes, 0)?)
    }

    pub fn parse_ppp(frame: &'a [u8]) -> Result<Self, SkipReason> {
        Self::parse_ip(find_ip_in_ppp(frame)?)
    }
}

/// `depth` is the number of enclosing pseudowires.
#[inline(always)]
fn find_ip_header(mut ethertype: u16, bytes: &[u8], depth: u32) -> Result<&[u8], SkipReason> {
    let mut cursor = Cursor(bytes);
    loop {
        let next_ethertype_offset = match ethertype {
            ETHERTYPE_IPV4 | ETHERTYPE_IPV6 => return Ok(cursor.0),
            ETHERTYPE_ETHERNET => 12,
            // 802.1Q, 802.1ad and the pre-standard QinQ tags.
            0x8100 | 0x88a8 | 0x9100 | 0x9200 | 0x9300 => 2,
            // VN-Tag.
            0x8926 => 4,
            // The 802.1BR E-tag, and Cisco's metadata.
            0x893f | 0x8909 => 6,
            // The 802.1ah service tag, with the customer's addresses.
            0x88e7 => 16,
            // An 802.3 length, with LLC and SNAP (RFC 1042).
            ..=1500 if cursor.0.starts_with(&[0xaa, 0xaa, 3, 0, 0, 0]) => 6,
            ETHERTYPE_MPLS | ETHERTYPE_MPLS_MULTICAST => {
                const BOTTOM_OF_STACK: u32 = 0x100;
                while cursor.read_u32().ok_or(Truncated)? & BOTTOM_OF_STACK == 0 {}
                return find_ip_in_mpls_payload(cursor.0, depth);
            }
            ETHERTYPE_PPPOE_SESSION => return find_ip_in_ppp(cursor.0.get(6..).ok_or(Truncated)?),
            _ => return Err(NotIp),
        };
        cursor.skip_bytes(next_ethertype_offset).ok_or(Truncated)?;
        ethertype = cursor.read_u16().ok_or(Truncated)?;
    }
}

/// The address and control bytes, and the first byte of the protocol, are optional (RFC 1661).
fn find_ip_in_ppp(frame: &[u8]) -> Result<&[u8], SkipReason> {
    match frame.strip_prefix(&[0xff, 3]).unwrap_or(frame) {
        [0, 0x21 | 0x57, packet @ ..] | [0x21 | 0x57, packet @ ..] => Ok(packet),
        [] | [_] => Err(Truncated),
        _ => Err(NotIp),
    }
}

/// Labels do not state what they carry: IP, or an Ethernet frame with or without a control word
/// (RFC 4448). A MAC address can start like any of them (RFC 8469), so each reading is validated.
#[inline(never)]
fn find_ip_in_mpls_payload(payload: &[u8], depth: u32) -> Result<&[u8], SkipReason> {
    const ARP_START: &[u8] = &[8, 6, 0, 1];
    let first_byte = *payload.first().ok_or(Truncated)?;
    // No assigned MAC address starts with this byte, which has the multicast bit.
    if first_byte == 0x45 {
        return Ok(payload);
    }
    if depth == MAX_PSEUDOWIRE_DEPTH {
        return Err(Unsupported);
    }
    let frames = [payload.get(4..).filter(|_| first_byte >> 4 == 0), Some(payload)];
    let inner_headers =
        frames.map(|frame| find_ip_header(ETHERTYPE_ETHERNET, frame?, depth + 1).ok());
    let bare_header = Some(payload).filter(|_| payload.get(12..16) != Some(ARP_START));
    let mut inner_headers = inner_headers.into_iter().flatten();
    (inner_headers.clone().chain(bare_header).find(|header| is_valid_ip_header(header)))
        .or_else(|| inner_headers.next())
        .ok_or(if payload.len() < 40 { Truncated } else { NotIp })
}

/// Tests the checksum of IPv4, which offloading leaves 0, or that IPv6 addresses are assigned.
fn is_valid_ip_header(bytes: &[u8]) -> bool {
    match bytes.first() {
        Some(first_byte @ 0x45..=0x4f) => {
            bytes.get(..usize::from(first_byte & 0xf) * 4).is_some_and(|header| {
                let words = header.as_chunks().0.iter();
                let sum: u32 = words.map(|word| u32::from(u16::from_be_bytes(*word))).sum();
                sum.is_multiple_of(0xffff) || header[10..12] == [0, 0]
            })
        }
        Some(0x60..=0x6f) => [8, 24].into_iter().all(|offset| {
            matches!(bytes.get(offset..), Some([0x20..=0x3f | 0x5f | 0xfc.., ..] | [0, 0x64, ..]))
        }),
        _ => false,
    }
}
