//! Running totals, events and biflows, as a collector counts them.

use sodalis_flow::FlowRecord;

use crate::support::*;

const CREATED: Field = (233, 1, 1);
const DELETED: Field = (233, 1, 2);
const DENIED: Field = (233, 1, 3);
const ALERT: Field = (233, 1, 4);
const UPDATED: Field = (233, 1, 5);

/// Decodes one record for each of `exports`, and returns the packets that detection counts.
fn list_packets(exports: &[&[Field]]) -> Vec<u64> {
    let mut decoder = TestDecoder::create_for_member();
    let records = exports.iter().flat_map(|fields| decoder.decode_flow(fields));
    records.map(|record| record.packets.unwrap_or(1)).collect()
}

fn create_end_time(seconds: u64) -> Field {
    (153, 8, EXPORT_MILLIS + 1000 * seconds)
}

#[test]
fn running_totals_become_the_packets_since_the_previous_record() {
    let mut decoder = TestDecoder::create_for_member();
    // The start, end and total of each record, and its packets and seconds after decoding.
    for (start, end, total, expected) in [
        (0, 50, 500, Some((500, 50))),
        (0, 60, 600, Some((100, 10))),
        (0, 55, 550, None),
        (0, 60, 600, None),
        (0, 70, 900, Some((300, 10))),
        (80, 90, 1000, Some((1000, 10))),
    ] {
        let start_time = (152, 8, EXPORT_MILLIS + 1000 * start);
        let fields = [start_time, create_end_time(end), (86, 8, total), (85, 8, 84 * total)];
        let decoded = decoder.decode_flow(&fields).pop().map(|record| {
            assert_eq!(record.bytes, record.packets.map(|packets| 84 * packets));
            (record.packets.unwrap(), record.duration_millis.unwrap() / 1000)
        });
        assert_eq!(decoded, expected, "total={total}");
    }
}

#[test]
fn first_total_of_a_flow_of_unknown_age_shows_no_rate() {
    assert_eq!(list_packets(&[&[(86, 8, 9_000_000)], &[(86, 8, 9_000_100)]]), [8, 100]);
    let expired: &[Field] = &[(86, 8, 900), (136, 1, 1)];
    assert_eq!(list_packets(&[expired, expired]), [900, 900]);
}

#[test]
fn events_count_each_packet_once() {
    let cases: [(&[&[Field]], &[u64]); 12] = [
        (&[&[CREATED], &[UPDATED], &[ALERT], &[DELETED]], &[1]),
        (&[&[DELETED], &[CREATED]], &[1]),
        (&[&[CREATED], &[DELETED], &[CREATED], &[DELETED]], &[1, 1]),
        (&[&[DELETED], &[DELETED]], &[1, 1]),
        (&[&[CREATED, (148, 4, 1)], &[DELETED, (148, 4, 2)]], &[1, 1]),
        (&[&[DENIED], &[DENIED, (2, 4, 0)]], &[1, 1]),
        (&[&[CREATED, (2, 4, 0)], &[DELETED, (2, 4, 1)]], &[1]),
        (&[&[CREATED], &[DELETED, (298, 8, 3)]], &[1, 2]),
        (&[&[CREATED, (86, 8, 1)], &[UPDATED, (86, 8, 5)], &[DELETED, (86, 8, 9)]], &[1, 4, 4]),
        (&[&[UPDATED, (298, 8, 5)], &[DELETED, (298, 8, 5)]], &[5]),
        (&[&[UPDATED, (298, 8, 5)], &[DELETED, (298, 8, 5), create_end_time(9)]], &[5, 5]),
        (&[&[(230, 1, 4)], &[(230, 1, 5)], &[(230, 1, 16)]], &[1]),
    ];
    for (exports, expected) in cases {
        assert_eq!(list_packets(exports), expected, "{exports:?}");
    }
}

#[test]
fn biflow_becomes_a_record_for_each_direction() {
    let decode_counters = |counters: &[Field]| {
        let key = [(4, 1, 17), (7, 2, 40_000), (11, 2, 123), (10, 4, 3), (14, 4, 4)];
        TestDecoder::create_for_member().decode_flow(&[&key, counters].concat())
    };
    let forward = decode_counters(&[(2, 8, 1), (1, 8, 76)])[0];
    let reverse = FlowRecord {
        src_addr: forward.dst_addr,
        dst_addr: forward.src_addr,
        src_port: Some(123),
        dst_port: Some(40_000),
        packets: Some(5),
        bytes: Some(2340),
        input_interface: Some(4),
        ..forward
    };
    let cases: [(&[Field], &[FlowRecord]); 7] = [
        (
            &[(2, 8, 1), (1, 8, 76), (REVERSE + 2, 8, 5), (REVERSE + 1, 8, 2340)],
            &[forward, reverse],
        ),
        (
            &[(86, 8, 1), (85, 8, 76), (REVERSE + 86, 8, 5), (REVERSE + 85, 8, 2340)],
            &[forward, reverse],
        ),
        (&[(298, 8, 1), (231, 8, 48), (299, 8, 5), (232, 8, 2200)], &[forward, reverse]),
        (
            &[(299, 8, 1), (232, 8, 48), (298, 8, 5), (231, 8, 2200), (239, 1, 2)],
            &[forward, reverse],
        ),
        (&[(2, 8, 1), (1, 8, 76), (REVERSE + 2, 8, 0), (REVERSE + 1, 8, 0)], &[forward]),
        (&[(2, 8, 0), (1, 8, 0), (REVERSE + 2, 8, 5), (REVERSE + 1, 8, 2340)], &[reverse]),
        (&[(2, 8, 1), (1, 8, 76), (298, 8, 1), (299, 8, 5)], &[forward]),
    ];
    for (counters, expected) in cases {
        assert_eq!(decode_counters(counters), expected, "{counters:?}");
    }
}

#[test]
fn reply_of_a_biflow_is_no_probe() {
    let decode_reverse = |fields: &[Field]| {
        let counters = [(2, 4, 1), (REVERSE + 2, 4, 1)];
        TestDecoder::create_for_member().decode_flow(&[fields, &counters].concat())[1]
    };
    assert_eq!(decode_reverse(&[(4, 1, 6), (6, 1, 2)]).tcp_flags, Some(0x10));
    assert_eq!(decode_reverse(&[(4, 1, 6), (6, 1, 2), (REVERSE + 6, 1, 4)]).tcp_flags, Some(4));
    assert_eq!(decode_reverse(&[(4, 1, 1), (32, 2, 0x0800)]).get_icmp_type(), Some(0));
}

#[test]
fn flags_and_bytes_follow_from_related_elements() {
    let fields = [(4, 1, 6), (2, 4, 3), (224, 2, 60), (218, 8, 1), (219, 8, 0), (222, 8, 2)];
    let record = TestDecoder::create_for_member().decode_flow(&fields)[0];
    assert_eq!((record.tcp_flags, record.bytes), (Some(0x12), Some(180)));
}

#[test]
fn rest_of_a_long_connection_has_no_syn() {
    // The cumulative flags, the totals, and the flags after decoding.
    for (flags, totals, expected) in [
        (0x1b, [7, 900], [0x1b, 0x1b]),
        (0x1b, [880, 900], [0x19, 0x19]),
        (0x12, [880, 900], [0x12, 0x12]),
        (0x02, [880, 900], [0x02, 0x02]),
    ] {
        let mut decoder = TestDecoder::create_for_member();
        let decoded = totals.map(|total| {
            decoder.decode_flow(&[(4, 1, 6), (6, 1, flags), (86, 8, total)])[0].tcp_flags.unwrap()
        });
        assert_eq!(decoded, expected, "flags={flags:#x}, totals={totals:?}");
    }
}
