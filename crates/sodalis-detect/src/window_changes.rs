//! The difference between two saved windows. One epoch changes only a small part of a window.

use serde::{Deserialize, Serialize};
use sodalis_protocol::Epoch;

use crate::address::{AddressFamily, Ipv4, Ipv6};
use crate::flood::SavedFloods;
use crate::saved_window::{SavedFamily, SavedWindow};
use crate::scan::slow::LogChanges;
use crate::scan::unused_space::saved_entries::EntryChanges;
use crate::scan::used_space::UsedSpaceChanges;

/// Its encoding belongs to the version of the [`SavedWindow`] to which it applies.
#[derive(Serialize, Deserialize)]
pub struct WindowChanges {
    ipv4: FamilyChanges<Ipv4>,
    ipv6: FamilyChanges<Ipv6>,
    /// Every baseline changes in every epoch, so the flood state is either replaced or left as it was.
    floods: Option<SavedFloods>,
    slow_probes: (LogChanges<Ipv4>, LogChanges<Ipv6>),
}

#[derive(Serialize, Deserialize)]
#[serde(bound = "")]
struct FamilyChanges<F: AddressFamily> {
    last_epoch: Option<Epoch>,
    last_noisy_epoch: Option<Epoch>,
    last_evicted_epoch: Option<Epoch>,
    entries: EntryChanges,
    used_space: UsedSpaceChanges<F>,
}

impl SavedWindow {
    /// Returns the flood state, so that a caller can measure its encoding.
    pub fn get_flood_state(&self) -> &impl Serialize {
        &self.floods
    }

    /// Returns the changes since `old`, which the same detector has saved. With `includes_floods`, the flood
    /// state moves into them.
    pub fn take_changes(&mut self, old: &Self, includes_floods: bool) -> WindowChanges {
        WindowChanges {
            ipv4: self.ipv4.compute_changes(&old.ipv4),
            ipv6: self.ipv6.compute_changes(&old.ipv6),
            floods: self.floods.take_if(|_| includes_floods),
            slow_probes: (
                self.slow_probes.0.compute_changes(&old.slow_probes.0),
                self.slow_probes.1.compute_changes(&old.slow_probes.1),
            ),
        }
    }

    /// Applies `changes` whose old window was equal to this one.
    pub fn apply_changes(&mut self, changes: WindowChanges) {
        self.ipv4.apply_changes(changes.ipv4);
        self.ipv6.apply_changes(changes.ipv6);
        self.slow_probes.0.apply_changes(changes.slow_probes.0);
        self.slow_probes.1.apply_changes(changes.slow_probes.1);
        self.floods = changes.floods.or(self.floods.take());
    }
}

impl<F: AddressFamily> SavedFamily<F> {
    fn compute_changes(&self, old: &Self) -> FamilyChanges<F> {
        FamilyChanges {
            last_epoch: self.last_epoch,
            last_noisy_epoch: self.last_noisy_epoch,
            last_evicted_epoch: self.last_evicted_epoch,
            entries: self.entries.compute_changes(&old.entries),
            used_space: self.used_space.compute_changes(&old.used_space),
        }
    }

    fn apply_changes(&mut self, changes: FamilyChanges<F>) {
        self.last_epoch = changes.last_epoch;
        self.last_noisy_epoch = changes.last_noisy_epoch;
        self.last_evicted_epoch = changes.last_evicted_epoch;
        self.entries.apply_changes(&changes.entries);
        self.used_space.apply_changes(changes.used_space);
    }
}
