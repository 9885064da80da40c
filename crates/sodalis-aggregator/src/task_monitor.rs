//! Tells a task that hangs from one that waits for its input, and measures the busy time.

use std::future::poll_fn;
use std::pin::pin;
use std::sync::{Arc, Weak};
use std::task::{Context, Wake, Waker};
use std::time::Duration;

use futures::task::AtomicWaker;
use parking_lot::Mutex;
use tokio::time::Instant;

#[derive(Default)]
pub struct TaskMonitor {
    tasks: Mutex<Vec<Weak<Mutex<TaskState>>>>,
    busy_clock: Arc<Mutex<BusyClock>>,
}

/// Runs while any task is ready, which is from its wakeup to the end of its poll.
#[derive(Default)]
struct BusyClock {
    ready_count: usize,
    start_time: Option<Instant>,
    earlier_time: Duration,
}

impl BusyClock {
    fn get_time(&self) -> Duration {
        self.earlier_time + self.start_time.map_or(Duration::ZERO, |time| time.elapsed())
    }

    fn change_ready_count(&mut self, difference: isize) {
        self.earlier_time = self.get_time();
        self.ready_count = self.ready_count.saturating_add_signed(difference);
        self.start_time = (self.ready_count > 0).then(Instant::now);
    }
}

/// Owned by the task alone, because a waker can outlive it.
struct TaskState {
    /// Of the first wakeup since the last poll started.
    wake_time: Option<Instant>,
    /// Of the poll in progress.
    poll_start_time: Option<Instant>,
    busy_clock: Option<Arc<Mutex<BusyClock>>>,
}

impl TaskState {
    fn get_ready_time(&self) -> Option<Instant> {
        self.poll_start_time.or(self.wake_time)
    }

    fn update_times(&mut self, update: impl FnOnce(&mut Self)) {
        let was_ready = self.get_ready_time().is_some();
        update(self);
        let difference = isize::from(self.get_ready_time().is_some()) - isize::from(was_ready);
        if let Some(clock) = self.busy_clock.as_ref().filter(|_| difference != 0) {
            clock.lock().change_ready_count(difference);
        }
    }

    fn record_wakeup(&mut self) {
        self.update_times(|state| _ = state.wake_time.get_or_insert_with(Instant::now));
    }
}

impl Drop for TaskState {
    fn drop(&mut self) {
        self.update_times(|state| (state.wake_time, state.poll_start_time) = (None, None));
    }
}

struct TimedWaker {
    runtime_waker: AtomicWaker,
    task: Weak<Mutex<TaskState>>,
}

impl Wake for TimedWaker {
    fn wake(self: Arc<Self>) {
        self.task.upgrade().inspect(|task| task.lock().record_wakeup());
        self.runtime_waker.wake();
    }
}

impl TaskMonitor {
    /// Returns `future`, which counts for [`Self::compute_max_delay`] until it is dropped. With
    /// `counts_as_busy`, it also counts for [`Self::get_busy_time`].
    pub fn monitor_task<F: Future>(
        &self,
        future: F,
        counts_as_busy: bool,
    ) -> impl Future<Output = F::Output> + use<F> {
        let busy_clock = counts_as_busy.then(|| self.busy_clock.clone());
        let task =
            Arc::new(Mutex::new(TaskState { wake_time: None, poll_start_time: None, busy_clock }));
        task.lock().record_wakeup();
        let timed_waker =
            Arc::new(TimedWaker { runtime_waker: AtomicWaker::new(), task: Arc::downgrade(&task) });
        let mut tasks = self.tasks.lock();
        tasks.retain(|other| other.strong_count() > 0);
        tasks.push(Arc::downgrade(&task));
        async move {
            let (mut future, waker) = (pin!(future), Waker::from(timed_waker.clone()));
            poll_fn(|context| {
                timed_waker.runtime_waker.register(context.waker());
                task.lock().update_times(|state| {
                    (state.wake_time, state.poll_start_time) = (None, Some(Instant::now()));
                });
                let poll = future.as_mut().poll(&mut Context::from_waker(&waker));
                task.lock().update_times(|state| state.poll_start_time = None);
                poll
            })
            .await
        }
    }

    /// Returns the longest time for which a task has been waiting for a thread, or in one poll.
    pub fn compute_max_delay(&self) -> Duration {
        let tasks = self.tasks.lock();
        let times = tasks.iter().filter_map(|task| task.upgrade()?.lock().get_ready_time());
        times.min().map_or(Duration::ZERO, |time| time.elapsed())
    }

    /// Returns the total time during which any task was waiting for a thread, or in a poll.
    pub fn get_busy_time(&self) -> Duration {
        self.busy_clock.lock().get_time()
    }
}

#[cfg(test)]
mod tests {
    use futures::poll;
    use tokio::sync::mpsc;
    use tokio::time::advance;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn only_a_task_that_has_input_is_delayed() {
        let (monitor, duration) = (TaskMonitor::default(), Duration::from_secs(3));
        let (sender, mut receiver) = mpsc::unbounded_channel();
        let mut task = Box::pin(monitor.monitor_task(receiver.recv(), true));
        assert!(poll!(&mut task).is_pending());
        advance(duration).await;
        assert_eq!(monitor.compute_max_delay(), Duration::ZERO);
        sender.send(()).unwrap();
        advance(duration).await;
        assert_eq!(monitor.compute_max_delay(), duration);
        drop(task);
        assert_eq!(monitor.compute_max_delay(), Duration::ZERO);
        advance(duration).await;
        assert_eq!(monitor.get_busy_time(), duration);
    }

    #[tokio::test(start_paused = true)]
    async fn busy_time_counts_concurrent_tasks_once_and_omits_excluded_tasks() {
        let (monitor, duration) = (TaskMonitor::default(), Duration::from_secs(3));
        for task in [true, true, false].map(|counts| monitor.monitor_task(async {}, counts)) {
            advance(duration).await;
            task.await;
        }
        assert_eq!(monitor.get_busy_time(), 2 * duration);
    }
}
