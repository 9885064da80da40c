//! Exporters that meter on ingress and on egress.

use sodalis_flow::Decoder;

use crate::support::*;

const INGRESS: u64 = 0;
const EGRESS: u64 = 1;

/// Returns the records that count of a flow from interface 3 to 9, with the source port `port`.
fn count_records(decoder: &mut TestDecoder, direction: u64, port: u64, fields: &[Field]) -> usize {
    let meter =
        [(61, 1, direction), (10, 4, 3), (14, 4, 9), (7, 2, port), (4, 1, 17), (34, 4, 100)];
    decoder.decode_flow(&[&meter[..], fields].concat()).len()
}

#[test]
fn packet_that_is_metered_on_ingress_and_egress_counts_once() {
    for directions in [[INGRESS, EGRESS], [EGRESS, INGRESS]] {
        let mut decoder = TestDecoder::create_for_member();
        for port in [1, 2, 1, 3] {
            let counts =
                directions.map(|direction| count_records(&mut decoder, direction, port, &[]));
            assert_eq!(counts[0] + counts[1], 1, "{directions:?} port={port}");
        }
    }
}

/// An ingress meter may see only part of an interface's packets, such as those without MPLS labels.
#[test]
fn ingress_record_removes_no_egress_record_of_another_flow_of_its_interface() {
    let mut decoder = TestDecoder::create_for_member();
    for (direction, port) in [(EGRESS, 1), (INGRESS, 2), (EGRESS, 1), (EGRESS, 3)] {
        assert_eq!(count_records(&mut decoder, direction, port, &[]), 1);
    }
    assert!(decoder.join_warnings().contains("may count twice"), "{}", decoder.join_warnings());
}

#[test]
fn egress_sample_counts_unless_its_path_is_metered_on_ingress() {
    let mut decoder = TestDecoder::create_for_member();
    count_records(&mut decoder, INGRESS, 1, &[]);
    count_records(&mut decoder, EGRESS, 1, &[]);
    assert_eq!(count_records(&mut decoder, EGRESS, 2, &[]), 0);
    // Another input interface, destination /24 or protocol, or a lower interval.
    for (port, field) in (3..).zip([(10, 4, 4), (12, 4, 0x0a00_0102), (4, 1, 6), (34, 4, 1)]) {
        assert_eq!(count_records(&mut decoder, EGRESS, port, &[field]), 1, "{field:?}");
    }
}

#[test]
fn egress_record_counts_again_after_the_ingress_meter_is_removed() {
    let mut decoder = TestDecoder::create_for_member();
    for (seconds, direction, expected) in [(0, INGRESS, 1), (60, EGRESS, 0), (70, EGRESS, 1)] {
        let flow = encode_flow(&[(61, 1, direction), (10, 4, 3), (14, 4, 9)]);
        assert_eq!(decoder.decode_at(seconds, &flow).len(), expected, "at {seconds} s");
    }
}

#[test]
fn each_direction_of_a_biflow_that_is_metered_twice_counts_once() {
    for (settings, expected) in [("", 2), ("direction = 'ingress'", 2), ("direction = 'any'", 4)] {
        let policy = parse_policy(&[&format!("address = '192.0.2.1'\n{settings}")]);
        let mut decoder = TestDecoder(Decoder::new(policy));
        let counters = [(2, 4, 5), (REVERSE + 2, 4, 7)];
        let counts = [INGRESS, EGRESS].map(|it| count_records(&mut decoder, it, 1, &counters));
        assert_eq!(counts[0] + counts[1], expected, "{settings}");
    }
}

#[test]
fn biflow_whose_source_changes_is_no_duplicate() {
    for direction in [INGRESS, EGRESS] {
        let mut decoder = TestDecoder::create_for_member();
        let counters = [(2, 4, 5), (REVERSE + 2, 4, 7), (11, 2, 1)];
        assert_eq!(count_records(&mut decoder, INGRESS, 1, &counters), 2);
        let swapped = [(8, 4, ADDRESSES[1].2), (12, 4, ADDRESSES[0].2)];
        assert_eq!(
            count_records(&mut decoder, direction, 1, &[&counters[..], &swapped].concat()),
            2
        );
    }
}

#[test]
fn packets_that_are_dropped_before_the_egress_meter_count() {
    for interval in [10, 100, 1000] {
        let mut decoder = TestDecoder::create_for_member();
        for expected in [[1, 1], [0, 1]] {
            let egress_count = count_records(&mut decoder, EGRESS, 1, &[(2, 4, 10)]);
            let fields = [(2, 4, 5000), (34, 4, interval)];
            let ingress_count = count_records(&mut decoder, INGRESS, 1, &fields);
            assert_eq!([egress_count, ingress_count], expected, "interval={interval}");
        }
    }
}

#[test]
fn samples_of_a_flow_move_to_the_ingress_meter() {
    let mut decoder = TestDecoder::create_for_member();
    for (direction, expected) in [(EGRESS, 1), (INGRESS, 0), (INGRESS, 1), (EGRESS, 0)] {
        assert_eq!(count_records(&mut decoder, direction, 1, &[(2, 4, 1)]), expected);
    }
}

#[test]
fn warning_names_two_exporters_that_report_the_same_flows() {
    for (port_offset, expected) in [(0, true), (100, false)] {
        let mut decoder = TestDecoder::create_for_member();
        for (source, offset) in [("192.0.2.1:1", 0), ("192.0.2.2:1", port_offset)] {
            for port in offset..offset + 50 {
                decoder.decode_from(source, &encode_ipfix(&encode_flow(&[(7, 2, port)])));
            }
        }
        let warnings = decoder.0.get_exporter_health()[1].list_warnings().join("\n");
        assert_eq!(warnings.contains("exporter 192.0.2.1 also reports"), expected, "{warnings}");
    }
}
