//! What a group replicates about its founding and about a recovery.

use serde::{Deserialize, Serialize};

use crate::Epoch;
use crate::restart::{Fence, FenceRecord};

/// An operator's statement to its own group. It is stored, so a new variant goes last.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum RecoveryRecord {
    /// The consortium is new, so the group has signed nothing that its log lacks.
    Found,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct RecoveryState {
    /// The first epoch that closed after the start of the log, or `UNKNOWN_EPOCH`.
    log_start_epoch: Epoch,
}

const UNKNOWN_EPOCH: Epoch = Epoch(u64::MAX);

impl RecoveryState {
    pub(crate) fn apply_record(&mut self, record: RecoveryRecord) {
        match record {
            RecoveryRecord::Found => self.log_start_epoch = Epoch(0),
        }
    }

    /// Dates a new log by the end of its first fence. `record` has been applied to `fence`.
    pub(crate) fn observe_fence(&mut self, record: FenceRecord, fence: &Fence) {
        if matches!(record, FenceRecord::Begin { is_state_empty: true, .. })
            || self.log_start_epoch == UNKNOWN_EPOCH
        {
            self.log_start_epoch = fence.find_end_epoch().unwrap_or(UNKNOWN_EPOCH);
        }
    }

    /// Returns whether the log has everything that the group has signed for `epoch`.
    pub fn is_logged(&self, epoch: Epoch) -> bool {
        epoch >= self.log_start_epoch
    }
}
