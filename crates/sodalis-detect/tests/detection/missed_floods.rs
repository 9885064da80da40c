//! Floods that a warm-up, a table's limit, a port or an override must not hide.

mod alert_periods;
mod exemptions;
mod feed_changes;
mod held_vectors;
mod known_misses;
mod region_alerts;
mod shape_table;
mod staggered_exports;
mod total_rates;

use std::net::{IpAddr, Ipv4Addr};
use std::num::NonZeroU32;

use sodalis_detect::{DestinationOverride, Warning};
use sodalis_flow::FlowRecord;
use sodalis_protocol::DetectionSettings;
use sodalis_sketch::Vector;

use crate::flood_traffic::*;
use crate::traffic::*;

fn set_long_duration(record: FlowRecord) -> FlowRecord {
    FlowRecord { duration_millis: Some(60_000), ..record }
}

#[test]
fn flood_that_starts_while_long_flows_are_awaited_is_listed() {
    for vector in [Vector::SynAck, Vector::Gre, Vector::Udp, Vector::Syn] {
        for first_index in 2..9 {
            let mut member = create_member();
            for index in 0..30u8 {
                let ordinary = create_senders(vector, 46, 6, 12_000)[usize::from(index % 6)];
                let flood = create_senders(vector, 45, 25 * u8::from(index >= first_index), 20_000);
                let records = flood.iter().copied().chain([set_long_duration(ordinary)]);
                let hosts = list_hosts(&run_records(&mut member, records));
                let bot_count = hosts.iter().filter(|host| host.starts_with("45.")).count();
                assert_eq!(bot_count, flood.len(), "{vector} first={first_index} index={index}");
                assert_eq!(hosts.len(), bot_count, "{vector} first={first_index} index={index}");
            }
        }
    }
}

#[test]
fn running_flood_of_long_records_is_listed_once_they_have_arrived() {
    let (mut member, flood) = (create_member(), create_senders(Vector::Dns, 45, 30, 60_000));
    for index in 0..40 {
        let records = flood.iter().copied().skip(index % 6).step_by(6).map(set_long_duration);
        let host_count = list_hosts(&run_records(&mut member, records)).len();
        assert!(index < 7 || host_count == 30, "index={index} host_count={host_count}");
    }
}

#[test]
fn flood_that_pauses_repeatedly_is_listed_in_each_of_its_epochs() {
    for (vector, rate) in [(Vector::Syn, 10_000), (Vector::Dns, 12_000), (Vector::Udp, 25_000)] {
        for (flood_epochs, pause_epochs) in [(6, 6), (4, 8), (6, 12), (10, 1)] {
            let (mut member, flood) = (create_member(), create_senders(vector, 45, 10, rate));
            run_idle_epochs(&mut member, 30);
            for round in 0..10 {
                for index in 0..flood_epochs {
                    assert_eq!(
                        list_hosts(&run_records(&mut member, flood.clone())).len(),
                        10,
                        "{vector} pause_epochs={pause_epochs} round={round} index={index}"
                    );
                }
                run_idle_epochs(&mut member, pause_epochs);
            }
        }
    }
}

#[test]
fn pulses_excuse_no_sustained_flood_at_their_peak_rate() {
    for (vector, rate) in [(Vector::Syn, 20_000), (Vector::Dns, 20_000), (Vector::Gre, 30_000)] {
        let (mut member, flood) = (create_member(), create_senders(vector, 45, 10, rate));
        add_separate_records(&mut member, [create_server_data()]);
        run_idle_epochs(&mut member, 30);
        for _ in 0..60 {
            add_separate_records(&mut member, flood.clone());
            run_idle_epochs(&mut member, 12);
        }
        for index in 0..30 {
            let host_count = list_hosts(&run_records(&mut member, flood.clone())).len();
            assert!(index < 4 || host_count == 10, "{vector} index={index} hosts={host_count}");
        }
    }
}

/// Asserts that a flood from zero is listed before it has reached the threshold, and from then on.
fn check_growing_flood(vector: Vector, sender_count: u8, growth_per_second: u64) {
    let (mut member, steady) = (create_member(), create_senders(vector, 46, 5, 2000));
    (0..100).for_each(|_| _ = run_records(&mut member, steady.clone()));
    let step = growth_per_second * u64::from(EPOCH_SECONDS);
    for rate in (step..300_000).step_by(step as usize) {
        if rate == 40 * step {
            restart_member(&mut member, 0);
        }
        let flood = create_senders(vector, 45, sender_count, rate / u64::from(sender_count));
        let flood = flood.into_iter().filter(|record| record.packets > Some(0));
        let hosts = list_hosts(&run_records(&mut member, flood.chain(steady.clone())));
        let context = format!("{vector} growth={growth_per_second} rate={rate} hosts={hosts:?}");
        assert!(hosts.iter().all(|host| host.starts_with("45.")), "{context}");
        assert!(rate < 100_000 || hosts.len() == usize::from(sender_count), "{context}");
    }
}

#[test]
fn flood_that_grows_by_50_packets_a_second_each_second_is_listed() {
    for (vector, sender_count) in [(Vector::Syn, 5), (Vector::Dns, 50), (Vector::SynAck, 6)] {
        for growth_per_second in [40, 50, 75, 100, 500] {
            check_growing_flood(vector, sender_count, growth_per_second);
        }
    }
}

#[test]
fn udp_flood_is_listed_from_any_port_but_a_session_port() {
    for (src_port, expected_count) in [(80, 10), (1023, 10), (161, 10), (443, 0), (4500, 0)] {
        let mut member = create_member();
        run_idle_epochs(&mut member, 4);
        let flood = create_senders(Vector::Udp, 45, 10, 100_000).into_iter();
        let flood =
            flood.map(|it| FlowRecord { src_port: Some(src_port), bytes: Some(60_000), ..it });
        assert_eq!(
            list_hosts(&run_records(&mut member, flood)).len(),
            expected_count,
            "{src_port}"
        );
    }
}

#[test]
fn floods_of_unused_space_are_listed_in_every_vector() {
    let dst_addr = parse_address("198.18.128.1");
    for vector in [Vector::Gre, Vector::Syn, Vector::SynAck, Vector::Udp, Vector::Dns] {
        let mut member = create_member();
        run_idle_epochs(&mut member, 4);
        let flood = create_senders(vector, 45, 10, 100_000).into_iter();
        let report =
            run_records(&mut member, flood.map(|record| FlowRecord { dst_addr, ..record }));
        assert_eq!(list_hosts(&report).len(), 10, "{vector}");
        assert!(report.activity.flood_rates.contains_key(&vector), "{vector}");
    }
}

#[test]
fn override_changes_the_carpet_rule_only_where_it_applies() {
    let overrides = [
        ("2001:db8:100::/48", 100_000, 10),
        ("198.18.200.0/24", 100_000, 10),
        ("198.18.0.0/15", 2_000_000, 0),
    ];
    for (prefix, flood_min_packets_per_second, expected_count) in overrides {
        let mut settings = create_settings();
        settings.detection.flood_min_packets_per_second = Some(150_000);
        settings.detection.overrides = vec![DestinationOverride {
            prefix: parse_prefix(prefix),
            flood_min_packets_per_second,
        }];
        let mut member = Member::new(&DetectionSettings::default(), &settings);
        run_idle_epochs(&mut member, 4);
        let flood = create_senders(Vector::Dns, 45, 10, 800).into_iter().flat_map(|record| {
            (0..100).map(move |index| FlowRecord { dst_addr: [198, 18, index, 1].into(), ..record })
        });
        assert_eq!(list_hosts(&run_records(&mut member, flood)).len(), expected_count, "{prefix}");
    }
}

/// Returns `count` records of 60 s from light senders, spread over `prefix_count` /24s from 198.18.1.0 on.
fn create_light_flows(
    vector: Vector,
    count: u32,
    prefix_count: u32,
) -> impl Iterator<Item = FlowRecord> {
    (0..count).map(move |index| {
        let source = Ipv4Addr::from_bits((64 << 24) + (index << 10)).into();
        let destination = [198, 18, 1 + (index % prefix_count) as u8, 1].into();
        let record = set_long_duration(create_traffic(vector, source, destination, 600));
        let src_port = record
            .src_port
            .map(|it| if vector == Vector::Udp { 40_000 + index as u16 } else { it });
        FlowRecord { sampling_interval: NonZeroU32::new(100), src_port, ..record }
    })
}

#[test]
fn long_flows_beyond_the_row_limit_hide_no_flood() {
    let bots = create_senders(Vector::Dns, 45, 10, 200).into_iter();
    let flood = Vec::from_iter(bots.flat_map(|record| [set_long_duration(record); 150]));
    let mut member = Member::with_memory_limit(4);
    for index in 0..20 {
        let flood = flood.iter().copied().filter(|_| index >= 8);
        let report =
            run_records(&mut member, create_light_flows(Vector::Udp, 22_000, 100).chain(flood));
        assert!(!report.activity.is_incomplete, "index={index}");
        if index >= 13 {
            assert_eq!(list_hosts(&report).len(), 10, "index={index}");
            let rate = report.activity.flood_rates[&Vector::Dns];
            assert!((230_000..370_000).contains(&rate), "index={index} rate={rate}");
        }
    }
}

#[test]
fn flood_whose_own_long_flows_are_dropped_keeps_its_rate_and_marks_the_report() {
    let consortium = DetectionSettings { flood_noise_packets_per_second: 0, ..Default::default() };
    let [limited, exact] = [4, 1024].map(|memory_limit_mib| {
        let mut settings = create_settings();
        settings.detection.memory_limit_mib = memory_limit_mib;
        let mut member = Member::new(&consortium, &settings);
        run_idle_epochs(&mut member, 20);
        [(); 8]
            .map(|()| run_records(&mut member, create_light_flows(Vector::Dns, 30_000, 1)).activity)
    });
    for (limited, exact) in limited.iter().zip(&exact).skip(1) {
        assert_eq!((limited.flood_rates.len(), &limited.flood_rates), (1, &exact.flood_rates));
        assert!(limited.is_incomplete && !exact.is_incomplete);
    }
}

/// Returns whether an IPv6 carpet bombing beside three vectors of ordinary traffic to 32,768 /48s is
/// listed, and whether the report is incomplete.
fn run_ipv6_carpet(memory_limit_mib: u32) -> (bool, bool) {
    let mut settings = create_settings();
    settings.address_space.push(parse_prefix("2a0f::/32"));
    settings.detection.memory_limit_mib = memory_limit_mib;
    let mut member = Member::new(&DetectionSettings::default(), &settings);
    let reports = [0, 0, 0, 1].map(|flood_count| {
        let records = (0..32_768).flat_map(|index| {
            let customer: IpAddr = [0x2a0f, 0, index, 0, 0, 0, 0, 1].into();
            let peer = [0x2a06, index, 0, 0, 0, 0, 0, 1].into();
            let bot = [0x2a05, index % 10, 0, 0, 0, 0, 0, 1].into();
            let flood = FlowRecord {
                sampling_interval: NonZeroU32::new(100),
                ..create_traffic(Vector::Dns, bot, customer, 100)
            };
            let ordinary = [Vector::SynAck, Vector::Udp, Vector::AckRst]
                .map(|vector| create_traffic(vector, peer, customer, 100));
            ordinary.into_iter().chain(std::iter::repeat_n(flood, flood_count))
        });
        run_records(&mut member, records)
    });
    (list_sources(&reports[3]).len() == 10, reports[3].activity.is_incomplete)
}

#[test]
fn many_destinations_hide_no_carpet_bombing_unmarked() {
    assert_eq!(run_ipv6_carpet(1024), (true, false));
    assert!(run_ipv6_carpet(64).1);
}

#[test]
fn fragments_of_a_ping_flood_do_not_count_as_reflected_traffic() {
    let mut member = create_member();
    run_idle_epochs(&mut member, 4);
    let flood = create_senders(Vector::Udp, 45, 10, 100_000).into_iter();
    let flood = flood.map(|it| FlowRecord { protocol: Some(1), is_later_fragment: true, ..it });
    let report = run_records(&mut member, flood);
    assert_eq!(list_hosts(&report).len(), 10);
    assert_eq!(Vec::from_iter(report.activity.flood_rates.keys()), [&Vector::Icmp]);
}

/// With 32-bit hashes in one range, 12 of the reflectors would seem to have had a request.
#[test]
fn data_from_a_million_servers_excuses_no_other_reflector() {
    let get_address = |first: u32, index: u32| Ipv4Addr::from_bits((first << 24) + index).into();
    let (mut member, data) = (create_idle_member(), create_server_data());
    let dst_port = (50_000..).find(|&port| sodalis_flow::OmittedRecords::is_sampled(port, 44));
    member.add_records((0..1_000_000).map(|index| FlowRecord {
        src_addr: get_address(11, index),
        dst_port,
        ..data
    }));
    let victim = parse_address("198.18.1.1");
    let flood = (0..50_000)
        .map(|index| create_traffic(Vector::Dns, get_address(64, 8192 * index), victim, 500));
    assert_eq!(list_hosts(&run_records(&mut member, flood)).len(), 50_000);
}

#[test]
fn record_that_is_too_old_for_a_flood_is_counted_in_a_warning() {
    let mut member = create_idle_member();
    let records = create_senders(Vector::Syn, 45, 3, 100).into_iter().zip([0, 200_000, 300_000]);
    let output = member.run_epoch(records.map(|(it, age_millis)| FlowRecord { age_millis, ..it }));
    assert!(output.evidence.warnings == [Warning::RecordsTooOld { record_count: 2 }]);
    assert!(member.run_epoch([]).evidence.warnings.is_empty());
}
