//! Limits the share of this process's I/O threads that another party can occupy.
//!
//! Rates of bytes and frames do not bound it, because a small request can be expensive. A group that
//! kept another group's Raft log from running until the seal deadline would choose the contributors.
//! A group that kept a gateway's compute threads from running would choose whose sketch is late.

use std::future::poll_fn;
use std::pin::pin;
use std::task::ready;
use std::time::Duration;

use nix::time::ClockId;
use parking_lot::Mutex;
use tokio::runtime::Handle;
use tokio::time::{Instant, sleep_until};

use crate::RateLimiter;

/// Bounds what a pause of the whole process during one poll costs the party.
const MAX_CHARGE: Duration = Duration::from_millis(500);

/// The time that one party's connections and handlers have run for.
pub struct TimeBudget {
    /// In seconds of one thread.
    limiter: Mutex<RateLimiter>,
    /// Whether to charge CPU time instead of elapsed time, for two system calls a poll.
    is_cpu_time: bool,
    /// While less is outstanding, a poll is charged its elapsed time instead, up to this much. That
    /// spares a party with little work the system calls, and cannot exhaust its budget.
    estimation_seconds: f64,
}

impl Default for TimeBudget {
    /// Returns a budget of half of the threads, with a burst that is too short to cause an election.
    fn default() -> Self {
        let thread_share = Handle::current().metrics().num_workers() as f64 / 2.0;
        Self::new(thread_share, 0.4 * thread_share, false)
    }
}

impl TimeBudget {
    fn new(thread_share: f64, burst_seconds: f64, is_cpu_time: bool) -> Self {
        let limiter = Mutex::new(RateLimiter::new(thread_share, burst_seconds));
        Self { limiter, is_cpu_time, estimation_seconds: 0.0 }
    }

    /// Returns a budget on threads that run no Raft. They compete with the compute threads, so
    /// elapsed time would charge a party for this node's own circuits.
    pub(crate) fn create_for_bulk(thread_share: f64) -> Self {
        Self {
            estimation_seconds: thread_share / 8.0,
            ..Self::new(thread_share, thread_share, true)
        }
    }

    /// Returns a group's budget on a gateway: 50 ms at once, far below the upload offset, and then
    /// a quarter of one thread. Elapsed time would depend on the member's traffic.
    pub fn create_for_gateway() -> Self {
        Self::new(0.25, 0.05, true)
    }

    fn find_resume_time(&self, now: Instant) -> Option<Instant> {
        self.limiter.lock().find_resume_time(now)
    }

    fn run_and_charge<T>(&self, step: impl FnOnce() -> T) -> T {
        let start = Instant::now();
        let is_estimated =
            self.limiter.lock().get_outstanding_amount(start) < self.estimation_seconds;
        let cpu_start = (self.is_cpu_time && !is_estimated).then(get_thread_cpu_time);
        let output = step();
        let duration = match cpu_start {
            Some(cpu_start) => get_thread_cpu_time().saturating_sub(cpu_start),
            None if is_estimated => {
                start.elapsed().min(Duration::from_secs_f64(self.estimation_seconds))
            }
            None => start.elapsed().min(MAX_CHARGE),
        };
        self.limiter.lock().charge_amount(duration.as_secs_f64(), start);
        output
    }
}

fn get_thread_cpu_time() -> Duration {
    ClockId::CLOCK_THREAD_CPUTIME_ID.now().expect("every thread has a CPU clock").into()
}

/// Runs `work`, charges each poll to `budget`, and suspends it while the budget is exceeded.
pub(crate) async fn run_within_budget<F: Future>(
    budget: Option<&TimeBudget>,
    work: F,
) -> F::Output {
    let mut work = pin!(work);
    let Some(budget) = budget else { return work.await };
    let mut suspension = pin!(None);
    poll_fn(|task_context| {
        suspension.set(budget.find_resume_time(Instant::now()).map(sleep_until));
        if let Some(suspension) = suspension.as_mut().as_pin_mut() {
            ready!(suspension.poll(task_context));
        }
        budget.run_and_charge(|| work.as_mut().poll(task_context))
    })
    .await
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use futures::future::join_all;
    use tokio::task::yield_now;
    use tokio::time::advance;

    use super::*;

    /// Returns the tenths of a second in which 50 concurrent handlers do `step_count` steps of 10 ms each.
    async fn measure_handlers(budget: Option<&TimeBudget>, step_count: usize) -> f64 {
        let handler = async || {
            for _ in 0..step_count {
                // The first poll moves the paused clock, as if the thread had been busy.
                advance(Duration::from_millis(10)).now_or_never();
                yield_now().await;
            }
        };
        let start = Instant::now();
        join_all((0..50).map(|_| run_within_budget(budget, handler()))).await;
        (start.elapsed().as_secs_f64() * 10.0).round()
    }

    #[tokio::test(start_paused = true)]
    async fn group_gets_a_quarter_of_a_gateway_thread_after_50_ms_of_cpu_time() {
        let (budget, start) = (TimeBudget::create_for_gateway(), Instant::now());
        let work = async {
            let cpu_start = get_thread_cpu_time();
            while get_thread_cpu_time() - cpu_start < Duration::from_millis(100) {}
            yield_now().await;
        };
        run_within_budget(Some(&budget), work).await;
        assert!(start.elapsed() >= Duration::from_millis(200), "{:?}", start.elapsed());
    }

    #[tokio::test(start_paused = true)]
    async fn bulk_budget_limits_cpu_time_and_not_waits_for_a_core() {
        let budget = TimeBudget::create_for_bulk(0.05);
        assert_eq!(measure_handlers(Some(&budget), 2).await, 10.0);
        let (start, cpu_start) = (Instant::now(), get_thread_cpu_time());
        let work = async {
            for step_count in 1..=10 {
                while get_thread_cpu_time() - cpu_start < Duration::from_millis(10) * step_count {}
                advance(Duration::from_millis(10)).now_or_never();
                yield_now().await;
            }
        };
        run_within_budget(Some(&budget), work).await;
        assert!(start.elapsed() >= Duration::from_millis(900), "{:?}", start.elapsed());
    }

    #[tokio::test(start_paused = true)]
    async fn party_gets_half_of_the_time_after_its_burst() {
        assert_eq!(measure_handlers(None, 20).await, 100.0);
        assert_eq!(measure_handlers(Some(&TimeBudget::default()), 1).await, 6.0);
        assert_eq!(measure_handlers(Some(&TimeBudget::default()), 20).await, 196.0);
    }
}
