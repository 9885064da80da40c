//! Changes of ordinary traffic, and faults of a member, that are no flood.

use rand::{Rng, SeedableRng};
use sodalis_flow::FlowRecord;
use sodalis_protocol::DetectionSettings;
use sodalis_sketch::{Flag, Report, Vector};

use crate::flood_traffic::*;
use crate::traffic::*;

#[track_caller]
fn assert_no_votes(report: &Report, context: &str) {
    assert_eq!(list_sources(report), [""; 0], "{context}");
}

/// Asserts that a flood of `vector` beside `records` is listed, and nothing else.
#[track_caller]
fn assert_flood_is_listed(member: &mut Member, vector: Vector, records: &[FlowRecord]) {
    let report = run_records(member, [records, &create_senders(vector, 45, 6, 100_000)].concat());
    assert_eq!(
        list_hosts(&report),
        Vec::from_iter((0..6).map(|it| format!("45.{it}.0.7"))),
        "{vector}"
    );
}

/// Runs an epoch in which an otherwise silent exporter sends `records`.
fn run_flush(member: &mut Member, records: Vec<FlowRecord>) -> Report {
    add_separate_records(member, records);
    run_records(member, [])
}

#[test]
fn rise_of_light_or_later_senders_lists_none_of_them() {
    // The senders, their first epoch, and the epochs for which they are steady.
    let cases =
        [(30, 0, 10), (50, 0, 10), (100, 0, 10), (250, 0, 10), (5, 200, 90), (250, 200, 60)];
    for (sender_count, first_index, steady_count) in cases {
        let (mut member, mut rng) = (create_member(), SeededRng::seed_from_u64(1));
        run_idle_epochs(&mut member, first_index);
        let sample = create_senders(Vector::SynAck, 46, sender_count, 100);
        for index in 0..500u64 {
            let sample_count = 100 + 7 * index.saturating_sub(steady_count);
            let records = (0..sample_count).map(|_| sample[rng.random_range(0..sample.len())]);
            let context = format!("sender_count={sender_count} first={first_index} index={index}");
            assert_no_votes(&run_records(&mut member, records), &context);
        }
    }
}

#[test]
fn rise_within_the_limit_lists_no_sender() {
    for (vector, rise) in [(Vector::SynAck, 15_000), (Vector::Syn, 21_000), (Vector::Gre, 24_500)] {
        let (mut member, mut rng) = (create_member(), SeededRng::seed_from_u64(rise));
        let mut records = Vec::new();
        for index in 0..720u64 {
            let rate = (10_000 + rise * index.saturating_sub(10) / 30) / 20;
            records = create_senders(vector, 46, 20, rate * rng.random_range(95..=105) / 100);
            let report = run_records(&mut member, records.clone());
            assert_no_votes(&report, &format!("rise={rise} index={index}"));
        }
        assert_flood_is_listed(&mut member, vector, &records);
    }
}

#[test]
fn flood_in_bursts_is_listed_in_each_of_them() {
    for (vector, mean_rate) in
        [(Vector::Syn, 60_000), (Vector::Dns, 60_000), (Vector::Gre, 240_000)]
    {
        let mut member = create_member();
        add_separate_records(&mut member, [create_server_data()]);
        run_idle_epochs(&mut member, 30);
        for index in 0..60 {
            let report = run_flush(&mut member, create_senders(vector, 45, 6, mean_rate));
            assert_eq!(list_hosts(&report).len(), 6, "{vector} index={index}");
            run_idle_epochs(&mut member, 5);
        }
    }
}

#[test]
fn senders_that_resume_their_rate_are_no_flood() {
    let senders =
        [(Vector::SynAck, 1, 40_000), (Vector::SynAck, 5, 60_000), (Vector::Gre, 30, 10_000)];
    for (vector, count, rate) in senders {
        for pause_epochs in [30, 180, 3000] {
            let (mut member, records) = (create_member(), create_senders(vector, 46, count, rate));
            (0..6).for_each(|_| _ = run_records(&mut member, records.clone()));
            run_idle_epochs(&mut member, pause_epochs);
            for index in 0..120 {
                let report = run_records(&mut member, records.clone());
                let context = format!("{vector} pause_epochs={pause_epochs} index={index}");
                assert_no_votes(&report, &context);
                assert!(report.activity.flood_rates.is_empty(), "{context}");
            }
            assert_flood_is_listed(&mut member, vector, &records);
        }
    }
}

#[test]
fn baseline_recovers_after_a_gap_in_light_traffic() {
    let create_light = |index: u32| {
        let source = std::net::Ipv4Addr::from_bits((80 << 24) + (index << 13)).into();
        let record = create_traffic(Vector::Udp, source, parse_address("198.18.1.1"), 100);
        FlowRecord { src_port: Some(50_000 + index as u16), ..record }
    };
    let (mut member, records) = (create_member(), Vec::from_iter((0..3000).map(create_light)));
    (0..60).for_each(|_| _ = run_records(&mut member, records.clone()));
    run_idle_epochs(&mut member, 30);
    for index in 0..100 {
        let floods = run_records(&mut member, records.clone()).activity.flood_rates;
        assert!(index < 50 || floods.is_empty(), "index={index}");
    }
}

#[test]
fn rerouted_senders_are_no_flood() {
    let (mut member, records) = (create_member(), create_senders(Vector::SynAck, 46, 5, 40_000));
    (0..30).for_each(|_| _ = run_records(&mut member, records.clone()));
    let dst_addr = parse_address("198.19.1.1");
    for index in 0..400 {
        let rerouted = records.iter().map(|&record| FlowRecord { dst_addr, ..record });
        assert_no_votes(&run_records(&mut member, rerouted), &format!("index={index}"));
    }
}

/// Returns the records of 30 tunnels that are exported once a minute, at evenly spread times.
fn create_tunnels(epoch_index: u32) -> impl Iterator<Item = FlowRecord> {
    let tunnels = create_senders(Vector::Gre, 46, 30, 60_000).into_iter();
    let tunnels = tunnels.skip(epoch_index as usize % 6).step_by(6);
    tunnels.map(|record| FlowRecord { duration_millis: Some(60_000), ..record })
}

#[test]
fn restart_in_the_warm_up_lists_no_tunnel() {
    for (restart_index, skipped_count) in
        (1..10).flat_map(|index| [(index, 0), (index, 1), (index, 4)])
    {
        let mut member = create_member();
        (0..restart_index).for_each(|index| _ = run_records(&mut member, create_tunnels(index)));
        restart_member(&mut member, skipped_count.into());
        // The restart's own epoch loses its records.
        member.run_epoch([]);
        for index in (restart_index + skipped_count + 1..).take(30) {
            let report = run_records(&mut member, create_tunnels(index));
            let context = format!("restart={restart_index} skipped={skipped_count} index={index}");
            assert_no_votes(&report, &context);
            assert!(report.activity.flood_rates.is_empty(), "{context}");
        }
    }
}

#[test]
fn long_outage_lists_no_sender_that_had_grown_above_the_threshold() {
    for is_gateway_down in [false, true] {
        let mut member = create_member();
        for index in 0..120 {
            run_records(&mut member, create_senders(Vector::Dns, 46, 10, 8500 + 100 * index));
        }
        let records = create_senders(Vector::Dns, 46, 10, 20_500);
        if is_gateway_down {
            restart_member(&mut member, 270);
        }
        for index in 0..300 {
            member.add_records(records.clone());
            if !is_gateway_down && index < 270 {
                member.detector.exclude_from_baselines();
            }
            let context = format!("is_gateway_down={is_gateway_down} index={index}");
            assert_no_votes(&member.run_epoch([]).report, &context);
        }
        assert_flood_is_listed(&mut member, Vector::Dns, &records);
    }
}

#[test]
fn traffic_of_an_exporter_that_starts_later_is_ordinary() {
    for first_index in [4, 7, 100] {
        let mut member = create_member();
        run_idle_epochs(&mut member, first_index);
        for index in 0..40 {
            member.counter.set_exporter(parse_address("10.0.0.2"));
            member.add_records(create_tunnels(index).chain(create_senders(
                Vector::SynAck,
                47,
                5,
                50_000,
            )));
            // A flood at an established exporter is found meanwhile.
            member.counter.set_exporter(parse_address("0.0.0.0"));
            assert_flood_is_listed(&mut member, Vector::Syn, &[]);
        }
    }
}

#[test]
fn late_sampling_interval_lists_no_sender() {
    let (mut member, records) = (create_member(), create_senders(Vector::Gre, 46, 20, 10_000));
    for index in 0..80 {
        let records = records.iter().map(|&record| FlowRecord {
            sampling_interval: record.sampling_interval.filter(|_| index >= 40),
            ..record
        });
        assert_no_votes(&member.run_epoch(records).report, &format!("index={index}"));
    }
    assert_flood_is_listed(&mut member, Vector::Gre, &records);
}

#[test]
fn added_address_space_lists_no_sender() {
    let (mut member, dst_addr) = (Member::default(), parse_address("198.19.1.1"));
    let records = create_senders(Vector::Gre, 46, 20, 10_000);
    for index in 0..80 {
        if index == 40 {
            restart_member(&mut member, 0);
        }
        let records = records.iter().map(|&record| FlowRecord { dst_addr, ..record });
        assert_no_votes(&run_records(&mut member, records), &format!("index={index}"));
    }
}

#[test]
fn steady_neighbours_of_an_attacker_are_not_listed() {
    let victim = parse_address("198.18.1.1");
    let create_dns =
        |host, rate| create_traffic(Vector::Dns, [45, 0, 0, host].into(), victim, rate);
    // One heavy host in the attacker's /28, one in another, and a /28 of light hosts.
    let steady = [create_dns(201, 2000), create_dns(7, 2000)];
    let steady =
        Vec::from_iter(steady.into_iter().chain((32..48).map(|host| create_dns(host, 100))));
    let mut member = create_member();
    run_idle_epochs(&mut member, 5);
    (0..36).for_each(|_| _ = run_records(&mut member, steady.clone()));
    for _ in 0..20 {
        let report =
            run_records(&mut member, steady.iter().copied().chain([create_dns(200, 300_000)]));
        let votes = list_votes(&report).into_iter().map(|prefix| prefix.to_network().to_string());
        assert_eq!(Vec::from_iter(votes), ["45.0.0.0/24", "45.0.0.192/28", "45.0.0.200/32"]);
    }
}

#[test]
fn new_sender_to_another_address_of_a_flooded_prefix_is_not_listed() {
    let create_dns = |source: u8, address: u8, rate| {
        create_traffic(Vector::Dns, [45, source, 0, 7].into(), [198, 18, 1, address].into(), rate)
    };
    let list_sources_beside_flood = |records: Vec<FlowRecord>| {
        let mut member = create_member();
        run_idle_epochs(&mut member, 5);
        list_hosts(&run_records(
            &mut member,
            records.into_iter().chain([create_dns(0, 99, 300_000)]),
        ))
    };
    assert_eq!(list_sources_beside_flood(vec![create_dns(1, 10, 5000)]), ["45.0.0.7"]);
    assert_eq!(list_sources_beside_flood(vec![create_dns(1, 99, 1000)]), ["45.0.0.7", "45.1.0.7"]);
    let spread_flood = (1..=50).map(|index| create_dns(index, index, 1000)).collect();
    assert_eq!(list_sources_beside_flood(spread_flood).len(), 51);
}

#[test]
fn sparse_destinations_count_towards_the_baseline_of_their_region() {
    let mut settings = create_settings();
    settings.address_space.push(parse_prefix("2a0f::/32"));
    let consortium = DetectionSettings { flood_noise_packets_per_second: 0, ..Default::default() };
    let mut member = Member::new(&consortium, &settings);
    // Each /48 gets one record in 10 epochs, too little for a baseline of its own.
    let create_records = |epoch_index: u16, source: &str, count: u16, packets| {
        let source = parse_address(source);
        (0..count).map(move |index| {
            let destination = [0x2a0f, 0, index * 10 + epoch_index % 10, 0, 0, 0, 0, 1].into();
            let record = create_udp(source, destination, (53, 40_000), packets, 600);
            FlowRecord { sampling_interval: std::num::NonZeroU32::new(10), ..record }
        })
    };
    for index in 0..150 {
        run_records(&mut member, create_records(index, "2a05::1", 6500, 9));
    }
    // New senders of 60,000 packets a second make a carpet bombing only with an excess of 100,000.
    let records =
        create_records(0, "2a05::1", 6500, 9).chain(create_records(0, "2a06::1", 6000, 10));
    assert_no_votes(&run_records(&mut member, records), "beside 58,500 packets a second");
}

/// Returns a member whose window of version 2 has the baseline and the peers of 4 GRE tunnels.
pub fn restore_version_2_window() -> Member {
    let (mut member, empty) = (create_member(), Vec::<u8>::new());
    let (destination, last_epoch) = (198 << 16 | 18 << 8 | 1u64, Some(member.epoch));
    let baselines = (
        vec![((destination, Vector::Gre), [0.0, 4e6, 0.0])],
        vec![((destination >> 8, Vector::Gre), 4e6)],
        (100u32, last_epoch, 2u32),
    );
    // Each of 4 tunnels has 1,000 samples an epoch, in the partition of its /16.
    let mut peers = vec![Vec::new(); Vector::ALL.len()];
    peers[Vector::Gre.get_index()] = vec![Vec::new(); 512];
    for block in (46u64 << 8..).take(4) {
        peers[Vector::Gre.get_index()][block as usize % 512].push((
            block << 8,
            60_000f32,
            1u128 << 18,
        ));
    }
    let scans = (last_epoch, None::<u8>, &empty, (&empty, 0u32, 0usize));
    let ipv4 = (scans, baselines, peers, [1u8; 32]);
    let ipv6 = (scans, (&empty, &empty, 100u32, last_epoch, 2u32), &empty, [1u8; 32]);
    let saved = postcard::to_stdvec(&(0u32, 2u32, EPOCH_SECONDS, ipv4, ipv6)).unwrap();
    member.detector.restore_window(postcard::from_bytes(&saved).unwrap()).unwrap();
    member
}

#[test]
fn traffic_that_a_version_2_window_lacks_is_learned() {
    let udp = create_senders(Vector::Udp, 46, 10, 30_000).into_iter();
    let gre = create_senders(Vector::Gre, 47, 10, 30_000).into_iter();
    let records = Vec::from_iter(
        (udp.map(|it| FlowRecord { src_port: Some(514), ..it }))
            .chain(gre.map(|it| FlowRecord { dst_addr: parse_address("198.18.128.1"), ..it })),
    );
    let mut member = restore_version_2_window();
    for index in 0..30 {
        assert_no_votes(&run_records(&mut member, records.clone()), &format!("index={index}"));
    }
    assert_flood_is_listed(&mut member, Vector::Udp, &records);
}

#[test]
fn exporter_that_is_added_after_an_upgrade_gets_a_warm_up() {
    let mut member = restore_version_2_window();
    (0..15).for_each(|_| _ = run_records(&mut member, []));
    member.counter.set_exporter(parse_address("192.0.2.99"));
    for index in 0..30 {
        let report = run_records(&mut member, create_senders(Vector::Gre, 47, 10, 60_000));
        assert_no_votes(&report, &format!("index={index}"));
    }
}

#[test]
fn lost_long_flows_lower_no_baseline() {
    // Light clients send 3M packets a second, and each is exported once a minute.
    let create_clients = |epoch_index: u32| {
        (epoch_index % 6..22_500).step_by(6).map(|index| {
            let source = std::net::Ipv4Addr::from_bits((80 << 24) + (index << 11)).into();
            let record = create_traffic(Vector::Udp, source, parse_address("198.18.1.1"), 800);
            FlowRecord {
                duration_millis: Some(60_000),
                src_port: Some(40_000 + index as u16),
                ..record
            }
        })
    };
    for is_restart in [true, false] {
        let mut member = create_member();
        (0..60).for_each(|index| _ = run_records(&mut member, create_clients(index)));
        if is_restart {
            restart_member(&mut member, 6);
        }
        for _ in 0..if is_restart { 0 } else { 6 } {
            member.detector.exclude_from_baselines();
            member.run_epoch([]);
        }
        for index in 66..90 {
            let new_clients = create_senders(Vector::Udp, 46, 4 * u8::from(index >= 72), 8000);
            let report = run_records(&mut member, create_clients(index).chain(new_clients));
            let context = format!("is_restart={is_restart} index={index}");
            assert_no_votes(&report, &context);
            assert!(report.activity.flood_rates.is_empty(), "{context}");
        }
    }
}
