//! IPFIX (RFC 7011) and NetFlow v9 (RFC 3954).

use bytes::BufMut;

use super::{Header, MAX_DATAGRAM_BYTES, append_zeros, put_address};
use crate::FlowRecord;

const IPV4_TEMPLATE_ID: u16 = 256;
const IPV6_TEMPLATE_ID: u16 = 257;
const OPTIONS_TEMPLATE_ID: u16 = 258;
const OBSERVATION_DOMAIN: u32 = 1;
const SET_HEADER_BYTES: usize = 4;

/// An information element and its length.
type Field = (u16, u16);

const IPV4_FIELDS: [Field; 2] = [(8, 4), (12, 4)];
const IPV6_FIELDS: [Field; 2] = [(27, 16), (28, 16)];
/// Ports, protocol, TCP flags, input and output interface, packets and bytes.
const COMMON_FIELDS: [Field; 8] =
    [(7, 2), (11, 2), (4, 1), (6, 1), (10, 2), (14, 2), (2, 4), (1, 4)];
const SAMPLING_INTERVAL_FIELD: Field = (34, 4);

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Dialect {
    Ipfix,
    Netflow9,
}

impl Dialect {
    /// Returns the records that fit in one datagram.
    pub(super) fn get_capacity(self, is_ipv6: bool) -> usize {
        let header_bytes = if self == Self::Ipfix { 16 } else { 20 };
        // Three bytes are reserved for the padding of the set.
        (MAX_DATAGRAM_BYTES - header_bytes - SET_HEADER_BYTES - 3) / self.get_record_bytes(is_ipv6)
    }

    fn list_fields(self, is_ipv6: bool) -> impl Iterator<Item = Field> + Clone {
        let addresses = if is_ipv6 { IPV6_FIELDS } else { IPV4_FIELDS };
        let times = match self {
            Self::Ipfix => [(152, 8), (153, 8)],
            Self::Netflow9 => [(22, 4), (21, 4)],
        };
        addresses.into_iter().chain(COMMON_FIELDS).chain(times)
    }

    #[inline(always)]
    fn get_record_bytes(self, is_ipv6: bool) -> usize {
        self.list_fields(is_ipv6).map(|(_, length)| usize::from(length)).sum()
    }
}

/// Appends a datagram with every template, and the options record of the sampling interval.
pub(super) fn encode_templates(dialect: Dialect, header: Header, output: &mut Vec<u8>) {
    let (template_set_id, options_set_id) = if dialect == Dialect::Ipfix { (2, 3) } else { (0, 1) };
    // The scope is observationDomainId in IPFIX and the system in NetFlow v9. IPFIX counts all
    // fields and the scope fields; NetFlow v9 gives the bytes of the scope and option specifiers.
    let options_template = match dialect {
        Dialect::Ipfix => [OPTIONS_TEMPLATE_ID, 2, 1, 149, 4],
        Dialect::Netflow9 => [OPTIONS_TEMPLATE_ID, 4, 4, 1, 4],
    };
    put_message(dialect, header, 4, output, |output| {
        put_set(template_set_id, output, |output| {
            for (template_id, is_ipv6) in [(IPV4_TEMPLATE_ID, false), (IPV6_TEMPLATE_ID, true)] {
                let fields = dialect.list_fields(is_ipv6);
                output.put_u16(template_id);
                output.put_u16(fields.clone().count() as u16);
                fields.for_each(|field| put_field(field, output));
            }
        });
        put_set(options_set_id, output, |output| {
            options_template.into_iter().for_each(|word| output.put_u16(word));
            put_field(SAMPLING_INTERVAL_FIELD, output);
        });
        put_set(OPTIONS_TEMPLATE_ID, output, |output| {
            output.put_u32(OBSERVATION_DOMAIN);
            output.put_u32(header.sampling_interval.into());
        });
    });
}

/// Appends a datagram with `records`, which are all of one address family.
pub(super) fn encode_data(
    dialect: Dialect,
    header: Header,
    records: &[FlowRecord],
    output: &mut Vec<u8>,
) {
    let is_ipv6 = records[0].src_addr.is_ipv6();
    let template_id = if is_ipv6 { IPV6_TEMPLATE_ID } else { IPV4_TEMPLATE_ID };
    put_message(dialect, header, records.len(), output, |output| {
        put_set(template_id, output, |output| {
            let body = append_zeros(output, records.len() * dialect.get_record_bytes(is_ipv6));
            // Constant arguments leave each loop without a branch or a length check.
            match (dialect, is_ipv6) {
                (Dialect::Ipfix, false) => {
                    put_records(Dialect::Ipfix, false, header, records, body)
                }
                (Dialect::Netflow9, false) => {
                    put_records(Dialect::Netflow9, false, header, records, body)
                }
                _ => put_records(dialect, true, header, records, body),
            }
        });
    });
}

#[inline(always)]
fn put_records(
    dialect: Dialect,
    is_ipv6: bool,
    header: Header,
    records: &[FlowRecord],
    body: &mut [u8],
) {
    for (mut output, record) in
        body.chunks_exact_mut(dialect.get_record_bytes(is_ipv6)).zip(records)
    {
        assert!((record.src_addr.is_ipv6(), record.dst_addr.is_ipv6()) == (is_ipv6, is_ipv6));
        put_record(dialect, header, record, &mut output);
    }
}

#[inline(always)]
fn put_record(dialect: Dialect, header: Header, record: &FlowRecord, output: &mut &mut [u8]) {
    put_address(output, record.src_addr);
    put_address(output, record.dst_addr);
    output.put_u16(record.src_port);
    output.put_u16(record.dst_port);
    output.put_slice(&[record.protocol, record.tcp_flags, 0, 1, 0, 2]);
    output.put_u32(record.packets);
    output.put_u32(record.get_byte_count());
    match dialect {
        Dialect::Ipfix => {
            output.put_u64(header.unix_millis.saturating_sub(record.duration_millis.into()));
            output.put_u64(header.unix_millis);
        }
        Dialect::Netflow9 => {
            output.put_u32(header.get_uptime_millis().wrapping_sub(record.duration_millis));
            output.put_u32(header.get_uptime_millis());
        }
    }
}

fn put_field((element, length): Field, output: &mut Vec<u8>) {
    output.put_u16(element);
    output.put_u16(length);
}

/// `record_count` includes template and options records, as the NetFlow v9 header requires.
fn put_message(
    dialect: Dialect,
    header: Header,
    record_count: usize,
    output: &mut Vec<u8>,
    put_sets: impl FnOnce(&mut Vec<u8>),
) {
    let start = output.len();
    match dialect {
        Dialect::Ipfix => output.put_slice(&[0, 10, 0, 0]),
        Dialect::Netflow9 => {
            output.put_u16(9);
            output.put_u16(record_count as u16);
            output.put_u32(header.get_uptime_millis());
        }
    }
    output.put_u32(header.get_unix_seconds());
    output.put_u32(header.sequence);
    output.put_u32(OBSERVATION_DOMAIN);
    put_sets(output);
    if dialect == Dialect::Ipfix {
        set_length(&mut output[start..]);
    }
}

fn put_set(set_id: u16, output: &mut Vec<u8>, put_body: impl FnOnce(&mut Vec<u8>)) {
    let start = output.len();
    output.put_u16(set_id);
    output.put_u16(0);
    put_body(output);
    output.resize(start + (output.len() - start).next_multiple_of(4), 0);
    set_length(&mut output[start..]);
}

/// Fills in the length field of a message or set.
fn set_length(bytes: &mut [u8]) {
    let length = bytes.len() as u16;
    bytes[2..4].copy_from_slice(&length.to_be_bytes());
}
