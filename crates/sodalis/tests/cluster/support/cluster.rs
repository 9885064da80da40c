//! A cluster under `sodalis cluster up`, with 1-second epochs and the minimal layout.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::process::{Child, Command};

use nix::sys::signal::Signal;
use serde::Deserialize;
use sodalis_host::get_unix_millis;
use sodalis_protocol::ledger::EpochResult;
use sodalis_protocol::{Consortium, Epoch};
use sodalis_sketch::LayoutParameters;
use tempfile::TempDir;
use tokio::sync::SemaphorePermit;

use super::{
    SEPARATE_SESSIONS_VARIABLE, TIMEOUT, acquire_cluster_permit, create_command,
    list_command_lines, send_signal, wait_until,
};

/// The scan window is one epoch, so that no epoch depends on an earlier one. The endorsement
/// deadline keeps a loaded machine from failing an epoch.
const SETTINGS: &str = "
[timing]
epoch_seconds = 1
upload_offset_ms = 600
seal_deadline_ms = 1800
max_seal_deadline_ms = 2300
vote_deadline_ms = 60000

[detection]
scan_window_seconds = 1
";
const PRINTED_LOG_LINES: usize = 15;

/// An element of `cluster.json`.
#[derive(Clone, Debug, Deserialize)]
pub struct Process {
    pub name: String,
    pub pid: u32,
    pub command: Vec<String>,
    pub data_dir: PathBuf,
    pub http_addr: SocketAddr,
    pub flow_addr: Option<SocketAddr>,
}

/// Sources must lie in 11.0.0.0/12 or 2a00::/12. Dropping the cluster stops every process.
pub struct TestCluster {
    pub consortium: Consortium,
    processes: BTreeMap<String, Process>,
    supervisor: Child,
    restarted_children: BTreeMap<String, Child>,
    agent: ureq::Agent,
    directory: TempDir,
    _permit: SemaphorePermit<'static>,
}

impl TestCluster {
    /// Starts a healthy cluster. `arguments` are further options of `cluster up`.
    pub fn start_processes(arguments: &str) -> Self {
        Self::start_with_settings(SETTINGS, &LayoutParameters::new_minimal(), arguments)
    }

    /// `settings` holds the TOML tables other than `[layout]`.
    pub fn start_with_settings(settings: &str, layout: &LayoutParameters, arguments: &str) -> Self {
        let permit = acquire_cluster_permit();
        let directory = TempDir::new().unwrap();
        let layout = toml::to_string(layout).unwrap();
        fs::write(
            directory.path().join("settings.toml"),
            format!("{settings}\n[layout]\n{layout}"),
        )
        .unwrap();
        let (supervisor, processes) =
            start_supervisor(directory.path(), &format!("--settings settings.toml {arguments}"));
        let consortium = fs::read_to_string(directory.path().join("consortium.toml")).unwrap();
        let agent = ureq::Agent::config_builder().proxy(None).timeout_global(Some(TIMEOUT)).build();
        Self {
            consortium: consortium.parse().unwrap(),
            processes,
            supervisor,
            restarted_children: BTreeMap::new(),
            agent: agent.into(),
            directory,
            _permit: permit,
        }
    }

    /// Sends `signal` to `cluster up`, and waits until no process of the cluster runs.
    pub fn stop_all(&mut self, signal: Signal) {
        send_signal(self.supervisor.id(), signal);
        self.supervisor.wait().unwrap();
        wait_until("all processes have ended", || {
            list_command_lines(self.get_path()).is_empty().then_some(())
        });
    }

    /// Runs `cluster up` again on the directory of the stopped cluster.
    pub fn restart_all(&mut self) {
        (self.supervisor, self.processes) = start_supervisor(self.get_path(), "");
    }

    pub fn get_path(&self) -> &Path {
        self.directory.path()
    }

    /// Returns an aggregator (`a1`), a gateway (`m01`) or a collector (`m01-c1`).
    pub fn get_process(&self, name: &str) -> &Process {
        self.processes.get(name).unwrap_or_else(|| panic!("the cluster has no process {name}"))
    }

    /// Returns the path of `config.toml`, `keys` or `log` of the process `name`.
    pub fn get_process_path(&self, name: &str, file_name: &str) -> PathBuf {
        self.get_process(name).data_dir.with_file_name(file_name)
    }

    pub fn is_running(&self, name: &str) -> bool {
        // The command line of a child that has ended, and that nobody has waited for, is empty.
        let path = format!("/proc/{}/cmdline", self.get_process(name).pid);
        fs::read(path).is_ok_and(|command_line| !command_line.is_empty())
    }

    /// Sends SIGKILL to the process `name`, and waits until it has ended.
    pub fn kill_process(&mut self, name: &str) {
        self.stop_process(name, Signal::SIGKILL);
    }

    /// Kills the processes `names` while every closed epoch is final. A group that stops after two
    /// endorsements of a result stalls a ledger of three groups, instead of failing its epochs.
    /// The cluster needs the default timing, under which an epoch is final before the next close.
    pub fn kill_between_epochs(&mut self, names: &[&str]) {
        wait_until("the processes have ended before the next close", || {
            let closed_epoch = self.get_current_epoch();
            self.wait_for_result(closed_epoch);
            if self.get_current_epoch() > closed_epoch + 1 {
                return None;
            }
            names.iter().for_each(|name| self.kill_process(name));
            if self.get_current_epoch() == closed_epoch + 1 {
                return Some(());
            }
            names.iter().for_each(|name| self.spawn_process(name, &[]));
            None
        });
    }

    /// Sends `signal` to the process `name`, and waits until it has ended. Returns its exit status
    /// if the test has restarted it.
    pub fn stop_process(&mut self, name: &str, signal: Signal) -> Option<std::process::ExitStatus> {
        let pid = self.get_process(name).pid;
        send_signal(pid, signal);
        let status = self.restarted_children.remove(name).map(|mut child| child.wait().unwrap());
        wait_until("the process has ended", || {
            (!Path::new(&format!("/proc/{pid}")).exists()).then_some(())
        });
        status
    }

    /// Starts the killed process `name` with its `command`, and waits until it is healthy.
    pub fn restart_process(&mut self, name: &str) {
        self.restart_with_environment(name, &[]);
    }

    pub fn restart_with_environment(&mut self, name: &str, environment: &[(&str, &str)]) {
        self.spawn_process(name, environment);
        wait_until("the process is healthy", || self.fetch_text(name, "/healthz"));
    }

    /// Starts the killed process `name` without waiting for its health.
    pub fn spawn_process(&mut self, name: &str, environment: &[(&str, &str)]) {
        let log = File::options().append(true).open(self.get_process_path(name, "log")).unwrap();
        let process = self.processes.get_mut(name).unwrap();
        let child = Command::new(&process.command[0])
            .args(&process.command[1..])
            .env("SODALIS_SUPERVISOR_PID", std::process::id().to_string())
            .env(SEPARATE_SESSIONS_VARIABLE, "1")
            .envs(environment.iter().copied())
            .stderr(log)
            .spawn()
            .unwrap();
        process.pid = child.id();
        self.restarted_children.insert(name.to_owned(), child);
    }

    /// Returns the body of `path` at the process `name`, unless the request fails.
    pub fn fetch_text(&self, name: &str, path: &str) -> Option<String> {
        let url = format!("http://{}{path}", self.get_process(name).http_addr);
        self.agent.get(url).call().ok()?.body_mut().read_to_string().ok()
    }

    /// Returns the result of `epoch` from the gateway of `m01`.
    pub fn wait_for_result(&self, epoch: Epoch) -> EpochResult {
        let path = format!("/v1/epochs/{epoch}");
        let json = wait_until(&format!("m01 serves {path}"), || self.fetch_text("m01", &path));
        serde_json::from_str(&json).unwrap()
    }

    /// Returns the first result from the next epoch on that has `contributor_count` contributors.
    pub fn wait_for_contributors(&self, contributor_count: usize) -> EpochResult {
        let mut epoch = self.get_current_epoch();
        wait_until(&format!("an epoch has {contributor_count} contributors"), || {
            epoch = epoch + 1;
            Some(self.wait_for_result(epoch))
                .filter(|result| result.contributors.len() == contributor_count)
        })
    }

    pub fn get_current_epoch(&self) -> Epoch {
        self.consortium.get_epoch_at(get_unix_millis())
    }

    fn print_logs(&self) {
        for name in self.processes.keys() {
            let log = fs::read_to_string(self.get_process_path(name, "log")).unwrap_or_default();
            let skipped_count = log.lines().count().saturating_sub(PRINTED_LOG_LINES);
            log.lines().skip(skipped_count).for_each(|line| eprintln!("{name}: {line}"));
        }
    }
}

impl Drop for TestCluster {
    fn drop(&mut self) {
        if std::thread::panicking() {
            self.print_logs();
        }
        // Each call fails only for a child that has already ended.
        for child in self.restarted_children.values_mut().chain([&mut self.supervisor]) {
            let _ = child.kill();
            let _ = child.wait();
        }
        if !std::thread::panicking() {
            wait_until("all processes have ended", || {
                list_command_lines(self.get_path()).is_empty().then_some(())
            });
        }
    }
}

fn start_supervisor(directory: &Path, arguments: &str) -> (Child, BTreeMap<String, Process>) {
    #[derive(Deserialize)]
    struct ProcessList {
        processes: Vec<Process>,
    }
    let list_path = directory.join("cluster.json");
    // Only a killed `cluster up` leaves the file.
    let _ = fs::remove_file(&list_path);
    let log_path = directory.join("log");
    let spawn_supervisor = || {
        let mut command = create_command(&format!("cluster up --dir . {arguments}"));
        command.current_dir(directory).stderr(File::create(&log_path).unwrap()).spawn().unwrap()
    };
    let mut supervisor = spawn_supervisor();
    let json = wait_until("the cluster is healthy", || {
        if supervisor.try_wait().unwrap().is_some() {
            // The cluster of another test may have reserved the ports while this one was stopped.
            let log = fs::read_to_string(&log_path).unwrap();
            assert!(log.contains("cannot reserve port"), "cluster up has ended: {log}");
            supervisor = spawn_supervisor();
        }
        fs::read_to_string(&list_path).ok()
    });
    let ProcessList { processes } = serde_json::from_str(&json).unwrap();
    (supervisor, processes.into_iter().map(|process| (process.name.clone(), process)).collect())
}
