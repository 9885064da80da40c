//! Exports whose fields are incomplete, or contradict each other.

use sodalis_flow::{Decoder, FlowRecord};

use crate::support::*;

#[test]
fn sampled_packet_has_its_ip_length_whatever_the_frame_adds() {
    let header = &encode_ipv4(17, 0, &[1; 448])[..128];
    for (frame_length, expected) in [(132, 468), (482, 468), (486, 468), (502, 468), (9000, 9000)] {
        let fields = [&encode_words(&[11, frame_length, 4, 128]), header].concat();
        let datagram = encode_sflow(&[encode_structure(1, &fields)]);
        assert_eq!(TestDecoder::new().decode_record(&datagram).bytes, Some(expected));
    }
}

#[test]
fn sampled_ipv4_supplies_the_flags_that_a_short_header_lacks() {
    let header = encode_sampled_header(11, &encode_ipv4(6, 0, &[1; 20])[..26]);
    for (source, expected) in [(0xc000_0201, Some(0x12)), (0xc000_0202, None)] {
        let fields = encode_words(&[40, 6, source, 0x0a00_0002, 257, 257, 0x12, 0]);
        let mut datagram = encode_sflow(&[[&header[..], &encode_structure(3, &fields)].concat()]);
        // The sample's number of flow records.
        datagram[67] = 2;
        assert_eq!(TestDecoder::new().decode_record(&datagram).tcp_flags, expected);
    }
}

#[test]
fn longer_of_the_prefixes_of_sflow_agent_and_sender_applies() {
    let tables = ["address = '198.51.100.0/28'", "address = '198.51.100.9'\nsampling_interval = 7"];
    let datagram = encode_sflow(&[encode_sampled_header(11, &encode_ipv4(1, 0, &[]))]);
    let mut decoder = TestDecoder(Decoder::new(parse_policy(&tables)));
    let records = decoder.decode_from("198.51.100.9:1", &datagram);
    assert_eq!(records[0].sampling_interval.map(u32::from), Some(7));
}

#[test]
fn icmp_type_is_read_from_the_source_port_or_reported_missing() {
    let mut decoder = TestDecoder::create_for_member();
    for _ in 0..16 {
        decoder.decode_flow(&[(4, 1, 1), (7, 2, 0), (11, 2, 0)]);
    }
    assert!(decoder.join_warnings().contains("16 ICMP records without a type"));
    for port in [8, 0x0800] {
        let records = decoder.decode_flow(&[(4, 1, 1), (7, 2, port), (11, 2, 0)]);
        assert_eq!(records[0].get_icmp_type(), Some(8));
    }
    assert!(!decoder.join_warnings().contains("ICMP"));
}

#[test]
fn ipv4_mapped_addresses_are_ipv4() {
    let template = encode_template(2, 256, &[(27, 16, 0), (28, 16, 0)]);
    let row = encode_words(&[0, 0, 0xffff, 0x0b00_0001, 0, 0, 0xffff, 0x0a00_0002]);
    let sets = [template, encode_set(256, &row)].concat();
    let record = TestDecoder::create_for_member().decode_record(&encode_ipfix(&sets));
    assert_eq!([record.src_addr, record.dst_addr], ["11.0.0.1", "10.0.0.2"].map(parse_address));
}

/// Decodes a record whose flags are 0, and whose two ports are `port`.
fn decode_with_ports(decoder: &mut TestDecoder, protocol: u64, port: u64) -> FlowRecord {
    decoder.decode_flow(&[(4, 1, protocol), (7, 2, port), (11, 2, port), (6, 1, 0)])[0]
}

/// `softflowd -T ip` exports such records.
#[test]
fn protocol_0_is_unknown_until_the_exporter_states_another() {
    let mut decoder = TestDecoder::create_for_member();
    assert_eq!(decode_with_ports(&mut decoder, 0, 0).protocol, None);
    assert!(decoder.join_warnings().contains("unknown protocol"));
    decode_with_ports(&mut decoder, 17, 53);
    assert_eq!(decode_with_ports(&mut decoder, 0, 0).protocol, Some(0));
}

/// `softflowd -T proto` exports such records.
#[test]
fn ports_0_are_no_fragment_if_the_exporter_has_tcp_and_never_states_a_port() {
    let mut decoder = TestDecoder::create_for_member();
    assert!(decode_with_ports(&mut decoder, 17, 0).is_fragment());
    assert_eq!(decode_with_ports(&mut decoder, 6, 0).get_ports(), None);
    assert!(!decode_with_ports(&mut decoder, 17, 0).is_fragment());
    assert!(decoder.join_warnings().contains("2 TCP or UDP records without ports"));
    decode_with_ports(&mut decoder, 17, 53);
    assert_eq!(decode_with_ports(&mut decoder, 6, 0).get_ports(), Some((0, 0)));
    assert!(decode_with_ports(&mut decoder, 17, 0).is_fragment());
}
