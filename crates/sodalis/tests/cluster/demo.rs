//! `sodalis demo`.

use std::io::{BufRead, BufReader};
use std::path::Path;
use std::process::Stdio;

use nix::sys::signal::Signal;
use sodalis_protocol::ledger::{EpochResult, Status};
use sodalis_protocol::{GroupId, GroupSet};
use tempfile::TempDir;

use crate::support::{
    EXACT_RESULT_SETTINGS, acquire_cluster_permit, create_command, list_command_lines, send_signal,
    wait_until,
};

fn has_leftovers(temporary_directory: &Path) -> bool {
    !list_command_lines(temporary_directory).is_empty()
        || temporary_directory.read_dir().unwrap().next().is_some()
}

#[test]
fn demo_prints_sources_without_one_group_and_leaves_nothing() {
    let _permit = acquire_cluster_permit();
    let [temporary, working] = [(); 2].map(|()| TempDir::new().unwrap());
    std::fs::write(working.path().join("settings.toml"), EXACT_RESULT_SETTINGS).unwrap();
    let mut command = create_command(
        "demo --epochs 2 --epoch-seconds 4 --output results.jsonl --settings settings.toml",
    );
    let output = command.env("TMPDIR", temporary.path()).current_dir(&working).output().unwrap();

    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    assert!(!has_leftovers(temporary.path()));
    let json = std::fs::read_to_string(working.path().join("results.jsonl")).unwrap();
    let result: EpochResult = serde_json::from_str(json.lines().last().unwrap()).unwrap();
    assert_eq!((result.status, result.contributors.len()), (Status::Published, 6));
    assert_eq!(
        GroupSet::from_iter(result.signatures.into_keys()),
        GroupSet::FOUR.without(GroupId::A)
    );
    let stdout = String::from_utf8(output.stdout).unwrap();
    assert!(
        result.sources.iter().any(|source| stdout.contains(&source.prefix.to_string())),
        "{stdout}"
    );
}

#[test]
fn verify_accepts_the_output_of_the_demo_and_counts_its_window_gaps() {
    let _permit = acquire_cluster_permit();
    let working = TempDir::new().unwrap();
    std::fs::write(working.path().join("settings.toml"), EXACT_RESULT_SETTINGS).unwrap();
    let [_, verification] = [
        "demo --epochs 1 --epoch-seconds 4 --output results.jsonl --settings settings.toml --dir demo",
        "verify results.jsonl --consortium demo/consortium.toml",
    ]
    .map(|arguments| {
        let output = create_command(arguments).current_dir(&working).output().unwrap();
        assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
        String::from_utf8(output.stdout).unwrap()
    });
    // After a slow start, the output also has the epochs before the first one with traffic.
    let results = std::fs::read_to_string(working.path().join("results.jsonl")).unwrap();
    let gap_count = results.matches(r#""window_gap_contributors":[""#).count();
    let expected = format!("and {gap_count} have window_gap_contributors");
    assert!(gap_count > 0 && verification.contains(&expected), "{verification}");
}

#[test]
fn interrupted_or_killed_demo_leaves_nothing() {
    let _permit = acquire_cluster_permit();
    for signal in [Signal::SIGINT, Signal::SIGKILL] {
        let temporary = TempDir::new().unwrap();
        let mut command = create_command("demo --epochs 1000");
        let mut demo = command
            .env("TMPDIR", temporary.path())
            .stdout(Stdio::null())
            .stderr(Stdio::piped())
            .spawn()
            .unwrap();
        let mut lines = BufReader::new(demo.stderr.take().unwrap()).lines();
        assert!(lines.any(|line| line.unwrap().starts_with("Sending")), "the demo did not start");
        // Twelve aggregators, six gateways, and the process that removes the directory.
        assert_eq!(list_command_lines(temporary.path()).len(), 19);

        send_signal(demo.id(), signal);
        demo.wait().unwrap();

        assert!(signal == Signal::SIGKILL || !has_leftovers(temporary.path()));
        wait_until("nothing is left", || (!has_leftovers(temporary.path())).then_some(()));
    }
}
