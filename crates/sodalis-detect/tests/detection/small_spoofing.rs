//! Randomly spoofed probes of unused space that are few, or confined to a small range.

use rand::{Rng, SeedableRng};
use sodalis_detect::PREPARATIONS;
use sodalis_sketch::Prefix;

use crate::traffic::*;

/// Runs an epoch with the preparations of a gateway. Returns its votes.
fn run_prepared_epoch(member: &mut Member, records: Vec<sodalis_flow::FlowRecord>) -> Vec<Prefix> {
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
            // Denser noise takes up to three more probes to stand out from.
            let context = format!("record_count={record_count} epoch_index={epoch_index}");
            assert!(
                is_reported == (epoch_index >= 24) || (24..27).contains(&epoch_index),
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
        for epoch_index in 0..20 {
            let draw_probe = |_| create_probe(draw_address(range, &mut rng), rng.random());
            let noise_count = if epoch_index < 2 { 0 } else { record_count };
            let mut records = Vec::from_iter((0..noise_count).map(draw_probe));
            let is_scanning = epoch_index < 16;
            let probes = (0..5).map(|index| create_probe(scanner, 5 * epoch_index + index));
            records.extend(probes.filter(|_| is_scanning));
            let expected = if is_scanning { &["45.16.7.0/24"][..] } else { &[] };
            let sources = list_sources(&member.run_epoch(records).report);
            assert_eq!(sources, expected, "record_count={record_count} epoch_index={epoch_index}");
        }
    }
}

#[test]
#[should_panic(expected = "a scanner was taken for noise")]
fn slow_scanners_that_fill_a_range_are_reported_at_their_fifth_probe() {
    let (mut member, host_count) = (Member::default(), 1024_u16);
    let get_host = |index: u16| std::net::Ipv4Addr::from_bits(0x2d10_0000 + 4 * u32::from(index));
    for epoch_index in 0..50 {
        let indices = (0..host_count).filter(|index| index % 10 == epoch_index % 10);
        let probes =
            Vec::from_iter(indices.map(|it| create_probe(get_host(it).into(), epoch_index as u8)));
        let votes = list_votes(&member.run_epoch(probes.clone()).report);
        let reported_count = votes.iter().filter(|prefix| prefix.level.is_host()).count();
        assert!(
            epoch_index < 40 || reported_count == probes.len(),
            "a scanner was taken for noise"
        );
    }
}
