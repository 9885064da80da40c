//! What a machine can do in a second, and the queues that form when it is asked for more.

use std::time::Duration;

use sodalis_host::CpuTicks;
use tokio::time::{Instant, sleep_until};

use super::{Conditions, Machine};

/// The timer rounds up to this, so a sleep ends this much early and its queue keeps the remainder.
const TIMER_RESOLUTION: Duration = Duration::from_millis(1);
/// A link's buffer holds this duration of traffic, or `MIN_BUFFER_BYTES` if that is more.
const BUFFER_DURATION: Duration = Duration::from_millis(25);
const MIN_BUFFER_BYTES: f64 = 128_000.0;
/// How long each competitor for a starved CPU runs at a time.
const TIME_SLICE: Duration = Duration::from_millis(3);
/// The mean wait of an idle core for its hypervisor, at a steal ratio of 1.
const STOLEN_WAKEUP_DELAY: Duration = Duration::from_millis(1);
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
    links: [Instant; 2],
    /// The rates in Mbit/s from which `links` was computed.
    link_rates: [f64; 2],
    control_thread: Instant,
    cores: Vec<Instant>,
    /// The last [`Conditions::cpu_competitor_count`] with which work was appended.
    competitor_count: u32,
    busy_time: Duration,
    stolen_time: Duration,
}

impl Queues {
    /// Work that is still queued runs at full speed once `competitor_count` is 0.
    fn set_competitor_count(&mut self, competitor_count: u32) {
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

fn append_work(end_time: &mut Instant, duration: Duration) -> Instant {
    *end_time = Instant::now().max(*end_time) + duration;
    *end_time
}

/// Returns when work that would last until `end_time` ends if its `competitor_count` drops to 0 now.
fn compute_uncontended_end(end_time: Instant, competitor_count: u32) -> Instant {
    let now = Instant::now();
    now + (end_time - now) / (competitor_count + 1)
}

pub(super) async fn wait_for_queue(end_time: Instant) {
    if end_time > Instant::now() + TIMER_RESOLUTION {
        sleep_until(end_time - TIMER_RESOLUTION).await;
    }
}

impl Machine {
    /// Returns when `byte_count` bytes have passed the link.
    ///
    /// Each busy connection has one chunk in the queue, so they share the link equally. Most of
    /// that backlog is still at its senders, so a small message waits only for the link's buffer.
    pub(super) fn reserve_link(
        &self,
        direction: Direction,
        byte_count: usize,
        is_small: bool,
    ) -> Instant {
        let rate = self.conditions.borrow().link_mbit_per_second;
        let Some(rate) = rate.or(self.world.get_capacity().link_mbit_per_second) else {
            return Instant::now();
        };
        // The cores also move the packets.
        let rate = rate / (1.0 + self.conditions.borrow().steal_ratio);
        let compute_duration = |byte_count: f64| Duration::from_secs_f64(byte_count * 8e-6 / rate);
        let duration = compute_duration(byte_count as f64);
        let Queues { links, link_rates, .. } = &mut *self.queues.lock();
        let (link, now) = (&mut links[direction as usize], Instant::now());
        let previous_rate = std::mem::replace(&mut link_rates[direction as usize], rate);
        *link = now + (*link - now).mul_f64(previous_rate / rate);
        let end_time = append_work(link, duration);
        let buffer_duration = BUFFER_DURATION.max(compute_duration(MIN_BUFFER_BYTES));
        if is_small { end_time.min(Instant::now() + buffer_duration + duration) } else { end_time }
    }

    /// Occupies the thread of the control lane, or else the first free core, for `cpu_time`.
    pub(super) async fn use_cpu(&self, cpu_time: Duration, is_control: bool) {
        let Conditions { cpu_competitor_count: competitor_count, steal_ratio, .. } =
            *self.conditions.borrow();
        self.queues.lock().set_competitor_count(competitor_count);
        let mut end_time = {
            let Queues { control_thread, cores, busy_time, stolen_time, .. } =
                &mut *self.queues.lock();
            cores.resize(self.world.get_capacity().core_count.max(1), Instant::now());
            let core = cores.iter_mut().min().expect("a machine has a core");
            let queue = if is_control { control_thread } else { core };
            let mut duration = cpu_time * (competitor_count + 1) + cpu_time.mul_f64(steal_ratio);
            *busy_time += cpu_time;
            *stolen_time += cpu_time.mul_f64(steal_ratio);
            if steal_ratio > 0.0 && *queue <= Instant::now() {
                let factor = -self.world.draw_number(f64::EPSILON..1.0).ln();
                duration += STOLEN_WAKEUP_DELAY.mul_f64(steal_ratio * factor);
            }
            append_work(queue, duration)
        };
        if competitor_count > 0 {
            end_time += (TIME_SLICE * competitor_count).mul_f64(self.world.draw_number(0.0..1.0));
            let mut conditions = self.conditions.subscribe();
            tokio::select! {
                biased;
                () = wait_for_queue(end_time) => return,
                _ = conditions.wait_for(|it| it.cpu_competitor_count == 0) => {}
            }
            end_time = compute_uncontended_end(end_time, competitor_count);
        }
        wait_for_queue(end_time).await;
    }
}
