//! How long a machine's messages and computations wait for its links and cores.

use std::time::Duration;

use tokio::time::Instant;

use super::capacity::{
    BUFFER_DURATION, Direction, MIN_BUFFER_BYTES, Queues, STOLEN_WAKEUP_DELAY, TIME_SLICE,
    append_work, compute_uncontended_end, wait_for_queue,
};
use super::machine::{Conditions, Machine};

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
