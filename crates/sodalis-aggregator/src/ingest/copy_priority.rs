//! Lets the standby copies that a certificate needs use a node's link before the others.
//!
//! Among three groups, a certificate needs only one of the two groups that get a member's explicit
//! component. Each of them is that group for half of its members. See `journal/second-copy.md`.

use sodalis_net::timeouts::COPY_DEFERRAL_TIMEOUT;
use sodalis_protocol::{GroupId, GroupSet};
use sodalis_sketch::get_missing_component;
use tokio::sync::watch;
use tokio::time::timeout;

/// Returns whether the other `groups` normally certify a submission without `group`.
pub fn is_copy_deferrable(groups: GroupSet, group: GroupId, explicit_component: usize) -> bool {
    groups == GroupSet::THREE
        && explicit_component == get_missing_component(groups.len(), group.get_index() + 1)
}

#[derive(Default)]
pub struct CopyPriority {
    /// Each urgent copy in progress holds a receiver.
    urgent_copies: watch::Sender<()>,
    completions: watch::Sender<()>,
}

impl CopyPriority {
    /// Runs `copy`. If it `is_deferrable`, it first waits while urgent copies make progress.
    pub async fn run_copy<T>(&self, is_deferrable: bool, copy: impl Future<Output = T>) -> T {
        if is_deferrable {
            self.wait_for_urgent_copies().await;
            return copy.await;
        }
        let _registration = self.urgent_copies.subscribe();
        let result = copy.await;
        self.completions.send_replace(());
        result
    }

    async fn wait_for_urgent_copies(&self) {
        let mut completions = self.completions.subscribe();
        while timeout(COPY_DEFERRAL_TIMEOUT, self.urgent_copies.closed()).await.is_err()
            && completions.borrow_and_update().has_changed()
        {}
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use futures::future::join_all;
    use tokio::time::{Instant, sleep};

    use super::*;

    #[test]
    fn one_holder_of_an_explicit_component_defers_its_copy_among_three_groups_only() {
        for (groups, expected_count) in [(GroupSet::THREE, 1), (GroupSet::FOUR, 0)] {
            for seed_group in groups {
                let component = get_missing_component(groups.len(), seed_group.get_index());
                let defers = |group: &GroupId| is_copy_deferrable(groups, *group, component);
                assert!(!defers(&seed_group));
                assert_eq!(groups.into_iter().filter(defers).count(), expected_count);
            }
        }
    }

    #[tokio::test(start_paused = true)]
    async fn deferred_copy_waits_only_while_urgent_copies_complete() {
        for (end_millis, expected_millis) in [([90, 180, 270], 270), ([90, 180, 5_000], 300)] {
            let (priority, start_time) = (CopyPriority::default(), Instant::now());
            let run_urgent =
                |millis| priority.run_copy(false, sleep(Duration::from_millis(millis)));
            let deferred = priority.run_copy(true, async { start_time.elapsed() });
            let (_, delay) = tokio::join!(biased; join_all(end_millis.map(run_urgent)), deferred);
            assert_eq!(delay.as_millis(), expected_millis);
        }
    }
}
