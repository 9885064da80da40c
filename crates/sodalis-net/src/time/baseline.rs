//! An earlier estimate, from which small steps of the clocks add up.

use std::time::Duration;

use tokio::time::Instant;

use super::reading::MAX_WALL_ERROR_MILLIS;

/// A change of at most this fraction of the elapsed time is drift, and no step: 1,000 ppm.
const DRIFT_DIVISOR: u32 = 1_000;
/// A baseline follows the drift at most this often, so that the allowance is no rounding error.
const MIN_RENEWAL_INTERVAL: Duration = Duration::from_secs(10);

/// An estimate, continued by the monotonic clock.
#[derive(Clone, Copy)]
pub(super) struct Baseline {
    instant: Instant,
    unix_millis: u64,
}

impl Baseline {
    pub fn new(unix_millis: u64) -> Self {
        Self { instant: Instant::now(), unix_millis }
    }

    /// Returns the latest time that a clock without steps can have now.
    pub fn get_max_millis(&self) -> u64 {
        self.get_unix_millis().saturating_add(self.get_drift_millis())
    }

    /// Returns whether a group whose time is within `min..=max` can have had no step since the baseline.
    pub fn agrees_with(&self, [min, max]: [u64; 2]) -> bool {
        let unix_millis = self.get_unix_millis();
        unix_millis.max(min).min(max).abs_diff(unix_millis)
            <= MAX_WALL_ERROR_MILLIS + self.get_drift_millis()
    }

    /// Returns whether `estimate_millis` is due to become the baseline, because drift explains it.
    pub fn has_drifted_to(&self, estimate_millis: u64) -> bool {
        self.instant.elapsed() >= MIN_RENEWAL_INTERVAL
            && estimate_millis.abs_diff(self.get_unix_millis()) <= self.get_drift_millis()
    }

    fn get_unix_millis(&self) -> u64 {
        self.unix_millis.saturating_add(self.instant.elapsed().as_millis() as u64)
    }

    fn get_drift_millis(&self) -> u64 {
        (self.instant.elapsed() / DRIFT_DIVISOR).as_millis() as u64
    }
}
