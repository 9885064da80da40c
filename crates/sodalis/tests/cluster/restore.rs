//! `sodalis backup`.

use std::fs;

use sodalis_ledger::read_keyring;
use sodalis_protocol::config::SignedConfiguration;
use sodalis_protocol::{Consortium, GroupSet, PerGroup};

use crate::support::{TestCluster, create_command};

const NODES: [&str; 9] = ["a1", "a2", "a3", "b1", "b2", "b3", "c1", "c2", "c3"];

#[test]
fn backup_withdraws_a_refused_version_and_restores() {
    let mut cluster = TestCluster::start_processes("--members 6");
    cluster.wait_for_contributors(6);
    let run_backup = |cluster: &TestCluster, name: &str| {
        let mut command = create_command(&format!("backup --output backup-{name}"));
        command.arg("--config").arg(cluster.get_process_path(name, "config.toml"));
        let output = command.current_dir(cluster.get_path()).output().unwrap();
        assert!(output.status.success(), "{name}: {output:?}");
    };
    let root = cluster.get_path().to_owned();
    let get_saved_path = |name| root.join(format!("backup-{name}/consortium.toml"));
    for name in ["a1", "m01"] {
        run_backup(&cluster, name);
    }

    let accepted = fs::read_to_string(get_saved_path("a1")).unwrap();
    let mut refused: Consortium = accepted.parse().unwrap();
    let first_epoch = cluster.get_current_epoch() + 1;
    let version = refused.get_latest().create_successor(first_epoch);
    let keyrings = PerGroup::from_fn(GroupSet::THREE, |group| {
        read_keyring(&cluster.get_process_path(&format!("{group}1"), "keys")).unwrap()
    });
    let keys = PerGroup::from_fn(GroupSet::THREE, |group| {
        keyrings[group].find_key(version.groups[group].signing_key).unwrap()
    });
    refused.append_version(SignedConfiguration::sign_locally(version, keys)).unwrap();
    cluster.kill_process("m02");
    let stored_path = cluster.get_process("m02").data_dir.join("consortium.toml");
    for path in [get_saved_path("a1"), get_saved_path("m01"), stored_path] {
        fs::write(path, refused.encode_file()).unwrap();
    }
    cluster.wait_for_result(first_epoch + 1);
    let result = cluster.wait_for_contributors(5);

    let check_backup = |cluster: &TestCluster, name| {
        run_backup(cluster, name);
        assert_eq!(fs::read_to_string(get_saved_path(name)).unwrap(), accepted, "{name}");
    };
    // The stopped gateway still has the version at its second backup.
    for name in ["a1", "m02", "m02"] {
        check_backup(&cluster, name);
    }
    // Without the groups, `backup` fails, but saves the gateway's results.
    NODES.iter().for_each(|name| cluster.kill_process(name));
    let mut command = create_command("backup --output backup-m01 --config");
    command
        .arg(cluster.get_process_path("m01", "config.toml"))
        .current_dir(&root)
        .output()
        .unwrap();
    assert_eq!(fs::read_to_string(get_saved_path("m01")).unwrap(), accepted);

    for backup in ["backup-m01", "backup-m02", "backup-a1"] {
        cluster.kill_process("m01");
        let data_directory = &cluster.get_process("m01").data_dir;
        fs::remove_dir_all(data_directory).unwrap();
        fs::rename(root.join(backup), data_directory).unwrap();
        cluster.spawn_process("m01", &[]);
        assert_eq!(cluster.wait_for_result(result.epoch), result, "{backup}");
    }
}
