//! Floods in pulses, and the bursts of an exporter that flushes its cache periodically.

use sodalis_flow::FlowRecord;
use sodalis_flow::protocol::UDP;
use sodalis_sketch::Vector;

use crate::flood_traffic::*;
use crate::traffic::*;

const EPOCH_MILLIS: u64 = 1000 * EPOCH_SECONDS as u64;

/// Repeats `records` for each of the `epoch_count` epochs that end with the open one, with their times.
fn repeat_with_times(member: &Member, records: &[FlowRecord], epoch_count: u64) -> Vec<FlowRecord> {
    let ends = (0..epoch_count).rev().map(|age| (member.epoch.0 + 1 - age) * EPOCH_MILLIS);
    let set_times = |first_millis: u64| {
        let ends = (first_millis..).step_by(EPOCH_MILLIS as usize / records.len());
        records.iter().zip(ends).map(|(&record, end_unix_millis)| FlowRecord {
            end_unix_millis,
            duration_millis: Some(9000),
            ..record
        })
    };
    ends.flat_map(set_times).collect()
}

/// Returns a member that has heard the exporter of [`add_separate_records`].
fn create_warm_member() -> Member {
    let mut member = create_member();
    add_separate_records(&mut member, [create_server_data()]);
    run_idle_epochs(&mut member, 30);
    member
}

#[test]
fn flood_in_short_pulses_is_listed_in_each_of_them() {
    let floods = [(Vector::Syn, 15_000), (Vector::Dns, 5000), (Vector::Gre, 20_000)];
    for (vector, rate) in floods {
        for (length, period) in [(1, 12), (1, 3), (2, 6), (3, 12)] {
            let (mut member, flood) = (create_warm_member(), create_senders(vector, 45, 10, rate));
            for index in 0..120 {
                for _ in 0..length {
                    let hosts = list_hosts(&run_records(&mut member, flood.clone()));
                    assert_eq!(hosts.len(), 10, "{vector} period={period} index={index}");
                }
                run_idle_epochs(&mut member, period - length);
            }
        }
    }
}

#[test]
fn pulses_of_an_otherwise_silent_exporter_are_listed_by_their_times() {
    for vector in [Vector::Syn, Vector::SynAck, Vector::Udp] {
        let (mut member, flood) = (create_warm_member(), create_senders(vector, 45, 10, 20_000));
        for index in 0..60 {
            let records = repeat_with_times(&member, &flood, 1);
            add_separate_records(&mut member, records);
            let hosts = list_hosts(&run_records(&mut member, []));
            assert_eq!(hosts.len(), 10, "{vector} index={index}");
            run_idle_epochs(&mut member, 11);
        }
    }
}

#[test]
fn flushes_with_times_list_no_sender_even_beside_a_continuous_exporter_of_the_same_address() {
    for (vector, rate) in [(Vector::Syn, 3000), (Vector::SynAck, 3000), (Vector::Gre, 12_000)] {
        for (period, is_separate) in [(2, true), (3, true), (6, true), (6, false), (12, false)] {
            let (mut member, senders) = (create_warm_member(), create_senders(vector, 46, 3, rate));
            for index in 0..30 {
                let mut records = repeat_with_times(&member, &senders, period);
                if is_separate {
                    add_separate_records(&mut member, std::mem::take(&mut records));
                }
                member.add_records(records);
                let server = repeat_with_times(&member, &[create_server_data()], 1);
                let sources = list_sources(&member.run_epoch(server).report);
                assert!(index == 0 || sources.is_empty(), "{vector} period={period} index={index}");
                for _ in 1..period {
                    let server = repeat_with_times(&member, &[create_server_data()], 1);
                    member.run_epoch(server);
                }
            }
        }
    }
}

/// Runs an epoch of `records` and a silence, together `period` epochs. Returns the listed hosts.
fn run_only_flush(member: &mut Member, records: Vec<FlowRecord>, period: u64) -> Vec<String> {
    let hosts = list_hosts(&member.run_epoch(records).report);
    (1..period).for_each(|_| _ = member.run_epoch([]));
    hosts
}

#[test]
fn flushes_of_the_only_exporter_count_at_their_mean_rate() {
    for vector in [Vector::Dns, Vector::Syn, Vector::SynAck, Vector::Gre] {
        for period in [2, 3, 6, 12] {
            for (first_index, rate) in [(0, 7000), (20, 1500)] {
                let mut member = create_member();
                for index in 0..50 {
                    let mut records = vec![create_server_data()];
                    if index >= first_index {
                        records.extend(create_senders(vector, 46, 5, rate));
                    }
                    let attacker_count = if index >= 40 { 5 } else { 0 };
                    records.extend(create_senders(vector, 45, attacker_count, 50_000));
                    records.push(create_server_data());
                    let records = repeat_with_times(&member, &records, period);
                    let hosts = run_only_flush(&mut member, records, period);
                    assert!(
                        index == first_index || hosts.len() == usize::from(attacker_count),
                        "{vector} period={period} rate={rate} index={index}: {hosts:?}"
                    );
                }
            }
        }
    }
}

#[test]
fn warm_up_of_the_only_exporter_advances_between_its_flushes() {
    let mut member = create_member();
    for index in 0..10 {
        let mut records = repeat_with_times(&member, &[create_server_data()], 6);
        let attacker_count = if index >= 3 { 5 } else { 0 };
        let flood = create_senders(Vector::Gre, 45, attacker_count, 6 * 100_000).into_iter();
        records.splice(1..1, flood.map(|it| FlowRecord { duration_millis: Some(60_000), ..it }));
        let hosts = run_only_flush(&mut member, records, 6);
        assert_eq!(hosts.len(), usize::from(attacker_count), "index={index}");
    }
}

/// Returns one record of `period` epochs for each of five senders of 50,000 packets a second.
fn create_long_records(vector: Vector, first_byte: u8, period: u64) -> Vec<FlowRecord> {
    let duration_millis = Some((period * EPOCH_MILLIS) as u32);
    let records = create_senders(vector, first_byte, 5, period * 50_000);
    records.into_iter().map(|it| FlowRecord { duration_millis, ..it }).collect()
}

#[test]
fn warm_up_advances_between_periodic_exports_of_long_records() {
    for vector in [Vector::Gre, Vector::SynAck] {
        for (period, skips_empty_epochs) in [(6, false), (6, true), (12, false), (12, true)] {
            let mut member = create_member();
            for index in 0..8 {
                let mut records = create_long_records(vector, 46, period);
                records.extend(create_long_records(vector, 45, period));
                let attacker_count = if index >= 4 { 5 } else { 0 };
                records.truncate(5 + attacker_count);
                let closed_count = if skips_empty_epochs { 1 } else { period };
                let hosts = run_only_flush(&mut member, records, closed_count);
                member.epoch = member.epoch + (period - closed_count);
                assert!(
                    hosts.len() == attacker_count && hosts.iter().all(|it| it.starts_with("45.")),
                    "{vector} period={period} closed_count={closed_count} index={index}: {hosts:?}"
                );
            }
        }
    }
}

#[test]
fn lost_export_prolongs_the_warm_up_of_long_records() {
    for lost_index in 1..6 {
        let mut member = create_member();
        for index in 0..16 {
            let mut records = create_long_records(Vector::Gre, 46 + index % 3, 12);
            records.retain(|_| index != lost_index);
            let hosts = run_only_flush(&mut member, records, 4);
            assert!(hosts.is_empty(), "lost_index={lost_index} index={index}: {hosts:?}");
        }
    }
}

#[test]
fn outage_of_the_only_flushing_exporter_lists_no_steady_sender() {
    for (vector, rate) in [(Vector::Dns, 7000), (Vector::SynAck, 200_000), (Vector::Gre, 500_000)] {
        for period in [3, 12] {
            for outage_epochs in [2, 14, 170] {
                let mut member = create_member();
                let is_listed = |&index: &u32| {
                    let mut records = vec![create_server_data(); 2];
                    records.splice(1..1, create_senders(vector, 46, 5, rate));
                    let records = repeat_with_times(&member, &records, period);
                    let epoch_count = period + if index == 30 { outage_epochs } else { 0 };
                    !run_only_flush(&mut member, records, epoch_count).is_empty() && index > 0
                };
                let indexes = Vec::from_iter((0..50).filter(is_listed));
                assert_eq!(
                    indexes, [0; 0],
                    "{vector} period={period} outage_epochs={outage_epochs}"
                );
            }
        }
    }
}

/// Known issue: they leave the records of pulses to a member without other traffic.
#[test]
#[should_panic(expected = "steady senders are listed")]
fn flushes_without_times_of_the_only_exporter_count_at_their_mean_rate() {
    let mut member = create_member();
    for index in 0..30 {
        let hosts = run_only_flush(&mut member, create_senders(Vector::Dns, 46, 5, 6 * 7000), 6);
        assert!(index == 0 || hosts.is_empty(), "steady senders are listed: index={index}");
    }
}

#[test]
fn flushes_of_one_exporter_hide_no_pulse_of_another() {
    let (mut member, flood) = (create_warm_member(), create_senders(Vector::Gre, 45, 10, 20_000));
    let dst_addr = parse_address("198.18.2.1");
    let tunnels = create_senders(Vector::Gre, 46, 3, 60_000);
    for index in 0..30 {
        add_separate_records(&mut member, tunnels.iter().map(|&it| FlowRecord { dst_addr, ..it }));
        let hosts = list_hosts(&run_records(&mut member, flood.clone()));
        assert!(index == 0 || hosts.len() == 10, "index={index} hosts={hosts:?}");
        run_idle_epochs(&mut member, 5);
    }
}

#[test]
fn outages_of_a_collector_turn_no_flood_into_bursts() {
    let (mut member, flood) = (create_warm_member(), create_senders(Vector::Dns, 45, 10, 15_000));
    for _ in 0..10 {
        add_separate_records(&mut member, [create_server_data()]);
        run_records(&mut member, []);
    }
    for index in 0..60 {
        add_separate_records(&mut member, flood.clone());
        assert_eq!(list_hosts(&run_records(&mut member, [])).len(), 10, "index={index}");
        for _ in 0..11 {
            member.add_records((index % 2 == 0).then(create_server_data));
            member.detector.exclude_from_baselines();
            member.run_epoch([]);
        }
    }
}

#[test]
fn idle_timeouts_that_differ_by_protocol_hide_no_pulse() {
    for delay_seconds in [30, 60, 285] {
        let (mut member, flood) = (create_warm_member(), create_senders(Vector::Dns, 45, 10, 5000));
        for index in 0..120 {
            let mut server = repeat_with_times(&member, &[create_server_data()], 1);
            server[0].end_unix_millis -= delay_seconds * 1000;
            member.add_records(server);
            let is_pulse = index % 12 == 0;
            let records = repeat_with_times(&member, &flood, is_pulse.into());
            let hosts = list_hosts(&member.run_epoch(records).report);
            assert_eq!(
                hosts.len(),
                10 * usize::from(is_pulse),
                "delay_seconds={delay_seconds} index={index}"
            );
        }
    }
}

/// Adds one epoch of an exporter's QUIC records, with each of `delays_seconds` in each second.
fn add_delayed_records(member: &mut Member, delays_seconds: &[u64]) {
    let server = FlowRecord { protocol: Some(UDP), tcp_flags: None, ..create_server_data() };
    for record in repeat_with_times(member, &[server; 10], 1) {
        for delay_seconds in delays_seconds {
            let end_unix_millis = record.end_unix_millis - delay_seconds * 1000;
            member.add_records([FlowRecord { end_unix_millis, ..record }]);
        }
    }
}

/// Checks pulses without a delay, beside other UDP records with `delays_seconds`.
fn check_pulses_beside_delays(delays_seconds: &[u64]) {
    let (mut member, flood) = (create_member(), create_senders(Vector::Dns, 45, 10, 15_000));
    for index in 0..120 {
        add_delayed_records(&mut member, delays_seconds);
        let is_pulse = index % 6 == 5;
        let records = repeat_with_times(&member, &flood, is_pulse.into());
        let host_count = list_hosts(&member.run_epoch(records).report).len();
        assert_eq!(
            host_count,
            10 * usize::from(is_pulse),
            "a pulse is hidden: delays_seconds={delays_seconds:?} index={index}"
        );
    }
}

#[test]
fn steady_delays_that_differ_within_a_protocol_hide_no_pulse() {
    for delays_seconds in [&[0, 20][..], &[0, 33], &[0, 60], &[0, 285], &[0, 45, 105]] {
        check_pulses_beside_delays(delays_seconds);
    }
}

/// Known issue: a flush with few records, beside a continuous exporter, leaves the same sample of ends.
#[test]
#[should_panic(expected = "a pulse is hidden")]
fn pulse_with_a_delay_of_its_own_is_listed() {
    check_pulses_beside_delays(&[45]);
}

#[test]
fn flushes_list_no_sender_beside_steady_delays_or_other_flushes_of_the_same_address() {
    let delays: [Vec<u64>; 3] = [vec![0, 30], vec![0, 105], Vec::from_iter((0..60).step_by(10))];
    for (delays_seconds, period) in delays.iter().flat_map(|it| [(it, 3), (it, 6), (it, 12)]) {
        let (mut member, senders) = (create_member(), create_senders(Vector::Udp, 46, 48, 1000));
        for index in 0..240 {
            add_delayed_records(&mut member, delays_seconds);
            let epoch_count = if index % period == 0 { period } else { 0 };
            let records = repeat_with_times(&member, &senders, epoch_count);
            let sources = list_sources(&member.run_epoch(records).report);
            assert_eq!(sources, [""; 0], "{delays_seconds:?} period={period} index={index}");
        }
    }
}
