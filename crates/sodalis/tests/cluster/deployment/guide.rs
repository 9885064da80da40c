//! Runs the shell blocks of the operators' and the members' guide, with a loopback address for each
//! machine.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::net::{Ipv4Addr, TcpListener};
use std::os::unix::net::UnixDatagram;
use std::path::{Path, PathBuf};
use std::process::Child;

use nix::sys::signal::Signal;
use tempfile::TempDir;

use crate::common::TIMEOUT;
use crate::support::page::{Step, parse_steps, try_shell_script};
use crate::support::{create_command, send_signal, wait_until};

const GUIDE: &str = concat!(
    include_str!("../../../../../docs/operating/deployment.md"),
    include_str!("../../../../../docs/operating/join.md"),
    include_str!("../../../../../docs/runbooks/lost-node.md"),
    include_str!("../../../../../docs/runbooks/lost-operator.md"),
    include_str!("../../../../../docs/runbooks/maintenance.md"),
);
/// What differs on one machine, and in a test that cannot wait for two days.
const SUBSTITUTIONS: [(&str, &str); 8] = [
    (
        "--member \"$MEMBER\"",
        "--member \"$MEMBER\"; cp keys/public.toml \"$EXCHANGE/$MEMBER.public.toml\"",
    ),
    (
        "sodalis join",
        "sodalis join --output gateway --data-directory data --listen $HOST:2055 --http-listen $HOST:7480",
    ),
    ("sodalis diagnose", "sodalis diagnose --config gateway/gateway.toml"),
    ("sodalis status\n", "sodalis status --config gateway/gateway.toml\n"),
    ("/var/lib/sodalis", "data"),
    ("\"0.0.0.0:", "\"$HOST:"),
    ("\"127.0.0.1:", "\"$HOST:"),
    ("48h", "\"$START_IN\""),
];

pub const NODE_DATA_DIRECTORY: &str = "node-data";

pub struct Guide {
    /// The shell blocks under each heading.
    blocks: BTreeMap<(&'static str, usize), Step>,
    executed_blocks: BTreeSet<(&'static str, usize)>,
    /// Reserves the /24 of loopback addresses that contains its own.
    network: TcpListener,
    processes: BTreeMap<PathBuf, Child>,
    root: TempDir,
    /// Holds the `NOTIFY_SOCKET` of every process, which exists only while a test reads it.
    runtime_directory: TempDir,
}

impl Guide {
    pub fn new() -> Self {
        let network = (0..=255)
            .find_map(|octet| TcpListener::bind((Ipv4Addr::new(127, 74, octet, 254), 7400)).ok());
        let root = TempDir::new().unwrap();
        fs::create_dir(root.path().join("exchange")).unwrap();
        Self {
            blocks: parse_steps(GUIDE),
            executed_blocks: BTreeSet::new(),
            network: network.unwrap(),
            processes: BTreeMap::new(),
            root,
            runtime_directory: TempDir::new().unwrap(),
        }
    }

    pub fn get_path(&self, relative_path: &str) -> PathBuf {
        self.root.path().join(relative_path)
    }

    pub fn get_host(&self, machine_number: usize) -> String {
        self.network
            .local_addr()
            .unwrap()
            .ip()
            .to_string()
            .replace(".254", &format!(".{machine_number}"))
    }

    /// Runs a block in the directory of `party`, and returns its output, or else its error output.
    pub fn try_block(
        &mut self,
        party: &str,
        block: (&'static str, usize),
        variables: &[(&str, &str)],
    ) -> Result<String, String> {
        self.executed_blocks.insert(block);
        let script = SUBSTITUTIONS
            .iter()
            .fold(self.blocks[&block].script.to_owned(), |script, (old, new)| {
                script.replace(old, new)
            });
        self.try_script(party, &script, variables)
    }

    pub fn try_script(
        &self,
        party: &str,
        script: &str,
        variables: &[(&str, &str)],
    ) -> Result<String, String> {
        fs::create_dir_all(self.get_path(party)).unwrap();
        let (exchange, network) = (self.get_path("exchange"), format!("{}/24", self.get_host(0)));
        let common = [("EXCHANGE", exchange.to_str().unwrap()), ("NETWORK", &network)];
        try_shell_script(script, &self.get_path(party), [&common, variables].concat())
    }

    /// Returns the output that the page shows for `block`.
    pub fn get_expected_output(&self, block: (&'static str, usize)) -> &'static str {
        self.blocks[&block].expected_outputs[0]
    }

    pub fn run_block(
        &mut self,
        party: &str,
        block: (&'static str, usize),
        variables: &[(&str, &str)],
    ) -> String {
        self.try_block(party, block, variables)
            .unwrap_or_else(|error| panic!("{party}, {block:?}: {error}"))
    }

    pub fn assert_all_blocks_executed(&self) {
        assert_eq!(self.executed_blocks, self.blocks.keys().copied().collect());
    }

    /// Does what the systemd unit does, for the process in `directory`. A node gets another data
    /// directory than its file names, so its operator's commands run as on an administration machine.
    pub fn start_service(&mut self, role: &str, directory: &str) {
        let directory = self.get_path(directory);
        let log = File::options().create(true).append(true).open(directory.join("log")).unwrap();
        let mut file_name = format!("{role}.toml");
        if role == "aggregator" {
            let config = fs::read_to_string(directory.join(&file_name)).unwrap();
            file_name = "installed.toml".to_owned();
            let config = config.replace("\"data\"", &format!("{NODE_DATA_DIRECTORY:?}"));
            fs::write(directory.join(&file_name), config).unwrap();
        }
        let mut command = create_command(&format!("{role} --config {file_name}"));
        command.env("NOTIFY_SOCKET", self.runtime_directory.path().join("notify"));
        let child = command.current_dir(&directory).stderr(log).spawn().unwrap();
        self.processes.insert(directory, child);
    }

    /// Returns the next message that a running process sends to systemd.
    pub fn receive_notification(&self) -> String {
        let socket = UnixDatagram::bind(self.runtime_directory.path().join("notify")).unwrap();
        socket.set_read_timeout(Some(TIMEOUT)).unwrap();
        let mut buffer = [0; 100];
        let length = socket.recv(&mut buffer).unwrap();
        String::from_utf8_lossy(&buffer[..length]).into_owned()
    }

    pub fn signal_service(&self, directory: &str, signal: Signal) {
        send_signal(self.processes[&self.get_path(directory)].id(), signal);
    }

    pub fn stop_service(&mut self, directory: &str, signal: Signal) {
        let mut child = self.processes.remove(&self.get_path(directory)).unwrap();
        send_signal(child.id(), signal);
        child.wait().unwrap();
    }

    /// Returns the body of `path` at a machine's HTTP `port`, once the request succeeds.
    pub fn wait_for_text(
        &self,
        (machine_number, port): (usize, u16),
        path: &str,
        token: Option<&str>,
    ) -> String {
        let url = format!("http://{}:{port}{path}", self.get_host(machine_number));
        let agent: ureq::Agent = ureq::Agent::config_builder().proxy(None).build().into();
        wait_until(&format!("{url} answers"), || {
            let mut request = agent.get(&url);
            if let Some(token) = token {
                request = request.header("Authorization", format!("Bearer {token}"));
            }
            request.call().ok()?.body_mut().read_to_string().ok()
        })
    }

    /// Returns the contents of every file under `directory` whose path satisfies `is_selected`.
    pub fn read_files(directory: &Path, is_selected: &dyn Fn(&Path) -> bool) -> Vec<String> {
        let paths = fs::read_dir(directory).unwrap().map(|entry| entry.unwrap().path());
        let read_path = |path: PathBuf| match path.is_dir() {
            true => Self::read_files(&path, is_selected),
            false => {
                Vec::from_iter(is_selected(&path).then(|| fs::read_to_string(path).ok()).flatten())
            }
        };
        paths.flat_map(read_path).collect()
    }
}

impl Drop for Guide {
    fn drop(&mut self) {
        for (directory, child) in &mut self.processes {
            // Each call fails only for a child that has already ended.
            let _ = child.kill();
            let _ = child.wait();
            if std::thread::panicking() {
                let log = fs::read_to_string(directory.join("log")).unwrap_or_default();
                let lines = log.lines().skip(log.lines().count().saturating_sub(12));
                lines.for_each(|line| eprintln!("{}: {line}", directory.display()));
            }
        }
    }
}
