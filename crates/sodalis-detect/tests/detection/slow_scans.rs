//! The rule of `slow_scan_window_seconds`.

use std::collections::{BTreeMap, BTreeSet};
use std::net::IpAddr;

use rand::{Rng, SeedableRng};
use sodalis_detect::{EpochReport, SavedWindow};
use sodalis_flow::FlowRecord;
use sodalis_protocol::config::LayoutKey;
use sodalis_protocol::{DetectionSettings, Epoch};
use sodalis_sketch::{Kind, Level, Prefix, Role, Service};

use crate::slow_scan_model::{Sender, list_released_senders};
use crate::traffic::*;
use crate::window_changes::copy_by_encoding;

const WINDOW_EPOCHS: u64 = 60;

/// The scan window of one epoch leaves every host of these tests to the slow rule.
fn create_slow_settings() -> DetectionSettings {
    DetectionSettings {
        scan_window_seconds: EPOCH_SECONDS,
        slow_scan_window_seconds: WINDOW_EPOCHS as u32 * EPOCH_SECONDS,
        ..DetectionSettings::default()
    }
}

fn create_member() -> Member {
    Member::new(&create_slow_settings(), &create_settings())
}

fn create_unsampled_syn(source: IpAddr, index: u8, port: u16) -> FlowRecord {
    let record = create_syn(source, get_unused_address(source, index), port);
    FlowRecord { sampling_interval: None, ..record }
}

fn list_slow_hosts(EpochReport { report, .. }: &EpochReport) -> Vec<String> {
    let list_level = |level| {
        let votes = report.get_votes(level);
        let votes = votes.filter(|it| it.attributes.get_roles().contains_flag(Role::SlowScanner));
        votes.map(move |vote| Prefix { level, index: vote.index }.to_network().addr().to_string())
    };
    [Level::V4Slash32, Level::V6Slash64].into_iter().flat_map(list_level).collect()
}

/// Returns one probe of a new address from each of `count` scanners.
fn create_probes(count: u32, epoch_index: u64) -> impl Iterator<Item = FlowRecord> {
    let sources = (0..count).map(|index| [45, (index >> 8) as u8, index as u8, 1].into());
    sources.map(move |source| create_probe(source, epoch_index as u8))
}

/// Returns the epochs of each scanner's votes in the second and third window.
fn list_turns(member: &mut Member, scanner_count: u32) -> BTreeMap<String, Vec<Epoch>> {
    let mut turns = BTreeMap::<_, Vec<_>>::new();
    for index in 0..3 * WINDOW_EPOCHS {
        let count = if index % 10 == 0 { scanner_count } else { 0 };
        let hosts = list_slow_hosts(&member.run_epoch(create_probes(count, index)));
        for host in hosts.into_iter().filter(|_| index >= WINDOW_EPOCHS) {
            turns.entry(host).or_default().push(member.epoch);
        }
    }
    turns
}

/// Returns a member whose last closed epoch precedes a turn of `source`.
fn create_member_before_turn(source: IpAddr) -> Member {
    let (mut scout, mut member) = (create_member(), create_member());
    let has_vote = |&index: &u8| {
        let records = [create_probe(source, index)];
        !list_slow_hosts(&scout.run_epoch(records)).is_empty()
    };
    (0..=u8::MAX).find(has_vote).unwrap();
    member.epoch = scout.epoch + (WINDOW_EPOCHS - 1);
    member
}

/// Sends one of `records` every `interval` epochs from a turn of their source on. Returns whether it gets a
/// vote at the next turn.
fn is_voted(records: &[FlowRecord], interval: usize) -> bool {
    let mut member = create_member_before_turn(records[0].src_addr);
    for index in 0..WINDOW_EPOCHS as usize {
        let record = records.get(index / interval).filter(|_| index % interval == 0);
        assert_eq!(list_votes(&member.run_epoch(record.copied()).report), BTreeSet::new());
    }
    !list_slow_hosts(&member.run_epoch([])).is_empty()
}

#[test]
fn each_scanner_gets_one_vote_in_each_window_and_the_turns_are_even() {
    let turns = list_turns(&mut create_member(), 4000);
    let mut counts = BTreeMap::<u64, u32>::new();
    for epochs in turns.values() {
        assert_eq!(epochs[..], [epochs[0], epochs[0] + WINDOW_EPOCHS]);
        *counts.entry(epochs[0].0 % WINDOW_EPOCHS).or_default() += 1;
    }
    assert_eq!((turns.len(), counts.len() as u64), (4000, WINDOW_EPOCHS));
    assert!(counts.values().all(|count| (40..100).contains(count)), "{counts:?}");
}

#[test]
fn turns_depend_only_on_the_layout_key() {
    let list_phases = |(key, seed)| {
        let mut member = create_member();
        member.set_noise_seed(seed);
        member.epoch = member.epoch + 7 * seed;
        member.detector.set_layout_key(&LayoutKey([key; 32]));
        let turns = list_turns(&mut member, 20);
        Vec::from_iter(turns.values().map(|epochs| epochs[0].0 % WINDOW_EPOCHS))
    };
    let [first, second, other_key] = [(1, 1), (1, 2), (2, 1)].map(list_phases);
    assert_eq!(first, second);
    assert_ne!(first, other_key);
    // Members with different releases must agree on these.
    assert_eq!(first[..4], [7, 19, 11, 39]);
}

#[test]
fn rule_is_off_by_default() {
    let settings = DetectionSettings { scan_window_seconds: EPOCH_SECONDS, ..Default::default() };
    assert_eq!(list_turns(&mut Member::new(&settings, &create_settings()), 20), BTreeMap::new());
}

#[test]
fn vote_names_every_prefix_of_the_host_and_is_not_repeated() {
    for source in ["45.1.2.3", "2a01:1:2:3::"].map(parse_address) {
        let mut member = create_member_before_turn(source);
        let settings = DetectionSettings { vote_lifetime_seconds: 60, ..create_slow_settings() };
        member.detector.update_settings(&settings, &create_settings());
        for index in 0..WINDOW_EPOCHS as u8 {
            // These are the first and the last epoch of the window, and one between them.
            member.run_epoch([0, 30, 59].contains(&index).then(|| create_probe(source, index)));
        }
        member.prepare_close();
        let EpochReport { report, evidence, .. } = member.run_epoch([]);
        assert_eq!(list_votes(&report), BTreeSet::from_iter(Prefix::list_containing(source)));
        let [evidence] = &evidence.sources[..] else { panic!("expected one source") };
        assert_eq!((evidence.kind, evidence.count), (Kind::SlowScan, 3));
        assert_eq!(evidence.services, [Service::Telnet].into_iter().collect());
        for _ in 0..WINDOW_EPOCHS {
            assert_eq!(list_votes(&member.run_epoch([]).report), BTreeSet::new());
        }
    }
}

#[test]
fn thresholds_depend_on_what_a_client_would_send() {
    let source = parse_address("45.1.2.3");
    let single = |port| create_unsampled_syn(source, 0, port);
    for (name, record, min_count) in [
        ("Telnet", single(23), 3),
        ("HTTPS", single(443), 4),
        ("sampled HTTPS", create_syn(source, source, 443), 5),
        ("retransmitted Telnet", FlowRecord { packets: Some(3), ..single(23) }, 5),
        ("DNS", FlowRecord { protocol: Some(17), tcp_flags: None, ..single(53) }, 5),
    ] {
        let create_record =
            |index| FlowRecord { dst_addr: get_unused_address(source, index), ..record };
        let records = Vec::from_iter((0..min_count).map(create_record));
        assert!(is_voted(&records, 10) && !is_voted(&records[1..], 10), "{name}");
    }
}

#[test]
fn client_that_retries_dead_addresses_gets_no_vote() {
    let source = parse_address("45.1.2.3");
    for (address_count, port) in
        [1, 2, 3, 4, 5, 8, 16, 19].into_iter().zip([22, 443].into_iter().cycle())
    {
        let create_record = |index: u8| create_unsampled_syn(source, index % address_count, port);
        assert!(
            !is_voted(&Vec::from_iter((0..60).map(create_record)), 1),
            "{address_count} addresses"
        );
    }
    // A scanner's random targets can coincide once.
    let indices = [1, 2, 3, 1, 4, 5, 6];
    assert!(is_voted(&indices.map(|index| create_unsampled_syn(source, index, 443)), 8));
}

/// Returns a probe of an unknown UDP port.
fn create_datagram(source: IpAddr, index: u8, source_port: u16) -> FlowRecord {
    create_udp(source, get_unused_address(source, index), (source_port, 27_016), 1, 80)
}

#[test]
fn udp_client_whose_retries_use_another_range_of_source_ports_gets_no_vote() {
    let source = parse_address("45.1.2.3");
    for source_ports in [[32_760, 32_770], [65_530, 1030]] {
        let list_round = |port| (0..6).map(move |index| create_datagram(source, index, port));
        let records = Vec::from_iter(source_ports.into_iter().flat_map(list_round));
        assert!(!is_voted(&records, 4), "source_ports={source_ports:?}");
        assert_eq!(is_voted(&records[..6], 4), source_ports[0] >= 32_768);
    }
}

#[test]
fn source_ports_of_a_udp_scanner_do_not_change_its_attributes() {
    let source = parse_address("45.1.2.3");
    let [fixed, random] = [[40_000, 40_000], [40_000, 20_000]].map(|source_ports| {
        let mut member = create_member_before_turn(source);
        for index in 0..WINDOW_EPOCHS as u8 {
            let record = create_datagram(source, index, source_ports[usize::from(index % 2)]);
            member.run_epoch((index < 16).then_some(record));
        }
        let EpochReport { report, evidence, .. } = member.run_epoch([]);
        let attributes = report.get_votes(Level::V4Slash24).map(|vote| vote.attributes.to_bits());
        (evidence.sources[0].port_count, Vec::from_iter(attributes))
    });
    assert_eq!((fixed.0, &fixed), (1, &random));
}

#[test]
fn host_that_joins_the_allowlist_before_its_turn_gets_no_vote() {
    let (mut member, mut settings) = (create_member(), create_settings());
    (0..2 * WINDOW_EPOCHS).for_each(|index| _ = member.run_epoch(create_probes(2, index)));
    settings.detection.allowlist.push(parse_prefix("45.0.0.1/32"));
    member.detector.update_settings(&create_slow_settings(), &settings);
    let hosts = (0..WINDOW_EPOCHS).flat_map(|_| list_slow_hosts(&member.run_epoch([])));
    assert_eq!(Vec::from_iter(hosts), ["45.0.1.1"]);
}

#[test]
fn spoofed_probes_give_no_host_two_votes_at_any_density() {
    // These give each address from 0.004 to 15 probes in a window.
    for (range, probes_per_epoch) in [
        ("46.0.0.0/8", 1000),
        ("46.0.0.0/14", 300),
        ("46.0.0.0/18", 100),
        ("46.0.0.0/22", 10),
        ("46.0.0.0/24", 64),
    ] {
        let [first, second] = [1, 2].map(|seed| {
            let (mut member, mut rng) = (create_member(), SeededRng::seed_from_u64(seed));
            let run_epoch = |index| {
                let spoofed = (0..probes_per_epoch).map(|_| {
                    create_probe(draw_address(parse_prefix(range), &mut rng), rng.random())
                });
                list_slow_hosts(&member.run_epoch(spoofed.chain(create_probes(1, index))))
            };
            BTreeSet::from_iter((0..2 * WINDOW_EPOCHS).flat_map(run_epoch))
        });
        assert_eq!(Vec::from_iter(first.intersection(&second)), ["45.0.0.1"], "{range}");
        // Each address may get a vote in each of the two windows with a probability of 3e-7.
        let max_false_count = 2.0 * 3e-7 * f64::from(1 << (32 - parse_prefix(range).prefix_len()));
        assert!(first.len() <= 1 + max_false_count as usize, "{range}: {first:?}");
    }
}

#[test]
fn hundred_scanners_of_one_source_get_votes() {
    let (mut member, mut hosts) = (create_member(), BTreeSet::new());
    for index in 0..2 * WINDOW_EPOCHS as u8 {
        let sources =
            (0..100).filter(|host| host % 10 == index % 10).map(|host| [45, 1, 2, host].into());
        hosts.extend(list_slow_hosts(&member.run_epoch(sources.map(|it| create_probe(it, index)))));
    }
    assert_eq!(hosts.len(), 100);
}

#[test]
fn restarts_change_no_vote_and_each_save_has_only_the_new_probes() {
    let (mut running, mut restarted) = (create_member(), create_member());
    let mut previous = running.detector.save_window();
    let mut stored: SavedWindow = copy_by_encoding(&previous);
    let (mut rng, mut vote_count) = (SeededRng::seed_from_u64(1), 0);
    for index in 0..3 * WINDOW_EPOCHS {
        // The rates give a host from 0 to 30 probes in a window.
        let records = create_probes(500, index).zip(0..);
        let records =
            Vec::from_iter(records.filter(|it| rng.random_ratio(it.1, 1000)).map(|it| it.0));
        let expected = list_slow_hosts(&running.run_epoch(records.clone()));
        assert_eq!(list_slow_hosts(&restarted.run_epoch(records)), expected, "index={index}");
        vote_count += expected.len();

        let mut window = running.detector.save_window();
        let changes = window.take_changes(&previous, true);
        let byte_count = postcard::to_stdvec(&changes).unwrap().len();
        assert!(byte_count < 12_000, "{byte_count} bytes");
        stored.apply_changes(copy_by_encoding(&changes));
        previous = window;
        if index % 7 == 0 {
            restarted = Member { epoch: running.epoch, ..create_member() };
            restarted.detector.restore_window(copy_by_encoding(&stored)).unwrap();
        }
    }
    assert!(vote_count > 1000, "{vote_count} votes");
}

#[test]
fn full_window_is_marked_and_still_admits_new_scanners() {
    let mut settings = create_settings();
    settings.detection.memory_limit_mib = 32;
    let (mut member, mut rng) =
        (Member::new(&create_slow_settings(), &settings), SeededRng::seed_from_u64(1));
    for _ in 0..10 {
        let sources = (0..30_000).map(|_| draw_address(parse_prefix("64.0.0.0/3"), &mut rng));
        member.run_epoch(sources.map(|source| create_probe(source, 1)));
    }
    let (mut hosts, mut marks) = (BTreeSet::new(), Vec::new());
    for index in 0..WINDOW_EPOCHS + 5 {
        let output = member.run_epoch(create_probes(if index < 6 { 100 } else { 0 }, index));
        hosts.extend(list_slow_hosts(&output));
        marks.push(output.report.activity.is_incomplete);
    }
    assert_eq!(hosts.len(), 100);
    assert_eq!(marks, [vec![true; WINDOW_EPOCHS as usize], vec![false; 5]].concat());
}

#[test]
#[ignore = "extended: runs 17,280 epochs of a million hosts"]
fn window_of_a_day_holds_a_million_hosts_across_a_restart() {
    const HOST_COUNT: u32 = 1_000_000;
    let settings = DetectionSettings { slow_scan_window_seconds: 86_400, ..create_slow_settings() };
    let (mut member, mut rng) =
        (Member::new(&settings, &create_settings()), SeededRng::seed_from_u64(1));
    let mut hosts = BTreeSet::new();
    for index in 0..2 * 8640 {
        if index == 8640 {
            let bytes = postcard::to_stdvec(&member.detector.save_window()).unwrap();
            println!("the saved window has {} bytes", bytes.len());
            member = Member { epoch: member.epoch, ..Member::new(&settings, &create_settings()) };
            member.detector.restore_window(postcard::from_bytes(&bytes).unwrap()).unwrap();
        }
        // A host sends 10 probes a day on average.
        let records = Vec::from_iter((0..10 * HOST_COUNT / 8640).map(|_| {
            let source =
                std::net::Ipv4Addr::from_bits((64 << 24) + 512 * rng.random_range(0..HOST_COUNT));
            create_syn(source.into(), draw_address(create_settings().unused_space[0], &mut rng), 23)
        }));
        let report = member.run_epoch(records).report;
        assert!(!report.activity.is_incomplete, "index={index}");
        hosts.extend(
            report.get_votes(Level::V4Slash32).filter(|_| index >= 8640).map(|it| it.index),
        );
    }
    assert!(hosts.len() > 990_000, "{} hosts", hosts.len());
}

#[test]
fn hourly_window_releases_scanners_of_150_packets_a_second_and_no_client() {
    const COUNT: usize = 100;
    let scanners = [23, 443, 50_123].map(|port| Sender::create_scanner(150.0, 1, port));
    // Each client retries 1 to 4 addresses of every member.
    let clients = (0..COUNT).map(|index| Sender {
        probe_rate: [1.0 / 60.0, 1.0 / 300.0, 1.0 / 1800.0][index % 3],
        port: [22, 443, 25, 3306, 8080][index % 5],
        packet_count: 2 + index as u64 % 5,
        client_address_count: Some(1 + index as u8 % 4),
    });
    let senders = Vec::from_iter(scanners.iter().flat_map(|&it| [it; COUNT]).chain(clients));
    let settings = DetectionSettings { slow_scan_window_seconds: 3600, ..Default::default() };
    let released = list_released_senders(&settings, &senders, 1, 1080);
    let counts =
        [0, 1, 2, 3].map(|group| released.range(group * COUNT..(group + 1) * COUNT).count());
    println!("{counts:?}");
    assert!(counts[..3].iter().all(|&count| count >= 90) && counts[3] == 0, "{counts:?}");
}

#[test]
fn evidence_states_the_rates_from_which_the_member_sees_a_scanner() {
    let settings = DetectionSettings { slow_scan_window_seconds: 3600, ..Default::default() };
    let (mut member, source) =
        (Member::new(&settings, &create_settings()), parse_address("45.1.2.3"));
    let mut get_rates = |record: Option<FlowRecord>| {
        let sensitivity = member.run_epoch(record).evidence.scan_sensitivity?;
        assert_eq!(sensitivity.unused_ipv4_addresses, 1 << 14);
        Some((sensitivity.packets_per_second, sensitivity.slow_packets_per_second?))
    };
    let (sampled, unsampled) = (create_probe(source, 1), create_unsampled_syn(source, 1, 23));
    assert_eq!(get_rates(None), None);
    assert_eq!(get_rates(Some(sampled)), Some((2_184_534, 364_089)));
    assert_eq!(get_rates(Some(unsampled)), Some((2185, 365)));
    // The sampled feed counts again once the unsampled one has been silent for the scan window.
    (0..59).for_each(|_| assert_eq!(get_rates(Some(sampled)), Some((2185, 365))));
    assert_eq!(get_rates(Some(sampled)), Some((2_184_534, 364_089)));
}

#[test]
fn retransmissions_in_later_epochs_take_no_target_from_a_scanner() {
    for (concurrent_count, is_restored) in [(1, false), (4, false), (1, true)] {
        let source = parse_address("45.0.0.1");
        let mut member = create_member_before_turn(source);
        // A target counts as retried only after the scan window.
        let settings = DetectionSettings { scan_window_seconds: 90, ..create_slow_settings() };
        member.detector.update_settings(&settings, &create_settings());
        for index in 0..WINDOW_EPOCHS as u8 {
            let targets =
                (0..concurrent_count).map(|offset| index / 10 * concurrent_count + offset);
            let targets = targets.filter(|_| index % 10 < 5);
            member.run_epoch(targets.map(|target| create_unsampled_syn(source, target, 23)));
            if is_restored {
                let window = member.detector.save_window();
                member.detector.restore_window(window).unwrap();
            }
        }
        assert_eq!(list_slow_hosts(&member.run_epoch([])), ["45.0.0.1"], "{concurrent_count}");
    }
}

/// Returns the epochs of a scanner's votes, counted from its turn. The ledger gets each entry `delay` epochs after its
/// close, and lacks a result for those in `failed_offsets`.
fn list_votes_after_failures(failed_offsets: &[u64], delay: u64) -> Vec<u64> {
    const REPEAT_INTERVAL: u64 = 16;
    let source = parse_address("45.1.2.3");
    let mut member = create_member_before_turn(source);
    let (turn_epoch, mut offsets) = (member.epoch + 1 + WINDOW_EPOCHS, Vec::new());
    for index in 0..4 * WINDOW_EPOCHS {
        let probe = (index < 8).then(|| create_probe(source, index as u8));
        member.detector.prepare_close(member.epoch + 1);
        let entry_epoch = Epoch(member.epoch.0 - delay);
        let is_failed = failed_offsets.iter().any(|&offset| turn_epoch + offset == entry_epoch);
        let repeat_epoch = is_failed.then(|| entry_epoch + REPEAT_INTERVAL);
        member.detector.record_outcome(entry_epoch, repeat_epoch);
        if !list_slow_hosts(&member.run_epoch(probe)).is_empty() {
            offsets.push(member.epoch.0 - turn_epoch.0);
        }
    }
    offsets
}

#[test]
fn turn_is_repeated_until_its_epoch_has_a_result_or_the_next_turn_is_due() {
    for delay in [0, 3, 15] {
        assert_eq!(list_votes_after_failures(&[], delay), [0]);
        assert_eq!(list_votes_after_failures(&[1, 16], delay), [0]);
        assert_eq!(list_votes_after_failures(&[0], delay), [0, 16]);
        assert_eq!(list_votes_after_failures(&[0, 16, 32, 48, 64], delay), [0, 16, 32, 48]);
    }
}

#[test]
fn member_that_learns_of_a_failure_too_late_repeats_no_turn_alone() {
    assert_eq!(list_votes_after_failures(&[0], 16), [0]);
}

#[test]
fn member_that_is_paused_over_its_turn_repeats_it_like_the_others() {
    let source = parse_address("45.1.2.3");
    for (is_closed_late, is_outcome_early) in [(false, false), (false, true), (true, true)] {
        let mut member = create_member_before_turn(source);
        let (turn_epoch, mut offsets) = (member.epoch + 1 + WINDOW_EPOCHS, Vec::new());
        let (mut entry_epoch, pause) = (member.epoch, Epoch(turn_epoch.0 - 1)..turn_epoch + 2);
        for index in 0..WINDOW_EPOCHS + 20 {
            let epoch = member.epoch + 1;
            let ledger_end = match is_outcome_early && pause.contains(&epoch) {
                true => pause.end,
                false => Epoch(epoch.0 - 4),
            };
            while entry_epoch < ledger_end {
                let repeat_epoch = (entry_epoch == turn_epoch).then(|| entry_epoch + 16);
                member.detector.record_outcome(entry_epoch, repeat_epoch);
                entry_epoch = entry_epoch + 1;
            }
            if pause.contains(&epoch) {
                if is_closed_late {
                    member.detector.interrupt_epoch(epoch);
                }
                member.epoch = epoch;
                continue;
            }
            let probe = (index < 8).then(|| create_probe(source, index as u8));
            if !list_slow_hosts(&member.run_epoch(probe)).is_empty() {
                offsets.push(epoch.0 - turn_epoch.0);
            }
        }
        assert_eq!(offsets, [16], "closed late: {is_closed_late}, early: {is_outcome_early}");
    }
}
