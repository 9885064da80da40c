//! Demotion and weights.

use std::ops::Range;
use std::time::Duration;

use sodalis_protocol::epoch::{
    Measurement, NodeObservation, Resource, Roster, RosterNode, Round, RoundKind, SpeedHistory,
};
use sodalis_protocol::testing::{TestConsortium, create_roster};
use sodalis_protocol::{Epoch, Name};

use crate::placement::{compute_loads, list_evaluators};

const NORMAL_MILLIS: [u64; 4] = [1, 14, 2, 5];

struct Leader {
    test: TestConsortium,
    roster: Roster,
    observations: Vec<NodeObservation>,
    /// The clock is 500 ms past this epoch's close.
    closed_epoch: Epoch,
}

impl Leader {
    fn new(node_count: usize) -> Self {
        let observe_node = |RosterNode { name, address, is_voter, .. }| NodeObservation {
            name,
            address,
            is_voter,
            is_live: Some(true),
            speed: SpeedHistory::default(),
            stall: None,
        };
        let mut leader = Self {
            test: TestConsortium::new(5),
            roster: Roster::default(),
            observations: create_roster(node_count, &[])
                .nodes
                .into_iter()
                .map(observe_node)
                .collect(),
            closed_epoch: TestConsortium::FIRST_EPOCH,
        };
        (0..5).for_each(|_| leader.run_epoch(&[]));
        leader
    }

    fn update_roster(&mut self) {
        let unix_millis = self.test.consortium.get_close_millis(self.closed_epoch) + 500;
        let plan = |roster: &Roster| {
            roster.plan_successor(&self.observations, &self.test.consortium, unix_millis)
        };
        if let Some(roster) = plan(&self.roster) {
            assert!(roster.is_well_formed());
            assert_eq!(plan(&roster), None, "the roster must be stable");
            self.roster = roster;
        }
    }

    /// Each of `slowdowns` is a node's index, a resource and the factor of its duration.
    fn run_epoch(&mut self, slowdowns: &[(usize, Resource, f64)]) {
        self.closed_epoch = self.closed_epoch + 1;
        self.run_round(RoundKind::WithCpuLoad, 0..self.observations.len(), slowdowns);
    }

    fn run_round(
        &mut self,
        kind: RoundKind,
        indexes: Range<usize>,
        slowdowns: &[(usize, Resource, f64)],
    ) {
        let unix_millis = self.test.consortium.get_close_millis(self.closed_epoch);
        for index in indexes {
            let mut measurement = Measurement(NORMAL_MILLIS.map(Duration::from_millis));
            for &(_, resource, factor) in slowdowns.iter().filter(|slowdown| slowdown.0 == index) {
                measurement[resource] = measurement[resource].mul_f64(factor);
            }
            self.observations[index]
                .speed
                .add_measurement(Round { kind, unix_millis }, measurement);
        }
        self.update_roster();
    }

    fn list_evaluators(&self, epoch_offset: u64) -> Vec<Name> {
        list_evaluators(&self.roster, self.closed_epoch + epoch_offset)
    }

    fn count_shards(&self, index: usize, epoch_offset: u64) -> usize {
        let evaluators = self.list_evaluators(epoch_offset).into_iter();
        evaluators.filter(|name| *name == self.observations[index].name).count()
    }

    fn list_demoted_indexes(&self) -> Vec<usize> {
        let nodes = &self.roster.nodes;
        (0..nodes.len()).filter(|&index| nodes[index].slow_resource.is_some()).collect()
    }
}

#[test]
fn slow_node_loses_its_shards_at_once_and_regains_them_after_three_good_measurements() {
    for resource in Resource::ALL {
        let mut leader = Leader::new(3);
        leader.run_epoch(&[(1, resource, 50.0)]);
        for _ in 0..3 {
            assert_eq!(leader.roster.nodes[1].slow_resource, Some(resource));
            assert_eq!([0, 1].map(|offset| leader.count_shards(1, offset)), [0, 0]);
            leader.run_epoch(&[]);
        }
        assert_eq!(leader.count_shards(1, 0), 0);
        assert!(leader.count_shards(1, 1) > 0);
    }
}

#[test]
fn only_the_slowest_third_is_demoted_and_nobody_if_all_are_slow() {
    let mut leader = Leader::new(8);
    leader.run_epoch(&Vec::from_iter((0..8).map(|index| (index, Resource::Cpu, 20.0))));
    assert_eq!(leader.list_demoted_indexes(), [0; 0]);
    leader.run_epoch(&[
        (1, Resource::Cpu, 30.0),
        (2, Resource::Cpu, 10.0),
        (5, Resource::Cpu, 40.0),
    ]);
    assert_eq!(leader.list_demoted_indexes(), [1, 5]);
}

#[test]
fn load_that_all_nodes_share_demotes_none_in_any_order_of_the_reports() {
    for resource in Resource::ALL {
        let mut leader = Leader::new(8);
        for index in 0..8 {
            leader.run_round(RoundKind::DuringEpoch, index..index + 1, &[(index, resource, 50.0)]);
            assert_eq!(leader.list_demoted_indexes(), [0; 0], "{resource}, index={index}");
        }
    }
}

#[test]
fn slow_node_is_demoted_once_a_majority_has_reported_its_round() {
    let mut leader = Leader::new(3);
    leader.run_round(RoundKind::DuringEpoch, 0..1, &[(0, Resource::LinkRate, 10.0)]);
    assert_eq!(leader.list_demoted_indexes(), [0; 0]);
    leader.run_round(RoundKind::DuringEpoch, 1..2, &[]);
    assert_eq!(leader.list_demoted_indexes(), [0]);
}

#[test]
fn one_node_with_a_free_core_demotes_none_of_the_others() {
    let mut leader = Leader::new(3);
    let slowdowns = [1, 2].map(|index| (index, Resource::Cpu, 5.0));
    for indexes in [0..2, 2..3] {
        leader.run_round(RoundKind::DuringEpoch, indexes, &slowdowns);
        assert_eq!(leader.list_demoted_indexes(), [0; 0]);
    }
}

#[test]
fn contended_cores_raise_the_limit_of_a_link() {
    for (link_factor, expected) in [(8.0, vec![]), (20.0, vec![1])] {
        let mut leader = Leader::new(3);
        let mut slowdowns = Vec::from_iter((0..3).map(|index| (index, Resource::Cpu, 4.0)));
        slowdowns.push((1, Resource::LinkRate, link_factor));
        leader.run_epoch(&slowdowns);
        assert_eq!(leader.list_demoted_indexes(), expected);
    }
}

#[test]
fn node_at_half_speed_gets_fewer_shards_and_noise_changes_nothing() {
    let mut leader = Leader::new(4);
    let slow_down = |factor| [(0, Resource::Cpu, factor), (0, Resource::LinkRate, factor)];
    (0..5).for_each(|_| leader.run_epoch(&slow_down(2.0)));
    let loads = compute_loads(&leader.roster, leader.closed_epoch);
    assert!(
        loads[1..].iter().all(|load| (load / 3..load * 2 / 3).contains(&loads[0])),
        "{loads:?}"
    );
    let generation = leader.roster.generation;
    for (cpu_factor, link_factor) in [(1.7, 1.7), (2.9, 1.0), (1.7, 2.9), (2.4, 1.7), (2.4, 2.4)] {
        leader.run_epoch(&[(0, Resource::Cpu, cpu_factor), (0, Resource::LinkRate, link_factor)]);
    }
    assert_eq!(leader.roster.generation, generation);
}

#[test]
fn weight_follows_the_latest_steal_time() {
    let mut leader = Leader::new(8);
    for (factor, expected) in [(1.3, 6), (1.3, 6), (1.3, 6), (1.0, 8)] {
        leader.run_epoch(&[(2, Resource::Cpu, factor)]);
        let weights = leader.roster.list_weights(leader.closed_epoch + 1).into_iter();
        let weights = Vec::from_iter(weights.map(|(_, weight)| weight));
        assert_eq!(weights, [8, 8, expected, 8, 8, 8, 8, 8]);
    }
}

#[test]
fn result_from_a_late_epoch_releases_no_demoted_node() {
    let mut leader = Leader::new(3);
    leader.run_epoch(&[(0, Resource::LinkRate, 4.0)]);
    let slowdowns = [(0, Resource::LinkRate, 4.0), (1, Resource::LinkDelay, 500.0)];
    leader.run_round(RoundKind::DuringEpoch, 0..3, &slowdowns);
    assert_eq!(leader.list_demoted_indexes(), [0]);
    leader.run_epoch(&slowdowns);
    assert_eq!(leader.list_demoted_indexes(), [1]);
}

#[test]
fn removal_and_join_move_no_other_shard_of_a_closed_epoch() {
    let mut leader = Leader::new(8);
    let before = leader.list_evaluators(0);
    let removed = leader.observations.remove(2);
    leader.update_roster();
    let after = leader.list_evaluators(0);
    assert!(before.iter().zip(&after).all(|(old, new)| (old != new) == (*old == removed.name)));
    leader.observations.push(NodeObservation { name: "n9".parse().unwrap(), ..removed });
    leader.update_roster();
    assert_eq!(leader.list_evaluators(0), after);
    assert!(leader.count_shards(7, 1) > 0);
}

#[test]
fn node_that_returns_during_a_clock_jump_gets_shards_once_the_clock_is_right() {
    let mut leader = Leader::new(3);
    leader.observations[0].is_live = Some(false);
    leader.run_epoch(&[]);
    leader.observations[0].is_live = Some(true);
    for epoch in [leader.closed_epoch + 1_000, leader.closed_epoch + 1] {
        leader.closed_epoch = epoch;
        leader.update_roster();
    }
    assert!(leader.count_shards(0, 1) > 0);
}

#[test]
fn marginal_result_from_a_late_epoch_waits_for_the_last_report() {
    for (last_factor, expected) in [(1.0, [1]), (60.0, [2])] {
        let mut leader = Leader::new(3);
        leader.run_round(RoundKind::DuringEpoch, 0..2, &[(1, Resource::LinkRate, 3.5)]);
        assert_eq!(leader.list_demoted_indexes(), [0; 0]);
        leader.run_round(RoundKind::DuringEpoch, 2..3, &[(2, Resource::LinkDelay, last_factor)]);
        assert_eq!(leader.list_demoted_indexes(), expected);
    }
}

/// The queue of a full link lengthens the round trips of some nodes, and the transfers of others.
#[test]
fn congestion_of_most_links_during_an_epoch_demotes_only_a_far_slower_node() {
    use Resource::{LinkDelay, LinkRate};
    for (slowdowns, expected) in [
        ([(0, LinkRate, 5.5), (1, LinkRate, 5.5), (2, LinkDelay, 25.0)], &[][..]),
        ([(0, LinkDelay, 40.0), (1, LinkDelay, 40.0), (2, LinkRate, 6.5)], &[]),
        ([(0, LinkRate, 5.5), (1, LinkRate, 5.5), (2, LinkDelay, 300.0)], &[2]),
    ] {
        let mut leader = Leader::new(3);
        leader.run_round(RoundKind::DuringEpoch, 0..3, &slowdowns);
        assert_eq!(leader.list_demoted_indexes(), expected, "{slowdowns:?}");
    }
}
