use std::iter::repeat_n;
use std::net::IpAddr;
use std::num::NonZeroU32;

use rand::{Rng, SeedableRng};
use sodalis_detect::DestinationOverride;
use sodalis_flow::FlowRecord;
use sodalis_flow::protocol::ICMP;
use sodalis_protocol::DetectionSettings;
use sodalis_sketch::Vector;

use crate::traffic::*;

const ATTACKER: IpAddr = IpAddr::V4(std::net::Ipv4Addr::new(45, 1, 2, 3));

fn get_victim(index: u8) -> IpAddr {
    get_used_address(ATTACKER, 1, index)
}

fn create_ntp(source: IpAddr, packets: u64) -> FlowRecord {
    create_udp(source, get_used_address(source, 1, 1), (123, 40_000), packets, 468)
}

/// Returns the vectors for which `record_count` records get a source reported.
fn list_vectors(
    record_count: usize,
    mut create_record: impl FnMut(&mut SeededRng) -> FlowRecord,
) -> Vec<Vector> {
    let mut rng = SeededRng::seed_from_u64(1);
    let output =
        Member::create_plain().run_epoch((0..record_count).map(|_| create_record(&mut rng)));
    assert_eq!(output.evidence.sources.is_empty(), list_votes(&output.report).is_empty());
    output.evidence.sources.iter().filter_map(|source| source.vector).collect()
}

#[test]
fn report_needs_the_destination_rate_and_ten_sampled_packets() {
    let others = ["46.0.0.1", "47.0.0.1", "10.0.0.1"].map(parse_address);
    let run_flood = |private_packets| {
        let records = others.into_iter().zip([10, 9, private_packets]);
        Member::create_plain()
            .run_epoch(records.map(|(source, packets)| create_ntp(source, packets)))
    };
    assert!(list_sources(&run_flood(980).report).is_empty());
    let output = run_flood(981);
    assert_eq!(list_sources(&output.report), ["46.0.0.0/24"]);
    assert_eq!(output.report.activity.flood_rates, [(Vector::Ntp, 100_000)].into());
    let flood = &output.evidence.flooded_destinations[0];
    assert_eq!(flood.prefix, parse_prefix("198.18.1.0/24"));
    assert_eq!(flood.bits_per_second, 100_000 * 8 * 468);
}

#[test]
fn one_sample_at_a_high_interval_is_not_a_flood() {
    let record =
        FlowRecord { sampling_interval: NonZeroU32::new(1 << 24), ..create_ntp(ATTACKER, 1) };
    assert!(Member::create_plain().run_epoch([record]).evidence.flooded_destinations.is_empty());
}

#[test]
fn each_vector_is_detected_when_spread_over_a_whole_prefix() {
    let carpet_bomb = |template: FlowRecord| {
        list_vectors(1000, |rng| FlowRecord { dst_addr: get_victim(rng.random()), ..template })
    };
    let create_udp = |ports, size| create_udp(ATTACKER, ATTACKER, ports, 1, size);
    assert_eq!(carpet_bomb(create_syn(ATTACKER, ATTACKER, 80)), [Vector::Syn]);
    assert_eq!(carpet_bomb(create_udp((53, 443), 1400)), [Vector::Dns]);
    assert_eq!(carpet_bomb(create_udp((11_211, 80), 1400)), [Vector::Memcached]);
    assert_eq!(carpet_bomb(create_udp((0, 0), 1500)), [Vector::Fragment]);
    let icmp = FlowRecord { protocol: Some(ICMP), ..create_udp((0, 8 << 8), 84) };
    assert_eq!(carpet_bomb(icmp), [Vector::Icmp]);
}

#[test]
fn udp_to_random_ports_is_detected_at_any_rate_and_spread() {
    for (record_count, max_host) in [(1000, 0), (1000, 255), (200_000, 0), (200_000, 255)] {
        let vectors = list_vectors(record_count, |rng| {
            let victim = get_victim(rng.random_range(0..=max_host));
            create_udp(ATTACKER, victim, (40_000, rng.random_range(9000..50_000)), 1, 540)
        });
        assert_eq!(vectors, [Vector::Udp], "record_count={record_count} max_host={max_host}");
    }
}

#[test]
fn media_stream_to_a_flooded_prefix_is_not_reported() {
    let mut rng = SeededRng::seed_from_u64(1);
    let flood =
        (0..3000).map(|_| create_udp(ATTACKER, get_victim(1), (40_000, rng.random()), 1, 540));
    let stream = create_udp(parse_address("52.1.1.1"), get_victim(2), (50_000, 50_002), 1, 1200);
    let report = Member::create_plain().run_epoch(flood.chain(repeat_n(stream, 50))).report;
    assert_eq!(list_sources(&report), ["45.1.2.0/24"]);
}

#[test]
fn benign_volume_is_not_a_flood() {
    type CreateRecord = fn(&mut SeededRng) -> FlowRecord;
    fn create_download(rng: &mut SeededRng, source_port: u16, size: u64) -> FlowRecord {
        let ports = (source_port, rng.random_range(1024..=65_535));
        create_udp(ATTACKER, get_victim(rng.random()), ports, 1, size)
    }
    fn create_media(stream_index: u16, packets: u64) -> FlowRecord {
        let victim = get_victim(stream_index as u8);
        create_udp(ATTACKER, victim, (50_004, 20_000 + 2 * stream_index), packets, 1200)
    }
    fn create_tcp(flags: Option<u8>) -> FlowRecord {
        FlowRecord { tcp_flags: flags, ..create_syn(ATTACKER, get_victim(1), 443) }
    }
    let workloads: [(&str, CreateRecord); 10] = [
        ("CDN", |_| create_tcp(Some(ACK))),
        ("CDN without flags", |_| create_tcp(None)),
        ("whole connections", |_| create_tcp(Some(SYN | ACK | 1))),
        ("QUIC", |rng| create_download(rng, 443, 1350)),
        ("resolver answers", |rng| create_download(rng, 53, 180)),
        ("resolver queries", |rng| {
            create_udp(ATTACKER, get_victim(1), (rng.random::<u16>() | 1 << 15, 53), 1, 70)
        }),
        ("NTP", |rng| create_download(rng, 123, 76)),
        ("sampled media", |rng| create_media(rng.random_range(0..1200), 1)),
        ("media flows", |rng| create_media(rng.random_range(0..20_000), 50)),
        ("flash crowd", |rng| {
            create_syn(draw_address(parse_prefix("80.0.0.0/5"), rng), get_victim(1), 443)
        }),
    ];
    for (name, create_record) in workloads {
        assert_eq!(list_vectors(20_000, create_record), [], "{name}");
    }
}

#[test]
fn long_flow_counts_at_its_mean_rate() {
    let count_reported_epochs = |packets, duration_seconds: u32| {
        let duration_millis = Some(duration_seconds * 1000);
        let mut records = vec![FlowRecord { duration_millis, ..create_ntp(ATTACKER, packets) }];
        let mut member = Member::create_plain();
        let reports = (0..10).map(|_| member.run_epoch(std::mem::take(&mut records)).report);
        reports.take_while(|report| !list_sources(report).is_empty()).count()
    };
    assert_eq!(count_reported_epochs(3000, 10), 1);
    assert_eq!(count_reported_epochs(3000, 30), 1);
    assert_eq!(count_reported_epochs(2999, 30), 0);
    assert_eq!(count_reported_epochs(1500, 15), 1);
    assert_eq!(count_reported_epochs(30_100, 300), 1);
    assert_eq!(count_reported_epochs(29_000, 300), 0);
}

#[test]
fn longest_override_sets_the_destination_threshold() {
    let mut settings = create_settings();
    settings.detection.overrides = [("198.18.0.0/16", 900_000), ("198.18.1.7/32", 200_000)]
        .map(|(prefix, flood_min_packets_per_second)| DestinationOverride {
            prefix: parse_prefix(prefix),
            flood_min_packets_per_second,
        })
        .into();
    let mut member = Member::new(&DetectionSettings::create_plain(), &settings);
    let mut count_sources =
        |packets| list_sources(&member.run_epoch([create_ntp(ATTACKER, packets)]).report).len();
    assert_eq!([1999, 2000].map(&mut count_sources), [0, 1]);
}

#[test]
fn late_counts_reach_the_window_but_make_no_vote() {
    let (mut member, scanner) = (Member::default(), parse_address("46.1.2.3"));
    member.run_epoch([]);
    member.counter.add_records(&[create_ntp(ATTACKER, 5000)]);
    member.counter.add_records(&[1, 2, 3, 4, 5].map(|index| create_probe(scanner, index)));
    member.detector.add_late_counts(member.epoch, &member.counter.take_counts());
    assert!(list_votes(&member.run_epoch([]).report).is_empty());
    assert_eq!(list_sources(&member.run_epoch([create_probe(scanner, 1)]).report), ["46.1.2.0/24"]);
}
