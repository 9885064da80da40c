//! `sodalis replay` and `sodalis evaluate`.

use std::fs;
use std::path::Path;
use std::process::Output;
use std::sync::atomic::{AtomicU8, Ordering};

use sodalis_generator::{Detail, Findings};
use sodalis_protocol::ledger::{EpochResult, Status};
use tempfile::TempDir;

use crate::support::{create_command, format_all, list_prefixes};

const FIRST_EPOCH: u64 = 179_921_880;
const MEMBER_SETTINGS: &str =
    "address_space = ['198.18.0.0/16']\nunused_space = ['198.18.128.0/18']\n";

fn run_in(directory: &Path, arguments: &str) -> Output {
    create_command(arguments).current_dir(directory).output().unwrap()
}

/// Returns the standard output of a command that must succeed.
fn run_successfully(directory: &Path, arguments: &str) -> String {
    let output = run_in(directory, arguments);
    assert!(output.status.success(), "{arguments}: {}", String::from_utf8_lossy(&output.stderr));
    String::from_utf8(output.stdout).unwrap()
}

fn read_lines<T: serde::de::DeserializeOwned>(path: &Path) -> Vec<T> {
    let text = fs::read_to_string(path).unwrap();
    text.lines().map(|line| serde_json::from_str(line).unwrap()).collect()
}

/// Returns `count` goflow2 records of Telnet probes from `source` that end in `epoch`.
fn format_probes(source: &str, epoch: u64, count: usize) -> String {
    let end_nanos = (epoch * 10 + 9) * 1_000_000_000;
    static NEXT_TARGET: AtomicU8 = AtomicU8::new(0);
    let create_record = || {
        serde_json::json!({
            "type": "IPFIX", "time_flow_start_ns": end_nanos, "time_flow_end_ns": end_nanos,
            "src_addr": source, "dst_addr": format!("198.18.128.{}", NEXT_TARGET.fetch_add(1, Ordering::Relaxed)), "proto": "TCP", "src_port": 40_000,
            "dst_port": 23, "tcp_flags": 2, "packets": 1, "bytes": 44, "sampling_rate": 1000,
        })
    };
    (0..count).map(|_| format!("{}\n", create_record())).collect()
}

fn write_member(directory: &Path, name: &str, files: &[String]) {
    let path = directory.join("members").join(name);
    fs::create_dir_all(&path).unwrap();
    fs::write(path.join("member.toml"), MEMBER_SETTINGS).unwrap();
    for (index, records) in files.iter().enumerate() {
        fs::write(path.join(format!("collector-{index}.jsonl")), records).unwrap();
    }
}

#[test]
fn replay_equals_the_ground_truth_and_verifies() {
    let directory = TempDir::new().unwrap();
    let path = directory.path();
    run_successfully(
        path,
        "generate --output . --members 5 --epochs 3 --collectors-per-member 2 --scenario light \
         --records-per-second 200 --formats ipfix,netflow9,netflow5,sflow",
    );
    run_successfully(path, "replay . --groups 4 --output results.jsonl");
    run_successfully(path, "verify results.jsonl --consortium results.consortium.toml");

    let results: Vec<Findings> = read_lines(&path.join("results.jsonl"));
    let expected: Vec<Findings> = read_lines(&path.join("truth.jsonl"));
    assert_eq!(results.len(), 3);
    for (result, expected) in results.iter().zip(&expected) {
        assert!(!expected.sources.is_empty());
        assert_eq!(format_all(result.list_differences(expected, Detail::Complete)), [""; 0]);
    }
}

#[test]
fn late_records_count_in_their_epoch_and_gaps_are_withheld() {
    // Longer than the aggregators' window of open epochs.
    const LAST_EPOCH: u64 = FIRST_EPOCH + 300;
    let directory = TempDir::new().unwrap();
    let path = directory.path();
    let settings = "scan_window_seconds = 10\nscan_min_service_addresses = 0";
    fs::write(path.join("detection.toml"), settings).unwrap();
    for name in ["m1", "m2", "m3", "m4", "m5", "m6"] {
        let last_probe_count = if name == "m6" { 0 } else { 5 };
        let first_file = format_probes("45.0.0.1", FIRST_EPOCH, 2)
            + &format_probes("45.0.0.1", FIRST_EPOCH + 1, 4)
            + &format_probes("46.0.0.1", LAST_EPOCH, last_probe_count)
            + &format_probes("45.0.0.1", FIRST_EPOCH, 2);
        write_member(path, name, &[first_file, format_probes("45.0.0.1", FIRST_EPOCH, 1)]);
    }
    let arguments = "replay . --output results.jsonl --state-dir state";
    run_successfully(path, arguments);
    run_successfully(path, "verify results.jsonl --consortium state/consortium.toml");
    assert!(!run_in(path, arguments).status.success());

    let results: Vec<EpochResult> = read_lines(&path.join("results.jsonl"));
    let [first, second, gap @ .., last] = &results[..] else { panic!("too few results") };
    assert_eq!((first.epoch.0, last.epoch.0), (FIRST_EPOCH, LAST_EPOCH));
    assert_eq!(list_prefixes(first), ["45.0.0.0/24"]);
    assert_eq!((second.status, second.sources.len()), (Status::Published, 0));
    assert!(gap.iter().all(|result| result.status == Status::Withheld));
    assert_eq!(list_prefixes(last), ["46.0.0.0/24"]);
    assert_eq!(format_all(&last.contributors), ["m1", "m2", "m3", "m4", "m5"]);
}

#[test]
fn unused_exporter_settings_and_a_file_in_another_time_zone_are_named() {
    let directory = TempDir::new().unwrap();
    let path = directory.path();
    for (name, offset) in [("m1", 0), ("m2", 0), ("m3", 0), ("m4", 0), ("m5", 360)] {
        write_member(path, name, &[format_probes("45.0.0.1", FIRST_EPOCH + offset, 1)]);
    }
    let settings = format!("{MEMBER_SETTINGS}exporters = [{{ address = '192.0.2.1' }}]");
    fs::write(path.join("members/m1/member.toml"), settings).unwrap();

    let stderr = String::from_utf8(run_in(path, "replay . --output results.jsonl").stderr).unwrap();

    let warnings: Vec<_> = stderr.lines().filter(|line| line.starts_with("warning: ")).collect();
    let [unused, isolated] = warnings[..] else { panic!("{stderr}") };
    assert!(unused.contains("m1/collector-0.jsonl: the file names no exporter"), "{unused}");
    assert!(isolated.contains("m5/collector-0.jsonl: its records, from"), "{isolated}");
}

#[test]
fn invalid_directory_gets_an_error_that_names_the_cause() {
    let probes = format_probes("45.0.0.1", FIRST_EPOCH, 1);
    let cases = [
        (
            "members/m1/old.jsonl",
            format_probes("45.0.0.1", 1, 1),
            "1970-01-01T00:00:10Z in ./members/m1/old.jsonl",
        ),
        ("members/m1/broken.jsonl", probes.clone() + "{", "broken.jsonl: line 2"),
        ("members/m1/member.toml", "address_space = ['198.18/16']".into(), "\"198.18/16\" is not"),
        ("members/m 2/member.toml", MEMBER_SETTINGS.into(), "m 2 does not name a member"),
        ("members/m2/flows.jsonl", probes.clone(), "m2/member.toml"),
        ("detection.toml", "scan_window = 10".into(), "unknown field `scan_window`"),
    ];
    for (file, contents, expected) in cases {
        let directory = TempDir::new().unwrap();
        let path = directory.path();
        write_member(path, "m1", std::slice::from_ref(&probes));
        fs::create_dir_all(path.join(file).parent().unwrap()).unwrap();
        fs::write(path.join(file), contents).unwrap();
        fs::write(path.join("results.jsonl"), "earlier results").unwrap();

        let output = run_in(path, "replay . --output results.jsonl");

        let stderr = String::from_utf8(output.stderr).unwrap();
        assert!(!output.status.success() && stderr.contains(expected), "{file}: {stderr}");
        assert_eq!(fs::read_to_string(path.join("results.jsonl")).unwrap(), "earlier results");
    }
}

#[test]
fn evaluate_shows_sources_sensitivity_and_faults() {
    let directory = TempDir::new().unwrap();
    let path = directory.path();
    let records = format_probes("47.0.0.1", 1, 9)
        + &format_probes("45.0.0.1", FIRST_EPOCH, 2)
        + &format_probes("45.0.0.1", FIRST_EPOCH + 1, 3)
            .replace("\"tcp_flags\":2", "\"tcp_flags\":0")
        + &format_probes("46.0.0.1", FIRST_EPOCH, 2);
    write_member(path, "m1", &[records]);

    let stdout = run_successfully(
        path,
        "evaluate members/m1 --from 2027-01-01T00:00:00Z --output epochs.jsonl",
    );

    // 5 probes in 600 s, of which 1 in 1,000 is sampled and 1 in 2^18 hits the unused /18.
    let expected_parts = [
        "would report: 1\n  45.0.0.0/24",
        "2184534 packets/s",
        "3 TCP records have no flags",
        "Scans of used space          yes, from 16000 packets in 600 s",
        "SYN floods                   yes, from 167 packets/s",
    ];
    assert!(expected_parts.iter().all(|part| stdout.contains(part)), "{stdout}");
    let epochs: Vec<serde_json::Value> = read_lines(&path.join("epochs.jsonl"));
    let hosts: Vec<_> = epochs.iter().map(|epoch| epoch["hosts"].to_string()).collect();
    assert_eq!(hosts, ["[]", "[\"45.0.0.1/32\"]"]);

    write_member(
        path,
        "m2",
        &[format_probes("45.0.0.1", FIRST_EPOCH, 3).replace("\"tcp_flags\":2", "\"tcp_flags\":0")],
    );
    let stdout = run_successfully(path, "evaluate members/m2");
    assert!(stdout.contains("SYN floods                   no: export TCP flags"), "{stdout}");
}
