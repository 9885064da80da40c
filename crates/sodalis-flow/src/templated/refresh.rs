//! When a sampling interval that its exporter no longer announces expires.

/// A longer silence of an exporter counts as this long, because it may have lost announcements.
const MAX_CLOCK_STEP_MILLIS: u64 = 10_000;
/// Exporters repeat their options quickly at a start, so a shorter history shows no period.
const MIN_HISTORY_MILLIS: u64 = 60_000;
/// Two announcements in a row may be lost, and the third may be late.
const LIFETIME_PERIODS: f64 = 3.5;
const MIN_LIFETIME_MILLIS: u64 = 15_000;
/// A long gap between announcements, such as an outage, is forgotten after two such windows.
const WINDOW_MILLIS: u64 = 60 * 60_000;

/// Returns for how long an interval applies that is announced every `period_millis`.
pub(super) fn compute_lifetime(period_millis: u64) -> u64 {
    ((period_millis as f64 * LIFETIME_PERIODS) as u64).max(MIN_LIFETIME_MILLIS)
}

/// Measures the time for which an exporter has been sending.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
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

/// The announcements of one scope. Their period is measured in Unix time, because the activity time
/// of a quiet exporter is shorter.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) struct RefreshHistory {
    /// `None` while the interval is only known from a saved file or a lookahead.
    first_millis: Option<u64>,
    last: ActivityClock,
    window_start_millis: u64,
    /// The longest gap in the previous and in the current window.
    max_periods_millis: [u32; 2],
}

impl RefreshHistory {
    pub fn new(now: ActivityClock) -> Self {
        Self {
            first_millis: None,
            last: now,
            window_start_millis: now.millis,
            max_periods_millis: [0; 2],
        }
    }

    pub fn add_announcement(&mut self, now: ActivityClock) {
        if self.first_millis.is_none() {
            *self = Self { first_millis: Some(now.millis), ..Self::new(now) };
        }
        let gap_millis =
            now.last_arrival_unix_millis.saturating_sub(self.last.last_arrival_unix_millis);
        let [previous, current] = &mut self.max_periods_millis;
        *current = gap_millis.try_into().unwrap_or(u32::MAX).max(*current);
        if now.millis - self.window_start_millis >= WINDOW_MILLIS {
            (*previous, *current, self.window_start_millis) = (*current, 0, now.millis);
        }
        self.last = now;
    }

    /// `max_lifetime_millis` also applies while the period is unknown.
    pub fn is_expired(&self, now: ActivityClock, max_lifetime_millis: u64) -> bool {
        let age_millis = now.millis - self.last.millis;
        let [previous, current] = self.max_periods_millis;
        let period_millis = u64::from(previous.max(current));
        // A single gap may end in an extra announcement, as after a change of the configuration.
        let min_history_millis = MIN_HISTORY_MILLIS.max(period_millis * 3 / 2);
        let is_period_known =
            self.first_millis.is_some_and(|first| self.last.millis - first >= min_history_millis);
        age_millis > max_lifetime_millis
            || is_period_known && age_millis > compute_lifetime(period_millis)
    }
}
