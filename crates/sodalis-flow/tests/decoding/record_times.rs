//! The age and the duration that tell when a record's packets flowed.

use sodalis_flow::{Decoder, ExporterSettings, FlowRecord, OmittedRecords};

use crate::files::read_with_policy;
use crate::support::*;

fn get_times(record: &FlowRecord) -> (u32, Option<u32>) {
    (record.age_millis, record.duration_millis)
}

#[test]
fn age_does_not_depend_on_the_offset_of_the_exporters_clock() {
    let ipfix = encode_ipfix(&encode_flow(&[
        (152, 8, EXPORT_MILLIS - 17_000),
        (153, 8, EXPORT_MILLIS - 15_000),
    ]));
    let fields = [&ADDRESSES[..], &[(22, 4, 83_000), (21, 4, 85_000)]].concat();
    let sets = [encode_template(0, 256, &fields), encode_set(256, &encode_values(&fields))];
    let netflow5 = encode_words(
        &[
            [5 << 16 | 1, 100_000, EXPORT_SECONDS, 0, 0, 0],
            [0x0b00_0001, 0x0a00_0002, 0, 0, 5, 200],
            [83_000, 85_000, 0, 0, 0, 0],
        ]
        .concat(),
    );
    for datagram in [ipfix, encode_netflow9(100_000, &sets.concat()), netflow5] {
        for arrival_millis in [EXPORT_MILLIS - 3_600_000, EXPORT_MILLIS + 3_600_000] {
            let (mut decoder, mut records) = (TestDecoder::create_for_member().0, Vec::new());
            decoder
                .decode_datagram(ROUTER.parse().unwrap(), arrival_millis, &datagram, &mut records)
                .unwrap();
            assert_eq!(get_times(&records[0]), (15_000, Some(2000)), "version {}", datagram[1]);
        }
    }
}

#[test]
fn record_of_another_clock_than_its_header_counts_at_its_export() {
    for end_millis in [7000, EXPORT_MILLIS - 3_600_000] {
        let mut decoder = TestDecoder::create_for_member();
        let records = decoder.decode_flow(&[(152, 8, end_millis - 2000), (153, 8, end_millis)]);
        assert_eq!(get_times(&records[0]), (0, Some(2000)));
        assert!(decoder.join_warnings().contains("implausible end time"));
    }
}

#[test]
fn record_without_times_covers_the_export_interval() {
    for (setting, expected_millis) in [("", 60_000), ("export_interval = 5", 5000)] {
        for packets in [1, 2_000_000] {
            let policy = parse_policy(&[&format!("address = '0.0.0.0/0'\n{setting}")]);
            let message = encode_ipfix(&encode_flow(&[(2, 4, packets)]));
            let mut decoder = TestDecoder(Decoder::new(policy.clone()));
            let from_file = read_with_policy("a.ipfix", &message, policy).unwrap()[0];
            for record in [decoder.decode_record(&message), from_file] {
                assert_eq!(get_times(&record), (0, Some(expected_millis)));
            }
            assert_eq!(decoder.join_warnings().contains("`export_interval`"), setting.is_empty());
        }
    }
}

#[test]
fn end_time_alone_dates_a_single_packet() {
    let records =
        TestDecoder::create_for_member().decode_flow(&[(2, 4, 1), (153, 8, EXPORT_MILLIS - 300)]);
    assert_eq!(get_times(&records[0]), (300, Some(0)));
}

#[test]
fn export_interval_outside_its_range_is_refused() {
    for seconds in [0, 60_000] {
        let text = format!("address = '192.0.2.1'\nexport_interval = {seconds}");
        let error = toml::from_str::<ExporterSettings>(&text).unwrap_err().to_string();
        assert!(error.contains("expected 1 to 1800 seconds"), "{error}");
    }
}

#[test]
fn outbound_record_of_an_internal_interface_is_kept_apart() {
    let policy =
        parse_policy(&["address = '192.0.2.1'\nexternal_interfaces = [3]\nsampling_interval = 9"]);
    let mut decoder = Decoder::new(policy.with_address_space(vec!["11.0.0.0/8".parse().unwrap()]));
    let message = encode_ipfix(&encode_flow(&[(10, 4, 7), (153, 8, EXPORT_MILLIS - 300)]));
    let (mut records, mut omitted) = (Vec::new(), OmittedRecords::default());
    let source = ROUTER.parse().unwrap();
    decoder
        .decode_selected(source, EXPORT_MILLIS, &message, None, &mut records, &mut omitted)
        .unwrap();
    let [outbound] = omitted.outbound_records[..] else { panic!("{omitted:?}") };
    assert_eq!((records.len(), omitted.totals.record_count), (0, 0));
    assert_eq!((outbound.age_millis, outbound.sampling_interval.map(u32::from)), (300, Some(9)));
}

/// Returns the ages of two records with an uptime, which ended 0 and 40 s before their export at `seconds`.
/// The header's clock has stepped forward by `step_seconds` since the exporter's start.
fn decode_ages(decoder: &mut TestDecoder, seconds: u32, step_seconds: u32) -> Vec<u32> {
    let sets = [0, 40_000].map(|age_millis| {
        let uptime = 1_000_000 + 1000 * u64::from(seconds) - age_millis;
        encode_flow(&[(22, 4, uptime), (21, 4, uptime), (160, 8, EXPORT_MILLIS - 1_000_000)])
    });
    let message = encode_ipfix_at(EXPORT_SECONDS + seconds + step_seconds, 1, 0, &sets.concat());
    let (millis, mut records) = (EXPORT_MILLIS + 1000 * u64::from(seconds), Vec::new());
    decoder.0.decode_datagram(ROUTER.parse().unwrap(), millis, &message, &mut records).unwrap();
    records.iter().map(|record| record.age_millis).collect()
}

#[test]
fn step_of_the_exporters_clock_makes_no_record_old() {
    for (step_seconds, first_seconds) in [(100, 0), (300, 0), (300, 50), (1400, 200)] {
        let mut decoder = TestDecoder::create_for_member();
        for seconds in 0..400 {
            let has_stepped = seconds >= first_seconds;
            let ages = decode_ages(&mut decoder, seconds, step_seconds * u32::from(has_stepped));
            assert_eq!(ages, [0, 40_000], "step_seconds={step_seconds} seconds={seconds}");
            assert_eq!(decoder.join_warnings().contains("implausible end time"), has_stepped);
        }
    }
}

#[test]
fn old_record_beside_recent_ones_keeps_its_age() {
    let mut decoder = TestDecoder::create_for_member();
    for age_millis in [15_000, 300_000, 300_000] {
        let records = decoder.decode_flow(&[(2, 4, 1), (153, 8, EXPORT_MILLIS - age_millis)]);
        assert_eq!(u64::from(records[0].age_millis), age_millis);
    }
}

#[test]
fn exporter_whose_records_never_last_has_no_times() {
    // With uptimes in seconds, a record of a minute seems to last 60 ms.
    for (setting, first_millis, stated_millis, expected_millis) in [
        ("", 0, 0, [0, 60_000]),
        ("", 60, 60, [60, 60_000]),
        ("export_interval = 5", 0, 0, [5000, 5000]),
        ("", 900, 0, [900, 0]),
        ("export_interval = 5", 900, 0, [900, 0]),
    ] {
        let policy = parse_policy(&[&format!("address = '0.0.0.0/0'\n{setting}")]);
        let mut decoder = TestDecoder(Decoder::new(policy));
        let durations = [(0, first_millis), (70, stated_millis)].map(|(seconds, millis)| {
            let end_millis = EXPORT_MILLIS + 1000 * seconds;
            let sets =
                encode_flow(&[(2, 4, 12), (152, 8, end_millis - millis), (153, 8, end_millis)]);
            decoder.decode_at(seconds, &sets)[0].duration_millis
        });
        assert_eq!(durations, expected_millis.map(Some), "{setting:?} {first_millis}");
        let has_warning = decoder.join_warnings().contains("`export_interval`");
        assert_eq!(has_warning, expected_millis[1] == 60_000);
    }
}

#[test]
fn scaled_single_samples_keep_their_duration() {
    // Each record has its packets, bytes and sampling interval.
    for (first_record, expected_millis) in [
        ([1000, 1_400_000, 1], 0),
        ([512, 512 * 41, 1], 0),
        ([2000, 81_000, 1], 60_000),
        ([1000, 1_400_000, 100], 60_000),
        ([5, 7000, 1], 60_000),
    ] {
        let mut decoder = TestDecoder(Decoder::new(parse_policy(&["address = '0.0.0.0/0'"])));
        let records = [(0, first_record), (70, [1000, 40_000, 1])];
        let [_, duration] = records.map(|(seconds, [packets, bytes, interval])| {
            let millis = EXPORT_MILLIS + 1000 * seconds;
            let fields = [
                (2, 4, packets),
                (1, 4, bytes),
                (34, 4, interval),
                (152, 8, millis),
                (153, 8, millis),
            ];
            decoder.decode_at(seconds, &encode_flow(&fields))[0].duration_millis
        });
        assert_eq!(duration, Some(expected_millis), "{first_record:?}");
    }
}

#[test]
fn restarted_decoder_does_not_believe_false_durations_again() {
    let decode_duration = |decoder: &mut TestDecoder, seconds: u64, millis: u64| {
        let end_millis = EXPORT_MILLIS + 1000 * seconds;
        let sets = encode_flow(&[(2, 4, 12), (152, 8, end_millis - millis), (153, 8, end_millis)]);
        decoder.decode_at(seconds, &sets)[0].duration_millis
    };
    let mut decoder = TestDecoder::create_for_member();
    assert_eq!([0, 70].map(|it| decode_duration(&mut decoder, it, 0)), [Some(0), Some(60_000)]);
    // The first of these processes gets no datagram.
    for _ in 0..2 {
        let addresses = decoder.0.list_untimed_exporters();
        decoder = TestDecoder::create_for_member();
        decoder.0.restore_untimed_exporters(addresses);
    }
    assert_eq!(decode_duration(&mut decoder, 80, 0), Some(60_000));
    assert_eq!(decode_duration(&mut decoder, 81, 900), Some(900));
    assert!(decoder.0.list_untimed_exporters().is_empty());
}

/// Returns the duration of the last record of one flow, which has one time and is exported at `seconds`.
fn decode_last_duration(seconds: impl Iterator<Item = u64>) -> Option<u32> {
    let mut decoder = TestDecoder::create_for_member();
    let decode_duration = |seconds| {
        let millis = EXPORT_MILLIS + 1000 * seconds;
        let sets = encode_flow(&[(2, 4, 12), (152, 8, millis), (153, 8, millis)]);
        decoder.decode_at(seconds, &sets)[0].duration_millis
    };
    seconds.map(decode_duration).fold(None, |_, duration| duration)
}

#[test]
#[should_panic(expected = "a minute counts as a burst")]
fn false_durations_of_a_new_exporter_are_not_believed() {
    assert_ne!(decode_last_duration([0, 60].into_iter()), Some(0), "a minute counts as a burst");
}

#[test]
#[should_panic(expected = "a short flood is spread over a minute")]
fn records_with_one_time_cover_their_flush_period() {
    let duration = decode_last_duration((0..100).step_by(5));
    assert_eq!(duration, Some(5000), "a short flood is spread over a minute");
}
