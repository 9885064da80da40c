//! Randomly spoofed probes of unused space that are few, or confined to a small range.

use std::collections::BTreeSet;
use std::net::Ipv4Addr;
use std::ops::Range;

use rand::{Rng, SeedableRng};
use sodalis_detect::PREPARATIONS;
use sodalis_flow::FlowRecord;
use sodalis_sketch::Prefix;

use crate::traffic::*;

/// Runs an epoch with the preparations of a gateway. Returns its votes.
pub fn run_prepared_epoch(member: &mut Member, records: Vec<FlowRecord>) -> Vec<Prefix> {
    let mut start = 0;
    for step in &PREPARATIONS {
        let end = records.len() - records.len() / step.lead_divisor as usize;
        member.add_records(records[start..end].iter().copied());
        (step.run_step)(&mut member.detector, member.epoch + 1);
        start = end;
    }
    Vec::from_iter(list_votes(&member.run_epoch(records[start..].iter().copied()).report))
}

#[test]
fn spoofed_probes_release_no_source_at_any_rate() {
    let ranges = ["45.16.0.0/20", "45.16.0.0/19", "45.16.0.0/18", "45.16.0.0/17", "45.16.0.0/16"];
    for range in ranges.into_iter().chain(["45.16.0.0/12", "2a00:1::/44", "2a00:1::/40"]) {
        for record_count in [1, 4, 15, 30, 60, 300, 4000] {
            let mut rng = SeededRng::seed_from_u64(record_count);
            let mut members = [(); 5].map(|()| Member::default());
            let mut vote_count = 0;
            for epoch_index in 0..if record_count > 60 { 12 } else { 70 } {
                let mut votes = Vec::new();
                for member in &mut members {
                    let draw_probe =
                        |_| create_probe(draw_address(parse_prefix(range), &mut rng), rng.random());
                    let records = (0..record_count).map(draw_probe).collect();
                    votes.extend(run_prepared_epoch(member, records));
                }
                votes.retain(|prefix| prefix.level.is_source());
                votes.sort_unstable();
                let reporter_count = votes.chunk_by(Prefix::eq).map(<[_]>::len).max();
                let context = format!("range={range} record_count={record_count}");
                assert!(reporter_count < Some(3), "{context} epoch_index={epoch_index}");
                vote_count += votes.len();
            }
            assert!(vote_count <= 3, "range={range} record_count={record_count}: {vote_count}");
        }
    }
}

#[test]
fn scanners_in_a_slowly_spoofed_range_are_reported() {
    let (range, scanner) = (parse_prefix("45.16.0.0/16"), parse_address("45.16.7.7"));
    for record_count in [4, 60, 300] {
        let (mut member, mut rng) = (Member::default(), SeededRng::seed_from_u64(1));
        for epoch_index in 0..40 {
            let draw_probe = |_| create_probe(draw_address(range, &mut rng), rng.random());
            let mut records = Vec::from_iter((0..record_count).map(draw_probe));
            records.extend((epoch_index >= 20).then(|| create_probe(scanner, epoch_index)));
            let is_reported = run_prepared_epoch(&mut member, records)
                .iter()
                .any(|prefix| prefix.to_network() == scanner.into());
            // Denser noise takes up to five more probes to stand out from.
            let context = format!("record_count={record_count} epoch_index={epoch_index}");
            assert!(
                is_reported == (epoch_index >= 22) || (22..27).contains(&epoch_index),
                "{context}"
            );
        }
    }
}

#[test]
fn known_scanner_stays_reported_in_a_densely_spoofed_range() {
    let (range, scanner) = (parse_prefix("45.16.0.0/16"), parse_address("45.16.7.7"));
    for record_count in [5000, 20_000] {
        let (mut member, mut rng) = (Member::default(), SeededRng::seed_from_u64(1));
        for epoch_index in 0..50 {
            let draw_probe = |_| create_probe(draw_address(range, &mut rng), rng.random());
            let noise_count = if epoch_index < 2 { 0 } else { record_count };
            let mut records = Vec::from_iter((0..noise_count).map(draw_probe));
            let is_scanning = epoch_index < 16;
            let probes = (0..5).map(|index| create_probe(scanner, 5 * epoch_index + index));
            records.extend(probes.filter(|_| is_scanning));
            // Soon after its scan, a spoofed probe from its address is the same record as its own.
            let is_ambiguous = epoch_index < 32 && records.iter().any(|it| it.src_addr == scanner);
            let sources = list_sources(&member.run_epoch(records).report);
            let is_expected = is_scanning || (is_ambiguous && !sources.is_empty());
            let expected = if is_expected { &["45.16.7.0/24"][..] } else { &[] };
            assert_eq!(sources, expected, "record_count={record_count} epoch_index={epoch_index}");
        }
    }
}

fn check_slow_scanners(host_count: u32, stride: u32, interval: u32, is_reported: bool) {
    let mut member = Member::default();
    let get_host = |index: u32| Ipv4Addr::from_bits(0x2d10_0000 + stride * index).into();
    for epoch_index in 0..8 * interval {
        let indices = (0..host_count).filter(|it| it % interval == epoch_index % interval);
        let probes = Vec::from_iter(indices.map(|it| FlowRecord {
            dst_port: Some(45_000),
            ..create_probe(get_host(it), epoch_index as u8)
        }));
        let expected = if epoch_index < 4 * interval || !is_reported { 0 } else { probes.len() };
        let votes = run_prepared_epoch(&mut member, probes);
        let reported_count = votes.iter().filter(|prefix| prefix.level.is_host()).count();
        assert_eq!(reported_count, expected, "host_count={host_count} epoch={epoch_index}");
    }
}

#[test]
fn slow_scanners_that_fill_a_range_are_reported_at_their_fifth_probe() {
    for (host_count, stride, interval) in
        [(1024, 4, 10), (1024, 4, 1), (256, 16, 14), (2048, 2, 5), (16_384, 4, 10), (64, 64, 7)]
    {
        check_slow_scanners(host_count, stride, interval, true);
    }
}

/// A documented limit.
#[test]
fn slow_scanners_on_every_address_of_a_range_look_spoofed() {
    check_slow_scanners(3072, 1, 5, false);
}

/// The low bits of a linear congruential generator take each value once in a period. So this flood has
/// the records of [`slow_scanners_on_every_address_of_a_range_look_spoofed`].
#[test]
fn spoofed_probes_that_hit_each_address_in_turn_get_no_vote() {
    let (mut member, mut state) = (Member::default(), 1_u32);
    for epoch_index in 0..40 {
        let draw_probe = |_| {
            state = state.wrapping_mul(1_664_525).wrapping_add(1_013_904_223);
            create_probe(Ipv4Addr::from_bits(0x2d10_0000 | state & 0xfff).into(), epoch_index)
        };
        let votes = run_prepared_epoch(&mut member, (0..820).map(draw_probe).collect());
        assert!(votes.is_empty(), "epoch_index={epoch_index}");
    }
}

#[test]
fn scanner_of_one_probe_an_epoch_stands_out_from_dense_noise() {
    let (range, scanner) = (parse_prefix("45.16.0.0/16"), parse_address("45.16.7.7"));
    // The scanner starts before the flood, or during it.
    for (record_count, first_index, first_listed_index) in
        [(5000, 0, 4), (5000, 40, 52), (2000, 50, 61)]
    {
        let (mut member, mut rng) = (Member::default(), SeededRng::seed_from_u64(1));
        for epoch_index in 0..90 {
            let draw_probe = |_| create_probe(draw_address(range, &mut rng), rng.random());
            let noise_count = if epoch_index < 6 { 0 } else { record_count };
            let mut records = Vec::from_iter((0..noise_count).map(draw_probe));
            records
                .extend((epoch_index >= first_index).then(|| create_probe(scanner, epoch_index)));
            let sources = list_sources(&member.run_epoch(records).report);
            assert!(
                sources == ["45.16.7.0/24"]
                    || (sources.is_empty() && epoch_index < first_listed_index),
                "record_count={record_count} epoch_index={epoch_index}: {sources:?}"
            );
        }
    }
}

#[test]
fn recurring_hosts_add_up_in_their_source() {
    let mut member = Member::default();
    for epoch_index in 0..3 {
        let probes = (0..128).map(|index: u8| {
            create_probe([45, 16, index / 2 * 4, 1 + index % 2].into(), 2 * epoch_index + index % 2)
        });
        let source_count = list_sources(&member.run_epoch(probes).report).len();
        assert_eq!(source_count, if epoch_index < 2 { 0 } else { 64 });
    }
}

/// A documented limit: its records are those of [`spoofed_range_with_silent_sources_gets_no_vote`].
#[test]
fn scanner_that_uses_half_of_a_zone_looks_spoofed() {
    for range in ["45.16.0.0/21", "45.16.8.0/21", "2a00:1::/45"] {
        for record_count in [4, 20, 100, 5000] {
            let (mut member, mut rng) = (Member::default(), SeededRng::seed_from_u64(1));
            let mut sources = BTreeSet::new();
            for _ in 0..200_usize.div_ceil(record_count) {
                let draw_probe =
                    |_| create_probe(draw_address(parse_prefix(range), &mut rng), rng.random());
                let records = (0..record_count).map(draw_probe).collect();
                let votes = run_prepared_epoch(&mut member, records);
                sources.extend(votes.into_iter().filter(|prefix| prefix.level.is_source()));
            }
            assert!(sources.len() < 8, "{range} {record_count}");
        }
    }
}

#[test]
fn spoofed_range_with_silent_sources_gets_no_vote() {
    for (range, source_count) in
        [("45.16.0.0/20", 15), ("45.16.0.0/20", 12), ("45.16.0.0/20", 8), ("2a00:1::/44", 15)]
    {
        let (range, mut rng) = (parse_prefix(range), SeededRng::seed_from_u64(1));
        let silent_sources = range.subnets(range.prefix_len() + 4).unwrap().skip(source_count);
        let mut settings = create_settings();
        settings.detection.allowlist = silent_sources.collect();
        for record_count in [300, 1500, 5000] {
            let mut member = Member::new(&Default::default(), &settings);
            let vote_counts = (0..70).map(|_| {
                let draw_probe = |_| create_probe(draw_address(range, &mut rng), rng.random());
                let votes =
                    run_prepared_epoch(&mut member, (0..record_count).map(draw_probe).collect());
                votes.iter().filter(|prefix| prefix.level.is_source()).count()
            });
            let vote_count: usize = vote_counts.sum();
            assert!(vote_count <= 1, "{range} {source_count} {record_count}: {vote_count} votes");
        }
    }
}

#[test]
fn spoofed_probes_at_a_changing_rate_get_no_vote() {
    for range in ["45.16.0.0/20", "45.16.0.0/17", "2a00:1::/44"] {
        let (mut member, mut rng) = (Member::default(), SeededRng::seed_from_u64(1));
        let mut vote_count = 0;
        for _ in 0..40 {
            let record_count = 1 << rng.random_range(4..15);
            for _ in 0..rng.random_range(1..15) {
                let draw_probe =
                    |_| create_probe(draw_address(parse_prefix(range), &mut rng), rng.random());
                let report = member.run_epoch((0..record_count).map(draw_probe)).report;
                vote_count += list_sources(&report).len();
            }
        }
        assert!(vote_count <= 1, "range={range}: {vote_count} votes");
    }
}

#[test]
fn spoofed_probes_that_overflow_the_window_get_no_vote() {
    for (range, record_count) in [("45.16.0.0/15", 8000), ("45.16.0.0/16", 12_000)] {
        let (mut member, mut rng) = (Member::with_memory_limit(8), SeededRng::seed_from_u64(1));
        let mut vote_count = 0;
        for _ in 0..80 {
            let draw_probe =
                |_| create_probe(draw_address(parse_prefix(range), &mut rng), rng.random());
            let report = member.run_epoch((0..record_count).map(draw_probe)).report;
            vote_count += list_sources(&report).len();
        }
        assert!(vote_count <= 1, "range={range}: {vote_count} votes");
    }
}

#[test]
fn spoofed_flood_during_the_rotation_gets_no_vote() {
    let (mut member, mut rng) = (Member::with_memory_limit(16), SeededRng::seed_from_u64(1));
    let mut draw_acks = |range, record_count, prefix_indices: Range<u8>| {
        let range = parse_prefix(range);
        Vec::from_iter((0..record_count).map(|_| {
            let source = draw_address(range, &mut rng);
            let destination = get_used_address(source, rng.random_range(prefix_indices.clone()), 1);
            FlowRecord { tcp_flags: Some(ACK), ..create_syn(source, destination, 443) }
        }))
    };
    // So many ordinary records exceed every secret limit.
    (0..20).for_each(|_| _ = member.run_epoch(draw_acks("64.0.0.0/3", 80_000, 2..102)));
    for epoch_index in 0..2 {
        member.add_records(draw_acks("64.0.0.0/3", 80_000, 2..102));
        let report = member.run_epoch(draw_acks("45.0.0.0/12", 60_000, 1..2)).report;
        assert_eq!(list_sources(&report).len(), 0, "epoch_index={epoch_index}");
    }
}

/// Delivers the records of epochs 1 to `late_epoch_count` after the last of them has closed, in
/// `batch_count` batches each. Returns the votes of the next 6 epochs.
fn run_with_late_epochs(
    late_epoch_count: usize,
    batch_count: usize,
    mut create_records: impl FnMut(usize) -> Vec<FlowRecord>,
) -> Vec<Vec<Prefix>> {
    let mut member = Member::default();
    let close_empty_epoch = |_| {
        member.run_epoch([]);
        member.epoch
    };
    let late_epochs = Vec::from_iter((0..late_epoch_count).map(close_empty_epoch));
    for (index, epoch) in late_epochs.into_iter().enumerate() {
        let records = create_records(index);
        for batch in records.chunks(records.len().div_ceil(batch_count)) {
            member.counter.add_records(batch);
            member.detector.add_late_counts(epoch, &member.counter.take_counts());
            member.detector.finish_close();
        }
    }
    let indices = late_epoch_count..late_epoch_count + 6;
    indices.map(|index| run_prepared_epoch(&mut member, create_records(index))).collect()
}

#[test]
fn spoofed_probes_that_arrive_late_get_no_vote() {
    for range in ["45.16.0.0/20", "45.16.0.0/18", "45.16.0.0/16", "2a00:1::/44"] {
        for record_count in [15, 300, 2000, 8000, 20_000, 80_000] {
            for (late_epoch_count, batch_count) in [(1, 1), (3, 1), (3, 40), (8, 3)] {
                let mut rng = SeededRng::seed_from_u64(record_count);
                let votes = run_with_late_epochs(late_epoch_count, batch_count, |_| {
                    let draw_probe =
                        |_| create_probe(draw_address(parse_prefix(range), &mut rng), rng.random());
                    (0..record_count).map(draw_probe).collect()
                });
                let vote_count = votes.concat().iter().filter(|it| it.level.is_source()).count();
                assert_eq!(
                    vote_count, 0,
                    "{range} {record_count} {late_epoch_count} {batch_count}"
                );
            }
        }
    }
}

#[test]
fn late_probes_of_a_scanner_count_beside_late_spoofed_ones() {
    let (range, scanner) = (parse_prefix("45.16.0.0/16"), parse_address("45.16.7.7"));
    let mut rng = SeededRng::seed_from_u64(1);
    let votes = run_with_late_epochs(1, 1, |epoch_index| {
        let draw_probe = |_| create_probe(draw_address(range, &mut rng), rng.random());
        let mut records = Vec::from_iter((0..300).map(draw_probe));
        let probe_count = if epoch_index == 0 { 8 } else { 1 };
        records.extend((0..probe_count).map(|index| create_probe(scanner, index)));
        records
    });
    assert!(votes.iter().all(|votes| votes.iter().any(|it| it.to_network() == scanner.into())));
}
