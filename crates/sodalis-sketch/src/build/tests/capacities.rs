//! Secret limits keep every stated capacity, and stay within the tables.

use std::sync::Arc;

use super::member::*;
use crate::build::baseline::Baseline;
use crate::build::rank::{CLASS_COUNT, Histogram, Rank};
use crate::{Attributes, CountBaselines, Overflow, Parallelism, Report, SketchBuilder};

/// Returns a member whose baselines are absent, or far above the spare capacity.
fn create_member(number: u64, shard: usize) -> Member {
    let mut member = Member::new(Some(create_key(number)), shard, 0);
    if number % 2 == 1 {
        let mut baseline = Baseline::default();
        let ranks = (0..50_000).map(|index| Rank::new(get_ordinary_weight(index) as u32, 0));
        baseline.add_epoch(&Histogram::from_ranks(ranks), 50_000);
        let levels = std::array::from_fn(|_| baseline.clone());
        member.baselines =
            Arc::new(CountBaselines { shards: vec![levels; PORT_SHARD + 1], ipv4_shard_count: 16 });
    }
    member
}

#[test]
fn stated_capacity_of_rows_is_kept_with_the_heaviest_eighth() {
    for number in 0..12 {
        let mut member = create_member(number, IPV4_SHARD);
        let (mut report, sources) = (Report::default(), member.list_probes(8192));
        for (index, &source) in sources.iter().enumerate() {
            add_prefix(&mut report, source, LIGHT_WEIGHT + RECORD_WEIGHT * u64::from(index < 512));
        }
        let shard = member.run_epoch(report);
        assert_eq!(count_rows(&member.layout, (IPV4_SHARD, &shard), &sources[..512]), 512);
        let row_count = count_rows(&member.layout, (IPV4_SHARD, &shard), &sources);
        assert!((4096..=4096 + 1280).contains(&row_count), "row_count={row_count}");
    }
}

#[test]
fn ipv6_reports_within_the_stated_capacity_lose_nothing() {
    for number in 0..12 {
        let member = create_member(number, IPV6_SHARD);
        let (layout, mut report) = (&member.layout, Report::default());
        // A scattered source has 5 rows. One of the prober's /32 has 2, and shares up to 18 more.
        let scattered_count = 1630 * (number / 2) / 5;
        let scattered = (0..scattered_count).map(|index| get_scattered_source(layout, index));
        let sources = scattered.chain(member.list_probes((8192 - 18 - 5 * scattered_count) / 2));
        for (index, source) in (0..).zip(sources) {
            add_prefix(&mut report, source, get_ordinary_weight(index));
        }
        let builder = SketchBuilder::new(
            layout,
            &[&report],
            member.create_secrets(),
            Parallelism::SEQUENTIAL,
        );
        (0..PORT_SHARD).for_each(|shard| drop(builder.build_shard(shard)));
        assert_eq!(builder.sum_overflow(), Overflow::default(), "number={number}");
    }
}

#[test]
fn scattered_ipv6_sources_keep_2200_votes_with_the_heaviest_256() {
    for number in 0..6 {
        let mut member = create_member(number, IPV6_SHARD);
        let sources =
            Vec::from_iter((0..5000).map(|index| get_scattered_source(&member.layout, index)));
        let mut report = Report::default();
        for (index, &source) in sources.iter().enumerate() {
            add_prefix(&mut report, source, LIGHT_WEIGHT + RECORD_WEIGHT * u64::from(index < 256));
        }
        let shard = member.run_epoch(report);
        let parents =
            Vec::from_iter(sources.iter().map(|it| it.get_ancestor(crate::Level::V6Slash40)));
        let rows =
            read_field(&member.layout, (IPV6_SHARD, &shard), &parents, crate::RowField::Children);
        let has_vote = |row: &&[u64]| **row == [1, 0, 0, 0];
        assert_eq!(rows.chunks(4).take(256).filter(has_vote).count(), 256, "number={number}");
        assert!(rows.chunks(4).filter(has_vote).count() >= 2200, "number={number}");
    }
}

#[test]
fn root_votes_stay_between_the_stated_capacity_and_the_density_limit() {
    for number in 0..4 {
        let mut member = create_member(number, IPV4_SHARD);
        let mut report = Report::default();
        for source in member.list_probes(90_000) {
            report.add_vote(source, LIGHT_WEIGHT, Attributes::default());
        }
        let shard = member.run_epoch(report);
        let count: u32 = shard.bytes[..90_000 / 8].iter().map(|byte| byte.count_ones()).sum();
        assert!((70_577..=70_577 + 4384).contains(&count), "count={count}");
    }
}

#[test]
fn baselines_survive_a_change_of_the_shard_count() {
    let member = Member::new(Some(create_key(0)), IPV4_SHARD, 320).learn_baselines();
    let parameters = crate::LayoutParameters::default().adapt_to_members(400);
    let layout = crate::Layout::new(&parameters, &[1; 32], 0);
    let secrets = crate::SecretLimits::new(&layout, &create_key(0), member.baselines);
    let counts = secrets
        .baselines
        .shards
        .iter()
        .map(|levels| levels[0].get_cumulative_count(CLASS_COUNT - 1));
    assert_eq!(Vec::from_iter(counts), [&[10.0; 32][..], &[0.0; 2]].concat());
}
