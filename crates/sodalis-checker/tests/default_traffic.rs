//! Compares the checker's model of the detection rules with the product, for the default traffic and
//! the default settings. It needs no cluster, so the machine's load cannot change the outcome.

mod common;

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::{BufWriter, Write};
use std::ops::Range;
use std::path::Path;
use std::process::Command;

use clap::Parser;
use ipnet::IpNet;
use serde::Deserialize;
use sodalis_checker::agent::TrafficOptions;
use sodalis_checker::ipfix::encode_messages;
use sodalis_checker::records::RecordGenerator;
use sodalis_checker::workload::{Behavior, SCAN_THRESHOLD, Workload};

const EPOCH_SECONDS: u64 = 10;
/// A warm-up and a whole flood window.
const EPOCHS: Range<u64> = 180_000_000..180_000_009;
const ADDRESS_SPACE: [&str; 2] = ["198.18.0.0/16", "2001:db8:100::/40"];
const UNUSED_SPACE: [&str; 2] = ["198.18.128.0/18", "2001:db8:180::/44"];

#[derive(Parser)]
struct Arguments {
    #[command(flatten)]
    traffic: TrafficOptions,
}

/// A line of `sodalis evaluate --output`.
#[derive(Deserialize)]
struct EpochReport {
    epoch: u64,
    hosts: BTreeSet<IpNet>,
    evidence: Evidence,
}

#[derive(Deserialize)]
struct Evidence {
    warnings: Vec<serde_json::Value>,
}

/// Writes the settings and all records of the first member to `directory`.
fn write_recording(directory: &Path, workload: &Workload, records_per_second: u64) {
    let settings = format!("address_space = {ADDRESS_SPACE:?}\nunused_space = {UNUSED_SPACE:?}\n");
    fs::write(directory.join("member.toml"), settings).unwrap();
    let [address_space, unused_space] =
        [ADDRESS_SPACE, UNUSED_SPACE].map(|space| space.map(|prefix| prefix.parse().unwrap()));
    let generator = RecordGenerator::new(0, &address_space, &unused_space).unwrap();
    let ordinary_records = generator.create_ordinary_records(workload.seed);
    let mut file = BufWriter::new(File::create(directory.join("edge.ipfix")).unwrap());
    let mut sequence_number = 0;
    for epoch in EPOCHS {
        let records = generator.create_records(workload, epoch);
        let chunks = records.chunks(records.len().div_ceil(EPOCH_SECONDS as usize));
        for (export_time, chunk) in (epoch * EPOCH_SECONDS..).zip(chunks) {
            let records = ordinary_records.iter().cycle().take(records_per_second as usize);
            for mut message in encode_messages(&Vec::from_iter(records.chain(chunk).copied())) {
                file.write_all(message.stamp_header(export_time as u32, sequence_number)).unwrap();
                sequence_number += message.record_count;
            }
        }
    }
    file.flush().unwrap();
}

fn list_expected_hosts(workload: &Workload, epoch: u64) -> BTreeSet<IpNet> {
    let mut sightings = workload.list_sightings(epoch);
    sightings.retain(|sighting| sighting.behavior.get_reported_kind().is_some());
    // The next epoch's markers of stale votes reach the threshold in this one.
    sightings.extend(workload.list_sightings(epoch + 1).into_iter().filter(|sighting| {
        matches!(sighting.behavior, Behavior::Scan { previous_probe_count: SCAN_THRESHOLD.., .. })
    }));
    let addresses = sightings.iter().filter(|it| it.member_index == 0).map(|it| it.address);
    addresses.map(|it| IpNet::new_assert(it, if it.is_ipv4() { 32 } else { 64 }).trunc()).collect()
}

#[test]
fn member_reports_exactly_the_expected_hosts_within_its_memory_limit() {
    let options = Arguments::parse_from(["test"]).traffic;
    let workload = Workload {
        seed: options.seed,
        members: (1..=8).map(|number| format!("m{number:02}")).collect(),
        epoch_ms: 1000 * EPOCH_SECONDS,
        collector_count: 1,
        bulk_source_count: options.bulk_sources,
        has_edge_probes: false,
    };
    let directory = tempfile::tempdir().unwrap();
    write_recording(directory.path(), &workload, options.records_per_second);
    let report_file = tempfile::NamedTempFile::new().unwrap();
    let mut command = Command::new(common::locate_binary());
    command.arg("evaluate").arg(directory.path()).arg("--output").arg(report_file.path());
    let output = command.output().unwrap();
    assert!(output.status.success(), "{output:?}");

    let text = fs::read_to_string(report_file.path()).unwrap();
    assert_eq!(text.lines().count(), EPOCHS.count());
    // The first epoch of a recording gives no flood verdict.
    for line in text.lines().skip(1) {
        let EpochReport { epoch, hosts, evidence } = serde_json::from_str(line).unwrap();
        let expected_hosts = list_expected_hosts(&workload, epoch);
        let wrong_hosts = Vec::from_iter(hosts.symmetric_difference(&expected_hosts));
        assert!(
            wrong_hosts.is_empty(),
            "epoch {epoch}: {} hosts differ from the {} expected ones, such as {}",
            wrong_hosts.len(),
            expected_hosts.len(),
            wrong_hosts[0]
        );
        assert!(evidence.warnings.is_empty(), "epoch {epoch}: {:?}", evidence.warnings);
    }
}
