//! Finds the periods of which a listener has lost or misdated records, and the causes. No I/O.
//!
//! `max_age` is always that of [`EpochCounter`](crate::epoch_counter::EpochCounter): the longest
//! time for which an unread datagram can have waited.

use std::ops::RangeInclusive;
use std::time::{Duration, Instant};

use sodalis_net::timeouts::COLLECTOR_TIMEOUT;
use sodalis_protocol::LossCause;
use sodalis_protocol::config::Timing;

use crate::reading::Reading;

/// A flood at the stated capacity needs about this share of a core. A listener with a backlog
/// demands a whole one, so its own traffic never leaves the process with less.
const REQUIRED_CPU_PERCENT: u32 = 75;
/// Half of the time for which the default socket buffer holds traffic at the stated capacity.
const MAX_STARVATION: Duration = Duration::from_millis(500);
/// A smaller step of the wall clock, or a shorter backlog, misdates records by less than the error
/// that the consortium's time may have.
const ARRIVAL_TOLERANCE: Duration = Duration::from_millis(100);
/// A gateway abstains after a larger step of the consortium's time.
const MAX_CORRECTION: Duration = Duration::from_secs(1);

/// A period of the consortium's time in Unix milliseconds, and why its records are wrong.
pub(crate) type LossPeriod = (RangeInclusive<u64>, LossCause);

#[derive(Default)]
pub(crate) struct LossMonitor {
    /// The backlog that traffic at the stated capacity would have built for lack of CPU time.
    starvation: Duration,
    /// The end of the last start, pause or starvation, until its backlog has been read. The kernel
    /// frees a buffer in quarters, so drops can start after the thread has resumed.
    resume_time: Option<Instant>,
    /// The consortium's time at the last arrival.
    arrival_millis: Option<u64>,
}

impl LossMonitor {
    pub fn new(first: &Reading) -> Self {
        Self { resume_time: Some(first.instant), ..Self::default() }
    }

    /// Returns the period and cause of the drops between two consecutive readings.
    pub fn find_drops(
        &mut self,
        previous: &Reading,
        current: &Reading,
        max_age: Duration,
    ) -> Option<LossPeriod> {
        let interval = current.instant - previous.instant;
        let served =
            current.cpu_time.saturating_sub(previous.cpu_time) * 100 / REQUIRED_CPU_PERCENT;
        let starvation = (self.starvation + interval).saturating_sub(served).min(max_age);
        self.starvation = starvation.min(MAX_STARVATION);
        // The CPU time also advances while only this thread, or a whole virtual machine, is stopped.
        if starvation >= MAX_STARVATION || interval >= COLLECTOR_TIMEOUT {
            self.resume_time = Some(current.instant);
        }
        let cause = match self.resume_time {
            Some(_) => LossCause::CollectorSuspended,
            None => LossCause::SocketFull,
        };
        self.resume_time.take_if(|time| max_age < current.instant - *time);
        (current.drop_count != previous.drop_count)
            .then(|| (current.get_past_millis(interval)..=current.unix_millis, cause))
    }

    /// States that nothing arrived from `start_millis` to `end_millis`. Returns that period if the
    /// traffic ceased in a pause, because a stopped machine receives nothing and counts no drops.
    pub fn find_silence(&self, start_millis: u64, end_millis: u64) -> Option<LossPeriod> {
        let is_long = |millis| Duration::from_millis(millis) >= COLLECTOR_TIMEOUT;
        let was_active = !is_long(start_millis.saturating_sub(self.arrival_millis?));
        (self.resume_time.is_some() && was_active && is_long(end_millis - start_millis))
            .then_some((start_millis..=end_millis, LossCause::CollectorSuspended))
    }

    pub fn record_arrival(&mut self, unix_millis: u64) {
        self.arrival_millis = Some(unix_millis);
    }
}

/// Returns the period whose records can be misdated, if a clock stepped between two consecutive
/// readings.
pub(crate) fn find_clock_step(
    previous: &Reading,
    current: &Reading,
    max_age: Duration,
    timing: &Timing,
) -> Option<LossPeriod> {
    let interval = current.instant - previous.instant;
    let correction_millis = current.get_past_millis(interval).abs_diff(previous.unix_millis);
    let wall_step = (previous.wall_time + interval).duration_since(current.wall_time);
    let wall_step = wall_step.unwrap_or_else(|error| error.duration());
    let (backlog_millis, now_millis) = (current.get_past_millis(max_age), current.unix_millis);
    let period = if Duration::from_millis(correction_millis) > MAX_CORRECTION {
        backlog_millis.min(previous.unix_millis)..=now_millis
    } else if wall_step.min(max_age) > ARRIVAL_TOLERANCE {
        // The timestamps are wrong until the backlog has been read, which takes less than its age.
        let end_millis = now_millis + (now_millis - backlog_millis);
        let has_close = timing.get_epoch_at(backlog_millis) != timing.get_epoch_at(end_millis);
        has_close.then_some(backlog_millis..=end_millis)?
    } else {
        return None;
    };
    Some((period, LossCause::ClockStepped))
}
