//! `sodalis group confirm-restore`.

use std::fs;
use std::process::Command;

use crate::support::{TestCluster, create_command, wait_until};

const NODES: [&str; 9] = ["a1", "a2", "a3", "b1", "b2", "b3", "c1", "c2", "c3"];

#[test]
fn restored_groups_continue_without_a_gateway_once_an_operator_confirms() {
    let mut cluster = TestCluster::start_processes("--members 6");
    let earlier_result = cluster.wait_for_contributors(6);
    let run_command = |cluster: &TestCluster, arguments: &str, name: &str| {
        let mut command = create_command(arguments);
        command.arg("--config").arg(cluster.get_process_path(name, "config.toml"));
        command.current_dir(cluster.get_path()).output().unwrap()
    };
    let output = run_command(&cluster, "backup --output backup", "a1");
    assert!(output.status.success(), "{output:?}");
    cluster.kill_process("m06");
    let later_result = cluster.wait_for_contributors(5);

    NODES.iter().for_each(|name| cluster.kill_process(name));
    for name in NODES {
        let data_directory = &cluster.get_process(name).data_dir;
        fs::remove_dir_all(data_directory).unwrap();
        let mut copy = Command::new("cp");
        copy.arg("-r").arg(cluster.get_path().join("backup")).arg(data_directory);
        assert!(copy.status().unwrap().success());
        cluster.spawn_process(name, &[]);
    }
    wait_until("the leader of group b waits for m06 only", || {
        let read_log = |name| fs::read_to_string(cluster.get_process_path(name, "log")).unwrap();
        ["b1", "b2", "b3"].map(read_log).concat().find(r#"["member m06"]"#)
    });
    assert_eq!(cluster.fetch_text("b1", "/healthz"), None);
    let output = run_command(&cluster, "group confirm-restore", "m01");
    assert!(!output.status.success(), "a member has confirmed the restore");

    wait_until("the confirmation succeeds", || {
        run_command(&cluster, "group confirm-restore", "b1").status.success().then_some(())
    });
    cluster.wait_for_contributors(5);
    for result in [earlier_result, later_result] {
        assert_eq!(cluster.wait_for_result(result.epoch), result);
    }
    for name in NODES {
        wait_until("the node is healthy", || cluster.fetch_text(name, "/healthz"));
    }
}
