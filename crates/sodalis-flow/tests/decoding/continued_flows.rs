//! Flows with several records: their rates, also after an eviction or a restart.

use sodalis_flow::FlowRecord;

use crate::files::read_with_policy;
use crate::support::*;

const DELTA: u16 = 2;
const TOTAL: u16 = 86;

fn create_fields(counter: u16, packets: u64, start_seconds: u64, end_seconds: u64) -> [Field; 3] {
    let [start, end] = [start_seconds, end_seconds].map(|seconds| EXPORT_MILLIS + 1000 * seconds);
    [(counter, 8, packets), (152, 8, start), (153, 8, end)]
}

/// Returns the packets and seconds of each record.
fn list_rates(records: &[FlowRecord]) -> Vec<(u64, u32)> {
    let get_rate = |it: &FlowRecord| (it.packets.unwrap(), it.duration_millis.unwrap_or(0) / 1000);
    records.iter().map(get_rate).collect()
}

/// Decodes more flows than a table holds, each with `fields`.
fn overflow_table(decoder: &mut TestDecoder, seconds: u64, fields: &[Field]) {
    for block in 0..300u64 {
        let encode_row = |index: u64| {
            let source = (8, 4, (60 << 24) + 1000 * block + index);
            encode_values(&[&[source, ADDRESSES[1]], fields].concat())
        };
        let rows: Vec<u8> = (0..1000).flat_map(encode_row).collect();
        let template = encode_template(2, 256, &[&ADDRESSES, fields].concat());
        decoder.decode_at(seconds, &[template, encode_set(256, &rows)].concat());
    }
}

#[test]
fn delta_that_keeps_the_start_of_its_flow_covers_the_time_since_the_previous_record() {
    for timeout in [5, 10, 60] {
        let mut decoder = TestDecoder::create_for_member();
        for end in (1..200).map(|index| index * timeout) {
            let records = decoder.decode_at(end, &encode_flow(&create_fields(DELTA, 300, 0, end)));
            assert_eq!(list_rates(&records), [(300, timeout as u32)], "end={end}");
        }
        assert!(!decoder.join_warnings().contains("active timeout"));
    }
}

#[test]
fn parallel_record_of_another_class_of_service_is_no_continuation() {
    // The packets, end and arrival of the first of two flows with one key and one start.
    for (packets, end, arrival) in [(20, 57, 60), (20, 30, 45), (30_000, 60, 60), (30_000, 59, 59)]
    {
        let mut decoder = TestDecoder::create_for_member();
        decoder.decode_at(arrival, &encode_flow(&create_fields(DELTA, packets, 0, end)));
        let records = decoder.decode_at(62, &encode_flow(&create_fields(DELTA, 30_000, 0, 60)));
        let (_, seconds) = list_rates(&records)[0];
        assert!(seconds >= 59, "{seconds} s after {packets} packets until {end} s");
    }
}

#[test]
fn delta_of_a_flow_that_is_older_than_the_decoder_has_its_rate_from_the_second_record_on() {
    for (timeout, age) in [(30, 90), (60, 120), (60, 540), (60, 86_400), (300, 900)] {
        let mut decoder = TestDecoder::create_for_member();
        let durations = [age, age + timeout, age + 2 * timeout].map(|end| {
            list_rates(&decoder.decode_at(end, &encode_flow(&create_fields(DELTA, 300, 0, end))))[0]
                .1
        });
        assert_eq!(durations.map(u64::from), [age, timeout, timeout]);
    }
}

#[test]
#[should_panic(expected = "the second delta covers the flow's whole age")]
fn second_delta_of_an_old_flow_has_its_rate_with_a_timeout_of_10_seconds() {
    let mut decoder = TestDecoder::create_for_member();
    decoder.decode_at(80, &encode_flow(&create_fields(DELTA, 300, 0, 80)));
    let records = decoder.decode_at(90, &encode_flow(&create_fields(DELTA, 300, 0, 90)));
    assert_eq!(list_rates(&records), [(300, 10)], "the second delta covers the flow's whole age");
}

#[test]
fn parallel_record_at_a_long_active_timeout_is_no_continuation() {
    // The second record ends later, arrives later, or is exported for inactivity.
    for (first_end, end, arrival) in
        [(1799, 1800, 1802), (1780, 1800, 1783 + 32), (1799, 1799, 1815)]
    {
        let mut decoder = TestDecoder::create_for_member();
        decoder.decode_at(first_end, &encode_flow(&create_fields(DELTA, 900_000, 0, first_end)));
        let records =
            decoder.decode_at(arrival, &encode_flow(&create_fields(DELTA, 900_000, 0, end)));
        assert!(list_rates(&records)[0].1 >= first_end as u32, "end={end}, arrival={arrival}");
    }
}

#[test]
fn staggered_first_records_of_parallel_flows_keep_their_durations() {
    // The exporter has been heard since `first_arrival`.
    for (timeout, stagger, first_arrival) in
        [(120, 10, 120), (120, 30, 0), (300, 40, 165), (300, 20, 300)]
    {
        let mut decoder = TestDecoder::create_for_member();
        decoder.decode_at(
            first_arrival,
            &encode_flow(&create_fields(DELTA, 1, first_arrival, first_arrival)),
        );
        for end in [timeout, timeout + stagger] {
            let records =
                decoder.decode_at(end, &encode_flow(&create_fields(DELTA, 30_000, 0, end)));
            assert!(
                u64::from(list_rates(&records)[0].1) >= timeout,
                "timeout={timeout}, end={end}"
            );
        }
    }
}

#[test]
fn parallel_record_of_a_similar_size_is_no_continuation() {
    let mut decoder = TestDecoder::create_for_member();
    decoder.decode_at(45, &encode_flow(&create_fields(DELTA, 15_000, 0, 30)));
    let records = decoder.decode_at(62, &encode_flow(&create_fields(DELTA, 30_000, 0, 60)));
    assert_eq!(
        list_rates(&records),
        [(30_000, 60)],
        "a parallel record was taken for a continuation"
    );
}

#[test]
fn parallel_records_of_an_exporter_that_resets_the_start_keep_their_durations() {
    let mut decoder = TestDecoder::create_for_member();
    for (start, port) in
        [0, 60].into_iter().flat_map(|start| (1..10).map(move |port| (start, port)))
    {
        let fields = [&create_fields(DELTA, 300, start, start + 60)[..], &[(7, 2, port)]].concat();
        decoder.decode_at(start + 60, &encode_flow(&fields));
    }
    for end in [140, 160, 180] {
        let records = decoder.decode_at(end, &encode_flow(&create_fields(DELTA, 9000, 120, end)));
        assert_eq!(list_rates(&records), [(9000, end as u32 - 120)]);
    }
}

#[test]
fn parallel_rows_of_nfdump_keep_their_durations() {
    let text = "ts,te,tr,sa,da,pr,ipkt,ibyt\n\
        1800000000,1800000020,1800000035,11.0.0.1,10.0.0.2,UDP,9001,1\n\
        1800000000,1800000040,1800000055,11.0.0.1,10.0.0.2,UDP,9002,1\n\
        1800000000,1800000060,1800000061,11.0.0.1,10.0.0.2,UDP,9003,1\n";
    let records = read_with_policy("a.csv", text.as_bytes(), parse_policy(&[])).unwrap();
    assert_eq!(list_rates(&records), [(9001, 20), (9002, 40), (9003, 60)]);
}

#[test]
fn delayed_delta_that_keeps_its_start_covers_its_period_after_a_minute() {
    let mut decoder = TestDecoder::create_for_member();
    for end in (10..300).step_by(10) {
        let records = decoder.decode_at(end + 8, &encode_flow(&create_fields(DELTA, 300, 0, end)));
        assert!(end < 70 || list_rates(&records) == [(300, 10)], "end={end}");
    }
}

#[test]
fn delta_of_an_old_flow_covers_its_period_from_the_third_record() {
    let mut decoder = TestDecoder::create_for_member();
    for end in [900, 910, 920, 930] {
        let records = decoder.decode_at(end, &encode_flow(&create_fields(DELTA, 300, 0, end)));
        assert!(end < 920 || list_rates(&records) == [(300, 10)], "end={end}");
    }
}

#[test]
fn new_probes_count_after_other_totals_were_evicted() {
    let mut decoder = TestDecoder::create_for_member();
    overflow_table(&mut decoder, 15, &create_fields(TOTAL, 5, 10, 15));
    for port in 1..=1000 {
        let probe = encode_flow(&[&create_fields(TOTAL, 1, 5, 5)[..], &[(11, 2, port)]].concat());
        assert_eq!(list_rates(&decoder.decode_at(20, &probe)), [(1, 0)], "port={port}");
    }
}

#[test]
fn large_flow_keeps_its_rate_while_small_ones_overflow_the_table() {
    for (counter, second_count) in [(DELTA, 1000), (TOTAL, 2000)] {
        let mut decoder = TestDecoder::create_for_member();
        decoder.decode_at(10, &encode_flow(&create_fields(counter, 1000, 0, 10)));
        overflow_table(&mut decoder, 15, &create_fields(counter, 2, 10, 15));
        let second = encode_flow(&create_fields(counter, second_count, 0, 20));
        assert_eq!(list_rates(&decoder.decode_at(20, &second)), [(1000, 10)], "{counter}");
        assert!(decoder.join_warnings().contains("flows evicted"));
    }
}

#[test]
fn evicted_total_counts_at_most_its_increase() {
    let mut decoder = TestDecoder::create_for_member();
    decoder.decode_at(10, &encode_flow(&create_fields(TOTAL, 1000, 0, 10)));
    overflow_table(&mut decoder, 15, &create_fields(TOTAL, 1000, 10, 15));
    let records = decoder.decode_at(20, &encode_flow(&create_fields(TOTAL, 1100, 0, 20)));
    assert_eq!(records[0].packets, Some(100));
    let new_flow = encode_flow(&create_fields(TOTAL, 7, 18, 20));
    assert_eq!(list_rates(&decoder.decode_at(20, &new_flow)), [(7, 2)]);
}

#[test]
fn total_from_before_a_restart_does_not_count_again() {
    // The start, end and total after the restart at 70 s, and the packets that count.
    for (start, end, total, expected) in
        [(0, 30, 9000, None), (0, 70, 9010, Some(8)), (69, 70, 500, Some(500))]
    {
        let [mut decoder, mut restarted] = [(); 2].map(|()| TestDecoder::create_for_member());
        decoder.decode_at(30, &encode_flow(&create_fields(TOTAL, 9000, 0, 30)));
        restarted.0.restore_templates(decoder.0.save_templates());
        let mut records =
            restarted.decode_at(70, &encode_flow(&create_fields(TOTAL, total, start, end)));
        assert_eq!(records.pop().and_then(|record| record.packets), expected, "end={end}");
        let next = encode_flow(&create_fields(TOTAL, total + 100, start, 80));
        assert_eq!(restarted.decode_at(80, &next)[0].packets, Some(100));
    }
}

#[test]
#[should_panic(expected = "the delta covers the flow's whole age")]
fn first_delta_after_a_restart_covers_the_time_since_the_previous_record() {
    let [mut decoder, mut restarted] = [(); 2].map(|()| TestDecoder::create_for_member());
    for end in (60..=540).step_by(60) {
        decoder.decode_at(end, &encode_flow(&create_fields(DELTA, 300, 0, end)));
    }
    restarted.0.restore_templates(decoder.0.save_templates());
    let records = restarted.decode_at(600, &encode_flow(&create_fields(DELTA, 300, 0, 600)));
    assert_eq!(list_rates(&records), [(300, 60)], "the delta covers the flow's whole age");
}

#[test]
fn last_delta_of_a_flow_does_not_overlap_the_previous_one() {
    // The packets and seconds of the last record, its delay, and its expected duration.
    for (packets, seconds, delay, expected) in
        [(5000, 50, 5, 50), (2000, 20, 15, 20), (500, 40, 15, 40), (6000, 3, 15, 60)]
    {
        let mut decoder = TestDecoder::create_for_member();
        decoder.decode_at(60, &encode_flow(&create_fields(DELTA, 6000, 0, 60)));
        let last = encode_flow(&create_fields(DELTA, packets, 0, 60 + seconds));
        assert_eq!(
            list_rates(&decoder.decode_at(60 + seconds + delay, &last)),
            [(packets, expected)]
        );
    }
}
