//! When a majority of the voters last started together, so that committed records may be gone.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use tokio::time::Instant;

/// `T` is an [`Instant`] within a process, and the [`Duration`] since then in a message.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct MajorityRestarts<T> {
    /// The last such start. The voters' disks may have been old ones, which nothing shows.
    pub last: Option<T>,
    /// The last one at which a majority had no log. The group is new, or has lost its records.
    pub last_without_log: Option<T>,
}

impl<T> Default for MajorityRestarts<T> {
    fn default() -> Self {
        Self { last: None, last_without_log: None }
    }
}

impl MajorityRestarts<Instant> {
    pub(crate) fn compute_ages(self) -> MajorityRestarts<Duration> {
        MajorityRestarts {
            last: self.last.map(|time| time.elapsed()),
            last_without_log: self.last_without_log.map(|time| time.elapsed()),
        }
    }

    /// Keeps the later of each pair of times.
    pub(crate) fn merge_ages(&mut self, ages: MajorityRestarts<Duration>) {
        let convert_age = |age| Instant::now().checked_sub(age);
        self.last = self.last.max(ages.last.and_then(convert_age));
        self.last_without_log =
            self.last_without_log.max(ages.last_without_log.and_then(convert_age));
    }
}
