//! Converts byte counts of the link or transport layer to IP lengths, which the detection rules compare.

use crate::{FlowRecord, protocol};

pub(crate) const ETHERNET_HEADER_BYTES: u64 = 14;
/// The length of a VLAN tag, and of an MPLS label.
pub(crate) const TAG_BYTES: u64 = 4;
/// The frame check sequence. No export states whether its counters include it.
const CHECKSUM_BYTES: u64 = 4;
/// Ethernet pads a shorter IP packet to this length.
const MIN_ETHERNET_PAYLOAD_BYTES: u64 = 46;
/// The timestamps that most TCP segments have.
const TCP_OPTION_BYTES: u64 = 12;

/// Returns whether `packet_bytes` is the IP length of seven MPEG transport packets in UDP, by themselves or in RTP
/// or SRT, over either IP version.
#[inline]
pub fn is_video_length(packet_bytes: u64) -> bool {
    matches!(packet_bytes, 1344 | 1356 | 1360 | 1364 | 1376 | 1380)
}

impl FlowRecord {
    /// Subtracts `header_bytes` for each packet, but leaves the shortest possible IP and transport headers. A
    /// checksum and two further tags are subtracted only if that gives a length which a rule compares exactly.
    pub(crate) fn remove_link_overhead(&mut self, header_bytes: u64) {
        let Some((packets @ 1.., bytes)) = self.packets.zip(self.bytes) else { return };
        let mean_bytes = (bytes / packets).saturating_sub(header_bytes);
        let is_known_length = |extra_bytes: &u64| match mean_bytes.saturating_sub(*extra_bytes) {
            MIN_ETHERNET_PAYLOAD_BYTES => {
                *extra_bytes <= CHECKSUM_BYTES && bytes.is_multiple_of(packets)
            }
            length => self.protocol == Some(protocol::UDP) && is_video_length(length),
        };
        let candidates = [0, 1, 2].map(|tag_count| CHECKSUM_BYTES + tag_count * TAG_BYTES);
        let extra_bytes = [0].into_iter().chain(candidates).find(is_known_length).unwrap_or(0);
        let overhead_bytes = packets.saturating_mul(header_bytes.saturating_add(extra_bytes));
        let min_bytes = packets.saturating_mul(self.get_min_header_bytes()).min(bytes);
        self.bytes = Some(bytes.saturating_sub(overhead_bytes).max(min_bytes));
    }

    /// Adds the headers to a count of payload bytes. TCP is assumed to have options, because a client's ACKs
    /// would otherwise have the length of crafted ones.
    pub(crate) fn add_header_bytes(&mut self) {
        let option_bytes = if self.protocol == Some(protocol::TCP) { TCP_OPTION_BYTES } else { 0 };
        let packets = self.packets.unwrap_or(0);
        let header_bytes = packets.saturating_mul(self.get_min_header_bytes() + option_bytes);
        self.bytes = self.bytes.map(|bytes| bytes.saturating_add(header_bytes));
    }

    fn get_min_header_bytes(&self) -> u64 {
        let transport_bytes = match self.protocol.filter(|_| !self.is_fragment()) {
            Some(protocol::TCP) => 20,
            Some(protocol::UDP) => 8,
            _ => 0,
        };
        transport_bytes + if self.src_addr.is_ipv4() { 20 } else { 40 }
    }
}
