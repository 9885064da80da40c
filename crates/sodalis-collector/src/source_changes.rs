//! The differences between successive sets of watched sources, so that a collector process downloads
//! a long blocklist only once.

use std::collections::VecDeque;
use std::sync::Arc;

use ipnet::IpNet;
use serde::{Deserialize, Serialize};

const MAX_LOG_LENGTH: usize = 64;

/// What turns the watched sources of one assignment into those of the next.
#[derive(Serialize, Deserialize)]
pub struct SourceChanges {
    /// Both are in ascending order.
    removed: Vec<IpNet>,
    added: Vec<IpNet>,
}

/// Returns the `prefixes` that are not among `others`. Both are in ascending order.
fn subtract_sorted(prefixes: &[IpNet], others: &[IpNet]) -> Vec<IpNet> {
    let mut others = others.iter().peekable();
    let is_kept = |prefix: &IpNet| {
        while others.next_if(|other| *other < prefix).is_some() {}
        others.peek() != Some(&prefix)
    };
    prefixes.iter().copied().filter(is_kept).collect()
}

impl SourceChanges {
    pub fn new(old: &[IpNet], new: &[IpNet]) -> Self {
        Self { removed: subtract_sorted(old, new), added: subtract_sorted(new, old) }
    }

    pub fn apply_to(&self, prefixes: &[IpNet]) -> Vec<IpNet> {
        let mut prefixes = subtract_sorted(prefixes, &self.removed);
        prefixes.extend(&self.added);
        // This sort merges the two sorted parts in linear time.
        prefixes.sort();
        prefixes
    }
}

/// The newest changes, each with the version of the assignment that it gives.
#[derive(Default)]
pub struct ChangeLog(VecDeque<(u64, Arc<SourceChanges>)>);

impl ChangeLog {
    /// Keeps only as many changes as are shorter, together, than the `prefix_count` of the whole set.
    pub fn add_changes(&mut self, version: u64, changes: SourceChanges, prefix_count: usize) {
        self.0.push_front((version, Arc::new(changes)));
        self.0.truncate(MAX_LOG_LENGTH);
        let mut total_count = 0;
        self.0.retain(|(_, changes)| {
            total_count += changes.removed.len() + changes.added.len();
            total_count <= prefix_count
        });
    }

    /// Returns the steps from `old_version` to `new_version`, if the log has all of them. It has no
    /// step that changed another part of the assignment.
    pub fn list_changes(
        &self,
        old_version: u64,
        new_version: u64,
    ) -> Option<Vec<Arc<SourceChanges>>> {
        let find_step = |version| self.0.iter().find(|step| step.0 == version + 1);
        (old_version..new_version).map(|version| Some(find_step(version)?.1.clone())).collect()
    }
}
