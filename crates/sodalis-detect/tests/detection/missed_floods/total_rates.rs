//! A member's total flood rate counts each packet once, at the time at which it flowed.

use rand::SeedableRng;
use sodalis_detect::EpochReport;
use sodalis_flow::FlowRecord;
use sodalis_protocol::DetectionSettings;
use sodalis_sketch::Vector;

use super::region_alerts::{SPOOFED_SYNS, create_spoofed_flood};
use crate::flood_traffic::*;
use crate::traffic::*;

fn create_noiseless_member() -> Member {
    let consortium = DetectionSettings { flood_noise_packets_per_second: 0, ..Default::default() };
    let mut member = Member::new(&consortium, &create_settings());
    run_idle_epochs(&mut member, 20);
    member
}

/// Returns an epoch of 200,000 packets a second to the used prefix at `prefix_index`.
fn create_flood(vector: Vector, source: &str, prefix_index: u8) -> FlowRecord {
    let source = parse_address(source);
    let record = create_traffic(vector, source, get_used_address(source, prefix_index, 1), 200_000);
    FlowRecord { bytes: record.packets.map(|count| count * 600), ..record }
}

/// Returns a record of `epoch_count` epochs at `factor` times the rate of `flood`.
fn extend_record(flood: FlowRecord, factor: u64, epoch_count: u32) -> FlowRecord {
    let scale = |count| factor * u64::from(epoch_count) * count;
    FlowRecord {
        packets: flood.packets.map(scale),
        bytes: flood.bytes.map(scale),
        duration_millis: Some(10_000 * epoch_count),
        ..flood
    }
}

#[track_caller]
fn assert_rates(output: &EpochReport, expected_syn_rate: u64, expected_total: u64) {
    let totals = output.evidence.flood_totals;
    for (rate, expected) in [
        (output.report.activity.flood_rates[&Vector::Syn], expected_syn_rate),
        (totals.packets_per_second, expected_total),
        (totals.bits_per_second / 8 / 600, expected_total),
    ] {
        assert!(rate.abs_diff(expected) <= expected / 20, "rate={rate} expected={expected}");
    }
}

#[test]
fn flood_that_changes_its_target_family_or_vector_keeps_its_rate() {
    let mut member = create_noiseless_member();
    for index in 0..12 {
        let vector = if index % 4 == 3 { Vector::Dns } else { Vector::Syn };
        let source = ["45.0.0.1", "2a05::1"][usize::from(index % 3 == 2)];
        assert_rates(&member.run_epoch([create_flood(vector, source, index)]), 200_000, 200_000);
    }
}

#[test]
fn concurrent_floods_add_up_whenever_their_records_arrive() {
    let mut member = create_noiseless_member();
    for index in 0..18 {
        let long_record = extend_record(create_flood(Vector::Syn, "46.0.0.1", 2), 1, 6);
        let floods = [Vector::Syn, Vector::Dns].map(|it| create_flood(it, "45.0.0.1", 1));
        let records = floods.into_iter().chain((index % 6 == 5).then_some(long_record));
        let output = member.run_epoch(records);
        if index >= 5 {
            assert_rates(&output, 400_000, 600_000);
        }
    }
}

#[test]
fn fast_exporter_does_not_replace_the_rate_of_a_slow_one_until_that_is_overdue() {
    for (fast_count, slow_count) in [(1, 3), (1, 6), (2, 6), (3, 6)] {
        let mut member = create_noiseless_member();
        let fast = extend_record(create_flood(Vector::Syn, "45.0.0.1", 1), 1, fast_count);
        let slow = extend_record(create_flood(Vector::Syn, "46.0.0.1", 1), 4, slow_count);
        for index in 1..=6 * slow_count {
            let has_slow = index % slow_count == 0 && index <= 3 * slow_count;
            let records = (index % fast_count == 0).then_some(fast).into_iter();
            let output = member.run_epoch(records.chain(has_slow.then_some(slow)));
            let expected = match index {
                _ if (slow_count..4 * slow_count).contains(&index) => 1_000_000,
                _ if index > 4 * slow_count + fast_count => 200_000,
                _ => continue,
            };
            assert_rates(&output, expected, expected);
            let rate = output.evidence.flooded_destinations[0].packets_per_second;
            assert_eq!(rate, output.evidence.flood_totals.packets_per_second, "index={index}");
        }
    }
}

#[test]
fn falling_rate_of_one_exporter_shows_with_its_next_record() {
    for epoch_count in [1, 6] {
        let mut member = create_noiseless_member();
        for factor in [5, 5, 3, 1] {
            run_idle_epochs(&mut member, epoch_count - 1);
            let record =
                extend_record(create_flood(Vector::Syn, "45.0.0.1", 1), factor, epoch_count);
            assert_rates(&member.run_epoch([record]), factor * 200_000, factor * 200_000);
        }
    }
}

#[test]
fn rate_of_a_region_excludes_its_flooded_prefixes() {
    let (mut member, mut rng) = (create_noiseless_member(), SeededRng::seed_from_u64(1));
    for _ in 0..8 {
        let src_addr = parse_address("46.0.0.1");
        let carpet = create_spoofed_flood(SPOOFED_SYNS, 150_000, 100, &mut rng).into_iter();
        let carpet = carpet.map(|it| FlowRecord { src_addr, bytes: Some(600), ..it });
        let output = member.run_epoch(carpet.chain([create_flood(Vector::Syn, "45.0.0.1", 120)]));
        assert_eq!(output.evidence.flooded_destinations.len(), 2);
        assert_rates(&output, 350_000, 350_000);
    }
}

#[test]
fn noise_of_many_light_floods_does_not_raise_their_total() {
    for (vector, prefix_rate) in
        [(Vector::Dns, 20_000), (Vector::Dns, 40_000), (Vector::Syn, 20_000), (Vector::Syn, 90_000)]
    {
        let mut member = create_idle_member();
        let create_records = |index| {
            let dst_addr = [198, 18, index, 1].into();
            let records = create_senders(vector, 45 + index, 4, prefix_rate / 4).into_iter();
            records.map(move |record| FlowRecord { dst_addr, ..record })
        };
        let run_epoch =
            |_| member.run_epoch((0..40).flat_map(create_records)).evidence.flood_totals;
        let rates = Vec::from_iter((0..30).map(run_epoch).map(|it| it.packets_per_second));
        let ratio = rates[6..].iter().sum::<u64>() as f64 / (24 * 40 * prefix_rate) as f64;
        assert!((0.7..1.1).contains(&ratio), "{vector} prefix_rate={prefix_rate}: {rates:?}");
    }
}
