//! NetFlow v5: a 24-byte header and records of 48 bytes.

use std::num::NonZeroU32;

use crate::cursor::Cursor;
use crate::datagram::{DatagramSummary, Output};
use crate::uptime::{compute_uptime_duration, convert_uptime};
use crate::{DatagramError, FlowRecord};

const RECORD_LENGTH: usize = 48;

struct Header {
    record_count: u16,
    uptime_millis: u32,
    export_unix_seconds: u32,
    export_nanos: u32,
    sequence_number: u32,
    engine: u16,
    sampling_interval: Option<NonZeroU32>,
}

pub(crate) fn decode_datagram(
    datagram: &[u8],
    output: &mut Output,
) -> Result<DatagramSummary, DatagramError> {
    let mut cursor = Cursor(datagram);
    let header = read_header(&mut cursor).ok_or(DatagramError::Truncated("NetFlow v5 header"))?;
    let export_unix_millis = match header.export_unix_seconds {
        0 => output.arrival_unix_millis,
        seconds => u64::from(seconds) * 1000 + u64::from(header.export_nanos / 1_000_000),
    };
    for _ in 0..header.record_count {
        let bytes = cursor.read_bytes(RECORD_LENGTH);
        let record = bytes.and_then(|bytes| read_record(bytes, &header, export_unix_millis));
        output.records.push(record.ok_or(DatagramError::Truncated("NetFlow v5 record"))?);
    }
    Ok(DatagramSummary {
        stream_id: header.engine.into(),
        sequence_number: header.sequence_number,
        sequence_increment: Some(header.record_count.into()),
        export_unix_seconds: Some(header.export_unix_seconds),
    })
}

fn read_header(cursor: &mut Cursor) -> Option<Header> {
    let _version = cursor.read_u16()?;
    Some(Header {
        record_count: cursor.read_u16()?,
        uptime_millis: cursor.read_u32()?,
        export_unix_seconds: cursor.read_u32()?,
        export_nanos: cursor.read_u32()?,
        sequence_number: cursor.read_u32()?,
        engine: cursor.read_u16()?,
        // The top two bits are the sampling mode, which some routers leave 0.
        sampling_interval: NonZeroU32::new((cursor.read_u16()? & 0x3fff).into()),
    })
}

fn read_record(bytes: &[u8], header: &Header, export_unix_millis: u64) -> Option<FlowRecord> {
    let mut cursor = Cursor(bytes);
    let (src_addr, dst_addr) = (cursor.read_ipv4()?, cursor.read_ipv4()?);
    let _next_hop = cursor.read_u32()?;
    let (input_interface, _output_interface) = (cursor.read_u16()?, cursor.read_u16()?);
    let (packets, bytes) = (cursor.read_u32()?, cursor.read_u32()?);
    let (start_uptime, end_uptime) = (cursor.read_u32()?, cursor.read_u32()?);
    let (src_port, dst_port) = (cursor.read_u16()?, cursor.read_u16()?);
    let [_padding, tcp_flags, protocol] = cursor.read_array()?;
    Some(FlowRecord {
        src_addr,
        dst_addr,
        protocol: Some(protocol),
        src_port: Some(src_port),
        dst_port: Some(dst_port),
        tcp_flags: Some(tcp_flags),
        packets: Some(packets.into()),
        bytes: Some(bytes.into()),
        sampling_interval: header.sampling_interval,
        duration_millis: compute_uptime_duration(start_uptime, end_uptime),
        end_unix_millis: convert_uptime(end_uptime, header.uptime_millis, export_unix_millis),
        input_interface: Some(input_interface.into()),
        ..FlowRecord::EMPTY
    })
}
