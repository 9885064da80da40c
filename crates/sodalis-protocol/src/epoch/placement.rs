//! Which node of a group evaluates, and therefore stores, each shard.
//!
//! Placement is a function of the roster and the layout, so every node and gateway computes the
//! same one without coordination. Each shard has an order of nodes that does not depend on which
//! are live, and belongs to the first usable one. So a failure moves only that node's shards.

use std::cmp::Reverse;

use sodalis_sketch::Layout;

use super::{Roster, RosterNode};
use crate::{Epoch, GroupId, Name};

pub struct Placement<'a> {
    roster: &'a Roster,
    epoch: Epoch,
    /// The nodes that have a weight in `epoch`.
    names: Vec<&'a Name>,
    /// For each shard, the indices in `names` of its first two nodes. Empty if `names` is.
    assignments: Vec<Vec<usize>>,
}

impl<'a> Placement<'a> {
    /// Distributes the shards' bytes in proportion to the nodes' weights, and each node's shards
    /// over the others as standbys.
    ///
    /// It starts from equal weights and moves only the excess, so that most of a node's shards have
    /// the same counterparts in the other groups, whatever their weights.
    ///
    /// Each group starts at another node in odd epochs, so that consecutive epochs' gates take
    /// different paths; see [`Epoch::get_path_index`].
    pub fn new(group: GroupId, roster: &'a Roster, layout: &Layout, epoch: Epoch) -> Self {
        let mut nodes = roster.list_weights(epoch);
        // The first nodes get the most bytes. Voters, which are busier, usually have the first names.
        // Sorting by `is_voter` would move the shards of a closed epoch when the voters change.
        nodes.reverse();
        let first_index = (epoch.get_path_index() * group.get_index()) % nodes.len().max(1);
        nodes.rotate_left(first_index);
        let mut shards: Vec<_> = (0..layout.get_shard_count()).collect();
        shards.sort_by_key(|&shard| Reverse(layout.get_shard_size(shard)));
        let get_size = |shard| layout.get_shard_size(shard) as u64;
        let weights = Vec::from_iter(nodes.iter().map(|(_, weight)| u64::from(*weight)));
        let mut shards_by_node = vec![Vec::new(); nodes.len()];
        let mut loads = vec![0; nodes.len()];
        for &shard in &shards {
            if let Some(index) = (0..nodes.len()).min_by_key(|&index| loads[index]) {
                loads[index] += get_size(shard);
                shards_by_node[index].push(shard);
            }
        }
        // Each move lowers the highest load per weight, so the loop ends.
        while let Some(source) = (0..nodes.len()).max_by_key(|&it| loads[it] / weights[it])
            && let Some(&shard) = shards_by_node[source].last()
            && let Some(target) = find_lightest_node(&loads, &weights, get_size(shard), source)
            && (loads[target] + get_size(shard)) / weights[target] < loads[source] / weights[source]
        {
            loads[source] -= get_size(shard);
            loads[target] += get_size(shard);
            shards_by_node[source].pop();
            shards_by_node[target].push(shard);
        }

        let mut assignments = vec![Vec::new(); shards.len()];
        for (index, shards) in shards_by_node.into_iter().enumerate() {
            let mut loads = loads.clone();
            for shard in shards {
                assignments[shard].push(index);
                if let Some(standby) = find_lightest_node(&loads, &weights, get_size(shard), index)
                {
                    loads[standby] += get_size(shard);
                    assignments[shard].push(standby);
                }
            }
        }
        Self { roster, epoch, names: nodes.iter().map(|(name, _)| *name).collect(), assignments }
    }

    /// Returns `None` if no node is live, or `shard` is out of range.
    pub fn find_evaluator(&self, shard: usize) -> Option<&'a RosterNode> {
        self.rank_nodes(shard).first().copied().filter(|node| node.is_live())
    }

    /// Returns all nodes in the order in which they take `shard`: the evaluator, the standby and so
    /// on, with dead nodes last. Returns none if `shard` is out of range.
    ///
    /// A node that returned after the epoch's close follows those that stayed, because taking its
    /// shards back would restart their evaluation.
    pub fn rank_nodes(&self, shard: usize) -> Vec<&'a RosterNode> {
        let Some(assigned) = self.assignments.get(shard) else {
            return Vec::new();
        };
        let mut nodes: Vec<_> = self.roster.nodes.iter().collect();
        nodes.sort_by_cached_key(|node| {
            let position = assigned.iter().position(|&index| *self.names[index] == node.name);
            (
                !node.is_live(),
                node.slow_resource.is_some(),
                node.live_since.max(Some(self.epoch)),
                position.unwrap_or(assigned.len()),
                hash_shard_and_name(shard, &node.name),
            )
        });
        nodes
    }
}

/// Returns the node, other than `excluded_index`, with the lowest load per weight after adding `size`.
fn find_lightest_node(
    loads: &[u64],
    weights: &[u64],
    size: u64,
    excluded_index: usize,
) -> Option<usize> {
    (0..loads.len())
        .filter(|&index| index != excluded_index)
        .min_by_key(|&index| (loads[index] + size) / weights[index])
}

/// Orders the nodes after a shard's standby by rendezvous hashing.
fn hash_shard_and_name(shard: usize, name: &Name) -> u64 {
    name.as_str().bytes().fold((shard as u64) << 8, |hash, byte| {
        (hash ^ u64::from(byte)).wrapping_mul(0x9e37_79b9_7f4a_7c15).rotate_left(32)
    })
}
