//! Finds the periods of which a listener has lost or misdated records, and the causes. No I/O.
//!
//! `max_age` is always that of [`EpochCounter`](crate::epoch_counter::EpochCounter): the longest
//! time for which an unread datagram can have waited.

use std::ops::RangeInclusive;
use std::time::{Duration, Instant};

use sodalis_net::timeouts::COLLECTOR_TIMEOUT;
use sodalis_protocol::LossCause;
use sodalis_protocol::config::Timing;

use crate::MAX_TIME_ERROR_MILLIS;
use crate::reading::Reading;

/// A flood at the stated capacity needs about this share of a core. A listener with a backlog
/// demands a whole one, so its own traffic never leaves the process with less.
const REQUIRED_CPU_PERCENT: u32 = 75;
/// Traffic at the stated capacity fills this much of a socket's buffer in a second.
const BUFFER_BYTES_PER_SECOND: f64 = (160 << 20) as f64;
/// The limits of the starvation that counts as a fault, which is half of the time for which the
/// buffer holds such traffic. The lower one exceeds `MAX_IDLE_WAIT`.
const STARVATION_LIMITS: [Duration; 2] = [Duration::from_millis(60), Duration::from_millis(500)];
/// A pause of this length is a loss even without drops. A stopped machine counts none, and a mark
/// that followed them would show whether the traffic filled the socket.
const MIN_PAUSE: Duration = STARVATION_LIMITS[1];
/// A healthy listener waits this long between two batches: its batching delay, and the receive timeout
/// as the kernel rounds it.
const MAX_IDLE_WAIT: Duration = Duration::from_millis(50);
/// A smaller step of the wall clock misdates records by less than the error that the consortium's
/// time may have.
const ARRIVAL_TOLERANCE: Duration = Duration::from_millis(MAX_TIME_ERROR_MILLIS);
/// The default buffer holds traffic at the stated capacity for this long. A step of the wall clock is judged
/// as if it met at least such a backlog, because a mark that followed the real one would show the traffic.
const MIN_ASSUMED_BACKLOG_MILLIS: u64 = 1000;
/// The longest usual interval at which an exporter repeats its templates.
pub const MAX_TEMPLATE_DELAY: Duration = Duration::from_secs(30 * 60);
/// An exporter whose template was lost sends more data within this time: an active timeout of a
/// minute, and a margin.
pub(crate) const MAX_SKIPPED_DATA_INTERVAL: Duration = Duration::from_secs(90);

/// What a listener had when it started.
#[derive(Clone, Copy, Default)]
pub(crate) struct ListenerStart {
    pub buffer_bytes: usize,
    /// Whether it has restored an earlier process's templates, or knows that there were none.
    pub has_templates: bool,
}

/// A period of the consortium's time in Unix milliseconds, and why its records are wrong.
pub(crate) type LossPeriod = (RangeInclusive<u64>, LossCause);

#[derive(Default)]
pub(crate) struct LossMonitor {
    /// The backlog that traffic at the stated capacity would have built for lack of CPU time.
    starvation: Duration,
    max_starvation: Duration,
    /// After a start without templates: when data was last skipped, or else that start, and when
    /// every exporter will have repeated its templates.
    template_loss: Option<(Instant, Instant)>,
    /// The end of the last start, pause or starvation, until its backlog has been read. The kernel
    /// frees a buffer in quarters, so drops can start after the thread has resumed.
    resume_time: Option<Instant>,
    /// The last reading that showed drops or a pause.
    loss_time: Option<Instant>,
}

impl LossMonitor {
    pub fn new(first: &Reading, start: ListenerStart) -> Self {
        let fill_time =
            Duration::from_secs_f64(start.buffer_bytes as f64 / BUFFER_BYTES_PER_SECOND);
        Self {
            max_starvation: (fill_time / 2).clamp(STARVATION_LIMITS[0], STARVATION_LIMITS[1]),
            template_loss: (!start.has_templates)
                .then(|| (first.instant, first.instant + MAX_TEMPLATE_DELAY)),
            resume_time: Some(first.instant),
            ..Self::default()
        }
    }

    /// Returns why data that is read at `instant` lacks its template. A forged datagram can lack one
    /// at any time, so only a loss that has lasted since a start without templates is a fault.
    pub fn classify_missing_template(&mut self, instant: Instant) -> LossCause {
        match &mut self.template_loss {
            Some((last, end)) if instant < (*last + MAX_SKIPPED_DATA_INTERVAL).min(*end) => {
                *last = instant;
                LossCause::TemplateLost
            }
            _ => LossCause::MissingTemplate,
        }
    }

    /// Returns the period and cause of the drops or the pause between two consecutive readings.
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
        self.starvation = starvation.min(self.max_starvation);
        // The CPU time also advances while only this thread, or a whole virtual machine, is stopped.
        let has_paused = interval >= served + MIN_PAUSE || interval >= COLLECTOR_TIMEOUT;
        if starvation >= self.max_starvation || has_paused {
            self.resume_time = Some(current.instant);
        }
        let cause = match self.resume_time {
            Some(_) => LossCause::CollectorSuspended,
            None => LossCause::SocketFull,
        };
        self.resume_time.take_if(|time| max_age < current.instant - *time);
        (has_paused || current.drop_count != previous.drop_count).then(|| {
            self.loss_time = Some(current.instant);
            (current.get_past_millis(interval)..=current.unix_millis, cause)
        })
    }

    /// Returns whether [`Self::find_drops`] accounts for datagrams that are missing after `time`.
    pub fn has_loss_since(&self, time: Instant) -> bool {
        self.loss_time >= Some(time)
    }

    /// States that the last batch drained the socket, so the wait before it has left no backlog.
    pub fn record_drain(&mut self) {
        self.starvation = self.starvation.saturating_sub(MAX_IDLE_WAIT);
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
    let period = if correction_millis > MAX_TIME_ERROR_MILLIS {
        // A step back over one close leaves counts in the next epoch. A longer one discards them.
        let is_next =
            timing.get_epoch_at(previous.unix_millis) == timing.get_epoch_at(now_millis) + 1;
        let end_millis = if is_next { previous.unix_millis } else { now_millis };
        backlog_millis.min(previous.unix_millis)..=end_millis
    } else if wall_step > ARRIVAL_TOLERANCE {
        // The timestamps are wrong until the backlog has been read, which takes less than its age.
        let age_millis = (now_millis - backlog_millis).max(MIN_ASSUMED_BACKLOG_MILLIS);
        let (start_millis, end_millis) =
            (now_millis.saturating_sub(age_millis), now_millis + age_millis);
        let has_close = timing.get_epoch_at(start_millis) != timing.get_epoch_at(end_millis);
        has_close.then_some(backlog_millis..=end_millis)?
    } else {
        return None;
    };
    Some((period, LossCause::ClockStepped))
}
