//! An installed history that ends in a version which release 0.3.0 has signed, and its groups have refused.

use std::fs;

use sodalis_ledger::read_keyring;
use sodalis_protocol::PerGroup;
use sodalis_protocol::config::SignedConfiguration;

use crate::support::{TestCluster, wait_until};

#[test]
fn process_with_an_empty_disk_prefers_the_history_of_the_groups() {
    let mut cluster = TestCluster::start_processes("");
    let first_epoch = cluster.wait_for_contributors(5).epoch;
    let mut installed = cluster.consortium.clone();
    let refused = installed.get_latest().create_successor(first_epoch);
    let keyrings = PerGroup::from_fn(refused.get_groups(), |group| {
        let keyring = read_keyring(&cluster.get_process_path(&format!("{group}1"), "keys"));
        (keyring.unwrap(), refused.groups[group].signing_key)
    });
    let keys = keyrings.map_values(|(keyring, key)| keyring.find_key(*key).unwrap());
    installed.append_version(SignedConfiguration::sign_locally(refused, keys)).unwrap();
    cluster.wait_for_result(first_epoch + 2);
    fs::write(cluster.get_path().join("consortium.toml"), installed.encode_file()).unwrap();

    for name in ["a1", "m01"] {
        cluster.kill_process(name);
        let data_directory = cluster.get_process(name).data_dir.clone();
        // The groups must answer within the timeout of the start, which a loaded machine can exceed.
        wait_until("the process has started with version 1", || {
            fs::remove_dir_all(&data_directory).unwrap();
            cluster.spawn_process(name, &[]);
            let metrics = wait_until("it serves metrics", || cluster.fetch_text(name, "/metrics"));
            let is_replaced = metrics.contains("\nsodalis_configuration_version 1\n");
            is_replaced.then_some(()).or_else(|| {
                cluster.kill_process(name);
                None
            })
        });
        wait_until("the process is healthy", || cluster.fetch_text(name, "/healthz"));
    }
    cluster.wait_for_contributors(5);
}
