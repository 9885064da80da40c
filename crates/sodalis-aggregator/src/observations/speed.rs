//! This node's measurements of itself, and the state that selects the next ones.

use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use sodalis_protocol::epoch::{Measurement, Round, SpeedHistory};
use tokio::sync::watch;

#[derive(Default)]
pub struct ByteCounter(AtomicUsize);

impl ByteCounter {
    pub fn add_blobs(&self, blobs: &[Bytes]) {
        self.0.fetch_add(blobs.iter().map(Bytes::len).sum(), Ordering::Relaxed);
    }

    pub fn get_count(&self) -> usize {
        self.0.load(Ordering::Relaxed)
    }
}

#[derive(Default)]
pub struct OwnSpeed {
    /// The shares and circuit messages that have arrived.
    pub received_bytes: ByteCounter,
    /// The share copies and circuit messages that their receivers have confirmed.
    pub delivered_bytes: ByteCounter,
    pub history: watch::Sender<SpeedHistory>,
    /// Whether the epoch in progress has taken longer than usual, until a probe times out early.
    pub is_epoch_late: AtomicBool,
    /// Whether the last epoch was slow. The leader's value replaces it, so that all nodes run the same
    /// round of measurements.
    pub was_epoch_slow: AtomicBool,
    /// Follows the time for which this node's threads wait for a core.
    pub own_overload_allowance: watch::Sender<Duration>,
    /// The `own_overload_allowance` that a majority of the voters has reached.
    pub group_overload_allowance: Mutex<Duration>,
}

impl OwnSpeed {
    pub fn add_measurement(&self, round: Round, measurement: Measurement) {
        tracing::debug!(?round.kind, ?measurement, "measured link delay, link rate, CPU and disk");
        self.history.send_modify(|speed| speed.add_measurement(round, measurement));
    }
}
