//! Each row of the manual's table of shapes, for each target, address family, meter and routine event.

use std::net::{IpAddr, Ipv6Addr};

use rayon::prelude::*;
use sodalis_detect::Counter;
use sodalis_flow::protocol::{ICMP, TCP, UDP};
use sodalis_flow::{Decoder, ExporterId, ExporterPolicy, FlowRecord};
use sodalis_protocol::DetectionSettings;
use sodalis_sketch::Report;

use crate::flood_traffic::create_server_data;
use crate::meter::PortChoice::{Ephemeral, Fixed};
use crate::meter::{Meter, PacketKind, Workload};
use crate::surge_models::{COUNTLESS, GRE, create_workload};
use crate::traffic::*;

/// The addresses of one host, a /24 and the used part of a /16.
const TARGETS: [u32; 3] = [1, 256, 127 * 256];
const METERS: [(u32, u32); 3] = [(500, 15_000), (1000, 0), (4096, 60_000)];
/// The flood starts in this epoch, and so does each event unless it is a restart.
const FIRST_INDEX: u32 = 20;
const EPOCH_COUNT: u32 = 32;

#[derive(Clone, Copy, Debug)]
enum Event {
    None,
    /// `address_space` gets another prefix.
    Reload,
    /// The gateway restarts during the flood.
    Restart,
    /// The exporter pauses for 5 s, opens another socket, and restarts its sequence.
    SourcePort,
}

const EVENTS: [Event; 4] = [Event::None, Event::Reload, Event::Restart, Event::SourcePort];

/// Returns the exporter that a decoder names in each second, for one datagram a second.
fn list_exporter_ids(event: Event) -> Vec<ExporterId> {
    let mut decoder = Decoder::new(ExporterPolicy::default());
    let identify_datagram = |seconds: u32| {
        let changed_seconds =
            (seconds.checked_sub(10 * FIRST_INDEX)).filter(|_| matches!(event, Event::SourcePort));
        let millis = 1000 * u64::from(seconds) + changed_seconds.map_or(0, |_| 5000);
        let source = ([192, 0, 2, 1], 50_000 + u16::from(changed_seconds.is_some())).into();
        let header =
            [9 << 16, 0, seconds, changed_seconds.unwrap_or(seconds), 0].map(u32::to_be_bytes);
        decoder.decode_datagram(source, millis, &header.concat(), &mut Vec::new()).unwrap();
        decoder.get_last_exporter_id()
    };
    (0..10 * EPOCH_COUNT).map(identify_datagram).collect()
}

/// Returns the IPv6 address that has a /48 for each /24, and a /32 for each /16.
fn convert_to_ipv6(address: IpAddr) -> IpAddr {
    let IpAddr::V4(address) = address else { return address };
    let [first, second, third, last] = address.octets().map(u16::from);
    match first {
        198 => Ipv6Addr::new(0x2001, 0xdb8, 0x100 + third, 0, 0, 0, 0, last).into(),
        _ => Ipv6Addr::new(0x2a00 + first, second, third, 0, 0, 0, 0, last).into(),
    }
}

/// Returns the report of the last epoch.
fn run_flood(exports: &[(u32, FlowRecord)], is_ipv6: bool, event: Event) -> Report {
    let (consortium, mut settings) = (DetectionSettings::default(), create_settings());
    let (mut member, mut exports) = (Member::default(), exports.iter().peekable());
    let (mut report, exporter_ids) = (Report::default(), list_exporter_ids(event));
    for index in 0..EPOCH_COUNT {
        match event {
            Event::Reload if index == FIRST_INDEX => {
                settings.address_space.push(parse_prefix("78.0.0.0/22"));
                member.detector.update_settings(&consortium, &settings);
                member.counter = Counter::new(&settings.address_space, &settings.unused_space);
            }
            Event::Restart if index == FIRST_INDEX + 2 => {
                let window = member.detector.save_window();
                member = Member { epoch: member.epoch, ..Member::default() };
                member.detector.restore_window(window).unwrap();
            }
            _ => {}
        }
        while let Some(&(millis, mut record)) = exports.next_if(|it| it.0 / 10_000 == index) {
            if is_ipv6 {
                [record.src_addr, record.dst_addr] =
                    [record.src_addr, record.dst_addr].map(convert_to_ipv6);
                record.bytes =
                    record.bytes.zip(record.packets).map(|(bytes, count)| bytes + 20 * count);
            }
            member.counter.set_exporter(exporter_ids[millis as usize / 1000]);
            member.counter.set_arrival((millis % 10_000).into());
            member.counter.add_records(&[record]);
        }
        member.counter.set_exporter(exporter_ids[10 * index as usize + 9]);
        report = member.run_epoch([create_server_data()]).report;
    }
    report
}

/// Returns the cases in which `flood` has no alert, or a tenth of its senders have no vote.
fn list_misses(
    name: &str,
    flood: Workload,
    meters: &[(u32, u32)],
    events: &[Event],
) -> Vec<String> {
    let flood = Workload { skew: 1.0, seconds: 10 * FIRST_INDEX..10 * EPOCH_COUNT, ..flood };
    let mut misses = Vec::new();
    for &(sampling_interval, flush_millis) in meters {
        let meter = Meter { sampling_interval, flush_millis, seed: 1 };
        let exports = meter.list_exports(std::slice::from_ref(&flood));
        for (is_ipv6, &event) in
            [false, true].into_iter().flat_map(|it| std::iter::repeat(it).zip(events))
        {
            let report = run_flood(&exports, is_ipv6, event);
            let (vote_count, alert_count) =
                (list_sources(&report).len(), report.activity.flood_rates.len());
            if 10 * vote_count < 9 * flood.sender_count as usize || alert_count == 0 {
                misses.push(format!(
                    "{name} to {} addresses, {meter:?} is_ipv6={is_ipv6} {event:?}: \
                     vote_count={vote_count} alert_count={alert_count}",
                    flood.address_count
                ));
            }
        }
    }
    misses
}

#[test]
#[rustfmt::skip]
fn each_shape_gets_its_votes_and_its_alert() {
    let create = |protocol, ports, packets, flow_count| {
        create_workload(protocol, ports, packets, [30, flow_count, 1, 200_000])
    };
    let (many, one) = (&TARGETS[..], &TARGETS[..1]);
    let lookups = create(UDP, (Fixed(53), Ephemeral), &[(1, 0, 100..=200)], COUNTLESS);
    let rows = [
        ("SYNs", many, create(TCP, (Ephemeral, Fixed(443)), &[(1, SYN, 40..=40)], COUNTLESS)),
        ("unserved UDP", many, create(UDP, (Ephemeral, Fixed(80)), &[(1, 0, 60..=1000)], COUNTLESS)),
        ("amplified answers", many, create(UDP, (Fixed(123), Ephemeral), &[(1, 0, 468..=468)], COUNTLESS)),
        ("other answers", many, create(TCP, (Fixed(443), Ephemeral), &[(1, SYN | ACK, 44..=44)], COUNTLESS)),
        ("answers to a lower port", many, create(TCP, (Fixed(8081), Fixed(80)), &[(1, SYN | ACK, 44..=44)], COUNTLESS)),
        ("small DNS answers", one, Workload { sender_count: 2, packets_per_second: 400_000, ..lookups }),
        ("UDP with random ports", many, create(UDP, (Ephemeral, Ephemeral), &[(1, 0, 540..=540)], COUNTLESS)),
        ("UDP of varying length", many, create(UDP, (Ephemeral, Fixed(7777)), &[(1, 0, 60..=1300)], COUNTLESS)),
        ("uniform segments", many, create(TCP, (Ephemeral, Fixed(443)), &[(1, ACK, 40..=40)], COUNTLESS)),
        ("GRE", many, create(GRE, (Fixed(0), Fixed(0)), &[(1, 0, 564..=564)], COUNTLESS)),
        ("streams of one length", one, create(UDP, (Ephemeral, Fixed(7777)), &[(1, 0, 540..=540)], 1)),
        ("streams of full packets", one, create(UDP, (Ephemeral, Fixed(7777)), &[(1, 0, 1428..=1428)], 1)),
        ("other streams", one, create(UDP, (Ephemeral, Fixed(7777)), &[(1, 0, 60..=1200)], 1)),
    ];
    let check_row = |(name, targets, flood): (&str, &[u32], Workload)| {
        let check_target = |&address_count| list_misses(name, Workload { address_count, ..flood.clone() }, &METERS, &EVENTS);
        Vec::from_iter(targets.iter().flat_map(check_target))
    };
    let misses: Vec<_> = rows.into_par_iter().flat_map(check_row).collect();
    assert!(misses.is_empty(), "{}", misses.join("\n"));
}

#[test]
fn flood_of_empty_segments_is_listed_with_any_flags() {
    let check_flags = |flags: u8| {
        let packets = Vec::leak(vec![(1, flags, 40..=40)]);
        let flood =
            create_workload(TCP, (Ephemeral, Fixed(80)), packets, [30, COUNTLESS, 1, 200_000]);
        let (name, index) = (format!("flags={flags:#04x}"), usize::from(flags));
        let mut misses = list_misses(&name, flood.clone(), &METERS, &[Event::None]);
        // Each further target has one of the meters and one of the events.
        for (offset, address_count) in TARGETS.into_iter().enumerate() {
            let (meter, event) = (METERS[(index + offset) % 3], EVENTS[(index / 3 + offset) % 4]);
            misses.extend(list_misses(
                &name,
                Workload { address_count, ..flood.clone() },
                &[meter],
                &[event],
            ));
        }
        misses
    };
    let misses: Vec<_> = (0..64).into_par_iter().flat_map(check_flags).collect();
    assert!(misses.is_empty(), "{}", misses.join("\n"));
}

#[test]
#[rustfmt::skip]
fn other_packets_of_each_shape_get_their_votes_and_their_alert() {
    let create = |protocol, ports, packets, flow_count| {
        create_workload(protocol, ports, packets, [30, flow_count, 1, 200_000])
    };
    let (many, one, no_ports) = (&TARGETS[..], &TARGETS[..1], (Fixed(0), Fixed(0)));
    let amplified = create(UDP, (Fixed(53), Ephemeral), &[(1, 0, 1480..=1480)], COUNTLESS);
    let lookups = create(UDP, (Fixed(53), Ephemeral), &[(1, 0, 100..=200)], COUNTLESS);
    let rows = [
        ("pings", many, create(ICMP, no_ports, &[(1, 0, 84..=84)], COUNTLESS)),
        ("unserved protocol", many, create(200, no_ports, &[(1, 0, 60..=1000)], COUNTLESS)),
        ("fragmented answers", many, Workload { fragment_count: 2, ..amplified }),
        ("resets of servers", many, create(TCP, (Fixed(443), Ephemeral), &[(1, 0x04 | ACK, 40..=40)], COUNTLESS)),
        ("small DNS answers", &TARGETS[1..2], Workload { sender_count: 2, packets_per_second: 400_000, ..lookups }),
        ("GRE streams", one, create(GRE, no_ports, &[(1, 0, 564..=564)], 1)),
        ("GRE streams of full packets", one, create(GRE, no_ports, &[(1, 0, 1428..=1428)], 1)),
        ("streams of segments", one, create(TCP, (Ephemeral, Fixed(443)), &[(1, ACK, 40..=40)], 1)),
    ];
    let check_row = |(index, (name, targets, flood)): (usize, (&str, &[u32], Workload))| {
        let check_target = |(offset, &address_count)| {
            let flood = Workload { address_count, ..flood.clone() };
            list_misses(name, flood, &[METERS[(index + offset) % 3]], &EVENTS)
        };
        Vec::from_iter(targets.iter().enumerate().flat_map(check_target))
    };
    let misses: Vec<_> = rows.into_par_iter().enumerate().flat_map(check_row).collect();
    assert!(misses.is_empty(), "{}", misses.join("\n"));
}

/// Returns the exports for 30 senders that each have one stream to another of `address_count` addresses.
fn list_separate_streams(
    (protocol, packets): (u8, &'static [PacketKind]),
    address_count: u32,
    (sampling_interval, flush_millis): (u32, u32),
) -> Vec<(u32, FlowRecord)> {
    // The alert of a region needs about 125 samples a second.
    let packets_per_second = (200 * sampling_interval).max(200_000);
    let flood = create_workload(
        protocol,
        (Ephemeral, Fixed(7777)),
        packets,
        [30, 1, address_count, packets_per_second],
    );
    let flood = Workload { skew: 1.0, seconds: 10 * FIRST_INDEX..10 * EPOCH_COUNT, ..flood };
    Meter { sampling_interval, flush_millis, seed: 1 }.list_exports(&[flood])
}

const STREAMS: [(u8, &[PacketKind]); 6] = [
    (UDP, &[(1, 0, 540..=540)]),
    (UDP, &[(1, 0, 1428..=1428)]),
    (UDP, &[(1, 0, 60..=1200)]),
    (GRE, &[(1, 0, 540..=540)]),
    (GRE, &[(1, 0, 1428..=1428)]),
    (TCP, &[(1, ACK, 540..=540)]),
];

#[test]
fn streams_to_separate_addresses_get_an_alert() {
    let check_stream = |(index, stream): (usize, (u8, &'static [PacketKind]))| {
        for (offset, &address_count) in TARGETS[1..].iter().enumerate() {
            let meter = METERS[(index + offset) % 3];
            let exports = list_separate_streams(stream, address_count, meter);
            for (is_ipv6, event) in
                [false, true].into_iter().flat_map(|it| EVENTS.map(|event| (it, event)))
            {
                let rates = run_flood(&exports, is_ipv6, event).activity.flood_rates;
                assert_eq!(
                    rates.len(),
                    1,
                    "{stream:?} address_count={address_count} {meter:?} is_ipv6={is_ipv6} {event:?}"
                );
            }
        }
    };
    STREAMS.into_par_iter().enumerate().for_each(check_stream);
}

#[test]
#[should_panic(expected = "no vote")]
fn streams_to_separate_addresses_get_votes() {
    let exports = list_separate_streams(STREAMS[0], 256, METERS[0]);
    assert!(!list_sources(&run_flood(&exports, false, Event::None)).is_empty(), "no vote");
}

#[test]
#[should_panic(expected = "vote_count=0")]
fn small_dns_answers_to_a_region_get_votes() {
    let sizes = [2, COUNTLESS, TARGETS[2], 400_000];
    let flood = create_workload(UDP, (Fixed(53), Ephemeral), &[(1, 0, 100..=200)], sizes);
    assert_eq!(list_misses("small DNS answers", flood, &METERS[2..], &[Event::None]), [""; 0]);
}
