//! Reloads and restarts that give the same traffic another feed.

use std::net::IpAddr;
use std::num::NonZeroU32;

use rand::SeedableRng;
use sodalis_detect::Counter;
use sodalis_flow::FlowRecord;
use sodalis_protocol::DetectionSettings;
use sodalis_sketch::Vector;

use crate::flood_traffic::*;
use crate::traffic::*;

/// Returns the records of an epoch with `packets_per_second` of UDP from random sources to one address.
fn create_light_traffic(packets_per_second: u32, rng: &mut SeededRng) -> Vec<FlowRecord> {
    let (sources, victim) = (parse_prefix("80.0.0.0/5"), parse_address("198.18.1.1"));
    let create_record = |_| create_udp(draw_address(sources, rng), victim, (40_000, 7777), 1, 100);
    (0..packets_per_second / 100).map(create_record).collect()
}

fn create_noiseless_member() -> Member {
    let consortium = DetectionSettings { flood_noise_packets_per_second: 0, ..Default::default() };
    Member::new(&consortium, &create_settings())
}

pub fn add_unrelated_prefix(member: &mut Member) {
    let mut settings = create_settings();
    settings.address_space.push(parse_prefix("78.0.0.0/22"));
    member.counter = Counter::new(&settings.address_space, &settings.unused_space);
}

pub fn replace_exporter(member: &mut Member) {
    member.counter.set_exporter(IpAddr::from([10, 0, 0, 2]));
}

#[test]
fn warm_up_does_not_add_traffic_that_the_baseline_has() {
    let mut rng = SeededRng::seed_from_u64(1);
    for change_feed in [add_unrelated_prefix, replace_exporter] {
        for duration_millis in [0, 60_000] {
            let mut member = create_noiseless_member();
            for index in 0..35 {
                if index == 25 {
                    change_feed(&mut member);
                }
                let records = create_light_traffic(400_000, &mut rng).into_iter();
                let duration_millis = Some(duration_millis);
                let records = records.map(|it| FlowRecord { duration_millis, ..it });
                let rates = run_records(&mut member, records).activity.flood_rates;
                assert!(rates.is_empty(), "index={index} {rates:?}");
            }
            let report = run_records(&mut member, create_light_traffic(700_000, &mut rng));
            let rate = report.activity.flood_rates.get(&Vector::Udp).copied().unwrap_or(0);
            assert!(rate > 290_000, "duration_millis={duration_millis} rate={rate}");
        }
    }
}

#[test]
fn further_exporter_adds_its_traffic_beside_one_that_exports_each_minute() {
    let mut rng = SeededRng::seed_from_u64(1);
    for first_index in 24..30 {
        let mut member = create_noiseless_member();
        for index in 0..60 {
            if index >= first_index {
                add_separate_records(&mut member, create_light_traffic(150_000, &mut rng));
            }
            let records = create_light_traffic(if index % 6 == 0 { 900_000 } else { 0 }, &mut rng);
            let records =
                records.into_iter().map(|it| FlowRecord { duration_millis: Some(60_000), ..it });
            let rates = run_records(&mut member, records).activity.flood_rates;
            assert!(rates.is_empty(), "first_index={first_index} index={index} {rates:?}");
        }
    }
}

#[test]
fn steady_senders_of_bare_acks_are_learned_in_a_warm_up() {
    use rand::Rng;
    let (mut member, mut rng) = (create_member(), SeededRng::seed_from_u64(1));
    for index in 0..30 {
        let acks = (0..1600).map(|sample_index| FlowRecord {
            src_port: Some(1024 + 31 * rng.random_range(0..2000)),
            tcp_flags: Some(ACK),
            bytes: Some(40),
            ..create_syn([45, (sample_index % 20) as u8, 2, 3].into(), [198, 18, 1, 1].into(), 443)
        });
        assert_eq!(list_hosts(&run_records(&mut member, acks)).len(), 0, "index={index}");
    }
}

/// Asserts the listed hosts and the alerts of 20 senders of UDP that runs from the first record on, between
/// `port_counts` source and destination ports.
fn assert_votes_for_initial_udp(
    port_counts: [u16; 2],
    duration_millis: u32,
    expected_counts: (usize, usize),
) {
    use rand::Rng;
    let (mut member, mut rng) = (create_member(), SeededRng::seed_from_u64(1));
    let senders = create_senders(Vector::Udp, 45, 20, 100);
    for index in 0..30 {
        let records = senders.iter().cycle().take(4000).map(|&sender| FlowRecord {
            src_port: Some(rng.random_range(0..port_counts[0]) + 42_001),
            dst_port: Some(rng.random_range(0..port_counts[1]) + 7777),
            duration_millis: Some(duration_millis),
            ..sender
        });
        let report = run_records(&mut member, records);
        let counts = (list_hosts(&report).len(), report.activity.flood_rates.len());
        assert_eq!(
            counts, expected_counts,
            "wrong counts: port_counts={port_counts:?} index={index}"
        );
    }
}

#[test]
fn requests_and_answers_of_nat_addresses_are_learned_in_a_warm_up() {
    assert_votes_for_initial_udp([20_000, 1], 0, (0, 0));
    assert_votes_for_initial_udp([1, 20_000], 0, (0, 0));
}

#[test]
#[should_panic(expected = "wrong counts")]
fn udp_flood_with_random_ports_that_runs_in_a_warm_up_is_listed() {
    assert_votes_for_initial_udp([20_000, 20_000], 0, (20, 1));
    assert_votes_for_initial_udp([20_000, 20_000], 9000, (20, 1));
}

#[test]
fn voice_relay_with_many_calls_is_learned_in_a_warm_up() {
    use rand::Rng;
    let (mut member, mut rng) = (create_member(), SeededRng::seed_from_u64(1));
    for index in 0..12 {
        // One in 250 samples is RTCP, on odd ports.
        let samples = (0..10_000).map(|sample_index| {
            let (call, offset) =
                (rng.random_range(0..20_000_u16), u16::from(sample_index % 250 == 0));
            let ports = (10_000 + 2 * call + offset, 60_000 - 2 * call + offset);
            create_udp(
                [45, 0, 0, 1].into(),
                [198, 18, 1, 1].into(),
                ports,
                1,
                200 - 80 * u64::from(offset),
            )
        });
        assert_eq!(list_hosts(&run_records(&mut member, samples)).len(), 0, "index={index}");
    }
}

#[test]
fn traffic_that_moves_to_another_exporter_and_back_hides_no_flood() {
    for (end_index, flood_delay) in [(70, 3), (70, 30), (36, 5)] {
        let (mut member, mut rng) = (create_noiseless_member(), SeededRng::seed_from_u64(1));
        for index in 0..end_index + 40 {
            let is_flooded = index >= end_index + flood_delay;
            let mut records =
                create_light_traffic(300_000 + 200_000 * u32::from(is_flooded), &mut rng);
            if (30..end_index).contains(&index) {
                add_separate_records(&mut member, std::mem::take(&mut records));
            }
            let has_alert = !member.run_epoch(records).report.activity.flood_rates.is_empty();
            assert_eq!(has_alert, is_flooded, "end_index={end_index} index={index}");
        }
    }
}

#[test]
#[should_panic(expected = "the flood is learned")]
fn flood_of_crafted_packets_that_runs_in_a_warm_up_is_listed() {
    use rand::Rng;
    let mut rng = SeededRng::seed_from_u64(1);
    for vector in [Vector::AckRst, Vector::Udp] {
        let (mut member, bots) = (create_member(), create_senders(vector, 45, 20, 100));
        for index in 0..30 {
            let flood = bots.iter().cycle().take(4000).map(|&bot| FlowRecord {
                src_port: Some(rng.random_range(32_768..60_000)),
                dst_port: Some(7777),
                ..bot
            });
            let report = run_records(&mut member, flood);
            let counts = (list_hosts(&report).len(), report.activity.flood_rates.len());
            assert_eq!(counts, (20, 1), "the flood is learned: {vector} index={index}");
        }
    }
}

#[test]
fn exporter_that_starts_during_an_outage_of_another_causes_no_alert_at_its_return() {
    let mut rng = SeededRng::seed_from_u64(1);
    for end_index in [29, 35, 42] {
        let mut member = create_noiseless_member();
        for index in 0..60 {
            if index >= 25 {
                add_separate_records(&mut member, create_light_traffic(200_000, &mut rng));
            }
            let rate = if (24..end_index).contains(&index) { 0 } else { 300_000 };
            let rates =
                member.run_epoch(create_light_traffic(rate, &mut rng)).report.activity.flood_rates;
            assert!(rates.is_empty(), "end_index={end_index} index={index} {rates:?}");
        }
        let report = run_records(&mut member, create_light_traffic(650_000, &mut rng));
        assert!(!report.activity.flood_rates.is_empty(), "end_index={end_index}");
    }
}

#[test]
fn exporter_that_starts_during_a_short_pause_of_another_causes_no_lasting_alert() {
    let mut rng = SeededRng::seed_from_u64(1);
    for pause in [25..26, 25..27, 24..27, 25..28] {
        let mut member = create_noiseless_member();
        for index in 0..45 {
            if index >= 25 {
                add_separate_records(&mut member, create_light_traffic(200_000, &mut rng));
            }
            let rate = if pause.contains(&index) { 0 } else { 300_000 };
            let rates =
                member.run_epoch(create_light_traffic(rate, &mut rng)).report.activity.flood_rates;
            assert!(rates.is_empty() || index < pause.end + 8, "pause={pause:?} index={index}");
        }
        let report = run_records(&mut member, create_light_traffic(650_000, &mut rng));
        assert!(!report.activity.flood_rates.is_empty(), "pause={pause:?}");
    }
}

#[test]
fn exporter_that_starts_during_an_outage_across_a_restart_causes_no_lasting_alert() {
    let consortium = DetectionSettings { flood_noise_packets_per_second: 0, ..Default::default() };
    let (mut member, mut rng) = (create_noiseless_member(), SeededRng::seed_from_u64(1));
    for index in 0..60 {
        if index == 36 {
            let saved = postcard::to_stdvec(&member.detector.save_window()).unwrap();
            member = Member { epoch: member.epoch, ..Member::new(&consortium, &create_settings()) };
            member.detector.restore_window(postcard::from_bytes(&saved).unwrap()).unwrap();
        }
        if index >= 25 {
            add_separate_records(&mut member, create_light_traffic(200_000, &mut rng));
        }
        let rate = if (24..42).contains(&index) { 0 } else { 300_000 };
        let rates =
            member.run_epoch(create_light_traffic(rate, &mut rng)).report.activity.flood_rates;
        assert!(rates.is_empty() || index < 52, "the false alert lasts");
    }
}

/// An exporter has another ID for a while after a change of its source port.
#[test]
fn exporter_that_returns_from_another_feed_does_not_add_its_traffic_twice() {
    let mut rng = SeededRng::seed_from_u64(1);
    for pause in [25..26, 25..28] {
        let mut member = create_noiseless_member();
        for index in 0..40 {
            let mut records = create_light_traffic(400_000, &mut rng);
            let length = if index == pause.end { records.len() / 2 } else { records.len() };
            if (pause.start..=pause.end).contains(&index) {
                add_separate_records(&mut member, Vec::from_iter(records.drain(..length)));
            }
            member.run_epoch(records);
        }
        let report = run_records(&mut member, create_light_traffic(520_000, &mut rng));
        assert!(!report.activity.flood_rates.is_empty(), "pause={pause:?}");
    }
}

#[test]
fn return_of_a_quiet_exporter_does_not_add_the_traffic_of_a_replaced_one() {
    let (mut member, mut rng) = (create_noiseless_member(), SeededRng::seed_from_u64(1));
    for index in 0..45 {
        if !(20..35).contains(&index) {
            add_separate_records(&mut member, create_light_traffic(100, &mut rng));
        }
        if index >= 25 {
            replace_exporter(&mut member);
        }
        member.run_epoch(create_light_traffic(400_000, &mut rng));
    }
    let report = run_records(&mut member, create_light_traffic(520_000, &mut rng));
    assert!(!report.activity.flood_rates.is_empty());
}

#[test]
fn outage_after_a_warm_up_does_not_add_traffic_that_the_baseline_has() {
    let mut rng = SeededRng::seed_from_u64(1);
    for change_feed in [add_unrelated_prefix, replace_exporter] {
        let mut member = create_noiseless_member();
        for index in 0..50 {
            if index == 25 {
                change_feed(&mut member);
            }
            let rate = if (35..43).contains(&index) { 0 } else { 400_000 };
            member.run_epoch(create_light_traffic(rate, &mut rng));
        }
        let report = run_records(&mut member, create_light_traffic(520_000, &mut rng));
        assert!(!report.activity.flood_rates.is_empty());
    }
}

/// Runs an epoch in which one exporter sends `packets_per_second` in each `flush_period`, beside another.
fn run_flushes(
    member: &mut Member,
    (index, flush_period): (u32, u32),
    packets_per_second: u32,
    rng: &mut SeededRng,
) -> bool {
    add_separate_records(member, [create_server_data()]);
    let rate = if index % flush_period == 0 { packets_per_second * flush_period } else { 0 };
    let duration_millis = Some((flush_period - 1) * 12_000);
    let records = create_light_traffic(rate / 4, rng).into_iter().map(|it| FlowRecord {
        duration_millis,
        sampling_interval: NonZeroU32::new(4000),
        ..it
    });
    !member.run_epoch(records).report.activity.flood_rates.is_empty()
}

#[test]
fn traffic_of_an_exporter_that_returns_from_an_outage_is_ordinary_and_a_flood_is_not() {
    let mut rng = SeededRng::seed_from_u64(1);
    for (rate, outage_length) in [(1_600_000, 24), (400_000, 60), (130_000, 168)] {
        for (flush_period, flood_delay) in [(1, 0), (1, 40), (6, 42)] {
            let (mut member, outage) = (create_noiseless_member(), 36..36 + outage_length);
            let flood_index = outage.end + flood_delay;
            for index in 0..=flood_index {
                let rate = rate * u32::from(!outage.contains(&index))
                    + 150_000 * u32::from(index == flood_index);
                assert_eq!(
                    run_flushes(&mut member, (index, flush_period), rate, &mut rng),
                    index == flood_index,
                    "outage={outage:?} flush_period={flush_period} rate={rate} index={index}"
                );
            }
        }
    }
}

#[test]
fn return_of_a_quiet_exporter_does_not_undo_the_fall_of_other_traffic() {
    let (mut member, mut rng) = (create_noiseless_member(), SeededRng::seed_from_u64(1));
    for index in 0..=120 {
        if index < 20 || index % 30 == 0 {
            add_separate_records(&mut member, create_light_traffic(100, &mut rng));
        }
        let rate = [(20, 100_000), (120, 0), (121, 160_000)].iter().find(|it| index < it.0);
        let report = run_records(&mut member, create_light_traffic(rate.unwrap().1, &mut rng));
        assert_eq!(report.activity.flood_rates.is_empty(), index < 120, "index={index}");
    }
}

#[test]
fn restart_during_an_outage_of_an_exporter_causes_no_alert_at_its_return() {
    let mut rng = SeededRng::seed_from_u64(1);
    for (rate, outage_length, restart_offset) in
        [(1_600_000, 24, 20), (400_000, 60, 2), (400_000, 60, 59), (130_000, 168, 150)]
    {
        let (mut member, outage) = (create_noiseless_member(), 36..36 + outage_length);
        let flood_index = outage.end + 20;
        for index in 0..=flood_index {
            if index == outage.start + restart_offset {
                let saved = postcard::to_stdvec(&member.detector.save_window()).unwrap();
                member = Member { epoch: member.epoch, ..create_noiseless_member() };
                member.detector.restore_window(postcard::from_bytes(&saved).unwrap()).unwrap();
            }
            let rate = rate * u32::from(!outage.contains(&index))
                + 150_000 * u32::from(index == flood_index);
            assert_eq!(
                run_flushes(&mut member, (index, 1), rate, &mut rng),
                index == flood_index,
                "outage={outage:?} restart_offset={restart_offset} index={index}"
            );
        }
    }
}

#[test]
fn exporter_that_starts_during_a_long_outage_of_another_causes_no_alert_at_its_return() {
    let (mut member, mut rng) = (create_noiseless_member(), SeededRng::seed_from_u64(1));
    for index in 0..130 {
        if index >= 25 {
            add_separate_records(&mut member, create_light_traffic(150_000, &mut rng));
        }
        let rate = if (24..110).contains(&index) { 0 } else { 400_000 };
        let rates =
            member.run_epoch(create_light_traffic(rate, &mut rng)).report.activity.flood_rates;
        assert!(rates.is_empty(), "index={index} {rates:?}");
    }
    let report = run_records(&mut member, create_light_traffic(700_000, &mut rng));
    assert!(!report.activity.flood_rates.is_empty());
}
