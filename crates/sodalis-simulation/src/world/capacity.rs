//! What a machine can do in a second, and the queues that form when it is asked for more.

use std::time::Duration;

use sodalis_host::CpuTicks;
use tokio::time::{Instant, sleep_until};

/// The timer rounds up to this, so a sleep ends this much early and its queue keeps the remainder.
const TIMER_RESOLUTION: Duration = Duration::from_millis(1);
/// A link's buffer holds this duration of traffic, or `MIN_BUFFER_BYTES` if that is more.
pub(super) const BUFFER_DURATION: Duration = Duration::from_millis(25);
pub(super) const MIN_BUFFER_BYTES: f64 = 128_000.0;
/// How long each competitor for a starved CPU runs at a time.
pub(super) const TIME_SLICE: Duration = Duration::from_millis(3);
/// The mean wait of an idle core for its hypervisor, at a steal ratio of 1.
pub(super) const STOLEN_WAKEUP_DELAY: Duration = Duration::from_millis(1);
const KERNEL_TICK: Duration = Duration::from_millis(10);

/// The same for every machine. The default has no limit and no cost.
#[derive(Clone, Copy, Debug, Default)]
pub struct Capacity {
    /// In each direction.
    pub link_mbit_per_second: Option<f64>,
    pub core_count: usize,
    /// Whether a new connection takes its round trips.
    pub has_handshakes: bool,
    pub handshake_cpu_time: Duration,
    /// For the start of each task on the compute threads.
    pub job_cpu_time: Duration,
    /// For each end of a request or response.
    pub message_cpu_time: Duration,
    /// For each end: the kernel, TLS, hashing and the disk.
    pub cpu_nanos_per_byte: f64,
    /// Computing and proving the gates behind one byte that a group sends to another.
    pub cpu_nanos_per_gate_byte: f64,
    /// Each byte of shares stands for this many more, so that a small layout causes the
    /// load of a large one.
    pub extra_bytes_per_share_byte: f64,
    pub extra_bytes_per_gate_byte: f64,
}

impl Capacity {
    /// The machines of the reference cluster. `journal/simulated-capacity.md` has the calibration.
    pub const REFERENCE: Self = Self {
        link_mbit_per_second: Some(580.0),
        core_count: 4,
        has_handshakes: true,
        handshake_cpu_time: Duration::from_micros(500),
        job_cpu_time: Duration::from_micros(200),
        message_cpu_time: Duration::from_micros(15),
        cpu_nanos_per_byte: 4.0,
        cpu_nanos_per_gate_byte: 15.0,
        extra_bytes_per_share_byte: 0.0,
        extra_bytes_per_gate_byte: 0.0,
    };
}

/// When each resource of a machine will have finished the work that it has accepted.
pub(super) struct Queues {
    /// By [`Direction`].
    pub links: [Instant; 2],
    /// The rates in Mbit/s from which `links` was computed.
    pub link_rates: [f64; 2],
    pub control_thread: Instant,
    pub cores: Vec<Instant>,
    /// The last [`super::Conditions::cpu_competitor_count`] with which work was appended.
    competitor_count: u32,
    pub busy_time: Duration,
    pub stolen_time: Duration,
}

impl Queues {
    /// Work that is still queued runs at full speed once `competitor_count` is 0.
    pub fn set_competitor_count(&mut self, competitor_count: u32) {
        let previous_count = std::mem::replace(&mut self.competitor_count, competitor_count);
        if previous_count > 0 && competitor_count == 0 {
            for queue in self.cores.iter_mut().chain([&mut self.control_thread]) {
                *queue = compute_uncontended_end(*queue, previous_count);
            }
        }
    }

    pub fn count_cpu_ticks(&self) -> CpuTicks {
        let count_ticks = |time: Duration| time.div_duration_f64(KERNEL_TICK) as u64;
        CpuTicks { busy: count_ticks(self.busy_time), stolen: count_ticks(self.stolen_time) }
    }
}

impl Default for Queues {
    fn default() -> Self {
        Self {
            links: [Instant::now(); 2],
            link_rates: [0.0; 2],
            control_thread: Instant::now(),
            cores: Vec::new(),
            competitor_count: 0,
            busy_time: Duration::ZERO,
            stolen_time: Duration::ZERO,
        }
    }
}

#[derive(Clone, Copy)]
pub(super) enum Direction {
    Egress,
    Ingress,
}

pub(super) fn append_work(end_time: &mut Instant, duration: Duration) -> Instant {
    *end_time = Instant::now().max(*end_time) + duration;
    *end_time
}

/// Returns when work that would last until `end_time` ends if its `competitor_count` drops to 0 now.
pub(super) fn compute_uncontended_end(end_time: Instant, competitor_count: u32) -> Instant {
    let now = Instant::now();
    now + (end_time - now) / (competitor_count + 1)
}

pub(super) async fn wait_for_queue(end_time: Instant) {
    if end_time > Instant::now() + TIMER_RESOLUTION {
        sleep_until(end_time - TIMER_RESOLUTION).await;
    }
}
