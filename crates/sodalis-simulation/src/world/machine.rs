//! A simulated machine, and the one process at a time that runs on it.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use futures::future::BoxFuture;
use futures::{pending, poll};
use parking_lot::Mutex;
use sodalis_host::{CPU_MEASUREMENT_TIMEOUT_FACTOR, CpuTicks, Disk, Host, Job, Task};
use sodalis_net::limits::{Quota, ServerLimits};
use sodalis_net::paths::PathSelector;
use sodalis_net::{Caller, Client, Router};
use sodalis_protocol::rpc::Lane;
use sodalis_protocol::{Name, Party};
use tokio::runtime::Handle;
use tokio::sync::watch;
use tokio::task::JoinHandle;
use tokio_util::sync::CancellationToken;
use tracing::Instrument;

use super::World;
use super::capacity::Queues;
use super::disk::{FileSystem, SimulatedDisk};
use super::network::SimulatedLinks;
use super::transmission::MAX_SMALL_MESSAGE_BYTES;

/// A compute task's time is charged in equal slices, one after each of its first wakeups.
const COMPUTE_SLICE_COUNT: u32 = 10;

/// The main function of a process. A crash drops the future.
pub type Program = Box<dyn Fn(Arc<Process>) -> BoxFuture<'static, ()> + Send + Sync>;

/// What is wrong with a machine. The default is a healthy one.
#[derive(Clone, Default)]
pub struct Conditions {
    /// The machine answers nothing, where the port of a crashed process refuses connections.
    pub is_powered_off: bool,
    pub withholding: Option<super::Withholding>,
    /// Holds all disk and network I/O. Timers still fire.
    pub is_paused: bool,
    /// Added to each blocking job.
    pub disk_delay: Duration,
    /// How long an asynchronous compute task, which evaluates one shard, occupies the only core.
    pub compute_time: Duration,
    /// Added to each message that the machine sends or receives.
    pub network_delay: Duration,
    /// The probability that a packet to or from the machine is retransmitted.
    pub loss_probability: f64,
    /// The probability that a message resets its connection.
    pub reset_probability: f64,
    /// Replaces the rate of [`Capacity`](super::Capacity).
    pub link_mbit_per_second: Option<f64>,
    /// Limits the large requests that arrive at the listening port, as a policer does.
    pub port_mbit_per_second: Option<f64>,
    /// The busy processes with which each thread shares its core. 9 leaves a tenth of the CPU.
    pub cpu_competitor_count: u32,
    /// The time for which a hypervisor withholds a core, relative to the machine's busy time.
    pub steal_ratio: f64,
    /// As a forwarder, the machine passes on probes, but no request of these lanes.
    pub withheld_tunnel_lanes: Vec<Lane>,
    /// The bulk requests to these servers wait, as for a retransmission, while probes pass.
    pub stalled_bulk_addresses: Vec<String>,
    /// So do those of `Lane::Control`, as behind a large message.
    pub stalls_control_lane: bool,
    /// The machine's own calls and probes get no response. It still answers those of others.
    pub has_blocked_egress: bool,
    pub clock_offset_millis: i64,
    /// A node that starts has only its group's first signing key.
    pub lacks_rotated_key: bool,
    /// A node that starts has only the rotated key, and does not found its group.
    pub has_new_operator: bool,
    /// A node that starts takes no further configuration version.
    pub ignores_versions: bool,
    /// A node that starts has this name instead of its machine's.
    pub node_name: Option<Name>,
}

pub struct Machine {
    pub world: World,
    pub identity: Caller,
    pub address: String,
    pub file_system: Arc<Mutex<FileSystem>>,
    pub conditions: watch::Sender<Conditions>,
    /// When each injected fault began and ended, in Unix milliseconds.
    pub(crate) fault_periods: Mutex<Vec<Range<u64>>>,
    pub(super) index: usize,
    pub(super) queues: Mutex<Queues>,
    pub(super) core: tokio::sync::Mutex<()>,
    pub(super) port: tokio::sync::Mutex<()>,
    pub(super) program: Program,
    pub(super) process: Mutex<Option<Arc<Process>>>,
}

impl Machine {
    /// Starts the program, unless it is running.
    pub fn start_process(self: &Arc<Self>) {
        if self.get_process().is_some() {
            return;
        }
        self.file_system.lock().operations_until_crash = None;
        self.conditions.send_modify(|conditions| conditions.is_powered_off = false);
        let exited = CancellationToken::new();
        let links = SimulatedLinks {
            machine: self.clone(),
            exited: exited.clone(),
            connections: Mutex::default(),
        };
        let process = Arc::new(Process {
            machine: self.clone(),
            exited,
            paths: PathSelector::new(Arc::new(links)),
            quotas: Mutex::default(),
            router: Mutex::default(),
            is_ready: AtomicBool::new(false),
        });
        *self.process.lock() = Some(process.clone());
        let span = tracing::error_span!(parent: None, "process", name = %self.identity.name);
        let main = async move {
            process.exited.run_until_cancelled((process.machine.program)(process.clone())).await;
            process.exited.cancelled().await;
            process.router.lock().take();
        };
        tokio::spawn(main.instrument(span));
    }

    /// Returns access to the disk that does not end with a process.
    pub fn get_disk(&self) -> impl Disk + use<> {
        SimulatedDisk { file_system: self.file_system.clone(), exited: CancellationToken::new() }
    }

    /// Returns the running process.
    pub fn get_process(&self) -> Option<Arc<Process>> {
        self.process.lock().clone().filter(|process| !process.exited.is_cancelled())
    }

    /// Returns whether the running process has reported that it has caught up.
    pub fn is_ready(&self) -> bool {
        self.get_process().is_some_and(|process| process.is_ready.load(Ordering::Relaxed))
    }

    pub fn had_fault_during(&self, unix_millis: &Range<u64>) -> bool {
        let periods = self.fault_periods.lock();
        periods
            .iter()
            .any(|period| period.start <= unix_millis.end && unix_millis.start <= period.end)
    }

    /// Kills the process. Its unsynced writes stay in the page cache.
    pub fn kill_process(&self) {
        if let Some(process) = self.process.lock().take() {
            process.exited.cancel();
        }
    }

    pub fn cut_power(&self) {
        self.conditions.send_modify(|conditions| conditions.is_powered_off = true);
        self.kill_process();
        self.file_system.lock().lose_power(&mut *self.world.lock_random());
    }

    /// Waits until a request of `byte_count` bytes has passed the listening port.
    pub(super) async fn pass_port(&self, byte_count: usize) {
        let rate = self.conditions.borrow().port_mbit_per_second;
        if let Some(rate) = rate.filter(|_| byte_count > MAX_SMALL_MESSAGE_BYTES) {
            let _port = self.port.lock().await;
            tokio::time::sleep(Duration::from_secs_f64(byte_count as f64 * 8e-6 / rate)).await;
        }
    }

    pub(crate) async fn wait_until_resumed(&self) {
        if self.conditions.borrow().is_paused {
            let _ = self.conditions.subscribe().wait_for(|conditions| !conditions.is_paused).await;
        }
    }
}

/// Any task that outlives the program of a killed process is cut off: its
/// disk, thread pool and network never answer again.
pub struct Process {
    pub machine: Arc<Machine>,
    pub exited: CancellationToken,
    pub(super) router: Mutex<Option<Arc<Router>>>,
    pub(super) paths: Arc<PathSelector>,
    quotas: Mutex<BTreeMap<Party, Arc<Quota>>>,
    is_ready: AtomicBool,
}

impl Process {
    pub fn create_client(self: &Arc<Self>) -> Client {
        Client::new(self.clone())
    }

    pub fn create_router(&self) -> Router {
        Router::new(self.machine.identity.party.clone())
    }

    /// Starts answering requests at the machine's address.
    pub fn serve_requests(&self, mut router: Router) {
        self.paths.add_routes(&mut router);
        *self.router.lock() = Some(Arc::new(router));
    }

    pub(super) fn get_quota(&self, caller: &Party) -> Arc<Quota> {
        let limits =
            ServerLimits::default().select_call_limits(caller, &self.machine.identity.party);
        let mut quotas = self.quotas.lock();
        quotas.entry(caller.clone()).or_insert_with(|| Quota::new(limits, Arc::default())).clone()
    }

    pub fn set_ready(&self, is_ready: bool) {
        self.is_ready.store(is_ready, Ordering::Relaxed);
    }
}

impl Host for Process {
    fn get_disk(&self) -> Arc<dyn Disk> {
        let file_system = self.machine.file_system.clone();
        Arc::new(SimulatedDisk { file_system, exited: self.exited.clone() })
    }

    fn get_unix_millis(&self) -> u64 {
        let offset = self.machine.conditions.borrow().clock_offset_millis;
        self.machine.world.get_unix_millis().saturating_add_signed(offset)
    }

    fn generate_public_random(&self) -> u64 {
        self.machine.world.draw_number(0..=u64::MAX)
    }

    fn measure_cpu_slowdown(&self, cpu_time: Duration) -> Task<f64> {
        let slowdown = self.machine.conditions.borrow().cpu_competitor_count + 1;
        Box::pin(async move {
            tokio::time::sleep(cpu_time * slowdown.min(CPU_MEASUREMENT_TIMEOUT_FACTOR)).await;
            slowdown.into()
        })
    }

    fn read_cpu_ticks(&self) -> CpuTicks {
        self.machine.queues.lock().count_cpu_ticks()
    }

    fn get_compute_runtime(&self) -> Handle {
        Handle::current()
    }

    fn spawn_compute(&self, mut task: Task) -> JoinHandle<()> {
        let machine = self.machine.clone();
        tokio::spawn(async move {
            machine.use_cpu(machine.world.get_capacity().job_cpu_time, false).await;
            for _ in 0..COMPUTE_SLICE_COUNT {
                if poll!(&mut task).is_ready() {
                    return;
                }
                pending!();
                let slice_time = machine.conditions.borrow().compute_time / COMPUTE_SLICE_COUNT;
                if !slice_time.is_zero() {
                    let _core = machine.core.lock().await;
                    tokio::time::sleep(slice_time).await;
                }
            }
            task.await;
        })
    }

    fn spawn_blocking(&self, job: Job) {
        let (machine, exited) = (self.machine.clone(), self.exited.clone());
        let delay = machine.conditions.borrow().disk_delay + machine.world.draw_millis(0..=3);
        tokio::spawn(
            async move {
                tokio::time::sleep(delay).await;
                machine.wait_until_resumed().await;
                if !exited.is_cancelled() {
                    job();
                }
            }
            .in_current_span(),
        );
    }
}
