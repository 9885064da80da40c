//! Tells a task that hangs from one that waits for its input.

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
    tasks: Mutex<Vec<Weak<MonitoredTask>>>,
}

/// Owned by the task alone, because a waker can outlive it.
struct MonitoredTask {
    waker: Arc<TimedWaker>,
    /// Of the poll in progress.
    poll_start_time: Mutex<Option<Instant>>,
}

struct TimedWaker {
    runtime_waker: AtomicWaker,
    /// Of the first wakeup since the last poll started.
    wake_time: Mutex<Option<Instant>>,
}

impl Wake for TimedWaker {
    fn wake(self: Arc<Self>) {
        self.wake_time.lock().get_or_insert_with(Instant::now);
        self.runtime_waker.wake();
    }
}

impl TaskMonitor {
    /// Returns `future`, which counts for [`Self::compute_max_delay`] until it is dropped.
    pub fn monitor_task<F: Future>(&self, future: F) -> impl Future<Output = F::Output> + use<F> {
        let wake_time = Mutex::new(Some(Instant::now()));
        let task = Arc::new(MonitoredTask {
            waker: Arc::new(TimedWaker { runtime_waker: AtomicWaker::new(), wake_time }),
            poll_start_time: Mutex::default(),
        });
        let mut tasks = self.tasks.lock();
        tasks.retain(|other| other.strong_count() > 0);
        tasks.push(Arc::downgrade(&task));
        async move {
            let (mut future, waker) = (pin!(future), Waker::from(task.waker.clone()));
            poll_fn(|context| {
                task.waker.runtime_waker.register(context.waker());
                *task.poll_start_time.lock() = Some(Instant::now());
                *task.waker.wake_time.lock() = None;
                let poll = future.as_mut().poll(&mut Context::from_waker(&waker));
                *task.poll_start_time.lock() = None;
                poll
            })
            .await
        }
    }

    /// Returns the longest time for which a task has been waiting for a thread, or in one poll.
    pub fn compute_max_delay(&self) -> Duration {
        self.find_oldest_ready_time().map_or(Duration::ZERO, |time| time.elapsed())
    }

    /// Returns whether a task is waiting for a thread, or in a poll.
    pub fn is_busy(&self) -> bool {
        self.find_oldest_ready_time().is_some()
    }

    fn find_oldest_ready_time(&self) -> Option<Instant> {
        let tasks = self.tasks.lock();
        let times = (tasks.iter().filter_map(Weak::upgrade))
            .flat_map(|task| [*task.poll_start_time.lock(), *task.waker.wake_time.lock()]);
        times.flatten().min()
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
        let mut task = Box::pin(monitor.monitor_task(receiver.recv()));
        assert!(poll!(&mut task).is_pending());
        advance(duration).await;
        assert_eq!(monitor.compute_max_delay(), Duration::ZERO);
        sender.send(()).unwrap();
        advance(duration).await;
        assert_eq!(monitor.compute_max_delay(), duration);
        drop(task);
        assert_eq!(monitor.compute_max_delay(), Duration::ZERO);
    }
}
