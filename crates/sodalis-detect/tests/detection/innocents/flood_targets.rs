//! Senders to other addresses than a flood's target, and to destinations with an override.

use std::net::IpAddr;

use sodalis_detect::DestinationOverride;
use sodalis_flow::FlowRecord;
use sodalis_protocol::DetectionSettings;
use sodalis_sketch::{Level, Vector};

use crate::flood_traffic::*;
use crate::traffic::*;

fn redirect_records(records: Vec<FlowRecord>, address: &str) -> Vec<FlowRecord> {
    let dst_addr = parse_address(address);
    records.into_iter().map(|record| FlowRecord { dst_addr, ..record }).collect()
}

#[test]
fn long_flood_lists_no_sender_to_a_neighbour() {
    for (flood_rate, epoch_count) in [(1500, 60), (1500, 400), (4000, 400)] {
        let (mut member, flood) =
            (create_idle_member(), create_senders(Vector::Dns, 45, 100, flood_rate));
        (0..epoch_count).for_each(|_| _ = run_records(&mut member, flood.clone()));
        let neighbours = redirect_records(create_senders(Vector::Dns, 46, 10, 200), "198.18.1.60");
        for _ in 0..WINDOW_EPOCHS {
            let hosts = list_hosts(&run_records(&mut member, [&flood[..], &neighbours].concat()));
            let context = format!("flood_rate={flood_rate} epoch_count={epoch_count}");
            assert!(hosts.iter().all(|host| host.starts_with("45.")), "{context}");
            assert_eq!(hosts.len(), 100, "{context}");
        }
    }
}

#[test]
fn ipv6_flood_lists_no_sender_to_any_neighbour() {
    let create_answers = |network: u16, index: u16, destination: [u16; 2], rate| {
        let source = IpAddr::from([network, index, 0, 0, 0, 0, 0, 1]);
        let destination = [0x2001, 0xdb8, 0x101, destination[0], 0, 0, 0, destination[1]].into();
        create_traffic(Vector::Dns, source, destination, rate)
    };
    let flood = (0..100).map(|index| create_answers(0x2a03, index, [0, 0x10], 5000));
    let neighbours = (0..512).map(|index| create_answers(0x2600, index, [1, index], 200));
    let mut member = create_idle_member();
    let report = run_records(&mut member, flood.chain(neighbours.step_by(17)));
    assert_eq!(report.count_votes(Level::V6Slash64), 100);
}

#[test]
fn override_is_not_bypassed_by_the_carpet_rule() {
    let count_listed_hosts = |rate, address_count: u8| {
        let mut settings = create_settings();
        settings.detection.overrides.push(DestinationOverride {
            prefix: parse_prefix("198.18.4.0/22"),
            flood_min_packets_per_second: 2_000_000,
        });
        let mut member = Member::new(&DetectionSettings::default(), &settings);
        run_idle_epochs(&mut member, 4);
        let senders = create_senders(Vector::Dns, 45, 200, rate).into_iter().zip(0..);
        let report = run_records(
            &mut member,
            senders.map(|(record, index): (_, u8)| {
                let offset = index % address_count;
                FlowRecord { dst_addr: [198, 18, 4 + offset % 4, offset].into(), ..record }
            }),
        );
        let count = list_hosts(&report).len();
        assert_eq!(report.activity.flood_rates.is_empty(), count == 0);
        count
    };
    assert_eq!([1, 100].map(|address_count| count_listed_hosts(1500, address_count)), [0, 0]);
    assert_eq!([1, 100].map(|address_count| count_listed_hosts(20_000, address_count)), [200, 200]);
}

#[test]
fn answers_to_a_monitor_join_no_reflection_of_another_vector() {
    let victim = parse_address("198.18.1.1");
    let create_answers = |port, packet_bytes, packets| {
        let create_record = |index| {
            create_udp([46, index, 0, 7].into(), victim, (port, 40_000), packets, packet_bytes)
        };
        Vec::from_iter((0..30).map(create_record))
    };
    // Small NTP answers, large SNMP answers and large CLDAP answers, each as a part of a flood and as a whole one.
    for (port, packet_bytes, is_amplifier) in
        [(123, 76, false), (161, 900, false), (389, 900, true)]
    {
        for (packets, is_listed) in [(2, is_amplifier), (20, true)] {
            let flood = create_senders(Vector::Dns, 45, 10, 30_000);
            let records = [flood, create_answers(port, packet_bytes, packets)].concat();
            let host_count = list_hosts(&run_records(&mut create_idle_member(), records)).len();
            assert_eq!(
                host_count,
                10 + 30 * usize::from(is_listed),
                "port={port} packets={packets}"
            );
        }
    }
}

#[test]
fn resets_join_a_reflection_of_syn_acks() {
    let resets = create_senders(Vector::SynAck, 46, 30, 200).into_iter();
    let resets = resets.map(|it| FlowRecord { tcp_flags: Some(ACK | 0x04), ..it });
    let records = resets.chain(create_senders(Vector::SynAck, 45, 10, 30_000));
    assert_eq!(list_hosts(&run_records(&mut create_idle_member(), records)).len(), 40);
}
