//! What a collector and a replay infer beyond the export's own statements, and `decode` does not.

use sodalis_flow::{Decoder, ExporterPolicy, FlowRecord};

use crate::files::{encode_pcap, read_with_policy};
use crate::support::*;

const MINUTE_MILLIS: u64 = 60_000;

fn create_policy() -> ExporterPolicy {
    parse_policy(&["address = '0.0.0.0/0'"])
}

fn list_intervals(records: &[FlowRecord]) -> Vec<Option<u32>> {
    records.iter().map(|record| record.sampling_interval.map(u32::from)).collect()
}

fn encode_interval(interval: u64) -> Vec<u8> {
    encode_options(&[(144, 4, 1), (34, 4, interval)])
}

#[test]
fn first_template_and_interval_of_a_file_apply_to_the_data_before_them() {
    let data = encode_set(256, &encode_values(&ADDRESSES));
    let redefined = encode_flow(&[(4, 1, 6)]);
    let sets = [data, encode_flow(&[]), encode_interval(1000), encode_interval(2000), redefined];
    let messages = sets.map(|sets| encode_ipfix(&sets));
    let packets = messages.clone().map(|message| encode_ipv4(17, 0, &encode_udp(&message)));
    for (name, bytes) in [("a.ipfix", messages.concat()), ("a.pcap", encode_pcap(101, &packets))] {
        let inferred = read_with_policy(name, &bytes, create_policy()).unwrap();
        assert_eq!(list_intervals(&inferred), [Some(1000), Some(1000), Some(2000)], "{name}");
        let stated = read_with_policy(name, &bytes, ExporterPolicy::default()).unwrap();
        assert_eq!(list_intervals(&stated), [None, Some(2000)], "{name}");
    }
}

#[test]
fn lookahead_from_a_later_batch_repeats_and_omits_no_record() {
    let mut bytes = encode_ipfix(&encode_interval(10));
    for index in 0..5000 {
        let domain_id = if index < 2500 { 1 } else { 2 };
        bytes.extend(encode_ipfix_message(domain_id, 0, &encode_flow(&[(2, 4, index + 1)])));
    }
    bytes.extend(encode_ipfix_message(2, 0, &encode_interval(20)));
    let records = read_with_policy("a.ipfix", &bytes, create_policy()).unwrap();
    assert!(records.iter().map(|record| record.packets.unwrap()).eq(1..=5000));
    assert!(list_intervals(&records) == [[Some(10); 2500], [Some(20); 2500]].concat());
}

#[test]
fn lookahead_ends_after_an_hour() {
    for (minutes, expected) in [(60, Some(1000)), (61, None)] {
        let mut later = [encode_ipfix(&[]), encode_ipfix(&encode_interval(1000))];
        for message in &mut later {
            message[4..8].copy_from_slice(&(EXPORT_SECONDS + minutes * 60).to_be_bytes());
        }
        let bytes = [encode_ipfix(&encode_flow(&[])), later.concat()].concat();
        let records = read_with_policy("a.ipfix", &bytes, create_policy()).unwrap();
        assert_eq!(list_intervals(&records), [expected], "minutes={minutes}");
    }
}

#[test]
fn domain_without_options_uses_only_the_samplers_of_its_exporter() {
    let sampler: &[Field] = &[(48, 1, 5)];
    // The domain and the scope of the options, the fields of the flow, and its interval.
    let cases: [(u32, Field, &[Field], Option<u32>); 6] = [
        (6, sampler[0], sampler, Some(1000)),
        (6, sampler[0], &[], None),
        (0, (144, 4, 1), &[], None),
        (6, (144, 4, 1), &[], None),
        (0, (149, 4, 6), &[], None),
        (0, (141, 4, 1), &[], None),
    ];
    for (domain_id, scope, fields, expected) in cases {
        let options = encode_ipfix_message(domain_id, 0, &encode_options(&[scope, (34, 4, 1000)]));
        let flow = encode_ipfix_message(256, 0, &encode_flow(fields));
        for (policy, expected) in [(create_policy(), expected), (ExporterPolicy::default(), None)] {
            let mut decoder = TestDecoder(Decoder::new(policy));
            decoder.decode_from(ROUTER, &options);
            assert_eq!(
                list_intervals(&decoder.decode_from(ROUTER, &flow)),
                [expected],
                "{scope:?}"
            );
            assert_eq!(list_intervals(&decoder.decode_from("192.0.2.2:1", &flow)), [None]);
        }
    }
}

#[test]
fn netflow9_system_scope_leaves_another_source_id_unsampled() {
    let mut decoder = TestDecoder(Decoder::new(create_policy()));
    let template = encode_set(1, &encode_halfwords(&[900, 4, 4, 1, 4, 34, 4]));
    let options = [template, encode_set(900, &encode_words(&[0, 100]))].concat();
    let flow = [encode_template(0, 256, &ADDRESSES), encode_set(256, &encode_values(&ADDRESSES))];
    for (source_id, expected) in [(7, None), (1, Some(100))] {
        let mut datagram = encode_netflow9(0, &options);
        datagram[19] = source_id;
        decoder.decode_from(ROUTER, &datagram);
        let records = decoder.decode_from(ROUTER, &encode_netflow9(0, &flow.concat()));
        assert_eq!(list_intervals(&records), [expected], "source_id={source_id}");
    }
}

#[test]
fn stale_interval_expires_unless_the_exporter_announces_one() {
    let mut original = TestDecoder::new();
    original.decode_from(ROUTER, &encode_ipfix(&encode_options(&[(145, 2, 256), (34, 4, 100)])));
    for (minutes, options, expected) in
        [(89, vec![], Some(100)), (90, vec![], None), (90, encode_interval(7), Some(7))]
    {
        let (mut saved, mut restored) = (original.0.save_templates(), TestDecoder::new());
        saved.mark_stale(EXPORT_MILLIS - minutes * MINUTE_MILLIS);
        restored.0.restore_templates(saved);
        let datagram = encode_ipfix(&[options, encode_flow(&[])].concat());
        assert_eq!(list_intervals(&restored.decode_from(ROUTER, &datagram)), [expected]);
    }
}

/// Returns a flow with `direction` from `input_interface` to interface 9.
fn encode_metered_flow(direction: u64, input_interface: u64) -> Vec<u8> {
    encode_ipfix(&encode_flow(&[(61, 1, direction), (10, 4, input_interface), (14, 4, 9)]))
}

#[test]
fn direction_of_a_probe_with_one_interface_removes_no_record() {
    for settings in ["", "external_interfaces = [9]"] {
        let policy = parse_policy(&[&format!("address = '192.0.2.1'\n{settings}")]);
        let mut decoder = TestDecoder(Decoder::new(policy));
        for direction in [0, 1] {
            decoder.decode_record(&encode_metered_flow(direction, 9));
        }
    }
}

#[test]
fn routers_behind_one_relay_keep_their_own_intervals() {
    let data = encode_ipfix(&encode_set(256, &encode_values(&ADDRESSES)));
    let template = encode_template(2, 256, &ADDRESSES);
    let routers = [("192.0.2.1:1", Some(1)), ("192.0.2.1:2", Some(10_000)), ("192.0.2.1:3", None)];
    let [mut decoder, mut restored] = [(); 2].map(|()| TestDecoder::create_for_member());
    for (source, interval) in routers {
        let options = interval.map(u64::from).map(encode_interval).unwrap_or_default();
        decoder.decode_from(source, &encode_ipfix(&[options, template.clone()].concat()));
    }
    restored.0.restore_templates(decoder.0.save_templates());
    for (source, expected) in routers {
        assert_eq!(list_intervals(&decoder.decode_from(source, &data)), [expected], "{source}");
        assert_eq!(list_intervals(&restored.decode_from(source, &data)), [expected], "{source}");
    }
}

#[test]
fn ports_without_flows_supply_the_lowest_of_their_intervals() {
    let mut decoder = TestDecoder::create_for_member();
    for (port, interval, expected) in [(1, 100, 100), (1, 200, 200), (2, 9000, 200), (2, 50, 50)] {
        decoder
            .decode_from(&format!("192.0.2.1:{port}"), &encode_ipfix(&encode_interval(interval)));
        assert_eq!(list_intervals(&decoder.decode_flow(&[])), [Some(expected)]);
    }
}

#[test]
fn only_sampler_of_a_domain_applies_unless_other_records_name_it() {
    let encode_sampler = |id, interval| encode_options(&[(302, 4, id), (34, 4, interval)]);
    for (further_sets, expected) in [
        (vec![], Some(1000)),
        (encode_sampler(2, 1000), Some(1000)),
        (encode_sampler(2, 2000), None),
        (encode_template(2, 300, &[(302, 4, 0)]), None),
    ] {
        let mut decoder = TestDecoder::create_for_member();
        decoder
            .decode_from(ROUTER, &encode_ipfix(&[encode_sampler(1, 1000), further_sets].concat()));
        assert_eq!(list_intervals(&decoder.decode_flow(&[])), [expected]);
    }
}
