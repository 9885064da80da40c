//! The turns whose votes no published result has yet.
//!
//! A turn whose epoch has no published result is repeated one window of open epochs later. A gateway
//! contributes only while its ledger is less than that far behind, so all contributors know that outcome by then.

use std::collections::BTreeMap;

use sodalis_protocol::Epoch;

use super::rule::Probe;
use crate::address::AddressFamily;

/// The probes of the sources that have their turn in `epoch`.
pub struct Turn<F: AddressFamily> {
    pub epoch: Epoch,
    /// `epoch`, or that of the latest repetition.
    pub vote_epoch: Epoch,
    /// Sorted by host, and then by epoch.
    pub probes: Vec<Probe<F>>,
    /// Whether a memory limit has dropped probes of its window.
    pub is_incomplete: bool,
}

#[derive(Default)]
pub struct Turns<F: AddressFamily> {
    turns: Vec<Turn<F>>,
    /// Until an outcome is recorded, no turn is kept beyond its own epoch.
    has_outcomes: bool,
    /// The repeat epoch of each outcome that is not applied yet. After a pause, an outcome precedes its turn.
    outcomes: BTreeMap<Epoch, Option<Epoch>>,
    /// The epoch of the newest turn that was added.
    last_epoch: Option<Epoch>,
}

impl<F: AddressFamily> Turns<F> {
    /// Adds the open epoch's `turn`. Removes the turns whose sources have had another one since, in a window of
    /// `epoch_count` epochs.
    pub fn add_turn(&mut self, turn: Turn<F>, epoch_count: u32) {
        let is_current =
            |it: &Turn<F>| it.epoch < turn.epoch && turn.epoch < it.epoch + epoch_count.into();
        self.turns.retain(|it| self.has_outcomes && is_current(it));
        self.last_epoch = Some(turn.epoch);
        self.turns.push(turn);
    }

    /// Returns the epochs before `epoch` that were never closed, and whose turns may be repeated.
    pub fn list_skipped_epochs(&self, epoch: Epoch, epoch_count: u32) -> Vec<Epoch> {
        let Some(last_epoch) = self.last_epoch.filter(|_| self.has_outcomes) else {
            return Vec::new();
        };
        let first = last_epoch.0.max(epoch.0.saturating_sub(epoch_count.into())) + 1;
        (first..epoch.0).map(Epoch).filter(|it| self.outcomes.get(it) != Some(&None)).collect()
    }

    pub fn list_due_turns(&self, epoch: Epoch) -> impl Iterator<Item = &Turn<F>> {
        self.turns.iter().filter(move |turn| turn.vote_epoch == epoch)
    }

    /// Moves the votes of `epoch` to `repeat_epoch`, or else removes them. Outcomes are recorded in epoch order.
    pub fn record_outcome(&mut self, epoch: Epoch, repeat_epoch: Option<Epoch>) {
        self.has_outcomes = true;
        self.outcomes.insert(epoch, repeat_epoch);
        if let Some(last_epoch) = self.last_epoch {
            self.apply_outcomes(last_epoch + 1);
        }
    }

    /// Applies the outcomes before `end_epoch`, whose turns must all have been added.
    pub fn apply_outcomes(&mut self, end_epoch: Epoch) {
        while let Some(entry) = self.outcomes.first_entry().filter(|it| *it.key() < end_epoch) {
            let (epoch, repeat_epoch) = entry.remove_entry();
            for turn in self.turns.iter_mut().filter(|turn| turn.vote_epoch == epoch) {
                turn.vote_epoch = repeat_epoch.unwrap_or(epoch);
            }
            self.turns.retain(|turn| turn.vote_epoch > epoch);
        }
    }

    /// Returns the size of the turns that are kept beyond their own epoch.
    pub fn count_bytes(&self) -> usize {
        let turns = self.turns.iter().filter(|_| self.has_outcomes);
        turns.map(|turn| size_of_val(&*turn.probes)).sum()
    }
}
