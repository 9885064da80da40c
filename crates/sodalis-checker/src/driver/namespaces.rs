//! Starts a cluster in which each process has an emulated [`Machine`].

use std::net::SocketAddr;
use std::os::unix::process::parent_id;
use std::path::Path;
use std::process::{Command, ExitStatus};
use std::time::Duration;
use std::{env, fs};

use anyhow::{Context, Result, ensure};
use rand::SeedableRng;
use rand::rngs::StdRng;
use serde_json::json;
use toml::{Table, Value};

use super::RunOptions;
use super::fault_library::FaultLibrary;
use super::groups::{GroupOption, create_cluster_files};
use super::machine::{
    CLOCK_LIBRARY, Machine, create_bridge, get_address, get_namespace_path, run_command,
};
use super::process::ManagedProcess;
use crate::cluster::{Assignment, Process, get_member_name, load_assignments, load_config};

const ISOLATION_VARIABLE: &str = "SODALIS_CHECKER_IS_ISOLATED";
/// The roles of a member's processes, and their subnets.
const MEMBER_SUBNETS: [(&str, u8); 2] = [("gateway", 4), ("collector", 5)];
const MAX_HOST_NUMBER: u8 = 254;

/// Whether [`rerun_isolated`] started this process.
pub fn is_isolated() -> bool {
    env::var_os(ISOLATION_VARIABLE).is_some() && parent_id() == 0
}

/// Runs this command line again in new network, mount and PID namespaces. When this process ends,
/// by any signal too, the kernel removes all their processes, interfaces, mounts and loop devices.
pub fn rerun_isolated() -> Result<ExitStatus> {
    Command::new("setpriv")
        .args("--pdeathsig KILL unshare --net --mount --pid --mount-proc --kill-child".split(' '))
        .arg(env::current_exe()?)
        .args(env::args_os().skip(1))
        .env(ISOLATION_VARIABLE, "1")
        .status()
        .context("cannot run setpriv")
}

/// Creates the cluster, writes `cluster.json` for the agent, and waits until all are healthy.
pub fn start_cluster(options: &RunOptions, directory: &Path) -> Result<Vec<ManagedProcess>> {
    ensure!(is_isolated(), "--namespaces must not change this machine's own namespaces");
    // The dynamic linker only warns about a missing library.
    let probe = Command::new("true").env("LD_PRELOAD", CLOCK_LIBRARY).output()?;
    ensure!(
        probe.stderr.is_empty() || options.fault_library.is_some(),
        "--namespaces needs libfaketime at {CLOCK_LIBRARY}"
    );
    // libfaketime leaves files in /dev/shm when its process is killed.
    for mount_point in ["/run", "/dev/shm"] {
        run_command(Command::new("mount").args(["-t", "tmpfs", "tmpfs", mount_point]))?;
    }
    create_bridge()?;
    let hosts_path = options.dir.join("hosts.toml");
    fs::write(&hosts_path, list_hosts(options.groups).to_string())?;
    create_cluster_files(
        &options.sodalis,
        &hosts_path,
        directory,
        options.groups,
        &options.cluster_arguments,
    )?;

    let mut random = StdRng::seed_from_u64(options.traffic.seed);
    let mut processes: Vec<ManagedProcess> = Vec::new();
    let mut start_machine = |role: &str, name: String, address, config: Table| -> Result<()> {
        let process_directory = directory.join(format!("{role}s/{name}"));
        let disk_directory = process_directory.join("disk");
        let control_path = format!("/run/{name}.control");
        let fault_library = (options.fault_library.as_deref())
            .map(|library| FaultLibrary::create_control_file(library, control_path.into()));
        let listen_address = config.get("listen").and_then(Value::as_str).map(str::parse);
        let mut machine = Machine {
            name,
            address,
            disk_directory,
            random: StdRng::from_rng(&mut random),
            fault_library: fault_library.transpose()?,
            listen_port: listen_address.transpose()?.map(|address: SocketAddr| address.port()),
            link_delay: Duration::from_millis(options.link_delay_ms),
            link_proxy: None,
            group_count: options.groups.list_sizes().count() as u8,
        };
        machine.create_devices()?;
        let mut process = configure_process(&options.sodalis, role, &machine, config)?;
        let member = get_member_name(&machine.name);
        if let Some(gateway) = processes.iter().find(|managed| managed.process.name == member) {
            process.address_space.clone_from(&gateway.process.address_space);
            process.unused_space.clone_from(&gateway.process.unused_space);
        }
        let mut managed = ManagedProcess::new(process, process_directory, Some(machine), None);
        managed.start_process()?;
        processes.push(managed);
        Ok(())
    };
    for (subnet_index, (group, node_count, _)) in (0..).zip(options.groups.list_sizes()) {
        for number in 1..=node_count {
            let config = load_config(&directory.join(format!("aggregators/{group}{number}")))?;
            let address = get_address(subnet_index, number);
            start_machine("aggregator", format!("{group}{number}"), address, config)?;
        }
    }
    // `cluster init` has assigned the hosts in this order.
    let assignments = load_assignments(directory)?;
    for (role, subnet_index) in MEMBER_SUBNETS {
        let selected = assignments.iter().filter(|assignment| assignment.role == role);
        for (number, Assignment { name, .. }) in (1..=MAX_HOST_NUMBER).zip(selected) {
            let config = load_config(&directory.join(format!("{role}s/{name}")))?;
            start_machine(role, name.clone(), get_address(subnet_index, number), config)?;
        }
    }

    for managed in &processes {
        ensure!(managed.wait_until_healthy(), "{} did not start", managed.process.name);
    }
    let entries: Vec<_> = processes.iter().map(|managed| &managed.process).collect();
    fs::write(directory.join("cluster.json"), json!({ "processes": entries }).to_string())?;
    Ok(processes)
}

/// Returns the host lists for `cluster init`: one subnet for each.
fn list_hosts(groups: GroupOption) -> Table {
    let list_addresses = |subnet_index| -> Value {
        let addresses = (1..=MAX_HOST_NUMBER).map(|number| get_address(subnet_index, number));
        addresses.map(|address| address.to_string()).collect::<Vec<_>>().into()
    };
    let groups = groups.list_sizes().map(|(group, ..)| group.to_owned()).zip(0..);
    let members = MEMBER_SUBNETS.map(|(role, subnet_index)| (format!("{role}s"), subnet_index));
    groups.chain(members).map(|(key, subnet_index)| (key, list_addresses(subnet_index))).collect()
}

/// Saves `config` with its data directory on the machine's disk, and describes the process.
fn configure_process(
    binary: &Path,
    role: &str,
    machine: &Machine,
    mut config: Table,
) -> Result<Process> {
    let config_path = machine.disk_directory.with_file_name("config.toml");
    config.insert("data_directory".into(), "disk/data".into());
    fs::write(&config_path, config.to_string())?;
    // The keys `group`, `address_space` and `unused_space` have the same names in `cluster.json`.
    let mut entry = serde_json::to_value(config)?;
    entry["role"] = json!(role);
    entry["name"] = json!(machine.name);
    entry["pid"] = json!(0);
    entry["command"] = json!([binary, role, "--config", config_path]);
    entry["data_dir"] = json!(machine.disk_directory.join("data"));
    entry["http_addr"] = entry["http_listen"].take();
    entry["flow_addr"] = json!(entry.pointer("/collector/listen/0"));
    entry["network_namespace"] = json!(get_namespace_path(&machine.name));
    Ok(serde_json::from_value(entry)?)
}
