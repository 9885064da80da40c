//! A fixed number of evaluation slots, and the queue of epochs that wait for one.
//!
//! Concurrent evaluations share the cores, so without a limit an overload makes all of them miss
//! the endorsement deadline. Each group admits the decided manifests by itself, oldest first, and
//! endorses aborting those that have waited too long. See `journal/overload.md`.

use std::collections::BTreeMap;
use std::sync::Arc;

use super::{EpochState, GroupState, Planner};
use crate::Epoch;
use crate::config::Timing;

/// The epochs whose manifest is decided but not admitted, each with the Unix milliseconds at which
/// the leader first saw that. Volatile.
pub type EvaluationQueue = BTreeMap<Epoch, u64>;

/// An evaluation counts as timed out this long before its deadline, so that no other group's clock or
/// abort frees its slot before the queue is shed.
const TIMEOUT_LEAD_MILLIS: u64 = 500;

/// Returns 1 by default. Epochs shorter than an eighth of `vote_deadline_ms` get more slots,
/// because the round trips between the groups make them overlap even on idle cores.
fn get_slot_count(timing: &Timing) -> u64 {
    (timing.vote_deadline_ms / 8).div_ceil(timing.get_epoch_millis()).max(1)
}

/// Returns 7.5 s by default, which bounds the queue and leaves an admitted epoch about 12 s.
fn get_max_wait_millis(timing: &Timing) -> u64 {
    timing.vote_deadline_ms / 8 * 3
}

impl Planner<'_> {
    /// Returns the `queue` of the leader's next planner.
    pub fn update_queue(&self) -> EvaluationQueue {
        let queued = self.state.get_open_epochs().iter().filter(|&(&epoch, open)| {
            open.manifest.is_none()
                && open.decided_manifest_hash.is_some()
                && awaits_result(open)
                && self.get_millis_since_close(epoch) > 0
        });
        let get_start_millis = |epoch| self.queue.get(epoch).copied().unwrap_or(self.unix_millis);
        queued.map(|(epoch, _)| (*epoch, get_start_millis(epoch))).collect()
    }

    pub(super) fn has_free_slot(&self, epoch: Epoch, state: &GroupState) -> bool {
        let running = (state.get_open_epochs().range(..epoch))
            .filter(|(_, open)| open.manifest.is_some() && awaits_result(open));
        (running.count() as u64) < get_slot_count(&self.consortium.get_configuration(epoch).timing)
    }

    /// The whole queue is shed with its oldest epoch, so that the next one starts without a backlog.
    pub(super) fn is_shed(&self, epoch: Epoch) -> bool {
        let timing = self.consortium.get_configuration(epoch).timing;
        // An epoch whose manifest was late would get no more time than the one that is about to time out.
        let is_timing_out = |(&earlier, open): (&Epoch, &Arc<EpochState>)| {
            open.manifest.is_some()
                && awaits_result(open)
                && self.get_millis_since_close(earlier) + TIMEOUT_LEAD_MILLIS
                    >= timing.vote_deadline_ms
        };
        let max_wait_millis = match self.state.get_open_epochs().range(..epoch).any(is_timing_out) {
            true => get_max_wait_millis(&timing) / 3 * 2,
            false => get_max_wait_millis(&timing),
        };
        let is_overdue = |start: &u64| self.unix_millis.saturating_sub(*start) >= max_wait_millis;
        self.queue.contains_key(&epoch) && self.queue.values().any(is_overdue)
    }
}

fn awaits_result(open: &EpochState) -> bool {
    open.endorsement.is_none() && !open.is_outcome_decided()
}
