//! Exporter settings and health.

use sodalis_flow::{DatagramError, Decoder};

use crate::support::*;

fn create_decoder(tables: &[&str]) -> TestDecoder {
    TestDecoder(Decoder::new(parse_policy(tables)))
}

#[test]
fn only_listed_exporters_are_accepted_or_loopback_if_none_is_listed() {
    let datagram = encode_ipfix(&encode_flow(&[]));
    let listed = ["address = '192.0.2.0/30'"];
    for (tables, source, is_accepted) in [
        (&[][..], "127.0.0.1:1", true),
        (&[], "[::1]:1", true),
        (&[], ROUTER, false),
        (&listed, ROUTER, true),
        (&listed, "[::ffff:192.0.2.1]:1", true),
        (&listed, "192.0.2.4:1", false),
        (&listed, "127.0.0.1:1", false),
    ] {
        let mut decoder = create_decoder(tables);
        let (records, result) = decoder.try_decode(source, &datagram);
        assert_eq!(records.len(), usize::from(is_accepted), "{source} with {tables:?}");
        assert_eq!(matches!(result, Err(DatagramError::UnlistedExporter(_))), !is_accepted);
        assert_eq!(decoder.0.get_rejections().datagrams, u64::from(!is_accepted));
    }
}

#[test]
fn sflow_agent_selects_settings_but_does_not_admit_its_sender() {
    let tables = ["address = '192.0.2.1'", "address = '198.51.100.1'\nsampling_interval = 7"];
    let mut decoder = create_decoder(&tables);
    let datagram = encode_sflow(&[encode_sampled_header(11, &encode_ipv4(1, 0, &[]))]);
    assert_eq!(decoder.decode_record(&datagram).sampling_interval.unwrap().get(), 7);
    assert_eq!(decoder.0.get_exporter_health()[0].address, parse_address("198.51.100.1"));
    assert_eq!(decoder.try_decode("192.0.2.2:1", &datagram).0, []);
}

#[test]
fn default_interval_fills_in_and_override_replaces() {
    let mut decoder = create_decoder(&[
        "address = '192.0.2.0/24'\ndefault_sampling_interval = 100",
        "address = '192.0.2.2'\nsampling_interval = 1",
    ]);
    for (source, exported, expected) in [(ROUTER, 0, 100), (ROUTER, 5, 5), ("192.0.2.2:1", 5, 1)] {
        let records =
            decoder.decode_from(source, &encode_ipfix(&encode_flow(&[(34, 4, exported)])));
        assert_eq!(records[0].sampling_interval.unwrap().get(), expected);
    }
    assert_eq!(decoder.get_counters().records_without_interval, 0);
}

#[test]
fn filters_count_each_packet_at_one_point() {
    let cases: [(&str, &[Field], bool); 9] = [
        ("external_interfaces = [3]", &[(10, 4, 3), (61, 1, 0)], true),
        ("external_interfaces = [3]", &[(10, 4, 3)], true),
        ("external_interfaces = [3]", &[(10, 4, 3), (61, 1, 1)], false),
        ("external_interfaces = [3]", &[(10, 4, 4), (61, 1, 0)], false),
        ("external_interfaces = [3]\ndirection = 'egress'", &[(10, 4, 3), (61, 1, 1)], true),
        ("direction = 'ingress'", &[(61, 1, 1)], false),
        ("", &[(61, 1, 1)], true),
        ("ignored_destinations = ['10.0.0.0/30']", &[], false),
        ("ignored_destinations = ['10.0.0.4/30']", &[], true),
    ];
    for (settings, fields, is_counted) in cases {
        let mut decoder = create_decoder(&[&format!("address = '192.0.2.1'\n{settings}")]);
        let records = decoder.decode_from(ROUTER, &encode_ipfix(&encode_flow(fields)));
        assert_eq!(records.len(), usize::from(is_counted), "{settings} with {fields:?}");
        assert_eq!(decoder.get_counters().filtered_records, u64::from(!is_counted));
    }
}

#[test]
fn source_port_can_be_left_out_of_the_template_key() {
    let mut decoder = create_decoder(&["address = '192.0.2.1'\nignore_source_port = true"]);
    decoder.decode_from("192.0.2.1:9", &encode_ipfix(&encode_flow(&[])));
    decoder.decode_record(&encode_ipfix(&encode_set(256, &encode_values(&ADDRESSES))));
}

#[test]
fn only_forward_jumps_are_sequence_gaps() {
    let mut decoder = TestDecoder::new();
    // Options records count towards the sequence number too.
    let sets = [encode_options(&[(143, 4, 1), (34, 4, 1)]), encode_flow(&[])].concat();
    for (sequence_number, expected) in [(u32::MAX, 0), (1, 0), (3, 0), (7, 1), (0, 1), (2, 1)] {
        decoder.decode_record(&encode_ipfix_message(1, sequence_number, &sets));
        assert_eq!(decoder.get_counters().sequence_gaps, expected, "at {sequence_number}");
    }
}

#[test]
fn reordered_datagrams_are_no_loss() {
    let encoders: [fn(u32) -> Vec<u8>; 4] = [
        |number| [encode_words(&[5 << 16 | 1, 0, 0, 0, number, 0]), vec![1; 48]].concat(),
        |number| encode_words(&[9 << 16, 0, 0, number, 1]),
        |number| encode_ipfix_message(1, number, &encode_flow(&[])),
        |number| encode_words(&[5, 1, 0xc633_6401, 0, number, 0, 0]),
    ];
    for (numbers, expected) in [
        ([1, 2, 4, 3, 5], None),
        ([1, 2, 3, 2, 4], None),
        ([3 << 30, (3 << 30) + 1, 0, 1, 2], None),
        ([1, 2, 4, 5, 6], Some(EXPORT_MILLIS)),
        ([1, 3, 2, 2, 5], Some(EXPORT_MILLIS)),
    ] {
        for (index, encode_datagram) in encoders.iter().enumerate() {
            let mut decoder = TestDecoder::new();
            for number in numbers {
                decoder.decode_from(ROUTER, &encode_datagram(number));
            }
            let loss_start = decoder.0.take_loss_start(EXPORT_MILLIS + 1000);
            assert_eq!(loss_start, expected, "numbers={numbers:?} protocol index={index}");
        }
    }
}

#[test]
fn datagram_that_differs_in_any_record_is_no_duplicate() {
    for changed_index in 0..20 {
        let mut decoder = TestDecoder::create_for_member();
        for (number, port) in [(0, 1), (20, 1), (20, 2)] {
            let ports = (0..20).map(|index| if index == changed_index { port } else { 0 });
            let sets = Vec::from_iter(ports.flat_map(|port| encode_flow(&[(7, 2, port)])));
            decoder.decode_from(ROUTER, &encode_ipfix_message(1, number, &sets));
        }
        assert_eq!(decoder.get_counters().records, 60, "changed_index={changed_index}");
    }
}

#[test]
fn duplicate_counts_once_although_one_of_its_sets_has_no_template() {
    let mut decoder = TestDecoder::create_for_member();
    let sets = [encode_flow(&[]), encode_set(300, &[0; 8])].concat();
    for number in [0, 2, 2, 4, 4] {
        decoder.decode_from(ROUTER, &encode_ipfix_message(1, number, &sets));
    }
    assert_eq!(decoder.get_counters().records, 3);
}

#[test]
fn duplicate_of_a_numbered_datagram_counts_once() {
    // Each datagram has a sequence number and a source port.
    for (datagrams, expected) in [
        (&[(1, 1), (2, 2), (2, 2), (3, 3), (1, 1), (5, 5), (4, 4), (4, 4)][..], 5),
        (&[(1, 1), (2, 2), (2, 3)], 3),
        (&[(1, 1), (1, 1), (1, 1)], 3),
    ] {
        let mut decoder = TestDecoder::create_for_member();
        for &(number, port) in datagrams {
            let message = encode_ipfix_message(1, number, &encode_flow(&[(7, 2, port)]));
            decoder.decode_from(ROUTER, &message);
        }
        assert_eq!(decoder.get_counters().records, expected, "datagrams={datagrams:?}");
    }
}

#[test]
fn warnings_name_each_fault() {
    let list_warnings = |flows: &[&[Field]]| {
        let mut decoder = TestDecoder::new();
        let sets: Vec<u8> = flows.iter().flat_map(|fields| encode_flow(fields)).collect();
        decoder.decode_from(ROUTER, &encode_ipfix(&sets));
        decoder.0.get_exporter_health()[0].list_warnings().join("\n")
    };
    assert_eq!(
        list_warnings(&[&[(4, 1, 6), (7, 2, 1), (11, 2, 2), (6, 1, 2), (2, 4, 1), (34, 4, 1000)]]),
        ""
    );
    let warnings = list_warnings(&[
        &[(4, 1, 6), (61, 1, 0)],
        &[(61, 1, 1), (161, 4, 1 << 20), (34, 4, 1 << 20)],
    ]);
    for expected in [
        "1 records without a sampling interval",
        "2 records without a packet count",
        "1 TCP records without flags",
        "1 egress records",
        "1 records longer than a minute",
        "implausible sampling interval 1048576",
    ] {
        assert!(warnings.contains(expected), "{expected:?} is not in {warnings}");
    }
}

#[test]
fn clock_skew_is_reported() {
    let mut decoder = TestDecoder::new();
    let (source, datagram) = (ROUTER.parse().unwrap(), encode_ipfix(&[]));
    decoder.0.decode_datagram(source, EXPORT_MILLIS + 3_600_000, &datagram, &mut vec![]).unwrap();
    assert!(decoder.0.get_exporter_health()[0].list_warnings()[0].contains("-3600 s"));
}

#[test]
fn feed_that_cannot_support_a_rule_names_the_cause() {
    let cases: [(&[Field], &str); 7] = [
        (&[], "unknown protocol name, or none"),
        (&[(4, 1, 17)], "without a byte count"),
        (&[(4, 1, 6)], "without ports"),
        (&[(4, 1, 1)], "without a type"),
        (&[(2, 4, 0), (1, 4, 0)], "count no packet"),
        (&[(12, 4, 0x0c00_0001)], "no record is addressed to `address_space`"),
        (&[(4, 1, 47)], "only tunnels are addressed"),
    ];
    for (fields, expected) in cases {
        let mut decoder = TestDecoder::create_for_member();
        decoder.decode_flow(fields);
        assert!(decoder.join_warnings().contains(expected), "{}", decoder.join_warnings());
        decoder.decode_flow(&[]);
        assert!(!decoder.join_warnings().contains("address_space"), "{fields:?}");
    }
}

#[test]
fn implausible_interval_counts_only_if_it_is_configured() {
    let little_endian = [1u32, 1000, 1024, 4096].map(u32::swap_bytes);
    for interval in little_endian.into_iter().chain([u32::MAX]) {
        for (settings, expected) in [
            ("", None),
            ("default_sampling_interval = 7", Some(7)),
            (&format!("sampling_interval = {interval}"), Some(interval)),
        ] {
            let mut decoder = create_decoder(&[&format!("address = '192.0.2.1'\n{settings}")]);
            let record = decoder.decode_flow(&[(34, 4, interval.into())])[0];
            assert_eq!(record.sampling_interval.map(u32::from), expected, "{interval}");
            assert!(decoder.join_warnings().contains("implausible"), "{interval}");
        }
    }
    let record = TestDecoder::create_for_member().decode_flow(&[(34, 4, 100_000)])[0];
    assert_eq!(record.sampling_interval.map(u32::from), Some(100_000));
}

#[test]
fn templates_do_not_move_the_time_of_the_last_record() {
    let (mut decoder, template) = (TestDecoder::new(), encode_template(2, 256, &ADDRESSES));
    let record = encode_flow(&[]);
    for (seconds, sets, expected) in [
        (0, &template, None),
        (10, &record, Some(10)),
        (40, &template, Some(10)),
        (70, &template, Some(10)),
        (80, &record, Some(80)),
    ] {
        decoder.decode_at(seconds, sets);
        let millis = decoder.0.get_exporter_health()[0].find_last_record_millis();
        assert_eq!(millis, expected.map(|it| EXPORT_MILLIS + 1000 * it), "seconds={seconds}");
    }
}
