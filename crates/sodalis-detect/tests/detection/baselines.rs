//! The flood rule with baselines.

use std::iter::once;

use rand::SeedableRng;
use sodalis_flow::FlowRecord;
use sodalis_protocol::DetectionSettings;

use crate::flood_traffic::WINDOW_EPOCHS;
use crate::traffic::*;

const ATTACKER: &str = "45.0.0.1";
const PEER: &str = "46.0.0.1";

fn create_syns(source: &str, packets_per_second: u64) -> FlowRecord {
    let source = parse_address(source);
    FlowRecord {
        packets: Some(packets_per_second / 100),
        ..create_syn(source, get_used_address(source, 1, 1), 443)
    }
}

/// Runs an epoch with `crowd_rate` packets a second from light clients, and the `heavy` senders.
/// Returns the reported sources, and whether there is a flood.
fn run_epoch(member: &mut Member, crowd_rate: u64, heavy: &[(&str, u64)]) -> (Vec<String>, bool) {
    let (clients, mut rng) = (parse_prefix("80.0.0.0/5"), SeededRng::seed_from_u64(member.epoch.0));
    let template = create_syns(PEER, 100);
    let crowd = (0..crowd_rate / 100)
        .map(|_| FlowRecord { src_addr: draw_address(clients, &mut rng), ..template });
    let report = member
        .run_epoch(crowd.chain(heavy.iter().map(|&(source, rate)| create_syns(source, rate))))
        .report;
    (list_sources(&report), !report.activity.flood_rates.is_empty())
}

fn expect_attacker() -> (Vec<String>, bool) {
    (vec!["45.0.0.0/24".into()], true)
}

#[test]
fn busy_destination_is_not_flooded_but_its_attacker_is_found_in_any_epoch() {
    for quiet_epoch_count in [0, 1, 2, 20] {
        let mut member = Member::default();
        for _ in 0..quiet_epoch_count {
            assert_eq!(run_epoch(&mut member, 300_000, &[]), (vec![], false));
        }
        for _ in 0..10 {
            assert_eq!(run_epoch(&mut member, 300_000, &[(ATTACKER, 170_000)]), expect_attacker());
        }
        for _ in 1..WINDOW_EPOCHS {
            assert_eq!(run_epoch(&mut member, 300_000, &[]), expect_attacker());
        }
        assert_eq!(run_epoch(&mut member, 300_000, &[]), (vec![], false));
    }
}

#[test]
fn baselines_and_peers_survive_a_restart_and_a_silent_feed() {
    let mut member = Member::default();
    (0..5).for_each(|_| _ = run_epoch(&mut member, 200_000, &[(PEER, 30_000)]));
    let saved = postcard::to_stdvec(&member.detector.save_window()).unwrap();
    let mut member = Member { epoch: member.epoch + 3, ..Member::default() };
    member.detector.restore_window(postcard::from_bytes(&saved).unwrap()).unwrap();
    let flood = [(PEER, 30_000), (ATTACKER, 50_000)];
    assert_eq!(run_epoch(&mut member, 200_000, &flood), expect_attacker());
    (0..100).for_each(|_| _ = member.run_epoch([]));
    assert_eq!(run_epoch(&mut member, 200_000, &flood[..1]), (vec![], false));
}

#[test]
fn flood_that_grows_for_half_an_hour_is_reported_for_an_hour() {
    let mut member = Member::default();
    (0..60).for_each(|_| _ = run_epoch(&mut member, 10_000, &[]));
    for index in 1..=540 {
        let rate = 300_000 * index.min(180) / 180;
        let outcome = run_epoch(&mut member, 10_000, &[(ATTACKER, rate)]);
        assert!(rate < 100_000 || outcome == expect_attacker(), "index={index}: {outcome:?}");
    }
}

#[test]
fn lasting_change_becomes_the_baseline() {
    let consortium = DetectionSettings { flood_baseline_seconds: 10, ..Default::default() };
    let mut member = Member::new(&consortium, &create_settings());
    (0..3).for_each(|_| _ = run_epoch(&mut member, 10_000, &[]));
    let floods = Vec::from_iter((0..100).map(|_| run_epoch(&mut member, 200_000, &[]).1));
    assert_eq!((&floods[..10], &floods[90..]), (&[true; 10][..], &[false; 10][..]));
}

#[test]
fn new_flows_are_a_flood_only_if_several_converge() {
    let create_flow = |index: u8| {
        let source = [45, index, 0, 1].into();
        create_udp(source, get_used_address(source, 1, 1), (40_000, 27_015), 2000, 1200)
    };
    let plain = DetectionSettings::create_plain();
    for (consortium, flow_count, expected_count) in
        [(Default::default(), 2, 0), (Default::default(), 3, 3), (plain, 3, 0)]
    {
        let mut member = Member::new(&consortium, &create_settings());
        (0..3).for_each(|_| _ = run_epoch(&mut member, 1000, &[]));
        let report = member.run_epoch((0..flow_count).map(create_flow)).report;
        assert_eq!(
            (list_sources(&report).len(), report.activity.flood_rates.is_empty()),
            (expected_count, consortium.flood_baseline_seconds == 0)
        );
    }
}

#[test]
fn vote_lasts_for_its_lifetime() {
    let consortium = DetectionSettings { vote_lifetime_seconds: 30, ..Default::default() };
    let mut member = Member::new(&consortium, &create_settings());
    let epochs = once(vec![create_syns(ATTACKER, 200_000)]).chain(vec![vec![]; 9]);
    let counts = epochs.map(|records| list_votes(&member.run_epoch(records).report).len());
    // The lifetime follows the flood window.
    assert_eq!(Vec::from_iter(counts), [3, 3, 3, 3, 3, 3, 3, 3, 3, 0]);
}

#[test]
fn repeated_votes_are_a_secret_part_of_the_whole_sources() {
    let consortium = DetectionSettings {
        vote_lifetime_seconds: 600,
        vote_repeat_percent: 25,
        ..Default::default()
    };
    let scanners = ["45.0.0.1", "2a01::1"].map(parse_address);
    let [first, second] = [1, 2].map(|seed| {
        let mut member = Member::new(&consortium, &create_settings());
        member.set_noise_seed(seed);
        let probes = scanners.map(|scanner| (0..5).map(move |index| create_probe(scanner, index)));
        assert_eq!(list_votes(&member.run_epoch(probes.into_iter().flatten()).report).len(), 3 + 6);
        let counts =
            Vec::from_iter((0..60).map(|_| list_votes(&member.run_epoch([]).report).len()));
        assert!(counts.iter().all(|count| [0, 3, 6, 9].contains(count)), "{counts:?}");
        assert!((90..180).contains(&counts.iter().sum::<usize>()), "{counts:?}");
        counts
    });
    assert_ne!(first, second);
}

#[test]
fn above_the_row_limit_a_flood_is_found_and_a_later_peer_is_spared() {
    let create_ack = |source, prefix_index, packets| FlowRecord {
        tcp_flags: Some(ACK),
        packets: Some(packets),
        ..create_syn(source, get_used_address(source, prefix_index, 1), 443)
    };
    let (clients, mut rng) = (parse_prefix("80.0.0.0/5"), SeededRng::seed_from_u64(1));
    let crowd = Vec::from_iter(
        (0..20_000)
            .map(|index| create_ack(draw_address(clients, &mut rng), 2 + index as u8 % 100, 1)),
    );
    let mut member = Member::with_memory_limit(4);
    let mut run_epoch =
        |heavy: &[FlowRecord]| list_sources(&member.run_epoch([&crowd, heavy].concat()).report);
    let peer = create_syns(PEER, 5000);
    let flood = Vec::from_iter(
        (0..20).map(|index| create_syns(&format!("45.{index}.0.1"), 20_000)).chain([peer]),
    );
    (0..3).for_each(|_| _ = run_epoch(&[]));
    (0..13).for_each(|_| _ = run_epoch(&[peer]));
    let sources = run_epoch(&flood);
    assert_eq!(sources, Vec::from_iter((0..20).map(|index| format!("45.{index}.0.0/24"))));
}

#[test]
fn usual_traffic_of_a_host_excuses_no_flood_of_its_neighbour() {
    let mut settings = create_settings();
    settings.address_space.push(parse_prefix("198.19.0.0/16"));
    let mut member = Member::new(&DetectionSettings::default(), &settings);
    let usual = FlowRecord { dst_addr: parse_address("198.19.0.1"), ..create_syns(PEER, 5000) };
    (0..5).for_each(|_| _ = member.run_epoch([usual]));
    let report = member
        .run_epoch([usual, create_syns(ATTACKER, 200_000), create_syns("46.0.0.2", 1000)])
        .report;
    assert_eq!(list_sources(&report), ["45.0.0.0/24", "46.0.0.0/24"]);
}
