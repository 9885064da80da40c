//! What a gateway's submissions are made from: its member's reports and settings.

use std::num::NonZeroU32;

use serde::{Deserialize, Serialize};
use sodalis_intake::ClosedEpoch;
use sodalis_protocol::Epoch;
use sodalis_protocol::config::Timing;

/// Supplies what the member reports.
#[async_trait::async_trait]
pub trait ReportSource: Send + Sync + 'static {
    /// Returns the votes of exactly the records of `epoch` and its window, however long that takes.
    /// Called after the close of `epoch`, one call at a time. A gateway that is behind skips epochs.
    async fn close_epoch(&self, epoch: Epoch) -> ClosedEpoch;

    /// Called for each new entry of the ledger, in epoch order.
    fn record_outcome(&self, _epoch: Epoch, _is_disclosed: bool) {}
}

/// The `[submission]` table.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct SubmissionSettings {
    /// Raises the consortium's `upload_offset_ms`, for a host that needs longer for its sketch.
    pub upload_offset_ms: Option<u64>,
    /// The link rate of the groups' nodes, for which a large consortium staggers its uploads.
    pub node_mbit_per_second: Option<NonZeroU32>,
    /// Accepts an offset or a rate with which every upload misses the seal. Off by default, because
    /// the member then never contributes. For fault tests.
    pub allow_late_upload: bool,
    /// The gateway's `upload_mbit_per_second`, which is a key outside this table.
    #[serde(skip)]
    pub upload_mbit_per_second: Option<NonZeroU32>,
}

impl SubmissionSettings {
    pub(super) fn get_offset_millis(&self, timing: &Timing) -> u64 {
        timing.upload_offset_ms.max(self.upload_offset_ms.unwrap_or(0))
    }
}
