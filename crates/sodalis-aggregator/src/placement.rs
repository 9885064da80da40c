//! Which node of a group evaluates, and therefore stores, each shard.
//!
//! Placement is a function of the roster and the layout, so every node of every group computes the
//! same one without coordination.

use std::cmp::Reverse;

use sodalis_protocol::epoch::{Roster, RosterNode};
use sodalis_protocol::{Epoch, GroupId};
use sodalis_sketch::Layout;

pub struct Placement<'a> {
    roster: &'a Roster,
    /// For each shard, an index into `roster.nodes`; `None` if no node is live.
    evaluators: Vec<Option<usize>>,
}

impl<'a> Placement<'a> {
    /// Balances the shards' bytes over all nodes, then moves only the shards of dead nodes.
    ///
    /// A node that returned after the close of `epoch` counts as dead, unless all do. Taking its
    /// shards back would restart their evaluation.
    ///
    /// Each group starts at another node in odd epochs, so that consecutive epochs' gates take
    /// different paths; see [`Epoch::get_path_index`].
    pub fn new(group: GroupId, roster: &'a Roster, layout: &Layout, epoch: Epoch) -> Self {
        let earliest_return = roster.nodes.iter().filter_map(|node| node.live_since).min();
        let latest_return = earliest_return.map_or(epoch, |earliest| earliest.max(epoch));
        let is_eligible = |index: usize| {
            roster.nodes[index].live_since.is_some_and(|since| since <= latest_return)
        };
        let mut shards: Vec<_> = (0..layout.get_shard_count()).collect();
        shards.sort_by_key(|&shard| Reverse(layout.get_shard_size(shard)));
        let node_count = roster.nodes.len();
        let first_index = epoch.get_path_index() * group.get_index();
        let mut loads = vec![0; node_count];
        let mut assign_shard = |shard, must_be_live: bool| {
            let index = (first_index..first_index + node_count)
                .map(|index| index % node_count)
                .filter(|&index| is_eligible(index) || !must_be_live)
                .min_by_key(|&index| loads[index])?;
            loads[index] += layout.get_shard_size(shard);
            Some(index)
        };

        let mut evaluators = vec![None; shards.len()];
        for &shard in &shards {
            evaluators[shard] = assign_shard(shard, false);
        }
        for &shard in &shards {
            if evaluators[shard].is_some_and(|index| !is_eligible(index)) {
                evaluators[shard] = assign_shard(shard, true);
            }
        }
        Self { roster, evaluators }
    }

    pub fn find_evaluator(&self, shard: usize) -> Option<&'a RosterNode> {
        Some(&self.roster.nodes[(*self.evaluators.get(shard)?)?])
    }

    /// Returns all nodes in the order in which they receive copies of `shard`, evaluator first.
    pub fn rank_nodes(&self, shard: usize) -> Vec<&'a RosterNode> {
        rank_nodes_from(self.roster, self.evaluators[shard].unwrap_or(0))
    }
}

/// Returns the live nodes in cyclic order from `first_index`, then the others.
pub fn rank_nodes_from(roster: &Roster, first_index: usize) -> Vec<&RosterNode> {
    let (before, after) = roster.nodes.split_at(first_index);
    let mut nodes: Vec<_> = after.iter().chain(before).collect();
    nodes.sort_by_key(|node| !node.is_live());
    nodes
}

#[cfg(test)]
pub(crate) mod tests {
    use sodalis_sketch::LayoutParameters;

    use super::*;

    const GROUP: GroupId = GroupId::ALL[0];
    const EPOCH: Epoch = Epoch(7);

    pub fn create_roster(node_count: usize, dead_indices: &[usize]) -> Roster {
        let create_node = |index| RosterNode {
            name: format!("n{index}").parse().unwrap(),
            address: format!("n{index}.invalid:7400"),
            is_voter: index < 3,
            live_since: (!dead_indices.contains(&index)).then_some(EPOCH),
        };
        Roster { generation: 1, nodes: (0..node_count).map(create_node).collect() }
    }

    fn create_layout() -> Layout {
        Layout::new(&LayoutParameters::default(), &[0; 32], 0)
    }

    #[test]
    fn loads_differ_by_at_most_one_shard() {
        let layout = create_layout();
        let shards = 0..layout.get_shard_count();
        let largest_size = shards.clone().map(|shard| layout.get_shard_size(shard)).max().unwrap();
        for (node_count, dead_indices) in
            [(3, &[][..]), (3, &[0]), (8, &[]), (8, &[0, 5]), (40, &[1])]
        {
            let roster = create_roster(node_count, dead_indices);
            let placement = Placement::new(GROUP, &roster, &layout, EPOCH);
            let loads = roster.list_live_nodes().map(|node| {
                let owned =
                    shards.clone().filter(|&shard| placement.find_evaluator(shard) == Some(node));
                owned.map(|shard| layout.get_shard_size(shard)).sum::<usize>()
            });
            assert_eq!(loads.clone().sum::<usize>(), layout.get_sketch_size());
            assert!(loads.clone().max().unwrap() - loads.min().unwrap() <= largest_size);
        }
    }

    #[test]
    fn node_failure_moves_only_its_own_shards() {
        let (layout, healthy_roster) = (create_layout(), create_roster(8, &[]));
        let healthy = Placement::new(GROUP, &healthy_roster, &layout, EPOCH);
        for dead_index in 0..8 {
            let roster = create_roster(8, &[dead_index]);
            let degraded = Placement::new(GROUP, &roster, &layout, EPOCH);
            for shard in 0..layout.get_shard_count() {
                let has_moved = healthy.evaluators[shard] != degraded.evaluators[shard];
                assert_eq!(has_moved, healthy.evaluators[shard] == Some(dead_index));
                let ranking = degraded.rank_nodes(shard);
                assert_eq!(Some(ranking[0]), degraded.find_evaluator(shard));
                assert_eq!(ranking[7], &roster.nodes[dead_index]);
            }
        }
    }

    #[test]
    fn returning_node_takes_its_shards_back_only_in_epochs_that_close_later() {
        let (layout, mut roster) = (create_layout(), create_roster(3, &[0]));
        let list_evaluators =
            |roster: &Roster, epoch| Placement::new(GROUP, roster, &layout, epoch).evaluators;
        let degraded = list_evaluators(&roster, EPOCH);
        roster.nodes[0].live_since = Some(EPOCH + 1);
        assert_eq!(list_evaluators(&roster, EPOCH), degraded);
        assert_eq!(list_evaluators(&roster, Epoch(0)), degraded);
        assert_eq!(
            list_evaluators(&roster, EPOCH + 1),
            list_evaluators(&create_roster(3, &[]), EPOCH)
        );
    }

    #[test]
    fn consecutive_epochs_connect_different_pairs_of_nodes() {
        for node_count in [3, 8, 64] {
            let (layout, roster) = (create_layout(), create_roster(node_count, &[]));
            let list_pairs = |epoch| {
                let evaluators = GroupId::ALL
                    .map(|group| Placement::new(group, &roster, &layout, epoch).evaluators);
                let find_pair = |(shard, group): (usize, usize)| {
                    (group, evaluators[group][shard], evaluators[(group + 1) % 3][shard])
                };
                let shards = 0..layout.get_shard_count();
                Vec::from_iter(
                    shards.flat_map(|shard| [0, 1, 2].map(|group| find_pair((shard, group)))),
                )
            };
            let next_pairs = list_pairs(EPOCH + 1);
            assert!(list_pairs(EPOCH).iter().all(|pair| !next_pairs.contains(pair)));
        }
    }

    #[test]
    fn roster_without_live_nodes_has_no_evaluator() {
        for roster in [create_roster(0, &[]), create_roster(1, &[0])] {
            assert_eq!(
                Placement::new(GROUP, &roster, &create_layout(), EPOCH).find_evaluator(0),
                None
            );
        }
    }
}
