//! Starts a receiving process, and reads what it used.

use std::io::{self, BufRead, BufReader, ErrorKind};
use std::net::{SocketAddr, UdpSocket};
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::{fmt, fs};

use anyhow::Context;
use clap::ValueEnum;
use nix::sched::{CpuSet, sched_setaffinity};
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use sodalis_generator::{ExportStatistics, Format};
use tempfile::TempDir;

use crate::server::ServerTotals;

/// The unit of the times in `/proc`.
const TICKS_PER_SECOND: f64 = 100.0;

#[derive(Clone, Copy, PartialEq, ValueEnum)]
pub enum ReceiverKind {
    /// Reception, decoding, classification and detection.
    Sodalis,
    /// nfcapd, or sfcapd for sFlow, which decodes and writes uncompressed files.
    Nfcapd,
    /// The collector's receive loop with every datagram rejected: the upper bound.
    Socket,
}

impl fmt::Display for ReceiverKind {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(["sodalis", "nfcapd", "socket"][*self as usize])
    }
}

pub struct Usage {
    pub record_count: u64,
    pub cpu_seconds: f64,
    /// Of the thread that reads the socket, which is all the work of a collector process.
    pub listener_cpu_seconds: Option<f64>,
    pub peak_kib: u64,
    pub max_close_millis: Option<u64>,
}

pub struct Receiver {
    pub address: SocketAddr,
    kind: ReceiverKind,
    child: Child,
    _output_directory: TempDir,
}

impl Receiver {
    /// Returns `None` if the program is not installed.
    pub fn start_receiving(
        kind: ReceiverKind,
        format: Format,
        cpus: &[usize],
    ) -> anyhow::Result<Option<Self>> {
        let output_directory = tempfile::tempdir()?;
        let mut address = UdpSocket::bind("127.0.0.1:0")?.local_addr()?;
        let mut command;
        if kind == ReceiverKind::Nfcapd {
            command = Command::new(if format == Format::Sflow { "sfcapd" } else { "nfcapd" });
            command.args(["-b", "127.0.0.1", "-p", &address.port().to_string(), "-B", "167772160"]);
            command.args(["-t", "3600", "-w"]).arg(output_directory.path()).stderr(Stdio::piped());
        } else {
            command = Command::new(std::env::current_exe()?);
            command.args(["--serve", &kind.to_string()]).stdin(Stdio::piped());
        }
        let mut child = match spawn_on_cpus(command.stdout(Stdio::piped()), cpus) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
            result => result?,
        };
        if kind != ReceiverKind::Nfcapd {
            let mut lines = BufReader::new(child.stdout.as_mut().context("no output")?).lines();
            address = lines.next().context("the server exited")??.parse()?;
        }
        Ok(Some(Self { address, kind, child, _output_directory: output_directory }))
    }

    pub fn stop_receiving(self, sent: ExportStatistics) -> anyhow::Result<Usage> {
        let directory = Path::new("/proc").join(self.child.id().to_string());
        let status = fs::read_to_string(directory.join("status"))?;
        let mut usage = Usage {
            record_count: 0,
            cpu_seconds: read_cpu_seconds(&directory)?,
            listener_cpu_seconds: None,
            peak_kib: parse_numbers_after(&status, "VmHWM:").sum(),
            max_close_millis: None,
        };
        if self.kind == ReceiverKind::Nfcapd {
            kill(Pid::from_raw(self.child.id() as i32), Signal::SIGTERM)?;
            let log = String::from_utf8(self.child.wait_with_output()?.stderr)?;
            usage.record_count = parse_numbers_after(&log, "' Flows:").sum();
            return Ok(usage);
        }
        for task in fs::read_dir(directory.join("task"))? {
            let task = task?.path();
            if fs::read_to_string(task.join("comm")).is_ok_and(|name| name == "listener\n") {
                usage.listener_cpu_seconds = Some(read_cpu_seconds(&task)?);
            }
        }
        let totals: ServerTotals = serde_json::from_slice(&self.child.wait_with_output()?.stdout)?;
        usage.record_count = totals.record_count
            + totals.rejected_datagram_count * sent.record_count / sent.datagram_count;
        usage.max_close_millis = Some(totals.max_close_millis);
        Ok(usage)
    }
}

/// A child inherits the affinity of the thread that starts it.
fn spawn_on_cpus(command: &mut Command, cpus: &[usize]) -> io::Result<Child> {
    let spawn = || {
        let mut set = CpuSet::new();
        cpus.iter().try_for_each(|&cpu| set.set(cpu))?;
        sched_setaffinity(Pid::from_raw(0), &set)?;
        command.spawn()
    };
    std::thread::scope(|scope| scope.spawn(spawn).join().expect("the thread panicked"))
}

/// Returns the user and system time of the process or thread with this `/proc` directory.
fn read_cpu_seconds(directory: &Path) -> anyhow::Result<f64> {
    let stat = fs::read_to_string(directory.join("stat"))?;
    let fields = stat.rsplit_once(") ").context("malformed stat file")?.1.split(' ');
    let ticks = fields.skip(11).take(2).map(str::parse::<f64>).sum::<Result<f64, _>>()?;
    Ok(ticks / TICKS_PER_SECOND)
}

fn parse_numbers_after(text: &str, label: &str) -> impl Iterator<Item = u64> {
    let rests = text.split(label).skip(1).map(str::trim_start);
    rests.filter_map(|rest| rest.split([' ', ',']).next()?.parse().ok())
}
