//! For how long, and for whom, an announced sampling interval applies.

use crate::support::*;

const SCOPES: [Field; 5] = [(149, 4, 1), (48, 1, 5), (10, 4, 3), (145, 2, 256), (141, 4, 2)];

fn decode_interval(decoder: &mut TestDecoder, seconds: u64) -> Option<u32> {
    let flow = encode_flow(&[(48, 1, 5), (10, 4, 3)]);
    decoder.decode_at(seconds, &flow)[0].sampling_interval.map(u32::from)
}

/// Returns a decoder that has had flows for 120 s, and the interval 400 every 30 s.
fn create_sampling_decoder(scope: Field) -> TestDecoder {
    let mut decoder = TestDecoder::create_for_member();
    for seconds in 0..=120 {
        if seconds % 30 == 0 {
            decoder.decode_at(seconds, &encode_options(&[scope, (34, 4, 400)]));
        }
        assert_eq!(decode_interval(&mut decoder, seconds), Some(400), "{scope:?}");
    }
    decoder
}

#[test]
fn interval_0_ends_sampling_at_once() {
    for scope in SCOPES {
        let mut decoder = create_sampling_decoder(scope);
        decoder.decode_at(121, &encode_options(&[scope, (34, 4, 0)]));
        assert_eq!(decode_interval(&mut decoder, 121), None, "{scope:?}");
        assert!(decoder.join_warnings().contains("without a sampling interval"));
    }
}

#[test]
fn interval_expires_after_three_missing_announcements() {
    for scope in SCOPES {
        let mut decoder = create_sampling_decoder(scope);
        for seconds in 121..300 {
            let expected = (seconds <= 225).then_some(400);
            assert_eq!(decode_interval(&mut decoder, seconds), expected, "{scope:?} {seconds}");
        }
    }
}

#[test]
fn time_from_a_restart_or_to_an_extra_announcement_is_no_period() {
    let options = encode_options(&[SCOPES[0], (34, 4, 400)]);
    // The times of the announcements before the one at 680 s.
    for (is_restarted, announcements) in [(true, &[80][..]), (true, &[40, 80]), (false, &[0, 80])] {
        let mut decoder = TestDecoder::create_for_member();
        if is_restarted {
            decoder.0.restore_templates(create_sampling_decoder(SCOPES[0]).0.save_templates());
        }
        for seconds in 0..680 {
            if announcements.contains(&seconds) {
                decoder.decode_at(seconds, &options);
            }
            let interval = decode_interval(&mut decoder, seconds);
            assert_eq!(interval, Some(400), "{announcements:?} {seconds}");
        }
    }
}

#[test]
fn interval_that_is_announced_every_16_datagrams_survives_a_quiet_period() {
    let mut decoder = TestDecoder::create_for_member();
    let times = (0..800).map(|index| index / 8).chain((100..400).step_by(6));
    for (index, seconds) in times.enumerate() {
        if index % 16 == 0 {
            decoder.decode_at(seconds, &encode_options(&[SCOPES[0], (34, 4, 400)]));
        }
        assert_eq!(decode_interval(&mut decoder, seconds), Some(400), "seconds={seconds}");
    }
}

#[test]
fn earlier_burst_of_exports_does_not_delay_the_expiry() {
    for burst_seconds in [0..30, 100..110, 45..200, 270..300] {
        let mut decoder = TestDecoder::create_for_member();
        for seconds in 0..420 {
            if seconds % 30 == 0 && seconds <= 300 {
                decoder.decode_at(seconds, &encode_options(&[SCOPES[0], (34, 4, 400)]));
            }
            for _ in 0..if burst_seconds.contains(&seconds) { 50 } else { 1 } {
                let interval = decode_interval(&mut decoder, seconds);
                assert_eq!(
                    interval,
                    (seconds <= 405).then_some(400),
                    "{burst_seconds:?} {seconds}"
                );
            }
        }
    }
}

#[test]
fn interval_survives_an_outage_of_its_exporter() {
    assert_eq!(decode_interval(&mut create_sampling_decoder(SCOPES[0]), 3600), Some(400));
}

#[test]
fn interval_of_a_quiet_exporter_lasts_through_a_flood() {
    let mut decoder = TestDecoder::create_for_member();
    for seconds in (0..=3000).step_by(300) {
        decoder.decode_at(seconds, &encode_options(&[SCOPES[0], (34, 4, 400)]));
    }
    assert!((3000..3300).all(|seconds| decode_interval(&mut decoder, seconds) == Some(400)));
}

/// Returns the interval of a flow in each of 300 seconds, with consecutive sequence numbers. The
/// interval 400 is announced every 30 s until `end_seconds`, and the message at `lost_seconds` is lost.
fn list_numbered_intervals(scope: Field, end_seconds: u32, lost_seconds: u32) -> Vec<Option<u32>> {
    let (mut decoder, mut sequence_number) = (TestDecoder::create_for_member(), 0);
    let decode_second = |seconds: u32| {
        let is_announced = seconds.is_multiple_of(30) && seconds <= end_seconds;
        let options = encode_options(&[scope, (34, 4, 400)]);
        let flow = encode_flow(&[(48, 1, 5), (10, 4, 3)]);
        let mut records = Vec::new();
        for (sets, is_lost) in is_announced
            .then_some((options, seconds == lost_seconds))
            .into_iter()
            .chain([(flow, false)])
        {
            let mut message = encode_ipfix_message(1, sequence_number, &sets);
            message[4..8].copy_from_slice(&(EXPORT_SECONDS + seconds).to_be_bytes());
            let (source, millis) =
                (ROUTER.parse().unwrap(), EXPORT_MILLIS + 1000 * u64::from(seconds));
            if !is_lost {
                decoder.0.decode_datagram(source, millis, &message, &mut records).unwrap();
            }
            sequence_number += 1;
        }
        records[0].sampling_interval.map(u32::from)
    };
    (0..300).map(decode_second).collect()
}

#[test]
fn exporter_that_silently_stops_sampling_is_unsampled_at_its_next_refresh() {
    for scope in SCOPES {
        let intervals = list_numbered_intervals(scope, 120, u32::MAX);
        assert_eq!(intervals[..=155], [Some(400); 156], "{scope:?}");
        assert_eq!(intervals[159..], [None; 141], "{scope:?}");
    }
}

#[test]
fn interval_survives_an_announcement_that_the_sequence_numbers_show_as_lost() {
    for scope in SCOPES {
        assert_eq!(list_numbered_intervals(scope, u32::MAX, 150), [Some(400); 300], "{scope:?}");
    }
}

/// Returns the interval after four hours of flows, which start at `start_seconds`.
fn decode_hours(decoder: &mut TestDecoder, start_seconds: u64) -> Option<u32> {
    (0..1440)
        .map(|index| decode_interval(decoder, start_seconds + 10 * index))
        .collect::<Vec<_>>()
        .pop()?
}

#[test]
fn interval_that_is_announced_only_at_the_start_or_at_a_change_never_expires() {
    let cases: [&[(u64, u64)]; 3] =
        [&[(0, 400)], &[(0, 400), (1, 400), (2, 400)], &[(0, 100), (100, 200), (200, 400)]];
    for announcements in cases {
        let [mut decoder, mut restored] = [(); 2].map(|()| TestDecoder::create_for_member());
        for seconds in 0..=200 {
            for &(_, interval) in announcements.iter().filter(|it| it.0 == seconds) {
                decoder.decode_at(seconds, &encode_options(&[SCOPES[0], (34, 4, interval)]));
            }
            decode_interval(&mut decoder, seconds);
        }
        restored.0.restore_templates(decoder.0.save_templates());
        assert_eq!(decode_hours(&mut decoder, 201), Some(400), "{announcements:?}");
        assert_eq!(decode_hours(&mut restored, 201), Some(400), "{announcements:?}");
    }
}

#[test]
fn periodic_interval_expires_if_it_is_not_announced_after_a_restart() {
    for scope in SCOPES {
        let mut restored = TestDecoder::create_for_member();
        restored.0.restore_templates(create_sampling_decoder(scope).0.save_templates());
        assert_eq!(decode_hours(&mut restored, 130), None, "{scope:?}");
    }
}

/// The export until then is the same as that of a flood, so no decoder can tell them apart.
#[test]
fn exporter_that_silently_stops_sampling_keeps_its_interval_until_its_next_refresh() {
    let intervals = list_numbered_intervals(SCOPES[0], 120, u32::MAX);
    assert!(intervals[140].is_some() && intervals[140] == intervals[100]);
}

#[test]
fn routers_behind_one_relay_share_no_sampler() {
    let [flow, options] =
        [encode_flow(&[(48, 1, 1)]), encode_options(&[(48, 1, 1), (34, 4, 9000)])];
    for sets in [[&flow[..], &options].concat(), [&options[..], &flow].concat()] {
        let [mut decoder, mut restored] = [(); 2].map(|()| TestDecoder::create_for_member());
        decoder.decode_from("192.0.2.1:1", &encode_ipfix(&sets));
        restored.0.restore_templates(decoder.0.save_templates());
        for mut decoder in [decoder, restored] {
            assert_eq!(decoder.decode_record(&encode_ipfix(&flow)).sampling_interval, None);
        }
    }
}

/// Returns the interval 100 for interfaces 1 to `count`.
fn encode_interface_table(count: u64) -> Vec<u8> {
    let encode_row = |index| encode_values(&[(10, 4, index), (34, 4, 100)]);
    let rows: Vec<u8> = (2..=count).flat_map(encode_row).collect();
    [encode_options(&[(10, 4, 1), (34, 4, 100)]), encode_set(900, &rows)].concat()
}

#[test]
fn each_of_5000_interfaces_keeps_its_interval() {
    let mut decoder = TestDecoder::create_for_member();
    decoder.decode_at(0, &encode_interface_table(5000));
    assert_eq!(decode_interval(&mut decoder, 0), Some(100));
}

#[test]
fn options_of_all_ports_and_domains_share_one_limit() {
    let (mut decoder, table) = (TestDecoder::create_for_member(), encode_interface_table(1000));
    for index in 0..400 {
        let source = format!("192.0.2.1:{}", 1 + index / 20);
        decoder.decode_from(&source, &encode_ipfix_message(index % 20, 0, &table));
    }
    let scope_count = format!("{:?}", decoder.0.save_templates()).matches("Interface(").count();
    assert!(scope_count <= 140_000, "{scope_count}");
    assert!(decoder.join_warnings().contains("sampling options evicted"));
    assert_eq!(decode_interval(&mut decoder, 0), Some(100));
}
