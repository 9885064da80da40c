//! Any large excess is a flood, and its vector decides whether its sources are blocked or rate-limited.

use sodalis_flow::protocol::ICMP;
use sodalis_flow::{FlowRecord, OmittedRecords};
use sodalis_sketch::{Level, Report, Vector};

use crate::flood_traffic::*;
use crate::traffic::*;

fn list_host_vectors(report: &Report) -> Vec<Vector> {
    let votes = report.get_votes(Level::V4Slash32);
    votes.flat_map(|vote| vote.attributes.get_vectors().iter_flags()).collect()
}

/// Returns an epoch of 100 senders of 1,000 packets a second, each of `packet_bytes` from `source_port`.
fn create_answers(source_port: u16, packet_bytes: u64) -> Vec<FlowRecord> {
    let senders = create_senders(Vector::Udp, 45, 100, 1000).into_iter();
    let ports = (source_port, 31_000);
    senders.map(|it| create_udp(it.src_addr, it.dst_addr, ports, 10, packet_bytes)).collect()
}

#[test]
fn many_senders_with_one_source_port_are_reflectors_at_any_packet_length() {
    let ports = [
        (123, Vector::Ntp),
        (161, Vector::Snmp),
        (47_808, Vector::UdpReflection),
        (55_555, Vector::UdpReflection),
    ];
    for (port, vector) in ports {
        for packet_bytes in [60, 180, 1400] {
            let report = run_records(&mut create_idle_member(), create_answers(port, packet_bytes));
            assert_eq!(list_host_vectors(&report), [vector; 100], "{port} {packet_bytes}");
            assert_eq!(report.activity.reflection_ports, [port]);
        }
    }
}

#[test]
fn icmp_replies_are_reflected_and_other_protocols_are_direct() {
    let kinds = [
        (ICMP, 0, Vector::IcmpReply),
        (ICMP, 3, Vector::IcmpReply),
        (ICMP, 8, Vector::Icmp),
        (99, 0, Vector::OtherProtocol),
    ];
    for (protocol, icmp_type, vector) in kinds {
        let (protocol, icmp_type) = (Some(protocol), Some(icmp_type));
        let records =
            create_answers(0, 90).into_iter().map(|it| FlowRecord { protocol, icmp_type, ..it });
        assert_eq!(
            list_host_vectors(&run_records(&mut create_idle_member(), records)),
            [vector; 100]
        );
    }
}

#[test]
fn large_packets_are_a_flood_below_the_packet_threshold() {
    for (packet_bytes, expected_count) in [(250, 0), (1500, 15)] {
        let records = create_answers(123, packet_bytes).into_iter().take(15);
        assert_eq!(
            list_hosts(&run_records(&mut create_idle_member(), records)).len(),
            expected_count
        );
    }
}

#[test]
fn outbound_requests_excuse_answers_and_outbound_errors_do_not() {
    let answers = create_answers(123, 76);
    for (protocol, expected_count) in [(17, 0), (ICMP, 100)] {
        let mut omitted = OmittedRecords::default();
        omitted.outbound_records.extend(answers.iter().map(|answer| FlowRecord {
            protocol: Some(protocol),
            icmp_type: Some(3),
            ..create_udp(answer.dst_addr, answer.src_addr, (31_000, 123), 10, 76)
        }));
        let mut member = create_idle_member();
        member.counter.add_selected_records(&answers, &omitted);
        assert_eq!(list_hosts(&run_records(&mut member, [])).len(), expected_count);
    }
}
