//! sFlow and sampled packet headers.

use sodalis_flow::{Direction, FlowRecord};

use crate::support::*;

fn encode_syn() -> Vec<u8> {
    encode_halfwords(&[40_000, 23, 0, 0, 0, 0, 0x5002, 0, 0, 0])
}

fn decode_header(header_protocol: u32, header: &[u8]) -> FlowRecord {
    let datagram = encode_sflow(&[encode_sampled_header(header_protocol, header)]);
    TestDecoder::new().decode_record(&datagram)
}

#[test]
fn every_encapsulation_gives_the_same_record() {
    let packet = encode_ipv4(6, 0x4000, &encode_syn());
    let prepend = |header: &[u16]| [encode_halfwords(header), packet.clone()].concat();
    let expected = decode_header(11, &packet);
    assert_eq!((expected.get_ports(), expected.get_tcp_flags()), (Some((40_000, 23)), Some(2)));
    assert_eq!((expected.packets, expected.bytes), (Some(1), Some(1500)));
    assert_eq!((expected.input_interface, expected.direction), (Some(3), Some(Direction::Ingress)));
    for (header_protocol, header) in [
        (1, encode_ethernet(0x0800, &packet)),
        (1, encode_ethernet(0x88a8, &prepend(&[5, 0x8100, 6, 0x0800]))),
        (1, encode_ethernet(0x8847, &prepend(&[1, 0x0040, 2, 0x0140]))),
        (1, encode_ethernet(0x8864, &prepend(&[0x1100, 1, 42, 0x0021]))),
        (13, prepend(&[2, 0x0140])),
    ] {
        assert_eq!(decode_header(header_protocol, &header), expected, "{header:02x?}");
    }
}

#[test]
fn only_the_first_fragment_has_ports() {
    let encode_ipv6 = |offset_and_flags| {
        let extensions = encode_halfwords(&[44 << 8, 0, 0, 0, 6 << 8, offset_and_flags, 0, 1]);
        [encode_halfwords(&[0x6000, 0, 36, 64]), vec![0x20; 32], extensions, encode_syn()].concat()
    };
    for (first, later) in [
        (encode_ipv4(6, 0x2000, &encode_syn()), encode_ipv4(6, 185, &encode_syn())),
        (encode_ipv6(1), encode_ipv6(1480)),
    ] {
        assert_eq!(decode_header(11, &first).get_ports(), Some((40_000, 23)));
        let later = decode_header(11, &later);
        assert_eq!((later.protocol, later.src_port, later.tcp_flags), (Some(6), None, None));
        assert!(later.is_fragment());
    }
}

#[test]
fn sample_without_raw_header_uses_its_ip_record() {
    let fields = encode_words(&[60, 6, 0x0b00_0001, 0x0a00_0002, 40_000, 23, 2, 0]);
    let record = TestDecoder::new().decode_record(&encode_sflow(&[encode_structure(3, &fields)]));
    assert_eq!((record.src_addr, record.bytes), (parse_address("11.0.0.1"), Some(60)));
    assert_eq!((record.get_ports(), record.get_tcp_flags()), (Some((40_000, 23)), Some(2)));
}

#[test]
fn skipped_samples_are_counted_by_reason_and_others_keep_their_own_interval() {
    let echo_request = encode_ipv4(1, 0, &[8, 0, 0, 0]);
    let datagram = encode_sflow(&[
        encode_sampled_header(11, &echo_request),
        encode_sampled_header(1, &encode_ethernet(0x0806, &[0; 28])),
        encode_sampled_header(11, &echo_request[..15]),
        encode_sampled_header(3, &echo_request),
        encode_sampled_header(11, &echo_request),
    ]);
    let mut decoder = TestDecoder::new();
    let records = decoder.decode_from(ROUTER, &datagram);
    let intervals: Vec<_> = records.iter().map(|r| r.sampling_interval.unwrap().get()).collect();
    assert_eq!((intervals, records[0].get_icmp_type()), (vec![100, 500], Some(8)));
    let counters = decoder.get_counters();
    let skipped =
        [counters.skipped_not_ip, counters.skipped_truncated, counters.skipped_unsupported];
    assert_eq!(skipped, [1, 1, 1]);
}

#[test]
fn padding_after_an_unaligned_structure_is_skipped() {
    let sample = encode_sampled_header(11, &encode_ipv4(6, 0, &encode_syn()));
    let aligned = encode_sflow(&[sample]);
    let vendor_sample = encode_words(&[4413 << 12 | 1, 5, 0x0102_0304, 0x0500_0000]);
    let datagram = [&aligned[..24], &encode_words(&[2]), &vendor_sample, &aligned[28..]].concat();
    let mut decoder = TestDecoder::new();
    assert_eq!(decoder.decode_record(&datagram), decoder.decode_record(&aligned));
}

#[test]
fn packet_from_the_device_itself_has_no_input_interface() {
    let mut datagram =
        encode_sflow(&[encode_sampled_header(11, &encode_ipv4(6, 0, &encode_syn()))]);
    let input_interface_range = 56..60;
    datagram.splice(input_interface_range, encode_words(&[0x3fff_ffff]));
    let record = TestDecoder::new().decode_record(&datagram);
    assert_eq!(record.input_interface, None);
}

#[test]
fn samples_that_the_agent_dropped_are_reported() {
    const DROPS_OFFSET: usize = 52;
    let mut decoder = TestDecoder::new();
    let mut datagram = encode_sflow(&[encode_sampled_header(11, &encode_ipv4(1, 0, &[]))]);
    for drops in [7u32, 9, 0] {
        datagram[DROPS_OFFSET..][..4].copy_from_slice(&drops.to_be_bytes());
        decoder.decode_record(&datagram);
    }
    let warnings = decoder.0.get_exporter_health()[0].list_warnings();
    assert!(warnings[0].starts_with("9 samples dropped by the sFlow agent"), "{warnings:?}");
}
