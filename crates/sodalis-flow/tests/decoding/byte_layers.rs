//! Byte counters of another layer than IP. The rules compare IP lengths.

use sodalis_flow::{FlowRecord, is_video_length};

use crate::files::read_with_policy;
use crate::support::*;

const UDP_FIELDS: [Field; 3] = [(4, 1, 17), (7, 2, 5000), (11, 2, 6000)];
/// The IP length of seven MPEG transport packets in UDP.
const MPEG_BYTES: u64 = 1344;

fn list_bytes(records: Vec<FlowRecord>) -> Vec<u64> {
    records.iter().map(|record| record.bytes.unwrap()).collect()
}

/// The protocol is UDP, unless `fields` has another.
fn decode_bytes(fields: &[Field]) -> Vec<u64> {
    list_bytes(TestDecoder::create_for_member().decode_flow(&[&UDP_FIELDS, fields].concat()))
}

#[test]
fn layer_2_octets_count_without_the_link_header() {
    for element in [352, 353, 417, 420] {
        for (header_bytes, field) in
            [(14, (243, 2, 0)), (14, (58, 2, 7)), (18, (243, 2, 7)), (22, (240, 1, 22))]
        {
            let fields = [(2, 8, 5), (element, 8, 5 * (1228 + header_bytes)), field];
            assert_eq!(decode_bytes(&fields), [5 * 1228], "{element} {field:?}");
        }
    }
}

#[test]
fn video_and_padded_packets_keep_their_length_with_a_checksum_or_unstated_tags() {
    let decode_frame =
        |frame_bytes: u64| decode_bytes(&[(2, 8, 5), (352, 8, 5 * frame_bytes)])[0] / 5;
    assert_eq!([60, 64, 62, 68].map(decode_frame), [46, 46, 48, 54]);
    for length in (0..1500).filter(|&length| is_video_length(length)) {
        for overhead in [14, 18, 22, 26] {
            assert!(is_video_length(decode_frame(length + overhead)), "{length} + {overhead}");
        }
    }
}

#[test]
fn tcp_payload_octets_count_with_headers_and_options() {
    assert_eq!(decode_bytes(&[(2, 8, 5), (401, 8, 0), (4, 1, 6)]), [5 * 52]);
}

/// Only that length tells crafted ACKs from those of a download.
#[test]
#[should_panic(expected = "the options are unknown")]
fn ack_without_options_has_its_length_in_payload_octets() {
    let bytes = decode_bytes(&[(2, 8, 1), (401, 8, 0), (4, 1, 6), (6, 1, 0x10)]);
    assert_eq!(bytes, [40], "the options are unknown");
}

#[test]
fn increase_of_a_layer_2_total_counts_without_the_link_header() {
    let mut decoder = TestDecoder::create_for_member();
    for (total, increase) in [(5, 5), (105, 100)] {
        let counters = [(431, 8, total), (353, 8, total * (MPEG_BYTES + 14))];
        let records = decoder.decode_flow(&[&UDP_FIELDS[..], &counters].concat());
        assert_eq!(list_bytes(records), [increase * MPEG_BYTES]);
    }
}

#[test]
fn udp_payload_octets_count_with_their_headers() {
    assert_eq!(decode_bytes(&[(2, 8, 5), (401, 8, 5 * 1316)]), [5 * MPEG_BYTES]);
    let biflow = [(298, 8, 1), (231, 8, 48), (299, 8, 5), (232, 8, 5 * 440)];
    assert_eq!(decode_bytes(&biflow), [76, 5 * 468]);
}

#[test]
fn octets_are_unchanged_if_they_are_of_the_ip_layer_or_cannot_be_converted() {
    let cases: [&[Field]; 4] = [
        &[(2, 8, 1), (352, 8, 1358), (1, 8, MPEG_BYTES)],
        &[(2, 8, 0), (352, 8, 0), (24, 8, 1), (23, 8, MPEG_BYTES)],
        &[(352, 8, MPEG_BYTES)],
        &[(401, 8, MPEG_BYTES)],
    ];
    for fields in cases {
        assert_eq!(decode_bytes(fields), [MPEG_BYTES], "{fields:?}");
    }
    let exported = TestDecoder::new().decode_flow(&[(2, 8, 1), (352, 8, 1358)]);
    assert_eq!(list_bytes(exported), [1358]);
}

#[test]
fn layer_2_octets_leave_at_least_the_ip_and_transport_header() {
    assert_eq!(decode_bytes(&[(2, 8, 2), (352, 8, 60)]), [56]);
    assert_eq!(decode_bytes(&[(2, 8, 2), (352, 8, 0)]), [0]);
    assert_eq!(decode_bytes(&[(2, 8, u64::MAX), (352, 8, 9)]), [9]);
}

#[test]
fn goflow2_sflow_counts_without_the_link_layer() {
    for (flow_type, bytes, fields) in [
        (r#""SFLOW_5""#, 1362, r#""src_mac":"02:00:00:00:00:01","vlan_id":0,"mpls_label":[]"#),
        (r#""SFLOW_5""#, 1386, r#""vlan_id":7,"mpls_label":[16,17,18,19,20]"#),
        ("1", 1370, r#""SrcMac":1,"VlanId":7,"MPLSCount":1"#),
        (r#""SFLOW_5""#, 1362, r#""mpls_label":null,"vlan_id":"""#),
        (r#""SFLOW_5""#, MPEG_BYTES, r#""src_mac":"00:00:00:00:00:00""#),
        (r#""IPFIX""#, MPEG_BYTES, r#""vlan_id":7"#),
    ] {
        let line = format!(
            r#"{{"type":{flow_type},"src_addr":"11.0.0.1","dst_addr":"10.0.0.2","proto":17,"TimeReceived":1800000000,"packets":1,"bytes":{bytes},{fields}}}"#
        );
        let records = read_with_policy("a.json", line.as_bytes(), parse_policy(&[])).unwrap();
        assert_eq!(list_bytes(records), [MPEG_BYTES], "{fields}");
    }
}

#[test]
#[should_panic(expected = "the length includes the link layer")]
fn nfdump_csv_of_sflow_counts_without_the_link_layer() {
    let text = "te,sa,da,pr,ipkt,ibyt\n1800000000,11.0.0.1,10.0.0.2,UDP,1,1362\n";
    let records = read_with_policy("a.csv", text.as_bytes(), parse_policy(&[])).unwrap();
    assert_eq!(list_bytes(records), [MPEG_BYTES], "the length includes the link layer");
}

#[test]
fn frames_of_mixed_lengths_are_no_padded_packets_with_a_checksum() {
    assert_eq!(decode_bytes(&[(2, 8, 10), (352, 8, 642), (4, 1, 6)]), [502]);
}

/// Video with a checksum and two tags has the same frames.
#[test]
#[should_panic(expected = "the length is taken for video")]
fn udp_of_a_length_just_above_video_keeps_it_in_layer_2_octets() {
    assert_eq!(decode_bytes(&[(2, 8, 1), (352, 8, 1406)]), [1392], "the length is taken for video");
}

/// A padded bare ACK with a checksum has the same frame.
#[test]
#[should_panic(expected = "the length is taken for padding")]
fn tcp_of_50_bytes_keeps_its_length_in_layer_2_octets() {
    let bytes = decode_bytes(&[(2, 8, 1), (352, 8, 64), (4, 1, 6)]);
    assert_eq!(bytes, [50], "the length is taken for padding");
}
