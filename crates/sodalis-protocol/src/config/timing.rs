//! Epoch boundaries and deadlines. All times are Unix milliseconds.

use serde::{Deserialize, Serialize};

use crate::Epoch;

const MIN_WINDOW_EPOCH_COUNT: u64 = 16;
const MIN_WINDOW_SECONDS: u64 = 160;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ClockKind {
    /// The wall clocks of each group's voters.
    System,
    /// Advanced only by request. For replay, which has its own consortium.
    Logical,
}

/// The epoch length, and offsets from an epoch's close.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Timing {
    pub clock: ClockKind,
    pub epoch_seconds: u64,
    /// Gateways send their first shard at this offset, whatever their traffic.
    pub upload_offset_ms: u64,
    /// A group stops waiting for submissions at this offset.
    pub seal_deadline_ms: u64,
    /// The limit to which a leader change or many missing members extend `seal_deadline_ms`. Only an
    /// outage or an overload extends it further.
    pub max_seal_deadline_ms: u64,
    /// The deadline for a group's endorsement. Without a result by then, it endorses an abort.
    pub vote_deadline_ms: u64,
}

impl Default for Timing {
    fn default() -> Self {
        Self {
            clock: ClockKind::System,
            epoch_seconds: 10,
            upload_offset_ms: 150,
            seal_deadline_ms: 3_000,
            max_seal_deadline_ms: 10_000,
            vote_deadline_ms: 20_000,
        }
    }
}

impl Timing {
    /// Returns the timing of a replay: an epoch is sealed as soon as the clock reaches its close,
    /// and no evaluation times out.
    pub fn create_logical() -> Self {
        Self {
            clock: ClockKind::Logical,
            upload_offset_ms: 0,
            seal_deadline_ms: 0,
            max_seal_deadline_ms: 0,
            vote_deadline_ms: i64::MAX as u64,
            ..Self::default()
        }
    }

    pub fn get_epoch_millis(&self) -> u64 {
        self.epoch_seconds * 1000
    }

    /// Returns the number of epochs from an entry that records a version to that version's first epoch.
    /// A ledger therefore determines the configuration of this many epochs after its end.
    pub fn get_window_length(&self) -> u64 {
        MIN_WINDOW_SECONDS.div_ceil(self.epoch_seconds).max(MIN_WINDOW_EPOCH_COUNT)
    }

    /// Returns the epoch that contains `unix_millis`.
    pub fn get_epoch_at(&self, unix_millis: u64) -> Epoch {
        Epoch(unix_millis / self.get_epoch_millis())
    }

    pub fn get_start_millis(&self, epoch: Epoch) -> u64 {
        epoch.0.saturating_mul(self.get_epoch_millis())
    }

    pub fn get_close_millis(&self, epoch: Epoch) -> u64 {
        self.get_start_millis(epoch + 1)
    }

    pub(super) fn validate_fields(&self) -> Result<(), String> {
        if !(1..=3600).contains(&self.epoch_seconds) {
            return Err(format!("epoch_seconds = {} must be 1 to 3600", self.epoch_seconds));
        }
        let offsets = [
            self.upload_offset_ms,
            self.seal_deadline_ms,
            self.max_seal_deadline_ms,
            self.vote_deadline_ms,
        ];
        if !offsets.is_sorted() {
            return Err(format!(
                "upload_offset_ms, seal_deadline_ms, max_seal_deadline_ms and vote_deadline_ms \
                 must not decrease, but are {offsets:?}"
            ));
        }
        Ok(())
    }
}
