//! Checks the decoders, the detector and the plaintext merge against the ground truth, in memory.

use std::collections::BTreeSet;
use std::io;
use std::net::{Ipv4Addr, SocketAddr};

use rayon::prelude::*;
use sodalis_detect::{Counter, Detector, MemberSettings};
use sodalis_flow::{Decoder, ExporterPolicy};
use sodalis_generator::{
    AddressPlan, DatagramSink, Detail, Feed, Findings, Format, Generator, LogicalClock, Scenario,
    Traffic, TrafficParameters,
};
use sodalis_protocol::{DetectionSettings, Epoch};
use sodalis_sketch::{Layout, LayoutParameters, LayoutPreset, Sketch, build_sketch};

const FIRST_EPOCH: u64 = 179_876_160;

/// A collector without a socket.
struct Collector<'a> {
    decoder: Decoder,
    counter: Counter,
    detector: &'a mut Detector,
}

impl DatagramSink for Collector<'_> {
    fn write_batch(
        &mut self,
        batch: &[u8],
        datagram_bytes: usize,
        unix_millis: u64,
    ) -> io::Result<()> {
        let exporter_addr = SocketAddr::from((Ipv4Addr::LOCALHOST, 50_000));
        let mut records = Vec::new();
        for datagram in batch.chunks(datagram_bytes) {
            assert!(datagram.len() <= 1472, "a datagram has {} bytes", datagram.len());
            self.decoder
                .decode_datagram(exporter_addr, unix_millis, datagram, &mut records)
                .unwrap();
        }
        self.counter.add_records(&records);
        if self.counter.get_byte_count() > 1 << 20 {
            self.detector.add_counts(&self.counter.take_counts());
        }
        Ok(())
    }
}

fn create_layout(preset: LayoutPreset, epoch: u64) -> Layout {
    Layout::new(&LayoutParameters::default().apply_preset(preset), &[7; 32], epoch)
}

/// Returns the member's sketch of each epoch. Members have one or two collectors.
fn build_sketches(
    traffic: &Traffic,
    preset: LayoutPreset,
    member_index: usize,
    epoch_count: u64,
) -> Vec<Sketch> {
    let addresses = AddressPlan::new(member_index);
    let settings = MemberSettings {
        address_space: addresses.get_address_space(),
        unused_space: addresses.get_unused_space(),
        detection: Default::default(),
    };
    let epoch_seconds = traffic.get_parameters().epoch_seconds;
    let mut detector =
        Detector::new(&DetectionSettings::default(), &settings, epoch_seconds).unwrap();
    let collector_count = 1 + member_index % 2;
    let build_epoch = |epoch| {
        for collector_index in 0..collector_count {
            let collector = Collector {
                decoder: Decoder::new(ExporterPolicy::default()),
                counter: Counter::new(&settings.address_space, &settings.unused_space),
                detector: &mut detector,
            };
            let feed = Feed { member_index, collector_index, collector_count };
            let mut generator = Generator::new(traffic, feed, collector);
            let export = generator.export_epoch(epoch, &mut LogicalClock).unwrap();
            let mut collector = generator.into_sink();
            collector.detector.add_counts(&collector.counter.take_counts());
            let counters = collector.decoder.get_exporter_health().remove(0).counters;
            assert_eq!(
                (counters.records, counters.sequence_gaps),
                (export.statistics.record_count, 0),
                "{feed:?}"
            );
        }
        build_sketch(&create_layout(preset, epoch), &detector.close_epoch(Epoch(epoch)).report).0
    };
    (FIRST_EPOCH..FIRST_EPOCH + epoch_count).map(build_epoch).collect()
}

/// Asserts that every epoch equals the ground truth, and returns the last one's findings.
fn check_epochs(parameters: TrafficParameters, epoch_count: u64) -> Findings {
    check_epochs_with_settings(parameters, epoch_count, LayoutPreset::Default, 3)
}

fn check_epochs_with_settings(
    parameters: TrafficParameters,
    epoch_count: u64,
    preset: LayoutPreset,
    min_reporters: usize,
) -> Findings {
    let traffic = Traffic::new(parameters.clone()).unwrap().with_min_reporters(min_reporters);
    let contributors: Vec<usize> = (0..parameters.member_count).collect();
    let mut sketches: Vec<_> = contributors
        .par_iter()
        .map(|&index| build_sketches(&traffic, preset, index, epoch_count).into_iter())
        .collect();
    let mut actual = Findings::default();
    for epoch in FIRST_EPOCH..FIRST_EPOCH + epoch_count {
        let epoch_sketches: Vec<Sketch> = sketches.iter_mut().flat_map(Iterator::next).collect();
        let merged = sodalis_mpc::merge_plaintext(
            &create_layout(preset, epoch),
            &epoch_sketches,
            min_reporters,
        );
        let json = serde_json::json!({
            "sources": merged.sources,
            "intermediate_prefixes": merged.intermediate_prefixes,
            "activity": merged.activity,
        });
        actual = serde_json::from_value(json).unwrap();
        let expected = traffic.compute_findings(epoch, &contributors);
        let detail = parameters.scenario.get_detail();
        let marks = [merged.truncated, merged.activity.incomplete_reports];
        // At this rate, the default memory limit evicts probes, which may be a light scanner's first ones.
        let has_evictions = parameters.scenario == Scenario::SpoofedUnused
            && parameters.records_per_second >= 5_000_000;
        let has_marks = detail == Detail::Partial || has_evictions;
        assert_eq!(marks, [has_marks; 2], "epoch {epoch} of {parameters:?}");
        let differences = actual.list_differences(&expected, detail);
        assert!(
            differences.is_empty(),
            "epoch {epoch} of {parameters:?} has {} differences, such as: {}",
            differences.len(),
            differences[0]
        );
    }
    actual
}

fn create_parameters(
    scenario: Scenario,
    member_count: usize,
    records_per_second: u64,
) -> TrafficParameters {
    TrafficParameters {
        seed: 11,
        scenario,
        member_count,
        epoch_seconds: 10,
        first_epoch: FIRST_EPOCH,
        records_per_second,
        formats: Format::ALL.to_vec(),
        is_stateless: false,
    }
}

#[test]
fn light_traffic_equals_ground_truth_in_every_format() {
    let findings = check_epochs(create_parameters(Scenario::Light, 10, 1_000), 32);
    for kind in ["scan", "flood"] {
        for length in [24, 48] {
            let is_example = |source: &sodalis_generator::Source| {
                source.kinds.contains(kind) && source.prefix.prefix_len() == length
            };
            assert!(findings.sources.iter().any(is_example), "no /{length} {kind} is released");
        }
    }
    assert!(findings.sources.iter().any(|source| source.min_members == 5));
}

/// In epoch 31 of this seed, a member sees one ping flooder at the threshold beside one just below it.
#[test]
fn light_ping_flooders_equal_ground_truth() {
    check_epochs(
        TrafficParameters { seed: 1, ..create_parameters(Scenario::Light, 10, 1_000) },
        35,
    );
}

#[test]
fn typical_traffic_equals_ground_truth() {
    let findings = check_epochs(create_parameters(Scenario::Typical, 6, 20_000), 3);
    assert!(findings.sources.len() > 1_000, "only {} sources", findings.sources.len());
}

/// The bands of 20 members are 6 and 10.
#[test]
fn typical_traffic_fits_the_large_layout_and_equals_ground_truth_at_a_higher_threshold() {
    let parameters = create_parameters(Scenario::Typical, 20, 1_000);
    let findings = check_epochs_with_settings(parameters, 2, LayoutPreset::Large, 6);
    let bands = BTreeSet::from_iter(findings.sources.iter().map(|source| source.min_members));
    assert_eq!(bands, [6, 10].into());
}

/// The flood threshold is then only 50 sampled packets, which scans and backscatter must not reach.
#[test]
fn typical_traffic_equals_ground_truth_in_one_second_epochs() {
    let parameters = create_parameters(Scenario::Typical, 6, 500_000);
    check_epochs(TrafficParameters { epoch_seconds: 1, ..parameters }, 2);
}

#[test]
#[ignore = "sends 1B records"]
fn spoofed_flood_releases_only_real_sources() {
    for scenario in [Scenario::SpoofedFlood, Scenario::SpoofedUnused] {
        let findings = check_epochs(create_parameters(scenario, 5, 5_000_000), 2);
        assert!(findings.sources.len() > 1_000, "only {} sources", findings.sources.len());
    }
}

#[test]
#[ignore = "compares 1M sources"]
fn outbreak_releases_every_source() {
    let findings = check_epochs(create_parameters(Scenario::Outbreak, 5, 0), 2);
    assert!(findings.sources.len() > 1_000_000, "only {} sources", findings.sources.len());
}

/// At this rate, the /24s of some flooders also hold busy ordinary clients.
#[test]
#[ignore = "sends 2B records"]
fn busy_typical_traffic_equals_ground_truth() {
    let parameters = create_parameters(Scenario::Typical, 12, 1_000_000);
    let formats = vec![Format::Ipfix];
    check_epochs(TrafficParameters { seed: 508, formats, ..parameters }, 16);
}
