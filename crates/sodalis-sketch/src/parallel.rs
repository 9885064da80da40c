//! Fork-join parallelism for the work between an epoch's close and its result.

use std::cell::Cell;
use std::sync::Mutex;

use rayon::{ThreadPool, ThreadPoolBuilder};

/// The rows or votes that justify one more thread: a few milliseconds of work.
const MIN_ELEMENTS_PER_THREAD: usize = 1 << 16;

thread_local! {
    /// Each caller has its own helper threads, so they have its niceness and wait for no other caller.
    static HELPERS: Cell<Option<ThreadPool>> = const { Cell::new(None) };
}

/// The most threads that a computation may use, the caller's included. Results do not depend on it.
#[derive(Clone, Copy, Debug)]
pub struct Parallelism {
    thread_count: usize,
}

impl Parallelism {
    /// Starts no thread.
    pub const SEQUENTIAL: Self = Self::new(1);

    pub const fn new(thread_count: usize) -> Self {
        Self { thread_count }
    }

    /// Returns the parallelism that is worthwhile for a pass over `element_count` rows or votes.
    #[must_use]
    pub fn limit_to_elements(self, element_count: usize) -> Self {
        Self::new(self.thread_count.min(element_count / MIN_ELEMENTS_PER_THREAD))
    }

    /// Splits `elements` into at most one run for each thread.
    pub(crate) fn split_evenly<T>(self, elements: &[T]) -> std::slice::Chunks<'_, T> {
        elements.chunks(elements.len().div_ceil(self.thread_count.max(1)).max(1))
    }

    /// Applies `compute` to each of `tasks`, and returns the outputs in the order of `tasks`.
    pub fn map_tasks<T, R: Send>(
        self,
        tasks: impl Iterator<Item = T> + Send,
        compute: impl Fn(T) -> R + Sync,
    ) -> Vec<R> {
        let thread_count = self.thread_count.min(tasks.size_hint().1.unwrap_or(usize::MAX));
        if thread_count <= 1 {
            return tasks.map(compute).collect();
        }
        let queue = Mutex::new(tasks.enumerate());
        let take_task = || queue.lock().expect("the task iterator panicked").next();
        let run_tasks = || -> Vec<_> {
            std::iter::from_fn(take_task).map(|(index, task)| (index, compute(task))).collect()
        };
        let helper_count = thread_count - 1;
        let helpers = (HELPERS.take().filter(|pool| pool.current_num_threads() >= helper_count))
            .or_else(|| ThreadPoolBuilder::new().num_threads(helper_count).build().ok());
        let mut outputs = Vec::from_iter((0..thread_count).map(|_| Vec::new()));
        let (own_outputs, helper_outputs) = outputs.split_at_mut(1);
        match &helpers {
            Some(helpers) => helpers.in_place_scope(|scope| {
                for outputs in helper_outputs {
                    scope.spawn(|_| *outputs = run_tasks());
                }
                own_outputs[0] = run_tasks();
            }),
            // No thread could be started.
            None => own_outputs[0] = run_tasks(),
        }
        HELPERS.set(helpers);
        let mut outputs = Vec::from_iter(outputs.into_iter().flatten());
        outputs.sort_unstable_by_key(|&(index, _)| index);
        outputs.into_iter().map(|(_, output)| output).collect()
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Barrier;

    use super::*;

    #[test]
    fn outputs_of_concurrent_tasks_are_in_task_order() {
        let barrier = Barrier::new(3);
        let outputs = Parallelism::new(3).map_tasks(0..30, |index| {
            barrier.wait();
            index
        });
        assert_eq!(outputs, Vec::from_iter(0..30));
    }
}
