//! What results disclose, as `docs/concepts/privacy.md` documents it. The tests run the default
//! detector, sketch and merge in this process.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};
use std::num::NonZeroU32;
use std::ops::Range;

use sodalis_detect::{Counter, Detector, MemberSettings};
use sodalis_flow::{FlowRecord, protocol};
use sodalis_mpc::merge_plaintext;
use sodalis_protocol::{DetectionSettings, Epoch};
use sodalis_sketch::{
    Attributes, Findings, Layout, LayoutParameters, Report, Sharing, build_sketch,
    open_folded_component, split_sketch,
};

const SOURCE: IpAddr = IpAddr::V4(Ipv4Addr::new(11, 7, 93, 1));
const SOURCE_PREFIX: &str = "11.7.93.0/24";
const MIN_REPORTERS: usize = 3;

/// Returns the detector of a member whose unused space got 10,000 packets from each of `sources`,
/// sampled at 1 in 1,000. A forged packet and a real one have the same record.
fn count_probes(sources: &[IpAddr], consortium: &DetectionSettings) -> Detector {
    let settings = MemberSettings {
        address_space: vec!["198.18.0.0/16".parse().unwrap()],
        unused_space: vec!["198.18.128.0/18".parse().unwrap()],
        ..MemberSettings::default()
    };
    let create_probe = |src_addr, index| FlowRecord {
        src_addr,
        dst_addr: [198, 18, 128, index].into(),
        protocol: Some(protocol::TCP),
        src_port: Some(40_000),
        dst_port: Some(23),
        tcp_flags: Some(0x02),
        packets: Some(1),
        sampling_interval: NonZeroU32::new(1000),
        ..FlowRecord::EMPTY
    };
    let mut counter = Counter::new(&settings.address_space, &settings.unused_space);
    for &source in sources {
        counter.add_records(&Vec::from_iter((0..10).map(|index| create_probe(source, index))));
    }
    let mut detector = Detector::new(consortium, &settings, 10).unwrap();
    detector.set_noise_key([1; 32]);
    detector.add_counts(&counter.take_counts());
    detector
}

fn detect_probes(sources: &[IpAddr]) -> Report {
    count_probes(sources, &DetectionSettings::default()).close_epoch(Epoch(1)).report
}

/// Returns the reports of six members, of which those at `reporter_indices` saw [`SOURCE`].
fn create_reports(reporter_indices: &[usize]) -> Vec<Report> {
    let list_sources = |index| Vec::from_iter(reporter_indices.contains(&index).then_some(SOURCE));
    (0..6).map(|index| detect_probes(&list_sources(index))).collect()
}

fn merge_reports(reports: &[Report]) -> Findings {
    let layout = Layout::new(&LayoutParameters::default(), &[1; 32], 1);
    let sketches = Vec::from_iter(reports.iter().map(|report| build_sketch(&layout, report).0));
    merge_plaintext(&layout, &sketches, MIN_REPORTERS)
}

fn list_sources(reports: &[Report]) -> Vec<String> {
    merge_reports(reports).sources.iter().map(|source| source.prefix.to_string()).collect()
}

/// Returns `report` with heavy votes for the /24s at `indices`, counted from 11.0.0.0.
fn add_sources(mut report: Report, indices: Range<u32>) -> Report {
    for index in indices {
        let address = Ipv4Addr::from_bits((11 << 24) + (index << 8));
        report.add_host(address.into(), 1 << 20, Attributes::default());
    }
    report
}

/// Returns a report with a vote for every /24 of 11.0.0.0/12.
fn create_sweep() -> Report {
    add_sources(Report::default(), 0..1 << 12)
}

#[test]
fn forged_probes_show_who_reported_a_source() {
    // Member 0 is the prober. The secret is whether the other reporter is member 1 or member 2.
    let mut cases = [1, 2].map(|reporter_index| create_reports(&[0, reporter_index]));
    assert_eq!(merge_reports(&cases[0]), merge_reports(&cases[1]), "without probes");
    cases[0][1] = detect_probes(&[SOURCE, SOURCE]);
    cases[1][1] = detect_probes(&[SOURCE]);
    let [first, second] = cases.map(|reports| list_sources(&reports));
    assert!(first.is_empty());
    assert_eq!(second, [SOURCE_PREFIX]);
}

#[test]
fn absence_shows_what_a_member_reported() {
    let cases = [4, 5].map(|reporter_index| create_reports(&[0, 1, reporter_index]));
    assert_eq!(merge_reports(&cases[0]), merge_reports(&cases[1]), "with all members");
    let [first, second] = cases.map(|reports| list_sources(&reports[..5]));
    assert_eq!(first, [SOURCE_PREFIX]);
    assert!(second.is_empty());
}

#[test]
fn absence_shows_the_size_of_a_member() {
    let cases = [10, 90].map(|source_count| {
        let indices = [0..100, 0..100, 0..0, 0..0, source_count..100, 0..source_count];
        indices.map(|indices| add_sources(Report::default(), indices))
    });
    assert_eq!(merge_reports(&cases[0]), merge_reports(&cases[1]), "with all members");
    let [small, large] = cases.map(|reports| list_sources(&reports[..5]).len());
    assert_eq!([small, large], [90, 10]);
}

/// [`SOURCE`] sends in epoch 1 only, and its reporters repeat their votes at random.
#[test]
fn repeated_absences_show_what_one_absence_hides() {
    let consortium = DetectionSettings {
        vote_lifetime_seconds: 600,
        vote_repeat_percent: 50,
        ..DetectionSettings::default()
    };
    let [first, second] = [4, 5].map(|reporter_index| {
        let mut detectors = [0, 1, 2, 3, 4].map(|index| {
            let sources = Vec::from_iter([0, 1, reporter_index].contains(&index).then_some(SOURCE));
            let mut detector = count_probes(&sources, &consortium);
            detector.set_noise_key([index; 32]);
            detector.close_epoch(Epoch(1));
            detector
        });
        Vec::from_iter((2..22).map(|epoch| {
            list_sources(&detectors.each_mut().map(|it| it.close_epoch(Epoch(epoch)).report))
        }))
    });
    assert_eq!(first[0], second[0], "after one absence");
    assert!(first.iter().any(|sources| *sources == [SOURCE_PREFIX]));
    assert!(second.iter().all(Vec::is_empty));
}

/// Returns the sources that are released only because the first `sweeper_count` members sweep.
fn expose_sources(sweeper_count: usize, reporter_indices: &[usize]) -> Vec<String> {
    let mut reports = create_reports(reporter_indices);
    assert!(list_sources(&reports).is_empty(), "released without a sweep");
    reports[..sweeper_count].fill_with(create_sweep);
    list_sources(&reports)
}

#[test]
fn sweep_of_one_member_exposes_a_source_with_two_reporters() {
    let sources = expose_sources(1, &[4, 5]);
    assert_eq!(sources, [SOURCE_PREFIX]);
}

#[test]
fn sweeps_of_two_members_expose_a_source_with_one_reporter() {
    let sources = expose_sources(2, &[5]);
    assert_eq!(sources, [SOURCE_PREFIX]);
}

#[test]
fn sweep_of_a_known_ipv6_prefix_exposes_a_source_with_two_reporters() {
    let mut reports = create_reports(&[]);
    let mut add_source = |member_index: usize, segment| {
        let address = Ipv6Addr::new(0x2a00, 1, segment, 0, 0, 0, 0, 1);
        reports[member_index].add_host(address.into(), 1, Attributes::default());
    };
    (4..6).for_each(|member_index| add_source(member_index, 0x5d));
    (0..256).for_each(|segment| add_source(0, segment));
    let sources = list_sources(&reports);
    assert_eq!(sources, ["2a00:1:5d::/48"]);
}

/// Returns the findings if member 5, which reports 100 scanners, has fewer and more sources than
/// rows. Members 0 and 1 vote for those scanners, and for `incomplete_reports`.
fn merge_below_and_above_capacity() -> [Findings; 2] {
    let scanners = Vec::from_iter((0..100).map(|index| IpAddr::from([11, 7, index, 1])));
    [60_000, 90_000].map(|source_count| {
        let mut reports = create_reports(&[]);
        reports[..2].fill_with(|| detect_probes(&scanners));
        reports[..2].iter_mut().for_each(|report| report.activity.is_incomplete = true);
        reports[5] = add_sources(detect_probes(&scanners), 1 << 16..(1 << 16) + source_count);
        merge_reports(&reports)
    })
}

#[test]
fn two_members_learn_that_a_third_is_over_capacity() {
    let [below, above] = merge_below_and_above_capacity().map(|it| it.activity.incomplete_reports);
    assert_eq!([below, above], [false, true]);
}

#[test]
fn min_packets_shows_that_a_reporter_is_over_capacity() {
    let has_source_without_row = merge_below_and_above_capacity()
        .map(|findings| findings.sources.iter().any(|source| source.min_packets == 0));
    assert_eq!(has_source_without_row, [false, true]);
}

#[test]
fn any_two_groups_read_a_report() {
    let layout = Layout::new(&LayoutParameters::new_minimal(), &[1; 32], 1);
    let sketch = build_sketch(&layout, &detect_probes(&[SOURCE])).0;
    for group_count in [3, 4] {
        let pairs = (0..group_count).flat_map(|last| (0..last).map(move |first| [first, last]));
        let shards = split_sketch(&sketch, Sharing::new(group_count, 0), &[0; 32]);
        for pair in pairs {
            for (shard, split) in shards.iter().enumerate() {
                let mut blobs = pair.map(|group| split.select_shares(group)).concat();
                blobs.sort();
                blobs.dedup();
                let mut sum = vec![0; layout.get_shard_size(shard)];
                open_folded_component(&layout, shard, &blobs).unwrap().read_bytes(0, &mut sum);
                assert!(sum == sketch.get_shard(shard), "groups={pair:?} shard={shard}");
            }
        }
    }
}

#[test]
fn forged_packets_list_any_address() {
    let sources = list_sources(&create_reports(&[0, 1, 2]));
    assert_eq!(sources, [SOURCE_PREFIX]);
}
