//! Past a capacity, detail is lost lightest first, and nothing false is released.

use std::net::Ipv6Addr;
use std::ops::Range;

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use sodalis_sketch::{
    Attributes, Findings, LayoutParameters, Level, Measure, Port, Prefix, Protocol, Report,
    build_sketch,
};

use crate::oracle::compute_findings;
use crate::support::{Consortium, assert_contained, draw_reports, get_ipv4_host};

fn list_ipv4_sources(findings: &Findings) -> Vec<(String, u16)> {
    let sources = findings.sources.iter().filter(|source| source.prefix.addr().is_ipv4());
    sources.map(|source| (source.prefix.to_string(), source.min_members)).collect()
}

#[test]
fn full_tables_lose_no_ipv4_source_and_add_nothing() {
    let mut truncated_count = 0;
    for seed in 0..60 {
        let rng = &mut StdRng::seed_from_u64(seed);
        let parameters = LayoutParameters {
            ipv4_row_capacity: rng.random_range(2..24),
            ipv6_row_capacity: rng.random_range(1..60),
            max_expanded_prefixes: rng.random_range(2..24),
            ..LayoutParameters::new_minimal()
        };
        let consortium = Consortium::new(&parameters, 3, seed);
        let reports = draw_reports(20, seed);
        let sketches = consortium.build_sketches(&reports);
        let findings = match seed % 6 {
            0 => consortium.merge_both_ways(&sketches),
            _ => consortium.merge_plaintext(&sketches),
        };
        let expected = compute_findings(&reports, 3);
        assert_contained(&findings, &expected, &format!("seed={seed}"));
        assert_eq!(list_ipv4_sources(&findings), list_ipv4_sources(&expected), "seed={seed}");
        truncated_count += usize::from(findings.truncated);
    }
    assert!(truncated_count > 30, "only {truncated_count} results were truncated");
}

/// Returns five equal reports of 200 sources, of which the first 10 are the heaviest.
fn create_skewed_reports() -> Vec<Report> {
    let mut report = Report::default();
    for offset in 0..200 {
        let packet_count = if offset < 10 { 5000 } else { 50 };
        let attributes = Attributes::default().with_measure(Measure::Packets, packet_count);
        report.add_host(get_ipv4_host(offset, 1), packet_count, attributes);
    }
    vec![report; 5]
}

#[test]
fn row_capacity_keeps_the_heaviest_rows() {
    let consortium = Consortium::new(&LayoutParameters::new_minimal(), 3, 0);
    let reports = create_skewed_reports();
    assert_eq!(build_sketch(&consortium.layout, &reports[0]).1.dropped_row_count, 200 - 64);
    let findings = consortium.merge_both_ways(&consortium.build_sketches(&reports));
    assert!(findings.truncated);
    assert_eq!(findings.sources.len(), 200);
    assert_eq!(findings.sources[..10], compute_findings(&reports, 3).sources[..10]);
    assert_eq!(findings.sources.iter().filter(|source| source.min_packets > 0).count(), 64);
}

#[test]
fn max_expanded_prefixes_keeps_the_highest_packet_levels() {
    let parameters = LayoutParameters {
        ipv4_row_capacity: 256,
        max_expanded_prefixes: 16,
        ..LayoutParameters::new_minimal()
    };
    let consortium = Consortium::new(&parameters, 3, 0);
    let reports = create_skewed_reports();
    let findings = consortium.merge_both_ways(&consortium.build_sketches(&reports));
    assert!(findings.truncated);
    assert_eq!(findings.sources[..10], compute_findings(&reports, 3).sources[..10]);
    assert!(findings.sources[10..].iter().map(|source| source.min_packets).eq([10; 190]));
    assert_eq!(findings.sources.iter().filter(|source| !source.hosts.is_empty()).count(), 16);
}

#[test]
fn source_without_enough_rows_has_no_detail() {
    let consortium = Consortium::new(&LayoutParameters::new_minimal(), 3, 0);
    let create_report = |member: u32| {
        let mut report = Report::default();
        for offset in 0..250 {
            // Each member's heaviest sources are different ones, and fill its rows.
            let exponent = if offset / 80 == member { 30 + offset % 80 } else { 0 };
            let weight = 1.2_f64.powi(exponent as i32) as u64;
            report.add_host(get_ipv4_host(offset, 1), weight, Attributes::from_bits(u128::MAX));
        }
        report
    };
    let findings =
        consortium.merge_both_ways(&consortium.build_sketches(&[0, 1, 2].map(create_report)));
    assert!(findings.truncated);
    assert_eq!(findings.sources.len(), 250);
    assert!(findings.sources.iter().all(|source| source.get_attributes() == Attributes::default()));
    assert_eq!(findings.intermediate_prefixes, []);
}

/// Each overloaded member has sources of its own, so no released source lacks a row.
#[test]
fn dropped_votes_are_shown_only_from_min_reporters_members() {
    let consortium = Consortium::new(&LayoutParameters::new_minimal(), 3, 0);
    let exceed_limits: [fn(&mut Report, u32); 4] = [
        |report, member| add_sources(report, 1000 * member..1000 * (member + 1)),
        |report, member| add_sources(report, 100 * member..100 * (member + 1)),
        |report, _| {
            let ports = (0..1000).map(|number| (Port { protocol: Protocol::Tcp, number }, 1));
            report.activity.probed_ports = ports.collect();
        },
        |report, _| report.activity.is_incomplete = true,
    ];
    for (index, exceed_limit) in exceed_limits.into_iter().enumerate() {
        for overloaded_count in [2, 3] {
            let mut reports = vec![Report::default(); 5];
            (0..overloaded_count).zip(&mut reports).for_each(|(i, report)| exceed_limit(report, i));
            let findings = consortium.merge_both_ways(&consortium.build_sketches(&reports));
            assert_eq!(
                [findings.truncated, findings.activity.incomplete_reports],
                [overloaded_count == 3; 2],
                "index={index}, overloaded_count={overloaded_count}"
            );
        }
    }
}

fn add_sources(report: &mut Report, offsets: Range<u32>) {
    offsets.for_each(|offset| report.add_host(get_ipv4_host(offset, 1), 1, Attributes::default()));
}

#[test]
fn member_that_reports_every_prefix_passes_the_density_check() {
    let mut report = Report::default();
    (0..4096).for_each(|offset| {
        let weight = 1 + u64::from(offset >= 4096 - 2 * (2048 / 13));
        report.add_host(get_ipv4_host(offset, 1), weight, Attributes::default())
    });
    for seed in 0..20 {
        let consortium = Consortium::new(&LayoutParameters::new_minimal(), 3, seed);
        let findings =
            consortium.merge_plaintext(&consortium.build_sketches(&vec![report.clone(); 5]));
        assert_eq!(findings.invalid_shards, []);
        assert_eq!(findings.sources.len(), 2 * (2048 / 13));
        assert_eq!(findings.sources[0].prefix.to_string(), "11.14.198.0/24", "seed={seed}");
    }
}

#[test]
fn outbreak_of_a_million_prefixes_is_exact() {
    let rng = &mut StdRng::seed_from_u64(0);
    let scattered = rand::seq::index::sample(rng, 224 << 16, 1 << 20).into_vec();
    let contiguous = (45 << 16..61 << 16).collect();
    let one_per_run = (0..224 << 12).map(|run| run * 16).collect();
    for mut indices in [scattered, contiguous, one_per_run] {
        let mut report = Report::default();
        for &index in &indices {
            let prefix = Prefix { level: Level::V4Slash24, index: index as u64 };
            report.add_vote(prefix, rng.random_range(5..9), Attributes::default());
        }
        let consortium = Consortium::new(&LayoutParameters::default(), 1, 0);
        let (sketch, overflow) = build_sketch(&consortium.layout, &report);
        assert_eq!(overflow.dropped_vote_count, 0);
        let findings = consortium.merge_plaintext(&[sketch]);
        indices.sort_unstable();
        let released = findings.sources.iter().map(|source| Prefix::from_network(source.prefix));
        assert!(released.map(|prefix| prefix.unwrap().index as usize).eq(indices));
        assert_eq!(findings.sources.iter().filter(|source| source.min_packets > 0).count(), 65_536);
    }
}

#[test]
fn scattered_ipv6_sources_do_not_displace_the_heaviest() {
    let mut report = Report::default();
    for index in 0..300 {
        let host = Ipv6Addr::new(0x2a00 + index / 256, index % 256 * 256, 1, 2, 0, 0, 0, 0);
        report.add_host(host.into(), 1000 >> index.min(2), Attributes::default());
    }
    let reports = vec![report; 5];
    let consortium = Consortium::new(&LayoutParameters::new_minimal(), 3, 0);
    let findings = consortium.merge_plaintext(&consortium.build_sketches(&reports));
    assert!(findings.sources.len() >= 8, "{} sources from 32 rows", findings.sources.len());
    assert_eq!(findings.sources[..2], compute_findings(&reports, 3).sources[..2]);
}
