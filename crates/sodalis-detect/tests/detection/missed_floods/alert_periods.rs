//! The vector, the start and the end of an alert, beside other floods, ordinary traffic and faults.

use std::net::IpAddr;
use std::ops::Range;

use rand::{Rng, SeedableRng};
use rayon::prelude::*;
use sodalis_flow::FlowRecord;
use sodalis_sketch::Vector;

use super::region_alerts::{SPOOFED_SYNS, create_spoofed_flood};
use crate::flood_traffic::*;
use crate::traffic::*;

const VICTIM: &str = "198.18.1.1";

/// Returns an epoch of UDP to [`VICTIM`] with random ports, or `source_port`, from `source_count` hosts of different /24s.
fn create_datagrams(
    (first_octet, source_count): (u32, u32),
    source_port: Option<u16>,
    packets_per_second: u32,
    rng: &mut SeededRng,
) -> Vec<FlowRecord> {
    let create_record = |_| {
        let index = rng.random_range(0..source_count).wrapping_mul(0x9e37_79b1) % (1 << 20);
        let source = IpAddr::from(((first_octet << 24) + (index << 8) + 7).to_be_bytes());
        let [random_port, port] = [(); 2].map(|()| rng.random_range(32_768..u16::MAX));
        create_udp(
            source,
            parse_address(VICTIM),
            (source_port.unwrap_or(random_port), port),
            1,
            400,
        )
    };
    (0..packets_per_second / 100).map(create_record).collect()
}

#[test]
fn reflection_and_direct_flood_of_one_prefix_each_have_their_own_rate() {
    for (source_count, is_spoofed) in [(1 << 20, true), (30, false)] {
        let (mut member, mut rng) = (create_idle_member(), SeededRng::seed_from_u64(1));
        for index in 0..12 {
            let mut records = create_datagrams((48, source_count), None, 1_500_000, &mut rng);
            records.extend(create_datagrams(
                (80, 100),
                Some(7777),
                60_000 * u32::from(index >= 2),
                &mut rng,
            ));
            let activity = run_records(&mut member, records).activity;
            let get_rate = |vector| activity.flood_rates.get(&vector).copied().unwrap_or(0);
            let context =
                format!("source_count={source_count} index={index} {:?}", activity.flood_rates);
            assert!((1_400_000..1_600_000).contains(&get_rate(Vector::Udp)), "{context}");
            assert!(
                index < 2 || (50_000..70_000).contains(&get_rate(Vector::UdpReflection)),
                "{context}"
            );
            assert_eq!(activity.spoofed_floods.contains_flag(Vector::Udp), is_spoofed, "{context}");
        }
    }
}

#[test]
fn light_reflectors_on_an_unknown_port_are_no_direct_flood() {
    let (mut member, mut rng) = (create_idle_member(), SeededRng::seed_from_u64(1));
    for index in 0..8 {
        // Too few reflectors have two samples in the first epoch, and most never have.
        let rate = if index == 0 { 200_000 } else { 1_000_000 };
        let activity =
            run_records(&mut member, create_datagrams((80, 200_000), Some(7777), rate, &mut rng))
                .activity;
        if index >= 2 {
            let vectors = Vec::from_iter(activity.flood_rates.keys());
            assert_eq!(vectors, [&Vector::UdpReflection], "index={index}");
            assert!(activity.spoofed_floods.is_empty(), "index={index}");
        }
    }
}

#[test]
fn records_of_ordinary_long_flows_do_not_prolong_or_repeat_a_flood() {
    for (timeout_epochs, packets_per_second) in [(6, 500), (12, 500), (15, 20_000), (6, 200_000)] {
        let (mut member, mut rng) = (create_member(), SeededRng::seed_from_u64(1));
        let packets = packets_per_second * u64::from(timeout_epochs) / 100;
        let tunnel = FlowRecord {
            duration_millis: Some(10_000 * timeout_epochs),
            ..create_udp(
                [45, 201, 0, 9].into(),
                [198, 18, 1, 8].into(),
                (51_820, 51_820),
                packets,
                400,
            )
        };
        for index in 0..100 {
            let rate = if (72..74).contains(&index) { 400_000 } else { 0 };
            let mut records = create_datagrams((48, 1 << 20), None, rate, &mut rng);
            records.extend((index % timeout_epochs == 0).then_some(tunnel));
            let has_alert = !run_records(&mut member, records).activity.flood_rates.is_empty();
            let is_expected = (72..73 + WINDOW_EPOCHS).contains(&index);
            assert_eq!(has_alert, is_expected, "timeout_epochs={timeout_epochs} index={index}");
        }
    }
}

#[derive(Clone, Copy, Debug)]
enum Gap {
    /// The gateway is down for this many epochs.
    Restart(u64),
    /// The records of this many epochs are lost, with or without the member's knowledge.
    Loss(u64, bool),
    /// A further exporter adds 300,000 packets a second.
    NewExporter,
}

/// Returns an epoch of SYNs to a /16, with four samples from each source.
fn create_region_traffic(packets_per_second: u64, rng: &mut SeededRng) -> Vec<FlowRecord> {
    let records = create_spoofed_flood(SPOOFED_SYNS, packets_per_second / 4, 120, rng).into_iter();
    records.map(|it| FlowRecord { packets: Some(4), bytes: Some(240), ..it }).collect()
}

/// Returns the epochs with an alert for a region whose ordinary traffic rises by 550 packets a second each second.
/// `gap` starts in epoch 60, and `get_flood_rate` maps an epoch to the packets a second of a flood.
fn list_alert_epochs(gap: Option<Gap>, get_flood_rate: impl Fn(u64) -> u64) -> Vec<u64> {
    let (mut member, mut rng) = (create_member(), SeededRng::seed_from_u64(1));
    let has_alert = |&index: &u64| {
        let mut rate = 100_000 + 5500 * index + get_flood_rate(index);
        match gap {
            Some(Gap::Restart(count)) if (60..60 + count).contains(&index) => return false,
            Some(Gap::Restart(count)) if index == 60 + count => restart_member(&mut member, count),
            Some(Gap::Loss(count, is_known)) if (60..60 + count).contains(&index) => {
                is_known.then(|| member.detector.exclude_from_baselines());
                rate = if is_known { rate * 2 / 3 } else { 0 };
            }
            Some(Gap::NewExporter) if index >= 60 => {
                add_separate_records(&mut member, create_region_traffic(300_000, &mut rng));
            }
            _ => {}
        }
        let records = create_region_traffic(rate, &mut rng);
        !run_records(&mut member, records).activity.flood_rates.is_empty()
    };
    (0..110).filter(has_alert).collect()
}

const GAPS: [Gap; 7] = [
    Gap::Restart(0),
    Gap::Restart(20),
    Gap::Loss(1, false),
    Gap::Loss(7, false),
    Gap::Loss(1, true),
    Gap::Loss(12, true),
    Gap::NewExporter,
];

#[test]
fn no_gap_turns_a_daily_rise_into_a_flood() {
    let find_failure = |gap| Some((gap, *list_alert_epochs(Some(gap), |_| 0).first()?));
    let failures: Vec<_> = GAPS.into_par_iter().filter_map(find_failure).collect();
    assert!(failures.is_empty(), "the first epochs with a false alert are {failures:?}");
}

/// Returns whether `epochs` has all of `expected`, and none after the flood window that follows epoch 94.
fn covers_flood(epochs: &[u64], mut expected: Range<u64>) -> bool {
    expected.all(|it| epochs.contains(&it))
        && epochs.iter().all(|it| (40..95 + u64::from(WINDOW_EPOCHS)).contains(it))
}

#[test]
fn alert_of_a_region_outlasts_a_gap_and_ends_with_its_flood() {
    let find_failure = |gap| {
        let epochs =
            list_alert_epochs(Some(gap), |index| 500_000 * u64::from((40..95).contains(&index)));
        (!covers_flood(&epochs, 80..95)).then_some((gap, epochs))
    };
    let failures: Vec<_> = GAPS.into_par_iter().filter_map(find_failure).collect();
    assert!(failures.is_empty(), "{failures:?}");
}

#[test]
fn alert_of_a_region_lasts_while_its_flood_changes_its_rate() {
    let find_failure = |rates: [u64; 3]| {
        let get_rate = |index| match index {
            40..58 => rates[0],
            58..77 => rates[1],
            77..95 => rates[2],
            _ => 0,
        };
        let epochs = list_alert_epochs(None, get_rate);
        (!covers_flood(&epochs, 40..95)).then_some((rates, epochs))
    };
    let cases = [
        [2_000_000, 380_000, 380_000],
        [400_000, 2_000_000, 400_000],
        [400_000, 800_000, 1_200_000],
    ];
    let failures: Vec<_> = cases.into_par_iter().filter_map(find_failure).collect();
    assert!(failures.is_empty(), "{failures:?}");
}

#[test]
fn alert_of_a_region_lasts_while_its_flood_varies_beside_long_records() {
    let find_end = |(rate, variation): (f64, f64)| {
        let (mut member, mut rng) = (create_idle_member(), SeededRng::seed_from_u64(1));
        let client = create_syn([12, 0, 0, 1].into(), [198, 18, 9, 9].into(), 80);
        let client = FlowRecord { duration_millis: Some(60_000), ..client };
        run_idle_epochs(&mut member, 10);
        let is_ended = |_: &u32| {
            let rate = rate * (1.0 + rng.random_range(-variation..variation));
            let records = create_region_traffic(rate as u64, &mut rng).into_iter().chain([client]);
            run_records(&mut member, records).activity.flood_rates.is_empty()
        };
        // The baseline reaches none of these floods in that time.
        Some((rate, variation, (0..200).find(is_ended)?))
    };
    let cases = [(500_000.0, 0.05), (500_000.0, 0.15), (500_000.0, 0.3), (1_000_000.0, 0.6)];
    let failures: Vec<_> = cases.into_par_iter().filter_map(find_end).collect();
    assert!(failures.is_empty(), "the alerts end early: {failures:?}");
}

#[test]
fn alert_of_an_idle_region_lasts_after_its_flood_has_weakened() {
    let (mut member, mut rng) = (create_member(), SeededRng::seed_from_u64(1));
    run_idle_epochs(&mut member, 3);
    for index in 0..45 {
        let rate = if index < 17 { 2_000_000 } else { 380_000 };
        let records = create_spoofed_flood((Vector::Syn, "45.0.0.0/8"), rate, 127, &mut rng);
        let rates = run_records(&mut member, records).activity.flood_rates;
        assert!(rates.get(&Vector::Syn).is_some_and(|&it| it > 300_000), "index={index} {rates:?}");
    }
}

#[test]
fn flood_of_one_prefix_does_not_hide_a_later_one_of_its_region() {
    for (pause_count, has_restart) in [(68, false), (20, false), (8, true)] {
        let (mut member, mut rng) = (create_idle_member(), SeededRng::seed_from_u64(1));
        for index in 0..12 + pause_count {
            if has_restart && index == 16 {
                restart_member(&mut member, 0);
            }
            let flood =
                create_spoofed_flood(SPOOFED_SYNS, 1_000_000 * u64::from(index < 12), 1, &mut rng);
            run_records(&mut member, flood.into_iter().chain(create_region_traffic(400, &mut rng)));
        }
        let report = run_records(&mut member, create_region_traffic(500_000, &mut rng));
        assert!(!report.activity.flood_rates.is_empty(), "pause_count={pause_count}");
    }
}

#[test]
fn long_flow_beside_a_reflection_on_an_unknown_port_adds_no_direct_flood() {
    let (mut member, mut rng) = (create_member(), SeededRng::seed_from_u64(1));
    let tunnel =
        create_udp([45, 201, 0, 9].into(), [198, 18, 1, 8].into(), (51_820, 51_820), 240, 400);
    run_idle_epochs(&mut member, 16);
    for index in 0..20 {
        let mut records = create_datagrams((80, 100), Some(7777), 500_000, &mut rng);
        records.push(FlowRecord { duration_millis: Some(120_000), ..tunnel });
        let rates = run_records(&mut member, records).activity.flood_rates;
        assert_eq!(Vec::from_iter(rates.keys()), [&Vector::UdpReflection], "index={index}");
    }
}

#[test]
fn alert_of_a_varying_flood_ends_during_a_daily_rise() {
    assert_varying_flood_ends(20);
}

/// The flood lasts from epoch 40 to 109, and the ordinary traffic rises from `rise_index` on.
fn assert_varying_flood_ends(rise_index: u64) {
    let (mut member, mut rng) = (create_member(), SeededRng::seed_from_u64(1));
    for index in 0..135_u64 {
        let phase = (index as f64 - 40.0) * std::f64::consts::TAU / 30.0;
        let flood_rate = (420_000.0 + 150_000.0 * phase.sin()) as u64;
        let rate = 150_000 + 5000 * index.saturating_sub(rise_index);
        let rate = rate + flood_rate * u64::from((40..110).contains(&index));
        let rates =
            run_records(&mut member, create_region_traffic(rate, &mut rng)).activity.flood_rates;
        assert!(index < 130 || rates.is_empty(), "the alert outlasts the flood: index={index}");
    }
}

#[test]
fn alert_of_a_region_follows_each_kind_of_varying_flood() {
    let find_failure = |(kind, rise): (&'static str, u64)| {
        let (mut member, mut rng) = (create_member(), SeededRng::seed_from_u64(1));
        let is_wrong = |&index: &u64| {
            let age = index.saturating_sub(40);
            let flood_rate = match kind {
                "pulses" => 300_000 * u64::from(age % 10 < 5),
                "sawtooth" => 250_000 + 20_000 * (age % 12),
                _ => {
                    (280_000.0 + 100_000.0 * (age as f64 * std::f64::consts::TAU / 30.0).sin())
                        as u64
                }
            };
            let flood_rate = flood_rate * u64::from((40..110).contains(&index));
            let records = create_region_traffic(150_000 + rise * index + flood_rate, &mut rng);
            let has_alert = !run_records(&mut member, records).activity.flood_rates.is_empty();
            if has_alert { !(40..118).contains(&index) } else { flood_rate > 0 }
        };
        Some((kind, rise, (0..125).find(is_wrong)?))
    };
    let cases =
        [("pulses", 3000), ("pulses", 5000), ("sawtooth", 0), ("sawtooth", 4000), ("sine", 0)];
    let failures: Vec<_> = cases.into_par_iter().filter_map(find_failure).collect();
    assert!(failures.is_empty(), "the first wrong epochs are {failures:?}");
}

/// Returns an epoch of 20 GRE tunnels, each to another address.
fn create_tunnels(first_octet: u8, packets_per_second: u64) -> Vec<FlowRecord> {
    let tunnels = create_senders(Vector::Gre, first_octet, 20, packets_per_second / 20).into_iter();
    tunnels
        .zip(1..)
        .map(|(it, index)| FlowRecord { dst_addr: [198, 18, 1, index].into(), ..it })
        .collect()
}

#[test]
fn alert_lasts_after_senders_without_votes_have_learned_their_rates() {
    // The flood comes from the tunnels' own hosts, or from new ones.
    for first_octet in [46, 45] {
        let mut member = create_member();
        for index in 0..140 {
            let flood = create_tunnels(first_octet, 1_000_000)
                .into_iter()
                .filter(|_| (20..120).contains(&index));
            let report = run_records(&mut member, flood.chain(create_tunnels(46, 4000)));
            assert_eq!(
                (list_hosts(&report).len(), !report.activity.flood_rates.is_empty()),
                (0, (20..119 + WINDOW_EPOCHS).contains(&index)),
                "first_octet={first_octet} index={index}"
            );
        }
    }
}

#[test]
fn alert_ends_with_its_flood_while_usual_senders_exceed_the_baseline() {
    for flood_rate in [200_000, 1_000_000] {
        let (mut member, mut rng) = (create_member(), SeededRng::seed_from_u64(1));
        for index in 0..70 {
            let rate = 300_000 + 300_000 * u64::from(index >= 20) + 1000 * u64::from(index);
            let mut records = create_senders(Vector::Udp, 46, 20, rate / 20);
            records.extend(create_datagrams(
                (48, 1 << 20),
                None,
                flood_rate * u32::from((30..45).contains(&index)),
                &mut rng,
            ));
            assert_eq!(
                !run_records(&mut member, records).activity.flood_rates.is_empty(),
                (30..44 + WINDOW_EPOCHS).contains(&index),
                "flood_rate={flood_rate} index={index}"
            );
        }
    }
}

#[test]
#[should_panic(expected = "the alert outlasts the flood")]
fn alert_of_a_varying_flood_ends_if_a_daily_rise_begins_during_it() {
    assert_varying_flood_ends(60);
}

#[test]
fn alert_of_a_varying_flood_lasts_after_the_daily_rise_has_stopped() {
    let find_failure = |has_pulses: bool| {
        let (mut member, mut rng) = (create_member(), SeededRng::seed_from_u64(1));
        let is_missed = |&index: &u64| {
            let flood_rate = match has_pulses {
                _ if index < 40 => 0,
                true => 250_000 * u64::from((index - 40) % 12 < 6),
                false => {
                    (280_000.0 + 80_000.0 * (index as f64 * std::f64::consts::TAU / 20.0).sin())
                        as u64
                }
            };
            let records = create_region_traffic(
                50_000 + 4000 * (index.clamp(10, 45) - 10) + flood_rate,
                &mut rng,
            );
            run_records(&mut member, records).activity.flood_rates.is_empty() && flood_rate > 0
        };
        Some((has_pulses, (0..130).find(is_missed)?))
    };
    let failures: Vec<_> = [false, true].into_par_iter().filter_map(find_failure).collect();
    assert!(failures.is_empty(), "the first epochs without an alert are {failures:?}");
}

/// Asserts that known tunnels of `vector` to `port` have no alert 4 minutes after they have grown by `factor`.
fn assert_alert_of_grown_tunnels_ends(vector: Vector, port: u16, factor: u64) {
    let mut member = create_member();
    for index in 0..70 {
        let rate = if index < 34 { 500 } else { 500 * factor };
        let tunnels = create_senders(vector, 46, 20, rate).into_iter();
        let tunnels = tunnels.zip(1..).map(|(it, host)| FlowRecord {
            dst_addr: [198, 18, 1, host].into(),
            dst_port: Some(port),
            ..it
        });
        let rates = run_records(&mut member, tunnels).activity.flood_rates;
        assert!(index < 58 || rates.is_empty(), "the false alert lasts: index={index}");
    }
}

#[test]
fn alert_of_grown_tunnels_on_a_known_port_ends_within_minutes() {
    for port in [51_820, 5004] {
        assert_alert_of_grown_tunnels_ends(Vector::Udp, port, 16);
    }
}

#[test]
fn alert_of_grown_tunnels_on_an_unknown_port_ends_within_minutes() {
    for vector in [Vector::Udp, Vector::Gre] {
        [16, 30].into_iter().for_each(|it| assert_alert_of_grown_tunnels_ends(vector, 7777, it));
    }
}

#[test]
#[should_panic(expected = "the false alert lasts")]
fn alert_of_tunnels_that_grow_like_a_flood_ends_within_minutes() {
    assert_alert_of_grown_tunnels_ends(Vector::Gre, 0, 250);
}
