//! Changes of the allowlist and of the thresholds while a detector runs.

use std::ops::Range;

use sodalis_detect::MemberSettings;
use sodalis_flow::FlowRecord;
use sodalis_protocol::DetectionSettings;

use crate::traffic::*;

fn create_probes(source: &str, targets: Range<u8>) -> Vec<FlowRecord> {
    targets.map(|index| create_probe(parse_address(source), index)).collect()
}

fn create_allowlist_settings(entries: &[&str]) -> MemberSettings {
    let mut settings = create_settings();
    settings.detection.allowlist = entries.iter().map(|entry| parse_prefix(entry)).collect();
    settings
}

fn list_networks(member: &mut Member, records: Vec<FlowRecord>) -> Vec<String> {
    let votes = list_votes(&member.run_epoch(records).report);
    votes.into_iter().map(|prefix| prefix.to_network().to_string()).collect()
}

#[test]
fn earlier_records_of_an_allowlisted_host_add_to_no_vote() {
    let settings = create_allowlist_settings(&["45.1.1.200/32"]);
    let host = parse_address("45.1.1.200");
    let attempts = (0..20).map(|index| create_syn(host, get_used_address(host, 1, index), 22));
    let records = Vec::from_iter(attempts.chain(create_probes("45.1.1.200", 0..6)));
    for is_restarted in [false, true] {
        let mut member = Member::default();
        assert_eq!(list_networks(&mut member, records.clone()).len(), 3);
        if is_restarted {
            let window = member.detector.save_window();
            member = Member { epoch: member.epoch, ..Member::new(&Default::default(), &settings) };
            member.detector.restore_window(window).unwrap();
        } else {
            member.add_records(records.clone());
            member.prepare_close();
            member.detector.update_settings(&Default::default(), &settings);
        }
        let votes = list_networks(&mut member, create_probes("45.1.1.7", 9..10));
        assert!(votes.is_empty(), "is_restarted={is_restarted}: {votes:?}");
    }
}

#[test]
fn allowlist_removes_only_the_repeated_votes_of_its_hosts() {
    let consortium = DetectionSettings { vote_lifetime_seconds: 600, ..Default::default() };
    let mut member = Member::new(&consortium, &create_allowlist_settings(&["45.1.1.200/32"]));
    let sources = ["45.1.1.7", "45.2.1.7", "45.2.1.99", "45.3.1.7", "45.4.1.7", "2a01:1:2::3"];
    let records = sources.map(|source| create_probes(source, 0..5)).concat();
    member.run_epoch(records);
    member.add_records(create_probes("45.3.1.7", 0..5));
    let entries =
        ["45.1.1.200/32", "45.2.1.99/32", "45.3.1.7/32", "45.4.0.0/16", "2a01:1:2::3/128"];
    member.detector.update_settings(&consortium, &create_allowlist_settings(&entries));
    let expected =
        ["45.1.1.0/24", "45.2.1.0/24", "45.1.1.0/28", "45.2.1.0/28", "45.1.1.7/32", "45.2.1.7/32"];
    (0..3).for_each(|_| assert_eq!(list_networks(&mut member, Vec::new()), expected));
}

#[test]
fn raised_target_threshold_applies_to_earlier_scans() {
    let mut member = Member::default();
    assert_eq!(list_networks(&mut member, create_probes("45.1.1.7", 0..5)).len(), 3);
    let consortium = DetectionSettings { scan_min_destinations: 10, ..Default::default() };
    member.detector.update_settings(&consortium, &create_settings());
    assert!(list_networks(&mut member, create_probes("45.1.1.7", 0..1)).is_empty());
}
