//! Seeded comparison of a detector that prepares its closes with one that does not.

use std::collections::BTreeMap;
use std::net::IpAddr;

use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use sodalis_detect::{EpochReport, PREPARATIONS};
use sodalis_flow::FlowRecord;
use sodalis_protocol::DetectionSettings;
use sodalis_sketch::{ActivityVotes, Attributes, Level, Parallelism, Prefix, Vector};

use crate::reference::collect_votes;
use crate::traffic::*;

/// Draws a source of `source_count`. Low indices are frequent, so that all counts occur.
fn draw_source(source_count: u32, rng: &mut SeededRng) -> IpAddr {
    let index = rng.random_range(0..source_count) >> rng.random_range(0..3);
    let host = *[1, 1, 1, 2, 17].choose(rng).unwrap();
    let [_, high, middle, low] = index.to_be_bytes();
    match index % 8 {
        0 => [0x2a, 1, high, middle, 0, low, host >> 4, host, 0, 0, 0, 0, 0, 0, 0, 1].into(),
        // These blocks share one partition.
        1..6 => [32 + low / 8 * 2, 0, middle * 8 + low % 8, host].into(),
        _ => [130, low, middle, host].into(),
    }
}

fn draw_record(source_count: u32, rng: &mut SeededRng) -> FlowRecord {
    let source = draw_source(source_count, rng);
    let port = *[23, 23, 23, 22, 445, rng.random_range(2000..2020)].choose(rng).unwrap();
    let get_address = |prefix_index, index| get_used_address(source, prefix_index, index);
    let (index, packets) = (rng.random_range(0..24), *[1, 1, 1, 2, 7].choose(rng).unwrap());
    let create_flow = |prefix_index| FlowRecord {
        packets: Some(packets),
        ..create_syn(source, get_address(prefix_index, index), port)
    };
    match rng.random_range(0..16) {
        0 => create_udp(source, get_address(1, index), (123, port), 200 * packets, 468),
        1 => FlowRecord { duration_millis: Some(25_000), ..create_flow(2) },
        2 | 3 => create_flow(rng.random_range(3..8)),
        4 => create_udp(source, get_address(129, index), (40_000, 5060), 1, 120),
        5 => FlowRecord { tcp_flags: Some(SYN | ACK), ..create_flow(128) },
        6 => create_flow(128),
        _ => create_flow(rng.random_range(129..192)),
    }
}

/// Records of uniformly random sources, which may raise a noise floor.
struct Noise {
    /// The /16s of the sources.
    block_count: u32,
    /// Masks a source's last 16 bits. Few hosts stop being light during an epoch.
    host_mask: u16,
    record_count: u32,
    /// The destination /24 of a spoofed flood. Without one, the records are scattered probes.
    flooded_prefix_index: Option<u8>,
}

impl Noise {
    fn draw_parameters(rng: &mut SeededRng) -> Self {
        Self {
            block_count: 1 << rng.random_range(0..9),
            host_mask: *[0xffff, 0xffff, 0xff00, 0xff03, 0x1fff].choose(rng).unwrap(),
            // No votes are prepared from 4,096 records in an epoch or in the window.
            record_count: *[0, 300, 1500, 4000, 4500, 6000, 20_000].choose(rng).unwrap(),
            flooded_prefix_index: *[None, None, Some(9), Some(128)].choose(rng).unwrap(),
        }
    }

    fn draw_record(&self, rng: &mut SeededRng) -> FlowRecord {
        let block_index = rng.random_range(0..self.block_count) as u8;
        let [third, fourth] = (rng.random::<u16>() & self.host_mask).to_be_bytes();
        // Some of these blocks also have sources of `draw_source`.
        let source = [32 + block_index % 16 * 2, block_index / 16, third, fourth].into();
        let prefix_index = self.flooded_prefix_index.unwrap_or_else(|| rng.random_range(129..192));
        create_syn(source, get_used_address(source, prefix_index, rng.random()), 80)
    }
}

/// Omits the priorities, which depend on the time of the preparations.
fn remove_priorities(output: &EpochReport) -> (BTreeMap<Prefix, Attributes>, ActivityVotes) {
    let mut activity = output.report.activity.clone();
    activity.probed_ports.iter_mut().for_each(|(_, priority)| *priority = 0);
    (collect_votes(&output.report), activity)
}

/// Returns the output of each epoch.
fn check_seed(seed: u64, max_record_count: u32) -> Vec<EpochReport> {
    let mut rng = SeededRng::seed_from_u64(seed);
    let consortium =
        DetectionSettings { scan_window_seconds: 3 * EPOCH_SECONDS, ..Default::default() };
    let [mut plain, mut prepared] = [(); 2].map(|()| Member::new(&consortium, &create_settings()));
    prepared.detector.set_parallelism(Parallelism::new(rng.random_range(1..=2)));
    let source_count = (max_record_count >> rng.random_range(2..6)).min(1024);
    let (first_noisy_index, mut all_outputs) = (rng.random_range(0..8), Vec::new());
    for epoch_index in 0..6 {
        let (batch_count, step_probability) = (rng.random_range(1..=12), rng.random());
        let noise = Noise::draw_parameters(&mut rng);
        for _ in 0..batch_count {
            let record_count = (max_record_count / batch_count) >> rng.random_range(0..3u32).pow(3);
            let records = (0..record_count).map(|_| draw_record(source_count, &mut rng));
            // NTP that has always been there would be ordinary.
            let records = records.filter(|it| epoch_index >= 3 || it.src_port != Some(123));
            plain.counter.add_records(&Vec::from_iter(records));
            if epoch_index >= first_noisy_index {
                let records =
                    (0..noise.record_count / batch_count).map(|_| noise.draw_record(&mut rng));
                plain.counter.add_records(&Vec::from_iter(records));
            }
            if rng.random_ratio(1, 40) {
                // So many rows make their partition sort them between two preparations.
                let probe = create_probe([32, 0, 255, 1].into(), 1);
                plain.counter.add_records(&vec![probe; 1 << 16]);
            }
            let (counts, is_late) = (plain.counter.take_counts(), rng.random_ratio(1, 20));
            for Member { detector, epoch, .. } in [&mut plain, &mut prepared] {
                match is_late {
                    true => detector.add_late_counts(*epoch, &counts),
                    false => detector.add_counts(&counts),
                }
                if rng.random_ratio(1, 4) {
                    detector.finish_close();
                }
            }
            for _ in 0..2 {
                if rng.random_bool(step_probability) {
                    let step = PREPARATIONS.choose(&mut rng).unwrap();
                    (step.run_step)(&mut prepared.detector, prepared.epoch + 1);
                }
            }
        }
        let outputs = [&mut plain, &mut prepared].map(|member| member.run_epoch([]));
        let [(expected, expected_activity), (actual, activity)] =
            outputs.each_ref().map(remove_priorities);
        let context = format!("seed={seed} epoch_index={epoch_index}");
        let [plain_output, prepared_output] = outputs;
        assert!(
            prepared_output.evidence.noise_floors == plain_output.evidence.noise_floors,
            "{context}: the noise floors differ"
        );
        assert!(!expected_activity.is_incomplete && activity == expected_activity, "{context}");
        for prefix in expected.keys().chain(actual.keys()) {
            let network = prefix.to_network();
            assert_eq!(actual.get(prefix), expected.get(prefix), "{context} prefix={network}");
        }
        for source in (0..100).map(|_| draw_source(source_count, &mut rng)) {
            let [expected, actual] =
                [&plain, &prepared].map(|member| member.detector.count_window_probes(source));
            assert_eq!(actual, expected, "{context} source={source}");
        }
        all_outputs.push(plain_output);
    }
    all_outputs
}

#[test]
fn report_does_not_depend_on_the_preparations() {
    let outputs = Vec::from_iter((0..20).flat_map(|seed| check_seed(seed, 2000 << (seed % 4))));
    let votes = Vec::from_iter(outputs.iter().flat_map(|output| collect_votes(&output.report)));
    for vector in [None, Some(Vector::Syn)] {
        let mut floors = outputs.iter().flat_map(|output| &output.evidence.noise_floors);
        assert!(floors.any(|floor| floor.vector == vector), "no noise floor for {vector:?}");
    }
    for level in Level::ALL {
        assert!(votes.iter().any(|(prefix, _)| prefix.level == level), "no vote at {level:?}");
    }
    for vector in [Vector::Syn, Vector::Ntp] {
        let has_vote = votes.iter().any(|(_, vote)| vote.get_vectors().contains_flag(vector));
        assert!(has_vote, "no vote for {vector}");
    }
}

#[test]
fn window_noise_counts_in_blocks_whose_first_probe_follows_the_preparation() {
    let (mut member, mut rng) = (Member::default(), SeededRng::seed_from_u64(1));
    let mut draw_probes = |range, count| {
        let range = parse_prefix(range);
        Vec::from_iter((0..count).map(|_| create_probe(draw_address(range, &mut rng), 1)))
    };
    // Only the window has noise in this range, and only the close sees its probes of the epoch.
    (0..20).for_each(|_| _ = member.run_epoch(draw_probes("45.0.0.0/14", 40)));
    member.add_records(draw_probes("46.0.0.0/8", 60));
    member.prepare_close();
    assert_eq!(member.run_epoch(draw_probes("45.0.0.0/14", 4)).evidence.noise_floors.len(), 1);
}

#[test]
fn attempts_on_used_space_expire_without_finish_close() {
    let source = parse_address("45.1.2.3");
    let create_attempt = |index| create_syn(source, get_used_address(source, 3, index), 443);
    // The first of the 16 attempts of a scan expires after 60 epochs.
    for (elapsed_epochs, expected_vote_count) in [(3, 1), (4, 1), (59, 1), (60, 0)] {
        let mut member = Member::default();
        member.add_records([create_attempt(0)]);
        (0..elapsed_epochs).for_each(|_| _ = member.run_epoch([]));
        let report = member.run_epoch((1..16).map(create_attempt)).report;
        assert_eq!(report.count_votes(Level::V4Slash24), expected_vote_count);
    }
}
