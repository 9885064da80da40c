//! A fixed number of evaluation slots, and the queue of epochs that wait for one.
//!
//! Concurrent evaluations share the cores, so without a limit an overload makes all of them miss
//! the endorsement deadline. Each group admits the decided manifests by itself, oldest first, and
//! endorses aborting those that have waited too long. See `journal/overload.md`.

use std::collections::BTreeMap;
use std::sync::Arc;

use super::{Arrivals, EpochState, GroupState, Planner};
use crate::Epoch;
use crate::config::Timing;

/// The epochs whose manifest is decided, and which await their result. Volatile.
pub type EvaluationQueue = BTreeMap<Epoch, QueueEntry>;

#[derive(Clone, Copy, Debug)]
pub struct QueueEntry {
    is_admitted: bool,
    /// The Unix milliseconds at which the leader first saw this value of `is_admitted`.
    start_millis: u64,
}

/// An evaluation counts as timed out this long before its deadline, so that no other group's clock or
/// abort frees its slot before the queue is shed.
const TIMEOUT_LEAD_MILLIS: u64 = 500;
/// An evaluation that took the slot at its predecessor's deadline is this much shorter than an epoch when it
/// counts as timed out, and the next epoch has this much more than an epoch left. The rest is for commits.
const START_LAG_MILLIS: u64 = 3 * TIMEOUT_LEAD_MILLIS;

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
            open.decided_manifest_hash.is_some()
                && awaits_result(open)
                && self.get_millis_since_close(epoch) > 0
        });
        let create_entry = |(&epoch, open): (&Epoch, &Arc<EpochState>)| {
            let is_admitted = open.manifest.is_some();
            let known = self.queue.get(&epoch).copied().filter(|it| it.is_admitted == is_admitted);
            (epoch, known.unwrap_or(QueueEntry { is_admitted, start_millis: self.unix_millis }))
        };
        queued.map(create_entry).collect()
    }

    pub(super) fn has_free_slot(&self, epoch: Epoch, state: &GroupState) -> bool {
        let running = (state.get_open_epochs().range(..epoch))
            .filter(|(_, open)| open.manifest.is_some() && awaits_result(open));
        (running.count() as u64) < get_slot_count(&self.consortium.get_configuration(epoch).timing)
    }

    /// The whole queue is shed with its oldest epoch, so that the next one starts without a backlog.
    pub(super) fn is_shed(&self, epoch: Epoch) -> bool {
        let timing = self.consortium.get_configuration(epoch).timing;
        let get_age_millis = |it: &QueueEntry| self.unix_millis.saturating_sub(it.start_millis);
        let timing_out = (self.queue.range(..epoch))
            .filter(|&(&earlier, entry)| entry.is_admitted && self.is_timing_out(earlier));
        let busy_millis = timing_out.map(|(_, entry)| get_age_millis(entry)).max();
        let remaining_millis =
            timing.vote_deadline_ms.saturating_sub(self.get_millis_since_close(epoch));
        // That evaluation started at its predecessor's deadline. This one would, and so would all later ones.
        let lacks_time =
            busy_millis.is_some_and(|it| it.abs_diff(remaining_millis) <= START_LAG_MILLIS);
        // An epoch whose manifest was late would get no more time than the one that is about to time out.
        let max_wait_millis = match busy_millis {
            Some(_) => get_max_wait_millis(&timing) / 3 * 2,
            None => get_max_wait_millis(&timing),
        };
        let is_overdue = |it: &QueueEntry| !it.is_admitted && get_age_millis(it) >= max_wait_millis;
        self.queue.get(&epoch).is_some_and(|entry| !entry.is_admitted)
            && (lacks_time || self.queue.values().any(is_overdue))
    }

    /// Returns whether the uploads of `epoch` are queued behind those of an earlier epoch, of which many have
    /// outlasted `max_seal_deadline_ms`. Both would time out, and so would the epochs after them.
    pub(super) fn are_uploads_shed(&self, epoch: Epoch, open: &EpochState) -> bool {
        let timing = self.consortium.get_configuration(epoch).timing;
        let is_blocking = |(&earlier, arrivals): (&Epoch, &Arrivals)| {
            let is_ahead = |it: &Arc<EpochState>| it.certificates.len() >= open.certificates.len();
            arrivals.is_overloaded
                && (epoch.0 - earlier.0) * timing.get_epoch_millis() < timing.vote_deadline_ms
                && self.state.get_open_epochs().get(&earlier).is_none_or(is_ahead)
        };
        !open.is_sealed && self.arrivals.range(..epoch).any(is_blocking)
    }

    fn is_timing_out(&self, epoch: Epoch) -> bool {
        self.get_millis_since_close(epoch) + TIMEOUT_LEAD_MILLIS
            >= self.consortium.get_configuration(epoch).timing.vote_deadline_ms
    }
}

fn awaits_result(open: &EpochState) -> bool {
    open.endorsement.is_none() && !open.is_outcome_decided()
}
