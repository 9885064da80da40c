use std::iter::repeat_n;

use sodalis_detect::Warning;
use sodalis_flow::FlowRecord;
use sodalis_flow::protocol::{ICMP, ICMPV6};
use sodalis_protocol::{DetectionSettings, Epoch};
use sodalis_sketch::Service;

use crate::traffic::*;

const RST: u8 = 0x04;

fn create_probes(source: &str, count: usize) -> Vec<FlowRecord> {
    vec![create_probe(parse_address(source), 1); count]
}

fn is_reported(record: FlowRecord) -> bool {
    !list_votes(&Member::create_plain().run_epoch(repeat_n(record, 5)).report).is_empty()
}

#[test]
fn report_needs_five_probes_in_the_window_and_one_in_the_epoch() {
    let mut member = Member::create_plain();
    let mut count_sources = |probe_count| {
        list_sources(&member.run_epoch(create_probes("45.1.2.3", probe_count)).report).len()
    };
    assert_eq!([4, 1, 0, 1].map(&mut count_sources), [0, 1, 0, 1]);
    assert_eq!(member.detector.count_window_probes(parse_address("45.1.2.3")), 6);
}

#[test]
fn window_spans_sixty_epochs_even_if_they_are_skipped() {
    for (skipped_epoch_count, expected_count) in [(58, 1), (59, 0)] {
        let mut member = Member::create_plain();
        member.run_epoch(create_probes("45.1.2.3", 4));
        member.epoch = member.epoch + skipped_epoch_count;
        let report = member.run_epoch(create_probes("45.1.2.3", 1)).report;
        assert_eq!(list_sources(&report).len(), expected_count);
    }
}

#[test]
fn earlier_epoch_number_discards_the_window() {
    let mut member = Member::create_plain();
    member.run_epoch(create_probes("45.1.2.3", 4));
    member.epoch = Epoch(member.epoch.0 - 10);
    assert!(list_sources(&member.run_epoch(create_probes("45.1.2.3", 1)).report).is_empty());
}

#[test]
fn backscatter_is_not_a_probe() {
    let source = parse_address("45.1.2.3");
    let syn = create_probe(source, 1);
    let create_tcp = |flags, ports: (u16, u16)| FlowRecord {
        tcp_flags: flags,
        src_port: Some(ports.0),
        dst_port: Some(ports.1),
        ..syn
    };
    let create_icmp = |base: FlowRecord, protocol, icmp_type: u16| FlowRecord {
        protocol: Some(protocol),
        src_port: Some(0),
        dst_port: Some(icmp_type << 8),
        ..base
    };
    let create_udp = |ports| create_udp(source, syn.dst_addr, ports, 1, 80);
    let ipv6 = create_probe(parse_address("2a01:1:2::3"), 1);
    let probes = [
        create_tcp(Some(SYN | 0xc0), (80, 23)),
        create_tcp(Some(SYN | RST), (40_000, 23)),
        create_tcp(None, (40_000, 23)),
        create_tcp(Some(0), (40_000, 23)),
        create_udp((40_000, 53)),
        create_udp((5060, 5060)),
        create_icmp(syn, ICMP, 8),
        create_icmp(ipv6, ICMPV6, 128),
    ];
    let others = [
        create_tcp(Some(SYN | ACK), (40_000, 23)),
        create_tcp(Some(RST), (40_000, 23)),
        create_tcp(None, (443, 40_000)),
        create_tcp(None, (8080, 2000)),
        create_tcp(None, (25_565, 40_000)),
        create_udp((53, 40_000)),
        create_udp((11_211, 40_000)),
        create_udp((0, 0)),
        create_icmp(syn, ICMP, 0),
        create_icmp(syn, ICMP, 3),
        create_icmp(ipv6, ICMPV6, 129),
        create_syn(source, get_used_address(source, 1, 1), 23),
    ];
    probes.into_iter().for_each(|record| assert!(is_reported(record), "{record:?}"));
    others.into_iter().for_each(|record| assert!(!is_reported(record), "{record:?}"));
}

#[test]
fn reserved_sources_are_never_reported() {
    let sources = "0.1.1.1 10.1.1.1 100.64.0.1 127.0.0.1 169.254.1.1 172.31.255.255 192.0.2.1 \
                   192.168.1.1 198.19.0.1 198.51.100.1 203.0.113.7 224.0.0.1 255.255.255.255 \
                   ::1 2001:db8::1 2002::1 3fff::1 fc00::1 fe80::1 ff02::1";
    for source in sources.split_whitespace() {
        assert!(!is_reported(create_probe(parse_address(source), 1)), "{source}");
    }
    for source in ["1.0.0.0", "172.32.0.0", "223.255.255.255", "2001:200::1"] {
        assert!(is_reported(create_probe(parse_address(source), 1)), "{source}");
    }
}

#[test]
fn allowlisted_sources_are_never_reported() {
    let consortium = DetectionSettings {
        allowlist: vec![parse_prefix("45.1.0.0/16")],
        ..DetectionSettings::create_plain()
    };
    let mut settings = create_settings();
    settings.detection.allowlist = vec![parse_prefix("2a01:1:2::3/128")];
    let sources = ["45.1.2.3", "45.2.2.3", "45.3.2.3", "2a01:1:2::3"];
    let probes = sources.map(|source| create_probes(source, 5)).concat();
    let mut member = Member::new(&consortium, &settings);
    let report = member.run_epoch(probes.clone()).report;
    assert_eq!(list_sources(&report), ["45.2.2.0/24", "45.3.2.0/24"]);

    settings.detection.allowlist.push(parse_prefix("45.2.2.3/32"));
    member.detector.update_settings(&consortium, &settings);
    assert_eq!(list_sources(&member.run_epoch(probes).report), ["45.3.2.0/24"]);
}

#[test]
fn evidence_and_activity_describe_the_reported_scanner() {
    let scanner = parse_address("45.1.2.3");
    let mut records: Vec<_> = (0..6).map(|index| create_probe(scanner, index)).collect();
    records.push(create_syn(scanner, get_unused_address(scanner, 0), 22));
    records.push(create_syn(parse_address("46.1.2.3"), get_unused_address(scanner, 9), 445));
    let output = Member::create_plain().run_epoch(records);

    let [source] = &output.evidence.sources[..] else { panic!("expected one source") };
    assert_eq!(source.services, [Service::Ssh, Service::Telnet].into_iter().collect());
    let counts =
        [source.count, source.estimated_packets, source.destination_count, source.port_count];
    assert_eq!(counts, [7, 7000, 6, 2]);
    let activity = output.report.activity;
    let ports: Vec<_> = activity.probed_ports.iter().map(|(port, _)| port.to_string()).collect();
    assert_eq!(ports, ["tcp/22", "tcp/23"]);
    assert_eq!(activity.probed_address_count, 6);
}

#[test]
fn outbound_traffic_from_unused_space_gives_a_warning() {
    let source = parse_address("198.18.128.9");
    let outbound = create_syn(source, parse_address("45.1.2.3"), 443);
    let spoofed = create_syn(source, parse_address("198.18.1.1"), 443);
    let mut member = Member::create_plain();
    let expected = Warning::UnusedSpaceOriginatesTraffic { record_count: 2, source };
    assert!(member.run_epoch([outbound, outbound, spoofed]).evidence.warnings == [expected]);
    assert!(member.run_epoch([]).evidence.warnings.is_empty());
}
