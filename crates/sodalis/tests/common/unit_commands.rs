//! Runs the commands of `deploy/sodalis@.service` for a gateway, without systemd.

use std::path::Path;
use std::process::Command;

const UNIT: &str = include_str!("../../../../deploy/sodalis@.service");

pub fn list_unit_values(key: &str) -> Vec<String> {
    let unit = UNIT.replace("\\\n", "");
    let values = unit.lines().filter_map(|line| line.strip_prefix(key)?.strip_prefix('='));
    values.map(|value| value.replace("%i", "gateway").replace("$$", "$")).collect()
}

/// `directories` stand for `/etc/sodalis` and `/run/sodalis-gateway`. Returns whether every command succeeds.
pub fn run_unit_commands(key: &str, directories: [&Path; 2], environment: &[(&str, &str)]) -> bool {
    let program = list_unit_values("ExecStart")[0].split(' ').next().unwrap().to_owned();
    list_unit_values(key).iter().all(|command_line| {
        let script = (command_line.trim_start_matches('-'))
            .replace("/etc/sodalis", directories[0].to_str().unwrap())
            .replace("/run/sodalis-gateway", directories[1].to_str().unwrap())
            .replace(&format!("{program} "), concat!(env!("CARGO_BIN_EXE_sodalis"), " "));
        let mut command = Command::new("sh");
        command.args(["-c", &script]).envs(environment.iter().copied()).status().unwrap().success()
    })
}
