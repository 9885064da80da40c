//! Export to the files that `sodalis replay` reads.

use std::fs::File;
use std::io::{self, BufWriter, Write};
use std::net::Ipv4Addr;
use std::path::Path;

use bytes::BufMut;

use super::{DatagramSink, Format, put_packet_headers};
use crate::FlowRecord;
use crate::record::EPHEMERAL_PORT;

/// Little-endian pcap 2.4 with microsecond timestamps, a 65,535-byte snapshot and Ethernet.
const PCAP_HEADER: [u32; 6] = [0xa1b2_c3d4, 0x0004_0002, 0, 0, 65_535, 1];
const ETHERNET_HEADER_BYTES: usize = 14;
const IPV4_HEADER_BYTES: usize = 20;
const UDP_HEADER_BYTES: usize = 8;

/// Writes IPFIX as an RFC 5655 file, and the other formats as a packet capture.
pub struct FileSink {
    writer: BufWriter<File>,
    format: Format,
}

impl FileSink {
    /// Creates `path_stem` with the extension `ipfix` or `pcap`.
    pub fn create_file(path_stem: &Path, format: Format) -> io::Result<Self> {
        let extension = if format == Format::Ipfix { "ipfix" } else { "pcap" };
        let mut writer = BufWriter::new(File::create(path_stem.with_extension(extension))?);
        if format != Format::Ipfix {
            writer.write_all(PCAP_HEADER.map(u32::to_le_bytes).as_flattened())?;
        }
        Ok(Self { writer, format })
    }

    pub fn close_file(mut self) -> io::Result<()> {
        self.writer.flush()
    }

    fn write_frame(&mut self, datagram: &[u8], unix_millis: u64) -> io::Result<()> {
        let udp_bytes = UDP_HEADER_BYTES + datagram.len();
        let frame_bytes = (ETHERNET_HEADER_BYTES + IPV4_HEADER_BYTES + udp_bytes) as u32;
        let loopback = Ipv4Addr::LOCALHOST.into();
        let collector_port = if self.format == Format::Sflow { 6343 } else { 2055 };
        let packet = FlowRecord {
            packet_bytes: (IPV4_HEADER_BYTES + udp_bytes) as u16,
            ..FlowRecord::new_udp(loopback, loopback, EPHEMERAL_PORT, collector_port)
        };
        let (seconds, microseconds) = (unix_millis / 1000, unix_millis % 1000 * 1000);
        let mut headers = Vec::new();
        for word in [seconds as u32, microseconds as u32, frame_bytes, frame_bytes] {
            headers.put_u32_le(word);
        }
        put_packet_headers(&mut headers, &packet);
        for word in [packet.src_port, packet.dst_port, udp_bytes as u16, 0] {
            headers.put_u16(word);
        }
        self.writer.write_all(&headers)?;
        self.writer.write_all(datagram)
    }
}

impl DatagramSink for FileSink {
    fn write_batch(
        &mut self,
        batch: &[u8],
        datagram_bytes: usize,
        unix_millis: u64,
    ) -> io::Result<()> {
        if self.format == Format::Ipfix {
            return self.writer.write_all(batch);
        }
        batch
            .chunks(datagram_bytes)
            .try_for_each(|datagram| self.write_frame(datagram, unix_millis))
    }
}
