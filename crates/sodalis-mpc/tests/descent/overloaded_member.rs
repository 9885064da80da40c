//! A sender overloads one member, and reads from the result which released sources that member reported.

use std::collections::BTreeSet;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};
use std::sync::Arc;

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use sodalis_mpc::merge_plaintext;
use sodalis_sketch::{
    Attributes, Family, Findings, Layout, LayoutParameters, LayoutPreset, Parallelism,
    RecentReleases, Report, SecretLimits, Sketch, SketchBuilder,
};

const MEMBER_COUNT: usize = 8;
const SCANNER_COUNT: usize = 300;
/// The detector's weight of one record.
const RECORD_WEIGHT: u64 = 60;
const SHAPES: [(Family, LayoutPreset); 4] = [
    (Family::Ipv4, LayoutPreset::Default),
    (Family::Ipv4, LayoutPreset::Large),
    (Family::Ipv6, LayoutPreset::Default),
    (Family::Ipv6, LayoutPreset::Large),
];

#[derive(Clone, Copy, Debug)]
struct Scenario {
    family: Family,
    preset: LayoutPreset,
    /// Whether the sender's sources are scattered over the address space, and not consecutive.
    is_scattered: bool,
    /// Whether an earlier result has released the scanners.
    has_earlier_result: bool,
    adjusts_weights: bool,
}

/// Returns a host in the /24 or /48 `number`, counted from 32.0.0.0 or 2a00::.
fn get_host(family: Family, number: u32) -> IpAddr {
    match family {
        Family::Ipv4 => Ipv4Addr::from_bits((32 << 24) + (number << 8) + 7).into(),
        Family::Ipv6 => Ipv6Addr::from_bits((0x2a00 << 112) + (u128::from(number) << 80)).into(),
    }
}

impl Scenario {
    /// Returns the scanners that the sender attributes to member 0, and those that member 0 has reported.
    /// It attributes those that have lost their host or their release.
    fn run_reader(self) -> [BTreeSet<IpAddr>; 2] {
        let (family, mut rng) = (self.family, StdRng::seed_from_u64(1));
        let mut reports = vec![Report::default(); MEMBER_COUNT];
        let mut scanners = vec![BTreeSet::new(); MEMBER_COUNT];
        for number in rand::seq::index::sample(&mut rng, 1 << 16, SCANNER_COUNT) {
            let host = get_host(family, number as u32);
            for member in rand::seq::index::sample(&mut rng, MEMBER_COUNT, 3) {
                reports[member].add_host(host, 6 * RECORD_WEIGHT, Attributes::default());
                scanners[member].insert(host);
            }
        }
        let mut releases = RecentReleases::default();
        if self.has_earlier_result {
            self.merge_reports(1, &reports, &mut releases);
        }
        let (count, range) =
            if family == Family::Ipv4 { (200_000, 1 << 23) } else { (20_000, 1 << 28) };
        for index in 0..count {
            let number = if self.is_scattered {
                rng.random_range(1 << 20..range)
            } else {
                (1 << 20) + index
            };
            reports[0].add_host(
                get_host(family, number),
                100 * RECORD_WEIGHT,
                Attributes::default(),
            );
        }
        if self.is_scattered && self.has_earlier_result {
            // The sender also fills the networks of the released scanners.
            for host in (0..1 << 16).map(|number| get_host(family, number)) {
                if scanners.iter().all(|it| !it.contains(&host)) {
                    reports[0].add_host(host, 6 * RECORD_WEIGHT, Attributes::default());
                }
            }
        }
        let mut attributed = BTreeSet::from_iter(scanners.iter().flatten().copied());
        for source in self.merge_reports(2, &reports, &mut releases).sources {
            source.hosts.iter().for_each(|host| _ = attributed.remove(&host.addr()));
        }
        [attributed, scanners.swap_remove(0)]
    }

    /// Also adds the result to `releases`.
    fn merge_reports(
        self,
        epoch: u64,
        reports: &[Report],
        releases: &mut RecentReleases,
    ) -> Findings {
        let layout =
            &Layout::new(&LayoutParameters::default().apply_preset(self.preset), &[1; 32], epoch);
        let build_sketch = |(report, member): (&Report, u8)| {
            let (mut report, parallelism) = (Arc::new(report.clone()), Parallelism::SEQUENTIAL);
            let secrets = SecretLimits::new(layout, &[member; 32], Default::default());
            if self.adjusts_weights {
                report.adjust_weights(releases, &secrets, parallelism);
            }
            let builder = SketchBuilder::new(layout, &[&report], Some(secrets), parallelism);
            let build_shard = |shard| builder.build_shard_with_seed(shard, [member; 16]);
            Sketch { shards: (0..layout.get_shard_count()).map(build_shard).collect() }
        };
        let findings =
            merge_plaintext(layout, &Vec::from_iter(reports.iter().zip(0..).map(build_sketch)), 3);
        releases.add_result(epoch, &findings.encode_bytes(), layout).unwrap();
        findings
    }
}

/// Also shows that the reader succeeds against the weights that the detector has counted.
fn assert_reader_fails(
    shapes: &[(Family, LayoutPreset)],
    is_scattered: bool,
    has_earlier_result: bool,
) {
    let mut attributed_counts = Vec::new();
    for &(family, preset) in shapes {
        let scenario =
            Scenario { family, preset, is_scattered, has_earlier_result, adjusts_weights: false };
        let [unadjusted, reported] = scenario.run_reader();
        assert!(unadjusted.is_subset(&reported) && unadjusted.len() > 50, "{scenario:?}");
        let [attributed, _] = Scenario { adjusts_weights: true, ..scenario }.run_reader();
        let counts = [&reported, &unadjusted, &attributed].map(BTreeSet::len);
        println!("{family:?}, {preset:?}: reported, attributed before and after: {counts:?}");
        attributed_counts.push(attributed.len());
    }
    assert_eq!(
        attributed_counts,
        vec![0; shapes.len()],
        "the result names sources of the overloaded member"
    );
}

#[test]
fn overload_from_few_networks_shows_no_source_of_the_member() {
    assert_reader_fails(&SHAPES, false, false);
}

#[test]
fn scattered_overload_shows_no_source_that_a_recent_result_has_released() {
    assert_reader_fails(&SHAPES[..3], true, true);
}

/// The sender's /32s and /40s leave the /48s an eighth of a shard's rows, which is fewer than the scanners.
#[test]
#[should_panic(expected = "the result names sources of the overloaded member")]
fn scattered_overload_shows_no_released_ipv6_source_in_the_large_layout() {
    assert_reader_fails(&SHAPES[3..], true, true);
}

#[test]
#[should_panic(expected = "the result names sources of the overloaded member")]
fn scattered_overload_shows_no_source_in_its_first_result() {
    assert_reader_fails(&SHAPES, true, false);
}

/// The large layout has votes for under half of these bots.
#[test]
fn adjusted_weights_name_as_much_of_a_large_botnet_as_the_counted_ones() {
    let (mut rng, mut report) = (StdRng::seed_from_u64(1), Report::default());
    for number in rand::seq::index::sample(&mut rng, 1 << 23, 70_000) {
        let host = get_host(Family::Ipv4, number as u32);
        report.add_host(host, 6 * RECORD_WEIGHT, Attributes::default());
    }
    let reports = vec![report; 3];
    let [counted, adjusted] = [false, true].map(|adjusts_weights| {
        let (family, preset) = SHAPES[1];
        let scenario = Scenario {
            family,
            preset,
            is_scattered: true,
            has_earlier_result: false,
            adjusts_weights,
        };
        let mut releases = RecentReleases::default();
        let sources = (1..=12)
            .flat_map(|epoch| scenario.merge_reports(epoch, &reports, &mut releases).sources);
        BTreeSet::from_iter(sources.flat_map(|source| source.hosts)).len()
    });
    assert!(
        counted > 45_000 && adjusted > counted * 95 / 100,
        "{adjusted} against {counted} hosts"
    );
}
