//! Counts one listener's records in the epoch of their arrival, and confirms each close.
//!
//! Arrival is the kernel's receive timestamp, so neither a socket's queue nor a suspended process
//! moves a record to another epoch.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use sodalis_detect::Counter;
use sodalis_flow::FlowRecord;
use sodalis_net::timeouts::COLLECTOR_TIMEOUT;
use sodalis_protocol::{Epoch, LossCause};

use crate::progress::MAX_LOSS_COUNT;
use crate::{Assignment, CountSink, TrafficTotals};

const FLUSH_BYTE_COUNT: usize = 1 << 20;
const FLUSH_INTERVAL: Duration = Duration::from_millis(100);
/// Applies in the last `FLUSH_INTERVAL` of an epoch, so that little is left to merge at the close.
const FINAL_FLUSH_INTERVAL: Duration = Duration::from_millis(15);
/// Drops are attributed to every epoch between two readings of the socket's drop count.
const DROP_CHECK_INTERVAL: Duration = Duration::from_millis(500);
/// The clocks are read again if the thread was interrupted for longer between their readings.
const MAX_READING_DURATION: Duration = Duration::from_millis(1);
const MAX_READING_ATTEMPTS: usize = 4;

/// The monotonic, wall and consortium clocks at one moment.
#[derive(Clone, Copy)]
struct ClockReading {
    instant: Instant,
    wall_time: SystemTime,
    unix_millis: u64,
}

impl ClockReading {
    fn read_clocks(sink: &dyn CountSink) -> Option<(Arc<Assignment>, Self)> {
        let mut reading = None;
        for _ in 0..MAX_READING_ATTEMPTS {
            let (instant, wall_time) = (Instant::now(), SystemTime::now());
            let (assignment, unix_millis) = sink.get_assignment()?;
            reading = Some((assignment, Self { instant, wall_time, unix_millis }));
            if instant.elapsed() <= MAX_READING_DURATION {
                break;
            }
        }
        reading
    }
}

/// The counts that have not been pushed to the sink, all of one epoch.
struct PendingCounts {
    assignment: Arc<Assignment>,
    clocks: ClockReading,
    epoch: Epoch,
    counter: Counter,
    traffic: TrafficTotals,
    last_flush: Instant,
}

impl PendingCounts {
    fn new(assignment: Arc<Assignment>, clocks: ClockReading, epoch: Epoch) -> Self {
        let counter = Counter::new(&assignment.address_space, &assignment.unused_space);
        let (traffic, last_flush) = (TrafficTotals::default(), clocks.instant);
        Self { assignment, clocks, epoch, counter, traffic, last_flush }
    }

    /// Returns the epoch that was current `age` before the clocks were read.
    fn get_past_epoch(&self, age: Duration) -> Epoch {
        let unix_millis = self.clocks.unix_millis.saturating_sub(age.as_millis() as u64);
        self.assignment.timing.get_epoch_at(unix_millis)
    }

    fn get_time_to_close(&self) -> Duration {
        let close_millis = self.assignment.timing.get_close_millis(self.epoch);
        Duration::from_millis(close_millis.saturating_sub(self.clocks.unix_millis))
    }

    fn is_flush_due(&self) -> bool {
        let is_final = self.get_time_to_close() <= FLUSH_INTERVAL;
        let interval = if is_final { FINAL_FLUSH_INTERVAL } else { FLUSH_INTERVAL };
        self.clocks.instant - self.last_flush >= interval
            || self.counter.get_byte_count() >= FLUSH_BYTE_COUNT
    }

    fn flush_counts(&mut self, sink: &dyn CountSink) {
        let counts = self.counter.take_counts();
        if !counts.is_empty() {
            sink.push_counts(self.epoch, counts);
        }
        sink.add_traffic(std::mem::take(&mut self.traffic));
        self.last_flush = self.clocks.instant;
    }
}

/// Attributes the datagrams that the kernel dropped to epochs.
struct DropMonitor {
    read_count: Box<dyn Fn() -> Option<u64> + Send>,
    count: u64,
    last_check: Instant,
    /// When the thread resumed after standing still for `COLLECTOR_TIMEOUT`, until a check finds that
    /// it has read the backlog. The kernel frees a buffer in quarters, so drops can start later.
    resume_time: Option<Instant>,
}

impl DropMonitor {
    /// `max_age` is that of [`EpochCounter`].
    fn report_drops(&mut self, pending: &PendingCounts, max_age: Duration, sink: &dyn CountSink) {
        let previous_check = std::mem::replace(&mut self.last_check, pending.clocks.instant);
        let cause = match self.resume_time {
            Some(_) => LossCause::CollectorSuspended,
            None => LossCause::SocketFull,
        };
        self.resume_time.take_if(|time| max_age <= pending.clocks.instant - *time);
        let Some(count) = (self.read_count)().filter(|&count| count != self.count) else { return };
        self.count = count;
        let first_epoch = pending.get_past_epoch(self.last_check - previous_check);
        let epochs = first_epoch.0..=pending.get_past_epoch(Duration::ZERO).0;
        epochs.rev().take(MAX_LOSS_COUNT).for_each(|epoch| sink.record_loss(Epoch(epoch), cause));
    }
}

/// For each batch of datagrams, call [`Self::start_batch`], then [`Self::add_arrival`] before the
/// records of each message, and then [`Self::finish_batch`].
pub(crate) struct EpochCounter {
    address: SocketAddr,
    sink: Arc<dyn CountSink>,
    /// `None` until the gateway has supplied an assignment. Records are discarded until then.
    pending: Option<PendingCounts>,
    /// No unread datagram arrived earlier than this time before the clocks were read. It bounds
    /// the effect of a step of the wall clock.
    max_age: Duration,
    drops: DropMonitor,
    missing_template_epoch: Option<Epoch>,
}

impl EpochCounter {
    pub fn new(
        address: SocketAddr,
        sink: Arc<dyn CountSink>,
        read_drop_count: impl Fn() -> Option<u64> + Send + 'static,
    ) -> Self {
        let (read_count, last_check) = (Box::new(read_drop_count), Instant::now());
        let drops = DropMonitor { read_count, count: 0, last_check, resume_time: None };
        Self {
            address,
            sink,
            pending: None,
            max_age: Duration::MAX,
            drops,
            missing_template_epoch: None,
        }
    }

    /// Returns the time after which the listener must read its socket, to confirm the close.
    pub fn get_time_to_close(&self) -> Duration {
        self.pending.as_ref().map_or(Duration::MAX, |pending| {
            pending.get_time_to_close().saturating_sub(pending.clocks.instant.elapsed())
        })
    }

    pub fn get_assignment(&self) -> Option<&Arc<Assignment>> {
        self.pending.as_ref().map(|pending| &pending.assignment)
    }

    /// Reads the clocks and the assignment. Call it after the batch has been received.
    pub fn start_batch(&mut self) {
        let Some((assignment, clocks)) = ClockReading::read_clocks(&*self.sink) else { return };
        let Some(pending) = &mut self.pending else {
            let epoch = assignment.timing.get_epoch_at(clocks.unix_millis);
            self.sink.advance_watermark(self.address, epoch);
            self.pending = Some(PendingCounts::new(assignment, clocks, epoch));
            return;
        };
        let interval = clocks.instant - std::mem::replace(&mut pending.clocks, clocks).instant;
        self.max_age = self.max_age.saturating_add(interval);
        if interval >= COLLECTOR_TIMEOUT {
            self.drops.resume_time = Some(clocks.instant);
        }
        if !Arc::ptr_eq(&pending.assignment, &assignment) {
            pending.flush_counts(&*self.sink);
            *pending = PendingCounts::new(assignment, clocks, pending.epoch);
        }
    }

    /// States that the following records arrived at `arrival`. If that is in another epoch, it
    /// first counts and clears `earlier_records`.
    pub fn add_arrival(&mut self, arrival: SystemTime, earlier_records: &mut Vec<FlowRecord>) {
        let Some(pending) = &self.pending else { return };
        let age = pending.clocks.wall_time.duration_since(arrival).unwrap_or_default();
        if let Some(epoch) = self.limit_age(age) {
            self.count_records(earlier_records);
            self.switch_epoch(epoch);
        }
    }

    /// Counts and clears `records`.
    pub fn count_records(&mut self, records: &mut Vec<FlowRecord>) {
        if let Some(pending) = &mut self.pending {
            pending.counter.add_records(records);
            if let Some(watched) = &pending.assignment.watched_sources {
                pending.traffic += watched.measure_records(records);
            }
        }
        records.clear();
    }

    /// If the batch drained the socket, `drain_time` is an instant before it was received.
    pub fn finish_batch(&mut self, drain_time: Option<Instant>) {
        let Some(pending) = &mut self.pending else { return };
        let now = pending.clocks.instant;
        if pending.is_flush_due() {
            pending.flush_counts(&*self.sink);
        }
        if now - self.drops.last_check >= DROP_CHECK_INTERVAL {
            self.drops.report_drops(pending, self.max_age, &*self.sink);
        }
        if let Some(epoch) = drain_time.and_then(|time| self.limit_age(now - time)) {
            self.switch_epoch(epoch);
        }
    }

    /// Reports, once in an epoch, that the last arrival had data without a template.
    pub fn report_missing_template(&mut self) {
        if let Some(PendingCounts { epoch, .. }) = self.pending
            && self.missing_template_epoch.replace(epoch) != Some(epoch)
        {
            self.sink.record_loss(epoch, LossCause::MissingTemplate);
        }
    }

    pub fn flush_counts(&mut self) {
        if let Some(pending) = &mut self.pending {
            pending.flush_counts(&*self.sink);
        }
    }

    /// Lowers `max_age` to `age`, and returns its epoch if the pending counts have another.
    fn limit_age(&mut self, age: Duration) -> Option<Epoch> {
        let pending = self.pending.as_ref()?;
        let is_first = self.max_age == Duration::MAX;
        self.max_age = self.max_age.min(age);
        let epoch = pending.get_past_epoch(self.max_age);
        // Rounding or a small correction of the clock must not reopen a confirmed epoch.
        let is_confirmed = epoch + 1 == pending.epoch && !is_first;
        (epoch != pending.epoch && !is_confirmed).then_some(epoch)
    }

    fn switch_epoch(&mut self, epoch: Epoch) {
        let Some(pending) = &mut self.pending else { return };
        pending.flush_counts(&*self.sink);
        self.drops.report_drops(pending, self.max_age, &*self.sink);
        pending.epoch = epoch;
        self.sink.advance_watermark(self.address, epoch);
    }
}

#[cfg(test)]
mod tests {
    use parking_lot::Mutex;
    use sodalis_detect::Counts;
    use sodalis_protocol::config::Timing;

    use super::*;
    use crate::ListenerHealth;

    #[derive(Debug, PartialEq)]
    enum Event {
        Counts(u64),
        Loss(u64, LossCause),
        Watermark(u64),
    }

    struct Recorder {
        assignment: Arc<Assignment>,
        unix_millis: Mutex<u64>,
        events: Mutex<Vec<Event>>,
    }

    impl CountSink for Recorder {
        fn get_assignment(&self) -> Option<(Arc<Assignment>, u64)> {
            Some((self.assignment.clone(), *self.unix_millis.lock()))
        }

        fn push_counts(&self, epoch: Epoch, _: Counts) {
            self.events.lock().push(Event::Counts(epoch.0));
        }

        fn record_loss(&self, epoch: Epoch, cause: LossCause) {
            self.events.lock().push(Event::Loss(epoch.0, cause));
        }

        fn advance_watermark(&self, _: SocketAddr, epoch: Epoch) {
            self.events.lock().push(Event::Watermark(epoch.0));
        }

        fn add_traffic(&self, _: TrafficTotals) {}

        fn update_health(&self, _: ListenerHealth) {}
    }

    /// Returns a counter that drained its socket 5 s into epoch 1, and resumes `pause` later.
    fn resume_after_pause(pause: Duration, drop_count: u64) -> (EpochCounter, Arc<Recorder>) {
        let space = vec!["10.0.0.0/16".parse().unwrap()];
        let assignment = Arc::new(Assignment {
            version: 0,
            address_space: space.clone(),
            unused_space: space,
            timing: Timing::default(),
            watched_sources: None,
        });
        let (unix_millis, events) = (Mutex::new(15_000), Mutex::default());
        let sink = Arc::new(Recorder { assignment, unix_millis, events });
        let address = ([127, 0, 0, 1], 2055).into();
        let mut counter = EpochCounter::new(address, sink.clone(), move || Some(drop_count));
        counter.start_batch();
        counter.max_age = Duration::ZERO;
        counter.pending.as_mut().unwrap().clocks.instant -= pause;
        counter.drops.last_check -= pause;
        *sink.unix_millis.lock() += pause.as_millis() as u64;
        sink.events.lock().clear();
        counter.start_batch();
        (counter, sink)
    }

    #[test]
    fn records_that_arrived_during_a_pause_keep_their_epoch() {
        let (pause, mut records) = (Duration::from_secs(20), Vec::new());
        let (mut counter, sink) = resume_after_pause(pause, 0);
        // The pause began just after an empty read, which confirms nothing about its duration.
        counter.finish_batch(Some(Instant::now() - pause));
        assert_eq!(*sink.events.lock(), []);

        counter.start_batch();
        for age_seconds in [18, 10] {
            counter.add_arrival(SystemTime::now() - Duration::from_secs(age_seconds), &mut records);
            records.push(FlowRecord {
                src_addr: [11, 0, 0, 7].into(),
                dst_addr: [10, 0, 0, 1].into(),
                protocol: Some(6),
                tcp_flags: Some(2),
                packets: Some(1),
                ..FlowRecord::EMPTY
            });
        }
        counter.count_records(&mut records);
        counter.finish_batch(Some(Instant::now()));
        let expected =
            [Event::Counts(1), Event::Watermark(2), Event::Counts(2), Event::Watermark(3)];
        assert_eq!(*sink.events.lock(), expected);
    }

    #[test]
    fn drops_during_a_pause_are_reported_for_its_epochs_before_they_are_confirmed() {
        let (mut counter, sink) = resume_after_pause(Duration::from_secs(10), 7);
        counter.finish_batch(Some(Instant::now()));
        let cause = LossCause::CollectorSuspended;
        let expected = [Event::Loss(2, cause), Event::Loss(1, cause), Event::Watermark(2)];
        assert_eq!(*sink.events.lock(), expected);
    }

    #[test]
    fn drops_are_caused_by_a_pause_until_its_backlog_is_read() {
        let (mut counter, sink) = resume_after_pause(Duration::from_secs(2), 0);
        counter.finish_batch(None);
        assert_eq!(*sink.events.lock(), []);

        let (suspended, full) = (LossCause::CollectorSuspended, LossCause::SocketFull);
        // The first batch is from the pause. Later ones are new, although the socket never drains.
        for (drop_count, age_ms, cause) in [(1, 1900, suspended), (2, 0, suspended), (3, 0, full)] {
            counter.drops.read_count = Box::new(move || Some(drop_count));
            counter.drops.last_check -= DROP_CHECK_INTERVAL;
            counter.start_batch();
            counter.add_arrival(SystemTime::now() - Duration::from_millis(age_ms), &mut Vec::new());
            counter.finish_batch(None);
            assert_eq!(std::mem::take(&mut *sink.events.lock()), [Event::Loss(1, cause)]);
        }
    }
}
