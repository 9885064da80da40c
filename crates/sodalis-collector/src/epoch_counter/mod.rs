//! Counts one listener's records in the epoch of their arrival, and confirms each close.
//!
//! Arrival is the kernel's receive timestamp, so neither a socket's queue nor a suspended process
//! moves a record to another epoch.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use sodalis_detect::Counter;
use sodalis_flow::{Decoder, ExporterId, FlowRecord, OmittedRecords};
use sodalis_protocol::{Epoch, LossCause};

use crate::arrival_clock::ArrivalClock;
use crate::loss_monitor::{ListenerStart, LossMonitor, LossPeriod, find_clock_step};
use crate::progress::MAX_LOSS_COUNT;
use crate::reading::{Reading, System};
use crate::{Assignment, CountSink, TrafficTotals};

const FLUSH_BYTE_COUNT: usize = 1 << 20;
const FLUSH_INTERVAL: Duration = Duration::from_millis(100);
/// Applies in the last `FLUSH_INTERVAL` of an epoch, so that little is left to merge at the close.
const FINAL_FLUSH_INTERVAL: Duration = Duration::from_millis(15);

#[derive(Default)]
pub(crate) struct DecodedRecords {
    pub records: Vec<FlowRecord>,
    /// By the selection of the counter's assignment.
    pub omitted: OmittedRecords,
    /// The sender of all of them.
    pub exporter: ExporterId,
}

/// The counts that have not been pushed to the sink, all of one epoch.
struct PendingCounts {
    assignment: Arc<Assignment>,
    reading: Reading,
    epoch: Epoch,
    counter: Counter,
    traffic: TrafficTotals,
    last_flush: Instant,
}

impl PendingCounts {
    fn new(assignment: Arc<Assignment>, reading: Reading, epoch: Epoch) -> Self {
        let counter = assignment.create_counter();
        let (traffic, last_flush) = (TrafficTotals::default(), reading.instant);
        Self { assignment, reading, epoch, counter, traffic, last_flush }
    }

    /// Returns the epoch that was current `age` before the clocks were read.
    fn get_past_epoch(&self, age: Duration) -> Epoch {
        self.assignment.timing.get_epoch_at(self.reading.get_past_millis(age))
    }

    fn get_time_to_close(&self) -> Duration {
        let close_millis = self.assignment.timing.get_close_millis(self.epoch);
        Duration::from_millis(close_millis.saturating_sub(self.reading.unix_millis))
    }

    fn is_flush_due(&self) -> bool {
        let is_final = self.get_time_to_close() <= FLUSH_INTERVAL;
        let interval = if is_final { FINAL_FLUSH_INTERVAL } else { FLUSH_INTERVAL };
        self.reading.instant - self.last_flush >= interval
            || self.counter.get_byte_count() >= FLUSH_BYTE_COUNT
    }

    fn flush_counts(&mut self, sink: &dyn CountSink) {
        let counts = self.counter.take_counts();
        if !counts.is_empty() {
            sink.push_counts(self.epoch, counts);
        }
        sink.add_traffic(std::mem::take(&mut self.traffic));
        self.last_flush = self.reading.instant;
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
    system: Box<dyn System>,
    arrival_clock: ArrivalClock,
    start: ListenerStart,
    losses: LossMonitor,
    /// Spares the sink the repetitions of a loss.
    last_loss: Option<(Epoch, LossCause)>,
}

impl EpochCounter {
    pub fn new(
        address: SocketAddr,
        sink: Arc<dyn CountSink>,
        system: Box<dyn System>,
        start: ListenerStart,
    ) -> Self {
        let losses = LossMonitor::default();
        Self {
            address,
            sink,
            pending: None,
            max_age: Duration::MAX,
            arrival_clock: ArrivalClock::new(&*system),
            system,
            start,
            losses,
            last_loss: None,
        }
    }

    /// Returns the time after which the listener must read its socket, to confirm the close.
    pub fn get_time_to_close(&self) -> Duration {
        self.pending.as_ref().map_or(Duration::MAX, |pending| {
            pending.get_time_to_close().saturating_sub(pending.reading.instant.elapsed())
        })
    }

    pub fn is_sink_ready(&self) -> bool {
        self.sink.get_assignment().is_some()
    }

    pub fn get_assignment(&self) -> Option<&Arc<Assignment>> {
        self.pending.as_ref().map(|pending| &pending.assignment)
    }

    /// Returns how far the consortium's time is ahead of the times of [`Self::add_arrival`].
    pub fn get_offset_millis(&self) -> i64 {
        self.pending.as_ref().map_or(0, |PendingCounts { reading, .. }| {
            let millis = self.arrival_clock.get_past_millis(reading.instant, Duration::ZERO);
            reading.unix_millis.wrapping_sub(millis) as i64
        })
    }

    /// Takes a reading, and reports the losses since the previous one. Call it after the batch has been received.
    pub fn start_batch(&mut self) {
        let Some((assignment, reading)) = Reading::read_system(&*self.system, &*self.sink) else {
            return;
        };
        let Some(pending) = &mut self.pending else {
            let epoch = assignment.timing.get_epoch_at(reading.unix_millis);
            self.sink.advance_watermark(self.address, epoch);
            self.losses = LossMonitor::new(&reading, self.start);
            self.pending = Some(PendingCounts::new(assignment, reading, epoch));
            return;
        };
        let previous = std::mem::replace(&mut pending.reading, reading);
        self.max_age = self.max_age.saturating_add(reading.instant - previous.instant);
        if !Arc::ptr_eq(&pending.assignment, &assignment) {
            pending.flush_counts(&*self.sink);
            *pending = PendingCounts::new(assignment, reading, pending.epoch);
        }
        let drops = self.losses.find_drops(&previous, &reading, self.max_age);
        let step = find_clock_step(&previous, &reading, self.max_age, &pending.assignment.timing);
        self.report_loss(drops);
        self.report_loss(step);
        let period = reading.get_past_millis(self.max_age)..=reading.unix_millis;
        let is_uncertain = reading.was_uncertain_since(&previous);
        self.report_loss(is_uncertain.then_some((period, LossCause::ClockUncertain)));
    }

    /// States that the following records arrived at `arrival`. It first counts and clears
    /// `earlier_records`. Returns that time on the [`ArrivalClock`].
    pub fn add_arrival(
        &mut self,
        arrival: SystemTime,
        earlier_records: &mut DecodedRecords,
        decoder: &mut Decoder,
    ) -> u64 {
        let Some(PendingCounts { reading, .. }) = self.pending else {
            return self.arrival_clock.get_past_millis(self.system.read_instant(), Duration::ZERO);
        };
        let age = reading.wall_time.duration_since(arrival).unwrap_or_default();
        let DecodedRecords { records, omitted, .. } = earlier_records;
        if records.len() + omitted.outbound_records.len() > 0 || omitted.totals.record_count > 0 {
            self.count_records(earlier_records);
        }
        if let Some(epoch) = self.limit_age(age) {
            self.switch_epoch(epoch, decoder);
        }
        self.arrival_clock.get_past_millis(reading.instant, self.max_age)
    }

    /// Counts and clears the records, which have the time of the last arrival.
    pub fn count_records(&mut self, decoded: &mut DecodedRecords) {
        let DecodedRecords { records, omitted, exporter } = decoded;
        if let Some(pending) = &mut self.pending {
            pending.counter.set_exporter(*exporter);
            let start_millis = pending.assignment.timing.get_start_millis(pending.epoch);
            let arrival_millis = pending.reading.get_past_millis(self.max_age);
            pending.counter.set_arrival(arrival_millis.saturating_sub(start_millis));
            pending.counter.add_selected_records(records, omitted);
            if let Some(watched) = &pending.assignment.watched_sources {
                pending.traffic += watched.measure_records(records, omitted.totals);
            }
        }
        records.clear();
        omitted.clear_records();
    }

    /// Starts the warm-up of `exporter` in the epoch of the last arrival.
    pub fn start_warm_up(&mut self, exporter: ExporterId) {
        if let Some(PendingCounts { counter, epoch, .. }) = &mut self.pending {
            counter.set_exporter(exporter);
            self.sink.push_counts(*epoch, counter.create_empty_counts(true));
        }
    }

    /// If the batch drained the socket, `drain_time` is an instant before it was received.
    pub fn finish_batch(&mut self, drain_time: Option<Instant>, decoder: &mut Decoder) {
        let Some(pending) = &mut self.pending else { return };
        let now = pending.reading.instant;
        if pending.is_flush_due() {
            pending.flush_counts(&*self.sink);
        }
        if drain_time.is_some() {
            self.losses.record_drain();
        }
        if let Some(epoch) = drain_time.and_then(|time| self.limit_age(now - time)) {
            self.switch_epoch(epoch, decoder);
        }
    }

    /// Reports that the last arrival had data without a template.
    pub fn report_missing_template(&mut self) {
        if let Some(PendingCounts { epoch, reading, .. }) = self.pending {
            let cause = self.losses.classify_missing_template(reading.instant);
            self.record_loss(epoch, cause);
        }
    }

    /// Reports that datagrams are missing after one that arrived at `start_millis`.
    fn report_sequence_gap(&mut self, start_millis: u64) {
        if let Some(PendingCounts { epoch, .. }) = self.pending
            && !self.losses.has_loss_since(self.arrival_clock.convert_to_instant(start_millis))
        {
            self.record_loss(epoch, LossCause::SequenceGap);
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
        let (reading, is_first) = (&pending.reading, self.max_age == Duration::MAX);
        self.max_age = self.max_age.min(age);
        let end_millis = reading.get_past_millis(self.max_age);
        let epoch = pending.get_past_epoch(self.max_age);
        // Rounding or a small correction of the clock must not reopen a confirmed epoch.
        let is_confirmed = epoch + 1 == pending.epoch && !is_first;
        let next_epoch = (epoch != pending.epoch && !is_confirmed).then_some(epoch);
        // The backlog from before the first reading can lack drops and other listeners' records.
        let backlog = (end_millis..=reading.unix_millis, LossCause::CollectorStarted);
        self.report_loss(is_first.then_some(backlog));
        next_epoch
    }

    fn report_loss(&mut self, loss: Option<LossPeriod>) {
        let (Some((period, cause)), Some(pending)) = (loss, &self.pending) else { return };
        let timing = pending.assignment.timing;
        let epochs = timing.get_epoch_at(*period.start()).0..=timing.get_epoch_at(*period.end()).0;
        epochs.rev().take(MAX_LOSS_COUNT).for_each(|epoch| self.record_loss(Epoch(epoch), cause));
    }

    fn record_loss(&mut self, epoch: Epoch, cause: LossCause) {
        if self.last_loss.replace((epoch, cause)) != Some((epoch, cause)) {
            self.sink.record_loss(epoch, cause);
        }
    }

    /// The loss of the datagrams that `decoder` still lacks precedes the watermark.
    fn switch_epoch(&mut self, epoch: Epoch, decoder: &mut Decoder) {
        let Some(PendingCounts { reading, .. }) = self.pending else { return };
        let now_millis = self.arrival_clock.get_past_millis(reading.instant, self.max_age);
        if let Some(start_millis) = decoder.take_loss_start(now_millis) {
            self.report_sequence_gap(start_millis);
        }
        let Some(pending) = &mut self.pending else { return };
        pending.flush_counts(&*self.sink);
        pending.epoch = epoch;
        self.sink.advance_watermark(self.address, epoch);
    }
}

#[cfg(test)]
mod tests;
