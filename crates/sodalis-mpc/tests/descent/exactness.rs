//! Within the capacities, the findings equal the oracle's.

use bytes::Bytes;
use futures::executor::block_on;
use futures::future::try_join_all;
use sodalis_mpc::testing::connect_parties;
use sodalis_mpc::{InputEvent, MpcError, PartyIndex, evaluate_shard};
use sodalis_sketch::{
    Attributes, Findings, LayoutParameters, Report, ShardInput, ShareError, Sharing, split_sketch,
};

use crate::oracle::compute_findings;
use crate::support::{Consortium, draw_reports};

#[test]
fn plaintext_merge_equals_oracle() {
    let mut host_count = 0;
    for seed in 0..200 {
        let (member_count, min_reporters) = (5 + seed as usize % 43, 1 + seed as usize % 7);
        let consortium = Consortium::with_spare_rows(min_reporters, seed);
        let reports = draw_reports(member_count, seed);
        let findings = consortium.merge_plaintext(&consortium.build_sketches(&reports));
        assert_eq!(findings, compute_findings(&reports, min_reporters), "seed={seed}");
        host_count += findings.sources.iter().map(|source| source.hosts.len()).sum::<usize>();
    }
    assert!(host_count > 2000, "the reports released only {host_count} hosts");
}

#[test]
fn secure_merge_equals_oracle() {
    let cases = [(5, 3), (5, 5), (5, 6), (7, 2), (12, 4), (40, 3), (65, 11), (1000, 3)];
    for (seed, (member_count, min_reporters)) in (0..).zip(cases) {
        let consortium = Consortium::with_spare_rows(min_reporters, seed);
        let reports = draw_reports(member_count, seed);
        let findings = consortium.merge_both_ways(&consortium.build_sketches(&reports));
        assert_eq!(findings, compute_findings(&reports, min_reporters), "seed={seed}");
    }
}

/// The first member's first shard is invalid, which every triple must find too.
#[test]
fn every_triple_of_four_groups_computes_the_plaintext_merge() {
    for (seed, (member_count, min_reporters)) in (0..).zip([(7, 3), (40, 3), (200, 3), (65, 11)]) {
        let consortium = Consortium::with_spare_rows(min_reporters, seed);
        let mut sketches = consortium.build_sketches(&draw_reports(member_count, seed));
        sketches[0].get_shard_mut(0).fill(0xff);
        let expected = consortium.merge_plaintext(&sketches);
        assert!(!expected.sources.is_empty() && expected.invalid_shards.len() == 1);
        let split = |(member, sketch)| split_sketch(sketch, Sharing::new(4, member % 4), &[0; 32]);
        let shares = Vec::from_iter(sketches.iter().enumerate().map(split));
        for triple in [[0, 1, 2], [0, 1, 3], [0, 2, 3], [1, 2, 3]] {
            assert_eq!(
                consortium.merge_shares(&shares, triple),
                expected,
                "seed={seed} {triple:?}"
            );
        }
    }
}

#[test]
fn default_layout_covers_the_first_and_last_address_in_scope() {
    let consortium = Consortium::new(&LayoutParameters::default(), 3, 0);
    let mut reports = draw_reports(6, 0);
    let hosts =
        ["0.0.0.0", "223.255.255.255", "2000::", "200f:ffff::", "2400::", "2c0f:ffff:ffff:ffff::"];
    for host in hosts.map(|host| host.parse().unwrap()) {
        reports[..3].iter_mut().for_each(|report| report.add_host(host, 1, Attributes::default()));
    }
    let expected = compute_findings(&reports, 3);
    for host in ["224.0.0.0", "1fff::", "2010::", "2c10::"].map(|host| host.parse().unwrap()) {
        reports.iter_mut().for_each(|report| report.add_host(host, 1, Attributes::default()));
    }
    assert_eq!(consortium.merge_both_ways(&consortium.build_sketches(&reports)), expected);
}

#[test]
fn two_reporters_release_nothing_and_three_release_the_host() {
    let consortium = Consortium::new(&LayoutParameters::new_minimal(), 3, 0);
    let mut reports = vec![Report::default(); 5];
    let host = "11.2.3.4".parse().unwrap();
    for member in [0, 0, 4] {
        reports[member].add_host(host, 9, Attributes::default());
    }
    assert_eq!(
        consortium.merge_both_ways(&consortium.build_sketches(&reports)),
        Findings::default()
    );

    reports[2].add_host(host, 9, Attributes::default());
    let findings = consortium.merge_both_ways(&consortium.build_sketches(&reports));
    assert_eq!(findings.sources.len(), 1);
    assert_eq!(findings.sources[0].hosts, ["11.2.3.4/32".parse().unwrap()]);
    assert_eq!(findings.intermediate_prefixes, ["11.2.3.0/28".parse().unwrap()]);
}

#[test]
fn malformed_blob_is_an_error_on_another_thread() {
    let consortium = Consortium::new(&LayoutParameters::new_minimal(), 3, 0);
    let shares = [vec![Bytes::from_static(b"short")], vec![Bytes::new()]];
    let input = ShardInput { id: [0; 32], table_seed: [0; 16], sample_seed: [0; 32], shares };
    let manifest = InputEvent::Manifest {
        manifest_hash: [2; 32],
        inputs: vec![input],
        band_contributor_count: 1,
    };
    let parameters = consortium.create_parameters(1);
    let parties = PartyIndex::ALL.into_iter().zip(connect_parties());
    let future = try_join_all(parties.map(|(party, channel)| {
        let events = futures::stream::iter([manifest.clone()]);
        evaluate_shard(channel, party, &consortium.layout, 1, &parameters, events)
    }));
    let outcome = std::thread::scope(|scope| scope.spawn(|| block_on(future)).join().unwrap());
    assert_eq!(outcome, Err(MpcError::Component(ShareError::UnknownFormat { shard: 1, size: 5 })));
}
