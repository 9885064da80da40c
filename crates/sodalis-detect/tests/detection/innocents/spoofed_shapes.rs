//! Randomly spoofed floods of every protocol, choice of ports and record size.

use std::collections::{BTreeMap, BTreeSet};
use std::net::IpAddr;
use std::num::NonZeroU32;
use std::ops::RangeInclusive;

use rand::{Rng, SeedableRng};
use rayon::prelude::*;
use sodalis_flow::FlowRecord;
use sodalis_flow::protocol::ICMP;
use sodalis_sketch::Prefix;

use crate::flood_traffic::*;
use crate::traffic::*;

type CreatePacket = fn(IpAddr, &mut SeededRng) -> FlowRecord;

fn get_victim(source: IpAddr) -> IpAddr {
    get_used_address(source, 1, 10)
}

fn create_ping(source: IpAddr, _: &mut SeededRng) -> FlowRecord {
    let syn = create_syn(source, get_victim(source), 0);
    FlowRecord { protocol: Some(ICMP), icmp_type: Some(8), tcp_flags: None, ..syn }
}

const FIXED_PORT_FLOODS: [(&str, CreatePacket); 4] = [
    ("ping", create_ping),
    ("DNS", |source, _| create_udp(source, get_victim(source), (53, 80), 1, 1400)),
    ("SYN", |source, _| create_syn(source, get_victim(source), 80)),
    ("fragments", |source, _| create_udp(source, get_victim(source), (0, 0), 1, 1400)),
];

const SCAN_LIKE_FLOODS: [(&str, CreatePacket); 4] = [
    ("SYNs to random ports", |source, rng| create_syn(source, get_victim(source), rng.random())),
    ("SYNs to random addresses", |source, rng| {
        create_syn(source, get_used_address(source, rng.random_range(0..64), rng.random()), 80)
    }),
    ("pings to random addresses", |source, rng| FlowRecord {
        dst_addr: get_used_address(source, rng.random_range(0..64), rng.random()),
        ..create_ping(source, rng)
    }),
    ("ACKs to random service ports", |source, rng| FlowRecord {
        tcp_flags: Some(ACK),
        ..create_syn(source, get_victim(source), rng.random_range(1..1024))
    }),
];

/// Returns the prefixes for which three members vote in one epoch, if each gets the records of `draw_epoch`.
pub fn list_released_prefixes(
    epoch_count: u32,
    draw_epoch: impl Fn(&mut SeededRng) -> Vec<FlowRecord>,
) -> BTreeSet<Prefix> {
    list_released_at_limit(1024, epoch_count, draw_epoch)
}

fn list_released_at_limit(
    family_limit_mib: u32,
    epoch_count: u32,
    draw_epoch: impl Fn(&mut SeededRng) -> Vec<FlowRecord>,
) -> BTreeSet<Prefix> {
    let mut vote_counts = BTreeMap::<_, u32>::new();
    for seed in 0..3 {
        let (mut member, mut rng) =
            (Member::with_memory_limit(family_limit_mib), SeededRng::seed_from_u64(seed));
        run_idle_epochs(&mut member, 4);
        for epoch_index in 0..epoch_count {
            for prefix in list_votes(&run_records(&mut member, draw_epoch(&mut rng))) {
                *vote_counts.entry((prefix, epoch_index)).or_default() += 1;
            }
        }
    }
    vote_counts.into_iter().filter(|&(_, count)| count == 3).map(|(key, _)| key.0).collect()
}

pub fn count_hosts(prefixes: &BTreeSet<Prefix>) -> usize {
    prefixes.iter().filter(|prefix| prefix.level.is_host()).count()
}

/// Returns one record for each address of `range` that `draw_count` draws of `burst_length` samples hit.
fn draw_flows(
    create_packet: CreatePacket,
    range: &str,
    draw_count: u32,
    burst_length: u64,
    rng: &mut SeededRng,
) -> Vec<FlowRecord> {
    let (range, mut draw_millis) = (parse_prefix(range), BTreeMap::<_, Vec<u32>>::new());
    for _ in 0..draw_count {
        draw_millis.entry(draw_address(range, rng)).or_default().push(rng.random_range(0..10_000));
    }
    let create_flow = |(source, millis): (IpAddr, Vec<u32>)| {
        let (packet, packets) = (create_packet(source, rng), burst_length * millis.len() as u64);
        FlowRecord {
            packets: Some(packets),
            bytes: packet.bytes.map(|bytes| bytes * packets),
            duration_millis: millis.iter().max().zip(millis.iter().min()).map(|(a, b)| a - b),
            ..packet
        }
    };
    draw_millis.into_iter().map(create_flow).collect()
}

#[test]
fn spoofed_flood_with_fixed_ports_lists_no_host() {
    let mut failures = Vec::new();
    for (name, create_packet) in FIXED_PORT_FLOODS {
        for prefix_length in [17, 20, 22, 24] {
            for draws_per_host in [0.5, 2.0, 5.0, 9.0, 30.0, 400.0] {
                let range = format!("45.16.0.0/{prefix_length}");
                let draw_count = (draws_per_host * f64::from(1 << (32 - prefix_length))) as u32;
                if draw_count > 200_000 {
                    continue;
                }
                let released = list_released_prefixes(3, |rng| {
                    draw_flows(create_packet, &range, draw_count, 1, rng)
                });
                if count_hosts(&released) > 0 || (prefix_length < 22 && !released.is_empty()) {
                    failures.push((name, range, draws_per_host, released.len()));
                }
            }
        }
    }
    assert_eq!(failures, []);
}

#[test]
fn spoofed_flood_that_repeats_each_address_lists_no_host() {
    let mut failures = Vec::new();
    for (name, create_packet) in &FIXED_PORT_FLOODS[..2] {
        for burst_length in [3, 10, 100] {
            for (range, draw_count) in [16, 20, 23].into_iter().flat_map(|length| {
                let host_count = 1 << (32 - length);
                [host_count / 8, host_count, 3 * host_count, 20 * host_count]
                    .map(|count| (format!("45.16.0.0/{length}"), count))
            }) {
                if draw_count > 100_000 {
                    continue;
                }
                let released = list_released_prefixes(7, |rng| {
                    draw_flows(*create_packet, &range, draw_count, burst_length, rng)
                });
                if count_hosts(&released) > 0 {
                    failures.push((*name, range, draw_count, burst_length, count_hosts(&released)));
                }
            }
        }
    }
    assert_eq!(failures, []);
}

#[test]
fn real_flooder_within_a_flood_with_fixed_ports_is_listed() {
    let flooder = parse_address("45.16.3.3");
    let released = list_released_prefixes(1, |rng| {
        let flow = FlowRecord { packets: Some(200), ..create_ping(flooder, rng) };
        [draw_flows(create_ping, "45.16.0.0/20", 60_000, 1, rng), vec![flow]].concat()
    });
    assert_eq!(released, Prefix::list_containing(flooder).collect());
}

#[test]
fn spoofed_flood_with_random_targets_lists_no_scanner() {
    let mut failures = Vec::new();
    for (name, create_packet) in SCAN_LIKE_FLOODS {
        for (range, host_count) in [
            ("45.16.0.0/24", 256),
            ("45.16.0.0/22", 1024),
            ("45.16.8.0/21", 2048),
            ("2a00:1::/56", 256),
        ] {
            for (packets_per_host, epoch_count) in [(1, 24), (6, 6), (55, 2)] {
                let released = list_released_prefixes(epoch_count, |rng| {
                    let draw_packet = |_| FlowRecord {
                        sampling_interval: NonZeroU32::new(1),
                        bytes: Some(if range.contains(':') { 60 } else { 40 }),
                        ..create_packet(draw_address(parse_prefix(range), rng), rng)
                    };
                    (0..packets_per_host * host_count).map(draw_packet).collect()
                });
                if count_hosts(&released) > 0 || (host_count >= 2048 && !released.is_empty()) {
                    failures.push((name, range, packets_per_host, released.len()));
                }
            }
        }
    }
    assert_eq!(failures, []);
}

/// Returns the first `host_count` hosts of each /24 of 45.16.0.0/16 in `source_indices`.
fn list_range_hosts(source_indices: &[u8], host_count: u32) -> Vec<[u8; 4]> {
    let list_source = |&index| (0..host_count).map(move |host| [45, 16, index, host as u8]);
    source_indices.iter().flat_map(list_source).collect()
}

fn create_datagram(source: IpAddr, _: &mut SeededRng) -> FlowRecord {
    create_udp(source, get_victim(source), (40_000, 7777), 1, 540)
}

#[test]
fn sampled_flooders_that_fill_small_ranges_are_listed() {
    for (create_packet, source_indices, host_count) in [
        (create_ping as CreatePacket, &[0][..], 32),
        (create_datagram, &[0, 1, 2], 32),
        (create_datagram, &[0, 1, 2], 128),
        (create_datagram, &[0, 2, 4], 256),
        (create_ping, &[0, 1, 2, 3, 4, 5, 6, 7], 32),
    ] {
        let released = list_released_prefixes(7, |rng| {
            let prefix_length = 32 - u32::ilog2(host_count);
            let draw_source = |index| {
                let range = format!("45.16.{index}.0/{prefix_length}");
                draw_flows(create_packet, &range, 200 * host_count, 1, rng)
            };
            source_indices.iter().flat_map(draw_source).collect()
        });
        let expected_count = source_indices.len() * host_count as usize;
        assert_eq!(count_hosts(&released), expected_count, "{source_indices:?} {host_count}");
    }
}

#[test]
fn scanners_that_fill_a_range_lose_their_host_votes_only_in_a_whole_source() {
    let create_scan = |source: [u8; 4]| {
        (0..18 + source[3] % 5).map(move |index| FlowRecord {
            sampling_interval: None,
            ..create_syn(source.into(), [198, 18, 20 * source[2] + index, source[3]].into(), 23)
        })
    };
    for (source_indices, host_count, expected_count) in [
        (&[1][..], 24, 24),
        (&[1], 32, 32),
        (&[1], 128, 128),
        (&[0, 1, 2, 3, 4, 5], 32, 192),
        (&[1], 256, 0),
        (&[0, 1, 2, 3, 4, 5], 256, 0),
    ] {
        let hosts = list_range_hosts(source_indices, host_count);
        let report =
            run_records(&mut create_idle_member(), hosts.into_iter().flat_map(create_scan));
        let counts = (list_sources(&report).len(), list_hosts(&report).len());
        assert_eq!(counts, (source_indices.len(), expected_count), "host_count={host_count}");
    }
}

#[test]
fn single_samples_that_are_spoofed_within_a_small_range_list_no_host() {
    let mut failures = Vec::new();
    for (name, create_packet) in FIXED_PORT_FLOODS {
        for prefix_length in [25, 26, 27] {
            for draws_per_host in [9, 30, 100] {
                let range = parse_prefix(&format!("45.16.0.0/{prefix_length}"));
                let released = list_released_prefixes(3, |rng| {
                    let draw_packet = |_| FlowRecord {
                        sampling_interval: NonZeroU32::new(4096),
                        ..create_packet(draw_address(range, rng), rng)
                    };
                    (0..draws_per_host << (32 - prefix_length)).map(draw_packet).collect()
                });
                failures.extend((count_hosts(&released) > 0).then_some((
                    name,
                    range,
                    draws_per_host,
                )));
            }
        }
    }
    assert_eq!(failures, []);
}

#[test]
#[should_panic(expected = "forged hosts are listed")]
fn flood_that_is_spoofed_within_a_small_range_lists_no_host() {
    let released =
        list_released_prefixes(1, |rng| draw_flows(create_ping, "45.16.0.0/27", 12_800, 1, rng));
    assert_eq!(count_hosts(&released), 0, "forged hosts are listed");
}

#[test]
fn streams_with_one_port_that_fill_adjacent_sources_list_only_those() {
    for (range, draw_count, source_count) in
        [("45.16.0.0/22", 204_800, 4), ("45.16.0.0/20", 204_800, 0)]
    {
        let released =
            list_released_prefixes(7, |rng| draw_flows(create_datagram, range, draw_count, 1, rng));
        assert_eq!((released.len(), count_hosts(&released)), (source_count, 0), "{range}");
    }
}

#[test]
fn streams_with_their_own_ports_that_fill_any_range_are_listed() {
    let create_stream: CreatePacket = |source, rng| {
        let IpAddr::V4(address) = source else { unreachable!() };
        let src_port = Some(SeededRng::seed_from_u64(address.to_bits().into()).random());
        FlowRecord { src_port, ..create_datagram(source, rng) }
    };
    for (range, host_count) in [("45.16.0.0/22", 1024), ("45.16.0.0/20", 4096)] {
        for has_single_samples in [false, true] {
            let released = list_released_prefixes(2, |rng| {
                let flows = draw_flows(create_stream, range, 30 * host_count, 1, rng);
                let split_flow = |flow: FlowRecord| {
                    let sample = create_stream(flow.src_addr, rng);
                    vec![sample; flow.packets.unwrap() as usize]
                };
                if has_single_samples {
                    flows.into_iter().flat_map(split_flow).collect()
                } else {
                    flows
                }
            });
            let listed_count = count_hosts(&released) as u32;
            assert!(100 * listed_count > 98 * host_count, "{range} listed_count={listed_count}");
        }
    }
}

fn assert_spoofed_datagrams_list_no_host(port_counts: &[u16], burst_length: u64) {
    for &port_count in port_counts {
        let released = list_released_prefixes(3, |rng| {
            let draw_burst = |_| {
                let source = draw_address(parse_prefix("45.16.0.0/22"), rng);
                let ports = (20_000 + rng.random_range(0..port_count), 7777);
                create_udp(source, get_victim(source), ports, burst_length, 540)
            };
            (0..20_000).map(draw_burst).collect()
        });
        assert_eq!(count_hosts(&released), 0, "forged hosts are listed: port_count={port_count}");
    }
}

#[test]
fn spoofed_datagrams_from_any_number_of_ports_list_no_host() {
    assert_spoofed_datagrams_list_no_host(&[1, 4, 64, 1000, 30_000], 1);
}

#[test]
fn spoofed_bursts_with_one_record_each_list_no_host() {
    assert_spoofed_datagrams_list_no_host(&[1, 4, 64, 1000, 30_000], 12);
}

#[test]
#[should_panic(expected = "forged hosts are listed")]
fn sparse_spoofed_bursts_list_no_host() {
    let released =
        list_released_prefixes(1, |rng| draw_flows(create_ping, "45.16.0.0/14", 12_000, 12, rng));
    assert_eq!(count_hosts(&released), 0, "forged hosts are listed");
}

#[test]
fn real_bots_that_send_equal_bursts_are_listed() {
    let (mut member, mut rng) = (create_idle_member(), SeededRng::seed_from_u64(1));
    let range = parse_prefix("45.7.0.0/16");
    let bots = BTreeSet::from_iter((0..3000).map(|_| draw_address(range, &mut rng)));
    for epoch_index in 0..5 {
        let mut records = Vec::new();
        for (bot_index, &bot) in bots.iter().enumerate() {
            let burst_count = if (bot_index + epoch_index) % 50 == 0 { 2 } else { 1 };
            records.extend((0..burst_count).map(|_| FlowRecord {
                src_port: Some(rng.random_range(32_768..60_000)),
                packets: Some(100),
                bytes: Some(4000),
                sampling_interval: NonZeroU32::new(10),
                ..create_syn(bot, get_victim(bot), 80)
            }));
        }
        let host_count = list_hosts(&run_records(&mut member, records)).len();
        assert_eq!(host_count, bots.len(), "epoch_index={epoch_index}");
    }
}

#[test]
fn records_with_two_bursts_do_not_hide_real_bots() {
    for (bot_count, period_millis, merged_count) in
        [(3000, 15_000, 1), (3000, 30_000, 40), (600, 5000, 1), (20_000, 15_000, 5)]
    {
        let (mut member, mut rng) = (create_idle_member(), SeededRng::seed_from_u64(1));
        let range = parse_prefix("45.7.0.0/16");
        let bots = BTreeMap::from_iter(
            (0..bot_count)
                .map(|_| (draw_address(range, &mut rng), rng.random_range(0..period_millis))),
        );
        for epoch_index in 0..8 {
            let end_millis = 10_000 * (epoch_index + 1);
            let mut records = Vec::new();
            for (&bot, &phase) in &bots {
                let times = (phase..end_millis).step_by(period_millis as usize);
                for millis in times.filter(|it| it + 10_000 >= end_millis) {
                    let packets = if records.len() < merged_count { 200 } else { 100 };
                    records.push(FlowRecord {
                        src_port: Some(rng.random_range(32_768..60_000)),
                        packets: Some(packets),
                        bytes: Some(40 * packets),
                        age_millis: end_millis - 1 - millis,
                        sampling_interval: NonZeroU32::new(100),
                        ..create_syn(bot, get_victim(bot), 80)
                    });
                }
            }
            let host_count = list_hosts(&run_records(&mut member, records)).len();
            assert!(
                end_millis < period_millis + 20_000 || host_count == bots.len(),
                "bot_count={bot_count} period_millis={period_millis} epoch_index={epoch_index} host_count={host_count}"
            );
        }
    }
}

#[test]
fn short_records_of_some_hosts_do_not_hide_long_flows() {
    for (host_count, short_count, short_packets) in [
        (500, 1, 300),
        (500, 20, 300),
        (500, 20, 150),
        (2800, 20, 300),
        (2800, 100, 150),
        (5600, 20, 100),
    ] {
        let (mut member, mut rng) = (create_member(), SeededRng::seed_from_u64(1));
        run_idle_epochs(&mut member, 12);
        let range = parse_prefix("45.7.0.0/20");
        let hosts = BTreeSet::from_iter((0..host_count).map(|_| draw_address(range, &mut rng)));
        let records = hosts.iter().enumerate().map(|(index, &host)| {
            let is_short = index % (hosts.len() / short_count) == 0;
            let packets = if is_short { short_packets } else { rng.random_range(270..330) };
            FlowRecord {
                duration_millis: Some(if is_short { 1000 } else { 60_000 }),
                ..create_udp(host, get_victim(host), (123, 4444), packets, 468)
            }
        });
        let listed_count = list_hosts(&run_records(&mut member, records)).len();
        assert_eq!(
            listed_count,
            hosts.len(),
            "host_count={host_count} short_count={short_count} short_packets={short_packets}"
        );
    }
}

#[test]
fn pulse_of_bots_whose_records_are_partly_short_is_listed() {
    let (mut member, mut rng) = (create_idle_member(), SeededRng::seed_from_u64(1));
    let bots =
        BTreeSet::from_iter((0..570).map(|_| draw_address(parse_prefix("45.7.0.0/21"), &mut rng)));
    let records = bots.iter().map(|&bot| {
        let (packets, duration_millis) =
            (rng.random_range(90..110), Some(rng.random_range(500..2000)));
        FlowRecord {
            packets: Some(packets),
            bytes: Some(40 * packets),
            duration_millis,
            ..create_syn(bot, get_victim(bot), 80)
        }
    });
    assert_eq!(list_hosts(&run_records(&mut member, records)).len(), bots.len());
}

#[test]
fn spoofed_bursts_beside_real_bots_or_from_part_of_each_source_list_no_forged_host() {
    for (bot_count, max_octet, draw_count) in [(320, 255, 2500), (0, 200, 2500), (0, 200, 5000)] {
        let range = parse_prefix("45.16.0.0/18");
        let mut rng = SeededRng::seed_from_u64(9);
        let bots = BTreeSet::from_iter((0..bot_count).map(|_| draw_address(range, &mut rng)));
        let released = list_released_prefixes(6, |rng| {
            let mut records = draw_flows(create_ping, "45.16.0.0/18", draw_count, 100, rng);
            records.retain(
                |it| matches!(it.src_addr, IpAddr::V4(source) if source.octets()[3] <= max_octet),
            );
            let bursts = bots.iter().map(|&bot| create_ping(bot, rng));
            records.extend(bursts.map(|it| FlowRecord {
                packets: Some(100),
                bytes: Some(4400),
                ..it
            }));
            records
        });
        let hosts = released.iter().filter(|it| it.level.is_host());
        let forged_count = hosts.filter(|it| !bots.contains(&it.to_network().addr())).count();
        assert_eq!(forged_count, 0, "bot_count={bot_count} max_octet={max_octet}");
    }
}

#[test]
fn spoofed_flood_beyond_the_memory_limit_lists_no_host() {
    let mut failures = Vec::new();
    for (name, create_packet) in FIXED_PORT_FLOODS[..2].iter().chain(&SCAN_LIKE_FLOODS) {
        for (range, packet_count) in
            [("45.16.0.0/24", 12_000), ("45.16.0.0/21", 8000), ("45.16.0.0/18", 30_000)]
        {
            let draw_epoch = |rng: &mut SeededRng| {
                let draw_packet = |_| FlowRecord {
                    sampling_interval: NonZeroU32::new(if name.contains("random") {
                        1
                    } else {
                        100
                    }),
                    ..create_packet(draw_address(parse_prefix(range), rng), rng)
                };
                (0..packet_count).map(draw_packet).collect()
            };
            let released = list_released_at_limit(4, 16, draw_epoch);
            if count_hosts(&released) > 0 {
                failures.push((*name, range, count_hosts(&released)));
            }
        }
    }
    assert_eq!(failures, []);
}

#[test]
fn dense_spoofed_bursts_without_the_first_and_last_address_of_each_source_list_no_host() {
    let released = list_released_prefixes(8, |rng| {
        let mut records = draw_flows(create_ping, "45.16.0.0/20", 10_000, 100, rng);
        records.retain(
            |it| matches!(it.src_addr, IpAddr::V4(source) if source.octets()[3] % 255 != 0),
        );
        records
    });
    assert_eq!(count_hosts(&released), 0, "forged addresses are listed");
}

#[test]
fn dense_spoofed_flood_from_part_of_each_source_lists_no_host() {
    let list_case = |(range, draw_count, burst_length, octets): (
        &str,
        u32,
        u64,
        RangeInclusive<u8>,
    )| {
        let released = list_released_prefixes(7, |rng| {
            let mut records = draw_flows(create_ping, range, draw_count, burst_length, rng);
            records.retain(|it| matches!(it.src_addr, IpAddr::V4(source) if octets.contains(&source.octets()[3])));
            records
        });
        (count_hosts(&released) > 0)
            .then(|| format!("{range} burst_length={burst_length} {octets:?}"))
    };
    let cases = [
        ("45.16.0.0/20", 10_000, 100, 1..=199),
        ("45.16.0.0/21", 5000, 12, 10..=240),
        ("45.16.0.0/18", 12_000, 100, 1..=100),
        ("45.16.0.0/20", 20_000, 1, 1..=149),
        ("45.16.0.0/22", 2500, 100, 1..=254),
    ];
    let failures: Vec<_> = cases.into_par_iter().filter_map(list_case).collect();
    assert!(failures.is_empty(), "forged addresses are listed: {failures:?}");
}

/// Returns an epoch with a burst of `samples` from each of `sources`, at random times.
fn draw_bursts(
    sources: impl IntoIterator<Item = IpAddr>,
    samples: RangeInclusive<u64>,
    rng: &mut SeededRng,
) -> Vec<FlowRecord> {
    let create_burst = |source| {
        let packets = rng.random_range(samples.clone());
        FlowRecord {
            src_port: Some(rng.random_range(32_768..60_000)),
            packets: Some(packets),
            bytes: Some(40 * packets),
            age_millis: rng.random_range(0..10_000),
            ..create_syn(source, get_victim(source), 80)
        }
    };
    sources.into_iter().map(create_burst).collect()
}

fn draw_sources(range: &str, count: u32, rng: &mut SeededRng) -> Vec<IpAddr> {
    (0..count).map(|_| draw_address(parse_prefix(range), rng)).collect()
}

#[test]
fn few_or_many_bots_with_longer_bursts_are_listed_and_no_forged_address_is() {
    for (range, draw_count, bot_count, bot_samples) in [
        ("45.7.0.0/16", 5000, 3, 20..=30),
        ("45.7.0.0/20", 2000, 100, 16..=24),
        ("45.7.0.0/22", 2000, 20, 30..=40),
    ] {
        let bots =
            BTreeSet::from_iter(draw_sources(range, bot_count, &mut SeededRng::seed_from_u64(9)));
        let released = list_released_prefixes(5, |rng| {
            let forged = draw_bursts(draw_sources(range, draw_count, rng), 6..=14, rng);
            [forged, draw_bursts(bots.iter().copied(), bot_samples.clone(), rng)].concat()
        });
        let hosts = released.iter().filter(|it| it.level.is_host());
        let hosts = BTreeSet::from_iter(hosts.map(|it| it.to_network().addr()));
        assert!(
            hosts.is_subset(&bots) && 10 * hosts.len() >= 9 * bots.len(),
            "{range} host_count={}",
            hosts.len()
        );
    }
}

#[test]
fn second_spoofer_with_longer_bursts_in_a_part_of_the_range_lists_no_host() {
    for (range, draw_count) in
        [("45.7.3.0/24", 30), ("45.7.3.0/24", 600), ("45.7.16.0/20", 300), ("45.7.0.0/16", 500)]
    {
        let released = list_released_prefixes(7, |rng| {
            let short = draw_bursts(draw_sources("45.7.0.0/16", 10_000, rng), 6..=14, rng);
            [short, draw_bursts(draw_sources(range, draw_count, rng), 20..=30, rng)].concat()
        });
        assert_eq!(count_hosts(&released), 0, "{range} draw_count={draw_count}");
    }
}

#[test]
fn bots_with_larger_bursts_are_listed_beside_spoofed_bursts_from_their_range() {
    let (mut member, mut rng) = (create_member(), SeededRng::seed_from_u64(1));
    run_idle_epochs(&mut member, 12);
    let range = parse_prefix("45.7.0.0/16");
    let bots = BTreeSet::from_iter((0..500).map(|_| draw_address(range, &mut rng)));
    for index in 0..6 {
        let forged = Vec::from_iter((0..10_000).map(|_| (draw_address(range, &mut rng), 10)));
        let sources = forged.into_iter().chain(bots.iter().map(|&bot| (bot, 30)));
        let records = Vec::from_iter(sources.map(|(source, mean_samples)| {
            let packets = (0..100 * mean_samples).filter(|_| rng.random_ratio(1, 100)).count();
            FlowRecord {
                src_port: Some(rng.random_range(32_768..60_000)),
                packets: Some(packets.max(1) as u64),
                bytes: Some(40 * packets.max(1) as u64),
                duration_millis: Some(200),
                sampling_interval: NonZeroU32::new(100),
                ..create_syn(source, [198, 18, 1, 1].into(), 80)
            }
        }));
        let hosts = list_hosts(&run_records(&mut member, records));
        let bot_count = bots.iter().filter(|bot| hosts.contains(&bot.to_string())).count();
        assert!(index == 0 || bot_count >= 450, "bots are missed: index={index} count={bot_count}");
    }
}

#[test]
#[should_panic(expected = "bots are missed")]
fn bots_with_equal_bursts_are_listed_beside_spoofed_bursts_from_their_range() {
    let bots = draw_sources("45.7.0.0/16", 500, &mut SeededRng::seed_from_u64(9));
    let released = list_released_prefixes(7, |rng| {
        let sources = [draw_sources("45.7.0.0/16", 10_000, rng), bots.clone()].concat();
        draw_bursts(sources, 6..=14, rng)
    });
    assert!(count_hosts(&released) >= 450, "bots are missed");
}

#[test]
#[should_panic(expected = "forged addresses are listed")]
fn dense_spoofed_bursts_from_half_of_four_sources_list_no_host() {
    let released = list_released_prefixes(7, |rng| {
        let mut records = draw_flows(create_ping, "45.16.0.0/22", 2500, 100, rng);
        records.retain(|it| matches!(it.src_addr, IpAddr::V4(source) if source.octets()[3] < 150));
        records
    });
    assert_eq!(count_hosts(&released), 0, "forged addresses are listed");
}

/// Returns the result of [`draw_bursts`], with each burst's duration drawn from `millis`.
fn draw_slow_bursts(
    sources: Vec<IpAddr>,
    samples: RangeInclusive<u64>,
    millis: RangeInclusive<u32>,
    rng: &mut SeededRng,
) -> Vec<FlowRecord> {
    let bursts = draw_bursts(sources, samples, rng).into_iter();
    bursts
        .map(|it| FlowRecord { duration_millis: Some(rng.random_range(millis.clone())), ..it })
        .collect()
}

#[test]
fn spoofed_bursts_that_last_seconds_list_no_host() {
    let cases = [
        ("45.7.0.0/16", 5000, 2000..=2000),
        ("45.7.0.0/16", 10_000, 500..=4000),
        ("45.7.0.0/18", 3000, 9000..=9000),
        ("45.7.0.0/20", 3000, 1000..=1500),
        ("2a00::/50", 3000, 3000..=6000),
    ];
    let find_failure = |(range, draw_count, millis): (&'static str, u32, RangeInclusive<u32>)| {
        let released = list_released_prefixes(6, |rng| {
            draw_slow_bursts(draw_sources(range, draw_count, rng), 6..=14, millis.clone(), rng)
        });
        (count_hosts(&released) > 0).then_some((range, millis, count_hosts(&released)))
    };
    let failures: Vec<_> = cases.into_par_iter().filter_map(find_failure).collect();
    assert!(failures.is_empty(), "forged addresses are listed: {failures:?}");
}

#[test]
fn real_bots_with_slow_bursts_are_listed_by_themselves_and_beside_forged_ones() {
    for (bot_count, bot_samples, forged_count) in [(3000, 10..=14, 0), (100, 20..=30, 5000)] {
        let bots = draw_sources("45.7.0.0/16", bot_count, &mut SeededRng::seed_from_u64(9));
        let released = list_released_prefixes(5, |rng| {
            let forged = draw_sources("45.7.0.0/16", forged_count, rng);
            [(forged, 6..=14), (bots.clone(), bot_samples.clone())]
                .map(|(sources, samples)| draw_slow_bursts(sources, samples, 2000..=3000, rng))
                .concat()
        });
        let hosts = released.iter().filter(|it| it.level.is_host());
        let hosts = BTreeSet::from_iter(hosts.map(|it| it.to_network().addr()));
        assert!(
            hosts == BTreeSet::from_iter(bots),
            "bot_count={bot_count} host_count={}",
            hosts.len()
        );
    }
}

/// A tenth of the bots has a second record, as many as chance gives a spoofer with that density.
#[test]
fn bots_whose_flows_an_exporter_cuts_are_no_slow_spoofed_bursts() {
    let (mut member, mut rng) = (create_idle_member(), SeededRng::seed_from_u64(1));
    // The oldest records must begin after the warm-up.
    run_idle_epochs(&mut member, 2);
    let bots = BTreeSet::from_iter(draw_sources("45.7.0.0/18", 3600, &mut rng));
    let mut records =
        draw_slow_bursts(Vec::from_iter(bots.clone()), 30..=34, 5000..=5000, &mut rng);
    let earlier_records =
        records.iter().step_by(9).map(|&it| FlowRecord { age_millis: it.age_millis + 5300, ..it });
    records.extend(Vec::from_iter(earlier_records));
    assert_eq!(list_hosts(&run_records(&mut member, records)).len(), bots.len());
}

#[test]
#[should_panic(expected = "forged addresses are listed")]
fn slow_spoofed_bursts_with_a_record_for_each_sample_list_no_host() {
    let released = list_released_prefixes(6, |rng| {
        let bursts = draw_bursts(draw_sources("45.7.0.0/16", 5000, rng), 1..=1, rng);
        let samples = bursts.into_iter().flat_map(|it| [it; 10]);
        samples
            .map(|it| FlowRecord { age_millis: it.age_millis + rng.random_range(0..3000), ..it })
            .collect()
    });
    assert_eq!(count_hosts(&released), 0, "forged addresses are listed");
}

#[test]
#[should_panic(expected = "forged addresses are listed")]
fn spoofed_bursts_with_two_source_ports_list_no_host() {
    let released = list_released_prefixes(6, |rng| {
        let bursts = draw_bursts(draw_sources("45.7.0.0/16", 5000, rng), 6..=14, rng).into_iter();
        bursts
            .flat_map(|it| {
                [it, FlowRecord { src_port: Some(rng.random_range(32_768..60_000)), ..it }]
            })
            .collect()
    });
    assert_eq!(count_hosts(&released), 0, "forged addresses are listed");
}
