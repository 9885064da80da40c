//! The assignment of shards to nodes.

use std::collections::BTreeSet;

use sodalis_protocol::epoch::{Placement, Roster};
use sodalis_protocol::testing::{TestConsortium, create_roster};
use sodalis_protocol::{Epoch, GroupId, GroupSet, Name, Triple};
use sodalis_sketch::{Layout, LayoutParameters};

const EPOCH: Epoch = Epoch(7);

fn create_layout() -> Layout {
    let test = TestConsortium::with_changes(40, |new| new.layout = LayoutParameters::default());
    test.consortium.get_latest().create_layout(EPOCH)
}

/// Returns the node at `rank` for each shard.
fn list_nodes(group: GroupId, roster: &Roster, epoch: Epoch, rank: usize) -> Vec<Name> {
    let layout = create_layout();
    let placement = Placement::new(group, roster, &layout, epoch);
    let shards = 0..layout.get_shard_count();
    shards.map(|shard| placement.rank_nodes(shard)[rank].name.clone()).collect()
}

pub fn list_evaluators(roster: &Roster, epoch: Epoch) -> Vec<Name> {
    list_nodes(GroupId::A, roster, epoch, 0)
}

/// Returns the bytes that each live node evaluates.
pub fn compute_loads(roster: &Roster, epoch: Epoch) -> Vec<usize> {
    let (layout, evaluators) = (create_layout(), list_evaluators(roster, epoch));
    let loads = roster.list_live_nodes().map(|node| {
        let shards = (0..evaluators.len()).filter(|&shard| evaluators[shard] == node.name);
        shards.map(|shard| layout.get_shard_size(shard)).sum()
    });
    loads.collect()
}

#[test]
fn loads_differ_by_at_most_one_shard() {
    let layout = create_layout();
    let sizes = (0..layout.get_shard_count()).map(|shard| layout.get_shard_size(shard));
    let largest_size = sizes.max().unwrap();
    for (node_count, dead_indices) in [(3, &[][..]), (3, &[0]), (8, &[]), (8, &[5]), (40, &[1])] {
        let loads = compute_loads(&create_roster(node_count, dead_indices), EPOCH);
        assert_eq!(loads.iter().sum::<usize>(), layout.get_sketch_size());
        assert!(loads.iter().max().unwrap() - loads.iter().min().unwrap() <= largest_size);
    }
}

#[test]
fn each_failure_moves_only_that_nodes_shards_to_their_standbys() {
    let mut roster = create_roster(8, &[]);
    for dead_index in [3, 0, 7, 4, 1, 2, 6] {
        let [evaluators, standbys] =
            [0, 1].map(|rank| list_nodes(GroupId::A, &roster, EPOCH, rank));
        roster.nodes[dead_index].live_since = None;
        let expected = evaluators.into_iter().zip(standbys).map(|(evaluator, standby)| {
            if evaluator == roster.nodes[dead_index].name { standby } else { evaluator }
        });
        assert_eq!(list_evaluators(&roster, EPOCH), Vec::from_iter(expected));
    }
}

#[test]
fn returning_node_takes_its_shards_back_only_in_epochs_that_close_later() {
    let mut roster = create_roster(3, &[0]);
    let degraded = list_evaluators(&roster, EPOCH);
    roster.nodes[0].live_since = Some(EPOCH + 1);
    assert_eq!(list_evaluators(&roster, EPOCH), degraded);
    assert_eq!(list_evaluators(&roster, EPOCH + 1), list_evaluators(&create_roster(3, &[]), EPOCH));
}

#[test]
fn consecutive_epochs_connect_different_pairs_of_nodes() {
    for node_count in [3, 8, 64] {
        let roster = create_roster(node_count, &[]);
        for group in GroupSet::THREE {
            let list_pairs = |epoch| {
                let peers = list_nodes(Triple::ABC.get_peers(group)[0], &roster, epoch, 0);
                BTreeSet::from_iter(list_nodes(group, &roster, epoch, 0).into_iter().zip(peers))
            };
            assert!(list_pairs(EPOCH).is_disjoint(&list_pairs(EPOCH + 1)));
        }
    }
}

#[test]
fn lower_weight_moves_only_that_nodes_excess_shards() {
    let equal_roster = create_roster(8, &[]);
    let equal_evaluators = list_evaluators(&equal_roster, EPOCH);
    for light_node in &equal_roster.nodes {
        let mut roster = equal_roster.clone();
        let weights = roster.nodes.iter().map(|node| {
            let weight = if node.name == light_node.name { 3 } else { 8 };
            (node.name.clone(), weight.try_into().unwrap())
        });
        roster.weights.insert(EPOCH, weights.collect());
        let evaluators = list_evaluators(&roster, EPOCH);
        let moves = equal_evaluators.iter().zip(&evaluators).filter(|(old, new)| old != new);
        let sources = BTreeSet::from_iter(moves.map(|(old, _)| old));
        assert_eq!(sources, BTreeSet::from([&light_node.name]));
    }
}

#[test]
fn first_three_nodes_have_the_lightest_loads() {
    let loads = compute_loads(&create_roster(8, &[]), EPOCH);
    let (voter_loads, other_loads) = loads.split_at(3);
    assert!(voter_loads.iter().max() < other_loads.iter().max(), "{loads:?}");
}

#[test]
fn roster_without_live_nodes_has_no_evaluator() {
    for roster in [create_roster(0, &[]), create_roster(1, &[0])] {
        let placement = Placement::new(GroupId::A, &roster, &create_layout(), EPOCH);
        assert_eq!(placement.find_evaluator(0), None);
    }
}
