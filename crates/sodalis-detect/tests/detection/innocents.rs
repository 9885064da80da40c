//! Innocent sources that the plain rules list and the default ones do not.

mod faults;
mod flood_targets;
mod forgotten_evidence;
mod misread_records;
mod open_bugs;
mod random_spoofing;
mod spoofed_shapes;

use std::net::{IpAddr, Ipv4Addr};

use rand::{Rng, SeedableRng};
use sodalis_flow::FlowRecord;
use sodalis_generator::{Intent, IntentTraffic};
use sodalis_protocol::DetectionSettings;

use crate::intent::run_traffic;
use crate::traffic::*;

const INNOCENT: IpAddr = IpAddr::V4(Ipv4Addr::new(45, 0, 0, 7));

/// Asserts that only the plain rules list [`INNOCENT`] in 8 epochs of `create_records`. Returns
/// whether the default rules saw a flood.
fn check_innocent(mut create_records: impl FnMut(&mut SeededRng) -> Vec<FlowRecord>) -> bool {
    let [plain, default] = [Member::create_plain(), Member::default()].map(|mut member| {
        let mut rng = SeededRng::seed_from_u64(1);
        [(); 8].map(|()| member.run_epoch(create_records(&mut rng)).report)
    });
    let is_listed = |report| list_sources(report).contains(&"45.0.0.0/24".into());
    assert_eq!([&plain, &default].map(|reports| reports.iter().any(is_listed)), [true, false]);
    default.iter().any(|report| !report.activity.flood_rates.is_empty())
}

#[test]
fn retries_of_a_few_dead_addresses_are_no_scan() {
    let get_dead_address = |index| get_unused_address(INNOCENT, index);
    check_innocent(|rng| {
        vec![create_udp(
            INNOCENT,
            get_dead_address(0),
            (rng.random_range(40_000..50_000), 53),
            1,
            60,
        )]
    });
    check_innocent(|_| {
        (0..16)
            .map(|index| {
                create_syn(
                    INNOCENT,
                    get_dead_address(index / 4),
                    [22, 25, 80, 443][usize::from(index % 4)],
                )
            })
            .collect()
    });
    let create_traceroute = |port| create_udp(INNOCENT, get_dead_address(0), (40_000, port), 1, 60);
    check_innocent(|_| (33_434..33_500).map(create_traceroute).collect());
}

#[test]
fn replies_from_a_high_port_are_no_scan() {
    for record_count in [1, 5, 5000] {
        check_innocent(|rng| {
            let create_reply = |_| {
                create_udp(
                    INNOCENT,
                    get_unused_address(INNOCENT, rng.random()),
                    (30_120, rng.random()),
                    1,
                    60,
                )
            };
            (0..record_count).map(create_reply).collect()
        });
    }
}

#[test]
fn client_of_a_flooded_host_gets_no_vote() {
    let syn = FlowRecord {
        sampling_interval: None,
        ..create_syn(INNOCENT, get_used_address(INNOCENT, 1, 1), 443)
    };
    let flood = FlowRecord { src_addr: parse_address("46.0.0.1"), packets: Some(2_000_000), ..syn };
    assert!(check_innocent(|_| [&[flood][..], &[syn; 200]].concat()));
}

#[test]
fn client_is_no_scanner_whether_its_connections_precede_its_failures_or_follow_them() {
    let failures = Vec::from_iter(
        (0..30).map(|index| create_syn(INNOCENT, get_used_address(INNOCENT, 1, index), 80)),
    );
    let connections = vec![FlowRecord { tcp_flags: Some(ACK | PSH), ..failures[0] }; 20];
    for (batches, expected_count) in
        [([&failures, &vec![]], 1), ([&failures, &connections], 0), ([&connections, &failures], 0)]
    {
        let mut member = Member::default();
        batches.into_iter().for_each(|records| member.add_records(records.clone()));
        assert_eq!(list_sources(&member.run_epoch([]).report).len(), expected_count);
    }
}

#[test]
fn sampled_media_streams_are_no_flood() {
    for (stream_count, max_client) in [(2400, 249), (24_000, 249), (2400, 0)] {
        let mut rng = SeededRng::seed_from_u64(2);
        let streams = Vec::from_iter((0..stream_count).map(|_| {
            let client = get_used_address(INNOCENT, 1, rng.random_range(0..=max_client));
            create_udp(
                [45, 0, 0, rng.random()].into(),
                client,
                (50_000, rng.random_range(1024..=65_535)),
                1,
                200,
            )
        }));
        let has_flood = check_innocent(|rng| {
            (0..1200).map(|_| streams[rng.random_range(0..stream_count)]).collect()
        });
        assert!(!has_flood, "stream_count={stream_count} max_client={max_client}");
    }
}

#[test]
fn attack_classes_are_released_and_innocent_classes_are_not() {
    for (seed, sampling_interval, active_timeout_epochs) in [(1, 1, 6), (2, 1000, 1), (3, 1000, 6)]
    {
        let traffic = IntentTraffic { seed, sampling_interval, active_timeout_epochs };
        let mut outcomes = run_traffic(traffic, &DetectionSettings::default());
        outcomes.retain(|outcome| outcome.is_visible);
        for outcomes in outcomes.chunk_by(|a, b| a.class.name == b.class.name) {
            let (class, visible_count) = (outcomes[0].class, outcomes.len());
            let missed = Vec::from_iter(
                outcomes
                    .iter()
                    .filter(|outcome| !outcome.is_released)
                    .map(|outcome| outcome.record_count),
            );
            // Without a vote lifetime, such a scanner never has three reporters at once.
            let is_right =
                match class.intent == Intent::Innocent || class.name.contains("after another") {
                    true => missed.len() == visible_count,
                    false => missed.len() <= visible_count / 10,
                };
            assert!(
                is_right,
                "{traffic:?}: of {visible_count} of {:?}, those with {missed:?} records are not released",
                class.name
            );
        }
    }
}
