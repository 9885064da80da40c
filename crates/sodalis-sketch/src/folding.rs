//! Turns the components that a group holds into the two that the three-party engine needs.
//!
//! Each of the three groups that evaluate together lacks one component. With four groups, a further
//! component is held by all three. They XOR it into the component that the first of them lacks,
//! which leaves a replicated sharing with three components. Nothing is sent for this, so no group
//! can change the shard.

use std::fmt;

use bytes::Bytes;

use crate::{TableSeed, get_missing_component, list_held_components};

/// One group's components of one member's shard, from [`crate::ShardDescriptor::check_shares`].
#[derive(Clone)]
pub struct GroupShares {
    pub id: [u8; 32],
    pub table_seed: TableSeed,
    /// Selects the root cells of the density check.
    pub sample_seed: [u8; 32],
    pub(crate) group_index: usize,
    /// In the order of [`list_held_components`].
    pub blobs: Vec<Bytes>,
}

/// What one party of the engine reads of one member's shard.
#[derive(Clone)]
pub struct ShardInput {
    pub id: [u8; 32],
    pub table_seed: TableSeed,
    /// Selects the root cells of the density check.
    pub sample_seed: [u8; 32],
    /// The engine's components `i` and `i + 1`, for party `i`. Each is the XOR of its blobs; see
    /// [`crate::open_folded_component`].
    pub shares: [Vec<Bytes>; 2],
}

impl GroupShares {
    /// Returns the blobs of the components for whose index `is_selected` holds.
    pub fn select_blobs(&self, is_selected: impl Fn(usize) -> bool) -> Vec<Bytes> {
        let held = list_held_components(self.blobs.len() + 1, self.group_index).zip(&self.blobs);
        held.filter(|(component, _)| is_selected(*component))
            .map(|(_, blob)| blob.clone())
            .collect()
    }

    /// Returns this group's input to an evaluation in which party `i` is the group with the index
    /// `group_indices[i]`.
    ///
    /// # Panics
    ///
    /// If `group_indices` does not contain this group.
    pub fn fold_components(&self, group_indices: [usize; 3]) -> ShardInput {
        let Self { id, table_seed, sample_seed, group_index, ref blobs } = *self;
        let group_count = blobs.len() + 1;
        let own_party = (group_indices.iter().position(|&index| index == group_index))
            .unwrap_or_else(|| panic!("group {group_index} is not in {group_indices:?}"));
        let missing = group_indices.map(|index| get_missing_component(group_count, index));
        // The engine's component `i` is the one that party `i + 1` lacks.
        let shares = [1, 2].map(|offset| {
            self.select_blobs(|component| {
                let lacking_party = missing.iter().position(|&other| other == component);
                lacking_party.unwrap_or(0) == (own_party + offset) % 3
            })
        });
        ShardInput { id, table_seed, sample_seed, shares }
    }
}

impl fmt::Debug for GroupShares {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("GroupShares(<redacted>)")
    }
}

impl fmt::Debug for ShardInput {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("ShardInput(<redacted>)")
    }
}
