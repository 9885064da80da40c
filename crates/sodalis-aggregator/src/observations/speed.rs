//! This node's measurements of itself, and the state that selects the next ones.

use std::sync::atomic::AtomicBool;

use sodalis_protocol::epoch::{Measurement, Round, SpeedHistory};
use tokio::sync::watch;

#[derive(Default)]
pub struct OwnSpeed {
    pub history: watch::Sender<SpeedHistory>,
    /// Whether the epoch in progress has taken longer than usual, until a probe times out early.
    pub is_epoch_late: AtomicBool,
    /// Whether the last epoch was slow. The leader's value replaces it, so that all nodes run the same
    /// round of measurements.
    pub was_epoch_slow: AtomicBool,
}

impl OwnSpeed {
    pub fn add_measurement(&self, round: Round, measurement: Measurement) {
        tracing::debug!(?round.kind, ?measurement, "measured link delay, link rate, CPU and disk");
        self.history.send_modify(|speed| speed.add_measurement(round, measurement));
    }
}
