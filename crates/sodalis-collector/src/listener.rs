//! The thread of one socket. It blocks on nothing but that socket.

use std::io::ErrorKind;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use sodalis_detect::Counter;
use sodalis_flow::{
    DatagramError, Decoder, ExporterHealth, FlowRecord, Rejections, SavedTemplates,
};
use sodalis_protocol::Epoch;
use tokio::sync::watch;

use super::forwarder::Forwarder;
use super::socket::{FlowSocket, Metadata, ReceiveBuffers};
use super::{Assignment, CountSink, TrafficTotals};

/// Decoded records are classified while they are still in the first-level cache.
const CLASSIFY_RECORD_COUNT: usize = 128;
const FLUSH_BYTE_COUNT: usize = 1 << 20;
const FLUSH_INTERVAL: Duration = Duration::from_millis(100);
const SNAPSHOT_INTERVAL: Duration = Duration::from_millis(500);
/// Datagrams that arrived within this time of each other get the same epoch.
const ARRIVAL_RESOLUTION: Duration = Duration::from_millis(5);
const MAX_BATCHING_DELAY: Duration = Duration::from_millis(4);

/// Returns the pause after the socket is drained. Without one, the thread would be woken for every
/// datagram, which costs more than decoding it. The buffer holds what arrives meanwhile at 1 GB/s.
fn compute_batching_delay(receive_buffer_bytes: usize) -> Duration {
    MAX_BATCHING_DELAY.min(Duration::from_nanos(receive_buffer_bytes as u64))
}

/// The state that a listener thread publishes.
#[derive(Clone, Default)]
pub(super) struct Snapshot {
    pub exporters: Vec<ExporterHealth>,
    pub rejections: Rejections,
    pub forward_failures: u64,
    pub templates: SavedTemplates,
}

/// The counts that have not been pushed to the sink, all of one epoch.
struct PendingCounts {
    assignment: Arc<Assignment>,
    epoch: Epoch,
    counter: Counter,
    traffic: TrafficTotals,
    last_flush: Instant,
}

impl PendingCounts {
    fn new(assignment: Arc<Assignment>, epoch: Epoch) -> Self {
        let counter = Counter::new(&assignment.address_space, &assignment.unused_space);
        Self {
            assignment,
            epoch,
            counter,
            traffic: TrafficTotals::default(),
            last_flush: Instant::now(),
        }
    }

    fn flush_counts(&mut self, sink: &dyn CountSink) {
        let counts = self.counter.take_counts();
        if !counts.is_empty() {
            sink.push_counts(self.epoch, counts);
        }
        sink.add_traffic(std::mem::take(&mut self.traffic));
        self.last_flush = Instant::now();
    }
}

pub(super) struct Listener {
    decoder: Decoder,
    forwarder: Forwarder,
    records: Vec<FlowRecord>,
    pending: Option<PendingCounts>,
    sink: Arc<dyn CountSink>,
    snapshots: watch::Sender<Snapshot>,
}

impl Listener {
    pub fn new(
        decoder: Decoder,
        forwarder: Forwarder,
        sink: Arc<dyn CountSink>,
        snapshots: watch::Sender<Snapshot>,
    ) -> Self {
        Self { decoder, forwarder, records: Vec::new(), pending: None, sink, snapshots }
    }

    /// Runs until the receiver of the snapshots is dropped.
    pub fn receive_datagrams(mut self, socket: FlowSocket) {
        let mut buffers = ReceiveBuffers::new();
        let mut last_snapshot = Instant::now();
        // Every queued datagram arrived after this time.
        let mut last_drain = Instant::now();
        while !self.snapshots.is_closed() {
            let start = Instant::now();
            let is_drained = match socket.receive_batch(&mut buffers) {
                Ok(is_drained) => is_drained,
                Err(error) if error.kind() == ErrorKind::Interrupted => continue,
                Err(error) => {
                    tracing::error!(address = %socket.address, %error, "cannot receive datagrams");
                    std::thread::sleep(FLUSH_INTERVAL);
                    continue;
                }
            };
            self.count_datagrams(socket.address, &buffers, last_drain.elapsed());
            if is_drained {
                last_drain = start;
                self.advance_epoch(socket.address, Duration::ZERO);
            }
            if last_snapshot.elapsed() >= SNAPSHOT_INTERVAL {
                self.publish_snapshot();
                last_snapshot = Instant::now();
            }
            if is_drained && !buffers.is_empty() {
                std::thread::sleep(compute_batching_delay(socket.receive_buffer_bytes));
            }
        }
    }

    /// Flushes the pending counts if they are due, and assigns the following ones to the epoch
    /// that was current `age` ago.
    fn advance_epoch(&mut self, address: SocketAddr, age: Duration) {
        let Some((assignment, unix_millis)) = self.sink.get_assignment() else { return };
        let epoch =
            assignment.timing.get_epoch_at(unix_millis.saturating_sub(age.as_millis() as u64));
        if let Some(pending) = &mut self.pending {
            let is_current =
                pending.epoch == epoch && Arc::ptr_eq(&pending.assignment, &assignment);
            if !is_current
                || pending.counter.get_byte_count() >= FLUSH_BYTE_COUNT
                || pending.last_flush.elapsed() >= FLUSH_INTERVAL
            {
                pending.flush_counts(&*self.sink);
            }
            if is_current {
                return;
            }
        }
        self.sink.advance_watermark(address, epoch);
        match &mut self.pending {
            Some(pending) if Arc::ptr_eq(&pending.assignment, &assignment) => pending.epoch = epoch,
            _ => self.pending = Some(PendingCounts::new(assignment, epoch)),
        }
    }

    /// Counts each datagram in the epoch of its arrival. Otherwise a backlog, after a stall, would
    /// look like a flood. `max_age` bounds the effect of a step of the wall clock.
    fn count_datagrams(
        &mut self,
        address: SocketAddr,
        buffers: &ReceiveBuffers,
        max_age: Duration,
    ) {
        let now = SystemTime::now();
        let mut assigned_age = Duration::MAX;
        for (Metadata { source, arrival, .. }, datagrams) in buffers.list_messages() {
            let age = now.duration_since(arrival).unwrap_or_default().min(max_age);
            if age.abs_diff(assigned_age) > ARRIVAL_RESOLUTION {
                self.classify_records();
                self.advance_epoch(address, age);
                assigned_age = age;
            }
            let since_1970 = arrival.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default();
            let arrival = since_1970.as_millis() as u64;
            for datagram in datagrams {
                // The decoder counts every error.
                let result =
                    self.decoder.decode_datagram(source, arrival, datagram, &mut self.records);
                if !matches!(result, Err(DatagramError::UnlistedExporter(_))) {
                    self.forwarder.forward_datagram(source, datagram);
                }
                if self.records.len() >= CLASSIFY_RECORD_COUNT {
                    self.classify_records();
                }
            }
        }
        self.classify_records();
    }

    /// Without an assignment the records are discarded, but their templates have been learned.
    fn classify_records(&mut self) {
        if let Some(pending) = &mut self.pending {
            pending.counter.add_records(&self.records);
            if let Some(watched) = &pending.assignment.watched_sources {
                pending.traffic += watched.measure_records(&self.records);
            }
        }
        self.records.clear();
    }

    fn publish_snapshot(&self) {
        self.snapshots.send_replace(Snapshot {
            exporters: self.decoder.get_exporter_health(),
            rejections: self.decoder.get_rejections(),
            forward_failures: self.forwarder.failure_count,
            templates: self.decoder.save_templates(),
        });
    }
}
