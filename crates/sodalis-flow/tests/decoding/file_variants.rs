//! Files that other programs have written, and that must give the records of a clean export.

use sodalis_flow::{FileFormat, FlowFile, FlowRecord};

use crate::files::{encode_pcap, read_with_policy};
use crate::support::*;

fn read_records(name: &str, bytes: impl AsRef<[u8]>, settings: &str) -> Vec<FlowRecord> {
    let policy = parse_policy(&[&format!("address = '0.0.0.0/0'\n{settings}")]);
    read_with_policy(name, bytes.as_ref(), policy).unwrap()
}

fn get_interval(record: &FlowRecord) -> Option<u32> {
    record.sampling_interval.map(u32::from)
}

#[test]
fn goflow2_sflow_keeps_its_interval_and_ip_flags_are_no_fragment_offset() {
    for (flow_type, offset, expected) in [
        ("SFLOW_5", 0x4000, (Some(131_072), false)),
        ("SFLOW_5", 0x2001, (Some(131_072), true)),
        ("IPFIX", 0x2000, (None, false)),
    ] {
        let line = format!(
            r#"{{"Type":"{flow_type}","SrcAddr":"11.0.0.1","DstAddr":"10.0.0.2","Proto":6,"TimeReceived":1800000000,"SamplingRate":131072,"FragmentOffset":{offset}}}"#
        );
        let record = read_records("a.json", line, "")[0];
        assert_eq!((get_interval(&record), record.is_later_fragment), expected);
    }
}

#[test]
fn configured_interval_replaces_the_factor_of_nfdump() {
    for (factor, configured) in [(1000, 2000), (1000, 4096), (1000, 100), (1 << 24, 1), (1, 500)] {
        for row_count in [2, 50] {
            let mut text = "te,sa,da,pr,ipkt,ibyt\n".to_owned();
            for index in 0..row_count {
                let bytes = factor * (60u64 + index);
                text += &format!("1800000000,11.0.0.1,10.0.0.2,UDP,{factor},{bytes}\n");
            }
            // Two rows do not show that a multiple of the configured interval is one sample.
            let packets = if (row_count, configured) == (2, 100) { 10 } else { 1 };
            for record in read_records("a.csv", text, &format!("sampling_interval = {configured}"))
            {
                let expected = (Some(packets), Some(configured));
                assert_eq!((record.packets, get_interval(&record)), expected, "{row_count} rows");
            }
        }
    }
}

#[test]
fn nfdump_biflows_and_events_count_each_packet() {
    let (client, server) = (parse_address("11.0.0.1"), parse_address("10.0.0.2"));
    for (cells, expected) in [
        ("0,3,180,2,900", vec![(client, 3, 2), (server, 2, 0x10)]),
        ("0,0,0,1,40", vec![(server, 1, 2)]),
        ("0,3,180,3,180", vec![(client, 3, 2)]),
        ("0,0,0,0,0", vec![(client, 1, 2)]),
        ("10,0,0,0,0", vec![]),
    ] {
        let header = "te,sa,da,pr,flg,td,ipkt,ibyt,opkt,obyt";
        let text = format!("{header}\n1800000000,{client},{server},TCP,......S.,{cells}\n");
        let records = read_records("a.csv", text, "");
        let describe = |it: &FlowRecord| (it.src_addr, it.packets.unwrap(), it.tcp_flags.unwrap());
        assert_eq!(Vec::from_iter(records.iter().map(describe)), expected, "{cells}");
    }
}

/// Returns a datagram of each protocol, with one record that differs by `number`.
fn list_datagrams(number: u8) -> [Vec<u8>; 4] {
    let fields = [ADDRESSES[0], ADDRESSES[1], (7, 4, number.into())];
    let sets = [encode_template(0, 256, &fields), encode_set(256, &encode_values(&fields))];
    [
        [encode_halfwords(&[5, 1]), vec![0; 20], vec![number; 48]].concat(),
        encode_netflow9(0, &sets.concat()),
        encode_ipfix(&encode_flow(&fields[2..])),
        encode_sflow(&[encode_sampled_header(11, &encode_ipv4(17, 0, &[number; 8]))]),
    ]
}

#[test]
fn frame_with_several_datagrams_yields_each() {
    for protocol_index in 0..4 {
        for (padding_length, dst_port) in [(0, 2055u16), (8, 2055), (0, 7777)] {
            let get_datagram = |number| list_datagrams(number)[protocol_index].clone();
            let payload = [1, 2, 3].map(get_datagram).join(&vec![0; padding_length][..]);
            let mut udp = encode_udp(&payload);
            udp[2..4].copy_from_slice(&dst_port.to_be_bytes());
            let records = read_records("a.pcap", encode_pcap(101, &[encode_ipv4(17, 0, &udp)]), "");
            assert_eq!(records.len(), 3, "protocol {protocol_index}, padding {padding_length}");
        }
    }
}

#[test]
fn copies_of_a_datagram_count_once() {
    for datagram in list_datagrams(1) {
        let packet = encode_ipv4(17, 0, &encode_udp(&datagram));
        let mut forwarded = packet.clone();
        forwarded[12..20].copy_from_slice(&[10, 0, 0, 2, 10, 0, 0, 3]);
        let mut other_exporter = packet.clone();
        other_exporter[15] = 2;
        for (second, expected) in [(packet.clone(), 1), (forwarded, 1), (other_exporter, 2)] {
            let add_cooked_header = |packet: &[u8]| [&[0; 14][..], &[8, 0], packet].concat();
            let bytes = encode_pcap(113, &[add_cooked_header(&packet), add_cooked_header(&second)]);
            assert_eq!(read_records("a.pcap", bytes, "").len(), expected);
        }
    }
}

#[test]
fn repeated_frame_of_one_interface_is_a_copy_if_it_has_a_sequence_number() {
    for (sequence_number, expected) in [(0, 2), (5, 1)] {
        let message = encode_ipfix_message(1, sequence_number, &encode_flow(&[]));
        let bytes = encode_pcap(101, &vec![encode_ipv4(17, 0, &encode_udp(&message)); 2]);
        assert_eq!(read_records("a.pcap", bytes, "").len(), expected);
    }
}

fn encode_timed_message(seconds: u32, domain_id: u32, sets: &[u8]) -> Vec<u8> {
    let mut message = encode_ipfix_message(domain_id, 0, sets);
    message[4..8].copy_from_slice(&(EXPORT_SECONDS + seconds).to_be_bytes());
    message
}

#[test]
fn lookahead_serves_each_exporter_that_starts_later() {
    let mut bytes = Vec::new();
    for domain_id in 0..5 {
        let data = encode_set(256, &encode_values(&ADDRESSES).repeat(2000));
        let definitions =
            [encode_template(2, 256, &ADDRESSES), encode_options(&[(144, 4, 1), (34, 4, 100)])];
        bytes.extend(encode_timed_message(7200 * domain_id, domain_id, &data));
        bytes.extend(encode_timed_message(7200 * domain_id + 30, domain_id, &definitions.concat()));
    }
    let records = read_records("a.ipfix", bytes, "");
    assert_eq!(records.iter().filter(|record| get_interval(record) == Some(100)).count(), 10_000);
}

#[test]
fn lookahead_leaves_the_data_from_before_sampling_unsampled() {
    let (flow, options) = (encode_flow(&[]), encode_options(&[(144, 4, 1), (34, 4, 100)]));
    let messages = [(0, &flow), (1780, &flow), (1800, &options), (1830, &options)];
    let bytes = messages.map(|(seconds, sets)| encode_timed_message(seconds, 1, sets)).concat();
    let records = read_records("a.ipfix", bytes, "");
    assert_eq!(Vec::from_iter(records.iter().map(get_interval)), [None, Some(100)]);
}

#[test]
fn lookahead_leaves_the_data_before_an_exporters_only_announcement_unsampled() {
    let (flow, options) = (encode_flow(&[]), encode_options(&[(144, 4, 1), (34, 4, 100)]));
    let messages = [(0, &flow), (600, &options), (600, &flow), (2500, &flow)];
    let bytes = messages.map(|(seconds, sets)| encode_timed_message(seconds, 1, sets)).concat();
    let records = read_records("a.ipfix", bytes, "");
    assert_eq!(Vec::from_iter(records.iter().map(get_interval)), [None, Some(100), Some(100)]);
}

/// Returns the warnings for the first exporter of a file, and its records.
fn read_with_warnings(format: FileFormat, bytes: Vec<u8>) -> (String, Vec<FlowRecord>) {
    let (input, policy) = (std::io::Cursor::new(bytes), parse_policy(&[]));
    let mut file = FlowFile::from_reader("a".as_ref(), format, input, policy).unwrap();
    let records = file.by_ref().map(Result::unwrap).collect();
    (file.get_exporter_health()[0].list_warnings().join("\n"), records)
}

#[test]
fn record_with_an_implausible_end_counts_at_its_export() {
    for end_seconds in [86_400, u32::MAX.into()] {
        let message = encode_ipfix(&encode_flow(&[(151, 4, end_seconds)]));
        let (warnings, records) = read_with_warnings(FileFormat::Ipfix, message);
        assert_eq!(records[0].end_unix_millis, EXPORT_MILLIS);
        assert!(warnings.contains("1 records with an implausible end time"), "{warnings}");
    }
}

#[test]
fn later_of_two_observation_times_is_the_end() {
    let times = [EXPORT_MILLIS - 1000, EXPORT_MILLIS - 3_600_000].map(|millis| (323, 8, millis));
    for fields in [times, [times[1], times[0]]] {
        let records = read_records("a.ipfix", encode_ipfix(&encode_flow(&fields)), "");
        assert_eq!(records[0].end_unix_millis, EXPORT_MILLIS - 1000);
    }
}

#[test]
fn datagram_whose_later_fragment_was_not_captured_is_counted() {
    let udp = encode_udp(&encode_ipfix(&encode_flow(&[])));
    let [first, last] = [encode_ipv4(17, 0x2000, &udp[..40]), encode_ipv4(17, 5, &udp[40..])];
    for (frames, record_count) in [
        (vec![first.clone()], 0),
        (vec![first.clone(), last.clone()], 1),
        (vec![last.clone(), first.clone()], 1),
        (vec![first.clone(), first, last], 1),
    ] {
        let (warnings, records) =
            read_with_warnings(FileFormat::Capture, encode_pcap(101, &frames));
        assert_eq!(records.len(), record_count);
        assert_eq!(warnings.contains("lacks IP fragments"), record_count == 0, "{warnings}");
    }
}
