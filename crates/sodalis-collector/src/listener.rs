//! The thread of one socket. It blocks on nothing but that socket.

use std::collections::BTreeSet;
use std::io::ErrorKind;
use std::net::IpAddr;
use std::sync::Arc;
use std::time::{Duration, Instant, UNIX_EPOCH};

use sodalis_flow::{
    DatagramError, Decoder, ExporterHealth, RecordSelector, Rejections, SavedPorts, SavedTemplates,
    StreamKey,
};
use tokio::sync::watch;

use super::epoch_counter::{DecodedRecords, EpochCounter};
use super::forwarder::Forwarder;
use super::receive_call::Message;
use super::socket::{FlowSocket, RECEIVE_TIMEOUT, ReceiveBuffers};
use super::{Arena, Assignment, CollectorSettings};

/// Decoded records are classified while they are still in the first-level cache.
const CLASSIFY_RECORD_COUNT: usize = 128;
const RETRY_DELAY: Duration = Duration::from_millis(100);
/// After a start, datagrams stay in the socket for up to this long while the time is unknown.
const MAX_START_DELAY: Duration = Duration::from_millis(500);
const SNAPSHOT_INTERVAL: Duration = Duration::from_millis(500);
const MAX_BATCHING_DELAY: Duration = Duration::from_millis(16);
/// Applies in the last [`FINAL_PERIOD`] of an epoch, so that little is left to read at the close.
const FINAL_BATCHING_DELAY: Duration = Duration::from_millis(4);
const FINAL_PERIOD: Duration = Duration::from_millis(100);

/// Returns the pause after the socket is drained. Without one, the thread would be woken for every
/// datagram, which costs more than decoding it. The buffer holds what arrives meanwhile at 1 GB/s.
fn compute_batching_delay(receive_buffer_bytes: usize, time_to_close: Duration) -> Duration {
    let delay =
        if time_to_close > FINAL_PERIOD { MAX_BATCHING_DELAY } else { FINAL_BATCHING_DELAY };
    delay.min(Duration::from_nanos(receive_buffer_bytes as u64)).min(time_to_close)
}

/// The state that a listener thread publishes.
#[derive(Clone, Default)]
pub(super) struct Snapshot {
    pub exporters: Vec<ExporterHealth>,
    pub rejections: Rejections,
    pub forward_failures: u64,
    pub templates: SavedTemplates,
    /// See [`Decoder::list_untimed_exporters`].
    pub untimed_exporters: BTreeSet<IpAddr>,
    pub ports: SavedPorts,
}

pub(super) struct Listener {
    decoder: Decoder,
    /// The assignment whose address space `decoder` has.
    assignment: Option<Arc<Assignment>>,
    forwarder: Forwarder,
    records: DecodedRecords,
    counter: EpochCounter,
    settings: watch::Receiver<CollectorSettings>,
    snapshots: watch::Sender<Snapshot>,
}

impl Listener {
    pub fn new(
        decoder: Decoder,
        forwarder: Forwarder,
        counter: EpochCounter,
        settings: watch::Receiver<CollectorSettings>,
        snapshots: watch::Sender<Snapshot>,
    ) -> Self {
        Self {
            decoder,
            assignment: None,
            forwarder,
            records: DecodedRecords::default(),
            counter,
            settings,
            snapshots,
        }
    }

    /// Runs until the receiver of the snapshots is dropped.
    pub fn receive_datagrams(mut self, socket: FlowSocket) {
        static ARENA: Arena = Arena::new();
        ARENA.bind_current_thread();
        let mut buffers = ReceiveBuffers::new();
        let mut last_snapshot = Instant::now();
        while !self.counter.is_sink_ready() && last_snapshot.elapsed() < MAX_START_DELAY {
            std::thread::sleep(FINAL_BATCHING_DELAY);
        }
        while !self.snapshots.is_closed() {
            let start = Instant::now();
            // The kernel rounds the timeout up, and a blocked call would confirm the close late.
            let may_block = self.counter.get_time_to_close() > 2 * RECEIVE_TIMEOUT;
            let is_drained = match socket.receive_batch(&mut buffers, may_block) {
                Ok(is_drained) => is_drained,
                Err(error) if error.kind() == ErrorKind::Interrupted => continue,
                Err(error) => {
                    tracing::error!(address = %socket.address, %error, "cannot receive datagrams");
                    std::thread::sleep(RETRY_DELAY);
                    continue;
                }
            };
            self.counter.start_batch();
            self.update_address_space();
            self.update_settings();
            self.count_datagrams(&buffers);
            self.counter.finish_batch(is_drained.then_some(start), &mut self.decoder);
            if last_snapshot.elapsed() >= SNAPSHOT_INTERVAL {
                self.publish_snapshot();
                last_snapshot = Instant::now();
            }
            if is_drained && !(may_block && buffers.is_empty) {
                let time_to_close = self.counter.get_time_to_close();
                std::thread::sleep(compute_batching_delay(
                    socket.receive_buffer_bytes,
                    time_to_close,
                ));
            }
        }
        self.counter.flush_counts();
    }

    fn update_settings(&mut self) {
        if self.settings.has_changed().unwrap_or(false) {
            let CollectorSettings { exporters, forward, .. } =
                self.settings.borrow_and_update().clone();
            self.decoder.replace_exporters(exporters);
            self.forwarder.targets = forward;
        }
    }

    fn update_address_space(&mut self) {
        if let Some(assignment) = self.counter.get_assignment()
            && !self.assignment.as_ref().is_some_and(|known| Arc::ptr_eq(known, assignment))
        {
            self.assignment = Some(assignment.clone());
            let Assignment { address_space, unused_space, .. } = &**assignment;
            self.decoder.set_address_space([&address_space[..], unused_space].concat());
        }
    }

    fn count_datagrams(&mut self, buffers: &ReceiveBuffers) {
        let selector = self.assignment.as_deref().map(|it| it as &dyn RecordSelector);
        let (mut previous_millis, mut arrival_millis) = (None, 0);
        let mut previous_stream = None;
        for Message { source, arrival, payload, segment_length } in buffers.messages.list_messages()
        {
            let since_1970 = arrival.unwrap_or_else(|| UNIX_EPOCH.elapsed().unwrap_or_default());
            let wall_millis = since_1970.as_millis();
            if previous_millis.replace(wall_millis) != Some(wall_millis) {
                arrival_millis = self.counter.add_arrival(
                    UNIX_EPOCH + since_1970,
                    &mut self.records,
                    &mut self.decoder,
                );
            }
            for datagram in payload.chunks(segment_length) {
                let stream = StreamKey::from_datagram(source, datagram);
                let stream = (stream, stream.read_sequence_range(datagram));
                if previous_stream.replace(stream).is_some_and(|previous| previous != stream) {
                    self.counter.count_records(&mut self.records);
                }
                // The decoder counts every error.
                let DecodedRecords { records, omitted, exporter } = &mut self.records;
                let result = self.decoder.decode_selected(
                    source,
                    arrival_millis,
                    datagram,
                    selector,
                    records,
                    omitted,
                );
                *exporter = self.decoder.get_last_exporter_id();
                if !matches!(result, Err(DatagramError::UnlistedExporter(_))) {
                    self.forwarder.forward_datagram(source, datagram);
                }
                if self.decoder.take_has_skipped_data() {
                    self.counter.report_missing_template();
                }
                if let Some(id) = self.decoder.take_skipped_exporter_id() {
                    self.counter.start_warm_up(id);
                }
                if self.records.records.len() >= CLASSIFY_RECORD_COUNT {
                    self.counter.count_records(&mut self.records);
                }
            }
        }
        self.counter.count_records(&mut self.records);
    }

    fn publish_snapshot(&self) {
        let mut exporters = self.decoder.get_exporter_health();
        let offset_millis = self.counter.get_offset_millis();
        for exporter in &mut exporters {
            let ExporterHealth { last_arrival_unix_millis: millis, clock_skew_seconds, .. } =
                exporter;
            *millis = millis.saturating_add_signed(offset_millis);
            *clock_skew_seconds = clock_skew_seconds.map(|seconds| seconds - offset_millis / 1000);
        }
        self.snapshots.send_replace(Snapshot {
            exporters,
            rejections: self.decoder.get_rejections(),
            forward_failures: self.forwarder.failure_count,
            templates: self.decoder.save_templates(),
            untimed_exporters: self.decoder.list_untimed_exporters(),
            ports: self.decoder.save_ports(),
        });
    }
}
