//! Stops, damages and restarts one process of a local cluster.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::process::{Child, Command};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use rand::Rng;

use super::disk::sync_disk;
use super::machine::{Machine, run_command};
use super::power_loss::SyncRecorder;
use crate::cluster::Process;
use crate::history::{Event, Fault, FaultKind, Recorder};
use crate::http::HttpClient;

const TIMEOUT: Duration = Duration::from_secs(60);
/// The first damages every page. The second spares most headers, so that a file still opens.
const CORRUPTION_STRIDES: [usize; 2] = [1000, 50_021];
const STARVATION_SLICE_MS: u64 = 5;
/// The stops between two slices, which leave a tenth or a fortieth of the time.
const STARVATION_STOPS_MS: [u64; 2] = [45, 195];

/// Kills the child when dropped.
pub struct ChildGuard(pub Child);

impl Drop for ChildGuard {
    fn drop(&mut self) {
        // Both calls fail only if the child has been reaped.
        let _ = self.0.kill();
        let _ = self.0.wait();
    }
}

/// Returns whether `condition` became true within `TIMEOUT`.
pub fn wait_until(mut condition: impl FnMut() -> bool) -> bool {
    let deadline = Instant::now() + TIMEOUT;
    while !condition() {
        if Instant::now() > deadline {
            return false;
        }
        thread::sleep(Duration::from_millis(25));
    }
    true
}

/// Returns whether `condition` became true before `deadline_ms`.
pub fn wait_until_deadline(
    recorder: &Recorder,
    deadline_ms: u64,
    mut condition: impl FnMut() -> bool,
) -> bool {
    let is_expired = || recorder.get_time_ms() >= deadline_ms;
    wait_until(|| is_expired() || condition()) && !is_expired()
}

pub struct ManagedProcess {
    pub process: Process,
    /// Holds the log and the copy for `OldDisk` faults.
    directory: PathBuf,
    pub client: HttpClient,
    /// Set once the driver, not `cluster up`, is the parent.
    child: Option<ChildGuard>,
    machine: Option<Machine>,
    pub sync_recorder: Option<SyncRecorder>,
    /// If set, the process is paused by every fault that would end it.
    pub is_long_lived: bool,
    /// When the copy for `OldDisk` faults was complete.
    copy_ms: Option<u64>,
    /// The kind and start time of the fault that is not repaired yet.
    active_fault: Option<(FaultKind, u64)>,
}

impl ManagedProcess {
    pub fn new(
        process: Process,
        directory: PathBuf,
        machine: Option<Machine>,
        sync_recorder: Option<SyncRecorder>,
    ) -> Self {
        let client = HttpClient::new(&process);
        Self {
            process,
            directory,
            client,
            child: None,
            machine,
            sync_recorder,
            is_long_lived: false,
            copy_ms: None,
            active_fault: None,
        }
    }

    /// Saves the running process's data directory, as the old disk of later faults.
    pub fn save_initial_disk(&mut self, recorder: &Recorder) -> Result<()> {
        self.send_signal(Signal::SIGSTOP)?;
        let result = self.save_old_disk(recorder);
        self.send_signal(Signal::SIGCONT).and(result)
    }

    pub fn wait_until_healthy(&self) -> bool {
        wait_until(|| self.client.fetch_text("/healthz").is_ok())
    }

    /// Fails if the process has crashed, which the next restart would hide.
    pub fn ensure_running(&self) -> Result<()> {
        ensure!(!self.has_exited(), "{} exited by itself", self.process.name);
        Ok(())
    }

    pub fn is_leader(&self) -> bool {
        matches!(self.client.fetch_metrics(["sodalis_raft_is_leader"]), Ok([1]))
    }

    /// Applies the fault until `repair_ms`, waits until the process is healthy, and records it.
    pub fn inject_fault(
        &mut self,
        kind: FaultKind,
        repair_ms: u64,
        recorder: &Recorder,
    ) -> Result<()> {
        if kind == FaultKind::Starvation {
            return self.starve_process(repair_ms, recorder);
        }
        if !kind.stops_process()
            && let Some(machine) = &mut self.machine
        {
            let start_ms = recorder.get_time_ms();
            let parameters = machine.apply_fault(kind, repair_ms, recorder)?;
            writeln!(self.open_log()?, "sodalis-checker: end of {kind:?}: {parameters}")?;
            return self.record_recovery(kind, start_ms, recorder);
        }
        self.start_fault(kind, recorder)?;
        recorder.sleep_until(repair_ms);
        self.repair_fault(recorder)
    }

    /// Restarts the process with a wrong wall clock, which is corrected at `repair_ms`.
    pub fn restart_with_wrong_clock(&mut self, repair_ms: u64, recorder: &Recorder) -> Result<()> {
        let start_ms = recorder.get_time_ms();
        self.start_fault(FaultKind::Restart, recorder)?;
        let offset_ms = self.machine.as_mut().context("no --namespaces")?.set_wrong_clock()?;
        writeln!(self.open_log()?, "sodalis-checker: start with a clock offset of {offset_ms} ms")?;
        self.repair_fault(recorder)?;
        recorder.sleep_until(repair_ms);
        self.machine.iter().try_for_each(|machine| machine.set_clock_offset(0))?;
        self.record_recovery(FaultKind::ClockJump, start_ms, recorder)
    }

    /// Steps the running process's wall clock by `offset_ms`, and back at `repair_ms`.
    pub fn step_clock(&self, offset_ms: i64, repair_ms: u64, recorder: &Recorder) -> Result<()> {
        let (start_ms, machine) =
            (recorder.get_time_ms(), self.machine.as_ref().context("no --namespaces")?);
        machine.set_clock_offset(offset_ms)?;
        recorder.sleep_until(repair_ms);
        machine.set_clock_offset(0)?;
        self.record_recovery(FaultKind::ClockJump, start_ms, recorder)
    }

    /// Lets the process run only for `STARVATION_SLICE_MS` at a time, until `repair_ms`.
    fn starve_process(&self, repair_ms: u64, recorder: &Recorder) -> Result<()> {
        let start_ms = recorder.get_time_ms();
        let stop_ms = STARVATION_STOPS_MS[repair_ms as usize % STARVATION_STOPS_MS.len()];
        while recorder.get_time_ms() < repair_ms {
            self.send_signal(Signal::SIGSTOP)?;
            thread::sleep(Duration::from_millis(stop_ms));
            self.send_signal(Signal::SIGCONT)?;
            thread::sleep(Duration::from_millis(STARVATION_SLICE_MS));
        }
        self.record_recovery(FaultKind::Starvation, start_ms, recorder)
    }

    /// Pauses the process, or ends it and damages its disk, until `repair_fault` is called.
    pub fn start_fault(&mut self, kind: FaultKind, recorder: &Recorder) -> Result<()> {
        self.ensure_running()?;
        let kind = if self.is_long_lived { FaultKind::Pause } else { kind };
        self.active_fault = Some((kind, recorder.get_time_ms()));
        match (kind, &mut self.machine) {
            (FaultKind::Pause, _) => self.send_signal(Signal::SIGSTOP),
            (FaultKind::PowerLoss | FaultKind::Replacement, Some(machine)) => {
                // The process stops at once, although the link takes milliseconds to cut.
                kill(Pid::from_raw(self.process.pid), Signal::SIGSTOP)?;
                machine.cut_power(kind == FaultKind::Replacement, self.child.take())
            }
            (FaultKind::Restart, _) => self.end_process(Signal::SIGTERM),
            _ => {
                self.end_process(Signal::SIGKILL)?;
                self.damage_disk(kind)?;
                if self.sync_recorder.is_none()
                    && matches!(kind, FaultKind::Kill | FaultKind::LeaderKill)
                {
                    self.save_old_disk(recorder)?;
                }
                Ok(())
            }
        }
    }

    /// Resumes or restarts the process, waits until it is healthy, and records the fault.
    pub fn repair_fault(&mut self, recorder: &Recorder) -> Result<()> {
        let (kind, start_ms) = self.active_fault.take().context("no fault is active")?;
        match (kind, &mut self.machine) {
            (FaultKind::Pause, _) => self.send_signal(Signal::SIGCONT)?,
            (FaultKind::PowerLoss | FaultKind::Replacement, Some(machine)) => {
                machine.restore_link()?;
                self.start_process()?;
            }
            _ => self.start_process()?,
        }
        self.record_recovery(kind, start_ms, recorder)
    }

    /// Waits until the process is healthy after the repair that has just ended.
    pub fn record_recovery(
        &self,
        kind: FaultKind,
        start_ms: u64,
        recorder: &Recorder,
    ) -> Result<()> {
        let repair_ms = recorder.get_time_ms();
        let healthy_ms = self.wait_until_healthy().then(|| recorder.get_time_ms());
        let process = self.process.name.clone();
        recorder.record_event(&Event::Fault(Fault {
            kind,
            process,
            start_ms,
            repair_ms,
            healthy_ms,
            copy_ms: self.copy_ms.filter(|_| kind == FaultKind::OldDisk),
        }))
    }

    fn save_old_disk(&mut self, recorder: &Recorder) -> Result<()> {
        replace_directory(&self.process.data_dir, &self.get_old_disk_path())?;
        self.copy_ms = Some(recorder.get_time_ms());
        Ok(())
    }

    fn get_old_disk_path(&self) -> PathBuf {
        self.directory.join("old-data")
    }

    fn open_log(&self) -> io::Result<File> {
        File::options().create(true).append(true).open(self.directory.join("log"))
    }

    fn send_signal(&self, signal: Signal) -> Result<()> {
        Ok(kill(Pid::from_raw(self.process.pid), signal)?)
    }

    pub fn end_process(&mut self, signal: Signal) -> Result<()> {
        self.send_signal(signal)?;
        ensure!(wait_until(|| self.has_exited()), "{} survived {signal}", self.process.name);
        self.child = None;
        Ok(())
    }

    fn has_exited(&self) -> bool {
        // A zombie keeps its main thread's entry.
        fs::read_dir(format!("/proc/{}/task", self.process.pid)).map_or(0, Iterator::count) <= 1
    }

    pub fn start_process(&mut self) -> Result<()> {
        let log = self.open_log()?;
        self.process.enter_namespace()?;
        let child = Command::new(&self.process.command[0])
            .args(&self.process.command[1..])
            .env("TOKIO_WORKER_THREADS", "4")
            .envs(self.sync_recorder.iter().flat_map(SyncRecorder::get_environment))
            .envs(self.machine.iter().flat_map(Machine::get_environment))
            .stdout(log.try_clone()?)
            .stderr(log)
            .spawn()?;
        self.process.pid = child.id().cast_signed();
        self.child = Some(ChildGuard(child));
        Ok(())
    }

    fn damage_disk(&mut self, kind: FaultKind) -> Result<()> {
        let data_directory = &self.process.data_dir;
        match kind {
            FaultKind::EmptyDisk => fs::remove_dir_all(data_directory)?,
            FaultKind::OldDisk => replace_directory(&self.get_old_disk_path(), data_directory)?,
            FaultKind::CorruptDisk => {
                let stride = self.machine.as_mut().map_or(CORRUPTION_STRIDES[0], |machine| {
                    CORRUPTION_STRIDES[machine.random.random_range(0..CORRUPTION_STRIDES.len())]
                });
                visit_files(data_directory, &|path| corrupt_file(path, stride))?;
            }
            FaultKind::PowerLoss => {}
            _ => return Ok(()),
        }
        // A later power loss must not undo the damage.
        if let Some(machine) = &self.machine {
            return sync_disk(&machine.disk_directory);
        }
        let Some(recorder) = self.sync_recorder.as_ref().filter(|_| data_directory.exists()) else {
            if data_directory.exists() {
                sync_tree(data_directory)?;
            }
            return Ok(File::open(&self.directory)?.sync_all()?);
        };
        visit_files(data_directory, &|path| match kind {
            FaultKind::PowerLoss => recorder.restore_contents(path),
            _ => recorder.save_contents(path),
        })
    }
}

fn replace_directory(source: &Path, destination: &Path) -> Result<()> {
    if destination.exists() {
        fs::remove_dir_all(destination)?;
    }
    run_command(Command::new("cp").arg("-a").args([source, destination]))
}

/// Syncs `path` and all below it. A sync of the whole file system would stall other processes.
fn sync_tree(path: &Path) -> io::Result<()> {
    if path.is_dir() {
        fs::read_dir(path)?.try_for_each(|entry| sync_tree(&entry?.path()))?;
    }
    File::open(path)?.sync_all()
}

/// Calls `visit` for each file below `directory`.
fn visit_files(directory: &Path, visit: &dyn Fn(&Path) -> io::Result<()>) -> Result<()> {
    for entry in fs::read_dir(directory)? {
        let path = entry?.path();
        if path.is_dir() {
            visit_files(&path, visit)?;
        } else {
            visit(&path).with_context(|| format!("cannot update {}", path.display()))?;
        }
    }
    Ok(())
}

/// Inverts one byte in every `stride`.
fn corrupt_file(path: &Path, stride: usize) -> io::Result<()> {
    let mut bytes = fs::read(path)?;
    let first_index = bytes.len() % stride / 2;
    bytes.iter_mut().skip(first_index).step_by(stride).for_each(|byte| *byte = !*byte);
    fs::write(path, bytes)
}
