//! The blocklist's outputs belong in the runtime directory of `deploy/sodalis@.service`.

use std::fs;
use std::path::{Path, PathBuf};

use tempfile::TempDir;

use crate::support::create_command;
use crate::unit_commands::{list_unit_values, run_unit_commands};

const MANUAL: &str = include_str!("../../../../docs/operating/blocklist.md");

/// Returns the directory of a `gateway.toml` with one output for BIRD.
fn create_gateway(directory: &Path, output_path: &Path) -> PathBuf {
    let hosts = ["a", "b", "c", "gateways"].map(|key| format!("{key} = ['127.0.0.1']\n"));
    fs::write(directory.join("hosts.toml"), hosts.concat()).unwrap();
    let mut command = create_command("cluster init --dir cluster --hosts hosts.toml --members 5");
    assert!(command.current_dir(directory).output().unwrap().status.success());
    let gateway_directory = directory.join("cluster/gateways/m01");
    let config = fs::read_to_string(gateway_directory.join("config.toml")).unwrap();
    let output = format!("[[blocklist.outputs]]\nformat = 'bird'\npath = {output_path:?}");
    fs::write(gateway_directory.join("gateway.toml"), format!("{config}\n{output}")).unwrap();
    gateway_directory
}

#[test]
fn outputs_of_the_manual_are_in_the_runtime_directory_and_outlast_a_stop() {
    let runtime_directory = format!("\"/run/{}/", list_unit_values("RuntimeDirectory").concat());
    let paths = Vec::from_iter(
        MANUAL.lines().filter_map(|it| it.strip_prefix("path = ").or(it.strip_prefix("include "))),
    );
    assert!(paths.len() >= 2, "{paths:?}");
    assert!(paths.iter().all(|path| path.starts_with(&runtime_directory)), "{paths:?}");
    assert_eq!(list_unit_values("RuntimeDirectoryPreserve"), ["yes"]);
}

#[test]
fn start_commands_create_an_empty_output_after_a_boot() {
    let [directory, runtime_directory] = [(); 2].map(|()| TempDir::new().unwrap());
    let output_path = runtime_directory.path().join("bird.conf");
    let gateway_directory = create_gateway(directory.path(), &output_path);
    assert!(run_unit_commands("ExecStartPre", [&gateway_directory, runtime_directory.path()], &[]));
    let routes = fs::read_to_string(output_path).unwrap();
    assert!(routes.contains("table sodalis_blackhole4") && !routes.contains("route "), "{routes}");
}

#[test]
fn config_check_warns_about_an_output_outside_memory() {
    for (output_path, is_warning_expected) in
        [("/dev/shm/bird.conf", false), ("/etc/bird.conf", true)]
    {
        let directory = TempDir::new().unwrap();
        let gateway_directory = create_gateway(directory.path(), output_path.as_ref());
        let mut command = create_command("config check gateway.toml");
        let output = command.current_dir(gateway_directory).output().unwrap();
        let messages = String::from_utf8(output.stderr).unwrap();
        assert!(output.status.success(), "{messages}");
        let has_warning = messages.contains(&format!("{output_path} is on a disk"));
        assert_eq!(has_warning, is_warning_expected, "{messages}");
    }
}
