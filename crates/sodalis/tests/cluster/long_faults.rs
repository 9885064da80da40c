//! Faults of real disks and processes that take minutes, and that the simulation cannot model.

use std::fs::{self, File};
use std::net::TcpListener;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::thread::sleep;
use std::time::Duration;

use nix::sys::signal::Signal;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use sodalis_protocol::Epoch;
use sodalis_protocol::ledger::Status;

use crate::support::{
    TestCluster, create_command, create_probes, format_all, send_signal, wait_until,
};

const NODES: [&str; 9] = ["a1", "a2", "a3", "b1", "b2", "b3", "c1", "c2", "c3"];
const GATEWAYS: [&str; 6] = ["m01", "m02", "m03", "m04", "m05", "m06"];
const PAGE_BYTES: u64 = 4096;

/// Runs `sodalis backup` for the process `name`. No file may exceed `max_block_count` blocks.
fn create_backup_command(cluster: &TestCluster, name: &str, max_block_count: &str) -> Command {
    let mut command = Command::new("sh");
    command.args(["-c", r#"trap '' XFSZ; ulimit -f "$0"; exec "$@""#, max_block_count]);
    command.args([env!("CARGO_BIN_EXE_sodalis"), "backup", "--output", &format!("backup-{name}")]);
    command.arg("--config").arg(cluster.get_process_path(name, "config.toml"));
    command.current_dir(cluster.get_path()).stdout(Stdio::null()).stderr(Stdio::piped());
    command
}

fn publish_scanner(cluster: &TestCluster, index: usize) -> Epoch {
    let source = format!("11.0.{index}.7");
    cluster.publish_records(&[0, 1, 2].map(|member| create_probes(member, &source, 5))).epoch
}

#[test]
#[ignore = "extended: runs for longer than the retention of a minute"]
fn interrupted_and_failed_backups_lose_nothing_that_a_successful_one_has_confirmed() {
    let mut cluster = TestCluster::start_processes("--members 6 --retention 1m");
    let (mut rng, mut expected_answers) = (StdRng::seed_from_u64(1), Vec::new());
    let mut failure_count = 0;
    for round_index in 0..25 {
        let epoch = publish_scanner(&cluster, round_index);
        let mut allowlist =
            create_command(&format!("allowlist add 11.9.{round_index}.1 --reason peer"));
        allowlist.arg("--config").arg(cluster.get_process_path("m01", "config.toml"));
        assert!(allowlist.output().unwrap().status.success());
        cluster.wait_for_result(epoch + 3);
        for path in [format!("/v1/epochs/{epoch}"), format!("/v1/submissions/{epoch}")] {
            expected_answers.push((cluster.fetch_text("m01", &path).unwrap(), path));
        }
        for name in ["a1", "m01"] {
            let block_count = [1, 8, 64, 512].choose(&mut rng).unwrap().to_string();
            let output = create_backup_command(&cluster, name, &block_count).output().unwrap();
            failure_count += usize::from(!output.status.success());
            let mut child = create_backup_command(&cluster, name, "unlimited").spawn().unwrap();
            sleep(Duration::from_millis(rng.random_range(5..150)));
            child.kill().unwrap();
            child.wait().unwrap();
            if round_index % 4 == 0 {
                let output = create_backup_command(&cluster, name, "unlimited").output().unwrap();
                assert!(output.status.success(), "{name}, round {round_index}: {output:?}");
            }
        }
    }
    assert!(failure_count > 0, "no backup has exceeded its file size limit");
    let allowlist = cluster.fetch_text("m01", "/v1/allowlist").unwrap();
    expected_answers.push((allowlist, "/v1/allowlist".to_owned()));

    // Without the groups, only a backup can supply the answers.
    NODES.iter().for_each(|name| cluster.kill_process(name));
    let config_path = cluster.get_process_path("m01", "config.toml");
    let mut config: toml::Table = fs::read_to_string(&config_path).unwrap().parse().unwrap();
    config.remove("retention");
    fs::write(config_path, config.to_string()).unwrap();
    for name in ["m01", "a1"] {
        cluster.kill_process("m01");
        let data_directory = &cluster.get_process("m01").data_dir;
        fs::remove_dir_all(data_directory).unwrap();
        fs::rename(cluster.get_path().join(format!("backup-{name}")), data_directory).unwrap();
        cluster.spawn_process("m01", &[]);
        for (expected, path) in &expected_answers {
            if name == "m01" || path.starts_with("/v1/epochs") {
                let answer = wait_until(path, || cluster.fetch_text("m01", path));
                assert_eq!(answer, *expected, "{path} from the backup of {name}");
            }
        }
    }
}

fn list_databases(path: PathBuf) -> Vec<PathBuf> {
    match fs::read_dir(&path) {
        Ok(entries) => entries.flatten().flat_map(|entry| list_databases(entry.path())).collect(),
        Err(_) => Vec::from_iter((path.extension() == Some("redb".as_ref())).then_some(path)),
    }
}

/// Overwrites `byte_count` bytes near the start of each page but the first.
fn damage_pages(path: &Path, byte_count: u64, rng: &mut StdRng) {
    let file = File::options().write(true).open(path).unwrap();
    for offset in (PAGE_BYTES..file.metadata().unwrap().len()).step_by(PAGE_BYTES as usize) {
        let bytes = Vec::from_iter((0..byte_count).map(|_| rng.random::<u8>()));
        let page_offset = rng.random_range(0..=(PAGE_BYTES - byte_count).min(15));
        file.write_all_at(&bytes, offset + page_offset).unwrap();
    }
}

#[test]
#[ignore = "extended: restarts each node twice"]
fn damage_to_the_databases_of_running_processes_ends_none_and_fails_no_epoch() {
    let mut cluster = TestCluster::start_processes("--members 6");
    let (mut rng, first_epoch) = (StdRng::seed_from_u64(1), cluster.wait_for_contributors(6).epoch);
    for (index, byte_count) in [1, 64, PAGE_BYTES].into_iter().enumerate() {
        let names = [NODES[index], NODES[3 + index], NODES[6 + index], GATEWAYS[1 + index]];
        let restart_processes = |cluster: &mut TestCluster| {
            for name in names {
                assert!(cluster.is_running(name), "{name} has ended, byte_count={byte_count}");
                cluster.stop_process(name, Signal::SIGTERM);
                cluster.restart_process(name);
                cluster.wait_for_contributors(6);
            }
        };
        // A restart empties the caches, so that the damaged pages are read.
        restart_processes(&mut cluster);
        for name in names {
            let paths = list_databases(cluster.get_process(name).data_dir.clone());
            assert!(!paths.is_empty(), "{name} has no database");
            paths.iter().for_each(|path| damage_pages(path, byte_count, &mut rng));
            // A backup reads the whole ledger, and may fail.
            create_backup_command(&cluster, name, "unlimited").output().unwrap();
        }
        (0..3).for_each(|_| drop(cluster.wait_for_contributors(6)));
        restart_processes(&mut cluster);
    }
    for epoch in (first_epoch.0..cluster.get_current_epoch().0).map(Epoch) {
        assert_eq!(cluster.wait_for_result(epoch).status, Status::Published, "epoch {epoch}");
    }
}

/// Starts a second process with the name and keys of the node `name`, on other ports.
fn spawn_duplicate(cluster: &TestCluster, name: &str, has_data: bool) -> Child {
    let process = cluster.get_process(name);
    let original = process.data_dir.parent().unwrap();
    let directory = original.with_file_name(format!("{name}-duplicate-{has_data}"));
    // The pause makes the copy of the databases consistent.
    send_signal(process.pid, Signal::SIGSTOP);
    let status = Command::new("cp").arg("-a").args([original, &directory]).status().unwrap();
    send_signal(process.pid, Signal::SIGCONT);
    assert!(status.success(), "cannot copy {original:?}");
    if !has_data {
        fs::remove_dir_all(directory.join("data")).unwrap();
    }
    let config_path = directory.join("config.toml");
    let mut text = fs::read_to_string(&config_path).unwrap();
    let config: toml::Table = text.parse().unwrap();
    let listeners = ["listen", "http_listen"].map(|key| {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let address = format!("\"{}\"", listener.local_addr().unwrap());
        text = text.replace(&config[key].to_string(), &address);
        listener
    });
    drop(listeners);
    fs::write(&config_path, text).unwrap();
    let mut command = create_command("aggregator --config");
    command.arg(config_path).env("SODALIS_SUPERVISOR_PID", std::process::id().to_string());
    command.stderr(File::create(directory.join("log")).unwrap()).spawn().unwrap()
}

/// Each original is restarted after its duplicate has ended.
#[test]
#[ignore = "extended: runs six duplicates for 14 s each"]
fn duplicate_of_a_running_node_changes_no_result_and_fails_no_epoch() {
    let mut cluster = TestCluster::start_processes("--members 6");
    let first_epoch = cluster.wait_for_contributors(6).epoch;
    // One of the three nodes is the leader.
    for (index, name) in ["a1", "a2", "a3"].repeat(2).into_iter().enumerate() {
        let mut duplicate = spawn_duplicate(&cluster, name, index < 3);
        let source = format!("11.0.{index}.7");
        let records = [0, 1, 2].map(|it| (GATEWAYS[it], create_probes(it, &source, 5)));
        let start_epoch = cluster.get_current_epoch();
        cluster.send_continuously(&records, || sleep(Duration::from_secs(14)));
        let end_epoch = cluster.get_current_epoch();
        assert_eq!(duplicate.try_wait().unwrap(), None, "the duplicate of {name} has ended");
        duplicate.kill().unwrap();
        duplicate.wait().unwrap();
        assert!(NODES.iter().all(|name| cluster.is_running(name)), "an original node has ended");
        cluster.stop_process(name, Signal::SIGTERM);
        cluster.restart_process(name);
        for epoch in (start_epoch.0 + 2..end_epoch.0).map(Epoch) {
            let result = cluster.wait_for_result(epoch);
            let hosts = Vec::from_iter(result.sources.iter().flat_map(|it| format_all(&it.hosts)));
            let label = format!("duplicate {index}, epoch {epoch}: {:?}", result.reason);
            assert_eq!(hosts, [format!("{source}/32")], "{label}");
        }
        cluster.wait_for_contributors(6);
    }
    for epoch in (first_epoch.0..cluster.get_current_epoch().0).map(Epoch) {
        let result = cluster.wait_for_result(epoch);
        assert_eq!((result.status, result.contributors.len()), (Status::Published, 6), "{epoch}");
    }
}

#[test]
#[ignore = "extended: runs two duplicates for 14 s each, and then waits for 30 s"]
fn original_node_rejoins_its_group_after_its_duplicate_has_ended() {
    let cluster = TestCluster::start_processes("");
    // At least one of the two nodes is a follower.
    for name in ["a1", "a2"] {
        let mut duplicate = spawn_duplicate(&cluster, name, true);
        sleep(Duration::from_secs(14));
        duplicate.kill().unwrap();
        duplicate.wait().unwrap();
    }
    sleep(Duration::from_secs(30));
    let mut command = create_command("group list --config");
    let output = command.arg(cluster.get_process_path("a3", "config.toml")).output().unwrap();
    let text = String::from_utf8(output.stdout).unwrap();
    assert_eq!(text.matches(" live").count(), 3, "an original node stays down: {text}");
}

/// An open defect. The message has the page counts after a second period of pauses too.
#[test]
#[ignore = "extended: pauses processes for 4 minutes"]
#[should_panic(expected = "the first pauses raise the resident memory")]
fn resident_memory_grows_by_at_most_a_tenth_while_single_processes_are_paused() {
    let layout = sodalis_sketch::LayoutParameters::default();
    let cluster = TestCluster::start_with_settings("", &layout, "--members 6 --epoch-seconds 4");
    let count_resident_pages = |names: &[&str]| -> u64 {
        let read_count = |name: &&str| -> u64 {
            let path = format!("/proc/{}/statm", cluster.get_process(name).pid);
            fs::read_to_string(path).unwrap().split(' ').nth(1).unwrap().parse().unwrap()
        };
        names.iter().map(read_count).sum()
    };
    let (roles, mut rng) = ([&NODES[..], &GATEWAYS], StdRng::seed_from_u64(1));
    cluster.wait_for_result(cluster.wait_for_contributors(6).epoch + 8);
    let initial_counts = roles.map(count_resident_pages);
    let mut pause_processes = || {
        let end_epoch = cluster.get_current_epoch() + 30;
        while cluster.get_current_epoch() < end_epoch {
            let epoch = cluster.get_current_epoch();
            wait_until("the epoch closes", || (cluster.get_current_epoch() > epoch).then_some(()));
            sleep(Duration::from_millis(rng.random_range(0..200)));
            let pids = roles.map(|names| cluster.get_process(names.choose(&mut rng).unwrap()).pid);
            pids.iter().for_each(|&pid| send_signal(pid, Signal::SIGSTOP));
            sleep(Duration::from_millis(rng.random_range(300..5000)));
            pids.iter().for_each(|&pid| send_signal(pid, Signal::SIGCONT));
        }
        cluster.wait_for_contributors(6);
        roles.map(count_resident_pages)
    };
    let [first_counts, second_counts] = [pause_processes(), pause_processes()];
    let is_within_a_tenth = |before: [u64; 2], after: [u64; 2]| {
        before.into_iter().zip(after).all(|(before, after)| 10 * after <= 11 * before)
    };
    let page_counts = [initial_counts, first_counts, second_counts];
    assert!(
        is_within_a_tenth(initial_counts, first_counts),
        "the first pauses raise the resident memory: {page_counts:?}"
    );
}
