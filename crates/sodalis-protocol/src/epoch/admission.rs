//! Limits how many epochs are evaluated at once, and sheds epochs under overload.
//!
//! Concurrent evaluations share the cores, so without a limit an overload makes all of them miss
//! the vote deadline. A group admits an epoch by committing its manifest, oldest first. An
//! evaluation needs all three groups' manifests, and one group's abort fails an epoch, so the groups
//! need no further agreement. See `journal/overload.md`.

use super::{EpochState, GroupState, LocalVote, Planner};
use crate::config::Timing;
use crate::ledger::{AbortReason, Decision};
use crate::{Epoch, GroupId};

/// A group counts as overloaded while one of this many final epochs failed from overload.
const OVERLOAD_HISTORY_EPOCH_COUNT: usize = 16;
/// Lets the next epoch proceed while a fault stalls one evaluation.
const MIN_CONCURRENT_EPOCH_COUNT: u64 = 2;

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Admission {
    Admit,
    Wait,
    Shed,
}

/// Returns how long after its close an epoch may wait under overload. An admitted epoch then has
/// three quarters of the vote deadline left.
fn get_max_wait_millis(timing: &Timing) -> u64 {
    timing.vote_deadline_ms / 4
}

impl GroupState {
    /// Returns whether a recent epoch failed from overload.
    pub fn is_overloaded(&self) -> bool {
        let abort = Some(LocalVote::Abort(AbortReason::Overload));
        let mut final_epochs =
            self.get_final_epochs().values().rev().take(OVERLOAD_HISTORY_EPOCH_COUNT);
        final_epochs.any(|last| last.entry.get_failure_reason() == Some(AbortReason::Overload))
            || self.get_open_epochs().values().any(|open| open.vote == abort)
    }
}

impl Planner<'_> {
    /// Decides on a closed epoch that has no manifest yet.
    pub(super) fn decide_admission(&self, epoch: Epoch, state: &GroupState) -> Admission {
        let older_epochs = state.get_open_epochs().range(..epoch);
        let mut running = older_epochs.filter(|(epoch, open)| self.is_in_evaluation(**epoch, open));
        let Some((&oldest_epoch, _)) = running.next() else {
            return Admission::Admit;
        };
        let timing = &self.consortium.get_configuration(epoch).timing;
        let max_wait_millis = get_max_wait_millis(timing);
        if self.is_overloaded(state) {
            // The whole queue is shed, and then each epoch at its close, which saves its uploads.
            let is_overdue = self.get_millis_since_close(oldest_epoch + 1) >= max_wait_millis;
            return if is_overdue { Admission::Shed } else { Admission::Wait };
        }
        // Short epochs overlap even on idle cores, because of the round trips between the groups.
        let limit = MIN_CONCURRENT_EPOCH_COUNT.max(max_wait_millis / timing.get_epoch_millis());
        if (running.count() as u64) + 1 < limit { Admission::Admit } else { Admission::Wait }
    }

    /// Returns why `epoch` missed its vote deadline. A fault stalls one evaluation, and a group
    /// without a majority lets no further one start. Overload leaves two unfinished, and so does
    /// the backlog that starts at the end of an outage.
    pub(super) fn find_deadline_reason(&self, epoch: Epoch, state: &GroupState) -> AbortReason {
        let timing = &self.consortium.get_configuration(epoch).timing;
        let is_recovering =
            self.unix_millis < self.last_outage_millis + get_max_wait_millis(timing);
        let mut later_epochs = state.get_open_epochs().range(epoch + 1..);
        if !is_recovering && later_epochs.any(|(epoch, open)| self.is_in_evaluation(*epoch, open)) {
            AbortReason::Overload
        } else {
            AbortReason::Timeout
        }
    }

    /// Returns whether an undecided epoch lacks a seal well after the latest time for one, which
    /// shows an outage of that group. A group that is only overloaded still seals on time.
    pub fn is_seal_overdue(&self) -> bool {
        self.state.get_open_epochs().iter().any(|(&epoch, open)| {
            let timing = &self.consortium.get_configuration(epoch).timing;
            self.get_millis_since_close(epoch)
                >= timing.max_seal_deadline_ms + timing.seal_deadline_ms
                && open.manifest.is_none()
                && open.unsigned_entry.is_none()
                && self.list_abort_reasons(epoch).next().is_none()
                && GroupId::ALL.iter().any(|&group| self.store.find_seal(epoch, group).is_none())
        })
    }

    fn is_in_evaluation(&self, epoch: Epoch, open: &EpochState) -> bool {
        open.manifest.is_some()
            && open.vote.is_none()
            && open.unsigned_entry.is_none()
            && self.list_abort_reasons(epoch).next().is_none()
    }

    /// Also counts the other groups' votes that are not final yet.
    fn is_overloaded(&self, state: &GroupState) -> bool {
        let mut reasons =
            state.get_open_epochs().keys().flat_map(|epoch| self.list_abort_reasons(*epoch));
        state.is_overloaded() || reasons.any(|reason| reason == AbortReason::Overload)
    }

    fn list_abort_reasons(&self, epoch: Epoch) -> impl Iterator<Item = AbortReason> {
        self.store.list_votes(epoch).into_iter().filter_map(|vote| match vote.decision {
            Decision::Abort(reason) => Some(reason),
            Decision::Commit(_) => None,
        })
    }
}
