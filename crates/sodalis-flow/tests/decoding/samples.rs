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
        (1, encode_ethernet(0x88e7, &prepend(&[0, 9, 1, 1, 1, 2, 2, 2, 0x0800]))),
        (1, encode_ethernet(0x8926, &prepend(&[0, 9, 0x893f, 0, 0, 0, 0x0800]))),
        (1, encode_ethernet(48, &prepend(&[0xaaaa, 0x0300, 0, 0x0800]))),
        (7, prepend(&[0xff03, 0x0021])),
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

#[test]
fn pseudowire_is_read_whatever_its_mac_address() {
    let ipv6 = [encode_halfwords(&[0x6000, 0, 20, 0x0640]), vec![0x20; 32], encode_syn()].concat();
    let arp = [encode_halfwords(&[1, 0x0800]), vec![0x20; 42]].concat();
    for (ethertype, packet) in
        [(0x0800, encode_ipv4(6, 0, &encode_syn())), (0x86dd, ipv6), (0x0806, arp)]
    {
        let expected = Vec::from_iter((ethertype != 0x0806).then(|| decode_header(11, &packet)));
        let mut payloads = vec![packet.clone()];
        for first_byte in (0..=255).step_by(2) {
            let mut frame = encode_ethernet(ethertype, &packet);
            frame[..12].fill(0x20);
            frame[0] = first_byte;
            payloads.extend([[&[0; 4], &frame[..]].concat(), frame]);
        }
        for payload in payloads {
            let header = [&encode_words(&[0x0006_41ff]), &payload[..]].concat();
            let datagram = encode_sflow(&[encode_sampled_header(13, &header)]);
            assert_eq!(
                TestDecoder::new().decode_from(ROUTER, &datagram),
                expected,
                "{payload:02x?}"
            );
        }
    }
}

/// Returns the IP protocol and the payload of each tunnel around `packet`.
fn list_tunnels(packet: &[u8]) -> Vec<(u8, Vec<u8>)> {
    let frame = &encode_ethernet(0x0800, packet)[..];
    let tunnels: [(u8, &[u16], &[u8]); 15] = [
        (4, &[], packet),
        (4, &[], &encode_tunnel(10, 4, packet)),
        (47, &[0, 0x0800], packet),
        (47, &[0x2000, 0x6558, 0, 7], frame),
        (47, &[0x1000, 0x88be, 0, 1, 0x1000, 0, 0, 0], frame),
        (47, &[0, 0x22eb, 0x2000, 0, 0, 0, 0, 0], frame),
        (97, &[0x3000], frame),
        (137, &[6, 0x41ff], packet),
        (143, &[], frame),
        (17, &[50_000, 4789, 0, 0, 0x0800, 0, 0, 0x6400], frame),
        (17, &[50_000, 4790, 0, 0, 0x0c00, 1, 0, 0x6400], packet),
        (17, &[50_000, 6081, 0, 0, 0x0100, 0x6558, 0, 0x6400, 0, 0], frame),
        (17, &[50_000, 6635, 0, 0, 6, 0x41ff], packet),
        (17, &[2152, 2152, 0, 0, 0x34ff, 0, 0, 1, 0, 0x85, 0x0100, 0x0900], packet),
        (17, &[1701, 1701, 0, 0, 0x4002, 0, 1, 1, 0xff03, 0x0021], packet),
    ];
    let encode =
        |(protocol, header, inner)| (protocol, [&encode_halfwords(header)[..], inner].concat());
    tunnels.map(encode).into()
}

/// Returns a packet to 10.0.0.2 whose source address starts with `source_byte`.
fn encode_tunnel(source_byte: u8, protocol: u8, payload: &[u8]) -> Vec<u8> {
    let mut packet = encode_ipv4(protocol, 0, payload);
    packet[12] = source_byte;
    packet
}

#[test]
fn own_tunnel_yields_its_inner_packet_and_an_inbound_one_its_sender() {
    let packet = encode_ipv4(6, 0, &encode_syn());
    let expected = FlowRecord { bytes: Some(40), ..decode_header(11, &packet) };
    for (protocol, payload) in list_tunnels(&packet) {
        let mut decoder = TestDecoder::create_for_member();
        let mut decode_sample = |header: &[u8]| {
            decoder.decode_from(ROUTER, &encode_sflow(&[encode_sampled_header(11, header)]))
        };
        let own = encode_tunnel(10, protocol, &payload);
        assert_eq!(decode_sample(&own), [expected], "{payload:02x?}");
        assert_eq!(decode_sample(&own[..own.len() - 30]), [], "{payload:02x?}");
        let inbound = decode_sample(&encode_tunnel(11, protocol, &payload))[0];
        assert_eq!(
            (inbound.src_addr, inbound.protocol),
            (parse_address("11.0.2.1"), Some(protocol))
        );
        assert_eq!(decoder.get_counters().skipped_truncated, 1);
    }
}

#[test]
fn packet_section_has_a_size_and_keeps_the_counters_of_its_flow() {
    let section = &encode_ipv4(17, 0, &encode_udp(&[0; 440]))[..28];
    let cases: [(&[Field], u64, u64); 4] = [
        (&[], 1, 468),
        (&[(224, 2, 9000)], 1, 9000),
        (&[(312, 2, 482)], 1, 468),
        (&[(2, 4, 10), (1, 4, 4000), (312, 2, 482)], 10, 4000),
    ];
    for element in [313, 317] {
        for (fields, packets, bytes) in cases {
            let template = encode_template(2, 256, &[fields, &[(element, 28, 0)]].concat());
            let data = encode_set(256, &[&encode_values(fields), section].concat());
            let record =
                TestDecoder::new().decode_record(&encode_ipfix(&[template, data].concat()));
            assert_eq!((record.packets, record.bytes), (Some(packets), Some(bytes)), "{fields:?}");
        }
    }
}
