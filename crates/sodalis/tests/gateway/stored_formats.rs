//! The commands read the keys, configuration and saved results of each release, and the gateway
//! reads its data directory. See `fixtures/README.md`.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::Arc;

use serde_json::{Value, json};
use sodalis_gateway::Alarm;
use sodalis_host::{SystemHost, write_json_file};
use sodalis_net::tls::Credentials;
use sodalis_protocol::Digest;
use sodalis_protocol::ledger::Outcome;
use sodalis_protocol::testing::TestConsortium;
use sodalis_submitter::{Inclusion, SubmissionRecord, Violation};
use tempfile::TempDir;

use crate::blocklist::{report_probes, wait_for_value};
use crate::support::*;

const FIXTURES: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../fixtures");

fn list_releases() -> Vec<PathBuf> {
    let paths = fs::read_dir(FIXTURES).unwrap().map(|entry| entry.unwrap().path());
    let releases: Vec<_> = paths.filter(|path| path.is_dir()).collect();
    assert!(!releases.is_empty());
    releases
}

/// Runs a shell script in `directory`, with `sodalis` in `PATH`, and returns its output.
#[track_caller]
fn run_script(directory: &Path, script: &str) -> String {
    let binary_directory = Path::new(env!("CARGO_BIN_EXE_sodalis")).parent().unwrap();
    let search_path = format!("{}:{}", binary_directory.display(), std::env::var("PATH").unwrap());
    let mut command = Command::new("bash");
    command.args(["-euxc", script]).current_dir(directory).env("PATH", search_path);
    capture_output(&mut command).unwrap_or_else(|error| panic!("{error}"))
}

/// Copies the contents of `source` to `destination` in a new directory, with the private file
/// modes that git does not keep.
fn copy_fixture(source: &Path, destination: &str) -> TempDir {
    let directory = TempDir::new().unwrap();
    let mut command = Command::new("cp");
    command.arg("-R").arg(source.join(".")).arg(directory.path().join(destination));
    capture_output(&mut command).unwrap();
    run_script(directory.path(), "chmod -R go= .");
    directory
}

/// The certificates are issued again, because the stored ones expire. The scattered space holds the
/// sample of every release: 0.1.0 and 0.2.0 drew theirs from 10.0.0.0/8 as from scattered space.
const CHECK_DEPLOYMENT: &str = r#"
    for process in a/aggregator m1/gateway m1/collector; do
        sodalis keys issue "${process#*/}" --keys "${process%/*}/keys" --output renewed
        cp renewed/tls.* "$process/keys"
        sodalis config check "$process/${process#*/}.toml"
    done
    sodalis sample 10.{0..255}.{12,63,111,203}.0/24 --keys m1/keys |
        grep -F -f - m1/gateway/gateway.toml
    fingerprint=$(sodalis consortium --consortium version-1.toml compare proposal.toml | tail -n 1)
    grep -F "${fingerprint#* }" a.signature
    installed=$(sodalis keys fingerprint --keys a/keys | tail -n 1)
    cp version-1.toml own.toml
    sodalis consortium --consortium own.toml install consortium.toml --keys a/keys \
        --fingerprint "${installed##* }"
    sodalis consortium review proposal.toml | grep '^  ' >expected-differences
    sodalis consortium propose ./*/keys/public.toml --settings settings.toml --start-in 96h \
        --consortium version-1.toml --output next.toml | grep '^  ' | diff - expected-differences
    sodalis consortium sign next.toml --consortium version-1.toml --keys a/keys --output next-signature
"#;

#[test]
fn commands_read_the_fixture_of_every_release() {
    for release in list_releases() {
        let result_count =
            fs::read_to_string(release.join("cluster/results.jsonl")).unwrap().lines().count();
        let output = run_script(
            &release.join("cluster"),
            "sodalis verify results.jsonl --consortium *.toml",
        );
        assert_contains(&output, &format!("verified {result_count} results"));
        assert_contains(&output, "not verified: whether results are missing after epoch");

        for line_ending in ["\n", "\r\n"] {
            let directory = copy_fixture(&release.join("deployment"), "");
            let path = directory.path();
            for name in run_script(path, "find . -type f").lines() {
                let text = fs::read_to_string(path.join(name)).unwrap();
                fs::write(path.join(name), text.replace('\n', line_ending)).unwrap();
            }
            Credentials::load_directory(&path.join("a/aggregator/keys")).unwrap();
            let output = run_script(path, CHECK_DEPLOYMENT);
            for expected in ["node of group a", "gateway of member m1", "collector of member m1"] {
                assert_contains(&output, expected);
            }
        }
    }
}

#[test]
fn gateway_reads_the_fixture_of_every_release() {
    for release in list_releases() {
        let directory = copy_fixture(&release.join("gateway"), "data");
        let gateway = TestGateway::start_in(Arc::new(directory), "");
        let allowlist = gateway.run_command("allowlist list").unwrap();
        assert_contains(&allowlist, "11.0.0.7/32 (permanent): partner");
        assert_contains(&allowlist, "2a00:1::/48 (until 2027-01-22T");
        assert_contains(&gateway.read_file("data/allowlist-v1.json"), "checksum");
        assert_contains(&gateway.fetch_text("/v1/alarms"), "foreign_submission");
    }
}

#[test]
fn gateway_continues_the_history_of_every_release_that_has_one() {
    for release in list_releases().into_iter().filter(|release| !release.ends_with("0.1.0")) {
        let directory = copy_fixture(&release.join("history"), "");
        run_script(directory.path(), "tar -xzf data.tar.gz");
        let gateway = TestGateway::start_in(Arc::new(directory), "");
        wait_for_value(&gateway, json!([3, 2, 0]));
        assert_eq!(gateway.fetch_text("/v1/events"), gateway.read_file("events.jsonl"));
        let expected: Value = gateway.read_file("history.json").parse().unwrap();
        let history = wait_until("the history has the ledger's newest epochs", || {
            Some(fetch_history(&gateway)).filter(|found| found["searched"] == expected["searched"])
        });
        assert_eq!(history, expected);
        // This gateway is in a dry run, so it deletes the unexpired bans that the stored one has sent.
        let headers = [("User-Agent", "crowdsec-firewall-bouncer")];
        let mut response = gateway.send_with_token("/v1/decisions/stream", &headers);
        let changes: Value = response.body_mut().read_json().unwrap();
        assert_eq!(changes["deleted"].as_array().map(Vec::len), Some(3), "{changes}");
    }
}

/// Up to 0.3.0, a backup has no database. It has the ledger in the format of a data directory, and the
/// response of `/v1/events`.
#[test]
fn gateway_restores_the_events_and_the_history_from_a_backup_of_every_release() {
    for release in list_releases().into_iter().filter(|release| !release.ends_with("0.1.0")) {
        let directory = copy_fixture(&release.join("history"), "");
        run_script(directory.path(), "tar -xzf data.tar.gz data/ledger; cp events.jsonl data/");
        let gateway = TestGateway::start_in(Arc::new(directory), "");
        let expected: Value = gateway.read_file("history.json").parse().unwrap();
        let history = wait_until("the history has the ledger's newest epochs", || {
            Some(fetch_history(&gateway)).filter(|found| found["searched"] == expected["searched"])
        });
        assert_eq!(history, expected);
        assert_eq!(gateway.fetch_text("/v1/events"), gateway.read_file("events.jsonl"));
    }
}

fn fetch_history(gateway: &TestGateway) -> Value {
    wait_until("the history has 12.0.0.1", || {
        let history = gateway.fetch_json("/v1/explain/12.0.0.1")["history"].take();
        history.to_string().contains("12.0.0.1/32").then_some(history)
    })
}

#[test]
#[ignore = "writes this version's fixtures, unless they exist"]
fn write_fixture() {
    let release = Path::new(FIXTURES).join(env!("CARGO_PKG_VERSION"));
    if !release.join("deployment").exists() {
        fs::create_dir_all(release.join("deployment")).unwrap();
        let script = fs::read_to_string(Path::new(FIXTURES).join("write-deployment.sh")).unwrap();
        run_script(&release.join("deployment"), &script);
    }
    if !release.join("gateway").exists() {
        write_gateway_fixture(&release.join("gateway"));
    }
    if !release.join("history").exists() {
        write_history_fixture(&release.join("history"));
    }
}

fn write_gateway_fixture(directory: &Path) {
    let gateway = TestGateway::start_gateway("");
    gateway.run_command("allowlist add 11.0.0.7 --reason partner").unwrap();
    gateway.run_command("allowlist add 2a00:1::/48 --reason audit --expires 7d").unwrap();
    fs::create_dir_all(directory.join("alarms-v1")).unwrap();
    fs::copy(gateway.get_path("data/allowlist-v1.json"), directory.join("allowlist-v1.json"))
        .unwrap();

    let keys = &gateway.keys;
    let outcome = Outcome::Withheld { manifest: keys.create_manifest(FIRST_EPOCH) };
    let alarm = Alarm {
        violation: Violation::ForeignSubmission,
        submission: SubmissionRecord {
            group_count: 3,
            losses: Default::default(),
            epoch: FIRST_EPOCH,
            member: TestConsortium::get_member_name(0),
            submission_id: Digest([3; 32]),
            receipts: Default::default(),
            inclusion: Some(Inclusion::Replaced),
        },
        entry: keys.create_entry(keys.consortium.get_genesis(), outcome),
    };
    let data_directory = TempDir::new().unwrap();
    let disk = SystemHost::open_directory(data_directory.path()).unwrap().get_disk();
    write_json_file(&*disk, "alarm", &alarm).unwrap();
    let path = directory.join(format!("alarms-v1/{FIRST_EPOCH}.json"));
    fs::write(path, disk.read_file("alarm").unwrap()).unwrap();
}

/// The member reports 11.0.0.1, the consortium releases it with two other hosts, and a bouncer
/// fetches their bans.
fn write_history_fixture(directory: &Path) {
    let data_directory = Arc::new(TempDir::new().unwrap());
    let gateway = TestGateway::start_in(data_directory.clone(), "blocklist.enforce = true");
    // The address history writes its rows to the file after 360 epochs.
    gateway.publish_sources(vec![create_scanner("12.0.0.1")]);
    (0..360).for_each(|_| _ = gateway.publish_sources(Vec::new()));
    report_probes(&gateway, &["11.0.0.1"]);
    let report_epoch = gateway.intake.get_status().epoch.unwrap();
    while gateway.fail_epoch() < report_epoch {}
    gateway.publish_sources(create_scanners(3));
    wait_for_value(&gateway, json!([3, 2, 0]));
    gateway.fetch_text("/v1/decisions/stream?startup=true");
    let events = wait_until("each host has an event", || {
        Some(gateway.fetch_text("/v1/events")).filter(|events| events.contains("11.0.2.1/32"))
    });
    let history = fetch_history(&gateway);
    drop(gateway);
    fs::create_dir_all(directory).unwrap();
    fs::write(directory.join("events.jsonl"), events).unwrap();
    fs::write(directory.join("history.json"), format!("{history}\n")).unwrap();
    run_script(data_directory.path(), "tar -czf data.tar.gz data");
    fs::copy(data_directory.path().join("data.tar.gz"), directory.join("data.tar.gz")).unwrap();
}
