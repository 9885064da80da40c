//! Encoders of export datagrams with arbitrary fields, for tests. `sodalis-generator` encodes whole
//! records instead.

pub const EXPORT_SECONDS: u32 = 1_800_000_000;
pub const EXPORT_MILLIS: u64 = EXPORT_SECONDS as u64 * 1000;

/// An element, its length and its value.
pub type Field = (u16, u16, u64);
/// Added to an element for its reverse direction.
pub const REVERSE: u16 = 0x8000;
/// 11.0.0.1 to 10.0.0.2.
pub const ADDRESSES: [Field; 2] = [(8, 4, 0x0b00_0001), (12, 4, 0x0a00_0002)];

pub fn encode_halfwords(values: &[u16]) -> Vec<u8> {
    values.iter().flat_map(|value| value.to_be_bytes()).collect()
}

pub fn encode_words(values: &[u32]) -> Vec<u8> {
    values.iter().flat_map(|value| value.to_be_bytes()).collect()
}

pub fn encode_set(set_id: u16, body: &[u8]) -> Vec<u8> {
    [&encode_halfwords(&[set_id, body.len() as u16 + 4]), body].concat()
}

pub fn encode_specifiers(fields: &[Field]) -> Vec<u8> {
    let encode = |&(element, length, _): &Field| {
        encode_halfwords(&[element, length, 0, 29_305][..if element >= REVERSE { 4 } else { 2 }])
    };
    fields.iter().flat_map(encode).collect()
}

pub fn encode_values(fields: &[Field]) -> Vec<u8> {
    let encode =
        |&(_, length, value): &Field| value.to_be_bytes().into_iter().skip(8 - length as usize);
    fields.iter().flat_map(encode).collect()
}

/// `set_id` is 2 for IPFIX, and 0 for NetFlow v9.
pub fn encode_template(set_id: u16, template_id: u16, fields: &[Field]) -> Vec<u8> {
    let header = encode_halfwords(&[template_id, fields.len() as u16]);
    encode_set(set_id, &[header, encode_specifiers(fields)].concat())
}

/// Returns the IPFIX template 256 and one record of it, with [`ADDRESSES`] and `fields`.
pub fn encode_flow(fields: &[Field]) -> Vec<u8> {
    encode_record(&[&ADDRESSES, fields].concat())
}

/// Returns the IPFIX template 256 and one record of it, with only `fields`.
pub fn encode_record(fields: &[Field]) -> Vec<u8> {
    [encode_template(2, 256, fields), encode_set(256, &encode_values(fields))].concat()
}

/// Returns an IPFIX options template, whose scope is the first field, and one record of it.
pub fn encode_options(fields: &[Field]) -> Vec<u8> {
    let template = [encode_halfwords(&[900, fields.len() as u16, 1]), encode_specifiers(fields)];
    [encode_set(3, &template.concat()), encode_set(900, &encode_values(fields))].concat()
}

pub fn encode_ipfix_at(
    export_seconds: u32,
    domain_id: u32,
    sequence_number: u32,
    sets: &[u8],
) -> Vec<u8> {
    let start = encode_halfwords(&[10, sets.len() as u16 + 16]);
    [&start, &encode_words(&[export_seconds, sequence_number, domain_id]), sets].concat()
}

pub fn encode_ipfix_message(domain_id: u32, sequence_number: u32, sets: &[u8]) -> Vec<u8> {
    encode_ipfix_at(EXPORT_SECONDS, domain_id, sequence_number, sets)
}

pub fn encode_ipfix(sets: &[u8]) -> Vec<u8> {
    encode_ipfix_message(1, 0, sets)
}

pub fn encode_netflow9(uptime_millis: u32, sets: &[u8]) -> Vec<u8> {
    [&encode_words(&[9 << 16, uptime_millis, EXPORT_SECONDS, 0, 1]), sets].concat()
}

/// Returns a packet from 192.0.2.1 to 10.0.0.2.
pub fn encode_ipv4(protocol: u8, flags_and_offset: u16, payload: &[u8]) -> Vec<u8> {
    let length = payload.len() as u16 + 20;
    let header = encode_halfwords(&[0x4500, length, 7, flags_and_offset, protocol.into(), 0]);
    [&header[..], &[192, 0, 2, 1, 10, 0, 0, 2], payload].concat()
}

pub fn encode_udp(payload: &[u8]) -> Vec<u8> {
    [&encode_halfwords(&[5000, 2055, payload.len() as u16 + 8, 0]), payload].concat()
}

pub fn encode_ethernet(ethertype: u16, payload: &[u8]) -> Vec<u8> {
    [&[0; 12][..], &ethertype.to_be_bytes(), payload].concat()
}

/// Returns an sFlow sample or flow record.
pub fn encode_structure(format: u32, body: &[u8]) -> Vec<u8> {
    let padded_length = body.len().next_multiple_of(4);
    let padding = vec![0; padded_length - body.len()];
    [&encode_words(&[format, padded_length as u32]), body, &padding].concat()
}

pub fn encode_sampled_header(header_protocol: u32, header: &[u8]) -> Vec<u8> {
    let fields = encode_words(&[header_protocol, 1500, 4, header.len() as u32]);
    encode_structure(1, &[&fields, header].concat())
}

/// Returns a datagram of agent 198.51.100.1 with a sample for each flow record, taken on ingress
/// of interface 3. The interval of sample `i` is `100 * (i + 1)`.
pub fn encode_sflow(flow_records: &[Vec<u8>]) -> Vec<u8> {
    let mut datagram = encode_words(&[5, 1, 0xc633_6401, 0, 1, 0, flow_records.len() as u32]);
    for (number, flow_record) in (1..).zip(flow_records) {
        let fields = encode_words(&[number, 3, 100 * number, 0, 0, 3, 4, 1]);
        datagram.extend(encode_structure(1, &[&fields[..], flow_record].concat()));
    }
    datagram
}
