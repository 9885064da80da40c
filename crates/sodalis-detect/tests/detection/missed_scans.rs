//! The missed scans that the README lists as known issues. Each test is expected to fail.

use std::net::IpAddr;

use rand::{Rng, SeedableRng};
use sodalis_flow::FlowRecord;

use crate::traffic::*;
use crate::used_space::{count_released_trials, create_login, create_scan, list_reported_epochs};

#[test]
#[should_panic(expected = "no epoch has three votes")]
fn scanner_that_visits_the_members_in_turn_is_released() {
    let source = parse_address("45.1.2.3");
    let mut members = [(); 3].map(|()| Member::default());
    let vote_counts = [0, 1, 2].map(|visited_index| {
        let reports = members.iter_mut().enumerate().map(|(member_index, member)| {
            let probe_count = if member_index == visited_index { 100 } else { 0 };
            member.run_epoch((0..probe_count).map(|index| create_probe(source, index))).report
        });
        reports.filter(|report| !list_sources(report).is_empty()).count()
    });
    assert!(!vote_counts.contains(&0));
    assert!(vote_counts.contains(&3), "no epoch has three votes");
}

#[test]
#[should_panic(expected = "no vote and no mark")]
fn scanner_on_every_address_of_eight_sources_is_listed_or_marked() {
    let (mut member, mut rng) = (Member::default(), SeededRng::seed_from_u64(1));
    let is_shown = (0..10).any(|_| {
        let probes = (0..2048_u16).map(|index| {
            let [high, low] = index.to_be_bytes();
            create_probe(IpAddr::from([45, 16, high, low]), rng.random())
        });
        let report = member.run_epoch(probes).report;
        list_sources(&report).len() == 8 || report.activity.is_incomplete
    });
    assert!(is_shown, "no vote and no mark");
}

#[test]
#[should_panic(expected = "trials are released")]
fn brute_force_is_released_from_24_samples() {
    let count = count_released_trials(20, 20, 24);
    assert!(count >= 192, "only {count} of 200 trials are released");
}

#[test]
#[should_panic(expected = "no vote")]
fn brute_force_with_one_unclosed_connection_to_each_server_is_listed() {
    let epochs = list_reported_epochs(80, |index| {
        let record = create_login(index, index, SYN | PSH | ACK, 20);
        vec![FlowRecord { duration_millis: Some(1000), ..record }]
    });
    assert!(!epochs.is_empty(), "no vote");
}

#[test]
#[should_panic(expected = "no vote from the fourth pass on")]
fn scan_of_used_space_is_listed_in_each_of_its_passes() {
    let epochs = list_reported_epochs(6, |_| create_scan(0..100, 23));
    assert_eq!(epochs[..3], [0, 1, 2]);
    assert_eq!(epochs.len(), 6, "no vote from the fourth pass on");
}
