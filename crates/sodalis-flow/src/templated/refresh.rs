//! When a sampling interval that its exporter no longer announces expires.

/// A longer silence of an exporter counts as this long, because it may have lost announcements.
const MAX_CLOCK_STEP_MILLIS: u64 = 10_000;
/// Exporters repeat their options quickly at a start, so a shorter history shows no period.
const MIN_HISTORY_MILLIS: u64 = 60_000;
/// Two announcements in a row may be lost, and the third may be late.
const LIFETIME_PERIODS: f64 = 3.5;
const MIN_LIFETIME_MILLIS: u64 = 15_000;

/// Returns for how long an interval applies that is announced every `period_millis`.
pub(super) fn compute_lifetime(period_millis: u64) -> u64 {
    ((period_millis as f64 * LIFETIME_PERIODS) as u64).max(MIN_LIFETIME_MILLIS)
}

/// Measures the time for which an exporter has been sending.
#[derive(Default)]
pub(super) struct ActivityClock {
    pub millis: u64,
    pub last_arrival_unix_millis: u64,
}

impl ActivityClock {
    /// Returns whether a new second has begun.
    pub fn add_arrival(&mut self, unix_millis: u64) -> bool {
        let previous_millis = std::mem::replace(&mut self.last_arrival_unix_millis, unix_millis);
        let previous_seconds = self.millis / 1000;
        self.millis += unix_millis.saturating_sub(previous_millis).min(MAX_CLOCK_STEP_MILLIS);
        self.millis / 1000 != previous_seconds
    }
}

/// The announcements of one scope, by an [`ActivityClock`].
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) struct RefreshHistory {
    first_millis: u64,
    last_millis: u64,
    max_period_millis: u64,
}

impl RefreshHistory {
    pub fn new(now_millis: u64) -> Self {
        Self { first_millis: now_millis, last_millis: now_millis, max_period_millis: 0 }
    }

    pub fn add_announcement(&mut self, now_millis: u64) {
        self.max_period_millis = self.max_period_millis.max(now_millis - self.last_millis);
        self.last_millis = now_millis;
    }

    /// `max_lifetime_millis` also applies while the period is unknown.
    pub fn is_expired(&self, now_millis: u64, max_lifetime_millis: u64) -> bool {
        let age_millis = now_millis - self.last_millis;
        age_millis > max_lifetime_millis
            || self.last_millis - self.first_millis >= MIN_HISTORY_MILLIS
                && age_millis > compute_lifetime(self.max_period_millis)
    }
}
