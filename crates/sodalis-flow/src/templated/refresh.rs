//! When a sampling interval that its exporter no longer announces expires.

/// A longer silence of an exporter counts as this long, because it may have lost announcements.
const MAX_CLOCK_STEP_MILLIS: u64 = 10_000;
/// Exporters repeat their options quickly at a start, so a shorter history shows no period.
const MIN_HISTORY_MILLIS: u64 = 60_000;
/// Two announcements in a row may be lost, and the third may be late.
const LIFETIME_PERIODS: f64 = 3.5;
const MIN_LIFETIME_MILLIS: u64 = 15_000;
/// If no datagram was lost, an announcement may be this late, or by a quarter of its period.
const MAX_DELAY_MILLIS: u64 = 5000;
/// It may also follow the messages of this many periods.
const MAX_MESSAGE_PERIODS: f64 = 1.125;
/// The longest usual refresh interval, and a margin. Rarer announcements are no refresh.
pub(super) const MAX_PERIOD_MILLIS: u64 = 31 * 60_000;
/// A gap between announcements is no period if another one is over this many times as long.
const MAX_PERIOD_RATIO: u64 = 3;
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
    message_count: u64,
    last_message_index: u64,
}

impl ActivityClock {
    /// Records a set of the decoder's message `message_index`. Returns whether a new second has begun.
    pub fn add_arrival(&mut self, unix_millis: u64, message_index: u64) -> bool {
        let previous_millis = std::mem::replace(&mut self.last_arrival_unix_millis, unix_millis);
        self.message_count += u64::from(message_index != self.last_message_index);
        self.last_message_index = message_index;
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
    /// In the same windows, the fewest messages that two consecutive periods have not exceeded. Some
    /// exporters refresh after a number of messages, so a period with more of them shows nothing.
    min_message_counts: [u32; 2],
    last_message_count: u32,
}

impl RefreshHistory {
    pub fn new(now: ActivityClock) -> Self {
        Self {
            first_millis: None,
            last: now,
            window_start_millis: now.millis,
            max_periods_millis: [0; 2],
            min_message_counts: [u32::MAX; 2],
            last_message_count: 0,
        }
    }

    /// `is_change` is whether the announced interval differs from the previous one.
    pub fn add_announcement(&mut self, now: ActivityClock, is_change: bool) {
        // Some exporters announce only changes, whose gaps are no period.
        if self.first_millis.is_none() || is_change && self.find_period().is_none() {
            *self = Self { first_millis: Some(now.millis), ..Self::new(now) };
        }
        let gap_millis =
            now.last_arrival_unix_millis.saturating_sub(self.last.last_arrival_unix_millis);
        let [previous, current] = self.max_periods_millis;
        let period_millis = u64::from(previous.max(current));
        if gap_millis / MAX_PERIOD_RATIO > period_millis {
            self.min_message_counts = [u32::MAX; 2];
        }
        let count = (now.message_count - self.last.message_count).try_into().unwrap_or(u32::MAX);
        if count > 0 && gap_millis >= period_millis / MAX_PERIOD_RATIO {
            let last_count = std::mem::replace(&mut self.last_message_count, count);
            self.min_message_counts[1] = self.min_message_counts[1].min(count.max(last_count));
        }
        self.max_periods_millis[1] = gap_millis.try_into().unwrap_or(u32::MAX).max(current);
        if now.millis - self.window_start_millis >= WINDOW_MILLIS {
            self.window_start_millis = now.millis;
            self.max_periods_millis = [self.max_periods_millis[1], 0];
            self.min_message_counts = [self.min_message_counts[1], u32::MAX];
        }
        self.last = now;
    }

    /// Returns whether the messages since the last announcement exceed those of `period_count` periods.
    fn exceeds_message_count(&self, now: ActivityClock, period_count: f64) -> bool {
        let [previous, current] = self.min_message_counts;
        (now.message_count - self.last.message_count) as f64
            > period_count * f64::from(previous.min(current))
    }

    /// Returns the milliseconds between announcements, if the exporter is known to repeat them.
    pub fn find_period(&self) -> Option<u64> {
        let [previous, current] = self.max_periods_millis;
        let period_millis = u64::from(previous.max(current));
        // A single gap may end in an extra announcement, as after a change of the configuration.
        let min_history_millis = MIN_HISTORY_MILLIS.max(period_millis * 3 / 2);
        let history_millis = self.last.millis - self.first_millis?;
        (history_millis >= min_history_millis && period_millis <= MAX_PERIOD_MILLIS)
            .then_some(period_millis)
    }

    /// `max_lifetime_millis` also applies while the period is unknown.
    pub fn is_expired(&self, now: ActivityClock, max_lifetime_millis: u64) -> bool {
        // An exporter that refreshes after a number of datagrams does so later when it is quiet.
        let is_due = self.exceeds_message_count(now, LIFETIME_PERIODS.floor());
        let lifetime_millis =
            self.find_period().filter(|_| is_due).map_or(u64::MAX, compute_lifetime);
        now.millis - self.last.millis > lifetime_millis.min(max_lifetime_millis)
    }

    /// Returns whether the exporter has omitted an announcement. None of its datagrams was lost
    /// after `complete_since_unix_millis`.
    pub fn is_omitted(&self, now: ActivityClock, complete_since_unix_millis: u64) -> bool {
        self.last.last_arrival_unix_millis > complete_since_unix_millis
            && self.exceeds_message_count(now, MAX_MESSAGE_PERIODS)
            && self.find_period().is_some_and(|period_millis| {
                now.millis - self.last.millis
                    > period_millis + MAX_DELAY_MILLIS.max(period_millis / 4)
            })
    }
}
