//! The epochs in which votes for slow scanners are repeated. No I/O.
//!
//! A repeated vote rests on older records than the others, so a loss affects it for longer. This follows only from
//! the ledger, because the detector's own turns depend on its memory limit, which a window gap must not show.

use std::collections::BTreeMap;

use sodalis_protocol::{Configuration, Epoch};

/// For each epoch with repeated votes, the epoch of the oldest of their turns.
#[derive(Default)]
pub(super) struct RepeatedTurns(BTreeMap<Epoch, Epoch>);

impl RepeatedTurns {
    /// `configuration` is that of `epoch`. Outcomes are recorded in epoch order.
    pub fn record_outcome(
        &mut self,
        epoch: Epoch,
        is_disclosed: bool,
        configuration: &Configuration,
    ) {
        let (turn_epoch, window_count) =
            (self.get_oldest_turn(epoch), configuration.count_slow_scan_epochs());
        self.0.retain(|&vote_epoch, _| vote_epoch > epoch);
        if let Some(vote_epoch) =
            configuration.find_slow_repeat_epoch(epoch).filter(|_| !is_disclosed)
        {
            // A turn ends when its sources have their next one.
            let first_current = Epoch((vote_epoch.0 + 1).saturating_sub(window_count.into()));
            self.0.extend(
                (first_current <= epoch).then(|| (vote_epoch, turn_epoch.max(first_current))),
            );
        }
    }

    /// Returns `epoch` itself if it repeats no votes.
    pub fn get_oldest_turn(&self, epoch: Epoch) -> Epoch {
        self.0.get(&epoch).copied().unwrap_or(epoch)
    }
}
