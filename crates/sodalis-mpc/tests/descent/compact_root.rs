//! A compact root yields the findings of a bitmap, whatever bytes a member sends.

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use sodalis_sketch::{
    Attributes, Findings, InvalidShard, LayoutParameters, LayoutPreset, Report, Sharing, Sketch,
    build_sketch, split_sketch,
};

use crate::oracle::compute_findings;
use crate::support::{Consortium, assert_contained, draw_reports, get_ipv4_host};

/// The 32 words of a root are half of the mask's one word, so the other half is padding.
const MASK_SIZE: usize = 8;

/// Each of the two IPv4 shards has 2,048 cells, of which a member can vote for 8.
fn create_small_parameters() -> LayoutParameters {
    LayoutParameters { compact_root_votes: Some(16), ..LayoutParameters::new_minimal() }
}

/// It holds every report of [`draw_reports`]. A root has several chunks of word gates.
pub fn create_parameters() -> LayoutParameters {
    LayoutParameters {
        ipv4_scope: "11.0.0.0/10".parse().unwrap(),
        ipv4_row_capacity: 256,
        ipv6_row_capacity: 512,
        compact_root_votes: Some(64),
        ..LayoutParameters::new_minimal()
    }
}

/// The cases use Boolean circuits; word gates for the words alone; and word gates for the cells too.
#[test]
fn findings_equal_those_of_the_reports_with_each_method() {
    let cases =
        [(5, 3), (40, 4), (129, 3), (230, 3), (200, 4), (300, 4), (360, 5), (520, 6), (20, 9)];
    for (seed, (member_count, min_reporters)) in (0..).zip(cases) {
        let consortium = Consortium::new(&create_parameters(), min_reporters, seed);
        let mut reports = draw_reports(member_count, seed);
        // One /24 has exactly enough votes, and its neighbour in the same word lacks one.
        for (index, report) in reports.iter_mut().rev().take(min_reporters).enumerate() {
            report.add_host(get_ipv4_host(16_383, 1), 1, Attributes::default());
            if index > 0 {
                report.add_host(get_ipv4_host(16_381, 1), 1, Attributes::default());
                report.add_host(get_ipv4_host(16_380, 1), 1, Attributes::default());
            }
        }
        let findings = consortium.merge_both_ways(&consortium.build_sketches(&reports));
        assert_eq!(findings, compute_findings(&reports, min_reporters), "{member_count} members");
    }
}

#[test]
fn every_triple_of_four_groups_has_the_same_findings() {
    let (consortium, reports) = (Consortium::new(&create_parameters(), 3, 0), draw_reports(130, 0));
    let sketches = consortium.build_sketches(&reports).into_iter().enumerate();
    let split = |(member, sketch)| split_sketch(&sketch, Sharing::new(4, member % 4), &[0; 32]);
    let shares = Vec::from_iter(sketches.map(split));
    for group_indices in [[0, 1, 2], [0, 1, 3], [0, 2, 3], [1, 2, 3]] {
        assert_eq!(consortium.merge_shares(&shares, group_indices), compute_findings(&reports, 3));
    }
}

#[test]
fn dense_masks_are_named_and_count_as_no_votes() {
    for member_count in [8, 140] {
        let consortium = Consortium::new(&create_parameters(), 3, 0);
        let mut reports = draw_reports(member_count, 0);
        let mut sketches = consortium.build_sketches(&reports);
        let mut invalid_shards = Vec::new();
        for (contributor_index, byte) in [(2, 0xff), (6, 0x5b)] {
            reports[contributor_index] = Report::default();
            sketches[contributor_index] = Sketch::new(&consortium.layout);
            for shard in [0, 1] {
                sketches[contributor_index].get_shard_mut(shard).fill(byte);
                invalid_shards.push(InvalidShard { contributor_index, shard });
            }
        }
        let expected = Findings { invalid_shards, ..compute_findings(&reports, 3) };
        assert_eq!(consortium.merge_both_ways(&sketches), expected, "{member_count} members");
    }
}

#[test]
fn shard_without_a_valid_member_releases_nothing() {
    let consortium = Consortium::new(&create_parameters(), 3, 0);
    let mut sketches = consortium.build_sketches(&vec![Report::default(); 130]);
    sketches.iter_mut().for_each(|sketch| sketch.get_shard_mut(0).fill(0xff));
    let findings = consortium.merge_both_ways(&sketches);
    assert_eq!((findings.invalid_shards.len(), findings.sources.len()), (130, 0));
}

#[test]
fn random_table_under_a_sparse_mask_adds_at_most_one_vote() {
    let mut changed_count = 0;
    for seed in 0..40 {
        let consortium = Consortium::new(&create_parameters(), 3, seed);
        let mut reports = draw_reports(8, seed);
        reports.resize(if seed % 8 == 0 { 140 } else { 8 }, Report::default());
        let mut sketches = consortium.build_sketches(&reports);
        let rng = &mut StdRng::seed_from_u64(seed);
        for shard in [0, 1] {
            let mask_size = consortium.layout.get_cell_count(shard) / 64 / 8;
            rng.fill(&mut sketches[0].get_shard_mut(shard)[mask_size..]);
        }
        let findings = consortium.merge_both_ways(&sketches);
        let without_vote = compute_findings(&reports[1..], 3);
        assert_contained(&without_vote, &findings, &format!("seed={seed}"));
        assert_contained(&findings, &compute_findings(&reports, 2), &format!("seed={seed}"));
        changed_count += usize::from(findings.sources != without_vote.sources);
    }
    assert!(changed_count > 20, "the random tables changed only {changed_count} results");
}

#[test]
fn bits_that_pad_the_mask_are_no_votes() {
    for member_count in [5, 140] {
        let consortium = Consortium::new(&create_small_parameters(), 3, 0);
        let mut sketches = consortium.build_sketches(&vec![Report::default(); member_count]);
        for sketch in &mut sketches {
            sketch.get_shard_mut(0)[MASK_SIZE - 1..].fill(0xff);
        }
        assert_eq!(consortium.merge_both_ways(&sketches), Findings::default());
    }
}

#[test]
fn votes_beyond_the_capacity_cost_the_lightest_sources_and_are_marked() {
    let consortium = Consortium::new(&create_small_parameters(), 3, 0);
    let mut report = Report::default();
    for offset in 0..64 {
        let weight = if offset < 8 { 1000 } else { 1 };
        report.add_host(get_ipv4_host(61 * offset, 1), weight, Attributes::default());
    }
    let findings = consortium.merge_both_ways(&consortium.build_sketches(&vec![report; 5]));
    assert_eq!((findings.sources.len(), findings.truncated), (16, true));
    for host in (0..8).map(|offset| get_ipv4_host(61 * offset, 1)) {
        assert!(findings.sources.iter().any(|source| source.prefix.contains(&host)), "{host}");
    }
}

/// Chance fills some shard before the layout is full, so the sources are 90% of its capacity.
#[test]
fn large_layout_keeps_scattered_and_clustered_sources() {
    let parameters = LayoutParameters::default().apply_preset(LayoutPreset::Large);
    let consortium = Consortium::new(&parameters, 3, 0);
    for stride in [1, 397] {
        let mut report = Report::default();
        for index in 0..29_500 {
            report.add_host(get_ipv4_host(stride * index, 9), 1, Attributes::default());
        }
        assert_eq!(build_sketch(&consortium.layout, &report).1, Default::default());
        let reports = vec![report; 3];
        let findings = consortium.merge_plaintext(&consortium.build_sketches(&reports));
        assert!(findings == compute_findings(&reports, 3), "stride={stride}");
    }
}

/// The shards are smaller than a bitmap of their cells, and all but one release nothing.
#[test]
fn large_layout_releases_a_single_source() {
    let parameters = LayoutParameters::default().apply_preset(LayoutPreset::Large);
    let (consortium, mut report) = (Consortium::new(&parameters, 3, 0), Report::default());
    report.add_host(get_ipv4_host(7, 9), 1, Attributes::default());
    let reports = vec![report; 3];
    let findings = consortium.merge_both_ways(&consortium.build_sketches(&reports));
    assert_eq!((findings.sources.len(), findings), (1, compute_findings(&reports, 3)));
}
