//! Limits the share of the server's I/O threads that another party can occupy.
//!
//! Rates of bytes and frames do not bound it, because a small request can be expensive. A group that
//! kept another group's Raft log from running until the seal deadline would choose the contributors.

use std::future::poll_fn;
use std::pin::pin;
use std::task::ready;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::runtime::Handle;
use tokio::time::{Instant, sleep_until};

/// A party gets the reciprocal of this as its share of the threads' time.
const SHARE_DIVISOR: u32 = 2;
/// A party that was idle may use its share of this duration at once.
const BURST_DURATION: Duration = Duration::from_secs(2);
/// Bounds what a pause of the whole process during one poll costs the party.
const MAX_CHARGE: Duration = Duration::from_millis(500);

/// The time that one party's connections and handlers have run for.
pub(super) struct TimeBudget {
    /// When the work so far would have finished at exactly the permitted share.
    due_time: Mutex<Instant>,
    thread_count: u32,
}

impl Default for TimeBudget {
    fn default() -> Self {
        let thread_count = Handle::current().metrics().num_workers() as u32;
        Self { due_time: Mutex::new(Instant::now()), thread_count }
    }
}

impl TimeBudget {
    fn find_resume_time(&self, now: Instant) -> Option<Instant> {
        let due_time = *self.due_time.lock();
        (due_time > now + BURST_DURATION).then(|| due_time - BURST_DURATION)
    }

    fn charge_time_since(&self, start: Instant) {
        let mut due_time = self.due_time.lock();
        *due_time = start.max(*due_time)
            + start.elapsed().min(MAX_CHARGE) * SHARE_DIVISOR / self.thread_count;
    }
}

/// Runs `work`, charges each poll to `budget`, and suspends it while the budget is exceeded.
pub(super) async fn run_within_budget<F: Future>(
    budget: Option<&TimeBudget>,
    work: F,
) -> F::Output {
    let mut work = pin!(work);
    let Some(budget) = budget else { return work.await };
    let mut suspension = pin!(None);
    poll_fn(|task_context| {
        let start = Instant::now();
        suspension.set(budget.find_resume_time(start).map(sleep_until));
        if let Some(suspension) = suspension.as_mut().as_pin_mut() {
            ready!(suspension.poll(task_context));
        }
        let progress = work.as_mut().poll(task_context);
        budget.charge_time_since(start);
        progress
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

    /// Returns the seconds in which 50 concurrent handlers do `step_count` steps of 10 ms each.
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
        start.elapsed().as_secs_f64().round()
    }

    #[tokio::test(start_paused = true)]
    async fn party_gets_half_of_the_time_after_its_burst() {
        assert_eq!(measure_handlers(None, 20).await, 10.0);
        assert_eq!(measure_handlers(Some(&TimeBudget::default()), 2).await, 1.0);
        assert_eq!(measure_handlers(Some(&TimeBudget::default()), 20).await, 18.0);
    }
}
