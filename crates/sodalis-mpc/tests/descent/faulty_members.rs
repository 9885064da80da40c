//! A member that sends arbitrary bytes gets at most one vote a cell.

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use sodalis_sketch::{Findings, InvalidShard, Report, ShardLayout};

use crate::oracle::compute_findings;
use crate::support::{Consortium, assert_contained, draw_reports};

#[test]
fn dense_shards_are_named_and_count_as_no_votes() {
    let consortium = Consortium::with_spare_rows(3, 0);
    let mut reports = draw_reports(70, 0);
    let mut sketches = consortium.build_sketches(&reports);
    let rng = &mut StdRng::seed_from_u64(0);
    let shards = 0..consortium.layout.get_shard_count();
    for shard in shards.clone() {
        sketches[2].get_shard_mut(shard).fill(0xff);
        rng.fill(sketches[66].get_shard_mut(shard));
    }
    (reports[2], reports[66]) = (Report::default(), Report::default());
    let name_shards = |contributor_index| {
        shards.clone().map(move |shard| InvalidShard { contributor_index, shard })
    };
    let invalid_shards = [2, 66].into_iter().flat_map(name_shards).collect();
    let expected = Findings { invalid_shards, ..compute_findings(&reports, 3) };
    assert_eq!(consortium.merge_both_ways(&sketches), expected);
}

#[test]
fn shard_without_a_valid_member_releases_nothing() {
    let consortium = Consortium::with_spare_rows(3, 0);
    let mut sketches = consortium.build_sketches(&vec![Report::default(); 5]);
    for shard in 0..consortium.layout.get_shard_count() {
        sketches.iter_mut().for_each(|sketch| sketch.get_shard_mut(shard).fill(0xff));
    }
    let findings = consortium.merge_both_ways(&sketches);
    assert_eq!(findings.invalid_shards.len(), 5 * consortium.layout.get_shard_count());
    assert_eq!(Findings { invalid_shards: Vec::new(), ..findings }, Findings::default());
}

#[test]
fn random_tables_under_a_sparse_root_add_at_most_one_vote() {
    let mut changed_count = 0;
    for seed in 0..40 {
        let consortium = Consortium::with_spare_rows(3, seed);
        let reports = draw_reports(8, seed);
        let mut sketches = consortium.build_sketches(&reports);
        let rng = &mut StdRng::seed_from_u64(seed);
        for shard in 0..consortium.layout.get_shard_count() {
            let cell_count = match consortium.layout.get_shard_layout(shard) {
                ShardLayout::Prefixes(family, _) => family.cell_count,
                ShardLayout::Activity(activity) => activity.get_cell_count(),
            };
            rng.fill(&mut sketches[0].get_shard_mut(shard)[cell_count / 8..]);
        }
        let findings = match seed % 8 {
            0 => consortium.merge_both_ways(&sketches),
            _ => consortium.merge_plaintext(&sketches),
        };
        let without_vote = compute_findings(&reports[1..], 3);
        assert_contained(&without_vote, &findings, &format!("seed={seed}"));
        assert_contained(&findings, &compute_findings(&reports[1..], 2), &format!("seed={seed}"));
        changed_count += usize::from(findings.sources != without_vote.sources);
    }
    assert!(changed_count > 20, "the random tables changed only {changed_count} results");
}
