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
    /// Whether the sender overloads three other members in the epoch before.
    has_outbreak: bool,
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
        if self.has_outbreak {
            let mut reports = reports.clone();
            for (report, number) in (0..70_000).flat_map(|it| [1, 2, 3].map(|index| (index, it))) {
                let host = get_host(family, (1 << 22) + number);
                reports[report].add_host(host, 6 * RECORD_WEIGHT, Attributes::default());
            }
            self.merge_reports(2, &reports, &mut releases);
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
        for source in self.merge_reports(3, &reports, &mut releases).sources {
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
    assert_reader_fails_after(shapes, is_scattered, has_earlier_result, false);
}

fn assert_reader_fails_after(
    shapes: &[(Family, LayoutPreset)],
    is_scattered: bool,
    has_earlier_result: bool,
    has_outbreak: bool,
) {
    let mut attributed_counts = Vec::new();
    for &(family, preset) in shapes {
        let scenario = Scenario {
            family,
            preset,
            is_scattered,
            has_earlier_result,
            has_outbreak,
            adjusts_weights: false,
        };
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

#[test]
fn overload_of_three_other_members_does_not_end_the_protection_of_released_sources() {
    assert_reader_fails_after(&SHAPES[..3], true, true, true);
}

/// Unlike the IPv4 sources of such an overload, these need no forging.
#[test]
fn overload_of_three_other_members_does_not_end_the_protection_against_one_ipv6_network() {
    assert_reader_fails_after(&SHAPES[2..], false, false, true);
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

/// Returns the hosts that 12 results name without and with the adjustment. Three members have `bots`, of which an
/// earlier result has released the first `released_count`.
fn count_named_bots(shape_index: usize, bots: &[u32], released_count: usize) -> [usize; 2] {
    let (family, preset) = SHAPES[shape_index];
    let [earlier_reports, reports] = [&bots[..released_count], bots].map(|bots| {
        let mut report = Report::default();
        for &number in bots {
            report.add_host(get_host(family, number), 6 * RECORD_WEIGHT, Attributes::default());
        }
        vec![report; 3]
    });
    [false, true].map(|adjusts_weights| {
        let scenario = Scenario {
            family,
            preset,
            is_scattered: true,
            has_earlier_result: false,
            has_outbreak: false,
            adjusts_weights,
        };
        let mut releases = RecentReleases::default();
        let sources = (0..=12).flat_map(|epoch| {
            let reports = if epoch == 0 { &earlier_reports } else { &reports };
            scenario.merge_reports(epoch, reports, &mut releases).sources
        });
        BTreeSet::from_iter(sources.flat_map(|source| source.hosts)).len()
    })
}

fn draw_bots(range: usize, count: usize) -> Vec<u32> {
    let numbers = rand::seq::index::sample(&mut StdRng::seed_from_u64(1), range, count);
    numbers.into_iter().map(|number| number as u32).collect()
}

/// The large layout has votes for under half of these bots.
#[test]
fn adjusted_weights_name_as_much_of_a_large_botnet_as_the_counted_ones() {
    let [counted, adjusted] = count_named_bots(1, &draw_bots(1 << 23, 70_000), 0);
    assert!(
        counted > 45_000 && adjusted > counted * 95 / 100,
        "{adjusted} against {counted} hosts"
    );
}

#[test]
fn released_part_of_a_growing_botnet_leaves_votes_for_the_rest() {
    let [counted, adjusted] = count_named_bots(1, &draw_bots(1 << 23, 70_000), 20_000);
    println!("{adjusted} against {counted} hosts");
    assert!(adjusted > counted * 82 / 100, "{adjusted} against {counted} hosts");
}

#[test]
#[should_panic(expected = "the protection delays over 15% of the hosts")]
fn released_part_of_a_growing_botnet_delays_at_most_15_percent_of_it() {
    let [counted, adjusted] = count_named_bots(1, &draw_bots(1 << 23, 70_000), 20_000);
    assert!(
        adjusted > counted * 85 / 100,
        "the protection delays over 15% of the hosts: {adjusted} against {counted}"
    );
}

/// The networks have 1,000 to 10,000 bots, which together exceed the votes of the large layout.
#[test]
fn ipv6_networks_with_different_numbers_of_bots_take_turns() {
    let list_network =
        |it: u32| draw_bots(1 << 19, 1000 * it as usize).into_iter().map(move |bot| it << 24 | bot);
    let [counted, adjusted] =
        count_named_bots(3, &Vec::from_iter((1..=10).flat_map(list_network)), 0);
    println!("{adjusted} against {counted} hosts");
    assert!(counted > 0 && adjusted >= counted * 90 / 100, "{adjusted} against {counted} hosts");
}
