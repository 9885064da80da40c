//! `sodalis cluster up`.

use nix::sys::signal::Signal;
use nix::unistd::{Pid, getsid};

use crate::support::{TestCluster, create_command, create_probes, list_prefixes, wait_until};

#[test]
fn leader_logs_each_failed_epoch_with_the_missing_group() {
    let layout = sodalis_sketch::LayoutParameters::new_minimal();
    let mut cluster = TestCluster::start_with_settings("", &layout, "");
    cluster.kill_between_epochs(&["c1", "c2", "c3"]);

    let failure = format!("epoch {} failed", cluster.get_current_epoch() + 1);
    wait_until("the leader of group a logs the failure", || {
        let read_log =
            |name| std::fs::read_to_string(cluster.get_process_path(name, "log")).unwrap();
        let logs = ["a1", "a2", "a3"].map(read_log).concat();
        let is_expected =
            |line: &str| line.contains(&failure) && line.contains("group c does not answer");
        logs.lines().any(is_expected).then_some(())
    });
}

#[test]
fn node_without_a_majority_reports_that_it_is_unhealthy() {
    let mut cluster = TestCluster::start_processes("");
    cluster.kill_process("a2");
    cluster.kill_process("a3");
    wait_until("a1 is unhealthy", || cluster.fetch_text("a1", "/healthz").is_none().then_some(()));
    assert!(cluster.fetch_text("a1", "/metrics").is_some());
    let status = create_command("status").current_dir(cluster.get_path()).output().unwrap();
    assert!(!status.status.success());
    assert!(String::from_utf8(status.stdout).unwrap().contains("group a: unreachable"));
}

#[test]
fn gateway_that_starts_without_two_groups_runs_its_detector() {
    let mut cluster = TestCluster::start_processes("");
    ["b1", "b2", "b3", "c1", "c2", "c3", "m01"].into_iter().for_each(|it| cluster.kill_process(it));
    cluster.spawn_process("m01", &[]);
    wait_until("the detector has closed an epoch", || {
        let status = cluster.fetch_text("m01", "/v1/status")?;
        serde_json::from_str::<serde_json::Value>(&status).unwrap()["intake"]["epoch"].as_u64()
    });
}

#[test]
fn started_and_restarted_processes_have_separate_sessions() {
    let mut cluster = TestCluster::start_processes("");
    cluster.kill_process("m02");
    cluster.restart_process("m02");
    for name in ["a1", "m01", "m02"] {
        let pid = Pid::from_raw(cluster.get_process(name).pid as i32);
        assert_eq!(getsid(Some(pid)), Ok(pid), "{name}");
    }
}

#[test]
fn a_killed_cluster_restarts_with_its_ledger() {
    let mut cluster = TestCluster::start_processes("--nodes-per-group 4");
    let records = [0, 1, 2].map(|index| create_probes(index, "11.0.3.7", 5));
    let epoch = cluster.publish_records(&records).epoch;
    let result = cluster.wait_for_result(epoch);
    let expect_refusal = |cluster: &TestCluster, arguments: &str, cause: &str| {
        let output = create_command(arguments).current_dir(cluster.get_path()).output().unwrap();
        let message = String::from_utf8_lossy(&output.stderr);
        assert!(!output.status.success() && message.contains(cause), "{arguments}: {message}");
    };
    expect_refusal(&cluster, "cluster up --dir .", "is already running");

    cluster.stop_all(Signal::SIGKILL);
    expect_refusal(&cluster, "cluster up --dir . --members 7", "the existing cluster has 5");
    cluster.restart_all();

    assert_eq!(cluster.wait_for_result(epoch), result);
    assert_eq!(list_prefixes(&cluster.publish_records(&records)), ["11.0.3.0/24"]);
}

#[test]
fn cluster_does_not_start_on_the_ports_of_another() {
    let cluster = TestCluster::start_processes("");
    let http_addr = cluster.get_process("a1").http_addr;
    let arguments = format!("cluster up --dir second --base-port {}", http_addr.port() - 1);
    let output = create_command(&arguments).current_dir(cluster.get_path()).output().unwrap();
    let message = String::from_utf8_lossy(&output.stderr);
    let expected = format!("cannot start aggregator a1: cannot bind http_listen = {http_addr}");
    assert!(!output.status.success() && message.contains(&expected), "{message}");
}

#[test]
fn processes_run_with_their_logs_on_a_full_disk() {
    let mut cluster = TestCluster::start_processes("");
    for name in ["a1", "m01"] {
        cluster.kill_process(name);
        let log_path = cluster.get_process_path(name, "log");
        std::fs::remove_file(&log_path).unwrap();
        std::os::unix::fs::symlink("/dev/full", &log_path).unwrap();
        cluster.restart_process(name);
        // A failing test prints the logs, and `/dev/full` has no end.
        std::fs::remove_file(&log_path).unwrap();
    }
    let records = [0, 1, 2].map(|index| create_probes(index, "11.0.3.7", 5));
    assert_eq!(list_prefixes(&cluster.publish_records(&records)), ["11.0.3.0/24"]);
}

/// With an allocator that retains nothing, each renewal of the reserve shows as page faults.
#[test]
fn gateway_renews_its_heap_reserve() {
    const RESERVE_PAGE_COUNT: u64 = (96 << 20) / 4096;
    let mut cluster = TestCluster::start_processes("");
    cluster.kill_process("m01");
    let environment = [("_RJEM_MALLOC_CONF", "dirty_decay_ms:0,thp:never")];
    cluster.restart_with_environment("m01", &environment);
    let path = format!("/proc/{}/stat", cluster.get_process("m01").pid);
    let count_faults = || -> u64 {
        std::fs::read_to_string(&path).unwrap().split(' ').nth(9).unwrap().parse().unwrap()
    };
    let (first_epoch, initial_count) = (cluster.get_current_epoch(), count_faults());
    wait_until("the reserve was written three times", || {
        (count_faults() - initial_count >= 3 * RESERVE_PAGE_COUNT).then_some(())
    });
    let epoch_count = cluster.get_current_epoch().0 - first_epoch.0;
    assert!(
        epoch_count < 30,
        "other allocations may have caused the faults of {epoch_count} epochs"
    );
}
