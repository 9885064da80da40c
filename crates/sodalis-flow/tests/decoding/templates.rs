//! NetFlow v9 and IPFIX.

use sodalis_flow::{DatagramError, Direction, FlowRecord};

use crate::support::*;

fn decode_fields(fields: &[Field]) -> FlowRecord {
    TestDecoder::new().decode_record(&encode_ipfix(&encode_flow(fields)))
}

fn get_interval(record: FlowRecord) -> Option<u32> {
    record.sampling_interval.map(u32::from)
}

fn encode_bare_data() -> Vec<u8> {
    encode_set(256, &encode_values(&ADDRESSES))
}

#[test]
fn absent_fields_differ_from_zero() {
    let absent = decode_fields(&[(4, 1, 6)]);
    assert_eq!((absent.packets, absent.tcp_flags, absent.duration_millis), (None, None, None));
    let zero = decode_fields(&[(4, 1, 6), (2, 4, 0), (6, 1, 0)]);
    assert_eq!((zero.packets, zero.tcp_flags, zero.get_tcp_flags()), (Some(0), Some(0), None));
}

#[test]
fn interfaces_direction_and_wide_flags_are_read() {
    let record = decode_fields(&[(10, 2, 7), (252, 4, 9), (253, 4, 8), (61, 1, 1), (6, 2, 0x1c2)]);
    assert_eq!(record.input_interface, Some(7));
    assert_eq!((record.direction, record.tcp_flags), (Some(Direction::Egress), Some(0xc2)));
    assert_eq!(decode_fields(&[(61, 1, 255)]).direction, None);
}

#[test]
fn icmp_type_is_found_in_every_encoding_and_is_no_port() {
    let cases: [(&[Field], u8); 8] = [
        (&[(4, 1, 1), (32, 2, 0)], 0),
        (&[(4, 1, 1), (32, 2, 0x0800), (139, 2, 0)], 8),
        (&[(4, 1, 1), (7, 2, 0), (11, 2, 0x0800)], 8),
        (&[(4, 1, 1), (11, 2, 0x0800), (32, 2, 0)], 8),
        (&[(4, 1, 1), (11, 2, 0), (32, 2, 0x0303)], 3),
        (&[(4, 1, 1), (11, 2, 0x0899), (176, 1, 0)], 0),
        (&[(4, 1, 58), (32, 2, 0), (139, 2, 0x8000)], 128),
        (&[(4, 1, 58), (176, 1, 0), (178, 1, 128)], 128),
    ];
    for (fields, expected) in cases {
        let record = decode_fields(fields);
        assert_eq!(
            (record.get_icmp_type(), record.get_ports()),
            (Some(expected), None),
            "{fields:?}"
        );
    }
}

#[test]
fn later_fragment_has_no_ports() {
    let decode_offset =
        |offset| decode_fields(&[(4, 1, 17), (7, 2, 1), (11, 2, 2), (88, 2, offset)]);
    assert_eq!(decode_offset(185).get_ports(), None);
    assert_eq!(decode_offset(0x4000).get_ports(), Some((1, 2)));
    assert!(decode_fields(&[(4, 1, 17), (7, 2, 0), (11, 2, 0)]).is_fragment());
}

#[test]
fn every_time_encoding_gives_the_same_end_and_duration() {
    let (seconds, millis) = (u64::from(EXPORT_SECONDS), EXPORT_MILLIS);
    let encode_ntp = |seconds: u64| (seconds + 2_208_988_800) << 32;
    let cases: [&[Field]; 8] = [
        &[(150, 4, seconds - 5), (151, 4, seconds - 2)],
        &[(152, 8, millis - 5000), (153, 8, millis - 2000), (150, 4, 1), (151, 4, 1)],
        &[(154, 8, encode_ntp(seconds - 5)), (155, 8, encode_ntp(seconds - 2))],
        &[(156, 8, encode_ntp(seconds - 5)), (157, 8, encode_ntp(seconds - 2))],
        &[(158, 4, 5_000_000), (159, 4, 2_000_000)],
        &[(160, 8, millis - 9000), (22, 4, 4000), (21, 4, 7000)],
        &[(152, 8, millis - 5000), (161, 4, 3000)],
        &[(323, 8, millis - 2000), (162, 4, 3_000_000)],
    ];
    for fields in cases {
        let record = decode_fields(fields);
        let times = (record.end_unix_millis, record.duration_millis);
        assert_eq!(times, (millis - 2000, Some(3000)), "{fields:?}");
    }
}

#[test]
fn unset_or_unconvertible_end_time_is_the_export_time() {
    let unset = decode_fields(&[(152, 8, 0), (153, 8, 0)]);
    assert_eq!((unset.end_unix_millis, unset.duration_millis), (EXPORT_MILLIS, None));

    let mut decoder = TestDecoder::new();
    let flow = encode_ipfix(&encode_flow(&[(22, 4, 4000), (21, 4, 7000)]));
    let record = decoder.decode_record(&flow);
    assert_eq!((record.end_unix_millis, record.duration_millis), (EXPORT_MILLIS, Some(3000)));
    let start_time = encode_options(&[(143, 4, 1), (160, 8, EXPORT_MILLIS - 9000)]);
    decoder.decode_from(ROUTER, &encode_ipfix(&start_time));
    assert_eq!(decoder.decode_record(&flow).end_unix_millis, EXPORT_MILLIS - 2000);
}

#[test]
fn uptime_wraps() {
    let fields = [ADDRESSES[0], ADDRESSES[1], (22, 4, u64::from(u32::MAX) - 999), (21, 4, 500)];
    let sets = [encode_template(0, 256, &fields), encode_set(256, &encode_values(&fields))];
    let record = TestDecoder::new().decode_record(&encode_netflow9(600, &sets.concat()));
    assert_eq!((record.end_unix_millis, record.duration_millis), (EXPORT_MILLIS - 100, Some(1500)));
}

#[test]
fn every_interval_encoding_is_read_in_data_and_options() {
    let cases: [(&[Field], Option<u32>); 14] = [
        (&[(396, 1, 1), (397, 2, 999)], Some(1000)),
        (&[(307, 4, 10), (308, 4, 9990)], Some(1000)),
        (&[(398, 8, 10), (399, 8, 9990)], Some(1000)),
        (&[(311, 8, 0.001f64.to_bits())], Some(1000)),
        (&[(311, 4, 0.001f32.to_bits().into())], Some(1000)),
        (&[(311, 8, f64::NAN.to_bits())], None),
        (&[(329, 4, 0), (330, 4, 9999), (331, 4, 10), (332, 4, 19)], Some(1000)),
        (&[(34, 4, 1000)], Some(1000)),
        (&[(50, 2, 1000), (34, 4, 1)], Some(1000)),
        (&[(305, 4, 2), (306, 4, 1998), (50, 4, 7)], Some(1000)),
        (&[(309, 4, 3), (310, 4, 3000), (305, 4, 1), (306, 4, 0)], Some(1000)),
        (&[(309, 4, 0), (310, 4, 0), (34, 4, 1000)], Some(1000)),
        (&[(34, 4, 0)], None),
        (&[(305, 4, 0), (306, 4, 5)], None),
    ];
    for (fields, expected) in cases {
        assert_eq!(get_interval(decode_fields(fields)), expected, "data {fields:?}");
        let sets = [encode_options(&[&[(143, 4, 1)], fields].concat()), encode_flow(&[])];
        let record = TestDecoder::new().decode_record(&encode_ipfix(&sets.concat()));
        assert_eq!(get_interval(record), expected, "options {fields:?}");
    }
}

#[test]
fn narrowest_scope_supplies_the_interval_from_any_source_port() {
    let mut decoder = TestDecoder::new();
    let flow = encode_ipfix(&encode_flow(&[(302, 8, 5), (10, 4, 3)]));
    assert_eq!(get_interval(decoder.decode_record(&flow)), None);
    let steps = [
        ((149, 4, 2), 10, None),
        ((149, 4, 1), 20, Some(20)),
        ((10, 4, 4), 30, Some(20)),
        ((10, 4, 3), 40, Some(40)),
        ((145, 2, 256), 50, Some(50)),
        ((302, 8, 6), 60, Some(50)),
        ((302, 8, 5), 70, Some(70)),
        ((302, 8, 5), 80, Some(80)),
    ];
    for (scope, interval, expected) in steps {
        let options = encode_ipfix(&encode_options(&[scope, (34, 4, interval)]));
        decoder.decode_from("192.0.2.1:6000", &options);
        assert_eq!(get_interval(decoder.decode_record(&flow)), expected, "after {scope:?}");
    }
    let inline = encode_ipfix(&encode_flow(&[(302, 8, 5), (34, 4, 90)]));
    assert_eq!(get_interval(decoder.decode_record(&inline)), Some(90));
}

#[test]
fn options_of_another_line_card_process_or_interface_do_not_replace_an_interval() {
    let template: &[Field] = &[(145, 2, 256)];
    for (outer_scope, element) in [(&[][..], 141), (&[], 143), (template, 10)] {
        let mut decoder = TestDecoder::new();
        for id in [1, 2] {
            let fields = [outer_scope, &[(element, 4, id), (34, 4, 100 * id)]].concat();
            decoder.decode_from(ROUTER, &encode_ipfix(&encode_options(&fields)));
        }
        let intervals = [1, 2].map(|id| {
            get_interval(decoder.decode_record(&encode_ipfix(&encode_flow(&[(element, 4, id)]))))
        });
        assert_eq!(intervals, [Some(100), Some(200)], "element {element}");
    }
}

#[test]
fn nonzero_padding_of_a_template_set_is_accepted() {
    for padding_length in 1..8 {
        let record = [encode_halfwords(&[256, 2]), encode_specifiers(&ADDRESSES)].concat();
        let template = encode_set(2, &[record, vec![1; padding_length]].concat());
        TestDecoder::new().decode_record(&encode_ipfix(&[template, encode_bare_data()].concat()));
    }
}

#[test]
fn template_is_scoped_to_address_port_version_and_domain() {
    let mut decoder = TestDecoder::new();
    decoder.decode_record(&encode_ipfix(&encode_flow(&[])));
    let data = encode_bare_data();
    assert_eq!(decoder.decode_from("192.0.2.2:5000", &encode_ipfix(&data)), []);
    assert_eq!(decoder.decode_from("192.0.2.1:5001", &encode_ipfix(&data)), []);
    assert_eq!(decoder.decode_from(ROUTER, &encode_ipfix_message(2, 0, &data)), []);
    assert_eq!(decoder.decode_from(ROUTER, &encode_netflow9(0, &data)), []);
    assert_eq!(decoder.get_counters().sets_without_template, 3);
    decoder.decode_record(&encode_ipfix(&data));
}

#[test]
fn withdrawal_is_ignored_and_later_templates_of_its_set_are_read() {
    let mut decoder = TestDecoder::new();
    decoder.decode_record(&encode_ipfix(&encode_flow(&[])));
    let records = [encode_halfwords(&[256, 0, 2, 0, 257, 2]), encode_specifiers(&ADDRESSES)];
    let new_data = encode_set(257, &encode_values(&ADDRESSES));
    let sets = [encode_set(2, &records.concat()), encode_bare_data(), new_data];
    assert_eq!(decoder.decode_from(ROUTER, &encode_ipfix(&sets.concat())).len(), 2);
}

#[test]
fn invalid_redefinition_removes_the_old_template() {
    for fields in [vec![(8, 0, 0)], vec![(4, 1, 0); 513]] {
        let mut decoder = TestDecoder::new();
        decoder.decode_record(&encode_ipfix(&encode_flow(&[])));
        let sets = [encode_template(2, 256, &fields), encode_bare_data()];
        let (records, result) = decoder.try_decode(ROUTER, &encode_ipfix(&sets.concat()));
        assert!(matches!(result, Err(DatagramError::InvalidTemplate { template_id: 256, .. })));
        assert_eq!(records, []);
    }
}

#[test]
fn enterprise_and_variable_length_fields_are_skipped() {
    let template = encode_halfwords(&[256, 4, 82, 0xffff, 8, 4, 12, 4, 0x8008, 4, 0, 29305]);
    let rest = [&encode_values(&ADDRESSES)[..], &[9; 4]].concat();
    let data = [&[2, 1, 1][..], &rest, &[255, 1, 0], &[1; 256], &rest, &[0], &rest, &[0; 3]];
    let sets = [encode_set(2, &template), encode_set(256, &data.concat())];
    let records = TestDecoder::new().decode_from(ROUTER, &encode_ipfix(&sets.concat()));
    let sources: Vec<_> = records.iter().map(|record| record.src_addr).collect();
    assert_eq!(sources, [parse_address("11.0.0.1"); 3]);
}

#[test]
fn records_before_a_malformed_set_are_kept_in_netflow9_and_discarded_in_ipfix() {
    let encode_sets = |template_set_id| {
        let template = encode_template(template_set_id, 256, &ADDRESSES);
        [template, encode_bare_data(), encode_halfwords(&[256, 100, 0, 0])].concat()
    };
    for (datagram, expected_count) in
        [(encode_netflow9(0, &encode_sets(0)), 1), (encode_ipfix(&encode_sets(2)), 0)]
    {
        let mut decoder = TestDecoder::new();
        let (records, result) = decoder.try_decode(ROUTER, &datagram);
        assert_eq!(
            result,
            Err(DatagramError::SetLength { set_id: 256, length: 100, available: 8 })
        );
        assert_eq!(
            (records.len(), decoder.get_counters().malformed_datagrams),
            (expected_count, 1)
        );
    }
}

#[test]
fn ipfix_message_with_an_overlong_variable_length_field_is_discarded() {
    let template = encode_halfwords(&[256, 3, 8, 4, 12, 4, 82, 0xffff]);
    let addresses = encode_values(&ADDRESSES);
    let data = [&addresses[..], &[0], &addresses, &[200, 1]].concat();
    let sets = [encode_set(2, &template), encode_set(256, &data)].concat();
    let expected = (vec![], Err(DatagramError::Truncated("variable-length data record")));
    assert_eq!(TestDecoder::new().try_decode(ROUTER, &encode_ipfix(&sets)), expected);
}

#[test]
fn netflow9_template_expires_90_minutes_after_its_last_refresh() {
    let (template, data) = (encode_template(0, 256, &ADDRESSES), encode_bare_data());
    let mut decoder = TestDecoder::new();
    let mut count_records = |minutes: u64, sets: &[u8]| {
        let (datagram, mut records) = (encode_netflow9(0, sets), Vec::new());
        let (source, arrival_millis) = (ROUTER.parse().unwrap(), EXPORT_MILLIS + minutes * 60_000);
        decoder.0.decode_datagram(source, arrival_millis, &datagram, &mut records).unwrap();
        records.len()
    };
    for refresh_minutes in [0, 100] {
        count_records(refresh_minutes, &template);
        assert_eq!(count_records(refresh_minutes + 90, &data), 1);
        assert_eq!(count_records(refresh_minutes + 91, &data), 0);
    }
}

#[test]
fn records_without_addresses_are_counted_as_skipped() {
    let mut decoder = TestDecoder::new();
    let sets = [encode_template(2, 256, &[(2, 4, 0)]), encode_set(256, &[1; 8])];
    assert_eq!(decoder.decode_from(ROUTER, &encode_ipfix(&sets.concat())), []);
    assert_eq!(decoder.get_counters().skipped_not_ip, 2);
}

#[test]
fn template_in_use_survives_a_flood_of_templates() {
    let mut decoder = TestDecoder::new();
    decoder.decode_record(&encode_ipfix(&encode_flow(&[])));
    let templates: Vec<u8> =
        (256..1256).flat_map(|id| encode_template(2, id, &ADDRESSES)).collect();
    for domain_id in 100..140 {
        decoder.decode_from(ROUTER, &encode_ipfix_message(domain_id, 0, &templates));
        decoder.decode_record(&encode_ipfix(&encode_bare_data()));
    }
    let evicted = encode_ipfix_message(100, 0, &encode_bare_data());
    assert_eq!(decoder.decode_from(ROUTER, &evicted), []);
}

#[test]
fn restored_decoder_needs_no_template_or_options() {
    let (mut original, mut restored) = (TestDecoder::new(), TestDecoder::new());
    let sets = [encode_options(&[(143, 4, 1), (34, 4, 512)]), encode_flow(&[])];
    let expected = original.decode_record(&encode_ipfix(&sets.concat()));
    restored.0.restore_templates(original.0.save_templates());
    assert_eq!(restored.decode_record(&encode_ipfix(&encode_bare_data())), expected);
    assert_eq!(get_interval(expected), Some(512));
}

#[test]
fn record_has_the_interval_of_its_metered_interface() {
    // The scope of the options of interface 4, the record's direction, and its interval.
    for (scope, direction, expected) in [(10, 0, 10), (10, 1, 1000), (14, 0, 10), (14, 1, 1000)] {
        let sets = [
            encode_options(&[(10, 4, 3), (34, 4, 10)]),
            encode_options(&[(scope, 4, 4), (34, 4, 1000)]),
            encode_flow(&[(10, 4, 3), (14, 4, 4), (61, 1, direction)]),
        ];
        let record = TestDecoder::new().decode_record(&encode_ipfix(&sets.concat()));
        assert_eq!(get_interval(record), Some(expected), "scope={scope}, direction={direction}");
    }
}

#[test]
fn statistics_of_a_selector_apply_until_it_states_an_interval() {
    let mut decoder = TestDecoder::new();
    let statistics = encode_options(&[(302, 4, 1), (318, 8, 9900), (319, 8, 10)]);
    let stated = encode_options(&[(302, 4, 1), (34, 4, 1000)]);
    for (options, expected) in [(&statistics, 990), (&stated, 1000), (&statistics, 1000)] {
        let datagram = encode_ipfix(&[&options[..], &encode_flow(&[(302, 4, 1)])].concat());
        assert_eq!(get_interval(decoder.decode_record(&datagram)), Some(expected));
    }
}

#[test]
fn every_counter_element_is_read() {
    let packet_elements = [2, 24, 86, 133, 135, 172, 298, 402, 430, 431];
    for element in packet_elements {
        assert_eq!(decode_fields(&[(element, 4, 7)]).packets, Some(7), "element {element}");
    }
    for element in [1, 23, 85, 132, 134, 171, 231, 352, 353, 401, 417, 420] {
        assert_eq!(decode_fields(&[(element, 4, 7)]).bytes, Some(7), "element {element}");
    }
    let all_counters = packet_elements.map(|element| (element, 4, element.into()));
    assert_eq!(decode_fields(&all_counters).packets, Some(2));
}

#[test]
fn ports_are_read_from_the_elements_of_their_protocol() {
    for (protocol, expected) in [(17, (1, 2)), (6, (3, 4))] {
        let fields = [(4, 1, protocol), (180, 2, 1), (181, 2, 2), (182, 2, 3), (183, 2, 4)];
        assert_eq!(decode_fields(&fields).get_ports(), Some(expected));
    }
}
