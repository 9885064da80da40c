//! Attackers that an earlier packet, a spread target or a missing prefix vote must not exempt.

use sodalis_flow::FlowRecord;
use sodalis_protocol::DetectionSettings;
use sodalis_sketch::Vector;

use crate::flood_traffic::*;
use crate::traffic::*;

#[test]
fn vote_for_a_host_has_votes_for_its_prefixes_without_baselines() {
    let consortium = DetectionSettings { flood_baseline_seconds: 0, ..Default::default() };
    let mut member = Member::new(&consortium, &create_settings());
    let flood = create_senders(Vector::Syn, 46, 1, 1_000_000)[0];
    // The neighbour's earlier packet lowers the mean rate of the /24 below that of the host.
    let [neighbour, host] =
        [("45.0.0.200", 1), ("45.0.0.1", 20)].map(|(source, count)| FlowRecord {
            packets: Some(count),
            sampling_interval: std::num::NonZeroU32::new(100),
            ..create_syn(parse_address(source), flood.dst_addr, 443)
        });
    member.run_epoch([flood, neighbour]);
    (0..3).for_each(|_| _ = member.run_epoch([flood]));
    let report = member.run_epoch([flood, host]).report;
    assert_eq!(list_hosts(&report).len(), 2);
    assert_eq!(list_sources(&report), ["45.0.0.0/24", "46.0.0.0/24"]);
}

#[test]
fn reflectors_that_are_dropped_at_the_row_limit_mark_the_report() {
    let mut member = Member::with_memory_limit(4);
    run_idle_epochs(&mut member, 4);
    let reflector = create_senders(Vector::Dns, 45, 1, 100)[0];
    let sources =
        (0..50_000).map(|index| std::net::Ipv4Addr::from_bits((64 << 24) + (index << 10)));
    let report =
        run_records(&mut member, sources.map(|it| FlowRecord { src_addr: it.into(), ..reflector }));
    assert!(report.activity.is_incomplete);
}
