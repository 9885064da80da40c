//! `sodalis benchmark`, whose options and figure names are a stable interface.

use std::collections::BTreeMap;

use tempfile::TempDir;

use crate::support::{EXACT_RESULT_SETTINGS, acquire_cluster_permit, create_command};

/// Runs with `options` under the consortium `settings`. Returns success, the figures and stderr.
fn run_benchmark(options: &str, settings: &str) -> (bool, BTreeMap<String, f64>, String) {
    let _permit = acquire_cluster_permit();
    let directory = TempDir::new().unwrap();
    let settings = format!("{EXACT_RESULT_SETTINGS}\n{settings}");
    std::fs::write(directory.path().join("settings.toml"), settings).unwrap();
    let output = create_command(&format!(
        "benchmark --members 5 --nodes-per-group 3 --collectors-per-member 2 --epoch-seconds 3 \
         --scenario light --seed 5 --records-per-second 1000 --settings settings.toml {options}",
    ))
    .current_dir(&directory)
    .output()
    .unwrap();
    let stdout = String::from_utf8(output.stdout).unwrap();
    let lines = stdout.lines().filter_map(|line| line.split_once(": "));
    let figures = lines.map(|(name, value)| (name.to_owned(), value.parse().unwrap())).collect();
    (output.status.success(), figures, String::from_utf8(output.stderr).unwrap())
}

#[test]
fn large_layout_gives_exact_results_from_a_smaller_upload() {
    let (is_success, figures, stderr) =
        run_benchmark("--epochs 1 --layout large --min-reporters 4", "");
    assert!(is_success, "{stderr}");
    assert_eq!((figures["epochs_published"], figures["epochs_wrong"]), (1.0, 0.0));
    // An upload may be repeated on a busy machine, but a default one alone has 8.3 MB.
    assert!(figures["upload_bytes_per_member_epoch"] < 8e6, "{figures:?}");
}

#[test]
fn benchmark_reports_its_figures() {
    let (is_success, figures, stderr) = run_benchmark("--epochs 1", "");
    assert!(is_success, "{stderr}");
    assert_eq!((figures["epochs_published"], figures["epochs_wrong"]), (1.0, 0.0));
    assert_eq!(figures["members_included_percent"], 100.0);
    assert_eq!(figures["records_received"], figures["records_sent"]);
    for name in [
        "records_sent",
        "aggregator_cpu_seconds_per_group_epoch",
        "upload_bytes_per_member_epoch",
        "close_to_result_p50_ms",
        "close_to_result_p99_ms",
    ] {
        assert!(figures[name] > 0.0, "{name} is {}", figures[name]);
    }
}

#[test]
fn results_stay_right_while_leaders_are_killed_and_paused() {
    // Group a's second fault would take its majority, unless its first leader has been restarted.
    let (is_success, figures, stderr) =
        run_benchmark("--epochs 4 --leader-faults kill,pause,pause", "");
    assert!(is_success && stderr.contains("Kill") && stderr.contains("Pause"), "{stderr}");
    assert_eq!(figures["epochs_published"], 4.0);
}

#[test]
fn results_stay_right_while_one_of_four_groups_is_killed_or_paused() {
    let (is_success, figures, stderr) =
        run_benchmark("--epochs 5 --groups 4 --group-faults pause,kill", "");
    assert!(is_success && stderr.contains("a1 a2 a3") && stderr.contains("b1 b2 b3"), "{stderr}");
    assert_eq!((figures["epochs_published"], figures["members_included_percent"]), (5.0, 100.0));
}

#[test]
fn results_stay_right_with_a_starved_node_in_each_group() {
    let (is_success, figures, stderr) = run_benchmark("--epochs 2 --starve a1,b2,c3", "");
    assert!(is_success, "{stderr}");
    assert_eq!(figures["members_included_percent"], 100.0);
}

#[test]
fn benchmark_fails_on_a_wrong_answer() {
    let (is_success, figures, stderr) =
        run_benchmark("--epochs 1", "[detection]\nscan_min_probes = 7");
    assert!(!is_success && stderr.contains("differences from the ground truth"), "{stderr}");
    assert_eq!(figures["epochs_wrong"], 1.0);
}
