//! What a group replicates about its founding and about a recovery.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::{Checkpoint, CheckpointError, RecoveryReport};
use crate::Epoch;
use crate::epoch::GroupState;
use crate::restart::{Fence, FenceRecord};

/// An operator's statement to its own group. It is stored, so a new variant goes last.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum RecoveryRecord {
    /// The consortium is new, so the group has signed nothing that its log lacks.
    Found,
    /// Until its ledger has reached `end_epoch`, the group signs about an outcome only after two others.
    Suspend { end_epoch: Epoch },
    /// Suspends the group until the resume epoch, if [`GroupState::check_checkpoint`] succeeds.
    Accept(Arc<Checkpoint>),
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct RecoveryState {
    /// The first epoch that closed after the start of the log, or `UNKNOWN_EPOCH`.
    log_start_epoch: Epoch,
    suspension_end_epoch: Epoch,
    accepted_checkpoint: Option<Arc<Checkpoint>>,
    /// It only spares the group a wait, so a snapshot of release 0.4.0 may lack it.
    #[serde(default)]
    is_founded_since_restart: bool,
}

const UNKNOWN_EPOCH: Epoch = Epoch(u64::MAX);

impl RecoveryState {
    /// Dates a new log by the end of its first fence. `record` has been applied to `fence`.
    pub(crate) fn observe_fence(&mut self, record: FenceRecord, fence: &Fence) {
        self.is_founded_since_restart &= !matches!(record, FenceRecord::Begin { .. });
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

    /// Returns whether the operator has declared the consortium new since the group last started.
    pub fn is_founded_since_restart(&self) -> bool {
        self.is_founded_since_restart
    }

    pub fn has_accepted(&self, checkpoint: &Checkpoint) -> bool {
        self.accepted_checkpoint.as_deref() == Some(checkpoint)
    }
}

impl GroupState {
    pub(crate) fn apply_recovery_record(&mut self, record: RecoveryRecord) {
        match record {
            RecoveryRecord::Found => {
                self.recovery.log_start_epoch = Epoch(0);
                self.recovery.is_founded_since_restart = true;
            }
            RecoveryRecord::Suspend { end_epoch } if !self.is_suspended() => {
                self.recovery.suspension_end_epoch = end_epoch;
            }
            RecoveryRecord::Accept(checkpoint) if self.check_checkpoint(&checkpoint).is_ok() => {
                self.recovery.suspension_end_epoch = checkpoint.resume_epoch;
                self.recovery.accepted_checkpoint = Some(checkpoint);
            }
            _ => {}
        }
    }

    pub fn is_suspended(&self) -> bool {
        self.get_head().next_epoch < self.recovery.suspension_end_epoch
    }

    /// Returns whether the operator may have signed a checkpoint that the ledger has not passed.
    pub(crate) fn awaits_accepted_checkpoint(&self) -> bool {
        (self.recovery.accepted_checkpoint.as_ref())
            .is_some_and(|accepted| self.get_head().next_epoch < accepted.resume_epoch)
    }

    /// Checks that `checkpoint` contradicts nothing that the group has decided or accepted.
    pub fn check_checkpoint(&self, checkpoint: &Checkpoint) -> Result<(), CheckpointError> {
        let RecoveryReport { head, outcomes, .. } = RecoveryReport::from_state(self);
        if checkpoint.base != head {
            return Err(CheckpointError::Base(head.next_epoch));
        }
        // A failure with a version differs from the plain one that two restored groups may have signed.
        let version_entry_count = u64::from(checkpoint.proposal.is_some());
        if !self
            .recovery
            .is_logged(Epoch(checkpoint.resume_epoch.0.saturating_sub(version_entry_count)))
        {
            return Err(CheckpointError::LaterRestore);
        }
        for (epoch, own) in outcomes {
            let kept = checkpoint.outcomes.get(&epoch);
            if kept.is_none_or(|kept| kept.decision.value != own.decision.value) {
                return Err(CheckpointError::MissingOutcome(epoch));
            }
        }
        let Some(accepted) = &self.recovery.accepted_checkpoint else { return Ok(()) };
        // None remain once the ledger has passed that checkpoint, or has an entry that it would fail.
        let remaining =
            accepted.list_unsigned_entries().skip_while(|it| it.previous_hash != head.hash);
        match remaining.last() {
            Some(last) if checkpoint.list_unsigned_entries().all(|it| it.hash != last.hash) => {
                Err(CheckpointError::Rival(accepted.resume_epoch))
            }
            _ => Ok(()),
        }
    }
}
