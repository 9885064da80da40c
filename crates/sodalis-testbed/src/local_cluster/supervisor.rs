//! Starts, watches and stops the processes of one machine.

use std::fs::{self, File};
use std::net::SocketAddr;
use std::os::unix::process::parent_id;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use anyhow::{Context, anyhow, bail, ensure};
use ipnet::IpNet;
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use serde::{Deserialize, Serialize};
use sodalis_generator::AddressPlan;
use sodalis_host::{get_unix_millis, ignore_not_found};
use sodalis_net::bind_listener;
use sodalis_protocol::{GroupId, Name, Party};

use super::temporary::TemporaryDirectory;
use super::{ClusterDirectory, ClusterSpecification, Process, Role, create_http_agent, fetch_text};

const SUPERVISOR_PID_VARIABLE: &str = "SODALIS_SUPERVISOR_PID";
/// If it is set, each supervised process starts a session. With Linux's autogroups it then has a CPU
/// share of its own, as under the systemd unit, and no other process starves its idle-priority threads.
const SEPARATE_SESSIONS_VARIABLE: &str = "SODALIS_SEPARATE_SESSIONS";
const WORKER_THREADS_VARIABLE: &str = "TOKIO_WORKER_THREADS";
/// The cores of a reference machine.
const MIN_WORKER_THREADS: usize = 4;
const PROCESS_LIST_FILE: &str = "cluster.json";
/// In a process's directory. Holds the Unix milliseconds at which the supervisor restarts it.
const RESTART_FILE: &str = "restart-time";
const POLL_INTERVAL: Duration = Duration::from_millis(50);
const HEALTH_REQUEST_TIMEOUT: Duration = Duration::from_secs(2);
const HEALTH_WARNING_INTERVAL: Duration = Duration::from_secs(15);
/// The time between SIGTERM and SIGKILL.
const TERMINATION_TIMEOUT: Duration = Duration::from_secs(2);
const LOG_TAIL_LINES: usize = 10;

/// If a [`Supervisor`] started this process, makes the kernel kill it when the supervisor ends.
pub fn bind_to_supervisor() -> anyhow::Result<()> {
    if let Ok(supervisor_pid) = std::env::var(SUPERVISOR_PID_VARIABLE) {
        nix::sys::prctl::set_pdeathsig(Signal::SIGKILL)?;
        ensure!(parent_id().to_string() == supervisor_pid, "supervisor {supervisor_pid} has ended");
        if std::env::var_os(SEPARATE_SESSIONS_VARIABLE).is_some() {
            nix::unistd::setsid().context("cannot start a session")?;
        }
    }
    Ok(())
}

/// Records SIGINT, SIGTERM and SIGHUP, so that a command can stop its processes before it exits.
pub struct ShutdownSignal(Arc<AtomicBool>);

impl ShutdownSignal {
    pub fn register_handlers() -> anyhow::Result<Self> {
        let flag = Arc::new(AtomicBool::new(false));
        for signal in [Signal::SIGINT, Signal::SIGTERM, Signal::SIGHUP] {
            signal_hook::flag::register(signal as i32, Arc::clone(&flag))?;
        }
        Ok(Self(flag))
    }

    fn is_received(&self) -> bool {
        self.0.load(Ordering::Relaxed)
    }

    /// Returns the result of `task`. Fails at once if `check_state` does, or a signal arrives.
    pub fn join_task<T>(
        &self,
        task: JoinHandle<anyhow::Result<T>>,
        mut check_state: impl FnMut() -> anyhow::Result<()>,
    ) -> anyhow::Result<T> {
        loop {
            let is_finished = task.is_finished();
            ensure!(!self.is_received(), "interrupted by a signal");
            check_state()?;
            if is_finished {
                return task.join().map_err(|_| anyhow!("a thread panicked"))?;
            }
            thread::sleep(POLL_INTERVAL);
        }
    }
}

/// The contents of `cluster.json`.
#[derive(Serialize, Deserialize)]
pub struct ProcessList {
    pub processes: Vec<RunningProcess>,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct RunningProcess {
    pub role: Role,
    pub name: Name,
    pub pid: u32,
    command: Vec<PathBuf>,
    data_dir: PathBuf,
    pub http_addr: SocketAddr,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub group: Option<GroupId>,
    #[serde(skip_serializing_if = "Option::is_none")]
    flow_addr: Option<SocketAddr>,
    #[serde(skip_serializing_if = "Option::is_none")]
    address_space: Option<Vec<IpNet>>,
    #[serde(skip_serializing_if = "Option::is_none")]
    unused_space: Option<Vec<IpNet>>,
}

impl RunningProcess {
    /// Kills this process, and makes the supervisor restart it at `unix_millis`.
    pub fn kill_until(&self, cluster: &ClusterDirectory, unix_millis: u64) -> anyhow::Result<()> {
        let path = self.get_restart_path(cluster);
        fs::write(&path, unix_millis.to_string())
            .with_context(|| format!("cannot write {}", path.display()))?;
        self.send_signal(Signal::SIGKILL)
    }

    pub fn send_signal(&self, signal: Signal) -> anyhow::Result<()> {
        kill(Pid::from_raw(self.pid as i32), signal)
            .with_context(|| format!("cannot send {signal} to {}", self.name))
    }

    fn get_restart_path(&self, cluster: &ClusterDirectory) -> PathBuf {
        cluster.get_process_directory(self.role, &self.name).join(RESTART_FILE)
    }
}

impl ProcessList {
    /// Returns the nodes of `group` on this machine.
    pub fn read_group(
        cluster: &ClusterDirectory,
        group: GroupId,
    ) -> anyhow::Result<Vec<RunningProcess>> {
        let processes = Self::read_file(cluster)?.processes.into_iter();
        Ok(processes.filter(|process| process.group == Some(group)).collect())
    }

    pub fn read_file(cluster: &ClusterDirectory) -> anyhow::Result<Self> {
        let path = cluster.get_path().join(PROCESS_LIST_FILE);
        sodalis_host::parse_file(&path, |text| serde_json::from_str(text))
            .context("the cluster is not running")
    }
}

/// Owns running processes, and stops them when it is dropped. It restarts one only on request.
pub struct Supervisor {
    children: Vec<(Child, RunningProcess)>,
    processes: Vec<Process>,
    cluster: ClusterDirectory,
    _lock: File,
    temporary_directory: Option<TemporaryDirectory>,
}

impl Supervisor {
    /// Creates and starts a cluster on loopback, in `directory` or else in a temporary directory.
    pub fn start_local(
        directory: Option<&Path>,
        specification: ClusterSpecification,
    ) -> anyhow::Result<Self> {
        let (path, temporary_directory) = match directory {
            Some(path) => (path.to_owned(), None),
            None => {
                let temporary = TemporaryDirectory::create_unique()?;
                (temporary.get_path().to_owned(), Some(temporary))
            }
        };
        let cluster = ClusterDirectory::create_on_loopback(&path, specification)?;
        let mut supervisor = Self::start_processes(cluster, None)?;
        supervisor.temporary_directory = temporary_directory;
        Ok(supervisor)
    }

    /// Starts the processes on `host`. They are killed when the calling thread ends.
    pub fn start_processes(
        mut cluster: ClusterDirectory,
        host: Option<&Name>,
    ) -> anyhow::Result<Self> {
        let processes = cluster.list_processes(host)?;
        let lock = File::open(cluster.get_path())?;
        lock.try_lock().with_context(|| {
            format!("the cluster in {} is already running", cluster.get_path().display())
        })?;
        cluster.reserve_ports()?;
        check_http_addresses(&processes)?;
        let mut supervisor = Self {
            children: Vec::new(),
            processes,
            cluster,
            _lock: lock,
            temporary_directory: None,
        };
        supervisor.remove_process_list();
        for process in &supervisor.processes {
            let child = supervisor.spawn_process(process);
            supervisor.children.push(
                child.with_context(|| format!("cannot start {} {}", process.role, process.name))?,
            );
        }
        Ok(supervisor)
    }

    pub fn get_cluster(&self) -> &ClusterDirectory {
        &self.cluster
    }

    /// Waits until every process is healthy, then writes `cluster.json`. Fails if one exits.
    pub fn wait_until_healthy(&mut self, shutdown: &ShutdownSignal) -> anyhow::Result<()> {
        let agent = create_http_agent(HEALTH_REQUEST_TIMEOUT);
        let processes: Vec<_> = self.children.iter().map(|(_, process)| process.clone()).collect();
        let mut warning_time = Instant::now();
        for RunningProcess { role, name, http_addr, .. } in &processes {
            while let Err(error) = fetch_text(&agent, *http_addr, "/healthz") {
                ensure!(!shutdown.is_received(), "interrupted by a signal");
                self.check_processes()?;
                if warning_time.elapsed() > HEALTH_WARNING_INTERVAL {
                    warning_time = Instant::now();
                    tracing::warn!("waiting for {role} {name}: {error:#}");
                }
                thread::sleep(POLL_INTERVAL);
            }
        }
        self.write_process_list()
    }

    fn write_process_list(&self) -> anyhow::Result<()> {
        let processes = self.children.iter().map(|(_, process)| process.clone()).collect();
        // Readers wait for the file to exist, so it must appear complete.
        let path = self.cluster.get_path().join(PROCESS_LIST_FILE);
        let temporary_path = path.with_extension("tmp");
        fs::write(&temporary_path, serde_json::to_vec_pretty(&ProcessList { processes })?)
            .and_then(|()| fs::rename(&temporary_path, &path))
            .with_context(|| format!("cannot write {}", path.display()))
    }

    /// Fails, once for each process, with the end of the log of a process that has exited.
    fn check_processes(&mut self) -> anyhow::Result<()> {
        for index in 0..self.children.len() {
            if let Ok(text) =
                fs::read_to_string(self.children[index].1.get_restart_path(&self.cluster))
            {
                if text.parse().is_ok_and(|unix_millis: u64| unix_millis <= get_unix_millis()) {
                    self.restart_process(index)?;
                }
            } else if let Some(status) = self.children[index].0.try_wait()? {
                let (_, RunningProcess { role, name, .. }) = self.children.remove(index);
                let log_tail = read_log_tail(&self.cluster.get_process_directory(role, &name));
                bail!("{role} {name} ended with {status}; the end of its log:\n{log_tail}");
            }
        }
        Ok(())
    }

    fn restart_process(&mut self, index: usize) -> anyhow::Result<()> {
        let (child, running) = &mut self.children[index];
        child.kill().and_then(|()| child.wait())?;
        let is_same = |it: &&Process| (it.role, &it.name) == (running.role, &running.name);
        let process = self.processes.iter().find(is_same).expect("each child has a process");
        self.children[index] = self.spawn_process(process)?;
        self.write_process_list()
    }

    /// Logs each process that exits, until a signal arrives.
    pub fn run_until_signal(&mut self, shutdown: &ShutdownSignal) {
        while !shutdown.is_received() {
            if let Err(error) = self.check_processes() {
                tracing::warn!("{error:#}");
            }
            thread::sleep(POLL_INTERVAL);
        }
    }

    /// Returns the result of `task`. Fails at once if a process exits or a signal arrives.
    pub fn join_task<T>(
        &mut self,
        task: JoinHandle<anyhow::Result<T>>,
        shutdown: &ShutdownSignal,
    ) -> anyhow::Result<T> {
        shutdown.join_task(task, || self.check_processes())
    }

    fn spawn_process(&self, process: &Process) -> anyhow::Result<(Child, RunningProcess)> {
        let directory = self.cluster.get_process_directory(process.role, &process.name);
        let command = vec![
            std::env::current_exe()?,
            process.role.to_string().into(),
            "--config".into(),
            directory.join("config.toml"),
        ];
        ignore_not_found(fs::remove_file(directory.join(RESTART_FILE)))?;
        let data_dir = directory.join("data");
        let log = File::options().create(true).append(true).open(directory.join("log"))?;
        let child = Command::new(&command[0])
            .args(&command[1..])
            .env(SUPERVISOR_PID_VARIABLE, std::process::id().to_string())
            .env(WORKER_THREADS_VARIABLE, choose_worker_threads(self.processes.len()))
            .stdin(Stdio::null())
            .stdout(log.try_clone()?)
            .stderr(log)
            .spawn()?;
        let addresses = process.feed.map(|feed| AddressPlan::new(feed.member_index));
        let description = RunningProcess {
            role: process.role,
            name: process.name.clone(),
            pid: child.id(),
            command,
            data_dir,
            http_addr: process.get_http_addr(),
            group: if let Party::Group(group) = process.party { Some(group) } else { None },
            flow_addr: process.feed.map(|_| process.get_flow_addr()),
            address_space: addresses.map(|addresses| addresses.get_address_space()),
            unused_space: addresses.map(|addresses| addresses.get_unused_space()),
        };
        Ok((child, description))
    }

    fn remove_process_list(&self) {
        // The file is absent unless the cluster has been healthy.
        let _ = fs::remove_file(self.cluster.get_path().join(PROCESS_LIST_FILE));
    }
}

impl Drop for Supervisor {
    fn drop(&mut self) {
        self.remove_process_list();
        // No child in the list has been reaped, so its pid cannot belong to another process, and
        // these calls cannot fail.
        for (child, _) in &self.children {
            let _ = kill(Pid::from_raw(child.id() as i32), Signal::SIGTERM);
        }
        let deadline = Instant::now() + TERMINATION_TIMEOUT;
        for (child, _) in &mut self.children {
            while matches!(child.try_wait(), Ok(None)) && Instant::now() < deadline {
                thread::sleep(POLL_INTERVAL);
            }
            let _ = child.kill();
            let _ = child.wait();
        }
    }
}

/// Fails if another program listens on an HTTP address, where it would answer the health checks.
fn check_http_addresses(processes: &[Process]) -> anyhow::Result<()> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    processes.iter().try_for_each(|process| {
        let listener = runtime.block_on(bind_listener("http_listen", process.get_http_addr()));
        listener
            .map(drop)
            .with_context(|| format!("cannot start {} {}", process.role, process.name))
    })
}

/// Divides the cores among `process_count` processes, unless the environment sets a thread count.
/// Each process would otherwise start two threads for every core.
fn choose_worker_threads(process_count: usize) -> String {
    let core_count = thread::available_parallelism().map_or(1, usize::from);
    let thread_count = core_count.div_ceil(process_count).max(MIN_WORKER_THREADS).min(core_count);
    std::env::var(WORKER_THREADS_VARIABLE).unwrap_or_else(|_| thread_count.to_string())
}

fn read_log_tail(process_directory: &Path) -> String {
    let log = fs::read_to_string(process_directory.join("log")).unwrap_or_default();
    let lines: Vec<&str> = log.lines().collect();
    lines[lines.len().saturating_sub(LOG_TAIL_LINES)..].join("\n")
}
