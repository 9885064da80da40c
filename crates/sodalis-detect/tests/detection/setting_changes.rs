//! Around a version that changes one detection setting, each epoch has the votes of a member that
//! always had that epoch's settings, or else a window gap.

use std::collections::BTreeSet;
use std::net::IpAddr;

use rayon::prelude::*;
use sodalis_flow::FlowRecord;
use sodalis_protocol::testing::TestConsortium;
use sodalis_protocol::{Consortium, DetectionSettings};
use sodalis_sketch::Vector;

use crate::flood_traffic::{create_traffic, list_hosts, run_records};
use crate::traffic::*;

/// The index of the version's first epoch. The warm-up and the first window have ended before it.
const CHANGE_INDEX: u64 = 40;
const EPOCH_COUNT: u64 = CHANGE_INDEX + 16;

/// Returns the settings before the change, and other values for each. A new setting must be added here.
fn create_settings_to_compare() -> (DetectionSettings, [DetectionSettings; 2]) {
    let base = DetectionSettings {
        scan_window_seconds: 60,
        allowlist: vec![parse_prefix("45.1.20.0/24")],
        ..DetectionSettings::default()
    };
    let lower = DetectionSettings {
        scan_min_service_addresses: 3,
        scan_window_seconds: 20,
        scan_min_probes: 2,
        flood_min_packets_per_second: 10_000,
        flood_min_sampled_packets: 2,
        scan_min_destinations: 1,
        scan_used_space: false,
        slow_scan_window_seconds: 0,
        flood_baseline_seconds: 0,
        flood_noise_packets_per_second: 0,
        flood_min_source_packets_per_second: 0,
        flood_window_seconds: 0,
        flood_min_bits_per_second: 4_000_000,
        vote_lifetime_seconds: 0,
        vote_repeat_percent: 25,
        allowlist: Vec::new(),
    };
    let higher = DetectionSettings {
        scan_min_service_addresses: 0,
        scan_window_seconds: 120,
        scan_min_probes: 30,
        flood_min_packets_per_second: 400_000,
        flood_min_sampled_packets: 100,
        scan_min_destinations: 30,
        scan_used_space: false,
        slow_scan_window_seconds: 80,
        flood_baseline_seconds: 3600,
        flood_noise_packets_per_second: 40_000,
        flood_min_source_packets_per_second: 5_000,
        flood_window_seconds: 120,
        flood_min_bits_per_second: 0,
        vote_lifetime_seconds: 60,
        vote_repeat_percent: 50,
        allowlist: vec![parse_prefix("45.0.0.0/15"), parse_prefix("46.1.0.0/16")],
    };
    (base, [lower, higher])
}

/// Returns scanners, ordinary senders and floods on both sides of each threshold.
fn create_records(index: u64) -> Vec<FlowRecord> {
    let mut records = Vec::new();
    for count in [1_u8, 2, 3, 20] {
        let get_target = |probe: u8| (index as u8).wrapping_mul(count).wrapping_add(probe);
        for probe in 0..count {
            let mut add_probe =
                |source: [u8; 4], target| records.push(create_probe(source.into(), target));
            add_probe([45, 1, count, 7], get_target(probe));
            add_probe([45, 2, count, 7], 1);
            // Each of these is active in one epoch.
            add_probe([47, index as u8, count, 7], probe);
            if index.is_multiple_of(2) {
                add_probe([45, 3, count, 7], get_target(probe));
            }
        }
    }
    // Only the slow rule votes for these in a later epoch.
    for source in (0..16).map(|network| IpAddr::from([51, index as u8, 16 * network, 7])) {
        records.extend((0..5).map(|target| create_probe(source, target)));
    }
    let scanner = IpAddr::from([45, 4, 0, 7]);
    let targets = (0..40).map(|host| get_used_address(scanner, 60 + index as u8, host));
    records.extend(targets.map(|target| create_syn(scanner, target, 23)));

    let mut add_senders = |vector, network: [u8; 2], destination: u8, rates: &[u64]| {
        for (sender, &rate) in rates.iter().enumerate() {
            let source = [network[0], network[1], 16 * sender as u8, 7].into();
            let record = create_traffic(vector, source, [198, 18, destination, 1].into(), rate);
            records.push(record);
        }
    };
    for (destination, rate) in [(1, 1_000), (2, 4_000), (3, 20_000), (4, 100_000)] {
        add_senders(Vector::Gre, [12, destination], destination, &[rate; 4]);
        add_senders(Vector::Dns, [13, destination], 10 + destination, &[rate.min(1_000); 2]);
    }
    // Floods start in each of the epochs around the change, and last three.
    for (offset, start_index) in (CHANGE_INDEX - 2..CHANGE_INDEX + 2).enumerate() {
        if !(start_index..start_index + 3).contains(&index) {
            continue;
        }
        for (rate_index, rate) in
            [30_000, 70_000, 85_000, 95_000, 105_000, 200_000].into_iter().enumerate()
        {
            let id = (6 * offset + rate_index) as u8;
            add_senders(Vector::Syn, [46, id], 20 + id, &[rate, 2_000, 500]);
        }
        add_senders(Vector::Gre, [48, offset as u8], 1 + offset as u8, &[200_000; 6]);
        add_senders(Vector::Dns, [50, offset as u8], 50 + offset as u8, &[2_000]);
    }
    // An unsampled sender, below `flood_min_source_packets_per_second`.
    let light = create_syn([49, 0, 0, 7].into(), [198, 18, 31, 1].into(), 443);
    records.push(FlowRecord { packets: Some(500), sampling_interval: 1.try_into().ok(), ..light });
    records
}

/// Returns the hosts that a member reports in each epoch.
fn run_member(before: &DetectionSettings, after: &DetectionSettings) -> Vec<BTreeSet<String>> {
    let mut member = Member::new(before, &create_settings());
    let run_epoch = |index| {
        if index == CHANGE_INDEX {
            member.detector.update_settings(after, &create_settings());
        }
        list_hosts(&run_records(&mut member, create_records(index))).into_iter().collect()
    };
    (0..EPOCH_COUNT).map(run_epoch).collect()
}

fn create_history(before: &DetectionSettings, after: &DetectionSettings) -> Consortium {
    let first = TestConsortium::with_changes(5, |it| it.detection = before.clone()).consortium;
    let mut second =
        first.get_latest().create_successor(TestConsortium::FIRST_EPOCH + CHANGE_INDEX);
    second.detection = after.clone();
    first.create_extension(&[TestConsortium::sign_configuration(second)]).unwrap()
}

/// Returns whether the traffic tells the two settings apart, and the epochs that are wrong.
fn check_change(before: &DetectionSettings, after: &DetectionSettings) -> (bool, Vec<String>) {
    let [old, new, changed] =
        [(before, before), (after, after), (before, after)].map(|(from, to)| run_member(from, to));
    let history = create_history(before, after);
    let errors = (CHANGE_INDEX - 1..EPOCH_COUNT).filter_map(|index| {
        let (offset, index) = (index, index as usize);
        let is_marked = history.has_rule_gap(TestConsortium::FIRST_EPOCH + offset);
        let expected = if offset < CHANGE_INDEX { &old[index] } else { &new[index] };
        let missing = Vec::from_iter(expected.difference(&changed[index]).filter(|_| !is_marked));
        let added = Vec::from_iter(changed[index].difference(expected));
        let is_wrong = !missing.is_empty() || !added.is_empty();
        is_wrong.then(|| format!("index {index}: missing {missing:?}, added {added:?}"))
    });
    (old[CHANGE_INDEX as usize] != new[CHANGE_INDEX as usize], errors.collect())
}

#[test]
fn each_changed_detection_setting_gives_exact_or_marked_votes() {
    let (base, alternatives) = create_settings_to_compare();
    let check_setting = |key: &String| {
        // With a lifetime, the votes of the old rules are repeated in the version's first epochs.
        let vote_lifetime_seconds = if key.starts_with("vote_") { 20 } else { 0 };
        // So are they with a flood window.
        let flood_window_seconds =
            if key.starts_with("flood_") && key != "flood_window_seconds" { 10 } else { 60 };
        let base =
            DetectionSettings { vote_lifetime_seconds, flood_window_seconds, ..base.clone() };
        let base_table = toml::Table::try_from(&base).unwrap();
        let (mut is_covered, mut errors) = (false, Vec::new());
        for alternative in &alternatives {
            let mut table = base_table.clone();
            table[key] = toml::Table::try_from(alternative).unwrap()[key].clone();
            let value = table[key].clone();
            let other: DetectionSettings = table.try_into().unwrap();
            for (direction, before, after) in [("to", &base, &other), ("from", &other, &base)] {
                let (has_effect, wrong_epochs) = check_change(before, after);
                is_covered |= has_effect;
                errors.extend(
                    wrong_epochs.iter().map(|it| format!("{key} {direction} {value}: {it}")),
                );
            }
        }
        errors.extend((!is_covered).then(|| format!("{key} changes no vote of this traffic")));
        errors
    };
    let errors: Vec<_> = Vec::from_iter(toml::Table::try_from(&base).unwrap().keys())
        .into_par_iter()
        .flat_map(check_setting)
        .collect();
    assert!(errors.is_empty(), "{}", errors.join("\n"));
}
