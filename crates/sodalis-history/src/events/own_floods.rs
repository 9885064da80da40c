//! Derives the events about floods of the member itself. They come from its own detector, so they
//! depend on no result.

use std::collections::BTreeSet;

use jiff::Timestamp;
use sodalis_protocol::Epoch;

use super::{Change, OwnFlood, Tracker};

/// The member's floods after the close of `epoch`.
#[derive(Clone, Debug, Default)]
pub struct OwnFloodUpdate {
    pub epoch: Epoch,
    pub ongoing: Vec<OwnFlood>,
    /// Those that have ended since the previous update, in order.
    pub ended: Vec<OwnFlood>,
    /// Whether an announced flood that `ongoing` lacks has ended. A detector that has just started
    /// may not have seen it yet.
    pub is_complete: bool,
}

impl Tracker {
    /// Appends the events that turn the announced floods into those of `update`.
    pub fn record_own_floods(&mut self, update: &OwnFloodUpdate, now: Timestamp) {
        self.check_committed_id(now);
        for &flood in &update.ended {
            self.start_own_flood(flood, update.epoch, now);
            self.end_own_flood(flood, update.epoch, now);
        }
        if update.is_complete {
            let ongoing_keys = BTreeSet::from_iter(update.ongoing.iter().map(OwnFlood::get_key));
            let announced = Vec::from_iter(self.own_floods.values().map(|&(_, flood)| flood));
            for flood in announced.into_iter().filter(|it| !ongoing_keys.contains(&it.get_key())) {
                self.end_own_flood(flood, update.epoch, now);
            }
        }
        for &flood in &update.ongoing {
            self.start_own_flood(flood, update.epoch, now);
        }
    }

    fn start_own_flood(&mut self, flood: OwnFlood, epoch: Epoch, now: Timestamp) {
        if !self.own_floods.contains_key(&flood.get_key()) {
            let id = self.add_event(epoch, now, Change::OwnFloodStarted(flood));
            self.own_floods.insert(flood.get_key(), (id, flood));
            self.unstored.has_changed_own_floods = true;
        }
    }

    fn end_own_flood(&mut self, flood: OwnFlood, epoch: Epoch, now: Timestamp) {
        if let Some((_, announced)) = self.own_floods.remove(&flood.get_key()) {
            // An earlier process may have announced it.
            let flood = OwnFlood { first_seen: announced.first_seen, ..flood };
            self.add_event(epoch, now, Change::OwnFloodEnded(flood));
            self.unstored.has_changed_own_floods = true;
        }
    }
}
