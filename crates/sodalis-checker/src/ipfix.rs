//! A minimal IPFIX encoder (RFC 7011) for sampled TCP flows.

use std::net::IpAddr;

pub const SYN: u8 = 0x02;
pub const ACK: u8 = 0x10;

const VERSION: u16 = 10;
const TEMPLATE_SET_ID: u16 = 2;
const IPV4_TEMPLATE_ID: u16 = 256;
const IPV6_TEMPLATE_ID: u16 = 257;
const RECORD_BYTES_PER_MESSAGE: usize = 1300;
/// Information element and length of protocol, ports, TCP flags, packets, bytes, sampling interval and
/// duration.
const COMMON_FIELDS: [(u16, u16); 8] =
    [(4, 1), (7, 2), (11, 2), (6, 1), (2, 4), (1, 4), (34, 4), (161, 1)];

#[derive(Clone, Copy)]
pub struct FlowRecord {
    pub source: IpAddr,
    pub destination: IpAddr,
    pub source_port: u16,
    pub destination_port: u16,
    pub tcp_flags: u8,
    pub packet_count: u32,
    pub packet_bytes: u32,
    pub sampling_interval: u32,
}

/// A message that carries its own template, so that a restarted collector decodes it.
pub struct Message {
    bytes: Vec<u8>,
    pub record_count: u32,
}

impl Message {
    /// Returns the datagram with the header fields that change from one send to the next.
    pub fn stamp_header(&mut self, export_time: u32, sequence_number: u32) -> &[u8] {
        self.bytes[4..8].copy_from_slice(&export_time.to_be_bytes());
        self.bytes[8..12].copy_from_slice(&sequence_number.to_be_bytes());
        &self.bytes
    }
}

pub fn encode_messages(records: &[FlowRecord]) -> Vec<Message> {
    let families = [
        (true, IPV4_TEMPLATE_ID, [(8, 4), (12, 4)]),
        (false, IPV6_TEMPLATE_ID, [(27, 16), (28, 16)]),
    ];
    let mut messages = Vec::new();
    for (is_ipv4, template_id, address_fields) in families {
        let fields = [&address_fields[..], &COMMON_FIELDS].concat();
        let record_length: u16 = fields.iter().map(|(_, length)| length).sum();
        let family: Vec<_> =
            records.iter().filter(|record| record.source.is_ipv4() == is_ipv4).collect();
        for chunk in family.chunks(RECORD_BYTES_PER_MESSAGE / usize::from(record_length)) {
            let field_count = fields.len() as u16;
            let template_set_length = 8 + 4 * field_count;
            let data_set_length = 4 + record_length * chunk.len() as u16;
            let mut words = vec![VERSION, 16 + template_set_length + data_set_length];
            words.extend([0; 6]);
            words.extend([TEMPLATE_SET_ID, template_set_length, template_id, field_count]);
            words.extend(fields.iter().flat_map(|&(element, length)| [element, length]));
            words.extend([template_id, data_set_length]);
            let mut bytes: Vec<u8> = words.into_iter().flat_map(u16::to_be_bytes).collect();
            chunk.iter().for_each(|record| encode_record(record, &mut bytes));
            messages.push(Message { bytes, record_count: chunk.len() as u32 });
        }
    }
    messages
}

fn encode_record(record: &FlowRecord, bytes: &mut Vec<u8>) {
    const TCP: u8 = 6;
    for address in [record.source, record.destination] {
        match address {
            IpAddr::V4(address) => bytes.extend(address.octets()),
            IpAddr::V6(address) => bytes.extend(address.octets()),
        }
    }
    bytes.push(TCP);
    bytes.extend(
        [record.source_port, record.destination_port].into_iter().flat_map(u16::to_be_bytes),
    );
    bytes.push(record.tcp_flags);
    let counters =
        [record.packet_count, record.packet_count * record.packet_bytes, record.sampling_interval];
    bytes.extend(counters.into_iter().flat_map(u32::to_be_bytes));
    // A duration of 0 puts all packets into the epoch of the record's arrival.
    bytes.push(0);
}
